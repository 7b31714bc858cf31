//! Copies into the history what the ledger did to the member's account: each change of its funds
//! without a payment, and its part of each settlement.

#[cfg(test)]
mod tests;

use std::sync::Arc;

use kupari_types::ledger::api::SettlementQuery;
use kupari_types::ledger::{LedgerView, MAX_PAIRED_SETTLEMENT_LIMIT, SettlementList};

use super::account_changes::record_account_changes;
use crate::Effect;
use crate::feed::record::FeedRecord;
use crate::step::Step;

const FETCH_TIMEOUT_MS: u64 = 1_000;

pub(crate) struct StatementKeeper {
    /// The block up to which the history has the account's changes. Each is recorded in the step that
    /// observes its block, and so in the same log entry, which lets a new leader start from the state.
    reported_view: Arc<LedgerView>,
    next_fetch_ms: u64,
}

impl StatementKeeper {
    pub fn new(step: &mut Step) -> Self {
        let reported_view = step.state().ledger().clone();
        record_account_changes(step, &reported_view);
        Self { reported_view, next_fetch_ms: 0 }
    }

    pub fn handle_settlements(&mut self, step: &mut Step, list: SettlementList) {
        self.follow_view(step);
        let (SettlementList { query, mut settlements }, latest_number) =
            (list, get_latest_number(step));
        let covered_numbers = query.last.saturating_sub(query.limit)..query.last;
        if covered_numbers.contains(&step.state().statements().count) {
            settlements.retain(|settlement| settlement.block.number > latest_number);
            settlements.reverse();
            let state = step.state();
            // An earlier release may have kept the statement of a discarded block.
            let record = match state.statements().latest.as_ref().zip(settlements.first()) {
                Some((latest, next)) if !next.may_follow(latest) => {
                    FeedRecord::StartRevision(state.find_settlement_before(latest.block.height))
                }
                _ => FeedRecord::CopySettlements { settlements, last_number: query.last },
            };
            step.record(record);
            self.next_fetch_ms = 0;
        }
    }

    fn follow_view(&mut self, step: &mut Step) {
        if self.reported_view.height != step.state().ledger().height {
            let earlier_view =
                std::mem::replace(&mut self.reported_view, step.state().ledger().clone());
            record_account_changes(step, &earlier_view);
            discard_lost_statements(step, &earlier_view);
        }
    }

    pub fn advance(&mut self, step: &mut Step) {
        self.follow_view(step);
        let last_number = self.reported_view.governance.get_earlier_settlement_count(step.member);
        if step.state().statements().count < last_number {
            step.record(FeedRecord::CopySettlements { settlements: Vec::new(), last_number });
        }
        let (count, settlement_count) =
            (step.state().statements().count, self.reported_view.settlement_count);
        if count >= settlement_count
            || step.is_backlogged()
            || !step.poll_deadline(self.next_fetch_ms)
        {
            return;
        }
        self.next_fetch_ms = step.schedule(FETCH_TIMEOUT_MS);
        let last = settlement_count.min(count + MAX_PAIRED_SETTLEMENT_LIMIT);
        step.effects.push(Effect::FetchSettlements(SettlementQuery {
            member: step.member,
            last,
            limit: MAX_PAIRED_SETTLEMENT_LIMIT.min(last - get_latest_number(step)),
            with_pairs: true,
            block_run_id: Some(self.reported_view.get_block_id().run_id),
            block_height: Some(self.reported_view.height),
            ..SettlementQuery::default()
        }));
    }
}

/// Starts a revision if a restore has discarded the block of `earlier_view`, and with it that of the latest statement.
fn discard_lost_statements(step: &mut Step, earlier_view: &LedgerView) {
    let state = step.state();
    if state.ledger().has_discarded_view(earlier_view)
        && let Some(fork_height) = state.ledger().lineage.find_fork_height(&earlier_view.lineage)
        && state.statements().latest.as_ref().is_some_and(|it| it.block.height >= fork_height)
    {
        step.record(FeedRecord::StartRevision(state.find_settlement_before(fork_height)));
    }
}

fn get_latest_number(step: &Step) -> u64 {
    step.state().statements().get_latest_number()
}

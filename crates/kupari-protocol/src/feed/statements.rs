//! Copies into the history what the ledger did to the member's account: each change of its funds
//! without a payment, and its part of each settlement.

mod deposits;
mod payouts;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use kupari_types::ledger::api::{DepositList, DepositQuery, SettlementQuery};
use kupari_types::ledger::{LedgerView, MAX_PAIRED_SETTLEMENT_LIMIT, SettlementList};

use self::deposits::{record_fetched_deposits, split_deposits, sum_listed_deposits};
use self::payouts::{
    PAYOUT_KINDS, record_final_payouts, record_settled_payouts, update_payout_backlog,
};
use crate::Effect;
use crate::api::{AccountChange, AccountChangeKind};
use crate::feed::record::FeedRecord;
use crate::history::{HistoryBody, HistoryRecord};
use crate::state::MemberState;
use crate::step::Step;

const FETCH_TIMEOUT_MS: u64 = 1_000;
/// For each of an account's sums, the kind of an increase and of a decrease.
pub(crate) const CHANGE_KINDS: [(AccountChangeKind, AccountChangeKind); 4] = [
    (AccountChangeKind::Deposit, AccountChangeKind::DepositReversal),
    (AccountChangeKind::Release, AccountChangeKind::ReleaseReversal),
    (AccountChangeKind::Slashing, AccountChangeKind::SlashingReversal),
    (AccountChangeKind::Reward, AccountChangeKind::RewardReversal),
];

pub(crate) struct StatementKeeper {
    /// The block up to which the history has the account's changes. Each is recorded in the step that
    /// observes its block, and so in the same log entry, which lets a new leader start from the state.
    reported_view: Arc<LedgerView>,
    next_fetch_ms: u64,
}

impl StatementKeeper {
    pub fn new(step: &Step) -> Self {
        Self { reported_view: step.state().ledger().clone(), next_fetch_ms: 0 }
    }

    pub fn handle_settlements(&mut self, step: &mut Step, list: SettlementList) {
        self.follow_view(step);
        let (SettlementList { query, mut settlements }, latest_number) =
            (list, get_latest_number(step));
        let covered_numbers = query.last.saturating_sub(query.limit)..query.last;
        // A statement follows the events of its deposits.
        if covered_numbers.contains(&step.state().statements().count)
            && step.state().get_deposit_backlog().is_none()
        {
            settlements.retain(|settlement| settlement.block.number > latest_number);
            settlements.reverse();
            let state = step.state();
            // An earlier release may have kept the statement of a discarded block.
            let record = match state.statements().latest.as_ref().zip(settlements.first()) {
                Some((latest, next)) if !next.may_follow(latest) => {
                    FeedRecord::StartRevision(state.find_settlement_before(latest.block.height))
                }
                _ => {
                    settlements.iter().for_each(|it| record_settled_payouts(step, it));
                    FeedRecord::CopySettlements { settlements, last_number: query.last }
                }
            };
            step.record(record);
            self.next_fetch_ms = 0;
        }
    }

    pub fn handle_deposits(&mut self, step: &mut Step, list: DepositList) {
        self.follow_view(step);
        let view = &self.reported_view;
        if step.state().get_deposit_backlog() == Some(list.query.after_total)
            && view.contains_block(list.query.get_block_id())
        {
            let is_complete = record_fetched_deposits(step, view, list);
            record_changes(step, list_account_changes(step, view, view), is_complete);
            self.next_fetch_ms = 0;
        }
    }

    fn follow_view(&mut self, step: &mut Step) {
        if self.reported_view.height != step.state().ledger().height {
            self.report_account_changes(step);
        }
    }

    pub fn advance(&mut self, step: &mut Step) {
        self.follow_view(step);
        record_final_payouts(step);
        let (count, settlement_count) =
            (step.state().statements().count, self.reported_view.settlement_count);
        let deposit_backlog = step.state().get_deposit_backlog();
        if count >= settlement_count && deposit_backlog.is_none()
            || step.is_backlogged()
            || !step.poll_deadline(self.next_fetch_ms)
        {
            return;
        }
        self.next_fetch_ms = step.schedule(FETCH_TIMEOUT_MS);
        if let Some(after_total) = deposit_backlog {
            step.effects.push(Effect::FetchDeposits(DepositQuery {
                member: step.member.0,
                after_total,
                block_run_id: self.reported_view.get_block_id().run_id,
                block_height: self.reported_view.height,
            }));
        } else {
            let last = settlement_count.min(count + MAX_PAIRED_SETTLEMENT_LIMIT);
            step.effects.push(Effect::FetchSettlements(SettlementQuery {
                member: step.member.0,
                last,
                limit: MAX_PAIRED_SETTLEMENT_LIMIT.min(last - get_latest_number(step)),
                with_pairs: true,
                block_run_id: Some(self.reported_view.get_block_id().run_id),
                block_height: Some(self.reported_view.height),
                ..SettlementQuery::default()
            }));
        }
    }

    fn report_account_changes(&mut self, step: &mut Step) {
        let view = step.state().ledger().clone();
        let earlier_view = std::mem::replace(&mut self.reported_view, view.clone());
        let changes = list_account_changes(step, &earlier_view, &view);
        let [_, released, _, rewarded] = list_history_totals(step, step.state(), &earlier_view);
        update_payout_backlog(step, [released, rewarded]);
        record_changes(step, changes, false);
    }
}

/// Records the `changes` up to the observed view. If that does not list each of their deposits, the
/// deposits wait until the ledger has, unless `may_sum_deposits`. Payouts wait for their statement.
fn record_changes(step: &mut Step, mut changes: Vec<AccountChange>, may_sum_deposits: bool) {
    let (view, is_deposit) =
        (step.state().ledger(), |change: &AccountChange| change.kind == AccountChangeKind::Deposit);
    let reported_total =
        changes.iter().find(|change| is_deposit(change)).map(|first| first.total - first.amount);
    let backlog = reported_total.filter(|total| {
        !may_sum_deposits && total + sum_listed_deposits(step, view) < list_totals(step, view)[0]
    });
    changes.retain(|change| backlog.is_none() || !is_deposit(change));
    changes.retain(|change| !PAYOUT_KINDS.contains(&change.kind));
    changes.into_iter().for_each(|change| record_change(step, change));
    if backlog != step.state().get_deposit_backlog() {
        step.record_lazily(FeedRecord::SetDepositBacklog(backlog));
    }
}

fn record_change(step: &mut Step, change: AccountChange) {
    let revision = match change.kind {
        AccountChangeKind::Deposit => step.state().get_deposit_revision(change.total),
        kind => match PAYOUT_KINDS.iter().position(|&payout_kind| payout_kind == kind) {
            Some(kind_index) => step.state().get_payout_revision(kind_index, change.total),
            None => step.state().get_revision(),
        },
    };
    step.record_lazily(HistoryRecord::AppendHistory(match revision {
        0 => HistoryBody::Account(change),
        revision => HistoryBody::RevisedAccount(change, revision),
    }));
}

/// Returns the sums of `CHANGE_KINDS` in the history of `state`, which has reported `view`. They
/// include the changes that release 0.1.0 observed, which get a correction instead of an event.
pub(crate) fn list_history_totals(
    step: &Step,
    state: &MemberState,
    view: &LedgerView,
) -> [u128; 4] {
    let mut totals = list_totals(step, view);
    totals[0] = state.get_deposit_backlog().unwrap_or(totals[0]);
    if let Some(payout_totals) = state.get_payout_backlog() {
        [totals[1], totals[3]] = payout_totals;
    }
    totals
}

fn list_totals(step: &Step, view: &LedgerView) -> [u128; 4] {
    let genesis = &step.committee.genesis().members[step.member.index()];
    let account = view.get_account(step.member);
    let deposited = account.deposited.saturating_sub(genesis.deposit_minor.into());
    let slashed = genesis.bond_minor.saturating_sub(account.bond);
    [deposited, account.released, slashed.into(), account.rewarded]
}

/// Returns the deposits less the releases that the view of `state` has and its history lacks.
pub(crate) fn sum_unreported_changes(step: &Step, state: &MemberState) -> i128 {
    let view = state.ledger();
    let sum_changes =
        |[deposited, released, ..]: [u128; 4]| deposited.cast_signed() - released.cast_signed();
    sum_changes(list_totals(step, view)) - sum_changes(list_history_totals(step, state, view))
}

fn list_account_changes(
    step: &Step,
    earlier_view: &LedgerView,
    view: &LedgerView,
) -> Vec<AccountChange> {
    let earlier_totals = list_history_totals(step, step.state(), earlier_view);
    let totals = list_totals(step, view);
    let changes = CHANGE_KINDS.into_iter().enumerate().map(|(index, (kind, reversal_kind))| {
        let (earlier_total, total) = (earlier_totals[index], totals[index]);
        AccountChange {
            kind: if total < earlier_total { reversal_kind } else { kind },
            amount: total.abs_diff(earlier_total),
            total,
            ledger_height: view.height,
        }
    });
    let split_change = |change: AccountChange| match change.kind {
        AccountChangeKind::Deposit => split_deposits(step, view, change),
        _ => vec![change],
    };
    changes.flat_map(split_change).filter(|change| change.amount > 0).collect()
}

fn get_latest_number(step: &Step) -> u64 {
    step.state().statements().get_latest_number()
}

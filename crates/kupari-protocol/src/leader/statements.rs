//! Copies into the history what the ledger did to the member's account: each change of its funds
//! without a payment, and its part of each settlement.

use std::sync::Arc;

use kupari_types::ledger::api::SettlementQuery;
use kupari_types::ledger::{AccountView, LedgerView, MAX_PAIRED_SETTLEMENT_LIMIT, SettlementList};

use super::context::Context;
use crate::Effect;
use crate::api::{AccountChange, AccountChangeKind};
use crate::history::HistoryBody;
use crate::state::Record;

const FETCH_TIMEOUT_MS: u64 = 1_000;

pub(super) struct StatementKeeper {
    /// The block up to which the history has the account's changes. Each is recorded in the step that
    /// observes its block, and so in the same log entry, which lets a new leader start from the state.
    reported_view: Arc<LedgerView>,
    next_fetch_ms: u64,
}

impl StatementKeeper {
    pub fn new(context: &Context) -> Self {
        Self { reported_view: context.state().ledger().clone(), next_fetch_ms: 0 }
    }

    pub fn handle_settlements(&mut self, context: &mut Context, list: SettlementList) {
        let (SettlementList { query, mut settlements }, latest_number) =
            (list, get_latest_number(context));
        let covered_numbers = query.last.saturating_sub(query.limit)..query.last;
        if covered_numbers.contains(&context.state().statements().count) {
            settlements.retain(|settlement| settlement.block.number > latest_number);
            settlements.reverse();
            context.record(Record::AddStatements { settlements, last_number: query.last });
            self.next_fetch_ms = 0;
        }
    }

    pub fn advance(&mut self, context: &mut Context) {
        if self.reported_view.height != context.state().ledger().height {
            self.report_account_changes(context);
        }
        let (count, settlement_count) =
            (context.state().statements().count, self.reported_view.settlement_count);
        if count < settlement_count
            && !context.is_backlogged()
            && context.poll_deadline(self.next_fetch_ms)
        {
            self.next_fetch_ms = context.schedule(FETCH_TIMEOUT_MS);
            let last = settlement_count.min(count + MAX_PAIRED_SETTLEMENT_LIMIT);
            context.effects.push(Effect::FetchSettlements(SettlementQuery {
                member: context.member.0,
                last,
                limit: MAX_PAIRED_SETTLEMENT_LIMIT.min(last - get_latest_number(context)),
                with_pairs: true,
                ..SettlementQuery::default()
            }));
        }
    }

    fn report_account_changes(&mut self, context: &mut Context) {
        let view = context.state().ledger().clone();
        let earlier_view = std::mem::replace(&mut self.reported_view, view.clone());
        let genesis = &context.committee.genesis().members[context.member.index()];
        let list_totals = |account: &AccountView| {
            [
                (AccountChangeKind::Deposit, account.deposited - u128::from(genesis.deposit_minor)),
                (AccountChangeKind::Release, account.released),
                (
                    AccountChangeKind::Slashing,
                    genesis.bond_minor.saturating_sub(account.bond).into(),
                ),
                (AccountChangeKind::Reward, account.rewarded),
            ]
        };
        let [earlier_totals, totals] =
            [&earlier_view, &view].map(|view| list_totals(view.get_account(context.member)));
        for ((_, earlier_total), (kind, total)) in earlier_totals.into_iter().zip(totals) {
            if total > earlier_total {
                let change = AccountChange {
                    kind,
                    amount: total - earlier_total,
                    total,
                    ledger_height: view.height,
                };
                context.record_lazily(Record::AppendHistory(HistoryBody::Account(change)));
            }
        }
    }
}

fn get_latest_number(context: &Context) -> u64 {
    context.state().statements().latest.as_ref().map_or(0, |settlement| settlement.block.number)
}

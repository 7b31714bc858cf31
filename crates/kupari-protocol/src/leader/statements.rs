//! Copies into the history what the ledger did to the member's account: each change of its funds
//! without a payment, and its part of each settlement. Reverts both if the ledger discards their blocks.

#[cfg(test)]
mod tests;

use std::sync::Arc;

use kupari_types::ledger::api::SettlementQuery;
use kupari_types::ledger::{
    LedgerView, MAX_PAIRED_SETTLEMENT_LIMIT, Settlement, SettlementList, TransferKind,
};

use super::context::Context;
use crate::Effect;
use crate::api::{AccountChange, AccountChangeKind, DiscardedStatements};
use crate::history::HistoryBody;
use crate::state::Record;

const FETCH_TIMEOUT_MS: u64 = 1_000;
/// For each of an account's sums, the kind of an increase and of a decrease.
pub(super) const CHANGE_KINDS: [(AccountChangeKind, AccountChangeKind); 4] = [
    (AccountChangeKind::Deposit, AccountChangeKind::DepositReversal),
    (AccountChangeKind::Release, AccountChangeKind::ReleaseReversal),
    (AccountChangeKind::Slashing, AccountChangeKind::SlashingReversal),
    (AccountChangeKind::Reward, AccountChangeKind::RewardReversal),
];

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
            let state = context.state();
            // An earlier release may have kept the statement of a discarded block.
            let record = match state.statements().latest.as_ref().zip(settlements.first()) {
                Some((latest, next)) if !next.may_follow(latest) => {
                    Record::StartRevision(state.find_settlement_before(latest.block.height))
                }
                _ => {
                    report_reused_numbers(context, &settlements);
                    Record::AddStatements { settlements, last_number: query.last }
                }
            };
            context.record(record);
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
                block_run_id: Some(self.reported_view.get_block_id().run_id),
                block_height: Some(self.reported_view.height),
                ..SettlementQuery::default()
            }));
        }
    }

    fn report_account_changes(&mut self, context: &mut Context) {
        let view = context.state().ledger().clone();
        let earlier_view = std::mem::replace(&mut self.reported_view, view.clone());
        let changes = list_account_changes(context, &earlier_view, &view);
        if view.has_discarded_block(earlier_view.get_block_id()) {
            let fork_height = view.lineage.find_fork_height(&earlier_view.lineage).unwrap_or(0);
            let latest = context.state().find_settlement_before(fork_height);
            let latest_number = latest.as_ref().map_or(0, |latest| latest.block.number);
            let is_reversal = |change: &AccountChange| {
                CHANGE_KINDS.iter().any(|&(_, reversal_kind)| change.kind == reversal_kind)
            };
            // A revision changes the ids of later events, so it starts only if an event is reverted.
            let has_reverted_event =
                latest_number < get_latest_number(context) || changes.iter().any(is_reversal);
            context.record_lazily(match has_reverted_event {
                true => Record::StartRevision(latest),
                // This chain may have the settlements that the discarded one had lost.
                false => {
                    Record::AddStatements { settlements: Vec::new(), last_number: latest_number }
                }
            });
        }
        for change in changes {
            context.record_lazily(Record::AppendHistory(match context.state().get_revision() {
                0 => HistoryBody::Account(change),
                revision => HistoryBody::RevisedAccount(change, revision),
            }));
        }
    }
}

/// Reports that statement numbers may be reused, if `settlements` has the first one after a restore
/// from a view of 0.1.0. Such a view does not count its settlements, so the numbers continue from the
/// ledger's backup. The history never had the later statements, but clients may have read them.
fn report_reused_numbers(context: &mut Context, settlements: &[Settlement]) {
    let (state, lineage) = (context.state(), &context.state().ledger().lineage);
    let first_run_height = lineage.find_fork_height(&Default::default());
    let Some(restore_height) =
        first_run_height.filter(|&height| height > 1 && lineage.has_restore_at(height))
    else {
        return;
    };
    let follows_restore = |settlement: &Settlement| settlement.block.height >= restore_height;
    if !state.statements().latest.as_deref().is_some_and(follows_restore)
        && let Some(Settlement { block, .. }) = settlements.iter().find(|it| follows_restore(it))
    {
        let revision = state.get_statement_revision(block.height);
        let discarded = DiscardedStatements { first_number: block.number, revision };
        context.record(Record::AppendHistory(HistoryBody::StatementsDiscarded(discarded)));
    }
}

/// Returns the sums of `CHANGE_KINDS` that the history has once the member has observed `view`.
/// Release 0.1.0 had no account events, so its changes are reported with the first later block.
pub(super) fn list_reported_totals(context: &Context, view: &LedgerView) -> [u128; 4] {
    if view.is_migrated() { [0; 4] } else { list_totals(context, view) }
}

fn list_totals(context: &Context, view: &LedgerView) -> [u128; 4] {
    let genesis = &context.committee.genesis().members[context.member.index()];
    let account = view.get_account(context.member);
    let deposited = account.deposited.saturating_sub(genesis.deposit_minor.into());
    let slashed = genesis.bond_minor.saturating_sub(account.bond);
    [deposited, account.released, slashed.into(), account.rewarded]
}

/// Returns the deposits less the releases that the observed `view` has and the history lacks.
pub(super) fn sum_unreported_changes(context: &Context, view: &LedgerView) -> i128 {
    let sum_changes =
        |[deposited, released, ..]: [u128; 4]| deposited.cast_signed() - released.cast_signed();
    sum_changes(list_totals(context, view)) - sum_changes(list_reported_totals(context, view))
}

fn list_account_changes(
    context: &Context,
    earlier_view: &LedgerView,
    view: &LedgerView,
) -> Vec<AccountChange> {
    let [earlier_totals, totals] =
        [earlier_view, view].map(|view| list_reported_totals(context, view));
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
        AccountChangeKind::Deposit => split_deposits(context, view, change),
        _ => vec![change],
    };
    changes.flat_map(split_change).filter(|change| change.amount > 0).collect()
}

/// Splits `sum` into one change per deposit, oldest first, so that the events do not depend on which
/// blocks the member has observed. The first is the sum of those that `view` no longer lists.
fn split_deposits(
    context: &Context,
    view: &LedgerView,
    mut sum: AccountChange,
) -> Vec<AccountChange> {
    let mut changes = Vec::new();
    let deposits = view.recent_transfers.iter().rev().filter(|transfer| {
        transfer.member == context.member && transfer.kind == TransferKind::Deposit
    });
    for deposit in deposits {
        if sum.amount == 0 {
            break;
        }
        // A transfer of format version 1 has no height.
        if deposit.height > 0 {
            sum.ledger_height = deposit.height;
        }
        let amount = sum.amount.min(deposit.amount.into());
        changes.push(AccountChange { amount, ..sum });
        (sum.amount, sum.total) = (sum.amount - amount, sum.total - amount);
    }
    changes.push(sum);
    changes.reverse();
    changes
}

fn get_latest_number(context: &Context) -> u64 {
    context.state().statements().get_latest_number()
}

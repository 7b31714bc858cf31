//! Reports each change of the member's funds and bond on the ledger that is not a payment.

use kupari_types::ledger::{LedgerView, TransferKind};

use crate::api::{AccountChange, AccountChangeKind};
use crate::feed::record::FeedRecord;
use crate::history::{HistoryBody, HistoryRecord};
use crate::state::MemberState;
use crate::step::Step;

/// For each of an account's sums, the kind of an increase and of a decrease.
pub(crate) const CHANGE_KINDS: [(AccountChangeKind, AccountChangeKind); 4] = [
    (AccountChangeKind::Deposit, AccountChangeKind::DepositReversal),
    (AccountChangeKind::Release, AccountChangeKind::ReleaseReversal),
    (AccountChangeKind::Slashing, AccountChangeKind::SlashingReversal),
    (AccountChangeKind::Reward, AccountChangeKind::RewardReversal),
];

/// Records the changes from `earlier_view` to the observed view, and those that version 7 had postponed.
pub(super) fn record_account_changes(step: &mut Step, earlier_view: &LedgerView) {
    for change in list_account_changes(step, earlier_view, step.state().ledger()) {
        step.record_lazily(HistoryRecord::AppendHistory(match step.state().get_revision() {
            0 => HistoryBody::Account(change),
            revision => HistoryBody::RevisedAccount(change, revision),
        }));
    }
    if step.state().get_deposit_backlog().is_some() {
        step.record_lazily(FeedRecord::SetDepositBacklog(None));
    }
    if step.state().get_payout_backlog().is_some() {
        step.record_lazily(FeedRecord::SetPayoutBacklog(None));
    }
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
    let opening = step.membership.create_opening_account(step.member);
    let (opening_deposit, opening_bond) = match step.membership.registry.light().get(step.member) {
        Some(record) => (record.deposit_minor.into(), record.bond_minor),
        None => (opening.deposited, opening.bond),
    };
    let account = view.get_account(step.member);
    let deposited = account.deposited.saturating_sub(opening_deposit);
    let is_returned = view.governance.roster.is_unbonded(step.member)
        || step.member.is_light() && !account.is_slashed;
    let slashed = if is_returned { 0 } else { opening_bond.saturating_sub(account.bond) };
    [deposited, account.released, slashed.into(), account.rewarded]
}

/// Returns the deposits less the releases that the view of `state` has and its history lacks.
pub(crate) fn sum_unreported_changes(step: &Step, state: &MemberState) -> i128 {
    let view = state.ledger();
    let sum_changes =
        |[deposited, released, ..]: [u128; 4]| deposited.cast_signed() - released.cast_signed();
    sum_changes(list_totals(step, view)) - sum_changes(list_history_totals(step, state, view))
}

pub(super) fn list_account_changes(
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

/// Splits `sum` into one change per deposit, oldest first. The first is the sum of those that `view`
/// no longer lists.
fn split_deposits(step: &Step, view: &LedgerView, mut sum: AccountChange) -> Vec<AccountChange> {
    let (mut changes, key) = (Vec::new(), (step.member, TransferKind::Deposit));
    for deposit in view.recent_transfers.iter().rev().filter(|it| (it.member, it.kind) == key) {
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

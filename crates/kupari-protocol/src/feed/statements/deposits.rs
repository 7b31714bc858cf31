//! Finds the single deposits in the change of an account, from a view or from the ledger's list.

use kupari_types::ledger::api::{DepositList, DepositTotal, MAX_DEPOSIT_LIMIT};
use kupari_types::ledger::{LedgerView, TransferKind, WalletTransfer};

use super::{list_totals, record_change};
use crate::api::{AccountChange, AccountChangeKind};
use crate::feed::record::FeedRecord;
use crate::step::Step;

/// Iterates over the member's deposits that `view` lists, newest first.
fn iter_listed_deposits<'a>(
    step: &Step,
    view: &'a LedgerView,
) -> impl Iterator<Item = &'a WalletTransfer> + use<'a> {
    let key = (step.member, TransferKind::Deposit);
    view.recent_transfers
        .iter()
        .rev()
        .filter(move |transfer| (transfer.member, transfer.kind) == key)
}

pub(super) fn sum_listed_deposits(step: &Step, view: &LedgerView) -> u128 {
    iter_listed_deposits(step, view).map(|deposit| u128::from(deposit.amount)).sum()
}

/// Splits `sum` into one change per deposit, oldest first, so that the events do not depend on which
/// blocks the member has observed. The first is the sum of those that `view` no longer lists.
pub(super) fn split_deposits(
    step: &Step,
    view: &LedgerView,
    mut sum: AccountChange,
) -> Vec<AccountChange> {
    let mut changes = Vec::new();
    for deposit in iter_listed_deposits(step, view) {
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

/// Records the deposits in `list` that `view` has. Returns whether the ledger can list no more of them.
pub(super) fn record_fetched_deposits(
    step: &mut Step,
    view: &LedgerView,
    list: DepositList,
) -> bool {
    let (mut reported_total, [view_total, ..]) = (list.query.after_total, list_totals(step, view));
    let mut recorded_count = 0;
    for DepositTotal { total, height } in list.deposits {
        if total <= reported_total || total > view_total {
            break;
        }
        let (kind, amount) = (AccountChangeKind::Deposit, total - reported_total);
        let ledger_height = if height > 0 { height } else { view.height };
        record_change(step, AccountChange { kind, amount, total, ledger_height });
        (reported_total, recorded_count) = (total, recorded_count + 1);
    }
    step.record(FeedRecord::SetDepositBacklog(Some(reported_total)));
    recorded_count < MAX_DEPOSIT_LIMIT
}

//! Reports releases and rewards once per settlement.
//!
//! The ledger keeps no list of them, so only the settlements divide them in the same way after a rollback.

use kupari_types::ledger::Settlement;

use super::record_change;
use crate::api::{AccountChange, AccountChangeKind};
use crate::feed::record::FeedRecord;
use crate::step::Step;

pub(super) const PAYOUT_KINDS: [AccountChangeKind; 2] =
    [AccountChangeKind::Release, AccountChangeKind::Reward];

/// Records the payouts up to `settlement` that the history lacks.
pub(super) fn record_settled_payouts(step: &mut Step, settlement: &Settlement) {
    let Settlement { block, account, .. } = settlement;
    record_payouts(step, [account.released, account.rewarded], block.height);
}

/// Records the remaining payouts once the history has the last statement of a halted ledger.
pub(super) fn record_final_payouts(step: &mut Step) {
    let (state, view) = (step.state(), step.state().ledger());
    if view.is_halted && state.statements().count >= view.settlement_count {
        record_payouts(step, [u128::MAX; 2], view.height);
    }
}

/// Records the payouts of the observed view, up to `max_totals`.
fn record_payouts(step: &mut Step, max_totals: [u128; 2], ledger_height: u64) {
    let Some(mut reported_totals) = step.state().get_payout_backlog() else { return };
    for (index, kind) in PAYOUT_KINDS.into_iter().enumerate() {
        let total = max_totals[index].min(list_view_totals(step)[index]);
        let amount = total.saturating_sub(reported_totals[index]);
        if amount > 0 {
            record_change(step, AccountChange { kind, amount, total, ledger_height });
            reported_totals[index] = total;
        }
    }
    update_payout_backlog(step, reported_totals);
}

/// Notes that the history has `reported_totals`, less what the observed view has reverted.
pub(super) fn update_payout_backlog(step: &mut Step, reported_totals: [u128; 2]) {
    let view_totals = list_view_totals(step);
    let totals = std::array::from_fn(|index| reported_totals[index].min(view_totals[index]));
    let backlog = (totals != view_totals).then_some(totals);
    if backlog != step.state().get_payout_backlog() {
        step.record_lazily(FeedRecord::SetPayoutBacklog(backlog));
    }
}

fn list_view_totals(step: &Step) -> [u128; 2] {
    let account = step.state().ledger().get_account(step.member);
    [account.released, account.rewarded]
}

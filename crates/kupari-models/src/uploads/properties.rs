//! The properties that every state must have.

use std::array::from_fn;

use super::cuts::{Cut, LEDGER_PAYEE, PAYER_COUNT};
use super::rules::Model;
use super::state::{Seal, State};
use crate::search::ensure;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Violation {
    PayoutsExceedDeposits,
    InsolventAcceptedCut,
    /// A seal ended without a funded payment that an honest node had sent before it was due.
    SavedPaymentOmitted,
    /// The ledger has finished an honest upload, and lacks one of its funded payments.
    UploadNotSettled,
    MemberCannotFollowLedger,
    MemberRefusesFundedPayment,
    /// Blocks continue, and a due seal never ends.
    DeadlineNeverPasses,
}

use Violation::*;

impl Model {
    /// Returns what must settle if a node with `cut` uploads now. That is all that it holds, except
    /// what depends on a payer whose deadline it has missed.
    pub fn compute_expected_cut(&self, state: &State, cut: Cut) -> Cut {
        let heads = self.select_timely_heads(state, cut);
        from_fn(|payer| {
            let lock = self.workload.compute_funded_index(cut, payer);
            let is_funded = lock <= self.workload.compute_funds(heads, payer);
            match state.seals[payer] {
                Seal::Running if is_funded && heads[payer] >= cut[payer] => heads[payer].max(lock),
                _ => heads[payer],
            }
        })
    }

    pub fn check_ledger(&self, state: &State) -> Result<(), Violation> {
        let withdrawn = self.workload.compute_inflow(state.accepted, LEDGER_PAYEE);
        let payouts = withdrawn + state.released.iter().sum::<u8>();
        ensure(payouts <= self.workload.deposits.iter().sum(), PayoutsExceedDeposits)?;
        let is_uploading = state.has_honest_upload() || state.retrying_node.is_some();
        for payer in 0..PAYER_COUNT {
            let funds = self.workload.compute_funds(state.accepted, payer);
            ensure(state.accepted[payer] + state.released[payer] <= funds, InsolventAcceptedCut)?;
            let is_settled = state.accepted[payer] >= state.expected[payer];
            match state.seals[payer] {
                Seal::Ended => ensure(is_settled, SavedPaymentOmitted)?,
                Seal::NotStarted => ensure(is_settled || is_uploading, UploadNotSettled)?,
                _ => {}
            }
        }
        Ok(())
    }

    pub fn check_member(&self, state: &State) -> Result<(), Violation> {
        let cut = self.follow_ledger(state, state.node_cuts[0]).ok_or(MemberCannotFollowLedger)?;
        for payer in (0..PAYER_COUNT).filter(|&payer| state.seals[payer] == Seal::NotStarted) {
            let mut next_cut = cut;
            next_cut[payer] = cut[payer].max(self.workload.compute_funded_index(cut, payer));
            ensure(
                next_cut == cut || self.can_apply_cut(cut, next_cut),
                MemberRefusesFundedPayment,
            )?;
        }
        Ok(())
    }
}

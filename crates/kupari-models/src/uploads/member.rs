//! The honest member's uploads, and its merges of deltas.

use std::array::from_fn;

use super::cuts::{Cut, LEDGER_PAYEE, PAYER_COUNT};
use super::rules::{Model, Rule::*};
use super::state::{Seal, State, Upload};
use crate::search::require;

impl Model {
    /// The node has locked every batch that its cut funds. Their certificates are hidden.
    pub fn send_upload(&self, state: &mut State, node: usize) {
        let cut = state.node_cuts[node];
        let mut locks = from_fn(|payer| match state.is_sealing(payer) {
            true => self.workload.compute_funded_index(cut, payer),
            false => 0,
        });
        locks = from_fn(|payer| if locks[payer] > cut[payer] { locks[payer] } else { 0 });
        if !self.rules.contains(UploadCarriesSmallLocks) {
            // The node sends them in the seal lane of every block instead.
            state.lane_locks = std::mem::take(&mut locks);
        }
        if !self.rules.contains(SlotIsAlwaysWritable) && state.has_honest_upload() {
            state.retrying_node = Some(node);
            return;
        }
        let slot = if self.rules.contains(SlotPerNode) { node } else { 0 };
        let mut upload = Upload { cut, locks, is_invalid: false };
        let keeps_heads =
            !matches!(self.rules.removed, Some(ReplacementKeepsFundedHeads | SlotPerNode));
        if let Some(waiting) = state.slots[slot].filter(|_| keeps_heads) {
            let timely_heads = self.select_timely_heads(state, cut);
            for payer in (0..PAYER_COUNT).filter(|&payer| timely_heads[payer] < cut[payer]) {
                (upload.cut[payer], upload.locks[payer]) =
                    (waiting.cut[payer], waiting.locks[payer]);
            }
        }
        state.slots[slot] = Some(upload);
    }

    /// Returns the part of `cut` that stays solvent whatever the due and ended seals omit.
    pub fn select_timely_heads(&self, state: &State, cut: Cut) -> Cut {
        let heads = from_fn(|payer| match state.seals[payer] {
            Seal::NotStarted | Seal::Running => cut[payer].max(state.accepted[payer]),
            _ => state.accepted[payer],
        });
        self.workload.select_solvent_part(state.accepted, heads)
    }

    /// Returns the cut of a member after it has merged the accepted cut into `cut`.
    pub fn follow_ledger(&self, state: &State, cut: Cut) -> Option<Cut> {
        let merged = state.merge_with_accepted(cut);
        for payer in (0..PAYER_COUNT).filter(|&payer| merged[payer] != cut[payer]) {
            let chain = self.workload.chains[payer];
            let delta_payees = chain.get(cut[payer].into()..merged[payer].into()).unwrap_or(&[]);
            for payee in 0..=LEDGER_PAYEE {
                let [old_total, new_total] =
                    [cut, merged].map(|cut| self.workload.compute_total(payer, cut[payer], payee));
                let matches_root = delta_payees.contains(&payee) || old_total == new_total;
                require(matches_root || self.rules.contains(MismatchFetchesAllTotals))?;
                require(
                    new_total >= old_total || self.rules.contains(AcceptedCutSkipsGrowthCheck),
                )?;
            }
        }
        (self.rules.contains(AcceptedCutSkipsSolvencyCheck) || self.workload.is_solvent(merged))
            .then_some(merged)
    }

    /// Returns whether a member with `cut` applies the certified heads of a peer's `next_cut`.
    pub fn can_apply_cut(&self, cut: Cut, next_cut: Cut) -> bool {
        (0..PAYER_COUNT).all(|payer| {
            next_cut[payer] == cut[payer] && self.rules.contains(SolvencyCheckCoversMovedPayersOnly)
                || next_cut[payer] <= self.workload.compute_funds(next_cut, payer)
        })
    }
}

//! The ledger's rounds, seals and releases.

use super::cuts::{Cut, PAYER_COUNT, merge_cuts};
use super::rules::{Model, Rule::*};
use super::state::{Round, Seal, State, Upload};

impl Model {
    /// A round publishes its cut in two blocks, and executes any transactions in a third.
    pub fn produce_block(&self, state: &mut State, is_byzantine_first: bool) {
        let Some(mut round) = state.round.take() else {
            return self.start_round(state, is_byzantine_first);
        };
        round.block_count += 1;
        if round.block_count == 2 {
            if !self.rules.contains(TransactionsFollowCut) {
                self.add_locks(state, std::mem::take(&mut round.locks));
            }
            state.accepted = match self.rules.contains(AcceptanceKeepsLaterHeads) {
                true => state.merge_with_accepted(round.cut),
                false => round.cut,
            };
            round.cut = Cut::default();
        }
        match round.block_count {
            2 if round.locks == Cut::default() => {}
            3 => self.add_locks(state, round.locks),
            _ => state.round = Some(round),
        }
    }

    fn start_round(&self, state: &mut State, is_byzantine_first: bool) {
        if !state.has_waiting_upload() {
            return;
        }
        let has_honest_upload = state.has_honest_upload();
        let mut uploads = std::mem::take(&mut state.slots);
        if is_byzantine_first {
            uploads.reverse();
        }
        let (mut cut, mut locks) = (state.accepted, Cut::default());
        for upload in uploads.into_iter().flatten() {
            if let Some(merged) = self.merge_upload(state, cut, upload) {
                (cut, locks) = (merged, merge_cuts(locks, upload.locks));
            } else if !self.rules.contains(RejectionAffectsOneUpload) {
                cut = state.accepted;
            }
        }
        if !self.rules.contains(OmissionPrecedesMerge) {
            cut = self.workload.select_solvent_part(state.accepted, cut);
        }
        if !self.rules.contains(AcceptanceIsAtomic) {
            state.accepted[0] = cut[0];
        }
        state.round = Some(Round { cut, locks, block_count: 1, has_honest_upload });
        for seal in state.seals.iter_mut().filter(|seal| **seal == Seal::Due) {
            *seal = Seal::InLastRound;
        }
    }

    /// Returns the merge of `upload` into the round's cut `base`, or `None` to reject it.
    fn merge_upload(&self, state: &State, base: Cut, upload: Upload) -> Option<Cut> {
        let cut = state.merge_with_accepted(merge_cuts(base, upload.cut));
        match self.rules.removed {
            _ if upload.is_invalid => None,
            Some(InsolventPayersAreOmitted | OmissionPrecedesMerge) => Some(cut),
            Some(InsolvencyDoesNotReject) => self.workload.is_solvent(cut).then_some(cut),
            Some(OmissionRepeats) => Some(self.workload.omit_insolvent_payers(base, cut)),
            _ => Some(self.workload.select_solvent_part(base, cut)),
        }
    }

    /// Adds the funded batches of `locks` to the candidates, and forgets the others.
    pub fn add_locks(&self, state: &mut State, locks: Cut) {
        for (payer, lock) in locks.into_iter().enumerate() {
            let index = lock.min(self.workload.compute_funds(state.accepted, payer));
            if state.is_sealing(payer) && index > state.accepted[payer] {
                state.candidates[payer] = state.candidates[payer].max(index);
            }
        }
    }

    pub fn finish_seal(state: &mut State, payer: usize) {
        let candidate = std::mem::take(&mut state.candidates[payer]);
        state.accepted[payer] = state.accepted[payer].max(candidate);
        state.seals[payer] = Seal::Ended;
    }

    pub fn pass_deadlines(&self, state: &mut State) {
        let waits_for_round = state.round.is_some_and(|round| match round.block_count {
            2 => self.rules.contains(DeadlineWaitsForTransactions),
            _ => self.rules.contains(DeadlineWaitsForRound),
        });
        for payer in 0..PAYER_COUNT {
            let waits_for_slots = match state.seals[payer] {
                Seal::Due => self.rules.contains(DeadlineWaitsForSlots),
                Seal::InLastRound => !self.rules.contains(DeadlineIgnoresLaterRounds),
                _ => continue,
            };
            if !(waits_for_round || waits_for_slots && state.has_waiting_upload()) {
                Self::finish_seal(state, payer);
            }
        }
    }

    /// Pays out the balances of closed accounts. The challenge window is 0, the worst case.
    pub fn release_funds(&self, state: &mut State) {
        for payer in (0..PAYER_COUNT).filter(|&payer| state.seals[payer] == Seal::Ended) {
            let funds = self.workload.compute_funds(state.accepted, payer);
            let unspent = funds.saturating_sub(state.accepted[payer]);
            state.released[payer] = state.released[payer].max(unspent);
        }
    }

    pub fn restart_ledger(&self, state: &mut State) {
        if !self.rules.contains(UploadIsDurable) {
            state.slots = Default::default();
        }
        if let Some(round) = state.round.as_mut().filter(|round| round.block_count == 1) {
            round.block_count = u8::from(self.rules.contains(RoundIsDurable));
        }
    }
}

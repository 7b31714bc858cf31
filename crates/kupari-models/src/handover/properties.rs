//! The properties that every state must have.

use super::actions::Step;
use super::headers::*;
use super::rules::{Model, Rule::*};
use super::state::*;
use crate::search::has_bit;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Violation {
    ConflictingHeadersSaved,
    SavedHeaderCannotSettle,
    PayeeCannotSettleAlone,
    PayoutsHalted,
    HandoverStalls,
    /// An old-format header follows a new-format parent, which drops the ancestors and the limits.
    FormatRegresses,
    HonestPayerNeedsSeal,
    HonestPayerSlashed,
}

use Violation::*;

impl Model {
    /// Returns whether a payee can hold a retired certificate that the ledger has neither
    /// reached nor reserved.
    fn has_unusable_certificate(&self, state: &State) -> bool {
        let epochs = get_first_live_epoch(state.min_view_epoch)..get_first_live_epoch(state.epoch);
        self.headers.iter().any(|&header| {
            let is_reserved = state.has_seal_ended && self.can_accept(state, header);
            !is_prefix(header, state.accepted)
                && !is_reserved
                && epochs.clone().any(|epoch| self.has_certificate(state, header, epoch))
        })
    }

    /// Returns whether q honest members that do not abstain can finish the handover without the
    /// payer.
    fn can_finish_handover(&self, mut state: State) -> bool {
        let (epoch, old) = (state.epoch, self.get_committees(state.epoch)[0]);
        state.is_byzantine_silent = true;
        (0..MEMBER_COUNT).for_each(|index| self.advance_view(&mut state, index, epoch));
        let members = state.members;
        let voters = (0..MEMBER_COUNT)
            .filter(|&index| has_bit(old.honest_set, index) && !members[index].is_abstaining());
        if voters.clone().count() < old.quorum as usize {
            return true;
        }
        // A certificate that a member holds stays valid when its Byzantine signers fall silent.
        for index in voters.clone() {
            if self.can_accept(&State { is_byzantine_silent: false, ..state }, members[index].head)
            {
                state.accepted = members[index].head;
            }
        }
        state.seal_epoch = state.seal_epoch.min(epoch);
        for index in voters.clone() {
            self.run_step(&mut state, index, Step::Stop);
            self.run_step(&mut state, index, Step::ReportSeal);
        }
        self.finish_seal(&mut state);
        voters.for_each(|index| _ = self.run_step(&mut state, index, Step::Report));
        Self::has_quorum(&state, old, |it| it.has_reported)
    }

    pub fn find_violation(&self, state: &State) -> Option<Violation> {
        let acceptable = self.headers.iter().filter(|&&header| self.can_accept(state, header));
        let settling =
            acceptable.fold(CHAINS[state.accepted as usize], |set, &it| set | CHAINS[it as usize]);
        if !is_one_chain(state.saved) {
            Some(ConflictingHeadersSaved)
        } else if state.saved & !settling != 0 {
            Some(SavedHeaderCannotSettle)
        } else if self.has_unusable_certificate(state) {
            Some(PayeeCannotSettleAlone)
        } else if !self.rules.contains(ExpiredCertificateIsNoEvidence)
            && !is_one_chain(self.collect_certified(state, 0))
        {
            Some(PayoutsHalted)
        } else {
            (state.epoch % 2 == 1 && !self.can_finish_handover(*state)).then_some(HandoverStalls)
        }
    }
}

//! Certificates, and the ledger's seals and bonds.

use super::headers::*;
use super::rules::{Committee, Model, Rule::*};
use super::state::*;
use crate::search::{has_bit, require};

impl Model {
    /// Returns the old and the new committee, which are equal unless `epoch` is joint.
    pub fn get_committees(&self, epoch: u8) -> [Committee; 2] {
        [epoch / 2, epoch.div_ceil(2)].map(|index| self.committees[index as usize])
    }

    pub fn has_quorum(
        state: &State,
        committee: Committee,
        has_voted: impl Fn(&Member) -> bool,
    ) -> bool {
        let votes = state.members.iter().enumerate().map(|(i, it)| u8::from(has_voted(it)) << i);
        let count = ((votes.sum::<u8>() | state.unbonded_set) & committee.honest_set).count_ones();
        count + committee.byzantine_count * u32::from(!state.is_byzantine_silent)
            >= committee.quorum
    }

    pub fn is_certified(&self, state: &State, header: u8, view_epoch: u8) -> bool {
        let rule =
            if self.is_old_format(header) { OldCertificateRetires } else { RetireOldCertificates };
        let first_epoch = get_first_live_epoch(view_epoch) * u8::from(self.rules.contains(rule));
        (first_epoch..=state.epoch).any(|epoch| self.has_certificate(state, header, epoch))
    }

    pub fn has_certificate(&self, state: &State, header: u8, epoch: u8) -> bool {
        let rules = [JointNeedsOldQuorum, JointNeedsNewQuorum];
        let has_signed = |it: &Member| has_bit(it.shares[header as usize], epoch as usize);
        self.get_committees(epoch).into_iter().zip(rules).all(|(committee, rule)| {
            epoch % 2 == 1 && !self.rules.contains(rule)
                || Self::has_quorum(state, committee, has_signed)
        })
    }

    /// Returns the bit set of the headers that a view of `view_epoch` takes as certified.
    pub fn collect_certified(&self, state: &State, view_epoch: u8) -> u8 {
        let certified = self.headers.iter().filter(|&&it| self.is_certified(state, it, view_epoch));
        certified.fold(0, |set, &header| set | CHAINS[header as usize])
    }

    pub fn can_accept(&self, state: &State, header: u8) -> bool {
        header != state.accepted
            && is_prefix(state.accepted, header)
            && match state.has_seal_ended {
                false => self.is_certified(state, header, state.epoch),
                true => {
                    has_bit(state.candidates, header as usize)
                        && self.is_certified(state, header, state.reserve_epoch)
                }
            }
    }

    pub fn finish_seal(&self, state: &mut State) -> Option<()> {
        require(state.seal_epoch != NEVER && !state.has_seal_ended)?;
        let [old, new] = self.get_committees(state.epoch);
        let committee = if self.rules.contains(SealCountsOldCommittee) { old } else { new };
        let has_quorum = Self::has_quorum(state, committee, |it| it.has_reported_seal);
        self.rules.require(DemandedSealHasNoDeadline, has_quorum)?;
        let candidates = (0..INDEXES.len() as u8)
            .filter(|&it| has_bit(state.candidates, it as usize) && is_prefix(state.accepted, it));
        let candidate_set = candidates.clone().fold(0, |set, header| set | 1 << header);
        (state.accepted, state.candidates) = match is_one_chain(candidate_set) {
            true => (candidates.max().unwrap_or(state.accepted), 0),
            false => (state.accepted, candidate_set),
        };
        state.has_seal_ended = true;
        if state.candidates != 0 && self.rules.contains(ClaimNeedsEpochOfSeal) {
            state.reserve_epoch = state.epoch & !1;
        }
        state.members.iter_mut().for_each(|member| member.has_reported_seal = false);
        Some(())
    }

    /// Makes every earlier view stale, and returns the bonds of keys whose epochs have all expired.
    pub fn pass_closing_window(&self, state: &mut State) {
        let first_epoch = match self.rules.contains(KeepBondUntilJointEpochExpires) {
            true => get_first_live_epoch(state.epoch),
            false => state.epoch,
        };
        let (expired, bonded) = self.committees.split_at(first_epoch as usize / 2);
        let collect_keys = |list: &[Committee]| list.iter().fold(0, |set, it| set | it.honest_set);
        state.unbonded_set = collect_keys(expired) & !collect_keys(bonded);
        state.min_view_epoch = state.epoch & !1;
        (0..MEMBER_COUNT).for_each(|index| self.advance_view(state, index, state.min_view_epoch));
    }
}

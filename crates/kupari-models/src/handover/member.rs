//! The steps of an honest member.

use super::actions::{Action, Step};
use super::headers::*;
use super::rules::{Model, Rule::*};
use super::state::*;
use crate::search::{TransitionSystem, has_bit, require};

impl Model {
    pub fn advance_view(&self, state: &mut State, index: usize, view_epoch: u8) {
        let member = &mut state.members[index];
        while member.view_epoch < view_epoch {
            (member.view_epoch, member.has_stopped, member.mark) =
                (member.view_epoch + 1, false, 0);
            if member.view_epoch.is_multiple_of(2) {
                if self.rules.contains(MergeAcceptedCut) {
                    member.merge_head(state.final_heads[member.view_epoch as usize / 2 - 1]);
                }
                if !self.rules.contains(KeepLocksAcrossEpochs) {
                    member.tip = member.head;
                }
            }
        }
    }

    pub fn run_step(&self, state: &mut State, index: usize, step: Step) -> Option<()> {
        let mut member = state.members[index];
        let is_old_member = has_bit(self.get_committees(state.epoch)[0].honest_set, index);
        let is_in_handover = state.epoch % 2 == 1 && member.view_epoch == state.epoch;
        match step {
            Step::Sign { header, epoch } => {
                let committees = self.get_committees(epoch);
                require(committees.iter().any(|it| has_bit(it.honest_set, index)))?;
                require(!member.is_abstaining() && !member.has_seen_seal)?;
                require(state.seal_epoch >= member.view_epoch)?;
                let is_stopped = member.has_stopped && epoch < member.view_epoch;
                self.rules.require(StopBeforeReport, !is_stopped)?;
                self.validate_formats(state, member.tip, header, epoch)?;
                if !is_prefix(header, member.tip) {
                    require(is_prefix(member.tip, header))?;
                    member.tip = header;
                }
                member.shares[header as usize] |= 1 << epoch;
            }
            Step::Apply { header } => {
                require(get_index(header) > get_index(member.head))?;
                require(self.is_certified(state, header, member.view_epoch))?;
                member.merge_head(header);
            }
            Step::Stop => {
                require(is_in_handover && is_old_member && !member.has_stopped)?;
                (member.has_stopped, member.mark) = (true, NEVER);
            }
            Step::Report => {
                require(is_in_handover && member.has_stopped)?;
                self.rules.require(AbstainerDoesNotReport, !member.is_abstaining())?;
                let mark = member.mark.min(get_index(member.tip));
                require(state.has_seal_ended || get_index(state.accepted) >= mark)?;
                (member.has_reported, member.mark) = (true, 0);
            }
            Step::ReportSeal => {
                require(state.seal_epoch <= member.view_epoch && !state.has_seal_ended)?;
                self.rules.require(AbstainerDoesNotReport, !member.is_abstaining())?;
                if get_index(member.head) > get_index(state.accepted) {
                    self.apply_action(state, Action::Accept { header: member.head })?;
                }
                if self.rules.contains(SealTakesOldHeaders)
                    || !(state.is_migrated && self.is_old_format(member.tip))
                {
                    state.candidates |= CHAINS[member.tip as usize];
                }
                (member.has_seen_seal, member.has_reported_seal) = (true, true);
            }
        }
        if member.mark == NEVER
            && !(member.is_abstaining() && self.rules.contains(MarkFollowsAbstention))
        {
            member.mark = match self.rules.removed {
                Some(MarkIncludesLocks) => get_index(member.head),
                Some(MarkIncludesHead) if member.tip == member.head => 0,
                Some(MarkIncludesWholeWindow) => {
                    get_index(member.tip).min(get_index(member.head) + 1)
                }
                _ => get_index(member.tip),
            };
        }
        if !member.is_abstaining() {
            (member.abstains_until_epoch, member.fresh_headers) = (0, 0);
        }
        state.members[index] = member;
        Some(())
    }

    pub fn roll_back_member(&self, state: &mut State, index: u8) {
        let previous = state.members[index as usize];
        let is_signed = |header: u8| state.members.iter().any(|it| it.shares[header as usize] != 0);
        let signed = self.headers.iter().filter(|&&header| is_signed(header));
        let start_epoch = state.epoch + u8::from(self.rules.contains(AbstentionNeedsLaterHandover));
        state.members[index as usize] = Member {
            abstains_until_epoch: (start_epoch | 1) + 1,
            fresh_headers: !signed.fold(1, |set, &header| set | CHAINS[header as usize]),
            shares: previous.shares,
            has_reported: previous.has_reported,
            has_reported_seal: previous.has_reported_seal,
            ..Member::default()
        };
        self.advance_view(state, index as usize, state.epoch);
        let member = &mut state.members[index as usize];
        member.has_seen_seal = state.seal_epoch != NEVER;
        let had_stopped = previous.has_stopped && previous.view_epoch == state.epoch;
        if had_stopped && self.rules.contains(RollbackRestoresStop) {
            (member.has_stopped, member.mark) = (true, NEVER);
        }
    }
}

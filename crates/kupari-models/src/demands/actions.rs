//! The transitions.

use super::rules::Rule::*;
use super::rules::*;
use super::state::State;
use crate::search::{TransitionSystem, require};

#[derive(Clone, Copy, Debug)]
pub enum Action {
    SignHeader,
    /// The payer forgets its uncertified headers, and signs a skip on its head.
    OpenSession,
    LockHeader {
        member: usize,
    },
    /// A Byzantine payer collects a certificate, and may hide it.
    CertifyHeader,
    ApplyCertificate {
        member: usize,
        releases_locks: bool,
    },
    /// A Byzantine member demands a seal.
    DemandSeal {
        index: u8,
    },
    /// No head reaches the index of a later generation, so its deadline passes.
    DemandWithLaterGeneration,
    RequestSeal,
    ReachOtherMarks,
    ProduceBlock {
        is_offline: bool,
        delays_upload: bool,
    },
}

use Action::*;

impl TransitionSystem for Model {
    type State = State;
    type Action = Action;
    type Violation = Violation;

    fn create_initial_state(&self) -> State {
        State::default()
    }

    fn list_actions(&self, state: &State, actions: &mut Vec<Action>) {
        // The end of the seal reaches every mark.
        if state.has_seal_ended {
            return;
        }
        actions.extend([
            SignHeader,
            OpenSession,
            CertifyHeader,
            DemandWithLaterGeneration,
            RequestSeal,
        ]);
        actions.push(ReachOtherMarks);
        actions.extend((1..=self.max_index).map(|index| DemandSeal { index }));
        for member in 0..self.member_count {
            actions.push(LockHeader { member });
            actions.extend(
                [false, true].map(|releases_locks| ApplyCertificate { member, releases_locks }),
            );
        }
        for delays_upload in [false, true] {
            actions
                .extend([false, true].map(|is_offline| ProduceBlock { is_offline, delays_upload }));
        }
    }

    fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        let previous = *state;
        match action {
            SignHeader => state.session_tip += 1,
            OpenSession => {
                require(self.payer == Payer::Honest && !state.has_new_session)?;
                state.has_new_session = true;
                state.session_tip = state.certified + 1;
            }
            LockHeader { member } => {
                require(state.seal.is_none() && state.members[member].tip < state.signed)?;
                state.members[member].tip += 1;
            }
            CertifyHeader => {
                require(self.payer != Payer::Honest)?;
                require(state.members.iter().any(|member| member.tip > state.certified))?;
                state.certified += 1;
            }
            ApplyCertificate { member, releases_locks } => {
                let member = &mut state.members[member];
                require(member.head < state.certified)?;
                member.head += 1;
                // A certificate releases no certified lock.
                require(!releases_locks || member.head == state.certified)?;
                member.tip = if releases_locks { member.head } else { member.head.max(member.tip) };
            }
            DemandSeal { index } => {
                self.rules.require(DemandNeedsSignedHeader, index <= state.signed)?;
                self.add_demand(state, index);
            }
            DemandWithLaterGeneration => {
                require(!self.rules.contains(DemandNeedsCurrentGeneration))?;
                self.start_demanded_seal(state);
            }
            ReachOtherMarks => state.are_other_marks_reached = true,
            RequestSeal => self.request_seal(state),
            ProduceBlock { is_offline, delays_upload } => {
                // The timing assumption: honest members do not miss the window of a request.
                let is_last_block = state.request_age == Some(CLOSING_WINDOW_BLOCKS - 1);
                require(!is_offline || self.has_outages && !is_last_block)?;
                self.produce_block(state, is_offline, delays_upload);
                return Some(());
            }
        }
        state.signed = state.signed.max(state.session_tip);
        // Only a block may leave the state unchanged, so every cycle has a block.
        require(state.signed <= self.max_index && *state != previous)
    }

    fn check_state(&self, state: &State) -> Result<(), Violation> {
        state.violation.map_or(Ok(()), Err)
    }

    fn canonicalize_state(&self, mut state: State) -> State {
        state.members[..self.member_count].sort_unstable();
        state
    }

    fn get_cycle_violation(&self, state: &State, action: Action) -> Option<Violation> {
        let has_quorum = self.member_count == state.members.len()
            && !matches!(action, ProduceBlock { is_offline: true, .. });
        if state.request_age.is_some() || state.seal.is_some() && has_quorum {
            return Some(Violation::SealNeverEnds);
        }
        (state.has_unreached_mark() && has_quorum).then_some(Violation::HandoverNeverEnds)
    }
}

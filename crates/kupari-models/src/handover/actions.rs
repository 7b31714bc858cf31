//! The transitions.

use super::headers::*;
use super::properties::Violation;
use super::rules::{Committee, Model, Rule::*};
use super::state::*;
use crate::search::{TransitionSystem, has_bit, require};

#[derive(Clone, Copy, Debug)]
pub enum Step {
    Sign { header: u8, epoch: u8 },
    Apply { header: u8 },
    Stop,
    Report,
    ReportSeal,
}

#[derive(Clone, Copy, Debug)]
pub enum Action {
    /// A later view only enables steps, so a member advances its view together with its next step.
    Run {
        member: u8,
        view_epoch: u8,
        step: Step,
    },
    RollBack {
        member: u8,
    },
    /// Member 0 moves to a new key on empty disks. Its old nodes run on with a view of `view_epoch`.
    /// Unsigned headers from `min_fresh_index` on name a block after the freeze.
    ReplaceKey {
        view_epoch: u8,
        min_fresh_index: u8,
    },
    SignWithFrozenKey {
        header: u8,
        epoch: u8,
    },
    MigrateData,
    AdvanceEpoch,
    Accept {
        header: u8,
    },
    StartSeal,
    FinishSeal,
    PassClosingWindow,
}

impl TransitionSystem for Model {
    type State = State;
    type Action = Action;
    type Violation = Violation;

    fn create_initial_state(&self) -> State {
        State { seal_epoch: NEVER, is_migrated: self.migration.is_none(), ..State::default() }
    }

    fn list_actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        let live_committees =
            &self.committees[get_first_live_epoch(state.min_view_epoch) as usize / 2..];
        for member in 0..MEMBER_COUNT as u8 {
            if !live_committees.iter().any(|it| has_bit(it.honest_set, member as usize)) {
                continue;
            }
            for view_epoch in state.members[member as usize].view_epoch..=state.epoch {
                let mut add_step = |step| actions.push(Run { member, view_epoch, step });
                for &header in self.headers {
                    (get_first_live_epoch(view_epoch)..=view_epoch)
                        .for_each(|epoch| add_step(Step::Sign { header, epoch }));
                    self.has_heads.then(|| add_step(Step::Apply { header }));
                }
                if view_epoch == state.epoch && view_epoch % 2 == 1 {
                    [Step::Stop, Step::Report].into_iter().for_each(&mut add_step);
                }
                (state.seal_epoch <= view_epoch).then(|| add_step(Step::ReportSeal));
            }
            actions
                .extend((state.rollback_count < self.max_rollbacks).then_some(RollBack { member }));
        }
        actions.extend(self.headers.iter().map(|&header| Accept { header }));
        self.list_key_actions(state, actions);
        actions.extend([MigrateData, AdvanceEpoch, StartSeal, FinishSeal, PassClosingWindow]);
    }

    fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        match action {
            Action::Run { member, view_epoch, step } => {
                self.advance_view(state, member as usize, view_epoch);
                self.run_step(state, member as usize, step)?;
            }
            Action::RollBack { member } => {
                state.rollback_count += 1;
                self.roll_back_member(state, member);
            }
            Action::ReplaceKey { view_epoch, min_fresh_index } => {
                self.replace_key(state, view_epoch, min_fresh_index)
            }
            Action::SignWithFrozenKey { header, epoch } => {
                self.sign_with_frozen_key(state, header, epoch)?
            }
            Action::MigrateData => self.migrate_data(state)?,
            Action::AdvanceEpoch if state.epoch.is_multiple_of(2) => {
                require(state.is_migrated)?;
                require(state.epoch as usize / 2 + 1 < self.committees.len())?;
                state.epoch += 1;
            }
            Action::AdvanceEpoch => {
                let old = self.get_committees(state.epoch)[0];
                require(Self::has_quorum(state, old, |it| it.has_reported))?;
                state.final_heads[state.epoch as usize / 2] = state.accepted;
                state.epoch += 1;
                state.members.iter_mut().for_each(|it| (it.has_reported, it.mark) = (false, 0));
            }
            Action::Accept { header } => {
                require(self.can_accept(state, header))?;
                state.accepted = header;
            }
            Action::StartSeal => {
                require(self.has_seal && state.seal_epoch == NEVER)?;
                state.seal_epoch = state.epoch;
            }
            Action::FinishSeal => self.finish_seal(state)?,
            Action::PassClosingWindow => {
                require(self.has_unbonding && state.epoch & !1 > state.min_view_epoch)?;
                let is_unclaimed = state.saved & !CHAINS[state.accepted as usize] != 0;
                self.rules
                    .require(ClaimPrecedesUnbonding, !(state.has_seal_ended && is_unclaimed))?;
                self.pass_closing_window(state);
            }
        }
        let view_epoch = state.min_view_epoch * u8::from(self.rules.contains(StaleViewIsDetected));
        state.saved |= self.collect_certified(state, view_epoch);
        Some(())
    }

    fn check_state(&self, state: &State) -> Result<(), Violation> {
        self.find_violation(state).map_or(Ok(()), Err)?;
        self.check_migration(state)
    }

    /// Sorts adjacent members that are in the same committees, because they are interchangeable.
    fn canonicalize_state(&self, mut state: State) -> State {
        let mut start = 0;
        for end in 1..=MEMBER_COUNT {
            let differs =
                |it: &Committee| has_bit(it.honest_set, start) != has_bit(it.honest_set, end);
            let is_replacing_member = self.has_key_replacement && start == 0;
            if end == MEMBER_COUNT || is_replacing_member || self.committees.iter().any(differs) {
                state.members[start..end].sort_unstable();
                start = end;
            }
        }
        state
    }
}

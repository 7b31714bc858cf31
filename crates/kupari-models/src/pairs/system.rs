//! The model as a transition system, with the properties that one search checks.

use super::actions::Action;
use super::properties::Violation;
use super::rules::Model;
use super::state::State;
use crate::search::TransitionSystem;

#[derive(Debug)]
pub struct PairSystem {
    pub model: Model,
    pub is_strict: bool,
    pub checks_progress: bool,
}

impl TransitionSystem for PairSystem {
    type State = State;
    /// A node index and its action.
    type Action = (u8, Action);
    type Violation = Violation;

    fn create_initial_state(&self) -> State {
        State::create_initial()
    }

    fn list_actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        let mut node_actions = Vec::with_capacity(64);
        for node_index in 0..2 {
            self.model.list_actions(state, usize::from(node_index), &mut node_actions);
            actions.extend(node_actions.drain(..).map(|action| (node_index, action)));
        }
    }

    fn apply_action(&self, state: &mut State, (node_index, action): Self::Action) -> Option<()> {
        self.model.apply_action(state, node_index.into(), action)?;
        if !self.model.has_delays {
            self.model.complete_exchanges(state, node_index.into());
        }
        self.model.canonicalize_state(state);
        Some(())
    }

    fn check_state(&self, state: &State) -> Result<(), Violation> {
        self.model.check_safety(state, self.is_strict)?;
        if self.checks_progress { self.model.check_progress(state) } else { Ok(()) }
    }
}

//! The transitions.

use super::cuts::{Cut, merge_cuts};
use super::properties::Violation;
use super::rules::{Model, Rule::*};
use super::state::{BYZANTINE_SLOT, Seal, State, Upload};
use crate::search::{TransitionSystem, require};

#[derive(Clone, Copy, Debug)]
pub enum Action {
    /// An honest node advances to `cut`, and completes an upload.
    UploadCut {
        node: usize,
        cut: Cut,
    },
    /// An honest node starts an upload, and fails before its end.
    AbortUpload {
        node: usize,
    },
    /// `None` has an invalid certificate.
    UploadByzantineCut(Option<Cut>),
    /// Anybody submits the funded batches of a payer in the seal lane.
    SubmitLocks(usize),
    /// Anybody submits the next head of a payer in the seal lane.
    SubmitHead(usize),
    StartSeal(usize),
    ElapseWindow(usize),
    /// A quorum reports, which implies that the ledger has every certified payment of the payer.
    ReportSeal(usize),
    ProduceBlock {
        is_byzantine_first: bool,
    },
    RestartLedger,
}

use Action::*;

impl Model {
    /// A ledger that merges uploads when they arrive rejects those that are insolvent by then.
    fn check_arrival(&self, state: &State, cut: Cut) -> Option<()> {
        require(
            self.rules.contains(OmissionPrecedesMerge)
                || self.workload.is_solvent(state.merge_with_accepted(cut)),
        )
    }
}

impl TransitionSystem for Model {
    type State = State;
    type Action = Action;
    type Violation = Violation;

    fn create_initial_state(&self) -> State {
        State::default()
    }

    fn list_actions(&self, state: &State, actions: &mut Vec<Action>) {
        for node in 0..self.node_count {
            let cuts = self.workload.iter_cuts().filter(|&cut| {
                merge_cuts(cut, state.node_cuts[node]) == cut && self.workload.is_solvent(cut)
            });
            actions.extend(cuts.map(|cut| UploadCut { node, cut }));
            actions.push(AbortUpload { node });
        }
        if self.has_byzantine_sender && state.slots[BYZANTINE_SLOT].is_none() {
            actions
                .extend(self.workload.iter_cuts().map(Some).chain([None]).map(UploadByzantineCut));
        }
        for &payer in self.closing_payers {
            if state.is_sealing(payer) {
                actions.extend(
                    [SubmitLocks, SubmitHead, ElapseWindow, ReportSeal]
                        .map(|create_action| create_action(payer)),
                );
            } else if state.seals[payer] == Seal::NotStarted {
                actions.push(StartSeal(payer));
            }
        }
        actions.extend([false, true].map(|is_byzantine_first| ProduceBlock { is_byzantine_first }));
        actions.push(RestartLedger);
    }

    fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        let previous = *state;
        match action {
            UploadCut { node, cut } => {
                self.check_arrival(state, cut)?;
                state.node_cuts[node] = cut;
                state.expected = merge_cuts(state.expected, self.compute_expected_cut(state, cut));
                self.send_upload(state, node);
            }
            AbortUpload { node } => {
                state.slots[node].take_if(|_| !self.rules.contains(ReplacementIsAtomic));
            }
            UploadByzantineCut(cut) => {
                let (is_invalid, cut) = (cut.is_none(), cut.unwrap_or_default());
                self.check_arrival(state, cut)?;
                state.slots[BYZANTINE_SLOT] = Some(Upload { cut, is_invalid, ..Upload::default() });
            }
            SubmitLocks(payer) => {
                let mut locks = Cut::default();
                locks[payer] = self.workload.get_last_index(payer);
                self.add_locks(state, locks);
            }
            SubmitHead(payer) => {
                let funded_index = self.workload.compute_funded_index(state.accepted, payer);
                require(state.accepted[payer] < funded_index)?;
                state.accepted[payer] += 1;
            }
            StartSeal(payer) => state.seals[payer] = Seal::Running,
            RestartLedger => self.restart_ledger(state),
            ElapseWindow(payer) => {
                require(state.seals[payer] == Seal::Running)?;
                state.seals[payer] = Seal::Due;
            }
            ReportSeal(payer) => {
                Self::finish_seal(state, payer);
                require(state.accepted[payer] == self.workload.get_last_index(payer))?;
                self.release_funds(state);
            }
            ProduceBlock { is_byzantine_first } => {
                self.add_locks(state, state.lane_locks);
                self.produce_block(state, is_byzantine_first);
                self.pass_deadlines(state);
                self.release_funds(state);
                if let Some(node) = state.retrying_node.take() {
                    self.send_upload(state, node);
                }
                return Some(());
            }
        }
        // Only a block may leave the state unchanged, so every cycle has a block.
        require(self.canonicalize_state(*state) != self.canonicalize_state(previous))
    }

    fn check_state(&self, state: &State) -> Result<(), Violation> {
        self.check_ledger(state)?;
        self.check_member(state)
    }

    /// The ledger skips the heads that it has reached, so their values do not matter.
    fn canonicalize_state(&self, state: State) -> State {
        let normalize_upload =
            |upload: Upload| Upload { cut: state.merge_with_accepted(upload.cut), ..upload };
        State { slots: state.slots.map(|slot| slot.map(normalize_upload)), ..state }
    }

    fn get_cycle_violation(&self, state: &State, _: Action) -> Option<Violation> {
        let is_due = state.seals.iter().any(|seal| matches!(seal, Seal::Due | Seal::InLastRound));
        is_due.then_some(Violation::DeadlineNeverPasses)
    }
}

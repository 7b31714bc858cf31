//! The transitions.

use super::properties::Violation;
use super::rules::{Model, Rule::*};
use super::state::*;
use crate::search::{TransitionSystem, has_bit, require};

#[derive(Clone, Copy, Debug)]
pub enum Action {
    StartClaim {
        node: u8,
        number: u8,
        committee: u8,
        uses_ledger: bool,
    },
    CallWitness {
        node: u8,
        witness: u8,
        node_set: u8,
    },
    ProposeRecord {
        node: u8,
        is_replayed: bool,
    },
    SwapRecord {
        node: u8,
    },
    FinishClaim {
        node: u8,
    },
    StartJoin {
        node: u8,
        committee: u8,
        uses_ledger: bool,
    },
    AdvanceView {
        witness: u8,
    },
    ReportHandover {
        witness: u8,
        node_set: u8,
    },
    ReplayToLedger {
        node: u8,
    },
    /// The thief stores the highest record that the frozen key can sign.
    StoreForgedRecord {
        witness: u8,
    },
    AdvanceEpoch,
    PassClosingWindow,
}

use Action::*;

impl Model {
    fn store_record(&self, state: &mut State, witness: u8, record: Record) {
        let node_set = self.get_full_node_set(witness);
        state.witnesses[usize::from(witness)]
            .merge_request(node_set, Register::from_record(record));
    }

    pub fn advance_view(&self, state: &mut State, witness: u8) -> Option<()> {
        let view_epoch = &mut state.witnesses[usize::from(witness)].view_epoch;
        require(std::mem::replace(view_epoch, state.epoch) != state.epoch)?;
        if state.epoch == 2 && self.rules.contains(WitnessMergesLedger) {
            self.store_record(state, witness, state.ledger_record);
        }
        Some(())
    }

    fn report_handover(&self, state: &mut State, index: u8, node_set: u8) -> Option<()> {
        let witness = &mut state.witnesses[usize::from(index)];
        require(has_bit(self.committees[0], index.into()))?;
        require(witness.view_epoch == 1 && !std::mem::replace(&mut witness.has_reported, true))?;
        let node_count = self.get_full_node_set(index).count_ones();
        self.rules.require(ReportReadsHalfOfNodes, 2 * node_set.count_ones() >= node_count)?;
        let record = witness.merge_request(node_set, Register::default()).record;
        if self.rules.contains(ReportCarriesRecord) {
            state.ledger_record = state.ledger_record.max(record);
        }
        Some(())
    }
}

impl TransitionSystem for Model {
    type State = State;
    type Action = Action;
    type Violation = Violation;

    /// Node 0 leads node 1. The ledger and the first committee have that record.
    fn create_initial_state(&self) -> State {
        let record =
            Record { term: self.encode_term(KEY_VERSION, 0, 1), is_shared: true, owner: 0 };
        let nodes = [Node { record, ..Node::default() }; 2];
        let mut state = State { nodes, ledger_record: record, ..State::default() };
        for index in (0..MAX_WITNESSES).filter(|&index| has_bit(self.committees[0], index)) {
            self.store_record(&mut state, index as u8, record);
        }
        state
    }

    fn list_actions(&self, state: &State, actions: &mut Vec<Action>) {
        let is_in_handover = state.epoch == 1;
        for node in 0..2 {
            for committee in 0..=state.epoch / 2 {
                for uses_ledger in [false, true] {
                    for number in 2..2 + self.max_claims {
                        actions.push(StartClaim { node, number, committee, uses_ledger });
                    }
                    if self.has_joins {
                        actions.push(StartJoin { node, committee, uses_ledger });
                    }
                }
            }
            actions.extend([false, true].map(|is_replayed| ProposeRecord { node, is_replayed }));
            actions.extend([SwapRecord { node }, FinishClaim { node }]);
            actions.extend(is_in_handover.then_some(ReplayToLedger { node }));
        }
        for witness in 0..=(self.committees[0] | self.committees[1]).ilog2() as u8 {
            actions.push(AdvanceView { witness });
            actions.extend(self.has_thief.then_some(StoreForgedRecord { witness }));
            for node_set in 1..=self.get_full_node_set(witness) {
                actions.extend([0, 1].map(|node| CallWitness { node, witness, node_set }));
                actions.extend(is_in_handover.then_some(ReportHandover { witness, node_set }));
            }
        }
        actions.push(if state.epoch < 2 { AdvanceEpoch } else { PassClosingWindow });
    }

    fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        match action {
            StartClaim { node, number, committee, uses_ledger } => {
                self.start_claim(state, node, number, committee, uses_ledger)?
            }
            CallWitness { node, witness, node_set } => {
                self.call_witness(state, node, witness, node_set)?
            }
            ProposeRecord { node, is_replayed } => self.propose_record(state, node, is_replayed)?,
            SwapRecord { node } => self.swap_record(state, node)?,
            FinishClaim { node } => self.finish_claim(state, node)?,
            StartJoin { node, committee, uses_ledger } => {
                Self::start_join(state, node, committee, uses_ledger)?
            }
            AdvanceView { witness } => self.advance_view(state, witness)?,
            ReportHandover { witness, node_set } => {
                self.report_handover(state, witness, node_set)?
            }
            ReplayToLedger { node } => {
                state.ledger_record =
                    state.ledger_record.max(state.nodes[usize::from(node)].proposal);
            }
            StoreForgedRecord { witness } => {
                let term = self.encode_term(KEY_VERSION - 1, state.epoch / 2, 9);
                self.store_record(state, witness, Record { term, is_shared: true, owner: 0 });
            }
            AdvanceEpoch => {
                // The Byzantine member and the pair itself report without a recent record.
                let honest_count =
                    state.witnesses.iter().filter(|witness| witness.has_reported).count();
                let report_count = honest_count as u32 + 1 + u32::from(!self.is_outside[0]);
                require(state.epoch == 0 || report_count >= self.quorums[0])?;
                state.epoch += 1;
                state.witnesses.iter_mut().for_each(|witness| witness.has_reported = false);
            }
            PassClosingWindow => state.has_window_ended = true,
        }
        Some(())
    }

    fn check_state(&self, state: &State) -> Result<(), Violation> {
        self.check_properties(state)
    }

    /// Clears the witnesses that answer no request any more, and sorts symmetric witnesses.
    fn canonicalize_state(&self, mut state: State) -> State {
        for (index, witness) in state.witnesses.iter_mut().enumerate() {
            let committee = self.committees[usize::from(witness.view_epoch / 2)];
            if !has_bit(committee, index) && self.rules.contains(ReplyNamesCommittee) {
                *witness = Witness { view_epoch: witness.view_epoch, ..Witness::default() };
            }
        }
        let shared_count = (self.committees[0] & self.committees[1]).trailing_ones() as usize;
        if self.node_count == 1 && shared_count > 1 {
            let reply_sets = state.nodes.map(|node| node.claim.map_or(0, |claim| claim.reply_set));
            let mut entries: [_; MAX_WITNESSES] = std::array::from_fn(|index| {
                (state.witnesses[index], reply_sets.map(|set| has_bit(set, index)))
            });
            entries[..shared_count].sort_unstable();
            state.witnesses = entries.map(|entry| entry.0);
            for (node_index, node) in state.nodes.iter_mut().enumerate() {
                if let Some(claim) = &mut node.claim {
                    claim.reply_set = (0..MAX_WITNESSES)
                        .map(|index| u8::from(entries[index].1[node_index]) << index)
                        .sum();
                }
            }
        }
        state
    }
}

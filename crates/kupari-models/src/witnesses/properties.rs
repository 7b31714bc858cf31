//! The properties that every state must have.

use super::rules::Model;
use super::state::{MAX_WITNESSES, State};
use crate::search::{ensure, has_bit, require};

/// A term number above every bound.
const FRESH_TERM_NUMBER: u8 = 7;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Violation {
    TwoWriters,
    StaleTakeover,
    NoTakeover,
}

impl Model {
    /// Makes `node` take over through the ledger, without departed and Byzantine witnesses.
    fn run_takeover(&self, mut state: State, node: u8) -> Option<()> {
        let committee = state.epoch / 2;
        let online = (0..MAX_WITNESSES as u8)
            .filter(|&witness| has_bit(self.committees[usize::from(committee)], witness.into()));
        online.clone().for_each(|witness| _ = self.advance_view(&mut state, witness));
        let collect_replies = |state: &mut State| {
            for witness in online.clone() {
                let node_set = if self.get_full_node_set(witness) == 0b111 { 0b11 } else { 1 };
                self.call_witness(state, node, witness, node_set);
            }
            let claim = state.nodes[usize::from(node)].claim?;
            let reply_count = claim.reply_set.count_ones() + u32::from(self.needs_byzantine_reply);
            require(reply_count >= self.get_required_reply_count(&claim))
        };
        self.start_claim(&mut state, node, FRESH_TERM_NUMBER, committee, true)?;
        collect_replies(&mut state)?;
        self.propose_record(&mut state, node, false)?;
        self.swap_record(&mut state, node)?;
        collect_replies(&mut state)?;
        self.finish_claim(&mut state, node)
    }

    pub fn check_properties(&self, state: &State) -> Result<(), Violation> {
        ensure(!state.nodes.iter().all(|node| node.is_sole_writer), Violation::TwoWriters)?;
        ensure(!state.has_stale_takeover, Violation::StaleTakeover)?;
        (0..2).find_map(|node| self.run_takeover(*state, node)).ok_or(Violation::NoTakeover)
    }
}

//! The steps of a takeover or a join.

use super::rules::{Model, Rule::*};
use super::state::*;
use crate::search::{has_bit, require};

impl Model {
    pub fn get_required_reply_count(&self, claim: &Claim) -> u32 {
        let committee = usize::from(claim.committee);
        let needs_full_quorum = claim.ledger_record.is_none()
            || self.is_outside[committee] && self.rules.contains(OutsidePairNeedsFullQuorum);
        self.quorums[committee] - u32::from(!needs_full_quorum)
    }

    fn has_quorum(&self, state: &State, claim: &Claim) -> bool {
        let departed_set = self.committees[usize::from(claim.committee)] & !self.committees[1];
        let unbonded_set = if state.has_window_ended { departed_set } else { 0 };
        (claim.reply_set | unbonded_set).count_ones() + 1 >= self.get_required_reply_count(claim)
    }

    pub fn start_claim(
        &self,
        state: &mut State,
        node: u8,
        number: u8,
        committee: u8,
        uses_ledger: bool,
    ) -> Option<()> {
        require(!has_bit(state.used_term_numbers, number.into()))?;
        state.used_term_numbers |= 1 << number;
        let term = self.encode_term(KEY_VERSION, committee, number);
        let node = &mut state.nodes[usize::from(node)];
        require(term > node.claim.map_or(node.record.term, |claim| claim.term))?;
        require(!uses_ledger || term > state.ledger_record.term)?;
        let ledger_record = uses_ledger.then_some(state.ledger_record);
        let (phase, record) = (Phase::Preparing, ledger_record.unwrap_or_default());
        node.claim = Some(Claim { phase, committee, term, record, ledger_record, reply_set: 0 });
        Some(())
    }

    pub fn call_witness(&self, state: &mut State, node: u8, index: u8, node_set: u8) -> Option<()> {
        let claim = state.nodes[usize::from(node)].claim.as_mut()?;
        let witness = &mut state.witnesses[usize::from(index)];
        let uses_ledger = claim.ledger_record.is_some();
        require(claim.phase != Phase::Swapping)?;
        require(has_bit(self.committees[usize::from(claim.committee)], index.into()))?;
        self.rules.require(ReplyNamesCommittee, witness.view_epoch / 2 == claim.committee)?;
        let is_majority = 2 * node_set.count_ones() > self.get_full_node_set(index).count_ones();
        require(is_majority || self.node_count == 2 && uses_ledger)?;
        self.rules
            .require(RepliesArePartialDuringHandover, uses_ledger || witness.view_epoch != 1)?;
        let record = if claim.phase == Phase::Storing { claim.record } else { Record::default() };
        let reply = witness.merge_request(node_set, Register { term: claim.term, record });
        if reply.term == claim.term || record.is_shared {
            claim.reply_set |= 1 << index;
            if claim.phase == Phase::Preparing {
                claim.record = claim.record.max(reply.record);
            }
        }
        Some(())
    }

    pub fn propose_record(&self, state: &mut State, owner: u8, is_replayed: bool) -> Option<()> {
        let claim = state.nodes[usize::from(owner)].claim?;
        require(claim.phase == Phase::Preparing && self.has_quorum(state, &claim))?;
        self.rules
            .require(ProposalNeedsFreshView, claim.committee == 1 || !state.has_window_ended)?;
        let node = &mut state.nodes[usize::from(owner)];
        let highest = if is_replayed { claim.record.max(node.proposal) } else { claim.record };
        require(node.record.term >= highest.term || highest.owner == owner && !highest.is_shared)?;
        let record = Record { term: claim.term, is_shared: false, owner };
        let phase = claim.ledger_record.map_or(Phase::Storing, |_| Phase::Swapping);
        node.is_sole_writer = false;
        if phase == Phase::Storing {
            node.proposal = record;
        }
        node.claim = Some(Claim { phase, record, reply_set: 0, ..claim });
        Some(())
    }

    pub fn swap_record(&self, state: &mut State, node: u8) -> Option<()> {
        let node = &mut state.nodes[usize::from(node)];
        let claim = node.claim.as_mut()?;
        require(claim.phase == Phase::Swapping && claim.term >= state.ledger_record.term)?;
        require(claim.ledger_record == Some(state.ledger_record))?;
        self.rules.require(LedgerComparesCommittee, claim.committee == state.epoch / 2)?;
        state.ledger_record = state.ledger_record.max(claim.record);
        (claim.phase, claim.ledger_record) = (Phase::Storing, Some(claim.record));
        if !claim.record.is_shared {
            node.proposal = claim.record;
        }
        Some(())
    }

    pub fn finish_claim(&self, state: &mut State, node: u8) -> Option<()> {
        let claim = state.nodes[usize::from(node)].claim.take()?;
        require(claim.phase == Phase::Storing && self.has_quorum(state, &claim))?;
        self.rules.require(ClaimNeedsFreshView, claim.committee == 1 || !state.has_window_ended)?;
        let [node, sibling] =
            state.nodes.get_disjoint_mut([node, 1 - node].map(usize::from)).ok()?;
        if claim.record.is_shared {
            (sibling.is_sole_writer, sibling.record, sibling.claim) = (false, claim.record, None);
        } else {
            state.has_stale_takeover |= sibling.record.term > node.record.term;
        }
        (node.is_sole_writer, node.record) = (!claim.record.is_shared, claim.record);
        Some(())
    }

    pub fn start_join(state: &mut State, node: u8, committee: u8, uses_ledger: bool) -> Option<()> {
        let node = &mut state.nodes[usize::from(node)];
        require(std::mem::take(&mut node.is_sole_writer))?;
        let (term, record) = (node.record.term, Record { is_shared: true, ..node.record });
        let ledger_record = uses_ledger.then_some(state.ledger_record);
        let phase = if uses_ledger { Phase::Swapping } else { Phase::Storing };
        node.claim = Some(Claim { phase, committee, term, record, ledger_record, reply_set: 0 });
        Some(())
    }
}

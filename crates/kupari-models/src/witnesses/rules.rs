//! The rules of the register, and the bounds of one search.

use crate::mutations::RuleSet;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    ReportCarriesRecord,
    ReportReadsHalfOfNodes,
    RepliesArePartialDuringHandover,
    WitnessMergesLedger,
    ReplyNamesCommittee,
    LedgerComparesCommittee,
    OutsidePairNeedsFullQuorum,
    ClaimNeedsFreshView,
    ProposalNeedsFreshView,
    TermsOrderByKeyVersionFirst,
}

#[derive(Clone, Copy, Debug)]
pub struct Model {
    pub quorums: [u32; 2],
    /// By committee, the bit set of honest witnesses.
    pub committees: [u8; 2],
    /// By committee, whether the pair is outside it.
    pub is_outside: [bool; 2],
    /// A committee has n < 3f + 1, so progress needs its Byzantine witness.
    pub needs_byzantine_reply: bool,
    /// The node count of witness 0. Every other witness has one node.
    pub node_count: usize,
    pub max_claims: u8,
    pub has_joins: bool,
    /// A thief has the key that the pair froze before the initial state.
    pub has_thief: bool,
    pub rules: RuleSet<Rule>,
}

impl Model {
    pub fn get_full_node_set(&self, witness: u8) -> u8 {
        if witness == 0 { (1 << self.node_count) - 1 } else { 1 }
    }

    /// `number` is less than 10.
    pub fn encode_term(&self, key_version: u8, committee: u8, number: u8) -> u8 {
        match self.rules.contains(Rule::TermsOrderByKeyVersionFirst) {
            true => 20 * key_version + 10 * committee + number,
            false => 20 * committee + 10 * key_version + number,
        }
    }
}

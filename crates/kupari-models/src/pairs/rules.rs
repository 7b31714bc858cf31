//! The rules of the protocol, and the bounds of one search.

use super::log::Kind;
use super::state::Reply;

/// A clause of the protocol. A mutation removes one.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    // Witnesses and quorums.
    WitnessMergesOnStart,
    RestartedSoleWriterReplies,
    PartialRepliesNeedLedger,
    LedgerNeedsPartialReplies,
    // Eligibility.
    ClaimNeedsVoter,
    ClaimNeedsCurrentBallot,
    VoterRetriesOwnRecord,
    SoleWriterResumes,
    ResumeNeedsPosition,
    ResumeIsRecovery,
    JointRecovery,
    JointRecoveryNeedsBestLog,
    JointRecoveryResetsNodes,
    // Propose.
    ProposalStopsOldTerm,
    LedgerComparesAndSwaps,
    LedgerPrecedesWitnesses,
    StoreChecksPromise,
    // Join.
    JoinEndsSoleCommits,
    SharedRecordPrecedesPromotion,
    OnePromotionPerBallot,
    ReadyNeedsPromotion,
    AppendChecksTerm,
    // Elections within a ballot.
    ElectionNeedsVoters,
    ElectionNeedsNoProposal,
    // A change of the committee.
    SealCarriesRecord,
    ClaimEndsWithCommittee,
    // Answers.
    SoleAnswerNeedsHeader,
    RecoveryAnswerNeedsHeader,
    PairedReadNeedsRound,
    CursorIdentifiesHistory,
    // Rollbacks and sessions.
    RecordRevealsRollback,
    RecordRetainsRollback,
    ChainRevealsRollback,
    RollbackHoldsQueue,
    RollbackAbstains,
    SessionBelongsToProcess,
}

#[derive(Clone, Copy, Debug)]
pub struct Model {
    pub max_claims: u8,
    pub max_restarts: u8,
    pub max_writes: u8,
    pub max_elections: u8,
    pub max_committee_changes: u8,
    /// The kinds of entry that leaders write.
    pub workload: &'static [Kind],
    pub replies: &'static [Reply],
    /// If false, each claim, join and append completes in one step, which allows larger bounds.
    pub has_delays: bool,
    /// Whether a node can learn of a record from elsewhere than the modelled witness.
    pub has_gossip: bool,
    pub removed_rule: Option<Rule>,
}

impl Model {
    pub fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    /// Returns `condition`, or true if `rule` is removed.
    pub fn check_rule(&self, rule: Rule, condition: bool) -> bool {
        condition || !self.has_rule(rule)
    }
}

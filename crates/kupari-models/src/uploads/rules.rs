//! The rules of uploads, and the bounds of one search.

use super::cuts::Workload;
use crate::mutations::RuleSet;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    // Uploads.
    UploadCarriesSmallLocks,
    SlotIsAlwaysWritable,
    SlotPerNode,
    ReplacementIsAtomic,
    ReplacementKeepsFundedHeads,
    UploadIsDurable,
    // Rounds.
    RejectionAffectsOneUpload,
    InsolventPayersAreOmitted,
    InsolvencyDoesNotReject,
    OmissionRepeats,
    OmissionPrecedesMerge,
    RoundIsDurable,
    AcceptanceIsAtomic,
    AcceptanceKeepsLaterHeads,
    TransactionsFollowCut,
    // Deadlines.
    DeadlineWaitsForRound,
    DeadlineWaitsForSlots,
    DeadlineWaitsForTransactions,
    DeadlineIgnoresLaterRounds,
    // A member's merges.
    MismatchFetchesAllTotals,
    AcceptedCutSkipsGrowthCheck,
    AcceptedCutSkipsSolvencyCheck,
    SolvencyCheckCoversMovedPayersOnly,
}

#[derive(Clone, Copy, Debug)]
pub struct Model {
    pub workload: Workload,
    /// The payers that may close.
    pub closing_payers: &'static [usize],
    /// The node count of the honest member, at most 2.
    pub node_count: usize,
    pub has_byzantine_sender: bool,
    pub rules: RuleSet<Rule>,
}

//! The rules of demands, the properties, and the bounds of one search.

use crate::mutations::RuleSet;

/// The upper bound of `Model::max_index`.
pub const MAX_INDEX: u8 = 3;
pub const DEMAND_TIMEOUT_BLOCKS: u8 = 3;
pub const MAX_UPLOAD_DELAY_BLOCKS: u8 = DEMAND_TIMEOUT_BLOCKS;
pub const CLOSING_WINDOW_BLOCKS: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    // The ledger.
    DemandNeedsCurrentGeneration,
    DemandNeedsSignedHeader,
    DemandKeepsItsIndex,
    DemandKeepsItsDeadline,
    DemandWaitsForUploads,
    DemandKeepsRunningSeal,
    DemandedSealHasNoDeadline,
    RequestSetsDeadline,
    WindowStartsAtRequest,
    RepeatedRequestKeepsDeadline,
    // Members.
    MemberDemandsUnreachedMark,
    MarkNeverRises,
    ReleasedLocksLowerMark,
    WatcherRepeatsCheckpoint,
    InsolventHeadDoesNotBlockReport,
    InsolventHeadDelaysReport,
    // The payer.
    PayerPadsToDemandedIndex,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
pub enum Violation {
    SavedPaymentOmitted,
    /// A demand sealed an honest payer, although the members were never offline.
    HonestPayerSealed,
    HandoverNeverEnds,
    SealNeverEnds,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Payer {
    /// Certifies each header within a block, unless it abandons its session.
    Honest,
    Byzantine,
    /// Spends a payment that an earlier seal omitted, so the ledger accepts none of its heads.
    Insolvent,
}

#[derive(Clone, Copy, Debug)]
pub struct Model {
    pub payer: Payer,
    /// The highest index that the payer signs above the accepted head.
    pub max_index: u8,
    /// The count of honest members that run. A quorum needs 2.
    pub member_count: usize,
    /// All honest members may be offline for any time.
    pub has_outages: bool,
    pub rules: RuleSet<Rule>,
}

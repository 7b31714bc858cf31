//! The rules of votes and dissolution, the properties, and the bounds of one search.

use super::state::Motion;
use crate::mutations::RuleSet;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    // Votes.
    VoterIsInCommittee,
    VotesLapseWithCommittee,
    VotesLapseAfterWindow,
    OneVoteEvictsOnlyClosed,
    DepartureKeepsFaultTolerance,
    // The start of a handover.
    ArrivalNeedsOwnReady,
    HandoverNeedsNewQuorum,
    ReadyExpires,
    // Dissolution.
    DissolutionNeedsStall,
    DissolutionNeedsOldHeads,
    ReadyQuorumEndsStall,
    StallStartsWithoutHandover,
    JointEpochCountsAsStall,
    ClosedCommitteeMayDissolve,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
pub enum Violation {
    /// A motion passes without a quorum of one committee within one closing window.
    MotionLacksQuorum,
    /// f falls below the number of cheaters that may remain, although nobody has voted for that.
    FaultToleranceFalls,
    /// The committee gets a member that has never run.
    AbsentMemberJoins,
    /// A handover needs members whose nodes had stopped for over 20 blocks.
    HandoverStopsPayments,
    /// An open account is closed although the network has paid, or had a ready quorum, within two closing windows.
    WorkingNetworkDissolves,
    /// The quorum is gone, and one owner alone cannot dissolve the network.
    FundsStayLocked,
}

#[derive(Clone, Copy, Debug)]
pub struct Model {
    /// The only motion of the search. Tallies do not affect each other.
    pub motion: Option<Motion>,
    /// The set of accounts that may close or leave.
    pub leavers: u8,
    pub rules: RuleSet<Rule>,
}

//! The rules of epochs, and the bounds of one search.

use super::migration::Migration;
use crate::mutations::RuleSet;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    JointNeedsOldQuorum,
    JointNeedsNewQuorum,
    StopBeforeReport,
    RollbackRestoresStop,
    MarkFollowsAbstention,
    MarkIncludesLocks,
    MarkIncludesHead,
    MarkIncludesWholeWindow,
    MergeAcceptedCut,
    KeepLocksAcrossEpochs,
    AbstainerDoesNotReport,
    AbstentionNeedsLaterHandover,
    SealCountsOldCommittee,
    DemandedSealHasNoDeadline,
    RetireOldCertificates,
    KeepBondUntilJointEpochExpires,
    ExpiredCertificateIsNoEvidence,
    StaleViewIsDetected,
    ClaimNeedsEpochOfSeal,
    /// An assumption: a certified branch of a fork is claimed before a key is unbonded.
    ClaimPrecedesUnbonding,
    // The replacement of a key.
    NewKeyAbstains,
    FrozenKeyStopsSigning,
    ViewIncludesNamedBlock,
    // The migration of the header format.
    MigrationKeepsLocks,
    MigrationKeepsAbstention,
    MigrationKeepsSealStart,
    MigrationKeepsCandidates,
    MigrationKeepsReserve,
    OldCertificateStaysValid,
    OldCertificateRetires,
    OldHeaderIsValidInEveryEpoch,
    OldHeaderNeedsOldParent,
    EmptyChainIsOldFormat,
    SealTakesOldHeaders,
    PayerFinishesOldHeader,
    FirstNewHeaderIsSkip,
}

#[derive(Clone, Copy, Debug)]
pub struct Committee {
    pub honest_set: u8,
    pub byzantine_count: u32,
    pub quorum: u32,
}

#[derive(Clone, Copy, Debug)]
pub struct Model {
    /// The committees of epochs 0, 2, and so on. Odd epochs are joint.
    pub committees: &'static [Committee],
    /// The headers that the payer signs.
    pub headers: &'static [u8],
    /// Members apply certificates that the ledger has not accepted.
    pub has_heads: bool,
    pub has_seal: bool,
    pub has_unbonding: bool,
    pub max_rollbacks: u8,
    pub has_key_replacement: bool,
    pub migration: Option<Migration>,
    pub rules: RuleSet<Rule>,
}

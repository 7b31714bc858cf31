//! Byzantine members. None of this code is linked into a node.
//!
//! A Byzantine member runs a real node, so that it stays plausible, and deviates in two ways:
//! `corruption` alters what that node sends and sees, and `attacks` acts with the keys of all
//! Byzantine members at once.

mod attacks;
mod corrupter;
mod corruption;
mod scenario;
mod seals;
mod spoiler;

use kupari_types::AccountId;

pub(crate) use self::attacks::Adversary;
pub use self::corrupter::{Corrupter, Observations, RelayBypass, is_censored};
pub use self::scenario::{Scenario, iter_turns};
pub use self::spoiler::Spoiler;
use crate::simulation::Simulation;

/// One way in which a member deviates from the protocol.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    clap::ValueEnum,
    serde::Serialize,
    serde::Deserialize,
)]
#[serde(rename_all = "kebab-case")]
pub enum Behavior {
    /// Stays connected and sends nothing, so that payers keep choosing it.
    Silence,
    /// Runs two independent nodes under one key, each connected to half of the members.
    Twins,
    /// Believes that every deposit is huge, so it signs, bundles and endorses overdrafts.
    IgnoreFunds,
    /// Sends bundles and certificates to some members only.
    Withhold,
    /// Ignores the batches of odd payers.
    Censor,
    /// Delays bundles and certificates until about when payers give up.
    Stall,
    /// Sends certificates with too few signers or a wrong signature.
    ForgeCertificates,
    /// Sends shares that are not its signature.
    InvalidShares,
    /// Sends invalid shares whose errors cancel between Byzantine members.
    CancellingShares,
    /// Refuses valid bundles, sometimes with false evidence.
    FalseRefusals,
    /// Omits, truncates and invents data in answers to members that are catching up.
    LieInCatchUp,
    /// Pays without telling the payee what for.
    WithholdRemittances,
    /// Edits random bytes of its messages.
    MutateMessages,
    /// Shows different headers at one index to different members.
    Equivocate,
    /// Proposes a batch that exceeds its funds.
    Overdraw,
    /// Has a batch certified, and shows the certificate late, to few members or to the ledger only.
    HideCertificates,
    /// Proposes new bundles of any batches that it has ever seen.
    Flood,
    /// Closes its account and posts misleading locks.
    CloseAccount,
    /// Gets a window of headers locked, and sometimes a second branch at other members.
    FillWindow,
    /// Requests seals, reports on every seal at once, and submits every header that it has seen.
    AbuseSeals,
    /// Endorses promptly, but drops or alters every shard that it relays, and answers no fetch.
    SabotageRelaying,
    /// Reports random distances and link qualities, other ones to each member.
    LieAboutLinks,
    /// Answers time queries late, and with a clock that is off by up to a month.
    LieAboutTime,
    /// Repeats cheap requests for costly answers. Only a process does: the simulator has no costs.
    FloodRequests,
    /// Gives honest members no share, shard or repair.
    WithholdService,
    /// Releases its certificates just before payers would give up.
    DelayCertificates,
    /// Shows its bundles and certificates only to the fewest honest members that make a quorum with its accomplices.
    ServeMinority,
    /// Sends its bundles to half of the members, and no certificate.
    LockAtHalf,
    /// Has every other batch of its own certified out of most members' sight, and submits the child.
    HideParents,
    /// Names honest payers that it claims to be unable to endorse, instead of sending its share.
    ObjectWithoutProof,
    /// Has two honest members lock one header, and submits another at that index.
    SpoilBundles,
    /// Submits its batches to random members, so that each of them sends a bundle.
    FillSlots,
}

impl Behavior {
    /// The members to which [`Behavior::FillSlots`] repeats each submission.
    pub const FILLED_SLOT_COUNT: usize = 10;
    /// The behaviors that the simulator runs.
    pub(crate) const ALL: &[Self] = &[
        Self::Silence,
        Self::Twins,
        Self::IgnoreFunds,
        Self::Withhold,
        Self::Censor,
        Self::Stall,
        Self::ForgeCertificates,
        Self::InvalidShares,
        Self::CancellingShares,
        Self::FalseRefusals,
        Self::LieInCatchUp,
        Self::WithholdRemittances,
        Self::MutateMessages,
        Self::Equivocate,
        Self::Overdraw,
        Self::HideCertificates,
        Self::Flood,
        Self::CloseAccount,
        Self::FillWindow,
        Self::AbuseSeals,
        Self::SabotageRelaying,
        Self::LieAboutLinks,
        Self::LieAboutTime,
    ];
}

impl Simulation {
    pub fn has_behavior(&self, member: AccountId, behavior: Behavior) -> bool {
        self.config.members[member.index()].behaviors.contains(&behavior)
    }
}

//! The network's format version, which covers its messages, its signed data and its data directories.
//!
//! A program reads every version in [`FORMAT_VERSIONS`], but writes only the one that the ledger has
//! activated. So releases run side by side, and can replace each other, until a later version is active.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::AccountId;

/// Numbers the formats of messages, signed data and data directories together.
pub type FormatVersion = u16;

/// The earliest version in which a network runs, and to which it migrates from an earlier release.
pub const INITIAL_FORMAT_VERSION: FormatVersion = 8;
/// The latest version that this program can write.
pub const NEWEST_FORMAT_VERSION: FormatVersion = 9;
/// The versions in which this program can take part in a network.
pub const FORMAT_VERSIONS: RangeInclusive<FormatVersion> =
    INITIAL_FORMAT_VERSION..=NEWEST_FORMAT_VERSION;
/// The number of blocks for which every member must support a version before it becomes active.
pub const ACTIVATION_BLOCK_COUNT: u64 = 20;
/// The HTTP header in which each response of the ledger names the active version.
pub const FORMAT_VERSION_HEADER: &str = "kupari-format-version";

/// The ledger's record of the active version, and of the progress toward the next.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Upgrade {
    /// The version that every program writes. It never falls.
    pub active_version: FormatVersion,
    /// The members' latest announcements.
    #[borsh(deserialize_with = "crate::encoding::decode_sorted_map")]
    pub member_versions: BTreeMap<AccountId, FormatVersion>,
    /// Present while the ledger, its mirror and a quorum support the version after `active_version`.
    pub activation: Option<Activation>,
}

impl Default for Upgrade {
    fn default() -> Self {
        let member_versions = BTreeMap::new();
        Self { active_version: INITIAL_FORMAT_VERSION, member_versions, activation: None }
    }
}

impl Upgrade {
    /// Returns the record of a network whose `founders` start in `active_version`.
    pub fn new(active_version: FormatVersion, founders: impl Iterator<Item = AccountId>) -> Self {
        let announcers = founders.filter(|_| active_version != INITIAL_FORMAT_VERSION);
        let member_versions = announcers.map(|founder| (founder, active_version)).collect();
        Self { active_version, member_versions, activation: None }
    }

    /// Returns whether programs may write and send what version 8 cannot decode.
    pub fn is_version_9_active(&self) -> bool {
        self.active_version >= 9
    }

    /// Returns the latest version that all nodes of `member` support, as it has announced.
    pub fn get_member_version(&self, member: AccountId) -> FormatVersion {
        self.member_versions.get(&member).copied().unwrap_or(INITIAL_FORMAT_VERSION)
    }
}

/// The blocks in which the next version becomes active, if its support lasts. The earlier one counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Activation {
    /// One closing window after a quorum began to support it.
    pub quorum_height: u64,
    /// [`ACTIVATION_BLOCK_COUNT`] blocks after every member did.
    pub unanimous_height: Option<u64>,
}

impl Activation {
    /// Returns the block in which the version becomes active.
    pub fn get_height(&self) -> u64 {
        self.unanimous_height.map_or(self.quorum_height, |height| height.min(self.quorum_height))
    }
}

/// Data or a process has a version that this program lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the network uses format version {active_version}, but this program supports at most {newest_version}; install a later release"
)]
pub struct OutdatedProgram {
    active_version: FormatVersion,
    newest_version: FormatVersion,
}

/// Fails if a program that supports versions up to `newest_version` cannot use `active_version`.
pub fn check_active_version(
    active_version: FormatVersion,
    newest_version: FormatVersion,
) -> Result<(), OutdatedProgram> {
    let error = OutdatedProgram { active_version, newest_version };
    (active_version <= newest_version).then_some(()).ok_or(error)
}

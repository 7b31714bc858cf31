//! A node's data directory: the replicated log and the member's history.
//!
//! [`Storage::open`] always yields a log and a history that belong together, and repairs a damaged
//! directory by falling back to an older state. After any error from the log or the history, drop
//! both and open the directory again. `internals/storage.md` describes the files.

mod abandoned_backup;
mod backup;
mod directory;
mod discarded_log;
mod file;
mod heartbeat;
mod history;
mod index_location;
mod lag_flag;
mod log;
mod quarantine;
mod recovery;
mod relocation;
mod restore_marker;
pub(crate) mod runs;
#[cfg(test)]
mod tests;
mod verification;
mod witness_file;

use std::path::{Path, PathBuf};
use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_protocol::MemberState;
use kupari_protocol::history::HistoryPosition;
use kupari_replication::StoredLog;
use kupari_types::ledger::ReplicaId;
use kupari_types::{AccountId, Digest};

use crate::Setup;
pub use abandoned_backup::is_backup_abandoned;
pub use backup::{
    BackupOptions, CopyPolicy, ExistingData, RestoreSummary, SYNC_TIMEOUT, create_backup,
    read_complete_log, restore_backup,
};
pub(crate) use directory::LockedDirectory;
use directory::READABLE_VERSIONS;
pub(crate) use directory::write_format_version;
pub use directory::{SEARCH_INDEX_FILE, SEARCH_RUNS_DIRECTORY};
pub(crate) use discarded_log::{
    has_discarded_log, read_discarded_log, remove_discarded_log, save_current_log,
};
pub use heartbeat::{Heartbeat, wait_for_heartbeats};
pub(crate) use history::read_unindexed_entry;
pub use history::{
    ArchiveConfig, DiskHistory, EntryScanner, HistoryReader, ReadAhead, ReadAheadResult,
};
use history::{EntrySource, IndexOptions};
pub use lag_flag::{LagFlag, has_end_record, is_node_running};
pub(crate) use log::EndRecordSyncer;
use log::LogScan;
pub use log::{LogQueue, LogWriter};
pub use relocation::confirm_move;
pub use restore_marker::RestoreMarker;
pub use verification::{BackupSummary, check_directory_owner, verify_directory, verify_records};
pub use witness_file::{read_witness_table, write_witness_table};

/// The node that a data directory belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Identity {
    /// The hash of the genesis file.
    pub network_id: Digest,
    /// The member.
    pub member: AccountId,
    /// The node. It is recorded but not enforced: a node may start from a sibling's data.
    pub replica: ReplicaId,
}

/// An open data directory. It stays locked until both `history` and `log` are dropped.
pub struct Storage {
    /// The durable log.
    pub stored: StoredLog,
    /// The history up to the position that the snapshot of `stored` refers to.
    pub history: DiskHistory,
    /// Continues `stored`.
    pub log: LogWriter,
    /// Set if the directory was damaged, in which case `stored` may be older than it was.
    pub repair: Option<Repair>,
    /// Whether `stored` may lack committed writes: it is still as a restore, a copy or a repair left it.
    pub is_restored: bool,
}

/// What [`Storage::open`] found damaged.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Repair {
    /// One message for each fault.
    pub causes: Vec<String>,
    /// Where the replaced files are kept.
    pub quarantine_directory: PathBuf,
}

/// Why a data directory cannot be used. Only `Io` can pass without an operator.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum StorageError {
    #[error("directory {path} is in use by a running node")]
    Locked { path: PathBuf },
    #[error("{path} has format version {found}, but this program reads {} to {}", READABLE_VERSIONS.start(), READABLE_VERSIONS.end())]
    UnknownFormat { path: PathBuf, found: u32 },
    #[error("{path} belongs to network {found}, not to network {expected}")]
    WrongNetwork { path: PathBuf, expected: Digest, found: Digest },
    #[error("{path} belongs to member {}, not to member {}", .found.0, .expected.0)]
    WrongMember { path: PathBuf, expected: AccountId, found: AccountId },
    #[error("{path} is the data directory of a ledger, not of a node")]
    LedgerDirectory { path: PathBuf },
    #[error("{path} contains no readable log")]
    NoLog { path: PathBuf },
    #[error("{path} holds no data: its node had not copied its member's state")]
    NoData { path: PathBuf },
    #[error("the node of {path} is not in sync with its member, so it may lack recent writes")]
    NotInSync { path: PathBuf },
    #[error("{cause}; starting the node on a damaged data directory repairs it")]
    Damaged { cause: String },
    #[error("{path} lacks the latest writes of the original; copy it while its node is stopped")]
    IncompleteCopy { path: PathBuf },
    #[error("{path} already exists")]
    AlreadyExists { path: PathBuf },
    #[error("data directory {path} already holds data")]
    NotEmpty { path: PathBuf },
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl Storage {
    /// Locks and recovers `data_directory`, which is created if it is missing. Data of another
    /// format version, network or member is refused and left unchanged.
    pub fn open(data_directory: &Path, identity: Identity) -> Result<Self, StorageError> {
        Self::open_with_archive(LockedDirectory::lock(data_directory)?, identity, None, &mut |_| {
            Ok(None)
        })
    }

    /// Like [`Self::open`]. With `archive`, it keeps the indexes and all but the newest history there.
    /// It calls `fetch_entry` before it gives up a log whose history is damaged.
    pub(crate) fn open_with_archive(
        mut directory: LockedDirectory,
        identity: Identity,
        archive: Option<&ArchiveConfig>,
        fetch_entry: EntrySource,
    ) -> Result<Self, StorageError> {
        if let Some(archive) = archive {
            // Nodes may share an archive, but not an index.
            let name = format!("indexes-{}-{}", identity.member.0, identity.replica);
            directory = directory.with_index_parent(&archive.get_index_directory().join(name))?;
        }
        let mut storage = recovery::recover_storage(
            directory.into(),
            identity,
            IndexOptions::default(),
            fetch_entry,
        )?;
        archive.into_iter().try_for_each(|archive| storage.history.enable_archiving(archive))?;
        Ok(storage)
    }
}

/// Returns the newest log in `data_directory` and the node that wrote it. Takes no lock and writes
/// nothing, so it also works on a backup and while a node is running.
pub fn read_stored_log(data_directory: &Path) -> Result<(Identity, StoredLog), StorageError> {
    directory::check_format_version(data_directory)?;
    let scan = LogScan::read_concurrently(data_directory)?;
    if let Some(error) = scan.find_corruption() {
        tracing::warn!(%error, "using the newest log that is intact");
    }
    scan.into_newest_log().ok_or_else(|| StorageError::NoLog { path: data_directory.to_owned() })
}

/// Returns the end of the history that the snapshot of `stored` includes.
fn get_history_position(stored: &StoredLog) -> io::Result<HistoryPosition> {
    stored.snapshot.as_ref().map_or(Ok(HistoryPosition::default()), MemberState::read_history_end)
}

impl From<&Setup> for Identity {
    fn from(setup: &Setup) -> Self {
        let network_id = *setup.membership.config.network_id();
        Self { network_id, member: setup.member, replica: setup.config.replica }
    }
}

impl Identity {
    /// Refuses the data in `path` if its `owner` is of another network or member.
    pub fn check_owner(&self, owner: &Self, path: &Path) -> Result<(), StorageError> {
        let path = path.to_owned();
        if owner.network_id != self.network_id {
            Err(StorageError::WrongNetwork {
                path,
                expected: self.network_id,
                found: owner.network_id,
            })
        } else if owner.member != self.member {
            Err(StorageError::WrongMember { path, expected: self.member, found: owner.member })
        } else {
            Ok(())
        }
    }
}

impl fmt::Display for Repair {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "repaired the data directory by falling back to an older state: {}; \
             the replaced files are in {}",
            self.causes.join("; "),
            self.quarantine_directory.display()
        )
    }
}

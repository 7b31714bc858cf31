//! The ledger's data directory.
//!
//! The state is small and does not grow with history, so every block replaces all of it. That
//! rename is the commit point. There is no log to replay or repair: a restart reads that file, and
//! the ids of deposits and credits, which grow and are written before it. A restore replaces ids that the
//! previous state refers to, so it first commits a state that contains all of its own.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use borsh::BorshDeserialize;
use kupari_contract::{Contract, ContractState, v1};
use kupari_files::{
    PRIVATE_MODE, declare_format_version, read_format_version, remove_abandoned_files, sync_parent,
};
use kupari_types::crypto::SecretKeys;
use kupari_types::encoding::{decode, encode};
use kupari_types::ledger::{Block, LedgerSigned, LedgerView, WalletTransfer};
use kupari_types::{Committee, Digest};

use crate::Config;
use crate::settlements::SettlementDirectory;

/// The version of every file format in the directory.
const FORMAT_VERSION: u32 = 8;
/// Starts the state. One of version 1 starts with the network id.
const STATE_MARKER: [u8; 8] = *b"state-v3";
/// Starts a state that has the transfers in place of their count.
const INLINE_STATE_MARKER: [u8; 8] = *b"inline-6";
/// The number of transfers in each file of `transfers` but the last.
const TRANSFERS_PER_FILE: usize = 1_024;
/// The number of latest blocks that are kept for inspection. No rule reads them.
const RETAINED_BLOCK_COUNT: u64 = 256;
const STATE_FILE_NAME: &str = "state";
const LOCK_FILE_NAME: &str = "lock";

/// The directory of signed blocks. One above the committed height may be left over from a crash.
#[derive(Clone)]
pub(crate) struct BlockDirectory(PathBuf);

impl BlockDirectory {
    pub(crate) fn get_path(&self, height: u64) -> PathBuf {
        self.0.join(format!("{height}.block"))
    }
}

#[derive(Debug, thiserror::Error)]
#[error("{0} belongs to another genesis file")]
struct ForeignState(PathBuf);

/// A data directory that this process has locked.
pub(crate) struct Storage {
    pub(crate) blocks: BlockDirectory,
    pub(crate) settlements: SettlementDirectory,
    state_path: PathBuf,
    transfer_directory: PathBuf,
    /// The number of the contract's transfers that are in `transfer_directory`.
    stored_transfer_count: usize,
    /// Whether the stored state is of a chain that the next commit does not continue.
    is_chain_discarded: bool,
    network_id: Digest,
    lock: File,
}

impl Storage {
    /// Opens the directories that `config` names.
    pub(crate) fn from_config(config: &Config, committee: &Committee) -> Result<Self> {
        let mut storage = Self::open(&config.data_directory, *committee.network_id())?;
        if let Some(path) = &config.settlement_directory {
            storage.set_settlement_directory(path)?;
        }
        Ok(storage)
    }

    fn open(directory: &Path, network_id: Digest) -> Result<Self> {
        let name = directory.display();
        check_format_version(directory)?;
        let blocks = BlockDirectory(directory.join("blocks"));
        let settlements = SettlementDirectory::new(directory.join("settlements"));
        let transfer_directory = directory.join("transfers");
        let create_directory = || {
            fs::create_dir_all(&blocks.0)?;
            fs::create_dir_all(settlements.get_path())?;
            fs::create_dir_all(&transfer_directory)?;
            sync_parent(&directory.canonicalize()?)?;
            File::create(directory.join(LOCK_FILE_NAME))
        };
        let lock = create_directory().with_context(|| format!("cannot create {name}"))?;
        lock.try_lock().with_context(|| format!("another ledger process is using {name}"))?;
        // A killed process may have renamed the state without syncing that, and this one publishes it.
        declare_format_version(directory, FORMAT_VERSION)
            .and_then(|()| sync_parent(&directory.join(STATE_FILE_NAME)))
            .with_context(|| format!("cannot write to {name}"))?;
        for path in [directory, &blocks.0, settlements.get_path(), &transfer_directory] {
            remove_abandoned_files(path);
        }
        Ok(Self {
            blocks,
            settlements,
            state_path: directory.join(STATE_FILE_NAME),
            transfer_directory,
            stored_transfer_count: 0,
            is_chain_discarded: false,
            network_id,
            lock,
        })
    }

    /// Keeps the settlements in `path`. It is never created, so that a volume that is not mounted
    /// is an error.
    fn set_settlement_directory(&mut self, path: &Path) -> Result<()> {
        let (name, default_path) = (path.display(), self.settlements.get_path());
        ensure!(path.is_dir(), "settlement_directory {name} does not exist");
        ensure!(
            fs::read_dir(default_path)?.next().is_none(),
            "move the files of {} to settlement_directory {name} first",
            default_path.display()
        );
        remove_abandoned_files(path);
        self.settlements = SettlementDirectory::new(path.to_owned());
        Ok(())
    }

    /// Returns the contract after the committed block, or before the first one.
    pub(crate) fn read_contract(
        &mut self,
        committee: &Arc<Committee>,
        keys: &Arc<SecretKeys>,
    ) -> Result<Contract> {
        let (path, name) = (&self.state_path, self.state_path.display());
        let Some(bytes) = read_file_if_present(path)? else {
            ensure!(!self.has_later_blocks()?, "{name} is missing, but later blocks exist");
            return Ok(Contract::new(committee.clone(), keys.clone()));
        };
        let check_network = |network_id: Digest| {
            ensure!(network_id == self.network_id, ForeignState(path.clone()));
            Ok(())
        };
        let payload = verify_checksum(path, &bytes)?;
        if payload.starts_with(&INLINE_STATE_MARKER) {
            let (_, network_id, transfers, state): ([u8; 8], _, _, _) =
                decode_checked(path, &bytes)?;
            return check_network(network_id)
                .map(|()| Contract::from_state(committee.clone(), keys.clone(), state, transfers));
        }
        if !payload.starts_with(&STATE_MARKER) {
            let (network_id, state): (_, v1::ContractState) = decode_checked(path, &bytes)?;
            return check_network(network_id)
                .map(|()| state.migrate(committee.clone(), keys.clone()));
        }
        let (_, network_id, transfer_count, state): ([u8; 8], _, usize, ContractState) =
            decode_checked(path, &bytes)?;
        check_network(network_id)?;
        let mut transfers = Vec::new();
        for index in 0..transfer_count.div_ceil(TRANSFERS_PER_FILE) {
            transfers.extend(self.read_transfer_file(index)?);
        }
        ensure!(
            transfers.len() >= transfer_count,
            "{} has {} transfers, but {name} refers to {transfer_count}",
            self.transfer_directory.display(),
            transfers.len()
        );
        transfers.truncate(transfer_count);
        self.stored_transfer_count = transfer_count;
        Ok(Contract::from_state(committee.clone(), keys.clone(), state, transfers))
    }

    /// Like [`Storage::read_contract`], but returns `None` if the files are damaged.
    pub(crate) fn read_intact_contract(
        &mut self,
        committee: &Arc<Committee>,
        keys: &Arc<SecretKeys>,
    ) -> Result<Option<Contract>> {
        ignore_damage(self.read_contract(committee, keys), "the stored state")
    }

    /// Returns the intact transfers that precede the recent ones of `view`. Without a state, only
    /// `view` can show that the last block in the files was committed.
    pub(crate) fn read_intact_transfers(&self, view: &LedgerView) -> Result<Vec<WalletTransfer>> {
        let mut transfers = Vec::new();
        for index in 0..(view.transfer_count as usize).div_ceil(TRANSFERS_PER_FILE) {
            let contents = ignore_damage(self.read_transfer_file(index), "a file of transfers")?;
            transfers.extend(contents.unwrap_or_default());
        }
        let first_recent = view.recent_transfers.first();
        match transfers.iter().position(|transfer| Some(transfer) == first_recent) {
            Some(index) => transfers.truncate(index),
            None => {
                let end_height = transfers.last().map_or(0, |last| last.height.max(1));
                transfers.retain(|transfer| transfer.height < end_height);
            }
        }
        Ok(transfers)
    }

    /// Prepares to commit a contract that does not continue the stored one. `fork` is the stored
    /// view, and the first height that it does not share with that contract.
    pub(crate) fn discard_chain(&mut self, fork: Option<(&LedgerView, u64)>) -> Result<()> {
        for entry in fs::read_dir(&self.blocks.0)? {
            remove_file_if_present(&entry?.path())?;
        }
        self.stored_transfer_count = 0;
        self.is_chain_discarded = true;
        let Some((view, fork_height)) = fork else { return Ok(()) };
        // A separate `settlement_directory` is not part of the backup, and has later blocks' files.
        if self.settlements.get_path().parent() == self.state_path.parent() {
            self.settlements.remove_uncommitted_block(view)?;
        }
        self.settlements.remove_fork(view, fork_height)
    }

    fn read_transfer_file(&self, index: usize) -> Result<Vec<WalletTransfer>> {
        let path = self.transfer_directory.join(index.to_string());
        let bytes = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        decode_checked(&path, &bytes)
    }

    /// Returns whether a block after the first was written, which implies a committed state.
    fn has_later_blocks(&self) -> Result<bool> {
        let first_path = self.blocks.get_path(1);
        let is_later =
            |path: PathBuf| path.extension() == first_path.extension() && path != first_path;
        let entries: Vec<_> = (fs::read_dir(&self.blocks.0).and_then(Iterator::collect))
            .with_context(|| format!("cannot read {}", self.blocks.0.display()))?;
        Ok(entries.iter().any(|entry| is_later(entry.path())))
    }

    /// Makes the block at `height` and the `contract` after it durable, atomically.
    pub(crate) fn commit_block(
        &mut self,
        height: u64,
        block: &LedgerSigned<Block>,
        contract: &Contract,
    ) -> Result<()> {
        self.check_in_place()?;
        if !self.has_stored_transfers() {
            tracing::warn!(directory = %self.transfer_directory.display(), "rewriting lost files");
            self.stored_transfer_count = 0;
        }
        remove_file_if_present(&self.blocks.get_path(height.saturating_sub(RETAINED_BLOCK_COUNT)))?;
        replace_file(&self.blocks.get_path(height), &[&encode(block)])?;
        if self.is_chain_discarded {
            let state =
                (INLINE_STATE_MARKER, self.network_id, contract.transfers(), contract.state());
            replace_checked_file(&self.state_path, &encode(&state))?;
            self.is_chain_discarded = false;
        }
        let transfer_count = contract.transfers().len();
        if transfer_count > self.stored_transfer_count {
            let files = contract.transfers().chunks(TRANSFERS_PER_FILE).enumerate();
            for (index, transfers) in files.skip(self.stored_transfer_count / TRANSFERS_PER_FILE) {
                let path = self.transfer_directory.join(index.to_string());
                replace_checked_file(&path, &encode(transfers))?;
            }
        }
        self.stored_transfer_count = transfer_count;
        let state = (STATE_MARKER, self.network_id, transfer_count, contract.state());
        replace_checked_file(&self.state_path, &encode(&state))?;
        self.check_in_place()
    }

    /// Fails unless the path of the directory still names the one that this process locked. Another
    /// may lack earlier files, and another ledger may be running in it.
    fn check_in_place(&self) -> Result<()> {
        let (path, locked) =
            (self.state_path.with_file_name(LOCK_FILE_NAME), self.lock.metadata()?);
        ensure!(
            path.metadata()
                .is_ok_and(|named| (named.dev(), named.ino()) == (locked.dev(), locked.ino())),
            "{} was removed or replaced by another process",
            path.display()
        );
        Ok(())
    }

    /// Returns whether every file of transfers exists, and the last is neither older nor damaged.
    fn has_stored_transfers(&self) -> bool {
        let Some(last) = self.stored_transfer_count.checked_sub(1) else { return true };
        let (last_index, offset) = (last / TRANSFERS_PER_FILE, last % TRANSFERS_PER_FILE);
        (0..last_index).all(|index| self.transfer_directory.join(index.to_string()).exists())
            && self.read_transfer_file(last_index).is_ok_and(|transfers| transfers.len() > offset)
    }
}

/// Returns `None` if `result` failed because a file of `subject` is missing or corrupt. Any other I/O
/// error may be transient, and the file may have the only copy of a confirmed transfer.
fn ignore_damage<T>(result: Result<T>, subject: &str) -> Result<Option<T>> {
    let Err(error) = result else { return result.map(Some) };
    let io_error_kind = error.downcast_ref().map(io::Error::kind);
    if error.is::<ForeignState>() || io_error_kind.is_some_and(|kind| kind != ErrorKind::NotFound) {
        return Err(error);
    }
    tracing::warn!(error = format!("{error:#}"), "ignoring {subject}");
    Ok(None)
}

fn check_format_version(directory: &Path) -> Result<()> {
    ensure!(
        directory.join(STATE_FILE_NAME).exists() || !directory.join("log-0").exists(),
        "{} is the data directory of a node, not of a ledger",
        directory.display()
    );
    let version = read_format_version(directory).unwrap_or(FORMAT_VERSION);
    ensure!(
        [1, 3, 4, 5, 6, 7, FORMAT_VERSION].contains(&version),
        "{} has format version {version}, but this program reads 1 and 3 to {FORMAT_VERSION}",
        directory.display()
    );
    Ok(())
}

/// Fails if `directory` has another format version or network, or a corrupt state. Writes nothing.
pub(crate) fn check_directory(directory: &Path, network_id: &Digest) -> Result<()> {
    check_format_version(directory)?;
    let path = directory.join(STATE_FILE_NAME);
    let Some(bytes) = read_file_if_present(&path)? else { return Ok(()) };
    let payload = verify_checksum(&path, &bytes)?;
    let state = (payload.strip_prefix(&STATE_MARKER))
        .or_else(|| payload.strip_prefix(&INLINE_STATE_MARKER))
        .unwrap_or(payload);
    ensure!(state.starts_with(&network_id.0), ForeignState(path));
    Ok(())
}

pub(crate) fn remove_file_if_present(path: &Path) -> Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result.with_context(|| format!("cannot remove {}", path.display())),
    }
}

/// Returns the contents of the file at `path`, unless there is none.
pub(crate) fn read_file_if_present(path: &Path) -> Result<Option<Vec<u8>>> {
    match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some).with_context(|| format!("cannot read {}", path.display())),
    }
}

/// Durably replaces the file at `path` with a checksum and `payload`.
pub(crate) fn replace_checked_file(path: &Path, payload: &[u8]) -> Result<()> {
    replace_file(path, &[&crc32fast::hash(payload).to_le_bytes(), payload])
}

/// Decodes the `bytes` that [`replace_checked_file`] wrote to `path`.
pub(crate) fn decode_checked<T: BorshDeserialize>(path: &Path, bytes: &[u8]) -> Result<T> {
    // The decoder returns an `io::Error`, which `ignore_damage` must not take for a failed read.
    decode(verify_checksum(path, bytes)?)
        .map_err(|error| anyhow!("cannot decode {}: {error}", path.display()))
}

fn verify_checksum<'a>(path: &Path, bytes: &'a [u8]) -> Result<&'a [u8]> {
    let (_, payload) = (bytes.split_first_chunk())
        .filter(|(checksum, payload)| u32::from_le_bytes(**checksum) == crc32fast::hash(payload))
        .with_context(|| format!("{} is corrupt: its checksum does not match", path.display()))?;
    Ok(payload)
}

fn replace_file(path: &Path, parts: &[&[u8]]) -> Result<()> {
    kupari_files::replace_file(path, &parts.concat(), PRIVATE_MODE)
        .with_context(|| format!("cannot write {}", path.display()))
}

#[cfg(test)]
mod tests {
    use kupari_types::testing::TestNetwork;

    use super::*;

    fn commit_blocks(directory: &Path, block_count: u64) -> (Storage, Contract) {
        let network = TestNetwork::new(4, 100);
        let mut storage = Storage::open(directory, *network.committee.network_id()).unwrap();
        let mut contract = Contract::new(network.committee.clone(), network.ledger_keys.clone());
        for height in 1..=block_count {
            let block = contract.execute_block(height, Vec::new()).block;
            let block = LedgerSigned::sign(&network.committee, network.ledger_keys.as_ref(), block);
            storage.commit_block(height, &block, &contract).unwrap();
        }
        (storage, contract)
    }

    fn read_state(storage: &mut Storage) -> Result<ContractState> {
        let network = TestNetwork::new(4, 100);
        Ok(storage.read_contract(&network.committee, &network.ledger_keys)?.state().clone())
    }

    fn get_read_error(storage: &mut Storage) -> String {
        read_state(storage).unwrap_err().to_string()
    }

    #[test]
    fn disk_use_is_bounded_and_a_partial_write_is_ignored() {
        let directory = tempfile::tempdir().unwrap();
        let (mut storage, contract) = commit_blocks(directory.path(), RETAINED_BLOCK_COUNT + 3);
        assert_eq!(fs::read_dir(&storage.blocks.0).unwrap().count() as u64, RETAINED_BLOCK_COUNT);
        fs::write(storage.state_path.with_extension("tmp"), b"partial").unwrap();
        assert_eq!(read_state(&mut storage).unwrap(), *contract.state());
    }

    #[test]
    fn foreign_corrupt_or_missing_state_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        let (mut storage, _) = commit_blocks(directory.path(), 2);
        storage.network_id = Digest::default();
        assert!(get_read_error(&mut storage).contains("another genesis file"));
        let mut bytes = fs::read(&storage.state_path).unwrap();
        bytes[50] ^= 1;
        fs::write(&storage.state_path, bytes).unwrap();
        assert!(get_read_error(&mut storage).contains("corrupt"));
        fs::remove_file(&storage.state_path).unwrap();
        assert!(get_read_error(&mut storage).contains("missing"));
    }

    #[test]
    fn state_and_blocks_are_readable_only_by_their_owner() {
        let directory = tempfile::tempdir().unwrap();
        let (storage, _) = commit_blocks(directory.path(), 1);
        for path in [storage.blocks.get_path(1), storage.state_path] {
            assert_eq!(path.metadata().unwrap().mode() & 0o077, 0, "{}", path.display());
        }
    }

    #[test]
    fn second_process_cannot_open_the_directory() {
        let directory = tempfile::tempdir().unwrap();
        let _first = commit_blocks(directory.path(), 0);
        let error = Storage::open(directory.path(), Digest::default()).err().unwrap();
        assert!(error.to_string().contains("another ledger process"));
    }
}

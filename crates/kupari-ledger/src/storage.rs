//! The ledger's data directory.
//!
//! The state is small and does not grow with history, so every block replaces all of it. That
//! rename is the commit point. There is no log to replay or repair: a restart reads one file.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use borsh::BorshDeserialize;
use kupari_contract::ContractState;
use kupari_files::{declare_format_version, read_format_version, sync_parent};
use kupari_types::Digest;
use kupari_types::encoding::{decode, encode};
use kupari_types::ledger::{Block, LedgerSigned};

use crate::settlements::SettlementDirectory;

/// The version of every file format in the directory.
const FORMAT_VERSION: u32 = 1;
/// The number of latest blocks that are kept for inspection. No rule reads them.
const RETAINED_BLOCK_COUNT: u64 = 256;
const STATE_FILE_NAME: &str = "state";

/// The directory of signed blocks. One above the committed height may be left over from a crash.
#[derive(Clone)]
pub(crate) struct BlockDirectory(PathBuf);

impl BlockDirectory {
    pub(crate) fn get_path(&self, height: u64) -> PathBuf {
        self.0.join(format!("{height}.block"))
    }
}

/// A data directory that this process has locked.
pub(crate) struct Storage {
    pub(crate) blocks: BlockDirectory,
    pub(crate) settlements: SettlementDirectory,
    state_path: PathBuf,
    network_id: Digest,
    _lock: File,
}

impl Storage {
    pub(crate) fn open(directory: &Path, network_id: Digest) -> Result<Self> {
        let name = directory.display();
        let version = read_format_version(directory).unwrap_or(FORMAT_VERSION);
        ensure!(
            version == FORMAT_VERSION,
            "{name} has format version {version}, but this program reads version {FORMAT_VERSION}"
        );
        let blocks = BlockDirectory(directory.join("blocks"));
        let settlements = SettlementDirectory(directory.join("settlements"));
        let create_directory = || {
            fs::create_dir_all(&blocks.0)?;
            fs::create_dir_all(&settlements.0)?;
            declare_format_version(directory, FORMAT_VERSION)?;
            sync_parent(&directory.canonicalize()?)?;
            File::create(directory.join("lock"))
        };
        let lock = create_directory().with_context(|| format!("cannot create {name}"))?;
        lock.try_lock().with_context(|| format!("another ledger process is using {name}"))?;
        Ok(Self {
            blocks,
            settlements,
            state_path: directory.join(STATE_FILE_NAME),
            network_id,
            _lock: lock,
        })
    }

    /// Keeps the settlements in `path`. It is never created, so that a volume that is not mounted
    /// is an error.
    pub(crate) fn set_settlement_directory(&mut self, path: &Path) -> Result<()> {
        let (name, default_path) = (path.display(), &self.settlements.0);
        ensure!(path.is_dir(), "settlement_directory {name} does not exist");
        ensure!(
            fs::read_dir(default_path)?.next().is_none(),
            "move the files of {} to settlement_directory {name} first",
            default_path.display()
        );
        self.settlements = SettlementDirectory(path.to_owned());
        Ok(())
    }

    /// Returns the committed state, or `None` before the first block.
    pub(crate) fn read_state(&self) -> Result<Option<ContractState>> {
        let name = self.state_path.display();
        let bytes = match fs::read(&self.state_path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                ensure!(!self.has_later_blocks()?, "{name} is missing, but later blocks exist");
                return Ok(None);
            }
            result => result.with_context(|| format!("cannot read {name}"))?,
        };
        let (network_id, state): (Digest, ContractState) =
            decode_checked(&self.state_path, &bytes)?;
        ensure!(network_id == self.network_id, "{name} belongs to another genesis file");
        Ok(Some(state))
    }

    /// Returns whether a block after the first was written, which implies a committed state.
    fn has_later_blocks(&self) -> io::Result<bool> {
        let first_path = self.blocks.get_path(1);
        let is_later = |path: PathBuf| path.file_stem() != first_path.file_stem();
        Ok(fs::read_dir(&self.blocks.0)?.flatten().any(|entry| is_later(entry.path())))
    }

    /// Makes the block at `height` and the `state` after it durable, atomically.
    pub(crate) fn commit_block(
        &self,
        height: u64,
        block: &LedgerSigned<Block>,
        state: &ContractState,
    ) -> Result<()> {
        let expired_path = self.blocks.get_path(height.saturating_sub(RETAINED_BLOCK_COUNT));
        match fs::remove_file(&expired_path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            result => {
                result.with_context(|| format!("cannot remove {}", expired_path.display()))?
            }
        }
        replace_file(&self.blocks.get_path(height), &[&encode(block)])?;
        replace_checked_file(&self.state_path, &encode(&(self.network_id, state)))
    }
}

/// Durably replaces the file at `path` with a checksum and `payload`.
pub(crate) fn replace_checked_file(path: &Path, payload: &[u8]) -> Result<()> {
    replace_file(path, &[&crc32fast::hash(payload).to_le_bytes(), payload])
}

/// Decodes the `bytes` that [`replace_checked_file`] wrote to `path`.
pub(crate) fn decode_checked<T: BorshDeserialize>(path: &Path, bytes: &[u8]) -> Result<T> {
    let name = path.display();
    let (_, payload) = (bytes.split_first_chunk())
        .filter(|(checksum, payload)| u32::from_le_bytes(**checksum) == crc32fast::hash(payload))
        .with_context(|| format!("{name} is corrupt: its checksum does not match"))?;
    decode(payload).with_context(|| format!("cannot decode {name}"))
}

fn replace_file(path: &Path, parts: &[&[u8]]) -> Result<()> {
    let write_parts = || {
        // The name is fixed, so the next attempt overwrites what a crash leaves behind.
        let temporary_path = path.with_extension("tmp");
        let mut file = File::create(&temporary_path)?;
        parts.iter().try_for_each(|part| file.write_all(part))?;
        file.sync_all()?;
        fs::rename(&temporary_path, path)?;
        sync_parent(path)
    };
    write_parts().with_context(|| format!("cannot write {}", path.display()))
}

#[cfg(test)]
mod tests {
    use kupari_contract::Contract;
    use kupari_types::testing::TestNetwork;

    use super::*;

    fn commit_blocks(directory: &Path, block_count: u64) -> (Storage, Contract) {
        let network = TestNetwork::new(4, 100);
        let storage = Storage::open(directory, *network.committee.network_id()).unwrap();
        let mut contract = Contract::new(network.committee.clone());
        for height in 1..=block_count {
            let block = contract.execute_block(height, Vec::new()).block;
            let block = LedgerSigned::sign(&network.committee, network.ledger_keys.as_ref(), block);
            storage.commit_block(height, &block, contract.state()).unwrap();
        }
        (storage, contract)
    }

    fn get_read_error(storage: &Storage) -> String {
        storage.read_state().unwrap_err().to_string()
    }

    #[test]
    fn disk_use_is_bounded_and_a_partial_write_is_ignored() {
        let directory = tempfile::tempdir().unwrap();
        let (storage, contract) = commit_blocks(directory.path(), RETAINED_BLOCK_COUNT + 3);
        assert_eq!(fs::read_dir(&storage.blocks.0).unwrap().count() as u64, RETAINED_BLOCK_COUNT);
        fs::write(storage.state_path.with_extension("tmp"), b"partial").unwrap();
        assert_eq!(storage.read_state().unwrap().as_ref(), Some(contract.state()));
    }

    #[test]
    fn foreign_corrupt_or_missing_state_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        let (mut storage, _) = commit_blocks(directory.path(), 2);
        storage.network_id = Digest::default();
        assert!(get_read_error(&storage).contains("another genesis file"));
        let mut bytes = fs::read(&storage.state_path).unwrap();
        bytes[50] ^= 1;
        fs::write(&storage.state_path, bytes).unwrap();
        assert!(get_read_error(&storage).contains("corrupt"));
        fs::remove_file(&storage.state_path).unwrap();
        assert!(get_read_error(&storage).contains("missing"));
    }

    #[test]
    fn second_process_cannot_open_the_directory() {
        let directory = tempfile::tempdir().unwrap();
        let _first = commit_blocks(directory.path(), 0);
        let error = Storage::open(directory.path(), Digest::default()).err().unwrap();
        assert!(error.to_string().contains("another ledger process"));
    }
}

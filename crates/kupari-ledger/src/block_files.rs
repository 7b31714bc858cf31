//! Files that belong to one block, in a directory that several chains may have written to.
//!
//! A crash leaves files of an uncommitted block, and a ledger that starts from an old copy reuses
//! the names of committed ones. So no file is replaced: a name has the versions `NAME`, `NAME.1` and
//! so on. Each ends with the id of its block, and a reader takes the one that its chain contains.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::encoding::encode;
use kupari_types::ledger::{BlockId, LedgerView};

use crate::storage::{
    decode_checked, read_file_if_present, remove_file_if_present, replace_checked_file,
};

/// A file counts as damaged once every read of it has failed for this time.
const READ_RETRY_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub(crate) struct BlockFiles {
    pub(crate) directory: PathBuf,
    /// For each file whose latest read failed, the time of the first failure in a row.
    failure_times: Arc<Mutex<HashMap<PathBuf, Instant>>>,
}

enum FileVersion<T> {
    Missing,
    Damaged,
    /// Format versions 1 and 3 stored no block id.
    Intact(T, Option<BlockId>),
}

impl BlockFiles {
    pub(crate) fn new(directory: PathBuf) -> Self {
        Self { directory, failure_times: Arc::default() }
    }

    /// Durably adds a version of `name` for the block of `view`, unless its chain has an equal one.
    pub(crate) fn write_file<T: BorshSerialize + BorshDeserialize + PartialEq>(
        &self,
        name: &str,
        view: &LedgerView,
        value: &T,
    ) -> Result<()> {
        if matches!(self.find_version::<T>(name, view), Ok(Some((stored, Some(_)))) if stored == *value)
        {
            return Ok(());
        }
        let mut index = 0;
        while self.get_path(name, index).try_exists()? {
            index += 1;
        }
        replace_checked_file(&self.get_path(name, index), &encode(&(value, view.get_block_id())))
    }

    /// Returns the version of `name` in the chain of `view`, unless that is missing or damaged.
    pub(crate) fn read_file<T: BorshDeserialize>(
        &self,
        name: &str,
        view: &LedgerView,
    ) -> Result<Option<T>> {
        Ok(self.find_version(name, view)?.map(|(value, _)| value))
    }

    /// Removes the version of `name` that the chain of `fork` reads, if it has no block id.
    pub(crate) fn remove_legacy_file<T: BorshDeserialize>(
        &self,
        name: &str,
        fork: &LedgerView,
    ) -> Result<()> {
        match self.find_version::<T>(name, fork)? {
            Some((_, None)) => remove_file_if_present(&self.get_path(name, 0)),
            _ => Ok(()),
        }
    }

    fn find_version<T: BorshDeserialize>(
        &self,
        name: &str,
        view: &LedgerView,
    ) -> Result<Option<(T, Option<BlockId>)>> {
        let (mut versions, mut has_damaged_version) = (Vec::new(), false);
        for index in 0.. {
            match self.read_version(&self.get_path(name, index))? {
                FileVersion::Missing if index > 0 => break,
                FileVersion::Missing => {}
                FileVersion::Damaged => has_damaged_version = true,
                FileVersion::Intact(value, block) => versions.push((value, block)),
            }
        }
        // A damaged version may have superseded the one without a block id.
        versions.retain(|(_, block)| {
            block.map_or(!has_damaged_version, |block| view.contains_block(block))
        });
        Ok(versions.into_iter().max_by_key(|(_, block)| block.map(|block| block.height)))
    }

    /// Fails for an I/O error that may still be transient.
    fn read_version<T: BorshDeserialize>(&self, path: &Path) -> Result<FileVersion<T>> {
        let contents = read_file_if_present(path);
        let failure_duration = self.record_read(path, contents.is_ok());
        let version = match contents {
            Ok(None) => Ok(FileVersion::Missing),
            Ok(Some(bytes)) => decode_checked(path, &bytes)
                .map(|(value, block)| FileVersion::Intact(value, Some(block)))
                .or_else(|_| Ok(FileVersion::Intact(decode_checked(path, &bytes)?, None))),
            Err(error) if failure_duration < READ_RETRY_TIMEOUT => return Err(error),
            Err(error) => Err(error),
        };
        Ok(version.unwrap_or_else(|error| {
            tracing::error!(error = format!("{error:#}"), "leaving out a settlement");
            FileVersion::Damaged
        }))
    }

    /// Returns for how long every read of `path` has failed.
    fn record_read(&self, path: &Path, is_success: bool) -> Duration {
        let mut failure_times = self.failure_times.lock().expect("no holder of the map panics");
        if is_success {
            failure_times.remove(path);
            return Duration::ZERO;
        }
        failure_times.entry(path.to_owned()).or_insert_with(Instant::now).elapsed()
    }

    fn get_path(&self, name: &str, index: u64) -> PathBuf {
        self.directory.join(if index == 0 { name.to_owned() } else { format!("{name}.{index}") })
    }
}

#[cfg(test)]
mod tests {
    use kupari_types::testing::TestNetwork;

    use super::*;

    fn create_view(run_id: u64) -> LedgerView {
        let mut view = LedgerView::from_genesis(&TestNetwork::new(4, 0).committee);
        view.lineage.start_run(BlockId { run_id, height: 1 });
        LedgerView { height: 1, ..view }
    }

    #[test]
    fn each_chain_reads_its_own_version_or_else_the_legacy_one() {
        for legacy_value in [None, Some(7_u64)] {
            let directory = tempfile::tempdir().unwrap();
            let (files, views) =
                (BlockFiles::new(directory.path().into()), [1, 2, 3].map(create_view));
            if let Some(value) = legacy_value {
                replace_checked_file(&files.get_path("name", 0), &encode(&value)).unwrap();
            }
            files.write_file("name", &views[0], &1_u64).unwrap();
            files.write_file("name", &views[1], &2_u64).unwrap();
            files.remove_legacy_file::<u64>("name", &views[1]).unwrap();
            let read_values =
                || views.each_ref().map(|view| files.read_file("name", view).unwrap());
            assert_eq!(read_values(), [Some(1), Some(2), legacy_value]);
            files.remove_legacy_file::<u64>("name", &views[2]).unwrap();
            assert_eq!(read_values(), [Some(1), Some(2), None]);
        }
    }

    #[test]
    fn unreadable_file_is_left_out_only_after_the_timeout() {
        let directory = tempfile::tempdir().unwrap();
        let (files, view) = (BlockFiles::new(directory.path().into()), create_view(1));
        let path = files.get_path("name", 0);
        std::fs::create_dir(&path).unwrap();
        assert!(files.read_file::<u64>("name", &view).is_err());
        *files.failure_times.lock().unwrap().get_mut(&path).unwrap() -= READ_RETRY_TIMEOUT;
        assert_eq!(files.read_file::<u64>("name", &view).unwrap(), None);
    }
}

//! The part of the index that is on disk: an LSM tree that is flushed and compacted by threads
//! which exist only while they have work.
//!
//! An item's sequence number is its position's offset plus [`SEQUENCE_BASE`], and its value is the
//! position's checksum. The tree holds its lock during the syncs of each manifest change, so
//! lookups do not go through it: they read the list of tables that the last change published.

use std::cell::Cell;
use std::cmp::Reverse;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::{fs, io};

use kupari_protocol::history::HistoryPosition;
use lsm_tree::compaction::Leveled;
use lsm_tree::config::PinningPolicy;
use lsm_tree::table::filter::standard_bloom::Builder as BloomFilter;
use lsm_tree::{
    AbstractTree, AnyTree, Cache, Config, DescriptorTable, InternalValue, SequenceNumberCounter,
    Slice, Table, ValueType,
};
use rustix::io::Errno;

use super::index::Memtable;
use super::job::Job;
use crate::storage::file::create_private_leaf_directory;
use crate::storage::file::{create_corruption_error, describe_error, is_existing_path};

/// The tree's garbage collection watermark. Items are numbered above it, so compaction keeps every
/// position of a key. Manifests are numbered from 0, so the obsolete ones are deleted.
const SEQUENCE_BASE: u64 = 1 << 40;

const BLOCK_CACHE_BYTES: u64 = 1 << 20;
const MAX_OPEN_FILES: usize = 256;
const TABLE_BYTES: u64 = 8 << 20;

/// With more sorted runs than this, the next flush waits for compaction.
const MAX_RUN_COUNT: usize = 32;
/// Lookups are few while there is at most one for this many flushed keys.
const KEYS_PER_LOOKUP: usize = 8;

pub(super) struct Tables {
    shared: Arc<Shared>,
    flush: Job,
    compaction: Job,
    /// The number of lookups and scans since the last flush began.
    lookup_count: Cell<usize>,
}

struct Shared {
    directory: PathBuf,
    /// Created by the first flush, so that a small history has no index files.
    tree: Mutex<Option<AnyTree>>,
    /// Sorted runs of disjoint tables, newest first.
    runs: Mutex<Vec<Vec<Table>>>,
    /// Held while `runs` is brought up to date, so that an older list never replaces a newer one.
    publishing: Mutex<()>,
    is_stopping: AtomicBool,
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no code panics while it holds an index lock")
}

impl Tables {
    /// Creates an empty set. Unless [`Self::load`] follows, `directory` must not exist.
    pub fn new(directory: &Path) -> Self {
        let shared = Shared {
            directory: directory.to_owned(),
            tree: Mutex::default(),
            runs: Mutex::default(),
            publishing: Mutex::default(),
            is_stopping: AtomicBool::new(false),
        };
        let (flush, compaction, lookup_count) = Default::default();
        Self { shared: Arc::new(shared), flush, compaction, lookup_count }
    }

    /// Opens the tables in the directory, if it exists.
    pub fn load(&mut self) -> io::Result<()> {
        if is_existing_path(&self.shared.directory)? {
            verify_manifest(&self.shared.directory)?;
            check_table_files(&self.shared.directory)?;
            self.shared.publish_runs(&self.shared.open_tree()?);
        }
        Ok(())
    }

    pub fn get_highest_offset(&self) -> Option<u64> {
        let runs = lock_mutex(&self.shared.runs);
        runs.iter().flatten().map(Table::get_highest_seqno).max()?.checked_sub(SEQUENCE_BASE)
    }

    /// Returns the latest position of `key` whose offset is below `end_offset`.
    pub fn find(&self, key: &[u8], end_offset: u64) -> io::Result<Option<HistoryPosition>> {
        self.lookup_count.update(|count| count + 1);
        let (hash, end_sequence) =
            (BloomFilter::get_hash(key), SEQUENCE_BASE.saturating_add(end_offset));
        for run in lock_mutex(&self.shared.runs).iter() {
            if let Some(table) = iter_overlapping_tables(run, key, key).next()
                && let Some(item) =
                    self.shared.convert_result(table.get(key, end_sequence, hash))?
            {
                return self.shared.decode_position(&item).map(Some);
            }
        }
        Ok(None)
    }

    /// For each run, calls `visit` with its items in `first..=last` until that returns false.
    pub fn scan_range(
        &self,
        first: &Slice,
        last: &Slice,
        mut visit: impl FnMut(Slice, HistoryPosition) -> bool,
    ) -> io::Result<()> {
        self.lookup_count.update(|count| count + 1);
        for run in lock_mutex(&self.shared.runs).iter() {
            let tables = iter_overlapping_tables(run, first, last);
            for item in tables.flat_map(|table| table.range(first.clone()..=last.clone())) {
                let item = self.shared.convert_result(item)?;
                let position = self.shared.decode_position(&item)?;
                if !visit(item.key.user_key, position) {
                    break;
                }
            }
        }
        Ok(())
    }

    /// Returns whether the last flush is complete and visible to lookups.
    pub fn poll_flush(&mut self) -> io::Result<bool> {
        self.flush.poll_completion()
    }

    /// Waits for the previous flush, then starts to flush `memtable` and to compact.
    ///
    /// Compaction serves lookups, and rewrites a whole level however few runs it merges. So up to
    /// `max_deferred_run_count` runs accumulate while there are few lookups.
    pub fn start_flush(
        &mut self,
        memtable: Arc<Memtable>,
        max_deferred_run_count: usize,
    ) -> io::Result<()> {
        self.flush.wait_for_completion()?;
        let run_count = lock_mutex(&self.shared.runs).len();
        if run_count > MAX_RUN_COUNT {
            self.compaction.wait_for_completion()?;
        }
        let has_few_lookups = self.lookup_count.take() <= memtable.len() / KEYS_PER_LOOKUP;
        let max_run_count = if has_few_lookups { max_deferred_run_count } else { 1 };
        if self.compaction.poll_completion()? && run_count > max_run_count {
            let shared = self.shared.clone();
            self.compaction = Job::spawn("index-compact", move || shared.compact_tables())?;
        }
        let shared = self.shared.clone();
        self.flush = Job::spawn("index-flush", move || shared.flush_memtable(&memtable))?;
        Ok(())
    }
}

impl Drop for Tables {
    fn drop(&mut self) {
        self.shared.is_stopping.store(true, Ordering::Relaxed);
    }
}

impl Shared {
    fn open_tree(&self) -> io::Result<AnyTree> {
        let mut tree = lock_mutex(&self.tree);
        if let Some(tree) = &*tree {
            return Ok(tree.clone());
        }
        // The library's files are readable by all users, and their keys are payment ids.
        create_private_leaf_directory(&self.directory)?;
        // Only level 0, which is small, keeps its filters and block indexes in memory. The other
        // levels read theirs in partitions, so memory does not grow with the number of keys.
        let counter = SequenceNumberCounter::default;
        let config = Config::new(&self.directory, counter(), counter())
            .use_cache(Arc::new(Cache::with_capacity_bytes(BLOCK_CACHE_BYTES)))
            .use_descriptor_table(Some(Arc::new(DescriptorTable::new(MAX_OPEN_FILES))))
            .filter_block_pinning_policy(PinningPolicy::new([true, false]))
            .index_block_pinning_policy(PinningPolicy::new([true, false]))
            .filter_block_partitioning_policy(PinningPolicy::new([false, true]))
            .index_block_partitioning_policy(PinningPolicy::new([false, true]));
        Ok(tree.insert(self.convert_result(config.open())?).clone())
    }

    fn publish_runs(&self, tree: &AnyTree) {
        let _guard = lock_mutex(&self.publishing);
        let version = tree.current_version();
        let runs = version.iter_levels().flat_map(|level| level.iter()).map(|run| run.to_vec());
        let runs = runs.collect();
        let obsolete_runs = std::mem::replace(&mut *lock_mutex(&self.runs), runs);
        // This deletes the files of compacted tables, so it happens outside the lock.
        drop(obsolete_runs);
    }

    fn flush_memtable(&self, memtable: &Memtable) -> io::Result<()> {
        let tree = self.open_tree()?;
        let items = memtable.iter().map(|(key, Reverse(position))| {
            let (value, sequence) =
                (position.checksum.to_le_bytes(), SEQUENCE_BASE + position.offset);
            Ok(InternalValue::from_components(key.clone(), value, sequence, ValueType::Value))
        });
        if let Some((tables, _)) = self.convert_result(tree.flush_to_tables(items))? {
            self.convert_result(tree.register_tables(&tables, None, None, &[], SEQUENCE_BASE))?;
            self.publish_runs(&tree);
        }
        Ok(())
    }

    /// Compacts until a step changes nothing.
    fn compact_tables(&self) -> io::Result<()> {
        let tree = self.open_tree()?;
        let strategy = Arc::new(Leveled::default().with_table_target_size(TABLE_BYTES));
        while !self.is_stopping.load(Ordering::Relaxed) {
            let version_id = tree.current_version().id();
            self.convert_result(tree.compact(strategy.clone(), SEQUENCE_BASE))?;
            if tree.current_version().id() == version_id {
                break;
            }
            self.publish_runs(&tree);
        }
        Ok(())
    }

    fn decode_position(&self, item: &InternalValue) -> io::Result<HistoryPosition> {
        match (item.key.seqno.checked_sub(SEQUENCE_BASE), item.value[..].try_into()) {
            (Some(offset), Ok(value)) => {
                Ok(HistoryPosition { offset, checksum: u64::from_le_bytes(value) })
            }
            _ => Err(create_corruption_error(&self.directory, "an item is not a position")),
        }
    }

    fn convert_result<T>(&self, result: lsm_tree::Result<T>) -> io::Result<T> {
        result.map_err(|error| match error {
            // The index can be rebuilt, so any error other than a lack of resources counts as
            // corruption.
            lsm_tree::Error::Io(error) if is_resource_error(&error) => {
                describe_error("update", &self.directory)(error)
            }
            error => create_corruption_error(&self.directory, error),
        })
    }
}

fn is_resource_error(error: &io::Error) -> bool {
    use io::ErrorKind::{FileTooLarge, OutOfMemory, QuotaExceeded, StorageFull};
    matches!(error.kind(), StorageFull | QuotaExceeded | FileTooLarge | OutOfMemory)
        || matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE))
}

fn iter_overlapping_tables<'a>(
    run: &'a [Table],
    first: &[u8],
    last: &'a [u8],
) -> impl Iterator<Item = &'a Table> + use<'a> {
    let start = run.partition_point(|table| **table.metadata.key_range.max() < *first);
    run[start..].iter().take_while(move |table| **table.metadata.key_range.min() <= *last)
}

/// Refuses a directory among the tables, on which the library panics.
fn check_table_files(directory: &Path) -> io::Result<()> {
    let path = directory.join(lsm_tree::file::TABLES_FOLDER);
    let entries = fs::read_dir(&path).map_err(describe_error("list", &path))?;
    match entries.flatten().map(|entry| entry.path()).find(|path| path.is_dir()) {
        Some(path) => Err(create_corruption_error(&path, "it is a directory")),
        None => Ok(()),
    }
}

/// Checks the manifest against the checksum in the file `current`. The library writes that
/// checksum but does not verify it, and a damaged manifest could hide keys without any error.
fn verify_manifest(directory: &Path) -> io::Result<()> {
    let read_file = |name: &str| {
        let path = directory.join(name);
        fs::read(&path).map_err(describe_error("read", &path))
    };
    let (version_id, checksum, _): (u64, u128, u8) =
        kupari_types::encoding::decode(&read_file(lsm_tree::file::CURRENT_VERSION_FILE)?)?;
    if xxhash_rust::xxh3::xxh3_128(&read_file(&format!("v{version_id}"))?) != checksum {
        return Err(create_corruption_error(directory, "invalid manifest checksum"));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn compaction_waits_for_lookups_or_for_the_run_limit() -> io::Result<()> {
        const KEY_COUNT: u8 = 16;
        // With lookups, the library's threshold of 4 runs in level 0 applies.
        for (lookup_count, expected) in [(2, 9..=9), (3, 3..=5)] {
            let directory = tempfile::tempdir()?;
            let (mut tables, mut max_run_count) = (Tables::new(&directory.path().join("index")), 0);
            for offset in 0..20 {
                let position = HistoryPosition { offset, checksum: 0 };
                let items = (0..KEY_COUNT).map(|key| (Slice::from([key]), Reverse(position)));
                tables.start_flush(Arc::new(items.collect()), 8)?;
                tables.flush.wait_for_completion()?;
                tables.compaction.wait_for_completion()?;
                max_run_count = max_run_count.max(lock_mutex(&tables.shared.runs).len());
                for key in 0..lookup_count {
                    assert_eq!(tables.find(&[key], u64::MAX)?, Some(position));
                }
            }
            assert!(expected.contains(&max_run_count), "{max_run_count} runs");
        }
        Ok(())
    }
}

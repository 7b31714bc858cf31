//! A sorted multimap that is derived from the history: immutable runs, merged in the background.
//!
//! Each run names the part of the history that it covers, so there is no manifest. A start takes the
//! longest chain of complete runs from the beginning, and deletes the rest. A crash or a missing file
//! can therefore shorten the covered part, but never hide a record within it.

mod filter;
mod page;
mod run;
#[cfg(test)]
mod tests;

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, JoinHandle};
use std::time::Duration;
use std::{fs, io};

use kupari_protocol::history::HistoryPosition;

pub(crate) use self::page::create_hashed_key;
use self::run::RunCursor;
pub(crate) use self::run::{Coverage, Run, RunWriter};
use super::file::{
    create_private_leaf_directory, describe_error, is_corruption, is_existing_path, remove_file,
};

/// A merge has at least this many inputs, and makes the oldest this many times larger.
const MERGE_FACTOR: usize = 4;
/// The merges' outputs may take this fraction of the volume's free space. The rest is for the writes that cannot wait.
const FREE_SPACE_DIVISOR: u64 = 2;
const RELEASE_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Contiguous from the beginning of the history, oldest first.
pub(crate) type Runs = Arc<[Arc<Run>]>;

/// Dropping it abandons the merges, and waits for their threads.
pub(crate) struct RunSet(Arc<Shared>);

struct Shared {
    directory: PathBuf,
    state: Mutex<State>,
    next_file_number: AtomicU64,
    is_stopping: AtomicBool,
}

#[derive(Default)]
struct State {
    runs: Runs,
    /// The history offsets that each running merge covers.
    merges: Vec<Range<u64>>,
    threads: Vec<JoinHandle<()>>,
    merge_error: Option<io::Error>,
}

impl RunSet {
    /// Creates an empty set. `directory` must have no runs, and is created with the first.
    pub fn new(directory: &Path) -> Self {
        let (state, next_file_number, is_stopping) = Default::default();
        Self(Arc::new(Shared {
            directory: directory.to_owned(),
            state,
            next_file_number,
            is_stopping,
        }))
    }

    /// Opens the runs in `directory`, if that exists.
    pub fn open(directory: &Path) -> io::Result<Self> {
        let (set, mut candidates) = (Self::new(directory), Vec::new());
        if !is_existing_path(directory)? {
            return Ok(set);
        }
        for entry in fs::read_dir(directory).map_err(describe_error("list", directory))? {
            let path = entry.map_err(describe_error("list", directory))?.path();
            let number = path.file_name().and_then(|name| name.to_str()?.parse::<u32>().ok());
            let Some(number) = number else { continue };
            set.0.next_file_number.fetch_max(u64::from(number) + 1, Ordering::Relaxed);
            match Run::open(&path) {
                Ok(run) => candidates.push(run),
                Err(_) if path.is_dir() => {}
                Err(error) if is_corruption(&error) => {
                    tracing::info!(%error, "removing an incomplete index file");
                    remove_file(&path)?;
                }
                Err(error) => return Err(error),
            }
        }
        candidates.sort_by_key(|run| {
            (run.get_coverage().start, std::cmp::Reverse(run.get_coverage().end))
        });
        let mut runs: Vec<Arc<Run>> = Vec::new();
        for run in candidates {
            let Coverage { start, seed, .. } = run.get_coverage();
            let previous = runs.last().map(|run| run.get_coverage());
            match previous.map_or((HistoryPosition::default(), seed), |it| (it.end, it.seed))
                == (start, seed)
            {
                true => runs.push(run.into()),
                false => remove_file(run.get_path())?,
            }
        }
        set.0.lock_state().runs = runs.into();
        Ok(set)
    }

    /// Returns the current runs, or the error of a merge once.
    pub fn poll_runs(&self) -> io::Result<Runs> {
        let mut state = self.0.lock_state();
        state.merge_error.take().map_or_else(|| Ok(state.runs.clone()), Err)
    }

    /// Durably adds the run that `write_records` fills. `coverage` must start where the runs end.
    pub fn add_run(
        &self,
        coverage: Coverage,
        hashed_key_count: u64,
        write_records: impl FnOnce(&mut RunWriter) -> io::Result<()>,
    ) -> io::Result<()> {
        create_private_leaf_directory(&self.0.directory)?;
        let run = self.0.write_run(coverage, hashed_key_count, write_records)?;
        self.0.publish_run(run)
    }

    /// Blocks until no merge is running.
    #[cfg(test)]
    pub fn wait_for_merges(&self) {
        while !self.0.lock_state().merges.is_empty() {
            thread::yield_now();
        }
    }
}

impl Drop for RunSet {
    fn drop(&mut self) {
        self.0.is_stopping.store(true, Ordering::Relaxed);
        while let Some(thread) = { self.0.lock_state().threads.pop() } {
            thread.thread().unpark();
            if thread.join().is_err() {
                tracing::error!("a merge of the index panicked");
            }
        }
    }
}

impl Shared {
    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no code panics while it holds the list of runs")
    }

    fn write_run(
        &self,
        coverage: Coverage,
        hashed_key_count: u64,
        write_records: impl FnOnce(&mut RunWriter) -> io::Result<()>,
    ) -> io::Result<Run> {
        let path =
            self.directory.join(self.next_file_number.fetch_add(1, Ordering::Relaxed).to_string());
        let mut writer = RunWriter::create(path.clone(), coverage, hashed_key_count)?;
        // The next start removes the file if this fails too.
        write_records(&mut writer)
            .and_then(|()| writer.finish())
            .inspect_err(|_| drop(remove_file(&path)))
    }

    /// Replaces the runs that `run` covers, and starts the merge that is then due.
    fn publish_run(self: &Arc<Self>, run: Run) -> io::Result<()> {
        let space = rustix::fs::statvfs(&self.directory).ok().filter(|it| it.f_blocks > 0);
        let free_bytes = space.map_or(u64::MAX, |it| it.f_bavail.saturating_mul(it.f_frsize));
        let (mut state, Coverage { start, end, .. }) = (self.lock_state(), run.get_coverage());
        let mut runs = state.runs.to_vec();
        let [first, last] =
            [start, end].map(|bound| runs.partition_point(|run| run.get_coverage().start < bound));
        runs.splice(first..last, [run.into()]);
        state.runs = runs.into();
        state.merges.retain(|merge| *merge != (start.offset..end.offset));
        state.threads.retain(|thread| !thread.is_finished());
        if !self.is_stopping.load(Ordering::Relaxed)
            && let Some(inputs) = state.select_merge(free_bytes / FREE_SPACE_DIVISOR)
        {
            let Coverage { start, end, .. } = join_coverages(&inputs);
            let shared = self.clone();
            let thread = thread::Builder::new()
                .name("index-merge".to_owned())
                .spawn(move || shared.run_merge(inputs))?;
            state.merges.push(start.offset..end.offset);
            state.threads.push(thread);
        }
        Ok(())
    }

    fn run_merge(self: Arc<Self>, inputs: Vec<Arc<Run>>) {
        let hashed_key_count = inputs.iter().map(|run| run.get_hashed_key_count()).sum();
        let result = self
            .write_run(join_coverages(&inputs), hashed_key_count, |writer| {
                self.merge_records(&inputs, writer)
            })
            .and_then(|run| self.publish_run(run))
            .and_then(|()| inputs.iter().try_for_each(|run| remove_file(run.get_path())));
        if let Err(error) = result {
            let (mut state, Coverage { start, end, .. }) =
                (self.lock_state(), join_coverages(&inputs));
            state.merges.retain(|merge| *merge != (start.offset..end.offset));
            match error.kind() {
                // The inputs are intact, and a later run starts the merge again.
                io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => {
                    tracing::warn!(%error, "postponing a merge of the index")
                }
                _ => state.merge_error = Some(error),
            }
            return;
        }
        // Closing a removed file frees its blocks, which must not delay a reader.
        while !self.is_stopping.load(Ordering::Relaxed)
            && inputs.iter().any(|run| Arc::strong_count(run) > 1)
        {
            thread::park_timeout(RELEASE_POLL_INTERVAL);
        }
    }

    fn merge_records(&self, inputs: &[Arc<Run>], writer: &mut RunWriter) -> io::Result<()> {
        let mut cursors = Vec::new();
        for mut cursor in inputs.iter().map(|run| RunCursor::new(run)) {
            if cursor.advance()? {
                cursors.push(cursor);
            }
        }
        while let Some(index) = (0..cursors.len()).min_by_key(|&index| cursors[index].get_record())
        {
            if self.is_stopping.load(Ordering::Relaxed) {
                return Err(io::Error::other("the merge was abandoned"));
            }
            writer.add_record(cursors[index].get_record())?;
            if !cursors[index].advance()? {
                cursors.swap_remove(index);
            }
        }
        Ok(())
    }
}

impl State {
    /// Returns adjacent runs that no merge is reading, of which the first is at most about a quarter.
    /// So each record is rewritten once whenever the history grows fourfold. Merges of small runs
    /// overtake those of large ones. With the running merges, the runs have at most `max_bytes`.
    fn select_merge(&self, max_bytes: u64) -> Option<Vec<Arc<Run>>> {
        let is_merging = |run: &Arc<Run>| {
            self.merges.iter().any(|merge| merge.contains(&run.get_coverage().start.offset))
        };
        let merging_bytes: u64 =
            self.runs.iter().filter(|run| is_merging(run)).map(|run| run.get_byte_count()).sum();
        self.runs.split(is_merging).find_map(|idle_runs| {
            let mut suffixes = (0..idle_runs.len()).map(|index| &idle_runs[index..]);
            let is_due = |runs: &&[Arc<Run>]| {
                let byte_count: u64 = runs.iter().map(|run| run.get_byte_count()).sum();
                runs.len() >= MERGE_FACTOR
                    && merging_bytes + byte_count <= max_bytes
                    && byte_count + byte_count / 8 >= MERGE_FACTOR as u64 * runs[0].get_byte_count()
            };
            suffixes.find(is_due).map(<[_]>::to_vec)
        })
    }
}

fn join_coverages(runs: &[Arc<Run>]) -> Coverage {
    Coverage { end: runs[runs.len() - 1].get_coverage().end, ..runs[0].get_coverage() }
}

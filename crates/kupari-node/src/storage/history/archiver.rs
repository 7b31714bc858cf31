//! Moves old history to the archive in the background.

use std::fs::DirEntry;
use std::io;
use std::num::NonZeroU32;
use std::path::{self, Path, PathBuf};
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, TryRecvError, channel};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use kupari_protocol::history::HistoryPosition;
use serde::{Deserialize, Serialize};

use super::HistoryFile;
use super::archive::{Segment, format_name_prefix};
use super::file::write_frame;
use super::job::Job;
use crate::storage::file::{DataFile, describe_error, rename_path};

/// A segment is this fraction of the history that stays in the data directory.
const LOCAL_SEGMENT_COUNT: u64 = 16;
const WRITE_BYTES: usize = 1 << 20;
const POLL_INTERVAL: Duration = Duration::from_millis(if cfg!(test) { 1 } else { 500 });
const RETRY_DELAY: Duration = Duration::from_secs(60);
const PARTIAL_FILE_PREFIX: &str = ".kupari-partial-";
/// A partial file that has not been written for this long was left by a crash.
const PARTIAL_FILE_LIFETIME: Duration = Duration::from_secs(24 * 3_600);

/// The `archive` section of the node's configuration file.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ArchiveConfig {
    /// Where new segments go. The node never creates it, so that a volume that is not mounted is
    /// an error.
    pub directory: PathBuf,
    /// How much of the newest history stays in the data directory. The default is 1,024.
    #[serde(default = "get_default_local_history_mib")]
    pub local_history_mib: NonZeroU32,
    /// Where the indexes go, which grow with the history. It must exist, like `directory`, which is
    /// the default. Every payment reads and writes them.
    pub index_directory: Option<PathBuf>,
}

impl ArchiveConfig {
    /// Returns `index_directory` or its default.
    pub fn get_index_directory(&self) -> &Path {
        self.index_directory.as_ref().unwrap_or(&self.directory)
    }
}

fn get_default_local_history_mib() -> NonZeroU32 {
    const { NonZeroU32::new(1_024).unwrap() }
}

/// What to archive, and where.
pub(in crate::storage) struct ArchiveTask {
    file: Arc<HistoryFile>,
    directory: PathBuf,
    local_bytes: u64,
    end: Mutex<HistoryPosition>,
}

/// Runs a task on its own thread until it is dropped. The file must not be truncated meanwhile.
pub(super) struct Archiver {
    /// The thread stops when this is dropped, so it is declared before `_job`, which waits for that.
    _stop_sender: Sender<()>,
    _job: Job,
    task: Arc<ArchiveTask>,
}

impl Archiver {
    pub fn start(task: Arc<ArchiveTask>) -> io::Result<Self> {
        let ((stop_sender, stop_receiver), thread_task) = (channel(), task.clone());
        let job = Job::spawn("history-archive", move || {
            thread_task.run_until_stopped(&stop_receiver);
            Ok(())
        })?;
        Ok(Self { _stop_sender: stop_sender, _job: job, task })
    }

    /// Tells the thread that the history has grown to `end`.
    pub fn advance(&self, end: HistoryPosition) {
        self.task.set_end(end);
    }

    /// Waits for the thread to stop.
    pub fn into_task(self) -> Arc<ArchiveTask> {
        self.task.clone()
    }
}

impl ArchiveTask {
    /// The task archives `file`, which ends at `end`, except for its last `local_bytes`.
    pub(super) fn new(
        file: Arc<HistoryFile>,
        directory: &Path,
        local_bytes: u64,
        end: HistoryPosition,
    ) -> io::Result<Self> {
        Ok(Self { file, directory: path::absolute(directory)?, local_bytes, end: Mutex::new(end) })
    }

    fn lock_end(&self) -> MutexGuard<'_, HistoryPosition> {
        self.end.lock().expect("no code panics while it holds the position")
    }

    pub(super) fn set_end(&self, end: HistoryPosition) {
        *self.lock_end() = end;
    }

    fn get_segment_bytes(&self) -> u64 {
        self.local_bytes.div_ceil(LOCAL_SEGMENT_COUNT)
    }

    fn is_segment_due(&self) -> bool {
        let end_offset = self.lock_end().offset;
        end_offset >= self.file.get_archived_bytes() + self.get_segment_bytes() + self.local_bytes
    }

    /// A failure is only logged, because the history that it leaves is still in the data directory.
    fn run_until_stopped(&self, stop_receiver: &Receiver<()>) {
        // The last run may have stopped before it released a segment's bytes.
        let mut is_pass_due = true;
        loop {
            let result = if is_pass_due { self.archive_segments(stop_receiver) } else { Ok(()) };
            if let Err(error) = &result {
                tracing::warn!(%error, delay = ?RETRY_DELAY, "cannot archive the history; will retry");
            }
            let delay = if result.is_ok() { POLL_INTERVAL } else { RETRY_DELAY };
            if stop_receiver.recv_timeout(delay) != Err(RecvTimeoutError::Timeout) {
                return;
            }
            is_pass_due = result.is_err() || self.is_segment_due();
        }
    }

    /// Archives every segment that is due, or fewer if the sender of `stop_receiver` is dropped.
    pub fn archive_segments(&self, stop_receiver: &Receiver<()>) -> io::Result<()> {
        self.file.release_archived_bytes()?;
        self.remove_partial_files()?;
        while self.is_segment_due() {
            let Some(segment) = self.write_segment(stop_receiver)? else { break };
            self.file.add_segment(segment)?;
            self.file.release_archived_bytes()?;
        }
        Ok(())
    }

    /// Copies the next segment, and verifies each frame. Returns `None` if it was told to stop.
    fn write_segment(&self, stop_receiver: &Receiver<()>) -> io::Result<Option<Segment>> {
        let end = *self.lock_end();
        let temporary =
            tempfile::Builder::new().prefix(PARTIAL_FILE_PREFIX).tempfile_in(&self.directory);
        let temporary = temporary.map_err(describe_error("create a file in", &self.directory))?;
        let output = DataFile::open(temporary.path())?;
        // The previous segment ends with this position's checksum.
        let start = self.file.read_position(self.file.get_archived_bytes())?;
        let (mut position, mut frames) = (start, Vec::new());
        while position.offset - start.offset < self.get_segment_bytes() {
            if stop_receiver.try_recv() == Err(TryRecvError::Disconnected) {
                return Ok(None);
            }
            let output_offset = position.offset - start.offset;
            let write_end =
                start.offset + self.get_segment_bytes().min(output_offset + WRITE_BYTES as u64);
            frames.clear();
            while position.offset < write_end {
                let (encoded, next) = self.file.read(position, end)?;
                write_frame(&mut frames, &encoded, next);
                position = next;
            }
            output.write_at(&frames, output_offset)?;
        }
        output.sync()?;
        // The chained checksum determines the contents, so a file of this name is never replaced
        // by a different one, not even after a restore made the history diverge.
        let (start_offset, end_offset) = (start.offset, position.offset);
        let name =
            format!("{}{:016x}", format_name_prefix(start_offset, end_offset), position.checksum);
        let path = self.directory.join(name);
        rename_path(temporary.path(), &path)?;
        Ok(Some(Segment { path, start_offset, end_offset, is_in_backup: false }))
    }

    fn remove_partial_files(&self) -> io::Result<()> {
        let is_abandoned = |entry: &DirEntry| {
            let get_age = || entry.metadata().ok()?.modified().ok()?.elapsed().ok();
            entry.file_name().to_string_lossy().starts_with(PARTIAL_FILE_PREFIX)
                && entry.file_type().is_ok_and(|file_type| file_type.is_file())
                && get_age().is_some_and(|age| age > PARTIAL_FILE_LIFETIME)
        };
        let entries = self.directory.read_dir().map_err(describe_error("list", &self.directory))?;
        for path in entries.flatten().filter(is_abandoned).map(|entry| entry.path()) {
            // It only wastes space, so it must not stop the archiving.
            if let Err(error) = std::fs::remove_file(&path) {
                tracing::warn!(path = %path.display(), %error, "cannot remove a partial segment");
            }
        }
        Ok(())
    }
}

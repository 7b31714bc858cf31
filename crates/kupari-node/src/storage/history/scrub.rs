//! Verifies old history that no request reads.
//!
//! Only a leader reads its history. Without scrubbing, a follower's corruption would be found when
//! a sibling copies from it, which is when it may hold the only copy.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::time::{Duration, Instant};

use kupari_protocol::history::HistoryPosition;

use super::HistoryFile;
use super::job::Job;

/// The time between the starts of two passes.
const PASS_INTERVAL: Duration = Duration::from_secs(24 * 3_600);

/// A pass pauses after each chunk, which limits it to 100 MB/s.
const CHUNK_BYTES: u64 = 1 << 20;
const CHUNK_PAUSE: Duration = Duration::from_millis(10);

/// One pass over the history on its own thread. Dropping it ends the pass.
pub(super) struct Scrub {
    /// The thread stops when this is dropped, so it is declared before `job`, which waits for that.
    _stop_sender: Sender<()>,
    job: Job,
    start_time: Instant,
    is_complete: bool,
}

impl Scrub {
    /// Starts to verify `file` from `start` to `end`. It must not be truncated meanwhile.
    pub fn start(
        file: Arc<HistoryFile>,
        mut start: HistoryPosition,
        end: HistoryPosition,
    ) -> io::Result<Self> {
        let (stop_sender, stop_receiver) = channel();
        let job = Job::spawn("history-scrub", move || {
            while start != end
                && stop_receiver.recv_timeout(CHUNK_PAUSE) == Err(RecvTimeoutError::Timeout)
            {
                start = file.verify_frames(start, end, CHUNK_BYTES)?;
            }
            Ok(())
        })?;
        Ok(Self { _stop_sender: stop_sender, job, start_time: Instant::now(), is_complete: false })
    }

    /// Returns the error that the pass found, or else whether the next pass is due.
    pub fn poll_is_due(&mut self) -> io::Result<bool> {
        self.is_complete = self.job.poll_completion()?;
        Ok(self.is_complete && self.start_time.elapsed() >= PASS_INTERVAL)
    }

    /// Returns whether the pass had ended at the last [`Self::poll_is_due`].
    pub fn is_complete(&self) -> bool {
        self.is_complete
    }
}

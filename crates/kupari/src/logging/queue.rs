//! A bounded queue between a server and its standard error, which may be a pipe that nobody reads.

use std::io::{self, Write};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

/// Lines that would exceed this size are dropped.
const CAPACITY_BYTES: usize = 1 << 20;

/// Each write to `&LogQueue` is one line, and never blocks.
#[derive(Default)]
pub struct LogQueue {
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    lines: Vec<Vec<u8>>,
    /// Includes the lines that the thread has taken and not yet written.
    unwritten_bytes: usize,
    dropped_line_count: u64,
}

impl LogQueue {
    /// Starts the thread that writes the queue to standard error.
    pub fn start() -> Arc<Self> {
        let queue = Arc::new(Self::default());
        let thread_queue = queue.clone();
        std::thread::spawn(move || thread_queue.write_lines());
        queue
    }

    /// Waits until every line is written, but no longer than `timeout`.
    pub fn wait_until_written(&self, timeout: Duration) {
        let is_writing = |state: &mut State| state.unwritten_bytes > 0;
        drop(self.changed.wait_timeout_while(self.lock_state(), timeout, is_writing));
    }

    fn write_lines(&self) {
        loop {
            let state = self.changed.wait_while(self.lock_state(), |state| state.lines.is_empty());
            let lines = std::mem::take(&mut state.unwrap_or_else(PoisonError::into_inner).lines);
            for line in lines {
                // A failed write, such as on a full disk, loses the line instead of stopping the process.
                let _ = io::stderr().write_all(&line);
                self.lock_state().unwritten_bytes -= line.len();
            }
            let line_count = std::mem::take(&mut self.lock_state().dropped_line_count);
            if line_count > 0 {
                tracing::warn!(line_count, "dropped log lines because standard error was blocked");
            }
            self.changed.notify_all();
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Write for &LogQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut state = self.lock_state();
        if state.unwritten_bytes + line.len() > CAPACITY_BYTES {
            state.dropped_line_count += 1;
        } else {
            state.unwritten_bytes += line.len();
            state.lines.push(line.to_vec());
            self.changed.notify_all();
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

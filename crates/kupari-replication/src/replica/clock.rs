//! A clock that stops while the process does not run.

use kupari_types::Time;

/// Milliseconds for which this process has been running.
///
/// After a pause or CPU starvation, a sibling's messages may be waiting in a socket. That time is
/// no evidence that the sibling failed, so one update adds at most `max_step_ms`.
#[derive(Debug)]
pub(super) struct Clock {
    now: Time,
    running_ms: u64,
    max_step_ms: u64,
}

impl Clock {
    pub fn new(now: Time, max_step_ms: u64) -> Self {
        Self { now, running_ms: 0, max_step_ms }
    }

    /// Returns the real time since the previous update.
    pub fn update(&mut self, now: Time) -> u64 {
        let step_ms = now.monotonic_ms.saturating_sub(self.now.monotonic_ms);
        self.running_ms += step_ms.min(self.max_step_ms);
        self.now = now;
        step_ms
    }

    pub fn get_ms(&self) -> u64 {
        self.running_ms
    }

    pub fn get_unix_ms(&self) -> u64 {
        self.now.unix_ms
    }

    /// Returns the highest value that the next update can produce.
    pub fn get_step_limit_ms(&self) -> u64 {
        self.running_ms + self.max_step_ms
    }

    pub fn has_elapsed(&self, since_ms: u64, duration_ms: u64) -> bool {
        self.running_ms - since_ms >= duration_ms
    }

    /// Converts a deadline on this clock to [`Time::monotonic_ms`].
    pub fn to_monotonic_ms(&self, deadline_ms: u64) -> u64 {
        self.now.monotonic_ms + deadline_ms.saturating_sub(self.running_ms)
    }
}

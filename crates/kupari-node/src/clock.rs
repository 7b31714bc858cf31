//! The system's clocks, and conversions between the core's milliseconds and the API's timestamps.

use std::time::{Duration, SystemTime};

use kupari_client::api::Timestamp;
use kupari_files::read_uptime;
use kupari_types::Time;
use tokio::time::Instant;

/// The time of one core. Unlike [`Instant`], its monotonic part includes suspensions of the machine,
/// during which the node's view of the ledger ages too.
#[derive(Clone, Copy)]
pub struct Clock {
    start_uptime: Duration,
}

impl Clock {
    /// Starts the monotonic time at 0.
    pub fn start() -> Self {
        Self { start_uptime: read_uptime() }
    }

    /// Reads both clocks.
    pub fn read_time(self) -> Time {
        Time { monotonic_ms: self.read_elapsed().as_millis() as u64, unix_ms: read_unix_time_ms() }
    }

    /// Returns the timer deadline for `monotonic_ms`. A later suspension delays that timer.
    pub fn to_instant(self, monotonic_ms: u64) -> Instant {
        let (elapsed, now) = (self.read_elapsed(), Instant::now());
        (now + Duration::from_millis(monotonic_ms)).checked_sub(elapsed).unwrap_or(now)
    }

    fn read_elapsed(self) -> Duration {
        read_uptime().saturating_sub(self.start_uptime)
    }
}

/// Reads the milliseconds since the Unix epoch.
pub fn read_unix_time_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

/// Saturates at the latest timestamp.
pub(crate) fn to_timestamp(unix_ms: u64) -> Timestamp {
    let timestamp = i64::try_from(unix_ms).ok().and_then(|ms| Timestamp::from_millisecond(ms).ok());
    timestamp.unwrap_or(Timestamp::MAX)
}

/// Saturates at the Unix epoch.
pub fn to_unix_ms(timestamp: Timestamp) -> u64 {
    timestamp.as_millisecond().try_into().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A paused runtime stops [`Instant`], as a suspension of the machine does.
    #[tokio::test(start_paused = true)]
    async fn monotonic_time_advances_while_the_timers_are_suspended() {
        let clock = Clock::start();
        std::thread::sleep(Duration::from_millis(50));
        assert!(clock.read_time().monotonic_ms >= 50);
        assert!(clock.to_instant(50) <= Instant::now());
        assert!(clock.to_instant(3_600_000) > Instant::now());
    }
}

//! The system's clocks, and conversions between the core's milliseconds and the API's timestamps.

use std::time::SystemTime;

use kupari_client::api::Timestamp;
use kupari_types::Time;
use tokio::time::Instant;

/// Reads both clocks. The monotonic one counts from `origin`.
pub fn read_time(origin: Instant) -> Time {
    Time { monotonic_ms: origin.elapsed().as_millis() as u64, unix_ms: read_unix_time_ms() }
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

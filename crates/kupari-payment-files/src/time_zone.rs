//! The time zone of a file's dates and times that have no offset.

use std::path::Path;

use anyhow::{Result, ensure};
use jiff::Timestamp;
use jiff::civil::DateTime;
use jiff::fmt::temporal::Pieces;
use jiff::tz::TimeZone;

/// Returns the machine's time zone. It is UTC if none is configured, and unknown if the configured
/// one cannot be loaded.
pub fn find_system_zone() -> TimeZone {
    let is_configured = std::env::var_os("TZ").is_some() || Path::new("/etc/localtime").exists();
    if is_configured { TimeZone::system() } else { TimeZone::UTC }
}

/// Returns the UTC offset of the time `text` as a zone.
pub fn find_offset_zone(text: &str) -> Option<TimeZone> {
    Pieces::parse(text).ok()?.to_numeric_offset().map(TimeZone::fixed)
}

/// Fails if `zone` is unknown. A time that occurs twice is the later one, so that nothing is paid early.
/// The last day of the year 9999 becomes [`Timestamp::MAX`].
pub fn convert_local_time(time: DateTime, zone: &TimeZone) -> Result<Timestamp> {
    ensure!(
        !zone.is_unknown(),
        "{time} is in an unknown time zone; set TZ to a name such as Europe/Helsinki"
    );
    let candidates = zone.to_ambiguous_timestamp(time);
    // A day starts at its first midnight.
    let result =
        if time == time.start_of_day() { candidates.compatible() } else { candidates.later() };
    Ok(result.or_else(|error| if time.year() == 9999 { Ok(Timestamp::MAX) } else { Err(error) })?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeated_hour_is_the_later_one() {
        let zone = TimeZone::posix("EET-2EEST,M3.5.0/3,M10.5.0/4").unwrap();
        let time = convert_local_time("2027-10-31T03:30".parse().unwrap(), &zone).unwrap();
        assert_eq!(time.to_string(), "2027-10-31T01:30:00Z");
    }
}

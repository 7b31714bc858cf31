//! Times in RFC 3339.

use std::fmt;

use jiff::Timestamp;
use jiff::fmt::temporal::Pieces;
use serde::{Deserialize, Deserializer, Serializer, de};

/// Parses a time with a UTC offset. [`Timestamp`] ends on 9999-12-30, so the customary "never",
/// `9999-12-31T23:59:59Z`, becomes [`Timestamp::MAX`].
pub fn parse_timestamp(text: &str) -> Result<Timestamp, jiff::Error> {
    text.parse().or_else(|error| {
        let pieces = Pieces::parse(text)?;
        let is_complete = pieces.time().is_some() && pieces.offset().is_some();
        if is_complete && pieces.date().year() == 9999 { Ok(Timestamp::MAX) } else { Err(error) }
    })
}

/// Formats `timestamp` in UTC with exactly three fraction digits, so that times sort as text.
pub fn format_timestamp(timestamp: Timestamp) -> impl fmt::Display {
    fmt::from_fn(move |formatter| write!(formatter, "{timestamp:.3}"))
}

pub(crate) fn serialize_timestamp<S: Serializer>(
    timestamp: &(impl Copy + Into<Option<Timestamp>>),
    serializer: S,
) -> Result<S::Ok, S::Error> {
    match (*timestamp).into() {
        Some(timestamp) => serializer.collect_str(&format_timestamp(timestamp)),
        None => serializer.serialize_none(),
    }
}

pub(crate) fn deserialize_timestamp<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<Timestamp>, D::Error> {
    let text = Option::<String>::deserialize(deserializer)?;
    text.as_deref().map(parse_timestamp).transpose().map_err(de::Error::custom)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timestamps_have_a_fixed_width() {
        for (text, expected) in [
            ("2099-01-01T09:00Z", "2099-01-01T09:00:00.000Z"),
            ("2099-01-01T11:00:00.5+02:00", "2099-01-01T09:00:00.500Z"),
            ("9999-12-31T23:59:59Z", "9999-12-30T22:00:00.999Z"),
        ] {
            let timestamp = parse_timestamp(text).unwrap();
            let value = serialize_timestamp(&timestamp, serde_json::value::Serializer).unwrap();
            assert_eq!(value, expected);
        }
    }

    #[test]
    fn last_day_of_9999_saturates_and_still_needs_an_offset() {
        for text in ["9999-12-31T23:59:59Z", "9999-12-31 00:00:00.9999999-05:00"] {
            assert_eq!(parse_timestamp(text).unwrap(), Timestamp::MAX, "{text}");
        }
        for text in ["9999-12-31", "9999-12-31T23:59:59", "9999-12-32T00:00Z", "2027-01-08T09:00"] {
            assert!(parse_timestamp(text).is_err(), "{text}");
        }
    }
}

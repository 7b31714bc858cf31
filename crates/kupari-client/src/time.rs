//! Times in RFC 3339.

use jiff::Timestamp;
use jiff::fmt::temporal::Pieces;
use serde::{Deserialize, Deserializer, de};

/// Parses a time with a UTC offset. [`Timestamp`] ends on 9999-12-30, so the customary "never",
/// `9999-12-31T23:59:59Z`, becomes [`Timestamp::MAX`].
pub fn parse_timestamp(text: &str) -> Result<Timestamp, jiff::Error> {
    text.parse().or_else(|error| {
        let pieces = Pieces::parse(text)?;
        let is_complete = pieces.time().is_some() && pieces.offset().is_some();
        if is_complete && pieces.date().year() == 9999 { Ok(Timestamp::MAX) } else { Err(error) }
    })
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
    fn last_day_of_9999_saturates_and_still_needs_an_offset() {
        for text in ["9999-12-31T23:59:59Z", "9999-12-31 00:00:00.9999999-05:00"] {
            assert_eq!(parse_timestamp(text).unwrap(), Timestamp::MAX, "{text}");
        }
        for text in ["9999-12-31", "9999-12-31T23:59:59", "9999-12-32T00:00Z", "2027-01-08T09:00"] {
            assert!(parse_timestamp(text).is_err(), "{text}");
        }
    }
}

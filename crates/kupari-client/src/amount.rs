//! The two text forms of an amount: minor units in JSON, and decimals for people.

const MINOR_PER_MAJOR: u8 = 100;

/// Serializes an unsigned integer as a JSON string of digits, which survives a parser that reads
/// every number as a float. For `#[serde(with = "minor_units")]`.
pub mod minor_units {
    use std::fmt;
    use std::marker::PhantomData;
    use std::str::FromStr;

    use serde::de::{Error, Unexpected, Visitor};
    use serde::{Deserializer, Serializer};

    /// Writes `amount` as a string.
    pub fn serialize<S: Serializer>(
        amount: &impl fmt::Display,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        serializer.collect_str(amount)
    }

    /// Reads a string of digits without a sign or a leading zero.
    pub fn deserialize<'de, D: Deserializer<'de>, T: FromStr>(
        deserializer: D,
    ) -> Result<T, D::Error> {
        deserializer.deserialize_str(DigitsVisitor(PhantomData))
    }

    struct DigitsVisitor<T>(PhantomData<T>);

    impl<T: FromStr> Visitor<'_> for DigitsVisitor<T> {
        type Value = T;

        fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
            let bit_count = 8 * size_of::<T>();
            write!(
                formatter,
                "a string of integer minor units below 2^{bit_count}, such as \"125050\""
            )
        }

        fn visit_str<E: Error>(self, text: &str) -> Result<T, E> {
            let is_canonical = super::is_digits(text) && (text == "0" || !text.starts_with('0'));
            let amount = text.parse().ok().filter(|_| is_canonical);
            amount.ok_or_else(|| E::invalid_value(Unexpected::Str(text), &self))
        }
    }
}

/// Why text is not a decimal amount.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum AmountError {
    #[error("expected digits with at most two decimal places and no grouping, such as 1250.50")]
    Malformed,
    #[error("more than two decimal places; amounts are never rounded")]
    ExcessDecimals,
    #[error("must be greater than 0")]
    NotPositive,
    #[error("must be at most {}", format_decimal(u64::MAX))]
    Overflow,
}

fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

/// Converts a positive decimal such as `1250.50`, `1250.5` or `1250` to minor units, exactly.
///
/// `1.250` is an error although it equals 1.25, because its writer may have meant 1250.
pub fn parse_decimal(text: &str) -> Result<u64, AmountError> {
    let magnitude = text.strip_prefix('-').unwrap_or(text);
    let (whole, fraction) = magnitude.split_once('.').unwrap_or((magnitude, "0"));
    if !is_digits(whole) || !is_digits(fraction) {
        return Err(AmountError::Malformed);
    }
    if fraction.len() > 2 {
        return Err(AmountError::ExcessDecimals);
    }
    match format!("{whole}{fraction:0<2}").parse() {
        _ if magnitude != text => Err(AmountError::NotPositive),
        Ok(0) => Err(AmountError::NotPositive),
        Ok(amount) => Ok(amount),
        Err(_) => Err(AmountError::Overflow),
    }
}

/// Formats minor units with two decimal places.
pub fn format_decimal(amount_minor: impl Into<u128>) -> String {
    let (amount, divisor) = (amount_minor.into(), u128::from(MINOR_PER_MAJOR));
    format!("{}.{:02}", amount / divisor, amount % divisor)
}

/// Like [`format_decimal`], with a leading `-` if the amount is negative.
pub fn format_signed_decimal(amount_minor: i128) -> String {
    let magnitude = format_decimal(amount_minor.unsigned_abs());
    if amount_minor < 0 { format!("-{magnitude}") } else { magnitude }
}

/// Like [`minor_units`], for an amount that may be absent or null.
pub mod optional_minor_units {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    #[derive(Serialize, Deserialize)]
    struct Amount(#[serde(with = "super::minor_units")] u64);

    /// Writes `amount` as a string or null.
    pub fn serialize<S: Serializer>(
        amount: &Option<u64>,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        amount.map(Amount).serialize(serializer)
    }

    /// Reads a string of digits or null.
    pub fn deserialize<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Option<u64>, D::Error> {
        Ok(Option::<Amount>::deserialize(deserializer)?.map(|amount| amount.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decimal_is_converted_exactly() {
        let cases = [("1250.50", 125_050), ("1250.5", 125_050), ("1250", 125_000), ("0.01", 1)];
        for (text, expected) in cases.into_iter().chain([("184467440737095516.15", u64::MAX)]) {
            assert_eq!(parse_decimal(text), Ok(expected), "{text}");
            assert_eq!(parse_decimal(&format_decimal(expected)), Ok(expected));
        }
    }

    #[test]
    fn inexact_or_ambiguous_decimal_is_rejected() {
        for text in ["", ".5", "5.", "1,250", "1,250.50", "12,50", "1e3", "+1", " 1", "1.2.3", "٣"]
        {
            assert_eq!(parse_decimal(text), Err(AmountError::Malformed), "{text}");
        }
        assert_eq!(parse_decimal("1.250"), Err(AmountError::ExcessDecimals));
        assert_eq!(parse_decimal("0.00"), Err(AmountError::NotPositive));
        assert_eq!(parse_decimal("-5"), Err(AmountError::NotPositive));
        assert_eq!(parse_decimal("184467440737095516.16"), Err(AmountError::Overflow));
    }

    #[test]
    fn minor_units_accept_only_canonical_digit_strings() {
        let parse = |json: &str| {
            minor_units::deserialize::<_, u64>(&mut serde_json::Deserializer::from_str(json)).ok()
        };
        assert_eq!(parse(r#""18446744073709551615""#), Some(u64::MAX));
        assert_eq!(parse(r#""0""#), Some(0));
        for json in ["5", "5.0", r#""5.0""#, r#""+5""#, r#""-5""#, r#""05""#, r#""""#, "null"] {
            assert_eq!(parse(json), None, "{json}");
        }
        assert_eq!(parse(r#""18446744073709551616""#), None);
    }

    #[test]
    fn fuzz_decimal_amount() {
        for text in kupari_types::testing::iter_text_mutations("1250.50") {
            let Ok(amount) = parse_decimal(&text) else { continue };
            let (whole, fraction) = text.split_once('.').unwrap_or((&text, ""));
            assert_eq!(format!("{whole}{fraction:0<2}").parse(), Ok(amount), "{text:?}");
        }
    }
}

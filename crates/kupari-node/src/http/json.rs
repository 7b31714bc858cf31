//! JSON bodies, with errors that name the field.

use std::fmt;

use kupari_client::api::ErrorCode;
use kupari_protocol::api::MAX_SUBMIT_PAYMENTS;
use serde::de::{IgnoredAny, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;
use serde_path_to_error::Segment;

use super::error::ApiError;

fn starts_with(json: &[u8], delimiter: u8) -> bool {
    json.trim_ascii_start().first() == Some(&delimiter)
}

/// Parses a JSON object. Serde alone would also accept an array of a struct's values.
pub(super) fn parse_object<'a, T: Deserialize<'a>>(json: &'a [u8]) -> Result<T, ApiError> {
    if !starts_with(json, b'{') {
        return Err(ApiError::new(ErrorCode::MalformedBody, "body", "expected a JSON object"));
    }
    parse_value(json)
}

/// Tracking the path allocates for every key, so only input that has failed is parsed that way.
fn parse_value<'a, T: Deserialize<'a>>(json: &'a [u8]) -> Result<T, ApiError> {
    serde_json::from_slice(json).map_err(|error| {
        if serde_json::from_slice::<IgnoredAny>(json).is_err() {
            return ApiError::new(
                ErrorCode::MalformedBody,
                "body",
                format!("invalid JSON: {error}"),
            );
        }
        let deserializer = &mut serde_json::Deserializer::from_slice(json);
        let tracked_error = serde_path_to_error::deserialize::<_, T>(deserializer).err();
        let field =
            tracked_error.as_ref().and_then(find_field).unwrap_or_else(|| "body".to_owned());
        let message = error.to_string();
        if message.starts_with("missing field") {
            ApiError::new(ErrorCode::MissingField, &field, format!("{field} is required"))
        } else if message.starts_with("unknown field") {
            ApiError::new(ErrorCode::UnknownField, &field, message)
        } else {
            ApiError::new(ErrorCode::InvalidField, &field, format!("{field}: {message}"))
        }
    })
}

/// Returns the top-level key that `error` is about. For a missing or duplicate field the path is
/// empty, and serde gives the name only in its message, between backticks.
pub(super) fn find_field(error: &serde_path_to_error::Error<impl fmt::Display>) -> Option<String> {
    match error.path().iter().next() {
        Some(Segment::Map { key }) => Some(key.clone()),
        _ => error.inner().to_string().split('`').nth(1).map(str::to_owned),
    }
}

/// Splits `{"payments": [...]}` or a bare array into unparsed rows, so that each can fail alone.
pub(super) fn split_rows(json: &[u8]) -> Result<Vec<&RawValue>, ApiError> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Envelope<'a> {
        #[serde(borrow)]
        payments: Rows<'a>,
    }

    let Rows(rows) = if starts_with(json, b'[') {
        parse_value(json)?
    } else {
        parse_object::<Envelope>(json)?.payments
    };
    if rows.len() > MAX_SUBMIT_PAYMENTS {
        let detail = format!("payments must have at most {MAX_SUBMIT_PAYMENTS} rows");
        return Err(ApiError::new(ErrorCode::RequestTooLarge, "payments", detail));
    }
    Ok(rows)
}

/// The first `MAX_SUBMIT_PAYMENTS + 1` elements of an array. The rest take no memory.
struct Rows<'a>(Vec<&'a RawValue>);

impl<'de: 'a, 'a> Deserialize<'de> for Rows<'a> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(Self(Vec::new()))
    }
}

impl<'de: 'a, 'a> Visitor<'de> for Rows<'a> {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an array of payments")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut elements: A) -> Result<Self, A::Error> {
        while let Some(row) = elements.next_element()? {
            if self.0.len() <= MAX_SUBMIT_PAYMENTS {
                self.0.push(row);
            }
        }
        Ok(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_bulk_request() {
        let original = r#"{"payments":[{"id":"a","payee":"b","amount_minor":"125"},{"id":"c"}]}"#;
        assert!(split_rows(original.as_bytes()).is_ok());
        for text in kupari_types::testing::iter_text_mutations(original) {
            for row in
                split_rows(text.as_bytes()).unwrap_or_default().iter().map(|count| count.get())
            {
                let parsed = parse_object::<kupari_client::api::NewPayment>(row.as_bytes());
                let has_amount = |amount: u64| row.contains(&format!("\"{amount}\""));
                assert!(
                    parsed.ok().is_none_or(|payment| has_amount(payment.amount_minor)),
                    "{text:?}"
                );
            }
        }
    }
}

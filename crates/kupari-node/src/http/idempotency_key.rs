//! The `Idempotency-Key` header, whose value is a payment's id, either bare or as a quoted string.

use axum::http::HeaderMap;
use kupari_client::api::{ErrorCode, IDEMPOTENCY_KEY_HEADER, NewPayment};
use kupari_protocol::api::{QueueRequest, Request, RequestError, parse_quoted_key};
use kupari_types::MAX_ID_BYTES;
use kupari_types::text::is_equivalent;

use super::Api;
use super::error::ApiError;

/// Makes the `Idempotency-Key` header, if there is one, the id of `payment`. Returns the header's
/// value if it is quoted and the only source of that id.
pub(super) async fn apply_idempotency_key(
    api: &Api,
    payment: &mut NewPayment,
    headers: &HeaderMap,
) -> Result<Option<String>, ApiError> {
    let create_error = |problem: &str| {
        let detail = format!("{IDEMPOTENCY_KEY_HEADER} {problem}");
        ApiError::new(ErrorCode::InvalidParameter, IDEMPOTENCY_KEY_HEADER, detail)
    };
    let create_syntax_error = || {
        create_error(&format!(
            "must be one key of 1 to {MAX_ID_BYTES} bytes of UTF-8, in double quotes if it has a comma"
        ))
    };
    let mut quoted_key = None;
    for value in headers.get_all(IDEMPOTENCY_KEY_HEADER) {
        let value = str::from_utf8(value.as_bytes()).map_err(|_| create_syntax_error())?;
        let mut key = parse_key(value);
        // Earlier versions took every value literally, and a retry must find that payment.
        if key.as_deref() != Some(value)
            && (is_equivalent(&payment.id, value)
                || payment.id.is_empty() && has_payment(api, value).await?)
        {
            key = Some(value.to_owned());
        }
        let key = key.filter(|key| (1..=MAX_ID_BYTES).contains(&key.len()));
        let key = key.ok_or_else(create_syntax_error)?;
        if payment.id.is_empty() {
            quoted_key = (key != value).then(|| value.to_owned());
            payment.id = key;
        } else if !is_equivalent(&payment.id, &key) {
            return Err(create_error("and id must be equal if the request has both"));
        }
    }
    Ok(quoted_key)
}

/// Returns whether the member has a payment with `id`. Fails if it may have forgotten one.
pub(super) async fn has_payment(api: &Api, id: &str) -> Result<bool, RequestError> {
    match api.call(Request::Queue(QueueRequest::GetPayment { id: id.to_owned() })).await {
        Err(RequestError::NotFound) => Ok(false),
        result => result.map(|_| true),
    }
}

/// Returns `None` for a list, which is what a proxy may make of two header lines.
fn parse_key(value: &str) -> Option<String> {
    match value.starts_with('"') {
        true => parse_quoted_key(value),
        false => (!value.contains(',')).then(|| value.to_owned()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn key_is_bare_or_one_quoted_string() {
        for (value, expected) in
            [(r#"a"b"#, r#"a"b"#), (r#""a, b""#, "a, b"), (r#""\"\\""#, r#""\"#)]
        {
            assert_eq!(parse_key(value).as_deref(), Some(expected));
        }
        for value in ["a, a", r#""a", "a""#, r#""a"#, r#""a\""#, r#""\n""#, r#""a";b=1"#] {
            assert_eq!(parse_key(value), None, "{value}");
        }
    }
}

//! Readers of a request's path, query and body, whose errors name the parameter.

use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use http_body_util::{BodyExt, LengthLimitError, Limited};
use jiff::SignedDuration;
use kupari_client::api::ErrorCode;
use kupari_client::spreadsheet::BYTE_ORDER_MARK;
use kupari_protocol::api::MAX_WAIT_MS;
use percent_encoding::percent_decode_str;
use serde::de::{DeserializeOwned, Error as _};
use serde::{Deserialize, Deserializer};
use utoipa::ToSchema;

use super::budget::{MemoryBudget, Reservation};
use super::error::ApiError;

/// The limit for a bulk request or a receipt.
pub(super) const MAX_LARGE_BODY_BYTES: usize = 8 * 1024 * 1024;
/// The limit on every other body.
pub(super) const MAX_SMALL_BODY_BYTES: usize = 16 * 1024;
const DEFAULT_LIMIT: u32 = 100;
const BODY_TIMEOUT: Duration = Duration::from_secs(30);

/// The percent-decoded parameters of the path.
pub(super) struct Path<T>(pub T);

impl<S: Send + Sync, T: DeserializeOwned + Send> FromRequestParts<S> for Path<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, ApiError> {
        match axum::extract::Path::from_request_parts(parts, state).await {
            Ok(axum::extract::Path(value)) => Ok(Self(value)),
            Err(error) => Err(ApiError::new(ErrorCode::InvalidParameter, "path", error)),
        }
    }
}

/// The query parameters.
pub(super) struct Query<T>(pub T);

/// The query of a call that takes none.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct NoParameters {}

impl<S: Sync, T: DeserializeOwned> FromRequestParts<S> for Query<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, ApiError> {
        let query = parts.uri.query().unwrap_or_default();
        // The parser would replace invalid UTF-8, and a search would then miss the intended text.
        if let Some(pair) =
            query.split('&').find(|pair| percent_decode_str(pair).decode_utf8().is_err())
        {
            let name = pair.split_once('=').map_or(pair, |(name, _)| name);
            let detail = format!("{name} must be percent-encoded UTF-8");
            return Err(ApiError::new(ErrorCode::InvalidParameter, name, detail));
        }
        let pairs = form_urlencoded::parse(query.as_bytes());
        let result = serde_path_to_error::deserialize(serde_urlencoded::Deserializer::new(pairs));
        result.map(Self).map_err(|error| {
            let field = super::json::find_field(&error).unwrap_or_else(|| "query".to_owned());
            ApiError::new(ErrorCode::InvalidParameter, &field, error)
        })
    }
}

/// Returns the `limit` parameter of a paged call, or its default.
pub(super) fn check_limit(limit: Option<u32>, max_limit: u32) -> Result<u32, ApiError> {
    Some(limit.unwrap_or(DEFAULT_LIMIT.min(max_limit)))
        .filter(|limit| (1..=max_limit).contains(limit))
        .ok_or_else(|| {
            let detail = format!("limit must be from 1 to {max_limit}");
            ApiError::new(ErrorCode::InvalidParameter, "limit", detail)
        })
}

/// A duration of at most 60 seconds.
#[derive(Clone, Copy, Default, ToSchema)]
#[schema(value_type = String, example = "5s")]
#[schema(pattern = "^(0|([1-5]?[0-9]{1,4}|60000)ms|([1-5]?[0-9]|60)s|1m)$")]
pub(super) struct WaitMs(pub u32);

impl<'de> Deserialize<'de> for WaitMs {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = String::deserialize(deserializer)?;
        let duration = if text == "0" { Some(SignedDuration::ZERO) } else { text.parse().ok() };
        let wait_ms = duration.and_then(|duration| u32::try_from(duration.as_millis()).ok());
        wait_ms.filter(|&wait_ms| wait_ms <= MAX_WAIT_MS).map(Self).ok_or_else(|| {
            let max_seconds = MAX_WAIT_MS / 1_000;
            D::Error::custom(format!(
                "expected a duration from 0s to {max_seconds}s, such as 500ms"
            ))
        })
    }
}

/// Reads a body of at most `max_bytes`, whose size stays reserved in `budget` with the result.
/// Removes a byte order mark, which Windows tools put before JSON.
pub(super) async fn read_body(
    body: Body,
    max_bytes: usize,
    budget: &MemoryBudget,
) -> Result<(Vec<u8>, Reservation), ApiError> {
    let reject_size = || {
        ApiError::new(ErrorCode::RequestTooLarge, "body", format!("body exceeds {max_bytes} bytes"))
    };
    let byte_count = match body.size_hint().exact() {
        Some(content_length) if content_length > max_bytes as u64 => return Err(reject_size()),
        Some(content_length) => content_length as usize,
        None => max_bytes,
    };
    let reservation = budget.reserve(byte_count)?;
    // Frames are copied as they arrive, because each one keeps a whole read buffer allocated.
    let read_frames = async {
        let (mut body, mut buffer) = (Limited::new(body, max_bytes), Vec::new());
        while let Some(frame) = body.frame().await {
            buffer.extend_from_slice(&frame?.into_data().unwrap_or_default());
        }
        if buffer.starts_with(BYTE_ORDER_MARK.as_bytes()) {
            buffer.drain(..BYTE_ORDER_MARK.len());
        }
        Ok::<_, axum::BoxError>(buffer)
    };
    match tokio::time::timeout(BODY_TIMEOUT, read_frames).await {
        Ok(Ok(buffer)) => Ok((buffer, reservation)),
        Ok(Err(error)) if error.is::<LengthLimitError>() => Err(reject_size()),
        Ok(Err(error)) => Err(ApiError::new(ErrorCode::MalformedBody, "body", error)),
        Err(_) => {
            let detail = format!("body did not arrive within {BODY_TIMEOUT:?}");
            Err(ApiError::new(ErrorCode::RequestTimeout, "body", detail))
        }
    }
}

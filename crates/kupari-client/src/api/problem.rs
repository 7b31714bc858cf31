//! The one error body.

use std::fmt;

use reqwest::StatusCode;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// An error, as `application/problem+json` (RFC 9457).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Problem {
    /// The HTTP status code.
    pub status: u16,
    /// The reason phrase of `status`.
    pub title: String,
    /// The stable identifier of the error.
    pub code: ErrorCode,
    /// An explanation for people. Its wording may change.
    pub detail: String,
    /// Whether the same request may succeed later or on another node.
    pub retryable: bool,
    /// The JSON field, parameter or header that caused the error.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub field: Option<String>,
    /// With `rate_limited`, the time until the token may call again. `Retry-After` rounds it up.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retry_after_ms: Option<u32>,
    /// The response's `X-Request-Id`, which is also in the node's log. Absent in a bulk result.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub request_id: Option<Box<str>>,
    /// With `id_conflict`, the id of the existing payment. With `atomic_mismatch`, one that `ids` omits.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub payment_id: Option<Box<str>>,
}

/// The header of every response that identifies its request.
pub const REQUEST_ID_HEADER: &str = "x-request-id";

/// The stable identifier of an error. Later versions may add values.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "docs/api.md documents the variants")]
pub enum ErrorCode {
    MalformedBody,
    MissingField,
    UnknownField,
    InvalidField,
    InvalidParameter,
    UnknownPayee,
    InvalidReceipt,
    Unauthenticated,
    InsufficientScope,
    LimitExceeded,
    SelfApproval,
    NotFound,
    UnknownRoute,
    MethodNotAllowed,
    RequestTimeout,
    IdConflict,
    AtomicMismatch,
    NameConflict,
    NotCancellable,
    DepositRejected,
    RefundExceeded,
    PayeeClosed,
    CheckOutdated,
    NotSupported,
    UnknownCursor,
    RequestTooLarge,
    QueueFull,
    Overloaded,
    RateLimited,
    NotReady,
    /// Also any code that this version does not know.
    #[serde(other)]
    Internal,
}

serde_plain::derive_display_from_serialize!(ErrorCode);

impl ErrorCode {
    fn get_status(self) -> StatusCode {
        match self {
            Self::MalformedBody
            | Self::MissingField
            | Self::UnknownField
            | Self::InvalidField
            | Self::InvalidParameter
            | Self::UnknownPayee
            | Self::InvalidReceipt => StatusCode::BAD_REQUEST,
            Self::Unauthenticated => StatusCode::UNAUTHORIZED,
            Self::InsufficientScope | Self::LimitExceeded | Self::SelfApproval => {
                StatusCode::FORBIDDEN
            }
            Self::NotFound | Self::UnknownRoute => StatusCode::NOT_FOUND,
            Self::MethodNotAllowed => StatusCode::METHOD_NOT_ALLOWED,
            Self::RequestTimeout => StatusCode::REQUEST_TIMEOUT,
            Self::IdConflict
            | Self::AtomicMismatch
            | Self::NameConflict
            | Self::DepositRejected
            | Self::RefundExceeded
            | Self::PayeeClosed
            | Self::NotCancellable
            | Self::NotSupported
            | Self::CheckOutdated => StatusCode::CONFLICT,
            Self::UnknownCursor => StatusCode::GONE,
            Self::RequestTooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            Self::QueueFull | Self::Overloaded | Self::RateLimited => StatusCode::TOO_MANY_REQUESTS,
            Self::Internal => StatusCode::INTERNAL_SERVER_ERROR,
            Self::NotReady => StatusCode::SERVICE_UNAVAILABLE,
        }
    }

    fn is_retryable(self) -> bool {
        matches!(self, Self::RequestTimeout | Self::NotReady)
            || self.get_status() == StatusCode::TOO_MANY_REQUESTS
    }
}

impl Problem {
    /// The media type of the body.
    pub const CONTENT_TYPE: &str = "application/problem+json";

    /// Creates a problem whose `status` and `retryable` follow from `code`.
    pub fn new(code: ErrorCode, detail: impl fmt::Display) -> Self {
        let status = code.get_status();
        Self {
            status: status.as_u16(),
            title: status.canonical_reason().unwrap_or_default().to_owned(),
            code,
            detail: detail.to_string(),
            retryable: code.is_retryable(),
            field: None,
            retry_after_ms: None,
            request_id: None,
            payment_id: None,
        }
    }

    /// Sets `field`.
    #[must_use]
    pub fn with_field(self, field: impl Into<String>) -> Self {
        Self { field: Some(field.into()), ..self }
    }
}

impl fmt::Display for Problem {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} ({} {})", self.detail, self.status, self.code)?;
        self.request_id.iter().try_for_each(|id| write!(formatter, " [request {id}]"))
    }
}

impl std::error::Error for Problem {}

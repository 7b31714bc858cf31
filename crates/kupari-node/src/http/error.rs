//! Error responses.

use std::fmt;

use axum::Json;
use axum::http::header::{CONTENT_TYPE, RETRY_AFTER, WWW_AUTHENTICATE};
use axum::http::{HeaderValue, Method, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use kupari_client::api::{ErrorCode, Problem};
use kupari_protocol::api::{AccessError, PaymentError, RequestError};
use serde::Serialize;

use super::atomic::reject_request;
use super::request_log::get_request_id;
use super::revocation::lacks_read_permission;

/// Error texts quote the client's input, so they are truncated to bound a bulk response.
const MAX_TEXT_CHARS: usize = 256;

/// A [`Problem`] as a response.
#[derive(Debug)]
pub(super) struct ApiError(pub Problem);

impl ApiError {
    pub(super) fn new(code: ErrorCode, field: &str, detail: impl fmt::Display) -> Self {
        let truncate = |text: &str| text.chars().take(MAX_TEXT_CHARS).collect::<String>();
        Self(Problem::new(code, truncate(&detail.to_string())).with_field(truncate(field)))
    }

    pub(super) fn not_supported(detail: &str) -> Self {
        Self(Problem::new(ErrorCode::NotSupported, detail))
    }

    /// The core answered a request with another request's kind of response, which is a bug.
    pub(super) fn unexpected_response() -> Self {
        tracing::error!("the core's response does not match the request");
        Self(Problem::new(ErrorCode::Internal, "the core's response does not match the request"))
    }
}

/// Creates the response for `problem`. `body` is that problem, possibly with further fields.
pub(super) fn create_problem_response(problem: &Problem, body: impl Serialize) -> Response {
    let status = StatusCode::from_u16(problem.status).expect("an ErrorCode has a valid status");
    let content_type = [(CONTENT_TYPE, Problem::CONTENT_TYPE)];
    let mut response = (status, content_type, Json(body)).into_response();
    if problem.retryable {
        let delay_seconds = problem.retry_after_ms.map_or(1, |delay_ms| delay_ms.div_ceil(1_000));
        response.headers_mut().insert(RETRY_AFTER, delay_seconds.into());
    } else if problem.code == ErrorCode::Unauthenticated {
        response.headers_mut().insert(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
    }
    response
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let problem = Problem { request_id: get_request_id(), ..self.0 };
        let mut response = create_problem_response(&problem, &problem);
        // For the log.
        response.extensions_mut().insert(problem);
        response
    }
}

impl From<RequestError> for ApiError {
    fn from(error: RequestError) -> Self {
        match error {
            RequestError::NotReady(_)
            | RequestError::AlertChanged
            | RequestError::RevocationIntervened => Self(Problem::new(ErrorCode::NotReady, error)),
            RequestError::CheckOutdated => {
                Self::new(ErrorCode::CheckOutdated, "check_version", error)
            }
            RequestError::AmbiguousId(ref other_id) => {
                let detail = format!(
                    "nothing was cancelled, because {error}; repeat the call with the id also in the \
                     query parameter exact_id"
                );
                let Self(problem) = Self::new(ErrorCode::IdConflict, "path", detail);
                Self(Problem { payment_id: Some(other_id.as_str().into()), ..problem })
            }
            RequestError::Overloaded => Self(Problem::new(ErrorCode::Overloaded, error)),
            RequestError::NotFound => Self(Problem::new(ErrorCode::NotFound, error)),
            RequestError::UnknownCursor => Self::new(ErrorCode::UnknownCursor, "after", error),
            RequestError::InvalidReceipt(_) => Self::new(ErrorCode::InvalidReceipt, "proof", error),
            RequestError::AtomicRow(index, error) => reject_request(index as usize, error.into()),
            RequestError::Access(AccessError::BeyondLimits(
                _,
                error @ PaymentError::RefundLimit { .. },
            )) => error.into(),
            RequestError::Access(error) => {
                let (code, field) = match error {
                    AccessError::InvalidToken => (ErrorCode::Unauthenticated, "Authorization"),
                    AccessError::NameInUse(_) => (ErrorCode::NameConflict, "name"),
                    AccessError::TooManyTokens => (ErrorCode::LimitExceeded, "name"),
                    AccessError::OwnPayment(_) => (ErrorCode::SelfApproval, "Authorization"),
                    AccessError::UnknownPayment(_) => (ErrorCode::NotFound, "id"),
                    AccessError::BeyondLimits(..) => (ErrorCode::LimitExceeded, "Authorization"),
                };
                Self::new(code, field, error)
            }
        }
    }
}

impl From<PaymentError> for ApiError {
    fn from(error: PaymentError) -> Self {
        let (code, field) = match &error {
            PaymentError::InvalidId => (ErrorCode::InvalidField, "id"),
            PaymentError::TextTooLong { field, .. } => (ErrorCode::InvalidField, field.as_str()),
            PaymentError::InvalidExpiry => (ErrorCode::InvalidField, "expires_at"),
            PaymentError::InvalidMetadata => (ErrorCode::InvalidField, "metadata"),
            PaymentError::InvalidPayee => (ErrorCode::InvalidField, "payee"),
            PaymentError::PayeeClosed => (ErrorCode::PayeeClosed, "payee"),
            PaymentError::InvalidAmount => (ErrorCode::InvalidField, "amount_minor"),
            PaymentError::PayeeNotAllowed => (ErrorCode::LimitExceeded, "payee"),
            PaymentError::PaymentLimit { .. } | PaymentError::DailyLimit { .. } => {
                (ErrorCode::LimitExceeded, "amount_minor")
            }
            PaymentError::UnknownOriginal => (ErrorCode::InvalidField, "refund_of"),
            PaymentError::RefundLimit { .. } if lacks_read_permission() => {
                let detail = "amount_minor exceeds what earlier refunds leave of the payment";
                return Self::new(ErrorCode::RefundExceeded, "amount_minor", detail);
            }
            PaymentError::RefundLimit { .. } => (ErrorCode::RefundExceeded, "amount_minor"),
            PaymentError::TooManyRefunds { .. } => (ErrorCode::RequestTooLarge, "refund_of"),
            PaymentError::UnverifiableRefund => (ErrorCode::NotReady, "refund_of"),
            PaymentError::UnverifiableRepeat => (ErrorCode::NotReady, "amount_minor"),
            PaymentError::GroupTooLarge => (ErrorCode::RequestTooLarge, "id"),
            PaymentError::IdConflict { id, field } => {
                let Self(problem) = Self::new(ErrorCode::IdConflict, field, &error);
                return Self(Problem { payment_id: Some(id.as_str().into()), ..problem });
            }
            PaymentError::QueueFull => return Self(Problem::new(ErrorCode::QueueFull, error)),
        };
        Self::new(code, field, &error)
    }
}

/// A call about a payment never gets 404 here, because that status says that its id is unpaid.
pub(super) async fn reject_route(uri: Uri) -> ApiError {
    if uri.path().split('/').any(|segment| matches!(segment, "payments" | "cancel")) {
        let detail = "unknown path, so the call had no effect; percent-encode a payment's id, and \
                      check that no proxy decodes %2F; /openapi.json lists the routes";
        return ApiError::new(ErrorCode::InvalidParameter, "path", detail);
    }
    ApiError::new(ErrorCode::UnknownRoute, "path", "unknown path; /openapi.json lists the routes")
}

pub(super) async fn reject_method(method: Method) -> ApiError {
    ApiError::new(
        ErrorCode::MethodNotAllowed,
        "method",
        format!("this path has no {method} method"),
    )
}

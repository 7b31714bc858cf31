//! Errors as `application/problem+json`.

use axum::Json;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::http::StatusCode;
use axum::http::header::{CONTENT_TYPE, WWW_AUTHENTICATE};
use axum::response::{IntoResponse, Response};
use kupari_contract::AdmissionError;
use kupari_types::Digest;
use kupari_types::ledger::Credential;
use kupari_types::ledger::api::Problem;

#[derive(Debug, thiserror::Error)]
pub(crate) enum ApiError {
    #[error(transparent)]
    Admission(#[from] AdmissionError),
    #[error("{0}")]
    InvalidRequest(String),
    #[error("the body did not arrive in time")]
    BodyTimeout,
    #[error("too many uploads or downloads are in progress")]
    Overloaded,
    #[error("no such path")]
    UnknownPath,
    #[error("block {0} does not exist yet or is no longer retained")]
    UnknownBlock(u64),
    #[error("the file of block {0} cannot be read")]
    UnreadableBlock(u64),
    #[error("the transaction is neither queued nor recent")]
    UnknownTransaction,
    #[error("sequence has not settled, or an earlier release has settled it")]
    UnsettledSequence,
    #[error("the record of a settlement cannot be read")]
    UnreadableSettlement,
    #[error("this call needs a credential of a member of network {network_id}")]
    Unauthorized { network_id: Digest, challenge: Digest },
    #[error("no light account has the id {0}")]
    UnknownLightAccount(kupari_types::AccountId),
    #[error(
        "a firm that has left the network, or a light account, may read only its own state; \
         kupari ledger accounts prints a former member's"
    )]
    RestrictedReader,
    #[error(
        "from format version 9 on, the ledger opens no light account, because no program runs one"
    )]
    LightOpening,
    #[error("this call needs TLS; use an https URL with the same port")]
    TlsRequired,
    #[error("the ledger lacks block {0}, which this node has acted on")]
    LostBlock(u64),
    #[error("the ledger's data directory is being restored")]
    Restoring,
    #[error("the ledger's data directory is being restored, which needs this node's cuts")]
    CutRequired,
    #[error(
        "the ledger has no block, and waits for a quorum of members to confirm that the network is new; \
         if both copies were lost, run kupari ledger restore"
    )]
    AwaitingMembers,
    #[error(
        "since the ledger's start, no quorum of other members has confirmed that it has lost no block"
    )]
    UnconfirmedHeight,
    #[error("the ledger has lost block {0}, and stops until its data directory is restored")]
    RolledBack(u64),
    #[error("the ledger cannot confirm its latest block: {0}")]
    Unconfirmed(anyhow::Error),
    #[error("the ledger is shutting down")]
    ShuttingDown,
}

impl From<PathRejection> for ApiError {
    fn from(rejection: PathRejection) -> Self {
        Self::InvalidRequest(rejection.body_text())
    }
}

impl From<QueryRejection> for ApiError {
    fn from(rejection: QueryRejection) -> Self {
        Self::InvalidRequest(rejection.body_text())
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        use AdmissionError::*;
        let (status, code, retryable) = match self {
            Self::Admission(TooLarge { .. }) => (StatusCode::PAYLOAD_TOO_LARGE, "too_large", false),
            Self::Admission(
                Unsigned | InvalidSignature(_) | FrozenKey(_) | NotIssuer | NotOwner(_),
            ) => (StatusCode::FORBIDDEN, Problem::INVALID_SIGNATURE, false),
            Self::Admission(StaleReference { .. }) => {
                (StatusCode::CONFLICT, Problem::STALE_REFERENCE, true)
            }
            Self::Admission(InvalidProof(_)) => {
                (StatusCode::UNPROCESSABLE_ENTITY, "invalid_proof", false)
            }
            Self::Admission(QuotaExceeded) => {
                (StatusCode::TOO_MANY_REQUESTS, Problem::QUOTA_EXCEEDED, true)
            }
            Self::Admission(
                UnorderedPayers | MalformedLocks | UnknownMember(_) | ObsoleteRequest
                | TooManyItems(_) | InvalidAddresses | NeedsMember | MalformedPart | NeedlessUpload
                | InvalidRedemptionId | InvalidKeyProof | WrongForm(_),
            )
            | Self::LightOpening
            | Self::InvalidRequest(_) => (StatusCode::BAD_REQUEST, "invalid_request", false),
            Self::BodyTimeout => (StatusCode::REQUEST_TIMEOUT, "timeout", true),
            Self::Overloaded => (StatusCode::TOO_MANY_REQUESTS, "overloaded", true),
            Self::RestrictedReader => (StatusCode::FORBIDDEN, Problem::FORBIDDEN, false),
            Self::UnknownPath
            | Self::UnknownLightAccount(_)
            | Self::UnknownBlock(_)
            | Self::UnsettledSequence => (StatusCode::NOT_FOUND, "not_found", false),
            Self::UnreadableBlock(_) => {
                (StatusCode::INTERNAL_SERVER_ERROR, "unreadable_block", true)
            }
            Self::UnknownTransaction => (StatusCode::NOT_FOUND, "unknown_transaction", true),
            Self::UnreadableSettlement => {
                (StatusCode::INTERNAL_SERVER_ERROR, "unreadable_settlement", true)
            }
            Self::Unauthorized { .. } => (StatusCode::UNAUTHORIZED, Problem::UNAUTHORIZED, false),
            Self::TlsRequired => (StatusCode::FORBIDDEN, "tls_required", false),
            Self::LostBlock(_) => (StatusCode::CONFLICT, Problem::UNKNOWN_BLOCK, true),
            Self::AwaitingMembers | Self::UnconfirmedHeight => {
                (StatusCode::SERVICE_UNAVAILABLE, Problem::AWAITING_MEMBERS, true)
            }
            Self::CutRequired => (StatusCode::SERVICE_UNAVAILABLE, Problem::CUT_REQUIRED, true),
            Self::Restoring => (StatusCode::SERVICE_UNAVAILABLE, Problem::RESTORING, true),
            Self::RolledBack(_) => (StatusCode::SERVICE_UNAVAILABLE, "rolled_back", true),
            Self::Unconfirmed(_) => (StatusCode::SERVICE_UNAVAILABLE, "mirror_unavailable", true),
            Self::ShuttingDown => (StatusCode::SERVICE_UNAVAILABLE, "shutting_down", true),
        };
        let problem = Problem {
            status: status.as_u16(),
            code: code.to_owned(),
            detail: self.to_string(),
            retryable,
        };
        let challenge = match &self {
            Self::Unauthorized { challenge, .. } => {
                Some([(WWW_AUTHENTICATE, Credential::format_challenge(challenge))])
            }
            _ => None,
        };
        (status, challenge, [(CONTENT_TYPE, "application/problem+json")], Json(problem))
            .into_response()
    }
}

//! A bound on the memory of large requests and responses, which tokens share fairly.

use std::sync::Arc;

use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use kupari_pool::{Lease, Pool};
use kupari_protocol::api::RequestError;
use serde::Serialize;

use super::error::ApiError;
use super::slots::try_acquire_lease;

pub(super) const WRITE_BUDGET_BYTES: usize = 64 * 1024 * 1024;
pub(super) const READ_BUDGET_BYTES: usize = 256 * 1024 * 1024;
/// Up to this size, the connection limit is the only bound. So single payments still succeed
/// while large requests have exhausted the budget.
const UNMETERED_BYTES: usize = 100 * 1024;

/// A number of bytes that requests reserve before they allocate.
pub(super) struct MemoryBudget(Pool);

/// Returns its bytes to the budget when the last clone is dropped.
#[derive(Clone)]
pub(super) struct Reservation {
    _lease: Option<Arc<Lease>>,
}

impl MemoryBudget {
    pub(super) fn new(byte_count: usize) -> Self {
        Self(Pool::new(byte_count))
    }

    /// Reserves `byte_count` bytes for the request's token, or fails at once with a retryable error.
    pub(super) fn reserve(&self, byte_count: usize) -> Result<Reservation, ApiError> {
        if byte_count <= UNMETERED_BYTES {
            return Ok(Reservation { _lease: None });
        }
        let lease = try_acquire_lease(&self.0, byte_count).ok_or(RequestError::Overloaded)?;
        Ok(Reservation { _lease: Some(Arc::new(lease)) })
    }

    /// Creates a JSON response that reserves its actual size, for a `body` that has no estimate.
    pub(super) fn create_json_response(&self, body: &impl Serialize) -> Result<Response, ApiError> {
        let json = encode_json(body);
        Ok(self.reserve(json.len())?.into_response(json))
    }
}

fn encode_json(body: &impl Serialize) -> Vec<u8> {
    let mut json = serde_json::to_vec(body).expect("API types serialize without error");
    json.shrink_to_fit();
    json
}

impl Reservation {
    /// Creates a JSON response that holds the reservation until the client has read all of it.
    pub(super) fn into_json_response(self, body: &impl Serialize) -> Response {
        self.into_response(encode_json(body))
    }

    fn into_response(self, json: Vec<u8>) -> Response {
        let body = Bytes::from_owner(ReservedBuffer { json, _reservation: self });
        ([(CONTENT_TYPE, "application/json")], body).into_response()
    }
}

struct ReservedBuffer {
    json: Vec<u8>,
    _reservation: Reservation,
}

impl AsRef<[u8]> for ReservedBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.json
    }
}

//! The calls by which nodes follow the ledger, for a running ledger and for a restore.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::body::Body;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::middleware::from_fn_with_state;
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Extension, Router};
use kupari_contract::Limits;
use kupari_types::encoding::{decode, encode};
use kupari_types::ledger::api::MAX_WAIT_MS;
use kupari_types::ledger::{BlockId, LedgerSigned, LedgerView, SignedCut, UpdateQuery};
use kupari_types::{Committee, MAX_MEMBER_COUNT};
use tokio::sync::Mutex;
use tokio::time::timeout;

use super::access::{AccessControl, Reader, identify_sender, require_reader};
use super::capacity::Capacity;
use super::problem::ApiError;
use super::upload::Upload;
use super::{BINARY, MAX_BUFFERED_BYTES, ServerState};
use crate::clock::Reading;
use crate::restore::ChainElection;
use crate::rollback::is_block_lost;

/// Above the size of a view of the largest committee, after 100,000 starts of the ledger.
const MAX_VIEW_BYTES: usize = 2 << 20;
const MAX_QUERY_BYTES: usize = 8 * MAX_MEMBER_COUNT + 64;

pub(super) async fn get_update(
    State(server): ServerState,
    Extension(reader): Extension<Reader>,
    body: Body,
) -> Result<Response, ApiError> {
    let shared = &server.shared;
    let query =
        read_query(&shared.committee, Upload::new(&server.upload_memory, reader), body).await?;
    let member = server.access.require_member(reader)?;
    let reading = Reading { instant: Instant::now(), unix_ms: query.time_ms };
    shared.lock_clock().record_reading(member, reading);
    if is_block_lost(&shared.get_publication().view, query.after) {
        if !query.has_view {
            shared.rollback.report_unknown_block(&shared.committee, member, query.after).await;
        }
        return Err(ApiError::LostBlock(query.after.height));
    }
    shared.add_follower(member);
    let mut publications = shared.publication.subscribe();
    let next = publications.wait_for(|latest| latest.view.height > query.after.height);
    let wait = Duration::from_millis(query.wait_ms.min(MAX_WAIT_MS));
    if !wait.is_zero() && timeout(wait, next).await.is_err() {
        return Ok(StatusCode::NO_CONTENT.into_response());
    }
    let answer = shared.get_publication().create_update(shared, &query);
    Ok(([(CONTENT_TYPE, BINARY)], encode(&answer)).into_response())
}

pub(super) async fn confirm_view(
    State(server): ServerState,
    Extension(reader): Extension<Reader>,
    body: Body,
) -> Result<StatusCode, ApiError> {
    let shared = &server.shared;
    let view =
        read_view(&shared.committee, Upload::new(&server.upload_memory, reader), body).await?;
    let block = view.get_block_id();
    if is_block_lost(&shared.get_publication().view, block) {
        shared.rollback.report_lost_view(view);
        return Err(ApiError::RolledBack(block.height));
    }
    // After a success the node replaces its view, which may be the only copy.
    if shared.get_publication().view.has_discarded_block(block) && !shared.add_discarded_view(view)
    {
        return Err(ApiError::DiscardedBlockQueued(block.height));
    }
    Ok(StatusCode::NO_CONTENT)
}

struct RestoreServer {
    access: Arc<AccessControl>,
    election: Arc<Mutex<ChainElection>>,
    upload_memory: Capacity,
}

/// Returns a router that takes a node's calls as input to `election`, and publishes nothing.
pub(crate) fn create_restore_router(
    access: Arc<AccessControl>,
    election: Arc<Mutex<ChainElection>>,
) -> Router {
    let authorization = from_fn_with_state(access.clone(), require_reader);
    let identification = from_fn_with_state(access.clone(), identify_sender);
    let server =
        RestoreServer { access, election, upload_memory: Capacity::new(MAX_BUFFERED_BYTES) };
    Router::new()
        .route("/v1/updates", post(add_vote))
        .route("/v1/view/attest", post(add_attestation))
        .route("/v1/cuts", post(add_cut))
        .route("/v1/cuts/{run_id}/{height}", get(check_cut))
        .route_layer(authorization)
        .route("/v1/view/confirm", post(add_candidate).route_layer(identification))
        .fallback(async || ApiError::Restoring)
        .with_state(Arc::new(server))
}

async fn add_vote(
    State(server): State<Arc<RestoreServer>>,
    Extension(reader): Extension<Reader>,
    body: Body,
) -> Result<(), ApiError> {
    let query =
        read_query(&server.access.committee, Upload::new(&server.upload_memory, reader), body)
            .await?;
    let member = server.access.require_member(reader)?;
    let is_known = server.election.lock().await.add_vote(member, query.after, !query.has_view);
    Err(if is_known { ApiError::Restoring } else { ApiError::LostBlock(query.after.height) })
}

async fn add_candidate(
    State(server): State<Arc<RestoreServer>>,
    Extension(reader): Extension<Reader>,
    body: Body,
) -> Result<(), ApiError> {
    let view =
        read_view(&server.access.committee, Upload::new(&server.upload_memory, reader), body)
            .await?;
    server.election.lock().await.add_candidate(view);
    Err(ApiError::Restoring)
}

async fn add_attestation(
    State(server): State<Arc<RestoreServer>>,
    Extension(reader): Extension<Reader>,
    body: Body,
) -> Result<(), ApiError> {
    let member = server.access.require_member(reader)?;
    let view = read_unsigned_view(Upload::new(&server.upload_memory, reader), body).await?;
    server.election.lock().await.add_attestation(&server.access.committee, member, view);
    Err(ApiError::Restoring)
}

async fn check_cut(
    State(server): State<Arc<RestoreServer>>,
    block: Result<Path<(u64, u64)>, PathRejection>,
) -> Result<(), ApiError> {
    let Path((run_id, height)) = block?;
    let has_cut = server.election.lock().await.has_cut(BlockId { run_id, height });
    Err(if has_cut { ApiError::Restoring } else { ApiError::LostBlock(height) })
}

async fn add_cut(
    State(server): State<Arc<RestoreServer>>,
    Extension(reader): Extension<Reader>,
    body: Body,
) -> Result<(), ApiError> {
    let committee = &server.access.committee;
    let max_bytes = MAX_VIEW_BYTES + Limits::from_committee(committee).max_transaction_bytes;
    let bytes = Upload::new(&server.upload_memory, reader).read_body(body, max_bytes).await?;
    let cut = decode::<SignedCut>(&bytes).ok().and_then(|cut| cut.verify(committee));
    let (view, entries) = cut.ok_or_else(|| {
        ApiError::InvalidRequest("body is not a whole cut that this ledger signed".to_owned())
    })?;
    server.election.lock().await.add_cut(view, entries);
    Err(ApiError::Restoring)
}

async fn read_unsigned_view(upload: Upload, body: Body) -> Result<LedgerView, ApiError> {
    let view = decode(&upload.read_body(body, MAX_VIEW_BYTES).await?);
    view.map_err(|_| ApiError::InvalidRequest("body is not an encoded view".to_owned()))
}

async fn read_query(
    committee: &Committee,
    upload: Upload,
    body: Body,
) -> Result<UpdateQuery, ApiError> {
    let query = decode::<UpdateQuery>(&upload.read_body(body, MAX_QUERY_BYTES).await?);
    let member_count = committee.member_count();
    query.ok().filter(|query| query.head_indexes.len() <= member_count).ok_or_else(|| {
        let cause =
            format!("body is not an encoded query with at most {member_count} head_indexes");
        ApiError::InvalidRequest(cause)
    })
}

async fn read_view(
    committee: &Committee,
    upload: Upload,
    body: Body,
) -> Result<LedgerView, ApiError> {
    let bytes = upload.read_body(body, MAX_VIEW_BYTES).await?;
    let signed = decode::<LedgerSigned<LedgerView>>(&bytes).ok();
    signed.and_then(|signed| signed.verify(committee)).ok_or_else(|| {
        ApiError::InvalidRequest("body is not a view that this ledger signed".to_owned())
    })
}

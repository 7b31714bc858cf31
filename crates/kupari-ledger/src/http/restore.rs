//! The calls by which nodes present their views and cuts to a restore. Every answer is an error.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use axum::middleware::from_fn_with_state;
use axum::routing::post;
use axum::{Extension, Router};
use kupari_contract::{AuthenticatedTransaction, Limits};
use kupari_types::encoding::decode;
use kupari_types::ledger::{CheckpointPart, SignedCut, SignedTransaction, Transaction};
use kupari_types::{AccountId, CutEntry, MAX_MEMBER_COUNT, Membership};
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;

use super::MAX_BUFFERED_BYTES;
use super::access::{AccessControl, Reader, identify_sender, require_reader};
use super::capacity::Capacity;
use super::problem::ApiError;
use super::updates::{MAX_VIEW_BYTES, read_query, read_unsigned_view, read_view};
use super::upload::Upload;
use crate::restore::{Collector, CutSource};

struct RestoreServer {
    access: Arc<AccessControl>,
    collector: Arc<Mutex<Collector>>,
    upload_memory: Capacity,
}

/// Returns a router that passes the nodes' calls to `collector`, and publishes nothing.
pub(crate) fn create_restore_router(
    access: Arc<AccessControl>,
    collector: Arc<Mutex<Collector>>,
) -> Router {
    let authorization = from_fn_with_state(access.clone(), require_reader);
    let identification = from_fn_with_state(access.clone(), identify_sender);
    let server =
        RestoreServer { access, collector, upload_memory: Capacity::new(MAX_BUFFERED_BYTES) };
    Router::new()
        .route("/v1/updates", post(add_follower))
        .route("/v1/cuts", post(add_signed_cut))
        .route("/v1/view/unsigned", post(add_unsigned_view))
        .route_layer(authorization)
        .route("/v1/view/confirm", post(add_view).route_layer(identification.clone()))
        .route("/v1/transactions", post(add_checkpoint).route_layer(identification))
        .fallback(async || ApiError::Restoring)
        .with_state(Arc::new(server))
}

async fn add_follower(
    State(server): State<Arc<RestoreServer>>,
    Extension(reader): Extension<Reader>,
    body: Body,
) -> Result<(), ApiError> {
    let upload = Upload::new(&server.upload_memory, reader);
    let query = read_query(MAX_MEMBER_COUNT, upload, body).await?;
    let member = server.access.require_member(reader)?;
    let mut collector = server.collector.lock().await;
    Err(match collector.add_follower(member, query.after) {
        false => ApiError::LostBlock(query.after.height),
        true if collector.needs_heads => ApiError::CutRequired,
        true => ApiError::Restoring,
    })
}

async fn add_view(
    State(server): State<Arc<RestoreServer>>,
    Extension(reader): Extension<Reader>,
    body: Body,
) -> Result<(), ApiError> {
    let upload = Upload::new(&server.upload_memory, reader);
    let view = read_view(&server.access.membership.get(), upload, body).await?;
    let latest = &server.access.membership;
    latest.update(&latest.get().with_roster(&view.governance.roster));
    server.collector.lock().await.add_view(view);
    Err(ApiError::Restoring)
}

async fn add_unsigned_view(
    State(server): State<Arc<RestoreServer>>,
    Extension(reader): Extension<Reader>,
    body: Body,
) -> Result<(), ApiError> {
    let member = server.access.require_member(reader)?;
    let view = read_unsigned_view(Upload::new(&server.upload_memory, reader), body).await?;
    server.collector.lock().await.add_unsigned_view(&server.access.membership.get(), member, view);
    Err(ApiError::Restoring)
}

async fn add_signed_cut(
    State(server): State<Arc<RestoreServer>>,
    Extension(reader): Extension<Reader>,
    body: Body,
) -> Result<(), ApiError> {
    let member = server.access.require_member(reader)?;
    let decode_cut = move |membership: &Membership, bytes: &[u8]| {
        let (_, entries) = decode::<SignedCut>(bytes).ok()?.verify(membership)?;
        Some((member, entries))
    };
    server.add_cut(reader, body, CutSource::Ledger, decode_cut).await
}

async fn add_checkpoint(
    State(server): State<Arc<RestoreServer>>,
    Extension(reader): Extension<Reader>,
    body: Body,
) -> Result<(), ApiError> {
    let decode_cut = |membership: &Membership, bytes: &[u8]| {
        let signed = decode::<SignedTransaction>(bytes).ok()?;
        AuthenticatedTransaction::new(membership, signed.clone()).ok()?;
        match (signed.sender()?, signed.transaction) {
            (
                member,
                Transaction::SubmitCheckpoint { entries, .. }
                | Transaction::UploadCheckpoint(CheckpointPart { entries, .. }),
            ) => Some((member, entries)),
            _ => None,
        }
    };
    server.add_cut(reader, body, CutSource::Member, decode_cut).await
}

impl RestoreServer {
    /// Collects the cut in `body`, if `decode_cut` finds one and its sender.
    async fn add_cut(
        &self,
        reader: Reader,
        body: Body,
        source: CutSource,
        decode_cut: impl FnOnce(&Membership, &[u8]) -> Option<(AccountId, Vec<CutEntry>)>
        + Send
        + 'static,
    ) -> Result<(), ApiError> {
        let membership = self.access.membership.get();
        let max_bytes = MAX_VIEW_BYTES + Limits::from_membership(&membership).get_max_body_bytes();
        let upload = Upload::new(&self.upload_memory, reader);
        let bytes = upload.read_body(body, max_bytes).await?;
        let mut collector = upload.run_until_evicted(self.collector.clone().lock_owned()).await?;
        let verification = spawn_blocking(move || match decode_cut(&membership, &bytes) {
            Some((member, entries)) => collector.add_cut(member, source, &entries),
            None => Ok(()),
        });
        Err(match verification.await {
            Ok(Err(error)) => ApiError::InvalidRequest(error.to_string()),
            _ => ApiError::Restoring,
        })
    }
}

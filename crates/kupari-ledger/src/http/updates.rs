//! The calls by which nodes follow the ledger.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use futures_util::stream;
use kupari_types::encoding::{decode, encode};
use kupari_types::ledger::api::{BLOCK_DIGEST_HEADER, MAX_WAIT_MS};
use kupari_types::ledger::{BlockId, LedgerSigned, LedgerView, Lineage, SignedView, UpdateQuery};
use kupari_types::{
    AccountId, HEAD_INDEX_BYTES, MAX_KEY_HISTORY_BYTES, MAX_LIGHT_ACCOUNT_COUNT, MAX_MEMBER_COUNT,
    Membership,
};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use super::access::{Reader, RestrictedReader};
use super::problem::ApiError;
use super::upload::Upload;
use super::{BINARY, ServerState, parse_header};
use crate::clock::Reading;
use crate::former_members::{Access, LastBlock};
use crate::producer::{EncodedUpdate, Shared};

/// Above the size of a view of the largest committee and 200,000 light accounts.
pub(super) const MAX_VIEW_BYTES: usize = 96 << 20;
/// The same for a view without light accounts, after 100,000 starts of the ledger and every key replacement that it allows.
const MAX_MEMBER_VIEW_BYTES: usize = (2 << 20) + MAX_KEY_HISTORY_BYTES;
/// A larger answer shares its view among the responses, and keeps the lease of its heads.
const MAX_COPIED_BYTES: usize = 64 << 10;
const MAX_QUERY_BYTES: usize = HEAD_INDEX_BYTES * (MAX_MEMBER_COUNT + MAX_LIGHT_ACCOUNT_COUNT) + 64;

pub(super) async fn get_update(
    State(server): ServerState,
    Extension(reader): Extension<Reader>,
    Extension(RestrictedReader(restricted)): Extension<RestrictedReader>,
    Extension(eviction): Extension<CancellationToken>,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, ApiError> {
    if restricted.is_some_and(AccountId::is_light) {
        return Err(ApiError::RestrictedReader);
    }
    let shared = &server.shared;
    // The key may be replaced while the body arrives.
    let key_version = reader.0.and_then(|it| shared.membership.get().roster().find_key_version(it));
    let query = read_query(
        shared.membership.get().registry.account_count(),
        Upload::new(&server.upload_memory, reader),
        body,
    )
    .await?;
    let member = server.access.require_member(reader)?;
    let reading = Reading { instant: Instant::now(), unix_ms: query.time_ms };
    if shared.membership.get().committee.contains(member) {
        shared.lock_clock().record_reading(member, reading);
    }
    let digest = parse_header(&headers, BLOCK_DIGEST_HEADER)?;
    let mut latest = shared.get_publication().view.clone();
    // A node that does not wait relies on the latest view, as a restarted node of a pair does. And a
    // process that was resumed from a memory snapshot lacks blocks that its mirror has.
    if query.wait_ms == 0 || !latest.contains_block(query.after) {
        latest = server.confirm_publication().await?.view.clone();
    }
    if !shared.has_block(&latest, query.after, digest) {
        // Only a view shows whether a restore has discarded its block.
        if !query.has_view && !latest.lineage.has_restore() {
            shared
                .rollback
                .report_unknown_block(&shared.membership.get(), member, key_version, query.after)
                .await;
        }
        return Err(ApiError::LostBlock(query.after.height));
    }
    shared.add_follower(member);
    // A node without a block may have lost its disk, so it shows nothing about later blocks.
    if query.after.height > 0 {
        shared.lock_evidence().add_confirmer(member);
    }
    let mut publications = shared.publication.subscribe();
    let find_last_block = || match shared.former_members.find_access(member) {
        Some(Access::Ended { block, .. }) => Some(block),
        _ => None,
    };
    let after_height = query.after.height;
    let next = publications.wait_for(|latest| {
        find_last_block().map_or(latest.view.height, |block| block.height) > after_height
    });
    let wait = Duration::from_millis(query.wait_ms.min(MAX_WAIT_MS));
    if !wait.is_zero() && timeout(wait, next).await.is_err() {
        return Ok(StatusCode::NO_CONTENT.into_response());
    }
    // A last block is stored before any later one is published.
    let publication = shared.get_publication();
    let update = match find_last_block() {
        None => publication.encode_update(shared, &query),
        Some(block) => {
            let read_update =
                move |shared: &Shared| encode_last_update(shared, member, block, &query);
            server.run_blocking(&server.file_threads, read_update).await?
        }
    };
    let parts = match update {
        EncodedUpdate::Parts([view, heads]) => {
            [view, server.head_memory.lease_bytes(member, heads, &eviction)?]
        }
        EncodedUpdate::Shared(body) => return Ok(body.create_response(&headers)),
    };
    let body = match parts[0].len() + parts[1].len() > MAX_COPIED_BYTES {
        true => Body::from_stream(stream::iter(parts.map(Ok::<_, Infallible>))),
        false => parts.concat().into(),
    };
    Ok(([(CONTENT_TYPE, BINARY)], body).into_response())
}

/// Answers `query` of the former `member` with its last `block`. Blocks.
fn encode_last_update(
    shared: &Shared,
    member: AccountId,
    block: BlockId,
    query: &UpdateQuery,
) -> Result<EncodedUpdate, ApiError> {
    let stored = shared.former_members.read_file(member).ok().and_then(|(_, stored)| stored);
    let LastBlock { view, accepted, sealed_rows } =
        stored.ok_or(ApiError::UnreadableBlock(block.height))?;
    let heads = shared.encode_heads(query, block, &accepted, &sealed_rows);
    Ok(EncodedUpdate::Parts([encode(&SignedView::Whole(view.into())).into(), heads]))
}

pub(super) async fn confirm_view(
    State(server): ServerState,
    Extension(reader): Extension<Reader>,
    body: Body,
) -> Result<StatusCode, ApiError> {
    let shared = &server.shared;
    let view =
        read_view(&shared.membership.get(), Upload::new(&server.upload_memory, reader), body)
            .await?;
    let block = view.get_block_id();
    let latest = server.confirm_publication().await?.view.clone();
    if shared.has_block(&latest, block, Some(view.block_digest)) || latest.has_discarded_view(&view)
    {
        return Ok(StatusCode::NO_CONTENT);
    }
    match latest.contains_block(block) {
        true => shared.rollback.report_replaced_block(block.height),
        false => shared.rollback.report_lost_view(view),
    }
    Err(ApiError::RolledBack(block.height))
}

/// Succeeds if a restore has discarded the block of the unsigned view in `body`.
pub(super) async fn check_unsigned_view(
    State(server): ServerState,
    Extension(reader): Extension<Reader>,
    body: Body,
) -> Result<StatusCode, ApiError> {
    let view = read_unsigned_view(Upload::new(&server.upload_memory, reader), body).await?;
    let is_discarded = server.confirm_publication().await?.view.has_discarded_view(&view);
    is_discarded.then_some(StatusCode::NO_CONTENT).ok_or(ApiError::LostBlock(view.height))
}

/// Reads a view of release 0.1.0. Anyone can invent one, so it may have nothing that later versions have added.
pub(super) async fn read_unsigned_view(upload: Upload, body: Body) -> Result<LedgerView, ApiError> {
    let view = decode::<LedgerView>(&upload.read_body(body, MAX_MEMBER_VIEW_BYTES).await?).ok();
    view.filter(|view| view.lineage == Lineage::default() && view.light.count() == 0).ok_or_else(
        || ApiError::InvalidRequest("body is not an encoded view of release 0.1.0".to_owned()),
    )
}

pub(super) async fn read_query(
    member_count: usize,
    upload: Upload,
    body: Body,
) -> Result<UpdateQuery, ApiError> {
    let query = decode::<UpdateQuery>(&upload.read_body(body, MAX_QUERY_BYTES).await?);
    query
        .ok()
        .filter(|query| query.head_indexes.iter().all(|it| it.members().len() <= member_count))
        .ok_or_else(|| {
            let cause =
                format!("body is not an encoded query with at most {member_count} head_indexes");
            ApiError::InvalidRequest(cause)
        })
}

pub(super) async fn read_view(
    membership: &Membership,
    upload: Upload,
    body: Body,
) -> Result<LedgerView, ApiError> {
    let max_bytes = if upload.is_from_member() { MAX_VIEW_BYTES } else { MAX_MEMBER_VIEW_BYTES };
    let bytes = upload.read_body(body, max_bytes).await?;
    let signed = decode::<LedgerSigned<LedgerView>>(&bytes).ok();
    signed.and_then(|signed| signed.verify(membership)).ok_or_else(|| {
        ApiError::InvalidRequest("body is not a view that this ledger signed".to_owned())
    })
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use kupari_types::testing::TestNetwork;
    use kupari_types::{
        AccountId, Digest, KeyChange, MAX_KEY_VERSION, MAX_WRAPPED_SECRET_COUNT, NodeKeys,
    };

    use super::*;
    use crate::http::capacity::Capacity;

    /// A ledger that has lost the roster takes a member with a replaced key for an outsider.
    #[tokio::test]
    async fn view_with_the_longest_key_history_is_read_from_an_unknown_key() {
        let TestNetwork { membership, keys, ledger_keys, .. } = TestNetwork::new(4, 0);
        let (record, secrets) = (
            membership.registry.get_record(AccountId(0)),
            vec![Digest::default(); MAX_WRAPPED_SECRET_COUNT],
        );
        let node_keys = NodeKeys::new(record, keys[0].as_ref(), secrets);
        let mut view = LedgerView::from_genesis(&membership);
        let roster = Arc::make_mut(&mut Arc::make_mut(&mut view.governance).roster);
        for index in 0..MAX_MEMBER_COUNT * MAX_KEY_VERSION as usize {
            for keys in [None, Some(node_keys.clone())] {
                let account = AccountId((index % MAX_MEMBER_COUNT) as u32);
                roster.change_key(KeyChange { account, generation: 1, epoch: 1, keys });
            }
        }
        let body = encode(&LedgerSigned::sign(&membership, ledger_keys.as_ref(), view));
        let upload = Upload::new(&Capacity::new(MAX_VIEW_BYTES), Reader(None));
        assert_eq!(
            read_view(&membership, upload, body.into()).await.err().map(|it| it.to_string()),
            None
        );
    }
}

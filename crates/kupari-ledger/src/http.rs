//! The ledger's HTTP API. `internals/ledger.md` is the reference.

mod access;
mod capacity;
mod download;
mod health;
mod light;
mod problem;
mod restore;
mod server;
#[cfg(test)]
mod tests;
mod tls;
mod updates;
mod upload;

use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use axum::http::header::{CACHE_CONTROL, CONTENT_TYPE};
use axum::http::{HeaderMap, HeaderValue, StatusCode};
use axum::middleware::{from_fn, from_fn_with_state, map_response_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use kupari_contract::{AuthenticatedTransaction, Limits};
use kupari_mirror::{Disk, FileName};
use kupari_pool::Pool;
use kupari_types::MAX_MEMBER_COUNT;
use kupari_types::encoding::{decode, encode};
use kupari_types::ledger::SettledHeadQuery;
use kupari_types::ledger::api::{
    ABSTAINER_HEADER, AccountList, DepositQuery, MAX_WAIT_MS, Outcome, SettlementQuery,
    TransferIdQuery,
};
use kupari_types::ledger::{
    BlockId, FORMAT_VERSION_HEADER, HeightAnswer, LedgerSigned, LedgerStatement, LedgerTimestamp,
    OwnerStatus, SettlementList, SignedTransaction, StatusAnswer, TimeAnswer, TimestampQuery,
    Transaction,
};
use kupari_types::{AccountId, Digest};
use serde::Deserialize;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout_at};

pub(crate) use self::access::AccessControl;
use self::access::{
    Reader, RestrictedReader, identify_sender, refuse_restricted_reader, require_reader,
    restrict_former_member,
};
use self::capacity::Capacity;
use self::download::{
    HeadMemory, MAX_UNREAD_LIGHT_RESPONSES, MAX_UNREAD_RESPONSES, limit_unread_responses,
    stream_block,
};
pub(crate) use self::problem::ApiError;
pub(crate) use self::restore::create_restore_router;
pub(crate) use self::server::{accept_connections, accept_socket};
pub(crate) use self::tls::{TlsIdentity, create_tls_acceptor};
use self::upload::Upload;
use crate::former_members::Access;
use crate::producer::{Publication, Shared};

const BINARY: &str = "application/octet-stream";
/// Bounds the bodies that are being read, or wait for a thread.
const MAX_BUFFERED_BYTES: usize = 256 << 20;
/// Bounds the threads that use the mempool, and so the bodies that are being decoded at once.
const MAX_MEMPOOL_THREADS: usize = 4;
/// Bounds the threads that read files. They are separate, so that they delay no transaction.
const MAX_FILE_THREADS: usize = 2;

struct Server {
    access: Arc<AccessControl>,
    shared: Arc<Shared>,
    upload_memory: Capacity,
    head_memory: HeadMemory,
    /// One permit for each member, and the last one for all other senders.
    sender_turns: Vec<Arc<Semaphore>>,
    mempool_threads: Arc<Semaphore>,
    file_threads: Arc<Semaphore>,
}

impl Server {
    async fn confirm_publication(&self) -> Result<Arc<Publication>, ApiError> {
        self.shared.confirm_publication().await.map_err(ApiError::Unconfirmed)
    }

    /// Runs `function` on a thread for the mempool. Each `sender` has one call in their queue, so a flood
    /// delays a member's call by one call for each flooding member, and one for all outsiders.
    async fn call_mempool<T: Send + 'static>(
        &self,
        Reader(sender): Reader,
        function: impl FnOnce(&Shared) -> Result<T, ApiError> + Send + 'static,
    ) -> Result<T, ApiError> {
        let index = sender.map_or(MAX_MEMBER_COUNT, |member| member.index().min(MAX_MEMBER_COUNT));
        let turn = self.sender_turns[index].clone().acquire_owned().await;
        self.run_blocking(&self.mempool_threads, move |shared| (function(shared), turn).0).await
    }

    async fn run_blocking<T: Send + 'static>(
        &self,
        threads: &Arc<Semaphore>,
        function: impl FnOnce(&Shared) -> Result<T, ApiError> + Send + 'static,
    ) -> Result<T, ApiError> {
        let permit = threads.clone().acquire_owned().await;
        let shared = self.shared.clone();
        // The permit moves to the thread, which outlives a cancelled request.
        let task = tokio::task::spawn_blocking(move || (function(&shared), permit).0);
        task.await.map_err(|_| ApiError::ShuttingDown)?
    }
}

type ServerState = State<Arc<Server>>;

pub(crate) fn create_router(access: Arc<AccessControl>, shared: Arc<Shared>) -> Router {
    let response_pools: Arc<[Pool]> = (0..MAX_MEMBER_COUNT)
        .map(|_| Pool::new(MAX_UNREAD_RESPONSES))
        .chain([Pool::new(MAX_UNREAD_LIGHT_RESPONSES)])
        .collect();
    let version_layer = map_response_with_state(shared.clone(), add_version_header);
    let restriction_layer = from_fn_with_state(shared.clone(), restrict_former_member);
    let server = Server {
        access: access.clone(),
        head_memory: HeadMemory::new(&shared.membership.get()),
        sender_turns: (0..=MAX_MEMBER_COUNT).map(|_| Arc::new(Semaphore::new(1))).collect(),
        shared,
        upload_memory: Capacity::new(MAX_BUFFERED_BYTES),
        mempool_threads: Arc::new(Semaphore::new(MAX_MEMPOOL_THREADS)),
        file_threads: Arc::new(Semaphore::new(MAX_FILE_THREADS)),
    };
    // These reveal only the height, the roster, an owner's next serial number and the mirror's health,
    // or concern a signed body that the caller already has.
    let public_routes = Router::new()
        .route("/livez", get(StatusCode::OK))
        .route("/readyz", get(health::get_readiness))
        .route("/metrics", get(health::get_metrics))
        .route("/v1/height", get(get_height))
        .route("/v1/time", get(get_time))
        .route("/v1/owner", get(get_owner))
        .route("/v1/roster", get(get_roster))
        .route("/v1/transactions", post(submit_transaction))
        .route("/v1/view/confirm", post(updates::confirm_view))
        .route_layer(from_fn_with_state(access.clone(), identify_sender));
    // A light account or a former member may call these, but reads only its own state.
    let own_routes = Router::new()
        .route("/v1/updates", post(updates::get_update))
        .route("/v1/accounts", get(get_accounts))
        .route("/v1/settlements", get(list_settlements))
        .route("/v1/timestamp", get(get_timestamp))
        .route("/v1/light-accounts", post(light::find_accounts))
        .route("/v1/light-accounts/{id}", get(light::get_view))
        .route("/v1/deposits", get(list_deposits))
        .route("/v1/transfer-ids", get(list_transfer_ids))
        .route("/v1/transactions/{id}", get(get_transaction));
    Router::new()
        .route("/v1/settled-head", get(get_settled_head))
        .route("/v1/view", get(get_view))
        .route("/v1/view/unsigned", post(updates::check_unsigned_view))
        .route("/v1/blocks/{height}", get(get_block))
        .route_layer(from_fn(refuse_restricted_reader))
        .merge(own_routes)
        .route_layer(restriction_layer)
        .route_layer(from_fn_with_state(response_pools, limit_unread_responses))
        .route_layer(from_fn_with_state(access, require_reader))
        .merge(public_routes)
        .fallback(async || ApiError::UnknownPath)
        .layer(version_layer)
        .with_state(Arc::new(server))
}

/// Lets a program that lacks the active format version say so, instead of failing to decode `response`.
async fn add_version_header(State(shared): State<Arc<Shared>>, mut response: Response) -> Response {
    let version = shared.get_publication().view.governance.upgrade.active_version;
    response.headers_mut().insert(FORMAT_VERSION_HEADER, version.into());
    response
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct PollQuery {
    after: Option<u64>,
    #[serde(default)]
    wait_ms: u64,
}

impl PollQuery {
    fn get_deadline(&self) -> Instant {
        Instant::now() + Duration::from_millis(self.wait_ms.min(MAX_WAIT_MS))
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NonceQuery {
    nonce: u64,
}

fn create_signed_response(shared: &Shared, statement: impl LedgerStatement) -> Response {
    let body = encode(&LedgerSigned::sign(&shared.membership.get(), &*shared.keys, statement));
    ([(CONTENT_TYPE, BINARY)], body).into_response()
}

async fn get_height(
    State(server): ServerState,
    headers: HeaderMap,
    query: Result<Query<NonceQuery>, QueryRejection>,
) -> Result<Response, ApiError> {
    let (shared, nonce) = (&server.shared, query?.nonce);
    let view = server.confirm_publication().await?.view.clone();
    if let Some(member) = parse_header(&headers, ABSTAINER_HEADER)?.map(AccountId)
        && !shared.lock_evidence().is_height_confirmed(&shared.membership.get(), &view, member)
    {
        return Err(ApiError::UnconfirmedHeight);
    }
    Ok(create_signed_response(shared, HeightAnswer { nonce, height: view.height }))
}

/// Returns the value of the header `name`, if `headers` have it.
fn parse_header<T: FromStr>(headers: &HeaderMap, name: &str) -> Result<Option<T>, ApiError> {
    let parse_value = |value: &HeaderValue| {
        (value.to_str().ok().and_then(|text| text.parse().ok()))
            .ok_or_else(|| ApiError::InvalidRequest(format!("header {name} is malformed")))
    };
    headers.get(name).map(parse_value).transpose()
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct OwnerQuery {
    account: u32,
}

async fn get_owner(
    State(server): ServerState,
    query: Result<Query<OwnerQuery>, QueryRejection>,
) -> Result<Response, ApiError> {
    let (account, publication) = (AccountId(query?.account), server.confirm_publication().await?);
    Ok(create_signed_response(&server.shared, OwnerStatus::new(&publication.view, account)))
}

async fn get_roster(State(server): ServerState) -> Result<impl IntoResponse, ApiError> {
    let roster = server.confirm_publication().await?.encode_roster();
    Ok(([(CONTENT_TYPE, BINARY), (CACHE_CONTROL, "no-store")], roster))
}

async fn get_time(
    State(server): ServerState,
    query: Result<Query<NonceQuery>, QueryRejection>,
) -> Result<Response, ApiError> {
    let (nonce, unix_ms) = (query?.nonce, crate::clock::Reading::read_system_clock().unix_ms);
    Ok(create_signed_response(&server.shared, TimeAnswer { nonce, unix_ms }))
}

async fn get_timestamp(
    State(server): ServerState,
    query: Result<Query<TimestampQuery>, QueryRejection>,
) -> Result<Response, ApiError> {
    // A replaced ledger may not know that an epoch has expired.
    let (root, publication) = (query?.root, server.confirm_publication().await?);
    let first_bonded_epoch = publication.view.governance.first_bonded_epoch;
    Ok(create_signed_response(&server.shared, LedgerTimestamp { root, first_bonded_epoch }))
}

async fn get_accounts(
    State(server): ServerState,
    Extension(RestrictedReader(reader)): Extension<RestrictedReader>,
) -> Result<Response, ApiError> {
    let (publication, membership) =
        (server.shared.get_publication(), server.shared.membership.get());
    match reader {
        None => Ok(([(CONTENT_TYPE, "application/json")], publication.accounts_json.clone())
            .into_response()),
        Some(account) if account.is_light() => Err(ApiError::RestrictedReader),
        Some(member) => {
            let mut list = AccountList::from_view(&membership, &publication.view);
            list.data.retain(|account| account.name == membership.registry.get_name(member));
            Ok(Json(list).into_response())
        }
    }
}

async fn get_view(
    State(server): ServerState,
    request_headers: HeaderMap,
    query: Result<Query<PollQuery>, QueryRejection>,
) -> Result<Response, ApiError> {
    let query = query?;
    // The caller relies on this being the latest view, which no signature shows.
    if query.after.is_none() {
        server.confirm_publication().await?;
    }
    let mut publications = server.shared.publication.subscribe();
    let next = publications
        .wait_for(|latest| query.after.is_none_or(|height| latest.view.height > height));
    let headers = [(CONTENT_TYPE, BINARY), (CACHE_CONTROL, "no-store")];
    Ok(match timeout_at(query.get_deadline(), next).await {
        Ok(Ok(latest)) => {
            (headers, latest.encode_view().create_response(&request_headers)).into_response()
        }
        _ => StatusCode::NO_CONTENT.into_response(),
    })
}

async fn get_block(
    State(server): ServerState,
    height: Result<Path<u64>, PathRejection>,
) -> Result<impl IntoResponse, ApiError> {
    let Path(height) = height?;
    // The file of a later block may exist, but it is not published.
    if height > server.shared.publication.borrow().view.height {
        return Err(ApiError::UnknownBlock(height));
    }
    let refill_block = move |shared: &Shared| {
        if !shared.directory.has_file(FileName::Block(height)) {
            // `stream_block` reports a failure.
            let _ = shared.store.read_file(FileName::Block(height));
        }
        Ok(())
    };
    if server.shared.store.status.borrow().repairs.pending_file_count > 0 {
        server.run_blocking(&server.file_threads, refill_block).await?;
    }
    Ok(([(CONTENT_TYPE, BINARY)], stream_block(server, height).await?))
}

async fn list_deposits(
    State(server): ServerState,
    Extension(reader): Extension<RestrictedReader>,
    query: Result<Query<DepositQuery>, QueryRejection>,
) -> Result<Response, ApiError> {
    let (Query(query), publication) = (query?, server.shared.get_publication());
    reader.check_account(query.member)?;
    if !publication.view.contains_block(query.get_block_id()) {
        return Err(ApiError::LostBlock(query.block_height));
    }
    let list = (publication.deposits.list_deposits(query)).ok_or_else(|| {
        create_member_error(server.shared.membership.get().registry.account_count())
    })?;
    Ok(create_signed_response(&server.shared, list))
}

async fn list_transfer_ids(
    State(server): ServerState,
    Extension(reader): Extension<RestrictedReader>,
    query: Result<Query<TransferIdQuery>, QueryRejection>,
) -> Result<Response, ApiError> {
    let Query(query) = query?;
    reader.check_account(query.member)?;
    let list =
        (server.shared.get_publication().deposits.list_transfer_ids(query)).ok_or_else(|| {
            create_member_error(server.shared.membership.get().registry.account_count())
        })?;
    Ok(create_signed_response(&server.shared, list))
}

fn create_member_error(member_count: usize) -> ApiError {
    ApiError::InvalidRequest(format!("member must be below {member_count}"))
}

async fn list_settlements(
    State(server): ServerState,
    Extension(reader): Extension<RestrictedReader>,
    query: Result<Query<SettlementQuery>, QueryRejection>,
) -> Result<impl IntoResponse, ApiError> {
    let Query(query) = query?;
    reader.check_account(query.member)?;
    if reader.0.is_some_and(AccountId::is_light) {
        return Err(ApiError::RestrictedReader);
    }
    // A pair has its payer's count of all payments, so a former member gets no settlement after its last block.
    let last = match reader.0.and_then(|member| server.shared.former_members.find_access(member)) {
        Some(Access::Ended { settlement_count, .. }) => query.last.min(settlement_count),
        _ => query.last,
    };
    let member_count = server.shared.membership.get().registry.account_count();
    if (query.member.index()) >= member_count {
        return Err(create_member_error(member_count));
    }
    let read_signed_list = move |shared: &Shared| {
        let publication = shared.get_publication();
        // Otherwise a ledger that has lost blocks would omit settlements, or serve a fork's.
        if let Some((run_id, height)) = query.block_run_id.zip(query.block_height)
            && !publication.view.contains_block(BlockId { run_id, height })
        {
            return Err(ApiError::LostBlock(height));
        }
        let list = shared
            .create_settlement_reader(&publication)
            .read_settlements(&SettlementQuery { last, ..query })
            .map_err(report_unreadable_settlement)?;
        Ok(create_signed_response(shared, SettlementList { query, ..list }))
    };
    server.run_blocking(&server.file_threads, read_signed_list).await
}

async fn get_settled_head(
    State(server): ServerState,
    query: Result<Query<SettledHeadQuery>, QueryRejection>,
) -> Result<impl IntoResponse, ApiError> {
    let Query(query) = query?;
    let read_signed_head = move |shared: &Shared| {
        let head =
            shared.create_settlement_reader(&shared.get_publication()).find_settled_head(query);
        let head =
            head.map_err(report_unreadable_settlement)?.ok_or(ApiError::UnsettledSequence)?;
        Ok(create_signed_response(shared, head))
    };
    server.run_blocking(&server.file_threads, read_signed_head).await
}

fn report_unreadable_settlement(error: anyhow::Error) -> ApiError {
    tracing::error!(error = format!("{error:#}"), "cannot read a settlement");
    ApiError::UnreadableSettlement
}

async fn submit_transaction(
    State(server): ServerState,
    Extension(sender): Extension<Reader>,
    body: Body,
) -> Result<Response, ApiError> {
    let max_bytes = Limits::from_membership(&server.shared.membership.get()).get_max_body_bytes();
    let upload = Upload::new(&server.upload_memory, sender);
    let start_height = server.shared.get_publication().view.height;
    let bytes = upload.read_body(body, max_bytes).await?;
    let uploader = sender.0.zip(Some(start_height));
    let admission =
        server.call_mempool(sender, move |shared| admit_transaction(shared, &bytes, uploader));
    upload.run_until_evicted(admission).await?
}

/// `uploader` is the member whose credentials the request has, and the height when it began.
fn admit_transaction(
    shared: &Shared,
    bytes: &[u8],
    uploader: Option<(AccountId, u64)>,
) -> Result<Response, ApiError> {
    let signed: SignedTransaction = decode(bytes).map_err(|error| {
        ApiError::InvalidRequest(format!("body is not an encoded transaction: {error}"))
    })?;
    // The contract keeps its rules for the accounts that earlier versions have opened, and a devnet tests them.
    if matches!(signed.transaction, Transaction::OpenLightAccounts(_))
        && shared.get_publication().view.governance.upgrade.is_version_9_active()
        && !shared.membership.get().config.genesis().is_devnet()
    {
        return Err(ApiError::LightOpening);
    }
    // Anyone else could use a slow upload to replay the transaction after its outcome is forgotten.
    let own_upload = uploader.filter(|&(member, _)| signed.sender() == Some(member));
    let is_redemption = matches!(signed.transaction, Transaction::Redeem(_));
    let transaction = AuthenticatedTransaction::new(&shared.membership.get(), signed)?;
    let requested_id = transaction.get_id();
    let start_height = own_upload.map_or(u64::MAX, |(_, height)| height);
    let mut mempool = shared.lock_mempool();
    let is_known = mempool.get_status(&requested_id).is_some();
    let status = mempool.admit_upload(transaction, start_height)?;
    drop(mempool);
    let mut response = create_signed_response(shared, StatusAnswer { requested_id, status });
    // Two commands that redeem one request within a block interval sign the same transaction.
    if is_known && is_redemption {
        *response.status_mut() = StatusCode::ALREADY_REPORTED;
    }
    Ok(response)
}

async fn get_transaction(
    State(server): ServerState,
    Extension(reader): Extension<Reader>,
    id: Result<Path<Digest>, PathRejection>,
    query: Result<Query<PollQuery>, QueryRejection>,
) -> Result<Response, ApiError> {
    let (Path(id), deadline) = (id?, query?.get_deadline());
    // Subscribed before the lookup, so that no block in between is missed.
    let mut publications = server.shared.publication.subscribe();
    loop {
        let get_status = move |shared: &Shared| {
            shared.lock_mempool().get_status(&id).ok_or(ApiError::UnknownTransaction)
        };
        let status = server.call_mempool(reader, get_status).await?;
        if status.outcome != Outcome::Queued
            || timeout_at(deadline, publications.changed()).await.is_err()
        {
            let answer = StatusAnswer { requested_id: id, status };
            return Ok(create_signed_response(&server.shared, answer));
        }
    }
}

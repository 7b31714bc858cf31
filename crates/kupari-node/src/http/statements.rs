//! The list of statements, and their export.

use std::io::{self, BufWriter, Write};
use std::time::{Duration, Instant};

use axum::Json;
use axum::body::Body;
use axum::http::Version;
use axum::http::header::{
    CONTENT_DISPOSITION, CONTENT_LENGTH, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS,
};
use axum::response::{AppendHeaders, IntoResponse, Response};
use bytes::Bytes;
use kupari_client::api::{
    Date, ErrorCode, ExportQuery, Problem, Statement, StatementFormat, StatementPage,
    StatementQuery,
};
use kupari_protocol::api::{ListQuery, Listing, RequestError};
use kupari_types::ledger::api::SettlementQuery;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::authorization::Caller;
use super::daily_statements::get_date;
use super::error::ApiError;
use super::extract::{Path, Query, check_limit};
use super::reports::{fetch_listing, get_reports};
use super::slots::try_acquire_lease;
use super::{Api, ApiState};
use crate::reports::{
    Period, ReportError, StatementCatalog, can_export, export_statement, summarize_statement,
};

/// The number of exports at once, which tokens share. Each has a thread.
pub(super) const MAX_EXPORTS: usize = 4;
const CHUNK_BYTES: usize = 64 << 10;
/// The number of chunks by which an export may be ahead of its client.
const CHUNK_QUEUE_CAPACITY: usize = 8;
const MAX_LIMIT: u32 = 100;
/// How long a request waits for the number of the ledger's latest settlement, before it goes on without.
const LEDGER_TIMEOUT: Duration = Duration::from_secs(1);
/// How long it then waits for the member to fetch that settlement.
const FETCH_TIMEOUT: Duration = Duration::from_secs(3);
const FETCH_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// List statements
///
/// There is one statement for each settlement on the ledger. The newest is first.
#[utoipa::path(
    get, path = "/v1/statements", tag = "statements", params(StatementQuery),
    responses((status = 200, description = "One page of statements.", body = StatementPage)),
)]
pub(super) async fn list_statements(
    api: ApiState,
    _: Caller,
    Query(query): Query<StatementQuery>,
) -> Result<Json<StatementPage>, ApiError> {
    let limit = check_limit(query.limit, MAX_LIMIT)?;
    let last = query.cursor.map_or(Ok(u64::MAX), |cursor| cursor.parse()).map_err(|_| {
        ApiError::new(ErrorCode::InvalidParameter, "cursor", "cursor must be a page's next_cursor")
    })?;
    let membership = api.node.membership();
    let page = read_catalog(&api, last, None, move |catalog, _| {
        let end = catalog.ids.partition_point(|id| id.number <= last);
        let start = end.saturating_sub(limit as usize);
        let summarize =
            |index| Ok(summarize_statement(&membership, catalog.read_statement(index)?));
        Ok(StatementPage {
            data: (start..end).rev().map(summarize).collect::<io::Result<_>>()?,
            next_cursor: catalog.ids[..start].last().map(|id| id.number.to_string()),
        })
    });
    page.await.map(Json)
}

/// Export a statement
///
/// Streams the statement with all of its entries. The bytes are the same on every node, and change
/// only if details arrive late. If the export fails after it has started, the connection is aborted.
#[utoipa::path(
    get, path = "/v1/statements/{number}", tag = "statements",
    params(
        ("number" = u64, Path, description = "The statement's number.", minimum = 1, example = 1),
        ExportQuery,
    ),
    responses((status = 200, description = "The statement.", content(
        (Statement = "application/json"), (String = "text/csv"), (String = "application/xml"),
    ))),
)]
pub(super) async fn get_statement(
    api: ApiState,
    _: Caller,
    Query(query): Query<ExportQuery>,
    Path(number): Path<u64>,
    version: Version,
) -> Result<Response, ApiError> {
    let format = query.format.unwrap_or_default();
    let found = read_catalog(&api, number, None, move |catalog, listing| {
        let Ok(index) = catalog.ids.binary_search_by_key(&number, |id| id.number) else {
            return Ok(None);
        };
        Ok(Some((catalog.read_statement(index)?.clone(), listing)))
    });
    let (statement, listing) = found.await?.ok_or_else(|| {
        let detail = format!("there is no statement {number}; /v1/statements lists them");
        ApiError::new(ErrorCode::NotFound, "number", detail)
    })?;
    let period = Period::new(api.node.membership(), statement);
    stream_statement(&api, period, listing, format, version).await
}

/// Exports `period` from the history of `listing`.
pub(super) async fn stream_statement(
    api: &Api,
    period: Period,
    listing: Listing,
    format: StatementFormat,
    version: Version,
) -> Result<Response, ApiError> {
    let thread = api.export_threads.clone().try_acquire_owned().ok();
    let permit = thread.and_then(|thread| Some((thread, try_acquire_lease(&api.exports, 1)?)));
    let permit = permit.ok_or(RequestError::Overloaded)?;
    let (membership, member, label) =
        (api.node.membership(), api.node.member(), period.format_label());
    if !can_export(&period, format) {
        let detail = "an amount of this statement exceeds the 18 digits of camt053";
        return Err(ApiError::new(ErrorCode::InvalidParameter, "format", detail));
    }
    let reports = get_reports(api)?;
    period.check_complete(&listing)?;
    // The permit moves to each thread, which outlives a cancelled request.
    let preparation = spawn_blocking(move || {
        let view = reports.open_view(listing.history_end)?;
        // HTTP/1.0, which nginx uses by default, has no chunks. Only the length then tells a
        // complete body from a closed connection, which is worth a second pass.
        let mut counter = (version == Version::HTTP_10).then_some(ByteCounter(0));
        if let Some(counter) = &mut counter {
            export_statement(&period, &view, format, counter)?;
        }
        Ok::<_, ReportError>((period, view, counter, permit))
    });
    let (period, view, counter, permit) =
        preparation.await.map_err(|error| ReportError::Io(error.into()))??;

    let (content_type, extension) = format.get_file_type();
    let file_name =
        format!("{}-statement-{label}.{extension}", membership.registry.get_name(member));
    let (sender, mut chunks) = mpsc::channel(CHUNK_QUEUE_CAPACITY);
    spawn_blocking(move || {
        let _permit = permit;
        let mut output = BufWriter::with_capacity(CHUNK_BYTES, ChunkSender(sender.clone()));
        if let Err(error) = export_statement(&period, &view, format, &mut output)
            && !sender.is_closed()
        {
            tracing::error!(label, %error, "aborted the export of a statement");
            // An error means that the client is gone.
            let _ = sender.blocking_send(Err(error));
        }
    });
    let headers = [
        (CONTENT_TYPE, content_type.to_owned()),
        (CONTENT_DISPOSITION, format!("attachment; filename=\"{file_name}\"")),
        (X_CONTENT_TYPE_OPTIONS, "nosniff".to_owned()),
    ];
    let stream = futures_util::stream::poll_fn(move |context| chunks.poll_recv(context));
    let length = AppendHeaders(counter.map(|ByteCounter(count)| (CONTENT_LENGTH, count)));
    Ok((headers, length, Body::from_stream(stream)).into_response())
}

/// Runs `read` on another thread, once this node has every statement that exists up to
/// `last_number` and `last_date`.
pub(super) async fn read_catalog<T: Send + 'static>(
    api: &Api,
    last_number: u64,
    last_date: Option<Date>,
    read: impl FnOnce(&mut StatementCatalog, Listing) -> io::Result<T> + Send + 'static,
) -> Result<T, ApiError> {
    let (mut reports, mut listing) = fetch_listing(api, ListQuery::default()).await?;
    let mut settlement_count = listing.settlement_count;
    let is_date_copied =
        |listing: &Listing| last_date.is_some_and(|date| date < get_date(listing.settled_time_ms));
    // The client may have seen a settlement on the ledger a moment before the member has.
    let query = SettlementQuery {
        member: api.node.member(),
        last: last_number,
        limit: 1,
        ..Default::default()
    };
    if settlement_count < last_number
        && !is_date_copied(&listing)
        && let Ok(Ok(settlements)) =
            timeout(LEDGER_TIMEOUT, reports.ledger.list_settlements(&query)).await
        && let Some(latest) = settlements.first()
    {
        settlement_count = settlement_count.max(latest.block.number);
    }
    let (start, expected_count) = (Instant::now(), settlement_count.min(last_number));
    while listing.statement_count < expected_count && !is_date_copied(&listing) {
        if start.elapsed() >= FETCH_TIMEOUT {
            let count = listing.statement_count;
            let detail = format!(
                "the member has fetched {count} of at least {expected_count} settlements from the ledger"
            );
            return Err(ApiError(Problem::new(ErrorCode::NotReady, detail)));
        }
        sleep(FETCH_POLL_INTERVAL).await;
        (reports, listing) = fetch_listing(api, ListQuery::default()).await?;
    }
    let task = api.search_threads.acquire_permit().await?.run_blocking(move || {
        let mut catalog = StatementCatalog::new(&reports.open_view(listing.history_end)?)?;
        Ok::<_, ReportError>(read(&mut catalog, listing)?)
    });
    Ok(task.await??)
}

/// Counts bytes and discards them.
struct ByteCounter(u64);

impl Write for ByteCounter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0 += bytes.len() as u64;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Passes bytes to a response's body, and blocks while the client is behind.
struct ChunkSender(mpsc::Sender<io::Result<Bytes>>);

impl Write for ChunkSender {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let result = self.0.blocking_send(Ok(Bytes::copy_from_slice(bytes)));
        result.map(|()| bytes.len()).map_err(|_| io::ErrorKind::BrokenPipe.into())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

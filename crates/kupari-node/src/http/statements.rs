//! The list of statements, and their export.

use std::io::{self, BufWriter, Write};
use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::http::Version;
use axum::http::header::{
    CONTENT_DISPOSITION, CONTENT_LENGTH, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS,
};
use axum::response::{AppendHeaders, IntoResponse, Response};
use bytes::Bytes;
use kupari_client::api::{
    ErrorCode, ExportQuery, Problem, Statement, StatementFormat, StatementPage, StatementQuery,
};
use kupari_protocol::api::{ListQuery, RequestError};
use kupari_types::ledger::api::SettlementQuery;
use kupari_types::ledger::{MAX_SETTLEMENT_LIMIT, Settlement};
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;

use super::authorization::Caller;
use super::error::ApiError;
use super::extract::{Path, Query, check_limit};
use super::reports::{fetch_listing, get_reports};
use super::{Api, ApiState};
use crate::reports::{Period, ReportError, can_export, export_statement, summarize_settlement};

/// The number of exports at once. Each has a thread.
pub(super) const MAX_EXPORTS: usize = 4;
const CHUNK_BYTES: usize = 64 << 10;
/// The number of chunks by which an export may be ahead of its client.
const CHUNK_QUEUE_CAPACITY: usize = 8;
const LEDGER_TIMEOUT: Duration = Duration::from_secs(5);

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
    let limit = check_limit(query.limit, MAX_SETTLEMENT_LIMIT as u32 - 1)?;
    let last = query.cursor.map_or(Ok(u64::MAX), |cursor| cursor.parse()).map_err(|_| {
        ApiError::new(ErrorCode::InvalidParameter, "cursor", "cursor must be a page's next_cursor")
    })?;
    let query = SettlementQuery { last, limit: u64::from(limit) + 1, ..Default::default() };
    let settlements = fetch_settlements(&api, query).await?;
    let (committee, member) = (api.node.committee(), api.node.member());
    let summaries =
        settlements.iter().enumerate().take(limit as usize).map(|(index, settlement)| {
            summarize_settlement(committee, member, settlement, settlements.get(index + 1))
        });
    let next_cursor = settlements.get(limit as usize).map(|it| it.block.number.to_string());
    Ok(Json(StatementPage { data: summaries.collect(), next_cursor }))
}

/// Export a statement
///
/// Streams the statement with all of its entries. The bytes are the same on every node and at any
/// later time. If the export fails after it has started, the connection is aborted.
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
    let query = SettlementQuery { last: number, limit: 2, with_pairs: true, ..Default::default() };
    let settlements = fetch_settlements(&api, query).await?;
    let settlement =
        settlements.first().filter(|it| it.block.number == number).ok_or_else(|| {
            let detail = format!("there is no statement {number}; /v1/statements lists them");
            ApiError::new(ErrorCode::NotFound, "number", detail)
        })?;
    stream_statement(&api, settlement, settlements.get(1), &number.to_string(), format, version)
        .await
}

/// Exports the period from `previous` to `settlement`, as a file whose name ends with `label`.
pub(super) async fn stream_statement(
    api: &Api,
    settlement: &Settlement,
    previous: Option<&Settlement>,
    label: &str,
    format: StatementFormat,
    version: Version,
) -> Result<Response, ApiError> {
    let permit = api.exports.clone().try_acquire_owned().map_err(|_| RequestError::Overloaded)?;
    let (committee, member, number) =
        (api.node.committee(), api.node.member(), settlement.block.number);
    let period = Period::new(committee.clone(), member, settlement, previous);
    if !can_export(&period, format) {
        let detail = "an amount of this statement exceeds the 18 digits of camt053";
        return Err(ApiError::new(ErrorCode::InvalidParameter, "format", detail));
    }
    let (reports, listing) = fetch_listing(api, ListQuery::default()).await?;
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
    let file_name = format!("{}-statement-{label}.{extension}", committee.get_name(member));
    let (sender, mut chunks) = mpsc::channel(CHUNK_QUEUE_CAPACITY);
    spawn_blocking(move || {
        let _permit = permit;
        let mut output = BufWriter::with_capacity(CHUNK_BYTES, ChunkSender(sender.clone()));
        if let Err(error) = export_statement(&period, &view, format, &mut output)
            && !sender.is_closed()
        {
            tracing::error!(number, %error, "aborted the export of a statement");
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

/// Asks the ledger `query` about this node's member.
pub(super) async fn fetch_settlements(
    api: &Api,
    query: SettlementQuery,
) -> Result<Vec<Settlement>, ApiError> {
    let query = SettlementQuery { member: api.node.member().0, ..query };
    let reports = get_reports(api)?;
    let cause =
        match tokio::time::timeout(LEDGER_TIMEOUT, reports.ledger.list_settlements(&query)).await {
            Ok(Ok(settlements)) => return Ok(settlements),
            Ok(Err(error)) => error.to_string(),
            Err(_) => format!("no response within {LEDGER_TIMEOUT:?}"),
        };
    let detail = format!("statements need the ledger's settlements: {cause}");
    Err(ApiError(Problem::new(ErrorCode::NotReady, detail)))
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

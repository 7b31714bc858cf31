//! Listing and search of the payments that the member sent or received.

use axum::response::Response as HttpResponse;
use kupari_client::api::{
    Direction, ErrorCode, ListedPayment, Order, PaymentKey, PaymentPage, PaymentQuery, TextMatch,
    Timestamp,
};
use kupari_protocol::api::{FeedRequest, ListQuery, QueueRequest, Request};
use kupari_types::encoding::{decode, encode};
use kupari_types::text::fold_text;

use super::authorization::Caller;
use super::error::ApiError;
use super::extract::{Query, check_limit};
use super::idempotency_key::has_payment;
use super::receipts::is_version_9_active;
use super::reports::fetch_listing;
use super::views::convert_payment;
use super::{Api, ApiState};
use crate::handle::NodeHandle;
use crate::reports::{Filter, Progress, Row, Search, SearchCursor};

/// The number of searches that read the history at once. Further ones wait.
pub(super) const MAX_THREADS: usize = 16;
const MAX_LIMIT: u32 = 1_000;
/// The memory of a result with the longest texts and metadata, before it is JSON.
pub(super) const ROW_BYTES: usize = 4_096;

/// List and search payments
///
/// Lists incoming and outgoing payments in every status. Follow `next_cursor` until it is null. A
/// payment that changes during that time may be listed twice, but is never left out. Like a lookup,
/// a search that may match a saved payment that the member forgot in a rollback gets `not_ready`. For an
/// incoming one, that ends when it is back, or when `payment.missing_range` has reported its amount.
#[utoipa::path(
    get, path = "/v1/payments", tag = "payments", params(PaymentQuery),
    responses((status = 200, description = "One page of payments.", body = PaymentPage)),
)]
pub(super) async fn list_payments(
    api: ApiState,
    _: Caller,
    Query(query): Query<PaymentQuery>,
) -> Result<HttpResponse, ApiError> {
    let limit = check_limit(query.limit, MAX_LIMIT)? as usize;
    let cursor = parse_cursor(query.cursor.as_deref(), query.order.unwrap_or_default())?;
    let allows_unconfirmed = query.allow_unconfirmed == Some(true);
    let filter = create_filter(&api.node, query)?;
    let _reservation = api.read_budget.reserve(limit * ROW_BYTES)?;
    check_no_match_is_forgotten(&api, &filter).await?;
    let (rows, next_cursor) = fetch_page(&api, Search::new(filter, cursor, limit)).await?;
    if !allows_unconfirmed {
        wait_for_failure_backup(&api, &rows).await?;
    }
    create_page_response(&api, rows, next_cursor)
}

pub(super) fn create_page_response(
    api: &Api,
    rows: Vec<Row<'static>>,
    next_cursor: Option<SearchCursor>,
) -> Result<HttpResponse, ApiError> {
    api.read_budget.create_json_response(&PaymentPage {
        data: rows.into_iter().map(|row| convert_row(&api.node, row)).collect(),
        next_cursor: next_cursor.map(|cursor| hex::encode(encode(&cursor))),
    })
}

/// Fails if `filter` may select a saved payment that the member has forgotten, whose absence would mean
/// "never paid". It precedes the search, which then finds a payment that is recovered meanwhile.
async fn check_no_match_is_forgotten(api: &Api, filter: &Filter) -> Result<(), ApiError> {
    if filter.waiting_on.is_some() || filter.status.is_some_and(|status| !status.is_saved()) {
        return Ok(());
    }
    if filter.direction != Some(Direction::Incoming) {
        if let (Some(id), TextMatch::Exact, None) = (&filter.id, filter.text_match, filter.status)
            && has_payment(api, id).await?
        {
            return Ok(());
        }
        fetch_listing(api, ListQuery::default()).await?.1.check_recovered(filter.counterparty)?;
    }
    if filter.direction != Some(Direction::Outgoing) && is_version_9_active(api) {
        api.call(FeedRequest::CheckIncomingRecovered(filter.counterparty).into()).await?;
    }
    Ok(())
}

/// Returns the payments of one page, and the cursor of the next unless it is the last.
pub(super) async fn fetch_page(
    api: &Api,
    mut search: Search,
) -> Result<(Vec<Row<'static>>, Option<SearchCursor>), ApiError> {
    loop {
        // The permit precedes the listing, so it also bounds the copies of the queue.
        let permit = api.search_threads.acquire_permit().await?;
        let (reports, listing) = fetch_listing(api, search.get_list_query()).await?;
        let progress;
        (progress, search) =
            permit.run_blocking(move || (search.advance(&reports, listing), search)).await?;
        if let Progress::Complete(next_cursor) = progress? {
            return Ok((search.rows, next_cursor));
        }
    }
}

/// Returns once no rollback can undo a failure among `rows`.
pub(super) async fn wait_for_failure_backup(api: &Api, rows: &[Row<'_>]) -> Result<(), ApiError> {
    let ids: Vec<_> = (rows.iter().filter(|row| row.get_public_status().is_failed()))
        .filter_map(|row| Some(row.remittance.as_ref()?.id.clone()))
        .collect();
    if !ids.is_empty() {
        api.call(Request::Queue(QueueRequest::FindIdFailures(ids))).await?;
    }
    Ok(())
}

pub(super) fn parse_cursor(text: Option<&str>, order: Order) -> Result<SearchCursor, ApiError> {
    let Some(text) = text else { return Ok(SearchCursor::new(order)) };
    let cursor = hex::decode(text).ok().and_then(|bytes| decode::<SearchCursor>(&bytes).ok());
    cursor.filter(|cursor| cursor.get_order() == order).ok_or_else(|| {
        let detail = "cursor must be the next_cursor of a page with the same order";
        ApiError::new(ErrorCode::InvalidParameter, "cursor", detail)
    })
}

fn create_filter(node: &NodeHandle, query: PaymentQuery) -> Result<Filter, ApiError> {
    let find_counterparty = |name: String| {
        super::views::find_account(node, &name)?.ok_or_else(|| {
            let detail = format!(
                "counterparty {name:?} is not a member or a light account; /v1/accounts lists them"
            );
            ApiError::new(ErrorCode::InvalidParameter, "counterparty", detail)
        })
    };
    // Rounding up keeps both comparisons exact, because recorded times are whole milliseconds.
    let round_up_ms = |time: Timestamp| {
        u128::try_from(time.as_nanosecond())
            .map_or(0, |nanoseconds| nanoseconds.div_ceil(1_000_000) as u64)
    };
    Ok(Filter {
        counterparty: query.counterparty.map(find_counterparty).transpose()?,
        direction: query.direction,
        status: query.status,
        waiting_on: query.waiting_on,
        id: query.id,
        amount: query.amount_minor,
        atomic_id: query.atomic_id,
        texts: [query.reference, None, query.invoice, query.shipment, query.leg],
        text_parts: [query.reference_contains, query.memo_contains, query.invoice_contains]
            .map(|part| Some(fold_text(&part?))),
        text_match: query.text_match.unwrap_or_default(),
        selector: None,
        since_ms: query.since.map(round_up_ms),
        until_ms: query.until.map(round_up_ms),
    })
}

pub(super) fn convert_row(node: &NodeHandle, row: Row<'_>) -> ListedPayment {
    let has_remittance = row.remittance.is_some();
    let direction = row.direction;
    let recovered = direction == Direction::Outgoing && row.options.is_none();
    let payment = convert_payment(node, row.into());
    let (payer, payee) = match direction {
        Direction::Incoming => (payment.payee, payment.payer),
        Direction::Outgoing => (payment.payer, payment.payee),
    };
    let refund_of = payment.refund_of.map(|key| PaymentKey { payer: payee.clone(), ..*key }.into());
    ListedPayment {
        refund_of,
        direction,
        payer,
        payee,
        amount_minor: payment.amount_minor,
        currency: payment.currency,
        id: has_remittance.then_some(payment.id),
        reference: has_remittance.then_some(payment.reference),
        details: payment.details,
        status: payment.status,
        sequence: payment.sequence,
        timestamp: payment.accepted_at,
        recovered,
        waiting_on: payment.waiting_on,
        refusal_reason: payment.refusal_reason,
        statement: payment.statement,
        settled_at: payment.settled_at,
        private: payment.private,
    }
}

//! The comparison of payments with the member's earlier ones, before they are submitted.

use std::collections::HashMap;
use std::sync::Arc;

use axum::body::Body;
use axum::response::Response as HttpResponse;
use kupari_client::api::{BulkRequest, Direction, Order, PaymentCheck, PaymentCheckList, Problem};
use kupari_protocol::api::{
    Failure, ListQuery, Listing, PaymentError, PaymentRequest, PaymentStatus, PaymentView, Request,
    Response, is_path_safe,
};
use kupari_types::text::normalize_text;

use super::authorization::Caller;
use super::error::ApiError;
use super::extract::{MAX_LARGE_BODY_BYTES, NoParameters, Query, read_body};
use super::json::{parse_object, split_rows};
use super::payments::convert_request;
use super::reports::fetch_listing;
use super::search::{ROW_BYTES, convert_row, fetch_page};
use super::{Api, ApiState};
use crate::clock::read_unix_time_ms;
use crate::reports::{Filter, Fingerprint, FingerprintSet, Row, Search, SearchCursor};

/// The number of matching payments that one page of the search holds.
const PAGE_LIMIT: usize = 2_000;

/// The newest payment with each fingerprint.
type Matches = HashMap<Fingerprint, Arc<Row<'static>>>;

type ParsedRows = Vec<Result<PaymentRequest, ApiError>>;

/// Check payments against earlier ones
///
/// Takes the body of a bulk submission, and pays nothing. Each result says whether the row's id is
/// in use, and whether its invoice has been paid under another id. A payment that is submitted
/// during the call may not be considered. While a row may repeat a payment that the member forgot in a
/// rollback, the call gets `not_ready`.
#[utoipa::path(
    post, path = "/v1/payment-checks", tag = "payments", request_body = BulkRequest,
    responses((status = 200, description = "One result for each row.", body = PaymentCheckList)),
)]
pub(super) async fn check_payments(
    api: ApiState,
    caller: Caller,
    _: Query<NoParameters>,
    body: Body,
) -> Result<HttpResponse, ApiError> {
    let (body, _reservation) = read_body(body, MAX_LARGE_BODY_BYTES, &api.read_budget).await?;
    let row_count = split_rows(&body)?.len();
    let _reservation = api.read_budget.reserve((row_count + PAGE_LIMIT) * ROW_BYTES)?;
    // Folding the texts of a request can take seconds, so no step that does it runs on this thread.
    let (permit, shared_api) = (api.search_threads.acquire_permit().await?, api.0.clone());
    let (requests, fingerprints) =
        permit.run_blocking(move || parse_rows(&shared_api, &caller, &body)).await??;
    // It precedes the search, so the search finds every payment that it shows as recovered.
    let (_, listing) = fetch_listing(&api, ListQuery::default()).await?;
    let id_failures = fetch_id_failures(&api, &requests).await?;
    let matches = find_matches(&api, Arc::new(fingerprints)).await?;
    let (permit, shared_api) = (api.search_threads.acquire_permit().await?, api.0.clone());
    let data = permit
        .run_blocking(move || check_rows(&shared_api, requests, id_failures, &listing, &matches));
    api.read_budget.create_json_response(&PaymentCheckList { data: data.await?? })
}

fn parse_rows(
    api: &Api,
    caller: &Caller,
    body: &[u8],
) -> Result<(ParsedRows, FingerprintSet), ApiError> {
    let requests: Vec<_> = (split_rows(body)?.iter())
        .map(|row| convert_request(api, caller, parse_object(row.get().as_bytes())?))
        .collect();
    let fingerprints = requests.iter().flatten().flat_map(list_fingerprints).collect();
    Ok((requests, fingerprints))
}

/// Returns, for each valid row whose id has no payment, how a submission would fail at once.
async fn fetch_id_failures(
    api: &Api,
    requests: &ParsedRows,
) -> Result<Vec<Option<Failure>>, ApiError> {
    let ids = requests.iter().flatten().map(|request| request.remittance.id.clone());
    match api.call(Request::FindIdFailures(ids.collect())).await? {
        Response::IdFailures(failures) => Ok(failures),
        _ => Err(ApiError::unexpected_response()),
    }
}

fn check_rows(
    api: &Api,
    requests: ParsedRows,
    id_failures: Vec<Option<Failure>>,
    listing: &Listing,
    matches: &Matches,
) -> Result<Vec<PaymentCheck>, ApiError> {
    let (mut id_failures, mut earlier_rows) = (id_failures.into_iter(), HashMap::new());
    let checks = requests.into_iter().map(|request| match request {
        Ok(request) => {
            let (mut check, id_failure) =
                (check_request(api, &request, matches), id_failures.next());
            if check.existing.is_some() {
                return Ok(check);
            }
            listing.check_recovered(None)?;
            listing.check_recovered(Some(request.payee))?;
            // A submission creates its payment from the first row with the id.
            let id = normalize_text(&request.remittance.id).into_owned();
            let first_row = earlier_rows.entry(id).or_insert_with(|| request.clone());
            let failure = id_failure.flatten();
            let payment = create_view(first_row.clone(), failure.unwrap_or(Failure::Cancelled));
            if failure.is_some() {
                let existing = Some(Box::new(convert_row(&api.node, payment.clone().into())));
                check = PaymentCheck { existing, ..PaymentCheck::default() };
            }
            check.error = check.error.or_else(|| find_conflict(&request, &payment, true));
            Ok(check)
        }
        Err(ApiError(problem)) => {
            Ok(PaymentCheck { error: Some(problem.into()), ..PaymentCheck::default() })
        }
    });
    checks.collect()
}

/// Returns the payment that `request` becomes if it fails at once.
fn create_view(request: PaymentRequest, failure: Failure) -> PaymentView {
    let PaymentRequest { remittance, payee, amount, options } = request;
    let (accepted_at_ms, status) = (read_unix_time_ms(), PaymentStatus::Failed(failure));
    PaymentView { remittance, payee, amount, options, accepted_at_ms, status }
}

/// Returns the problem of a submission of `request`, if it differs from the `payment` with its id.
fn find_conflict(
    request: &PaymentRequest,
    payment: &PaymentView,
    are_options_known: bool,
) -> Option<Box<Problem>> {
    let field = request.find_different_field(payment, are_options_known)?.to_owned();
    let id = request.remittance.id.clone();
    Some(ApiError::from(PaymentError::IdConflict { id, field }).0.into())
}

fn list_fingerprints(request: &PaymentRequest) -> Vec<Fingerprint> {
    Fingerprint::list_all(request.payee, request.amount, &request.remittance)
}

async fn find_matches(
    api: &Api,
    mut fingerprints: Arc<FingerprintSet>,
) -> Result<Matches, ApiError> {
    let (mut matches, mut next_cursor) = (Matches::new(), Some(SearchCursor::new(Order::Newest)));
    while let Some(cursor) = next_cursor {
        let filter = Filter {
            direction: Some(Direction::Outgoing),
            fingerprints: Some(fingerprints.clone()),
            ..Filter::default()
        };
        let rows;
        (rows, next_cursor) = fetch_page(api, Search::new(filter, cursor, PAGE_LIMIT)).await?;
        let process_page = move || {
            let earlier_count = matches.len();
            let matches = add_matches(matches, rows, &fingerprints);
            // Only the newest match counts, and a fixed fee may have millions.
            if next_cursor.is_some() && matches.len() > earlier_count {
                let unmatched = fingerprints.iter().filter(|key| !matches.contains_key(key));
                fingerprints = Arc::new(unmatched.collect());
            }
            (matches, fingerprints)
        };
        let permit = api.search_threads.acquire_permit().await?;
        (matches, fingerprints) = permit.run_blocking(process_page).await?;
    }
    Ok(matches)
}

fn add_matches(
    mut matches: Matches,
    rows: Vec<Row<'static>>,
    fingerprints: &FingerprintSet,
) -> Matches {
    for row in rows.into_iter().map(Arc::new) {
        for fingerprint in row.list_fingerprints() {
            // A failed payment keeps its id, but has paid no invoice.
            let is_relevant = matches!(fingerprint, Fingerprint::Id(_))
                || row.status == PaymentStatus::Failed(Failure::PossibleDuplicate)
                || !row.get_public_status().is_failed();
            for fingerprint in fingerprints.iter_matches(fingerprint).filter(|_| is_relevant) {
                matches.entry(fingerprint).or_insert_with(|| row.clone());
            }
        }
    }
    matches
}

fn check_request(api: &Api, request: &PaymentRequest, matches: &Matches) -> PaymentCheck {
    let mut check = PaymentCheck::default();
    if !is_path_safe(&request.remittance.id) {
        check.error = Some(ApiError::from(PaymentError::InvalidId).0.into());
    }
    let fingerprints = list_fingerprints(request);
    let Some((fingerprint, row)) = fingerprints.iter().find_map(|key| matches.get_key_value(key))
    else {
        return check;
    };
    let payment = Some(Box::new(convert_row(&api.node, Row::clone(row))));
    if let Fingerprint::Id(_) = fingerprint {
        check.existing = payment;
        check.error = find_conflict(request, &Row::clone(row).into(), row.options.is_some());
    } else {
        check.duplicate_of = payment;
    }
    check
}

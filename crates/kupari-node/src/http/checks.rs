//! The comparison of payments with the member's earlier ones, before they are submitted.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use axum::body::Body;
use axum::response::Response as HttpResponse;
use kupari_client::api::{
    BulkRequest, Direction, DuplicateQuery, Order, PaymentCheck, PaymentCheckList, PaymentPage,
    Problem,
};
use kupari_protocol::api::{
    CheckVersion, Failure, ListQuery, Listing, PaymentError, PaymentRequest, PaymentStatus,
    PaymentView, QueueRequest, Request, RequestError, Response, WaitingOn, is_path_safe,
};
use kupari_types::encoding::{decode, encode};
use kupari_types::text::normalize_text;

use super::authorization::Caller;
use super::budget::Reservation;
use super::error::ApiError;
use super::extract::{MAX_LARGE_BODY_BYTES, NoParameters, Query, read_body};
use super::json::{parse_object, split_rows};
use super::payments::convert_request;
use super::reports::fetch_listing;
use super::search::{ROW_BYTES, convert_row, create_page_response, fetch_page, parse_cursor};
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
    let (requests, fingerprints, _reservations) = read_rows(&api.0, caller, body).await?;
    // It precedes the search, so the search finds every payment that it shows as recovered.
    let (_, listing) = fetch_listing(&api, ListQuery::default()).await?;
    let check_version = hex::encode(encode(&listing.check_version));
    let id_failures = fetch_id_failures(&api, &requests).await?;
    let matches = find_matches(&api, fingerprints.into(), Arc::default()).await?;
    let prepare_search = move || (list_leg_fingerprints(&requests, &matches), requests, matches);
    let ((fingerprints, held_ids), requests, matches) =
        api.search_threads.acquire_permit().await?.run_blocking(prepare_search).await?;
    let leg_matches = find_matches(&api, fingerprints.into(), held_ids.into()).await?;
    let prepare_search =
        move || (list_external_fingerprints(&requests, &leg_matches), requests, leg_matches);
    let ((fingerprints, request_ids), requests, mut leg_matches) =
        api.search_threads.acquire_permit().await?.run_blocking(prepare_search).await?;
    leg_matches.extend(find_matches(&api, fingerprints.into(), request_ids.clone()).await?);
    let (permit, shared_api) = (api.search_threads.acquire_permit().await?, api.0.clone());
    let data = permit.run_blocking(move || {
        check_rows(
            &shared_api,
            requests,
            id_failures,
            &listing,
            &matches,
            &leg_matches,
            &request_ids,
        )
    });
    api.read_budget.create_json_response(&PaymentCheckList { data: data.await??, check_version })
}

/// List the duplicates of payments
///
/// Takes the body of a check, and lists every payment that may be the `duplicate_of` of one of its
/// valid rows, newest first. Follow `next_cursor` until it is null.
#[utoipa::path(
    post, path = "/v1/payment-checks/duplicates", tag = "payments", params(DuplicateQuery),
    request_body = BulkRequest,
    responses((status = 200, description = "One page of payments.", body = PaymentPage)),
)]
pub(super) async fn list_duplicates(
    api: ApiState,
    caller: Caller,
    Query(query): Query<DuplicateQuery>,
    body: Body,
) -> Result<HttpResponse, ApiError> {
    let cursor = parse_cursor(query.cursor.as_deref(), Order::Newest)?;
    let (requests, fingerprints, _reservations) = read_rows(&api.0, caller, body).await?;
    let (_, listing) = fetch_listing(&api, ListQuery::default()).await?;
    for request in requests.iter().flatten() {
        listing.check_recovered(Some(request.payee))?;
    }
    let remove_ids =
        move || fingerprints.iter().filter(|key| !matches!(key, Fingerprint::Id(_))).collect();
    let fingerprints = api.search_threads.acquire_permit().await?.run_blocking(remove_ids).await?;
    let (mut rows, next_cursor) = fetch_match_page(&api, Arc::new(fingerprints), cursor).await?;
    rows.retain(may_pay_invoice);
    create_page_response(&api, rows, next_cursor)
}

/// Returns the rows of `body`, their fingerprints, and the memory for them and one page of matches.
async fn read_rows(
    api: &Arc<Api>,
    caller: Caller,
    body: Body,
) -> Result<(ParsedRows, FingerprintSet, [Reservation; 2]), ApiError> {
    let (body, body_reservation) = read_body(body, MAX_LARGE_BODY_BYTES, &api.read_budget).await?;
    let row_count = split_rows(&body)?.len();
    let row_reservation = api.read_budget.reserve((row_count + PAGE_LIMIT) * ROW_BYTES)?;
    // Folding the texts of a request can take seconds, so no step that does it runs on this thread.
    let (permit, shared_api) = (api.search_threads.acquire_permit().await?, api.clone());
    let (requests, fingerprints) =
        permit.run_blocking(move || parse_rows(&shared_api, &caller, &body)).await??;
    Ok((requests, fingerprints, [body_reservation, row_reservation]))
}

/// A malformed `text` is the version of no check, and so is outdated.
pub(super) fn parse_check_version(text: &str) -> Result<CheckVersion, RequestError> {
    let version = hex::decode(text).ok().and_then(|bytes| decode(&bytes).ok());
    version.ok_or(RequestError::CheckOutdated)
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
    match api.call(Request::Queue(QueueRequest::FindIdFailures(ids.collect()))).await? {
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
    leg_matches: &Matches,
    request_ids: &HashSet<String>,
) -> Result<Vec<PaymentCheck>, ApiError> {
    let (mut id_failures, mut earlier_rows) = (id_failures.into_iter(), HashMap::new());
    let checks = requests.into_iter().map(|request| match request {
        Ok(request) => {
            let (mut check, id_failure) = (
                check_request(api, &request, matches, leg_matches, request_ids),
                id_failures.next(),
            );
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

fn is_held(row: &Row<'_>) -> bool {
    matches!(row.status, PaymentStatus::Queued { waiting_on: WaitingOn::Hold(_), .. })
}

/// Iterates over the fingerprints of a duplicate of `request`, the most conclusive first.
fn iter_duplicate_fingerprints(request: &PaymentRequest) -> impl Iterator<Item = Fingerprint> {
    (Fingerprint::list_for_leg(request.payee, request.amount, &request.remittance).into_iter())
        .chain(list_fingerprints(request))
        .filter(|fingerprint| !matches!(fingerprint, Fingerprint::Id(_)))
}

/// Returns the fingerprints for a second search, and the ids that it excludes. The newest match may
/// hide a duplicate, if it is another leg or the row's own payment that a rollback holds.
fn list_leg_fingerprints(
    requests: &ParsedRows,
    matches: &Matches,
) -> (FingerprintSet, HashSet<String>) {
    let (mut fingerprints, mut held_ids) = (Vec::new(), HashSet::new());
    for request in requests.iter().flatten() {
        match list_fingerprints(request).iter().find_map(|key| matches.get_key_value(key)) {
            Some((Fingerprint::Id(_), row)) if is_held(row) => {
                held_ids.extend(
                    row.remittance
                        .as_ref()
                        .map(|remittance| normalize_text(&remittance.id).into_owned()),
                );
            }
            None | Some((Fingerprint::Id(_), _)) => continue,
            Some(_) => {}
        }
        fingerprints.extend(iter_duplicate_fingerprints(request));
    }
    (fingerprints.into_iter().collect(), held_ids)
}

/// Returns the fingerprints for a third search, and the normalized ids of `requests`, which it excludes.
/// A client expects the other legs in its request, so they must not hide a payment outside it.
fn list_external_fingerprints(
    requests: &ParsedRows,
    leg_matches: &Matches,
) -> (FingerprintSet, Arc<HashSet<String>>) {
    let ids = requests
        .iter()
        .flatten()
        .map(|request| normalize_text(&request.remittance.id).into_owned());
    let ids = HashSet::from_iter(ids);
    let other_legs = leg_matches.iter().filter(|(key, row)| is_other_leg(key, row, &ids));
    (other_legs.map(|(key, _)| key.clone()).collect(), ids.into())
}

/// Returns whether `row` is in the request, and matches by a `fingerprint` that ignores the leg.
fn is_other_leg(fingerprint: &Fingerprint, row: &Row<'_>, request_ids: &HashSet<String>) -> bool {
    !matches!(fingerprint, Fingerprint::Leg(..)) && has_any_id(row, request_ids)
}

fn has_any_id(row: &Row<'_>, normalized_ids: &HashSet<String>) -> bool {
    row.remittance
        .as_ref()
        .is_some_and(|remittance| normalized_ids.contains(&*normalize_text(&remittance.id)))
}

async fn find_matches(
    api: &Api,
    mut fingerprints: Arc<FingerprintSet>,
    excluded_ids: Arc<HashSet<String>>,
) -> Result<Matches, ApiError> {
    let (mut matches, mut next_cursor) = (Matches::new(), Some(SearchCursor::new(Order::Newest)));
    while let Some(cursor) = next_cursor.filter(|_| fingerprints.iter().next().is_some()) {
        let mut rows;
        (rows, next_cursor) = fetch_match_page(api, fingerprints.clone(), cursor).await?;
        rows.retain(|row| !has_any_id(row, &excluded_ids));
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

async fn fetch_match_page(
    api: &Api,
    fingerprints: Arc<FingerprintSet>,
    cursor: SearchCursor,
) -> Result<(Vec<Row<'static>>, Option<SearchCursor>), ApiError> {
    let filter = Filter {
        direction: Some(Direction::Outgoing),
        fingerprints: Some(fingerprints),
        ..Filter::default()
    };
    fetch_page(api, Search::new(filter, cursor, PAGE_LIMIT)).await
}

/// A failed payment keeps its id, but has paid no invoice.
fn may_pay_invoice(row: &Row<'_>) -> bool {
    row.status == PaymentStatus::Failed(Failure::PossibleDuplicate)
        || !row.get_public_status().is_failed()
}

fn add_matches(
    mut matches: Matches,
    rows: Vec<Row<'static>>,
    fingerprints: &FingerprintSet,
) -> Matches {
    for row in rows.into_iter().map(Arc::new) {
        for fingerprint in row.list_fingerprints() {
            let is_relevant = matches!(fingerprint, Fingerprint::Id(_)) || may_pay_invoice(&row);
            for fingerprint in fingerprints.iter_matches(fingerprint).filter(|_| is_relevant) {
                matches.entry(fingerprint).or_insert_with(|| row.clone());
            }
        }
    }
    matches
}

fn check_request(
    api: &Api,
    request: &PaymentRequest,
    matches: &Matches,
    leg_matches: &Matches,
    request_ids: &HashSet<String>,
) -> PaymentCheck {
    let mut check = PaymentCheck::default();
    if !is_path_safe(&request.remittance.id) {
        check.error = Some(ApiError::from(PaymentError::InvalidId).0.into());
    }
    let fingerprints = list_fingerprints(request);
    let Some((fingerprint, row)) = fingerprints.iter().find_map(|key| matches.get_key_value(key))
    else {
        return check;
    };
    let convert_match = |row: &Arc<Row<'_>>| Box::new(convert_row(&api.node, Row::clone(row)));
    let find_duplicate = || {
        let duplicates =
            iter_duplicate_fingerprints(request).filter_map(|key| leg_matches.get_key_value(&key));
        Some(duplicates.min_by_key(|(key, row)| is_other_leg(key, row, request_ids))?.1)
    };
    if let Fingerprint::Id(_) = fingerprint {
        check.existing = Some(convert_match(row));
        check.duplicate_of = is_held(row).then(find_duplicate).flatten().map(convert_match);
        check.error = find_conflict(request, &Row::clone(row).into(), row.options.is_some());
    } else {
        check.duplicate_of = Some(convert_match(find_duplicate().unwrap_or(row)));
    }
    check
}

//! The comparison of payments with the member's earlier ones, before they are submitted.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use axum::body::Body;
use axum::response::Response as HttpResponse;
use kupari_client::api::{
    self as json, BulkRequest, Direction, DuplicateCriterion, DuplicateQuery, NewPayment, Order,
    PaymentCheck, PaymentCheckList, PaymentPage, Problem,
};
use kupari_protocol::api::{
    CheckHashes, CheckVersion, Failure, HoldReason, ListQuery, Listing, Operation, PaymentError,
    PaymentRequest, PaymentStatus, PaymentView, Permission, QueueRequest, Request, RequestError,
    Response, WaitingOn,
};
use kupari_types::encoding::{decode, encode};
use kupari_types::text::normalize_text;
use kupari_types::{Genesis, Remittance};

use super::account::{confirm_account_count, count_known_accounts};
use super::authorization::Caller;
use super::budget::Reservation;
use super::error::ApiError;
use super::extract::{MAX_LARGE_BODY_BYTES, NoParameters, Query, read_body};
use super::json::{parse_object, split_rows};
use super::payments::{convert_request, is_payee_unknown};
use super::receipts::is_version_9_active;
use super::reports::fetch_listing;
use super::search::{
    ROW_BYTES, convert_row, create_page_response, fetch_page, parse_cursor, wait_for_failure_backup,
};
use super::{Api, ApiState};
use crate::clock::read_unix_time_ms;
use crate::reports::{
    Filter, Fingerprint, FingerprintMap, InvoiceGroups, PaymentFields, PaymentSelector, Probe, Row,
    Search, SearchCursor, find_file_duplicates, list_invoices,
};

/// The number of matching payments that one page of the search holds.
const PAGE_LIMIT: usize = 2_000;
/// The fingerprints of a bulk request are computed on a thread of the server, which this limits.
const MAX_HASHED_ROW_COUNT: usize = 64;

/// The newest payment with each fingerprint.
type Matches = FingerprintMap<Arc<Row<'static>>>;

/// Payments by their normalized ids.
type PaymentsById = HashMap<String, Row<'static>>;

type ParsedRows = Vec<Result<PaymentRequest, ApiError>>;

/// Check payments against earlier ones
///
/// Takes the body of a bulk submission, and pays nothing. Each result says whether the row's id is
/// in use, whether a submission would reject it, and whether it seems to repeat a payment with another id. A payment that is submitted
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
    let (requests, _reservations) = read_rows(&api.0, caller.clone(), body).await?;
    // It precedes the search, so the search finds every payment that it shows as recovered.
    let (_, listing) = fetch_listing(&api, ListQuery::default()).await?;
    let check_version = hex::encode(encode(&listing.check_version));
    let id_failures = fetch_id_failures(&api, &requests).await?;
    let payments = find_payments(&api, &requests).await?;
    let shared_api = api.0.clone();
    let (mut rows, probes, own_ids) = run_blocking(&api, move || {
        let rows = check_ids(&shared_api, requests, id_failures, &listing, &payments)?;
        let probes = Vec::from_iter(rows.iter().flat_map(|row| row.probes.iter().copied()));
        let own_ids =
            rows.iter().filter_map(|row| get_normalized_id(row.own_payment.as_ref()?)).collect();
        Ok::<_, ApiError>((rows, probes, own_ids))
    })
    .await??;
    add_limit_errors(&api, &caller, &mut rows).await?;
    let matches = find_matches(&api, probes, own_ids).await?;
    let shared_api = api.0.clone();
    let data = run_blocking(&api, move || add_duplicates(&shared_api, rows, &matches)).await?;
    api.read_budget.create_json_response(&PaymentCheckList { data, check_version })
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
    let (requests, _reservations) = read_rows(&api.0, caller, body).await?;
    let (_, listing) = fetch_listing(&api, ListQuery::default()).await?;
    for request in requests.iter().flatten() {
        listing.check_recovered(Some(request.payee))?;
    }
    let criteria = query.criterion.map_or(DuplicateCriterion::DEFAULT.to_vec(), |only| vec![only]);
    let selector = run_blocking(&api, move || {
        let probes = requests
            .iter()
            .flatten()
            .flat_map(|request| get_fields(request).list_probes(&criteria));
        PaymentSelector::from_fingerprints(probes.map(|probe| probe.fingerprint))
    });
    let (rows, next_cursor) = fetch_match_page(&api, selector.await?.into(), cursor).await?;
    create_page_response(&api, rows, next_cursor)
}

/// Returns the rows of `body`, and the memory for them and one page of matches.
async fn read_rows(
    api: &Arc<Api>,
    caller: Caller,
    body: Body,
) -> Result<(ParsedRows, [Reservation; 2]), ApiError> {
    let (body, body_reservation) = read_body(body, MAX_LARGE_BODY_BYTES, &api.read_budget).await?;
    caller.renew_authentication(api).await?;
    let row_count = split_rows(&body)?.len();
    let row_reservation = api.read_budget.reserve((row_count + PAGE_LIMIT) * ROW_BYTES)?;
    let (shared_api, account_count) = (api.clone(), count_known_accounts(api));
    let requests = run_blocking(api, move || parse_rows(&shared_api, &caller, &body)).await??;
    if requests.iter().any(is_payee_unknown) {
        confirm_account_count(api, account_count).await?;
    }
    Ok((requests, [body_reservation, row_reservation]))
}

/// Folding the texts of a request can take seconds, so each step that does it runs on a search thread.
async fn run_blocking<T: Send + 'static>(
    api: &Api,
    task: impl FnOnce() -> T + Send + 'static,
) -> Result<T, ApiError> {
    api.search_threads.acquire_permit().await?.run_blocking(task).await
}

/// Returns the version and the run id in the `check_version` of a bulk request. That of a check starts a run.
pub(super) fn parse_run_version(text: &str) -> Result<(CheckVersion, u64), RequestError> {
    let run_version = hex::decode(text).ok().and_then(|bytes| decode(&bytes).ok());
    run_version.map_or_else(|| Ok((parse_check_version(text)?, rand::random())), Ok)
}

/// Returns `None` if `payments` are many, or one lists documents, which a run checks one by one.
pub(super) fn compute_check_hashes(payments: &[PaymentRequest]) -> Option<CheckHashes> {
    let lists_documents =
        |it: &PaymentRequest| !list_invoices(&it.remittance, &it.options.metadata).is_empty();
    if payments.len() > MAX_HASHED_ROW_COUNT || payments.iter().any(lists_documents) {
        return None;
    }
    let (mut recorded, mut probed) = (Vec::new(), Vec::new());
    for fields in payments.iter().map(get_fields) {
        let fingerprints =
            fields.list_fingerprints(&BTreeMap::new(), json::PaymentStatus::Queued, true);
        recorded.extend(fingerprints.into_iter().map(Fingerprint::get_hash));
        let probes = fields.list_probes(DuplicateCriterion::DEFAULT);
        probed.extend(probes.into_iter().map(|probe| probe.fingerprint.get_hash()));
    }
    Some(CheckHashes { recorded, probed })
}

/// Returns `check_version`, or one that is outdated if a submission without a check has added a likely
/// duplicate of one of `payments` since. The leader decides what that means for a repeat.
pub(super) async fn review_check_version(
    api: &Api,
    check_version: CheckVersion,
    payments: &[PaymentRequest],
) -> Result<CheckVersion, ApiError> {
    if !is_version_9_active(api) {
        return Ok(check_version);
    }
    let outdated_version = (check_version.0, u64::MAX);
    let payees = payments.iter().map(|payment| payment.payee).collect();
    let request = QueueRequest::ListUnchecked { check_version, payees };
    let unchecked = match api.call(Request::Queue(request)).await {
        Ok(Response::UncheckedPayments(unchecked)) if unchecked.is_empty() => {
            return Ok(check_version);
        }
        Ok(Response::UncheckedPayments(unchecked)) => unchecked,
        Ok(_) => return Err(ApiError::unexpected_response()),
        Err(RequestError::CheckOutdated) => return Ok(outdated_version),
        Err(error) => return Err(error.into()),
    };
    let payments = payments.to_vec();
    let has_duplicate = run_blocking(api, move || has_duplicate(&payments, &unchecked)).await?;
    Ok(if has_duplicate { outdated_version } else { check_version })
}

/// Returns whether one of `payments` repeats one of the `earlier` ones that has none of their ids.
fn has_duplicate(payments: &[PaymentRequest], earlier: &[PaymentRequest]) -> bool {
    let ids = HashSet::<_>::from_iter(payments.iter().map(|it| normalize_text(&it.remittance.id)));
    let earlier = earlier.iter().filter(|it| !ids.contains(&normalize_text(&it.remittance.id)));
    let payees = HashSet::<_>::from_iter(earlier.clone().map(|payment| payment.payee));
    let recorded = FingerprintMap::from_iter(earlier.flat_map(|payment| {
        let (metadata, status) = (&payment.options.metadata, json::PaymentStatus::Queued);
        get_fields(payment).list_fingerprints(metadata, status, true)
    }));
    let is_recorded = |fields: PaymentFields| {
        let mut probes = fields.list_probes(DuplicateCriterion::DEFAULT).into_iter();
        probes.any(|probe| recorded.find_match(probe.fingerprint).is_some())
    };
    payments.iter().filter(|payment| payees.contains(&payment.payee)).any(|payment| {
        // A run checks each document of a pain.001 transaction like a payment of its own.
        let documents = list_invoices(&Remittance::default(), &payment.options.metadata);
        let fields = get_fields(payment);
        let [reference, memo, _, shipment, leg] = fields.texts;
        is_recorded(fields)
            || documents.iter().any(|invoice| {
                is_recorded(PaymentFields {
                    texts: [reference, memo, invoice, shipment, leg],
                    ..fields
                })
            })
    })
}

/// A malformed `text` is the version of no check, and so is outdated.
pub(super) fn parse_check_version(text: &str) -> Result<CheckVersion, RequestError> {
    let version = hex::decode(text).ok().and_then(|bytes| decode(&bytes).ok());
    version.ok_or(RequestError::CheckOutdated)
}

fn parse_rows(api: &Api, caller: &Caller, body: &[u8]) -> Result<ParsedRows, ApiError> {
    Ok((split_rows(body)?.iter())
        .map(|row| {
            let payment: NewPayment = parse_object(row.get().as_bytes())?;
            // A check needs no permission to pay, but reports that a withdrawal would be refused.
            if payment.payee == Genesis::LEDGER_NAME {
                caller.require_permission(Permission::Withdraw)?;
            }
            convert_request(api, payment)
        })
        .collect())
}

/// Returns, for each valid row whose id has no payment, how a submission would fail at once.
async fn fetch_id_failures(
    api: &Api,
    requests: &ParsedRows,
) -> Result<Vec<Option<Failure>>, ApiError> {
    let rows = requests.iter().flatten().map(|it| (it.remittance.id.clone(), it.payee, it.amount));
    let request = match is_version_9_active(api) {
        true => QueueRequest::FindRowFailures(rows.collect()),
        false => QueueRequest::FindIdFailures(rows.map(|(id, ..)| id).collect()),
    };
    match api.call(Request::Queue(request)).await? {
        Response::IdFailures(failures) => Ok(failures),
        _ => Err(ApiError::unexpected_response()),
    }
}

/// A row of a request, with all but its duplicate.
#[derive(Default)]
struct CheckedRow {
    check: PaymentCheck,
    request: Option<PaymentRequest>,
    /// The payment that an earlier submission of this very row created.
    own_payment: Option<Row<'static>>,
    /// Empty unless the row is new, or a rollback holds it.
    probes: Vec<Probe>,
}

fn check_ids(
    api: &Api,
    requests: ParsedRows,
    id_failures: Vec<Option<Failure>>,
    listing: &Listing,
    payments: &PaymentsById,
) -> Result<Vec<CheckedRow>, ApiError> {
    let (mut id_failures, mut earlier_rows) = (id_failures.into_iter(), HashMap::new());
    let rows = requests.into_iter().map(|request| {
        let mut row = CheckedRow::default();
        let request = match request {
            Ok(request) => request,
            Err(ApiError(problem)) => {
                row.check.error = Some(problem.into());
                return Ok(row);
            }
        };
        let (id, failure) = (normalize_text(&request.remittance.id), id_failures.next().flatten());
        let is_payable = if let Some(payment) = payments.get(&*id) {
            row.check.existing = Some(convert_row(&api.node, payment.clone()).into());
            let recovered_at_ms = payment.options.is_none().then_some(payment.time_ms);
            row.check.error = find_conflict(&request, &payment.clone().into(), recovered_at_ms);
            row.own_payment = row.check.error.is_none().then(|| payment.clone());
            row.own_payment.as_ref().is_some_and(is_held)
        } else {
            listing.check_recovered(None)?;
            listing.check_recovered(Some(request.payee))?;
            // A submission creates its payment from the first row with the id.
            let first_row = earlier_rows.entry(id.into_owned()).or_insert_with(|| request.clone());
            let payment = create_view(first_row.clone(), failure.unwrap_or(Failure::Cancelled));
            row.check.error = find_conflict(&request, &payment, None);
            if failure.is_some() {
                row.check.existing = Some(convert_row(&api.node, payment.into()).into());
            }
            failure.is_none()
        };
        if is_payable {
            row.probes = get_fields(&request).list_probes(DuplicateCriterion::DEFAULT);
        }
        Ok(CheckedRow { request: Some(request), ..row })
    });
    rows.collect()
}

/// Sets the error of each new row that the leader would not admit from `caller`.
async fn add_limit_errors(
    api: &Api,
    caller: &Caller,
    rows: &mut [CheckedRow],
) -> Result<(), ApiError> {
    let new_rows =
        rows.iter_mut().filter(|row| row.check.error.is_none() && row.check.existing.is_none());
    let (payments, checks): (Vec<_>, Vec<_>) =
        new_rows.filter_map(|row| Some((row.request.clone()?, &mut row.check))).unzip();
    let Response::LimitErrors(errors) =
        caller.execute(api, Operation::CheckLimits(payments)).await?
    else {
        return Err(ApiError::unexpected_response());
    };
    // A client would take such a row for one that is not paid.
    if errors.contains(&Some(PaymentError::UnverifiableRefund)) {
        return Err(PaymentError::UnverifiableRefund.into());
    }
    for (check, error) in checks.into_iter().zip(errors) {
        check.error = error.map(|error| ApiError::from(error).0.into());
    }
    Ok(())
}

/// Applies the duplicate rule, with the request as the file. `matches` has the payments outside it.
fn add_duplicates(api: &Api, rows: Vec<CheckedRow>, matches: &Matches) -> Vec<PaymentCheck> {
    let mut file_rows = Vec::from_iter(rows.iter().enumerate().filter_map(|(index, row)| {
        let may_be_paid = row.own_payment.as_ref().map_or(!row.probes.is_empty(), Row::may_be_paid);
        Some((index, get_fields(row.request.as_ref().filter(|_| may_be_paid)?)))
    }));
    file_rows.sort_by_key(|&(index, _)| {
        (rows[index].own_payment.is_none(), !rows[index].probes.is_empty())
    });
    let submitted = (rows.iter().enumerate()).filter_map(|(index, row)| {
        Some((index, InvoiceGroups::parse_row_count(row.own_payment.as_ref()?.get_metadata())))
    });
    let mut file_duplicates = InvoiceGroups::new(&file_rows).find_added_rows(submitted);
    file_duplicates.extend(find_file_duplicates(&file_rows));
    let now_ms = read_unix_time_ms();
    let get_id =
        |index: usize| rows[index].request.as_ref().map(|it| normalize_text(&it.remittance.id));
    let find_duplicate = |(index, row): (usize, &CheckedRow)| {
        let in_history = row.probes.iter().find_map(|probe| {
            let earlier = &**matches.find_match(probe.fingerprint)?;
            let age_ms = now_ms.saturating_sub(earlier.time_ms);
            probe
                .accepts_age(earlier.get_public_status(), age_ms)
                .then_some((probe.criterion, earlier))
        });
        let convert_payment = |row: &Row<'static>| Box::new(convert_row(&api.node, row.clone()));
        if let Some((criterion, earlier)) = in_history {
            return Some((criterion, Some(convert_payment(earlier)), None));
        }
        let &(criterion, other_index) =
            file_duplicates.get(&index).filter(|_| !row.probes.is_empty())?;
        match &rows[other_index].own_payment {
            Some(payment) => Some((criterion, Some(convert_payment(payment)), None)),
            // A submission pays rows with one id once.
            None if get_id(other_index) == get_id(index) => None,
            None => Some((criterion, None, Some(other_index))),
        }
    };
    let duplicates = Vec::from_iter(rows.iter().enumerate().map(find_duplicate));
    let checks = rows.into_iter().zip(duplicates).map(|(row, duplicate)| {
        let Some((criterion, duplicate_of, duplicate_of_row)) = duplicate else { return row.check };
        let duplicate_criterion = Some(criterion);
        PaymentCheck { duplicate_of, duplicate_of_row, duplicate_criterion, ..row.check }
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
    recovered_at_ms: Option<u64>,
) -> Option<Box<Problem>> {
    let field = request.find_different_field(payment, recovered_at_ms)?.to_owned();
    let id = request.remittance.id.clone();
    Some(ApiError::from(PaymentError::IdConflict { id, field }).0.into())
}

fn get_fields(request: &PaymentRequest) -> PaymentFields<'_> {
    let PaymentRequest { payee, amount, remittance, .. } = request;
    PaymentFields {
        payee: *payee,
        amount: *amount,
        id: &remittance.id,
        texts: remittance.list_texts(),
        refunded_sequence: remittance.get_refunded_sequence(),
    }
}

fn get_normalized_id(row: &Row<'_>) -> Option<String> {
    Some(normalize_text(&row.remittance.as_ref()?.id).into_owned())
}

fn is_held(row: &Row<'_>) -> bool {
    let PaymentStatus::Queued { waiting_on, .. } = row.status else { return false };
    matches!(waiting_on, WaitingOn::Hold(HoldReason::Recovery | HoldReason::Confirmation))
}

/// Returns the newest payment with the id of each of `requests`.
async fn find_payments(api: &Api, requests: &ParsedRows) -> Result<PaymentsById, ApiError> {
    let ids =
        Vec::from_iter(requests.iter().flatten().map(|request| request.remittance.id.clone()));
    let select_ids = move || {
        PaymentSelector::from_ids(ids.iter().map(|id| normalize_text(id).into_owned()).collect())
    };
    let selector = Arc::new(run_blocking(api, select_ids).await?);
    let (mut payments, mut next_cursor) = (HashMap::new(), Some(SearchCursor::new(Order::Newest)));
    while let Some(cursor) = next_cursor.filter(|_| !selector.is_empty()) {
        let rows;
        (rows, next_cursor) = fetch_match_page(api, selector.clone(), cursor).await?;
        for (id, row) in rows.into_iter().filter_map(|row| Some((get_normalized_id(&row)?, row))) {
            payments.entry(id).or_insert(row);
        }
    }
    Ok(payments)
}

/// Returns the newest match of each of `probes` among the payments without one of `excluded_ids`.
async fn find_matches(
    api: &Api,
    mut probes: Vec<Probe>,
    excluded_ids: HashSet<String>,
) -> Result<Matches, ApiError> {
    let create_selector = |probes: &[Probe]| {
        Arc::new(PaymentSelector::from_fingerprints(probes.iter().map(|probe| probe.fingerprint)))
    };
    let mut selector;
    (selector, probes) = run_blocking(api, move || (create_selector(&probes), probes)).await?;
    let (mut matches, mut next_cursor) =
        (Matches::default(), Some(SearchCursor::new(Order::Newest)));
    while let Some(cursor) = next_cursor.filter(|_| !selector.is_empty()) {
        let mut rows;
        (rows, next_cursor) = fetch_match_page(api, selector.clone(), cursor).await?;
        rows.retain(|row| get_normalized_id(row).is_some_and(|id| !excluded_ids.contains(&id)));
        if rows.is_empty() {
            continue;
        }
        let process_page = move || {
            for row in rows.into_iter().map(Arc::new) {
                for fingerprint in row.list_fingerprints() {
                    if selector.has_match(fingerprint) {
                        matches.insert(fingerprint, row.clone());
                    }
                }
            }
            // Only the newest match counts, and a fixed fee may have millions.
            probes.retain(|probe| matches.find_match(probe.fingerprint).is_none());
            (create_selector(&probes), probes, matches)
        };
        (selector, probes, matches) = run_blocking(api, process_page).await?;
    }
    Ok(matches)
}

async fn fetch_match_page(
    api: &Api,
    selector: Arc<PaymentSelector>,
    cursor: SearchCursor,
) -> Result<(Vec<Row<'static>>, Option<SearchCursor>), ApiError> {
    let filter = Filter {
        direction: Some(Direction::Outgoing),
        selector: Some(selector),
        ..Filter::default()
    };
    let page = fetch_page(api, Search::new(filter, cursor, PAGE_LIMIT)).await?;
    wait_for_failure_backup(api, &page.0).await?;
    Ok(page)
}

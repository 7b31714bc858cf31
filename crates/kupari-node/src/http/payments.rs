//! Submission, lookup and cancellation of the member's own payments.

use std::collections::BTreeMap;
use std::time::Instant;

use axum::Json;
use axum::body::Body;
use axum::http::header::LOCATION;
use axum::http::{HeaderMap, StatusCode, Uri};
use axum::response::{IntoResponse, Response as HttpResponse};
use kupari_client::api::{
    self as json, Acknowledgement, BulkRequest, BulkResponse, BulkResult, ErrorCode, NewPayment,
    Payment, PaymentStatus, Problem, REPLAYED_HEADER, Submission,
};
use kupari_protocol::api::{
    CheckScope, FundsPolicy, MAX_METADATA_BYTES, Operation, PaymentOptions, PaymentRequest,
    Permission, Priority, QueueRequest, Request, RequestError, Response,
};
use kupari_types::encoding::encode;
use kupari_types::text::{is_equivalent, normalize_text};
use kupari_types::{AccountId, Genesis, MAX_ID_BYTES, REMITTANCE_TEXTS, Remittance};
use serde::Deserialize;
use utoipa::IntoParams;

use super::account::{call_for_acknowledgement, confirm_account_count, count_known_accounts};
use super::atomic::{form_group, reject_request};
use super::authorization::Caller;
use super::checks::{
    compute_check_hashes, parse_check_version, parse_run_version, review_check_version,
};
use super::error::ApiError;
use super::extract::{
    MAX_LARGE_BODY_BYTES, MAX_SMALL_BODY_BYTES, NoParameters, Path, Query, WaitMs, read_body,
};
use super::idempotency_key::apply_idempotency_key;
use super::json::{parse_object, split_rows};
use super::receipts::is_version_9_active;
use super::views::convert_payment;
use super::{Api, ApiState};
use crate::clock::to_unix_ms;
use crate::handle::NodeHandle;

/// The estimated memory of a bulk row beyond its text, from parsing until its result is sent.
const ROW_BYTES: usize = 512;
/// Each allows a payment to some payee.
const SUBMIT_PERMISSIONS: [Permission; 2] = [Permission::Pay, Permission::Withdraw];
const WITHDRAWAL_CANCEL_PERMISSIONS: [Permission; 2] = [Permission::Withdraw, Permission::Approve];

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct SubmitParameters {
    /// How long to wait for a final status, from `0s` (the default) to `60s`.
    #[serde(default)]
    #[param(inline)]
    wait: WaitMs,
    /// If true, every row is saved in one batch, or none is. An invalid row then fails the whole request.
    #[serde(default)]
    atomic: bool,
    /// From a check of the payments, or from the response to the previous request that relied on that
    /// check. A request with a new `id` gets `check_outdated` if a change of leader has followed, or
    /// another submission that may have a duplicate of one of its rows.
    #[param(nullable = false)]
    check_version: Option<String>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct SingleSubmitParameters {
    /// How long to wait for a final status, from `0s` (the default) to `60s`.
    #[serde(default)]
    #[param(inline)]
    wait: WaitMs,
    /// From a check of the payment. A new `id` gets `check_outdated` if another submission with this
    /// parameter, a likely duplicate or a change of leader has followed that check.
    #[param(nullable = false)]
    check_version: Option<String>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct CancelParameters {
    /// The id again, with any outer slashes that a proxy removes from the path. It is required if two
    /// payments have ids that differ only in those.
    #[param(nullable = false)]
    exact_id: Option<String>,
}

/// Submit a payment
///
/// Responds once the payment is durable on the member's nodes. A repeat with the same `id` returns
/// the same payment, so after a timeout or a retryable error, send it again to any node. Requires
/// the `pay` permission, or `withdraw` for the payee `ledger`.
#[utoipa::path(
    post, path = "/v1/payments", tag = "payments",
    params(
        SingleSubmitParameters,
        ("Idempotency-Key" = Option<String>, Header, nullable = false,
            description = "The payment's `id`, if the body has none."),
    ),
    request_body = NewPayment,
    responses(
        (status = 201, description = "Saved or settled: final.", body = Payment,
            headers(("Idempotent-Replayed" = bool, description = "Whether `id` was known."))),
        (status = 202, description = "Accepted, and still queued or pending.", body = Payment),
        (status = 200, description = "Refused, cancelled or expired: never paid, unless it is a `possible_duplicate`.", body = Payment),
    ),
)]
pub(super) async fn submit_payment(
    api: ApiState,
    caller: Caller,
    Query(parameters): Query<SingleSubmitParameters>,
    headers: HeaderMap,
    body: Body,
) -> Result<HttpResponse, ApiError> {
    caller.require_any_permission(&SUBMIT_PERMISSIONS)?;
    let (body, _) = read_body(body, MAX_SMALL_BODY_BYTES, &api.write_budget).await?;
    let mut payment: NewPayment = parse_object(&body)?;
    authorize_payee(&caller, &payment.payee)?;
    let quoted_key = apply_idempotency_key(&api, &mut payment, &headers).await?;
    let account_count = count_known_accounts(&api);
    let payment = convert_request(&api, payment);
    if is_payee_unknown(&payment) {
        confirm_account_count(&api, account_count).await?;
    }
    let (payment, WaitMs(wait_ms)) = (payment?, parameters.wait);
    let request = match (quoted_key, parameters.check_version) {
        (Some(_), Some(_)) => {
            let detail = "check_version needs the id in the body or in a bare Idempotency-Key";
            return Err(ApiError::new(ErrorCode::InvalidParameter, "check_version", detail));
        }
        (None, Some(text)) => {
            let payments = std::slice::from_ref(&payment);
            let check_version =
                review_check_version(&api, parse_check_version(&text)?, payments).await?;
            QueueRequest::SubmitChecked { payment: payment.into(), check_version, wait_ms }
        }
        (Some(quoted_key), None) => {
            QueueRequest::SubmitWithQuotedKey { payment: payment.into(), quoted_key, wait_ms }
        }
        (None, None) => QueueRequest::Submit { payments: vec![payment], wait_ms },
    };
    let result = call_for_submissions(&api, &caller, request).await?.next();
    let Submission { payment, replayed } = result.ok_or_else(ApiError::unexpected_response)??;
    let status = match payment.status {
        status if status.is_saved() => StatusCode::CREATED,
        status if status.is_failed() => StatusCode::OK,
        _ => StatusCode::ACCEPTED,
    };
    let location = format!("/v1/payments/{}", json::encode_path_segment(&payment.id));
    let replayed = [(REPLAYED_HEADER, if replayed { "true" } else { "false" })];
    Ok((status, [(LOCATION, location)], replayed, Json(payment)).into_response())
}

/// Submit many payments
///
/// Each row is handled like a single submission, in order, and has its own result, unless `atomic` is set. The body may
/// also be the bare array. Requires the `pay` permission.
#[utoipa::path(
    post, path = "/v1/payments/bulk", tag = "payments", params(SubmitParameters),
    request_body = BulkRequest,
    responses((status = 200, description = "One result for each row.", body = BulkResponse)),
)]
pub(super) async fn submit_bulk(
    api: ApiState,
    caller: Caller,
    Query(parameters): Query<SubmitParameters>,
    body: Body,
) -> Result<HttpResponse, ApiError> {
    caller.require_any_permission(&SUBMIT_PERMISSIONS)?;
    let (body, body_reservation) = read_body(body, MAX_LARGE_BODY_BYTES, &api.write_budget).await?;
    let rows = split_rows(&body)?;
    caller.charge_rows(&api, rows.len())?;
    let reservation = api.write_budget.reserve(rows.len() * ROW_BYTES + body.len())?;
    let mut requests = Vec::with_capacity(rows.len());
    let account_count = count_known_accounts(&api);
    let parse_row = |row: &serde_json::value::RawValue| {
        let payment: NewPayment = parse_object(row.get().as_bytes())?;
        authorize_payee(&caller, &payment.payee)?;
        convert_request(&api, payment).map(|request| requests.push(request))
    };
    let mut parse_results: Vec<_> = rows.into_iter().map(parse_row).collect();
    drop((body, body_reservation));
    if parse_results.iter().any(is_payee_unknown) {
        confirm_account_count(&api, account_count).await?;
    }
    if parameters.atomic {
        if let Some(index) = parse_results.iter().position(Result::is_err) {
            parse_results.swap_remove(index).map_err(|error| reject_request(index, error))?;
        }
        form_group(&mut requests, api.node.membership().config.ledger_payee())?;
    }

    let (payments, WaitMs(wait_ms)) = (requests, parameters.wait);
    let check = parameters.check_version.as_deref().map(parse_run_version).transpose()?;
    let request = match check {
        None => QueueRequest::Submit { payments, wait_ms },
        Some((check_version, run_id)) if is_version_9_active(&api) => {
            let check_version = review_check_version(&api, check_version, &payments).await?;
            let scope = CheckScope { run_id, hashes: compute_check_hashes(&payments) };
            QueueRequest::SubmitCheckedBulk { payments, check_version, scope, wait_ms }
        }
        Some(_) => {
            let reason = "format version 9, which check_version needs in a bulk request";
            return Err(RequestError::NotReady(reason.to_owned()).into());
        }
    };
    let mut submissions = call_for_submissions(&api, &caller, request).await?;
    let results = parse_results.into_iter().map(|parse_result| {
        match parse_result
            .and_then(|()| submissions.next().ok_or_else(ApiError::unexpected_response)?)
        {
            Ok(submission) => BulkResult::Accepted(submission),
            Err(ApiError(error)) => BulkResult::Rejected { error },
        }
    });
    let (data, check_version) = (results.collect(), check.map(|it| hex::encode(encode(&it))));
    Ok(reservation.into_json_response(&BulkResponse { data, check_version }))
}

pub(super) fn is_payee_unknown<T>(result: &Result<T, ApiError>) -> bool {
    matches!(result, Err(ApiError(problem)) if problem.code == ErrorCode::UnknownPayee)
}

/// Replaces each text that exceeds its limit by its NFC form. Both forms are the same request, so a
/// repeat that was decomposed on its way must not be rejected.
fn compose_long_texts(payment: &mut NewPayment) {
    let NewPayment { id, reference, memo, invoice, shipment, leg, metadata, .. } = payment;
    // Composition joins at most four characters, so a longer text is not worth normalizing.
    let compose_text = |text: &mut String, length: usize, limit: usize| {
        if (limit + 1..=4 * limit).contains(&length) {
            *text = normalize_text(text).into_owned();
        }
    };
    let id_length = id.len();
    compose_text(id, id_length, MAX_ID_BYTES);
    for (text, (_, limit)) in
        [reference, memo, invoice, shipment, leg].into_iter().zip(REMITTANCE_TEXTS)
    {
        let char_count = text.chars().count();
        compose_text(text, char_count, limit);
    }
    let metadata_bytes = metadata.iter().map(|(key, value)| key.len() + value.len()).sum();
    if (MAX_METADATA_BYTES + 1..=4 * MAX_METADATA_BYTES).contains(&metadata_bytes) {
        let composed = metadata
            .iter()
            .map(|(key, value)| [key, value].map(|it| normalize_text(it).into_owned()).into());
        let composed: BTreeMap<_, _> = composed.collect();
        if composed.len() == metadata.len() {
            *metadata = composed;
        }
    }
}

pub(super) fn convert_request(
    api: &Api,
    mut payment: NewPayment,
) -> Result<PaymentRequest, ApiError> {
    compose_long_texts(&mut payment);
    if payment.id.is_empty() {
        return Err(ApiError::new(ErrorCode::MissingField, "id", "id is required"));
    } else if matches!(payment.id.as_str(), "." | "..") {
        let detail = "id must not be \".\" or \"..\", which URL parsers remove from a path";
        return Err(ApiError::new(ErrorCode::InvalidField, "id", detail));
    }
    let membership = api.node.membership();
    let expected = membership.config.currency();
    if let Some(currency) = payment.currency.filter(|&currency| currency != expected) {
        let detail = format!("currency is {currency}, but the network's currency is {expected}");
        return Err(ApiError::new(ErrorCode::InvalidField, "currency", detail));
    }
    let payee = find_payee(&api.node, &payment.payee)?;
    let options = PaymentOptions {
        on_insufficient_funds: match payment.on_insufficient_funds {
            json::FundsPolicy::Queue => FundsPolicy::Queue,
            json::FundsPolicy::Refuse => FundsPolicy::Refuse,
        },
        priority: match payment.priority {
            json::Priority::High => Priority::High,
            json::Priority::Normal => Priority::Normal,
            json::Priority::Low => Priority::Low,
        },
        process_after_ms: payment.process_after.map(to_unix_ms),
        expires_at_ms: payment.expires_at.map(to_unix_ms),
        metadata: payment.metadata,
    };
    let texts = [payment.reference, payment.memo, payment.invoice, payment.shipment, payment.leg];
    let mut request = PaymentRequest {
        remittance: Remittance::from_texts(payment.id, texts),
        payee,
        amount: payment.amount_minor,
        options: options.into(),
    };
    if let Some(original) = payment.refund_of {
        if original.payer != payment.payee {
            let detail =
                format!("refund_of.payer is {:?}, but a refund goes to that payer", original.payer);
            return Err(ApiError::new(ErrorCode::InvalidField, "refund_of", detail));
        }
        request.remittance.set_refunded_sequence(original.sequence);
    }
    if payment.allow_closed_payee {
        request.options.controls_mut().allows_closed_payee = true;
    }
    if payment.hold {
        request.options.controls_mut().is_hold = true;
    }
    request.validate(&membership, api.node.member())?;
    Ok(request)
}

/// Returns one result for each payment of `request`, in order.
async fn call_for_submissions(
    api: &Api,
    caller: &Caller,
    request: QueueRequest,
) -> Result<impl Iterator<Item = Result<Submission, ApiError>>, ApiError> {
    let start = Instant::now();
    let Response::Submitted(results) = caller.execute(api, Operation::Queue(request)).await? else {
        return Err(ApiError::unexpected_response());
    };
    api.metrics.record_submission(results.iter().flatten().count(), start.elapsed());
    Ok(results.into_iter().map(|result| {
        let submission = result?;
        let payment = convert_payment(&api.node, submission.payment);
        Ok(Submission { payment, replayed: submission.is_replay })
    }))
}

/// Get one of the member's own payments
#[utoipa::path(
    get, path = "/v1/payments/{id}", tag = "payments",
    params(("id" = String, Path, description = "The payment's id.", example = "invoice-1001")),
    responses((status = 200, description = "The payment.", body = Payment)),
)]
pub(super) async fn get_payment(
    api: ApiState,
    _: Caller,
    _: Query<NoParameters>,
    Path(id): Path<String>,
) -> Result<Json<Payment>, ApiError> {
    fetch_payment(&api, id).await.map(Json)
}

/// Get the payment whose id is `bulk`
///
/// The same as `/v1/payments/{id}`, whose path the bulk route shadows for this one id.
#[utoipa::path(
    get, path = "/v1/payments/bulk", tag = "payments",
    responses((status = 200, description = "The payment.", body = Payment)),
)]
pub(super) async fn get_payment_named_bulk(
    api: ApiState,
    caller: Caller,
    query: Query<NoParameters>,
) -> Result<Json<Payment>, ApiError> {
    get_payment(api, caller, query, Path("bulk".to_owned())).await
}

/// Cancel a queued payment
///
/// Fails with `not_cancellable` if the payment has any status but `queued` or `cancelled`.
/// After `not_found`, a payment with this id is cancelled as it arrives, so it is never paid either,
/// unless it is beyond the token's permissions or limits.
/// `id_conflict` replaces `not_found` if the id of a payment that may be paid differs only in outer
/// slashes or quotes, or has a space for each unescaped `+`. That payment is not cancelled.
/// A payment that stays `queued` gets the retryable `not_ready`. Requires the `pay` permission, or
/// `withdraw` for the payee `ledger`.
#[utoipa::path(
    post, path = "/v1/payments/{id}/cancel", tag = "payments",
    params(("id" = String, Path, description = "The payment's id.", example = "invoice-1001"), CancelParameters),
    responses((status = 200, description = "The cancelled payment.", body = Payment)),
)]
pub(super) async fn cancel_payment(
    api: ApiState,
    caller: Caller,
    Query(CancelParameters { exact_id }): Query<CancelParameters>,
    Path(id): Path<String>,
    uri: Uri,
) -> Result<Json<Payment>, ApiError> {
    caller.require_any_permission(&[Permission::Pay, Permission::Approve, Permission::Withdraw])?;
    if exact_id.as_ref().is_some_and(|it| it.trim_matches('/') != id.trim_matches('/')) {
        let detail = "nothing was cancelled, because exact_id and the path name different ids";
        return Err(ApiError::new(ErrorCode::IdConflict, "exact_id", detail));
    }
    let (is_exact, id) = (exact_id.is_some(), exact_id.unwrap_or(id));
    let mut result = request_cancellation(&api, &caller, id.clone(), is_exact).await;
    if is_not_found(&result)
        && let Some(form_id) = decode_form_id(&uri)
    {
        result = cancel_unused_alias(&api, &caller, form_id).await;
    }
    let payment = result?;
    if !is_equivalent(&payment.id, &id) {
        let detail = format!(
            "no payment has the id {id:?}; the payment {:?}, whose id differs only in outer slashes \
             or quotes or has spaces for plus signs, was not cancelled",
            payment.id
        );
        let ApiError(problem) = ApiError::new(ErrorCode::IdConflict, "id", detail);
        return Err(ApiError(Problem { payment_id: Some(payment.id.into()), ..problem }));
    }
    caller.require_any_permission(match payment.payee == Genesis::LEDGER_NAME {
        true => &WITHDRAWAL_CANCEL_PERMISSIONS,
        false => &[Permission::Pay, Permission::Approve],
    })?;
    match payment.status {
        PaymentStatus::Cancelled => Ok(Json(payment)),
        // A permanent error would tell the client that the payment has left the queue.
        PaymentStatus::Queued => {
            let reason = "its recovery to show whether it has paid this id";
            Err(RequestError::NotReady(reason.to_owned()).into())
        }
        status => {
            // `refused` without a reason would mean that the id was never paid.
            let reason = match payment.refusal_reason {
                Some(json::RefusalReason::PossibleDuplicate) => {
                    " as a possible_duplicate, so its id may have been paid"
                }
                _ => "",
            };
            let detail =
                format!("the payment is {status}{reason}; only a queued one can be cancelled");
            Err(ApiError::new(ErrorCode::NotCancellable, "id", detail))
        }
    }
}

/// Returns the id that `uri` cancels if its client encodes like a form, with `+` for a space.
fn decode_form_id(uri: &Uri) -> Option<String> {
    let segment = uri.path().rsplit('/').nth(1).filter(|segment| segment.contains('+'))?;
    // These are delimiters in a form, but not in a path.
    let segment = segment.replace('&', "%26").replace('=', "%3D");
    form_urlencoded::parse(segment.as_bytes()).next().map(|(id, _)| id.into())
}

/// Returns the payment `id` if it may be paid. Otherwise cancels `id`, and fails with `not_found`.
async fn cancel_unused_alias(api: &Api, caller: &Caller, id: String) -> Result<Payment, ApiError> {
    let mut result = fetch_payment(api, id.clone()).await;
    if is_not_found(&result) {
        result = request_cancellation(api, caller, id, false).await;
    }
    let payment = result?;
    let may_be_paid = !payment.status.is_failed()
        || payment.refusal_reason == Some(json::RefusalReason::PossibleDuplicate);
    if may_be_paid { Ok(payment) } else { Err(create_not_found_error()) }
}

async fn request_cancellation(
    api: &Api,
    caller: &Caller,
    id: String,
    is_exact: bool,
) -> Result<Payment, ApiError> {
    // The leader applies the permission, because the id may become a withdrawal's at any moment.
    let may_cancel_withdrawal =
        caller.require_any_permission(&WITHDRAWAL_CANCEL_PERMISSIONS).is_ok();
    let request = match is_exact && is_version_9_active(api) {
        true => QueueRequest::CancelExact { id, may_cancel_withdrawal },
        false => QueueRequest::Cancel { id, may_cancel_withdrawal },
    };
    expect_payment(api, caller.execute(api, Operation::Queue(request)).await)
}

fn create_not_found_error() -> ApiError {
    ApiError::new(ErrorCode::NotFound, "id", "this member has no payment with this id")
}

fn is_not_found(result: &Result<Payment, ApiError>) -> bool {
    result.as_ref().is_err_and(|ApiError(problem)| problem.code == ErrorCode::NotFound)
}

/// Confirm a held payment
///
/// States that the payment was neither cancelled nor paid before a rollback, and so releases it if it
/// has `waiting_on: confirmation`. Returns the payment in any status. A refund is checked against its
/// original again. Requires the `pay` permission, or `withdraw` for the payee `ledger`.
#[utoipa::path(
    post, path = "/v1/payments/{id}/confirm", tag = "payments",
    params(("id" = String, Path, description = "The payment's id.", example = "invoice-1001")),
    responses((status = 200, description = "The payment.", body = Payment)),
)]
pub(super) async fn confirm_payment(
    api: ApiState,
    caller: Caller,
    _: Query<NoParameters>,
    Path(id): Path<String>,
) -> Result<Json<Payment>, ApiError> {
    let id = fetch_changeable_payment(&api, &caller, id).await?.id;
    let result = caller.execute(&api, Operation::Queue(QueueRequest::Confirm { id })).await;
    expect_payment(&api, result).map(Json)
}

pub(super) async fn fetch_payment(api: &Api, id: String) -> Result<Payment, ApiError> {
    expect_payment(api, api.call(Request::Queue(QueueRequest::GetPayment { id })).await)
}

/// Returns the payment `id` if `caller` has the permission to submit it.
pub(super) async fn fetch_changeable_payment(
    api: &Api,
    caller: &Caller,
    id: String,
) -> Result<Payment, ApiError> {
    caller.require_any_permission(&SUBMIT_PERMISSIONS)?;
    let payment = fetch_payment(api, id).await?;
    authorize_payee(caller, &payment.payee).map(|()| payment)
}

fn expect_payment(api: &Api, result: Result<Response, RequestError>) -> Result<Payment, ApiError> {
    match result {
        Ok(Response::Payment(view)) => Ok(convert_payment(&api.node, view)),
        Ok(_) => Err(ApiError::unexpected_response()),
        Err(RequestError::NotFound) => Err(create_not_found_error()),
        Err(error) => Err(error.into()),
    }
}

/// Reconcile the unrecovered payments to a payee
///
/// While `member_status.unrecovered` lists a payee, every payment needs a confirmation. Call this once
/// no client will repeat an id from that range, which could then be paid again. Requires the `admin` permission.
#[utoipa::path(
    post, path = "/v1/unrecovered/{payee}/reconcile", tag = "payments",
    params(("payee" = String, Path, description = "A member's name, or `ledger` for withdrawals. The member's own name clears `failed_ids_lost`.")),
    responses((status = 202, description = "The range holds no other payee's payments.", body = Acknowledgement)),
)]
pub(super) async fn reconcile_payee(
    api: ApiState,
    caller: Caller,
    _: Query<NoParameters>,
    Path(name): Path<String>,
) -> Result<impl IntoResponse, ApiError> {
    caller.require_permission(Permission::Admin)?;
    let payee = find_payee(&api.node, &name)?;
    call_for_acknowledgement(&api, &caller, Operation::Queue(QueueRequest::Reconcile { payee }))
        .await
}

fn authorize_payee(caller: &Caller, name: &str) -> Result<(), ApiError> {
    caller.require_permission(if name == Genesis::LEDGER_NAME {
        Permission::Withdraw
    } else {
        Permission::Pay
    })
}

pub(super) fn find_payee(node: &NodeHandle, name: &str) -> Result<AccountId, ApiError> {
    super::views::find_account(node, name)?.ok_or_else(|| {
        let detail =
            format!("payee {name:?} is not a member or a light account; /v1/accounts lists them");
        ApiError::new(ErrorCode::UnknownPayee, "payee", detail)
    })
}

//! Approval of payments, and release of holds.
//!
//! Both apply to a whole atomic request, so the caller must name all of it: by its sum, or by all ids.

use std::collections::HashMap;

use axum::Json;
use axum::body::Body;
use axum::response::IntoResponse;
use kupari_client::api::{
    Acknowledgement, ActionQuery, ApprovalRequest, ErrorCode, Order, Payment, PaymentStatus,
    Problem,
};
use kupari_protocol::api::{
    MAX_LIST_LIMIT, MAX_SUBMIT_PAYMENTS, Operation, PaymentError, Permission, RequestError,
    Response,
};
use kupari_types::text::normalize_text;

use super::account::expect_acknowledgement;
use super::authorization::Caller;
use super::error::ApiError;
use super::extract::{
    MAX_LARGE_BODY_BYTES, MAX_SMALL_BODY_BYTES, NoParameters, Path, Query, read_body,
};
use super::json::parse_object;
use super::payments::{fetch_changeable_payment, fetch_payment};
use super::receipts::is_version_9_active;
use super::search::{ROW_BYTES, fetch_page};
use super::{Api, ApiState};
use crate::reports::{Filter, Search, SearchCursor};

/// Approve a payment
///
/// Lets a payment with `waiting_on: approval` proceed, and returns it in any status. One of an atomic
/// request proceeds with all others, and gets `atomic_mismatch` without their sum in `atomic_total_minor`.
/// Requires the `approve` permission, and another token than the one that submitted it.
#[utoipa::path(
    post, path = "/v1/payments/{id}/approve", tag = "payments",
    params(("id" = String, Path, description = "The payment's id.", example = "invoice-1001"), ActionQuery),
    responses((status = 200, description = "The payment.", body = Payment)),
)]
pub(super) async fn approve_payment(
    api: ApiState,
    caller: Caller,
    Query(query): Query<ActionQuery>,
    Path(id): Path<String>,
    body: Body,
) -> Result<Json<Payment>, ApiError> {
    reject_body_fields(&api, body).await?;
    caller.require_permission(Permission::Approve)?;
    let payment = fetch_payment(&api, id.clone()).await?;
    check_total(&payment, query)?;
    let ids = match payment.private.atomic_id {
        atomic_id @ Some(_) => {
            let rows = list_atomic_rows(&api, Filter { atomic_id, ..Filter::default() }).await?;
            rows.into_iter().map(|(id, _)| id).collect()
        }
        None => vec![id.clone()],
    };
    execute_approval(&api, &caller, ids).await?;
    fetch_payment(&api, id).await.map(Json)
}

/// Fails if `body` has a field. Its sender may mean that as a limit, such as a partial amount.
async fn reject_body_fields(api: &Api, body: Body) -> Result<(), ApiError> {
    let (body, _) = read_body(body, MAX_SMALL_BODY_BYTES, &api.write_budget).await?;
    if !matches!(body.trim_ascii(), b"" | b"null") {
        parse_object::<NoParameters>(&body)?;
    }
    Ok(())
}

/// Fails unless `query` names all that an action on `payment` covers. That never changes.
fn check_total(payment: &Payment, query: ActionQuery) -> Result<(), ApiError> {
    let count = payment.private.atomic_count.unwrap_or(1);
    let total = payment.private.atomic_total_minor.unwrap_or(payment.amount_minor);
    let requirement = match query.atomic_total_minor {
        // A recovered payment has no atomic fields, and an action on a finished one changes nothing.
        Some(_) if payment.status.is_final() && payment.private.atomic_count.is_none() => {
            return Ok(());
        }
        None if count > 1 && !payment.status.is_final() => "is required".to_owned(),
        Some(expected) if expected != total => format!("is {expected}"),
        _ => return Ok(()),
    };
    let detail = format!(
        "atomic_total_minor {requirement}, and this call would cover {count} payments with the sum \
         {total}; nothing was changed"
    );
    Err(ApiError::new(ErrorCode::AtomicMismatch, "atomic_total_minor", detail))
}

/// Returns the id and the group's nonce of each queued payment that `filter` selects and that has a group.
async fn list_atomic_rows(api: &Api, filter: Filter) -> Result<Vec<(String, u64)>, ApiError> {
    let (filter, limit) =
        (Filter { status: Some(PaymentStatus::Queued), ..filter }, MAX_LIST_LIMIT as usize);
    let _reservation = api.read_budget.reserve(limit * ROW_BYTES)?;
    let (mut rows, mut next_cursor) = (Vec::new(), Some(SearchCursor::new(Order::Oldest)));
    while let Some(cursor) = next_cursor {
        let page;
        (page, next_cursor) = fetch_page(api, Search::new(filter.clone(), cursor, limit)).await?;
        rows.extend(page.into_iter().filter_map(|row| {
            let nonce = row.options?.get_group()?.nonce;
            Some((row.remittance?.into_owned().id, nonce))
        }));
    }
    Ok(rows)
}

/// Fails if `ids` has only a part of a queued atomic request. From format version 9, the leader checks that.
async fn check_complete_requests(api: &Api, ids: &[String]) -> Result<(), ApiError> {
    let rows = list_atomic_rows(api, Filter::default()).await?;
    let indexes_by_id =
        HashMap::<_, _>::from_iter(ids.iter().map(|id| normalize_text(id)).zip(0..));
    let find_index = |id: &str| indexes_by_id.get(&*normalize_text(id)).copied();
    let indexes_by_nonce = HashMap::<_, _>::from_iter(
        rows.iter().filter_map(|(id, nonce)| Some((*nonce, find_index(id)?))),
    );
    let mut omitted = rows.iter().filter(|(id, _)| find_index(id).is_none());
    match omitted.find_map(|(id, nonce)| Some((*indexes_by_nonce.get(nonce)?, id))) {
        Some((index, id)) => Err(reject_partial_request(index, id)),
        None => Ok(()),
    }
}

fn reject_partial_request(index: u32, omitted_id: &str) -> ApiError {
    let detail = format!(
        "nothing was approved, because ids[{index}] is part of an atomic request, whose payment \
         {omitted_id:?} is not in ids"
    );
    let ApiError(problem) = ApiError::new(ErrorCode::AtomicMismatch, "ids", detail);
    ApiError(Problem { payment_id: Some(omitted_id.into()), ..problem })
}

async fn execute_approval(
    api: &Api,
    caller: &Caller,
    ids: Vec<String>,
) -> Result<Response, ApiError> {
    match caller.execute_unless_abandoned(api, Operation::Approve { ids }).await {
        Err(RequestError::AtomicRow(index, PaymentError::IdConflict { id, .. })) => {
            Err(reject_partial_request(index, &id))
        }
        result => Ok(result?),
    }
}

/// Approve many payments
///
/// Approves all of these payments that wait on `approval`, or none after an error. With only a part
/// of an atomic request, the call gets `atomic_mismatch`. Requires the
/// `approve` permission, and another token than those that submitted them.
#[utoipa::path(
    post, path = "/v1/approvals", tag = "payments", request_body = ApprovalRequest,
    responses((status = 202, description = "None of them waits on `approval`.", body = Acknowledgement)),
)]
pub(super) async fn approve_payments(
    api: ApiState,
    caller: Caller,
    _: Query<NoParameters>,
    body: Body,
) -> Result<impl IntoResponse, ApiError> {
    caller.require_permission(Permission::Approve)?;
    let (body, _reservation) = read_body(body, MAX_LARGE_BODY_BYTES, &api.write_budget).await?;
    let ApprovalRequest { ids } = parse_object(&body)?;
    if ids.len() > MAX_SUBMIT_PAYMENTS {
        let detail =
            format!("ids has {} elements, and the limit is {MAX_SUBMIT_PAYMENTS}", ids.len());
        return Err(ApiError::new(ErrorCode::RequestTooLarge, "ids", detail));
    }
    caller.charge_rows(&api, ids.len())?;
    if !is_version_9_active(&api) {
        check_complete_requests(&api, &ids).await?;
    }
    expect_acknowledgement(execute_approval(&api, &caller, ids).await?)
}

/// Release a hold
///
/// Pays a payment with `hold` from its reserved funds, and returns it in any status. One of an atomic
/// request is paid with all others, and gets `atomic_mismatch` without their sum in `atomic_total_minor`.
/// Requires the `pay` permission, or `withdraw` for the payee `ledger`.
#[utoipa::path(
    post, path = "/v1/payments/{id}/release", tag = "payments",
    params(("id" = String, Path, description = "The payment's id.", example = "invoice-1001"), ActionQuery),
    responses((status = 200, description = "The payment.", body = Payment)),
)]
pub(super) async fn release_payment(
    api: ApiState,
    caller: Caller,
    Query(query): Query<ActionQuery>,
    Path(id): Path<String>,
    body: Body,
) -> Result<Json<Payment>, ApiError> {
    reject_body_fields(&api, body).await?;
    let payment = fetch_changeable_payment(&api, &caller, id).await?;
    check_total(&payment, query)?;
    caller.execute(&api, Operation::Release { id: payment.id.clone() }).await?;
    fetch_payment(&api, payment.id).await.map(Json)
}

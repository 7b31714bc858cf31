//! Approval of payments, and release of holds.

use axum::Json;
use axum::body::Body;
use axum::response::IntoResponse;
use kupari_client::api::{Acknowledgement, ApprovalRequest, ErrorCode, Payment};
use kupari_protocol::api::{MAX_SUBMIT_PAYMENTS, Operation, Permission};

use super::ApiState;
use super::account::call_for_acknowledgement;
use super::authorization::Caller;
use super::error::ApiError;
use super::extract::{MAX_LARGE_BODY_BYTES, NoParameters, Path, Query, read_body};
use super::json::parse_object;
use super::payments::{fetch_changeable_payment, fetch_payment};

/// Approve a payment
///
/// Lets a payment with `waiting_on: approval` proceed, with the others of its atomic request. Returns
/// it in any status. Requires the `approve` permission, and another token than the one that submitted it.
#[utoipa::path(
    post, path = "/v1/payments/{id}/approve", tag = "payments",
    params(("id" = String, Path, description = "The payment's id.", example = "invoice-1001")),
    responses((status = 200, description = "The payment.", body = Payment)),
)]
pub(super) async fn approve_payment(
    api: ApiState,
    caller: Caller,
    _: Query<NoParameters>,
    Path(id): Path<String>,
) -> Result<Json<Payment>, ApiError> {
    caller.require_permission(Permission::Approve)?;
    caller.execute(&api, Operation::Approve { ids: vec![id.clone()] }).await?;
    fetch_payment(&api, id).await.map(Json)
}

/// Approve many payments
///
/// Approves all of these payments that wait on `approval`, or none after an error. Requires the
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
    call_for_acknowledgement(&api, &caller, Operation::Approve { ids }).await
}

/// Release a hold
///
/// Pays a payment with `hold` from its reserved funds, with the others of its atomic request. Returns it
/// in any status. Requires the `pay` permission, or `withdraw` for the payee `ledger`.
#[utoipa::path(
    post, path = "/v1/payments/{id}/release", tag = "payments",
    params(("id" = String, Path, description = "The payment's id.", example = "invoice-1001")),
    responses((status = 200, description = "The payment.", body = Payment)),
)]
pub(super) async fn release_payment(
    api: ApiState,
    caller: Caller,
    _: Query<NoParameters>,
    Path(id): Path<String>,
) -> Result<Json<Payment>, ApiError> {
    let id = fetch_changeable_payment(&api, &caller, id).await?.id;
    caller.execute(&api, Operation::Release { id: id.clone() }).await?;
    fetch_payment(&api, id).await.map(Json)
}

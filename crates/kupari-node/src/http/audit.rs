//! The audit log: which token did what, and when.
//!
//! A payment records its own actions, so submitting one adds no entry to the history. The log joins a
//! search of the outgoing payments with the history entries of all other changes.

use axum::response::Response as HttpResponse;
use borsh::{BorshDeserialize, BorshSerialize};
use kupari_client::api::{AuditEntry, AuditPage, AuditQuery, Direction, ErrorCode, Order};
use kupari_protocol::api::{self as core, ActionKind, AuditAction, ListQuery, TokenName};
use kupari_protocol::history::HistoryBody;
use kupari_types::encoding::{decode, encode};

use super::authorization::Caller;
use super::error::ApiError;
use super::extract::{Query, check_limit};
use super::reports::fetch_listing;
use super::search::{ROW_BYTES, fetch_page};
use super::tokens::convert_policy;
use super::views::get_name;
use super::{Api, ApiState};
use crate::clock::to_timestamp;
use crate::handle::NodeHandle;
use crate::reports::{Filter, Row, Search, SearchCursor, Topic, TopicEntry};

const MAX_LIMIT: u32 = 1_000;

/// Where each of the two sources continues, unless it has ended.
#[derive(BorshSerialize, BorshDeserialize)]
struct AuditCursor {
    payments: Option<SearchCursor>,
    /// The offset in the history below which the other changes remain.
    end_offset: Option<u64>,
}

/// Read the audit log
///
/// Lists what each token has done. Follow `next_cursor` until it is null, and sort the result by
/// `timestamp`. The entries of a payment that finishes during that time may be listed twice.
#[utoipa::path(
    get, path = "/v1/audit", tag = "access", params(AuditQuery),
    responses((status = 200, description = "One page of entries.", body = AuditPage)),
)]
pub(super) async fn list_audit_entries(
    api: ApiState,
    _: Caller,
    Query(query): Query<AuditQuery>,
) -> Result<HttpResponse, ApiError> {
    let limit = check_limit(query.limit, MAX_LIMIT)? as usize;
    let mut cursor = parse_cursor(query.cursor.as_deref())?;
    let _reservation = api.read_budget.reserve(2 * limit * ROW_BYTES)?;
    let mut data = Vec::new();
    if let Some(start) = cursor.payments {
        let filter = Filter { direction: Some(Direction::Outgoing), ..Filter::default() };
        let rows;
        (rows, cursor.payments) = fetch_page(&api, Search::new(filter, start, limit)).await?;
        data.extend(rows.iter().flat_map(|row| list_payment_entries(&api.node, row)));
    }
    if let Some(end_offset) = cursor.end_offset {
        let entries = fetch_changes(&api, end_offset, limit).await?;
        cursor.end_offset = entries.get(limit - 1).map(|last| last.start.offset);
        data.extend(entries.into_iter().filter_map(|TopicEntry { entry, .. }| match entry.body {
            HistoryBody::Audit(change) => Some(convert_change(&api.node, entry.time_ms, *change)),
            _ => None,
        }));
    }
    data.sort_by_key(|entry| std::cmp::Reverse(entry.timestamp));
    let has_more = cursor.payments.is_some() || cursor.end_offset.is_some();
    let next_cursor = has_more.then(|| hex::encode(encode(&cursor)));
    api.read_budget.create_json_response(&AuditPage { data, next_cursor })
}

fn parse_cursor(text: Option<&str>) -> Result<AuditCursor, ApiError> {
    let Some(text) = text else {
        return Ok(AuditCursor {
            payments: Some(SearchCursor::new(Order::Newest)),
            end_offset: Some(u64::MAX),
        });
    };
    hex::decode(text).ok().and_then(|bytes| decode(&bytes).ok()).ok_or_else(|| {
        ApiError::new(
            ErrorCode::InvalidParameter,
            "cursor",
            "cursor must be the next_cursor of a page",
        )
    })
}

async fn fetch_changes(
    api: &Api,
    end_offset: u64,
    limit: usize,
) -> Result<Vec<TopicEntry>, ApiError> {
    let permit = api.search_threads.acquire_permit().await?;
    let (reports, listing) = fetch_listing(api, ListQuery::default()).await?;
    let end = listing.history_end;
    let list_entries = move || {
        reports.open_view(end)?.list_topic_entries(Topic::Audit, end_offset.min(end.offset), limit)
    };
    Ok(permit.run_blocking(list_entries).await??)
}

fn create_entry(time_ms: u64, actor: &TokenName, action: &str) -> AuditEntry {
    AuditEntry {
        timestamp: to_timestamp(time_ms),
        actor: (!actor.is_empty()).then(|| actor.to_string()),
        action: action.to_owned(),
        subject: None,
        payee: None,
        amount_minor: None,
        token: None,
    }
}

fn get_action_name(kind: ActionKind) -> &'static str {
    match kind {
        ActionKind::Approve => "payment.approved",
        ActionKind::Release => "payment.released",
        ActionKind::Confirm => "payment.confirmed",
        ActionKind::Cancel => "payment.cancelled",
        ActionKind::RequireApproval => "payment.suspended",
    }
}

/// Returns the entries of the payment `row`, newest first.
fn list_payment_entries(node: &NodeHandle, row: &Row<'_>) -> Vec<AuditEntry> {
    let options = row.options.clone().unwrap_or_default();
    let actions = options.controls().into_iter().flat_map(|controls| &controls.actions).rev();
    let actions = actions.map(|it| create_entry(it.time_ms, &it.actor, get_action_name(it.kind)));
    let origin = if row.options.is_some() { "payment.submitted" } else { "payment.recovered" };
    let entries = actions.chain([create_entry(row.accepted_at_ms, &options.created_by, origin)]);
    let add_payment = |entry| AuditEntry {
        subject: row.remittance.as_ref().map(|remittance| remittance.id.clone()),
        payee: Some(get_name(node, row.counterparty)),
        amount_minor: Some(row.amount),
        ..entry
    };
    entries.map(add_payment).collect()
}

fn convert_change(node: &NodeHandle, time_ms: u64, change: core::AuditEntry) -> AuditEntry {
    let create_entry =
        |action, subject| AuditEntry { subject, ..create_entry(time_ms, &change.actor, action) };
    match change.action {
        AuditAction::CreateToken(name, policy) => AuditEntry {
            token: Some(convert_policy(node, &name, &policy)),
            ..create_entry("token.created", Some(name.into()))
        },
        AuditAction::RevokeToken(name) => create_entry("token.revoked", Some(name.into())),
        AuditAction::CancelUnusedId(id) => create_entry("payment.cancelled", Some(id)),
        AuditAction::Reconcile(payee) => AuditEntry {
            payee: Some(get_name(node, payee)),
            ..create_entry("payee.reconciled", None)
        },
        AuditAction::SetBalanceAlert(None) => create_entry("alert.removed", None),
        AuditAction::SetBalanceAlert(Some(alert)) => {
            AuditEntry { amount_minor: Some(alert.low_below), ..create_entry("alert.set", None) }
        }
        AuditAction::ReplacedAction { id, payee, amount, kind, time_ms } => AuditEntry {
            timestamp: to_timestamp(time_ms),
            payee: Some(get_name(node, payee)),
            amount_minor: Some(amount),
            ..create_entry(get_action_name(kind), Some(id))
        },
        AuditAction::Settle => create_entry("settlement.requested", None),
        AuditAction::EndAbstention => create_entry("abstention.ended", None),
        AuditAction::Deposit { id, amount } => {
            AuditEntry { amount_minor: Some(amount), ..create_entry("deposit.requested", Some(id)) }
        }
    }
}

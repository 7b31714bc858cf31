//! Status and health checks.

use std::time::{Duration, Instant};

use axum::Json;
use kupari_client::api::{Health, LinkQuality, MemberStatus, NodeStatus, SiblingStatus, Status};
use kupari_protocol::api::{self as core, AccountRequest, Request, RequestError, Response};
use kupari_protocol::message;
use kupari_types::Parameters;
use kupari_types::ledger::NEWEST_FORMAT_VERSION;

use super::authorization::Caller;
use super::error::ApiError;
use super::extract::{NoParameters, Query};
use super::readiness::run_checks;
use super::views::{convert_range, get_name};
use super::{Api, ApiState};
use crate::clock::to_timestamp;
use crate::handle::{LocalStatus, NodeHandle};

/// How long to wait for the leader's status before answering from local status alone.
pub(super) const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
const SHARED_STATUS_LIFETIME: Duration = Duration::from_millis(10);
/// The age of the latest ledger block, in block intervals, above which the status warns.
const MAX_LEDGER_LAG_BLOCKS: u64 = 10;
/// The blocks until a checkpoint is included, at 300 members of which f send the largest ones.
const INCLUSION_BLOCKS: u64 = 13;

/// Get the state of this node and its member
///
/// Answers even when the member has no leader.
#[utoipa::path(
    get, path = "/v1/status", tag = "operations",
    responses((status = 200, description = "The status.", body = Status)),
)]
pub(super) async fn get_status(
    api: ApiState,
    caller: Caller,
    _: Query<NoParameters>,
) -> Result<Json<Status>, ApiError> {
    // Without a leader each takes `STATUS_TIMEOUT`, so they run concurrently.
    let (result, status) = tokio::join!(caller.check_revocation(&api), collect_status(&api));
    result.map(|()| Json(status))
}

/// Check that the process responds
///
/// Depends on no other node.
#[utoipa::path(
    get, path = "/livez", tag = "operations", security(()),
    responses((status = 200, description = "The process responds.", body = Health)),
)]
pub(super) async fn check_liveness() -> Json<Health> {
    Json(Health { healthy: true, checks: Vec::new() })
}

/// Returns the status for a caller without a token. However many ask, they share one call to the
/// core per [`SHARED_STATUS_LIFETIME`].
pub(super) async fn get_shared_status(api: &Api) -> Status {
    let mut shared = api.shared_status.lock().await;
    match &*shared {
        Some((time, status)) if time.elapsed() < SHARED_STATUS_LIFETIME => status.clone(),
        _ => {
            let status = collect_status(api).await;
            shared.insert((Instant::now(), status)).1.clone()
        }
    }
}

/// Combines this node's own status with the leader's view of the member.
async fn collect_status(api: &Api) -> Status {
    let (mut leader_stall, mut offline_payer_count) = (None, 0);
    let (member_status, member_waiting_on) =
        match api.call(Request::Account(AccountRequest::GetMemberStatus)).await {
            Ok(Response::MemberStatus(status)) => {
                leader_stall.clone_from(&status.settlement_stall);
                offline_payer_count = status.offline_abstained_payer_count;
                (Some(convert_member_status(&api.node, &status)), status.waiting_on)
            }
            Ok(_) => (None, Some(ApiError::unexpected_response().0.detail)),
            Err(RequestError::NotReady(reason)) => (None, Some(reason)),
            Err(error) => (None, Some(error.to_string())),
        };
    let local = api.node.get_local_status();
    let node = convert_node_status(&api.node, &local);
    let membership = api.node.membership();
    let checks = run_checks(
        &local,
        member_status.as_ref(),
        member_waiting_on.as_deref(),
        membership.committee.quorum_size(),
    );
    let waiting_on = checks.iter().find_map(|check| check.waiting_on.clone());
    let mut warnings = list_warnings(
        node.as_ref(),
        member_status.as_ref(),
        membership.config.genesis().parameters,
    );
    if offline_payer_count > 0 {
        warnings.push(format!("the member abstains on {offline_payer_count} offline payers after a rollback; restore no other member until they are back or a handover has ended that, or they may find no quorum on their return"));
    }
    let key_used_elsewhere = local.node.as_ref().is_some_and(|node| node.is_key_used_elsewhere);
    if key_used_elsewhere {
        warnings.push(
            "a process outside this member has paid with its node key; run kupari member freeze"
                .to_owned(),
        );
    }
    let local_stall = local.node.as_ref().and_then(|node| node.settlement_stall.as_ref());
    let settlement_stall = local_stall.map(ToString::to_string).or(leader_stall);
    warnings
        .extend(settlement_stall.iter().map(|cause| format!("settlement has stopped: {cause}")));
    warnings.extend(
        local.history_damage.map(|cause| format!("a history entry awaits repair: {cause}")),
    );
    warnings.extend(local.repair.map(|damage| format!("repaired at start-up: {damage}")));
    let impairments = local.node.iter().flat_map(|node| &node.replication.impairments);
    warnings
        .extend(impairments.map(|(replica, impairment)| format!("node {replica} {impairment}")));
    warnings.extend(local.duplicate_siblings.iter().map(|(replica, source)| {
        format!("refused a duplicate of node {replica} at {source}; stop that process")
    }));
    Status {
        member: get_name(&api.node, api.node.member()),
        network_id: membership.config.network_id().to_string(),
        currency: membership.config.currency(),
        replica: api.node.replica(),
        version: env!("CARGO_PKG_VERSION").to_owned(),
        newest_format_version: NEWEST_FORMAT_VERSION,
        ready: waiting_on.is_none(),
        waiting_on,
        checks,
        warnings,
        settlement_stall,
        key_used_elsewhere,
        member_count: membership.committee.member_count(),
        quorum_size: membership.committee.quorum_size(),
        max_safe_outage_seconds: compute_max_safe_outage_seconds(
            membership.config.genesis().parameters,
        ),
        node,
        member_status,
    }
}

/// A member that closes its account gets its funds after the closing window. Members endorse for
/// half of it without a new block, which leaves the other half to report what they endorsed.
fn compute_max_safe_outage_seconds(parameters: Parameters) -> u64 {
    let block_count = (parameters.closing_window_blocks / 2).saturating_sub(INCLUSION_BLOCKS);
    block_count.saturating_mul(parameters.block_interval_ms) / 1_000
}

fn list_warnings(
    node: Option<&NodeStatus>,
    member: Option<&MemberStatus>,
    parameters: Parameters,
) -> Vec<String> {
    let mut warnings = Vec::new();
    if node.is_some_and(|node| node.single_node) {
        warnings.push("the member runs on one node, so new writes are on one disk only".to_owned());
    }
    if let Some(node) = node.filter(|node| node.ledger_lag_blocks > MAX_LEDGER_LAG_BLOCKS) {
        warnings.push(match node.ledger_height {
            0 => "this node has no ledger block yet; check ledger_url".to_owned(),
            _ => {
                let block_count = (parameters.closing_window_blocks / 2).saturating_sub(node.ledger_lag_blocks);
                format!(
                    "the latest ledger block is {} intervals old; without a later one, this member stops endorsing in {} s",
                    node.ledger_lag_blocks,
                    block_count.saturating_mul(parameters.block_interval_ms) / 1_000
                )
            }
        });
    }
    if let Some(seconds) = node.and_then(|node| node.upgrade_deadline_seconds_left) {
        warnings.push(format!("the next format version becomes active in {seconds} s, and nodes without it then stop; install the later release on each of the member's nodes"));
    }
    if let Some(member) = member.filter(|member| member.abstained_payer_count > 0) {
        let count = member.abstained_payer_count;
        warnings.push(format!("the member abstains on {count} payers after a rollback; if that leaves no quorum, start the absent members, or else run kupari end-abstention"));
    }
    if let Some(member) = member.filter(|member| member.clock_error_ms != 0) {
        let seconds = member.clock_error_ms / 1_000;
        warnings
            .push(format!("the leading node's clock differs by {seconds:+} s from the network's"));
    }
    match member.map(|member| member.link_quality) {
        Some(LinkQuality::Overloaded) => warnings.push("the link to the other members cannot carry the network's load, so payments and events are late; add bandwidth".to_owned()),
        Some(LinkQuality::LowBandwidth) => warnings.push("the link to the other members has much less bandwidth than theirs, so payments may be late under load".to_owned()),
        _ => {}
    }
    if member.is_some_and(|member| member.failed_ids_lost) {
        warnings.push("every payment needs kupari confirm, because a rollback lost more cancelled, refused and expired ids than other members keep; once no client will repeat one, run kupari reconcile with this member's own name as --payee".to_owned());
    } else if member.is_some_and(|member| member.holding_payments) {
        warnings.push("every payment needs kupari confirm until the ids that a rollback lost are back; have the payees in unrecovered start their nodes, or else run kupari reconcile".to_owned());
    } else if member.is_some_and(|member| !member.unrecovered.is_empty()) {
        warnings.push("the details of some outgoing payments are lost; see unrecovered".to_owned());
    }
    warnings
}

fn convert_node_status(node: &NodeHandle, local: &LocalStatus) -> Option<NodeStatus> {
    let status = local.node.as_ref()?;
    let Parameters { block_interval_ms, challenge_window_blocks, .. } =
        node.membership().config.genesis().parameters;
    // Windows count blocks, so they do not run while the ledger is down. This assumes that it is
    // up, which is the worse case.
    let ledger_age_ms = status.ledger_age_ms;
    let compute_seconds_left = |height: u64| {
        let block_count = height.saturating_sub(status.ledger_height);
        block_count.saturating_mul(block_interval_ms).saturating_sub(ledger_age_ms) / 1_000
    };
    let last_checkpoint_height =
        Some(status.settlement.checkpoint_height).filter(|&height| height > 0);
    let window_end_height =
        last_checkpoint_height.map(|height| height.saturating_add(challenge_window_blocks));
    let upgrade = &status.governance.upgrade;
    let next_format_height = upgrade.activation.map(|activation| activation.get_height());
    let supported_version =
        match status.governance.can_announce_version(&node.membership(), node.member()) {
            true => upgrade.get_member_version(node.member()).min(NEWEST_FORMAT_VERSION),
            false => NEWEST_FORMAT_VERSION,
        };
    let links = local.sibling_links.iter();
    Some(NodeStatus {
        leading: status.is_leading,
        leader: status.leader,
        vouched: status.replication.is_voter,
        single_node: status.replication.is_sole_writer,
        in_sync_count: status.replication.in_sync_count,
        voter_count: status.replication.voter_count,
        whole_copy_count: status.replication.whole_copy_count,
        siblings: links
            .map(|(&replica, &connected)| SiblingStatus { replica, connected })
            .collect(),
        unapplied_entry_count: status.last_index.saturating_sub(status.applied_index),
        history_bytes: status.history_bytes,
        missing_history_bytes: status.missing_history_bytes,
        archived_bytes: local.archived_bytes,
        ledger_height: status.ledger_height,
        ledger_lag_blocks: ledger_age_ms / block_interval_ms,
        format_version: upgrade.active_version,
        next_format_height,
        upgrade_deadline_seconds_left: next_format_height
            .filter(|_| supported_version <= upgrade.active_version)
            .map(compute_seconds_left),
        next_settlement_at: status.settlement.next_settlement_ms.map(to_timestamp),
        uncovered_payer_count: status.settlement.uncovered_payer_count,
        last_checkpoint_height,
        challenge_window_seconds_left: window_end_height
            .filter(|&height| height > status.ledger_height)
            .map(compute_seconds_left),
        challenge_deadline_height: status.settlement.deadline_height,
        challenge_deadline_seconds_left: status
            .settlement
            .deadline_height
            .map(compute_seconds_left),
        conflict_count: status.settlement.conflict_count,
        unresolved_proof_count: status.settlement.unresolved_proof_count,
    })
}

fn convert_member_status(node: &NodeHandle, status: &core::MemberStatus) -> MemberStatus {
    let unrecovered = status.unrecovered.iter();
    MemberStatus {
        accepting: status.is_accepting,
        endorsing: status.is_endorsing,
        connected_member_count: status.connected_member_count,
        absent_members: status
            .absent_members
            .iter()
            .map(|&member| get_name(node, member))
            .collect(),
        link_quality: match status.link_quality {
            message::LinkQuality::Good => LinkQuality::Good,
            message::LinkQuality::Distant => LinkQuality::Distant,
            message::LinkQuality::LowBandwidth => LinkQuality::LowBandwidth,
            message::LinkQuality::Overloaded => LinkQuality::Overloaded,
        },
        aggregator: get_name(node, status.aggregator),
        next_sequence: status.next_sequence,
        queued_count: status.queued_count,
        pending_count: status.pending_count,
        oldest_queued_at: status.oldest_queued_ms.map(to_timestamp),
        oldest_pending_at: status.oldest_pending_ms.map(to_timestamp),
        abstained_payer_count: status.abstained_payer_count,
        incomplete_feed_count: status.incomplete_feed_count,
        waiting_for_funds: status.is_waiting_for_funds,
        holding_payments: status.has_forgotten_ids || status.has_forgotten_failures,
        failed_ids_lost: status.has_forgotten_failures,
        clock_error_ms: status.clock_error_ms,
        unrecovered: unrecovered
            .map(|range| convert_range(node, node.member(), range.counterparty, range))
            .collect(),
    }
}

//! Metrics for Prometheus. They are served without a token, so they contain no amounts.

use std::time::Duration;

use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use kupari_client::api::{MemberStatus, NodeStatus, Timestamp};
use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::Registry;

use super::ApiState;
use super::health::get_shared_status;
use super::volumes::register_disk_gauges;

const OPENMETRICS_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// What the API itself counts. Gauges are read from the status at each scrape instead.
pub(super) struct RequestMetrics {
    responses: Family<[(&'static str, u16); 1], Counter>,
    accepted_payments: Counter,
    submit_duration: Histogram,
}

impl RequestMetrics {
    pub(super) fn new() -> Self {
        let responses = Family::default();
        // An alert on a rate needs the series to exist before its first increment.
        drop(responses.get_or_create(&[("status", StatusCode::TOO_MANY_REQUESTS.as_u16())]));
        Self {
            responses,
            accepted_payments: Counter::default(),
            submit_duration: Histogram::new(exponential_buckets(1.0 / 512.0, 2.0, 15)),
        }
    }

    pub(super) fn count_response(&self, status: StatusCode) {
        self.responses.get_or_create(&[("status", status.as_u16())]).inc();
    }

    pub(super) fn record_submission(&self, accepted_count: usize, duration: Duration) {
        self.accepted_payments.inc_by(accepted_count as u64);
        self.submit_duration.observe(duration.as_secs_f64());
    }

    fn register(&self, registry: &mut Registry) {
        registry.register("api_responses", "HTTP responses by status", self.responses.clone());
        registry.register(
            "api_accepted_payments",
            "Payments accepted through this node, including replays",
            self.accepted_payments.clone(),
        );
        registry.register(
            "api_submit_duration_seconds",
            "Time to answer a submission, including its wait",
            self.submit_duration.clone(),
        );
    }
}

/// A name, a description and a value.
type Gauge = (&'static str, &'static str, i64);

fn list_node_gauges(node: &NodeStatus) -> impl Iterator<Item = Gauge> {
    let next_settlement = node.next_settlement_at.map(|time| {
        ("next_settlement_timestamp_seconds", "End of the settlement interval", time.as_second())
    });
    let challenge_deadline = node.challenge_deadline_height.map(|height| {
        let block_count = height.saturating_sub(node.ledger_height) as i64;
        ("challenge_deadline_blocks", "Blocks left to answer on the ledger", block_count)
    });
    let optional_gauges = [
        ("format_version", "The network's active format version", Some(node.format_version.into())),
        (
            "upgrade_deadline_seconds",
            "Time until a format version becomes active that a node of this member lacks",
            node.upgrade_deadline_seconds_left,
        ),
        (
            "challenge_deadline_seconds",
            "Time left to answer on the ledger",
            node.challenge_deadline_seconds_left,
        ),
        (
            "challenge_window_seconds",
            "Time until the last checkpoint matures",
            node.challenge_window_seconds_left,
        ),
        ("last_checkpoint_height", "Latest block with a checkpoint", node.last_checkpoint_height),
    ];
    let optional_gauges = optional_gauges
        .into_iter()
        .filter_map(|(name, description, value)| Some((name, description, value? as i64)));
    let gauges = [
        ("conflicts_seen", "Members known to have signed a conflict", node.conflict_count.into()),
        (
            "absent_siblings",
            "The member's other nodes that are not connected",
            node.siblings.iter().filter(|sibling| !sibling.connected).count() as i64,
        ),
        ("leading", "1 if this node leads the member", node.leading.into()),
        ("single_node", "1 if new writes are on one disk only", node.single_node.into()),
        ("in_sync_nodes", "The member's nodes that are in sync", node.in_sync_count as i64),
        ("unapplied_entries", "Log entries not applied yet", node.unapplied_entry_count as i64),
        (
            "whole_history_copies",
            "The member's running nodes that have the whole history",
            node.whole_copy_count as i64,
        ),
        (
            "missing_history_bytes",
            "Payment history that this node has yet to copy",
            node.missing_history_bytes as i64,
        ),
        ("history_bytes", "Size of the payment history", node.history_bytes as i64),
        ("archived_bytes", "The part of the history in the archive", node.archived_bytes as i64),
        ("ledger_height", "Latest known ledger block", node.ledger_height as i64),
        ("ledger_lag_blocks", "Age of that block in intervals", node.ledger_lag_blocks as i64),
        ("uncovered_payers", "Payers ahead of the ledger", node.uncovered_payer_count.into()),
        ("unresolved_proofs", "Fraud proofs not on the ledger", node.unresolved_proof_count.into()),
    ];
    gauges.into_iter().chain(next_settlement).chain(challenge_deadline).chain(optional_gauges)
}

fn list_member_gauges(member: &MemberStatus, quorum_size: usize) -> [Gauge; 13] {
    let quorum_margin = i64::from(member.connected_member_count) - quorum_size as i64;
    let pending_seconds = member
        .oldest_pending_at
        .map_or(0, |accepted_at| Timestamp::now().duration_since(accepted_at).as_secs().max(0));
    [
        ("endorsing", "1 if the member endorses payments", member.endorsing.into()),
        ("quorum_margin", "Connected members minus the quorum size", quorum_margin),
        ("absent_members", "Members that are not connected", member.absent_members.len() as i64),
        (
            "link_quality",
            "0 good, 1 distant, 2 low bandwidth, 3 overloaded",
            member.link_quality as i64,
        ),
        ("queued_payments", "Accepted and not signed yet", member.queued_count.into()),
        ("waiting_for_funds", "1 if a due payment lacks funds", member.waiting_for_funds.into()),
        ("pending_payments", "Signed and not saved yet", member.pending_count.into()),
        ("oldest_pending_seconds", "Age of the oldest pending payment", pending_seconds),
        ("next_sequence", "One past the last saved payment", member.next_sequence as i64),
        (
            "holding_payments",
            "1 if forgotten ids hold every payment",
            member.holding_payments.into(),
        ),
        (
            "clock_error_seconds",
            "The leader's clock minus the network's",
            member.clock_error_ms / 1_000,
        ),
        (
            "abstained_payers",
            "Payers not endorsed after a rollback",
            member.abstained_payer_count.into(),
        ),
        ("incomplete_feeds", "Payers ahead of the event feed", member.incomplete_feed_count.into()),
    ]
}

/// Get metrics for Prometheus
#[utoipa::path(
    get, path = "/metrics", tag = "operations", security(()),
    responses((
        status = 200, description = "The OpenMetrics text format.", body = String,
        content_type = "application/openmetrics-text",
    )),
)]
pub(super) async fn get_metrics(api: ApiState) -> impl IntoResponse {
    let status = get_shared_status(&api).await;
    let mut registry = Registry::with_prefix("kupari");
    api.metrics.register(&mut registry);
    api.node.metrics.register(&mut registry);
    register_disk_gauges(&api.volumes, &mut registry).await;
    let local = api.node.get_local_status();
    let mut impairments = local.node.iter().flat_map(|node| &node.replication.impairments);
    let is_impaired = impairments.any(|&(replica, _)| replica == status.replica);
    let mut gauges = vec![
        ("ready", "1 if this node is in sync and the member can pay", status.ready.into()),
        (
            "max_safe_outage_seconds",
            "How long all nodes may be down",
            status.max_safe_outage_seconds as i64,
        ),
        (
            "key_used_elsewhere",
            "1 if another process has paid with the member's node key",
            status.key_used_elsewhere.into(),
        ),
        (
            "settlement_stalled",
            "1 if saved payments are not being settled",
            status.settlement_stall.is_some().into(),
        ),
        (
            "impaired",
            "1 if a sibling has a much better disk, uplink or ledger link",
            is_impaired.into(),
        ),
        ("fault", "1 if an error has stopped this node", local.fault.is_some().into()),
        (
            "duplicate_nodes",
            "Siblings of which a second process was refused in the last 10 minutes",
            local.duplicate_siblings.len() as i64,
        ),
    ];
    gauges.extend(status.node.iter().flat_map(list_node_gauges));
    let member = status.member_status.iter();
    gauges.extend(member.flat_map(|member| list_member_gauges(member, status.quorum_size)));
    for (name, description, value) in gauges {
        registry.register(name, description, ConstGauge::new(value));
    }
    let versions = [
        ("version", env!("CARGO_PKG_VERSION").to_owned()),
        ("wire_version", kupari_types::ledger::NEWEST_FORMAT_VERSION.to_string()),
    ];
    registry.register("build", "The release of this node", Info::new(versions));
    let mut text = String::new();
    encode(&mut text, &registry).expect("writing to a String cannot fail");
    ([(CONTENT_TYPE, OPENMETRICS_TYPE)], text)
}

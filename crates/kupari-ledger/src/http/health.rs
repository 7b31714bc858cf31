//! The progress of the ledger, and whether it has two complete copies, for operators and for Prometheus.

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use kupari_types::ledger::{AccountStatus, AccountView, LedgerView};
use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use serde::Serialize;

use super::ServerState;
use crate::mirror::MirrorStatus;
use crate::producer::Shared;

#[derive(Serialize)]
struct Health {
    /// Whether either machine may be lost now.
    is_redundant: bool,
    height: u64,
    mirror_error: Option<String>,
    pending_file_count: usize,
    repaired_file_count: u64,
    lost_files: Vec<String>,
}

async fn check_health(shared: &Shared) -> Health {
    let error = shared.confirm_publication().await.err().map(|error| error.to_string());
    let MirrorStatus { head, link_error, repairs } = shared.store.status.borrow().clone();
    let mirror_error = error.or(link_error);
    Health {
        is_redundant: mirror_error.is_none()
            && repairs.pending_file_count == 0
            && repairs.lost_files.is_empty(),
        height: head.height,
        mirror_error,
        pending_file_count: repairs.pending_file_count,
        repaired_file_count: repairs.repaired_file_count,
        lost_files: repairs.lost_files.iter().map(ToString::to_string).collect(),
    }
}

pub(super) async fn get_readiness(State(server): ServerState) -> impl IntoResponse {
    let health = check_health(&server.shared).await;
    (
        if health.is_redundant { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE },
        Json(health),
    )
}

/// The metrics are served without a token, so they contain no amounts or names.
fn register_chain_gauges(registry: &mut Registry, view: &LedgerView) {
    let count_accounts = |is_counted: fn(&AccountView) -> bool| {
        view.accounts.iter().filter(|it| is_counted(it)).count() as u64
    };
    for (name, help, value) in [
        ("published_height", "The latest published block", view.height),
        ("block_timestamp_seconds", "The time of that block", view.time_ms / 1_000),
        (
            "checkpoint_height",
            "The latest block that accepted a checkpoint",
            view.checkpoint_height,
        ),
        ("settlements", "The number of settlements so far", view.settlement_count),
        ("halted", "1 if conflicting certificates have halted the ledger", view.is_halted.into()),
        (
            "active_accounts",
            "Accounts that can pay",
            count_accounts(|it| it.status == AccountStatus::Active),
        ),
        ("open_seals", "Seals that are under way", count_accounts(|it| it.seal.is_some())),
    ] {
        registry.register(name, help, ConstGauge::new(value as i64));
    }
}

pub(super) async fn get_metrics(State(server): ServerState) -> impl IntoResponse {
    let (health, mut root) = (check_health(&server.shared).await, Registry::with_prefix("kupari"));
    register_chain_gauges(
        root.sub_registry_with_prefix("ledger"),
        &server.shared.get_publication().view,
    );
    let registry = root.sub_registry_with_prefix("mirror");
    for (name, help, value) in [
        (
            "available",
            "Whether the mirror confirms the latest block",
            health.mirror_error.is_none().into(),
        ),
        (
            "pending_files",
            "Files that are still to be checked or copied",
            health.pending_file_count,
        ),
        (
            "lost_files",
            "Files that are missing or corrupt on both machines",
            health.lost_files.len(),
        ),
    ] {
        registry.register(name, help, ConstGauge::new(value as i64));
    }
    let repaired_files = ConstCounter::new(health.repaired_file_count);
    registry.register(
        "repaired_files",
        "Files that were copied in either direction",
        repaired_files,
    );
    let mut text = String::new();
    encode(&mut text, &root).expect("writing to a string cannot fail");
    ([(CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], text)
}

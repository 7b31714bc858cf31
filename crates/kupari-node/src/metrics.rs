//! What the core's threads record and `/metrics` reports.

mod traffic;

use std::time::Duration;

use kupari_protocol::api::Failure;
use kupari_protocol::history::{HistoryBody, HistoryEntry};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

pub(crate) use self::traffic::TrafficMetrics;

/// Clones share their values.
#[derive(Clone)]
pub(crate) struct CoreMetrics {
    sync_duration: Histogram,
    finality: Histogram,
    refused_payments: Counter,
    expired_payments: Counter,
    pub leader_terms: Counter,
    pub traffic: TrafficMetrics,
}

impl CoreMetrics {
    pub fn new() -> Self {
        Self {
            sync_duration: Histogram::new(exponential_buckets(1.0 / 2_048.0, 2.0, 14)),
            finality: Histogram::new(exponential_buckets(1.0 / 64.0, 2.0, 12)),
            refused_payments: Counter::default(),
            expired_payments: Counter::default(),
            leader_terms: Counter::default(),
            traffic: TrafficMetrics::default(),
        }
    }

    pub fn record_sync(&self, duration: Duration) {
        self.sync_duration.observe(duration.as_secs_f64());
    }

    /// Records the outgoing payments that finish in `entry`. All times are the leader's.
    pub fn record_entry(&self, entry: &HistoryEntry) {
        match &entry.body {
            HistoryBody::Sent(batch) => {
                for payment in &batch.payments {
                    let process_after_ms = payment.request.options.process_after_ms.unwrap_or(0);
                    let due_ms = payment.accepted_at_ms.max(process_after_ms);
                    let duration = Duration::from_millis(entry.time_ms.saturating_sub(due_ms));
                    self.finality.observe(duration.as_secs_f64());
                }
            }
            HistoryBody::Failed(_, Failure::Expired) => _ = self.expired_payments.inc(),
            HistoryBody::Failed(_, failure) if *failure != Failure::Cancelled => {
                _ = self.refused_payments.inc()
            }
            _ => {}
        }
    }

    pub fn register(&self, registry: &mut Registry) {
        self.traffic.register(registry);
        for (name, description, counter) in [
            ("refused_payments", "The member's refused payments", &self.refused_payments),
            ("expired_payments", "The member's expired payments", &self.expired_payments),
            ("leader_terms", "How often this node has become the leader", &self.leader_terms),
        ] {
            registry.register(name, description, counter.clone());
        }
        registry.register(
            "disk_sync_duration_seconds",
            "Time to write and sync one commit of the log",
            self.sync_duration.clone(),
        );
        registry.register(
            "finality_seconds",
            "Time from accepting a payment to holding its certificate",
            self.finality.clone(),
        );
    }
}

//! What the core's threads record and `/metrics` reports.

mod traffic;

use std::time::Duration;

use kupari_protocol::history::{HistoryBody, HistoryEntry};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

pub(crate) use self::traffic::TrafficMetrics;

/// Clones share their values.
#[derive(Clone)]
pub(crate) struct CoreMetrics {
    sync_duration: Histogram,
    finality: Histogram,
    pub traffic: TrafficMetrics,
}

impl CoreMetrics {
    pub fn new() -> Self {
        Self {
            sync_duration: Histogram::new(exponential_buckets(1.0 / 2_048.0, 2.0, 14)),
            finality: Histogram::new(exponential_buckets(1.0 / 64.0, 2.0, 12)),
            traffic: TrafficMetrics::default(),
        }
    }

    pub fn record_sync(&self, duration: Duration) {
        self.sync_duration.observe(duration.as_secs_f64());
    }

    /// Records the payments that `entry` reports as saved. Both times are the leader's.
    pub fn record_finality(&self, entry: &HistoryEntry) {
        if let HistoryBody::Sent(batch) = &entry.body {
            for payment in &batch.payments {
                let duration_ms = entry.time_ms.saturating_sub(payment.accepted_at_ms);
                self.finality.observe(Duration::from_millis(duration_ms).as_secs_f64());
            }
        }
    }

    pub fn register(&self, registry: &mut Registry) {
        self.traffic.register(registry);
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

//! What the core's threads record and `/metrics` reports.

mod traffic;

use std::time::Duration;

use kupari_protocol::api::Failure;
use kupari_protocol::history::{HistoryBody, HistoryEntry};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

pub(crate) use self::traffic::TrafficMetrics;

/// A replayed failure up to this age still sets its gauge, because no scrape may have seen it.
const MAX_REPLAYED_FAILURE_AGE_MS: u64 = kupari_types::ledger::DAY_MS;

type StageLabels = [(&'static str, &'static str); 1];

/// Clones share their values.
#[derive(Clone)]
pub(crate) struct CoreMetrics {
    sync_duration: Histogram,
    scheduling_delay: Histogram,
    finality: Histogram,
    stage_durations: Family<StageLabels, Histogram, fn() -> Histogram>,
    refused_payments: Counter,
    expired_payments: Counter,
    pub leader_terms: Counter,
    /// The Unix time of the latest of each. An increase before the first scrape of a counter is invisible.
    last_refusal_seconds: Gauge,
    last_expiry_seconds: Gauge,
    pub last_leader_term_seconds: Gauge,
    pub traffic: TrafficMetrics,
}

impl CoreMetrics {
    pub fn new() -> Self {
        Self {
            sync_duration: Histogram::new(exponential_buckets(1.0 / 2_048.0, 2.0, 14)),
            scheduling_delay: Histogram::new(exponential_buckets(1.0 / 4_096.0, 2.0, 10)),
            finality: Histogram::new(exponential_buckets(1.0 / 64.0, 2.0, 12)),
            stage_durations: Family::new_with_constructor(|| {
                Histogram::new(exponential_buckets(1.0 / 512.0, 2.0, 12))
            }),
            refused_payments: Counter::default(),
            expired_payments: Counter::default(),
            leader_terms: Counter::default(),
            last_refusal_seconds: Gauge::default(),
            last_expiry_seconds: Gauge::default(),
            last_leader_term_seconds: Gauge::default(),
            traffic: TrafficMetrics::default(),
        }
    }

    pub fn record_stage(&self, stage: &'static str, duration: Duration) {
        self.stage_durations.get_or_create(&[("stage", stage)]).observe(duration.as_secs_f64());
    }

    pub fn record_sync(&self, duration: Duration) {
        self.sync_duration.observe(duration.as_secs_f64());
    }

    pub fn record_scheduling_delay(&self, delay_us: u32) {
        self.scheduling_delay.observe(f64::from(delay_us) / 1e6);
    }

    /// Records the outgoing payments that finish in `entry`. All times are the leader's.
    pub fn record_entry(&self, entry: &HistoryEntry, start_unix_ms: u64) {
        // Older entries come from a replay of the log or from a sibling's history.
        let is_new = entry.time_ms >= start_unix_ms;
        match &entry.body {
            HistoryBody::Sent(batch) if is_new => {
                for payment in &batch.payments {
                    let process_after_ms = payment.request.options.process_after_ms.unwrap_or(0);
                    let due_ms = payment.accepted_at_ms.max(process_after_ms);
                    let duration = Duration::from_millis(entry.time_ms.saturating_sub(due_ms));
                    self.finality.observe(duration.as_secs_f64());
                }
            }
            HistoryBody::Failed(_, failure) => {
                let (counter, gauge) = match failure {
                    Failure::Cancelled => return,
                    Failure::Expired => (&self.expired_payments, &self.last_expiry_seconds),
                    _ => (&self.refused_payments, &self.last_refusal_seconds),
                };
                counter.inc_by(is_new.into());
                if entry.time_ms >= start_unix_ms.saturating_sub(MAX_REPLAYED_FAILURE_AGE_MS) {
                    gauge.set((entry.time_ms / 1_000) as i64);
                }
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
        for (name, gauge) in [
            ("refusal", &self.last_refusal_seconds),
            ("expiry", &self.last_expiry_seconds),
            ("leader_term", &self.last_leader_term_seconds),
        ] {
            let description = "Unix time of the latest such event, or 0";
            registry.register(format!("last_{name}_timestamp_seconds"), description, gauge.clone());
        }
        registry.register(
            "disk_sync_duration_seconds",
            "Time to write and sync one commit of the log",
            self.sync_duration.clone(),
        );
        registry.register(
            "scheduling_delay_seconds",
            "Mean lateness of a timer in each second, because the process did not run",
            self.scheduling_delay.clone(),
        );
        registry.register(
            "stage_duration_seconds",
            "Time of one stage of a batch or a bundle",
            self.stage_durations.clone(),
        );
        registry.register(
            "finality_seconds",
            "Time from accepting a payment to holding its certificate",
            self.finality.clone(),
        );
    }
}

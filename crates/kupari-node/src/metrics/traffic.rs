//! The traffic between this node and other members.

use std::sync::atomic::AtomicU64;
use std::time::Duration;

use kupari_types::AccountId;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

use crate::transport::SendReport;

/// One series for each value of one label.
type Labeled<Metric> = Family<[(&'static str, &'static str); 1], Metric>;

/// Clones share their values.
#[derive(Clone, Default)]
pub(crate) struct TrafficMetrics {
    sent_messages: Labeled<Counter>,
    sent_bytes: Labeled<Counter>,
    expired_messages: Labeled<Counter>,
    received_messages: Labeled<Counter>,
    received_bytes: Labeled<Counter>,
    queued_bytes: Labeled<Gauge>,
    uplink_delay: Gauge<f64, AtomicU64>,
    round_trips: Family<[(&'static str, String); 1], Gauge<f64, AtomicU64>>,
}

impl TrafficMetrics {
    pub fn count_received(&self, type_name: &'static str, byte_count: usize) {
        let labels = [("type", type_name)];
        self.received_messages.get_or_create(&labels).inc();
        self.received_bytes.get_or_create(&labels).inc_by(byte_count as u64);
    }

    pub fn record_report(&self, report: &SendReport) {
        for (&type_name, counters) in &report.counters {
            let labels = [("type", type_name)];
            self.sent_messages.get_or_create(&labels).inc_by(counters.sent_messages);
            self.sent_bytes.get_or_create(&labels).inc_by(counters.sent_bytes);
            self.expired_messages.get_or_create(&labels).inc_by(counters.expired_messages);
        }
        for (class, byte_count) in report.queued_bytes {
            self.queued_bytes.get_or_create(&[("class", class.get_name())]).set(byte_count as i64);
        }
        self.uplink_delay.set(Duration::from_millis(report.uplink_delay_ms).as_secs_f64());
    }

    /// Replaces all round trips, so that a member that has disconnected has none. The label is no
    /// name, because `/metrics` needs no token.
    /// `previous_ms` is the argument of the previous call.
    pub fn set_round_trips(
        &self,
        round_trips_ms: &[(AccountId, u32)],
        previous_ms: &[(AccountId, u32)],
    ) {
        let has_same_peers = !previous_ms.is_empty()
            && round_trips_ms.iter().map(|it| it.0).eq(previous_ms.iter().map(|it| it.0));
        if !has_same_peers {
            self.round_trips.clear();
        }
        for (index, &(peer, round_trip_ms)) in round_trips_ms.iter().enumerate() {
            if has_same_peers && previous_ms[index].1 == round_trip_ms {
                continue;
            }
            let labels = [("peer", peer.index().to_string())];
            self.round_trips.get_or_create(&labels).set(f64::from(round_trip_ms) / 1e3);
        }
    }

    pub fn register(&self, registry: &mut Registry) {
        for (name, description, counter) in [
            ("peer_sent_messages", "Messages sent to other members", &self.sent_messages),
            ("peer_sent_bytes", "Bytes sent to other members", &self.sent_bytes),
            ("peer_expired_messages", "Messages dropped unsent", &self.expired_messages),
            ("peer_received_messages", "Messages from other members", &self.received_messages),
            ("peer_received_bytes", "Bytes from other members", &self.received_bytes),
        ] {
            registry.register(name, description, counter.clone());
        }
        registry.register("peer_queued_bytes", "Unsent bytes", self.queued_bytes.clone());
        registry.register(
            "peer_round_trip_seconds",
            "Shortest of the last three round trips to a member",
            self.round_trips.clone(),
        );
        registry.register(
            "uplink_delay_seconds",
            "Median queueing delay of the links to other members",
            self.uplink_delay.clone(),
        );
    }
}

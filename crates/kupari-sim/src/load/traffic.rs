//! Counts what the members send, by second and message type.

use std::collections::{BTreeMap, BTreeSet};

use kupari_protocol::PeerMessage;
use kupari_protocol::message::{AggregationMessage, LinkQuality};
use kupari_types::Digest;

use super::LoadSimulation;

/// The types below this many bytes per second are not reported.
const MIN_REPORTED_BYTES: u64 = 100_000;

/// One second of a run.
#[derive(Default)]
pub(super) struct TrafficSample {
    start_ms: u64,
    signal_count: u64,
    /// Each with its aggregator, and a digest that identifies it.
    bundles: BTreeSet<(usize, Digest)>,
    /// The latest published quality, by member.
    qualities: BTreeMap<usize, LinkQuality>,
    message_count: u64,
    segment_count: u64,
    /// By message type, and of the logs' copies to followers.
    bytes: BTreeMap<&'static str, u64>,
}

impl TrafficSample {
    pub fn note_broadcast(&mut self, from: usize, message: &PeerMessage) {
        match message {
            PeerMessage::Aggregation(AggregationMessage::Congested) => self.signal_count += 1,
            PeerMessage::Aggregation(AggregationMessage::LinkReport { report, .. }) => {
                self.qualities.insert(from, report.quality);
            }
            _ => {}
        }
    }

    /// Takes a message to any number of recipients.
    pub fn note_message(&mut self, from: usize, message: &PeerMessage) {
        let root = match message {
            PeerMessage::Aggregation(AggregationMessage::BundleNotice(notice, Some(_))) => {
                notice.root
            }
            PeerMessage::Aggregation(AggregationMessage::Bundle(bundle)) => {
                *bundle.batches[0].digest()
            }
            _ => return,
        };
        self.bundles.insert((from, root));
    }

    pub fn note_log_entry(&mut self, byte_count: usize) {
        *self.bytes.entry("log").or_default() += byte_count as u64;
    }

    fn iter_reported(&self) -> impl Iterator<Item = (&'static str, f64)> {
        let reported = self.bytes.iter().filter(|&(_, &bytes)| bytes >= MIN_REPORTED_BYTES);
        reported.map(|(&name, &byte_count)| (name, byte_count as f64 / 1e6))
    }
}

impl LoadSimulation {
    /// Returns what all members have sent since the previous call.
    pub(super) fn take_traffic(&mut self) -> TrafficSample {
        let (start_ms, qualities) = (self.now_ms, self.traffic.qualities.clone());
        let next = TrafficSample { start_ms, qualities, ..TrafficSample::default() };
        let mut sample = std::mem::replace(&mut self.traffic, next);
        for (name, counters) in self.links.take_counters().flatten() {
            *sample.bytes.entry(name).or_default() += counters.sent_bytes;
            sample.message_count += counters.sent_messages;
        }
        sample.segment_count = std::mem::take(&mut self.links.segment_count);
        sample
    }

    /// Returns one line of a timeline.
    pub(super) fn describe_second(&self, sample: &TrafficSample) -> String {
        let second_ms = sample.start_ms..sample.start_ms + 1_000;
        let finality = self.compute_finality(|payment| second_ms.contains(&payment.scheduled_ms));
        let get_site = |&(member, _): &(usize, Digest)| self.links.shape.get_site(member) + 1;
        let [slow_count, overloaded_count] = [LinkQuality::LowBandwidth, LinkQuality::Overloaded]
            .map(|quality| sample.qualities.values().filter(|&&it| it == quality).count());
        let sizes =
            sample.iter_reported().map(|(name, megabytes)| format!("{name} {megabytes:.1}"));
        format!(
            "{} s: {} / {} ms; {} bundles of {} aggregators in sites {:?}; {slow_count} slow, {overloaded_count} overloaded, {} signals; MB: {}",
            sample.start_ms / 1_000,
            finality.p50_ms,
            finality.p99_ms,
            sample.bundles.len(),
            BTreeSet::from_iter(sample.bundles.iter().map(|bundle| bundle.0)).len(),
            BTreeSet::from_iter(sample.bundles.iter().map(get_site)),
            sample.signal_count,
            Vec::from_iter(sizes).join(", "),
        )
    }
}

/// Returns the means of `samples` per bundle and member, and the mean and peak rate of each type.
pub(super) fn summarize_traffic(samples: &[TrafficSample], member_count: usize) -> Vec<String> {
    let sum = |get_value: fn(&TrafficSample) -> u64| samples.iter().map(get_value).sum::<u64>();
    let bundle_count = sum(|sample| sample.bundles.len() as u64).max(1);
    let share = |total: u64| total as f64 / (bundle_count * member_count as u64) as f64;
    let mut lines = vec![format!(
        "{bundle_count} bundles, each with {:.1} messages and {:.1} TCP segments per member",
        share(sum(|sample| sample.message_count)),
        share(sum(|sample| sample.segment_count)),
    )];
    let reported = samples.iter().flat_map(TrafficSample::iter_reported);
    for name in BTreeSet::from_iter(reported.map(|(name, _)| name)) {
        let sizes = samples.iter().filter_map(|sample| sample.bytes.get(name).copied());
        let (total_bytes, peak_bytes) = (sizes.clone().sum::<u64>(), sizes.max().unwrap_or(0));
        lines.push(format!(
            "{name}: {:.0} bytes per bundle and member, {:.1} MB/s, at the peak {:.1}",
            share(total_bytes),
            total_bytes as f64 / 1e6 / samples.len() as f64,
            peak_bytes as f64 / 1e6,
        ));
    }
    lines
}

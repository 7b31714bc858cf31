//! Exchanges [`LinkReport`](crate::message::LinkReport)s with the other members.

use kupari_types::{AccountId, MemberSet};
use rand::RngExt;

use super::Leader;
use crate::aggregation::Aggregation;
use crate::aggregation::topology::LocalConditions;
use crate::message::AggregationMessage;

/// With less idle CPU time, the answers to members that catch up delay this member's own payments.
const MIN_ANSWERING_IDLE_PERCENT: u8 = 20;
/// Covers two measurements of the idle time.
const SLOW_ANSWER_DURATION_MS: u64 = 2_500;

impl Leader {
    /// Takes the transport's measurements.
    pub fn set_round_trips(&mut self, round_trips_ms: &[(AccountId, u32)]) {
        self.aggregation.ranking.topology.expire_base_round_trips(self.step.now_ms());
        for &(peer, round_trip_ms) in round_trips_ms {
            self.aggregation.ranking.topology.set_round_trip(peer, round_trip_ms);
        }
        let round_trips =
            self.aggregation.ranking.topology.measure_round_trips(&self.step.membership.committee);
        self.aggregation.pacemaker.set_round_trips(round_trips);
        self.aggregation.ranking.topology.expire_absences(&self.step);
        self.aggregation.attendance = None;
    }

    /// Like [`Self::set_round_trips`], and publishes this member's report if it is due.
    pub fn handle_round_trips(&mut self, round_trips_ms: &[(AccountId, u32)]) {
        self.set_round_trips(round_trips_ms);
        let step = &mut self.step;
        // The other members have the previous leader's report, and a broadcast would delay the catch-up.
        if self.catch_up.cut_sync.is_takeover_recent(step.now_ms()) {
            return self.aggregation.report_busy(step);
        }
        // A comparison with a few peers says little. And if an overloaded link has caused a failover,
        // the new leader's first report must not bring the shards back.
        let requests = &self.catch_up.cut_sync.requests;
        let is_untested = self.aggregation.ranking.topology.get_report(step.member).is_none()
            && requests.is_slow(step.now_ms());
        let is_undecided = self.aggregation.rejoin.is_undecided(step.now_ms());
        if !requests.is_overloaded()
            && (is_untested || is_undecided || !step.has_quorum_connected())
        {
            return;
        }
        // A new aggregator has enough to do without this broadcast.
        let Aggregation { pacemaker, ranking, aggregator, .. } = &mut self.aggregation;
        if pacemaker.is_ticking(step.now_ms())
            && ranking.iter_usable(step).nth(1) == Some(step.member)
        {
            aggregator.delegation.prepare_turn(step, &ranking.topology);
        }
        let conditions = LocalConditions {
            connected_peer_count: step.peers.connected_peer_count(),
            is_overloaded: requests.is_overloaded(),
            is_uplink_slow: self.aggregation.relay.burst_meter.is_uplink_slow(step.now_ms())
                || self.aggregation.rejoin.is_rejoining(step.now_ms()),
            is_cpu_bound: self.aggregation.pacemaker.is_cpu_bound(step.now_ms()),
            is_turn_near: self
                .aggregation
                .ranking
                .iter_usable(step)
                .skip(1)
                .take(2)
                .any(|next| next == step.member),
        };
        let (now_ms, nonce) = (step.now_ms(), step.rng.random());
        if let Some(report) = self.aggregation.link_reporter.poll_report(
            now_ms,
            &mut self.aggregation.ranking.topology,
            conditions,
            nonce,
        ) {
            tracing::debug!(quality = ?report.quality, report.broadcast_delay_ms, "reporting the links");
            let nonce = Some(nonce).filter(|_| !conditions.is_cpu_bound);
            step.broadcast(AggregationMessage::LinkReport { report, nonce });
            self.aggregation.rejoin.unreported_peers = MemberSet::default();
        }
    }

    pub fn handle_idle_cpu(&mut self, idle_percent: u8) {
        self.aggregation.handle_idle_cpu(&mut self.step, idle_percent);
        let now_ms = self.step.now_ms();
        if idle_percent < MIN_ANSWERING_IDLE_PERCENT
            && self.aggregation.pacemaker.is_loaded_over_distance(now_ms)
        {
            self.jobs.set_busy_until(now_ms + SLOW_ANSWER_DURATION_MS);
        }
    }

    /// Gives a newly connected `peer` the report that it has missed, and any resignation.
    pub(super) fn resend_link_report(&mut self, peer: AccountId) {
        if let Some(until_turn) = self.aggregation.ranking.find_own_resignation(&self.step)
            && self.step.is_version_9_active()
        {
            self.step.send(peer, AggregationMessage::ResignUntil { until_turn });
        }
        self.aggregation.rejoin.unreported_peers.insert(peer);
    }

    /// A rejoining member sends no report from before its absence, which would get it duties.
    pub(super) fn resend_deferred_reports(&mut self) {
        let Aggregation { rejoin, ranking, .. } = &mut self.aggregation;
        rejoin.update_isolation(&self.step);
        if rejoin.is_rejoining(self.step.now_ms())
            && ranking.topology.has_spare_bandwidth(self.step.member)
        {
            return;
        }
        let peers = std::mem::take(&mut rejoin.unreported_peers);
        if let Some(report) = ranking.topology.get_report(self.step.member) {
            for peer in peers.iter() {
                let report = report.clone();
                self.step.send(peer, AggregationMessage::LinkReport { report, nonce: None });
            }
        }
    }
}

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
        // A member with low bandwidth can count as absent, so without a retest it could sustain the backoff.
        let is_retest_allowed = pacemaker.has_absent_members()
            && !pacemaker.is_rejoining()
            && self.aggregation.link_reporter.needs_retest();
        let conditions = LocalConditions {
            connected_peer_count: step.peers.connected_peer_count(),
            is_overloaded: requests.is_overloaded(),
            is_uplink_slow: self.aggregation.relay.burst_meter.is_uplink_slow(step.now_ms())
                || self.aggregation.rejoin.is_rejoining(step.now_ms()),
            is_cpu_bound: self.aggregation.pacemaker.is_cpu_bound(step.now_ms())
                && !is_retest_allowed,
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

#[cfg(test)]
mod tests {
    use kupari_types::testing::TestNetwork;

    use super::*;
    use crate::Effect;
    use crate::message::{Distance, LinkQuality, LinkReport, PeerMessage};
    use crate::state::MemberState;
    use crate::step::{Step, StepOptions};

    const PEERS: [AccountId; 2] = [AccountId(1), AccountId(2)];
    const ROUND_TRIP_MS: u32 = 80;

    /// Returns the leader of member 0 of four. Member 3 is down, so the quorum is minimal.
    fn create_leader() -> Leader {
        let network = TestNetwork::new(4, 100);
        let Step { membership, member, tuning, now, rng, .. } = Step::from_test_network(&network);
        let state = MemberState::new(&membership, member);
        let options =
            StepOptions { membership, member, tuning, state, uncommitted_entries: &[], rng, now };
        let mut leader = Leader::new(options, network.keys[0].clone(), Default::default(), 1);
        for peer in PEERS {
            leader.step.peers.set_connected(peer, true);
            let distances = vec![Distance::from_ms(ROUND_TRIP_MS); 4];
            let report =
                LinkReport { distances, broadcast_delay_ms: 5, quality: LinkQuality::Good };
            leader.aggregation.ranking.topology.store_report(peer, report.into()).unwrap();
        }
        leader
    }

    /// Returns the number of bandwidth tests in `second_count` seconds. Each is queued for `delay_ms`.
    fn run_seconds(
        leader: &mut Leader,
        second_count: u64,
        delay_ms: u32,
        is_loaded: bool,
    ) -> usize {
        let mut test_count = 0;
        for _ in 0..second_count {
            leader.step.now.monotonic_ms += 1_000;
            let now_ms = leader.step.now_ms();
            let Aggregation { pacemaker, ranking, .. } = &mut leader.aggregation;
            pacemaker.handle_certificate(now_ms, if is_loaded { 100 } else { 1 }, false);
            pacemaker.update_backoff(now_ms, ranking.topology.assess_attendance(&leader.step), 1);
            assert_eq!(pacemaker.is_backing_off(), is_loaded);
            leader.handle_round_trips(&PEERS.map(|peer| (peer, ROUND_TRIP_MS)));
            for effect in std::mem::take(&mut leader.step.effects) {
                if let Effect::Broadcast(PeerMessage::Aggregation(message)) = effect
                    && let AggregationMessage::LinkReport { nonce: Some(nonce), .. } = message
                {
                    test_count += 1;
                    let Aggregation { link_reporter, ranking, .. } = &mut leader.aggregation;
                    let ack_ms = now_ms + u64::from(ROUND_TRIP_MS + delay_ms);
                    for peer in PEERS {
                        link_reporter.handle_ack(ack_ms, &ranking.topology, peer, nonce);
                    }
                }
            }
        }
        test_count
    }

    #[test]
    fn member_with_slow_tests_is_retested_during_a_backoff() {
        let get_quality =
            |leader: &Leader| leader.aggregation.ranking.topology.get_quality(AccountId(0));
        let mut leader = create_leader();
        run_seconds(&mut leader, 20, 250, false);
        assert_eq!(get_quality(&leader), LinkQuality::LowBandwidth);
        run_seconds(&mut leader, 60, 250, true);
        assert_eq!(get_quality(&leader), LinkQuality::LowBandwidth);

        run_seconds(&mut leader, 25, 5, true);
        assert_eq!(get_quality(&leader), LinkQuality::Good);
        assert_eq!(run_seconds(&mut leader, 300, 5, true), 0);
    }
}

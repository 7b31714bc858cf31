//! Assesses this member's links, and decides when to publish its [`LinkReport`].
//!
//! Each broadcast of the report is also a bandwidth test. It is 130 KB at 300 members, a third of
//! what an aggregator sends per round at peak load, and every peer acknowledges it. The time by which
//! the acknowledgements exceed the known round trips is the time that the broadcast was queued.

use std::sync::Arc;

use kupari_types::{AccountId, MemberSet, RateLimit};

use super::{DISTANCE_TOLERANCE_MS, StoredReport, Topology, compute_typical_distance_ms};
use crate::message::{Distance, LinkQuality, LinkReport};

/// An acknowledgement that takes longer counts as this late. Also the least time between reports.
const TEST_DURATION_MS: u64 = 1_500;
/// The mean time between reports while nothing changes. A report costs every member two messages.
const REPORT_INTERVAL_MS: u64 = 120_000;
/// The same while the member's turn as aggregator is near, and while it has reported low bandwidth.
const TURN_INTERVAL_MS: u64 = 10_000;
const RETEST_INTERVAL_MS: u64 = 20_000;
/// The least mean times between reports of a new quality and between other reports, however the
/// links change, after a burst of `MAX_REPORT_BURST`.
const QUALITY_INTERVAL_S: u64 = 10;
const UPDATE_INTERVAL_S: u64 = 30;
const MAX_REPORT_BURST: u64 = 5;
/// The time for which a member must seem distant, so that the others' reports have followed a change
/// that affects them all.
const DISTANT_CONFIRMATION_MS: u64 = 2_000;
/// What a report has on the wire besides one byte per member.
const REPORT_OVERHEAD_BYTES: usize = 130;
const DISTANT_MARGIN_MS: u32 = 20;
/// At 300 members, a link of under 15 Mbit/s adds this much to the median acknowledgement.
const LOW_BANDWIDTH_MARGIN_MS: u32 = 35;

struct BandwidthTest {
    nonce: u64,
    started_ms: u64,
    /// The peers that are asked to acknowledge it.
    peer_count: usize,
    acknowledgers: MemberSet,
    delays_ms: Vec<u32>,
}

/// What the reporter needs to know besides the [`Topology`].
#[derive(Clone, Copy, Default)]
pub(crate) struct LocalConditions {
    pub connected_peer_count: usize,
    pub is_overloaded: bool,
    /// Whether its uplink has delayed the shards of its own bundles.
    pub is_uplink_slow: bool,
    pub is_turn_near: bool,
    /// Whether rounds are mostly work. A test would then measure the peers' cores, and add to their load.
    pub is_cpu_bound: bool,
}

pub(crate) struct LinkReporter {
    member: AccountId,
    test: Option<BandwidthTest>,
    /// The results of the last two tests, the latest first. One slow test proves nothing.
    delays_ms: [u32; 2],
    /// Whether those results alone made the quality [`LinkQuality::LowBandwidth`] at the latest poll.
    needs_retest: bool,
    distant_since_ms: Option<u64>,
    published_ms: u64,
    polled_ms: u64,
    /// Varies by report, so that members that started together do not keep testing together.
    interval_ms: u64,
    /// In seconds. Separate, so that changing distances cannot hold back a change of quality.
    quality_limit: RateLimit,
    update_limit: RateLimit,
}

/// Returns the upper median, or 0 for no `values`.
fn compute_median(mut values: Vec<u32>) -> u32 {
    values.sort_unstable();
    values.get(values.len() / 2).copied().unwrap_or(0)
}

/// Returns whether more than a twentieth of the distances differ by more than their noise.
fn have_distances_changed(published: &[Distance], measured: &[Distance]) -> bool {
    let changed = published.iter().zip(measured).filter(|&(old, new)| {
        let (shorter_ms, longer_ms) = (old.min(new).as_ms(), old.max(new).as_ms());
        longer_ms > shorter_ms * 5 / 4 + DISTANCE_TOLERANCE_MS
    });
    changed.count() > measured.len() / 20
}

impl Topology {
    /// Returns how long the median member takes to send `byte_count`, by the bandwidth tests.
    pub fn estimate_typical_send_ms(&self, byte_count: usize) -> u64 {
        let reports = self.reports.iter().flatten();
        let delay_ms =
            compute_median(reports.map(|stored| stored.report.broadcast_delay_ms.into()).collect());
        // The median acknowledgement waits for half of the broadcast.
        let member_count = self.reports.len();
        let tested_bytes = member_count * (member_count + REPORT_OVERHEAD_BYTES) / 2;
        u64::from(delay_ms) * byte_count as u64 / tested_bytes as u64
    }
}

impl LinkReporter {
    pub fn new(member: AccountId) -> Self {
        Self {
            member,
            test: None,
            delays_ms: [0; 2],
            needs_retest: false,
            distant_since_ms: None,
            published_ms: 0,
            polled_ms: 0,
            interval_ms: 0,
            quality_limit: RateLimit::new(1, (MAX_REPORT_BURST - 1) * QUALITY_INTERVAL_S),
            update_limit: RateLimit::new(1, (MAX_REPORT_BURST - 1) * UPDATE_INTERVAL_S),
        }
    }

    pub fn forget_tests(&mut self) {
        (self.test, self.delays_ms, self.needs_retest) = (None, [0; 2], false);
    }

    /// Returns whether only another bandwidth test can improve the member's quality.
    pub fn needs_retest(&self) -> bool {
        self.needs_retest
    }

    pub fn handle_ack(&mut self, now_ms: u64, topology: &Topology, peer: AccountId, nonce: u64) {
        if let Some(test) = self.test.as_mut().filter(|test| test.nonce == nonce)
            && test.acknowledgers.insert(peer)
        {
            let elapsed_ms = (now_ms - test.started_ms).min(TEST_DURATION_MS) as u32;
            test.delays_ms
                .push(elapsed_ms.saturating_sub(topology.distances[peer.index()].as_ms()));
        }
    }

    /// Returns a report if one is due, and stores it in `topology`. The caller broadcasts it with
    /// the random `nonce`, unless the members are CPU-bound. To be called at least once a second.
    pub fn poll_report(
        &mut self,
        now_ms: u64,
        topology: &mut Topology,
        conditions: LocalConditions,
        nonce: u64,
    ) -> Option<Arc<LinkReport>> {
        self.test.take_if(|test| conditions.is_cpu_bound || test.peer_count == 0);
        if let Some(mut test) =
            self.test.take_if(|test| now_ms >= test.started_ms + TEST_DURATION_MS)
        {
            test.delays_ms.resize(test.peer_count, TEST_DURATION_MS as u32);
            self.delays_ms = [compute_median(test.delays_ms), self.delays_ms[0]];
        }
        let compute_network_median = |get_value: fn(&StoredReport) -> u32| {
            compute_median(topology.reports.iter().flatten().map(get_value).collect())
        };
        let median_delay_ms =
            compute_network_median(|stored| stored.report.broadcast_delay_ms.into());
        let [is_latest_slow, is_previous_slow] =
            self.delays_ms.map(|delay_ms| delay_ms > 2 * median_delay_ms + LOW_BANDWIDTH_MARGIN_MS);
        let is_distant = self.update_distant_state(
            now_ms,
            compute_typical_distance_ms(&topology.distances),
            compute_network_median(|stored| stored.typical_distance_ms),
        );
        let quality = if conditions.is_overloaded {
            LinkQuality::Overloaded
        } else if is_latest_slow && is_previous_slow || conditions.is_uplink_slow {
            LinkQuality::LowBandwidth
        } else if is_distant {
            LinkQuality::Distant
        } else {
            LinkQuality::Good
        };
        self.needs_retest = quality == LinkQuality::LowBandwidth && !conditions.is_uplink_slow;

        let interval_ms = match quality {
            _ if conditions.is_turn_near => TURN_INTERVAL_MS,
            LinkQuality::LowBandwidth => RETEST_INTERVAL_MS,
            _ => self.interval_ms,
        };
        let published = topology.get_report(self.member);
        let is_new_quality = published.is_none_or(|report| report.quality != quality);
        // The distances of a full link change with its queue, and each report adds to that queue.
        let is_outdated = quality < LinkQuality::LowBandwidth
            && !conditions.is_cpu_bound
            && (is_latest_slow
                || published.is_some_and(|report| {
                    have_distances_changed(&report.distances, &topology.distances)
                }));
        if conditions.is_cpu_bound && quality == LinkQuality::Good {
            // Postponing the period keeps the members' tests apart when the load ends.
            self.published_ms += now_ms - self.polled_ms.max(self.published_ms);
        }
        self.polled_ms = now_ms;
        let is_periodic = now_ms >= self.published_ms + interval_ms
            && !(conditions.is_cpu_bound && quality == LinkQuality::Good);
        let is_due = is_new_quality || is_outdated || is_periodic;
        let (limit, cost_s) = match is_new_quality {
            true => (&mut self.quality_limit, QUALITY_INTERVAL_S),
            false if !is_periodic => (&mut self.update_limit, UPDATE_INTERVAL_S),
            // `interval_ms` limits these.
            false => (&mut self.quality_limit, 0),
        };
        // Every payment waits for an aggregator's report of a slow uplink.
        let awaits_test = self.test.is_some() && !(is_new_quality && conditions.is_uplink_slow);
        if !is_due || awaits_test || limit.get_ready_ms() > now_ms {
            return None;
        }
        limit.charge_units(now_ms, cost_s);
        self.published_ms = now_ms;
        self.interval_ms = REPORT_INTERVAL_MS / 2 + nonce % REPORT_INTERVAL_MS;
        self.test = Some(BandwidthTest {
            nonce,
            started_ms: now_ms,
            peer_count: if conditions.is_cpu_bound { 0 } else { conditions.connected_peer_count },
            acknowledgers: MemberSet::default(),
            delays_ms: Vec::new(),
        });
        let broadcast_delay_ms = self.delays_ms[0].min(self.delays_ms[1]) as u16;
        let report = Arc::new(LinkReport {
            distances: topology.distances.clone(),
            broadcast_delay_ms,
            quality,
        });
        topology.store_report(self.member, report.clone()).expect("it has one distance per member");
        Some(report)
    }

    /// Returns whether a typical distance of `own_ms` has been far above the members' `median_ms`
    /// for `DISTANT_CONFIRMATION_MS`. The threshold has hysteresis.
    fn update_distant_state(&mut self, now_ms: u64, own_ms: u32, median_ms: u32) -> bool {
        let percent = if self.distant_since_ms.is_some() { 125 } else { 140 };
        if own_ms <= median_ms * percent / 100 + DISTANT_MARGIN_MS {
            self.distant_since_ms = None;
            return false;
        }
        now_ms >= *self.distant_since_ms.get_or_insert(now_ms) + DISTANT_CONFIRMATION_MS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MEMBER_COUNT: u16 = 30;

    /// Member 0 among peers that report 80 ms to everybody, and a broadcast delay of 5 ms.
    struct Fixture {
        reporter: LinkReporter,
        topology: Topology,
        now_ms: u64,
        report_count: usize,
    }

    impl Fixture {
        fn new() -> Self {
            let (reporter, topology) =
                (LinkReporter::new(AccountId(0)), Topology::new(MEMBER_COUNT.into()));
            let mut fixture = Self { reporter, topology, now_ms: 0, report_count: 0 };
            fixture.store_peer_reports(MEMBER_COUNT - 1, 80, 5);
            fixture
        }

        fn store_peer_reports(&mut self, count: u16, distance_ms: u32, broadcast_delay_ms: u16) {
            let distances = vec![Distance::from_ms(distance_ms); MEMBER_COUNT.into()];
            let report = LinkReport { distances, broadcast_delay_ms, quality: LinkQuality::Good };
            for peer in (1..=count).map(AccountId::from) {
                self.topology.store_report(peer, Arc::new(report.clone())).unwrap();
            }
        }

        /// Returns the published quality after `second_count` seconds on the given links.
        fn run_seconds(
            &mut self,
            second_count: u64,
            distance_ms: u32,
            delay_ms: u32,
        ) -> LinkQuality {
            let connected_peer_count = usize::from(MEMBER_COUNT) - 1;
            let conditions = LocalConditions { connected_peer_count, ..Default::default() };
            for _ in 0..second_count {
                self.now_ms += 1_000;
                let (peers, nonce) = ((1..MEMBER_COUNT).map(AccountId::from), self.now_ms);
                peers.clone().for_each(|peer| self.topology.set_round_trip(peer, distance_ms));
                let report =
                    self.reporter.poll_report(self.now_ms, &mut self.topology, conditions, nonce);
                self.report_count += usize::from(report.is_some());
                let ack_ms = self.now_ms + u64::from(distance_ms + delay_ms);
                peers
                    .for_each(|peer| self.reporter.handle_ack(ack_ms, &self.topology, peer, nonce));
            }
            self.topology.get_quality(AccountId(0))
        }
    }

    #[test]
    fn quality_follows_the_links_in_both_directions() {
        let mut fixture = Fixture::new();
        assert_eq!(fixture.run_seconds(60, 100, 30), LinkQuality::Good);
        assert_eq!(fixture.run_seconds(3, 180, 5), LinkQuality::Distant);
        assert_eq!(fixture.run_seconds(2, 80, 5), LinkQuality::Good);
        assert_eq!(fixture.run_seconds(185, 80, 250), LinkQuality::LowBandwidth);
        assert_eq!(fixture.run_seconds(25, 80, 5), LinkQuality::Good);
    }

    #[test]
    fn member_is_good_if_all_links_are_as_bad_as_its_own() {
        let mut fixture = Fixture::new();
        fixture.store_peer_reports(MEMBER_COUNT - 1, 300, 250);
        assert_eq!(fixture.run_seconds(60, 300, 250), LinkQuality::Good);
    }

    #[test]
    fn third_of_the_members_reporting_perfect_links_takes_no_turn_from_a_typical_member() {
        let mut fixture = Fixture::new();
        fixture.store_peer_reports(MEMBER_COUNT / 3, 1, 0);
        assert_eq!(fixture.run_seconds(60, 80, 40), LinkQuality::Good);
    }

    #[test]
    fn links_that_keep_changing_cause_a_bounded_number_of_reports() {
        let mut fixture = Fixture::new();
        for second in 0..300 {
            fixture.run_seconds(1, [20, 100, 400][second % 3], 5);
        }
        assert_eq!(fixture.report_count as u64, 300 / UPDATE_INTERVAL_S + MAX_REPORT_BURST);
    }
}

//! The measured distances between members, and the quality of their links.
//!
//! The transport times every link. Each member publishes its distances in a [`LinkReport`], so that
//! an aggregator knows all of them.
//!
//! # What a false report can do
//!
//! A peer can lengthen its round trip, but not shorten it below the kernel's measurement. The
//! distance between two members is the larger of their two figures. So no report makes a member seem
//! near to an honest one, or changes the distance between two honest ones. A reported quality
//! applies only to its sender. Reports do move the medians with which a member compares itself, but
//! f members cannot move a median beyond a quartile of the honest ones.

mod reporter;

use std::collections::BTreeMap;
use std::sync::Arc;

use kupari_types::{AccountId, Committee, MemberSet};

pub(crate) use self::reporter::{LinkReporter, LocalConditions};
use super::busy::BusyReports;
use super::rejoin::REJOIN_DURATION_MS;
use crate::chain::pacemaker::RoundTrips;
use crate::chain::pacemaker::backoff::Attendance;
use crate::message::{Distance, LinkQuality, LinkReport};
use crate::step::Step;
use crate::step::invalid::InvalidData;

/// Round trips that differ by no more than this count as equal.
pub(crate) const DISTANCE_TOLERANCE_MS: u32 = 12;
/// However far away they are, this many peers count as near.
const MIN_NEAR_PEER_COUNT: usize = 3;
/// Congested members skip their turns while one member in this many remains.
const MIN_AGGREGATOR_SHARE_DIVISOR: usize = 6;
/// The return of more than one member in this many loads the others.
const REJOINING_SHARE_DIVISOR: usize = 30;
/// A peer's minimum round trip is kept for one to two such periods.
const BASE_ROUND_TRIP_PERIOD_MS: u64 = 30_000;

#[derive(Clone)]
struct StoredReport {
    report: Arc<LinkReport>,
    typical_distance_ms: u32,
}

pub(crate) struct Topology {
    /// How long members that share cores may wait for one.
    pub sharing_delay_ms: u64,
    /// By peer: this member's latest measurement.
    distances: Vec<Distance>,
    /// By peer: the minimum measurement of the current period and of the previous one.
    min_distances: Vec<[Option<Distance>; 2]>,
    period_end_ms: u64,
    pub busy_reports: BusyReports,
    /// By member, this one included.
    reports: Vec<Option<StoredReport>>,
    /// The peers that have reported no spare bandwidth since their link closed, or ever. Each with the time of its link's
    /// latest change.
    absent: BTreeMap<AccountId, u64>,
    /// The number of the other members whose quality is [`LinkQuality::Good`].
    good_count: usize,
    /// The members that have signalled congestion, and the rest of each site that mostly has.
    congested: MemberSet,
    /// Whether enough others can take their turns.
    can_skip_congested: bool,
    /// Those of them that relay no shards.
    pub relieved: MemberSet,
}

/// The reachable peers, as sources of repair.
pub(crate) struct RepairSources<'a> {
    /// The nearest ones. Empty only if `all` is.
    pub near: Vec<AccountId>,
    pub all: Vec<AccountId>,
    topology: &'a Topology,
}

impl RepairSources<'_> {
    /// Returns the round trip to `peer` without queueing delay, or 0 if it is not measured.
    pub fn get_base_round_trip_ms(&self, peer: AccountId) -> u32 {
        self.topology.get_base_round_trip_ms(peer)
    }

    /// Returns the peers that are not near, or all if there is none.
    pub fn list_far_peers(&self) -> Vec<AccountId> {
        let near: MemberSet = self.near.iter().copied().collect();
        let is_far = |peer: &AccountId| !near.contains(*peer) || self.near.len() == self.all.len();
        self.all.iter().copied().filter(is_far).collect()
    }
}

/// Returns the mean of the middle third of the measured `distances`. Unlike the median, it does not
/// jump when half of the members are in one location.
fn compute_typical_distance_ms(distances: &[Distance]) -> u32 {
    let mut measured_ms: Vec<u32> =
        distances.iter().map(|distance| distance.as_ms()).filter(|&ms| ms > 0).collect();
    measured_ms.sort_unstable();
    let trimmed_count = measured_ms.len() / 3;
    let middle = &measured_ms[trimmed_count..measured_ms.len() - trimmed_count];
    middle.iter().sum::<u32>().checked_div(middle.len() as u32).unwrap_or(0)
}

impl Topology {
    pub fn new(member_count: usize) -> Self {
        Self {
            sharing_delay_ms: 0,
            distances: vec![Distance::default(); member_count],
            min_distances: vec![[None; 2]; member_count],
            period_end_ms: 0,
            busy_reports: BusyReports::default(),
            reports: vec![None; member_count],
            absent: BTreeMap::new(),
            good_count: member_count,
            congested: MemberSet::default(),
            can_skip_congested: false,
            relieved: MemberSet::default(),
        }
    }

    /// The new accounts count as unmeasured in every stored report.
    pub fn add_accounts(&mut self, account_count: usize) {
        self.good_count += account_count - self.reports.len();
        self.distances.resize(account_count, Distance::default());
        self.min_distances.resize(account_count, [None; 2]);
        self.reports.resize(account_count, None);
        for stored in
            self.reports.iter_mut().flatten().filter(|it| it.report.distances.len() < account_count)
        {
            Arc::make_mut(&mut stored.report).distances.resize(account_count, Distance::default());
        }
    }

    pub fn set_round_trip(&mut self, peer: AccountId, round_trip_ms: u32) {
        let distance = Distance::from_ms(round_trip_ms);
        self.distances[peer.index()] = distance;
        let [current, _] = &mut self.min_distances[peer.index()];
        *current = Some(distance.min(current.unwrap_or(distance)));
    }

    /// Returns the round trip to `peer` without queueing delay, or 0 if it is not measured.
    pub fn get_base_round_trip_ms(&self, peer: AccountId) -> u32 {
        self.min_distances[peer.index()].into_iter().flatten().min().unwrap_or_default().as_ms()
    }

    pub fn congested(&self) -> &MemberSet {
        &self.congested
    }

    pub fn set_congested(&mut self, congested: MemberSet) {
        (self.congested, self.can_skip_congested) = (congested, false);
        let members = (0..self.reports.len() as u32).map(AccountId);
        let others = members.filter(|&it| self.takes_turns(it) && !self.congested.contains(it));
        self.can_skip_congested =
            MIN_AGGREGATOR_SHARE_DIVISOR * others.count() >= self.reports.len();
    }

    /// Returns those of `peers` that are about as near as the nearest ones, whatever the queueing delay.
    pub fn list_neighbors(&self, mut peers: Vec<AccountId>) -> Vec<AccountId> {
        let bases = self.min_distances.iter().filter_map(|periods| periods.iter().flatten().min());
        let mut bases = Vec::from_iter(bases.copied());
        let Some(last_index) = bases.len().checked_sub(1) else { return Vec::new() };
        let base_ms = bases.select_nth_unstable(last_index.min(MIN_NEAR_PEER_COUNT - 1)).1.as_ms();
        let distances_ms = 1..=base_ms * 3 / 2 + DISTANCE_TOLERANCE_MS;
        peers.retain(|&peer| distances_ms.contains(&self.get_base_round_trip_ms(peer)));
        peers
    }

    /// Like [`Self::list_neighbors`], but without those whose latest round trips were all longer, unless few remain.
    pub fn list_current_neighbors(&self, peers: Vec<AccountId>) -> Vec<AccountId> {
        let neighbors = self.list_neighbors(peers);
        let is_current = |peer: &AccountId| {
            self.distances[peer.index()].as_ms()
                <= self.get_base_round_trip_ms(*peer) + 2 * DISTANCE_TOLERANCE_MS
        };
        let current = Vec::from_iter(neighbors.iter().copied().filter(is_current));
        if current.len() < MIN_NEAR_PEER_COUNT { neighbors } else { current }
    }

    /// Returns the round trip within which this member has `peer_count` peers, or 0 if fewer are measured.
    pub fn get_nth_distance_ms(&self, peer_count: usize) -> u32 {
        let mut measured = self.distances.clone();
        measured.retain(|distance| distance.as_ms() > 0);
        let index = peer_count.checked_sub(1).filter(|&index| index < measured.len());
        index.map_or(0, |index| measured.select_nth_unstable(index).1.as_ms())
    }

    /// Starts a new period of minimum round trips if one is due, so that a longer route is learned.
    pub fn expire_base_round_trips(&mut self, now_ms: u64) {
        if now_ms >= self.period_end_ms {
            self.period_end_ms = now_ms + BASE_ROUND_TRIP_PERIOD_MS;
            for [current, previous] in &mut self.min_distances {
                *previous = current.take().or(*previous);
            }
        }
    }

    pub fn store_report(
        &mut self,
        member: AccountId,
        report: Arc<LinkReport>,
    ) -> Result<(), InvalidData> {
        if report.distances.len() != self.distances.len() {
            return Err(InvalidData::OTHER_ACCOUNT_COUNT);
        }
        self.good_count -= usize::from(self.is_good(member));
        if report.quality < LinkQuality::LowBandwidth {
            self.absent.remove(&member);
        }
        let typical_distance_ms = compute_typical_distance_ms(&report.distances);
        self.reports[member.index()] = Some(StoredReport { report, typical_distance_ms });
        self.good_count += usize::from(self.is_good(member));
        Ok(())
    }

    pub fn handle_peer_link(&mut self, now_ms: u64, peer: AccountId, is_connected: bool) {
        if !is_connected || self.get_report(peer).is_none() || self.absent.contains_key(&peer) {
            self.good_count -= usize::from(self.is_good(peer));
            self.absent.insert(peer, now_ms);
        }
    }

    /// Restores the earlier report of each peer that has been connected for too long to send none. Only this end
    /// may have seen its link fail.
    pub fn expire_absences(&mut self, step: &Step) {
        let is_due = |&(&peer, &ms): &(&AccountId, &u64)| {
            step.peers.is_connected(peer) && step.now_ms() >= ms + REJOIN_DURATION_MS
        };
        for peer in Vec::from_iter(self.absent.iter().filter(is_due).map(|(&peer, _)| peer)) {
            if self.get_report(peer).is_some_and(|it| it.quality < LinkQuality::LowBandwidth) {
                self.absent.remove(&peer);
                self.good_count += usize::from(self.is_good(peer));
            }
        }
    }

    fn is_good(&self, member: AccountId) -> bool {
        self.get_quality(member) == LinkQuality::Good && !self.absent.contains_key(&member)
    }

    pub fn assess_attendance(&self, step: &Step) -> Attendance {
        let (committee, now_ms) = (&step.membership.committee, step.now_ms());
        let reachable = committee.members().filter(|&it| step.peers.is_reachable(it, now_ms));
        let (mut present_count, mut rejoining_count) = (0, 0);
        for member in reachable {
            match self.absent.get(&member) {
                None => present_count += 1,
                Some(ms) => rejoining_count += usize::from(now_ms < ms + 2 * REJOIN_DURATION_MS),
            }
        }
        if present_count <= committee.quorum_size() + committee.fault_tolerance() / 4 {
            Attendance::Minimal
        } else if rejoining_count > (committee.member_count() / REJOINING_SHARE_DIVISOR).max(2) {
            Attendance::Rejoining
        } else {
            Attendance::Normal
        }
    }

    pub fn get_report(&self, member: AccountId) -> Option<&Arc<LinkReport>> {
        self.reports[member.index()].as_ref().map(|stored| &stored.report)
    }

    /// Returns the quality that `member` has published, or the best one if it has published none.
    pub fn get_quality(&self, member: AccountId) -> LinkQuality {
        self.get_report(member).map(|report| report.quality).unwrap_or_default()
    }

    /// Returns whether `member` takes its turns as aggregator. All do if the members with good links
    /// are so few that none of them need be honest, and absent ones too if the others are that few. A congested one does
    /// only if few others do.
    pub fn takes_turns(&self, member: AccountId) -> bool {
        let is_avoided = self.can_skip_congested && self.congested.contains(member);
        let is_few = |count: usize| 3 * count < self.reports.len();
        !is_avoided
            && (self.is_good(member)
                || is_few(self.good_count)
                    && (!self.absent.contains_key(&member)
                        || is_few(self.reports.len() - self.absent.len())))
    }

    /// Returns whether `member` reports bandwidth to spare for others.
    pub fn has_spare_bandwidth(&self, member: AccountId) -> bool {
        !self.congested.contains(member)
            && !self.absent.contains_key(&member)
            && self
                .get_report(member)
                .is_some_and(|report| report.quality < LinkQuality::LowBandwidth)
    }

    /// Returns the larger of the round trips that `first` and `second` report for their link.
    pub fn get_distance_ms(&self, first: AccountId, second: AccountId) -> u32 {
        let get_reported = |from: AccountId, to: AccountId| {
            self.get_report(from).map(|report| report.distances[to.index()])
        };
        get_reported(first, second).max(get_reported(second, first)).unwrap_or_default().as_ms()
    }

    /// Returns this member's round trips to the quorums of `committee`, each 0 if too few peers are measured.
    pub fn measure_round_trips(&self, committee: &Committee) -> RoundTrips {
        let sort_measured = |distances: Vec<Distance>| {
            let measured = distances.into_iter().map(|distance| u64::from(distance.as_ms()));
            let mut measured_ms = Vec::from_iter(measured.filter(|&ms| ms > 0));
            measured_ms.sort_unstable();
            measured_ms
        };
        let bases = self.min_distances.iter().filter_map(|periods| periods.iter().flatten().min());
        let [current_ms, base_ms] =
            [self.distances.clone(), bases.copied().collect()].map(sort_measured);
        let rank = committee.quorum_size().saturating_sub(2);
        let [quorum_ms, base_quorum_ms] =
            [&current_ms, &base_ms].map(|ms| ms.get(rank).copied().unwrap_or(0));
        let spare = base_ms.get(rank + committee.fault_tolerance().div_ceil(2)).or(base_ms.last());
        RoundTrips { quorum_ms, base_quorum_ms, base_spare_quorum_ms: spare.copied().unwrap_or(0) }
    }

    /// Finds the nearest of the `reachable_peers` by this member's own measurements. Those without
    /// spare bandwidth are omitted, unless no other is as near.
    pub fn list_repair_sources(&self, reachable_peers: Vec<AccountId>) -> RepairSources<'_> {
        let get_distance_ms = |peer: &AccountId| match self.distances[peer.index()].as_ms() {
            0 => Distance::from_ms(u32::MAX).as_ms(),
            measured_ms => measured_ms,
        };
        let mut near = reachable_peers.clone();
        near.sort_by_key(get_distance_ms);
        let base_ms = near.iter().take(MIN_NEAR_PEER_COUNT).next_back().map_or(0, get_distance_ms);
        near.retain(|peer| get_distance_ms(peer) <= base_ms * 3 / 2 + DISTANCE_TOLERANCE_MS);
        if near.iter().any(|&peer| self.has_spare_bandwidth(peer)) {
            near.retain(|&peer| self.has_spare_bandwidth(peer));
        }
        RepairSources { near, all: reachable_peers, topology: self }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_report(round_trips_ms: &[u32], quality: LinkQuality) -> Arc<LinkReport> {
        let distances = round_trips_ms.iter().copied().map(Distance::from_ms).collect();
        Arc::new(LinkReport { distances, broadcast_delay_ms: 0, quality })
    }

    #[test]
    fn member_cannot_report_itself_nearer_than_its_peer_measures() {
        let mut topology = Topology::new(2);
        topology.store_report(AccountId(0), create_report(&[0, 180], LinkQuality::Good)).unwrap();
        topology.store_report(AccountId(1), create_report(&[1, 0], LinkQuality::Good)).unwrap();
        assert_eq!(topology.get_distance_ms(AccountId(1), AccountId(0)), 180);
        assert!(
            topology.store_report(AccountId(1), create_report(&[1], LinkQuality::Good)).is_err()
        );
    }

    #[test]
    fn silent_or_returned_member_takes_no_turn_while_a_third_of_the_members_have_reported() {
        let (mut topology, members) = (Topology::new(6), [0, 1, 2, 3, 4, 5].map(AccountId));
        members.iter().for_each(|&member| topology.handle_peer_link(0, member, true));
        assert_eq!(members.map(|it| topology.takes_turns(it)), [true; 6]);
        for &member in &members[..3] {
            topology.store_report(member, create_report(&[1; 6], LinkQuality::Distant)).unwrap();
        }
        assert_eq!(
            members.map(|it| topology.takes_turns(it)),
            [true, true, true, false, false, false]
        );
        for is_connected in [false, true] {
            topology.handle_peer_link(0, members[0], is_connected);
        }
        for (quality, expected) in [(LinkQuality::LowBandwidth, false), (LinkQuality::Good, true)] {
            assert!(!topology.takes_turns(members[0]) && !topology.has_spare_bandwidth(members[0]));
            topology.store_report(members[0], create_report(&[1; 6], quality)).unwrap();
            assert_eq!(topology.takes_turns(members[0]), expected);
        }
    }

    #[test]
    fn peer_that_has_not_noticed_a_failed_link_becomes_present_again() {
        let mut step = Step::from_test_network(&kupari_types::testing::TestNetwork::new(4, 0));
        let (mut topology, peers) = (Topology::new(4), [1, 2].map(AccountId));
        for (peer, quality) in peers.into_iter().zip([LinkQuality::Good, LinkQuality::LowBandwidth])
        {
            step.peers.set_connected(peer, true);
            topology.store_report(peer, create_report(&[1; 4], quality)).unwrap();
            [false, true].into_iter().for_each(|it| topology.handle_peer_link(0, peer, it));
        }
        for (now_ms, expected) in
            [(REJOIN_DURATION_MS - 1, [false; 2]), (REJOIN_DURATION_MS, [true, false])]
        {
            step.now.monotonic_ms = now_ms;
            topology.expire_absences(&step);
            assert_eq!(peers.map(|it| topology.takes_turns(it)), expected);
        }
    }

    #[test]
    fn base_round_trip_excludes_queueing_delay_and_follows_a_longer_route() {
        let (mut topology, peer) = (Topology::new(2), AccountId(1));
        for (period, round_trip_ms, expected_ms) in
            [(0, 80, 80), (0, 500, 80), (1, 500, 80), (1, 120, 80), (2, 500, 120), (2, 12, 12)]
        {
            topology.expire_base_round_trips(period * BASE_ROUND_TRIP_PERIOD_MS);
            topology.set_round_trip(peer, round_trip_ms);
            let sources = topology.list_repair_sources(vec![peer]);
            assert_eq!(sources.get_base_round_trip_ms(peer), expected_ms);
        }
    }

    #[test]
    fn near_peers_exclude_distant_unmeasured_and_low_bandwidth_ones() {
        let (mut topology, peers) = (Topology::new(7), Vec::from_iter((1..7).map(AccountId)));
        for (&peer, round_trip_ms) in peers.iter().zip([80, 2, 9, 1, 3]) {
            topology.set_round_trip(peer, round_trip_ms);
            let quality = if peer.0 == 4 { LinkQuality::LowBandwidth } else { LinkQuality::Good };
            topology.store_report(peer, create_report(&[1; 7], quality)).unwrap();
        }
        assert_eq!(topology.list_repair_sources(peers).near, [2, 5, 3].map(AccountId));
    }
}

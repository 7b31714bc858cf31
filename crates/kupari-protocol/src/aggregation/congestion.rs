//! Relieves the members whose links are congested.
//!
//! A member whose [`probe`] finds a standing queue tells all others, and gives up its relay duty and its turns.
//! That halves what it sends, and costs nobody else. But it still receives every bundle and passes it to
//! its followers, and a quorum need not wait for it, so no round shows its backlog. Most of those bytes are headers,
//! whose rate follows the interval. So if whole sites signal, the aggregators lengthen the interval.
//!
//! Scattered signals, which busy processors can cause, do not slow the network. Byzantine members can pose as a
//! congested site. They then lengthen the interval to a fixed value, but leave the other members' timeouts and windows alone.

mod probe;

use std::collections::BTreeMap;

use kupari_types::{AccountId, MemberSet};

use self::probe::QueueProbe;
use super::topology::{DISTANCE_TOLERANCE_MS, Topology};
use crate::chain::pacemaker::{CongestionLevel, Pacemaker};
use crate::message::AggregationMessage;
use crate::step::Step;

/// How long a signal counts.
const SIGNAL_LIFETIME_MS: u64 = 24_000;
/// The same if its sender has not signalled lately. A route that has become longer also causes one.
const FIRST_SIGNAL_LIFETIME_MS: u64 = 16_000;
/// Relief hides the congestion, so the sender relays again for this long before its signal expires. That tests its link
/// while the interval is still long, and no payment depends on it as an aggregator.
const TRIAL_MS: u64 = 8_000;
/// The time after a probe in which none starts, if it has found a queue and otherwise.
const SIGNAL_INTERVAL_MS: u64 = 5_000;
const PROBE_INTERVAL_MS: u64 = 200;
/// A new leader starts no probe for this long. Its handshakes, or those of a whole network, delay echoes too.
const STARTUP_MS: u64 = 10_000;
/// Members that vanish or return load the others' cores before those back off. So a member's first signal is dropped if it
/// arrives this long before or after a backoff begins. A real queue causes another one after the backoff.
const BACKOFF_MARGINS_MS: [u64; 2] = [5_000, 3_000];
/// The network slows down for sites with more than one member in this many, but not for a single member.
const CONGESTED_SHARE_DIVISOR: usize = 12;

pub(crate) struct Congestion {
    /// By member: when its latest signal expires.
    expiry_times_ms: BTreeMap<AccountId, u64>,
    /// By member: when its latest signal arrived, unless that repeats a recent one.
    first_signal_times_ms: BTreeMap<AccountId, u64>,
    /// When the backoff for absent members began.
    backoff_start_ms: Option<u64>,
    /// When the set of members with a signal may next have changed.
    next_change_ms: u64,
    probe: Option<QueueProbe>,
    next_probe_ms: u64,
    /// Whether a member of this site has signalled since the latest probe began.
    has_neighbor_signal: bool,
}

impl Congestion {
    pub fn new(step: &Step) -> Self {
        Self {
            expiry_times_ms: BTreeMap::new(),
            first_signal_times_ms: BTreeMap::new(),
            backoff_start_ms: None,
            next_change_ms: u64::MAX,
            probe: None,
            next_probe_ms: step.now_ms() + STARTUP_MS,
            has_neighbor_signal: false,
        }
    }

    pub fn handle_signal(&mut self, step: &Step, topology: &Topology, member: AccountId) {
        let (now_ms, previous_ms) = (step.now_ms(), self.expiry_times_ms.get(&member).copied());
        let is_repeated = previous_ms.is_some_and(|it| now_ms < it + SIGNAL_LIFETIME_MS);
        let lifetime_ms = if is_repeated { SIGNAL_LIFETIME_MS } else { FIRST_SIGNAL_LIFETIME_MS };
        self.expiry_times_ms.insert(member, now_ms + lifetime_ms);
        self.first_signal_times_ms.remove(&member);
        self.first_signal_times_ms.extend((!is_repeated).then_some((member, now_ms)));
        if previous_ms.is_none_or(|expiry_ms| expiry_ms <= now_ms + TRIAL_MS) {
            self.next_change_ms = 0;
            self.has_neighbor_signal |= !topology.list_neighbors(vec![member]).is_empty();
        }
    }

    pub fn handle_echo_reply(&mut self, now_ms: u64, peer: AccountId, nonce: u64) {
        self.probe.iter_mut().for_each(|probe| probe.handle_reply(now_ms, peer, nonce));
    }

    fn drop_false_signals(&mut self, now_ms: u64, has_absent_members: bool) {
        self.backoff_start_ms = has_absent_members.then(|| self.backoff_start_ms.unwrap_or(now_ms));
        let [before_ms, after_ms] = BACKOFF_MARGINS_MS;
        let Some(start_ms) = self.backoff_start_ms.filter(|ms| now_ms < ms + after_ms) else {
            return;
        };
        for (member, _) in
            self.first_signal_times_ms.extract_if(.., |_, ms| start_ms < *ms + before_ms)
        {
            self.expiry_times_ms.remove(&member);
            self.next_change_ms = 0;
        }
    }

    /// Probes the links if a delay `is_suspected`, and passes the members' signals to `topology` and `pacemaker`.
    pub fn advance(
        &mut self,
        step: &mut Step,
        topology: &mut Topology,
        pacemaker: &mut Pacemaker,
        is_suspected: bool,
    ) {
        let now_ms = step.now_ms();
        self.drop_false_signals(now_ms, pacemaker.has_absent_members());
        // Busy cores delay echoes too.
        if self.probe.is_none()
            && now_ms >= self.next_probe_ms
            && (std::mem::take(&mut self.has_neighbor_signal) || is_suspected)
            && !pacemaker.is_cpu_bound(now_ms)
        {
            self.probe = Some(QueueProbe::new(step, topology));
        }
        if let Some(has_queue) = self.probe.as_mut().and_then(|it| it.advance(step, topology)) {
            let delay_ms = if has_queue { SIGNAL_INTERVAL_MS } else { PROBE_INTERVAL_MS };
            (self.probe, self.next_probe_ms) = (None, now_ms + delay_ms);
            if has_queue {
                tracing::debug!("signalling congestion");
                step.broadcast(AggregationMessage::Congested);
            }
        }
        if now_ms >= self.next_change_ms {
            let expiry_times_ms = self.expiry_times_ms.values();
            let change_times_ms = expiry_times_ms.flat_map(|&ms| [ms - TRIAL_MS, ms]);
            self.next_change_ms =
                change_times_ms.filter(|&ms| now_ms < ms).min().unwrap_or(u64::MAX);
            let [congested, relieved] = [now_ms, now_ms + TRIAL_MS].map(|time_ms| {
                let current = self.expiry_times_ms.iter().filter(|&(_, &ms)| time_ms < ms);
                let signallers: MemberSet = current.map(|(&member, _)| member).collect();
                let site_members = find_congested_sites(step, topology, &signallers);
                if time_ms == now_ms {
                    pacemaker.set_congestion(compute_level(step, &signallers, &site_members));
                }
                signallers.iter().chain(site_members.iter()).collect()
            });
            topology.relieved = relieved;
            topology.set_congested(congested);
        }
    }
}

/// Returns the members around each of the `signallers` of which most have signalled.
fn find_congested_sites(step: &Step, topology: &Topology, signallers: &MemberSet) -> MemberSet {
    let mut congested = MemberSet::default();
    for center in signallers.iter() {
        if congested.contains(center) {
            continue;
        }
        let is_near = |&member: &AccountId| {
            member == center || topology.get_distance_ms(center, member) <= DISTANCE_TOLERANCE_MS
        };
        let site = Vec::from_iter(step.membership.committee.members().filter(is_near));
        if 2 * site.iter().filter(|&&member| signallers.contains(member)).count() > site.len() {
            site.into_iter().for_each(|member| _ = congested.insert(member));
        }
    }
    congested
}

fn compute_level(step: &Step, signallers: &MemberSet, site_members: &MemberSet) -> CongestionLevel {
    let committee = &step.membership.committee;
    if site_members.len() <= (committee.member_count() / CONGESTED_SHARE_DIVISOR).max(1) {
        CongestionLevel::None
    } else if site_members.contains(step.member) || signallers.len() > committee.fault_tolerance() {
        CongestionLevel::Confirmed
    } else {
        CongestionLevel::Reported
    }
}

#[cfg(test)]
mod tests {
    use kupari_types::testing::TestNetwork;

    use super::*;
    use crate::message::{Distance, LinkQuality, LinkReport};

    #[test]
    fn only_first_signals_near_the_start_of_a_backoff_are_dropped() {
        let mut step = Step::from_test_network(&TestNetwork::new(7, 0));
        let (mut congestion, topology) = (Congestion::new(&step), Topology::new(7));
        for (time_ms, member) in
            [(0, 1), (0, 2), (6_000, 2), (6_000, 3), (7_000, 4), (9_000, 5), (10_000, 6)]
        {
            step.now.monotonic_ms = time_ms;
            congestion.handle_signal(&step, &topology, AccountId(member));
            congestion.drop_false_signals(time_ms, time_ms >= 7_000);
        }
        assert_eq!(Vec::from_iter(congestion.expiry_times_ms.keys().map(|it| it.0)), [1, 2, 6]);
    }

    #[test]
    fn only_sites_that_mostly_signal_slow_the_network_until_their_signals_expire() {
        use CongestionLevel::{Confirmed, None, Reported};
        // Six sites of four members, of which the first has this member.
        let cases: [(&[u32], _, _); 4] = [
            (&[1, 4, 5, 8, 9, 12, 16, 20], None, 8),
            (&[4, 5, 6], Reported, 4),
            (&[1, 2, 3], Confirmed, 4),
            (&[4, 5, 6, 7, 8, 9, 10, 11], Confirmed, 8),
        ];
        for (signallers, expected_level, expected_count) in cases {
            let mut step = Step::from_test_network(&TestNetwork::new(24, 0));
            let (topology, pacemaker) =
                (&mut Topology::new(24), &mut Pacemaker::new(&step.tuning, 24));
            for member in 0..24 {
                let get_distance =
                    |other: u32| Distance::from_ms(if other / 4 == member / 4 { 2 } else { 80 });
                let distances = (0..24).map(get_distance).collect();
                let report =
                    LinkReport { distances, broadcast_delay_ms: 0, quality: LinkQuality::Good };
                topology.store_report(AccountId(member), report.into()).unwrap();
            }
            let mut congestion = Congestion::new(&step);
            for &member in signallers {
                congestion.handle_signal(&step, topology, AccountId(member));
            }
            for expected in [(expected_level, expected_count), (None, 0)] {
                congestion.advance(&mut step, topology, pacemaker, false);
                let skipped = (0..24).filter(|&member| !topology.takes_turns(AccountId(member)));
                assert_eq!((pacemaker.congestion(), skipped.count()), expected, "{signallers:?}");
                step.now.monotonic_ms += FIRST_SIGNAL_LIFETIME_MS;
            }
        }
    }
}

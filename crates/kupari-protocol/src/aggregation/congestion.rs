//! Slows the whole network down while the links of many members are congested.
//!
//! A quorum need not wait for those members, so no round shows their backlog, and it would grow until their
//! repair saturates the links. Most bytes are headers, whose rate follows the interval. So a member whose
//! shards keep arriving late says so. If enough do, all members lengthen the interval and the timeouts, and
//! payers keep one batch in flight.
//!
//! Byzantine members can cause that falsely. The congested pace is fixed, so they cannot slow it further.

mod probe;

use self::probe::QueueProbe;
use super::topology::Topology;
use crate::tuning::get_switch;
use std::collections::BTreeMap;

use kupari_types::{AccountId, MemberSet};

use crate::message::AggregationMessage;
use crate::step::Step;

/// How long a signal counts. A longer interval hides the congestion, so each expiry tests the links again.
const SIGNAL_LIFETIME_MS: u64 = 20_000;
/// The least time between the signals of a member.
const SIGNAL_INTERVAL_MS: u64 = SIGNAL_LIFETIME_MS / 2;
/// A new leader sends no signal for this long. Its handshakes, or those of a whole network, delay shards too.
const STARTUP_MS: u64 = 12_000;
/// The network slows down for one member in this many, but not for a single one.
const CONGESTED_SHARE_DIVISOR: usize = 12;

pub(crate) struct Congestion {
    /// By member: when its signal expires.
    expiry_times_ms: BTreeMap<AccountId, u64>,
    next_expiry_ms: u64,
    next_signal_ms: u64,
    busy_until_ms: BTreeMap<AccountId, u64>,
    next_busy_change_ms: u64,
    probe: Option<QueueProbe>,
    next_probe_ms: u64,
    has_busy_neighbor: bool,
    pub is_site_busy: bool,
}

impl Congestion {
    pub fn new(step: &Step) -> Self {
        let next_signal_ms = step.now_ms() + STARTUP_MS;
        Self { expiry_times_ms: BTreeMap::new(), next_expiry_ms: 0, next_signal_ms, busy_until_ms: BTreeMap::new(), next_busy_change_ms: u64::MAX, probe: None, next_probe_ms: next_signal_ms, has_busy_neighbor: false, is_site_busy: false }
    }

    pub fn handle_busy_link(&mut self, step: &Step, topology: &Topology, member: AccountId) {
        self.busy_until_ms.insert(member, step.now_ms() + get_switch!("F_LIFE", 20_000));
        self.next_busy_change_ms = 0;
        self.has_busy_neighbor |= u64::from(topology.get_base_round_trip_ms(member)) <= topology.get_neighbor_distance_ms();
    }

    pub fn handle_reply(&mut self, now_ms: u64, peer: AccountId, nonce: u64) {
        self.probe.iter_mut().for_each(|probe| probe.handle_reply(now_ms, peer, nonce));
    }

    /// Returns the members with busy links, if those have changed.
    pub fn advance_probe(&mut self, step: &mut Step, topology: &Topology, is_suspect: bool) -> Option<MemberSet> {
        let now_ms = step.now_ms();
        if self.probe.is_none() && now_ms >= self.next_probe_ms && (std::mem::take(&mut self.has_busy_neighbor) || is_suspect) && get_switch!("F_PROBE", 1) > 0 {
            self.probe = Some(QueueProbe::new(step, topology));
        }
        if let Some(has_queue) = self.probe.as_mut().and_then(|probe| probe.advance(step, topology)) {
            self.probe = None;
            self.next_probe_ms = now_ms + if has_queue { get_switch!("F_LIFE", 20_000) / 4 } else { 200 };
            if has_queue {
                tracing::debug!("signalling a busy link");
                step.broadcast(AggregationMessage::LinkBusy);
            }
        }
        (now_ms >= self.next_busy_change_ms).then(|| {
            self.busy_until_ms.retain(|_, until_ms| now_ms < *until_ms);
            self.next_busy_change_ms = self.busy_until_ms.values().min().copied().unwrap_or(u64::MAX);
            self.busy_until_ms.keys().copied().collect()
        })
    }

    pub fn handle_signal(&mut self, now_ms: u64, member: AccountId) {
        self.expiry_times_ms.insert(member, now_ms + SIGNAL_LIFETIME_MS);
    }

    /// Signals if this member's shards `are_late`. Returns the congested members, or none if they are few.
    pub fn advance(&mut self, step: &mut Step, are_late: bool) -> MemberSet {
        let now_ms = step.now_ms();
        if are_late && now_ms >= self.next_signal_ms {
            tracing::debug!("signalling congestion");
            self.next_signal_ms = now_ms + SIGNAL_INTERVAL_MS;
            step.broadcast(AggregationMessage::Congested);
        }
        if now_ms >= self.next_expiry_ms {
            self.expiry_times_ms.retain(|_, expiry_ms| now_ms < *expiry_ms);
            let first_ms = self.expiry_times_ms.values().min().copied();
            self.next_expiry_ms = first_ms.unwrap_or(now_ms + SIGNAL_LIFETIME_MS);
        }
        let member_count = step.membership.committee.member_count();
        match self.expiry_times_ms.len() > (member_count / CONGESTED_SHARE_DIVISOR).max(1) {
            true => self.expiry_times_ms.keys().copied().collect(),
            false => MemberSet::default(),
        }
    }
}

#[cfg(test)]
mod tests {
    use kupari_types::testing::TestNetwork;

    use super::*;

    #[test]
    fn network_is_congested_while_more_than_a_twelfth_of_the_members_have_signalled() {
        let mut step = Step::from_test_network(&TestNetwork::new(24, 0));
        let mut congestion = Congestion::new(&step);
        let signals = [(0, 1), (1, 1), (2, 2), (3, 3), (SIGNAL_LIFETIME_MS + 1, 3)];
        let counts = signals.map(|(now_ms, member)| {
            step.now.monotonic_ms = now_ms;
            congestion.handle_signal(now_ms, AccountId(member));
            congestion.advance(&mut step, false).len()
        });
        assert_eq!(counts, [0, 0, 0, 3, 0]);
    }
}

//! The Unix time by which payments become due and expire, so that one wrong clock decides neither.
//!
//! There are three sources: this node, the ledger, and the median of the other members. A time has
//! passed only if two sources say so, and is still ahead only if two say that. With all three that is
//! their median, which lies between the two right ones. With two that disagree, a payment that depends
//! on the difference waits. The other sources advance with the monotonic clock between samples.
//!
//! While the ledger's time has no upper bound, the members' clocks, including this node's, provide it.

use std::collections::BTreeMap;

use kupari_types::{Committee, MemberId, Time};

use crate::message::{ClockMessage, PeerMessage};
use crate::step::ledger_clock::LedgerClock;

/// The time between a member's broadcasts of its clock.
const BROADCAST_INTERVAL_MS: u64 = 60_000;
/// How far the node may be ahead of the other sources, whose samples took time to arrive.
const DELIVERY_MS: u64 = 500;
/// How far the node's clock may be off and still provide timestamps. They stay comparable with the
/// clocks of the member's clients, and a late sample does not move them.
const TIMESTAMP_TOLERANCE_MS: u64 = 10_000;
/// How late a quorum's samples may have been processed: one pause of this node delays them all. It is
/// half the default expiry, so that a node with a fast clock still pays new payments without the ledger.
const MAX_SAMPLE_DELAY_MS: u64 = 12 * 3_600_000;

/// Bounds on the Unix time that hold if at most one source is wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct TimeBounds {
    pub earliest_ms: u64,
    pub latest_ms: u64,
}

pub(crate) struct WallClock {
    ledger: LedgerClock,
    /// Each peer's Unix time at this node's monotonic time 0.
    peer_origins: BTreeMap<MemberId, u64>,
    /// The least number of those that counts as a source. Fewer may be mostly Byzantine.
    min_peer_count: usize,
    /// Their lower and upper median.
    median_origins: Option<[u64; 2]>,
    /// The lowest origin that a quorum of peers does not exceed. Delayed samples never decrease it.
    quorum_origin: Option<u64>,
    /// The time of the member's latest record when this leader started.
    inherited_ms: u64,
    next_broadcast_ms: u64,
}

impl WallClock {
    pub fn new(committee: &Committee, inherited_ms: u64) -> Self {
        Self {
            ledger: LedgerClock::new(committee),
            peer_origins: BTreeMap::new(),
            min_peer_count: committee.quorum_size() - 1,
            median_origins: None,
            quorum_origin: None,
            inherited_ms,
            next_broadcast_ms: 0,
        }
    }

    pub fn set_ledger_clock(&mut self, clock: LedgerClock) {
        self.ledger = clock;
    }

    pub fn handle_peer_time(&mut self, now: Time, peer: MemberId, unix_ms: u64) {
        self.peer_origins.insert(peer, unix_ms.saturating_sub(now.monotonic_ms));
        let mut origins = Vec::from_iter(self.peer_origins.values().copied());
        let count = origins.len();
        if count >= self.min_peer_count {
            self.median_origins = Some(
                [(count - 1) / 2, count / 2].map(|index| *origins.select_nth_unstable(index).1),
            );
        }
        let quorum_origin = (count > self.min_peer_count)
            .then(|| *origins.select_nth_unstable(self.min_peer_count).1);
        self.quorum_origin = self.quorum_origin.max(quorum_origin);
    }

    /// Returns the message for all peers if it is due. It sets no timer, because any later step will do.
    pub fn poll_broadcast(&mut self, now: Time) -> Option<PeerMessage> {
        (self.next_broadcast_ms <= now.monotonic_ms).then(|| {
            self.next_broadcast_ms = now.monotonic_ms + BROADCAST_INTERVAL_MS;
            PeerMessage::Clock(ClockMessage::Time { unix_ms: now.unix_ms })
        })
    }

    /// Returns the peers' lower and upper median. Half the samples may be Byzantine, and so one of the two.
    fn get_peer_times(&self, now: Time) -> Option<[u64; 2]> {
        Some(self.median_origins?.map(|origin_ms| origin_ms.saturating_add(now.monotonic_ms)))
    }

    /// Returns the peers' time while the ledger cannot outvote a fast upper median: the time between
    /// the two medians that is nearest to the later of the other sources.
    fn estimate_peer_ms(&self, now: Time) -> Option<u64> {
        let [low_ms, high_ms] = self.get_peer_times(now)?;
        let later_ms = now.unix_ms.max(self.ledger.clamp_time(now.monotonic_ms, 0));
        (!self.ledger.has_upper_bound()).then(|| later_ms.clamp(low_ms, high_ms))
    }

    /// Returns the time of a quorum of peers plus `delay_ms`, while the ledger has no sample.
    fn get_quorum_limit_ms(&self, now: Time, delay_ms: u64) -> Option<u64> {
        let origin_ms = self.quorum_origin.filter(|_| !self.ledger.is_set())?;
        Some(origin_ms.saturating_add(now.monotonic_ms + delay_ms))
    }

    pub fn get_bounds(&self, now: Time) -> TimeBounds {
        let [peer_low_ms, peer_high_ms] =
            [0, 1].map(|index| Some(self.get_peer_times(now)?[index]));
        // A node whose own clock is slow cannot tell which median is wrong.
        let peer_high_ms = (self.estimate_peer_ms(now))
            .filter(|peer_ms| peer_ms.saturating_sub(now.unix_ms) <= TIMESTAMP_TOLERANCE_MS)
            .or(peer_high_ms);
        let ledger_low_ms =
            self.ledger.is_set().then(|| self.ledger.clamp_time(now.monotonic_ms, 0));
        // A block may have been old when it arrived, so the ledger's time is a range.
        let ledger_high_ms = if self.ledger.has_upper_bound() {
            Some(self.ledger.clamp_time(now.monotonic_ms, peer_high_ms.unwrap_or(0)))
        } else if self.ledger.is_set() {
            ledger_low_ms.max(peer_high_ms)
        } else {
            self.get_quorum_limit_ms(now, MAX_SAMPLE_DELAY_MS)
        };
        let select_median = |[first_ms, second_ms]: [u64; 2]| {
            now.unix_ms
                .clamp(first_ms.min(second_ms), first_ms.max(second_ms).saturating_add(DELIVERY_MS))
        };
        // A missing source votes for neither bound.
        let earliest_ms =
            select_median([peer_low_ms, ledger_low_ms].map(|low_ms| low_ms.unwrap_or(0)));
        let latest_ms = match [peer_high_ms, ledger_high_ms] {
            [None, None] => now.unix_ms.max(self.inherited_ms),
            high_times => select_median(high_times.map(|high_ms| high_ms.unwrap_or(u64::MAX))),
        };
        TimeBounds { earliest_ms, latest_ms }
    }

    /// Returns the time for records and answers. In doubt it is the later one, because a payment's
    /// default expiry counts from it.
    pub fn get_timestamp_ms(&self, now: Time) -> u64 {
        // A single peer can make payments wait, but does not date them against both other sources.
        let ledger_ms = self.ledger.clamp_time(now.monotonic_ms, now.unix_ms);
        if self.peer_origins.len() == 1
            && self.ledger.is_set()
            && now.unix_ms.abs_diff(ledger_ms) <= TIMESTAMP_TOLERANCE_MS
        {
            return now.unix_ms;
        }
        let limit_ms =
            self.estimate_peer_ms(now).map_or(u64::MAX, |peer_ms| peer_ms.max(now.unix_ms));
        let quorum_limit_ms = self.get_quorum_limit_ms(now, DELIVERY_MS).unwrap_or(u64::MAX);
        let latest_ms = self.get_bounds(now).latest_ms.min(limit_ms).min(quorum_limit_ms);
        if now.unix_ms.abs_diff(latest_ms) <= TIMESTAMP_TOLERANCE_MS {
            now.unix_ms
        } else {
            latest_ms
        }
    }
}

#[cfg(test)]
mod tests {
    use kupari_types::testing::TestNetwork;

    use super::*;

    const TRUE_MS: u64 = 1_800_000_000_000;

    /// Returns the clock of a node that has heard of `block_times` and `peer_times`.
    fn create_clock(own_ms: u64, block_times: &[u64], peer_times: &[u64]) -> (WallClock, Time) {
        let mut clock = WallClock::new(&TestNetwork::new(4, 0).committee, 0);
        let now = Time { monotonic_ms: 7, unix_ms: own_ms };
        block_times
            .iter()
            .for_each(|&time_ms| clock.ledger.handle_block(now.monotonic_ms, time_ms));
        for (peer, &unix_ms) in (1..).map(MemberId).zip(peer_times) {
            clock.handle_peer_time(now, peer, unix_ms);
        }
        (clock, now)
    }

    fn compute_bounds(own_ms: u64, ledger_ms: Option<u64>, peer_times: &[u64]) -> TimeBounds {
        let (clock, now) = create_clock(own_ms, ledger_ms.as_slice(), peer_times);
        clock.get_bounds(now)
    }

    /// Checks that the upper bound and the timestamp are the true time.
    #[track_caller]
    fn assert_true_time(own_ms: u64, block_times: &[u64], peer_times: &[u64]) {
        let (clock, now) = create_clock(own_ms, block_times, peer_times);
        let TimeBounds { earliest_ms, latest_ms } = clock.get_bounds(now);
        assert!(earliest_ms <= latest_ms);
        for time_ms in [latest_ms, clock.get_timestamp_ms(now)] {
            assert!((TRUE_MS..=TRUE_MS + DELIVERY_MS).contains(&time_ms), "time_ms is {time_ms}");
        }
    }

    #[test]
    fn blocks_from_before_an_outage_confirm_no_slow_clock() {
        let stale_ms = TRUE_MS - 600_000;
        for block_count in 1..=3 {
            let block_times = Vec::from_iter(stale_ms..stale_ms + block_count);
            for slow_ms in [1, stale_ms, TRUE_MS - 60_000] {
                assert_true_time(slow_ms, &block_times, &[TRUE_MS; 2]);
                assert_true_time(TRUE_MS, &block_times, &[slow_ms, TRUE_MS]);
            }
        }
    }

    #[test]
    fn members_outvote_one_wrong_clock_without_the_ledger() {
        for wrong_ms in [1, TRUE_MS - 60_000, TRUE_MS + 60_000, u64::MAX] {
            assert_true_time(TRUE_MS, &[], &[wrong_ms, TRUE_MS]);
            assert_true_time(TRUE_MS, &[], &[wrong_ms, TRUE_MS, TRUE_MS]);
        }
        for slow_ms in [1, TRUE_MS - 60_000] {
            assert_true_time(slow_ms, &[], &[TRUE_MS; 3]);
        }
        for fast_ms in [TRUE_MS + 60_000, u64::MAX] {
            let (clock, now) = create_clock(fast_ms, &[], &[TRUE_MS; 3]);
            let earliest_ms = TRUE_MS + DELIVERY_MS;
            let latest_ms = fast_ms.min(earliest_ms + MAX_SAMPLE_DELAY_MS);
            assert_eq!(clock.get_bounds(now), TimeBounds { earliest_ms, latest_ms });
            assert_eq!(clock.get_timestamp_ms(now), earliest_ms);
        }
        // Slow peers that are no quorum do not outvote the node.
        assert_true_time(TRUE_MS, &[], &[1, 1, TRUE_MS]);
    }

    #[test]
    fn delayed_samples_do_not_lower_the_upper_bound() {
        for delay_ms in [3_800, 60_000, 3_600_000] {
            assert_eq!(compute_bounds(TRUE_MS, None, &[TRUE_MS - delay_ms; 3]).latest_ms, TRUE_MS);
        }
    }

    #[test]
    fn delayed_samples_do_not_lower_the_timestamp() {
        let (mut clock, start) = create_clock(TRUE_MS, &[], &[TRUE_MS; 3]);
        let now = Time { monotonic_ms: start.monotonic_ms + 82_000, unix_ms: TRUE_MS + 82_000 };
        for peer in (1..=3).map(MemberId) {
            clock.handle_peer_time(now, peer, TRUE_MS + BROADCAST_INTERVAL_MS);
        }
        assert_eq!(clock.get_timestamp_ms(now), now.unix_ms);
    }

    #[test]
    fn one_wrong_source_of_three_is_outvoted() {
        for wrong_ms in [1, TRUE_MS - 60_000, TRUE_MS + 60_000, u64::MAX / 2] {
            let block_times = [3, 2, 1, 0].map(|age_ms| TRUE_MS - age_ms);
            let (clock, now) = create_clock(TRUE_MS, &block_times, &[wrong_ms, wrong_ms, u64::MAX]);
            for bounds in [
                compute_bounds(wrong_ms, Some(TRUE_MS), &[TRUE_MS; 2]),
                compute_bounds(TRUE_MS, Some(wrong_ms), &[TRUE_MS; 2]),
                clock.get_bounds(now),
                compute_bounds(wrong_ms, Some(TRUE_MS), &[TRUE_MS, wrong_ms, TRUE_MS]),
            ] {
                assert!((TRUE_MS..TRUE_MS + 2_000).contains(&bounds.latest_ms), "{bounds:?}");
                assert!(bounds.earliest_ms.abs_diff(TRUE_MS) <= DELIVERY_MS, "{bounds:?}");
            }
        }
    }

    #[test]
    fn one_byzantine_peer_moves_no_timestamp_while_the_ledger_is_down() {
        for wrong_ms in [1, u64::MAX] {
            let mut clock = WallClock::new(&TestNetwork::new(4, 0).committee, 0);
            let now = Time { monotonic_ms: 7, unix_ms: TRUE_MS };
            clock.handle_peer_time(now, MemberId(1), wrong_ms);
            clock.handle_peer_time(now, MemberId(2), TRUE_MS);
            assert_eq!(clock.get_timestamp_ms(now), TRUE_MS);
        }
    }

    #[test]
    fn bounds_of_two_sources_contain_the_true_time() {
        for wrong_ms in [1, TRUE_MS + 60_000] {
            for bounds in [
                compute_bounds(wrong_ms, Some(TRUE_MS), &[]),
                compute_bounds(wrong_ms, None, &[TRUE_MS; 2]),
                compute_bounds(TRUE_MS, Some(wrong_ms), &[]),
                compute_bounds(TRUE_MS, None, &[wrong_ms; 2]),
                compute_bounds(wrong_ms, Some(TRUE_MS), &[wrong_ms]),
                compute_bounds(wrong_ms, Some(TRUE_MS), &[wrong_ms, TRUE_MS]),
            ] {
                assert!(
                    bounds.earliest_ms <= TRUE_MS + DELIVERY_MS && TRUE_MS <= bounds.latest_ms,
                    "{bounds:?}"
                );
            }
        }
        assert_eq!(compute_bounds(TRUE_MS, None, &[]).earliest_ms, DELIVERY_MS);
    }
}

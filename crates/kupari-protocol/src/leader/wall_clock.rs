//! The Unix time by which payments become due and expire, so that one wrong clock decides neither.
//!
//! There are three sources: this node, the ledger, and the median of the other members. A time has
//! passed only if two sources say so, and is still ahead only if two say that. With all three that is
//! their median, which lies between the two right ones. With two that disagree, a payment that depends
//! on the difference waits. The other sources advance with the monotonic clock between samples.

use std::collections::BTreeMap;

use kupari_types::{Committee, MemberId, Time};

use super::LedgerClock;
use crate::message::PeerMessage;

/// The time between a member's broadcasts of its clock.
const BROADCAST_INTERVAL_MS: u64 = 60_000;
/// How far the node may be ahead of the other sources, whose samples took time to arrive.
const DELIVERY_MS: u64 = 500;
/// How far the node's clock may be off and still provide timestamps. They stay comparable with the
/// clocks of the member's clients, and a late sample does not move them.
const TIMESTAMP_TOLERANCE_MS: u64 = 10_000;

/// Bounds on the Unix time that hold if at most one source is wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct TimeBounds {
    pub earliest_ms: u64,
    pub latest_ms: u64,
}

pub(super) struct WallClock {
    ledger: LedgerClock,
    /// Each peer's Unix time at this node's monotonic time 0.
    peer_origins: BTreeMap<MemberId, u64>,
    /// The least number of those that counts as a source. Fewer may be mostly Byzantine.
    min_peer_count: usize,
    /// Their lower and upper median.
    median_origins: Option<[u64; 2]>,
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
    }

    /// Returns the message for all peers if it is due. It sets no timer, because any later step will do.
    pub fn poll_broadcast(&mut self, now: Time) -> Option<PeerMessage> {
        (self.next_broadcast_ms <= now.monotonic_ms).then(|| {
            self.next_broadcast_ms = now.monotonic_ms + BROADCAST_INTERVAL_MS;
            PeerMessage::Time { unix_ms: now.unix_ms }
        })
    }

    pub fn get_bounds(&self, now: Time) -> TimeBounds {
        let [peer_low_ms, peer_high_ms] =
            [0, 1].map(|index| Some(self.median_origins?[index].saturating_add(now.monotonic_ms)));
        // A block may have been old when it arrived, so the ledger's time is a range.
        let [ledger_low_ms, ledger_high_ms] = [0, peer_high_ms.unwrap_or(0)].map(|unix_ms| {
            self.ledger.is_set().then(|| self.ledger.clamp_time(now.monotonic_ms, unix_ms))
        });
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
        let latest_ms = match self.median_origins {
            // Half the samples may be Byzantine, and only the ledger would bound their upper median.
            Some([low_origin_ms, _]) if !self.ledger.is_set() => {
                now.unix_ms.max(low_origin_ms.saturating_add(now.monotonic_ms))
            }
            _ => self.get_bounds(now).latest_ms,
        };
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

    /// Returns the bounds of a node that has heard of `ledger_ms` and `peer_times`.
    fn compute_bounds(own_ms: u64, ledger_ms: Option<u64>, peer_times: &[u64]) -> TimeBounds {
        let mut clock = WallClock::new(&TestNetwork::new(4, 0).committee, 0);
        let now = Time { monotonic_ms: 7, unix_ms: own_ms };
        ledger_ms
            .into_iter()
            .for_each(|time_ms| clock.ledger.handle_block(now.monotonic_ms, time_ms));
        for (peer, &unix_ms) in (1..).map(MemberId).zip(peer_times) {
            clock.handle_peer_time(now, peer, unix_ms);
        }
        clock.get_bounds(now)
    }

    #[test]
    fn one_wrong_source_of_three_is_outvoted() {
        for wrong_ms in [1, TRUE_MS - 60_000, TRUE_MS + 60_000, u64::MAX / 2] {
            for bounds in [
                compute_bounds(wrong_ms, Some(TRUE_MS), &[TRUE_MS; 2]),
                compute_bounds(TRUE_MS, Some(wrong_ms), &[TRUE_MS; 2]),
                compute_bounds(TRUE_MS, Some(TRUE_MS), &[wrong_ms, wrong_ms, u64::MAX]),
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

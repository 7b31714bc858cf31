//! Measures whether this member's uplink carries the shards of its own bundles.
//!
//! An aggregator sends about ten copies of each bundle at once. A link that is fast enough for the mean
//! load drops the end of that burst, and every payment then waits for retransmissions. So an echo
//! request follows the last shards on their links. If several bursts in a row are slow, the member
//! reports a low bandwidth, and the payers move to another aggregator.

use kupari_types::AccountId;

use super::SUSPICION_MS;
use crate::aggregation::topology::Topology;

/// The relays that are asked after a burst.
pub(super) const ECHO_COUNT: usize = 9;
/// A burst is slow once this many replies are overdue. Dishonest or congested relays are seldom so many.
const MAX_OVERDUE_COUNT: usize = 6;
/// The least retransmission timeout. A busy machine or an idle connection causes shorter delays.
const MIN_DELAY_LIMIT_MS: u64 = 200;
const MAX_SLOW_BURST_COUNT: u32 = 3;
/// How long the member then reports a low bandwidth.
const SLOW_UPLINK_DURATION_MS: u64 = 20_000;

#[derive(Default)]
pub(crate) struct BurstMeter {
    nonce: u64,
    /// The relays that have not replied to the current test, each with its deadline.
    awaited: Vec<(AccountId, u64)>,
    slow_burst_count: u32,
    slow_until_ms: u64,
}

impl BurstMeter {
    /// Starts a test of a burst of `byte_count` that has ended with `relays`. Returns false if a test is
    /// running, or the relays are too few.
    pub(super) fn start_test(
        &mut self,
        now_ms: u64,
        topology: &Topology,
        relays: &[AccountId],
        byte_count: usize,
        nonce: u64,
    ) -> bool {
        if self.count_overdue(now_ms) >= MAX_OVERDUE_COUNT {
            self.finish_slow_test(now_ms);
        }
        if self.awaited.len() >= MAX_OVERDUE_COUNT || relays.len() < ECHO_COUNT {
            return false;
        }
        // Where every uplink is as slow, no other aggregator would do better.
        let limit_ms = (2 * topology.estimate_typical_send_ms(byte_count)).max(MIN_DELAY_LIMIT_MS);
        let get_deadline = |&relay: &AccountId| {
            (relay, now_ms + u64::from(topology.get_base_round_trip_ms(relay)) + limit_ms)
        };
        (self.nonce, self.awaited) = (nonce, relays.iter().map(get_deadline).collect());
        true
    }

    pub fn handle_reply(&mut self, now_ms: u64, relay: AccountId, nonce: u64) {
        if nonce == self.nonce && self.awaited.len() >= MAX_OVERDUE_COUNT {
            self.awaited.retain(|&(awaited, due_ms)| awaited != relay || due_ms < now_ms);
            if self.awaited.len() < MAX_OVERDUE_COUNT {
                self.slow_burst_count = 0;
            }
        }
    }

    /// Returns whether several recent bursts in a row were slow.
    pub fn is_uplink_slow(&self, now_ms: u64) -> bool {
        now_ms < self.slow_until_ms
    }

    /// Returns whether several replies to the latest burst have lately become overdue.
    pub(super) fn is_burst_late(&self, now_ms: u64) -> bool {
        let is_late =
            |&&(_, due_ms): &&(AccountId, u64)| (due_ms..due_ms + SUSPICION_MS).contains(&now_ms);
        self.awaited.len() >= MAX_OVERDUE_COUNT
            && self.awaited.iter().filter(is_late).count() >= MAX_OVERDUE_COUNT / 2
    }

    fn count_overdue(&self, now_ms: u64) -> usize {
        self.awaited.iter().filter(|&&(_, due_ms)| due_ms < now_ms).count()
    }

    fn finish_slow_test(&mut self, now_ms: u64) {
        tracing::debug!("the shards of a bundle left slowly");
        self.awaited.clear();
        self.slow_burst_count += 1;
        if self.slow_burst_count == MAX_SLOW_BURST_COUNT {
            (self.slow_burst_count, self.slow_until_ms) = (0, now_ms + SLOW_UPLINK_DURATION_MS);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn uplink_is_slow_only_if_most_replies_to_three_bursts_in_a_row_are_late() {
        let (topology, relays) = (Topology::new(300), Vec::from_iter((1..=9).map(AccountId)));
        let cases: [(&[usize], bool); 4] = [
            (&[6, 9, 6], true),
            (&[5; 9], false),
            (&[9, 9, 0, 9, 9], false),
            (&[0, 6, 6, 6], true),
        ];
        for (late_counts, expected) in cases {
            let (mut meter, mut now_ms) = (BurstMeter::default(), 0);
            for &late_count in late_counts.iter().chain(&[0]) {
                assert!(meter.start_test(now_ms, &topology, &relays, 400_000, now_ms));
                for (index, &relay) in relays.iter().enumerate().rev() {
                    meter.handle_reply(
                        now_ms + if index < late_count { 250 } else { 10 },
                        relay,
                        now_ms,
                    );
                }
                now_ms += 300;
            }
            assert_eq!(meter.is_uplink_slow(now_ms), expected, "{late_counts:?}");
            assert!(!meter.is_uplink_slow(now_ms + SLOW_UPLINK_DURATION_MS));
        }
    }
}

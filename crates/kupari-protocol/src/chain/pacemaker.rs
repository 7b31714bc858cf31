//! The pace of the network, as every member sees it from bundles and their certificates.
//!
//! Under load the network runs in cycles. A certificate reaches all members at once; each applies
//! it and builds its next batch in one sync; the batches reach the aggregator in one wave; the next
//! bundle takes the whole wave. A payment is then saved within two cycles, and a cycle costs each
//! node two syncs. All timeouts follow the measured round time, so none needs tuning for distance.

use crate::Tuning;

/// A bundle of this size means that another follows as soon as its payers return.
pub(crate) const BUSY_BATCH_COUNT: usize = 16;
/// A longer round comes from an outage or a stalling aggregator, and says nothing of the network.
const MAX_ROUND_MS: u64 = 800;
/// An aggregator is stalling if it raises the round time above this multiple of the baseline.
const STALL_FACTOR: u64 = 3;
/// The timeout of a member that learns of certificates only from its peers' cuts, seconds late.
const OVERLOADED_TIMEOUT_MS: u64 = 3_000;
const BASELINE_RISE_US_PER_MS: u64 = 10;

pub(crate) struct Pacemaker {
    min_timeout_ms: u64,
    max_interval_ms: u64,
    /// The time from a bundle to its certificate. It rises faster than it falls, because a timeout
    /// that fires on a loaded network adds to the load.
    round_us: u64,
    /// The lowest recent round time. It follows a rise only slowly.
    baseline_us: u64,
    /// The time and size of the latest certified bundle.
    certified_ms: u64,
    certified_batch_count: usize,
    /// The likely size of the next wave. The bundle after a long cycle overstates it.
    expected_count: usize,
    /// Until then a certificate is expected, and batching waits for it.
    next_certificate_by_ms: u64,
    has_endorsed_since_certificate: bool,
    /// Whether the member's link is too slow for it to see the pace.
    is_overloaded: bool,
}

impl Pacemaker {
    pub fn new(tuning: &Tuning, member_count: usize) -> Self {
        let max_interval_us = tuning.bundle_interval_us_per_member * member_count as u64;
        Self {
            min_timeout_ms: tuning.min_hedge_ms,
            max_interval_ms: max_interval_us / 1_000,
            round_us: max_interval_us,
            baseline_us: MAX_ROUND_MS * 1_000,
            certified_ms: 0,
            certified_batch_count: 0,
            expected_count: 0,
            next_certificate_by_ms: 0,
            has_endorsed_since_certificate: false,
            is_overloaded: false,
        }
    }

    pub fn get_round_ms(&self) -> u64 {
        self.round_us.div_ceil(1_000)
    }

    /// Returns the least time between an aggregator's bundles.
    pub fn get_interval_ms(&self) -> u64 {
        self.max_interval_ms.min(2 * self.get_round_ms())
    }

    /// Returns how long an aggregator may be silent, or a bundle uncertified, before it has failed.
    pub fn get_timeout_ms(&self) -> u64 {
        let min_timeout_ms =
            if self.is_overloaded { OVERLOADED_TIMEOUT_MS } else { self.min_timeout_ms };
        min_timeout_ms.max(4 * self.get_round_ms())
    }

    /// Returns how long a bundle may be ahead of the cut before its aggregator is told which batches are.
    pub fn get_deferral_delay_ms(&self) -> u64 {
        self.get_timeout_ms() / 2
    }

    pub fn is_overloaded(&self) -> bool {
        self.is_overloaded
    }

    pub fn set_overloaded(&mut self, is_overloaded: bool) {
        self.is_overloaded = is_overloaded;
    }

    pub fn handle_endorsement(&mut self, now_ms: u64) {
        if !std::mem::replace(&mut self.has_endorsed_since_certificate, true) {
            self.next_certificate_by_ms = now_ms + self.get_timeout_ms() / 2;
        }
    }

    pub fn handle_certificate(&mut self, now_ms: u64, received_ms: u64, batch_count: usize) {
        let sample_us = (now_ms - received_ms).min(MAX_ROUND_MS) * 1_000;
        let weight = if sample_us > self.round_us { 2 } else { 8 };
        self.round_us = (self.round_us * (weight - 1) + sample_us) / weight;
        let rise_us = (now_ms - self.certified_ms) * BASELINE_RISE_US_PER_MS;
        self.baseline_us = self.round_us.min(self.baseline_us + rise_us);
        self.expected_count = self.certified_batch_count.clamp(batch_count * 2 / 3, batch_count);
        (self.certified_ms, self.certified_batch_count) = (now_ms, batch_count);
        self.has_endorsed_since_certificate = false;
        let is_busy = batch_count >= BUSY_BATCH_COUNT;
        self.next_certificate_by_ms = if is_busy { now_ms + self.get_timeout_ms() / 2 } else { 0 };
    }

    /// Returns whether the latest certificate's aggregator has stretched the rounds, and if so takes
    /// most of that back. Otherwise a Byzantine member could lengthen the timeouts that are meant to catch it.
    ///
    /// The cause may be load instead. So each validation doubles the baseline, and after two in a row
    /// the longer rounds are accepted.
    pub fn detect_stall(&mut self) -> bool {
        let min_timeout_us = self.min_timeout_ms * 1_000;
        let is_stalling = self.round_us > min_timeout_us.max(STALL_FACTOR * self.baseline_us);
        if is_stalling {
            self.baseline_us = (2 * self.baseline_us).max(min_timeout_us / 2);
            self.round_us = self.baseline_us;
        }
        is_stalling
    }

    /// Returns until when the latest certificate shows that an aggregator is serving many payers.
    pub fn get_busy_until_ms(&self) -> u64 {
        let is_busy = self.certified_batch_count >= BUSY_BATCH_COUNT;
        if is_busy { self.certified_ms + self.get_timeout_ms() } else { 0 }
    }

    /// Returns whether a bundle of `batch_count` holds only stragglers from a busy aggregator's wave.
    /// If its certificate set the pace, the next bundle would leave without most of that wave.
    pub fn is_minor_bundle(&self, now_ms: u64, batch_count: usize) -> bool {
        now_ms < self.get_busy_until_ms() && 2 * batch_count < self.certified_batch_count
    }

    /// Returns when a payer stops waiting for the next certificate and builds a batch anyway. A batch built
    /// between certificates costs a sync of its own, is likely to miss the next bundle, and then
    /// holds back the payments behind it for a whole cycle.
    pub fn get_build_time_ms(&self) -> u64 {
        self.next_certificate_by_ms
    }

    /// Returns when an aggregator stops waiting for the wave, however little of it has arrived.
    pub fn get_launch_deadline_ms(&self) -> u64 {
        self.certified_ms + self.get_round_ms() * 3 / 2
    }

    /// Returns when an aggregator with `queued_count` batches, the last of which arrived at
    /// `last_arrival_ms`, stops waiting for the wave that follows a certificate.
    pub fn get_launch_time_ms(&self, queued_count: usize, last_arrival_ms: u64) -> u64 {
        let (latest_ms, batch_count) = (self.get_launch_deadline_ms(), self.expected_count);
        if 4 * queued_count < 3 * batch_count {
            return latest_ms;
        }
        // Every member is idle during this pause, so it shrinks as the wave nears its previous size:
        // from an eighth of a round with a quarter of the batches missing, to a 32nd with none.
        let missing_count = batch_count.saturating_sub(queued_count) as u64;
        let pause_32nds = 1 + 12 * missing_count / batch_count.max(1) as u64;
        latest_ms.min(last_arrival_ms + self.get_round_ms() * pause_32nds / 32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the number of stalls in 50 consecutive rounds of `round_ms`.
    fn count_stalls(pacemaker: &mut Pacemaker, round_ms: u64) -> usize {
        let run_round = |_: &u32| {
            let received_ms = pacemaker.certified_ms;
            pacemaker.handle_certificate(received_ms + round_ms, received_ms, 1);
            pacemaker.detect_stall()
        };
        (0..50).filter(run_round).count()
    }

    #[test]
    fn sudden_long_rounds_are_a_stall_at_most_twice() {
        let mut pacemaker = Pacemaker::new(&Tuning::default(), 300);
        assert_eq!(
            [20, 390, 20, 800].map(|round_ms| count_stalls(&mut pacemaker, round_ms)),
            [0, 0, 0, 2]
        );
        assert!(pacemaker.get_timeout_ms() > 3_000);
        // A network that is slow from the start has no stall.
        assert_eq!(count_stalls(&mut Pacemaker::new(&Tuning::default(), 300), 700), 0);
    }
}

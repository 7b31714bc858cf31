//! When a payer builds its batches, so that each arrives just before a tick of its aggregator.
//!
//! The aggregator tells the payer when a batch arrived and when its next tick is, both on its own
//! clock. The transit time thus includes the offset between the two clocks, which
//! cancels when the payer subtracts it from a tick. A false answer only shifts the payer's phase.
//!
//! The margin covers two delays. The payer measures every signing itself, so that part follows its machine
//! within a second. Reports are few, and a stalled aggregator distorts them. So only their minimum and median count.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};

/// The margin has this multiple of the mean time from building a batch to sending it.
const SIGNING_FACTOR: u64 = 2;
/// The weight of a new sample in that mean is the inverse of this.
const SIGNING_SMOOTHING_DIVISOR: u64 = 8;
/// For the rounding of both clocks, late timers, and the queue of submissions before a tick.
const MIN_MARGIN_MS: u64 = 10;
const MAX_TRANSIT_COUNT: usize = 8;
/// With fewer transit times, one outlier could be the median.
const MIN_JITTER_SAMPLE_COUNT: usize = 3;
/// A phase that is older than this many intervals may have drifted.
const MAX_AGE_INTERVAL_COUNT: u64 = 50;

/// An aggregator's answer to a submission. Times are on its monotonic clock, modulo 2^32.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TickReport {
    /// When the batch arrived.
    pub received_ms: u32,
    /// How long it waits for its bundle.
    pub wait_ms: u16,
    /// The time between bundles.
    pub interval_ms: u16,
}

#[derive(Clone, Copy)]
struct Phase {
    /// A time at which a batch of the least transit time is sent if it arrives exactly at a tick.
    send_ms: i64,
    interval_ms: u64,
    reported_ms: u64,
}

#[derive(Default)]
pub(crate) struct TickTracker {
    phase: Option<Phase>,
    /// The latest transit times to the current aggregator, including the clocks' offset. Latest first.
    transits_ms: VecDeque<u32>,
    /// Twice the difference between their median and their minimum.
    jitter_ms: u64,
    signing_us: u64,
}

impl TickTracker {
    /// Keeps the ticks until the new aggregator reports its own. It is `extra_transit_ms` further away than the old one.
    pub fn change_aggregator(&mut self, extra_transit_ms: i64) {
        self.transits_ms.clear();
        self.phase.iter_mut().for_each(|phase| phase.send_ms -= extra_transit_ms);
    }

    /// Takes the time from building a batch to sending it.
    pub fn handle_signing(&mut self, duration_ms: u64) {
        let max_ms = self.phase.map_or(MIN_MARGIN_MS, |phase| phase.interval_ms / 2);
        let kept_us = self.signing_us * (SIGNING_SMOOTHING_DIVISOR - 1);
        self.signing_us = (kept_us + duration_ms.min(max_ms) * 1_000) / SIGNING_SMOOTHING_DIVISOR;
    }

    /// Takes the `report` on a batch that was sent at `sent_ms`.
    pub fn handle_report(
        &mut self,
        now_ms: u64,
        sent_ms: u64,
        report: TickReport,
        max_interval_ms: u64,
    ) {
        let interval_ms = u64::from(report.interval_ms).clamp(1, max_interval_ms.max(1));
        let transit_ms = report.received_ms.wrapping_sub(sent_ms as u32);
        let subtract_transit =
            |other_ms: &u32| i64::from(other_ms.wrapping_sub(transit_ms).cast_signed());
        // After a failover, the aggregator has another clock.
        self.transits_ms.retain(|it| subtract_transit(it).unsigned_abs() <= 4 * interval_ms);
        self.transits_ms.truncate(MAX_TRANSIT_COUNT - 1);
        self.transits_ms.push_front(transit_ms);
        let mut differences_ms = Vec::from_iter(self.transits_ms.iter().map(subtract_transit));
        differences_ms.sort_unstable();
        if differences_ms.len() >= MIN_JITTER_SAMPLE_COUNT {
            let median_ms = differences_ms[(differences_ms.len() - 1) / 2];
            self.jitter_ms = 2 * median_ms.abs_diff(differences_ms[0]);
        }
        let send_ms = (sent_ms + u64::from(report.wait_ms)) as i64 - differences_ms[0];
        self.phase = Some(Phase { send_ms, interval_ms, reported_ms: now_ms });
    }

    /// Returns the first time from `earliest_ms` on that is just in time for a tick, if the phase is known.
    ///
    /// That time may have passed by up to half the margin. A batch that is built at once then probably reaches
    /// its tick, and otherwise the one that it would have waited for.
    pub fn find_build_time_ms(&self, now_ms: u64, earliest_ms: u64) -> Option<u64> {
        let Phase { send_ms, interval_ms, reported_ms } = self.phase?;
        let signing_ms = (SIGNING_FACTOR * self.signing_us).div_ceil(1_000);
        let margin_ms = (MIN_MARGIN_MS + signing_ms + self.jitter_ms).min(interval_ms * 3 / 4);
        let earliest_ms = earliest_ms.max(now_ms.saturating_sub(margin_ms / 2));
        let delay_ms = (send_ms - (margin_ms + earliest_ms) as i64).rem_euclid(interval_ms as i64);
        (earliest_ms < reported_ms + MAX_AGE_INTERVAL_COUNT * interval_ms)
            .then_some(earliest_ms + delay_ms as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how long each of 200 batches waits at an aggregator that ticks every 100 ms. `get_delays_ms`
    /// gives the signing time and the transit time of a batch.
    fn list_waits_ms(clock_offset_ms: u64, get_delays_ms: impl Fn(u64) -> [u64; 2]) -> Vec<u64> {
        let (mut tracker, mut built_ms) = (TickTracker::default(), 0);
        let build_batch = |index| {
            built_ms = tracker.find_build_time_ms(built_ms, built_ms + 50).unwrap_or(built_ms + 50);
            let [signing_ms, transit_ms] = get_delays_ms(index);
            tracker.handle_signing(signing_ms);
            let sent_ms = built_ms + signing_ms;
            let received_ms = sent_ms + transit_ms + clock_offset_ms;
            let wait_ms = received_ms.next_multiple_of(100) - received_ms;
            let report = TickReport {
                received_ms: received_ms as u32,
                wait_ms: wait_ms as u16,
                interval_ms: 100,
            };
            tracker.handle_report(sent_ms, sent_ms, report, 200);
            wait_ms
        };
        (0..200).map(build_batch).collect()
    }

    #[test]
    fn margin_follows_the_jitter_at_any_clock_offset() {
        for clock_offset_ms in [0, 37, u64::from(u32::MAX) - 9_000] {
            for (jitter_ms, max_wait_ms) in [(1, 10), (11, 22), (23, 40)] {
                for is_local in [false, true] {
                    let waits_ms = list_waits_ms(clock_offset_ms, |index| match is_local {
                        true => [index * 7 % jitter_ms, 50],
                        false => [0, 50 + index * 7 % jitter_ms],
                    });
                    assert!(waits_ms[20..].iter().all(|&ms| ms <= max_wait_ms), "{waits_ms:?}");
                }
            }
        }
    }

    #[test]
    fn stalled_aggregator_changes_neither_the_margin_nor_the_phase() {
        let waits_ms =
            list_waits_ms(0, |index| [0, 40 + 130 * u64::from((50..53).contains(&index))]);
        assert!(waits_ms[53..].iter().all(|&ms| ms == MIN_MARGIN_MS), "{waits_ms:?}");
    }

    #[test]
    fn batch_is_built_at_once_within_half_the_margin() {
        let mut tracker = TickTracker::default();
        tracker.handle_report(
            0,
            0,
            TickReport { received_ms: 0, wait_ms: 100, interval_ms: 100 },
            200,
        );
        let times_ms = [89, 95, 96].map(|now_ms| tracker.find_build_time_ms(now_ms, 0));
        assert_eq!(times_ms, [90, 90, 190].map(Some));
    }

    #[test]
    fn false_report_delays_a_batch_by_less_than_max_interval_ms() {
        let mut tracker = TickTracker::default();
        for (received_ms, interval_ms) in [(0, u16::MAX), (u32::MAX / 2, 0), (u32::MAX, u16::MAX)] {
            tracker.handle_report(
                1_000,
                900,
                TickReport { received_ms, wait_ms: u16::MAX, interval_ms },
                200,
            );
            assert!(
                tracker.find_build_time_ms(1_000, 1_000).is_some_and(|time_ms| time_ms < 1_200)
            );
        }
    }
}

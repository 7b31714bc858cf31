//! When a payer builds its batches, so that each arrives just before a tick of its aggregator.
//!
//! The aggregator tells the payer when each batch arrived and when its next tick is, both on its own
//! clock. The time from building to arrival thus includes the offset between the two clocks, which
//! cancels when the payer subtracts it from a tick. A false answer only shifts the payer's phase.

use borsh::{BorshDeserialize, BorshSerialize};

/// The margin is this multiple of the mean deviation of the transit time, as in TCP's retransmission timeout.
const DEVIATION_FACTOR: i64 = 4;
/// For the rounding of both clocks, and for timers that fire late.
const MIN_MARGIN_US: i64 = 3_000;
/// A phase that is older than this many intervals may have drifted.
const MAX_AGE_INTERVAL_COUNT: u64 = 20;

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
    /// A time at which a batch of the mean transit time is built if it arrives exactly at a tick.
    build_us: i64,
    interval_ms: u64,
    reported_ms: u64,
}

#[derive(Default)]
pub(crate) struct TickTracker {
    phase: Option<Phase>,
    /// The latest transit time including the clocks' offset, and how far the mean is above it.
    transit: Option<(u32, i64)>,
    deviation_us: i64,
}

impl TickTracker {
    /// Keeps the ticks until the new aggregator reports its own. It is `extra_transit_ms` further away than the old one.
    pub fn change_aggregator(&mut self, extra_transit_ms: i64) {
        self.transit = None;
        self.phase.iter_mut().for_each(|phase| phase.build_us -= extra_transit_ms * 1_000);
    }

    /// Takes the `report` on a batch that was built at `built_ms`.
    pub fn handle_report(
        &mut self,
        now_ms: u64,
        built_ms: u64,
        report: TickReport,
        max_interval_ms: u64,
    ) {
        let interval_ms = u64::from(report.interval_ms).clamp(1, max_interval_ms.max(1));
        let transit_ms = report.received_ms.wrapping_sub(built_ms as u32);
        let max_error_us = interval_ms as i64 * 250;
        // The mean follows an outlier only as far as a margin could cover it.
        let mean_offset_us = self.transit.map_or(0, |(previous_ms, offset_us)| {
            let error_us =
                i64::from(transit_ms.wrapping_sub(previous_ms).cast_signed()) * 1_000 - offset_us;
            let bounded_us = error_us.clamp(-max_error_us, max_error_us);
            let weight = if self.deviation_us == 0 { 1 } else { 8 };
            self.deviation_us += (bounded_us.abs() - self.deviation_us) / weight;
            if error_us.abs() > 8 * max_error_us { 0 } else { bounded_us / 4 - error_us }
        });
        self.transit = Some((transit_ms, mean_offset_us));
        let build_us = (built_ms + u64::from(report.wait_ms)) as i64 * 1_000 - mean_offset_us;
        self.phase = Some(Phase { build_us, interval_ms, reported_ms: now_ms });
    }

    /// Returns the first time from `earliest_ms` on that is just in time for a tick, if the phase is known.
    pub fn find_build_time_ms(&self, earliest_ms: u64) -> Option<u64> {
        self.find_time_ms(earliest_ms, crate::experiment::get("margin"))
    }

    pub fn find_time_ms(&self, earliest_ms: u64, fixed_ms: Option<u64>) -> Option<u64> {
        let Phase { build_us, interval_ms, reported_ms } = self.phase?;
        let margin_us =
            (MIN_MARGIN_US + DEVIATION_FACTOR * self.deviation_us).min(interval_ms as i64 * 500);
        let margin_us = fixed_ms.map_or(margin_us, |ms| ms as i64 * 1_000);
        let build_ms = (build_us - margin_us).div_euclid(1_000);
        let delay_ms = (build_ms - earliest_ms as i64).rem_euclid(interval_ms as i64);
        (earliest_ms < reported_ms + MAX_AGE_INTERVAL_COUNT * interval_ms)
            .then_some(earliest_ms + delay_ms as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how long each of 200 batches waits at an aggregator that ticks every 100 ms.
    fn list_waits_ms(clock_offset_ms: u64, get_transit_ms: impl Fn(u64) -> u64) -> Vec<u64> {
        let (mut tracker, mut built_ms) = (TickTracker::default(), 0);
        let build_batch = |index| {
            built_ms = tracker.find_build_time_ms(built_ms + 50).unwrap_or(built_ms + 50);
            let received_ms = built_ms + get_transit_ms(index) + clock_offset_ms;
            let wait_ms = received_ms.next_multiple_of(100) - received_ms;
            let report = TickReport {
                received_ms: received_ms as u32,
                wait_ms: wait_ms as u16,
                interval_ms: 100,
            };
            tracker.handle_report(built_ms, built_ms, report, 200);
            wait_ms
        };
        (0..200).map(build_batch).collect()
    }

    #[test]
    fn margin_follows_the_jitter_at_any_clock_offset() {
        for clock_offset_ms in [0, 37, u64::from(u32::MAX) - 9_000] {
            for (jitter_ms, max_wait_ms) in [(1, 4), (11, 30), (23, 55)] {
                let waits_ms = list_waits_ms(clock_offset_ms, |index| 50 + index * 7 % jitter_ms);
                assert!(
                    waits_ms[20..].iter().all(|&wait_ms| wait_ms <= max_wait_ms),
                    "{waits_ms:?}"
                );
            }
        }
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
            assert!(tracker.find_build_time_ms(1_000).is_some_and(|time_ms| time_ms < 1_200));
        }
    }
}

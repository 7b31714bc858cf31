//! A clock on which members agree, whatever their own clocks say.
//!
//! A block is never observed before its timestamp, so each one gives a lower bound on the ledger's
//! time, which then advances with the monotonic clock. No member can influence it, and it keeps
//! running while the ledger is down.

use std::collections::VecDeque;

use kupari_types::{Membership, Time};

/// The best of this many blocks counts, so that one late delivery does not set the clock back.
const SAMPLE_COUNT: usize = 4;
/// The assumed upper bound on the delivery time of the best sample.
const MAX_DELIVERY_MS: u64 = 500;
/// The same if the members' clocks show that it took longer.
const MAX_LATE_DELIVERY_MS: u64 = 5_000;

#[derive(Clone)]
pub(crate) struct LedgerClock {
    block_interval_ms: u64,
    /// For each of the latest blocks, its timestamp and the monotonic time of its arrival.
    samples: VecDeque<Time>,
}

impl LedgerClock {
    pub fn new(membership: &Membership) -> Self {
        let block_interval_ms = membership.config.genesis().parameters.block_interval_ms;
        Self { block_interval_ms, samples: VecDeque::new() }
    }

    pub fn handle_block(&mut self, monotonic_ms: u64, block_time_ms: u64) {
        // The genesis view has no timestamp.
        if block_time_ms > 0
            && self.samples.front().is_none_or(|latest| latest.unix_ms != block_time_ms)
        {
            self.samples.truncate(SAMPLE_COUNT - 1);
            self.samples.push_front(Time { monotonic_ms, unix_ms: block_time_ms });
        }
    }

    pub fn is_set(&self) -> bool {
        !self.samples.is_empty()
    }

    /// Returns the time nearest to `unix_ms` that the ledger's clock could show at `monotonic_ms`.
    /// The members' clocks agree that `passed_ms` has passed. An overloaded member gets all blocks late, and would
    /// otherwise take each turn seconds after the others.
    pub fn clamp_time(&self, monotonic_ms: u64, unix_ms: u64, passed_ms: u64) -> u64 {
        let extrapolate = |sample: &Time| sample.unix_ms + (monotonic_ms - sample.monotonic_ms);
        let Some(earliest_ms) = self.samples.iter().map(extrapolate).max() else { return unix_ms };
        // The first block that a process fetches can be a whole interval old.
        let age_ms = if self.samples.len() == 1 { self.block_interval_ms } else { 0 };
        let age_ms = age_ms.max(passed_ms.saturating_sub(earliest_ms).min(MAX_LATE_DELIVERY_MS));
        unix_ms.clamp(earliest_ms, earliest_ms + age_ms + MAX_DELIVERY_MS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bounds_narrow_with_the_second_block_and_ignore_a_late_one() {
        let mut clock = LedgerClock { block_interval_ms: 30_000, samples: VecDeque::new() };
        let get_bounds = |clock: &LedgerClock, now_ms| {
            [0, 900_000].map(|time_ms| clock.clamp_time(now_ms, time_ms, 0))
        };
        assert_eq!(get_bounds(&clock, 0), [0, 900_000]);
        clock.handle_block(0, 100_000);
        assert_eq!(get_bounds(&clock, 1_000), [101_000, 131_500]);
        clock.handle_block(10_000, 130_000);
        assert_eq!(get_bounds(&clock, 11_000), [131_000, 131_500]);
        clock.handle_block(60_000, 160_000);
        assert_eq!(get_bounds(&clock, 60_000), [180_000, 180_500]);
        for (passed_ms, expected_ms) in [(182_000, 182_500), (u64::MAX, 185_500)] {
            assert_eq!(clock.clamp_time(60_000, 900_000, passed_ms), expected_ms);
        }
    }
}

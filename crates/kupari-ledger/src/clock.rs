//! The time of a block, which no single wrong clock decides.
//!
//! It is the median of three: the machine's clock, the previous median plus the monotonic
//! time since, and the median of the members' clocks. The first two are not independent: they
//! start together, and the second omits an outage. So a majority of all members overrides the median
//! if each of their clocks is later than it, or each is earlier.

use std::collections::BTreeMap;
use std::time::{Duration, Instant, SystemTime};

use kupari_types::{AccountId, Committee};

/// The machine's clock counts if it is this close to the median.
const TOLERANCE_MS: u64 = 2_000;
/// Above the timeout of the request that carries a reading.
const MAX_TRANSIT_MS: u64 = 60_000;
/// Several long polls.
const READING_LIFETIME: Duration = Duration::from_secs(120);

/// A clock's Unix time at one instant.
#[derive(Clone, Copy)]
pub(crate) struct Reading {
    pub(crate) instant: Instant,
    pub(crate) unix_ms: u64,
}

impl Reading {
    pub(crate) fn read_system_clock() -> Self {
        let unix_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        Self { instant: Instant::now(), unix_ms }
    }

    fn extrapolate_ms(&self, instant: Instant) -> u64 {
        self.unix_ms.saturating_add((instant - self.instant).as_millis() as u64)
    }
}

pub(crate) struct BlockClock {
    /// The time of the previous block, or 0.
    block_time_ms: u64,
    /// The median for that block. Unlike its time, it does not follow a system clock that drifts.
    previous_median: Option<Reading>,
    /// By member.
    member_readings: BTreeMap<AccountId, Reading>,
    /// The size of the committee.
    member_count: usize,
    /// The upper bound that a majority of the members gave for an earlier block.
    previous_upper_bound: Option<Reading>,
}

impl BlockClock {
    /// `block_time_ms` is the time of the latest block, or 0 at genesis.
    pub(crate) fn new(member_count: usize, block_time_ms: u64, instant: Instant) -> Self {
        Self {
            block_time_ms,
            previous_median: (block_time_ms > 0)
                .then_some(Reading { instant, unix_ms: block_time_ms }),
            member_readings: BTreeMap::new(),
            member_count,
            previous_upper_bound: None,
        }
    }

    /// Takes the present `committee`, and drops the readings of other accounts.
    pub(crate) fn set_committee(&mut self, committee: &Committee) {
        self.member_count = committee.member_count();
        self.member_readings.retain(|&member, _| committee.contains(member));
    }

    pub(crate) fn record_reading(&mut self, member: AccountId, reading: Reading) {
        self.member_readings.insert(member, reading);
    }

    /// Returns the time of the block that starts when the machine's clock shows `system`.
    pub(crate) fn choose_block_time(&mut self, system: Reading) -> u64 {
        let Reading { instant, unix_ms: system_ms } = system;
        let continued_ms = self.previous_median.unwrap_or(system).extrapolate_ms(instant);
        let member_times = (self.member_readings.values())
            .filter(|reading| instant - reading.instant < READING_LIFETIME)
            .map(|reading| reading.extrapolate_ms(instant));
        let mut member_times: Vec<u64> = member_times.collect();
        member_times.sort_unstable();
        let members_ms = member_times.get(member_times.len() / 2).copied().unwrap_or(continued_ms);
        let median_ms = members_ms.clamp(system_ms.min(continued_ms), system_ms.max(continued_ms));
        let median_ms = self.clamp_to_majority(median_ms, &member_times, instant);
        let mut unix_ms = system_ms;
        if system_ms.abs_diff(median_ms) > TOLERANCE_MS {
            tracing::warn!(
                system_time_ms = system_ms,
                block_time_ms = median_ms,
                member_count = member_times.len(),
                "ignoring the system clock, which the members' clocks do not confirm"
            );
            // A reading is early by its transit time. That must not reopen a day that has ended.
            let block_ms = self.block_time_ms;
            let is_explained = block_ms.saturating_sub(median_ms) <= MAX_TRANSIT_MS;
            unix_ms = if is_explained { median_ms.max(block_ms) } else { median_ms };
        }
        self.previous_median = Some(Reading { instant, unix_ms: median_ms });
        self.block_time_ms = unix_ms;
        unix_ms
    }

    /// Returns whether the clocks of a majority of the members have bounded the time of a block of this process.
    pub(crate) fn has_heard_majority(&self) -> bool {
        self.previous_upper_bound.is_some()
    }

    /// Returns the time nearest to `time_ms` that no majority of all members is entirely before or
    /// after. `member_times` is sorted.
    fn clamp_to_majority(&mut self, time_ms: u64, member_times: &[u64], instant: Instant) -> u64 {
        // A reading of a former member can arrive while the committee changes.
        let majority_size = self.member_count.max(member_times.len()) / 2 + 1;
        let Some(lower_index) = member_times.len().checked_sub(majority_size) else {
            return time_ms;
        };
        let upper_ms = member_times[majority_size - 1];
        // Readings that were queued while this process was paused are too early. The next block has
        // new ones, so the upper bound must hold for two blocks.
        let previous = self.previous_upper_bound.replace(Reading { instant, unix_ms: upper_ms });
        let previous_upper_ms = previous.map_or(0, |bound| bound.extrapolate_ms(instant));
        time_ms.clamp(member_times[lower_index], upper_ms.max(previous_upper_ms))
    }
}

#[cfg(test)]
mod tests {
    use kupari_types::ledger::DAY_MS;

    use super::*;

    const NOW_MS: u64 = 1_000 * DAY_MS;
    const INTERVAL_MS: u64 = 30_000;

    #[test]
    fn one_wrong_clock_does_not_decide_the_block_time() {
        let (past_ms, future_ms) = (NOW_MS - DAY_MS, NOW_MS + DAY_MS);
        let cases: [(&str, u64, u64, &[u64]); 9] = [
            ("system clock ahead", NOW_MS, future_ms, &[NOW_MS]),
            ("system clock behind", NOW_MS, past_ms, &[NOW_MS]),
            ("system clock ahead without members", NOW_MS, future_ms, &[]),
            ("system clock ahead after an outage", past_ms, future_ms, &[NOW_MS]),
            ("one wrong member after an outage", past_ms, NOW_MS, &[0, NOW_MS, NOW_MS]),
            ("half of the members wrong", NOW_MS, NOW_MS, &[NOW_MS, u64::MAX, u64::MAX]),
            ("system clock ahead since the first block", future_ms, future_ms, &[NOW_MS; 3]),
            ("system clock behind after an outage", NOW_MS - 20_000, past_ms, &[NOW_MS; 3]),
            ("previous block ahead", future_ms, NOW_MS, &[NOW_MS]),
        ];
        for (name, continued_ms, system_ms, member_times) in cases {
            let start = Instant::now();
            let instant = start + Duration::from_millis(INTERVAL_MS);
            let mut clock = BlockClock::new(4, continued_ms - INTERVAL_MS, start);
            for (member, &unix_ms) in (0..).map(AccountId).zip(member_times) {
                clock.record_reading(member, Reading { instant, unix_ms });
            }
            let time_ms = clock.choose_block_time(Reading { instant, unix_ms: system_ms });
            assert_eq!(time_ms, NOW_MS, "{name}");
        }
    }

    /// Returns the error of each block's time, given the errors of the system's and the members' clocks.
    fn compute_block_errors(clock_errors: impl Iterator<Item = [i64; 2]>) -> Vec<u64> {
        let start = Instant::now();
        let mut clock = BlockClock::new(4, 0, start);
        let compute_error = |(height, errors_ms): (u64, [i64; 2])| {
            let instant = start + Duration::from_millis(height * INTERVAL_MS);
            let true_ms = NOW_MS + height * INTERVAL_MS;
            let [system, reading] = errors_ms.map(|error_ms| Reading {
                instant,
                unix_ms: true_ms.saturating_add_signed(error_ms),
            });
            (0..4).for_each(|member| clock.record_reading(AccountId(member), reading));
            clock.choose_block_time(system).abs_diff(true_ms)
        };
        (1..).zip(clock_errors).map(compute_error).collect()
    }

    #[test]
    fn drift_of_the_system_clock_does_not_accumulate() {
        for step_ms in [-1_000, 1_000] {
            let errors_ms = compute_block_errors((0..30).map(|index| [index * step_ms, 0]));
            assert!(errors_ms.iter().all(|&error_ms| error_ms <= TOLERANCE_MS), "{errors_ms:?}");
        }
    }

    #[test]
    fn drift_of_the_system_clock_does_not_accumulate_without_a_majority() {
        for member_count in [0, 1] {
            let start = Instant::now();
            let mut clock = BlockClock::new(4, NOW_MS, start);
            for height in 1..30 {
                let instant = start + Duration::from_millis(height * INTERVAL_MS);
                let true_ms = NOW_MS + height * INTERVAL_MS;
                for member in (0..member_count).map(AccountId) {
                    clock.record_reading(member, Reading { instant, unix_ms: true_ms });
                }
                let system = Reading { instant, unix_ms: true_ms + height * 1_000 };
                assert!(clock.choose_block_time(system).abs_diff(true_ms) <= TOLERANCE_MS);
            }
        }
    }

    #[test]
    fn readings_delayed_by_a_pause_do_not_move_the_block_time() {
        assert_eq!(compute_block_errors([[0, 0], [0, -20_000], [0, 0]].into_iter()), [0; 3]);
    }
}

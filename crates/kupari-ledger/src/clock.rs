//! The time of a block, which no single wrong clock decides.
//!
//! It is the median of three: the machine's clock, the previous block's time plus the monotonic
//! time since, and the median of the members' clocks. So members alone can only hold it back by
//! the length of an outage, and the machine's clock alone moves it only before the first block.

use std::time::{Duration, Instant, SystemTime};

use kupari_types::MemberId;

/// The machine's clock counts if it is this close to the median.
const TOLERANCE_MS: u64 = 2_000;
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
    previous_block: Option<Reading>,
    /// By member.
    member_readings: Vec<Option<Reading>>,
}

impl BlockClock {
    /// `block_time_ms` is the time of the latest block, or 0 at genesis.
    pub(crate) fn new(member_count: usize, block_time_ms: u64, instant: Instant) -> Self {
        Self {
            previous_block: (block_time_ms > 0)
                .then_some(Reading { instant, unix_ms: block_time_ms }),
            member_readings: vec![None; member_count],
        }
    }

    pub(crate) fn record_reading(&mut self, member: MemberId, reading: Reading) {
        self.member_readings[member.index()] = Some(reading);
    }

    /// Returns the time of the block that starts when the machine's clock shows `system`.
    pub(crate) fn choose_block_time(&mut self, system: Reading) -> u64 {
        let Reading { instant, unix_ms: system_ms } = system;
        let continued_ms = self.previous_block.unwrap_or(system).extrapolate_ms(instant);
        let member_times = (self.member_readings.iter().flatten())
            .filter(|reading| instant - reading.instant < READING_LIFETIME)
            .map(|reading| reading.extrapolate_ms(instant));
        let mut member_times: Vec<u64> = member_times.collect();
        member_times.sort_unstable();
        let members_ms = member_times.get(member_times.len() / 2).copied().unwrap_or(continued_ms);
        let median_ms = members_ms.clamp(system_ms.min(continued_ms), system_ms.max(continued_ms));
        let mut unix_ms = system_ms;
        if system_ms.abs_diff(median_ms) > TOLERANCE_MS {
            tracing::warn!(
                system_time_ms = system_ms,
                block_time_ms = median_ms,
                member_count = member_times.len(),
                "ignoring the system clock, which the members' clocks do not confirm"
            );
            unix_ms = median_ms;
        }
        self.previous_block = Some(Reading { instant, unix_ms });
        unix_ms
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
        let cases: [(&str, u64, u64, &[u64]); 7] = [
            ("system clock ahead", NOW_MS, future_ms, &[NOW_MS]),
            ("system clock behind", NOW_MS, past_ms, &[NOW_MS]),
            ("system clock ahead without members", NOW_MS, future_ms, &[]),
            ("system clock ahead after an outage", past_ms, future_ms, &[NOW_MS]),
            ("one wrong member after an outage", past_ms, NOW_MS, &[0, NOW_MS, NOW_MS]),
            ("all members wrong", NOW_MS, NOW_MS, &[u64::MAX; 3]),
            ("previous block ahead", future_ms, NOW_MS, &[NOW_MS]),
        ];
        for (name, continued_ms, system_ms, member_times) in cases {
            let start = Instant::now();
            let instant = start + Duration::from_millis(INTERVAL_MS);
            let mut clock = BlockClock::new(4, continued_ms - INTERVAL_MS, start);
            for (member, &unix_ms) in (0..).map(MemberId).zip(member_times) {
                clock.record_reading(member, Reading { instant, unix_ms });
            }
            let time_ms = clock.choose_block_time(Reading { instant, unix_ms: system_ms });
            assert_eq!(time_ms, NOW_MS, "{name}");
        }
    }
}

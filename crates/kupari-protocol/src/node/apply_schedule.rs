//! Decides when a follower applies its committed entries.
//!
//! Nobody waits for a follower's state: the leader answers, and a takeover first applies the whole log.
//! So under load a follower applies the entries of several bundles in one step. Their common data is then
//! in the processor's cache, and the work leaves the moments at which leaders on the same machine endorse.

use kupari_types::Membership;

use crate::Tuning;

/// The time between two steps that apply entries, in the committee's shortest intervals between bundles.
const INTERVAL_COUNT: u64 = 8;
const MAX_DELAY_MS: u64 = 1_000;
/// Applying this much takes a few milliseconds, for which the follower acknowledges no write.
const MAX_DEFERRED_BYTES: u64 = 128 << 10;
/// How long entries are applied at once after a demand. The follower may learn of their commit later.
const DEMAND_DURATION_MS: u64 = 2_000;

pub(super) struct ApplySchedule {
    delay_ms: u64,
    due_ms: u64,
    demand_end_ms: u64,
}

impl ApplySchedule {
    pub fn new(tuning: &Tuning, membership: &Membership) -> Self {
        let interval_us =
            tuning.bundle_interval_us_per_member * membership.committee.member_count() as u64;
        let delay_ms = (INTERVAL_COUNT * interval_us / 1_000).min(MAX_DELAY_MS);
        Self { delay_ms, due_ms: 0, demand_end_ms: 0 }
    }

    /// Returns the monotonic time at which committed entries of `unapplied_bytes` are applied.
    pub fn get_due_ms(&self, unapplied_bytes: u64) -> u64 {
        if unapplied_bytes < MAX_DEFERRED_BYTES { self.due_ms } else { 0 }
    }

    pub fn note_applied(&mut self, now_ms: u64) {
        self.due_ms = if now_ms < self.demand_end_ms { 0 } else { now_ms + self.delay_ms };
    }

    /// Makes the entries that are committed by now due.
    pub fn note_block(&mut self) {
        self.due_ms = 0;
    }

    /// Notes that a caller waits for all that the leader has applied.
    pub fn note_demand(&mut self, now_ms: u64) {
        (self.due_ms, self.demand_end_ms) = (0, now_ms + DEMAND_DURATION_MS);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entries_wait_only_after_a_recent_step_while_they_are_small_and_not_demanded() {
        let mut schedule = ApplySchedule { delay_ms: 800, due_ms: 0, demand_end_ms: 0 };
        assert_eq!(schedule.get_due_ms(1), 0);
        schedule.note_applied(1_000);
        assert_eq!([1, MAX_DEFERRED_BYTES].map(|bytes| schedule.get_due_ms(bytes)), [1_800, 0]);
        schedule.note_demand(1_100);
        for (now_ms, expected_due_ms) in [(1_100, 0), (3_099, 0), (3_100, 3_900)] {
            schedule.note_applied(now_ms);
            assert_eq!(schedule.get_due_ms(1), expected_due_ms);
        }
        schedule.note_block();
        assert_eq!(schedule.get_due_ms(1), 0);
    }
}

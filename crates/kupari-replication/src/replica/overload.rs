//! Lengthens the failure timeouts while this node or its siblings keep running late.
//!
//! A change of leader costs a handshake with every member and, for a pair, a write at every witness.
//! On overloaded machines that work delays more heartbeats, which would cause more changes. The stalls
//! of one sibling do not count while the other nodes have none, because a change of leader ends their effect.

use crate::Timeouts;

/// One late heartbeat or step is what a pause causes, and changes no timeout.
const FREE_DELAY_COUNT: u32 = 1;
/// Each further one adds half to the timeouts, up to a factor of 7.6.
const MAX_DELAY_COUNT: u32 = 6;
/// One delay is forgotten after this long without another.
const DECAY_MS: u64 = 10_000;

fn is_gap_late(gap_ms: u64, timeouts: &Timeouts) -> bool {
    5 * gap_ms > 3 * timeouts.election_ms
}

#[derive(Debug)]
pub(super) struct Overload {
    base: Timeouts,
    delay_count: u32,
    changed_ms: u64,
}

impl Overload {
    pub fn new(base: Timeouts) -> Self {
        Self { base, delay_count: 0, changed_ms: 0 }
    }

    /// Returns whether `gap_ms` is late by the timeouts of a node without overload.
    pub fn is_late(&self, gap_ms: u64) -> bool {
        is_gap_late(gap_ms, &self.base)
    }

    /// Takes the `gap_ms` between two steps, or two heartbeats of a running sibling, and updates `timeouts`.
    pub fn record_gap(&mut self, gap_ms: u64, now_ms: u64, timeouts: &mut Timeouts) {
        if is_gap_late(gap_ms, timeouts) {
            self.delay_count = (self.delay_count + 1).min(MAX_DELAY_COUNT);
        } else if now_ms - self.changed_ms >= DECAY_MS {
            self.delay_count = self.delay_count.saturating_sub(1);
        } else {
            return;
        }
        self.changed_ms = now_ms;
        let exponent = self.delay_count.saturating_sub(FREE_DELAY_COUNT);
        let stretch = |base_ms: u64| (base_ms * 3_u64.pow(exponent)) >> exponent;
        timeouts.election_ms = stretch(self.base.election_ms);
        timeouts.impairment_ms = stretch(self.base.impairment_ms);
    }
}

//! Slows the transport's timers while the node's thread runs late.
//!
//! On a machine without spare CPU time, handshakes and pings time out although nothing has failed. Each
//! timeout would cost a new handshake, so the overload would feed itself. A network outage does not
//! make the thread late, so it is still detected and repaired at full speed.

use std::time::Duration;

use tokio::time::Instant;

use super::TIMER_INTERVAL;

/// Each such mean delay of a tick lengthens the timers by their normal value.
const DELAY_PER_FACTOR: Duration = Duration::from_millis(20);
/// A longer delay counts as this one, so a single pause is soon forgotten.
const MAX_DELAY: Duration = Duration::from_millis(160);
/// The number of ticks over which the delay is averaged.
const AVERAGED_TICK_COUNT: u32 = 8;

pub(super) struct OverloadMeter {
    last_tick_at: Instant,
    mean_delay: Duration,
    skipped_tick_count: u32,
}

impl OverloadMeter {
    pub fn new(now: Instant) -> Self {
        Self { last_tick_at: now, mean_delay: Duration::ZERO, skipped_tick_count: 0 }
    }

    /// Returns the factor, from 1 to 9, by which timeouts and retry delays are longer than normal.
    pub fn get_slowdown(&self) -> u32 {
        1 + self.mean_delay.div_duration_f64(DELAY_PER_FACTOR) as u32
    }

    /// Takes a tick of the timer. Returns whether to pass it on to the send schedulers.
    pub fn handle_tick(&mut self, now: Instant) -> bool {
        let interval = now - std::mem::replace(&mut self.last_tick_at, now);
        let delay = interval.saturating_sub(TIMER_INTERVAL).min(MAX_DELAY);
        // It rises twice as fast as it falls, to be ahead of the first timeouts.
        let weight = if delay > self.mean_delay { 2 } else { 1 };
        self.mean_delay = (self.mean_delay * (AVERAGED_TICK_COUNT - weight) + delay * weight)
            / AVERAGED_TICK_COUNT;
        self.skipped_tick_count += 1;
        let is_due = self.skipped_tick_count >= self.get_slowdown();
        if is_due {
            self.skipped_tick_count = 0;
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timers_slow_down_only_while_ticks_are_late() {
        let mut now = Instant::now();
        let mut meter = OverloadMeter::new(now);
        let mut run_ticks = |tick_count, delay_ms| {
            let run_tick = |_: &u32| {
                now += TIMER_INTERVAL + Duration::from_millis(delay_ms);
                meter.handle_tick(now)
            };
            ((0..tick_count).filter(run_tick).count(), meter.get_slowdown())
        };
        assert_eq!(run_ticks(100, 10), (100, 1));
        run_ticks(20, 1_000);
        assert_eq!(run_ticks(16, 1_000), (2, 8));
        assert_eq!(run_ticks(16, 0).1, 1);
        run_ticks(1, 60_000);
        assert_eq!(run_ticks(8, 0).1, 1);
    }
}

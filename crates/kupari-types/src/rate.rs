//! Rate limits that are told the time.

/// A token bucket that can go into debt, for work whose cost is known only afterwards.
#[derive(Clone, Copy, Debug)]
pub struct RateLimit {
    units_per_second: u64,
    /// The time in which the bucket fills.
    burst_ns: u64,
    /// When the bucket is full again.
    full_at_ns: u64,
}

impl RateLimit {
    /// Creates a full bucket of `burst_units`. `units_per_second` must be positive.
    pub const fn new(units_per_second: u64, burst_units: u64) -> Self {
        let burst_ns = burst_units * 1_000_000_000 / units_per_second;
        Self { units_per_second, burst_ns, full_at_ns: 0 }
    }

    /// Returns the monotonic time from which the bucket is not in debt.
    pub fn get_ready_ms(&self) -> u64 {
        self.full_at_ns.saturating_sub(self.burst_ns).div_ceil(1_000_000)
    }

    /// Takes `units`, even if that puts the bucket in debt.
    pub fn charge_units(&mut self, now_ms: u64, units: u64) {
        let cost_ns = units.saturating_mul(1_000_000_000) / self.units_per_second;
        self.full_at_ns = self.full_at_ns.max(now_ms * 1_000_000).saturating_add(cost_ns);
    }

    /// Returns `units` that were taken.
    pub fn refund_units(&mut self, units: u64) {
        let cost_ns = units.saturating_mul(1_000_000_000) / self.units_per_second;
        self.full_at_ns = self.full_at_ns.saturating_sub(cost_ns);
    }

    /// Takes one unit unless the bucket is in debt. Returns whether it did.
    pub fn try_acquire(&mut self, now_ms: u64) -> bool {
        let is_ready = self.get_ready_ms() <= now_ms;
        if is_ready {
            self.charge_units(now_ms, 1);
        }
        is_ready
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bucket_admits_its_burst_and_then_its_rate() {
        let mut limit = RateLimit::new(100, 20);
        let mut drain_bucket = |now_ms| (0..).take_while(|_| limit.try_acquire(now_ms)).count();
        assert_eq!([0, 0, 50, 60_000].map(&mut drain_bucket), [21, 0, 5, 21]);
        limit.charge_units(120_000, 120);
        assert_eq!(limit.get_ready_ms(), 121_000);
    }
}

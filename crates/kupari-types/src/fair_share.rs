//! Accounting of what each member costs a node, so that no member can displace another's work.

use crate::{AccountId, RateLimit};

/// The time in which a member's [`Usage`] halves.
const USAGE_HALF_LIFE_MS: u64 = 60_000;

/// The rates of one resource, such as bytes or microseconds of work.
#[derive(Clone, Copy, Debug)]
pub struct ShareLimits {
    /// The rate that is divided equally among the members.
    pub reserved_per_second: u64,
    /// How much of its reserved rate a member can save up.
    pub reserved_burst: u64,
    /// The rate that any member may use up. One second of it can be saved up.
    pub spare_per_second: u64,
}

/// One resource that members use on their own allowance, or else on a spare one that all share.
///
/// Members that flood together cost the spare rate plus their reserved rates, and cannot hold up a
/// member that stays within its own. While nobody floods, one member can have the whole spare rate.
#[derive(Clone, Debug)]
pub struct FairShare {
    /// By member.
    reserved: Vec<RateLimit>,
    full_allowance: RateLimit,
    reserved_burst: u64,
    spare: RateLimit,
}

impl FairShare {
    /// Creates full allowances. A member can save up at least one second of its reserved rate.
    pub fn new(limits: ShareLimits, member_count: usize) -> Self {
        let rate = limits.reserved_per_second.div_ceil(member_count as u64);
        let reserved_burst = limits.reserved_burst.max(rate);
        Self {
            reserved: vec![RateLimit::new(rate, reserved_burst); member_count],
            full_allowance: RateLimit::new(rate, reserved_burst),
            reserved_burst,
            spare: RateLimit::new(limits.spare_per_second, limits.spare_per_second),
        }
    }

    /// Gives each account up to `account_count` an allowance like that of the first ones.
    pub fn add_accounts(&mut self, account_count: usize) {
        self.reserved.resize(account_count.max(self.reserved.len()), self.full_allowance);
    }

    /// Returns the time from which `member` may start work that costs at least `units`.
    pub fn get_ready_ms(&self, member: AccountId, units: u64) -> u64 {
        self.get_reserved_ready_ms(member, units).min(self.spare.get_ready_ms())
    }

    /// Returns whether `member` has used up its own allowance.
    pub fn is_in_debt(&self, now_ms: u64, member: AccountId) -> bool {
        self.get_reserved_ready_ms(member, 0) > now_ms
    }

    /// Charges for work whose cost was not known before it started. If the spare allowance pays,
    /// returns when it has paid off this work and all earlier work. Otherwise returns `now_ms`.
    pub fn charge_units(&mut self, now_ms: u64, member: AccountId, units: u64) -> u64 {
        self.charge_allowance(now_ms, member, 0, units)
    }

    /// Charges `units` if `member` may start work of that cost. Returns whether it may.
    pub fn try_acquire(&mut self, now_ms: u64, member: AccountId, units: u64) -> bool {
        let is_ready = self.get_ready_ms(member, units) <= now_ms;
        if is_ready {
            self.charge_allowance(now_ms, member, units, units);
        }
        is_ready
    }

    fn charge_allowance(
        &mut self,
        now_ms: u64,
        member: AccountId,
        known_units: u64,
        units: u64,
    ) -> u64 {
        if self.get_reserved_ready_ms(member, known_units) <= now_ms {
            self.reserved[member.index()].charge_units(now_ms, units);
            return now_ms;
        }
        self.spare.charge_units(now_ms, units);
        self.spare.get_ready_ms()
    }

    /// Work above the burst is left to the spare allowance, or all members could start it at once.
    fn get_reserved_ready_ms(&self, member: AccountId, units: u64) -> u64 {
        if units > self.reserved_burst {
            u64::MAX
        } else {
            self.reserved[member.index()].get_ready_ms()
        }
    }
}

/// What each member has used lately. When memory or turns are short, the heaviest user gives way.
#[derive(Clone, Debug)]
pub struct Usage {
    /// By member: the units, and the number of the half-life in which they were last changed.
    accounts: Vec<(u64, u64)>,
}

impl Usage {
    /// Creates empty accounts.
    pub fn new(member_count: usize) -> Self {
        Self { accounts: vec![(0, 0); member_count] }
    }

    /// Adds empty accounts up to `account_count`.
    pub fn add_accounts(&mut self, account_count: usize) {
        self.accounts.resize(account_count.max(self.accounts.len()), (0, 0));
    }

    /// Returns the units of `member`.
    pub fn get_units(&self, now_ms: u64, member: AccountId) -> u64 {
        let (units, period) = self.accounts[member.index()];
        units >> (now_ms / USAGE_HALF_LIFE_MS - period).min(u64::from(u64::BITS) - 1)
    }

    /// Adds `units` to the account of `member`, or refunds them if they are negative.
    pub fn add_units(&mut self, now_ms: u64, member: AccountId, units: i64) {
        let units = self.get_units(now_ms, member).saturating_add_signed(units);
        self.accounts[member.index()] = (units, now_ms / USAGE_HALF_LIFE_MS);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMITS: ShareLimits =
        ShareLimits { reserved_per_second: 30_000, reserved_burst: 200, spare_per_second: 10_000 };

    /// Returns the units per second that `flooder_count` members get in pieces of `units`.
    fn measure_flood_rate(flooder_count: u32, units: u64) -> u64 {
        let (mut share, mut flood_units) = (FairShare::new(LIMITS, 300), 0);
        for now_ms in (0..100_000).step_by(100) {
            for flooder in (0..flooder_count).map(AccountId) {
                while share.try_acquire(now_ms, flooder, units) {
                    flood_units += units;
                }
            }
            assert!(share.try_acquire(now_ms, AccountId(299), 10), "refused at {now_ms} ms");
        }
        flood_units / 100
    }

    #[test]
    fn flooders_get_the_spare_rate_and_their_own_and_do_not_hold_up_another_member() {
        let cases = [(1, 10, 10_100), (99, 10, 19_900), (99, 1_000, 10_000)];
        for (flooder_count, units, expected_rate) in cases {
            let rate = measure_flood_rate(flooder_count, units);
            assert!(
                rate.abs_diff(expected_rate) < expected_rate / 50,
                "{rate} for {expected_rate}"
            );
        }
    }

    #[test]
    fn usage_halves_and_is_never_negative() {
        let (mut usage, member) = (Usage::new(1), AccountId(0));
        usage.add_units(0, member, -5);
        usage.add_units(0, member, 8);
        let units = [0, 1, 2, 100].map(|count| usage.get_units(count * USAGE_HALF_LIFE_MS, member));
        assert_eq!(units, [8, 4, 2, 0]);
    }
}

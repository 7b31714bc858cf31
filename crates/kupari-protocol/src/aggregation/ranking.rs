//! Which member a payer asks to aggregate.
//!
//! Every member computes the same rotating ranking, so payers converge on one aggregator without
//! electing it. The choice is local policy: a wrong one costs time and nothing else. A member that
//! reports worse links than most takes no turn, because every payment would cross them four times.
//!
//! # Why payers do not stay split
//!
//! Two aggregators cost every member twice the syncs, which makes both late and splits the payers
//! further. So each reason to disagree is short-lived:
//!
//! - The turn follows the [ledger's clock](crate::step::ledger_clock), not the member's.
//! - A member broadcasts each change of its link quality.
//! - A payer returns to an aggregator that it left when that one certifies a bundle, at most
//!   [`MAX_RETURN_COUNT`] times per turn. That bounds what a selective aggregator can cost it.
//! - Every other penalty ends with the turn, except that of an aggregator that was late while the network
//!   worked. It may be the first choice for several turns, and would cost every payer a timeout in each.
//!
//! # Why bad aggregators in a row cost one timeout
//!
//! A payer that has left the turn's primary follows the [active](active) aggregator with the most payers, and
//! takes the next one in the ranking only if there is none. So the first slot owner that certifies late batches
//! becomes the **substitute** for the rest of the turn, and is the first choice if the next primary fails too.
//! Accomplices can make each other active by paying themselves. So after [`MAX_FAILED_SUBSTITUTE_COUNT`] failures
//! in a turn, a payer follows only aggregators that have certified its own batches.
//!
//! # Backup slots
//!
//! The ledger's clock is divided into slots, each with a pseudorandom owner. A payer with a late batch
//! submits it to the owner of every slot, so all late payers share one bundle per slot. A longer slot
//! has the owner of its first [`MIN_SLOT_MS`], so members need not agree on the length.

mod active;

use kupari_types::{AccountId, AccountSet, Digest, Domain, Membership};

use self::active::ActiveAggregators;
use crate::aggregation::topology::Topology;
use crate::chain::pacemaker::{MAX_SLOT_MS, MIN_SLOT_MS, TICKING_PAYER_COUNT};
use crate::step::Step;
use crate::step::ledger_clock::LedgerClock;

/// How many reachable members, from the previous turn's on, count as expected aggregators.
const EXPECTED_COUNT: usize = 8;
const MAX_RETURN_COUNT: u32 = 2;
const MAX_FAILED_SUBSTITUTE_COUNT: u32 = 2;
/// A member that resigns may be standing in for the few before it.
const RESIGNED_TURN_COUNT: u64 = 4;
/// The owners of this many earlier and later slots are expected, because bundles take time and clocks differ.
const EXPECTED_SLOT_COUNTS: [u64; 2] = [6, 2];

/// What an aggregator has done wrong, as of `turn`.
#[derive(Clone, Copy, Default)]
struct Penalty {
    turn: u64,
    /// It failed to get this member's batch certified in time, which counts before this turn.
    late_until_turn: u64,
    return_count: u32,
    /// The payer does not return to it before this time.
    return_ms: u64,
    /// It has given up its turns before this one.
    resigned_until_turn: u64,
}

impl Penalty {
    fn is_late(&self) -> bool {
        self.turn < self.late_until_turn
    }

    fn has_resigned(&self) -> bool {
        self.turn < self.resigned_until_turn
    }
}

pub(crate) struct Ranking {
    pub topology: Topology,
    order: Vec<AccountId>,
    /// By member.
    penalties: Vec<Penalty>,
    active: ActiveAggregators,
    /// A turn, and how many substitutes have been late in it.
    failed_substitutes: (u64, u32),
    clock: LedgerClock,
    /// What the member adds to its Unix time to agree with the latest aggregator.
    clock_offset_ms: i64,
    /// The time in the latest certificate.
    aligned_ms: u64,
    /// How much longer than otherwise it counts, because the network runs in long waves.
    cycle_ms: u64,
}

/// Returns the members in the order of their turns as aggregator. No member can choose this
/// permutation alone, so Byzantine members are rarely adjacent.
pub fn rank_aggregators(membership: &Membership) -> Vec<AccountId> {
    let mut order: Vec<AccountId> = membership.committee.members().collect();
    order.sort_by_cached_key(|member| {
        Digest::compute(Domain::AggregatorRanking, &(membership.config.network_id(), member))
    });
    order
}

impl Ranking {
    pub fn new(membership: &Membership) -> Self {
        let order = rank_aggregators(membership);
        Self {
            topology: Topology::new(membership.registry.account_count()),
            penalties: vec![Penalty::default(); membership.registry.account_count()],
            order,
            active: ActiveAggregators::default(),
            failed_substitutes: (0, 0),
            clock: LedgerClock::new(membership),
            clock_offset_ms: 0,
            aligned_ms: 0,
            cycle_ms: 0,
        }
    }

    pub fn set_membership(&mut self, membership: &Membership) {
        self.order = rank_aggregators(membership);
        self.topology.add_accounts(membership.registry.account_count());
        self.penalties.resize(membership.registry.account_count(), Penalty::default());
    }

    pub fn set_clock(&mut self, clock: LedgerClock) {
        self.clock = clock;
    }

    /// Returns the time that this member puts in its certificates.
    pub fn get_time_ms(&self, step: &Step) -> u64 {
        let unix_ms = step.now.unix_ms.saturating_add_signed(self.clock_offset_ms);
        self.clock.clamp_time(step.now_ms(), unix_ms)
    }

    /// While certificates arrive, the turn changes only with one of them. All payers then move on
    /// together, instead of splitting a wave between two aggregators.
    fn get_turn(&self, step: &Step) -> u64 {
        let time_ms = if self.is_aligned(step) { self.aligned_ms } else { self.get_time_ms(step) };
        time_ms / step.tuning.rotation_ms
    }

    fn is_aligned(&self, step: &Step) -> bool {
        self.get_time_ms(step).abs_diff(self.aligned_ms)
            <= step.tuning.rotation_ms / 10 + self.cycle_ms
    }

    /// Adopts an aggregator's time, as far as the ledger's clock allows. A Byzantine member can lengthen its
    /// turn by 1.5 s, or by one block interval at a member that has seen only one block, and by `cycle_ms`.
    pub fn align_turn(&mut self, step: &Step, time_ms: u64, cycle_ms: u64) {
        (self.aligned_ms, self.cycle_ms) = (time_ms, cycle_ms);
        // A slightly earlier time is the certificate's transit, and adopting it would add up.
        let is_adopted = time_ms > self.get_time_ms(step) || !self.is_aligned(step);
        if is_adopted && self.clock.is_set() {
            let time_ms = self.clock.clamp_time(step.now_ms(), time_ms);
            self.clock_offset_ms = time_ms.wrapping_sub(step.now.unix_ms) as i64;
        }
    }

    /// Iterates over the reachable members that take turns, from the one whose turn was `turns_ago`.
    fn iter_reachable(&self, step: &Step, turns_ago: u64) -> impl Iterator<Item = AccountId> {
        self.iter_reachable_from(step, self.get_turn(step).saturating_sub(turns_ago))
    }

    fn iter_reachable_from(&self, step: &Step, position: u64) -> impl Iterator<Item = AccountId> {
        let (earlier, later) = self.order.split_at((position % self.order.len() as u64) as usize);
        let members = later.iter().chain(earlier).copied();
        members.filter(|&member| self.is_available(step, member))
    }

    fn is_available(&self, step: &Step, member: AccountId) -> bool {
        step.peers.is_reachable(member, step.now_ms()) && self.topology.takes_turns(member)
    }

    /// Returns the owner of the backup slot that starts at `start_ms` on the ledger's clock.
    pub fn get_slot_owner(&self, step: &Step, start_ms: u64) -> AccountId {
        // Fibonacci hashing spreads the slots of every length evenly over the members.
        let fraction = (start_ms / MIN_SLOT_MS).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        let position = (fraction * self.order.len() as u64) >> 32;
        self.iter_reachable_from(step, position).next().unwrap_or(step.member)
    }

    /// Iterates over the usable aggregators, best first.
    pub fn iter_usable(&self, step: &Step) -> impl Iterator<Item = AccountId> {
        self.iter_reachable(step, 0).filter(|&member| {
            let penalty = self.get_penalty(step, member);
            !penalty.has_resigned() && (member == step.member || !penalty.is_late())
        })
    }

    pub fn select_aggregator(&self, step: &Step) -> AccountId {
        let Some(usable) = self.iter_usable(step).next() else { return step.member };
        if self.find_primary(step) == Some(usable) {
            return usable;
        }
        self.find_substitute(step).unwrap_or(usable)
    }

    /// Returns the aggregator of the payers for which none has been late.
    fn find_primary(&self, step: &Step) -> Option<AccountId> {
        self.iter_reachable(step, 0).find(|&member| !self.get_penalty(step, member).has_resigned())
    }

    fn find_substitute(&self, step: &Step) -> Option<AccountId> {
        let needs_own_batch = self.count_failed_substitutes(step) >= MAX_FAILED_SUBSTITUTE_COUNT;
        let active = self.active.iter(step.now_ms());
        active.filter(|it| it.has_own_batch || !needs_own_batch).map(|it| it.member).find(|&it| {
            let penalty = self.get_penalty(step, it);
            self.is_available(step, it) && !penalty.has_resigned() && !penalty.is_late()
        })
    }

    fn count_failed_substitutes(&self, step: &Step) -> u32 {
        let (turn, count) = self.failed_substitutes;
        if turn == self.get_turn(step) { count } else { 0 }
    }

    /// Returns whether `member` has certified nothing lately, while most payers have needed a substitute.
    pub fn is_on_probation(&self, step: &Step, member: AccountId) -> bool {
        let busiest = self.active.iter(step.now_ms()).next();
        !self.active.contains(step.now_ms(), member)
            && busiest.is_some_and(|busiest| !self.is_ranked_high(step, busiest.member))
    }

    fn is_ranked_high(&self, step: &Step, member: AccountId) -> bool {
        self.iter_reachable(step, 1).take(EXPECTED_COUNT).any(|expected| expected == member)
    }

    /// Returns whether honest payers are likely to be using `member`, as their primary or for a slot.
    pub fn is_expected(&self, step: &Step, member: AccountId) -> bool {
        self.is_likely_primary(step, member) || self.owns_near_slot(step, member)
    }

    pub fn is_likely_primary(&self, step: &Step, member: AccountId) -> bool {
        self.is_ranked_high(step, member)
            || self.active.contains(step.now_ms(), member)
            || member == self.select_aggregator(step)
    }

    fn owns_near_slot(&self, step: &Step, member: AccountId) -> bool {
        let (time_ms, [earlier_count, later_count]) =
            (self.get_time_ms(step), EXPECTED_SLOT_COUNTS);
        let slot = time_ms / MIN_SLOT_MS;
        let near_slots = slot.saturating_sub(earlier_count)..=slot + later_count;
        let long_slots = [MAX_SLOT_MS / 2, MAX_SLOT_MS].map(|slot_ms| time_ms - time_ms % slot_ms);
        let mut start_times_ms = near_slots.map(|slot| slot * MIN_SLOT_MS).chain(long_slots);
        start_times_ms.any(|start_ms| self.get_slot_owner(step, start_ms) == member)
    }

    fn get_penalty(&self, step: &Step, member: AccountId) -> Penalty {
        let (penalty, turn) = (self.penalties[member.index()], self.get_turn(step));
        if penalty.turn == turn {
            return penalty;
        }
        // A clock that was set back must not lengthen the penalty. But certificates overtake each other, so the turn
        // can go back by one, and payers that forgot a penalty then would stay split from the others.
        let kept = if penalty.turn <= turn + 1 { penalty } else { Penalty::default() };
        Penalty { turn, return_count: 0, ..kept }
    }

    fn update_penalty(&mut self, step: &Step, member: AccountId) -> &mut Penalty {
        self.penalties[member.index()] = self.get_penalty(step, member);
        &mut self.penalties[member.index()]
    }

    /// Skips `member`, until it certifies a bundle after `return_delay_ms`.
    pub fn mark_late(&mut self, step: &Step, member: AccountId, return_delay_ms: u64) {
        tracing::debug!(aggregator = member.0, "an aggregator is late");
        if self.find_primary(step) != Some(member) && self.active.contains(step.now_ms(), member) {
            self.failed_substitutes =
                (self.get_turn(step), self.count_failed_substitutes(step) + 1);
        }
        self.active.mark_late(member);
        // In an outage every aggregator is late.
        let has_recent_certificate =
            self.get_time_ms(step).abs_diff(self.aligned_ms) <= step.tuning.rotation_ms;
        let turn_count = if has_recent_certificate { EXPECTED_COUNT as u64 } else { 1 };
        let penalty = self.update_penalty(step, member);
        penalty.late_until_turn = penalty.turn + turn_count;
        penalty.return_ms = step.now_ms() + return_delay_ms;
    }

    /// Skips `member` until its own turn is over.
    pub fn mark_resigned(&mut self, step: &Step, member: AccountId) {
        let penalty = self.update_penalty(step, member);
        penalty.resigned_until_turn = penalty.turn + RESIGNED_TURN_COUNT;
    }

    /// Takes a certificate of `aggregator` for new batches of `payers` as evidence that they are using it.
    pub fn handle_certificate(&mut self, step: &Step, aggregator: AccountId, payers: &AccountSet) {
        let has_own_batch = payers.contains(step.member);
        if step.membership.committee.contains(aggregator)
            && (has_own_batch
                || payers.len() >= TICKING_PAYER_COUNT
                || self.is_expected(step, aggregator))
        {
            self.active.add_certificate(step.now_ms(), aggregator, payers.len(), has_own_batch);
        }
        let penalty = self.update_penalty(step, aggregator);
        if penalty.is_late()
            && penalty.return_count < MAX_RETURN_COUNT
            && step.now_ms() >= penalty.return_ms
        {
            penalty.late_until_turn = 0;
            penalty.return_count += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use kupari_types::testing::TestNetwork;

    use super::*;

    #[test]
    fn resignation_survives_a_turn_that_goes_back_by_one() {
        let network = TestNetwork::new(7, 0);
        let (mut step, mut ranking) =
            (Step::from_test_network(&network), Ranking::new(&network.membership));
        network.membership.registry.accounts().for_each(|it| step.peers.set_connected(it, true));
        step.now.unix_ms = 100 * step.tuning.rotation_ms;
        let resigned = ranking.select_aggregator(&step);
        ranking.mark_resigned(&step, resigned);
        step.now.unix_ms -= 1;
        ranking.handle_certificate(&step, resigned, &AccountSet::default());
        step.now.unix_ms += 1;
        assert_ne!(ranking.select_aggregator(&step), resigned);
    }

    #[test]
    fn payer_follows_two_busier_substitutes_per_turn_and_then_the_one_that_serves_it() {
        let network = TestNetwork::new(16, 0);
        let (mut step, mut ranking) =
            (Step::from_test_network(&network), Ranking::new(&network.membership));
        network.membership.registry.accounts().for_each(|it| step.peers.set_connected(it, true));
        let mut members = ranking.order.clone();
        members.retain(|&member| member != step.member);
        step.now.unix_ms = step.tuning.rotation_ms
            * ranking.order.iter().position(|&it| it == members[0]).unwrap() as u64;
        let (primary, serving, busier) = (members[0], members[14], &members[11..14]);
        ranking.handle_certificate(&step, serving, &AccountSet::from_iter([step.member]));
        for &member in busier {
            ranking.handle_certificate(&step, member, &members.iter().copied().collect());
        }
        for expected in [primary, busier[0], busier[1], serving] {
            assert_eq!(ranking.select_aggregator(&step), expected);
            ranking.mark_late(&step, expected, 0);
        }
    }
}

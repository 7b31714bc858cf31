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
//! A payer that has left the turn's primary follows the [active] aggregator with the most payers, and
//! takes the next one in the ranking only if there is none. So the first slot owner that certifies late batches
//! becomes the **substitute** for the rest of the turn, and is the first choice if the next primary fails too.
//! Neither a resignation nor a report of poor links brings the payer back to the ranking, because the successor may
//! be an accomplice.
//!
//! A bad aggregator can be active too, by serving some payers or its accomplices. So with each recent
//! [failure](Failure), a payer follows fewer of those that have not certified its own batches.
//!
//! # Backup slots
//!
//! The ledger's clock is divided into slots, each with a pseudorandom owner. A payer with a late batch
//! submits it to the owner of every slot, so all late payers share one bundle per slot. A longer slot
//! has the owner of its first [`MIN_SLOT_MS`], so members need not agree on the length.

mod active;

use std::collections::VecDeque;

use kupari_types::{AccountId, AccountSet, Digest, Domain, Membership};

use self::active::ActiveAggregators;
use crate::aggregation::topology::Topology;
use crate::chain::pacemaker::{MAX_SLOT_MS, MIN_SLOT_MS, TICKING_PAYER_COUNT};
use crate::message::AggregationMessage;
use crate::step::Step;
use crate::step::ledger_clock::LedgerClock;

/// How many reachable members, from the previous turn's on, count as expected aggregators.
const EXPECTED_COUNT: usize = 8;
const MAX_RETURN_COUNT: u32 = 2;
/// After this many recent failures, a payer follows only aggregators that have certified its batches.
const MAX_FAILURE_COUNT: usize = 4;
/// After this many recent failures of a censoring primary, the same holds for a return.
const MAX_CENSOR_COUNT: usize = 2;
const FAILURE_LIFETIME_MS: u64 = 20_000;
/// A member that resigns may be standing in for up to this many before it.
const MAX_RESIGNED_TURN_COUNT: u64 = 16;
const VERSION_8_RESIGNED_TURN_COUNT: u64 = 4;
/// A member declines its turn only behind at most this many others that take turns.
const MAX_DECLINING_POSITION: usize = 2;
/// Payers skip at most this many members that have resigned. Accomplices could otherwise pass them along.
const MAX_RESIGNATION_COUNT: usize = 5;
/// Collectors' clocks differ and certificates overtake each other, by less than this.
const MAX_TIME_REORDERING_MS: u64 = 300;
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

/// A late substitute, or a censor.
struct Failure {
    time_ms: u64,
    censor: Option<AccountId>,
    /// A payer whose own submissions are lost takes its substitutes for censors too.
    is_primary: bool,
}

pub(crate) struct Ranking {
    pub topology: Topology,
    /// Whether the member still lacks links to members that the others can reach.
    pub is_incomplete: bool,
    order: Vec<AccountId>,
    /// By member.
    penalties: Vec<Penalty>,
    active: ActiveAggregators,
    /// Latest first.
    failures: VecDeque<Failure>,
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
            is_incomplete: false,
            order,
            active: ActiveAggregators::default(),
            failures: VecDeque::new(),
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
        self.clamp_time(step, unix_ms)
    }

    fn clamp_time(&self, step: &Step, unix_ms: u64) -> u64 {
        self.clock.clamp_time(step.now_ms(), unix_ms, step.clock.get_interval(step.now).earliest_ms)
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
        self.cycle_ms = cycle_ms;
        // Otherwise the turn could go back, and two aggregators would both send bundles meanwhile.
        if !(time_ms..=time_ms.saturating_add(MAX_TIME_REORDERING_MS)).contains(&self.aligned_ms) {
            self.aligned_ms = time_ms;
        }
        // A slightly earlier time is the certificate's transit, and adopting it would add up.
        let is_adopted = time_ms > self.get_time_ms(step) || !self.is_aligned(step);
        if is_adopted && self.clock.is_set() {
            let time_ms = self.clamp_time(step, time_ms);
            self.clock_offset_ms = time_ms.wrapping_sub(step.now.unix_ms) as i64;
        }
    }

    /// Iterates over the reachable members that take turns, from the one whose turn was `turns_ago`.
    fn iter_reachable(&self, step: &Step, turns_ago: u64) -> impl Iterator<Item = AccountId> {
        self.iter_reachable_from(step, self.get_turn(step).saturating_sub(turns_ago))
    }

    fn iter_reachable_from(&self, step: &Step, position: u64) -> impl Iterator<Item = AccountId> {
        self.iter_order_from(position).filter(|&member| self.is_available(step, member))
    }

    fn iter_order_from(&self, position: u64) -> impl Iterator<Item = AccountId> {
        let (earlier, later) = self.order.split_at((position % self.order.len() as u64) as usize);
        later.iter().chain(earlier).copied()
    }

    /// Returns whether this member skips the turn of one to which it has no link, or of which it has no report.
    pub fn skips_unknown_member(&self, step: &Step) -> bool {
        let position = (self.get_turn(step) % self.order.len() as u64) as usize;
        let members = self.order[position..].iter().chain(&self.order[..position]).copied();
        let is_usable = |member| {
            self.is_available(step, member) && !self.get_penalty(step, member).has_resigned()
        };
        members.take_while(|&member| !is_usable(member)).any(|member| {
            !step.peers.is_connected(member)
                || member != step.member && self.topology.get_report(member).is_none()
        })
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
        if self.has_late_primary_withdrawn(step)
            && let Some(substitute) = self.find_substitute(step)
        {
            return substitute;
        }
        for (position, member) in self.iter_reachable(step, 0).enumerate() {
            let penalty = self.get_penalty(step, member);
            if penalty.is_late() && member != step.member {
                let selected = self.find_substitute(step).or_else(|| self.find_fallback(step));
                return selected.unwrap_or(step.member);
            } else if !penalty.has_resigned() || position == MAX_RESIGNATION_COUNT {
                return member;
            }
        }
        step.member
    }

    /// Returns whether a late aggregator precedes the primary, and has given up its turn by reporting poor links.
    fn has_late_primary_withdrawn(&self, step: &Step) -> bool {
        let members = self.iter_order_from(self.get_turn(step));
        members.take_while(|&member| !self.is_available(step, member)).any(|member| {
            step.peers.is_reachable(member, step.now_ms())
                && self.get_penalty(step, member).is_late()
        })
    }

    /// Returns whether `member` is the aggregator of the payers for which none has been late.
    pub fn is_primary(&self, step: &Step, member: AccountId) -> bool {
        self.iter_candidates(step).next() == Some(member)
    }

    fn iter_candidates(&self, step: &Step) -> impl Iterator<Item = AccountId> {
        let is_candidate = |&(position, member): &(usize, AccountId)| {
            position >= MAX_RESIGNATION_COUNT || !self.get_penalty(step, member).has_resigned()
        };
        self.iter_reachable(step, 0).enumerate().filter(is_candidate).map(|(_, member)| member)
    }

    fn find_substitute(&self, step: &Step) -> Option<AccountId> {
        let failure_count = self.iter_failures(step).count();
        // Members that are high in the ranking get payers without having earned them.
        let is_trusted = |member| {
            failure_count == 0
                || failure_count < MAX_FAILURE_COUNT && !self.is_ranked_high(step, member)
        };
        let active = self.active.iter(step.now_ms());
        active.filter(|it| it.has_own_batch || is_trusted(it.member)).map(|it| it.member).find(
            |&it| {
                let penalty = self.get_penalty(step, it);
                self.is_available(step, it) && !penalty.has_resigned() && !penalty.is_late()
            },
        )
    }

    /// Returns the next one in the ranking. Only the first few accept batches, so those are tried again.
    /// Returns `None` once every member that takes turns has been late.
    fn find_fallback(&self, step: &Step) -> Option<AccountId> {
        self.iter_usable(step).next()?;
        self.iter_candidates(step).take(EXPECTED_COUNT - 1).min_by_key(|&member| {
            let penalty = self.get_penalty(step, member);
            (penalty.is_late() && member != step.member).then_some(penalty.return_ms)
        })
    }

    fn iter_failures(&self, step: &Step) -> impl Iterator<Item = &Failure> {
        self.failures.iter().take_while(|it| step.now_ms() < it.time_ms + FAILURE_LIFETIME_MS)
    }

    /// Returns whether `member` has certified nothing lately, while most payers have needed a substitute.
    pub fn is_on_probation(&self, step: &Step, member: AccountId) -> bool {
        !self.active.contains(step.now_ms(), member)
            && self.find_busiest(step).is_some_and(|busiest| !self.is_ranked_high(step, busiest))
    }

    /// Counts the aggregators that have lately certified bundles, up to four.
    pub fn count_active(&self, step: &Step) -> usize {
        self.active.iter(step.now_ms()).count()
    }

    /// Returns the aggregator that has lately certified batches of the most payers.
    pub fn find_busiest(&self, step: &Step) -> Option<AccountId> {
        self.active.iter(step.now_ms()).next().map(|busiest| busiest.member)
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

    /// Skips `member` until it certifies a bundle. A censor keeps doing that, and would get the payments that
    /// have queued behind the late batch. So it is skipped for at least `censorship_ms`, which is 0 for any other.
    pub fn mark_late(&mut self, step: &Step, member: AccountId, censorship_ms: u64) {
        tracing::debug!(aggregator = member.0, censorship_ms, "an aggregator is late");
        let (time_ms, is_primary) = (step.now_ms(), self.is_primary(step, member));
        if censorship_ms > 0 || !is_primary && self.active.contains(time_ms, member) {
            self.failures.truncate(MAX_FAILURE_COUNT - 1);
            self.failures.push_front(Failure {
                time_ms,
                censor: (censorship_ms > 0).then_some(member),
                is_primary,
            });
        }
        self.active.mark_late(member);
        // In an outage every aggregator is late.
        let has_recent_certificate =
            self.get_time_ms(step).abs_diff(self.aligned_ms) <= step.tuning.rotation_ms;
        let turn_count = if has_recent_certificate { EXPECTED_COUNT as u64 } else { 1 };
        let penalty = self.update_penalty(step, member);
        penalty.late_until_turn = penalty.turn + turn_count;
        penalty.return_ms = time_ms + censorship_ms;
    }

    /// Iterates over the members whose turns precede this member's, from the current turn on.
    fn iter_predecessors(&self, step: &Step) -> impl Iterator<Item = AccountId> {
        self.iter_order_from(self.get_turn(step)).take_while(|&member| member != step.member)
    }

    /// Gives up this member's turn, and those in which it would stand in for others.
    pub fn resign_turn(&self, step: &mut Step) {
        tracing::debug!("resigning as aggregator");
        if !step.is_version_9_active() {
            return step.broadcast(AggregationMessage::Resign);
        }
        let turn_count =
            (self.iter_predecessors(step).count() as u64 + 1).min(MAX_RESIGNED_TURN_COUNT);
        let until_turn = self.get_turn(step) + turn_count;
        step.broadcast(AggregationMessage::ResignUntil { until_turn });
    }

    /// Skips `member` before `until_turn`. All members agree on that turn, whenever they learn of it.
    pub fn mark_resigned(&mut self, step: &Step, member: AccountId, until_turn: u64) {
        let penalty = self.update_penalty(step, member);
        penalty.resigned_until_turn = until_turn.min(penalty.turn + MAX_RESIGNED_TURN_COUNT + 1);
    }

    /// Skips `member` for as many turns as the nodes of format version 8 do.
    pub fn mark_resigned_in_version_8(&mut self, step: &Step, member: AccountId) {
        self.mark_resigned(step, member, self.get_turn(step) + VERSION_8_RESIGNED_TURN_COUNT);
    }

    /// Returns the turn at which this member's resignation ends, if it has resigned.
    pub fn find_own_resignation(&self, step: &Step) -> Option<u64> {
        let penalty = self.get_penalty(step, step.member);
        penalty.has_resigned().then_some(penalty.resigned_until_turn)
    }

    /// Returns whether this member is the next aggregator, or may become one as soon as it reports good links again.
    /// If the members before it have declined too, every machine may be as busy.
    pub fn may_decline_turn(&self, step: &Step) -> bool {
        let earlier =
            self.iter_predecessors(step).filter(|&member| self.is_available(step, member));
        let earlier = Vec::from_iter(earlier.take(MAX_DECLINING_POSITION + 1));
        let usable_count = self.iter_usable(step).take_while(|it| earlier.contains(it)).count();
        earlier.len() <= MAX_DECLINING_POSITION
            && self.find_own_resignation(step).is_none()
            && (usable_count == 1 || usable_count == 0 && !self.topology.takes_turns(step.member))
    }

    /// Returns whether this member may resign for slow rounds. After several others have, the cause is a slow quorum,
    /// and each change adds to it. The payers of a substitute have no other working aggregator.
    pub fn may_resign(&self, step: &Step) -> bool {
        let mut early = self.iter_reachable(step, 0).take(MAX_DECLINING_POSITION + 1);
        self.is_primary(step, step.member) && early.any(|it| it == step.member)
    }

    /// Takes a certificate of `aggregator` for new batches of `payers` as evidence that they are using it.
    pub fn handle_certificate(&mut self, step: &Step, aggregator: AccountId, payers: &AccountSet) {
        let has_own_batch = payers.contains(step.member);
        if step.membership.committee.contains(aggregator)
            && (has_own_batch && aggregator != step.member
                || payers.len() >= TICKING_PAYER_COUNT
                || self.is_expected(step, aggregator))
        {
            self.active.add_certificate(step.now_ms(), aggregator, payers.len(), has_own_batch);
        }
        if !self.get_penalty(step, aggregator).is_late() {
            return;
        }
        let is_distrusted = match self.is_primary(step, aggregator) {
            true => self.iter_failures(step).filter(|it| it.is_primary).count() >= MAX_CENSOR_COUNT,
            false => self.iter_failures(step).any(|it| it.censor == Some(aggregator)),
        };
        let penalty = self.update_penalty(step, aggregator);
        // Another member may have forwarded the own batch, so that overcomes the distrust only once.
        if penalty.return_count < MAX_RETURN_COUNT
            && step.now_ms() >= penalty.return_ms
            && (has_own_batch && penalty.return_count == 0 || !is_distrusted)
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
    use crate::message::{Distance, LinkQuality, LinkReport};

    #[test]
    fn reordered_certificate_does_not_return_the_turn() {
        let network = TestNetwork::new(7, 0);
        let (mut step, mut ranking) =
            (Step::from_test_network(&network), Ranking::new(&network.membership));
        let start_ms = 100 * step.tuning.rotation_ms;
        step.now.unix_ms = start_ms;
        let times_ms = [start_ms - 90, start_ms + 10, start_ms - 20, start_ms - 500];
        let turns = times_ms.map(|time_ms| {
            ranking.align_turn(&step, time_ms, 0);
            ranking.get_turn(&step)
        });
        assert_eq!(turns, [99, 100, 100, 99]);
    }

    #[test]
    fn resignation_ends_at_its_turn_however_late_it_arrives() {
        let network = TestNetwork::new(7, 0);
        let (mut step, mut ranking) =
            (Step::from_test_network(&network), Ranking::new(&network.membership));
        step.now.unix_ms = 100 * step.tuning.rotation_ms;
        for (until_turn, expected) in [(100, None), (101, Some(101)), (u64::MAX, Some(117))] {
            ranking.mark_resigned(&step, step.member, until_turn);
            assert_eq!(ranking.find_own_resignation(&step), expected);
        }
    }

    #[test]
    fn member_declines_through_its_own_turn_however_many_it_would_stand_in_for() {
        let network = TestNetwork::new(13, 0);
        let (mut step, ranking) =
            (Step::from_test_network(&network), Ranking::new(&network.membership));
        let position = ranking.order.iter().position(|&it| it == step.member).unwrap();
        let turn = 130 + position as u64 - 6;
        step.now.unix_ms = turn * step.tuning.rotation_ms;
        let predecessors = Vec::from_iter(ranking.iter_predecessors(&step));
        for (reachable_count, expected) in [(0, false), (1, true), (2, false)] {
            predecessors[..reachable_count]
                .iter()
                .for_each(|&it| step.peers.set_connected(it, true));
            assert_eq!(ranking.may_decline_turn(&step), expected, "{reachable_count}");
        }
        ranking.resign_turn(&mut step);
        step.activate_version_9();
        ranking.resign_turn(&mut step);
        let resignation = AggregationMessage::ResignUntil { until_turn: turn + 7 };
        assert_eq!(step.loopback, [AggregationMessage::Resign.into(), resignation.into()]);
    }

    #[test]
    fn resignation_survives_a_turn_that_goes_back_by_one() {
        let network = TestNetwork::new(7, 0);
        let (mut step, mut ranking) =
            (Step::from_test_network(&network), Ranking::new(&network.membership));
        network.membership.registry.accounts().for_each(|it| step.peers.set_connected(it, true));
        step.now.unix_ms = 100 * step.tuning.rotation_ms;
        let resigned = ranking.select_aggregator(&step);
        ranking.mark_resigned(&step, resigned, 101);
        step.now.unix_ms -= 1;
        ranking.handle_certificate(&step, resigned, &AccountSet::default());
        step.now.unix_ms += 1;
        assert_ne!(ranking.select_aggregator(&step), resigned);
    }

    /// Returns the members other than that of `step` in the order of their turns, starting with the current one.
    fn start_turn(step: &mut Step, ranking: &Ranking) -> Vec<AccountId> {
        ranking.order.iter().for_each(|&member| step.peers.set_connected(member, true));
        let position = ranking.order.iter().position(|&member| member == step.member).unwrap();
        step.now.unix_ms = step.tuning.rotation_ms * (position + 1) as u64;
        ranking.iter_reachable(step, 0).filter(|&member| member != step.member).collect()
    }

    #[test]
    fn missing_link_matters_only_if_it_changes_the_primary() {
        let network = TestNetwork::new(16, 0);
        let (mut step, mut ranking) =
            (Step::from_test_network(&network), Ranking::new(&network.membership));
        let members = start_turn(&mut step, &ranking);
        step.peers.set_connected(members[1], false);
        assert!(!ranking.skips_unknown_member(&step));
        ranking.mark_resigned(&step, members[0], u64::MAX);
        assert!(ranking.skips_unknown_member(&step));
    }

    #[test]
    fn late_payer_stays_with_its_substitute_when_the_primary_resigns() {
        let network = TestNetwork::new(16, 0);
        let (mut step, mut ranking) =
            (Step::from_test_network(&network), Ranking::new(&network.membership));
        let members = start_turn(&mut step, &ranking);
        ranking.mark_late(&step, members[0], 0);
        ranking.handle_certificate(&step, members[12], &AccountSet::from_iter([step.member]));
        ranking.mark_resigned(&step, members[0], u64::MAX);
        assert_eq!(ranking.select_aggregator(&step), members[12]);
    }

    #[test]
    fn late_payer_stays_with_its_substitute_when_the_primary_reports_poor_links() {
        let network = TestNetwork::new(16, 0);
        let (mut step, mut ranking) =
            (Step::from_test_network(&network), Ranking::new(&network.membership));
        let store_report = |ranking: &mut Ranking, member, quality| {
            let distances = vec![Distance::from_ms(1); 16];
            let report = LinkReport { distances, broadcast_delay_ms: 0, quality };
            ranking.topology.store_report(member, report.into()).unwrap();
        };
        for member in network.membership.registry.accounts() {
            store_report(&mut ranking, member, LinkQuality::Good);
        }
        let members = start_turn(&mut step, &ranking);
        ranking.handle_certificate(&step, members[12], &AccountSet::from_iter([step.member]));
        store_report(&mut ranking, members[0], LinkQuality::LowBandwidth);
        assert_eq!(ranking.select_aggregator(&step), members[1]);
        ranking.mark_late(&step, members[0], 0);
        assert_eq!(ranking.select_aggregator(&step), members[12]);
    }

    #[test]
    fn resignations_pass_a_turn_along_only_a_few_times() {
        let network = TestNetwork::new(16, 0);
        let (mut step, mut ranking) =
            (Step::from_test_network(&network), Ranking::new(&network.membership));
        let members = start_turn(&mut step, &ranking);
        members.iter().for_each(|&member| ranking.mark_resigned(&step, member, u64::MAX));
        assert_eq!(ranking.select_aggregator(&step), members[MAX_RESIGNATION_COUNT]);
    }

    #[test]
    fn payer_without_a_substitute_retries_the_expected_aggregators() {
        let network = TestNetwork::new(16, 0);
        let (mut step, mut ranking) =
            (Step::from_test_network(&network), Ranking::new(&network.membership));
        let members = start_turn(&mut step, &ranking);
        for &expected in members[..EXPECTED_COUNT - 1].iter().cycle().take(20) {
            assert_eq!(ranking.select_aggregator(&step), expected);
            ranking.mark_late(&step, expected, 0);
            step.now.monotonic_ms += 1;
        }
    }

    #[test]
    fn payer_follows_one_busier_member_of_the_ranking_and_then_the_one_that_serves_it() {
        let network = TestNetwork::new(16, 0);
        let (mut step, mut ranking) =
            (Step::from_test_network(&network), Ranking::new(&network.membership));
        let members = start_turn(&mut step, &ranking);
        let (primary, busier, serving) = (members[0], &members[1..4], members[12]);
        ranking.handle_certificate(&step, serving, &AccountSet::from_iter([step.member]));
        for &member in busier {
            ranking.handle_certificate(&step, member, &members.iter().copied().collect());
        }
        for expected in [primary, busier[0], serving] {
            assert_eq!(ranking.select_aggregator(&step), expected);
            ranking.mark_late(&step, expected, 0);
        }
    }
}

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
//! - A probe's result lasts until the next probe.
//! - A payer returns to an aggregator that it left when that one certifies a bundle, at most
//!   [`MAX_RETURN_COUNT`] times per turn. That bounds what a selective aggregator can cost it.
//! - Every other penalty ends with the turn, except that of an aggregator that was late while the network
//!   worked. It may be the first choice for several turns, and would cost every payer a timeout in each.
//! - A payer that has timed out tries an aggregator that is serving others, wherever that one is ranked.

use kupari_types::{AccountId, Digest, Domain, Membership};

use crate::aggregation::topology::Topology;
use crate::chain::pacemaker::BUSY_BATCH_COUNT;
use crate::chain::pacemaker::Pacemaker;
use crate::message::{AggregationMessage, Bundle};
use crate::step::Step;
use crate::step::ledger_clock::LedgerClock;

/// How many usable aggregators are probed ahead of their use.
const PROBE_COUNT: usize = 3;
/// How many reachable members, from the previous turn's on, count as expected aggregators.
const EXPECTED_COUNT: usize = 8;
const MAX_RETURN_COUNT: u32 = 2;
/// An aggregator counts as busy for this many timeouts, since its payers may spend one on another.
const BUSY_TIMEOUT_COUNT: u64 = 3;

/// What an aggregator has done wrong, as of `turn`.
#[derive(Clone, Copy, Default)]
struct Penalty {
    turn: u64,
    /// It failed to get this member's batch certified in time, which counts before this turn.
    late_until_turn: u64,
    /// It stretched the rounds.
    is_stalling: bool,
    return_count: u32,
}

impl Penalty {
    fn is_late(&self) -> bool {
        self.turn < self.late_until_turn
    }
}

#[derive(Clone, Default)]
struct Candidate {
    penalty: Penalty,
    /// Until then it counts as serving many payers, because it has certified a large bundle.
    busy_until_ms: u64,
    has_failed_probe: bool,
}

pub(crate) struct Ranking {
    pub topology: Topology,
    order: Vec<AccountId>,
    candidates: Vec<Candidate>,
    unanswered_probes: Vec<AccountId>,
    next_probe_ms: u64,
    clock: LedgerClock,
    /// What the member adds to its Unix time to agree with the latest aggregator.
    clock_offset_ms: i64,
    /// The time in the latest certificate.
    aligned_ms: u64,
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
            candidates: vec![Candidate::default(); membership.registry.account_count()],
            order,
            unanswered_probes: Vec::new(),
            next_probe_ms: 0,
            clock: LedgerClock::new(membership),
            clock_offset_ms: 0,
            aligned_ms: 0,
        }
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
        self.get_time_ms(step).abs_diff(self.aligned_ms) <= step.tuning.rotation_ms / 10
    }

    /// Adopts an aggregator's time, as far as the ledger's clock allows. A Byzantine member can lengthen its
    /// turn by 1.5 s, or by one block interval at a member that has seen only one block.
    pub fn align_turn(&mut self, step: &Step, time_ms: u64) {
        self.aligned_ms = time_ms;
        // A slightly earlier time is the certificate's transit, and adopting it would add up.
        let is_adopted = time_ms > self.get_time_ms(step) || !self.is_aligned(step);
        if is_adopted && self.clock.is_set() {
            let time_ms = self.clock.clamp_time(step.now_ms(), time_ms);
            self.clock_offset_ms = time_ms.wrapping_sub(step.now.unix_ms) as i64;
        }
    }

    /// Iterates over the reachable members that take turns, from the one whose turn was `turns_ago`.
    fn iter_reachable(&self, step: &Step, turns_ago: u64) -> impl Iterator<Item = AccountId> {
        let turn = self.get_turn(step).saturating_sub(turns_ago);
        let (earlier, later) = self.order.split_at((turn % self.order.len() as u64) as usize);
        let members = later.iter().chain(earlier).copied();
        members.filter(|&member| {
            step.peers.is_reachable(member, step.now_ms()) && self.topology.takes_turns(member)
        })
    }

    /// Returns whether nothing speaks against `member` as an aggregator.
    pub fn is_usable(&self, step: &Step, member: AccountId) -> bool {
        let penalty = self.get_penalty(step, member);
        let has_failed = penalty.is_late() || self.candidates[member.index()].has_failed_probe;
        step.peers.is_reachable(member, step.now_ms())
            && !penalty.is_stalling
            && (member == step.member || !has_failed)
    }

    /// Iterates over the usable aggregators, best first.
    pub fn iter_usable(&self, step: &Step) -> impl Iterator<Item = AccountId> {
        self.iter_reachable(step, 0).filter(|&member| self.is_usable(step, member))
    }

    pub fn select_aggregator(&self, step: &Step) -> AccountId {
        self.iter_usable(step).next().unwrap_or(step.member)
    }

    /// Returns the best of the next usable aggregators that has lately served many payers.
    pub fn find_busy_aggregator(&self, step: &Step) -> Option<AccountId> {
        self.iter_reachable(step, 0).take(EXPECTED_COUNT).find(|&member| {
            step.now_ms() < self.candidates[member.index()].busy_until_ms
                && self.is_usable(step, member)
        })
    }

    /// Returns whether honest payers are likely to be using `member`.
    pub fn is_expected(&self, step: &Step, member: AccountId) -> bool {
        self.iter_reachable(step, 1).take(EXPECTED_COUNT).any(|expected| expected == member)
            || member == self.select_aggregator(step)
    }

    fn get_penalty(&self, step: &Step, member: AccountId) -> Penalty {
        let (penalty, turn) = (self.candidates[member.index()].penalty, self.get_turn(step));
        if penalty.turn == turn {
            return penalty;
        }
        // A clock that was set back must not lengthen the penalty.
        let late_until_turn = if penalty.turn < turn { penalty.late_until_turn } else { 0 };
        Penalty { turn, late_until_turn, ..Penalty::default() }
    }

    fn update_penalty(&mut self, step: &Step, member: AccountId) -> &mut Penalty {
        self.candidates[member.index()].penalty = self.get_penalty(step, member);
        &mut self.candidates[member.index()].penalty
    }

    pub fn mark_late(&mut self, step: &Step, member: AccountId) {
        tracing::debug!(aggregator = member.0, "an aggregator is late");
        // In an outage every aggregator is late.
        let has_recent_certificate =
            self.get_time_ms(step).abs_diff(self.aligned_ms) <= step.tuning.rotation_ms;
        let turn_count = if has_recent_certificate { EXPECTED_COUNT as u64 } else { 1 };
        let penalty = self.update_penalty(step, member);
        penalty.late_until_turn = penalty.turn + turn_count;
    }

    pub fn mark_stalling(&mut self, step: &Step, member: AccountId) {
        tracing::debug!(aggregator = member.0, "an aggregator is stalling");
        self.update_penalty(step, member).is_stalling = true;
    }

    pub fn is_stalling(&self, step: &Step, member: AccountId) -> bool {
        self.get_penalty(step, member).is_stalling
    }

    /// Takes the certificate of `bundle` as evidence that other payers are using `aggregator`. This
    /// member's own batch in it is no better evidence: the next aggregator may have passed it back.
    pub fn handle_certificate(
        &mut self,
        step: &Step,
        pacemaker: &Pacemaker,
        aggregator: AccountId,
        bundle: &Bundle,
    ) {
        if bundle.batches.len() >= BUSY_BATCH_COUNT {
            self.candidates[aggregator.index()].busy_until_ms =
                step.now_ms() + BUSY_TIMEOUT_COUNT * pacemaker.get_timeout_ms();
        }
        let penalty = self.update_penalty(step, aggregator);
        // More than f payers include an honest one, to which the rounds did not seem stretched.
        let has_honest_payer = bundle.batches.len() > step.membership.committee.fault_tolerance();
        let can_return = if penalty.is_stalling { has_honest_payer } else { penalty.is_late() };
        if can_return && penalty.return_count < MAX_RETURN_COUNT {
            (penalty.late_until_turn, penalty.is_stalling) = (0, false);
            penalty.return_count += 1;
        }
    }

    pub fn handle_probe_reply(&mut self, from: AccountId, is_serving: bool) {
        self.unanswered_probes.retain(|&probed| probed != from);
        self.candidates[from.index()].has_failed_probe = !is_serving;
    }

    /// Probes the next aggregators, so that a silent one is known before a payment waits for it,
    /// and the ones before them that failed a probe, so that they are used as soon as they return.
    pub fn advance(&mut self, step: &mut Step, pacemaker: &Pacemaker) {
        if !step.poll_deadline(self.next_probe_ms) {
            return;
        }
        for silent in std::mem::take(&mut self.unanswered_probes) {
            self.candidates[silent.index()].has_failed_probe = true;
        }
        let last = self.iter_usable(step).nth(PROBE_COUNT);
        let probed = self.iter_reachable(step, 0).take_while(|&member| Some(member) != last);
        self.unanswered_probes = probed.filter(|&member| member != step.member).collect();
        for &member in &self.unanswered_probes {
            step.send(member, AggregationMessage::Probe);
        }
        self.next_probe_ms = step.schedule(step.tuning.gossip_ms.max(pacemaker.get_timeout_ms()));
    }
}

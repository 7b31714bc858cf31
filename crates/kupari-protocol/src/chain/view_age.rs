//! How far the ledger can be ahead of the member's view, by the monotonic clock alone.
//!
//! Blocks are at least one interval apart. So a height that the ledger has signed with a nonce bounds
//! its height at every time after that nonce was drawn. The arrival of a view bounds nothing, because
//! a proxy or a paused process can delay it.
//!
//! A node that has not reached the ledger since it booted takes the bound of other members. Of
//! the f + 1 lowest answers one is honest, so the highest of those is a bound too.
//!
//! Views from other members keep a member current that could not submit its locks to a seal. So its
//! view also counts as stale once the ledger has not answered it for half the closing window.

use std::collections::BTreeMap;

use kupari_types::{AccountId, Membership};
use rand::RngExt;

use crate::chain::Chain;
use crate::message::ChainMessage;
use crate::safety::{UNKNOWN_VIEW_AGE_MS, compute_max_view_age_ms};
use crate::step::Step;

/// How long the answers to one nonce are collected. A bound is too high by at most this time.
const ROUND_DURATION_MS: u64 = 4_000;

/// An upper bound on the ledger's height, in milliseconds: the height times the block interval.
#[derive(Clone, Copy)]
pub(crate) struct HeightBound {
    height_ms: u64,
    /// A time at which `height_ms` was a bound.
    monotonic_ms: u64,
    /// For how long the node had been without an answer of the ledger at `monotonic_ms`.
    outage_ms: u64,
}

impl HeightBound {
    /// `height` is the ledger's answer to a nonce that was drawn at `monotonic_ms`.
    pub fn from_answer(membership: &Membership, height: u64, monotonic_ms: u64) -> Self {
        Self { height_ms: convert_to_ms(membership, height), monotonic_ms, outage_ms: 0 }
    }

    /// Returns the bound for a nonce that was drawn `age_ms` earlier.
    pub fn add_age(self, age_ms: u64) -> Self {
        Self { height_ms: self.height_ms.saturating_add(age_ms), outage_ms: age_ms, ..self }
    }

    fn compute_outage_ms(self, now_ms: u64) -> u64 {
        self.outage_ms.saturating_add(now_ms.saturating_sub(self.monotonic_ms))
    }

    fn extrapolate_ms(self, now_ms: u64) -> u64 {
        self.height_ms.saturating_add(now_ms.saturating_sub(self.monotonic_ms))
    }
}

#[derive(Default)]
pub(crate) struct ViewAge {
    /// From the ledger's latest answer to this node.
    pub own_bound: Option<HeightBound>,
    peer_bound: Option<HeightBound>,
    round: Option<BoundQueryRound>,
}

struct BoundQueryRound {
    nonce: u64,
    start_ms: u64,
    answers: BTreeMap<AccountId, u64>,
}

impl ViewAge {
    /// Returns the most blocks that the ledger has after `height`, times the block interval, or
    /// the time since the ledger's last answer if that makes every view stale.
    pub fn compute_age_ms(&self, membership: &Membership, height: u64, now_ms: u64) -> u64 {
        let Some(bound) = self.own_bound.or(self.peer_bound) else { return UNKNOWN_VIEW_AGE_MS };
        match bound.compute_outage_ms(now_ms) {
            outage_ms if outage_ms > compute_max_view_age_ms(membership) => outage_ms,
            _ => bound.extrapolate_ms(now_ms).saturating_sub(convert_to_ms(membership, height)),
        }
    }

    /// Discards the answers so far, which may be those of former members.
    pub fn cancel_round(&mut self) {
        self.round = None;
    }

    fn get_bound_ms(&self, now_ms: u64) -> Option<u64> {
        Some(self.own_bound.or(self.peer_bound)?.extrapolate_ms(now_ms))
    }
}

/// Starts a round of queries, if the view is stale and only other members can show otherwise.
pub(crate) fn query_bounds(step: &mut Step, chain: &mut Chain) {
    if chain.view_age.own_bound.is_some() || !chain.get_voter(step).is_view_stale() {
        return;
    }
    let end_ms =
        chain.view_age.round.as_ref().map_or(0, |round| round.start_ms + ROUND_DURATION_MS);
    if step.poll_deadline(end_ms) {
        let (nonce, start_ms) = (step.rng.random(), step.now_ms());
        chain.view_age.round = Some(BoundQueryRound { nonce, start_ms, answers: BTreeMap::new() });
        step.schedule(ROUND_DURATION_MS);
        step.list_reachable_peers()
            .into_iter()
            .for_each(|peer| send_bound_query(step, chain, peer));
    }
}

/// Asks `peer` for its bound, if a round is under way.
pub(crate) fn send_bound_query(step: &mut Step, chain: &Chain, peer: AccountId) {
    if let Some(BoundQueryRound { nonce, start_ms, .. }) = chain.view_age.round
        && step.now_ms() < start_ms + ROUND_DURATION_MS
    {
        step.send(peer, ChainMessage::HeightBoundQuery { nonce });
    }
}

pub(crate) fn answer_bound_query(step: &mut Step, chain: &Chain, peer: AccountId, nonce: u64) {
    if let Some(height_ms) = chain.view_age.get_bound_ms(step.now_ms()) {
        step.send(peer, ChainMessage::HeightBound { nonce, height_ms });
    }
}

pub(crate) fn handle_bound(
    step: &mut Step,
    chain: &mut Chain,
    peer: AccountId,
    nonce: u64,
    height_ms: u64,
) {
    let (now_ms, view_age) = (step.now_ms(), &mut chain.view_age);
    let Some(round) = view_age.round.as_mut().filter(|round| round.nonce == nonce) else { return };
    if round.answers.insert(peer, height_ms).is_some() {
        return;
    }
    let mut answers = Vec::from_iter(round.answers.values().copied());
    answers.sort_unstable();
    let outage_ms = view_age.peer_bound.map_or(0, |bound| bound.compute_outage_ms(round.start_ms));
    let new_bound = (answers.get(step.membership.committee.fault_tolerance()))
        .map(|&height_ms| HeightBound { height_ms, monotonic_ms: round.start_ms, outage_ms });
    let bounds = view_age.peer_bound.into_iter().chain(new_bound);
    view_age.peer_bound = bounds.min_by_key(|bound| bound.extrapolate_ms(now_ms));
}

fn convert_to_ms(membership: &Membership, height: u64) -> u64 {
    height.saturating_mul(membership.config.genesis().parameters.block_interval_ms)
}

#[cfg(test)]
mod tests {
    use kupari_types::Time;
    use kupari_types::testing::TestNetwork;

    use super::*;

    const HALF_WINDOW_MS: u64 = 20_000;

    #[test]
    fn view_ages_with_the_monotonic_clock_whatever_the_wall_clock_shows() {
        let mut step = Step::from_test_network(&TestNetwork::new(4, 0));
        let chain = &mut Chain::from_test_step(&step);
        chain.view_age.own_bound = Some(HeightBound::from_answer(&step.membership, 0, 0));
        for unix_ms in [0, u64::MAX / 2] {
            for monotonic_ms in [HALF_WINDOW_MS, HALF_WINDOW_MS + 1] {
                step.now = Time { monotonic_ms, unix_ms };
                assert_eq!(chain.get_voter(&step).is_view_stale(), monotonic_ms > HALF_WINDOW_MS);
            }
        }
    }

    #[test]
    fn later_view_does_not_extend_a_ledger_outage() {
        let membership = TestNetwork::new(4, 0).membership;
        let own_bound = Some(HeightBound::from_answer(&membership, 0, 0).add_age(1));
        let view_age = ViewAge { own_bound, ..ViewAge::default() };
        assert_eq!(view_age.compute_age_ms(&membership, 20, HALF_WINDOW_MS - 1), 0);
        assert!(view_age.compute_age_ms(&membership, 20, HALF_WINDOW_MS) > HALF_WINDOW_MS);
    }

    #[test]
    fn blocker_distinguishes_an_unknown_age_from_an_old_view() {
        let mut step = Step::from_test_network(&TestNetwork::new(4, 0));
        let chain = &mut Chain::from_test_step(&step);
        step.now.monotonic_ms = HALF_WINDOW_MS + 1;
        let bound = HeightBound::from_answer(&step.membership, 0, 0);
        for (own_bound, expected_blocker) in [
            (None, "the ledger's current height"),
            (Some(bound), "a ledger block younger than half the closing window"),
        ] {
            chain.view_age.own_bound = own_bound;
            assert_eq!(chain.get_voter(&step).get_blocker(), Some(expected_blocker));
        }
    }

    #[test]
    fn one_byzantine_answer_makes_a_view_neither_fresh_nor_stale() {
        for (byzantine_ms, honest_ms) in [(0, HALF_WINDOW_MS + 1), (u64::MAX, HALF_WINDOW_MS)] {
            let mut step = Step::from_test_network(&TestNetwork::new(4, 0));
            let chain = &mut Chain::from_test_step(&step);
            chain.view_age.own_bound = None;
            query_bounds(&mut step, chain);
            let nonce = chain.view_age.round.as_ref().unwrap().nonce;
            handle_bound(&mut step, chain, AccountId(1), nonce, byzantine_ms);
            handle_bound(&mut step, chain, AccountId(2), !nonce, 0);
            assert!(chain.get_voter(&step).is_view_stale());
            for peer in [2, 3].map(AccountId) {
                handle_bound(&mut step, chain, peer, nonce, honest_ms);
            }
            assert_eq!(chain.get_voter(&step).is_view_stale(), honest_ms > HALF_WINDOW_MS);
        }
    }
}

//! The state of a member that has regained its quorum, or has just started, in a network that went on without it.
//!
//! Its links open over seconds, and it then catches up on batches, receipts and its own queue. As an aggregator, relay or
//! collector it would delay everybody meanwhile, and as a payer it would blame aggregators for its own backlog. So it
//! reports a low bandwidth, which tells all members at once when it is ready, and has longer timeouts.

use kupari_types::MemberSet;

use crate::chain::pacemaker::{BUSY_PAYER_COUNT, TICKING_PAYER_COUNT};
use crate::step::Step;

/// How long a member that has missed bundles counts as rejoining, from its quorum on.
pub(super) const REJOIN_DURATION_MS: u64 = 8_000;
/// How long it counts as rejoining while no update shows that.
const FIRST_UPDATE_TIMEOUT_MS: u64 = 1_500;
/// The member's links count as complete once none has opened for this long, and at the latest after the second time.
const LINK_SETTLING_MS: u64 = 300;
const MAX_LINK_SETTLING_MS: u64 = 3_000;

#[derive(Default)]
pub(crate) struct Rejoin {
    /// The latest time at which no quorum was connected, or else the leader's first step.
    isolated_ms: Option<u64>,
    is_isolated: bool,
    /// Whether an update has shown since then that several payers are far ahead.
    has_missed_bundles: bool,
    connected_ms: u64,
    /// The peers that have connected meanwhile, and lack the member's link report.
    pub unreported_peers: MemberSet,
}

impl Rejoin {
    /// Follows the member's quorum. Too few members for a large bundle catch up at once.
    pub fn update_isolation(&mut self, step: &Step) {
        if step.membership.committee.member_count() <= BUSY_PAYER_COUNT {
            return *self =
                Self { unreported_peers: self.unreported_peers.clone(), ..Self::default() };
        }
        let is_isolated = !step.has_quorum_connected();
        let was_isolated = std::mem::replace(&mut self.is_isolated, is_isolated);
        if is_isolated || was_isolated || self.isolated_ms.is_none() {
            self.isolated_ms = Some(step.now_ms());
        }
        self.has_missed_bundles &= was_isolated || !is_isolated;
    }

    pub fn handle_connected(&mut self, now_ms: u64) {
        self.connected_ms = now_ms;
    }

    /// Notes an update that has moved the heads of `payer_count` payers without their batches.
    pub fn handle_update(&mut self, now_ms: u64, payer_count: usize) {
        self.has_missed_bundles |= payer_count >= TICKING_PAYER_COUNT
            && self.isolated_ms.is_some_and(|ms| now_ms < ms + REJOIN_DURATION_MS / 2);
    }

    pub fn is_rejoining(&self, now_ms: u64) -> bool {
        let duration_ms =
            if self.has_missed_bundles { REJOIN_DURATION_MS } else { FIRST_UPDATE_TIMEOUT_MS };
        self.is_isolated || self.isolated_ms.is_some_and(|ms| now_ms < ms + duration_ms)
    }

    /// Returns whether the member does not know yet if the network went on without it.
    pub fn is_undecided(&self, now_ms: u64) -> bool {
        self.is_rejoining(now_ms) && !self.has_missed_bundles
    }

    /// Returns whether links are still opening, so that the member may rank another aggregator first than the others do.
    pub fn poll_opening_links(&self, step: &mut Step) -> bool {
        let Some(isolated_ms) = self.isolated_ms else { return false };
        self.is_rejoining(step.now_ms())
            && step.peers.connected_count() < step.membership.committee.member_count()
            && !step.poll_deadline(
                (self.connected_ms + LINK_SETTLING_MS).min(isolated_ms + MAX_LINK_SETTLING_MS),
            )
    }
}

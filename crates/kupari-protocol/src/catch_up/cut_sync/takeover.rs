//! The catch-up of a node that takes over with open links to distant members.
//!
//! It has missed about a second of bundles, and its machine is short of cores: every member greets it, often along
//! with other new leaders. The usual rules would take its slow answers for lost ones or for a thin link, and each
//! further update would delay it more. So it fetches one update that reaches the bundles whose shards it gets.

use std::collections::BTreeMap;

use kupari_types::{AccountId, RateLimit};

use crate::chain::pacemaker::Pacemaker;
use crate::step::Step;

/// With a shorter round trip to a quorum, a follower has no links, and a new leader catches up as they open.
const MIN_DISTANCE_MS: u64 = 20;
/// For this long a new leader's delays say nothing about its link.
const TAKEOVER_DURATION_MS: u64 = 4_000;
/// About what a round takes besides its round trip to a quorum.
const MAX_RELAYING_MS: u64 = 100;
/// The time after which it asks another peer.
const ANSWER_TIMEOUT_MS: u64 = 700;
/// The time after an update in which the bundles that it has waited for are applied, if they follow it.
const BRIDGING_DELAY_MS: u64 = 60;
/// The bytes of updates that a member sends to new leaders without repair credit.
const URGENT_BYTE_LIMIT: RateLimit = RateLimit::new(128 << 10, 2 << 20);

#[derive(Default)]
pub(super) struct Takeover {
    /// `None` before the leader's first step.
    end_ms: Option<u64>,
    /// No request is sent before this.
    ready_ms: u64,
    /// Whether the member has stopped being behind.
    is_current: bool,
}

impl Takeover {
    /// Decides in the leader's first step whether this is such a takeover.
    pub fn start(&mut self, step: &Step, pacemaker: &Pacemaker) {
        if self.end_ms.is_some() {
            return;
        }
        let distance_ms = pacemaker.round_trips().base_quorum_ms;
        let is_takeover = step.has_quorum_connected() && distance_ms >= MIN_DISTANCE_MS;
        self.end_ms = Some(if is_takeover { step.now_ms() + TAKEOVER_DURATION_MS } else { 0 });
        // The shards of the bundles in flight went to the previous leader. The update must include those.
        let round_ms =
            distance_ms + pacemaker.min_interval_ms().max(distance_ms.min(MAX_RELAYING_MS));
        self.ready_ms = step.now_ms() + round_ms.min(ANSWER_TIMEOUT_MS);
    }

    pub fn is_recent(&self, now_ms: u64) -> bool {
        self.end_ms.is_some_and(|end_ms| now_ms < end_ms)
    }

    pub fn is_behind(&self, now_ms: u64) -> bool {
        self.is_recent(now_ms) && !self.is_current
    }

    /// Returns when the next request may be sent.
    pub fn get_ready_ms(&self, now_ms: u64) -> u64 {
        if self.is_behind(now_ms) { self.ready_ms } else { 0 }
    }

    pub fn handle_request(&mut self, now_ms: u64) {
        self.ready_ms = now_ms + ANSWER_TIMEOUT_MS;
    }

    /// Notes the end of an update. One that is not `is_useful` suggests that the network is idle.
    pub fn handle_update(&mut self, now_ms: u64, is_useful: bool) {
        self.ready_ms = now_ms + BRIDGING_DELAY_MS;
        self.is_current |= !is_useful;
    }

    pub fn handle_applied_bundle(&mut self) {
        self.is_current = true;
    }
}

/// Decides which updates bypass the repair credit. That grows by one step per acknowledgement, and each
/// of those waits for the new leader's thread.
pub(super) struct UrgentAnswers {
    /// By peer whose link has changed: until when its next update may be urgent.
    end_times_ms: BTreeMap<AccountId, u64>,
    limit: RateLimit,
}

impl Default for UrgentAnswers {
    fn default() -> Self {
        Self { end_times_ms: BTreeMap::new(), limit: URGENT_BYTE_LIMIT }
    }
}

impl UrgentAnswers {
    pub fn handle_connected(&mut self, now_ms: u64, peer: AccountId) {
        self.end_times_ms.insert(peer, now_ms + TAKEOVER_DURATION_MS);
    }

    /// Returns whether an update of `byte_count` for `peer` is urgent, and if so charges for it.
    pub fn admit_answer(&mut self, now_ms: u64, peer: AccountId, byte_count: usize) -> bool {
        let mut limit = self.limit;
        limit.charge_units(now_ms, byte_count as u64);
        let is_urgent = self.end_times_ms.remove(&peer).is_some_and(|end_ms| now_ms < end_ms)
            && limit.get_ready_ms() <= now_ms;
        if is_urgent {
            self.limit = limit;
        }
        is_urgent
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_answer_per_new_link_is_urgent_within_the_byte_limit() {
        let mut answers = UrgentAnswers::default();
        (1..=4).for_each(|peer| answers.handle_connected(0, AccountId(peer)));
        let cases = [(0, 0), (0, 1), (0, 1), (0, 2), (0, 3), (60_000, 4)];
        let results =
            cases.map(|(now_ms, peer)| answers.admit_answer(now_ms, AccountId(peer), 1 << 20));
        assert_eq!(results, [false, true, false, true, false, false]);
    }
}

//! Lets a new leader continue its predecessor's timeouts for the details of incoming payments.
//!
//! Every node sees in its committed state whose payments lack their events, so no record is needed.

use std::collections::BTreeMap;

use kupari_types::AccountId;

use crate::message::Direction::Incoming;
use crate::state::MemberState;

const SAMPLE_INTERVAL_MS: u64 = 1_000;

#[derive(Clone, Default)]
pub(crate) struct FeedStalls {
    /// By payer with payments that are not in the history: the history's total, and when it was first seen.
    stalls: BTreeMap<AccountId, (u64, u64)>,
    next_sample_ms: u64,
}

impl FeedStalls {
    pub fn sample_state(&mut self, state: &MemberState, now_ms: u64) {
        if now_ms < self.next_sample_ms {
            return;
        }
        self.next_sample_ms = now_ms + SAMPLE_INTERVAL_MS;
        // The usual case needs no payer's totals, which a follower derives only on demand.
        if state.is_inflow_covered() {
            return self.stalls.clear();
        }
        let payers = (0..)
            .map(AccountId)
            .take(state.account_count())
            .filter(|&it| state.get_uncovered_amount(Incoming, it) > 0);
        let stalls = payers.map(|payer| {
            let total = state.get_coverage(Incoming, payer).total;
            (payer, (total, self.find_start_ms(payer, total).unwrap_or(now_ms)))
        });
        self.stalls = stalls.collect();
    }

    /// Returns since when the history has lacked the payments of `payer` after `total`.
    pub fn find_start_ms(&self, payer: AccountId, total: u64) -> Option<u64> {
        let &(stalled_total, start_ms) = self.stalls.get(&payer)?;
        (stalled_total == total).then_some(start_ms)
    }
}

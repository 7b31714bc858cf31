//! Asks the ledger for its height, so that the node knows the age of its view whenever it leads.

use kupari_types::Membership;
use kupari_types::ledger::HeightAnswer;
use rand::RngExt;
use rand::rngs::StdRng;

use crate::Effect;
use crate::chain::view_age::HeightBound;

const RETRY_MS: u64 = 1_000;
/// At most one per block. The time since the latest one counts as part of a ledger outage.
const QUERIES_PER_CLOSING_WINDOW: u64 = 1_024;

#[derive(Default)]
pub(super) struct HeightPoller {
    query: Option<Query>,
    deadline_ms: u64,
    /// From the latest answer.
    pub bound: Option<HeightBound>,
}

struct Query {
    nonce: u64,
    start_ms: u64,
    /// A ledger that answers with less has lost blocks.
    min_height: u64,
}

impl HeightPoller {
    pub fn get_deadline_ms(&self) -> u64 {
        self.deadline_ms
    }

    /// Makes an unanswered query due, because the ledger is reachable.
    pub fn retry_query(&mut self) {
        if self.query.is_some() {
            self.deadline_ms = 0;
        }
    }

    /// Returns the query if one is due. `min_height` is the latest block that the node knows.
    pub fn poll_query(&mut self, now_ms: u64, min_height: u64, rng: &mut StdRng) -> Option<Effect> {
        (self.deadline_ms <= now_ms).then(|| {
            self.deadline_ms = now_ms + RETRY_MS;
            let create_query = || Query { nonce: rng.random(), start_ms: now_ms, min_height };
            Effect::QueryLedgerHeight { nonce: self.query.get_or_insert_with(create_query).nonce }
        })
    }

    pub fn handle_answer(&mut self, membership: &Membership, answer: &HeightAnswer) {
        let is_answered =
            |query: &mut Query| query.nonce == answer.nonce && query.min_height <= answer.height;
        let Some(Query { start_ms, .. }) = self.query.take_if(is_answered) else { return };
        self.bound = Some(HeightBound::from_answer(membership, answer.height, start_ms));
        let parameters = membership.config.genesis().parameters;
        let block_count = (parameters.closing_window_blocks / QUERIES_PER_CLOSING_WINDOW).max(1);
        self.deadline_ms =
            start_ms.saturating_add(block_count.saturating_mul(parameters.block_interval_ms));
    }
}

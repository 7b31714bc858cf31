//! Keeps the signed headers of applied batches that an absent member's locks may conflict with.
//!
//! That member shows its locks when it returns, however late. An applied batch that does not pay this member is
//! only among the recent ones, so its header goes to the history: every recent one when a link to a committee member
//! ends, and each payer's next window while such a link is missing. In a large committee each member keeps a random
//! share, which no payer can predict.

use std::collections::{BTreeMap, VecDeque};

use kupari_types::{AccountId, MAX_LOCKED_HEADERS, SignedHeader};
use rand::RngExt;

use crate::chain::Chain;
use crate::chain::recent::AppliedBatch;
use crate::history::{HistoryBody, HistoryRecord};
use crate::step::Step;

/// The expected number of members that keep a header. Two thirds are honest, so all miss it once in 40,000 times.
const KEEPER_COUNT: usize = 16;
/// A link ends at each failover of a peer, whose payments must not wait for one large write.
const HEADERS_PER_WRITE: usize = 32;
const WRITE_INTERVAL_MS: u64 = 20;

#[derive(Default)]
pub(crate) struct KeptHeaders {
    /// By payer, the index of the latest header that was queued or left to other members.
    indexes: BTreeMap<AccountId, u64>,
    /// By payer, the number of those since the latest end of a link.
    counts: BTreeMap<AccountId, usize>,
    queue: VecDeque<SignedHeader>,
    next_write_ms: u64,
}

impl KeptHeaders {
    /// Takes `batches`, which were just applied.
    pub fn add_batches(&mut self, step: &mut Step, batches: &[AppliedBatch]) {
        let is_absent = |member| member != step.member && !step.peers.is_connected(member);
        if !step.membership.committee.members().any(is_absent) {
            return;
        }
        for applied in batches.iter().filter(|it| it.head.header().has_payments()) {
            let count = self.counts.entry(applied.head.header().payer).or_default();
            if *count <= MAX_LOCKED_HEADERS {
                *count += 1;
                self.queue_header(step, applied);
            }
        }
    }

    fn queue_header(&mut self, step: &mut Step, AppliedBatch { batch, head }: &AppliedBatch) {
        let (header, member_count) = (batch.header(), step.membership.committee.member_count());
        self.indexes.insert(header.payer, header.index);
        if header.has_payments()
            && header.payer != step.member
            && !head.is_from_ledger()
            && batch.payments().iter_payee(step.member).next().is_none()
            && (member_count <= KEEPER_COUNT
                || step.rng.random_range(0..member_count) < KEEPER_COUNT)
        {
            self.queue.push_back(batch.signed().clone());
        }
    }

    #[cfg(test)]
    pub fn count_queued(&self) -> usize {
        self.queue.len()
    }

    /// Writes the next queued headers.
    pub fn advance(&mut self, step: &mut Step) {
        if self.queue.is_empty() || !step.poll_deadline(self.next_write_ms) {
            return;
        }
        for signed in self.queue.drain(..HEADERS_PER_WRITE.min(self.queue.len())) {
            step.record(HistoryRecord::AppendHistory(HistoryBody::ReleasedLock(signed)));
        }
        self.next_write_ms = step.schedule(WRITE_INTERVAL_MS);
    }
}

/// Takes the end of the link to `peer`, which may have been cut off some time before.
pub(crate) fn keep_recent_headers(step: &mut Step, chain: &mut Chain, peer: AccountId) {
    if !step.membership.committee.contains(peer) {
        return;
    }
    let kept = &mut chain.kept_headers;
    kept.counts.clear();
    for payer in step.membership.registry.accounts() {
        let index = kept.indexes.get(&payer).map_or(0, |index| index.saturating_add(1));
        chain.recent.iter_from(payer, index).for_each(|applied| kept.queue_header(step, applied));
    }
}

//! Keeps the signed headers of applied batches that an absent member's locks may conflict with.
//!
//! That member shows its locks when it returns, however late. An applied batch that does not pay this member is
//! only among the recent ones, so its header goes to the history: every recent one when a link to a committee member
//! ends, and each payer's next window while such a link is missing. Dishonest members can keep a member current while
//! it is cut off, so later headers are kept too. In a large committee each member keeps a random share, which no payer
//! can predict.
//!
//! The history never shrinks. So the share falls in inverse proportion to a peer's missing time and to the number of its
//! link's ends, and what one peer can cause grows only with their logarithms.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use kupari_types::ledger::DAY_MS;
use kupari_types::{AccountId, Header, MAX_LOCKED_HEADERS, SignedHeader};
use rand::RngExt;

use crate::chain::Chain;
use crate::chain::recent::{AppliedBatch, RecentBatches};
use crate::history::{HistoryBody, HistoryRecord};
use crate::step::Step;

/// The expected number of members that keep a header. Two thirds are honest, so all miss it once in 40,000 times.
const KEEPER_COUNT: usize = 16;
/// A link ends at each failover of a peer, whose payments must not wait for one large write.
const HEADERS_PER_WRITE: usize = 32;
const WRITE_INTERVAL_MS: u64 = 20;
/// For this much of a peer's missing time, the full share of all headers is kept.
const FULL_SHARE_MS: u64 = 5 * 60_000;
const MAX_COUNTED_PAUSE_MS: u64 = 1_000;
/// This many ends of a peer's link count in full.
const FULL_END_COUNT: u64 = 64;
/// Both figures of each peer are halved after this time.
const HALVING_INTERVAL_MS: u64 = 7 * DAY_MS;

/// How much a peer has been away.
#[derive(Default)]
struct Absence {
    missing_ms: u64,
    end_count: u64,
}

#[derive(Default)]
pub(crate) struct KeptHeaders {
    /// By payer, the indexes of the recent headers that were queued or left to other members.
    drawn_indexes: BTreeMap<AccountId, BTreeSet<u64>>,
    /// By payer, the number of headers since the latest end of a link, up to a window.
    counts: BTreeMap<AccountId, usize>,
    absences: BTreeMap<AccountId, Absence>,
    /// The time up to which `absences` are counted.
    counted_ms: Option<u64>,
    queue: VecDeque<SignedHeader>,
    next_write_ms: u64,
}

impl KeptHeaders {
    /// Takes `batches`, which were just applied and are in `recent` if it has room.
    pub fn add_batches(
        &mut self,
        step: &mut Step,
        recent: &RecentBatches,
        batches: &[AppliedBatch],
    ) {
        let Some(missing_ms) = self.count_missing_time(step) else { return };
        let late_share = compute_share(step, FULL_SHARE_MS, missing_ms);
        for applied in batches.iter().filter(|it| it.head.header().has_payments()) {
            let payer = applied.head.header().payer;
            let count = self.counts.entry(payer).or_default();
            let is_in_window = *count <= MAX_LOCKED_HEADERS;
            *count += usize::from(is_in_window);
            if is_in_window || missing_ms <= FULL_SHARE_MS {
                self.draw_header(step, recent, applied);
            } else {
                self.queue_header(step, applied, late_share);
            }
        }
    }

    /// Adds the time since the last call to the peers that are missing. Returns the least total among them.
    fn count_missing_time(&mut self, step: &Step) -> Option<u64> {
        let now_ms = step.now_ms();
        let counted_ms = self.counted_ms.replace(now_ms).unwrap_or(now_ms);
        for _ in counted_ms / HALVING_INTERVAL_MS..now_ms / HALVING_INTERVAL_MS {
            for absence in self.absences.values_mut() {
                (absence.missing_ms, absence.end_count) =
                    (absence.missing_ms / 2, absence.end_count / 2);
            }
        }
        let is_missing = |&peer: &AccountId| peer != step.member && !step.peers.is_connected(peer);
        let add_time = |peer| {
            let absence = self.absences.entry(peer).or_default();
            // A longer pause between batches has cost no header.
            absence.missing_ms += now_ms.saturating_sub(counted_ms).min(MAX_COUNTED_PAUSE_MS);
            absence.missing_ms
        };
        step.membership.committee.members().filter(is_missing).map(add_time).min()
    }

    /// Queues the header of `applied` with the full share, unless it has had that chance.
    fn draw_header(&mut self, step: &mut Step, recent: &RecentBatches, applied: &AppliedBatch) {
        let Header { payer, index, .. } = *applied.batch.header();
        let oldest = recent.iter_from(payer, 0).next().map_or(index, |it| it.batch.header().index);
        let indexes = self.drawn_indexes.entry(payer).or_default();
        while indexes.first().is_some_and(|&first| first < oldest) {
            indexes.pop_first();
        }
        if indexes.insert(index) {
            self.queue_header(step, applied, compute_share(step, 1, 1));
        }
    }

    fn queue_header(&mut self, step: &mut Step, applied: &AppliedBatch, probability: f64) {
        let header = applied.batch.header();
        if header.has_payments()
            && header.payer != step.member
            && !applied.head.is_from_ledger()
            && applied.batch.payments().iter_payee(step.member).next().is_none()
            && step.rng.random_bool(probability)
        {
            self.queue.push_back(applied.batch.signed().clone());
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
            step.record_lazily(HistoryRecord::AppendHistory(HistoryBody::ReleasedLock(signed)));
        }
        self.next_write_ms = step.schedule(WRITE_INTERVAL_MS);
    }
}

/// Returns the probability with which one member keeps a header, if `used` is a peer's part of the `full` allowance.
fn compute_share(step: &Step, full: u64, used: u64) -> f64 {
    let keeper_count = KEEPER_COUNT as f64 * full as f64 / used.max(full) as f64;
    (keeper_count / step.membership.committee.member_count() as f64).min(1.0)
}

/// Takes the end of the link to `peer`, which may have been cut off some time before.
pub(crate) fn keep_recent_headers(step: &mut Step, chain: &mut Chain, peer: AccountId) {
    if !step.membership.committee.contains(peer) {
        return;
    }
    let kept = &mut chain.kept_headers;
    let end_count = &mut kept.absences.entry(peer).or_default().end_count;
    *end_count += 1;
    if !step.rng.random_bool((FULL_END_COUNT as f64 / *end_count as f64).min(1.0)) {
        return;
    }
    kept.counts.clear();
    for payer in step.membership.registry.accounts() {
        for applied in chain.recent.iter_from(payer, 0) {
            kept.draw_header(step, &chain.recent, applied);
        }
    }
}

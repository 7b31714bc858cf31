//! Gets the copies of `queue_copier` back after a rollback, for a member that may have had a sole writer.
//!
//! Any member may hold some, so all are asked. The first pages arrive during the recovery. They are requeued only once
//! the member has the ids of its forgotten payments, because most of the copied ones may have been paid since.

use std::collections::{BTreeMap, BTreeSet};

use kupari_types::AccountId;

use super::cipher::decrypt_item;
use super::get_copy_count;
use super::queue_copier::{QUEUE_PAYEE, QueueCopy};
use crate::feed::record::FeedRecord;
use crate::feed::state::receipt_copies::QueueCopyState;
use crate::message::{CopyPage, FeedMessage};
use crate::payments::failure_backup::{iter_members_after, iter_successors};
use crate::step::Step;

const RETRY_DELAY_MS: u64 = 3_000;
/// Without a new copy for this long, a silent member no longer keeps unknown ids from being reported as such.
const LOOKUP_TIMEOUT_MS: u64 = 10_000;
/// The same while the silent members may be all holders of a copy, which are successors unless those were down too.
const SUCCESSOR_TIMEOUT_MS: u64 = 3_600_000;
/// Without a new copy for this long, the fetch ends unless the silent members may be all holders of one.
const HOLDER_TIMEOUT_MS: u64 = 60_000;

/// What one member may still have.
struct Scan {
    /// It has sent every copy up to this key.
    last_key: u64,
    next_query_ms: u64,
}

pub(crate) struct QueueFetcher {
    /// The key after which the member's log lacks copies.
    start_key: u64,
    /// By member, until it has answered without a new copy.
    scans: BTreeMap<AccountId, Scan>,
    received_keys: BTreeSet<u64>,
    /// By key, those that are not requeued yet.
    copies: BTreeMap<u64, QueueCopy>,
    /// The time of the latest new copy, or the latest at which the member could not requeue.
    progress_ms: u64,
    next_requeue_ms: u64,
}

fn can_requeue(step: &Step) -> bool {
    step.state().recovery().is_none() && !step.state().has_forgotten_ids()
}

impl QueueFetcher {
    /// Returns the role, if a member that `was_pair` recovers from a rollback, or the fetch after one has not ended.
    pub fn start_if_due(step: &mut Step, was_pair: bool) -> Option<Self> {
        let state = step.state().receipt_copies().queue;
        if !was_pair && state.fetch_key.is_none() {
            return None;
        }
        let is_rollback = step.state().recovery().is_some() && step.state().is_rollback_reported();
        if !step.is_version_9_active() || get_copy_count(step) == 0 {
            return None;
        }
        let start_key = state.fetch_key.or(is_rollback.then_some(state.last_key))?;
        record_fetch_key(step, Some(start_key));
        Some(Self::new(step, start_key))
    }

    fn new(step: &Step, start_key: u64) -> Self {
        let create_scan = |peer| (peer, Scan { last_key: start_key, next_query_ms: 0 });
        Self {
            start_key,
            scans: iter_members_after(&step.membership, step.member).map(create_scan).collect(),
            received_keys: BTreeSet::new(),
            copies: BTreeMap::new(),
            progress_ms: step.now_ms(),
            next_requeue_ms: 0,
        }
    }

    /// Returns whether a payment that the member does not know may be about to return.
    pub fn is_requeue_pending(&self, step: &Step) -> bool {
        let is_awaited = !step.has_quorum_connected()
            || self.scans.keys().any(|&peer| step.peers.is_connected(peer));
        let silent_count = iter_successors(&step.membership, step.member)
            .filter(|it| self.scans.contains_key(it))
            .count();
        !self.copies.is_empty()
            || silent_count >= get_copy_count(step)
                && step.now_ms() < self.progress_ms + SUCCESSOR_TIMEOUT_MS
            || is_awaited && step.now_ms() < self.progress_ms + LOOKUP_TIMEOUT_MS
    }

    pub fn handle_connected(&mut self, peer: AccountId) {
        self.scans.entry(peer).and_modify(|scan| scan.next_query_ms = 0);
    }

    pub fn handle_pages(&mut self, step: &Step, peer: AccountId, pages: &[CopyPage]) {
        let Some(page) = pages.first().filter(|page| page.payee == QUEUE_PAYEE) else { return };
        let Some(scan) = self.scans.get_mut(&peer).filter(|it| it.last_key == page.from_sequence)
        else {
            return;
        };
        // A replaced key may be stolen, and its forged copies could reserve the funds or fill the queue.
        let copies =
            page.copies.iter().filter_map(|it| decrypt_item::<QueueCopy>(step, &it.ciphertext));
        let copies = copies.filter_map(|(copy, is_present_key)| is_present_key.then_some(copy));
        for copy in copies.filter(|copy| copy.key > page.from_sequence) {
            *scan = Scan { last_key: scan.last_key.max(copy.key), next_query_ms: 0 };
            if self.received_keys.insert(copy.key) {
                self.copies.insert(copy.key, copy);
                self.progress_ms = step.now_ms();
            }
        }
        if scan.last_key == page.from_sequence {
            self.scans.remove(&peer);
        }
    }

    /// Passes the oldest copy to `requeue`, which returns whether the queue has taken it.
    pub fn requeue_next_copy(
        &mut self,
        step: &mut Step,
        requeue: impl FnOnce(&mut Step, QueueCopy) -> std::io::Result<bool>,
    ) -> std::io::Result<()> {
        let Some(oldest) = self.copies.first_entry() else { return Ok(()) };
        if can_requeue(step) && step.poll_deadline(self.next_requeue_ms) {
            let is_taken = requeue(step, oldest.get().clone())?;
            self.next_requeue_ms = step.schedule(if is_taken { 0 } else { RETRY_DELAY_MS });
            if is_taken {
                oldest.remove();
            }
        }
        Ok(())
    }

    /// Sends the queries that are due. Returns whether the fetch has ended.
    pub fn advance(&mut self, step: &mut Step) -> bool {
        let can_requeue = can_requeue(step);
        if !can_requeue {
            self.progress_ms = step.now_ms();
        }
        for (&peer, scan) in &mut self.scans {
            // The copies may exceed the memory, so further pages wait for the requeue.
            if (scan.last_key == self.start_key || self.copies.is_empty())
                && step.peers.is_connected(peer)
                && step.poll_deadline(scan.next_query_ms)
            {
                scan.next_query_ms = step.schedule(RETRY_DELAY_MS);
                step.send(peer, FeedMessage::ReceiptCopyQuery(vec![(QUEUE_PAYEE, scan.last_key)]));
            }
        }
        let is_finished = can_requeue
            && self.copies.is_empty()
            && (self.scans.is_empty()
                || self.scans.len() < get_copy_count(step)
                    && step.poll_deadline(self.progress_ms + HOLDER_TIMEOUT_MS));
        if is_finished {
            record_fetch_key(step, None);
        }
        is_finished
    }
}

fn record_fetch_key(step: &mut Step, fetch_key: Option<u64>) {
    let state = step.state().receipt_copies().queue;
    if state.fetch_key != fetch_key {
        step.record(FeedRecord::SetQueueCopyState(QueueCopyState { fetch_key, ..state }));
    }
}

#[cfg(test)]
mod tests {
    use kupari_types::Digest;
    use kupari_types::testing::TestNetwork;

    use super::*;
    use crate::feed::receipt_backup::cipher::encrypt_item;
    use crate::history::ReceiptCopy;

    #[test]
    fn copy_under_a_replaced_key_is_ignored() {
        for is_replaced in [false, true] {
            let (mut step, holder) =
                (Step::from_test_network(&TestNetwork::new(4, 100)), AccountId(1));
            let ciphertext = encrypt_item(
                &mut step,
                &QueueCopy {
                    key: 1,
                    failure_count: 0,
                    configured_tokens: Vec::new(),
                    payments: Vec::new(),
                },
            );
            step.secrets.extend(is_replaced.then(Digest::default));
            let mut fetcher = QueueFetcher::new(&step, 0);
            let copies = vec![ReceiptCopy { payee: QUEUE_PAYEE, next_sequence: 1, ciphertext }];
            fetcher.handle_pages(
                &step,
                holder,
                &[CopyPage { payee: QUEUE_PAYEE, from_sequence: 0, copies }],
            );
            assert_eq!(fetcher.copies.is_empty(), is_replaced);
        }
    }
}

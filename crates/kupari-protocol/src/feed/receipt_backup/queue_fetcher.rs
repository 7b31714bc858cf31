//! Gets the copies of `queue_copier` back after a rollback, for a member that may have had a sole writer.
//!
//! Any member may hold some, so all are asked. The first pages arrive during the recovery. They are requeued only once
//! the member has the ids of its forgotten payments, because most of the copied ones may have been paid since.
//!
//! A replaced node key may be stolen. A copy under one counts only if the log has not run with the present key, and
//! f + 1 members return it, so that it was stored before the freeze. The thief may have done that too. So such a copy
//! returns only payments, and each needs an approval.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use kupari_types::ledger::AccountStatus;
use kupari_types::text::normalize_text;
use kupari_types::{AccountId, Digest, Domain, MemberSet};

use super::cipher::decrypt_item;
use super::get_copy_count;
use super::queue_copier::{MAX_HOLDER_COUNT, QUEUE_PAYEE, QueueCopy, get_holder_count};
use crate::api::{PaymentRequest, RequestError};
use crate::feed::record::FeedRecord;
use crate::feed::state::queue_copies::{QueueCopyState, compute_base_key};
use crate::history::ReceiptCopy;
use crate::message::{CopyPage, FeedMessage};
use crate::payments::failure_backup::iter_members_after;
use crate::step::Step;

const RETRY_DELAY_MS: u64 = 3_000;
/// Paces the queries after a page without a valid copy, which anybody can create.
const INVALID_PAGE_DELAY_MS: u64 = 100;
/// The copies may exceed the memory, so pages after the oldest copy wait for its requeue while the received ones have this size.
const MAX_RECEIVED_BYTES: usize = 32 << 20;
/// The holders of a copy are among this many members after its owner, unless most of those were down.
const SUCCESSOR_COUNT: usize = 2 * MAX_HOLDER_COUNT;
/// One member adds at most this many copies to `replaced_key_holders`.
const MAX_UNPROVEN_COUNT: usize = 32_768;
/// Without a new copy for this long, a silent member no longer keeps unknown ids from being reported as such.
const LOOKUP_TIMEOUT_MS: u64 = 10_000;
/// The same while the silent members may be all holders of a copy, and are successors.
const SUCCESSOR_TIMEOUT_MS: u64 = 3_600_000;
/// Without a new copy for this long, the fetch ends if only few members are silent.
const HOLDER_TIMEOUT_MS: u64 = 60_000;

/// What one member may still have.
struct Scan {
    /// It has sent every copy up to this key.
    last_key: u64,
    next_query_ms: u64,
    unproven_count: usize,
}

/// Whether the node key of a copy is replaced, and the copy's own key.
type CopyId = (bool, u64);

pub(crate) struct QueueFetcher {
    /// The key after which the member's log lacks copies.
    start_key: u64,
    /// By member, until it has answered without a new copy.
    scans: BTreeMap<AccountId, Scan>,
    known_copies: BTreeSet<CopyId>,
    /// Those that are not requeued yet.
    copies: BTreeMap<CopyId, QueueCopy>,
    /// By the digest of a copy under a replaced node key, the members that have returned it.
    replaced_key_holders: BTreeMap<Digest, MemberSet>,
    /// The size and the normalized payment ids of the copies that have arrived since `copies` was empty.
    /// Each id has its copy, and its index in that.
    received_bytes: usize,
    received_ids: HashMap<String, (CopyId, usize)>,
    /// The time of the latest new copy, or the latest at which the member could not requeue.
    progress_ms: u64,
    /// When the fetch was last found to need a silent member.
    checked_ms: u64,
    next_requeue_ms: u64,
}

fn is_rollback(step: &Step) -> bool {
    step.state().recovery().is_some() && step.state().is_rollback_reported()
}

fn can_requeue(step: &Step) -> bool {
    step.state().recovery().is_none() && !step.state().has_forgotten_ids()
}

impl QueueFetcher {
    /// Returns the role, if a member that `was_pair` recovers from a rollback, or the fetch after one has not ended.
    pub fn start_if_due(step: &mut Step, was_pair: bool) -> Option<Self> {
        let state = step.state().queue_copies().progress;
        if !was_pair && state.fetch_key.is_none() {
            return None;
        }
        if !step.is_version_9_active() || get_copy_count(step) == 0 {
            return None;
        }
        if state.fetch_key.is_none() && step.state().recovery().is_none() {
            let key_version = step.gate.key_version();
            update_progress(step, |it| it.complete_key_version = key_version);
        }
        let start_key = state.fetch_key.or(is_rollback(step).then_some(state.last_key))?;
        update_progress(step, |it| it.fetch_key = Some(start_key));
        Some(Self::new(step, start_key))
    }

    fn new(step: &Step, start_key: u64) -> Self {
        let create_scan =
            |peer| (peer, Scan { last_key: start_key, next_query_ms: 0, unproven_count: 0 });
        Self {
            start_key,
            scans: iter_members_after(&step.membership, step.member).map(create_scan).collect(),
            known_copies: BTreeSet::new(),
            replaced_key_holders: BTreeMap::new(),
            copies: BTreeMap::new(),
            received_bytes: 0,
            received_ids: HashMap::new(),
            progress_ms: step.now_ms(),
            checked_ms: 0,
            next_requeue_ms: 0,
        }
    }

    /// Returns whether a payment that the member does not know may be about to return.
    pub fn is_requeue_pending(&self, step: &Step) -> bool {
        !self.copies.is_empty()
            || self.may_successors_have_copies(step)
                && step.now_ms() < self.progress_ms + SUCCESSOR_TIMEOUT_MS
            || self.expects_pages(step)
    }

    fn expects_pages(&self, step: &Step) -> bool {
        let is_awaited = !step.has_quorum_connected()
            || self.scans.keys().any(|&peer| step.peers.is_connected(peer));
        is_awaited && step.now_ms() < self.progress_ms + LOOKUP_TIMEOUT_MS
    }

    /// Returns whether all holders of a copy may be successors that have yet to return it.
    fn may_successors_have_copies(&self, step: &Step) -> bool {
        let successors = iter_members_after(&step.membership, step.member).take(SUCCESSOR_COUNT);
        let state = step.state();
        state.queue_copies().progress.awaits_successors
            && !state.payments.reconciled_payees.contains(&step.member)
            && successors.filter(|it| self.scans.contains_key(it)).count() >= get_holder_count(step)
    }

    /// Fails if `request`, whose id the member does not know, may have that of a copied payment with other fields.
    /// An unchanged repeat must pass, because forgotten ids can delay the requeue until an operator reconciles.
    pub fn check_new_id(&self, step: &Step, request: &PaymentRequest) -> Result<(), RequestError> {
        let copied = (self.received_ids.get(&*normalize_text(&request.remittance.id)))
            .and_then(|(id, index)| self.copies.get(id)?.payments.get(*index));
        if step.state().ledger().get_account(step.member).status != AccountStatus::Active {
            // It pays nothing any more, and other members may refuse its links.
            Ok(())
        } else if let Some(copied) = copied {
            let is_repeat = (copied.payee, copied.amount, &copied.remittance)
                == (request.payee, request.amount, &request.remittance);
            is_repeat.then_some(()).ok_or_else(RequestError::create_awaited_copies)
        } else if self.may_successors_have_copies(step) {
            let reason = "the members after it to return the payments that a rollback has lost, \
                          or for an operator to reconcile the member's own name";
            Err(RequestError::NotReady(reason.to_owned()))
        } else {
            Ok(())
        }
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
        // Copies that do not count must not hide the later ones.
        let last_key = page.copies.iter().map(|it| it.next_sequence).max();
        let Some(last_key) = last_key.filter(|&key| key > page.from_sequence) else {
            self.scans.remove(&peer);
            return;
        };
        (scan.last_key, scan.next_query_ms) = (last_key, step.now_ms() + INVALID_PAGE_DELAY_MS);
        let required_count = step.membership.committee.fault_tolerance() + 1;
        let accepts_replaced_key = required_count <= MAX_HOLDER_COUNT
            && step.state().queue_copies().progress.complete_key_version < step.gate.key_version();
        for ReceiptCopy { ciphertext, .. } in &page.copies {
            let Some((mut copy, is_present_key)) = decrypt_item::<QueueCopy>(step, ciphertext)
            else {
                continue;
            };
            if is_present_key && copy.key == last_key {
                scan.next_query_ms = 0;
            } else if !is_present_key {
                let digest = Digest::compute(Domain::MemberSecret, ciphertext);
                let is_new = !self.replaced_key_holders.contains_key(&digest);
                if !accepts_replaced_key || is_new && scan.unproven_count >= MAX_UNPROVEN_COUNT {
                    continue;
                }
                scan.unproven_count += usize::from(is_new);
                let holders = self.replaced_key_holders.entry(digest).or_default();
                holders.insert(peer);
                if holders.len() < required_count {
                    continue;
                }
                let QueueCopy { key, failure_count, payments, .. } = copy;
                copy = QueueCopy {
                    key,
                    failure_count,
                    payments,
                    is_key_replaced: true,
                    ..<_>::default()
                };
            }
            let id = (copy.is_key_replaced, copy.key);
            if copy.key > self.start_key && self.known_copies.insert(id) {
                let ids = copy.payments.iter().map(|it| normalize_text(&it.remittance.id));
                self.received_ids
                    .extend(ids.zip(0..).map(|(it, index)| (it.into_owned(), (id, index))));
                self.received_bytes += ciphertext.len();
                self.copies.insert(id, copy);
                self.progress_ms = step.now_ms();
            }
        }
    }

    /// Passes the oldest copy to `requeue`, which returns whether the queue has taken it.
    pub fn requeue_next_copy(
        &mut self,
        step: &mut Step,
        requeue: impl FnOnce(&mut Step, QueueCopy) -> std::io::Result<bool>,
    ) -> std::io::Result<()> {
        let Some(&(is_key_replaced, key)) = self.copies.keys().next() else { return Ok(()) };
        let is_former = step.state().is_former_member(&step.membership);
        // Another holder may have an earlier copy, such as that of a payment's token.
        let is_early = step.now_ms() < self.progress_ms + LOOKUP_TIMEOUT_MS
            && (self.scans.iter()).any(|(&peer, it)| {
                it.last_key < key && (is_former || step.peers.is_connected(peer))
            });
        // A later page may have the same payments under the present key.
        let may_be_renewed =
            is_key_replaced && self.expects_pages(step) && self.received_bytes < MAX_RECEIVED_BYTES;
        if is_early || may_be_renewed {
            step.wake_at(self.progress_ms + LOOKUP_TIMEOUT_MS);
            return Ok(());
        }
        let Some(oldest) = self.copies.first_entry() else { return Ok(()) };
        if can_requeue(step) && step.poll_deadline(self.next_requeue_ms) {
            let is_taken = requeue(step, oldest.get().clone())? || is_key_replaced;
            self.next_requeue_ms = step.schedule(if is_taken { 0 } else { RETRY_DELAY_MS });
            if is_taken {
                oldest.remove();
            }
            if self.copies.is_empty() {
                (self.received_bytes, self.received_ids) = (0, HashMap::new());
            }
        }
        Ok(())
    }

    /// Returns whether the fetch may end without the members that are still silent.
    fn may_give_up(&mut self, step: &mut Step) -> bool {
        if self.scans.is_empty() {
            return true;
        } else if self.scans.len() >= get_copy_count(step)
            || !step.poll_deadline(self.progress_ms.max(self.checked_ms) + HOLDER_TIMEOUT_MS)
        {
            return false;
        }
        self.checked_ms = step.now_ms();
        let fault_tolerance = step.membership.committee.fault_tolerance();
        // A silent member may be the last holder that a copy under a replaced key needs.
        self.replaced_key_holders.values().all(|holders| {
            let silent_count = self.scans.keys().filter(|&&peer| !holders.contains(peer)).count();
            holders.len() > fault_tolerance || holders.len() + silent_count <= fault_tolerance
        })
    }

    /// Sends the queries that are due. Returns whether the fetch has ended.
    pub fn advance(&mut self, step: &mut Step) -> bool {
        let can_requeue = can_requeue(step);
        if !can_requeue {
            self.progress_ms = step.now_ms();
        }
        let is_former = step.state().is_former_member(&step.membership);
        let oldest_key = self.copies.keys().next().map_or(u64::MAX, |&(_, key)| key);
        for (&peer, scan) in &mut self.scans {
            if (scan.last_key < oldest_key || self.received_bytes < MAX_RECEIVED_BYTES)
                && (is_former || step.peers.is_connected(peer))
                && step.poll_deadline(scan.next_query_ms)
            {
                scan.next_query_ms = step.schedule(RETRY_DELAY_MS);
                step.send(peer, FeedMessage::ReceiptCopyQuery(vec![(QUEUE_PAYEE, scan.last_key)]));
            }
        }
        let is_finished = can_requeue && self.copies.is_empty() && self.may_give_up(step);
        if is_rollback(step) {
            update_progress(step, |it| it.awaits_successors = true);
        } else if is_finished {
            // No later rollback returns these copies again, whose settings may be outdated by then.
            let base_key = compute_base_key(step.state().cut().get_index(step.member));
            update_progress(step, |it| {
                (it.fetch_key, it.awaits_successors) = (None, false);
                it.last_key = it.last_key.max(base_key);
            });
        } else if can_requeue && self.copies.is_empty() && !self.may_successors_have_copies(step) {
            update_progress(step, |it| it.awaits_successors = false);
        }
        is_finished
    }
}

fn update_progress(step: &mut Step, update: impl FnOnce(&mut QueueCopyState)) {
    let mut state = step.state().queue_copies().progress;
    update(&mut state);
    if state != step.state().queue_copies().progress {
        step.record(FeedRecord::SetQueueCopyState(state));
    }
}

#[cfg(test)]
mod tests {
    use kupari_types::Digest;
    use kupari_types::testing::TestNetwork;

    use super::*;
    use crate::feed::receipt_backup::cipher::encrypt_item;

    fn create_page(step: &mut Step, from_sequence: u64) -> [CopyPage; 1] {
        let key = from_sequence + 1;
        let ciphertext = encrypt_item(step, &QueueCopy { key, ..QueueCopy::default() });
        let copies = vec![ReceiptCopy { payee: QUEUE_PAYEE, next_sequence: key, ciphertext }];
        [CopyPage { payee: QUEUE_PAYEE, from_sequence, copies }]
    }

    #[test]
    fn copy_under_a_replaced_key_is_ignored_and_hides_no_later_page() {
        let (mut step, holder) = (Step::from_test_network(&TestNetwork::new(4, 100)), AccountId(1));
        let first_page = create_page(&mut step, 0);
        step.secrets.push(Digest::default());
        let second_page = create_page(&mut step, 1);
        let mut fetcher = QueueFetcher::new(&step, 0);
        for page in [first_page, second_page] {
            fetcher.handle_pages(&step, holder, &page);
        }
        assert_eq!(Vec::from_iter(fetcher.copies.into_keys()), [(false, 2)]);
    }

    #[test]
    fn copy_waits_for_the_earlier_ones_of_a_slower_holder_even_beyond_the_memory_limit() {
        let mut step = Step::from_test_network(&TestNetwork::new(4, 100));
        let [slow_holder, substitute] = [AccountId(1), AccountId(2)];
        [slow_holder, substitute].into_iter().for_each(|it| step.peers.set_connected(it, true));
        let (mut fetcher, mut keys) = (QueueFetcher::new(&step, 0), Vec::new());
        let [mut latest_page] = create_page(&mut step, 2);
        latest_page.from_sequence = 0;
        fetcher.handle_pages(&step, substitute, &[latest_page]);
        for from_sequence in 0..3 {
            let page = create_page(&mut step, from_sequence);
            fetcher.handle_pages(&step, slow_holder, &page);
            for _ in 0..3 {
                let requeue = |_: &mut Step, copy: QueueCopy| {
                    keys.push(copy.key);
                    Ok(true)
                };
                fetcher.requeue_next_copy(&mut step, requeue).unwrap();
            }
            fetcher.received_bytes = MAX_RECEIVED_BYTES;
            fetcher.advance(&mut step);
            assert!(fetcher.scans[&slow_holder].next_query_ms > step.now_ms(), "a query is sent");
        }
        assert_eq!(keys, [1, 2, 3]);
    }

    #[test]
    fn id_of_a_copy_that_awaits_its_requeue_takes_only_an_unchanged_repeat() {
        let mut step = Step::from_test_network(&TestNetwork::new(4, 100));
        let remittance = kupari_types::Remittance::new("id".to_owned(), String::new());
        let request =
            PaymentRequest { remittance, payee: AccountId(1), amount: 1, options: <_>::default() };
        let copy = QueueCopy { key: 1, payments: vec![request.clone()], ..QueueCopy::default() };
        let ciphertext = encrypt_item(&mut step, &copy);
        let copies = vec![ReceiptCopy { payee: QUEUE_PAYEE, next_sequence: 1, ciphertext }];
        let mut fetcher = QueueFetcher::new(&step, 0);
        let page = CopyPage { payee: QUEUE_PAYEE, from_sequence: 0, copies };
        fetcher.handle_pages(&step, AccountId(1), &[page]);
        assert_eq!(fetcher.check_new_id(&step, &request), Ok(()));
        assert!(fetcher.check_new_id(&step, &PaymentRequest { amount: 2, ..request }).is_err());
    }

    #[test]
    fn every_copy_has_an_honest_holder_among_48_members() {
        let step = Step::from_test_network(&TestNetwork::new(48, 0));
        assert_eq!(get_holder_count(&step), step.membership.committee.fault_tolerance() + 1);
    }

    #[test]
    #[should_panic(expected = "all holders may be dishonest")]
    fn every_copy_has_an_honest_holder_among_49_members() {
        let step = Step::from_test_network(&TestNetwork::new(49, 0));
        let fault_tolerance = step.membership.committee.fault_tolerance();
        assert!(get_holder_count(&step) > fault_tolerance, "all holders may be dishonest");
    }
}

//! Makes sure that another member has the ids and texts of each saved payment, before a client sees it as saved.
//!
//! # The argument
//!
//! A certified batch stays out of the history, and so pending for clients, until this role saves it. That takes, for
//! each row, the payee's acknowledgement of its committed receipt. If the payee has no link or is late, the payer stores
//! the receipt, encrypted, at other members. Either copy has the certificate, so a payer without disks needs nothing else.
//! An invoice list is in no receipt, so other members store that in any case, while half of the quota is free.
//!
//! Later batches, payees and incoming payments wait for none of this. A silent payee or holder delays the reports by
//! one timeout. A payee is not paid while its receipts would exceed the quota for copies, so none is ever dropped.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use kupari_types::ledger::AccountStatus;
use kupari_types::{AccountId, Receipt};

use super::cipher::encrypt_item;
use super::copy_store::count_quota_bytes;
use super::invoice_lists::{INVOICE_LIST_PAYEE, InvoiceLists};
use super::transfers::Transfers;
use super::{BackupBody, BackupItem, get_copy_count};
use crate::chain::pacemaker::Pacemaker;
use crate::feed::record::FeedRecord;
use crate::feed::state::receipt_copies::CopyQuota;
use crate::history::{ReceiptCopy, SentBatch};
use crate::payments::batch_builder::BatchBuilder;
use crate::payments::record::PaymentsRecord;
use crate::step::Step;

/// The longest wait for a payee or a holder, however slow the network is.
const MAX_TIMEOUT_MS: u64 = 2_000;
/// How often the quota is recorded while it changes, or checked while it blocks a payee.
const QUOTA_INTERVAL_MS: u64 = 1_000;
/// The blocked payees are paid again once this percentage of the quota is free.
const UNBLOCKING_PERCENTAGE: u64 = 1;
/// An invoice list waits for its segment unless this percentage of the quota is free. Receipts need the rest.
const LIST_PERCENTAGE: u64 = 50;
const MAX_LISTS_PER_COPY: usize = 64;

/// A certified batch that waits for a payee.
struct WaitingBatch {
    batch: Arc<SentBatch>,
    /// The rows that their payees have not acknowledged, and of which no copy is under way.
    rows: Vec<(AccountId, Range<u64>)>,
    /// The invoice lists of which no copy is under way, each with the sequence number of its payment.
    invoice_lists: VecDeque<(u64, String)>,
    certified_ms: u64,
}

#[derive(Default)]
struct Payee {
    /// Its latest acknowledgement.
    acknowledged: Range<u64>,
    /// The end of the latest row for which it has missed a timeout. Nothing waits for it until it has that.
    late_sequence: u64,
    /// The end of the latest row of which a copy was sent.
    copied_sequence: u64,
}

impl Payee {
    fn has_acknowledged(&self, sequences: &Range<u64>) -> bool {
        self.acknowledged.start <= sequences.start && sequences.end <= self.acknowledged.end
    }
}

pub(crate) struct ReceiptReplicator {
    /// The sequence number after the last batch that has been in `batches`.
    next_sequence: u64,
    batches: VecDeque<WaitingBatch>,
    payees: BTreeMap<AccountId, Payee>,
    transfers: Transfers,
    quota: CopyQuota,
    blocked_payees: BTreeSet<AccountId>,
    /// An acknowledgement unblocks a payee once while the quota is used up. A dishonest one would have it exceeded without end.
    unblocked_payees: BTreeSet<AccountId>,
    /// Nothing is due before this, unless an input resets it.
    next_scan_ms: u64,
    next_quota_record_ms: u64,
}

impl ReceiptReplicator {
    pub fn new(step: &Step) -> Self {
        Self {
            next_sequence: 0,
            batches: VecDeque::new(),
            payees: BTreeMap::new(),
            transfers: Transfers::default(),
            quota: step.state().receipt_copies().own_quota,
            blocked_payees: step.state().blocked_payees().clone(),
            unblocked_payees: BTreeSet::new(),
            next_scan_ms: 0,
            next_quota_record_ms: 0,
        }
    }

    pub fn handle_receipt_ack(&mut self, step: &mut Step, from: AccountId, sequences: Range<u64>) {
        let payee = self.payees.entry(from).or_default();
        let is_unblocked = sequences.end >= payee.copied_sequence
            && self.blocked_payees.contains(&from)
            && self.unblocked_payees.insert(from)
            && self.blocked_payees.remove(&from);
        payee.acknowledged = sequences;
        // A busy payer gets hundreds of these per batch, and only the last one lets it be saved.
        for waiting in &mut self.batches {
            waiting.rows.retain(|(account, row)| *account != from || !payee.has_acknowledged(row));
        }
        if is_unblocked || self.batches.iter().any(|waiting| waiting.rows.is_empty()) {
            self.next_scan_ms = 0;
            step.wake_at(0);
        }
    }

    pub fn handle_copies_ack(&mut self, step: &mut Step, holder: AccountId, nonce: u64) {
        self.transfers.handle_ack(holder, nonce);
        self.next_scan_ms = 0;
        step.wake_at(0);
    }

    pub fn handle_copies_refusal(&mut self, step: &mut Step, holder: AccountId, nonce: u64) {
        self.transfers.handle_refusal(holder, nonce);
        self.next_scan_ms = 0;
        step.wake_at(0);
    }

    pub fn handle_connected(&mut self, peer: AccountId) {
        self.transfers.handle_connected(peer);
        // It may have lost its disks.
        self.payees.entry(peer).and_modify(|payee| payee.acknowledged = 0..0);
        self.next_scan_ms = 0;
    }

    pub fn handle_disconnected(&mut self) {
        self.next_scan_ms = 0;
    }

    pub fn advance(
        &mut self,
        step: &mut Step,
        pacemaker: &Pacemaker,
        batch_builder: &mut BatchBuilder,
    ) {
        let is_enabled = is_enabled(step);
        if step.is_version_9_active() && is_enabled != step.state().is_saving_deferred() {
            step.record(PaymentsRecord::SetSavingDeferred(is_enabled));
            self.next_scan_ms = 0;
        }
        self.take_certified_batches(step);
        if !step.is_version_9_active() || !step.poll_deadline(self.next_scan_ms) {
            return;
        }
        if !is_enabled {
            (self.batches, self.transfers, self.blocked_payees) = Default::default();
        }
        let timeout_ms = pacemaker.get_timeout_ms().min(MAX_TIMEOUT_MS);
        self.next_scan_ms = u64::MAX;
        self.transfers.advance(step, timeout_ms);
        self.copy_late_rows(step, timeout_ms);
        self.next_scan_ms = self.next_scan_ms.min(self.transfers.advance(step, timeout_ms));
        self.save_batches(step, pacemaker);
        self.record_quota(step, batch_builder);
        step.wake_at(self.next_scan_ms);
    }

    /// A recovery fetches no receipt of a light account. The ledger acknowledges nothing, so a withdrawal is copied at once.
    fn take_certified_batches(&mut self, step: &Step) {
        let certified = step.state().outbox().certified();
        let start =
            certified.partition_point(|it| it.batch.get_sequences().start < self.next_sequence);
        for batch in certified.range(start..).map(|it| it.batch.clone()) {
            let rows = batch.iter_rows().filter(|(payee, _)| !payee.is_light()).collect();
            (self.next_sequence, self.next_scan_ms) = (batch.get_sequences().end, 0);
            let lists = batch.iter_invoice_lists().map(|(sequence, list)| (sequence, list.clone()));
            let (invoice_lists, certified_ms) = (lists.collect(), step.now_ms());
            self.batches.push_back(WaitingBatch { batch, rows, invoice_lists, certified_ms });
        }
    }

    /// Saves the batches before the first that waits for a payee or a holder.
    fn save_batches(&self, step: &mut Step, pacemaker: &Pacemaker) {
        let first_waiting = self.batches.front().map(|waiting| waiting.batch.get_sequences().start);
        let sequences = first_waiting.into_iter().chain(self.transfers.find_first_sequence());
        let next_sequence = sequences.fold(self.next_sequence, u64::min);
        if step.state().find_unsaved_sequence().is_some_and(|first| first < next_sequence) {
            let delay_ms = pacemaker.get_shared_sync_delay_ms(step.now_ms());
            step.record_within(PaymentsRecord::SaveCertifiedBatches(next_sequence), delay_ms);
        }
    }

    /// Drops the acknowledged rows, and starts the transfers of those whose payees are not awaited.
    fn copy_late_rows(&mut self, step: &mut Step, timeout_ms: u64) {
        let (now_ms, mut batches) = (step.now_ms(), std::mem::take(&mut self.batches));
        batches.retain_mut(|waiting| {
            let (deadline_ms, mut late_payees) = (waiting.certified_ms + timeout_ms, Vec::new());
            let has_room = self.transfers.has_room();
            waiting.rows.retain(|(account, sequences)| {
                let payee = self.payees.entry(*account).or_default();
                if payee.has_acknowledged(sequences) {
                    return false;
                }
                let is_awaited = step.membership.registry.contains(*account)
                    && step.peers.is_reachable(*account, now_ms)
                    && payee.late_sequence <= payee.acknowledged.end;
                if is_awaited && now_ms < deadline_ms {
                    self.next_scan_ms = self.next_scan_ms.min(deadline_ms);
                    return true;
                } else if is_awaited {
                    payee.late_sequence = sequences.end;
                }
                if has_room {
                    payee.copied_sequence = payee.copied_sequence.max(sequences.end);
                    late_payees.push(*account);
                }
                !has_room
            });
            if !late_payees.is_empty() {
                self.copy_receipts(step, &waiting.batch, late_payees);
            }
            self.copy_invoice_lists(step, waiting);
            !waiting.rows.is_empty() || !waiting.invoice_lists.is_empty()
        });
        self.batches = batches;
    }

    fn copy_invoice_lists(&mut self, step: &mut Step, waiting: &mut WaitingBatch) {
        let (lists, unix_ms) = (&mut waiting.invoice_lists, step.get_timestamp_ms());
        while !lists.is_empty() && self.transfers.has_room() {
            if !self.quota.has_share(unix_ms, LIST_PERCENTAGE) {
                return lists.clear();
            }
            let part = InvoiceLists(lists.drain(..lists.len().min(MAX_LISTS_PER_COPY)).collect());
            let next_sequence = part.0.last().map_or(0, |(sequence, _)| sequence + 1);
            let ciphertext = encrypt_item(step, &part);
            let copies = vec![ReceiptCopy { payee: INVOICE_LIST_PAYEE, next_sequence, ciphertext }];
            let quota_bytes = step.tuning.receipt_quota_bytes;
            self.quota.charge_bytes(unix_ms, count_quota_bytes(&copies), quota_bytes);
            self.transfers.push_copies(step, waiting.batch.get_sequences().start, copies);
        }
    }

    fn copy_receipts(&mut self, step: &mut Step, batch: &SentBatch, mut payees: Vec<AccountId>) {
        payees.sort_unstable();
        payees.dedup();
        let blocks =
            batch.create_receipts(&payees).into_iter().flat_map(Receipt::split_into_blocks);
        let copies = Vec::from_iter(blocks.map(|block| {
            let (payee, next_sequence) = (block.payee, block.get_sequences().end);
            // A header of format 1 or 2 has no total, so its receipt is recovered like one after a gap.
            let total_before = block.get_total_before().unwrap_or(u64::MAX);
            let item = BackupItem { payee, total_before, body: BackupBody::Saved(block) };
            ReceiptCopy { payee, next_sequence, ciphertext: encrypt_item(step, &item) }
        }));
        let unix_ms = step.get_timestamp_ms();
        self.quota.charge_bytes(
            unix_ms,
            count_quota_bytes(&copies),
            step.tuning.receipt_quota_bytes,
        );
        if !self.quota.has_share(unix_ms, 0) {
            self.blocked_payees.extend(payees);
        }
        self.transfers.push_copies(step, batch.get_sequences().start, copies);
    }

    fn record_quota(&mut self, step: &mut Step, batch_builder: &mut BatchBuilder) {
        let now_ms = step.now_ms();
        if self.quota.has_share(step.get_timestamp_ms(), UNBLOCKING_PERCENTAGE) {
            self.blocked_payees.clear();
            self.unblocked_payees.clear();
        }
        if self.blocked_payees != *step.state().blocked_payees() {
            step.record(PaymentsRecord::SetBlockedPayees(self.blocked_payees.clone()));
            batch_builder.reset();
            self.next_quota_record_ms = 0;
        }
        let is_outdated = self.quota != step.state().receipt_copies().own_quota;
        if is_outdated && self.next_quota_record_ms <= now_ms {
            step.record_lazily(FeedRecord::SetCopyQuota(self.quota));
            self.next_quota_record_ms = now_ms + QUOTA_INTERVAL_MS;
        }
        if is_outdated || !self.blocked_payees.is_empty() {
            self.next_scan_ms = self.next_scan_ms.min(now_ms + QUOTA_INTERVAL_MS);
        }
    }
}

/// A closed account pays no id again, and other members may refuse its links.
fn is_enabled(step: &Step) -> bool {
    get_copy_count(step) > 0
        && step.state().ledger().get_account(step.member).status != AccountStatus::Closed
}

#[cfg(test)]
mod tests {
    use kupari_types::testing::TestNetwork;

    use super::*;

    #[test]
    fn payee_that_acknowledges_only_while_blocked_is_unblocked_once() {
        let (mut step, payee) = (Step::from_test_network(&TestNetwork::new(4, 0)), AccountId(1));
        let mut replicator = ReceiptReplicator::new(&step);
        for is_still_blocked in [false, true] {
            replicator.blocked_payees.insert(payee);
            replicator.handle_receipt_ack(&mut step, payee, u64::MAX..u64::MAX);
            assert_eq!(replicator.blocked_payees.contains(&payee), is_still_blocked);
        }
    }
}

//! The member's own payments between acceptance and their final status.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::{AccountId, Header, MAX_LOCKED_HEADERS};

use super::queued_ids::QueuedIds;
use crate::api::PaymentControls;
use crate::history::{AcceptedPayment, SentBatch};

/// The position of a payment in the order of acceptance.
pub(crate) type QueueIndex = u64;

/// A batch that the member may have signed and that is not certified yet.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct PendingBatch {
    pub header: Header,
    pub salt_seed: [u8; 16],
    /// In sequence order: by payee, unless the header has format 1 or 2, and then by queue index.
    pub payments: Vec<(QueueIndex, Arc<AcceptedPayment>)>,
}

/// A batch in the cut whose payments clients still see as pending, until another member has their ids.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct UnsavedBatch {
    pub batch: Arc<SentBatch>,
    /// Of its payments, in their order.
    pub queue_indexes: Vec<QueueIndex>,
}

impl UnsavedBatch {
    fn iter_payments(&self) -> impl Iterator<Item = (&QueueIndex, &Arc<AcceptedPayment>)> + Clone {
        self.queue_indexes.iter().zip(&self.batch.payments)
    }

    /// Returns the sequence number of the payment at `queue_index`, which pays `payee`.
    fn find_sequence(&self, queue_index: QueueIndex, payee: AccountId) -> Option<u64> {
        let (header, payments) = (&self.batch.certified.header, &self.batch.payments);
        let row = match header.is_legacy() {
            true => 0..payments.len(),
            false => {
                payments.partition_point(|it| it.request.payee < payee)
                    ..payments.partition_point(|it| it.request.payee <= payee)
            }
        };
        let offset = row.start + self.queue_indexes[row].binary_search(&queue_index).ok()?;
        Some(header.first_sequence + offset as u64)
    }
}

/// Where an unfinished payment is.
pub(crate) enum Stage {
    Queued(QueueIndex),
    Pending { sequence: u64 },
}

/// The queued payments and the pending batches.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(init = index_queue)]
pub(crate) struct Outbox {
    queue: BTreeMap<QueueIndex, Arc<AcceptedPayment>>,
    queued_amount: u128,
    queued_text_bytes: usize,
    /// The part of `queued_amount` that holds have reserved.
    #[borsh(skip)]
    reserved_amount: u128,
    /// Each extends the one before, and the first the member's head.
    #[borsh(serialize_with = "write_pending", deserialize_with = "read_pending")]
    pending: Vec<PendingBatch>,
    /// Oldest first. They precede `pending`.
    #[borsh(skip)]
    certified: VecDeque<UnsavedBatch>,
    /// Covers the queue, and the pending and certified batches.
    #[borsh(skip)]
    queue_indexes_by_id: QueuedIds,
    next_queue_index: QueueIndex,
    /// The payments from before a rollback, or before the reconciliation of forgotten failures, that no
    /// client has confirmed. A lost write may have cancelled or refused any of them.
    unconfirmed: BTreeSet<QueueIndex>,
    /// Whether a payment was accepted or failed after the last header was built. Until the next
    /// header, the chain would not reveal a rollback of that change.
    has_unanchored_change: bool,
}

/// A count of one byte makes this the encoding of the `Option` that data versions 2 to 7 stored.
fn write_pending(batches: &[PendingBatch], writer: &mut impl io::Write) -> io::Result<()> {
    u8::try_from(batches.len()).map_err(io::Error::other)?.serialize(writer)?;
    batches.iter().try_for_each(|batch| batch.serialize(writer))
}

fn read_pending(reader: &mut impl io::Read) -> io::Result<Vec<PendingBatch>> {
    (0..u8::deserialize_reader(reader)?).map(|_| PendingBatch::deserialize_reader(reader)).collect()
}

impl Outbox {
    fn index_queue(&mut self) {
        self.reserved_amount = self.queue.values().map(|it| it.request.get_reserved_amount()).sum();
        let pending = self.pending.iter().flat_map(|batch| &batch.payments);
        for (&queue_index, payment) in
            pending.map(|(queue_index, it)| (queue_index, it)).chain(&self.queue)
        {
            self.queue_indexes_by_id.insert(queue_index, payment.clone());
        }
    }

    pub fn queue(&self) -> &BTreeMap<QueueIndex, Arc<AcceptedPayment>> {
        &self.queue
    }

    pub fn queued_amount(&self) -> u128 {
        self.queued_amount
    }

    pub fn reserved_amount(&self) -> u128 {
        self.reserved_amount
    }

    pub fn queued_text_bytes(&self) -> usize {
        self.queued_text_bytes
    }

    pub fn next_queue_index(&self) -> QueueIndex {
        self.next_queue_index
    }

    /// Returns the pending batches, oldest first.
    pub fn pending(&self) -> &[PendingBatch] {
        &self.pending
    }

    pub fn certified(&self) -> &VecDeque<UnsavedBatch> {
        &self.certified
    }

    /// Iterates over the payments of the certified batches, in sequence order.
    pub fn iter_certified_payments(
        &self,
    ) -> impl Iterator<Item = (&QueueIndex, &Arc<AcceptedPayment>)> + Clone {
        self.certified.iter().flat_map(UnsavedBatch::iter_payments)
    }

    /// Iterates over the payments of the pending batches, in sequence order.
    pub fn iter_pending_payments(
        &self,
    ) -> impl Iterator<Item = &(QueueIndex, Arc<AcceptedPayment>)> + Clone {
        self.pending.iter().flat_map(|batch| &batch.payments)
    }

    pub fn is_unconfirmed(&self, queue_index: QueueIndex) -> bool {
        self.unconfirmed.contains(&queue_index)
    }

    /// Returns whether a pending batch has a payment from before a rollback.
    pub fn is_pending_unconfirmed(&self) -> bool {
        self.iter_pending_payments().any(|&(queue_index, _)| self.is_unconfirmed(queue_index))
    }

    pub fn has_unanchored_change(&self) -> bool {
        self.has_unanchored_change
    }

    pub fn contains(&self, id: &str) -> bool {
        self.queue_indexes_by_id.get(id).is_some()
    }

    pub fn find(&self, id: &str) -> Option<(&AcceptedPayment, Stage)> {
        let (queue_index, payment) = self.queue_indexes_by_id.get_entry(id)?;
        if let Some(payment) = self.queue.get(&queue_index) {
            return Some((payment, Stage::Queued(queue_index)));
        }
        let mut certified = self.certified.iter();
        if let Some(sequence) =
            certified.find_map(|it| it.find_sequence(queue_index, payment.request.payee))
        {
            return Some((payment, Stage::Pending { sequence }));
        }
        self.pending.iter().find_map(|pending| {
            let get_key = |queue_index: QueueIndex, payment: &AcceptedPayment| {
                ((!pending.header.is_legacy()).then_some(payment.request.payee), queue_index)
            };
            let (payments, key) = (&pending.payments, get_key(queue_index, payment));
            let offset =
                payments.binary_search_by_key(&key, |(index, it)| get_key(*index, it)).ok()?;
            let sequence = pending.header.first_sequence + offset as u64;
            Some((payments[offset].1.as_ref(), Stage::Pending { sequence }))
        })
    }

    /// Iterates over the queued and pending refunds of the payment `sequence` of `payer`.
    pub fn iter_refunds(
        &self,
        payer: AccountId,
        sequence: u64,
    ) -> impl Iterator<Item = (QueueIndex, &AcceptedPayment)> {
        self.queue_indexes_by_id.iter_refunds(payer, sequence)
    }

    /// Returns the first `limit` queued or pending payments from `boundary` upward or, if
    /// `is_descending`, from below `boundary` downward.
    pub fn list_payments(
        &self,
        boundary: QueueIndex,
        is_descending: bool,
        limit: usize,
    ) -> Vec<(QueueIndex, &AcceptedPayment)> {
        if limit == 0 {
            return Vec::new();
        }
        let pending = self.pending.iter().flat_map(|batch| &batch.payments);
        let pending = pending
            .map(|(queue_index, it)| (queue_index, it))
            .chain(self.iter_certified_payments());
        let pending =
            pending.filter(|&(&queue_index, _)| (queue_index < boundary) == is_descending);
        let queued: Vec<_> = match is_descending {
            true => self.queue.range(..boundary).rev().take(limit).collect(),
            false => self.queue.range(boundary..).take(limit).collect(),
        };
        let payments = pending.chain(queued);
        let mut payments: Vec<_> =
            payments.map(|(&queue_index, it)| (queue_index, it.as_ref())).collect();
        payments.sort_by_key(|&(queue_index, _)| queue_index.abs_diff(boundary));
        payments.truncate(limit);
        payments
    }

    pub(crate) fn accept(&mut self, payment: Arc<AcceptedPayment>) {
        self.queue_indexes_by_id.insert(self.next_queue_index, payment.clone());
        self.enqueue(self.next_queue_index, payment);
        self.next_queue_index += 1;
        self.has_unanchored_change = true;
    }

    pub(crate) fn accept_unconfirmed(&mut self, payment: Arc<AcceptedPayment>) {
        self.unconfirmed.insert(self.next_queue_index);
        self.accept(payment);
    }

    /// Notes a change that clients see, although the queue stays the same.
    pub(crate) fn note_change(&mut self) {
        self.has_unanchored_change = true;
    }

    /// Makes every unfinished payment unconfirmed. A pending one is held only if it is requeued.
    pub(crate) fn require_confirmation(&mut self) {
        self.unconfirmed = self.queue_indexes_by_id.iter_queue_indexes().collect();
    }

    /// Makes every queued payment unconfirmed, except those at `confirmed_indexes`.
    pub(crate) fn mark_queue_unconfirmed(&mut self, confirmed_indexes: &BTreeSet<QueueIndex>) {
        let indexes = self.queue.keys().filter(|index| !confirmed_indexes.contains(index));
        self.unconfirmed.extend(indexes);
    }

    pub(crate) fn confirm(&mut self, queue_index: QueueIndex) {
        self.unconfirmed.remove(&queue_index);
    }

    fn enqueue(&mut self, queue_index: QueueIndex, payment: Arc<AcceptedPayment>) {
        self.reserved_amount += payment.request.get_reserved_amount();
        self.queued_amount += u128::from(payment.request.amount);
        self.queued_text_bytes += payment.request.count_text_bytes();
        self.queue.insert(queue_index, payment);
    }

    fn dequeue(&mut self, queue_index: QueueIndex) -> Arc<AcceptedPayment> {
        let payment = self.queue.remove(&queue_index).expect("records name only queued payments");
        self.reserved_amount -= payment.request.get_reserved_amount();
        self.queued_amount -= u128::from(payment.request.amount);
        self.queued_text_bytes -= payment.request.count_text_bytes();
        payment
    }

    pub(crate) fn update_controls(
        &mut self,
        queue_index: QueueIndex,
        update: impl FnOnce(&mut PaymentControls),
    ) {
        let mut payment = self.dequeue(queue_index);
        self.queue_indexes_by_id.remove(queue_index, &payment);
        update(Arc::make_mut(&mut payment).request.options.controls_mut());
        self.queue_indexes_by_id.insert(queue_index, payment.clone());
        self.enqueue(queue_index, payment);
        self.has_unanchored_change = true;
    }

    pub(crate) fn remove(&mut self, queue_index: QueueIndex) -> Arc<AcceptedPayment> {
        let payment = self.dequeue(queue_index);
        self.queue_indexes_by_id.remove(queue_index, &payment);
        self.unconfirmed.remove(&queue_index);
        self.has_unanchored_change = true;
        payment
    }

    pub(crate) fn start_batch(
        &mut self,
        header: Header,
        salt_seed: [u8; 16],
        queue_indexes: &[QueueIndex],
    ) {
        assert!(self.pending.len() < MAX_LOCKED_HEADERS, "the pending batches fit a window");
        let payments = queue_indexes
            .iter()
            .map(|&queue_index| (queue_index, self.dequeue(queue_index)))
            .collect();
        // A seal may drop a skip, even a certified one.
        self.has_unanchored_change &= header.is_skip() && !header.is_version_1();
        self.pending.push(PendingBatch { header, salt_seed, payments });
    }

    /// Returns the payments of all pending batches after the first `kept_count` to the queue.
    pub(crate) fn requeue_batches(&mut self, kept_count: usize) {
        let batches = self.pending.split_off(kept_count);
        for (queue_index, payment) in batches.into_iter().flat_map(|batch| batch.payments) {
            self.enqueue(queue_index, payment);
        }
    }

    /// Removes the first pending batch, which is certified. [`Self::push_certified`] must take its payments.
    pub(crate) fn take_certified(&mut self) -> PendingBatch {
        self.pending.remove(0)
    }

    pub(crate) fn push_certified(&mut self, batch: UnsavedBatch) {
        self.certified.push_back(batch);
    }

    /// Sets the certified batches of a snapshot.
    pub(crate) fn restore_certified(&mut self, batches: VecDeque<UnsavedBatch>) {
        for (&queue_index, payment) in batches.iter().flat_map(UnsavedBatch::iter_payments) {
            self.queue_indexes_by_id.insert(queue_index, payment.clone());
        }
        self.certified = batches;
    }

    /// Removes the first certified batch, if it starts below `next_sequence`.
    pub(crate) fn pop_certified(&mut self, next_sequence: u64) -> Option<Arc<SentBatch>> {
        let first =
            self.certified.pop_front_if(|it| it.batch.get_sequences().start < next_sequence)?;
        for (queue_index, payment) in first.iter_payments() {
            self.unconfirmed.remove(queue_index);
            self.queue_indexes_by_id.remove(*queue_index, payment);
        }
        Some(first.batch)
    }
}

//! Finds unfinished payments by id, and refunds by their original.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::sync::Arc;

use hashbrown::{DefaultHashBuilder, HashTable};
use kupari_types::AccountId;

use crate::history::AcceptedPayment;
use crate::state::QueueIndex;

/// A map from id to queue index. It shares each id with its payment, and stores the id's hash so that
/// growing the table reads no payment. Only the member's own clients choose the ids.
#[derive(Clone, Debug, Default)]
pub(crate) struct QueuedIds {
    entries: HashTable<Entry>,
    hasher: DefaultHashBuilder,
    refunds: BTreeMap<RefundKey, Arc<AcceptedPayment>>,
}

/// The payer and the sequence number of the original, and the refund's queue index.
type RefundKey = (AccountId, u64, QueueIndex);

fn create_refund_key(queue_index: QueueIndex, payment: &AcceptedPayment) -> Option<RefundKey> {
    let request = &payment.request;
    Some((request.payee, request.remittance.get_refunded_sequence()?, queue_index))
}

#[derive(Clone, Debug)]
struct Entry {
    hash: u64,
    queue_index: QueueIndex,
    payment: Arc<AcceptedPayment>,
}

impl QueuedIds {
    pub fn get(&self, id: &str) -> Option<QueueIndex> {
        Some(self.get_entry(id)?.0)
    }

    pub fn get_entry(&self, id: &str) -> Option<(QueueIndex, &AcceptedPayment)> {
        let hash = self.hasher.hash_one(id);
        let entry = self.entries.find(hash, |entry| entry.hash == hash && entry.payment.id() == id);
        entry.map(|entry| (entry.queue_index, entry.payment.as_ref()))
    }

    pub fn iter_queue_indexes(&self) -> impl Iterator<Item = QueueIndex> {
        self.entries.iter().map(|entry| entry.queue_index)
    }

    pub fn iter_refunds(
        &self,
        payer: AccountId,
        sequence: u64,
    ) -> impl Iterator<Item = (QueueIndex, &AcceptedPayment)> {
        let refunds = self.refunds.range((payer, sequence, 0)..=(payer, sequence, QueueIndex::MAX));
        refunds.map(|(&(_, _, queue_index), payment)| (queue_index, payment.as_ref()))
    }

    /// Adds a `payment` whose id is not in the index.
    pub fn insert(&mut self, queue_index: QueueIndex, payment: Arc<AcceptedPayment>) {
        let hash = self.hasher.hash_one(payment.id());
        if let Some(key) = create_refund_key(queue_index, &payment) {
            self.refunds.insert(key, payment.clone());
        }
        self.entries.insert_unique(hash, Entry { hash, queue_index, payment }, |entry| entry.hash);
    }

    pub fn remove(&mut self, queue_index: QueueIndex, payment: &AcceptedPayment) {
        let hash = self.hasher.hash_one(payment.id());
        if let Some(key) = create_refund_key(queue_index, payment) {
            self.refunds.remove(&key);
        }
        if let Ok(entry) = self.entries.find_entry(hash, |entry| entry.queue_index == queue_index) {
            entry.remove();
        }
    }
}

impl PartialEq for QueuedIds {
    fn eq(&self, other: &Self) -> bool {
        self.entries.len() == other.entries.len()
            && self
                .entries
                .iter()
                .all(|entry| other.get(entry.payment.id()) == Some(entry.queue_index))
    }
}

impl Eq for QueuedIds {}

//! What the member may have endorsed of one payer.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::{Batch, Digest, Header, SignedHeader};

/// The one chain above a payer's head along which the member endorses.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct LockedChain {
    /// Each extends the one before, and the first the head. They are kept whole, because a
    /// certificate may exist that only a payee has seen, and a seal must then execute them.
    pub batches: Vec<Arc<Batch>>,
    /// A header that the member may have endorsed instead of the first batch, so that it endorses
    /// neither. Only data of directory version 2 sets it.
    pub contested_by: Option<SignedHeader>,
    /// At this index and below, the member may have endorsed a header other than the certified
    /// one. Above it and up to the head, endorsing the certified header is consistent with
    /// everything that the member has signed.
    pub floor: u64,
    /// The released locks with payments at sequence numbers that the head has not used up. No other
    /// payment is locked until it has, so they are at most one window.
    pub voided: Vec<SignedHeader>,
    /// A lock that a merge moved past before it could be compared with the certified header. The leader
    /// moves it to the released headers, so it outlasts a log entry only in data of earlier versions.
    pub overtaken: Option<Box<SignedHeader>>,
}

impl LockedChain {
    /// Appends a `batch` that extends the chain.
    pub fn push(&mut self, batch: Arc<Batch>) {
        if let Some(last) = self.batches.last() {
            assert_eq!(batch.header().previous, *last.digest(), "a lock is never replaced");
        }
        self.batches.push(batch);
    }

    /// Returns the locks up to the one with `digest`, if there is one.
    pub fn find_prefix(&self, digest: &Digest) -> Option<&[Arc<Batch>]> {
        let position = self.batches.iter().position(|batch| batch.digest() == digest)?;
        Some(&self.batches[..=position])
    }

    /// Removes and returns the locks that a new head decides. Its descendants stay locked.
    pub fn release(&mut self, head: &Header, head_digest: &Digest) -> Vec<Arc<Batch>> {
        let is_reusable = |header: &Header| {
            header.has_payments() && header.next_sequence() > head.next_sequence()
        };
        self.voided.retain(|signed| is_reusable(&signed.header));
        if self.contested_by.take().is_some() {
            self.floor = self.floor.max(head.index);
        }
        if let Some(certified_count) = self.find_prefix(head_digest).map(<[_]>::len) {
            return self.batches.drain(..certified_count).collect();
        }
        let released = std::mem::take(&mut self.batches);
        for batch in &released {
            self.floor = self.floor.max(batch.header().index);
            if is_reusable(batch.header()) {
                self.voided.push(batch.signed().clone());
            }
            if batch.header().index < head.index && batch.header().has_payments() {
                self.overtaken.get_or_insert_with(|| Box::new(batch.signed().clone()));
            }
        }
        released
    }
}

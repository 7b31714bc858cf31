//! Divides a checkpoint into transactions that the ledger admits.

use std::collections::HashSet;

use kupari_types::encoding::get_encoded_size;
use kupari_types::ledger::{CheckpointPart, Transaction};
use kupari_types::{CutEntry, Digest, Domain, Membership};

use crate::Limits;
use crate::limits::{HEAD_WORK, MAX_BULK_BYTES, MAX_PART_WORK};

/// Bounds the bytes of a signed part besides its entries.
const PART_OVERHEAD_BYTES: usize = 256;

/// Adds up the work of verifying heads, many of which share a certificate.
#[derive(Default)]
pub(crate) struct WorkCounter {
    certificates: HashSet<Digest>,
    pub(crate) work: usize,
}

impl WorkCounter {
    pub(crate) fn add_entry(&mut self, entry: &CutEntry) {
        let certificate =
            Digest::compute(Domain::CheckpointUpload, &entry.head.certified.certificate);
        self.work += 1 + HEAD_WORK * usize::from(self.certificates.insert(certificate));
    }
}

/// Returns the transactions that merge `entries`, which are in payer order: none, one
/// [`Transaction::SubmitCheckpoint`], or the parts of an upload. They must be submitted in order.
pub fn split_checkpoint(membership: &Membership, entries: Vec<CutEntry>) -> Vec<Transaction> {
    let max_bytes = Limits::from_membership(membership).max_transaction_bytes;
    if entries.is_empty() {
        return Vec::new();
    } else if entries.len() <= membership.registry.account_count()
        && get_encoded_size(&entries) + PART_OVERHEAD_BYTES <= max_bytes
    {
        return vec![Transaction::SubmitCheckpoint { entries, locks: Vec::new() }];
    }
    let positions = Vec::from_iter(entries.iter().map(|it| (it.payer(), it.head.header().index)));
    let upload_id = Digest::compute(Domain::CheckpointUpload, &positions);
    let (mut parts, mut byte_count, mut counter) =
        (vec![Vec::new()], PART_OVERHEAD_BYTES, WorkCounter::default());
    for entry in entries {
        let entry_bytes = get_encoded_size(&entry);
        counter.add_entry(&entry);
        if byte_count + entry_bytes > MAX_BULK_BYTES || counter.work > MAX_PART_WORK {
            parts.push(Vec::new());
            (byte_count, counter) = (PART_OVERHEAD_BYTES, WorkCounter::default());
            counter.add_entry(&entry);
        }
        byte_count += entry_bytes;
        parts.last_mut().expect("there is a part").push(entry);
    }
    let count = parts.len() as u16;
    let create_part = |(index, entries)| CheckpointPart { upload_id, index, count, entries };
    (0..).zip(parts).map(create_part).map(Transaction::UploadCheckpoint).collect()
}

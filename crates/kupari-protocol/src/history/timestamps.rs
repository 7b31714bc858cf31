//! The ledger's timestamps of the certificates in the history, and the proofs that they yield.
//!
//! Only the root of each chunk is stored. A proof reads its chunk again.

use std::borrow::Borrow;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::ledger::{LedgerSigned, LedgerTimestamp, TimestampProof};
use kupari_types::{AccountId, Certificate, Digest, MerkleProof, MerkleTree};

use super::query::find_receipt_entry;
use super::{HistoryBody, HistoryEntry, HistoryPosition, HistoryStore};

/// A chunk ends with the entry that reaches this size. That bounds the reads of a proof, and the leaves of a tree.
pub const CHUNK_BYTES: u64 = 64 << 10;
/// The most chunks in one [`TimestampedRange`].
pub const MAX_CHUNK_COUNT: usize = 1_024;

/// Consecutive entries of the history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HistoryChunk {
    /// The position after the last entry.
    pub end: HistoryPosition,
    /// The root of the tree over the certificates of the entries.
    pub root: Digest,
}

/// Consecutive chunks, with the ledger's timestamp of the tree over their roots.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TimestampedRange {
    /// The position of the first entry, which is the end of the previous range.
    pub start: HistoryPosition,
    /// At most [`MAX_CHUNK_COUNT`].
    pub chunks: Vec<HistoryChunk>,
    /// Its root is that of [`build_chunk_tree`].
    pub timestamp: LedgerSigned<LedgerTimestamp>,
}

impl TimestampedRange {
    pub(crate) fn get_end(&self) -> HistoryPosition {
        self.chunks.last().map_or(self.start, |chunk| chunk.end)
    }
}

/// One chunk of a [`TimestampedRange`], with its path to the timestamp.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TimestampedChunk {
    start: HistoryPosition,
    /// The position after its last entry.
    pub end: HistoryPosition,
    path: MerkleProof,
    timestamp: LedgerSigned<LedgerTimestamp>,
}

impl TimestampedChunk {
    /// Reads the chunk, and returns the unverified proof for `certificate` if an entry has that.
    pub fn create_proof<E: Borrow<HistoryEntry>>(
        self,
        certificate: &Certificate,
        read_entry: impl FnMut(HistoryPosition) -> io::Result<(E, HistoryPosition)>,
    ) -> io::Result<Option<TimestampProof>> {
        let (leaves, _) = read_chunk(self.start, self.end.offset, read_entry)?;
        let leaf = TimestampProof::compute_leaf(certificate);
        let Some(index) = leaves.iter().position(|other| *other == leaf) else { return Ok(None) };
        let tree = MerkleTree::new(leaves);
        Ok(Some(TimestampProof {
            certificate_path: tree.create_proof(index),
            chunk_root: tree.root(),
            chunk_path: self.path,
            timestamp: self.timestamp,
        }))
    }
}

/// Returns the tree over the roots of at most [`MAX_CHUNK_COUNT`] `chunks`.
pub fn build_chunk_tree(chunks: &[HistoryChunk]) -> MerkleTree {
    MerkleTree::new(chunks.iter().map(|chunk| chunk.root).collect())
}

/// Returns the leaves and the end of the chunk at `start`, which ends at `end_offset` at the latest.
pub fn read_chunk<E: Borrow<HistoryEntry>>(
    start: HistoryPosition,
    end_offset: u64,
    mut read_entry: impl FnMut(HistoryPosition) -> io::Result<(E, HistoryPosition)>,
) -> io::Result<(Vec<Digest>, HistoryPosition)> {
    let (mut leaves, mut position) = (Vec::new(), start);
    while position.offset < end_offset.min(start.offset + CHUNK_BYTES) {
        let (entry, next_position) = read_entry(position)?;
        leaves.extend(entry.borrow().get_certificate().map(TimestampProof::compute_leaf));
        position = next_position;
    }
    Ok((leaves, position))
}

/// Keys sort by decreasing `offset`, so the range of an entry is the first key at or after that of the entry.
pub(super) fn create_range_key(offset: u64) -> Vec<u8> {
    [&b"T"[..], &(!offset).to_be_bytes()].concat()
}

/// Returns the last range that starts at or before `offset`.
fn find_range(history: &mut dyn HistoryStore, offset: u64) -> io::Result<Option<TimestampedRange>> {
    let starts = history.find_range(&create_range_key(offset), &create_range_key(0), 1)?;
    let Some(&start) = starts.first() else { return Ok(None) };
    Ok(match &history.read(start)?.0.body {
        HistoryBody::Timestamp(range) => Some(TimestampedRange::clone(range)),
        _ => None,
    })
}

/// Returns the position of the first entry that has no timestamp.
pub(crate) fn find_timestamped_end(history: &mut dyn HistoryStore) -> io::Result<HistoryPosition> {
    Ok(find_range(history, u64::MAX)?.map(|range| range.get_end()).unwrap_or_default())
}

/// Returns whether `range` continues the timestamps of `history`, and has the entries of that history.
pub(crate) fn is_next_range(
    history: &mut dyn HistoryStore,
    range: &TimestampedRange,
) -> io::Result<bool> {
    Ok((1..=MAX_CHUNK_COUNT).contains(&range.chunks.len())
        && range.start == find_timestamped_end(history)?
        && history.contains(range.get_end())?)
}

/// Returns the chunk with the receipt of the payment `sequence` of `payer`, if that has a timestamp.
pub(crate) fn find_timestamped_chunk(
    history: &mut dyn HistoryStore,
    payer: AccountId,
    sequence: u64,
) -> io::Result<Option<TimestampedChunk>> {
    let Some((start, _)) = find_receipt_entry(history, payer, sequence)? else { return Ok(None) };
    let Some(range) = find_range(history, start.offset)? else { return Ok(None) };
    let index = range.chunks.partition_point(|chunk| chunk.end.offset <= start.offset);
    Ok(range.chunks.get(index).map(|chunk| TimestampedChunk {
        start: range.chunks[..index].last().map_or(range.start, |previous| previous.end),
        end: chunk.end,
        path: build_chunk_tree(&range.chunks).create_proof(index),
        timestamp: range.timestamp,
    }))
}

#[cfg(test)]
mod tests {
    use kupari_types::testing::TestNetwork;
    use kupari_types::{Cut, Receipt, ReceiptGroup};

    use super::*;
    use crate::history::MemoryHistory;

    const PAYER: AccountId = AccountId(1);
    const PAYEE: AccountId = AccountId(0);

    fn append_entry(history: &mut MemoryHistory, body: HistoryBody) {
        history.append(HistoryEntry { time_ms: 0, body }.into()).unwrap();
    }

    fn create_range(network: &TestNetwork, history: &mut MemoryHistory) -> TimestampedRange {
        let (start, end) = (find_timestamped_end(history).unwrap(), history.get_end());
        let (mut chunks, mut position) = (Vec::new(), start);
        while position != end {
            let (leaves, end) = read_chunk(position, end.offset, |it| history.read(it)).unwrap();
            chunks.push(HistoryChunk { end, root: MerkleTree::new(leaves).root() });
            position = end;
        }
        let value =
            LedgerTimestamp { root: build_chunk_tree(&chunks).root(), first_bonded_epoch: 0 };
        let timestamp = LedgerSigned::sign(&network.membership, &*network.ledger_keys, value);
        TimestampedRange { start, chunks, timestamp }
    }

    #[test]
    fn each_receipt_before_the_latest_timestamp_has_a_proof() {
        let network = TestNetwork::new(4, 0);
        let (mut cut, mut history) = (Cut::new(&network.membership), MemoryHistory::default());
        let mut certificates = Vec::new();
        for index in 0..25 {
            let batch = network.pay(&mut cut, PAYER, &[(PAYEE, 5)]);
            let head = kupari_types::Head::clone(cut.get_head(PAYER).unwrap());
            let receipt = Receipt::new(head, &batch, PAYEE).unwrap();
            certificates.push(receipt.certified.certificate.clone());
            append_entry(&mut history, HistoryBody::Received(ReceiptGroup::new(receipt)));
            append_entry(&mut history, HistoryBody::CancelledId("x".repeat(20_000)));
            if index % 10 == 9 {
                let range = create_range(&network, &mut history);
                assert_eq!(range.chunks.len(), 3);
                assert!(is_next_range(&mut history, &range).unwrap());
                append_entry(&mut history, HistoryBody::Timestamp(range.clone().into()));
                assert!(!is_next_range(&mut history, &range).unwrap());
            }
        }
        for (sequence, certificate) in (1..).zip(&certificates) {
            let chunk = find_timestamped_chunk(&mut history, PAYER, sequence).unwrap();
            let proof =
                chunk.and_then(|it| it.create_proof(certificate, |it| history.read(it)).unwrap());
            let is_valid = proof.map(|proof| proof.verify(&network.membership, certificate));
            assert_eq!(is_valid, (sequence <= 20).then_some(true), "sequence {sequence}");
        }
    }
}

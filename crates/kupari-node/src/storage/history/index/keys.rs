//! The records of the history's index.

use kupari_protocol::history::{HistoryPosition, IdKey};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The key has the offset of a boundary between entries, and the value is that position.
const BOUNDARY_PREFIX: u8 = 0;
/// The key has an entry's offset and a block's number, and the value is a `PaymentBlock`.
const BLOCK_PREFIX: u8 = 1;
/// The key has an ordered key of an entry, and the value is that entry's start.
const ENTRY_PREFIX: u8 = 2;

pub(super) fn create_boundary_key(offset: u64) -> Vec<u8> {
    [&[BOUNDARY_PREFIX][..], &offset.to_be_bytes()].concat()
}

pub(super) fn create_block_key(entry_offset: u64, block_number: u32) -> Vec<u8> {
    [&[BLOCK_PREFIX][..], &entry_offset.to_be_bytes(), &block_number.to_be_bytes()].concat()
}

pub(super) fn create_entry_key(key: &[u8]) -> Vec<u8> {
    [&[ENTRY_PREFIX], key].concat()
}

/// Big-endian, so that the values of one key sort by offset.
pub(super) fn encode_position(position: HistoryPosition) -> [u8; 16] {
    (u128::from(position.offset) << 64 | u128::from(position.checksum)).to_be_bytes()
}

pub(super) fn decode_position(value: &[u8]) -> Option<HistoryPosition> {
    let bits = u128::from_be_bytes(value.try_into().ok()?);
    Some(HistoryPosition { offset: (bits >> 64) as u64, checksum: bits as u64 })
}

/// Computes the fingerprints of ids. The seed is random, so clients cannot choose ids that collide.
#[derive(Clone, Copy)]
pub(in crate::storage::history) struct Fingerprinter {
    pub(super) seed: u64,
    pub(super) mask: u64,
}

impl Fingerprinter {
    pub fn compute_fingerprint(self, key: IdKey<'_>) -> u64 {
        let seed = self.seed.wrapping_add(key.is_normalized.into());
        xxh3_64_with_seed(key.text.as_bytes(), seed) & self.mask
    }
}

/// Where an id with some fingerprint is. It is the value of that fingerprint's record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::storage::history) struct IdLocation {
    pub entry_offset: u64,
    /// The index among the entry's ids.
    pub id_index: u32,
    /// Whether the entry cancels the id without a payment.
    pub is_cancellation: bool,
}

impl IdLocation {
    /// Allows a history of 256 TiB, and 8 million ids in an entry.
    pub(super) fn encode_value(self) -> [u8; 9] {
        let bits = u128::from(self.entry_offset) << 24
            | u128::from(self.id_index) << 1
            | u128::from(self.is_cancellation);
        std::array::from_fn(|index| (bits >> (64 - 8 * index)) as u8)
    }

    pub(super) fn decode_value(value: &[u8]) -> Option<Self> {
        let bytes: [u8; 9] = value.try_into().ok()?;
        let bits = bytes.into_iter().fold(0, |bits, byte| bits << 8 | u128::from(byte));
        Some(Self {
            entry_offset: (bits >> 24) as u64,
            id_index: bits as u32 >> 1 & 0x7f_ffff,
            is_cancellation: bits & 1 == 1,
        })
    }
}

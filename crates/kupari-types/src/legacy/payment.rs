//! The payments of a batch in formats 1 and 2, in which endorsers see each payment.

mod packed;

use std::io::{self, Read};
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

pub(super) use self::packed::PackedPayments;
use crate::encoding::create_decode_error;
use crate::{AccountId, Digest, Domain, MerkleProof, MerkleTree};

/// The largest number of payments in one batch.
pub const MAX_BATCH_PAYMENTS: usize = 32_768;
/// The number of payments per Merkle leaf. A larger chunk means fewer hashes for every endorser,
/// and a longer receipt.
pub(crate) const CHUNK_PAYMENTS: usize = 32;

/// One payment. Its sequence number is the header's `first_sequence` plus `offset`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Payment {
    /// The receiving member, or the ledger for a withdrawal.
    pub payee: AccountId,
    /// The index of the payment in its batch.
    pub offset: u16,
    /// Minor units, greater than 0.
    pub amount: u64,
}

/// The widths of a list's rows. A row is a little-endian integer: from the low bits up, the offset,
/// the payee and the amount.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Layout {
    offset_bits: u8,
    payee_bits: u8,
    amount_bits: u8,
}

/// Payments sorted by payee and offset, kept in encoded form (about 5 bytes each).
///
/// The order makes one payee's payments adjacent, so that its receipt needs
/// few chunks.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SortedPayments {
    layout: Layout,
    count: u16,
    rows: Vec<u8>,
}

/// One leaf of a batch's payment tree, with its proof.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PaymentChunk {
    /// Adjacent payments of the batch.
    pub payments: SortedPayments,
    /// The path to the header's `payments_root`.
    pub proof: MerkleProof,
}

impl Layout {
    /// Returns the narrowest layout for `payments`.
    #[inline]
    fn fit(payments: impl Iterator<Item = Payment>) -> Self {
        let (offsets, payees, amounts) =
            payments.fold((0, 0, 0), |(offsets, payees, amounts), it| {
                (offsets | it.offset, payees | it.payee.0, amounts | it.amount)
            });
        let count_bits = |bits: u64| (u64::BITS - bits.leading_zeros()) as u8;
        Self {
            offset_bits: count_bits(offsets.into()),
            payee_bits: count_bits(payees.into()),
            amount_bits: count_bits(amounts),
        }
    }

    fn get_row_bits(self) -> usize {
        usize::from(self.offset_bits + self.payee_bits + self.amount_bits)
    }

    fn get_row_bytes(self) -> usize {
        self.get_row_bits().div_ceil(8)
    }

    #[inline]
    fn encode_row(self, payment: Payment) -> [u8; 16] {
        let row = u128::from(payment.amount) << self.payee_bits | u128::from(payment.payee.0);
        (row << self.offset_bits | u128::from(payment.offset)).to_le_bytes()
    }
}

/// The shifts and masks of a [`Layout`], computed once per pass over a list.
#[derive(Clone, Copy)]
struct RowDecoder {
    row_bytes: usize,
    offset_bits: u32,
    key_bits: u32,
    offset_mask: u64,
    payee_mask: u64,
    amount_mask: u64,
}

impl RowDecoder {
    #[inline]
    fn new(layout: Layout) -> Self {
        let get_mask = |bits: u8| u64::MAX.checked_shr(64 - u32::from(bits)).unwrap_or(0);
        Self {
            row_bytes: layout.get_row_bytes(),
            offset_bits: layout.offset_bits.into(),
            key_bits: (layout.offset_bits + layout.payee_bits).into(),
            offset_mask: get_mask(layout.offset_bits),
            payee_mask: get_mask(layout.payee_bits),
            amount_mask: get_mask(layout.amount_bits),
        }
    }

    /// Decodes the row at `index`. The key, at most 32 bits, is in the first word.
    #[inline(always)]
    fn decode_row(&self, rows: &[u8], index: usize) -> Payment {
        let bytes = &rows[index * self.row_bytes..];
        let row = match bytes.first_chunk() {
            Some(&chunk) => u128::from_le_bytes(chunk),
            None => bytes.iter().rfold(0, |row, &byte| row << 8 | u128::from(byte)),
        };
        Payment {
            offset: (row as u64 & self.offset_mask) as u16,
            payee: AccountId((row as u64 >> (self.offset_bits % 64) & self.payee_mask) as u32),
            amount: (row >> (self.key_bits % 64)) as u64 & self.amount_mask,
        }
    }
}

impl SortedPayments {
    /// Encodes `(payee, amount)` pairs, given in sequence order.
    pub fn new(payments: impl IntoIterator<Item = (AccountId, u64)>) -> Self {
        let payments = payments.into_iter().zip(0..);
        let payments = payments.map(|((payee, amount), offset)| Payment { payee, offset, amount });
        Self::from_sequence_order(payments.collect())
    }

    fn from_sequence_order(mut payments: Vec<Payment>) -> Self {
        payments.sort_unstable();
        Self::from_rows(&payments)
    }

    /// Encodes `payments` in the order given, whether or not they make a valid batch.
    ///
    /// # Panics
    ///
    /// If there are more than `u16::MAX`.
    pub fn from_rows(payments: &[Payment]) -> Self {
        let layout = Layout::fit(payments.iter().copied());
        let (row_bytes, word_bytes) = (layout.get_row_bytes(), size_of::<u128>());
        // Whole words are faster to write than rows. Each overwrites the excess of the one before.
        let mut rows = vec![0; payments.len() * row_bytes + word_bytes];
        for (index, &payment) in payments.iter().enumerate() {
            rows[index * row_bytes..][..word_bytes].copy_from_slice(&layout.encode_row(payment));
        }
        rows.truncate(payments.len() * row_bytes);
        Self { layout, count: payments.len().try_into().expect("callers bound the count"), rows }
    }

    #[inline]
    pub(crate) fn get(&self, index: usize) -> Payment {
        RowDecoder::new(self.layout).decode_row(&self.rows, index)
    }

    /// Iterates by payee, then by offset.
    #[inline]
    pub fn iter(&self) -> impl ExactSizeIterator<Item = Payment> + '_ {
        let decoder = RowDecoder::new(self.layout);
        (0..usize::from(self.count)).map(move |index| decoder.decode_row(&self.rows, index))
    }

    /// Iterates over the payments to `payee` in a list that is known to be sorted.
    pub fn iter_payee(&self, payee: AccountId) -> impl Iterator<Item = Payment> + '_ {
        self.find_payee(payee).map(|index| self.get(index))
    }

    pub(crate) fn find_payee(&self, payee: AccountId) -> Range<usize> {
        let (mut start, mut end) = (0, usize::from(self.count));
        while start < end {
            let middle = start.midpoint(end);
            if self.get(middle).payee < payee { start = middle + 1 } else { end = middle }
        }
        let indexes = start..usize::from(self.count);
        start..start + indexes.take_while(|&index| self.get(index).payee == payee).count()
    }

    /// Returns the size of the encoded payments.
    pub fn byte_count(&self) -> usize {
        self.rows.len()
    }

    /// Returns whether the list has `count` payments with positive amounts, in strictly increasing
    /// order, whose offsets are a permutation of `0..count`, and is encoded as [`Self::new`] would.
    ///
    /// A node's siblings restore the list from [`PackedPayments`]. With any other encoding they
    /// would get another `payments_root`, and so lock another header than their leader.
    pub(crate) fn is_complete(&self, count: usize) -> bool {
        let mut is_offset_used = vec![false; count];
        let mut previous = None;
        for payment in self.iter() {
            let key = Some(payment.payee.0 << 16 | u32::from(payment.offset));
            match is_offset_used.get_mut(usize::from(payment.offset)) {
                Some(is_used @ false) if payment.amount > 0 && previous < key => *is_used = true,
                _ => return false,
            }
            previous = key;
        }
        usize::from(self.count) == count && self.is_canonical()
    }

    /// Returns whether the layout is the narrowest, and the unused bits of each row are zero.
    fn is_canonical(&self) -> bool {
        let (row_bytes, last_bits) = (self.layout.get_row_bytes(), self.layout.get_row_bits() % 8);
        let has_zero_padding = |row: &[u8]| row[row_bytes - 1] >> last_bits == 0;
        Layout::fit(self.iter()) == self.layout
            && (last_bits == 0 || self.rows.chunks_exact(row_bytes).all(has_zero_padding))
    }

    fn split_chunks(&self) -> std::slice::Chunks<'_, u8> {
        self.rows.chunks(CHUNK_PAYMENTS * self.layout.get_row_bytes().max(1))
    }

    /// The hash covers the layout and every bit of the rows, so a header fixes the list's encoding.
    fn hash_chunk(&self, chunk: &[u8]) -> Digest {
        Digest::compute(Domain::PaymentChunk, &(self.layout, chunk))
    }

    /// Returns the Merkle leaf of a list that is one chunk of a batch.
    pub(crate) fn hash_as_chunk(&self) -> Digest {
        self.hash_chunk(&self.rows)
    }

    /// Returns the root of the tree over the chunks.
    pub(crate) fn compute_root(&self) -> Digest {
        MerkleTree::compute_root(self.split_chunks().map(|chunk| self.hash_chunk(chunk)))
    }

    /// Returns the chunks that contain a payment to `payee`, from a list that is known to be sorted.
    pub fn select_chunks(&self, payee: AccountId) -> Vec<PaymentChunk> {
        let indexes = self.find_payee(payee);
        if indexes.is_empty() {
            return Vec::new();
        }
        let tree =
            MerkleTree::new(self.split_chunks().map(|chunk| self.hash_chunk(chunk)).collect());
        let chunks = self.split_chunks().enumerate().take(indexes.end.div_ceil(CHUNK_PAYMENTS));
        let create_chunk = |(leaf_index, rows): (usize, &[u8])| {
            let count = (rows.len() / self.layout.get_row_bytes()) as u16;
            let payments = Self { layout: self.layout, count, rows: rows.to_vec() };
            PaymentChunk { payments, proof: tree.create_proof(leaf_index) }
        };
        chunks.skip(indexes.start / CHUNK_PAYMENTS).map(create_chunk).collect()
    }
}

impl BorshSerialize for SortedPayments {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.layout, self.count).serialize(writer)?;
        writer.write_all(&self.rows)
    }
}

impl BorshDeserialize for SortedPayments {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (layout, count) = <(Layout, u16)>::deserialize_reader(reader)?;
        let Layout { offset_bits, payee_bits, amount_bits } = layout;
        let is_valid = match usize::from(count) {
            0 => layout == Layout::default(),
            1..=MAX_BATCH_PAYMENTS => {
                offset_bits <= 16 && payee_bits <= 16 && (1..=64).contains(&amount_bits)
            }
            _ => false,
        };
        if !is_valid {
            return Err(create_decode_error(
                "payment list is too long or has invalid field widths",
            ));
        }
        // At most 384 KiB, and decoding stops at the first list that the input does not fill.
        let mut rows = vec![0; usize::from(count) * layout.get_row_bytes()];
        reader.read_exact(&mut rows)?;
        Ok(Self { layout, count, rows })
    }
}

impl PaymentChunk {
    pub(crate) fn verify(&self, payments_root: &Digest) -> bool {
        self.proof.verify(self.payments.hash_as_chunk(), payments_root)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encoding::{decode, encode};

    #[test]
    fn rows_round_trip_at_every_width() {
        for (amount_bits, key_bits) in (1..=64).flat_map(|a| (0..=16).map(move |k| (a, k))) {
            let key = (1u32 << key_bits) - 1;
            let widest = Payment {
                payee: AccountId(key),
                offset: key as u16,
                amount: u64::MAX >> (64 - amount_bits),
            };
            let narrowest = Payment { payee: AccountId(0), offset: 0, amount: 1 };
            let rows = [widest, narrowest].repeat(9);
            let list: SortedPayments = decode(&encode(&SortedPayments::from_rows(&rows))).unwrap();
            assert_eq!(list.iter().collect::<Vec<_>>(), rows);
        }
    }

    #[test]
    fn list_with_a_wide_layout_or_set_padding_is_incomplete() {
        let list = SortedPayments::new([(AccountId(1), 5), (AccountId(0), 1)]);
        let wide =
            SortedPayments { layout: Layout { amount_bits: 4, ..list.layout }, ..list.clone() };
        let padded =
            SortedPayments { rows: vec![list.rows[0], list.rows[1] | 0x80], ..list.clone() };
        assert!(list.is_complete(2));
        for other in [wide, padded] {
            assert!(other.iter().eq(list.iter()) && !other.is_complete(2));
        }
    }

    #[test]
    fn selected_chunks_are_exactly_those_that_pay_the_payee() {
        let list = SortedPayments::new((0..200).map(|index| (AccountId(index * index % 11), 5)));
        for payee in (0..12).map(AccountId) {
            let expected: Vec<_> = list.iter().filter(|payment| payment.payee == payee).collect();
            assert_eq!(list.iter_payee(payee).collect::<Vec<_>>(), expected);
            let mut selected = Vec::new();
            for chunk in list.select_chunks(payee) {
                assert!(chunk.verify(&list.compute_root()));
                assert!(chunk.payments.iter_payee(payee).next().is_some());
                selected.extend(chunk.payments.iter_payee(payee));
            }
            assert_eq!(selected, expected);
        }
    }
}

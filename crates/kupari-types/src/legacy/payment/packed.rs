//! The shortest form of a batch's payments, for bundles on the wire and in the log.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};

use super::{MAX_BATCH_PAYMENTS, Payment, SortedPayments};
use crate::encoding::create_decode_error;
use crate::{AccountId, MAX_MEMBER_COUNT};

/// Enough for every member and the ledger.
const MAX_PAYEE_BITS: u8 = MAX_MEMBER_COUNT.ilog2() as u8 + 1;
/// Keeps a short message from standing for many payments.
const MIN_AMOUNT_BITS: u8 = 16;
/// Rows are accessed as words of this size, so the buffer has as many zero bytes after the last.
const WORD_BYTES: usize = size_of::<u128>();

/// Payments in sequence order, so that they need no offsets, in rows that are not padded to bytes.
/// That is about 3.4 bytes each instead of 5 or 6. From the low bits up, a row is payee and amount.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct PackedPayments {
    payee_bits: u8,
    amount_bits: u8,
    count: u16,
    rows: Vec<u8>,
}

impl PackedPayments {
    fn create_zeroed(payee_bits: u8, amount_bits: u8, count: u16) -> Self {
        let byte_count = (usize::from(count) * usize::from(payee_bits + amount_bits)).div_ceil(8);
        Self { payee_bits, amount_bits, count, rows: vec![0; byte_count + WORD_BYTES] }
    }

    /// Packs a `list` that is [complete](SortedPayments::is_complete), and so can be restored exactly.
    /// Any other list is restored as a different one.
    pub fn new(list: &SortedPayments) -> Self {
        let (payee_bits, amount_bits) = (list.layout.payee_bits, list.layout.amount_bits);
        let mut packed =
            Self::create_zeroed(payee_bits, amount_bits.max(MIN_AMOUNT_BITS), list.count);
        for payment in list.iter().filter(|payment| payment.offset < list.count) {
            let (start, shift) = packed.locate_row(payment.offset);
            let row = u128::from(payment.amount) << payee_bits | u128::from(payment.payee.0);
            let word = packed.read_word(start) | row << shift;
            packed.rows[start..start + WORD_BYTES].copy_from_slice(&word.to_le_bytes());
        }
        packed
    }

    /// Returns the byte at which the row at `offset` starts, and its first bit in that byte.
    #[inline]
    fn locate_row(&self, offset: u16) -> (usize, usize) {
        let bit_index = usize::from(offset) * usize::from(self.payee_bits + self.amount_bits);
        (bit_index / 8, bit_index % 8)
    }

    #[inline]
    fn read_word(&self, start: usize) -> u128 {
        u128::from_le_bytes(*self.rows[start..].first_chunk().expect("a word follows every row"))
    }

    /// Returns the list that was packed.
    pub fn unpack(&self) -> SortedPayments {
        let payee_mask = (1 << self.payee_bits) - 1;
        let amount_mask = u64::MAX >> (64 - self.amount_bits);
        let read_payment = |offset| {
            let (start, shift) = self.locate_row(offset);
            let row = self.read_word(start) >> shift;
            let amount = (row >> self.payee_bits) as u64 & amount_mask;
            Payment { payee: AccountId(row as u32 & payee_mask), offset, amount }
        };
        SortedPayments::from_sequence_order((0..self.count).map(read_payment).collect())
    }
}

impl BorshSerialize for PackedPayments {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.payee_bits, self.amount_bits, self.count).serialize(writer)?;
        writer.write_all(&self.rows[..self.rows.len() - WORD_BYTES])
    }
}

impl BorshDeserialize for PackedPayments {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (payee_bits, amount_bits, count) = BorshDeserialize::deserialize_reader(reader)?;
        if payee_bits > MAX_PAYEE_BITS
            || !(MIN_AMOUNT_BITS..=64).contains(&amount_bits)
            || usize::from(count) > MAX_BATCH_PAYMENTS
        {
            return Err(create_decode_error("packed payments are too many or have invalid widths"));
        }
        // At most 300 KiB, and decoding stops at the first list that the input does not fill.
        let mut packed = Self::create_zeroed(payee_bits, amount_bits, count);
        let byte_count = packed.rows.len() - WORD_BYTES;
        reader.read_exact(&mut packed.rows[..byte_count])?;
        Ok(packed)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::encoding::{decode, encode};

    #[test]
    fn lists_of_every_width_and_length_round_trip() {
        let mut rng = StdRng::seed_from_u64(0);
        for amount_bits in 1..=64 {
            for (max_payee, count) in [(0, 1), (1, 9), (300, 31), (300, 32), (1_024, 700)] {
                let create_payment = |_| {
                    let amount = rng.random_range(1..=u64::MAX >> (64 - amount_bits));
                    (AccountId(rng.random_range(0..=max_payee)), amount)
                };
                let list = SortedPayments::new((0..count).map(create_payment));
                assert!(list.is_complete(count));
                let packed: PackedPayments = decode(&encode(&PackedPayments::new(&list))).unwrap();
                assert_eq!(packed.unpack(), list);
            }
        }
    }

    #[test]
    fn rows_have_no_offsets_and_no_padding() {
        let list = SortedPayments::new((0..8_000).map(|index| (AccountId(index % 300), 200_000)));
        assert_eq!(list.byte_count(), 8_000 * 5);
        assert_eq!(encode(&PackedPayments::new(&list)).len(), 4 + 8_000 * (9 + 18) / 8);
    }

    #[test]
    fn invalid_widths_and_counts_are_refused() {
        for head in [(12u8, 16u8, 1u16), (9, 15, 1), (9, 65, 1), (0, 16, 32_769)] {
            let input = [encode(&head), vec![0; 1 << 17]].concat();
            assert!(PackedPayments::deserialize(&mut input.as_slice()).is_err(), "{head:?}");
        }
    }
}

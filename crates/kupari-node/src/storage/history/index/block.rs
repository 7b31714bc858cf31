//! Lets a lookup read one payment of a large batch without the rest.
//!
//! The history stores each payment as its difference from the previous one. For every block of
//! payments, the index has that decoder's state and a checksum. This needs nothing of the history's
//! format, so it also covers the batches of earlier versions.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_protocol::history::{AcceptedPayment, HistoryPosition, SentBatch};
use kupari_types::encoding::{DeltaCodec, encode};

use crate::storage::history::file::{HistoryFile, LENGTH_BYTES};

/// A batch of at most this many payments has no blocks, and is read whole.
pub(super) const BLOCK_PAYMENT_COUNT: u32 = if cfg!(test) { 2 } else { 64 };

#[derive(BorshSerialize, BorshDeserialize)]
pub(in crate::storage::history) struct PaymentBlock {
    /// The start of the batch's entry.
    pub entry_start: HistoryPosition,
    /// The sequence number of the batch's first payment.
    first_sequence: u64,
    file_offset: u64,
    byte_count: u32,
    checksum: u32,
    /// The encoding of the payment before the block.
    previous: Vec<u8>,
}

/// Returns the blocks of `batch`, whose entry starts at `entry_start` and has the encoding `encoded`.
pub(super) fn create_blocks(
    entry_start: HistoryPosition,
    batch: &SentBatch,
    encoded: &[u8],
) -> io::Result<Vec<PaymentBlock>> {
    let (mut codec, mut list, mut previous, mut blocks) =
        (DeltaCodec::default(), Vec::new(), Vec::new(), Vec::new());
    for payments in batch.payments.chunks(BLOCK_PAYMENT_COUNT as usize) {
        let start = list.len();
        payments.iter().try_for_each(|payment| codec.write(payment, &mut list))?;
        blocks.push(PaymentBlock {
            entry_start,
            first_sequence: batch.get_sequences().start,
            file_offset: start as u64,
            byte_count: (list.len() - start) as u32,
            checksum: crc32fast::hash(&list[start..]),
            previous: std::mem::replace(&mut previous, encode(&payments[payments.len() - 1])),
        });
    }
    let Some(list_offset) = encoded.windows(list.len()).rposition(|window| window == list) else {
        return Ok(Vec::new());
    };
    let base_offset = entry_start.offset + (LENGTH_BYTES + list_offset) as u64;
    blocks.iter_mut().for_each(|block| block.file_offset += base_offset);
    Ok(blocks)
}

impl PaymentBlock {
    /// Returns the payment at `index` of the batch and its sequence number, unless the block is damaged.
    pub fn read_payment(self, file: &HistoryFile, index: u32) -> Option<(AcceptedPayment, u64)> {
        let mut bytes = vec![0; self.byte_count as usize];
        file.read_appended(&mut bytes, self.file_offset).ok()?;
        let (mut codec, input) = (DeltaCodec::resume_after(self.previous), &mut bytes.as_slice());
        (crc32fast::hash(input) == self.checksum).then_some(())?;
        (0..index % BLOCK_PAYMENT_COUNT).try_for_each(|_| codec.skip_value(input)).ok()?;
        Some((codec.read(input).ok()?, self.first_sequence + u64::from(index)))
    }
}

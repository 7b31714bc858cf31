//! The encrypted receipts that the member stores for other payers, and their index key.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use kupari_types::AccountId;

use super::{HistoryBody, HistoryStore};

/// One block of a saved receipt, or a segment of saved batches, which only its payer can read or create.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReceiptCopy {
    /// The receipt's payee, which every endorser has seen. For a segment it is the payer.
    pub payee: AccountId,
    /// The sequence number after its last payment.
    pub next_sequence: u64,
    /// The receipt.
    pub ciphertext: Bytes,
}

/// Returns the key of a [`HistoryBody::ReceiptCopy`].
pub(super) fn create_copy_key([payer, payee]: [AccountId; 2], next_sequence: u64) -> Vec<u8> {
    [&b"c"[..], &payer.to_key_bytes(), &payee.to_key_bytes(), &next_sequence.to_be_bytes()].concat()
}

/// Returns the first copies of the receipts of `pair` that end after `from_sequence`, until they have
/// `max_bytes` or number `max_count`.
pub(crate) fn read_copies(
    history: &mut dyn HistoryStore,
    pair: [AccountId; 2],
    from_sequence: u64,
    [max_bytes, max_count]: [usize; 2],
) -> io::Result<Vec<ReceiptCopy>> {
    let [first, last] =
        [from_sequence.saturating_add(1), u64::MAX].map(|it| create_copy_key(pair, it));
    let (mut copies, mut byte_count) = (Vec::new(), 0);
    for start in history.find_range(&first, &last, max_count)? {
        if let HistoryBody::ReceiptCopy(_, copy) = &history.read(start)?.0.body {
            byte_count += copy.ciphertext.len();
            copies.push(copy.clone());
        }
        if byte_count >= max_bytes {
            break;
        }
    }
    Ok(copies)
}

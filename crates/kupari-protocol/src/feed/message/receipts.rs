//! What members keep of each other's payments: receipts, and failed ids.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use kupari_types::encoding::decode_bounded_list;
use kupari_types::{AccountId, Receipt};

use crate::history::ReceiptCopy;
use crate::history::query::PAGE_RECEIPT_LIMIT;
use crate::message::{Direction, ReceiptGap};

/// Selects payments between two members.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReceiptQuery {
    /// Who paid.
    pub direction: Direction,
    /// The first sequence number of interest.
    pub from_sequence: u64,
}

/// Receipts in sequence order.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReceiptPage {
    /// The query that this answers.
    pub query: ReceiptQuery,
    /// The receipts.
    #[borsh(deserialize_with = "decode_bounded_list::<_, PAGE_RECEIPT_LIMIT>")]
    pub receipts: Vec<Receipt>,
    /// The sender has no other receipt between the query's sequence number and this one.
    pub next_sequence: u64,
    /// Where the sender lacks receipts of this pair, whether or not the page gets there.
    pub gap: Option<ReceiptGap>,
}

/// The most encrypted receipts in one request to store them, or in one page.
pub(crate) const MAX_COPY_COUNT: usize = 1_024;

/// The first encrypted receipts that the sender stores of the receiver's payments to one payee.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CopyPage {
    /// As in the query.
    pub payee: AccountId,
    /// As in the query.
    pub from_sequence: u64,
    /// In sequence order. Empty only if the sender has none.
    #[borsh(deserialize_with = "decode_bounded_list::<_, MAX_COPY_COUNT>")]
    pub copies: Vec<ReceiptCopy>,
}

/// Consecutive saved batches, which only their payer can read or create.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EncryptedSegment {
    /// The end of the copy that it continues.
    pub first_sequence: u64,
    /// The sequence number after its last payment.
    pub next_sequence: u64,
    /// The batches.
    pub ciphertext: Bytes,
    /// The invoice lists in their metadata, if they have any.
    pub invoice_lists: Option<Bytes>,
}

#[cfg(test)]
mod tests {
    use kupari_types::encoding::{decode, encode};
    use kupari_types::testing::TestNetwork;
    use kupari_types::{AccountId, Cut, Head, PaymentProof, legacy};

    use super::*;

    #[test]
    fn decoder_refuses_more_receipts_or_chunks_than_a_page_can_have() {
        let (network, payer, payee) =
            (TestNetwork::new(4, 1).with_legacy_headers(), AccountId(0), AccountId(1));
        let mut cut = Cut::new(&network.membership);
        let batch = network.pay(&mut cut, payer, &[(payee, 1); legacy::MAX_BATCH_PAYMENTS]);
        let head = Head::clone(cut.get_head(payer).unwrap());
        let mut receipt = Receipt::new(head, &batch, payee).unwrap();
        let is_decoded = |receipts| {
            let query = ReceiptQuery { direction: Direction::Incoming, from_sequence: 0 };
            let page = ReceiptPage { query, receipts, next_sequence: 0, gap: None };
            decode::<ReceiptPage>(&encode(&page)).is_ok()
        };
        assert!(is_decoded(vec![receipt.clone(); PAGE_RECEIPT_LIMIT]));
        assert!(!is_decoded(vec![receipt.clone(); PAGE_RECEIPT_LIMIT + 1]));
        let PaymentProof::Legacy(chunks) = &mut receipt.payments else { unreachable!() };
        chunks.push(chunks[0].clone());
        assert!(!is_decoded(vec![receipt]));
    }
}

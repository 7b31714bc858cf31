//! The two halves of a receipt whose payer lost its disks while the batch was in flight. The payer
//! later has the certificate, and a payee that was away has the payments and their remittances.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::{AccountId, Head, Header, PaymentChunk, RemittanceProof};

use super::{HistoryBody, HistoryStore};

/// The member's part of a locked batch that a merge has passed without its certificate.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct UncertifiedReceipt {
    /// The batch's header.
    pub header: Header,
    /// The chunks that pay the member.
    pub chunks: Vec<PaymentChunk>,
    /// Their remittances, unverified.
    pub remittances: RemittanceProof,
}

/// Returns the key of a [`HistoryBody::ForgottenHead`].
pub(super) fn create_forgotten_head_key(next_sequence: u64) -> Vec<u8> {
    [&b"f"[..], &next_sequence.to_be_bytes()].concat()
}

/// Returns the key of a [`HistoryBody::UncertifiedReceipt`].
pub(super) fn create_uncertified_receipt_key(payer: AccountId, index: u64) -> Vec<u8> {
    [&b"u"[..], &payer.to_key_bytes(), &index.to_be_bytes()].concat()
}

/// Returns the member's first forgotten head that ends at or after `sequence`.
pub(crate) fn find_forgotten_head(
    history: &mut dyn HistoryStore,
    sequence: u64,
) -> io::Result<Option<Head>> {
    let [first, last] = [sequence.saturating_add(1), u64::MAX].map(create_forgotten_head_key);
    let Some(start) = history.find_range(&first, &last, 1)?.pop() else { return Ok(None) };
    Ok(match &history.read(start)?.0.body {
        HistoryBody::ForgottenHead(head) => Some(Head::clone(head)),
        _ => None,
    })
}

/// Returns what the member has kept of the batch of `payer` at `index`.
pub(crate) fn find_uncertified_receipt(
    history: &mut dyn HistoryStore,
    payer: AccountId,
    index: u64,
) -> io::Result<Option<UncertifiedReceipt>> {
    let key = create_uncertified_receipt_key(payer, index);
    let Some(start) = history.find(&key)? else { return Ok(None) };
    Ok(match &history.read(start)?.0.body {
        HistoryBody::UncertifiedReceipt(receipt) => Some(UncertifiedReceipt::clone(receipt)),
        _ => None,
    })
}

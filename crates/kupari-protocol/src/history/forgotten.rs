//! The two halves of a receipt whose payer lost its disks while the batch was in flight. The payer
//! later has the certificate, and a payee that was away has the payments and their remittances.

use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::{
    AccountId, CertifiedRows, Head, Header, HeaderBody, MAX_LOCKED_HEADERS, PaymentProof, Receipt,
    RemittanceProof, Totals,
};

use super::{AcceptedPayment, HistoryBody, HistoryStore, split_payments};

/// The member's part of a locked batch that a merge has passed without its certificate.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct UncertifiedReceipt {
    /// The batch's header.
    pub header: Header,
    /// The payments to the member.
    pub payments: PaymentProof,
    /// Their remittances, unverified.
    pub remittances: RemittanceProof,
}

impl UncertifiedReceipt {
    /// Returns the part of a batch of `payments` that pays `payee`, if there is one. The payer has
    /// `totals` after the batch.
    pub(crate) fn new<'a>(
        header: &Header,
        salt_seed: &[u8; 16],
        payments: impl Iterator<Item = &'a AcceptedPayment> + Clone,
        totals: &Totals,
        payee: AccountId,
    ) -> Option<Self> {
        let (list, remittances) = split_payments(Some(header), salt_seed, payments);
        let (_, remittances) = remittances.into_proofs().find(|(id, _)| *id == payee)?;
        let payments = PaymentProof::new(&list, list.select_totals(totals), payee)?;
        Some(Self { header: header.clone(), payments, remittances })
    }

    /// Returns the receipt, if `head` is this batch's or that of the seal that executed it.
    pub(crate) fn complete_with_head(self, head: &Head, payee: AccountId) -> Option<Receipt> {
        let head = head.certify_previous(&self.header).unwrap_or_else(|| head.clone());
        (*head.header() == self.header)
            .then(|| Receipt::from_proofs(head, payee, self.payments, Some(self.remittances)))
    }
}

/// Returns the index of the latest batch that `head` certifies.
pub(crate) fn get_certified_index(head: &Head) -> u64 {
    match head.header().body {
        HeaderBody::Seal { previous_index } => previous_index,
        _ => head.header().index,
    }
}

/// Returns the key of a [`HistoryBody::Seal`] whose last executed batch is at `index`.
pub(super) fn create_seal_key(payer: AccountId, index: u64) -> Vec<u8> {
    [&b"l"[..], &payer.to_key_bytes(), &index.to_be_bytes()].concat()
}

/// Returns the key of a [`HistoryBody::ForgottenHead`].
pub(super) fn create_forgotten_head_key(next_sequence: u64) -> Vec<u8> {
    [&b"f"[..], &next_sequence.to_be_bytes()].concat()
}

/// Returns the key of a [`HistoryBody::UncertifiedReceipt`].
pub(super) fn create_uncertified_receipt_key(payer: AccountId, index: u64) -> Vec<u8> {
    [&b"u"[..], &payer.to_key_bytes(), &index.to_be_bytes()].concat()
}

/// Returns the key of a [`HistoryBody::LockedChain`] that ends at `index`.
pub(super) fn create_locked_chain_key(payer: AccountId, index: u64) -> Vec<u8> {
    [&b"w"[..], &payer.to_key_bytes(), &index.to_be_bytes()].concat()
}

/// Returns the key of a [`HistoryBody::CertifiedRows`].
pub(super) fn create_rows_key(payer: AccountId, index: u64) -> Vec<u8> {
    [&b"y"[..], &payer.to_key_bytes(), &index.to_be_bytes()].concat()
}

/// Returns the rows of the batch of `payer` at `index`, if the member has kept them.
pub(crate) fn find_certified_rows(
    history: &mut dyn HistoryStore,
    payer: AccountId,
    index: u64,
) -> io::Result<Option<CertifiedRows>> {
    let Some(start) = history.find(&create_rows_key(payer, index))? else { return Ok(None) };
    Ok(match &history.read(start)?.0.body {
        HistoryBody::CertifiedRows(rows) => Some(CertifiedRows::clone(rows)),
        _ => None,
    })
}

/// Returns the heads of the ancestors of the unverified `head` that were the member's locks, oldest first.
pub(crate) fn list_released_ancestors(
    history: &mut dyn HistoryStore,
    head: &Head,
) -> io::Result<Vec<Head>> {
    let (payer, parent_index) = (head.header().payer, get_certified_index(head).saturating_sub(1));
    let [first, last] = [parent_index, parent_index.saturating_add(MAX_LOCKED_HEADERS as u64)]
        .map(|index| create_locked_chain_key(payer, index));
    for start in history.find_range(&first, &last, MAX_LOCKED_HEADERS)? {
        if let HistoryBody::LockedChain(headers) = &history.read(start)?.0.body
            && let ancestors @ [_, ..] = &head.certify_ancestors(headers.iter())[..]
        {
            return Ok(ancestors.to_vec());
        }
    }
    Ok(Vec::new())
}

/// Returns the member's first `limit` forgotten heads that end at or after `sequence`.
pub(crate) fn list_forgotten_heads(
    history: &mut dyn HistoryStore,
    sequence: u64,
    limit: usize,
) -> io::Result<Vec<Arc<Head>>> {
    read_heads(
        history,
        [sequence.saturating_add(1), u64::MAX].map(create_forgotten_head_key),
        limit,
    )
}

fn read_heads(
    history: &mut dyn HistoryStore,
    [first, last]: [Vec<u8>; 2],
    limit: usize,
) -> io::Result<Vec<Arc<Head>>> {
    let mut heads = Vec::new();
    for start in history.find_range(&first, &last, limit)? {
        if let HistoryBody::ForgottenHead(head) | HistoryBody::Seal(head) =
            &history.read(start)?.0.body
        {
            heads.push(head.clone());
        }
    }
    Ok(heads)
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

/// Returns the heads with which a seal of `payer` may have executed its batch at `index`, and those before it.
pub(crate) fn list_sealed_heads(
    history: &mut dyn HistoryStore,
    payer: AccountId,
    index: u64,
) -> io::Result<Vec<Arc<Head>>> {
    let first_index = index.saturating_sub(MAX_LOCKED_HEADERS as u64 - 1);
    let keys = [first_index, index].map(|index| create_seal_key(payer, index));
    read_heads(history, keys, MAX_LOCKED_HEADERS)
}

/// Returns the header of the last [`UncertifiedReceipt`] of `payer` within `indexes`.
pub(crate) fn find_last_uncertified_header(
    history: &mut dyn HistoryStore,
    payer: AccountId,
    indexes: RangeInclusive<u64>,
) -> io::Result<Option<Header>> {
    let [first, last] = [*indexes.start(), *indexes.end()]
        .map(|index| create_uncertified_receipt_key(payer, index));
    let Some(start) = history.find_range(&first, &last, usize::MAX)?.pop() else { return Ok(None) };
    Ok(match &history.read(start)?.0.body {
        HistoryBody::UncertifiedReceipt(receipt) => Some(receipt.header.clone()),
        _ => None,
    })
}

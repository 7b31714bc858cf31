//! The member's saved batches, from which it rebuilds every payee's receipt.

use std::io::{self, Read, Write};
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::crypto::Signature;
use kupari_types::encoding::{DeltaCodec, decode_varint, encode_varint};
use kupari_types::legacy::SortedPayments;
use kupari_types::{
    AccountId, CertifiedHeader, Head, Header, HeaderBody, PaymentList, PaymentProof, Receipt,
    RemittanceSet, Salt,
};

use super::AcceptedPayment;

/// A saved batch of the member.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SentBatch {
    /// The header and its certificate.
    pub certified: CertifiedHeader,
    /// The member's signature of the header.
    pub signature: Signature,
    /// The seed of the remittance salts.
    pub salt_seed: Salt,
    /// The payments, in sequence order.
    pub payments: Vec<Arc<AcceptedPayment>>,
    /// The total of each row's payee after the batch. Empty in formats 1 and 2.
    pub totals: Vec<u64>,
}

/// Returns the two parts of a batch of `payments`: the one for endorsers and the one for payees.
/// A `header` that was built earlier decides the format.
pub(crate) fn split_payments<'a>(
    header: Option<&Header>,
    salt_seed: &Salt,
    payments: impl Iterator<Item = &'a AcceptedPayment> + Clone,
) -> (PaymentList, RemittanceSet) {
    let requests = payments.map(|payment| &payment.request);
    let amounts = requests.clone().map(|request| (request.payee, request.amount));
    match header.and_then(Header::get_remittance_layout) {
        Some(layout) => {
            let remittances = requests.map(|request| (request.payee, &request.remittance));
            let remittances = RemittanceSet::from_legacy_layout(layout, salt_seed, remittances);
            (SortedPayments::new(amounts).into(), remittances)
        }
        None => {
            let details = requests.map(|it| (it.payee, it.amount, &it.remittance));
            (PaymentList::new(amounts), RemittanceSet::new(salt_seed, details))
        }
    }
}

impl SentBatch {
    /// Returns the batch that `head` certifies. `get_total` returns a payee's total after it.
    pub fn new(
        head: Head,
        salt_seed: Salt,
        payments: Vec<Arc<AcceptedPayment>>,
        get_total: impl Fn(AccountId) -> u64,
    ) -> Self {
        let rows = payments.chunk_by(|left, right| left.request.payee == right.request.payee);
        let rows = rows.take(get_row_count(head.header()));
        let totals = rows.map(|row| get_total(row[0].request.payee)).collect();
        Self { certified: head.certified, signature: head.signature, salt_seed, payments, totals }
    }

    /// Returns the sequence numbers of the payments.
    pub fn get_sequences(&self) -> Range<u64> {
        let header = &self.certified.header;
        header.first_sequence..header.next_sequence()
    }

    /// Returns the receipt that contains the payment with the number `sequence`.
    pub(super) fn create_payment_receipt(&self, sequence: u64) -> Option<Receipt> {
        let offset = sequence.checked_sub(self.get_sequences().start)?;
        self.create_receipt(self.payments.get(offset as usize)?.request.payee, sequence)
    }

    /// Returns the receipt for `payee`, if the batch pays it at `from_sequence` or later.
    pub(crate) fn create_receipt(&self, payee: AccountId, from_sequence: u64) -> Option<Receipt> {
        let skipped_count = from_sequence.saturating_sub(self.get_sequences().start) as usize;
        self.payments.iter().skip(skipped_count).find(|payment| payment.request.payee == payee)?;
        let payments = self.payments.iter().map(Arc::as_ref);
        let (list, remittances) =
            split_payments(Some(&self.certified.header), &self.salt_seed, payments);
        let remittances = remittances.into_proofs().find(|(id, _)| *id == payee).map(|(_, it)| it);
        let head = Head { certified: self.certified.clone(), signature: self.signature };
        let payments = PaymentProof::new(&list, self.totals.iter().copied(), payee)?;
        Some(Receipt::from_proofs(head, payee, payments, remittances))
    }
}

fn get_row_count(header: &Header) -> usize {
    match header.body {
        HeaderBody::Rows { row_count, .. } => row_count as usize,
        _ => 0,
    }
}

impl BorshSerialize for SentBatch {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (&self.certified, self.signature, self.salt_seed).serialize(writer)?;
        DeltaCodec::default().write_list(&self.payments, writer)?;
        self.totals.iter().try_for_each(|total| encode_varint(total, writer))
    }
}

impl BorshDeserialize for SentBatch {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (certified, signature, salt_seed): (CertifiedHeader, _, _) =
            BorshDeserialize::deserialize_reader(reader)?;
        let payments = DeltaCodec::default().read_list(reader)?;
        let totals = (0..get_row_count(&certified.header)).map(|_| decode_varint(reader));
        let totals = totals.collect::<io::Result<_>>()?;
        Ok(Self { certified, signature, salt_seed, payments, totals })
    }
}

//! Proofs of single payments.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::crypto::Signature;
use crate::encoding::decode_bounded_list;
use crate::{
    AccountId, CertificateError, CertificateVerifier, CertifiedHeader, Head, HeaderBody, Payment,
    PaymentChunk, PaymentList, Remittance, RemittanceProof,
};

/// Above the encoded size of any valid receipt. Lengths, rows and paths add less than 64 bytes per payment.
pub const MAX_RECEIPT_BYTES: usize =
    crate::MAX_BATCH_REMITTANCE_BYTES + 64 * crate::MAX_BATCH_PAYMENTS;
const MAX_CHUNK_COUNT: usize = crate::MAX_BATCH_PAYMENTS / crate::payment::CHUNK_PAYMENTS;

/// Proves the payments from one batch to one payee, to anyone who has the genesis file.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Receipt {
    /// The batch's header and certificate.
    pub certified: CertifiedHeader,
    /// The payer's signature of the header, which a fraud proof needs.
    pub signature: Signature,
    /// The payee.
    pub payee: AccountId,
    /// The chunks of the batch that contain payments to `payee`, in order.
    #[borsh(deserialize_with = "decode_bounded_list::<_, MAX_CHUNK_COUNT>")]
    pub chunks: Vec<PaymentChunk>,
    /// The remittances of those payments, unless the payer withheld them.
    pub remittances: Option<RemittanceProof>,
}

/// One payment of a [`Receipt`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Transfer<'a> {
    /// The position in the payer's chain.
    pub sequence: u64,
    /// Minor units.
    pub amount: u64,
    /// The id and reference, if known.
    pub remittance: Option<&'a Remittance>,
}

/// Why a receipt proves nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum ReceiptError {
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error("receipt has no payment to its payee")]
    Empty,
    #[error("payments do not match the header's payments_root")]
    InvalidPayments,
    #[error("remittances do not match the header's remittance_root")]
    InvalidRemittances,
}

pub(crate) fn get_first_chunk_index(chunks: &[PaymentChunk]) -> u16 {
    chunks.first().map_or(0, |chunk| chunk.proof.leaf_index)
}

impl Receipt {
    /// Returns the receipt, without remittances, for `payee`'s part of the batch that `head`
    /// certifies.
    pub fn new(head: Head, payments: &PaymentList, payee: AccountId) -> Self {
        let Head { certified, signature } = head;
        Self {
            certified,
            signature,
            payee,
            chunks: payments.select_chunks(payee),
            remittances: None,
        }
    }

    /// Returns the certified header with the payer's signature.
    pub fn to_head(&self) -> Head {
        Head { certified: self.certified.clone(), signature: self.signature }
    }

    /// Returns the payer.
    pub fn payer(&self) -> AccountId {
        self.certified.header.payer
    }

    fn iter_payments(&self) -> impl Iterator<Item = Payment> + '_ {
        let payments = self.chunks.iter().flat_map(|chunk| chunk.payments.iter());
        payments.filter(|payment| payment.payee == self.payee)
    }

    /// Iterates over the payments to the payee, in sequence order.
    pub fn iter_transfers(&self) -> impl Iterator<Item = Transfer<'_>> {
        self.iter_payments().enumerate().map(|(index, payment)| Transfer {
            sequence: self.certified.header.first_sequence.saturating_add(payment.offset.into()),
            amount: payment.amount,
            remittance: self
                .remittances
                .as_ref()
                .and_then(|proof| proof.group.remittances.get(index)),
        })
    }

    /// Returns the sum of the payments to the payee.
    pub fn compute_amount(&self) -> u128 {
        self.iter_payments().map(|payment| u128::from(payment.amount)).sum()
    }

    /// Returns whether `remittances` are the ones that the header commits to for these payments.
    pub fn matches_remittances(&self, remittances: &RemittanceProof) -> bool {
        let HeaderBody::Payments { remittance_root, layout, .. } = &self.certified.header.body
        else {
            return false;
        };
        let (chunk_index, count) =
            (get_first_chunk_index(&self.chunks), self.iter_payments().count());
        remittances.verify(*layout, self.payee, chunk_index, count, remittance_root)
    }

    /// Checks that every transfer is in a certified batch, with the remittance shown.
    pub fn verify(&self, verifier: &mut CertificateVerifier) -> Result<(), ReceiptError> {
        Self::verify_all(std::slice::from_ref(self), verifier)
    }

    /// Like [`Receipt::verify`] for each of `receipts`, with one batch verification of the signatures.
    pub fn verify_all(
        receipts: &[Self],
        verifier: &mut CertificateVerifier,
    ) -> Result<(), ReceiptError> {
        receipts.iter().try_for_each(Self::check_contents)?;
        Ok(verifier.verify_signed_headers(
            receipts.iter().map(|grouped| (&grouped.certified, grouped.signature)),
        )?)
    }

    fn check_contents(&self) -> Result<(), ReceiptError> {
        let HeaderBody::Payments { payments_root, .. } = &self.certified.header.body else {
            return Err(ReceiptError::Empty);
        };
        // Adjacent chunks can neither repeat a payment nor omit one from the middle. The
        // remittances fix the first chunk and the count, so no subset pairs them with other payments.
        let is_adjacent = |left: &PaymentChunk, right: &PaymentChunk| {
            left.proof.leaf_index.checked_add(1) == Some(right.proof.leaf_index)
        };
        if !self.chunks.is_sorted_by(is_adjacent)
            || !self.chunks.iter().all(|chunk| chunk.verify(payments_root))
        {
            return Err(ReceiptError::InvalidPayments);
        }
        if self.iter_payments().next().is_none() {
            return Err(ReceiptError::Empty);
        }
        if self.remittances.as_ref().is_some_and(|proof| !self.matches_remittances(proof)) {
            return Err(ReceiptError::InvalidRemittances);
        }
        Ok(())
    }
}

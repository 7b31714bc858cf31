//! A signed header with its payments.

use std::io;
use std::sync::OnceLock;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::chain_tip::ChainSummary;
use crate::crypto::Signature;
use crate::{
    AccountId, Digest, Header, HeaderBody, MAX_BATCH_PAYMENTS, MAX_BATCH_ROWS,
    MAX_SKIPPED_SEQUENCES, Membership, PaymentList, Row, SignedHeader, Totals, legacy,
};

/// A signed header with its payments. Nothing about it is known to be valid until it passes
/// [`Batch::verify_signatures`] and [`Cut::check_extension`](crate::Cut::check_extension).
#[derive(Clone, Debug, BorshSerialize)]
pub struct Batch {
    signed: SignedHeader,
    payments: PaymentList,
    #[borsh(skip)]
    digest: Digest,
    /// Set once the header has been derived from its parent and `payments`.
    #[borsh(skip)]
    pub(crate) summary: OnceLock<ChainSummary>,
}

impl PartialEq for Batch {
    fn eq(&self, other: &Self) -> bool {
        (&self.signed, &self.payments) == (&other.signed, &other.payments)
    }
}

impl Eq for Batch {}

/// Why a batch cannot be the next one in its payer's chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum BatchError {
    #[error("payer is not a member")]
    UnknownPayer,
    #[error("a payee is not an account")]
    UnknownPayee,
    #[error("header has format 1 or 2, but its parent does not")]
    ObsoleteFormat,
    #[error("index, first_sequence, previous or block_height does not follow the payer's head")]
    NotNext,
    #[error("payments are malformed, or do not match sequence_count and the body")]
    InvalidPayments,
    #[error("header neither opens a session nor continues the session of its parent")]
    InvalidSession,
    #[error(
        "totals_digest, outflow or commitments differ from the derived ones, or a total overflows"
    )]
    InvalidTotals,
}

impl Batch {
    /// Pairs a header with its payments.
    pub fn new(signed: SignedHeader, payments: PaymentList) -> Self {
        Self { digest: signed.header.compute_digest(), signed, payments, summary: OnceLock::new() }
    }

    /// Returns the header.
    pub fn header(&self) -> &Header {
        &self.signed.header
    }

    /// Returns the header with its signature.
    pub fn signed(&self) -> &SignedHeader {
        &self.signed
    }

    /// Returns the payments.
    pub fn payments(&self) -> &PaymentList {
        &self.payments
    }

    /// Returns the digest of the header.
    pub fn digest(&self) -> &Digest {
        &self.digest
    }

    /// Returns the payer's totals after this batch, once a [`ChainTip`](crate::ChainTip) has been
    /// extended by it.
    pub fn get_totals(&self) -> Option<&Totals> {
        Some(&self.summary.get()?.totals)
    }

    /// Returns a copy that does not keep [its totals](Batch::get_totals) in memory.
    pub fn clone_without_totals(&self) -> Self {
        let (signed, payments) = (self.signed.clone(), self.payments.clone());
        Self { signed, payments, digest: self.digest, summary: OnceLock::new() }
    }

    /// Returns the approximate encoded size, for size limits.
    pub fn estimate_size(&self) -> usize {
        size_of::<Header>() + size_of::<Signature>() + self.payments.byte_count()
    }

    /// Returns whether the batch passes the checks that need no parent: its payments are of the kind and the number
    /// that its header states, and within the limits. Such a batch is equal to the decoding of its encoding.
    pub fn is_well_formed(&self) -> bool {
        let (header, payments) = (self.header(), &self.payments);
        let (count, row_count) = (header.sequence_count, payments.iter().len());
        let is_valid_row = |row: Row| {
            ![header.payer, AccountId::ISSUER].contains(&row.payee)
                && (1..=row.amount).contains(&row.payment_count.into())
        };
        match (&header.body, header.is_legacy()) {
            (HeaderBody::Rows { .. }, false) => {
                payments.as_legacy().is_none()
                    && row_count <= MAX_BATCH_ROWS
                    && count as usize <= MAX_BATCH_PAYMENTS
                    && count == payments.count_payments()
                    && payments.iter().all(is_valid_row)
            }
            (HeaderBody::Payments { .. }, true) => {
                (1..=legacy::MAX_BATCH_PAYMENTS).contains(&(count as usize))
                    && payments.as_legacy().is_some_and(|list| list.is_complete(count as usize))
            }
            (HeaderBody::Skip { .. }, false) => row_count == 0 && count <= MAX_SKIPPED_SEQUENCES,
            (HeaderBody::Skip { .. }, true) => {
                row_count == 0 && count <= legacy::MAX_SKIPPED_SEQUENCES
            }
            (HeaderBody::Empty, _) => row_count == 0 && count == 0,
            _ => false,
        }
    }

    /// Returns whether no payment goes to the payer. One with a header of version 1 may, and can be locked.
    pub fn has_valid_payees(&self) -> bool {
        let header = self.header();
        header.is_version_1() || self.payments.iter_payee(header.payer).next().is_none()
    }

    /// Returns whether each of `batches` passes [`SignedHeader::verify`], in one batch verification.
    pub fn verify_signatures<'a>(
        membership: &Membership,
        batches: impl IntoIterator<Item = &'a Self>,
    ) -> bool {
        let create_item = |batch: &Self| {
            let message = Header::get_signed_message(membership, &batch.digest);
            let is_allowed = membership.config.genesis().allows_header_format(batch.header());
            let (payer, generation) = (batch.header().payer, batch.header().generation());
            is_allowed.then_some((payer, generation, message, batch.signed.signature))
        };
        let items: Option<Vec<_>> = batches.into_iter().map(create_item).collect();
        items.is_some_and(|items| membership.registry.verify_header_signatures(items))
    }
}

impl BorshDeserialize for Batch {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (signed, payments) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self::new(signed, payments))
    }
}

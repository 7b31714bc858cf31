//! How a header follows from its parent. Payers, endorsers and the ledger all use these rules.

use std::borrow::Cow;

use crate::header::get_first_index;
use crate::{
    AccountId, Batch, BatchError, Digest, Generation, Header, HeaderBody, MAX_BATCH_PAYMENTS,
    PaymentList, RemittanceLayout, Totals,
};

/// The most headers that an endorser locks above a payer's certified head.
pub const MAX_LOCKED_HEADERS: usize = 16;
/// The most payments in those headers together. It bounds the state that one payer can occupy.
pub const MAX_LOCKED_PAYMENTS: usize = 2 * MAX_BATCH_PAYMENTS;
/// The most sequence numbers that a skip uses up.
pub const MAX_SKIPPED_SEQUENCES: u32 = (MAX_LOCKED_HEADERS * MAX_BATCH_PAYMENTS) as u32;
/// A seal can drop a window of certified skips, and a window of endorsed payments above them. It
/// uses up all their sequence numbers, so that no member is asked to endorse one of them again.
const SEAL_SEQUENCE_COUNT: u32 = (MAX_LOCKED_HEADERS as u32 + 1) * MAX_SKIPPED_SEQUENCES;

/// The last header of a chain, certified or not, with the totals after it.
#[derive(Clone, Debug)]
pub struct ChainTip<'a> {
    pub(crate) payer: AccountId,
    /// `None` for an empty chain.
    pub(crate) header: Option<&'a Header>,
    pub(crate) digest: &'a Digest,
    pub(crate) totals: Cow<'a, Totals>,
}

impl<'a> ChainTip<'a> {
    /// Returns the index of the last header, or 0.
    pub fn index(&self) -> u64 {
        self.header.map_or(0, |header| header.index)
    }

    /// Returns the totals.
    pub fn totals(&self) -> &Totals {
        &self.totals
    }

    /// Returns the sum of the totals.
    pub fn outflow(&self) -> u128 {
        self.header.map_or(0, |header| header.outflow)
    }

    /// Returns the next header, or `None` if a payee is unknown or a total overflows.
    pub fn create_payment_header(
        &self,
        payments: &PaymentList,
        remittance_root: Digest,
    ) -> Option<Header> {
        let totals = self.totals.with_payments(payments)?;
        // Only the sorted layout has an encoding without a session.
        let layout = match self.header.is_some_and(Header::is_version_1) {
            true => RemittanceLayout::Sorted,
            false => RemittanceLayout::Indexed,
        };
        let body = HeaderBody::Payments {
            payments_root: payments.compute_root(),
            remittance_root,
            layout,
        };
        let count = payments.iter().len().try_into().ok()?;
        let header = self.create_header(count, totals.compute_digest(), body);
        Some(Header { outflow: totals.compute_outflow(), ..header })
    }

    /// Returns the next header as a skip that uses up `sequence_count` numbers.
    pub fn create_skip_header(&self, sequence_count: u32, nonce: [u8; 16]) -> Header {
        self.create_header(sequence_count, self.totals.compute_digest(), HeaderBody::Skip { nonce })
    }

    /// Returns the next header of the session, without payments.
    pub fn create_empty_header(&self) -> Header {
        self.create_header(0, self.totals.compute_digest(), HeaderBody::Empty)
    }

    /// Returns the header with which the block at `block_height` starts `generation`.
    pub fn create_seal_header(&self, generation: Generation, block_height: u64) -> Header {
        let (previous, previous_index) = match self.header {
            Some(&Header { previous, body: HeaderBody::Seal { previous_index }, .. }) => {
                (previous, previous_index)
            }
            _ => (*self.digest, self.index()),
        };
        let body = HeaderBody::Seal { previous_index };
        let header = self.create_header(SEAL_SEQUENCE_COUNT, self.totals.compute_digest(), body);
        let index = get_first_index(generation);
        Header { index, previous, session: None, block_height, ..header }
    }

    /// Returns the next header, with the outflow and the block height of its parent.
    pub(crate) fn create_header(
        &self,
        sequence_count: u32,
        totals_digest: Digest,
        body: HeaderBody,
    ) -> Header {
        Header {
            payer: self.payer,
            index: self.index().saturating_add(1),
            first_sequence: self.header.map_or(1, Header::next_sequence),
            sequence_count,
            previous: *self.digest,
            totals_digest,
            outflow: self.outflow(),
            session: match body {
                HeaderBody::Skip { nonce } => Some(u128::from_le_bytes(nonce) as u64),
                _ => self.header.and_then(|parent| parent.session),
            },
            block_height: self.header.map_or(0, |parent| parent.block_height),
            body,
        }
    }

    /// Checks that `batch` is a valid next batch, apart from signature and funds, and returns the
    /// tip after it.
    pub fn check_extension(&self, batch: &'a Batch) -> Result<Self, BatchError> {
        let header = batch.header();
        let expected = self.create_header(0, Digest::default(), header.body.clone());
        let get_position =
            |header: &Header| (header.payer, header.index, header.first_sequence, header.previous);
        if get_position(header) != get_position(&expected)
            || header.block_height < expected.block_height
        {
            return Err(BatchError::NotNext);
        }
        // Every generation opens with a skip. A payer whose first skip is certified therefore knows
        // that it signed no payment in that generation.
        let has_session = match header.is_version_1() {
            true => self.header.map_or(header.is_skip(), Header::is_version_1),
            false => expected.session.is_some() && header.session == expected.session,
        };
        if !has_session {
            return Err(BatchError::InvalidSession);
        }
        batch.check_payments()?;
        let tip = self.extend(batch).filter(|tip| {
            tip.totals.compute_outflow() == header.outflow
                && tip.totals.compute_digest() == header.totals_digest
        });
        tip.ok_or(BatchError::InvalidTotals)
    }

    /// Returns the tip after `batches`.
    ///
    /// # Panics
    ///
    /// May panic unless each batch passed [`ChainTip::check_extension`] after the one before.
    pub fn append_checked(self, batches: impl IntoIterator<Item = &'a Batch>) -> Self {
        let tip = batches.into_iter().try_fold(self, |tip, batch| tip.extend(batch));
        tip.expect("check_extension added these totals")
    }

    fn extend(&self, batch: &'a Batch) -> Option<Self> {
        let totals = Cow::Owned(self.totals.with_payments(batch.payments())?);
        Some(Self {
            payer: self.payer,
            header: Some(batch.header()),
            digest: batch.digest(),
            totals,
        })
    }
}

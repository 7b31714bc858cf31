//! How a header follows from its parent. Payers, endorsers and the ledger all use these rules.
//!
//! One function derives every header, and validation compares a header with its result, so no field
//! can be left unchecked.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::{decode_varint, encode_varint};
use crate::header::get_first_index;
use crate::legacy::{self, RemittanceLayout};
use crate::{
    AccountId, AncestorPeaks, Batch, BatchError, Commitments, CutEntry, Digest, Generation, Head,
    Header, HeaderBody, MAX_BATCH_PAYMENTS, MAX_BATCH_ROWS, PaymentList, Totals, get_generation,
};

/// The most headers that an endorser locks above a payer's certified head.
pub const MAX_LOCKED_HEADERS: usize = 16;
/// The most rows in those headers together. Only batches of formats 1 and 2 can exceed it.
pub const MAX_LOCKED_PAYMENTS: usize = MAX_LOCKED_HEADERS * MAX_BATCH_ROWS;
/// The most sequence numbers that a skip uses up.
pub const MAX_SKIPPED_SEQUENCES: u32 = (MAX_LOCKED_HEADERS * MAX_BATCH_PAYMENTS) as u32;
/// A seal can drop a window of certified skips, and a window of endorsed payments above them. It
/// uses up all their sequence numbers, so that no member is asked to endorse one of them again.
const SEAL_SEQUENCE_COUNT: u32 = (MAX_LOCKED_HEADERS as u32 + 1) * MAX_SKIPPED_SEQUENCES;

/// What a header commits to, and its child is derived from.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct ChainSummary {
    pub totals: Arc<Totals>,
    /// Empty unless the header has format 3.
    pub peaks: Arc<AncestorPeaks>,
}

/// The fields of a header that take its parent's totals to derive.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Roots {
    pub rows: Digest,
    pub totals: Digest,
    #[borsh(serialize_with = "encode_varint", deserialize_with = "decode_varint")]
    pub pair_count: u32,
}

/// The last header of a chain, certified or not, with the totals after it.
#[derive(Clone, Debug)]
pub struct ChainTip<'a> {
    pub(crate) payer: AccountId,
    /// `None` for an empty chain.
    pub(crate) header: Option<&'a Header>,
    pub(crate) digest: &'a Digest,
    pub(crate) summary: ChainSummary,
    /// The ids below this are the members and the ledger. Whether a light payee exists is a matter of a view.
    pub(crate) payee_count: usize,
    /// Whether the next header is derived in format 1 or 2.
    pub(crate) has_legacy_child: bool,
}

impl<'a> ChainTip<'a> {
    /// Returns the index of the last header, or 0.
    pub fn index(&self) -> u64 {
        self.header.map_or(0, |header| header.index)
    }

    /// Returns the totals.
    pub fn totals(&self) -> &Totals {
        &self.summary.totals
    }

    /// Returns the sum of the totals.
    pub fn outflow(&self) -> u128 {
        self.header.map_or(0, |header| header.outflow)
    }

    /// Returns the entry of a cut that ends here. `head` certifies the last header.
    pub fn into_entry(self, head: Arc<Head>) -> CutEntry {
        self.summary.into_entry(head)
    }

    /// Returns this tip, with its next header in the format of earlier releases.
    pub fn with_legacy_child(self) -> Self {
        Self { has_legacy_child: true, ..self }
    }

    /// Returns the next header, or `None` if a payee is unknown or a total overflows.
    pub fn create_payment_header(
        &self,
        payments: &PaymentList,
        details_root: Digest,
    ) -> Option<Header> {
        // Only the sorted layout has an encoding without a session.
        let layout = match self.header.is_some_and(Header::is_version_1) {
            true => RemittanceLayout::Sorted,
            false => RemittanceLayout::Indexed,
        };
        let (root, remittance_root) = (Digest::default(), details_root);
        let body = match self.has_legacy_child {
            true => HeaderBody::Payments { payments_root: root, remittance_root, layout },
            false => HeaderBody::Rows { row_count: 0, rows_root: root, details_root },
        };
        self.check_payees(payments).ok()?;
        Some(self.derive_child(body, 0, payments)?.0)
    }

    /// Returns the next header as a skip that uses up `sequence_count` numbers.
    pub fn create_skip_header(&self, sequence_count: u32, nonce: [u8; 16]) -> Header {
        self.derive_child_without_payments(HeaderBody::Skip { nonce }, sequence_count).0
    }

    /// Returns the next header of the session, without payments.
    pub fn create_empty_header(&self) -> Header {
        self.derive_child_without_payments(HeaderBody::Empty, 0).0
    }

    /// Returns the entry with which the block at `block_height` starts `generation`. `sign_header`
    /// gives its header the ledger's certificate.
    pub fn create_seal_entry(
        &self,
        generation: Generation,
        block_height: u64,
        sign_header: impl FnOnce(Header) -> Head,
    ) -> CutEntry {
        let (previous, previous_index) = match self.header {
            Some(&Header { previous, body: HeaderBody::Seal { previous_index }, .. }) => {
                (previous, previous_index)
            }
            _ => (*self.digest, self.index()),
        };
        let count =
            if self.has_legacy_child { legacy::SEAL_SEQUENCE_COUNT } else { SEAL_SEQUENCE_COUNT };
        let (header, summary) =
            self.derive_child_without_payments(HeaderBody::Seal { previous_index }, count);
        let index = get_first_index(generation);
        let header = Header { index, previous, session: None, block_height, ..header };
        summary.into_entry(Arc::new(sign_header(header)))
    }

    pub(crate) fn derive_child_without_payments(
        &self,
        body: HeaderBody,
        sequence_count: u32,
    ) -> (Header, ChainSummary) {
        self.derive_child(body, sequence_count, &PaymentList::default()).expect("no total changes")
    }

    /// Returns the next header with the block height of its parent, or `None` if a total overflows.
    /// In a `body` with payments, it derives the count and the root of `payments`, and ignores
    /// `sequence_count`.
    fn derive_child(
        &self,
        body: HeaderBody,
        sequence_count: u32,
        payments: &PaymentList,
    ) -> Option<(Header, ChainSummary)> {
        self.derive_child_with_roots(body, sequence_count, payments, None)
    }

    /// Like `derive_child`, but takes any `trusted_roots` instead of reading and hashing the totals.
    pub(crate) fn derive_child_with_roots(
        &self,
        mut body: HeaderBody,
        mut sequence_count: u32,
        payments: &PaymentList,
        trusted_roots: Option<Roots>,
    ) -> Option<(Header, ChainSummary)> {
        let (totals, changes) = match trusted_roots {
            Some(_) => (self.totals().with_checked_payments(payments), Vec::new()),
            None => self.totals().add_payments(payments)?,
        };
        let new_totals = || changes.iter().map(|&(_, total)| total);
        match &mut body {
            HeaderBody::Rows { row_count, rows_root, .. } => {
                *rows_root = trusted_roots
                    .map_or_else(|| payments.compute_root(new_totals()), |roots| roots.rows);
                (*row_count, sequence_count) =
                    (payments.iter().len() as u32, payments.count_payments());
            }
            HeaderBody::Payments { payments_root, .. } => {
                *payments_root = payments.as_legacy()?.compute_root();
                sequence_count = payments.count_payments();
            }
            _ => {}
        }
        let rows = payments.iter().zip(new_totals());
        let new_pair_count = rows.filter(|(row, total)| row.amount == *total).count() as u32;
        let summary = self.derive_summary(totals);
        let commitments = (!self.has_legacy_child).then(|| {
            let old_pair_count = (self.header.and_then(|parent| parent.commitments))
                .map_or_else(|| self.totals().iter().len() as u32, |parent| parent.pair_count);
            Commitments {
                ancestor_count: summary.peaks.leaf_count,
                ancestors_root: summary.peaks.compute_root(),
                pair_count: trusted_roots
                    .map_or(old_pair_count + new_pair_count, |roots| roots.pair_count),
            }
        });
        let amount: u128 = payments.iter().map(|row| u128::from(row.amount)).sum();
        let header = Header {
            payer: self.payer,
            index: self.index().saturating_add(1),
            first_sequence: self.header.map_or(1, Header::next_sequence),
            sequence_count,
            previous: *self.digest,
            totals_digest: trusted_roots
                .map_or_else(|| summary.totals.compute_digest(), |roots| roots.totals),
            outflow: self.outflow() + amount,
            session: self.derive_session(&body, self.has_legacy_child),
            block_height: self.header.map_or(0, |parent| parent.block_height),
            body,
            commitments,
        };
        Some((header, summary))
    }

    /// No session has headers of format 3 and of an older one.
    fn derive_session(&self, body: &HeaderBody, is_legacy: bool) -> Option<u64> {
        match *body {
            HeaderBody::Skip { nonce } => Some(u128::from_le_bytes(nonce) as u64),
            _ => self.header.filter(|parent| parent.is_legacy() == is_legacy)?.session,
        }
    }

    fn derive_summary(&self, totals: Totals) -> ChainSummary {
        if self.has_legacy_child {
            return ChainSummary { totals: totals.into(), peaks: self.summary.peaks.clone() };
        }
        let AncestorPeaks { leaf_count, ref digests } = *self.summary.peaks;
        let mut peaks =
            AncestorPeaks { leaf_count, digests: Vec::with_capacity(digests.len() + 1) };
        peaks.digests.extend(digests);
        // A seal is never an ancestor. One in an old format has no peaks, so the range starts with the
        // header that it sealed.
        match self.header {
            Some(parent) if !parent.is_seal() => peaks.append_leaf(*self.digest),
            Some(seal @ Header { body: HeaderBody::Seal { previous_index: 1.. }, .. })
                if seal.is_legacy() =>
            {
                peaks.append_leaf(seal.previous)
            }
            _ => {}
        }
        ChainSummary { totals: totals.into_sparse().into(), peaks: peaks.into() }
    }

    /// Checks that `batch` is a valid next batch, apart from signature and funds, and returns the
    /// tip after it.
    pub fn check_extension(&self, batch: &'a Batch) -> Result<Self, BatchError> {
        self.check_position(batch.header())?;
        self.check_session(batch.header())?;
        self.check_payments(batch)?;
        let summary = self.find_summary(batch)?;
        Ok(self.with_last_batch(batch, summary))
    }

    fn check_position(&self, header: &Header) -> Result<(), BatchError> {
        let is_next = (header.payer, header.previous) == (self.payer, *self.digest)
            && self.index().checked_add(1) == Some(header.index)
            && header.generation() == get_generation(self.index())
            && header.first_sequence == self.header.map_or(1, Header::next_sequence)
            && header.first_sequence.checked_add(header.sequence_count.into()).is_some()
            && header.block_height >= self.header.map_or(0, |parent| parent.block_height);
        is_next.then_some(()).ok_or(BatchError::NotNext)
    }

    /// Every generation opens with a skip. A payer whose first skip is certified therefore knows
    /// that it signed no payment in that generation.
    fn check_session(&self, header: &Header) -> Result<(), BatchError> {
        if header.is_legacy() && self.totals().dense_count().is_none() {
            return Err(BatchError::ObsoleteFormat);
        }
        let session = self.derive_session(&header.body, header.is_legacy());
        let has_session = match header.is_version_1() {
            true => self.header.map_or(header.is_skip(), Header::is_version_1),
            false => session.is_some() && header.session == session,
        };
        has_session.then_some(()).ok_or(BatchError::InvalidSession)
    }

    fn check_payments(&self, batch: &Batch) -> Result<(), BatchError> {
        let (payments, dense_count) = (batch.payments(), self.totals().dense_count());
        let is_valid = batch.is_well_formed()
            && (payments.as_legacy().is_none()
                || payments.iter().all(|row| Some(row.payee.0) < dense_count));
        is_valid.then_some(()).ok_or(BatchError::InvalidPayments)?;
        self.check_payees(payments)
    }

    fn check_payees(&self, payments: &PaymentList) -> Result<(), BatchError> {
        let are_known =
            payments.iter().all(|row| row.payee.index() < self.payee_count || row.payee.is_light());
        are_known.then_some(()).ok_or(BatchError::UnknownPayee)
    }

    /// Returns the summary after `batch`, if its header is the one that this tip and its payments
    /// determine. A header identifies its parent, so the result is cached in the batch.
    fn find_summary(&self, batch: &Batch) -> Result<ChainSummary, BatchError> {
        if let Some(summary) = batch.summary.get() {
            return Ok(summary.clone());
        }
        let header = batch.header();
        let parent = Self { has_legacy_child: header.is_legacy(), ..self.clone() };
        let (derived, summary) = parent
            .derive_child(header.body.clone(), header.sequence_count, batch.payments())
            .ok_or(BatchError::InvalidTotals)?;
        if derived.body != header.body {
            return Err(BatchError::InvalidPayments);
        }
        if *header
            != (Header { session: header.session, block_height: header.block_height, ..derived })
        {
            return Err(BatchError::InvalidTotals);
        }
        self.cache_summary(batch, &summary);
        Ok(summary)
    }

    /// Stores the `summary` that was derived together with the header of `batch`. After an invalid
    /// parent it proves nothing, because other payments may give the same parent other totals.
    pub(crate) fn cache_summary(&self, batch: &Batch, summary: &ChainSummary) {
        if self.header.is_none_or(|parent| parent.totals_digest == self.totals().compute_digest()) {
            batch.summary.get_or_init(|| summary.clone());
        }
    }

    /// Returns the tip after `batches`.
    ///
    /// # Panics
    ///
    /// May panic unless each batch passed [`ChainTip::check_extension`] after the one before.
    pub fn append_checked(self, batches: impl IntoIterator<Item = &'a Batch>) -> Self {
        batches.into_iter().fold(self, |tip, batch| {
            // Scripted Byzantine members also build on batches that are invalid.
            let summary = tip.find_summary(batch).ok().or_else(|| {
                let parent = Self { has_legacy_child: batch.header().is_legacy(), ..tip.clone() };
                Some(parent.derive_summary(tip.totals().with_payments(batch.payments())?))
            });
            tip.with_last_batch(batch, summary.expect("check_extension added these totals"))
        })
    }

    pub(crate) fn with_last_batch(&self, batch: &'a Batch, summary: ChainSummary) -> Self {
        Self { header: Some(batch.header()), digest: batch.digest(), summary, ..*self }
    }
}

impl ChainSummary {
    pub fn into_entry(self, head: Arc<Head>) -> CutEntry {
        CutEntry { head, totals: self.totals, peaks: self.peaks }
    }
}

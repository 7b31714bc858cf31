//! Proofs of payments.

use std::io::{self, Read, Write};
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::crypto::Signature;
use crate::encoding::decode_bounded_list;
use crate::legacy::{self, MAX_CHUNK_COUNT, PaymentChunk};
use crate::{
    AccountId, BLOCK_PAYMENTS, Batch, CertificateError, CertificateVerifier, CertifiedHeader,
    DetailsProof, Head, Header, HeaderBody, Membership, PaymentList, Remittance, RemittanceProof,
    Roster, RowLeaf, RowProof,
};

/// Above the encoded size of any exported receipt. The largest have format 1 or 2, in which lengths,
/// rows and paths add less than 64 bytes per payment.
pub const MAX_RECEIPT_BYTES: usize =
    crate::MAX_BATCH_REMITTANCE_BYTES + 64 * legacy::MAX_BATCH_PAYMENTS;
/// Precedes a [`RowProof`]. Before chunks, it would be an impossible count.
const ROW_MARKER: [u8; 4] = [0xFF; 4];

/// Proves payments from one batch to one payee, to anyone who has the genesis file.
///
/// In format 3 it covers the payments in `remittances`, which may be any subtree of the payee's row,
/// or else the whole row. In older formats it covers all of the payee's payments.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Receipt {
    /// The batch's header and certificate.
    pub certified: CertifiedHeader,
    /// The payer's signature of the header, which a fraud proof needs.
    pub signature: Signature,
    /// The payee.
    pub payee: AccountId,
    /// What the endorsers saw of the payments.
    pub payments: PaymentProof,
    /// The ids and texts of the payments, unless the payer withheld them.
    pub remittances: Option<RemittanceProof>,
}

/// One payee's part of a [`PaymentList`], with its path to the header.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PaymentProof {
    /// Of a header in format 3.
    Row(RowProof),
    /// Of a header in format 1 or 2: the chunks that contain payments to the payee, in order.
    Legacy(Vec<PaymentChunk>),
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
    #[error("payments do not match the header")]
    InvalidPayments,
    #[error("remittances do not match the header, or do not add up to their row")]
    InvalidRemittances,
}

impl PaymentProof {
    /// Returns the proof for `payee`, if `payments` pay it. `totals` has each row's total after the batch.
    pub fn new(
        payments: &PaymentList,
        totals: impl IntoIterator<Item = u64>,
        payee: AccountId,
    ) -> Option<Self> {
        payments.iter_payee(payee).next()?;
        if let Some(payments) = payments.as_legacy() {
            return Some(Self::Legacy(payments.select_chunks(payee)));
        }
        payments.build_tree(totals).create_proof(payee).map(Self::Row)
    }

    /// Returns the proof for `payee`, if `batch` pays it and has [its totals](Batch::get_totals).
    pub fn from_batch(batch: &Batch, payee: AccountId) -> Option<Self> {
        if let (HeaderBody::Rows { rows_root, .. }, Some(totals)) =
            (&batch.header().body, batch.get_totals())
            && let Some(proof) = batch.payments().find_cached_proof(payee, totals, rows_root)
        {
            return Some(Self::Row(proof));
        }
        let totals = batch.get_totals().map(|totals| batch.payments().select_totals(totals));
        Self::new(batch.payments(), totals.into_iter().flatten(), payee)
    }

    /// Returns whether `remittances` are those that `header` commits to for all of these payments to `payee`.
    pub fn matches_remittances(
        &self,
        header: &Header,
        payee: AccountId,
        remittances: &RemittanceProof,
    ) -> bool {
        let has_whole_row = match self {
            Self::Row(proof) => {
                proof.leaf.row.payment_count as usize == remittances.payment_count()
            }
            Self::Legacy(_) => true,
        };
        has_whole_row && self.verify_remittances(header, payee, remittances)
    }

    fn verify_remittances(
        &self,
        header: &Header,
        payee: AccountId,
        remittances: &RemittanceProof,
    ) -> bool {
        match (self, remittances, &header.body) {
            (Self::Row(row), RemittanceProof::Row(details), _) => {
                details.verify(&row.leaf.row, row.path.leaf_index, header)
            }
            (
                Self::Legacy(chunks),
                RemittanceProof::Legacy(group),
                HeaderBody::Payments { remittance_root, layout, .. },
            ) => group.verify(*layout, payee, chunks, remittance_root),
            _ => false,
        }
    }
}

impl BorshSerialize for PaymentProof {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::Row(row) => (ROW_MARKER, row).serialize(writer),
            Self::Legacy(chunks) => chunks.serialize(writer),
        }
    }
}

impl BorshDeserialize for PaymentProof {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        match BorshDeserialize::deserialize_reader(reader)? {
            ROW_MARKER => RowProof::deserialize_reader(reader).map(Self::Row),
            prefix => decode_bounded_list::<_, MAX_CHUNK_COUNT>(&mut prefix.chain(reader))
                .map(Self::Legacy),
        }
    }
}

impl Receipt {
    /// Returns the receipt, without remittances, for `payee`'s part of the `batch` that `head`
    /// certifies. It is `None` if [`PaymentProof::from_batch`] is.
    pub fn new(head: Head, batch: &Batch, payee: AccountId) -> Option<Self> {
        Some(Self::from_proofs(head, payee, PaymentProof::from_batch(batch, payee)?, None))
    }

    /// Assembles a receipt, which is not verified.
    pub fn from_proofs(
        head: Head,
        payee: AccountId,
        payments: PaymentProof,
        remittances: Option<RemittanceProof>,
    ) -> Self {
        Self { certified: head.certified, signature: head.signature, payee, payments, remittances }
    }

    /// Returns the certified header with the payer's signature.
    pub fn to_head(&self) -> Head {
        Head { certified: self.certified.clone(), signature: self.signature }
    }

    /// Returns the payer.
    pub fn payer(&self) -> AccountId {
        self.certified.header.payer
    }

    /// Returns whether `roster` lists a key that has signed the certificate as unbonded. Such a key may complete the
    /// certificate of a header that was never saved, so only a timestamp or a path to a head of the ledger proves the receipt.
    pub fn has_unbonded_signer(&self, roster: &Roster) -> bool {
        let certificate = &self.certified.certificate;
        certificate.signers.iter().any(|signer| roster.is_key_unbonded(signer, certificate.epoch))
    }

    /// Returns whether the receipt has an unbonded signer, and can have a timestamp or a path. Before format
    /// version 9 nobody kept those, so the certificate of an epoch that had retired by then has to suffice.
    pub fn needs_ancestor_path(&self, membership: &Membership) -> bool {
        let (roster, epoch) = (membership.roster(), self.certified.certificate.epoch);
        self.has_unbonded_signer(roster) && roster.is_version_9_epoch(&membership.config, epoch)
    }

    pub(crate) fn get_row(&self) -> Option<&RowProof> {
        match &self.payments {
            PaymentProof::Row(row) => Some(row),
            PaymentProof::Legacy(_) => None,
        }
    }

    pub(crate) fn get_details(&self) -> Option<&DetailsProof> {
        match &self.remittances {
            Some(RemittanceProof::Row(details)) => Some(details),
            _ => None,
        }
    }

    pub(crate) fn get_chunks(&self) -> &[PaymentChunk] {
        match &self.payments {
            PaymentProof::Row(_) => &[],
            PaymentProof::Legacy(chunks) => chunks,
        }
    }

    /// Returns the sequence numbers that the receipt covers. In format 1 or 2 they are those of the
    /// whole batch, and include other payees'.
    pub fn get_sequences(&self) -> Range<u64> {
        let header = &self.certified.header;
        let Some(RowProof { leaf, .. }) = self.get_row() else {
            return header.first_sequence..header.next_sequence();
        };
        let row_start = header.first_sequence.saturating_add(leaf.first_offset.into());
        let indexes = (self.get_details())
            .map_or(0..leaf.row.payment_count.into(), DetailsProof::get_indexes);
        row_start.saturating_add(indexes.start)..row_start.saturating_add(indexes.end)
    }

    /// Returns the payer's total to the payee before these payments, unless the format is 1 or 2.
    pub fn get_total_before(&self) -> Option<u64> {
        let RowLeaf { row, total, .. } = self.get_row()?.leaf;
        let details = self.get_details();
        let earlier_sum = details.map_or(0, |it| it.sum_earlier_payments(row.payment_count));
        Some(total.saturating_sub(row.amount).saturating_add(earlier_sum))
    }

    /// Returns whether the receipt proves only the sum of several payments, and so has no transfer.
    pub fn has_only_sum(&self) -> bool {
        self.remittances.is_none() && self.get_row().is_some_and(|it| it.leaf.row.payment_count > 1)
    }

    /// Returns whether the payee's row has payments that the receipt does not cover.
    pub fn is_partial(&self) -> bool {
        let parts = self.get_row().zip(self.get_details());
        parts.is_some_and(|(proof, it)| it.payments.len() < proof.leaf.row.payment_count as usize)
    }

    /// Iterates over the payments whose amounts the receipt proves, in sequence order.
    pub fn iter_transfers(&self) -> impl Iterator<Item = Transfer<'_>> {
        let first_sequence = self.get_sequences().start;
        let details = self.get_details().map_or(&[][..], |details| &details.payments);
        let only_payment = self.get_row().filter(|_| details.is_empty() && !self.has_only_sum());
        let row_payments = (details.iter().map(|detail| (detail.amount, Some(&detail.remittance))))
            .chain(only_payment.map(|proof| (proof.leaf.row.amount, None)));
        let group = match &self.remittances {
            Some(RemittanceProof::Legacy(proof)) => proof.group.remittances.as_slice(),
            _ => &[],
        };
        let legacy_payments = (self.get_chunks().iter().flat_map(|chunk| chunk.payments.iter()))
            .filter(|payment| payment.payee == self.payee)
            .enumerate()
            .map(|(index, payment)| (payment.offset.into(), (payment.amount, group.get(index))));
        let payments = row_payments.enumerate().chain(legacy_payments);
        payments.map(move |(offset, (amount, remittance))| Transfer {
            sequence: first_sequence.saturating_add(offset as u64),
            amount,
            remittance,
        })
    }

    /// Returns the sum of the payments that the receipt covers.
    pub fn compute_amount(&self) -> u128 {
        match self.get_row().filter(|_| self.remittances.is_none()) {
            Some(proof) => proof.leaf.row.amount.into(),
            None => self.iter_transfers().map(|transfer| u128::from(transfer.amount)).sum(),
        }
    }

    fn with_details(&self, details: DetailsProof) -> Self {
        let remittances = Some(RemittanceProof::Row(details));
        Self::from_proofs(self.to_head(), self.payee, self.payments.clone(), remittances)
    }

    /// Splits a verified receipt into receipts of at most [`BLOCK_PAYMENTS`], unless its format is 1 or 2.
    pub fn split_into_blocks(mut self) -> Vec<Self> {
        let is_large = |proof: &mut RemittanceProof| matches!(proof, RemittanceProof::Row(details) if details.payments.len() > BLOCK_PAYMENTS);
        let Some(RemittanceProof::Row(details)) = self.remittances.take_if(is_large) else {
            return vec![self];
        };
        details.split_into_blocks().into_iter().map(|block| self.with_details(block)).collect()
    }

    /// Returns receipts for the payments of a verified receipt from `first_sequence` on, in order. One without
    /// the details of format 3 cannot be split, and is returned whole.
    pub fn skip_payments(self, first_sequence: u64) -> Vec<Self> {
        if self.get_details().is_none() || self.get_sequences().start >= first_sequence {
            return vec![self];
        }
        let skip_in_block = |block: Self| {
            let skipped_count = first_sequence.saturating_sub(block.get_sequences().start);
            match block.get_details().filter(|_| skipped_count > 0) {
                Some(details) => Vec::from_iter(
                    details.split_suffix(skipped_count).map(|part| block.with_details(part)),
                ),
                None => vec![block],
            }
        };
        self.split_into_blocks().into_iter().flat_map(skip_in_block).collect()
    }

    /// Returns a receipt for each payment of a verified receipt whose sequence number satisfies
    /// `is_selected`. It reveals no other payment's id or text, unless its format is 1 or 2: such a
    /// receipt cannot be split, and is returned whole.
    pub fn select_payments(&self, is_selected: impl Fn(u64) -> bool) -> Vec<Self> {
        let Some(details) = self.get_details() else {
            let has_match = self.iter_transfers().any(|transfer| is_selected(transfer.sequence));
            return Vec::from_iter(has_match.then(|| self.clone()));
        };
        let row_start = self.get_sequences().start - u64::from(details.first_index);
        let payments = details.split(1, |index| is_selected(row_start + u64::from(index)));
        payments.into_iter().map(|payment| self.with_details(payment)).collect()
    }

    /// Returns whether `remittances` are the ones that the header commits to for all payments to the payee.
    pub fn matches_remittances(&self, remittances: &RemittanceProof) -> bool {
        self.payments.matches_remittances(&self.certified.header, self.payee, remittances)
    }

    fn verify_remittances(&self, remittances: &RemittanceProof) -> bool {
        self.payments.verify_remittances(&self.certified.header, self.payee, remittances)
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
        // Adjacent chunks can neither repeat a payment nor omit one from the middle. The
        // remittances fix the first chunk and the count, so no subset pairs them with other payments.
        let is_adjacent = |left: &PaymentChunk, right: &PaymentChunk| {
            left.proof.leaf_index.checked_add(1) == Some(right.proof.leaf_index)
        };
        let (is_included, has_payee) = match (&self.payments, &self.certified.header.body) {
            (PaymentProof::Row(RowProof { leaf, path }), HeaderBody::Rows { rows_root, .. }) => {
                (path.verify(leaf.compute_digest(), rows_root), leaf.row.payee == self.payee)
            }
            (PaymentProof::Legacy(chunks), HeaderBody::Payments { payments_root, .. }) => (
                chunks.is_sorted_by(is_adjacent)
                    && chunks.iter().all(|it| it.verify(payments_root)),
                self.iter_transfers().next().is_some(),
            ),
            _ => return Err(ReceiptError::Empty),
        };
        is_included.then_some(()).ok_or(ReceiptError::InvalidPayments)?;
        has_payee.then_some(()).ok_or(ReceiptError::Empty)?;
        if self.remittances.as_ref().is_some_and(|proof| !self.verify_remittances(proof)) {
            return Err(ReceiptError::InvalidRemittances);
        }
        Ok(())
    }
}

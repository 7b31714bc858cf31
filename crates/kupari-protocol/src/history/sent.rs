//! The member's saved batches, from which it rebuilds every payee's receipt.

use std::io::{self, Read, Write};
use std::mem::take;
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::crypto::Signature;
use kupari_types::encoding::{DeltaCodec, decode_varint, encode_varint, get_encoded_size};
use kupari_types::legacy::SortedPayments;
use kupari_types::{
    AccountId, BLOCK_PAYMENTS, CertifiedHeader, Detail, DetailsProof, Head, Header, HeaderBody,
    PaymentList, PaymentProof, Receipt, RemittanceProof, RemittanceSet, RowProof, Salt,
};

use super::AcceptedPayment;

/// A batch with more payments than this is stored as several entries.
const MAX_WHOLE_PAYMENTS: usize = 4 * BLOCK_PAYMENTS;

/// A saved batch of the member, or consecutive payments of a large one.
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
    /// What else a receipt needs.
    pub rows: SentRows,
}

/// The part of a batch's receipts that does not follow from the payments of one entry.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SentRows {
    /// The entry has the whole batch, and this is the total of each row's payee after it. Empty in
    /// formats 1 and 2.
    Totals(Vec<u64>),
    /// The entry has one block of each of these consecutive rows. The proofs omit their payments.
    Paths(Vec<(RowProof, DetailsProof)>),
}

impl Default for SentRows {
    fn default() -> Self {
        Self::Totals(Vec::new())
    }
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
        mut payments: Vec<Arc<AcceptedPayment>>,
        get_total: impl Fn(AccountId) -> u64,
    ) -> Self {
        payments.iter_mut().for_each(fit_into_codec);
        let rows = payments.chunk_by(|left, right| left.request.payee == right.request.payee);
        let rows = rows.take(get_row_count(head.header()));
        let rows = SentRows::Totals(rows.map(|row| get_total(row[0].request.payee)).collect());
        Self { certified: head.certified, signature: head.signature, salt_seed, payments, rows }
    }

    /// Splits a large batch of format 3 into entries of at most [`BLOCK_PAYMENTS`], from each of which
    /// its receipts can be rebuilt without the others.
    pub(crate) fn split_into_blocks(self) -> Vec<Self> {
        let totals = match &self.rows {
            SentRows::Totals(totals)
                if self.payments.len() > MAX_WHOLE_PAYMENTS && !totals.is_empty() =>
            {
                totals
            }
            _ => return vec![self],
        };
        let (list, remittances) =
            split_payments(None, &self.salt_seed, self.payments.iter().map(Arc::as_ref));
        let tree = list.build_tree(totals.iter().copied());
        let (mut entries, mut payments) = (Vec::new(), self.payments.iter().cloned());
        let (mut paths, mut payment_count) = (Vec::new(), 0);
        let mut finish_entry = |paths, payment_count| {
            entries.push(Self {
                certified: self.certified.clone(),
                payments: payments.by_ref().take(payment_count).collect(),
                rows: SentRows::Paths(paths),
                ..self
            });
        };
        for (payee, proof) in remittances.into_proofs() {
            let (Some(row), RemittanceProof::Row(details)) = (tree.create_proof(payee), proof)
            else {
                unreachable!("a batch of format 3 has a row for each payee");
            };
            for mut block in details.split_into_blocks() {
                let block_length = take(&mut block.payments).len();
                if payment_count + block_length > BLOCK_PAYMENTS {
                    finish_entry(take(&mut paths), take(&mut payment_count));
                }
                paths.push((row.clone(), block));
                payment_count += block_length;
            }
        }
        finish_entry(paths, payment_count);
        entries
    }

    /// Returns whether [`Self::create_receipts`] accepts this batch of format 3, which a thief of the node key may have created.
    pub(crate) fn is_well_formed(&self) -> bool {
        let (header, payments) = (&self.certified.header, &self.payments);
        let mut amounts = payments.iter().map(|payment| payment.request.amount);
        let has_rows = || match &self.rows {
            SentRows::Totals(totals) => {
                payments.len() == header.sequence_count as usize
                    && totals.len() == self.iter_rows().count()
            }
            SentRows::Paths(_) => true,
        };
        header.first_sequence < u64::MAX / 2
            && (1..=MAX_WHOLE_PAYMENTS).contains(&payments.len())
            && payments.is_sorted_by_key(|payment| payment.request.payee)
            && amounts.try_fold(0, u64::checked_add).is_some()
            && has_rows()
    }

    /// Returns the sequence numbers of the payments.
    pub fn get_sequences(&self) -> Range<u64> {
        let header = &self.certified.header;
        if let SentRows::Paths(paths) = &self.rows
            && let Some((row, block)) = paths.first()
        {
            let offset = u64::from(row.leaf.first_offset) + u64::from(block.first_index);
            let start = header.first_sequence.saturating_add(offset);
            return start..start.saturating_add(self.payments.len() as u64);
        }
        header.first_sequence..header.next_sequence()
    }

    /// Returns the receipt that contains the payment with the number `sequence`.
    pub(super) fn create_payment_receipt(&self, sequence: u64) -> Option<Receipt> {
        let offset = sequence.checked_sub(self.get_sequences().start)?;
        self.create_receipt(self.payments.get(offset as usize)?.request.payee, sequence)
    }

    /// Iterates over the payees of the entry, each with the sequence numbers from its first payment to its last.
    pub(crate) fn iter_rows(&self) -> impl Iterator<Item = (AccountId, Range<u64>)> {
        let rows = self.payments.chunk_by(|left, right| left.request.payee == right.request.payee);
        rows.scan(self.get_sequences().start, |start, row| {
            let end = *start + row.len() as u64;
            Some((row[0].request.payee, std::mem::replace(start, end)..end))
        })
    }

    /// Returns the receipts of `payees`, and hashes the batch only once for them.
    pub(crate) fn create_receipts(&self, payees: &[AccountId]) -> Vec<Receipt> {
        let totals = match &self.rows {
            SentRows::Totals(totals) if !totals.is_empty() => totals,
            _ => return payees.iter().filter_map(|&payee| self.create_receipt(payee, 0)).collect(),
        };
        let (list, remittances) =
            split_payments(None, &self.salt_seed, self.payments.iter().map(Arc::as_ref));
        let tree = list.build_tree(totals.iter().copied());
        let head = Head { certified: self.certified.clone(), signature: self.signature };
        let create_receipt = |(payee, proof)| {
            let row = PaymentProof::Row(tree.create_proof(payee)?);
            Some(Receipt::from_proofs(head.clone(), payee, row, Some(proof)))
        };
        remittances
            .into_proofs()
            .filter(|(payee, _)| payees.contains(payee))
            .filter_map(create_receipt)
            .collect()
    }

    /// Returns the receipt for `payee`, if the batch pays it at `from_sequence` or later.
    pub(crate) fn create_receipt(&self, payee: AccountId, from_sequence: u64) -> Option<Receipt> {
        let skipped_count = from_sequence.saturating_sub(self.get_sequences().start) as usize;
        self.payments.iter().skip(skipped_count).find(|payment| payment.request.payee == payee)?;
        let payments = self.payments.iter().map(Arc::as_ref);
        let (row, remittances) = match &self.rows {
            SentRows::Totals(totals) => {
                let (list, remittances) =
                    split_payments(Some(&self.certified.header), &self.salt_seed, payments);
                let (_, proof) = remittances.into_proofs().find(|(id, _)| *id == payee)?;
                (PaymentProof::new(&list, totals.iter().copied(), payee)?, proof)
            }
            SentRows::Paths(paths) => {
                let (row, block) = paths.iter().find(|(row, _)| row.leaf.row.payee == payee)?;
                let requests = payments.map(|it| &it.request).filter(|it| it.payee == payee);
                let details = requests
                    .map(|it| Detail { amount: it.amount, remittance: it.remittance.clone() });
                let block = DetailsProof { payments: details.collect(), ..block.clone() };
                (PaymentProof::Row(row.clone()), RemittanceProof::Row(block))
            }
        };
        let head = Head { certified: self.certified.clone(), signature: self.signature };
        Some(Receipt::from_proofs(head, payee, row, Some(remittances)))
    }
}

/// Before format version 9, a payment kept all its actions. If they exceed what the history can encode,
/// this drops the oldest. Every payment that an earlier release could store stays unchanged.
fn fit_into_codec(payment: &mut Arc<AcceptedPayment>) {
    let Some(controls) = payment.request.options.controls() else { return };
    let mut excess_bytes = get_encoded_size(payment).saturating_sub(DeltaCodec::MAX_VALUE_BYTES);
    if excess_bytes == 0 {
        return;
    }
    let replaced = controls.clone().remove_replaced_actions(usize::MAX);
    let dropped = replaced.iter().take_while(|action| {
        let is_needed = excess_bytes > 0;
        excess_bytes = excess_bytes.saturating_sub(get_encoded_size(action));
        is_needed
    });
    let count = dropped.count();
    Arc::make_mut(payment).request.options.controls_mut().remove_replaced_actions(count);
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
        match &self.rows {
            SentRows::Totals(totals) => totals.iter().try_for_each(|it| encode_varint(it, writer)),
            // Adjacent rows share most of their paths.
            SentRows::Paths(paths) => DeltaCodec::default().write_list(paths, writer),
        }
    }
}

impl BorshDeserialize for SentBatch {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (certified, signature, salt_seed): (CertifiedHeader, _, _) =
            BorshDeserialize::deserialize_reader(reader)?;
        let payments = DeltaCodec::default().read_list(reader)?;
        let (header, row_count) = (&certified.header, get_row_count(&certified.header));
        let rows = if row_count > 0 && payments.len() < header.sequence_count as usize {
            SentRows::Paths(DeltaCodec::default().read_list(reader)?)
        } else {
            SentRows::Totals(
                (0..row_count).map(|_| decode_varint(reader)).collect::<io::Result<_>>()?,
            )
        };
        Ok(Self { certified, signature, salt_seed, payments, rows })
    }
}

#[cfg(test)]
mod tests {
    use kupari_types::encoding::{decode, encode};
    use kupari_types::testing::TestNetwork;
    use kupari_types::{CertificateVerifier, Cut, MAX_BATCH_PAYMENTS, Remittance};

    use super::*;
    use crate::api::PaymentRequest;
    use crate::history::query::{find_receipt, read_receipts};
    use crate::history::{HistoryBody, HistoryEntry, HistoryStore, MemoryHistory};

    const PAYER: AccountId = AccountId(0);

    #[test]
    fn largest_batch_is_stored_as_blocks_that_rebuild_every_receipt() -> io::Result<()> {
        let network = TestNetwork::new(6, 0);
        let mut cut = Cut::new(&network.membership);
        network.pay(&mut cut, PAYER, &[(AccountId(3), 7)]);
        let counts = [(1, 3), (2, 1_000), (3, MAX_BATCH_PAYMENTS - 3_004), (4, 2_000), (5, 1)];
        let payees = counts.into_iter().flat_map(|(payee, count)| vec![AccountId(payee); count]);
        let create_payment = |(payee, amount): (_, u64)| {
            (payee, amount, Remittance::new(amount.to_string(), String::new()))
        };
        let payments = Vec::from_iter(payees.zip(1..).map(create_payment));
        let rows = network.pay_with_receipts(&mut cut, PAYER, &payments);
        let accepted = payments.into_iter().map(|(payee, amount, remittance)| {
            let request = PaymentRequest { remittance, payee, amount, options: Default::default() };
            Arc::new(AcceptedPayment { request, accepted_at_ms: 0 })
        });
        let get_total = |payee| cut.get_totals(PAYER).get(payee);
        let batch = SentBatch::new(rows[0].to_head(), [0; 16], accepted.collect(), get_total);
        let history = &mut MemoryHistory::default();
        for block in batch.split_into_blocks() {
            assert!(block.payments.len() <= BLOCK_PAYMENTS);
            assert_eq!(decode::<SentBatch>(&encode(&block))?, block);
            history
                .append(Arc::new(HistoryEntry { time_ms: 0, body: HistoryBody::Sent(block) }))?;
        }
        let verifier = &mut CertificateVerifier::new(network.membership.clone(), 1);
        for row in rows {
            let (pair, last_sequence) = ([PAYER, row.payee], row.get_sequences().end - 1);
            let (mut receipts, mut next_sequence) = (Vec::new(), Some(0));
            while let Some(from_sequence) = next_sequence {
                let page;
                (page, next_sequence) = read_receipts(history, pair, from_sequence)?;
                receipts.extend(page);
            }
            assert!(receipts == row.split_into_blocks(), "payee {}", pair[1]);
            let receipt = find_receipt(history, PAYER, last_sequence)?.unwrap();
            assert_eq!((receipt.verify(verifier), Some(&receipt)), (Ok(()), receipts.last()));
        }
        Ok(())
    }
}

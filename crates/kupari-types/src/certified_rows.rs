//! The public half of every receipt of one batch.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::decode_bounded_list;
use crate::{
    AccountId, Batch, CertificateVerifier, Head, MAX_BATCH_PAYMENTS, PaymentList, PaymentProof,
    Receipt, Row, Totals,
};

/// A certified batch, from which each payee gets the receipt that matches its remittances.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CertifiedRows {
    /// The batch's header and certificate.
    pub head: Arc<Head>,
    payments: PaymentList,
    /// Each row's total after the batch.
    #[borsh(deserialize_with = "decode_bounded_list::<_, MAX_BATCH_PAYMENTS>")]
    totals: Vec<u64>,
}

impl CertifiedRows {
    /// Returns the rows of the `batch` that `head` certifies, if it has payments and [its totals](Batch::get_totals).
    pub fn new(head: Arc<Head>, batch: &Batch) -> Option<Self> {
        let totals = batch.get_totals().filter(|_| batch.header().has_payments())?;
        let payments = batch.payments().clone();
        Some(Self { head, totals: payments.select_totals(totals).collect(), payments })
    }

    /// Returns the rows of those of the consecutive `batches`, newest first, that have payments. The payer has
    /// `totals` after the newest.
    pub fn from_descending_chain<'a>(
        batches: impl Iterator<Item = (&'a Arc<Head>, &'a Batch)>,
        totals: &Totals,
    ) -> Vec<Self> {
        let mut later_amounts = BTreeMap::<AccountId, u64>::new();
        let create_rows = |(head, batch): (&Arc<Head>, &Batch)| {
            let payments = batch.payments().clone();
            let get_total = |(row, total): (Row, u64)| {
                let later_amount = later_amounts.entry(row.payee).or_default();
                total - std::mem::replace(later_amount, *later_amount + row.amount)
            };
            let totals =
                payments.iter().zip(payments.select_totals(totals)).map(get_total).collect();
            Self { head: head.clone(), payments, totals }
        };
        batches.filter(|(_, batch)| batch.header().has_payments()).map(create_rows).collect()
    }

    /// Returns the receipt of `payee` without remittances, if the batch pays it.
    pub fn create_receipt(&self, payee: AccountId) -> Option<Receipt> {
        let payments = PaymentProof::new(&self.payments, self.totals.iter().copied(), payee)?;
        Some(Receipt::from_proofs(Head::clone(&self.head), payee, payments, None))
    }

    /// Returns whether the head is certified and commits to the rows. One row's path covers all others.
    pub fn verify(&self, verifier: &mut CertificateVerifier) -> bool {
        let receipt = self.payments.iter().next().and_then(|row| self.create_receipt(row.payee));
        receipt.is_some_and(|receipt| receipt.verify(verifier).is_ok())
    }
}

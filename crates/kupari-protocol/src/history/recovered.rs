//! What the member knows of a recovered payment beyond its receipt.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{HistoryBody, HistoryEntry, SentBatch};

/// The metadata key of the invoices that a payment's texts lack. Duplicate checks need its value, so it has a copy.
pub const INVOICE_LIST_KEY: &str = "listed_invoices";

/// The fields of one payment of a [`HistoryBody::RecoveredWithFields`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecoveredFields {
    /// Selects the payment.
    pub sequence: u64,
    /// That of the queued retry that the payment has replaced, which a client may have seen.
    pub accepted_at_ms: Option<u64>,
    /// The value of [`INVOICE_LIST_KEY`].
    pub invoice_list: Option<String>,
}

impl HistoryEntry {
    /// Returns the fields of the entry's recovered payment at `sequence`, if it has any.
    fn find_recovered_fields(&self, sequence: u64) -> Option<&RecoveredFields> {
        let HistoryBody::RecoveredWithFields(_, fields) = &self.body else { return None };
        Some(&fields[fields.binary_search_by_key(&sequence, |it| it.sequence).ok()?])
    }

    /// Returns the Unix time at which the member accepted the entry's recovered payment at `sequence`, or else recovered it.
    pub fn get_recovered_acceptance_ms(&self, sequence: u64) -> u64 {
        self.find_recovered_fields(sequence)
            .and_then(|it| it.accepted_at_ms)
            .unwrap_or(self.time_ms)
    }

    /// Returns the part of that payment's metadata that was recovered.
    pub fn get_recovered_metadata(&self, sequence: u64) -> BTreeMap<String, String> {
        let list = self.find_recovered_fields(sequence).and_then(|it| it.invoice_list.clone());
        BTreeMap::from_iter(list.map(|list| (INVOICE_LIST_KEY.to_owned(), list)))
    }

    pub(crate) fn is_recovered(&self) -> bool {
        matches!(self.body, HistoryBody::Recovered(_) | HistoryBody::RecoveredWithFields(..))
    }

    /// Iterates over the own payments of the entry that have an invoice list, as their sequence numbers with that list.
    pub(crate) fn iter_invoice_lists(&self) -> Box<dyn Iterator<Item = (u64, &String)> + '_> {
        match &self.body {
            HistoryBody::Sent(batch) => Box::new(batch.iter_invoice_lists()),
            HistoryBody::RecoveredWithFields(_, fields) => Box::new(
                fields.iter().filter_map(|it| Some((it.sequence, it.invoice_list.as_ref()?))),
            ),
            _ => Box::new(std::iter::empty()),
        }
    }
}

impl SentBatch {
    /// Iterates over the payments that have an invoice list, as their sequence numbers with that list.
    pub(crate) fn iter_invoice_lists(&self) -> impl Iterator<Item = (u64, &String)> {
        self.get_sequences().zip(&self.payments).filter_map(|(sequence, payment)| {
            Some((sequence, payment.request.options.metadata.get(INVOICE_LIST_KEY)?))
        })
    }
}

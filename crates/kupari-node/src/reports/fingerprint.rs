//! Recognition of the earlier payments that a new one repeats.

use std::collections::HashSet;
use std::ops::RangeInclusive;

use kupari_types::text::{normalize_text, simplify_text};
use kupari_types::{MemberId, Remittance};

use super::Row;
use super::index::Key;

/// The index of the invoice in [`kupari_types::REMITTANCE_TEXTS`].
const INVOICE_INDEX: usize = 2;

/// A property that two outgoing payments share if one repeats the other.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Fingerprint {
    /// The normalized id.
    Id(String),
    /// The payee and the simplified invoice number.
    Invoice(MemberId, String),
    /// The payee, the amount and a simplified text that may be an invoice number: the id, the
    /// invoice or, without one, the reference.
    Label(MemberId, u64, String),
}

impl Fingerprint {
    /// Returns the fingerprints of a payment, the most conclusive first.
    pub fn list_all(payee: MemberId, amount: u64, remittance: &Remittance) -> Vec<Self> {
        let mut fingerprints = vec![Self::Id(normalize_text(&remittance.id).into_owned())];
        let invoice = Some(remittance.list_texts()[INVOICE_INDEX]).filter(|text| !text.is_empty());
        fingerprints.extend(invoice.map(|text| Self::Invoice(payee, simplify_text(text))));
        let labels =
            invoice.or(get_sole_reference(remittance)).into_iter().chain([&*remittance.id]);
        fingerprints.extend(labels.map(|text| Self::Label(payee, amount, simplify_text(text))));
        fingerprints
    }

    /// Returns index keys of which every payment with this fingerprint has at least one.
    fn list_keys(&self) -> [Option<Key>; 3] {
        match self {
            Self::Id(id) => [Some(Key::from_id(id)), None, None],
            Self::Invoice(_, text) => [Key::from_text(INVOICE_INDEX, text), None, None],
            Self::Label(payee, amount, text) => [
                Some(Key::from_id(text)),
                Key::from_text(INVOICE_INDEX, text),
                Some(Key::from_sole_reference(*payee, *amount, text)),
            ],
        }
    }
}

/// Returns the reference of a payment that has one, and no invoice.
pub(super) fn get_sole_reference(remittance: &Remittance) -> Option<&str> {
    let has_invoice = !remittance.list_texts()[INVOICE_INDEX].is_empty();
    Some(&*remittance.reference).filter(|reference| !has_invoice && !reference.is_empty())
}

impl Row<'_> {
    /// Returns the fingerprints of an outgoing payment.
    pub fn list_fingerprints(&self) -> Vec<Fingerprint> {
        let Some(remittance) = &self.remittance else { return Vec::new() };
        Fingerprint::list_all(self.counterparty, self.amount, remittance)
    }
}

/// Selects the payments that have any of several fingerprints, in one pass over the index.
#[derive(Debug)]
pub struct FingerprintSet {
    fingerprints: HashSet<Fingerprint>,
    /// In increasing order.
    pub(super) key_ranges: Vec<RangeInclusive<Key>>,
}

impl FingerprintSet {
    /// Returns whether `fingerprint` is in the set.
    pub fn contains(&self, fingerprint: &Fingerprint) -> bool {
        self.fingerprints.contains(fingerprint)
    }

    pub(super) fn matches(&self, row: &Row<'_>) -> bool {
        row.list_fingerprints().iter().any(|fingerprint| self.contains(fingerprint))
    }
}

impl FromIterator<Fingerprint> for FingerprintSet {
    fn from_iter<I: IntoIterator<Item = Fingerprint>>(fingerprints: I) -> Self {
        let fingerprints = HashSet::from_iter(fingerprints);
        let mut keys: Vec<Key> =
            fingerprints.iter().flat_map(Fingerprint::list_keys).flatten().collect();
        keys.sort_unstable();
        keys.dedup();
        Self { fingerprints, key_ranges: keys.into_iter().map(|key| key..=key).collect() }
    }
}

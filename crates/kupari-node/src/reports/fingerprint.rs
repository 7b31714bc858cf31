//! Recognition of the earlier payments that a new one repeats.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::RangeInclusive;

use kupari_types::text::{PunctuationMask, normalize_text, separate_numbers, simplify_text};
use kupari_types::{MemberId, Remittance};

use super::Row;
use super::index::Key;
use super::invoice_list::list_invoices;

/// The index of the invoice in [`kupari_types::REMITTANCE_TEXTS`].
pub(super) const INVOICE_INDEX: usize = 2;
const SHIPMENT_INDEX: usize = 3;

/// A property that two outgoing payments share if one repeats the other.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Fingerprint {
    /// The normalized id.
    Id(String),
    /// The payee and a simplified invoice number. The masks need only be compatible.
    Invoice(MemberId, String, PunctuationMask),
    /// The payee, the amount and a simplified text that may be an invoice number: the id, the
    /// invoice or, without one, the reference. With an equal amount, moved punctuation is more
    /// likely a typing error than another invoice, so there is no mask.
    Label(MemberId, u64, String),
    /// An `Invoice` or a `Label`, with the simplified shipment and leg.
    Leg(Box<Self>, [String; 2]),
}

impl Fingerprint {
    /// Returns the fingerprints of a payment, the most conclusive first.
    pub fn list_all(payee: MemberId, amount: u64, remittance: &Remittance) -> Vec<Self> {
        let mut fingerprints = vec![Self::Id(normalize_text(&remittance.id).into_owned())];
        let invoice = Some(remittance.list_texts()[INVOICE_INDEX]).filter(|text| !text.is_empty());
        let forms = invoice.into_iter().flat_map(iter_forms);
        fingerprints.extend(forms.map(|(text, mask)| Self::Invoice(payee, text, mask)));
        let labels =
            invoice.or(get_sole_reference(remittance)).into_iter().chain([&*remittance.id]);
        let forms = labels.flat_map(iter_forms);
        fingerprints.extend(forms.map(|(text, _)| Self::Label(payee, amount, text)));
        fingerprints
    }

    /// Returns the fingerprints that also need an equal shipment and leg, the most conclusive first.
    pub fn list_for_leg(payee: MemberId, amount: u64, remittance: &Remittance) -> Vec<Self> {
        let [.., shipment, leg] = remittance.list_texts();
        let texts = [shipment, leg].map(simplify_text);
        (Self::list_all(payee, amount, remittance).into_iter())
            .filter(|fingerprint| !matches!(fingerprint, Self::Id(_)))
            .map(|fingerprint| Self::Leg(fingerprint.into(), texts.clone()))
            .collect()
    }

    /// Returns the fingerprints by which a later payment matches an accepted one.
    pub fn list_recorded(
        payee: MemberId,
        amount: u64,
        remittance: &Remittance,
        metadata: &BTreeMap<String, String>,
    ) -> Vec<Self> {
        let functions = [Self::list_all, Self::list_for_leg];
        // Only an explicit invoice matches these, because unrelated memos share numbers such as a year.
        let listed_invoices = list_invoices(remittance, metadata);
        let listed_forms = listed_invoices.iter().flat_map(|invoice| iter_forms(invoice));
        (functions.iter().flat_map(|list| list(payee, amount, remittance)))
            .chain(listed_forms.map(|(text, mask)| Self::Invoice(payee, text, mask)))
            .collect()
    }

    /// Sets the mask, if this variant has one, and returns the previous mask.
    fn replace_mask(&mut self, mask: PunctuationMask) -> PunctuationMask {
        match self {
            Self::Invoice(_, _, current) => std::mem::replace(current, mask),
            Self::Leg(inner, _) => inner.replace_mask(mask),
            _ => PunctuationMask::default(),
        }
    }

    /// Returns index keys of which every payment with this fingerprint has at least one.
    fn list_keys(&self) -> [Option<Key>; 3] {
        match self {
            Self::Id(id) => [Some(Key::from_id(id)), None, None],
            Self::Invoice(_, text, _) => [Key::from_text(INVOICE_INDEX, text), None, None],
            Self::Label(payee, amount, text) => [
                Some(Key::from_id(text)),
                Key::from_text(INVOICE_INDEX, text),
                Some(Key::from_sole_reference(*payee, *amount, text)),
            ],
            Self::Leg(inner, [shipment, _]) => match Key::from_text(SHIPMENT_INDEX, shipment) {
                None => inner.list_keys(),
                key => [key, None, None],
            },
        }
    }
}

/// Iterates over the forms of `text` that [`kupari_types::text::is_same_identifier`] compares.
fn iter_forms(text: &str) -> impl Iterator<Item = (String, PunctuationMask)> {
    let joined = simplify_text(text);
    let separated = Some(separate_numbers(text)).filter(|separated| *separated != joined);
    let separated = separated.map(|separated| (separated, PunctuationMask::default()));
    separated.into_iter().chain([(joined, PunctuationMask::from_text(text))])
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
        Fingerprint::list_recorded(self.counterparty, self.amount, remittance, self.get_metadata())
    }
}

/// Selects the payments that have any of several fingerprints, in one pass over the index.
#[derive(Debug)]
pub struct FingerprintSet {
    /// The masks of the fingerprints that are otherwise equal. Each key has the default mask.
    masks: HashMap<Fingerprint, HashSet<PunctuationMask>>,
    /// In increasing order.
    pub(super) key_ranges: Vec<RangeInclusive<Key>>,
}

impl FingerprintSet {
    /// Iterates over the fingerprints of the set that a payment with `fingerprint` matches.
    pub fn iter_matches(&self, mut fingerprint: Fingerprint) -> impl Iterator<Item = Fingerprint> {
        let mask = fingerprint.replace_mask(PunctuationMask::default());
        let masks = self.masks.get(&fingerprint).into_iter().flatten();
        masks.filter(move |other| other.is_compatible(mask)).map(move |&other| {
            fingerprint.replace_mask(other);
            fingerprint.clone()
        })
    }

    /// Iterates over the set.
    pub fn iter(&self) -> impl Iterator<Item = Fingerprint> {
        self.masks.iter().flat_map(|(fingerprint, masks)| {
            masks.iter().map(|&mask| {
                let mut fingerprint = fingerprint.clone();
                fingerprint.replace_mask(mask);
                fingerprint
            })
        })
    }

    pub(super) fn matches(&self, row: &Row<'_>) -> bool {
        let mut fingerprints = row.list_fingerprints().into_iter();
        fingerprints.any(|fingerprint| self.iter_matches(fingerprint).next().is_some())
    }
}

impl FromIterator<Fingerprint> for FingerprintSet {
    fn from_iter<I: IntoIterator<Item = Fingerprint>>(fingerprints: I) -> Self {
        let (mut masks, mut keys) = (HashMap::<_, HashSet<_>>::new(), Vec::new());
        for mut fingerprint in fingerprints {
            keys.extend(fingerprint.list_keys().into_iter().flatten());
            let mask = fingerprint.replace_mask(PunctuationMask::default());
            masks.entry(fingerprint).or_default().insert(mask);
        }
        keys.sort_unstable();
        keys.dedup();
        Self { masks, key_ranges: keys.into_iter().map(|key| key..=key).collect() }
    }
}

//! Recognition of the earlier payments that a new one repeats.

use std::collections::{HashMap, HashSet};
use std::ops::RangeInclusive;

use kupari_types::text::{PunctuationMask, normalize_text, separate_numbers, simplify_text};
use kupari_types::{MemberId, REMITTANCE_TEXTS, Remittance};

use super::Row;
use super::index::Key;

/// The index of the invoice in [`REMITTANCE_TEXTS`].
pub(super) const INVOICE_INDEX: usize = 2;
const SHIPMENT_INDEX: usize = 3;
/// The length of an invoice number such as `RE 2027 / 001` in a memo.
const MAX_INVOICE_WORD_COUNT: usize = 4;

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

/// Returns what may be the invoice numbers of a payment that lists several in its memo, such as
/// `A-1 A-2` or `INV 1 INV 2`. A pain.001 run starts a long list in the reference.
pub(super) fn list_memo_invoices(remittance: &Remittance) -> Vec<String> {
    let [reference, memo, invoice, ..] = remittance.list_texts();
    if memo.is_empty() || !invoice.is_empty() {
        return Vec::new();
    }
    let is_reference_full =
        reference.chars().count() + REMITTANCE_TEXTS[INVOICE_INDEX].1 >= REMITTANCE_TEXTS[0].1;
    let texts = [if is_reference_full { reference } else { "" }, memo];
    let words = Vec::from_iter(texts.into_iter().flat_map(str::split_whitespace));
    let has_digit = |word: &str| word.contains(|character: char| character.is_ascii_digit());
    if words.iter().filter(|word| has_digit(word)).count() < 2 {
        return Vec::new();
    }
    let is_year = |word: &str| word.parse().is_ok_and(|year: u16| (2000..2100).contains(&year));
    let mut invoices = Vec::new();
    for (index, &word) in words.iter().enumerate() {
        let is_whole_number = index == 0
            || has_digit(words[index - 1])
            || words.get(index + 1).is_some_and(|next| has_digit(next));
        if has_digit(word) && is_whole_number {
            invoices.push(word.to_owned());
        }
        for parts in
            (2..=MAX_INVOICE_WORD_COUNT).filter_map(|count| words.get(index..index + count))
        {
            // `2027 001` may be one invoice, but `12 14` is not invoice 1214.
            if parts.iter().any(|part| has_digit(part))
                && parts.iter().any(|part| !has_digit(part) || is_year(part))
                && [word, parts[parts.len() - 1]]
                    .iter()
                    .all(|end| end.contains(char::is_alphanumeric))
            {
                invoices.push(parts.join(" "));
            }
        }
    }
    invoices.sort_unstable();
    invoices.dedup();
    invoices
}

impl Row<'_> {
    /// Returns the fingerprints of an outgoing payment.
    pub fn list_fingerprints(&self) -> Vec<Fingerprint> {
        let Some(remittance) = &self.remittance else { return Vec::new() };
        let functions = [Fingerprint::list_all, Fingerprint::list_for_leg];
        // Only an explicit invoice matches these, because unrelated memos share numbers such as a year.
        let memo_invoices = list_memo_invoices(remittance);
        let memo_forms = memo_invoices.iter().flat_map(|invoice| iter_forms(invoice));
        (functions.iter().flat_map(|list| list(self.counterparty, self.amount, remittance)))
            .chain(
                memo_forms.map(|(text, mask)| Fingerprint::Invoice(self.counterparty, text, mask)),
            )
            .collect()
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

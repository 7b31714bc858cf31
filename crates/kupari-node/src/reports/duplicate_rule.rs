//! The rule that decides whether a payment repeats another. internals/payment-files.md states it for users.
//!
//! An accepted payment *records* fingerprints, which the search index stores. A new payment *probes*
//! for fingerprints, and repeats each payment that has recorded one of them. So a check reads only
//! payments that match.
//!
//! The rows of one file, submitted or not, are compared by [`find_file_duplicates`] alone, whose relation
//! is symmetric. A file without duplicates therefore has none after any part of it is paid.
//! [`InvoiceGroups`] finds the rows that were added to the file after that.

mod date_format;
mod invoice_groups;
mod invoice_numbers;
mod invoice_parser;
mod invoice_sequences;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, HashMap};
use std::hash::{BuildHasher, RandomState};

use borsh::BorshSerialize;
use kupari_client::api::{DuplicateCriterion as Criterion, PaymentStatus};
use kupari_types::text::{PunctuationMask, separate_numbers, simplify_text, simplify_with_mask};
use kupari_types::{AccountId, Remittance};
use smallvec::{SmallVec, smallvec};
use xxhash_rust::xxh3::xxh3_64;

use self::date_format::list_date_traits;
pub use self::invoice_groups::{INVOICE_ROW_COUNT_KEY, InvoiceGroups};
use self::invoice_numbers::{
    Evidence, Invoices, extract_invoices, is_reference_bare, strip_zero_fraction,
};
pub use self::invoice_parser::is_plural_label;
use super::Fingerprint;
use super::fingerprint::FingerprintTable;
use super::invoice_list::{
    list_creditor_references, list_invoices, list_likely_memo_invoices, mask_digits,
};

/// How long a finished payment counts if nothing but its id identifies it: a month, and some days.
const CONTENT_WINDOW_MS: u64 = 35 * 24 * 60 * 60 * 1_000;
/// The letters of a series that are compared, so that `INV-1` equals `Invoice-1`.
const SERIES_CHAR_COUNT: usize = 3;
/// The first of these in an id without letters is that id's format.
const ID_SEPARATORS: [u8; 3] = *b"-./";
/// Initial capacities, which suffice for a payment with an invoice and a reference.
const USUAL_PROBE_COUNT: usize = 32;
const USUAL_PROPERTY_BYTES: usize = 128;

/// What the rule reads of a payment.
#[derive(Clone, Copy, Debug)]
pub struct PaymentFields<'a> {
    /// Only payments with one payee match.
    pub payee: AccountId,
    /// Minor units.
    pub amount: u64,
    /// The idempotency key.
    pub id: &'a str,
    /// In the order of [`kupari_types::REMITTANCE_TEXTS`].
    pub texts: [&'a str; 5],
    /// The sequence number of the payee's payment that it refunds.
    pub refunded_sequence: Option<u64>,
}

/// A fingerprint that makes an earlier payment a duplicate.
#[derive(Clone, Copy, Debug)]
pub struct Probe {
    /// The part of the rule that it stands for.
    pub criterion: Criterion,
    /// What the earlier payment has recorded.
    pub fingerprint: Fingerprint,
    /// Whether a finished payment counts only for [`CONTENT_WINDOW_MS`].
    has_age_limit: bool,
}

/// Where a text that may be an invoice number was entered.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize)]
enum Source {
    Id,
    Invoice,
    /// A reference of one word, without an invoice, shipment or leg.
    BareReference,
    /// Any other reference without an invoice.
    Reference,
}

/// A field that distinguishes two payments only if both have it.
#[derive(Clone, Copy, BorshSerialize)]
enum Optional<'a> {
    Absent,
    Present,
    Equal(&'a str),
}

/// The input of a fingerprint's hash. Any change needs a new version of the search index.
#[derive(BorshSerialize)]
enum Property<'a> {
    /// Does not include the amount.
    Invoice(Evidence, &'a str),
    Label(Source, &'a str),
    Number {
        source: Source,
        series: Optional<'a>,
        number: &'a str,
    },
    Reference {
        text: &'a str,
        has_invoice: bool,
        shipment: Optional<'a>,
        leg: Optional<'a>,
    },
    Shipment {
        text: &'a str,
        leg: Optional<'a>,
        label: Optional<'a>,
    },
    Leg {
        shipment: &'a str,
        leg: &'a str,
    },
    Content {
        memo: &'a str,
        leg: &'a str,
        is_cancelled: bool,
    },
    FileId(&'a str),
    FileInvoice {
        text: &'a str,
        has_unique_format: bool,
    },
    Refund(u64),
    IdFormat {
        separator: Option<u8>,
        identifiers: Optional<'a>,
        is_cancelled: bool,
    },
    /// One trait of the format of an id or an invoice that may be a date.
    DateFormat {
        source: Source,
        trait_index: usize,
        value: u8,
        identifiers: Optional<'a>,
        is_cancelled: bool,
    },
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Side {
    Record,
    Probe,
}

/// Where the other payment is.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Scope {
    History,
    /// `has_unique_format`: no other invoice of the file has its digits in the same positions.
    File {
        has_unique_format: bool,
    },
}

impl PaymentFields<'_> {
    /// Returns what finds the duplicates of this payment outside its file, the most conclusive first.
    pub fn list_probes(&self, criteria: &[Criterion]) -> Vec<Probe> {
        let mut collector = Collector::new(self, Side::Probe, Scope::History);
        match criteria {
            // A payment run asks this for every row, in a pass of its own.
            [Criterion::Cancelled] => collector.add_content(Criterion::Cancelled),
            _ => collector.add_all(),
        }
        let mut probes = collector.probes;
        probes.retain(|probe| criteria.contains(&probe.criterion));
        probes.sort_by_key(|probe| probe.criterion);
        probes
    }

    /// Returns the fingerprints that this payment records, given its `status`. `may_be_paid` is false
    /// if it has certainly failed.
    pub fn list_fingerprints(
        &self,
        metadata: &BTreeMap<String, String>,
        status: PaymentStatus,
        may_be_paid: bool,
    ) -> Vec<Fingerprint> {
        let mut collector = Collector::new(self, Side::Record, Scope::History);
        if may_be_paid {
            collector.add_all();
            let listed_invoices = list_invoices(&Remittance::default(), metadata);
            let mut invoices = Invoices::default();
            listed_invoices.iter().for_each(|text| invoices.add_listed(text));
            collector.add_invoices(&invoices);
        } else if status == PaymentStatus::Cancelled {
            collector.add_content(Criterion::Cancelled);
        }
        collector.probes.into_iter().map(|probe| probe.fingerprint).collect()
    }
}

impl Probe {
    /// Returns whether a matching payment counts that has had `status` for `age_ms`.
    pub fn accepts_age(&self, status: PaymentStatus, age_ms: u64) -> bool {
        !self.has_age_limit || !status.is_final() || age_ms <= CONTENT_WINDOW_MS
    }
}

/// A row of a payment file. A row that pays several invoices has one for each, with the same index.
pub trait FileRow {
    /// Returns the row's index in its file.
    fn index(&self) -> usize;
    /// Returns what the rule compares.
    fn get_fields(&self) -> PaymentFields<'_>;
}

impl FileRow for (usize, PaymentFields<'_>) {
    fn index(&self) -> usize {
        self.0
    }

    fn get_fields(&self) -> PaymentFields<'_> {
        PaymentFields { ..self.1 }
    }
}

/// Compares the rows of one file. Maps the index of each row that repeats a preceding one to that row's index.
pub fn find_file_duplicates(rows: &[impl FileRow]) -> HashMap<usize, (Criterion, usize)> {
    // The keys are hashes, because a file may have a million different values.
    let hasher = RandomState::new();
    let hash_format = |payment: &PaymentFields| hasher.hash_one(mask_digits(payment.texts[2]));
    let (mut grouped_positions, mut format_counts) =
        (Vec::with_capacity(rows.len()), HashMap::<_, u32>::new());
    for (position, payment) in rows.iter().map(FileRow::get_fields).enumerate() {
        let [_, _, _, shipment, leg] = payment.texts;
        // A file may divide an invoice among shipments and legs.
        let division = [shipment, leg].map(|text| simplify_text(strip_zero_fraction(text)));
        grouped_positions.push((hasher.hash_one((payment.payee, division)), position));
        *format_counts.entry(hash_format(&payment)).or_default() += 1;
    }
    grouped_positions.sort_unstable();
    let list_probes = |position: usize, side| {
        let payment = rows[position].get_fields();
        let has_unique_format = format_counts[&hash_format(&payment)] == 1;
        Collector::collect(&payment, side, Scope::File { has_unique_format })
    };
    let mut duplicates = HashMap::new();
    for group in grouped_positions.chunk_by(|a, b| a.0 == b.0).filter(|group| group.len() > 1) {
        let recorded = FingerprintTable::new(
            group.len(),
            group.iter().flat_map(|&(_, position)| {
                list_probes(position, Side::Record)
                    .into_iter()
                    .map(move |probe| (probe.fingerprint, position))
            }),
        );
        for &(_, position) in group {
            let index = rows[position].index();
            let matches = list_probes(position, Side::Probe).into_iter().filter_map(|probe| {
                let other =
                    recorded.find_first_match(probe.fingerprint).filter(|&it| it < position)?;
                Some((probe.criterion, rows[other].index())).filter(|&(_, it)| it != index)
            });
            duplicates.extend(matches.min().map(|duplicate| (index, duplicate)));
        }
    }
    duplicates
}

/// Lists the fingerprints of one payment. Each `add_` method has both sides of one criterion.
struct Collector<'a> {
    payment: PaymentFields<'a>,
    side: Side,
    scope: Scope,
    probes: Vec<Probe>,
    /// The input of the latest hash.
    buffer: Vec<u8>,
}

impl<'a> Collector<'a> {
    fn new(payment: &PaymentFields<'a>, side: Side, scope: Scope) -> Self {
        let payment = PaymentFields { texts: payment.texts.map(strip_zero_fraction), ..*payment };
        Self { payment, side, scope, probes: Vec::new(), buffer: Vec::new() }
    }

    fn compute_hash(&mut self, input: impl BorshSerialize) -> u64 {
        self.buffer.clear();
        input.serialize(&mut self.buffer).expect("a Vec grows");
        xxh3_64(&self.buffer)
    }

    fn collect(payment: &PaymentFields<'a>, side: Side, scope: Scope) -> Vec<Probe> {
        let mut collector = Self::new(payment, side, scope);
        collector.add_all();
        collector.probes
    }

    fn add_all(&mut self) {
        self.probes.reserve(USUAL_PROBE_COUNT);
        self.buffer.reserve(USUAL_PROPERTY_BYTES);
        let [reference, _, invoice, shipment, leg] = self.payment.texts;
        let [shipment, leg] = [shipment, leg].map(simplify_text);
        self.add_invoices(&extract_invoices(self.payment.texts));
        if !invoice.is_empty() {
            self.add_label(Source::Invoice, invoice);
            self.add_date_format(Criterion::Number, Source::Invoice, invoice, "");
        } else {
            self.add_document_numbers();
            if !reference.is_empty() {
                let is_bare = is_reference_bare(self.payment.texts);
                let source = if is_bare { Source::BareReference } else { Source::Reference };
                self.add_label(source, reference);
            }
        }
        if let Some(sequence) = self.payment.refunded_sequence {
            self.add_property(Criterion::Reference, &Property::Refund(sequence));
        }
        if self.scope == Scope::History || invoice.is_empty() && reference.is_empty() {
            self.add_label(Source::Id, self.payment.id);
        }
        if !reference.is_empty() {
            self.add_reference(&shipment, &leg);
        }
        if !shipment.is_empty() {
            self.add_shipment(&shipment, &leg);
        }
        match (self.scope, self.side) {
            (Scope::File { has_unique_format }, _) => {
                self.add_retyped_row(has_unique_format);
                self.add_id_date_format(Criterion::Content);
            }
            (Scope::History, Side::Record) => self.add_content(Criterion::Content),
            (Scope::History, Side::Probe) => {
                self.add_content(Criterion::Content);
                self.add_content(Criterion::Cancelled);
            }
        }
    }

    fn add_invoices(&mut self, invoices: &Invoices) {
        for (evidence, number) in &invoices.numbers {
            self.add_invoice(*evidence, number);
        }
        for invoice in &invoices.single_invoices {
            self.add_label(Source::Invoice, invoice);
        }
        for mention in &invoices.mentions {
            self.add_mention(mention);
        }
    }

    /// Matches like a number inside a reference.
    fn add_mention(&mut self, text: &str) {
        let numbers = list_numbers(Source::Invoice, text).into_iter();
        let numbers = Vec::from_iter(numbers.map(|(series, number)| (series, list_forms(number))));
        match self.side {
            Side::Record => self.add_numbers(Criterion::Number, Source::Reference, &numbers),
            Side::Probe => {
                self.add_numbers(Criterion::Number, Source::Invoice, &numbers);
                self.add_numbers(Criterion::Reference, Source::BareReference, &numbers);
            }
        }
    }

    /// Adds the numbers that a pain.001 run joins with spaces, whatever their formats are.
    fn add_document_numbers(&mut self) {
        let [reference, memo, ..] = self.payment.texts;
        if memo.is_empty() {
            return;
        }
        for invoice in list_creditor_references(reference, memo) {
            self.add_invoice(Evidence::Certain, invoice);
        }
        let remittance =
            Remittance::from_texts(String::new(), self.payment.texts.map(str::to_owned));
        let numbers = match (self.side, self.scope) {
            (Side::Record, Scope::History) => list_invoices(&remittance, &BTreeMap::new()),
            _ => list_likely_memo_invoices(&remittance),
        };
        numbers.iter().for_each(|number| self.add_invoice(Evidence::Possible, number));
    }

    /// Matches at any amount.
    fn add_invoice(&mut self, own_evidence: Evidence, number: &str) {
        let evidence_list = match self.side {
            Side::Record => &[own_evidence],
            Side::Probe => own_evidence.list_matches(),
        };
        for (text, mask) in list_forms(number) {
            for &evidence in evidence_list {
                let property = Property::Invoice(evidence, &text);
                let hash = self.compute_hash((self.payment.payee, property));
                let fingerprint = Fingerprint::new(hash, mask, self.payment.refunded_sequence);
                let criterion = Criterion::Invoice;
                self.probes.push(Probe { criterion, fingerprint, has_age_limit: false });
            }
        }
    }

    /// `label` may be an invoice number, or contain one.
    fn add_label(&mut self, own_source: Source, label: &str) {
        let forms = list_forms(label);
        let numbers = list_numbers(own_source, label).into_iter();
        let numbers = Vec::from_iter(numbers.map(|(series, number)| (series, list_forms(number))));
        for source in [Source::Invoice, Source::BareReference, Source::Reference, Source::Id] {
            let (text_criterion, number_criterion) = match self.side {
                Side::Probe => select_criteria(own_source, source, self.scope),
                Side::Record if source == own_source => {
                    (Some(Criterion::Number), Some(Criterion::Number))
                }
                Side::Record => continue,
            };
            if let Some(criterion) = text_criterion {
                forms.iter().for_each(|(text, _)| {
                    self.add_property(criterion, &Property::Label(source, text))
                });
            }
            if let Some(criterion) = number_criterion {
                self.add_numbers(criterion, source, &numbers);
            }
        }
    }

    fn add_numbers(&mut self, criterion: Criterion, source: Source, numbers: &[(String, Forms)]) {
        for (series, forms) in numbers {
            for series in self.list_values(series) {
                self.add_number(criterion, source, series, forms);
            }
        }
    }

    fn add_number(
        &mut self,
        criterion: Criterion,
        source: Source,
        series: Optional,
        forms: &Forms,
    ) {
        for (number, mask) in forms {
            self.add_masked_property(
                criterion,
                &Property::Number { source, series, number },
                *mask,
            );
        }
    }

    fn add_reference(&mut self, shipment: &str, leg: &str) {
        let [reference, _, invoice, ..] = self.payment.texts;
        let invoice_states: &[bool] = match (self.side, invoice.is_empty()) {
            (Side::Probe, true) => &[false, true],
            (Side::Probe, false) | (Side::Record, true) => &[false],
            (Side::Record, false) => &[true],
        };
        for (text, mask) in list_forms(reference) {
            for (shipment, leg) in self.list_value_pairs(shipment, leg) {
                for &has_invoice in invoice_states {
                    let property = Property::Reference { text: &text, has_invoice, shipment, leg };
                    self.add_masked_property(Criterion::Reference, &property, mask);
                }
            }
        }
    }

    fn add_shipment(&mut self, shipment: &str, leg: &str) {
        let [reference, _, invoice, ..] = self.payment.texts;
        let label = simplify_text(if invoice.is_empty() { reference } else { invoice });
        for (leg, label) in self.list_value_pairs(leg, &label) {
            self.add_property(
                Criterion::Shipment,
                &Property::Shipment { text: shipment, leg, label },
            );
        }
        if !leg.is_empty() {
            self.add_property(Criterion::Shipment, &Property::Leg { shipment, leg });
        }
    }

    /// Matches an id without letters that has another format, whatever the digits and the memos are.
    fn add_id_format(&mut self, criterion: Criterion) {
        let id = self.payment.id;
        if id.contains(char::is_alphabetic) {
            return;
        }
        let own_separator = id.bytes().find(|byte| ID_SEPARATORS.contains(byte));
        let identifiers = self.join_identifiers();
        let is_cancelled = criterion == Criterion::Cancelled;
        for separator in ID_SEPARATORS.map(Some).into_iter().chain([None]) {
            if (separator == own_separator) == (self.side == Side::Record) {
                for identifiers in self.list_values(identifiers.trim()) {
                    self.add_property(
                        criterion,
                        &Property::IdFormat { separator, identifiers, is_cancelled },
                    );
                }
            }
        }
    }

    fn join_identifiers(&self) -> String {
        let [reference, _, invoice, shipment, leg] = self.payment.texts;
        separate_numbers(&[reference, invoice, shipment, leg].join(" "))
    }

    fn add_id_date_format(&mut self, criterion: Criterion) {
        if list_date_traits(self.payment.id).is_some() {
            let identifiers = self.join_identifiers();
            self.add_date_format(criterion, Source::Id, self.payment.id, identifiers.trim());
        }
    }

    /// Matches a `text` that may be a date with any other that may be one in another format. A
    /// spreadsheet changes the format of a whole column, so the digits need not be interpreted.
    fn add_date_format(
        &mut self,
        criterion: Criterion,
        source: Source,
        text: &str,
        identifiers: &str,
    ) {
        let is_cancelled = criterion == Criterion::Cancelled;
        for (trait_index, own) in list_date_traits(text).into_iter().flatten().enumerate() {
            for value in 0..own.value_count {
                if (value == own.value) != (self.side == Side::Record) {
                    continue;
                }
                for identifiers in self.list_values(identifiers) {
                    let property = Property::DateFormat {
                        source,
                        trait_index,
                        value,
                        identifiers,
                        is_cancelled,
                    };
                    self.add_property(criterion, &property);
                }
            }
        }
    }

    /// Applies to a payment that only its id distinguishes, because a spreadsheet may have rewritten that id.
    fn add_content(&mut self, criterion: Criterion) {
        self.add_id_format(criterion);
        if let ["", memo, "", "", leg] = self.payment.texts {
            let [memo, leg] = &[memo, leg].map(separate_numbers);
            let is_cancelled = criterion == Criterion::Cancelled;
            self.add_property(criterion, &Property::Content { memo, leg, is_cancelled });
        }
        self.add_id_date_format(criterion);
    }

    /// In one file, `T13-11` and `T131-1` are two identifiers. But an invoice whose format no other row
    /// has is more likely a typing error.
    fn add_retyped_row(&mut self, is_own_format_unique: bool) {
        self.add_property(Criterion::Id, &Property::FileId(&separate_numbers(self.payment.id)));
        let [_, _, invoice, ..] = self.payment.texts;
        let text = &simplify_text(invoice);
        for has_unique_format in [false, true] {
            let is_included = match self.side {
                Side::Record => has_unique_format == is_own_format_unique,
                Side::Probe => has_unique_format || is_own_format_unique,
            };
            if is_included && !text.is_empty() {
                self.add_property(
                    Criterion::Number,
                    &Property::FileInvoice { text, has_unique_format },
                );
            }
        }
    }

    fn add_property(&mut self, criterion: Criterion, property: &Property) {
        self.add_masked_property(criterion, property, PunctuationMask::default());
    }

    /// `mask` counts only within a file. Between runs, an equal amount makes moved punctuation more
    /// likely a typing error than another invoice.
    fn add_masked_property(
        &mut self,
        criterion: Criterion,
        property: &Property,
        mask: PunctuationMask,
    ) {
        let hash = self.compute_hash((self.payment.payee, property, self.payment.amount));
        let mask = if self.scope == Scope::History { PunctuationMask::default() } else { mask };
        let has_age_limit =
            matches!(property, Property::Content { .. } | Property::IdFormat { .. });
        self.probes.push(Probe {
            criterion,
            fingerprint: Fingerprint::new(hash, mask, self.payment.refunded_sequence),
            has_age_limit,
        });
    }

    /// The values of the two sides intersect unless both have a `text`, and those differ.
    fn list_values<'t>(&self, text: &'t str) -> SmallVec<[Optional<'t>; 2]> {
        match (self.side, text) {
            (Side::Record, "") => smallvec![Optional::Absent],
            (Side::Record, _) => smallvec![Optional::Equal(text), Optional::Present],
            (Side::Probe, "") => smallvec![Optional::Absent, Optional::Present],
            (Side::Probe, _) => smallvec![Optional::Equal(text), Optional::Absent],
        }
    }

    fn list_value_pairs<'t>(
        &self,
        left: &'t str,
        right: &'t str,
    ) -> SmallVec<[(Optional<'t>, Optional<'t>); 4]> {
        let pair_with = |left| self.list_values(right).into_iter().map(move |right| (left, right));
        self.list_values(left).into_iter().flat_map(pair_with).collect()
    }
}

/// Returns the criteria under which a label from `own_source` matches one from `other_source`: by
/// its whole text, and by a number in it.
fn select_criteria(
    own_source: Source,
    other_source: Source,
    scope: Scope,
) -> (Option<Criterion>, Option<Criterion>) {
    use Source::{BareReference, Id, Invoice, Reference};
    let is_history = scope == Scope::History;
    match (own_source, other_source) {
        (Id, _) => ((is_history || other_source == Invoice).then_some(Criterion::Id), None),
        (_, Id) => ((is_history || own_source == Invoice).then_some(Criterion::Number), None),
        (Invoice, Invoice) => (is_history.then_some(Criterion::Number), Some(Criterion::Number)),
        (Invoice, _) | (_, Invoice) => (Some(Criterion::Number), Some(Criterion::Number)),
        (BareReference, _) | (_, BareReference) => (None, Some(Criterion::Reference)),
        // `Rent January 2027` and `Rent February 2027` share a number.
        (Reference, Reference) => (None, None),
    }
}

/// Returns the series and the number of each invoice that `label` may name. `Invoice INV-7` has the
/// series `inv`, and `Invoice 7` has none.
fn list_numbers(source: Source, label: &str) -> Vec<(String, &str)> {
    let words = label.split_whitespace().filter(|_| source == Source::Reference);
    let texts = [label].into_iter().filter(|_| source != Source::Id).chain(words);
    let mut numbers = Vec::from_iter(texts.filter_map(|text| {
        let (prefix, number) = text.split_at(text.find(|it: char| it.is_ascii_digit())?);
        let last_word = simplify_text(prefix.split_whitespace().next_back().unwrap_or_default());
        let is_series = !prefix.ends_with(char::is_whitespace) || last_word.chars().count() == 1;
        let letters = last_word.chars().filter(|it| is_series && it.is_alphabetic());
        Some((letters.take(SERIES_CHAR_COUNT).collect(), number))
    }));
    numbers.dedup();
    numbers
}

/// The forms of a text that [`kupari_types::text::is_same_identifier`] compares.
type Forms = SmallVec<[(String, PunctuationMask); 2]>;

fn list_forms(text: &str) -> Forms {
    let (joined, mask) = simplify_with_mask(text);
    let separated = mask.map(|_| (separate_numbers(text), PunctuationMask::default()));
    separated.into_iter().chain([(joined, mask.unwrap_or_default())]).collect()
}

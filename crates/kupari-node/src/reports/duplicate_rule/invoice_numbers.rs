//! Extracts the invoice numbers from the fields of a payment. The history, a file and the console all
//! compare the result of [`extract_invoices`].

use std::borrow::Cow;

use borsh::BorshSerialize;
use kupari_client::months::list_months;
use kupari_types::text::simplify_text;

use super::invoice_parser::{Group, Item, Label, is_year, parse_groups, split_series};
use super::invoice_sequences::{find_successor, iter_inner_numbers, list_sequence};
use crate::reports::invoice_list::mask_digits;

/// A number with fewer digits equals an invoice too often by chance.
const MIN_UNLABELLED_DIGIT_COUNT: usize = 4;
/// Bounds the fingerprints of the ranges in one list.
const MAX_INNER_NUMBER_COUNT: usize = 50;

/// How likely a text is an invoice number of its payment. One text can have several of these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize)]
pub(super) enum Evidence {
    /// It is an invoice number.
    Certain,
    /// A whole reference, which may also be a customer's standing reference.
    Reference,
    /// It may also be a year, a quantity, or the common part of several invoice numbers.
    Possible,
    /// It follows a label or is in a list. A person has typed it, and may have omitted its series.
    Quoted,
    /// An invoice number without its series, or any identifier in a text.
    Fragment,
}

impl Evidence {
    /// Returns the evidence with which another payment's equal text is the same invoice. The relation
    /// is symmetric.
    pub fn list_matches(self) -> &'static [Self] {
        match self {
            Self::Certain => &[Self::Certain, Self::Reference, Self::Possible],
            Self::Reference => &[Self::Certain, Self::Possible],
            Self::Possible => &[Self::Certain, Self::Reference],
            Self::Quoted => &[Self::Fragment],
            Self::Fragment => &[Self::Quoted],
        }
    }
}

/// What the fields of one payment say about its invoices.
#[derive(Default)]
pub(super) struct Invoices<'a> {
    /// These match at any amount.
    pub numbers: Vec<(Evidence, Cow<'a, str>)>,
    /// These also match other forms of their number, at an equal amount.
    pub single_invoices: Vec<&'a str>,
    /// Identifiers that may be something else. At an equal amount they match any form of an invoice,
    /// but not each other.
    pub mentions: Vec<&'a str>,
}

impl<'a> Invoices<'a> {
    fn add_number(&mut self, evidence: Evidence, text: impl Into<Cow<'a, str>>) {
        self.numbers.push((evidence, text.into()));
    }

    fn add_certain(&mut self, text: &'a str) {
        self.add_number(Evidence::Certain, text);
        self.add_unprefixed(Evidence::Fragment, text);
    }

    /// Adds `text` without its series, if it has one.
    fn add_unprefixed(&mut self, evidence: Evidence, text: &'a str) {
        let (series, number) = split_series(text);
        if series.contains(char::is_alphabetic) && !number.is_empty() && !is_year(number) {
            self.add_number(evidence, number);
        }
    }

    /// Adds an item of a list of invoices.
    pub fn add_listed(&mut self, text: &'a str) {
        self.add_certain(text);
        self.add_number(Evidence::Quoted, text);
        self.add_unprefixed(Evidence::Possible, text);
    }

    /// Adds an invoice that a list implies.
    fn add_implied(&mut self, text: String, is_certain: bool) {
        let (series, number) = split_series(&text);
        if !series.is_empty() {
            self.add_number(Evidence::Possible, number.to_owned());
            self.add_number(Evidence::Fragment, number.to_owned());
        }
        let evidence_list = match is_certain {
            true => &[Evidence::Certain, Evidence::Quoted, Evidence::Fragment][..],
            false => &[Evidence::Possible, Evidence::Fragment],
        };
        evidence_list.iter().for_each(|&evidence| self.add_number(evidence, text.clone()));
    }

    fn add_list(&mut self, group: &Group<'a>) {
        let (mut series, mut previous, mut inner_count) = ("", String::new(), 0);
        for item in &group.items {
            self.add_sequence(item, group, true);
            let (own_series, number) = split_series(item.text);
            series = if own_series.is_empty() { series } else { own_series };
            let Some(next) = find_successor(&previous, number, group.label) else {
                self.add_listed(item.text);
                previous = number.to_owned();
                continue;
            };
            let inner_numbers = iter_inner_numbers(&previous, next).filter(|_| item.is_range_end);
            for number in inner_numbers.take(MAX_INNER_NUMBER_COUNT - inner_count) {
                self.add_implied(format!("{series}{number}"), group.label == Label::Plural);
                inner_count += 1;
            }
            if number.len() < previous.len() {
                self.add_implied(format!("{series}{next}"), true);
                self.add_possible(item.text);
            } else {
                self.add_listed(item.text);
            }
            previous = next.to_string();
        }
    }

    /// Adds the invoices that the one word of `item` may list. None is certain unless `may_be_certain`.
    fn add_sequence(&mut self, item: &Item<'a>, group: &Group<'a>, may_be_certain: bool) {
        let label = if group.has_label() { group.label.max(Label::Singular) } else { group.label };
        for item in list_sequence(item.text, label).into_iter().take(MAX_INNER_NUMBER_COUNT + 2) {
            self.add_implied(item.text, item.is_explicit && may_be_certain);
        }
    }

    fn add_possible(&mut self, text: &'a str) {
        self.add_number(Evidence::Possible, text);
        self.add_number(Evidence::Fragment, text);
    }

    /// Adds the long numbers that are only a part of `text`, as in `4711-Oulu` or `2027/4711`.
    fn add_parts(&mut self, text: &'a str) {
        let number = split_series(text).1;
        let is_long = |part: &&str| {
            part.trim_start_matches('0').len() >= MIN_UNLABELLED_DIGIT_COUNT && !is_year(part)
        };
        let parts = number.split(|character: char| !character.is_ascii_digit());
        self.mentions.extend(parts.filter(|part| part.len() < number.len()).filter(is_long));
    }

    fn add_single(&mut self, item: &Item<'a>, label: Label) {
        self.add_certain(item.text);
        self.single_invoices.push(item.text);
        if label != Label::Absent {
            self.add_number(Evidence::Quoted, item.text);
        }
        if item.head != item.text && is_distinctive(item.head) {
            self.add_possible(item.head);
        }
    }

    fn add_invoice_field(&mut self, invoice: &'a str) {
        self.add_certain(invoice);
        let groups = parse_groups(invoice, true);
        let is_labelled_list = groups.len() > 1 && groups.iter().all(Group::has_label);
        // `K-100 January` and `K-100 February` are two invoices, like `K-100 week 3` and `K-100 week 4`.
        let has_month = || invoice.split_whitespace().any(|word| !list_months(word).is_empty());
        for (index, group) in groups.iter().enumerate() {
            if let [item] = &group.items[..] {
                self.add_sequence(item, group, true);
                self.add_parts(item.text);
            }
            match &group.items[..] {
                [item] if item.text == invoice && item.head == invoice => {}
                [item]
                    if groups.len() == 1
                        && !item.is_year()
                        && (!group.has_unknown_word || group.has_label() && !has_month()) =>
                {
                    self.add_single(item, group.label)
                }
                [item] if is_labelled_list && !item.is_year() => self.add_listed(item.text),
                [item] if is_distinctive(item.head) || index == 0 && group.has_label() => {
                    self.add_possible(item.text);
                    self.add_unprefixed(Evidence::Fragment, item.text);
                    self.mentions.push(item.text);
                }
                [_] => {}
                _ => self.add_list(group),
            }
        }
    }

    /// `is_sole_identifier`: no other field identifies the payment. Returns whether `text` is a list.
    fn add_text(&mut self, text: &'a str, fields: [&str; 5], is_sole_identifier: bool) -> bool {
        let [_, _, invoice, shipment, _] = fields;
        let groups = parse_groups(text, false);
        let is_whole_text = matches!(&groups[..], [group] if !group.has_unknown_word);
        for group in &groups {
            let is_labelled = group.has_label();
            if let [item] = &group.items[..] {
                // As in `Invoice 2027 week 3`, `Weekly invoice 2027` or `Freight invoice 12 pallets`.
                let is_doubtful = item.may_be_quantity()
                    || item.is_year() && (item.precedes_word || !group.is_at_start);
                let resembles_invoice = groups.iter().any(|other| {
                    other.has_label() && mask_digits(other.items[0].text) == mask_digits(item.text)
                });
                if is_labelled && !is_doubtful || is_whole_text && is_sole_identifier {
                    self.add_sequence(item, group, invoice.is_empty());
                }
                if invoice.is_empty() && !is_labelled && is_distinctive(item.head) {
                    self.mentions.push(item.text);
                    self.add_parts(item.text);
                }
                if is_labelled && invoice.is_empty() && !is_doubtful {
                    self.add_single(item, group.label);
                    self.add_parts(item.text);
                } else if !is_doubtful
                    && (is_labelled || resembles_invoice && is_distinctive(item.text))
                {
                    self.add_possible(item.text);
                } else if is_labelled {
                    self.add_number(Evidence::Fragment, item.text);
                    if invoice.is_empty()
                        && group.is_at_start
                        && (!item.is_year() || groups.len() == 1)
                    {
                        self.single_invoices.push(item.text);
                    }
                } else if invoice.is_empty() && is_whole_text {
                    self.add_number(Evidence::Fragment, item.text);
                    self.add_unprefixed(Evidence::Fragment, item.text);
                    // As in `RE-4711 (reminder)`.
                    if text.contains(char::is_whitespace) && item.text != text && is_sole_identifier
                    {
                        self.single_invoices.push(item.text);
                    }
                } else if invoice.is_empty() && shipment.is_empty() && is_distinctive(item.text) {
                    self.add_number(Evidence::Fragment, item.text);
                }
                continue;
            }
            let are_distinctive = group.items.iter().all(|item| is_distinctive(item.text));
            if is_labelled || is_whole_text && is_sole_identifier && are_distinctive {
                self.add_list(group);
            } else if invoice.is_empty() && (is_whole_text || are_distinctive) {
                group.items.iter().for_each(|item| self.add_possible(item.text));
            }
        }
        is_whole_text && groups[0].items.len() > 1
    }
}

/// Returns whether `text` is unlikely to equal an invoice number by chance.
fn is_distinctive(text: &str) -> bool {
    split_series(text).0.contains(char::is_alphabetic)
        || text.matches(char::is_numeric).count() >= MIN_UNLABELLED_DIGIT_COUNT && !is_year(text)
}

/// Returns whether the reference is one word, and nothing else identifies the payment.
pub(super) fn is_reference_bare(texts: [&str; 5]) -> bool {
    matches!(texts, [reference, _, "", "", ""] if !reference.contains(char::is_whitespace))
}

/// `texts` is in the order of [`kupari_types::REMITTANCE_TEXTS`].
pub(super) fn extract_invoices(texts: [&str; 5]) -> Invoices<'_> {
    let [reference, memo, invoice, shipment, _] = texts;
    let mut invoices = Invoices::default();
    if !invoice.is_empty() {
        invoices.add_invoice_field(invoice);
    }
    if is_reference_bare(texts)
        && reference.matches(char::is_numeric).count() >= MIN_UNLABELLED_DIGIT_COUNT
    {
        invoices.add_number(Evidence::Reference, reference);
    }
    let is_unidentified = invoice.is_empty() && shipment.is_empty();
    let is_list = invoices.add_text(reference, texts, is_unidentified);
    invoices.add_text(memo, texts, is_unidentified && (is_list || reference.is_empty()));
    invoices.single_invoices.retain(|text| simplify_text(text) != simplify_text(invoice));
    invoices
}

/// Returns the integer that an export of a numeric column has written as `4711.0` or `4711,00`, or else `text`.
pub(super) fn strip_zero_fraction(text: &str) -> &str {
    let Some((integer, fraction)) = text.rsplit_once(['.', ',']) else { return text };
    let is_integer = integer.starts_with(|it: char| it.is_ascii_digit())
        && integer.chars().all(|it| it.is_ascii_digit() || ".,' \u{a0}".contains(it))
        && !integer.contains(&text[integer.len()..][..1]);
    // `1,000` is a thousand.
    let is_digit_group = fraction.len() == 3 && integer.len() <= 3;
    let is_zero = !fraction.is_empty() && fraction.bytes().all(|byte| byte == b'0');
    if is_integer && is_zero && !is_digit_group { integer } else { text }
}

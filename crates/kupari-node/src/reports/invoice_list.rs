//! The invoice numbers of a payment that pays several.
//!
//! They are in its memo, as far as they fit and can be told apart there. A pain.001 run records the
//! others in one metadata entry.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use kupari_types::{REMITTANCE_TEXTS, Remittance};

/// The index of the invoice in [`REMITTANCE_TEXTS`].
const INVOICE_INDEX: usize = 2;
/// The metadata key whose value is the result of [`encode_invoice_list`].
pub use kupari_protocol::history::INVOICE_LIST_KEY;
/// The words that introduce an invoice number.
pub const INVOICE_LABELS: [&str; 9] =
    ["invoice", "inv", "rechnung", "facture", "factura", "fattura", "factuur", "faktura", "lasku"];
/// The length of an invoice number such as `RE 2027 / 001` in a memo.
const MAX_INVOICE_WORD_COUNT: usize = 4;
/// The length of a number such as that in `100 pallets`.
const MAX_QUANTITY_DIGITS: usize = 3;
/// A year has fewer.
const MIN_CREDITOR_REFERENCE_DIGITS: usize = 5;
const MAX_INVOICE_CHARS: usize = REMITTANCE_TEXTS[INVOICE_INDEX].1;

/// Returns what may be the invoice numbers of a payment that lists several.
pub fn list_invoices(remittance: &Remittance, metadata: &BTreeMap<String, String>) -> Vec<String> {
    let recorded = metadata.get(INVOICE_LIST_KEY).and_then(|text| decode_invoice_list(text));
    list_memo_invoices(remittance).into_iter().chain(recorded.unwrap_or_default()).collect()
}

/// Returns the creditor references of a payment that has the first as its `reference`, and the
/// others in its `memo`. Version 7 recorded the documents of a pain.001 transaction only so.
pub(super) fn list_creditor_references<'a>(reference: &'a str, memo: &'a str) -> Vec<&'a str> {
    let is_iso_11649 =
        |text: &str| text.strip_prefix("RF").is_some_and(|it| it.starts_with(is_digit));
    let is_creditor_reference = |word: &&str| {
        word.matches(is_digit).count() >= MIN_CREDITOR_REFERENCE_DIGITS
            && (is_iso_11649(word) && is_iso_11649(reference)
                || mask_digits(word) == mask_digits(reference))
    };
    let mut references = Vec::from_iter(memo.split_whitespace().filter(is_creditor_reference));
    references.retain(|word| *word != reference);
    references.extend(Some(reference).filter(|_| !references.is_empty()));
    references
}

/// Returns those of the numbers in a memo that justify stopping its own payment. A short one beside
/// a word, as in `Week 2 2027`, would stop every weekly run to a payee that numbers its invoices from 1.
pub(super) fn list_likely_memo_invoices(remittance: &Remittance) -> Vec<String> {
    let [_, memo, ..] = remittance.list_texts();
    let has_word = memo.split_whitespace().any(|word| word.chars().all(char::is_alphabetic));
    let is_short = |number: &str| {
        let first_word = number.split_whitespace().next().unwrap_or_default();
        !number.contains(char::is_alphabetic)
            && first_word.matches(is_digit).count() < MAX_QUANTITY_DIGITS
    };
    let mut numbers = list_memo_invoices(remittance);
    numbers.retain(|number| !(has_word && is_short(number)));
    numbers
}

/// Returns a JSON object with one key for the `invoices` that differ only in their digits: the first
/// of them, with the increment of the digits to each next one. `A-08`, `A-09` and `A-12` become
/// `{"A-08":[1,3]}`. Returns `None` if one is longer than an invoice may be.
pub fn encode_invoice_list(invoices: &[&str]) -> Option<String> {
    let mut numbers_by_pattern = BTreeMap::<_, BTreeSet<_>>::new();
    for invoice in invoices {
        numbers_by_pattern.entry(mask_digits(invoice)).or_default().insert(parse_digits(invoice)?);
    }
    let series = numbers_by_pattern.into_iter().map(|(pattern, numbers)| {
        let numbers = Vec::from_iter(numbers);
        let increments = Vec::from_iter(numbers.windows(2).map(|pair| pair[1] - pair[0]));
        (replace_digits(&pattern, numbers[0]), increments)
    });
    serde_json::to_string(&BTreeMap::from_iter(series)).ok()
}

/// Returns `None` if `text` is malformed, as it may be because any client can set it.
fn decode_invoice_list(text: &str) -> Option<Vec<String>> {
    let mut invoices = Vec::new();
    for (first, increments) in serde_json::from_str::<BTreeMap<String, Vec<u128>>>(text).ok()? {
        let mut number = parse_digits(&first)?;
        for increment in [0].into_iter().chain(increments) {
            number = number.checked_add(increment)?;
            invoices.push(replace_digits(&first, number));
        }
    }
    Some(invoices)
}

fn is_digit(character: char) -> bool {
    character.is_ascii_digit()
}

pub(super) fn mask_digits(text: &str) -> String {
    text.replace(is_digit, "0")
}

/// Returns all digits of `invoice` as one number, unless it exceeds [`MAX_INVOICE_CHARS`].
fn parse_digits(invoice: &str) -> Option<u128> {
    let digits = String::from_iter(["0"].into_iter().chain(invoice.matches(is_digit)));
    digits.parse().ok().filter(|_| invoice.chars().count() <= MAX_INVOICE_CHARS)
}

/// Replaces the digits of `pattern` with the last ones of `number`.
fn replace_digits(pattern: &str, mut number: u128) -> String {
    let mut characters = Vec::from_iter(pattern.chars());
    for digit in characters.iter_mut().rev().filter(|character| character.is_ascii_digit()) {
        *digit = char::from(b'0' + (number % 10) as u8);
        number /= 10;
    }
    String::from_iter(characters)
}

/// Returns what may be the invoice numbers of a payment that lists several in its memo, such as
/// `A-1 A-2` or `INV 1 INV 2`. A pain.001 run starts a long list in the reference.
///
/// A run does not record the numbers that this function finds, so it must keep finding them.
fn list_memo_invoices(remittance: &Remittance) -> Vec<String> {
    let [reference, memo, invoice, ..] = remittance.list_texts();
    if memo.is_empty() || !invoice.is_empty() {
        return Vec::new();
    }
    let is_reference_full = reference.chars().count() + MAX_INVOICE_CHARS >= REMITTANCE_TEXTS[0].1;
    let texts = [if is_reference_full { reference } else { "" }, memo];
    let words = Vec::from_iter(texts.into_iter().flat_map(str::split_whitespace));
    if words.iter().filter(|word| word.contains(is_digit)).count() < 2 {
        return Vec::new();
    }
    let ranges = (0..words.len())
        .flat_map(|start| (1..=MAX_INVOICE_WORD_COUNT).map(move |count| start..start + count))
        .filter(|range| range.end <= words.len() && may_be_invoice(&words, range.clone()));
    Vec::from_iter(BTreeSet::from_iter(ranges.map(|range| words[range].join(" "))))
}

/// Returns whether the `words` of a memo from `start` to `end` may be an item of a list of invoices.
/// A quantity, a range or a date can have the same form, and is accepted if another number is next to it.
fn may_be_invoice(words: &[&str], Range { start, end }: Range<usize>) -> bool {
    let parts = &words[start..end];
    let has_digit = |word: &&str| word.contains(is_digit);
    let has_letter = |word: &&str| word.contains(char::is_alphabetic);
    if !parts.iter().any(has_digit) {
        return false;
    }
    let follows_number = words[..start].last().is_some_and(has_digit);
    // The next item may start with a word, as `RE 5` does.
    let is_in_list = follows_number || words[end..].iter().take(2).any(has_digit);
    if let [word] = parts {
        let is_quantity = word.len() <= MAX_QUANTITY_DIGITS && !has_letter(word) && !is_in_list;
        return start == 0 && !is_quantity
            || follows_number
            || words.get(end).is_some_and(has_digit);
    }
    if ![words[start], words[end - 1]].iter().all(|word| word.contains(char::is_alphanumeric)) {
        return false;
    }
    let is_year = |word: &&str| word.parse().is_ok_and(|year: u32| (2000..2100).contains(&year));
    if parts.iter().any(has_letter) {
        true
    } else if parts.iter().all(has_digit) {
        // `2027 001` may be one invoice, but `12 14` is not invoice 1214.
        parts.iter().any(is_year) && (is_in_list || start == 0 || end == words.len())
    } else {
        // Alone, `27 - 30` is a range.
        is_in_list || parts.iter().any(|part| is_year(part) || *part == "/")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn memo_lists_every_possible_invoice() {
        for (memo, invoice, expected) in [
            ("88 89", "89", true),
            ("Invoices 88, 89", "88,", true),
            ("Invoices 2049 2050", "2050", true),
            ("1001 and 1002", "1001", true),
            ("INV-1001 paid on 5 Jan", "INV-1001", true),
            ("20270015 freight in week 2", "20270015", true),
            ("RE 2027 001 RE 2027 002", "RE 2027 002", true),
            ("2027 / 9 2027 / 10", "2027 / 10", true),
            ("Invoices 2027 / 11 and 2027 / 12", "2027 / 12", true),
            ("2026 31 2026 32", "2026 32", true),
            ("A-5 2027 001", "2027 001", true),
            ("12 / 14 12 / 15", "12 / 15", true),
            ("501 A 501 B", "501 B", true),
            ("Trucks 12 14", "12 14", false),
            ("RE27 001 RE27 002", "RE27 002", true),
            ("987 2013", "987", true),
            ("2031 77 2032", "2032", true),
            ("27 / 99 27 / 100", "27 / 100", true),
            ("4711 / 1 815 / 2", "815 / 2", true),
            ("1001 freight for week 2", "1001", true),
            ("100 RE 5", "100", true),
            ("27 - 30 27 - 31", "27 - 30", true),
            ("Weeks 27 - 30", "27 - 30", false),
            ("Loads 11 & 12", "11 & 12", false),
            ("100 pallets on 5 Jan", "100", false),
            ("Delivered 5 Jan 2024 14 pallets", "2024 14", false),
        ] {
            let texts = ["", memo, "", "", ""].map(str::to_owned);
            let invoices = list_memo_invoices(&Remittance::from_texts("id".to_owned(), texts));
            assert_eq!(invoices.contains(&invoice.to_owned()), expected, "{invoice:?} in {memo:?}");
        }
    }

    #[test]
    fn encoded_list_has_every_invoice() {
        assert_eq!(encode_invoice_list(&["A-12", "A-08", "A-09"]).unwrap(), r#"{"A-08":[1,3]}"#);
        let [smallest, largest] = ["0", "9"].map(|digit| digit.repeat(MAX_INVOICE_CHARS));
        let invoices = ["9", "10", "010", "9", "1 2/ä", "7 0/ä", "a\"b", "１", &smallest, &largest];
        let decoded = decode_invoice_list(&encode_invoice_list(&invoices).unwrap()).unwrap();
        assert_eq!(BTreeSet::from_iter(decoded), invoices.map(str::to_owned).into());
        assert_eq!(encode_invoice_list(&[&format!("{largest}9")]), None);
    }

    #[test]
    fn malformed_list_has_no_invoice() {
        let overflow = format!(r#"{{"1":[{}]}}"#, u128::MAX);
        let long_invoice = format!(r#"{{"{}":[1]}}"#, "a".repeat(MAX_INVOICE_CHARS + 1));
        for text in ["", "88, 89", r#"{"1":[-1]}"#, &overflow, &long_invoice] {
            assert_eq!(decode_invoice_list(text), None, "{text}");
        }
    }
}

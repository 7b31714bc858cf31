//! Reads the invoices that a list does not spell out: those inside a range, those that omit their
//! leading digits as in `5088/90`, and those of one word such as `88/89`.

use std::ops::RangeInclusive;

use super::invoice_parser::{Label, is_year, may_be_amount, may_be_date, split_series};

/// The largest difference between neighbours of a sequence. A wider range is read as its two ends.
const MAX_GAP: u64 = 50;
/// A part such as that of `5509/26` is more often a year.
const SHORT_YEARS: RangeInclusive<u64> = 20..=39;
/// The largest difference at which such a part may still be the next invoice.
const MAX_YEAR_GAP: u64 = 3;
const MIN_UNLABELLED_RANGE_DIGIT_COUNT: usize = 4;
const RANGE_MARKS: [char; 4] = ['-', '–', '—', '…'];
const LIST_MARKS: [char; 4] = ['/', '\\', '_', ','];

/// One invoice of a word that lists several.
pub(super) struct SequenceItem {
    pub text: String,
    /// Whether it is no plausible year or common prefix of one invoice number, and is not only implied.
    pub is_explicit: bool,
}

/// Returns `5090` for `5088` and `90`. One digit needs a plural label, because `4711/2` is often a
/// second instalment.
pub(super) fn expand_abbreviation(previous: &str, suffix: &str, label: Label) -> Option<u64> {
    let is_plural = label == Label::Plural;
    if suffix.len() >= previous.len() || !is_plural && (suffix.len() < 2 || is_year(previous)) {
        return None;
    }
    let (first, digits) = (parse_integer(previous)?, parse_integer(suffix)?);
    let modulus = 10u64.checked_pow(suffix.len() as u32)?;
    let gap = (digits + modulus - first % modulus) % modulus;
    let may_be_year = !is_plural && SHORT_YEARS.contains(&digits);
    let max_gap = if may_be_year { MAX_YEAR_GAP } else { MAX_GAP.min(modulus / 2) };
    first.checked_add(gap).filter(|_| (1..=max_gap).contains(&gap))
}

fn parse_integer(text: &str) -> Option<u64> {
    text.bytes().all(|byte| byte.is_ascii_digit()).then(|| text.parse().ok())?
}

/// Returns the invoice after `previous` that `text` names in full or by its last digits.
pub(super) fn find_successor(previous: &str, text: &str, label: Label) -> Option<u64> {
    let (first, number) = (parse_integer(previous)?, parse_integer(text)?);
    let is_close = (1..=MAX_GAP).contains(&number.saturating_sub(first));
    is_close.then_some(number).or_else(|| expand_abbreviation(previous, text, label))
}

/// Iterates over the numbers strictly between `first` and its successor `last`.
pub(super) fn iter_inner_numbers(first: &str, last: u64) -> impl Iterator<Item = u64> {
    parse_integer(first).into_iter().flat_map(move |first| (first..last).skip(1))
}

/// Returns the invoices of `word` if it may be a list or a range, as `INV-5088/90` or `88-91` may.
pub(super) fn list_sequence(word: &str, label: Label) -> Vec<SequenceItem> {
    let (series, digits) = split_series(word);
    let is_mark = |it| RANGE_MARKS.contains(&it) || LIST_MARKS.contains(&it);
    if !(digits.contains(is_mark) || digits.contains("..")) || may_be_amount(digits) {
        return Vec::new();
    }
    let digits = digits.replace("...", "-").replace("..", "-").replace(' ', "");
    let is_range = digits.contains(RANGE_MARKS);
    let parts = Vec::from_iter(digits.split(is_mark));
    let is_plural = label == Label::Plural;
    // `T13-14` is truck 13 on day 14.
    let is_identifier =
        label == Label::Absent && is_range && parts[0].len() < MIN_UNLABELLED_RANGE_DIGIT_COUNT;
    if !is_plural && (is_identifier || is_year(parts[0]) || may_be_date(&digits))
        || is_range && parts.len() > 2
    {
        return Vec::new();
    }
    let create_item =
        |number: &str, is_explicit| SequenceItem { text: format!("{series}{number}"), is_explicit };
    let (mut items, mut previous) = (vec![create_item(parts[0], is_plural)], parts[0].to_owned());
    for part in &parts[1..] {
        let Some(next) = find_successor(&previous, part, label) else { return Vec::new() };
        let is_abbreviated = part.len() < previous.len();
        // `5088/90` is also a way to write a range.
        if is_range || is_abbreviated && parts.len() == 2 {
            let numbers = iter_inner_numbers(&previous, next);
            items.extend(numbers.map(|it| create_item(&it.to_string(), is_range && is_plural)));
        }
        let is_next = parse_integer(&previous).is_some_and(|it| next - it <= it.div_ceil(10));
        let is_explicit = is_plural
            || label == Label::Singular
                && is_next
                && !is_abbreviated
                && !SHORT_YEARS.contains(&next);
        // Otherwise `3/45` would be two invoices.
        if !is_plural && !is_next {
            return Vec::new();
        }
        previous = next.to_string();
        items.push(create_item(&previous, is_explicit));
    }
    items
}

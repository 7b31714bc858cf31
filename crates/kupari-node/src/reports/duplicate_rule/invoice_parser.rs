//! Divides a text into groups of numbers, such as the label and the list of `Your invoices 88, 89`.

use std::ops::Range;

use kupari_client::months::list_months;
use kupari_types::text::fold_text;

use super::invoice_numbers::strip_zero_fraction;
use super::invoice_sequences::expand_abbreviation;
use crate::reports::INVOICE_LABELS;

/// Besides [`INVOICE_LABELS`]: abbreviations, and the stems of compounds such as `Rechnungsnr`.
const OTHER_LABELS: [&str; 11] = [
    "bill",
    "rechnungs",
    "rechn",
    "rech",
    "rg",
    "renr",
    "laskun",
    "fact",
    "fakt",
    "fatura",
    "arve",
];
const PLURAL_LABELS: [&str; 14] = [
    "invoices",
    "bills",
    "invs",
    "rechnungen",
    "factures",
    "facturas",
    "fatture",
    "facturen",
    "fakturor",
    "fakturaer",
    "faktury",
    "laskut",
    "faturas",
    "arved",
];
/// These may be between a label and its number.
const NUMBER_WORDS: [&str; 13] = [
    "n", "no", "nos", "nr", "nrs", "nro", "num", "number", "numbers", "nummer", "numero", "id",
    "ref",
];
const CONJUNCTIONS: [&str; 11] =
    ["and", "und", "u.", "sowie", "ja", "et", "och", "og", "en", "y", "plus"];
/// These do not make an invoice number another one.
const ANNOTATIONS: [&str; 16] = [
    "copy",
    "duplicate",
    "reminder",
    "resent",
    "corrected",
    "overdue",
    "of",
    "kopie",
    "duplikat",
    "mahnung",
    "kopio",
    "muistutus",
    "kopia",
    "copie",
    "rappel",
    "dated",
];
const RANGE_WORDS: [&str; 6] = ["-", "–", "to", "bis", "through", "thru"];
/// Short words in capitals that are no series.
const NON_SERIES_WORDS: [&str; 12] =
    ["OF", "ON", "TO", "DU", "DE", "IN", "FOR", "PER", "VOM", "DUE", "EUR", "VAT"];
const MAX_QUANTITY_DIGIT_COUNT: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Label {
    Absent,
    Singular,
    Plural,
}

impl Label {
    /// Returns how many digits two integers need to be a list without a separator.
    fn get_min_digit_count(self) -> usize {
        match self {
            Self::Absent => MAX_QUANTITY_DIGIT_COUNT + 1,
            Self::Singular => MAX_QUANTITY_DIGIT_COUNT,
            Self::Plural => 1,
        }
    }
}

/// One identifier with a digit.
#[derive(Debug)]
pub(super) struct Item<'a> {
    /// All of its words, as in `RE 2027 / 001`.
    pub text: &'a str,
    /// `text` up to the end of its first word with a digit, and without a year there.
    pub head: &'a str,
    pub precedes_word: bool,
    /// Whether it ends a range that the preceding item starts.
    pub is_range_end: bool,
}

/// One item or a list, with its label.
#[derive(Debug)]
pub(super) struct Group<'a> {
    pub label: Label,
    pub items: Vec<Item<'a>>,
    /// Whether nothing but its label precedes it in the text.
    pub is_at_start: bool,
    /// Whether the text has a word that belongs to no group, and is none of [`ANNOTATIONS`].
    pub has_unknown_word: bool,
}

impl Item<'_> {
    pub fn is_year(&self) -> bool {
        is_year(split_series(self.text).1)
    }

    pub fn may_be_quantity(&self) -> bool {
        self.precedes_word && is_integer(self.text) && self.text.len() <= MAX_QUANTITY_DIGIT_COUNT
    }
}

impl Group<'_> {
    /// The series of `INV-88` is a label too.
    pub fn has_label(&self) -> bool {
        self.label != Label::Absent || fold_letters(split_series(self.items[0].text).0) == "inv"
    }
}

/// What precedes a word.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Gap {
    Space,
    /// A comma or a conjunction, for example.
    Separator,
    /// A bracket or a colon, for example.
    Break,
}

struct Word<'a> {
    text: &'a str,
    start: usize,
    gap: Gap,
    is_range_end: bool,
}

impl Word<'_> {
    fn get_end(&self) -> usize {
        self.start + self.text.len()
    }
}

/// Returns `text` before and from its first digit.
pub(super) fn split_series(text: &str) -> (&str, &str) {
    text.split_at(text.find(is_digit).unwrap_or(text.len()))
}

pub(super) fn is_year(text: &str) -> bool {
    text.len() == 4 && text.parse().is_ok_and(|year: u32| (2000..2100).contains(&year))
}

fn is_digit(character: char) -> bool {
    character.is_ascii_digit()
}

fn has_digit(text: &str) -> bool {
    text.contains(is_digit)
}

fn has_letter(text: &str) -> bool {
    text.contains(char::is_alphabetic)
}

fn is_integer(text: &str) -> bool {
    !text.is_empty() && text.chars().all(is_digit)
}

fn fold_letters(text: &str) -> String {
    let mut letters = fold_text(text);
    letters.retain(char::is_alphabetic);
    letters
}

/// Returns whether `text` may be a day, a month and a year in any order.
pub(super) fn may_be_date(text: &str) -> bool {
    let is_short = |part: &str| part.len() <= 2 && part.parse().is_ok_and(|it: u8| it <= 31);
    let parts = Vec::from_iter(text.split(['.', '/', '-']));
    matches!(parts[..], [first, second, third] if is_short(second)
        && (is_short(first) && (is_short(third) || is_year(third)) || is_year(first) && is_short(third)))
}

/// Returns `5509` for `5509/2026`.
fn strip_year(text: &str) -> &str {
    let parts = text.rsplit_once('/').filter(|(number, year)| has_digit(number) && is_year(year));
    parts.map_or(text, |(number, _)| number)
}

/// Returns whether `text` is a number with two decimals, or has a unit's symbol.
pub(super) fn may_be_amount(text: &str) -> bool {
    let has_cents = text.rsplit_once(['.', ',']).is_some_and(|(_, cents)| cents.len() == 2);
    text.contains(['%', '€', '$', '£']) || has_cents && !has_letter(text)
}

/// `letters` is a result of [`fold_letters`].
fn parse_label(letters: &str) -> Option<Label> {
    // Most words differ from every label in their first two bytes, which are quicker to compare.
    let first_bytes = letters.as_bytes().first_chunk::<2>()?;
    let is_label = |label: &&str| {
        label.as_bytes().first_chunk() == Some(first_bytes)
            && (letters.strip_prefix(label))
                .is_some_and(|it| it.is_empty() || NUMBER_WORDS.contains(&it))
    };
    if INVOICE_LABELS.iter().chain(&OTHER_LABELS).any(is_label) && !PLURAL_LABELS.contains(&letters)
    {
        return Some(Label::Singular);
    }
    PLURAL_LABELS.iter().any(is_label).then_some(Label::Plural)
}

/// Returns whether `word` introduces several invoices, as `Invoices` does.
pub fn is_plural_label(word: &str) -> bool {
    parse_label(&fold_letters(word)) == Some(Label::Plural)
}

/// Returns whether two integers differ by at most a tenth, as invoices of one supplier usually do.
fn are_close(left: &str, right: &str) -> bool {
    let numbers = left.parse::<u64>().ok().zip(right.parse::<u64>().ok());
    numbers.is_some_and(|(left, right)| left.abs_diff(right) <= left.max(right).div_ceil(10))
}

fn have_same_format(left: &str, right: &str) -> bool {
    let get_format = |text: &str| fold_text(&text.replace(is_digit, ""));
    get_format(left) == get_format(right)
}

/// Returns whether two adjacent words are two identifiers even without a separator, and not the parts
/// of one such as `2027 001`. Integers need `min_digit_count` digits.
fn are_list_items(left: &str, right: &str, min_digit_count: usize) -> bool {
    if is_integer(left) && is_integer(right) {
        return left.len().max(right.len()) >= min_digit_count
            && !is_year(left)
            && are_close(left, right);
    }
    let is_identifier = |text: &str| has_digit(text) && !may_be_date(text) && !may_be_amount(text);
    is_identifier(left)
        && is_identifier(right)
        && have_same_format(left, right)
        && (has_letter(left) || left.len() > MAX_QUANTITY_DIGIT_COUNT + 1)
}

/// Returns the length of a label that touches its number, as in `Rechnung-4711` or `No.4711`. That of
/// `INV-4711` is its series, and stays.
fn find_attached_label(word: &str) -> Option<usize> {
    let (prefix, number) = split_series(word);
    if prefix.is_empty() || number.is_empty() {
        return None;
    }
    let letters = fold_letters(prefix);
    let is_abbreviation = prefix.contains(['.', '°', 'º']);
    let is_label = match &*letters {
        "inv" | "rg" => is_abbreviation,
        "no" | "nr" | "nro" => true,
        letters => {
            parse_label(letters).is_some() || is_abbreviation && NUMBER_WORDS.contains(&letters)
        }
    };
    if is_label {
        return Some(prefix.len());
    }
    // As in `No.INV-4711`.
    let (label, _) = prefix.split_once('.')?;
    let letters = fold_letters(label);
    (parse_label(&letters).is_some() || NUMBER_WORDS.contains(&&*letters))
        .then_some(label.len() + 1)
}

/// Returns the index of the punctuation between a number and a label or an ordinary word, as in
/// `9981/Invoice` or `4711-Oulu`. A month or a code in capitals is a part of its number.
fn find_attached_word(word: &str) -> Option<usize> {
    let mut indexes = word.match_indices(['/', '-', '_']).map(|(index, _)| index);
    indexes.find(|&index| {
        let suffix = &word[index + 1..];
        if !word[..index].ends_with(is_digit) || !suffix.starts_with(char::is_alphabetic) {
            return false;
        }
        let letters = fold_letters(split_series(suffix).0);
        // `INV-1/INV-2` is a list.
        parse_label(&letters).is_some() && !(has_digit(suffix) && has_letter(&word[..index]))
            || !has_digit(suffix)
                && letters.len() > 2
                && suffix.contains(char::is_lowercase)
                && list_months(&letters).is_empty()
    })
}

/// Appends the `range` of `text`, which has no space, as one word or as several.
fn push_word<'a>(words: &mut Vec<Word<'a>>, text: &'a str, range: Range<usize>, mut gap: Gap) {
    let (mut start, mut word) = (range.start, &text[range]);
    if let Some(index) = find_attached_word(word) {
        push_word(words, text, start..start + index, gap);
        return push_word(words, text, start + index + 1..start + word.len(), Gap::Break);
    }
    if let Some(length) = find_attached_label(word) {
        words.push(Word { text: &word[..length], start, gap, is_range_end: false });
        (start, word, gap) = (start + length, &word[length..], Gap::Space);
    }
    if has_digit(word) {
        word = word.trim_end_matches(['.', '!', '?']);
        // After another number, `1250.00` is its amount.
        if !(may_be_amount(word) && words.iter().any(|it| has_digit(it.text))) {
            word = strip_zero_fraction(word);
        }
        // As in `5509/04.01.2026`.
        if let Some((number, date)) = word.split_once(['/', ','])
            && has_digit(number)
            && date.contains('.')
            && may_be_date(date)
        {
            word = number;
        }
        // As in `INV-4711-copy`.
        if let Some((number, suffix)) = word.rsplit_once(['-', '_', '/'])
            && !has_digit(suffix)
            && ANNOTATIONS.contains(&&*fold_text(suffix))
        {
            word = number;
        }
    }
    // Each item of a list has a digit.
    if !word.trim_start_matches(|it| !is_digit(it)).contains([',', '/', '-']) {
        return words.push(Word { text: word, start, gap, is_range_end: false });
    }
    let label = words.iter().rev().take(2).find_map(|it| parse_label(&fold_letters(it.text)));
    let min_digit_count = label.unwrap_or(Label::Absent).get_min_digit_count();
    let is_list = |separator: &char| {
        let parts = Vec::from_iter(word.split(*separator));
        (*separator != '-' || label == Some(Label::Plural) && parts.len() == 2)
            && parts.len() > 1
            && !may_be_date(word)
            && parts.windows(2).all(|pair| are_list_items(pair[0], pair[1], min_digit_count))
    };
    let separator = [',', '/', '-'].into_iter().find(is_list);
    for (index, part) in word.split(|it| Some(it) == separator).enumerate() {
        let is_range_end = index > 0 && separator == Some('-');
        words.push(Word { text: part, start, gap, is_range_end });
        (start, gap) = (start + part.len() + 1, Gap::Separator);
    }
}

fn split_words(text: &str) -> Vec<Word<'_>> {
    let (mut words, mut start, mut gap) = (Vec::new(), 0, Gap::Space);
    for (index, character) in text.char_indices().chain([(text.len(), ' ')]) {
        let is_in_number =
            || text[..index].ends_with(is_digit) && text[index + 1..].starts_with(is_digit);
        let next_gap = match character {
            ',' if is_in_number() => continue,
            ',' | ';' | '+' | '&' | '|' => Gap::Separator,
            '(' | ')' | '[' | ']' | ':' | '#' | '"' => Gap::Break,
            _ if character.is_whitespace() => Gap::Space,
            _ => continue,
        };
        if start < index {
            if CONJUNCTIONS.iter().any(|it| it.eq_ignore_ascii_case(&text[start..index]))
                && words.last().is_some_and(|it: &Word| has_digit(it.text))
            {
                gap = Gap::Separator;
            } else {
                push_word(&mut words, text, start..index, gap);
                gap = Gap::Space;
            }
        }
        if gap == Gap::Space || next_gap == Gap::Separator {
            gap = next_gap;
        }
        start = index + character.len_utf8();
    }
    words
}

struct Parser<'a> {
    text: &'a str,
    words: Vec<Word<'a>>,
    is_invoice_field: bool,
}

impl<'a> Parser<'a> {
    /// Returns the word at `index`, if only a space precedes it.
    fn get_adjacent_word(&self, index: usize) -> Option<&'a str> {
        self.words.get(index).filter(|word| word.gap == Gap::Space).map(|word| word.text)
    }

    /// Returns whether the word at `index` follows a space, and has letters but no digit.
    fn is_plain_word(&self, index: usize) -> bool {
        self.get_adjacent_word(index).is_some_and(|word| has_letter(word) && !has_digit(word))
    }

    /// Returns the item that starts at the word `start`, and the index after it.
    fn parse_item(&self, start: usize, label: Label) -> Option<(Item<'a>, usize)> {
        let first = self.words.get(start)?;
        let is_long_number = |text: &str| {
            is_integer(text) && text.len() > MAX_QUANTITY_DIGIT_COUNT && !is_year(text)
        };
        let may_be_long =
            label != Label::Absent && self.get_adjacent_word(start + 1).is_some_and(is_long_number);
        let is_series = (1..=2 + usize::from(may_be_long)).contains(&first.text.len())
            && first.text.chars().all(char::is_uppercase)
            && !NON_SERIES_WORDS.contains(&first.text)
            && !NUMBER_WORDS.contains(&&*fold_text(first.text));
        let head_index = start + usize::from(is_series);
        let head = if is_series { self.get_adjacent_word(head_index)? } else { first.text };
        if !has_digit(head) || head.contains(['%', '€', '$', '£']) {
            return None;
        }
        let min_digit_count = label.get_min_digit_count();
        let mut end = head_index + 1;
        while let Some(word) = self.get_adjacent_word(end) {
            let is_joiner = matches!(word, "/" | "-");
            let Some(part) = self.get_adjacent_word(end + usize::from(is_joiner)) else { break };
            let is_suffix = part.len() == 1 && part.chars().all(char::is_uppercase);
            let is_next_item = are_list_items(self.words[end - 1].text, part, min_digit_count)
                && end == head_index + 1
                || label == Label::Plural
                    && is_year(head)
                    && is_year(part)
                    && end == head_index + 1;
            let is_number =
                has_digit(part) && !has_letter(part) && !may_be_date(part) && !may_be_amount(part);
            let is_next_series = self.get_adjacent_word(end + 1).is_some_and(has_digit);
            let next_index = end + 1 + usize::from(is_joiner);
            // As in `5509 12 pallets`.
            let is_quantity = is_long_number(head)
                && part.len() <= MAX_QUANTITY_DIGIT_COUNT
                && self.is_plain_word(next_index);
            if is_next_item || is_quantity || !(is_number || is_suffix && !is_next_series) {
                break;
            }
            end = next_index;
        }
        let item = Item {
            text: &self.text[first.start..self.words[end - 1].get_end()],
            head: strip_year(&self.text[first.start..self.words[head_index].get_end()]),
            precedes_word: self.is_plain_word(end),
            is_range_end: first.is_range_end,
        };
        Some((item, end))
    }

    /// Returns the item of a list that follows `previous` at the word `index`, and the index after it.
    fn parse_next_item(
        &self,
        previous: &Item,
        index: usize,
        label: Label,
    ) -> Option<(Item<'a>, usize)> {
        let word = self.words.get(index).filter(|word| word.gap != Gap::Break)?;
        if may_be_amount(previous.text) && label == Label::Absent && !self.is_invoice_field {
            return None;
        }
        let is_range = RANGE_WORDS.contains(&word.text);
        let (mut item, end) =
            self.parse_item(index + usize::from(is_range || word.text == "/"), label)?;
        item.is_range_end |= is_range;
        let (left, right) = (previous.text, item.text);
        let is_separated = word.gap == Gap::Separator;
        let min_digit_count = if is_separated { 1 } else { label.get_min_digit_count() };
        let is_abbreviated = (is_separated || is_range)
            && (label != Label::Absent || self.is_invoice_field)
            && !item.may_be_quantity()
            && expand_abbreviation(split_series(left).1, right, label).is_some();
        let is_item = if are_list_items(left, right, min_digit_count) || is_abbreviated {
            true
        } else if may_be_date(right)
            || may_be_amount(right)
            || item.may_be_quantity()
            || item.is_year() && !are_close(split_series(left).1, split_series(right).1)
        {
            false
        } else if label == Label::Plural {
            is_separated || have_same_format(left, right)
        } else {
            // `INV-6001, 6002` omits the second series.
            let omits_series = is_integer(right) && are_close(split_series(left).1, right);
            (is_separated || is_range) && omits_series
                || is_separated
                    && (have_same_format(left, right)
                        && !item.precedes_word
                        && (self.is_invoice_field || left.len() == right.len()))
        };
        is_item.then_some((item, end))
    }
}

/// In the invoice field, `No.` is a label by itself.
pub(super) fn parse_groups(text: &str, is_invoice_field: bool) -> Vec<Group<'_>> {
    if !has_digit(text) {
        return Vec::new();
    }
    let parser = Parser { text, words: split_words(text), is_invoice_field };
    let (mut groups, mut index) = (Vec::new(), 0);
    let (mut label, mut has_unknown_word, mut follows_separator) = (Label::Absent, false, false);
    while let Some(word) = parser.words.get(index) {
        if word.gap == Gap::Separator {
            (label, follows_separator) = (Label::Absent, true);
        }
        let letters = (!has_digit(word.text)).then(|| fold_letters(word.text));
        if let Some(next_label) = letters.as_deref().and_then(parse_label) {
            (label, index) = (next_label, index + 1);
        } else if let Some((item, end)) = parser.parse_item(index, label) {
            // As in `Invoices 88 (100.00), 89 (200.00)` or `Invoices no. 88, no. 89`.
            let list = groups.iter_mut().rfind(|it: &&mut Group| it.label == Label::Plural);
            if let Some(list) = list.filter(|_| follows_separator && label == Label::Absent)
                && have_same_format(list.items[0].text, item.text)
                && !may_be_amount(item.text)
                && !(item.is_year()
                    || item.may_be_quantity() && !are_close(list.items[0].text, item.text))
            {
                list.items.push(item);
                (index, follows_separator) = (end, false);
                continue;
            }
            let mut items = vec![item];
            (index, follows_separator) = (end, false);
            while let Some((item, end)) =
                parser.parse_next_item(&items[items.len() - 1], index, label)
            {
                items.push(item);
                index = end;
            }
            let is_at_start = groups.is_empty() && !has_unknown_word;
            groups.push(Group { label, items, is_at_start, has_unknown_word });
            label = Label::Absent;
        } else {
            match letters.as_deref() {
                Some(letters) if NUMBER_WORDS.contains(&letters) => {
                    if is_invoice_field && label == Label::Absent && groups.is_empty() {
                        label = Label::Singular;
                    }
                }
                Some("") => {}
                letters => {
                    has_unknown_word |= !letters.is_some_and(|it| ANNOTATIONS.contains(&it));
                    (label, follows_separator) = (Label::Absent, false);
                }
            }
            index += 1;
        }
    }
    groups.iter_mut().for_each(|group| group.has_unknown_word = has_unknown_word);
    groups
}

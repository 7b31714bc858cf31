//! The rows above the header that need the user's decision. A title never sets a field.

use jiff::ZonedDateTime;
use jiff::civil::Date;
use kupari_files::table::Record;

use super::date_shapes::{TextKind, has_unread_date, is_range_separator};
use super::vocabulary::{MAX_TERM_BYTES, VOCABULARY, list_terms, normalize_term};
use crate::dates::{DateParser, ParsedDate};
use crate::profile::{Field, Profile};
use crate::validate::Validator;

/// Bounds the work per title.
const MAX_TITLE_BYTES: usize = 2_048;
/// The length of a date such as `15 Mar 2027`, or a label such as `date of payment`.
const MAX_PHRASE_WORD_COUNT: usize = 3;
/// No member's name has one of these.
const NAME_DELIMITERS: [char; 13] =
    ['"', '\'', '‘', '’', '“', '”', '„', '«', '»', '/', '<', '>', '*'];

/// Returns the non-empty fields of `title` as one text.
pub fn format_title(title: &Record) -> String {
    let text = Vec::from_iter(title.iter_fields().filter(|field| !field.is_empty())).join(" ");
    text[..text.floor_char_boundary(MAX_TITLE_BYTES)].to_owned()
}

/// Returns the `title` with each cell after its label, if `previous` is a row of such labels as
/// `Company,Due date`.
fn apply_label_row(previous: &Record, title: &Record) -> Option<String> {
    let labels = Vec::from_iter(previous.iter_fields().filter(|field| !field.is_empty()));
    let is_label = |label: &&str| {
        let term = normalize_term(label);
        VOCABULARY.title_labels.contains(&term) || VOCABULARY.deadline_labels.contains(&term)
    };
    let cells = title.iter_fields().enumerate().filter(|(_, cell)| !cell.is_empty());
    let words = cells.flat_map(|(index, cell)| [previous.get_field(index), cell]);
    (labels.len() > 1 && labels.iter().all(is_label) && title.source.len() <= MAX_TITLE_BYTES)
        .then(|| Vec::from_iter(words).join(" "))
}

/// Returns the texts of the `records` that `profile` does not ignore, and that have another member's name,
/// a blocking phrase, a date that may be in the future, or the label of a payment date without a readable date.
pub fn list_unclear_titles(
    records: &[Record],
    profile: &Profile,
    validator: &Validator,
    parser: &DateParser,
    now: &ZonedDateTime,
) -> Vec<String> {
    let titles = Vec::from_iter(records.iter().map(format_title));
    let has_date = |title: &String| {
        let words = split_words(title);
        (0..words.len()).any(|index| !parse_leading_date(&words[index..], parser).is_empty())
    };
    let is_unclear = |&(index, title): &(usize, &String)| {
        // A title that is only a date's label applies to the next one.
        let label = titles[..index].last().filter(|label| {
            let term = list_terms(label).concat();
            VOCABULARY.deadline_labels.contains(&term)
                || has_payment_date_label(&list_terms(label)) && !label.contains(char::is_numeric)
        });
        let title = &(records[..index].last())
            .and_then(|previous| apply_label_row(previous, &records[index]))
            .unwrap_or_else(|| label.map_or(title.clone(), |label| format!("{label} {title}")));
        let (words, terms) = (split_words(title), list_terms(title));
        let names = words.iter().flat_map(|word| word.split(NAME_DELIMITERS));
        let mut members = names.filter_map(|name| validator.find_member(trim_word(name)));
        members.any(|name| name != validator.payer)
            || VOCABULARY.has_blocking_phrase(&terms)
            || VOCABULARY.has_prohibition(&terms)
            || has_unread_date(title, TextKind::Title, parser, now.date())
            || has_future_date(&words, parser, now)
            || has_payment_date_label(&terms) && !titles[index..].iter().take(2).any(has_date)
    };
    let titles = titles.iter().enumerate().filter(is_unclear).map(|(_, title)| title.clone());
    titles.filter(|title| !profile.ignores_title(title)).collect()
}

fn is_payment_date_label(term: &str) -> bool {
    VOCABULARY.is_field_name(term, Field::PaymentDate)
}

fn has_payment_date_label(terms: &[String]) -> bool {
    let mut labels = (1..=MAX_PHRASE_WORD_COUNT).flat_map(|word_count| terms.windows(word_count));
    labels.any(|label| is_payment_date_label(&label.concat()))
}

/// Like `has_payment_date_label`, but skips a label such as `Last payment date`.
fn has_current_payment_date_label(terms: &[String]) -> bool {
    (0..terms.len()).any(|start| {
        let mut labels =
            (1..=MAX_PHRASE_WORD_COUNT).filter_map(|count| terms[start..].get(..count));
        labels.any(|label| is_payment_date_label(&label.concat()))
            && !terms[..start].last().is_some_and(|term| VOCABULARY.history_words.contains(term))
    })
}

/// Returns whether `text` has the label of a payment date, and a date that may be in the future.
pub fn has_later_payment_date(text: &str, parser: &DateParser, now: &ZonedDateTime) -> bool {
    text.contains(char::is_numeric)
        && text.contains(' ')
        && has_current_payment_date_label(&list_terms(text))
        && (has_future_date(&split_words(text), parser, now)
            || has_unread_date(text, TextKind::Cell, parser, now.date()))
}

/// Returns whether the free text `note` has a blocking phrase or a future date.
pub fn is_unclear_note(note: &str, parser: &DateParser, now: &ZonedDateTime) -> bool {
    let note = &note[..note.floor_char_boundary(MAX_TITLE_BYTES)];
    let words = split_words(note);
    // `has_future_date` is too slow to run on every row of a large file.
    let is_future = |words: &[&str]| {
        let dates = parser.list_interpretations(trim_word(&words.join(" ")));
        dates.iter().any(|date| date.time.date() > now.date())
    };
    let is_future_date =
        |word: &&str| word.matches(['.', '/', '-']).count() >= 2 && is_future(&[word]);
    let is_written_date = |words: &[&str]| {
        trim_word(words[2]).parse().is_ok_and(|year: i16| year >= now.year())
            && words[..2].iter().any(|word| word.starts_with(char::is_numeric))
            && is_future(words)
    };
    let has_date = words.iter().any(is_future_date) || words.windows(3).any(is_written_date);
    VOCABULARY.has_blocking_phrase(&list_terms(note))
        || VOCABULARY.forbids_payment(note)
        || has_later_payment_date(note, parser, now)
        || has_date && has_future_date(&words, parser, now)
}

/// Returns whether `cell`, of a column with no known meaning, may forbid or delay its row's payment.
pub fn is_instruction(cell: &str, parser: &DateParser, now: &ZonedDateTime) -> bool {
    let term = normalize_term(&cell[..cell.floor_char_boundary(MAX_TERM_BYTES)]);
    VOCABULARY.blocking_values.contains(&term)
        || VOCABULARY.flag_values.contains(&term)
        || parser
            .list_interpretations(cell)
            .last()
            .is_some_and(|date| date.time.date() > now.date())
        || is_unclear_note(cell, parser, now)
}

/// Splits at spaces and brackets, after a label's colon, and around the dash of `1.1.-31.3.2027`.
fn split_words(title: &str) -> Vec<&str> {
    let words =
        title.split(|character: char| character.is_whitespace() || "=;()[]_".contains(character));
    let parts = words.flat_map(|word| {
        let period = word.split_once(['-', '–']).filter(|(start, _)| start.contains(['.', '/']));
        let labelled =
            word.split_once(':').filter(|(label, _)| label.ends_with(char::is_alphabetic));
        match (labelled, period) {
            (Some((label, value)), _) => [label, value, ""],
            (_, Some((start, end))) if word.starts_with(char::is_numeric) => [start, "-", end],
            _ => [word, "", ""],
        }
    });
    parts.filter(|word| !word.is_empty()).collect()
}

fn trim_word(word: &str) -> &str {
    word.trim_end_matches([',', '.', ':', '!', '*'])
}

fn parse_leading_date(words: &[&str], parser: &DateParser) -> Vec<ParsedDate> {
    let texts =
        (1..=words.len().min(MAX_PHRASE_WORD_COUNT)).rev().map(|count| words[..count].join(" "));
    let mut dates = texts.map(|text| parser.list_interpretations(trim_word(&text)));
    dates.find(|dates| !dates.is_empty()).unwrap_or_default()
}

/// Returns whether `words` have a future date that is neither a deadline nor the end of a period.
fn has_future_date(words: &[&str], parser: &DateParser, now: &ZonedDateTime) -> bool {
    let terms = list_terms(&words.join(" "));
    // As in `Created 1.1.2027 23.12.28`.
    let is_time_of_day = |index: usize| {
        index > 1
            && VOCABULARY.is_export_label(&list_terms(&words[..index - 1].join(" ")))
            && !parser
                .list_interpretations(trim_word(&words[index - 1..=index].join(" ")))
                .is_empty()
    };
    (0..words.len()).filter(|&index| !is_time_of_day(index)).any(|index| {
        let dates = parse_leading_date(&words[index..], parser);
        let days: Vec<Date> = dates.iter().map(|date| date.time.date()).collect();
        let label =
            list_terms(&words[index.saturating_sub(MAX_PHRASE_WORD_COUNT)..index].join(" "));
        let mut label_suffixes = (0..label.len()).map(|start| label[start..].concat());
        // The time of day counts only after such a label: an export's own time may be in another zone.
        if label_suffixes.clone().any(|term| is_payment_date_label(&term)) {
            let is_due = |date: &ParsedDate| {
                date.to_timestamp(now.time_zone()).is_ok_and(|time| time <= now.timestamp())
            };
            return !dates.iter().all(is_due);
        }
        // The file's own date has a past reading after an export's label, or is today after a word like `Run`.
        let is_own_date =
            || match label_suffixes.clone().any(|term| VOCABULARY.export_labels.contains(&term)) {
                true => days.first() <= Some(&now.date()),
                false => {
                    days.contains(&now.date())
                        && label.last().is_none_or(|term| VOCABULARY.list_labels.contains(term))
                        && !has_payment_date_label(&terms)
                }
            };
        days.last() > Some(&now.date())
            && !is_own_date()
            && !label_suffixes.any(|term| VOCABULARY.deadline_labels.contains(&term))
            && !ends_with_period_start(&words[..index], parser)
            && !days.iter().all(|&end| follows_past_day(&words[..index], end, now.date()))
    })
}

/// Returns whether `words` end like `1.1.2027 -`, `1.1. to` or `8 January -`.
fn ends_with_period_start(words: &[&str], parser: &DateParser) -> bool {
    let [earlier @ .., separator] = words else { return false };
    is_range_separator(separator)
        && (1..=earlier.len().min(MAX_PHRASE_WORD_COUNT)).any(|word_count| {
            let start = earlier[earlier.len() - word_count..].join(" ");
            let with_year = match start.ends_with('.') {
                true => Some(format!("{start}2000")),
                false => start.ends_with(char::is_alphabetic).then(|| format!("{start} 2000")),
            };
            let mut texts = [trim_word(&start)].into_iter().chain(with_year.as_deref());
            texts.any(|text| !parser.list_interpretations(text).is_empty())
        })
}

/// Returns whether `words` end like `Payments 1 -`, with a day of the month of `end` that is not after `today`.
/// In `Run 1 - 28 January`, the number is that of the run.
pub fn follows_past_day(words: &[&str], end: Date, today: Date) -> bool {
    let [.., label, day, separator] = words else { return false };
    let start = trim_word(day).parse().ok().and_then(|day| end.with().day(day).build().ok());
    is_range_separator(separator)
        && VOCABULARY.period_labels.contains(&normalize_term(label))
        && start.is_some_and(|start| start <= today)
}

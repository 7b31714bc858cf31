//! The payer and the date of payment that a row above the header may state.
//!
//! As in a column, every reading of every date counts as the date of payment, unless the date's own
//! label shows otherwise or it ends a period that starts in the same notation. So an unknown wording
//! refuses the file, and never pays it early.

use anyhow::{Context, Result, ensure};
use jiff::civil::{DateTime, Time};
use jiff::{ToSpan, ZonedDateTime};
use kupari_client::time::parse_timestamp;
use kupari_files::table::{Record, normalize_column_name};

use super::constraints::{
    DATE_COLUMNS, DATE_LABELS, TitleDate, has_date_suffix, has_prefix, is_unrelated_name,
    is_unrelated_word, list_cell_readings,
};
use super::dates::{is_month_and_year, list_date_readings, split_zone};
use crate::calendar_names::is_weekday_name;
use crate::time_zone::convert_local_time;
use crate::validate::Validator;

/// Bounds the work per title.
const MAX_WORD_COUNT: usize = 256;
/// The length of a date such as `Monday, 15th of March 2027`.
const MAX_DATE_WORD_COUNT: usize = 5;
/// The length of a time such as `at 1:00 PM EST`.
const MAX_TIME_WORD_COUNT: usize = 4;
const TIME_PREPOSITIONS: [&str; 3] = ["at", "klo", "um"];
/// The greatest age of a reading that is taken for the file's own date.
const MAX_FILE_AGE_DAYS: i8 = 3;
/// The singular words by which a title names the file.
const FILE_NAMES: [&str; 8] =
    ["payment", "payroll", "run", "batch", "report", "list", "file", "export"];
const PAYMENT_WORD_PREFIXES: [&str; 5] = ["pay", "paid", "execut", "transfer", "schedul"];
/// Other words by which a label may name the payment.
const RELEASE_WORDS: [&str; 6] =
    ["release", "send", "process", "processing", "effective", "settlement"];
/// Like [`RELEASE_WORDS`], but as prefixes, and mostly in other languages.
const RELEASE_PREFIXES: [&str; 12] = [
    "remit",
    "valuta",
    "zahl",
    "ausführ",
    "überweis",
    "maksu",
    "betal",
    "betaal",
    "paiement",
    "exécut",
    "virement",
    "pago",
];
/// A field that ends with one of these, before an optional `by`, is a report's setting. Its value may be `Due date`.
const SETTING_WORDS: [&str; 11] = [
    "sort",
    "sorted",
    "sorting",
    "grouped",
    "grouping",
    "filter",
    "filtered",
    "selection",
    "criteria",
    "basis",
    "aged",
];
/// After one of these, `by` introduces a person or a column, and no deadline.
const AGENT_WORDS: [&str; 12] = [
    "sort",
    "sorted",
    "group",
    "grouped",
    "ordered",
    "prepared",
    "created",
    "printed",
    "exported",
    "checked",
    "approved",
    "authorized",
];
/// Alone, each of these is the label of a date. Among other words it may be a value, such as `Acme Delivery`.
const EVENT_WORDS: [&str; 9] =
    ["eta", "etd", "delivery", "arrival", "departure", "pickup", "expires", "expiry", "maturity"];
/// Below one of these, `Delivery` may be a value.
const CATEGORY_WORDS: [&str; 10] = [
    "status",
    "type",
    "category",
    "department",
    "service",
    "purpose",
    "description",
    "group",
    "run",
    "batch",
];
const MAX_TAX_RATE_DIGITS: usize = 3;
const TAX_WORDS: [&str; 4] = ["vat", "tax", "taxes", "gst"];
/// The words between the negation and one of [`TAX_WORDS`] in a note such as `not inclusive of VAT`.
const TAX_NOTE_WORDS: [&str; 8] =
    ["include", "inclusive", "contain", "subject", "of", "to", "any", "sales"];
/// The words that may stand between a date and the word that says what it is.
const FILLER_WORDS: [&str; 10] = ["", "date", "dated", "day", "on", "at", "of", "the", "is", "up"];
/// A date after one of these is a deadline, the end of a period or the time of an export.
const OTHER_DATE_WORDS: [&str; 14] = [
    "due",
    "deadline",
    "by",
    "before",
    "latest",
    "period",
    "ends",
    "ended",
    "ending",
    "created",
    "printed",
    "exported",
    "generated",
    "number",
];
/// One of these joins the two ends of a period. A dash has no alphanumeric character.
const RANGE_WORDS: [&str; 13] =
    ["", "to", "until", "till", "through", "thru", "bis", "au", "al", "hasta", "tot", "til", "do"];
/// With one of these, a deadline or the end of a period may be the earliest date of payment.
const NEGATIONS: [&str; 6] = ["not", "never", "dont", "cannot", "nothing", "none"];
const DEFERRAL_PREFIXES: [&str; 14] = [
    "hold",
    "held",
    "withh",
    "wait",
    "defer",
    "delay",
    "postpon",
    "suspend",
    "block",
    "freez",
    "frozen",
    "stop",
    "moved",
    "reschedul",
];

/// Splits `word` after each colon that is not part of a time of day.
fn split_labels(word: &str) -> impl Iterator<Item = &str> {
    let mut previous = ' ';
    word.split_inclusive(move |character| {
        !std::mem::replace(&mut previous, character).is_ascii_digit() && character == ':'
    })
}

/// Splits a period without spaces, such as `1.1.-31.3.2027` or `1-28`, around its dash.
fn split_period(word: &str) -> [&str; 3] {
    let is_period = |(start, end): &(&str, &str)| {
        let starts_with_digit =
            |text: &str| text.starts_with(|character: char| character.is_ascii_digit());
        let has_days = starts_with_digit(start) && start.len() <= 3 && end.len() <= 2;
        starts_with_digit(end)
            && !end.contains(['-', ':'])
            && (end.contains(['.', '/']) || has_days)
    };
    let ends = word.split_once(['–', '—']).or(word.split_once('-').filter(is_period));
    ends.map_or([word, "", ""], |(start, end)| [start, "-", end])
}

/// The words of one title.
#[derive(Default)]
struct TitleWords<'a> {
    words: Vec<&'a str>,
    /// By word index.
    field_indexes: Vec<usize>,
}

impl<'a> TitleWords<'a> {
    fn new(title: &'a Record) -> Self {
        let is_separator =
            |character: char| character.is_whitespace() || "=,;()[]\"!*".contains(character);
        let words = title.iter_fields().enumerate().flat_map(|(field_index, field)| {
            let words = field.split(is_separator).flat_map(split_labels).flat_map(split_period);
            words.filter(|word| !word.is_empty()).map(move |word| (word, field_index))
        });
        let (words, field_indexes) = words.take(MAX_WORD_COUNT).unzip();
        Self { words, field_indexes }
    }

    fn is_field_start(&self, word_index: usize) -> bool {
        word_index == 0 || self.field_indexes[word_index - 1] != self.field_indexes[word_index]
    }

    fn get_field_words(&self, field_index: usize) -> &[&'a str] {
        let count_words = |end| self.field_indexes.partition_point(|&index| index < end);
        &self.words[count_words(field_index)..count_words(field_index + 1)]
    }

    /// Returns whether a date is the next text after the field at `field_index`.
    fn has_date_after(&self, field_index: usize, now: &ZonedDateTime) -> bool {
        let word_index = self.field_indexes.partition_point(|&index| index <= field_index);
        find_date(&self.words[word_index..], true, now).is_some()
    }

    fn is_category(&self, field_index: usize) -> bool {
        let names = normalize_words(self.get_field_words(field_index));
        names.last().is_some_and(|name| CATEGORY_WORDS.contains(&&**name))
    }

    /// Returns whether the field at `field_index` belongs to a key and a value in its own row, as in
    /// `Sorted by,Due date`, and so is not the label of the field below.
    fn is_key_or_value(&self, field_index: usize, now: &ZonedDateTime) -> bool {
        let words = self.get_field_words(field_index);
        let key_index = self.field_indexes.iter().rev().find(|&&index| index < field_index);
        let key_words = key_index.map_or(&[][..], |&index| self.get_field_words(index));
        let [names, key_names] = [words, key_words].map(normalize_words);
        let is_value = match Vec::from_iter(key_names.iter().map(String::as_str))[..] {
            [.., "order" | "group", "by"] | [.., "based", "on"] => true,
            [.., name, "by" | "on" | "order" | "key"] | [.., name] => SETTING_WORDS.contains(&name),
            [] => false,
        };
        is_value
            || has_colon(key_words) && !has_colon(words)
            || names
                .array_windows()
                .any(|[name, next]| AGENT_WORDS.contains(&&**name) && next == "by")
            || self.has_date_after(field_index, now)
    }
}

fn normalize_words(words: &[&str]) -> Vec<String> {
    words.iter().map(|word| normalize_column_name(word)).collect()
}

fn has_digit(word: &&str) -> bool {
    word.contains(|character: char| character.is_ascii_digit())
}

fn has_colon(label: &[&str]) -> bool {
    label.last().is_some_and(|word| word.ends_with(':'))
}

fn is_payment_word(word: &str) -> bool {
    has_prefix(word, &PAYMENT_WORD_PREFIXES)
}

/// Fails if `title` names another member as the payer, as in `Payer: NAME` or `Payments from NAME`.
pub fn check_title_payer(title: &Record, validator: &Validator) -> Result<()> {
    let (words, payer) = (TitleWords::new(title).words, &validator.payer);
    let names = normalize_words(&words);
    let names: Vec<_> = names.iter().map(String::as_str).collect();
    for (index, word) in words.iter().enumerate() {
        let is_payer = match names[..index] {
            ["from"] | [.., "payer" | "debtor"] | [.., "payer" | "debtor", "" | "name" | "is"] => {
                true
            }
            [.., previous, "from" | "by"] => is_payment_word(previous),
            _ => false,
        };
        let name = validator.find_member(word.trim_end_matches(['.', ':'])).unwrap_or(payer);
        ensure!(
            !is_payer || name == payer,
            "the payer is {name:?}, but the paying member is {payer:?}"
        );
    }
    Ok(())
}

/// Returns the latest date in `titles` that may be a date of payment. Its time of day counts only
/// after a label such as `Execution date`.
pub fn find_title_date(titles: &[Record], now: &ZonedDateTime) -> Result<TitleDate> {
    let mut reader = DateReader::default();
    for title in titles {
        let words = TitleWords::new(title);
        reader.read_title(&words, now).with_context(|| format!("line {}", title.line))?;
        reader.previous_title = words;
    }
    Ok(reader.latest)
}

#[derive(Default)]
struct DateReader<'a> {
    latest: TitleDate,
    previous_title: TitleWords<'a>,
    /// The formats that read the previous date.
    previous_format_mask: u32,
}

impl<'a> DateReader<'a> {
    fn read_title(&mut self, title: &TitleWords<'a>, now: &ZonedDateTime) -> Result<()> {
        let all_names =
            [&self.previous_title.words, &title.words].map(|words| normalize_words(words));
        let is_deferral = all_names.iter().any(|names| has_deferral(names));
        let is_between = all_names.iter().flatten().any(|name| name == "between");
        let is_range_word = |name: &str| RANGE_WORDS.contains(&name) || name == "and" && is_between;
        let (mut label, mut rest, mut previous_date) =
            (Vec::new(), &title.words[..], String::new());
        while let [word, later_words @ ..] = rest {
            let word_index = title.words.len() - rest.len();
            let is_field_start = title.is_field_start(word_index);
            if label.iter().all(|word| TIME_PREPOSITIONS.contains(word))
                && is_time_word(word, &previous_date, is_field_start)
            {
                (label, rest) = (Vec::new(), later_words);
                continue;
            }
            let field_index = title.field_indexes[word_index];
            if is_field_start
                && (find_date(rest, true, now).is_some()
                    || starts_with_month(rest)
                        && !self.previous_title.has_date_after(field_index, now))
            {
                let upper_label = self.previous_title.get_field_words(field_index);
                let is_upper_paired = self.previous_title.is_key_or_value(field_index, now);
                let is_left_category = word_index.checked_sub(1).is_some_and(|index| {
                    self.previous_title.is_category(title.field_indexes[index])
                });
                label =
                    select_label(&label, upper_label, is_left_category, is_upper_paired).to_vec();
            }
            let has_date_label = is_date_label(&label);
            let Some((word_count, text)) = find_date(rest, has_date_label, now) else {
                ensure!(
                    !has_date_label || !is_unreadable_date(&label, rest, now),
                    "the date {:?} in the title is unreadable; write it like 2027-01-08, or delete it",
                    rest.join(" ")
                );
                label.push(word);
                rest = later_words;
                continue;
            };
            rest = &rest[word_count..];
            let names = normalize_words(&label);
            let names = Vec::from_iter(names.iter().map(String::as_str));
            let format_mask =
                list_date_readings(&text).iter().fold(0, |mask, reading| mask | reading.0);
            if has_date_label || is_deferral && matches!(names[..], [.., "before" | "until"]) {
                self.add_payment_time(text.clone(), rest, has_date_label, now)?;
            } else if let Some(day) = select_day(&text, &names, now) {
                let is_range_end = self.previous_format_mask & format_mask != 0
                    && match Vec::from_iter(iter_label_words(&names))[..] {
                        [] => names == [""] && !previous_date.is_empty(),
                        [name] => is_range_word(name),
                        _ => false,
                    };
                let short_start = (names.last().filter(|name| is_range_word(name)))
                    .and_then(|_| find_short_start(&label, &names, &text));
                let payment_day = if is_range_end {
                    is_deferral.then_some(day)
                } else if let Some((word_count, start)) = short_start {
                    let is_payment_period =
                        !is_other_date(&names[..names.len() - word_count], true);
                    is_deferral.then_some(day).or(is_payment_period.then_some(start))
                } else if is_deferral && iter_label_words(&names).next() != Some("due") {
                    Some(day)
                } else {
                    let is_range_start = rest.split_first().is_some_and(|(word, end_words)| {
                        is_range_word(&normalize_column_name(word))
                            && find_date(end_words, false, now).is_some()
                    });
                    let day = if is_range_start {
                        find_full_start(&text, &rest[1..], now).unwrap_or(day)
                    } else {
                        day
                    };
                    (!is_other_date(&names, is_range_start)).then_some(day)
                };
                self.latest.local_time = self.latest.local_time.max(payment_day);
            }
            (label, previous_date, self.previous_format_mask) = (Vec::new(), text, format_mask);
        }
        Ok(())
    }

    /// Adds the latest reading of the date `text`, with the time of day at the start of `later_words`.
    fn add_payment_time(
        &mut self,
        mut text: String,
        later_words: &[&str],
        has_date_label: bool,
        now: &ZonedDateTime,
    ) -> Result<()> {
        let latest = &mut self.latest;
        let find_reading =
            |text: &str| list_cell_readings(text, has_date_label, now).into_iter().max();
        append_time_of_day(&mut text, later_words);
        if let Ok(timestamp) = parse_timestamp(&text) {
            latest.timestamp = latest.timestamp.max(Some(timestamp));
        } else if let Some((text, zone)) = split_zone(&text)
            && let Some(reading) = find_reading(text)
        {
            latest.timestamp = latest.timestamp.max(Some(convert_local_time(reading, &zone)?));
        } else {
            latest.local_time = latest.local_time.max(find_reading(&text));
        }
        Ok(())
    }
}

/// Returns the label of a date at the start of a field. Either neighbour may be a value, such as
/// `Acme Shipping`, so `upper_label` replaces a `left_label` only if it is more clearly a label.
/// If `is_upper_paired`, it is a key or a value in its own row, and never excuses the date.
/// If `is_left_category`, `left_label` is below one of [`CATEGORY_WORDS`].
fn select_label<'a, 'b>(
    left_label: &'b [&'a str],
    upper_label: &'b [&'a str],
    is_left_category: bool,
    is_upper_paired: bool,
) -> &'b [&'a str] {
    let names = [left_label, upper_label].map(normalize_words);
    let [left_names, upper_names] =
        names.each_ref().map(|names| Vec::from_iter(names.iter().map(String::as_str)));
    let is_excusing_value = |label: &[&str], names: &[&str]| {
        is_other_date(names, false)
            && !has_colon(label)
            && names.last().is_some_and(|name| {
                *name == "as" || is_unrelated_word(name) && !OTHER_DATE_WORDS.contains(name)
            })
    };
    let may_name_payment = |name: &&str| {
        is_payment_word(name)
            || FILE_NAMES.contains(name)
            || RELEASE_WORDS.contains(name)
            || has_prefix(name, &RELEASE_PREFIXES)
    };
    let is_left_event = match left_names[..] {
        [name] | ["expected" | "estimated" | "planned", name] => {
            EVENT_WORDS.contains(&name) && (!is_left_category || introduces_date(&left_names))
        }
        _ => false,
    };
    let is_upper_unrelated =
        is_upper_paired && is_other_date(&upper_names, false) && !has_deferral(&names[1]);
    if upper_label.is_empty() || is_date_label(left_label) {
        left_label
    } else if is_date_label(upper_label) {
        upper_label
    } else if is_left_event
        && (is_upper_unrelated
            || !introduces_date(&upper_names) && !upper_names.iter().any(may_name_payment))
    {
        left_label
    } else if left_label.is_empty() || is_excusing_value(left_label, &left_names) {
        if is_upper_unrelated || is_excusing_value(upper_label, &upper_names) {
            &[]
        } else {
            upper_label
        }
    } else if is_upper_unrelated
        || has_colon(left_label)
        || introduces_date(&left_names)
        || !introduces_date(&upper_names)
        || is_other_date(&upper_names, false) && left_names.iter().any(may_name_payment)
    {
        left_label
    } else {
        upper_label
    }
}

/// Returns whether the normalized words `names` are the label of a date of any kind, and so no value.
fn introduces_date(names: &[&str]) -> bool {
    match names {
        [.., "year" | "quarter" | "month" | "week", "to", "date"] | [.., "yeartodate"] => false,
        ["date" | "fecha", ..]
        | [
            ..,
            "on" | "for" | "by" | "than" | "of" | "from" | "to" | "after" | "before" | "until",
        ]
        | [.., "deadline" | "eta" | "etd" | "expires" | "expiry"] => true,
        [.., count, "day"] if has_digit(count) => false,
        // As in `holiday` and `Holliday`.
        [.., name] => has_date_suffix(name) && !is_weekday_name(name) && !name.ends_with("iday"),
        [] => false,
    }
}

/// Returns whether `words` start like `March 2027`.
fn starts_with_month(words: &[&str]) -> bool {
    let text = words[..words.len().min(2)].join(" ");
    is_month_and_year(&text) && !list_date_readings(&text).is_empty()
}

/// Returns whether `word`, which follows `date`, is a part of its time of day.
fn is_time_word(word: &str, date: &str, is_field_start: bool) -> bool {
    // Otherwise `15.03.27` may be another date.
    let may_have_seconds = !is_field_start && date.split('.').any(|number| number.len() == 4);
    let formats =
        ["%H:%M", "%H:%M:%S", "%H.%M"].into_iter().chain(may_have_seconds.then_some("%H.%M.%S"));
    !date.is_empty()
        && (formats.into_iter().any(|format| Time::strptime(format, word).is_ok())
            || is_meridiem(word)
            || split_zone(&format!("00:00 {word}")).is_some())
}

fn is_meridiem(word: &str) -> bool {
    ["am", "pm"].iter().any(|name| word.eq_ignore_ascii_case(name))
}

/// Returns the latest day that `text` may mean. If the normalized words `names` before it only name
/// the file, as `Payment run` does, a reading in the last [`MAX_FILE_AGE_DAYS`] days is the file's own date.
fn select_day(text: &str, names: &[&str], now: &ZonedDateTime) -> Option<DateTime> {
    let days =
        Vec::from_iter(list_cell_readings(text, false, now).iter().map(DateTime::start_of_day));
    let names_file = (iter_label_words(names).find(|name| !has_digit(name)))
        .is_none_or(|name| FILE_NAMES.contains(&name.trim_end_matches('s')));
    let recent_days = now.date().saturating_sub(MAX_FILE_AGE_DAYS.days())..=now.date();
    let file_day = days.iter().find(|day| names_file && recent_days.contains(&day.date()));
    file_day.or(days.iter().max()).copied()
}

/// Returns the word count and the text of the date with which `words` start.
fn find_date(words: &[&str], has_date_label: bool, now: &ZonedDateTime) -> Option<(usize, String)> {
    (1..=words.len().min(MAX_DATE_WORD_COUNT))
        .map(|word_count| (word_count, words[..word_count].join(" ").trim_end_matches(':').into()))
        .find(|(_, text): &(_, String)| !list_cell_readings(text, has_date_label, now).is_empty())
        .filter(|(_, text)| !is_month_and_year(text))
}

fn is_deferral_word(name: &str) -> bool {
    !matches!(name, "holding" | "holdings" | "withholding") && has_prefix(name, &DEFERRAL_PREFIXES)
}

/// Removes a final note such as `not include VAT` from the normalized words `names`.
fn strip_tax_note(names: &[String]) -> &[String] {
    let is_rate = |name: &str| name.len() <= MAX_TAX_RATE_DIGITS && name.parse::<u16>().is_ok();
    let tax_index = names.iter().rposition(|name| !is_rate(name));
    let Some(tax_index) = tax_index.filter(|&index| TAX_WORDS.contains(&&*names[index])) else {
        return names;
    };
    let index = names[..tax_index]
        .iter()
        .rposition(|name| !TAX_NOTE_WORDS.contains(&&**name) && !is_rate(name));
    index
        .filter(|&index| matches!(&*names[index], "no" | "not" | "dont"))
        .map_or(names, |index| &names[..index])
}

fn has_deferral(names: &[String]) -> bool {
    let names = strip_tax_note(names);
    names.last().is_some_and(|name| is_deferral_word(name))
        || names.array_windows().any(|[name, next]| match name.as_str() {
            "no" | "not" if ["later", "incl", "included", "including"].contains(&&**next) => false,
            "frozen" if next.starts_with("food") || next == "goods" => false,
            // It is also short for `number`.
            "no" => next.len() > 2 && next.chars().all(char::is_alphabetic),
            name => NEGATIONS.contains(&name) || is_deferral_word(name),
        })
}

/// Returns whether `words` end like `Value date (dd.mm.yyyy):`.
fn is_date_label(words: &[&str]) -> bool {
    let is_format = |name: &str| name.len() >= 4 && name.chars().all(|c| "dmyhs".contains(c));
    let names = words.iter().map(|word| normalize_column_name(word));
    let text = String::from_iter(names.filter(|name| !is_format(name)));
    DATE_COLUMNS.iter().chain(&DATE_LABELS).any(|name| text.ends_with(name))
}

/// Returns whether `words`, which follow the date label `label`, are its value and have no date.
fn is_unreadable_date(label: &[&str], words: &[&str], now: &ZonedDateTime) -> bool {
    let with_year = format!("{} {}", words[..words.len().min(2)].join(" "), now.year());
    let is_value = label.last().is_some_and(|word| word.ends_with(':'))
        && words[0].contains(char::is_alphanumeric)
        || has_digit(&words[0])
        || starts_with_month(words)
        || words.iter().take(2).any(has_digit) && find_date(&[&with_year], false, now).is_some();
    // Another label follows an empty value.
    let is_empty = words.iter().take(2).any(|word| word.ends_with(':')) && !has_digit(&words[0]);
    is_value
        && !is_empty
        && (0..words.len()).all(|index| find_date(&words[index..], true, now).is_none())
}

/// Iterates backwards over the normalized words `names`, without [`FILLER_WORDS`].
fn iter_label_words<'a>(names: &[&'a str]) -> impl Iterator<Item = &'a str> {
    names.iter().copied().rev().filter(|name| !FILLER_WORDS.contains(name))
}

/// Returns whether the normalized words `names` show that the date after them is not that of the payment.
fn is_other_date(names: &[&str], is_range_start: bool) -> bool {
    let payment_index = names.iter().rposition(|name| is_payment_word(name));
    let mut words = iter_label_words(names);
    match (words.next(), words.next()) {
        _ if is_range_start && payment_index.is_none() => true,
        (Some("payment"), Some("due")) => names.contains(&"of"),
        (Some("than"), Some("later"))
        | (Some("from" | "after" | "between" | "end"), Some("due" | "period")) => true,
        (Some("as" | "end"), _) => payment_index.is_none(),
        (Some("to" | "until" | "till" | "through" | "thru"), Some(word)) => {
            may_precede_period(word)
        }
        (Some(word), _) if OTHER_DATE_WORDS.contains(&word) => true,
        // `Pay invoices on` gives the date of payment, but `Payments, invoice date` does not.
        (Some(word), _) => {
            (payment_index.is_none() || matches!(names, [.., "date" | "dated"]))
                && is_unrelated_word(word)
                && is_unrelated_name(&names[payment_index.unwrap_or(0)..])
        }
        (None, _) => false,
    }
}

/// Returns whether a period may follow `name`, as in `Payments 1 - 28 February 2027`. After
/// `Payment run`, the first number is that of the run.
fn may_precede_period(name: &str) -> bool {
    name.ends_with('s')
        || ["payroll", "period", "valid", "due", "for", "from", "between", "month"].contains(&name)
}

/// Returns the earliest day that `text` means in a format of the date at the start of `end_words`.
fn find_full_start(text: &str, end_words: &[&str], now: &ZonedDateTime) -> Option<DateTime> {
    let ends = list_date_readings(&find_date(end_words, false, now)?.1);
    ends.into_iter().filter_map(|(mask, _)| parse_day(text, mask)).min()
}

/// Returns the day that `text` means in the format `format_mask`.
fn parse_day(text: &str, format_mask: u32) -> Option<DateTime> {
    let reading = list_date_readings(text).into_iter().find(|&(mask, _)| mask == format_mask)?;
    Some(reading.1.start_of_day())
}

/// If `label` ends with the start of a period that omits the year or month of `end_text`, as `1.1. -` does,
/// returns the count of those words and the earliest start. `names` are the normalized words of `label`.
fn find_short_start(label: &[&str], names: &[&str], end_text: &str) -> Option<(usize, DateTime)> {
    let (_, words) = label.split_last()?;
    let find_start = |word_count: usize| {
        let index = words.len().checked_sub(word_count)?;
        let text = words[index..].join(" ");
        let may_be_run_number = !text.ends_with('.') && !text.contains(char::is_alphabetic);
        if may_be_run_number && !names[..index].last().is_none_or(|name| may_precede_period(name)) {
            return None;
        }
        let starts = list_date_readings(end_text).into_iter().filter_map(|(mask, end)| {
            let start = match text.trim_end_matches('.').parse() {
                Ok(day) => end.start_of_day().with().day(day).build().ok()?,
                Err(_) => ([" ", "/", ". "].iter())
                    .map(|separator| format!("{text}{separator}{}", end.year()))
                    .filter(|text| !is_month_and_year(text))
                    .find_map(|text| parse_day(&text, mask))?,
            };
            // A period that crosses the end of a year without naming both years is short.
            let earlier_start = Some(start.saturating_sub(1.year()))
                .filter(|start| start.saturating_add(6.months()) >= end);
            if start <= end { Some(start) } else { earlier_start }
        });
        Some((word_count + 1, starts.min()?))
    };
    find_start(2).or_else(|| find_start(1))
}

/// Appends the leading `words` that are a time of day and its zone to the date `text`.
fn append_time_of_day(text: &mut String, words: &[&str]) {
    let words = words.iter().take(MAX_TIME_WORD_COUNT);
    for word in words.skip_while(|word| TIME_PREPOSITIONS.contains(word) || **word == "-") {
        let word = match Time::strptime("%H.%M", word).or_else(|_| Time::strptime("%H.%M.%S", word))
        {
            Ok(_) => word.replace('.', ":"),
            Err(_) => word.trim_end_matches(':').to_owned(),
        };
        let longer_text = format!("{text} {word}");
        let is_suffix =
            text.contains(':') && (is_meridiem(&word) || split_zone(&longer_text).is_some());
        if !word.contains(':') && !is_suffix {
            break;
        }
        *text = longer_text;
    }
}

#[cfg(test)]
mod tests {
    use super::super::tests::validate_text;

    #[test]
    fn title_with_another_payer_or_a_later_date_of_payment_is_rejected() {
        // It is 5 March 2027.
        for (title, is_valid) in [
            ("Payer: Beta", false),
            ("Debtor name,beta", false),
            ("Payments from beta.", false),
            ("Payer: payer", true),
            ("Invoices from beta", true),
            ("Execution date:,15.3.2027", false),
            ("Payment date 04/03/2027", false),
            ("Created 1.3.2027, to be paid on March 15, 2027", false),
            ("Payment run - 2027-03-15", false),
            ("Payment run 04/03/2027", true),
            ("Payments 1.3.2027 - 31.3.2027", true),
            ("Payments due 31.3.2027", true),
            ("Pay by 31.3.2027", true),
            ("Payroll March 2027", true),
            ("Payments March 2027 2 rows", true),
            ("Payments March 2027, paid on 15 Mar 27", false),
            ("Payment batch 45010123", true),
            ("Payer:beta", false),
            ("Payments 1 and 15 March 2027", false),
            ("Pay at month end 31.3.2027", false),
            ("Due invoices: hold payments through 15.3.2027", false),
            ("Payments between 1.3. and 31.3.2027", true),
            ("Payments due from 1.4. to 30.4.2027", true),
            ("Payment run, delivery date 31.3.2027", true),
            ("Do not pay before 15.3.2027", false),
            ("Do not pay before 5.3.2027 15:00", false),
            ("Not to be paid until 2027-03-15", false),
            ("No payments until 15.3.2027", false),
            ("Hold invoices until 15.3.2027", false),
            ("Embargoed until 15.3.2027", false),
            ("Postponed from 1.3.2027 to 15.3.2027", false),
            ("Value date: Monday, March 15, 2027", false),
            ("Value date (dd.mm.yyyy): 15.3.2027", false),
            ("Payment order date: 2027-03-15", false),
            ("Invoice payment date: 2027-03-15", false),
            ("Pay invoices on 15.3.2027", false),
            ("Invoices, release on 15.3.2027", false),
            ("Process after: 2027-03-05T13:00Z", false),
            ("Execution date: 15th March 2027", false),
            ("Execution date: Mar. 15, 2027", false),
            ("Execution date: 5.3.2027 23.00", false),
            ("Execution date: 5.3.2027 at 13:00", false),
            ("Execution date: next Monday", false),
            ("Execution date,15.3.", false),
            ("Pay on March 15", false),
            ("Execution date\n04/03/2027", false),
            ("Payer,Date\npayer,15.3.2027", false),
            ("Maksupäivä 15.3.2027", false),
            ("Zahlung am 15. March 2027", false),
            ("Payment run 3 - 15.3.2027", false),
            ("Payments 15 - 28 March 2027", false),
            ("Payments 15.3.2027 - 28.3.2027", false),
            ("Payments 1.1. - 28.03.2027", true),
            ("Payments 1 - 28 March 2027", true),
            ("Payments 1. - 28.3.2027", true),
            ("Payments from March 1 to March 28, 2027", true),
            ("Payments 1 Dec - 28 March 2027", true),
            ("Payments 1/3 - 28/3/2027", true),
            ("Payments up to 31.3.2027", true),
            ("Payroll for the month ended 28 March 2027", true),
            ("Rent 1.4.2027 - 30.4.2027", true),
            ("Open items as of 31.3.2027", true),
            ("Invoices not yet paid, due 31.3.2027", true),
            ("Acme Holdings, run no 5, invoices through 31.3.2027", true),
            ("Delivery date: 31.3.2027", true),
            ("Due date\n31.3.2027", true),
            ("Pay no later than 31.3.2027", true),
            ("Sorted by payment date ascending", true),
            ("Execution date:,,Prepared by:,Ann", true),
            ("Value date (dd.mm.yyyy): 1.3.2027", true),
            ("Execution date: Friday, 5th of March 2027", true),
            ("Payment on account 12345", true),
            ("Execution date,Prepared by\n15.3.2027,Ann", false),
            ("Prepared by,Maksupäivä\nAccounts,15.3.2027", false),
            ("Created,Maksupäivä\n1.3.2027,15.03.27", false),
            ("Status,Execution date\nDue,15.3.2027", false),
            ("Due date,Execution date\n31.3.2027,1.3.2027", true),
            ("Company,Acme\nDue date,31.3.2027", true),
            ("From,To\n1.3.2027,31.3.2027", true),
            ("Payment run 03/27 - 15.3.2027", false),
            ("Payments 03/27 - 03/15/2027", false),
            ("Batch 1/1 - 15/3/2027", false),
            ("Batch 20270301 - 15.3.2027", false),
            ("Payments 15-28 March 2027", false),
            ("Payments 1.3.–31.3.2027", true),
            ("Payments 1.3.2027-31.3.2027", true),
            ("Payments 12/02/2027 - 11/03/2027", true),
            ("Payments 1.3.2027 - 31.3.2027 on hold", false),
            ("No payments: 1.3. - 31.3.2027", false),
            ("Filter: none\nPeriod 1.3.2027 - 31.3.2027", true),
            ("Scheduled for 04/03/2027", false),
            ("Payment run 01/04/2027", false),
            ("Date: 05/03/2027", true),
            ("Zahlung am 15. März 2027", false),
            ("Erstellt am 1. März 2027", true),
            ("Fecha: 15 de marzo de 2027", false),
            ("Palkat maaliskuu 2027", true),
            ("Run-15.3.2027", false),
            ("Status,Transfer date\nDue,15.3.2027", false),
            ("Firma,Ausführung\nNordfrakt AS,15.3.2027", false),
            ("Sorted by,Due date\nRelease,15.3.2027", false),
            ("Sorted by,Due date\nPayment run,15.3.2027", false),
            ("Sorted by,Due date\nAusführungsdatum,15.3.2027", false),
            ("Sorted by,Due date\nTermin,15.3.2027", false),
            ("Sorted by,Due date\n15.3.2027", false),
            ("Sorted by,Due date\nPeriod end,31.3.2027", true),
            ("Sorted by,Due date\nETA,31.3.2027", true),
            ("Sort code,Due date\nA1,31.3.2027", true),
            ("Prepared by,Due date\nAnn,31.3.2027", true),
            ("Created,1.3.2027\n15.3.2027", false),
            ("Company,Acme Shipping\nDelivery,31.3.2027", true),
            ("Type,Debit\nDelivery,15.3.2027", false),
            ("Filter,Not before\nDue,15.3.2027", false),
            ("Prices do not include VAT (25.5%)\nPay by 31.3.2027", true),
            ("Team,Release\nDelivery,15.3.2027", false),
            ("Abteilung,Ausführung\nDelivery,15.3.2027", false),
            ("Status,Payday\nDue,15.3.2027", false),
            ("Payments 1.3. - 31.3.2027, not subject to VAT", true),
            ("Do not include VAT invoices before 15.3.2027", false),
            ("Do not pay before 15.3.2027, prices do not include VAT", false),
            ("Payments 1.3. - 31.3.2027, do not pay VAT", false),
            ("Printed,Friday\nMonth end,31.3.2027", true),
            ("Vessel,ETA\nAurora,31.3.2027", true),
            ("Acme Shipping\n15.3.2027", false),
            ("Execution date,April 2027", false),
            ("Du 1 mars 2027 au 31 mars 2027", true),
            ("Execution date: 46461", false),
            ("Execution date: 27/03/15", false),
            ("Execution date: 31/12/26", true),
            ("Execution date:2027-03-05T13:00:00Z", false),
            ("Execution date: 2027-03-05T13:00:00+02:00", true),
            ("Execution date: 5.3.2027 1:00 PM", false),
            ("Execution date: 5.3.2027 11:00 EST", false),
            ("Execution date: 5.3.2027 12:59 CET (final)", true),
        ] {
            let result = validate_text(&format!("{title}\nid,payee,amount\na,Acme,1.00\n"));
            assert_eq!(result.is_ok_and(|file| file.errors.is_empty()), is_valid, "{title}");
        }
        let text =
            "Pay on 15.3.2027\nid,payee,amount,process_after\na,Acme,1.00,2027-03-15T00:00Z\n";
        assert_eq!(validate_text(text).unwrap().errors, [""; 0]);
    }
}

//! The payer and the date of payment that a row above the header may state.
//!
//! As in a column, every date counts as that of the payment, unless its label shows otherwise. So
//! an unknown wording refuses the file, and never pays it early.

use anyhow::{Context, Result, ensure};
use jiff::civil::{DateTime, Time};
use jiff::{ToSpan, ZonedDateTime};
use kupari_client::time::parse_timestamp;
use kupari_files::table::{Record, normalize_column_name};

use super::constraints::{
    DATE_COLUMNS, TitleDate, is_unrelated_name, is_unrelated_word, list_cell_readings,
};
use super::dates::split_zone;
use crate::payment_run::time_zone::convert_local_time;
use crate::payment_run::validate::Validator;

/// Bounds the work per title.
const MAX_WORD_COUNT: usize = 256;
/// The length of a date such as `Monday, 15th of March 2027`.
const MAX_DATE_WORD_COUNT: usize = 5;
/// The length of a time such as `at 1:00 PM EST`.
const MAX_TIME_WORD_COUNT: usize = 4;
const PAYMENT_WORD_PREFIXES: [&str; 5] = ["pay", "paid", "execut", "transfer", "schedul"];
/// With [`DATE_COLUMNS`], the ends of the labels that give the date of payment.
const DATE_LABELS: [&str; 4] = ["processafter", "payafter", "payon", "paidon"];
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
const RANGE_WORDS: [&str; 7] = ["", "to", "until", "till", "through", "thru", "bis"];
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

fn list_words<'a>(title: &'a Record) -> Vec<&'a str> {
    let is_separator =
        |character: char| character.is_whitespace() || "=,;()[]\"!*".contains(character);
    let words = title.iter_fields().flat_map(|field| field.split(is_separator));
    words.flat_map(split_labels).filter(|word| !word.is_empty()).take(MAX_WORD_COUNT).collect()
}

fn is_payment_word(word: &str) -> bool {
    PAYMENT_WORD_PREFIXES.iter().any(|prefix| word.starts_with(prefix))
}

/// Fails if `title` names another member as the payer, as in `Payer: NAME` or `Payments from NAME`.
pub fn check_title_payer(title: &Record, validator: &Validator) -> Result<()> {
    let (words, payer) = (list_words(title), &validator.payer);
    let names: Vec<_> = words.iter().map(|word| normalize_column_name(word)).collect();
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

/// Returns the latest date in `titles` that may be a date of payment. After a label such as
/// `Execution date` its latest reading counts, and otherwise the day of its earliest.
pub fn find_title_date(titles: &[Record], now: &ZonedDateTime) -> Result<TitleDate> {
    let (mut latest_date, mut carried_label) = (TitleDate::default(), Vec::new());
    for title in titles {
        let words = list_words(title);
        // A label may have its value in the next row.
        let has_value = find_date(&words, true, now).is_some();
        carried_label.retain(|_| has_value);
        carried_label = add_title_dates(carried_label, &words, now, &mut latest_date)
            .with_context(|| format!("line {}", title.line))?;
    }
    Ok(latest_date)
}

/// Returns the words after the last date. `label` precedes `words`.
fn add_title_dates<'a>(
    mut label: Vec<&'a str>,
    words: &[&'a str],
    now: &ZonedDateTime,
    latest: &mut TitleDate,
) -> Result<Vec<&'a str>> {
    let all_names =
        Vec::from_iter(label.iter().chain(words).map(|word| normalize_column_name(word)));
    let is_deferral = has_deferral(&all_names);
    let is_between = all_names.iter().any(|name| name == "between");
    let (mut rest, mut is_after_date) = (words, false);
    while let [word, later_words @ ..] = rest {
        let names = Vec::from_iter(label.iter().map(|word| normalize_column_name(word)));
        let names = Vec::from_iter(names.iter().map(String::as_str));
        let has_date_label = is_date_label(&names);
        let Some((word_count, mut text)) = find_date(rest, has_date_label, now) else {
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
        let list_readings = |text: &str| list_cell_readings(text, has_date_label, now).into_iter();
        if has_date_label || is_deferral && matches!(names[..], [.., "before" | "until"]) {
            append_time_of_day(&mut text, rest);
            if let Ok(timestamp) = parse_timestamp(&text) {
                latest.timestamp = latest.timestamp.max(Some(timestamp));
            } else if let Some((text, zone)) = split_zone(&text)
                && let Some(reading) = list_readings(text).max()
            {
                latest.timestamp = latest.timestamp.max(Some(convert_local_time(reading, &zone)?));
            } else {
                latest.local_time = latest.local_time.max(list_readings(&text).max());
            }
        } else if let Some(day) = list_readings(&text).min().map(|time| time.start_of_day()) {
            let is_range_word =
                |name: &str| RANGE_WORDS.contains(&name) || name == "and" && is_between;
            let follows_range_word = names.last().is_some_and(|name| is_range_word(name));
            let short_start =
                follows_range_word.then(|| find_short_start(&label, &names, day, now));
            let payment_day = if is_deferral && iter_label_words(&names).next() != Some("due") {
                Some(day)
            } else if is_after_date && follows_range_word && names.len() == 1 {
                None
            } else if let Some((word_count, start)) = short_start.flatten() {
                (!is_other_date(&names[..names.len() - word_count], true)).then_some(start)
            } else {
                let is_range_start = rest.split_first().is_some_and(|(word, end_words)| {
                    is_range_word(&normalize_column_name(word))
                        && find_date(end_words, false, now).is_some()
                });
                (!is_other_date(&names, is_range_start)).then_some(day)
            };
            latest.local_time = latest.local_time.max(payment_day);
        }
        label.clear();
        is_after_date = true;
    }
    Ok(label)
}

/// Returns the word count and the text of the date with which `words` start.
fn find_date(words: &[&str], has_date_label: bool, now: &ZonedDateTime) -> Option<(usize, String)> {
    (1..=words.len().min(MAX_DATE_WORD_COUNT))
        .map(|word_count| (word_count, words[..word_count].join(" ").trim_end_matches(':').into()))
        .find(|(_, text): &(_, String)| !list_cell_readings(text, has_date_label, now).is_empty())
        .filter(|(_, text)| has_date_label || !is_month_and_year(text))
}

fn has_deferral(names: &[String]) -> bool {
    names.array_windows().any(|[name, next]| match name.as_str() {
        "no" | "not" if next == "later" => false,
        // It is also short for `number`.
        "no" => next.len() > 2 && next.chars().all(char::is_alphabetic),
        "holding" | "holdings" => false,
        name => {
            NEGATIONS.contains(&name)
                || DEFERRAL_PREFIXES.iter().any(|prefix| name.starts_with(prefix))
        }
    })
}

/// Returns whether the normalized words `names` end like `Value date (dd.mm.yyyy):`.
fn is_date_label(names: &[&str]) -> bool {
    let is_format = |name: &&str| name.len() >= 4 && name.chars().all(|c| "dmyhs".contains(c));
    let text = String::from_iter(names.iter().copied().filter(|name| !is_format(name)));
    DATE_COLUMNS.iter().chain(&DATE_LABELS).any(|name| text.ends_with(name))
}

/// Returns whether `words`, which follow the date label `label`, are its value and have no date.
fn is_unreadable_date(label: &[&str], words: &[&str], now: &ZonedDateTime) -> bool {
    let has_digit = |word: &&str| word.contains(|character: char| character.is_ascii_digit());
    let with_year = format!("{} {}", words[..words.len().min(2)].join(" "), now.year());
    let is_value = label.last().is_some_and(|word| word.ends_with(':'))
        && words[0].contains(char::is_alphanumeric)
        || has_digit(&words[0])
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

/// If `label` ends with the start of a period that omits the year or month of `end`, as `1.1. -` does,
/// returns the count of those words and the start. `names` are the normalized words of `label`.
fn find_short_start(
    label: &[&str],
    names: &[&str],
    end: DateTime,
    now: &ZonedDateTime,
) -> Option<(usize, DateTime)> {
    let (_, words) = label.split_last()?;
    let find_start = |word_count: usize| {
        let index = words.len().checked_sub(word_count)?;
        let text = words[index..].join(" ");
        let start = match text.trim_end_matches('.').parse() {
            Ok(day)
                if text.ends_with('.')
                    || names[..index].last().is_none_or(|name| may_precede_period(name)) =>
            {
                end.with().day(day).build().ok()?
            }
            Ok(_) => return None,
            Err(_) => ([" ", "/", ". "].iter())
                .map(|separator| format!("{text}{separator}{}", end.year()))
                .filter(|text| !is_month_and_year(text))
                .flat_map(|text| list_cell_readings(&text, false, now))
                .min()?,
        };
        Some((word_count + 1, if start <= end { start } else { start.saturating_sub(1.year()) }))
    };
    find_start(2).or_else(|| find_start(1))
}

/// Returns whether the only number in the date `text` is a year. `March 2027` also parses as `March 20 27`.
fn is_month_and_year(text: &str) -> bool {
    let number = text.trim_matches(|character: char| !character.is_ascii_digit());
    number.len() == 4 && number.bytes().all(|byte| byte.is_ascii_digit())
}

/// Appends the leading `words` that are a time of day and its zone to the date `text`.
fn append_time_of_day(text: &mut String, words: &[&str]) {
    let words = words.iter().take(MAX_TIME_WORD_COUNT);
    for word in words.skip_while(|word| ["at", "klo", "um", "-"].contains(word)) {
        let word = match Time::strptime("%H.%M", word).or_else(|_| Time::strptime("%H.%M.%S", word))
        {
            Ok(_) => word.replace('.', ":"),
            Err(_) => word.trim_end_matches(':').to_owned(),
        };
        let longer_text = format!("{text} {word}");
        let is_meridiem = ["am", "pm"].iter().any(|name| word.eq_ignore_ascii_case(name));
        let is_suffix = text.contains(':') && (is_meridiem || split_zone(&longer_text).is_some());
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

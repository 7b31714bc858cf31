//! The payer and the date of payment that a row above the header may state.

use anyhow::{Result, ensure};
use jiff::ZonedDateTime;
use kupari_client::time::parse_timestamp;
use kupari_files::table::{Record, normalize_column_name};

use super::constraints::{DATE_COLUMNS, TitleDate, is_unrelated_word, list_cell_readings};
use super::dates::split_zone;
use crate::payment_run::time_zone::convert_local_time;
use crate::payment_run::validate::Validator;

/// Bounds the work per title.
const MAX_WORD_COUNT: usize = 256;
/// The length of a date such as `March 15, 2027`.
const MAX_DATE_WORD_COUNT: usize = 3;
/// The length of a time such as `1:00 PM EST`.
const MAX_TIME_WORD_COUNT: usize = 3;
const PAYMENT_WORD_PREFIXES: [&str; 5] = ["pay", "paid", "execut", "transfer", "schedul"];
/// A date after one of these ends a period or is a deadline.
const END_WORDS: [&str; 6] = ["to", "until", "through", "ending", "by", "before"];

/// Splits `word` at each colon that is not part of a time of day.
fn split_labels(word: &str) -> impl Iterator<Item = &str> {
    let mut previous = ' ';
    word.trim_end_matches(':').split(move |character| {
        !std::mem::replace(&mut previous, character).is_ascii_digit() && character == ':'
    })
}

fn list_words<'a>(title: &'a Record) -> Vec<&'a str> {
    let is_separator = |character: char| character.is_whitespace() || "=,;()".contains(character);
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
        let name = validator.find_member(word.trim_end_matches('.')).unwrap_or(payer);
        ensure!(
            !is_payer || name == payer,
            "the payer is {name:?}, but the paying member is {payer:?}"
        );
    }
    Ok(())
}

/// Returns the latest date in `titles` that the words before it give as a date of payment. After a
/// label such as `Execution date` its latest reading counts, and otherwise the day of its earliest.
pub fn find_title_date(titles: &[Record], now: &ZonedDateTime) -> Result<TitleDate> {
    let mut latest_date = TitleDate::default();
    for title in titles {
        add_title_dates(&list_words(title), now, &mut latest_date)?;
    }
    Ok(latest_date)
}

fn add_title_dates(mut rest: &[&str], now: &ZonedDateTime, latest: &mut TitleDate) -> Result<()> {
    let mut label = Vec::<String>::new();
    while let Some(word) = rest.first() {
        let label_text = label.concat();
        let has_date_label = DATE_COLUMNS.iter().any(|name| label_text.ends_with(name));
        let list_readings = |text: &str| list_cell_readings(text, has_date_label, now).into_iter();
        let date = (1..=rest.len().min(MAX_DATE_WORD_COUNT))
            .map(|word_count| (word_count, rest[..word_count].join(" ")))
            .find(|(_, text)| list_readings(text).next().is_some())
            .filter(|(_, text)| has_date_label || !is_month_and_year(text));
        let Some((word_count, mut text)) = date else {
            label.push(normalize_column_name(word));
            rest = &rest[1..];
            continue;
        };
        rest = &rest[word_count..];
        if has_date_label {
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
        } else if let Some(index) = label.iter().rposition(|word| is_payment_word(word))
            && !label[index..].iter().any(|word| is_unrelated_word(word))
            && !label.last().is_some_and(|word| END_WORDS.contains(&word.as_str()))
        {
            let day = list_readings(&text).min().map(|reading| reading.start_of_day());
            latest.local_time = latest.local_time.max(day);
        }
        label.clear();
    }
    Ok(())
}

/// Returns whether the only number in the date `text` is a year. `March 2027` also parses as `March 20 27`.
fn is_month_and_year(text: &str) -> bool {
    let number = text.trim_matches(|character: char| !character.is_ascii_digit());
    number.len() == 4 && number.bytes().all(|byte| byte.is_ascii_digit())
}

/// Appends the leading `words` that are a time of day and its zone to the date `text`.
fn append_time_of_day(text: &mut String, words: &[&str]) {
    for word in words.iter().take(MAX_TIME_WORD_COUNT) {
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

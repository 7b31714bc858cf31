//! Rows that were submitted before a spreadsheet took their ids for dates, and reformatted them.
//!
//! An id such as `12/01/2027` may also be intended. So its form decides nothing: the member is asked for
//! each id that it can have been.

use std::collections::{BTreeSet, HashSet};

use anyhow::Result;
use jiff::civil::{DateTime, Time};
use jiff::tz::Offset;
use jiff::{SignedDuration, Timestamp, ToSpan};
use kupari_client::MemberClient;
use kupari_client::api::{NewPayment, PaymentCheck};

use super::Row;
use super::calendar_names::{get_month_abbreviation, parse_month_name};
use super::csv_file::dates::{parse_serial_date, split_time_of_day};
use super::preview::check_rows;

/// Bounds the memory of the lookups.
const CHUNK_ROW_COUNT: usize = 256;
/// Bounds the lookups for a file with sequential ids, most of which could be a date's serial number.
const MAX_SERIAL_DISTANCE_YEARS: u16 = 2;
const SECONDS_PER_DAY: f64 = 86_400.0;
/// The formats of the time of day in an original id, after the separator of the dates that they may follow.
const TIME_SUFFIX_FORMATS: [(char, &[&str]); 3] = [
    ('-', &[" %H:%M", " %H:%M:%S", " %H:%M:%S%.3f", "T%H:%M", "T%H:%M:%S", "T%H:%M:%S%.3f"]),
    (
        '/',
        &[
            " %H:%M",
            " %H:%M:%S",
            " %-H:%M",
            " %-H:%M:%S",
            " %-I:%M %p",
            " %-I:%M:%S %p",
            " %I:%M %p",
            " %I:%M:%S %p",
        ],
    ),
    ('.', &[" %H:%M", " %H:%M:%S", " %-H:%M", " %-H:%M:%S", " %-H.%M", " %-H.%M.%S"]),
];
/// The formats of the original ids that are tried with every second, because a spreadsheet omits the seconds.
const TRUNCATED_ID_FORMATS: [&str; 6] = [
    "%Y-%m-%d %H:%M:%S",
    "%Y-%m-%dT%H:%M:%S",
    "%d.%m.%Y %H:%M:%S",
    "%d/%m/%Y %H:%M:%S",
    "%m/%d/%Y %H:%M:%S",
    "%-m/%-d/%Y %-I:%M:%S %p",
];

/// Sets `duplicate_of` for each new row whose payee and amount were submitted under another
/// spelling of the date in its id, unless the file has that spelling too.
pub async fn mark_converted_rows(
    client: &MemberClient,
    rows: &[Row],
    checks: &mut [PaymentCheck],
) -> Result<()> {
    let file_ids: HashSet<_> = rows.iter().map(|row| &row.payment.id).collect();
    let current_year = Offset::UTC.to_datetime(Timestamp::now()).year();
    for (rows, checks) in rows.chunks(CHUNK_ROW_COUNT).zip(checks.chunks_mut(CHUNK_ROW_COUNT)) {
        let (mut row_indexes, mut original_rows) = (Vec::new(), Vec::new());
        for (index, Row { line, payment }) in rows.iter().enumerate() {
            if checks[index] != PaymentCheck::default() {
                continue;
            }
            let original_ids = list_original_timestamps(&payment.id, current_year);
            for id in original_ids.into_iter().filter(|id| !file_ids.contains(id)) {
                // For a cancelled id without a payment, `existing` echoes the request, and must not match.
                let amount_minor = if payment.amount_minor == 1 { 2 } else { 1 };
                let payee = payment.payee.clone();
                let payment = NewPayment { id, payee, amount_minor, ..NewPayment::default() };
                row_indexes.push(index);
                original_rows.push(Row { line: *line, payment });
            }
        }
        if original_rows.is_empty() {
            continue;
        }
        for (index, check) in row_indexes.into_iter().zip(check_rows(client, &original_rows).await?)
        {
            let payment = &rows[index].payment;
            if let Some(earlier) = check.existing
                && (&earlier.payee, earlier.amount_minor) == (&payment.payee, payment.amount_minor)
            {
                checks[index].duplicate_of = Some(earlier);
            }
        }
    }
    Ok(())
}

/// Reads `id` as a serial number near `current_year`, whose optional fraction is the time of day.
fn parse_serial_id(id: &str, current_year: i16) -> Option<DateTime> {
    let (days, fraction) = id.split_once(['.', ',']).unwrap_or((id, "0"));
    let date = parse_serial_date(days)
        .filter(|date| date.year().abs_diff(current_year) <= MAX_SERIAL_DISTANCE_YEARS)?;
    let fraction = format!("0.{fraction}").parse().ok().filter(|fraction: &f64| *fraction < 1.0)?;
    date.checked_add(SignedDuration::from_secs((fraction * SECONDS_PER_DAY).round() as i64)).ok()
}

/// Like [`list_original_ids`], but either id may have a time of day, and `id` may be a serial number.
fn list_original_timestamps(id: &str, current_year: i16) -> BTreeSet<String> {
    let (date, time) = match (parse_serial_id(id, current_year), split_time_of_day(id)) {
        (Some(time), _) => (time.date().to_string(), time.time()),
        (None, Some((date, time))) => (date.to_owned(), time),
        (None, None) => (id.to_owned(), Time::MIN),
    };
    let lacks_seconds =
        id.strip_prefix(&date).is_some_and(|time| time.matches([':', '.']).count() == 1);
    let (dates, mut ids) = (list_original_ids(&date), BTreeSet::new());
    // Sequential ids are common, so an integer is combined with times in one notation only.
    let is_integer = id.bytes().all(|byte| byte.is_ascii_digit());
    let prefixes = Vec::from_iter(dates.iter().filter(|&other| !is_integer || *other == date));
    for (separator, formats) in TIME_SUFFIX_FORMATS {
        // A format that omits a part of `time` gives another instant.
        let suffixes = Vec::from_iter(formats.iter().filter_map(|format| {
            let suffix = time.strftime(format).to_string();
            (Time::strptime(format, &suffix).ok() == Some(time)).then_some(suffix)
        }));
        for date in prefixes.iter().filter(|date| date.matches(separator).count() == 2) {
            ids.extend(suffixes.iter().map(|suffix| format!("{date}{suffix}")));
        }
    }
    for format in TRUNCATED_ID_FORMATS.into_iter().filter(|_| lacks_seconds) {
        let minutes = Vec::from_iter(ids.iter().filter_map(|id| {
            DateTime::strptime(format, id)
                .ok()
                .filter(|minute| minute.strftime(format).to_string() == *id)
        }));
        let times = minutes.iter().flat_map(|minute| minute.series(1.second()).take(60));
        ids.extend(times.map(|time| time.strftime(format).to_string()));
    }
    ids.extend(dates.into_iter().filter(|_| time == Time::MIN));
    ids
}

/// Splits `id` into its runs of digits, of letters and of other characters.
fn split_runs(id: &str) -> Vec<String> {
    let classify_character =
        |character: &char| (character.is_ascii_digit(), character.is_alphabetic());
    let characters = Vec::from_iter(id.chars());
    let runs =
        characters.chunk_by(|left, right| classify_character(left) == classify_character(right));
    runs.map(String::from_iter).collect()
}

/// Returns the fields of the date `id`, with a year as its last two digits, and their notation.
fn parse_fields(id: &str) -> Option<(Vec<u8>, String)> {
    let (mut fields, mut notation) = (Vec::new(), String::new());
    for run in split_runs(id) {
        let (field, symbol) = match (run.parse::<u16>(), run.len()) {
            (Ok(number), ..=2) => (number as u8, 'N'),
            (Ok(year @ 1900..2100), 4) => ((year % 100) as u8, 'Y'),
            _ if run.chars().all(|character| "-/., ".contains(character)) => {
                notation += &run;
                continue;
            }
            _ => (parse_month_name(&run)?, 'M'),
        };
        fields.push(field);
        notation.push(symbol);
    }
    Some((fields, notation))
}

/// Returns the orders in which the original id may have had `fields`. A spreadsheet adds the current
/// year to a month and a day, and the first day to a month and a year.
fn list_field_orders(fields: &[u8], notation: &str) -> BTreeSet<Vec<u8>> {
    let symbols = notation.replace(|character: char| !character.is_alphabetic(), "");
    let dates = match (fields, &*symbols) {
        (&[left, right], _) if symbols.contains('M') => {
            return [vec![left, right], vec![right, left]].into();
        }
        (&[year, month, day], "YNN" | "YMN")
        | (&[day, month, year], "NMY" | "NMN")
        | (&[month, day, year], "MNY" | "MNN") => vec![[year, month, day]],
        (&[left, right, year], "NNY" | "NNN") => vec![[year, left, right], [year, right, left]],
        _ => Vec::new(),
    };
    let mut orders = BTreeSet::new();
    for date in dates {
        let [year, month @ 1..=12, day @ 1..=31] = date else { continue };
        orders.extend([[year, month, day], [day, month, year], [month, day, year]].map(Vec::from));
        for other in [day].into_iter().chain((day == 1).then_some(year)) {
            orders.extend([vec![month, other], vec![other, month]]);
        }
    }
    orders
}

/// Returns the ids that a spreadsheet may save as `id`.
fn list_original_ids(id: &str) -> BTreeSet<String> {
    let mut ids = BTreeSet::new();
    let Some((fields, notation)) = parse_fields(id) else { return ids };
    for order in list_field_orders(&fields, &notation) {
        for (width, index) in
            [1, 2].into_iter().flat_map(|width| (0..order.len()).map(move |index| (width, index)))
        {
            let mut parts = Vec::from_iter(order.iter().map(|field| format!("{field:0width$}")));
            // One field may be a year in full, or a month's name.
            let mut spellings = vec![parts[index].clone()];
            if let Some(name) = get_month_abbreviation(order[index]) {
                let names = [name.to_owned(), name.to_uppercase(), name.to_lowercase()];
                spellings.extend(names.into_iter().filter(|_| order.len() == 2));
            } else {
                spellings.push(format!("20{:02}", order[index]));
            }
            for spelling in spellings {
                let has_name = spelling.contains(char::is_alphabetic);
                parts[index] = spelling;
                let separators = if has_name { ["-", " ", ""] } else { ["-", "/", "."] };
                ids.extend(separators.map(|separator| parts.join(separator)));
            }
        }
    }
    // In one notation, `01/02/2027` and `02/01/2027` are different days.
    ids.retain(|id| parse_fields(id).is_some_and(|other| other.0 == fields || other.1 != notation));
    ids
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn converted_timestamp_leads_to_its_original_but_to_no_other_time() {
        for (original_id, id, expected) in [
            ("2027-01-18 09:30", "18/01/2027 09:30", true),
            ("2027-01-18 09:30:59", "1/18/27 9:30", true),
            ("2027-01-18T21:30:45", "1/18/2027 9:30:45 PM", true),
            ("2027-01-18 09:30:45.120", "18.01.2027 09:30:45.12", true),
            ("1/18/2027 9:30:45 PM", "1/18/2027 21:30", true),
            ("18.1.2027 9.30", "2027-01-18T09:30:00", true),
            ("2027-01-18 09:30", "46405.39583", true),
            ("2027-01-18 09:30:45", "46405,39635", true),
            ("2027-01-18 00:00:00", "46405", true),
            ("2027-01-18", "18.01.2027 0.00", true),
            ("2027-01-18", "18/01/2027 09:30", false),
            ("2027-01-18 09:31:00", "18/01/2027 09:30", false),
            ("2027-01-18 09:30:45", "2027-01-18 09:30:00", false),
            ("2027-01-18 09:30", "2027-01-18 09:30:45", false),
            ("01/02/2027 09:30", "02/01/2027 09:30", false),
        ] {
            assert_eq!(
                list_original_timestamps(id, 2027).contains(original_id),
                expected,
                "{original_id} {id}"
            );
        }
        for id in ["INV 9.30", "T10:15", "46405.1e9", "2027-01-18T09:30:00Z"] {
            assert!(list_original_timestamps(id, 2027).is_empty(), "{id}");
        }
    }

    #[test]
    fn converted_id_leads_to_its_original_but_to_no_other_day() {
        for (original_id, id, expected) in [
            ("2027-01-12", "12/01/2027", true),
            ("2027-01-12", "1/12/27", true),
            ("2027-01-12", "12.1.2027", true),
            ("2027-01-12", "12-Jan-27", true),
            ("12/01/2027", "2027-01-12", true),
            ("01/02/2027", "1/2/2027", true),
            ("2027-01", "01/01/2027", true),
            ("2027-02", "févr.-27", true),
            ("1-2", "01. Feb", true),
            ("1/2", "01/02/27", true),
            ("3-45", "Mrz 45", true),
            ("MAR1", "1.maalis", true),
            ("01/02/2027", "02/01/2027", false),
            ("2027-01-02", "2027-02-01", false),
            ("2026-01-12", "12/01/2027", false),
        ] {
            assert_eq!(list_original_ids(id).contains(original_id), expected, "{original_id} {id}");
        }
        for id in ["", "17", "1-2", "2027-01", "INV-12", "2027-01-0001", "20270112", "1-2-3-4"] {
            assert!(list_original_ids(id).is_empty(), "{id}");
        }
    }
}

//! Rows that were submitted before a spreadsheet took their ids for dates, and reformatted them.
//!
//! An id such as `12/01/2027` may also be intended. So its form decides nothing: the member is asked for
//! each date that it can have been. Times of day and month names have too many spellings, so a search finds those.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ops::RangeInclusive;

use anyhow::Result;
use jiff::civil::{DateTime, Time};
use jiff::tz::Offset;
use jiff::{SignedDuration, Timestamp};
use kupari_client::MemberClient;
use kupari_client::api::{Direction, NewPayment, PaymentCheck, PaymentQuery};

use super::Row;
use super::hidden_duplicates::SEARCH_LIMIT;
use super::preview::check_rows;
use kupari_payment_files::calendar_names::{get_month_abbreviation, parse_month_name};
use kupari_payment_files::csv_file::dates::{parse_serial_date, split_time_of_day};

/// Bounds the memory of the lookups.
const CHUNK_ROW_COUNT: usize = 256;
/// Bounds the lookups for a file with sequential ids, most of which could be a date's serial number.
const MAX_SERIAL_DISTANCE_YEARS: u16 = 2;
const SECONDS_PER_DAY: f64 = 86_400.0;

/// A date as an id spells it, and the times of that day that a spreadsheet may save as that id.
type TimeRange = (String, RangeInclusive<Time>);

/// Sets `duplicate_of` for each new row whose payee and amount were submitted under another
/// spelling of the date in its id, unless the file has that spelling too.
pub async fn mark_converted_rows(
    client: &MemberClient,
    rows: &[Row],
    checks: &mut [PaymentCheck],
) -> Result<()> {
    let file_ids: HashSet<_> = rows.iter().map(|row| &row.payment.id).collect();
    let current_year = Offset::UTC.to_datetime(Timestamp::now()).year();
    let mut payments_by_payee = BTreeMap::<_, Vec<_>>::new();
    for (Row { payment, .. }, check) in rows.iter().zip(&*checks) {
        if *check == PaymentCheck::default() {
            for range in list_time_ranges(&payment.id, current_year) {
                payments_by_payee.entry(&payment.payee).or_default().push((payment, range));
            }
        }
    }
    let mut timestamp_ids = HashMap::new();
    for (payee, payments) in payments_by_payee {
        timestamp_ids.extend(find_timestamp_ids(client, payee, &payments, &file_ids).await?);
    }
    for (rows, checks) in rows.chunks(CHUNK_ROW_COUNT).zip(checks.chunks_mut(CHUNK_ROW_COUNT)) {
        let (mut row_indexes, mut original_rows) = (Vec::new(), Vec::new());
        for (index, Row { line, payment }) in rows.iter().enumerate() {
            if checks[index] != PaymentCheck::default() {
                continue;
            }
            let original_ids = (list_time_ranges(&payment.id, current_year).into_iter())
                .filter(|(_, times)| times.contains(&Time::MIN))
                .flat_map(|(date, _)| list_original_ids(&date))
                .chain(timestamp_ids.remove(&payment.id));
            for id in original_ids.filter(|id| !file_ids.contains(id)) {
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

/// Maps the ids of `payments` to an earlier id in their range that has a time of day or a month name, with their
/// `payee` and amount. It ignores the payments with `file_ids`.
async fn find_timestamp_ids<'a>(
    client: &MemberClient,
    payee: &str,
    payments: &[(&'a NewPayment, TimeRange)],
    file_ids: &HashSet<&String>,
) -> Result<HashMap<&'a String, String>> {
    let mut ids_by_time: HashMap<_, _> = (payments.iter())
        .map(|(payment, (date, _))| ((date, payment.amount_minor), BTreeMap::new()))
        .collect();
    let mut converted_dates = HashMap::<_, Vec<_>>::new();
    let mut dates_by_reading = HashMap::<_, Vec<_>>::new();
    for date in BTreeSet::from_iter(payments.iter().map(|(_, (date, _))| date)) {
        let (fields, notation) = parse_fields(date).unwrap_or_default();
        for reading in list_full_dates(&fields, &notation) {
            dates_by_reading.entry(reading).or_default().push(date);
        }
        for original_date in list_original_ids(date).into_iter().chain([date.clone()]) {
            converted_dates.entry(original_date).or_default().push(date);
        }
    }
    let mut query = PaymentQuery {
        counterparty: Some(payee.to_owned()),
        direction: Some(Direction::Outgoing),
        limit: Some(SEARCH_LIMIT),
        ..PaymentQuery::default()
    };
    loop {
        let page = client.call(|node| node.list_payments(&query)).await?;
        for earlier in page.data {
            let Some(id) = earlier.id.filter(|id| !file_ids.contains(id)) else { continue };
            let timestamp = split_time_of_day(&id);
            let (original_date, time) = timestamp.unwrap_or((&id, Time::MIN));
            let dates = [
                timestamp.and_then(|_| converted_dates.get(original_date)),
                parse_named_date(original_date).and_then(|reading| dates_by_reading.get(&reading)),
            ];
            for &date in dates.into_iter().flatten().flatten() {
                if let Some(ids) = ids_by_time.get_mut(&(date, earlier.amount_minor)) {
                    ids.entry(time).or_insert_with(|| id.clone());
                }
            }
        }
        query.cursor = page.next_cursor;
        if query.cursor.is_none() {
            break;
        }
    }
    let matches = payments.iter().filter_map(|(payment, (date, times))| {
        let (_, id) = ids_by_time[&(date, payment.amount_minor)].range(times.clone()).next()?;
        Some((&payment.id, id.clone()))
    });
    Ok(matches.collect())
}

/// Reads `id` as a serial number near `current_year`, whose optional fraction is the time of day.
/// Returns the first and last instants that are rounded to it. An integer also covers its whole day.
fn parse_serial_id(id: &str, current_year: i16) -> Option<(DateTime, DateTime)> {
    let (days, digits) = id.split_once(['.', ',']).unwrap_or((id, ""));
    let date = parse_serial_date(days)
        .filter(|date| date.year().abs_diff(current_year) <= MAX_SERIAL_DISTANCE_YEARS)
        .filter(|_| digits.bytes().all(|byte| byte.is_ascii_digit()))?;
    let seconds = format!("0.{digits}").parse::<f64>().ok()? * SECONDS_PER_DAY;
    let max_error = (SECONDS_PER_DAY / 10_f64.powi(digits.len() as i32)).max(1.0) / 2.0;
    let add_seconds = |seconds| date.checked_add(SignedDuration::from_secs_f64(seconds)).ok();
    let end = if digits.is_empty() { date.end_of_day() } else { add_seconds(seconds + max_error)? };
    Some((add_seconds(seconds - max_error)?, end))
}

/// Returns the times that a spreadsheet may save as `id`, or none if `id` is not a date.
fn list_time_ranges(id: &str, current_year: i16) -> Vec<TimeRange> {
    if let Some((start, end)) = parse_serial_id(id, current_year) {
        let days = BTreeSet::from([start.start_of_day(), end.start_of_day()]);
        return Vec::from_iter(days.into_iter().map(|day| {
            (day.date().to_string(), start.max(day).time()..=end.min(day.end_of_day()).time())
        }));
    }
    let (date, times) = match split_time_of_day(id) {
        None => (id, Time::MIN..=Time::MAX),
        Some((date, time)) => {
            let fields = id[date.len()..].trim_start_matches([',', ' ']).split([':', '.', ',']);
            let second = SignedDuration::from_secs(1);
            let resolution = match Vec::from_iter(fields)[..] {
                [_, _] => second * 60,
                [_, _, _, fraction] => fraction
                    .bytes()
                    .take_while(u8::is_ascii_digit)
                    .fold(second, |unit, _| unit / 10),
                _ => second,
            };
            // Omitted seconds are truncated. Omitted digits of their fraction may also be rounded.
            let end = time.saturating_add(resolution - SignedDuration::from_nanos(1)).max(time);
            (date, time.saturating_sub(resolution.min(second) / 2)..=end)
        }
    };
    let is_date = parse_fields(date)
        .is_some_and(|(fields, notation)| !list_field_orders(&fields, &notation).is_empty());
    Vec::from_iter(is_date.then(|| (date.to_owned(), times)))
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

/// Returns the year, month and day of `id` if it has all three, and its month is a name.
fn parse_named_date(id: &str) -> Option<[u8; 3]> {
    let (fields, notation) = parse_fields(id).filter(|(_, notation)| notation.contains('M'))?;
    list_full_dates(&fields, &notation).pop()
}

/// Returns each reading of `fields` as a year, a month and a day, without checking their ranges.
fn list_full_dates(fields: &[u8], notation: &str) -> Vec<[u8; 3]> {
    let symbols = notation.replace(|character: char| !character.is_alphabetic(), "");
    match (fields, &*symbols) {
        (&[year, month, day], "YNN" | "YMN")
        | (&[day, month, year], "NMY" | "NMN")
        | (&[month, day, year], "MNY" | "MNN") => vec![[year, month, day]],
        (&[left, right, year], "NNY" | "NNN") => vec![[year, left, right], [year, right, left]],
        _ => Vec::new(),
    }
}

/// Returns the orders in which the original id may have had `fields`. A spreadsheet adds the current
/// year to a month and a day, and the first day to a month and a year.
fn list_field_orders(fields: &[u8], notation: &str) -> BTreeSet<Vec<u8>> {
    if let &[left, right] = fields
        && notation.contains('M')
    {
        return [vec![left, right], vec![right, left]].into();
    }
    let mut orders = BTreeSet::new();
    for date in list_full_dates(fields, notation) {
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
            ("2027/01/18 09:30:45", "2027/1/18 9:30", true),
            ("2027-01-18 23:59:59.9", "18/01/2027 23:59", true),
            ("2027-01-18 09:30:45.7", "18/01/2027 09:30:46", true),
            ("2027-01-18 21:30:45", "18/01/2027", true),
            ("2027-01-18 21:30:45", "46406", true),
            ("18/01/2027 09:30", "46405.4", true),
            ("2027-01-18 09:30:45.123456", "18.01.2027 09:30:45,123", true),
            ("2027-01-18 09:30:45,126", "18.01.2027, 09:30:45.13", true),
            ("2027-01-18 09:30:59.7", "18/01/2027, 09:31", true),
            ("1/18/2027 9:30:45.123\u{202f}PM", "1/18/2027 21:30", true),
            ("2027-01-18 09:30:45.122", "2027-01-18 09:30:45.123", false),
            ("2027-01-18 09:30:45.124", "2027-01-18 09:30:45.123", false),
            ("2027-01-18 09:30:45.123456788", "2027-01-18 09:30:45.123456789", false),
            ("2027-01-18 09:30:59", "2027-01-18 09:31", false),
            ("2027-01-18 11:00", "46405.4", false),
            ("2027-01-18 09:30:46", "46405,39635", false),
            ("2027-01-18 09:30:46", "18/01/2027 09:30:45", false),
            ("2027-01-18 21:30:45", "19/01/2027", false),
            ("2027-01-18", "46406", false),
            ("2027-01-18", "46405.1", false),
            ("2027-01-18", "18/01/2027 09:30", false),
            ("2027-01-18 09:31:00", "18/01/2027 09:30", false),
            ("2027-01-18 09:30:45", "2027-01-18 09:30:00", false),
            ("2027-01-18 09:30", "2027-01-18 09:30:45", false),
            ("01/02/2027 09:30", "02/01/2027 09:30", false),
        ] {
            let (original_date, time) =
                split_time_of_day(original_id).unwrap_or((original_id, Time::MIN));
            let is_match = list_time_ranges(id, 2027).iter().any(|(date, times)| {
                list_original_ids(date).contains(original_date) && times.contains(&time)
            });
            assert_eq!(is_match, expected, "{original_id} {id}");
        }
        for id in ["INV 9.30", "T10:15", "46405.1e9", "2027-01-18T09:30:00Z"] {
            assert!(list_time_ranges(id, 2027).is_empty(), "{id}");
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

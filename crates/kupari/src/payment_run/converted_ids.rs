//! Rows that were submitted before a spreadsheet took their ids for dates, and reformatted them.
//!
//! An id such as `12/01/2027` may also be intended. So its form decides nothing: the member is asked for
//! each id that it can have been.

use std::collections::{BTreeSet, HashSet};

use anyhow::Result;
use jiff::Timestamp;
use jiff::tz::Offset;
use kupari_client::MemberClient;
use kupari_client::api::{NewPayment, PaymentCheck};

use super::Row;
use super::calendar_names::{get_month_abbreviation, parse_month_name};
use super::csv_file::dates::{parse_serial_date, strip_midnight};
use super::preview::check_rows;

/// Bounds the memory of the lookups.
const CHUNK_ROW_COUNT: usize = 256;
/// Bounds the lookups for a file with sequential ids, most of which could be a date's serial number.
const MAX_SERIAL_DISTANCE_YEARS: u16 = 2;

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
            let date = extract_date(&payment.id, current_year);
            for id in list_original_ids(&date).into_iter().filter(|id| !file_ids.contains(id)) {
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

/// Returns `id` without a time of midnight, or its date if it is a serial number near `current_year`.
fn extract_date(id: &str, current_year: i16) -> String {
    parse_serial_date(id)
        .filter(|time| time.year().abs_diff(current_year) <= MAX_SERIAL_DISTANCE_YEARS)
        .map_or_else(|| strip_midnight(id).to_owned(), |time| time.date().to_string())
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

//! Columns that set no field of a payment, but may forbid that this member pays the row now.

use anyhow::{Result, ensure};
use jiff::civil::{Date, DateTime};
use jiff::tz::TimeZone;
use jiff::{Timestamp, ZonedDateTime};
use kupari_client::time::parse_timestamp;
use kupari_files::table::{Record, Records, normalize_column_name};

use super::dates::{
    SHORT_YEAR_FIRST_MASK, is_month_and_year, is_order_number, list_date_readings,
    parse_serial_date, parse_short_year_first_date, split_written_date, split_zone, strip_weekday,
    translate_written_date,
};
use super::find_metadata_key;
use crate::calendar_names::parse_rare_month_abbreviation;
use crate::time_zone::{convert_local_time, find_offset_zone};
use crate::validate::Validator;

const PAYER_COLUMNS: [&str; 3] = ["payer", "debtor", "from"];
/// A column whose name starts with one of these, such as `payer name`, may also name the payer.
const PAYER_NAME_PREFIXES: [&str; 8] =
    ["payer", "debtor", "paying", "remitter", "paidby", "payfrom", "frommember", "fromaccount"];
/// A column whose name starts with one of these may name either party, as the sender of an invoice is the payee.
const PARTY_NAME_PREFIXES: [&str; 17] = [
    "sender",
    "sending",
    "sentby",
    "sentfrom",
    "paidfrom",
    "paymentfrom",
    "debit",
    "accounttodebit",
    "dbtr",
    "ordering",
    "originator",
    "sourceaccount",
    "auftraggeber",
    "zahler",
    "maksaja",
    "betalare",
    "betaler",
];
/// A metadata key that starts with one of these may name a third party, such as a consignor. Unlike a column, it
/// cannot be renamed once a row is paid.
const THIRD_PARTY_KEY_PREFIXES: [&str; 8] = [
    "sender",
    "sending",
    "sentby",
    "sentfrom",
    "debitnote",
    "ordering",
    "originator",
    "auftraggeber",
];
/// Each value of these columns must be a date.
pub const DATE_COLUMNS: [&str; 5] =
    ["executiondate", "requestedexecutiondate", "paymentdate", "paydate", "valuedate"];
/// With [`DATE_COLUMNS`], the metadata keys and the ends of the title labels that give the date of payment.
pub const DATE_LABELS: [&str; 4] = ["processafter", "payafter", "payon", "paidon"];
/// A column whose name has a word that starts with one of these is about something else than the time of payment. A
/// future date in any other column may forbid paying now.
const UNRELATED_NAME_PARTS: [&str; 21] = [
    "due", "invoice", "deliver", "ship", "load", "pickup", "arriv", "depart", "eta", "etd",
    "period", "valid", "expir", "contract", "service", "discount", "maturity", "number", "account",
    "order", "booking",
];
/// After one of these words, `order` means the payment itself.
const PAYMENT_ORDER_WORDS: [&str; 4] = ["pay", "payment", "transfer", "standing"];
/// Before one of [`TIME_WORDS`], one of these names the time of payment, whatever the other words are.
const PAYMENT_WORDS: [&str; 6] = ["pay", "payment", "paid", "execution", "execute", "value"];
const TIME_WORDS: [&str; 5] = ["date", "day", "time", "on", "after"];
/// A column whose name ends with one of these has dates.
const DATE_NAME_SUFFIXES: [&str; 6] = ["date", "datum", "dato", "päivä", "pvm", "day"];
/// After a word, a number that exceeds the current year by more than this is part of an identifier.
const MAX_FUTURE_YEARS: i16 = 10;

/// A column that may have the date of payment.
struct DateColumn {
    index: usize,
    /// Whether it is one of [`DATE_COLUMNS`].
    is_required: bool,
    /// Whether its name says that it has dates, so that they need not look like one.
    has_date_name: bool,
    /// The formats that read each of its dates. `12/28/2026` thus shows what `1/5/2027` means.
    format_mask: u32,
    /// Like `format_mask`, but ignores the cells with a weekday's abbreviation, which may be identifiers.
    unprefixed_format_mask: u32,
}

impl DateColumn {
    fn new(index: usize, is_required: bool, has_date_name: bool) -> Self {
        Self {
            index,
            is_required,
            has_date_name,
            format_mask: u32::MAX,
            unprefixed_format_mask: u32::MAX,
        }
    }

    /// Excludes the formats that do not read `cell`, if it is a date.
    fn restrict_formats(&mut self, cell: &str) {
        let text = strip_weekday(cell);
        let masks = list_date_readings(text).into_iter().map(|(mask, _)| mask);
        let mask = masks.reduce(|left, right| left | right).unwrap_or(u32::MAX);
        self.format_mask &= mask;
        if text == cell {
            self.unprefixed_format_mask &= mask;
        }
    }

    /// Returns the latest reading of `cell`, which has no time zone.
    fn parse_cell(&self, cell: &str, now: &ZonedDateTime) -> Option<DateTime> {
        if !self.has_date_name && is_order_number(cell) {
            return None;
        }
        let text = strip_weekday(cell);
        let format_mask = if text == cell && self.format_mask != 0 {
            self.unprefixed_format_mask
        } else {
            self.format_mask
        };
        let latest = self.list_readings(text, format_mask, now).into_iter().max();
        if latest.is_some() || !self.has_date_name || self.is_required {
            return latest;
        }
        if let Some(text) = translate_written_date(text, parse_rare_month_abbreviation)
            && let Some(reading) = self.list_readings(&text, 0, now).into_iter().max()
        {
            return Some(reading);
        }
        // The month's name is unknown, so the date may be as late as the end of its year.
        let date =
            split_written_date(text).filter(|date| date.year <= now.year() + MAX_FUTURE_YEARS)?;
        Some(Date::new(date.year, 12, 31).ok()?.into())
    }

    /// `format_mask` is 0 if the column has conflicting formats.
    fn list_readings(&self, text: &str, format_mask: u32, now: &ZonedDateTime) -> Vec<DateTime> {
        if self.is_required && is_month_and_year(text) {
            return Vec::new();
        }
        // A text such as `20-11-45`, `40671015` or `PRO 4521` is an identifier, unless its day is near.
        let is_plausible = |reading: &DateTime| {
            let mut numbers = text.split(|character: char| !character.is_ascii_digit());
            self.has_date_name
                || reading.year() <= now.year() + 1
                || numbers.any(|number| number.len() == 4)
                    && (reading.year() <= now.year() + MAX_FUTURE_YEARS || !is_month_and_year(text))
        };
        let readings = list_date_readings(text)
            .into_iter()
            .filter(|(mask, _)| format_mask == 0 || format_mask & mask != 0);
        // `YY/MM/DD` counts only as the nearest reading, so that `31/12/26` is not in 2031. So does
        // `YY-MM-DD`, unless the column is known to have the date of payment.
        let (dashed_readings, readings): (Vec<_>, Vec<_>) =
            readings.partition(|&(mask, _)| mask == SHORT_YEAR_FIRST_MASK && !self.is_required);
        let mut readings: Vec<_> = readings.into_iter().map(|(_, reading)| reading).collect();
        let dashed_reading = dashed_readings.first().map(|&(_, reading)| reading);
        let get_distance = |reading: &DateTime| reading.duration_since(now.datetime()).abs();
        let year_first_reading =
            parse_short_year_first_date(text).or(dashed_reading).filter(|candidate| {
                readings.iter().all(|reading| get_distance(candidate) < get_distance(reading))
            });
        readings.extend(year_first_reading);
        readings.retain(is_plausible);
        if readings.is_empty() && self.has_date_name {
            readings.extend(parse_serial_date(text));
        }
        readings
    }
}

/// Returns the readings of `text` as the only cell of a column, which is one of [`DATE_COLUMNS`] if `is_required`.
pub fn list_cell_readings(text: &str, is_required: bool, now: &ZonedDateTime) -> Vec<DateTime> {
    DateColumn::new(0, is_required, is_required).list_readings(text, u32::MAX, now)
}

/// The latest dates of payment that the title rows state, without and with a time zone.
#[derive(Default)]
pub struct TitleDate {
    pub local_time: Option<DateTime>,
    pub timestamp: Option<Timestamp>,
}

/// The field indexes of these columns.
pub struct Constraints<'a> {
    header: &'a Record<'a>,
    /// Each with whether the column may name the payee instead.
    payer_indexes: Vec<(usize, bool)>,
    date_columns: Vec<DateColumn>,
    title_date: TitleDate,
    now: &'a ZonedDateTime,
}

impl<'a> Constraints<'a> {
    /// Classifies the columns at `indexes`, and warns of those that have no meaning.
    pub fn new(
        header: &'a Record<'a>,
        records: &Records,
        indexes: &[usize],
        title_date: TitleDate,
        now: &'a ZonedDateTime,
        validator: &mut Validator,
    ) -> Self {
        let (mut payer_indexes, mut date_columns) = (Vec::new(), Vec::new());
        for &index in indexes {
            let metadata_key = find_metadata_key(header.get_field(index));
            let name = normalize_column_name(metadata_key.unwrap_or(header.get_field(index)));
            let is_required = DATE_COLUMNS.contains(&&*name);
            if PAYER_COLUMNS.contains(&&*name) {
                payer_indexes.push((index, false));
                continue;
            } else if is_payer_name(&name) {
                payer_indexes.push((index, has_prefix(&name, &PARTY_NAME_PREFIXES)));
                if metadata_key.is_some() {
                    continue;
                }
            } else if !is_required && metadata_key.is_none() && !header.get_field(index).is_empty()
            {
                validator.warnings.push(format!("column {:?} is ignored", header.get_field(index)));
            }
            let lowercase_name = separate_words(header.get_field(index)).to_lowercase();
            let words: Vec<_> = lowercase_name
                .split(|character: char| !character.is_alphabetic())
                .filter(|word| !word.is_empty())
                .collect();
            if !is_unrelated_name(&words) {
                let is_rate = matches!(words[..], [.., "per" | "a", "day"])
                    || lowercase_name.replace(' ', "").contains("/day");
                let has_date_name = !is_rate && has_date_suffix(&name)
                    || matches!(words[..], ["date" | "datum" | "dátum", ..] | [.., "on"]);
                date_columns.push(DateColumn::new(index, is_required, has_date_name));
            }
        }
        for record in
            records.iter_remaining().take(if date_columns.is_empty() { 0 } else { usize::MAX })
        {
            for column in &mut date_columns {
                column.restrict_formats(record.get_field(column.index));
            }
        }
        Self { header, payer_indexes, date_columns, title_date, now }
    }

    /// Fails if `record` names another member as its payer, or would be paid before one of its
    /// dates. `payee` and `process_after` are its cells in those columns.
    pub fn check_row(
        &self,
        record: &Record,
        payee: &str,
        process_after: &str,
        validator: &Validator,
    ) -> Result<()> {
        let payer = &validator.payer;
        for &(index, may_name_payee) in &self.payer_indexes {
            let name = validator.find_member(record.get_field(index)).unwrap_or(payer);
            ensure!(
                name == payer || may_name_payee && name.eq_ignore_ascii_case(payee),
                "the payer is {name:?}, but the paying member is {payer:?}; if the column {:?} does not name \
                 the payer, rename it",
                self.header.get_field(index)
            );
        }
        let due_time = parse_timestamp(process_after).ok().or(validator.template.process_after);
        let payment_time = due_time.unwrap_or(Timestamp::MIN).max(self.now.timestamp());
        // The row's dates are in the time zone in which it is scheduled.
        let (check_in_zone, local_zone) =
            (|zone: &TimeZone| self.check_dates(record, payment_time, zone), self.now.time_zone());
        match (find_offset_zone(process_after), &validator.schedule_zone) {
            (Some(zone), _) => check_in_zone(&zone),
            // A script may pass any instant in UTC, so that offset says nothing about the file.
            (None, Some(zone)) if zone.to_offset(payment_time).seconds() != 0 => {
                check_in_zone(zone).or_else(|_| check_in_zone(local_zone))
            }
            (None, _) => check_in_zone(local_zone),
        }
    }

    fn check_dates(&self, record: &Record, payment_time: Timestamp, zone: &TimeZone) -> Result<()> {
        let title_time = self.title_date.local_time.map(|time| convert_local_time(time, zone));
        if let Some(time) = title_time.transpose()?.max(self.title_date.timestamp) {
            ensure!(
                time <= payment_time,
                "the date {} in the title is later than the row would be paid; schedule the row with a \
                 process_after column or --process-after, or delete the title",
                zone.to_datetime(time).date()
            );
        }
        for column in &self.date_columns {
            let (name, text) =
                (self.header.get_field(column.index), record.get_field(column.index));
            ensure!(
                text.is_empty()
                    || self.find_latest_reading(column, text, zone)? <= Some(payment_time),
                "the date {text:?} in the column {name:?} may be later than the row would be paid; schedule the row \
                 with a process_after column or --process-after, write the date like 2027-01-08, or delete it"
            );
        }
        Ok(())
    }

    fn find_latest_reading(
        &self,
        column: &DateColumn,
        text: &str,
        zone: &TimeZone,
    ) -> Result<Option<Timestamp>> {
        if let Ok(time) = parse_timestamp(text) {
            return Ok(Some(time));
        }
        let (text, zone) = split_zone(text).unwrap_or_else(|| (text, zone.clone()));
        let latest = column.parse_cell(text, self.now);
        ensure!(
            latest.is_some() || !column.is_required,
            "the date {text:?} is unreadable; write it like 2027-01-08, or delete it"
        );
        latest.map(|reading| convert_local_time(reading, &zone)).transpose()
    }
}

pub fn has_date_suffix(name: &str) -> bool {
    DATE_NAME_SUFFIXES.iter().any(|suffix| name.ends_with(suffix))
}

pub fn has_prefix(name: &str, prefixes: &[&str]) -> bool {
    prefixes.iter().any(|prefix| name.starts_with(prefix))
}

/// Returns whether a column with the normalized `name` may name the payer.
fn is_payer_name(name: &str) -> bool {
    PAYER_COLUMNS.contains(&name)
        || has_prefix(name, &PAYER_NAME_PREFIXES)
        || has_prefix(name, &PARTY_NAME_PREFIXES)
}

/// Returns whether the metadata key `name` is that of the payer or of the date of payment.
pub fn is_constraint_name(name: &str) -> bool {
    let name = &&*normalize_column_name(name);
    is_payer_name(name) && !has_prefix(name, &THIRD_PARTY_KEY_PREFIXES)
        || DATE_COLUMNS.contains(name)
        || DATE_LABELS.contains(name)
}

/// Returns whether the lower-case `words` of a name show that its date is not that of the payment.
pub fn is_unrelated_name(words: &[&str]) -> bool {
    let mut words = words.to_vec();
    words.retain(|&word| word != "of");
    words.dedup_by(|word, previous| *word == "order" && PAYMENT_ORDER_WORDS.contains(previous));
    if matches!(words[..], [.., "payment", "term" | "terms" | "condition" | "conditions"]) {
        words.truncate(words.len() - 2);
    }
    if matches!(words[..], ["due", "date", "payment"] | ["discount", "payment", "date"]) {
        return true;
    }
    let names_payment_time = words.array_windows().any(|[left, right]| {
        PAYMENT_WORDS.contains(left) && TIME_WORDS.contains(right)
            || *left == "date" && matches!(*right, "payment" | "execution")
            || DATE_COLUMNS.contains(left)
            || DATE_COLUMNS.contains(right)
    });
    !names_payment_time && words.into_iter().any(is_unrelated_word)
}

pub fn is_unrelated_word(word: &str) -> bool {
    has_prefix(word, &UNRELATED_NAME_PARTS)
}

/// Inserts a space before each later word of a name such as `NetDueDate`.
fn separate_words(name: &str) -> String {
    name.chars().fold(String::new(), |mut text, character| {
        if character.is_uppercase() && text.ends_with(char::is_lowercase) {
            text.push(' ');
        }
        text.push(character);
        text
    })
}

#[cfg(test)]
mod tests {
    use kupari_client::api::NewPayment;

    use super::super::tests::{create_validator, validate_text, validate_with};
    use super::*;

    #[test]
    fn date_may_be_in_the_offset_of_the_option() {
        for (time, is_valid) in [
            ("2027-03-15T00:00+02:00", true),
            ("2027-03-14T23:00-02:00", true),
            ("2027-03-14T23:59+02:00", false),
        ] {
            let template = NewPayment { process_after: time.parse().ok(), ..NewPayment::default() };
            let mut validator = create_validator(template);
            validator.schedule_zone = find_offset_zone(time);
            let text = "Pay on 15.3.2027\nid,payee,amount,pay date\na,Acme,1.00,2027-03-15\n";
            let file = validate_with(text, validator).unwrap();
            assert_eq!(file.errors.is_empty(), is_valid, "{time}");
        }
    }

    #[test]
    fn option_in_utc_does_not_start_the_local_day() {
        let (time, now) = ("2027-03-15T01:00Z", "2027-03-05T12:00-05:00[-05:00]".parse().unwrap());
        let template = NewPayment { process_after: time.parse().ok(), ..NewPayment::default() };
        let mut validator = create_validator(template);
        validator.schedule_zone = find_offset_zone(time);
        let text = "id,payee,amount,pay date\na,Acme,1.00,2027-03-15\n";
        super::super::read_rows(text, &mut validator, &now).unwrap();
        assert!(validator.errors[0].contains("may be later"));
    }

    #[test]
    fn row_of_another_payer_is_rejected() {
        for name in
            ["Debtor", "payer name", "Paying member", "Paid by", "Sender", "metadata.paid_by"]
        {
            let text = &format!(
                "id,{name},payee,amount\na,PAYER,Acme,1\nb,Firm Ltd,Acme,1\nc,Beta,Acme,1\n"
            );
            let expected = format!(
                "line 4: the payer is \"beta\", but the paying member is \"payer\"; if the column {name:?} does \
                 not name the payer, rename it"
            );
            assert_eq!(validate_text(text).unwrap().errors, [expected]);
        }
    }

    #[test]
    fn only_an_ambiguous_payer_column_may_name_the_payee() {
        for (name, is_valid) in [("Sender", true), ("Debit account", true), ("Paid by", false)] {
            let file = validate_text(&format!("id,{name},payee,amount\na,acme,ACME,1\n")).unwrap();
            assert_eq!(file.errors.is_empty(), is_valid, "{name}");
        }
    }

    #[test]
    fn only_an_ambiguous_metadata_key_may_name_a_third_member() {
        for (key, is_valid) in [
            ("sender", true),
            ("ordering_party", true),
            ("debit_note_from", true),
            ("debit_account", false),
            ("paid_from", false),
        ] {
            let text = format!("id,metadata.{key},payee,amount\na,beta,Acme,1\n");
            assert_eq!(validate_text(&text).unwrap().errors.is_empty(), is_valid, "{key}");
        }
    }

    #[test]
    fn prefixed_date_sets_the_format_of_prefixed_dates_only() {
        // It is 5 March 2027.
        for (cells, is_valid) in [
            (["PO 12/28/26", "01/04/27", ""], false),
            (["12/28/26", "01/04/27", ""], true),
            (["Mo 28/12/26", "Mo 04/01/27", ""], true),
            (["Mo 28/12/26", "12/28/26", "01/04/27"], false),
        ] {
            let rows = cells.iter().zip(1..).map(|(cell, id)| format!("a{id},Acme,1.00,{cell}\n"));
            let text = format!("id,payee,amount,notes\n{}", String::from_iter(rows));
            assert_eq!(validate_text(&text).unwrap().errors.is_empty(), is_valid, "{text}");
        }
    }

    #[test]
    fn unscheduled_row_with_a_future_execution_date_is_rejected() {
        let text = "id,payee,amount,due date,Execution Date,process_after\n\
                    a,Acme,1.00,2999-01-01,2020-01-01,\n\
                    b,Acme,1.00,,2999-01-01,2999-01-01T00:00Z\n\
                    c,Acme,1.00,,2999-01-01,\n";
        let errors = validate_text(text).unwrap().errors;
        assert!(errors.len() == 1 && errors[0].starts_with("line 4: the date"), "{errors:?}");
    }

    #[test]
    fn date_is_future_if_any_of_its_readings_is() {
        let is_rejected = |date| {
            !validate_text(&format!("id,payee,amount,pay date\na,Acme,1.00,{date}\n"))
                .unwrap()
                .errors
                .is_empty()
        };
        // It is noon on 5 March 2027.
        for date in [
            "2027-03-06",
            "6.3.2027 09:00",
            "5.3.2027 13:00",
            "3/13/2027",
            "13/3/2027",
            "2027-03-05T13:00Z",
            "3/5/2027",
            "5/3/2027",
        ] {
            assert!(is_rejected(date), "{date}");
        }
        for date in ["2027-03-05", "5.3.2027", "2027-03-05T11:00Z", ""] {
            assert!(!is_rejected(date), "{date}");
        }
    }

    #[test]
    fn row_is_never_paid_before_a_reading_of_its_date() {
        for (column, cells, is_valid) in [
            ("execution date", "03/15/67,", false),
            ("execution date", "15-Mar-2067,", false),
            ("execution date", "61000,", false),
            ("execution date", "next week,", false),
            ("execution date", "2067-03-15T09:00Z,", false),
            ("execution date", "2067-03-15,2020-01-01T00:00Z", false),
            ("execution date", "2067-03-15,2067-03-14T23:00Z", false),
            ("execution date", "03/05/2067,2067-03-05T00:00Z", false),
            ("date", "2067-03-15,", false),
            ("Maksupäivä", "15.3.2067,", false),
            ("execution date", "2067-03-15,2067-03-15T00:00+02:00", true),
            ("execution date", "03/05/20,", true),
            ("execution date", ",", true),
            ("delivery date", "2067-03-15,", true),
            ("customer", "40671015,", true),
            ("pay date", "27/03/15,", false),
            ("pay date", "31/12/26,", true),
            ("Pay on", "15.03.31,", false),
            ("Date of payment", "15.03.31,", false),
            ("Payment order date", "2031-03-15,", false),
            ("Invoice payment date", "2031-03-15,", false),
            ("Order execution date", "2031-03-15,", false),
            ("Date of payment (invoice)", "2031-03-15,", false),
            ("Payment due date", "2031-03-15,", true),
            ("Due date of payment", "2031-03-15,", true),
            ("Monat", "März 2027,", true),
            ("pay date", "March 2027,", false),
            ("Ausführung", "15. März 2027,", false),
            ("Ausführung", "1. März 2027,", true),
            ("Ausführung", "Mo 15.03.2027,", false),
            ("Ausführung", "Thurs. 3/18/27,", false),
            ("pay date", "Mo 01.03.2027,", true),
            ("Exécution", "mar. 16/03/2027,", false),
            ("Exécution", "mar. 16 mars 2027,", false),
            ("Exécution", "Mar 15 2027,", false),
            ("Exécution", "15 aout 2027,", false),
            ("Exécution", "15 fevrier 2027,", true),
            ("Document", "PO 20270315,", true),
            ("Document", "PO 2027-03-15,", true),
            ("Document", "SO 03/15/27,", true),
            ("Splatnost", "PO 15.3.2027,", false),
            ("Splatnost", "Po 2027-03-15,", false),
            ("Datum platby", "PO 2027-03-15,", false),
            ("Due date (payment terms)", "2031-03-15,", true),
            ("Pay date (payment terms)", "2031-03-15,", false),
            ("Ngày", "ngày 15 tháng 03 năm 2027,", false),
            ("Ngày", "15 thg 2 2027,", true),
            ("Dáta", "15 Meán Fómhair 2027,", false),
            ("pay date", "15 Feabhra 2027,", true),
            ("pay date", "5 Márta 2027 13:00,", false),
            ("pay date", "15 Martius 2027,", false),
            ("Datum", "15 Martius 2028,", false),
            ("Datum", "15 Martius 2027,", false),
            ("Datum", "15 Martius 2026,", true),
            ("Datum", "15 Ean 2027,", true),
            ("Datum", "15 Noll 2027,", false),
            ("Goods", "15 EAN 2028,", true),
            ("Datum", "5 มกราคม 2570,", true),
            ("Goods", "15 pallets 2028,", true),
            ("metadata.pay_on", "2031-03-15,", false),
            ("metadata.payer_review_date", "2031-03-15,", true),
            ("Fee", "ZAR 2028,", true),
            ("Delivery schedule", "2031-03-15,", true),
            ("Purchase order date", "2031-03-15,", true),
            ("pay date", "2027-03-05 13:00:00 UTC,", false),
            ("pay date", "2027-03-05 11:00:00 UTC,", true),
            ("pay date", "2027-03-05 11:00:00 EST,", false),
            ("pay date", "2027-03-05 00:00:00 EET,", true),
            ("created", "2027-03-05 12:59:00 CET,", true),
            ("created", "2027-03-05 13:01:00 CET,", false),
            ("created", "2027-03-05 13:59:00 +0200,", true),
            ("created", "2027-03-05 11:00:00 -05:00,", false),
            ("created", "2027-03-05 11:00:00 XYZ,", false),
            ("Factuurdatum", "31-01-26,", true),
            ("Datum", "27-03-15,", false),
            ("pay date", "31-01-26,", false),
            ("Rate / day", "50000,", true),
            ("Pay day", "50000,", false),
            ("pay date", "2027-03-04 11:00:00 EST,", true),
        ] {
            let text = format!("id,payee,amount,{column},process_after\na,Acme,1.00,{cells}\n");
            let errors = validate_text(&text).unwrap().errors;
            assert_eq!(errors.is_empty(), is_valid, "{text}: {errors:?}");
            assert!(errors.iter().all(|error| error.starts_with("line 2: the date")), "{errors:?}");
        }
    }
}

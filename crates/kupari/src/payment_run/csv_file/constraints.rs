//! Columns that set no field of a payment, but may forbid that this member pays the row now.

use anyhow::{Result, bail, ensure};
use jiff::Timestamp;
use jiff::tz::{TimeZone, offset};
use kupari_client::time::parse_timestamp;
use kupari_files::table::{Record, normalize_column_name};

use super::dates::{list_date_readings, parse_serial_date};
use crate::payment_run::time_zone::convert_local_time;
use crate::payment_run::validate::Validator;

const PAYER_COLUMNS: [&str; 3] = ["payer", "debtor", "from"];
/// Each value of these columns must be a date.
const DATE_COLUMNS: [&str; 5] =
    ["executiondate", "requestedexecutiondate", "paymentdate", "paydate", "valuedate"];
/// A column with one of these in its name is about something else than the time of payment. A
/// future date in any other column may forbid paying now.
const UNRELATED_NAME_PARTS: [&str; 21] = [
    "due", "invoice", "deliver", "ship", "load", "pickup", "arriv", "depart", "eta", "etd",
    "period", "valid", "expir", "contract", "service", "discount", "maturity", "number", "account",
    "order", "booking",
];
/// Where each day starts first. A row that is scheduled for a date may mean it in any time zone.
const EARLIEST_ZONE: TimeZone = TimeZone::fixed(offset(14));

/// The field indexes of these columns.
pub struct Constraints<'a> {
    header: &'a Record<'a>,
    payer_indexes: Vec<usize>,
    /// With whether the column is one of [`DATE_COLUMNS`].
    date_indexes: Vec<(usize, bool)>,
    zone: &'a TimeZone,
    now: Timestamp,
}

impl<'a> Constraints<'a> {
    /// Classifies the columns at `indexes`, and warns of those that have no meaning.
    pub fn new(
        header: &'a Record<'a>,
        indexes: &[usize],
        zone: &'a TimeZone,
        validator: &mut Validator,
    ) -> Self {
        let (mut payer_indexes, mut date_indexes) = (Vec::new(), Vec::new());
        for &index in indexes {
            let name = normalize_column_name(header.get_field(index));
            if PAYER_COLUMNS.contains(&&*name) {
                payer_indexes.push(index);
            } else if DATE_COLUMNS.contains(&&*name) {
                date_indexes.push((index, true));
            } else {
                validator.warnings.push(format!("column {:?} is ignored", header.get_field(index)));
                if !UNRELATED_NAME_PARTS.iter().any(|part| name.contains(part)) {
                    date_indexes.push((index, false));
                }
            }
        }
        Self { header, payer_indexes, date_indexes, zone, now: Timestamp::now() }
    }

    /// Fails if `record` names another member as its payer, or would be paid before one of its
    /// dates. `process_after` is its cell in that column.
    pub fn check_row(
        &self,
        record: &Record,
        process_after: &str,
        validator: &Validator,
    ) -> Result<()> {
        let payer = &validator.payer;
        for &index in &self.payer_indexes {
            let name = validator.find_member(record.get_field(index)).unwrap_or(payer);
            ensure!(name == payer, "the payer is {name:?}, but the paying member is {payer:?}");
        }
        let due_time = parse_timestamp(process_after).ok().or(validator.template.process_after);
        for &(index, is_date_column) in &self.date_indexes {
            let (name, text) = (self.header.get_field(index), record.get_field(index));
            ensure!(
                text.is_empty() || !self.is_paid_early(text, is_date_column, due_time)?,
                "the date {text:?} in the column {name:?} may be later than the row would be paid; schedule the row \
                 with a process_after column or --process-after, write the date like 2027-01-08, or delete it"
            );
        }
        Ok(())
    }

    /// Returns whether a reading of `text` is later than both now and `due_time`.
    fn is_paid_early(
        &self,
        text: &str,
        is_date_column: bool,
        due_time: Option<Timestamp>,
    ) -> Result<bool> {
        let (payment_time, zone) = match due_time.filter(|&time| time > self.now) {
            Some(time) => (time, &EARLIEST_ZONE),
            None => (self.now, self.zone),
        };
        if let Ok(time) = parse_timestamp(text) {
            return Ok(time > payment_time);
        }
        // In another column, digits alone are an identifier unless they are a day within a year.
        let is_plausible = |year: i16| {
            is_date_column
                || text.parse::<u64>().is_err()
                || year <= TimeZone::UTC.to_datetime(self.now).year() + 1
        };
        let mut readings = list_date_readings(text);
        readings.retain(|reading| is_plausible(reading.year()));
        if is_date_column && readings.is_empty() {
            let Some(reading) = parse_serial_date(text) else {
                bail!("the date {text:?} is unreadable; write it like 2027-01-08, or delete it")
            };
            readings.push(reading);
        }
        let Some(latest) = readings.into_iter().max() else { return Ok(false) };
        Ok(convert_local_time(latest, zone)? > payment_time)
    }
}

#[cfg(test)]
mod tests {
    use super::super::tests::validate_text;

    #[test]
    fn row_of_another_payer_is_rejected() {
        let text = "id,Debtor,payee,amount\na,PAYER,Acme,1\nb,Firm Ltd,Acme,1\nc,Beta,Acme,1\n";
        let expected = "line 4: the payer is \"beta\", but the paying member is \"payer\"";
        assert_eq!(validate_text(text).unwrap().errors, [expected]);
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
    fn row_is_never_paid_before_a_reading_of_its_date() {
        for (column, cells, is_valid) in [
            ("execution date", "03/15/67,", false),
            ("execution date", "15-Mar-2067,", false),
            ("execution date", "61000,", false),
            ("execution date", "next week,", false),
            ("execution date", "2067-03-15T09:00Z,", false),
            ("execution date", "2067-03-15,2020-01-01T00:00Z", false),
            ("execution date", "2067-03-15,2067-03-13T00:00Z", false),
            ("execution date", "03/05/2067,2067-03-05T00:00Z", false),
            ("date", "2067-03-15,", false),
            ("Maksupäivä", "15.3.2067,", false),
            ("execution date", "2067-03-15,2067-03-15T00:00+02:00", true),
            ("execution date", "03/05/20,", true),
            ("execution date", ",", true),
            ("delivery date", "2067-03-15,", true),
            ("customer", "40671015,", true),
        ] {
            let text = format!("id,payee,amount,{column},process_after\na,Acme,1.00,{cells}\n");
            let errors = validate_text(&text).unwrap().errors;
            assert_eq!(errors.is_empty(), is_valid, "{text}: {errors:?}");
            assert!(errors.iter().all(|error| error.starts_with("line 2: the date")), "{errors:?}");
        }
    }
}

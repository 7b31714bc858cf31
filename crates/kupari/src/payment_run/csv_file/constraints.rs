//! Columns that set no field of a payment, but may forbid that this member pays the row now.

use anyhow::{Result, ensure};
use jiff::Timestamp;
use jiff::civil::Date;
use jiff::tz::TimeZone;
use kupari_client::time::parse_timestamp;
use kupari_files::table::{Record, normalize_column_name};

use crate::payment_run::validate::Validator;

const PAYER_COLUMNS: [&str; 3] = ["payer", "debtor", "from"];
/// An invoice's date and due date are not among these, because they do not forbid paying earlier.
const DATE_COLUMNS: [&str; 5] =
    ["executiondate", "requestedexecutiondate", "paymentdate", "paydate", "valuedate"];

/// The field indexes of these columns.
pub struct Constraints {
    payer_indexes: Vec<usize>,
    date_indexes: Vec<usize>,
}

impl Constraints {
    pub fn new(header: &Record) -> Self {
        let names = Vec::from_iter(header.iter_fields().map(normalize_column_name));
        let find_index = |column: &&str| names.iter().position(|name| name == column);
        Self {
            payer_indexes: PAYER_COLUMNS.iter().filter_map(find_index).collect(),
            date_indexes: DATE_COLUMNS.iter().filter_map(find_index).collect(),
        }
    }

    /// Fails if `record` names another member as its payer, or has a future date and is not
    /// scheduled. `process_after` is its cell in that column.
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
        let is_scheduled = !process_after.is_empty() || validator.template.process_after.is_some();
        for text in self.date_indexes.iter().map(|&index| record.get_field(index)) {
            ensure!(
                is_scheduled || !is_future(text, Timestamp::now(), TimeZone::system()),
                "the date {text:?} is in the future, but the row would be paid now; schedule it with \
                 a process_after column or --process-after, or delete the date"
            );
        }
        Ok(())
    }
}

/// Returns whether `text` is a time after `now`, or a later day in `zone` in each of its readings.
fn is_future(text: &str, now: Timestamp, zone: TimeZone) -> bool {
    if let Ok(time) = parse_timestamp(text) {
        return time > now;
    }
    let text = text.split([' ', 'T']).next().unwrap_or_default();
    let formats = ["%Y-%m-%d", "%Y/%m/%d", "%d.%m.%Y", "%d-%m-%Y", "%d/%m/%Y", "%m/%d/%Y"];
    let dates = formats.iter().filter_map(|format| Date::strptime(format, text).ok());
    dates.min().is_some_and(|date| date > zone.to_datetime(now).date())
}

#[cfg(test)]
mod tests {
    use super::super::tests::validate_text;
    use super::*;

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
    fn date_is_future_only_in_all_of_its_readings() {
        let now = "2027-03-05T12:00:00Z".parse().unwrap();
        for text in ["2027-03-06", "6.3.2027 09:00", "3/13/2027", "13/3/2027", "2027-03-05T13:00Z"]
        {
            assert!(is_future(text, now, TimeZone::UTC), "{text}");
        }
        for text in ["2027-03-05", "5.3.2027", "3/5/2027", "5/3/2027", "2027-03-05T11:00Z", ""] {
            assert!(!is_future(text, now, TimeZone::UTC), "{text}");
        }
    }
}

//! Applies the rules of the columns to one row.

use anyhow::{Context, Result, bail, ensure};
use jiff::ZonedDateTime;
use jiff::tz::TimeZone;
use kupari_client::api::Timestamp;
use kupari_client::time::parse_timestamp;
use kupari_files::table::Record;

use super::ambiguity::{check_id, check_notation};
use super::columns::FieldIndexes;
use super::currencies::{check_currency_field, check_unit_field, is_currency_name, is_unit_name};
use super::titles::is_instruction;
use super::vocabulary::{VOCABULARY, normalize_term};
use crate::REQUESTED_TIME_KEY;
use crate::dates::DateParser;
use crate::profile::{Column, Field, Rule, fold_name};
use crate::time_zone::find_offset_zone;
use crate::validate::{Cells, Validator};

/// Returns the rule by which the cells of `column` are checked. Metadata is free text, unless its key
/// names the payer, the unit or the date of payment.
pub fn find_check(column: &Column) -> Option<Rule> {
    let Some(Rule::Metadata(key)) = &column.rule else {
        return column.rule.clone().filter(|rule| !matches!(rule, Rule::Field(_) | Rule::Ignore));
    };
    let term = normalize_term(key);
    match VOCABULARY.find_field(&term) {
        Some(Field::PaymentDate | Field::ProcessAfter) => Some(Rule::PastDate),
        Some(Field::Currency) => Some(Rule::Unit),
        _ if is_unit_name(key) => Some(Rule::Unit),
        _ => VOCABULARY.is_qualified_name(&VOCABULARY.payer_names, &term).then_some(Rule::Payer),
    }
}

/// Reads the rows of a file whose columns all have a rule.
pub struct RowReader<'a> {
    pub fields: &'a FieldIndexes,
    /// Each key with its column's index.
    pub metadata_indexes: Vec<(&'a str, usize)>,
    pub checks: Vec<(&'a Column, Rule)>,
    /// The error for a row without its own currency, if a title names another.
    pub title_error: Option<anyhow::Error>,
    pub date_parser: &'a DateParser,
    pub payment_date_parser: &'a DateParser,
    pub now: &'a ZonedDateTime,
}

impl RowReader<'_> {
    fn get_cell<'r>(&self, record: &'r Record, field: Field) -> &'r str {
        self.fields.get(&field).map_or("", |&index| record.get_field(index))
    }

    /// Passes `record` and its errors to `validator`.
    pub fn read_row(&self, record: &Record, validator: &mut Validator) {
        let get_cell = |field| self.get_cell(record, field);
        let mut errors = Vec::from_iter(check_id(get_cell(Field::Id)).err());
        for field in [Field::Reference, Field::Invoice, Field::Shipment] {
            errors.extend(check_notation(field, get_cell(field)).err());
        }
        if let Some(error) =
            self.title_error.as_ref().filter(|_| get_cell(Field::Currency).is_empty())
        {
            errors.push(anyhow::anyhow!("the title {error}"));
        }
        // The row's dates are in the time zone in which it is scheduled.
        let own_zone = find_offset_zone(get_cell(Field::ProcessAfter));
        let zone = own_zone.as_ref().unwrap_or(self.now.time_zone());
        let own_time = parse_timestamp(get_cell(Field::ProcessAfter)).ok();
        let payment_date = self.read_payment_date(get_cell(Field::PaymentDate), own_time, zone);
        let payment_date = payment_date.map_err(|error| errors.push(error)).unwrap_or_default();
        // The command's option can only delay a row.
        let scheduled_time = own_time.max(validator.template.process_after);
        let due_time = payment_date.max(scheduled_time);

        // A date that is not the `process_after` is recorded, so that the same id with another date conflicts.
        let mut recorded_time = payment_date.filter(|_| payment_date <= scheduled_time);
        for (column, rule) in &self.checks {
            let cell = record.get_field(column.index);
            let result = match rule {
                Rule::PastDate if !cell.is_empty() => {
                    self.read_past_date(&column.name, cell, due_time, zone).map(|time| {
                        if payment_date.is_none() && column.rule == Some(Rule::PastDate) {
                            recorded_time = recorded_time.max(Some(time));
                        }
                    })
                }
                _ => self.check_cell(record, column, rule, validator),
            };
            errors.extend(result.err());
        }
        errors.into_iter().for_each(|error| validator.add_error(record.line, error));

        let recorded_time = recorded_time.map(|time| time.to_string());
        let metadata =
            self.metadata_indexes.iter().map(|&(key, index)| (key, record.get_field(index)));
        let due_time = due_time.map(|time| time.to_string()).unwrap_or_default();
        let cells = Cells {
            id: get_cell(Field::Id),
            payee: get_cell(Field::Payee),
            amount: get_cell(Field::Amount),
            currency: get_cell(Field::Currency),
            texts: Field::TEXTS.map(get_cell),
            priority: get_cell(Field::Priority),
            process_after: Some(get_cell(Field::ProcessAfter))
                .filter(|cell| !cell.is_empty() && own_time.is_none())
                .unwrap_or(&due_time),
            expires_at: get_cell(Field::ExpiresAt),
            on_insufficient_funds: get_cell(Field::OnInsufficientFunds),
            metadata: metadata
                .chain(recorded_time.as_deref().map(|time| (REQUESTED_TIME_KEY, time)))
                .collect(),
            listed_invoices: &[],
        };
        validator.add_row(record.line, &cells);
    }

    /// `own_time` is the row's `process_after` cell.
    fn read_payment_date(
        &self,
        cell: &str,
        own_time: Option<Timestamp>,
        zone: &TimeZone,
    ) -> Result<Option<Timestamp>> {
        if cell.is_empty() {
            return Ok(None);
        }
        let Some(date) = self.payment_date_parser.find_payment_date(cell) else {
            bail!(
                "the date {cell:?} does not have the profile's date_format; write it like 2027-01-08"
            );
        };
        let time = date.to_timestamp(zone)?;
        ensure!(
            own_time.is_none_or(|own_time| time <= own_time),
            "the date {cell:?} is later than the row's process_after"
        );
        Ok(Some(time))
    }

    /// Returns the start in UTC of the latest day that `cell` may mean. Fails if the row would be paid earlier.
    fn read_past_date(
        &self,
        name: &str,
        cell: &str,
        due_time: Option<Timestamp>,
        zone: &TimeZone,
    ) -> Result<Timestamp> {
        let date = self.date_parser.list_interpretations(cell).pop().with_context(|| {
            format!(
                "the date {cell:?} in the column {name:?} is unreadable; write it like 2027-01-08"
            )
        })?;
        ensure!(
            Some(date.to_timestamp(zone)?) <= due_time.max(Some(self.now.timestamp())),
            "the date {cell:?} in the column {name:?} may be later than the row would be paid; schedule the row \
             with process_after, or declare the column in a profile"
        );
        Ok(TimeZone::UTC.to_timestamp(date.time.start_of_day())?)
    }

    fn check_cell(
        &self,
        record: &Record,
        column: &Column,
        rule: &Rule,
        validator: &Validator,
    ) -> Result<()> {
        let (name, cell) = (&column.name, record.get_field(column.index));
        match rule {
            Rule::Require(values) => ensure!(
                values.iter().any(|value| value == cell || fold_name(value) == fold_name(cell)),
                "the column {name:?} has {cell:?}, but the profile requires one of {values:?}; delete the row if it must not be paid"
            ),
            Rule::FreeText => ensure!(
                !is_instruction(cell, self.date_parser, self.now)
                    && !VOCABULARY.is_other_currency(cell, validator.currency),
                "the column {name:?} has {cell:?}, which may forbid, delay or change the payment; delete the row if it must not \
                 be paid, or set the column to \"ignore\" in the profile"
            ),
            Rule::Payer => {
                let payer = &validator.payer;
                let member = validator.find_member(cell).unwrap_or(payer);
                // The sender of an invoice is the payee.
                let is_sender = || {
                    member.eq_ignore_ascii_case(self.get_cell(record, Field::Payee))
                        && VOCABULARY
                            .is_qualified_name(&VOCABULARY.sender_names, &normalize_term(name))
                };
                ensure!(
                    member == payer || is_sender(),
                    "the payer is {member:?}, but the paying member is {payer:?}; if the column {name:?} does not name \
                     the payer, ignore it in a profile"
                );
            }
            Rule::Unit => {
                let implied_currency =
                    self.get_cell(record, Field::Currency).is_empty().then_some(validator.currency);
                if let Some(currency) = implied_currency.filter(|_| is_currency_name(name)) {
                    check_currency_field(name, cell, currency)?;
                }
                check_unit_field(name, cell, implied_currency)?;
            }
            Rule::Field(_) | Rule::Metadata(_) | Rule::Ignore | Rule::PastDate => {}
        }
        Ok(())
    }
}

//! Assigns a rule to each column: that of the profile, a built-in one, or a proposal.

use std::collections::{BTreeMap, HashSet};

use anyhow::{Result, bail};
use jiff::ZonedDateTime;
use kupari_client::api::Currency;
use kupari_files::table::{Record, Records};

use super::currencies::{is_currency_name, is_unit_name, is_unmistakable_code};
use super::titles::{has_later_payment_date, is_instruction, is_unclear_note};
use super::vocabulary::{MAX_TERM_BYTES, VOCABULARY, list_terms, normalize_term};
use crate::amount::{parse_amount, strip_currency};
use crate::dates::DateParser;
use crate::profile::{Column, Field, Profile, Rule, find_metadata_key, fold_name};
use crate::validate::Validator;

const MAX_SAMPLE_COUNT: usize = 5;
/// Bounds the work per cell.
const MAX_CELL_BYTES: usize = 2_048;
/// A shorter number in a description is more often a quantity.
const MIN_IDENTIFIER_DIGIT_COUNT: usize = 4;

/// The index of the column that sets each field.
pub type FieldIndexes = BTreeMap<Field, usize>;

/// Returns the field that a column `name` sets, by `profile` or by its built-in meaning.
pub fn find_field(name: &str, profile: &Profile, currency: Currency) -> Option<Field> {
    match profile.rules.get(&fold_name(name)) {
        Some(Rule::Field(field)) => Some(*field),
        Some(_) => None,
        None => {
            let term = normalize_term(name);
            let is_amount = (term.strip_prefix("amount"))
                .is_some_and(|code| code.eq_ignore_ascii_case(currency.as_str()));
            VOCABULARY.find_field(&term).or(is_amount.then_some(Field::Amount))
        }
    }
}

/// Returns the fields that `columns` set without proposals. Fails if two columns set the same.
pub fn index_fields(columns: &[Column]) -> Result<FieldIndexes> {
    let mut columns_by_field = BTreeMap::new();
    for column in columns.iter().filter(|column| !column.is_unknown) {
        if let Some(Rule::Field(field)) = column.rule
            && let Some(previous) = columns_by_field.insert(field, column)
        {
            bail!("{:?} and {:?} are both the {field} column", previous.name, column.name);
        }
    }
    Ok(columns_by_field.into_iter().map(|(field, column)| (field, column.index)).collect())
}

/// What the cells of one column have in common.
#[derive(Default)]
struct ValueSummary {
    samples: Vec<String>,
    is_note: bool,
    may_be_schedule: bool,
    is_unit: bool,
    is_party: bool,
    is_condition: bool,
    is_approver: bool,
    has_empty_cell: bool,
    is_net_amount: bool,
    /// Whether a cell may forbid its row's payment, or contradicts one of its fields.
    has_blocking_value: bool,
    is_document: bool,
    is_description: bool,
    /// The field for a cell that may be the only one with its row's invoice number.
    identifier_field: Option<Field>,
    has_digit: bool,
    has_non_integer: bool,
    /// Whether one of `samples` is a number that is no date.
    has_number: bool,
    has_non_member: bool,
    differs_from_amount: bool,
    /// Whether a cell is unreadable as a date, or may be in the future.
    has_non_past_date: bool,
}

/// The inputs of [`Classifier::classify_columns`].
pub struct Classifier<'a> {
    pub profile: &'a Profile,
    pub validator: &'a Validator,
    pub date_parser: &'a DateParser,
    pub now: &'a ZonedDateTime,
}

impl Classifier<'_> {
    /// Returns each of the first `column_count` columns that has a name or a value.
    pub fn classify_columns(
        &self,
        header: &Record,
        records: &Records,
        column_count: usize,
    ) -> Result<Vec<Column>> {
        let mut columns = self.list_named_columns(header, column_count);
        let fields = index_fields(&columns)?;
        let summaries = self.summarize_values(&columns, records, &fields);
        let is_foreign_layout = Field::REQUIRED.iter().any(|field| !fields.contains_key(field));
        let mut assigned_fields = Vec::from_iter(fields.keys().copied());
        let amount_candidate_count = (columns.iter().zip(&summaries))
            .filter(|(column, values)| {
                values.has_digit && may_be_amount(&normalize_term(&column.name))
            })
            .count();
        for (column, values) in columns.iter_mut().zip(summaries) {
            if column.rule.is_some() {
                continue;
            }
            let name = header.get_field(column.index);
            let term = normalize_term(name);
            // A payment's texts cannot be added later, and the check for duplicates needs them.
            let named_field = VOCABULARY.find_proposed_field(&term);
            let is_named = named_field.is_some_and(|field| {
                Field::TEXTS.contains(&field)
                    || is_foreign_layout && !assigned_fields.contains(&field)
            });
            let identifier_field = values
                .identifier_field
                .map(|field| if assigned_fields.contains(&field) { Field::Memo } else { field });
            let named_field = if is_named { named_field } else { identifier_field.or(named_field) };
            let has_texts = named_field.is_some_and(|field| Field::TEXTS.contains(&field))
                && !values.samples.is_empty();
            let proposed_field = named_field.filter(|field| {
                (is_foreign_layout || has_texts && !values.has_blocking_value)
                    && !assigned_fields.contains(field)
                    && (*field != Field::Amount || amount_candidate_count == 1)
                    && (*field != Field::Payee || !values.has_non_member)
            });
            assigned_fields.extend(proposed_field);
            let built_in_rule = find_built_in_rule(header, column.index, &values)
                .filter(|_| proposed_field.is_none() && !has_texts);
            column.is_unknown = built_in_rule.is_none();
            column.rule = built_in_rule
                .or(proposed_field.map(Rule::Field))
                .or_else(|| self.propose_rule(&term, &values));
            column.samples = values.samples;
        }
        Ok(columns)
    }

    /// Returns the columns, with the rules that do not depend on their values.
    fn list_named_columns(&self, header: &Record, column_count: usize) -> Vec<Column> {
        let mut used_names = HashSet::new();
        let names = header.iter_fields().take(column_count).enumerate();
        let mut columns = Vec::from_iter(names.map(|(index, name)| {
            let name = match !name.is_empty() && used_names.insert(fold_name(name)) {
                true => name.to_owned(),
                false => format!("{name} #{}", index + 1).trim_start().to_owned(),
            };
            let rule = self.profile.rules.get(&fold_name(&name)).cloned();
            Column { index, name, rule, is_unknown: false, samples: Vec::new() }
        }));
        let declared_rules =
            Vec::from_iter(columns.iter().filter_map(|column| column.rule.clone()));
        for column in columns.iter_mut().filter(|column| column.rule.is_none()) {
            let name = header.get_field(column.index);
            let field = find_field(name, &Profile::default(), self.validator.currency);
            column.rule = match field.map(Rule::Field) {
                // The profile takes the field from another column.
                Some(rule) if declared_rules.contains(&rule) => Some(Rule::Ignore),
                Some(rule) => Some(rule),
                None => find_metadata_key(name).map(|key| Rule::Metadata(key.to_lowercase())),
            };
        }
        columns
    }

    /// Returns a summary for each of `columns`, which is empty if the column has a rule.
    fn summarize_values(
        &self,
        columns: &[Column],
        records: &Records,
        fields: &FieldIndexes,
    ) -> Vec<ValueSummary> {
        let mut summaries = Vec::from_iter(columns.iter().map(|column| {
            let term = &normalize_term(&column.name);
            let is_note = VOCABULARY.note_parts.has_substring_of(term);
            ValueSummary {
                is_note,
                may_be_schedule: is_note || VOCABULARY.schedule_parts.has_substring_of(term),
                is_unit: is_currency_name(&column.name) || is_unit_name(&column.name),
                is_party: VOCABULARY.is_party_name(term),
                is_condition: VOCABULARY.condition_names.contains(term),
                is_approver: VOCABULARY.approver_names.contains(term),
                is_net_amount: VOCABULARY.net_amount_names.contains(term),
                is_document: VOCABULARY.is_document_name(term),
                is_description: is_note || VOCABULARY.description_parts.has_substring_of(term),
                ..ValueSummary::default()
            }
        }));
        let tax_index = (columns.iter())
            .position(|column| VOCABULARY.tax_amount_names.contains(&normalize_term(&column.name)));
        let is_needed = columns.iter().any(|column| column.rule.is_none());
        let mut min_field_count = columns.len();
        for record in records.iter_remaining().take_while(|_| is_needed) {
            let [amount, payee, currency] = [Field::Amount, Field::Payee, Field::Currency]
                .map(|field| fields.get(&field).map(|&index| record.get_field(index)));
            let identifiers = [Field::Invoice, Field::Reference, Field::Memo, Field::Id]
                .map(|field| fields.get(&field).map_or("", |&index| record.get_field(index)));
            let tax = tax_index.map(|index| record.get_field(index));
            let unassigned = columns.iter().zip(&mut summaries).take(record.field_count());
            min_field_count = min_field_count.min(record.field_count());
            for (column, summary) in unassigned.filter(|(column, _)| column.rule.is_none()) {
                let cell = record.get_field(column.index);
                summary.differs_from_amount |= Some(cell) != amount;
                summary.has_empty_cell |= cell.is_empty() && payee.is_some_and(|it| !it.is_empty());
                summary.has_blocking_value |= summary.is_party && self.is_third_member(cell, payee)
                    || summary.is_condition
                        && !VOCABULARY.approving_values.contains(&normalize_term(cell))
                    || summary.is_net_amount && !self.is_net_amount(cell, tax, amount)
                    || !summary.is_unit
                        && currency.is_none_or(str::is_empty)
                        && VOCABULARY.is_other_currency(cell, self.validator.currency);
                if !cell.is_empty() {
                    let cell = &cell[..cell.floor_char_boundary(MAX_CELL_BYTES)];
                    summary.has_blocking_value = summary.has_blocking_value
                        || match summary.is_note {
                            true => is_unclear_note(cell, self.date_parser, self.now),
                            false => {
                                VOCABULARY.forbids_payment(cell)
                                    || has_later_payment_date(cell, self.date_parser, self.now)
                            }
                        };
                    summary.identifier_field = (summary.identifier_field)
                        .or_else(|| self.find_identifier_field(summary, cell, identifiers));
                    self.add_value(summary, &cell[..cell.floor_char_boundary(MAX_TERM_BYTES)]);
                }
            }
        }
        for summary in summaries.iter_mut().filter(|summary| summary.is_approver) {
            summary.has_blocking_value |= summary.has_empty_cell && !summary.samples.is_empty();
        }
        // A short row has no cell in these columns.
        for summary in &mut summaries[min_field_count..] {
            summary.differs_from_amount = true;
            summary.has_blocking_value |= summary.is_condition || summary.is_net_amount;
        }
        summaries
    }

    /// Returns the field for `cell`, if it may have an invoice number that its row's fields lack.
    fn find_identifier_field(
        &self,
        summary: &ValueSummary,
        cell: &str,
        [invoice, reference, memo, id]: [&str; 4],
    ) -> Option<Field> {
        if !invoice.is_empty() || !cell.contains(char::is_numeric) {
            return None;
        }
        let is_new = |text: &str| [reference, memo, id].iter().all(|field| !field.contains(text));
        let is_identifier = |word: &str, min_digit_count| {
            word.matches(char::is_numeric).count() >= min_digit_count
                && is_new(word)
                && self.date_parser.list_interpretations(word).is_empty()
        };
        let mentions_invoice = || {
            VOCABULARY.find_invoice_number(&list_terms(cell)).is_some_and(|number| {
                // Beside a reference, `Invoice for week 3` and `Weekly invoice 2027` add nothing.
                let is_distinctive = number.len() > 1 && !self.has_near_year(number);
                reference.is_empty() && summary.is_description || is_distinctive && is_new(number)
            })
        };
        let is_word = !cell.contains(char::is_whitespace);
        if summary.is_document
            && self.date_parser.list_interpretations(cell).is_empty()
            && cell.split_whitespace().any(|word| is_identifier(word, 1))
        {
            Some(if is_word { Field::Invoice } else { Field::Reference })
        } else {
            let is_bare_number = summary.is_description
                && is_word
                && reference.is_empty()
                && is_identifier(cell, MIN_IDENTIFIER_DIGIT_COUNT);
            (is_bare_number || mentions_invoice()).then_some(Field::Reference)
        }
    }

    /// Returns whether `cell` names a member other than the payer and `payee`.
    fn is_third_member(&self, cell: &str, payee: Option<&str>) -> bool {
        let payee = payee.and_then(|payee| self.validator.find_member(payee));
        (self.validator.find_member(cell).zip(payee))
            .is_some_and(|(member, payee)| member != payee && member != self.validator.payer)
    }

    /// Returns whether `cell` and `tax` add up to `amount`.
    fn is_net_amount(&self, cell: &str, tax: Option<&str>, amount: Option<&str>) -> bool {
        let [net, tax, amount] = [Some(cell), tax, amount]
            .map(|text| parse_amount(strip_currency(text?, self.validator.currency)).ok());
        amount.is_some() && net.and_then(|net| net.checked_add(tax.unwrap_or(0))) == amount
    }

    fn add_value(&self, summary: &mut ValueSummary, cell: &str) {
        if summary.samples.iter().any(|sample| sample == cell) {
            return;
        }
        if summary.samples.len() < MAX_SAMPLE_COUNT {
            summary.samples.push(cell.to_owned());
            summary.has_number |=
                is_number(cell) && self.date_parser.list_interpretations(cell).is_empty();
        }
        let terms = list_terms(cell);
        summary.has_blocking_value |= VOCABULARY.blocking_values.contains(&terms.concat())
            || VOCABULARY.starts_with_blocking_phrase(&terms)
            || summary.may_be_schedule
                && self
                    .date_parser
                    .list_interpretations(cell)
                    .last()
                    .is_some_and(|latest| latest.time.date() > self.now.date());
        summary.has_digit |= cell.contains(char::is_numeric);
        summary.has_non_integer |= cell.parse::<u32>().is_err();
        summary.has_non_member |= self.validator.find_member(cell).is_none();
        summary.has_non_past_date = summary.has_non_past_date
            || (self.date_parser.list_interpretations(cell).last())
                .is_none_or(|latest| latest.time.date() > self.now.date());
    }

    /// Returns `None` if ignoring the column named `term` may pay a wrong amount, or too early.
    fn propose_rule(&self, term: &str, values: &ValueSummary) -> Option<Rule> {
        let samples = || values.samples.iter();
        let is_payable = |value: &&String| {
            let term = &normalize_term(value);
            VOCABULARY.approving_values.contains(term) || VOCABULARY.payable_values.contains(term)
        };
        let payable_values = Vec::from_iter(samples().filter(is_payable).cloned());
        if !payable_values.is_empty() {
            return Some(Rule::Require(payable_values));
        }
        let may_affect_payment = values.has_blocking_value
            || VOCABULARY.condition_parts.has_substring_of(term)
            || VOCABULARY.date_names.has_substring_of(term)
            || may_be_amount(term)
            || samples().any(|value| {
                is_unmistakable_code(value)
                    || is_instruction(value, self.date_parser, self.now)
                    || is_number(value) && value.contains(['.', ','])
                    || self.has_near_year(value)
                    || !self.date_parser.list_interpretations(value).is_empty()
            });
        // Later files may have values that this one lacks.
        let rule = if values.samples.is_empty() {
            Rule::Require(vec![String::new()])
        } else {
            Rule::FreeText
        };
        (!may_affect_payment).then_some(rule)
    }

    /// Returns whether a word of `text` is this year or one of the next two, as in a date in any language.
    fn has_near_year(&self, text: &str) -> bool {
        let mut years =
            text.split_whitespace().filter_map(|word| word.trim_matches(['.', ',']).parse().ok());
        years.any(|year| (self.now.year()..=self.now.year() + 2).contains(&year))
    }
}

/// Returns whether `text` is one number, with any sign or currency.
fn is_number(text: &str) -> bool {
    let digits = text.trim_matches(|character: char| !character.is_ascii_digit());
    digits.replace(',', ".").parse::<f64>().is_ok() || parse_amount(digits).is_ok()
}

fn may_be_amount(term: &str) -> bool {
    VOCABULARY.amount_parts.has_substring_of(term) && !VOCABULARY.is_harmless(term)
}

/// Returns whether a number in the column named `term` may be what is due, as under `Due to vendor`.
fn may_be_balance(term: &str) -> bool {
    let suffixes = &VOCABULARY.date_or_amount_suffixes;
    suffixes.has_suffix_of(term)
        || suffixes.has_substring_of(term) && !VOCABULARY.time_parts.has_substring_of(term)
}

/// Returns the rule that the column at `index` has without a profile, unless it sets a field.
fn find_built_in_rule(header: &Record, index: usize, values: &ValueSummary) -> Option<Rule> {
    let name = header.get_field(index);
    let term = normalize_term(name);
    let is_payer_name = [&VOCABULARY.payer_names, &VOCABULARY.sender_names]
        .iter()
        .any(|names| VOCABULARY.is_qualified_name(names, &term));
    if values.has_blocking_value {
        None
    } else if term.is_empty() {
        let is_row_number = index == 0 && !values.has_non_integer;
        (values.samples.is_empty() || is_row_number).then_some(Rule::Ignore)
    } else if values.is_condition || values.is_net_amount {
        Some(Rule::Ignore)
    } else if is_payer_name {
        Some(Rule::Payer)
    } else if is_currency_name(name) {
        // `Valuta` is also the German name of the value date, and `Currency amount` is an amount.
        (!values.has_digit).then_some(Rule::Unit)
    } else if is_unit_name(name) {
        Some(Rule::Unit)
    } else if VOCABULARY.date_names.contains(&term) {
        (!values.has_non_past_date).then_some(Rule::PastDate)
    } else if term == "state" {
        let neighbours = [index.saturating_sub(1), index + 1]
            .map(|index| normalize_term(header.get_field(index)));
        neighbours
            .iter()
            .any(|term| VOCABULARY.address_parts.has_substring_of(term))
            .then_some(Rule::Ignore)
    } else if values.has_number && may_be_balance(&term) {
        None
    } else {
        let is_harmless = match VOCABULARY.find_proposed_field(&term) {
            Some(Field::Amount) => !values.differs_from_amount,
            Some(_) => true,
            None => VOCABULARY.is_harmless(&term),
        };
        is_harmless.then_some(Rule::Ignore)
    }
}

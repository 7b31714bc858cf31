//! Rows that have a second reading with another amount, because an unquoted delimiter may be part
//! of a cell. The field count cannot decide this, because a row may omit its trailing empty fields.

use anyhow::{Result, ensure};
use kupari_client::api::Currency;
use kupari_files::table::{Record, Records};
use kupari_node::reports::is_plural_label;

use super::columns::FieldIndexes;
use super::currencies::is_amount_unit;
use crate::amount::{parse_amount, strip_currency};
use crate::profile::Field;
use crate::validate::Validator;

/// The largest difference between neighbours in a list of invoices that is recognized without a label.
const MAX_LIST_GAP: u64 = 10;

/// What a file as a whole shows about its columns.
pub struct Layout {
    indexes: FieldIndexes,
    amount_index: usize,
    payee_index: usize,
    currency: Currency,
    row_count: usize,
    /// Whether there are several rows and each has all fields, as a spreadsheet writes them.
    is_rectangular: bool,
    /// By field index.
    number_counts: Vec<NumberCount>,
}

/// How many rows have a number in one column.
#[derive(Clone, Copy, Default)]
struct NumberCount {
    in_all_rows: usize,
    /// Counts only the rows whose amount has decimals, and so is probably the real one.
    beside_decimal_amounts: usize,
}

impl Layout {
    pub fn new(
        header: &Record,
        records: Records,
        indexes: FieldIndexes,
        currency: Currency,
    ) -> Self {
        let [payee_index, amount_index] =
            [Field::Payee, Field::Amount].map(|field| indexes[&field]);
        let (mut row_count, mut has_all_fields) = (0, true);
        let mut number_counts = vec![NumberCount::default(); header.field_count()];
        for record in records {
            row_count += 1;
            has_all_fields &= record.field_count() == header.field_count();
            let has_decimals = !is_integer(record.get_field(amount_index));
            let columns = number_counts.iter_mut().zip(record.iter_fields()).skip(amount_index + 1);
            for (count, _) in columns.filter(|(_, field)| is_amount(field)) {
                count.in_all_rows += 1;
                count.beside_decimal_amounts += usize::from(has_decimals);
            }
        }
        let is_rectangular = has_all_fields && row_count > 1;
        Self {
            indexes,
            amount_index,
            payee_index,
            currency,
            row_count,
            is_rectangular,
            number_counts,
        }
    }

    /// Fails unless the amount of `record` is the same in each of its readings.
    pub fn check_row(&self, record: &Record, validator: &Validator) -> Result<()> {
        self.check_split_number(record, self.amount_index)?;
        let is_cell_part = |index| !record.is_quoted(index) && !record.get_field(index).is_empty();
        // By field index, how many of the delimiters before that field may be inside a cell.
        let mut inner_counts = vec![0];
        for index in 1..record.field_count() {
            inner_counts.push(
                inner_counts[index - 1]
                    + usize::from(is_cell_part(index - 1) && is_cell_part(index)),
            );
        }
        // If earlier cells have `shift` delimiters, the real amount is that many fields later.
        for (index, shift) in (self.amount_index + 1..record.field_count()).zip(1..) {
            let first_index =
                match validator.find_member(record.get_field(self.payee_index + shift)) {
                    Some(_) => 0,
                    None => self.payee_index + 1,
                };
            if first_index >= self.amount_index
                || inner_counts[index - 1] - inner_counts[first_index] < shift
                || !is_amount(record.get_field(index))
                || self.is_fixed_by_currency(record, shift)
            {
                continue;
            }
            self.check_split_number(record, self.amount_index - 1)?;
            let is_one_cell =
                inner_counts[index - 1] - inner_counts[self.amount_index - 1] == shift;
            ensure!(
                !self.may_be_shifted(record, first_index, index, is_one_cell),
                "the amount is ambiguous: it is {:?}, or {:?} if a text before it contains {:?}; put each \
                 text in quotes, and write each amount like 1250.00",
                record.get_field(self.amount_index),
                record.get_field(index),
                record.delimiter
            );
        }
        Ok(())
    }

    /// Returns whether a currency after the amount is in its column, and would not be after `shift`.
    fn is_fixed_by_currency(&self, record: &Record, shift: usize) -> bool {
        let is_currency =
            |index| record.get_field(index).eq_ignore_ascii_case(self.currency.as_str());
        self.indexes.get(&Field::Currency).is_some_and(|&index| {
            index > self.amount_index && is_currency(index) && !is_currency(index + shift)
        })
    }

    /// Fails if the comma after field `index` may be a decimal mark or a group separator.
    fn check_split_number(&self, record: &Record, index: usize) -> Result<()> {
        let [left, right] = [index, index + 1].map(|index| record.get_field(index));
        let is_unquoted = !record.is_quoted(index) && !record.is_quoted(index + 1);
        ensure!(
            !(record.delimiter == ',' && is_unquoted && self.is_split_number(left, right)),
            "the amount is ambiguous, because {:?} may be one number or two fields; write each amount \
             like 1250.00, or put it in quotes",
            format!("{left},{right}")
        );
        Ok(())
    }

    fn is_split_number(&self, left: &str, right: &str) -> bool {
        let suffix = right.trim_start_matches(|character: char| character.is_ascii_digit());
        let digits = &right[..right.len() - suffix.len()];
        let tail = match digits.len() {
            1 | 2 => digits.to_owned(),
            3 => format!("{digits}.00"),
            _ => return false,
        };
        let may_end_number = if suffix.chars().nth(1).is_some_and(char::is_numeric) {
            // The digits go on, as in a date.
            digits.len() == 3 && suffix.starts_with('.')
        } else {
            // `2 pallets` is a text. `50 incl. VAT` is one only if no row omits a field.
            is_amount_unit(suffix) || (digits.len() > 1 && !self.is_rectangular)
        };
        let head = strip_currency(left, self.currency);
        // `0,00` is no valid amount, but another column may have it.
        may_end_number
            && !head.is_empty()
            && (head == "0" || parse_amount(&format!("{head},{tail}")).is_ok())
    }

    /// Returns whether anything suggests that the real amount is at `candidate_index`. The cells with
    /// delimiters would start at `first_index` or later. With `is_one_cell`, the one before the amount suffices.
    fn may_be_shifted(
        &self,
        record: &Record,
        first_index: usize,
        candidate_index: usize,
        is_one_cell: bool,
    ) -> bool {
        let Some(count) = self.number_counts.get(candidate_index) else { return true };
        let follows_space =
            |index| !record.is_quoted(index) && record.get_raw_field(index).starts_with(' ');
        if (first_index + 1..=self.amount_index).any(follows_space)
            && !follows_space(candidate_index)
        {
            return true;
        }
        let [has_decimals, candidate_has_decimals] =
            [self.amount_index, candidate_index].map(|index| !is_integer(record.get_field(index)));
        let is_number_expected = self.is_rectangular
            && (count.beside_decimal_amounts > usize::from(has_decimals)
                || 2 * count.in_all_rows > self.row_count);
        let is_text_column =
            Field::TEXTS.iter().any(|field| self.indexes.get(field) == Some(&candidate_index));
        match (has_decimals, candidate_has_decimals) {
            (false, false) => {
                is_one_cell
                    && (!is_number_expected && record.delimiter == ','
                        || self.may_continue_number_list(record))
            }
            (false, true) => !is_number_expected || (is_text_column && record.delimiter == ','),
            (true, true) => !is_number_expected && is_text_column,
            (true, false) => false,
        }
    }

    /// Returns whether the amount may be the next item of a list that the text before it starts: that
    /// text ends with a number that is close to the amount, or with a word and one of the same length,
    /// or with a word for several invoices and a single number.
    fn may_continue_number_list(&self, record: &Record) -> bool {
        let [text, amount] =
            [self.amount_index - 1, self.amount_index].map(|index| record.get_field(index));
        let prefix = text.trim_end_matches(|character: char| character.is_ascii_digit());
        let number = &text[prefix.len()..];
        let (Ok(left), Ok(right)) = (number.parse::<u64>(), amount.parse::<u64>()) else {
            return false;
        };
        left != right && left.abs_diff(right) <= MAX_LIST_GAP.min(left / 10)
            || prefix.ends_with(' ') && number.len() == amount.len()
            || prefix.split_whitespace().next_back().is_some_and(is_plural_label)
    }
}

fn is_integer(text: &str) -> bool {
    text.bytes().all(|byte| byte.is_ascii_digit() || byte == b' ')
}

/// Returns whether `text` is an amount in any currency.
fn is_amount(text: &str) -> bool {
    let is_digit = |character: char| character.is_ascii_digit();
    let Some((first, last)) = text.find(is_digit).zip(text.rfind(is_digit)) else { return false };
    let prefix = text[..first].trim();
    // A letter or a number sign before the digits makes an identifier, such as `S1` or `#7`.
    let is_identifier = prefix.ends_with(['#', '-', '/']) || (prefix.len() == 1 && prefix != "$");
    !is_identifier
        && !text.ends_with('%')
        && is_amount_unit(prefix)
        && is_amount_unit(&text[last + 1..])
        && [text[first..=last].to_owned(), format!("{}.00", &text[first..=last])]
            .iter()
            .any(|number| parse_amount(number).is_ok())
}

#[cfg(test)]
mod tests {
    use super::super::tests::validate_text;
    use super::*;

    fn is_ambiguous(header: &str, rows: &str) -> bool {
        let first_row = rows.lines().next().unwrap();
        let rows = rows.lines().enumerate().map(|(index, row)| format!("a{index},Acme,{row}\n"));
        let errors = validate_text(&format!("id,payee,{header}\n{}", String::from_iter(rows)))
            .unwrap()
            .errors;
        let first_row = Records::new(first_row, b',').next().unwrap();
        let has_excess_field = first_row.field_count() > header.split(',').count();
        let is_expected = |error: &String| {
            error.starts_with("line ")
                && (error.contains("ambiguous")
                    || has_excess_field && error.contains("more fields"))
        };
        assert!(errors.len() <= 1 && errors.iter().all(is_expected), "{errors:?}");
        !errors.is_empty()
    }

    #[test]
    fn no_unquoted_text_changes_the_amount() {
        let texts = [
            "Invoices 88, 89",
            "Invoices 1088,1089,1090",
            "Rent for May, 2027",
            "270088, 270089",
            "270088,270089",
            "88, 89, and 90",
            "Fuel 12.50, 13.50",
            "#88,8900",
        ];
        let amounts = [
            "1250.00",
            "1250",
            "EUR 1250.00",
            "1250 €",
            "$1250",
            "\"1,250.00\"",
            "1,250.00",
            "1250,50",
            "1250 euros",
        ];
        for (text, amount) in texts.iter().flat_map(|text| amounts.map(|amount| (text, amount))) {
            for end in ["", ",", ",,", ",toll", ",\nfee,5.00,,", "\nfee,5,,"] {
                let rows = format!("{text},{amount}{end}");
                assert!(is_ambiguous("reference,amount,memo,leg", &rows), "{rows}");
            }
        }
        for row in ["Invoice 88,89,1250", " Invoice 88, 89, 1250", "Part of 1,750.00,500.00"] {
            assert!(is_ambiguous("reference,amount,memo,leg", row), "{row}");
        }
        assert!(is_ambiguous("reference,memo,vat,amount,note", "Freight, Oulu,,240.00,1250.00"));
        let errors =
            validate_text("id;payee;reference;amount;memo\na;Acme;88;89;1250,00\n").unwrap().errors;
        assert!(errors[0].contains("ambiguous"), "{errors:?}");
    }

    #[test]
    fn split_amount_is_rejected_whatever_follows_it() {
        for amount in
            ["1,250k", "1250,50 kr", "1,250 zł", "7,5 euros", "1,5 million", "12,50 USD net"]
        {
            assert!(is_ambiguous("amount,reference", amount), "{amount}");
            assert!(is_ambiguous("amount,reference", &format!("5.00,fee\n{amount}")), "{amount}");
        }
        assert!(is_ambiguous("amount,reference", "1250,50 incl. VAT"));
    }

    #[test]
    fn row_with_one_reading_is_accepted() {
        for rows in [
            "\"Invoices 88, 89\",1250.00",
            "\"Invoice 88\",89,1250.00",
            "Invoice 88,89.00,1250",
            "Invoice 88, 89,toll",
            "Freight,1250,INV-88,S1",
            "Freight,1250,15.03.2027,",
            "Freight,1250,88123,\nToll,80,88124,",
            "Freight,1250,88123,\nToll,80.5,88124,\nFee,7,,\nFee,8,,",
            "Freight,700,12 pallets,\nToll,80.5,bridge,",
        ] {
            assert!(!is_ambiguous("reference,amount,memo,leg", rows), "{rows}");
        }
    }
}

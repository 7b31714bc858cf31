//! Rows that have a second reading with another amount, because an unquoted delimiter may be part
//! of a cell. The field count cannot decide this, because a row may omit its trailing empty fields.

use anyhow::{Result, bail, ensure};
use kupari_client::api::Currency;
use kupari_files::table::{Record, Records};

use super::currencies::is_amount_unit;
use crate::payment_run::amount::{parse_amount, strip_currency};

/// What a file as a whole shows about its columns.
pub struct Layout {
    amount_index: usize,
    payee_index: usize,
    currency: Currency,
    /// Whether there are several rows and each has all fields, as a spreadsheet writes them.
    is_rectangular: bool,
    /// By field index, whether the column is known to hold numbers: most rows of a rectangular file
    /// have one there, or a row does whose amount has decimals.
    numeric_columns: Vec<bool>,
}

impl Layout {
    pub fn new(
        header: &Record,
        records: Records,
        [payee_index, amount_index]: [usize; 2],
        currency: Currency,
    ) -> Self {
        let (mut row_count, mut has_all_fields) = (0_usize, true);
        let mut columns = vec![(0_usize, false); header.field_count()];
        for record in records {
            row_count += 1;
            has_all_fields &= record.field_count() == header.field_count();
            let has_decimals = !is_integer(record.get_field(amount_index));
            for ((number_count, is_proved), field) in columns.iter_mut().zip(record.iter_fields()) {
                if is_number(strip_currency(field, currency)) {
                    *number_count += 1;
                    *is_proved |= has_decimals;
                }
            }
        }
        let is_rectangular = has_all_fields && row_count > 1;
        let is_numeric = |(number_count, is_proved): (usize, bool)| {
            is_rectangular && (is_proved || 2 * number_count > row_count)
        };
        let numeric_columns = columns.into_iter().map(is_numeric).collect();
        Self { amount_index, payee_index, currency, is_rectangular, numeric_columns }
    }

    /// Fails unless the amount of `record` is the same in each of its readings.
    pub fn check_row(&self, record: &Record) -> Result<()> {
        self.check_split_number(record, self.amount_index)?;
        // If an earlier cell has delimiters, the real amount is that many fields later.
        let Some(previous_index) = self.amount_index.checked_sub(1) else { return Ok(()) };
        let is_cell_part =
            |index: usize| !record.is_quoted(index) && !record.get_field(index).is_empty();
        for index in (self.amount_index..).take_while(|&index| is_cell_part(index)) {
            let candidate = record.get_field(index + 1);
            if is_amount(candidate) {
                self.check_split_number(record, previous_index)?;
                if is_cell_part(previous_index) && self.may_be_shifted(record, index + 1) {
                    let [text, amount] =
                        [previous_index, self.amount_index].map(|index| record.get_field(index));
                    bail!(
                        "the amount is ambiguous: it is {amount:?}, or {candidate:?} if {amount:?} continues \
                         {text:?}; put each text in quotes, or write each amount like 1250.00"
                    );
                }
            }
        }
        Ok(())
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
        may_end_number && (head == "0" || parse_amount(&format!("{head},{tail}")).is_ok())
    }

    /// Returns whether the amount's field may continue the previous one, so that the real amount
    /// is at `candidate_index`.
    fn may_be_shifted(&self, record: &Record, candidate_index: usize) -> bool {
        // Only a cell between the payee and the amount shifts the amount and leaves a valid payee.
        if self.payee_index + 1 >= self.amount_index {
            return false;
        }
        let follows_space = |index| record.get_raw_field(index).starts_with(' ');
        let is_in_sentence = follows_space(self.amount_index) && !follows_space(candidate_index);
        if is_in_sentence || record.field_count() > self.numeric_columns.len() {
            return true;
        }
        let [text, amount, candidate] = [self.amount_index - 1, self.amount_index, candidate_index]
            .map(|index| record.get_field(index));
        let is_expected_number = self.numeric_columns[candidate_index];
        is_integer(amount)
            && match record.delimiter {
                ',' => {
                    !is_expected_number
                        || (!is_integer(candidate) && text.contains(char::is_alphabetic))
                }
                _ => {
                    !is_expected_number
                        && !is_integer(candidate)
                        && text.ends_with(char::is_numeric)
                }
            }
    }
}

fn is_integer(text: &str) -> bool {
    text.bytes().all(|byte| byte.is_ascii_digit())
}

fn is_number(text: &str) -> bool {
    text.starts_with(char::is_numeric) && !text.contains(char::is_alphabetic)
}

/// Returns whether `text` is an amount in any currency.
fn is_amount(text: &str) -> bool {
    let is_digit = |character: char| character.is_ascii_digit();
    let Some((first, last)) = text.find(is_digit).zip(text.rfind(is_digit)) else { return false };
    let prefix = text[..first].trim();
    // A letter or a number sign before the digits makes an identifier, such as `S1` or `#7`.
    let is_identifier = prefix.ends_with(['#', '-', '/']) || (prefix.len() == 1 && prefix != "$");
    !is_identifier
        && is_amount_unit(prefix)
        && is_amount_unit(&text[last + 1..])
        && [text[first..=last].to_owned(), format!("{}.00", &text[first..=last])]
            .iter()
            .any(|number| parse_amount(number).is_ok())
}

#[cfg(test)]
mod tests {
    use super::super::tests::validate_text;

    fn is_ambiguous(header: &str, rows: &str) -> bool {
        let rows = rows.lines().enumerate().map(|(index, row)| format!("a{index},Acme,{row}\n"));
        let errors = validate_text(&format!("id,payee,{header}\n{}", String::from_iter(rows)))
            .unwrap()
            .errors;
        assert!(
            errors.iter().all(|error| error.contains("ambiguous") || error.contains("more fields")),
            "{errors:?}"
        );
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
            "Invoice 88,89.00,1250.00",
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

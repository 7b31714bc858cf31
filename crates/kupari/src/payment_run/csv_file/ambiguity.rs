//! Cells that are valid, but may not be what their writer meant.

use anyhow::{Result, ensure};
use kupari_client::api::Currency;
use kupari_client::spreadsheet::FORMULA_PREFIXES;
use kupari_files::table::Record;

use crate::payment_run::amount::{GROUP_SEPARATORS, parse_amount, strip_currency};

/// Rejects a row that has another amount if a comma next to its amount is part of a number. The
/// field count cannot decide this, because a row may omit its trailing empty fields.
pub fn check_amount_boundaries(
    record: &Record,
    amount_index: usize,
    currency: Currency,
) -> Result<()> {
    // A split number in the previous column moves the real amount into the next field.
    let next_field = strip_currency(record.get_field(amount_index + 1), currency);
    let may_be_shifted =
        next_field.starts_with(char::is_numeric) && parse_amount(next_field).is_ok();
    for index in amount_index.saturating_sub(may_be_shifted.into())..=amount_index {
        let [left, right] = [index, index + 1].map(|index| record.get_raw_field(index));
        // With a quote or another delimiter, the row's source does not have the joined text.
        ensure!(
            !is_split_number(left.trim(), right.trim(), currency)
                || !record.source.contains(&format!("{left},{right}")),
            "the amount is ambiguous, because {:?} may be one number or two fields; write each amount \
             like 1250.00, or put it in quotes",
            format!("{left},{right}")
        );
    }
    Ok(())
}

/// Rejects a row whose whole amount may be the end of an unquoted text, and whose real amount is then
/// a later field, as in `Invoices 88, 89,1250.00`.
pub fn check_text_before_amount(record: &Record, amount_index: usize) -> Result<()> {
    let is_whole_number = |field: &str| field.parse::<u64>().is_ok();
    let Some(text_index) = amount_index.checked_sub(1) else { return Ok(()) };
    if !is_whole_number(record.get_field(amount_index))
        || !record.get_field(text_index).contains(char::is_alphabetic)
    {
        return Ok(());
    }
    let follows_space = |index| record.get_raw_field(index).starts_with(' ');
    // The end of a list of numbers has decimals, or lacks the space that its elements have.
    let is_list_element = |&index: &usize| {
        is_whole_number(record.get_field(index))
            && (follows_space(index) || !follows_space(amount_index))
    };
    let end_index = amount_index + (amount_index..).take_while(is_list_element).count();
    if parse_amount(record.get_field(end_index)).is_err() {
        return Ok(());
    }
    let fields = Vec::from_iter((text_index..=end_index).map(|index| record.get_raw_field(index)));
    let source = fields.join(",");
    ensure!(
        !record.source.contains(&source),
        "the amount is ambiguous, because the first comma in {source:?} may be part of the text; put \
         the text in quotes, or write each amount like 1250.00"
    );
    Ok(())
}

/// Returns whether a comma between `left` and `right` may be a decimal mark or a group separator.
fn is_split_number(left: &str, right: &str, currency: Currency) -> bool {
    let is_digit = |character: char| character.is_ascii_digit();
    let suffix = right.trim_start_matches(is_digit);
    let is_number_end = || {
        !suffix.contains(char::is_alphanumeric)
            || suffix.trim().eq_ignore_ascii_case(currency.as_str())
    };
    let tail = match &right[..right.len() - suffix.len()] {
        digits if matches!(digits.len(), 1 | 2) && is_number_end() => digits.to_owned(),
        digits if digits.len() == 3 && (is_number_end() || suffix.starts_with('.')) => {
            format!("{digits}.00")
        }
        _ => return false,
    };
    let head = strip_currency(left, currency);
    // `0,00` is no valid amount, but another column may have it.
    head == "0" || parse_amount(&format!("{head},{tail}")).is_ok()
}

/// Rejects an id that a spreadsheet changes or has changed: a changed id would be paid again.
pub fn check_id(id: &str) -> Result<()> {
    ensure!(!id.starts_with(FORMULA_PREFIXES), "id {id:?} starts like a spreadsheet formula");
    ensure!(
        !(id.contains("E+") && id.replace(',', ".").parse::<f64>().is_ok()),
        "id {id:?} is in scientific notation and has lost digits; format the column as text"
    );
    ensure!(
        !is_formatted_number(id),
        "id {id:?} looks like a number that a spreadsheet has formatted; format the column as text, or start each id with a letter"
    );
    Ok(())
}

/// Returns whether `text` is an integer with thousands separators or a zero fraction.
fn is_formatted_number(text: &str) -> bool {
    let groups: Vec<_> = text.split(GROUP_SEPARATORS).collect();
    let [first, middle @ .., last] = &groups[..] else { return false };
    let has_zero_fraction =
        matches!(*last, "0" | "00") && middle.iter().all(|group| group.len() == 3);
    let is_grouped = first.len() <= 3 && groups[1..].iter().all(|group| group.len() == 3);
    groups.iter().all(|group| !group.is_empty() && group.bytes().all(|byte| byte.is_ascii_digit()))
        && (has_zero_fraction || is_grouped)
}

#[cfg(test)]
mod tests {
    use super::super::tests::validate_text;

    #[test]
    fn amount_that_may_be_the_end_of_an_unquoted_text_is_rejected() {
        let list_errors = |cells| {
            let text = format!("id,payee,reference,amount,memo,leg\na,Acme,{cells}\n");
            validate_text(&text).unwrap().errors
        };
        for cells in [
            "Invoices 88, 89,1250.00",
            "Invoices 88, 89,1250",
            "Invoices 1088,1089,1090,25.00",
            "Rent for May, 2027,900.00",
        ] {
            let errors = list_errors(cells);
            assert!(errors.len() == 1 && errors[0].contains("ambiguous"), "{cells}: {errors:?}");
        }
        for cells in [
            "\"Invoices 88, 89\",1250.00",
            "\"Invoice 88\",89,1250.00",
            "Invoice 88,89.00,1250.00",
            "Invoice 88,89,1250",
            " Invoice 88, 89, 1250",
            "Invoice 88, 89,toll",
        ] {
            assert_eq!(list_errors(cells), [""; 0], "{cells}");
        }
    }
}

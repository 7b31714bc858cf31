//! The payer and the date of payment that a row above the header may state.

use anyhow::{Result, ensure};
use jiff::civil::DateTime;
use kupari_files::table::{Record, normalize_column_name};

use super::constraints::{DATE_COLUMNS, is_unrelated_word};
use super::dates::list_date_readings;
use crate::payment_run::validate::Validator;

/// Bounds the work per title.
const MAX_WORD_COUNT: usize = 256;
/// The length of a date such as `March 15, 2027`.
const MAX_DATE_WORD_COUNT: usize = 3;
const PAYMENT_WORD_PREFIXES: [&str; 5] = ["pay", "paid", "execut", "transfer", "schedul"];
/// A date after one of these ends a period or is a deadline.
const END_WORDS: [&str; 6] = ["to", "until", "through", "ending", "by", "before"];

fn list_words<'a>(title: &'a Record) -> Vec<&'a str> {
    let is_separator = |character: char| character.is_whitespace() || ":=,;()".contains(character);
    let words = title.iter_fields().flat_map(|field| field.split(is_separator));
    words.filter(|word| !word.is_empty()).take(MAX_WORD_COUNT).collect()
}

fn is_payment_word(word: &str) -> bool {
    PAYMENT_WORD_PREFIXES.iter().any(|prefix| word.starts_with(prefix))
}

/// Fails if `title` names another member as the payer, as in `Payer: NAME` or `Payments from NAME`.
pub fn check_title_payer(title: &Record, validator: &Validator) -> Result<()> {
    let (words, payer) = (list_words(title), &validator.payer);
    let names: Vec<_> = words.iter().map(|word| normalize_column_name(word)).collect();
    let names: Vec<_> = names.iter().map(String::as_str).collect();
    for (index, word) in words.iter().enumerate() {
        let is_payer = match names[..index] {
            ["from"] | [.., "payer" | "debtor"] | [.., "payer" | "debtor", "" | "name" | "is"] => {
                true
            }
            [.., previous, "from" | "by"] => is_payment_word(previous),
            _ => false,
        };
        let name = validator.find_member(word.trim_end_matches('.')).unwrap_or(payer);
        ensure!(
            !is_payer || name == payer,
            "the payer is {name:?}, but the paying member is {payer:?}"
        );
    }
    Ok(())
}

/// Returns the latest date in `title` that the words before it give as a date of payment. After a
/// label such as `Execution date` its latest reading counts, and otherwise its earliest.
pub fn find_title_date(title: &Record) -> Option<DateTime> {
    let words = list_words(title);
    let (mut label, mut latest_date, mut rest) = (Vec::<String>::new(), None, &words[..]);
    while let Some(word) = rest.first() {
        let date = (1..=rest.len().min(MAX_DATE_WORD_COUNT))
            .map(|word_count| (word_count, list_date_readings(&rest[..word_count].join(" "))))
            .find(|(_, readings)| !readings.is_empty());
        let Some((word_count, readings)) = date else {
            label.push(normalize_column_name(word));
            rest = &rest[1..];
            continue;
        };
        let readings = readings.into_iter().map(|(_, reading)| reading);
        if DATE_COLUMNS.iter().any(|name| label.concat().ends_with(name)) {
            latest_date = latest_date.max(readings.max());
        } else if let Some(index) = label.iter().rposition(|word| is_payment_word(word))
            && !label[index..].iter().any(|word| is_unrelated_word(word))
            && !label.last().is_some_and(|word| END_WORDS.contains(&word.as_str()))
        {
            latest_date = latest_date.max(readings.min());
        }
        label.clear();
        rest = &rest[word_count..];
    }
    latest_date
}

#[cfg(test)]
mod tests {
    use super::super::tests::validate_text;

    #[test]
    fn title_with_another_payer_or_a_later_date_of_payment_is_rejected() {
        // It is 5 March 2027.
        for (title, is_valid) in [
            ("Payer: Beta", false),
            ("Debtor name,beta", false),
            ("Payments from beta.", false),
            ("Payer: payer", true),
            ("Invoices from beta", true),
            ("Execution date:,15.3.2027", false),
            ("Payment date 04/03/2027", false),
            ("Created 1.3.2027, to be paid on March 15, 2027", false),
            ("Payment run - 2027-03-15", false),
            ("Payment run 04/03/2027", true),
            ("Payments 1.3.2027 - 31.3.2027", true),
            ("Payments due 31.3.2027", true),
            ("Pay by 31.3.2027", true),
        ] {
            let result = validate_text(&format!("{title}\nid,payee,amount\na,Acme,1.00\n"));
            assert_eq!(result.is_ok_and(|file| file.errors.is_empty()), is_valid, "{title}");
        }
        let text =
            "Pay on 15.3.2027\nid,payee,amount,process_after\na,Acme,1.00,2027-03-15T00:00Z\n";
        assert_eq!(validate_text(text).unwrap().errors, [""; 0]);
    }
}

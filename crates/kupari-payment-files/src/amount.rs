//! Amounts as spreadsheets format them.

use anyhow::{Result, bail, ensure};
use kupari_client::amount::{AmountError, parse_decimal};
use kupari_types::Currency;

const DECIMAL_MARKS: [char; 2] = ['.', ','];
pub const GROUP_SEPARATORS: [char; 7] = ['.', ',', ' ', '\u{a0}', '\u{202f}', '\'', '\u{2019}'];

/// Removes the code or the symbol of `currency`, which a cell in currency format has at either end.
pub fn strip_currency(text: &str, currency: Currency) -> &str {
    if text.starts_with(char::is_numeric) && text.ends_with(char::is_numeric) {
        return text;
    }
    let symbol = kupari_files::find_currency_symbol(currency);
    let mut marks = [currency.as_str()].into_iter().chain(symbol.as_deref());
    marks
        .find_map(|mark| text.strip_prefix(mark).or(text.strip_suffix(mark)))
        .map_or(text, str::trim)
}

/// Converts an amount in any locale to minor units, if its text has only one possible meaning.
///
/// The last group of an integer has three digits and a fraction has at most two, so the digit
/// count after the last point or comma tells which it is. The exception is a single mark before
/// three digits: `1,250` may be 1250 or 1.250.
pub fn parse_amount(text: &str) -> Result<u64> {
    let (whole, fraction) = match text.rfind(DECIMAL_MARKS) {
        // A mark that occurs twice separates groups.
        Some(index) if !text[..index].contains(&text[index..=index]) => {
            (&text[..index], &text[index + 1..])
        }
        _ => (text, "0"),
    };
    ensure!(
        !(whole == text && text.len() > 1 && text.starts_with('0') && text.parse::<u64>().is_ok()),
        "with leading zeros, this may be in cents; write it like 1250.00"
    );
    // A database exports `1250.5000`. With three digits, they may be a group.
    let is_padded = fraction.len() > 3 && fraction.bytes().skip(2).all(|byte| byte == b'0');
    let fraction = fraction.get(..2).filter(|_| is_padded).unwrap_or(fraction);
    let whole = if whole.is_empty() && !text.is_empty() { "0" } else { whole };
    let groups: Vec<&str> = whole.split(GROUP_SEPARATORS).collect();
    let result = parse_decimal(&format!("{}.{fraction}", groups.concat()));
    if result == Err(AmountError::Malformed) {
        bail!("expected a number without an exponent or another currency, such as 1250.50");
    }
    if result == Err(AmountError::ExcessDecimals) && fraction.len() == 3 && groups.len() == 1 {
        bail!(
            "this is either a thousands separator or too many decimal places; write it like 1250.00"
        );
    }
    let amount = result?;
    ensure!(is_valid_grouping(whole, &groups), "the digit groups are irregular");
    Ok(amount)
}

/// Accepts `1,250,000` and the Indian `12,50,000`, with one kind of separator.
fn is_valid_grouping(whole: &str, groups: &[&str]) -> bool {
    let [first, middle @ .., last] = groups else { return true };
    GROUP_SEPARATORS.iter().filter(|&&separator| whole.contains(separator)).count() == 1
        && (1..=3).contains(&first.len())
        && !first.starts_with('0')
        && [2, 3].iter().any(|&length| middle.iter().all(|group| group.len() == length))
        && last.len() == 3
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unambiguous_amount_is_read_in_every_locale() {
        let spellings = [
            "1250000.5",
            "1250000,50",
            "1,250,000.50",
            "1.250.000,50",
            "1 250 000,50",
            "1\u{202f}250\u{202f}000,5",
            "1'250'000.50",
            "12,50,000.50",
            "1250000.5000",
        ];
        for text in spellings {
            assert_eq!(parse_amount(text).unwrap(), 125_000_050, "{text}");
        }
        assert_eq!([".50", ",5"].map(|text| parse_amount(text).unwrap()), [50, 50]);
        for text in ["1250000", "1,250,000", "1.250.000", "1 250 000"] {
            assert_eq!(parse_amount(text).unwrap(), 125_000_000, "{text}");
        }
    }

    #[test]
    fn only_the_currency_of_the_network_is_stripped() {
        let parse_cell = |text| parse_amount(strip_currency(text, Currency::DEFAULT)).ok();
        for text in ["€1,250.50", "1.250,50\u{a0}€", "EUR 1250.50", "1250,5EUR"] {
            assert_eq!(parse_cell(text), Some(125_050), "{text}");
        }
        for text in ["$1250.50", "1250.50 USD", "-€12.50", "€-12.50", "€1,250", "12€50", "€"]
        {
            assert_eq!(parse_cell(text), None, "{text}");
        }
    }

    #[test]
    fn ambiguous_or_inexact_amount_is_rejected_with_its_cause() {
        for (text, expected) in [
            ("1,250", "either a thousands separator"),
            ("1.250", "either a thousands separator"),
            ("1,250.505", "never rounded"),
            ("0.30000000000000004", "never rounded"),
            ("1250.5001", "never rounded"),
            ("0000125050", "may be in cents"),
            ("1,25.00", "irregular"),
            ("12 50", "irregular"),
            ("1.2.3", "irregular"),
            ("1,250 000.00", "irregular"),
            ("-12.50", "greater than 0"),
            ("0,00", "greater than 0"),
            ("€12.50", "another currency"),
            ("1.25E+3", "without an exponent"),
            ("(12.50)", "expected a number"),
        ] {
            let error = parse_amount(text).unwrap_err().to_string();
            assert!(error.contains(expected), "{text}: {error}");
        }
    }

    #[test]
    fn fuzz_spreadsheet_amount() {
        let originals = ["1,250,000.50", "1 250,5", "7"];
        for text in originals.into_iter().flat_map(kupari_types::testing::iter_text_mutations) {
            let Ok(amount) = parse_amount(&text) else { continue };
            // No digit is dropped, added or rounded: only the decimal point's position is read.
            let digits: u64 =
                text.replace(|character: char| !character.is_ascii_digit(), "").parse().unwrap();
            let is_padded = text.rsplit_once(DECIMAL_MARKS).is_some_and(|(_, fraction)| {
                let factor = 10u64.checked_pow(fraction.len().saturating_sub(2) as u32);
                fraction.len() > 3 && factor.and_then(|it| amount.checked_mul(it)) == Some(digits)
            });
            let is_exact = is_padded
                || [1, 10, 100].iter().any(|&factor| digits.checked_mul(factor) == Some(amount));
            assert!(amount > 0 && is_exact, "{text:?} is read as {amount}");
        }
    }
}

//! Currencies that a file states outside its currency column.

use std::collections::HashSet;
use std::sync::LazyLock;

use anyhow::{Result, ensure};
use iso_currency::{Currency as IsoCurrency, IntoEnumIterator};
use kupari_client::api::Currency;
use kupari_files::find_currency_symbol;
use kupari_files::table::{Record, Records};

const MAGNITUDES: [&str; 8] = ["k", "m", "mn", "mio", "bn", "thousand", "million", "billion"];

/// Codes that are more often a word, a name or a unit. They count only where a currency is expected.
const WORD_CODES: [&str; 4] = ["ALL", "BOB", "KGS", "TOP"];
/// A column with one of these in its name is expected to have a currency.
const CURRENCY_NAME_PARTS: [&str; 8] =
    ["currency", "ccy", "valuta", "valuutta", "waluta", "währung", "devise", "moneda"];

/// In lower case: the magnitudes, and each currency's code, symbol and name.
static UNITS: LazyLock<HashSet<String>> = LazyLock::new(|| {
    let mut units = HashSet::from(MAGNITUDES.map(str::to_owned));
    for currency in iter_currencies() {
        units.extend([currency.code(), &currency.symbol().symbol].map(str::to_lowercase));
        units.extend(list_names(currency));
    }
    units
});

fn iter_currencies() -> impl Iterator<Item = IsoCurrency> {
    IsoCurrency::iter().filter(|currency| !currency.is_fund() && !currency.is_special())
}

/// Returns the names of `currency` without its country, in lower case.
fn list_names(currency: IsoCurrency) -> Vec<String> {
    currency
        .name()
        .rsplit(' ')
        .take(1)
        .flat_map(|word| word.split('/'))
        .map(str::to_lowercase)
        .collect()
}

fn iter_words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|character: char| !character.is_alphanumeric()).filter(|word| !word.is_empty())
}

/// Returns whether `text` has no word, or starts with a currency or a magnitude.
pub fn is_amount_unit(text: &str) -> bool {
    (iter_words(text).next().map(str::to_lowercase))
        .is_none_or(|word| UNITS.contains(&word) || UNITS.contains(word.trim_end_matches('s')))
}

fn is_symbol(character: char) -> bool {
    matches!(character, '$' | '¢'..='¥' | '฿' | '₠'..='\u{20cf}' | '＄' | '￠' | '￡' | '￥' | '￦')
}

fn is_unmistakable_code(word: &str) -> bool {
    !WORD_CODES.contains(&word) && IsoCurrency::from_code(word).is_some()
}

/// Fails if `text`, which is a title or the name of the amount column, names another currency.
pub fn check_caption(text: &str, currency: Currency) -> Result<()> {
    let remainder = text.replace(&find_currency_symbol(currency).unwrap_or_default(), "");
    let is_other_code = |word| word != currency.as_str() && is_unmistakable_code(word);
    let is_other_name = |word: &str| {
        let name = word.to_lowercase().trim_end_matches('s').to_owned();
        let matches = Vec::from_iter(
            iter_currencies()
                .filter(|&entry| entry.code() == word || list_names(entry).contains(&name)),
        );
        !matches.is_empty() && matches.iter().all(|entry| entry.code() != currency.as_str())
    };
    // As in `amounts in US dollars`.
    let mut name_words = iter_words(text)
        .skip_while(|word| !["in", "currency"].contains(&&*word.to_lowercase()))
        .take(3);
    ensure!(
        !remainder.contains(is_symbol)
            && !iter_words(text).any(is_other_code)
            && !name_words.any(is_other_name),
        "{text:?} names another currency, but the network's currency is {currency}"
    );
    Ok(())
}

/// Returns those of `indexes` that have a currency, by their name or by all of their fields.
pub fn find_currency_columns(
    header: &Record,
    indexes: &[usize],
    mut records: Records,
) -> Vec<usize> {
    let (named_indexes, mut indexes): (Vec<_>, Vec<_>) = indexes.iter().partition(|&&index| {
        let name = header.get_field(index).to_lowercase();
        CURRENCY_NAME_PARTS.iter().any(|part| name.contains(part))
    });
    let may_be_currency = |field: &str| {
        !field.contains(char::is_alphanumeric) || is_unmistakable_code(&field.to_ascii_uppercase())
    };
    while !indexes.is_empty()
        && let Some(record) = records.next()
    {
        indexes.retain(|&index| may_be_currency(record.get_field(index)));
    }
    [named_indexes, indexes].concat()
}

/// Fails if `field`, which is in the currency column `name`, is another currency.
pub fn check_currency_field(name: &str, field: &str, currency: Currency) -> Result<()> {
    let code = field.to_ascii_uppercase();
    let is_currency = field.contains(is_symbol) || IsoCurrency::from_code(&code).is_some();
    ensure!(
        !is_currency
            || code == currency.as_str()
            || find_currency_symbol(currency).as_deref() == Some(field),
        "the column {name:?} has {field:?}, but the network's currency is {currency}; if that is not the \
         currency of the amount, add a currency column"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::super::tests::validate_text;

    #[test]
    fn other_currency_is_rejected_wherever_the_file_states_it() {
        for (text, is_valid) in [
            ("id,payee,Amount ($)\na,Acme,1\n", false),
            ("id,payee,£ amount\na,Acme,1\n", false),
            ("id,payee,Amount ₹\na,Acme,1\n", false),
            ("Amounts in USD\nid,payee,amount\na,Acme,1\n", false),
            ("id,payee,amount,Währung\na,Acme,1,EUR\nb,Acme,2,usd\n", false),
            ("id,payee,Amount (€)*\na,Acme,1\n", true),
            ("ALL PAYMENTS IN EUR\nid,payee,amount,origin\na,Acme,1,MAD\nb,Acme,2,HEL\n", true),
            ("USD invoices\nid,payee,amount,currency,original\na,Acme,1,EUR,USD\n", true),
        ] {
            let errors = validate_text(text)
                .map_or_else(|error| vec![format!("{error:#}")], |file| file.errors);
            assert_eq!(errors.is_empty(), is_valid, "{text}: {errors:?}");
            assert!(errors.iter().all(|error| error.contains("currency is EUR")), "{errors:?}");
        }
    }
}

//! Currencies that a file states outside its currency column.

use std::collections::HashSet;
use std::sync::LazyLock;

use anyhow::{Result, ensure};
use iso_currency::{Currency as IsoCurrency, IntoEnumIterator};
use kupari_client::api::Currency;
use kupari_files::find_currency_symbol;
use kupari_files::table::{Record, Records};

const MAGNITUDES: [&str; 8] = ["k", "m", "mn", "mio", "bn", "thousand", "million", "billion"];

/// In lower case: the magnitudes, and each currency's code, symbol and name.
static UNITS: LazyLock<HashSet<String>> = LazyLock::new(|| {
    let mut units = HashSet::from(MAGNITUDES.map(str::to_owned));
    for currency in
        IsoCurrency::iter().filter(|currency| !currency.is_fund() && !currency.is_special())
    {
        let symbol = currency.symbol().symbol;
        let names = currency.name().rsplit(' ').take(1).flat_map(|word| word.split('/'));
        units.extend(names.chain([currency.code(), &symbol]).map(str::to_lowercase));
    }
    units
});

fn iter_words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|character: char| !character.is_alphanumeric()).filter(|word| !word.is_empty())
}

/// Returns whether `text` has no word, or starts with a currency or a magnitude.
pub fn is_amount_unit(text: &str) -> bool {
    (iter_words(text).next().map(str::to_lowercase))
        .is_none_or(|word| UNITS.contains(&word) || UNITS.contains(word.trim_end_matches('s')))
}

/// Fails if `text`, which is a title or the name of the amount column, names another currency.
pub fn check_caption(text: &str, currency: Currency) -> Result<()> {
    let remainder = text.replace(&find_currency_symbol(currency).unwrap_or_default(), "");
    let is_symbol = |character| matches!(character, '$' | '¢'..='¥' | '฿' | '₠'..='\u{20cf}' | '＄' | '￠' | '￡' | '￥' | '￦');
    // `ALL` is a code, but more often a word.
    let is_other_code = |word| {
        ![currency.as_str(), "ALL"].contains(&word) && IsoCurrency::from_code(word).is_some()
    };
    ensure!(
        !remainder.contains(is_symbol) && !iter_words(text).any(is_other_code),
        "{text:?} names another currency, but the network's currency is {currency}"
    );
    Ok(())
}

/// Returns those of `indexes` whose fields are all empty or currency codes, whatever the column's name.
pub fn find_currency_columns(mut indexes: Vec<usize>, mut records: Records) -> Vec<usize> {
    let is_code = |record: &Record, index| match record.get_field(index) {
        "" => true,
        field => IsoCurrency::from_code(&field.to_ascii_uppercase()).is_some(),
    };
    while !indexes.is_empty()
        && let Some(record) = records.next()
    {
        indexes.retain(|&index| is_code(&record, index));
    }
    indexes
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

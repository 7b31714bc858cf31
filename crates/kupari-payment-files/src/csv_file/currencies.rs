//! Currencies and units that a file states outside its currency column.

use std::collections::HashSet;
use std::sync::LazyLock;

use anyhow::{Result, ensure};
use iso_currency::{Currency as IsoCurrency, IntoEnumIterator};
use kupari_client::api::Currency;
use kupari_files::find_currency_symbol;
use kupari_files::table::{DELIMITERS, normalize_column_name};

const MAGNITUDES: [&str; 8] = ["k", "m", "mn", "mio", "bn", "thousand", "million", "billion"];
/// In the singular: the fractions of a currency's unit.
const MINOR_UNITS: [&str; 9] =
    ["cent", "eurocent", "centime", "centavo", "pence", "pennie", "öre", "øre", "rappen"];

/// The words by which other European languages state a multiple or a fraction of the unit.
const SCALE_WORDS: [&str; 16] = [
    "tausend",
    "tsd",
    "milliers",
    "migliaia",
    "milhares",
    "duizenden",
    "tusental",
    "tuhansina",
    "tuhatta",
    "tysiącach",
    "centesimi",
    "céntimos",
    "cêntimos",
    "centen",
    "sentteinä",
    "groszach",
];

/// After one of these, `1000` is the unit of the amounts, as in `Summat 1000 EUR`, and not their total.
const AMOUNT_PLURALS: [&str; 10] = [
    "amounts", "figures", "values", "summat", "luvut", "beträge", "montants", "importes",
    "importi", "bedragen",
];

/// Codes that are more often a word, a name or a unit. They count only where a currency is expected.
const WORD_CODES: [&str; 4] = ["ALL", "BOB", "KGS", "TOP"];
/// Codes in common use that ISO 4217 lacks, each with the standard one.
const INFORMAL_CODES: [(&str, IsoCurrency); 4] = [
    ("RMB", IsoCurrency::CNY),
    ("CNH", IsoCurrency::CNY),
    ("NTD", IsoCurrency::TWD),
    ("NIS", IsoCurrency::ILS),
];
/// Codes that are practically never anything else, such as an airport.
const MAJOR_CODES: [&str; 6] = ["USD", "EUR", "GBP", "CHF", "JPY", "CNY"];
/// A column with one of these in its name is expected to have a currency.
const CURRENCY_NAME_PARTS: [&str; 8] =
    ["currency", "ccy", "valuta", "valuutta", "waluta", "währung", "devise", "moneda"];
/// A column with one of these names has the unit of the amount or of a quantity.
const UNIT_NAMES: [&str; 8] =
    ["unit", "units", "denomination", "einheit", "yksikkö", "enhet", "unité", "unidad"];
/// In a column's name, these do not make a currency or a unit that of something else, as `invoice` does.
const UNIT_QUALIFIERS: [&str; 11] = [
    "payment",
    "pay",
    "paid",
    "amount",
    "transfer",
    "transaction",
    "settlement",
    "instructed",
    "monetary",
    "code",
    "of",
];
/// Currency symbols that are units of measurement after one of [`MEASURE_NAMES`].
const MEASURE_UNITS: [&str; 5] = ["km", "KM", "mt", "MT", "ft"];
const MEASURE_NAMES: [&str; 11] = [
    "distance",
    "mileage",
    "length",
    "width",
    "height",
    "dimension",
    "size",
    "weight",
    "mass",
    "tonnage",
    "quantit",
];
/// A shorter name or symbol of a currency may be a unit of quantity, as `ks` and `TL` are, unless it is one of
/// [`SHORT_NAMES`].
const MIN_UNIT_NAME_CHARS: usize = 4;
const SHORT_NAMES: [&str; 4] = ["kr", "zł", "kč", "yen"];
/// Names of currencies that are more often another word in a unit column.
const WORD_NAMES: [&str; 4] = ["pound", "real", "mark", "gold"];
/// The length of a name such as `New Zealand dollars`.
const MAX_NAME_WORD_COUNT: usize = 3;

/// In lower case: the magnitudes, and each currency's code, symbol and name.
static UNITS: LazyLock<HashSet<String>> = LazyLock::new(|| {
    let mut units = HashSet::from(MAGNITUDES.map(str::to_owned));
    for currency in iter_currencies() {
        units.extend([currency.code(), &currency.symbol().symbol].map(str::to_lowercase));
        units.extend(list_names(currency));
    }
    units
});

/// In lower case: each currency's name, and its symbol if that is longer than one character.
static NAMES: LazyLock<HashSet<String>> = LazyLock::new(|| {
    let symbols = iter_currencies().map(|currency| currency.symbol().symbol.to_lowercase());
    let names = iter_currencies().flat_map(list_names);
    names.chain(symbols).filter(|name| name.chars().count() > 1).collect()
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

fn parse_code(word: &str) -> Option<IsoCurrency> {
    let informal = INFORMAL_CODES.iter().find(|(code, _)| *code == word);
    informal.map(|&(_, currency)| currency).or_else(|| IsoCurrency::from_code(word))
}

pub fn is_unmistakable_code(word: &str) -> bool {
    !WORD_CODES.contains(&word) && parse_code(word).is_some()
}

/// Returns whether `text` has the symbol or the upper-case code of a currency other than `currency`.
fn has_other_code_or_symbol(text: &str, currency: Currency) -> bool {
    let is_other_code = |word| {
        is_unmistakable_code(word)
            && parse_code(word).is_some_and(|entry| entry.code() != currency.as_str())
    };
    iter_words(text).any(is_other_code)
        || text.contains(is_symbol)
            && text
                .replace(&find_currency_symbol(currency).unwrap_or_default(), "")
                .contains(is_symbol)
}

/// Returns whether `word`, where a currency is expected, names one other than `currency`.
fn is_other_name(word: &str, currency: Currency) -> bool {
    let lowercase_word = word.to_lowercase();
    let names = [&*lowercase_word, lowercase_word.trim_end_matches('s')];
    let is_own_name = |own: IsoCurrency| {
        let own_words =
            format!("{} {} {}", own.code(), own.name(), own.symbol().symbol).to_lowercase();
        iter_words(&own_words).any(|own_word| names.contains(&own_word))
    };
    (WORD_CODES.contains(&word) || names.iter().any(|name| NAMES.contains(*name)))
        && !IsoCurrency::from_code(currency.as_str()).is_some_and(is_own_name)
}

/// Returns whether `words` end like `distances in km`.
fn ends_with_measure(words: &[&str]) -> bool {
    let ([.., name, "is" | "are", _, unit] | [.., name, _, unit]) = words else { return false };
    let name = name.to_lowercase();
    MEASURE_UNITS.contains(unit) && MEASURE_NAMES.iter().any(|prefix| name.starts_with(prefix))
}

/// Fails if `text`, which is a title or the name of the amount column, names another currency.
pub fn check_caption(text: &str, currency: Currency) -> Result<()> {
    let words: Vec<_> = iter_words(text).collect();
    // As in `amounts in US dollars`.
    let has_other_name = (0..words.len())
        .filter(|&index| ["in", "en", "em", "currency"].contains(&&*words[index].to_lowercase()))
        .flat_map(|index| (index + 1..words.len()).take(MAX_NAME_WORD_COUNT))
        .any(|index| is_other_name(words[index], currency) && !ends_with_measure(&words[..=index]));
    ensure!(
        !has_other_code_or_symbol(text, currency) && !has_other_name,
        "{text:?} names another currency, but the network's currency is {currency}"
    );
    Ok(())
}

/// Returns whether the last of the lower-case `words` is a multiple or a fraction of a currency's unit.
fn ends_with_scale(words: &[&str]) -> bool {
    let is_code = |word: &str| is_unmistakable_code(&word.to_ascii_uppercase());
    let [earlier @ .., word] = words else { return false };
    let (previous, singular) = (earlier.last().copied().unwrap_or(""), word.trim_end_matches('s'));
    // `50 cents`, `per cent` and `rounded to cents` are not the unit of the amounts.
    let is_quantity = previous.starts_with(|character: char| character.is_ascii_digit())
        || ["per", "to", "and", "nearest"].contains(&previous);
    let is_magnitude = MAGNITUDES.contains(&singular) || ["000", "1000"].contains(&singular);
    let is_unit_position = previous == "in" && singular.len() > 1 || previous == "x";
    let is_prefixed_code = (word.strip_prefix(['k', 'm', 't']))
        .is_some_and(|code| MAJOR_CODES.contains(&&*code.to_ascii_uppercase()));
    let is_thousand_label = match words {
        [.., label, "1000", _] | [.., label, "1", "000", _] => AMOUNT_PLURALS.contains(label),
        _ => false,
    };
    is_prefixed_code
        || is_thousand_label && (is_code(word) || word.starts_with("euro"))
        || *word == "x1000"
        || !is_quantity && SCALE_WORDS.contains(word)
        || previous == "amount" && *word == "minor"
        || matches!(previous, "minor" | "smallest") && matches!(singular, "unit" | "currency")
        || !is_quantity && MINOR_UNITS.contains(&singular)
        || !is_quantity && is_magnitude && singular.len() > 2 && *word != singular
        || is_magnitude && (is_unit_position || is_code(previous) && singular != "1000")
}

fn has_scale(text: &str) -> bool {
    // A symbol stands for a code, whether its magnitude precedes it as in `k€`, or follows as in `€m`.
    ["eur", " eur "].into_iter().any(|code| {
        let text = text.to_lowercase().replace(is_symbol, code);
        let words: Vec<_> = iter_words(&text).collect();
        (1..=words.len()).any(|word_count| ends_with_scale(&words[..word_count]))
    })
}

/// In a title, these are more often something else, such as `Ct` for a court.
fn is_short_minor_unit(word: &str) -> bool {
    ["ct", "cts", "cnt", "snt"].contains(&word)
}

/// Removes the initial from a `cell` such as `M. Virtanen`.
fn strip_initial(cell: &str) -> &str {
    match cell.trim_start_matches([' ', '"']).split_once('.') {
        Some((initial, name))
            if initial.len() == 1
                && name.trim_start().starts_with(char::is_uppercase)
                && !is_amount_unit(name) =>
        {
            name
        }
        _ => cell,
    }
}

/// Fails if `title` gives the amounts in another unit, as in `Amounts in cents` or `EUR '000`.
pub fn check_title_scale(title: &str) -> Result<()> {
    let cells = title.split(DELIMITERS.map(char::from)).map(strip_initial);
    ensure!(
        !has_scale(&Vec::from_iter(cells).join(" ")),
        "{title:?} may give the amounts in another unit; write them like 1250.00 in the \
         network's currency, and remove that unit"
    );
    Ok(())
}

/// Returns whether the column `name` is expected to have a currency.
pub fn is_currency_name(name: &str) -> bool {
    let name = name.to_lowercase();
    CURRENCY_NAME_PARTS.iter().any(|part| name.contains(part))
}

/// Fails if `field`, which is in the currency column `name`, is another currency.
pub fn check_currency_field(name: &str, field: &str, currency: Currency) -> Result<()> {
    let text = field.to_ascii_uppercase();
    ensure!(
        find_currency_symbol(currency).as_deref() == Some(field)
            || !has_other_code_or_symbol(&text, currency)
                && !iter_words(&text).any(|word| is_other_name(word, currency)),
        "the column {name:?} has {field:?}, but the network's currency is {currency}; if that is not the \
         currency of the amount, add a currency column"
    );
    Ok(())
}

/// Returns whether the column `name` is like `unit` or `payment currency`, and so may have the unit of the amount.
pub fn is_unit_name(name: &str) -> bool {
    let name = UNIT_QUALIFIERS
        .iter()
        .fold(normalize_column_name(name), |name, part| name.replace(part, ""));
    UNIT_NAMES.contains(&&*name) || CURRENCY_NAME_PARTS.contains(&&*name)
}

/// Returns whether `word` is the code or the name of a currency other than `currency`, and no unit of a quantity.
fn is_other_monetary_word(word: &str, currency: Currency) -> bool {
    let (code, name) = (word.to_ascii_uppercase(), word.to_lowercase());
    let singular = name.trim_end_matches('s');
    let is_unambiguous = SHORT_NAMES.contains(&&*name)
        || singular.chars().count() >= MIN_UNIT_NAME_CHARS && !WORD_NAMES.contains(&singular);
    MAJOR_CODES.contains(&&*code) && code != currency.as_str()
        || is_unambiguous && is_other_name(word, currency)
}

/// Fails if `field`, which is in the unit column `name`, scales the amount or is a currency other than
/// `implied_currency`. That is `None` if the row states its currency.
pub fn check_unit_field(name: &str, field: &str, implied_currency: Option<Currency>) -> Result<()> {
    // `USD/t` is the unit of a rate.
    if field.contains('/') || iter_words(field).any(|word| word.eq_ignore_ascii_case("per")) {
        return Ok(());
    }
    ensure!(
        !has_scale(field) && !iter_words(&field.to_lowercase()).any(is_short_minor_unit),
        "the column {name:?} has {field:?}, which may be the unit of the amount; write the amount like 1250.00 \
         in the network's currency, and delete the column"
    );
    let currency = implied_currency.filter(|&currency| {
        has_other_code_or_symbol(field, currency)
            || iter_words(field).any(|word| is_other_monetary_word(word, currency))
    });
    currency.map_or(Ok(()), |currency| check_currency_field(name, field, currency))
}

#[cfg(test)]
mod tests {
    use super::super::tests::validate_text;

    #[test]
    fn unit_column_is_rejected_only_for_another_monetary_unit() {
        let invalid_units =
            ["USD", "usd", "SEK", "US dollars", "$", "£", "kr", "cents", "TEUR", "EUR '000"];
        let valid_units = [
            "EUR", "euros", "€", "KGS", "EUR km", "Mark", "km", "MT", "pounds", "ks", "TL",
            "USD/t", "per cent", "1000 pcs", "m",
        ];
        for unit in invalid_units.iter().chain(&valid_units) {
            for name in ["unit", "Amount unit", "metadata.unit", "metadata.invoice_currency"] {
                let text = format!(
                    "id,payee,amount,{name}\na,Acme,1.00,{unit}\nb,Acme,2.00,pcs\nc,Acme,3.00,h\n"
                );
                let is_valid = valid_units.contains(unit) || name.contains("invoice");
                assert_eq!(validate_text(&text).unwrap().errors.is_empty(), is_valid, "{text}");
            }
        }
    }

    #[test]
    fn title_with_another_unit_is_rejected() {
        for (title, is_valid) in [
            ("Amounts in cents", false),
            ("Unit: EUR cents", false),
            ("All values in minor units", false),
            ("Amounts (thousands)", false),
            ("EUR '000", false),
            ("in TEUR", false),
            ("Amounts x 1000", false),
            ("Summat 1000 EUR", false),
            ("Luvut (1 000 €)", false),
            ("Total 1000 EUR", true),
            ("VAT 24 per cent, rounded to cents", true),
            ("Total EUR 1 000, limit 2 million", true),
            ("Total EUR 1000, lengths in m", true),
        ] {
            let text = format!("{title}\nid,payee,amount,currency\na,Acme,100,EUR\n");
            assert_eq!(validate_text(&text).is_ok(), is_valid, "{title}");
        }
    }

    #[test]
    fn other_currency_is_rejected_wherever_the_file_states_it() {
        for (text, is_valid) in [
            ("id,payee,Amount ($)\na,Acme,1\n", false),
            ("id,payee,£ amount\na,Acme,1\n", false),
            ("id,payee,Amount ₹\na,Acme,1\n", false),
            ("Amounts in USD\nid,payee,amount\na,Acme,1\n", false),
            ("id,payee,amount,Währung\na,Acme,1,EUR\nb,Acme,2,usd\n", false),
            ("Foreign currency run for March, in US dollars\nid,payee,amount\na,Acme,1\n", false),
            ("Due in March, in New Zealand dollars\nid,payee,amount\na,Acme,1\n", false),
            ("id,payee,amount,WAERS\na,Acme,1,EUR\nb,Acme,2,RMB\n", false),
            ("id,payee,amount,WAERS\na,Acme,1,SEK\nb,Acme,2,n/a\n", false),
            ("id,payee,amount,WAERS\na,Acme,1,USD\nb,Acme,2,unknown\n", false),
            ("id,payee,amount,Payment currency\na,Acme,1,US Dollar\n", false),
            ("id,payee,amount,Waluta\na,Acme,1,zł\n", false),
            ("id,payee,amount,Valuta\na,Acme,1,Euro\nb,Acme,2,EUR (€)\n", true),
            ("Due in March for all suppliers, in euros\nid,payee,amount\na,Acme,1\n", true),
            ("id,payee,amount,origin\na,Acme,1,MAD\nb,Acme,2,MAD\nc,Acme,3,HEL\n", true),
            ("Amounts in KM\nid,payee,amount\na,Acme,1\n", false),
            ("Distances in km, amounts in Ft\nid,payee,amount\na,Acme,1\n", false),
            ("Distances in km, weights are in MT\nid,payee,amount\na,Acme,1\n", true),
            ("id,payee,Amount (€)*\na,Acme,1\n", true),
            ("ALL PAYMENTS IN EUR\nid,payee,amount,origin\na,Acme,1,MAD\nb,Acme,2,HEL\n", true),
            ("USD invoices\nid,payee,amount,currency,original currency\na,Acme,1,EUR,USD\n", true),
        ] {
            let errors = validate_text(text)
                .map_or_else(|error| vec![format!("{error:#}")], |file| file.errors);
            assert_eq!(errors.is_empty(), is_valid, "{text}: {errors:?}");
            assert!(
                errors
                    .iter()
                    .all(|error| error.contains("currency is EUR") || error.contains("WAERS")),
                "{errors:?}"
            );
        }
    }
}

//! The month names of European languages and Hebrew, as spreadsheets and exports write them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use kupari_types::text::fold_text;

/// The length of the prefix that the inflected forms of a month name share.
const STEM_CHAR_COUNT: usize = 3;

macro_rules! list_month_tables {
    ($($locale:ident)*) => {
        [$({
            use pure_rust_locales::$locale::LC_TIME::{ABMON, ALT_MON, MON};
            [MON, ABMON, ALT_MON.unwrap_or(MON)]
        }),*]
    };
}

/// The months from 1 to 12 that each folded name has in any language.
static MONTHS_BY_NAME: LazyLock<BTreeMap<String, BTreeSet<i8>>> = LazyLock::new(|| {
    let tables = list_month_tables!(
        bg_BG ca_ES cs_CZ da_DK de_AT de_DE el_GR en_US es_ES et_EE fi_FI fr_FR ga_IE he_IL hr_HR hu_HU
        it_IT lt_LT lv_LV nb_NO nl_NL pl_PL pt_PT ro_RO ru_RU sk_SK sl_SI sv_SE tr_TR uk_UA
    );
    let names = tables.into_iter().flatten().flat_map(|names| names.iter().copied().zip(1..));
    let mut months = BTreeMap::<_, BTreeSet<_>>::new();
    // Windows abbreviates these differently from the C library.
    for (name, month) in names.chain([("mrz", 3), ("sept", 9)]) {
        months.entry(fold_text(name.trim().trim_end_matches('.'))).or_default().insert(month);
    }
    months
});

/// Returns each month from 1 to 12 that `word` names: `listopad` is October in Croatian, and
/// November in Polish.
pub fn list_months(word: &str) -> Vec<i8> {
    let word = fold_text(word);
    // A Finnish date has the partitive, as in `tammikuuta`.
    let name = word.strip_suffix("ta").filter(|name| name.ends_with("kuu")).unwrap_or(&word);
    // A Hebrew date has a preposition as a prefix, with which no month name starts.
    let name = name.strip_prefix('\u{5d1}').unwrap_or(name);
    MONTHS_BY_NAME.get(name).into_iter().flatten().copied().collect()
}

/// Returns whether `word` may be an inflected or misspelled month name.
pub fn has_month_stem(word: &str) -> bool {
    let stem = String::from_iter(fold_text(word).chars().take(STEM_CHAR_COUNT));
    MONTHS_BY_NAME.range(stem.clone()..).next().is_some_and(|(name, _)| name.starts_with(&stem))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn name_has_its_month_in_every_language() {
        for (word, expected) in [
            ("Januar", &[1][..]),
            ("MÄRZ", &[3]),
            ("Mrz", &[3]),
            ("tammikuuta", &[1]),
            ("stycznia", &[1]),
            ("listopad", &[10, 11]),
            ("INV", &[]),
        ] {
            assert_eq!(list_months(word), expected, "{word}");
        }
        assert!(has_month_stem("maaliskuun") && !has_month_stem("kuljetukset"));
    }
}

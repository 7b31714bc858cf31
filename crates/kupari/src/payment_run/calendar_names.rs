//! The names of months and weekdays in the languages of Europe.

use std::collections::{HashMap, HashSet};
use std::sync::LazyLock;

macro_rules! list_names {
    ($($locale:ident)*) => {
        &[$({
            use pure_rust_locales::$locale::LC_TIME::{ABMON, ALT_MON, DAY, MON};
            LocaleNames { months: [Some(MON), Some(ABMON), ALT_MON], weekdays: DAY }
        }),*]
    };
}

struct LocaleNames {
    months: [Option<&'static [&'static str]>; 3],
    weekdays: &'static [&'static str],
}

const LOCALE_NAMES: &[LocaleNames] = list_names!(
    be_BY bg_BG bs_BA ca_ES cs_CZ da_DK de_AT de_DE el_GR en_US es_ES et_EE fi_FI fr_FR hr_HR hu_HU is_IS it_IT
    lt_LT lv_LV mk_MK mt_MT nb_NO nl_NL pl_PL pt_PT ro_RO ru_RU sk_SK sl_SI sq_AL sr_RS sv_SE tr_TR uk_UA
);
/// Common spellings that the locale data lacks.
const OTHER_MONTH_NAMES: [(&str, u8); 2] = [("mrz", 3), ("avr", 4)];

/// By lower-case name. `listopad`, whose meaning depends on the language, is the later month.
static MONTHS: LazyLock<HashMap<String, u8>> = LazyLock::new(|| {
    let lists = LOCALE_NAMES.iter().flat_map(|names| names.months).flatten();
    let mut entries = Vec::from_iter(lists.flat_map(|names| names.iter().copied().zip(1..)));
    entries.extend(OTHER_MONTH_NAMES);
    entries.sort_by_key(|&(_, month)| month);
    let simplify_name = |name: &str| name.trim().trim_end_matches('.').to_lowercase();
    entries.into_iter().map(|(name, month)| (simplify_name(name), month)).collect()
});

static WEEKDAYS: LazyLock<HashSet<String>> = LazyLock::new(|| {
    LOCALE_NAMES.iter().flat_map(|names| names.weekdays).map(|name| name.to_lowercase()).collect()
});

/// Returns the month, from 1 to 12, that `word` names.
pub fn parse_month_name(word: &str) -> Option<u8> {
    // A Finnish date has the partitive case.
    MONTHS.get(&word.to_lowercase().replace("kuuta", "kuu")).copied()
}

pub fn is_weekday_name(word: &str) -> bool {
    WEEKDAYS.contains(&word.to_lowercase())
}

/// Returns the English abbreviation of `month`, if that is from 1 to 12.
pub fn get_month_abbreviation(month: u8) -> Option<&'static str> {
    pure_rust_locales::en_US::LC_TIME::ABMON.get(usize::from(month.checked_sub(1)?)).copied()
}

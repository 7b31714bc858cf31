//! The names of months and weekdays in the languages of Europe, and some others.

use std::collections::{HashMap, HashSet};
use std::sync::LazyLock;

use kupari_types::text::{decompose_text, fold_text};

macro_rules! list_names {
    ($($locale:ident)*) => {
        &[$({
            use pure_rust_locales::$locale::LC_TIME::{ABDAY, ABMON, ALT_MON, DAY, MON};
            LocaleNames { months: [Some(MON), Some(ABMON), ALT_MON], weekdays: DAY, short_weekdays: ABDAY }
        }),*]
    };
}

struct LocaleNames {
    months: [Option<&'static [&'static str]>; 3],
    weekdays: &'static [&'static str],
    short_weekdays: &'static [&'static str],
}

const LOCALE_NAMES: &[LocaleNames] = list_names!(
    be_BY bg_BG bs_BA ca_ES cs_CZ da_DK de_AT de_DE el_GR en_US es_ES et_EE fi_FI fr_FR hr_HR hu_HU is_IS it_IT
    lt_LT lv_LV mk_MK mt_MT nb_NO nl_NL pl_PL pt_PT ro_RO ru_RU sk_SK sl_SI sq_AL sr_RS sv_SE tr_TR uk_UA
);
/// Only their full month names count, because many of their abbreviations are words in other languages.
const SECONDARY_LOCALE_NAMES: &[LocaleNames] = list_names!(
    af_ZA ar_DZ ar_EG ar_MA az_AZ cy_GB eu_ES fil_PH fo_FO gl_ES he_IL hy_AM id_ID ka_GE kk_KZ lb_LU ms_MY
    sr_RS_latin sw_KE uz_UZ
);
/// Their full month names count only between a day and a year, and may have several words.
const RARE_LOCALE_NAMES: &[LocaleNames] = list_names!(
    am_ET an_ES ar_SY ast_ES bn_BD br_FR csb_PL dsb_DE eo fa_IR fur_IT fy_NL ga_IE gd_GB gu_IN gv_GB ha_NG he_IL
    hi_IN hsb_DE ht_HT ig_NG kl_GL km_KH kn_IN ku_TR kw_GB ky_KG lo_LA mg_MG mi_NZ ml_IN mn_MN mr_IN my_MM ne_NP oc_FR
    pa_IN ps_AF rw_RW sc_IT se_NO si_LK so_SO ta_IN te_IN tg_TJ th_TH tk_TM tt_RU ur_PK vi_VN wa_BE xh_ZA yo_NG
    zh_CN zu_ZA
);
/// Without its diacritics, a shorter name may be a code, as `zář` is `ZAR`.
const MIN_FOLDED_NAME_CHARS: usize = 4;
/// Common spellings that the locale data lacks.
const OTHER_MONTH_NAMES: [(&str, u8); 4] = [("jaenner", 1), ("maerz", 3), ("mrz", 3), ("avr", 4)];

/// By lower-case name. `listopad`, whose meaning depends on the language, is the later month.
static MONTHS: LazyLock<HashMap<String, u8>> = LazyLock::new(|| {
    let lists = LOCALE_NAMES.iter().flat_map(|names| names.months).flatten();
    index_months(lists, str::to_lowercase)
});

/// By [`fold_name`]. The fallback for [`MONTHS`].
static FOLDED_MONTHS: LazyLock<HashMap<String, u8>> = LazyLock::new(|| {
    let lists = LOCALE_NAMES.iter().flat_map(|names| names.months).flatten();
    let mut months = index_months(lists.chain(iter_full_names(SECONDARY_LOCALE_NAMES)), fold_name);
    months.retain(|name, _| name.chars().count() >= MIN_FOLDED_NAME_CHARS);
    months.extend(MONTHS.clone());
    months
});

/// By [`fold_name`].
static RARE_MONTHS: LazyLock<HashMap<String, u8>> =
    LazyLock::new(|| index_months(iter_full_names(RARE_LOCALE_NAMES), fold_name));

/// By [`fold_name`]. An abbreviation with several meanings is the latest month.
static RARE_MONTH_ABBREVIATIONS: LazyLock<HashMap<String, u8>> = LazyLock::new(|| {
    let locales = SECONDARY_LOCALE_NAMES.iter().chain(RARE_LOCALE_NAMES);
    index_months(locales.filter_map(|names| names.months[1]), fold_name)
});

/// By [`fold_name`]. Each prefix of a name with at least two characters counts too, such as `thurs`.
static WEEKDAY_ABBREVIATIONS: LazyLock<HashSet<String>> = LazyLock::new(|| {
    let mut abbreviations = HashSet::new();
    for name in
        LOCALE_NAMES.iter().flat_map(|names| [names.weekdays, names.short_weekdays]).flatten()
    {
        let name = fold_name(name);
        abbreviations.extend(name.char_indices().skip(2).map(|(end, _)| name[..end].to_owned()));
        abbreviations.insert(name);
    }
    abbreviations
});

static WEEKDAYS: LazyLock<HashSet<String>> = LazyLock::new(|| {
    LOCALE_NAMES.iter().flat_map(|names| names.weekdays).map(|name| name.to_lowercase()).collect()
});

/// Iterates over the lists of unabbreviated month names of `locales`.
fn iter_full_names(locales: &[LocaleNames]) -> impl Iterator<Item = &'static [&'static str]> {
    locales.iter().flat_map(|names| [names.months[0], names.months[2]]).flatten()
}

fn index_months(
    lists: impl Iterator<Item = &'static [&'static str]>,
    create_key: fn(&str) -> String,
) -> HashMap<String, u8> {
    let mut entries = Vec::from_iter(lists.flat_map(|names| names.iter().copied().zip(1..)));
    entries.extend(OTHER_MONTH_NAMES);
    entries.sort_by_key(|&(_, month)| month);
    let simplify_name = |name: &str| create_key(name.trim().trim_end_matches('.'));
    entries.into_iter().map(|(name, month)| (simplify_name(name), month)).collect()
}

/// Removes the letter case and the diacritics of `name`.
fn fold_name(name: &str) -> String {
    decompose_text(&fold_text(name))
        .replace(|character| matches!(character, '\u{300}'..='\u{36f}'), "")
}

/// Returns the month, from 1 to 12, that `word` names.
pub fn parse_month_name(word: &str) -> Option<u8> {
    // A Finnish date has the partitive case.
    let name = word.to_lowercase().replace("kuuta", "kuu");
    MONTHS.get(&name).or_else(|| FOLDED_MONTHS.get(&fold_name(&name))).copied()
}

/// Returns the month that `text` names in one of [`RARE_LOCALE_NAMES`], unless [`parse_month_name`] reads it.
pub fn parse_rare_month_name(text: &str) -> Option<u8> {
    // A Vietnamese month has a number, and may precede the word for year: `thg 03 năm`.
    let name = fold_name(text).replace("thg ", "thang ").replace(" 0", " ");
    // A Hebrew month has the preposition U+05D1 as a prefix.
    let month =
        RARE_MONTHS.get(name.trim_start_matches('\u{5d1}').trim_end_matches(" nam")).copied();
    month.filter(|_| parse_month_name(text).is_none())
}

/// Returns the month that `text` abbreviates. Many of these are also words, so `text` must be part of a date.
pub fn parse_rare_month_abbreviation(text: &str) -> Option<u8> {
    RARE_MONTH_ABBREVIATIONS.get(&fold_name(text)).copied()
}

pub fn is_weekday_abbreviation(word: &str) -> bool {
    WEEKDAY_ABBREVIATIONS.contains(&fold_name(word))
}

pub fn is_weekday_name(word: &str) -> bool {
    WEEKDAYS.contains(&word.to_lowercase())
}

/// Returns the English abbreviation of `month`, if that is from 1 to 12.
pub fn get_month_abbreviation(month: u8) -> Option<&'static str> {
    pure_rust_locales::en_US::LC_TIME::ABMON.get(usize::from(month.checked_sub(1)?)).copied()
}

//! Dates as spreadsheets and accounting systems write them.

use jiff::civil::{Date, DateTime, Time, date};
use jiff::fmt::strtime::BrokenDownTime;
use jiff::tz::{TimeZone, offset};
use jiff::{Span, ToSpan};
use kupari_types::text::normalize_text;

use crate::calendar_names::{
    get_month_abbreviation, is_weekday_abbreviation, is_weekday_name, parse_month_name,
    parse_rare_month_name,
};

const DATE_FORMATS: [&str; 18] = [
    "%Y-%m-%d",
    "%Y/%m/%d",
    "%Y. %m. %d",
    "%y-%m-%d",
    "%Y%m%d",
    "%d. %m. %Y",
    "%d-%m-%Y",
    "%m-%d-%Y",
    "%d/%m/%Y",
    "%m/%d/%Y",
    "%d-%b-%Y",
    "%d/%b/%Y",
    "%d %b %Y",
    "%d. %b %Y",
    "%b %d %Y",
    "%Y. %b %d",
    "%Y-%b-%d",
    "%Y m %b %d",
];
/// The bit of `%y-%m-%d` in [`DATE_FORMATS`].
pub const SHORT_YEAR_FIRST_MASK: u32 = 1 << 3;
/// Zone names by their offset in hours. A name with several meanings has that of the latest instant.
const ZONE_NAMES: [(i8, &[&str]); 10] = [
    (-8, &["PST"]),
    (-7, &["PDT", "MST"]),
    (-6, &["MDT", "CST"]),
    (-5, &["CDT", "EST"]),
    (-4, &["EDT"]),
    (0, &["UTC", "GMT", "WET", "Z"]),
    (1, &["CET", "MEZ", "WEST", "BST", "IST"]),
    (2, &["CEST", "MESZ", "EET"]),
    (3, &["EEST", "MSK"]),
    (9, &["JST", "KST"]),
];
const TIME_FORMATS: [&str; 6] =
    ["%H.%M.%S", "%H:%M", "%H.%M", "%H:%M:%S%.f", "%I:%M %p", "%I:%M:%S%.f %p"];
/// Locale formats have these before a year's suffix, and before AM or PM.
const NON_ASCII_SPACES: [char; 3] = ['\u{a0}', '\u{2009}', '\u{202f}'];
/// Day 0 of a spreadsheet's serial numbers.
const SERIAL_EPOCH: Date = date(1899, 12, 30);
/// A smaller number is more likely a date without its separators.
const MIN_SERIAL_YEAR: i16 = 2020;
/// `%Y` also reads a short year, as one of the first century.
const MIN_YEAR: i16 = 1900;
/// A Thai date has a year of the Buddhist era, which is greater by this number.
const BUDDHIST_YEAR_OFFSET: i16 = 543;
/// They start the numbers of purchase and sales orders, but are also Czech and German weekdays.
const ORDER_NUMBER_PREFIXES: [&str; 2] = ["PO ", "SO "];

/// A date such as `15 Meán Fómhair 2027 09:00`, in any language.
pub struct WrittenDate<'a> {
    day: u8,
    month_name: String,
    pub year: i16,
    time_words: Vec<&'a str>,
}

/// Splits `text` if it starts with a day, a name and a year of four digits, in that order.
pub fn split_written_date(text: &str) -> Option<WrittenDate<'_>> {
    let words =
        Vec::from_iter(text.split_whitespace().map(|word| word.trim_end_matches(['.', ','])));
    // A Vietnamese date starts with the word for day.
    let day_index = usize::from(matches!(*words.first()?, "ngày" | "Ngày"));
    let (day, words) = words[day_index..].split_first()?;
    let day = day.parse().ok().filter(|day| (1..=31).contains(day))?;
    let (year_index, year) = words.iter().enumerate().find_map(|(index, word)| {
        Some((index, word.parse::<i16>().ok().filter(|&year| year >= MIN_YEAR && word.len() == 4)?))
    })?;
    let month_name = words[..year_index].join(" ");
    let is_thai = month_name.starts_with(|character| matches!(character, '\u{e01}'..='\u{e5b}'));
    month_name.starts_with(char::is_alphabetic).then(|| WrittenDate {
        day,
        month_name,
        year: if is_thai && year >= MIN_YEAR + BUDDHIST_YEAR_OFFSET {
            year - BUDDHIST_YEAR_OFFSET
        } else {
            year
        },
        time_words: words[year_index + 1..].to_vec(),
    })
}

/// Rewrites `text` in English if it is a [`WrittenDate`] whose month `parse_month` reads.
pub fn translate_written_date(text: &str, parse_month: fn(&str) -> Option<u8>) -> Option<String> {
    let WrittenDate { day, month_name, year, time_words } = split_written_date(text)?;
    let month = get_month_abbreviation(parse_month(&month_name)?)?;
    Some(format!("{day} {month} {year} {}", time_words.join(" ")))
}

/// Removes what [`DATE_FORMATS`] lack, as in `15th of Sept. 2027`. `index` is that of `word` in its text.
fn simplify_date_word((index, word): (usize, &str)) -> &str {
    let (number, suffix) = word.split_at(word.bytes().take_while(u8::is_ascii_digit).count());
    let name = suffix.trim_end_matches('.');
    match &*name.to_ascii_lowercase() {
        "st" | "nd" | "rd" | "th" | "er" | "of" | "de" => number,
        // As the first word, it may abbreviate `delivery`.
        "del" if index > 0 => number,
        _ if is_weekday_name(word) => "",
        _ if number.is_empty() => name.trim_start_matches("d'").trim_start_matches("d’"),
        _ => word,
    }
}

/// Replaces each month's name in `text` by its English abbreviation, and East Asian units by separators.
fn translate_names(text: &str) -> String {
    let (mut translation, mut rest) = (String::new(), text);
    while let Some(start) = rest.find(char::is_alphabetic) {
        translation += &rest[..start];
        let suffix = rest[start..].trim_start_matches(char::is_alphabetic);
        let word = &rest[start..rest.len() - suffix.len()];
        let month = parse_month_name(word).and_then(get_month_abbreviation);
        translation += month.unwrap_or(match word {
            "年" | "月" | "년" | "월" => ".",
            "日" | "일" => " ",
            _ => word,
        });
        rest = suffix.strip_prefix('.').filter(|_| month.is_some()).unwrap_or(suffix);
    }
    translation + rest
}

/// Returns whether `text` is like `March 2027`, which would also parse as `March 20 27`.
pub fn is_month_and_year(text: &str) -> bool {
    let number = text.trim_matches(|character: char| !character.is_ascii_digit());
    number.len() == 4 && number.bytes().all(|byte| byte.is_ascii_digit())
}

/// Returns each reading of a date with an optional weekday before it and time of day after it, with
/// a bit that identifies its format.
pub fn list_date_readings(text: &str) -> Vec<(u32, DateTime)> {
    if text.bytes().filter(u8::is_ascii_digit).count() < 3 {
        return Vec::new();
    }
    let text = normalize_text(text).replace(NON_ASCII_SPACES, " ");
    let mut text = translate_written_date(&text, parse_rare_month_name)
        .unwrap_or_else(|| translate_names(&text))
        .replace(',', " ");
    if text.contains(' ') {
        text = Vec::from_iter(text.split(' ').enumerate().map(simplify_date_word)).join(" ");
    }
    if text.starts_with(char::is_alphabetic) && is_month_and_year(&text) {
        text.insert_str(0, "1 ");
    }
    let weekday = BrokenDownTime::parse_prefix("%a ", &text);
    let text = text[weekday.map_or(0, |(_, length)| length)..].trim_start();
    let parse_as = |format: &str| {
        let (fields, length) = BrokenDownTime::parse_prefix(format, text).ok()?;
        let rest = &text[length..];
        let has_offset =
            rest.starts_with(['Z', '+']) || rest.starts_with('-') && rest.contains(':');
        let is_date_end = rest
            .trim_start_matches('.')
            .chars()
            .next()
            .is_none_or(|next| matches!(next, ' ' | 'T'));
        if !(has_offset || is_date_end) {
            return None;
        }
        let rest = rest.trim_start_matches(['.', ' ', 'T']);
        let time = parse_time_of_day(rest);
        Some(fields.to_date().ok().filter(|date| date.year() >= MIN_YEAR)?.to_datetime(time))
    };
    let parse_with_any_year = |format: &&str| {
        parse_as(format).or_else(|| parse_as(&format!("{}%y", format.strip_suffix("%Y")?)))
    };
    DATE_FORMATS
        .iter()
        .enumerate()
        .filter_map(|(index, format)| Some((1 << index, parse_with_any_year(format)?)))
        .collect()
}

/// Removes the weekday from a cell such as `Mo 15.03.2027` that has no reading with it. It stays before
/// a mere number, because `PO 270315` is an identifier.
pub fn strip_weekday(cell: &str) -> &str {
    let rest = cell.trim_start_matches(char::is_alphabetic);
    let date = rest.trim_start_matches(|character: char| {
        character.is_whitespace() || ".,".contains(character)
    });
    let has_weekday = date.len() < rest.len()
        && date.contains(|character: char| !character.is_ascii_digit())
        && is_weekday_abbreviation(&cell[..cell.len() - rest.len()])
        && list_date_readings(cell).is_empty();
    if has_weekday { date } else { cell }
}

/// Returns whether `cell` is like `PO 2027-03-15`. After such a weekday, a date would have dots.
pub fn is_order_number(cell: &str) -> bool {
    ORDER_NUMBER_PREFIXES
        .iter()
        .filter_map(|prefix| cell.strip_prefix(prefix))
        .any(|number| number.bytes().all(|byte| byte.is_ascii_digit() || b"-/".contains(&byte)))
}

/// Splits a text such as `1/12/2027 9:30:00 AM` before its final time of day.
pub fn split_time_of_day(text: &str) -> Option<(&str, Time)> {
    text.match_indices([' ', 'T']).find_map(|(index, _)| {
        let mut suffix = text[index + 1..].replace(NON_ASCII_SPACES, " ");
        if suffix.contains(':') {
            suffix = suffix.replace(',', ".");
        }
        let time = TIME_FORMATS.iter().find_map(|format| Time::strptime(format, &suffix).ok())?;
        Some((text[..index].trim_end_matches([',', ' ']), time))
    })
}

/// Splits a time such as `2027-01-08 09:00 CET` before its last word, if that is a zone or an offset.
pub fn split_zone(text: &str) -> Option<(&str, TimeZone)> {
    let (time, name) = text.rsplit_once(' ')?;
    let name = name.trim_matches(['(', ')']);
    let parse_offset = || {
        let fields =
            BrokenDownTime::parse("%:z", name).or_else(|_| BrokenDownTime::parse("%z", name));
        fields.ok()?.offset().map(TimeZone::fixed)
    };
    let zone = match ZONE_NAMES.iter().find(|(_, names)| names.contains(&name)) {
        Some(&(hours, _)) => TimeZone::fixed(offset(hours)),
        None if name.contains('/') && time.contains(':') => TimeZone::get(name).ok()?,
        None => parse_offset()?,
    };
    Some((time, zone))
}

/// Parses the text after a date. An unreadable time, as in an unknown zone, is the end of the day.
fn parse_time_of_day(text: &str) -> Time {
    let is_after_midnight = Time::strptime("%H", text.split(':').next().unwrap_or_default())
        .is_ok()
        && text.contains(':')
        && !text.starts_with("00:00");
    let fallback = if is_after_midnight { Time::MAX } else { Time::MIN };
    TIME_FORMATS.iter().find_map(|format| Time::strptime(format, text).ok()).unwrap_or(fallback)
}

/// Parses `YY/MM/DD`. [`list_date_readings`] omits it, because most `DD/MM/YY` dates match it too.
pub fn parse_short_year_first_date(text: &str) -> Option<DateTime> {
    let (date, time) = text.split_once(' ').unwrap_or((text, ""));
    Some(Date::strptime("%y/%m/%d", date).ok()?.to_datetime(parse_time_of_day(time)))
}

/// Reads a date that has lost its format, and is a spreadsheet's count of days.
pub fn parse_serial_date(text: &str) -> Option<DateTime> {
    let days: Span = i32::from(text.parse::<u16>().ok().filter(|_| text.len() == 5)?).days();
    Some(SERIAL_EPOCH.checked_add(days).ok().filter(|date| date.year() >= MIN_SERIAL_YEAR)?.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_spelling_of_a_day_has_one_reading() {
        let expected = DateTime::from(date(2027, 3, 15));
        for text in [
            "2027-03-15",
            "2027.03.15",
            "20270315",
            "15.3.2027",
            "15. 3. 2027",
            "15.03.27",
            "03/15/27",
            "15/03/27",
            "15-Mar-27",
            "15 March 2027",
            "15MAR2027",
            "Montag, 15. März 2027",
            "15. maaliskuuta 2027",
            "15 de marzo de 2027",
            "15-mrt.-27",
            "15. Maerz 2027",
            "15. Ma\u{308}rz 2027",
            "15. brezna 2027",
            "15 ΜΑΡΤΙΟΥ 2027",
            "15 Maret 2027",
            "15 Márta 2027",
            "15 tháng 3 năm 2027",
            "15 thg 3, 2027",
            "15 मार्च 2027",
            "15 مارس 2027",
            "15 марта 2027 г.",
            "15 марта 2027\u{202f}г.",
            "15 de marzo del 2027",
            "15 במרץ 2027",
            "2027. március 15.",
            "2027 m. kovo 15 d.",
            "2027年3月15日",
            "Mar 15, 2027",
            "Mar. 15, 2027",
            "March 15th, 2027",
            "Mon. 15th of March 2027",
            "Monday, March 15, 2027",
            "3/15/2027 12:00:00 AM",
            "2027-03-15T00:00:00.000",
        ] {
            let readings = list_date_readings(text).into_iter().map(|(_, reading)| reading);
            assert_eq!(Vec::from_iter(readings), [expected], "{text}");
        }
        assert_eq!(parse_serial_date("46461"), Some(expected));
        assert_eq!(list_date_readings("01/02/2027").len(), 2);
        assert_eq!(list_date_readings("15 d’abril del 2027"), list_date_readings("15 Apr 2027"));
        for text in ["", "soon", "Del 15.03.2027", "1250.50", "2027-03-15-7", "INV 2027"] {
            assert_eq!(list_date_readings(text), [], "{text}");
        }
    }
}

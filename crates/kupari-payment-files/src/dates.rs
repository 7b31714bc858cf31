//! The dates of a CSV file, in a declared format or in the common ones.

use std::ops::RangeInclusive;

use anyhow::{Result, ensure};
use jiff::ToSpan;
use jiff::civil::{Date, DateTime, Time, date};
use jiff::fmt::strtime::BrokenDownTime;
use jiff::tz::{Offset, TimeZone};
use kupari_client::api::Timestamp;
use kupari_client::months::list_months;

use crate::time_zone::convert_local_time;

/// The `strptime` formats that are tried if a profile declares none.
const COMMON_FORMATS: [&str; 24] = [
    "%Y-%m-%d",
    "%d.%m.%Y",
    "%d/%m/%Y",
    "%m/%d/%Y",
    "%d-%m-%Y",
    "%m-%d-%Y",
    "%Y/%m/%d",
    "%Y. %m. %d",
    "%d. %m. %Y",
    "%Y%m%d",
    "%d.%m.%y",
    "%y.%m.%d",
    "%d/%m/%y",
    "%m/%d/%y",
    "%y/%m/%d",
    "%d-%m-%y",
    "%m-%d-%y",
    "%y-%m-%d",
    "%d-%b-%Y",
    "%d-%b-%y",
    "%d %b %Y",
    "%d %B %Y",
    "%b %d, %Y",
    "%B %d, %Y",
];
const TIME_FORMATS: [&str; 6] =
    ["%I:%M:%S %p", "%I:%M %p", "%H:%M:%S%.f", "%H:%M", "%H.%M.%S", "%H.%M"];
/// The format of a spreadsheet's day number.
const SERIAL_FORMAT: &str = "serial";
const SERIAL_EPOCH: Date = date(1899, 12, 30);
/// Outside these days from today, a text like `12-03-45` is more likely an identifier than a date.
const PLAUSIBLE_DAY_OFFSETS: RangeInclusive<i32> = -400..=3_653;
const MIN_YEAR: i16 = 1970;

/// Converts a profile's `date_format`, such as `DD.MM.YYYY`, to a `strptime` format.
pub fn convert_date_format(text: &str) -> Result<String> {
    if text.eq_ignore_ascii_case(SERIAL_FORMAT) {
        return Ok(SERIAL_FORMAT.to_owned());
    }
    let characters = Vec::from_iter(text.to_uppercase().chars());
    let (mut format, mut letters) = (String::new(), Vec::new());
    for run in characters.chunk_by(|left, right| left == right) {
        let run_text = String::from_iter(run);
        let directive = match &*run_text {
            "D" | "DD" => "%d",
            "M" | "MM" => "%m",
            "MMM" => "%b",
            "MMMM" => "%B",
            "YY" => "%y",
            "YYYY" => "%Y",
            literal => {
                format += &literal.replace('%', "%%");
                continue;
            }
        };
        format += directive;
        letters.push(run[0]);
    }
    letters.sort_unstable();
    ensure!(
        letters == ['D', 'M', 'Y'],
        "date_format {text:?} must be like \"DD.MM.YYYY\" or \"MM/DD/YY\", or be \"{SERIAL_FORMAT}\""
    );
    Ok(format)
}

/// One interpretation of a date cell.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct ParsedDate {
    pub time: DateTime,
    offset: Option<Offset>,
}

impl ParsedDate {
    /// `zone` applies unless the cell has an offset.
    pub fn to_timestamp(self, zone: &TimeZone) -> Result<Timestamp> {
        convert_local_time(self.time, &self.offset.map_or_else(|| zone.clone(), TimeZone::fixed))
    }
}

/// The formats that a column's dates may have.
#[derive(Clone)]
pub struct DateParser {
    declared_format: Option<String>,
    /// For a text that does not have `declared_format`.
    common_formats: Vec<&'static str>,
    today: Date,
}

impl DateParser {
    pub fn new(declared_format: Option<&str>, today: Date) -> Result<Self> {
        let declared_format = declared_format.map(convert_date_format).transpose()?;
        let common_formats = if declared_format.is_some() { vec![] } else { COMMON_FORMATS.into() };
        Ok(Self { declared_format, common_formats, today })
    }

    /// Returns a parser that also reads dates which lack the declared format, so that no check misses them.
    pub fn with_common_formats(&self) -> Self {
        Self { common_formats: COMMON_FORMATS.into(), ..self.clone() }
    }

    /// Returns a parser for which a number is no date.
    pub fn without_serial_format(&self) -> Self {
        let declared_format = self.declared_format.clone().filter(|format| format != SERIAL_FORMAT);
        Self { declared_format, ..self.clone() }
    }

    /// Keeps only the formats that parse `text`, if any does: `12/28/2026` shows what `1/5/2027` means.
    pub fn restrict_formats(&mut self, text: &str) {
        let is_match = |format: &&str| parse_date(text, format).is_some();
        // A mistyped `31.04.27` must not make every date of its column start with the year.
        let is_evidence = |format: &&str| is_match(format) && !format.starts_with("%y");
        if parse_iso_date(text).is_none() && self.common_formats.iter().any(is_evidence) {
            self.common_formats.retain(is_match);
        }
    }

    /// Returns the distinct plausible interpretations of `text`, in ascending order.
    pub fn list_interpretations(&self, text: &str) -> Vec<ParsedDate> {
        let readings = self.list_readings(text).into_iter();
        let mut dates = Vec::from_iter(
            readings.filter_map(|(date, is_plausible)| is_plausible.then_some(date)),
        );
        dates.sort_by_key(|date| date.time);
        dates.dedup();
        dates
    }

    /// Returns the date on which to pay, unless `text` has none or may mean another day. Only if every
    /// reading is past, so that all pay at once, does an implausible one not count. A two-digit year
    /// comes first only in a declared format.
    pub fn find_payment_date(&self, text: &str) -> Option<ParsedDate> {
        let [date] = self.list_interpretations(text)[..] else { return None };
        let mut short_year_formats = self.common_formats.iter().filter(|it| it.starts_with("%y"));
        let mut other_formats = self.common_formats.iter().filter(|it| !it.starts_with("%y"));
        let is_match = |format: &&str| parse_date(text, format) == Some(date);
        if short_year_formats.any(is_match) && !other_formats.any(is_match) {
            return None;
        }
        let is_past = |date: ParsedDate| date.time.date() <= self.today;
        let mut readings = self.list_readings(text).into_iter();
        readings.all(|(other, _)| other == date || is_past(other) && is_past(date)).then_some(date)
    }

    /// Returns each calendar reading of `text`, and whether it is plausible. ISO 8601 is always accepted.
    fn list_readings(&self, text: &str) -> Vec<(ParsedDate, bool)> {
        let parse_declared = || parse_date(text, self.declared_format.as_ref()?);
        if let Some(date) = parse_iso_date(text).or_else(parse_declared) {
            return vec![(date, true)];
        }
        let readings = Vec::from_iter(self.common_formats.iter().filter_map(|&format| {
            let date = parse_date(text, format)?;
            let may_be_identifier = format.contains("%y") || format == "%Y%m%d";
            let offset = (date.time.date() - self.today).get_days();
            Some((date, !may_be_identifier || PLAUSIBLE_DAY_OFFSETS.contains(&offset)))
        }));
        match readings.is_empty() {
            true => parse_written_date(text).into_iter().map(|date| (date, true)).collect(),
            false => readings,
        }
    }
}

/// Returns the interpretations of a day, a month name in any known language, and a full year, as in
/// `8. Januar 2027`, `8 de enero de 2027` and `8 января 2027 г.`.
fn parse_written_date(text: &str) -> Vec<ParsedDate> {
    let words = text.split(|it: char| it.is_whitespace() || matches!(it, '.' | '-'));
    let words = words.filter(|word| !matches!(*word, "" | "de" | "del" | "г" | "р" | "r"));
    let [day, month, year] = Vec::from_iter(words.take(4))[..] else { return Vec::new() };
    let (Ok(day), Ok(year @ MIN_YEAR..)) = (day.parse(), year.parse()) else { return Vec::new() };
    let dates = list_months(month).into_iter().filter_map(|month| Date::new(year, month, day).ok());
    dates.map(|date| ParsedDate { time: date.into(), offset: None }).collect()
}

fn parse_iso_date(text: &str) -> Option<ParsedDate> {
    parse_date(text, COMMON_FORMATS[0])
}

fn parse_date(text: &str, format: &str) -> Option<ParsedDate> {
    let (date, suffix) = if format == SERIAL_FORMAT {
        (SERIAL_EPOCH.checked_add(i32::from(text.parse::<u16>().ok()?).days()).ok()?, "")
    } else {
        let (fields, length) = BrokenDownTime::parse_prefix(format, text).ok()?;
        let (date, (prefix, suffix)) = (fields.to_date().ok()?, text.split_at_checked(length)?);
        // Without separators, a dropped leading zero would shift the digits between the fields.
        if prefix.bytes().all(|byte| byte.is_ascii_digit())
            && date.strftime(format).to_string() != prefix
        {
            return None;
        }
        (date, suffix)
    };
    if date.year() < MIN_YEAR {
        return None;
    }
    let (time, offset) = parse_time_suffix(suffix.strip_prefix('.').unwrap_or(suffix))?;
    Some(ParsedDate { time: date.to_datetime(time), offset })
}

/// Parses what follows a date: an optional time of day, and then an optional UTC offset.
fn parse_time_suffix(suffix: &str) -> Option<(Time, Option<Offset>)> {
    let parse_time = |format| {
        let text = suffix.strip_prefix([' ', 'T'])?.trim_start();
        let (fields, length) = BrokenDownTime::parse_prefix(format, text).ok()?;
        Some((fields.to_time().ok()?, text.get(length..)?))
    };
    let (time, zone) = TIME_FORMATS.into_iter().find_map(parse_time).unwrap_or((Time::MIN, suffix));
    let offset = match zone.trim() {
        "" => None,
        "Z" | "UTC" | "GMT" => Some(Offset::UTC),
        text => Some(
            ["%:z", "%z"]
                .iter()
                .find_map(|format| BrokenDownTime::parse(format, text).ok()?.offset())?,
        ),
    };
    Some((time, offset))
}

//! The format of an identifier that a spreadsheet may have read or written as a date.

use std::ops::RangeInclusive;

use kupari_client::months::list_months;

/// A spreadsheet's day numbers from 2020 to 2039.
const SERIAL_DAYS: RangeInclusive<u32> = 43_831..=51_135;
const YEARS: RangeInclusive<u32> = 1900..=2099;
const SEPARATORS: [char; 4] = ['-', '.', '/', ' '];
const MONTH_NAME_STYLE: u8 = SEPARATORS.len() as u8;
const SERIAL_STYLE: u8 = MONTH_NAME_STYLE + 1;
/// The length of `Wednesday, September 15, 2027 11:59:59.999 PM`, with slack for other scripts.
const MAX_DATE_BYTES: usize = 80;

/// One respect in which two formats can differ.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct DateTrait {
    pub value: u8,
    /// Exceeds every `value`.
    pub value_count: u8,
}

/// Returns the traits of the format of `text`, unless it is no date. They do not depend on which
/// date it is: the style, the number of fields, the position of a full year, and the time's precision.
pub(super) fn list_date_traits(text: &str) -> Option<[DateTrait; 4]> {
    if text.len() > MAX_DATE_BYTES {
        return None;
    }
    let create_traits = |style, field_count: usize, year_position, colon_count: usize| {
        [
            (style, SERIAL_STYLE + 1),
            (u8::from(field_count == 3), 2),
            (year_position, 3),
            (colon_count.min(2) as u8, 3),
        ]
        .map(|(value, value_count)| DateTrait { value, value_count })
    };
    if let Ok(number) = text.parse::<u32>() {
        return SERIAL_DAYS.contains(&number).then(|| create_traits(SERIAL_STYLE, 1, 0, 0));
    }
    let date = match text.split_once(':') {
        Some((prefix, _)) => prefix.trim_end_matches(is_digit).strip_suffix([' ', 'T'])?,
        None => text,
    };
    let fields = date.split(|it| it == ',' || SEPARATORS.contains(&it)).filter(|it| !it.is_empty());
    let fields = Vec::from_iter(fields.take(4));
    if !(2..=3).contains(&fields.len()) {
        return None;
    }
    let (mut has_month_name, mut may_have_month, mut year_position) = (false, false, 0);
    for (index, field) in fields.iter().enumerate() {
        match field.parse::<u32>() {
            Ok(number) if field.len() <= 2 => may_have_month |= (1..=12).contains(&number),
            Ok(number) if YEARS.contains(&number) && year_position == 0 => {
                year_position = if index == 0 { 1 } else { 2 };
            }
            Err(_)
                if !has_month_name
                    && !field.contains(is_digit)
                    && !list_months(field).is_empty() =>
            {
                has_month_name = true;
            }
            _ => return None,
        }
    }
    let style = match has_month_name {
        true => MONTH_NAME_STYLE,
        false => {
            SEPARATORS.iter().position(|&it| date.contains(it)).filter(|_| may_have_month)? as u8
        }
    };
    Some(create_traits(style, fields.len(), year_position, text.matches(':').count()))
}

fn is_digit(character: char) -> bool {
    character.is_ascii_digit()
}

//! Cells that are valid, but may not be what their writer meant.

use anyhow::{Result, ensure};
use jiff::fmt::strtime::BrokenDownTime;
use kupari_client::spreadsheet::FORMULA_PREFIXES;

use crate::amount::GROUP_SEPARATORS;
use crate::profile::Field;

/// Rejects an id that a spreadsheet changes or has changed: a changed id would be paid again.
pub fn check_id(id: &str) -> Result<()> {
    ensure!(!id.starts_with(FORMULA_PREFIXES), "id {id:?} starts like a spreadsheet formula");
    check_notation(Field::Id, id)?;
    ensure!(
        !is_formatted_number(id),
        "id {id:?} looks like a number that a spreadsheet has formatted; format the column as text, or start each id with a letter"
    );
    ensure!(
        !is_formatted_date(id) && !is_truncated_time(id),
        "id {id:?} looks like a date that a spreadsheet has formatted; format the column as text, and export the original ids"
    );
    Ok(())
}

/// Rejects a long number that a spreadsheet has rounded, which no duplicate check could recognize.
pub fn check_notation(field: Field, text: &str) -> Result<()> {
    ensure!(
        !(text.to_ascii_uppercase().contains("E+")
            && text.replace(',', ".").parse::<f64>().is_ok()),
        "{field} {text:?} is in scientific notation and has lost digits; format the column as text"
    );
    Ok(())
}

/// Returns whether `text` is like `Jan-27` or `2-Jan`, which a spreadsheet makes of `2027-01` and `1-2`.
fn is_formatted_date(text: &str) -> bool {
    let is_number = |part: &str| part.len() <= 2 && part.parse::<u8>().is_ok();
    let is_month = |part: &str| {
        part.ends_with(char::is_lowercase)
            && part.starts_with(char::is_uppercase)
            && BrokenDownTime::parse("%b", part).is_ok()
    };
    text.split_once('-').is_some_and(|(left, right)| {
        is_month(left) && is_number(right) || is_number(left) && is_month(right)
    })
}

/// Returns whether `text` is like `30:45.1`, which a spreadsheet makes of `2027-01-18 09:30:45.123`.
fn is_truncated_time(text: &str) -> bool {
    matches!(
        text.as_bytes(),
        [b'0'..=b'5', b'0'..=b'9', b':', b'0'..=b'5', b'0'..=b'9', b'.' | b',', b'0'..=b'9']
    )
}

/// Returns whether `text` is an integer with thousands separators or a zero fraction.
fn is_formatted_number(text: &str) -> bool {
    let groups: Vec<_> = text.split(GROUP_SEPARATORS).collect();
    let [first, middle @ .., last] = &groups[..] else { return false };
    let has_zero_fraction =
        matches!(*last, "0" | "00") && middle.iter().all(|group| group.len() == 3);
    let is_grouped = first.len() <= 3 && groups[1..].iter().all(|group| group.len() == 3);
    groups.iter().all(|group| !group.is_empty() && group.bytes().all(|byte| byte.is_ascii_digit()))
        && (has_zero_fraction || is_grouped)
}

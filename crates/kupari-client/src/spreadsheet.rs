//! Text in CSV files that people open in a spreadsheet.

use std::borrow::Cow;

/// Without it, Excel does not read a file as UTF-8.
pub const BYTE_ORDER_MARK: &str = "\u{feff}";
/// A spreadsheet evaluates a cell that starts with one of these.
pub const FORMULA_PREFIXES: [char; 4] = ['=', '+', '-', '@'];
/// A spreadsheet that expects another delimiter than the comma also starts a cell after these,
/// whether or not the field is quoted.
const CELL_SEPARATORS: [char; 4] = [';', '\t', '\r', '\n'];

/// Like [`escape_formulas`] for another member's text, and replaces NUL and Ctrl-Z, at which some
/// programs stop reading a file.
pub fn escape_foreign_text(text: &str) -> Cow<'_, str> {
    const TERMINATORS: [char; 2] = ['\0', '\x1a'];
    match escape_formulas(text) {
        escaped if escaped.contains(TERMINATORS) => escaped.replace(TERMINATORS, "\u{fffd}").into(),
        escaped => escaped,
    }
}

/// Inserts `'` wherever a spreadsheet could take the rest of `text` for a formula.
pub fn escape_formulas(text: &str) -> Cow<'_, str> {
    let (mut escaped, mut copied_length, mut is_cell_start) = (String::new(), 0, true);
    for (index, character) in text.char_indices() {
        if is_cell_start && FORMULA_PREFIXES.contains(&character) {
            escaped.extend([&text[copied_length..index], "'"]);
            copied_length = index;
        }
        let may_be_dropped =
            character.is_whitespace() || character.is_control() || character == '"';
        is_cell_start = CELL_SEPARATORS.contains(&character) || is_cell_start && may_be_dropped;
    }
    if escaped.is_empty() { text.into() } else { (escaped + &text[copied_length..]).into() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn foreign_text_cannot_end_a_file() {
        assert_eq!(escape_foreign_text("=a\0b\x1a"), "'=a\u{fffd}b\u{fffd}");
    }

    #[test]
    fn formula_is_escaped_wherever_a_cell_may_start() {
        for (text, expected) in [
            ("leg 2 = Oulu-Pori, 1+1", "leg 2 = Oulu-Pori, 1+1"),
            ("=1+1", "'=1+1"),
            ("\t @SUM(A1)", "\t '@SUM(A1)"),
            ("-ä;\"+1\n=2", "'-ä;\"'+1\n'=2"),
        ] {
            assert_eq!(escape_formulas(text), expected);
        }
    }
}

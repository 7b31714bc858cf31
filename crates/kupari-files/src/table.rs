//! The records of a CSV file as people and spreadsheets save it, with their line numbers.

use std::borrow::Cow;
use std::fs::File;
use std::io::{Read, Take};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use csv::{Reader, ReaderBuilder, StringRecord};
use encoding_rs::{Encoding, UTF_8};

const MAX_FILE_BYTES: u64 = 256 * 1024 * 1024;
/// Bounds the memory for one row, which takes up to 8 bytes for each of its own.
const MAX_ROW_BYTES: u64 = 4 * 1024 * 1024;
/// The number of rows that are searched for the header.
pub const MAX_TITLE_ROW_COUNT: usize = 50;
const LINE_BREAKS: [char; 2] = ['\r', '\n'];
/// The delimiters to try.
pub const DELIMITERS: [u8; 4] = [b',', b';', b'\t', b'|'];

/// Reads a file as UTF-8, or as its byte order mark says. Every line break becomes `\n`.
pub fn read_text(path: &Path) -> Result<String> {
    decode_text(read_bytes(path)?, UTF_8)
}

/// Reads a file of at most 256 MiB.
pub fn read_bytes(path: &Path) -> Result<Vec<u8>> {
    let file = File::open(path)?;
    let expected_size = file.metadata()?.len();
    ensure!(expected_size <= MAX_FILE_BYTES, "the file exceeds {MAX_FILE_BYTES} bytes");
    let mut bytes = Vec::with_capacity(expected_size as usize);
    file.take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes)?;
    ensure!(bytes.len() as u64 <= MAX_FILE_BYTES, "the file exceeds {MAX_FILE_BYTES} bytes");
    Ok(bytes)
}

/// Decodes `bytes` as `encoding`, or as their byte order mark says. Every line break becomes `\n`.
pub fn decode_text(mut bytes: Vec<u8>, encoding: &'static Encoding) -> Result<String> {
    let (encoding, mark_length) = Encoding::for_bom(&bytes).unwrap_or((encoding, 0));
    let text = encoding.decode_without_bom_handling_and_without_replacement(&bytes[mark_length..]);
    let text = text.filter(|text| !text.contains('\0')).with_context(|| {
        format!("the file is not {} text; save it as UTF-8 (in Excel, CSV UTF-8)", encoding.name())
    })?;
    // A large file is converted in place.
    match text {
        Cow::Owned(text) => bytes = text.into_bytes(),
        Cow::Borrowed(_) => _ = bytes.drain(..mark_length),
    }
    if bytes.contains(&b'\r') {
        let mut previous = 0;
        bytes.retain_mut(|byte| {
            let is_kept = (std::mem::replace(&mut previous, *byte), *byte) != (b'\r', b'\n');
            *byte = if *byte == b'\r' { b'\n' } else { *byte };
            is_kept
        });
    }
    Ok(String::from_utf8(bytes)?)
}

/// Returns `name` in lower case, without punctuation or spaces.
pub fn normalize_column_name(name: &str) -> String {
    name.to_lowercase().replace(|character: char| !character.is_alphanumeric(), "")
}

/// A row with at least one field that is not blank.
pub struct Record<'a> {
    /// The line on which the row starts, from 1.
    pub line: u64,
    /// The row's text, with the first character of its line break.
    pub source: &'a str,
    /// The character between its fields.
    pub delimiter: char,
    fields: StringRecord,
    /// The indexes of the fields that are quoted as RFC 4180 says, in ascending order.
    quoted_indexes: Vec<usize>,
    /// Whether the text ends inside a quoted field.
    is_unterminated: bool,
    /// Whether the row exceeds `MAX_ROW_BYTES`. It then has no field, and is the last.
    is_too_long: bool,
}

impl Record<'_> {
    /// Returns field `index` without surrounding whitespace. A missing field is empty.
    pub fn get_field(&self, index: usize) -> &str {
        self.get_raw_field(index).trim()
    }

    /// Like `get_field`, with the whitespace.
    pub fn get_raw_field(&self, index: usize) -> &str {
        self.fields.get(index).unwrap_or_default()
    }

    /// Returns whether quotes enclose all of field `index`. After a malformed field, none is quoted.
    pub fn is_quoted(&self, index: usize) -> bool {
        self.quoted_indexes.binary_search(&index).is_ok()
    }

    /// Fails if a quote is not closed, or the row is too long. It has then consumed the following ones.
    pub fn check_quotes(&self) -> Result<()> {
        ensure!(
            !self.is_too_long,
            "the row, or the empty lines before it, exceed {MAX_ROW_BYTES} bytes; check that each quoted field is closed"
        );
        let mut fields = self.fields.iter().enumerate();
        ensure!(
            !self.is_unterminated
                && fields
                    .all(|(index, field)| !field.contains(LINE_BREAKS) || self.is_quoted(index)),
            "a quoted field is not closed"
        );
        Ok(())
    }

    /// Returns the number of fields, including blank ones.
    pub fn field_count(&self) -> usize {
        self.fields.len()
    }

    /// Iterates over the fields without their surrounding whitespace.
    pub fn iter_fields(&self) -> impl DoubleEndedIterator<Item = &str> {
        self.fields.iter().map(str::trim)
    }
}

/// Iterates over the rows of a text, and skips the blank ones.
pub struct Records<'a> {
    text: &'a str,
    delimiter: u8,
    reader: Reader<Take<&'a [u8]>>,
    /// Whether a row has exceeded `MAX_ROW_BYTES`.
    has_stopped: bool,
    /// The byte offset of the previous row.
    offset: usize,
    /// The line at `offset`.
    line: u64,
}

impl<'a> Records<'a> {
    /// Starts at the first row of `text`.
    pub fn new(text: &'a str, delimiter: u8) -> Self {
        let mut builder = ReaderBuilder::new();
        builder.delimiter(delimiter).has_headers(false).flexible(true);
        let reader = builder.from_reader(text.as_bytes().take(MAX_ROW_BYTES));
        Self { text, delimiter, reader, has_stopped: false, offset: 0, line: 1 }
    }

    /// Returns another iterator over the remaining rows, whose lines count from 1 again.
    pub fn iter_remaining(&self) -> Self {
        Self::new(
            &self.text[self.text.floor_char_boundary(self.reader.position().byte() as usize)..],
            self.delimiter,
        )
    }
}

impl<'a> Iterator for Records<'a> {
    type Item = Record<'a>;

    fn next(&mut self) -> Option<Record<'a>> {
        let mut fields = StringRecord::new();
        while !self.has_stopped {
            let start = self.reader.position().byte() as usize;
            self.reader.get_mut().set_limit(MAX_ROW_BYTES);
            let result = self.reader.read_record(&mut fields);
            self.has_stopped = self.reader.get_ref().limit() == 0;
            if self.has_stopped {
                fields.clear();
            } else if !result.expect("a flexible reader of a str cannot fail") {
                return None;
            }
            if self.has_stopped || fields.iter().any(|field| !field.trim().is_empty()) {
                // The reader's position is before the empty lines that it skipped.
                let end = self.text.floor_char_boundary(self.reader.position().byte() as usize);
                let source = self.text[start..end].trim_start_matches(LINE_BREAKS);
                let offset = end - source.len();
                self.line += count_line_breaks(&self.text[self.offset..offset]);
                self.offset = offset;
                let (line, delimiter) = (self.line, self.delimiter.into());
                let (quoted_indexes, is_unterminated) = list_quoted_indexes(source, &fields);
                return Some(Record {
                    line,
                    source,
                    delimiter,
                    fields,
                    quoted_indexes,
                    is_unterminated,
                    is_too_long: self.has_stopped,
                });
            }
        }
        None
    }
}

/// The reader removes quotes without reporting them, so each field is compared with `source`.
/// Also returns whether a field lacks its closing quote.
fn list_quoted_indexes(mut source: &str, fields: &StringRecord) -> (Vec<usize>, bool) {
    let mut indexes = Vec::new();
    for (index, field) in fields.iter().enumerate() {
        let mut length = field.len();
        if source.starts_with('"') {
            let quoted = format!("\"{}\"", field.replace('"', "\"\""));
            if !source.starts_with(&quoted) {
                return (indexes, quoted.starts_with(source));
            }
            indexes.push(index);
            length = quoted.len();
        }
        source = source.get(length + 1..).unwrap_or_default();
    }
    (indexes, false)
}

fn count_line_breaks(text: &str) -> u64 {
    (text.matches(LINE_BREAKS).count() - text.matches("\r\n").count()) as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn row_above_the_limit_is_an_error_and_the_last() {
        for unit in [",", "\n", "ä", "\"\n\","] {
            let text = format!("a\nb\n{}x\nc\n", unit.repeat(2 * MAX_ROW_BYTES as usize));
            let results = Records::new(&text, b',').map(|record| record.check_quotes().is_ok());
            assert_eq!(Vec::from_iter(results), [true, true, false], "{unit:?}");
        }
    }

    #[test]
    fn every_line_break_is_decoded_as_a_line_feed() {
        let bytes = b"\xEF\xBB\xBFa\r\nb\r\r\nc\n\r".to_vec();
        assert_eq!(decode_text(bytes, UTF_8).unwrap(), "a\nb\n\nc\n\n");
    }

    #[test]
    fn line_numbers_count_blank_rows_and_quoted_line_breaks() {
        for line_break in ["\n", "\r\n", "\r"] {
            let text = "\na,b\n\n , \n\"c\nd\",e\nf".replace('\n', line_break);
            let lines: Vec<_> = Records::new(&text, b',').map(|record| record.line).collect();
            assert_eq!(lines, [2, 5, 7], "{line_break:?}");
        }
    }
}

//! The columns of a trace or deposit file.

use std::ops::RangeInclusive;

use anyhow::{Context, bail, ensure};
use kupari_files::table::{
    DELIMITERS, MAX_TITLE_ROW_COUNT, Record, Records, normalize_column_name,
};

/// One field of a data row.
#[derive(Clone, Copy)]
pub(super) struct Cell<'a> {
    column: &'static str,
    pub(super) text: &'a str,
}

impl Cell<'_> {
    /// Parses plain digits. A data frame's suffix `.0` is allowed. Any other separator is refused:
    /// `1.000` may be one or a thousand, and `15.00` may be in major units.
    pub(super) fn parse_integer(self, range: RangeInclusive<u64>) -> anyhow::Result<u64> {
        let text = self.text.trim();
        let value = text.strip_suffix(".0").unwrap_or(text).parse().ok();
        value.filter(|value| range.contains(value)).with_context(|| {
            format!(
                "{} is {text:?}, but must be an integer from {} to {} without separators",
                self.column,
                range.start(),
                range.end(),
                text = text.chars().take(40).collect::<String>(),
            )
        })
    }
}

/// Where the data of a table is.
struct Layout<const N: usize> {
    delimiter: u8,
    /// The number of records up to and including the header.
    skipped_row_count: usize,
    field_count: usize,
    field_indexes: [usize; N],
}

/// Calls `visit` with the cells of each data row, in the order of `columns`.
///
/// The header may follow title rows, and have its columns in any order and letter case among
/// others. A file that starts with data has exactly `columns`. Empty rows are skipped.
pub(super) fn visit_rows<const N: usize>(
    text: &str,
    columns: [&'static str; N],
    mut visit: impl FnMut([Cell<'_>; N]) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let layout = find_layout(text, columns)?;
    let mut row_count = 0;
    for record in Records::new(text, layout.delimiter).skip(layout.skipped_row_count) {
        row_count += 1;
        let cells = std::array::from_fn(|index| Cell {
            column: columns[index],
            text: record.get_raw_field(layout.field_indexes[index]),
        });
        check_record(&record, layout.field_count)
            .and_then(|()| visit(cells))
            .with_context(|| format!("line {}", record.line))?;
    }
    ensure!(row_count > 0, "the file has no data row");
    Ok(())
}

fn check_record(record: &Record, field_count: usize) -> anyhow::Result<()> {
    record.check_quotes()?;
    ensure!(
        count_fields(record) <= field_count,
        "the row has {} fields, but the header has {field_count}; quote a field that contains \
         the delimiter",
        count_fields(record)
    );
    Ok(())
}

fn find_layout<const N: usize>(text: &str, columns: [&str; N]) -> anyhow::Result<Layout<N>> {
    for delimiter in DELIMITERS {
        let records = Records::new(text, delimiter).take(MAX_TITLE_ROW_COUNT);
        for (record, skipped_row_count) in records.zip(1..) {
            let names: Vec<String> = record.iter_fields().map(normalize_column_name).collect();
            let indexes = columns
                .map(|column| names.iter().position(|name| *name == normalize_column_name(column)));
            if indexes.contains(&None) {
                continue;
            }
            let field_indexes = indexes.map(Option::unwrap_or_default);
            for (column, index) in columns.iter().zip(field_indexes) {
                ensure!(!names[index + 1..].contains(&names[index]), "column {column} is repeated");
            }
            let field_count = count_fields(&record);
            return Ok(Layout { delimiter, skipped_row_count, field_count, field_indexes });
        }
    }
    for delimiter in DELIMITERS {
        let is_data = Records::new(text, delimiter).next().is_some_and(|record| {
            record.field_count() > 1 && record.get_field(0).parse::<u64>().is_ok()
        });
        if is_data {
            let field_indexes = std::array::from_fn(|index| index);
            return Ok(Layout { delimiter, skipped_row_count: 0, field_count: N, field_indexes });
        }
    }
    bail!("the file has no header row with the columns {}", columns.join(","))
}

/// Returns the number of fields up to the last one that is not blank.
fn count_fields(record: &Record) -> usize {
    record.field_count() - record.iter_fields().rev().take_while(|field| field.is_empty()).count()
}

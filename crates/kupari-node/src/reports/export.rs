//! The file formats of a statement. Each is written in one pass, and ends with a marker that
//! shows a reader that it is complete.

mod camt;

use std::io::{self, Write};

use kupari_client::amount::{format_decimal, format_signed_decimal};
use kupari_client::api::{StatementFormat, StatementSummary, Timestamp};
use kupari_client::spreadsheet::{BYTE_ORDER_MARK, escape_foreign_text};
use kupari_client::time::format_timestamp;

use super::statement::{EntryCounts, EntryId};
use super::{IndexView, Period, RollUp};

const CSV_COLUMNS: [&str; 16] = [
    "statement",
    "type",
    "direction",
    "counterparty",
    "sequence",
    "id",
    "reference",
    "amount",
    "balance",
    "saved_at",
    "settled_at",
    "memo",
    "invoice",
    "shipment",
    "leg",
    "currency",
];

/// Returns whether `format` has enough digits for every amount of `period`.
pub fn can_export(period: &Period, format: StatementFormat) -> bool {
    format != StatementFormat::Camt053 || camt::can_represent(&period.summary)
}

/// Writes the statement of `period` to `output`. `view` must cover a history for which
/// [`Period::check_complete`] succeeds. Blocks.
pub fn export_statement(
    period: &Period,
    view: &IndexView,
    format: StatementFormat,
    output: &mut impl Write,
) -> io::Result<()> {
    match format {
        StatementFormat::Json => write_json(period, view, output),
        StatementFormat::Csv => write_csv(period, view, output),
        StatementFormat::Camt053 => camt::write_document(period, view, output),
    }?;
    output.flush()
}

fn describe_closing(period: &Period, counts: EntryCounts) -> String {
    let summary = &period.summary;
    let prefix = match &period.roll_up {
        Some(days) if !days.is_complete() => {
            format!("incomplete {}, up to statement {}: ", days.describe_days(), summary.number)
        }
        Some(days @ RollUp::Days(..)) => format!("{}: ", days.describe_days()),
        _ => String::new(),
    };
    let StatementSummary { ledger_height, block_digest, checkpoint_height, .. } = summary;
    let EntryCounts { incoming, outgoing } = counts;
    format!(
        "{prefix}ledger block {ledger_height} {block_digest} with the checkpoint of block \
         {checkpoint_height}: {incoming} incoming and {outgoing} outgoing entries; {}",
        summary.describe_bond()
    )
}

fn write_json(period: &Period, view: &IndexView, output: &mut impl Write) -> io::Result<()> {
    let summary = match &period.roll_up {
        Some(RollUp::Day(day)) => serde_json::to_string(day)?,
        Some(RollUp::Days(days, _)) => serde_json::to_string(days)?,
        None => serde_json::to_string(&period.summary)?,
    };
    write!(output, r#"{{"summary":{summary},"entries":["#)?;
    let mut entry_count = 0u64;
    let EntryCounts { incoming, outgoing } = period.write_entries(view, |entry, _| {
        output.write_all(if entry_count == 0 { b"\n" } else { b",\n" })?;
        entry_count += 1;
        Ok(serde_json::to_writer(&mut *output, entry)?)
    })?;
    write!(output, "\n],\"entry_count\":{entry_count},")?;
    writeln!(output, r#""incoming_count":{incoming},"outgoing_count":{outgoing}}}"#)
}

fn write_csv(period: &Period, view: &IndexView, output: &mut impl Write) -> io::Result<()> {
    output.write_all(BYTE_ORDER_MARK.as_bytes())?;
    let mut writer =
        csv::WriterBuilder::new().terminator(csv::Terminator::CRLF).from_writer(output);
    let format_time = |time: Timestamp| format_timestamp(time).to_string();
    let summary = &period.summary;
    let (number, currency) = (summary.number, summary.currency);
    let create_balance_row =
        |number: u64, kind, reference: String, balance: u128, time: Option<Timestamp>| {
            (
                number,
                kind,
                ["", "", "", ""],
                reference,
                "",
                format_decimal(balance),
                "",
                time.map(format_time),
                [""; 4],
                currency,
            )
        };
    writer.write_record(CSV_COLUMNS)?;
    let opening = create_balance_row(
        period.get_opening_number(),
        "opening",
        String::new(),
        summary.opening_minor,
        summary.opened_at,
    );
    writer.serialize(opening)?;
    let counts = period.write_entries(view, |entry, EntryId { statement, .. }| {
        Ok(writer.serialize((
            (
                statement.number,
                entry.kind,
                entry.direction,
                escape_foreign_text(&entry.counterparty),
            ),
            entry.sequence,
            entry.id.as_deref().map(escape_foreign_text),
            entry.reference.as_deref().map(escape_foreign_text),
            format_signed_decimal(entry.direction.apply_sign(entry.amount_minor)),
            format_signed_decimal(entry.balance_minor),
            (
                entry.saved_at.map(format_time),
                format_time(entry.settled_at.unwrap_or(summary.settled_at)),
            ),
            entry.details.list_fields().map(|(_, text)| escape_foreign_text(text)),
            currency,
        ))?)
    })?;
    let (reference, time) = (describe_closing(period, counts), Some(summary.settled_at));
    writer.serialize(create_balance_row(
        number,
        "closing",
        reference,
        summary.closing_minor,
        time,
    ))?;
    writer.flush()
}

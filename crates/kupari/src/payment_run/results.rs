//! The result file and the summary of a payment run.

use std::collections::HashSet;
use std::fmt;
use std::fs::File;
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use encoding_rs::Encoding;
use kupari_client::amount::{format_decimal, minor_units};
use kupari_client::api::{PaymentStatus, RefusalReason, Status, WaitingOn};
use kupari_client::spreadsheet::{BYTE_ORDER_MARK, escape_formulas};
use kupari_files::table::{DELIMITERS, Records, decode_text, read_bytes};
use kupari_types::text::normalize_text;
use serde::Serialize;

use super::Row;
use super::checks::RowCheck;
use super::submit::{AcceptedRow, Outcome};
use crate::output_file::OutputFile;

const HEADER: [&str; 10] = [
    "line",
    "id",
    "payee",
    "amount",
    "reference",
    "status",
    "sequence",
    "replayed",
    "detail",
    "payer",
];
/// Enough to tell networks apart.
const NETWORK_ID_CHAR_COUNT: usize = 12;
/// The status of a row that no node has answered.
const UNKNOWN_STATUS: &str = "unknown";

/// Returns the value of the column `payer`, which identifies the member and its network.
pub fn format_payer(status: &Status) -> String {
    format!("{}@{:.NETWORK_ID_CHAR_COUNT$}", status.member, status.network_id)
}

/// Returns the ids, escaped and normalized, that the result file at `path` shows as accepted and not saved.
/// A spreadsheet may have saved that file again, in `encoding`. Any other file has no ids.
/// Fails if such a row names another member or network than `payer`, a result of [`format_payer`].
pub fn read_unpaid_ids(
    path: &Path,
    encoding: &'static Encoding,
    payer: &str,
) -> Result<HashSet<String>> {
    let is_file = path.try_exists()? && path.metadata()?.is_file();
    let text = if is_file { decode_text(read_bytes(path)?, encoding)? } else { String::new() };
    let is_unpaid = |text: &str| text.parse().is_ok_and(|status: PaymentStatus| !status.is_saved());
    let mut ids = HashSet::new();
    for delimiter in DELIMITERS {
        let mut records = Records::new(&text, delimiter);
        let Some(header) = records.next() else { continue };
        let find_column = |name| header.iter_fields().position(|field| field == name);
        let Some((id, status)) = find_column("id").zip(find_column("status")) else { continue };
        let payer_index = find_column("payer");
        for record in records.filter(|record| is_unpaid(record.get_field(status))) {
            // Earlier releases did not write the column.
            let other = payer_index.map_or("", |index| record.get_field(index));
            ensure!(
                other.is_empty() || other == payer,
                "it has unpaid rows of another member or network, {other}, and this is {payer}; \
                 pass another --result-file"
            );
            ids.insert(normalize_text(record.get_field(id)).into_owned());
        }
    }
    Ok(ids)
}

/// A result file that is open for writing.
pub struct ResultFile(OutputFile);

impl ResultFile {
    /// Opens the file, so that an unusable path is found before anything is paid. The earlier results
    /// stay until there are new ones, because [`read_unpaid_ids`] needs them after an interrupted run.
    pub fn create(path: &Path, input_path: &Path) -> Result<Self> {
        let get_identity =
            |path: &Path| path.metadata().ok().map(|metadata| (metadata.dev(), metadata.ino()));
        ensure!(
            get_identity(path) != get_identity(input_path),
            "--result-file is the same as --file"
        );
        OutputFile::create(path)
            .map(Self)
            .with_context(|| format!("cannot create {}", path.display()))
    }

    pub fn write_rows(self, payer: &str, rows: &[Row], outcomes: &[Outcome]) -> Result<()> {
        Self::write_csv(self.0.as_file(), payer, rows, outcomes)?;
        Ok(self.0.commit()?)
    }

    fn write_csv(mut file: &File, payer: &str, rows: &[Row], outcomes: &[Outcome]) -> Result<()> {
        file.write_all(BYTE_ORDER_MARK.as_bytes())?;
        let mut writer = csv::Writer::from_writer(file);
        writer.write_record(HEADER)?;
        for (row, outcome) in rows.iter().zip(outcomes) {
            let (status, sequence, replayed, detail) = match outcome {
                Some(Ok(AcceptedRow { status, sequence, replayed, cause, .. })) => {
                    (status.to_string(), *sequence, *replayed, cause.as_deref().map(str::to_owned))
                }
                Some(Err(problem)) => {
                    ("rejected".to_owned(), None, None, Some(problem.to_string()))
                }
                None => (UNKNOWN_STATUS.to_owned(), None, None, Some("repeat the run".to_owned())),
            };
            let [id, payee, reference] =
                [row.id(), row.payee(), row.list_texts()[0]].map(escape_formulas);
            let amount = format_decimal(row.amount_minor);
            let detail = detail.as_deref().map(escape_formulas);
            writer.serialize((
                row.line, id, payee, amount, reference, status, sequence, replayed, detail, payer,
            ))?;
        }
        Ok(writer.flush()?)
    }
}

/// Each row is in exactly one of `saved_count`, `scheduled_count`, `failed_count` and
/// `unfinished_count`.
#[derive(Default, Serialize)]
pub struct Summary {
    payment_count: usize,
    #[serde(with = "minor_units")]
    total_minor: u128,
    saved_count: usize,
    #[serde(with = "minor_units")]
    saved_minor: u128,
    scheduled_count: usize,
    failed_count: usize,
    /// The failed rows that the member may have paid before it lost its records.
    #[serde(skip)]
    possible_duplicate_count: usize,
    unfinished_count: usize,
    /// The unfinished rows that wait for an approval.
    approval_count: usize,
    /// The unfinished rows whose funds are reserved until their release.
    held_count: usize,
    /// The unfinished rows that no node is known to have accepted.
    #[serde(skip)]
    unknown_count: usize,
    /// The rows whose ids the member had accepted before this run.
    replayed_count: usize,
    #[serde(with = "minor_units")]
    replayed_minor: u128,
    /// The replayed rows that a rollback had held.
    #[serde(skip)]
    confirmed_count: usize,
    /// The rows that the member had accepted either before this run or from an interrupted request.
    resent_count: usize,
    result_file: String,
}

impl Summary {
    pub fn new(
        rows: &[Row],
        checks: &[RowCheck],
        outcomes: &[Outcome],
        result_path: &Path,
    ) -> Self {
        let result_file = result_path.display().to_string();
        let mut summary = Self { payment_count: rows.len(), result_file, ..Self::default() };
        summary.confirmed_count =
            checks.iter().filter(|it| it.existing.is_some() && it.is_payable()).count();
        for (row, outcome) in rows.iter().zip(outcomes) {
            let amount = u128::from(row.amount_minor);
            summary.total_minor += amount;
            summary.unknown_count += usize::from(outcome.is_none());
            if let Some(Ok(payment @ AcceptedRow { replayed, .. })) = outcome {
                summary.approval_count +=
                    usize::from(payment.waiting_on == Some(WaitingOn::Approval));
                summary.held_count += usize::from(payment.waiting_on == Some(WaitingOn::Release));
                summary.replayed_count += usize::from(*replayed == Some(true));
                summary.replayed_minor += if *replayed == Some(true) { amount } else { 0 };
                summary.resent_count += usize::from(replayed.is_none());
            }
            match outcome {
                Some(Ok(payment)) if payment.waiting_on == Some(WaitingOn::ProcessAfter) => {
                    summary.scheduled_count += 1
                }
                Some(Ok(payment)) if payment.status.is_saved() => {
                    summary.saved_count += 1;
                    summary.saved_minor += amount;
                }
                Some(Ok(payment)) if payment.status.is_failed() => {
                    summary.failed_count += 1;
                    summary.possible_duplicate_count += usize::from(
                        payment.refusal_reason == Some(RefusalReason::PossibleDuplicate),
                    );
                }
                Some(Err(_)) => summary.failed_count += 1,
                Some(Ok(_)) | None => summary.unfinished_count += 1,
            }
        }
        summary
    }

    pub fn check_success(&self, is_unfinished_allowed: bool) -> Result<()> {
        let Self { failed_count, possible_duplicate_count, unfinished_count, result_file, .. } =
            self;
        ensure!(
            *possible_duplicate_count == 0,
            "{failed_count} payments failed, but the member lost records and may have paid \
             {possible_duplicate_count} of them already; reconcile the possible_duplicate rows of \
             {result_file} with their payees before you use new ids"
        );
        ensure!(
            *failed_count == 0,
            "{failed_count} payments failed; {result_file} gives the causes"
        );
        ensure!(
            self.unknown_count == 0,
            "{} payments may not have been accepted; repeat the command, which cannot pay a row twice",
            self.unknown_count
        );
        ensure!(
            self.approval_count == 0 || is_unfinished_allowed,
            "{} payments wait until another token runs kupari approve --result-file {result_file}",
            self.approval_count
        );
        ensure!(
            *unfinished_count == self.held_count || is_unfinished_allowed,
            "{unfinished_count} payments are not saved yet and may still be paid; to keep waiting, \
             repeat the command, which cannot pay a row twice"
        );
        Ok(())
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{} saved (total {}), {} scheduled, {} failed, {} unfinished; {} were submitted before",
            self.saved_count,
            format_decimal(self.saved_minor),
            self.scheduled_count,
            self.failed_count,
            self.unfinished_count,
            self.replayed_count,
        )?;
        if self.confirmed_count > 0 {
            write!(formatter, " ({} were held since a rollback)", self.confirmed_count)?;
        } else if self.replayed_count > 0 {
            write!(formatter, " (total {}, not paid again)", format_decimal(self.replayed_minor))?;
        }
        if self.resent_count > 0 {
            let count = self.resent_count;
            write!(
                formatter,
                ", unknown for {count} that an interrupted request may have submitted"
            )?;
        }
        if self.held_count > 0 {
            write!(formatter, "; {} are held until their release", self.held_count)?;
        }
        write!(formatter, "; see {}", self.result_file)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn earlier_results_survive_until_the_new_ones_are_written() -> Result<()> {
        let directory = tempfile::tempdir()?;
        let [path, input_path] =
            ["result.csv", "input.csv"].map(|name| directory.path().join(name));
        std::fs::write(&path, "id,status\n".to_owned() + &"leg-1,cancelled\n".repeat(100))?;
        let file = ResultFile::create(&path, &input_path)?;
        assert_eq!(
            read_unpaid_ids(&path, encoding_rs::UTF_8, "a@1")?,
            HashSet::from(["leg-1".to_owned()])
        );
        file.write_rows("a@1", &[], &[])?;
        assert_eq!(kupari_files::table::read_text(&path)?.trim_end(), HEADER.join(","));
        Ok(())
    }
}

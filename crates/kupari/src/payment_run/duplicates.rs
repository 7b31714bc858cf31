//! Applies the duplicate rule to a payment file, and checks the user's overrides.

mod guard;
mod history;

use std::collections::{HashMap, HashSet};
use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use kupari_client::MemberClient;
use kupari_client::api::{DuplicateCriterion, NewPayment, PaymentCheck};
use kupari_files::table::read_text;
use kupari_node::reports::{
    FileRow, INVOICE_ROW_COUNT_KEY, InvoiceGroups, PaymentFields, find_file_duplicates,
};
use kupari_protocol::api::PaymentOptions;
use kupari_types::text::normalize_text;

pub use self::guard::{CheckVersion, DuplicateGuard};
use self::history::{HistorySearch, PayeeNumbers};
use super::Row;
use super::checks::{RowCheck, check_rows};
use super::messages::RowMessages;

/// The options of `kupari pay --file` about likely duplicates.
#[derive(clap::Args)]
pub struct DuplicateArgs {
    /// With --yes, pay the row with this id although it seems to repeat a payment, or has a text
    /// such as "On hold". Repeat the option for several rows.
    #[arg(long, value_name = "ID", requires = "file", conflicts_with = "payee")]
    allow_duplicate: Vec<String>,
    /// As --allow-duplicate, for the id on each line of this file.
    #[arg(long, value_name = "FILE", requires = "file", conflicts_with = "payee")]
    allow_duplicates_from: Option<PathBuf>,
    /// Deprecated: as --allow-duplicate, for every row.
    #[arg(long, requires = "file")]
    #[arg(conflicts_with_all = ["payee", "allow_duplicate", "allow_duplicates_from"])]
    allow_duplicates: bool,
    /// Declare that a payment has the same id in every export. A new id with the amount and reference
    /// of an earlier run, such as rent, is then a new payment. Invoices and shipments are still checked.
    #[arg(long, requires = "file", conflicts_with = "payee")]
    pub stable_ids: bool,
}

/// A row, or its copy for one of several invoices that it pays.
struct Entry<'a> {
    index: usize,
    row: &'a Row,
    check: &'a RowCheck,
    payees: &'a PayeeNumbers<'a>,
}

impl FileRow for Entry<'_> {
    fn index(&self) -> usize {
        self.index
    }

    fn get_fields(&self) -> PaymentFields<'_> {
        self.payees.get_fields(self.row)
    }
}

/// The result of the duplicate check of a file.
#[derive(Default)]
pub struct FileCheck {
    pub duplicates: RowMessages,
    /// The ids of the payments outside the file that `duplicates` are about.
    earlier_ids: HashSet<String>,
    invoice_rows: Vec<(usize, Row)>,
    criteria: Vec<DuplicateCriterion>,
}

/// Returns the likely duplicates among the `rows` that the run would pay. `checks` are those of `rows`.
/// `invoice_rows` has a copy of a row, with its index, for each of several invoices that it pays.
/// Also returns the groups of rows that divide an invoice.
pub async fn find_duplicates(
    client: &MemberClient,
    rows: &[Row],
    checks: &[RowCheck],
    invoice_rows: Vec<(usize, Row)>,
    has_stable_ids: bool,
) -> Result<(FileCheck, InvoiceGroups)> {
    use DuplicateCriterion::{Cancelled, Content, Id, Reference};
    let mut duplicates = RowMessages::default();
    if !checks.iter().any(RowCheck::is_payable) {
        return Ok(Default::default());
    }
    let (invoice_indexes, mut invoice_rows): (Vec<_>, Vec<_>) = invoice_rows.into_iter().unzip();
    let (invoice_checks, _) = check_rows(client, &mut invoice_rows, |_, _| false).await?;
    let invoice_entries =
        invoice_indexes.iter().copied().zip(invoice_rows.iter().zip(&invoice_checks));
    let payees = &PayeeNumbers::new(rows);
    let entries = rows.iter().zip(checks).enumerate().chain(invoice_entries);
    let mut entries =
        Vec::from_iter(entries.map(|(index, (row, check))| Entry { index, row, check, payees }));
    entries.retain(|&Entry { index, .. }| {
        !checks[index].has_error && checks[index].existing.as_ref().is_none_or(|it| it.may_be_paid)
    });
    // Of two matching rows, the later one is the duplicate, so the submitted rows come first.
    entries.sort_by_key(|&Entry { index, .. }| (checks[index].is_payable(), index));

    let mut add_duplicate = |index: usize, criterion, describe_other: &dyn Fn() -> String| {
        duplicates.insert(index, || describe_duplicate(&rows[index], criterion, &describe_other()));
    };
    let groups = InvoiceGroups::new(&entries);
    let submitted = checks.iter().enumerate().filter_map(|(index, check)| {
        Some((index, check.existing.as_ref()?.invoice_row_count.map(|count| count as usize)))
    });
    let added_rows = groups.find_added_rows(submitted).into_iter();
    let added_rows =
        added_rows.filter(|&(_, (criterion, _))| !(has_stable_ids && criterion == Reference));
    for (index, (criterion, other_index)) in added_rows.chain(find_file_duplicates(&entries)) {
        if checks[index].is_payable() && !(has_stable_ids && criterion == Content) {
            let other = &rows[other_index];
            add_duplicate(index, criterion, &|| {
                format!("line {}: id {:?}", other.line, other.id())
            });
        }
    }

    let mut criteria = DuplicateCriterion::ALL.to_vec();
    criteria.retain(|criterion| {
        !has_stable_ids || ![Reference, Id, Content, Cancelled].contains(criterion)
    });
    entries.retain(|entry| checks[entry.index].is_payable());
    let mut search = HistorySearch::new(payees, rows, checks, criteria.clone());
    let mut earlier_ids = HashSet::new();
    search.fetch_matches(client, &entries).await?;
    for Entry { index, row, .. } in entries {
        if let Some((criterion, earlier)) = search.find_match(row) {
            earlier_ids.insert(earlier.row.id().to_owned());
            add_duplicate(index, criterion, &|| {
                format!("an earlier payment: {}", earlier.describe())
            });
        }
    }
    let invoice_rows = invoice_indexes.into_iter().zip(invoice_rows).collect();
    Ok((FileCheck { duplicates, earlier_ids, invoice_rows, criteria }, groups))
}

fn describe_duplicate(row: &Row, criterion: DuplicateCriterion, other: &str) -> String {
    let (line, id, cause) = (row.line, row.id(), describe_criterion(criterion));
    format!("line {line} may pay the same invoice as {other}; id {id:?} {cause}")
}

/// Records the size of its group in each new row that divides an invoice, so that an interrupted run
/// can resume. Without room in the metadata, resuming needs an override.
pub fn record_row_counts(rows: &mut [Row], checks: &[RowCheck], groups: &InvoiceGroups) {
    for (index, (row, check)) in rows.iter_mut().zip(checks).enumerate() {
        if let Some(row_count) = groups.get_row_count(index).filter(|_| check.existing.is_none()) {
            let mut options = PaymentOptions { metadata: row.parse_metadata(), ..<_>::default() };
            options.metadata.insert(INVOICE_ROW_COUNT_KEY.to_owned(), row_count.to_string());
            if options.validate().is_ok() {
                *row = Row::new(
                    row.line,
                    &NewPayment { metadata: options.metadata, ..row.to_payment() },
                );
            }
        }
    }
}

/// Gives a submitted row the group size that it has recorded, so that it repeats without a
/// conflict. Returns whether `payment` has changed.
pub fn restore_row_count(payment: &mut NewPayment, check: &PaymentCheck) -> bool {
    let metadata = check.existing.as_ref().map(|existing| &existing.private.metadata);
    let Some((key, value)) = metadata.and_then(|it| it.get_key_value(INVOICE_ROW_COUNT_KEY)) else {
        return false;
    };
    payment.metadata.insert(key.clone(), value.clone());
    true
}

/// Adds the new rows whose ids are keys of `suspect_lines`, because no check could recognize their repeats.
pub fn add_unidentified_rows(
    duplicates: &mut RowMessages,
    rows: &[Row],
    checks: &[RowCheck],
    suspect_lines: &HashMap<String, u64>,
) {
    for (index, (row, check)) in rows.iter().zip(checks).enumerate() {
        let (line, id) = (row.line, row.id());
        if check.existing.is_none()
            && check.is_payable()
            && suspect_lines.contains_key(id)
            && !duplicates.contains(index)
        {
            duplicates.insert(index, || {
                format!("line {line} may repeat other payments; its id is {id:?}")
            });
        }
    }
}

fn describe_criterion(criterion: DuplicateCriterion) -> &'static str {
    match criterion {
        DuplicateCriterion::Invoice => "has the same payee and invoice",
        DuplicateCriterion::Number => "has the same payee, amount and invoice number",
        DuplicateCriterion::Reference => "has the same payee, amount and reference",
        DuplicateCriterion::Shipment => "has the same payee, amount and shipment",
        DuplicateCriterion::Id => {
            "resembles its id, invoice or reference, with the same payee and amount"
        }
        DuplicateCriterion::Content | DuplicateCriterion::Cancelled => {
            "may be its id in another form, with the same payee and amount"
        }
    }
}

/// The rows that the options allow as duplicates.
#[derive(Default)]
pub struct Overrides {
    allows_all: bool,
    normalized_ids: HashSet<String>,
}

impl Overrides {
    fn allows_row(&self, row: &Row) -> bool {
        self.allows_all || self.normalized_ids.contains(&*normalize_text(row.id()))
    }
}

impl DuplicateArgs {
    /// Fails unless the options allow each of `duplicates`, and name each of `blocked_rows`.
    pub fn check_overrides(
        &self,
        rows: &[Row],
        duplicates: &RowMessages,
        blocked_rows: &[&Row],
    ) -> Result<Overrides> {
        let listed_ids = (self.allow_duplicates_from.as_deref())
            .map(|path| read_text(path).with_context(|| format!("cannot read {}", path.display())))
            .transpose()?
            .unwrap_or_default();
        let ids = self.allow_duplicate.iter().map(String::as_str).chain(listed_ids.lines());
        let normalized_ids = ids.map(|id| normalize_text(id.trim()).into_owned()).collect();
        let overrides = Overrides { allows_all: false, normalized_ids };
        if let Some(row) = blocked_rows.iter().find(|row| !overrides.allows_row(row)) {
            bail!(
                "line {} has a text that may forbid its payment; nothing was submitted. Delete the \
                 row or that text, or pay it anyway with --allow-duplicate {:?}",
                row.line,
                row.id()
            );
        } else if self.allow_duplicates {
            eprintln!(
                "warning: --allow-duplicates is deprecated, because it allows every row; name each \
                 row with --allow-duplicate ID, or pass --stable-ids for recurring payments"
            );
            return Ok(Overrides { allows_all: true, ..overrides });
        }
        let mut refused_rows = (duplicates.iter_indexes().map(|index| &rows[index]))
            .filter(|row| !overrides.allows_row(row));
        let Some(row @ Row { line, .. }) = refused_rows.next() else { return Ok(overrides) };
        bail!(
            "{} rows, from line {line} on, may pay an invoice twice; nothing was submitted. Delete them, \
             or allow each by its id, as in --allow-duplicate {:?}, or with --allow-duplicates-from FILE. \
             For recurring payments whose ids never change, pass --stable-ids",
            refused_rows.count() + 1,
            row.id()
        )
    }
}

//! Keeps a run from paying on an outdated duplicate check.
//!
//! Each request carries the `check_version` of the check, and its response has the one for the run's next request. So a run
//! that overlaps with no other checked submission checks its file once. After `check_outdated`, it
//! checks its remaining rows again.

use std::collections::{HashMap, HashSet};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use kupari_client::api::{CheckName, DuplicateCriterion, ErrorCode, Problem, Timestamp};
use kupari_client::{MemberClient, NodeClient, NodeError};

use super::history::{HistorySearch, PayeeNumbers};
use super::{Entry, FileCheck, Overrides, describe_duplicate};
use crate::payment_run::Row;
use crate::payment_run::checks::{RowCheck, check_rows};
use crate::payment_run::messages::RowMessages;

/// The first format version in which a bulk request takes a `check_version`.
const MIN_FORMAT_VERSION: u16 = 9;
/// How long other clients may outdate every check of a run before it stops.
const CONFLICT_TIMEOUT: Duration = Duration::from_secs(300);
/// Limits the memory for the copies of the rows that are checked again.
const MAX_COPIED_ROW_COUNT: usize = 100_000;

/// The `check_version` for a run's next request.
pub struct CheckVersion {
    /// `None` if the network's format version does not support it.
    text: Option<String>,
    created_at: Timestamp,
}

impl CheckVersion {
    /// Must precede the check that it stands for.
    pub async fn fetch(client: &MemberClient) -> Result<Self> {
        let created_at = Timestamp::now();
        let fetch_text = async |node: &NodeClient| {
            let (text, status) = (node.get_check_version().await?, node.get_status().await?);
            if status.node.is_some_and(|it| it.format_version >= MIN_FORMAT_VERSION) {
                return Ok(Some(text));
            }
            // An empty node reports an old format version, and a proxy may pass it the call for the status.
            let replication =
                status.checks.into_iter().find(|it| it.name == CheckName::Replication);
            match replication.and_then(|check| check.waiting_on) {
                Some(reason) => {
                    let detail = format!("waiting on: {reason}");
                    Err(NodeError::Api(Problem::new(ErrorCode::NotReady, detail)))
                }
                None => Ok(None),
            }
        };
        let text = client.call(fetch_text).await?;
        Ok(Self { text, created_at })
    }
}

pub struct DuplicateGuard<'a> {
    client: &'a MemberClient,
    rows: &'a [Row],
    checks: &'a [RowCheck],
    file_check: FileCheck,
    overrides: Overrides,
    version: CheckVersion,
    /// By row index: whether `version` precedes a check of the row.
    is_checked: Vec<bool>,
    /// How many rows the next check covers. A shorter check is outdated less often.
    window_row_count: usize,
    first_conflict_at: Option<Instant>,
}

impl<'a> DuplicateGuard<'a> {
    /// `version` precedes `checks` and `file_check`, which cover all `rows`.
    pub fn new(
        client: &'a MemberClient,
        rows: &'a [Row],
        checks: &'a [RowCheck],
        file_check: FileCheck,
        overrides: Overrides,
        version: CheckVersion,
    ) -> Self {
        Self {
            client,
            rows,
            checks,
            file_check,
            overrides,
            version,
            is_checked: vec![true; rows.len()],
            window_row_count: rows.len(),
            first_conflict_at: None,
        }
    }

    pub fn get_version(&self) -> Option<&str> {
        self.version.text.as_deref()
    }

    /// Checks the rows at `request_indexes`, unless [`Self::get_version`] covers them. `later_indexes`
    /// are those of the following requests.
    pub async fn ensure_checked(
        &mut self,
        request_indexes: &[usize],
        later_indexes: &[usize],
    ) -> Result<()> {
        if !request_indexes.iter().all(|&index| self.is_checked[index]) {
            let later_count = self.window_row_count.saturating_sub(request_indexes.len());
            let indexes = request_indexes.iter().chain(later_indexes.iter().take(later_count));
            self.repeat_check(&Vec::from_iter(indexes.copied())).await?;
        }
        Ok(())
    }

    /// Takes the version from the response to a request.
    pub fn record_response(&mut self, version: Option<String>) {
        self.version.text = version;
        self.first_conflict_at = None;
        self.window_row_count = self.window_row_count.saturating_mul(2).min(self.rows.len());
    }

    /// Notes that a request has got `check_outdated`.
    pub fn record_conflict(&mut self) -> Result<()> {
        self.is_checked.fill(false);
        self.window_row_count /= 4;
        ensure!(
            self.first_conflict_at.get_or_insert_with(Instant::now).elapsed() < CONFLICT_TIMEOUT,
            "other submissions have outdated every duplicate check for {CONFLICT_TIMEOUT:?}"
        );
        Ok(())
    }

    /// Checks the rows at `indexes` again. Fails if one repeats a payment that the user has not accepted.
    pub async fn repeat_check(&mut self, indexes: &[usize]) -> Result<()> {
        if self.version.text.is_some() {
            self.version.text = Some(self.client.call(NodeClient::get_check_version).await?);
        }
        self.is_checked.fill(false);
        let payees = &PayeeNumbers::new(self.rows);
        let mut criteria = self.file_check.criteria.clone();
        criteria.retain(|criterion| DuplicateCriterion::DEFAULT.contains(criterion));
        let mut search = HistorySearch::new(payees, self.rows, self.checks, criteria);
        search.exclude_new_rows(self.rows);
        let mut duplicates = RowMessages::default();
        for indexes in indexes.chunks(MAX_COPIED_ROW_COUNT) {
            self.find_new_duplicates(indexes, payees, &mut search, &mut duplicates).await?;
        }
        duplicates.print("warning");
        if let Some(index) = duplicates.iter_indexes().next() {
            bail!(
                "{} rows, from line {} on, may pay an invoice twice, because another payment was \
                 submitted after this run's check; this run has not submitted them",
                duplicates.count_rows(),
                self.rows[index].line
            );
        }
        indexes.iter().for_each(|&index| self.is_checked[index] = true);
        Ok(())
    }

    async fn find_new_duplicates(
        &self,
        indexes: &[usize],
        payees: &PayeeNumbers<'_>,
        search: &mut HistorySearch<'_>,
        duplicates: &mut RowMessages,
    ) -> Result<()> {
        let needs_check = |&index: &usize| {
            self.checks[index].is_payable() && !self.overrides.allows_row(&self.rows[index])
        };
        let indexes = HashSet::<_>::from_iter(indexes.iter().copied().filter(needs_check));
        let invoice_rows = self.file_check.invoice_rows.iter().map(|(index, row)| (*index, row));
        let (copy_indexes, mut copies): (Vec<_>, Vec<_>) = (indexes.iter())
            .map(|&index| (index, &self.rows[index]))
            .chain(invoice_rows.filter(|(index, _)| indexes.contains(index)))
            .map(|(index, row)| (index, Row::new(row.line, &row.to_payment())))
            .unzip();
        // A request must not have both a row and its copy for one invoice, whose ids are equal.
        let (row_copies, invoice_copies) = copies.split_at_mut(indexes.len());
        let (mut checks, _) = check_rows(self.client, row_copies, |_, _| false).await?;
        let is_payable = HashMap::<_, _>::from_iter(
            copy_indexes.iter().copied().zip(checks.iter().map(RowCheck::is_payable)),
        );
        checks.extend(check_rows(self.client, invoice_copies, |_, _| false).await?.0);
        let entries = copy_indexes.into_iter().zip(copies.iter().zip(&checks));
        let entries =
            Vec::from_iter(
                (entries.filter(|(index, _)| is_payable[index]))
                    .map(|(index, (row, check))| Entry { index, row, check, payees }),
            );
        search.fetch_matches(self.client, &entries).await?;
        for Entry { index, row, .. } in entries {
            let Some((criterion, earlier)) = search.find_match(row) else { continue };
            let is_accepted = self.file_check.duplicates.contains(index)
                && (self.file_check.earlier_ids.contains(earlier.row.id())
                    || earlier.timestamp < self.version.created_at);
            if !is_accepted {
                let other = format!("an earlier payment: {}", earlier.describe());
                duplicates
                    .insert(index, || describe_duplicate(&self.rows[index], criterion, &other));
            }
        }
        Ok(())
    }
}

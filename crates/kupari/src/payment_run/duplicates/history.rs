//! The search for the payments outside a file that its new rows repeat.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::rc::Rc;

use anyhow::Result;
use kupari_client::MemberClient;
use kupari_client::api::{DuplicateCriterion, DuplicateQuery};
use kupari_node::clock::{read_unix_time_ms, to_unix_ms};
use kupari_node::reports::{FingerprintMap, PaymentFields, Probe};
use kupari_types::AccountId;

use super::Entry;
use crate::payment_run::Row;
use crate::payment_run::checks::{EarlierPayment, RowCheck};
use crate::payment_run::submit::compute_chunk_row_count;

/// Numbers the payees of a file. The rule only compares those numbers with each other.
pub struct PayeeNumbers<'a>(HashMap<&'a str, AccountId>);

impl<'a> PayeeNumbers<'a> {
    pub fn new(rows: &'a [Row]) -> Self {
        let names = BTreeSet::from_iter(HashSet::<_>::from_iter(rows.iter().map(Row::payee)));
        Self(names.into_iter().zip((0..).map(AccountId::from)).collect())
    }

    /// `row` must have the payee of one of the rows.
    pub fn get_fields<'r>(&self, row: &'r Row) -> PaymentFields<'r> {
        let (id, texts) = (row.id(), row.list_texts());
        let (payee, amount) = (self.0[row.payee()], row.amount_minor);
        PaymentFields { payee, amount, id, texts, refunded_sequence: None }
    }
}

pub struct HistorySearch<'a> {
    payees: &'a PayeeNumbers<'a>,
    /// The file's submitted rows, by the member's spelling of their ids.
    own_ids: HashSet<&'a str>,
    /// The rows that may have been submitted since, by id.
    new_rows: HashMap<&'a str, &'a Row>,
    criteria: Vec<DuplicateCriterion>,
    matches: FingerprintMap<Rc<EarlierPayment>>,
    now_ms: u64,
}

impl<'a> HistorySearch<'a> {
    /// `rows` and `checks` are those of the whole file.
    pub fn new(
        payees: &'a PayeeNumbers<'a>,
        rows: &'a [Row],
        checks: &'a [RowCheck],
        criteria: Vec<DuplicateCriterion>,
    ) -> Self {
        let own_ids = (rows.iter().zip(checks).filter(|(_, check)| !check.has_error))
            .filter_map(|(row, check)| {
                Some(check.existing.as_ref()?.other_spelling.as_deref().unwrap_or(row.id()))
            })
            .collect();
        Self {
            payees,
            own_ids,
            new_rows: HashMap::new(),
            criteria,
            matches: FingerprintMap::default(),
            now_ms: read_unix_time_ms(),
        }
    }

    /// Also treats a payment as a row of the file if it has the id and the content of one of `rows`.
    pub fn exclude_new_rows(&mut self, rows: &'a [Row]) {
        self.new_rows.extend(rows.iter().map(|row| (row.id(), row)));
    }

    /// Returns a fetched payment that `row` repeats.
    pub fn find_match(&self, row: &Row) -> Option<(DuplicateCriterion, &EarlierPayment)> {
        if self.matches.is_empty() {
            return None;
        }
        self.list_probes(row, &self.criteria).into_iter().find_map(|probe| {
            let earlier = &**self.matches.find_match(probe.fingerprint)?;
            let age_ms = self.now_ms.saturating_sub(to_unix_ms(earlier.timestamp));
            probe.accepts_age(earlier.status, age_ms).then_some((probe.criterion, earlier))
        })
    }

    /// Fetches a match for each of `entries` that has one.
    ///
    /// A row's check usually has the answer. But the node saw only a part of the file, so the payment that
    /// it reported may be another row. The node then lists the matches up to the first outside
    /// the file, once for all rows with equal probes.
    pub async fn fetch_matches(
        &mut self,
        client: &MemberClient,
        entries: &[Entry<'_>],
    ) -> Result<()> {
        for Entry { row, check, .. } in entries {
            if let Some((criterion, earlier)) = &check.duplicate {
                let probes = self.list_probes(row, &[*criterion]);
                self.add_payment(
                    earlier.clone(),
                    &probes.iter().map(|probe| probe.fingerprint).collect(),
                );
            }
        }
        for criterion in self.criteria.clone() {
            let (mut probe_lists, mut queries) = (HashSet::new(), Vec::new());
            let is_checked = DuplicateCriterion::DEFAULT.contains(&criterion);
            for &Entry { row, check, .. } in entries {
                // The copy of a held row for one of its invoices conflicts with that row's id, and so
                // has no result.
                let has_no_duplicate = is_checked && !check.has_error && check.duplicate.is_none();
                if has_no_duplicate || self.find_match(row).is_some() {
                    continue;
                }
                let probes = self.list_probes(row, &[criterion]);
                if !probes.is_empty()
                    && probe_lists
                        .insert(Vec::from_iter(probes.iter().map(|probe| probe.fingerprint)))
                {
                    queries.push(row);
                }
            }
            let fingerprints = probe_lists.into_iter().flatten().collect();
            for chunk in queries.chunks(compute_chunk_row_count(queries.iter().copied())) {
                self.fetch_pages(client, chunk, criterion, &fingerprints).await?;
            }
        }
        Ok(())
    }

    async fn fetch_pages(
        &mut self,
        client: &MemberClient,
        rows: &[&Row],
        criterion: DuplicateCriterion,
        fingerprints: &FingerprintMap<()>,
    ) -> Result<()> {
        let mut query = DuplicateQuery { cursor: None, criterion: Some(criterion) };
        let mut rows = rows.to_vec();
        loop {
            let payments = Vec::from_iter(rows.iter().map(|row| row.to_payment()));
            let page = client.call(|node| node.list_duplicates(&payments, &query)).await?;
            page.data
                .into_iter()
                .for_each(|earlier| self.add_payment(Rc::new(earlier.into()), fingerprints));
            rows.retain(|row| {
                let probes = self.list_probes(row, &[criterion]);
                probes.iter().all(|probe| self.matches.find_match(probe.fingerprint).is_none())
            });
            query.cursor = page.next_cursor;
            if query.cursor.is_none() || rows.is_empty() {
                return Ok(());
            }
        }
    }

    /// Records `payment` as the match of those `fingerprints` that it has, unless it is a row of the file.
    fn add_payment(&mut self, payment: Rc<EarlierPayment>, fingerprints: &FingerprintMap<()>) {
        let EarlierPayment { row, status, may_be_paid, .. } = &*payment;
        let is_new_row = self.new_rows.get(row.id()).is_some_and(|own| {
            (own.payee(), own.amount_minor, own.list_texts())
                == (row.payee(), row.amount_minor, row.list_texts())
        });
        if !self.payees.0.contains_key(row.payee()) || self.own_ids.contains(row.id()) || is_new_row
        {
            return;
        }
        for recorded in self.payees.get_fields(row).list_fingerprints(
            &row.parse_metadata(),
            *status,
            *may_be_paid,
        ) {
            if fingerprints.find_match(recorded).is_some() {
                self.matches.insert(recorded, payment.clone());
            }
        }
    }

    fn list_probes(&self, row: &Row, criteria: &[DuplicateCriterion]) -> Vec<Probe> {
        self.payees.get_fields(row).list_probes(criteria)
    }
}

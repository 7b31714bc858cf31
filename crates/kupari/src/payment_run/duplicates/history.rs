//! The search for the payments outside a file that its new rows repeat.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::rc::Rc;

use anyhow::Result;
use kupari_client::MemberClient;
use kupari_client::api::{
    DuplicateCriterion, DuplicateQuery, ListedPayment, NewPayment, PaymentCheck, RefusalReason,
};
use kupari_node::clock::{read_unix_time_ms, to_unix_ms};
use kupari_node::reports::{FingerprintMap, PaymentFields, Probe};
use kupari_types::AccountId;

use crate::payment_run::Row;
use crate::payment_run::submit::compute_chunk_row_count;

/// Numbers the payees of a file. The rule only compares those numbers with each other.
pub struct PayeeNumbers<'a>(HashMap<&'a str, AccountId>);

impl<'a> PayeeNumbers<'a> {
    pub fn new(rows: &'a [Row]) -> Self {
        let names = BTreeSet::from_iter(rows.iter().map(|row| &*row.payment.payee));
        Self(names.into_iter().zip((0..).map(AccountId::from)).collect())
    }

    /// `payment` must have the payee of one of the rows.
    pub fn get_fields<'p>(&self, payment: &'p NewPayment) -> PaymentFields<'p> {
        let NewPayment { id, payee, reference, memo, invoice, shipment, leg, .. } = payment;
        let texts = [reference, memo, invoice, shipment, leg].map(String::as_str);
        PaymentFields { payee: self.0[&**payee], amount: payment.amount_minor, id, texts }
    }
}

/// Returns whether `payment` has moved funds, or still may.
pub fn may_be_paid(payment: &ListedPayment) -> bool {
    !payment.status.is_failed() || payment.refusal_reason == Some(RefusalReason::PossibleDuplicate)
}

pub struct HistorySearch<'a> {
    payees: &'a PayeeNumbers<'a>,
    /// The file's submitted rows, by the member's spelling of their ids.
    own_ids: HashSet<&'a str>,
    criteria: Vec<DuplicateCriterion>,
    matches: FingerprintMap<Rc<ListedPayment>>,
    now_ms: u64,
}

impl<'a> HistorySearch<'a> {
    /// `checks` are those of the whole file.
    pub fn new(
        payees: &'a PayeeNumbers<'a>,
        checks: &'a [PaymentCheck],
        criteria: Vec<DuplicateCriterion>,
    ) -> Self {
        let own_ids = (checks.iter().filter(|check| check.error.is_none()))
            .filter_map(|check| check.existing.as_ref()?.id.as_deref())
            .collect();
        Self {
            payees,
            own_ids,
            criteria,
            matches: FingerprintMap::default(),
            now_ms: read_unix_time_ms(),
        }
    }

    /// Returns a fetched payment that `row` repeats.
    pub fn find_match(&self, row: &Row) -> Option<(DuplicateCriterion, &ListedPayment)> {
        if self.matches.is_empty() {
            return None;
        }
        self.list_probes(row, &self.criteria).into_iter().find_map(|probe| {
            let earlier = &**self.matches.find_match(probe.fingerprint)?;
            let age_ms = self.now_ms.saturating_sub(to_unix_ms(earlier.timestamp));
            probe.accepts_age(earlier.status, age_ms).then_some((probe.criterion, earlier))
        })
    }

    /// Fetches a match for each of `rows` that has one.
    ///
    /// A row's check usually has the answer. But the node saw only a part of the file, so the payment that
    /// it reported may be another row. The node then lists the matches up to the first outside
    /// the file, once for all rows with equal probes.
    pub async fn fetch_matches(
        &mut self,
        client: &MemberClient,
        rows: &[(&Row, &PaymentCheck)],
    ) -> Result<()> {
        for (row, check) in rows {
            if let Some((earlier, criterion)) =
                check.duplicate_of.as_deref().zip(check.duplicate_criterion)
            {
                let probes = self.list_probes(row, &[criterion]);
                self.add_payment(
                    earlier.clone(),
                    &probes.iter().map(|probe| probe.fingerprint).collect(),
                );
            }
        }
        for criterion in self.criteria.clone() {
            let (mut probe_lists, mut queries) = (HashSet::new(), Vec::new());
            let is_checked = DuplicateCriterion::DEFAULT.contains(&criterion);
            for &(row, check) in rows {
                if is_checked && check.duplicate_of.is_none() || self.find_match(row).is_some() {
                    continue;
                }
                let probes = self.list_probes(row, &[criterion]);
                if !probes.is_empty()
                    && probe_lists
                        .insert(Vec::from_iter(probes.iter().map(|probe| probe.fingerprint)))
                {
                    queries.push(Row { line: row.line, payment: row.payment.clone() });
                }
            }
            let fingerprints = probe_lists.into_iter().flatten().collect();
            for chunk in queries.chunks(compute_chunk_row_count(&queries)) {
                self.fetch_pages(client, chunk, criterion, &fingerprints).await?;
            }
        }
        Ok(())
    }

    async fn fetch_pages(
        &mut self,
        client: &MemberClient,
        rows: &[Row],
        criterion: DuplicateCriterion,
        fingerprints: &FingerprintMap<()>,
    ) -> Result<()> {
        let mut query = DuplicateQuery { cursor: None, criterion: Some(criterion) };
        let mut rows = Vec::from_iter(rows);
        loop {
            let payments = Vec::from_iter(rows.iter().map(|row| row.payment.clone()));
            let page = client.call(|node| node.list_duplicates(&payments, &query)).await?;
            page.data.into_iter().for_each(|earlier| self.add_payment(earlier, fingerprints));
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
    fn add_payment(&mut self, payment: ListedPayment, fingerprints: &FingerprintMap<()>) {
        let payment = Rc::new(payment);
        let ListedPayment { id, reference, details, private, status, .. } = &*payment;
        let [id, reference] = [id, reference].map(|text| text.as_deref().unwrap_or_default());
        let Some(&payee) =
            self.payees.0.get(&*payment.payee).filter(|_| !self.own_ids.contains(id))
        else {
            return;
        };
        let texts = [reference, &details.memo, &details.invoice, &details.shipment, &details.leg];
        let fields = PaymentFields { payee, amount: payment.amount_minor, id, texts };
        for recorded in fields.list_fingerprints(&private.metadata, *status, may_be_paid(&payment))
        {
            if fingerprints.find_match(recorded).is_some() {
                self.matches.insert(recorded, payment.clone());
            }
        }
    }

    fn list_probes(&self, row: &Row, criteria: &[DuplicateCriterion]) -> Vec<Probe> {
        self.payees.get_fields(&row.payment).list_probes(criteria)
    }
}

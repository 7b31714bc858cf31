//! The rows of a file that divide one invoice, reference or shipment among shipments or legs.
//!
//! A file that an interrupted run has half paid looks like a paid file to which legs were added. So
//! each leg is submitted with the size of its group, and a group that has grown since then is a duplicate.

use std::collections::{BTreeMap, HashMap};

use super::{Collector, Criterion, FileRow, FingerprintTable, Probe, Scope, Side};

/// The metadata key whose value is the [`InvoiceGroups::get_row_count`] of a payment's row.
pub const INVOICE_ROW_COUNT_KEY: &str = "invoice_row_count";

/// A partition of a file's rows, in which rows that would repeat each other across files are in one group.
#[derive(Default)]
pub struct InvoiceGroups {
    /// By row index, the index of one row of its group. A row without an entry is alone.
    roots: HashMap<usize, usize>,
    /// By root.
    row_counts: HashMap<usize, usize>,
    /// By row index, the most conclusive criterion by which it matches another row.
    criteria: HashMap<usize, Criterion>,
}

impl InvoiceGroups {
    /// `rows` is as for [`super::find_file_duplicates`].
    pub fn new(rows: &[impl FileRow]) -> Self {
        let (mut parents, mut criteria) = (HashMap::new(), HashMap::<_, Criterion>::new());
        let mut rows_by_payee = HashMap::<_, Vec<_>>::new();
        rows.iter()
            .for_each(|row| rows_by_payee.entry(row.get_fields().payee).or_default().push(row));
        for rows in rows_by_payee.into_values() {
            if rows.iter().all(|row| row.get_fields().texts[3..] == [""; 2]) {
                continue;
            }
            let list_probes = |position: usize, side| {
                let probes = Collector::collect(&rows[position].get_fields(), side, Scope::History);
                probes.into_iter().filter(|it| it.criterion <= Criterion::Shipment)
            };
            for (side, opposite_side) in [(Side::Probe, Side::Record), (Side::Record, Side::Probe)]
            {
                let opposite = FingerprintTable::new(
                    rows.len(),
                    (0..rows.len()).flat_map(|position| {
                        list_probes(position, opposite_side)
                            .map(move |it| (it.fingerprint, position))
                    }),
                );
                for (position, row) in rows.iter().enumerate() {
                    for Probe { criterion, fingerprint, .. } in list_probes(position, side) {
                        let Some(other) = opposite.find_first_match(fingerprint) else { continue };
                        let indexes = [row.index(), rows[other].index()];
                        for index in indexes.into_iter().filter(|_| indexes[0] != indexes[1]) {
                            let entry = criteria.entry(index).or_insert(criterion);
                            // Only a probe knows both sources, and so the exact criterion.
                            if side == Side::Probe {
                                *entry = criterion.min(*entry);
                            }
                        }
                        let [root, other] = indexes.map(|it| find_root(&mut parents, it));
                        if root != other {
                            parents.insert(root.max(other), root.min(other));
                        }
                    }
                }
            }
        }
        let (mut roots, mut row_counts) = (HashMap::new(), HashMap::new());
        for index in Vec::from_iter(parents.keys().copied()) {
            let root = find_root(&mut parents, index);
            roots.extend([(index, root), (root, root)]);
            *row_counts.entry(root).or_insert(1) += 1;
        }
        Self { roots, row_counts, criteria }
    }

    /// Returns the size of the group that a payment with `metadata` was submitted in.
    pub fn parse_row_count(metadata: &BTreeMap<String, String>) -> Option<usize> {
        metadata.get(INVOICE_ROW_COUNT_KEY)?.parse().ok()
    }

    /// Returns the size of the group of the row at `index`, unless that row is alone.
    pub fn get_row_count(&self, index: usize) -> Option<usize> {
        self.roots.get(&index).map(|root| self.row_counts[root])
    }

    /// Returns each row that is not among the `submitted` ones, and whose group is larger than any of
    /// those has recorded, which comes with its index. Maps its index to its criterion, and to the index
    /// of a submitted row of its group.
    pub fn find_added_rows(
        &self,
        submitted: impl Iterator<Item = (usize, Option<usize>)>,
    ) -> HashMap<usize, (Criterion, usize)> {
        let (mut new_rows, mut recorded_counts) = (self.roots.clone(), HashMap::new());
        for (index, count) in submitted {
            let Some(root) = new_rows.remove(&index) else { continue };
            let entry = recorded_counts.entry(root).or_insert((1, index));
            entry.0 = count.unwrap_or(1).max(entry.0);
        }
        let added_rows = new_rows.into_iter().filter_map(|(index, root)| {
            let &(recorded_count, submitted_index) = recorded_counts.get(&root)?;
            (self.row_counts[&root] > recorded_count)
                .then(|| (index, (self.criteria[&index], submitted_index)))
        });
        added_rows.collect()
    }
}

/// Follows `parents` from `index`, and halves that path.
fn find_root(parents: &mut HashMap<usize, usize>, mut index: usize) -> usize {
    while let Some(&parent) = parents.get(&index) {
        let grandparent = parents.get(&parent).copied().unwrap_or(parent);
        parents.insert(index, grandparent);
        index = grandparent;
    }
    index
}

//! The rows of a file that divide one invoice among shipments or legs.
//!
//! A file that an interrupted run has half paid looks like a paid file to which legs were added. So
//! each leg is submitted with the size of its group, and a group that has grown since then is a duplicate.

use std::collections::{BTreeMap, HashMap};

use super::{Collector, Criterion, FileRow, FingerprintTable, Scope, Side};

/// The metadata key whose value is the [`InvoiceGroups::get_row_count`] of a payment's row.
pub const INVOICE_ROW_COUNT_KEY: &str = "invoice_row_count";

/// A partition of a file's rows, in which rows that share an invoice are in one group.
#[derive(Default)]
pub struct InvoiceGroups {
    /// By row index, the index of one row of its group. A row without an entry is alone.
    roots: HashMap<usize, usize>,
    /// By root.
    row_counts: HashMap<usize, usize>,
}

impl InvoiceGroups {
    /// `rows` is as for [`super::find_file_duplicates`].
    pub fn new(rows: &[impl FileRow]) -> Self {
        let mut parents = HashMap::new();
        let mut rows_by_payee = HashMap::<_, Vec<_>>::new();
        rows.iter()
            .for_each(|row| rows_by_payee.entry(row.get_fields().payee).or_default().push(row));
        for rows in rows_by_payee.into_values() {
            if rows.iter().all(|row| row.get_fields().texts[3..] == [""; 2]) {
                continue;
            }
            let list_fingerprints = |position: usize, side| {
                let probes = Collector::collect(&rows[position].get_fields(), side, Scope::History);
                probes
                    .into_iter()
                    .filter(|it| it.criterion <= Criterion::Number)
                    .map(|it| it.fingerprint)
            };
            for (side, opposite_side) in [(Side::Record, Side::Probe), (Side::Probe, Side::Record)]
            {
                let opposite = FingerprintTable::new(
                    rows.len(),
                    (0..rows.len()).flat_map(|position| {
                        list_fingerprints(position, opposite_side).map(move |it| (it, position))
                    }),
                );
                for (position, row) in rows.iter().enumerate() {
                    for other in list_fingerprints(position, side)
                        .filter_map(|it| opposite.find_first_match(it))
                    {
                        let [root, other] = [row.index(), rows[other].index()]
                            .map(|it| find_root(&mut parents, it));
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
        Self { roots, row_counts }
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
    /// those has recorded, which comes with its index. Maps its index to that of a submitted row of its group.
    pub fn find_added_rows(
        &self,
        submitted: impl Iterator<Item = (usize, Option<usize>)>,
    ) -> HashMap<usize, usize> {
        let (mut new_rows, mut recorded_counts) = (self.roots.clone(), HashMap::new());
        for (index, count) in submitted {
            let Some(root) = new_rows.remove(&index) else { continue };
            let entry = recorded_counts.entry(root).or_insert((1, index));
            entry.0 = count.unwrap_or(1).max(entry.0);
        }
        let added_rows = new_rows.into_iter().filter_map(|(index, root)| {
            let &(recorded_count, submitted_index) = recorded_counts.get(&root)?;
            (self.row_counts[&root] > recorded_count).then_some((index, submitted_index))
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

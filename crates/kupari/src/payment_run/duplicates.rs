//! New rows that are likely to pay an invoice a second time.

use std::collections::{BTreeSet, HashSet};

use kupari_client::api::PaymentCheck;

use super::Row;

/// Returns the lines of the new rows that are in `suspect_lines`, or that repeat a payment from
/// outside the file. The validator has compared the file's own rows, so resuming a run adds no line.
pub fn list_duplicate_lines(
    rows: &[Row],
    checks: &[PaymentCheck],
    suspect_lines: &BTreeSet<u64>,
) -> Vec<u64> {
    let own_ids: HashSet<_> =
        checks.iter().filter_map(|check| Some(&check.existing.as_ref()?.id)).collect();
    let is_duplicate = |(row, check): &(&Row, &PaymentCheck)| {
        let repeats_other_payment =
            check.duplicate_of.as_ref().is_some_and(|earlier| !own_ids.contains(&earlier.id));
        check.existing.is_none()
            && check.error.is_none()
            && (repeats_other_payment || suspect_lines.contains(&row.line))
    };
    rows.iter().zip(checks).filter(is_duplicate).map(|(row, _)| row.line).collect()
}

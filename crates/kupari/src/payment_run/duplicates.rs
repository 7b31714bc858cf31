//! New rows that are likely to pay an invoice a second time.

use std::collections::{HashMap, HashSet};

use anyhow::Result;
use kupari_client::MemberClient;
use kupari_client::api::{NewPayment, PaymentCheck};
use kupari_client::spreadsheet::escape_formulas;
use kupari_types::text::{is_same_identifier, normalize_text, simplify_text};

use super::Row;
use super::preview::check_rows;
use super::rollback::is_hold;
use super::submit::list_skipped_rows;

/// Sets `duplicate_of` for the rows that pay several invoices. Each of `invoice_rows` has an index into `checks`.
pub async fn check_listed_invoices(
    client: &MemberClient,
    file_rows: &[Row],
    invoice_rows: Vec<(usize, Row)>,
    checks: &mut [PaymentCheck],
) -> Result<()> {
    let (indexes, mut rows): (Vec<_>, Vec<_>) = invoice_rows.into_iter().unzip();
    // The file's other submitted rows are checked along, so that they hide no payment outside it.
    let payees: HashSet<_> = indexes.iter().map(|&index| &file_rows[index].payment.payee).collect();
    for (index, Row { line, payment }) in file_rows.iter().enumerate() {
        if checks[index].existing.is_some()
            && payees.contains(&payment.payee)
            && indexes.binary_search(&index).is_err()
        {
            rows.push(Row { line: *line, payment: payment.clone() });
        }
    }
    let file_ids: HashSet<_> =
        checks.iter().filter_map(|check| Some(check.existing.as_ref()?.id.clone())).collect();
    for (index, check) in indexes.into_iter().zip(check_rows(client, &rows).await?) {
        // Another leg in the file excuses the row, so it must not hide a payment outside the file.
        let duplicates = checks[index].duplicate_of.take().into_iter().chain(check.duplicate_of);
        checks[index].duplicate_of =
            duplicates.min_by_key(|earlier| file_ids.contains(&earlier.id));
    }
    Ok(())
}

/// Returns the lines of the new rows in `suspect_lines`, and of the new or held rows that repeat
/// another payment.
/// A row of the file with another shipment or leg is no such payment, as in the check within the
/// file, so an interrupted run resumes. Nor is one with other punctuation, but only for
/// `interrupted_ids`, because an appended row may have a typing error.
pub fn list_duplicate_lines(
    rows: &[Row],
    checks: &[PaymentCheck],
    suspect_lines: &HashMap<String, u64>,
    interrupted_ids: &HashSet<String>,
) -> Vec<u64> {
    let is_interrupted =
        |id: &str| interrupted_ids.contains(&*normalize_text(&escape_formulas(id)));
    // A run submits in order. A conflicting id, or a new one before a used one, shows a changed file.
    let is_unchanged = checks.iter().all(|check| check.error.is_none())
        && list_skipped_rows(rows, checks).iter().all(|row| is_interrupted(&row.payment.id));
    let submitted_rows = rows.iter().zip(checks).filter(|_| is_unchanged);
    let payments_by_id: HashMap<_, _> = submitted_rows
        .filter_map(|(row, check)| Some((&check.existing.as_ref()?.id, &row.payment)))
        .collect();
    let simplify_leg = |payment: &NewPayment| [&*payment.shipment, &payment.leg].map(simplify_text);
    let is_duplicate = |(row, check): &(&Row, &PaymentCheck)| {
        let repeats_other_payment = check.duplicate_of.as_ref().is_some_and(|earlier| {
            (payments_by_id.get(&earlier.id)).is_none_or(|earlier| {
                simplify_leg(earlier) == simplify_leg(&row.payment)
                    && !(is_interrupted(&row.payment.id)
                        && has_moved_punctuation(earlier, &row.payment))
            })
        });
        check.error.is_none()
            && match &check.existing {
                Some(existing) => repeats_other_payment && is_hold(existing.waiting_on),
                None => repeats_other_payment || suspect_lines.contains_key(&row.payment.id),
            }
    };
    rows.iter().zip(checks).filter(is_duplicate).map(|(row, _)| row.line).collect()
}

/// Returns whether two rows share a label only if punctuation may move, as in `T13-11` and `T131-1`.
/// The member takes that for a typing error, but in one file they are two identifiers.
pub fn has_moved_punctuation(left: &NewPayment, right: &NewPayment) -> bool {
    let [left, right] = [left, right].map(|payment| [&*payment.id, get_label(payment)]);
    let pairs = left.into_iter().flat_map(|left| right.map(|right| (left, right)));
    let mut pairs = pairs.filter(|(left, _)| !left.is_empty());
    pairs.clone().any(|(left, right)| simplify_text(left) == simplify_text(right))
        && !pairs.any(|(left, right)| is_same_identifier(left, right))
}

/// Returns the invoice or, without one, the reference.
pub fn get_label(payment: &NewPayment) -> &str {
    if payment.invoice.is_empty() { &payment.reference } else { &payment.invoice }
}

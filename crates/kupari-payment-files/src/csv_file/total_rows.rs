//! Finds the rows that repeat the sum of other rows, although they name a payee.

use std::collections::HashMap;

use kupari_files::table::{Record, Records};

use super::vocabulary::{MAX_TERM_BYTES, VOCABULARY, list_terms};
use crate::Row;
use crate::validate::Validator;

/// Some rows of a file.
#[derive(Clone, Copy, Default)]
struct Group {
    sum_minor: u128,
    row_count: usize,
    /// Those with a reference, a memo, an invoice, a shipment and a leg.
    text_counts: [usize; 5],
}

impl Group {
    fn add_row(&mut self, row: &Row) {
        self.sum_minor += u128::from(row.amount_minor);
        self.row_count += 1;
        (self.text_counts.iter_mut().zip(row.list_texts()))
            .for_each(|(count, text)| *count += usize::from(!text.is_empty()));
    }

    fn without_row(self, row: &Row) -> Self {
        Self {
            sum_minor: self.sum_minor - u128::from(row.amount_minor),
            row_count: self.row_count - 1,
            text_counts: std::array::from_fn(|index| {
                self.text_counts[index] - usize::from(!row.list_texts()[index].is_empty())
            }),
        }
    }

    /// Returns whether `row` has the sum of this group, and something else marks it as a total.
    fn is_summed_by(&self, row: &Row, record: &Record) -> bool {
        self.sum_minor == u128::from(row.amount_minor)
            && match self.row_count {
                // Two equal amounts are common.
                1 => record.iter_fields().any(|cell| is_bare_total(cell, row.payee())),
                _ => {
                    is_textless(row) && self.text_counts.contains(&self.row_count)
                        || record.iter_fields().any(|cell| is_total_label(cell, row.payee()))
                }
            }
    }
}

fn is_textless(row: &Row) -> bool {
    row.list_texts().iter().all(|text| text.is_empty())
}

/// Returns the words of `text` other than the name of `payee`.
fn list_label_terms(text: &str, payee: &str) -> Vec<String> {
    list_terms(&text.to_ascii_lowercase().replace(&payee.to_ascii_lowercase(), " "))
}

fn is_total_label(text: &str, payee: &str) -> bool {
    list_label_terms(text, payee).iter().any(|term| VOCABULARY.total_words.contains(term))
}

/// Returns whether `text` is a label such as `Subtotal for Acme`, with no number that could identify a payment.
fn is_bare_total(text: &str, payee: &str) -> bool {
    // Most ids end here, without an allocation.
    let count_digits = |text: &str| text.bytes().filter(u8::is_ascii_digit).count();
    if text.len() > 2 * MAX_TERM_BYTES || count_digits(text) > count_digits(payee) {
        return false;
    }
    let terms = list_label_terms(text, payee);
    let is_total = |term: &String| VOCABULARY.total_words.contains(term);
    terms.iter().any(is_total)
        && terms.iter().all(|term| is_total(term) || VOCABULARY.total_fillers.contains(term))
}

/// Adds an error for each row of `validator` whose id is only a total's label, and marks as suspect each that
/// seems to sum the rows above it or all others, of its payee or of the file. `records` has one for each row.
pub fn report_total_rows(records: Records, validator: &mut Validator) {
    let rows = std::mem::take(&mut validator.rows);
    // The key `None` stands for all payees.
    let (mut whole_groups, mut open_groups) =
        (HashMap::<_, Group>::new(), HashMap::<_, Group>::new());
    for row in &rows {
        for key in [None, Some(row.payee())] {
            whole_groups.entry(key).or_default().add_row(row);
        }
    }
    for (row, record) in rows.iter().zip(records) {
        let keys = [None, Some(row.payee())];
        let preceding = keys.iter().filter_map(|key| open_groups.get(key).copied());
        let mut groups = preceding.chain(keys.map(|key| whole_groups[&key].without_row(row)));
        if is_bare_total(row.id(), row.payee()) {
            let error =
                format!("the id {:?} marks a total; delete any total or footer row", row.id());
            validator.add_error(row.line, error);
        } else if let Some(group) = groups.find(|group| group.is_summed_by(row, &record)) {
            let cause = format!(
                "may be a total, because its amount is that of {} other rows together",
                group.row_count
            );
            validator.add_suspect_line(row.line, row.id(), cause);
        } else if row.id().contains(' ') && is_total_label(row.id(), row.payee()) {
            validator.add_suspect_line(row.line, row.id(), "may be a total, by its id");
        } else {
            keys.into_iter().for_each(|key| open_groups.entry(key).or_default().add_row(row));
            continue;
        }
        open_groups.remove(&Some(row.payee()));
    }
    validator.rows = rows;
}

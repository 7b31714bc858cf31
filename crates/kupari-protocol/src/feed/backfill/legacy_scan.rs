//! Proves that a payer has omitted no receipt of header format 1 or 2.
//!
//! Such a receipt does not show the payee's total before it. So a first pass over the pages only adds
//! the receipts up, until their sum reaches a certified total. That proves the total before each of them.

use std::collections::BTreeMap;

use kupari_types::Receipt;

use crate::state::Coverage;

/// The sum of a pair's payments below a sequence number.
#[derive(Clone, Copy, Default)]
pub(super) struct RunningTotal {
    pub next_sequence: u64,
    pub total: u128,
}

/// Receipts by first sequence number and amount, with the total before each. Each is a certified batch.
type Totals = BTreeMap<(u64, u128), u64>;

#[derive(Default)]
pub(super) struct LegacyScan {
    proven: Totals,
    /// The receipts of the first pass. The other fields are valid only while there is one.
    unproven: Totals,
    /// The `from_sequence` of the page that began the pass, and the coverage's total at that time.
    from_sequence: u64,
    covered_total: u64,
    scanned: RunningTotal,
    /// The cut when the pass began. A later one would recede while the payer goes on paying.
    certified: RunningTotal,
}

impl LegacyScan {
    /// Returns whether a first pass has begun, and has not reached a certified total.
    pub fn is_active(&self) -> bool {
        !self.unproven.is_empty()
    }

    /// Returns the payee's total before `receipt`, if that is proven.
    pub fn get_total_before(&self, receipt: &Receipt) -> Option<u64> {
        receipt.get_total_before().or_else(|| self.proven.get(&get_key(receipt)).copied())
    }

    /// Adds the verified `receipts` of the page at `from_sequence` to the pass, and calls `credit_receipt` for
    /// each new one. Returns the sequence number to query from instead, if earlier pages are needed again.
    pub fn scan_page(
        &mut self,
        coverage: &Coverage,
        certified: RunningTotal,
        from_sequence: u64,
        receipts: &[Receipt],
        mut credit_receipt: impl FnMut(&Receipt),
    ) -> Option<u64> {
        self.proven = self.proven.split_off(&(coverage.next_sequence, 0));
        let is_continued = self.is_active();
        if is_continued && self.covered_total != coverage.total {
            self.unproven.clear();
            return Some(self.from_sequence);
        }
        if !is_continued {
            // The receipts of a finished pass are delivered before the next one begins.
            if !self.proven.is_empty() {
                return None;
            }
            (self.from_sequence, self.covered_total) = (from_sequence, coverage.total);
            let total = coverage.total.into();
            self.scanned = RunningTotal { next_sequence: coverage.next_sequence, total };
            self.certified = certified;
        }
        for receipt in receipts {
            let sequences = receipt.get_sequences();
            if sequences.start < self.scanned.next_sequence {
                continue;
            }
            let Ok(total_before) = u64::try_from(self.scanned.total) else { break };
            let is_complete = match receipt.get_total_before() {
                Some(total) if total != total_before => break,
                Some(_) => true,
                None => {
                    credit_receipt(receipt);
                    self.unproven.insert(get_key(receipt), total_before);
                    let total = self.scanned.total + receipt.compute_amount();
                    self.scanned = RunningTotal { next_sequence: sequences.end, total };
                    total == self.certified.total && sequences.end <= self.certified.next_sequence
                }
            };
            if is_complete {
                self.proven.append(&mut self.unproven);
                return is_continued.then_some(self.from_sequence);
            }
        }
        None
    }
}

fn get_key(receipt: &Receipt) -> (u64, u128) {
    (receipt.get_sequences().start, receipt.compute_amount())
}

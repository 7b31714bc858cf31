//! How much of the cut the member's history explains.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::api::MissingRange;
use crate::message::ReceiptGap;

/// The part of one pair's certified total, in one direction, that the history accounts for.
///
/// Amounts are positive, so when `total` equals the cut's total no payment is missing. That is how
/// a member checks a counterparty's answers without trusting it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Coverage {
    /// The history has moved past the payments below this sequence number.
    pub next_sequence: u64,
    /// No payment below this sequence number is unaccounted for. From here to `next_sequence` the
    /// counterparty may have left out a receipt, which only the totals reveal.
    complete_sequence: u64,
    /// The sum of the payments that are accounted for.
    pub total: u64,
    /// Sequence numbers, end exclusive, among which some payments were reported without details.
    pub hole: Option<(u64, u64)>,
}

impl Coverage {
    /// Returns the first sequence number that a payment without details may have.
    pub fn get_first_unaccounted_sequence(&self) -> u64 {
        self.complete_sequence.max(1)
    }

    /// Returns whether a payment below the end of `gap` is not accounted for.
    pub fn is_before_end(&self, gap: &ReceiptGap) -> bool {
        self.next_sequence.max(1) < gap.next_sequence && self.total < gap.total
    }

    /// Accounts for `amount` more of the cut's `certified_total`.
    pub(crate) fn extend(&mut self, next_sequence: u64, amount: u64, certified_total: u64) {
        self.next_sequence = next_sequence;
        self.total += amount;
        if self.total == certified_total {
            self.complete_sequence = next_sequence;
        }
    }

    /// Accounts for every remaining payment up to the end of `range`.
    pub(crate) fn skip_range(&mut self, range: &MissingRange) {
        self.next_sequence = range.last_sequence + 1;
        self.complete_sequence = self.next_sequence;
        self.total += range.amount;
    }

    pub(crate) fn widen_hole(&mut self, first_sequence: u64) {
        let start = self.hole.map_or(first_sequence, |(start, _)| start.min(first_sequence));
        self.hole = Some((start, self.next_sequence));
    }

    pub(crate) fn narrow_hole(&mut self, next_sequence: u64) {
        self.hole =
            self.hole.map(|(_, end)| (next_sequence, end)).filter(|(start, end)| start < end);
    }
}

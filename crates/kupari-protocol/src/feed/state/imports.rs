//! The receipts that clients have imported, until their payments are in the cut and in the feed.

use std::collections::BTreeMap;
use std::sync::Arc;

use kupari_types::{AccountId, Receipt};

use crate::message::Direction::Incoming;
use crate::state::MemberState;

/// Verified receipts, by [`get_import_key`].
pub(crate) type ImportedReceipts = BTreeMap<(AccountId, u64), Arc<Receipt>>;

/// Returns the payer, and a number that increases along its chain. A batch of format 3 has a receipt
/// for each payment, and follows every batch of an older format.
pub(crate) fn get_import_key(receipt: &Receipt) -> (AccountId, u64) {
    let header = &receipt.certified.header;
    let position =
        if header.is_legacy() { header.index } else { 1 << 63 | receipt.get_sequences().start };
    (header.payer, position)
}

impl MemberState {
    pub(crate) fn imported_receipts(&self) -> &ImportedReceipts {
        &self.feed.imported_receipts
    }

    /// Iterates over the imported receipts of `payer`, in index order.
    pub(crate) fn iter_imported_receipts(
        &self,
        payer: AccountId,
    ) -> impl DoubleEndedIterator<Item = &Arc<Receipt>> {
        self.feed
            .imported_receipts
            .range((payer, 0)..=(payer, u64::MAX))
            .map(|(_, receipt)| receipt)
    }

    /// Returns the latest imported receipt of `payer`, if the cut has not reached its batch.
    pub fn find_unapplied_receipt(&self, payer: AccountId) -> Option<&Arc<Receipt>> {
        let latest = self.iter_imported_receipts(payer).next_back();
        latest.filter(|receipt| receipt.certified.header.index > self.chain.cut.get_index(payer))
    }

    /// Returns whether the total in the verified `receipt` shows that the feed lacks it, and nothing before it.
    pub(crate) fn is_next_receipt(&self, receipt: &Receipt) -> bool {
        let coverage = self.get_coverage(Incoming, receipt.payer());
        receipt.get_total_before() == Some(coverage.total)
            && receipt.get_sequences().start >= coverage.next_sequence
            && receipt.compute_amount()
                <= self.get_uncovered_amount(Incoming, receipt.payer()).into()
    }

    /// Returns whether the feed has reported the amount of the verified `receipt`. A payer that
    /// overstates the sum of a gap has it reported before its sequence numbers.
    pub(crate) fn has_reported_receipt(&self, receipt: &Receipt) -> bool {
        let (header, sequences) = (&receipt.certified.header, receipt.get_sequences());
        let last_sequence = if header.is_legacy() { sequences.start } else { sequences.end - 1 };
        last_sequence < self.get_coverage(Incoming, header.payer).next_sequence
            || header.index <= self.chain.cut.get_index(header.payer)
                && self.get_uncovered_amount(Incoming, header.payer) == 0
    }
}

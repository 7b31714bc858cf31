//! The receipts that clients have imported, until their payments are in the cut and in the feed.

use std::collections::BTreeMap;
use std::sync::Arc;

use kupari_types::{AccountId, Header, Receipt};

use crate::message::Direction::Incoming;
use crate::state::MemberState;

/// Verified receipts, by payer and batch index.
pub(crate) type ImportedReceipts = BTreeMap<(AccountId, u64), Arc<Receipt>>;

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

    /// Returns whether the feed has reported the amounts that the certified `header` pays the member.
    /// A payer that overstates the sum of a gap has them reported before their sequence numbers.
    pub(crate) fn has_reported_batch(&self, header: &Header) -> bool {
        header.first_sequence < self.get_coverage(Incoming, header.payer).next_sequence
            || header.index <= self.chain.cut.get_index(header.payer)
                && self.get_uncovered_amount(Incoming, header.payer) == 0
    }
}

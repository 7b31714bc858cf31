//! Tells replication how many nodes the member has published.

use kupari_types::ledger::AddressRecord;

use super::Node;
use crate::history::HistoryStore;

impl<H: HistoryStore> Node<H> {
    /// Takes, before the first input, the member's `record` in a view that is not in the log, and whether the
    /// node that it may have removed is declared lost.
    pub fn note_published_addresses(
        &mut self,
        record: Option<&AddressRecord>,
        is_removed_node_lost: bool,
    ) {
        self.published_node_count = record.map(|record| (record.serial, record.addresses.len()));
        self.is_removed_node_lost = is_removed_node_lost;
    }

    /// Runs before the leader releases anything. Without the ledger, only its working state has a recent view.
    pub(super) fn follow_node_count(&mut self) {
        let views = [
            Some(&**self.get_latest_ledger_view()),
            self.leader.as_ref().map(|it| it.ledger_view()),
        ];
        let records = views
            .into_iter()
            .flatten()
            .filter_map(|view| view.governance.addresses.get(&self.options.member));
        let latest = records.map(|record| (record.serial, record.addresses.len())).max();
        self.published_node_count = self.published_node_count.max(latest);
        let count = self.published_node_count.map(|(_, count)| count);
        self.replica.set_published_node_count(count, self.ledger_update.is_some());
        // An admission's record has the serial 0. A pair's log and register show a former third node without a record.
        let may_be_reduced =
            matches!(self.published_node_count, Some((1.., 1))) || self.options.replicas.len() == 2;
        if may_be_reduced && !self.is_removed_node_lost {
            self.replica.wait_for_removed_writer();
            if self.published_node_count >= Some((AddressRecord::REDUCTION_FLAG, 0)) {
                // The witnesses may answer before the first block arrives.
                let view = self.get_latest_ledger_view();
                let account = view.find_account(self.options.member).filter(|_| view.height > 0);
                let may_be_sealed = account.is_none_or(|account| account.generation > 0);
                self.replica.note_reduction(may_be_sealed);
            }
        }
    }
}

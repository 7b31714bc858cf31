//! Tells replication how many nodes the member has published.

use super::Node;
use crate::history::HistoryStore;

impl<H: HistoryStore> Node<H> {
    /// Makes this node, before the first input, wait if the removed node of its pair wrote alone.
    pub fn wait_for_removed_writer(&mut self) {
        self.replica.wait_for_removed_writer();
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
    }
}

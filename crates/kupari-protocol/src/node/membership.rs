//! Passes each change of the membership to the parts of a node that outlast its leader.

use std::sync::Arc;

use kupari_types::Membership;
use kupari_types::ledger::LedgerView;

use super::Node;
use crate::history::HistoryStore;

impl<H: HistoryStore> Node<H> {
    /// Returns the membership as of the latest block that this node knows.
    pub fn membership(&self) -> &Arc<Membership> {
        &self.membership
    }

    /// Takes the roster of `view`, if it is a later one.
    pub(super) fn follow_view(&mut self, view: &LedgerView) {
        let roster = &view.governance.roster;
        if roster.is_later_than(self.membership.roster()) {
            self.membership = self.membership.with_roster(roster);
            let (epoch, committee) = (roster.epoch(), &self.membership.committee);
            tracing::info!(
                epoch,
                member_count = committee.member_count(),
                "the membership has changed"
            );
            self.replica.set_committee_version(self.membership.get_committee_version());
            self.witness.set_membership(&self.membership);
            self.witness_caller.set_membership(&self.membership, view);
            self.watcher.set_membership(&self.membership);
        }
    }

    /// Follows the latest view, and gives the leader what its report on a handover needs of the witness.
    pub(super) fn follow_membership(&mut self) {
        self.follow_view(&self.get_latest_ledger_view().clone());
        let epoch = self.membership.epoch();
        if let Some(handover) = self.leader.as_mut().map(|leader| &mut leader.handover)
            && handover.witness_requests.as_ref().is_none_or(|(earlier, _)| *earlier < epoch)
        {
            handover.witness_requests = self.witness.list_final_requests().map(|it| (epoch, it));
        }
    }
}

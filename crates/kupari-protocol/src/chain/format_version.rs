//! The gate for the records and messages of format version 9.

use crate::step::Step;

impl Step {
    /// Returns whether this member may write records and send messages that version 8 cannot decode.
    pub fn is_version_9_active(&self) -> bool {
        self.state().ledger().governance.upgrade.is_version_9_active()
    }

    /// Observes a view in which format version 9 is active.
    #[cfg(test)]
    pub fn activate_version_9(&mut self) {
        let mut view = kupari_types::ledger::LedgerView::clone(self.state().ledger());
        std::sync::Arc::make_mut(&mut view.governance).upgrade.active_version = 9;
        self.record(super::record::ChainRecord::ObserveView(view.into()));
    }
}

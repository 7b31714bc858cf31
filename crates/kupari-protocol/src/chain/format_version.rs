//! The gate for the records and messages of format version 9.

use crate::step::Step;

impl Step {
    /// Returns whether this member may write records and send messages that version 8 cannot decode.
    #[allow(dead_code)]
    pub fn is_version_9_active(&self) -> bool {
        self.state().ledger().governance.upgrade.is_version_9_active()
    }
}

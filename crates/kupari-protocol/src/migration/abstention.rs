//! Starts the abstention that release 0.1.0 lacked.

use std::io;

use kupari_replication::Snapshot;

use crate::history::{HistoryBody, HistoryPosition, HistoryStore};
use crate::safety::Abstention;
use crate::state::MemberState;

impl MemberState {
    /// Starts abstaining if `snapshot`, from which this state was decoded, has version 2 and follows
    /// a rollback in `history`.
    ///
    /// Release 0.1.0 voted again after a rollback, and its snapshots show only one that the latest
    /// recovery found. Replaying any rollback from the log starts an abstention, so a sibling with an
    /// earlier snapshot reaches the same state. No index has these entries, so the history is scanned.
    pub(crate) fn migrate_abstention(
        &mut self,
        snapshot: &Snapshot,
        history: &mut dyn HistoryStore,
    ) -> io::Result<()> {
        if !Self::needs_history_scan(snapshot)? {
            return Ok(());
        }
        let (mut position, end) = (HistoryPosition::default(), Self::read_history_end(snapshot)?);
        tracing::info!(byte_count = end.offset, "scanning the history of 0.1.0 for a rollback");
        while position != end && self.chain.abstention.is_none() {
            let (entry, next_position) = history.read(position)?;
            if matches!(entry.body, HistoryBody::RolledBack(_)) {
                self.chain.abstention = Some(Abstention::AwaitingHeight);
            }
            position = next_position;
        }
        Ok(())
    }
}

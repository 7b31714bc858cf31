//! The ids of payments that uncommitted records put in the history.
//!
//! Such a payment has left the working outbox, and may never have reached the committed one. Without
//! this set, a retry in that interval would find its id nowhere, and be paid again.

use std::collections::HashMap;

use super::gate::Gate;

/// Maps each id to the number of entries that this leader had created before its record.
#[derive(Default)]
pub(super) struct FinishedIds(HashMap<String, u64>);

impl FinishedIds {
    /// Keeps `id` until the next entry that `gate` creates is applied.
    pub fn insert(&mut self, gate: &Gate, id: &str) {
        self.0.insert(id.to_owned(), gate.entry_count());
    }

    pub fn contains(&self, id: &str) -> bool {
        self.0.contains_key(id)
    }

    /// Drops the ids whose entries have left `gate` for the committed state and the history.
    pub fn remove_applied(&mut self, gate: &Gate) {
        let applied_count = gate.entry_count() - gate.get_backlog() as u64;
        self.0.retain(|_, earlier_count| *earlier_count >= applied_count);
    }
}

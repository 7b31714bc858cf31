//! The one answer to whether the member has used a payment id.
//!
//! An id enters the registry's memory when the leader first uses it, and leaves only after the
//! history's index has it. Nothing in between moves it, so the answer does not depend on how far the
//! payment has got, nor on the order in which certificates, commits and requests arrive. Only the
//! leader accepts payments, so no id is accepted twice.

use std::io;

use hashbrown::HashMap;

use crate::history::query::find_id_state;
use crate::history::{HistoryEntry, HistoryStore, IdState};
use crate::state::Outbox;

pub(crate) struct IdRegistry {
    /// The ids whose latest state the history's index does not have yet.
    unindexed: HashMap<Box<str>, IdState>,
}

impl IdRegistry {
    /// `outbox` is the state after the whole log, and `unapplied_entries` are what the log has yet
    /// to add to the history.
    pub fn new(outbox: &Outbox, unapplied_entries: &[HistoryEntry]) -> Self {
        let payments = outbox.list_payments(0, false, usize::MAX).into_iter();
        let unindexed = payments.map(|(_, payment)| (payment.id().into(), IdState::Used)).collect();
        let mut registry = Self { unindexed };
        unapplied_entries.iter().for_each(|entry| registry.note_recorded(entry));
        registry
    }

    pub fn find_state(&self, history: &mut dyn HistoryStore, id: &str) -> io::Result<IdState> {
        self.unindexed.get(id).map_or_else(|| find_id_state(history, id), |&state| Ok(state))
    }

    /// Takes the id of a payment that the leader is about to accept.
    pub fn note_accepted(&mut self, id: &str) {
        self.unindexed.insert(id.into(), IdState::Used);
    }

    /// Takes an entry that the history gets once its record is committed.
    pub fn note_recorded(&mut self, entry: &HistoryEntry) {
        let state = entry.get_id_state();
        for id in entry.get_payment_ids() {
            if self.unindexed.get(id) != Some(&state) {
                self.unindexed.insert(id.into(), state);
            }
        }
    }

    /// Takes an entry that the history has appended.
    pub fn note_indexed(&mut self, entry: &HistoryEntry) {
        for id in entry.get_payment_ids() {
            if self.unindexed.get(id) == Some(&entry.get_id_state()) {
                self.unindexed.remove(id);
            }
        }
    }
}

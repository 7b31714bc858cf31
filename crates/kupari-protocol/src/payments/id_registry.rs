//! The one answer to whether the member has used a payment id.
//!
//! An id enters the registry's memory when the leader first uses it, and leaves only after the
//! history's index has it. Nothing in between moves it, so the answer does not depend on how far the
//! payment has got, nor on the order in which certificates, commits and requests arrive. Only the
//! leader accepts payments, so no id is accepted twice.
//!
//! Ids that differ only in Unicode normalization are spellings of one id. The first is stored, and
//! [`IdRegistry::resolve_id`] puts it into each later request, so all other code compares bytes.

use std::borrow::Cow;
use std::io;

use hashbrown::HashMap;
use hashbrown::hash_map::EntryRef;
use kupari_types::MAX_ID_BYTES;
use kupari_types::text::{find_other_normal_form, may_have_equivalent, normalize_text};

use crate::history::query::{find_id_spelling, find_recovered_spelling};
use crate::history::{HistoryEntry, HistoryStore, IdState};
use crate::state::Outbox;

/// The longest NFC form of a valid id. NFC expands UTF-8 by a factor of at most 3.
pub(crate) const MAX_NORMALIZED_ID_BYTES: usize = 3 * MAX_ID_BYTES;

pub(crate) struct IdRegistry {
    /// The ids whose latest state the history's index does not have yet.
    unindexed: HashMap<Box<str>, IdState>,
    /// Those of them that are not in NFC, by their NFC form.
    spellings: HashMap<String, String>,
}

impl IdRegistry {
    /// `outbox` is the state after the whole log, and `unapplied_entries` are what the log has yet
    /// to add to the history.
    pub fn new(outbox: &Outbox, unapplied_entries: &[HistoryEntry]) -> Self {
        let mut registry = Self { unindexed: HashMap::new(), spellings: HashMap::new() };
        unapplied_entries.iter().for_each(|entry| registry.note_recorded(entry));
        // A payment may be in the outbox after an entry has cancelled its id.
        for (_, payment) in outbox.list_payments(0, false, usize::MAX) {
            registry.note_accepted(payment.id());
        }
        registry
    }

    /// Returns the state of `id`, and replaces it with the spelling that is in use, if one is.
    pub fn resolve_id(
        &self,
        history: &mut dyn HistoryStore,
        id: &mut String,
    ) -> io::Result<IdState> {
        // No payment has this spelling, but one may have a shorter spelling.
        if id.len() > MAX_ID_BYTES {
            *id = normalize_text(id).into_owned();
        }
        if id.len() > MAX_NORMALIZED_ID_BYTES {
            return Ok(IdState::Unused);
        }
        // Version 0.1.0 may have accepted several spellings, each of which keeps its own payment.
        let mut state = self.find_state(history, id)?;
        if !may_have_equivalent(id) {
            return Ok(state);
        } else if state == IdState::Used {
            if !self.unindexed.contains_key(id.as_str())
                && let Some(paid_id) = find_recovered_spelling(history, id)?
            {
                *id = paid_id;
            }
            return Ok(state);
        }
        let normalized_id = normalize_text(id).into_owned();
        let spellings = [
            self.spellings.get(&*normalized_id).cloned(),
            find_id_spelling(history, &normalized_id)?,
            Some(normalized_id),
        ];
        // A forgotten payment can be recovered after another spelling of its id was cancelled.
        for spelling in spellings.into_iter().flatten() {
            if spelling != *id
                && let other_state = self.find_state(history, &spelling)?
                && other_state > state
            {
                (*id, state) = (spelling, other_state);
            }
        }
        Ok(state)
    }

    /// Returns the spelling under which the outbox has `id`, if it has it.
    pub fn get_queued_spelling<'a>(&'a self, id: &'a str) -> Cow<'a, str> {
        if self.unindexed.contains_key(id) {
            return id.into();
        }
        let normalized_id = normalize_text(id);
        self.spellings.get(&*normalized_id).map_or(normalized_id, Cow::from)
    }

    fn find_state(&self, history: &mut dyn HistoryStore, id: &str) -> io::Result<IdState> {
        self.unindexed.get(id).map_or_else(|| history.find_id_state(id), |&state| Ok(state))
    }

    /// Takes the id of a payment that the leader is about to accept.
    pub fn note_accepted(&mut self, id: &str) {
        self.insert_id(id, IdState::Used);
    }

    /// Takes the id of a queued payment that the leader removes without a history entry.
    pub fn note_dropped(&mut self, id: &str) {
        self.unindexed.remove(id);
        self.spellings.remove(&*normalize_text(id));
    }

    /// Takes an entry that the history gets once its record is committed.
    pub fn note_recorded(&mut self, entry: &HistoryEntry) {
        let state = entry.get_id_state();
        for id in entry.get_payment_ids() {
            if self.unindexed.get(id) != Some(&state) {
                self.insert_id(id, state);
            }
        }
    }

    /// Takes an entry that the history has appended.
    pub fn note_indexed(&mut self, entry: &HistoryEntry) {
        let state = entry.get_id_state();
        for id in entry.get_payment_ids() {
            if let EntryRef::Occupied(unindexed) = self.unindexed.entry_ref(id)
                && *unindexed.get() == state
            {
                unindexed.remove();
                if let Some(normalized_id) = find_other_normal_form(id)
                    && self.spellings.get(&normalized_id).is_some_and(|spelling| spelling == id)
                {
                    self.spellings.remove(&normalized_id);
                }
            }
        }
    }

    fn insert_id(&mut self, id: &str, state: IdState) {
        self.unindexed.insert(id.into(), state);
        self.spellings.extend(find_other_normal_form(id).map(|key| (key, id.to_owned())));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::{HistoryBody, MemoryHistory};

    fn resolve_spelling(registry: &IdRegistry, spelling: &str) -> (IdState, String) {
        let mut id = spelling.to_owned();
        (registry.resolve_id(&mut MemoryHistory::default(), &mut id).unwrap(), id)
    }

    #[test]
    fn spelling_above_the_length_limit_resolves_to_the_payment() {
        // NFD triples a Hangul syllable, and NFC doubles U+0958.
        for (short, long) in
            [("\u{c6b4}", "\u{110b}\u{116e}\u{11ab}"), ("\u{958}", "\u{915}\u{93c}")]
        {
            let mut registry = IdRegistry::new(&Outbox::default(), &[]);
            registry.note_accepted(&short.repeat(66));
            let expected = (IdState::Used, short.repeat(66));
            assert_eq!(resolve_spelling(&registry, &long.repeat(66)), expected);
        }
    }

    #[test]
    fn payment_takes_precedence_over_a_cancelled_spelling() {
        let cancelled_id = "A\u{30a}";
        let body = HistoryBody::CancelledId(cancelled_id.to_owned());
        let entries = [HistoryEntry { time_ms: 0, body }];
        for paid_id in ["\u{c5}", "\u{212b}"] {
            let mut registry = IdRegistry::new(&Outbox::default(), &entries);
            registry.note_accepted(paid_id);
            assert_eq!(resolve_spelling(&registry, cancelled_id), (IdState::Used, paid_id.into()));
        }
    }

    #[test]
    fn each_stored_spelling_resolves_to_itself() {
        let (mut history, spellings) =
            (MemoryHistory::default(), ["\u{c5}", "A\u{30a}", "\u{212b}"]);
        for id in spellings {
            let body = HistoryBody::CancelledId(id.to_owned());
            history.append(HistoryEntry { time_ms: 0, body }.into()).unwrap();
        }
        let registry = IdRegistry::new(&Outbox::default(), &[]);
        for expected in spellings {
            let mut id = expected.to_owned();
            assert_eq!(registry.resolve_id(&mut history, &mut id).unwrap(), IdState::Cancelled);
            assert_eq!(id, expected);
        }
    }
}

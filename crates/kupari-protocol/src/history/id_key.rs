//! The keys under which the history has the member's own payment ids.

use kupari_types::text::{find_other_normal_form, may_have_equivalent, normalize_text};

use super::query::{OwnPayment, iter_own_payments};
use super::{HistoryBody, HistoryEntry};

/// Selects an id of the member's own payments.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IdKey<'a> {
    /// The id, or its NFC form.
    pub text: &'a str,
    /// Whether the key selects the ids that are not in NFC and have the NFC form `text`.
    pub is_normalized: bool,
}

impl<'a> IdKey<'a> {
    /// Returns the key of exactly this `id`.
    pub fn from_id(id: &'a str) -> Self {
        Self { text: id, is_normalized: false }
    }

    pub(super) fn from_normal_form(normalized_id: &'a str) -> Self {
        Self { text: normalized_id, is_normalized: true }
    }

    /// Returns the id's key that `key` of [`HistoryEntry::get_index_keys`] encodes, if it is one.
    pub fn decode_key(key: &'a [u8]) -> Option<Self> {
        let (prefix @ (b'i' | b'n'), text) = key.split_first()? else { return None };
        Some(Self { text: str::from_utf8(text).ok()?, is_normalized: *prefix == b'n' })
    }

    pub(super) fn encode_key(self) -> Vec<u8> {
        [if self.is_normalized { b"n" } else { b"i" }, self.text.as_bytes()].concat()
    }

    /// Returns whether an entry with `id` has this key.
    pub fn matches_id(self, id: &str) -> bool {
        match self.is_normalized {
            true => find_other_normal_form(id).is_some_and(|normalized| normalized == self.text),
            false => id == self.text,
        }
    }

    /// Calls `visit` with each key that resolving a client's `id` looks up first.
    pub fn visit_lookups(id: &str, mut visit: impl FnMut(IdKey<'_>)) {
        visit(IdKey::from_id(id));
        if may_have_equivalent(id) {
            let normalized_id = normalize_text(id);
            visit(IdKey::from_normal_form(&normalized_id));
            if normalized_id != id {
                visit(IdKey::from_id(&normalized_id));
            }
        }
    }
}

impl HistoryEntry {
    /// Calls `visit` with each key of each id of the entry, and the index of that id.
    pub fn visit_id_keys(&self, mut visit: impl FnMut(u32, IdKey<'_>)) {
        for (index, id) in (0..).zip(self.get_payment_ids()) {
            visit(index, IdKey::from_id(id));
            if let Some(normalized_id) = find_other_normal_form(id) {
                visit(index, IdKey::from_normal_form(&normalized_id));
            }
        }
    }

    /// Returns the entry's id at `index`, and its payment unless it was cancelled without one.
    pub fn find_id_at(&self, index: usize) -> Option<(&str, Option<OwnPayment>)> {
        let (id, skip_count) = match &self.body {
            HistoryBody::Sent(batch) => (batch.payments.get(index)?.id(), index),
            _ => (*self.get_payment_ids().get(index)?, 0),
        };
        Some((id, iter_own_payments(self, skip_count, |other| other == id).next()))
    }

    /// Returns the keys under which a [`HistoryStore`](super::HistoryStore) indexes this entry.
    pub fn get_index_keys(&self) -> Vec<Vec<u8>> {
        let mut keys = Vec::new();
        self.visit_id_keys(|_, key| keys.push(key.encode_key()));
        keys.extend(self.get_ordered_keys());
        keys
    }
}

//! Finds unfinished payments by id.

use std::hash::BuildHasher;
use std::sync::Arc;

use hashbrown::{DefaultHashBuilder, HashTable};

use super::Ticket;
use crate::history::AcceptedPayment;

/// A map from id to ticket. It shares each id with its payment, and stores the id's hash so that
/// growing the table reads no payment. Only the member's own clients choose the ids.
#[derive(Clone, Debug, Default)]
pub(super) struct TicketIndex {
    entries: HashTable<Entry>,
    hasher: DefaultHashBuilder,
}

#[derive(Clone, Debug)]
struct Entry {
    hash: u64,
    ticket: Ticket,
    payment: Arc<AcceptedPayment>,
}

impl TicketIndex {
    pub fn get(&self, id: &str) -> Option<Ticket> {
        let hash = self.hasher.hash_one(id);
        let entry = self.entries.find(hash, |it| it.hash == hash && it.payment.id() == id);
        entry.map(|entry| entry.ticket)
    }

    pub fn iter_tickets(&self) -> impl Iterator<Item = Ticket> {
        self.entries.iter().map(|entry| entry.ticket)
    }

    /// Adds a `payment` whose id is not in the index.
    pub fn insert(&mut self, ticket: Ticket, payment: Arc<AcceptedPayment>) {
        let hash = self.hasher.hash_one(payment.id());
        self.entries.insert_unique(hash, Entry { hash, ticket, payment }, |entry| entry.hash);
    }

    pub fn remove(&mut self, ticket: Ticket, payment: &AcceptedPayment) {
        let hash = self.hasher.hash_one(payment.id());
        if let Ok(entry) = self.entries.find_entry(hash, |entry| entry.ticket == ticket) {
            entry.remove();
        }
    }
}

impl PartialEq for TicketIndex {
    fn eq(&self, other: &Self) -> bool {
        self.entries.len() == other.entries.len()
            && self.entries.iter().all(|it| other.get(it.payment.id()) == Some(it.ticket))
    }
}

impl Eq for TicketIndex {}

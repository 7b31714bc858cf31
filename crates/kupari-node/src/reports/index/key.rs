//! The keys of the search index. Two bits give the kind of a key, and 38 bits its value. The hash of an
//! id or a text continues in the highest 24 bits, which only the directory uses.

use std::ops::RangeInclusive;

use kupari_client::api::{Direction, PaymentStatus};
use kupari_types::text::simplify_text;
use kupari_types::{AccountId, Header};
use xxhash_rust::xxh3::xxh3_64;

use crate::reports::Topic;

const VALUE_BITS: u32 = 38;
/// The bits of a key that a posting has.
const POSTING_BITS: u32 = VALUE_BITS + 2;
/// Fits every member and the ledger. Light accounts share the remaining values.
const MEMBER_BITS: u32 = 11;
const _: () = assert!(kupari_types::MAX_MEMBER_COUNT < 1 << MEMBER_BITS);

fn get_party_value(account: AccountId) -> u64 {
    let first_value = kupari_types::MAX_MEMBER_COUNT + 1;
    let fold_index = |index| first_value + index % ((1 << MEMBER_BITS) - first_value);
    account.light_index().map_or(account.index(), fold_index) as u64
}

/// Selects the entries with a payment that has some property. Keys may collide, so a reader
/// checks the payments themselves. Texts are simplified, so the keys of a text's
/// [spellings](kupari_types::text::iter_spellings) serve every `TextMatch`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::reports) struct Key(pub(super) u64);

/// The direction and the final status of a payment, as the history records them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::reports) struct Class(pub Direction, pub PaymentStatus);

impl Class {
    pub const ALL: [Self; 5] = [
        Self(Direction::Incoming, PaymentStatus::Saved),
        Self(Direction::Outgoing, PaymentStatus::Saved),
        Self(Direction::Outgoing, PaymentStatus::Refused),
        Self(Direction::Outgoing, PaymentStatus::Cancelled),
        Self(Direction::Outgoing, PaymentStatus::Expired),
    ];
}

impl Key {
    fn new(kind: u64, value: u64) -> Self {
        Self(kind << VALUE_BITS | value & ((1 << VALUE_BITS) - 1))
    }

    fn from_hash(kind: u64, hash: u64) -> Self {
        Self(Self::new(kind, hash).0 | hash >> POSTING_BITS << POSTING_BITS)
    }

    /// Returns a value by which keys sort like their postings.
    pub fn get_posting_order(self) -> u64 {
        self.0.rotate_right(POSTING_BITS)
    }

    /// Returns whether this is the key of an id, a text or a fingerprint.
    pub(super) fn is_lookup(self) -> bool {
        matches!(self.0 >> VALUE_BITS & 3, 1 | 2)
    }

    pub fn from_party(class: Class, counterparty: AccountId) -> Self {
        let class_index = Class::ALL.iter().take_while(|&&other| other != class).count() as u64;
        Self::new(0, class_index << MEMBER_BITS | get_party_value(counterparty))
    }

    /// Returns the keys of `class` with `counterparty`, or with any.
    pub fn select_parties(class: Class, counterparty: Option<AccountId>) -> RangeInclusive<Self> {
        let first = counterparty.unwrap_or(AccountId(0));
        let last = counterparty.unwrap_or(AccountId((1 << MEMBER_BITS) - 1));
        Self::from_party(class, first)..=Self::from_party(class, last)
    }

    /// Takes the place of a class of payments.
    pub fn from_topic(topic: Topic) -> Self {
        Self::new(0, (Class::ALL.len() as u64) << MEMBER_BITS | topic as u64)
    }

    pub fn from_id(id: &str) -> Self {
        Self::from_hash(1, xxh3_64(simplify_text(id).as_bytes()))
    }

    /// Returns the key of the remittance text at `index`. An empty text is not indexed.
    pub fn from_text(index: usize, text: &str) -> Option<Self> {
        (!text.is_empty())
            .then(|| Self::from_hash(2, xxh3_64(simplify_text(text).as_bytes()) ^ index as u64))
    }

    /// Returns the key of the outgoing payments that record a fingerprint with `hash`.
    pub fn from_fingerprint(hash: u64) -> Self {
        Self::from_hash(2, hash)
    }

    /// Returns the key of the late details of the batch `header`.
    pub fn from_late_batch(header: &Header) -> Self {
        Self::new(3, header.index << MEMBER_BITS | get_party_value(header.payer))
    }
}

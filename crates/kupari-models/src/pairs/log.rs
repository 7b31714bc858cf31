//! A fixed-capacity replicated log.

use std::hash::{Hash, Hasher};

/// Identifies one claim. It is below 8.
pub type Ballot = u8;

/// A ballot and, in the low two bits, the number of elections since its claim.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
pub struct Term(u8);

impl Term {
    pub fn from_ballot(ballot: Ballot) -> Self {
        Self(ballot << 2)
    }

    pub fn get_ballot(self) -> Ballot {
        self.0 >> 2
    }

    pub fn get_successor(self) -> Self {
        Self(self.0 + 1)
    }
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    /// Begins a term whose leader was a voter.
    #[default]
    Takeover,
    /// Begins a term whose log may be old.
    Recovery,
    /// A detected rollback: the member reports it, holds its queue and abstains.
    Rollback,
    Acceptance,
    /// Cancels the payment that the initial log accepted.
    Cancellation,
    /// A non-opening header that pays the payment that the initial log accepted.
    PaymentHeader,
    /// Any other non-opening header.
    EmptyHeader,
    /// An incoming payment. Its position is its cursor.
    Event,
    /// `LockX` and `LockY` lock conflicting headers of another payer.
    LockX,
    LockY,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position {
    pub term: Term,
    pub length: u8,
}

#[derive(Clone, Copy, Default)]
pub struct Log {
    entries: [(Term, Kind); 14],
    pub length: u8,
}

impl Hash for Log {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let pack = |packed: u128, &(term, kind): &(Term, Kind)| {
            packed << 9 | u128::from(term.0) << 4 | kind as u128
        };
        self.as_slice().iter().fold(0_u128, pack).hash(hasher);
    }
}

impl Log {
    pub fn as_slice(&self) -> &[(Term, Kind)] {
        &self.entries[..self.length as usize]
    }

    pub fn push(&mut self, term: Term, kind: Kind) {
        self.entries[self.length as usize] = (term, kind);
        self.length += 1;
    }

    pub fn get_prefix(&self, length: u8) -> Self {
        Self { length: length.min(self.length), ..*self }
    }

    pub fn get_position(&self) -> Position {
        let term = self.as_slice().last().map(|&(term, _)| term).unwrap_or_default();
        Position { term, length: self.length }
    }

    pub fn get_ballot(&self) -> Ballot {
        self.get_position().term.get_ballot()
    }

    pub fn get_last_kind(&self) -> Option<Kind> {
        self.as_slice().last().map(|entry| entry.1)
    }

    pub fn contains_position(&self, position: Position) -> bool {
        self.get_prefix(position.length).get_position() == position
    }

    pub fn starts_with(&self, prefix: &Self) -> bool {
        self.as_slice().starts_with(prefix.as_slice())
    }

    /// Returns the position of the last entry of one of `kinds`, or the empty log's position.
    pub fn find_last(&self, kinds: &[Kind]) -> Position {
        let index = self.as_slice().iter().rposition(|entry| kinds.contains(&entry.1));
        self.get_prefix(index.map_or(0, |index| index as u8 + 1)).get_position()
    }

    pub fn has_kind(&self, kind: Kind) -> bool {
        self.find_last(&[kind]).length > 0
    }
}

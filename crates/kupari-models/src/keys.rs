//! One account whose owner freezes and replaces a stolen node key.
//!
//! The thief has no state besides its keys: it signs every header and transaction with them, at any
//! time, and replays the owner's transactions. A Byzantine member submits its headers. The rules
//! are in `journal/decisions/owner-keys.md`.

mod actions;
mod ledger;
mod rules;
mod state;
mod tests;

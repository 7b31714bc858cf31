//! One pair's witness register across one handover, with a quorum per committee.
//!
//! Each committee has one Byzantine witness without state: it acknowledges every request, and
//! replays proposed records to nodes and to the ledger. A claim may start at any time with a stale
//! committee. The model `pairs` covers the logs and restarts of the pair. The rules are in
//! `journal/decisions/witness-handover.md`.

mod actions;
mod claims;
mod properties;
mod rules;
mod state;
mod tests;

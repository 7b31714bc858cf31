//! The ledger's votes, readiness and dissolution, for four founders and one candidate.
//!
//! Any owner may send any request at any time, and any member's nodes may stop for good. The handover itself is
//! one step here. The rules are in `journal/decisions/admitting-members.md` and `building-the-handover.md`.

mod actions;
mod rules;
mod state;
mod tests;

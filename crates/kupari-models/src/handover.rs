//! One payer's chain across changes of the committee, of a member's key, and of the header format.
//!
//! Byzantine members have no state: they sign and report everything, as does an unbonded key. Views
//! lag arbitrarily, and a header counts as saved as soon as its certificate can be formed. The
//! rules are in `journal/decisions/committee-handover.md`.

mod actions;
mod headers;
mod ledger;
mod member;
mod migration;
mod properties;
mod replacement;
mod rules;
mod state;
mod tests;

//! Checkpoints that span several blocks, and the deadlines of seals that wait for them.
//!
//! Three payers have fixed chains of certified payments. One honest member and one Byzantine sender
//! upload cuts of them. A deadline may become due at any time, so a round may outlast any window.
//! The rules are in `journal/decisions/checkpoint-uploads.md`.

mod actions;
mod cuts;
mod ledger;
mod member;
mod properties;
mod rules;
mod state;
mod tests;

//! The timing of the seals that members demand to end a handover.
//!
//! Every index is relative to the accepted head, so a busy payer's chain is unbounded, and an
//! endless postponement is a cycle. The adversary acts between blocks, and honest parties react
//! once per block. The rules are in `journal/decisions/demanded-seals.md`.

mod actions;
mod block;
mod rules;
mod state;
mod tests;

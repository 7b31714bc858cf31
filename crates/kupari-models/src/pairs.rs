//! Failover of a two-node member, with the other members as witnesses.
//!
//! Any two witness quorums share an honest member. The model keeps only that member, in its worst
//! form: a pair. All other witnesses acknowledge everything, and may reveal any record that was sent.
//!
//! No action is ever forced, and a claim may start at any time. This covers pauses, false timeouts
//! and every link failure. A request can take effect without its reply, which covers one-way links.

mod actions;
mod chain;
mod claims;
mod log;
mod properties;
mod replication;
mod rules;
mod state;
mod system;
mod tests;

//! Explicit-state models of the protocols. The crate has only tests, and links no product code.

#![cfg(test)]

mod claims;
mod demands;
mod handover;
mod keys;
mod mutations;
mod pairs;
mod safety;
mod search;
mod uploads;
mod votes;
mod witnesses;

//! Explicit-state models of the protocols. The crate has only tests, and links no product code.

#![cfg(test)]

mod pairs;
mod safety;

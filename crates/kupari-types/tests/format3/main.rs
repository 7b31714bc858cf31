//! Tests of header format 3.

mod chain;
mod fixture;
mod golden;
mod proofs;

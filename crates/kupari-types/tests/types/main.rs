//! Tests of the public API of `kupari-types`, with real signatures.

mod ancestry;
mod batch;
mod cut;
mod decoding;
mod expansion;
mod fixture;
mod format;
mod genesis;
mod membership;
mod receipt;
mod receipt_group;
mod signatures;

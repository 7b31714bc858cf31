//! Tests of the public API of `kupari-types`, with real signatures.

mod batch;
mod committee;
mod cut;
mod decoding;
mod fixture;
mod format;
mod genesis;
mod receipt;
mod receipt_group;
mod signatures;

//! The signed values and the contract state of release 0.1.0, and the ledger's answers of format version 8.
//! See `fixtures/README.md`.

mod contract;
mod signed;
mod version_8;

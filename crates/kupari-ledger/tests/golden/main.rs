//! The signed values and the contract state of release 0.1.0. See `fixtures/README.md`.

mod contract;
mod signed;

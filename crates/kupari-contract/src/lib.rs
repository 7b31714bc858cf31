//! The ledger's rules, as deterministic state machines that do no I/O.
//!
//! A [`Mempool`] admits [`AuthenticatedTransaction`]s and selects each block's share of them
//! within the [`Limits`]. The [`Contract`] executes that selection. The two are separate so that a
//! server can admit transactions while a block executes; [`MemoryLedger`] joins them for callers
//! with one thread.

mod account;
mod admission;
mod checkpoint;
mod contract;
mod demands;
mod deposit_index;
mod handover;
mod limits;
mod memory_ledger;
mod mempool;
mod node_keys;
mod owners;
mod restore;
mod seal;
mod settlement;
mod transaction;
mod transfers;
mod upgrade;
pub mod v1;
pub mod v7;

pub use contract::{Contract, ContractState, ExecutedBlock, ExecutionError};
pub use deposit_index::DepositIndex;
pub use limits::{Limits, MAX_BLOCK_BYTES};
pub use memory_ledger::MemoryLedger;
pub use mempool::Mempool;
pub use restore::{HeadPool, IncompleteCut};
pub use settlement::{MaturedCut, compute_max_maturity_height};
pub use transaction::{AdmissionError, AuthenticatedTransaction};

//! The ledger's rules, as deterministic state machines that do no I/O.
//!
//! A [`Mempool`] admits [`AuthenticatedTransaction`]s and selects each block's share of them
//! within the [`Limits`]. The [`Contract`] executes that selection. The two are separate so that a
//! server can admit transactions while a block executes; [`MemoryLedger`] joins them for callers
//! with one thread.

mod account;
mod admission;
mod checkpoint;
mod checkpoint_parts;
mod contract;
mod demands;
mod deposit_index;
mod frozen_seal;
mod handover;
mod incoming_index;
mod light;
mod limits;
mod memory_ledger;
mod mempool;
mod node_keys;
mod owners;
mod restore;
mod seal;
mod settlement;
mod state_encoding;
mod transaction;
mod transfers;
mod upgrade;
pub mod v1;
pub mod v7;

pub use checkpoint_parts::split_checkpoint;
pub use contract::{Contract, ContractState, ExecutedBlock, ExecutionError};
pub use deposit_index::DepositIndex;
pub use frozen_seal::DENIAL_BLOCK_COUNT;
pub use incoming_index::IncomingIndex;
pub use light::LIGHT_SEALS_PER_BLOCK;
pub use limits::{Limits, MAX_BLOCK_BYTES, MAX_BULK_BYTES, MAX_LIGHT_LOCK_COUNT, MAX_PART_COUNT};
pub use memory_ledger::MemoryLedger;
pub use mempool::Mempool;
pub use restore::{HeadPool, IncompleteCut};
pub use settlement::{MaturedCut, compute_max_maturity_height};
pub use transaction::{AdmissionError, AuthenticatedTransaction};

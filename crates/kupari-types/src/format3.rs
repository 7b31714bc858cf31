//! Header format 3, as specified in `journal/decisions/header-format-3.md`. No node uses it yet.
//!
//! [`Tip::derive_child`] builds every header, and validation compares a header with its result.

mod ancestors;
mod details;
mod header;
mod payment_proof;
mod rows;
mod tip;
mod totals;

pub use ancestors::{AncestorPeaks, AncestorProof, AncestorTree};
pub use details::{
    Detail, FailedIds, FailureReason, MAX_FAILED_IDS, RowDetails, Salt, SumNode, SumTree,
    build_details_tree,
};
pub use header::{Body, Header};
pub use payment_proof::{PaymentProof, ProofError, RowProof};
pub use rows::{MAX_PAYMENTS, MAX_ROWS, Row, RowLeaf, build_rows_tree};
pub use tip::{ChainError, Content, Limits, MAX_SKIPPED_SEQUENCES, SEAL_SEQUENCE_COUNT, Tip};
pub use totals::TotalsTrie;

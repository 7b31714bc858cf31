//! Why saved payments are not being settled.

/// What is wrong with a node's link to the ledger.
#[derive(Clone, Debug)]
pub enum LedgerLinkEvent {
    /// The latest block cannot be fetched or stored, for this reason.
    FetchFailed(String),
    /// A checkpoint or fraud proof did not reach the ledger or was rejected, for this reason.
    SubmissionFailed(String),
    /// The ledger has queued a checkpoint or fraud proof.
    SubmissionQueued,
}

/// Why saved payments are not being settled, as far as one node can tell.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum SettlementStall {
    #[error("conflicting certificates have halted the ledger's payouts")]
    Halted,
    #[error("the ledger has lost block {0}, which the member has acted on")]
    LostBlock(u64),
    #[error("cannot follow the ledger: {0}")]
    FetchFailed(String),
    #[error("the ledger has produced no block after block {0}")]
    NoNewBlock(u64),
    #[error("cannot submit to the ledger: {0}")]
    SubmissionFailed(String),
    #[error("the ledger lacks a checkpoint that has been due since block {0}")]
    Overdue(u64),
}

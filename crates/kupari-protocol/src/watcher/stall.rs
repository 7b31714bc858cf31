//! Why saved payments are not being settled.

use std::collections::BTreeSet;
use std::sync::Arc;

use kupari_types::{AccountId, Membership, Roster};

/// What is wrong with a node's link to the ledger.
#[derive(Clone, Debug)]
pub enum LedgerLinkEvent {
    /// The latest block cannot be fetched or stored, for this reason.
    FetchFailed(String),
    /// The ledger has answered in a format that this program cannot decode.
    AnswerUndecodable(String),
    /// A checkpoint, lock or fraud proof did not reach the ledger or was rejected, for this reason.
    SubmissionFailed(String),
    /// The ledger has queued a checkpoint, lock or fraud proof.
    SubmissionQueued,
    /// A restore of the ledger may lack heads that this node holds.
    CutRequired,
    /// The ledger is being restored.
    Restoring,
    /// A restore has discarded the member's block. The restored chain has a new block with this roster.
    ViewDiscarded(Arc<Roster>),
}

/// Why saved payments are not being settled, as far as one node can tell.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum SettlementStall {
    #[error("conflicting certificates have halted the ledger's payouts")]
    Halted,
    #[error("the ledger has lost block {0}, which the member has acted on")]
    LostBlock(u64),
    #[error(
        "a restore of the ledger has discarded block {height}, which the member has acted on, and block \
         {latest_height} lacks its effects; repeat its deposits and closings, or restore the member"
    )]
    DiscardedBlock { height: u64, latest_height: u64 },
    #[error("cannot follow the ledger: {0}")]
    FetchFailed(String),
    #[error("cannot follow the ledger: {0}")]
    AnswerUndecodable(String),
    #[error("the ledger has produced no block after block {0}")]
    NoNewBlock(u64),
    #[error("cannot submit to the ledger: {0}")]
    SubmissionFailed(String),
    #[error("the ledger lacks a checkpoint that has been due since block {0}")]
    Overdue(u64),
    #[error(
        "the seal of {payer} lacks locks that this node holds, and ends by block {deadline_height}"
    )]
    MissingLocks { payer: String, deadline_height: u64 },
    #[error("the ledger lacks a fraud proof that has been due since block {0}")]
    MissingProof(u64),
    #[error(
        "saved payments of {0} cannot settle, because the ledger has omitted them or the inflow that \
         funds them; other payers' payments still settle"
    )]
    Unsettleable(String),
}

impl SettlementStall {
    /// Returns the stall that names the unsettleable `payers`, if there are any.
    pub fn from_unsettleable_payers(
        membership: &Membership,
        payers: &BTreeSet<AccountId>,
    ) -> Option<Self> {
        let names = Vec::from_iter(payers.iter().map(|&payer| membership.registry.get_name(payer)));
        (!names.is_empty()).then(|| Self::Unsettleable(names.join(", ")))
    }
}

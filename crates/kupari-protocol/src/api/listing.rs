//! The part of the state that searches and statements need.

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_replication::Term;
use kupari_types::AccountId;

use super::{PaymentView, RequestError};
use crate::history::HistoryPosition;

/// Selects queued and pending payments by their queue indexes, which count acceptances.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ListQuery {
    /// Selects the queue indexes below this one if `is_descending`, and otherwise the rest.
    pub boundary_queue_index: u64,
    /// Whether the latest queue index comes first.
    pub is_descending: bool,
    /// The largest number of payments. With 0, the query is also answered during recovery.
    pub limit: u32,
}

/// What a reader of the history needs from the state, all as of one instant.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Listing {
    /// The selected payments with their queue indexes.
    pub unfinished: Vec<(u64, PaymentView)>,
    /// The end of the history.
    pub history_end: HistoryPosition,
    /// For each payer, the sequence number below which its payments are settled.
    pub settled_next_sequences: kupari_types::AccountMap<u64>,
    /// The history has the statement of every settlement up to this Unix time.
    pub settled_time_ms: u64,
    /// The same as a number.
    pub statement_count: u64,
    /// The number of the latest settlement that the member knows of.
    pub settlement_count: u64,
    /// For each payer, the sum that the history has recorded or given up on. `u64::MAX` if the payer
    /// has been silent for so long that a statement no longer waits for it.
    pub received_totals: kupari_types::AccountMap<u64>,
    /// The same for each payee, the ledger last.
    pub sent_totals: kupari_types::AccountMap<u64>,
    /// The payees of the saved payments that the history may lack since a rollback, each with whether
    /// an operator has reconciled them.
    pub unrecovered_payees: Vec<(AccountId, bool)>,
    /// For a [`QueueRequest::SubmitChecked`](super::QueueRequest::SubmitChecked) that relies on a later search.
    pub check_version: CheckVersion,
}

/// The leader's term, and the number of checked submissions that it has accepted.
pub type CheckVersion = (Term, u64);

/// Narrows the submissions that outdate the check of a request.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CheckScope {
    /// Requests with one value rely on one check, and do not outdate each other.
    pub run_id: u64,
    /// Without them, the request conflicts with that of every other run.
    pub hashes: Option<CheckHashes>,
}

/// The fingerprints of a request's payments under the duplicate rule.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CheckHashes {
    /// A later request that probes for one of these may repeat a payment.
    pub recorded: Vec<u64>,
    /// What an earlier duplicate has recorded.
    pub probed: Vec<u64>,
}

impl Listing {
    /// Fails if the history may lack a saved payment to `payee`. With `None`, it considers every payee
    /// that is not reconciled.
    pub fn check_recovered(&self, payee: Option<AccountId>) -> Result<(), RequestError> {
        let is_selected = |&(other, is_reconciled): &(AccountId, bool)| {
            payee.map_or(!is_reconciled, |payee| payee == other)
        };
        match self.unrecovered_payees.iter().any(is_selected) {
            true => Err(RequestError::create_forgotten_payments()),
            false => Ok(()),
        }
    }
}

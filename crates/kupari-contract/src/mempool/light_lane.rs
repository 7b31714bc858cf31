//! The queue of light accounts' transactions and of their openings, which get what members leave of a block.

use std::collections::{HashMap, VecDeque};

use kupari_types::AccountId;
use kupari_types::ledger::{MAX_OPENINGS_PER_TRANSACTION, Transaction};

use crate::{AdmissionError, AuthenticatedTransaction};

const TRANSACTIONS_PER_BLOCK: usize = 2_048;
/// For the node key and the owner key each, so that a stolen node key cannot keep the owner's request out.
const QUEUED_TRANSACTIONS_PER_KEY: usize = 2;
const OPENINGS_PER_BLOCK: usize = 6 * MAX_OPENINGS_PER_TRANSACTION;
const MAX_QUEUED_OPENINGS: usize = 2 * OPENINGS_PER_BLOCK;

/// An account, and whether its owner key has signed.
type Signer = (AccountId, bool);

#[derive(Default)]
pub(super) struct LightLane {
    /// In order of arrival. A signer has few, so none delays another by much.
    transactions: VecDeque<(Signer, AuthenticatedTransaction)>,
    queued_counts: HashMap<Signer, usize>,
    /// The issuer's, in order of arrival, each with its number of applications.
    openings: VecDeque<(usize, AuthenticatedTransaction)>,
}

impl LightLane {
    /// Queues `transaction` for the light `account`. An owner's request must be verified.
    pub(super) fn push(
        &mut self,
        account: AccountId,
        transaction: AuthenticatedTransaction,
    ) -> Result<(), AdmissionError> {
        let signer = (account, matches!(transaction.signed.transaction, Transaction::Owner(_)));
        let count = self.queued_counts.entry(signer).or_default();
        if *count == QUEUED_TRANSACTIONS_PER_KEY {
            return Err(AdmissionError::QuotaExceeded);
        }
        *count += 1;
        self.transactions.push_back((signer, transaction));
        Ok(())
    }

    pub(super) fn push_openings(
        &mut self,
        opening_count: usize,
        transaction: AuthenticatedTransaction,
    ) -> Result<(), AdmissionError> {
        let opening_count = opening_count.max(1);
        if self.openings.iter().map(|(count, _)| count).sum::<usize>() + opening_count
            > MAX_QUEUED_OPENINGS
        {
            return Err(AdmissionError::QuotaExceeded);
        }
        self.openings.push_back((opening_count, transaction));
        Ok(())
    }

    /// Removes and returns what fits in `free_bytes`.
    pub(super) fn select_transactions(
        &mut self,
        mut free_bytes: usize,
    ) -> Vec<AuthenticatedTransaction> {
        let (mut selection, mut opening_count) = (Vec::new(), 0);
        let mut take_bytes = |transaction: &AuthenticatedTransaction| {
            free_bytes.checked_sub(transaction.byte_count).map(|rest| free_bytes = rest).is_some()
        };
        while selection.len() < TRANSACTIONS_PER_BLOCK
            && let Some((signer, transaction)) =
                self.transactions.pop_front_if(|(_, it)| take_bytes(it))
        {
            self.queued_counts.entry(signer).and_modify(|count| *count -= 1);
            selection.push(transaction);
        }
        self.queued_counts.retain(|_, count| *count > 0);
        while let Some((count, transaction)) = (self.openings).pop_front_if(|(count, it)| {
            opening_count + *count <= OPENINGS_PER_BLOCK && take_bytes(it)
        }) {
            opening_count += count;
            selection.push(transaction);
        }
        selection
    }
}

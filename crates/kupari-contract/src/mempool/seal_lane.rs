//! The queue of the locks and reports of seals.
//!
//! Every member has an equal share of each block, so nobody can delay another's transaction. One
//! that exceeds the share takes the member's turn in the checkpoint lane instead.

use kupari_types::ledger::Transaction;
use kupari_types::{AccountId, Membership};

use crate::limits::PROOF_LANE_BYTES;
use crate::{AuthenticatedTransaction, Limits};

pub(super) struct SealLane {
    /// By sender, in order of arrival.
    queues: Vec<Vec<AuthenticatedTransaction>>,
}

impl SealLane {
    pub(super) fn new(membership: &Membership) -> Self {
        Self { queues: vec![Vec::new(); membership.registry.account_count()] }
    }

    pub(super) fn add_accounts(&mut self, account_count: usize) {
        self.queues.resize(account_count, Vec::new());
    }

    /// Returns whether `transaction` fits the share of `sender`.
    pub(super) fn has_room(
        &self,
        sender: AccountId,
        transaction: &AuthenticatedTransaction,
    ) -> bool {
        let queue = &self.queues[sender.index()];
        let limits = Limits::new(self.queues.len());
        // Each of its heads may cost a pairing check.
        !matches!(&transaction.signed.transaction, Transaction::SubmitLightLocks(list) if list.len() > 1)
            && queue.len() < limits.seal_transactions_per_member
            && count_bytes(queue) + transaction.byte_count <= limits.seal_bytes_per_member
    }

    pub(super) fn push(&mut self, sender: AccountId, transaction: AuthenticatedTransaction) {
        self.queues[sender.index()].push(transaction);
    }

    /// Removes and returns what fits beside `proofs`. The two lanes share their bytes, because
    /// only a few blocks ever have proofs.
    pub(super) fn select_transactions(
        &mut self,
        proofs: &[AuthenticatedTransaction],
    ) -> Vec<AuthenticatedTransaction> {
        let (mut selection, mut free_bytes) = (Vec::new(), PROOF_LANE_BYTES - count_bytes(proofs));
        for queue in &mut self.queues {
            if let Some(remaining_bytes) = free_bytes.checked_sub(count_bytes(queue)) {
                free_bytes = remaining_bytes;
                selection.append(queue);
            }
        }
        selection
    }
}

fn count_bytes(transactions: &[AuthenticatedTransaction]) -> usize {
    transactions.iter().map(|transaction| transaction.byte_count).sum()
}

//! The payments of the batches that a seal has omitted. They are in the queue again, but a client may
//! have seen them as pending. So they keep that status and their funds, and make up the next batches.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::state::{MemberState, QueueIndex};

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct OmittedPayments {
    /// False while the log is that of an earlier version, which must replay to the same balance alerts.
    pub is_enabled: bool,
    /// The sequence number that each had in the omitted batch.
    pub sequences: BTreeMap<QueueIndex, u64>,
    /// The sum of their amounts.
    pub amount: u128,
}

impl OmittedPayments {
    pub(crate) fn remove(&mut self, queue_index: QueueIndex, amount: u64) {
        if self.sequences.remove(&queue_index).is_some() {
            self.amount -= u128::from(amount);
        }
    }

    pub(crate) fn clear(&mut self) {
        *self = Self { is_enabled: self.is_enabled, ..Self::default() };
    }
}

impl MemberState {
    pub(crate) fn omitted_payments(&self) -> &OmittedPayments {
        &self.payments.omitted_payments
    }

    /// Notes that a seal omits the pending batches. Those from before a rollback are held instead.
    pub(crate) fn omit_pending_batches(&mut self) {
        let omitted = &mut self.payments.omitted_payments;
        if !omitted.is_enabled || self.payments.outbox.is_pending_unconfirmed() {
            return;
        }
        for batch in self.payments.outbox.pending() {
            let sequences = batch.header.first_sequence..;
            for ((queue_index, payment), sequence) in batch.payments.iter().zip(sequences) {
                omitted.sequences.insert(*queue_index, sequence);
                omitted.amount += u128::from(payment.request.amount);
            }
        }
    }
}

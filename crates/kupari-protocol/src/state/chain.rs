//! Moves certified batches into the cut.

use std::sync::Arc;

use kupari_types::{Batch, Certificate, Head, MemberId, MerkleTree};

use super::{HistorySink, MemberState};
use crate::history::{HistoryBody, SentBatch};

impl MemberState {
    pub(super) fn certify_locks(
        &mut self,
        certificate: &Arc<Certificate>,
        payers: &[MemberId],
        heads: &[Arc<Head>],
        history: &mut HistorySink<'_>,
    ) {
        let get_lock = |&payer| self.get_lock(payer).expect("the record names locks").clone();
        let batches: Vec<Arc<Batch>> = payers.iter().map(get_lock).collect();
        let heads = if heads.is_empty() {
            let tree = MerkleTree::new(batches.iter().map(|batch| *batch.digest()).collect());
            Head::create_all(&batches, certificate, &tree)
        } else {
            heads.to_vec()
        };
        for (batch, head) in batches.iter().zip(heads) {
            self.apply_batch(batch, head, history);
        }
    }

    pub(super) fn apply_batch(
        &mut self,
        batch: &Batch,
        head: Arc<Head>,
        history: &mut HistorySink<'_>,
    ) {
        self.cut.apply_batch(batch, head.clone());
        self.handle_new_head(&head, history);
    }

    pub(super) fn handle_new_head(&mut self, head: &Head, history: &mut HistorySink<'_>) {
        let header = head.header();
        let lock = self.locks[header.payer.index()]
            .release(header.index, self.cut.get_head_digest(header.payer));
        if let Some(lock) = lock {
            self.check_released_lock(&lock, head);
        }
        if header.payer != self.member {
            return;
        }
        let Some(batch) = self.outbox.take_certified(header) else {
            // The chain is ahead of the disks. If it contains the pending payments, `outgoing` now
            // lags the cut, which holds them in the queue until their payees return their ids.
            self.outbox.requeue_batch();
            return self.report_rollback(history);
        };
        for (_, payment) in &batch.payments {
            let (payee, amount) = (payment.request.payee, payment.request.amount);
            let certified_total = self.cut.get_totals(self.member).get(payee);
            self.outgoing[payee.index()].extend(header.next_sequence(), amount, certified_total);
        }
        if !batch.payments.is_empty() {
            history.push(self.time_ms, || {
                HistoryBody::Sent(SentBatch {
                    certified: head.certified.clone(),
                    signature: head.signature,
                    salt_seed: batch.salt_seed,
                    payments: batch.payments.into_iter().map(|(_, payment)| payment).collect(),
                })
            });
        }
    }
}

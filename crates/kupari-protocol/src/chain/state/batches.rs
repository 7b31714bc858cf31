//! Moves certified batches into the cut.

use std::sync::Arc;

use kupari_types::{Batch, Certificate, Cut, Head, HeaderBody, MemberId, MerkleTree};

use crate::history::{HistoryBody, SentBatch};
use crate::safety::Abstention;
use crate::state::{HistorySink, MemberState, Recovery};

impl MemberState {
    pub(crate) fn certify_locks(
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

    pub(crate) fn apply_batch(
        &mut self,
        batch: &Batch,
        head: Arc<Head>,
        history: &mut HistorySink<'_>,
    ) {
        self.advance_head(&head, history, |cut| cut.apply_batch(batch, head.clone()));
    }

    /// Moves a chain to `head` by `update_cut`, and updates everything that depends on the head.
    pub(crate) fn advance_head(
        &mut self,
        head: &Head,
        history: &mut HistorySink<'_>,
        update_cut: impl FnOnce(&mut Cut),
    ) {
        let (header, payer) = (head.header(), head.header().payer);
        let was_abstaining =
            self.abstention.is_some_and(|abstention| abstention.covers(&self.cut, payer));
        // Whether this is a seal that has executed nothing beyond the previous head.
        let is_known_seal = header.outflow == self.cut.get_outflow(payer)
            && matches!(header.body, HeaderBody::Seal { previous_index } if previous_index <= self.cut.get_index(payer));
        update_cut(&mut self.cut);
        self.release_locks(head, was_abstaining);
        self.stored_remittances.remove(&payer);
        if payer == self.member {
            let pending = self.outbox.pending();
            let executed = pending.and_then(|pending| head.certify_previous(&pending.header));
            self.finish_pending_batch(executed.as_ref().unwrap_or(head), is_known_seal, history);
        }
    }

    fn release_locks(&mut self, head: &Head, was_abstaining: bool) {
        let (header, digest) = (head.header(), *self.cut.get_head_digest(head.header().payer));
        // A share on such a header may be from before the rollback that the member abstains for.
        let is_abstaining =
            self.abstention.is_some_and(|abstention| abstention.covers(&self.cut, header.payer));
        let chain = &mut self.locks[header.payer.index()];
        let released = chain.release(header, &digest);
        // A version 1 header ends no abstention, and its endorsers may have recovered their locks from peers.
        if !header.is_version_1() {
            if was_abstaining {
                chain.floor = chain.floor.max(header.index);
            }
            // The member has endorsed a header that its disks lack, so they are old. Its own chain
            // does not show that if it has not paid since.
            if self.recovery == Some(Recovery::Locks)
                && !is_abstaining
                && head.certified.certificate.signers.contains(self.member)
                && released.last().is_none_or(|lock| *lock.digest() != digest)
            {
                // The leader records the report, because earlier logs must replay without one.
                self.is_rollback_due = true;
                if !was_abstaining {
                    self.abstention = Some(Abstention::AwaitingHeight);
                }
            }
        }
        released.iter().for_each(|lock| self.check_released_lock(lock, head));
    }

    /// Saves the pending batch if `head` certifies it, and otherwise returns it to the queue.
    fn finish_pending_batch(
        &mut self,
        head: &Head,
        is_known_seal: bool,
        history: &mut HistorySink<'_>,
    ) {
        let header = head.header();
        let Some(batch) = self.outbox.take_certified(header) else {
            if is_known_seal {
                self.omit_pending_batch();
            }
            self.outbox.requeue_batch();
            if is_known_seal {
                return self.outbox.note_change();
            }
            // The chain is ahead of the disks. If it contains the pending payments, `outgoing` now
            // lags the cut, which holds them in the queue until their payees return their ids.
            let signed_index = match header.body {
                HeaderBody::Seal { previous_index } => previous_index,
                _ => header.index,
            };
            if self.reveals_rollback(signed_index) {
                self.report_rollback(history);
            } else if !self.is_rollback_reported {
                // The disks may be a copy from during the earlier recovery.
                self.abstention = Some(Abstention::AwaitingHeight);
            }
            return;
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

//! What a new head of the member's own chain does to its pending batches.

use kupari_types::{Head, PaymentList};

use crate::history::SentBatch;
use crate::message::Direction;
use crate::payments::state::outbox::UnsavedBatch;
use crate::state::{HistorySink, MemberState};

impl MemberState {
    /// Saves the pending batches that `head` certifies, and returns whether there were any. Its descendants stay
    /// pending, and all other batches return to the queue.
    pub(crate) fn finish_pending_batches(
        &mut self,
        head: &Head,
        is_known_seal: bool,
        history: &mut HistorySink<'_>,
    ) -> bool {
        let heads = self.certify_pending_batches(head);
        for (head, later_count) in heads.iter().zip((0..heads.len()).rev()) {
            self.save_first_batch(head, later_count, history);
        }
        let is_saved = !heads.is_empty();
        if head.header().is_seal() && (is_saved || is_known_seal) {
            if is_known_seal || !self.payments.outbox.pending().is_empty() {
                self.payments.outbox.note_change();
            }
            self.omit_pending_batches();
        } else if is_saved {
            return true;
        }
        // If the chain is ahead of the disks and contains the pending payments, `outgoing` now
        // lags the cut, which holds them in the queue until their payees return their ids.
        self.payments.outbox.requeue_batches(0);
        is_saved
    }

    /// Returns the number of pending batches, from the first, that the member has also locked.
    pub(crate) fn count_locked_pending_batches(&self) -> usize {
        let locks = &self.get_locked_chain(self.member).batches;
        let pairs = self.payments.outbox.pending().iter().zip(locks);
        pairs.take_while(|(pending, lock)| pending.header == *lock.header()).count()
    }

    /// Returns a head for each pending batch up to the one that `head` is, or that its seal has executed last.
    fn certify_pending_batches(&mut self, head: &Head) -> Vec<Head> {
        let (mut heads, mut signatures) =
            (Vec::<Head>::new(), std::mem::take(&mut self.chain.ancestor_signatures));
        for pending in self.payments.outbox.pending().iter().rev() {
            heads.extend(match heads.last() {
                Some(child) => {
                    // The ledger's certificate replaces the signatures of the batches that it executes.
                    let signature =
                        signatures.pop().or(child.is_from_ledger().then_some(child.signature));
                    let signature = signature.expect("SetAncestorSignatures precedes the head");
                    child.certify_parent(&pending.header, signature)
                }
                None if pending.header == *head.header() => Some(head.clone()),
                None => head.certify_previous(&pending.header),
            });
        }
        heads.reverse();
        heads
    }

    /// The cut includes the next `later_count` pending batches too.
    fn save_first_batch(&mut self, head: &Head, later_count: usize, history: &mut HistorySink<'_>) {
        let batch = self.payments.outbox.take_certified();
        for (_, payment) in &batch.payments {
            let (payee, amount) = (payment.request.payee, payment.request.amount);
            let certified_total = self.chain.cut.get_totals(self.member).get(payee);
            self.update_coverage(Direction::Outgoing, payee, |coverage| {
                coverage.extend(batch.header.next_sequence(), amount, certified_total)
            });
        }
        if !batch.payments.is_empty() {
            let (queue_indexes, payments) = batch.payments.into_iter().unzip();
            let later_batches = self.payments.outbox.pending().iter().take(later_count);
            let later_payments = later_batches.flat_map(|batch| &batch.payments);
            let later_rows = PaymentList::new(
                later_payments.map(|(_, it)| (it.request.payee, it.request.amount)),
            );
            let get_total = |payee| {
                let later_amount: u64 = later_rows.iter_payee(payee).map(|row| row.amount).sum();
                self.chain.cut.get_totals(self.member).get(payee) - later_amount
            };
            let batch = SentBatch::new(head.clone(), batch.salt_seed, payments, get_total).into();
            self.payments.outbox.push_certified(UnsavedBatch { batch, queue_indexes });
        }
        if !self.payments.is_saving_deferred {
            self.save_certified_batches(u64::MAX, history);
        }
    }
}

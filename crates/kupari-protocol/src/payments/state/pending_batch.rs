//! What a new head of the member's own chain does to its pending batch.

use kupari_types::Head;

use crate::history::{HistoryBody, SentBatch};
use crate::state::{HistorySink, MemberState};

impl MemberState {
    /// Saves the pending batch if `head` certifies it, and otherwise returns it to the queue.
    /// Returns whether it was saved.
    pub(crate) fn finish_pending_batch(
        &mut self,
        head: &Head,
        is_known_seal: bool,
        history: &mut HistorySink<'_>,
    ) -> bool {
        let pending = self.payments.outbox.pending();
        let executed = pending.and_then(|pending| head.certify_previous(&pending.header));
        let head = executed.as_ref().unwrap_or(head);
        let header = head.header();
        let Some(batch) = self.payments.outbox.take_certified(header) else {
            if is_known_seal {
                self.omit_pending_batch();
            }
            self.payments.outbox.requeue_batch();
            if is_known_seal {
                self.payments.outbox.note_change();
            }
            // If the chain is ahead of the disks and contains the pending payments, `outgoing` now
            // lags the cut, which holds them in the queue until their payees return their ids.
            return false;
        };
        for (_, payment) in &batch.payments {
            let (payee, amount) = (payment.request.payee, payment.request.amount);
            let certified_total = self.chain.cut.get_totals(self.member).get(payee);
            self.chain.outgoing[payee.index()].extend(
                header.next_sequence(),
                amount,
                certified_total,
            );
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
        true
    }
}

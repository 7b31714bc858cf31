//! Accepts the unfinished payments of a log that a node has discarded, or of a lost sole writer.
//!
//! Any of them may have been paid or cancelled after that log ended. A payment is queued only if the
//! member could still recognize that. Otherwise it is refused, which its client sees in the feed.
//! No limit applies again, except that of a refund at its confirmation.

use std::io;
use std::sync::Arc;

use super::capacity::ReservedFunds;
use super::submit::{Submit, accept_as_failed};
use super::views::PaymentLookup;
use super::{Clients, check_spellings};
use crate::access::actions::{suspend_if_revoked, suspend_if_token_unknown};
use crate::access::admission::Admission;
use crate::api::{Failure, PaymentRequest, QueueRequest, Request};
use crate::feed::receipt_backup::QueueCopy;
use crate::history::{AcceptedPayment, IdState, catch_damage};
use crate::payments::batch_builder::BatchBuilder;
use crate::payments::record::PaymentsRecord;
use crate::payments::state::outbox::Stage;
use crate::state::Committed;
use crate::step::Step;

impl Clients {
    /// Requeues the payments of `copy`. Returns false if a full queue or a damaged history has kept some out.
    pub fn requeue_copy(
        &mut self,
        step: &mut Step,
        committed: &mut Committed<'_>,
        QueueCopy { mut payments, failure_count, configured_tokens, .. }: QueueCopy,
    ) -> io::Result<bool> {
        payments
            .iter_mut()
            .for_each(|request| suspend_if_token_unknown(step, &configured_tokens, request));
        let request = QueueRequest::Requeue { payments: payments.clone(), failure_count };
        if catch_damage(check_spellings(step, committed, &Request::Queue(request)))?.is_err() {
            return Ok(false);
        }
        let submit =
            requeue_payments(step, committed, &mut self.reserved_funds, payments, failure_count)?;
        Ok(!submit.has_exceeded_capacity())
    }
}

/// Removes each restored payment whose id has other fields in the `payments` of a discarded log, unless a client
/// has confirmed it. That log was intact, so the restored one is from a history that the member had abandoned.
pub(super) fn drop_abandoned_payments(
    step: &mut Step,
    batch_builder: &mut BatchBuilder,
    committed: &mut Committed<'_>,
    payments: &[PaymentRequest],
) -> io::Result<()> {
    for request in payments {
        let mut id = request.remittance.id.clone();
        step.working.ids.resolve_id(committed.history, &mut id)?;
        let state = step.state();
        if let Some((_, Stage::Queued(queue_index))) = state.outbox().find(&id)
            && step.is_version_9_active()
            && state.outbox().is_unconfirmed(queue_index)
            && !state.decided_failures().contains_key(&queue_index)
            && !state.omitted_payments().sequences.contains_key(&queue_index)
            && let Some(queued) = PaymentLookup::from_parts(step, state, <_>::default()).find(&id)
            && let Some(field) = request.find_different_field(&queued.view, true)
        {
            tracing::warn!(id, field, "replacing a restored payment by that of the discarded log");
            step.record(PaymentsRecord::DropPayment(queue_index));
            step.working.ids.note_dropped(&id);
            batch_builder.reset();
        }
    }
    Ok(())
}

/// Requeues the `payments` of a log that ended after `failure_count` failed ids.
pub(super) fn requeue_payments(
    step: &mut Step,
    committed: &mut Committed<'_>,
    reserved_funds: &mut ReservedFunds,
    payments: Vec<PaymentRequest>,
    failure_count: u64,
) -> io::Result<Submit> {
    let may_be_cancelled = step.state().may_lack_failures_after(failure_count);
    let mut requeued = Vec::new();
    for mut request in payments {
        let id = &mut request.remittance.id;
        if step.working.failure_key.find_failure(step.state(), id).is_some() {
            continue;
        }
        // A reconciliation removes the range that would identify a paid one as a duplicate.
        if (may_be_cancelled || step.state().was_reconciled(request.payee))
            && step.working.ids.resolve_id(committed.history, id)? == IdState::Unused
        {
            let payment = AcceptedPayment { request, accepted_at_ms: step.get_timestamp_ms() };
            accept_as_failed(step, &Arc::new(payment), Failure::PossibleDuplicate);
        } else {
            suspend_if_revoked(step, &mut request);
            requeued.push(request);
        }
    }
    let create_record = PaymentsRecord::AcceptUnconfirmed;
    Submit::accept_with(
        step,
        committed,
        reserved_funds,
        Admission::for_requeue(),
        requeued,
        create_record,
    )
}

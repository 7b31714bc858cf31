//! Accepts the unfinished payments of a log that a node has discarded.
//!
//! Any of them may have been paid or cancelled after that log ended. A payment is queued only if the
//! member could still recognize that. Otherwise it is refused, which its client sees in the feed.
//! No limit applies again, except that of a refund at its confirmation.

use std::io;
use std::sync::Arc;

use super::capacity::ReservedFunds;
use super::submit::{Submit, accept_as_failed};
use crate::access::actions::suspend_if_revoked;
use crate::access::admission::Admission;
use crate::api::{Failure, PaymentRequest};
use crate::history::{AcceptedPayment, IdState};
use crate::payments::record::PaymentsRecord;
use crate::state::Committed;
use crate::step::Step;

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

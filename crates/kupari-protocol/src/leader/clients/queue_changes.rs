//! The requests that decide the fate of queued payments.

use std::io;

use kupari_types::MemberId;

use crate::api::Failure;
use crate::history::IdState;
use crate::leader::Committed;
use crate::leader::backfill::refuse_possible_duplicates;
use crate::leader::context::Context;
use crate::leader::failures::decide_failure;
use crate::leader::id_registry::MAX_NORMALIZED_ID_BYTES;
use crate::state::{Record, Stage};

/// Cancels a queued payment, unless the chain may contain it after a restore.
///
/// An unused id is cancelled too. A submission that got no definite answer may still be in a socket,
/// a proxy or a sibling, and nothing but a record can keep it from being paid when it arrives.
pub(super) fn cancel_payment(
    context: &mut Context,
    committed: &mut Committed<'_>,
    id: &mut String,
    may_cancel_withdrawal: bool,
) -> io::Result<()> {
    let (state, id_state) = (context.state(), context.ids.resolve_id(committed.history, id)?);
    if id_state == IdState::Unused && id.len() <= MAX_NORMALIZED_ID_BYTES {
        context.record(Record::CancelId(id.to_owned()));
    } else if let Some((payment, Stage::Queued(queue_index))) = state.outbox().find(id)
        && !state.is_held_for_recovery(&payment.request)
        && (may_cancel_withdrawal || payment.request.payee != context.committee.ledger_payee())
    {
        decide_failure(context, queue_index, Failure::Cancelled);
    }
    Ok(())
}

/// Confirms a held payment. One that is held for recovery stays so, and needs no second confirmation.
pub(super) fn confirm_payment(context: &mut Context, id: &str) {
    let state = context.state();
    if let Some((payment, Stage::Queued(queue_index))) = state.outbox().find(id)
        && state.get_holds().find_reason(queue_index, &payment.request).is_some()
    {
        context.record(Record::ConfirmPayment(queue_index));
        context.is_queue_unblocked = true;
    }
}

/// Refuses the retries that are queued already, because nothing identifies them afterwards.
pub(super) fn reconcile_payee(context: &mut Context, payee: MemberId) {
    refuse_possible_duplicates(context, payee);
    context.record(Record::ReconcilePayee(payee));
}

//! Makes a light account's failures final through its chain.
//!
//! # The argument
//!
//! Any number of copies of a disk may run at once, so no disk decides that an id is never paid. A failure is
//! only decided locally, and enters the history when a header that lists it is certified. A node builds a header
//! only on a head whose payments and failures it all knows, and at most one child of that head is certified. So the
//! chain has each id at most once as a payment or as a failed one, and never pays an id that it has cancelled.
//!
//! The list is not part of the header. One process builds a header, in one log entry with its list, and the list
//! is archived with the header's digest under the account's own key. So a header has one authentic list.
//! A skip lists nothing, because a seal may drop it.
//!
//! The list also has the revoked tokens, so that no older disk revives one.

use std::io;

use super::record::LightNodeRecord;
use super::state::ListedFailure;
use crate::access::Actor;
use crate::access::state::Revocation;
use crate::access::tokens::{repeat_revocation, revoke_token};
use crate::api::Failure;
use crate::history::{HistoryBody, HistoryRecord, HistoryStore, IdState};
use crate::payments::failures::decide_failure;
use crate::payments::record::PaymentsRecord;
use crate::state::{QueueIndex, Stage};
use crate::step::Step;

/// The most failures that one header lists.
const MAX_LIST_LENGTH: usize = 128;

fn find_queue_index(step: &Step, id: &str) -> Option<QueueIndex> {
    match step.state().outbox().find(&step.working.ids.get_queued_spelling(id))? {
        (_, Stage::Queued(queue_index)) => Some(queue_index),
        (_, Stage::Pending { .. }) => None,
    }
}

/// Cancels the payments that have taken a cancelled id since, and ends the cancellations of all used ids.
pub(super) fn resolve_cancellations(
    step: &mut Step,
    history: &mut dyn HistoryStore,
) -> io::Result<()> {
    for id in step.state().cancelled_ids().clone() {
        if let Some(queue_index) = find_queue_index(step, &id) {
            decide_failure(step, queue_index, Failure::Cancelled);
        } else if step.working.ids.resolve_id(history, &mut id.clone())? == IdState::Unused {
            continue;
        }
        step.record(LightNodeRecord::EndCancellation(id));
    }
    Ok(())
}

/// Has the next header list `revocations`, if the account is a light one.
pub(crate) fn begin_revocations(step: &mut Step, revocations: Vec<Revocation>) {
    if step.member.is_light() {
        revocations.into_iter().for_each(|it| step.record(LightNodeRecord::BeginRevocation(it)));
    }
}

/// Revokes every replicated token, because a batch that no archive has may list its revocation.
pub(super) fn revoke_all_tokens(step: &mut Step) {
    for name in Vec::from_iter(step.state().access.tokens.keys().cloned()) {
        let revocations = revoke_token(step, &Actor::default(), name, None);
        begin_revocations(step, revocations.expect("the token exists"));
    }
}

/// Returns the failures for the next header.
pub(super) fn list_failures(step: &Step) -> Vec<ListedFailure> {
    let state = step.state();
    let payments = state.decided_failures().iter().map(|(queue_index, &failure)| {
        ListedFailure::Payment(Box::new((*state.outbox().queue()[queue_index]).clone()), failure)
    });
    let ids = state.cancelled_ids().iter().cloned().map(ListedFailure::UnusedId);
    let revocations = state.uncertified_revocations().iter().cloned();
    revocations
        .map(ListedFailure::Revocation)
        .chain(ids)
        .chain(payments)
        .take(MAX_LIST_LENGTH)
        .collect()
}

/// Adds `failures` to the history. Their header is certified, or the account can never pay again.
pub(super) fn finish_listed_failures(step: &mut Step, failures: Vec<ListedFailure>) {
    for listed in failures {
        let (id, failure, payment) = match listed {
            ListedFailure::Payment(payment, failure) => {
                (payment.id().to_owned(), failure, Some(payment))
            }
            ListedFailure::UnusedId(id) => (id, Failure::Cancelled, None),
            ListedFailure::Revocation(revocation) => {
                repeat_revocation(step, &revocation);
                step.record(LightNodeRecord::EndRevocation(revocation));
                continue;
            }
        };
        match (find_queue_index(step, &id), payment) {
            (Some(index), Some(_)) => step.record(PaymentsRecord::RepeatFailure(index, failure)),
            // Another copy of the disk may accept this id too. Only the first header that lists the payment ends it.
            (Some(index), None) => {
                decide_failure(step, index, failure);
                step.record(PaymentsRecord::DecideFailure(index, failure));
            }
            (None, None) => step.record(PaymentsRecord::CancelId(id.clone())),
            (None, Some(payment)) => {
                step.record(HistoryRecord::AppendHistory(HistoryBody::Failed(*payment, failure)))
            }
        }
        if step.state().cancelled_ids().contains(&id) {
            step.record(LightNodeRecord::EndCancellation(id));
        }
    }
}

//! Holds back the answer to a cancellation, or another that shows a failure, until no rollback can undo it.
//!
//! The failure itself has taken effect by then. `failure_backup` has the argument.

use std::collections::VecDeque;

use super::anchoring::Answer;
use super::unbacked_failures::{UnbackedFailures, is_account_closed};
use crate::api::{COMMIT_TIMEOUT_MS, Failure, PaymentStatus, PaymentView, RequestError, Response};
use crate::node_io::Origin;
use crate::payments::failure_backup::FailureBackup;
use crate::state::MemberState;
use crate::step::Step;

struct Cancellation {
    origin: Origin,
    answer: Answer,
    /// The length of the member's log of failed ids after the cancellation.
    failure_count: u64,
    deadline_ms: u64,
}

/// Oldest first.
#[derive(Default)]
pub(super) struct Cancellations {
    answers: VecDeque<Cancellation>,
    /// The rows of the submissions among them.
    pub row_count: usize,
}

/// Returns whether `answer` to a cancellation, a submission or a request for events says that an id is never paid, and a
/// rollback of the `committed` state could change that.
pub(super) fn needs_backup(step: &Step, committed: &MemberState, answer: &Answer) -> bool {
    let has_failed = match answer {
        Ok(Response::Payment(payment)) => {
            matches!(payment.status, PaymentStatus::Failed(_))
        }
        Ok(Response::Submitted(results)) => (results.iter().flatten())
            .any(|submission| matches!(submission.payment.status, PaymentStatus::Failed(_))),
        Ok(Response::Events { events, .. }) => {
            UnbackedFailures::new(step).find_event(events).is_some()
        }
        answer => *answer == Err(RequestError::NotFound),
    };
    has_failed && !is_account_closed(step, committed)
}

fn count_rows(answer: &Answer) -> usize {
    if let Ok(Response::Submitted(results)) = answer { results.len() } else { 0 }
}

impl Cancellations {
    pub fn get_answer_count(&self) -> usize {
        self.answers.len()
    }

    /// Takes an `answer` that was built from the `committed` state.
    pub fn hold_answer(
        &mut self,
        step: &mut Step,
        failure_backup: &mut FailureBackup,
        committed: &MemberState,
        origin: Origin,
        answer: Answer,
    ) {
        let failure_count = committed.get_failure_log(step.member).end.count;
        failure_backup.request_replication(failure_count);
        step.wake_at(0);
        let deadline_ms = step.now_ms() + COMMIT_TIMEOUT_MS;
        self.row_count += count_rows(&answer);
        self.answers.push_back(Cancellation { origin, answer, failure_count, deadline_ms });
    }

    /// Removes the oldest answer if it is safe. If it cannot become safe in time, an error replaces it.
    pub fn pop_answer(
        &mut self,
        step: &mut Step,
        failure_backup: &FailureBackup,
    ) -> Option<(Origin, Answer)> {
        let is_safe = failure_backup.is_replicated(self.answers.front()?.failure_count);
        let Cancellation { origin, mut answer, .. } = self.answers.pop_front_if(|oldest| {
            is_safe || !step.has_quorum_connected() || step.poll_deadline(oldest.deadline_ms)
        })?;
        self.row_count -= count_rows(&answer);
        if !is_safe
            && let Ok(Response::Events { events, next_cursor }) = &mut answer
            && let Some(index @ 1..) = UnbackedFailures::new(step).find_event(events)
        {
            events.truncate(index);
            *next_cursor = events[index - 1].cursor;
            return Some((origin, answer));
        }
        let subject = match &answer {
            Ok(Response::Payment(PaymentView {
                status: PaymentStatus::Failed(Failure::Cancelled),
                ..
            }))
            | Err(_) => "cancellation",
            Ok(Response::Done) => "revocation",
            Ok(_) => "failure of a payment",
        };
        let reason = format!(
            "a quorum of members to back up the {subject}, which has taken effect but would be lost \
             with this member's disks"
        );
        Some((origin, if is_safe { answer } else { Err(RequestError::NotReady(reason)) }))
    }

    pub fn into_origins(self) -> impl Iterator<Item = Origin> {
        self.answers.into_iter().map(|cancellation| cancellation.origin)
    }
}

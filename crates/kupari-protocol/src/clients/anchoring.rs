//! Holds back a sole writer's answers until the loss of its disk would be detected.
//!
//! What a pair's sole writer commits is on one disk. If that disk is lost, the sibling continues
//! from an older queue, in which a cancelled payment may still wait. The member notices, and holds
//! that queue, if a header that was built after the change is certified. So an answer that shows
//! the queue leaves only once such a header is, or once the sibling has the change too.
//! It also waits until other members have a copy of each payment that is still unpaid then, and of each
//! new token, approval, release and alert.
//!
//! Saved and incoming payments can be fetched again, and wait for nothing.

use std::collections::VecDeque;

use kupari_types::ledger::AccountStatus;

use crate::api::{
    COMMIT_TIMEOUT_MS, EventBody, PaymentStatus, PaymentView, RequestError, Response,
};
use crate::feed::state::queue_copies::CopyPosition;
use crate::node_io::Origin;
use crate::state::MemberState;
use crate::step::Step;

pub(super) type Answer = Result<Response, RequestError>;

struct HeldAnswer {
    origin: Origin,
    answer: Answer,
    /// The index of the member's own header that must be certified first.
    anchor_index: Option<u64>,
    /// The answer shows no payment or change from this position on.
    position: CopyPosition,
    row_count: usize,
    deadline_ms: u64,
}

pub(crate) struct HeldAnswers {
    /// Whether committed entries may be on this node's disk alone.
    pub is_sole_writer: bool,
    /// The loss of this disk loses no payment or change before this position.
    pub copied_position: CopyPosition,
    /// The `copied_position` for which the anchored answers wait.
    pub required_position: CopyPosition,
    /// Oldest first.
    answers: VecDeque<HeldAnswer>,
    row_count: usize,
}

impl Default for HeldAnswers {
    /// A request can arrive before the leader's first step, which sets `is_sole_writer`.
    fn default() -> Self {
        Self {
            is_sole_writer: true,
            copied_position: CopyPosition::default(),
            required_position: CopyPosition::default(),
            answers: VecDeque::new(),
            row_count: 0,
        }
    }
}

/// Returns the lowest index at which a header can follow all changes to the queue in `state`, or
/// `None` if a certified one does already, or the account pays nothing any more.
fn find_anchor_index(step: &Step, state: &MemberState) -> Option<u64> {
    let mut pending = state.outbox().pending().iter().map(|batch| &batch.header);
    if state.ledger().get_account(step.member).status != AccountStatus::Active {
        None
    } else if state.outbox().has_unanchored_change() {
        Some(state.cut().get_index(step.member) + pending.len() as u64 + 1)
    } else {
        pending.rfind(|header| !header.is_skip()).map(|header| header.index)
    }
}

/// A seal may drop a skip even if it is certified, and follows no change itself. So neither is an anchor.
fn is_anchored(step: &Step, state: &MemberState, anchor_index: u64) -> bool {
    let head = state.cut().get_head(step.member).map(|head| &head.certified.header);
    head.is_some_and(|header| {
        header.index >= anchor_index && !header.is_skip() && !header.is_seal()
    }) || find_anchor_index(step, state).is_none()
}

fn is_saved(payment: &PaymentView) -> bool {
    matches!(payment.status, PaymentStatus::Saved { .. } | PaymentStatus::Settled { .. })
}

/// Returns the number of rows in `answer` that show the state of the queue, or a payment's failure.
fn count_queue_rows(answer: &Answer) -> usize {
    match answer {
        Ok(Response::Submitted(results)) => (results.iter())
            .filter(|result| !result.as_ref().is_ok_and(|submission| is_saved(&submission.payment)))
            .count(),
        Ok(Response::Payment(payment)) => usize::from(!is_saved(payment)),
        Ok(Response::Events { events, .. }) => (events.iter())
            .filter(
                |event| matches!(&event.body, EventBody::Finished(payment) if !is_saved(payment)),
            )
            .count(),
        // A search goes on to read the failed payments in the history.
        Ok(Response::Listing(listing)) => 1 + listing.unfinished.len(),
        // A cancellation of an unused id has the last answer too.
        Ok(Response::Balance(_)) | Err(RequestError::NotFound) => 1,
        Ok(Response::Token(_)) => 1,
        _ => 0,
    }
}

impl HeldAnswers {
    pub fn get_answer_count(&self) -> usize {
        self.answers.len()
    }

    pub fn get_row_count(&self) -> usize {
        self.row_count
    }

    /// Returns whether the answer to a new change would wait for a quorum that is not connected.
    pub fn lacks_quorum(&self, step: &Step) -> bool {
        self.is_sole_writer
            && step.is_version_9_active()
            && step.state().ledger().get_account(step.member).status == AccountStatus::Active
            && !step.has_quorum_connected()
    }

    /// Sends `answer`, which was built from the `committed` state, as soon as that is safe.
    pub fn send_answer(
        &mut self,
        step: &mut Step,
        committed: &MemberState,
        origin: Origin,
        answer: Answer,
    ) {
        let row_count = if self.is_sole_writer { count_queue_rows(&answer) } else { 0 };
        self.send_rows(step, committed, origin, answer, row_count);
    }

    /// Like [`Self::send_answer`], for the acknowledgement of an approval or a release.
    pub fn send_acknowledgement(
        &mut self,
        step: &mut Step,
        committed: &MemberState,
        origin: Origin,
    ) {
        let row_count = usize::from(self.is_sole_writer);
        self.send_rows(step, committed, origin, Ok(Response::Done), row_count);
    }

    fn send_rows(
        &mut self,
        step: &mut Step,
        committed: &MemberState,
        origin: Origin,
        answer: Answer,
        row_count: usize,
    ) {
        let (anchor_index, position) =
            (find_anchor_index(step, committed), committed.get_copy_position());
        if row_count == 0 || anchor_index.is_none() && self.copied_position.contains(position) {
            return step.respond(origin, answer);
        }
        if anchor_index.is_none() {
            self.required_position = position;
        }
        self.row_count += row_count;
        let deadline_ms = step.schedule(COMMIT_TIMEOUT_MS);
        let held = HeldAnswer { origin, answer, anchor_index, position, row_count, deadline_ms };
        self.answers.push_back(held);
    }

    pub fn advance(&mut self, step: &mut Step, committed: &MemberState) {
        let anchored_count = (self.answers.iter())
            .take_while(|held| {
                held.anchor_index.is_none_or(|index| is_anchored(step, committed, index))
            })
            .inspect(|held| {
                self.required_position = self.required_position.compute_union(held.position)
            })
            .count();
        for position in 0.. {
            let Some(held) = self.answers.front() else { return };
            let is_anchored = position < anchored_count;
            let is_safe =
                !self.is_sole_writer || is_anchored && self.copied_position.contains(held.position);
            let Some(held) =
                self.answers.pop_front_if(|held| is_safe || step.poll_deadline(held.deadline_ms))
            else {
                return;
            };
            self.row_count -= held.row_count;
            let reason = match is_anchored {
                true => {
                    "other members to store the queued payments and the changes, which are on one disk"
                }
                false => "a quorum to certify the changes to the queue, which are on one disk",
            };
            let answer =
                if is_safe { held.answer } else { Err(RequestError::NotReady(reason.to_owned())) };
            step.respond(held.origin, answer);
        }
    }

    pub fn into_origins(self) -> impl Iterator<Item = Origin> {
        self.answers.into_iter().map(|held| held.origin)
    }
}

#[cfg(test)]
mod tests {
    use kupari_types::AccountId;
    use kupari_types::testing::TestNetwork;

    use super::*;
    use crate::payments::record::PaymentsRecord;

    #[test]
    fn anchor_of_a_change_follows_every_pending_header() {
        let network = TestNetwork::new(4, 100);
        let mut step = Step::from_test_network(&network);
        let mut cut = step.state().cut().clone();
        for payments in [&[][..], &[(AccountId(1), 1)], &[(AccountId(1), 1)]] {
            let header = network.pay(&mut cut, step.member, payments).header().clone();
            step.record(PaymentsRecord::BuildBatch {
                header,
                salt_seed: [0; 16],
                queue_indexes: Vec::new(),
            });
        }
        assert_eq!(find_anchor_index(&step, step.state()), Some(3));
        step.record(PaymentsRecord::CancelId("id".to_owned()));
        assert_eq!(find_anchor_index(&step, step.state()), Some(4));
    }

    #[test]
    fn answer_is_held_until_the_leader_knows_that_it_is_no_sole_writer() {
        let mut step = Step::from_test_network(&TestNetwork::new(4, 100));
        step.record(PaymentsRecord::CancelId("id".to_owned()));
        let (committed, mut answers) = (step.state().clone(), HeldAnswers::default());
        answers.send_answer(&mut step, &committed, Origin::Local(0), Err(RequestError::NotFound));
        assert!(step.effects.is_empty());
        answers.is_sole_writer = false;
        answers.advance(&mut step, &committed);
        assert_eq!(step.effects.len(), 1);
    }
}

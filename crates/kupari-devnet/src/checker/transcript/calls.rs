//! The promises about one id: idempotency, conflicts, cancellation, expiry and scheduling.

use super::projection::get_binding_status;
use super::{Checker, ViolationKind, require};
use crate::history::{History, Status};
use crate::outcome::Outcomes;
use crate::transcript::{Answer, Call, Item, Operation, PaymentTerms};

/// How early the manual lets a payment become due or expire.
const MAX_EARLINESS_MS: u32 = 500;

/// Returns whether one of `calls` began `operation` before `call` was answered.
fn was_requested(calls: &[&Call], operation: Operation, call: &Call) -> bool {
    calls.iter().any(|other| {
        other.operation == operation && other.exchange.requested_ms <= call.exchange.answered_ms
    })
}

impl Checker<'_> {
    pub(super) fn check_calls(&mut self, history: &History) {
        let outcomes = Outcomes::new(history);
        let mut calls = Vec::from_iter(&self.transcript.calls);
        calls.sort_by_key(|call| call.payment);
        for calls in calls.chunk_by(|left, right| left.payment == right.payment) {
            let terms = &self.transcript.payments[calls[0].payment as usize];
            for call in calls {
                self.check_answer(terms, calls, call);
            }
            self.check_single_acceptance(terms, calls);
            if outcomes.payments[terms.index as usize].is_saved() {
                self.check_paid_id(calls);
            }
        }
    }

    fn check_answer(&mut self, terms: &PaymentTerms, calls: &[&Call], call: &Call) {
        match (&call.answer, call.operation) {
            (Answer::Payment(payment), _) => {
                self.check_fields(terms, call, payment);
                self.check_cause(terms, calls, call, payment);
            }
            (Answer::IdConflict, Operation::Submit { variant }) => {
                let has_conflict =
                    was_requested(calls, Operation::Submit { variant: 1 - variant }, call);
                require!(
                    self,
                    has_conflict,
                    WrongConflict,
                    "nothing else was submitted before {call:?}"
                );
            }
            (Answer::NotCancellable, _) => {
                let member = &self.transcript.members[usize::from(terms.payer)];
                let is_contradicted = calls.iter().any(|later| {
                    call.exchange.answered_ms < later.exchange.requested_ms
                        && get_binding_status(self.transcript, later)
                            .is_some_and(|status| status <= Status::Queued)
                });
                let is_excused = member.find_undoing_rollback(&call.exchange).is_some();
                require!(
                    self,
                    !is_contradicted || is_excused,
                    StatusRegressed,
                    "the payment was cancellable after {call:?}"
                );
            }
            _ => {}
        }
    }

    fn check_fields(&mut self, terms: &PaymentTerms, call: &Call, payment: &Item) {
        let (_, variant) = PaymentTerms::identify_amount(payment.amount_minor);
        let is_intact = payment.amount_minor == terms.get_amount(variant)
            && self.transcript.find_member(payment.payee.as_ref()) == Some(terms.payees[variant])
            && [&payment.id, &payment.reference] == [&Some(terms.format_id()); 2]
            && payment.status.is_some();
        require!(self, is_intact, Altered, "{call:?} does not match {terms:?}");
        let is_other_variant = call.operation == Operation::Submit { variant: 1 - variant };
        require!(
            self,
            !is_other_variant,
            WrongConflict,
            "a changed repeat got no conflict: {call:?}"
        );
    }

    /// Checks that the status of `payment` has the cause that the manual gives for it.
    fn check_cause(&mut self, terms: &PaymentTerms, calls: &[&Call], call: &Call, payment: &Item) {
        let answered_ms = call.exchange.answered_ms;
        let has_come = |time_ms: u32| time_ms <= answered_ms + MAX_EARLINESS_MS;
        let has_cause = match payment.status {
            _ if payment.is_in_doubt() => self.transcript.members[usize::from(terms.payer)]
                .has_rollback_between(0, answered_ms),
            Some(Status::Cancelled) => was_requested(calls, Operation::Cancel, call),
            Some(Status::Expired) => terms.expires_at_ms.is_some_and(has_come),
            Some(Status::Refused) => !terms.is_funded && terms.refuses_if_unfunded,
            Some(Status::Pending | Status::Saved | Status::Settled) => {
                terms.is_funded && terms.process_after_ms.is_none_or(has_come)
            }
            _ => true,
        };
        require!(self, has_cause, UnjustifiedStatus, "{call:?} for {terms:?}");
    }

    fn check_single_acceptance(&mut self, terms: &PaymentTerms, calls: &[&Call]) {
        let member = &self.transcript.members[usize::from(terms.payer)];
        let answers = Vec::from_iter(calls.iter().filter_map(|call| match &call.answer {
            Answer::Payment(payment) if !payment.is_in_doubt() => Some((call, payment)),
            _ => None,
        }));
        for (index, (first, first_payment)) in answers.iter().enumerate() {
            for (second, second_payment) in &answers[index + 1..] {
                let end_ms = first.exchange.answered_ms.max(second.exchange.answered_ms);
                // A member never forgets an answer from before the copy, or that it has paid an id.
                let may_be_forgotten = |call: &Call, payment: &Item| {
                    !payment.status.is_some_and(Status::is_saved)
                        && member
                            .find_undoing_rollback(&call.exchange)
                            .is_some_and(|rollback| rollback.stopped_ms <= end_ms)
                };
                let is_excused = may_be_forgotten(first, first_payment)
                    || may_be_forgotten(second, second_payment);
                let is_single = first_payment.amount_minor == second_payment.amount_minor
                    && [first_payment.replayed, second_payment.replayed] != [Some(false); 2];
                require!(self, is_single || is_excused, AcceptedTwice, "{first:?} and {second:?}");
            }
        }
    }

    /// A member that said that it will never pay an id does not, even after a rollback.
    fn check_paid_id(&mut self, calls: &[&Call]) {
        for call in calls {
            let is_denial = match &call.answer {
                Answer::Payment(payment) => {
                    payment.status.is_some_and(Status::is_failed) && !payment.is_in_doubt()
                }
                answer => *answer == Answer::NotFound && call.operation == Operation::Cancel,
            };
            require!(self, !is_denial, FailedButReceived, "the id was paid in spite of {call:?}");
        }
    }
}

//! Accepts payments, each id once.

use std::io;
use std::sync::Arc;

use super::anchoring::Answer;
use super::atomic::{check_group, find_group_failure, is_group};
use super::capacity::{QueueSize, ReservedFunds};
use super::limited_cancellations::apply_limited_cancellations;
use super::views::PaymentLookup;
use crate::access::Actor;
use crate::access::admission::Admission;
use crate::api::{Failure, PaymentError, PaymentRequest, RequestError, Response, Submission};
use crate::history::{AcceptedPayment, IdState};
use crate::payments::record::PaymentsRecord;
use crate::state::{Committed, MemberState};
use crate::step::Step;

/// This many payments are worth a sync of their own. They would otherwise lengthen the one that
/// the next endorsement or batch waits for.
const MIN_EAGER_PAYMENT_COUNT: usize = 256;

/// The payments of one request, from their acceptance to the answer.
pub(super) struct Submit {
    /// Each valid payment, with whether its id had been accepted before.
    rows: Vec<Result<(Arc<AcceptedPayment>, bool), PaymentError>>,
    /// The number of leading rows that are known to have a final status.
    finished_count: usize,
    /// Whether a conflict of one row fails the whole request.
    is_atomic: bool,
}

impl Submit {
    /// Records the payments whose ids are new. A repeat changes nothing, because it may be arbitrarily old.
    pub fn accept(
        step: &mut Step,
        committed: &mut Committed<'_>,
        reserved_funds: &mut ReservedFunds,
        actor: &Actor,
        mut payments: Vec<PaymentRequest>,
    ) -> io::Result<Result<Self, RequestError>> {
        let admission = match Admission::new(step, committed, actor, &payments)? {
            Ok(admission) => admission,
            Err(error) => return Ok(Err(error)),
        };
        let funds = reserved_funds.clone();
        if let Err(error) = check_group(step, committed, &admission, funds, &mut payments)? {
            return Ok(Err(error));
        }
        let (is_atomic, create_record) = (is_group(&payments), PaymentsRecord::Accept);
        let submit =
            Self::accept_with(step, committed, reserved_funds, admission, payments, create_record)?;
        Ok(Ok(Self { is_atomic, ..submit }))
    }

    /// Records each payment that `admission` admits, with the record that `create_record` returns.
    pub fn accept_with(
        step: &mut Step,
        committed: &mut Committed<'_>,
        reserved_funds: &mut ReservedFunds,
        mut admission: Admission<'_>,
        payments: Vec<PaymentRequest>,
        create_record: fn(Vec<Arc<AcceptedPayment>>) -> PaymentsRecord,
    ) -> io::Result<Self> {
        record_clock_status(step);
        let accepted_at_ms = step.get_timestamp_ms();
        let mut queue_size = QueueSize::new(step);
        let mut accepted = Vec::new();
        apply_limited_cancellations(step, committed, &payments)?;
        let group_failure = find_group_failure(step, committed, &payments)?;
        let mut rows = Vec::with_capacity(payments.len());
        for mut request in payments {
            if let Err(error) = request.validate(&step.membership, step.member) {
                rows.push(Err(error));
                continue;
            }
            let id_state =
                step.working.ids.resolve_id(committed.history, &mut request.remittance.id)?;
            admission.set_controls(&mut request);
            let payment = Arc::new(AcceptedPayment { request, accepted_at_ms });
            let outcome = match id_state {
                IdState::Used => Ok(true),
                IdState::Cancelled => {
                    accept_as_failed(step, &payment, Failure::Cancelled);
                    Ok(false)
                }
                IdState::Unused
                    if let Some(failure) =
                        step.working.failure_key.find_failure(step.state(), payment.id()) =>
                {
                    accept_as_failed(step, &payment, failure);
                    Ok(true)
                }
                IdState::Unused if let Some(failure) = group_failure => {
                    accept_as_failed(step, &payment, failure);
                    Ok(false)
                }
                IdState::Unused
                    if let Err(error) = admission.check_payment(step, &payment.request) =>
                {
                    Err(error)
                }
                IdState::Unused
                    if !queue_size.admit_payment(step, reserved_funds, &payment.request) =>
                {
                    Err(PaymentError::QueueFull)
                }
                IdState::Unused => {
                    step.working.ids.note_accepted(payment.id());
                    admission.count_payment(&payment.request);
                    accepted.push(payment.clone());
                    Ok(false)
                }
            };
            rows.push(outcome.map(|is_replay| (payment, is_replay)));
        }
        match accepted.len() {
            0 => {}
            1..MIN_EAGER_PAYMENT_COUNT => step.record_lazily(create_record(accepted)),
            _ => step.record(create_record(accepted)),
        }
        Ok(Self { rows, finished_count: 0, is_atomic: false })
    }

    pub fn iter_ids(&self) -> impl Iterator<Item = &str> {
        self.rows.iter().flatten().map(|(payment, _)| payment.id())
    }

    /// Iterates over the rows that are accepted, and are no replays.
    pub fn iter_new_payments(&self) -> impl Iterator<Item = &Arc<AcceptedPayment>> {
        self.rows.iter().flatten().filter(|(_, is_replay)| !is_replay).map(|(payment, _)| payment)
    }

    /// Returns whether the queue had no room for some row.
    pub fn has_exceeded_capacity(&self) -> bool {
        self.rows.iter().any(|row| matches!(row, Err(PaymentError::QueueFull)))
    }

    pub fn row_count(&self) -> usize {
        self.rows.len()
    }

    /// Returns whether every accepted payment has a final status in the committed `state`.
    pub fn is_finished(&mut self, state: &MemberState) -> bool {
        let rows = self.rows[self.finished_count..].iter();
        let is_open =
            |(payment, _): &(Arc<AcceptedPayment>, bool)| state.outbox().contains(payment.id());
        self.finished_count += rows.take_while(|row| !row.as_ref().is_ok_and(is_open)).count();
        self.finished_count == self.rows.len()
    }

    /// Returns the result of each row. The acceptance must be committed.
    pub fn create_response(
        &self,
        step: &Step,
        committed: &mut Committed<'_>,
    ) -> io::Result<Answer> {
        let lookup = PaymentLookup::new(step, committed, self.iter_ids())?;
        let results = self.rows.iter().map(|row| match row {
            Ok((payment, is_replay)) => lookup.create_submission(&payment.request, *is_replay),
            Err(error) => Some(Err(error.clone())),
        });
        let missing =
            || io::Error::new(io::ErrorKind::InvalidData, "history lacks an accepted payment");
        let mut results: Vec<_> = results.collect::<Option<_>>().ok_or_else(missing)?;
        if self.is_atomic {
            reject_other_groups(&mut results);
        }
        let first_error =
            || (0..).zip(&results).find_map(|(index, it)| Some((index, it.as_ref().err()?)));
        Ok(match self.is_atomic.then(first_error).flatten() {
            Some((index, error)) => Err(RequestError::AtomicRow(index, error.clone())),
            None => Ok(Response::Submitted(results)),
        })
    }
}

/// Turns each of `results` into a conflict if its payment is from another atomic request than the first.
fn reject_other_groups(results: &mut [Result<Submission, PaymentError>]) {
    let mut first_nonce = None;
    for result in results {
        if let Ok(Submission { payment, .. }) = result
            && let Some(group) = payment.options.get_group()
            && *first_nonce.get_or_insert(group.nonce) != group.nonce
        {
            let (id, field) = (payment.remittance.id.clone(), "atomic".to_owned());
            *result = Err(PaymentError::IdConflict { id, field });
        }
    }
}

/// Records whether the clock is synchronized, if that has changed.
pub(super) fn record_clock_status(step: &mut Step) {
    let is_synchronized = step.clock.is_synchronized(step.now);
    if is_synchronized != step.state().is_clock_synchronized() {
        step.record_lazily(PaymentsRecord::SetClockSynchronized(is_synchronized));
    }
}

/// Records `payment`, whose id has already failed.
pub(super) fn accept_as_failed(step: &mut Step, payment: &Arc<AcceptedPayment>, failure: Failure) {
    step.working.ids.note_accepted(payment.id());
    step.record(PaymentsRecord::Accept(vec![payment.clone()]));
    let state = step.state();
    let (&queue_index, _) = state.outbox().queue().last_key_value().expect("it was just accepted");
    step.record(PaymentsRecord::DecideFailure(queue_index, failure));
}

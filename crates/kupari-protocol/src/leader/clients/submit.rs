//! Accepts payments, each id once.

use std::io;
use std::sync::Arc;

use hashbrown::HashSet;

use super::views::PaymentLookup;
use crate::api::{PaymentError, PaymentRequest, Response};
use crate::history::AcceptedPayment;
use crate::history::query::contains_payment;
use crate::leader::Committed;
use crate::leader::context::Context;
use crate::state::{MemberState, Record};

/// The ids, texts and metadata in the queue beyond which new payments are turned away. It keeps a
/// snapshot within one message to a sibling.
const MAX_QUEUED_TEXT_BYTES: usize = 96 << 20;
/// This many payments are worth a sync of their own. They would otherwise lengthen the one that
/// the next endorsement or batch waits for.
const MIN_EAGER_PAYMENT_COUNT: usize = 256;

/// The payments of one request, from their acceptance to the answer.
pub(super) struct Submit {
    /// Each valid payment, with whether its id had been accepted before.
    rows: Vec<Result<(Arc<AcceptedPayment>, bool), PaymentError>>,
    /// The number of leading rows that are known to have a final status.
    finished_count: usize,
}

impl Submit {
    /// Records the payments whose ids are new, and confirms the repeated ones that a rollback holds.
    ///
    /// An accepted id is in the working outbox until it finishes there. From then until that is
    /// committed it is in the committed outbox or, if it never got there, in `finished_ids`. After
    /// that it is in the history. Only the leader accepts, so no id is accepted twice.
    pub fn accept(
        context: &mut Context,
        committed: &mut Committed<'_>,
        payments: Vec<PaymentRequest>,
    ) -> io::Result<Self> {
        let accepted_at_ms = context.now.unix_ms;
        let create_payment = |request| Arc::new(AcceptedPayment { request, accepted_at_ms });
        let payments: Vec<_> = payments.into_iter().map(create_payment).collect();
        let outbox = context.state().outbox();
        let room = context.tuning.max_queued_payments.saturating_sub(outbox.queue().len());
        let mut text_bytes = outbox.queued_text_bytes();
        let (mut accepted, mut accepted_ids) = (Vec::new(), HashSet::with_capacity(payments.len()));
        let mut confirmed_queue_indexes = Vec::new();
        let mut outcomes = Vec::with_capacity(payments.len());
        for payment in &payments {
            let (id, request) = (payment.id(), &payment.request);
            if let Err(error) = request.validate(&context.committee, context.member) {
                outcomes.push(Err(error));
                continue;
            }
            let is_replay = accepted_ids.contains(id)
                || outbox.contains(id)
                || committed.state.outbox().contains(id)
                || context.finished_ids.contains(id)
                || contains_payment(committed.history, id)?;
            if !is_replay && (accepted.len() == room || text_bytes >= MAX_QUEUED_TEXT_BYTES) {
                outcomes.push(Err(PaymentError::QueueFull));
                continue;
            }
            if is_replay {
                confirmed_queue_indexes.extend(outbox.find_unconfirmed(request));
            } else {
                text_bytes += request.count_text_bytes();
                accepted_ids.insert(id);
                accepted.push(payment.clone());
            }
            outcomes.push(Ok(is_replay));
        }
        if !confirmed_queue_indexes.is_empty() {
            context.record_lazily(Record::Confirm(confirmed_queue_indexes));
            context.is_queue_unblocked = true;
        }
        match accepted.len() {
            0 => {}
            1..MIN_EAGER_PAYMENT_COUNT => context.record_lazily(Record::Accept(accepted)),
            _ => context.record(Record::Accept(accepted)),
        }
        drop(accepted_ids);
        let rows =
            payments.into_iter().zip(outcomes).map(|(payment, outcome)| Ok((payment, outcome?)));
        Ok(Self { rows: rows.collect(), finished_count: 0 })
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
        context: &Context,
        committed: &mut Committed<'_>,
    ) -> io::Result<Response> {
        let ids = self.rows.iter().flatten().map(|(payment, _)| payment.id());
        let lookup = PaymentLookup::new(context, committed, ids)?;
        let results = self.rows.iter().map(|row| match row {
            Ok((payment, is_replay)) => lookup.create_submission(&payment.request, *is_replay),
            Err(error) => Some(Err(error.clone())),
        });
        let missing =
            || io::Error::new(io::ErrorKind::InvalidData, "history lacks an accepted payment");
        results.collect::<Option<_>>().map(Response::Submitted).ok_or_else(missing)
    }
}

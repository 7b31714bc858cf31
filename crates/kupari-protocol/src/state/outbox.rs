//! The member's own payments between acceptance and their final status.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::Header;

use super::ticket_index::TicketIndex;
use crate::api::PaymentRequest;
use crate::history::AcceptedPayment;

/// The position of a payment in the order of acceptance.
pub(crate) type Ticket = u64;

/// The one batch that the member may have signed and that is not certified yet.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct PendingBatch {
    pub header: Header,
    pub salt_seed: [u8; 16],
    /// In sequence order, which is also ticket order.
    pub payments: Vec<(Ticket, Arc<AcceptedPayment>)>,
}

/// Where an unfinished payment is.
pub(crate) enum Stage {
    Queued(Ticket),
    Pending { sequence: u64 },
}

/// The queued payments and the pending batch.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(init = index_tickets)]
pub(crate) struct Outbox {
    queue: BTreeMap<Ticket, Arc<AcceptedPayment>>,
    queued_amount: u128,
    queued_text_bytes: usize,
    pending: Option<PendingBatch>,
    /// Covers both the queue and the pending batch.
    #[borsh(skip)]
    tickets_by_id: TicketIndex,
    next_ticket: Ticket,
    /// The payments from before a rollback that no client has submitted again. A lost write may
    /// have cancelled or refused any of them.
    unconfirmed: BTreeSet<Ticket>,
    /// Whether a payment was accepted or failed after the last header was sealed. Until the next
    /// header, the chain would not reveal a rollback of that change.
    has_unsealed_change: bool,
}

impl Outbox {
    fn index_tickets(&mut self) {
        let pending = self.pending.iter().flat_map(|batch| &batch.payments);
        for (&ticket, payment) in pending.map(|(ticket, it)| (ticket, it)).chain(&self.queue) {
            self.tickets_by_id.insert(ticket, payment.clone());
        }
    }

    pub fn queue(&self) -> &BTreeMap<Ticket, Arc<AcceptedPayment>> {
        &self.queue
    }

    pub fn queued_amount(&self) -> u128 {
        self.queued_amount
    }

    pub fn queued_text_bytes(&self) -> usize {
        self.queued_text_bytes
    }

    pub fn pending(&self) -> Option<&PendingBatch> {
        self.pending.as_ref()
    }

    pub fn is_unconfirmed(&self, ticket: Ticket) -> bool {
        self.unconfirmed.contains(&ticket)
    }

    pub fn has_unsealed_change(&self) -> bool {
        self.has_unsealed_change
    }

    /// Returns the ticket of the unconfirmed payment that equals `request`.
    pub fn find_unconfirmed(&self, request: &PaymentRequest) -> Option<Ticket> {
        let ticket = self.tickets_by_id.get(&request.remittance.id)?;
        (self.is_unconfirmed(ticket) && self.queue.get(&ticket)?.request == *request)
            .then_some(ticket)
    }

    pub fn contains(&self, id: &str) -> bool {
        self.tickets_by_id.get(id).is_some()
    }

    pub fn find(&self, id: &str) -> Option<(&AcceptedPayment, Stage)> {
        let ticket = self.tickets_by_id.get(id)?;
        if let Some(payment) = self.queue.get(&ticket) {
            return Some((payment, Stage::Queued(ticket)));
        }
        let pending = self.pending.as_ref()?;
        let offset = pending.payments.binary_search_by_key(&ticket, |(ticket, _)| *ticket).ok()?;
        let sequence = pending.header.first_sequence + offset as u64;
        Some((&pending.payments[offset].1, Stage::Pending { sequence }))
    }

    /// Returns the first `limit` queued or pending payments from `boundary` upward or, if
    /// `is_descending`, from below `boundary` downward.
    pub fn list_payments(
        &self,
        boundary: Ticket,
        is_descending: bool,
        limit: usize,
    ) -> Vec<(Ticket, &AcceptedPayment)> {
        let pending = self.pending.as_ref().map_or(&[][..], |batch| &batch.payments);
        let (below, above) = pending.split_at(pending.partition_point(|it| it.0 < boundary));
        let (pending, queued): (Vec<_>, Vec<_>) = if is_descending {
            let queued = self.queue.range(..boundary).rev();
            (below.iter().rev().take(limit).collect(), queued.take(limit).collect())
        } else {
            (above.iter().take(limit).collect(), self.queue.range(boundary..).take(limit).collect())
        };
        let payments = pending.into_iter().map(|(ticket, payment)| (ticket, payment)).chain(queued);
        let mut payments: Vec<_> = payments.map(|(&ticket, it)| (ticket, it.as_ref())).collect();
        payments.sort_by_key(|&(ticket, _)| ticket.abs_diff(boundary));
        payments.truncate(limit);
        payments
    }

    pub(super) fn accept(&mut self, payment: Arc<AcceptedPayment>) {
        self.tickets_by_id.insert(self.next_ticket, payment.clone());
        self.enqueue(self.next_ticket, payment);
        self.next_ticket += 1;
        self.has_unsealed_change = true;
    }

    /// Makes every unfinished payment unconfirmed. A pending one is held only if it is requeued.
    pub(super) fn require_confirmation(&mut self) {
        self.unconfirmed = self.tickets_by_id.iter_tickets().collect();
    }

    pub(super) fn confirm(&mut self, ticket: Ticket) {
        self.unconfirmed.remove(&ticket);
    }

    fn enqueue(&mut self, ticket: Ticket, payment: Arc<AcceptedPayment>) {
        self.queued_amount += u128::from(payment.request.amount);
        self.queued_text_bytes += payment.request.count_text_bytes();
        self.queue.insert(ticket, payment);
    }

    fn dequeue(&mut self, ticket: Ticket) -> Arc<AcceptedPayment> {
        let payment = self.queue.remove(&ticket).expect("records name only queued tickets");
        self.queued_amount -= u128::from(payment.request.amount);
        self.queued_text_bytes -= payment.request.count_text_bytes();
        payment
    }

    pub(super) fn remove(&mut self, ticket: Ticket) -> Arc<AcceptedPayment> {
        let payment = self.dequeue(ticket);
        self.tickets_by_id.remove(ticket, &payment);
        self.unconfirmed.remove(&ticket);
        self.has_unsealed_change = true;
        payment
    }

    pub(super) fn seal(&mut self, header: Header, salt_seed: [u8; 16], tickets: &[Ticket]) {
        assert!(self.pending.is_none(), "a member has at most one uncertified batch");
        let payments = tickets.iter().map(|&ticket| (ticket, self.dequeue(ticket))).collect();
        self.pending = Some(PendingBatch { header, salt_seed, payments });
        self.has_unsealed_change = false;
    }

    pub(super) fn unseal(&mut self) {
        for (ticket, payment) in self.pending.take().into_iter().flat_map(|batch| batch.payments) {
            self.enqueue(ticket, payment);
        }
    }

    /// Removes the pending batch if it is `certified`.
    pub(super) fn take_certified(&mut self, certified: &Header) -> Option<PendingBatch> {
        let batch = self.pending.take_if(|batch| batch.header == *certified)?;
        for (ticket, payment) in &batch.payments {
            self.unconfirmed.remove(ticket);
            self.tickets_by_id.remove(*ticket, payment);
        }
        Some(batch)
    }
}

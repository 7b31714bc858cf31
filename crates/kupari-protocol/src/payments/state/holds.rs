//! Which queued payments wait after a rollback, so that no id is paid twice.
//!
//! # The argument
//!
//! The cut shows how much the member's chain pays each payee, and the history accounts for the part
//! whose ids it knows. A batch is built only on the chain's head, so every forgotten payment shows
//! as a difference between the two before another is signed. While there is one, an id that looks new
//! may be a forgotten one, whatever payee the request names now. So nothing is paid until the ids are
//! back, unless a client states that its id is unpaid or an operator reconciles.
//!
//! A client cannot know that about a request whose answer it never got. Its confirmation therefore
//! never releases a payment that could be a forgotten one unchanged.

use kupari_types::AccountId;

use crate::api::{Failure, HoldReason, MissingRange, PaymentRequest};
use crate::message::Direction::Outgoing;
use crate::state::{MemberState, QueueIndex};

/// The holds of one state. Creating it takes time linear in the number of members.
#[derive(Clone, Copy)]
pub(crate) struct Holds<'a> {
    state: &'a MemberState,
    pub has_forgotten_ids: bool,
}

impl Holds<'_> {
    /// Returns why the queued payment at `queue_index` must not be batched, if so.
    pub fn find_reason(
        &self,
        queue_index: QueueIndex,
        request: &PaymentRequest,
    ) -> Option<HoldReason> {
        if self.state.is_held_for_recovery(request) {
            Some(HoldReason::Recovery)
        } else if self.state.payments.outbox.is_unconfirmed(queue_index)
            || self.may_reuse_id(queue_index)
            || self.state.has_forgotten_failures()
                && !self.state.payments.confirmed.contains(&queue_index)
        {
            Some(HoldReason::Confirmation)
        } else {
            let is_blocked = self.state.blocked_payees().contains(&request.payee);
            let reason = request.options.controls().and_then(|it| it.find_hold_reason());
            reason.or(is_blocked.then_some(HoldReason::Payee))
        }
    }

    /// Like [`Holds::find_reason`], for a client. A payment whose failure is deferred waits for the recovery,
    /// whatever else held it: no approval, release or confirmation affects it any more.
    pub fn find_shown_reason(
        &self,
        queue_index: QueueIndex,
        request: &PaymentRequest,
    ) -> Option<HoldReason> {
        let is_decided = self.state.decided_failures().contains_key(&queue_index);
        match is_decided && self.state.is_failure_deferred(request) {
            true => Some(HoldReason::Recovery),
            false => self.find_reason(queue_index, request),
        }
    }

    /// Returns what to report for `failure`, which by itself says that the id was never paid.
    ///
    /// A restored payment may have a forgotten one's id too: it may have been accepted after an earlier
    /// rollback, or by a log entry that was never committed.
    pub fn qualify_failure(&self, queue_index: QueueIndex, failure: Failure) -> Failure {
        let request = &self.state.payments.outbox.queue()[&queue_index].request;
        match self.may_reuse_id(queue_index)
            || self.state.may_be_unanswered_retry(request)
            || self.state.is_possible_duplicate(request)
        {
            true => Failure::PossibleDuplicate,
            false => failure,
        }
    }

    fn may_reuse_id(&self, queue_index: QueueIndex) -> bool {
        self.has_forgotten_ids && !self.state.payments.confirmed.contains(&queue_index)
    }
}

impl MemberState {
    /// Returns the queued and pending payments in their order, except those that are about to fail.
    pub fn list_unfinished_payments(&self) -> Vec<PaymentRequest> {
        let payments = self.payments.outbox.list_payments(0, false, usize::MAX).into_iter();
        payments
            .filter(|(queue_index, _)| !self.payments.decided_failures.contains_key(queue_index))
            .map(|(_, payment)| payment.request.clone())
            .collect()
    }

    pub(crate) fn get_holds(&self) -> Holds<'_> {
        Holds { state: self, has_forgotten_ids: self.has_forgotten_ids() }
    }

    /// Returns whether the member may have paid an id that it does not know, apart from the payments
    /// that an operator has reconciled.
    pub fn has_forgotten_ids(&self) -> bool {
        self.iter_unrecovered_payees()
            .any(|payee| !self.payments.reconciled_payees.contains(&payee))
    }

    /// Returns whether an operator has reconciled `payee`, even before the latest rollback.
    pub(crate) fn was_reconciled(&self, payee: AccountId) -> bool {
        self.payments.reconciled_payees.contains(&payee)
            || self.payments.reconciliation_indexes.contains_key(&payee)
    }

    /// Omits the light accounts whose payments are all in the history.
    pub(crate) fn iter_payees(&self) -> impl Iterator<Item = AccountId> {
        let members = (0..).map(AccountId).take(self.chain.outgoing.members().len());
        members.chain(self.list_uncovered_light(Outgoing))
    }

    fn iter_unrecovered_payees(&self) -> impl Iterator<Item = AccountId> {
        let unanswered =
            self.iter_payees().filter(|&payee| self.get_uncovered_amount(Outgoing, payee) > 0);
        unanswered.chain(self.payments.unrecovered.iter().map(|range| range.counterparty))
    }

    /// Returns the payees that may have forgotten payments, each with whether it is reconciled. Until
    /// the recovery from a rollback ends, the cut may lack a saved batch too.
    pub(crate) fn list_unrecovered_payees(&self) -> Vec<(AccountId, bool)> {
        let create_entry = |payee| (payee, self.payments.reconciled_payees.contains(&payee));
        match self.chain.recovery.is_some() && self.chain.is_rollback_reported {
            true => self.iter_payees().map(create_entry).collect(),
            false => self.iter_unrecovered_payees().map(create_entry).collect(),
        }
    }

    /// Returns whether `request` may be a retry of one of the [`MemberState::unrecovered`] payments.
    pub(crate) fn is_possible_duplicate(&self, request: &PaymentRequest) -> bool {
        let mut ranges = self.payments.unrecovered.iter();
        ranges.any(|range| range.counterparty == request.payee && request.amount <= range.amount)
    }

    /// Returns whether the payee of `request` has yet to return ids that the member has lost. No
    /// payment to it is batched until then.
    pub(crate) fn is_held_for_recovery(&self, request: &PaymentRequest) -> bool {
        self.get_uncovered_amount(Outgoing, request.payee) > 0
    }

    /// Returns whether `request` may repeat a payment whose id its payee has yet to return.
    fn may_be_unanswered_retry(&self, request: &PaymentRequest) -> bool {
        request.amount <= self.get_uncovered_amount(Outgoing, request.payee)
    }

    /// Returns whether `request` must not fail yet, because the payee's receipt may replace it. A
    /// reconciliation ends that wait, so that a payee that never answers cannot fill the queue.
    pub(crate) fn is_awaiting_payee(&self, request: &PaymentRequest) -> bool {
        self.may_be_unanswered_retry(request)
            && !self.payments.reconciled_payees.contains(&request.payee)
    }

    /// Returns whether the decided failure of `request` must not be recorded yet. The rows of an atomic
    /// group fail together, so each of them waits for every payee.
    pub(crate) fn is_failure_deferred(&self, request: &PaymentRequest) -> bool {
        match request.options.get_group() {
            None => self.is_awaiting_payee(request),
            Some(_) => self.iter_payees().any(|payee| {
                self.get_uncovered_amount(Outgoing, payee) > 0
                    && !self.payments.reconciled_payees.contains(&payee)
            }),
        }
    }

    /// Returns the queue index of the first payment after the reconciliation of `payee`, if there
    /// has been one since the latest rollback.
    pub(crate) fn get_reconciliation_index(&self, payee: AccountId) -> Option<QueueIndex> {
        let queue_index = self.payments.reconciliation_indexes.get(&payee);
        queue_index.copied().filter(|_| self.payments.reconciled_payees.contains(&payee))
    }

    pub(crate) fn set_reconciliation_index(&mut self, payee: AccountId) {
        self.payments.reconciliation_indexes.insert(payee, self.payments.outbox.next_queue_index());
    }

    pub(crate) fn confirm_payment(&mut self, queue_index: QueueIndex) {
        self.payments.outbox.confirm(queue_index);
        self.payments.confirmed.insert(queue_index);
        let queue = self.payments.outbox.queue();
        if self.payments.confirmed.len() > 2 * queue.len() {
            self.payments.confirmed.retain(|queue_index| queue.contains_key(queue_index));
        }
    }

    pub(crate) fn remove_unrecovered(&mut self, payee: AccountId) {
        self.payments.unrecovered.retain(|range| range.counterparty != payee);
    }

    /// The member itself is no payee, and stands for its forgotten failures. A payment that they hold
    /// may be a retry of one, so it still needs a confirmation afterwards.
    pub(crate) fn reconcile_payee(&mut self, payee: AccountId) {
        if payee == self.member && std::mem::take(&mut self.payments.failures.has_gap) {
            self.payments.outbox.mark_queue_unconfirmed(&self.payments.confirmed);
        }
        self.remove_unrecovered(payee);
        self.payments.reconciled_payees.insert(payee);
    }

    pub(crate) fn add_unrecovered(&mut self, range: MissingRange) {
        match self
            .payments
            .unrecovered
            .iter_mut()
            .find(|earlier| earlier.counterparty == range.counterparty)
        {
            Some(earlier) => {
                earlier.first_sequence = earlier.first_sequence.min(range.first_sequence);
                earlier.last_sequence = range.last_sequence;
                earlier.amount += range.amount;
            }
            None => self.payments.unrecovered.push(range),
        }
    }
}

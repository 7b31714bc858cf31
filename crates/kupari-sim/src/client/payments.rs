//! The checks of what a payer's nodes say about its payments.

use std::collections::BTreeMap;

use kupari_protocol::api::{
    Failure, FundsPolicy, HoldReason, PaymentError, PaymentRequest, PaymentStatus, PaymentView,
    RequestError, Response, WaitingOn,
};
use kupari_types::AccountId;
use kupari_types::ledger::AccountStatus;

use super::Call;
use crate::report::{Outcome, require, violation};
use crate::simulation::{GroupId, START_UNIX_MS, Simulation};

/// A payment, and the most advanced status that its client has seen.
#[derive(Debug)]
pub(crate) struct TrackedPayment {
    pub request: PaymentRequest,
    pub status: Option<PaymentStatus>,
    /// The most advanced status in the answers to calls that followed this number of rollbacks.
    latest_answer: Option<(u32, PaymentStatus)>,
    /// An answer or an event has reported a failure, which no rollback may undo.
    is_failure_backed_up: bool,
    pub is_cancel_requested: bool,
    /// Its expiry time had passed when the client created it, so it must never be paid.
    pub is_created_expired: bool,
    /// A cancellation found no payment with the id, which must therefore never be paid.
    pub is_id_cancelled: bool,
    /// When the latest call was sent that found no payment with the id, or 0.
    denied_ms: u64,
    /// When the client first saw the payment saved. No rollback excuses a denial after that.
    saved_ms: Option<u64>,
    /// By the `restart_count` of its call, the time of the first answer that had the payment.
    sightings: BTreeMap<usize, u64>,
    /// The latest answer was that the payee must first return the ids that the member has lost.
    pub is_awaiting_payee: bool,
}

/// Orders the statuses. Rank 0 is a payment that is not known to be accepted.
fn get_rank(status: Option<PaymentStatus>) -> u8 {
    match status {
        None => 0,
        Some(PaymentStatus::Queued { .. }) => 1,
        Some(PaymentStatus::Pending { .. }) => 2,
        Some(PaymentStatus::Saved { .. }) => 3,
        Some(PaymentStatus::Settled { .. } | PaymentStatus::Failed(_)) => 4,
    }
}

/// Returns the payment's sequence number or its failure. Neither may ever change.
fn get_decision(status: PaymentStatus) -> Option<Result<u64, Failure>> {
    match status {
        PaymentStatus::Queued { .. } => None,
        PaymentStatus::Pending { sequence }
        | PaymentStatus::Saved { sequence }
        | PaymentStatus::Settled { sequence, .. } => Some(Ok(sequence)),
        PaymentStatus::Failed(failure) => Some(Err(failure)),
    }
}

/// Returns whether `status` says that the id has not been paid and never will be.
fn is_unpaid(status: PaymentStatus) -> bool {
    matches!(status, PaymentStatus::Failed(failure) if failure != Failure::PossibleDuplicate)
}

/// Switches between the two references that a client uses.
pub(super) fn toggle_reference(request: &mut PaymentRequest) {
    let reference = &mut request.remittance.reference;
    *reference = reference.chars().rev().collect();
}

impl TrackedPayment {
    pub fn new(request: PaymentRequest) -> Self {
        Self {
            request,
            status: None,
            latest_answer: None,
            is_failure_backed_up: false,
            is_cancel_requested: false,
            is_created_expired: false,
            is_id_cancelled: false,
            denied_ms: 0,
            saved_ms: None,
            sightings: BTreeMap::new(),
            is_awaiting_payee: false,
        }
    }

    pub fn get_rank(&self) -> u8 {
        get_rank(self.status)
    }

    /// Returns whether the payment is settled or has failed.
    pub fn is_finished(&self) -> bool {
        self.get_rank() == 4
    }

    pub fn get_saved_sequence(&self) -> Option<u64> {
        self.status.and_then(get_decision)?.ok().filter(|_| self.get_rank() >= 3)
    }
}

/// How a client got a payment's view. An event may be older than a response that preceded it.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum ViewSource {
    Response,
    Event,
}

impl Simulation {
    /// Returns whether a seal may have omitted a payment of `member` with `status`.
    fn may_be_omitted(&self, member: AccountId, status: Option<PaymentStatus>) -> bool {
        let Some(PaymentStatus::Pending { sequence }) = status else { return false };
        let generation = self.ledger.view().get_account(member).generation;
        // A member whose key is frozen builds a batch without signing it.
        self.checker.has_signed_before_generation(member, sequence, generation)
            || self.checker.chains.is_skipped_by_freeze(member, sequence)
    }

    /// Returns the most advanced status of the payment at `index` that no rollback may have undone.
    pub fn get_binding_status(&self, group: GroupId, index: usize) -> Option<PaymentStatus> {
        let (member, payment) =
            (self.groups[group].member, &self.groups[group].client.payments[index]);
        if self.checker.is_intact(member) {
            return payment.status;
        }
        let (rollback_count, status) = payment.latest_answer?;
        self.checker.is_intact_since(member, rollback_count).then_some(status)
    }

    /// Returns whether the member is bound by an answer that it never pays the payment at `index`.
    pub fn has_binding_failure(&self, group: GroupId, index: usize) -> bool {
        let payment = &self.groups[group].client.payments[index];
        payment.is_failure_backed_up
            || payment.is_id_cancelled
            || self.get_binding_status(group, index).is_some_and(is_unpaid)
    }

    /// Checks the answer about the payments in `known`, which has their indexes and binding statuses.
    pub(super) fn check_payment_answer(
        &mut self,
        group: GroupId,
        known: &[(usize, Option<PaymentStatus>)],
        call: &Call,
        result: Result<Response, RequestError>,
    ) -> Outcome {
        let member = self.groups[group].member;
        let is_intact = self.checker.is_intact(member);
        let is_binding = self.checker.is_intact_since(member, call.rollback_count);
        self.track_lost_payments(group, known, call, &result);
        let answers = match result {
            Ok(Response::Submitted(results)) if results.len() == known.len() => results
                .into_iter()
                .map(|row| row.map(|submission| Some(submission.payment)))
                .collect(),
            Ok(Response::Payment(view)) => vec![Ok(Some(view))],
            Err(RequestError::NotFound) => {
                let payment = &self.groups[group].client.payments[known[0].0];
                require!(
                    payment.saved_ms.is_none_or(|saved_ms| saved_ms >= call.sent_ms)
                        || !self.checker.is_honest(member),
                    Status,
                    "member {member} denied the saved {payment:?}"
                );
                vec![Ok(None)]
            }
            other => return Err(violation!(Status, "member {member} answered {other:?}")),
        };
        for (&(index, earlier), answer) in known.iter().zip(answers) {
            // An omitted payment from before a rollback is held in the queue.
            let may_be_requeued = !is_intact && self.may_be_omitted(member, earlier);
            let payment = &mut self.groups[group].client.payments[index];
            let view = match answer {
                Ok(view) => view,
                Err(PaymentError::QueueFull | PaymentError::DailyLimit { .. }) => None,
                // Only a rollback makes a member forget ids.
                Err(PaymentError::UnverifiableRepeat) if !is_intact => None,
                Err(PaymentError::PayeeClosed)
                    if self
                        .ledger
                        .view()
                        .iter_closed_accounts()
                        .any(|it| it == payment.request.payee) =>
                {
                    payment.request.options.controls_mut().allows_closed_payee = true;
                    None
                }
                // The member has yet to learn of the payee's admission.
                Err(PaymentError::InvalidPayee)
                    if payment.request.payee > self.membership.config.ledger_payee()
                        && (payment.request.payee.index() >= call.account_count || !is_binding) =>
                {
                    None
                }
                // The member forgot the id, and then accepted the client's conflicting request.
                Err(PaymentError::IdConflict { field, .. }) if !is_intact && field == "payee" => {
                    payment.status = Some(PaymentStatus::Failed(Failure::PossibleDuplicate));
                    continue;
                }
                Err(PaymentError::IdConflict { .. }) if !is_intact => {
                    toggle_reference(&mut payment.request);
                    continue;
                }
                Err(error) => return Err(violation!(Status, "member {member} answered {error}")),
            };
            require!(
                !is_binding
                    || get_rank(view.as_ref().map(|view| view.status)) >= get_rank(earlier)
                    || view.is_some() && may_be_requeued,
                Status,
                "member {member} went back from {earlier:?} to {view:?} for {payment:?}"
            );
            let Some(view) = view else {
                payment.denied_ms = payment.denied_ms.max(call.sent_ms);
                continue;
            };
            self.check_payment_view(group, index, &view, is_binding, ViewSource::Response)?;
            if is_binding
                && get_rank(Some(view.status)) >= get_rank(self.get_binding_status(group, index))
            {
                self.groups[group].client.payments[index].latest_answer =
                    Some((call.rollback_count, view.status));
            }
        }
        Ok(())
    }

    /// Requires a restart event for each payment that `result` lacks or creates, if an answer before
    /// `call` had it.
    fn track_lost_payments(
        &mut self,
        group: GroupId,
        known: &[(usize, Option<PaymentStatus>)],
        call: &Call,
        result: &Result<Response, RequestError>,
    ) {
        let (client, now_ms) = (&mut self.groups[group].client, self.queue.now_ms());
        for (row_index, &(index, _)) in known.iter().enumerate() {
            let (has_existed, exists) = match result {
                Ok(Response::Submitted(rows)) => match rows.get(row_index) {
                    Some(Ok(submission)) => (submission.is_replay, true),
                    _ => continue,
                },
                result => (result.is_ok(), result.is_ok()),
            };
            let sightings = &mut client.payments[index].sightings;
            let sighting = sightings.iter().rfind(|(_, seen_ms)| **seen_ms < call.sent_ms);
            if let Some((&restart_count, _)) = sighting.filter(|_| !has_existed) {
                client.consumer.require_restart(now_ms, restart_count);
                self.report.increment("accepted payment lost");
            }
            if exists {
                sightings.entry(call.restart_count).or_insert(now_ms);
            }
        }
    }

    /// `is_binding` says that the member has had no rollback since it built `view`.
    pub(super) fn check_payment_view(
        &mut self,
        group: GroupId,
        index: usize,
        view: &PaymentView,
        is_binding: bool,
        source: ViewSource,
    ) -> Outcome {
        let member = self.groups[group].member;
        let payment = &mut self.groups[group].client.payments[index];
        payment.is_failure_backed_up |= is_unpaid(view.status);
        let is_redirected = view.payee != payment.request.payee;
        if is_redirected && !self.checker.is_intact(member) {
            require!(
                matches!(get_decision(view.status), None | Some(Err(Failure::PossibleDuplicate)))
                    || !self.checker.is_honest(member),
                Status,
                "member {member} reported {view:?} for an id that it paid to another payee"
            );
            return Ok(());
        }
        if let PaymentStatus::Queued { waiting_on: WaitingOn::Hold(reason), .. } = view.status {
            self.end_hold(group, index, reason, view.options.get_group());
        }
        let earlier = self.get_binding_status(group, index);
        let payment = &mut self.groups[group].client.payments[index];
        payment.is_awaiting_payee = matches!(
            view.status,
            PaymentStatus::Queued { waiting_on: WaitingOn::Hold(HoldReason::Recovery), .. }
        );
        if get_rank(Some(view.status)) >= payment.get_rank() {
            payment.status = Some(view.status);
        }
        if payment.get_saved_sequence().is_some() {
            payment.saved_ms.get_or_insert(self.queue.now_ms());
        }
        if !self.checker.is_honest(member) {
            return Ok(());
        }
        let payment = &self.groups[group].client.payments[index];
        let (request, is_intact) = (&payment.request, self.checker.is_intact(member));
        require!(
            !(is_intact && payment.is_id_cancelled)
                || matches!(view.status, PaymentStatus::Failed(_)),
            Status,
            "member {member} reported {view:?}, although a cancellation had found no such payment"
        );
        require!(
            !self.is_denied_after_recording(member, view.accepted_at_ms, payment.denied_ms),
            Status,
            "member {member} denied {view:?} after accepting it"
        );
        let statuses = [earlier, Some(view.status)];
        let decisions = (earlier.and_then(get_decision).zip(get_decision(view.status)))
            .filter(|_| !statuses.into_iter().any(|status| self.may_be_omitted(member, status)));
        // A payee may return the original after its retry was refused. The feed then has both events, and a
        // lookup may show the original before the client has read the refusal of its conflicting retry.
        let is_recovered =
            |decisions: &(Result<u64, Failure>, Result<u64, Failure>)| match decisions {
                (Err(Failure::PossibleDuplicate), Ok(_)) => true,
                (Ok(_), Err(Failure::PossibleDuplicate)) => {
                    source == ViewSource::Event && view.remittance != request.remittance
                }
                _ => false,
            };
        let decisions = decisions.filter(|decisions| is_intact || !is_recovered(decisions));
        require!(
            (view.payee, view.amount) == (request.payee, request.amount)
                && (!is_binding || decisions.is_none_or(|(earlier, later)| earlier == later)),
            Status,
            "member {member} changed {request:?} from {earlier:?} to {view:?}"
        );
        let tolerance_ms = self.config.get_clock_tolerance_ms();
        let latest_clock_ms = START_UNIX_MS + self.queue.now_ms() + tolerance_ms;
        let is_early =
            request.options.process_after_ms.is_some_and(|due_ms| due_ms > latest_clock_ms);
        require!(
            (!is_intact
                || (&view.remittance, &*view.options) == (&request.remittance, &*request.options))
                && !((is_early || payment.is_created_expired)
                    && matches!(get_decision(view.status), Some(Ok(_)))),
            Status,
            "member {member} did not follow the options of {request:?}: {view:?}"
        );
        let sequences = self.checker.chains.get_sequences(member, request.amount);
        let account = self.ledger.view().get_account(member);
        let is_justified = match view.status {
            PaymentStatus::Queued { .. } | PaymentStatus::Pending { .. } => true,
            PaymentStatus::Saved { sequence } => sequences.contains(&sequence),
            PaymentStatus::Settled { sequence, statement } => {
                let is_settled_by = |number| {
                    let settlement = self.ledger.settlements.get_settlement(member, number);
                    settlement
                        .is_some_and(|settlement| sequence < settlement.get_next_sequence(member))
                };
                sequences.contains(&sequence)
                    && statement
                        .is_some_and(|id| is_settled_by(id.number) && !is_settled_by(id.number - 1))
            }
            PaymentStatus::Failed(Failure::PossibleDuplicate) => !is_intact,
            PaymentStatus::Failed(_) if !sequences.is_empty() && is_binding => false,
            PaymentStatus::Failed(Failure::Cancelled) => payment.is_cancel_requested,
            PaymentStatus::Failed(Failure::Expired) => {
                request.options.expires_at_ms.is_some_and(|time_ms| time_ms <= latest_clock_ms)
            }
            PaymentStatus::Failed(Failure::InsufficientFunds) => {
                request.options.on_insufficient_funds == FundsPolicy::Refuse
            }
            PaymentStatus::Failed(Failure::AccountClosed) => {
                account.status != AccountStatus::Active
            }
            PaymentStatus::Failed(Failure::TotalOverflow) => false,
        };
        require!(
            is_justified,
            Status,
            "member {member} reported {view:?}, but its chain has it at {sequences:?}"
        );
        self.check_controls(group, index, view)
    }
}

//! Applies a token's limits, and those of refunds, to the new payments of one request.

use std::collections::HashSet;
use std::io;

use kupari_types::text::normalize_text;

use super::Actor;
use super::refunds::RefundLimits;
use crate::api::{PaymentError, PaymentRequest};
use crate::history::IdState;
use crate::state::Committed;
use crate::step::Step;

/// What the payments that are admitted so far leave to the next one.
pub(crate) struct Admission<'a> {
    actor: &'a Actor,
    approval_above: u64,
    daily_remainder: Option<u64>,
    /// The funds that no queued payment needs. A hold reserves them at once, without waiting for its turn.
    spare_funds: u128,
    due_by_ms: u64,
    refund_limits: RefundLimits,
}

impl<'a> Admission<'a> {
    pub fn new(
        step: &Step,
        committed: &mut Committed<'_>,
        actor: &'a Actor,
        payments: &[PaymentRequest],
    ) -> io::Result<Self> {
        let (state, policy) = (step.state(), actor.find_policy(step));
        let daily_remainder = policy.and_then(|policy| policy.max_daily).map(|limit| {
            let usage = state.access.tokens[&actor.name].sum_usage(state, step.get_timestamp_ms());
            limit.saturating_sub(usage.try_into().unwrap_or(u64::MAX))
        });
        let unfunded_amount = state.outbox().queued_amount() - state.outbox().reserved_amount();
        Ok(Self {
            actor,
            approval_above: policy.and_then(|policy| policy.approval_above).unwrap_or(u64::MAX),
            daily_remainder,
            spare_funds: state.get_available_balance().saturating_sub(unfunded_amount),
            due_by_ms: step.clock.get_interval(step.now).earliest_ms,
            refund_limits: RefundLimits::load(step, committed, payments)?,
        })
    }

    /// Sets who submitted `request`, and what it waits for. A requeued payment has both already.
    pub fn set_controls(&self, request: &mut PaymentRequest) {
        if self.actor.name.is_empty() {
            return;
        }
        let amount = request.get_required_amount();
        let options = &mut request.options;
        options.created_by = self.actor.name.clone();
        if amount > self.approval_above {
            options.controls_mut().needs_approval = true;
        } else if options.test_controls(|controls| controls.is_hold)
            && u128::from(amount) <= self.spare_funds
            && options.process_after_ms.is_none_or(|due_ms| due_ms <= self.due_by_ms)
        {
            options.controls_mut().is_reserved = true;
        }
    }

    pub fn check_limits(&self, step: &Step, request: &PaymentRequest) -> Result<(), PaymentError> {
        self.check_token_limits(step, request)?;
        self.refund_limits.check_payment(request)
    }

    fn check_token_limits(
        &self,
        step: &Step,
        request: &PaymentRequest,
    ) -> Result<(), PaymentError> {
        self.actor.check_payment(step, request)?;
        self.check_payee(step, request)?;
        match self.daily_remainder.filter(|&remainder| request.amount > remainder) {
            // A refusal would state that the id is unpaid, and a repeat is exempt from the limit.
            Some(_) if step.state().has_forgotten_ids() => Err(PaymentError::UnverifiableRepeat),
            Some(remainder) => Err(PaymentError::DailyLimit { remainder }),
            None => Ok(()),
        }
    }

    /// A refusal states that the id is unpaid. So a requeued payment is exempt, and so is one that may
    /// repeat a forgotten one, which waits for a confirmation anyway.
    fn check_payee(&self, step: &Step, request: &PaymentRequest) -> Result<(), PaymentError> {
        let (state, payee) = (step.state(), request.payee);
        let is_closed =
            payee != step.membership.config.ledger_payee() && state.is_account_closed(payee);
        let is_refused = is_closed
            && !request.options.test_controls(|controls| controls.allows_closed_payee)
            && !self.actor.name.is_empty()
            && !state.has_forgotten_ids();
        if is_refused { Err(PaymentError::PayeeClosed) } else { Ok(()) }
    }

    /// Counts `request`, which has passed [`Self::check_limits`].
    pub fn count_payment(&mut self, request: &PaymentRequest) {
        self.daily_remainder = self.daily_remainder.map(|remainder| remainder - request.amount);
        self.refund_limits.count_payment(request);
        // All payments of a group must get the same controls.
        if request.options.get_group().is_none() {
            self.spare_funds = self.spare_funds.saturating_sub(request.amount.into());
        }
    }
}

/// Returns, for each of `payments`, the limit of `actor` that a submission of all of them would exceed.
pub(crate) fn find_limit_errors(
    step: &Step,
    committed: &mut Committed<'_>,
    actor: &Actor,
    payments: Vec<PaymentRequest>,
) -> io::Result<Vec<Option<PaymentError>>> {
    let (mut admission, mut admitted_ids) =
        (Admission::new(step, committed, actor, &[])?, HashSet::new());
    let find_error = |mut request: PaymentRequest| {
        let id_state =
            step.working.ids.resolve_id(committed.history, &mut request.remittance.id)?;
        let id = normalize_text(&request.remittance.id).into_owned();
        if id_state != IdState::Unused || admitted_ids.contains(&id) {
            return Ok(None);
        }
        let error = admission.check_token_limits(step, &request).err();
        if error.is_none() {
            admission.count_payment(&request);
            admitted_ids.insert(id);
        }
        Ok(error)
    };
    payments.into_iter().map(find_error).collect()
}

//! Keeps the refunds of a received payment within its amount.
//!
//! A refund that has not failed is in the working queue, in the committed one or in the history: its
//! acceptance is committed before it can be saved. Its id identifies it in all three.
//!
//! A rollback breaks that until the payee has returned the forgotten payments, and the record of that
//! is committed: the working state shows the end of a recovery one commit before the history has its result.

use std::collections::{BTreeMap, HashMap};
use std::io;

use kupari_types::AccountId;

use crate::api::{AccessError, PaymentError, PaymentRequest, RequestError};
use crate::history::catch_damage;
use crate::history::query::find_receipt;
use crate::history::refunds::find_refunds;
use crate::message::Direction::{self, Incoming, Outgoing};
use crate::state::{Committed, MemberState};
use crate::step::Step;

/// Each may need a read of the history, so a request refunds at most this many payments.
const MAX_REFUNDED_PAYMENTS: usize = 100;

/// A received payment's payer and sequence number.
type Original = (AccountId, u64);

fn get_original(request: &PaymentRequest) -> Option<Original> {
    Some((request.payee, request.remittance.get_refunded_sequence()?))
}

/// What may still be refunded of each payment that one request refunds.
#[derive(Clone, Default)]
pub(crate) struct RefundLimits(BTreeMap<Original, Result<u64, PaymentError>>);

impl RefundLimits {
    /// Reads nothing unless `payments` has a refund.
    pub fn load(
        step: &Step,
        committed: &mut Committed<'_>,
        payments: &[PaymentRequest],
    ) -> io::Result<Self> {
        let mut limits = BTreeMap::new();
        for original in payments.iter().filter_map(get_original) {
            if limits.contains_key(&original) {
                continue;
            } else if limits.len() >= MAX_REFUNDED_PAYMENTS {
                break;
            }
            // A rejection would state that the id is unpaid, which is unknown while any id is forgotten.
            let limit = match [step.state(), committed.state].map(MemberState::has_forgotten_ids) {
                [false, false] => compute_remainder(step, committed, original, None)?,
                _ => Err(PaymentError::UnverifiableRefund),
            };
            limits.insert(original, limit);
        }
        Ok(Self(limits))
    }

    pub fn check_payment(&self, request: &PaymentRequest) -> Result<(), PaymentError> {
        let Some(original) = get_original(request) else { return Ok(()) };
        let unloaded = Err(PaymentError::TooManyRefunds { limit: MAX_REFUNDED_PAYMENTS as u32 });
        match self.0.get(&original).cloned().unwrap_or(unloaded)? {
            remainder if request.amount > remainder => Err(PaymentError::RefundLimit { remainder }),
            _ => Ok(()),
        }
    }

    /// Counts `request`, which has passed [`Self::check_payment`].
    pub fn count_payment(&mut self, request: &PaymentRequest) {
        if let Some(Ok(limit)) =
            get_original(request).and_then(|original| self.0.get_mut(&original))
        {
            *limit -= request.amount;
        }
    }
}

/// Fails if the queued `request`, which a rollback holds, is a refund that may exceed its original now.
/// The member may have accepted another while it had forgotten this one.
pub(crate) fn check_held_refund(
    step: &Step,
    committed: &mut Committed<'_>,
    request: &PaymentRequest,
) -> io::Result<Result<(), RequestError>> {
    let (Some(original), id) = (get_original(request), &request.remittance.id) else {
        return Ok(Ok(()));
    };
    Ok(match compute_remainder(step, committed, original, Some(id))? {
        Ok(remainder) if request.amount > remainder => {
            Err(AccessError::BeyondLimits(id.clone(), PaymentError::RefundLimit { remainder })
                .into())
        }
        Err(PaymentError::UnverifiableRefund) => {
            let reason = "the recovery of the refunded payment and of its other refunds";
            Err(RequestError::NotReady(reason.to_owned()))
        }
        // The member had the original when it accepted the refund.
        _ => Ok(()),
    })
}

/// Returns what the refunds of `original`, except that with `excluded_id`, leave of its amount.
fn compute_remainder(
    step: &Step,
    committed: &mut Committed<'_>,
    original: Original,
    excluded_id: Option<&str>,
) -> io::Result<Result<u64, PaymentError>> {
    let (payer, sequence) = original;
    if may_recover_payments(step, committed, Outgoing, payer) {
        return Ok(Err(PaymentError::UnverifiableRefund));
    }
    let (amount, mut refunds) = match catch_damage(read_original(committed, original))? {
        Ok(Some(result)) => result,
        Ok(None) if !may_recover_payments(step, committed, Incoming, payer) => {
            return Ok(Err(PaymentError::UnknownOriginal));
        }
        Ok(None) | Err(_) => return Ok(Err(PaymentError::UnverifiableRefund)),
    };
    for outbox in [step.state().outbox(), committed.state.outbox()] {
        for (queue_index, payment) in outbox.iter_refunds(payer, sequence) {
            // No confirmation overrides a failure from before a rollback.
            let has_failed = outbox.queue().contains_key(&queue_index)
                && step.working.failure_key.find_failure(step.state(), payment.id()).is_some();
            if !has_failed {
                refunds.insert(payment.id().to_owned(), payment.request.amount);
            }
        }
    }
    refunds.retain(|id, _| Some(id.as_str()) != excluded_id);
    Ok(Ok(refunds.into_values().fold(amount, u64::saturating_sub)))
}

/// Returns the amount of a received payment, and the amounts of its saved refunds by their ids.
fn read_original(
    committed: &mut Committed<'_>,
    (payer, sequence): Original,
) -> io::Result<Option<(u64, HashMap<String, u64>)>> {
    let receipt = find_receipt(committed.history, payer, sequence)?;
    let receipt = receipt.filter(|receipt| receipt.payee == committed.state.member);
    let amount =
        receipt.and_then(|it| Some(it.iter_transfers().find(|it| it.sequence == sequence)?.amount));
    let Some(amount) = amount else { return Ok(None) };
    Ok(Some((amount, find_refunds(committed.history, payer, sequence)?.into_iter().collect())))
}

/// Returns whether the committed history may yet get a payment that is saved already. A reconciliation
/// does not change that, because `counterparty` may still answer.
fn may_recover_payments(
    step: &Step,
    committed: &Committed<'_>,
    direction: Direction,
    counterparty: AccountId,
) -> bool {
    [step.state(), committed.state].into_iter().any(|state| {
        state.recovery().is_some()
            || step.membership.registry.is_valid_id(counterparty)
                && state.get_uncovered_amount(direction, counterparty) > 0
    })
}

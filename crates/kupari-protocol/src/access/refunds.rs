//! Keeps the refunds of a received payment within its amount.
//!
//! A refund that has not failed is in the working queue, in the committed one or in the history: its
//! acceptance is committed before it can be saved. Its id identifies it in all three.

use std::collections::{BTreeMap, HashMap};
use std::io;

use kupari_types::AccountId;

use crate::api::{PaymentError, PaymentRequest};
use crate::history::catch_damage;
use crate::history::query::find_receipt;
use crate::history::refunds::find_refunds;
use crate::message::Direction::Incoming;
use crate::state::Committed;
use crate::step::Step;

/// Each may need a read of the history, so a request refunds at most this many payments.
const MAX_REFUNDED_PAYMENTS: usize = 100;

/// A received payment's payer and sequence number.
type Original = (AccountId, u64);

fn get_original(request: &PaymentRequest) -> Option<Original> {
    Some((request.payee, request.remittance.get_refunded_sequence()?))
}

/// What may still be refunded of each payment that one request refunds.
#[derive(Default)]
pub(crate) struct RefundLimits(BTreeMap<Original, Result<u64, PaymentError>>);

impl RefundLimits {
    /// Reads nothing unless `payments` has a refund.
    pub fn load(
        step: &Step,
        committed: &mut Committed<'_>,
        payments: &[PaymentRequest],
    ) -> io::Result<Self> {
        let (mut limits, mut amounts) = (BTreeMap::new(), BTreeMap::new());
        for original in payments.iter().filter_map(get_original) {
            if limits.contains_key(&original) {
                continue;
            } else if limits.len() >= MAX_REFUNDED_PAYMENTS {
                break;
            }
            // A forgotten payment may be a refund too.
            let is_known = !step.state().has_forgotten_ids();
            let result =
                is_known.then(|| catch_damage(read_original(committed, original))).transpose()?;
            let limit = match result {
                Some(Ok(Some((amount, refunds)))) => {
                    amounts.insert(original, refunds);
                    Ok(amount)
                }
                Some(Ok(None)) if may_arrive_later(step, original.0) => {
                    Err(PaymentError::UnverifiableRefund)
                }
                Some(Ok(None)) => Err(PaymentError::UnknownOriginal),
                Some(Err(_)) | None => Err(PaymentError::UnverifiableRefund),
            };
            limits.insert(original, limit);
        }
        if amounts.is_empty() {
            return Ok(Self(limits));
        }
        for state in [step.state(), committed.state] {
            for (_, payment) in state.outbox().list_payments(0, false, usize::MAX) {
                if let Some(refunds) =
                    get_original(&payment.request).and_then(|it| amounts.get_mut(&it))
                {
                    refunds.insert(payment.id().to_owned(), payment.request.amount);
                }
            }
        }
        for (original, refunds) in amounts {
            if let Some(Ok(limit)) = limits.get_mut(&original) {
                *limit = refunds.into_values().fold(*limit, u64::saturating_sub);
            }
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

/// Returns whether the history may still lack a saved payment of `payer`, as after a rollback.
fn may_arrive_later(step: &Step, payer: AccountId) -> bool {
    let state = step.state();
    state.recovery().is_some()
        || step.membership.registry.is_valid_id(payer)
            && state.get_uncovered_amount(Incoming, payer) > 0
}

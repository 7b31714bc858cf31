//! Which new payments the queue has room for.
//!
//! Payments that wait may fill it to its limits. Beyond those is a reserve for payments that the next
//! batch can pay, so that waiting ones never keep them out.

use crate::api::{MAX_SUBMIT_PAYMENTS, PaymentRequest};
use crate::step::Step;

/// The ids, texts and metadata in the queue beyond which new payments need the reserve. Together
/// with that, it keeps a snapshot within one message to a sibling.
const MAX_QUEUED_TEXT_BYTES: usize = 96 << 20;
const RESERVED_TEXT_BYTES: usize = 8 << 20;

/// The funds that the payments in the reserve need until a batch takes them.
#[derive(Clone, Default)]
pub(super) struct ReservedFunds {
    /// The index of the member's latest header, certified or pending, when they were admitted.
    header_index: u64,
    amount: u128,
}

/// The size of the queue, with the payments of one request that are admitted so far.
pub(super) struct QueueSize {
    payment_count: usize,
    text_bytes: usize,
}

impl QueueSize {
    pub fn new(step: &Step) -> Self {
        let outbox = step.state().outbox();
        Self { payment_count: outbox.queue().len(), text_bytes: outbox.queued_text_bytes() }
    }

    /// Counts `request` and returns true if the queue has room for it.
    pub fn admit_payment(
        &mut self,
        step: &Step,
        funds: &mut ReservedFunds,
        request: &PaymentRequest,
    ) -> bool {
        let max_count = step.tuning.max_queued_payments;
        let is_admitted = self.payment_count < max_count && self.text_bytes < MAX_QUEUED_TEXT_BYTES
            || self.payment_count < max_count + max_count.min(MAX_SUBMIT_PAYMENTS)
                && self.text_bytes < MAX_QUEUED_TEXT_BYTES + RESERVED_TEXT_BYTES
                && funds.reserve_amount(step, request);
        if is_admitted {
            self.payment_count += 1;
            self.text_bytes += request.count_text_bytes();
        }
        is_admitted
    }
}

impl ReservedFunds {
    /// Returns whether `request` has expired, or else is due and funded, and counts its amount. A rollback may
    /// still hold it for a confirmation, which a client can give only once it is queued.
    fn reserve_amount(&mut self, step: &Step, request: &PaymentRequest) -> bool {
        let state = step.state();
        let header_index =
            state.cut().get_index(step.member) + state.outbox().pending().len() as u64;
        if header_index != self.header_index {
            *self = Self { header_index, amount: 0 };
        }
        let now_ms = step.clock.get_interval(step.now).earliest_ms;
        // It needs no funds and leaves the queue at once. The console dismisses an id in this way.
        if request.options.expires_at_ms.is_some_and(|expiry_ms| expiry_ms <= now_ms) {
            return true;
        }
        let amount = self.amount + u128::from(request.amount);
        let is_payable = amount.max(request.get_required_amount().into())
            <= state.get_available_balance()
            && request.options.process_after_ms.is_none_or(|due_ms| due_ms <= now_ms)
            && !request
                .options
                .test_controls(|controls| controls.needs_approval || controls.is_hold)
            && !state.is_held_for_recovery(request);
        if is_payable {
            self.amount = amount;
        }
        is_payable
    }
}

#[cfg(test)]
mod tests {
    use kupari_types::testing::TestNetwork;
    use kupari_types::{AccountId, Remittance};

    use super::*;
    use crate::api::{AtomicGroup, PaymentOptions};

    #[test]
    fn full_queue_admits_expired_payments_up_to_the_reserve() {
        let mut step = Step::from_test_network(&TestNetwork::new(4, 0));
        step.tuning.max_queued_payments = 1;
        let (mut size, mut funds) = (QueueSize::new(&step), ReservedFunds::default());
        let remittance = Remittance::new("id".to_owned(), String::new());
        let options = PaymentOptions { expires_at_ms: Some(0), ..PaymentOptions::default() }.into();
        let request = PaymentRequest { remittance, payee: AccountId(1), amount: 1, options };
        let results = [(); 3].map(|()| size.admit_payment(&step, &mut funds, &request));
        assert_eq!(results, [true, true, false]);
    }

    #[test]
    fn reserve_takes_no_row_of_an_unfunded_atomic_group() {
        let mut step = Step::from_test_network(&TestNetwork::new(4, 100));
        step.tuning.max_queued_payments = 1;
        let (mut size, mut funds) = (QueueSize::new(&step), ReservedFunds::default());
        let results = [(0, 100), (1, 1)].map(|(index, amount)| {
            let remittance = Remittance::new(index.to_string(), String::new());
            let mut request =
                PaymentRequest { remittance, payee: AccountId(1), amount, options: <_>::default() };
            request.options.controls_mut().group =
                Some(AtomicGroup { nonce: 1, index, payment_count: 2, total_amount: 101 });
            size.admit_payment(&step, &mut funds, &request)
        });
        assert_eq!(results, [true, false]);
    }

    #[test]
    fn full_queue_admits_only_due_payments_up_to_the_balance_and_the_reserve() {
        let mut step = Step::from_test_network(&TestNetwork::new(4, 100));
        step.tuning.max_queued_payments = 2;
        let (mut size, mut funds) = (QueueSize::new(&step), ReservedFunds::default());
        for (amount, process_after_ms, expected) in [
            (101, None, true),
            (101, None, true),
            (101, None, false),
            (1, Some(u64::MAX), false),
            (60, None, true),
            (60, None, false),
            (1, None, true),
            (1, None, false),
        ] {
            let remittance = Remittance::new("id".to_owned(), String::new());
            let options = PaymentOptions { process_after_ms, ..PaymentOptions::default() }.into();
            let request = PaymentRequest { remittance, payee: AccountId(1), amount, options };
            assert_eq!(size.admit_payment(&step, &mut funds, &request), expected, "{request:?}");
        }
    }
}

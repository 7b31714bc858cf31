//! Finds the failures that a read must not show yet, because no quorum has their ids.

use std::cell::OnceCell;
use std::collections::HashSet;

use kupari_types::ledger::AccountStatus;

use crate::api::{Event, EventBody, Failure, PaymentStatus, PaymentView};
use crate::message::FailedId;
use crate::state::MemberState;
use crate::step::Step;

/// The failures after which a forgotten id could be paid.
const FAILURES: [Failure; 5] = [
    Failure::Cancelled,
    Failure::InsufficientFunds,
    Failure::Expired,
    Failure::TotalOverflow,
    Failure::AccountClosed,
];

/// Returns whether the member can pay nothing even after a rollback of `state`. That does not hold for
/// `AccountStatus::Closing`, which the other members may not have observed.
pub(super) fn is_account_closed(step: &Step, state: &MemberState) -> bool {
    state.ledger().get_account(step.member).status == AccountStatus::Closed
}

pub(super) struct UnbackedFailures<'a> {
    step: &'a Step,
    /// Collected at the first use, because most answers have no failure.
    ids: OnceCell<HashSet<FailedId>>,
}

impl<'a> UnbackedFailures<'a> {
    pub fn new(step: &'a Step) -> Self {
        Self { step, ids: OnceCell::new() }
    }

    /// Returns whether the payment `id` may have such a failure. Any may if the log has evicted one.
    pub fn contains_id(&self, id: &str) -> bool {
        let (state, member, key) =
            (self.step.state(), self.step.member, &self.step.working.failure_key);
        let (log, count) = (state.get_failure_log(member), state.backed_up_failure_count());
        if count >= log.end.count || is_account_closed(self.step, state) {
            return false;
        }
        let ids = self.ids.get_or_init(|| log.iter_ids_after(count).collect());
        log.end.count - count > log.ids.len() as u64
            || FAILURES.iter().any(|&failure| ids.contains(&key.compute_failed_id(id, failure)))
            || ids.contains(&key.compute_legacy_cancellation(id))
    }

    pub fn contains_payment(&self, payment: &PaymentView) -> bool {
        matches!(payment.status, PaymentStatus::Failed(failure) if FAILURES.contains(&failure))
            && self.contains_id(&payment.remittance.id)
    }

    /// Returns the index of the first of `events` that shows such a failure.
    pub fn find_event(&self, events: &[Event]) -> Option<usize> {
        events.iter().position(|event| {
            matches!(&event.body, EventBody::Finished(payment) if self.contains_payment(payment))
        })
    }
}

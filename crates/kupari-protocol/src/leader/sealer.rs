//! Chooses the queued payments for the next batch, and fails those that will never be paid.

use std::collections::BTreeMap;

use kupari_types::MemberId;
use kupari_types::ledger::AccountStatus;
use rand::RngExt;

use super::context::Context;
use crate::api::{Failure, FundsPolicy};
use crate::history::split_payments;
use crate::state::{Record, Ticket};

const EXPIRY_CHECK_INTERVAL_MS: u64 = 500;

/// Remembers what earlier scans found, so that a long queue of unfunded payments is read again
/// only when one of them may have become payable.
#[derive(Default)]
pub(super) struct Sealer {
    /// Every queued payment before this ticket was passed over.
    first_unscanned: Ticket,
    /// The smallest amount among those that were passed over for lack of funds.
    smallest_unfunded: Option<u64>,
    /// Every queued payment before this ticket expires at `earliest_expiry_ms` or later.
    first_without_expiry_check: Ticket,
    earliest_expiry_ms: u64,
    next_expiry_check_ms: u64,
}

impl Sealer {
    /// Makes the next scans read the whole queue.
    pub fn reset(&mut self) {
        *self = Self::default();
    }

    /// Records a batch of the funded payments, oldest first. Returns whether there were any.
    ///
    /// A payment gets its sequence number only here, so an unfunded one never blocks the chain.
    pub fn seal_payments(&mut self, context: &mut Context) -> bool {
        let (tickets, failures) = self.scan_queue(context);
        for (ticket, failure) in failures {
            context.record(Record::Fail(ticket, failure));
        }
        if tickets.is_empty() {
            return false;
        }
        let salt_seed = context.rng.random();
        let state = context.state();
        let payments = tickets.iter().map(|ticket| state.outbox().queue()[ticket].as_ref());
        let (list, remittances) = split_payments(&salt_seed, payments);
        let header = state.cut().create_payment_header(context.member, &list, remittances.root());
        let header = header.expect("the scan checked every total");
        context.record(Record::Seal { header, salt_seed, tickets });
        true
    }

    fn scan_queue(&mut self, context: &Context) -> (Vec<Ticket>, Vec<(Ticket, Failure)>) {
        let state = context.state();
        let is_active = state.ledger().get_account(context.member).status == AccountStatus::Active;
        let mut available = state.get_saved_balance();
        if !is_active
            || self.smallest_unfunded.is_some_and(|amount| u128::from(amount) <= available)
        {
            (self.first_unscanned, self.smallest_unfunded) = (0, None);
        }
        let (mut tickets, mut failures) = (Vec::new(), Vec::new());
        let mut totals = BTreeMap::<MemberId, u64>::new();
        for (&ticket, payment) in state.outbox().queue().range(self.first_unscanned..) {
            if tickets.len() == context.tuning.max_batch_payments {
                break;
            }
            self.first_unscanned = ticket + 1;
            let (payee, amount) = (payment.request.payee, payment.request.amount);
            // After a restore, the chain may contain this very payment.
            if state.is_held_for_recovery(&payment.request) {
                continue;
            }
            let total =
                totals.entry(payee).or_insert(state.cut().get_totals(context.member).get(payee));
            if state.is_possible_duplicate(&payment.request) {
                failures.push((ticket, Failure::PossibleDuplicate));
            } else if !is_active {
                failures.push((ticket, Failure::AccountClosed));
            } else if payment.get_expiry_ms() <= context.now.unix_ms {
                failures.push((ticket, Failure::Expired));
            } else if u128::from(amount) > available {
                match payment.request.on_insufficient_funds {
                    FundsPolicy::Refuse => failures.push((ticket, Failure::InsufficientFunds)),
                    FundsPolicy::Queue => {
                        self.smallest_unfunded =
                            Some(self.smallest_unfunded.unwrap_or(amount).min(amount));
                    }
                }
            } else if let Some(new_total) = total.checked_add(amount) {
                (*total, available) = (new_total, available - u128::from(amount));
                tickets.push(ticket);
            } else {
                failures.push((ticket, Failure::TotalOverflow));
            }
        }
        (tickets, failures)
    }

    /// Fails the queued payments whose expiry time has passed.
    pub fn expire_payments(&mut self, context: &mut Context) {
        if context.state().outbox().queue().is_empty() || !context.is_due(self.next_expiry_check_ms)
        {
            return;
        }
        self.next_expiry_check_ms = context.schedule(EXPIRY_CHECK_INTERVAL_MS);
        if self.earliest_expiry_ms <= context.now.unix_ms {
            (self.first_without_expiry_check, self.earliest_expiry_ms) = (0, u64::MAX);
        }
        let (state, mut expired) = (context.state(), Vec::new());
        for (&ticket, payment) in state.outbox().queue().range(self.first_without_expiry_check..) {
            self.first_without_expiry_check = ticket + 1;
            // A payment that the chain may contain must not be reported as failed.
            if state.is_held_for_recovery(&payment.request) {
                continue;
            }
            match payment.get_expiry_ms() {
                expiry_ms if expiry_ms <= context.now.unix_ms => expired.push(ticket),
                expiry_ms => self.earliest_expiry_ms = self.earliest_expiry_ms.min(expiry_ms),
            }
        }
        for ticket in expired {
            context.record(Record::Fail(ticket, Failure::Expired));
        }
    }
}

//! Chooses the queued payments for the next batch, and fails those that will never be paid.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use kupari_types::ledger::AccountStatus;
use kupari_types::{Header, MAX_BATCH_REMITTANCE_BYTES, MemberId, PaymentList, RemittanceSet};
use rand::RngExt;

use super::context::Context;
use crate::api::{Failure, FundsPolicy, Priority};
use crate::history::split_payments;
use crate::state::{Outbox, PendingBatch, Record, Ticket};

/// Also the longest delay of a scheduled payment, because each check wakes the leader.
const EXPIRY_CHECK_INTERVAL_MS: u64 = 500;

/// An index of the queue, so that scheduled and unfunded payments are not read for every batch. It
/// is not replicated: a new leader builds it again. A payment that has left the queue stays in it
/// until it is reached, or until such entries outnumber the others.
///
/// After a restore, the chain may contain a queued payment. Until its payee has answered, it is
/// neither sealed nor failed: it drops out of the index, and [`Sealer::reset`] brings it back. An
/// unconfirmed payment drops out in the same way, but it can fail.
#[derive(Default)]
pub(super) struct Sealer {
    /// The payments from this ticket on are in none of the next three collections yet.
    first_unscanned: Ticket,
    /// By `process_after_ms`.
    scheduled: Timers,
    /// Due, and to be examined by the next scan.
    ready: Vec<Candidate>,
    /// Due, and passed over for lack of funds.
    unfunded: Vec<Candidate>,
    smallest_unfunded: Option<u64>,
    /// The payments from this ticket on are not in `expiries` yet. Most never get there.
    first_without_expiry: Ticket,
    expiries: Timers,
    next_expiry_check_ms: u64,
    /// The latest header that was sealed here, and the parts that it commits to.
    sealed: Option<(Header, PaymentList, RemittanceSet)>,
}

/// Sorts in the order in which payments are offered funds.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Candidate {
    priority: Priority,
    ticket: Ticket,
    /// The amount if the payment has been passed over, and otherwise 0. With less available, a scan
    /// passes it over again without reading it.
    required_amount: u64,
}

/// Tickets by Unix time.
#[derive(Default)]
struct Timers(BinaryHeap<Reverse<(u64, Ticket)>>);

impl Timers {
    fn push(&mut self, unix_ms: u64, ticket: Ticket) {
        self.0.push(Reverse((unix_ms, ticket)));
    }

    fn pop_due(&mut self, unix_ms: u64) -> Option<Ticket> {
        self.0.peek().filter(|Reverse((due_ms, _))| *due_ms <= unix_ms)?;
        self.0.pop().map(|Reverse((_, ticket))| ticket)
    }
}

impl Sealer {
    /// Makes the next scans read the whole queue.
    pub fn reset(&mut self) {
        *self = Self::default();
    }

    /// Records a batch of the payments that are due and funded, by priority and then oldest first.
    /// Returns whether there were any.
    ///
    /// A payment gets its sequence number only here, so an unfunded one never blocks the chain.
    pub fn seal_payments(&mut self, context: &mut Context) -> bool {
        let (mut tickets, failures) = self.scan_queue(context);
        for (ticket, failure) in failures {
            context.record(Record::Fail(ticket, failure));
        }
        if tickets.is_empty() {
            return false;
        }
        // A batch is certified as a whole, so the order within it has no effect.
        tickets.sort_unstable();
        let salt_seed = context.rng.random();
        let state = context.state();
        let payments = tickets.iter().map(|ticket| state.outbox().queue()[ticket].as_ref());
        let (list, remittances) = split_payments(&salt_seed, payments);
        let header = state.cut().create_payment_header(context.member, &list, remittances.root());
        let header = header.expect("the scan checked every total");
        self.sealed = Some((header.clone(), list, remittances));
        context.record(Record::Seal { header, salt_seed, tickets });
        true
    }

    /// Returns the two parts of `pending`. They are computed only if sealing did not leave them.
    pub fn take_parts(&mut self, pending: &PendingBatch) -> (PaymentList, RemittanceSet) {
        match self.sealed.take() {
            Some((header, list, remittances)) if header == pending.header => (list, remittances),
            _ => {
                let payments = pending.payments.iter().map(|(_, payment)| payment.as_ref());
                split_payments(&pending.salt_seed, payments)
            }
        }
    }

    /// Moves every payment that may have become payable to `ready`, and sorts that.
    fn collect_ready(&mut self, outbox: &Outbox, due_by_ms: u64, available: u128) {
        for (&ticket, payment) in outbox.queue().range(self.first_unscanned..) {
            self.first_unscanned = ticket + 1;
            let options = &payment.request.options;
            match options.process_after_ms {
                Some(due_ms) => self.scheduled.push(due_ms, ticket),
                None => self.ready.push(Candidate {
                    priority: options.priority,
                    ticket,
                    required_amount: 0,
                }),
            }
        }
        while let Some(ticket) = self.scheduled.pop_due(due_by_ms) {
            let priority = outbox.queue().get(&ticket).map(|it| it.request.options.priority);
            self.ready.extend(priority.map(|priority| Candidate {
                priority,
                ticket,
                required_amount: 0,
            }));
        }
        if self.smallest_unfunded.take_if(|amount| u128::from(*amount) <= available).is_some() {
            self.ready.append(&mut self.unfunded);
        }
        // The list consists of a few sorted runs, which the stable sort merges in linear time.
        self.ready.sort();
    }

    fn scan_queue(&mut self, context: &Context) -> (Vec<Ticket>, Vec<(Ticket, Failure)>) {
        let (state, now_ms) = (context.state(), context.now.unix_ms);
        let is_active = state.ledger().get_account(context.member).status == AccountStatus::Active;
        let mut available = state.get_saved_balance();
        if is_active {
            self.collect_ready(state.outbox(), now_ms, available);
        } else {
            self.reset();
            self.collect_ready(state.outbox(), u64::MAX, available);
        }
        let (mut tickets, mut failures) = (Vec::new(), Vec::new());
        let mut totals = BTreeMap::<MemberId, u64>::new();
        let (mut remittance_bytes, mut examined_count) = (0, self.ready.len());
        let mut pass_over = |candidate: Candidate| {
            let amount = candidate.required_amount;
            self.smallest_unfunded = Some(self.smallest_unfunded.unwrap_or(amount).min(amount));
            self.unfunded.push(candidate);
        };
        for (index, &candidate) in self.ready.iter().enumerate() {
            if u128::from(candidate.required_amount) > available {
                pass_over(candidate);
                continue;
            }
            let ticket = candidate.ticket;
            let Some(payment) = state.outbox().queue().get(&ticket) else { continue };
            let (request, payee, amount) =
                (&payment.request, payment.request.payee, payment.request.amount);
            let new_remittance_bytes = remittance_bytes + request.remittance.count_bytes();
            if tickets.len() == context.tuning.max_batch_payments
                || new_remittance_bytes > MAX_BATCH_REMITTANCE_BYTES
            {
                examined_count = index;
                break;
            }
            if state.is_held_for_recovery(request) {
                continue;
            }
            let total =
                totals.entry(payee).or_insert(state.cut().get_totals(context.member).get(payee));
            if state.is_possible_duplicate(request) {
                failures.push((ticket, Failure::PossibleDuplicate));
            } else if !is_active {
                failures.push((ticket, Failure::AccountClosed));
            } else if payment.get_expiry_ms() <= now_ms {
                failures.push((ticket, Failure::Expired));
            } else if state.outbox().is_unconfirmed(ticket) {
                continue;
            } else if u128::from(amount) > available {
                match request.options.on_insufficient_funds {
                    FundsPolicy::Refuse => failures.push((ticket, Failure::InsufficientFunds)),
                    FundsPolicy::Queue => {
                        pass_over(Candidate { required_amount: amount, ..candidate })
                    }
                }
            } else if let Some(new_total) = total.checked_add(amount) {
                (*total, available) = (new_total, available - u128::from(amount));
                remittance_bytes = new_remittance_bytes;
                tickets.push(ticket);
            } else {
                failures.push((ticket, Failure::TotalOverflow));
            }
        }
        self.ready.drain(..examined_count);
        (tickets, failures)
    }

    /// Fails the queued payments whose expiry time has passed.
    pub fn expire_payments(&mut self, context: &mut Context) {
        if context.state().outbox().queue().is_empty() || !context.is_due(self.next_expiry_check_ms)
        {
            return;
        }
        self.next_expiry_check_ms = context.schedule(EXPIRY_CHECK_INTERVAL_MS);
        self.remove_stale_entries(context.state().outbox());
        for (&ticket, payment) in
            context.state().outbox().queue().range(self.first_without_expiry..)
        {
            self.first_without_expiry = ticket + 1;
            self.expiries.push(payment.get_expiry_ms(), ticket);
        }
        while let Some(ticket) = self.expiries.pop_due(context.now.unix_ms) {
            let state = context.state();
            if let Some(payment) = state.outbox().queue().get(&ticket)
                && !state.is_held_for_recovery(&payment.request)
            {
                context.record(Record::Fail(ticket, Failure::Expired));
            }
        }
    }

    /// Keeps each collection within twice the length of the queue, in amortized constant time.
    fn remove_stale_entries(&mut self, outbox: &Outbox) {
        let queue = outbox.queue();
        for Timers(heap) in [&mut self.scheduled, &mut self.expiries] {
            if heap.len() > 2 * queue.len() {
                heap.retain(|Reverse((_, ticket))| queue.contains_key(ticket));
            }
        }
        if self.unfunded.len() > 2 * queue.len() {
            self.unfunded.retain(|candidate| queue.contains_key(&candidate.ticket));
        }
    }
}

//! Chooses the queued payments for the next batch, and fails those that will never be paid.

mod funds_check;
#[cfg(test)]
mod tests;

pub(crate) use self::funds_check::answer_funds_query;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::sync::Arc;

use kupari_types::ledger::AccountStatus;
use kupari_types::{
    AccountId, Batch, ChainTip, Header, MAX_BATCH_PAYMENTS, MAX_BATCH_REMITTANCE_BYTES,
    MAX_BATCH_ROWS, PaymentList, RemittanceSet,
};
use rand::RngExt;

use self::funds_check::FundsCheck;
use super::failures::{decide_failure, get_decision_capacity};
use crate::api::{Failure, FundsPolicy, Priority};
use crate::chain::named_blocks::NamedBlocks;
use crate::history::{AcceptedPayment, split_payments};
use crate::payments::record::PaymentsRecord;
use crate::payments::state::groups::{GroupRole, QueueEntry};
use crate::state::{FundsClaim, MemberState, Outbox, PendingBatch, QueueIndex};
use crate::step::Step;

/// Also the longest delay of a scheduled payment, because each check wakes the leader.
const EXPIRY_CHECK_INTERVAL_MS: u64 = 500;
/// This long before its expiry, a funded payment stops waiting for the funds check of another.
const EXPIRY_MARGIN_MS: u64 = 3_000;
/// Exceeds a confirmation of the clock, unless the member is cut off.
const MAX_COLLECTION_AGE_MS: u64 = 1_000;
/// Each scan reads all payments that wait for a funds check, so this many delay the next by 1 ms.
const RESCANNED_PAYMENTS_PER_MS: u64 = 500;

/// An index of the queue, so that scheduled and unfunded payments are not read for every batch. Only
/// the claims are replicated: a new leader builds the rest again. A payment that has left the queue stays
/// in it until it is reached, or until such entries outnumber the others.
///
/// A held payment drops out of the index, until its confirmation or [`BatchBuilder::reset`].
#[derive(Default)]
pub(crate) struct BatchBuilder {
    /// The payments from this queue index on are in none of the next three collections yet.
    first_unscanned: QueueIndex,
    /// The exceptions, which are in `ready` with a claim from before a reset or a failover.
    retained_indexes: BTreeSet<QueueIndex>,
    /// Exceeds the `ready_ms` of each inherited claim.
    ready_offset_ms: u64,
    /// By `process_after_ms`.
    scheduled: Timers,
    /// Due, and to be examined by the next scan. A payment that waits for a funds check, its own or
    /// another's, stays here, so each scan derives the blockers and reservations from the queue.
    ready: Vec<Candidate>,
    next_scan_ms: u64,
    /// Due, and passed over for lack of funds under [`FundsPolicy::Queue`].
    unfunded: Vec<Candidate>,
    smallest_unfunded: Option<u64>,
    /// The payments that a scan has dropped because they were held.
    held_indexes: BTreeSet<QueueIndex>,
    /// The payments from this queue index on are not in `expiries` yet. Most never get there.
    first_without_expiry: QueueIndex,
    /// The first earlier payment that is not either, because its default expiry had no anchor.
    first_unanchored: Option<QueueIndex>,
    expiries: Timers,
    next_expiry_check_ms: u64,
    /// The failures that a scan has found, until [`get_decision_capacity`] lets them be decided.
    undecided_failures: BTreeMap<QueueIndex, Failure>,
    /// The holds that a scan has funded, until that is recorded.
    funded_holds: Vec<QueueIndex>,
    pub funds_check: FundsCheck,
    /// Whether the member had forgotten ids during a scan since the last reset.
    had_forgotten_ids: bool,
    /// Whether the next scan waits for a confirmation of the clock, and examines only `ready`.
    awaits_clock: bool,
    /// From this monotonic time on, that scan collects the later payments first, because they may have a
    /// higher priority. It does so only once, so that slow confirmations cannot starve it.
    recollection_ms: Option<u64>,
    /// The payments before this queue index were scanned before a reset, and so have waited.
    first_never_scanned: QueueIndex,
    /// The latest header that was built here, and the parts that it commits to.
    built: Option<(Header, PaymentList, RemittanceSet)>,
}

/// Sorts in the order in which payments are offered funds.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Candidate {
    priority: Priority,
    queue_index: QueueIndex,
    /// The amount if the payment has been passed over under [`FundsPolicy::Queue`], and otherwise 0.
    /// With less available, a scan passes it over again without reading it.
    required_amount: u64,
    /// The monotonic time of the first scan in which the payment was due, plus `ready_offset_ms`.
    /// An inherited claim keeps the value from its leader.
    ready_ms: u64,
    claim: Option<FundsClaim>,
}

/// Queue indexes by Unix time.
#[derive(Default)]
struct Timers(BinaryHeap<Reverse<(u64, QueueIndex)>>);

impl Timers {
    fn push(&mut self, unix_ms: u64, queue_index: QueueIndex) {
        self.0.push(Reverse((unix_ms, queue_index)));
    }

    fn pop_due(&mut self, unix_ms: u64) -> Option<QueueIndex> {
        self.0.peek().filter(|Reverse((due_ms, _))| *due_ms <= unix_ms)?;
        self.0.pop().map(|Reverse((_, queue_index))| queue_index)
    }
}

/// Makes `header` the last pending one, with the block that it must name, and returns the result.
pub(crate) fn record_batch(
    step: &mut Step,
    named_blocks: &NamedBlocks,
    mut header: Header,
    salt_seed: [u8; 16],
    queue_indexes: Vec<QueueIndex>,
) -> Header {
    header.block_height = header.block_height.max(named_blocks.get_target_height());
    step.record(PaymentsRecord::BuildBatch { header: header.clone(), salt_seed, queue_indexes });
    header
}

/// Returns the end of the member's chain, whose pending batches are `ancestors`.
pub(crate) fn get_tip<'a>(step: &'a Step, ancestors: &'a [Arc<Batch>]) -> ChainTip<'a> {
    step.state().cut().get_tip(step.member).append_checked(ancestors.iter().map(Arc::as_ref))
}

impl BatchBuilder {
    /// Continues the claims that the previous leader has recorded in `state`.
    pub fn new(state: &MemberState) -> Self {
        let (mut builder, holds) = (Self::default(), state.get_holds());
        for (&queue_index, &(claim, ready_ms)) in state.claims() {
            if let Some(payment) = state.outbox().queue().get(&queue_index)
                && holds.find_reason(queue_index, &payment.request).is_none()
            {
                let (priority, claim) = (payment.request.options.priority, Some(claim));
                builder.ready_offset_ms = builder.ready_offset_ms.max(ready_ms.saturating_add(1));
                builder.retained_indexes.insert(queue_index);
                builder.ready.push(Candidate {
                    priority,
                    queue_index,
                    required_amount: 0,
                    ready_ms,
                    claim,
                });
            }
        }
        builder
    }

    /// Replicates the claims that the latest scan has changed.
    fn record_claims(&self, step: &mut Step) {
        let claims =
            self.ready.iter().filter_map(|it| Some((it.queue_index, (it.claim?, it.ready_ms))));
        let (claims, recorded_claims) = (BTreeMap::from_iter(claims), step.state().claims());
        let removals = recorded_claims.keys().filter(|index| !claims.contains_key(index));
        let updates =
            claims.iter().filter(|&(index, claim)| recorded_claims.get(index) != Some(claim));
        let mut changes = Vec::from_iter(removals.map(|&index| (index, None)));
        changes.extend(updates.map(|(&index, &claim)| (index, Some(claim))));
        if !changes.is_empty() {
            step.record(PaymentsRecord::UpdateClaims(changes));
        }
    }

    /// Makes the next scans read the whole queue. The claims remain.
    pub fn reset(&mut self) {
        let first_never_scanned = self.first_never_scanned.max(self.first_unscanned);
        let Self { mut ready, ready_offset_ms, funds_check, .. } = std::mem::take(self);
        ready.retain(|candidate| candidate.claim.is_some());
        let retained_indexes = ready.iter().map(|candidate| candidate.queue_index).collect();
        *self = Self { ready, retained_indexes, ready_offset_ms, funds_check, ..Self::default() };
        self.first_never_scanned = first_never_scanned;
    }

    /// Returns the payment at `queue_index` to the index, if a hold has removed it.
    pub fn handle_confirmation(&mut self, outbox: &Outbox, queue_index: QueueIndex) {
        let queue_index =
            outbox.iter_group(queue_index).next().map_or(queue_index, |first| first.0);
        if self.held_indexes.remove(&queue_index) {
            self.scheduled.push(0, queue_index);
            self.next_scan_ms = 0;
        }
    }

    /// Returns whether a payment is due, and was passed over for lack of funds.
    pub fn has_unfunded_payment(&self, outbox: &Outbox) -> bool {
        let claimants = self.ready.iter().filter(|entry| entry.claim == Some(FundsClaim::Unfunded));
        let mut candidates = self.unfunded.iter().rev().chain(claimants);
        candidates.any(|candidate| outbox.queue().contains_key(&candidate.queue_index))
    }

    /// Records a batch of the payments that are due and funded, by priority and then oldest first.
    /// Returns whether there were any. `ancestors` are the pending batches, which it extends.
    ///
    /// A payment gets its sequence number only here, so an unfunded one never blocks the chain.
    pub fn build_batch(
        &mut self,
        step: &mut Step,
        named_blocks: &NamedBlocks,
        ancestors: &[Arc<Batch>],
    ) -> bool {
        let (mut queue_indexes, failures) = match self.list_omitted_payments(step) {
            Some(queue_indexes) => (queue_indexes, Vec::new()),
            None if !step.clock.has_open_confirmation()
                && step.poll_deadline(self.next_scan_ms) =>
            {
                let had_awaited_clock = self.awaits_clock;
                let result = self.scan_queue(step, ancestors);
                if self.awaits_clock {
                    step.clock.request_confirmation(step.now);
                }
                if self.awaits_clock || had_awaited_clock {
                    step.wake_at(0);
                }
                result
            }
            None => return false,
        };
        self.undecided_failures.extend(failures);
        self.record_claims(step);
        if !self.funded_holds.is_empty() {
            step.record(PaymentsRecord::ReserveFunds(std::mem::take(&mut self.funded_holds)));
        }
        if queue_indexes.is_empty() {
            return false;
        }
        let salt_seed = step.rng.random();
        let state = step.state();
        // Each payee's row has consecutive sequence numbers. A batch is certified as a whole, so the
        // order within it has no other effect.
        queue_indexes
            .sort_by_cached_key(|&index| (state.outbox().queue()[&index].request.payee, index));
        let payments =
            queue_indexes.iter().map(|queue_index| state.outbox().queue()[queue_index].as_ref());
        let (list, remittances) = split_payments(None, &salt_seed, payments);
        let header = get_tip(step, ancestors).create_payment_header(&list, remittances.root());
        let header = header.expect("the scan checked every total");
        self.built = Some((
            record_batch(step, named_blocks, header, salt_seed, queue_indexes),
            list,
            remittances,
        ));
        true
    }

    /// Returns the next batch of the payments that a seal has omitted, if any. They are requeued if
    /// a restore of the ledger has reverted their funds, or the closing that refused one of them.
    fn list_omitted_payments(&mut self, step: &mut Step) -> Option<Vec<QueueIndex>> {
        let (state, omitted) = (step.state(), step.state().omitted_payments());
        if omitted.sequences.is_empty() || !is_account_active(step) {
            return None;
        }
        if state.get_pending_amount() <= state.get_saved_balance()
            && !omitted.sequences.keys().any(|index| state.decided_failures().contains_key(index))
        {
            let mut queue_indexes = Vec::from_iter(omitted.sequences.keys().copied());
            queue_indexes.truncate(count_next_batch(step, &queue_indexes));
            return Some(queue_indexes);
        }
        step.record(PaymentsRecord::RequeueOmittedPayments);
        self.reset();
        None
    }

    /// Returns the two parts of `pending`. They are computed only if batching did not leave them.
    pub fn take_parts(&mut self, pending: &PendingBatch) -> (PaymentList, RemittanceSet) {
        match self.built.take() {
            Some((header, list, remittances)) if header == pending.header => (list, remittances),
            _ => {
                let payments = pending.payments.iter().map(|(_, payment)| payment.as_ref());
                split_payments(Some(&pending.header), &pending.salt_seed, payments)
            }
        }
    }

    /// Moves every payment that may have become payable to `ready`, and sorts that. Returns whether one
    /// of them may have expired during a pause: it has waited, or its client has set its expiry.
    fn collect_ready(
        &mut self,
        outbox: &Outbox,
        due_by_ms: u64,
        ready_ms: u64,
        available: u128,
    ) -> bool {
        let mut may_be_expired = false;
        for (&queue_index, payment) in outbox.queue().range(self.first_unscanned..) {
            self.first_unscanned = queue_index + 1;
            if self.retained_indexes.remove(&queue_index) {
                continue;
            }
            let options = &payment.request.options;
            may_be_expired |=
                queue_index < self.first_never_scanned || options.expires_at_ms.is_some();
            match options.process_after_ms {
                Some(due_ms) => self.scheduled.push(due_ms, queue_index),
                None => self.ready.push(Candidate {
                    priority: options.priority,
                    queue_index,
                    required_amount: 0,
                    ready_ms,
                    claim: None,
                }),
            }
        }
        let ready_count = self.ready.len();
        while let Some(queue_index) = self.scheduled.pop_due(due_by_ms) {
            let priority =
                outbox.queue().get(&queue_index).map(|payment| payment.request.options.priority);
            self.ready.extend(priority.map(|priority| Candidate {
                priority,
                queue_index,
                required_amount: 0,
                ready_ms,
                claim: None,
            }));
        }
        if self.smallest_unfunded.take_if(|amount| u128::from(*amount) <= available).is_some() {
            self.ready.append(&mut self.unfunded);
        }
        // The list consists of a few sorted runs, which the stable sort merges in linear time.
        self.ready.sort();
        may_be_expired || self.ready.len() > ready_count
    }

    /// Returns the sum of the reservations that remain, and removes the others. `available` goes to
    /// the claims in the order in which they were ready, so only an earlier payment displaces one.
    fn renew_reservations(&mut self, state: &MemberState, mut available: u128) -> u128 {
        let mut claimants =
            Vec::from_iter(self.ready.iter_mut().filter(|candidate| candidate.claim.is_some()));
        claimants.sort_by_key(|candidate| candidate.ready_ms);
        let mut reserved = 0;
        for candidate in claimants {
            let queue_index = candidate.queue_index;
            let has_failed = state.decided_failures().contains_key(&queue_index)
                || self.undecided_failures.contains_key(&queue_index);
            let amount = (state.outbox().queue().get(&queue_index))
                .map(|payment| u128::from(payment.request.get_required_amount()))
                .filter(|&amount| !has_failed && amount <= available);
            available -= amount.unwrap_or(0);
            if candidate.claim == Some(FundsClaim::Reserved) {
                reserved += amount.unwrap_or(0);
                candidate.claim = amount.and(candidate.claim);
            }
        }
        reserved
    }

    fn scan_queue(
        &mut self,
        step: &Step,
        ancestors: &[Arc<Batch>],
    ) -> (Vec<QueueIndex>, Vec<(QueueIndex, Failure)>) {
        let (state, time) = (step.state(), step.clock.get_interval(step.now));
        let (holds, mut available) = (state.get_holds(), state.get_available_balance());
        let mut held_funds = state.get_held_balance();
        let (max_count, tip) = (get_max_payment_count(step), get_tip(step, ancestors));
        self.had_forgotten_ids |= holds.has_forgotten_ids;
        let ready_ms = step.now_ms().saturating_add(self.ready_offset_ms);
        // The clock must be confirmed after the payments are collected, so later ones wait for the next scan.
        let is_late = self.recollection_ms.take().is_some_and(|it| it <= step.now_ms());
        let is_first_collection = !self.awaits_clock;
        self.awaits_clock = (is_first_collection || is_late)
            && self.collect_ready(state.outbox(), time.earliest_ms, ready_ms, available)
            && step.clock.needs_confirmation;
        if self.awaits_clock {
            self.recollection_ms =
                is_first_collection.then(|| step.now_ms() + MAX_COLLECTION_AGE_MS);
            return Default::default();
        }
        let mut reserved = self.renew_reservations(state, available);
        let reservations =
            self.ready.iter().filter(|entry| entry.claim == Some(FundsClaim::Reserved));
        let reserved_since_ms = reservations.map(|entry| entry.ready_ms).min().unwrap_or(u64::MAX);
        let (mut queue_indexes, mut failures) = (Vec::new(), Vec::new());
        let mut uncertain_count = 0;
        let mut totals = BTreeMap::<AccountId, u64>::new();
        let (mut remittance_bytes, mut examined_count) = (0, self.ready.len());
        let mut pass_over = |candidate: Candidate, amount: u64| {
            self.smallest_unfunded = Some(self.smallest_unfunded.unwrap_or(amount).min(amount));
            self.unfunded.push(candidate);
        };
        // A payment in the funds check blocks those that sort after it and were ready no earlier,
        // so a stream of new ones starves nothing.
        let (mut blocked_since_ms, mut waiting) = (u64::MAX, Vec::new());
        for (index, &candidate) in self.ready.iter().enumerate() {
            if u128::from(candidate.required_amount) > available {
                pass_over(candidate, candidate.required_amount);
                continue;
            }
            let queue_index = candidate.queue_index;
            let Some(payment) = state.outbox().queue().get(&queue_index) else { continue };
            let (request, amount) = (&payment.request, payment.request.get_required_amount());
            let role = request
                .options
                .get_group()
                .map(|it| state.outbox().find_group_role(queue_index, it));
            let later_rows = match role {
                None => Vec::new(),
                Some(GroupRole::First(rows)) => rows,
                Some(GroupRole::Later) => continue,
                Some(GroupRole::Incomplete) => {
                    failures.push((queue_index, Failure::PossibleDuplicate));
                    continue;
                }
            };
            let iter_rows =
                || [(queue_index, &**payment)].into_iter().chain(later_rows.iter().copied());
            let row_bytes = iter_rows().map(|(_, row)| row.request.remittance.count_bytes());
            let new_remittance_bytes = remittance_bytes + row_bytes.sum::<usize>();
            let exceeds_rows = totals.len() + later_rows.len() >= MAX_BATCH_ROWS && {
                let payees = iter_rows().map(|(_, row)| row.request.payee);
                let new_payees =
                    BTreeSet::from_iter(payees.filter(|payee| !totals.contains_key(payee)));
                totals.len() + new_payees.len() > MAX_BATCH_ROWS
            };
            if queue_indexes.len() + later_rows.len() >= max_count
                || exceeds_rows
                || new_remittance_bytes > MAX_BATCH_REMITTANCE_BYTES
            {
                examined_count = index;
                break;
            }
            // A released hold has its own funds, and so competes with no other payment.
            let is_reserved = request.options.test_controls(|controls| controls.is_reserved);
            let expiry_ms = state.get_expiry_ms(queue_index, payment).unwrap_or(u64::MAX);
            let block_deadline_ms = expiry_ms.saturating_sub(EXPIRY_MARGIN_MS);
            let is_refusable = request.options.on_insufficient_funds == FundsPolicy::Refuse;
            let mut keep_waiting =
                |claim| waiting.push(Candidate { required_amount: 0, claim, ..candidate });
            if candidate.claim == Some(FundsClaim::Reserved) {
                reserved -= u128::from(amount);
            }
            if state.decided_failures().contains_key(&queue_index)
                || self.undecided_failures.contains_key(&queue_index)
            {
                continue;
            } else if let Some(failure) = iter_rows()
                .find_map(|(index, row)| find_failure(step, time.earliest_ms, index, row))
            {
                failures.push((queue_index, failure));
            } else if iter_rows()
                .any(|(index, row)| holds.find_reason(index, &row.request).is_some())
            {
                self.held_indexes.insert(queue_index);
            } else if let Some(failure) = iter_rows()
                .find_map(|(_, row)| step.working.failure_key.find_failure(state, row.id()))
            {
                // No confirmation overrides a failure from before a rollback.
                failures.push((queue_index, failure));
            } else if expiry_ms <= time.latest_ms {
                // The clocks disagree on whether it has expired.
                uncertain_count += 1;
                self.scheduled.push(0, queue_index);
            } else if let Some(due_ms) = request.options.process_after_ms
                && due_ms > time.latest_ms
            {
                // Its inherited claim is from a clock that was ahead.
                self.scheduled.push(due_ms, queue_index);
            } else if request.options.process_after_ms > Some(time.earliest_ms) {
                // This leader's clock samples do not show yet that an inherited claim is due.
                if candidate.claim == Some(FundsClaim::Reserved) {
                    reserved += u128::from(amount);
                }
                keep_waiting(candidate.claim);
            } else if is_reserved && u128::from(amount) > held_funds {
                uncertain_count += 1;
                self.scheduled.push(0, queue_index);
            } else if !is_reserved && u128::from(amount) > available && !is_refusable {
                pass_over(Candidate { required_amount: amount, claim: None, ..candidate }, amount);
            } else if !is_reserved && u128::from(amount) > available {
                if !self.funds_check.contains(queue_index) {
                    self.funds_check.request_round(queue_index);
                }
                blocked_since_ms = blocked_since_ms.min(candidate.ready_ms);
                keep_waiting(Some(FundsClaim::Unfunded));
            } else if !is_reserved && u128::from(amount) > available - reserved {
                // It never blocks the oldest reservation, so the waits have no cycle.
                if is_refusable && reserved_since_ms < candidate.ready_ms {
                    blocked_since_ms = blocked_since_ms.min(candidate.ready_ms);
                }
                keep_waiting(is_refusable.then_some(FundsClaim::Unfunded));
            } else if !is_reserved
                && candidate.ready_ms >= blocked_since_ms
                && time.latest_ms < block_deadline_ms
            {
                reserved += u128::from(amount);
                keep_waiting(Some(FundsClaim::Reserved));
            } else if request.options.test_controls(|controls| controls.awaits_release()) {
                available -= u128::from(amount);
                self.funded_holds.extend(iter_rows().map(|(index, _)| index));
                self.held_indexes.insert(queue_index);
            } else if add_to_totals(&tip, &mut totals, iter_rows()) {
                *if is_reserved { &mut held_funds } else { &mut available } -= u128::from(amount);
                remittance_bytes = new_remittance_bytes;
                queue_indexes.extend(iter_rows().map(|(index, _)| index));
            } else {
                failures.push((queue_index, Failure::TotalOverflow));
            }
        }
        let delay_ms = (waiting.len() as u64 + uncertain_count) / RESCANNED_PAYMENTS_PER_MS;
        self.next_scan_ms = step.now_ms() + delay_ms.min(EXPIRY_CHECK_INTERVAL_MS);
        self.ready.splice(..examined_count, waiting);
        (queue_indexes, failures)
    }

    /// Fails the queued payments that can never be paid, even while no batch can be built.
    pub fn fail_payments(&mut self, step: &mut Step) {
        self.collect_failures(step);
        if let Some(unfunded_indexes) = self.funds_check.advance(step) {
            for queue_index in unfunded_indexes {
                self.undecided_failures.entry(queue_index).or_insert(Failure::InsufficientFunds);
            }
            self.next_scan_ms = 0;
            step.wake_at(0);
        }
        if self.undecided_failures.is_empty() {
            return;
        }
        let mut capacity = get_decision_capacity(step.state());
        while capacity > 0
            && let Some((queue_index, failure)) = self.undecided_failures.pop_first()
        {
            if step.state().outbox().queue().contains_key(&queue_index) {
                decide_failure(step, queue_index, failure);
                capacity -= 1;
            }
        }
        if capacity == 0 {
            step.schedule(EXPIRY_CHECK_INTERVAL_MS);
        }
    }

    fn collect_failures(&mut self, step: &mut Step) {
        if step.state().outbox().queue().is_empty()
            || !step.poll_deadline(self.next_expiry_check_ms)
        {
            return;
        }
        let (state, now_ms) = (step.state(), step.clock.get_interval(step.now).earliest_ms);
        let (queue, holds) = (state.outbox().queue(), state.get_holds());
        if !is_account_active(step) || self.had_forgotten_ids && !holds.has_forgotten_ids {
            self.reset();
        }
        self.had_forgotten_ids |= holds.has_forgotten_ids;
        self.remove_stale_entries(state.outbox());
        if let Some(queue_index) = self.first_unanchored.take_if(|_| state.is_clock_synchronized())
        {
            self.first_without_expiry = queue_index;
        }
        let find_failure = |queue_index| {
            let payment = queue.get(&queue_index)?;
            let failure = find_failure(step, now_ms, queue_index, payment).or_else(|| {
                let is_released = holds.find_reason(queue_index, &payment.request).is_none();
                is_released.then(|| step.working.failure_key.find_failure(state, payment.id()))?
            })?;
            Some((queue_index, failure))
        };
        let mut failures = Vec::new();
        for (&queue_index, payment) in queue.range(self.first_without_expiry..) {
            self.first_without_expiry = queue_index + 1;
            match find_failure(queue_index) {
                Some(failure) => failures.push(failure),
                None => match state.get_expiry_ms(queue_index, payment) {
                    Some(expiry_ms) => self.expiries.push(expiry_ms, queue_index),
                    None => _ = self.first_unanchored.get_or_insert(queue_index),
                },
            }
        }
        failures
            .extend(std::iter::from_fn(|| self.expiries.pop_due(now_ms)).filter_map(find_failure));
        self.undecided_failures.extend(failures);
        self.next_expiry_check_ms = step.schedule(EXPIRY_CHECK_INTERVAL_MS);
    }

    /// Keeps each collection within twice the length of the queue, in amortized constant time.
    fn remove_stale_entries(&mut self, outbox: &Outbox) {
        let queue = outbox.queue();
        for Timers(heap) in [&mut self.scheduled, &mut self.expiries] {
            if heap.len() > 2 * queue.len() {
                heap.retain(|Reverse((_, queue_index))| queue.contains_key(queue_index));
            }
        }
        if self.held_indexes.len() > 2 * queue.len() {
            self.held_indexes.retain(|queue_index| queue.contains_key(queue_index));
        }
        if self.unfunded.len() > 2 * queue.len() {
            self.unfunded.retain(|candidate| queue.contains_key(&candidate.queue_index));
        }
    }
}

/// Adds all `rows` to the `totals` of their payees and returns true, unless one would overflow.
fn add_to_totals<'a>(
    tip: &ChainTip<'_>,
    totals: &mut BTreeMap<AccountId, u64>,
    rows: impl Iterator<Item = QueueEntry<'a>> + Clone,
) -> bool {
    let requests = rows.map(|(_, payment)| &payment.request);
    for (added_count, request) in requests.clone().enumerate() {
        let total = totals.entry(request.payee).or_insert_with(|| tip.totals().get(request.payee));
        let Some(new_total) = total.checked_add(request.amount) else {
            for added in requests.take(added_count) {
                totals.entry(added.payee).and_modify(|total| *total -= added.amount);
            }
            return false;
        };
        *total = new_total;
    }
    true
}

/// Returns how many of the queued payments at `queue_indexes` fit the next batch, without splitting a group.
fn count_next_batch(step: &Step, queue_indexes: &[QueueIndex]) -> usize {
    let (max_count, mut remittance_bytes, mut group_start) = (get_max_payment_count(step), 0, 0);
    let mut payees = BTreeSet::new();
    for (count, queue_index) in queue_indexes.iter().enumerate() {
        let request = &step.state().outbox().queue()[queue_index].request;
        payees.insert(request.payee);
        if request.options.get_group().is_none_or(|group| group.index == 0) {
            group_start = count;
        }
        remittance_bytes += request.remittance.count_bytes();
        if count == max_count
            || payees.len() > MAX_BATCH_ROWS
            || remittance_bytes > MAX_BATCH_REMITTANCE_BYTES
        {
            return group_start;
        }
    }
    queue_indexes.len()
}

/// Returns the most payments in the next batch. All pending batches together stay within one full batch,
/// which bounds their memory.
fn get_max_payment_count(step: &Step) -> usize {
    let pending_count = step.state().outbox().iter_pending_payments().count();
    step.tuning.max_batch_payments.min(MAX_BATCH_PAYMENTS - pending_count)
}

fn is_account_active(step: &Step) -> bool {
    step.state().ledger().get_account(step.member).status == AccountStatus::Active
}

/// Returns why the queued `payment` fails at the Unix time `now_ms`, whatever the member's funds are.
fn find_failure(
    step: &Step,
    now_ms: u64,
    queue_index: QueueIndex,
    payment: &AcceptedPayment,
) -> Option<Failure> {
    let (state, request) = (step.state(), &payment.request);
    let failure = if state.is_possible_duplicate(request) && !state.is_held_for_recovery(request) {
        Failure::PossibleDuplicate
    } else if !is_account_active(step) {
        Failure::AccountClosed
    } else if state.get_expiry_ms(queue_index, payment).is_some_and(|expiry_ms| expiry_ms <= now_ms)
    {
        Failure::Expired
    } else {
        return None;
    };
    (!state.is_awaiting_payee(request)).then_some(failure)
}

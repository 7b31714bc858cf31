//! Puts incoming payments into the history, in sequence order for each payer.
//!
//! Money is spendable as soon as its batch is applied. Only the event waits: for the remittance,
//! which the payer sends separately, and for earlier payments that a merged cut skipped.

mod early;

pub(crate) use self::early::limit_fetch_delay_ms;
use std::collections::{BTreeMap, VecDeque};

use kupari_types::encoding::get_encoded_size;
use kupari_types::{AccountId, Receipt, RemittanceProof};

use self::early::{Attachment, EarlyRemittances, estimate_memory_bytes};
use super::backfill::Backfill;
use crate::api::MissingRange;
use crate::chain::apply::{CutChange, IncomingBatch};
use crate::chain::fetch_queue::FetchQueue;
use crate::feed::light_payers::LightPayers;
use crate::feed::record::FeedRecord;
use crate::message::Direction::Incoming;
use crate::step::Step;

/// The memory for payments that wait for earlier ones, or for their remittances.
const MAX_UNDELIVERED_BYTES: usize = 32 << 20;

struct Undelivered {
    receipt: Receipt,
    total_before: u64,
    byte_count: usize,
    applied_ms: u64,
}

/// A payer with payments that are not in the history yet.
#[derive(Default)]
struct Inbox {
    undelivered: VecDeque<Undelivered>,
    /// The sum of their sizes. The queue is long while the feed catches up.
    undelivered_bytes: usize,
}

pub(crate) struct Inboxes {
    inboxes: BTreeMap<AccountId, Inbox>,
    pub light_payers: LightPayers,
    early: EarlyRemittances,
    /// Set while there is no inbox. Nothing then needs a scan before the cut version changes, or before
    /// this deadline.
    idle: Option<(u64, u64)>,
}

impl Inboxes {
    pub fn new(step: &Step) -> Self {
        Self {
            inboxes: step
                .membership
                .registry
                .accounts()
                .map(|payer| (payer, Inbox::default()))
                .collect(),
            light_payers: LightPayers::new(step),
            early: EarlyRemittances::new(step),
            idle: None,
        }
    }

    pub fn add_accounts(&mut self, account_count: usize) {
        self.early.add_accounts(account_count);
    }

    pub fn handle_remittances(
        &mut self,
        step: &Step,
        payer: AccountId,
        index: u64,
        proof: RemittanceProof,
        certificate_timeout_ms: u64,
    ) {
        let fetch_ms = step.now_ms() + certificate_timeout_ms;
        let due_ms = self.early.insert_proof(step, (payer, index), proof, fetch_ms);
        let idle = self.idle.filter(|_| index > step.state().cut().get_index(payer));
        self.idle = idle.map(|(version, deadline_ms)| (version, deadline_ms.min(due_ms)));
    }

    pub fn handle_cut_change(&mut self, step: &Step, change: CutChange) {
        for payer in change.merged_payers {
            match payer.is_light() {
                true => self.light_payers.watch_payer(step, payer),
                false => _ = self.inboxes.entry(payer).or_default(),
            }
        }
        for IncomingBatch { applied, total_before } in change.incoming_batches {
            let payer = applied.head.header().payer;
            if payer.is_light() {
                self.light_payers.watch_payer(step, payer);
                continue;
            }
            let head = applied.head.as_ref().clone();
            let Some(receipt) = Receipt::new(head, &applied.batch, step.member) else {
                // The payer is asked for the receipt, as after a merge.
                self.inboxes.entry(payer).or_default();
                continue;
            };
            let byte_count = get_encoded_size(&receipt);
            let (inbox, applied_ms) = (self.inboxes.entry(payer).or_default(), step.now_ms());
            inbox.undelivered_bytes += byte_count;
            inbox.undelivered.push_back(Undelivered {
                receipt,
                total_before,
                byte_count,
                applied_ms,
            });
        }
    }

    pub fn advance(
        &mut self,
        step: &mut Step,
        fetch_queue: &mut FetchQueue,
        backfill: &mut Backfill,
        is_link_clear: bool,
    ) {
        self.early.store_proofs(step);
        if step.state().needs_repeatable_totals() {
            step.record(FeedRecord::LimitRepeatableEvents);
        }
        self.light_payers.advance(step);
        if let Some((version, deadline_ms)) = self.idle
            && version == step.cut_version()
            && !step.poll_deadline(deadline_ms)
        {
            return;
        }
        self.early.attach_proofs(step, |(payer, index), proof| {
            match self.inboxes.get_mut(&payer) {
                Some(inbox) => inbox.attach_remittances(index, proof),
                None => Attachment::UnknownBatch(proof),
            }
        });
        self.inboxes.retain(|&payer, inbox| inbox.advance(step, backfill, payer));
        self.limit_memory();
        let deadline_ms = self.early.advance(step, fetch_queue, is_link_clear);
        self.idle = self.inboxes.is_empty().then_some((step.cut_version(), deadline_ms));
    }

    /// Shortens the longest inbox. Payments that need not wait have left already, so a payer that
    /// withholds details cannot displace them. What is dropped is fetched again.
    fn limit_memory(&mut self) {
        while self.inboxes.values().map(|inbox| inbox.undelivered_bytes).sum::<usize>()
            > MAX_UNDELIVERED_BYTES
            && let Some(inbox) =
                self.inboxes.values_mut().max_by_key(|inbox| inbox.undelivered_bytes)
            && let Some(dropped) = inbox.undelivered.pop_back()
        {
            inbox.undelivered_bytes -= dropped.byte_count;
        }
    }
}

/// Delivers those payments of the verified `receipt` that are next in the feed. Another receipt of the same row
/// may have delivered its first ones.
pub(crate) fn deliver_rest(step: &mut Step, receipt: Receipt) {
    let next_sequence = step.state().get_coverage(Incoming, receipt.payer()).next_sequence;
    for part in receipt.skip_payments(next_sequence) {
        if step.state().is_next_receipt(&part) {
            step.record(FeedRecord::Deliver(part));
        }
    }
}

impl Inbox {
    /// Returns whether anything is still outstanding.
    fn advance(&mut self, step: &mut Step, backfill: &mut Backfill, payer: AccountId) -> bool {
        self.deliver_ready(step, backfill, payer);
        if step.state().get_uncovered_amount(Incoming, payer) == 0 {
            return false;
        }
        let stalled_since_ms = backfill.require_incoming(step, payer);
        if step.poll_deadline(stalled_since_ms + step.tuning.details_timeout_ms) {
            self.report_gap(step, backfill, payer);
        }
        true
    }

    /// Adds `proof` to the batch at `index`, if it has that batch's missing remittances.
    fn attach_remittances(&mut self, index: u64, proof: RemittanceProof) -> Attachment {
        let has_index = |batch: &&mut Undelivered| batch.receipt.certified.header.index == index;
        let Some(batch) = self.undelivered.iter_mut().rfind(has_index) else {
            return Attachment::UnknownBatch(proof);
        };
        if batch.receipt.remittances.is_some() || !batch.receipt.matches_remittances(&proof) {
            return Attachment::Rejected;
        }
        let byte_count = estimate_memory_bytes(&proof);
        batch.receipt.remittances = Some(proof);
        batch.byte_count += byte_count;
        self.undelivered_bytes += byte_count;
        Attachment::Attached
    }

    fn deliver_ready(&mut self, step: &mut Step, backfill: &Backfill, payer: AccountId) {
        while let Some(next) = self.undelivered.front() {
            let coverage = *step.state().get_coverage(Incoming, payer);
            let sequences = next.receipt.get_sequences();
            // The coverage exceeds `total_before` if the payer overstated the sum of a gap.
            let is_covered =
                sequences.end <= coverage.next_sequence || next.total_before < coverage.total;
            // A payer that is still sending earlier receipts has not withheld this remittance.
            let approach_ms = backfill.get_approach_ms(payer, sequences.start);
            let waiting_since_ms = next.applied_ms.max(approach_ms.unwrap_or(0));
            let is_ready = is_covered
                || next.total_before == coverage.total
                    && (next.receipt.remittances.is_some()
                        || step.poll_deadline(waiting_since_ms + step.tuning.details_timeout_ms));
            let Some(next) = self.undelivered.pop_front_if(|_| is_ready) else { return };
            self.undelivered_bytes -= next.byte_count;
            match is_covered {
                true => deliver_rest(step, next.receipt),
                false => step.record(FeedRecord::Deliver(next.receipt)),
            }
        }
    }

    /// Gives up on the payments up to the end of the payer's gap, the first undelivered batch or the
    /// head.
    fn report_gap(&mut self, step: &mut Step, backfill: &mut Backfill, payer: AccountId) {
        let (cut, coverage) = (step.state().cut(), step.state().get_coverage(Incoming, payer));
        let (end_sequence, total) = match self.undelivered.front() {
            Some(next) => (next.receipt.get_sequences().start, next.total_before),
            None => (cut.get_next_sequence(payer), cut.get_totals(payer).get(step.member)),
        };
        let gap = backfill.get_gap(payer).filter(|gap| {
            coverage.is_before_end(gap) && gap.next_sequence < end_sequence && gap.total <= total
        });
        let (end_sequence, total) =
            gap.map_or((end_sequence, total), |gap| (gap.next_sequence, gap.total));
        if total > coverage.total {
            // Only an earlier release has delivered a receipt after one that the payer left out.
            let first_sequence = match coverage.next_sequence < end_sequence {
                true => coverage.next_sequence.max(1),
                false => coverage.get_first_unaccounted_sequence(),
            };
            let range = MissingRange {
                counterparty: payer,
                first_sequence,
                last_sequence: end_sequence - 1,
                amount: total - coverage.total,
            };
            step.record(FeedRecord::ReportRange(Incoming, range));
            backfill.handle_reported_gap(step, payer);
            step.wake_at(0);
        }
    }
}

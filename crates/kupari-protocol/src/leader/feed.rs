//! Puts incoming payments into the history, in sequence order for each payer.
//!
//! Money is spendable as soon as its batch is applied. Only the event waits: for the remittance,
//! which the payer sends separately, and for earlier payments that a merged cut skipped.

use std::collections::{BTreeMap, VecDeque};

use kupari_types::encoding::get_encoded_size;
use kupari_types::{MemberId, Receipt, RemittanceProof};

use super::backfill::Backfill;
use super::context::Context;
use super::fetch_queue::FetchReason;
use super::recent::AppliedBatch;
use crate::api::MissingRange;
use crate::message::Direction::Incoming;
use crate::state::Record;

/// How many batches beyond its head a payer's remittances are kept for.
const EARLY_INDEX_WINDOW: u64 = 4;
/// The memory that one payer can always use.
const PAYER_BYTES: usize = 64 << 10;
/// The memory that all payers together can use beyond that.
const SHARED_BYTES: usize = 32 << 20;

/// An applied batch that pays the member.
pub(super) struct IncomingBatch {
    pub applied: AppliedBatch,
    /// The payer's total for the member before this batch.
    pub total_before: u64,
}

struct EarlyRemittances {
    proof: RemittanceProof,
    byte_count: usize,
    /// When the payer is asked for the certificate, if it has not arrived.
    fetch_ms: u64,
}

struct Undelivered {
    receipt: Receipt,
    total_before: u64,
    byte_count: usize,
    applied_ms: u64,
}

/// A payer with remittances or payments that are not in the history yet.
#[derive(Default)]
struct Inbox {
    /// By batch index: remittances that arrived before their batch was applied, as most do.
    early: BTreeMap<u64, EarlyRemittances>,
    undelivered: VecDeque<Undelivered>,
    /// The sum of their sizes. The queue is long while the feed catches up.
    undelivered_bytes: usize,
    /// Whether the timeout for the payer's receipts is stopped, and when it last started again.
    is_suspended: bool,
    resumed_ms: u64,
}

pub(super) struct Feed {
    inboxes: BTreeMap<MemberId, Inbox>,
    /// Set while the inboxes hold only remittances whose batches are not applied. They then need no
    /// scan before the cut version changes, or before this deadline.
    idle: Option<(u64, u64)>,
}

impl Feed {
    pub fn new(context: &Context) -> Self {
        Self {
            inboxes: context.committee.members().map(|payer| (payer, Inbox::default())).collect(),
            idle: None,
        }
    }

    /// Returns whether `payer` may use `byte_count` more. What is dropped can be fetched again.
    fn has_room(&self, payer: MemberId, byte_count: usize) -> bool {
        let payer_bytes = self.inboxes.get(&payer).map_or(0, Inbox::get_byte_count);
        payer_bytes + byte_count <= PAYER_BYTES
            || self.inboxes.values().map(Inbox::get_byte_count).sum::<usize>() + byte_count
                <= SHARED_BYTES
    }

    pub fn handle_remittances(
        &mut self,
        context: &Context,
        payer: MemberId,
        index: u64,
        proof: RemittanceProof,
        certificate_timeout_ms: u64,
    ) {
        let byte_count = get_encoded_size(&proof);
        let head_index = context.state().cut().get_index(payer);
        if index <= head_index + EARLY_INDEX_WINDOW && self.has_room(payer, byte_count) {
            let fetch_ms = context.now_ms() + certificate_timeout_ms;
            let early = EarlyRemittances { proof, byte_count, fetch_ms };
            self.inboxes.entry(payer).or_default().early.insert(index, early);
            let idle = self.idle.filter(|_| index > head_index);
            self.idle = idle.map(|(version, deadline_ms)| (version, deadline_ms.min(fetch_ms)));
        }
    }

    pub fn advance(&mut self, context: &mut Context, backfill: &mut Backfill) {
        if let Some((version, deadline_ms)) = self.idle
            && version == context.cut_version()
            && !context.poll_deadline(deadline_ms)
        {
            return;
        }
        for payer in context.merged_payers.drain(..) {
            self.inboxes.entry(payer).or_default();
        }
        for IncomingBatch { applied, total_before } in std::mem::take(&mut context.incoming_batches)
        {
            let head = applied.head.as_ref().clone();
            let receipt = Receipt::new(head, applied.batch.payments(), context.member);
            let (payer, byte_count) = (receipt.payer(), get_encoded_size(&receipt));
            let has_room = self.has_room(payer, byte_count);
            let inbox = self.inboxes.entry(payer).or_default();
            let applied_ms = context.now_ms();
            if has_room {
                inbox.undelivered_bytes += byte_count;
                inbox.undelivered.push_back(Undelivered {
                    receipt,
                    total_before,
                    byte_count,
                    applied_ms,
                });
            }
        }
        self.inboxes.retain(|&payer, inbox| inbox.advance(context, backfill, payer));
        let is_covered = |&payer| context.state().get_uncovered_amount(Incoming, payer) == 0;
        self.idle = self.inboxes.keys().all(is_covered).then(|| {
            let early = self.inboxes.values().flat_map(|inbox| inbox.early.values());
            (context.cut_version(), early.map(|it| it.fetch_ms).min().unwrap_or(u64::MAX))
        });
    }
}

impl Inbox {
    fn get_byte_count(&self) -> usize {
        self.undelivered_bytes + self.early.values().map(|early| early.byte_count).sum::<usize>()
    }

    /// Returns whether anything is still outstanding.
    fn advance(&mut self, context: &mut Context, backfill: &mut Backfill, payer: MemberId) -> bool {
        self.attach_remittances(context, payer);
        self.deliver_ready(context, backfill, payer);
        if context.state().get_uncovered_amount(Incoming, payer) == 0 {
            (self.undelivered, self.undelivered_bytes) = Default::default();
            return !self.early.is_empty();
        }
        let stalled_since_ms = backfill.require_incoming(context, payer);
        if self.is_suspended {
            self.resumed_ms = context.now_ms();
        }
        // A client may have seen these payments before a rollback, and would not recognize their sum
        // by its event id. While no later payment waits behind them, nothing is gained by giving up.
        self.is_suspended = context.state().may_repeat_payer(payer)
            && self.undelivered.is_empty()
            && !context.peers.is_reachable(payer, context.now_ms());
        let deadline_ms = stalled_since_ms.max(self.resumed_ms) + context.tuning.details_timeout_ms;
        if !self.is_suspended && context.poll_deadline(deadline_ms) {
            self.report_gap(context, backfill, payer);
        }
        true
    }

    fn attach_remittances(&mut self, context: &mut Context, payer: MemberId) {
        let head_index = context.state().cut().get_index(payer);
        for (index, early) in self.early.extract_if(..=head_index, |_, _| true) {
            let has_index = |it: &&mut Undelivered| it.receipt.certified.header.index == index;
            if let Some(undelivered) = self.undelivered.iter_mut().rev().find(has_index)
                && undelivered.receipt.remittances.is_none()
                && undelivered.receipt.matches_remittances(&early.proof)
            {
                undelivered.receipt.remittances = Some(early.proof);
                undelivered.byte_count += early.byte_count;
                self.undelivered_bytes += early.byte_count;
            }
        }
        for (&index, early) in &mut self.early {
            if context.poll_deadline(early.fetch_ms) {
                early.fetch_ms = u64::MAX;
                context.fetch_queue.push(payer, FetchReason::Heads(vec![(payer, index)]));
            }
        }
    }

    fn deliver_ready(&mut self, context: &mut Context, backfill: &Backfill, payer: MemberId) {
        while let Some(next) = self.undelivered.front() {
            let coverage = *context.state().get_coverage(Incoming, payer);
            let header = &next.receipt.certified.header;
            // The coverage exceeds `total_before` if the payer overstated the sum of a gap.
            let is_covered = header.next_sequence() <= coverage.next_sequence
                || next.total_before < coverage.total;
            // A payer that is still sending earlier receipts has not withheld this remittance.
            let approach_ms = backfill.get_approach_ms(payer, header.first_sequence);
            let waiting_since_ms = next.applied_ms.max(approach_ms.unwrap_or(0));
            let is_ready = is_covered
                || next.total_before == coverage.total
                    && (next.receipt.remittances.is_some()
                        || context
                            .poll_deadline(waiting_since_ms + context.tuning.details_timeout_ms));
            let Some(next) = self.undelivered.pop_front_if(|_| is_ready) else { return };
            self.undelivered_bytes -= next.byte_count;
            if !is_covered {
                context.record(Record::Deliver(next.receipt));
            }
        }
    }

    /// Gives up on the payments up to the end of the payer's gap, the first undelivered batch or the
    /// head. A payer that lies about its gap moves amounts between its own events, whose sum never
    /// exceeds its certified total.
    fn report_gap(&mut self, context: &mut Context, backfill: &Backfill, payer: MemberId) {
        let (cut, coverage) =
            (context.state().cut(), context.state().get_coverage(Incoming, payer));
        let (end_sequence, total) = match self.undelivered.front() {
            Some(next) => (next.receipt.certified.header.first_sequence, next.total_before),
            None => (cut.get_next_sequence(payer), cut.get_totals(payer).get(context.member)),
        };
        let gap = backfill.get_gap(payer).filter(|gap| {
            coverage.is_before_end(gap) && gap.next_sequence < end_sequence && gap.total <= total
        });
        let (end_sequence, total) =
            gap.map_or((end_sequence, total), |gap| (gap.next_sequence, gap.total));
        if total > coverage.total {
            // A payer whose pages passed the end has left out a receipt, which may be an earlier one.
            let is_in_order = coverage.next_sequence < end_sequence
                && backfill.get_approach_ms(payer, end_sequence - 1).is_some();
            let unaccounted_sequence = coverage.get_first_unaccounted_sequence();
            let range = MissingRange {
                counterparty: payer,
                first_sequence: if is_in_order {
                    coverage.next_sequence.max(1)
                } else {
                    unaccounted_sequence
                },
                last_sequence: end_sequence - 1,
                amount: total - coverage.total,
            };
            context.record(Record::ReportMissing(Incoming, range));
            context.wake_at(0);
        }
    }
}

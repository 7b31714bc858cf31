//! Restores the payments and failures that a light account's chain has and its history lacks.
//!
//! # The argument
//!
//! A node builds a header only on a head whose ids it all knows, and each upload names its anchor under the account's
//! own key. So the certified uploads form a linked list without the skips and seals, and no archive can omit an
//! element unnoticed. The replay follows that list until it reaches the head, or the anchor of a head that is a skip.
//!
//! If no archive has the next batch, only an operator can end the suspension, and only for the head that is known
//! then. The replay then continues behind each gap, so only the ids in the gaps are lost.

use std::sync::Arc;

use kupari_types::encoding::encode;
use kupari_types::{AccountId, Head, Receipt};

use super::failures::{finish_listed_failures, revoke_all_tokens};
use super::homes::{HOME_COUNT, list_sources};
use super::message::{ChainItem, LightMessage, Query, QuerySubject, Upload};
use super::record::LightNodeRecord;
use super::state::{Anchor, ListedFailure};
use super::uplink::Uplink;
use super::upload::decrypt_receipts;
use crate::api::{Failure, MissingRange};
use crate::chain::Chain;
use crate::chain::record::ChainRecord;
use crate::feed::backfill::{finish_outgoing, recover_payments};
use crate::feed::record::FeedRecord;
use crate::history::{HistoryBody, HistoryRecord};
use crate::message::Direction::Outgoing;
use crate::payments::batch_builder::BatchBuilder;
use crate::payments::record::PaymentsRecord;
use crate::state::Recovery;
use crate::step::Step;

const QUERY_TIMEOUT_MS: u64 = 1_000;
/// The delay after a useless answer.
const RETRY_DELAY_MS: u64 = 50;
/// A batch counts as missing after this many queries to each source, with a change of gateway between them.
const ROUND_COUNT: usize = 2;
/// An operator is asked only after this time without progress, in which archives may be restarting.
const MIN_STALL_MS: u64 = 10_000;

/// A certified batch of the account, with everything that it adds to the history. All of it is verified.
struct ReplayedBatch {
    upload: Arc<Upload>,
    head: Arc<Head>,
    receipts: Vec<Receipt>,
    failures: Vec<ListedFailure>,
}

#[derive(Default)]
pub(super) struct Replayer {
    /// The member that has the outstanding query.
    source: Option<AccountId>,
    source_index: usize,
    query_ms: u64,
    /// The queries since the latest progress, the time of the first, and how many in a row had no answer.
    attempt_count: usize,
    first_attempt_ms: u64,
    timeout_count: usize,
    /// Whether those queries make up [`ROUND_COUNT`] rounds.
    is_exhausted: bool,
    /// The lowest batch behind the gap that any source has shown.
    after_gap: Option<ReplayedBatch>,
}

impl Replayer {
    pub fn needs_operator(&self, step: &Step) -> bool {
        self.is_exhausted
            && self.first_attempt_ms + MIN_STALL_MS <= step.now_ms()
            && !is_resumed(step)
    }

    /// Applies the `items` of an archive that continue the history.
    pub fn handle_page(
        &mut self,
        step: &mut Step,
        chain: &mut Chain,
        source: AccountId,
        items: Vec<ChainItem>,
    ) {
        if self.source.take_if(|it| *it == source).is_none() {
            return;
        }
        let first_anchor = step.state().anchor();
        for item in items {
            if step.state().is_own_chain_replayed() || self.apply_item(step, chain, item).is_none()
            {
                break;
            }
        }
        self.timeout_count = 0;
        if step.state().anchor() != first_anchor {
            self.note_progress();
        } else if !self.needs_operator(step) {
            self.query_ms = step.now_ms() + RETRY_DELAY_MS;
        }
    }

    /// Returns `None` if the rest of the page is of no use.
    fn apply_item(&mut self, step: &mut Step, chain: &mut Chain, item: ChainItem) -> Option<()> {
        let (cut_head, ChainItem { upload, head }) =
            (step.state().cut().get_head(step.member)?, item);
        let (header, last) =
            (upload.batch.header(), Anchor::from_last_signed_header(cut_head.header()));
        (header.payer == step.member && header.index <= last.index && upload.is_well_formed())
            .then_some(())?;
        let is_last = *upload.batch.digest() == last.digest;
        // The archive's member may not have seen the head.
        let last_head = || cut_head.certify_previous(header).map_or(cut_head.clone(), Arc::new);
        let head = is_last.then(last_head).or(head).filter(|head| head.header() == header);
        let Some(head) = head.filter(|_| is_last || !header.is_skip()) else { return Some(()) };
        let anchor_index = step.state().anchor().index;
        if upload.anchor_index == anchor_index {
            record_replayed_batch(step, verify_batch(step, chain, upload, head)?);
        } else if upload.anchor_index > anchor_index {
            if self.after_gap.as_ref().is_none_or(|it| header.index < it.head.header().index) {
                self.after_gap = Some(verify_batch(step, chain, upload, head)?);
            }
            return None;
        }
        Some(())
    }

    /// The next query goes to the same source at once.
    fn note_progress(&mut self) {
        *self = Self { source_index: self.source_index, ..Self::default() };
    }

    /// Returns whether the history has the whole chain.
    pub fn advance(
        &mut self,
        step: &mut Step,
        uplink: &mut Uplink,
        batch_builder: &mut BatchBuilder,
        is_resume_requested: bool,
    ) -> bool {
        if step.state().recovery().is_none() {
            return true;
        }
        if is_resume_requested && !step.state().is_own_chain_replayed() {
            let index = step.state().cut().get_index(step.member);
            tracing::warn!(index, "continuing without the missing batches");
            step.record(LightNodeRecord::SetResumedIndex(Some(index)));
        }
        if self.is_exhausted && is_resumed(step) && !step.state().is_own_chain_replayed() {
            match self.after_gap.take() {
                Some(batch) => record_replayed_batch(step, batch),
                None => skip_to_head(step),
            }
            self.note_progress();
        }
        if !step.state().is_own_chain_replayed() {
            self.query_archive(step, uplink);
            return false;
        }
        if step.state().resumed_index().is_some() {
            retire_missing_ids(step, batch_builder);
        }
        *self = Self::default();
        true
    }

    fn query_archive(&mut self, step: &mut Step, uplink: &mut Uplink) {
        if uplink.gateway().is_none() || !step.poll_deadline(self.query_ms) {
            return;
        }
        let sources = list_sources(&step.membership, step.member, 0);
        if self.attempt_count == 0 {
            self.first_attempt_ms = step.now_ms();
        } else {
            self.source_index += 1;
            self.timeout_count += usize::from(self.source.is_some());
            self.is_exhausted = self.attempt_count >= ROUND_COUNT * sources.len();
            // Answers are not signed, so the gateway may have made up the empty ones.
            if self.attempt_count.is_multiple_of(sources.len()) || self.timeout_count > HOME_COUNT {
                self.timeout_count = 0;
                uplink.change_gateway(step);
            }
        }
        if self.needs_operator(step) && step.state().recovery() == Some(Recovery::Locks) {
            // Incoming payments and the balance are readable while the node waits for an operator.
            step.record(ChainRecord::FinishLockRecovery);
        }
        let (source, node_offset) = sources[self.source_index % sources.len()];
        let subject = QuerySubject::Chain { from_index: step.state().anchor().index + 1 };
        let query = Query { source, node_offset, requester: step.member, subject };
        uplink.send_message(step, LightMessage::Query(query));
        (self.source, self.query_ms) = (Some(source), step.schedule(QUERY_TIMEOUT_MS));
        self.attempt_count += 1;
    }
}

fn is_resumed(step: &Step) -> bool {
    step.state().resumed_index() == Some(step.state().cut().get_index(step.member))
}

/// Returns the contents of `upload`, if `head` certifies it, all of its texts are valid, and the history lacks them.
fn verify_batch(
    step: &Step,
    chain: &mut Chain,
    upload: Arc<Upload>,
    head: Arc<Head>,
) -> Option<ReplayedBatch> {
    let (failures, mut receipts) = (upload.decrypt_failures(step)?, Vec::new());
    for row in upload.batch.payments().iter() {
        step.membership.registry.is_payee(row.payee).then_some(())?;
        let encrypted = upload.create_receipt(&head, row.payee)?;
        let receipt = decrypt_receipts(step, row.payee, vec![encrypted]).pop()?;
        let (state, total_before) = (step.state(), receipt.get_total_before()?);
        let is_uncovered = state.get_coverage(Outgoing, row.payee).total <= total_before
            && total_before.checked_add(row.amount)?
                <= state.cut().get_totals(step.member).get(row.payee);
        let is_complete = receipt.remittances.is_some() && !receipt.is_partial();
        receipts.push((is_uncovered && is_complete).then_some(receipt)?);
    }
    // The proofs of the rows that are present would not show that all were removed.
    let has_all_rows = upload.batch.payments().count_payments() == head.header().sequence_count
        || head.header().is_skip();
    has_all_rows.then_some(())?;
    chain.verifier.verify_head(&head).ok()?;
    Receipt::verify_all(&receipts, &mut chain.verifier).ok()?;
    Some(ReplayedBatch { upload, head, receipts, failures })
}

fn record_replayed_batch(step: &mut Step, batch: ReplayedBatch) {
    for receipt in batch.receipts {
        let (payee, total_before) = (receipt.payee, receipt.get_total_before().unwrap_or(0));
        let coverage = step.state().get_coverage(Outgoing, payee);
        if coverage.total < total_before {
            let range = MissingRange {
                counterparty: payee,
                first_sequence: coverage.get_first_unaccounted_sequence(),
                last_sequence: receipt.get_sequences().start - 1,
                amount: total_before - coverage.total,
            };
            step.record(FeedRecord::ReportRange(Outgoing, range));
            step.record(PaymentsRecord::ReconcilePayee(payee));
        }
        recover_payments(step, receipt);
    }
    finish_listed_failures(step, batch.failures);
    record_own_batch(step, batch.upload, batch.head);
}

/// Notes that the history has the ids of the certified `upload`, and keeps that for the archives.
pub(super) fn record_own_batch(step: &mut Step, upload: Arc<Upload>, head: Arc<Head>) {
    let (index, digest) = (head.header().index, *upload.batch.digest());
    step.record(match head.header().is_skip() {
        true => LightNodeRecord::AddSkip(digest),
        false => LightNodeRecord::SetAnchor(Anchor { index, digest }),
    });
    let bytes = encode(&ChainItem { upload, head: Some(head) });
    step.record(HistoryRecord::AppendHistory(HistoryBody::ArchiveItem(index, bytes.into())));
}

fn skip_to_head(step: &mut Step) {
    if let Some(head) = step.state().cut().get_head(step.member) {
        step.record(LightNodeRecord::SetAnchor(Anchor::from_last_signed_header(head.header())));
    }
}

/// Ends a replay with gaps. Any unfinished payment may be in one of them.
fn retire_missing_ids(step: &mut Step, batch_builder: &mut BatchBuilder) {
    for queue_index in Vec::from_iter(step.state().outbox().queue().keys().copied()) {
        step.record(PaymentsRecord::Fail(queue_index, Failure::PossibleDuplicate));
    }
    let (state, cut) = (step.state(), step.state().cut());
    let payees = cut.get_totals(step.member).iter().map(|(payee, _)| payee);
    let payees = Vec::from_iter(payees.filter(|&it| state.get_uncovered_amount(Outgoing, it) > 0));
    let end_sequence = cut.get_next_sequence(step.member);
    for payee in payees {
        finish_outgoing(step, batch_builder, payee, 0..end_sequence);
        step.record(PaymentsRecord::ReconcilePayee(payee));
    }
    revoke_all_tokens(step);
    step.record(LightNodeRecord::SetResumedIndex(None));
}

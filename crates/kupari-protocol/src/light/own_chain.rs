//! Follows a light account's certified chain, which another copy of its disk may have extended.
//!
//! The cut takes a header only together with its payments and failures. If the chain is further, the node is
//! suspended: it signs nothing and refuses payment calls, while it replays the missing batches from the archives.
//! A gateway that hides the head gains nothing, because no quorum certifies a second child of an old one.
//!
//! If no archive has a batch, only an operator can end the suspension, and only for the head that is known then.

use std::sync::Arc;

use kupari_types::{AccountId, Batch, CutEntry, Head, Receipt};
use rand::RngExt;

use super::failures::finish_listed_failures;
use super::homes::list_homes;
use super::message::{ChainItem, LightMessage, Query, QuerySubject, Upload};
use super::payer::LightPayer;
use super::record::LightNodeRecord;
use super::uplink::Uplink;
use super::upload::decrypt_receipts;
use crate::api::{Failure, Restart};
use crate::chain::Chain;
use crate::chain::record::ChainRecord;
use crate::feed::backfill::{finish_outgoing, recover_payments};
use crate::history::{HistoryBody, HistoryRecord};
use crate::payments::batch_builder::BatchBuilder;
use crate::payments::record::PaymentsRecord;
use crate::state::Recovery;
use crate::step::Step;

const QUERY_TIMEOUT_MS: u64 = 1_000;
/// After this many queries without progress, every archive has been asked twice.
const MAX_ATTEMPT_COUNT: usize = 12;

#[derive(Default)]
pub(crate) struct OwnChain {
    has_view: bool,
    has_status: bool,
    /// Whether this process has told the clients of its start.
    has_started: bool,
    /// The latest verified head, while it is ahead of the cut.
    target: Option<CutEntry>,
    /// The home gateway of the outstanding query.
    source: Option<AccountId>,
    query_ms: u64,
    attempt_count: usize,
    /// Whether an operator has declared the ids of the missing batches retired.
    pub is_resume_requested: bool,
}

impl OwnChain {
    /// Returns why the node accepts no payment, if so.
    pub fn find_blocker(&self, step: &Step) -> Option<String> {
        step.state().recovery()?;
        let name = step.membership.registry.get_name(step.member);
        Some(match (&self.target, self.has_view) {
            (Some(_), _) if self.attempt_count >= MAX_ATTEMPT_COUNT => format!(
                "an archive that has the batches which this disk lacks; to continue without their \
                 ids, run `kupari reconcile --payee {name}`"
            ),
            (Some(_), _) => "the replay of batches that this disk lacks".to_owned(),
            (None, false) => "the ledger".to_owned(),
            (None, true) => "a gateway".to_owned(),
        })
    }

    pub(super) fn handle_accepted_head(&mut self, step: &mut Step, entry: Option<CutEntry>) {
        self.has_view = true;
        entry.into_iter().for_each(|entry| self.set_target(step, entry));
    }

    /// Returns whether `entry` is valid.
    pub(super) fn handle_gateway_head(
        &mut self,
        step: &mut Step,
        chain: &mut Chain,
        entry: Option<CutEntry>,
    ) -> bool {
        if let Some(entry) = entry.filter(|entry| is_live(step, &entry.head)) {
            if entry.verify(&step.membership, &mut chain.verifier).is_err() {
                return false;
            }
            self.set_target(step, entry);
        }
        self.has_status = true;
        true
    }

    /// Returns whether `head` is valid, as far as it is used.
    pub(super) fn handle_certified(
        &mut self,
        step: &mut Step,
        chain: &mut Chain,
        uplink: &mut Uplink,
        payer: &LightPayer,
        head: Arc<Head>,
    ) -> bool {
        match payer.get_outstanding().filter(|batch| batch.header() == head.header()) {
            Some(batch) if is_pending(step, &head) && is_live(step, &head) => {
                if head.has_descendants() || chain.verifier.verify_head(&head).is_err() {
                    return false;
                }
                apply_pending_batch(step, batch.clone(), head);
            }
            _ if head.header().index > get_index(step) => uplink.request_status(),
            _ => {}
        }
        true
    }

    fn set_target(&mut self, step: &mut Step, entry: CutEntry) {
        let known_index = self.target.as_ref().map_or(0, |target| target.head.header().index);
        if entry.payer() == step.member
            && entry.head.header().index > known_index.max(get_index(step))
            && !merge_known_entry(step, &entry)
        {
            (self.target, self.is_resume_requested) = (Some(entry), false);
            if step.state().recovery().is_none() {
                tracing::warn!("suspended, because the chain has batches that this disk lacks");
                step.record(LightNodeRecord::Suspend);
            }
        }
    }

    /// Applies the `items` of an archive that continue the cut.
    pub(super) fn handle_page(
        &mut self,
        step: &mut Step,
        chain: &mut Chain,
        source: AccountId,
        items: Vec<ChainItem>,
    ) {
        let Some(target) = self.target.as_ref().filter(|_| self.source == Some(source)) else {
            return;
        };
        let (first_index, mut head) = (get_index(step), None);
        for item in items {
            match item {
                ChainItem::Head(item) => head = Some(item),
                ChainItem::Upload(upload) => {
                    let header = upload.batch.header();
                    // The target may have been certified while the archive's member was offline.
                    let sealed = target.head.certify_previous(header).map(Arc::new);
                    let mut heads = sealed.iter().chain([&target.head]).chain(&head);
                    if let Some(head) = heads.find(|head| head.header() == header)
                        && header.index <= target.head.header().index
                    {
                        replay_batch(step, chain, &upload, head.clone());
                    }
                }
                ChainItem::Seal(entry) => {
                    if entry.payer() == step.member
                        && entry.head.header().is_seal()
                        && entry.verify(&step.membership, &mut chain.verifier).is_ok()
                    {
                        merge_known_entry(step, &entry);
                    }
                }
            }
        }
        self.source = None;
        if get_index(step) > first_index {
            // The next query goes to the same archive.
            (self.attempt_count, self.query_ms) = ((self.attempt_count - 1) % 6, 0);
        }
    }

    pub(super) fn advance(
        &mut self,
        step: &mut Step,
        uplink: &mut Uplink,
        batch_builder: &mut BatchBuilder,
    ) {
        self.target.take_if(|target| {
            target.head.header().index <= get_index(step) || merge_known_entry(step, target)
        });
        if std::mem::take(&mut self.is_resume_requested)
            && let Some(target) = self.target.take()
        {
            retire_missing_ids(step, batch_builder, target);
        }
        if self.target.is_some() {
            return self.query_archive(step, uplink);
        }
        self.attempt_count = 0;
        if step.state().recovery().is_some() && self.has_view && self.has_status {
            let state = step.state();
            // The log came from a backup, so it may lack queued payments.
            let is_rollback_due = state.is_rollback_due();
            let has_data = get_index(step) > 0 || state.outbox().next_queue_index() > 0;
            let pending_count = state.outbox().iter_pending_payments().count();
            let restart =
                Restart { unfinished_count: (state.outbox().queue().len() + pending_count) as u32 };
            if is_rollback_due {
                step.record(ChainRecord::ReportRollback);
            }
            if !std::mem::replace(&mut self.has_started, true) && has_data {
                let body = HistoryBody::Restarted { restart, nonce: step.rng.random() };
                step.record(HistoryRecord::AppendHistory(body));
            }
            step.record(ChainRecord::FinishRecovery);
            batch_builder.reset();
        }
    }

    fn query_archive(&mut self, step: &mut Step, uplink: &mut Uplink) {
        if uplink.gateway().is_none() || !step.poll_deadline(self.query_ms) {
            return;
        }
        if self.attempt_count >= MAX_ATTEMPT_COUNT
            && step.state().recovery() == Some(Recovery::Locks)
        {
            // Incoming payments and the balance are readable while the node waits for an operator.
            step.record(ChainRecord::FinishLockRecovery);
        }
        let homes = list_homes(&step.membership, step.member);
        let source = *self.source.insert(homes[self.attempt_count % homes.len()]);
        let subject = QuerySubject::Chain { from_index: get_index(step) + 1 };
        let query = Query { source, requester: step.member, subject };
        uplink.send_message(step, LightMessage::Query(query));
        self.attempt_count += 1;
        self.query_ms = step.schedule(QUERY_TIMEOUT_MS);
        if self.attempt_count.is_multiple_of(homes.len() + 1) {
            uplink.change_gateway(step);
        }
    }
}

fn get_index(step: &Step) -> u64 {
    step.state().cut().get_index(step.member)
}

/// The keys of an expired epoch may sign anything.
fn is_live(step: &Step, head: &Head) -> bool {
    let (governance, certificate) =
        (&step.state().ledger().governance, &head.certified.certificate);
    head.is_from_ledger()
        || certificate.epoch <= governance.roster.epoch()
            && governance.accepts_certificate(step.member, certificate)
}

/// Returns whether `head` is the pending header, or a seal that has executed it.
fn is_pending(step: &Step, head: &Head) -> bool {
    step.state().outbox().pending().first().is_some_and(|pending| {
        pending.header == *head.header() || head.certify_previous(&pending.header).is_some()
    })
}

fn apply_pending_batch(step: &mut Step, batch: Arc<Batch>, head: Arc<Head>) {
    step.record(ChainRecord::Advance { entries: Vec::new(), batches: vec![(batch, head)] });
    finish_listed_failures(step, step.state().listed_failures().to_vec());
}

/// Merges the verified `entry` and returns true, if this disk has every header below it.
fn merge_known_entry(step: &mut Step, entry: &CutEntry) -> bool {
    let (cut, header) = (step.state().cut(), entry.head.header());
    // A seal may drop a skip, and copies the parent of an earlier seal.
    let own_head = cut.get_head(step.member).map(|head| head.header());
    let skipped_parent = own_head.filter(|it| it.is_skip() || it.is_seal()).map(|it| it.previous);
    let has_pending = is_pending(step, &entry.head);
    let follows_head = header.is_seal()
        && header.index > get_index(step)
        && [Some(*cut.get_head_digest(step.member)), skipped_parent]
            .contains(&Some(header.previous));
    if has_pending || follows_head {
        step.record(ChainRecord::Advance { entries: vec![entry.clone()], batches: Vec::new() });
    }
    if has_pending {
        finish_listed_failures(step, step.state().listed_failures().to_vec());
    }
    has_pending || follows_head
}

/// Applies `upload`, if it is the next batch, `head` certifies it, and all of its texts are valid.
fn replay_batch(
    step: &mut Step,
    chain: &mut Chain,
    upload: &Upload,
    head: Arc<Head>,
) -> Option<()> {
    let batch = &upload.batch;
    (batch.header().payer == step.member).then_some(())?;
    step.state().cut().check_extension(batch).ok()?;
    upload.verify(&step.membership).then_some(())?;
    chain.verifier.verify_head(&head).ok()?;
    if is_pending(step, &head) {
        apply_pending_batch(step, batch.clone(), head);
        return Some(());
    }
    let failures = upload.decrypt_failures(step)?;
    let mut receipts = Vec::new();
    for row in batch.payments().iter() {
        let encrypted = upload.create_receipt(&head, row.payee)?;
        let receipt = decrypt_receipts(step, row.payee, vec![encrypted]).pop()?;
        receipts.push(Some(receipt).filter(|it| it.remittances.is_some() && !it.is_partial())?);
    }
    Receipt::verify_all(&receipts, &mut chain.verifier).ok()?;
    step.record(ChainRecord::Advance { entries: Vec::new(), batches: vec![(batch.clone(), head)] });
    receipts.into_iter().for_each(|receipt| recover_payments(step, receipt));
    finish_listed_failures(step, failures);
    Some(())
}

/// Moves to `target` without its batches. Any unfinished payment may be in one of them.
fn retire_missing_ids(step: &mut Step, batch_builder: &mut BatchBuilder, target: CutEntry) {
    tracing::warn!(index = target.head.header().index, "continuing without the missing batches");
    let own_totals = step.state().cut().get_totals(step.member);
    let payees = own_totals.list_differences(&target.totals).into_iter().map(|(payee, _)| payee);
    let (payees, end_sequence) = (Vec::from_iter(payees), target.head.header().next_sequence());
    step.record(ChainRecord::Advance { entries: vec![target], batches: Vec::new() });
    // A seal with the same outflow counts as known, although it may have executed failures.
    step.record(ChainRecord::ReportRollback);
    for queue_index in Vec::from_iter(step.state().outbox().queue().keys().copied()) {
        step.record(PaymentsRecord::Fail(queue_index, Failure::PossibleDuplicate));
    }
    for payee in payees {
        finish_outgoing(step, batch_builder, payee, 0..end_sequence);
        step.record(PaymentsRecord::ReconcilePayee(payee));
    }
}

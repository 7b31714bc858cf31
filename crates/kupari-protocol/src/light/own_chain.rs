//! Follows a light account's certified chain, which another copy of its disk may have extended.
//!
//! The cut takes every later head at once, except that of the pending batch, which also waits for its archives.
//! If the head has payments or failures that the history lacks, the node is suspended: it signs nothing and refuses
//! payment calls until it has [replayed](super::replay) them. A gateway that hides the head gains nothing, because no
//! quorum certifies a second child of an old one.

use std::sync::Arc;

use kupari_types::{CutEntry, Head};
use rand::RngExt;

use super::failures::finish_listed_failures;
use super::message::Upload;
use super::payer::LightPayer;
use super::record::LightNodeRecord;
use super::replay::{Replayer, record_own_batch};
use super::uplink::Uplink;
use crate::api::Restart;
use crate::chain::Chain;
use crate::chain::record::ChainRecord;
use crate::history::{HistoryBody, HistoryRecord};
use crate::payments::batch_builder::BatchBuilder;
use crate::step::Step;

/// A verified proof that the pending header is in the chain.
enum PendingProof {
    Certificate(Arc<Head>),
    /// A seal that has executed it.
    Seal(CutEntry),
}

#[derive(Default)]
pub(crate) struct OwnChain {
    has_view: bool,
    has_status: bool,
    /// Whether this process has told the clients of its start.
    has_started: bool,
    pending_proof: Option<PendingProof>,
    pub(super) replayer: Replayer,
    /// Whether an operator has declared the ids of the missing batches retired.
    pub is_resume_requested: bool,
}

impl OwnChain {
    /// Returns why the node accepts no payment, if so.
    pub fn find_blocker(&self, step: &Step) -> Option<String> {
        step.state().recovery()?;
        let name = step.membership.registry.get_name(step.member);
        Some(match (step.state().is_own_chain_replayed(), self.has_view) {
            (false, _) if self.replayer.needs_operator(step) => format!(
                "an archive that has the batches which this disk lacks; to continue without their \
                 ids, run `kupari reconcile --payee {name}`"
            ),
            (false, _) => "the replay of batches that this disk lacks".to_owned(),
            (true, false) => "the ledger".to_owned(),
            (true, true) => "a gateway".to_owned(),
        })
    }

    pub(super) fn is_pending_batch_certified(&self) -> bool {
        self.pending_proof.is_some()
    }

    pub(super) fn handle_accepted_head(&mut self, step: &mut Step, entry: Option<CutEntry>) {
        self.has_view = true;
        entry.into_iter().for_each(|entry| self.merge_entry(step, entry));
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
            self.merge_entry(step, entry);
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
        head: Arc<Head>,
    ) -> bool {
        let mut pending = step.state().outbox().pending().iter();
        if pending.any(|it| it.header == *head.header()) && is_live(step, &head) {
            if head.has_descendants()
                || head.is_from_ledger()
                || chain.verifier.verify_head(&head).is_err()
            {
                return false;
            }
            self.pending_proof.get_or_insert(PendingProof::Certificate(head));
        } else if head.header().index > self.get_known_index(step) {
            uplink.request_status();
        }
        true
    }

    fn get_known_index(&self, step: &Step) -> u64 {
        match &self.pending_proof {
            Some(PendingProof::Certificate(head) | PendingProof::Seal(CutEntry { head, .. })) => {
                head.header().index
            }
            None => step.state().cut().get_index(step.member),
        }
    }

    /// Takes a verified `entry`.
    fn merge_entry(&mut self, step: &mut Step, entry: CutEntry) {
        if entry.payer() != step.member || entry.head.header().index <= self.get_known_index(step) {
            return;
        }
        let pending = step.state().outbox().pending().first().map(|pending| &pending.header);
        if pending == Some(entry.head.header()) {
            self.pending_proof = Some(PendingProof::Certificate(entry.head));
        } else if pending.is_some_and(|header| entry.head.certify_previous(header).is_some()) {
            self.pending_proof = Some(PendingProof::Seal(entry));
        } else {
            self.pending_proof = None;
            let is_unknown = !step.state().is_replayed_through(entry.head.header());
            if is_unknown && step.state().recovery().is_none() {
                tracing::warn!("suspended, because the chain has batches that this disk lacks");
                step.record(LightNodeRecord::Suspend);
            }
            step.record(ChainRecord::Advance { entries: vec![entry], batches: Vec::new() });
            // The state takes a seal with an unchanged outflow as known, although it may have executed failures.
            if is_unknown {
                step.record(ChainRecord::ReportRollback);
            }
        }
    }

    pub(super) fn advance(
        &mut self,
        step: &mut Step,
        uplink: &mut Uplink,
        payer: &LightPayer,
        batch_builder: &mut BatchBuilder,
    ) {
        if self.pending_proof.is_some()
            && let Some(upload) = payer.find_archived_upload(step)
            && let Some(proof) = self.pending_proof.take()
        {
            finish_pending_batch(step, upload, proof);
        }
        let is_resume_requested = std::mem::take(&mut self.is_resume_requested);
        if !self.replayer.advance(step, uplink, batch_builder, is_resume_requested) {
            return;
        }
        if step.state().recovery().is_some() && self.has_view && self.has_status {
            let state = step.state();
            // The log came from a backup, so it may lack queued payments.
            let is_rollback_due = state.is_rollback_due();
            let has_data =
                state.cut().get_index(step.member) > 0 || state.outbox().next_queue_index() > 0;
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
}

/// The keys of an expired epoch may sign anything.
fn is_live(step: &Step, head: &Head) -> bool {
    let (governance, certificate) =
        (&step.state().ledger().governance, &head.certified.certificate);
    head.is_from_ledger()
        || certificate.epoch <= governance.roster.epoch()
            && governance.accepts_certificate(step.member, certificate)
}

fn finish_pending_batch(step: &mut Step, upload: Arc<Upload>, proof: PendingProof) {
    let (head, entries, batches) = match proof {
        PendingProof::Certificate(head) => {
            (head.clone(), Vec::new(), vec![(upload.batch.clone(), head)])
        }
        PendingProof::Seal(entry) => {
            let head = entry.head.certify_previous(upload.batch.header());
            (head.expect("the seal has executed the pending batch").into(), vec![entry], Vec::new())
        }
    };
    step.record(ChainRecord::Advance { entries, batches });
    finish_listed_failures(step, step.state().listed_failures().to_vec());
    record_own_batch(step, upload, head);
}

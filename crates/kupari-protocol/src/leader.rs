//! The member's roles toward other members and clients. They exist only on the leading node, and
//! hold nothing that a new leader could not do without.
//!
//! A payment passes through them in this order: `clients` accepts it, `sealer` and `payer` put it in
//! a signed batch, `aggregator` bundles the batch, `relay` spreads the bundle,
//! `endorser` checks it against `rules`, `shares`
//! makes the certificate, `apply` moves it into the cut, and `feed` reports it to the payee.

mod aggregator;
mod apply;
mod audit;
mod backfill;
mod cadence;
mod catch_up;
mod clients;
mod context;
mod endorser;
mod evidence;
mod feed;
mod fetch_queue;
mod finished_ids;
mod finisher;
mod gate;
mod invalid;
mod jobs;
mod ledger_clock;
mod payer;
mod peers;
mod ranking;
mod recent;
mod recovery;
mod relay;
mod rules;
mod sealer;
mod shares;
mod status;

use std::io;
use std::sync::Arc;

use kupari_replication::{Replica, Term};
use kupari_types::crypto::Signer;
use kupari_types::encoding::get_encoded_size;
use kupari_types::ledger::LedgerView;
use kupari_types::{Certificate, Committee, Digest, MemberId, Receipt, Time};
use rand::rngs::StdRng;

use aggregator::Aggregator;
use apply::apply_update;
use audit::{AUDIT_BYTES_PER_HEADER, Auditor, check_overtaken_locks};
use backfill::{Backfill, create_receipt_page};
use catch_up::{CatchUp, create_update, handle_announcement, handle_certified};
use clients::Clients;
use context::Context;
use endorser::Endorser;
use feed::Feed;
use finisher::Finisher;
use gate::{Action, Gate, Released};
use invalid::{InvalidData, check_member_list, check_payer_order};
use jobs::{Job, JobQueue, STEP_BUDGET};
pub(crate) use ledger_clock::LedgerClock;
use payer::Payer;
use ranking::Ranking;
pub use ranking::rank_aggregators;
use recovery::{LockRecovery, create_lock_report};
use relay::Relay;

use crate::api::{Request, RequestError};
use crate::history::{HistoryEntry, HistoryStore};
use crate::message::{Bundle, PeerMessage};
use crate::node_io::Origin;
use crate::state::{MemberState, Record, Recovery};
use crate::{Effect, Tuning};

/// What a new leader starts from.
pub(crate) struct LeaderSeed {
    pub committee: Arc<Committee>,
    pub member: MemberId,
    pub tuning: Tuning,
    /// The state after the whole log, including its uncommitted entries.
    pub state: MemberState,
    pub rng: StdRng,
    pub now: Time,
}

/// The part of the member's state that clients may see.
pub(crate) struct Committed<'a> {
    pub state: &'a MemberState,
    pub history: &'a mut dyn HistoryStore,
}

pub(crate) struct Leader {
    term: Term,
    context: Context,
    ranking: Ranking,
    payer: Payer,
    aggregator: Aggregator,
    relay: Relay,
    endorser: Endorser,
    finisher: Finisher,
    catch_up: CatchUp,
    feed: Feed,
    backfill: Backfill,
    auditor: Auditor,
    lock_recovery: Option<LockRecovery>,
    clients: Clients,
    jobs: JobQueue,
}

impl Leader {
    /// `first_index` is the index of the first entry of `term`.
    pub fn new(seed: LeaderSeed, signer: Arc<dyn Signer>, term: Term, first_index: u64) -> Self {
        let mut context = Context::new(seed, Gate::new(signer, first_index));
        let member_count = context.committee.member_count();
        let needs_locks = context.state().recovery() == Some(Recovery::Locks);
        Self {
            term,
            ranking: Ranking::new(&context.committee),
            payer: Payer::default(),
            aggregator: Aggregator::new(&context),
            relay: Relay::default(),
            endorser: Endorser::new(member_count),
            finisher: Finisher::new(member_count),
            catch_up: CatchUp::default(),
            feed: Feed::new(&context),
            backfill: Backfill::default(),
            auditor: Auditor::default(),
            lock_recovery: needs_locks.then(|| LockRecovery::new(&mut context)),
            clients: Clients::default(),
            jobs: JobQueue::new(member_count),
            context,
        }
    }

    /// Takes the history that the uncommitted entries of earlier terms will add. A payment that they
    /// both accept and finish is in neither outbox, and a retry of it must still be recognized.
    /// The same goes for their pending batch, whose certificate may arrive before they commit.
    pub fn note_inherited_history(&mut self, entries: &[HistoryEntry]) {
        let pending = self.context.state().outbox().pending().cloned();
        let payments = pending.iter().flat_map(|batch| &batch.payments);
        let pending_ids = payments.map(|(_, payment)| payment.request.remittance.id.as_str());
        for id in entries.iter().flat_map(HistoryEntry::get_payment_ids).chain(pending_ids) {
            self.context.finished_ids.insert(&self.context.gate, id);
        }
    }

    pub fn term(&self) -> Term {
        self.term
    }

    pub fn iter_banned_members(&self) -> impl Iterator<Item = MemberId> {
        let context = &self.context;
        context.committee.members().filter(|&peer| context.peers.is_banned(peer, context.now_ms()))
    }

    pub fn find_relayed_bundle(&self, digest: &Digest) -> Option<&Arc<Bundle>> {
        self.relay.find_served(digest)
    }

    pub fn set_time(&mut self, now: Time) {
        self.context.now = now;
    }

    pub fn get_deadline_ms(&self) -> u64 {
        self.context.deadline_ms.min(self.context.gate.get_deadline_ms())
    }

    pub fn drain_effects(&mut self) -> impl Iterator<Item = Effect> {
        self.context.effects.drain(..)
    }

    /// Returns the records of the committed entry at `index`, if this leader created it.
    pub fn take_records(&mut self, index: u64) -> Option<Vec<Record>> {
        let records = self.context.gate.take_records(index)?;
        self.context.finished_ids.remove_applied(&self.context.gate);
        Some(records)
    }

    /// Returns whether a client has asked for a checkpoint since the last call.
    pub fn take_settlement_request(&mut self) -> bool {
        std::mem::take(&mut self.clients.is_settlement_requested)
    }

    /// Fails the open calls and returns the last effects. Actions at the gate never happen.
    pub fn resign(mut self) -> Vec<Effect> {
        self.clients.abort(&mut self.context);
        self.context.effects
    }

    pub fn handle_ledger_view(&mut self, view: &Arc<LedgerView>, clock: &LedgerClock) {
        self.ranking.set_clock(clock.clone());
        // A forked ledger may lack a deposit that has been spent. It counts as an outage.
        let observed = self.context.state().ledger();
        if view.height > observed.height && !view.reverts(observed) {
            self.context.record_lazily(Record::ObserveLedger(view.clone()));
        }
    }

    pub fn handle_peer_link(&mut self, peer: MemberId, is_connected: bool) {
        self.context.peers.set_connected(peer, is_connected);
        if is_connected {
            self.catch_up.handle_connected(&mut self.context, peer);
            self.backfill.handle_connected(&self.context, peer);
            if let Some(recovery) = &mut self.lock_recovery {
                recovery.schedule_query(peer, 0);
            }
        }
    }

    pub fn handle_request(
        &mut self,
        committed: &mut Committed<'_>,
        origin: Origin,
        request: Request,
    ) -> io::Result<()> {
        if let Request::ImportReceipt(receipt) = &request
            && let Err(reason) = self.import_receipt(receipt)
        {
            self.context.respond(origin, Err(RequestError::InvalidReceipt(reason)));
            return Ok(());
        }
        self.clients.handle_request(&mut self.context, committed, origin, request)
    }

    /// Shows the certificate to everybody. Its endorsers hold the batch, apply it and announce it.
    fn import_receipt(&mut self, receipt: &Receipt) -> Result<(), String> {
        let context = &mut self.context;
        receipt.verify(&mut context.verifier).map_err(|error| error.to_string())?;
        if receipt.payee != context.member || !context.committee.contains(receipt.payer()) {
            return Err("the payee is another member".to_owned());
        }
        if let Some(proof) = receipt.remittances.clone() {
            let index = receipt.certified.header.index;
            self.feed.handle_remittances(context, receipt.payer(), index, proof, 0);
        }
        context.broadcast(PeerMessage::Certified(Box::new(receipt.certified.clone())));
        Ok(())
    }

    pub fn handle_peer_message(&mut self, from: MemberId, message: PeerMessage) {
        if !self.context.peers.is_banned(from, self.context.now_ms())
            && let Err(InvalidData(reason)) = self.dispatch_message(from, message)
        {
            self.context.ban(from, reason);
        }
    }

    fn dispatch_message(
        &mut self,
        from: MemberId,
        message: PeerMessage,
    ) -> Result<(), InvalidData> {
        let context = &mut self.context;
        match message {
            PeerMessage::Submit(batch) => self.aggregator.handle_submit(context, from, batch)?,
            PeerMessage::Remittances { index, proof } => {
                let timeout_ms = 3 * context.cadence.get_timeout_ms();
                self.feed.handle_remittances(context, from, index, proof, timeout_ms);
            }
            PeerMessage::Bundle(bundle) => {
                self.payer.handle_aggregator_progress(context, &self.ranking, from);
                self.endorser.handle_bundle(context, from, bundle, context.now_ms())?;
            }
            PeerMessage::BundleNotice(notice, task) => {
                self.payer.handle_aggregator_progress(context, &self.ranking, from);
                self.relay.handle_notice(context, &self.ranking, from, notice, task)?;
            }
            PeerMessage::RelayedBundle(bundle) => self.handle_relayed_bundle(&bundle),
            PeerMessage::Shard(shard) => self.relay.handle_shard(context, from, shard),
            PeerMessage::FetchBundle(digest) => self.relay.handle_fetch(context, from, &digest),
            PeerMessage::Endorse { root, endorsement } => {
                self.aggregator.handle_endorsement(from, &root, endorsement);
            }
            PeerMessage::Refuse { root, objections } => {
                self.aggregator.handle_refusal(context, from, &root, objections)?;
            }
            PeerMessage::Certificate { certificate, time_ms } => {
                self.handle_certificate(from, &certificate, time_ms)?;
            }
            PeerMessage::Certified(certified) => handle_certified(context, from, *certified)?,
            PeerMessage::Announce(heads) => {
                handle_announcement(context, from, heads)?;
            }
            PeerMessage::CutRequest(indexes) => {
                check_member_list(context, &indexes)?;
                self.jobs.push(from, Job::AnswerCutRequest(indexes));
            }
            PeerMessage::CutReply(update) if self.catch_up.take_request(from) => {
                self.jobs.push(from, Job::ApplyUpdate(update));
            }
            PeerMessage::LockQuery { nonce, summary } => {
                check_member_list(context, &summary.indexes)?;
                check_member_list(context, &summary.locks)?;
                self.jobs.push(from, Job::AnswerLockQuery { nonce, summary });
            }
            PeerMessage::LockReport(report) if self.lock_recovery.is_some() => {
                self.jobs.push(from, Job::ApplyLockReport(report));
            }
            PeerMessage::ReceiptQuery(query) => {
                self.jobs.push(from, Job::AnswerReceiptQuery(query))
            }
            PeerMessage::ReceiptPage(page)
                if self.backfill.admit_page(context, from, page.query) =>
            {
                self.jobs.push(from, Job::ApplyReceiptPage(page));
            }
            PeerMessage::Audit(headers) => {
                check_payer_order(context, headers.iter().map(|signed| signed.header.payer))?;
                self.jobs.push(from, Job::Audit(headers));
            }
            PeerMessage::Probe => {
                let is_serving =
                    context.get_endorsement_blocker().is_none() && context.has_quorum_connected();
                context.send(from, PeerMessage::ProbeReply { is_serving });
            }
            PeerMessage::ProbeReply { is_serving } => {
                self.ranking.handle_probe_reply(from, is_serving);
            }
            // Answers that nobody waits for.
            PeerMessage::CutReply(_) | PeerMessage::LockReport(_) | PeerMessage::ReceiptPage(_) => {
            }
        }
        Ok(())
    }

    /// Treats `bundle` as a message from each aggregator that announced it, whoever sent the copy.
    fn handle_relayed_bundle(&mut self, bundle: &Arc<Bundle>) {
        for announced in self.relay.handle_copy(&self.context, &self.ranking, bundle) {
            let (aggregator, notice_ms) = (announced.aggregator, announced.notice_ms);
            let result =
                self.endorser.handle_bundle(&self.context, aggregator, bundle.clone(), notice_ms);
            if let Err(InvalidData(reason)) = result {
                self.context.ban(aggregator, reason);
            } else if let Some((certificate, time_ms)) = announced.certificate {
                self.handle_peer_message(
                    aggregator,
                    PeerMessage::Certificate { certificate, time_ms },
                );
            }
        }
    }

    fn handle_certificate(
        &mut self,
        aggregator: MemberId,
        certificate: &Arc<Certificate>,
        time_ms: u64,
    ) -> Result<(), InvalidData> {
        if self.relay.defer_certificate(aggregator, certificate, time_ms) {
            return Ok(());
        }
        let context = &mut self.context;
        let certified = self.endorser.handle_certificate(context, aggregator, certificate)?;
        let Some((bundle, received_ms)) = certified else { return Ok(()) };
        self.ranking.handle_certificate(context, aggregator, &bundle);
        let sets_pace = self.ranking.is_expected(context, aggregator)
            && !self.ranking.is_stalling(context, aggregator)
            && (aggregator == self.ranking.select_aggregator(context)
                || !context.cadence.is_minor_bundle(context.now_ms(), bundle.batches.len()));
        if sets_pace {
            context.cadence.handle_certificate(context.now_ms(), received_ms, bundle.batches.len());
            if context.cadence.detect_stall() {
                self.ranking.mark_stalling(context, aggregator);
            }
            self.ranking.align_turn(context, time_ms);
            self.relay.note_signers(&certificate.signers);
        }
        self.payer.handle_certificate(sets_pace);
        self.payer.handle_aggregator_progress(context, &self.ranking, aggregator);
        Ok(())
    }

    /// Performs what the gate releases, lets each role act, then writes their records as one entry.
    pub fn advance(
        &mut self,
        replica: &mut Replica,
        committed: &mut Committed<'_>,
    ) -> io::Result<()> {
        self.context.deadline_ms = u64::MAX;
        self.release_actions(replica, committed)?;
        self.clients.advance(&mut self.context, committed)?;
        while let Some(message) = self.context.loopback.pop_front() {
            self.handle_peer_message(self.context.member, message);
        }
        self.run_jobs(committed)?;
        while let Some(bundle) = self.relay.take_decoded(&self.context) {
            self.handle_relayed_bundle(&bundle);
        }

        let context = &mut self.context;
        self.lock_recovery.take_if(|recovery| recovery.advance(context));
        if self.lock_recovery.is_none() {
            self.ranking.advance(context);
        }
        self.aggregator.advance(context, &self.ranking, &self.relay);
        self.relay.advance(context, &self.ranking);
        self.endorser.advance(context, &self.ranking);
        self.feed.advance(context, &mut self.backfill);
        self.backfill.advance(context);
        self.payer.advance(context, &mut self.ranking);
        self.finisher.advance(context, &self.ranking);
        self.catch_up.advance(context);
        self.auditor.advance(context);
        context.gate.flush(context.now.monotonic_ms, replica);
        Ok(())
    }

    fn release_actions(
        &mut self,
        replica: &Replica,
        committed: &mut Committed<'_>,
    ) -> io::Result<()> {
        let context = &mut self.context;
        for released in context.gate.release(&context.committee, replica) {
            match released {
                Released::Endorsement { aggregator, root, endorsement } => {
                    context.send(aggregator, PeerMessage::Endorse { root, endorsement });
                }
                Released::Header(signed) => {
                    self.payer.handle_signed(context, &self.ranking, signed)
                }
                Released::Send(to, message) => context.send(to, message),
                Released::Answer(call) => {
                    let get_status = |context: &Context| {
                        status::get_member_status(context, &self.payer, &self.ranking)
                    };
                    self.clients.handle_released(context, committed, call, get_status)?;
                }
            }
        }
        Ok(())
    }

    fn run_jobs(&mut self, committed: &mut Committed<'_>) -> io::Result<()> {
        let context = &mut self.context;
        if context.is_backlogged() {
            return Ok(());
        }
        let (now_ms, mut cost) = (context.now_ms(), 0);
        while cost < STEP_BUDGET
            && let Some((peer, job)) = self.jobs.pop_job(now_ms)
        {
            cost += job.get_cost();
            let result = match job {
                Job::AnswerCutRequest(indexes) => {
                    let update = create_update(context, &indexes);
                    self.jobs.charge_answer(now_ms, peer, get_encoded_size(&update));
                    context.send(peer, PeerMessage::CutReply(update));
                    Ok(())
                }
                Job::ApplyUpdate(update) => {
                    self.catch_up.handle_update_applied();
                    apply_update(context, update)
                }
                Job::AnswerLockQuery { nonce, summary } => {
                    let report = create_lock_report(context, nonce, &summary);
                    self.jobs.charge_answer(now_ms, peer, get_encoded_size(&report));
                    // Through the gate, because a deposed leader's report could omit a lock. Lazily,
                    // so that a peer cannot force a sync per query.
                    let action = Action::Send(peer, PeerMessage::LockReport(report));
                    context.gate.push_action(action, context.get_lazy_deadline_ms());
                    Ok(())
                }
                Job::ApplyLockReport(report) => match &mut self.lock_recovery {
                    Some(recovery) => recovery.handle_report(context, peer, report),
                    None => Ok(()),
                },
                Job::AnswerReceiptQuery(query) => {
                    let page = create_receipt_page(committed, peer, query)?;
                    self.jobs.charge_answer(now_ms, peer, get_encoded_size(&page));
                    context.send(peer, PeerMessage::ReceiptPage(page));
                    Ok(())
                }
                Job::Audit(headers) => {
                    self.jobs.charge_answer(now_ms, peer, headers.len() * AUDIT_BYTES_PER_HEADER);
                    check_overtaken_locks(context, committed, &headers)?;
                    Ok(())
                }
                Job::ApplyReceiptPage(page) => self.backfill.handle_page(context, peer, page),
            };
            if let Err(InvalidData(reason)) = result {
                context.ban(peer, reason);
            }
        }
        context.wake_at(self.jobs.get_deadline_ms());
        Ok(())
    }
}

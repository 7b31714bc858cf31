//! The member's roles toward other members and clients. They exist only on the leading node, and
//! hold nothing that a new leader could not do without.
//!
//! | Job | Modules |
//! |---|---|
//! | A payment, in order | `clients` with `id_registry`, `batch_builder`, `failures`, `payer`, `aggregator`, `relay`, `endorser` with `rules`, `shares`, `apply`, `feed`, `statements` |
//! | Never signing twice | `gate` and `rules`, which apply `crate::safety`; `recovery`, `abstention`, `seals` |
//! | Whom to send to, and when | `ranking`, `pacemaker`, `ledger_clock`, `wall_clock`, `peers`, `topology` with `link_reports` |
//! | Repair | `catch_up` with `fetch_queue` and `recent`, `backfill` with `page_check`, `failure_backup`, `feed_correction`, `lock_completer`, `imports`, `ledger_cut`, `view_age` |
//! | Fraud | `evidence`, `conflicts`, `audit` |
//! | Peer messages | `dispatch`, `jobs`, `invalid` |
//!
//! Each role has `handle_*` methods for its inputs and an `advance` method for its timers, and acts
//! through the [`Step`]. This file creates the roles and fixes their order within a step.

mod dispatch;
mod jobs;
mod link_reports;
#[cfg(test)]
pub(crate) mod rollback_tests;
mod status;

use std::io;
use std::sync::Arc;

use kupari_replication::{Replica, Term};
use kupari_types::crypto::Signer;
use kupari_types::ledger::{HeightAnswer, LedgerUpdate, SettlementList};
use kupari_types::{CutEntry, Digest, MemberId, Time};

use crate::aggregation::aggregator::Aggregator;
use crate::aggregation::endorser::Endorser;
use crate::aggregation::lock_completer::LockCompleter;
use crate::aggregation::pacemaker::Pacemaker;
use crate::aggregation::ranking::Ranking;
use crate::aggregation::relay::Relay;
use crate::aggregation::topology::LinkReporter;
use crate::api::Request;
use crate::catch_up::abstention::Abstainer;
use crate::catch_up::audit::{Auditor, HeadGossip};
use crate::catch_up::cut_sync::CatchUp;
use crate::catch_up::recovery::LockRecovery;
use crate::chain::Chain;
use crate::chain::apply::CutChange;
use crate::chain::ledger_cut::observe_update;
use crate::chain::named_blocks::sample_named_blocks;
use crate::chain::seals::Seals;
use crate::chain::view_age::HeightBound;
use crate::clients::Clients;
use crate::failover::SessionTag;
use crate::feed::backfill::Backfill;
use crate::feed::checkpoints::FeedCheckpointer;
use crate::feed::imports::Importer;
use crate::feed::incoming::Feed;
use crate::feed::page_check::PageChecker;
use crate::feed::stalls::FeedStalls;
use crate::feed::statements::StatementKeeper;
use crate::history::HistoryEntry;
use crate::message::{AggregationMessage, Bundle};
use crate::migration::feed_correction::FeedCorrector;
use crate::node_io::Origin;
use crate::payer::Payer;
use crate::payments::Payments;
use crate::state::{Committed, Record, Recovery};
use crate::step::gate::{Gate, Released};
use crate::step::ledger_clock::LedgerClock;
use crate::step::{Step, StepOptions};
use crate::watcher::SettlementStall;
use crate::{Effect, migration};
use jobs::JobQueue;

pub(crate) struct Leader {
    term: Term,
    step: Step,
    chain: Chain,
    pacemaker: Pacemaker,
    payments: Payments,
    ranking: Ranking,
    link_reporter: LinkReporter,
    payer: Payer,
    aggregator: Aggregator,
    relay: Relay,
    endorser: Endorser,
    lock_completer: LockCompleter,
    catch_up: CatchUp,
    feed: Feed,
    feed_checkpointer: FeedCheckpointer,
    feed_corrector: FeedCorrector,
    backfill: Backfill,
    importer: Importer,
    statements: StatementKeeper,
    page_checker: PageChecker,
    auditor: Auditor,
    head_gossip: HeadGossip,
    lock_recovery: Option<LockRecovery>,
    abstainer: Abstainer,
    seals: Seals,
    clients: Clients,
    jobs: JobQueue,
    settlement_stall: Option<SettlementStall>,
}

impl Leader {
    /// `first_index` is the index of the first entry of `term`.
    pub fn new(
        options: StepOptions,
        signer: Arc<dyn Signer>,
        term: Term,
        first_index: u64,
    ) -> Self {
        let mut step = Step::new(options, Gate::new(signer, first_index));
        crate::catch_up::recovery::report_due_rollback(&mut step);
        migration::upgrade_state(&mut step);
        let member_count = step.committee.member_count();
        let needs_locks = step.state().recovery() == Some(Recovery::Locks);
        Self {
            term,
            chain: Chain::new(&step),
            pacemaker: Pacemaker::new(&step.tuning, member_count),
            payments: Payments::new(&step),
            ranking: Ranking::new(&step.committee),
            link_reporter: LinkReporter::new(step.member),
            payer: Payer::new(&step),
            abstainer: Abstainer::default(),
            seals: Seals::default(),
            aggregator: Aggregator::new(&step),
            relay: Relay::default(),
            endorser: Endorser::new(member_count),
            lock_completer: LockCompleter::new(member_count),
            catch_up: CatchUp::default(),
            feed: Feed::new(&step),
            feed_checkpointer: FeedCheckpointer::default(),
            feed_corrector: FeedCorrector::default(),
            backfill: Backfill::default(),
            importer: Importer::default(),
            statements: StatementKeeper::new(&mut step),
            page_checker: PageChecker::new(&step),
            auditor: Auditor::default(),
            head_gossip: HeadGossip::default(),
            lock_recovery: needs_locks.then(|| LockRecovery::new(&mut step)),
            clients: Clients::new(term),
            jobs: JobQueue::new(member_count),
            settlement_stall: None,
            step,
        }
    }

    /// Takes an entry that the history has appended.
    pub fn note_history_entry(&mut self, entry: &HistoryEntry) {
        self.step.working.ids.note_indexed(entry);
    }

    pub fn term(&self) -> Term {
        self.term
    }

    pub fn iter_banned_members(&self) -> impl Iterator<Item = MemberId> {
        let step = &self.step;
        step.committee.members().filter(|&peer| step.peers.is_banned(peer, step.now_ms()))
    }

    pub fn find_relayed_bundle(&self, digest: &Digest) -> Option<&Arc<Bundle>> {
        self.relay.find_served(digest)
    }

    pub fn set_session_tag(&mut self, session_tag: SessionTag) {
        self.payer.session_tag = session_tag;
    }

    pub fn set_time(&mut self, now: Time) {
        self.step.now = now;
    }

    pub fn get_deadline_ms(&self, replica: &Replica, applied_index: u64) -> u64 {
        // A node that writes alone confirms a round by itself, so no sibling's answer wakes it.
        if self.step.gate.has_releasable_action(replica, applied_index) {
            return 0;
        }
        self.step.deadline_ms.min(self.step.gate.get_deadline_ms())
    }

    pub fn drain_effects(&mut self) -> impl Iterator<Item = Effect> {
        self.step.effects.drain(..)
    }

    /// Returns the records of the committed entry at `index`, if this leader created it.
    pub fn take_records(&mut self, index: u64) -> Option<Vec<Record>> {
        self.step.gate.take_records(index)
    }

    /// Returns whether a client has asked for a checkpoint since the last call.
    pub fn take_settlement_request(&mut self) -> bool {
        std::mem::take(&mut self.clients.is_settlement_requested)
    }

    /// Fails the open calls and returns the last effects. Actions at the gate never happen.
    pub fn resign(mut self) -> Vec<Effect> {
        self.clients.abort(&mut self.step);
        self.step.effects
    }

    pub fn handle_ledger_update(&mut self, update: &LedgerUpdate, clock: &LedgerClock) {
        self.ranking.set_clock(clock.clone());
        self.step.clock.set_ledger_clock(clock.clone());
        let change = observe_update(&mut self.step, &mut self.chain, update);
        self.handle_cut_change(change);
    }

    fn handle_cut_change(&mut self, change: CutChange) {
        self.head_gossip.handle_cut_change(&change);
        self.feed.handle_cut_change(&self.step, change);
    }

    pub fn keep_accepted_head(&mut self, entry: &CutEntry) {
        crate::chain::ledger_cut::keep_accepted_head(&mut self.step, entry);
    }

    pub fn set_height_bound(&mut self, bound: Option<HeightBound>) {
        self.chain.view_age.own_bound = bound;
    }

    pub fn handle_ledger_height(&mut self, answer: &HeightAnswer) {
        self.abstainer.handle_height(answer);
        self.payments.batch_builder.funds_check.handle_height(answer);
    }

    /// Sets what the member's status says. It is this node that submits a client's checkpoint.
    pub fn set_settlement_stall(&mut self, stall: Option<SettlementStall>) {
        self.settlement_stall = stall;
    }

    pub fn set_feed_stalls(&mut self, stalls: FeedStalls) {
        self.backfill.inherited_stalls = stalls;
    }

    pub fn handle_settlements(&mut self, list: SettlementList) {
        self.statements.handle_settlements(&mut self.step, list);
    }

    pub fn abandon_calls(&mut self, origins: impl Iterator<Item = Origin>) {
        self.clients.abandon_calls(&mut self.step, &origins.collect());
    }

    pub fn handle_request(
        &mut self,
        committed: &mut Committed<'_>,
        origin: Origin,
        request: Request,
    ) -> io::Result<()> {
        self.clients.handle_request(
            &mut self.step,
            &mut self.chain,
            &mut self.payments,
            committed,
            origin,
            request,
        )
    }

    /// Performs what the gate releases, lets each role act, then writes their records as one entry.
    pub fn advance(
        &mut self,
        replica: &mut Replica,
        committed: &mut Committed<'_>,
    ) -> io::Result<()> {
        self.step.deadline_ms = u64::MAX;
        crate::payments::failures::finish_failures(&mut self.step, committed.state);
        self.release_actions(replica, committed)?;
        self.clients.advance(&mut self.step, &mut self.payments.failure_backup, committed)?;
        while let Some(message) = self.step.loopback.pop_front() {
            self.handle_peer_message(self.step.member, message);
        }
        self.run_jobs(committed)?;
        while let Some(bundle) = self.relay.take_decoded(&self.step, &self.chain.recent) {
            self.handle_relayed_bundle(&bundle);
        }
        if let Some(change) = self.catch_up.apply_early_bundle(&mut self.step, &mut self.chain) {
            self.handle_cut_change(change);
            self.step.wake_at(0);
        }

        let step = &mut self.step;
        self.lock_recovery.take_if(|recovery| recovery.advance(step, &mut self.chain));
        if self.lock_recovery.is_none() {
            self.ranking.advance(step, &self.pacemaker);
        }
        // The relay takes the aggregator's new bundles, and the backfill the feed's gaps, in this step.
        let bundles = self.aggregator.advance(
            step,
            &mut self.chain,
            &self.pacemaker,
            &self.ranking,
            &self.relay,
        );
        self.relay.advance(
            step,
            &mut self.chain.fetch_queue,
            &self.pacemaker,
            &self.ranking,
            bundles,
        );
        self.endorser.advance(step, &mut self.chain, &mut self.pacemaker, &self.ranking);
        self.importer.advance(step, committed, &mut self.feed)?;
        self.feed.advance(step, &mut self.chain.fetch_queue, &mut self.backfill);
        self.backfill.advance(
            step,
            &mut self.payments.batch_builder,
            self.pacemaker.is_overloaded(),
        );
        crate::payments::failure_backup::advance(
            step,
            &mut self.payments.failure_backup,
            committed.state,
        );
        self.statements.advance(step);
        self.feed_checkpointer.advance(step, committed)?;
        self.feed_corrector.advance(step, committed)?;
        self.payer.advance(
            step,
            &self.chain,
            &self.pacemaker,
            &mut self.payments.batch_builder,
            &mut self.ranking,
        );
        self.seals.advance(step, &self.chain, self.payer.get_outstanding(step.now_ms()));
        self.abstainer.advance(step);
        sample_named_blocks(step, &mut self.chain);
        crate::chain::view_age::query_bounds(step, &mut self.chain);
        self.lock_completer.advance(step, &self.ranking);
        self.catch_up.advance(step, &mut self.chain, &mut self.pacemaker, &self.ranking.topology);
        self.auditor.advance(step, &self.pacemaker, committed)?;
        self.head_gossip.advance(step);
        step.effects.extend(step.clock.poll_broadcast(step.now).map(Effect::Broadcast));
        step.gate.flush(step.now.monotonic_ms, replica);
        Ok(())
    }

    /// Performs what the gate releases. Returns whether there was anything.
    pub fn release_actions(
        &mut self,
        replica: &Replica,
        committed: &mut Committed<'_>,
    ) -> io::Result<bool> {
        self.clients.held_answers.is_sole_writer = replica.is_sole_writer();
        let step = &mut self.step;
        let actions = step.gate.release(&step.committee, replica, committed.applied_index);
        let has_actions = !actions.is_empty();
        for released in actions {
            match released {
                Released::Endorsement { aggregator, root, endorsement } => {
                    step.send(aggregator, AggregationMessage::Endorse { root, endorsement });
                }
                Released::Header(signed) => self.payer.handle_signed(
                    step,
                    &self.pacemaker,
                    &mut self.payments.batch_builder,
                    &self.ranking,
                    signed,
                ),
                Released::Report(report) => step.effects.push(Effect::SubmitTransaction(report)),
                Released::Answer(call) => {
                    let get_status = |step: &Step| {
                        status::get_member_status(
                            step,
                            &self.chain,
                            &self.pacemaker,
                            &self.payments.batch_builder,
                            &self.ranking,
                            status::find_payment_blocker(
                                step,
                                &self.chain,
                                &self.pacemaker,
                                &self.payer,
                                &self.abstainer,
                            ),
                            self.settlement_stall.as_ref(),
                        )
                    };
                    self.clients.handle_released(
                        step,
                        &mut self.payments.failure_backup,
                        committed,
                        call,
                        &self.backfill,
                        get_status,
                    )?;
                }
            }
        }
        Ok(has_actions)
    }
}

//! The member's roles toward other members and clients. They exist only on the leading node, and
//! hold nothing that a new leader could not do without.
//!
//! | Job | Modules |
//! |---|---|
//! | A payment, in order | `clients` with `id_registry`, `batch_builder`, `failures`, `payer`, `aggregator`, `relay`, `endorser` with `rules`, `shares`, `apply`, `feed`, `statements` |
//! | Never signing twice | `gate` and `rules`, which apply `crate::safety`; `recovery`, `abstention`, `seals` |
//! | Whom to send to, and when | `ranking`, `cadence`, `ledger_clock`, `wall_clock`, `peers`, `topology` with `link_reports` |
//! | Repair | `catch_up` with `fetch_queue` and `recent`, `backfill` with `page_check`, `failure_backup`, `feed_correction`, `finisher`, `imports`, `ledger_cut`, `view_age` |
//! | Fraud | `evidence`, `conflicts`, `audit` |
//! | Peer messages | `dispatch`, `jobs`, `invalid` |
//!
//! Each role has `handle_*` methods for its inputs and an `advance` method for its timers, and acts
//! through the [`Context`]. This file creates the roles and fixes their order within a step.

mod dispatch;
mod jobs;
mod link_reports;
#[cfg(test)]
pub(crate) mod rollback_tests;
pub(crate) mod status;

use std::io;
use std::sync::Arc;

use kupari_replication::{Replica, Term};
use kupari_types::crypto::Signer;
use kupari_types::ledger::api::DepositList;
use kupari_types::ledger::{HeightAnswer, LedgerUpdate, SettlementList};
use kupari_types::{Committee, CutEntry, Digest, MemberId, Time};
use rand::rngs::StdRng;

use crate::aggregation::aggregator::Aggregator;
use crate::aggregation::endorser::Endorser;
use crate::aggregation::lock_completer::Finisher;
use crate::aggregation::ranking::Ranking;
pub use crate::aggregation::ranking::rank_aggregators;
use crate::aggregation::relay::Relay;
pub use crate::aggregation::relay::rank_relays;
use crate::aggregation::topology::LinkReporter;
use crate::catch_up::abstention::Abstainer;
use crate::catch_up::audit::{Auditor, HeadGossip};
use crate::catch_up::cut_sync::CatchUp;
use crate::catch_up::recovery::LockRecovery;
use crate::chain::seals::Seals;
pub(crate) use crate::chain::view_age::HeightBound;
use crate::clients::Clients;
use crate::feed::backfill::Backfill;
use crate::feed::imports::Importer;
use crate::feed::incoming::Feed;
use crate::feed::page_check::PageChecker;
pub use crate::feed::page_check::{CheckedPage, PageCheck};
use crate::feed::statements::StatementKeeper;
use crate::migration::feed_correction::FeedCorrector;
use crate::payer::Payer;
pub(crate) use crate::payments::id_registry::IdRegistry;
use crate::step::context::Context;
use crate::step::gate::{Gate, Released};
pub(crate) use crate::step::ledger_clock::LedgerClock;
use jobs::JobQueue;

use crate::api::Request;
use crate::failover::SessionTag;
use crate::history::{HistoryEntry, HistoryStore};
use crate::message::{AggregationMessage, Bundle};
use crate::node_io::Origin;
use crate::payments::record::PaymentsRecord;
use crate::state::{MemberState, Record, Recovery};
use crate::watcher::SettlementStall;
use crate::{Effect, Tuning};

/// What a new leader starts from.
pub(crate) struct LeaderOptions {
    pub committee: Arc<Committee>,
    pub member: MemberId,
    pub tuning: Tuning,
    /// The state after the whole log, including its uncommitted entries.
    pub state: MemberState,
    pub ids: IdRegistry,
    pub rng: StdRng,
    pub now: Time,
}

/// The part of the member's state that clients may see.
pub(crate) struct Committed<'a> {
    pub state: &'a MemberState,
    /// The last log entry that `state` has.
    pub applied_index: u64,
    pub history: &'a mut dyn HistoryStore,
}

pub(crate) struct Leader {
    term: Term,
    context: Context,
    ranking: Ranking,
    link_reporter: LinkReporter,
    payer: Payer,
    aggregator: Aggregator,
    relay: Relay,
    endorser: Endorser,
    finisher: Finisher,
    catch_up: CatchUp,
    feed: Feed,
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
        options: LeaderOptions,
        signer: Arc<dyn Signer>,
        term: Term,
        first_index: u64,
    ) -> Self {
        let mut context = Context::new(options, Gate::new(signer, first_index));
        crate::catch_up::recovery::report_due_rollback(&mut context);
        if !context.state().omitted_payments().is_enabled {
            context.record_lazily(PaymentsRecord::EnableOmittedPayments);
        }
        let member_count = context.committee.member_count();
        let needs_locks = context.state().recovery() == Some(Recovery::Locks);
        Self {
            term,
            ranking: Ranking::new(&context.committee),
            link_reporter: LinkReporter::new(context.member),
            payer: Payer::new(&context),
            abstainer: Abstainer::default(),
            seals: Seals::default(),
            aggregator: Aggregator::new(&context),
            relay: Relay::default(),
            endorser: Endorser::new(member_count),
            finisher: Finisher::new(member_count),
            catch_up: CatchUp::default(),
            feed: Feed::new(&context),
            feed_corrector: FeedCorrector::default(),
            backfill: Backfill::default(),
            importer: Importer::default(),
            statements: StatementKeeper::new(&context),
            page_checker: PageChecker::new(&context),
            auditor: Auditor::new(&mut context),
            head_gossip: HeadGossip::default(),
            lock_recovery: needs_locks.then(|| LockRecovery::new(&mut context)),
            clients: Clients::new(term),
            jobs: JobQueue::new(member_count),
            settlement_stall: None,
            context,
        }
    }

    /// Takes an entry that the history has appended.
    pub fn note_history_entry(&mut self, entry: &HistoryEntry) {
        self.context.ids.note_indexed(entry);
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

    pub fn set_session_tag(&mut self, session_tag: SessionTag) {
        self.context.session_tag = session_tag;
    }

    pub fn set_time(&mut self, now: Time) {
        self.context.now = now;
    }

    pub fn get_deadline_ms(&self, replica: &Replica, applied_index: u64) -> u64 {
        // A node that writes alone confirms a round by itself, so no sibling's answer wakes it.
        if self.context.gate.has_releasable_action(replica, applied_index) {
            return 0;
        }
        self.context.deadline_ms.min(self.context.gate.get_deadline_ms())
    }

    pub fn drain_effects(&mut self) -> impl Iterator<Item = Effect> {
        self.context.effects.drain(..)
    }

    /// Returns the records of the committed entry at `index`, if this leader created it.
    pub fn take_records(&mut self, index: u64) -> Option<Vec<Record>> {
        self.context.gate.take_records(index)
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

    pub fn handle_ledger_update(&mut self, update: &LedgerUpdate, clock: &LedgerClock) {
        self.ranking.set_clock(clock.clone());
        self.context.clock.set_ledger_clock(clock.clone());
        crate::chain::ledger_cut::observe_update(&mut self.context, update);
    }

    pub fn keep_accepted_head(&mut self, entry: &CutEntry) {
        crate::chain::ledger_cut::keep_accepted_head(&mut self.context, entry);
    }

    pub fn set_height_bound(&mut self, bound: Option<HeightBound>) {
        self.context.view_age.own_bound = bound;
    }

    pub fn handle_ledger_height(&mut self, answer: &HeightAnswer) {
        self.abstainer.handle_height(answer);
        self.payer.batch_builder.funds_check.handle_height(answer);
    }

    /// Sets what the member's status says. It is this node that submits a client's checkpoint.
    pub fn set_settlement_stall(&mut self, stall: Option<SettlementStall>) {
        self.settlement_stall = stall;
    }

    pub fn handle_deposits(&mut self, list: DepositList) {
        self.statements.handle_deposits(&mut self.context, list);
    }

    pub fn handle_settlements(&mut self, list: SettlementList) {
        self.statements.handle_settlements(&mut self.context, list);
    }

    pub fn abandon_calls(&mut self, origins: impl Iterator<Item = Origin>) {
        self.clients.abandon_calls(&mut self.context, &origins.collect());
    }

    pub fn handle_request(
        &mut self,
        committed: &mut Committed<'_>,
        origin: Origin,
        request: Request,
    ) -> io::Result<()> {
        self.clients.handle_request(&mut self.context, committed, origin, request)
    }

    /// Performs what the gate releases, lets each role act, then writes their records as one entry.
    pub fn advance(
        &mut self,
        replica: &mut Replica,
        committed: &mut Committed<'_>,
    ) -> io::Result<()> {
        self.context.deadline_ms = u64::MAX;
        crate::payments::failures::finish_failures(&mut self.context, committed.state);
        self.release_actions(replica, committed)?;
        self.clients.advance(&mut self.context, committed)?;
        while let Some(message) = self.context.loopback.pop_front() {
            self.handle_peer_message(self.context.member, message);
        }
        self.run_jobs(committed)?;
        while let Some(bundle) = self.relay.take_decoded(&self.context) {
            self.handle_relayed_bundle(&bundle);
        }
        if self.catch_up.apply_early_bundle(&mut self.context) {
            self.context.wake_at(0);
        }

        let context = &mut self.context;
        self.lock_recovery.take_if(|recovery| recovery.advance(context));
        if self.lock_recovery.is_none() {
            self.ranking.advance(context);
        }
        // The relay takes the aggregator's new bundles, and the backfill the feed's gaps, in this step.
        self.aggregator.advance(context, &self.ranking, &self.relay);
        self.relay.advance(context, &self.ranking);
        self.endorser.advance(context, &self.ranking);
        self.importer.advance(context, committed, &mut self.feed)?;
        self.feed.advance(context, &mut self.backfill);
        self.backfill.advance(context);
        crate::payments::failure_backup::advance(context, committed.state);
        self.statements.advance(context);
        self.feed_corrector.advance(context, committed)?;
        self.payer.advance(context, &mut self.ranking);
        self.seals.advance(context, self.payer.get_outstanding(context.now_ms()));
        self.abstainer.advance(context);
        crate::catch_up::abstention::sample_named_blocks(context);
        crate::chain::view_age::query_bounds(context);
        self.finisher.advance(context, &self.ranking);
        self.catch_up.advance(context);
        self.auditor.advance(context, committed)?;
        self.head_gossip.advance(context);
        context.effects.extend(context.clock.poll_broadcast(context.now).map(Effect::Broadcast));
        context.gate.flush(context.now.monotonic_ms, replica);
        Ok(())
    }

    /// Performs what the gate releases. Returns whether there was anything.
    pub fn release_actions(
        &mut self,
        replica: &Replica,
        committed: &mut Committed<'_>,
    ) -> io::Result<bool> {
        self.clients.held_answers.is_sole_writer = replica.is_sole_writer();
        let context = &mut self.context;
        let actions = context.gate.release(&context.committee, replica, committed.applied_index);
        let has_actions = !actions.is_empty();
        for released in actions {
            match released {
                Released::Endorsement { aggregator, root, endorsement } => {
                    context.send(aggregator, AggregationMessage::Endorse { root, endorsement });
                }
                Released::Header(signed) => {
                    self.payer.handle_signed(context, &self.ranking, signed)
                }
                Released::Report(report) => context.effects.push(Effect::SubmitTransaction(report)),
                Released::Answer(call) => {
                    let get_status = |context: &Context| {
                        status::get_member_status(
                            context,
                            &self.payer,
                            &self.abstainer,
                            &self.ranking,
                            self.settlement_stall.as_ref(),
                        )
                    };
                    self.clients.handle_released(
                        context,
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

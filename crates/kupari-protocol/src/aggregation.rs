//! Turns submitted batches into certified bundles.

pub(crate) mod aggregator;
mod busy;
pub(crate) mod collector;
mod congestion;
pub(crate) mod endorser;
pub(crate) mod handler;
pub(crate) mod lock_completer;
pub(crate) mod message;
mod queue;
pub(crate) mod ranking;
mod rejoin;
pub(crate) mod relay;
pub(crate) mod shares;
pub(crate) mod topology;
pub(crate) mod well_formed;

use std::collections::VecDeque;
use std::sync::Arc;

use kupari_types::crypto::Endorsement;
use kupari_types::{AccountId, Digest, Epoch, Membership};

use self::busy::{BusyReporter, SATURATED_IDLE_PERCENT};
use self::congestion::Congestion;
use self::message::AggregationMessage;
use self::rejoin::Rejoin;
use crate::aggregation::aggregator::Aggregator;
use crate::aggregation::collector::Collector;
use crate::aggregation::endorser::Endorser;
use crate::aggregation::lock_completer::LockCompleter;
use crate::aggregation::ranking::Ranking;
use crate::aggregation::relay::Relay;
use crate::aggregation::topology::LinkReporter;
use crate::chain::Chain;
use crate::chain::pacemaker::Pacemaker;
use crate::chain::pacemaker::backoff::Attendance;
use crate::chain::verified::VerifiedCertificate;
use crate::message::CollectorPlan;
use crate::step::Step;

/// The shares of one bundle that have gone to collectors only.
struct DelegatedShares {
    aggregator: AccountId,
    root: Digest,
    /// When the aggregator gets them too.
    due_ms: u64,
    messages: Vec<AggregationMessage>,
}

/// The roles of this domain.
pub(crate) struct Aggregation {
    pub pacemaker: Pacemaker,
    pub ranking: Ranking,
    pub link_reporter: LinkReporter,
    pub aggregator: Aggregator,
    pub relay: Relay,
    congestion: Congestion,
    busy_reporter: BusyReporter,
    pub rejoin: Rejoin,
    /// `None` while it is outdated.
    pub attendance: Option<Attendance>,
    /// Whether the leader has had a step.
    is_running: bool,
    pub endorser: Endorser,
    collector: Collector,
    delegated_shares: Vec<DelegatedShares>,
    pub lock_completer: LockCompleter,
    /// Those that this member has formed. Each stays until its message to itself arrives, in the next step.
    own_certificates: Vec<VerifiedCertificate>,
    /// The latest applied bundles, each with its aggregator and whether that one may align the turn.
    certified_roots: VecDeque<(AccountId, Digest, bool)>,
}

impl Aggregation {
    pub fn new(step: &Step) -> Self {
        let member_count = step.membership.registry.account_count();
        Self {
            pacemaker: Pacemaker::new(&step.tuning, member_count),
            ranking: Ranking::new(&step.membership),
            link_reporter: LinkReporter::new(step.member),
            aggregator: Aggregator::new(step),
            relay: Relay::default(),
            congestion: Congestion::new(step),
            busy_reporter: BusyReporter::default(),
            rejoin: Rejoin::default(),
            attendance: None,
            is_running: false,
            endorser: Endorser::new(member_count),
            collector: Collector::default(),
            delegated_shares: Vec::new(),
            own_certificates: Vec::new(),
            certified_roots: VecDeque::new(),
            lock_completer: LockCompleter::new(member_count),
        }
    }

    /// Keeps the submissions, bundles and shares in flight. A share counts in the committees of its own epoch.
    pub fn set_membership(&mut self, membership: &Membership) {
        let account_count = membership.registry.account_count();
        self.ranking.set_membership(membership);
        self.aggregator.add_accounts(account_count);
        self.endorser.add_accounts(account_count);
        self.lock_completer.add_accounts(account_count);
    }

    pub fn handle_peer_link(&mut self, step: &Step, peer: AccountId, is_connected: bool) {
        self.attendance = None;
        // A peer may have sent its report on an older link before this node led.
        if self.is_running {
            if is_connected {
                self.rejoin.handle_connected(step.now_ms());
            }
            self.ranking.topology.handle_peer_link(step.now_ms(), peer, is_connected);
        }
    }

    /// Takes the percentage of the machine's recent CPU time that was idle.
    pub fn handle_idle_cpu(&mut self, step: &mut Step, idle_percent: u8) {
        // Members that share cores are all equally busy.
        if self.pacemaker.is_pipelining_over_distance(step.now_ms()) {
            self.busy_reporter.handle_idle_cpu(step, &self.ranking, idle_percent);
        }
        // Payers are slow to blame an aggregator during a backoff.
        if self.pacemaker.is_backing_off()
            && idle_percent < SATURATED_IDLE_PERCENT
            && self.ranking.is_primary(step, step.member)
            && self.ranking.find_own_resignation(step).is_none()
        {
            self.ranking.resign_turn(step);
        }
    }

    /// Asks to be spared the roles that cost CPU time, before a measurement could show that there is none to spare.
    pub fn report_busy(&mut self, step: &mut Step) {
        self.busy_reporter.handle_idle_cpu(step, &self.ranking, 0);
    }

    /// Returns whether neither round trips, nor probes, nor shards show queueing delay on this member's link.
    pub fn is_link_clear(&self, step: &Step) -> bool {
        self.pacemaker.is_link_clear()
            && !self.ranking.topology.congested().contains(step.member)
            && !self.relay.has_overtaken_bundles()
    }

    /// Returns whether the bundle with `root` has been sent to this member, and awaits its certificate.
    pub fn has_seen_bundle(&self, step: &Step, root: &Digest) -> bool {
        self.relay.awaits_bundle(root) || self.endorser.awaits_certificate(step, root)
    }

    /// Returns whether `root` is that of one of the latest applied bundles, and `aggregator` sent it.
    pub fn has_certified(&self, aggregator: AccountId, root: &Digest) -> bool {
        self.certified_roots.iter().any(|it| (it.0, &it.1) == (aggregator, root))
    }

    /// Sends the shares that the gate has released.
    pub fn send_shares(
        &mut self,
        step: &mut Step,
        aggregator: AccountId,
        root: Digest,
        shares: &[(Epoch, Endorsement)],
    ) {
        if let Some(endorsed_ms) = self.endorser.find_examination_time_ms(aggregator, &root) {
            self.pacemaker.handle_commit(step.now_ms() - endorsed_ms);
            step.stage_times.add_time("endorsement", step.now_ms() - endorsed_ms);
        }
        let plan = self.find_plan(step, aggregator).unwrap_or_default();
        let group = plan.find_group(step.member);
        let is_delegated = plan.is_delegated && group.is_some();
        let mut recipients = Vec::from_iter(group.iter().flat_map(|group| group.iter_collectors()));
        recipients
            .extend((!is_delegated && !recipients.contains(&aggregator)).then_some(aggregator));
        let create_message = |&(epoch, endorsement): &(Epoch, Endorsement)| {
            AggregationMessage::Endorse { root, epoch, endorsement }
        };
        let messages = Vec::from_iter(shares.iter().map(create_message));
        for recipient in recipients {
            messages.iter().for_each(|message| step.send(recipient, message.clone()));
        }
        if is_delegated {
            let due_ms = step.now_ms() + self.pacemaker.get_collector_timeout_ms();
            self.delegated_shares.push(DelegatedShares { aggregator, root, due_ms, messages });
            step.wake_at(due_ms);
        }
    }

    fn find_plan(&self, step: &Step, aggregator: AccountId) -> Option<Arc<CollectorPlan>> {
        let plan = self.collector.get_plan(aggregator);
        plan.filter(|_| self.ranking.is_likely_primary(step, aggregator)).cloned()
    }

    /// Starts to collect for the bundle with `root`, if the member holds it from an aggregator that has named it.
    fn open_collection(&mut self, step: &Step, root: Digest) {
        if self.collector.is_collecting(&root) {
            return;
        }
        for aggregator in self.endorser.iter_aggregators(&root) {
            let plan = self.find_plan(step, aggregator);
            if let Some(plan) = plan.filter(|plan| plan.find_served_group(step.member).is_some()) {
                self.collector.open_collection(step, aggregator, root, plan);
            }
        }
    }

    /// Sends the shares whose certificate is late to their aggregators.
    fn resend_shares(&mut self, step: &mut Step) {
        self.delegated_shares.retain_mut(
            |DelegatedShares { aggregator, root, due_ms, messages }| {
                let is_uncertified = self.endorser.holds_bundle(*aggregator, root);
                if is_uncertified && step.poll_deadline(*due_ms) {
                    messages.drain(..).for_each(|message| step.send(*aggregator, message));
                }
                is_uncertified && !messages.is_empty()
            },
        );
    }

    /// Starts and sends the member's own bundles, and examines one of another aggregator.
    pub fn advance_rounds(&mut self, step: &mut Step, chain: &mut Chain) {
        self.is_running = true;
        let attendance =
            *self.attendance.get_or_insert_with(|| self.ranking.topology.assess_attendance(step));
        self.pacemaker.update_backoff(step.now_ms(), attendance, self.ranking.count_active(step));
        if self.rejoin.is_rejoining(step.now_ms()) && !step.has_quorum_connected() {
            // The outage began before the links closed, and made them seem slow.
            self.relay.burst_meter = Default::default();
            self.link_reporter.forget_tests();
        }
        self.pacemaker.set_rejoining(self.rejoin.is_rejoining(step.now_ms()));
        self.ranking.is_incomplete =
            self.rejoin.poll_opening_links(step) && self.ranking.skips_unknown_member(step);
        let is_suspected = self.relay.is_delay_suspected(step.now_ms());
        self.congestion.advance(
            step,
            &mut self.ranking.topology,
            &mut self.pacemaker,
            is_suspected,
        );
        self.pacemaker.expire_round(step.now_ms());
        self.ranking.topology.sharing_delay_ms = self.pacemaker.get_overlap_delay_ms() / 5;
        self.resend_shares(step);
        let Self { pacemaker, ranking, aggregator, relay, endorser, collector, .. } = self;
        self.own_certificates = aggregator.collect_shares(step, ranking, relay);
        self.own_certificates.extend(collector.advance(step, ranking, relay));
        aggregator.solo_rounds.has_backlog = endorser.has_unexpected_backlog();
        let bundles = aggregator.advance(step, chain, pacemaker, ranking);
        if let Some(largest) = bundles.iter().max_by_key(|bundle| bundle.batches.len())
            && ranking.select_aggregator(step) == step.member
        {
            pacemaker.handle_bundle(largest);
        }
        relay.advance(step, &mut chain.fetch_queue, pacemaker, ranking, bundles);
        endorser.advance(step, chain, pacemaker, ranking);
    }
}

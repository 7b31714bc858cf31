//! Turns submitted batches into certified bundles.

pub(crate) mod aggregator;
pub(crate) mod collector;
pub(crate) mod endorser;
pub(crate) mod handler;
pub(crate) mod lock_completer;
pub(crate) mod message;
mod queue;
pub(crate) mod ranking;
pub(crate) mod relay;
pub(crate) mod shares;
pub(crate) mod topology;

use std::collections::VecDeque;

use kupari_types::crypto::Endorsement;
use kupari_types::{AccountId, Digest, Epoch};

use self::message::AggregationMessage;
use crate::aggregation::aggregator::Aggregator;
use crate::aggregation::collector::Collector;
use crate::aggregation::endorser::Endorser;
use crate::aggregation::lock_completer::LockCompleter;
use crate::aggregation::ranking::Ranking;
use crate::aggregation::relay::Relay;
use crate::aggregation::topology::LinkReporter;
use crate::chain::Chain;
use crate::chain::pacemaker::Pacemaker;
use crate::chain::verified::VerifiedCertificate;
use crate::step::Step;

/// The roles of this domain.
pub(crate) struct Aggregation {
    pub pacemaker: Pacemaker,
    pub ranking: Ranking,
    pub link_reporter: LinkReporter,
    pub aggregator: Aggregator,
    pub relay: Relay,
    pub endorser: Endorser,
    collector: Collector,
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
            endorser: Endorser::new(member_count),
            collector: Collector::default(),
            own_certificates: Vec::new(),
            certified_roots: VecDeque::new(),
            lock_completer: LockCompleter::new(member_count),
        }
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
        }
        let is_primary = self.ranking.is_likely_primary(step, aggregator);
        let collectors = self.collector.iter_collectors(aggregator).filter(|_| is_primary);
        for collector in collectors.chain([aggregator]) {
            if collector == step.member && collector != aggregator {
                self.collector.open_collection(step, aggregator, root);
            }
            for &(epoch, endorsement) in shares {
                step.send(collector, AggregationMessage::Endorse { root, epoch, endorsement });
            }
        }
    }

    /// Starts and sends the member's own bundles, and examines one of another aggregator.
    pub fn advance_rounds(&mut self, step: &mut Step, chain: &mut Chain) {
        let Self { pacemaker, ranking, aggregator, relay, endorser, collector, .. } = self;
        self.own_certificates = aggregator.collect_shares(step, ranking, relay);
        self.own_certificates.extend(collector.advance(step, &ranking.topology, relay));
        let bundles = aggregator.advance(step, chain, pacemaker, ranking);
        relay.advance(step, &mut chain.fetch_queue, pacemaker, ranking, bundles);
        endorser.advance(step, chain, pacemaker, ranking);
    }
}

//! Turns submitted batches into certified bundles.

pub(crate) mod aggregator;
pub(crate) mod endorser;
pub(crate) mod handler;
pub(crate) mod lock_completer;
pub(crate) mod message;
mod queue;
pub(crate) mod ranking;
pub(crate) mod relay;
pub(crate) mod shares;
pub(crate) mod topology;

use crate::aggregation::aggregator::Aggregator;
use crate::aggregation::endorser::Endorser;
use crate::aggregation::lock_completer::LockCompleter;
use crate::aggregation::ranking::Ranking;
use crate::aggregation::relay::Relay;
use crate::aggregation::topology::LinkReporter;
use crate::chain::Chain;
use crate::chain::pacemaker::Pacemaker;
use crate::step::Step;

/// The roles of this domain.
pub(crate) struct Aggregation {
    pub pacemaker: Pacemaker,
    pub ranking: Ranking,
    pub link_reporter: LinkReporter,
    pub aggregator: Aggregator,
    pub relay: Relay,
    pub endorser: Endorser,
    pub lock_completer: LockCompleter,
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
            lock_completer: LockCompleter::new(member_count),
        }
    }

    /// Starts and sends the member's own bundles, and examines one of another aggregator.
    pub fn advance_rounds(&mut self, step: &mut Step, chain: &mut Chain) {
        let Self { pacemaker, ranking, aggregator, relay, endorser, .. } = self;
        let bundles = aggregator.advance(step, chain, pacemaker, ranking, relay);
        relay.advance(step, &mut chain.fetch_queue, pacemaker, ranking, bundles);
        endorser.advance(step, chain, pacemaker, ranking);
    }
}

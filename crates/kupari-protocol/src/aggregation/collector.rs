//! Forms an aggregator's certificates near the members, which saves them one long trip.
//!
//! An aggregator divides the members into groups by distance, and names two collectors for each. A member sends its
//! share to those two. Each collector sends the other groups' collectors the sum of what it has, and its own group
//! the certificate. So no machine handles a packet of every member, and one slow or faulty collector delays nobody.

mod collection;
mod selection;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use kupari_types::crypto::Endorsement;
use kupari_types::{AccountId, Certificate, Digest, Epoch};

use self::collection::Collection;
pub(super) use self::selection::select_groups;
use super::ranking::Ranking;
use super::relay::Relay;
use crate::chain::verified::VerifiedCertificate;
use crate::message::{AggregationMessage, CollectorPlan, LinkQuality, PartialSum};
use crate::step::Step;

const MAX_COLLECTION_COUNT: usize = 16;
/// By sender, the shares or sums that are kept for bundles that this member does not hold yet.
const MAX_EARLY_COUNT: usize = 4;

#[derive(Default)]
pub(crate) struct Collector {
    /// By aggregator.
    plans: BTreeMap<AccountId, Arc<CollectorPlan>>,
    /// Oldest first.
    collections: VecDeque<Collection>,
    early_shares: BTreeMap<AccountId, VecDeque<(Digest, Epoch, Endorsement)>>,
    early_sums: BTreeMap<AccountId, VecDeque<Arc<PartialSum>>>,
    /// The roots of the latest certificates that this member has sent.
    published_roots: VecDeque<Digest>,
    /// By aggregator and collector, until when the latter's sums for the former's bundles are dropped. One of
    /// the two has caused many invalid ones.
    ignored_until_ms: BTreeMap<(AccountId, AccountId), u64>,
}

impl Collector {
    pub fn set_plan(&mut self, aggregator: AccountId, plan: Arc<CollectorPlan>) {
        self.plans.insert(aggregator, plan);
    }

    pub fn get_plan(&self, aggregator: AccountId) -> Option<&Arc<CollectorPlan>> {
        self.plans.get(&aggregator)
    }

    pub fn is_collecting(&self, root: &Digest) -> bool {
        self.collections.iter().any(|collection| collection.root == *root)
    }

    /// Starts to collect the shares of a bundle that this member holds.
    pub fn open_collection(
        &mut self,
        step: &Step,
        aggregator: AccountId,
        root: Digest,
        plan: Arc<CollectorPlan>,
    ) {
        if self.published_roots.contains(&root) || self.is_collecting(&root) {
            return;
        }
        let mut collection = Collection::new(aggregator, root, plan);
        for (&sender, early) in &self.early_shares {
            for &(_, epoch, endorsement) in early.iter().filter(|share| share.0 == root) {
                collection.add_share(step, sender, epoch, endorsement);
            }
        }
        for (&sender, early) in &self.early_sums {
            let is_ignored = self.ignored_until_ms.contains_key(&(aggregator, sender));
            for sum in early.iter().filter(|sum| sum.root == root && !is_ignored) {
                collection.add_sum(step, sender, sum.clone());
            }
        }
        if self.collections.len() == MAX_COLLECTION_COUNT {
            self.collections.pop_front();
        }
        self.collections.push_back(collection);
    }

    pub fn handle_endorsement(
        &mut self,
        step: &Step,
        from: AccountId,
        root: Digest,
        epoch: Epoch,
        endorsement: Endorsement,
    ) {
        if let Some(collection) = self.collections.iter_mut().find(|it| it.root == root) {
            collection.add_share(step, from, epoch, endorsement);
        } else {
            let early = self.early_shares.entry(from).or_default();
            early.truncate(MAX_EARLY_COUNT - 1);
            early.push_front((root, epoch, endorsement));
        }
    }

    pub fn handle_sum(&mut self, step: &Step, from: AccountId, sum: Arc<PartialSum>) {
        if let Some(collection) = self.collections.iter_mut().find(|it| it.root == sum.root) {
            if !self.ignored_until_ms.contains_key(&(collection.aggregator, from)) {
                collection.add_sum(step, from, sum);
            }
        } else {
            let early = self.early_sums.entry(from).or_default();
            early.retain(|earlier| (earlier.root, earlier.epoch) != (sum.root, sum.epoch));
            early.truncate(MAX_EARLY_COUNT - 1);
            early.push_front(sum);
        }
    }

    /// Stops collecting for the bundle of a verified `certificate`. A collector for `aggregator` passes it on, whoever
    /// formed it.
    pub fn publish_certificate(
        &mut self,
        step: &mut Step,
        ranking: &Ranking,
        aggregator: AccountId,
        certificate: &Arc<Certificate>,
    ) {
        self.collections.retain(|collection| collection.root != certificate.root);
        let Some(plan) = self.plans.get(&aggregator) else { return };
        let Some(group) = plan.find_served_group(step.member) else { return };
        if self.published_roots.contains(&certificate.root)
            || !ranking.is_likely_primary(step, aggregator)
        {
            return;
        }
        self.published_roots.truncate(MAX_COLLECTION_COUNT - 1);
        self.published_roots.push_front(certificate.root);
        let (certificate, time_ms) = (certificate.clone(), ranking.get_time_ms(step));
        let message = AggregationMessage::CollectedCertificate { aggregator, certificate, time_ms };
        let is_served = |member: &AccountId| {
            plan.is_delegated || ranking.topology.get_quality(*member) != LinkQuality::Overloaded
        };
        // The other collectors may lack this group's last shares.
        let remote = plan.iter_remote_collectors(step.member);
        let others = remote.chain(Some(aggregator).filter(|&it| !group.members.contains(it)));
        let mut members = Vec::from_iter(group.members.iter().filter(is_served));
        // Each packet takes time, so the two collectors start at opposite ends.
        if group.collectors[1] == Some(step.member) {
            members.reverse();
        }
        for member in members.into_iter().chain(others.filter(|_| plan.is_delegated)) {
            step.send(member, message.clone());
        }
    }

    /// Returns the certificates that it has formed and sent.
    pub fn advance(
        &mut self,
        step: &mut Step,
        ranking: &Ranking,
        relay: &Relay,
    ) -> Vec<VerifiedCertificate> {
        let advance_collection =
            |it: &mut Collection| Some((it.aggregator, it.advance(step, relay)?));
        let formed = Vec::from_iter(self.collections.iter_mut().filter_map(advance_collection));
        self.ignored_until_ms.retain(|_, until_ms| step.now_ms() < *until_ms);
        for collection in &mut self.collections {
            let (aggregator, until_ms) =
                (collection.aggregator, step.now_ms() + step.tuning.ban_ms);
            let collectors = collection.take_costly_collectors();
            self.ignored_until_ms.extend(collectors.map(|it| ((aggregator, it), until_ms)));
        }
        for (aggregator, certificate) in &formed {
            self.publish_certificate(step, ranking, *aggregator, certificate);
        }
        formed.into_iter().map(|(_, certificate)| certificate).collect()
    }
}

//! Forms an aggregator's certificates in other places, which saves their members one long trip.
//!
//! An aggregator names up to two collectors beside itself. Endorsers send their shares to all three, and
//! each collector sends its certificate to the members that are nearer to it than to the aggregator. The
//! aggregator still sends its own to everybody, so a faulty collector loses only the time that it would save.

use std::collections::{BTreeMap, VecDeque};

use kupari_types::crypto::Endorsement;
use kupari_types::{AccountId, Digest, Epoch};

use super::relay::Relay;
use super::shares::{ShareCheck, ShareCollector};
use super::topology::{DISTANCE_TOLERANCE_MS, Topology};
use crate::chain::verified::VerifiedCertificate;
use crate::message::{AggregationMessage, LinkQuality};
use crate::step::Step;

/// The collectors beside the aggregator.
pub(crate) type CollectorSet = [Option<AccountId>; 2];

const MAX_COLLECTION_COUNT: usize = 16;
/// By sender, the shares that are kept for bundles that this member has not endorsed yet.
const MAX_EARLY_SHARE_COUNT: usize = 4;
/// A collector costs every member a message per bundle, so one member in this many must be nearer to it.
const MIN_SERVED_FRACTION: usize = 10;

struct Collection {
    aggregator: AccountId,
    root: Digest,
    shares: ShareCollector,
    has_unchecked_shares: bool,
}

#[derive(Default)]
pub(crate) struct Collector {
    /// By aggregator.
    named: BTreeMap<AccountId, CollectorSet>,
    /// Oldest first.
    collections: VecDeque<Collection>,
    early_shares: BTreeMap<AccountId, VecDeque<(Digest, Epoch, Endorsement)>>,
}

/// Returns by how much `member` is nearer to `collector` than `distance_ms`, unless that is negligible.
fn compute_saving_ms(
    topology: &Topology,
    collector: AccountId,
    member: AccountId,
    distance_ms: u32,
) -> Option<u32> {
    let near_ms = topology.get_distance_ms(collector, member);
    let saving_ms = distance_ms.saturating_sub(near_ms);
    // A distance of 0 to another member is unmeasured.
    ((near_ms > 0 || member == collector) && saving_ms > 2 * DISTANCE_TOLERANCE_MS)
        .then_some(saving_ms)
}

/// Selects the collectors for this member's bundles that shorten the most distance.
pub(super) fn select_collectors(step: &Step, topology: &Topology) -> CollectorSet {
    let mut peers = step.list_reachable_peers();
    // Among equals, each aggregator takes another member.
    let later_count = peers.iter().filter(|&&peer| peer > step.member).count();
    peers.rotate_right(later_count);
    let mut distances_ms =
        Vec::from_iter(peers.iter().map(|&peer| topology.get_distance_ms(step.member, peer)));
    [(); 2].map(|()| {
        let list_savings_ms = |candidate| {
            let members = peers.iter().zip(&distances_ms);
            members.map(move |(&member, &ms)| compute_saving_ms(topology, candidate, member, ms))
        };
        let candidates = peers.iter().copied().filter(|&peer| topology.has_spare_bandwidth(peer));
        let best = candidates.max_by_key(|&peer| list_savings_ms(peer).flatten().sum::<u32>())?;
        let savings_ms = Vec::from_iter(list_savings_ms(best));
        if savings_ms.iter().flatten().count() <= peers.len() / MIN_SERVED_FRACTION {
            return None;
        }
        for (distance_ms, saving_ms) in distances_ms.iter_mut().zip(savings_ms) {
            *distance_ms -= saving_ms.unwrap_or(0);
        }
        Some(best)
    })
}

impl Collector {
    pub fn set_collectors(&mut self, aggregator: AccountId, collectors: CollectorSet) {
        self.named.insert(aggregator, collectors);
    }

    pub fn iter_collectors(
        &self,
        aggregator: AccountId,
    ) -> impl Iterator<Item = AccountId> + use<> {
        self.named.get(&aggregator).copied().unwrap_or_default().into_iter().flatten()
    }

    /// Starts to collect the shares of a bundle that this member has endorsed.
    pub fn open_collection(&mut self, step: &Step, aggregator: AccountId, root: Digest) {
        let mut shares = ShareCollector::default();
        for (&sender, early) in &self.early_shares {
            for &(_, epoch, endorsement) in early.iter().filter(|share| share.0 == root) {
                shares.add(&step.membership, sender, epoch, endorsement);
            }
        }
        if self.collections.len() == MAX_COLLECTION_COUNT {
            self.collections.pop_front();
        }
        self.collections.push_back(Collection {
            aggregator,
            root,
            shares,
            has_unchecked_shares: true,
        });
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
            collection.shares.add(&step.membership, from, epoch, endorsement);
            collection.has_unchecked_shares = true;
        } else {
            let early = self.early_shares.entry(from).or_default();
            early.truncate(MAX_EARLY_SHARE_COUNT - 1);
            early.push_front((root, epoch, endorsement));
        }
    }

    /// Stops collecting for a bundle that is certified.
    pub fn close_collection(&mut self, root: &Digest) {
        self.collections.retain(|collection| collection.root != *root);
    }

    /// Returns the certificates that it has formed and sent.
    pub fn advance(
        &mut self,
        step: &mut Step,
        topology: &Topology,
        relay: &Relay,
    ) -> Vec<VerifiedCertificate> {
        let mut certificates = Vec::new();
        self.collections.retain_mut(
            |Collection { aggregator, root, shares, has_unchecked_shares }| {
                if !*has_unchecked_shares {
                    return true;
                }
                match shares
                    .check_shares(&step.membership, root, |signer| relay.is_recent_signer(signer))
                {
                    ShareCheck::Waiting => *has_unchecked_shares = false,
                    ShareCheck::Checked => step.wake_at(0),
                    ShareCheck::Faulty(member) => {
                        step.ban(member, "invalid endorsement");
                        step.wake_at(0);
                    }
                    ShareCheck::Certified(verified) => {
                        let (aggregator, certificate) =
                            (*aggregator, verified.clone().into_inner());
                        let message =
                            AggregationMessage::CollectedCertificate { aggregator, certificate };
                        for peer in step.list_reachable_peers() {
                            let distance_ms = topology.get_distance_ms(aggregator, peer);
                            if compute_saving_ms(topology, step.member, peer, distance_ms).is_some()
                                && topology.get_quality(peer) != LinkQuality::Overloaded
                            {
                                step.send(peer, message.clone());
                            }
                        }
                        step.send(step.member, message);
                        certificates.push(verified);
                        return false;
                    }
                }
                true
            },
        );
        certificates
    }
}

//! The groups to which this member sends its own bundles, and what it learns about their relays.

use std::sync::Arc;

use kupari_types::{AccountId, Digest, Domain, MemberSet, Membership, Time};

use super::groups::{Group, UNREACHABLE_MS, form_groups};
use super::plan::Plan;
use crate::aggregation::topology::{DISTANCE_TOLERANCE_MS, Topology};
use crate::message::LinkQuality;

/// All aggregators rank the relays alike for this long: a link that has carried no large shard needs
/// several round trips to open its TCP window.
const RELAY_PERIOD_MS: u64 = 300_000;
/// The share of the ranking, in thousandths, by which each bundle rotates it. Multiples of the golden
/// ratio are spread evenly over any number of bundles.
const ROTATION_PER_MILLE: usize = 382;
/// Longer than a turn as aggregator.
const COMPLAINT_LIFETIME_MS: u64 = 20_000;

#[derive(Default)]
pub(super) struct Routes {
    /// The result of [`rank_relays`], and its period.
    ranking: Option<(u64, Vec<AccountId>)>,
    rotation_per_mille: usize,
    /// By recipient: the relays whose shards it has missed. Only this aggregator acts on that, so
    /// another one cannot discredit a relay by giving it no shard. Empty without complaints.
    failed_relays: Vec<MemberSet>,
    complaints_until_ms: u64,
}

/// Returns the members in their order of preference as relays at `unix_ms`.
pub fn rank_relays(membership: &Membership, unix_ms: u64) -> Vec<AccountId> {
    let (mut order, period) =
        (Vec::from_iter(membership.committee.members()), unix_ms / RELAY_PERIOD_MS);
    order.sort_by_cached_key(|member| {
        Digest::compute(Domain::RelayRanking, &(membership.config.network_id(), period, member))
    });
    order
}

impl Routes {
    /// Returns the groups for a bundle of `plan`. There are none if `reachable_peers` are too few.
    ///
    /// A relay sends many times what it receives, so each bundle has other relays. With the same ones,
    /// a site would carry only as much as the uplinks of a few of its members.
    pub fn select_groups(
        &mut self,
        now: Time,
        membership: &Membership,
        topology: &Topology,
        plan: Plan,
        reachable_peers: Vec<AccountId>,
        signers: &MemberSet,
    ) -> Arc<[Group]> {
        let omitted = list_omitted_peers(membership, topology, &reachable_peers, signers);
        let recipients: MemberSet =
            reachable_peers.into_iter().filter(|&peer| !omitted.contains(peer)).collect();
        if now.monotonic_ms >= self.complaints_until_ms {
            self.failed_relays.clear();
        }
        let period = now.unix_ms / RELAY_PERIOD_MS;
        self.ranking.take_if(|(ranked_period, ranking)| {
            *ranked_period != period
                || ranking.len() != membership.committee.member_count()
                || !ranking.iter().all(|&member| membership.committee.contains(member))
        });
        let create_ranking = || (period, rank_relays(membership, now.unix_ms));
        let mut ranked = self.ranking.get_or_insert_with(create_ranking).1.clone();
        ranked.retain(|&member| recipients.contains(member));
        if plan.has_small_shards {
            self.rotation_per_mille = (self.rotation_per_mille + ROTATION_PER_MILLE) % 1_000;
            let offset = ranked.len() * self.rotation_per_mille / 1_000;
            ranked.rotate_left(offset);
            let busy = topology.busy_reports.list_busiest(now.monotonic_ms, ranked.len());
            ranked.sort_by_key(|&member| busy.contains(member));
        }
        ranked.sort_by_key(|&member| {
            (!topology.has_spare_bandwidth(member), !signers.contains(member))
        });
        let get_distance_ms = |member: AccountId, relay: AccountId| {
            let has_failed =
                self.failed_relays.get(member.index()).is_some_and(|set| set.contains(relay));
            if has_failed { UNREACHABLE_MS } else { topology.get_distance_ms(member, relay) }
        };
        // If most members are congested, the others could not relay for them.
        let can_relieve = 3 * topology.relieved.len() <= 2 * ranked.len();
        let exempt = if can_relieve { &topology.relieved } else { &MemberSet::default() };
        form_groups(&plan, &ranked, exempt, get_distance_ms).into()
    }

    /// Gives `member` its nearest relays again. After congestion, relays from further away would keep
    /// the long link full.
    pub fn withdraw_complaints(&mut self, member: AccountId) {
        if let Some(relays) = self.failed_relays.get_mut(member.index()) {
            *relays = MemberSet::default();
        }
    }

    /// Notes that `member` could not decode a bundle that went to `groups`, and lacks the shards
    /// whose bits are set in `missing_mask`.
    pub fn handle_complaint(
        &mut self,
        now_ms: u64,
        groups: &[Group],
        member: AccountId,
        missing_mask: u64,
    ) {
        let Some(group) = groups.iter().find(|group| group.recipients.contains(member)) else {
            return;
        };
        if self.failed_relays.is_empty() {
            self.complaints_until_ms = now_ms + COMPLAINT_LIFETIME_MS;
        }
        let length = self.failed_relays.len().max(member.index() + 1);
        self.failed_relays.resize(length, MemberSet::default());
        for (index, &relay) in group.relays.iter().enumerate() {
            if missing_mask >> index & 1 == 1 && relay != member {
                self.failed_relays[member.index()].insert(relay);
            }
        }
    }
}

/// Returns the number of recipients in `groups` that are much nearer to their relays than to
/// `aggregator`.
pub(super) fn count_remote_recipients(
    topology: &Topology,
    aggregator: AccountId,
    groups: &[Group],
) -> usize {
    let count_in_group = |group: &Group| {
        let is_remote = |&member: &AccountId| {
            let relay_ms = topology.get_distance_ms(member, group.relays[0]);
            topology.get_distance_ms(member, aggregator) > 2 * relay_ms + DISTANCE_TOLERANCE_MS
        };
        group.recipients.iter().filter(is_remote).count()
    };
    groups.iter().map(count_in_group).sum()
}

/// Returns the overloaded ones of `reachable_peers`, or none if a quorum needs any of them.
/// Only the recent `signers` among those peers count toward it, because f others may be connected and silent.
pub(super) fn list_omitted_peers(
    membership: &Membership,
    topology: &Topology,
    reachable_peers: &[AccountId],
    signers: &MemberSet,
) -> MemberSet {
    let is_overloaded = |peer: &AccountId| topology.get_quality(*peer) == LinkQuality::Overloaded;
    let overloaded: MemberSet = reachable_peers.iter().copied().filter(is_overloaded).collect();
    let signer_count = signers.iter().filter(|&signer| !overloaded.contains(signer)).count();
    let has_quorum = 1 + signer_count >= membership.committee.quorum_size();
    if has_quorum { overloaded } else { MemberSet::default() }
}

//! Divides the members into groups by distance, and picks the collectors of each.

use kupari_types::{AccountId, Digest, Domain, MemberSet};

use crate::aggregation::message::collectors::MAX_COLLECTOR_GROUP_COUNT;
use crate::aggregation::topology::{DISTANCE_TOLERANCE_MS, Topology};
use crate::message::CollectorGroup;
use crate::step::Step;

/// A further group must bring one member in this many nearer to its collector.
const MIN_SERVED_FRACTION: usize = 10;

/// Returns the groups for this member's bundles, or none if all members are near it. Each `attempt` prefers other
/// collectors, and `busy_members` come last.
pub(in crate::aggregation) fn select_groups(
    step: &Step,
    topology: &Topology,
    busy_members: &MemberSet,
    attempt: u64,
) -> Vec<CollectorGroup> {
    let members = Vec::from_iter(step.membership.registry.accounts());
    let mut candidates = step.list_reachable_peers();
    candidates.retain(|&peer| {
        topology.has_spare_bandwidth(peer) && step.membership.committee.contains(peer)
    });
    candidates.sort_by_cached_key(|peer| {
        (
            busy_members.contains(*peer),
            Digest::compute(Domain::AggregatorRanking, &(step.member, peer, attempt)),
        )
    });
    // The other distances of 0 are unmeasured.
    let find_distance_ms = |first, second| {
        Some(topology.get_distance_ms(first, second)).filter(|&ms| ms > 0 || first == second)
    };
    let mut centers = vec![step.member];
    // By member: the index of its center, and the distance to that.
    let mut nearest =
        Vec::from_iter(members.iter().map(|&it| (0, topology.get_distance_ms(step.member, it))));
    while centers.len() < MAX_COLLECTOR_GROUP_COUNT {
        let list_savings_ms = |candidate| {
            members.iter().zip(&nearest).map(move |(&member, &(_, distance_ms))| {
                let saving_ms = distance_ms.saturating_sub(find_distance_ms(candidate, member)?);
                (saving_ms > 2 * DISTANCE_TOLERANCE_MS).then_some(saving_ms)
            })
        };
        let totals_ms =
            Vec::from_iter(candidates.iter().map(|&it| list_savings_ms(it).flatten().sum::<u32>()));
        // Measurements differ even within one place.
        let least_ms = totals_ms.iter().max().map_or(0, |total_ms| total_ms / 8 * 7);
        let Some(index) = totals_ms.iter().position(|&total_ms| total_ms >= least_ms) else {
            break;
        };
        let savings_ms = Vec::from_iter(list_savings_ms(candidates[index]));
        if savings_ms.iter().flatten().count() <= members.len() / MIN_SERVED_FRACTION {
            break;
        }
        for (entry, saving_ms) in nearest.iter_mut().zip(savings_ms) {
            *entry = saving_ms.map_or(*entry, |saving_ms| (centers.len(), entry.1 - saving_ms));
        }
        centers.push(candidates[index]);
    }
    let create_group = |(index, &center): (usize, &AccountId)| {
        let members = MemberSet::from_iter(
            members.iter().copied().filter(|it| nearest[it.index()].0 == index),
        );
        let mut near = candidates.iter().copied().filter(|&candidate| {
            members.contains(candidate)
                && find_distance_ms(center, candidate).is_some_and(|ms| ms <= DISTANCE_TOLERANCE_MS)
        });
        // Without a near peer, the aggregator collects for its own group.
        let first = near.next().or(Some(center).filter(|&center| members.contains(center)));
        CollectorGroup { collectors: [first, near.next()], members }
    };
    centers.iter().enumerate().filter(|_| centers.len() > 1).map(create_group).collect()
}

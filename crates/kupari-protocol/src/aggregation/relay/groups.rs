//! Divides the recipients of a bundle into groups whose relays are near them, so that each shard
//! crosses a long link once.
//!
//! *Regions* are found greedily, at radii that double. A member that no region covers yet proposes
//! the uncovered members around it as relays, and the region covers whoever is near enough of those.
//! A large region gets several groups. Each recipient then joins the group that is nearest to it.
//!
//! # Why false distances cannot isolate a member
//!
//! A region covers a member only by that member's own distances to its relays, and a relay that has
//! withheld shards from it counts as unreachable. A member that refuses one region stays free for the
//! next. Byzantine members can form regions of their own, but the number of groups is limited and
//! the largest are kept: with 8 groups, 99 members displace no region of more than 12.

use std::cmp::Reverse;

use kupari_types::{AccountId, MemberSet};

use super::plan::Plan;
use crate::aggregation::topology::DISTANCE_TOLERANCE_MS;

/// The distance from a member to a relay that has withheld its shards.
pub(super) const UNREACHABLE_MS: u32 = u32::MAX;
/// The last radius is 1,536 ms, which exceeds every reported distance.
const RADIUS_COUNT: u32 = 8;
/// Fewer members get their shards from further away: a group costs the aggregator two bundles.
const MIN_REGION_SIZE: usize = 4;
/// Each attempt drops the candidates that are near the center but not near the other relays.
const MAX_REGION_ATTEMPTS: usize = 3;

/// Members that get each shard from the same relay.
#[derive(Debug)]
pub(super) struct Group {
    /// By shard index. In a small region, a relay has several shards.
    pub relays: Vec<AccountId>,
    pub recipients: MemberSet,
    distinct_relay_count: usize,
}

struct Region {
    /// The possible relays, in order of preference.
    candidates: Vec<AccountId>,
    /// Has the first of `candidates` as its relays.
    first_group: Group,
    covered_count: usize,
}

struct Planner<'a, F> {
    plan: &'a Plan,
    exempt: &'a MemberSet,
    get_distance_ms: F,
}

/// Returns the most shards of one bundle that [`form_groups`] gives to one relay.
pub(super) fn get_max_shards_per_relay(plan: &Plan) -> usize {
    usize::from(plan.total_count).div_ceil(MIN_REGION_SIZE)
}

/// Returns groups that contain each of `recipients` once, or none if those are too few. The
/// recipients that are not `exempt` are also the possible relays, in order of preference.
/// `get_distance_ms` takes a recipient and a relay.
pub(super) fn form_groups(
    plan: &Plan,
    recipients: &[AccountId],
    exempt: &MemberSet,
    get_distance_ms: impl Fn(AccountId, AccountId) -> u32,
) -> Vec<Group> {
    let planner = Planner { plan, exempt, get_distance_ms };
    let mut groups = planner.split_regions(&planner.find_regions(recipients));
    if !groups.is_empty() {
        planner.assign_recipients(&mut groups, recipients);
    }
    groups
}

impl<F: Fn(AccountId, AccountId) -> u32> Planner<'_, F> {
    fn create_group(&self, candidates: &[AccountId]) -> Group {
        let shard_count = self.plan.total_count.into();
        Group {
            relays: candidates.iter().copied().cycle().take(shard_count).collect(),
            recipients: MemberSet::default(),
            distinct_relay_count: candidates.len().min(shard_count),
        }
    }

    /// Returns the distance within which `member` has enough relays of `group` to decode.
    fn compute_group_distance_ms(&self, member: AccountId, group: &Group) -> u32 {
        let mut distances_ms: Vec<u32> =
            group.relays.iter().map(|&relay| (self.get_distance_ms)(member, relay)).collect();
        *distances_ms.select_nth_unstable(usize::from(self.plan.data_count) - 1).1
    }

    /// Two members within the radius of a third are within twice the radius of each other.
    fn is_covered(&self, member: AccountId, group: &Group, radius_ms: u32) -> bool {
        self.compute_group_distance_ms(member, group) <= 2 * radius_ms
    }

    fn find_regions(&self, recipients: &[AccountId]) -> Vec<Region> {
        let (mut regions, mut uncovered) = (Vec::<Region>::new(), recipients.to_vec());
        for radius_ms in (0..RADIUS_COUNT).map(|exponent| DISTANCE_TOLERANCE_MS << exponent) {
            // Regions with relays to spare come first. Otherwise the members with the worst links
            // would be left over, and relay for each other.
            for Region { candidates, first_group, covered_count } in &mut regions {
                let capacity =
                    candidates.len() / first_group.relays.len() * self.plan.group_size * 3 / 2;
                let covered = uncovered
                    .extract_if(.., |member| self.is_covered(*member, first_group, radius_ms));
                *covered_count += covered.take(capacity.saturating_sub(*covered_count)).count();
            }
            for center in uncovered.clone() {
                if uncovered.contains(&center) {
                    regions.extend(self.extract_region(&mut uncovered, center, radius_ms));
                }
            }
        }
        regions
    }

    /// Removes the members of the region around `center` from `uncovered`, if there is one.
    fn extract_region(
        &self,
        uncovered: &mut Vec<AccountId>,
        center: AccountId,
        radius_ms: u32,
    ) -> Option<Region> {
        let mut candidates = uncovered.clone();
        candidates.retain(|&relay| {
            !self.exempt.contains(relay) && (self.get_distance_ms)(center, relay) <= radius_ms
        });
        for _ in 0..MAX_REGION_ATTEMPTS {
            if candidates.len() < MIN_REGION_SIZE.min(self.plan.total_count.into()) {
                break;
            }
            let first_group = self.create_group(&candidates);
            let is_covered = |member: &AccountId| self.is_covered(*member, &first_group, radius_ms);
            candidates.retain(is_covered);
            if first_group.relays.iter().all(is_covered) {
                let covered_count = uncovered.extract_if(.., |member| is_covered(member)).count();
                return Some(Region { candidates, first_group, covered_count });
            }
        }
        None
    }

    /// Returns the groups of `regions` that would have the most recipients, without recipients.
    fn split_regions(&self, regions: &[Region]) -> Vec<Group> {
        let shard_count = usize::from(self.plan.total_count);
        let mut sized_groups = Vec::new();
        for Region { candidates, covered_count, .. } in regions {
            let ideal_count = (covered_count + self.plan.group_size / 2) / self.plan.group_size;
            let group_count = ideal_count.min(candidates.len() / shard_count).max(1);
            for relays in candidates.chunks(shard_count).take(group_count) {
                sized_groups.push((covered_count / group_count, self.create_group(relays)));
            }
        }
        sized_groups.sort_by_key(|(size, _)| Reverse(*size));
        sized_groups.into_iter().take(self.plan.max_group_count).map(|(_, group)| group).collect()
    }

    fn assign_recipients(&self, groups: &mut [Group], recipients: &[AccountId]) {
        let list_distances_ms = |&member: &AccountId| -> Vec<u32> {
            groups.iter().map(|group| self.compute_group_distance_ms(member, group)).collect()
        };
        let mut ranked: Vec<_> = recipients.iter().map(list_distances_ms).enumerate().collect();
        // If a group fills up, it has the members that are nearest to it.
        ranked.sort_by_cached_key(|(_, distances_ms)| distances_ms.iter().copied().min());
        for (rank, distances_ms) in ranked {
            let get_cost = |index: usize| {
                let group = &groups[index];
                let shards_per_relay =
                    group.recipients.len() * group.relays.len() / group.distinct_relay_count;
                let is_full = shards_per_relay >= 2 * self.plan.group_size;
                (distances_ms[index] == UNREACHABLE_MS, is_full, distances_ms[index])
            };
            let mut max_cost = (0..groups.len()).map(get_cost).min().expect("there is a group");
            max_cost.2 = max_cost.2.saturating_add(DISTANCE_TOLERANCE_MS);
            // Equally near groups get recipients in proportion to their relays. The choice depends
            // on the rank alone, so that a recipient keeps its relays when other members change.
            let choices: Vec<usize> = (0..groups.len())
                .filter(|&index| get_cost(index) <= max_cost)
                .flat_map(|index| std::iter::repeat_n(index, groups[index].distinct_relay_count))
                .collect();
            groups[choices[rank % choices.len()]].recipients.insert(recipients[rank]);
        }
    }
}

#[cfg(test)]
mod tests;

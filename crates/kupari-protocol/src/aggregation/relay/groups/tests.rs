use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use super::*;

const MEMBER_COUNT: usize = 300;
const PLAN: Plan = Plan {
    data_count: 8,
    eager_count: 10,
    total_count: 16,
    group_size: 75,
    max_group_count: 8,
    has_small_shards: true,
};

/// Forms the groups of 300 members in a seeded order. Asserts that each member is in one group, and
/// that no relay serves two groups or sends more than 160 shards.
fn form_checked_groups(seed: u64, get_distance_ms: impl Fn(usize, usize) -> u32) -> Vec<Group> {
    let mut members: Vec<_> = (0..MEMBER_COUNT as u32).map(AccountId).collect();
    members.shuffle(&mut StdRng::seed_from_u64(seed));
    let groups = form_groups(&PLAN, &members, &MemberSet::default(), |member, relay| {
        if member == relay { 0 } else { get_distance_ms(member.index(), relay.index()) }
    });
    assert!(groups.len() <= 8, "{} groups", groups.len());
    for member in members {
        assert_eq!(groups.iter().filter(|group| group.recipients.contains(member)).count(), 1);
        assert!(groups.iter().filter(|group| group.relays.contains(&member)).count() <= 1);
    }
    for group in &groups {
        assert!(group.recipients.len() * 16 / group.distinct_relay_count <= 160, "{group:?}");
    }
    groups
}

/// Returns the relay and the recipient of every forwarded shard.
fn list_transfers(groups: &[Group]) -> Vec<(usize, usize)> {
    let mut transfers = Vec::new();
    for group in groups {
        for relay in &group.relays {
            transfers.extend(group.recipients.iter().map(|member| (relay.index(), member.index())));
        }
    }
    transfers
}

fn list_sites(sizes: &[usize]) -> Vec<usize> {
    sizes.iter().enumerate().flat_map(|(site, &size)| vec![site; size]).collect()
}

#[test]
fn no_relay_sends_to_another_site_whatever_their_number_and_sizes() {
    for (sizes, expected_group_count) in [
        (&[300][..], 4),
        (&[100, 100, 100], 3),
        (&[160, 90, 30, 15, 5], 6),
        (&[38, 38, 38, 38, 37, 37, 37, 37], 8),
    ] {
        let sites = list_sites(sizes);
        let groups =
            form_checked_groups(1, |first, second| match sites[first].abs_diff(sites[second]) {
                0 => 4 + 4 * ((first + second) % 2) as u32,
                difference => 20 + 20 * difference as u32,
            });
        assert_eq!(groups.len(), expected_group_count, "{sizes:?}");
        assert!(list_transfers(&groups).iter().all(|&(from, to)| sites[from] == sites[to]));
    }
}

#[test]
fn equidistant_and_unmeasured_members_form_equal_groups() {
    for distance_ms in [0, 80] {
        let groups = form_checked_groups(2, |_, _| distance_ms);
        let sizes: Vec<_> = groups.iter().map(|group| group.recipients.len()).collect();
        assert_eq!(sizes, [80, 80, 76, 64]);
    }
}

#[test]
fn members_without_sites_get_relays_at_under_two_thirds_of_the_mean_distance() {
    for seed in 0..10 {
        let mut rng = StdRng::seed_from_u64(seed);
        let points: Vec<[f64; 2]> = (0..MEMBER_COUNT).map(|_| rng.random()).collect();
        let get_distance_ms = |first: usize, second: usize| {
            let [x, y] = [0, 1].map(|axis| points[first][axis] - points[second][axis]);
            (200.0 * x.hypot(y)) as u32
        };
        let transfers = list_transfers(&form_checked_groups(seed, get_distance_ms));
        let total_ms: u32 = transfers.iter().map(|&(from, to)| get_distance_ms(from, to)).sum();
        // Two random points of this square are 104 ms apart on average.
        let mean_ms = total_ms / transfers.len() as u32;
        assert!(mean_ms < 69, "seed {seed}: {mean_ms} ms");
    }
}

#[test]
fn members_that_are_far_from_everybody_do_not_relay() {
    let groups =
        form_checked_groups(3, |first, second| if first.min(second) < 30 { 400 } else { 4 });
    assert!(list_transfers(&groups).iter().all(|&(relay, _)| relay >= 30));
}

/// Members below 99 lengthen their distances, which is all that a report can do to an honest
/// member's links. Among themselves they also shorten them.
#[test]
fn false_distances_put_at_most_a_hundredth_of_the_honest_shards_on_long_links() {
    for (seed, coalition_size) in (0..20).zip([1, 4, 12, 33, 99].into_iter().cycle()) {
        let groups = form_checked_groups(seed, |first, second| match (first < 99, second < 99) {
            (true, true) if first / coalition_size == second / coalition_size => 4,
            (true, _) | (_, true) if seed % 2 == 0 || (first + second) % 7 > 1 => 600,
            _ if first % 3 == second % 3 => 4,
            _ => 80,
        });
        let mut transfers = list_transfers(&groups);
        transfers.retain(|&(relay, member)| relay.min(member) >= 99 && relay % 3 != member % 3);
        // Honest members get 3,216 shards. With random relays, 1,430 of them cross between sites.
        assert!(transfers.len() <= 32, "seed {seed}: {} shards", transfers.len());
    }
}

#[test]
fn member_whose_whole_site_withholds_gets_relays_from_another_site() {
    let groups = form_checked_groups(4, |member, relay| match (member, member % 3 == relay % 3) {
        (0, true) => UNREACHABLE_MS,
        (_, true) => 4,
        _ => 80,
    });
    let transfers = list_transfers(&groups);
    assert!(transfers.iter().all(|&(relay, member)| (relay % 3 == member % 3) == (member != 0)));
}

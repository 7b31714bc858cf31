//! How many shards a bundle gets, and which members each relay and each backup serves.

use std::ops::Range;

use kupari_types::{Digest, MemberId};

/// A shard of this size fits the initial TCP window, and so needs no extra round trip.
const TARGET_SHARD_BYTES: usize = 12_000;
const MIN_DATA_COUNT: usize = 8;
/// Every shard costs each member one message.
const MAX_DATA_COUNT: usize = 32;
const BACKUP_COUNT: usize = 2;

/// The members form groups. Each group gets every shard, each from a relay of its own.
#[derive(Debug, PartialEq)]
pub(super) struct Plan {
    pub data_count: u8,
    pub total_count: u8,
    member_count: usize,
    group_count: usize,
}

impl Plan {
    /// The aggregator sends `group_count * total_count` shards, and a relay one for each member of a
    /// group. The square root minimizes the sum of the two. Counts are powers of two, so that a
    /// steady load keeps its relays.
    pub fn new(member_count: usize, payload_bytes: usize) -> Self {
        let data_count = payload_bytes.div_ceil(TARGET_SHARD_BYTES).next_power_of_two();
        let data_count = data_count.clamp(MIN_DATA_COUNT, MAX_DATA_COUNT);
        let data_count = data_count.min(member_count / 5).max(1);
        let total_count = data_count + data_count.min(data_count / 2 + 4);
        let group_count = (member_count / total_count).isqrt().max(1);
        let (data_count, total_count) = (data_count as u8, total_count as u8);
        Self { data_count, total_count, member_count, group_count }
    }

    pub fn count_relays(&self) -> usize {
        self.group_count * usize::from(self.total_count)
    }

    /// Returns the index of the shard that the relay at `relay_index` forwards, and its recipients.
    /// Data shards come first: they are sent first, and need no decoding.
    pub fn get_assignment(&self, relay_index: usize) -> (usize, Range<u16>) {
        let get_start = |group: usize| (group * self.member_count / self.group_count) as u16;
        let group = relay_index % self.group_count;
        (relay_index / self.group_count, get_start(group)..get_start(group + 1))
    }
}

/// Returns the members that are about one and two thirds of the committee after `member`, and so in
/// other groups. `seed` varies them by bundle.
pub(super) fn find_backups(member_count: usize, member: MemberId, seed: &Digest) -> Vec<MemberId> {
    let offsets = iter_offsets(member_count, seed);
    offsets.map(|offset| MemberId(((member.index() + offset) % member_count) as u16)).collect()
}

/// Returns the members that have `member` as a backup.
pub(super) fn find_clients(member_count: usize, member: MemberId, seed: &Digest) -> Vec<MemberId> {
    let offsets = iter_offsets(member_count, seed).map(|offset| member_count - offset);
    offsets.map(|offset| MemberId(((member.index() + offset) % member_count) as u16)).collect()
}

fn iter_offsets(member_count: usize, seed: &Digest) -> impl Iterator<Item = usize> {
    let shift = usize::from(seed.0[0]) % member_count.div_ceil(6);
    let offsets = (1..=BACKUP_COUNT).map(move |it| it * member_count / (BACKUP_COUNT + 1) + shift);
    offsets.filter(move |offset| (1..member_count).contains(offset))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shard_count_grows_with_the_payload() {
        let plans = [5_000, 150_000, 2_000_000].map(|bytes| Plan::new(300, bytes));
        let counts = plans.map(|it| (it.data_count, it.total_count, it.count_relays()));
        assert_eq!(counts, [(8, 16, 64), (16, 28, 84), (32, 52, 104)]);
    }

    #[test]
    fn every_member_gets_every_shard_once_and_is_served_by_its_backups() {
        for member_count in (1..40).chain([300, 1_024]) {
            let (plan, seed) = (Plan::new(member_count, 1 << 20), Digest([member_count as u8; 32]));
            for member in (0..member_count as u16).map(MemberId) {
                let assignments = (0..plan.count_relays()).map(|index| plan.get_assignment(index));
                let received = assignments.filter(|(_, recipients)| recipients.contains(&member.0));
                assert!(received.map(|(index, _)| index).eq(0..plan.total_count.into()));
                for backup in find_backups(member_count, member, &seed) {
                    assert_ne!(backup, member);
                    assert!(find_clients(member_count, backup, &seed).contains(&member));
                }
            }
        }
    }
}

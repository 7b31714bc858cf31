//! How many shards a bundle gets, and how many members share a set of relays.

/// A shard of this size fits the initial TCP window, and so needs no extra round trip.
const TARGET_SHARD_BYTES: usize = 12_000;
const MIN_DATA_COUNT: usize = 8;
/// Every shard costs each member one message.
const MAX_DATA_COUNT: usize = 32;
/// An aggregator may always send this many shards: 16 bundles, if they are small.
const AFFORDABLE_SHARD_COUNT: usize = 128;

/// The members form groups. Each group gets every shard, each from a relay of its own.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Plan {
    pub data_count: u8,
    pub total_count: u8,
    /// The best size of a group if all members are equally near.
    pub group_size: usize,
    /// At least twice the best number of groups, so that small regions get their own.
    pub max_group_count: usize,
    /// Whether a shard needs no extra round trip on an idle connection.
    pub has_small_shards: bool,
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
        let max_group_count = (2 * group_count).max(AFFORDABLE_SHARD_COUNT / total_count);
        let has_small_shards = payload_bytes <= data_count * TARGET_SHARD_BYTES;
        let (data_count, total_count) = (data_count as u8, total_count as u8);
        Self {
            data_count,
            total_count,
            group_size: member_count.div_ceil(group_count),
            max_group_count,
            has_small_shards,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shard_count_grows_with_the_payload() {
        let plans = [5_000, 150_000, 2_000_000].map(|bytes| Plan::new(300, bytes));
        let counts = plans.map(|plan| (plan.data_count, plan.total_count, plan.group_size));
        assert_eq!(counts, [(8, 16, 75), (16, 28, 100), (32, 52, 150)]);
    }
}

//! How many shards a bundle gets, how many of them are sent at once, and how many members share a set of relays.

/// The payload of a TCP segment at an MTU of 1,500.
const SEGMENT_BYTES: usize = 1_448;
/// A shard's proof, a signed notice, and their framing.
const SHARD_OVERHEAD_BYTES: usize = 450;
/// One acknowledgement covers two segments, so shorter shards would cost more packets.
const MIN_SEGMENT_COUNT: usize = 2;
/// A shard of this size fits the initial TCP window, and so needs no extra round trip.
const MAX_SMALL_SHARD_BYTES: usize = 12_000;
/// With fewer, one parity shard would be half of the payload.
const MIN_DATA_COUNT: usize = 3;
/// Every shard costs each member one message.
const USUAL_MAX_DATA_COUNT: usize = 16;
const MAX_DATA_COUNT: usize = 32;
/// One parity shard is sent at once for this many data shards.
const DATA_SHARDS_PER_EAGER_PARITY: usize = 5;
/// An aggregator may always send this many shards.
const AFFORDABLE_SHARD_COUNT: usize = 128;
/// Up to this payload, the aggregator's uplink does not limit the rate of payments.
const MAX_LIGHT_PAYLOAD_BYTES: usize = 96_000;
/// More shards per bundle overload the packet processing of a slow two-core aggregator.
const MAX_LIGHT_SHARD_COUNT: usize = 64;

/// The members form groups. Each shard of a group has a relay of its own.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Plan {
    pub data_count: u8,
    /// The shards below this index are forwarded at once. The others are [reserves](super::reserves).
    pub eager_count: u8,
    pub total_count: u8,
    /// The best size of a group if all members are equally near.
    pub group_size: usize,
    /// At least twice the best number of groups, so that small regions get their own.
    pub max_group_count: usize,
    /// Whether a shard needs no extra round trip on an idle connection.
    pub has_small_shards: bool,
}

/// Returns the number of data shards, such that each fills a whole number of segments.
fn compute_data_count(payload_bytes: usize) -> usize {
    if payload_bytes > USUAL_MAX_DATA_COUNT * MAX_SMALL_SHARD_BYTES {
        return MAX_DATA_COUNT;
    }
    let least_bytes = payload_bytes.div_ceil(USUAL_MAX_DATA_COUNT) + SHARD_OVERHEAD_BYTES;
    let segment_count = least_bytes.div_ceil(SEGMENT_BYTES).max(MIN_SEGMENT_COUNT);
    let shard_bytes = segment_count * SEGMENT_BYTES - SHARD_OVERHEAD_BYTES;
    payload_bytes.div_ceil(shard_bytes.min(MAX_SMALL_SHARD_BYTES)).max(MIN_DATA_COUNT)
}

impl Plan {
    /// The aggregator sends `group_count * total_count` shards, and a relay one for each member of a
    /// group. The square root minimizes the sum of the two. A light load gets smaller groups, whose
    /// bursts fit the queue of a slow uplink.
    pub fn new(member_count: usize, payload_bytes: usize) -> Self {
        let max_data_count = (member_count / 5).max(1);
        let data_count = compute_data_count(payload_bytes).min(max_data_count);
        let total_count = (data_count + data_count / 2 + 4).min(2 * max_data_count);
        let eager_count = data_count + data_count.div_ceil(DATA_SHARDS_PER_EAGER_PARITY);
        let is_light = payload_bytes <= MAX_LIGHT_PAYLOAD_BYTES
            && (2 * member_count * total_count).isqrt() <= MAX_LIGHT_SHARD_COUNT;
        let relay_weight = if is_light { 2 } else { 1 };
        let group_count = (relay_weight * member_count / total_count).isqrt().max(1);
        Self {
            data_count: data_count as u8,
            eager_count: eager_count as u8,
            total_count: total_count as u8,
            group_size: member_count.div_ceil(group_count),
            max_group_count: (2 * group_count).max(AFFORDABLE_SHARD_COUNT / total_count),
            has_small_shards: payload_bytes <= data_count * MAX_SMALL_SHARD_BYTES,
        }
    }

    /// Returns whether the notice accompanies the shard at `index`. It does in every set that can be decoded.
    pub fn carries_notice(&self, index: u16) -> bool {
        index <= u16::from(self.eager_count - self.data_count) || self.is_reserve(index)
    }

    pub fn is_reserve(&self, index: u16) -> bool {
        index >= self.eager_count.into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shard_count_grows_with_the_payload() {
        let plans = [5_000, 20_000, 150_000, 2_000_000].map(|bytes| Plan::new(300, bytes));
        let counts = plans
            .map(|plan| (plan.data_count, plan.eager_count, plan.total_count, plan.group_size));
        assert_eq!(counts, [(3, 4, 8, 50), (9, 11, 17, 75), (16, 20, 28, 100), (32, 39, 52, 150)]);
    }

    #[test]
    fn every_plan_has_eager_parity_and_too_few_shards_without_a_notice_to_decode() {
        for member_count in 2..=400 {
            for payload_bytes in (0..23).flat_map(|exponent| [2, 3].map(|base| base << exponent)) {
                let plan = Plan::new(member_count, payload_bytes);
                assert!((plan.data_count + 1..=plan.total_count).contains(&plan.eager_count));
                let plain = (0..plan.total_count).filter(|&it| !plan.carries_notice(it.into()));
                assert!(plain.count() < plan.data_count.into(), "{plan:?}");
            }
        }
    }
}

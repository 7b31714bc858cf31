//! Tells relays that withhold their shards from links that delay them.
//!
//! Waiting is right for late shards, because more traffic would delay them further. It only loses time for
//! withheld ones. Late shards arrive in the end, so a member counts those of its recent bundles that have not.

use std::collections::VecDeque;

use super::plan::Plan;
use super::shards::ReceivedShard;
use crate::message::ShardLayout;

/// A shard counts as missing from this age of its notice until the second.
const MIN_AGE_MS: u64 = 300;
const MAX_AGE_MS: u64 = 4_000;
const MAX_BUNDLE_COUNT: usize = 64;
/// The eager parity is enough while fewer than one in this many shards is missing.
const TOLERATED_LOSS_DIVISOR: u32 = 6;
/// A shard that takes this much longer than twice its expected time has probably been retransmitted.
const LATE_MARGIN_MS: u64 = 120;
/// A bundle is late if this many of its shards are.
const MIN_LATE_SHARD_COUNT: u32 = 3;
/// The link is congested if this many bundles turn out late within the period. One stall of a machine delays fewer.
const LATE_BUNDLE_COUNT: usize = 5;
const LATE_PERIOD_MS: u64 = 2_000;

struct Arrivals {
    layout: ShardLayout,
    notice_ms: u64,
    eager_count: u32,
    /// A bit for each eager shard that has not arrived.
    missing_mask: u64,
    /// From when a shard is late, and how many have been.
    late_ms: u64,
    late_count: u32,
}

#[derive(Default)]
pub(super) struct LossMeter {
    /// Oldest first.
    bundles: VecDeque<Arrivals>,
    /// It keeps its value while no bundle has the age to count.
    pub is_lossy: bool,
    /// When the latest bundles turned out to be late, latest first.
    late_times_ms: VecDeque<u64>,
}

impl LossMeter {
    pub fn add_bundle(
        &mut self,
        now_ms: u64,
        plan: &Plan,
        layout: &ShardLayout,
        forwarding_ms: u64,
    ) {
        if self.bundles.len() == MAX_BUNDLE_COUNT {
            self.bundles.pop_front();
        }
        let eager_count = u32::from(plan.eager_count);
        let missing_mask = (1 << eager_count) - 1;
        self.bundles.push_back(Arrivals {
            layout: layout.clone(),
            notice_ms: now_ms,
            eager_count,
            missing_mask,
            late_ms: now_ms + 2 * forwarding_ms + LATE_MARGIN_MS,
            late_count: 0,
        });
    }

    /// Takes a shard from a relay.
    pub fn note_shard(&mut self, now_ms: u64, shard: &ReceivedShard) {
        let bit = 1_u64.checked_shl(shard.get_index().into()).unwrap_or(0);
        for bundle in &mut self.bundles {
            if bundle.missing_mask & bit != 0 && shard.matches_layout(&bundle.layout) {
                bundle.missing_mask ^= bit;
                if now_ms >= bundle.late_ms {
                    bundle.late_count += 1;
                    if bundle.late_count == MIN_LATE_SHARD_COUNT {
                        self.late_times_ms.truncate(LATE_BUNDLE_COUNT - 1);
                        self.late_times_ms.push_front(now_ms);
                    }
                }
            }
        }
    }

    pub fn are_shards_late(&self, now_ms: u64) -> bool {
        self.late_times_ms.get(LATE_BUNDLE_COUNT - 1).is_some_and(|ms| now_ms < ms + LATE_PERIOD_MS)
    }

    pub fn advance(&mut self, now_ms: u64) {
        while self.bundles.pop_front_if(|it| now_ms >= it.notice_ms + MAX_AGE_MS).is_some() {}
        let counted = self.bundles.iter().take_while(|it| now_ms >= it.notice_ms + MIN_AGE_MS);
        let eager_count: u32 = counted.clone().map(|bundle| bundle.eager_count).sum();
        let missing_count: u32 = counted.map(|bundle| bundle.missing_mask.count_ones()).sum();
        if eager_count > 0 {
            self.is_lossy = TOLERATED_LOSS_DIVISOR * missing_count >= eager_count;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::shards::create_shards;
    use super::*;

    #[test]
    fn link_is_congested_only_after_several_bundles_with_several_late_shards() {
        let plan = Plan::new(300, 20_000);
        for (bundle_count, late_count, expected) in [(5, 3, true), (4, 11, false), (9, 2, false)] {
            let mut meter = LossMeter::default();
            for index in 0..bundle_count {
                let (layout, shards) =
                    create_shards(&[index; 20_000], plan.data_count, plan.total_count);
                meter.add_bundle(0, &plan, &layout, 40);
                for (position, shard) in shards.into_iter().enumerate() {
                    meter.note_shard(if position < late_count { 200 } else { 199 }, &shard.into());
                }
            }
            assert_eq!(meter.are_shards_late(200), expected, "{bundle_count}, {late_count}");
            assert!(!meter.are_shards_late(200 + LATE_PERIOD_MS));
        }
    }

    #[test]
    fn shards_count_as_lost_only_until_they_arrive() {
        let (plan, mut meter) = (Plan::new(300, 20_000), LossMeter::default());
        let (layout, shards) = create_shards(&[1; 20_000], plan.data_count, plan.total_count);
        meter.add_bundle(0, &plan, &layout, 40);
        let mut deliver_shards = |now_ms, shard_count| {
            shards[..shard_count]
                .iter()
                .for_each(|shard| meter.note_shard(now_ms, &shard.clone().into()));
            meter.advance(now_ms);
            meter.is_lossy
        };
        let cases = [(MIN_AGE_MS - 1, 9), (MIN_AGE_MS, 9), (1_000, 10)];
        assert_eq!(
            cases.map(|(now_ms, count)| deliver_shards(now_ms, count)),
            [false, true, false]
        );
    }
}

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

struct Arrivals {
    layout: ShardLayout,
    notice_ms: u64,
    eager_count: u32,
    /// A bit for each eager shard that has not arrived.
    missing_mask: u64,
}

#[derive(Default)]
pub(super) struct LossMeter {
    /// Oldest first.
    bundles: VecDeque<Arrivals>,
    /// It keeps its value while no bundle has the age to count.
    pub is_lossy: bool,
}

impl LossMeter {
    pub fn add_bundle(&mut self, now_ms: u64, plan: &Plan, layout: &ShardLayout) {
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
        });
    }

    /// Takes a shard from a relay.
    pub fn note_shard(&mut self, shard: &ReceivedShard) {
        let bit = 1_u64.checked_shl(shard.get_index().into()).unwrap_or(0);
        for bundle in &mut self.bundles {
            if bundle.missing_mask & bit != 0 && shard.matches_layout(&bundle.layout) {
                bundle.missing_mask ^= bit;
            }
        }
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
    fn shards_count_as_lost_only_until_they_arrive() {
        let (plan, mut meter) = (Plan::new(300, 20_000), LossMeter::default());
        let (layout, shards) = create_shards(&[1; 20_000], plan.data_count, plan.total_count);
        meter.add_bundle(0, &plan, &layout);
        let mut deliver_shards = |now_ms, shard_count| {
            shards[..shard_count].iter().for_each(|shard| meter.note_shard(&shard.clone().into()));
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

//! Shards that overtook their notice.
//!
//! One lost packet from the aggregator holds back its next notices too, so the shards of several
//! bundles may arrive first.

use std::collections::{BTreeMap, VecDeque};

use kupari_types::AccountId;

use super::shards::ReceivedShard;
use crate::message::MAX_BUNDLE_BYTES;

/// The memory for all senders, in equal shares.
const TOTAL_BYTES: usize = 12 * MAX_BUNDLE_BYTES;
/// Enough for eight bundles from a relay that has four shards of each.
const MAX_COUNT_PER_SENDER: usize = 32;
const LIFETIME_MS: u64 = 2_000;

struct EarlyShard {
    shard: ReceivedShard,
    byte_count: usize,
    received_ms: u64,
}

#[derive(Default)]
pub(super) struct EarlyShards {
    /// By sender, oldest first.
    queues: BTreeMap<AccountId, VecDeque<EarlyShard>>,
}

impl EarlyShards {
    /// Keeps `shard`, whose encoded size is `byte_count`, instead of the oldest ones from `sender`.
    pub fn insert(
        &mut self,
        now_ms: u64,
        member_count: usize,
        sender: AccountId,
        shard: ReceivedShard,
        byte_count: usize,
    ) {
        let queue = self.queues.entry(sender).or_default();
        queue.push_back(EarlyShard { shard, byte_count, received_ms: now_ms });
        while queue.len() > MAX_COUNT_PER_SENDER
            || queue.iter().map(|early| early.byte_count).sum::<usize>()
                > TOTAL_BYTES / member_count
        {
            queue.pop_front();
        }
    }

    /// Drops the expired shards, and iterates over the others.
    pub fn iter_current(&mut self, now_ms: u64) -> impl Iterator<Item = &ReceivedShard> {
        self.queues.retain(|_, queue| {
            queue.retain(|early| now_ms < early.received_ms + LIFETIME_MS);
            !queue.is_empty()
        });
        self.queues.values().flatten().map(|early| &early.shard)
    }
}

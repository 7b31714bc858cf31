//! The parity shards that a relay forwards only if too few of the others arrive.
//!
//! A third of the relays may withhold their shards, but usually none does. A relay is in the group that it
//! serves, so it sees by itself how many shards the group lacks, and needs no request.

use std::sync::Arc;

use kupari_types::AccountId;

use super::plan::Plan;
use super::shards::ReceivedShard;
use super::tasks::forward_task;
use crate::aggregation::topology::Topology;
use crate::message::{BundleNotice, RelayTask, ShardLayout};
use crate::step::Step;

/// By how much busy machines differ in the time that they take to forward.
const SCHEDULING_DELAY_MS: u64 = 25;
/// 100 Mbit/s.
pub(super) const SLOW_LINK_BYTES_PER_MS: u64 = 12_500;
/// All reserves of a bundle have been forwarded after this many times [`estimate_forwarding_ms`].
pub(super) const MAX_RESERVE_DELAY_FACTOR: u64 = 3;

/// Returns the time in which near relays forward the shards of `layout`.
pub(super) fn estimate_forwarding_ms(
    step: &Step,
    topology: &Topology,
    layout: &ShardLayout,
) -> u64 {
    let plan = Plan::new(step.membership.registry.account_count(), layout.payload_bytes as usize);
    let burst_bytes =
        plan.group_size as u64 * u64::from(layout.payload_bytes) / u64::from(plan.data_count);
    let distance_ms = topology.get_nth_distance_ms(plan.eager_count.into());
    SCHEDULING_DELAY_MS.max(topology.sharing_delay_ms)
        + u64::from(distance_ms)
        + burst_bytes / SLOW_LINK_BYTES_PER_MS
}

pub(super) struct Reserve {
    aggregator: AccountId,
    notice: Arc<BundleNotice>,
    /// Has at least one shard, and only reserves.
    task: RelayTask,
    plan: Plan,
    /// A bit for each shard that has been forwarded to the group.
    forwarded_mask: u64,
    received_ms: u64,
    forwarding_ms: u64,
}

impl Reserve {
    /// Forwards the eager shards of the verified `task`, and returns the others, if there are any.
    pub fn start_task(
        step: &mut Step,
        topology: &Topology,
        aggregator: AccountId,
        notice: &Arc<BundleNotice>,
        mut task: RelayTask,
    ) -> Option<Self> {
        let (member_count, layout) = (step.membership.registry.account_count(), &notice.layout);
        let plan = Plan::new(member_count, layout.payload_bytes as usize);
        let eager_count = task.shards.partition_point(|it| !plan.is_reserve(it.proof.leaf_index));
        let reserves = task.shards.split_off(eager_count);
        forward_task(step, &plan, aggregator, notice, &task);
        (!reserves.is_empty()).then(|| Self {
            aggregator,
            notice: notice.clone(),
            plan,
            forwarded_mask: task.shards.iter().map(|shard| 1 << shard.proof.leaf_index).sum(),
            task: RelayTask { shards: reserves, ..task },
            received_ms: step.now_ms(),
            forwarding_ms: estimate_forwarding_ms(step, topology, layout),
        })
    }

    /// Takes a shard that another relay has forwarded.
    pub fn note_shard(&mut self, shard: &ReceivedShard) {
        if shard.matches_layout(&self.notice.layout) {
            self.forwarded_mask |= 1 << shard.get_index();
        }
    }

    /// Forwards the shards that are due. Returns whether any may still be needed.
    ///
    /// The first reserves cover the deficit and one more failure, and the others follow if that was not
    /// enough. If most shards are missing, a slow link is likelier than withholding, and all wait longer.
    /// None waits if the relays are known to be [lossy](super::losses).
    pub fn advance(&mut self, step: &mut Step, is_lossy: bool) -> bool {
        let data_count = u32::from(self.plan.data_count);
        while let deficit @ 1.. = data_count.saturating_sub(self.forwarded_mask.count_ones())
            && let Some(index) = self.task.shards.first().map(|shard| shard.proof.leaf_index)
        {
            let rank = u32::from(index) - u32::from(self.plan.eager_count);
            let factor = 1 + u64::from(2 * deficit > data_count) + u64::from(rank > deficit);
            if !is_lossy && !step.poll_deadline(self.received_ms + factor * self.forwarding_ms) {
                return true;
            }
            tracing::debug!(index, deficit, "forwarding a reserve shard");
            let later = self.task.shards.split_off(1);
            forward_task(step, &self.plan, self.aggregator, &self.notice, &self.task);
            self.task.shards = later;
            self.forwarded_mask |= 1 << index;
        }
        false
    }
}

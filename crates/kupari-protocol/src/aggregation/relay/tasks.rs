//! Decides whether a relay forwards the shards of its task.
//!
//! A recipient attributes a shard to the relay: for the size limit of its message, and for the read
//! rate and the memory of its link. So a relay forwards only what an honest aggregator could ask for.
//!
//! Shards that lead to no certificate would still fill the relay's uplink. So forwarding is a debt of the
//! aggregator, which its certified bundles repay.

use std::collections::BTreeMap;
use std::sync::Arc;

use kupari_types::encoding::get_encoded_size;
use kupari_types::{AccountId, Membership, RateLimit};

use super::groups::get_max_shards_per_relay;
use super::plan::Plan;
use super::shards::ReceivedShard;
use crate::message::{AggregationMessage, BundleNotice, RelayTask, ShardLayout, SignedNotice};
use crate::step::Step;
use crate::step::invalid::InvalidData;

/// The bytes per second and recipient for the selected aggregator. In a small network one shard is
/// the whole payload, so this exceeds the rate at which an aggregator bundles.
const SELECTED_BYTES_PER_SECOND: u64 = 8 << 20;
/// The bytes of any other aggregator count this many times.
const UNSELECTED_COST_FACTOR: u64 = 8;
/// The burst of that rate, which is also the largest task of an aggregator that is not selected.
const BURST_BYTES: u64 = 1 << 20;
/// The debt at which forwarding stops. It covers the bundles in flight at the highest rate.
const MAX_DEBT_BYTES: u64 = 16 << 20;
/// The debt that time repays.
const UNCERTIFIED_BYTES_PER_SECOND: u64 = 512 << 10;
/// A certified bundle repays this multiple of its size, which no honest task exceeds in the long run.
const REPAYMENT_FACTOR: u64 = 16;
/// The headers of a message and its packet.
const MESSAGE_OVERHEAD_BYTES: u64 = 100;

/// Returns the shards of `task`, if they are distinct and `layout` is the planned one and proves them.
pub(super) fn verify_task(
    membership: &Membership,
    layout: &ShardLayout,
    task: &RelayTask,
) -> Result<Vec<ReceivedShard>, InvalidData> {
    let plan = Plan::new(membership.registry.account_count(), layout.payload_bytes as usize);
    let is_planned = (layout.data_count, layout.total_count) == (plan.data_count, plan.total_count)
        && task.recipients.iter().all(|member| membership.registry.contains(member))
        && task.shards.len() <= get_max_shards_per_relay(&plan);
    if !is_planned {
        return Err(InvalidData::OTHER_ACCOUNT_COUNT);
    }
    let shards = Vec::from_iter(task.shards.iter().cloned().map(ReceivedShard::from));
    let is_valid = (task.shards)
        .is_sorted_by(|left, right| left.proof.leaf_index < right.proof.leaf_index)
        && shards.iter().all(|shard| shard.matches_layout(layout));
    is_valid.then_some(shards).ok_or(InvalidData("relay task does not match its notice"))
}

/// Sends the shards of `task` to its recipients, behind the signed notice if one of them carries that.
pub(super) fn forward_task(
    step: &mut Step,
    plan: &Plan,
    aggregator: AccountId,
    notice: &BundleNotice,
    task: &RelayTask,
) {
    let has_notice = task.shards.iter().any(|shard| plan.carries_notice(shard.proof.leaf_index));
    let signed = (task.signature.filter(|_| has_notice))
        .map(|signature| Arc::new(SignedNotice { aggregator, notice: notice.clone(), signature }));
    let shards = task.shards.iter().cloned().map(AggregationMessage::Shard);
    for message in signed.map(AggregationMessage::RelayedNotice).into_iter().chain(shards) {
        for member in task.recipients.iter() {
            if member != step.member && member != aggregator {
                step.send(member, message.clone());
            }
        }
    }
}

/// What a relay sends for one aggregator.
struct ForwardingLimit {
    /// To any one recipient.
    recipient_limit: RateLimit,
    /// To all recipients, as of `charged_ms`.
    debt_bytes: u64,
    charged_ms: u64,
}

#[derive(Default)]
pub(super) struct ForwardingLimits {
    /// By expected aggregator. The others share one.
    limits: BTreeMap<Option<AccountId>, ForwardingLimit>,
}

impl ForwardingLimits {
    /// Charges the limit of `expected_aggregator` for `task`. Returns whether it may be forwarded.
    pub fn admit_task(
        &mut self,
        now_ms: u64,
        expected_aggregator: Option<AccountId>,
        is_selected: bool,
        task: &RelayTask,
    ) -> bool {
        let byte_count = get_encoded_size(&task.shards) as u64;
        let limit = self.limits.entry(expected_aggregator).or_insert(ForwardingLimit {
            recipient_limit: RateLimit::new(SELECTED_BYTES_PER_SECOND, BURST_BYTES),
            debt_bytes: 0,
            charged_ms: now_ms,
        });
        let repaid_bytes = (now_ms - limit.charged_ms) * UNCERTIFIED_BYTES_PER_SECOND / 1_000;
        (limit.debt_bytes, limit.charged_ms) =
            (limit.debt_bytes.saturating_sub(repaid_bytes), now_ms);
        let is_admitted = (is_selected || byte_count <= BURST_BYTES)
            && limit.recipient_limit.get_ready_ms() <= now_ms
            && limit.debt_bytes < MAX_DEBT_BYTES;
        if is_admitted {
            let factor = if is_selected { 1 } else { UNSELECTED_COST_FACTOR };
            limit.recipient_limit.charge_units(now_ms, factor * byte_count);
            let notice_bytes = task.signature.map_or(0, |_| size_of::<SignedNotice>() as u64);
            limit.debt_bytes +=
                task.recipients.len() as u64 * (byte_count + notice_bytes + MESSAGE_OVERHEAD_BYTES);
        }
        is_admitted
    }

    /// Lowers the debt of `aggregator` for a certified bundle of `bundle_bytes`.
    pub fn repay_bytes(&mut self, aggregator: AccountId, bundle_bytes: usize) {
        if let Some(limit) = self.limits.get_mut(&Some(aggregator)) {
            limit.debt_bytes =
                limit.debt_bytes.saturating_sub(REPAYMENT_FACTOR * bundle_bytes as u64);
        }
    }
}

#[cfg(test)]
mod tests {
    use kupari_types::Digest;
    use kupari_types::testing::TestNetwork;

    use super::super::Relay;
    use super::super::shards::create_shards;
    use super::*;
    use crate::aggregation::ranking::Ranking;
    use crate::chain::pacemaker::Pacemaker;
    use crate::message::Shard;

    /// Has member 3 of 4 send member 0 a task `notice_count` times at once. Returns the number of
    /// forwarded shards, or `None` if the task is invalid.
    fn count_forwarded_shards(
        layout: &ShardLayout,
        shards: &[Shard],
        notice_count: usize,
    ) -> Option<usize> {
        let network = TestNetwork::new(4, 0);
        let (mut step, mut relay) = (Step::from_test_network(&network), Relay::default());
        let pacemaker = &mut Pacemaker::new(&step.tuning, step.membership.registry.account_count());
        network
            .membership
            .registry
            .accounts()
            .for_each(|member| step.peers.set_connected(member, true));
        let (ranking, digest) = (Ranking::new(&network.membership), Digest::default());
        let is_valid = (0..notice_count).all(|_| {
            let notice =
                BundleNotice { root: digest, digest, layout: layout.clone(), sequence: 0 }.into();
            let recipients = [AccountId(1)].into_iter().collect();
            let task =
                Some(RelayTask { shards: shards.to_vec(), recipients, signature: None }.into());
            relay.handle_notice(&mut step, pacemaker, &ranking, AccountId(3), notice, task).is_ok()
        });
        assert!(is_valid || step.effects.is_empty());
        is_valid.then_some(step.effects.len())
    }

    #[test]
    fn only_planned_shards_with_valid_proofs_are_forwarded() {
        let (layout, shards) = create_shards(b"payload", 1, 2);
        assert_eq!(count_forwarded_shards(&layout, &shards[..1], 1), Some(1));
        assert_eq!(count_forwarded_shards(&layout, &shards, 1), None);
        let modifications: [fn(&mut Shard); 4] = [
            |shard| shard.bytes = vec![0; 9 << 20].into(),
            |shard| shard.bytes = b"altered"[..].into(),
            |shard| shard.proof.siblings.resize(300_000, Digest::default()),
            |shard| shard.root = Digest::default(),
        ];
        for modify_shard in modifications {
            let mut shard = shards[0].clone();
            modify_shard(&mut shard);
            assert_eq!(count_forwarded_shards(&layout, &[shard], 1), None);
        }
        let (unplanned_layout, shards) = create_shards(b"payload", 1, 64);
        assert_eq!(count_forwarded_shards(&unplanned_layout, &shards[..1], 1), None);
    }

    #[test]
    fn relay_forwards_at_full_rate_only_for_an_aggregator_whose_bundles_are_certified() {
        const PAYLOAD_BYTES: usize = 500_000;
        let (aggregator, (_, shards)) = (AccountId(0), create_shards(&[0; PAYLOAD_BYTES], 32, 52));
        let recipients = (0..300).map(AccountId).collect();
        let task = RelayTask { shards: shards[..1].to_vec(), recipients, signature: None };
        let count_tasks = |is_certified: bool| {
            let mut limits = ForwardingLimits::default();
            let offer_task = |tick: &u64| {
                limits.repay_bytes(aggregator, usize::from(is_certified) * PAYLOAD_BYTES);
                limits.admit_task(tick * 100, Some(aggregator), true, &task)
            };
            (0..1_000).filter(offer_task).count()
        };
        // Each task is 4.8 MB, so that is 16 MiB at first and then 0.5 MiB/s.
        assert_eq!([true, false].map(count_tasks), [1_000, 15]);
    }

    #[test]
    fn valid_tasks_cannot_fill_the_send_queue_of_a_link() {
        let (layout, shards) = create_shards(&[0; 1_000_000], 1, 2);
        let forwarded_count = count_forwarded_shards(&layout, &shards[..1], 16).unwrap();
        assert!((1..=2).contains(&forwarded_count), "{forwarded_count}");
    }
}

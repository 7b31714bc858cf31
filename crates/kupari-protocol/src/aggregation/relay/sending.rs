//! The aggregator's side: sends each bundle either as direct copies or as shards.

use std::sync::Arc;

use kupari_types::{AccountId, Digest, MemberSet};
use rand::RngExt;

use super::Relay;
use super::announced::encode_payload;
use super::burst::ECHO_COUNT;
use super::groups::Group;
use super::plan::Plan;
use super::routes::{count_remote_recipients, list_omitted_peers};
use super::shards::{create_empty_layout, create_shards};
use crate::aggregation::ranking::Ranking;
use crate::aggregation::well_formed::WellFormedBundle;
use crate::chain::pacemaker::Pacemaker;
use crate::message::{
    AggregationMessage, Bundle, BundleNotice, PeerMessage, RelayTask, ShardLayout,
};
use crate::step::Step;

/// Toward `max_direct_bytes`, a copy that a relay would keep off a long link counts as this many.
const REMOTE_COPY_WEIGHT: usize = 8;
/// A notice with the headers of its packet.
const NOTICE_WIRE_BYTES: usize = 190;
/// How long a member that has missed a notice gets them directly. Longer than a turn as aggregator.
const SUBSCRIPTION_LIFETIME_MS: u64 = 20_000;

impl Relay {
    fn create_notice(
        &mut self,
        time_ms: u64,
        bundle: &Bundle,
        layout: ShardLayout,
    ) -> Arc<BundleNotice> {
        self.sequence = time_ms.max(self.sequence + 1);
        let (root, digest) = (bundle.build_tree().root(), bundle.compute_digest());
        Arc::new(BundleNotice { root, digest, layout, sequence: self.sequence })
    }

    fn list_recent_signers(&self, peers: &[AccountId]) -> MemberSet {
        peers.iter().copied().filter(|&peer| self.is_recent_signer(peer)).collect()
    }

    /// Sends `from` the notice of `root`, and from now on every other one.
    pub fn handle_notice_request(&mut self, step: &mut Step, from: AccountId, root: &Digest) {
        if let Some(served) = self.served.iter_own().find(|served| served.notice.root == *root) {
            self.notice_subscribers.insert(from, step.now_ms() + SUBSCRIPTION_LIFETIME_MS);
            step.send(from, AggregationMessage::BundleNotice(served.notice.clone(), None));
        }
    }

    /// Sends the notices of uncertified bundles directly. The quorum may need a member whose relays all withhold.
    pub(super) fn send_reminders(&mut self, step: &mut Step) {
        for served in self.served.iter_own() {
            if served.reminder_ms.take_if(|due_ms| step.poll_deadline(*due_ms)).is_none() {
                continue;
            }
            for Group { relays, recipients, .. } in served.groups.iter() {
                for member in recipients.iter().filter(|member| !relays.contains(member)) {
                    step.send(
                        member,
                        AggregationMessage::BundleNotice(served.notice.clone(), None),
                    );
                }
            }
        }
    }

    /// Sends `bundle` directly. An overloaded member gets a notice, which tells it the load and lets
    /// it fetch the bundle if it has recovered.
    pub(super) fn send_copies(
        &mut self,
        step: &mut Step,
        ranking: &Ranking,
        bundle: WellFormedBundle,
    ) {
        let peers = step.list_reachable_peers();
        let signers = self.list_recent_signers(&peers);
        let omitted = list_omitted_peers(&step.membership, &ranking.topology, &peers, &signers);
        if omitted.is_empty() {
            return step.broadcast(AggregationMessage::Bundle(bundle.into_inner()));
        }
        let notice = self.create_notice(
            ranking.get_time_ms(step),
            &bundle,
            create_empty_layout(bundle.estimate_size()),
        );
        for member in step.membership.clone().registry.accounts() {
            let message = match omitted.contains(member) {
                true => {
                    PeerMessage::Aggregation(AggregationMessage::BundleNotice(notice.clone(), None))
                }
                false => AggregationMessage::Bundle(Arc::clone(&bundle)).into(),
            };
            step.send(member, message);
        }
        self.served.insert(step.now_ms(), notice, bundle);
    }

    /// Returns `None`, and sends nothing, if direct copies cost little or too few members are
    /// reachable to be relays.
    pub(super) fn send_shards(
        &mut self,
        step: &mut Step,
        pacemaker: &Pacemaker,
        ranking: &Ranking,
        bundle: &WellFormedBundle,
    ) -> Option<()> {
        // Flooders can use up the relays' work limit for unexpected aggregators.
        let remote_weight =
            if ranking.is_expected(step, step.member) { REMOTE_COPY_WEIGHT } else { 1 };
        let peer_count = step.membership.committee.member_count() - 1;
        let max_copy_count = step.tuning.max_direct_bytes / bundle.estimate_size().max(1);
        if remote_weight * peer_count <= max_copy_count {
            return None;
        }
        let payload = encode_payload(bundle);
        let plan = Plan::new(step.membership.registry.account_count(), payload.len());
        let (peers, topology) = (step.list_reachable_peers(), &ranking.topology);
        let signers = self.list_recent_signers(&peers);
        let groups =
            self.routes.select_groups(step.now, &step.membership, topology, plan, peers, &signers);
        let remote_count = count_remote_recipients(topology, step.member, &groups);
        if groups.is_empty() || peer_count + (remote_weight - 1) * remote_count <= max_copy_count {
            return None;
        }
        let (layout, shards) = create_shards(&payload, plan.data_count, plan.total_count);
        let notice = self.create_notice(ranking.get_time_ms(step), bundle, layout);
        let signature = step.gate.sign_notice(&step.membership, &*notice);
        let mut tasks: Vec<_> =
            step.membership.registry.accounts().map(|member| (member, None)).collect();
        for Group { relays, recipients, .. } in groups.iter() {
            for (relay, shard) in relays.iter().zip(&shards) {
                let (recipients, signature) = (recipients.clone(), Some(signature));
                let create_task =
                    || Box::new(RelayTask { shards: Vec::new(), recipients, signature });
                tasks[relay.index()].1.get_or_insert_with(create_task).shards.push(shard.clone());
            }
        }
        self.notice_subscribers.retain(|_, until_ms| step.now_ms() < *until_ms);
        let served: MemberSet = groups.iter().flat_map(|group| group.recipients.iter()).collect();
        tasks.retain(|(member, task)| {
            task.is_some()
                || !served.contains(*member)
                || self.notice_subscribers.contains_key(member)
        });
        // A full queue drops the end of a burst, so the reserves go last.
        tasks.sort_by_key(|(_, task)| match task {
            Some(task) => (task.shards[0].proof.leaf_index, false),
            None => (u16::from(plan.eager_count) - 1, true),
        });
        let relays = tasks.iter().filter_map(|(member, task)| task.as_ref().and(Some(*member)));
        let last_relays = Vec::from_iter(relays.rev().take(ECHO_COUNT));
        let burst_bytes =
            groups.len() * shards.len() * shards[0].bytes.len() + tasks.len() * NOTICE_WIRE_BYTES;
        for (member, task) in tasks {
            let message = match member == step.member {
                true => AggregationMessage::Bundle(Arc::clone(bundle)).into(),
                false => {
                    PeerMessage::Aggregation(AggregationMessage::BundleNotice(notice.clone(), task))
                }
            };
            step.send(member, message);
        }
        let nonce = step.rng.random();
        if self.burst_meter.start_test(step.now_ms(), topology, &last_relays, burst_bytes, nonce) {
            last_relays.iter().for_each(|&relay| step.send(relay, AggregationMessage::Echo(nonce)));
        }
        let served = self.served.insert(step.now_ms(), notice, bundle.clone());
        served.groups = groups;
        served.reminder_ms = Some(step.schedule(pacemaker.get_timeout_ms() * 2 / 3));
        Some(())
    }
}

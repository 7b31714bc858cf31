//! Sends a large bundle through relays, so that no uplink carries a copy for every member.
//!
//! The aggregator compacts the bundle and splits it into erasure-coded shards. It sends each relay a
//! signed notice and its shards, to forward to a group of members near it. A member restores the bundle
//! from the first shards that arrive, so it never waits for a slow or withholding relay while enough
//! others forward. Most parity is held in `reserves`. If that is too little, a member fetches the
//! missing shards from its peers, and the aggregator gives it other relays.
//!
//! # Why a relay can only delay
//!
//! The notice comes over the aggregator's own authenticated link, or with its signature. It has the Merkle root of the
//! shards, and a digest of every byte of the bundle. A bundle is used only if it matches a notice,
//! and then counts as the aggregator's message. So a relay cannot alter a bundle or get an
//! aggregator banned, and is never blamed for what it forwards: `tasks` keeps that within the limits
//! of its recipients.

mod announced;
mod burst;
mod byte_rate;
mod early_certificates;
mod early_shards;
mod groups;
mod losses;
mod notices;
mod plan;
mod reserves;
mod routes;
mod sending;
mod served;
mod shards;
mod tasks;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use kupari_types::encoding::get_encoded_size;
use kupari_types::{AccountId, Certificate, Digest, MemberSet, RateLimit};

use self::announced::{Announced, RepairHints};
use self::burst::BurstMeter;
use self::byte_rate::ByteRate;
use self::early_certificates::EarlyCertificates;
use self::early_shards::EarlyShards;
use self::losses::LossMeter;
use self::notices::NoticeFilter;
use self::plan::Plan;
use self::reserves::Reserve;
use self::routes::Routes;
pub use self::routes::rank_relays;
use self::served::ServedBundles;
use self::shards::{ReceivedShard, ShardCollector};
use self::tasks::{ForwardingLimits, verify_task};
use super::ranking::Ranking;
use super::well_formed::WellFormedBundle;
use crate::chain::fetch_queue::{FetchQueue, FetchReason};
use crate::chain::pacemaker::Pacemaker;
use crate::chain::recent::RecentBatches;
use crate::message::{
    AggregationMessage, Bundle, BundleNotice, MAX_BUNDLE_BYTES, Objection, RelayTask, Shard,
    ShardLayout, SignedNotice,
};
use crate::step::Step;
use crate::step::invalid::InvalidData;

/// The bundles of an expected aggregator that a member can await, and so apply without repair after
/// a delay. If a quorum is in one location, this many follow each other in two seconds.
const MAX_AWAITED_COUNT: usize = 32;
/// The same for another aggregator. Also the memory for any one, in bundles of the largest size.
const MIN_AWAITED_COUNT: usize = 3;
/// In thousandths of a bundle. A fetch that completes its bundle is refunded. A member that makes more of
/// the others is probably congested, and the answers would only add to that.
const FETCH_LIMIT: RateLimit = RateLimit::new(3_000, 8_000);
/// For how long after it has decoded a bundle a member takes the shards of the next ones to be only late.
const LATE_SHARD_TIMEOUT_MS: u64 = 1_500;
/// For how long one late bundle suggests congestion.
const SUSPICION_MS: u64 = 1_000;
/// How long a bundle is awaited or served.
const BUNDLE_LIFETIME_MS: u64 = 10_000;
const RECENT_CERTIFICATE_COUNT: usize = 4;
const OWN_SIGNERS_LIFETIME_MS: u64 = 1_000;
/// The most that a member decodes and forwards for one notice. Each aggregator gets twice that per
/// second.
const MAX_WORK_BYTES: u64 = 8 * MAX_BUNDLE_BYTES as u64;
/// A shard counts as this many bytes more, for the work that does not depend on its size.
const SHARD_OVERHEAD_BYTES: u64 = 4 << 10;
/// All unexpected aggregators together get this fraction of one expected aggregator's rate.
const UNEXPECTED_WORK_DIVISOR: u64 = 8;

#[derive(Default)]
pub(crate) struct Relay {
    /// Oldest first.
    awaited: Vec<Announced>,
    served: ServedBundles,
    reserves: Vec<Reserve>,
    loss_meter: LossMeter,
    early_certificates: EarlyCertificates,
    early_shards: EarlyShards,
    notice_filter: NoticeFilter,
    /// The sequence number of this member's latest notice.
    sequence: u64,
    /// The members that get this member's notices directly, and until when.
    notice_subscribers: BTreeMap<AccountId, u64>,
    /// The peer whose answer last completed a bundle, and until when it is asked again.
    useful_source: Option<(AccountId, u64)>,
    /// When a relay's shard last completed a bundle of an expected aggregator.
    decoded_ms: u64,
    /// Until then, a notice of an expected aggregator has arrived lately.
    announced_until_ms: u64,
    routes: Routes,
    pub shard_rate: ByteRate,
    pub burst_meter: BurstMeter,
    /// The signers of the latest certificates, which were running and quick.
    recent_signers: VecDeque<MemberSet>,
    /// Until then, only this member's certificates are added to those.
    own_signers_until_ms: u64,
    /// In bytes, by expected aggregator. The others share one.
    work_limits: BTreeMap<Option<AccountId>, RateLimit>,
    /// With the same keys.
    fetch_limits: BTreeMap<Option<AccountId>, RateLimit>,
    forwarding_limits: ForwardingLimits,
    /// By payer: the highest batch that has repaid an aggregator's forwarding.
    credited_indexes: BTreeMap<AccountId, u64>,
}

impl Relay {
    pub fn find_served(&self, digest: &Digest) -> Option<&Arc<Bundle>> {
        self.served.find(digest).map(|served| &*served.bundle)
    }

    /// Returns whether a bundle to or from this member is slower than a clear link explains.
    pub fn is_delay_suspected(&self, now_ms: u64) -> bool {
        self.awaited.iter().any(|awaited| awaited.are_shards_late(now_ms))
            || self.burst_meter.is_burst_late(now_ms)
    }

    /// Returns whether the shards of several certified bundles are still on their way, as on a congested link.
    pub fn has_overtaken_bundles(&self) -> bool {
        self.awaited.iter().filter(|awaited| awaited.is_overtaken()).count() >= MIN_AWAITED_COUNT
    }

    pub fn awaits_bundle(&self, root: &Digest) -> bool {
        self.awaited.iter().any(|awaited| awaited.notice.root == *root)
    }

    /// Notes the `signers` of a certificate of `aggregator`. Members that sign only for their accomplices
    /// are of no use to this one, so its own certificates replace the others.
    pub fn note_signers(&mut self, step: &Step, aggregator: AccountId, signers: &MemberSet) {
        if aggregator == step.member {
            self.own_signers_until_ms = step.now_ms() + OWN_SIGNERS_LIFETIME_MS;
        } else if step.now_ms() < self.own_signers_until_ms {
            return;
        }
        self.recent_signers.truncate(RECENT_CERTIFICATE_COUNT - 1);
        self.recent_signers.push_front(signers.clone());
    }

    /// Returns whether `member` was running, quick and sending valid shares lately. Only a hint.
    pub fn is_recent_signer(&self, member: AccountId) -> bool {
        self.recent_signers.iter().any(|signers| signers.contains(member))
    }

    /// Sends out the bundles of this member's aggregator, and repairs those that are late.
    pub fn advance(
        &mut self,
        step: &mut Step,
        fetch_queue: &mut FetchQueue,
        pacemaker: &Pacemaker,
        ranking: &Ranking,
        bundles: Vec<Arc<Bundle>>,
    ) {
        for bundle in bundles {
            let bundle = match WellFormedBundle::new(step, bundle) {
                Ok(bundle) => bundle,
                Err(InvalidData(reason)) => {
                    tracing::error!(reason, "dropped a bundle of this member's own aggregator");
                    continue;
                }
            };
            if self.send_shards(step, pacemaker, ranking, &bundle).is_none() {
                self.send_copies(step, ranking, bundle);
            }
        }
        self.send_reminders(step);
        self.loss_meter.advance(step.now_ms());
        let is_lossy = self.loss_meter.is_lossy && !pacemaker.is_congested();
        self.reserves.retain_mut(|reserve| reserve.advance(step, is_lossy));
        self.early_certificates.advance(step, fetch_queue, is_lossy);
        self.useful_source.take_if(|&mut (_, until_ms)| until_ms <= step.now_ms());
        let useful_source = self.useful_source.map(|(source, _)| source);
        let (decoded_ms, mut repairing) = (self.decoded_ms, MemberSet::default());
        self.awaited.sort_by_key(|awaited| awaited.notice.sequence);
        self.awaited.retain_mut(|awaited| {
            let aggregator = awaited.aggregator;
            let fetch_limit = self
                .fetch_limits
                .entry(awaited.is_expected.then_some(aggregator))
                .or_insert(FETCH_LIMIT);
            let awaits_predecessor =
                repairing.contains(aggregator) || self.early_certificates.contains(aggregator);
            let hints = RepairHints {
                fetch_limit,
                decoded_ms,
                useful_source,
                awaits_predecessor,
                is_lossy,
            };
            let is_kept = step.now_ms() < awaited.notice_ms + BUNDLE_LIFETIME_MS
                && awaited.advance(step, fetch_queue, pacemaker, &ranking.topology, hints);
            if is_kept && awaited.is_collecting() && awaited.expects_shards(step, decoded_ms) {
                repairing.insert(aggregator);
            }
            is_kept
        });
        self.served.remove_expired(step.now_ms());
    }

    /// Notes that a copy from `source` has replaced the shards of a bundle by another aggregator.
    pub fn note_useful_source(&mut self, now_ms: u64, source: AccountId) {
        self.useful_source = Some((source, now_ms + BUNDLE_LIFETIME_MS));
    }

    /// Credits `aggregator` with the batches of its certified `bundle` that no earlier one had.
    pub fn note_certified(&mut self, aggregator: AccountId, bundle: &Arc<Bundle>) {
        for served in self.served.iter_own().filter(|served| Arc::ptr_eq(&served.bundle, bundle)) {
            served.reminder_ms = None;
        }
        let mut batches = bundle.batches.clone();
        batches.retain(|batch| {
            let (header, indexes) = (batch.header(), &mut self.credited_indexes);
            let index = indexes.entry(header.payer).or_default();
            std::mem::replace(index, header.index.max(*index)) < header.index
        });
        self.forwarding_limits.repay_bytes(aggregator, Bundle { batches }.estimate_size());
    }

    /// Returns the answer to a request for the shards in `mask` or, without one, for a copy.
    pub fn handle_fetch(
        &mut self,
        from: AccountId,
        digest: &Digest,
        mask: Option<u64>,
    ) -> Option<AggregationMessage> {
        self.served.answer_fetch(from, digest, mask)
    }

    /// An empty `mask` says that the shards were only late.
    pub fn handle_missing_shards(
        &mut self,
        now_ms: u64,
        from: AccountId,
        digest: &Digest,
        mask: u64,
    ) {
        if mask == 0 {
            self.routes.withdraw_complaints(from);
        } else if let Some(served) = self.served.find(digest) {
            self.routes.handle_complaint(now_ms, &served.groups, from, mask);
        }
    }

    pub fn handle_notice(
        &mut self,
        step: &mut Step,
        pacemaker: &Pacemaker,
        ranking: &Ranking,
        aggregator: AccountId,
        notice: Arc<BundleNotice>,
        task: Option<Box<RelayTask>>,
    ) -> Result<(), InvalidData> {
        let collector =
            ShardCollector::new(&notice.layout).ok_or(InvalidData("malformed bundle notice"))?;
        let verify_shards = |task| verify_task(&step.membership, &notice.layout, task);
        let task_shards = task.as_deref().map(verify_shards).transpose()?.unwrap_or_default();
        let is_expected = ranking.is_expected(step, aggregator);
        let limit_key = is_expected.then_some(aggregator);
        let is_new =
            self.notice_filter.admit_notice(ranking.get_time_ms(step), aggregator, &notice);
        let is_admitted = (is_new || task.is_some())
            && self.admit_work(step, limit_key, &notice.layout, task.as_deref());
        let is_selected = aggregator == ranking.select_aggregator(step);
        if let Some(task) = task.filter(|_| is_admitted)
            && self.forwarding_limits.admit_task(step.now_ms(), limit_key, is_selected, &task)
            && let Some(mut reserve) =
                Reserve::start_task(step, &ranking.topology, aggregator, &notice, *task)
        {
            self.early_shards.iter_current(step.now_ms()).for_each(|it| reserve.note_shard(it));
            self.reserves.push(reserve);
        }
        if is_new {
            let (collector, topology) = (is_admitted.then_some(collector), &ranking.topology);
            let announced = Announced::new(
                step,
                pacemaker,
                topology,
                aggregator,
                is_expected,
                notice,
                collector,
            );
            self.await_bundle(step, announced);
        }
        task_shards.iter().for_each(|shard| self.add_shard(step, shard));
        Ok(())
    }

    /// Takes a notice that `relay` has forwarded, and returns whether it is new. Nobody is blamed for an invalid one.
    pub fn handle_relayed_notice(
        &mut self,
        step: &Step,
        pacemaker: &Pacemaker,
        ranking: &Ranking,
        relay: AccountId,
        signed: &SignedNotice,
    ) -> bool {
        let (aggregator, notice, now_ms) = (signed.aggregator, &signed.notice, step.now_ms());
        let Some(collector) = ShardCollector::new(&notice.layout) else { return false };
        let times_ms = [now_ms, ranking.get_time_ms(step)];
        let is_new = aggregator != step.member
            && self.notice_filter.admit_relayed(times_ms, &step.membership, relay, signed)
            && !step.peers.is_banned(aggregator, now_ms);
        if is_new {
            let is_expected = ranking.is_expected(step, aggregator);
            let limit_key = is_expected.then_some(aggregator);
            let collector =
                self.admit_work(step, limit_key, &notice.layout, None).then_some(collector);
            let (notice, topology) = (Arc::new(notice.clone()), &ranking.topology);
            let announced = Announced::new(
                step,
                pacemaker,
                topology,
                aggregator,
                is_expected,
                notice,
                collector,
            );
            self.await_bundle(step, announced);
        }
        is_new
    }

    /// Adds `announced`, in place of an equal notice and of its aggregator's oldest ones.
    fn await_bundle(&mut self, step: &Step, mut announced: Announced) {
        let now_ms = step.now_ms();
        announced.certificate =
            self.early_certificates.take(announced.aggregator, &announced.notice.root);
        let is_decoded =
            self.early_shards.iter_current(now_ms).any(|shard| announced.add_shard(shard));
        if announced.is_expected {
            let payload_bytes = announced.notice.layout.payload_bytes;
            let plan = Plan::new(step.membership.registry.account_count(), payload_bytes as usize);
            let byte_count =
                u64::from(payload_bytes) * u64::from(plan.eager_count) / u64::from(plan.data_count);
            self.shard_rate.add_bytes(now_ms, byte_count);
            self.announced_until_ms = now_ms + LATE_SHARD_TIMEOUT_MS;
            self.loss_meter.add_bundle(now_ms, &plan, &announced.notice.layout);
            self.early_shards.iter_current(now_ms).for_each(|it| self.loss_meter.note_shard(it));
            if is_decoded {
                self.decoded_ms = now_ms;
            }
        }
        let (aggregator, digest) = (announced.aggregator, announced.notice.digest);
        let max_count = if announced.is_expected { MAX_AWAITED_COUNT } else { MIN_AWAITED_COUNT };
        self.awaited
            .retain(|awaited| (awaited.aggregator, awaited.notice.digest) != (aggregator, digest));
        self.awaited.push(announced);
        loop {
            let own = self.awaited.iter().filter(|awaited| awaited.aggregator == aggregator);
            let sizes = own.map(|awaited| awaited.notice.layout.payload_bytes as usize);
            if sizes.clone().count() <= max_count
                && sizes.sum::<usize>() <= MIN_AWAITED_COUNT * MAX_BUNDLE_BYTES
            {
                return;
            }
            self.awaited.extract_if(.., |awaited| awaited.aggregator == aggregator).next();
        }
    }

    /// A short notice causes decoding and forwarding, so both are limited. A bundle beyond the limit
    /// is fetched.
    fn admit_work(
        &mut self,
        step: &Step,
        expected_aggregator: Option<AccountId>,
        layout: &ShardLayout,
        task: Option<&RelayTask>,
    ) -> bool {
        let decoded_bytes =
            u64::from(layout.payload_bytes) + u64::from(layout.total_count) * SHARD_OVERHEAD_BYTES;
        let forwarded_bytes = task.map_or(0, |RelayTask { shards, recipients, .. }| {
            let shard_bytes =
                get_encoded_size(shards) as u64 + shards.len() as u64 * SHARD_OVERHEAD_BYTES;
            recipients.len().max(1) as u64 * shard_bytes
        });
        let byte_count = decoded_bytes + forwarded_bytes;
        let divisor = if expected_aggregator.is_some() { 1 } else { UNEXPECTED_WORK_DIVISOR };
        let limit = self.work_limits.entry(expected_aggregator);
        let limit =
            limit.or_insert(RateLimit::new(2 * MAX_WORK_BYTES / divisor, MAX_WORK_BYTES / divisor));
        let is_admitted = byte_count <= MAX_WORK_BYTES && limit.get_ready_ms() <= step.now_ms();
        if is_admitted {
            limit.charge_units(step.now_ms(), byte_count);
        }
        is_admitted
    }

    pub fn handle_shard(&mut self, step: &mut Step, from: AccountId, shard: Shard) {
        let (byte_count, shard) = (get_encoded_size(&shard), ReceivedShard::from(shard));
        self.add_shard(step, &shard);
        self.reserves.iter_mut().for_each(|reserve| reserve.note_shard(&shard));
        self.early_shards.insert(
            step.now_ms(),
            step.membership.registry.account_count(),
            from,
            shard,
            byte_count,
        );
    }

    /// Takes shards that `from` may have been asked for.
    pub fn handle_repair_shards(&mut self, now_ms: u64, from: AccountId, shards: Vec<Shard>) {
        for shard in shards.into_iter().map(ReceivedShard::from) {
            for announced in &mut self.awaited {
                if announced.add_shard(&shard) && announced.is_expected {
                    self.useful_source = Some((from, now_ms + BUNDLE_LIFETIME_MS));
                    let limit = self.fetch_limits.entry(Some(announced.aggregator));
                    limit.and_modify(|limit| limit.refund_units(announced.fetched_per_mille));
                }
            }
        }
    }

    fn add_shard(&mut self, step: &mut Step, shard: &ReceivedShard) {
        self.loss_meter.note_shard(shard);
        // A Byzantine member may have copied the root into a notice of its own.
        for announced in &mut self.awaited {
            if announced.add_shard(shard) && announced.is_expected {
                self.decoded_ms = step.now_ms();
                if announced.has_complained {
                    let digest = announced.notice.digest;
                    step.send(
                        announced.aggregator,
                        AggregationMessage::MissingShards { digest, mask: 0 },
                    );
                }
            }
        }
    }

    /// Returns a bundle that has been restored from its shards, for [`Relay::take_announced`].
    pub fn take_decoded(&mut self, step: &Step, recent: &RecentBatches) -> Option<Arc<Bundle>> {
        self.awaited.iter_mut().find_map(|awaited| awaited.take_decoded(step, recent)).map(Arc::new)
    }

    /// Returns the reduction of the bundle `root` of `aggregator`, if the `omitted` payers keep that from being restored.
    pub fn expand_reduction(
        &mut self,
        step: &Step,
        recent: &RecentBatches,
        (aggregator, root): (AccountId, Digest),
        omitted: &[Objection],
    ) -> Option<WellFormedBundle> {
        let is_reduced =
            |it: &&mut Announced| (it.aggregator, it.notice.root) == (aggregator, root);
        let announced = self.awaited.iter_mut().find(is_reduced)?;
        let omitted = omitted.iter().map(|objection| objection.payer).collect();
        WellFormedBundle::new(step, announced.expand_reduction(step, recent, &omitted)?.into()).ok()
    }

    /// Keeps `certificate` if its bundle is still on the way. Returns whether it did.
    pub fn defer_certificate(
        &mut self,
        aggregator: AccountId,
        certificate: &Arc<Certificate>,
        time_ms: u64,
    ) -> bool {
        let is_certified = |announcement: &&mut Announced| {
            announcement.aggregator == aggregator && announcement.notice.root == certificate.root
        };
        let Some(awaited) = self.awaited.iter_mut().find(is_certified) else { return false };
        awaited.certificate = Some((certificate.clone(), time_ms));
        true
    }

    /// Takes a `certificate` for which the member has neither a bundle nor a notice.
    pub fn handle_unannounced_certificate(
        &mut self,
        step: &mut Step,
        fetch_queue: &mut FetchQueue,
        aggregator: AccountId,
        certificate: &Arc<Certificate>,
        time_ms: u64,
    ) {
        if step.now_ms() >= self.announced_until_ms
            || !self.early_certificates.insert(step.now_ms(), aggregator, certificate, time_ms)
        {
            step.send(aggregator, AggregationMessage::FetchNotice(certificate.root));
            fetch_queue.push(aggregator, FetchReason::Unknown);
        }
    }

    /// Takes a copy from anybody, and returns the notices that it matches.
    pub fn take_announced(&mut self, bundle: &Bundle) -> Vec<Announced> {
        if self.awaited.is_empty() || bundle.estimate_size() > MAX_BUNDLE_BYTES {
            return Vec::new();
        }
        let digest = bundle.compute_digest();
        self.awaited.extract_if(.., |announced| announced.notice.digest == digest).collect()
    }

    /// Offers `bundle` to peers that lack it, if one of its `matches` is the notice of an expected aggregator.
    pub fn serve_bundle(&mut self, now_ms: u64, matches: &[Announced], bundle: &WellFormedBundle) {
        if let Some(announced) = matches.iter().find(|announced| announced.is_expected) {
            tracing::trace!(duration_ms = now_ms - announced.notice_ms, "received a bundle");
            self.served.insert(now_ms, announced.notice.clone(), bundle.clone_without_totals());
        }
    }
}

#[cfg(test)]
mod tests {
    use kupari_types::Cut;
    use kupari_types::testing::TestNetwork;

    use super::*;
    use crate::Effect;
    use crate::message::PeerMessage;

    #[test]
    fn full_bundle_of_narrow_rows_is_accepted_from_an_honest_aggregator() {
        let network = TestNetwork::new(300, 1 << 20);
        let mut step = Step::from_test_network(&network);
        let pacemaker = &mut Pacemaker::new(&step.tuning, step.membership.registry.account_count());
        let members: Vec<_> = network.membership.registry.accounts().collect();
        members.iter().for_each(|&member| step.peers.set_connected(member, true));
        let mut cut = Cut::new(&network.membership);
        // 14 + 9 + 1 bits are 3 bytes in a `PaymentList`, and 9 + 16 bits when packed.
        let create_batch = |payer| {
            network.pay(&mut cut, AccountId(payer), &[]);
            let batch =
                network.create_batch(&cut, AccountId(payer), &[(AccountId(299), 1); 16_384]);
            cut.check_extension(&batch).unwrap();
            Arc::new(batch)
        };
        let bundle = Arc::new(Bundle { batches: (1..=84).map(create_batch).collect() });
        let bundle = WellFormedBundle::new(&step, bundle).unwrap();
        let ranking = Ranking::new(&network.membership);
        Relay::default()
            .send_shards(&mut step, pacemaker, &ranking, &bundle)
            .expect("enough relays");
        let notice = step.effects.iter().find_map(|effect| match effect {
            Effect::SendPeer {
                message: PeerMessage::Aggregation(AggregationMessage::BundleNotice(notice, _)),
                ..
            } => Some(notice),
            _ => None,
        });
        let notice = notice.unwrap().clone();
        let (size, payload_bytes) = (bundle.estimate_size(), notice.layout.payload_bytes);
        let result = Relay::default().handle_notice(
            &mut step,
            pacemaker,
            &ranking,
            AccountId(200),
            notice,
            None,
        );
        assert!(result.is_ok(), "{result:?}: bundle {size} B, payload {payload_bytes} B");
    }
}

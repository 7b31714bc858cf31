//! One bundle on its way to this member: from its notice, through its shards, to the whole bundle.

use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::encoding::{decode, decode_varint, encode, encode_varint};
use kupari_types::{
    AccountId, AccountSet, Batch, Certificate, CompactBatch, MAX_LOCKED_HEADERS, MemberSet,
    RateLimit,
};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::reserves::{MAX_RESERVE_DELAY_FACTOR, SLOW_LINK_BYTES_PER_MS, estimate_forwarding_ms};
use super::shards::{ReceivedShard, ShardCollector};
use super::{LATE_SHARD_TIMEOUT_MS, SUSPICION_MS};
use crate::aggregation::endorser::FETCH_GRACE_MS;
use crate::aggregation::topology::Topology;
use crate::aggregation::well_formed::WellFormedBundle;
use crate::chain::fetch_queue::{FetchQueue, FetchReason, URGENT_SPACING_MS};
use crate::chain::message::bundle::MAX_BUNDLE_BATCHES;
use crate::chain::pacemaker::Pacemaker;
use crate::chain::recent::RecentBatches;
use crate::message::{AggregationMessage, Bundle, BundleNotice};
use crate::step::Step;

const MIN_ROUND_MS: u64 = 25;
/// The propagation delay of two slow links. The aggregator is asked only once such links would have
/// delivered, because a fetch by every member occupies its uplink for many times as long.
const SLOW_PATH_DELAY_MS: u64 = 100;
/// The aggregator and a relay together send about this many times the payload, at 300 members.
const PATH_COPY_COUNT: u64 = 18;
/// The number of attempts to fetch what a bundle lacks.
const FETCH_ATTEMPT_COUNT: u32 = 4;
/// Of a neighborhood that lacks a bundle, this many members send an early attempt further.
const FAR_FETCH_COUNT: usize = 2;
/// A third of the peers may not answer.
const LOSSY_FAR_SOURCE_COUNT: usize = 3;
/// For how long one bundle keeps asking for a later cut. Under load the next one takes over.
const CLAIM_DURATION_MS: u64 = 2_000;
/// For how long a member waits for a bundle's shards before it asks for a cut: while none arrive, and at most.
const MIN_SHARD_WAIT_MS: u64 = 600;
const MAX_SHARD_WAIT_MS: u64 = 3_000;

/// A batch's index, and the fields that do not follow from the payer's previous batch.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct IndexedBatch(
    #[borsh(serialize_with = "encode_varint", deserialize_with = "decode_varint")] u64,
    CompactBatch,
);

type CompactBundle = Vec<IndexedBatch>;

enum Progress {
    Collecting(ShardCollector),
    /// Decoded, but not expandable up to `chain_version`.
    Compact {
        batches: CompactBundle,
        chain_version: Option<u64>,
    },
    Fetching,
    /// The cut has passed every batch by a merge, so the bundle cannot be expanded.
    Passed,
}

/// What the member's other bundles say about the repair of one.
pub(super) struct RepairHints<'a> {
    /// Limits the fetches of all bundles together.
    pub fetch_limit: &'a mut RateLimit,
    /// When the member last decoded an expected aggregator's bundle.
    pub decoded_ms: u64,
    /// The peer whose answer last completed a bundle.
    pub useful_source: Option<AccountId>,
    /// Whether the shards of an earlier bundle of the same aggregator are still expected.
    pub awaits_predecessor: bool,
    /// Whether relays have lately withheld shards.
    pub is_lossy: bool,
}

/// A bundle whose notice has arrived.
pub(crate) struct Announced {
    pub aggregator: AccountId,
    pub notice_ms: u64,
    /// A certificate that overtook the bundle, with the aggregator's time.
    pub certificate: Option<(Arc<Certificate>, u64)>,
    pub(super) notice: Arc<BundleNotice>,
    progress: Progress,
    pub(super) is_expected: bool,
    fetch_count: u32,
    /// What the attempts have been charged.
    pub(super) fetched_per_mille: u64,
    next_fetch_ms: u64,
    forwarding_ms: u64,
    /// When the bundle next asks for a later cut, and when it stops.
    claim_times_ms: Option<Range<u64>>,
    /// When the aggregator is told which shards are missing. `None` afterwards.
    complaint_ms: Option<u64>,
    pub(super) has_complained: bool,
    /// When the aggregator is told which predecessors the cut still lacks. `None` afterwards.
    deferral_ms: Option<u64>,
    has_expanded_reduction: bool,
}

/// Returns the bytes from which the shards of `bundle` are made.
pub(super) fn encode_payload(bundle: &WellFormedBundle) -> Vec<u8> {
    let batches = bundle
        .batches
        .iter()
        .map(|batch| IndexedBatch(batch.header().index, CompactBatch::new(batch)));
    encode(&batches.collect::<CompactBundle>())
}

/// Returns the payer and the index of each predecessor of `batches` that is neither in the cut, nor locked,
/// nor among them. `None` if no valid bundle has these payers.
fn list_missing_heads(step: &Step, batches: &CompactBundle) -> Option<Vec<(AccountId, u64)>> {
    let chains = batches.chunk_by(|left, right| left.1.payer() == right.1.payer());
    let heads = chains.clone().map(|chain| (chain[0].1.payer(), chain[0].0.saturating_sub(1)));
    let is_valid = batches.len() <= MAX_BUNDLE_BATCHES
        && step.membership.registry.are_ordered_payers(heads.clone().map(|(payer, _)| payer))
        && chains.clone().all(|chain| chain.len() <= MAX_LOCKED_HEADERS);
    is_valid.then(|| {
        heads.filter(|&(payer, index)| index > step.state().get_locked_index(payer)).collect()
    })
}

/// Restores `batches`, whose predecessors the member must have. A wrong result matches no notice.
fn expand_bundle(step: &Step, recent: &RecentBatches, batches: &CompactBundle) -> Option<Bundle> {
    let (state, mut expanded) = (step.state(), Vec::<Arc<Batch>>::with_capacity(batches.len()));
    for IndexedBatch(index, batch) in batches {
        let (payer, cut) = (batch.payer(), state.cut());
        let Some(depth) = index.saturating_sub(cut.get_index(payer)).checked_sub(1) else {
            // Another aggregator may have had the batch certified meanwhile. The comparison keeps a
            // short message from standing for a large bundle, which would then be hashed.
            let applied = &recent.get(payer, *index)?.batch;
            expanded.push((CompactBatch::new(applied) == *batch).then(|| applied.clone())?);
            continue;
        };
        let parent = match depth.checked_sub(1) {
            None => None,
            Some(offset) => {
                Some(match expanded.last().filter(|last| last.header().payer == payer) {
                    Some(last) => last,
                    None => {
                        state.get_locked_chain(payer).batches.get(usize::try_from(offset).ok()?)?
                    }
                })
            }
        };
        expanded.push(Arc::new(match parent {
            Some(parent) => {
                // This derives the totals of locks from a snapshot.
                if parent.get_totals().is_none() {
                    state.get_locked_tip(payer);
                }
                batch.expand_after_batch(cut, parent)?
            }
            None => batch.expand(cut),
        }));
    }
    Some(Bundle { batches: expanded })
}

fn get_slow_path_ms(notice: &BundleNotice) -> u64 {
    let path_bytes = PATH_COPY_COUNT * u64::from(notice.layout.payload_bytes);
    SLOW_PATH_DELAY_MS + path_bytes / SLOW_LINK_BYTES_PER_MS
}

/// Returns the unit of the delays before repair, which adds to the congestion that may have delayed
/// the shards. The round time alone would not do: relays that withhold shards lengthen it.
fn get_repair_delay_ms(pacemaker: &Pacemaker, notice: &BundleNotice) -> u64 {
    pacemaker.get_round_ms().clamp(MIN_ROUND_MS, get_slow_path_ms(notice))
}

impl Announced {
    /// Without a `collector`, the bundle is only fetched.
    pub(super) fn new(
        step: &Step,
        pacemaker: &Pacemaker,
        topology: &Topology,
        aggregator: AccountId,
        is_expected: bool,
        notice: Arc<BundleNotice>,
        collector: Option<ShardCollector>,
    ) -> Self {
        let notice_ms = step.now_ms();
        let forwarding_ms = estimate_forwarding_ms(step, topology, &notice.layout);
        Self {
            aggregator,
            notice_ms,
            certificate: None,
            progress: collector.map_or(Progress::Fetching, Progress::Collecting),
            is_expected,
            fetch_count: 0,
            fetched_per_mille: 0,
            forwarding_ms,
            next_fetch_ms: notice_ms + (MAX_RESERVE_DELAY_FACTOR + 1) * forwarding_ms,
            claim_times_ms: None,
            complaint_ms: Some(notice_ms + pacemaker.get_timeout_ms()),
            has_complained: false,
            deferral_ms: Some(notice_ms + pacemaker.get_deferral_delay_ms()),
            has_expanded_reduction: false,
            notice,
        }
    }

    pub(super) fn is_collecting(&self) -> bool {
        matches!(self.progress, Progress::Collecting(_))
    }

    /// Returns whether relays on clear links would have completed the bundle lately.
    pub(super) fn are_shards_late(&self, now_ms: u64) -> bool {
        let late_ms = self.notice_ms + 2 * self.forwarding_ms;
        self.is_expected
            && self.is_collecting()
            && (late_ms..late_ms + SUSPICION_MS).contains(&now_ms)
    }

    /// Returns whether late or fetched shards are still likely to make a cut unnecessary. A cut is five times
    /// as large, in the member's log too, and would delay the next shards.
    pub(super) fn expects_shards(&self, step: &mut Step, decoded_ms: u64) -> bool {
        let end_ms = (decoded_ms + LATE_SHARD_TIMEOUT_MS).min(self.notice_ms + MAX_SHARD_WAIT_MS);
        let is_flowing = decoded_ms > self.notice_ms;
        !step.poll_deadline(if is_flowing { end_ms } else { self.notice_ms + MIN_SHARD_WAIT_MS })
    }

    /// Returns whether `shard` was the last one that decoding needed.
    pub(super) fn add_shard(&mut self, shard: &ReceivedShard) -> bool {
        if let Progress::Collecting(collector) = &mut self.progress
            && collector.add_shard(shard)
        {
            self.progress =
                match collector.restore_payload().and_then(|payload| decode(&payload).ok()) {
                    Some(batches) => Progress::Compact { batches, chain_version: None },
                    None => Progress::Fetching,
                };
            return true;
        }
        false
    }

    /// Returns whether a quorum has signed the bundle before its shards have arrived here.
    pub(super) fn is_overtaken(&self) -> bool {
        self.is_expected
            && self.certificate.is_some()
            && matches!(self.progress, Progress::Collecting(_))
    }

    /// Returns the decoded bundle once the cut has reached it. It has not been compared with the
    /// notice yet.
    pub(super) fn take_decoded(&mut self, step: &Step, recent: &RecentBatches) -> Option<Bundle> {
        let Progress::Compact { batches, chain_version, .. } = &mut self.progress else {
            return None;
        };
        if chain_version.replace(step.chain_version()) == Some(step.chain_version())
            || !list_missing_heads(step, batches)?.is_empty()
        {
            return None;
        }
        // Expansion hashes every payment and the notice is charged for it once, so it is not retried.
        let bundle = expand_bundle(step, recent, batches);
        let is_passed = |IndexedBatch(index, batch): &IndexedBatch| {
            *index <= step.state().cut().get_index(batch.payer())
        };
        self.progress = match bundle.is_none() && batches.iter().all(is_passed) {
            true => Progress::Passed,
            false => Progress::Fetching,
        };
        bundle
    }

    /// Returns the decoded bundle without the `omitted` payers, if only their predecessors are missing. The notice cannot
    /// confirm the result. Each notice gets one such expansion, so its sender causes at most twice the work that it is charged.
    pub(super) fn expand_reduction(
        &mut self,
        step: &Step,
        recent: &RecentBatches,
        omitted: &AccountSet,
    ) -> Option<Bundle> {
        let Progress::Compact { batches, .. } = &self.progress else { return None };
        if !self.is_expected || self.has_expanded_reduction {
            return None;
        }
        let missing_heads = list_missing_heads(step, batches)?;
        if missing_heads.is_empty() || missing_heads.iter().any(|it| !omitted.contains(it.0)) {
            return None;
        }
        self.has_expanded_reduction = true;
        let kept = batches.iter().filter(|it| !omitted.contains(it.1.payer()));
        expand_bundle(step, recent, &kept.cloned().collect())
    }

    /// Repairs the bundle as far as that is due. Returns whether it is still of use.
    pub(super) fn advance(
        &mut self,
        step: &mut Step,
        fetch_queue: &mut FetchQueue,
        pacemaker: &Pacemaker,
        topology: &Topology,
        hints: RepairHints,
    ) -> bool {
        let RepairHints { fetch_limit, decoded_ms, useful_source, awaits_predecessor, is_lossy } =
            hints;
        if matches!(self.progress, Progress::Passed) && self.certificate.is_some() {
            return false;
        }
        // On a congested link, shards are late but keep coming. Other relays would do no better.
        if let Progress::Collecting(collector) = &self.progress
            && self.complaint_ms.take_if(|due_ms| step.poll_deadline(*due_ms)).is_some()
            && decoded_ms < self.notice_ms
            && !pacemaker.is_overloaded()
        {
            let (digest, mask) = (self.notice.digest, collector.get_missing_mask());
            step.send(self.aggregator, AggregationMessage::MissingShards { digest, mask });
            self.has_complained = true;
        }
        if let Progress::Compact { batches, .. } = &self.progress
            && self.certificate.is_none()
            && self.deferral_ms.take_if(|due_ms| step.poll_deadline(*due_ms)).is_some()
            && let Some(heads) = list_missing_heads(step, batches)
        {
            let payers = heads.into_iter().map(|(payer, _)| payer).collect();
            step.send(
                self.aggregator,
                AggregationMessage::Defer { root: self.notice.root, payers },
            );
        }
        let is_decoded = matches!(self.progress, Progress::Compact { .. });
        let is_waiting = !pacemaker.is_overloaded()
            && (self.is_collecting() || is_decoded && awaits_predecessor)
            && self.expects_shards(step, decoded_ms);
        if !is_waiting && (is_decoded || self.certificate.is_some()) {
            // Late shards may yet show that the complaint was wrong.
            return self.claim_cut_if_due(step, fetch_queue, pacemaker) || self.has_complained;
        }
        if is_lossy && self.fetch_count == 0 {
            self.next_fetch_ms = self.notice_ms + 2 * self.forwarding_ms;
        }
        if !is_decoded
            && self.fetch_count < FETCH_ATTEMPT_COUNT
            && !pacemaker.is_overloaded()
            && step.poll_deadline(self.next_fetch_ms.max(fetch_limit.get_ready_ms()))
        {
            self.fetch_count += 1;
            tracing::debug!(attempt = self.fetch_count, is_lossy, "fetching a late bundle");
            let (request, per_mille) = self.create_request();
            fetch_limit.charge_units(step.now_ms(), per_mille);
            self.fetched_per_mille += per_mille;
            for source in self.select_sources(step, topology, useful_source, is_lossy).iter() {
                step.send(source, request.clone());
            }
            self.next_fetch_ms = step.schedule(match self.fetch_count + 1 {
                FETCH_ATTEMPT_COUNT => get_slow_path_ms(&self.notice),
                _ => get_repair_delay_ms(pacemaker, &self.notice),
            });
        }
        true
    }

    /// Returns a request for what the bundle lacks, and the thousandths of the bundle that this is.
    fn create_request(&self) -> (AggregationMessage, u64) {
        let digest = self.notice.digest;
        let Progress::Collecting(collector) = &self.progress else {
            return (AggregationMessage::FetchBundle(digest), 1_000);
        };
        let mask = collector.get_needed_mask();
        let per_mille = 1_000 * mask.count_ones() / u32::from(self.notice.layout.data_count);
        (AggregationMessage::FetchShards { digest, mask }, per_mille.into())
    }

    /// Asks for a cut that has the certified bundle, or the predecessors of the decoded one. Returns
    /// false once the cut has the bundle.
    fn claim_cut_if_due(
        &mut self,
        step: &mut Step,
        fetch_queue: &mut FetchQueue,
        pacemaker: &Pacemaker,
    ) -> bool {
        let times_ms = self.claim_times_ms.get_or_insert_with(|| {
            // A Byzantine member can show the certificate of its previous batch to the aggregator
            // alone, and the round then waits for this repair. A member that lacks most
            // predecessors is probably still receiving the previous bundle.
            let lacks_few = matches!(&self.progress, Progress::Compact { batches, .. }
                if list_missing_heads(step, batches).is_some_and(|heads| 2 * heads.len() <= batches.len()));
            let delay_ms =
                if lacks_few { FETCH_GRACE_MS } else { get_repair_delay_ms( pacemaker, &self.notice) };
            step.now_ms() + delay_ms..step.now_ms() + delay_ms + CLAIM_DURATION_MS
        });
        if times_ms.is_empty() || !step.poll_deadline(times_ms.start) {
            return true;
        }
        let cut = step.state().cut();
        let mut heads = step.membership.registry.accounts().filter_map(|payer| cut.get_head(payer));
        let reason = match &self.progress {
            Progress::Compact { batches, .. } => {
                FetchReason::Heads(list_missing_heads(step, batches).unwrap_or_default())
            }
            _ if heads.any(|head| head.certified.certificate.root == self.notice.root) => {
                return false;
            }
            _ => FetchReason::Unknown,
        };
        if self.is_expected {
            times_ms.start = step.schedule(URGENT_SPACING_MS);
            fetch_queue.push_front(self.aggregator, reason);
        } else {
            times_ms.start = times_ms.end;
            fetch_queue.push(self.aggregator, reason);
        }
        true
    }

    /// The quorum may be waiting for this member. The first two attempts go to near peers, except for
    /// a small share. The third goes to a far peer, and only the last to the aggregator. Each
    /// also asks the `useful_source` of an earlier copy, which answers at most once. If relays withhold, the
    /// whole neighborhood may lack the bundle, so each also asks far peers.
    fn select_sources(
        &self,
        step: &mut Step,
        topology: &Topology,
        useful_source: Option<AccountId>,
        is_lossy: bool,
    ) -> MemberSet {
        let mut peers = step.list_reachable_peers();
        peers.retain(|&peer| peer != self.aggregator);
        let sources = topology.list_repair_sources(peers);
        let is_far = self.fetch_count == FETCH_ATTEMPT_COUNT - 1
            || step.rng.random_range(0..sources.near.len() + FAR_FETCH_COUNT) < FAR_FETCH_COUNT;
        let far_peers = sources.list_far_peers();
        let peers = if is_far { &far_peers } else { &sources.near };
        let source = peers.choose(&mut step.rng).filter(|_| self.fetch_count < FETCH_ATTEMPT_COUNT);
        let source = source.copied().unwrap_or(self.aggregator);
        let extra_count = if is_lossy { LOSSY_FAR_SOURCE_COUNT } else { 0 };
        let extra = far_peers.sample(&mut step.rng, extra_count).copied();
        extra.chain(useful_source.filter(|&peer| peer != self.aggregator)).chain([source]).collect()
    }
}

#[cfg(test)]
mod tests {
    use kupari_types::Digest;
    use kupari_types::testing::TestNetwork;

    use super::super::shards::create_shards;
    use super::*;
    use crate::chain::Chain;

    #[test]
    fn bundle_with_an_unknown_parent_is_expanded_without_the_omitted_payers() {
        let (network, payers) = (TestNetwork::new(4, 0), [1, 2].map(AccountId));
        let step = Step::from_test_network(&network);
        let (recent, pacemaker) =
            (Chain::from_test_step(&step).recent, Pacemaker::new(&step.tuning, 4));
        let batches = payers.map(|payer| network.create_batch(step.state().cut(), payer, &[]));
        let compact = [0, 1].map(|it| IndexedBatch(1 + it as u64, CompactBatch::new(&batches[it])));
        let (layout, shards) = create_shards(&encode(&Vec::from(compact)), 1, 2);
        let (collector, digest) = (ShardCollector::new(&layout), Digest::default());
        let notice = Arc::new(BundleNotice { root: digest, digest, layout, sequence: 0 });
        let mut announced = Announced::new(
            &step,
            &pacemaker,
            &Topology::new(4),
            payers[0],
            true,
            notice,
            collector,
        );
        announced.add_shard(&shards[0].clone().into());
        assert_eq!(announced.take_decoded(&step, &recent), None);
        let expected = Bundle { batches: vec![batches[0].clone().into()] };
        for (omitted, expected) in [(0, None), (1, Some(expected)), (1, None)] {
            let omitted = AccountSet::from_iter([payers[omitted]]);
            assert_eq!(announced.expand_reduction(&step, &recent, &omitted), expected);
        }
    }

    #[test]
    fn expansion_waits_for_the_cut_and_is_attempted_once() {
        let (network, payer) = (TestNetwork::new(4, 0), AccountId(1));
        let step = Step::from_test_network(&network);
        let chain = &mut Chain::from_test_step(&step);
        let pacemaker = &mut Pacemaker::new(&step.tuning, step.membership.registry.account_count());
        let batch = CompactBatch::new(&network.create_batch(step.state().cut(), payer, &[]));
        // The head has index 0, and no batch with that index is ever retained.
        for (index, expected) in [(0, (false, false)), (1, (true, false)), (2, (false, true))] {
            let payload = encode(&vec![IndexedBatch(index, batch.clone())]);
            let (layout, shards) = create_shards(&payload, 1, 2);
            let (collector, digest) = (ShardCollector::new(&layout), Digest::default());
            let notice = Arc::new(BundleNotice { root: digest, digest, layout, sequence: 0 });
            let topology = &Topology::new(4);
            let mut announced =
                Announced::new(&step, pacemaker, topology, payer, true, notice, collector);
            announced.add_shard(&shards[0].clone().into());
            let is_decoded = announced.take_decoded(&step, &chain.recent).is_some();
            let is_waiting = matches!(announced.progress, Progress::Compact { .. });
            assert_eq!((is_decoded, is_waiting), expected, "index {index}");
        }
    }
}

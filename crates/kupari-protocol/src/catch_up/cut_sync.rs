//! Anti-entropy and catch-up: fetching the part of a peer's cut that the member lacks.
//!
//! A member that may have missed a ledger block asks for the peer's signed view too. It does not always
//! do so, because a view is a thousand times as large as the ledger's usual answer.

mod early_bundles;
mod light_gossip;
mod requests;
mod takeover;

use kupari_types::encoding::get_encoded_size;
use kupari_types::ledger::SignedView;
use kupari_types::{AccountId, MemberSet};
use rand::seq::IndexedRandom;

pub(crate) use self::early_bundles::EarlyBundle;
use self::early_bundles::EarlyBundles;
use self::light_gossip::LightGossip;
use self::requests::RequestScheduler;
use self::takeover::{Takeover, UrgentAnswers};
use crate::aggregation::Aggregation;
use crate::aggregation::topology::Topology;
use crate::catch_up::message::cut::MAX_UPDATE_BATCHES;
use crate::chain::Chain;
use crate::chain::apply::{CutChange, apply_bundle, is_unknown};
use crate::chain::fetch_queue::{FetchReason, list_head_indexes};
use crate::chain::pacemaker::{Pacemaker, TICKING_PAYER_COUNT};
use crate::chain::recent::AppliedBatch;
use crate::chain::rules::is_ahead_of_cut;
use crate::message::{CatchUpMessage, ChainMessage, CutRequest, CutScope, CutUpdate, LinkQuality};
use crate::scheduler::CHUNK_BYTES;
use crate::state::Recovery;
use crate::step::Step;

/// The largest answer to a request with [`CutScope::Small`].
const MAX_SMALL_UPDATE_BYTES: usize = 16 << 10;
/// An answer ends with the payer that exceeds this size, and omits a larger view.
pub(super) const MAX_PAGE_BYTES: usize = 6 << 20;
/// An answer to a request for all batches is compact if it would have more than both of these.
const FULL_BATCHES_PER_PAYER: usize = 6;
const MIN_FULL_BATCH_COUNT: usize = 128;
/// How long the verification of an answer holds back the next request.
const MAX_VERIFICATION_WAIT_MS: u64 = 1_000;

#[derive(Default)]
pub(crate) struct CutSync {
    pub requests: RequestScheduler,
    pub early_bundles: EarlyBundles,
    /// The chain version that no early bundle had been reached at.
    checked_chain_version: u64,
    /// The heads at the previous gossip. A peer that lacks one of these has really missed it,
    /// rather than having it in transit.
    aged_heads: Vec<(AccountId, u64)>,
    light_gossip: LightGossip,
    next_gossip_ms: u64,
    verifying_until_ms: u64,
    /// The first few peers to connect are asked at once: the member has just been away.
    first_connected: MemberSet,
    takeover: Takeover,
    urgent_answers: UrgentAnswers,
}

impl CutSync {
    pub fn handle_connected(&mut self, step: &Step, chain: &mut Chain, peer: AccountId) {
        self.urgent_answers.handle_connected(step.now_ms(), peer);
        if self.first_connected.len() < 2 && self.first_connected.insert(peer) {
            chain.fetch_queue.push(peer, FetchReason::Unknown);
        }
    }

    /// Returns whether the node has taken over so lately that its delays say nothing about its link.
    pub fn is_takeover_recent(&self, now_ms: u64) -> bool {
        self.takeover.is_recent(now_ms)
    }

    /// Notes that the member has applied a bundle of honest payers.
    pub fn handle_applied_bundle(&mut self, now_ms: u64, chain: &mut Chain) {
        if self.takeover.is_behind(now_ms) {
            chain.fetch_queue.remove_unnamed();
            self.requests.cancel_claimant_request();
        }
        self.takeover.handle_applied_bundle();
        self.requests.handle_applied_bundle();
    }

    /// Notes that an update is finished, and whether it has advanced the cut.
    pub fn handle_update(&mut self, now_ms: u64, is_useful: bool) {
        self.takeover.handle_update(now_ms, is_useful);
    }

    /// Packs the `update` for `peer`, and makes it urgent if that is a new leader of the same site.
    pub fn prepare_answer(
        &mut self,
        step: &Step,
        topology: &Topology,
        peer: AccountId,
        update: &mut CutUpdate,
    ) {
        if step.is_version_9_active() {
            update.pack_batches();
        }
        let byte_count = get_encoded_size(update);
        update.is_urgent = byte_count > CHUNK_BYTES
            && self.urgent_answers.admit_answer(step.now_ms(), peer, byte_count)
            && topology.has_spare_bandwidth(step.member)
            && !topology.list_neighbors(vec![peer]).is_empty();
    }

    /// Notes that an answer needs further steps to verify, or that such an answer is finished.
    pub fn set_verifying(&mut self, now_ms: u64, is_verifying: bool) {
        self.verifying_until_ms = if is_verifying { now_ms + MAX_VERIFICATION_WAIT_MS } else { 0 };
    }

    /// Applies one early bundle that the cut has reached. Returns `None` if there is none.
    pub fn apply_early_bundle(&mut self, step: &mut Step, chain: &mut Chain) -> Option<CutChange> {
        if self.checked_chain_version == step.chain_version() {
            return None;
        }
        let reached =
            self.early_bundles.pop_reached(|batches| is_ahead_of_cut(step, chain, batches));
        let Some(EarlyBundle { aggregator, bundle, certificate }) = reached else {
            self.checked_chain_version = step.chain_version();
            return None;
        };
        if bundle.batches.iter().all(|batch| step.is_applied(batch)) {
            return Some(CutChange::default());
        }
        let tree = bundle.build_tree();
        Some(
            apply_bundle(step, chain, aggregator, &bundle, &tree, &certificate).unwrap_or_default(),
        )
    }

    pub fn advance(
        &mut self,
        step: &mut Step,
        chain: &mut Chain,
        pacemaker: &mut Pacemaker,
        topology: &Topology,
    ) {
        self.takeover.start(step, pacemaker);
        pacemaker.set_behind(self.takeover.is_behind(step.now_ms()));
        if step
            .poll_deadline(self.verifying_until_ms.max(self.takeover.get_ready_ms(step.now_ms())))
            && step.poll_deadline(self.requests.get_deadline_ms(&chain.fetch_queue))
        {
            self.send_request(step, chain, topology);
            step.wake_at(self.requests.get_deadline_ms(&chain.fetch_queue));
        }
        if self.takeover.is_recent(step.now_ms()) {
            self.requests.clear_overload();
        }
        let gets_no_shards = topology.get_quality(step.member) == LinkQuality::Overloaded;
        let is_overloaded = self.requests.is_overloaded() || gets_no_shards;
        pacemaker.set_overloaded(is_overloaded, self.requests.get_update_duration_ms());
        if step.poll_deadline(self.next_gossip_ms) {
            self.next_gossip_ms = step.schedule(step.tuning.gossip_ms);
            let light_heads = self.light_gossip.select_heads(step, chain);
            let cut = step.state().cut();
            let heads =
                step.membership.registry.accounts().map(|payer| (payer, cut.get_index(payer)));
            let aged_heads =
                std::mem::replace(&mut self.aged_heads, heads.chain(light_heads).collect());
            let peer = step.list_reachable_peers().choose(&mut step.rng).copied();
            if let Some(peer) = peer.filter(|_| chain.get_voter(step).is_view_stale()) {
                chain.fetch_queue.push(peer, FetchReason::Unknown);
            }
            if let Some(peer) = peer.filter(|_| !aged_heads.is_empty()) {
                step.send(peer, ChainMessage::Announce(aged_heads));
            }
        }
    }

    fn send_request(&mut self, step: &mut Step, chain: &mut Chain, topology: &Topology) {
        let (now_ms, peers) = (step.now_ms(), step.list_reachable_peers());
        let mut claims = std::mem::take(&mut chain.fetch_queue);
        claims.remove_obsolete(step.state().cut(), |peer| peers.contains(&peer));
        let sources = topology.list_repair_sources(peers);
        let request = self.requests.poll_request(now_ms, &mut claims, &sources, &mut step.rng);
        chain.fetch_queue = claims;
        if let Some((peer, scope)) = request {
            tracing::debug!(peer = peer.0, ?scope, "asking for a cut");
            if self.takeover.is_behind(now_ms) {
                // The claims remain, and lead to further requests until a live bundle is applied.
                self.requests.cancel_claimant_request();
                self.takeover.handle_request(now_ms);
            }
            let mut indexes = list_head_indexes(step);
            indexes.raise_indexes(chain.pages.iter_indexes());
            let needs_view = chain.fetch_queue.is_view_requested(now_ms)
                || step.state().recovery() == Some(Recovery::Locks)
                || chain.get_voter(step).is_view_stale();
            let view_height = needs_view.then_some(step.state().ledger().height);
            step.send(peer, CatchUpMessage::CutRequest(CutRequest { indexes, scope, view_height }));
        }
    }
}

/// Returns whether `update` has a new head from a bundle of several payers that nobody has sent to the member.
pub(crate) fn has_hidden_bundle(
    step: &Step,
    aggregation: &Aggregation,
    update: &CutUpdate,
) -> bool {
    let entry_heads = update.entries.iter().map(|entry| &entry.head);
    update.batches.iter().map(|(head, _)| head).chain(entry_heads).any(|head| {
        usize::from(head.certified.proof.leaf_count) >= TICKING_PAYER_COUNT
            && step.membership.registry.contains(head.header().payer)
            && is_unknown(step, head)
            && !aggregation.has_seen_bundle(step, &head.certified.certificate.root)
    })
}

/// Returns everything by which the cut is ahead of the checked `request`. The asker's cut merged with
/// this one is solvent, so it can apply the answer whole, once it has every [page](crate::chain::pages).
///
/// A small answer omits each payer's latest batches that this member has certified as an aggregator. The asker
/// gets those bundles anyway, and under load they would crowd out the parents that it cannot get elsewhere.
pub(crate) fn create_update(
    step: &Step,
    chain: &Chain,
    aggregation: &Aggregation,
    request: &CutRequest,
) -> CutUpdate {
    let (cut, mut update) = (step.state().cut(), CutUpdate::default());
    let mut payers = Vec::from_iter(request.indexes.iter_payers_ahead(cut));
    // Under load the first payers change again between two pages, so each page starts elsewhere.
    if payers.last().is_some_and(|payer| payer.is_light()) {
        let start = step.now_ms().wrapping_mul(0x9E37_79B9) as usize % payers.len();
        payers.rotate_left(start);
    }
    // The requester cannot know how far behind it is, and seconds of batches would block a slow link for long.
    let count_retained =
        |&payer: &AccountId| chain.recent.iter_from(payer, request.indexes.get(payer) + 1).len();
    let payer_count = payers.len().max(step.membership.registry.account_count());
    let max_count = (FULL_BATCHES_PER_PAYER * payer_count).max(MIN_FULL_BATCH_COUNT);
    let is_compact = request.scope == CutScope::Compact
        || request.scope == CutScope::Full
            && payers.iter().map(count_retained).sum::<usize>() > max_count;
    let mut byte_count = 0;
    for payer in payers {
        if request.scope == CutScope::Small && byte_count > MAX_SMALL_UPDATE_BYTES {
            return CutUpdate::default();
        } else if byte_count > MAX_PAGE_BYTES {
            break;
        }
        let index = request.indexes.get(payer);
        let missing_count = cut.get_index(payer) - index;
        let iter_retained = || chain.recent.iter_from(payer, index + 1);
        let count_batch_bytes = || -> usize {
            let sizes = iter_retained()
                .map(|applied| get_encoded_size(&(&applied.head, applied.batch.payments())));
            sizes.sum()
        };
        let count_entry_bytes = || get_encoded_size(&cut.get_entry(payer));
        if iter_retained().len() as u64 != missing_count
            || update.batches.len() + iter_retained().len() > MAX_UPDATE_BATCHES
            || is_compact && count_entry_bytes() < count_batch_bytes()
            || count_batch_bytes() > MAX_PAGE_BYTES / 2
        {
            byte_count += count_entry_bytes();
            update.entries.extend(cut.get_entry(payer));
        } else {
            let is_own = |applied: &&AppliedBatch| {
                request.scope == CutScope::Small
                    && aggregation
                        .has_certified(step.member, &applied.head.certified.certificate.root)
            };
            let own_count = iter_retained().rev().take_while(is_own).count();
            let batches = iter_retained()
                .take(iter_retained().len() - own_count)
                .map(|applied| (applied.head.clone(), applied.batch.payments().clone()));
            update.batches.extend(batches.inspect(|batch| byte_count += get_encoded_size(batch)));
        }
    }
    update.entries.sort_by_key(|entry| entry.payer());
    update.batches.sort_by_key(|(head, _)| head.header().payer);
    let view = step.state().ledger();
    if let Some(height) = request.view_height.filter(|&height| height < view.height)
        && let Some(signed) = step.state().get_observed_view().to_signed()
    {
        let signed = match view.light.count() {
            0 => SignedView::Whole(signed.into()),
            _ => SignedView::create_changed(&signed, view.lineage.get_block_id(height)),
        };
        update.view = Some(signed).filter(|signed| get_encoded_size(signed) <= MAX_PAGE_BYTES);
    }
    let is_too_large =
        request.scope == CutScope::Small && get_encoded_size(&update) > MAX_SMALL_UPDATE_BYTES;
    if is_too_large { CutUpdate::default() } else { update }
}

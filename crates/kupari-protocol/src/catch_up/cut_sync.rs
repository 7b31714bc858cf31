//! Anti-entropy and catch-up: fetching the part of a peer's cut that the member lacks.
//!
//! A member that may have missed a ledger block asks for the peer's signed view too. It does not always
//! do so, because a view is a thousand times as large as the ledger's usual answer.

mod early_bundles;
mod requests;

use kupari_types::encoding::get_encoded_size;
use kupari_types::{Batch, CertifiedHeader, MemberId, MemberSet};
use rand::seq::IndexedRandom;

pub(crate) use self::early_bundles::EarlyBundle;
use self::early_bundles::EarlyBundles;
use self::requests::RequestScheduler;
pub(crate) use self::requests::URGENT_SPACING_MS;
use crate::chain::apply::{apply_bundle, apply_locks};
use crate::chain::fetch_queue::FetchReason;
use crate::chain::rules::is_ahead_of_cut;
use crate::message::{CatchUpMessage, ChainMessage, CutRequest, CutScope, CutUpdate, LinkQuality};
use crate::step::context::Context;
use crate::step::invalid::{InvalidData, check_payer_order};

/// The largest answer to a request with [`CutScope::Small`].
const MAX_SMALL_UPDATE_BYTES: usize = 4 << 10;
/// The most batches in an answer. Further payers get an entry.
pub(crate) const MAX_UPDATE_BATCHES: usize = 4_096;
/// How long the verification of an answer holds back the next request.
const MAX_VERIFICATION_WAIT_MS: u64 = 1_000;

#[derive(Default)]
pub(crate) struct CatchUp {
    pub requests: RequestScheduler,
    pub early_bundles: EarlyBundles,
    /// The cut version that no early bundle had been reached at.
    checked_cut_version: u64,
    /// The heads at the previous gossip. A peer that lacks one of these has really missed it,
    /// rather than having it in transit.
    aged_heads: Vec<(MemberId, u64)>,
    next_gossip_ms: u64,
    verifying_until_ms: u64,
    /// The first few peers to connect are asked at once: the member has just been away.
    first_connected: MemberSet,
}

impl CatchUp {
    pub fn handle_connected(&mut self, context: &mut Context, peer: MemberId) {
        if self.first_connected.len() < 2 && self.first_connected.insert(peer) {
            context.fetch_queue.push(peer, FetchReason::Unknown);
        }
    }

    /// Notes that an answer needs further steps to verify, or that such an answer is finished.
    pub fn set_verifying(&mut self, now_ms: u64, is_verifying: bool) {
        self.verifying_until_ms = if is_verifying { now_ms + MAX_VERIFICATION_WAIT_MS } else { 0 };
    }

    /// Applies one early bundle that the cut has reached. Returns whether there was one.
    pub fn apply_early_bundle(&mut self, context: &mut Context) -> bool {
        if self.checked_cut_version == context.cut_version() {
            return false;
        }
        let reached = self.early_bundles.pop_reached(|batch| is_ahead_of_cut(context, batch));
        let Some(EarlyBundle { aggregator, bundle, certificate }) = reached else {
            self.checked_cut_version = context.cut_version();
            return false;
        };
        if !bundle.batches.iter().all(|batch| context.is_applied(batch))
            && let Err(InvalidData(reason)) =
                apply_bundle(context, &bundle, &bundle.build_tree(), &certificate)
        {
            context.ban(aggregator, reason);
        }
        true
    }

    pub fn advance(&mut self, context: &mut Context) {
        if context.poll_deadline(self.verifying_until_ms)
            && context.poll_deadline(self.requests.get_deadline_ms(&context.fetch_queue))
        {
            self.send_request(context);
            context.wake_at(self.requests.get_deadline_ms(&context.fetch_queue));
        }
        let gets_no_shards =
            context.topology.get_quality(context.member) == LinkQuality::Overloaded;
        context.cadence.set_overloaded(self.requests.is_overloaded() || gets_no_shards);
        if context.poll_deadline(self.next_gossip_ms) {
            self.next_gossip_ms = context.schedule(context.tuning.gossip_ms);
            let cut = context.state().cut();
            let heads = context.committee.members().map(|payer| (payer, cut.get_index(payer)));
            let aged_heads = std::mem::replace(&mut self.aged_heads, heads.collect());
            let peer = context.list_reachable_peers().choose(&mut context.rng).copied();
            if let Some(peer) = peer.filter(|_| context.get_voter().is_view_stale()) {
                context.fetch_queue.push(peer, FetchReason::Unknown);
            }
            if let Some(peer) = peer.filter(|_| !aged_heads.is_empty()) {
                context.send(peer, ChainMessage::Announce(aged_heads));
            }
        }
    }

    fn send_request(&mut self, context: &mut Context) {
        let (now_ms, peers) = (context.now_ms(), context.list_reachable_peers());
        let mut claims = std::mem::take(&mut context.fetch_queue);
        claims.remove_obsolete(context.state().cut(), |peer| peers.contains(&peer));
        let sources = context.topology.list_repair_sources(peers);
        let request = self.requests.poll_request(now_ms, &mut claims, &sources, &mut context.rng);
        context.fetch_queue = claims;
        if let Some((peer, scope)) = request {
            tracing::debug!(peer = peer.0, ?scope, "asking for a cut");
            let indexes = list_head_indexes(context);
            let needs_view = context.fetch_queue.is_view_requested(now_ms)
                || context.get_voter().is_view_stale();
            let view_height = needs_view.then_some(context.state().ledger().height);
            context
                .send(peer, CatchUpMessage::CutRequest(CutRequest { indexes, scope, view_height }));
        }
    }
}

/// Notes that the member cannot endorse `batch` yet. If it has the parent, it lacks a block or funds.
pub(crate) fn note_deferred_batch(context: &mut Context, batch: &Batch) {
    if batch.header().index.saturating_sub(1)
        == context.state().cut().get_index(batch.header().payer)
    {
        context.fetch_queue.request_view(context.now.monotonic_ms);
    }
}

/// Returns the index of each payer's head, in member order.
pub(crate) fn list_head_indexes(context: &Context) -> Vec<u64> {
    context.committee.members().map(|payer| context.state().cut().get_index(payer)).collect()
}

/// Queues a request to `peer` if one of the `heads` that it claims is ahead of the cut.
/// Returns whether one is.
pub(crate) fn handle_announcement(
    context: &mut Context,
    peer: MemberId,
    mut heads: Vec<(MemberId, u64)>,
) -> Result<bool, InvalidData> {
    check_payer_order(context, heads.iter().map(|&(payer, _)| payer))?;
    heads.retain(|&(payer, index)| index > context.state().cut().get_index(payer));
    let is_ahead = !heads.is_empty();
    if is_ahead {
        context.fetch_queue.push(peer, FetchReason::Heads(heads));
    }
    Ok(is_ahead)
}

/// Returns everything by which the cut is ahead of the checked `request`. The asker's cut merged with
/// this one is solvent, so it can apply the answer whole.
pub(crate) fn create_update(context: &Context, request: &CutRequest) -> CutUpdate {
    let (cut, mut update) = (context.state().cut(), CutUpdate::default());
    for payer in context.committee.members() {
        let index = request.indexes[payer.index()];
        let missing_count = cut.get_index(payer).saturating_sub(index);
        if missing_count == 0 {
            continue;
        }
        let iter_retained = || context.recent.iter_from(payer, index + 1);
        let is_entry_smaller = || {
            let sizes = iter_retained()
                .map(|applied| get_encoded_size(&(&applied.head, applied.batch.payments())));
            get_encoded_size(&cut.get_entry(payer)) < sizes.sum()
        };
        if iter_retained().len() as u64 != missing_count
            || update.batches.len() + iter_retained().len() > MAX_UPDATE_BATCHES
            || request.scope == CutScope::Compact && is_entry_smaller()
        {
            update.entries.extend(cut.get_entry(payer));
        } else {
            let batches = iter_retained()
                .map(|applied| (applied.head.clone(), applied.batch.payments().clone()));
            update.batches.extend(batches);
        }
    }
    if request.view_height.is_some_and(|height| height < context.state().ledger().height) {
        update.view = context.state().get_observed_view().to_signed().map(Box::new);
    }
    let is_too_large =
        request.scope == CutScope::Small && get_encoded_size(&update) > MAX_SMALL_UPDATE_BYTES;
    if is_too_large { CutUpdate::default() } else { update }
}

/// Applies the member's lock if `certified` is for it, and tells `peer` if the cut now has it.
pub(crate) fn handle_certified(
    context: &mut Context,
    peer: MemberId,
    certified: CertifiedHeader,
) -> Result<(), InvalidData> {
    let (payer, index) = (certified.header.payer, certified.header.index);
    if !context.committee.contains(payer) {
        return Err(InvalidData("header of an unknown payer"));
    }
    let chain = context.state().get_locked_chain(payer);
    if let Some(locks) = chain.find_prefix(&certified.header.compute_digest()).map(<[_]>::to_vec) {
        let result = context.verifier.verify_header(&certified);
        result.map_err(|_| InvalidData("invalid certificate"))?;
        apply_locks(context, &locks, certified)?;
    }
    if index <= context.state().cut().get_index(payer) {
        context.send(peer, ChainMessage::Announce(vec![(payer, index)]));
    }
    Ok(())
}

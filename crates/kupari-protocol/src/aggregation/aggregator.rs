//! Bundles submitted batches and collects their endorsements.
//!
//! Nobody trusts an aggregator: endorsers check everything again. Every member runs this role all
//! the time.
//!
//! # Why a payer cannot spoil the others' bundle
//!
//! While f members endorse nothing, two honest objections fail a bundle. The objectors lock the other
//! payers' batches, and the aggregator asks for an endorsement of the bundle without the payers that
//! they name. Such a reduction adds no batch, so no further payer can spoil it. An omitted payer is
//! excluded from later bundles, and collects its own quorum in a bundle that has nobody else's batch.

mod delegation;
mod round;
mod solo;
mod standby;
mod suspects;
#[cfg(test)]
mod tests;
mod ticker;

use std::collections::BTreeMap;
use std::sync::Arc;

use kupari_types::crypto::Endorsement;
use kupari_types::{
    AccountId, AccountSet, Batch, Certificate, Digest, Epoch, Header, Membership, ShareLimits,
};

use self::delegation::Delegation;
use self::round::{BundleRound, Origin};
use self::solo::SoloRounds;
use self::standby::Standby;
use self::suspects::Suspects;
use self::ticker::Ticker;
use super::endorser::MAX_REDUCTION_COUNT;
use super::queue::SubmissionQueue;
use super::ranking::Ranking;
use super::relay::Relay;
use super::shares::ShareCheck;
use crate::chain::Chain;
use crate::chain::fetch_queue::{FetchReason, note_deferred_batch};
use crate::chain::pacemaker::{BUSY_PAYER_COUNT, Pacemaker};
use crate::chain::rules::{Validation, validate_batch};
use crate::chain::verified::VerifiedCertificate;
use crate::message::{AggregationMessage, Bundle, ChainMessage, Objection, PeerMessage};
use crate::safety::iter_chains;
use crate::step::Step;
use crate::step::invalid::{InvalidData, check_batch};

/// Late rounds stay open, because late endorsements can still complete them.
const MAX_LATE_ROUND_COUNT: usize = 8;
/// The most batches of light accounts in open rounds, of which one bundle has at most half. Their rate thus follows
/// what the members can do, and a member's bundle waits behind no more than these.
const MAX_OPEN_LIGHT_COUNT: usize = 4_096;
/// The most submissions whose signatures are verified together.
const MAX_UNVERIFIED_COUNT: usize = 64;
/// The bytes of batches that are bundled. Every member receives and stores them, and accomplices can
/// pay each other for free. The spare rate is that of about 400,000 payments per second.
pub(crate) const BUNDLE_BYTE_LIMITS: ShareLimits = ShareLimits {
    reserved_per_second: 3 << 20,
    reserved_burst: 20 << 10,
    spare_per_second: 2 << 20,
};

/// Returns whether an honest sender may know another key for `header`, because one of the two lacks a block.
/// A payer signs with the key of its link, which the verifier's roster has even if the observed view lacks it.
fn is_key_uncertain(step: &Step, chain: &Chain, header: &Header) -> bool {
    let Header { payer, .. } = *header;
    let count_keys = |membership: &Membership| membership.registry.iter_signing_keys(payer).count();
    count_keys(chain.verifier.membership()) > count_keys(&step.membership)
        || !step.state().ledger().has_started_generation(payer, header.generation())
        || step.membership.registry.find_first_epoch(payer, header.generation()).is_none()
}

pub(crate) struct Aggregator {
    /// The submissions of this step, with their senders.
    unverified: Vec<(AccountId, Arc<Batch>)>,
    queue: SubmissionQueue,
    /// By payer, the index of the latest batch that it has queued in this step.
    unanswered: BTreeMap<AccountId, u64>,
    pub solo_rounds: SoloRounds,
    /// Oldest first.
    rounds: Vec<BundleRound>,
    suspects: Suspects,
    standby: Standby,
    /// By payer, the highest index in a certified bundle of this aggregator.
    certified_indexes: BTreeMap<AccountId, u64>,
    ticker: Ticker,
    /// The number of key changes under which `queue` is verified.
    key_change_count: usize,
    pub delegation: Delegation,
}

impl Aggregator {
    pub fn new(step: &Step) -> Self {
        Self {
            key_change_count: step.membership.roster().key_changes().len(),
            unverified: Vec::new(),
            queue: SubmissionQueue::new(step.membership.registry.account_count()),
            unanswered: BTreeMap::new(),
            solo_rounds: SoloRounds::default(),
            rounds: Vec::new(),
            suspects: Suspects::default(),
            standby: Standby::default(),
            certified_indexes: BTreeMap::new(),
            ticker: Ticker::default(),
            delegation: Delegation::default(),
        }
    }

    pub fn add_accounts(&mut self, account_count: usize) {
        self.queue.add_accounts(account_count);
    }

    /// Checks `batch` for a conflict, and queues it if it `is_accepted`.
    pub fn handle_submit(
        &mut self,
        step: &mut Step,
        chain: &mut Chain,
        from: AccountId,
        batch: Arc<Batch>,
        is_accepted: bool,
    ) -> Result<(), InvalidData> {
        check_batch(step, &batch)?;
        let (payer, index) = (batch.header().payer, batch.header().index);
        match validate_batch(step, chain, &batch) {
            Validation::Invalid => return Err(InvalidData("invalid batch")),
            Validation::Conflict(other) => chain.check_double_spend(step, &other, batch.signed()),
            Validation::Behind
                if is_accepted && from != step.member && !self.has_parent(&batch) =>
            {
                note_deferred_batch(step, chain, &batch);
                // A new leader gets such a batch of every payer, and one update ends all those claims.
                let parent_index = index.saturating_sub(1);
                let reason = match parent_index > step.state().get_locked_index(payer) {
                    true => FetchReason::Heads(vec![(payer, parent_index)]),
                    false => FetchReason::Unknown,
                };
                chain.fetch_queue.push(from, reason)
            }
            _ => {}
        }
        // The sender may have seen the block that opened this account.
        if !step.membership.registry.is_payer(payer) {
            return Ok(());
        }
        if step.is_applied(&batch) {
            step.send(from, ChainMessage::Announce(vec![(payer, index)]));
            return Ok(());
        }
        if is_accepted && !self.queue.contains(&batch) {
            self.unverified.push((from, batch));
        }
        if self.unverified.len() >= MAX_UNVERIFIED_COUNT {
            self.verify_submissions(step, chain);
        }
        Ok(())
    }

    /// Returns whether the parent of `batch` has been submitted too.
    fn has_parent(&self, batch: &Batch) -> bool {
        self.queue.has_parent(batch)
            || self.unverified.iter().any(|(_, other)| *other.digest() == batch.header().previous)
    }

    /// Queues the submissions whose signatures are valid. One batch verification takes a third of
    /// the time of single ones, so an aggregator that falls behind a wave catches up.
    fn verify_submissions(&mut self, step: &mut Step, chain: &mut Chain) {
        // A frozen key may have signed for the generation after its seal.
        let key_changes = step.membership.roster().key_changes();
        let known_count = std::mem::replace(&mut self.key_change_count, key_changes.len());
        key_changes.iter().skip(known_count).for_each(|it| self.queue.remove_chain(it.account));
        let submissions = std::mem::take(&mut self.unverified);
        let batches = submissions.iter().map(|(_, batch)| batch.as_ref());
        let are_all_valid = Batch::verify_signatures(&step.membership, batches);
        for (from, batch) in submissions {
            if step.peers.is_banned(from, step.now_ms()) {
                continue;
            }
            if are_all_valid || batch.signed().verify(&step.membership) {
                let Header { payer, index, .. } = *batch.header();
                if self.queue.insert_batch(step, chain, from, batch) && from == payer {
                    self.unanswered.insert(payer, index);
                }
            } else if !is_key_uncertain(step, chain, batch.header()) {
                step.ban(from, "invalid payer signature");
            }
        }
    }

    pub fn handle_endorsement(
        &mut self,
        step: &mut Step,
        ranking: &Ranking,
        from: AccountId,
        root: &Digest,
        epoch: Epoch,
        endorsement: Endorsement,
    ) {
        if let Some(certificate) = self.delegation.handle_share(step, from, root) {
            let time_ms = ranking.get_time_ms(step);
            step.send(from, AggregationMessage::Certificate { certificate, time_ms });
        } else if let Some(round) = self.rounds.iter_mut().find(|round| round.root == *root) {
            round.shares.add(&step.membership, from, epoch, endorsement);
        }
    }

    /// Ends the delegated round of a collector's verified `certificate`.
    pub fn handle_collected_certificate(
        &mut self,
        step: &mut Step,
        certificate: &Arc<Certificate>,
        time_ms: u64,
    ) {
        let Some(late_members) = self.delegation.finish_round(certificate) else { return };
        for member in late_members.iter() {
            step.send(
                member,
                AggregationMessage::Certificate { certificate: certificate.clone(), time_ms },
            );
        }
        if let Some(index) = self.rounds.iter().position(|round| round.root == certificate.root) {
            let round = self.rounds.remove(index);
            self.note_certified_round(step, &round);
        }
    }

    fn note_certified_round(&mut self, step: &Step, round: &BundleRound) {
        tracing::debug!(
            batch_count = round.bundle.batches.len(),
            duration_ms = step.now_ms() - round.started_ms,
            "certified a bundle"
        );
        self.suspects.release_payers(&round.suspected_payers);
        for header in round.bundle.batches.iter().map(|batch| batch.header()) {
            let index = self.certified_indexes.entry(header.payer).or_default();
            *index = header.index.max(*index);
        }
    }

    pub fn handle_refusal(
        &mut self,
        step: &mut Step,
        chain: &mut Chain,
        from: AccountId,
        root: &Digest,
        objections: Vec<Objection>,
    ) -> Result<(), InvalidData> {
        let Some(round) = self.rounds.iter_mut().find(|round| round.root == *root) else {
            return Ok(());
        };
        round.handle_refusal(step, chain, from, objections)
    }

    pub fn handle_deferral(&mut self, from: AccountId, root: &Digest, payers: &AccountSet) {
        if let Some(round) = self.rounds.iter_mut().find(|round| round.root == *root) {
            round.note_deferral(from, payers);
        }
    }

    /// Returns the new bundles, for the relay to send.
    pub fn advance(
        &mut self,
        step: &mut Step,
        chain: &mut Chain,
        pacemaker: &Pacemaker,
        ranking: &Ranking,
    ) -> Vec<Arc<Bundle>> {
        // Light batches arrive one by one and get no answer, so they wait for the tick to be verified together.
        if self.queue.is_empty()
            || self.ticker.poll_tick(step)
            || self.unverified.iter().any(|(_, batch)| !batch.header().payer.is_light())
            || self.key_change_count != step.membership.roster().key_changes().len()
        {
            self.verify_submissions(step, chain);
        }
        for index in 0..self.rounds.len() {
            self.advance_round(step, pacemaker, index);
        }
        let late_count = self.rounds.iter().filter(|round| round.deadline_ms.is_none()).count();
        let excess_count = late_count.saturating_sub(MAX_LATE_ROUND_COUNT);
        self.rounds.extract_if(.., |round| round.deadline_ms.is_none()).take(excess_count).count();
        if self.queue.is_empty() {
            self.ticker.cancel_tick();
        } else {
            // A certificate in the loopback has yet to start the next wave.
            let is_idle = self.rounds.iter().all(|round| round.deadline_ms.is_none())
                && !step.loopback.iter().any(|it| {
                    matches!(it, PeerMessage::Aggregation(AggregationMessage::Certificate { .. }))
                });
            self.ticker.schedule_tick(
                step,
                pacemaker,
                ranking,
                is_idle,
                !self.unanswered.is_empty(),
                || self.queue.count_waiting_payers(),
            );
        }
        // Without an answer, payers leave an aggregator that cannot bundle sooner. A wave needs no phase.
        let is_blocked = chain.get_endorsement_blocker(step).is_some();
        let is_answered = !is_blocked && pacemaker.get_wave(step.now_ms()).is_none();
        for (payer, index) in
            std::mem::take(&mut self.unanswered).into_iter().filter(|_| is_answered)
        {
            if let Some(report) = self.ticker.poll_report(step.now_ms(), payer) {
                step.send(payer, AggregationMessage::Queued { index, report });
            }
        }
        // The member's own certificate or bundle may still be in the loopback.
        let is_unsettled = |message: &PeerMessage| {
            !matches!(message, PeerMessage::Aggregation(AggregationMessage::Queued { .. }))
        };
        if is_blocked || step.is_backlogged() || step.loopback.iter().any(is_unsettled) {
            return Vec::new();
        }
        let mut shared = self.take_shared_batches(step, chain, pacemaker, ranking);
        // Any number of light accounts may split their locks, which must not fail the members' bundle.
        let light =
            shared.split_off(shared.partition_point(|batch| !batch.header().payer.is_light()));
        let chains = [shared, light, self.solo_rounds.take_batches(step, chain, pacemaker)];
        let bundles = chains.into_iter().filter(|batches| !batches.is_empty());
        let bundles = Vec::from_iter(bundles.map(|batches| Arc::new(Bundle { batches })));
        bundles.iter().for_each(|bundle| self.start_round(step, pacemaker, bundle.clone(), None));
        bundles
    }

    /// Returns the certificates that it has formed and sent.
    pub fn collect_shares(
        &mut self,
        step: &mut Step,
        ranking: &Ranking,
        relay: &Relay,
    ) -> Vec<VerifiedCertificate> {
        let (mut certificates, mut index) = (Vec::new(), 0);
        let searching_root = self.select_searching_round(step);
        while let Some(round) = self.rounds.get_mut(index) {
            index += 1;
            if round.shares.is_searching() && Some(round.root) != searching_root {
                continue;
            }
            match round.shares.check_shares(&step.membership, &round.root, |signer| {
                relay.is_recent_signer(signer)
            }) {
                ShareCheck::Waiting => continue,
                ShareCheck::Checked => {}
                ShareCheck::Faulty(member) => step.ban(member, "invalid endorsement"),
                ShareCheck::Certified(certificate) => {
                    index -= 1;
                    let round = self.rounds.remove(index);
                    self.note_certified_round(step, &round);
                    certificates.push(certificate.clone());
                    let (certificate, time_ms) =
                        (certificate.into_inner(), ranking.get_time_ms(step));
                    step.broadcast(AggregationMessage::Certificate { certificate, time_ms });
                }
            }
            step.wake_at(0);
        }
        certificates
    }

    /// Returns the root of the one round that may search for invalid shares in this step. The same members spoil all
    /// rounds in flight, and each ban spares the other rounds that part of the search.
    fn select_searching_round(&mut self, step: &Step) -> Option<Digest> {
        for round in self.rounds.iter_mut() {
            round.shares.discard_shares(|it| step.peers.is_banned(it, step.now_ms()));
        }
        let quorum_size = step.membership.committee.quorum_size();
        let searching = self.rounds.iter().filter(|round| round.shares.is_searching());
        searching.min_by_key(|round| round.shares.get_share_count() < quorum_size).map(|it| it.root)
    }

    /// Reduces the round at `index` if objections block it: at once if they have proof, and otherwise
    /// once the slower members have had their time.
    fn advance_round(&mut self, step: &mut Step, pacemaker: &Pacemaker, index: usize) {
        let round = &mut self.rounds[index];
        let Some(mut deadline_ms) = round.deadline_ms else { return };
        round.prove_doubted_payers(step);
        let is_blocked = round.is_blocked_by_objections(step);
        if is_blocked {
            deadline_ms = deadline_ms.min(step.now_ms() + pacemaker.get_round_ms());
        }
        let is_late = step.poll_deadline(deadline_ms);
        if !is_late && (!is_blocked || round.proven_payers.is_empty()) {
            round.deadline_ms = Some(deadline_ms);
            return;
        }
        round.deadline_ms = None;
        // Their next refusal counts, unless a late certificate comes first.
        for payer in round.doubted_payers.iter().filter(|_| is_late) {
            self.certified_indexes.remove(&payer);
        }
        tracing::debug!(
            is_late,
            is_blocked,
            batch_count = round.bundle.batches.len(),
            share_count = round.shares.get_share_count(),
            objection_count = round.iter_objections().count(),
            "a round has failed"
        );
        let mut omitted = round.proven_payers.clone();
        // A batch that another aggregator has certified says nothing against its payer.
        let is_pending = |payer: &AccountId| {
            round.bundle.find_batch(*payer).is_some_and(|batch| !step.is_applied(batch))
        };
        let unendorsable = omitted.iter().filter(|(_, proof)| proof.is_none());
        let unendorsable = unendorsable.map(|(&payer, _)| payer).filter(is_pending).collect();
        self.suspects.exclude_payers(step, pacemaker, &unendorsable);
        if is_late && is_blocked {
            let objections = round.iter_objections().collect();
            round.suspected_payers =
                self.suspects.exclude_named_payers(step, pacemaker, objections);
            round.suspected_payers.iter().for_each(|payer| _ = omitted.entry(payer).or_default());
        }
        let (bundle, omitted_payers) = (round.bundle.clone(), omitted.keys().copied().collect());
        let reduced = bundle.omit_payers(&omitted_payers);
        let mut origin = round.origin.clone();
        let (is_reduction, is_reducible) = (origin.reduction_count > 0, !omitted.is_empty());
        // An objector that has not decoded the bundle cannot reduce it, but takes a new one.
        if is_late && is_reduction || is_reducible && origin.reduction_count == MAX_REDUCTION_COUNT
        {
            self.queue.requeue_batches(&reduced.batches);
            step.wake_at(0);
        } else if is_reducible && !reduced.batches.is_empty() {
            tracing::debug!(omitted_count = omitted.len(), "reducing a bundle");
            origin.omitted.append(&mut omitted);
            origin.reduction_count += 1;
            let omitted = origin
                .omitted
                .iter()
                .map(|(&payer, proof)| Objection { payer, conflict: proof.clone() });
            step.broadcast(AggregationMessage::Reduce {
                root: origin.root,
                omitted: omitted.collect(),
            });
            self.start_round(step, pacemaker, Arc::new(reduced), Some(origin));
            let is_omitted = |batch: &&Arc<Batch>| omitted_payers.contains(batch.header().payer);
            return self
                .queue
                .forget_sent(&Vec::from_iter(bundle.batches.iter().filter(is_omitted).cloned()));
        }
        self.queue.forget_sent(&bundle.batches);
    }

    /// Returns the aggregator that serves many payers, if this one serves few.
    fn find_busy_aggregator(
        &self,
        step: &Step,
        pacemaker: &Pacemaker,
        ranking: &Ranking,
    ) -> Option<AccountId> {
        ranking.find_busiest(step).filter(|&busiest| {
            busiest != step.member
                && step.now_ms() < pacemaker.get_serving_until_ms()
                && ranking.select_aggregator(step) != step.member
                && !self.ticker.is_busy(step.now_ms())
                && self.queue.count_waiting_payers() < BUSY_PAYER_COUNT
        })
    }

    fn take_shared_batches(
        &mut self,
        step: &mut Step,
        chain: &Chain,
        pacemaker: &Pacemaker,
        ranking: &Ranking,
    ) -> Vec<Arc<Batch>> {
        if !self.ticker.poll_tick(step) {
            return Vec::new();
        }
        let busy_aggregator = self.find_busy_aggregator(step, pacemaker, ranking);
        self.standby.advance(step);
        let is_excluded = |payer| {
            self.suspects.is_excluded(payer, step.now_ms())
                || busy_aggregator.is_some() && self.standby.is_waiting(payer)
                || chain.has_conflicting_headers(step, payer)
        };
        let open_rounds = self.rounds.iter().filter(|round| round.deadline_ms.is_some());
        let open_batches = open_rounds.map(|round| &round.bundle.batches);
        let light_count: usize =
            open_batches.filter(|it| it[0].header().payer.is_light()).map(Vec::len).sum();
        let max_light_count = MAX_OPEN_LIGHT_COUNT.saturating_sub(light_count);
        let max_light_count = max_light_count.min(MAX_OPEN_LIGHT_COUNT / 2);
        let mut batches = self.queue.take_batches(step, chain, max_light_count, is_excluded);
        if let Some(aggregator) = busy_aggregator {
            let forwarded = self.standby.forward_batches(step, pacemaker, aggregator, &mut batches);
            self.queue.requeue_batches(&forwarded);
        }
        let payer_count = iter_chains(&batches).count();
        self.ticker.finish_tick(step, pacemaker, payer_count);
        if payer_count > 0 && ranking.is_likely_primary(step, step.member) {
            self.delegation.prepare_bundle(step, &ranking.topology);
        }
        batches
    }

    fn start_round(
        &mut self,
        step: &mut Step,
        pacemaker: &Pacemaker,
        bundle: Arc<Bundle>,
        origin: Option<Origin>,
    ) {
        let deadline_ms = step.schedule(pacemaker.get_timeout_ms());
        let mut round =
            BundleRound::new(step, bundle, origin, deadline_ms, &self.certified_indexes);
        self.delegation.start_round(round.root);
        // A repeated bundle keeps the shares that it has.
        if let Some(earlier) = self.rounds.iter_mut().find(|earlier| earlier.root == round.root) {
            round.shares = std::mem::take(&mut earlier.shares);
            round.suspected_payers = std::mem::take(&mut earlier.suspected_payers);
            *earlier = round;
        } else {
            self.rounds.push(round);
        }
    }
}

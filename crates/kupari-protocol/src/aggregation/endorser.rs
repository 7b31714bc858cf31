//! Holds other members' bundles, endorses them in a fair order, and applies their certificates.

use std::collections::BTreeMap;
use std::sync::Arc;

use kupari_types::{AccountId, Batch, Certificate, Digest, FairShare, MerkleTree, Usage};

use crate::aggregation::aggregator::BUNDLE_BYTE_LIMITS;
use crate::aggregation::ranking::Ranking;
use crate::chain::Chain;
use crate::chain::apply::{CutChange, apply_bundle};
use crate::chain::fetch_queue::{FetchReason, note_deferred_batch};
use crate::chain::pacemaker::Pacemaker;
use crate::chain::rules::{Refusal, Validation, endorse_bundle, is_ahead_of_cut, validate_batch};
use crate::chain::verified::{VerifiedCertificate, verify_certificate};
use crate::message::{AggregationMessage, Bundle, ChainMessage, MAX_BUNDLE_BYTES, Objection};
use crate::safety::{are_ordered_chains, iter_chains};
use crate::step::Step;
use crate::step::invalid::{InvalidData, check_payees};

const MAX_BUNDLES_PER_AGGREGATOR: usize = 3;
const MAX_HELD_BYTES: usize = 8 * MAX_BUNDLE_BYTES;
const BUNDLE_LIFETIME_MS: u64 = 20_000;
/// A bundle that is ahead of the cut often follows a certificate that is still in transit.
pub(crate) const FETCH_GRACE_MS: u64 = 20;
const FETCH_RETRY_MS: u64 = 1_000;
/// Waiting this long gives a bundle the priority of one more new batch. The time is multiplied by the
/// number of bundles that its aggregator has sent lately.
const AGING_MS_PER_BATCH: u64 = 10;

enum Progress {
    /// The cut has reached the first `reached_count` batches. If it lacks what the next one needs
    /// at `fetch_ms`, the aggregator is asked for its cut.
    Waiting {
        reached_count: usize,
        fetch_ms: u64,
    },
    Answered,
}

impl Progress {
    fn start_waiting(step: &Step) -> Self {
        Self::Waiting { reached_count: 0, fetch_ms: step.now_ms() + FETCH_GRACE_MS }
    }
}

struct HeldBundle {
    aggregator: AccountId,
    bundle: Arc<Bundle>,
    tree: MerkleTree,
    byte_count: usize,
    received_ms: u64,
    progress: Progress,
    /// When the aggregator is told which batches are still ahead of the cut. `None` afterwards.
    deferral_ms: Option<u64>,
}

/// A bundle with a verified certificate, after the cut has taken what it can.
pub(crate) struct CertifiedBundle {
    pub bundle: Arc<Bundle>,
    pub received_ms: u64,
    pub certificate: VerifiedCertificate,
    pub change: CutChange,
}

pub(crate) struct Endorser {
    /// Oldest first.
    bundles: Vec<HeldBundle>,
    /// By aggregator: when its next bundle may be examined.
    next_turn_ms: Vec<u64>,
    /// The same, shared by all aggregators that the ranking does not expect.
    next_unexpected_turn_ms: u64,
    /// The bytes that are examined for such aggregators.
    unexpected_bytes: FairShare,
    received_counts: Usage,
}

impl Endorser {
    pub fn new(member_count: usize) -> Self {
        Self {
            bundles: Vec::new(),
            next_turn_ms: vec![0; member_count],
            next_unexpected_turn_ms: 0,
            unexpected_bytes: FairShare::new(BUNDLE_BYTE_LIMITS, member_count),
            received_counts: Usage::new(member_count),
        }
    }

    pub fn handle_bundle(
        &mut self,
        step: &Step,
        pacemaker: &Pacemaker,
        aggregator: AccountId,
        bundle: Arc<Bundle>,
        received_ms: u64,
    ) -> Result<(), InvalidData> {
        let batches = &bundle.batches;
        let byte_count = bundle.estimate_size();
        if !are_ordered_chains(&step.membership, batches) {
            return Err(InvalidData("bundle is not in order of payer and index"));
        }
        if batches.is_empty() || byte_count > MAX_BUNDLE_BYTES {
            return Err(InvalidData("bundle is empty or too large"));
        }
        batches.iter().try_for_each(|batch| check_payees(batch))?;
        self.received_counts.add_units(step.now_ms(), aggregator, 1);
        let tree = bundle.build_tree();
        self.bundles
            .retain(|held| held.aggregator != aggregator || held.tree.root() != tree.root());
        self.bundles.push(HeldBundle {
            aggregator,
            bundle,
            tree,
            byte_count,
            received_ms,
            progress: Progress::start_waiting(step),
            deferral_ms: Some(received_ms + pacemaker.get_deferral_delay_ms()),
        });
        if self.iter_from(aggregator).count() > MAX_BUNDLES_PER_AGGREGATOR {
            self.evict_oldest(aggregator);
        }
        Ok(())
    }

    /// Evicts bundles of the aggregators that hold much and send often, and of expected ones last.
    fn limit_memory(&mut self, step: &Step, ranking: &Ranking) {
        while self.bundles.iter().map(|held| held.byte_count).sum::<usize>() > MAX_HELD_BYTES {
            let mut weights = BTreeMap::<AccountId, u64>::new();
            for held in &self.bundles {
                let received_count = self.received_counts.get_units(step.now_ms(), held.aggregator);
                *weights.entry(held.aggregator).or_default() +=
                    held.byte_count as u64 * received_count.max(1);
            }
            let heaviest = weights.into_iter().max_by_key(|&(aggregator, weight)| {
                (!ranking.is_expected(step, aggregator), weight)
            });
            heaviest.into_iter().for_each(|(aggregator, _)| self.evict_oldest(aggregator));
        }
    }

    /// Returns whether a certificate of `root` would be verified, because it has a batch to apply.
    pub fn awaits_certificate(&self, step: &Step, root: &Digest) -> bool {
        let mut bundles = self.bundles.iter().filter(|held| held.tree.root() == *root);
        bundles.any(|held| !held.bundle.batches.iter().all(|batch| step.is_applied(batch)))
    }

    fn iter_from(&self, aggregator: AccountId) -> impl Iterator<Item = &HeldBundle> {
        self.bundles.iter().filter(move |held| held.aggregator == aggregator)
    }

    fn evict_oldest(&mut self, aggregator: AccountId) {
        self.bundles.extract_if(.., |held| held.aggregator == aggregator).next();
    }

    /// Applies the bundle that `certificate` is for, if the member holds it. Returns that bundle,
    /// unless it has no new batch: such a certificate is not verified,
    /// and so must not influence anything. `verified` is the same certificate, if this member created it.
    pub fn handle_certificate(
        &mut self,
        step: &mut Step,
        chain: &mut Chain,
        aggregator: AccountId,
        certificate: &Arc<Certificate>,
        verified: Option<VerifiedCertificate>,
    ) -> Result<Option<CertifiedBundle>, InvalidData> {
        let is_certified = |held: &mut HeldBundle| {
            held.aggregator == aggregator && held.tree.root() == certificate.root
        };
        let Some(held) = self.bundles.extract_if(.., is_certified).next() else {
            chain.fetch_queue.push(aggregator, FetchReason::Unknown);
            return Ok(None);
        };
        let is_applied =
            |step: &Step| held.bundle.batches.iter().all(|batch| step.is_applied(batch));
        if is_applied(step) {
            return Ok(None);
        }
        let certificate = match verified {
            Some(verified) => verified,
            None => verify_certificate(&mut chain.verifier, certificate.clone())?,
        };
        let change = apply_bundle(step, chain, &held.bundle, &held.tree, &certificate)?;
        if !is_applied(step) {
            chain.fetch_queue.push_front(aggregator, FetchReason::Heads(held.list_heads()));
        }
        Ok(Some(CertifiedBundle {
            bundle: held.bundle,
            received_ms: held.received_ms,
            certificate,
            change,
        }))
    }

    /// Examines at most one bundle.
    ///
    /// Flooding cannot crowd out real work: each aggregator is paced, all unexpected ones together
    /// are paced like one, and among the due bundles the one with the most new batches goes first.
    /// A payer that collects its own quorum passes those that send bundles all the time.
    /// Every examination is paced, and none happens while a bundle is ahead of the cut.
    pub fn advance(
        &mut self,
        step: &mut Step,
        chain: &mut Chain,
        pacemaker: &mut Pacemaker,
        ranking: &Ranking,
    ) {
        let now_ms = step.now_ms();
        self.bundles.retain(|held| {
            now_ms < held.received_ms + BUNDLE_LIFETIME_MS
                && !step.peers.is_banned(held.aggregator, now_ms)
        });
        self.limit_memory(step, ranking);
        if chain.get_endorsement_blocker(step).is_some()
            || step.is_backlogged()
            || chain.preverifier.is_running()
        {
            return;
        }
        let mut best = None;
        for (index, held) in self.bundles.iter_mut().enumerate() {
            let (aggregator, turn_ms) =
                (held.aggregator, self.next_turn_ms[held.aggregator.index()]);
            if !held.poll_ready(step, chain, ranking) || !step.poll_deadline(turn_ms) {
                continue;
            }
            let is_expected = ranking.is_expected(step, aggregator);
            let allowance_ms =
                self.unexpected_bytes.get_ready_ms(aggregator, held.byte_count as u64);
            if is_expected || step.poll_deadline(self.next_unexpected_turn_ms.max(allowance_ms)) {
                let aging_ms =
                    AGING_MS_PER_BATCH * self.received_counts.get_units(now_ms, aggregator).max(1);
                let priority = held.count_new_batches(step)
                    + (now_ms - held.received_ms.max(turn_ms)) / aging_ms;
                best = best.max(Some((is_expected, priority, index)));
            }
        }
        let Some((is_expected, _, index)) = best else { return };
        let held = &mut self.bundles[index];
        if is_expected
            && held.aggregator != step.member
            && !chain.preverifier.poll_signatures(step, &held.bundle.batches)
        {
            return;
        }
        step.wake_at(0);
        let is_endorsed =
            held.examine(step, chain, is_expected).unwrap_or_else(|InvalidData(reason)| {
                step.ban(held.aggregator, reason);
                false
            });
        let next_turn_ms = now_ms + pacemaker.get_interval_ms() / 3;
        self.next_turn_ms[held.aggregator.index()] = next_turn_ms;
        if !is_expected {
            self.next_unexpected_turn_ms = next_turn_ms;
            self.unexpected_bytes.try_acquire(now_ms, held.aggregator, held.byte_count as u64);
        }
        if is_endorsed && is_expected {
            pacemaker.handle_endorsement(now_ms);
        }
    }
}

impl HeldBundle {
    /// Returns whether the bundle is unanswered and the cut has reached all its batches. If it is
    /// still ahead, asks its aggregator for the cut that it was checked against.
    ///
    /// Each call resumes at the batch that blocked the previous one, so waiting costs constant time
    /// per call, whatever the size of the bundle and however often the cut changes.
    fn poll_ready(&mut self, step: &mut Step, chain: &mut Chain, ranking: &Ranking) -> bool {
        let Progress::Waiting { reached_count, fetch_ms } = &mut self.progress else {
            return false;
        };
        let unreached = iter_chains(&self.bundle.batches[*reached_count..]);
        let reached = unreached.take_while(|batches| !is_ahead_of_cut(step, chain, batches));
        *reached_count += reached.map(<[_]>::len).sum::<usize>();
        if *reached_count == self.bundle.batches.len() {
            return true;
        }
        if self.deferral_ms.take_if(|due_ms| step.poll_deadline(*due_ms)).is_some() {
            let ahead =
                self.bundle.iter_chains().filter(|batches| is_ahead_of_cut(step, chain, batches));
            let payers = ahead.map(|batches| batches[0].header().payer).collect();
            step.send(
                self.aggregator,
                AggregationMessage::Defer { root: self.tree.root(), payers },
            );
        }
        if step.poll_deadline(*fetch_ms) {
            note_deferred_batch(step, chain, &self.bundle.batches[*reached_count]);
            // Anybody can send a bundle that is ahead, so only an expected aggregator goes first.
            if ranking.is_expected(step, self.aggregator) {
                chain.fetch_queue.push_front(self.aggregator, FetchReason::Unknown);
            } else {
                chain.fetch_queue.push(self.aggregator, FetchReason::Unknown);
            }
            *fetch_ms = step.schedule(FETCH_RETRY_MS);
        }
        false
    }

    fn list_heads(&self) -> Vec<(AccountId, u64)> {
        let headers = self.bundle.iter_chains().filter_map(<[_]>::last).map(|batch| batch.header());
        headers.map(|header| (header.payer, header.index)).collect()
    }

    fn count_new_batches(&self, step: &Step) -> u64 {
        let is_new = |batch: &&Arc<Batch>| {
            batch.header().index > step.state().get_locked_index(batch.header().payer)
        };
        self.bundle.iter_chains().filter_map(<[_]>::last).filter(is_new).count() as u64
    }

    /// Endorses the bundle, refuses it or defers it. Returns whether it endorsed.
    fn examine(
        &mut self,
        step: &mut Step,
        chain: &mut Chain,
        is_expected: bool,
    ) -> Result<bool, InvalidData> {
        self.progress = Progress::Answered;
        let batches = &self.bundle.batches;
        // Anybody can bundle certified batches again. An honest aggregator that does so is only
        // behind, and their heads tell it that without a signature or a round among the nodes.
        let is_certified = |batch: &Arc<Batch>| {
            step.is_applied(batch) && validate_batch(step, chain, batch) == Validation::Known
        };
        if !is_expected && batches.iter().all(is_certified) {
            step.send(self.aggregator, ChainMessage::Announce(self.list_heads()));
            return Ok(false);
        }
        match endorse_bundle(step, chain, self.aggregator, batches) {
            Ok(()) => return Ok(true),
            Err(Refusal::InvalidBatch) => return Err(InvalidData("invalid batch in a bundle")),
            Err(Refusal::InvalidSignature) => {
                return Err(InvalidData("invalid payer signature in a bundle"));
            }
            // A payer's outflow limit or locked chain has changed since the cut reached its batch.
            Err(Refusal::Behind) => self.progress = Progress::start_waiting(step),
            Err(Refusal::Objections(refused)) => {
                let create_objection = |(index, conflict): (usize, Option<_>)| {
                    let signed = batches[index].signed();
                    conflict.iter().for_each(|other| chain.check_double_spend(step, other, signed));
                    Objection { payer: signed.header.payer, conflict }
                };
                let objections = refused.into_iter().map(create_objection).collect();
                let root = self.tree.root();
                step.send(self.aggregator, AggregationMessage::Refuse { root, objections });
            }
        }
        Ok(false)
    }
}

#[cfg(test)]
mod tests;

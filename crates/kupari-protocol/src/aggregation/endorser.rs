//! Holds other members' bundles, endorses them in a fair order, and applies their certificates.

mod held;

use std::collections::BTreeMap;
use std::sync::Arc;

use kupari_types::{AccountId, AccountSet, Certificate, Digest, FairShare, Usage};

use self::held::HeldBundle;
use crate::aggregation::aggregator::BUNDLE_BYTE_LIMITS;
use crate::aggregation::ranking::Ranking;
use crate::aggregation::well_formed::WellFormedBundle;
use crate::chain::Chain;
use crate::chain::apply::{CutChange, apply_bundle};
use crate::chain::fetch_queue::FetchReason;
use crate::chain::pacemaker::Pacemaker;
use crate::chain::verified::{VerifiedCertificate, verify_certificate};
use crate::message::{Bundle, MAX_BUNDLE_BYTES, Objection};
use crate::step::Step;
use crate::step::invalid::{InvalidData, check_payer_order};

/// The bundles and reductions that are held for an expected aggregator, and for any other.
const MAX_EXPECTED_BUNDLE_COUNT: usize = 32;
const MAX_UNEXPECTED_BUNDLE_COUNT: usize = 3;
/// The reductions of one bundle. Each costs every member a signature.
pub(super) const MAX_REDUCTION_COUNT: usize = 4;
const MAX_HELD_BYTES: usize = 8 * MAX_BUNDLE_BYTES;
const BUNDLE_LIFETIME_MS: u64 = 20_000;
/// A bundle that is ahead of the cut often follows a certificate that is still in transit.
pub(crate) const FETCH_GRACE_MS: u64 = 20;
/// Waiting this long gives a bundle the priority of one more new batch. The time is multiplied by the
/// number of bundles that its aggregator has sent lately.
const AGING_MS_PER_BATCH: u64 = 10;

/// A bundle with a verified certificate, after the cut has taken what it can.
pub(crate) struct CertifiedBundle {
    pub aggregator: AccountId,
    pub bundle: Arc<Bundle>,
    /// The payers with a batch that was not applied before. Anybody can pad a bundle with the others.
    pub new_payers: AccountSet,
    pub received_ms: u64,
    pub certificate: VerifiedCertificate,
    pub change: CutChange,
}

/// A `Reduce` message, which may have overtaken the shards of its bundle.
struct Reduction {
    aggregator: AccountId,
    root: Digest,
    omitted: Vec<Objection>,
    received_ms: u64,
}

pub(crate) struct Endorser {
    /// Oldest first.
    bundles: Vec<HeldBundle>,
    /// Oldest first.
    reductions: Vec<Reduction>,
    /// By aggregator: when its next bundle of members, and its next one of light accounts, may be examined.
    next_turn_ms: Vec<[u64; 2]>,
    /// The same, shared by all aggregators that the ranking does not expect.
    next_unexpected_turn_ms: u64,
    /// The bytes that are examined for such aggregators.
    unexpected_bytes: FairShare,
    received_counts: Usage,
    /// The bundles of such aggregators that were ready at the latest selection.
    unexpected_ready_count: usize,
}

impl Endorser {
    pub fn new(member_count: usize) -> Self {
        Self {
            bundles: Vec::new(),
            reductions: Vec::new(),
            next_turn_ms: vec![[0; 2]; member_count],
            next_unexpected_turn_ms: 0,
            unexpected_bytes: FairShare::new(BUNDLE_BYTE_LIMITS, member_count),
            received_counts: Usage::new(member_count),
            unexpected_ready_count: 0,
        }
    }

    pub fn add_accounts(&mut self, account_count: usize) {
        self.next_turn_ms.resize(account_count, [0; 2]);
        self.unexpected_bytes.add_accounts(account_count);
        self.received_counts.add_accounts(account_count);
    }

    pub fn handle_bundle(
        &mut self,
        step: &Step,
        pacemaker: &Pacemaker,
        aggregator: AccountId,
        bundle: WellFormedBundle,
        received_ms: u64,
    ) {
        self.received_counts.add_units(step.now_ms(), aggregator, 1);
        let deferral_ms = received_ms + pacemaker.get_deferral_delay_ms();
        self.hold_bundle(HeldBundle::new(
            step,
            aggregator,
            bundle.into_inner(),
            received_ms,
            deferral_ms,
        ));
    }

    /// Takes a `bundle` that the member has expanded without a notice to compare it with. It is invalid if a payer has had
    /// the member lock another parent, so its `aggregator` is not blamed for that.
    pub fn handle_unconfirmed_bundle(
        &mut self,
        step: &Step,
        pacemaker: &Pacemaker,
        aggregator: AccountId,
        bundle: WellFormedBundle,
    ) {
        self.handle_bundle(step, pacemaker, aggregator, bundle, step.now_ms());
        self.bundles.last_mut().expect("only older bundles are evicted").is_unconfirmed = true;
    }

    fn hold_bundle(&mut self, new: HeldBundle) {
        let (aggregator, root) = (new.aggregator, new.tree.root());
        self.bundles.retain(|held| held.aggregator != aggregator || held.tree.root() != root);
        self.bundles.push(new);
        if self.iter_from(aggregator).count() > MAX_EXPECTED_BUNDLE_COUNT {
            self.evict_oldest(aggregator);
        }
    }

    pub fn handle_reduction(
        &mut self,
        step: &Step,
        aggregator: AccountId,
        root: Digest,
        omitted: Vec<Objection>,
    ) -> Result<(), InvalidData> {
        check_payer_order(step, omitted.iter().map(|objection| objection.payer))?;
        let is_own = |reduction: &Reduction| reduction.aggregator == aggregator;
        if self.reductions.iter().filter(|it| is_own(it)).count() == MAX_REDUCTION_COUNT {
            self.reductions.extract_if(.., |it| is_own(it)).next();
        }
        self.reductions.push(Reduction { aggregator, root, omitted, received_ms: step.now_ms() });
        Ok(())
    }

    /// Holds the reduced form of each bundle that has both arrived and been reduced.
    pub fn apply_reductions(&mut self, step: &mut Step, chain: &mut Chain, pacemaker: &Pacemaker) {
        for reduction in std::mem::take(&mut self.reductions) {
            let Reduction { aggregator, root, received_ms, .. } = reduction;
            let is_whole = |it: &&mut HeldBundle| {
                it.aggregator == aggregator && it.tree.root() == root && !it.is_unconfirmed
            };
            let Some(whole) = self.bundles.iter_mut().find(is_whole) else {
                let is_recent = step.now_ms() < received_ms + pacemaker.get_timeout_ms();
                self.reductions.extend(is_recent.then_some(reduction));
                continue;
            };
            let deferral_ms = step.now_ms() + pacemaker.get_deferral_delay_ms();
            match whole.reduce(step, chain, &reduction.omitted, deferral_ms) {
                Ok(reduced) => reduced.into_iter().for_each(|held| self.hold_bundle(held)),
                Err(InvalidData(reason)) => step.ban(aggregator, reason),
            }
        }
    }

    /// Evicts bundles of the aggregators that hold much and send often, and of expected ones last.
    fn limit_memory(&mut self, step: &Step, ranking: &Ranking) {
        let mut counts = BTreeMap::<AccountId, usize>::new();
        self.bundles.iter().for_each(|held| *counts.entry(held.aggregator).or_default() += 1);
        for (aggregator, count) in counts {
            if count > MAX_UNEXPECTED_BUNDLE_COUNT && !ranking.is_expected(step, aggregator) {
                (MAX_UNEXPECTED_BUNDLE_COUNT..count).for_each(|_| self.evict_oldest(aggregator));
            }
        }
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

    pub fn find_examination_time_ms(&self, aggregator: AccountId, root: &Digest) -> Option<u64> {
        self.iter_from(aggregator).find(|held| held.tree.root() == *root)?.examined_ms
    }

    /// Iterates over the aggregators from which the member holds the bundle with `root`.
    pub fn iter_aggregators(&self, root: &Digest) -> impl Iterator<Item = AccountId> {
        self.bundles
            .iter()
            .filter(move |held| held.tree.root() == *root)
            .map(|held| held.aggregator)
    }

    pub fn holds_bundle(&self, aggregator: AccountId, root: &Digest) -> bool {
        self.iter_from(aggregator).any(|held| held.tree.root() == *root)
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
    ///
    /// The certificate may come from a collector. An error concerns only the certificate, and leaves the bundle held.
    pub fn handle_certificate(
        &mut self,
        step: &mut Step,
        chain: &mut Chain,
        aggregator: AccountId,
        certificate: &Arc<Certificate>,
        verified: Option<VerifiedCertificate>,
    ) -> Result<Option<CertifiedBundle>, InvalidData> {
        let is_certified = |held: &HeldBundle| {
            held.aggregator == aggregator && held.tree.root() == certificate.root
        };
        let Some(index) = self.bundles.iter().position(is_certified) else { return Ok(None) };
        let is_applied = |step: &Step, held: &HeldBundle| {
            held.bundle.batches.iter().all(|batch| step.is_applied(batch))
        };
        if is_applied(step, &self.bundles[index]) {
            self.bundles.remove(index);
            return Ok(None);
        }
        let certificate = match verified {
            Some(verified) => verified,
            None => verify_certificate(&mut chain.verifier, certificate.clone())?,
        };
        let held = self.bundles.remove(index);
        let new_batches = held.bundle.batches.iter().filter(|batch| !step.is_applied(batch));
        let new_payers = new_batches.map(|batch| batch.header().payer).collect();
        let Some(change) =
            apply_bundle(step, chain, aggregator, &held.bundle, &held.tree, &certificate)
        else {
            return Ok(None);
        };
        if !is_applied(step, &held) {
            chain.fetch_queue.push_front(aggregator, FetchReason::Heads(held.list_heads()));
        }
        Ok(Some(CertifiedBundle {
            aggregator,
            bundle: held.bundle,
            new_payers,
            received_ms: held.received_ms,
            certificate,
            change,
        }))
    }

    /// Returns whether several bundles of unexpected aggregators wait for their common pace.
    pub fn has_unexpected_backlog(&self) -> bool {
        self.unexpected_ready_count > MAX_UNEXPECTED_BUNDLE_COUNT
    }

    /// Examines at most one bundle.
    ///
    /// Flooding cannot crowd out real work: each aggregator is paced, all unexpected ones together
    /// are paced like one, and among the due bundles the one with the most new batches goes first.
    /// A payer that collects its own quorum passes those that send bundles all the time.
    /// Every examination is paced, and at most one happens while a bundle is ahead of the cut.
    pub fn advance(
        &mut self,
        step: &mut Step,
        chain: &mut Chain,
        pacemaker: &Pacemaker,
        ranking: &Ranking,
    ) {
        let now_ms = step.now_ms();
        self.bundles.retain(|held| {
            now_ms < held.received_ms + BUNDLE_LIFETIME_MS
                && !step.peers.is_banned(held.aggregator, now_ms)
        });
        self.apply_reductions(step, chain, pacemaker);
        self.limit_memory(step, ranking);
        if chain.get_endorsement_blocker(step).is_some()
            || step.is_backlogged()
            || chain.preverifier.is_running()
        {
            return;
        }
        let mut best = None;
        self.unexpected_ready_count = 0;
        for (index, held) in self.bundles.iter_mut().enumerate() {
            let aggregator = held.aggregator;
            let turn_ms = self.next_turn_ms[aggregator.index()][usize::from(held.is_light())];
            let turn_ms = if held.is_first_reduction { 0 } else { turn_ms };
            if !held.poll_ready(step, chain, ranking) || !step.poll_deadline(turn_ms) {
                continue;
            }
            let is_expected = ranking.is_expected(step, aggregator);
            self.unexpected_ready_count += usize::from(!is_expected);
            let allowance_ms =
                self.unexpected_bytes.get_ready_ms(aggregator, held.byte_count as u64);
            if is_expected || step.poll_deadline(self.next_unexpected_turn_ms.max(allowance_ms)) {
                let aging_ms =
                    AGING_MS_PER_BATCH * self.received_counts.get_units(now_ms, aggregator).max(1);
                let priority = held.get_base_priority(step)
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
            held.has_verification_task = true;
            return;
        }
        step.wake_at(0);
        if is_expected && held.examined_ms.is_none() {
            step.stage_times.add_time("reception", now_ms - held.received_ms);
        }
        if let Err(InvalidData(reason)) = held.examine(step, chain, is_expected)
            && !held.is_unconfirmed
        {
            step.ban(held.aggregator, reason);
        }
        let next_turn_ms = now_ms + pacemaker.get_interval_ms() / 3;
        self.next_turn_ms[held.aggregator.index()][usize::from(held.is_light())] =
            if held.aggregator == ranking.select_aggregator(step) {
                now_ms + pacemaker.get_idle_interval_ms() / 4
            } else if is_expected && !ranking.is_likely_primary(step, held.aggregator) {
                // The owner of a slot needs one bundle, and another for stragglers.
                now_ms + pacemaker.get_slot_ms(0)
            } else {
                next_turn_ms
            };
        if !is_expected {
            // While many payers are served, a flood gets no more examinations than they do.
            self.next_unexpected_turn_ms = match now_ms < pacemaker.get_busy_until_ms() {
                true => now_ms + pacemaker.get_interval_ms(),
                false => next_turn_ms,
            };
            self.unexpected_bytes.try_acquire(now_ms, held.aggregator, held.byte_count as u64);
        }
    }
}

#[cfg(test)]
mod tests;

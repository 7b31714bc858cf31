//! Bundles submitted batches and collects their endorsements.
//!
//! Nobody trusts an aggregator: endorsers check everything again. Every member runs this role all
//! the time, and a payer that collects its own quorum simply submits to itself.

mod round;
mod suspects;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;

use kupari_types::crypto::Endorsement;
use kupari_types::{AccountId, Batch, Certificate, Digest, FairShare, MemberSet, ShareLimits};

use self::round::BundleRound;
use self::suspects::Suspects;
use super::ranking::Ranking;
use super::relay::Relay;
use super::shares::ShareCheck;
use crate::chain::Chain;
use crate::chain::fetch_queue::{FetchReason, note_deferred_batch};
use crate::chain::pacemaker::Pacemaker;
use crate::chain::rules::{Validation, validate_batch};
use crate::chain::verified::VerifiedCertificate;
use crate::message::{AggregationMessage, Bundle, ChainMessage, MAX_BUNDLE_BYTES, Objection};
use crate::step::Step;
use crate::step::invalid::{InvalidData, check_payees};

/// Rounds stay open after a later one starts, because late endorsements can still complete them.
const MAX_OPEN_ROUNDS: usize = 4;
const SUBMISSION_LIFETIME_MS: u64 = 20_000;
/// The most submissions whose signatures are verified together.
const MAX_UNVERIFIED_COUNT: usize = 64;
/// The bytes of batches that are bundled. Every member receives and stores them, and accomplices can
/// pay each other for free. The spare rate is that of about 400,000 payments per second.
pub(crate) const BUNDLE_BYTE_LIMITS: ShareLimits = ShareLimits {
    reserved_per_second: 3 << 20,
    reserved_burst: 20 << 10,
    spare_per_second: 2 << 20,
};

struct Submission {
    batch: Arc<Batch>,
    received_ms: u64,
    /// Whether the batch came from its payer, and has not been passed to another aggregator.
    may_forward: bool,
}

pub(crate) struct Aggregator {
    /// The submissions of this step, with their senders.
    unverified: Vec<(AccountId, Arc<Batch>)>,
    /// At most one batch per payer, with a verified signature.
    queue: BTreeMap<AccountId, Submission>,
    /// The cut version at which every queued batch was found to be behind.
    stalled_at_version: Option<u64>,
    rounds: Vec<BundleRound>,
    /// Each stays until the member's copy of its broadcast arrives, in the next step.
    own_certificates: Vec<VerifiedCertificate>,
    isolated_until_ms: Vec<u64>,
    suspects: Suspects,
    /// The shared rounds that were late since any round was certified.
    failed_round_count: u64,
    /// By payer, its latest batch in a late round. Certificates of other batches do not reset this.
    late_batch_digests: Vec<Option<Digest>>,
    /// A batch of this member that is bundled apart, so that no other member's claim can hold it up.
    isolated_own_digest: Option<Digest>,
    /// By payer.
    bundle_bytes: FairShare,
    next_bundle_ms: u64,
    next_isolated_bundle_ms: u64,
    last_arrival_ms: u64,
    /// Fixed once batches wait for the rest of their wave, so that other aggregators' certificates
    /// cannot keep postponing the bundle.
    launch_deadline_ms: Option<u64>,
}

impl Aggregator {
    pub fn new(step: &Step) -> Self {
        let member_count = step.membership.registry.account_count();
        Self {
            unverified: Vec::new(),
            queue: BTreeMap::new(),
            stalled_at_version: None,
            rounds: Vec::new(),
            own_certificates: Vec::new(),
            isolated_until_ms: vec![0; member_count],
            suspects: Suspects::default(),
            failed_round_count: 0,
            late_batch_digests: vec![None; member_count],
            isolated_own_digest: None,
            bundle_bytes: FairShare::new(BUNDLE_BYTE_LIMITS, member_count),
            next_bundle_ms: 0,
            next_isolated_bundle_ms: 0,
            last_arrival_ms: 0,
            launch_deadline_ms: None,
        }
    }

    pub fn handle_submit(
        &mut self,
        step: &mut Step,
        chain: &mut Chain,
        from: AccountId,
        batch: Arc<Batch>,
    ) -> Result<(), InvalidData> {
        check_payees(&batch)?;
        let (payer, index) = (batch.header().payer, batch.header().index);
        match validate_batch(step, chain, &batch) {
            Validation::Invalid => return Err(InvalidData("invalid batch")),
            Validation::Conflict(other) => chain.check_double_spend(step, &other, batch.signed()),
            Validation::Behind if from != step.member => {
                note_deferred_batch(step, chain, &batch);
                chain.fetch_queue.push(from, FetchReason::Unknown)
            }
            _ => {}
        }
        if step.is_applied(&batch) {
            step.send(from, ChainMessage::Announce(vec![(payer, index)]));
            return Ok(());
        }
        let queued = self.queue.get(&payer);
        if queued.is_none_or(|queued| queued.batch.digest() != batch.digest()) {
            self.unverified.push((from, batch));
        }
        if self.unverified.len() >= MAX_UNVERIFIED_COUNT {
            self.verify_submissions(step, chain);
        }
        Ok(())
    }

    /// Queues the submissions whose signatures are valid. One batch verification takes a third of
    /// the time of single ones, so an aggregator that falls behind a wave catches up.
    fn verify_submissions(&mut self, step: &mut Step, chain: &mut Chain) {
        let submissions = std::mem::take(&mut self.unverified);
        let batches = submissions.iter().map(|(_, batch)| batch.as_ref());
        let are_all_valid = Batch::verify_signatures(&step.membership, batches);
        for (from, batch) in submissions {
            if step.peers.is_banned(from, step.now_ms()) {
                continue;
            }
            if are_all_valid || batch.signed().verify(&step.membership) {
                self.enqueue_batch(step, chain, from, batch);
            } else {
                step.ban(from, "invalid payer signature");
            }
        }
    }

    fn enqueue_batch(
        &mut self,
        step: &mut Step,
        chain: &mut Chain,
        from: AccountId,
        batch: Arc<Batch>,
    ) {
        let payer = batch.header().payer;
        if let Some(queued) = self.queue.get(&payer).map(|queued| queued.batch.clone()) {
            chain.check_double_spend(step, queued.signed(), batch.signed());
            // Only the payer may replace its queued batch.
            if queued.digest() == batch.digest() || from != payer && !step.is_applied(&queued) {
                return;
            }
        }
        let (received_ms, may_forward) = (step.now_ms(), from == payer);
        self.queue.insert(payer, Submission { batch, received_ms, may_forward });
        self.last_arrival_ms = step.now_ms();
        self.stalled_at_version = None;
    }

    pub fn handle_endorsement(&mut self, from: AccountId, root: &Digest, endorsement: Endorsement) {
        if let Some(round) = self.rounds.iter_mut().find(|round| round.root == *root) {
            round.shares.add(from, endorsement);
        }
    }

    pub fn handle_refusal(
        &mut self,
        step: &mut Step,
        chain: &mut Chain,
        pacemaker: &Pacemaker,
        from: AccountId,
        root: &Digest,
        objections: Vec<Objection>,
    ) -> Result<(), InvalidData> {
        let Some(round) = self.rounds.iter_mut().find(|round| round.root == *root) else {
            return Ok(());
        };
        round.handle_refusal(step, chain, pacemaker, from, objections, &mut self.isolated_until_ms)
    }

    /// Returns the verified form of `certificate`, if this aggregator has created it.
    pub fn take_certificate(
        &mut self,
        certificate: &Arc<Certificate>,
    ) -> Option<VerifiedCertificate> {
        self.own_certificates.extract_if(.., |own| **own == *certificate).next()
    }

    pub fn handle_deferral(&mut self, from: AccountId, root: &Digest, payers: &MemberSet) {
        if let Some(round) = self.rounds.iter_mut().find(|round| round.root == *root) {
            round.note_objection(from, payers.iter());
        }
    }

    /// Returns the new bundles, for the relay to send.
    pub fn advance(
        &mut self,
        step: &mut Step,
        chain: &mut Chain,
        pacemaker: &Pacemaker,
        ranking: &Ranking,
        relay: &Relay,
    ) -> Vec<Arc<Bundle>> {
        self.collect_shares(step, ranking, relay);
        self.verify_submissions(step, chain);
        self.expire_rounds(step, pacemaker, relay);
        self.launch_deadline_ms.take_if(|_| self.queue.is_empty());
        if !self.queue.is_empty()
            && self.stalled_at_version != Some(step.cut_version())
            && chain.get_endorsement_blocker(step).is_none()
            && !step.is_backlogged()
            // The member's own certificate is not applied yet.
            && step.loopback.is_empty()
            && !self.defer_to_selected(step, chain, pacemaker, ranking)
        {
            let bundles = [
                self.start_shared_round(step, chain, pacemaker),
                self.start_isolated_round(step, chain, pacemaker),
            ];
            return bundles.into_iter().flatten().collect();
        }
        Vec::new()
    }

    /// While another aggregator is busy, passes the queued batches to it and gives it one timeout
    /// to include them. Returns whether that time is still running.
    ///
    /// A bundle for a few late payers would cost every member as many syncs as the full one, slow
    /// that one down, and so make more payers late. A censored payer loses only the timeout.
    fn defer_to_selected(
        &mut self,
        step: &mut Step,
        chain: &Chain,
        pacemaker: &Pacemaker,
        ranking: &Ranking,
    ) -> bool {
        let selected = ranking.select_aggregator(step);
        // Payers may have left the first choice without this member having to time out on it.
        let target = ranking.find_busy_aggregator(step).unwrap_or(selected);
        if [selected, target].contains(&step.member)
            || step.poll_deadline(pacemaker.get_busy_until_ms())
        {
            return false;
        }
        self.queue.retain(|_, queued| !step.is_applied(&queued.batch));
        for queued in self.queue.values_mut() {
            // A batch that is ahead of the cut is unchecked, and could get this member banned.
            if queued.may_forward
                && matches!(
                    validate_batch(step, chain, &queued.batch),
                    Validation::Fresh | Validation::Known
                )
            {
                queued.may_forward = false;
                step.send(target, AggregationMessage::Submit(queued.batch.clone()));
            }
        }
        let oldest_ms = self.queue.values().map(|queued| queued.received_ms).min();
        oldest_ms.is_none_or(|time_ms| !step.poll_deadline(time_ms + pacemaker.get_timeout_ms()))
    }

    fn collect_shares(&mut self, step: &mut Step, ranking: &Ranking, relay: &Relay) {
        let mut index = 0;
        while let Some(round) = self.rounds.get_mut(index) {
            index += 1;
            match round.shares.check_shares(&step.membership, &round.root, |signer| {
                relay.is_recent_signer(signer)
            }) {
                ShareCheck::Waiting => continue,
                ShareCheck::Checked => {}
                ShareCheck::Faulty(member) => step.ban(member, "invalid endorsement"),
                ShareCheck::Certified(certificate) => {
                    index -= 1;
                    let round = self.rounds.remove(index);
                    self.suspects.release_payers(&round.suspected_payers);
                    self.failed_round_count = 0;
                    tracing::debug!(
                        batch_count = round.bundle.batches.len(),
                        duration_ms = step.now_ms() - round.started_ms,
                        "certified a bundle"
                    );
                    self.own_certificates.push(certificate.clone());
                    let (certificate, time_ms) =
                        (certificate.into_inner(), ranking.get_time_ms(step));
                    step.broadcast(AggregationMessage::Certificate { certificate, time_ms });
                }
            }
            step.wake_at(0);
        }
    }

    /// Lets the next bundle go ahead of rounds that are late. If a payer has been isolated, the
    /// batches are bundled again at once. Otherwise they come back if their payers retry here.
    fn expire_rounds(&mut self, step: &mut Step, pacemaker: &Pacemaker, relay: &Relay) {
        for round in &mut self.rounds {
            if round.blocks_until_ms.take_if(|until_ms| step.poll_deadline(*until_ms)).is_none() {
                continue;
            }
            tracing::debug!(
                batch_count = round.bundle.batches.len(),
                is_refused = round.is_refused,
                "a round is late"
            );
            self.stalled_at_version = None;
            self.failed_round_count += 1;
            // One slow round must not let members that never endorse have payers isolated.
            let mut is_repeated = self.failed_round_count > 1;
            for batch in &round.bundle.batches {
                let late_digest = &mut self.late_batch_digests[batch.header().payer.index()];
                is_repeated |= late_digest.replace(*batch.digest()) == Some(*batch.digest());
            }
            let objections = round
                .iter_objections()
                .filter(|&(member, _)| is_repeated || relay.is_recent_signer(member));
            round.suspected_payers =
                self.suspects.isolate_payers(step, pacemaker, objections.collect());
            let own_batch = round
                .bundle
                .find_batch(step.member)
                .filter(|_| is_repeated && round.bundle.batches.len() > 1);
            self.isolated_own_digest =
                own_batch.map(|batch| *batch.digest()).or(self.isolated_own_digest);
            let batches = match round.is_refused || !round.suspected_payers.is_empty() {
                true => round.bundle.batches.clone(),
                false => Vec::from_iter(own_batch.cloned()),
            };
            for batch in batches {
                let submission =
                    Submission { batch, received_ms: step.now_ms(), may_forward: false };
                self.queue.entry(submission.batch.header().payer).or_insert(submission);
            }
        }
    }

    fn start_shared_round(
        &mut self,
        step: &mut Step,
        chain: &Chain,
        pacemaker: &Pacemaker,
    ) -> Option<Arc<Bundle>> {
        if self.rounds.iter().any(|round| round.blocks_until_ms.is_some()) {
            return None;
        }
        let launch_ms = pacemaker.get_launch_time_ms(self.queue.len(), self.last_arrival_ms);
        let deadline_ms =
            *self.launch_deadline_ms.get_or_insert(pacemaker.get_launch_deadline_ms());
        if !step.poll_deadline(self.next_bundle_ms.max(launch_ms.min(deadline_ms))) {
            return None;
        }
        self.launch_deadline_ms = None;
        let batches = self.take_batches(step, chain, pacemaker, false, usize::MAX);
        if !batches.is_empty() {
            self.next_bundle_ms = step.now_ms() + pacemaker.get_interval_ms();
            let blocks_until_ms = step.schedule(pacemaker.get_timeout_ms());
            return Some(self.start_round(step, batches, Some(blocks_until_ms)));
        }
        None
    }

    /// Returns whether the queued batch of `payer` is bundled apart.
    fn is_isolated(&self, step: &Step, chain: &Chain, payer: AccountId) -> bool {
        // Until the ledger slashes a proven double spender, any of its batches may have a conflicting header.
        step.now_ms() < self.isolated_until_ms[payer.index()]
            || self.suspects.is_isolated(payer, step.now_ms())
            || self.isolated_own_digest == Some(*self.queue[&payer].batch.digest())
            || step.state().has_evidence_against(payer)
            || chain.conflicts.is_suspect(self.queue[&payer].batch.header(), step.now_ms())
    }

    fn start_isolated_round(
        &mut self,
        step: &mut Step,
        chain: &Chain,
        pacemaker: &Pacemaker,
    ) -> Option<Arc<Bundle>> {
        if self.queue.keys().any(|&payer| self.is_isolated(step, chain, payer))
            && step.poll_deadline(self.next_isolated_bundle_ms)
        {
            self.next_isolated_bundle_ms = step.schedule(pacemaker.get_timeout_ms());
            let batches = self.take_batches(step, chain, pacemaker, true, 1);
            if !batches.is_empty() {
                return Some(self.start_round(step, batches, None));
            }
        }
        None
    }

    /// Takes the oldest endorsable batches that fit a bundle and their payers' allowances, and drops
    /// those that will never be endorsable.
    fn take_batches(
        &mut self,
        step: &mut Step,
        chain: &Chain,
        pacemaker: &Pacemaker,
        is_isolated: bool,
        limit: usize,
    ) -> Vec<Arc<Batch>> {
        let mut ready = Vec::new();
        self.queue.retain(|&payer, queued| match validate_batch(step, chain, &queued.batch) {
            Validation::Fresh | Validation::Known if !step.is_applied(&queued.batch) => {
                ready.push((queued.received_ms, payer));
                true
            }
            Validation::Behind => step.now_ms() < queued.received_ms + SUBMISSION_LIFETIME_MS,
            _ => false,
        });
        if ready.is_empty() {
            self.stalled_at_version = Some(step.cut_version());
        }
        ready.retain(|&(_, payer)| self.is_isolated(step, chain, payer) == is_isolated);
        ready.sort_unstable_by_key(|&(received_ms, payer)| {
            (is_isolated && payer != step.member, received_ms, payer)
        });
        let (mut batches, mut byte_count, mut retry_ms) = (Vec::new(), 0, u64::MAX);
        for (_, payer) in ready {
            let batch_bytes = self.queue[&payer].batch.estimate_size();
            if batches.len() == limit || byte_count + batch_bytes > MAX_BUNDLE_BYTES {
                continue;
            }
            if self.bundle_bytes.try_acquire(step.now_ms(), payer, batch_bytes as u64) {
                byte_count += batch_bytes;
                batches.extend(self.queue.remove(&payer).map(|queued| queued.batch));
            } else {
                retry_ms = retry_ms.min(self.bundle_bytes.get_ready_ms(payer, batch_bytes as u64));
            }
        }
        if batches.is_empty() && !is_isolated && retry_ms != u64::MAX {
            // Otherwise every step would validate the waiting batches again.
            let delay_ms = (retry_ms - step.now_ms()).min(pacemaker.get_interval_ms());
            self.next_bundle_ms = step.schedule(delay_ms.max(1));
        }
        batches.sort_unstable_by_key(|batch| batch.header().payer);
        batches
    }

    fn start_round(
        &mut self,
        step: &mut Step,
        batches: Vec<Arc<Batch>>,
        blocks_until_ms: Option<u64>,
    ) -> Arc<Bundle> {
        let bundle = Arc::new(Bundle { batches });
        let root = bundle.build_tree().root();
        // A repeated bundle keeps the shares that it has.
        let earlier = self.rounds.extract_if(.., |round| round.root == root).next();
        if self.rounds.len() == MAX_OPEN_ROUNDS {
            self.rounds.extract_if(.., |round| round.blocks_until_ms.is_none()).next();
        }
        let (shares, suspected_payers) =
            earlier.map(|round| (round.shares, round.suspected_payers)).unwrap_or_default();
        let mut round = BundleRound::new(step, bundle.clone(), root, blocks_until_ms, shares);
        round.suspected_payers = suspected_payers;
        self.rounds.push(round);
        bundle
    }
}

//! Bundles submitted batches and collects their endorsements.
//!
//! Nobody trusts an aggregator: endorsers check everything again. Every member runs this role all
//! the time, and a payer that collects its own quorum simply submits to itself.

mod round;
mod suspects;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::sync::Arc;

use kupari_types::crypto::Endorsement;
use kupari_types::{
    AccountId, Batch, Certificate, Digest, Epoch, FairShare, MemberSet, ShareLimits,
};

use self::round::BundleRound;
use self::suspects::Suspects;
use super::queue::SubmissionQueue;
use super::ranking::Ranking;
use super::relay::Relay;
use super::shares::ShareCheck;
use crate::chain::Chain;
use crate::chain::fetch_queue::{FetchReason, note_deferred_batch};
use crate::chain::message::bundle::MAX_BUNDLE_BATCHES;
use crate::chain::pacemaker::Pacemaker;
use crate::chain::rules::{Validation, validate_batch};
use crate::chain::verified::VerifiedCertificate;
use crate::message::{AggregationMessage, Bundle, ChainMessage, MAX_BUNDLE_BYTES, Objection};
use crate::step::Step;
use crate::step::invalid::{InvalidData, check_payees};

/// Rounds stay open after a later one starts, because late endorsements can still complete them.
const MAX_OPEN_ROUNDS: usize = 4;
/// The most submissions whose signatures are verified together.
const MAX_UNVERIFIED_COUNT: usize = 64;
/// The bytes of batches that are bundled. Every member receives and stores them, and accomplices can
/// pay each other for free. The spare rate is that of about 400,000 payments per second.
pub(crate) const BUNDLE_BYTE_LIMITS: ShareLimits = ShareLimits {
    reserved_per_second: 3 << 20,
    reserved_burst: 20 << 10,
    spare_per_second: 2 << 20,
};

pub(crate) struct Aggregator {
    /// The submissions of this step, with their senders.
    unverified: Vec<(AccountId, Arc<Batch>)>,
    queue: SubmissionQueue,
    /// The waiting batches that came from their payers, and have not been passed to another aggregator.
    unforwarded: BTreeSet<Digest>,
    /// The chain version at which every queued batch was found to be behind.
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
            queue: SubmissionQueue::default(),
            unforwarded: BTreeSet::new(),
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
            Validation::Behind if from != step.member && !self.has_parent(&batch) => {
                note_deferred_batch(step, chain, &batch);
                chain.fetch_queue.push(from, FetchReason::Unknown)
            }
            _ => {}
        }
        if step.is_applied(&batch) {
            step.send(from, ChainMessage::Announce(vec![(payer, index)]));
            return Ok(());
        }
        if !self.queue.is_waiting(&batch) {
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
        let own_digest = (from == batch.header().payer).then_some(*batch.digest());
        if !self.queue.insert_batch(step, chain, from, batch) {
            return;
        }
        self.unforwarded.extend(own_digest);
        self.last_arrival_ms = step.now_ms();
        self.stalled_at_version = None;
    }

    pub fn handle_endorsement(
        &mut self,
        step: &Step,
        from: AccountId,
        root: &Digest,
        epoch: Epoch,
        endorsement: Endorsement,
    ) {
        if let Some(round) = self.rounds.iter_mut().find(|round| round.root == *root) {
            round.shares.add(&step.membership, from, epoch, endorsement);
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
        if self.unforwarded.len() > MAX_BUNDLE_BATCHES {
            let waiting = self.queue.iter_waiting().map(|(batch, _)| *batch.digest());
            self.unforwarded = waiting.filter(|digest| self.unforwarded.contains(digest)).collect();
        }
        if !self.queue.is_empty()
            && self.stalled_at_version != Some(step.chain_version())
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
        // A batch that is ahead of the cut is unchecked, and could get this member banned.
        if !self.unforwarded.is_empty() {
            for ready in self.queue.list_ready_chains(step, chain) {
                for batch in ready.batches {
                    if self.unforwarded.remove(batch.digest()) {
                        step.send(target, AggregationMessage::Submit(batch));
                    }
                }
            }
        }
        let waiting = self.queue.iter_waiting().filter(|(batch, _)| !step.is_applied(batch));
        let oldest_ms = waiting.map(|(_, received_ms)| received_ms).min();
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
            for batch in round.bundle.iter_chains().map(|batches| &batches[0]) {
                let late_digest = &mut self.late_batch_digests[batch.header().payer.index()];
                is_repeated |= late_digest.replace(*batch.digest()) == Some(*batch.digest());
            }
            let objections = round
                .iter_objections()
                .filter(|&(member, _)| is_repeated || relay.is_recent_signer(member));
            round.suspected_payers =
                self.suspects.isolate_payers(step, pacemaker, objections.collect());
            let mut own_batches = round.bundle.find_chain(step.member);
            if !is_repeated || own_batches.len() == round.bundle.batches.len() {
                own_batches = &[];
            }
            self.isolated_own_digest =
                own_batches.first().map(|batch| *batch.digest()).or(self.isolated_own_digest);
            self.queue.requeue_batches(
                match round.is_refused || !round.suspected_payers.is_empty() {
                    true => &round.bundle.batches,
                    false => own_batches,
                },
            );
            self.queue.forget_sent(&round.bundle.batches);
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
        let launch_ms =
            pacemaker.get_launch_time_ms(self.queue.iter_waiting().count(), self.last_arrival_ms);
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

    /// Returns whether the queued `batch` is bundled apart.
    fn is_isolated(&self, step: &Step, chain: &Chain, batch: &Batch) -> bool {
        let payer = batch.header().payer;
        // Until the ledger slashes a proven double spender, any of its batches may have a conflicting header.
        step.now_ms() < self.isolated_until_ms[payer.index()]
            || self.suspects.is_isolated(payer, step.now_ms())
            || self.isolated_own_digest == Some(*batch.digest())
            || step.state().has_evidence_against(payer)
            || chain.conflicts.is_suspect(batch.header(), step.now_ms())
    }

    fn start_isolated_round(
        &mut self,
        step: &mut Step,
        chain: &Chain,
        pacemaker: &Pacemaker,
    ) -> Option<Arc<Bundle>> {
        if self.queue.iter_waiting().any(|(batch, _)| self.is_isolated(step, chain, batch))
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
        let mut ready = self.queue.list_ready_chains(step, chain);
        if ready.is_empty() {
            self.stalled_at_version = Some(step.chain_version());
        }
        ready.retain(|ready| {
            ready.batches.iter().any(|batch| self.is_isolated(step, chain, batch)) == is_isolated
        });
        ready.sort_unstable_by_key(|ready| {
            let payer = ready.batches[0].header().payer;
            (is_isolated && payer != step.member, ready.received_ms, payer)
        });
        let (mut batches, mut byte_count, mut retry_ms) = (Vec::new(), 0, u64::MAX);
        for ready in ready {
            if batches.len() >= limit {
                break;
            }
            for batch in ready.batches {
                let (payer, batch_bytes) = (batch.header().payer, batch.estimate_size());
                if batches.len() == MAX_BUNDLE_BATCHES
                    || byte_count + batch_bytes > MAX_BUNDLE_BYTES
                {
                    break;
                }
                if !self.bundle_bytes.try_acquire(step.now_ms(), payer, batch_bytes as u64) {
                    retry_ms =
                        retry_ms.min(self.bundle_bytes.get_ready_ms(payer, batch_bytes as u64));
                    break;
                }
                byte_count += batch_bytes;
                batches.push(batch);
            }
        }
        self.queue.mark_sent(step, &batches);
        if batches.is_empty() && !is_isolated && retry_ms != u64::MAX {
            // Otherwise every step would validate the waiting batches again.
            let delay_ms = (retry_ms - step.now_ms()).min(pacemaker.get_interval_ms());
            self.next_bundle_ms = step.schedule(delay_ms.max(1));
        }
        batches.sort_by_key(|batch| batch.header().payer);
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

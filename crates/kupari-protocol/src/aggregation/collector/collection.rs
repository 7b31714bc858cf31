//! One bundle's shares at a collector: those of its own group, and the other groups' sums.
//!
//! Every payment waits for the sums, so the first ones leave without a pairing check. One invalid share spoils them.
//! The later ones are verified, which also bans that share's sender.

use std::collections::BTreeMap;
use std::sync::Arc;

use kupari_types::crypto::Endorsement;
use kupari_types::{AccountId, Digest, Epoch, MemberSet};

use crate::aggregation::relay::Relay;
use crate::aggregation::shares::{ShareCheck, ShareCollector};
use crate::chain::verified::{VerifiedCertificate, VerifiedShares};
use crate::message::{AggregationMessage, CollectorPlan, PartialSum};
use crate::step::Step;

/// The times between a collector's sums. Those after these are verified first, and further apart.
const QUICK_SUM_INTERVALS_MS: [u64; 5] = [4, 4, 4, 6, 8];
const VERIFIED_SUM_INTERVAL_MS: u64 = 20;
/// The invalid sums of one sender that are checked. An honest one has only its quick ones, in each of two epochs,
/// unless a dishonest aggregator makes it open the collection again. So more of them prove nothing.
const MAX_INVALID_SUM_COUNT: usize = 2 * QUICK_SUM_INTERVALS_MS.len();

pub(super) struct Collection {
    pub aggregator: AccountId,
    pub root: Digest,
    plan: Arc<CollectorPlan>,
    shares: ShareCollector,
    /// By epoch and collector, the latest sum. It is not verified.
    remote_sums: BTreeMap<(Epoch, AccountId), Arc<PartialSum>>,
    invalid_sum_counts: BTreeMap<AccountId, usize>,
    has_new_input: bool,
    has_unsent_shares: bool,
    /// Whether the group has an invalid share that is yet to be excluded. No certificate is tried meanwhile.
    has_failed_check: bool,
    next_sum_ms: u64,
    sum_count: usize,
}

impl Collection {
    pub fn new(aggregator: AccountId, root: Digest, plan: Arc<CollectorPlan>) -> Self {
        Self {
            aggregator,
            root,
            plan,
            shares: ShareCollector::default(),
            remote_sums: BTreeMap::new(),
            invalid_sum_counts: BTreeMap::new(),
            has_new_input: false,
            has_unsent_shares: false,
            has_failed_check: false,
            next_sum_ms: 0,
            sum_count: 0,
        }
    }

    pub fn add_share(
        &mut self,
        step: &Step,
        from: AccountId,
        epoch: Epoch,
        endorsement: Endorsement,
    ) {
        let is_in_group =
            self.plan.find_group(step.member).is_some_and(|group| group.members.contains(from));
        if is_in_group && self.shares.add(&step.membership, from, epoch, endorsement) {
            (self.has_new_input, self.has_unsent_shares) = (true, true);
        }
    }

    /// Keeps `sum` if `from` collects for another group that has all its signers. A sender with another plan is not to blame.
    pub fn add_sum(&mut self, step: &Step, from: AccountId, sum: Arc<PartialSum>) {
        let Some(group) = self.plan.find_served_group(from) else { return };
        let is_usable = |signer| {
            group.members.contains(signer)
                && ShareCollector::is_counted(&step.membership, signer, sum.epoch)
        };
        if !group.members.contains(step.member)
            && !sum.signers.is_empty()
            && sum.signers.iter().all(is_usable)
        {
            self.remote_sums.insert((sum.epoch, from), sum);
            self.has_new_input = true;
        }
    }

    /// Removes and returns the collectors that have sent more than [`MAX_INVALID_SUM_COUNT`] invalid sums.
    pub fn take_costly_collectors(&mut self) -> impl Iterator<Item = AccountId> {
        let counts = &mut self.invalid_sum_counts;
        counts.extract_if(.., |_, count| *count > MAX_INVALID_SUM_COUNT).map(|(sender, _)| sender)
    }

    /// Sends the group's sum to the other groups if that is due. Returns the certificate once the sums make one.
    pub fn advance(&mut self, step: &mut Step, relay: &Relay) -> Option<VerifiedCertificate> {
        let is_sum_due = self.has_unsent_shares && step.poll_deadline(self.next_sum_ms);
        if let Some(&interval_ms) =
            QUICK_SUM_INTERVALS_MS.get(self.sum_count).filter(|_| is_sum_due)
        {
            // Any pairing check follows in a later step, after the sum has left.
            self.send_sums(step, interval_ms);
            step.wake_at(0);
            return None;
        }
        if std::mem::take(&mut self.has_new_input)
            && let Some(certificate) = self.create_certificate(step)
        {
            return Some(certificate);
        }
        let is_idle = !self.has_unsent_shares && self.shares.has_unchecked_shares();
        if is_sum_due || is_idle && step.poll_deadline(self.next_sum_ms + VERIFIED_SUM_INTERVAL_MS)
        {
            return self.verify_shares(step, relay);
        }
        None
    }

    /// Does one check of the group's shares, and sends their sum if none is left.
    fn verify_shares(&mut self, step: &mut Step, relay: &Relay) -> Option<VerifiedCertificate> {
        (self.sum_count, self.has_unsent_shares) =
            (self.sum_count.max(QUICK_SUM_INTERVALS_MS.len()), true);
        self.shares.discard_shares(|it| step.peers.is_banned(it, step.now_ms()));
        match self
            .shares
            .check_all_shares(&step.membership, &self.root, |it| relay.is_recent_signer(it))
        {
            ShareCheck::Certified(certificate) => return Some(certificate),
            ShareCheck::Faulty(member) => {
                step.ban(member, "invalid endorsement");
                self.has_failed_check = true;
            }
            ShareCheck::Waiting | ShareCheck::Checked => {}
        }
        if !self.shares.has_unchecked_shares() {
            self.send_sums(step, VERIFIED_SUM_INTERVAL_MS);
            self.has_new_input |= std::mem::take(&mut self.has_failed_check);
        }
        step.wake_at(0);
        None
    }

    fn send_sums(&mut self, step: &mut Step, interval_ms: u64) {
        for (epoch, signers, sum) in self.shares.iter_sums(&step.membership.clone()) {
            let message = AggregationMessage::PartialSum(
                PartialSum { root: self.root, epoch, signers, sum }.into(),
            );
            self.plan
                .iter_remote_collectors(step.member)
                .for_each(|to| step.send(to, message.clone()));
        }
        (self.next_sum_ms, self.has_unsent_shares) = (step.now_ms() + interval_ms, false);
        self.sum_count += 1;
    }

    /// Iterates over the largest sum of each other group, with its sender.
    fn iter_best_sums(&self, epoch: Epoch) -> impl Iterator<Item = (AccountId, &Arc<PartialSum>)> {
        self.plan.groups.iter().filter_map(move |group| {
            let sums = group
                .iter_collectors()
                .filter_map(|it| Some((it, self.remote_sums.get(&(epoch, it))?)));
            sums.max_by_key(|(_, sum)| sum.signers.len())
        })
    }

    fn has_quorum(&self, step: &Step, epoch: Epoch, own_signers: &MemberSet) -> bool {
        let remote = || self.iter_best_sums(epoch).map(|(_, sum)| &sum.signers);
        let count = own_signers.len() + remote().map(MemberSet::len).sum::<usize>();
        2 * count > step.membership.committee.member_count()
            && step.membership.has_quorum(
                epoch,
                &remote().chain([own_signers]).flat_map(MemberSet::iter).collect(),
            )
    }

    /// Checks all groups' sums as one, if they make a quorum. If that fails, it drops the invalid ones of other groups.
    fn create_certificate(&mut self, step: &mut Step) -> Option<VerifiedCertificate> {
        let mut candidates = self.shares.iter_candidates().filter(|_| !self.has_failed_check);
        let (epoch, _) = candidates.find(|&(epoch, own)| self.has_quorum(step, epoch, own))?;
        drop(candidates);
        let (membership, root) = (step.membership.clone(), self.root);
        let verify_sum = |signers: &MemberSet, sum| {
            let mut verified = VerifiedShares::new(root, epoch);
            verified.add_group(&membership, signers, sum).then_some(verified)
        };
        let (_, own_signers, own_sum) =
            self.shares.iter_sums(&membership).find(|it| it.0 == epoch)?;
        let sums =
            Vec::from_iter(self.iter_best_sums(epoch).map(|(sender, sum)| (sender, sum.clone())));
        let signers = sums.iter().flat_map(|(_, sum)| sum.signers.iter()).chain(own_signers.iter());
        let terms = Vec::from_iter(sums.iter().map(|(_, sum)| sum.sum).chain([own_sum]));
        let total = membership.registry.verifier().aggregate_endorsements(&terms);
        if let Some(verified) = total.and_then(|total| verify_sum(&signers.collect(), total)) {
            return verified.create_certificate(&membership);
        }
        (self.has_failed_check, self.has_new_input) = (true, true);
        for (sender, _) in
            sums.into_iter().filter(|(_, it)| verify_sum(&it.signers, it.sum).is_none())
        {
            self.remote_sums.remove(&(epoch, sender));
            self.has_failed_check = false;
            *self.invalid_sum_counts.entry(sender).or_default() += 1;
        }
        step.wake_at(0);
        None
    }
}

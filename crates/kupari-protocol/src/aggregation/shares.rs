//! Turns unverified endorsements of one bundle into a certificate.

use std::collections::BTreeMap;

use kupari_types::crypto::Endorsement;
use kupari_types::{AccountId, Digest, Epoch, MemberSet, Membership};

use crate::chain::verified::{VerifiedCertificate, VerifiedShares};

type Share = (AccountId, Endorsement);

/// Shares are added up in chunks as they arrive. Decoding a quorum's shares takes longer than the
/// pairing check, and every member waits while the aggregator does it.
const CHUNK_SIZE: usize = 16;

#[cfg(test)]
thread_local! {
    /// The groups of shares that this thread has checked, by which tests measure work.
    pub(crate) static CHECK_COUNT: std::cell::Cell<usize> = const { std::cell::Cell::new(0) };
}

fn add_shares(membership: &Membership, shares: &[Share]) -> Option<Endorsement> {
    membership
        .registry
        .verifier()
        .aggregate_endorsements(&Vec::from_iter(shares.iter().map(|it| it.1)))
}

/// The result of one [`ShareCollector::check_shares`].
pub(crate) enum ShareCheck {
    Waiting,
    /// A group was checked, and there is more to do.
    Checked,
    /// This member's share is invalid.
    Faulty(AccountId),
    Certified(VerifiedCertificate),
}

/// The shares of one bundle. In the block that starts an epoch, members also sign the previous one.
#[derive(Default)]
pub(crate) struct ShareCollector(BTreeMap<Epoch, EpochShares>);

impl ShareCollector {
    /// Returns whether `signer` counts in `epoch`, and that is one of the latest two.
    pub fn is_counted(membership: &Membership, signer: AccountId, epoch: Epoch) -> bool {
        membership.is_endorser(epoch, signer) && membership.epoch() <= epoch + 1
    }

    /// Adds the share of `from` and returns true, if it counts and is its first in `epoch`.
    pub fn add(
        &mut self,
        membership: &Membership,
        from: AccountId,
        epoch: Epoch,
        endorsement: Endorsement,
    ) -> bool {
        Self::is_counted(membership, from, epoch)
            && self.0.entry(epoch).or_default().add(from, endorsement)
    }

    /// Iterates over the epochs, each with the senders whose shares are not known to be invalid.
    pub fn iter_candidates(&self) -> impl Iterator<Item = (Epoch, &MemberSet)> {
        self.0.iter().map(|(&epoch, shares)| (epoch, &shares.candidates))
    }

    /// Iterates over the epochs, each with its candidates and the sum of their shares, which may be invalid.
    pub fn iter_sums(
        &mut self,
        membership: &Membership,
    ) -> impl Iterator<Item = (Epoch, MemberSet, Endorsement)> {
        self.0.iter_mut().filter_map(|(&epoch, shares)| {
            Some((epoch, shares.candidates.clone(), shares.compute_sum(membership)?))
        })
    }

    pub fn has_unchecked_shares(&self) -> bool {
        self.0
            .values()
            .any(|shares| !shares.unchecked.is_empty() || !shares.suspect_groups.is_empty())
    }

    /// Returns whether a sum has failed its check, and the search for the invalid shares is under way.
    pub fn is_searching(&self) -> bool {
        self.0.values().any(|shares| !shares.suspect_groups.is_empty())
    }

    /// Drops the unverified shares of the members that another search has exposed, if this one would have to find them too.
    pub fn discard_shares(&mut self, is_banned: impl Fn(AccountId) -> bool) {
        for shares in self.0.values_mut().filter(|shares| shares.has_failed_check) {
            let unchecked_count = shares.unchecked.len();
            for group in shares.suspect_groups.iter_mut().chain([&mut shares.unchecked]) {
                for (signer, _) in group.extract_if(.., |share| is_banned(share.0)) {
                    shares.candidates.remove(signer);
                }
            }
            shares.suspect_groups.retain(|group| !group.is_empty());
            if shares.unchecked.len() < unchecked_count {
                shares.chunk_sums.clear();
            }
        }
    }

    /// Like [`Self::check_shares`], however few the unchecked shares are.
    pub fn check_all_shares(
        &mut self,
        membership: &Membership,
        root: &Digest,
        is_likely_valid: impl Fn(AccountId) -> bool,
    ) -> ShareCheck {
        self.0.values_mut().for_each(|shares| shares.is_check_due = !shares.unchecked.is_empty());
        self.check_shares(membership, root, is_likely_valid)
    }

    /// Returns the most shares of one epoch that are not known to be invalid.
    pub fn get_share_count(&self) -> usize {
        self.0.values().map(|shares| shares.candidates.len()).max().unwrap_or(0)
    }

    pub fn has_share(&self, member: AccountId) -> bool {
        self.0.values().any(|shares| shares.senders.contains(member))
    }

    /// Does at most one pairing check. The earlier epoch goes first, because more members know it.
    pub fn check_shares(
        &mut self,
        membership: &Membership,
        root: &Digest,
        is_likely_valid: impl Fn(AccountId) -> bool,
    ) -> ShareCheck {
        let mut checks = (self.0.iter_mut())
            .map(|(&epoch, shares)| shares.check_shares(membership, epoch, root, &is_likely_valid));
        checks.find(|check| !matches!(check, ShareCheck::Waiting)).unwrap_or(ShareCheck::Waiting)
    }
}

/// Checks a quorum's shares as one sum, and bisects only if that fails. A member is blamed only
/// when its share fails alone. Invalid shares that cancel give a valid sum, which is harmless: it
/// takes the secret key of every signer to make one.
#[derive(Default)]
struct EpochShares {
    senders: MemberSet,
    /// The senders whose shares are not known to be invalid.
    candidates: MemberSet,
    unchecked: Vec<Share>,
    /// The sums of the first chunks of `unchecked`, each of `CHUNK_SIZE` shares.
    chunk_sums: Vec<Option<Endorsement>>,
    /// Parts of groups whose sum was invalid.
    suspect_groups: Vec<Vec<Share>>,
    /// Set by the first check.
    verified: Option<VerifiedShares>,
    has_failed_check: bool,
    is_check_due: bool,
}

impl EpochShares {
    fn add(&mut self, from: AccountId, endorsement: Endorsement) -> bool {
        let is_new = self.senders.insert(from);
        if is_new {
            self.candidates.insert(from);
            self.unchecked.push((from, endorsement));
        }
        is_new
    }

    /// Returns the sum of the candidates' shares, unless one is malformed or some are suspects.
    fn compute_sum(&mut self, membership: &Membership) -> Option<Endorsement> {
        let mut terms: Vec<_> =
            self.list_unchecked_terms(membership).into_iter().collect::<Option<_>>()?;
        terms.extend(self.verified.as_ref().and_then(|verified| verified.compute_sum(membership)));
        let is_complete = self.suspect_groups.is_empty() && !terms.is_empty();
        is_complete.then(|| membership.registry.verifier().aggregate_endorsements(&terms))?
    }

    /// Returns the sums of the chunks of `unchecked`, followed by its remaining shares.
    fn list_unchecked_terms(&mut self, membership: &Membership) -> Vec<Option<Endorsement>> {
        let chunks = self.unchecked.chunks_exact(CHUNK_SIZE);
        let remainder = chunks.remainder().iter().map(|&(_, endorsement)| Some(endorsement));
        self.chunk_sums
            .extend(chunks.skip(self.chunk_sums.len()).map(|it| add_shares(membership, it)));
        self.chunk_sums.iter().copied().chain(remainder).collect()
    }

    /// Does at most one pairing check, so that bad shares cannot stall the node's other work.
    ///
    /// Finding f bad shares takes hundreds of checks, which every new aggregator would need before
    /// its first certificate. So the first chunk is checked at once, and after a failure every
    /// chunk: the search then runs while slower members are still syncing. And once the members
    /// that `is_likely_valid` make a quorum, they go first.
    fn check_shares(
        &mut self,
        membership: &Membership,
        epoch: Epoch,
        root: &Digest,
        is_likely_valid: impl Fn(AccountId) -> bool,
    ) -> ShareCheck {
        let verified_count = self.verified.as_ref().map_or(0, VerifiedShares::signer_count);
        if !self.suspect_groups.is_empty() {
            let likely_count =
                self.unchecked.iter().filter(|share| is_likely_valid(share.0)).count();
            // In a joint epoch, a quorum of one committee may be verified without a certificate.
            if likely_count > 0
                && verified_count + likely_count >= membership.committee.quorum_size()
            {
                let likely_shares = self.unchecked.extract_if(.., |share| is_likely_valid(share.0));
                self.suspect_groups.push(likely_shares.collect());
                self.chunk_sums.clear();
            }
        }
        let terms = self.list_unchecked_terms(membership);
        let verified = self.verified.get_or_insert_with(|| VerifiedShares::new(*root, epoch));
        let is_chunk_due =
            !self.chunk_sums.is_empty() && (self.has_failed_check || verified.signer_count() == 0);
        let has_quorum = membership.has_quorum(epoch, &self.candidates);
        if !has_quorum && !is_chunk_due && !self.is_check_due && self.suspect_groups.is_empty() {
            return ShareCheck::Waiting;
        }
        let (sum, mut group) = match self.suspect_groups.pop() {
            Some(group) => (add_shares(membership, &group), group),
            None => {
                self.chunk_sums.clear();
                let terms: Option<Vec<_>> = terms.into_iter().collect();
                let sum = terms.and_then(|terms| {
                    membership.registry.verifier().aggregate_endorsements(&terms)
                });
                (sum, std::mem::take(&mut self.unchecked))
            }
        };
        let signers = MemberSet::from_iter(group.iter().map(|&(signer, _)| signer));
        #[cfg(test)]
        CHECK_COUNT.set(CHECK_COUNT.get() + 1);
        let is_valid = sum.is_some_and(|sum| verified.add_group(membership, &signers, sum));
        self.has_failed_check |= !is_valid;
        match *group {
            _ if is_valid => {}
            [(faulty, _)] => {
                self.candidates.remove(faulty);
                return ShareCheck::Faulty(faulty);
            }
            _ => {
                group.sort_by_key(|share| is_likely_valid(share.0));
                let boundary = group.partition_point(|share| !is_likely_valid(share.0));
                let is_mixed = (1..group.len()).contains(&boundary);
                let second_part =
                    group.split_off(if is_mixed { boundary } else { group.len() / 2 });
                self.suspect_groups.extend([group, second_part]);
                return ShareCheck::Checked;
            }
        }
        verified.create_certificate(membership).map_or(ShareCheck::Checked, ShareCheck::Certified)
    }
}

#[cfg(test)]
mod tests {
    use kupari_types::crypto::Signer;
    use kupari_types::testing::TestNetwork;
    use kupari_types::{Certificate, Committee, Roster};

    use super::*;

    const MEMBER_COUNT: u32 = 100;

    fn is_faulty(member: AccountId) -> bool {
        member.0 % 3 == 1
    }

    /// Adds the shares of `senders` in that order, after `step_count` steps each. Returns the number
    /// of checks before and after the last share.
    fn count_checks(
        senders: impl Iterator<Item = AccountId>,
        has_hint: bool,
        step_count: usize,
    ) -> (usize, usize) {
        let (network, root) = (TestNetwork::new(MEMBER_COUNT as usize, 0), Digest::default());
        let (membership, mut collector) = (&network.membership, ShareCollector::default());
        let is_likely_valid = |member| has_hint && !is_faulty(member);
        let message = Certificate::get_endorsed_message(membership, &root);
        let mut early_count = 0;
        for member in senders {
            let steps =
                (0..step_count).map(|_| collector.check_shares(membership, &root, is_likely_valid));
            early_count += steps.filter(|step| !matches!(step, ShareCheck::Waiting)).count();
            let signed = if is_faulty(member) { &root } else { &message };
            collector.add(membership, member, 0, network.keys[member.index()].endorse(signed));
        }
        let is_certified =
            |_: &usize| match collector.check_shares(membership, &root, is_likely_valid) {
                ShareCheck::Certified(certificate) => certificate.verify(membership).is_ok(),
                _ => false,
            };
        (early_count, (1..1_000).find(is_certified).expect("a certificate"))
    }

    #[test]
    fn checks_end_in_a_joint_epoch_when_only_one_committee_has_a_quorum_of_valid_shares() {
        let (network, root) = (TestNetwork::new(7, 0), Digest::default());
        let mut roster = Roster::default();
        roster.start_handover(Committee::new(&(2..7).map(AccountId).collect(), 1).unwrap());
        let membership = network.membership.with_roster(&roster.into());
        let message = Certificate::get_epoch_message(&membership, 1, &root);
        let mut collector = ShareCollector::default();
        for member in [5, 0, 1, 2, 3, 4].map(AccountId) {
            let signed = if member.0 == 5 { &root } else { &message };
            collector.add(&membership, member, 1, network.keys[member.index()].endorse(signed));
        }
        let mut checks = (0..20).map(|_| collector.check_shares(&membership, &root, |_| false));
        assert!(checks.any(|check| matches!(check, ShareCheck::Waiting)));
    }

    #[test]
    fn valid_shares_take_two_checks() {
        let senders = (0..MEMBER_COUNT).map(AccountId).filter(|&member| !is_faulty(member));
        assert_eq!(count_checks(senders, false, 1), (1, 1));
    }

    #[test]
    fn invalid_shares_are_found_while_the_valid_ones_arrive() {
        let mut senders = Vec::from_iter((0..MEMBER_COUNT).map(AccountId));
        senders.sort_by_key(|&member| !is_faulty(member));
        assert_eq!(count_checks(senders.into_iter(), false, 1).1, 1);
    }

    #[test]
    fn invalid_shares_of_members_outside_recent_certificates_do_not_delay_the_next() {
        assert_eq!(count_checks((0..MEMBER_COUNT).map(AccountId), true, 0).1, 2);
        assert!(count_checks((0..MEMBER_COUNT).map(AccountId), false, 0).1 > 20);
    }
}

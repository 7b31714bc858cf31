//! Admits each notice once, whether it comes from its aggregator or through relays.
//!
//! A message to every member would be most of the aggregator's packets. So it signs each notice, and relays
//! forward that with their shards. A relay could replay old notices, to use up their aggregator's limits. So a
//! forwarded notice counts only if it is recent, by the ledger's clock and among those of its aggregator.

use std::collections::{BTreeMap, BTreeSet};

use kupari_types::{AccountId, Digest, Membership, RateLimit};

use crate::message::{BundleNotice, SignedNotice};

/// The signatures that one relay can have checked. A member needs one check for each bundle, from any relay.
const VERIFICATION_LIMIT: RateLimit = RateLimit::new(10, 8);
/// More than the bundles that a member awaits.
const MAX_REMEMBERED_COUNT: usize = 64;
/// By how much a forwarded notice's sequence number may differ from the ledger's time. A member with a
/// larger error of its clock asks for direct notices.
const MAX_AGE_MS: u64 = 60_000;

#[derive(Default)]
pub(super) struct NoticeFilter {
    /// By aggregator: the sequence numbers and digests of its latest notices.
    admitted: BTreeMap<AccountId, BTreeSet<(u64, Digest)>>,
    /// By relay.
    verification_limits: BTreeMap<AccountId, RateLimit>,
}

impl NoticeFilter {
    /// Records a genuine notice at the ledger's `time_ms`. Returns whether it is new.
    pub fn admit_notice(
        &mut self,
        time_ms: u64,
        aggregator: AccountId,
        notice: &BundleNotice,
    ) -> bool {
        let admitted = self.admitted.entry(aggregator).or_default();
        // An aggregator whose clock was ahead continues with lower numbers.
        admitted.retain(|&(sequence, _)| sequence <= time_ms.saturating_add(MAX_AGE_MS));
        let is_new = admitted.insert((notice.sequence, notice.digest));
        if admitted.len() > MAX_REMEMBERED_COUNT {
            admitted.pop_first();
        }
        is_new
    }

    /// Returns whether `signed`, which `relay` has forwarded, is new and genuine.
    pub fn admit_relayed(
        &mut self,
        [now_ms, time_ms]: [u64; 2],
        membership: &Membership,
        relay: AccountId,
        signed: &SignedNotice,
    ) -> bool {
        let SignedNotice { aggregator, ref notice, signature } = *signed;
        let key = (notice.sequence, notice.digest);
        let is_old = self.admitted.get(&aggregator).is_some_and(|admitted| {
            admitted.contains(&key)
                || admitted.len() == MAX_REMEMBERED_COUNT && admitted.first() > Some(&key)
        });
        let limit = self.verification_limits.entry(relay).or_insert(VERIFICATION_LIMIT);
        !is_old
            && notice.sequence.abs_diff(time_ms) <= MAX_AGE_MS
            && membership.registry.contains(aggregator)
            && limit.try_acquire(now_ms)
            && membership.registry.verifier().verify_signatures(&[(
                aggregator,
                notice.get_signed_message(membership),
                signature,
            )])
            && self.admit_notice(time_ms, aggregator, notice)
    }
}

#[cfg(test)]
mod tests {
    use kupari_types::crypto::Signer;
    use kupari_types::testing::TestNetwork;

    use super::super::shards::create_empty_layout;
    use super::*;

    const AGGREGATOR: AccountId = AccountId(0);
    const TIME_MS: u64 = 1_000_000;

    fn create_notice(sequence: u64) -> BundleNotice {
        let digest = Digest::default();
        BundleNotice { root: digest, digest, layout: create_empty_layout(1), sequence }
    }

    fn relay_notice(filter: &mut NoticeFilter, relay: u32, sequence: u64, signer: usize) -> bool {
        let (network, notice) = (TestNetwork::new(4, 0), create_notice(sequence));
        let signature = network.keys[signer].sign(&notice.get_signed_message(&network.membership));
        let signed = SignedNotice { aggregator: AGGREGATOR, notice, signature };
        filter.admit_relayed([0, TIME_MS], &network.membership, AccountId(relay), &signed)
    }

    #[test]
    fn each_notice_counts_once_and_an_old_or_forged_one_never() {
        let filter = &mut NoticeFilter::default();
        let [early, late] = [TIME_MS - MAX_AGE_MS - 1, TIME_MS + MAX_AGE_MS + 1];
        let cases =
            [(early, 0), (late, 0), (TIME_MS, 1), (TIME_MS, 0), (TIME_MS, 0), (TIME_MS - 1, 0)];
        let results = cases.map(|(sequence, signer)| relay_notice(filter, 1, sequence, signer));
        assert_eq!(results, [false, false, false, true, false, true]);
        let sequences = TIME_MS..=TIME_MS + MAX_REMEMBERED_COUNT as u64;
        let is_new = |&it: &u64| filter.admit_notice(TIME_MS, AGGREGATOR, &create_notice(it));
        assert_eq!(sequences.filter(is_new).count(), MAX_REMEMBERED_COUNT);
        assert!((TIME_MS - 2..TIME_MS + 2).all(|sequence| !relay_notice(filter, 2, sequence, 0)));
    }

    #[test]
    fn forger_uses_up_only_its_own_verifications() {
        let filter = &mut NoticeFilter::default();
        assert!((0..10).all(|_| !relay_notice(filter, 1, TIME_MS, 1)));
        assert_eq!([1, 2].map(|relay| relay_notice(filter, relay, TIME_MS, 0)), [false, true]);
    }
}

//! Lets a notice arrive through the relays if the aggregator's own link has lost it.
//!
//! One lost packet holds back everything on that link for a round trip or more, and no number of shards
//! replaces a notice. So the aggregator signs each notice, and some relays forward it with their shards.
//!
//! A relay could replay an old notice, to use up its aggregator's limits. So a forwarded notice counts
//! only once, and only if its sequence number closely follows the latest one on the aggregator's link.

use std::collections::BTreeMap;

use kupari_types::{AccountId, Membership, RateLimit};

use crate::message::SignedNotice;

/// The signatures that one relay can have checked. A member needs one check for each bundle, from any relay.
const VERIFICATION_LIMIT: RateLimit = RateLimit::new(5, 4);

struct SequenceWindow {
    /// The latest sequence number on the aggregator's link.
    direct_sequence: u64,
    /// Bit `i` is set if the notice `direct_sequence + 1 + i` has arrived through a relay.
    relayed_mask: u64,
}

impl SequenceWindow {
    /// Returns the bit of `sequence` in `relayed_mask`, if it is in the window.
    fn get_bit_index(&self, sequence: u64) -> Option<u32> {
        let offset = sequence.wrapping_sub(self.direct_sequence).wrapping_sub(1);
        (offset < u64::BITS.into()).then_some(offset as u32)
    }
}

#[derive(Default)]
pub(super) struct NoticeFilter {
    /// By aggregator.
    windows: BTreeMap<AccountId, SequenceWindow>,
    /// By relay.
    verification_limits: BTreeMap<AccountId, RateLimit>,
}

impl NoticeFilter {
    /// Records a notice on the link of `aggregator`. Returns false if a relay's copy has preceded it.
    pub fn admit_direct(&mut self, aggregator: AccountId, sequence: u64) -> bool {
        let window = self.windows.get(&aggregator);
        let mask =
            window.and_then(|window| Some(window.relayed_mask >> window.get_bit_index(sequence)?));
        let mask = mask.unwrap_or(0);
        let window = SequenceWindow { direct_sequence: sequence, relayed_mask: mask >> 1 };
        self.windows.insert(aggregator, window);
        mask & 1 == 0
    }

    /// Returns whether `signed`, which `relay` has forwarded, is new and genuine.
    pub fn admit_relayed(
        &mut self,
        now_ms: u64,
        membership: &Membership,
        relay: AccountId,
        signed: &SignedNotice,
    ) -> bool {
        let SignedNotice { aggregator, ref notice, signature } = *signed;
        let Some(window) = self.windows.get_mut(&aggregator) else { return false };
        let Some(index) = window.get_bit_index(notice.sequence) else { return false };
        let limit = self.verification_limits.entry(relay).or_insert(VERIFICATION_LIMIT);
        let verifier = membership.registry.verifier();
        let is_admitted = window.relayed_mask >> index & 1 == 0
            && limit.try_acquire(now_ms)
            && verifier.verify_signatures(&[(
                aggregator,
                notice.get_signed_message(membership),
                signature,
            )]);
        window.relayed_mask |= u64::from(is_admitted) << index;
        is_admitted
    }
}

#[cfg(test)]
mod tests {
    use kupari_types::Digest;
    use kupari_types::crypto::Signer;
    use kupari_types::testing::TestNetwork;

    use super::super::shards::create_empty_layout;
    use super::*;
    use crate::message::BundleNotice;

    const AGGREGATOR: AccountId = AccountId(0);

    fn relay_notice(filter: &mut NoticeFilter, relay: u32, sequence: u64, signer: usize) -> bool {
        let (network, digest) = (TestNetwork::new(4, 0), Digest::default());
        let notice =
            BundleNotice { root: digest, digest, layout: create_empty_layout(1), sequence };
        let signature = network.keys[signer].sign(&notice.get_signed_message(&network.membership));
        let signed = SignedNotice { aggregator: AGGREGATOR, notice, signature };
        filter.admit_relayed(0, &network.membership, AccountId(relay), &signed)
    }

    #[test]
    fn each_notice_counts_once_and_an_old_or_forged_one_never() {
        let filter = &mut NoticeFilter::default();
        assert!(!relay_notice(filter, 1, 0, 0), "no notice has arrived on the aggregator's link");
        assert!(filter.admit_direct(AGGREGATOR, u64::MAX));
        let cases = [(u64::MAX, 0), (64, 0), (1, 1), (1, 0), (1, 0), (2, 0)];
        let results = cases.map(|(sequence, signer)| relay_notice(filter, 1, sequence, signer));
        assert_eq!(results, [false, false, false, true, false, true]);
        let results = [0, 1, 2, 3].map(|sequence| filter.admit_direct(AGGREGATOR, sequence));
        assert_eq!(results, [true, false, false, true]);
        assert!(!relay_notice(filter, 2, 2, 0));
    }

    #[test]
    fn forger_uses_up_only_its_own_verifications() {
        let filter = &mut NoticeFilter::default();
        filter.admit_direct(AGGREGATOR, 0);
        assert!((0..10).all(|_| !relay_notice(filter, 1, 1, 1)));
        assert_eq!([1, 2].map(|relay| relay_notice(filter, relay, 1, 0)), [false, true]);
    }
}

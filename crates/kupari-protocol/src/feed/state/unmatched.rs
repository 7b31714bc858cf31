//! Remittances whose batch the cut has passed without the member having seen its rows.

use std::collections::BTreeMap;

use kupari_types::encoding::get_encoded_size;
use kupari_types::{AccountId, MAX_LOCKED_HEADERS, RemittanceProof};

use crate::state::MemberState;

/// For each payer. It bounds what 99 Byzantine payers add to the state to 6 MiB.
pub(crate) const MAX_UNMATCHED_BYTES: usize = 64 << 10;
/// A payer may have more while all payers together stay within this.
const MAX_TOTAL_UNMATCHED_BYTES: usize = 16 << 20;
/// For each payer: a certified window and an uncertified one.
pub(crate) const MAX_UNMATCHED_COUNT: usize = 2 * MAX_LOCKED_HEADERS;

/// Unverified proofs, by payer and batch index. No inner map is empty.
pub(crate) type UnmatchedRemittances = BTreeMap<AccountId, BTreeMap<u64, RemittanceProof>>;

impl MemberState {
    pub(crate) fn unmatched_remittances(&self) -> &UnmatchedRemittances {
        &self.feed.unmatched_remittances
    }

    /// Keeps `proof`, and drops the payer's lowest indexes until the rest is within the limits.
    pub(in crate::feed) fn keep_unmatched(
        &mut self,
        (payer, index): (AccountId, u64),
        proof: &RemittanceProof,
    ) {
        let unmatched = &mut self.feed.unmatched_remittances;
        let mut proofs = unmatched.remove(&payer).unwrap_or_default();
        proofs.insert(index, proof.clone());
        let mut byte_count: usize = proofs.values().map(get_encoded_size).sum();
        let mut max_bytes = MAX_UNMATCHED_BYTES;
        if byte_count > max_bytes {
            let others = unmatched.values().flat_map(BTreeMap::values);
            let other_bytes = others.map(get_encoded_size).sum();
            max_bytes = max_bytes.max(MAX_TOTAL_UNMATCHED_BYTES.saturating_sub(other_bytes));
        }
        while (byte_count > max_bytes || proofs.len() > MAX_UNMATCHED_COUNT)
            && let Some((_, dropped)) = proofs.pop_first()
        {
            byte_count -= get_encoded_size(&dropped);
        }
        if !proofs.is_empty() {
            unmatched.insert(payer, proofs);
        }
    }

    /// Drops the proof of `payer` at `index`, or all of its proofs if `index` is `None`.
    pub(in crate::feed) fn drop_unmatched(&mut self, payer: AccountId, index: Option<u64>) {
        let Some(proofs) = self.feed.unmatched_remittances.get_mut(&payer) else { return };
        proofs.retain(|&kept_index, _| index.is_some_and(|index| index != kept_index));
        if proofs.is_empty() {
            self.feed.unmatched_remittances.remove(&payer);
        }
    }
}

#[cfg(test)]
mod tests {
    use kupari_types::testing::TestNetwork;
    use kupari_types::{Remittance, RemittanceSet};

    use super::*;

    #[test]
    fn unmatched_remittances_are_bounded_per_payer_and_keep_the_highest_indexes() {
        let mut state = MemberState::new(&TestNetwork::new(4, 0).membership, AccountId(0));
        let mut free_bytes = MAX_TOTAL_UNMATCHED_BYTES;
        for (payer, payment_count) in [(1, 1), (2, 100_000), (3, 500)] {
            let payer = AccountId(payer);
            let remittance = Remittance::default();
            let payments = std::iter::repeat_n((AccountId(0), 1, &remittance), payment_count);
            let (_, proof) = RemittanceSet::new(&[0; 16], payments).into_proofs().next().unwrap();
            (61..=100).for_each(|index| state.keep_unmatched((payer, index), &proof));
            let proof_bytes = get_encoded_size(&proof);
            let count = MAX_UNMATCHED_COUNT.min(free_bytes.max(MAX_UNMATCHED_BYTES) / proof_bytes);
            free_bytes = free_bytes.saturating_sub(count * proof_bytes);
            let indexes = state.unmatched_remittances()[&payer].keys().copied();
            assert_eq!(Vec::from_iter(indexes), Vec::from_iter(101 - count as u64..=100));
        }
    }
}

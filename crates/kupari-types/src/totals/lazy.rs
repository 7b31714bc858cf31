//! A trie to which amounts are added only once it is read.
//!
//! A follower takes a batch's roots from its log, and reads the totals only for a snapshot. By then a busy payer
//! has paid the same payees many times, and one update of the trie replaces all those.

use std::sync::{Arc, OnceLock};

use super::encoded::EncodedTotals;
use super::trie::TotalsTrie;
use crate::PaymentList;

/// Bounds the memory of a list of [`Increments`] to 16 KiB, and its length to 64.
const MAX_WEIGHT: usize = 1_024;
/// The weight of one element without its pairs, each of which weighs 1.
const ELEMENT_WEIGHT: usize = 16;

#[derive(Clone, Debug)]
pub(super) enum LazyTrie {
    Evaluated(TotalsTrie),
    Deferred(Arc<Increments>),
    Encoded(Arc<EncodedTotals>),
}

#[derive(Debug)]
pub(super) struct Increments {
    parent: LazyTrie,
    payments: PaymentList,
    /// Of this element and its deferred ancestors.
    weight: usize,
    result: OnceLock<TotalsTrie>,
}

impl Default for LazyTrie {
    fn default() -> Self {
        Self::Evaluated(TotalsTrie::default())
    }
}

impl LazyTrie {
    /// Returns this trie with `payments` added. Their amounts must be nonzero, and overflow no total.
    pub fn with_increments(&self, payments: PaymentList) -> Self {
        let weight = ELEMENT_WEIGHT + payments.iter().len();
        let (parent, weight) = match self {
            Self::Deferred(last)
                if last.result.get().is_none() && last.weight + weight <= MAX_WEIGHT =>
            {
                (self.clone(), last.weight + weight)
            }
            _ => (Self::Evaluated(self.evaluate().clone()), weight),
        };
        Self::Deferred(Arc::new(Increments { parent, payments, weight, result: OnceLock::new() }))
    }

    pub fn evaluate(&self) -> &TotalsTrie {
        match self {
            Self::Evaluated(trie) => trie,
            Self::Deferred(last) => last.result.get_or_init(|| last.compute_result()),
            Self::Encoded(encoded) => encoded.evaluate(),
        }
    }
}

impl Increments {
    fn compute_result(&self) -> TotalsTrie {
        let (mut pairs, mut ancestor) = (Vec::with_capacity(self.weight), &self.parent);
        pairs.extend(self.payments.iter().map(|row| (row.payee, row.amount)));
        while let LazyTrie::Deferred(element) = ancestor
            && element.result.get().is_none()
        {
            pairs.extend(element.payments.iter().map(|row| (row.payee, row.amount)));
            ancestor = &element.parent;
        }
        // The stable sort merges the sorted runs.
        pairs.sort_by_key(|&(payee, _)| payee);
        pairs.dedup_by(|(payee, amount), (kept_payee, sum)| {
            *sum += if payee == kept_payee { *amount } else { 0 };
            payee == kept_payee
        });
        ancestor.evaluate().add_amounts(&mut pairs).expect("the increments overflow no total")
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::AccountId;

    #[test]
    fn every_version_equals_the_eager_one_whenever_it_is_read() {
        let mut rng = StdRng::seed_from_u64(1);
        let mut versions = vec![(LazyTrie::default(), BTreeMap::new())];
        for index in 0..2_000 {
            let probability = rng.random_range(0.0..0.5_f64).powi(3);
            let payees = (0..300).filter(|_| rng.random_bool(probability));
            let amounts = Vec::from_iter(payees.map(|id| (AccountId(id), index as u64 + 1)));
            let (lazy, mut eager) = versions[index].clone();
            amounts.iter().for_each(|&(payee, amount)| *eager.entry(payee).or_insert(0) += amount);
            versions.push((lazy.with_increments(PaymentList::new(amounts)), eager));
            let LazyTrie::Deferred(last) = &versions[index + 1].0 else { panic!("not deferred") };
            assert!(last.weight <= MAX_WEIGHT);
            if rng.random_bool(0.02) {
                versions[(index + 1).saturating_sub(rng.random_range(0..4))].0.evaluate();
            }
        }
        for (lazy, eager) in versions.into_iter().rev() {
            assert!(eager.iter().all(|(&payee, &total)| lazy.evaluate().get_total(payee) == total));
            assert_eq!(
                lazy.evaluate().root(),
                TotalsTrie::from_pairs(Vec::from_iter(eager)).root()
            );
        }
    }
}

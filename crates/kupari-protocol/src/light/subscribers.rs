//! The incoming totals of the light accounts that have lately asked this gateway for their status.
//!
//! A cut has totals by payer, so finding those of one payee visits every payer. A gateway does that once, and then
//! follows the notices that it sends. The cut's inflow shows whether the copy is complete.

use std::collections::BTreeMap;

use kupari_types::{AccountId, Cut};

/// Three of a light node's intervals between two status queries.
const LIFETIME_MS: u64 = 60_000;

#[derive(Default)]
struct Subscriber {
    /// By payer.
    totals: BTreeMap<AccountId, u64>,
    queried_ms: u64,
}

#[derive(Default)]
pub(super) struct Subscribers {
    accounts: BTreeMap<AccountId, Subscriber>,
    next_cleanup_ms: u64,
}

impl Subscribers {
    /// Returns each payer's nonzero total for `account` in `cut`, and subscribes the account.
    pub fn list_totals(
        &mut self,
        now_ms: u64,
        cut: &Cut,
        account: AccountId,
    ) -> Vec<(AccountId, u64)> {
        let Subscriber { totals, queried_ms } = self.accounts.entry(account).or_default();
        *queried_ms = now_ms;
        let known_amount: u128 = totals.values().map(|&total| u128::from(total)).sum();
        let mut missing_amount = cut.get_inflow(account).saturating_sub(known_amount);
        let mut payers = cut.iter_payers();
        while missing_amount > 0
            && let Some(payer) = payers.next()
        {
            if let total @ 1.. = cut.get_totals(payer).get(account) {
                let increase = total.saturating_sub(totals.insert(payer, total).unwrap_or(0));
                missing_amount = missing_amount.saturating_sub(increase.into());
            }
        }
        totals.iter().map(|(&payer, &total)| (payer, total)).collect()
    }

    pub fn contains(&self, account: AccountId) -> bool {
        self.accounts.contains_key(&account)
    }

    /// Takes the cut's `total` of `payer` for `payee`. Returns whether a subscriber had a lower one.
    pub fn raise_total(&mut self, payer: AccountId, payee: AccountId, total: u64) -> bool {
        let subscriber = self.accounts.get_mut(&payee).filter(|_| total > 0);
        subscriber.is_some_and(|it| it.totals.insert(payer, total).unwrap_or(0) < total)
    }

    /// Takes the head of `payer` that `cut` has merged. Returns the subscribers whose totals it raises, with those.
    pub fn merge_payer(&mut self, cut: &Cut, payer: AccountId) -> Vec<(AccountId, u64)> {
        let (totals, mut pairs) = (cut.get_totals(payer), Vec::new());
        let commitments = cut.get_head(payer).and_then(|head| head.header().commitments);
        if commitments.is_some_and(|it| (it.pair_count as usize) < self.accounts.len()) {
            totals.visit_pairs(|pair| pairs.push(pair));
        } else {
            pairs.extend(self.accounts.keys().map(|&payee| (payee, totals.get(payee))));
        }
        pairs.retain(|&(payee, total)| self.raise_total(payer, payee, total));
        pairs
    }

    pub fn remove_expired(&mut self, now_ms: u64) {
        if now_ms >= self.next_cleanup_ms {
            self.next_cleanup_ms = now_ms + LIFETIME_MS / 4;
            self.accounts.retain(|_, subscriber| now_ms < subscriber.queried_ms + LIFETIME_MS);
        }
    }
}

#[cfg(test)]
mod tests {
    use kupari_types::testing::TestNetwork;

    use super::*;

    #[test]
    fn subscriber_gets_the_totals_of_applied_merged_and_unannounced_batches() {
        let (network, firm) = (TestNetwork::new(4, 100), AccountId::FIRST_LIGHT);
        let (mut cut, mut subscribers) = (Cut::new(&network.membership), Subscribers::default());
        let pay_firm = |cut: &mut Cut, payer, amount| {
            network.pay(cut, AccountId(payer), &[]);
            network.pay(cut, AccountId(payer), &[(firm, amount)]);
        };
        pay_firm(&mut cut, 0, 5);
        assert!(!subscribers.raise_total(AccountId(0), firm, 5));
        assert_eq!(subscribers.list_totals(0, &cut, firm), [(AccountId(0), 5)]);
        pay_firm(&mut cut, 1, 7);
        assert_eq!(subscribers.merge_payer(&cut, AccountId(1)), [(firm, 7)]);
        assert_eq!(subscribers.merge_payer(&cut, AccountId(1)), []);
        pay_firm(&mut cut, 0, 1);
        assert_eq!(subscribers.list_totals(0, &cut, firm), [(AccountId(0), 6), (AccountId(1), 7)]);
        subscribers.remove_expired(LIFETIME_MS);
        assert!(subscribers.accounts.is_empty());
    }
}

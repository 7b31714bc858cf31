//! The accounts that may pay and be paid.

use std::collections::HashMap;
use std::sync::Arc;

use crate::crypto::Verifier;
use crate::{AccountId, Genesis};

/// The name and the keys of every account, whether or not it endorses.
#[derive(Clone)]
pub struct AccountRegistry {
    names: Vec<String>,
    ids_by_name: HashMap<String, AccountId>,
    verifier: Arc<dyn Verifier>,
}

impl AccountRegistry {
    pub(super) fn new(genesis: &Genesis, verifier: Box<dyn Verifier>) -> Self {
        let names = Vec::from_iter(genesis.members.iter().map(|member| member.name.clone()));
        let ids_by_name = names.iter().cloned().zip((0..).map(AccountId)).collect();
        Self { names, ids_by_name, verifier: verifier.into() }
    }

    /// Returns the verifier of the accounts' signatures.
    pub fn verifier(&self) -> &dyn Verifier {
        self.verifier.as_ref()
    }

    /// Returns the number of accounts, which is the length of a vector that account ids index.
    pub fn account_count(&self) -> usize {
        self.names.len()
    }

    /// Iterates over all accounts, in increasing order.
    pub fn accounts(&self) -> impl Iterator<Item = AccountId> + use<> {
        (0..self.account_count() as u32).map(AccountId)
    }

    /// Returns whether `account` exists.
    pub fn contains(&self, account: AccountId) -> bool {
        account.index() < self.account_count()
    }

    /// Returns whether `ids` are accounts, in strictly increasing order. That bounds the length of a
    /// list that a peer sent, and makes each id a valid index.
    pub fn are_ordered_accounts(&self, mut ids: impl Iterator<Item = AccountId> + Clone) -> bool {
        ids.clone().is_sorted_by(|left, right| left < right) && ids.all(|id| self.contains(id))
    }

    /// Returns the account with exactly this `name`.
    pub fn find_account(&self, name: &str) -> Option<AccountId> {
        self.ids_by_name.get(name).copied()
    }

    /// Returns the name of an account, or [`Genesis::LEDGER_NAME`] for the payee of withdrawals.
    pub fn get_name(&self, payee: AccountId) -> &str {
        self.names.get(payee.index()).map_or(Genesis::LEDGER_NAME, String::as_str)
    }
}

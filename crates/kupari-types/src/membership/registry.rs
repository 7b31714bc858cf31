//! The accounts that may pay and be paid.

use std::collections::HashMap;
use std::sync::Arc;

use super::LightDirectory;
use super::keys::{KeyChange, KeyHistory};
use crate::crypto::Verifier;
use crate::{AccountId, Genesis, MemberRecord};

/// Stands for a light account that the directory lacks. It is no valid name.
const UNKNOWN_NAME: &str = "(unknown)";

/// The name and the keys of every account, whether or not it endorses.
///
/// The founders have the first ids, and the next one is the payee of withdrawals. Once a member has been
/// admitted after that, the payee of withdrawals is an account too, so that ids still index vectors. That
/// *placeholder* has no key and no funds, and is closed.
///
/// Light accounts are only in the [directory](Self::light). The methods that count, list or return
/// [`MemberRecord`]s omit them, so nothing that is kept or done per peer grows with their number.
#[derive(Clone)]
pub struct AccountRegistry(Arc<Accounts>, Arc<KeyHistory>);

struct Accounts {
    /// By id. The placeholder has none.
    records: Vec<Option<MemberRecord>>,
    ids_by_name: HashMap<String, AccountId>,
    founder_count: usize,
    verifier: Box<dyn Verifier>,
    light: LightDirectory,
}

impl AccountRegistry {
    pub(super) fn new(genesis: &Genesis, verifier: Box<dyn Verifier>) -> Self {
        let records = genesis.members.iter().cloned().map(Some).collect();
        let light = LightDirectory::default();
        Self::from_records(records, genesis.members.len(), verifier.with_directory(&light), light)
    }

    pub(super) fn with_empty_directory(&self) -> Self {
        let light = LightDirectory::default();
        let verifier = self.0.verifier.with_directory(&light);
        Self::from_records(self.0.records.clone(), self.0.founder_count, verifier, light)
    }

    fn from_records(
        records: Vec<Option<MemberRecord>>,
        founder_count: usize,
        verifier: Box<dyn Verifier>,
        light: LightDirectory,
    ) -> Self {
        let accounts = records.iter().zip((0..).map(AccountId));
        let ids_by_name =
            accounts.filter_map(|(it, id)| Some((it.as_ref()?.name.clone(), id))).collect();
        Self(
            Arc::new(Accounts { records, ids_by_name, founder_count, verifier, light }),
            Arc::default(),
        )
    }

    /// Returns this registry of the founders with the `admitted` members.
    pub(super) fn with_admitted(&self, admitted: &[MemberRecord]) -> Self {
        if admitted.is_empty() {
            return self.clone();
        }
        let added = Vec::from_iter([None].into_iter().chain(admitted.iter().cloned().map(Some)));
        let verifier = self.0.verifier.with_accounts(&added);
        let records = [&self.0.records[..], &added].concat();
        Self::from_records(records, self.0.founder_count, verifier, self.0.light.clone())
    }

    /// Returns the light accounts that this process knows.
    pub fn light(&self) -> &LightDirectory {
        &self.0.light
    }

    /// Returns whether `account` is in [`Self::accounts`] or in the directory.
    pub fn is_payer(&self, account: AccountId) -> bool {
        self.contains(account) || self.0.light.get(account).is_some()
    }

    /// Returns whether `account` is in [`Self::accounts`], or is a light id that may be unknown. Cuts, views
    /// and an [`AccountMap`](crate::AccountMap) take any such id.
    pub fn is_valid_id(&self, account: AccountId) -> bool {
        self.contains(account) || account.is_light()
    }

    /// Returns whether `payee` is a payer or the ledger.
    pub fn is_payee(&self, payee: AccountId) -> bool {
        payee.index() < self.payee_count() || self.is_payer(payee)
    }

    /// Returns this registry with the `changes` of its keys.
    pub(super) fn with_key_changes(&self, changes: &[KeyChange]) -> Self {
        Self(self.0.clone(), KeyHistory::new(changes).into())
    }

    pub(super) fn key_history(&self) -> &KeyHistory {
        &self.1
    }

    /// Returns the verifier of each account's first key.
    pub(super) fn first_verifier(&self) -> &dyn Verifier {
        self.0.verifier.as_ref()
    }

    /// Returns the number of accounts, which is the length of a vector that account ids index.
    pub fn account_count(&self) -> usize {
        self.0.records.len()
    }

    /// Returns the length of a vector that the ids of accounts and of the payee of withdrawals index.
    pub fn payee_count(&self) -> usize {
        self.account_count().max(self.0.founder_count + 1)
    }

    /// Iterates over all accounts, with the placeholder, in increasing order.
    pub fn accounts(&self) -> impl Iterator<Item = AccountId> + use<> {
        (0..self.account_count() as u32).map(AccountId)
    }

    /// Iterates over the accounts of firms, in increasing order. These are the ones that users see.
    pub fn iter_firms(&self) -> impl Iterator<Item = (AccountId, &MemberRecord)> {
        self.accounts().filter_map(|account| Some((account, self.find_record(account)?)))
    }

    /// Returns whether `account` exists.
    pub fn contains(&self, account: AccountId) -> bool {
        account.index() < self.account_count()
    }

    /// Returns the first keys and the opening funds of `account`, if it is a firm's.
    pub fn find_record(&self, account: AccountId) -> Option<&MemberRecord> {
        self.0.records.get(account.index())?.as_ref()
    }

    /// Returns the first keys and the opening funds of `member`, which must be a firm's account.
    pub fn get_record(&self, member: AccountId) -> &MemberRecord {
        self.find_record(member).expect("the account is a firm's")
    }

    /// Returns whether `ids` are accounts, in strictly increasing order. That bounds the length of a
    /// list that a peer sent, and makes each id a valid index.
    pub fn are_ordered_accounts(&self, mut ids: impl Iterator<Item = AccountId> + Clone) -> bool {
        ids.clone().is_sorted_by(|left, right| left < right) && ids.all(|id| self.contains(id))
    }

    /// Like [`Self::are_ordered_accounts`], but takes every [valid id](Self::is_valid_id).
    pub fn are_ordered_payers(&self, mut ids: impl Iterator<Item = AccountId> + Clone) -> bool {
        ids.clone().is_sorted_by(|left, right| left < right) && ids.all(|id| self.is_valid_id(id))
    }

    /// Returns the account with exactly this `name`.
    pub fn find_account(&self, name: &str) -> Option<AccountId> {
        let find_light = || self.0.light.find_by_name(name).filter(|&it| self.get_name(it) == name);
        self.0.ids_by_name.get(name).copied().or_else(find_light)
    }

    /// Returns the name of an account, or [`Genesis::LEDGER_NAME`] for the payee of withdrawals.
    pub fn get_name(&self, payee: AccountId) -> &str {
        match payee.is_light() {
            true => self.0.light.get(payee).map_or(UNKNOWN_NAME, |record| &record.name),
            false if payee.index() == self.0.founder_count => Genesis::LEDGER_NAME,
            false => self.find_record(payee).map_or(UNKNOWN_NAME, |record| &record.name),
        }
    }
}

//! The names and keys of the light accounts that one process has learned.

use std::collections::{BTreeMap, HashMap};
use std::ops::Bound;
use std::sync::{Arc, OnceLock, RwLock, RwLockReadGuard};

use curve25519_dalek::EdwardsPoint;
use curve25519_dalek::edwards::CompressedEdwardsY;

use crate::crypto::PublicKey;
use crate::ledger::{LightAccounts, LightRecord};
use crate::{AccountId, MAX_LIGHT_ACCOUNT_COUNT};

const PAGE_LENGTH: usize = 1_024;

type Page = Box<[OnceLock<Entry>]>;

/// A cache of records that the ledger has signed. They never change, so threads share one directory, and read
/// a record without a lock. Whether an account is open is a matter of a view, never of this cache.
#[derive(Clone, Default)]
pub struct LightDirectory(Arc<Tables>);

#[derive(Default)]
struct Tables {
    pages: OnceLock<Box<[OnceLock<Page>]>>,
    indexes: RwLock<Indexes>,
}

struct Entry {
    record: Arc<LightRecord>,
    /// Decoded on first use.
    signing_point: OnceLock<Option<Box<EdwardsPoint>>>,
}

#[derive(Default)]
struct Indexes {
    /// By name in lower case.
    names: BTreeMap<Box<str>, AccountId>,
    keys: HashMap<PublicKey, AccountId>,
    /// [`LightDirectory::insert_all`] has covered this many accounts.
    complete_count: usize,
}

fn create_cells<T>(count: usize) -> Box<[OnceLock<T>]> {
    (0..count).map(|_| OnceLock::new()).collect()
}

impl LightDirectory {
    /// Adds the `record` of `account`, unless that has one or is not a light id.
    pub fn insert(&self, account: AccountId, record: Arc<LightRecord>) {
        let Some(index) = account.light_index() else { return };
        let pages =
            self.0.pages.get_or_init(|| create_cells(MAX_LIGHT_ACCOUNT_COUNT / PAGE_LENGTH));
        let page = pages[index / PAGE_LENGTH].get_or_init(|| create_cells(PAGE_LENGTH));
        // Under the lock, so that whoever finds the record also finds its name.
        let mut indexes = self.0.indexes.write().expect("no holder of the indexes panics");
        let (name, key) = (record.name.to_ascii_lowercase(), record.signing_key);
        if page[index % PAGE_LENGTH].set(Entry { record, signing_point: OnceLock::new() }).is_ok() {
            indexes.names.insert(name.into(), account);
            indexes.keys.insert(key, account);
        }
    }

    /// Adds the records of the `accounts` of a verified view. The time depends only on the new ones.
    pub fn insert_all(&self, accounts: &LightAccounts) {
        let known_count = self.read_indexes().complete_count;
        if known_count < accounts.count() {
            for (account, entry) in accounts.iter_from(AccountId::from_light_index(known_count)) {
                self.insert(account, entry.record.clone());
            }
            let mut indexes = self.0.indexes.write().expect("no holder of the indexes panics");
            indexes.complete_count = indexes.complete_count.max(accounts.count());
        }
    }

    fn read_indexes(&self) -> RwLockReadGuard<'_, Indexes> {
        self.0.indexes.read().expect("no holder of the indexes panics")
    }

    fn find_entry(&self, account: AccountId) -> Option<&Entry> {
        let index = account.light_index()?;
        self.0.pages.get()?[index / PAGE_LENGTH].get()?[index % PAGE_LENGTH].get()
    }

    /// Returns the number of records.
    pub fn count_records(&self) -> usize {
        self.read_indexes().names.len()
    }

    /// Returns the record of `account`, which may be any id.
    pub fn get(&self, account: AccountId) -> Option<&Arc<LightRecord>> {
        Some(&self.find_entry(account)?.record)
    }

    pub(crate) fn find_signing_point(&self, account: AccountId) -> Option<&EdwardsPoint> {
        let Entry { record, signing_point } = self.find_entry(account)?;
        let decode_key = || CompressedEdwardsY(record.signing_key.0).decompress().map(Box::new);
        signing_point.get_or_init(decode_key).as_deref()
    }

    /// Returns the account whose name is `name` in any letter case.
    pub fn find_by_name(&self, name: &str) -> Option<AccountId> {
        self.read_indexes().names.get(name.to_ascii_lowercase().as_str()).copied()
    }

    /// Returns the account whose node key is `key`.
    pub fn find_by_key(&self, key: &PublicKey) -> Option<AccountId> {
        self.read_indexes().keys.get(key).copied()
    }

    /// Returns up to `limit` accounts whose names start with `prefix` and follow `after`, in order of their
    /// names. Letter case is ignored.
    pub fn list(&self, prefix: &str, after: &str, limit: usize) -> Vec<AccountId> {
        let (prefix, after) = (prefix.to_ascii_lowercase(), after.to_ascii_lowercase());
        let start =
            if after < prefix { Bound::Included(&*prefix) } else { Bound::Excluded(&*after) };
        let indexes = self.read_indexes();
        let names = indexes.names.range::<str, _>((start, Bound::Unbounded));
        let matches = names.take_while(|(name, _)| name.starts_with(&prefix));
        matches.take(limit).map(|(_, &account)| account).collect()
    }
}

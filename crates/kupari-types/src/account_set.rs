//! A set of members and light accounts.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::account_map::{read_with_light_part, write_with_light_part};
use crate::encoding::create_decode_error;
use crate::{AccountId, MemberSet};

/// A [`MemberSet`] that also takes light accounts, for the payers of a bundle. Without one, it has the same encoding.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AccountSet {
    members: MemberSet,
    /// In increasing order.
    light: Vec<AccountId>,
}

impl BorshSerialize for AccountSet {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        write_with_light_part(&self.members, &self.light, writer)
    }
}

impl BorshDeserialize for AccountSet {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (members, light): (_, Vec<AccountId>) =
            read_with_light_part(reader, |mut it| MemberSet::deserialize_reader(&mut it))?;
        let is_valid =
            light.is_sorted_by(|left, right| left < right) && light.iter().all(|id| id.is_light());
        is_valid
            .then_some(Self { members, light })
            .ok_or_else(|| create_decode_error("light ids are not in increasing order"))
    }
}

impl AccountSet {
    /// Adds `account`, which must be a [valid id](crate::AccountRegistry::is_valid_id). Returns whether it was absent.
    pub fn insert(&mut self, account: AccountId) -> bool {
        if !account.is_light() {
            return self.members.insert(account);
        }
        self.light
            .binary_search(&account)
            .inspect_err(|&at| self.light.insert(at, account))
            .is_err()
    }

    /// Returns whether `account` is in the set.
    pub fn contains(&self, account: AccountId) -> bool {
        self.members.contains(account) || self.light.binary_search(&account).is_ok()
    }

    /// Returns the number of accounts.
    pub fn len(&self) -> usize {
        self.members.len() + self.light.len()
    }

    /// Returns whether the set has no account.
    pub fn is_empty(&self) -> bool {
        self.members.is_empty() && self.light.is_empty()
    }

    /// Iterates in increasing order.
    pub fn iter(&self) -> impl Iterator<Item = AccountId> + '_ {
        self.members.iter().chain(self.light.iter().copied())
    }
}

impl FromIterator<AccountId> for AccountSet {
    fn from_iter<I: IntoIterator<Item = AccountId>>(accounts: I) -> Self {
        let (mut light, members): (Vec<_>, Vec<_>) =
            accounts.into_iter().partition(|it| it.is_light());
        light.sort_unstable();
        light.dedup();
        Self { members: members.into_iter().collect(), light }
    }
}

//! A set of members.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::create_decode_error;
use crate::{AccountId, MAX_MEMBER_COUNT};

/// A set of members, as a bitmap whose last byte is not zero.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize)]
pub struct MemberSet(Vec<u8>);

impl MemberSet {
    /// Adds `member`, which must be a registered account. Returns whether it was absent.
    pub fn insert(&mut self, member: AccountId) -> bool {
        let was_absent = !self.contains(member);
        self.0.resize(self.0.len().max(member.index() / 8 + 1), 0);
        self.0[member.index() / 8] |= 1 << (member.0 % 8);
        was_absent
    }

    /// Removes `member`. Returns whether it was present.
    pub fn remove(&mut self, member: AccountId) -> bool {
        let was_present = self.contains(member);
        if was_present {
            *self = self.iter().filter(|&other| other != member).collect();
        }
        was_present
    }

    /// Returns whether `member` is in the set.
    pub fn contains(&self, member: AccountId) -> bool {
        self.0.get(member.index() / 8).is_some_and(|byte| byte >> (member.0 % 8) & 1 == 1)
    }

    /// Returns the number of members.
    pub fn len(&self) -> usize {
        self.0.iter().map(|byte| byte.count_ones() as usize).sum()
    }

    /// Returns whether the set has no member.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Iterates in increasing order.
    pub fn iter(&self) -> impl Iterator<Item = AccountId> + '_ {
        (0..self.0.len() * 8).map(|index| AccountId(index as u32)).filter(|&id| self.contains(id))
    }
}

impl FromIterator<AccountId> for MemberSet {
    fn from_iter<I: IntoIterator<Item = AccountId>>(members: I) -> Self {
        let mut set = Self::default();
        for member in members {
            set.insert(member);
        }
        set
    }
}

impl BorshDeserialize for MemberSet {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let bitmap = Vec::<u8>::deserialize_reader(reader)?;
        if bitmap.len() > MAX_MEMBER_COUNT / 8 || bitmap.last() == Some(&0) {
            return Err(create_decode_error("member bitmap is too long or ends with a zero byte"));
        }
        Ok(Self(bitmap))
    }
}

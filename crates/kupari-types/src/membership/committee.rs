//! The members that endorse, and the size of their quorum.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::create_decode_error;
use crate::{AccountId, MemberSet};

/// The accounts whose endorsements count toward a certificate.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Committee {
    /// In increasing order, and not empty.
    members: Vec<AccountId>,
    fault_tolerance: usize,
}

impl Committee {
    /// Returns the committee of `members`, unless there is none. Its f is the value nearest to
    /// `fault_tolerance` within `floor((n - 1) / 3) <= f < n`.
    pub fn new(members: &MemberSet, fault_tolerance: usize) -> Option<Self> {
        let max_tolerance = members.len().checked_sub(1)?;
        let fault_tolerance = fault_tolerance.clamp(max_tolerance / 3, max_tolerance);
        Some(Self { members: members.iter().collect(), fault_tolerance })
    }

    /// Returns the number of members, n.
    pub fn member_count(&self) -> usize {
        self.members.len()
    }

    /// Returns the largest tolerated number of Byzantine members, f.
    pub fn fault_tolerance(&self) -> usize {
        self.fault_tolerance
    }

    /// Returns the number of endorsements in a certificate, q.
    ///
    /// Two quorums share at least 2q - n members. That must exceed f, so that one of them is
    /// honest, which gives q = ceil((n + f + 1) / 2). 2f + 1 is too small unless n = 3f + 1.
    pub fn quorum_size(&self) -> usize {
        (self.member_count() + self.fault_tolerance() + 1).div_ceil(2)
    }

    /// Iterates over all members, in increasing order.
    pub fn members(&self) -> impl Iterator<Item = AccountId> + Clone + '_ {
        self.members.iter().copied()
    }

    /// Returns whether `account` is a member.
    pub fn contains(&self, account: AccountId) -> bool {
        self.members.binary_search(&account).is_ok()
    }

    /// Returns the number of `accounts` that are members.
    pub fn count_members(&self, accounts: &MemberSet) -> usize {
        self.members().filter(|&member| accounts.contains(member)).count()
    }

    /// Returns whether `accounts` include a quorum of the members.
    pub fn has_quorum(&self, accounts: &MemberSet) -> bool {
        self.count_members(accounts) >= self.quorum_size()
    }
}

impl BorshSerialize for Committee {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (MemberSet::from_iter(self.members()), self.fault_tolerance as u32).serialize(writer)
    }
}

impl BorshDeserialize for Committee {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (members, fault_tolerance) = <(MemberSet, u32)>::deserialize_reader(reader)?;
        Self::new(&members, fault_tolerance as usize)
            .filter(|committee| committee.fault_tolerance == fault_tolerance as usize)
            .ok_or_else(|| create_decode_error("committee is empty, or its f is out of range"))
    }
}

//! The members that endorse, and the size of their quorum.

use crate::AccountId;

/// The accounts whose endorsements count toward a certificate.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Committee {
    /// In increasing order, and not empty.
    members: Vec<AccountId>,
}

impl Committee {
    pub(super) fn new(members: Vec<AccountId>) -> Self {
        Self { members }
    }

    /// Returns the number of members, n.
    pub fn member_count(&self) -> usize {
        self.members.len()
    }

    /// Returns the largest tolerated number of Byzantine members, f.
    pub fn fault_tolerance(&self) -> usize {
        (self.member_count() - 1) / 3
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
}

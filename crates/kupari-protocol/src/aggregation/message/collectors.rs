//! Who collects the shares of an aggregator's bundles.

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::crypto::Endorsement;
use kupari_types::encoding::decode_member_list;
use kupari_types::{AccountId, Digest, Epoch, MemberSet};

/// The most groups of a [`CollectorPlan`].
pub(crate) const MAX_COLLECTOR_GROUP_COUNT: usize = 5;

/// Members that are near each other.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CollectorGroup {
    /// Each gets the shares of `members`, and sends them the certificate.
    pub collectors: [Option<AccountId>; 2],
    /// The members of the group.
    pub members: MemberSet,
}

impl CollectorGroup {
    /// Iterates over the group's one or two collectors.
    pub fn iter_collectors(&self) -> impl Iterator<Item = AccountId> + use<> {
        self.collectors.into_iter().flatten()
    }
}

/// The members that form an aggregator's certificates.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CollectorPlan {
    /// They have no member in common.
    #[borsh(deserialize_with = "decode_member_list")]
    pub groups: Vec<CollectorGroup>,
    /// Whether the aggregator gets only the shares whose certificate is late.
    pub is_delegated: bool,
}

impl CollectorPlan {
    /// Returns whether the groups are few and disjoint, and each includes its collectors.
    pub fn is_well_formed(&self) -> bool {
        let mut seen = MemberSet::default();
        self.groups.len() <= MAX_COLLECTOR_GROUP_COUNT
            && self.groups.iter().all(|group| {
                group.iter_collectors().all(|collector| group.members.contains(collector))
                    && group.members.iter().all(|it| seen.insert(it))
            })
    }

    /// Returns the group that has `member`.
    pub fn find_group(&self, member: AccountId) -> Option<&CollectorGroup> {
        self.groups.iter().find(|group| group.members.contains(member))
    }

    /// Returns the group for which `member` collects.
    pub fn find_served_group(&self, member: AccountId) -> Option<&CollectorGroup> {
        self.find_group(member).filter(|group| group.collectors.contains(&Some(member)))
    }

    /// Iterates over the collectors of the groups that do not have `member`.
    pub fn iter_remote_collectors(&self, member: AccountId) -> impl Iterator<Item = AccountId> {
        let groups = self.groups.iter().filter(move |group| !group.members.contains(member));
        groups.flat_map(CollectorGroup::iter_collectors)
    }
}

/// The shares that a collector has verified so far.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PartialSum {
    /// The root of the bundle.
    pub root: Digest,
    /// The epoch in which the shares count.
    pub epoch: Epoch,
    /// The members whose shares those are.
    pub signers: MemberSet,
    /// The sum of the shares.
    pub sum: Endorsement,
}

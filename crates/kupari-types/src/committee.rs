//! The members of a network and the size of a quorum.

use std::collections::HashMap;
use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::crypto::{PublicKeys, Verifier};
use crate::encoding::create_decode_error;
use crate::{Currency, Digest, Genesis, GenesisError, MAX_MEMBER_COUNT};

/// A member's index in the genesis file. A decoded value may be out of range.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct MemberId(pub u16);

impl MemberId {
    /// The sender of the issuer's ledger transactions. No member or payee has this id.
    pub const ISSUER: Self = Self(u16::MAX);

    /// Returns the id as a slice index.
    pub fn index(self) -> usize {
        usize::from(self.0)
    }
}

impl fmt::Display for MemberId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// A set of members, as a bitmap whose last byte is not zero.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize)]
pub struct MemberSet(Vec<u8>);

impl MemberSet {
    /// Adds `member`. Returns whether it was absent.
    pub fn insert(&mut self, member: MemberId) -> bool {
        let was_absent = !self.contains(member);
        self.0.resize(self.0.len().max(member.index() / 8 + 1), 0);
        self.0[member.index() / 8] |= 1 << (member.0 % 8);
        was_absent
    }

    /// Returns whether `member` is in the set.
    pub fn contains(&self, member: MemberId) -> bool {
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
    pub fn iter(&self) -> impl Iterator<Item = MemberId> + '_ {
        (0..self.0.len() * 8).map(|index| MemberId(index as u16)).filter(|&id| self.contains(id))
    }
}

impl FromIterator<MemberId> for MemberSet {
    fn from_iter<I: IntoIterator<Item = MemberId>>(members: I) -> Self {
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

/// A validated [`Genesis`] with decoded keys.
pub struct Committee {
    genesis: Genesis,
    network_id: Digest,
    ids_by_name: HashMap<String, MemberId>,
    verifier: Box<dyn Verifier>,
}

impl Committee {
    /// Validates `genesis`, including its keys and the issuer's signature.
    pub fn new(genesis: Genesis) -> Result<Self, GenesisError> {
        let committee = Self::from_unconfirmed(genesis)?;
        committee.genesis.verify_confirmation()?;
        Ok(committee)
    }

    /// Like [`Committee::new`], but ignores the issuer's signature. For founding a network only.
    pub fn from_unconfirmed(genesis: Genesis) -> Result<Self, GenesisError> {
        let committee = Self::decode_keys(genesis)?;
        committee.genesis.verify_keys()?;
        Ok(committee)
    }

    /// Like [`Committee::new`], for a file whose network id passed [`Genesis::verify_keys`] before.
    pub fn from_verified_keys(genesis: Genesis) -> Result<Self, GenesisError> {
        let committee = Self::decode_keys(genesis)?;
        committee.genesis.verify_confirmation()?;
        Ok(committee)
    }

    fn decode_keys(genesis: Genesis) -> Result<Self, GenesisError> {
        let keys = PublicKeys::decode(&genesis.members)?;
        Self::with_verifier(genesis, Box::new(keys))
    }

    /// Uses `verifier` instead of the keys in `genesis`. For simulation only.
    pub fn with_verifier(
        genesis: Genesis,
        verifier: Box<dyn Verifier>,
    ) -> Result<Self, GenesisError> {
        genesis.validate()?;
        let names = genesis.members.iter().map(|member| member.name.clone());
        let ids_by_name = names.zip((0..).map(MemberId)).collect();
        Ok(Self { network_id: genesis.compute_network_id(), genesis, ids_by_name, verifier })
    }

    /// Returns the genesis file.
    pub fn genesis(&self) -> &Genesis {
        &self.genesis
    }

    /// Returns the unit of every amount.
    pub fn currency(&self) -> Currency {
        self.genesis.currency
    }

    /// Returns the hash of the genesis file.
    pub fn network_id(&self) -> &Digest {
        &self.network_id
    }

    /// Returns the signature verifier.
    pub fn verifier(&self) -> &dyn Verifier {
        self.verifier.as_ref()
    }

    /// Returns the number of members, n.
    pub fn member_count(&self) -> usize {
        self.genesis.members.len()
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

    /// Iterates over all members.
    pub fn members(&self) -> impl Iterator<Item = MemberId> + use<> {
        (0..self.member_count() as u16).map(MemberId)
    }

    /// Returns whether `member` is in range.
    pub fn contains(&self, member: MemberId) -> bool {
        member.index() < self.member_count()
    }

    /// Returns whether `ids` are members, in strictly increasing order. That bounds the length of a
    /// list that a peer sent, and makes each id a valid index.
    pub fn are_ordered_members(&self, mut ids: impl Iterator<Item = MemberId> + Clone) -> bool {
        ids.clone().is_sorted_by(|left, right| left < right) && ids.all(|id| self.contains(id))
    }

    /// Returns the payee of a withdrawal: the id after the last member.
    pub fn ledger_payee(&self) -> MemberId {
        MemberId(self.member_count() as u16)
    }

    /// Returns the member with exactly this `name`.
    pub fn find_member(&self, name: &str) -> Option<MemberId> {
        self.ids_by_name.get(name).copied()
    }

    /// Returns the name of a member, or [`Genesis::LEDGER_NAME`] for [`Self::ledger_payee`].
    pub fn get_name(&self, payee: MemberId) -> &str {
        self.genesis.members.get(payee.index()).map_or(Genesis::LEDGER_NAME, |member| &member.name)
    }
}

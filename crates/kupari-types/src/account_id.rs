//! The id of an account, and its two encodings.

use std::fmt;
use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use smallvec::SmallVec;

use crate::encoding::create_decode_error;

/// Precedes the 32 bits of an id that has no 16-bit encoding.
const ESCAPE: u16 = 0xFFFD;

/// The most light accounts that a network ever opens.
pub const MAX_LIGHT_ACCOUNT_COUNT: usize = 1 << 20;

/// Identifies an account. A founding member's id is its index in the genesis file, and no id is ever reused.
/// A decoded value may not be in the [registry](crate::AccountRegistry).
///
/// The Borsh encoding of an id below 65,533, and of the issuer's, is the 16 bits that every release has stored.
/// Any other id takes 6 bytes. Headers of format 3 use [`write_fixed_width`](Self::write_fixed_width) instead.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    serde::Serialize,
    serde::Deserialize,
)]
#[serde(transparent)]
pub struct AccountId(pub u32);

impl AccountId {
    /// The sender of the issuer's ledger transactions. No account or payee has this id.
    pub const ISSUER: Self = Self(u16::MAX as u32);

    /// The id of the first light account. All members have lower ids, so lists by member need no entry for one.
    pub const FIRST_LIGHT: Self = Self(1 << u16::BITS);

    /// Returns the id of the light account that is opened after `index` others.
    pub const fn from_light_index(index: usize) -> Self {
        Self(Self::FIRST_LIGHT.0 + index as u32)
    }

    /// Returns the inverse of [`Self::from_light_index`], if a light account can have this id.
    #[inline]
    pub fn light_index(self) -> Option<usize> {
        let index = self.0.checked_sub(Self::FIRST_LIGHT.0)? as usize;
        (index < MAX_LIGHT_ACCOUNT_COUNT).then_some(index)
    }

    /// Returns whether a light account can have this id.
    #[inline]
    pub fn is_light(self) -> bool {
        self.light_index().is_some()
    }

    /// Returns the id as an index of a list by member.
    pub fn index(self) -> usize {
        self.0 as usize
    }

    /// Returns the id to assign after `self`, skipping `withdrawal_payee` and [`Self::ISSUER`].
    pub fn find_successor(self, withdrawal_payee: Self) -> Option<Self> {
        let mut candidates = (self.0.checked_add(1)?..=u32::MAX).map(Self);
        candidates.find(|&id| id != withdrawal_payee && id != Self::ISSUER)
    }

    /// Writes the id as 32 bits.
    pub fn write_fixed_width(&self, writer: &mut impl Write) -> io::Result<()> {
        self.0.serialize(writer)
    }

    /// Reads what [`Self::write_fixed_width`] wrote.
    pub fn read_fixed_width(reader: &mut impl Read) -> io::Result<Self> {
        u32::deserialize_reader(reader).map(Self)
    }

    /// Returns the id as part of an index key. It is the Borsh encoding in big-endian order, so the keys of
    /// accounts sort like their ids, and the issuer's is above them all.
    pub fn to_key_bytes(self) -> SmallVec<[u8; 6]> {
        match self.is_short() {
            true => SmallVec::from_slice(&(self.0 as u16).to_be_bytes()),
            false => ESCAPE.to_be_bytes().into_iter().chain(self.0.to_be_bytes()).collect(),
        }
    }

    fn is_short(self) -> bool {
        self.0 < ESCAPE.into() || self == Self::ISSUER
    }
}

impl From<u16> for AccountId {
    fn from(id: u16) -> Self {
        Self(id.into())
    }
}

impl fmt::Display for AccountId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl BorshSerialize for AccountId {
    #[inline]
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        match self.is_short() {
            true => (self.0 as u16).serialize(writer),
            false => (ESCAPE, self.0).serialize(writer),
        }
    }
}

impl BorshDeserialize for AccountId {
    #[inline]
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let prefix = u16::deserialize_reader(reader)?;
        let id =
            if prefix == ESCAPE { Self::read_fixed_width(reader)? } else { Self(prefix.into()) };
        if id.is_short() == (prefix == ESCAPE) {
            return Err(create_decode_error("account id is not in its canonical encoding"));
        }
        Ok(id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_sort_like_ids_below_the_issuer() {
        let ids = [0, 255, 256, 0xFFFC, 0xFFFD, 0xFFFE, 0x1_0000, u32::MAX, AccountId::ISSUER.0];
        assert!(
            ids.map(|id| AccountId(id).to_key_bytes()).is_sorted_by(|left, right| left < right)
        );
        assert_eq!(AccountId(299).to_key_bytes()[..], [1, 43]);
    }

    #[test]
    fn each_id_has_one_encoding() {
        let cases: [(u32, &[u8]); 6] = [
            (299, &[43, 1]),
            (0xFFFC, &[0xFC, 0xFF]),
            (0xFFFD, &[0xFD, 0xFF, 0xFD, 0xFF, 0, 0]),
            (0xFFFE, &[0xFD, 0xFF, 0xFE, 0xFF, 0, 0]),
            (0xFFFF, &[0xFF, 0xFF]),
            (0x1_0000, &[0xFD, 0xFF, 0, 0, 1, 0]),
        ];
        for (id, bytes) in cases {
            assert_eq!(borsh::to_vec(&AccountId(id)).unwrap(), bytes);
            assert_eq!(AccountId::try_from_slice(bytes).unwrap(), AccountId(id));
        }
        for bytes in
            [&[0xFE, 0xFF][..], &[0xFD, 0xFF, 43, 1, 0, 0], &[0xFD, 0xFF, 0xFF, 0xFF, 0, 0]]
        {
            assert!(AccountId::try_from_slice(bytes).is_err());
        }
    }
}

//! A value for every account: dense for members, and sparse for light accounts.

use std::io::{self, Read, Write};
use std::ops::{Index, IndexMut};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::create_decode_error;
use crate::light_map::write_items;
use crate::{AccountId, LightMap};

/// Precedes the encoding of a map with light accounts. In that of a list, it would be an impossible length.
const LIGHT_MARKER: [u8; 4] = [0xFF; 4];

/// Writes `members`, whose encoding starts with a length. Only if there are `light` items, a marker precedes it and they follow.
pub(crate) fn write_with_light_part<T: BorshSerialize>(
    members: &impl BorshSerialize,
    light: &[T],
    writer: &mut impl Write,
) -> io::Result<()> {
    match light {
        [] => members.serialize(writer),
        _ => (LIGHT_MARKER, members, light).serialize(writer),
    }
}

/// Reads what [`write_with_light_part`] wrote.
pub(crate) fn read_with_light_part<M, T: BorshDeserialize>(
    reader: &mut impl Read,
    read_members: impl FnOnce(&mut dyn Read) -> io::Result<M>,
) -> io::Result<(M, Vec<T>)> {
    let prefix = <[u8; 4]>::deserialize_reader(reader)?;
    if prefix != LIGHT_MARKER {
        return Ok((read_members(&mut prefix.chain(reader))?, Vec::new()));
    }
    match (read_members(reader)?, Vec::deserialize_reader(reader)?) {
        (_, light) if light.is_empty() => {
            Err(create_decode_error("a marker precedes no light account"))
        }
        parts => Ok(parts),
    }
}

/// A list by member, and a [`LightMap`] in which every light id has `T::default()` until it is written.
/// Without such a write, it has the encoding of the list.
///
/// Indexing panics for an id that is neither light nor in the list.
#[derive(Clone, Debug, Default)]
pub struct AccountMap<T> {
    members: Vec<T>,
    light: LightMap<T>,
    default: T,
}

impl<T> AccountMap<T> {
    /// Returns the values of the ids that are not light.
    pub fn members(&self) -> &[T] {
        &self.members
    }

    /// Returns those values for writing.
    pub fn members_mut(&mut self) -> &mut Vec<T> {
        &mut self.members
    }

    /// Returns the values of the light accounts that have been written.
    pub fn light(&self) -> &LightMap<T> {
        &self.light
    }

    /// Returns the value of `account`, unless it is neither light nor in the list.
    pub fn get(&self, account: AccountId) -> Option<&T> {
        match account.is_light() {
            true => Some(self.light.get(account).unwrap_or(&self.default)),
            false => self.members.get(account.index()),
        }
    }

    /// Iterates over the list and the written light accounts, in increasing order of ids.
    pub fn iter(&self) -> impl Iterator<Item = (AccountId, &T)> + Clone {
        (0..).map(AccountId).zip(&self.members).chain(self.light.iter())
    }

    /// Gives a light `account` the default again, and frees its value.
    pub fn reset_light(&mut self, account: AccountId)
    where
        T: Clone,
    {
        if self.light.get(account).is_some() {
            *self.light.get_slot_mut(account) = None;
        }
    }

    /// Iterates over the light accounts whose values differ from those in `other`, in increasing order.
    /// If one map descends from a clone of the other, the time depends only on the writes since.
    pub fn iter_light_changes<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = AccountId>
    where
        T: PartialEq,
    {
        let differs = |[left, right]: [Option<&T>; 2]| {
            left.unwrap_or(&self.default) != right.unwrap_or(&self.default)
        };
        let unshared = self.light.iter_unshared(&other.light);
        unshared.filter_map(move |(account, values)| differs(values).then_some(account))
    }
}

impl<T: Default> From<Vec<T>> for AccountMap<T> {
    fn from(members: Vec<T>) -> Self {
        Self { members, light: LightMap::default(), default: T::default() }
    }
}

/// Takes the members in any order. Those that are missing below the highest get the default.
impl<T: Clone + Default> FromIterator<(AccountId, T)> for AccountMap<T> {
    fn from_iter<I: IntoIterator<Item = (AccountId, T)>>(items: I) -> Self {
        let mut map = Self::default();
        for (account, value) in items {
            if map.get(account).is_none() {
                map.members.resize(account.index() + 1, T::default());
            }
            map[account] = value;
        }
        map
    }
}

impl<T> Index<AccountId> for AccountMap<T> {
    type Output = T;

    #[inline]
    fn index(&self, account: AccountId) -> &T {
        self.members.get(account.index()).or_else(|| self.get(account)).expect("the account exists")
    }
}

impl<T: Clone> IndexMut<AccountId> for AccountMap<T> {
    #[inline]
    fn index_mut(&mut self, account: AccountId) -> &mut T {
        match account.is_light() {
            true => self.light.get_slot_mut(account).get_or_insert_with(|| self.default.clone()),
            false => &mut self.members[account.index()],
        }
    }
}

impl<T: PartialEq> PartialEq for AccountMap<T> {
    fn eq(&self, other: &Self) -> bool {
        self.members == other.members && self.iter_light_changes(other).next().is_none()
    }
}

impl<T: Eq> Eq for AccountMap<T> {}

impl<T: BorshSerialize + PartialEq> BorshSerialize for AccountMap<T> {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let mut items = self.light.iter().filter(|(_, value)| **value != self.default).peekable();
        if items.peek().is_none() {
            return self.members.serialize(writer);
        }
        (LIGHT_MARKER, &self.members).serialize(writer)?;
        write_items(items, writer)
    }
}

impl<T: BorshDeserialize + Clone + Default + PartialEq> BorshDeserialize for AccountMap<T> {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let prefix = <[u8; 4]>::deserialize_reader(reader)?;
        let has_light = prefix == LIGHT_MARKER;
        let length =
            if has_light { u32::deserialize_reader(reader)? } else { u32::from_le_bytes(prefix) };
        if length >= AccountId::FIRST_LIGHT.0 {
            return Err(create_decode_error("a list by member reaches the ids of light accounts"));
        }
        let members = (0..length).map(|_| T::deserialize_reader(reader));
        let mut map = Self::from(members.collect::<io::Result<Vec<_>>>()?);
        if has_light {
            map.light = LightMap::deserialize_reader(reader)?;
            if map.light.is_empty() || map.light.iter().any(|(_, value)| *value == map.default) {
                return Err(create_decode_error(
                    "a map by account is not in its canonical encoding",
                ));
            }
        }
        Ok(map)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encoding::{decode, encode};

    #[test]
    fn map_has_the_encoding_of_a_list_until_a_light_value_is_not_the_default() {
        let (mut map, account) = (AccountMap::from(vec![5_u8, 6]), AccountId::from_light_index(3));
        let earlier = map.clone();
        map[account] = 0;
        assert_eq!((encode(&map), &map), (encode(&vec![5_u8, 6]), &earlier));
        map[account] = 7;
        assert_eq!(decode::<AccountMap<u8>>(&encode(&map)).unwrap(), map);
        assert!(map.iter_light_changes(&earlier).eq([account]));
        assert_eq!((earlier[account], map.get(AccountId(2))), (0, None));
    }
}

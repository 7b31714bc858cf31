//! The index of every head of a cut, by which its holder asks for later ones.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::account_map::{read_with_light_part, write_with_light_part};
use crate::encoding::{create_decode_error, decode_member_list, read_varint, write_varint};
use crate::ledger::LedgerView;
use crate::{AccountId, Cut};

/// Bounds the encoding of [`HeadIndexes`] per light account with a head.
pub const HEAD_INDEX_BYTES: usize = 13;

/// An index by payer. It is 0 for a payer that is not listed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct HeadIndexes {
    members: Vec<u64>,
    /// The nonzero ones, in payer order.
    light: Vec<(AccountId, u64)>,
}

impl HeadIndexes {
    /// Returns the indexes of `cut`.
    pub fn from_cut(cut: &Cut) -> Self {
        cut.iter_payers().map(|payer| (payer, cut.get_index(payer))).collect()
    }

    /// Returns the indexes of the accepted cut of `view`, each passed through `map_index`.
    pub fn from_view(view: &LedgerView, map_index: impl Fn(AccountId, u64) -> u64) -> Self {
        view.iter_accounts()
            .map(|(payer, it)| (payer, map_index(payer, it.accepted_index)))
            .collect()
    }

    /// Raises the index of each payer in `heads`. Members that are not in the list are ignored.
    pub fn raise_indexes(&mut self, heads: impl IntoIterator<Item = (AccountId, u64)>) {
        for (payer, index) in heads {
            match self.members.get_mut(payer.index()) {
                Some(own_index) => *own_index = index.max(*own_index),
                None => {
                    self.light.extend((payer.is_light() && index > 0).then_some((payer, index)))
                }
            }
        }
        self.light.sort_by_key(|&(payer, index)| (payer, std::cmp::Reverse(index)));
        self.light.dedup_by_key(|&mut (payer, _)| payer);
    }

    /// Returns the indexes of the members, by id.
    pub fn members(&self) -> &[u64] {
        &self.members
    }

    /// Returns the index of `payer`.
    pub fn get(&self, payer: AccountId) -> u64 {
        let find_light = || self.light.binary_search_by_key(&payer, |&(it, _)| it).ok();
        (self.members.get(payer.index()).copied())
            .unwrap_or_else(|| find_light().map_or(0, |position| self.light[position].1))
    }

    /// Iterates over the payers whose heads in `cut` are above these indexes, in increasing order.
    pub fn iter_payers_ahead<'a>(&'a self, cut: &'a Cut) -> impl Iterator<Item = AccountId> {
        cut.iter_payers().filter(|&payer| cut.get_index(payer) > self.get(payer))
    }
}

impl From<Vec<u64>> for HeadIndexes {
    fn from(members: Vec<u64>) -> Self {
        Self { members, light: Vec::new() }
    }
}

/// Takes every member, and any light accounts, in increasing order.
impl FromIterator<(AccountId, u64)> for HeadIndexes {
    fn from_iter<I: IntoIterator<Item = (AccountId, u64)>>(items: I) -> Self {
        let mut indexes = Self::default();
        for (payer, index) in items {
            match payer.is_light() {
                true => indexes.light.extend((index > 0).then_some((payer, index))),
                false => indexes.members.push(index),
            }
        }
        indexes
    }
}

/// Without light accounts, this is the list of the members' indexes. Otherwise a marker precedes that, and a list of
/// bytes follows. Those have two LEB128 integers per account: the number of ids that it skips, and its index.
impl BorshSerialize for HeadIndexes {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let (mut bytes, mut min_id) = (Vec::new(), AccountId::FIRST_LIGHT.0);
        for &(payer, index) in &self.light {
            write_varint(
                &mut bytes,
                (payer.0 - std::mem::replace(&mut min_id, payer.0 + 1)).into(),
            );
            write_varint(&mut bytes, index);
        }
        write_with_light_part(&self.members, &bytes, writer)
    }
}

impl BorshDeserialize for HeadIndexes {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (members, bytes) = read_with_light_part(reader, |mut it| decode_member_list(&mut it))?;
        let light = parse_light_indexes(&bytes);
        Ok(Self {
            members,
            light: light.ok_or_else(|| create_decode_error("malformed head indexes"))?,
        })
    }
}

fn parse_light_indexes(mut input: &[u8]) -> Option<Vec<(AccountId, u64)>> {
    let (mut light, mut min_id) = (Vec::new(), AccountId::FIRST_LIGHT.0);
    while !input.is_empty() {
        let payer = AccountId(min_id.checked_add(read_varint(&mut input)?.try_into().ok()?)?);
        let index = read_varint(&mut input).filter(|&index| index > 0 && payer.is_light())?;
        light.push((payer, index));
        min_id = payer.0 + 1;
    }
    Some(light)
}

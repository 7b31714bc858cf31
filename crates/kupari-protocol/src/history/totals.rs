//! The running totals of the payments in the history, at any position.
//!
//! An entry stores no total. The state has the totals at the end of the history, and a
//! [`FeedCheckpoint`] has those at an earlier position. The totals anywhere else are those of the
//! next checkpoint, less the payments in between.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::encoding::{create_decode_error, read_varint, write_varint};
use kupari_types::{AccountId, LightMap};

use super::{HistoryBody, HistoryEntry, HistoryPosition, HistoryStore};
use Direction::{Incoming, Outgoing};

/// The key of the latest checkpoint that [is contiguous](FeedCheckpoint::is_contiguous).
const CONTIGUOUS_KEY: &[u8] = b"G";

/// Precedes totals with light accounts. In the encoding of the others, it would be an impossible length.
const LIGHT_MARKER: [u8; 4] = [0xFF; 4];

/// Which payments of a pair of members a query is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Direction {
    /// Payments to the member that asks.
    Incoming,
    /// Payments by the member that asks.
    Outgoing,
}

/// What one event adds to the total of a counterparty.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Summand {
    pub direction: Direction,
    pub counterparty: AccountId,
    pub amount: u64,
}

/// The sum of the saved payments with each counterparty, in each direction.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct FeedTotals {
    /// Two per member.
    members: Vec<u64>,
    /// By `Direction`.
    light: LightMap<[u64; 2]>,
}

impl FeedTotals {
    /// Returns zero totals for `counterparty_count` counterparties.
    pub fn new(counterparty_count: usize) -> Self {
        Self { members: vec![0; 2 * counterparty_count], light: LightMap::default() }
    }

    /// Returns the total that includes `summand`. It is part of a certified `u64` total.
    pub fn add_summand(&mut self, summand: Summand) -> u64 {
        let total = self.get_total_mut(summand);
        *total = total.wrapping_add(summand.amount);
        *total
    }

    pub fn count_light_accounts(&self) -> usize {
        self.light.iter().count()
    }

    pub fn subtract_summand(&mut self, summand: Summand) {
        let total = self.get_total_mut(summand);
        *total = total.wrapping_sub(summand.amount);
    }

    fn get_total_mut(&mut self, summand: Summand) -> &mut u64 {
        if summand.counterparty.is_light() {
            let totals = self.light.get_slot_mut(summand.counterparty).get_or_insert_default();
            return &mut totals[summand.direction as usize];
        }
        let index = 2 * summand.counterparty.index() + usize::from(summand.direction == Outgoing);
        if self.members.len() <= index {
            self.members.resize(index + 1, 0);
        }
        &mut self.members[index]
    }
}

impl BorshSerialize for FeedTotals {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let mut bytes = Vec::new();
        self.members.iter().for_each(|&total| write_varint(&mut bytes, total));
        match self.light.is_empty() {
            true => bytes.serialize(writer),
            false => (LIGHT_MARKER, bytes, &self.light).serialize(writer),
        }
    }
}

impl BorshDeserialize for FeedTotals {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let prefix = <[u8; 4]>::deserialize_reader(reader)?;
        let (bytes, light): (Vec<u8>, _) = match prefix == LIGHT_MARKER {
            true => BorshDeserialize::deserialize_reader(reader)?,
            false => (Vec::deserialize_reader(&mut prefix.chain(reader))?, LightMap::default()),
        };
        let mut input = bytes.as_slice();
        let totals = std::iter::from_fn(|| (!input.is_empty()).then(|| read_varint(&mut input)));
        let totals = totals.collect::<Option<_>>();
        totals
            .map(|members| Self { members, light })
            .ok_or_else(|| create_decode_error("malformed feed totals"))
    }
}

/// The totals of the payments before an earlier position of the history.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FeedCheckpoint {
    pub(crate) position: HistoryPosition,
    pub(crate) totals: FeedTotals,
    /// Whether all of the history before `position` has its checkpoints. Released versions wrote none.
    pub(crate) is_contiguous: bool,
}

impl FeedCheckpoint {
    pub(super) fn list_keys(&self) -> Vec<Vec<u8>> {
        let contiguous_key = self.is_contiguous.then(|| CONTIGUOUS_KEY.to_vec());
        contiguous_key.into_iter().chain([create_checkpoint_key(self.position.offset)]).collect()
    }
}

fn create_checkpoint_key(offset: u64) -> Vec<u8> {
    [&b"F"[..], &offset.to_be_bytes()].concat()
}

/// Returns the start of the entry with the latest contiguous checkpoint.
pub(crate) fn find_contiguous_checkpoint(
    history: &mut dyn HistoryStore,
) -> io::Result<Option<HistoryPosition>> {
    history.find(CONTIGUOUS_KEY)
}

/// Iterates over the summands of `entry`. If it has any, it has one for each of its events.
pub(crate) fn iter_summands(entry: &HistoryEntry) -> Box<dyn Iterator<Item = Summand> + '_> {
    let create_summand =
        |direction, counterparty, amount| Summand { direction, counterparty, amount };
    match &entry.body {
        HistoryBody::Sent(batch) => Box::new(batch.payments.iter().map(move |payment| {
            create_summand(Outgoing, payment.request.payee, payment.request.amount)
        })),
        // An `Unrecovered` entry reports the payments without a remittance.
        HistoryBody::Recovered(receipt) | HistoryBody::RecoveredWithFields(receipt, _) => Box::new(
            (receipt.iter_transfers().filter(|transfer| transfer.remittance.is_some()))
                .map(move |transfer| create_summand(Outgoing, receipt.payee, transfer.amount)),
        ),
        HistoryBody::Received(group) => {
            Box::new(group.as_slice().iter().flat_map(move |receipt| {
                (receipt.iter_transfers())
                    .map(move |transfer| create_summand(Incoming, receipt.payer(), transfer.amount))
            }))
        }
        HistoryBody::Missing(range) => {
            Box::new([create_summand(Incoming, range.counterparty, range.amount)].into_iter())
        }
        HistoryBody::Unrecovered(range) => {
            Box::new([create_summand(Outgoing, range.counterparty, range.amount)].into_iter())
        }
        _ => Box::new(std::iter::empty()),
    }
}

/// Computes the totals at `start` from those at a later position, a bounded number of bytes at a time.
pub(crate) struct TotalsScan {
    pub start: HistoryPosition,
    /// The payments from `start` to here are subtracted from the totals of `target`.
    position: HistoryPosition,
    target: FeedCheckpoint,
}

impl TotalsScan {
    /// Starts a scan to the next checkpoint, or to the end of `history`, whose totals `get_end_totals` returns.
    pub fn new(
        history: &mut dyn HistoryStore,
        get_end_totals: impl FnOnce() -> FeedTotals,
        start: HistoryPosition,
    ) -> io::Result<Self> {
        /// A reader within this distance of the end needs no index lookup.
        const TAIL_BYTES: u64 = 4 << 10;
        let end = history.get_end();
        if end.offset - start.offset > TAIL_BYTES {
            let [first, last] = [start.offset, u64::MAX].map(create_checkpoint_key);
            if let Some(entry_start) = history.find_range(&first, &last, 1)?.pop()
                && let HistoryBody::FeedCheckpoint(checkpoint) = &history.read(entry_start)?.0.body
            {
                return Ok(Self { start, position: start, target: checkpoint.clone() });
            }
        }
        let totals = get_end_totals();
        let target = FeedCheckpoint { position: end, totals, is_contiguous: false };
        Ok(Self { start, position: start, target })
    }

    /// Returns the length of the scan, or 0 if no checkpoint that is still to be written shortens it.
    pub fn count_uncheckpointed_bytes(&self) -> u64 {
        if self.target.is_contiguous { 0 } else { self.target.position.offset - self.start.offset }
    }

    /// Reads entries until they exceed `max_bytes` or `read_entry` has none. Returns the totals at
    /// `start` if the scan is complete.
    pub fn advance<E: AsRef<HistoryEntry>>(
        &mut self,
        max_bytes: u64,
        mut read_entry: impl FnMut(HistoryPosition) -> io::Result<Option<(E, HistoryPosition)>>,
    ) -> io::Result<Option<FeedTotals>> {
        let end_offset = self.target.position.offset.min(self.position.offset + max_bytes);
        while self.position.offset < end_offset
            && let Some((entry, next_position)) = read_entry(self.position)?
        {
            iter_summands(entry.as_ref()).for_each(|it| self.target.totals.subtract_summand(it));
            self.position = next_position;
        }
        Ok((self.position == self.target.position).then(|| self.target.totals.clone()))
    }
}

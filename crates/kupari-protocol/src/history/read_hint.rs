//! What handling an input will read of the history, so that another thread can read it first.

use std::io;

use kupari_types::AccountId;

use super::query::{OwnPayment, find_batches, find_statement};
use super::totals::iter_summands;
use super::{HistoryPosition, HistoryStore};
use crate::api::{Cursor, PaymentStatus};

/// The most entries that one query reads ahead.
const MAX_ENTRY_COUNT: usize = 2_048;

/// A prediction. If it is wrong or ignored, an answer takes longer and stays the same.
#[derive(Default)]
pub struct ReadHint<'a> {
    /// The payment ids that will be looked up.
    pub ids: Vec<&'a str>,
    /// The entries that will be read.
    pub query: Option<HistoryQuery>,
}

/// Selects entries of the history. Its positions may be arbitrary.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs, reason = "the fields are self-describing")]
pub enum HistoryQuery {
    /// Those with the next `limit` events.
    Events { cursor: Cursor, limit: usize },
    /// Those that start within `byte_count` of `start`.
    Range { start: HistoryPosition, byte_count: u64 },
    /// The first `limit` batches of `payer` from `sequence` on, up to a decoded size of `byte_count`.
    Batches { payer: AccountId, sequence: u64, limit: usize, byte_count: usize },
}

impl HistoryQuery {
    /// Returns where the first entry starts, if the query names that.
    pub fn get_start(&self) -> Option<HistoryPosition> {
        match *self {
            Self::Events { cursor, .. } => Some(cursor.position),
            Self::Range { start, .. } => Some(start),
            Self::Batches { .. } => None,
        }
    }

    /// Reads the selected entries of `history`, and discards them.
    pub fn read_entries(self, history: &mut dyn HistoryStore) -> io::Result<()> {
        let (mut position, end_offset, mut event_count) = match self {
            Self::Events { cursor, limit } => {
                (cursor.position, u64::MAX, usize::from(cursor.event_count) + limit)
            }
            Self::Range { start, byte_count } => {
                (start, start.offset.saturating_add(byte_count), usize::MAX)
            }
            Self::Batches { payer, sequence, limit, mut byte_count } => {
                for start in find_batches(history, payer, sequence, limit)? {
                    byte_count =
                        byte_count.saturating_sub(history.read(start)?.0.count_decoded_bytes());
                    if byte_count == 0 {
                        break;
                    }
                }
                return Ok(());
            }
        };
        let entry_count = if history.contains(position)? { MAX_ENTRY_COUNT } else { 0 };
        for _ in 0..entry_count {
            if position.offset >= end_offset.min(history.get_end().offset) {
                break;
            }
            let (entry, next) = history.read(position)?;
            // A full page ends at the first event beyond it.
            let Some(rest) = event_count.checked_sub(iter_summands(&entry).count()) else { break };
            (position, event_count) = (next, rest);
        }
        Ok(())
    }

    /// Reads the statements that have settled `payments`, and discards them.
    pub fn read_statements<'a>(
        history: &mut dyn HistoryStore,
        payments: impl Iterator<Item = &'a OwnPayment>,
    ) -> io::Result<()> {
        let mut sequences =
            Vec::from_iter(payments.filter_map(|payment| match payment.view.status {
                PaymentStatus::Saved { sequence } => Some(sequence),
                _ => None,
            }));
        sequences.sort_unstable();
        let mut next_sequence = 0;
        for sequence in sequences {
            if sequence >= next_sequence {
                next_sequence =
                    find_statement(history, sequence)?.map_or(u64::MAX, |(_, range)| range.end);
            }
        }
        Ok(())
    }
}

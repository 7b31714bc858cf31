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
    /// The encodings of those that start within `byte_count` of `start`.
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
        if let Some(start) = self.get_start()
            && !history.contains(start)?
        {
            return Ok(());
        }
        let end_offset = history.get_end().offset;
        match self {
            Self::Events { cursor: Cursor { mut position, event_count, .. }, limit } => {
                let (mut summand_count, mut entry_count) = (0, 0);
                // A full page ends at the first event beyond it.
                while position.offset < end_offset
                    && summand_count <= event_count as usize + limit
                    && entry_count < MAX_ENTRY_COUNT
                {
                    let (entry, next) = history.read(position)?;
                    summand_count += iter_summands(&entry).count();
                    (position, entry_count) = (next, entry_count + 1);
                }
            }
            Self::Range { start, byte_count } => {
                let mut position = start;
                while position.offset < end_offset && position.offset - start.offset < byte_count {
                    position = history.read_encoded(position)?.1;
                }
            }
            Self::Batches { payer, sequence, limit, mut byte_count } => {
                for start in find_batches(history, payer, sequence, limit)? {
                    byte_count =
                        byte_count.saturating_sub(history.read(start)?.0.count_decoded_bytes());
                    if byte_count == 0 {
                        break;
                    }
                }
            }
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

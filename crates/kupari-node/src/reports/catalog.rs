//! Finds the statements in the history.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::io;
use std::ops::Range;

use kupari_client::api::Direction;
use kupari_protocol::api::{PaymentStatus, Statement, StatementId};

use super::{IndexView, Row};
use crate::storage::HistoryReader;

/// In place of a statement's offset in the index: the statements from its number on are discarded.
pub(super) const DISCARD_OFFSET: u64 = u64::MAX;
/// The same, after a statement that an earlier version opened with a settlement that the ledger had discarded.
pub(super) const REOPEN_OFFSET: u64 = u64::MAX - 1;

/// The statements of an [`IndexView`]. It reads each at most once.
pub struct StatementCatalog {
    /// Oldest first. Neither their numbers nor their times decrease.
    pub ids: Vec<StatementId>,
    offsets: Vec<u64>,
    history: HistoryReader,
    cache: HashMap<usize, Box<Statement>>,
}

impl StatementCatalog {
    /// Lists the statements of `view` that are not discarded. Reads only those that it must reopen.
    pub fn new(view: &IndexView) -> io::Result<Self> {
        let (ids, offsets, cache) = Default::default();
        let mut catalog = Self { ids, offsets, history: view.history.clone(), cache };
        for &(id, offset) in view.segments.iter().flat_map(|segment| &segment.summary.statements) {
            match offset {
                DISCARD_OFFSET => {
                    catalog.truncate(catalog.ids.partition_point(|it| it.number < id.number))
                }
                REOPEN_OFFSET => catalog.reopen_last_statement()?,
                _ => catalog.push(id, offset),
            }
        }
        Ok(catalog)
    }

    fn push(&mut self, id: StatementId, offset: u64) {
        self.ids.push(id);
        self.offsets.push(offset);
    }

    fn truncate(&mut self, count: usize) {
        self.ids.truncate(count);
        self.offsets.truncate(count);
        self.cache.retain(|&index, _| index < count);
    }

    /// Discards the statements that the last one cannot follow, and opens it with the one before them.
    fn reopen_last_statement(&mut self) -> io::Result<()> {
        let Some(mut index) = self.ids.len().checked_sub(1) else { return Ok(()) };
        let offset = self.offsets[index];
        let mut statement = Statement { opening: None, ..self.read_statement(index)?.clone() };
        while index > 0 {
            let earlier = &self.read_statement(index - 1)?.closing;
            if statement.closing.may_follow(earlier) {
                statement.opening = Some(earlier.clone());
                break;
            }
            index -= 1;
        }
        self.truncate(index);
        self.push(statement.get_id(), offset);
        self.cache.insert(index, statement.into());
        Ok(())
    }

    /// Returns the statement at `index` of [`StatementCatalog::ids`]. Blocks.
    pub fn read_statement(&mut self, index: usize) -> io::Result<&Statement> {
        let offset = self.offsets[index];
        match self.cache.entry(index) {
            Entry::Occupied(cached) => Ok(cached.into_mut()),
            Entry::Vacant(slot) => {
                match self.history.create_scanner(0).read_entry(offset)?.0.body.as_statement() {
                    Some(statement) => Ok(slot.insert(statement.clone().into())),
                    None => Err(io::Error::other(format!(
                        "the history entry at offset {offset} is not a statement"
                    ))),
                }
            }
        }
    }

    /// Returns one statement for all of those at the non-empty `indexes`. Blocks.
    pub fn merge_statements(&mut self, indexes: Range<usize>) -> io::Result<Statement> {
        let opening = self.read_statement(indexes.start)?.opening.clone();
        Ok(Statement { opening, ..self.read_statement(indexes.end - 1)?.clone() })
    }

    /// Names the statement in the status of `row`, if that is settled.
    pub(super) fn fill_statement(&mut self, row: &mut Row<'_>) -> io::Result<()> {
        let PaymentStatus::Settled { sequence, statement: statement @ None } = &mut row.status
        else {
            return Ok(());
        };
        let (mut low, mut high) = (0, self.ids.len());
        while low < high {
            let middle = low.midpoint(high);
            let candidate = self.read_statement(middle)?;
            let payer = if row.direction == Direction::Incoming {
                row.counterparty
            } else {
                candidate.member
            };
            if *sequence < candidate.get_sequences(payer).end {
                high = middle
            } else {
                low = middle + 1
            }
        }
        *statement = self.ids.get(low).copied();
        Ok(())
    }
}

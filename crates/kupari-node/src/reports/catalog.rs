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

/// The statements of an [`IndexView`]. It reads each at most once.
pub struct StatementCatalog {
    /// Oldest first. Neither their numbers nor their times decrease.
    pub ids: Vec<StatementId>,
    offsets: Vec<u64>,
    history: HistoryReader,
    cache: HashMap<usize, Box<Statement>>,
}

impl StatementCatalog {
    /// Lists the statements of `view` that are not discarded, without reading any.
    pub fn new(view: &IndexView) -> Self {
        let (mut ids, mut offsets) = (Vec::<StatementId>::new(), Vec::new());
        for &(id, offset) in view.segments.iter().flat_map(|segment| &segment.summary.statements) {
            if offset == DISCARD_OFFSET {
                ids.truncate(ids.partition_point(|earlier| earlier.number < id.number));
                offsets.truncate(ids.len());
            } else {
                ids.push(id);
                offsets.push(offset);
            }
        }
        Self { ids, offsets, history: view.history.clone(), cache: HashMap::new() }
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

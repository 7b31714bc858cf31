//! Reads the history as a feed of events.

#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use kupari_types::Transfer;

use super::query::iter_own_payments;
use super::totals::{FeedTotals, TotalsScan, iter_summands};
use super::{HistoryBody, HistoryEntry, HistoryPosition, HistoryStore};
use crate::api::{Cursor, EVENT_BYTES, Event, EventBody, RequestError};

/// These bound the time of one step, during which the leader does nothing else. The stored size of an entry
/// does not, because similar payments take a few bytes each.
const MAX_ENTRIES_WITHOUT_EVENTS: usize = 2_048;
const MAX_STEP_PAYMENTS: usize = 4_096;
/// A reader that is further from a checkpoint than this waits until an upgrade has written one.
const MAX_UNCHECKPOINTED_BYTES: u64 = 64 << 20;
/// The number of readers behind the end of the feed whose next page needs no scan.
const MAX_CACHED_TOTALS: usize = 64;

/// Events, and the cursor to continue from.
pub(crate) type EventPage = (Vec<Event>, Cursor);

/// What one client call has yet to read.
pub(crate) struct PageQuery {
    limit: usize,
    scan: Option<Box<TotalsScan>>,
}

impl PageQuery {
    pub fn new(limit: usize) -> Self {
        Self { limit, scan: None }
    }
}

/// Reads pages of events with their running totals.
#[derive(Default)]
pub(crate) struct EventReader {
    /// Oldest first.
    cached_totals: VecDeque<CachedTotals>,
    /// The payments in the entries that all readers have read in this step.
    step_payment_count: usize,
}

/// The totals at an entry in which a recent page started or ended.
struct CachedTotals {
    position: HistoryPosition,
    totals: FeedTotals,
    /// Whether a page has started here. The totals then only serve further readers, and are evicted first.
    is_used: bool,
}

impl EventReader {
    /// Returns up to `query.limit` events after the valid `cursor`. Their size is within [`EVENT_BYTES`]
    /// times that limit, unless the first alone exceeds it. After an empty page that ends before
    /// `history` does, the caller repeats the call with the same `query` in a later step.
    pub fn read_page(
        &mut self,
        history: &mut dyn HistoryStore,
        get_end_totals: impl FnOnce() -> FeedTotals,
        cursor: Cursor,
        query: &mut PageQuery,
    ) -> io::Result<Result<EventPage, RequestError>> {
        let start = cursor.position;
        if start == history.get_end() {
            return Ok(Ok((Vec::new(), cursor)));
        }
        if !self.has_step_capacity() {
            return Ok(Ok((Vec::new(), cursor)));
        }
        let mut totals = match self.cached_totals.iter_mut().find(|it| it.position == start) {
            Some(cached) => {
                cached.is_used = true;
                cached.totals.clone()
            }
            None => {
                let mut scan = match query.scan.take().filter(|scan| scan.start == start) {
                    Some(scan) => scan,
                    None => TotalsScan::new(history, get_end_totals, start)?.into(),
                };
                if scan.count_uncheckpointed_bytes() > MAX_UNCHECKPOINTED_BYTES {
                    let reason = "the totals of the events that an earlier version stored";
                    return Ok(Err(RequestError::NotReady(reason.to_owned())));
                }
                let read_entry = |start| {
                    self.has_step_capacity().then(|| self.read_entry(history, start)).transpose()
                };
                let Some(totals) = scan.advance(MAX_UNCHECKPOINTED_BYTES, read_entry)? else {
                    query.scan = Some(scan);
                    return Ok(Ok((Vec::new(), cursor)));
                };
                self.cache_totals(CachedTotals {
                    position: start,
                    totals: totals.clone(),
                    is_used: true,
                });
                totals
            }
        };
        let (events, next_cursor) = read_events(self, history, cursor, query.limit, &mut totals)?;
        let position = next_cursor.position;
        if position != history.get_end() {
            self.cache_totals(CachedTotals { position, totals, is_used: false });
        }
        Ok(Ok((events, next_cursor)))
    }

    /// Lets the readers read another [`MAX_STEP_PAYMENTS`].
    pub fn start_step(&mut self) {
        self.step_payment_count = 0;
    }

    /// Returns whether another page may begin in this step. Otherwise [`Self::read_page`] reads nothing.
    pub fn has_step_capacity(&self) -> bool {
        self.step_payment_count < MAX_STEP_PAYMENTS
    }

    fn read_entry(
        &mut self,
        history: &mut dyn HistoryStore,
        start: HistoryPosition,
    ) -> io::Result<(Arc<HistoryEntry>, HistoryPosition)> {
        let (entry, next_position) = history.read(start)?;
        self.step_payment_count += iter_summands(&entry).count().max(1);
        Ok((entry, next_position))
    }

    fn cache_totals(&mut self, new: CachedTotals) {
        self.cached_totals.retain(|cached| cached.position != new.position);
        if self.cached_totals.len() == MAX_CACHED_TOTALS {
            let used_index = self.cached_totals.iter().position(|cached| cached.is_used);
            self.cached_totals.remove(used_index.unwrap_or(0));
        }
        self.cached_totals.push_back(new);
    }
}

/// Moves `totals` from the position of `cursor` to that of the returned cursor.
fn read_events(
    reader: &mut EventReader,
    history: &mut dyn HistoryStore,
    mut cursor: Cursor,
    limit: usize,
    totals: &mut FeedTotals,
) -> io::Result<EventPage> {
    let (mut events, mut byte_count, mut skipped_count) = (Vec::new(), 0, 0);
    while cursor.position != history.get_end() && skipped_count < MAX_ENTRIES_WITHOUT_EVENTS {
        let (entry, next_position) = reader.read_entry(history, cursor.position)?;
        let skip_count = cursor.event_count.into();
        let mut summands = iter_summands(&entry);
        summands.by_ref().take(skip_count).for_each(|summand| _ = totals.add_summand(summand));
        for body in iter_events(&entry, skip_count) {
            let (event_count, entry_checksum) = (cursor.event_count + 1, next_position.checksum);
            let next_cursor = Cursor { event_count, entry_checksum, ..cursor };
            let mut event = Event { cursor: next_cursor, time_ms: entry.time_ms, total: 0, body };
            byte_count += event.estimate_bytes();
            if events.len() == limit || (byte_count > limit * EVENT_BYTES && !events.is_empty()) {
                let added = iter_summands(&entry).take(cursor.event_count.into());
                added.for_each(|summand| totals.subtract_summand(summand));
                return Ok((events, cursor));
            }
            event.total = summands.next().map_or(0, |summand| totals.add_summand(summand));
            cursor = next_cursor;
            events.push(event);
        }
        skipped_count += usize::from(cursor.event_count == 0);
        cursor = Cursor { position: next_position, ..Cursor::default() };
    }
    Ok((events, cursor))
}

/// Returns whether every event before `cursor`, which may be arbitrary, is in this history.
pub(crate) fn contains_cursor(history: &mut dyn HistoryStore, cursor: Cursor) -> io::Result<bool> {
    Ok(history.contains(cursor.position)?
        && (cursor.event_count == 0
            || cursor.position != history.get_end()
                && history.read(cursor.position)?.1.checksum == cursor.entry_checksum))
}

impl HistoryEntry {
    /// Returns the event of an entry that is about the account, and not about its payments.
    pub fn find_account_event(&self) -> Option<EventBody> {
        use HistoryBody::*;
        matches!(
            self.body,
            RolledBack(_)
                | Restarted { .. }
                | Account(_)
                | RevisedAccount(..)
                | Statement(_)
                | RevisedStatement(..)
                | StatementsDiscarded(_)
                | Balance(_)
        )
        .then(|| iter_events(self, 0).next())?
    }
}

pub(crate) fn iter_events(
    entry: &HistoryEntry,
    skip_count: usize,
) -> Box<dyn Iterator<Item = EventBody> + '_> {
    let iter_single = |body| Box::new([body].into_iter().skip(skip_count));
    match &entry.body {
        HistoryBody::Received(group) => {
            let transfers = group.as_slice().iter().flat_map(|receipt| {
                receipt.iter_transfers().map(|transfer| (receipt.payer(), transfer))
            });
            Box::new(transfers.skip(skip_count).map(|(payer, transfer)| EventBody::Received {
                payer,
                sequence: transfer.sequence,
                amount: transfer.amount,
                remittance: transfer.remittance.cloned(),
            }))
        }
        HistoryBody::Missing(range) => iter_single(EventBody::Missing(*range)),
        HistoryBody::DetailsReceived(receipt) => {
            Box::new(receipt.iter_transfers().skip(skip_count).filter_map(|transfer| {
                let Transfer { sequence, amount, remittance } = transfer;
                let (payer, remittance) = (receipt.payer(), remittance?.clone());
                Some(EventBody::DetailsReceived { payer, sequence, amount, remittance })
            }))
        }
        HistoryBody::Unrecovered(range) => iter_single(EventBody::Unrecovered(*range)),
        HistoryBody::Account(change) => iter_single(EventBody::Account(*change)),
        HistoryBody::Statement(statement) => {
            iter_single(EventBody::Statement(Box::new(statement.strip_pairs())))
        }
        &HistoryBody::RevisedAccount(change, revision) => {
            iter_single(EventBody::RevisedAccount(change, revision))
        }
        HistoryBody::RevisedStatement(statement, revision) => {
            iter_single(EventBody::RevisedStatement(Box::new(statement.strip_pairs()), *revision))
        }
        HistoryBody::StatementsDiscarded(discarded) => {
            iter_single(EventBody::StatementsDiscarded(*discarded))
        }
        HistoryBody::Correction(correction) => iter_single(EventBody::Correction(*correction)),
        HistoryBody::RolledBack(rollback) => iter_single(EventBody::RolledBack(*rollback)),
        HistoryBody::Restarted { restart, .. } => iter_single(EventBody::Restarted(*restart)),
        HistoryBody::Balance(crossing) => iter_single(EventBody::Balance(*crossing)),
        _ => {
            let payments = iter_own_payments(entry, skip_count, |_| true);
            Box::new(payments.map(|payment| EventBody::Finished(payment.view)))
        }
    }
}

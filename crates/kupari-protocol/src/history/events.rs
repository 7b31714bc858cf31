//! Reads the history as a feed of events.

use std::collections::VecDeque;
use std::io;

use kupari_types::Transfer;

use super::query::iter_own_payments;
use super::totals::{FeedTotals, TotalsScan, iter_summands};
use super::{HistoryBody, HistoryEntry, HistoryPosition, HistoryStore};
use crate::api::{Cursor, EVENT_BYTES, Event, EventBody, RequestError};

/// These bound the time of one [`EventReader::read_page`], during which the leader does nothing else.
const MAX_ENTRIES_WITHOUT_EVENTS: usize = 2_048;
const MAX_SCAN_STEP_BYTES: u64 = 512 << 10;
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
    /// The totals at the entries in which recent pages ended, oldest first.
    cached_totals: VecDeque<(HistoryPosition, FeedTotals)>,
}

impl EventReader {
    /// Returns up to `query.limit` events after the valid `cursor`. Their size is within [`EVENT_BYTES`]
    /// times that limit, unless the first alone exceeds it. After an empty page that ends before
    /// `history` does, the caller repeats the call with the same `query`.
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
        let index = self.cached_totals.iter().position(|(position, _)| *position == start);
        let mut totals = match index.and_then(|index| self.cached_totals.remove(index)) {
            Some((_, totals)) => totals,
            None => {
                let mut scan = match query.scan.take().filter(|scan| scan.start == start) {
                    Some(scan) => scan,
                    None => TotalsScan::new(history, get_end_totals, start)?.into(),
                };
                if scan.count_uncheckpointed_bytes() > MAX_UNCHECKPOINTED_BYTES {
                    let reason = "the totals of the events that an earlier version stored";
                    return Ok(Err(RequestError::NotReady(reason.to_owned())));
                }
                let read_entry = |start| history.read(start).map(Some);
                let Some(totals) = scan.advance(MAX_SCAN_STEP_BYTES, read_entry)? else {
                    query.scan = Some(scan);
                    return Ok(Ok((Vec::new(), cursor)));
                };
                totals
            }
        };
        let (events, next_cursor) = read_events(history, cursor, query.limit, &mut totals)?;
        if next_cursor.position != history.get_end() {
            if self.cached_totals.len() == MAX_CACHED_TOTALS {
                self.cached_totals.pop_front();
            }
            self.cached_totals.push_back((next_cursor.position, totals));
        }
        Ok(Ok((events, next_cursor)))
    }
}

/// Moves `totals` from the position of `cursor` to that of the returned cursor.
fn read_events(
    history: &mut dyn HistoryStore,
    mut cursor: Cursor,
    limit: usize,
    totals: &mut FeedTotals,
) -> io::Result<EventPage> {
    let (mut events, mut byte_count, mut skipped_count) = (Vec::new(), 0, 0);
    while cursor.position != history.get_end() && skipped_count < MAX_ENTRIES_WITHOUT_EVENTS {
        let (entry, next_position) = history.read(cursor.position)?;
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

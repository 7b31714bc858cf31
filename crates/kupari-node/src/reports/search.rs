//! One page of a search, over the unfinished payments and the history.
//!
//! A payment moves from the first to the second while a client is paging. No page omits it: a
//! descending search fixes the history's end only after the unfinished payments, and an ascending
//! one reads the history to its current end before any more of them. So it may be listed twice.

mod budget;
mod filter;
mod late_receipts;

use std::cmp::max_by_key;
use std::ops::ControlFlow::{self, Break, Continue};
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_client::api::Order;
use kupari_protocol::api::{ListQuery, Listing, MAX_LIST_LIMIT, PaymentStatus, PaymentView};
use kupari_protocol::history::{HistoryEntry, HistoryPosition};
use kupari_types::AccountId;

pub(super) use self::budget::PageBudget;
use self::budget::READ_COST;
pub use self::filter::Filter;
use self::late_receipts::LateReceipts;
use super::row::{Row, list_rows};
use super::{IndexView, ReportError, Reports, StatementCatalog};

/// The read size for entries that the index selects. It covers a typical receipt.
const LOOKUP_BUFFER_BYTES: u64 = 2 << 10;

/// Where a search continues. It is valid on every node of the member. Its offsets are only
/// compared with those from the index, so any value is safe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SearchCursor {
    is_descending: bool,
    /// The boundary among the unfinished payments, or `None` once they are all examined.
    queue_index: Option<u64>,
    /// The boundary in the history: the offset of an entry, and an index among its payments.
    row: (u64, u32),
    /// The end of the history that is searched.
    history_end: HistoryPosition,
}

impl SearchCursor {
    /// Returns the cursor before the first payment in `order`.
    pub fn new(order: Order) -> Self {
        let is_descending = order == Order::Newest;
        let boundary = if is_descending { u64::MAX } else { 0 };
        let history_end = HistoryPosition::default();
        Self { is_descending, queue_index: Some(boundary), row: (boundary, 0), history_end }
    }

    /// Returns the order of the search.
    pub fn get_order(&self) -> Order {
        if self.is_descending { Order::Newest } else { Order::Oldest }
    }

    /// Returns whether any row from `first` to `last` is still to be examined.
    fn is_ahead(&self, first: (u64, u32), last: (u64, u32)) -> bool {
        first.0 < self.history_end.offset
            && if self.is_descending { first < self.row } else { last >= self.row }
    }

    /// Moves past the searched part of the history `offsets`.
    fn skip_segment(&mut self, offsets: Range<u64>) {
        self.row = if self.is_descending {
            self.row.min((offsets.start, 0))
        } else {
            self.row.max((offsets.end.min(self.history_end.offset), 0))
        };
    }

    fn arrange<T>(&self, mut ascending: Vec<T>) -> Vec<T> {
        if self.is_descending {
            ascending.reverse();
        }
        ascending
    }
}

/// The result of [`Search::advance`].
#[derive(Debug, PartialEq, Eq)]
pub enum Progress {
    /// The page needs another step.
    Incomplete,
    /// The page is complete. It has a cursor unless it is the last.
    Complete(Option<SearchCursor>),
}

/// Collects one page. The caller passes the core's answer to [`Search::get_list_query`] to
/// [`Search::advance`], until that reports the page complete.
pub struct Search {
    /// The payments so far.
    pub rows: Vec<Row<'static>>,
    filter: Filter,
    limit: usize,
    cursor: SearchCursor,
    pub(super) budget: PageBudget,
    step_count: u32,
}

impl Search {
    /// Starts a page of up to `limit` payments.
    pub fn new(filter: Filter, mut cursor: SearchCursor, limit: usize) -> Self {
        cursor.queue_index = cursor.queue_index.filter(|_| filter.admits_unfinished());
        Self {
            rows: Vec::new(),
            filter,
            limit,
            cursor,
            budget: PageBudget::default(),
            step_count: 0,
        }
    }

    /// Returns what the next step needs from the core.
    pub fn get_list_query(&self) -> ListQuery {
        let limit = match self.cursor.queue_index {
            None => 0,
            Some(_) if self.step_count == 0 => MAX_LIST_LIMIT.min(self.limit as u32 + 1),
            Some(_) => MAX_LIST_LIMIT,
        };
        let boundary_queue_index = self.cursor.queue_index.unwrap_or(0);
        ListQuery { boundary_queue_index, is_descending: self.cursor.is_descending, limit }
    }

    /// Examines the payments of `listing` and, when it is their turn, those of the history. Blocks.
    pub fn advance(
        &mut self,
        reports: &Reports,
        listing: Listing,
    ) -> Result<Progress, ReportError> {
        if !reports.history.has_checksum_at(self.cursor.history_end)? {
            let is_current = reports.history.has_checksum_at(listing.history_end)?;
            return Err(if is_current {
                ReportError::UnknownCursor
            } else {
                ReportError::HistoryBehind
            });
        }
        let has_more = listing.unfinished.len() as u32 == self.get_list_query().limit.max(1);
        self.step_count += 1;
        let Listing { unfinished, history_end, settled_next_sequences, .. } = listing;
        let flow = if self.cursor.is_descending {
            match self.scan_unfinished(unfinished) {
                Continue(()) if !has_more => {
                    if self.cursor.history_end.offset == 0 {
                        self.cursor.history_end = history_end;
                    }
                    self.cursor.queue_index = None;
                    self.scan_history(reports, history_end, &settled_next_sequences)?
                }
                flow => flow,
            }
        } else {
            self.cursor.history_end = history_end;
            match self.scan_history(reports, history_end, &settled_next_sequences)? {
                Continue(()) => self.scan_unfinished(unfinished),
                flow => flow,
            }
        };
        Ok(match flow {
            Continue(()) if !has_more => Progress::Complete(None),
            Continue(()) if !self.budget.is_exhausted() => Progress::Incomplete,
            _ => Progress::Complete(Some(self.cursor)),
        })
    }

    /// Keeps `row` if it matches. Breaks instead if it belongs to the next page.
    fn examine_row(&mut self, row: Row<'_>) -> ControlFlow<()> {
        if self.filter.matches(&row) {
            if self.rows.len() == self.limit {
                return Break(());
            }
            self.rows.push(row.into_owned());
        }
        Continue(())
    }

    fn scan_unfinished(&mut self, payments: Vec<(u64, PaymentView)>) -> ControlFlow<()> {
        self.budget.add_cost(payments.len());
        for (queue_index, payment) in payments {
            self.examine_row(payment.into())?;
            self.cursor.queue_index = Some(queue_index + u64::from(!self.cursor.is_descending));
        }
        Continue(())
    }

    /// `listed_end` is the end of the history that has the statements of `settled_next_sequences`.
    fn scan_history(
        &mut self,
        reports: &Reports,
        listed_end: HistoryPosition,
        settled_next_sequences: &kupari_types::AccountMap<u64>,
    ) -> Result<ControlFlow<()>, ReportError> {
        if self.filter.list_classes().is_empty() {
            return Ok(Continue(()));
        }
        let view =
            reports.open_view(max_by_key(self.cursor.history_end, listed_end, |end| end.offset))?;
        let flow = self.scan_segments(&view, settled_next_sequences)?;
        let mut catalog = StatementCatalog::new(&view)?;
        self.rows.iter_mut().try_for_each(|row| catalog.fill_statement(row))?;
        Ok(flow)
    }

    fn scan_segments(
        &mut self,
        view: &IndexView,
        settled_next_sequences: &kupari_types::AccountMap<u64>,
    ) -> Result<ControlFlow<()>, ReportError> {
        let segments = view.segments.iter().map(AsRef::as_ref);
        let mut late_receipts = LateReceipts::new(segments.clone(), self.cursor.history_end.offset);
        let mut scanner = view.history.create_scanner(LOOKUP_BUFFER_BYTES);
        let filter = self.filter.clone();
        let lookups = filter.locate_keys(view)?;
        for (segment_index, segment) in self.cursor.arrange(segments.enumerate().collect()) {
            let summary = &segment.summary;
            if !self.cursor.is_ahead((summary.start_offset, 0), (summary.end.offset, 0)) {
                continue;
            }
            // A lookup reads only the segments with a match, and its caller expects the answer at once.
            if !self.filter.is_lookup() && self.budget.is_exhausted() {
                return Ok(Break(()));
            }
            for offset in self.cursor.arrange(filter.find_entries(
                (segment_index, segment),
                &lookups,
                settled_next_sequences,
            )?) {
                if !self.cursor.is_ahead((offset, 0), (offset, u32::MAX)) {
                    continue;
                } else if self.budget.is_exhausted() {
                    return Ok(Break(()));
                }
                let (entry, next) = scanner.read_entry(offset)?;
                self.budget.add_cost(READ_COST);
                let superseded = late_receipts.list_superseded_payers(
                    &mut scanner,
                    &entry,
                    offset,
                    &mut self.budget,
                )?;
                if self.scan_entry(&entry, offset, &superseded, settled_next_sequences).is_break() {
                    return Ok(Break(()));
                }
                self.cursor.row = (if self.cursor.is_descending { offset } else { next.offset }, 0);
            }
            self.cursor.skip_segment(summary.start_offset..summary.end.offset);
            self.budget.add_cost(if self.filter.is_lookup() { 0 } else { READ_COST });
        }
        Ok(Continue(()))
    }

    fn scan_entry(
        &mut self,
        entry: &HistoryEntry,
        offset: u64,
        superseded_payers: &[AccountId],
        settled_next_sequences: &kupari_types::AccountMap<u64>,
    ) -> ControlFlow<()> {
        let rows = list_rows(entry);
        self.budget.add_cost(rows.len());
        for (index, (header, mut row)) in self.cursor.arrange((0..).zip(rows).collect()) {
            if !self.cursor.is_ahead((offset, index), (offset, index))
                || header.is_some_and(|header| superseded_payers.contains(&header.payer))
            {
                continue;
            }
            if let PaymentStatus::Saved { sequence } = row.status
                && header.is_some_and(|header| {
                    settled_next_sequences.get(header.payer).is_some_and(|&end| sequence < end)
                })
            {
                row.status = PaymentStatus::Settled { sequence, statement: None };
            }
            self.examine_row(row)?;
            self.cursor.row = (offset, index + u32::from(!self.cursor.is_descending));
        }
        Continue(())
    }
}

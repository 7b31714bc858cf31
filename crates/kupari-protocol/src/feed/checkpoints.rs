//! Writes a [`FeedCheckpoint`] for every `feed_checkpoint_bytes` of the history.
//!
//! A checkpoint of new entries copies the totals of the state, and reads nothing. The history that a
//! released version wrote is added up once in the background. Each checkpoint of that scan is also
//! its progress, from which the next leader continues.

#[cfg(test)]
mod tests;

use std::io;

use crate::history::totals::{FeedTotals, TotalsScan, find_contiguous_checkpoint, iter_summands};
use crate::history::{FeedCheckpoint, HistoryBody, HistoryPosition, HistoryRecord, catch_damage};
use crate::state::Committed;
use crate::step::Step;

const PAGE_INTERVAL_MS: u64 = 10;
/// Keeps the checkpoints of a member with many light counterparties below a tenth of its history.
const HISTORY_BYTES_PER_LIGHT_TOTAL: u64 = 192;
/// The delay after a page with a damaged entry.
const RETRY_MS: u64 = 5_000;

/// The progress through the history that was written before this leader's term.
#[derive(Default)]
enum Scan {
    #[default]
    NotStarted,
    /// Finds the totals at the beginning, which are the amounts that 0.1.0 left without an event.
    Base(TotalsScan),
    /// Has the totals at this position, before which the checkpoints are contiguous.
    Forward(HistoryPosition, FeedTotals),
    Complete,
}

#[derive(Default)]
pub(crate) struct FeedCheckpointer {
    scan: Scan,
    next_page_ms: u64,
    /// The offset of the latest checkpoint that the scan has found or recorded.
    scanned_offset: u64,
    /// The highest offset that is known to have a checkpoint.
    latest_offset: u64,
    /// The light accounts in that checkpoint.
    light_count: u64,
}

impl FeedCheckpointer {
    pub fn advance(&mut self, step: &mut Step, committed: &mut Committed<'_>) -> io::Result<()> {
        for checkpoint in self.create_checkpoints(step, committed)? {
            step.record_lazily(HistoryRecord::AppendHistory(HistoryBody::FeedCheckpoint(
                checkpoint,
            )));
        }
        Ok(())
    }

    fn create_checkpoints(
        &mut self,
        step: &mut Step,
        committed: &mut Committed<'_>,
    ) -> io::Result<Vec<FeedCheckpoint>> {
        let mut checkpoints = Vec::new();
        if !matches!(self.scan, Scan::Complete) && step.poll_deadline(self.next_page_ms) {
            let result = catch_damage(self.scan_page(step, committed))?;
            if !matches!(self.scan, Scan::Complete) {
                self.next_page_ms =
                    step.schedule(if result.is_ok() { PAGE_INTERVAL_MS } else { RETRY_MS });
            }
            checkpoints.extend(result.ok().flatten());
        }
        let position = committed.history.get_end();
        let latest_offset = self.latest_offset.max(self.scanned_offset);
        if position.offset - latest_offset
            >= step
                .tuning
                .feed_checkpoint_bytes
                .max(self.light_count * HISTORY_BYTES_PER_LIGHT_TOTAL)
        {
            self.latest_offset = position.offset;
            let totals = committed.state.compute_feed_totals();
            self.light_count = totals.count_light_accounts() as u64;
            let is_contiguous = matches!(self.scan, Scan::Complete);
            checkpoints.push(FeedCheckpoint { position, totals, is_contiguous });
        }
        Ok(checkpoints)
    }

    fn scan_page(
        &mut self,
        step: &Step,
        committed: &mut Committed<'_>,
    ) -> io::Result<Option<FeedCheckpoint>> {
        let mut checkpoint = None;
        let (history, interval) = (&mut *committed.history, step.tuning.feed_checkpoint_bytes);
        let (beginning, end) = (HistoryPosition::default(), history.get_end());
        match &mut self.scan {
            Scan::NotStarted => match find_contiguous_checkpoint(history)? {
                Some(start) => {
                    if let Some((entry, _)) = history.poll_entry(start)?
                        && let HistoryBody::FeedCheckpoint(latest) = &entry.body
                    {
                        self.scanned_offset = latest.position.offset;
                        self.scan = Scan::Forward(latest.position, latest.totals.clone());
                    }
                }
                None if committed.state.may_lack_events() => {
                    let scan = TotalsScan::new(
                        history,
                        || committed.state.compute_feed_totals(),
                        beginning,
                    )?;
                    self.scan = Scan::Base(scan);
                }
                None => self.scan = Scan::Forward(beginning, FeedTotals::default()),
            },
            Scan::Base(scan) => {
                if let Some(totals) = scan.advance(interval, |start| history.poll_entry(start))? {
                    self.scan = Scan::Forward(beginning, totals);
                }
            }
            Scan::Forward(position, totals) => {
                // `end` is beyond this offset, or the scan would be complete.
                let due_offset = self.scanned_offset + interval;
                while position.offset < due_offset
                    && let Some((entry, next_position)) = history.poll_entry(*position)?
                {
                    iter_summands(&entry).for_each(|summand| _ = totals.add_summand(summand));
                    *position = next_position;
                }
                if position.offset >= due_offset {
                    self.scanned_offset = position.offset;
                    let (position, totals) = (*position, totals.clone());
                    checkpoint = Some(FeedCheckpoint { position, totals, is_contiguous: true });
                }
            }
            Scan::Complete => {}
        }
        if end.offset - self.scanned_offset < interval {
            self.scan = Scan::Complete;
        }
        Ok(checkpoint)
    }
}

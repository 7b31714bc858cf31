//! Backs up the ids that failed under data version 2 or 3, which kept them only in the history.
//!
//! On a network that release 0.1.0 founded, a leader reads the history once, and adds each missing id to
//! the log of failed ids. It stops if that log has evicted an entry, because a member that then loses its
//! disks holds every payment anyway.

use std::collections::HashSet;
use std::io;

use super::is_founded_by_first_release;
use crate::history::{HistoryPosition, HistoryStore, catch_damage};
use crate::payments::failure_backup::FailureBackup;
use crate::payments::record::PaymentsRecord;
use crate::step::Step;

/// A page ends once it has this many entries and payments.
const PAGE_COST_LIMIT: u64 = 2_000;
const PAGE_INTERVAL_MS: u64 = 10;
/// The delay after a page with a damaged entry.
const RETRY_MS: u64 = 5_000;

#[derive(Default)]
pub(crate) struct FailedIdImporter {
    position: HistoryPosition,
    next_page_ms: u64,
}

impl FailedIdImporter {
    pub fn advance(
        &mut self,
        step: &mut Step,
        history: &mut dyn HistoryStore,
        backup: &mut FailureBackup,
    ) -> io::Result<()> {
        if step.state().payments.has_imported_failed_ids
            || !is_founded_by_first_release(step.state())
            || step.state().recovery().is_some()
            || !step.poll_deadline(self.next_page_ms)
        {
            return Ok(());
        }
        let has_evicted_id = step.state().get_failure_log(step.member).get_start_count() > 0;
        if has_evicted_id || self.position == history.get_end() {
            step.record(PaymentsRecord::FinishFailedIdImport);
            return Ok(());
        }
        let result = catch_damage(self.import_page(step, history))?;
        backup.request_replication(step.state().get_failure_count());
        self.next_page_ms = step.schedule(if result.is_ok() { PAGE_INTERVAL_MS } else { RETRY_MS });
        Ok(())
    }

    fn import_page(&mut self, step: &mut Step, history: &mut dyn HistoryStore) -> io::Result<()> {
        let log = step.state().get_failure_log(step.member);
        let (mut logged_ids, mut cost) = (HashSet::<_>::from_iter(log.iter_ids_after(0)), 0);
        while cost < PAGE_COST_LIMIT
            && self.position != history.get_end()
            && let Some((entry, next_position)) = history.poll_entry(self.position)?
        {
            if let Some(ids) = step.working.failure_key.find_uncertain_failed_ids(&entry)
                && logged_ids.insert(ids[0])
            {
                ids.into_iter().for_each(|id| step.record(PaymentsRecord::LogFailedId(id)));
            }
            let payment_counts =
                entry.iter_headers().map(|header| u64::from(header.sequence_count));
            (self.position, cost) = (next_position, cost + 1 + payment_counts.sum::<u64>());
        }
        Ok(())
    }
}

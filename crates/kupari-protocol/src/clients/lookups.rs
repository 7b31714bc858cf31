//! Reads the finished payments that calls name, a bounded amount in each step.
//!
//! Finding one payment decodes its whole batch. Calls take turns entry by entry, and the reading
//! pauses between steps, so that old ids delay neither new payments nor replication.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;

use super::Call;
use crate::api::RequestError;
use crate::history::query::PaymentSearch;
use crate::history::{HistoryEntry, HistoryPosition, HistoryStore, catch_damage};
use crate::step::Step;

/// A step reads no further entry once it has decoded this many payments.
const MAX_STEP_COST: usize = 8_192;
/// The cost of a read, beyond the payments that it decodes.
const READ_COST: usize = 8;
/// How much cheaper it is to scan an entry that the step has decoded already.
const SCANS_PER_DECODING: usize = 64;
const MAX_PAUSE_MS: u64 = 100;
/// How long a lookup may outlast the call's own wait.
const LOOKUP_TIMEOUT_MS: u64 = 9_000;

#[derive(Default)]
pub(super) struct Lookups {
    /// The calls with entries left to read, the next one first.
    pub calls: VecDeque<Call>,
    /// The time of the previous step, if that reached [`MAX_STEP_COST`].
    full_step_ms: Option<u64>,
    resume_ms: u64,
}

impl Lookups {
    /// Returns the calls whose lookups have ended, each with its error if it has failed.
    pub fn advance(
        &mut self,
        step: &mut Step,
        history: &mut dyn HistoryStore,
    ) -> io::Result<Vec<(Call, Option<RequestError>)>> {
        let (now_ms, mut finished) = (step.now_ms(), Vec::new());
        if let Some(step_ms) = self.full_step_ms.take() {
            self.resume_ms = now_ms + MAX_PAUSE_MS.min((now_ms - step_ms) / 2);
        }
        if self.calls.is_empty() || !step.poll_deadline(self.resume_ms) {
            return Ok(finished);
        }
        let mut reader = StepReader::default();
        while reader.cost < MAX_STEP_COST
            && let Some(mut call) = self.calls.pop_front()
        {
            let result = match now_ms < call.wait_until_ms + LOOKUP_TIMEOUT_MS {
                true => catch_damage(reader.advance_search(history, &mut call.search))?,
                false => Err(RequestError::NotReady(
                    "the lookup of earlier payments; repeat the request with fewer ids".to_owned(),
                )),
            };
            match result.is_ok() && call.search.get_next_position().is_some() {
                true => self.calls.push_back(call),
                false => finished.push((call, result.err())),
            }
        }
        if reader.cost >= MAX_STEP_COST {
            self.full_step_ms = Some(now_ms);
            step.wake_at(0);
        }
        Ok(finished)
    }
}

/// The entries that one step has decoded, and the cost of its reads.
#[derive(Default)]
struct StepReader {
    entries: BTreeMap<HistoryPosition, Arc<HistoryEntry>>,
    cost: usize,
}

impl StepReader {
    fn advance_search(
        &mut self,
        history: &mut dyn HistoryStore,
        search: &mut PaymentSearch,
    ) -> io::Result<()> {
        let Some(start) = search.get_next_position() else { return Ok(()) };
        self.cost += READ_COST;
        let (entry, cost_divisor) = match self.entries.entry(start) {
            Entry::Occupied(slot) => (slot.into_mut(), SCANS_PER_DECODING),
            Entry::Vacant(slot) => (slot.insert(history.read(start)?.0), 1),
        };
        let sequence_counts = entry.iter_headers().map(|header| header.sequence_count as usize);
        self.cost += sequence_counts.sum::<usize>() / cost_divisor;
        search.scan_next_entry(entry);
        Ok(())
    }
}

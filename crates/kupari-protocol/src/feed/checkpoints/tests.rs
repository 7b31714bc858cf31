use std::sync::Arc;

use kupari_types::AccountId;
use kupari_types::testing::TestNetwork;

use super::*;
use crate::api::{Cursor, MissingRange};
use crate::feed::record::FeedRecord;
use crate::history::events::{EventReader, PageQuery};
use crate::history::{DamagedEntryError, HistoryEntry, HistoryStore, MemoryHistory};
use crate::message::Direction::{Incoming, Outgoing};

const INTERVAL_BYTES: u64 = 5_000;
const RANGE_COUNT: u64 = 2_000;
/// An entry takes 47 bytes.
const MAX_PAGE_READ_COUNT: usize = 115;

/// Counts the reads, and fails those of `damaged_position`.
#[derive(Default)]
struct TestHistory {
    entries: MemoryHistory,
    read_count: usize,
    damaged_position: Option<HistoryPosition>,
}

impl HistoryStore for TestHistory {
    fn get_end(&self) -> HistoryPosition {
        self.entries.get_end()
    }

    fn contains(&mut self, position: HistoryPosition) -> io::Result<bool> {
        self.entries.contains(position)
    }

    fn append(&mut self, entry: Arc<HistoryEntry>) -> io::Result<()> {
        self.entries.append(entry)
    }

    fn read(&mut self, start: HistoryPosition) -> io::Result<(Arc<HistoryEntry>, HistoryPosition)> {
        self.read_count += 1;
        if self.damaged_position == Some(start) {
            return Err(io::Error::other(DamagedEntryError { start, cause: "test".to_owned() }));
        }
        self.entries.read(start)
    }

    fn find(&mut self, key: &[u8]) -> io::Result<Option<HistoryPosition>> {
        self.entries.find(key)
    }

    fn find_range(
        &mut self,
        first: &[u8],
        last: &[u8],
        limit: usize,
    ) -> io::Result<Vec<HistoryPosition>> {
        self.entries.find_range(first, last, limit)
    }

    fn truncate(&mut self, end: HistoryPosition) -> io::Result<()> {
        self.entries.truncate(end)
    }
}

struct Fixture {
    step: Step,
    history: TestHistory,
    checkpointer: FeedCheckpointer,
    /// The start of each event's entry, and the event's total.
    expected_totals: Vec<(HistoryPosition, u64)>,
}

fn create_range(counterparty: AccountId, amount: u64) -> MissingRange {
    MissingRange { counterparty, first_sequence: 1, last_sequence: 1, amount }
}

impl Fixture {
    /// Returns a history of release 0.1.0, which has no checkpoint and lacks the event of one amount.
    fn from_released_history() -> Self {
        let mut step = Step::from_test_network(&TestNetwork::new(4, 100));
        step.tuning.feed_checkpoint_bytes = INTERVAL_BYTES;
        step.record(FeedRecord::ReportMissing(Outgoing, create_range(AccountId(1), 500)));
        let (history, checkpointer, expected_totals) = Default::default();
        let mut fixture = Self { step, history, checkpointer, expected_totals };
        (1..=RANGE_COUNT).for_each(|amount| fixture.add_range(amount));
        fixture
    }

    fn append_entry(&mut self, body: HistoryBody) {
        self.history.append(HistoryEntry { time_ms: 0, body }.into()).unwrap();
    }

    fn add_range(&mut self, amount: u64) {
        let range = create_range(AccountId(1 + (amount % 3) as u32), amount);
        let (direction, body) = match amount % 2 {
            0 => (Incoming, HistoryBody::Missing(range)),
            _ => (Outgoing, HistoryBody::Unrecovered(range)),
        };
        self.step.record(FeedRecord::ReportRange(direction, range));
        let total = self.step.state().get_coverage(direction, range.counterparty).total;
        self.expected_totals.push((self.history.get_end(), total));
        self.append_entry(body);
    }

    fn run_step(&mut self) {
        let state = self.step.state().clone();
        let mut committed =
            Committed { state: &state, applied_index: 0, history: &mut self.history };
        let checkpoints = self.checkpointer.create_checkpoints(&mut self.step, &mut committed);
        for checkpoint in checkpoints.unwrap() {
            self.append_entry(HistoryBody::FeedCheckpoint(checkpoint));
        }
        self.step.now.monotonic_ms += RETRY_MS;
    }

    /// Checks the total of each event from `first_index` on, and the reads of a page that starts there.
    fn check_pages(&mut self, first_index: usize, max_read_count: usize) {
        let state = self.step.state();
        for &(position, expected) in &self.expected_totals[first_index..] {
            self.history.read_count = 0;
            let (cursor, query) =
                (Cursor { position, ..Cursor::default() }, &mut PageQuery::new(1));
            let page = EventReader::default().read_page(
                &mut self.history,
                || state.compute_feed_totals(),
                cursor,
                query,
            );
            assert_eq!(page.unwrap().unwrap().0[0].total, expected, "at {position:?}");
            assert!(self.history.read_count <= max_read_count, "{} reads", self.history.read_count);
        }
    }
}

#[test]
fn released_history_has_the_same_totals_before_and_after_it_gets_checkpoints() {
    let mut fixture = Fixture::from_released_history();
    fixture.check_pages(0, usize::MAX);
    for step in 1..=300 {
        // A new leader continues the scan.
        if step % 30 == 0 {
            fixture.checkpointer = FeedCheckpointer::default();
        }
        fixture.add_range(step);
        fixture.run_step();
    }
    fixture.check_pages(0, MAX_PAGE_READ_COUNT);

    (fixture.checkpointer, fixture.history.read_count) = Default::default();
    for amount in 1..=RANGE_COUNT {
        fixture.run_step();
        fixture.add_range(amount);
    }
    assert_eq!(fixture.history.read_count, 1, "only the latest checkpoint is read");
    fixture.check_pages(0, MAX_PAGE_READ_COUNT);
}

#[test]
fn damaged_released_entry_does_not_affect_later_events() {
    let mut fixture = Fixture::from_released_history();
    fixture.history.damaged_position = Some(fixture.expected_totals[10].0);
    for amount in 1..=RANGE_COUNT {
        fixture.run_step();
        fixture.add_range(amount);
    }
    fixture.check_pages(11, usize::MAX);
    fixture.check_pages(RANGE_COUNT as usize, MAX_PAGE_READ_COUNT);
}

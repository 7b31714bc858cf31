use kupari_types::AccountId;

use super::*;
use crate::api::MissingRange;
use crate::history::MemoryHistory;

const READER_COUNT: usize = 50;

/// Returns `entry_count` entries that each add 1 to the total of one payer, and the totals at their end.
fn create_history(entry_count: usize) -> (MemoryHistory, FeedTotals) {
    let (mut history, mut totals) = (MemoryHistory::default(), FeedTotals::default());
    let counterparty = AccountId(1);
    let range = MissingRange { counterparty, first_sequence: 1, last_sequence: 1, amount: 1 };
    for _ in 0..entry_count {
        let entry = HistoryEntry { time_ms: 0, body: HistoryBody::Missing(range) };
        iter_summands(&entry).for_each(|summand| _ = totals.add_summand(summand));
        history.append(entry.into()).unwrap();
    }
    (history, totals)
}

/// Gives each of [`READER_COUNT`] readers its first page, and returns the number of pages in each step.
fn read_first_pages(entry_count: usize, limit: usize) -> Vec<usize> {
    let (mut history, totals) = create_history(entry_count);
    let mut queries = Vec::from_iter((0..READER_COUNT).map(|_| PageQuery::new(limit)));
    let (mut reader, mut page_counts) = (EventReader::default(), Vec::new());
    while !queries.is_empty() {
        let initial_count = queries.len();
        reader.start_step();
        queries.retain_mut(|query| {
            let page = reader.read_page(&mut history, || totals.clone(), Cursor::default(), query);
            let (events, _) = page.unwrap().unwrap();
            let totals = events.iter().map(|event| event.total);
            assert!(events.is_empty() || totals.eq(1..=limit as u64));
            events.is_empty()
        });
        page_counts.push(initial_count - queries.len());
    }
    page_counts
}

#[test]
fn one_step_builds_one_large_page_however_many_readers_wait() {
    let page_counts = read_first_pages(MAX_STEP_PAYMENTS, MAX_STEP_PAYMENTS);
    assert_eq!(page_counts, [1; READER_COUNT]);
}

#[test]
fn scan_of_totals_takes_several_steps_and_serves_every_reader_of_its_position() {
    let page_counts = read_first_pages(3 * MAX_STEP_PAYMENTS + 1, 10);
    assert_eq!(page_counts, [0, 0, 0, READER_COUNT]);
}

//! Reads on other threads, and lookups that read part of an entry.

use std::sync::Arc;

use kupari_protocol::api::Cursor;
use kupari_protocol::history::{
    DamagedEntryError, HistoryBody, HistoryEntry, HistoryPosition, HistoryQuery, HistoryStore,
    IdState, ReadHint,
};

use super::disk::{TestDisk, overwrite_file};
use super::model::{Model, TestNode, create_batch_entry, create_payment, create_random};
use crate::storage::{DiskHistory, ReadAheadResult};

const BATCH_COUNT: u64 = 6;
const PAYMENTS_PER_BATCH: u64 = 40;

/// Returns a node that has restarted after it paid the ids `BATCH-INDEX` and cancelled the id `cancelled`.
fn open_filled_node(disk: &TestDisk) -> TestNode {
    let mut node = TestNode::open(disk.get_path()).unwrap();
    node.history.append(create_cancellation("cancelled")).unwrap();
    for batch in 1..=BATCH_COUNT {
        let payments = (0..PAYMENTS_PER_BATCH)
            .map(|index| create_payment(format!("{batch}-{index}"), "r".repeat(index as usize)));
        node.history.append(create_batch_entry(batch, payments.collect())).unwrap();
    }
    let end = node.history.get_end();
    Model::new().commit_snapshot(&mut node, &mut create_random(0), end).unwrap();
    drop(node);
    TestNode::open(disk.get_path()).unwrap()
}

fn create_cancellation(id: &str) -> Arc<HistoryEntry> {
    Arc::new(HistoryEntry { time_ms: 0, body: HistoryBody::CancelledId(id.to_owned()) })
}

fn read_ids(history: &DiskHistory, ids: &[&str]) -> ReadAheadResult {
    history.start_read_ahead(ReadHint { ids: ids.to_vec(), query: None }).unwrap().run()
}

#[test]
fn core_reads_nothing_that_was_read_ahead() {
    let disk = TestDisk::new();
    let history = &mut open_filled_node(&disk).history;
    let ids = Vec::from_iter((0..PAYMENTS_PER_BATCH).map(|index| format!("2-{index}")));
    let ids = Vec::from_iter(ids.iter().map(String::as_str));
    history.finish_read_ahead(read_ids(history, &ids));
    let start = HistoryPosition::default();
    let query = Some(HistoryQuery::Events { cursor: Cursor::default(), limit: 1 });
    history.finish_read_ahead(
        history.start_read_ahead(ReadHint { ids: Vec::new(), query }).unwrap().run(),
    );
    disk.set_unreadable_file(Some("history"));
    assert_eq!(history.find_payments(&ids).unwrap().len(), ids.len());
    assert_eq!(history.read(start).unwrap().0, create_cancellation("cancelled"));
    assert!(history.find_payments(&["3-0"]).is_err());
}

#[test]
fn result_from_before_an_append_or_a_truncation_changes_no_answer() {
    let disk = TestDisk::new();
    let (history, ids) = (&mut open_filled_node(&disk).history, ["cancelled", "new", "6-0"]);
    let [first_result, second_result] = [(); 2].map(|()| read_ids(history, &ids));
    let payments = ids[..2].iter().map(|&id| create_payment(id.to_owned(), String::new()));
    history.append(create_batch_entry(BATCH_COUNT + 1, payments.collect())).unwrap();
    history.finish_read_ahead(first_result);
    assert_eq!(ids.map(|id| history.find_id_state(id).unwrap()), [IdState::Used; 3]);
    let first_end = history.read(HistoryPosition::default()).unwrap().1;
    history.truncate(first_end).unwrap();
    history.finish_read_ahead(second_result);
    let expected = [IdState::Cancelled, IdState::Unused, IdState::Unused];
    assert_eq!(ids.map(|id| history.find_id_state(id).unwrap()), expected);
}

#[test]
fn lookup_reads_only_its_block_and_an_id_in_a_damaged_block_stays_used() {
    let disk = TestDisk::new();
    let history = &mut open_filled_node(&disk).history;
    let end_offset = history.get_end().offset as usize;
    let mut contents = std::fs::read(disk.get_path().join("history")).unwrap();
    // The last payments of the last batch precede its totals and its checksum.
    contents[end_offset - 20..end_offset - 8].iter_mut().for_each(|byte| *byte ^= 1);
    overwrite_file(&disk.get_path().join("history"), &contents);
    // The fingerprints have 6 bits, so some ids collide with one in the damaged block.
    let mut intact_ids = (0..8).map(|index| format!("6-{index}"));
    assert!(
        intact_ids.any(|id| history.find_payments(&[&id]).is_ok_and(|it| it[&id]
            .view
            .remittance
            .id
            == id))
    );
    assert_eq!(history.find_id_state("6-39").unwrap(), IdState::Used);
    let error = history.find_payments(&["6-39"]).err().unwrap();
    assert!(
        DamagedEntryError::find_in(&error).is_some() && history.get_damaged_position().is_some()
    );
}

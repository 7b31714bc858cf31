//! Replays log entries of release 0.1.0, with every kind of record and of history entry.
//!
//! After an upgrade, siblings replay the released log from different snapshots. So replaying an
//! entry must yield the released history, and the same state as migrating the next snapshot.

use std::fs;

use borsh::BorshDeserialize;
use bytes::Bytes;
use kupari_replication::{Payload, Position, Snapshot};
use kupari_types::encoding::{decode, encode};
use kupari_types::testing::TestNetwork;
use kupari_types::{Committee, MemberId};

use crate::history::HistoryEntry;
use crate::state::{HistorySink, MemberState};

const DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../fixtures/0.1.0/log");

/// The contents of one golden file.
#[derive(BorshDeserialize)]
struct Transition {
    snapshot_before: Bytes,
    payload: Payload,
    /// An encoded `Vec<HistoryEntry>`.
    history: Vec<u8>,
    snapshot_after: Bytes,
}

fn check_transition(committee: &Committee, transition: Transition) {
    let decode_snapshot = |state| {
        let snapshot = Snapshot { position: Position::default(), state };
        MemberState::from_snapshot(committee, MemberId(0), Some(&snapshot)).unwrap()
    };
    let (start, mut state) = decode_snapshot(transition.snapshot_before);
    let mut entries = Vec::new();
    state.apply_payload(&transition.payload, &mut HistorySink::Collect(&mut entries)).unwrap();
    assert!(encode(&entries) == transition.history, "the history changed to {entries:?}");
    assert_eq!(decode::<Vec<HistoryEntry>>(&transition.history).unwrap(), entries);
    let end = entries.iter().fold(start, |position, entry| position.advance(&encode(entry)));
    assert_eq!((end, state), decode_snapshot(transition.snapshot_after));
}

#[test]
fn released_log_entries_yield_the_released_history_and_state() {
    let committee = TestNetwork::new(4, 0).committee;
    let paths = Vec::from_iter(fs::read_dir(DIRECTORY).unwrap().map(|entry| entry.unwrap().path()));
    assert_eq!(paths.len(), 47);
    for path in paths {
        println!("replaying {}", path.display());
        check_transition(&committee, decode(&fs::read(path).unwrap()).unwrap());
    }
}

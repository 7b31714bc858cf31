//! Replays log entries of release 0.1.0, with every kind of record and of history entry.
//!
//! After an upgrade, siblings replay the released log from different snapshots. So replaying an
//! entry must yield the released history, and the same state as migrating the next snapshot.

use std::fs;

use borsh::BorshDeserialize;
use bytes::Bytes;
use kupari_replication::{Payload, Position, Snapshot, StoredLog};
use kupari_types::encoding::{decode, encode};
use kupari_types::testing::TestNetwork;
use kupari_types::{AccountId, Membership, Time};

use crate::api::Rollback;
use crate::history::{HistoryBody, HistoryEntry, HistoryStore, MemoryHistory};
use crate::state::{HistorySink, MemberState};
use crate::{Node, NodeOptions};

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

fn check_transition(membership: &Membership, transition: Transition) {
    let decode_snapshot = |state| {
        let snapshot = Snapshot { position: Position::default(), state };
        MemberState::from_snapshot(membership, AccountId(0), Some(&snapshot)).unwrap()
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
    let membership = TestNetwork::new(4, 0).membership;
    let paths = Vec::from_iter(fs::read_dir(DIRECTORY).unwrap().map(|entry| entry.unwrap().path()));
    assert_eq!(paths.len(), 47);
    for path in paths {
        println!("replaying {}", path.display());
        check_transition(&membership, decode(&fs::read(path).unwrap()).unwrap());
    }
}

/// The snapshot follows the start of a recovery, which has cleared its record of any rollback.
#[test]
fn upgraded_node_abstains_after_any_rollback_in_its_history() {
    let (network, member, replica) = (TestNetwork::new(4, 0), AccountId(0), 0);
    let golden_bytes = fs::read(format!("{DIRECTORY}/BeginTerm.recovery.bin")).unwrap();
    let released_snapshot = decode::<Transition>(&golden_bytes).unwrap().snapshot_after;
    // The snapshot covers three of four entries. One of a later version has its abstention, or has ended it.
    for (rollback_index, version, expected) in
        [(0, 2, true), (2, 2, true), (3, 2, false), (1, 4, false)]
    {
        let (mut history, mut ends) = (MemoryHistory::default(), Vec::new());
        for index in 0..4 {
            let body = match index == rollback_index {
                true => HistoryBody::RolledBack(Rollback { queued_count: 0 }),
                false => HistoryBody::CancelledId(index.to_string()),
            };
            history.append(HistoryEntry { time_ms: 0, body }.into()).unwrap();
            ends.push(history.get_end());
        }
        let encoded_end = encode(&ends[2]);
        let state = match version {
            2 => [&encoded_end, &released_snapshot[encoded_end.len()..]].concat(),
            _ => MemberState::new(&network.membership, member).encode_snapshot(ends[2]),
        };
        let snapshot = Some(Snapshot { position: Position::default(), state: state.into() });
        let stored = StoredLog { snapshot, ..StoredLog::default() };
        let (replicas, tuning) = (vec![replica], Default::default());
        let options = NodeOptions { member, replica, replicas, seed: [0; 32], tuning };
        let (membership, keys) = (network.membership.clone(), network.keys[0].clone());
        let node = Node::new(options, membership, keys, stored, history, Time::default()).unwrap();
        let is_abstaining = node.get_committed_state().abstention().is_some();
        assert_eq!(is_abstaining, expected, "rollback_index {rollback_index}, version {version}");
    }
}

//! A pair whose only record is the node set that release 0.1.0 left on the ledger.

use kupari_replication::{
    Config, Entry, Payload, Replica, StoredLog, Term, Timeouts, WitnessQuorum,
};
use kupari_types::Time;
use kupari_types::ledger::WriterRecord;
use kupari_types::ledger::v1::{NodeSet, SoleWriter};

const VERSION: u64 = 3;

/// Returns whether node 0, whose log ends in `log_version`, leads without its sibling.
fn can_resume_alone(log_version: Option<u64>, sole_writer: Option<u8>) -> bool {
    let payload = Payload::BeginTerm { is_recovery: false, is_restored: false };
    let entry =
        log_version.map(|ballot| Entry { term: Term { ballot, number: 1, nonce: 0 }, payload });
    let stored = StoredLog { entries: entry.into_iter().collect(), ..StoredLog::default() };
    let config = Config {
        replica: 0,
        replicas: vec![0, 1],
        lost_replica_count: 0,
        seed: 0,
        timeouts: Timeouts::default(),
    };
    let mut replica = Replica::new(config, stored, Time { monotonic_ms: 0, unix_ms: 0 });
    let sole_writer = sole_writer.map(|replica| SoleWriter { replica, boot_id: 7 });
    for time_ms in (0..5_000).step_by(100) {
        let now = Time { monotonic_ms: time_ms, unix_ms: time_ms };
        replica.handle_ledger_block(now, 1, NodeSet { version: VERSION, sole_writer }.into());
        replica.advance(now);
        if let Some(request) = replica.get_witness_request() {
            let (promised, record) = (request.get_ballot(), WriterRecord::default());
            replica.handle_witness_quorum(
                now,
                WitnessQuorum {
                    request,
                    committee_version: 0,
                    is_complete: true,
                    promised,
                    record,
                },
            );
        }
    }
    replica.is_sole_writer()
}

#[test]
fn only_the_released_sole_writer_with_an_entry_of_its_version_resumes_alone() {
    assert!(can_resume_alone(Some(VERSION), Some(0)));
    assert!(!can_resume_alone(Some(VERSION - 1), Some(0)));
    assert!(!can_resume_alone(None, Some(0)));
    assert!(!can_resume_alone(Some(VERSION), Some(1)));
    assert!(!can_resume_alone(Some(VERSION), None));
}

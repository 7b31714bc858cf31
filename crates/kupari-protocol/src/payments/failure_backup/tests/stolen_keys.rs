//! What a dishonest owner, or a thief of an owner's key, can do to the copies in format version 9.

use super::*;
use crate::chain::record::ChainRecord;
use crate::message::CopyVersion;

fn create_version_9_step(network: &TestNetwork) -> Step {
    let mut step = create_step(network);
    step.activate_version_9();
    step
}

fn create_log(fingerprints: impl IntoIterator<Item = u64>) -> FailureLog {
    let mut log = FailureLog::default();
    let ids = fingerprints.into_iter().map(|fingerprint| FailedId { fingerprint });
    ids.for_each(|id| log.push(id, MAX_FAILURE_CAPACITY));
    log
}

/// Has `holder` handle the whole `log`, signed by [`OWNER`]. Returns the copy in its answer.
fn send_signed_log(
    network: &TestNetwork,
    holder: &mut Step,
    log: &FailureLog,
) -> Option<FailureLog> {
    let mut owner = create_version_9_step(network);
    let failure_backup = &mut create_backup(&owner);
    let signed = create_suffix(&mut owner, failure_backup, log, Some(FailurePosition::default()));
    store_signed_suffix(holder, failure_backup, OWNER, signed, true, u32::MAX).unwrap();
    failure_backup.pending_acks.remove(&OWNER).unwrap()
}

#[test]
fn unsigned_log_leaves_an_offered_copy_signed() {
    let network = TestNetwork::new(4, 0);
    let mut holder = create_version_9_step(&network);
    send_signed_log(&network, &mut holder, &create_log([1]));
    let failure_backup = &mut create_backup(&holder);
    store_suffix(&mut holder, failure_backup, OWNER, create_log([1, 2]), true).unwrap();
    assert!(holder.state().failure_signatures().contains_key(&OWNER));
}

#[test]
fn copy_under_a_later_key_satisfies_an_offer_although_it_is_shorter_than_an_unsigned_one() {
    let mut holder = create_step(&TestNetwork::new(4, 0));
    holder.record(PaymentsRecord::StoreFailedIds(OWNER, create_log(1..=5)));
    assert!(holder.state().lacks_failure_copy(OWNER, CopyVersion { key_version: 1, count: 3 }));
}

#[test]
fn thief_removes_a_stored_entry_only_by_leaving_a_gap() {
    let (network, genuine) = (TestNetwork::new(4, 0), create_log([1, 2, 3]));
    for (forged, is_stored) in [
        (create_log([1, 2, 7, 8]), false),
        // An eviction would then remove 3 without a gap for an owner that has 1 and 2.
        (create_log([3, 1, 2, 8]), false),
        (create_log([1, 2, 7, 8]).select_latest(2), false),
        (create_log([1, 2, 7, 3]), true),
        (create_log([1, 2, 7, 8]).select_latest(1), true),
    ] {
        let mut holder = create_version_9_step(&network);
        send_signed_log(&network, &mut holder, &genuine);
        let returned = send_signed_log(&network, &mut holder, &forged);
        let stored = holder.state().get_failure_log(OWNER);
        assert_eq!((stored.end == forged.end, returned.is_none()), (is_stored, is_stored));
        let has_entry = stored.ids.contains(&FailedId { fingerprint: 3 });
        assert!(has_entry || create_log([1, 2]).has_gap_before(stored), "{forged:?}");
    }
}

#[test]
fn owner_whose_log_has_diverged_appends_what_a_holder_needs() {
    let network = TestNetwork::new(4, 0);
    let [mut owner, mut holder] = [(); 2].map(|()| create_version_9_step(&network));
    send_signed_log(&network, &mut holder, &create_log([1, 2, 3]));
    create_log([3, 7, 8, 9])
        .ids
        .into_iter()
        .for_each(|id| owner.record(PaymentsRecord::LogFailedId(id)));
    let copy =
        send_signed_log(&network, &mut holder, owner.state().get_failure_log(OWNER)).unwrap();
    let failure_backup = &mut create_backup(&owner);
    recover_failed_ids(&mut owner, failure_backup, AccountId(1), copy).unwrap();
    let log = owner.state().get_failure_log(OWNER);
    assert_eq!(send_signed_log(&network, &mut holder, log), None);
    assert_eq!(holder.state().get_failure_log(OWNER).end, log.end);
}

#[test]
fn copy_under_a_replaced_key_counts_only_in_the_first_recovery_with_the_new_key() {
    let network = TestNetwork::new(4, 0);
    let earlier_copy = cancel_ids(&mut create_step(&network), 1);
    let (mut rotated, mut failure_backup) = create_recovering_step(&network, false);
    rotated.activate_version_9();
    rotated.record(ChainRecord::FinishLockRecovery);
    replaced_key::log_key_marker(&mut rotated, &mut failure_backup);
    let current_copy = cancel_ids(&mut rotated, 0);
    for (is_rollback, has_current_copy, is_merged) in
        [(true, false, true), (true, true, false), (false, false, true), (false, true, false)]
    {
        let (mut step, mut failure_backup) = create_recovering_step(&network, false);
        step.activate_version_9();
        if is_rollback {
            step.record(ChainRecord::ReportRollback);
        }
        let copies = [Some(earlier_copy.clone()), has_current_copy.then(|| current_copy.clone())];
        for (copy, peer) in copies.into_iter().flatten().zip(1..) {
            recover_failed_ids(&mut step, &mut failure_backup, AccountId(peer), copy).unwrap();
        }
        step.record(ChainRecord::FinishLockRecovery);
        finish_recovery(&mut step, &mut failure_backup);
        recover_failed_ids(&mut step, &mut failure_backup, AccountId(3), earlier_copy.clone())
            .unwrap();
        assert_eq!(step.working.failure_key.find_failure(step.state(), "0").is_some(), is_merged);
    }
}

#[test]
#[should_panic(expected = "the offered copy has removed an entry")]
fn copy_that_is_offered_in_a_handover_removes_no_stored_entry() {
    let network = TestNetwork::new(4, 0);
    let [mut thief, mut holder] = [(); 2].map(|()| create_version_9_step(&network));
    send_signed_log(&network, &mut holder, &create_log([1]));
    let (failure_backup, start) = (&mut create_backup(&thief), Some(FailurePosition::default()));
    let signed = create_suffix(&mut thief, failure_backup, &create_log([7, 8]), start);
    // `LogHandover::handle_logs` passes each fetched copy to this function.
    backup_replica::store_verified_copy(&mut holder, OWNER, signed, MAX_FAILURE_CAPACITY, true);
    let ids = &holder.state().get_failure_log(OWNER).ids;
    assert!(ids.contains(&FailedId { fingerprint: 1 }), "the offered copy has removed an entry");
}

#[test]
#[should_panic(expected = "the forged copy has cancelled an id")]
fn thief_cancels_no_id_at_the_first_start_with_a_new_key() {
    let network = TestNetwork::new(4, 0);
    let forged = cancel_ids(&mut create_step(&network), 1);
    let (mut step, mut failure_backup) = create_recovering_step(&network, false);
    step.activate_version_9();
    recover_failed_ids(&mut step, &mut failure_backup, AccountId(1), forged).unwrap();
    step.record(ChainRecord::FinishLockRecovery);
    finish_recovery(&mut step, &mut failure_backup);
    let failure = step.working.failure_key.find_failure(step.state(), "0");
    assert!(failure.is_none(), "the forged copy has cancelled an id");
}

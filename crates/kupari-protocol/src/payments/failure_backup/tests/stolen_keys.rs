//! What a dishonest owner, or a thief of an owner's key, can do to the copies in format version 9.

use super::*;
use crate::chain::record::ChainRecord;
use crate::message::CopyVersion;
use crate::payments::failure_backup::handover::FetchedCopies;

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

/// Has `holder` handle the whole `log` as a copy from another holder. Returns whether an offer of it is acknowledged.
fn offer_signed_log(
    network: &TestNetwork,
    holder: &mut Step,
    fetched_copies: &mut FetchedCopies,
    log: &FailureLog,
) -> bool {
    let mut owner = create_version_9_step(network);
    let (failure_backup, start) = (&mut create_backup(&owner), Some(FailurePosition::default()));
    let signed = create_suffix(&mut owner, failure_backup, log, start);
    let version = signed.get_version();
    fetched_copies.handle_copy(holder, OWNER, signed);
    !fetched_copies.is_needed(holder.state(), OWNER, version)
}

#[test]
fn copy_that_is_offered_in_a_handover_removes_no_stored_entry() {
    let network = TestNetwork::new(4, 0);
    let (mut holder, fetched_copies) = (create_version_9_step(&network), &mut <_>::default());
    send_signed_log(&network, &mut holder, &create_log([1]));
    for (offered, expected) in [
        (&[7, 8][..], &[1][..]),
        (&[1, 7, 8], &[1, 7, 8]),
        (&[7, 8, 9, 10], &[1, 7, 8]),
        // Another offer, such as one of an abandoned history, keeps no later copy out.
        (&[1, 2, 3, 4, 5], &[1, 2, 3, 4, 5]),
    ] {
        let log = create_log(offered.iter().copied());
        assert!(offer_signed_log(&network, &mut holder, fetched_copies, &log), "{offered:?}");
        let expected = create_log(expected.iter().copied());
        assert_eq!(holder.state().get_failure_log(OWNER).ids, expected.ids, "{offered:?}");
    }
    let acknowledged = create_log(1..=6);
    send_signed_log(&network, &mut holder, &acknowledged);
    offer_signed_log(&network, &mut holder, fetched_copies, &create_log([1, 2, 3, 4, 5, 7, 8]));
    assert_eq!(holder.state().get_failure_log(OWNER).ids, acknowledged.ids);
}

#[test]
#[should_panic(expected = "the new holder lacks the offered entry")]
fn longer_log_of_a_thief_keeps_no_offered_entry_from_a_new_holder() {
    let network = TestNetwork::new(4, 0);
    let (mut holder, fetched_copies) = (create_version_9_step(&network), &mut <_>::default());
    send_signed_log(&network, &mut holder, &create_log([7, 8]));
    assert!(offer_signed_log(&network, &mut holder, fetched_copies, &create_log([1])));
    let ids = &holder.state().get_failure_log(OWNER).ids;
    assert!(ids.contains(&FailedId { fingerprint: 1 }), "the new holder lacks the offered entry");
}

/// Returns the copy, under the first node key, of a log that cancels `ids`.
fn create_earlier_copy(network: &TestNetwork, ids: &[&str]) -> FailureLog {
    let mut step = create_step(network);
    ids.iter().for_each(|&id| step.record(PaymentsRecord::CancelId(id.to_owned())));
    cancel_ids(&mut step, 0)
}

/// Returns the owner after its first recovery with a new key, in which members 1, 2 and so on return `copies`.
/// The flag says whether the recovery would have waited for further answers.
fn recover_with_new_key(
    network: &TestNetwork,
    is_rollback: bool,
    copies: &[Option<&FailureLog>],
) -> (Step, bool) {
    let (mut step, mut failure_backup) = create_recovering_step(network, false);
    step.activate_version_9();
    for (copy, peer) in copies.iter().zip((1..).map(AccountId)) {
        handle_reported_copy(&mut step, &mut failure_backup, peer, copy.cloned()).unwrap();
    }
    let is_disputed = failure_backup.has_disputed_ids(&step);
    if is_rollback {
        step.record(ChainRecord::ReportRollback);
    }
    step.record(ChainRecord::FinishLockRecovery);
    finish_recovery(&mut step, &mut failure_backup);
    (step, is_disputed)
}

fn is_failed(step: &Step, id: &str) -> bool {
    step.working.failure_key.find_failure(step.state(), id).is_some()
}

#[test]
fn thief_cancels_no_id_at_the_first_start_with_a_new_key() {
    let network = TestNetwork::new(7, 0);
    let genuine = create_earlier_copy(&network, &["genuine"]);
    let forged = create_earlier_copy(&network, &["forged", "genuine"]);
    let mut gap = FailureLog { end: create_log(1..=9).end, ..create_log([9]) };
    gap.tag = create_step(&network).working.failure_key.compute_tag(&gap);
    let [genuine, forged, gap] = [&genuine, &forged, &gap].map(Some);
    for (copies, has_genuine_id) in [
        ([forged, forged, None, None, None, None], false),
        ([forged, gap, None, None, None, None], false),
        ([forged, genuine, genuine, genuine, None, None], true),
        ([gap, genuine, genuine, genuine, None, None], true),
        // An honest copy may end with an entry that no quorum has.
        ([forged, forged, genuine, None, None, None], true),
    ] {
        for is_rollback in [false, true] {
            let (step, is_disputed) = recover_with_new_key(&network, is_rollback, &copies);
            assert!(!is_failed(&step, "forged"), "the forged copy has cancelled an id");
            assert_eq!(is_failed(&step, "genuine"), has_genuine_id);
            assert!(!is_disputed && !step.state().has_forgotten_failures());
        }
    }
}

#[test]
fn rolled_back_member_of_four_takes_an_entry_from_its_last_holder() {
    let network = TestNetwork::new(4, 0);
    let copy = create_earlier_copy(&network, &["id"]);
    for is_rollback in [true, false] {
        let (step, _) = recover_with_new_key(&network, is_rollback, &[Some(&copy), None, None]);
        assert_eq!(is_failed(&step, "id"), is_rollback);
    }
}

#[test]
fn entry_under_a_replaced_key_counts_unless_a_quorum_denies_it() {
    let network = TestNetwork::new(7, 0);
    let copy = create_earlier_copy(&network, &["genuine"]);
    let longer = create_earlier_copy(&network, &["genuine", "unacknowledged"]);
    for (copies, is_expected_disputed) in [
        (&[Some(&copy), None, None, None][..], true),
        (&[Some(&copy), Some(&copy), Some(&copy), None], false),
        (&[Some(&longer), Some(&copy), None, None, None], true),
    ] {
        let (step, is_disputed) = recover_with_new_key(&network, false, copies);
        assert_eq!((is_failed(&step, "genuine"), is_disputed), (true, is_expected_disputed));
    }
}

#[test]
#[should_panic(expected = "the forged copy has cancelled an id")]
fn thief_cancels_no_id_while_too_few_members_answer_to_deny_it() {
    let network = TestNetwork::new(4, 0);
    let forged = create_earlier_copy(&network, &["forged"]);
    let (step, _) = recover_with_new_key(&network, false, &[Some(&forged), None]);
    assert!(!is_failed(&step, "forged"), "the forged copy has cancelled an id");
}

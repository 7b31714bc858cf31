mod stolen_keys;

use kupari_types::crypto::{Endorsement, Signer};
use kupari_types::encoding::{decode, encode};
use kupari_types::testing::{TestNetwork, iter_mutations};

use super::*;
use crate::Effect;
use crate::api::{Failure, HoldReason, PaymentRequest};
use crate::message::{
    FailedId, MAX_FAILURE_CAPACITY, PaymentsMessage, PeerMessage, compute_failure_capacity,
};
use crate::payments::record::PaymentsRecord;

const OWNER: AccountId = AccountId(0);

fn create_step(network: &TestNetwork) -> Step {
    let mut step = Step::from_test_network(network);
    network.membership.registry.accounts().for_each(|peer| step.peers.set_connected(peer, true));
    step
}

fn create_backup(step: &Step) -> FailureBackup {
    FailureBackup::new(step)
}

/// Returns what `step` sends if its committed state is `committed`.
fn collect_messages(
    step: &mut Step,
    failure_backup: &mut FailureBackup,
    committed: &MemberState,
) -> Vec<(AccountId, PeerMessage)> {
    advance(step, failure_backup, committed);
    let get_message = |effect| match effect {
        Effect::SendPeer { to, message } => (to, message),
        _ => panic!("unexpected {effect:?}"),
    };
    step.effects.drain(..).map(get_message).collect()
}

/// Cancels the ids from 0 to `count` - 1, and returns the resulting copy.
fn cancel_ids(step: &mut Step, count: usize) -> FailureLog {
    (0..count).for_each(|index| step.record(PaymentsRecord::CancelId(index.to_string())));
    let log = step.state().get_failure_log(OWNER).clone();
    let failure_backup = &mut create_backup(step);
    create_suffix(step, failure_backup, &log, Some(FailurePosition::default())).suffix
}

#[test]
fn cancellation_goes_to_every_member_and_needs_a_quorum() {
    let network = TestNetwork::new(13, 0);
    let mut step = create_step(&network);
    let failure_backup = &mut create_backup(&step);
    let end = cancel_ids(&mut step, 1).end;
    let committed = step.state().clone();
    assert_eq!(collect_messages(&mut step, failure_backup, &committed).len(), SUCCESSOR_COUNT);
    failure_backup.request_replication(end.count);
    step.now.monotonic_ms += ACK_TIMEOUT_MS;
    assert_eq!(collect_messages(&mut step, failure_backup, &committed).len(), 12);
    handle_ack(
        &mut step,
        failure_backup,
        AccountId(12),
        FailurePosition { checksum: 7, ..end },
        None,
    )
    .unwrap();
    for backup_replica in (1..).map(AccountId).take(network.membership.committee.quorum_size() - 1)
    {
        assert!(!failure_backup.is_replicated(end.count));
        handle_ack(&mut step, failure_backup, backup_replica, end, None).unwrap();
    }
    assert!(failure_backup.is_replicated(end.count));
}

#[test]
fn owner_outside_a_committee_does_not_count_toward_its_quorum() {
    let network = TestNetwork::new(5, 0);
    let mut step = create_step(&network);
    let mut roster = kupari_types::Roster::default();
    roster.start_handover(Committee::new(&(1..5).map(AccountId).collect(), 1).unwrap());
    roster.finish_handover();
    step.membership = network.membership.with_roster(&roster.into());
    let failure_backup = &mut create_backup(&step);
    let end = cancel_ids(&mut step, 1).end;
    let committed = step.state().clone();
    failure_backup.request_replication(end.count);
    collect_messages(&mut step, failure_backup, &committed);
    for backup_replica in (1..=3).map(AccountId) {
        assert!(!failure_backup.is_replicated(end.count));
        handle_ack(&mut step, failure_backup, backup_replica, end, None).unwrap();
    }
    assert!(failure_backup.is_replicated(end.count));
}

#[test]
fn backup_replica_acknowledges_only_a_committed_copy() {
    let (network, owner) = (TestNetwork::new(4, 0), AccountId(1));
    let copy = cancel_ids(&mut create_step(&network), 2);
    let mut backup_replica = Step::from_test_network(&network);
    let failure_backup = &mut create_backup(&backup_replica);
    let earlier_state = backup_replica.state().clone();
    store_suffix(&mut backup_replica, failure_backup, owner, copy.clone(), true).unwrap();
    assert_eq!(collect_messages(&mut backup_replica, failure_backup, &earlier_state), []);
    let state = backup_replica.state().clone();
    let expected =
        (owner, PeerMessage::Payments(PaymentsMessage::FailedIdsAck { end: copy.end, copy: None }));
    assert_eq!(collect_messages(&mut backup_replica, failure_backup, &state), [expected]);
    assert_eq!(find_copy_for_recovery(&backup_replica, owner, copy.end), None);
    assert_eq!(
        find_copy_for_recovery(&backup_replica, owner, FailurePosition::default()),
        Some(copy)
    );
}

#[test]
fn backup_replica_cannot_change_a_failure() {
    let network = TestNetwork::new(4, 0);
    let copy = cancel_ids(&mut create_step(&network), 2);
    let mut restored = create_step(&network);
    let failure_backup = &mut create_backup(&restored);
    let (initial_state, encoded_copy) = (restored.state().clone(), encode(&copy));
    let truncated_copy = FailureLog { ids: copy.iter_ids_after(1).collect(), ..copy };
    let mutations = iter_mutations(&encoded_copy).filter_map(|bytes| decode(&bytes).ok());
    for mutation in mutations.chain([truncated_copy]).filter(|mutation| *mutation != copy) {
        _ = recover_failed_ids(&mut restored, failure_backup, AccountId(1), mutation);
        assert_eq!(*restored.state(), initial_state);
    }
    recover_failed_ids(&mut restored, failure_backup, AccountId(1), copy).unwrap();
    assert_eq!(
        restored.working.failure_key.find_failure(restored.state(), "0"),
        Some(Failure::Cancelled)
    );
}

#[test]
fn forgotten_failure_is_either_recovered_or_holds_payments_until_reconciled() {
    let network = TestNetwork::new(300, 0);
    let (remittance, options) = Default::default();
    let request = PaymentRequest { remittance, payee: AccountId(1), amount: 1, options };
    for (count, expected_failure, expected_hold) in
        [(4_096, Some(Failure::Cancelled), None), (4_097, None, Some(HoldReason::Confirmation))]
    {
        let copy = cancel_ids(&mut create_step(&network), count);
        let mut restored = create_step(&network);
        let failure_backup = &mut create_backup(&restored);
        recover_failed_ids(&mut restored, failure_backup, AccountId(1), copy.clone()).unwrap();
        let failures = ["0", "1", "other"]
            .map(|id| restored.working.failure_key.find_failure(restored.state(), id));
        assert_eq!(failures, [expected_failure, Some(Failure::Cancelled), None]);
        assert_eq!(restored.state().get_holds().find_reason(0, &request), expected_hold);
        restored.record(PaymentsRecord::ReconcilePayee(OWNER));
        recover_failed_ids(&mut restored, failure_backup, AccountId(1), copy).unwrap();
        assert_eq!(restored.state().get_holds().find_reason(0, &request), None);
    }
}

/// Returns what an owner sends of its `log` in a network of `member_count`, to a copy that ends at `copy_end`.
fn create_suffix_for(
    member_count: usize,
    log: &FailureLog,
    copy_end: FailurePosition,
) -> FailureLog {
    let mut step = create_step(&TestNetwork::new(member_count, 0));
    let (failure_backup, owner_key) = (&mut create_backup(&step), FailureKey(Digest::default()));
    step.working.failure_key = owner_key;
    create_suffix(&mut step, failure_backup, log, Some(copy_end)).suffix
}

fn create_long_log(count: u64) -> FailureLog {
    let mut log = FailureLog::default();
    (0..count).for_each(|fingerprint| log.push(FailedId { fingerprint }, MAX_FAILURE_CAPACITY));
    log
}

#[test]
fn log_from_before_an_admission_is_stored_by_a_new_member() {
    let (log, owner) = (create_long_log(33_000), AccountId(1));
    let mut step = Step::from_test_network(&TestNetwork::new(34, 0));
    let failure_backup = &mut create_backup(&step);
    // An owner that has missed the admission sends too much, which is no fault.
    for (member_count, expected_end) in [(33, FailurePosition::default()), (34, log.end)] {
        let suffix = create_suffix_for(member_count, &log, FailurePosition::default());
        store_suffix(&mut step, failure_backup, owner, suffix, true).unwrap();
        assert_eq!(step.state().get_failure_log(owner).end, expected_end);
    }
}

#[test]
fn copy_from_before_an_admission_is_recovered() {
    let (log, capacity) = (create_long_log(33_001), compute_failure_capacity(34));
    for owner_member_count in [32, 33, 34] {
        let mut copy = create_suffix_for(32, &create_long_log(33_000), FailurePosition::default());
        copy.apply_suffix(&create_suffix_for(owner_member_count, &log, copy.end), capacity);
        assert_eq!(copy.ids.len(), MAX_FAILURE_CAPACITY + 1);
        let mut restored = create_step(&TestNetwork::new(34, 0));
        restored.secrets = vec![Digest::default()];
        let failure_backup = &mut create_backup(&restored);
        recover_failed_ids(&mut restored, failure_backup, AccountId(1), copy).unwrap();
        assert_eq!(restored.state().get_failure_log(OWNER).end, log.end);
    }
}

#[test]
fn signed_copy_is_continued_only_by_its_owner() {
    let network = TestNetwork::new(4, 0);
    let mut owner = create_step(&network);
    let mut holder = Step::from_test_network(&network);
    owner.activate_version_9();
    let mut end = FailurePosition::default();
    for id in ["first", "second"] {
        owner.record(PaymentsRecord::CancelId(id.to_owned()));
        let (log, failure_backup) =
            (owner.state().get_failure_log(OWNER).clone(), &mut create_backup(&owner));
        let signed = create_suffix(&mut owner, failure_backup, &log, Some(end));
        let mut store_copy = |owner, signed| {
            backup_replica::store_verified_copy(
                &mut holder,
                owner,
                signed,
                MAX_FAILURE_CAPACITY,
                true,
            )
        };
        let encoded = encode(&signed);
        let mutations = iter_mutations(&encoded).filter_map(|bytes| decode(&bytes).ok());
        for mutation in mutations.filter(|mutation| *mutation != signed) {
            assert!(!store_copy(OWNER, mutation));
        }
        assert!(!store_copy(AccountId(1), signed.clone()));
        assert!(store_copy(OWNER, signed.clone()) && !store_copy(OWNER, signed));
        end = log.end;
        assert_eq!(holder.state().get_failure_log(OWNER).ids, log.ids);
    }
}

/// The second node key of a member.
struct SecondKey(std::sync::Arc<dyn Signer>, Vec<Digest>);

impl Signer for SecondKey {
    fn sign(&self, message: &Digest) -> Signature {
        self.0.sign(message)
    }

    fn endorse(&self, message: &Digest) -> Endorsement {
        self.0.endorse(message)
    }

    fn derive_secret(&self) -> Digest {
        self.1[0]
    }

    fn list_secrets(&self) -> Vec<Digest> {
        self.1.clone()
    }

    fn key_version(&self) -> kupari_types::KeyVersion {
        1
    }
}

/// Returns the step of an owner with an empty disk, in the recovery of its second key.
fn create_recovering_step(network: &TestNetwork, is_key_lost: bool) -> (Step, FailureBackup) {
    let mut step = create_step(network);
    step.secrets.retain(|_| !is_key_lost);
    step.secrets.push(Digest([7; 32]));
    let signer = SecondKey(network.keys[0].clone(), step.secrets.clone());
    step.gate = crate::step::gate::Gate::new(std::sync::Arc::new(signer), 1);
    step.working.failure_key = FailureKey(step.secrets[0]);
    step.begin_test_recovery();
    let mut failure_backup = create_backup(&step);
    evict_unreadable_ids(&mut step, &mut failure_backup);
    (step, failure_backup)
}

#[test]
fn unverified_copies_hold_payments_only_if_an_honest_member_may_have_one() {
    let network = TestNetwork::new(4, 0);
    for (is_key_lost, has_verified_copy, unverified_count, expected_gap) in [
        (true, false, 1, true),
        (true, true, 1, false),
        (true, true, 2, true),
        (false, false, 1, false),
        (false, false, 2, true),
    ] {
        let verified = cancel_ids(&mut create_recovering_step(&network, is_key_lost).0, 1);
        let (mut step, mut failure_backup) = create_recovering_step(&network, is_key_lost);
        let copies = std::iter::repeat_n(create_long_log(100), unverified_count);
        for (copy, peer) in copies.chain(has_verified_copy.then_some(verified)).zip(1..) {
            recover_failed_ids(&mut step, &mut failure_backup, AccountId(peer), copy).unwrap();
        }
        finish_recovery(&mut step, &mut failure_backup);
        let (state, capacity) = (step.state(), step.state().get_failure_capacity());
        assert_eq!(state.has_forgotten_failures(), expected_gap);
        assert_eq!(step.working.failure_key.find_failure(state, "0").is_some(), has_verified_copy);
        // A backup replica of format version 8 takes only a longer log that is complete.
        let log = state.get_failure_log(OWNER);
        assert_eq!(create_long_log(100).can_apply_suffix(log, capacity), expected_gap);
    }
}

#[test]
fn forged_copy_with_a_valid_tag_hides_no_cancellation_and_overflows_no_count() {
    let network = TestNetwork::new(4, 0);
    for count in [100, u64::MAX] {
        let genuine = cancel_ids(&mut create_recovering_step(&network, false).0, 1);
        let (mut step, mut failure_backup) = create_recovering_step(&network, false);
        let mut forged = create_long_log(1);
        forged.end.count = count;
        forged.tag = step.working.failure_key.compute_tag(&forged);
        for (peer, copy) in [(1, forged), (2, genuine)] {
            recover_failed_ids(&mut step, &mut failure_backup, AccountId(peer), copy).unwrap();
        }
        finish_recovery(&mut step, &mut failure_backup);
        step.record(PaymentsRecord::CancelId("later".to_owned()));
        let failure = step.working.failure_key.find_failure(step.state(), "0");
        assert_eq!(failure, Some(Failure::Cancelled));
    }
}

use kupari_types::encoding::{decode, encode};
use kupari_types::testing::{TestNetwork, iter_mutations};

use super::*;
use crate::Effect;
use crate::api::{Failure, HoldReason, PaymentRequest};
use crate::message::{PaymentsMessage, PeerMessage};
use crate::payments::record::PaymentsRecord;

const OWNER: MemberId = MemberId(0);

fn create_context(network: &TestNetwork) -> Context {
    let mut context = Context::from_test_network(network);
    network.committee.members().for_each(|peer| context.peers.set_connected(peer, true));
    context
}

/// Returns what `context` sends if its committed state is `committed`.
fn collect_messages(
    context: &mut Context,
    committed: &MemberState,
) -> Vec<(MemberId, PeerMessage)> {
    advance(context, committed);
    let get_message = |effect| match effect {
        Effect::SendPeer { to, message } => (to, message),
        _ => panic!("unexpected {effect:?}"),
    };
    context.effects.drain(..).map(get_message).collect()
}

/// Cancels the ids from 0 to `count` - 1, and returns the resulting copy.
fn cancel_ids(context: &mut Context, count: usize) -> FailureLog {
    (0..count).for_each(|index| context.record(PaymentsRecord::CancelId(index.to_string())));
    let log = context.state().get_failure_log(OWNER).clone();
    create_suffix(context, &log, Some(FailurePosition::default()))
}

#[test]
fn cancellation_goes_to_every_member_and_needs_a_quorum() {
    let network = TestNetwork::new(13, 0);
    let mut context = create_context(&network);
    let end = cancel_ids(&mut context, 1).end;
    let committed = context.state().clone();
    assert_eq!(collect_messages(&mut context, &committed).len(), SUCCESSOR_COUNT);
    context.failure_backup.request_replication(end.count);
    context.now.monotonic_ms += ACK_TIMEOUT_MS;
    assert_eq!(collect_messages(&mut context, &committed).len(), 12);
    handle_ack(&mut context, MemberId(12), FailurePosition { checksum: 7, ..end }, None).unwrap();
    for custodian in (1..).map(MemberId).take(network.committee.quorum_size() - 1) {
        assert!(!context.failure_backup.is_replicated(end.count));
        handle_ack(&mut context, custodian, end, None).unwrap();
    }
    assert!(context.failure_backup.is_replicated(end.count));
}

#[test]
fn custodian_acknowledges_only_a_committed_copy() {
    let (network, owner) = (TestNetwork::new(4, 0), MemberId(1));
    let copy = cancel_ids(&mut create_context(&network), 2);
    let mut custodian = Context::from_test_network(&network);
    let earlier_state = custodian.state().clone();
    store_suffix(&mut custodian, owner, copy.clone(), true).unwrap();
    assert_eq!(collect_messages(&mut custodian, &earlier_state), []);
    let state = custodian.state().clone();
    let expected =
        (owner, PeerMessage::Payments(PaymentsMessage::FailedIdsAck { end: copy.end, copy: None }));
    assert_eq!(collect_messages(&mut custodian, &state), [expected]);
    assert_eq!(find_copy_for_recovery(&custodian, owner, copy.end), None);
    assert_eq!(find_copy_for_recovery(&custodian, owner, FailurePosition::default()), Some(copy));
}

#[test]
fn custodian_cannot_change_a_failure() {
    let network = TestNetwork::new(4, 0);
    let copy = cancel_ids(&mut create_context(&network), 2);
    let mut restored = create_context(&network);
    let (initial_state, encoded_copy) = (restored.state().clone(), encode(&copy));
    let truncated_copy = FailureLog { ids: copy.iter_ids_after(1).collect(), ..copy };
    let mutations = iter_mutations(&encoded_copy).filter_map(|bytes| decode(&bytes).ok());
    for mutation in mutations.chain([truncated_copy]).filter(|mutation| *mutation != copy) {
        _ = recover_failed_ids(&mut restored, mutation);
        assert_eq!(*restored.state(), initial_state);
    }
    recover_failed_ids(&mut restored, copy).unwrap();
    assert_eq!(restored.failure_key.find_failure(restored.state(), "0"), Some(Failure::Cancelled));
}

#[test]
fn forgotten_failure_is_either_recovered_or_holds_payments_until_reconciled() {
    let network = TestNetwork::new(300, 0);
    let (remittance, options) = Default::default();
    let request = PaymentRequest { remittance, payee: MemberId(1), amount: 1, options };
    for (count, expected_failure, expected_hold) in
        [(4_096, Some(Failure::Cancelled), None), (4_097, None, Some(HoldReason::Confirmation))]
    {
        let copy = cancel_ids(&mut create_context(&network), count);
        let mut restored = create_context(&network);
        recover_failed_ids(&mut restored, copy.clone()).unwrap();
        let failures =
            ["0", "1", "other"].map(|id| restored.failure_key.find_failure(restored.state(), id));
        assert_eq!(failures, [expected_failure, Some(Failure::Cancelled), None]);
        assert_eq!(restored.state().get_holds().find_reason(0, &request), expected_hold);
        restored.record(PaymentsRecord::ReconcilePayee(OWNER));
        recover_failed_ids(&mut restored, copy).unwrap();
        assert_eq!(restored.state().get_holds().find_reason(0, &request), None);
    }
}

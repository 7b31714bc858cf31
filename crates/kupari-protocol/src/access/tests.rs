use std::sync::Arc;

use kupari_replication::{Position, Snapshot};
use kupari_types::encoding::{DeltaCodec, decode, encode, get_encoded_size};
use kupari_types::testing::TestNetwork;
use kupari_types::{AccountId, Cut, ReceiptGroup, Remittance};

use super::Actor;
use super::actions::{suspend_if_revoked, unblock_payments};
use super::record::AccessRecord;
use super::refunds::{RefundLimits, check_held_refund};
use super::tokens::{Revocations, authenticate};
use crate::api::{
    AccessError, ActionKind, AuditAction, Credential, PaymentAction, PaymentError, PaymentRequest,
    REGISTRATION_GRACE_MS,
};
use crate::chain::record::ChainRecord;
use crate::feed::record::FeedRecord;
use crate::history::{
    AcceptedPayment, HistoryBody, HistoryEntry, HistoryStore, MemoryHistory, SentBatch,
};
use crate::payments::batch_builder::BatchBuilder;
use crate::payments::record::PaymentsRecord;
use crate::state::{Committed, HistorySink, MemberState};
use crate::step::Step;

const PAYEE: AccountId = AccountId(1);

fn create_request(id: &str, amount: u64) -> PaymentRequest {
    let remittance = Remittance::new(id.to_owned(), String::new());
    PaymentRequest { remittance, payee: PAYEE, amount, options: <_>::default() }
}

fn create_refund(id: &str, amount: u64, sequence: u64) -> PaymentRequest {
    let mut request = create_request(id, amount);
    request.remittance.set_refunded_sequence(sequence);
    request
}

fn create_acceptance(request: PaymentRequest) -> PaymentsRecord {
    PaymentsRecord::Accept(vec![Arc::new(AcceptedPayment { request, accepted_at_ms: 0 })])
}

/// Returns approvals and suspensions in turn, whose times are their indexes.
fn create_actions(count: u64) -> impl Iterator<Item = PaymentAction> {
    (0..count).map(|time_ms| PaymentAction {
        kind: [ActionKind::Approve, ActionKind::RequireApproval][time_ms as usize % 2],
        actor: "x".repeat(64).into(),
        time_ms,
    })
}

#[test]
fn payment_keeps_one_action_of_each_kind_and_a_suspension_frees_its_funds() {
    let mut state = MemberState::new(&TestNetwork::new(4, 100).membership, AccountId(0));
    let mut entries = Vec::new();
    let records =
        [create_acceptance(create_request("id", 5)), PaymentsRecord::ReserveFunds(vec![0])];
    let actions = create_actions(6).map(|it| AccessRecord::ReplaceAction(vec![0], it).into());
    for record in records.map(Into::into).into_iter().chain(actions) {
        state.apply(&record, &mut HistorySink::Collect(&mut entries));
    }
    let replaced_times = entries.iter().map(|entry| match &entry.body {
        HistoryBody::Audit(it) if let AuditAction::ReplacedAction { time_ms, .. } = it.action => {
            time_ms
        }
        body => panic!("{body:?}"),
    });
    assert_eq!(Vec::from_iter(replaced_times), [0, 1, 2, 3]);
    let controls = state.outbox().queue()[&0].request.options.controls().unwrap();
    assert_eq!(controls.actions, Vec::from_iter(create_actions(6).skip(4)));
    assert_eq!(state.get_available_balance(), 100);
}

#[test]
fn saved_payment_of_version_8_loses_only_the_actions_that_the_history_cannot_encode() {
    let network = TestNetwork::new(4, 100);
    let mut cut = Cut::new(&network.membership);
    network.pay(&mut cut, AccountId(0), &[]);
    let rows = [(PAYEE, 5, create_request("id", 5).remittance)];
    let head = network.pay_with_receipts(&mut cut, AccountId(0), &rows)[0].to_head();
    for (action_count, is_changed) in [(850, false), (2_000, true)] {
        let mut request = create_request("id", 5);
        request.options.controls_mut().actions.extend(create_actions(action_count));
        let payment = Arc::new(AcceptedPayment { request, accepted_at_ms: 0 });
        let batch = SentBatch::new(head.clone(), [0; 16], vec![payment.clone()], |_| 5);
        let stored = decode::<SentBatch>(&encode(&batch)).unwrap().payments.remove(0);
        assert_eq!(stored != payment, is_changed);
        assert!(get_encoded_size(&stored) > DeltaCodec::MAX_VALUE_BYTES - 100);
        let actions = &stored.request.options.controls().unwrap().actions;
        assert!(payment.request.options.controls().unwrap().actions.ends_with(actions));
    }
}

#[test]
fn revocation_covers_each_secret_that_had_the_name_and_each_name_of_those() {
    let mut step = Step::from_test_network(&TestNetwork::new(4, 100));
    let create_credential =
        |name: &str, byte| Credential { name: name.into(), hash: [byte; 32], is_configured: true };
    let mut revocations = Revocations::default();
    for (name, byte) in [("erp", 1), ("erp", 2), ("alias", 2), ("other", 3)] {
        revocations.register_token(&mut step, &create_credential(name, byte));
    }
    revocations.register_token(&mut step, &create_credential("early", 9));
    revocations.revoke_token(&mut step, &Actor::default(), "early".into(), None).unwrap();
    assert!(authenticate(&step, create_credential("early", 9), false).is_err());
    assert!(step.state().access.configured_tokens.is_empty(), "version 8 has no such record");
    let mut view = (**step.state().ledger()).clone();
    Arc::make_mut(&mut view.governance).upgrade.active_version = 9;
    step.record(ChainRecord::ObserveView(view.into()));
    revocations.record_tokens(&mut step);
    assert_eq!(step.state().access.configured_tokens.len(), 4);
    let mut request = create_request("id", 5);
    request.options.created_by = "alias".into();
    step.record(create_acceptance(request.clone()));
    let state = step.state().encode_snapshot(<_>::default()).into();
    let snapshot = Snapshot { position: Position::default(), state };
    let restored = MemberState::from_snapshot(&step.membership, step.member, Some(&snapshot));
    assert_eq!(restored.unwrap().1.access, step.state().access);

    revocations.revoke_token(&mut step, &Actor::default(), "erp".into(), None).unwrap();
    suspend_if_revoked(&step, &mut request);
    for request in [&request, &step.state().outbox().queue()[&0].request] {
        assert!(request.options.test_controls(|controls| controls.needs_approval));
    }
    for (name, byte, now_ms, is_valid) in [
        ("erp", 1, 0, false),
        ("alias", 2, 0, false),
        ("other", 3, 0, true),
        ("erp", 4, REGISTRATION_GRACE_MS - 1, false),
        ("erp", 5, REGISTRATION_GRACE_MS, true),
    ] {
        let credential = create_credential(name, byte);
        step.now.monotonic_ms = now_ms;
        revocations.register_token(&mut step, &credential);
        assert_eq!(authenticate(&step, credential, false).is_ok(), is_valid, "{name} {byte}");
    }
}

/// Replacing a token is how its rules change, so the new one is the same submitter.
#[test]
fn replacement_of_a_token_cannot_approve_the_payments_of_that_token() {
    let mut step = Step::from_test_network(&TestNetwork::new(4, 100));
    let mut request = create_request("id", 5);
    request.options.created_by = "erp".into();
    step.record(create_acceptance(request));
    let (mut revocations, admin) = (Revocations::default(), Actor::default());
    revocations.revoke_token(&mut step, &admin, "erp".into(), Some([1; 32])).unwrap();
    for (name, expected) in [("erp", Err(AccessError::OwnPayment("id".into()))), ("other", Ok(()))]
    {
        let credential = Credential { name: name.into(), hash: [2; 32], is_configured: true };
        let actor = authenticate(&step, credential, false).unwrap();
        let (builder, ids) = (&mut BatchBuilder::default(), ["id".to_owned()]);
        let result = unblock_payments(&mut step, builder, &actor, ActionKind::Approve, &ids);
        assert_eq!(result, expected.map_err(Into::into));
    }
}

#[test]
fn refund_waits_for_the_commit_of_a_recovered_one_and_is_checked_again_at_its_confirmation() {
    let network = TestNetwork::new(4, 100);
    let mut step = Step::from_test_network(&network);
    let (member, mut cut) = (step.member, step.state().cut().clone());
    let mut pay = |payer, payee, request: PaymentRequest| {
        network.pay(&mut cut, payer, &[]);
        let rows = [(payee, request.amount, request.remittance)];
        let receipt = network.pay_with_receipts(&mut cut, payer, &rows).remove(0);
        step.record(ChainRecord::create_advance(Vec::from_iter(cut.get_entry(payer)), &[]));
        receipt
    };
    let original = pay(PAYEE, member, create_request("original", 10));
    let sequence = original.get_sequences().start;
    let forgotten = pay(member, PAYEE, create_refund("forgotten", 6, sequence));
    let (held, mut history) = (create_refund("held", 5, sequence), MemoryHistory::default());
    let mut append_entry = |body| history.append(HistoryEntry { time_ms: 0, body }.into()).unwrap();
    append_entry(HistoryBody::Received(ReceiptGroup::new(original.clone())));
    step.record(FeedRecord::Deliver(original));
    step.record(PaymentsRecord::ReconcilePayee(PAYEE));
    step.record(create_acceptance(held.clone()));
    let lagging_state = step.state().clone();
    step.record(FeedRecord::Deliver(forgotten.clone()));

    let new = [create_refund("new", 1, sequence)];
    let committed =
        &mut Committed { state: &lagging_state, applied_index: 0, history: &mut history };
    let limits = RefundLimits::load(&step, committed, &new).unwrap();
    assert_eq!(limits.check_payment(&new[0]), Err(PaymentError::UnverifiableRefund));
    assert!(check_held_refund(&step, committed, &held).unwrap().is_err());

    history
        .append(HistoryEntry { time_ms: 0, body: HistoryBody::Recovered(forgotten) }.into())
        .unwrap();
    let committed = &mut Committed { state: step.state(), applied_index: 0, history: &mut history };
    let limits = RefundLimits::load(&step, committed, &new).unwrap();
    assert_eq!(limits.check_payment(&new[0]), Err(PaymentError::RefundLimit { remainder: 0 }));
    let error =
        AccessError::BeyondLimits("held".into(), PaymentError::RefundLimit { remainder: 4 });
    assert_eq!(check_held_refund(&step, committed, &held).unwrap(), Err(error.into()));
}

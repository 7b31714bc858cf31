//! What a leader does with the payments in a restored log.

use std::sync::Arc;

use kupari_types::ledger::AccountStatus;
use kupari_types::testing::TestNetwork;
use kupari_types::{Batch, Cut, MemberId, Remittance};

use crate::api::{Failure, HoldReason, MissingRange, PaymentRequest};
use crate::catch_up::recovery::LockRecovery;
use crate::chain::record::ChainRecord;
use crate::feed::record::FeedRecord;
use crate::history::AcceptedPayment;
use crate::message::{Direction, FailedId, FailureLog, LockReport};
use crate::payments::batch_builder::BatchBuilder;
use crate::payments::failures::{decide_failure, finish_failures};
use crate::payments::record::PaymentsRecord;
use crate::state::Record;
use crate::step::context::Context;

/// Returns a context whose queue has one payment, at index 0.
fn create_context(network: &TestNetwork) -> Context {
    let mut context = Context::from_test_network(network);
    accept_payment(&mut context, "id");
    context
}

pub(crate) fn accept_payment(context: &mut Context, id: &str) {
    let remittance = Remittance::new(id.to_owned(), String::new());
    let request =
        PaymentRequest { remittance, payee: MemberId(1), amount: 1, options: <_>::default() };
    context.record(PaymentsRecord::Accept(vec![Arc::new(AcceptedPayment {
        request,
        accepted_at_ms: 0,
    })]));
}

#[test]
fn pending_batch_is_requeued_after_a_rollback_unless_it_is_locked() {
    for (is_rollback, is_locked) in [(true, false), (true, true), (false, false)] {
        let network = TestNetwork::new(4, 100);
        let (mut context, mut builder) = (create_context(&network), BatchBuilder::default());
        assert!(builder.build_batch(&mut context));
        let pending = context.state().outbox().pending().unwrap();
        let signed = pending.header.clone().sign(&network.committee, network.keys[0].as_ref());
        if is_locked {
            let batch = Arc::new(Batch::new(signed, builder.take_parts(pending).0));
            context.record(ChainRecord::create_lock([batch]));
        }
        if is_rollback {
            context.record(ChainRecord::ReportRollback);
        }
        let nonce = rand::RngExt::random(&mut Context::from_test_network(&network).rng);
        context.rng = Context::from_test_network(&network).rng;
        let mut recovery = LockRecovery::new(&mut context);
        for peer in (1..4).map(MemberId) {
            let report =
                LockReport { nonce, later_heads: Vec::new(), lock: None, failed_ids: None };
            assert!(recovery.handle_report(&mut context, peer, report).is_ok());
        }
        assert!(recovery.advance(&mut context));
        assert_eq!(context.state().outbox().pending().is_none(), is_rollback && !is_locked);
    }
}

#[test]
fn decided_failure_is_never_batched_and_is_recorded_after_its_commit_and_any_recovery() {
    let mut context = create_context(&TestNetwork::new(4, 100));
    let committed = context.state().clone();
    decide_failure(&mut context, 0, Failure::Cancelled);
    finish_failures(&mut context, &committed);
    assert!(!BatchBuilder::default().build_batch(&mut context));
    context.record(ChainRecord::FinishLockRecovery);
    let committed = context.state().clone();
    finish_failures(&mut context, &committed);
    assert!(context.state().outbox().contains("id"));
    context.record(ChainRecord::FinishRecovery);
    (0..2).for_each(|_| finish_failures(&mut context, &committed));
    assert!(!context.state().outbox().contains("id"));
}

#[test]
fn restored_payment_fails_as_a_possible_duplicate_while_ids_are_forgotten() {
    let mut context = create_context(&TestNetwork::new(4, 100));
    let range =
        MissingRange { counterparty: MemberId(2), first_sequence: 1, last_sequence: 1, amount: 1 };
    for (record, expected) in [
        (Record::from(ChainRecord::ReportRollback), Failure::Expired),
        (FeedRecord::ReportMissing(Direction::Outgoing, range).into(), Failure::PossibleDuplicate),
        (PaymentsRecord::ReconcilePayee(range.counterparty).into(), Failure::Expired),
    ] {
        context.record(record);
        assert_eq!(context.state().get_holds().qualify_failure(0, Failure::Expired), expected);
    }
}

#[test]
fn reconciliation_of_forgotten_failures_releases_no_held_payment() {
    let mut context = create_context(&TestNetwork::new(4, 100));
    let (mut copy, capacity) = (FailureLog::default(), context.state().get_failure_capacity());
    (0..=capacity as u64).for_each(|fingerprint| copy.push(FailedId { fingerprint }, capacity));
    context.record(PaymentsRecord::RecoverFailedIds(copy));
    accept_payment(&mut context, "confirmed");
    context.record(PaymentsRecord::ConfirmPayment(1));
    context.record(PaymentsRecord::ReconcilePayee(context.member));
    accept_payment(&mut context, "later");
    context.record(PaymentsRecord::ReconcilePayee(context.member));
    let (holds, queue) = (context.state().get_holds(), context.state().outbox().queue());
    let reasons = [0, 1, 2].map(|index| holds.find_reason(index, &queue[&index].request));
    assert_eq!(reasons, [Some(HoldReason::Confirmation), None, None]);
}

#[test]
fn confirmed_payment_with_a_recovered_failure_fails_without_a_batch() {
    let mut context = create_context(&TestNetwork::new(4, 100));
    let (mut copy, capacity) = (FailureLog::default(), context.state().get_failure_capacity());
    copy.push(context.failure_key.compute_failed_id("id", Failure::Cancelled), capacity);
    context.record(ChainRecord::ReportRollback);
    for (record, expected) in [
        (Record::from(PaymentsRecord::RecoverFailedIds(copy)), None),
        (PaymentsRecord::ConfirmPayment(0).into(), Some(&Failure::Cancelled)),
    ] {
        context.record(record);
        BatchBuilder::default().fail_payments(&mut context);
        assert_eq!(context.state().decided_failures().get(&0), expected);
    }
}

/// Returns a context that has forgotten a payment of `amount` to member 1, which has not answered.
fn create_context_with_silent_payee(amount: u64) -> Context {
    let network = TestNetwork::new(4, 100);
    let (mut context, mut cut) = (create_context(&network), Cut::new(&network.committee));
    network.pay(&mut cut, MemberId(0), &[(MemberId(1), amount)]);
    let entries = Vec::from_iter(cut.get_entry(MemberId(0)));
    context.record(ChainRecord::Advance { entries, batches: Vec::new() });
    context
}

#[test]
fn possible_retry_to_a_silent_payee_fails_as_a_possible_duplicate_after_the_reconciliation() {
    let mut context = create_context_with_silent_payee(1);
    decide_failure(&mut context, 0, Failure::Expired);
    for expected in [true, false] {
        let committed = context.state().clone();
        finish_failures(&mut context, &committed);
        assert_eq!(context.state().outbox().contains("id"), expected);
        context.record(PaymentsRecord::ReconcilePayee(MemberId(1)));
    }
    let expected = context.failure_key.compute_failed_id("id", Failure::PossibleDuplicate);
    assert_eq!(context.state().get_failure_log(context.member).ids, [expected]);
}

#[test]
fn failures_of_a_long_queue_take_several_log_entries() {
    let mut context = Context::from_test_network(&TestNetwork::new(4, 100));
    (0..3_000).for_each(|index| accept_payment(&mut context, &index.to_string()));
    let mut view = context.state().ledger().as_ref().clone();
    view.accounts[0].status = AccountStatus::Closed;
    context.record(ChainRecord::ObserveView(view.into()));
    let mut builder = BatchBuilder::default();
    (0..2).for_each(|_| builder.fail_payments(&mut context));
    assert_eq!(context.state().decided_failures().len(), 512);
    (0..3_000).for_each(|index| decide_failure(&mut context, index, Failure::Cancelled));
    for expected_count in [1_976, 952, 0] {
        let committed = context.state().clone();
        (0..2).for_each(|_| finish_failures(&mut context, &committed));
        assert_eq!(context.state().outbox().queue().len(), expected_count);
    }
}

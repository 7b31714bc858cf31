//! What a leader does with the payments in a restored log.

use std::sync::Arc;

use kupari_types::ledger::AccountStatus;
use kupari_types::testing::TestNetwork;
use kupari_types::{AccountId, Batch, Cut, Remittance};

use crate::api::{Failure, HoldReason, MissingRange, PaymentRequest};
use crate::catch_up::recovery::LockRecovery;
use crate::chain::Chain;
use crate::chain::named_blocks::NamedBlocks;
use crate::chain::record::ChainRecord;
use crate::feed::record::FeedRecord;
use crate::history::AcceptedPayment;
use crate::message::{Direction, FailedId, FailureLog, LockReport};
use crate::payments::batch_builder::BatchBuilder;
use crate::payments::failure_backup::FailureBackup;
use crate::payments::failures::{decide_failure, finish_failures};
use crate::payments::record::PaymentsRecord;
use crate::state::Record;
use crate::step::Step;

/// Returns a step whose queue has one payment, at index 0.
fn create_step(network: &TestNetwork) -> Step {
    let mut step = Step::from_test_network(network);
    accept_payment(&mut step, "id");
    step
}

pub(crate) fn accept_payment(step: &mut Step, id: &str) {
    let remittance = Remittance::new(id.to_owned(), String::new());
    let request =
        PaymentRequest { remittance, payee: AccountId(1), amount: 1, options: <_>::default() };
    step.record(PaymentsRecord::Accept(vec![Arc::new(AcceptedPayment {
        request,
        accepted_at_ms: 0,
    })]));
}

#[test]
fn pending_batch_is_requeued_after_a_rollback_unless_it_is_locked() {
    for (is_rollback, is_locked) in [(true, false), (true, true), (false, false)] {
        let network = TestNetwork::new(4, 100);
        let (mut step, mut builder) = (create_step(&network), BatchBuilder::default());
        let chain = &mut Chain::from_test_step(&step);
        let failure_backup = &mut FailureBackup::new(&step);
        assert!(builder.build_batch(&mut step, &NamedBlocks::default(), &[]));
        let pending = step.state().outbox().pending().first().unwrap();
        let signed = pending.header.clone().sign(&network.membership, network.keys[0].as_ref());
        if is_locked {
            let batch = Arc::new(Batch::new(signed, builder.take_parts(pending).0));
            step.record(ChainRecord::create_lock([batch]));
        }
        if is_rollback {
            step.record(ChainRecord::ReportRollback);
        }
        let nonce = rand::RngExt::random(&mut Step::from_test_network(&network).rng);
        step.rng = Step::from_test_network(&network).rng;
        let mut recovery = LockRecovery::new(&mut step);
        for peer in (1..4).map(AccountId) {
            let report =
                LockReport { nonce, later_heads: Vec::new(), locks: Vec::new(), failed_ids: None };
            assert!(recovery.handle_report(&mut step, chain, failure_backup, peer, report).is_ok());
        }
        assert!(recovery.advance(&mut step, chain, failure_backup));
        assert_eq!(step.state().outbox().pending().is_empty(), is_rollback && !is_locked);
    }
}

#[test]
fn decided_failure_is_never_batched_and_is_recorded_after_its_commit_and_any_recovery() {
    let mut step = create_step(&TestNetwork::new(4, 100));
    let committed = step.state().clone();
    decide_failure(&mut step, 0, Failure::Cancelled);
    finish_failures(&mut step, &committed);
    assert!(!BatchBuilder::default().build_batch(&mut step, &NamedBlocks::default(), &[]));
    step.record(ChainRecord::FinishLockRecovery);
    let committed = step.state().clone();
    finish_failures(&mut step, &committed);
    assert!(step.state().outbox().contains("id"));
    step.record(ChainRecord::FinishRecovery);
    (0..2).for_each(|_| finish_failures(&mut step, &committed));
    assert!(!step.state().outbox().contains("id"));
}

#[test]
fn restored_payment_fails_as_a_possible_duplicate_while_ids_are_forgotten() {
    let mut step = create_step(&TestNetwork::new(4, 100));
    let range =
        MissingRange { counterparty: AccountId(2), first_sequence: 1, last_sequence: 1, amount: 1 };
    for (record, expected) in [
        (Record::from(ChainRecord::ReportRollback), Failure::Expired),
        (FeedRecord::ReportMissing(Direction::Outgoing, range).into(), Failure::PossibleDuplicate),
        (PaymentsRecord::ReconcilePayee(range.counterparty).into(), Failure::Expired),
    ] {
        step.record(record);
        assert_eq!(step.state().get_holds().qualify_failure(0, Failure::Expired), expected);
    }
}

#[test]
fn reconciliation_of_forgotten_failures_releases_no_held_payment() {
    let mut step = create_step(&TestNetwork::new(4, 100));
    let (mut copy, capacity) = (FailureLog::default(), step.state().get_failure_capacity());
    (0..=capacity as u64).for_each(|fingerprint| copy.push(FailedId { fingerprint }, capacity));
    step.record(PaymentsRecord::RecoverFailedIds(copy));
    accept_payment(&mut step, "confirmed");
    step.record(PaymentsRecord::ConfirmPayment(1));
    step.record(PaymentsRecord::ReconcilePayee(step.member));
    accept_payment(&mut step, "later");
    step.record(PaymentsRecord::ReconcilePayee(step.member));
    let (holds, queue) = (step.state().get_holds(), step.state().outbox().queue());
    let reasons = [0, 1, 2].map(|index| holds.find_reason(index, &queue[&index].request));
    assert_eq!(reasons, [Some(HoldReason::Confirmation), None, None]);
}

#[test]
fn confirmed_payment_with_a_recovered_failure_fails_without_a_batch() {
    let mut step = create_step(&TestNetwork::new(4, 100));
    let (mut copy, capacity) = (FailureLog::default(), step.state().get_failure_capacity());
    copy.push(step.working.failure_key.compute_failed_id("id", Failure::Cancelled), capacity);
    step.record(ChainRecord::ReportRollback);
    for (record, expected) in [
        (Record::from(PaymentsRecord::RecoverFailedIds(copy)), None),
        (PaymentsRecord::ConfirmPayment(0).into(), Some(&Failure::Cancelled)),
    ] {
        step.record(record);
        BatchBuilder::default().fail_payments(&mut step);
        assert_eq!(step.state().decided_failures().get(&0), expected);
    }
}

/// Returns a step that has forgotten a payment of `amount` to member 1, which has not answered.
fn create_context_with_silent_payee(amount: u64) -> Step {
    let network = TestNetwork::new(4, 100);
    let (mut step, mut cut) = (create_step(&network), Cut::new(&network.membership));
    network.pay(&mut cut, AccountId(0), &[(AccountId(1), amount)]);
    let entries = Vec::from_iter(cut.get_entry(AccountId(0)));
    step.record(ChainRecord::Advance { entries, batches: Vec::new() });
    step
}

#[test]
fn possible_retry_to_a_silent_payee_fails_as_a_possible_duplicate_after_the_reconciliation() {
    let mut step = create_context_with_silent_payee(1);
    decide_failure(&mut step, 0, Failure::Expired);
    for expected in [true, false] {
        let committed = step.state().clone();
        finish_failures(&mut step, &committed);
        assert_eq!(step.state().outbox().contains("id"), expected);
        step.record(PaymentsRecord::ReconcilePayee(AccountId(1)));
    }
    let expected = step.working.failure_key.compute_failed_id("id", Failure::PossibleDuplicate);
    assert_eq!(step.state().get_failure_log(step.member).ids, [expected]);
}

#[test]
fn recovered_cancellation_of_an_id_that_may_be_paid_fails_as_a_possible_duplicate() {
    let mut step = create_context_with_silent_payee(1);
    let key = &step.working.failure_key;
    let cancellation = key.compute_failed_id("id", Failure::Cancelled);
    let marker = key.find_uncertainty_marker(step.state(), "id").unwrap();
    for (entries, expected_failure) in [
        (vec![cancellation], Failure::Cancelled),
        (vec![cancellation, marker], Failure::PossibleDuplicate),
        (vec![key.compute_legacy_cancellation("id")], Failure::PossibleDuplicate),
    ] {
        step = create_context_with_silent_payee(1);
        let (mut copy, capacity) = (FailureLog::default(), step.state().get_failure_capacity());
        entries.iter().for_each(|&entry| copy.push(entry, capacity));
        step.record(PaymentsRecord::RecoverFailedIds(copy));
        step.record(PaymentsRecord::ReconcilePayee(AccountId(1)));
        let failure = step.working.failure_key.find_failure(step.state(), "id");
        assert_eq!(failure, Some(Failure::Cancelled));
        decide_failure(&mut step, 0, Failure::Cancelled);
        let committed = step.state().clone();
        finish_failures(&mut step, &committed);
        let log = step.state().get_failure_log(step.member);
        let expected = step.working.failure_key.compute_failed_id("id", expected_failure);
        assert_eq!(Vec::from_iter(log.iter_ids_after(entries.len() as u64)), [expected]);
    }
}

#[test]
fn failures_of_a_long_queue_take_several_log_entries() {
    let mut step = Step::from_test_network(&TestNetwork::new(4, 100));
    (0..3_000).for_each(|index| accept_payment(&mut step, &index.to_string()));
    let mut view = step.state().ledger().as_ref().clone();
    view.accounts[0].status = AccountStatus::Closed;
    step.record(ChainRecord::ObserveView(view.into()));
    let mut builder = BatchBuilder::default();
    (0..2).for_each(|_| builder.fail_payments(&mut step));
    assert_eq!(step.state().decided_failures().len(), 512);
    (0..3_000).for_each(|index| decide_failure(&mut step, index, Failure::Cancelled));
    for expected_count in [1_976, 952, 0] {
        let committed = step.state().clone();
        (0..2).for_each(|_| finish_failures(&mut step, &committed));
        assert_eq!(step.state().outbox().queue().len(), expected_count);
    }
}

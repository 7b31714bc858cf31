mod model;

use std::sync::Arc;

use kupari_types::Remittance;
use kupari_types::testing::TestNetwork;

use super::*;
use crate::Effect;
use crate::api::{DEFAULT_EXPIRY_MS, PaymentOptions, PaymentRequest};
use crate::chain::record::ChainRecord;
use crate::message::FundsReport;
use crate::migration::record::MigrationRecord;
use crate::payments::record::PaymentsRecord;
use crate::state::Record;
use crate::step::interval_clock::IntervalClock;

const BALANCE: u64 = 100;

fn create_builder() -> (BatchBuilder, Step) {
    (BatchBuilder::default(), Step::from_test_network(&TestNetwork::new(4, BALANCE)))
}

fn accept_payment(step: &mut Step, id: &str, amount: u64, priority: Priority) {
    let on_insufficient_funds = FundsPolicy::Refuse;
    let options = PaymentOptions { on_insufficient_funds, priority, ..<_>::default() };
    accept_with_options(step, id, amount, options);
}

fn accept_with_options(step: &mut Step, id: &str, amount: u64, options: PaymentOptions) {
    let (remittance, options) = (Remittance::new(id.to_owned(), String::new()), options.into());
    let request = PaymentRequest { remittance, payee: AccountId(1), amount, options };
    let accepted_at_ms = step.get_timestamp_ms();
    step.record(PaymentsRecord::Accept(vec![Arc::new(AcceptedPayment {
        request,
        accepted_at_ms,
    })]));
}

/// Accepts and scans each of `payments` in a millisecond of its own, and asserts that none is batched.
fn accept_waiting_payments(
    builder: &mut BatchBuilder,
    step: &mut Step,
    payments: &[(&str, u64, Priority)],
) {
    for &(id, amount, priority) in payments {
        accept_payment(step, id, amount, priority);
        assert!(builder.scan_queue(step, &[]).0.is_empty(), "{id}");
        step.now.monotonic_ms += 1;
        step.now.unix_ms += 1;
    }
}

/// Runs a round to its timeout. Every member reports a payment of `missing_amount` that the state lacks.
fn run_round(builder: &mut BatchBuilder, step: &mut Step, missing_amount: u64) {
    builder.fail_payments(step);
    let nonce = step.effects.iter().rev().find_map(|effect| match effect {
        Effect::QueryLedgerHeight { nonce } => Some(*nonce),
        _ => None,
    });
    for member in (0..4).map(AccountId) {
        let certified_totals = vec![(AccountId(1), missing_amount)];
        let report = FundsReport { certified_totals, ..FundsReport::default() };
        builder.funds_check.handle_report(member, nonce.unwrap(), report);
    }
    step.now.monotonic_ms += 5_000;
    builder.fail_payments(step);
}

#[test]
fn payment_waits_only_for_the_refusals_that_were_due_before_it() {
    let (mut builder, mut step) = create_builder();
    accept_payment(&mut step, "fee", 1, Priority::Low);
    accept_payment(&mut step, "rent", BALANCE + 1, Priority::High);
    assert!(builder.scan_queue(&step, &[]).0.is_empty());
    accept_payment(&mut step, "second fee", 1, Priority::Low);
    assert!(builder.scan_queue(&step, &[]).0.is_empty());
    run_round(&mut builder, &mut step, 0);
    accept_payment(&mut step, "second rent", BALANCE + 1, Priority::High);
    assert_eq!(builder.scan_queue(&step, &[]).0, [0, 2]);
}

#[test]
fn blocked_payment_keeps_its_funds_from_later_ones() {
    let (mut builder, mut step) = create_builder();
    accept_payment(&mut step, "unfunded", BALANCE + 1, Priority::High);
    accept_payment(&mut step, "rent", BALANCE - 1, Priority::High);
    let expires_at_ms = Some(step.now.unix_ms + EXPIRY_MARGIN_MS);
    for (id, amount, expected) in [("a", 2, &[][..]), ("b", 2, &[]), ("c", 1, &[4])] {
        let options = PaymentOptions { expires_at_ms, ..<_>::default() };
        accept_with_options(&mut step, id, amount, options);
        assert_eq!(builder.scan_queue(&step, &[]).0, expected, "{id}");
    }
    run_round(&mut builder, &mut step, 0);
    assert_eq!(builder.scan_queue(&step, &[]).0, [1]);
}

#[test]
fn blocked_payment_is_released_before_its_expiry() {
    let (mut builder, mut step) = create_builder();
    accept_payment(&mut step, "unfunded", BALANCE + 1, Priority::High);
    let expires_at_ms = Some(step.now.unix_ms + EXPIRY_MARGIN_MS + 1_000);
    accept_with_options(&mut step, "fee", 1, PaymentOptions { expires_at_ms, ..<_>::default() });
    assert!(builder.scan_queue(&step, &[]).0.is_empty());
    step.now.unix_ms += 1_000;
    step.now.monotonic_ms += 1_000;
    assert_eq!(builder.scan_queue(&step, &[]).0, [1]);
    run_round(&mut builder, &mut step, 0);
    assert!(builder.scan_queue(&step, &[]).0.is_empty());
}

#[test]
fn lagging_member_refuses_only_what_the_missing_funds_cannot_cover() {
    let (mut builder, mut step) = create_builder();
    accept_payment(&mut step, "covered", BALANCE + 10, Priority::Normal);
    accept_payment(&mut step, "uncovered", BALANCE + 11, Priority::Normal);
    builder.scan_queue(&step, &[]);
    run_round(&mut builder, &mut step, 10);
    assert_eq!(Vec::from_iter(step.state().decided_failures().keys()), [&1]);
    assert!(builder.funds_check.contains(0));
}

/// Returns a member whose batch, with one payment of all its funds at queue index 0, a seal has omitted.
fn create_builder_after_seal() -> (BatchBuilder, Step) {
    let ((mut builder, mut step), network) = (create_builder(), TestNetwork::new(4, BALANCE));
    step.record(MigrationRecord::EnableOmittedPayments);
    accept_payment(&mut step, "omitted", BALANCE, Priority::Low);
    assert!(builder.build_batch(&mut step, &NamedBlocks::default(), &[]));
    let tip = step.state().cut().get_tip(step.member);
    let entries = vec![network.create_seal(&tip, 1, 0)];
    step.record(ChainRecord::Advance { entries, batches: Vec::new() });
    builder.reset();
    assert!(step.state().outbox().pending().is_empty());
    assert_eq!(step.state().get_pending_amount(), BALANCE.into());
    (builder, step)
}

#[test]
fn omitted_payment_is_not_cancelled_or_expired_and_keeps_its_funds() {
    let (mut builder, mut step) = create_builder_after_seal();
    decide_failure(&mut step, 0, Failure::Cancelled);
    decide_failure(&mut step, 0, Failure::Expired);
    accept_payment(&mut step, "urgent", BALANCE, Priority::High);
    assert!(builder.build_batch(&mut step, &NamedBlocks::default(), &[]));
    let payments = &step.state().outbox().pending().first().unwrap().payments;
    assert_eq!(Vec::from_iter(payments.iter().map(|(_, payment)| payment.id())), ["omitted"]);
    assert_eq!(step.state().get_pending_amount(), BALANCE.into());
}

#[test]
fn omitted_payment_is_not_batched_after_a_rollback_a_closing_or_the_loss_of_its_funds() {
    let (_, step) = create_builder_after_seal();
    let mut view = step.state().ledger().as_ref().clone();
    view.accounts[0].deposited -= 1;
    for record in [
        Record::from(ChainRecord::ReportRollback),
        PaymentsRecord::DecideFailure(0, Failure::AccountClosed).into(),
        PaymentsRecord::Fail(0, Failure::AccountClosed).into(),
        ChainRecord::ObserveView(view.into()).into(),
    ] {
        let (mut builder, mut step) = create_builder_after_seal();
        step.record(record);
        assert!(!builder.build_batch(&mut step, &NamedBlocks::default(), &[]));
        assert_eq!(step.state().get_pending_amount(), 0);
    }
}

#[test]
fn deposit_goes_to_a_refusable_payment_before_the_later_reservations() {
    let (mut builder, mut step) = create_builder();
    for (id, amount) in [("unfunded", 10 * BALANCE), ("rent", 90), ("toll", 50), ("fee", 10)] {
        accept_payment(&mut step, id, amount, Priority::Normal);
        assert!(builder.scan_queue(&step, &[]).0.is_empty());
        step.now.monotonic_ms += 1;
    }
    let mut view = step.state().ledger().as_ref().clone();
    view.accounts[0].deposited += 40;
    step.record(ChainRecord::ObserveView(view.into()));
    run_round(&mut builder, &mut step, 0);
    assert_eq!(builder.scan_queue(&step, &[]).0, [1, 2]);
}

#[test]
fn reservation_survives_a_failover_and_a_reset() {
    for is_failover in [false, true] {
        let (mut builder, mut step) = create_builder();
        let payments = [
            ("unfunded", BALANCE + 1, Priority::Normal),
            ("rent", BALANCE, Priority::Normal),
            ("fee", 1, Priority::High),
        ];
        accept_waiting_payments(&mut builder, &mut step, &payments);
        if is_failover {
            builder.record_claims(&mut step);
            builder = BatchBuilder::new(step.state());
        }
        builder.reset();
        assert!(builder.scan_queue(&step, &[]).0.is_empty());
        run_round(&mut builder, &mut step, 0);
        assert_eq!(builder.scan_queue(&step, &[]).0, [1]);
    }
}

#[test]
fn inherited_reservation_is_not_batched_before_two_clocks_show_it_due() {
    let (_, mut step) = create_builder();
    accept_payment(&mut step, "unfunded", BALANCE + 1, Priority::Low);
    step.now.unix_ms += 60_000;
    let options = PaymentOptions { process_after_ms: Some(step.now.unix_ms), ..<_>::default() };
    accept_with_options(&mut step, "rent", BALANCE, options);
    step.record(PaymentsRecord::UpdateClaims(vec![
        (0, Some((FundsClaim::Unfunded, 0))),
        (1, Some((FundsClaim::Reserved, 1))),
    ]));
    // The new leader has a quorum's answers, one of which is a minute behind.
    step.clock = IntervalClock::new(&step.membership, step.member, 0, step.now);
    step.clock.handle_answer(step.now, AccountId(1), 0, step.now.unix_ms);
    step.clock.handle_answer(step.now, AccountId(2), 0, 0);
    let mut builder = BatchBuilder::new(step.state());
    accept_payment(&mut step, "fee", 1, Priority::High);
    assert!(builder.scan_queue(&step, &[]).0.is_empty());
}

#[test]
fn payment_expires_a_day_after_its_anchor() {
    let (mut builder, mut step) = create_builder();
    accept_with_options(&mut step, "dated", BALANCE + 1, PaymentOptions::default());
    step.record(PaymentsRecord::SetClockSynchronized(false));
    accept_with_options(&mut step, "anchored", BALANCE + 1, PaymentOptions::default());
    for (unix_ms, expected_count) in
        [(2 * DEFAULT_EXPIRY_MS, 1), (3 * DEFAULT_EXPIRY_MS - 1_000, 1), (3 * DEFAULT_EXPIRY_MS, 2)]
    {
        step.now = kupari_types::Time { monotonic_ms: unix_ms, unix_ms };
        builder.fail_payments(&mut step);
        assert_eq!(step.state().decided_failures().len(), expected_count, "at {unix_ms}");
        step.record(PaymentsRecord::SetClockSynchronized(true));
    }
}

#[test]
fn refusable_payment_that_lacks_only_reserved_funds_blocks_later_ones() {
    let (mut builder, mut step) = create_builder();
    let payments = [
        ("unfunded", BALANCE + 1, Priority::Low),
        ("rent", 60, Priority::Low),
        ("tax", 50, Priority::High),
        ("fuel", 30, Priority::Normal),
    ];
    accept_waiting_payments(&mut builder, &mut step, &payments);
    run_round(&mut builder, &mut step, 0);
    assert_eq!(builder.scan_queue(&step, &[]).0, [1]);
}

#[test]
fn batch_has_no_more_payees_than_rows() {
    let mut builder = BatchBuilder::default();
    let mut step = Step::from_test_network(&TestNetwork::new(4, 1_000_000));
    let accepted_at_ms = step.get_timestamp_ms();
    let create_payment = |index: usize| {
        let request = PaymentRequest {
            remittance: Remittance::new(index.to_string(), String::new()),
            payee: AccountId::from_light_index(index),
            amount: 1,
            options: PaymentOptions::default().into(),
        };
        Arc::new(AcceptedPayment { request, accepted_at_ms })
    };
    step.record(PaymentsRecord::Accept((0..MAX_BATCH_ROWS + 10).map(create_payment).collect()));
    let queue_indexes = Vec::from_iter(step.state().outbox().queue().keys().copied());
    assert_eq!(count_next_batch(&step, &queue_indexes), MAX_BATCH_ROWS);
    assert_eq!(builder.scan_queue(&step, &[]).0, queue_indexes[..MAX_BATCH_ROWS]);
    assert_eq!(builder.scan_queue(&step, &[]).0, queue_indexes[MAX_BATCH_ROWS..]);
}

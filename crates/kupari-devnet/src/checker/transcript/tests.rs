//! Each check fails on a correct transcript with one defect.

use kupari_types::ledger::LedgerView;
use kupari_types::ledger::api::AccountList;
use kupari_types::testing::TestNetwork;

use super::ViolationKind::{self, *};
use super::check_transcript;
use crate::NodeId;
use crate::history::Status;
use crate::transcript::*;

const SUBMIT: Operation = Operation::Submit { variant: 0 };
const SUBMIT_CHANGED: Operation = Operation::Submit { variant: 1 };
const PAID: u32 = 0;
const CANCELLED: u32 = 1;

fn create_exchange(member: u16, time_ms: u32) -> Exchange {
    Exchange { node: NodeId::new(member, 0), requested_ms: time_ms, answered_ms: time_ms + 1 }
}

fn create_terms(index: u32) -> PaymentTerms {
    PaymentTerms { index, payees: [1, 1], is_funded: true, ..PaymentTerms::default() }
}

fn create_item(payment: u32, status: Status) -> Item {
    let terms = create_terms(payment);
    Item {
        id: Some(terms.format_id()),
        reference: Some(terms.format_id()),
        payer: Some("member-0".into()),
        payee: Some("member-1".into()),
        amount_minor: terms.get_amount(0),
        total_minor: terms.get_amount(0).into(),
        status: Some(status),
        sequence: status.is_saved().then_some(1),
        ..Item::default()
    }
}

fn create_answer(payment: u32, status: Status) -> Answer {
    Answer::Payment(create_item(payment, status).into())
}

fn create_event(kind: &str, data: Item) -> Event {
    Event { id: kind.into(), cursor: kind.into(), kind: kind.into(), data }
}

/// Returns the member `index`, whose first event is a payment that leaves it with `balance`.
fn create_member(index: u16, balance: i128, events: Vec<Event>) -> MemberTranscript {
    let (payment, change) = (events[0].data.clone(), balance - 100);
    let summary = StatementSummary {
        number: 1,
        opening_minor: 100,
        received_minor: change.max(0),
        sent_minor: (-change).max(0),
        deposited_minor: 0,
        closing_minor: balance,
    };
    let entry = Item {
        counterparty: Some(format!("member-{}", 1 - index)),
        direction: Some(if change > 0 { "incoming" } else { "outgoing" }.into()),
        balance_minor: balance,
        ..payment.clone()
    };
    let balance = Balance { saved_minor: balance, available_minor: balance, ..Balance::default() };
    MemberTranscript {
        name: format!("member-{index}"),
        feed_passes: vec![FeedPass {
            events: events
                .iter()
                .map(|event| (create_exchange(index, 50), event.clone()))
                .collect(),
            empty_pages: vec![
                (create_exchange(index, 5), 0),
                (create_exchange(index, 60), events.len()),
            ],
            lost_cursor: None,
        }],
        balance_reads: vec![BalanceRead {
            exchange: create_exchange(index, 70),
            balance: balance.clone(),
            successor: Some(Successor::EndOfFeed),
        }],
        final_views: vec![
            FinalView {
                balance,
                listing: events.iter().map(|event| event.data.clone()).collect(),
                events,
                statements: vec![Statement { summary, entries: vec![entry] }],
                receipts: vec![(payment.clone(), payment, true)],
            };
            2
        ],
        ..MemberTranscript::default()
    }
}

/// Member 0 pays 2 to member 1, and cancels a second payment.
fn create_transcript() -> Transcript {
    let membership = TestNetwork::new(2, 100).membership;
    let mut ledger_reads =
        vec![AccountList::from_view(&membership, &LedgerView::from_genesis(&membership)); 3];
    (ledger_reads[2].data[0].settled_minor, ledger_reads[2].data[1].settled_minor) = (98, 102);
    let saved = create_item(PAID, Status::Saved);
    let received = create_event("payment.received", Item { status: None, ..saved.clone() });
    let cancelled = create_event("payment.cancelled", create_item(CANCELLED, Status::Cancelled));
    let mut transcript = Transcript {
        payments: vec![create_terms(PAID), create_terms(CANCELLED)],
        members: vec![
            create_member(0, 98, vec![create_event("payment.saved", saved), cancelled]),
            create_member(1, 102, vec![received]),
        ],
        ledger_reads,
        ..Transcript::default()
    };
    add_call(&mut transcript, 10, PAID, SUBMIT, create_answer(PAID, Status::Saved));
    add_call(&mut transcript, 20, CANCELLED, SUBMIT, create_answer(CANCELLED, Status::Queued));
    add_call(
        &mut transcript,
        30,
        CANCELLED,
        Operation::Cancel,
        create_answer(CANCELLED, Status::Cancelled),
    );
    transcript
}

fn add_call(
    transcript: &mut Transcript,
    time_ms: u32,
    payment: u32,
    operation: Operation,
    answer: Answer,
) {
    transcript.calls.push(Call {
        payment,
        exchange: create_exchange(0, time_ms),
        operation,
        answer,
    });
}

fn get_answer(transcript: &mut Transcript, call: usize) -> &mut Item {
    let Answer::Payment(payment) = &mut transcript.calls[call].answer else {
        panic!("call {call} has no payment")
    };
    payment
}

/// Returns the final view of the payee's node that is not the last one read.
fn get_view(transcript: &mut Transcript) -> &mut FinalView {
    &mut transcript.members[1].final_views[0]
}

fn add_event(transcript: &mut Transcript, member: usize, event: &Event) {
    transcript.members[member]
        .final_views
        .iter_mut()
        .for_each(|view| view.events.push(event.clone()));
}

fn add_rollback(transcript: &mut Transcript, copied_ms: u32, stopped_ms: u32) {
    transcript.members[0].rollbacks.push(Rollback { copied_ms, stopped_ms });
    add_event(transcript, 0, &create_event("member.rolled_back", Item::default()));
    add_event(transcript, 0, &create_event("member.restarted", Item::default()));
    for pass in &mut transcript.members[0].feed_passes {
        pass.empty_pages.retain(|(exchange, _)| exchange.requested_ms < stopped_ms);
    }
}

#[track_caller]
fn assert_violations(expected: &[ViolationKind], change: impl FnOnce(&mut Transcript)) {
    let mut transcript = create_transcript();
    change(&mut transcript);
    let verdict = check_transcript(&transcript);
    assert_eq!(Vec::from_iter(verdict.keys().copied()), expected, "{verdict:#?}");
}

#[test]
fn correct_transcript_passes() {
    assert_violations(&[], |_| {});
}

#[test]
fn id_that_is_accepted_or_paid_twice_is_found() {
    assert_violations(&[AcceptedTwice], |transcript| {
        get_answer(transcript, 0).replayed = Some(false);
        transcript.calls.push(transcript.calls[0].clone());
    });
    assert_violations(&[AcceptedTwice], |transcript| {
        add_call(
            transcript,
            20,
            CANCELLED,
            SUBMIT_CHANGED,
            create_answer(CANCELLED, Status::Queued),
        );
        get_answer(transcript, 3).amount_minor += 1;
    });
    // Not even a rollback excuses a second payment.
    assert_violations(
        &[Duplicate, SequenceMismatch, BalanceDiffersFromFeed, WrongListing, WrongStatement],
        |transcript| {
            add_rollback(transcript, 0, 40);
            let repeat = Item {
                sequence: Some(2),
                total_minor: 4,
                status: None,
                ..create_item(PAID, Status::Saved)
            };
            add_event(
                transcript,
                1,
                &Event { id: "repeat".into(), ..create_event("payment.received", repeat) },
            );
        },
    );
}

#[test]
fn false_or_missed_conflict_and_altered_answer_are_found() {
    assert_violations(&[], |transcript| {
        add_call(transcript, 40, PAID, SUBMIT_CHANGED, Answer::IdConflict)
    });
    assert_violations(&[WrongConflict], |transcript| {
        add_call(transcript, 40, PAID, SUBMIT, Answer::IdConflict)
    });
    assert_violations(&[WrongConflict], |transcript| {
        transcript.calls[0].operation = SUBMIT_CHANGED
    });
    assert_violations(&[Altered], |transcript| get_answer(transcript, 1).reference = None);
}

#[test]
fn status_without_its_cause_is_found() {
    assert_violations(&[UnjustifiedStatus], |transcript| {
        transcript.calls[2].operation = Operation::Lookup
    });
    assert_violations(&[UnjustifiedStatus], |transcript| {
        transcript.payments[0].process_after_ms = Some(600)
    });
    assert_violations(&[UnjustifiedStatus], |transcript| {
        get_answer(transcript, 1).waiting_on = Some("confirmation".into())
    });
    for status in [Status::Expired, Status::Refused] {
        assert_violations(&[StatusRegressed, UnjustifiedStatus], |transcript| {
            get_answer(transcript, 2).status = Some(status)
        });
    }
}

#[test]
fn no_rollback_excuses_a_paid_id_that_was_reported_as_failed() {
    for (operation, stopped_ms) in
        [(Operation::Lookup, 8), (Operation::Lookup, 15), (SUBMIT, 8), (SUBMIT, 15)]
    {
        assert_violations(&[FailedButReceived], |transcript| {
            add_call(transcript, 2, PAID, Operation::Cancel, Answer::Unknown);
            add_call(transcript, 2, PAID, operation, create_answer(PAID, Status::Cancelled));
            add_rollback(transcript, 0, stopped_ms);
        });
    }
}

#[test]
fn rollback_excuses_a_second_acceptance_only_if_it_can_undo_the_first() {
    for (status, copied_ms, expected) in [
        (Status::Queued, 0, &[][..]),
        (Status::Queued, 5, &[AcceptedTwice]),
        (Status::Saved, 0, &[AcceptedTwice]),
    ] {
        assert_violations(expected, |transcript| {
            transcript.members.iter_mut().for_each(|member| member.feed_passes.clear());
            add_call(transcript, 2, PAID, SUBMIT, create_answer(PAID, status));
            add_rollback(transcript, copied_ms, 8);
            for call in [0, 3] {
                get_answer(transcript, call).replayed = Some(false);
            }
        });
    }
}

#[test]
fn missing_range_of_a_rolled_back_payer_hides_no_second_payment() {
    for is_other_id_funded in [true, false] {
        let mut transcript = create_transcript();
        transcript.payments[CANCELLED as usize].is_funded = false;
        transcript.payments.push(PaymentTerms { is_funded: is_other_id_funded, ..create_terms(2) });
        add_rollback(&mut transcript, 0, 80);
        let range = Item {
            payer: Some("member-0".into()),
            first_sequence: Some(2),
            last_sequence: Some(4),
            amount_minor: 6,
            ..Item::default()
        };
        add_event(&mut transcript, 1, &create_event("payment.missing_range", range));
        for (member, balance) in [(0, 92), (1, 108)] {
            transcript.ledger_reads[2].data[member].settled_minor = balance;
            transcript.members[member].final_views[1].balance.saved_minor = balance as i128;
        }
        let verdict = check_transcript(&transcript);
        assert_eq!(verdict.contains_key(&WrongSettledBalance), !is_other_id_funded, "{verdict:#?}");
    }
}

#[test]
fn no_rollback_excuses_a_paid_id_whose_cancellation_was_confirmed() {
    for answer in [Answer::NotFound, create_answer(PAID, Status::Cancelled)] {
        for stopped_ms in [8, 15] {
            assert_violations(&[FailedButReceived], |transcript| {
                add_call(transcript, 2, PAID, Operation::Cancel, answer.clone());
                add_rollback(transcript, 0, stopped_ms);
            });
        }
    }
    assert_violations(&[FailedButReceived], |transcript| {
        add_call(transcript, 2, PAID, Operation::Cancel, Answer::NotFound)
    });
}

#[test]
fn rollback_excuses_only_unsaved_answers_since_the_copy() {
    for (payment, copied_ms, expected) in [
        (CANCELLED, 0, &[][..]),
        (CANCELLED, 35, &[StatusRegressed]),
        (PAID, 0, &[StatusRegressed]),
    ] {
        assert_violations(expected, |transcript| {
            add_rollback(transcript, copied_ms, 40);
            add_call(transcript, 45, payment, Operation::Lookup, Answer::NotFound);
        });
    }
}

#[test]
fn stale_answers_are_found() {
    assert_violations(&[StatusRegressed], |transcript| {
        add_call(transcript, 15, CANCELLED, Operation::Cancel, Answer::NotCancellable)
    });
    // The payee had seen the payment.
    assert_violations(&[StatusRegressed], |transcript| {
        transcript.calls.remove(0);
        transcript.members[0].feed_passes.clear();
        add_call(transcript, 55, PAID, SUBMIT, create_answer(PAID, Status::Queued));
    });
    for (member, time_ms) in [(0, 15), (1, 55)] {
        let exchange = create_exchange(member, time_ms);
        assert_violations(&[StaleRead], |transcript| {
            transcript.members[usize::from(member)].feed_passes[0].empty_pages.push((exchange, 0))
        });
    }
    assert_violations(&[StaleRead], |transcript| {
        let read = &mut transcript.members[1].balance_reads[0];
        (read.balance.saved_minor, read.balance.available_minor) = (100, 100);
        read.successor = Some(Successor::Event { cursor: "payment.received".into() });
    });
}

#[test]
fn feed_defects_are_found() {
    assert_violations(&[InconsistentFeed], |transcript| {
        get_view(transcript).events[0].cursor.push('x')
    });
    assert_violations(&[InconsistentFeed], |transcript| {
        transcript.members[0].feed_passes[0].events.reverse()
    });
    assert_violations(&[InconsistentFeed], |transcript| {
        transcript.members[0].feed_passes[0].lost_cursor = Some(create_exchange(0, 80))
    });
    assert_violations(&[InconsistentFeed], |transcript| {
        transcript.members[0].balance_reads[0].successor = Some(Successor::UnknownCursor)
    });
    let event = create_event("balance.low", Item::default());
    assert_violations(&[InconsistentFeed], |transcript| {
        (0..2).for_each(|_| add_event(transcript, 0, &event))
    });
    assert_violations(&[MissingEvent], |transcript| {
        transcript.payments.push(create_terms(2));
        add_call(transcript, 40, 2, Operation::Cancel, create_answer(2, Status::Cancelled));
    });
}

#[test]
fn false_or_silent_rollback_is_found() {
    let event = create_event("member.rolled_back", Item::default());
    assert_violations(&[WrongRollbackReport], |transcript| add_event(transcript, 0, &event));
    assert_violations(&[WrongRollbackReport], |transcript| {
        transcript.members[0].rollbacks.push(Rollback { copied_ms: 0, stopped_ms: 80 })
    });
}

#[test]
fn lost_payment_needs_a_new_restart_event_before_the_end_of_the_feed() {
    let changes: [fn(&mut MemberTranscript); 3] = [
        |member| member.final_views.iter_mut().for_each(|view| _ = view.events.pop()),
        |member| member.feed_passes[0].empty_pages.push((create_exchange(0, 60), 2)),
        |member| {
            let events = member.get_final_events().iter().skip(3);
            let events = events.map(|event| (create_exchange(0, 15), event.clone())).collect();
            let lost_cursor = Some(create_exchange(0, 41));
            member.feed_passes.push(FeedPass { events, lost_cursor, ..FeedPass::default() });
        },
    ];
    for change in changes {
        assert_violations(&[UnreportedLoss], |transcript| {
            add_rollback(transcript, 0, 40);
            add_call(transcript, 45, CANCELLED, Operation::Lookup, Answer::NotFound);
            change(&mut transcript.members[0]);
        });
    }
}

#[test]
fn wrong_total_and_total_that_a_rollback_takes_back_are_found() {
    for (amount_minor, total_minor, expected) in
        [(2, 2, &[][..]), (2, 1, &[WrongTotal]), (3, 3, &[WrongTotal])]
    {
        assert_violations(expected, |transcript| {
            add_rollback(transcript, 0, 40);
            let payee = Some("member-1".into());
            let range = Item { payee, amount_minor, total_minor, ..Item::default() };
            transcript.members[0].feed_passes.push(FeedPass {
                events: vec![(
                    create_exchange(0, 15),
                    create_event("payment.unrecovered_range", range),
                )],
                empty_pages: Vec::new(),
                lost_cursor: Some(create_exchange(0, 41)),
            });
        });
    }
}

#[test]
fn balance_defects_are_found() {
    assert_violations(&[WrongBalance], |transcript| {
        transcript.members[0].balance_reads[0].balance.pending_out_minor = 1
    });
    assert_violations(&[BalanceDiffersFromFeed], |transcript| {
        transcript.members[0].balance_reads[0].balance.unreported_minor = 1
    });
}

#[test]
fn listing_and_receipt_defects_are_found() {
    assert_violations(&[WrongListing], |transcript| get_view(transcript).listing.clear());
    for item in [
        create_item(PAID, Status::Saved),
        create_item(CANCELLED, Status::Saved),
        create_item(CANCELLED, Status::Expired),
    ] {
        assert_violations(&[WrongListing], |transcript| get_view(transcript).listing.push(item));
    }
    assert_violations(&[WrongReceipt], |transcript| {
        get_view(transcript).receipts[0].1.amount_minor += 1
    });
    assert_violations(&[WrongReceipt], |transcript| get_view(transcript).receipts[0].2 = false);
}

#[test]
fn statement_defects_are_found() {
    let changes: [fn(&mut Vec<Statement>); 7] = [
        |statements| statements.clear(),
        |statements| statements[0].summary.number = 2,
        |statements| statements[0].summary.received_minor += 1,
        |statements| statements[0].entries.clear(),
        |statements| statements[0].entries[0].balance_minor += 1,
        |statements| statements[0].entries[0].sequence = Some(2),
        |statements| statements[0].entries[0].counterparty = None,
    ];
    for change in changes {
        assert_violations(&[WrongStatement], |transcript| {
            transcript.members[1]
                .final_views
                .iter_mut()
                .for_each(|view| change(&mut view.statements))
        });
    }
    assert_violations(&[WrongStatement], |transcript| {
        let summary = &mut get_view(transcript).statements[0].summary;
        (summary.received_minor, summary.sent_minor) = (3, 1);
    });
}

#[test]
fn ledger_defects_and_failed_recovery_are_found() {
    assert_violations(&[StaleRead], |transcript| transcript.ledger_reads[1].height = 9);
    assert_violations(&[FundsNotConserved], |transcript| {
        transcript.ledger_reads[1].data[0].settled_minor += 1
    });
    assert_violations(&[WrongDeposit], |transcript| transcript.members[0].deposited = 100);
    assert_violations(&[NoRecovery], |transcript| {
        transcript.recovery_failures.push("not ready".into())
    });
}

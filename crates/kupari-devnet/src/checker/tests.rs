//! Each check fails on a correct history with one defect.

use std::sync::Arc;
use std::time::{Duration, Instant};

use kupari_types::ledger::LedgerView;
use kupari_types::testing::TestNetwork;

use super::ViolationKind::*;
use super::*;
use crate::history::{Arrival, MemberHistory, MissingRange};
use crate::workload::References;
use crate::{MemberGroup, Report, Resources, ScheduledPayment, Workload, WorkloadOptions};

const DEPOSIT: u64 = 100;

fn create_observation(payment: u32, status: Status, sequence: u64, time_ms: u32) -> Observation {
    Observation { payment, status, sequence, requested_ms: time_ms, answered_ms: time_ms + 1 }
}

/// Member 0 pays 10 and then 20 to member 1, and 30 to member 2, with a gap in sequence numbers.
/// Payment `i` is scheduled at `10 * i` seconds, and arrives `100 * (i + 1)` ms later.
fn create_history() -> History {
    let rows = [(1, 10, 1), (1, 20, 2), (2, 30, 900)];
    let payments = rows.iter().zip(0..).map(|(&(payee, amount, _), index)| ScheduledPayment {
        offset_us: index * 10_000_000,
        payer: 0,
        payee,
        amount,
    });
    let references = References::Generated { byte_count: 16 };
    let workload = Arc::new(Workload { payments: payments.collect(), references });
    let membership = TestNetwork::new(3, DEPOSIT).membership;
    let initial_accounts =
        AccountList::from_view(&membership, &LedgerView::from_genesis(&membership));
    let member = MemberHistory {
        initial_balance: Some(DEPOSIT.into()),
        is_available: true,
        ..MemberHistory::default()
    };
    let final_accounts = initial_accounts.clone();
    let mut history = History {
        workload,
        members: vec![member; 3],
        initial_accounts,
        final_accounts,
        is_settled: true,
        has_ledger_stalled: false,
    };
    for ((payee, amount, sequence), index) in rows.into_iter().zip(0..) {
        history.members[0].observations.push(create_observation(index, Status::Queued, 0, 0));
        history.members[0].observations.push(create_observation(
            index,
            Status::Saved,
            sequence,
            10,
        ));
        history.members[usize::from(payee)].arrivals.push(Arrival {
            origin: Origin::Workload(index),
            payer: 0,
            sequence,
            amount,
            reference_hash: hash_reference(&history.workload.get_reference(index as usize)),
            time_us: u64::from(index) * 10_100_000 + 100_000,
        });
    }
    set_balances(&mut history, [40, 130, 130]);
    history
}

fn set_balances(history: &mut History, balances: [u128; 3]) {
    for (member, balance) in balances.into_iter().enumerate() {
        history.members[member].final_balance = Some(balance);
        history.final_accounts.data[member].settled_minor = balance;
    }
}

/// Leaves the last payment acknowledged, but unpaid.
fn leave_queued(history: &mut History) {
    history.members[0].observations.pop();
    history.members[2].arrivals.clear();
    set_balances(history, [70, 130, 100]);
}

#[track_caller]
fn assert_violations(expected: &[ViolationKind], change: impl FnOnce(&mut History)) {
    let mut history = create_history();
    change(&mut history);
    let verdict = check_history(&history);
    assert_eq!(verdict.keys().copied().collect::<Vec<_>>(), expected, "{verdict:#?}");
}

#[test]
fn correct_history_passes() {
    assert_violations(&[], |_| {});
    assert_violations(&[], |history| history.members[1].arrivals[0].origin = Origin::Anonymous);
}

#[test]
fn lost_payment_is_found() {
    assert_violations(&[Lost], |history| history.members[2].arrivals.clear());
    assert_violations(&[Lost], leave_queued);
}

#[test]
fn unfunded_or_unreachable_payment_is_not_lost() {
    assert_violations(&[], |history| {
        leave_queued(history);
        Arc::make_mut(&mut history.workload).payments[2].amount = 71;
    });
    assert_violations(&[], |history| {
        history.members[2].arrivals.clear();
        history.members[2].is_available = false;
    });
    assert_violations(&[], |history| {
        history.members[2].arrivals.clear();
        history.members[2].missing_ranges.push(MissingRange {
            payer: 0,
            sequences: 3..=900,
            amount: 30,
        });
    });
}

#[test]
fn open_payment_between_unavailable_members_may_or_may_not_settle() {
    for (balances, expected) in
        [([70, 130, 100], &[][..]), ([40, 130, 130], &[]), ([39, 130, 131], &[WrongSettledBalance])]
    {
        assert_violations(expected, |history| {
            leave_queued(history);
            set_balances(history, balances);
            (history.members[0].is_available, history.members[2].is_available) = (false, false);
        });
    }
}

#[test]
fn repeated_payment_is_found() {
    assert_violations(&[Duplicate, SequenceMismatch], |history| {
        let repeat = Arrival { sequence: 3, ..history.members[1].arrivals[0] };
        history.members[1].arrivals.push(repeat);
    });
}

#[test]
fn altered_payment_is_found() {
    assert_violations(&[Altered], |history| history.members[1].arrivals[0].amount += 1);
    assert_violations(&[Altered], |history| history.members[1].arrivals[0].reference_hash ^= 1);
    assert_violations(&[Altered], |history| history.members[1].arrivals[0].payer = 2);
    assert_violations(&[Altered], |history| {
        let arrival = history.members[2].arrivals.remove(0);
        history.members[1].arrivals.push(arrival);
    });
}

#[test]
fn unsent_or_refused_payment_is_found() {
    for origin in [Origin::Unknown, Origin::Anonymous, Origin::Workload(3)] {
        assert_violations(&[Unsent], |history| {
            let arrival = Arrival { origin, sequence: 3, ..history.members[1].arrivals[0] };
            history.members[1].arrivals.push(arrival);
        });
    }
    assert_violations(&[FailedButReceived], |history| {
        history.members[0].observations[1].status = Status::Refused
    });
}

#[test]
fn sequence_defects_are_found() {
    assert_violations(&[OutOfOrder], |history| history.members[1].arrivals.reverse());
    assert_violations(&[SequenceMismatch], |history| history.members[2].arrivals[0].sequence = 901);
    assert_violations(&[SequenceReused], |history| {
        history.members[0].observations[5].sequence = 1;
        history.members[2].arrivals[0].sequence = 1;
    });
}

#[test]
fn only_a_seal_renumbers_a_payment_and_only_a_pending_one() {
    for (seal_count, status, expected) in [
        (1, Status::Pending, &[][..]),
        (0, Status::Pending, &[SequenceMismatch]),
        (1, Status::Saved, &[SequenceMismatch]),
    ] {
        assert_violations(expected, |history| {
            history.final_accounts.data[0].seal_count = seal_count;
            let Observation { payment, requested_ms, .. } = history.members[0].observations[5];
            history.members[0].observations.push(create_observation(
                payment,
                status,
                899,
                requested_ms,
            ));
        });
    }
}

#[test]
fn status_may_move_backwards_only_between_concurrent_requests() {
    for (status, time_ms, expected) in [
        (Status::Queued, 11, &[][..]),
        (Status::Settled, 12, &[]),
        (Status::Pending, 12, &[StatusRegressed]),
        (Status::NotFound, 12, &[StatusRegressed]),
        (Status::Expired, 12, &[FailedButReceived, StatusRegressed]),
    ] {
        let observation = create_observation(0, status, 0, time_ms);
        assert_violations(expected, |history| history.members[0].observations.push(observation));
    }
}

#[test]
fn wrong_answers_and_balances_are_found() {
    assert_violations(&[UnexpectedResponse], |history| {
        history.members[0].unexpected_responses.push("409".into())
    });
    assert_violations(&[WrongBalance], |history| history.members[1].final_balance = Some(131));
    assert_violations(&[WrongBalance], |history| {
        (history.members[0].initial_balance, history.members[0].final_balance) = (Some(59), None);
        history.is_settled = false;
    });
    assert_violations(&[WrongSettledBalance], |history| {
        history.final_accounts = history.initial_accounts.clone()
    });
    assert_violations(&[LedgerStalled], |history| {
        history.final_accounts = history.initial_accounts.clone();
        history.has_ledger_stalled = true;
    });
}

#[test]
fn ledger_defects_are_found() {
    assert_violations(&[FundsNotConserved], |history| {
        history.final_accounts.data[0].bond_minor += 1
    });
    for (is_external, expected) in [(false, &[HonestMemberSlashed][..]), (true, &[])] {
        assert_violations(expected, |history| {
            history.members[2].is_external = is_external;
            let accounts = &mut history.final_accounts;
            accounts.data[2].status = ledger::Status::Slashed;
            accounts.forfeited_minor = std::mem::take(&mut accounts.data[2].bond_minor) - 1;
            accounts.data[0].rewarded_minor = 1;
        });
    }
}

#[test]
fn finality_runs_from_the_schedule_and_a_missing_payment_is_infinite() {
    let mut history = create_history();
    let report = Report::new(&history, Resources::default());
    assert_eq!((report.finality_ms.p50, report.finality_ms.p99), (200.0, 300.0));
    assert_eq!((report.window_p99_ms, report.worst_payer), (vec![100.0, 300.0], 0));
    leave_queued(&mut history);
    let report = Report::new(&history, Resources::default());
    assert_eq!((report.saved_count, report.unfinished_count), (2, 1));
    assert_eq!(
        [report.finality_ms.p99, report.worst_window_p99_ms, report.worst_payer_p99_ms],
        [f64::MAX; 3]
    );
}

#[test]
fn group_finality_separates_sent_received_and_internal_payments() {
    let groups = [vec![0, 1], vec![2]].map(|members| MemberGroup { name: String::new(), members });
    let report = Report::with_groups(&create_history(), Resources::default(), &groups);
    let maxima = report.groups.iter().map(|group| {
        [group.sent_finality_ms.max, group.received_finality_ms.max, group.internal_finality_ms.max]
    });
    assert_eq!(Vec::from_iter(maxima), [[300.0, 200.0, 200.0], [0.0, 300.0, 0.0]]);
}

#[test]
fn payment_to_an_offline_member_is_timed_apart_from_its_return() {
    let mut history = create_history();
    history.members[2].outages.push(15_000_000..20_250_000);
    let report = Report::new(&history, Resources::default());
    assert_eq!((report.offline_count, report.offline_finality_ms.max), (1, 50.0));
    assert_eq!(report.finality_ms.max, 200.0);
}

#[test]
fn later_outage_does_not_hide_a_payment_that_was_already_late() {
    let mut history = create_history();
    leave_queued(&mut history);
    history.members[2].outages.push(30_000_000..u64::MAX);
    let report = Report::new(&history, Resources::default());
    assert_eq!((report.offline_count, report.finality_ms.max), (0, f64::MAX));
}

#[test]
fn released_funds_of_a_closed_account_count_as_settled() {
    for (withdrawn, forfeited, expected) in [(40, 0, &[][..]), (39, 1, &[WrongSettledBalance])] {
        assert_violations(expected, |history| {
            let account = &mut history.final_accounts.data[0];
            account.status = ledger::Status::Closed;
            (account.settled_minor, account.withdrawn_minor) = (0, withdrawn);
            history.final_accounts.forfeited_minor = forfeited;
        });
    }
}

#[test]
#[ignore = "needs 4 GB; run it with --release"]
fn history_of_an_hour_at_peak_load_is_checked() {
    const MEMBER_COUNT: usize = 300;
    const HOUR_DEPOSIT: u64 = 1 << 50;
    let options = WorkloadOptions::new(6_000, Duration::from_secs(3_900));
    let workload = Arc::new(Workload::generate(&options, MEMBER_COUNT, u64::MAX).unwrap());
    let counts = workload.count_payments(MEMBER_COUNT);
    let mut members: Vec<_> = counts.into_iter().map(MemberHistory::with_capacity).collect();
    let mut balances = [u128::from(HOUR_DEPOSIT); MEMBER_COUNT];
    for (payment, index) in workload.payments().iter().zip(0..) {
        let ScheduledPayment { offset_us, payer, payee, amount } = *payment;
        let observations = &mut members[usize::from(payer)].observations;
        let sequence = observations.len() as u64 / 2 + 1;
        observations.push(create_observation(index, Status::Queued, 0, 0));
        observations.push(create_observation(index, Status::Saved, sequence, 10));
        members[usize::from(payee)].arrivals.push(Arrival {
            origin: Origin::Workload(index),
            reference_hash: hash_reference(&workload.get_reference(index as usize)),
            time_us: offset_us + 200_000 + amount % 200_000,
            payer,
            sequence,
            amount,
        });
        balances[usize::from(payer)] -= u128::from(amount);
        balances[usize::from(payee)] += u128::from(amount);
    }
    let membership = TestNetwork::new(MEMBER_COUNT, HOUR_DEPOSIT).membership;
    let initial_accounts =
        AccountList::from_view(&membership, &LedgerView::from_genesis(&membership));
    let mut final_accounts = initial_accounts.clone();
    for ((member, account), balance) in
        members.iter_mut().zip(&mut final_accounts.data).zip(balances)
    {
        (member.initial_balance, member.is_available) = (Some(HOUR_DEPOSIT.into()), true);
        (member.final_balance, account.settled_minor) = (Some(balance), balance);
    }
    let mut history = History {
        workload,
        members,
        initial_accounts,
        final_accounts,
        is_settled: true,
        has_ledger_stalled: false,
    };
    let start = Instant::now();
    let report = Report::new(&history, Resources::default());
    println!("{report}checked and summarized in {:.1?}", start.elapsed());
    assert_eq!((report.saved_count, report.violation_count), (23_400_000, 0));
    history.members[7].arrivals.remove(1_000);
    assert_eq!(check_history(&history).into_keys().collect::<Vec<_>>(), [Lost]);
}

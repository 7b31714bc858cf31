//! Atomic requests, and holds.

use std::time::Duration;

use kupari_client::api::{ErrorCode, FundsPolicy, NewPayment, Payment, PaymentStatus, WaitingOn};
use kupari_client::{MemberClient, NodeClient};

use super::payment_runs::pay_file;
use super::{LONG_WAIT, expect_problem, kill_leader};
use crate::harness::{Cluster, DEPOSIT, expect_success};
use crate::scenario::MEMBER;

async fn submit_group(client: &MemberClient, rows: &[NewPayment], wait: Duration) -> Vec<Payment> {
    let results = client.call(|node| node.submit_atomically(rows, wait)).await.unwrap();
    results.into_iter().map(|result| result.unwrap().payment).collect()
}

fn list_statuses(payments: Vec<Payment>) -> Vec<PaymentStatus> {
    payments.into_iter().map(|payment| payment.status).collect()
}

#[tokio::test]
async fn group_is_saved_in_one_batch_or_not_at_all() {
    let cluster = Cluster::start_uniform(3).await;
    let client = cluster.create_client(MEMBER);
    // The first two legs are funded.
    let create_legs = |prefix: &str, on_insufficient_funds| {
        [(2, 1), (3, 1), (2, DEPOSIT - 1)].map(|(payee, amount)| NewPayment {
            on_insufficient_funds,
            ..cluster.create_payment(&format!("{prefix}-{payee}-{amount}"), payee, amount)
        })
    };
    let refused =
        submit_group(&client, &create_legs("refused", FundsPolicy::Refuse), LONG_WAIT).await;
    assert_eq!(list_statuses(refused), [PaymentStatus::Refused; 3]);

    let legs = create_legs("cancelled", FundsPolicy::Queue);
    submit_group(&client, &legs, Duration::ZERO).await;
    client.call(|node| node.cancel_payment(&legs[1].id)).await.unwrap();
    assert_eq!(
        list_statuses(submit_group(&client, &legs, LONG_WAIT).await),
        [PaymentStatus::Cancelled; 3]
    );

    let late = ["late-a", "late-b"].map(|id| cluster.create_payment(id, 2, 1));
    assert_eq!(
        expect_problem(client.call(|node| node.cancel_payment("late-b")).await).0,
        ErrorCode::NotFound
    );
    assert_eq!(
        list_statuses(submit_group(&client, &late, LONG_WAIT).await),
        [PaymentStatus::Cancelled; 2]
    );

    let legs = create_legs("paid", FundsPolicy::Queue);
    let invalid = NewPayment { payee: "nobody".into(), ..legs[1].clone() };
    for (second_row, code, field) in [
        (invalid, ErrorCode::UnknownPayee, "payments[1].payee"),
        (legs[0].clone(), ErrorCode::InvalidField, "payments[1].id"),
        (NewPayment { hold: true, ..legs[1].clone() }, ErrorCode::InvalidField, "payments[1].hold"),
        (late[0].clone(), ErrorCode::IdConflict, "payments[1].atomic"),
    ] {
        let rows = [legs[0].clone(), second_row];
        let result = client.call(|node| node.submit_atomically(&rows, LONG_WAIT)).await;
        assert_eq!(expect_problem(result), (code, field.to_owned()));
    }
    for payment in submit_group(&client, &legs, Duration::ZERO).await {
        assert_eq!(
            (payment.waiting_on, payment.private.shortfall_minor),
            (Some(WaitingOn::Funds), 1)
        );
    }
    let mut changed = legs.clone();
    changed[2].memo = "changed".to_owned();
    for (rows, field) in [(&legs[..2], "payments[0].atomic"), (&changed, "payments[2].memo")] {
        let result = client.call(|node| node.submit_atomically(rows, Duration::ZERO)).await;
        assert_eq!(expect_problem(result), (ErrorCode::IdConflict, field.to_owned()));
    }
    kill_leader(&cluster, MEMBER).await;
    cluster.pay("funds", 2, MEMBER, 1).await;
    let payments = submit_group(&client, &legs, LONG_WAIT).await;
    assert!(payments.iter().all(|payment| payment.status.is_saved()), "{payments:?}");
    assert_eq!(client.call(NodeClient::get_balance).await.unwrap().saved_minor, 0);
}

#[tokio::test]
async fn hold_keeps_its_funds_until_it_is_released_or_cancelled() {
    let cluster = Cluster::start_uniform(3).await;
    let client = cluster.create_client(MEMBER);
    let submit_payment = async |request: &NewPayment, wait| {
        client.call(|node| node.submit_payment(request, wait)).await.unwrap().payment
    };
    let create_hold =
        |id, amount| NewPayment { hold: true, ..cluster.create_payment(id, 2, amount) };
    let [delivered, lost, unfunded] = [("delivered", DEPOSIT - 10), ("lost", 10), ("unfunded", 6)]
        .map(|(id, amount)| create_hold(id, amount));
    for (hold, expected) in [
        (&delivered, WaitingOn::Release),
        (&lost, WaitingOn::Release),
        (&unfunded, WaitingOn::Funds),
    ] {
        assert_eq!(submit_payment(hold, Duration::ZERO).await.waiting_on, Some(expected));
    }
    kill_leader(&cluster, MEMBER).await;
    let balance = client.call(NodeClient::get_balance).await.unwrap();
    assert_eq!(
        (balance.available_minor, balance.held_minor, balance.queued_minor),
        (0, DEPOSIT.into(), 6)
    );
    let refusable = NewPayment {
        on_insufficient_funds: FundsPolicy::Refuse,
        ..cluster.create_payment("refused", 3, 1)
    };
    assert_eq!(submit_payment(&refusable, LONG_WAIT).await.status, PaymentStatus::Refused);

    let [first, second] = ["first", "second"].map(|id| cluster.create_payment(id, 3, 4));
    submit_payment(&first, Duration::ZERO).await;
    submit_payment(&second, Duration::ZERO).await;
    client.call(|node| node.cancel_payment("lost")).await.unwrap();
    assert!(submit_payment(&first, LONG_WAIT).await.status.is_saved());
    assert_eq!(
        submit_payment(&unfunded, Duration::ZERO).await.waiting_on,
        Some(WaitingOn::Release)
    );
    expect_success(cluster.run_as_member(MEMBER, "release --id delivered").await);
    let payment = submit_payment(&delivered, LONG_WAIT).await;
    assert!(payment.status.is_saved() && payment.private.released_by.is_some(), "{payment:?}");
    assert_eq!(submit_payment(&second, Duration::ZERO).await.waiting_on, Some(WaitingOn::Funds));
}

#[tokio::test]
async fn atomic_run_pays_no_row_of_an_unfunded_file() {
    let cluster = Cluster::start(4).await;
    let rows =
        format!("id;payee;amount;invoice\na;member-1;1;A-1\nb;member-2;{};A-2\n", DEPOSIT / 100);
    let (is_success, output) =
        pay_file(&cluster, rows, "--yes --atomic --on-insufficient-funds refuse").await;
    assert!(
        !is_success && output.contains("0 saved (total 0.00), 0 scheduled, 2 failed"),
        "{output}"
    );
    let rows = "id;payee;amount;invoice\nc;member-1;1;A-3\nd;member-2;2;A-4\n";
    for _ in 0..2 {
        let (is_success, output) = pay_file(&cluster, rows, "--yes --atomic").await;
        assert!(is_success && output.contains("2 saved (total 3.00)"), "{output}");
    }
    let (is_success, output) =
        pay_file(&cluster, format!("{rows}e;member-3;4;A-5\n"), "--yes --atomic").await;
    assert!(
        !is_success && output.contains("2 saved (total 3.00), 0 scheduled, 1 failed"),
        "{output}"
    );
}

//! Priorities, scheduled payments, balances and the low-balance alert, across a failover.

use std::time::Duration;

use kupari_client::api::{
    ErrorCode, EventData, NewBalanceAlert, NewPayment, Payment, PaymentStatus, Priority, Timestamp,
    WaitingOn,
};
use kupari_client::{MemberClient, NodeClient};

use super::{LONG_WAIT, expect_problem, kill_leader};
use crate::harness::{Cluster, DEPOSIT, expect_success, wait_until};
use crate::scenario::{read_feed, select_saved};

async fn submit_payment(client: &MemberClient, request: &NewPayment, wait: Duration) -> Payment {
    client.call(|node| node.submit_payment(request, wait)).await.unwrap().payment
}

async fn list_saved_ids(client: &MemberClient) -> Vec<String> {
    select_saved(&read_feed(client, None).await).into_iter().map(|payment| payment.id).collect()
}

#[tokio::test]
async fn funds_go_to_the_oldest_payment_of_the_highest_priority() {
    let cluster = Cluster::start(4).await;
    let client = cluster.create_client(0);
    cluster.pay("drain", 0, 1, DEPOSIT - 30).await;
    for (id, priority, amount) in [
        ("low", Priority::Low, 100),
        ("normal-1", Priority::Normal, 100),
        ("too-large", Priority::High, 1_000),
        ("high-1", Priority::High, 100),
        ("normal-2", Priority::Normal, 100),
        ("high-2", Priority::High, 100),
    ] {
        let request = NewPayment { priority, ..cluster.create_payment(id, 1, amount) };
        let Payment { waiting_on, private, .. } =
            submit_payment(&client, &request, Duration::ZERO).await;
        assert_eq!((waiting_on, private.priority), (Some(WaitingOn::Funds), priority));
        assert_eq!(private.shortfall_minor, amount - 30);
    }
    let balance = client.call(NodeClient::get_balance).await.unwrap();
    assert_eq!((balance.shortfall_minor, balance.withdrawable_minor), (1_470, 0));

    let expected = ["drain", "high-1", "high-2", "normal-1", "normal-2", "low"];
    for count in 2..=expected.len() {
        if count == 4 {
            kill_leader(&cluster, 0).await;
        }
        cluster.pay(&format!("funds-{count}"), 2, 0, 100).await;
        let saved_ids = wait_until("another payment is saved", async || {
            Some(list_saved_ids(&client).await).filter(|ids| ids.len() >= count)
        });
        assert_eq!(saved_ids.await, expected[..count]);
    }
}

#[tokio::test]
async fn scheduled_payment_is_paid_once_when_it_is_due() {
    const DAY: Duration = Duration::from_secs(24 * 60 * 60);
    let cluster = Cluster::start(4).await;
    let client = cluster.create_client(0);
    let due_at = Timestamp::from_second(Timestamp::now().as_second() + 4).unwrap();
    let schedule =
        |id, time| NewPayment { process_after: Some(time), ..cluster.create_payment(id, 1, 700) };
    let (soon, later) = (schedule("soon", due_at), schedule("later", due_at + 30 * DAY));
    let invalid = NewPayment { expires_at: Some(due_at), ..soon.clone() };
    let result = client.call(|node| node.submit_payment(&invalid, Duration::ZERO)).await;
    assert_eq!(expect_problem(result), (ErrorCode::InvalidField, "expires_at".to_owned()));
    submit_payment(&client, &later, Duration::ZERO).await;
    submit_payment(&client, &soon, Duration::ZERO).await;

    kill_leader(&cluster, 0).await;
    assert!(submit_payment(&client, &soon, LONG_WAIT).await.status.is_saved());
    let events = read_feed(&client, None).await;
    assert!(events.len() == 1 && events[0].timestamp >= due_at, "{events:?}");

    let payment = submit_payment(&client, &later, Duration::ZERO).await;
    assert_eq!(payment.waiting_on, Some(WaitingOn::ProcessAfter));
    assert_eq!(payment.private.expires_at, Some(due_at + 31 * DAY));
    let balance = client.call(NodeClient::get_balance).await.unwrap();
    assert_eq!(balance.available_minor, u128::from(DEPOSIT - 700));
    assert_eq!(balance.withdrawable_minor, u128::from(DEPOSIT - 1_400));
    assert_eq!(balance.saved_unsettled_minor, -700);
    let cancelled = client.call(|node| node.cancel_payment("later")).await.unwrap();
    assert_eq!(cancelled.status, PaymentStatus::Cancelled);
    let later_events = read_feed(&client, Some(balance.cursor)).await;
    assert!(matches!(&later_events[..], [event] if event.data.get_type() == "payment.cancelled"));
}

#[tokio::test]
async fn low_balance_is_reported_once_until_it_is_restored() {
    let cluster = Cluster::start(4).await;
    let client = cluster.create_client(0);
    let inverted = Some(NewBalanceAlert { low_below_minor: 2, restored_at_minor: 1 });
    let result = client.call(|node| node.set_balance_alert(inverted)).await;
    assert_eq!(expect_problem(result), (ErrorCode::InvalidField, "restored_at_minor".to_owned()));
    let set_alert =
        async || expect_success(cluster.run_as_member(0, "balance --alert-below 10").await);
    assert!(set_alert().await.contains("not low: the alert starts below 10.00 and ends at 12.50"));

    let mut available = DEPOSIT;
    for (step, target) in [1_000, 999, 1_249, 10, 1_100, 1_250, 1_000, 5].into_iter().enumerate() {
        if step == 3 {
            kill_leader(&cluster, 0).await;
            assert!(set_alert().await.contains("LOW"));
        }
        let (payer, payee) = if target < available { (0, 1) } else { (1, 0) };
        cluster.pay(&step.to_string(), payer, payee, target.abs_diff(available)).await;
        wait_until("the balance changes", async || {
            let balance = client.call(NodeClient::get_balance).await.unwrap();
            (balance.saved_minor == target.into() && balance.unreported_minor == 0).then_some(())
        })
        .await;
        available = target;
    }
    let balance = client.call(|node| node.set_balance_alert(None)).await.unwrap();
    assert_eq!(balance.alert, None);

    let events = read_feed(&client, None).await;
    let crossings = events.iter().filter_map(|event| match &event.data {
        EventData::BalanceLow(it) | EventData::BalanceRestored(it) => {
            Some((event.data.get_type(), it.available_minor, it.level_minor))
        }
        _ => None,
    });
    let expected = [
        ("balance.low", 999, 1_000),
        ("balance.restored", 1_250, 1_250),
        ("balance.low", 5, 1_000),
    ];
    assert_eq!(crossings.collect::<Vec<_>>(), expected);
    cluster.up().await.unwrap();
    for node in cluster.list_member_nodes(0) {
        let page = cluster.create_node_client(node).get_events(None, 100, Duration::ZERO).await;
        assert_eq!(page.unwrap().data, events);
    }
}

#[tokio::test]
async fn command_line_schedules_a_payment_and_the_rows_of_a_run() {
    let cluster = Cluster::start(4).await;
    let arguments = "pay --payee member-1 --amount 1 --id a --invoice 88 --priority low \
                     --metadata order=7 --process-after 2999-01-01T00:00Z";
    let output = expect_success(cluster.run_as_member(0, arguments).await);
    assert!(output.starts_with("queued (scheduled for 2999-01-01T00:00:00Z)"), "{output}");

    let path = cluster.directory().join("run.csv");
    let text = "id,payee,amount,invoice,priority,process_after,metadata.order\n\
                a,member-1,1.00,88,low,2999-01-01T02:00+02:00,7\nb,member-2,2.00,89,high,,\n";
    std::fs::write(&path, text).unwrap();
    let output = expect_success(
        cluster.run_as_member(0, &format!("pay --yes --file {}", path.display())).await,
    );
    let expected = "1 saved (total 2.00), 1 scheduled, 0 failed, 0 unfinished; 1 were submitted";
    assert!(output.starts_with(expected), "{output}");
    let output = expect_success(cluster.run_as_member(0, "payments --invoice 89").await);
    assert!(output.lines().count() == 1 && output.contains("invoice \"89\""), "{output}");
}

/// The rows exceed both the body of one request and the remittances of one batch.
#[tokio::test]
async fn run_of_the_longest_texts_is_split_into_requests_and_batches() {
    const ROW_COUNT: usize = 4_000;
    let cluster = Cluster::start(4).await;
    cluster.pay("drain", 0, 1, DEPOSIT).await;
    let (long, short, value) = ("🚚".repeat(140), "🚚".repeat(35), "x".repeat(1_000));
    // Rows with one shipment, leg and amount would be duplicates.
    let create_row = |index: usize| {
        let leg = format!("{}{index:04}", "🚚".repeat(31));
        format!("{index},member-2,0.01,{long},{long},{index},{short},{leg},{value}\n")
    };
    let path = cluster.directory().join("run.csv");
    let header = "id,payee,amount,reference,memo,invoice,shipment,leg,metadata.key\n".to_owned();
    std::fs::write(&path, header + &(0..ROW_COUNT).map(create_row).collect::<String>()).unwrap();
    expect_success(
        cluster.run_as_member(0, &format!("pay --yes --wait 0s --file {}", path.display())).await,
    );

    cluster.pay("funds", 1, 0, DEPOSIT).await;
    let received = wait_until("the payee has every row", async || {
        Some(cluster.list_received(2).await).filter(|payments| payments.len() == ROW_COUNT)
    });
    for (index, payment) in received.await.into_iter().enumerate() {
        assert_eq!((payment.details.invoice, &payment.details.memo), (index.to_string(), &long));
    }
}

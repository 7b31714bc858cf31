//! `GET /v1/payments` and `kupari payments`.

use std::time::Duration;

use kupari_client::api::{
    Direction, ErrorCode, FundsPolicy, ListedPayment, NewPayment, Order, PaymentQuery,
    PaymentStatus,
};

use crate::harness::{Cluster, DEPOSIT, expect_success, wait_until};

/// Returns every result of member 0, in pages of two that come from each of its nodes in turn.
async fn list_payments(cluster: &Cluster, query: PaymentQuery) -> Vec<ListedPayment> {
    let client = cluster.create_client(0);
    let (mut query, mut payments) = (PaymentQuery { limit: Some(2), ..query }, Vec::new());
    for node in client.nodes().iter().cycle() {
        let page = client.call(|_| node.list_payments(&query)).await.unwrap();
        payments.extend(page.data);
        query.cursor = page.next_cursor;
        if query.cursor.is_none() {
            break;
        }
    }
    payments
}

async fn list_ids(cluster: &Cluster, query: PaymentQuery) -> String {
    let ids = list_payments(cluster, query).await.into_iter().map(|payment| payment.id.unwrap());
    ids.collect::<Vec<_>>().join(" ")
}

async fn submit_payment(cluster: &Cluster, payment: NewPayment) {
    let client = cluster.create_client(0);
    client.call(|node| node.submit_payment(&payment, Duration::ZERO)).await.unwrap();
}

fn filter_status(status: PaymentStatus) -> PaymentQuery {
    PaymentQuery { status: Some(status), ..PaymentQuery::default() }
}

async fn wait_for_ids(cluster: &Cluster, query: PaymentQuery, expected: &str) {
    let probe = async || (list_ids(cluster, query.clone()).await == expected).then_some(());
    wait_until(&format!("{query:?} lists {expected}"), probe).await;
}

#[tokio::test]
async fn every_filter_gives_the_same_pages_on_every_node() {
    let cluster = Cluster::start(4).await;
    let (client, all) = (cluster.create_client(0), PaymentQuery::default);
    cluster.pay("a", 0, 1, 10).await;
    cluster.pay("b", 2, 0, 20).await;
    wait_for_ids(&cluster, all(), "b a").await;
    client.call(|node| node.request_settlement()).await.unwrap();
    wait_for_ids(&cluster, filter_status(PaymentStatus::Settled), "b a").await;

    let reference = "Invoice 88, Jyväskylä".to_owned();
    let funded = NewPayment { reference: reference.clone(), ..cluster.create_payment("c", 2, 30) };
    submit_payment(&cluster, funded).await;
    let create_unfunded = |id| cluster.create_payment(id, 3, 2 * DEPOSIT);
    let saved = PaymentQuery { id: Some("c".to_owned()), ..all() };
    wait_until("c is saved", async || {
        list_payments(&cluster, saved.clone()).await[0].status.is_saved().then_some(())
    })
    .await;
    let on_insufficient_funds = FundsPolicy::Refuse;
    submit_payment(&cluster, NewPayment { on_insufficient_funds, ..create_unfunded("d") }).await;
    wait_for_ids(&cluster, filter_status(PaymentStatus::Refused), "d").await;
    for id in ["e", "f", "g", "h"] {
        submit_payment(&cluster, create_unfunded(id)).await;
    }
    client.call(|node| node.cancel_payment("e")).await.unwrap();

    let payments = list_payments(&cluster, all()).await;
    let incoming = &payments[6];
    assert_eq!((&*incoming.payer, &*incoming.payee), ("member-2", "member-0"));
    let time = Some(payments[5].timestamp);
    for (query, expected) in [
        (all(), "h g f e d c b a"),
        (PaymentQuery { order: Some(Order::Oldest), ..all() }, "a b c d e f g h"),
        (PaymentQuery { counterparty: Some("member-2".to_owned()), ..all() }, "c b"),
        (PaymentQuery { counterparty: Some("ledger".to_owned()), ..all() }, ""),
        (PaymentQuery { direction: Some(Direction::Incoming), ..all() }, "b"),
        (PaymentQuery { reference: Some(reference), ..all() }, "c"),
        (PaymentQuery { reference_contains: Some("JYVÄS".to_owned()), ..all() }, "c"),
        (PaymentQuery { since: time, ..all() }, "h g f e d c"),
        (PaymentQuery { until: time, ..all() }, "b a"),
        (filter_status(PaymentStatus::Queued), "h g f"),
        (filter_status(PaymentStatus::Cancelled), "e"),
    ] {
        assert_eq!(list_ids(&cluster, query.clone()).await, expected, "{query:?}");
    }
    let output = cluster.run_as_member(0, "payments --direction incoming").await;
    assert!(expect_success(output).contains("0.20 EUR from member-2"));

    for query in [
        PaymentQuery { counterparty: Some("member-9".to_owned()), ..all() },
        PaymentQuery { cursor: Some("00".to_owned()), ..all() },
        PaymentQuery { limit: Some(1_001), ..all() },
    ] {
        let error = client.call(|node| node.list_payments(&query)).await.unwrap_err();
        assert_eq!(error.code(), Some(ErrorCode::InvalidParameter), "{query:?}");
    }

    // Without a quorum, a funded payment stays pending.
    let mut nodes = cluster.list_nodes();
    nodes.retain(|node| node.member >= 2);
    cluster.kill(&nodes).unwrap();
    submit_payment(&cluster, cluster.create_payment("i", 1, 40)).await;
    wait_for_ids(&cluster, filter_status(PaymentStatus::Pending), "i").await;
}

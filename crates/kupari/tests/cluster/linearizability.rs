//! Calls that overlap each other, a slow commit or a change of leader.

use std::cell::Cell;
use std::time::{Duration, UNIX_EPOCH};

use futures_util::future::join_all;
use kupari_client::api::{ErrorCode, PaymentStatus};
use kupari_client::{NodeClient, NodeError};
use kupari_devnet::{NodeId, Target};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::sleep;

use crate::harness::{Cluster, DEPOSIT, wait_until};
use crate::preload::{InjectedFault, open_with_preload};
use crate::scenario::{MEMBER, create_uniform_options};

const PAYEE: u16 = 2;

async fn start_with_preload() -> (Cluster, NodeId) {
    let cluster = Cluster::create(&create_uniform_options(4, 3)).await;
    open_with_preload(&cluster).up().await.unwrap();
    let leader = cluster.wait_until_in_sync(MEMBER).await;
    (cluster, leader)
}

fn is_not_found<T>(result: &Result<T, NodeError>) -> bool {
    matches!(result, Err(NodeError::Api(problem)) if problem.code == ErrorCode::NotFound)
}

/// While the leader's thread is descheduled, a certificate can overtake its batch's log entry.
#[tokio::test]
async fn ids_that_are_repeated_at_a_descheduled_leader_are_paid_once() {
    const ID_COUNT: usize = 600;
    const CALLS_PER_ID: usize = 8;
    const ROW_COUNT: usize = 16;
    const CONNECTION_COUNT: usize = 100;
    let (cluster, leader) = start_with_preload().await;
    let create_payment = |index| cluster.create_payment(&format!("invoice-{index}"), PAYEE, 1);
    let payments: Vec<_> = (0..ID_COUNT).map(create_payment).collect();
    let (node, call_count) = (cluster.create_node_client(leader), Cell::new(0));
    let pacing = tokio::sync::Mutex::new(());
    let repeat_latest_payments = async || {
        while call_count.get() < ID_COUNT * CALLS_PER_ID {
            let turn = pacing.lock().await;
            sleep(Duration::from_millis(1)).await;
            drop(turn);
            let end = ID_COUNT.min(1 + call_count.replace(call_count.get() + 1) / CALLS_PER_ID);
            let rows = &payments[end.saturating_sub(ROW_COUNT)..end];
            if let Err(error) = node.submit_payments(rows, Duration::ZERO).await {
                assert!(error.is_retryable(), "{error}");
            }
        }
    };
    let fault = InjectedFault::start(&cluster, leader, "preempt");
    join_all((0..CONNECTION_COUNT).map(|_| repeat_latest_payments())).await;
    drop(fault);

    let client = cluster.create_client(MEMBER);
    client.call(|node| node.submit_payments(&payments, Duration::ZERO)).await.unwrap();
    cluster.pay("last", MEMBER, PAYEE, 1).await;
    let balance = client.call(|node| node.get_balance()).await.unwrap();
    assert_eq!(u128::from(DEPOSIT) - balance.saved_minor, ID_COUNT as u128 + 1);
}

/// The submission is delayed in a socket, as it could be in a proxy or on its way to the leader.
#[tokio::test]
async fn submission_that_arrives_after_its_cancellation_is_not_paid() {
    let cluster = Cluster::start_uniform(3).await;
    let leader = cluster.wait_until_in_sync(MEMBER).await;
    let follower = cluster.list_siblings(leader)[0];
    let url = cluster.get_url(follower);
    let payment = cluster.create_payment("delayed", PAYEE, 5);
    let body = serde_json::to_string(&payment).unwrap();
    let headers = format!(
        "POST /v1/payments HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {}\r\n\
         Connection: close\r\nContent-Length: {}\r\n\r\n",
        cluster.get_token(MEMBER),
        body.len()
    );
    let mut socket = TcpStream::connect(url.trim_start_matches("http://")).await.unwrap();
    socket.write_all(headers.as_bytes()).await.unwrap();

    let client = cluster.create_client(MEMBER);
    assert!(is_not_found(&client.call(|node| node.cancel_payment("delayed")).await));
    assert!(is_not_found(&client.call(|node| node.get_payment("delayed")).await));
    cluster.restart_and_wait(&[leader]).await;
    socket.write_all(body.as_bytes()).await.unwrap();
    socket.read_to_end(&mut Vec::new()).await.unwrap();

    let retry = client.call(|node| node.submit_payment(&payment, Duration::ZERO)).await.unwrap();
    assert_eq!(retry.payment.status, PaymentStatus::Cancelled);
    cluster.pay("later", MEMBER, PAYEE, 1).await;
    let balance = client.call(|node| node.get_balance()).await.unwrap();
    assert_eq!(balance.saved_minor, u128::from(DEPOSIT) - 1);
}

/// Looks `id` up until it exists. Returns the Unix time at which the last denied lookup began.
async fn find_last_denial_ms(node: &NodeClient, id: &str) -> i64 {
    let mut denial_ms = 0;
    wait_until("the payment exists", async || {
        let start_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as i64;
        let result = node.get_payment(id).await;
        if is_not_found(&result) {
            denial_ms = start_ms;
        }
        result.ok()
    })
    .await;
    denial_ms
}

#[tokio::test]
async fn lookup_does_not_deny_a_payment_whose_commit_is_slow() {
    let (cluster, _) = start_with_preload().await;
    let (client, nodes) = (cluster.create_client(MEMBER), cluster.list_member_nodes(MEMBER));
    let _faults: Vec<_> =
        nodes.iter().map(|&node| InjectedFault::start(&cluster, node, "slow-sync")).collect();
    for node in nodes {
        let request = cluster.create_payment(&format!("at-{node}"), PAYEE, 1);
        let node = cluster.create_node_client(node);
        let (submission, denial_ms) = tokio::join!(
            client.call(|node| node.submit_payment(&request, Duration::ZERO)),
            find_last_denial_ms(&node, &request.id)
        );
        let payment = submission.unwrap().payment;
        assert!(denial_ms <= payment.accepted_at.as_millisecond(), "{denial_ms}: {payment:?}");
    }
}

#[tokio::test]
async fn deposed_leader_does_not_report_the_end_of_the_feed() {
    let cluster = Cluster::start_uniform(3).await;
    let leader = cluster.wait_until_in_sync(MEMBER).await;
    let (deposed, no_wait) = (cluster.create_node_client(leader), Duration::ZERO);
    let cursor = deposed.get_events(Some("latest"), 1, no_wait).await.unwrap().next_cursor;
    let siblings = cluster.list_siblings(leader);
    let others = siblings.iter().copied().map(Target::Node).chain((1..4).map(Target::Member));
    cluster.partition(&[vec![Target::Node(leader)], others.collect()]).unwrap();
    let sibling = cluster.create_node_client(siblings[0]);
    let request = cluster.create_payment("after-failover", PAYEE, 1);
    wait_until("the new leader has saved the payment", async || {
        let submission = sibling.submit_payment(&request, Duration::from_secs(1)).await.ok()?;
        submission.payment.status.is_saved().then_some(())
    })
    .await;
    let error = deposed.get_events(Some(&cursor), 1, no_wait).await.unwrap_err();
    assert!(error.is_retryable(), "{error}");
}

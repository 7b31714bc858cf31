//! Two-node members, whose failover the other members arbitrate.

use std::time::Duration;

use kupari_client::api::{EventData, PaymentStatus, Status, WaitingOn};
use kupari_devnet::{DevnetOptions, NodeId, Target};

use crate::harness::{Cluster, DEPOSIT, create_options, wait_until};
use crate::scenario::read_feed;

const PAIR: u16 = 1;
const UNFUNDED_ID: &str = "unfunded";

impl Cluster {
    async fn queue_unfunded_payment(&self) {
        let (client, payment) =
            (self.create_client(PAIR), self.create_payment(UNFUNDED_ID, 0, DEPOSIT + 100));
        client.call(|node| node.submit_payment(&payment, Duration::ZERO)).await.unwrap();
        self.pay("after-queueing", PAIR, 0, 1).await;
    }

    /// Funds the cancelled payment, and returns its state once the pair could have paid it.
    async fn fund_cancelled_payment(&self) -> (PaymentStatus, Option<WaitingOn>) {
        self.pay("funding", 2, PAIR, 1_000).await;
        let client = self.create_client(PAIR);
        wait_until("the funds arrive", async || {
            let balance = client.call(|node| node.get_balance()).await.unwrap();
            (balance.saved_minor > DEPOSIT.into()).then_some(())
        })
        .await;
        self.pay("after-funding", PAIR, 0, 1).await;
        let payment = client.call(|node| node.get_payment(UNFUNDED_ID)).await.unwrap();
        (payment.status, payment.waiting_on)
    }

    async fn wait_until_sole_writer(&self, node: NodeId) {
        let writes_alone = |status: &Status| {
            status.ready && status.node.as_ref().is_some_and(|node| node.single_node)
        };
        self.wait_for_status(node, "writes alone", writes_alone).await;
    }
}

/// Without a ledger, any wait for a block would be endless.
#[tokio::test]
async fn each_node_may_fail_as_soon_as_the_previous_one_is_ready() {
    let options = DevnetOptions { block_interval: Duration::from_secs(30), ..create_options(4) };
    let cluster = Cluster::start_with(&options).await;
    cluster.kill_ledger().unwrap();
    for node in cluster.list_nodes() {
        let (member, counterparty) = (node.member, (node.member + 1) % 4);
        cluster.kill(&[node]).unwrap();
        cluster.pay(&format!("out-{member}-{}", node.replica), member, counterparty, 2).await;
        cluster.pay(&format!("in-{member}-{}", node.replica), counterparty, member, 1).await;
        cluster.restart_and_wait(&[node]).await;
    }
    assert_eq!(cluster.count_recoveries(PAIR).await, 0);
    cluster.assert_feeds_agree().await;
}

#[tokio::test]
async fn sole_writer_without_a_quorum_shows_no_change_to_its_queue() {
    let cluster = Cluster::start(4).await;
    cluster.queue_unfunded_payment().await;
    let writer = cluster.wait_until_in_sync(PAIR).await;
    cluster.kill(&cluster.list_siblings(writer)).unwrap();
    cluster.wait_until_sole_writer(writer).await;
    cluster.partition_members(&[&[PAIR], &[0, 2, 3]]);
    cluster.wait_for_reason(writer, "a quorum").await;

    let (client, payment) =
        (cluster.create_node_client(writer), cluster.create_payment("new", 0, 1));
    let (cancellation, submission) = tokio::join!(
        client.cancel_payment(UNFUNDED_ID),
        client.submit_payment(&payment, Duration::ZERO)
    );
    // The first page may end before the cancellation.
    let read_feed = async {
        let page = client.get_events(None, 100, Duration::ZERO).await?;
        assert!(!serde_json::to_string(&page).unwrap().contains(UNFUNDED_ID));
        client.get_events(Some(&page.next_cursor), 100, Duration::ZERO).await
    };
    let (lookup, feed) = tokio::join!(client.get_payment(UNFUNDED_ID), read_feed);
    for error in [cancellation.err(), submission.err(), lookup.err(), feed.err()] {
        assert!(error.as_ref().is_some_and(|error| error.is_retryable()), "{error:?}");
    }
    cluster.heal().unwrap();
    assert_eq!(cluster.fund_cancelled_payment().await, (PaymentStatus::Cancelled, None));
}

#[tokio::test]
async fn cancellation_that_is_lost_with_the_sole_writers_disk_is_reported_and_not_paid() {
    for has_backup in [false, true] {
        let cluster = Cluster::start(4).await;
        cluster.queue_unfunded_payment().await;
        let writer = cluster.wait_until_in_sync(PAIR).await;
        cluster.kill(&cluster.list_siblings(writer)).unwrap();
        cluster.wait_until_sole_writer(writer).await;
        cluster.copy_disks(&[writer]);
        let client = cluster.create_client(PAIR);
        client.call(|node| node.cancel_payment(UNFUNDED_ID)).await.unwrap();
        match has_backup {
            true => cluster.roll_back_disks(&[writer]),
            false => cluster.wipe(&[writer]).unwrap(),
        }
        cluster.restart_and_wait(&cluster.list_member_nodes(PAIR)).await;

        let expected = (PaymentStatus::Queued, Some(WaitingOn::Confirmation));
        assert_eq!(cluster.fund_cancelled_payment().await, expected);
        let events = read_feed(&client, None).await;
        assert!(events.iter().any(|event| matches!(event.data, EventData::RolledBack(_))));
    }
}

#[tokio::test]
async fn node_restored_while_its_sibling_is_cut_off_does_not_pay_a_cancelled_payment() {
    let cluster = Cluster::start(4).await;
    cluster.queue_unfunded_payment().await;
    let node = cluster.wait_until_in_sync(PAIR).await;
    let sibling = cluster.list_siblings(node)[0];
    cluster.copy_disks(&[node]);
    cluster.create_client(PAIR).call(|node| node.cancel_payment(UNFUNDED_ID)).await.unwrap();
    cluster.pause(&[sibling]).unwrap();
    cluster.roll_back_disks(&[node]);
    cluster.restart(&[node]).await.unwrap();
    // By then the node has read its register, and found that it may not continue.
    tokio::time::sleep(Duration::from_secs(3)).await;
    cluster.wait_for_reason(node, "to become reachable").await;

    cluster.resume(&[sibling]).unwrap();
    assert_eq!(cluster.fund_cancelled_payment().await, (PaymentStatus::Cancelled, None));
}

#[tokio::test]
async fn node_that_reaches_only_the_ledger_neither_writes_nor_reports_the_end_of_the_feed() {
    let cluster = Cluster::start(4).await;
    let node = cluster.wait_until_in_sync(PAIR).await;
    let client = cluster.create_node_client(node);
    let cursor = client.get_events(Some("latest"), 1, Duration::ZERO).await.unwrap().next_cursor;
    let others = cluster.list_nodes().into_iter().filter(|&other| other != node);
    cluster.partition(&[vec![Target::Node(node)], others.map(Target::Node).collect()]).unwrap();
    cluster.wait_until_sole_writer(cluster.list_siblings(node)[0]).await;
    cluster.pay("by-sibling", PAIR, 0, 1).await;

    let page = client.get_events(Some(&cursor), 1, Duration::ZERO).await;
    assert!(page.as_ref().is_err_and(|error| error.is_retryable()), "{page:?}");
    cluster.wait_for_reason(node, "a quorum: 1 members are connected").await;
    cluster.heal().unwrap();
    cluster.wait_until_in_sync(PAIR).await;
    assert_eq!(cluster.count_recoveries(PAIR).await, 0);
}

#[tokio::test]
async fn payments_resume_after_every_member_loses_a_node_and_again_after_the_others_restart() {
    let cluster = Cluster::start_uniform(2).await;
    let (lost, survivors): (Vec<_>, Vec<_>) = cluster
        .list_nodes()
        .into_iter()
        .partition(|node| u16::from(node.replica) == node.member % 2);
    cluster.kill(&lost).unwrap();
    for id in ["after-loss", "after-restart"] {
        for payer in 0..4 {
            cluster.pay(id, payer, (payer + 1) % 4, 1).await;
        }
        cluster.assert_feeds_agree().await;
        cluster.kill(&survivors).unwrap();
        cluster.restart(&survivors).await.unwrap();
    }
}

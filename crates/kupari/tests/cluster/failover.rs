//! One node of a member fails under load, and its siblings keep what it held.

mod duplicates;
mod pairs;
mod partial_failures;

use std::cell::Cell;
use std::time::Duration;

use futures_util::future::join_all;
use kupari_client::MemberClient;
use kupari_client::api::{Event, FundsPolicy, NewPayment, PaymentStatus, Status};
use kupari_devnet::{Coalition, DevnetOptions, NodeId, Target};
use kupari_protocol::PeerMessage;
use kupari_protocol::message::{AggregationMessage, Bundle};

use crate::harness::{Cluster, DEPOSIT, TIMEOUT, wait_until};
use crate::scenario::{
    FOREIGN_ID_PREFIX, MEMBER, create_uniform_options, read_feed, select_saved,
    test_two_and_three_nodes,
};

test_two_and_three_nodes!(
    killed_leader_rejoins_with_an_intact_old_or_empty_disk,
    paused_leader_neither_signs_nor_acknowledges,
    leader_without_siblings_is_replaced_or_writes_alone,
    id_sent_to_all_nodes_during_failover_pays_once,
);
#[cfg(target_os = "linux")]
test_two_and_three_nodes!(leader_is_replaced_by_a_new_machine);

#[derive(Clone, Copy, PartialEq)]
enum Disk {
    Intact,
    Old,
    Empty,
}

fn is_leading(status: &Status) -> bool {
    status.node.as_ref().is_some_and(|node| node.leading)
}

async fn killed_leader_rejoins_with_an_intact_old_or_empty_disk(replica_count: u8) {
    let cluster = Cluster::start_uniform(replica_count).await;
    let scenario = async || {
        for disk in [Disk::Intact, Disk::Old, Disk::Empty] {
            let node = cluster.wait_until_in_sync(MEMBER).await;
            if disk == Disk::Old {
                cluster.copy_disks(&[node]);
            }
            cluster.wait_for_payments(MEMBER).await;
            cluster.wait_until_in_sync(MEMBER).await;
            match disk {
                Disk::Intact => cluster.kill(&[node]).unwrap(),
                Disk::Old => cluster.roll_back_disks(&[node]),
                Disk::Empty => cluster.wipe(&[node]).unwrap(),
            }
            let successor = cluster.wait_for_payments(MEMBER).await;
            assert_write_quorum(&cluster, successor).await;
            let events = read_feed(&cluster.create_client(MEMBER), None).await;
            cluster.restart(&[node]).await.unwrap();
            assert_sole_writer_clears(&cluster).await;
            // Followers forward every call, so only a leader shows what its own disk holds.
            transfer_leadership(&cluster, node).await;
            for node in cluster.list_member_nodes(MEMBER) {
                assert_cursors_and_ids(&cluster, node, &events).await;
            }
        }
    };
    cluster.run_under_load(scenario).await;
    assert_eq!(cluster.count_recoveries(MEMBER).await, 0);
    cluster.assert_feeds_agree().await;
}

/// Asserts that a pair's `leader` writes alone, and that a three-node member's does not.
async fn assert_write_quorum(cluster: &Cluster, leader: NodeId) {
    let is_pair = cluster.list_siblings(leader).len() == 1;
    let status = cluster.create_node_client(leader).get_status().await.unwrap();
    assert_eq!(status.node.unwrap().single_node, is_pair);
    assert_eq!(status.warnings.iter().any(|warning| warning.contains("one node")), is_pair);
}

/// Asserts that, once all nodes are in sync, the status no longer names a single node.
async fn assert_sole_writer_clears(cluster: &Cluster) {
    let leader = cluster.wait_until_in_sync(MEMBER).await;
    let status = cluster.create_node_client(leader).get_status().await.unwrap();
    assert!(!status.node.unwrap().single_node);
    assert!(
        !status.warnings.iter().any(|warning| warning.contains("one node")),
        "{:?}",
        status.warnings
    );
}

/// The witnesses are out of reach, so writes wait for the returning node again while the register
/// still excludes it. Once it is promoted, the leader may lose its disk too.
#[tokio::test]
async fn either_node_of_a_pair_is_wiped_during_a_rejoin() {
    let cluster = Cluster::start_uniform(2).await;
    let scenario = async || {
        for is_leader_wiped in [false, true] {
            cluster.partition_from_siblings(cluster.wait_until_in_sync(MEMBER).await);
            let leader = wait_until("one node writes alone", async || {
                cluster.find_sole_writer(MEMBER).await
            })
            .await;
            assert_eq!(cluster.wait_for_payments(MEMBER).await, leader);
            cluster.partition_members(&[&[MEMBER], &[1, 2, 3]]);
            let follower = cluster.list_siblings(leader)[0];
            cluster.wait_for_reason(follower, "to vouch for this node").await;
            if is_leader_wiped {
                cluster.heal().unwrap();
                cluster.wait_until_ready(&[follower], TIMEOUT).await.unwrap();
            }
            let wiped = if is_leader_wiped { leader } else { follower };
            cluster.wipe(&[wiped]).unwrap();
            cluster.heal().unwrap();
            let survivor = cluster.wait_for_payments(MEMBER).await;
            assert_write_quorum(&cluster, survivor).await;
            // The second wipe comes as soon as the node answers, usually before it is in sync.
            cluster.restart(&[wiped]).await.unwrap();
            cluster.wait_for_status(wiped, "answers", |_| true).await;
            cluster.wipe(&[wiped]).unwrap();
            cluster.restart(&[wiped]).await.unwrap();
            cluster.wait_for_payments(MEMBER).await;
            assert_sole_writer_clears(&cluster).await;
        }
    };
    cluster.run_under_load(scenario).await;
    assert_eq!(cluster.count_recoveries(MEMBER).await, 0);
    cluster.assert_feeds_agree().await;
}

#[tokio::test]
async fn either_of_two_nodes_restarts_with_an_empty_disk_while_the_third_is_down() {
    let cluster = Cluster::start_uniform(3).await;
    let nodes = cluster.list_member_nodes(MEMBER);
    let scenario = async || {
        cluster.kill(&nodes[2..]).unwrap();
        for &node in &nodes[..2] {
            // The survivors exclude the third node once it has refused their next connection.
            tokio::time::sleep(Duration::from_secs(1)).await;
            cluster.wait_for_payments(MEMBER).await;
            cluster.wipe(&[node]).unwrap();
            cluster.restart_and_wait(&[node]).await;
        }
        cluster.restart_and_wait(&nodes[2..]).await;
    };
    cluster.run_under_load(scenario).await;
    assert_eq!(cluster.count_recoveries(MEMBER).await, 0);
}

/// The new machine has an empty disk and another loopback address, which only Linux provides.
#[cfg(target_os = "linux")]
async fn leader_is_replaced_by_a_new_machine(replica_count: u8) {
    use kupari_files::{AddressBook, read_json, write_json};
    use rustix::process::{Pid, Signal, kill_process};

    let cluster = Cluster::start_uniform(replica_count).await;
    let scenario = async || {
        cluster.wait_for_payments(MEMBER).await;
        let node = cluster.wait_until_in_sync(MEMBER).await;
        cluster.wipe(&[node]).unwrap();
        cluster.edit_config(node, |config| {
            config.peer_listen_address.set_ip([127, 0, 0, 2].into());
            let mut book: AddressBook = read_json(&config.address_book_file).unwrap();
            let addresses = book.0.get_mut(&config.member).unwrap();
            let address = config.peer_listen_address.to_string();
            addresses[usize::from(node.replica)] = address.parse().unwrap();
            write_json(&config.address_book_file, &book).unwrap();
        });
        let processes = cluster.list_nodes().into_iter().map(|node| cluster.get_process(node));
        for pid in processes.filter_map(|process| process.get_pid()) {
            kill_process(Pid::from_raw(pid as i32).unwrap(), Signal::HUP).unwrap();
        }
        cluster.wait_for_payments(MEMBER).await;
        cluster.restart(&[node]).await.unwrap();
        assert_sole_writer_clears(&cluster).await;
        transfer_leadership(&cluster, node).await;
        cluster.wait_for_payments(MEMBER).await;
    };
    cluster.run_under_load(scenario).await;
    assert_eq!(cluster.count_recoveries(MEMBER).await, 0);
    cluster.assert_feeds_agree().await;
}

/// Kills and restarts leaders until `node` leads with all nodes in sync.
async fn transfer_leadership(cluster: &Cluster, node: NodeId) {
    loop {
        let leader = cluster.wait_until_in_sync(MEMBER).await;
        if leader == node {
            return;
        }
        // The longest log wins the election, so the third node is made to lag.
        if let Some(&third) = cluster.list_siblings(leader).iter().find(|&&sibling| sibling != node)
        {
            cluster.partition_from_siblings(third);
            cluster.wait_for_payments(MEMBER).await;
        }
        cluster.kill(&[leader]).unwrap();
        cluster.heal().unwrap();
        cluster.wait_for_payments(MEMBER).await;
        cluster.restart(&[leader]).await.unwrap();
    }
}

/// Asserts that `node` continues the feed from a cursor among `events`, and knows their ids.
async fn assert_cursors_and_ids(cluster: &Cluster, node: NodeId, events: &[Event]) {
    let client = MemberClient::new(vec![cluster.create_node_client(node)], TIMEOUT);
    assert!(read_feed(&client, None).await.starts_with(events));
    let (earlier, later) = events.split_at(events.len() / 2);
    let cursor = earlier.last().unwrap().cursor.clone();
    assert!(read_feed(&client, Some(cursor)).await.starts_with(later));
    cluster.assert_retries_are_replayed(&client, &select_saved(events)).await;
}

/// The resumed node finds a client's payment and a Byzantine member's bundle in its sockets, and can learn
/// of its successor from nobody.
async fn paused_leader_neither_signs_nor_acknowledges(replica_count: u8) {
    let options = create_uniform_options(4, replica_count);
    let cluster =
        Cluster::start_with(&DevnetOptions { external_members: vec![3], ..options }).await;
    let mut byzantine = Coalition::start(&cluster).await.unwrap();
    let scenario = async || {
        cluster.wait_for_payments(MEMBER).await;
        let node = cluster.wait_until_in_sync(MEMBER).await;
        cluster.pause(&[node]).unwrap();
        // A witness sends its reply to the successor to every connected node of the member.
        let others = (0..3).map(Target::Member).collect();
        cluster.partition(&[vec![Target::Node(node), Target::Member(3)], others]).unwrap();
        assert_ne!(cluster.wait_for_payments(MEMBER).await, node);

        let bundle = Bundle { batches: vec![byzantine.sign_skip(0)] };
        let root = bundle.build_tree().root();
        byzantine
            .send_message(
                MEMBER,
                PeerMessage::Aggregation(AggregationMessage::Bundle(bundle.into())),
            )
            .await
            .unwrap();
        let distances = vec![Default::default(); cluster.membership().registry.account_count()];
        let report = kupari_protocol::message::LinkReport {
            distances,
            broadcast_delay_ms: 0,
            quality: Default::default(),
        };
        byzantine
            .send_message(
                MEMBER,
                AggregationMessage::LinkReport { report: report.into(), nonce: Some(0) }.into(),
            )
            .await
            .unwrap();
        cluster.kill_ledger().unwrap();
        let (client, payment) =
            (cluster.create_node_client(node), cluster.create_payment("x", 1, 7));
        let resume = async {
            tokio::time::sleep(Duration::from_millis(100)).await;
            cluster.resume(&[node]).unwrap();
        };
        let (result, ()) = tokio::join!(client.submit_payment(&payment, Duration::ZERO), resume);
        assert!(result.as_ref().is_err_and(|error| error.is_retryable()), "{result:?}");
        cluster.wait_for_status(node, "steps down", |status| !is_leading(status)).await;

        let answers = byzantine.take_answers();
        let is_acknowledgement = |answer: &(_, _)| {
            matches!(answer.1, PeerMessage::Aggregation(AggregationMessage::LinkReportAck(_)))
        };
        assert!(answers.iter().any(is_acknowledgement), "the node did not act as a leader");
        let is_endorsement = |answer: &(_, _)| matches!(answer.1, PeerMessage::Aggregation(AggregationMessage::Endorse { root: other, .. }) if other == root);
        assert!(!answers.iter().any(is_endorsement));
        cluster.restart_ledger().await.unwrap();
        cluster.heal().unwrap();
        cluster.wait_until_in_sync(MEMBER).await;
        cluster.wait_for_payments(MEMBER).await;
    };
    // The checker would report the payment "x" as unsent, had it arrived.
    cluster.run_under_load(scenario).await;
    assert_eq!(cluster.count_recoveries(MEMBER).await, 0);
    cluster.assert_no_double_spend(&byzantine).await;
}

/// Both sides of the split still reach their clients, all other members and, later, the ledger.
async fn leader_without_siblings_is_replaced_or_writes_alone(replica_count: u8) {
    let cluster = Cluster::start_uniform(replica_count).await;
    let scenario = async || {
        cluster.wait_for_payments(MEMBER).await;
        let node = cluster.wait_until_in_sync(MEMBER).await;
        cluster.kill_ledger().unwrap();
        cluster.partition_from_siblings(node);
        let leader = match replica_count {
            2 => {
                wait_until("one node writes alone", async || cluster.find_sole_writer(MEMBER).await)
                    .await
            }
            _ => {
                cluster.wait_for_reason(node, "to become reachable").await;
                wait_until("a sibling leads", async || {
                    cluster.find_leader(MEMBER).await.filter(|&leader| leader != node)
                })
                .await
            }
        };
        cluster.wait_for_payments(MEMBER).await;
        cluster.restart_ledger().await.unwrap();
        assert_write_quorum(&cluster, leader).await;

        let excluded = if leader == node { cluster.list_siblings(node)[0] } else { node };
        cluster.wait_for_reason(excluded, "to become reachable").await;
        let (client, payment) =
            (cluster.create_node_client(excluded), cluster.create_payment("x", 1, 7));
        let result = client.submit_payment(&payment, Duration::ZERO).await;
        assert!(result.as_ref().is_err_and(|error| error.is_retryable()), "{result:?}");
        assert!(client.get_balance().await.is_err());
        cluster.heal().unwrap();
        assert_sole_writer_clears(&cluster).await;
        cluster.wait_for_payments(MEMBER).await;
    };
    cluster.run_under_load(scenario).await;
    assert_eq!(cluster.count_recoveries(MEMBER).await, 0);
}

async fn id_sent_to_all_nodes_during_failover_pays_once(replica_count: u8) {
    const CLIENT_COUNT: u16 = 8;
    let cluster = Cluster::start_uniform(replica_count).await;
    let (is_finished, retried_count) = (Cell::new(false), Cell::new(0));
    let run_client = async |client_index: u16| {
        let mut requests = Vec::new();
        while !is_finished.get() {
            let id = format!("{FOREIGN_ID_PREFIX}{client_index}-{}", requests.len());
            // A refusal is as final as a payment, and is decided in the entry that accepts it.
            let amount = if client_index.is_multiple_of(4) { 2 * DEPOSIT } else { 10 };
            let request = NewPayment {
                on_insufficient_funds: FundsPolicy::Refuse,
                ..cluster.create_payment(&id, 1 + client_index % 3, amount)
            };
            let attempt_count = submit_to_all_nodes(&cluster, &request).await;
            retried_count.set(retried_count.get() + usize::from(attempt_count > 1));
            requests.push(request);
        }
        requests
    };
    let fail_leaders = async {
        for should_kill in [true, false, true] {
            cluster.wait_for_payments(MEMBER).await;
            let (node, earlier_count) =
                (cluster.wait_until_in_sync(MEMBER).await, retried_count.get());
            if should_kill { cluster.kill(&[node]) } else { cluster.pause(&[node]) }.unwrap();
            assert_ne!(cluster.wait_for_payments(MEMBER).await, node);
            if should_kill {
                cluster.restart(&[node]).await.unwrap();
            } else {
                let has_retried = async || (retried_count.get() > earlier_count).then_some(());
                wait_until("an id spans the failover", has_retried).await;
                cluster.resume(&[node]).unwrap();
            }
        }
        cluster.wait_until_in_sync(MEMBER).await;
        is_finished.set(true);
    };
    let scenario = async || tokio::join!(join_all((0..CLIENT_COUNT).map(run_client)), fail_leaders);
    let requests = cluster.run_under_load(scenario).await.0.concat();

    cluster.assert_feeds_agree().await;
    let client = cluster.create_client(MEMBER);
    let submissions = client.call(|node| node.submit_payments(&requests, Duration::ZERO)).await;
    for (request, submission) in requests.iter().zip(submissions.unwrap()) {
        let submission = submission.unwrap();
        assert!(submission.replayed);
        assert_eq!(submission.payment.status.is_saved(), request.amount_minor < DEPOSIT);
    }
}

/// Sends `request` to all nodes at once, repeatedly, until one reports a final status. Returns the
/// number of attempts.
async fn submit_to_all_nodes(cluster: &Cluster, request: &NewPayment) -> usize {
    const WAIT: Duration = Duration::from_millis(250);
    let (mut attempt_count, mut accepted_count) = (0, 0);
    wait_until("a node reports a final status", async || {
        attempt_count += 1;
        let calls = cluster.list_member_nodes(MEMBER).into_iter().map(async |node| {
            let client = cluster.create_node_client(node).with_timeout(WAIT);
            let result = client.submit_payment(request, WAIT).await;
            result.inspect_err(|error| assert!(error.is_retryable(), "{error}")).ok()
        });
        let submissions: Vec<_> = join_all(calls).await.into_iter().flatten().collect();
        accepted_count += submissions.iter().filter(|submission| !submission.replayed).count();
        assert!(accepted_count <= 1, "{} was accepted twice", request.id);
        let is_final = |status: PaymentStatus| status.is_saved() || status.is_failed();
        submissions
            .iter()
            .any(|submission| is_final(submission.payment.status))
            .then_some(attempt_count)
    })
    .await
}

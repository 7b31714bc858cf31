//! No node of a member is a voter, so the member recovers from the other members.

use std::time::Duration;

use kupari_client::api::{
    ErrorCode, MemberStatus, NewPayment, Payment, PaymentStatus, RefusalReason, WaitingOn,
};
use kupari_devnet::{DevnetOptions, NodeId};

use crate::harness::{Cluster, TIMEOUT, create_options, wait_until};
use crate::retrying_load::RetryingLoad;
use crate::scenario::{
    MEMBER, create_retry, create_uniform_options, read_feed, test_two_and_three_nodes,
};

test_two_and_three_nodes!(
    member_restarts_and_crashes_again_during_recovery,
    member_continues_without_a_node_that_is_declared_lost,
    restored_queue_is_not_paid_again_when_every_disk_is_rolled_back,
    history_and_ids_come_back_when_every_disk_is_wiped,
    status_lists_the_payments_that_an_offline_payee_has_not_returned,
    status_names_a_silent_quorum_and_a_stale_ledger,
);

async fn member_restarts_and_crashes_again_during_recovery(replica_count: u8) {
    let cluster = Cluster::start_uniform(replica_count).await;
    let nodes = cluster.list_member_nodes(MEMBER);
    let scenario = async || {
        cluster.wait_for_payments(MEMBER).await;
        cluster.kill(&nodes).unwrap();
        cluster.wait_for_payments(1).await;
        cluster.partition_members(&[&[MEMBER]]);
        cluster.restart(&nodes).await.unwrap();
        for &node in &nodes {
            // Only one node of a pair dials the other members.
            let reason =
                if replica_count == 2 { "a quorum" } else { "a quorum: 1 members are connected" };
            cluster.wait_for_reason(node, reason).await;
        }
        if replica_count == 2 {
            assert_eq!(cluster.find_leader(MEMBER).await, None);
        } else {
            let status = cluster.wait_for_member_status(MEMBER, "answers", |_| true).await;
            assert!(!status.accepting && !status.endorsing);
        }
        cluster.restart(&nodes).await.unwrap();
        cluster.heal().unwrap();
        cluster.wait_for_payments(MEMBER).await;
        cluster.wait_until_in_sync(MEMBER).await;
    };
    cluster.run_under_load(scenario).await;
    assert!(cluster.count_recoveries(MEMBER).await > 0);
    cluster.assert_feeds_agree().await;
}

#[tokio::test]
async fn network_restarts_twice_and_the_second_time_during_recovery() {
    let cluster = Cluster::start(4).await;
    let scenario = async || {
        cluster.wait_for_payments(MEMBER).await;
        cluster.kill_all().unwrap();
        cluster.partition_members(&[&[0, 1], &[2, 3]]);
        cluster.start_missing_processes().await.unwrap();
        for node in cluster.list_nodes() {
            // A leader does not count the pair on its side, which has no leader without a quorum.
            let reason = ["a quorum: 1 members are connected, and 3", "a quorum"]
                [usize::from(node.member % 2)];
            cluster.wait_for_reason(node, reason).await;
        }
        cluster.kill_all().unwrap();
        cluster.up().await.unwrap();
        cluster.wait_for_payments(MEMBER).await;
    };
    cluster.run_under_load(scenario).await;
    for member in 0..4 {
        assert!(cluster.count_recoveries(member).await > 0);
    }
    cluster.assert_feeds_agree().await;
}

async fn member_continues_without_a_node_that_is_declared_lost(replica_count: u8) {
    let cluster = Cluster::start_uniform(replica_count).await;
    let scenario = async || {
        cluster.wait_for_payments(MEMBER).await;
        let lost = cluster.wait_until_in_sync(MEMBER).await;
        let survivors = cluster.list_siblings(lost);
        cluster.kill(&cluster.list_member_nodes(MEMBER)).unwrap();
        cluster.wipe(&[lost]).unwrap();
        cluster.restart(&survivors).await.unwrap();
        let reason = format!("node {} to become reachable or be declared lost", lost.replica);
        for &node in &survivors {
            cluster.wait_for_reason(node, &reason).await;
        }
        for &node in &survivors {
            cluster.edit_config(node, |config| config.lost_replicas.push(lost.replica));
            cluster.restart(&[node]).await.unwrap();
            if survivors.last() != Some(&node) {
                cluster.wait_for_reason(node, "to be configured with the node list").await;
            }
        }
        cluster.wait_for_payments(MEMBER).await;
        cluster.wait_until_ready(&survivors, TIMEOUT).await.unwrap();
    };
    cluster.run_under_load(scenario).await;
    assert!(cluster.count_recoveries(MEMBER).await > 0);
    cluster.assert_feeds_agree().await;
}

async fn restored_queue_is_not_paid_again_when_every_disk_is_rolled_back(replica_count: u8) {
    let cluster = Cluster::start_uniform(replica_count).await;
    let nodes = cluster.list_member_nodes(MEMBER);
    let copy_unfinished_payments = async || {
        cluster.wait_for_payments(MEMBER).await;
        let events = read_feed(&cluster.create_client(MEMBER), None).await;
        cluster.partition_members(&[&[MEMBER]]);
        let has_backlog =
            |status: &MemberStatus| status.pending_count > 0 && status.queued_count > 20;
        cluster.wait_for_member_status(MEMBER, "has queued payments", has_backlog).await;
        cluster.copy_disks(&nodes);
        cluster.heal().unwrap();
        cluster.wait_for_payments(MEMBER).await;
        events
    };
    let early_events = cluster.run_under_load(copy_unfinished_payments).await;
    let (client, payments) = (cluster.create_client(MEMBER), cluster.list_saved(MEMBER).await);
    let late_cursor = read_feed(&client, None).await.pop().unwrap().cursor;
    cluster.roll_back_disks(&nodes);
    recover_under_load(&cluster, &payments).await;

    assert!(read_feed(&client, None).await.starts_with(&early_events));
    let result = client.call(|node| node.get_events(Some(&late_cursor), 1, Duration::ZERO)).await;
    assert_eq!(result.unwrap_err().code(), Some(ErrorCode::UnknownCursor));
}

async fn history_and_ids_come_back_when_every_disk_is_wiped(replica_count: u8) {
    let cluster = Cluster::start_uniform(replica_count).await;
    cluster.run_under_load(async || cluster.wait_for_payments(MEMBER).await).await;
    let payments = cluster.list_saved(MEMBER).await;
    cluster.wipe(&cluster.list_member_nodes(MEMBER)).unwrap();
    recover_under_load(&cluster, &payments).await;

    let (client, payment) = (cluster.create_client(MEMBER), &payments[0]);
    let call = client.call(|node| node.get_receipt(&payment.payer, payment.sequence.unwrap()));
    assert_eq!(call.await.unwrap().id.as_ref(), Some(&payment.id));
}

/// Restarts the member under a new load, and retries its earlier `payments` as soon as it accepts
/// any, which is before its payees have returned their ids.
async fn recover_under_load(cluster: &Cluster, payments: &[Payment]) {
    let client = cluster.create_client(MEMBER);
    let retries: Vec<_> = payments.iter().map(create_retry).collect();
    let scenario = async || {
        cluster.wait_for_payments(1).await;
        let nodes = cluster.list_member_nodes(MEMBER);
        let retry = wait_until("the retries are accepted", async || {
            let node = cluster.create_node_client(nodes[0]);
            node.submit_payments(&retries, Duration::ZERO).await.ok()
        });
        let (restart, submissions) = tokio::join!(cluster.restart(&nodes), retry);
        restart.unwrap();
        assert!(submissions.iter().all(Result::is_ok), "{submissions:?}");
        cluster.wait_for_payments(MEMBER).await;
    };
    cluster.run_under_load(scenario).await;
    assert!(cluster.count_recoveries(MEMBER).await > 0);
    cluster.assert_feeds_agree().await;
    cluster.assert_retries_are_replayed(&client, payments).await;
}

async fn status_lists_the_payments_that_an_offline_payee_has_not_returned(replica_count: u8) {
    let cluster =
        Cluster::start_without_receipt_backup(&create_uniform_options(4, replica_count)).await;
    let (client, nodes) = (cluster.create_client(MEMBER), cluster.list_member_nodes(MEMBER));
    let scenario = async |load: &RetryingLoad| {
        let to_online = cluster.pay("to-online", MEMBER, 1, 100).await;
        let to_offline = cluster.pay("to-offline", MEMBER, 3, 30).await;
        cluster.wait_for_payments(MEMBER).await;
        let pause = load.drain(MEMBER).await;
        let payments = cluster.list_saved(MEMBER).await.into_iter();
        let lost_payments = payments.filter(|payment| payment.payee == to_offline.payee);
        let lost_amount: u64 = lost_payments.map(|payment| payment.amount_minor).sum();
        cluster.kill(&cluster.list_member_nodes(3)).unwrap();
        cluster.wipe(&nodes).unwrap();
        drop(pause);
        cluster.restart_without_abstention(MEMBER).await;

        let has_one_range = |status: &MemberStatus| status.unrecovered.len() == 1;
        let status = cluster.wait_for_member_status(MEMBER, "lacks one range", has_one_range).await;
        let range = &status.unrecovered[0];
        assert_eq!((&range.payee, range.amount_minor), (&to_offline.payee, lost_amount));
        let sequence = to_offline.sequence.unwrap();
        assert!((range.first_sequence..=range.last_sequence).contains(&sequence));
        let warnings = client.call(|node| node.get_status()).await.unwrap().warnings;
        assert!(warnings.iter().any(|warning| warning.contains("unrecovered")), "{warnings:?}");
        cluster.assert_retries_are_replayed(&client, &[to_online]).await;

        // The retry outlasts a reconciliation and a failover, while payments to other members pass it.
        let retry = create_retry(&to_offline);
        client.call(|node| node.submit_payment(&retry, Duration::ZERO)).await.unwrap();
        let leader = cluster.wait_until_in_sync(MEMBER).await;
        cluster.restart(&[leader]).await.unwrap();
        client.call(|node| node.get_payment(&retry.id)).await.unwrap();
        // It is still queued, so the failure of a cancellation is not permanent.
        let leader = cluster.create_node_client(cluster.wait_until_in_sync(MEMBER).await);
        let error = leader.cancel_payment(&retry.id).await.unwrap_err();
        let names_the_hold = error.to_string().contains("whether it has paid this id");
        assert!(error.is_retryable() && names_the_hold, "{error}");
        client.call(|node| node.reconcile_payee(&retry.payee)).await.unwrap();
        let leader = cluster.wait_until_in_sync(MEMBER).await;
        cluster.restart(&[leader]).await.unwrap();
        cluster.pay("later", MEMBER, 1, 5).await;
        let held = client.call(|node| node.get_payment(&retry.id)).await.unwrap();
        let expected = (PaymentStatus::Queued, Some(WaitingOn::Recovery));
        assert_eq!((held.status, held.waiting_on), expected);

        cluster.restart_and_wait(&cluster.list_member_nodes(3)).await;
        assert_eq!(cluster.pay(&retry.id, MEMBER, 3, 30).await.sequence, Some(sequence));
    };
    cluster.run_under_retrying_load(scenario).await;
}

/// Without a copy, nobody else knows a withdrawal's id, so its retry cannot be told from a new withdrawal.
#[tokio::test]
async fn late_retry_of_an_unrecovered_payment_is_refused_until_it_is_reconciled() {
    let cluster = Cluster::start_without_receipt_backup(&create_options(4)).await;
    let (client, nodes) = (cluster.create_client(MEMBER), cluster.list_member_nodes(MEMBER));
    let withdraw = async |id: &str, amount| {
        let request =
            NewPayment { payee: "ledger".into(), ..cluster.create_payment(id, 1, amount) };
        client.call(|node| node.submit_payment(&request, TIMEOUT)).await.unwrap().payment
    };
    assert!(withdraw("first", 30).await.status.is_saved());
    cluster.wipe(&nodes).unwrap();
    cluster.restart_and_wait(&nodes).await;
    let larger = NewPayment {
        payee: "ledger".into(),
        ..cluster.create_payment("above-the-lost-sum", 1, 31)
    };
    let requests = [cluster.create_payment("to-a-member", 1, 30), larger];
    for result in client.call(|node| node.submit_payments(&requests, Duration::ZERO)).await.unwrap()
    {
        assert_eq!(result.unwrap().payment.waiting_on, Some(WaitingOn::Confirmation));
    }
    client.call(|node| node.confirm_payment("above-the-lost-sum")).await.unwrap();
    let retry = withdraw("first", 30).await;
    assert_eq!(retry.refusal_reason, Some(RefusalReason::PossibleDuplicate), "{retry:?}");
    assert!(withdraw("above-the-lost-sum", 31).await.status.is_saved());

    client.call(|node| node.reconcile_payee("ledger")).await.unwrap();
    cluster
        .wait_for_member_status(MEMBER, "lists no range", |status| status.unrecovered.is_empty())
        .await;
    cluster.pay("to-a-member", MEMBER, 1, 30).await;
    assert!(withdraw("second", 30).await.status.is_saved());
    assert!(withdraw("first", 30).await.status.is_failed());
}

async fn status_names_a_silent_quorum_and_a_stale_ledger(replica_count: u8) {
    let closing_window = Some(Duration::from_secs(8));
    let options = DevnetOptions { closing_window, ..create_uniform_options(4, replica_count) };
    let (cluster, node) = (Cluster::start_with(&options).await, NodeId::new(MEMBER, 0));
    let silent_nodes = [2, 3].map(|member| cluster.list_member_nodes(member)).concat();
    let scenario = async || {
        cluster.wait_for_payments(MEMBER).await;
        cluster.pause(&silent_nodes).unwrap();
        cluster.wait_for_reason(node, "a quorum: 2 members are connected, and 3 are needed").await;
        cluster.resume(&silent_nodes).unwrap();
        cluster.wait_for_payments(MEMBER).await;

        cluster.kill_ledger().unwrap();
        cluster.wait_for_reason(node, "a ledger block younger than half the closing window").await;
        cluster.restart_ledger().await.unwrap();
        cluster.wait_for_payments(MEMBER).await;
    };
    cluster.run_under_load(scenario).await;
}

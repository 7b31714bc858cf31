//! Disk losses that would split a payer's locks for good, or certify two headers at one index.

use axum::http::StatusCode;
use kupari_client::api::MemberStatus;
use kupari_devnet::Coalition;

use kupari_types::Header;

use super::stall::start_proxy;
use super::*;
use crate::harness::DEPOSIT;
use crate::scenario::create_uniform_options;

/// Returns the index of the locked header, which `is_expected`.
async fn wait_for_lock(
    cluster: &Cluster,
    holder: u16,
    payer: u16,
    is_expected: impl Fn(&Header) -> bool,
) -> u64 {
    let probe = async || {
        let state = read_state(cluster, NodeId::new(holder, 0));
        let header = state.get_lock(AccountId(payer.into()))?.header();
        is_expected(header).then_some(header.index)
    };
    wait_until(&format!("member {holder} holds the lock"), probe).await
}

async fn wait_for_connections(cluster: &Cluster, member: u16, expected_count: u16) {
    let is_expected = |status: &MemberStatus| status.connected_member_count == expected_count;
    cluster.wait_for_member_status(member, "has the links of its side", is_expected).await;
}

#[tokio::test]
async fn payer_whose_locks_split_pays_again_and_closes_with_all_its_funds() {
    let (payer, payee, amount) = (0, 1, DEPOSIT / 2);
    let cluster = Cluster::start_uniform(1).await;
    cluster.partition_members(&[&[payer, payee], &[2, 3]]);
    wait_for_connections(&cluster, payer, 2).await;
    let (client, payment) =
        (cluster.create_client(payer), cluster.create_payment("forgotten", payee, amount));
    client.call(|node| node.submit_payment(&payment, Duration::ZERO)).await.unwrap();
    let index = wait_for_lock(&cluster, payee, payer, Header::has_payments).await;
    let nodes = cluster.list_member_nodes(payer);
    cluster.wipe(&nodes).unwrap();
    cluster.partition_members(&[&[payer, 2, 3], &[payee]]);
    cluster.restart(&nodes).await.unwrap();
    // The disk may still show a lock on the skip of the first start.
    wait_for_lock(&cluster, 2, payer, |header| header.is_skip() && header.index == index).await;
    cluster.heal().unwrap();

    // The seal executes the forgotten payment, and its payee returns the id.
    wait_for_settled_balance(&cluster, payee, DEPOSIT + amount).await;
    assert_eq!(cluster.pay("forgotten", payer, payee, amount).await.sequence, Some(1));
    assert_eq!(cluster.list_received(payee).await.len(), 1);
    cluster.pay("next", payer, 2, 7).await;
    execute_transaction(&cluster, payer, &Transaction::CloseAccount).await.unwrap();
    let account =
        wait_for_account(&cluster, payer, "released", |account| account.released > 0).await;
    assert_eq!(account.released, (DEPOSIT - amount - 7).into());
    assert_eq!((account.generation, account.is_slashed), (2, false));
}

#[tokio::test]
async fn consecutive_disk_losses_give_a_double_spender_one_certificate() {
    let options = DevnetOptions { external_members: vec![6], ..create_uniform_options(7, 1) };
    let cluster = Cluster::create(&options).await;
    // Once the cheater is overdue, members 0 and 1 request a handover, which would retire the
    // forgotten shares. The proxy rejects their transactions.
    let choose_status =
        |path: &str| (path == "/v1/transactions").then_some(StatusCode::SERVICE_UNAVAILABLE);
    let proxy_url = start_proxy(cluster.ledger_url(), choose_status).await;
    for member in [0, 1] {
        cluster.edit_config(NodeId::new(member, 0), |config| config.ledger_url = proxy_url.clone());
    }
    cluster.up().await.unwrap();
    let mut byzantine = Coalition::start(&cluster).await.unwrap();
    let first = byzantine.sign_payment(2, DEPOSIT).await.unwrap();
    let second = byzantine.sign_payment(4, DEPOSIT).await.unwrap();
    for (member, other) in [(0, 1), (1, 0)] {
        // Otherwise the member would pass its lock on.
        cluster.partition_members(&[&[member], &[other, 2, 3, 4, 5]]);
        wait_for_connections(&cluster, member, 2).await;
        let answers = byzantine.collect_answers(vec![first.clone()], &[member]).await.unwrap();
        assert!(answers.certificate.signers.contains(AccountId(member.into())));
        let nodes = cluster.list_member_nodes(member);
        cluster.wipe(&nodes).unwrap();
        cluster.heal().unwrap();
        cluster.restart(&nodes).await.unwrap();
        let votes = |status: &MemberStatus| {
            status.endorsing
                && (status.connected_member_count, status.abstained_payer_count) == (7, 1)
        };
        cluster.wait_for_member_status(member, "endorses every honest payer", votes).await;
    }
    // Otherwise members 2 and 3 would pass `first` to members 4 and 5 after `finish_delay_ms`.
    cluster.partition_members(&[&[2, 3], &[0, 1, 4, 5]]);
    for member in [2, 3] {
        wait_for_connections(&cluster, member, 3).await;
    }
    // The abstentions must outlast the 42 blocks within which an honest payer names a later one.
    let overdue_height = cluster.ledger().get_view().await.unwrap().height + 44;
    wait_for_view(&cluster, "the cheater is overdue", |view| view.height >= overdue_height).await;
    // With the two forgotten shares, these three are a quorum.
    let answers = byzantine.collect_answers(vec![first], &[2, 3]).await.unwrap();
    assert_eq!(answers.certificate.signers.len(), 3);
    let answers = byzantine.collect_answers(vec![second], &[0, 1, 4, 5]).await.unwrap();
    assert_eq!(answers.objections.into_keys().collect::<Vec<_>>(), [0, 1]);
    assert!(answers.certificate.verify(cluster.membership()).is_err());
}

#[tokio::test]
async fn operator_ends_an_abstention_that_leaves_no_quorum() {
    let cluster = Cluster::start_uniform(1).await;
    let nodes = [0, 1].map(|member| cluster.list_member_nodes(member)).concat();
    cluster.wipe(&nodes).unwrap();
    cluster.restart(&nodes).await.unwrap();
    let has_count = |count| move |status: &MemberStatus| status.abstained_payer_count == count;
    for member in [0, 1] {
        cluster.wait_for_member_status(member, "abstains", has_count(4)).await;
    }
    let status = String::from_utf8(cluster.run_as_member(0, "status").await.stdout).unwrap();
    assert!(status.contains("kupari end-abstention"), "{status}");
    assert!(!cluster.run_as_member(0, "end-abstention").await.status.success());
    assert!(cluster.run_as_member(0, "end-abstention --yes").await.status.success());
    cluster.wait_for_member_status(1, "votes without its operator", has_count(0)).await;
    kill_members(&cluster, [3]);
    cluster.pay("with-both-votes", 1, 2, 5).await;
}

//! Members leave, are voted out and dissolve the network, while the others pay.

use std::time::Duration;

use kupari_devnet::{DevnetOptions, NodeId};
use kupari_types::AccountId;
use kupari_types::ledger::api::Account;

use crate::harness::*;

const BOND: u128 = 100_000_000;

async fn start_cluster(member_count: usize, closing_window: Duration) -> Cluster {
    let (closing_window, settlement_interval) = (Some(closing_window), Duration::from_secs(2));
    Cluster::start_with(&DevnetOptions {
        closing_window,
        settlement_interval,
        ..create_options(member_count)
    })
    .await
}

async fn wait_for_bond(cluster: &Cluster, member: usize) -> Account {
    wait_until("the bond has returned", async || {
        let account = cluster.ledger().get_accounts().await.unwrap().data.remove(member);
        (account.bond_minor == 0 && account.settled_minor == 0).then_some(account)
    })
    .await
}

/// Has each of `payers` pay the next one without a pause, while `scenario` runs. Asserts that each
/// payment arrives exactly once.
async fn run_under_load(cluster: &Cluster, payers: &[u16], scenario: impl AsyncFnOnce()) {
    let is_finished = std::cell::Cell::new(false);
    let run_client = async |(&payer, &payee): (&u16, &u16)| {
        let mut ids = Vec::new();
        while !is_finished.get() {
            ids.push(format!("load-{}", ids.len()));
            cluster.pay(&ids[ids.len() - 1], payer, payee, 1).await;
        }
        let received_ids = wait_until("the payee has every payment", async || {
            let payments = cluster.list_received(payee).await.into_iter();
            let payments = payments.filter(|payment| payment.payer == cluster.get_name(payer));
            Some(Vec::from_iter(payments.filter_map(|it| it.id))).filter(|it| it.len() >= ids.len())
        });
        assert_eq!(received_ids.await, ids);
    };
    let clients = payers.iter().zip(payers.iter().cycle().skip(1)).map(run_client);
    tokio::join!(futures_util::future::join_all(clients), async {
        scenario().await;
        is_finished.set(true);
    });
}

#[tokio::test]
async fn one_member_leaves_and_a_vanished_one_is_voted_out_while_the_others_pay() {
    let cluster = start_cluster(5, Duration::from_secs(20)).await;
    let directory = cluster.directory().to_str().unwrap();
    let opening_wallet = cluster.ledger().get_accounts().await.unwrap().data[3].wallet_minor;
    cluster.pay("to-leaver", 0, 3, 70).await;
    run_under_load(&cluster, &[0, 1, 2], async || {
        cluster.kill(&cluster.list_member_nodes(4)).unwrap();
        for arguments in ["--member 4 --evict", "--member 3"] {
            let command = ["devnet", "remove-member", "--directory", directory];
            expect_success(run_kupari(command.into_iter().chain(arguments.split(' '))).await);
        }
        // Three of the first five are no quorum, and the pair has only new witnesses.
        cluster.kill(&cluster.list_member_nodes(3)).unwrap();
        cluster.kill(&[cluster.find_leader(1).await.unwrap_or(NodeId::new(1, 0))]).unwrap();
        cluster.pay("after-failover", 1, 0, 5).await;
    })
    .await;

    let payment = cluster.pay("after", 0, 2, 9).await;
    let export =
        format!("receipt export --payer member-0 --sequence {}", payment.sequence.unwrap());
    let receipt_file = cluster.directory().join("receipt.json");
    std::fs::write(&receipt_file, expect_success(cluster.run_as_member(0, &export).await)).unwrap();
    let (receipt, genesis) =
        (receipt_file.to_str().unwrap(), cluster.genesis_file().to_str().unwrap());
    expect_success(run_kupari(["receipt", "verify", receipt, "--genesis", genesis]).await);

    for (member, inflow) in [(3, 70), (4, 0)] {
        let account = wait_for_bond(&cluster, member).await;
        assert_eq!(account.returned_bond_minor, BOND);
        assert_eq!(account.wallet_minor, opening_wallet + u128::from(DEPOSIT) + inflow + BOND);
    }
    let status = expect_success(cluster.run_as_member(0, "member status").await);
    assert!(
        status.contains("committee: member-0, member-1, member-2\n  a quorum is 3"),
        "{status}"
    );
}

#[tokio::test]
async fn owner_signs_offline_and_the_node_key_can_no_longer_close_or_vote() {
    let cluster = Cluster::start(4).await;
    let get_path = |name: &str| cluster.directory().join(name).to_str().unwrap().to_owned();
    let (key_file, request, genesis) =
        (get_path("owner.key"), get_path("leave.json"), get_path("genesis.json"));
    let key = expect_success(run_kupari(["keys", "generate", "--key-file", &key_file]).await);
    expect_success(cluster.run_as_member(3, &format!("member set-owner-key {}", key.trim())).await);
    for command in ["close --yes", "member leave --yes", "member evict member-0"] {
        let error = expect_failure(cluster.run_as_member(3, command).await);
        assert!(error.contains("owner key"), "{error}");
    }

    expect_success(
        cluster.run_as_member(3, &format!("member leave --yes --output {request}")).await,
    );
    let submit =
        ["member", "submit", &request, "--genesis", &genesis, "--ledger-url", cluster.ledger_url()];
    assert!(expect_failure(run_kupari(submit).await).contains("not signed"));
    let sign =
        ["member", "sign", &request, "--genesis", &genesis, "--owner-key", &key_file, "--yes"];
    assert!(expect_success(run_kupari(sign).await).contains("member-3 closes its account"));
    for _ in 0..2 {
        expect_success(run_kupari(submit).await);
    }
    wait_until("the member has left", async || {
        let (_, membership) = cluster.fetch_membership().await.unwrap();
        (!membership.committee.contains(AccountId(3))).then_some(())
    })
    .await;
    cluster.down().unwrap();
    cluster.up().await.unwrap();
    cluster.pay("after-restart", 1, 2, 5).await;
}

#[tokio::test]
async fn last_member_dissolves_a_network_without_a_quorum() {
    let cluster = start_cluster(4, Duration::from_secs(5)).await;
    let opening_wallet = cluster.ledger().get_accounts().await.unwrap().data[0].wallet_minor;
    cluster.pay("last", 1, 0, 70).await;
    wait_until("the payee has it", async || cluster.list_received(0).await.pop()).await;
    (1..4).for_each(|member| cluster.kill(&cluster.list_member_nodes(member)).unwrap());
    let error = expect_failure(cluster.run_as_member(0, "member dissolve --yes").await);
    assert!(error.contains("two closing windows"), "{error}");
    expect_success(cluster.run_as_member(0, "member leave --yes").await);
    wait_until("the network is dissolved", async || {
        cluster.run_as_member(0, "member dissolve --yes").await.status.success().then_some(())
    })
    .await;
    for (member, balance) in [(0, DEPOSIT + 70), (1, DEPOSIT - 70), (2, DEPOSIT)] {
        let account = wait_for_bond(&cluster, member).await;
        assert_eq!(account.wallet_minor, opening_wallet + u128::from(balance) + BOND);
    }
}

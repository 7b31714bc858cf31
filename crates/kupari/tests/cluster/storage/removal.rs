//! Data directories that are removed or replaced while their process runs.

use std::fs;
use std::process::Command;
use std::time::Duration;

use kupari_client::api::PaymentStatus;

use super::TWO_NODE_MEMBER;
use crate::harness::{Cluster, DEPOSIT, expect_success, wait_until};

#[tokio::test]
async fn payment_accepted_after_the_directories_were_removed_survives_a_restart() {
    let cluster = Cluster::start(4).await;
    let (nodes, client) =
        (cluster.list_member_nodes(TWO_NODE_MEMBER), cluster.create_client(TWO_NODE_MEMBER));
    cluster.pay("before", TWO_NODE_MEMBER, 2, 5).await;
    for &node in &nodes {
        let directory = cluster.get_process(node).get_data_directory();
        // A node that notices a removal in progress would make it fail.
        fs::rename(&directory, directory.with_extension("removed")).unwrap();
        fs::remove_dir_all(directory.with_extension("removed")).unwrap();
    }
    let unfunded = cluster.create_payment("after", 2, 2 * DEPOSIT);
    client.call(|node| node.submit_payment(&unfunded, Duration::ZERO)).await.unwrap();
    let log = cluster.get_process(nodes[0]).read_log_tail(1_000);
    assert!(log.contains("was removed by another process"), "{log}");

    cluster.restart_and_wait(&nodes).await;
    let payment = client.call(|node| node.get_payment("after")).await.unwrap();
    assert_eq!(payment.status, PaymentStatus::Queued);
}

#[tokio::test]
async fn ledger_stops_when_its_directory_is_replaced_with_a_copy() {
    let cluster = Cluster::start(1).await;
    let ledger = cluster.get_ledger_process();
    let directory = ledger.get_data_directory();
    let run_shell = |script: &str| {
        let mut command = Command::new("sh");
        expect_success(
            command
                .args(["-ec", script])
                .current_dir(directory.parent().unwrap())
                .output()
                .unwrap(),
        );
    };
    // The pause keeps the ledger from seeing the instant at which the directory is missing.
    let pid = ledger.get_pid().unwrap();
    run_shell(&format!("kill -STOP {pid}; mv data moved; cp -R moved data; kill -CONT {pid}"));
    wait_until("the ledger exits", async || ledger.get_pid().is_none().then_some(())).await;
    let log = ledger.read_log_tail(1);
    assert!(log.contains("was removed or replaced by another process"), "{log}");
}

#[tokio::test]
async fn ledger_rewrites_removed_files() {
    let cluster = Cluster::start(1).await;
    let run_deposit = async |id| {
        expect_success(cluster.run_as_member(0, &format!("deposit --amount 1 --id {id}")).await)
    };
    run_deposit("a").await;
    for name in ["state", "settlements/1.settlement"] {
        let path = cluster.get_ledger_process().get_data_directory().join(name);
        wait_until("the file exists", async || fs::remove_file(&path).ok()).await;
        wait_until("the file is back", async || path.exists().then_some(())).await;
    }
    cluster.restart_ledger().await.unwrap();
    run_deposit("a").await;
    let view = cluster.ledger().get_view().await.unwrap();
    assert_eq!(view.accounts[0].deposited, u128::from(DEPOSIT) + 100);
}

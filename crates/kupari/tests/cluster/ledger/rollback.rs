//! The ledger is started from an older or empty data directory.

use std::fs;

use kupari_types::Digest;

use super::*;
use crate::harness::{DEPOSIT, expect_failure};
use crate::scenario::copy_directory;

const TOP_UP: u64 = 500;

/// Returns a cluster in which member 0 has spent a deposit that the ledger's `old` copy lacks. The
/// ledger is down, and its data directory has been renamed to `latest`.
async fn spend_deposit_and_remove_ledger_data() -> Cluster {
    let cluster = Cluster::start(4).await;
    let data_directory = cluster.get_ledger_process().get_data_directory();
    cluster.kill_ledger().unwrap();
    copy_directory(&data_directory, &cluster.directory().join("old"));
    cluster.restart_ledger().await.unwrap();
    let deposit = Transaction::Deposit { id: Digest::default(), amount: TOP_UP };
    execute_transaction(&cluster, 0, &deposit).await.unwrap();
    cluster.pay("spent", 0, 1, DEPOSIT + TOP_UP).await;
    cluster.kill_ledger().unwrap();
    fs::rename(&data_directory, cluster.directory().join("latest")).unwrap();
    cluster
}

fn restore_ledger_data(cluster: &Cluster) {
    let data_directory = cluster.get_ledger_process().get_data_directory();
    cluster.kill_ledger().unwrap();
    fs::remove_dir_all(&data_directory).unwrap();
    fs::rename(cluster.directory().join("latest"), data_directory).unwrap();
}

async fn restart_ledger_and_settle(cluster: &Cluster) {
    cluster.restart_ledger().await.unwrap();
    run_json_as_member(cluster, 1, &["settle"]).await;
    wait_for_settled_balance(cluster, 1, 2 * DEPOSIT + TOP_UP).await;
}

async fn assert_ledger_fails(cluster: &Cluster) {
    let config_file = cluster.get_ledger_process().get_config_file();
    let run = run_kupari(["ledger", "run", "--config", config_file.to_str().unwrap()]);
    let error = expect_failure(tokio::time::timeout(TIMEOUT, run).await.unwrap());
    assert!(error.contains("data_directory lacks block"), "{error}");
}

#[tokio::test]
async fn ledger_with_an_empty_or_old_directory_stops_until_it_is_restored() {
    let cluster = spend_deposit_and_remove_ledger_data().await;
    let process = cluster.get_ledger_process();
    assert_ledger_fails(&cluster).await;
    fs::remove_dir_all(process.get_data_directory()).unwrap();
    copy_directory(&cluster.directory().join("old"), &process.get_data_directory());
    assert_ledger_fails(&cluster).await;

    // No node has to prove the rollback again.
    cluster.pause(&cluster.list_nodes()).unwrap();
    assert_ledger_fails(&cluster).await;
    cluster.resume(&cluster.list_nodes()).unwrap();
    restore_ledger_data(&cluster);
    restart_ledger_and_settle(&cluster).await;
}

#[tokio::test]
async fn restarted_nodes_ignore_a_fork_that_lacks_a_spent_deposit() {
    let cluster = spend_deposit_and_remove_ledger_data().await;
    let nodes = kill_members(&cluster, 0..4);
    let heights = nodes.iter().map(|&node| read_state(&cluster, node).ledger().height);
    let height = heights.max().unwrap();
    cluster.restart_ledger().await.unwrap();
    wait_for_view(&cluster, "the fork is longer", |it| it.height > height).await;
    cluster.restart(&nodes).await.unwrap();

    cluster.pay("refund", 1, 0, TOP_UP).await;
    cluster.pay("spent-again", 0, 1, TOP_UP).await;
    let client = cluster.create_client(0);
    let balance = client.call(|node| node.get_balance()).await.unwrap();
    assert!(balance.saved_minor == 0 && balance.ledger_height <= height, "{balance:?}");

    // The operator chooses the restored chain over the fork, whose views the nodes now hold.
    restore_ledger_data(&cluster);
    let config_file = cluster.get_ledger_process().get_config_file();
    let time_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis();
    let config = fs::read_to_string(&config_file).unwrap();
    fs::write(config_file, format!("{config}ignore_views_until_ms = {time_ms}\n")).unwrap();
    restart_ledger_and_settle(&cluster).await;
}

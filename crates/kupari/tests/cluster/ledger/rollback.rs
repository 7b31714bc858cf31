//! The ledger is started from an older or empty data directory, and its mirror from an empty one.

use std::fs;

use kupari_devnet::LedgerRole;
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
    empty_mirror(&cluster).await;
    cluster
}

async fn empty_mirror(cluster: &Cluster) {
    cluster.wipe_role(LedgerRole::Mirror).unwrap();
    cluster.restart_role(LedgerRole::Mirror).await.unwrap();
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
    empty_mirror(&cluster).await;
    assert_ledger_fails(&cluster).await;

    // No node has to prove the rollback again.
    cluster.pause(&cluster.list_nodes()).unwrap();
    assert_ledger_fails(&cluster).await;
    cluster.resume(&cluster.list_nodes()).unwrap();
    restore_ledger_data(&cluster);
    empty_mirror(&cluster).await;
    restart_ledger_and_settle(&cluster).await;
}

#[tokio::test]
async fn restarted_nodes_stop_a_longer_fork_that_lacks_only_empty_blocks() {
    let cluster = Cluster::start(4).await;
    let data_directory = cluster.get_ledger_process().get_data_directory();
    cluster.kill_ledger().unwrap();
    copy_directory(&data_directory, &cluster.directory().join("old"));
    cluster.restart_ledger().await.unwrap();
    let backup_height = cluster.ledger().get_view().await.unwrap().height;
    for node in cluster.list_nodes() {
        let client = cluster.create_node_client(node);
        wait_until("the node has a block that the backup lacks", async || {
            client.get_status().await.ok()?.node.filter(|node| node.ledger_height > backup_height)
        })
        .await;
    }
    let nodes = kill_members(&cluster, 0..4);
    let height = cluster.ledger().get_view().await.unwrap().height;
    cluster.kill_ledger().unwrap();
    fs::remove_dir_all(&data_directory).unwrap();
    copy_directory(&cluster.directory().join("old"), &data_directory);
    empty_mirror(&cluster).await;
    cluster.restart_ledger().await.unwrap();
    let deposit = Transaction::Deposit { id: Digest::default(), amount: TOP_UP };
    execute_transaction(&cluster, 0, &deposit).await.unwrap();
    let is_longer = |view: &LedgerView| view.height > height && view.settlement_count > 0;
    wait_for_view(&cluster, "the fork is longer", is_longer).await;
    cluster.kill_ledger().unwrap();

    cluster.restart(&nodes).await.unwrap();
    assert_ledger_fails(&cluster).await;
    cluster.pay("during", 0, 1, 1).await;
    let balance = cluster.create_client(0).call(|node| node.get_balance()).await.unwrap();
    assert!(balance.ledger_height <= height, "{balance:?}");
    let config_file = cluster.get_ledger_process().get_config_file();
    let output = run_kupari(["ledger", "restore", "--config", config_file.to_str().unwrap()]).await;
    assert!(expect_failure(output).contains("data_directory forks from the members' chain"));
    fs::remove_dir_all(&data_directory).unwrap();
    empty_mirror(&cluster).await;
    run_restore(&cluster).await;
    // The fork's deposit is gone together with its id.
    execute_transaction(&cluster, 0, &deposit).await.unwrap();
    run_json_as_member(&cluster, 0, &["settle"]).await;
    wait_for_settled_balance(&cluster, 0, DEPOSIT + TOP_UP - 1).await;
}

/// Runs `kupari ledger restore`, starts the ledger, and returns the summary.
async fn run_restore(cluster: &Cluster) -> Value {
    let config_file = cluster.get_ledger_process().get_config_file();
    let arguments = ["ledger", "restore", "--config", config_file.to_str().unwrap()];
    let summary = tokio::time::timeout(TIMEOUT, run_json_command(&arguments)).await.unwrap();
    cluster.restart_ledger().await.unwrap();
    summary
}

#[tokio::test]
async fn ledger_without_any_backup_is_restored_from_restarted_nodes() {
    const DEPOSIT_COMMAND: [&str; 5] = ["deposit", "--amount", "5.00", "--id", "top-up"];
    let cluster = Cluster::start(4).await;
    run_json_as_member(&cluster, 0, &DEPOSIT_COMMAND).await;
    run_json_as_member(&cluster, 2, &["withdraw", "--amount", "0.07"]).await;
    run_json_as_member(&cluster, 2, &["settle"]).await;
    wait_for_settled_balance(&cluster, 2, DEPOSIT - 7).await;
    let before = cluster.ledger().get_view().await.unwrap();
    wait_for_observed_block(&cluster, 2, before.height).await;
    cluster.pay("unsettled", 0, 1, DEPOSIT + TOP_UP).await;
    cluster.kill_ledger().unwrap();
    fs::remove_dir_all(cluster.get_ledger_process().get_data_directory()).unwrap();
    empty_mirror(&cluster).await;
    cluster.restart(&kill_members(&cluster, 0..4)).await.unwrap();

    assert_eq!(run_restore(&cluster).await["discarded_block_count"], 0);
    run_json_as_member(&cluster, 0, &DEPOSIT_COMMAND).await;
    // Nobody asks for this settlement.
    wait_for_settled_balance(&cluster, 1, 2 * DEPOSIT + TOP_UP).await;
    let after = cluster.ledger().get_view().await.unwrap();
    assert!(after.may_follow(&before) && after.settlement_count > before.settlement_count);
    let get_funds = |account: &AccountView| (account.wallet, account.deposited, account.withdrawn);
    assert!(after.accounts.iter().map(get_funds).eq(before.accounts.iter().map(get_funds)));
}

async fn lose_both_copies(cluster: &Cluster) {
    cluster.wipe_role(LedgerRole::Primary).unwrap();
    empty_mirror(cluster).await;
}

async fn wait_for_observed_block(cluster: &Cluster, member: u16, height: u64) {
    let client = cluster.create_client(member);
    wait_until(&format!("member {member} has block {height}"), async || {
        let balance = client.call(|node| node.get_balance()).await.ok();
        balance.filter(|balance| balance.ledger_height >= height)
    })
    .await;
}

#[tokio::test]
async fn two_empty_disks_show_no_balance_until_the_members_prove_the_loss() {
    let cluster = Cluster::start(4).await;
    for member in 0..4 {
        wait_for_observed_block(&cluster, member, 1).await;
    }
    let (wiped_nodes, nodes) = (kill_members(&cluster, 0..2), kill_members(&cluster, 2..4));
    lose_both_copies(&cluster).await;
    cluster.wipe(&wiped_nodes).unwrap();
    cluster.restart(&wiped_nodes).await.unwrap();
    let restart_members = async {
        let error = wait_until("the ledger listens", async || {
            match cluster.ledger().get_accounts().await.unwrap_err() {
                LedgerError::Refused(problem) => Some(problem),
                _ => None,
            }
        });
        assert_eq!(error.await.code, "awaiting_members");
        cluster.restart(&nodes).await.unwrap();
    };
    tokio::join!(assert_ledger_fails(&cluster), restart_members);
}

/// Credits member 0, and deposits its whole wallet. So its nodes cannot repeat the deposit once the credit is lost.
/// Returns the height of a block with both.
async fn deposit_credited_funds(cluster: &Cluster) -> u64 {
    let keys = kupari_files::read_key_file(&cluster.directory().join("ledger/ledger.key")).unwrap();
    let (id, issuer) = (Digest::default(), Sender::Member(AccountId::ISSUER, &keys));
    let credit = Transaction::Credit { id, member: AccountId(0), amount: TOP_UP };
    cluster.ledger().execute_transaction(issuer, &credit, TIMEOUT).await.unwrap();
    let amount = cluster.membership().config.genesis().get_opening_wallet() as u64 + TOP_UP;
    execute_transaction(cluster, 0, &Transaction::Deposit { id, amount }).await.unwrap()
}

/// Only member 0 sees the block of a deposit and its settlement, and it is down during the restore.
/// Returns once it has reported that block, and the ledger has settled without the deposit.
async fn discard_deposit_block() -> Cluster {
    let cluster = Cluster::start(4).await;
    for member in 1..4 {
        wait_for_observed_block(&cluster, member, 1).await;
    }
    let nodes = kill_members(&cluster, 1..4);
    deposit_credited_funds(&cluster).await;
    let lost = wait_for_view(&cluster, "it has settled", |view| view.settlement_count > 0).await;
    wait_for_observed_block(&cluster, 0, lost.height).await;
    let late_nodes = kill_members(&cluster, [0]);
    let lost_height = cluster.ledger().get_view().await.unwrap().height;
    lose_both_copies(&cluster).await;
    cluster.restart(&nodes).await.unwrap();
    run_restore(&cluster).await;
    wait_for_view(&cluster, "the chain is longer", |view| view.height > lost_height).await;
    // Members relay blocks, so one without a block of the restored chain would adopt member 0's.
    for member in 1..4 {
        wait_for_observed_block(&cluster, member, lost_height + 1).await;
    }

    cluster.restart(&late_nodes).await.unwrap();
    let client = cluster.create_node_client(late_nodes[0]);
    wait_until("the late member reports its block", async || {
        let status = serde_json::to_string(&client.get_status().await.ok()?).unwrap();
        status.contains("a restore of the ledger has discarded block").then_some(())
    })
    .await;
    cluster.pay("meanwhile", 1, 2, 7).await;
    run_json_as_member(&cluster, 1, &["settle"]).await;
    wait_for_settled_balance(&cluster, 2, DEPOSIT + 7).await;
    wait_for_settled_balance(&cluster, 0, DEPOSIT).await;

    cluster
}

#[tokio::test]
async fn member_with_a_discarded_block_follows_again_with_empty_disks() {
    let cluster = discard_deposit_block().await;
    let nodes = cluster.list_member_nodes(0);
    cluster.wipe(&nodes).unwrap();
    cluster.restart(&nodes).await.unwrap();
    wait_for_observed_block(&cluster, 0, cluster.ledger().get_view().await.unwrap().height).await;
    cluster.pay("all", 0, 3, DEPOSIT).await;
    run_json_as_member(&cluster, 0, &["settle"]).await;
    wait_for_settled_balance(&cluster, 3, 2 * DEPOSIT).await;
}

#[tokio::test]
async fn member_with_a_discarded_block_follows_again_once_its_deposit_is_repeated() {
    let cluster = discard_deposit_block().await;
    let height = deposit_credited_funds(&cluster).await;
    wait_for_observed_block(&cluster, 0, height).await;
    cluster.pay("spent", 0, 3, DEPOSIT + TOP_UP).await;
    run_json_as_member(&cluster, 0, &["settle"]).await;
    wait_for_settled_balance(&cluster, 3, 2 * DEPOSIT + TOP_UP).await;
}

//! The ledger and its mirror, of which one at a time loses data.

use std::fs;
use std::path::PathBuf;

use kupari_client::{TrustRoots, create_http_client};
use kupari_devnet::LedgerRole::{self, Mirror, Primary};
use kupari_types::Digest;
use kupari_types::ledger::Settlement;
use kupari_types::ledger::api::SettlementQuery;

use super::*;
use crate::harness::{DEPOSIT, expect_failure};
use crate::scenario::copy_directory;

async fn start_ledger() -> Cluster {
    let block_interval = Duration::from_millis(50);
    let cluster = Cluster::create(&DevnetOptions { block_interval, ..create_options(4) }).await;
    cluster.restart_ledger().await.unwrap();
    cluster
}

fn get_directory(cluster: &Cluster, role: LedgerRole) -> PathBuf {
    cluster.get_role_process(role).unwrap().get_data_directory()
}

async fn back_up_copy(cluster: &Cluster, role: LedgerRole) -> PathBuf {
    let backup = cluster.directory().join(format!("backup-{}", rand::random::<u64>()));
    cluster.kill_role(role).unwrap();
    copy_directory(&get_directory(cluster, role), &backup);
    cluster.restart_role(role).await.unwrap();
    cluster.wait_for_ledger_redundancy().await.unwrap();
    backup
}

/// Executes the deposit whose id is `number`, and waits for the settlement with that number.
async fn settle_deposit(cluster: &Cluster, number: u8) {
    let deposit = Transaction::Deposit { id: Digest([number; 32]), amount: 1 };
    execute_transaction(cluster, 0, &deposit).await.unwrap();
    wait_for_view(cluster, "a settlement", |view| view.settlement_count >= number.into()).await;
}

async fn list_settlements(cluster: &Cluster, last: u64) -> Result<Vec<Settlement>, LedgerError> {
    let query = SettlementQuery { last, limit: 2, with_pairs: true, ..Default::default() };
    cluster.ledger().list_settlements(&query).await
}

async fn fetch_text(cluster: &Cluster, path: &str) -> (u16, String) {
    let request =
        create_http_client(&TrustRoots::None).unwrap().get(cluster.ledger_url().to_owned() + path);
    let response = request.send().await.unwrap();
    (response.status().as_u16(), response.text().await.unwrap())
}

#[tokio::test]
async fn copies_that_are_lost_in_turn_keep_every_block_id_and_settlement() {
    let cluster = start_ledger().await;
    settle_deposit(&cluster, 1).await;
    let (backup, mut number) = (back_up_copy(&cluster, Mirror).await, 1);
    let mut expected = Vec::new();
    for fault in ["empty", "old", "corrupt", "missing"] {
        for role in [Primary, Mirror] {
            number += 1;
            settle_deposit(&cluster, number).await;
            expected.push(list_settlements(&cluster, number.into()).await.unwrap());
            let published = cluster.ledger().get_view().await.unwrap();
            let directory = get_directory(&cluster, role);
            cluster.kill_role(role).unwrap();
            match fault {
                "corrupt" => fs::write(directory.join("state"), "truncated").unwrap(),
                "missing" => fs::remove_file(directory.join("state")).unwrap(),
                _ => cluster.wipe_role(role).unwrap(),
            }
            if fault == "old" {
                copy_directory(&backup, &directory);
            }
            cluster.restart_role(role).await.unwrap();
            cluster.wait_for_ledger_redundancy().await.unwrap();
            let view = cluster.ledger().get_view().await.unwrap();
            assert!(view.contains_block(published.get_block_id()), "{fault} {role:?}");
        }
    }
    for (last, expected) in (2..).zip(expected) {
        assert_eq!(list_settlements(&cluster, last).await.unwrap(), expected);
        settle_deposit(&cluster, last as u8).await;
    }
    let view = cluster.ledger().get_view().await.unwrap();
    assert_eq!(view.accounts[0].deposited, u128::from(DEPOSIT) + u128::from(number));
}

#[tokio::test]
async fn corrupt_settlement_is_repaired_and_never_omitted() {
    let cluster = start_ledger().await;
    for number in 1..=3 {
        settle_deposit(&cluster, number).await;
    }
    let expected = list_settlements(&cluster, 3).await.unwrap();
    assert!(expected.iter().map(|settlement| settlement.block.number).eq([3, 2]));
    let paths = [Primary, Mirror]
        .map(|role| get_directory(&cluster, role).join("settlements/2.settlement"));
    let contents = fs::read(&paths[0]).unwrap();
    let wait_for_scrub = || {
        let is_intact = |path| fs::read(path).unwrap() == contents;
        let paths = &paths;
        wait_until("the scrub", async move || paths.iter().all(is_intact).then_some(()))
    };
    for path in &paths {
        fs::write(path, "truncated").unwrap();
        assert_eq!(list_settlements(&cluster, 3).await.unwrap(), expected);
        wait_for_scrub().await;
    }
    cluster.kill_all().unwrap();
    paths.iter().for_each(|path| fs::write(path, "truncated").unwrap());
    cluster.restart_ledger().await.unwrap();
    assert!(list_settlements(&cluster, 3).await.is_err());
    let (status, health) = fetch_text(&cluster, "/readyz").await;
    assert!(status == 503 && health.contains("settlements/2.settlement"), "{health}");
    fs::write(&paths[1], &contents).unwrap();
    wait_for_scrub().await;
    cluster.wait_for_ledger_redundancy().await.unwrap();
}

#[tokio::test]
async fn ledger_without_its_mirror_publishes_no_block_and_signs_no_height() {
    let cluster = start_ledger().await;
    settle_deposit(&cluster, 1).await;
    cluster.kill_role(Mirror).unwrap();
    let (keys, deposit) =
        (cluster.read_keys(0).unwrap(), Transaction::Deposit { id: Digest([2; 32]), amount: 1 });
    let sender = Sender::Member(AccountId(0), &keys);
    let execution = cluster.ledger().execute_transaction(sender, &deposit, Duration::from_secs(1));
    assert!(execution.await.is_err());
    let height = cluster.ledger().get_accounts().await.unwrap().height;
    assert!(get_directory(&cluster, Mirror).join(format!("blocks/{height}.block")).exists());
    for path in ["/v1/height?nonce=1", "/v1/view", "/readyz"] {
        let (status, text) = fetch_text(&cluster, path).await;
        assert!(status == 503 && text.contains("mirror is unavailable"), "{path}: {text}");
    }
    assert!(fetch_text(&cluster, "/metrics").await.1.contains("\nkupari_mirror_available 0\n"));
    cluster.restart_role(Mirror).await.unwrap();
    settle_deposit(&cluster, 2).await;
    assert!(fetch_text(&cluster, "/metrics").await.1.contains("\nkupari_mirror_available 1\n"));
}

#[tokio::test]
async fn diverged_copies_halt_until_one_is_moved_away() {
    let cluster = start_ledger().await;
    let ancestor = back_up_copy(&cluster, Primary).await;
    settle_deposit(&cluster, 1).await;
    let fork = back_up_copy(&cluster, Primary).await;
    cluster.kill_all().unwrap();
    for role in [Primary, Mirror] {
        cluster.wipe_role(role).unwrap();
        copy_directory(&ancestor, &get_directory(&cluster, role));
    }
    cluster.restart_ledger().await.unwrap();
    settle_deposit(&cluster, 1).await;
    cluster.wipe_role(Mirror).unwrap();
    copy_directory(&fork, &get_directory(&cluster, Mirror));
    cluster.restart_role(Mirror).await.unwrap();
    let ledger = cluster.get_ledger_process();
    wait_until("the ledger exits", async || ledger.get_pid().is_none().then_some(())).await;
    assert!(ledger.read_log_tail(1).contains("have diverged"), "{}", ledger.read_log_tail(5));
    cluster.wipe_role(Mirror).unwrap();
    cluster.restart_ledger().await.unwrap();
    settle_deposit(&cluster, 2).await;
}

#[tokio::test]
async fn configuration_without_a_mirror_is_refused() {
    let cluster = Cluster::create(&create_options(1)).await;
    let [path, mirror_path] =
        [Primary, Mirror].map(|role| cluster.get_role_process(role).unwrap().get_config_file());
    let text = fs::read_to_string(&path).unwrap();
    fs::write(&path, text.replace("mirror_address", "# mirror_address")).unwrap();
    for [command, subcommand] in [["ledger", "run"], ["config", "check"]] {
        let output = run_kupari([command, subcommand, "--config", path.to_str().unwrap()]).await;
        assert!(expect_failure(output).contains("has no mirror_address"));
    }
    let output = run_kupari(["config", "check", "--config", mirror_path.to_str().unwrap()]).await;
    assert!(expect_success(output).starts_with("valid: the ledger's mirror"));
}

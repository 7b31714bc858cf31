//! `kupari backup` and `kupari restore`.

use std::ffi::OsStr;
use std::fs;
use std::path::Path;
use std::process::Output;

use kupari_devnet::{NodeId, Target};

use super::{Scenario, THREE_NODE_MEMBER, TWO_NODE_MEMBER};
use crate::harness::{Cluster, expect_failure, expect_success, run_kupari, wait_until};
use crate::retrying_load::RetryingLoad;

/// Runs `kupari ARGUMENTS... DIRECTORY --config FILE` for `node`.
async fn run_for_node(
    cluster: &Cluster,
    node: NodeId,
    arguments: &[&str],
    directory: &Path,
) -> Output {
    let config_file = cluster.get_process(node).get_config_file();
    let paths = [directory.as_os_str(), OsStr::new("--config"), config_file.as_os_str()];
    run_kupari(arguments.iter().map(OsStr::new).chain(paths)).await
}

const BACKUP: &[&str] = &["backup", "--output-directory"];
const VERIFY: &[&str] = &["verify", "--directory"];
const RESTORE: &[&str] = &["restore", "--backup-directory"];
const REPLACE: &[&str] = &["restore", "--replace", "--backup-directory"];

#[tokio::test]
async fn backup_taken_under_load_is_restored_on_each_node_in_turn() {
    for member in [THREE_NODE_MEMBER, TWO_NODE_MEMBER] {
        let scenario = Scenario::start(member).await;
        let (cluster, backup) = (&scenario.cluster, &scenario.cluster.directory().join("backup"));
        let faults = async {
            expect_success(run_for_node(cluster, NodeId::new(member, 0), BACKUP, backup).await);
            for node in scenario.list_nodes() {
                cluster.kill(&[node]).unwrap();
                expect_success(run_for_node(cluster, node, REPLACE, backup).await);
                cluster.restart_and_wait(&[node]).await;
            }
        };
        scenario.run_under_load(faults).await;
    }
}

#[tokio::test]
async fn member_that_lost_every_disk_continues_from_a_backup() {
    for member in [THREE_NODE_MEMBER, TWO_NODE_MEMBER] {
        let scenario = Scenario::start(member).await;
        let (cluster, nodes) = (&scenario.cluster, scenario.list_nodes());
        let backup = &cluster.directory().join("backup");
        let faults = async |load: &RetryingLoad| {
            expect_success(run_for_node(cluster, nodes[0], BACKUP, backup).await);
            cluster.wait_for_payments(member).await;
            let pause = load.drain(member).await;
            cluster.wipe(&nodes).unwrap();
            drop(pause);
            expect_success(run_for_node(cluster, nodes[1], RESTORE, backup).await);
            cluster.restart_and_wait(&nodes).await;
        };
        cluster.run_under_retrying_load(faults).await;
        scenario.run_under_load(async {}).await;
    }
}

#[tokio::test]
async fn member_that_lost_every_disk_continues_from_an_increment_of_a_siblings_backup() {
    let mut scenario = Scenario::start(THREE_NODE_MEMBER).await;
    let (nodes, mut backups) = (scenario.list_nodes(), Vec::<std::path::PathBuf>::new());
    let has_own_history = |backup: &Path| {
        let mut entries = fs::read_dir(backup).unwrap().map(Result::unwrap);
        entries.any(|it| {
            it.file_name().to_string_lossy().starts_with("history")
                && it.metadata().unwrap().len() > 0
        })
    };
    // The history counts from the first snapshot on. Two backups must each hold a part of it.
    while backups.iter().filter(|backup| has_own_history(backup)).count() < 2 {
        scenario.add_early_payments().await;
        let backup = scenario.cluster.directory().join(format!("backup-{}", backups.len()));
        let mut arguments = vec!["backup"];
        arguments
            .extend(backups.last().into_iter().flat_map(|base| ["--base", base.to_str().unwrap()]));
        arguments.push("--output-directory");
        let node = nodes[backups.len() % nodes.len()];
        expect_success(run_for_node(&scenario.cluster, node, &arguments, &backup).await);
        backups.push(backup);
    }
    let (cluster, latest) = (&scenario.cluster, backups.last().unwrap());
    assert_eq!(fs::metadata(latest.join("history")).unwrap().len(), 0);
    cluster.wipe(&nodes).unwrap();
    expect_success(run_for_node(cluster, nodes[1], VERIFY, latest).await);
    expect_success(run_for_node(cluster, nodes[1], RESTORE, latest).await);
    cluster.restart_and_wait(&nodes).await;
    scenario.run_under_load(async {}).await;
}

#[tokio::test]
async fn backup_and_restore_name_the_cause_of_each_refusal() {
    let cluster = &Cluster::start(4).await;
    let (node, other_node) = (NodeId::new(0, 0), NodeId::new(1, 0));
    let (backup, missing) =
        (&cluster.directory().join("backup"), &cluster.directory().join("missing"));
    let assert_refused = async |node, arguments, directory: &Path, expected_cause| {
        let message = expect_failure(run_for_node(cluster, node, arguments, directory).await);
        assert!(message.contains(expected_cause), "{message}");
    };
    expect_success(run_for_node(cluster, node, BACKUP, backup).await);
    assert_refused(node, BACKUP, backup, "already exists").await;
    assert_refused(node, REPLACE, backup, "in use by a running node").await;
    cluster.kill(&[node, other_node]).unwrap();
    assert_refused(node, BACKUP, missing, "stopped while node 1 runs").await;
    assert_refused(node, RESTORE, backup, "--replace").await;
    assert_refused(node, REPLACE, missing, "No such file").await;
    assert_refused(other_node, REPLACE, backup, "belongs to member 0").await;
    cluster.restart_and_wait(&[node, other_node]).await;
}

#[tokio::test]
async fn verify_names_the_damaged_file_and_changes_nothing() {
    let mut scenario = Scenario::start(THREE_NODE_MEMBER).await;
    let node = scenario.list_nodes()[0];
    let data_directory = scenario.cluster.get_process(node).get_data_directory();
    // The history counts from the first snapshot on.
    while expect_success(run_for_node(&scenario.cluster, node, VERIFY, &data_directory).await)
        .contains(" 0 bytes of history")
    {
        scenario.add_early_payments().await;
    }
    let (cluster, backup) = (&scenario.cluster, &scenario.cluster.directory().join("backup"));
    expect_success(run_for_node(cluster, node, BACKUP, backup).await);
    let run_verify = async || run_kupari(["verify", "--directory", backup.to_str().unwrap()]).await;
    let read_files = || {
        let paths = fs::read_dir(backup).unwrap().map(|entry| entry.unwrap().path());
        paths.map(|path| (fs::read(&path).unwrap(), path)).collect::<Vec<_>>()
    };
    for (name, offset) in [("history", 100), ("log-1", 10)] {
        let (path, intact) = (backup.join(name), fs::read(backup.join(name)).unwrap());
        let mut damaged = intact.clone();
        damaged[offset] ^= 1;
        fs::write(&path, damaged).unwrap();
        let files = read_files();
        assert!(expect_failure(run_verify().await).contains(name));
        assert!(read_files() == files);
        fs::remove_file(&path).unwrap();
        assert!(expect_failure(run_verify().await).contains(name));
        fs::write(&path, intact).unwrap();
        assert!(expect_success(run_verify().await).starts_with("intact"));
    }
    let other_node = NodeId::new(node.member + 1, 0);
    assert!(
        expect_failure(run_for_node(cluster, other_node, VERIFY, backup).await)
            .contains("belongs to member")
    );
}

#[tokio::test]
async fn backup_of_a_node_that_is_cut_off_or_empty_fails() {
    let cluster = &Cluster::start(2).await;
    let (node, backup) = (NodeId::new(0, 2), &cluster.directory().join("backup"));
    cluster.partition(&[vec![Target::Node(node)]]).unwrap();
    cluster.restart(&[node]).await.unwrap();
    cluster.pay("missed", 0, 1, 5).await;
    let message = expect_failure(run_for_node(cluster, node, BACKUP, backup).await);
    assert!(message.contains("not in sync") && !backup.exists(), "{message}");

    let allow_incomplete = &["backup", "--allow-incomplete", "--output-directory"];
    expect_success(run_for_node(cluster, node, allow_incomplete, backup).await);
    fs::remove_dir_all(backup).unwrap();
    cluster.wipe(&[node]).unwrap();
    cluster.restart(&[node]).await.unwrap();
    wait_until("the backup fails because the directory is empty", async || {
        let message = expect_failure(run_for_node(cluster, node, allow_incomplete, backup).await);
        message.contains("holds no data").then_some(())
    })
    .await;
}

//! Truncated and corrupt files.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;

use kupari_devnet::{DevnetOptions, NodeId};

use super::{Scenario, THREE_NODE_MEMBER, TWO_NODE_MEMBER};
use crate::harness::{Cluster, create_options, wait_until};

fn damage_files(data_directory: &Path, names: &[&str], damage: impl Fn(&mut Vec<u8>)) {
    for path in names.iter().map(|name| data_directory.join(name)) {
        let mut contents = fs::read(&path).unwrap();
        damage(&mut contents);
        fs::write(path, contents).unwrap();
    }
}

/// Every frame of a log file starts with the same generation number and salt.
fn find_frame_offsets(contents: &[u8]) -> Vec<usize> {
    (0..contents.len())
        .step_by(512)
        .filter(|&offset| contents[offset..].starts_with(&contents[..16]))
        .collect()
}

/// Cuts the last frame of each log file short.
fn tear_logs(data_directory: &Path) {
    damage_files(data_directory, &["log-0", "log-1"], |contents| {
        let last_frame = find_frame_offsets(contents).pop().unwrap();
        contents[last_frame + 70..].fill(0);
    });
}

fn corrupt_logs(data_directory: &Path) {
    damage_files(data_directory, &["log-0", "log-1"], |contents| contents[100] ^= 1);
}

/// Without its index, the node has to copy its whole state.
fn truncate_history_and_remove_index(data_directory: &Path) {
    let index_directory = data_directory.join("index");
    if index_directory.exists() {
        fs::remove_dir_all(index_directory).unwrap();
    }
    truncate_history(data_directory);
}

fn truncate_history(data_directory: &Path) {
    damage_files(data_directory, &["history"], |contents| contents.truncate(1_000));
}

/// Damages the oldest entries, which neither a start nor the load reads. Returns a future that waits
/// until the file has the original bytes again.
fn corrupt_history(data_directory: &Path) -> impl Future<Output = ()> + use<> {
    let path = data_directory.join("history");
    let history = fs::File::options().read(true).write(true).open(&path).unwrap();
    let mut original = vec![0; 100_000];
    history.read_exact_at(&mut original, 0).unwrap();
    history.write_all_at(&vec![0; original.len() - 100], 100).unwrap();
    async move {
        let is_repaired = async || fs::read(&path).ok()?.starts_with(&original).then_some(());
        wait_until("the history is repaired", is_repaired).await;
        assert!(!path.with_file_name("damaged").exists(), "the node discarded its state");
    }
}

/// `expected_report` is the logged cause, and whether the node gives up its log.
async fn assert_damage_is_repaired(
    member: u16,
    damage: fn(&Path),
    expected_report: Option<(&str, bool)>,
) {
    let scenario = Scenario::start(member).await;
    let cluster = &scenario.cluster;
    let faults = async {
        for node in scenario.list_nodes() {
            let process = cluster.get_process(node);
            if expected_report.is_some() {
                // Otherwise the previous generation may recreate the damaged data without a sibling.
                cluster.restart_and_wait(&[node]).await;
            }
            cluster.kill(&[node]).unwrap();
            damage(&process.get_data_directory());
            cluster.restart_and_wait(&[node]).await;
            if let Some((cause, is_log_discarded)) = expected_report {
                assert!(process.read_log_tail(usize::MAX).contains(cause), "{node}");
                let quarantine = process.get_data_directory().join("damaged/1");
                assert_eq!(quarantine.is_dir(), is_log_discarded, "{node}");
            }
        }
    };
    scenario.run_under_load(faults).await;
}

#[tokio::test]
async fn torn_log_is_repaired_from_siblings() {
    for member in [THREE_NODE_MEMBER, TWO_NODE_MEMBER] {
        assert_damage_is_repaired(member, tear_logs, None).await;
    }
}

#[tokio::test]
async fn corrupt_log_is_repaired_from_siblings() {
    for member in [THREE_NODE_MEMBER, TWO_NODE_MEMBER] {
        assert_damage_is_repaired(member, corrupt_logs, Some(("invalid frame at offset 0", true)))
            .await;
    }
}

#[tokio::test]
async fn truncated_history_is_repaired_from_siblings() {
    // Each node is damaged as soon as the previous one is ready, so early readiness loses the feed.
    for member in [THREE_NODE_MEMBER, TWO_NODE_MEMBER] {
        assert_damage_is_repaired(member, truncate_history, None).await;
    }
}

#[tokio::test]
async fn truncated_history_without_an_index_is_repaired_from_siblings() {
    for member in [THREE_NODE_MEMBER, TWO_NODE_MEMBER] {
        assert_damage_is_repaired(
            member,
            truncate_history_and_remove_index,
            Some(("history is corrupt", false)),
        )
        .await;
    }
}

#[tokio::test]
async fn corrupt_history_is_repaired_from_siblings() {
    for member in [THREE_NODE_MEMBER, TWO_NODE_MEMBER] {
        let scenario = Scenario::start(member).await;
        let cluster = &scenario.cluster;
        let faults = async {
            for node in scenario.list_nodes() {
                let process = cluster.get_process(node);
                cluster.kill(&[node]).unwrap();
                let repair = corrupt_history(&process.get_data_directory());
                cluster.restart_and_wait(&[node]).await;
                repair.await;
                assert!(process.read_log_tail(usize::MAX).contains("history is corrupt"), "{node}");
            }
        };
        scenario.run_under_load(faults).await;
    }
}

#[tokio::test]
async fn only_node_of_a_member_keeps_the_log_before_a_corrupt_frame_and_pays_again() {
    let options = DevnetOptions { replica_count: Some(1), ..create_options(4) };
    let (cluster, node) = (Cluster::start_with(&options).await, NodeId::new(0, 0));
    let early_payment = cluster.pay("early", 0, 1, 10).await;
    cluster.run_faults(Duration::from_secs(2), Vec::new()).await;
    cluster.kill(&[node]).unwrap();
    let data_directory = cluster.get_process(node).get_data_directory();
    damage_files(&data_directory, &["log-0", "log-1"], |contents| {
        let frame_offsets = find_frame_offsets(contents);
        contents[frame_offsets[frame_offsets.len() * 3 / 4]] ^= 1;
    });
    cluster.restart_and_wait(&[node]).await;
    assert!(data_directory.join("damaged/1").is_dir());
    assert_eq!(cluster.pay("early", 0, 1, 10).await.sequence, early_payment.sequence);
    cluster.pay("late", 0, 1, 10).await;
}

#[tokio::test]
async fn corruption_that_a_running_leader_finds_is_repaired_from_siblings() {
    for member in [THREE_NODE_MEMBER, TWO_NODE_MEMBER] {
        let scenario = Scenario::start(member).await;
        let (cluster, first_id) = (&scenario.cluster, &scenario.early_payments[0].id);
        let faults = async {
            let leader =
                wait_until("a node leads", async || cluster.find_leader(member).await).await;
            let repair = corrupt_history(&cluster.get_process(leader).get_data_directory());
            let client = cluster.create_client(member);
            let payment = client.call(|node| node.get_payment(first_id)).await.unwrap();
            assert_eq!(payment.sequence, Some(1));
            // The index may have that payment in memory, but a receipt needs its entry.
            client.call(|node| node.get_receipt(cluster.get_name(member), 1)).await.unwrap();
            repair.await;
        };
        scenario.run_under_load(faults).await;
    }
}

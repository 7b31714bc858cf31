//! A member whose early payments are in the archive of each of its nodes.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use kupari_client::NodeClient;
use kupari_client::api::{PaymentQuery, Submission};
use kupari_devnet::{DevnetOptions, NodeId};

use super::{Scenario, THREE_NODE_MEMBER};
use crate::harness::{Cluster, DEPOSIT, TIMEOUT, create_options, wait_until};

/// `local_history_mib`, a segment, and the file system's rounding.
const MAX_LOCAL_BYTES: u64 = 1_200 << 10;
const INDEX_NAMES: [&str; 2] = ["index", "search-index"];

/// Restarts `node` with an archive, and returns its directory.
async fn enable_archiving(cluster: &Cluster, node: NodeId) -> PathBuf {
    let config_file = cluster.get_process(node).get_config_file();
    let directory = config_file.with_file_name("archive");
    fs::create_dir(&directory).unwrap();
    let section = "\n[archive]\ndirectory = 'archive'\nlocal_history_mib = 1\n";
    fs::write(&config_file, fs::read_to_string(&config_file).unwrap() + section).unwrap();
    cluster.restart_and_wait(&[node]).await;
    directory
}

async fn wait_until_archived(cluster: &Cluster, node: NodeId) {
    let path = cluster.get_process(node).get_data_directory().join("history");
    wait_until(&format!("node {node} has archived its old history"), async || {
        let metadata = fs::metadata(&path).ok()?;
        (metadata.len() > MAX_LOCAL_BYTES && metadata.blocks() * 512 <= MAX_LOCAL_BYTES)
            .then_some(())
    })
    .await;
}

#[tokio::test]
async fn siblings_catch_up_from_archives_and_archived_ids_pay_nothing() {
    let mut scenario = Scenario::start(THREE_NODE_MEMBER).await;
    while scenario.early_payments.len() < 6_000 {
        scenario.add_early_payments().await;
    }
    let (cluster, nodes) = (&scenario.cluster, scenario.list_nodes());
    for &node in &nodes {
        enable_archiving(cluster, node).await;
        wait_until_archived(cluster, node).await;
    }
    let faults = async {
        for &node in &nodes {
            cluster.wipe(&[node]).unwrap();
            cluster.restart_and_wait(&[node]).await;
            wait_until_archived(cluster, node).await;
        }
    };
    scenario.run_under_load(faults).await;
}

#[tokio::test]
async fn indexes_move_to_the_archive_and_no_id_is_forgotten() {
    const ROW_COUNT: usize = 10_000;
    let options = DevnetOptions { replica_count: Some(1), ..create_options(4) };
    let (cluster, node) = (Cluster::start_with(&options).await, NodeId::new(0, 0));
    let (client, process) = (cluster.create_client(0), cluster.get_process(node));
    let submit_rows = async |round: usize, is_replay: bool| {
        let create_row = |index| cluster.create_payment(&format!("{round}-{index}"), 1, 1);
        let rows: Vec<_> = (0..ROW_COUNT).map(create_row).collect();
        for result in client.call(|node| node.submit_payments(&rows, TIMEOUT)).await.unwrap() {
            let Submission { payment, replayed } = result.unwrap();
            assert!(payment.status.is_saved() && replayed >= is_replay, "{payment:?}");
        }
        let query = PaymentQuery { id: Some(format!("{round}-7")), ..PaymentQuery::default() };
        assert_eq!(client.call(|node| node.list_payments(&query)).await.unwrap().data.len(), 1);
    };
    let wait_for_indexes = async |parent: &Path| {
        let has_indexes =
            async || INDEX_NAMES.iter().all(|name| parent.join(name).exists()).then_some(());
        wait_until(&format!("{} has the indexes", parent.display()), has_indexes).await;
    };
    for round in 0..2 {
        submit_rows(round, false).await;
    }
    wait_for_indexes(&process.get_data_directory()).await;

    let archive = enable_archiving(&cluster, node).await;
    for round in 2..5 {
        submit_rows(round, false).await;
    }
    wait_for_indexes(&archive.join("indexes-0-0")).await;
    assert!(INDEX_NAMES.iter().all(|name| !process.get_data_directory().join(name).exists()));

    // A volume that is not mounted stops the node, which must not take it for an empty index.
    cluster.kill(&[node]).unwrap();
    let unmounted = archive.with_file_name("unmounted");
    fs::rename(&archive, &unmounted).unwrap();
    cluster.restart(&[node]).await.unwrap();
    wait_until("the status names the archive", async || {
        let waiting_on = client.nodes()[0].get_status().await.ok()?.waiting_on;
        waiting_on.filter(|reason| reason.contains("cannot keep the indexes in"))
    })
    .await;
    fs::rename(&unmounted, &archive).unwrap();
    for round in 0..5 {
        submit_rows(round, true).await;
    }
    let balance = client.call(NodeClient::get_balance).await.unwrap();
    assert_eq!(balance.saved_minor, u128::from(DEPOSIT) - 5 * ROW_COUNT as u128);
}

//! A copy of a running node is started beside it.

use std::net::Ipv4Addr;

use kupari_client::api::Status;
use kupari_client::{TrustRoots, create_http_client};
use kupari_devnet::NodeId;

use crate::harness::{Cluster, TIMEOUT, run_kupari};
use crate::scenario::{MEMBER, copy_directory};

/// Runs a copy of `node`, with its own ports and data directory, and asserts that it is refused.
async fn assert_copy_is_refused(cluster: &Cluster, node: NodeId, is_confirmed: bool) {
    let process = cluster.get_process(node);
    let mut config: kupari_node::Config =
        kupari_files::read_toml(&process.get_config_file()).unwrap();
    config.data_directory = process.get_data_directory().with_extension("copy");
    config.peer_listen_address = (Ipv4Addr::LOCALHOST, 0).into();
    config.api.listen_address = (Ipv4Addr::LOCALHOST, 0).into();
    cluster.pause(&[node]).unwrap();
    copy_directory(&process.get_data_directory(), &config.data_directory);
    cluster.resume(&[node]).unwrap();
    let config_file = process.get_config_file().with_file_name("copy.toml");
    kupari_files::write_toml(&config_file, &config).unwrap();
    if is_confirmed {
        let setup = kupari_node::Setup::new(config).unwrap();
        kupari_node::storage::confirm_move(&setup.config.data_directory, (&setup).into()).unwrap();
    }

    let run = run_kupari(["node", "run", "--config", config_file.to_str().unwrap()]);
    let output = tokio::time::timeout(TIMEOUT, run).await.unwrap_or_else(|_| {
        panic!("the copy of {node} keeps running, is_confirmed={is_confirmed}")
    });
    let log = String::from_utf8_lossy(&output.stderr);
    let expected = format!("another process already runs as replica {}", node.replica);
    assert!(!output.status.success() && log.contains(&expected), "{log}");
    let unit = include_str!("../../../../../packaging/kupari-node.service");
    let setting = format!("RestartPreventExitStatus={}", output.status.code().unwrap());
    assert!(
        unit.lines().any(|line| line == setting),
        "systemd restarts the copy without {setting}"
    );
    // The next copy must not inherit a restore marker.
    std::fs::remove_dir_all(process.get_data_directory().with_extension("copy")).unwrap();
}

#[tokio::test]
async fn copy_of_a_node_is_refused_and_named() {
    assert_copies_are_refused_and_named(false).await;
}

#[tokio::test]
async fn confirmed_copy_of_a_node_is_refused_and_named() {
    assert_copies_are_refused_and_named(true).await;
}

async fn assert_copies_are_refused_and_named(is_confirmed: bool) {
    let cluster = Cluster::start_uniform(2).await;
    let scenario = async || {
        for node in cluster.list_member_nodes(MEMBER) {
            cluster.wait_until_in_sync(MEMBER).await;
            assert_copy_is_refused(&cluster, node, is_confirmed).await;
            let sibling = cluster.list_siblings(node)[0];
            let expected = format!("duplicate of node {} at 127.0.0.1", node.replica);
            let has_warning =
                |status: &Status| status.warnings.iter().any(|text| text.contains(&expected));
            cluster.wait_for_status(sibling, "names the copy", has_warning).await;
            assert!(cluster.get_process(sibling).read_log_tail(100).contains("duplicate"));
            let http = create_http_client(&TrustRoots::None).unwrap();
            let metrics = http.get(format!("{}/metrics", cluster.get_url(sibling))).send().await;
            assert!(
                metrics.unwrap().text().await.unwrap().contains("\nkupari_duplicate_nodes 1\n")
            );
        }
        // Without the sibling, the other members refuse the copy.
        let sole_writer = cluster.wait_until_in_sync(MEMBER).await;
        let follower = cluster.list_siblings(sole_writer);
        cluster.kill(&follower).unwrap();
        cluster.wait_for_payments(MEMBER).await;
        // As on a cloned machine. A sole writer's recognized copy would only wait for its sibling.
        assert_copy_is_refused(&cluster, sole_writer, true).await;
        cluster.restart_and_wait(&follower).await;
    };
    cluster.run_under_load(scenario).await;
    assert_eq!(cluster.count_recoveries(MEMBER).await, 0);
    cluster.assert_feeds_agree().await;
}

//! A node keeps running and reaches its siblings, but cannot do the member's work well.

use kupari_client::api::Status;
use kupari_devnet::{NodeId, Target};

use crate::harness::{Cluster, TIMEOUT, wait_until};
use crate::preload::{InjectedFault, open_with_preload};
use crate::scenario::{MEMBER, create_uniform_options, test_two_and_three_nodes};

test_two_and_three_nodes!(impaired_leader_is_replaced_and_named);

/// Waits until a sibling of `node` pays, and `node` warns of `impairment`.
async fn wait_for_handover(cluster: &Cluster, node: NodeId, impairment: &str) {
    wait_until(&format!("a sibling replaces node {node}, which {impairment}"), async || {
        cluster.find_leader(MEMBER).await.filter(|&leader| leader != node)
    })
    .await;
    cluster.wait_for_payments(MEMBER).await;
    let expected = format!("node {} {impairment}", node.replica);
    let has_warning = |status: &Status| status.warnings.iter().any(|text| text.contains(&expected));
    cluster.wait_for_status(node, &expected, has_warning).await;
}

async fn impaired_leader_is_replaced_and_named(replica_count: u8) {
    let cluster = Cluster::create(&create_uniform_options(4, replica_count)).await;
    open_with_preload(&cluster).up().await.unwrap();
    let nodes = cluster.list_member_nodes(MEMBER);
    let scenario = async || {
        let leader = cluster.wait_until_in_sync(MEMBER).await;
        let other_members = (1..4).map(Target::Member).collect();
        cluster.partition(&[vec![Target::Node(leader)], other_members]).unwrap();
        wait_for_handover(&cluster, leader, "does not reach the quorum").await;
        cluster.wait_for_reason(leader, "links to a quorum").await;
        cluster.heal().unwrap();
        cluster.wait_until_ready(&nodes, TIMEOUT).await.unwrap();

        let leader = cluster.wait_until_in_sync(MEMBER).await;
        let slow_disk = InjectedFault::start(&cluster, leader, "slow-sync");
        wait_for_handover(&cluster, leader, "has a slow disk").await;
        if let [sibling] = cluster.list_siblings(leader)[..] {
            let writes_alone =
                |status: &Status| status.node.as_ref().is_some_and(|node| node.single_node);
            cluster.wait_for_status(sibling, "writes alone", writes_alone).await;
        }
        drop(slow_disk);
        cluster.wait_until_in_sync(MEMBER).await;
    };
    cluster.run_under_load(scenario).await;
    assert_eq!(cluster.count_recoveries(MEMBER).await, 0);
}

//! A full disk and a failing sync, injected by a preloaded library, which needs no privileges.

use kupari_devnet::NodeState;

use super::{Scenario, THREE_NODE_MEMBER, TWO_NODE_MEMBER};
use crate::harness::{TIMEOUT, wait_until};
use crate::preload::{InjectedFault, open_with_preload};

async fn assert_node_stops_and_resumes(member: u16, fault_name: &str, expected_cause: &str) {
    let scenario = Scenario::start(member).await;
    let (devnet, nodes) = (open_with_preload(&scenario.cluster), scenario.list_nodes());
    devnet.restart(&nodes).await.unwrap();
    devnet.wait_until_ready(&nodes, TIMEOUT).await.unwrap();
    let faults = async {
        for &node in &nodes {
            let process = devnet.get_process(node);
            let (pid, fault) = (process.get_pid(), InjectedFault::start(&devnet, node, fault_name));
            wait_until(&format!("node {node} reports {expected_cause:?}"), async || {
                let state = devnet.probe_nodes(&[node]).await.remove(0);
                matches!(state, NodeState::Waiting(cause) if cause.contains(expected_cause))
                    .then_some(())
            })
            .await;
            let siblings: Vec<_> =
                nodes.iter().copied().filter(|&sibling| sibling != node).collect();
            devnet.wait_until_ready(&siblings, TIMEOUT).await.unwrap();

            drop(fault);
            devnet.wait_until_ready(&nodes, TIMEOUT).await.unwrap();
            assert_eq!(process.get_pid(), pid);
        }
    };
    scenario.run_under_load(faults).await;
}

#[tokio::test]
async fn node_with_a_full_disk_says_so_and_resumes_by_itself() {
    for member in [THREE_NODE_MEMBER, TWO_NODE_MEMBER] {
        assert_node_stops_and_resumes(member, "full", "No space left on device").await;
    }
}

#[tokio::test]
async fn node_whose_syncs_fail_says_so_and_resumes_by_itself() {
    for member in [THREE_NODE_MEMBER, TWO_NODE_MEMBER] {
        assert_node_stops_and_resumes(member, "sync", "cannot sync").await;
    }
}

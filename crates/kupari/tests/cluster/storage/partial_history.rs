//! A node with an empty disk votes while it copies the history.

use std::fs::{self, OpenOptions};
use std::os::unix::fs::FileExt;

use kupari_client::NodeClient;
use kupari_client::api::{ErrorCode, NodeStatus};
use kupari_devnet::NodeId;

use super::{PAYEE, Scenario, THREE_NODE_MEMBER};
use crate::harness::{expect_failure, run_kupari, wait_until};

/// Beyond the first page of a copy.
const DAMAGED_OFFSET: u64 = 5 << 19;

impl Scenario {
    fn create_node_client(&self, node: NodeId) -> NodeClient {
        self.cluster.create_client(self.member).nodes()[usize::from(node.replica)].clone()
    }

    async fn wait_for_node(
        &self,
        node: NodeId,
        condition: impl Fn(&NodeStatus) -> bool,
    ) -> NodeStatus {
        let client = self.create_node_client(node);
        wait_until("the node has the expected status", async || {
            client.get_status().await.ok()?.node.filter(&condition)
        })
        .await
    }

    fn invert_history_byte(&self, node: NodeId) {
        let path = self.cluster.get_process(node).get_data_directory().join("history");
        let (file, mut byte) = (OpenOptions::new().read(true).write(true).open(path).unwrap(), [0]);
        file.read_exact_at(&mut byte, DAMAGED_OFFSET).unwrap();
        file.write_all_at(&[!byte[0]], DAMAGED_OFFSET).unwrap();
    }
}

#[tokio::test]
async fn wiped_node_votes_before_it_has_the_history_and_answers_nothing_from_it() {
    let mut scenario = Scenario::start(THREE_NODE_MEMBER).await;
    let first_node = scenario.list_nodes()[0];
    // A node would recreate a damaged entry that follows its previous snapshot from its log.
    while scenario.wait_for_node(first_node, |_| true).await.history_bytes < 4 * DAMAGED_OFFSET {
        scenario.add_early_payments().await;
    }
    let (cluster, member) = (&scenario.cluster, scenario.member);
    let leader = cluster.wait_until_in_sync(member).await;
    let [follower, wiped] = cluster.list_siblings(leader)[..] else { unreachable!() };
    cluster.kill(&[wiped]).unwrap();
    fs::remove_dir_all(cluster.get_process(wiped).get_data_directory()).unwrap();
    // An entry that no sibling can read stops the copy.
    [leader, follower].into_iter().for_each(|node| scenario.invert_history_byte(node));
    cluster.restart(&[wiped]).await.unwrap();
    let status = scenario.wait_for_node(leader, |status| status.voter_count == 3).await;
    assert_eq!((status.in_sync_count, status.whole_copy_count), (2, 2));

    cluster.kill(&[wiped]).unwrap();
    let config = cluster.get_process(wiped).get_config_file();
    let output = cluster.directory().join("backup");
    let arguments = [
        "backup".as_ref(),
        "--config".as_ref(),
        config.as_path(),
        "--output-directory".as_ref(),
        &output,
    ];
    expect_failure(run_kupari(arguments).await);
    let error = expect_failure(
        run_kupari(["verify".as_ref(), "--config".as_ref(), config.as_path()]).await,
    );
    assert!(error.contains("has not copied the whole history"), "{error}");
    cluster.restart(&[wiped]).await.unwrap();
    assert!(scenario.wait_for_node(wiped, |status| status.vouched).await.missing_history_bytes > 0);
    let client = scenario.create_node_client(wiped);
    let error = client.check_payments(&scenario.early_payments[..1]).await.unwrap_err();
    assert_eq!(error.code(), Some(ErrorCode::NotReady));
    assert!(client.check_ready().await.is_err());

    scenario.wait_for_node(leader, |status| status.voter_count == 3).await;
    // The wiped node is now a part of every quorum.
    cluster.kill(&[leader]).unwrap();
    cluster.pay("during the copy", member, PAYEE, 1).await;
    [leader, follower].into_iter().for_each(|node| scenario.invert_history_byte(node));
    scenario.wait_for_node(follower, |status| status.whole_copy_count == 2).await;
    cluster.restart_and_wait(&[leader]).await;

    for node in [leader, follower] {
        cluster.kill(&[node]).unwrap();
        fs::remove_dir_all(cluster.get_process(node).get_data_directory()).unwrap();
        cluster.restart_and_wait(&[node]).await;
    }
    scenario.run_under_load(async {}).await;
}

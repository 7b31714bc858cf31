//! A rolling upgrade of a devnet's nodes to the launcher's program.

use std::time::Duration;

use anyhow::Context;
use futures_util::future::try_join_all;
use kupari_client::api::CheckName;
use kupari_types::ledger::NEWEST_FORMAT_VERSION;
use tokio::time::{sleep, timeout};

use super::Devnet;
use crate::NodeId;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Devnet {
    /// Restarts each local node that runs another release than the caller, which must be the launcher's program.
    ///
    /// Member `m` starts after `m` times `member_interval`. Each of its nodes waits until the previous one, on any
    /// host, is ready with this release. With a layout, the call is made in every host's directory at once.
    pub async fn upgrade_nodes(&self, member_interval: Duration) -> anyhow::Result<()> {
        let upgrade_node = async |node: NodeId| {
            sleep(member_interval * node.member.into()).await;
            if let Some(replica) = node.replica.checked_sub(1) {
                self.wait_for_release(NodeId::new(node.member, replica)).await?;
            }
            if !self.is_ready_with_release(node).await {
                let devnet = self.clone();
                tokio::task::spawn_blocking(move || devnet.restart_gracefully(node)).await??;
            }
            self.wait_for_release(node).await
        };
        try_join_all(self.list_local_nodes().into_iter().map(upgrade_node)).await.map(drop)
    }

    async fn wait_for_release(&self, node: NodeId) -> anyhow::Result<()> {
        let poll_node = async {
            while !self.is_ready_with_release(node).await {
                sleep(POLL_INTERVAL).await;
            }
        };
        let result = timeout(self.get_startup_timeout(), poll_node).await;
        result.with_context(|| format!("node {node} is not ready with this release"))
    }

    /// A closed account never pays again, so its node only has to follow a leader.
    async fn is_ready_with_release(&self, node: NodeId) -> bool {
        self.create_node_client(node).get_status().await.is_ok_and(|status| {
            let mut checks = status.checks.iter();
            (&*status.version, status.newest_format_version)
                == (env!("CARGO_PKG_VERSION"), NEWEST_FORMAT_VERSION)
                && checks.all(|check| check.passed || check.name == CheckName::Payments)
        })
    }
}

//! A rolling upgrade of a devnet's nodes to the launcher's program.

use std::time::Duration;

use anyhow::Context;
use futures_util::future::try_join_all;
use kupari_client::api::CheckName;
use kupari_types::ledger::NEWEST_FORMAT_VERSION;
use tokio::time::{sleep, timeout};

use super::Devnet;
use super::readiness::CLOSED_REASON;
use crate::NodeId;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Devnet {
    /// Restarts each local node that runs another release than the caller, which must be the launcher's program.
    ///
    /// Member `m` starts after `m` times `member_interval`. Each of its nodes waits until the previous one, on any
    /// host, is ready with this release. With a layout, the call is made in every host's directory at once.
    pub async fn upgrade_nodes(&self, member_interval: Duration) -> anyhow::Result<()> {
        let restart_if_local = async |node: NodeId| {
            if self.is_local(node) && !self.is_ready_with_release(node).await {
                let devnet = self.clone();
                tokio::task::spawn_blocking(move || devnet.restart_gracefully(node)).await??;
            }
            Ok(())
        };
        let is_ready = async |node| self.is_ready_with_release(node).await;
        let upgrade_member = async |member: u16| {
            let mut nodes = self.list_member_nodes(member);
            let last_local_index = nodes.iter().rposition(|&node| self.is_local(node));
            let Some(last_index) = last_local_index.filter(|_| !self.is_external(member)) else {
                return Ok(());
            };
            nodes.truncate(last_index + 1);
            sleep(member_interval * member.into()).await;
            upgrade_in_order(&nodes, restart_if_local, is_ready, self.get_startup_timeout()).await
        };
        try_join_all((0..self.member_count() as u16).map(upgrade_member)).await.map(drop)
    }

    /// A closed account never pays again, and a former member has no quorum, so their nodes only have to follow a leader.
    async fn is_ready_with_release(&self, node: NodeId) -> bool {
        self.create_node_client(node).get_status().await.is_ok_and(|status| {
            let mut checks = status.checks.iter();
            (&*status.version, status.newest_format_version)
                == (env!("CARGO_PKG_VERSION"), NEWEST_FORMAT_VERSION)
                && checks.all(|check| {
                    let is_closed =
                        check.waiting_on.as_ref().is_some_and(|it| it.contains(CLOSED_REASON));
                    check.passed || check.name == CheckName::Payments || is_closed
                })
        })
    }
}

/// Each of `nodes` has `startup_timeout` from the end of its `restart_node`. A host restarts one node at a
/// time, so that call alone can take minutes.
async fn upgrade_in_order(
    nodes: &[NodeId],
    restart_node: impl AsyncFn(NodeId) -> anyhow::Result<()>,
    is_ready: impl AsyncFn(NodeId) -> bool,
    startup_timeout: Duration,
) -> anyhow::Result<()> {
    for &node in nodes {
        restart_node(node).await?;
        let poll_node = async {
            while !is_ready(node).await {
                sleep(POLL_INTERVAL).await;
            }
        };
        timeout(startup_timeout, poll_node).await.with_context(|| {
            format!("node {node} is not ready with this release after {startup_timeout:?}")
        })?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn timeout_excludes_the_wait_for_a_restart_and_stops_at_an_unready_node() {
        let nodes = [0, 1, 2].map(|replica| NodeId::new(0, replica));
        let (startup_timeout, restarted_nodes) =
            (Duration::from_secs(60), RefCell::new(Vec::new()));
        let restart_node = async |node| {
            sleep(10 * startup_timeout).await;
            restarted_nodes.borrow_mut().push(node);
            Ok(())
        };
        let is_ready = async |node| node != nodes[1] && restarted_nodes.borrow().contains(&node);
        let result = upgrade_in_order(&nodes, restart_node, is_ready, startup_timeout).await;
        let message = result.unwrap_err().to_string();
        assert!(message.starts_with(&format!("node {} is not ready", nodes[1])), "{message}");
        assert_eq!(*restarted_nodes.borrow(), nodes[..2]);
    }
}

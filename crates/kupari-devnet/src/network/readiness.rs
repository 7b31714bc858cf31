//! What a devnet's processes report about themselves.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt::Write;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use futures_util::StreamExt;
use futures_util::future::{join_all, ready};
use futures_util::stream::FuturesUnordered;
use kupari_client::LedgerError;
use kupari_client::api::Status;
use kupari_client::{MemberClient, NodeClient, NodeError};
use kupari_types::ledger::AccountStatus;
use kupari_types::ledger::api::Problem;
use serde::Serialize;

use super::{Devnet, Process};
use crate::NodeId;

const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_LISTED_COUNT: usize = 10;
/// A part of the reason of a member whose account is closing, closed or slashed. It never becomes ready again.
pub(super) const CLOSED_REASON: &str = "makes no further payment";

/// The condition of a node.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(tag = "state", content = "waiting_on", rename_all = "snake_case")]
pub enum NodeState {
    /// The process does not exist.
    Down,
    /// The node does not answer: it is paused or still starting, or its host is another one.
    Unresponsive,
    /// The node says what it waits for.
    Waiting(String),
    /// The node is in sync, and its member can pay.
    Ready,
}

impl NodeState {
    /// Returns whether the node answers.
    pub fn is_live(&self) -> bool {
        matches!(self, Self::Waiting(_) | Self::Ready)
    }

    /// Returns whether the node is ready, apart from a hold that may need its operator.
    fn has_started(&self) -> bool {
        *self == Self::Ready
            || matches!(self, Self::Waiting(reason) if reason.ends_with(Status::HOLD_REASON))
    }
}

impl std::fmt::Display for NodeState {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(match self {
            Self::Down => "down",
            Self::Unresponsive => "no answer (paused or starting)",
            Self::Waiting(reason) => reason,
            Self::Ready => "ready",
        })
    }
}

impl Devnet {
    /// Asks each of `nodes` for its readiness.
    pub async fn probe_nodes(&self, nodes: &[NodeId]) -> Vec<NodeState> {
        let probe_node = async |node: NodeId| {
            if self.is_known_down(node) {
                return NodeState::Down;
            }
            match self.create_node_client(node).with_timeout(PROBE_TIMEOUT).check_ready().await {
                Ok(()) => NodeState::Ready,
                Err(NodeError::Api(problem)) => NodeState::Waiting(problem.detail),
                Err(_) => NodeState::Unresponsive,
            }
        };
        join_all(nodes.iter().map(|&node| probe_node(node))).await
    }

    /// Waits until each of `nodes` has been ready, or has only held its payments after a rollback.
    /// The error says which nodes wait for what.
    pub async fn wait_until_ready(
        &self,
        nodes: &[NodeId],
        timeout: Duration,
    ) -> anyhow::Result<()> {
        self.wait_for_nodes_twice(nodes, timeout, NodeState::has_started).await
    }

    /// Like [`Devnet::wait_until_ready`], but a node may instead report that its account makes no further payment.
    pub async fn wait_until_ready_or_closed(
        &self,
        nodes: &[NodeId],
        timeout: Duration,
    ) -> anyhow::Result<()> {
        let is_expected = |state: &NodeState| {
            state.has_started()
                || matches!(state, NodeState::Waiting(reason) if reason.contains(CLOSED_REASON))
        };
        self.wait_for_nodes_twice(nodes, timeout, is_expected).await
    }

    async fn wait_for_nodes_twice(
        &self,
        nodes: &[NodeId],
        timeout: Duration,
        is_expected: impl Fn(&NodeState) -> bool,
    ) -> anyhow::Result<()> {
        let start = Instant::now();
        self.wait_for_nodes(nodes, timeout, &is_expected).await?;
        // A node that was ready early may have lost its leader or its quorum since.
        let remaining = timeout.saturating_sub(start.elapsed());
        self.wait_for_nodes(nodes, remaining, &is_expected).await
    }

    /// Waits until `nodes` are ready. A node whose account is closing or closed never is, so it
    /// only has to serve its member's balance.
    pub(super) async fn wait_until_serving(&self, nodes: Vec<NodeId>) -> anyhow::Result<()> {
        let view = self.repeat_ledger_call(|| self.ledger().get_view()).await?;
        let timeout = self.get_startup_timeout();
        let (active_nodes, closing_nodes): (Vec<_>, Vec<_>) =
            (nodes.into_iter()).partition(|node| {
                view.get_account(self.get_account(node.member)).status == AccountStatus::Active
            });
        self.wait_until_ready(&active_nodes, timeout).await?;
        for node in closing_nodes {
            let client = MemberClient::new(vec![self.create_node_client(node)], timeout);
            client.call(NodeClient::get_balance).await?;
        }
        Ok(())
    }

    /// Returns the node of `member` that says that it leads, if one does.
    pub async fn find_leader(&self, member: u16) -> Option<NodeId> {
        let probes = self.list_member_nodes(member).into_iter().map(|node| async move {
            let client = self.create_node_client(node).with_timeout(PROBE_TIMEOUT);
            client.get_status().await.ok()?.node?.leading.then_some(node)
        });
        // The first answer is enough, so a paused sibling causes no delay.
        probes.collect::<FuturesUnordered<_>>().filter_map(ready).next().await
    }

    /// Returns the members that some ready node uses as its aggregator, the most used first.
    pub async fn find_aggregators(&self) -> anyhow::Result<Vec<u16>> {
        let find_aggregator = async |member: u16| {
            let client = self.create_member_client(member, Duration::ZERO);
            let status = client.call(|node| node.get_status()).await.ok()?.member_status?;
            self.find_member(&status.aggregator)
        };
        let members = (0..self.member_count() as u16).filter(|&member| !self.is_external(member));
        let mut user_counts = BTreeMap::<u16, usize>::new();
        for aggregator in join_all(members.map(find_aggregator)).await.into_iter().flatten() {
            *user_counts.entry(aggregator).or_default() += 1;
        }
        ensure!(!user_counts.is_empty(), "no member reports its aggregator");
        let mut aggregators: Vec<u16> = user_counts.keys().copied().collect();
        aggregators.sort_by_key(|aggregator| Reverse(user_counts[aggregator]));
        Ok(aggregators)
    }

    pub(super) fn get_startup_timeout(&self) -> Duration {
        Duration::from_secs(60) + Duration::from_millis(200) * self.list_nodes().len() as u32
    }

    /// Waits until `nodes` answer, and so have installed their handlers for SIGHUP.
    pub(super) async fn wait_until_live(&self, nodes: &[NodeId]) -> anyhow::Result<()> {
        self.wait_for_nodes(nodes, self.get_startup_timeout(), NodeState::is_live).await
    }

    pub(super) async fn wait_for_ledger(&self) -> anyhow::Result<()> {
        // With these, the ledger waits for the nodes, which start next.
        let waiting_codes = [Problem::RESTORING, Problem::AWAITING_MEMBERS];
        let get_view = || async {
            match self.ledger().get_view().await {
                Err(LedgerError::Refused(problem)) if waiting_codes.contains(&&*problem.code) => {
                    Ok(())
                }
                result => result.map(drop),
            }
        };
        self.repeat_ledger_call(get_view).await
    }

    /// Waits until the ledger and its mirror, which are both local, each have all data.
    pub async fn wait_for_ledger_redundancy(&self) -> anyhow::Result<()> {
        let url = &format!("{}/readyz", self.ledger_url());
        let get_readiness = || async move {
            let request = self.0.http.get(url).timeout(self.get_startup_timeout());
            request.send().await?.error_for_status()
        };
        self.repeat_ledger_call(get_readiness).await.map(drop)
    }

    /// Repeats `call` until it succeeds, the ledger or its mirror exits, or the startup timeout expires.
    async fn repeat_ledger_call<T, E: Into<anyhow::Error>, F: Future<Output = Result<T, E>>>(
        &self,
        call: impl Fn() -> F,
    ) -> anyhow::Result<T> {
        let start = Instant::now();
        loop {
            let error = match call().await {
                Ok(value) => return Ok(value),
                Err(error) => error,
            };
            check_running(&self.get_ledger_process(), "the ledger")?;
            check_running(&self.get_mirror_process(), "the ledger's mirror")?;
            if start.elapsed() > self.get_startup_timeout() {
                return Err(error.into());
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    }

    async fn wait_for_nodes(
        &self,
        nodes: &[NodeId],
        timeout: Duration,
        is_expected: impl Fn(&NodeState) -> bool,
    ) -> anyhow::Result<()> {
        let (start, mut nodes) = (Instant::now(), nodes.to_vec());
        loop {
            let mut nodes_by_state = BTreeMap::<NodeState, Vec<NodeId>>::new();
            for (state, &node) in self.probe_nodes(&nodes).await.into_iter().zip(&nodes) {
                if state == NodeState::Down {
                    check_running(&self.get_process(node), &format!("node {node}"))?;
                }
                if !is_expected(&state) {
                    nodes_by_state.entry(state).or_default().push(node);
                }
            }
            nodes = nodes_by_state.values().flatten().copied().collect();
            if nodes.is_empty() {
                return Ok(());
            } else if start.elapsed() >= timeout {
                bail!("{} nodes are not ready:{}", nodes.len(), describe_states(&nodes_by_state));
            }
            // Probes take CPU time from the nodes that start: at most 2,000 per second.
            tokio::time::sleep(Duration::from_millis(25 + nodes.len() as u64 / 2)).await;
        }
    }
}

fn check_running(process: &Process, name: &str) -> anyhow::Result<()> {
    ensure!(
        process.get_pid().is_some(),
        "{name} is not running; {} ends with:\n{}",
        process.get_log_file().display(),
        process.read_log_tail(10)
    );
    Ok(())
}

fn describe_states(nodes_by_state: &BTreeMap<NodeState, Vec<NodeId>>) -> String {
    let mut groups: Vec<_> = nodes_by_state.iter().collect();
    groups.sort_by_key(|(_, nodes)| Reverse(nodes.len()));
    let mut text = String::new();
    for (state, nodes) in groups.into_iter().take(MAX_LISTED_COUNT) {
        let names: Vec<_> = nodes.iter().take(MAX_LISTED_COUNT).map(NodeId::to_string).collect();
        let remainder = match nodes.len() - names.len() {
            0 => String::new(),
            count => format!(" and {count} more"),
        };
        write!(text, "\n  {}{remainder}: {state}", names.join(", ")).expect("a String grows");
    }
    text
}

//! What a node tells its operator.

use super::{Replica, Role, Sibling};

/// A node's view of its member's replication.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Status {
    /// This node counts toward commits and ordinary elections.
    pub is_voter: bool,
    /// This node commits alone, so new writes are on one disk only.
    pub is_sole_writer: bool,
    /// Why there is no leader, why nothing commits, or why this node does not count yet.
    pub waiting_on: Option<String>,
    /// The number of current voters that this node knows of. A follower knows only of
    /// itself and the leader.
    pub in_sync_count: usize,
}

impl Replica {
    /// Returns this node's view of the replication.
    pub fn get_status(&self) -> Status {
        let in_sync_count = match self.role {
            Role::Leader(_) => {
                1 + self.iter_answering().filter(|progress| progress.is_in_sync()).count()
            }
            Role::Follower { .. } => 1 + usize::from(self.is_voter && !self.needs_snapshot()),
            Role::Leaderless { .. } | Role::Candidate(_) => usize::from(self.is_voter),
        };
        Status {
            is_voter: self.is_voter,
            is_sole_writer: self.get_quorum_size() == 1,
            waiting_on: self.describe_wait(in_sync_count),
            in_sync_count,
        }
    }

    fn describe_wait(&self, in_sync_count: usize) -> Option<String> {
        if self.is_disk_stalled() {
            let timeout_ms = self.config.timeouts.disk_stall_ms;
            return Some(format!("a disk write that has taken more than {timeout_ms} ms"));
        }
        match self.role {
            Role::Leader(_) if in_sync_count >= self.get_quorum_size() => None,
            Role::Follower { leader, .. } if self.needs_snapshot() => {
                Some(format!("a snapshot from node {leader}"))
            }
            Role::Follower { .. } if self.is_voter => None,
            Role::Follower { leader, .. } => Some(format!("node {leader} to vouch for this node")),
            _ => Some(self.describe_missing_quorum()),
        }
    }

    fn describe_missing_quorum(&self) -> String {
        if let Some(nodes) = self.list_siblings(|sibling| sibling.has_different_replicas) {
            return format!(
                "{nodes} to be configured with the node list {:?}",
                self.config.replicas
            );
        }
        if let Some(node_set) =
            self.choose_node_set().filter(|node_set| node_set.sole_writer.is_some())
        {
            return format!(
                "the ledger to let this node write alone in epoch {}",
                node_set.version
            );
        }
        match self.list_siblings(|sibling| !self.is_reachable(sibling)) {
            Some(nodes) => format!("{nodes} to become reachable or be declared lost"),
            None if self.get_leader().is_some() => "a restarted node to catch up".to_owned(),
            None => "an election".to_owned(),
        }
    }

    fn list_siblings(&self, predicate: impl Fn(&Sibling) -> bool) -> Option<String> {
        let names: Vec<_> = (self.siblings.iter())
            .filter(|(_, sibling)| predicate(sibling))
            .map(|(replica, _)| format!("node {replica}"))
            .collect();
        (!names.is_empty()).then(|| names.join(" and "))
    }
}

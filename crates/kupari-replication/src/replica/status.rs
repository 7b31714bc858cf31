//! What a node tells its operator.

use std::collections::BTreeSet;

use kupari_types::ledger::ReplicaId;

use super::{Impairment, Replica, Role, Sibling};

/// A node's view of its member's replication.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Status {
    /// This node counts toward commits and ordinary elections.
    pub is_voter: bool,
    /// No sibling could replace this leader, so new writes depend on its disk.
    pub is_sole_writer: bool,
    /// Why there is no leader, why nothing commits, or why this node does not count yet.
    pub waiting_on: Option<String>,
    /// It waits for replies from more witnesses.
    pub lacks_witnesses: bool,
    /// The number of current voters that this node knows of. A follower knows only of
    /// itself and the leader.
    pub voter_count: usize,
    /// Those of them that have the whole history.
    pub in_sync_count: usize,
    /// The nodes that it knows to have the whole history, whether or not they vote.
    pub whole_copy_count: usize,
    /// The nodes that this one knows to be worse than a sibling, and in what respect.
    pub impairments: BTreeSet<(ReplicaId, Impairment)>,
}

impl Replica {
    /// Returns this node's view of the replication.
    pub fn get_status(&self) -> Status {
        let is_voter = self.is_current_voter();
        let voter_count = match self.role {
            Role::Leader(ref leadership) => {
                let in_sync = leadership.followers.iter().filter(|&(&replica, progress)| {
                    self.is_answering(progress)
                        && progress.is_in_sync()
                        && !self.is_excluded(replica)
                        && !self.siblings[&replica].is_link_closed
                });
                1 + in_sync.count()
            }
            Role::Follower { .. } => 1 + usize::from(is_voter && !self.needs_snapshot()),
            Role::Leaderless { .. } | Role::Candidate(_) => usize::from(is_voter),
        };
        let whole_copy_count = self.count_whole_copies();
        Status {
            is_voter,
            is_sole_writer: self.siblings.is_empty() || self.is_sole_writer(),
            waiting_on: self.describe_wait(voter_count),
            lacks_witnesses: self.get_leader().is_none()
                && self.awaits_register()
                && !self.has_partial_quorum(),
            voter_count,
            in_sync_count: voter_count.min(whole_copy_count),
            whole_copy_count,
            impairments: self.list_impairments(),
        }
    }

    /// Returns whether this disk has all that the member had committed at some time since the last `true`.
    /// The status alone lags by a timeout, during which the siblings may continue without this node.
    pub fn take_sync_proof(&mut self) -> bool {
        let durable_index = match self.role {
            Role::Leader(_) if self.get_quorum_size() == 1 => return true,
            Role::Leader(_) => self.log.get_durable_index(),
            Role::Follower { .. } => self.follower.matched_index.min(self.log.get_durable_index()),
            Role::Leaderless { .. } | Role::Candidate(_) => return false,
        };
        self.sync_index.take_if(|index| *index <= durable_index).is_some()
    }

    /// A follower has no links to other members, so only a former leader knows that it has no uplink.
    fn list_impairments(&self) -> BTreeSet<(ReplicaId, Impairment)> {
        let own_id = self.config.replica;
        let compared = self.siblings.iter().flat_map(|(&replica, Sibling { comparison, .. })| {
            let own = comparison.iter_own_impairments().map(move |kind| (own_id, kind));
            own.chain(comparison.iter_sibling_impairments().map(move |kind| (replica, kind)))
        });
        let partial_replicas = (self.siblings.iter())
            .filter(|(_, sibling)| sibling.is_history_partial && self.is_reachable(sibling))
            .map(|(&replica, _)| replica)
            .chain(self.is_history_partial.then_some(own_id));
        compared
            .filter(|&(_, kind)| kind != Impairment::NoUplink)
            .chain(partial_replicas.map(|replica| (replica, Impairment::PartialHistory)))
            .chain(self.health.is_uplink_lost.then_some((own_id, Impairment::NoUplink)))
            .collect()
    }

    fn describe_wait(&self, voter_count: usize) -> Option<String> {
        let timeout_ms = self.config.timeouts.disk_stall_ms;
        if self.log.get_pending_write_ms(self.disk_clock.get_ms()) >= timeout_ms {
            return Some(format!("a disk write that has taken more than {timeout_ms} ms"));
        }
        match self.role {
            Role::Leader(_) if self.is_history_partial => {
                Some("a node with the whole history to catch up, or to be declared lost".to_owned())
            }
            Role::Leader(_) if voter_count >= self.get_quorum_size() => None,
            Role::Leader(_) if self.is_sole_writer() && !self.needs_claim() => None,
            Role::Follower { leader, .. } if self.needs_snapshot() => {
                Some(format!("a snapshot from node {leader}"))
            }
            Role::Follower { .. } if self.health.is_uplink_lost => {
                Some("this node's links to a quorum of members".to_owned())
            }
            Role::Follower { .. } if self.is_current_voter() && !self.follower.is_excluded => None,
            Role::Follower { leader, .. } => Some(format!("node {leader} to vouch for this node")),
            _ => Some(self.describe_missing_quorum()),
        }
    }

    /// Returns whether a claim is under way with which this pair can continue.
    fn awaits_register(&self) -> bool {
        self.get_witness_request().is_some()
            && (self.check_eligibility().is_some()
                || self.siblings.values().all(|sibling| self.is_reachable(sibling)))
    }

    fn has_partial_quorum(&self) -> bool {
        self.get_own_call().is_some_and(|call| call.has_partial_quorum())
    }

    fn describe_missing_quorum(&self) -> String {
        if let Some(reason) = self.describe_node_count_wait() {
            return reason;
        }
        if let Some(nodes) = self.list_siblings(|sibling| sibling.has_different_replicas) {
            return format!(
                "{nodes} to be configured with the node list {:?}",
                self.config.replicas
            );
        }
        if self.awaits_register() {
            let arbiter =
                if self.has_partial_quorum() { "the ledger" } else { "a quorum of members" };
            return format!("{arbiter} to let this node write alone");
        }
        match self.list_siblings(|sibling| !self.is_reachable(sibling)) {
            Some(nodes) => format!("{nodes} to become reachable or be declared lost"),
            None if self.get_leader().is_some() => "a restarted node to catch up".to_owned(),
            None if self.is_pair() && !self.is_current_voter() => {
                "a quorum of members to let the other node lead".to_owned()
            }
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

//! Tells a leader's siblings which node leads each other member, and whether a quorum is far.
//!
//! Without hints a follower would dial every node of every member, and most of those connections would
//! be refused and delay the others. The hints name only the leaders to which the sender has a link.

use std::time::Duration;

use bytes::Bytes;
use kupari_types::AccountId;
use kupari_types::ledger::ReplicaId;

use super::link::{ROLE_TAG, ROLE_TRAFFIC};
use super::{Endpoint, NodeId, Transport};

/// How much later than a member's presumed leader its other nodes are dialed, unless that one refuses. It is
/// about the time that the handshakes with all leaders take.
pub(super) const SECONDARY_DIAL_DELAY_PER_MEMBER: Duration = Duration::from_millis(3);
const UNKNOWN_REPLICA: ReplicaId = ReplicaId::MAX;

#[derive(Default)]
pub(super) struct LeaderHints {
    /// By member, the node that was last known to lead it.
    replicas: Vec<ReplicaId>,
    /// The latest hints of a sibling. They name only the leaders to which it had a link.
    received_replicas: Vec<ReplicaId>,
    /// Whether a sibling may lack the latest hints.
    pub is_unsent: bool,
}

impl LeaderHints {
    /// Records that `leader` leads its member.
    pub fn set_leader(&mut self, leader: NodeId) {
        let index = leader.member.index();
        self.replicas.resize(self.replicas.len().max(index + 1), UNKNOWN_REPLICA);
        self.replicas[index] = leader.replica;
    }

    /// Adopts the hints in a sibling's `message`, if it is such a message, and returns whether a quorum is far.
    fn handle_message(&mut self, message: &[u8]) -> Option<bool> {
        let [ROLE_TAG, is_far_from_quorum, replicas @ ..] = message else { return None };
        self.received_replicas = replicas.to_vec();
        self.list_reached_leaders().into_iter().for_each(|leader| self.set_leader(leader));
        Some(*is_far_from_quorum != 0)
    }

    /// Returns the node that was last known to lead `member`.
    pub fn find_leader(&self, member: AccountId) -> Option<ReplicaId> {
        self.replicas.get(member.index()).copied().filter(|&replica| replica != UNKNOWN_REPLICA)
    }

    /// Returns the leaders to which this member's leader has a link, by its latest hints.
    pub fn list_reached_leaders(&self) -> Vec<NodeId> {
        std::iter::zip(0.., &self.received_replicas)
            .filter(|&(_, &replica)| replica != UNKNOWN_REPLICA)
            .map(|(index, &replica)| NodeId { member: AccountId(index), replica })
            .collect()
    }
}

impl Transport {
    /// Returns whether a sibling's `message` has hints.
    pub(super) fn handle_leader_hints(&mut self, message: &[u8]) -> bool {
        let Some(is_far) = self.leader_hints.handle_message(message) else { return false };
        self.update_role(|policy| policy.is_far_from_quorum = is_far);
        true
    }

    /// Sends a leader's hints to its siblings, if they have changed.
    pub(super) fn send_leader_hints(&mut self) {
        let handshaker = self.connector.handshaker.clone();
        if handshaker.lock_policy().is_leading
            && !self.leader_hints.replicas.is_empty()
            && std::mem::take(&mut self.leader_hints.is_unsent)
        {
            let prefix = [ROLE_TAG, handshaker.lock_policy().is_far_from_quorum.into()];
            let replicas = handshaker.membership.get().registry.accounts().map(|member| {
                let state = self.endpoints.get(&Endpoint::Peer(member));
                let link = state.and_then(|state| state.get_sending_link());
                link.map_or(UNKNOWN_REPLICA, |link| link.remote.replica)
            });
            let message = Bytes::from_iter(prefix.into_iter().chain(replicas));
            for replica in 0..handshaker.replica_count {
                self.send_message(Endpoint::Sibling(replica), ROLE_TRAFFIC, message.clone());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn leader_without_a_link_is_remembered_but_not_listed_as_reached() {
        let mut hints = LeaderHints::default();
        assert_eq!(hints.handle_message(&[0, 1]), None);
        assert_eq!(hints.handle_message(&[ROLE_TAG, 0, UNKNOWN_REPLICA, 1, 0]), Some(false));
        hints.handle_message(&[ROLE_TAG, 0, UNKNOWN_REPLICA, UNKNOWN_REPLICA, 2]);
        let leaders = [0, 1, 2, 3].map(|member| hints.find_leader(AccountId(member)));
        assert_eq!(leaders, [None, Some(1), Some(2), None]);
        assert_eq!(hints.list_reached_leaders(), [NodeId { member: AccountId(2), replica: 2 }]);
    }
}

//! Tells a leader's siblings which node leads each other member, and whether a quorum is far.
//!
//! Without hints a follower would dial every node of every member, and most of those connections would
//! be refused and delay the others.

use std::time::Duration;

use bytes::Bytes;
use kupari_types::ledger::ReplicaId;

use super::link::{ROLE_TAG, ROLE_TRAFFIC};
use super::{Endpoint, NodeId, Transport};

/// How much later than a member's presumed leader its other nodes are dialed. It is about the time
/// that the handshakes with all leaders take.
const UNHINTED_DIAL_DELAY_PER_MEMBER: Duration = Duration::from_millis(3);
const UNKNOWN_REPLICA: ReplicaId = ReplicaId::MAX;

#[derive(Default)]
pub(super) struct LeaderHints {
    /// By member.
    replicas: Vec<ReplicaId>,
    /// Whether a sibling may lack the latest hints.
    pub is_unsent: bool,
}

impl LeaderHints {
    /// Records that `leader` leads its member.
    pub fn set_leader(&mut self, leader: NodeId) {
        let index = leader.member.index();
        self.replicas.resize(self.replicas.len().max(index + 1), UNKNOWN_REPLICA);
        self.is_unsent |=
            std::mem::replace(&mut self.replicas[index], leader.replica) != leader.replica;
    }

    /// Adopts the hints in a sibling's `message`, if it is such a message, and returns whether a quorum is far.
    fn handle_message(&mut self, message: &[u8]) -> Option<bool> {
        let [ROLE_TAG, is_far_from_quorum, replicas @ ..] = message else { return None };
        self.replicas = replicas.to_vec();
        Some(*is_far_from_quorum != 0)
    }

    /// Returns how long a node that has just begun to lead or stand by waits before it dials `remote`.
    pub fn get_dial_delay(&self, remote: NodeId) -> Duration {
        match self.replicas.get(remote.member.index()) {
            Some(&replica) if replica != UNKNOWN_REPLICA && replica != remote.replica => {
                UNHINTED_DIAL_DELAY_PER_MEMBER * self.replicas.len() as u32
            }
            _ => Duration::ZERO,
        }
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
            let message = Bytes::from([&prefix, &self.leader_hints.replicas[..]].concat());
            for replica in 0..handshaker.replica_count {
                self.send_message(Endpoint::Sibling(replica), ROLE_TRAFFIC, message.clone());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use kupari_types::AccountId;

    use super::*;

    #[test]
    fn only_the_other_nodes_of_a_member_with_a_known_leader_are_dialed_late() {
        let mut hints = LeaderHints::default();
        assert_eq!(hints.handle_message(&[0, 1]), None);
        assert_eq!(hints.handle_message(&[ROLE_TAG, 0, UNKNOWN_REPLICA, 1]), Some(false));
        let delays = [(0, 0), (0, 1), (1, 0), (1, 1), (2, 0)].map(|(member, replica)| {
            hints.get_dial_delay(NodeId { member: AccountId(member), replica })
        });
        assert_eq!(delays.map(|delay| delay.is_zero()), [true, true, false, true, true]);
    }
}

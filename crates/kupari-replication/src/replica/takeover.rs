//! Letting one node of a pair write alone, with the ledger as the arbiter.
//!
//! Writes that both nodes acknowledge are safe under any node set. A process writes alone from the
//! moment that it sees itself named in the set until it offers to promote its sibling, and never
//! again in that version. So a node that is a voter under the ledger's current set holds every
//! committed entry, and the compare-and-swap succeeds only under the current set.

use kupari_types::Time;
use kupari_types::ledger::{NodeSet, ReplicaId, SoleWriter};

use super::{Output, Replica, Role};

/// Writes start to wait for a returning sibling only when it is at most this far behind.
const MAX_REJOIN_LAG_BYTES: u64 = 1 << 20;

/// A pair's state. It keeps its initial value on members with one or three nodes.
#[derive(Debug)]
pub(super) struct Takeover {
    /// The latest set that this node has read from the ledger or heard of from its sibling.
    pub node_set: NodeSet,
    pub has_read_ledger: bool,
    /// This process may commit without its sibling.
    pub is_sole_writer: bool,
    /// The log came from this node's disk or has been promoted. It is not a partial copy that this
    /// process received after starting empty.
    pub may_rebind: bool,
    /// The change that was requested since the last block.
    requested: Option<NodeSet>,
}

impl Takeover {
    pub fn new(may_rebind: bool) -> Self {
        let node_set = NodeSet::default();
        Self {
            node_set,
            has_read_ledger: false,
            is_sole_writer: false,
            may_rebind,
            requested: None,
        }
    }
}

impl Replica {
    /// Handles the member's node set, which this process has just read from the ledger's latest
    /// block. Call it after every block.
    pub fn handle_node_set(&mut self, now: Time, node_set: NodeSet) {
        self.clock.update(now);
        self.takeover.has_read_ledger = true;
        self.takeover.requested = None;
        self.adopt_node_set(node_set);
    }

    pub(super) fn is_pair(&self) -> bool {
        self.config.replicas.len() == 2
    }

    fn get_own_sole_writer(&self) -> SoleWriter {
        SoleWriter { replica: self.config.replica, boot_id: self.boot_id }
    }

    pub(super) fn adopt_node_set(&mut self, node_set: NodeSet) {
        if !self.is_pair() || node_set.version <= self.takeover.node_set.version {
            return;
        }
        self.takeover.node_set = node_set;
        self.takeover.is_sole_writer = node_set.sole_writer == Some(self.get_own_sole_writer());
        self.follower.promotion_index = None;
        if node_set.sole_writer.is_some() {
            self.is_voter &= self.takeover.is_sole_writer;
            // The sole writer starts a term of the new version, which outranks all of its sibling's.
            self.become_leaderless();
        }
    }

    /// Makes writes wait for `follower` again if it has nearly caught up.
    pub(super) fn stop_writing_alone(&mut self, follower: ReplicaId) {
        let Role::Leader(leadership) = &mut self.role else { return };
        let Some(progress) = leadership.followers.get_mut(&follower) else { return };
        if !self.takeover.is_sole_writer {
            return;
        }
        leadership.voter_heard_ms = self.clock.get_ms();
        let last_index = self.log.get_last_index();
        let is_caught_up = progress
            .get_promotion_index()
            .is_some_and(|index| progress.durable_index >= index)
            && !progress.needs_snapshot
            && progress.durable_index >= self.log.get_base_index()
            && self.log.measure_bytes(progress.durable_index, last_index) <= MAX_REJOIN_LAG_BYTES;
        if is_caught_up {
            self.takeover.is_sole_writer = false;
            progress.grant_admission(last_index);
        }
    }

    pub(super) fn advance_takeover(&mut self) {
        if let Some(node_set) = self.choose_node_set()
            && self.takeover.requested.replace(node_set) != Some(node_set)
        {
            self.outputs.push_back(Output::Reconfigure(node_set));
        }
    }

    /// Returns the change of the node set that this node needs now.
    pub(super) fn choose_node_set(&self) -> Option<NodeSet> {
        if !self.is_pair() || self.takeover.is_sole_writer {
            return None;
        }
        let sibling = self.siblings.values().next()?;
        let NodeSet { version, sole_writer } = self.takeover.node_set;
        let fallback_ms = self.config.timeouts.fallback_ms;

        let is_takeover_needed = if self.is_voter {
            let is_catch_up_slow = matches!(&self.role, Role::Leader(leadership)
                if self.clock.has_elapsed(leadership.voter_heard_ms, fallback_ms));
            !self.is_reachable(sibling) || is_catch_up_slow
        } else {
            // This node wrote alone in an earlier run, so only its disk can be complete. The disk
            // may be old too, so the term that follows is a recovery. A log without an entry of this
            // version may predate the takeover, and lack writes that the sibling still has.
            sole_writer.is_some_and(|sole_writer| sole_writer.replica == self.config.replica)
                && self.takeover.may_rebind
                && self.log.get_last_position().term.node_set_version >= version
                && self.clock.has_elapsed(sibling.heard_ms, fallback_ms)
        };
        if is_takeover_needed {
            return Some(NodeSet {
                version: version + 1,
                sole_writer: Some(self.get_own_sole_writer()),
            });
        }
        let has_rejoined = self.iter_answering().any(|progress| progress.is_in_sync());
        (sole_writer.is_some() && has_rejoined)
            .then_some(NodeSet { version: version + 1, sole_writer: None })
    }
}

//! Keeps a node from continuing the log with another number of nodes than its member has published.
//!
//! Voters that already run together may go on until they are restarted, because the new list's recovery needs
//! them. The exception is a node that the new list omits: the others could never get what it wrote alone.

use std::cmp::Ordering;

use kupari_types::ledger::{ClaimKind, ReplicaId};

use super::effective_record::SINGLE_ADDRESS_OWNER;
use super::election::Votes;
use super::rollback::{LogOrigin, decode_node_list};
use super::{Replica, Role};

/// What this process knows about the member's addresses on the ledger.
#[derive(Debug, Default)]
pub(super) struct NodeCount {
    published: Option<usize>,
    /// A block that this process has fetched agreed with its configuration.
    is_confirmed: bool,
    /// The node that the member may have removed is not declared lost.
    awaits_removed_writer: bool,
    /// The ledger shows that the member has had more nodes than one.
    is_reduced: bool,
    /// No block shows that the member's chain has never been sealed. A seal hides the witnesses' headers.
    may_be_sealed: bool,
    /// This pair's latest recovery was not begun, because it needed that node's log.
    pub lacks_third_log: bool,
    /// This node's disk is empty or restored, so only the register can show whether it was one of a pair.
    pub reads_register: bool,
}

impl Replica {
    /// Takes the number of addresses in the member's latest record, if it has one. `is_current` says that
    /// this process has read it from the ledger.
    pub fn set_published_node_count(&mut self, published: Option<usize>, is_current: bool) {
        self.node_count.published = published;
        if self.find_other_node_count().is_none() {
            self.node_count.is_confirmed |= is_current;
        } else if self.config.count_configured_nodes() == 1
            && !self.node_count.is_confirmed
            && matches!(self.role, Role::Leader(_))
        {
            // It has led without its siblings, so its log must not outrank theirs.
            (self.is_voter, self.log_origin) = (false, LogOrigin::Restored);
            self.become_leaderless();
        }
    }

    /// Makes a member with one or two addresses wait instead of rolling back, if the node that it has removed
    /// may have written alone, or has the only log.
    pub fn wait_for_removed_writer(&mut self) {
        self.node_count.awaits_removed_writer = true;
        self.node_count.reads_register |= self.log_origin != LogOrigin::Intact;
    }

    /// Notes that the member has removed all nodes but one. An empty register then shows nothing about them,
    /// because a trio stores no record, and a new node key has a new register.
    ///
    /// `may_be_sealed` is false only if the latest block shows the member's chain in its first generation.
    pub fn note_reduction(&mut self, may_be_sealed: bool) {
        self.node_count.is_reduced = true;
        self.node_count.may_be_sealed = may_be_sealed;
    }

    /// Returns whether the published addresses let this node begin a recovery.
    pub(super) fn may_begin_recovery(&self) -> bool {
        self.find_other_node_count().is_none() && !self.is_awaiting_removed_writer()
    }

    /// Returns whether they let it claim the register.
    pub(super) fn may_claim_register(&self) -> bool {
        let is_listed = |count| usize::from(self.config.replica) < count;
        self.may_begin_recovery()
            || self.is_voter && self.find_other_node_count().is_some_and(is_listed)
    }

    /// Returns whether a pair's recovery of `kind` from this log would discard writes that only its removed third node has.
    pub(super) fn needs_third_log(&self, kind: ClaimKind) -> bool {
        const THIRD_REPLICA: ReplicaId = 2;
        let (record, term) = (self.register.highest, self.log.get_last_position().term);
        let has_third_node =
            decode_node_list(term).is_some_and(|list| list.contains(&THIRD_REPLICA));
        let is_needed = match record.ballot.cmp(&term.ballot) {
            Ordering::Greater => record.owner == THIRD_REPLICA,
            // Only a sole writer has a log of its own ballot that others lack.
            Ordering::Equal => record.is_shared && has_third_node,
            Ordering::Less => has_third_node,
        };
        kind == ClaimKind::Rollback
            && self.node_count.awaits_removed_writer
            && self.config.count_configured_nodes() == 2
            && is_needed
    }

    /// Returns what a node that may not begin a recovery waits on.
    pub(super) fn describe_node_count_wait(&self) -> Option<String> {
        let configured = self.config.count_configured_nodes();
        if self.is_awaiting_removed_writer() || self.node_count.lacks_third_log {
            return Some(format!(
                "the data directory of the removed node, which may have later writes, or lost_replicas = [{configured}]"
            ));
        }
        self.find_other_node_count().map(|published| {
            format!(
                "an address book with the {published} nodes that this member has published; it has {configured}"
            )
        })
    }

    fn find_other_node_count(&self) -> Option<usize> {
        self.node_count.published.filter(|&count| count != self.config.count_configured_nodes())
    }

    fn is_awaiting_removed_writer(&self) -> bool {
        let record = self.register.highest;
        let is_pair_record = record.ballot > 0 && record.owner != SINGLE_ADDRESS_OWNER;
        let may_lack_writes = || match self.get_effective_record().get_sole_writer() {
            Some(writer) => writer != 0 || is_pair_record && self.log.get_last_index() == 0,
            None if is_pair_record => {
                self.is_log_incomplete
                    || self.log.get_last_index() == 0
                    || self.classify_recovery(&Votes::new()) == ClaimKind::Rollback
            }
            None => {
                self.is_register_reset()
                    || self.node_count.is_reduced
                        && self.takeover.has_prepared
                        && self.log.get_last_index() == 0
                        // Without a signed header no node has run. Every seal, including that of a new key, hides the headers.
                        && (self.is_log_incomplete || self.node_count.may_be_sealed)
            }
        };
        self.node_count.awaits_removed_writer
            && self.config.count_configured_nodes() == 1
            && !self.is_voter
            && self.is_sole_survivor()
            && may_lack_writes()
    }
}

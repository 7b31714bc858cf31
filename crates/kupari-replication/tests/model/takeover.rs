//! The replication model with two nodes, and the ledger that arbitrates between them.

use crate::replication::{Guard, ReplicationModel, Role, State};
use crate::{assert_safe, assert_unsafe};

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct NodeSet {
    pub version: u8,
    /// A node and its boot id.
    sole_writer: Option<(usize, u8)>,
}

/// What one process knows about the node set.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct View {
    boot_id: u8,
    pub node_set: NodeSet,
    pub has_read_ledger: bool,
    pub is_sole_writer: bool,
}

impl View {
    pub fn restart(self) -> Self {
        Self { boot_id: self.boot_id + 1, ..Self::default() }
    }
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct Ledger {
    node_set: NodeSet,
    /// Each node's latest request. It outlives the process that sent it.
    requests: [Option<NodeSet>; 2],
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum LedgerAction {
    Read(usize),
    RequestSoleWriter(usize),
    RequestBoth(usize),
    IncludeRequest(usize),
}

impl LedgerAction {
    pub fn list_actions(node: usize) -> [Self; 4] {
        [Self::Read, Self::RequestSoleWriter, Self::RequestBoth, Self::IncludeRequest]
            .map(|create| create(node))
    }
}

impl ReplicationModel {
    /// Every message carries the sender's node set, and so does its reply.
    pub fn exchange_node_sets(&self, state: &mut State, first: usize, second: usize) {
        self.adopt_node_set(state, first, state.nodes[second].view.node_set);
        self.adopt_node_set(state, second, state.nodes[first].view.node_set);
    }

    fn adopt_node_set(&self, state: &mut State, index: usize, node_set: NodeSet) {
        let node = &mut state.nodes[index];
        if node_set.version <= node.view.node_set.version {
            return;
        }
        node.view.node_set = node_set;
        node.view.is_sole_writer = node_set.sole_writer.is_some_and(|(sole_writer, boot_id)| {
            sole_writer == index
                && (boot_id == node.view.boot_id || !self.has_guard(Guard::SoleWriterBoundToBoot))
        });
        if node_set.sole_writer.is_some() {
            node.is_voter &= node.view.is_sole_writer || !self.has_guard(Guard::ExclusionDemotes);
            node.role = Role::Follower;
        }
    }

    pub fn apply_ledger_action(&self, state: &mut State, action: LedgerAction) -> Option<()> {
        let (index, sole_writer) = match action {
            LedgerAction::Read(index) => {
                state.nodes[index].view.has_read_ledger = true;
                self.adopt_node_set(state, index, state.ledger.node_set);
                return Some(());
            }
            LedgerAction::IncludeRequest(index) => {
                let request = state.ledger.requests[index].take()?;
                let version = state.ledger.node_set.version + 1;
                if version <= self.max_version {
                    state.ledger.node_set = NodeSet { version, ..request };
                    // The other request is now for a past version.
                    state.ledger.requests[1 - index]
                        .take_if(|_| self.has_guard(Guard::CompareAndSwap));
                }
                return Some(());
            }
            LedgerAction::RequestSoleWriter(index) => {
                let node = state.nodes[index];
                let may_rebind = node.log != 0
                    && node
                        .view
                        .node_set
                        .sole_writer
                        .is_some_and(|(sole_writer, _)| sole_writer == index);
                let is_allowed =
                    node.is_voter || may_rebind || !self.has_guard(Guard::TakeoverNeedsPromotion);
                (is_allowed && !node.view.is_sole_writer)
                    .then_some((index, Some((index, node.view.boot_id))))?
            }
            LedgerAction::RequestBoth(index) => {
                let node = state.nodes[index];
                let has_rejoined = matches!(node.role, Role::Leader { has_ack: true, .. });
                (has_rejoined && node.view.node_set.sole_writer.is_some())
                    .then_some((index, None))?
            }
        };
        let version = state.nodes[index].view.node_set.version + 1;
        // A request that the ledger is bound to refuse has no effect.
        let is_obsolete =
            version <= state.ledger.node_set.version && self.has_guard(Guard::CompareAndSwap);
        (version <= self.max_version && !is_obsolete)
            .then(|| state.ledger.requests[index] = Some(NodeSet { version, sole_writer }))
    }
}

fn create_pair(removed_guard: Option<Guard>) -> ReplicationModel {
    ReplicationModel { node_count: 2, max_terms: 3, max_restarts: 2, max_version: 2, removed_guard }
}

#[test]
fn pair_is_safe() {
    assert_safe(create_pair(None));
}

#[test]
fn finds_bug_without_ledger_read_before_promotion() {
    assert_unsafe(create_pair(Some(Guard::LedgerReadBeforePromotion)));
}

#[test]
fn finds_bug_without_ledger_read_before_election() {
    assert_unsafe(create_pair(Some(Guard::LedgerReadBeforeElection)));
}

#[test]
fn finds_bug_without_takeover_needs_promotion() {
    assert_unsafe(create_pair(Some(Guard::TakeoverNeedsPromotion)));
}

#[test]
fn finds_bug_without_compare_and_swap() {
    assert_unsafe(create_pair(Some(Guard::CompareAndSwap)));
}

#[test]
fn finds_bug_without_exclusion_demotes() {
    assert_unsafe(create_pair(Some(Guard::ExclusionDemotes)));
}

#[test]
fn finds_bug_without_sole_writer_bound_to_boot() {
    assert_unsafe(create_pair(Some(Guard::SoleWriterBoundToBoot)));
}

#[test]
fn finds_bug_without_sole_writer_ends_before_promotion() {
    assert_unsafe(create_pair(Some(Guard::SoleWriterEndsBeforePromotion)));
}

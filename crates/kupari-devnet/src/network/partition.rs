//! Network partitions, made of the nodes' deny files.

use std::collections::BTreeMap;

use anyhow::ensure;
use kupari_files::{DenyRule, write_json};
use rustix::process::Signal;

use super::{DENY_FILE, Devnet};
use crate::{NodeId, Target};

/// The index of each node's side. A node that is on no side reaches every node.
pub(crate) type SideIndexes = BTreeMap<NodeId, usize>;

impl Devnet {
    /// Cuts the links between nodes on different `sides`, replacing any earlier partition.
    ///
    /// A single side is cut off from all other nodes. With several, a node that is on no side
    /// reaches all. A listed node takes precedence over its listed member.
    pub fn partition(&self, sides: &[Vec<Target>]) -> anyhow::Result<()> {
        ensure!(
            sides.is_empty() || self.options().layout.is_none(),
            "the devnet has several hosts; partition the network between them instead"
        );
        let side_indexes = self.resolve_sides(sides)?;
        ensure!(
            side_indexes.keys().all(|node| usize::from(node.member) < self.member_count()),
            "a light account cannot be on a side; pause its node instead"
        );
        let rules: Vec<_> =
            (0..sides.len().max(2)).map(|side| self.create_rules(&side_indexes, side)).collect();
        self.update(|manifest| {
            let mut affected_nodes = self.resolve_sides(&manifest.partition)?;
            affected_nodes.extend(&side_indexes);
            manifest.partition = sides.to_vec();
            for node in affected_nodes.keys() {
                let rules = side_indexes.get(node).map_or(&[][..], |&side| &rules[side]);
                write_json(&self.get_process(*node).directory.join(DENY_FILE), rules)?;
            }
            affected_nodes
                .keys()
                .try_for_each(|&node| self.get_process(node).send_signal(Signal::HUP))
        })
    }

    /// Ends the partition.
    pub fn heal(&self) -> anyhow::Result<()> {
        self.partition(&[])
    }

    /// Returns the sides of the current partition.
    pub fn read_partition(&self) -> anyhow::Result<Vec<Vec<Target>>> {
        Ok(self.read_manifest()?.partition)
    }

    pub(crate) fn resolve_sides(&self, sides: &[Vec<Target>]) -> anyhow::Result<SideIndexes> {
        let mut side_indexes = SideIndexes::new();
        if sides.len() == 1 {
            let nodes =
                (0..self.member_count() as u16).flat_map(|member| self.list_member_nodes(member));
            side_indexes.extend(nodes.map(|node| (node, 1)));
        }
        let mut targets: Vec<(Target, usize)> = Vec::new();
        for (index, side) in sides.iter().enumerate() {
            for &target in side {
                let is_repeated =
                    targets.iter().any(|assigned| assigned.0 == target && assigned.1 != index);
                ensure!(!is_repeated, "{target} is on two sides");
                targets.push((target, index));
            }
        }
        targets.sort_by_key(|(target, _)| matches!(target, Target::Node(_)));
        for (target, index) in targets {
            side_indexes
                .extend(self.resolve_targets(&[target])?.into_iter().map(|node| (node, index)));
        }
        Ok(side_indexes)
    }

    fn create_rules(&self, side_indexes: &SideIndexes, side: usize) -> Vec<DenyRule> {
        let mut rules = Vec::new();
        for member in 0..self.member_count() as u16 {
            let nodes = self.list_member_nodes(member);
            let is_denied = |node: &&NodeId| {
                side_indexes.get(node).is_some_and(|&other_side| other_side != side)
            };
            let create_rule = |replica| DenyRule { member: self.get_name(member).into(), replica };
            if nodes.iter().all(|node| is_denied(&node)) {
                rules.push(create_rule(None));
            } else {
                rules.extend(
                    nodes
                        .iter()
                        .filter(is_denied)
                        .map(|denied_node| create_rule(Some(denied_node.replica))),
                );
            }
        }
        rules
    }
}

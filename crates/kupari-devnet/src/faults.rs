//! Fault schedules, from files and from seeds.

use std::fmt;
use std::path::Path;
use std::time::Duration;

use anyhow::Context;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Deserializer, Serialize, de};

use crate::input::{MAX_OFFSET_MS, read_file};
use crate::{Devnet, LedgerRole, NodeId, Target};

/// One step of a schedule.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fault {
    /// When the step starts, from the start of the run.
    #[serde(deserialize_with = "deserialize_offset")]
    pub at_ms: u64,
    /// What happens.
    #[serde(flatten)]
    pub action: Action,
}

/// What a [`Fault`] does. Most actions are the [`Devnet`] methods of the same name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "action", rename_all = "snake_case")]
#[allow(missing_docs, reason = "see the Devnet methods")]
pub enum Action {
    Kill {
        nodes: Vec<Target>,
    },
    Restart {
        nodes: Vec<Target>,
    },
    Pause {
        nodes: Vec<Target>,
    },
    Resume {
        nodes: Vec<Target>,
    },
    Wipe {
        nodes: Vec<Target>,
    },
    /// Like `Wipe`, but only kills a node that the ledger lets write alone. Such a node holds the
    /// only copy of its latest writes, so wiping it would be the loss of all its member's disks.
    WipeRedundant {
        nodes: Vec<Target>,
    },
    Partition {
        sides: Vec<Vec<Target>>,
    },
    Heal,
    /// Kills every node of the current aggregators: all of them, up to f, or else exactly `count`
    /// members, the aggregators first.
    KillAggregators {
        count: Option<usize>,
    },
    /// Kills every process.
    KillAll,
    /// Starts every process that is down.
    RestartAll,
    KillLedger,
    RestartLedger,
    PauseLedger,
    ResumeLedger,
    WipeLedger,
    KillMirror,
    RestartMirror,
    PauseMirror,
    ResumeMirror,
    WipeMirror,
    /// The load includes no payment of the new member.
    AddMember,
    RemoveMember {
        member: u16,
        #[serde(default)]
        evict: bool,
    },
    RotateKeys {
        member: u16,
    },
}

impl fmt::Display for Action {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        serde_json::to_value(self).map_err(|_| fmt::Error)?.fmt(formatter)
    }
}

/// Returns whether the killed `node` has two siblings, or one that soon goes on without it.
async fn is_disk_redundant(devnet: &Devnet, node: NodeId) -> bool {
    let [first, second] = devnet.list_member_nodes(node.member)[..] else { return true };
    let sibling = devnet.create_node_client(if node == first { second } else { first });
    let takeover = async {
        while let Some(status) = sibling.get_status().await.ok().and_then(|status| status.node) {
            if status.single_node || !status.vouched {
                return status.single_node;
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        false
    };
    tokio::time::timeout(Duration::from_secs(2), takeover).await.unwrap_or(false)
}

impl Action {
    /// Applies the action to `devnet`. It does not wait for restarted nodes to become ready, but a change of
    /// the membership returns once it is complete.
    pub async fn apply(&self, devnet: &Devnet) -> anyhow::Result<()> {
        match self {
            Self::Kill { nodes } => devnet.kill(&devnet.resolve_targets(nodes)?),
            Self::Restart { nodes } => devnet.restart(&devnet.resolve_targets(nodes)?).await,
            Self::Pause { nodes } => devnet.pause(&devnet.resolve_targets(nodes)?),
            Self::Resume { nodes } => devnet.resume(&devnet.resolve_targets(nodes)?),
            Self::Wipe { nodes } => devnet.wipe(&devnet.resolve_targets(nodes)?),
            Self::WipeRedundant { nodes } => {
                let nodes = devnet.resolve_targets(nodes)?;
                devnet.kill(&nodes)?;
                for node in nodes {
                    if is_disk_redundant(devnet, node).await {
                        devnet.wipe(&[node])?;
                    } else {
                        tracing::info!(%node, "keeping the disk of a node that may have written alone");
                    }
                }
                Ok(())
            }
            Self::Partition { sides } => devnet.partition(sides),
            Self::Heal => devnet.heal(),
            Self::KillAggregators { count } => {
                let mut members = devnet.find_aggregators().await?;
                let count = count
                    .unwrap_or(members.len().min(devnet.membership().committee.fault_tolerance()));
                let others = (0..devnet.member_count() as u16)
                    .rev()
                    .filter(|other| !members.contains(other));
                members.extend(others.collect::<Vec<_>>());
                members.truncate(count);
                tracing::info!(?members, "killing the aggregators");
                let targets: Vec<_> = members.into_iter().map(Target::Member).collect();
                devnet.kill(&devnet.resolve_targets(&targets)?)
            }
            Self::KillAll => devnet.kill_all(),
            Self::RestartAll => devnet.start_missing_processes().await,
            Self::KillLedger => devnet.kill_role(LedgerRole::Primary),
            Self::RestartLedger => devnet.restart_role(LedgerRole::Primary).await,
            Self::PauseLedger => devnet.pause_role(LedgerRole::Primary),
            Self::ResumeLedger => devnet.resume_role(LedgerRole::Primary),
            Self::WipeLedger => devnet.wipe_role(LedgerRole::Primary),
            Self::KillMirror => devnet.kill_role(LedgerRole::Mirror),
            Self::RestartMirror => devnet.restart_role(LedgerRole::Mirror).await,
            Self::PauseMirror => devnet.pause_role(LedgerRole::Mirror),
            Self::ResumeMirror => devnet.resume_role(LedgerRole::Mirror),
            Self::WipeMirror => devnet.wipe_role(LedgerRole::Mirror),
            Self::AddMember => devnet.reopen()?.add_member().await.map(drop),
            &Self::RemoveMember { member, evict } => {
                devnet.reopen()?.remove_member(member, evict).await
            }
            &Self::RotateKeys { member } => devnet.reopen()?.rotate_keys(member).await,
        }
    }

    /// Checks that `devnet` has every node that the action names.
    pub(crate) fn validate(&self, devnet: &Devnet) -> anyhow::Result<()> {
        anyhow::ensure!(
            devnet.options().layout.is_none(),
            "the devnet has several hosts; inject faults on each host instead"
        );
        match self {
            Self::Kill { nodes }
            | Self::Restart { nodes }
            | Self::Pause { nodes }
            | Self::Resume { nodes }
            | Self::Wipe { nodes }
            | Self::WipeRedundant { nodes } => devnet.resolve_targets(nodes).map(drop),
            Self::Partition { sides } => devnet.resolve_sides(sides).map(drop),
            _ => Ok(()),
        }
    }
}

/// Reads a fault file, and sorts its steps by time.
pub fn read_faults(path: &Path) -> anyhow::Result<Vec<Fault>> {
    read_file(path, parse_faults)
}

fn parse_faults(text: &str) -> anyhow::Result<Vec<Fault>> {
    let mut faults: Vec<Fault> = serde_json::from_str(text)
        .context(r#"expected a JSON list of {"at_ms", "action", ...}"#)?;
    faults.sort_by_key(|fault| fault.at_ms);
    Ok(faults)
}

/// Also accepts `1500.0`, which scripts write when they compute a time.
fn deserialize_offset<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    let value = f64::deserialize(deserializer)?;
    if !(0.0..=MAX_OFFSET_MS as f64).contains(&value) {
        return Err(de::Error::custom(format!(
            "at_ms is {value}, but must be 0 to {MAX_OFFSET_MS}"
        )));
    }
    Ok(value.round() as u64)
}

/// Draws a schedule for members with `replica_counts` nodes. Every fault is undone by `duration`.
///
/// Faults do not overlap, and stay within the fault model: each hits at most f members (one, in a
/// network too small for f > 0), except for a partition, which may leave no quorum. A member has
/// at most one node wiped in a schedule, so that a sibling still has every write.
pub fn generate_faults(seed: u64, replica_counts: &[u8], duration: Duration) -> Vec<Fault> {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
    let mut members: Vec<u16> = (0..replica_counts.len() as u16).collect();
    let max_victim_count = ((members.len() - 1) / 3).max(1);
    let mut is_wipeable: Vec<bool> = replica_counts.iter().map(|&count| count > 1).collect();
    let (mut faults, mut end_ms) = (Vec::new(), 0);
    loop {
        let start_ms = end_ms + random.random_range(500..3_000);
        end_ms = start_ms + random.random_range(200..4_000);
        if u128::from(end_ms) > duration.as_millis() {
            return faults;
        }
        members.shuffle(&mut random);
        let victims = &members[..random.random_range(1..=max_victim_count)];
        let kind = random.random_range(0..5);
        let select_target = |&member: &u16| {
            let replica = random.random_range(0..replica_counts[usize::from(member)]);
            let is_whole = kind != 0 && random.random_bool(0.3);
            if is_whole { Target::Member(member) } else { Target::Node(NodeId { member, replica }) }
        };
        let is_eligible = |candidate: &&u16| {
            kind != 0 || std::mem::take(&mut is_wipeable[usize::from(**candidate)])
        };
        let nodes: Vec<Target> = victims.iter().filter(is_eligible).map(select_target).collect();
        let (action, undo) = match kind {
            _ if nodes.is_empty() => continue,
            0 => (Action::WipeRedundant { nodes: nodes.clone() }, Action::Restart { nodes }),
            1 => (Action::Kill { nodes: nodes.clone() }, Action::Restart { nodes }),
            2 => (Action::Pause { nodes: nodes.clone() }, Action::Resume { nodes }),
            3 => (Action::Partition { sides: vec![nodes] }, Action::Heal),
            _ => {
                let side = &members[..random.random_range(1..=members.len().div_ceil(2))];
                let sides = vec![side.iter().copied().map(Target::Member).collect()];
                (Action::Partition { sides }, Action::Heal)
            }
        };
        faults.extend([Fault { at_ms: start_ms, action }, Fault { at_ms: end_ms, action: undo }]);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn file_is_parsed_and_sorted() {
        let faults = parse_faults(
            r#"[{"at_ms": 9, "action": "partition", "sides": [[0, [1, 0]], [2]]},
                {"at_ms": 5.0, "action": "kill", "nodes": [[3, 1]]},
                {"at_ms": 9, "action": "kill_aggregators"}]"#,
        );
        let create_target = |member, replica| Target::Node(NodeId { member, replica });
        let sides = vec![vec![Target::Member(0), create_target(1, 0)], vec![Target::Member(2)]];
        let actions: Vec<_> = faults.unwrap().into_iter().map(|fault| fault.action).collect();
        let kill = Action::Kill { nodes: vec![create_target(3, 1)] };
        assert_eq!(
            actions,
            [kill, Action::Partition { sides }, Action::KillAggregators { count: None }]
        );
        let error = parse_faults(r#"[{"at_ms": 1, "action": "kill"}]"#).unwrap_err();
        assert!(format!("{error:#}").contains("missing field `nodes`"), "{error:#}");
    }

    #[test]
    fn generated_schedule_stays_within_the_fault_model() {
        let generate =
            |seed| generate_faults(seed, &[3, 2, 3, 2, 3, 2, 1], Duration::from_secs(600));
        let faults = generate(1);
        assert_eq!(faults, generate(1));
        assert_ne!(faults, generate(2));
        assert!(faults.is_sorted_by_key(|fault| fault.at_ms) && faults.len() > 100);
        let mut wiped_members = Vec::new();
        for pair in faults.chunks(2) {
            match (&pair[0].action, &pair[1].action) {
                (Action::WipeRedundant { nodes }, Action::Restart { nodes: undone })
                | (Action::Kill { nodes }, Action::Restart { nodes: undone })
                | (Action::Pause { nodes }, Action::Resume { nodes: undone }) => {
                    assert!(nodes == undone && nodes.len() <= 2);
                }
                (Action::Partition { .. }, Action::Heal) => {}
                _ => panic!("{pair:?} is not a fault and its undoing"),
            }
            if let Action::WipeRedundant { nodes } = &pair[0].action {
                wiped_members.extend(nodes.iter().map(|target| match target {
                    Target::Node(node) => node.member,
                    Target::Member(member) => panic!("all disks of member {member} are wiped"),
                }));
            }
        }
        wiped_members.sort_unstable();
        assert_eq!(wiped_members, [0, 1, 2, 3, 4, 5]);
    }
}

//! What the Byzantine members did, and how the honest ones and the ledger reacted.

use std::collections::{BTreeMap, BTreeSet};
use std::{fmt, fs};

use clap::ValueEnum;
use kupari_devnet::{Devnet, NodeId};
use kupari_files::read_json;
use kupari_sim::Behavior;
use kupari_types::ledger::api::Status;
use serde::{Deserialize, Serialize};

use crate::plan::Plan;

/// The file beside a Byzantine process's configuration in which it keeps its [`AttackLog`].
pub const ATTACK_LOG_FILE: &str = "attacks.json";
/// Precedes the peer and the reason in the line that a node logs for a ban.
const BAN_MESSAGE: &str = "ignoring a faulty member peer=";

/// The counters of one Byzantine member, or their sums.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct AttackLog {
    /// The messages that each behavior made up, changed, delayed or dropped.
    pub attack_counts: BTreeMap<Behavior, u64>,
    /// Honest endorsements of one of two conflicting payments. They are allowed.
    pub branch_endorsement_count: u64,
    /// Honest endorsements of an overdraft, or of the second of two conflicting payments.
    pub unsafe_endorsement_count: u64,
}

impl AttackLog {
    pub fn record_attack(&mut self, behavior: Behavior) {
        *self.attack_counts.entry(behavior).or_default() += 1;
    }
}

#[derive(Default, Serialize)]
pub struct Evidence {
    #[serde(flatten)]
    log: AttackLog,
    /// The number of times that an honest member banned a Byzantine one, by reason.
    ban_counts: BTreeMap<String, u64>,
    slashed_members: BTreeSet<u16>,
    /// Descriptions of what must not happen.
    violations: Vec<String>,
}

impl Evidence {
    /// Reads the counters of the local Byzantine members, the logs of the local honest ones, and the ledger.
    pub async fn collect(devnet: &Devnet, plan: &Plan) -> anyhow::Result<Self> {
        let mut evidence = Self::default();
        let accounts = devnet.ledger().get_accounts().await?;
        evidence
            .log
            .attack_counts
            .extend(plan.list_assigned_behaviors().iter().map(|&behavior| (behavior, 0)));
        for &member in plan.behaviors.keys().filter(|&&it| devnet.is_local(NodeId::new(it, 0))) {
            let process = devnet.get_process(NodeId::new(member, 0));
            if process.get_pid().is_none() {
                let log_tail = process.read_log_tail(3);
                evidence.violations.push(format!("Byzantine member {member} exited: {log_tail}"));
            }
            evidence
                .add_log(read_json(&process.get_config_file().with_file_name(ATTACK_LOG_FILE))?);
            if accounts.data[usize::from(member)].status == Status::Slashed {
                evidence.slashed_members.insert(member);
            }
        }
        let unsafe_count = evidence.log.unsafe_endorsement_count;
        if unsafe_count > 0 {
            let violation =
                format!("{unsafe_count} endorsements of an overdraft or a double spend");
            evidence.violations.push(violation);
        }
        for node in devnet.list_local_nodes() {
            let log = fs::read_to_string(devnet.get_process(node).get_log_file())?;
            for (name, reason) in log.lines().filter_map(parse_ban) {
                let peer = devnet.membership().registry.find_account(name);
                if peer.is_some_and(|peer| devnet.is_external(peer.0 as u16)) {
                    *evidence.ban_counts.entry(reason.to_owned()).or_default() += 1;
                } else {
                    evidence.violations.push(format!("node {node} banned honest {name}: {reason}"));
                }
            }
        }
        Ok(evidence)
    }

    pub fn check_violations(&self) -> anyhow::Result<()> {
        anyhow::ensure!(self.violations.is_empty(), "found {} violations", self.violations.len());
        Ok(())
    }

    fn add_log(&mut self, log: AttackLog) {
        for (behavior, count) in log.attack_counts {
            *self.log.attack_counts.entry(behavior).or_default() += count;
        }
        self.log.branch_endorsement_count += log.branch_endorsement_count;
        self.log.unsafe_endorsement_count += log.unsafe_endorsement_count;
    }
}

/// Returns the peer and the reason in a log line about a ban.
fn parse_ban(line: &str) -> Option<(&str, &str)> {
    let (name, reason) = line.split_once(BAN_MESSAGE)?.1.split_once(" reason=")?;
    Some((name.trim_matches('"'), reason.trim_matches('"')))
}

impl fmt::Display for Evidence {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "\nMessages made up, changed, delayed or dropped, by attack:")?;
        for (behavior, &count) in &self.log.attack_counts {
            let name = behavior.to_possible_value().ok_or(fmt::Error)?;
            let remark = if count == 0 { "  (did not occur)" } else { "" };
            writeln!(formatter, "{count:>12}  {}{remark}", name.get_name())?;
        }
        writeln!(formatter, "\nBans of Byzantine members by honest ones, by reason:")?;
        for (reason, count) in &self.ban_counts {
            writeln!(formatter, "{count:>12}  {reason}")?;
        }
        let AttackLog { branch_endorsement_count, unsafe_endorsement_count, .. } = self.log;
        writeln!(
            formatter,
            "\nHonest endorsements: {branch_endorsement_count} of one branch of a double spend, \
             {unsafe_endorsement_count} of both branches or of an overdraft"
        )?;
        writeln!(formatter, "Slashed Byzantine members: {:?}", self.slashed_members)?;
        self.violations
            .iter()
            .try_for_each(|violation| writeln!(formatter, "VIOLATION: {violation}"))
    }
}

//! The health of a node and its member.

use jiff::Timestamp;
use kupari_types::Currency;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{MissingRange, Problem};

impl Status {
    /// The `waiting_on` of a member that serves every request, but pays only what is confirmed.
    pub const HOLD_REASON: &str = "the recovery or reconciliation of the ids that a rollback lost; every payment needs a confirmation";
}

/// The body of a successful health check.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Health {
    /// Always true. A failed check is an error response.
    pub healthy: bool,
    /// Present only for `/readyz?verbose`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub checks: Vec<ReadinessCheck>,
}

/// The body of a failed `/readyz`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UnreadyProblem {
    /// The fields of every error.
    #[serde(flatten)]
    pub problem: Problem,
    /// Present only for `/readyz?verbose`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub checks: Vec<ReadinessCheck>,
}

/// One condition of readiness.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReadinessCheck {
    /// The condition.
    pub name: CheckName,
    /// Whether it is known to hold.
    pub passed: bool,
    /// What it waits for. Null if `passed`.
    pub waiting_on: Option<String>,
}

/// `storage`: the data directory is open and has no fault. `replication`: this node is in sync.
/// `leader`: the member's leader answers. `quorum`: enough members are connected. `payments`: the
/// member can pay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the type's comment documents the variants for OpenAPI")]
pub enum CheckName {
    Storage,
    Replication,
    Leader,
    Quorum,
    Payments,
}

serde_plain::derive_display_from_serialize!(CheckName);

/// The state of one node and of its member.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Status {
    /// The member's name.
    pub member: String,
    /// The hash of the genesis file. Two networks may have members of the same name.
    #[serde(default)]
    pub network_id: String,
    /// The ISO 4217 code of the network's currency.
    #[schema(value_type = String, pattern = "^[A-Z]{3}$")]
    pub currency: Currency,
    /// This node's index among the member's nodes.
    pub replica: u8,
    /// The release of this node's program.
    #[serde(default)]
    pub version: String,
    /// The latest format version that it supports.
    #[serde(default)]
    pub newest_format_version: u16,
    /// Whether this node is in sync and the member can pay.
    pub ready: bool,
    /// What the node or the member waits for. Null if `ready`.
    pub waiting_on: Option<String>,
    /// The conditions of `ready`. `waiting_on` is from the first that fails.
    pub checks: Vec<ReadinessCheck>,
    /// Conditions that do not stop payments but need an operator's attention.
    pub warnings: Vec<String>,
    /// Why this node or the leader cannot settle. Null if neither knows a reason.
    pub settlement_stall: Option<String>,
    /// Whether a process outside this member has paid with its node key, and the owner has not frozen that key.
    #[serde(default)]
    pub key_used_elsewhere: bool,
    /// The number of members in the network.
    pub member_count: usize,
    /// The number of members that must endorse a payment.
    pub quorum_size: usize,
    /// How long all of the member's nodes may be down without relying on any other member to
    /// report its saved payments to the ledger.
    pub max_safe_outage_seconds: u64,
    /// What this node knows by itself. Null while it is starting or stopped by an error.
    pub node: Option<NodeStatus>,
    /// The leader's view of the member. Null if no leader answers.
    pub member_status: Option<MemberStatus>,
}

/// What one node knows without asking any other.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NodeStatus {
    /// Whether this node leads the member.
    pub leading: bool,
    /// The index of the node that leads, if this one knows of any.
    pub leader: Option<u8>,
    /// Whether this node's disk is known to be current, so that it counts toward durability.
    pub vouched: bool,
    /// Whether the member runs on this node alone, so that new writes are on one disk only.
    pub single_node: bool,
    /// The number of the member's nodes that are in sync. Only the leader counts all of them.
    pub in_sync_count: usize,
    /// The number of its nodes that vote, including one that is still copying the history. Only the leader counts all of them.
    #[serde(default)]
    pub voter_count: usize,
    /// The number of its running nodes that have the whole history. Only the leader counts all of them.
    #[serde(default)]
    pub whole_copy_count: usize,
    /// The member's other nodes, except those that are declared lost.
    pub siblings: Vec<SiblingStatus>,
    /// The number of log entries that this node holds but has not applied.
    pub unapplied_entry_count: u64,
    /// The size of the member's payment history.
    pub history_bytes: u64,
    /// The part of `history_bytes` that this node has yet to copy from a sibling.
    #[serde(default)]
    pub missing_history_bytes: u64,
    /// The part of `history_bytes` that is in the archive instead of the data directory.
    pub archived_bytes: u64,
    /// The height of the latest ledger block that this node knows.
    pub ledger_height: u64,
    /// The age of that block, in whole block intervals.
    pub ledger_lag_blocks: u64,
    /// The network's active format version in that block.
    #[serde(default)]
    pub format_version: u16,
    /// The block in which the next format version becomes active, if its support lasts. Null unless it is scheduled.
    #[serde(default)]
    pub next_format_height: Option<u64>,
    /// The time until `next_format_height`. Null if all of the member's nodes support that version.
    #[serde(default)]
    pub upgrade_deadline_seconds_left: Option<u64>,
    /// The end of the current settlement interval.
    #[serde(serialize_with = "crate::time::serialize_timestamp")]
    #[schema(value_type = Option<String>, format = DateTime)]
    pub next_settlement_at: Option<Timestamp>,
    /// The number of payers with saved payments that no checkpoint on the ledger covers yet.
    pub uncovered_payer_count: u16,
    /// The latest block that accepted a checkpoint, from any member.
    pub last_checkpoint_height: Option<u64>,
    /// The time until that checkpoint matures. Null once it has.
    pub challenge_window_seconds_left: Option<u64>,
    /// The block that ends the earliest challenge or closing window that needs an answer.
    pub challenge_deadline_height: Option<u64>,
    /// The time until `challenge_deadline_height`, if the ledger misses no block.
    pub challenge_deadline_seconds_left: Option<u64>,
    /// The number of members that this node, or the ledger, knows to have signed a conflict.
    pub conflict_count: u16,
    /// The number of fraud proofs that this node has submitted and the ledger does not show yet.
    pub unresolved_proof_count: u16,
}

/// Another node of the same member.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SiblingStatus {
    /// Its index among the member's nodes.
    pub replica: u8,
    /// Whether this node has a link to it.
    pub connected: bool,
}

/// `good`: the member takes turns as aggregator. `distant`: its round trips are much longer than most
/// members'. `low_bandwidth`: a broadcast takes it much longer than most members. `overloaded`: it
/// cannot receive the network's payments as fast as they are made, so its own take seconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the type's comment documents the variants for OpenAPI")]
pub enum LinkQuality {
    #[default]
    Good,
    Distant,
    LowBandwidth,
    Overloaded,
}

/// The leader's view of the member.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MemberStatus {
    /// Whether the member accepts payments into its queue. It may do so while it cannot pay.
    pub accepting: bool,
    /// Whether the member endorses other members' payments.
    pub endorsing: bool,
    /// The number of connected members, including this one.
    pub connected_member_count: u16,
    /// The names of the other members: those that are down, hung or unreachable.
    #[serde(default)]
    pub absent_members: Vec<String>,
    /// What the member has measured about its links to the other members.
    #[serde(default)]
    pub link_quality: LinkQuality,
    /// The name of the member to which the next batch goes.
    pub aggregator: String,
    /// The sequence number after the member's last saved one.
    pub next_sequence: u64,
    /// The number of queued payments.
    pub queued_count: u32,
    /// The number of pending payments.
    pub pending_count: u32,
    /// When the oldest queued payment was accepted.
    #[serde(serialize_with = "crate::time::serialize_timestamp")]
    #[schema(value_type = Option<String>, format = DateTime)]
    pub oldest_queued_at: Option<Timestamp>,
    /// When the oldest pending payment was accepted.
    #[serde(serialize_with = "crate::time::serialize_timestamp")]
    #[schema(value_type = Option<String>, format = DateTime)]
    pub oldest_pending_at: Option<Timestamp>,
    /// The number of payers whose saved payments are not all in the event feed yet.
    pub incomplete_feed_count: u16,
    /// The number of connected payers that the member does not endorse, because its disks were rolled back.
    #[serde(default)]
    pub abstained_payer_count: u16,
    /// Outgoing payments whose details the member lost with its disks and has not recovered.
    pub unrecovered: Vec<MissingRange>,
    /// Whether every payment waits on `confirmation`, because `unrecovered` is not reconciled, or
    /// because of `failed_ids_lost`.
    pub holding_payments: bool,
    /// Whether a rollback lost more failed ids than other members keep, and that is not reconciled.
    #[serde(default)]
    pub failed_ids_lost: bool,
    /// Whether a payment is due, but not funded.
    pub waiting_for_funds: bool,
    /// How far the leading node's clock is ahead of the network's, or 0 if they are within 10 s.
    pub clock_error_ms: i64,
}

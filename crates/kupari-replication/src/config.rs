//! The settings of a replica.

use kupari_types::ledger::ReplicaId;

/// The identity and settings of one run of a [`Replica`](crate::Replica).
#[derive(Clone, Debug)]
pub struct Config {
    /// This node.
    pub replica: ReplicaId,
    /// The member's one to three nodes, sorted, with this one and without those declared lost.
    /// Nodes whose lists differ ignore each other.
    pub replicas: Vec<ReplicaId>,
    /// The number of the member's nodes that are declared lost.
    pub lost_replica_count: usize,
    /// The source of the boot id and of term nonces. It must differ in every run.
    pub seed: u64,
    /// The timeouts.
    pub timeouts: Timeouts,
}

impl Config {
    /// Returns the number of the member's nodes, including those that are declared lost.
    pub(crate) fn count_configured_nodes(&self) -> usize {
        self.replicas.len() + self.lost_replica_count
    }
}

/// Timeouts affect progress only, never safety.
#[derive(Clone, Debug)]
pub struct Timeouts {
    /// The interval between heartbeats, and between pre-votes while there is no leader.
    pub heartbeat_ms: u64,
    /// The silence after which a sibling's machine is probed.
    pub probe_ms: u64,
    /// The silence after which a sibling counts as failed.
    pub election_ms: u64,
    /// How long a node of a pair waits for a complete quorum of witnesses, once it has a partial
    /// one, before it turns to the ledger too.
    pub fallback_ms: u64,
    /// How long a node of a pair waits for a failed sibling while it has no work.
    pub idle_claim_ms: u64,
    /// How long a node of three may be silent before the other two stop counting on it.
    pub exclusion_ms: u64,
    /// A write that takes less is never slow, whatever the siblings' writes take.
    pub slow_write_ms: u64,
    /// One write that takes this long makes a pair's disk slow, if the sibling completes later ones.
    pub stuck_write_ms: u64,
    /// How long a node must be worse than a sibling to count as impaired. It is also the least
    /// time between two handovers.
    pub impairment_ms: u64,
    /// How long a new process waits for a quorum of members before it suspects its own uplink.
    pub first_uplink_ms: u64,
    /// How long a write may take before the node reports that it waits for its disk.
    pub disk_stall_ms: u64,
}

impl Default for Timeouts {
    fn default() -> Self {
        Self {
            heartbeat_ms: 200,
            probe_ms: 250,
            election_ms: 1_000,
            fallback_ms: 500,
            idle_claim_ms: 5_000,
            exclusion_ms: 60_000,
            slow_write_ms: 250,
            stuck_write_ms: 600,
            impairment_ms: 1_500,
            first_uplink_ms: 20_000,
            disk_stall_ms: 10_000,
        }
    }
}

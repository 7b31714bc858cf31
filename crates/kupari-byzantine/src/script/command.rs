//! The commands of the scriptable member, each of which is one JSON object.

use serde::Deserialize;
use serde_json::Value;

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CommandName {
    /// Signs `payments` above `batch`, or a skip if there are none. Returns the new batch's handle.
    SignBatch,
    /// Collects the endorsements of `recipients`, and sends no certificate.
    CertifyBatch,
    /// Returns how many of `recipients` endorse `batch`, once the others have refused it.
    CountEndorsements,
    CountCertificates,
    SendCertificate,
    SendRemittances,
    /// Asks `peer` to forward one shard of `shard_bytes` to `recipients`.
    SendRelayTask,
    /// Asks `recipients` for a header that names `height`.
    RequestBlock,
    SetEndorsing,
    ExportReceipt,
    /// Has a seal execute `batch`, and returns a receipt for each of its remittance groups.
    ExportSealedReceipts,
    /// Has the chain sealed, and returns the handle of the seal as `peer` has it.
    SealChain,
    StartCertifyingSkips,
    StartAdvancingByPairs,
    StartSubmittingBatch,
    /// Answers one receipt query per peer and interval, with a page that ends `step` numbers later.
    StartAnsweringQueries,
    StopTasks,
    GetAccount,
    CloseAccount,
    RequestSeal,
    SubmitLocks,
    SubmitCheckpoint,
    /// Keeps each member's queue in the ledger's checkpoint lane occupied. Returns only an error.
    FillCheckpointLane,
}

/// The parameters that a command does not use are ignored.
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Command {
    pub name: Option<CommandName>,
    /// The acting member. By default it is the payer of `batch`, or else the first member.
    #[serde(alias = "payer", alias = "sender")]
    pub member: Option<u32>,
    /// A handle. Handle 0 is the empty chain.
    pub batch: Option<usize>,
    pub locks: Vec<usize>,
    pub recipients: Vec<u32>,
    pub aggregators: Vec<u32>,
    pub peer: u32,
    pub payee: Option<u32>,
    /// Pairs of a payee and an amount.
    pub payments: Vec<(u32, u64)>,
    /// Each list of texts becomes a leaf for the first payee. Without any, the ids are random.
    pub remittance_groups: Vec<Vec<Value>>,
    pub group_index: usize,
    /// Signs in format 2. Payments above a header of format 1 or 2 always have its format.
    pub is_legacy: bool,
    pub has_sorted_layout: bool,
    pub is_version_1: bool,
    pub sequence_count: u32,
    pub block_height: Option<u64>,
    pub height: u64,
    pub generation: u32,
    pub interval_ms: u64,
    pub step: u64,
    pub chunk_count: usize,
    pub shard_bytes: usize,
    pub value: bool,
    /// Whether to wait for a transaction's block. The default is true.
    pub wait: Option<bool>,
}

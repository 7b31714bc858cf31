//! The JSON bodies of the ledger's HTTP API. Amounts are minor units in decimal strings.

use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::{AccountStatus, AccountView, BlockId, LedgerStatement, LedgerView, TransferKind};
use crate::{AccountId, Digest, Domain, Membership};

/// The longest time for which the ledger holds a long poll.
pub const MAX_WAIT_MS: u64 = 60_000;
/// The request header of `GET /v1/height` that has the id of a member whose abstention the answer ends.
pub const ABSTAINER_HEADER: &str = "kupari-abstainer";
/// The request header with which a client gets the access rules of a real network on a devnet too.
pub const STRICT_ACCESS_HEADER: &str = "kupari-strict-access";
/// The request header of `POST /v1/updates` that has the digest of the block `after`.
pub const BLOCK_DIGEST_HEADER: &str = "kupari-block-digest";
/// The lowest rate that a client expects of a body, until an upload has timed out.
const MIN_BYTES_PER_MS: usize = 2;

/// Returns the time that `byte_count` bytes of a body add to the timeout of a request.
pub fn compute_transfer_time(byte_count: usize) -> Duration {
    Duration::from_millis((byte_count / MIN_BYTES_PER_MS) as u64)
}

/// The body of `GET /v1/accounts`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccountList {
    /// The latest block.
    pub height: u64,
    /// The latest block that advanced the accepted cut, or 0.
    pub checkpoint_height: u64,
    /// Whether conflicting certificates have stopped maturing and payouts.
    pub is_halted: bool,
    /// The sum of the slashed bonds, less the rewards.
    #[serde(with = "decimal")]
    pub forfeited_minor: u128,
    /// One entry per member, in member order.
    pub data: Vec<Account>,
}

/// One member's entry in an [`AccountList`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    /// The member's registered name.
    pub name: String,
    /// The state of the account.
    pub status: Status,
    /// The balance in the matured cut, without the bond.
    #[serde(with = "decimal")]
    pub settled_minor: u128,
    /// The funds outside the network, which the member can deposit.
    #[serde(with = "decimal", default)]
    pub wallet_minor: u128,
    /// The bond.
    #[serde(with = "decimal")]
    pub bond_minor: u128,
    /// The bond that has returned to the wallet, together with the rewards. Absent if it is 0.
    #[serde(with = "decimal", default, skip_serializing_if = "is_zero")]
    pub returned_bond_minor: u128,
    /// The sum of all deposits, including the opening one.
    #[serde(with = "decimal")]
    pub deposited_minor: u128,
    /// The sum of the matured withdrawals and of the releases after closing.
    #[serde(with = "decimal")]
    pub withdrawn_minor: u128,
    /// The sum of the rewards for fraud proofs. They are locked, like the bond.
    #[serde(with = "decimal")]
    pub rewarded_minor: u128,
    /// What a seal holds back for a fork that may have a hidden certificate.
    #[serde(with = "decimal")]
    pub reserved_minor: u128,
    /// The block by which closing ends, unless the account is active.
    pub closing_height: Option<u64>,
    /// The number of seals of its chain that have started. Absent if it is 0.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub seal_count: u32,
}

/// The `status` of an [`Account`]. `Slashed` takes precedence over `Closing` and `Closed`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "see AccountStatus")]
pub enum Status {
    Active,
    Closing,
    Closed,
    Slashed,
}

fn is_zero<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

impl AccountList {
    /// Returns the JSON form of `view`.
    pub fn from_view(membership: &Membership, view: &LedgerView) -> Self {
        let membership = Arc::new(membership.clone()).with_roster(&view.governance.roster);
        let membership = membership.as_ref();
        let accounts = membership.registry.iter_firms().map(|(id, _)| (id, view.get_account(id)));
        Self {
            height: view.height,
            checkpoint_height: view.checkpoint_height,
            is_halted: view.is_halted,
            forfeited_minor: view.forfeited,
            data: accounts
                .map(|(id, account)| Account {
                    returned_bond_minor: view.get_returned_bond(membership, id).into(),
                    ..Account::from_view(membership.registry.get_name(id), account)
                })
                .collect(),
        }
    }
}

impl Account {
    /// Returns the JSON form of `account`.
    pub fn from_view(name: &str, account: &AccountView) -> Self {
        let reserve = account.reservation.map_or(0, |reservation| reservation.outflow);
        Self {
            name: name.to_owned(),
            status: match account.status {
                _ if account.is_slashed => Status::Slashed,
                AccountStatus::Active => Status::Active,
                AccountStatus::Closing => Status::Closing,
                AccountStatus::Closed => Status::Closed,
            },
            settled_minor: account.settled,
            wallet_minor: account.wallet,
            bond_minor: account.bond.into(),
            returned_bond_minor: 0,
            seal_count: account.generation,
            deposited_minor: account.deposited,
            withdrawn_minor: account.withdrawn,
            rewarded_minor: account.rewarded,
            reserved_minor: reserve.saturating_sub(account.accepted_outflow),
            closing_height: account.closing_height,
        }
    }
}

/// The query of `GET /v1/settlements`.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    BorshSerialize,
    BorshDeserialize,
)]
#[serde(deny_unknown_fields)]
pub struct SettlementQuery {
    /// The index of the member.
    pub member: AccountId,
    /// The number of the newest settlement to return, or of any that has not happened yet.
    pub last: u64,
    /// The largest number of settlements, which the ledger caps at
    /// [`MAX_SETTLEMENT_LIMIT`](super::MAX_SETTLEMENT_LIMIT), or with pairs at
    /// [`MAX_PAIRED_SETTLEMENT_LIMIT`](super::MAX_PAIRED_SETTLEMENT_LIMIT).
    pub limit: u64,
    /// Whether to fill [`Settlement::pairs`](super::Settlement::pairs).
    #[serde(default)]
    pub with_pairs: bool,
    /// Whether to skip from each settlement to the last one of an earlier UTC day. The ledger then
    /// caps `limit` at [`MAX_DAILY_LIMIT`](super::MAX_DAILY_LIMIT).
    #[serde(default)]
    pub is_daily: bool,
    /// Leaves out the settlements from this Unix time on.
    pub before_ms: Option<u64>,
    /// With `block_height`, a block that the ledger's chain must contain. It is not signed.
    #[borsh(skip)]
    pub block_run_id: Option<u64>,
    /// The height of that block.
    #[borsh(skip)]
    pub block_height: Option<u64>,
}

/// The largest number of deposits in one [`DepositList`].
pub const MAX_DEPOSIT_LIMIT: usize = 1_024;

/// The query of `GET /v1/deposits`.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
#[serde(deny_unknown_fields)]
pub struct DepositQuery {
    /// The index of the member.
    pub member: AccountId,
    /// Selects the deposits with a greater [`DepositTotal::total`].
    #[serde(with = "decimal")]
    pub after_total: u128,
    /// With `block_height`, the last block to include. The ledger's chain must contain it.
    pub block_run_id: u64,
    /// The height of that block.
    pub block_height: u64,
}

impl DepositQuery {
    /// Returns the last block to include.
    pub fn get_block_id(&self) -> BlockId {
        BlockId { run_id: self.block_run_id, height: self.block_height }
    }
}

/// One deposit of a member, or all whose ids a restore has lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DepositTotal {
    /// The sum of the member's deposits up to this one, without the opening one.
    pub total: u128,
    /// The block that executed it, or 0 if that is unknown.
    pub height: u64,
}

/// The answer to `GET /v1/deposits`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DepositList {
    /// The request.
    pub query: DepositQuery,
    /// The first [`MAX_DEPOSIT_LIMIT`] deposits that it selects, oldest first.
    pub deposits: Vec<DepositTotal>,
}

impl LedgerStatement for DepositList {
    const DOMAIN: Domain = Domain::LedgerDeposits;
}

/// The query of `GET /v1/transfer-ids`.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
#[serde(deny_unknown_fields)]
pub struct TransferIdQuery {
    /// The index of the member that has deposited or was credited.
    pub member: AccountId,
    /// Selects the transfers of this many minor units.
    pub amount: u64,
}

/// The answer to `GET /v1/transfer-ids`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TransferIdList {
    /// The request.
    pub query: TransferIdQuery,
    /// The kind and id of each transfer that it selects, oldest first.
    pub ids: Vec<(TransferKind, Digest)>,
}

impl LedgerStatement for TransferIdList {
    const DOMAIN: Domain = Domain::LedgerTransferIds;
}

/// A transaction and its outcome.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TransactionStatus {
    /// See [`SignedTransaction::compute_id`](super::SignedTransaction::compute_id).
    pub id: Digest,
    /// What became of the transaction.
    pub outcome: Outcome,
}

/// What became of a transaction.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the fields are self-describing")]
pub enum Outcome {
    /// It waits for a block. The queue is not durable.
    Queued,
    /// It changed the state in the block at `height`.
    Applied { height: u64 },
    /// The state at `height` already had its whole effect.
    Redundant { height: u64 },
    /// It is invalid and changed nothing.
    Rejected { height: u64, reason: String },
}

impl Outcome {
    /// Returns the block that decided the transaction, unless it is queued.
    pub fn get_height(&self) -> Option<u64> {
        match *self {
            Self::Queued => None,
            Self::Applied { height }
            | Self::Redundant { height }
            | Self::Rejected { height, .. } => Some(height),
        }
    }
}

/// The body of an error, as `application/problem+json`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{detail} ({code})")]
pub struct Problem {
    /// The HTTP status code.
    pub status: u16,
    /// Identifies the kind of error. Stable.
    pub code: String,
    /// Names the cause.
    pub detail: String,
    /// Whether the same call may succeed later.
    pub retryable: bool,
}

impl Problem {
    /// The reader may see only its own account.
    pub const FORBIDDEN: &str = "forbidden";
    /// The call needs the credential of a key that the ledger knows.
    pub const UNAUTHORIZED: &str = "unauthorized";
    /// A transaction's signature is not by the current key of its sender or owner.
    pub const INVALID_SIGNATURE: &str = "invalid_signature";
    /// The `code` for a transaction that must be signed again with a recent `reference_height`.
    pub const STALE_REFERENCE: &str = "stale_reference_height";
    /// The `code` for a node's block that the ledger lacks. The node must present its signed view.
    pub const UNKNOWN_BLOCK: &str = "unknown_block";
    /// The `code` for every call while `kupari ledger restore` listens in place of the ledger.
    pub const RESTORING: &str = "restoring";
    /// The `code` of a ledger that has no block, and waits for a quorum of members.
    pub const AWAITING_MEMBERS: &str = "awaiting_members";
    /// The `code` by which a restore asks a node for its cuts.
    pub const CUT_REQUIRED: &str = "cut_required";
    /// The `code` for a transaction whose sender has too many others in the queue.
    pub const QUOTA_EXCEEDED: &str = "quota_exceeded";
}

mod decimal {
    use serde::{Deserialize, Deserializer, Serializer, de};

    pub fn serialize<S: Serializer>(amount: &u128, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(amount)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u128, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(de::Error::custom)
    }
}

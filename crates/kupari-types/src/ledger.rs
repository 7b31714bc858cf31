//! What members send to the ledger and read from it.

pub mod api;
mod credential;
mod fraud_proof;
mod lineage;
mod settlement;
mod signed;
mod update;
pub mod v1;
mod view;
mod writer_record;

use borsh::{BorshDeserialize, BorshSerialize};

pub use self::credential::Credential;
pub use self::fraud_proof::{FraudProof, FraudProofError};
pub use self::lineage::{BlockId, Lineage};
pub use self::settlement::{
    DAY_MS, MAX_DAILY_LIMIT, MAX_SETTLEMENT_LIMIT, SettledAccount, SettledPair, Settlement,
    SettlementBlock, SettlementList,
};
pub use self::signed::{
    Block, HeightAnswer, LedgerSigned, LedgerStatement, SignedTransaction, StatusAnswer,
};
pub use self::update::{AcceptedHeads, LedgerUpdate, SignedView, UpdateAnswer, UpdateQuery};
pub use self::view::{BlockStamp, LedgerView};
pub use self::writer_record::{ClaimKind, WriterRecord};
use crate::{CutEntry, Digest, Header, MemberId, SignedHeader};

/// The index of a node among its member's nodes: 0, 1 or 2.
pub type ReplicaId = u8;

/// Which nodes of a two-node member must acknowledge a write. The ledger arbitrates changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NodeSet {
    /// The number of changes so far.
    pub version: u64,
    /// The process that may write alone, or `None` if writes need both nodes.
    pub sole_writer: Option<SoleWriter>,
}

/// One run of one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SoleWriter {
    /// The node.
    pub replica: ReplicaId,
    /// Random, drawn when the process started.
    pub boot_id: u64,
}

/// The state of an account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum AccountStatus {
    /// The member may pay.
    Active,
    /// The closing window runs. Only skips and reserved headers are endorsed.
    Closing,
    /// The closing window has ended, and funds beyond the reserve are released.
    Closed,
}

/// What the ledger holds for one member.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccountView {
    /// The state of the account.
    pub status: AccountStatus,
    /// Whether the bond was slashed. Slashing starts the closing of an active account.
    pub is_slashed: bool,
    /// The member's funds outside the network. Credits, withdrawals and releases add to it, and
    /// deposits take from it.
    pub wallet: u128,
    /// The sum of all deposits. It only grows.
    pub deposited: u128,
    /// The sum of all funds released by closing, without withdrawals. It only grows.
    pub released: u128,
    /// The sum of all funds that withdrawals and releases have moved to the wallet.
    pub withdrawn: u128,
    /// The balance in the matured cut, without the bond.
    pub settled: u128,
    /// The member's outflow in the matured cut.
    pub settled_outflow: u128,
    /// The bond.
    pub bond: u64,
    /// The sum of the rewards for fraud proofs. They are locked, like the bond.
    pub rewarded: u128,
    /// The index of the member's head in the accepted cut.
    pub accepted_index: u64,
    /// The member's outflow in the accepted cut.
    pub accepted_outflow: u128,
    /// The member's payments below this sequence number are in the matured cut.
    pub settled_next_sequence: u64,
    /// The block that ends the closing window, unless the account is active.
    pub closing_height: Option<u64>,
    /// What the ledger holds back from release for the header after the accepted head: one at most.
    pub reservations: Vec<Reservation>,
    /// The member's node set.
    pub node_set: NodeSet,
    /// The latest record for which a two-node member needed the ledger. Its witnesses may hold a higher one.
    pub writer_record: WriterRecord,
}

/// A signed header of a closing payer that may have a certificate which the ledger has not seen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reservation {
    /// The index of the header. The reservation lasts until the accepted head reaches it.
    pub index: u64,
    /// The outflow of the header.
    pub outflow: u128,
}

/// The kind of a [`WalletTransfer`]. Each kind has its own ids.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum TransferKind {
    /// See [`Transaction::Deposit`].
    Deposit,
    /// See [`Transaction::Credit`].
    Credit,
}

/// A deposit or credit that the ledger has executed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WalletTransfer {
    /// The block that executed it, or 0 if that was under format version 1.
    pub height: u64,
    /// The owner of the wallet.
    pub member: MemberId,
    /// The kind.
    pub kind: TransferKind,
    /// The id in the transaction.
    pub id: Digest,
    /// Minor units.
    pub amount: u64,
}

impl AccountView {
    /// Returns whether the ledger holds back enough to pay `header` for as long as it could still
    /// be submitted.
    pub fn is_reserved(&self, header: &Header) -> bool {
        self.reservations.iter().any(|it| it.index >= header.index && it.outflow >= header.outflow)
    }

    /// Returns whether a member may endorse `header` of this account, funds aside.
    ///
    /// An index that the ledger has accepted needs no reserve: it has a certificate, so no other
    /// header there can get one. Members that never saw that certificate must be able to make another.
    pub fn permits_endorsement(&self, header: &Header) -> bool {
        self.status == AccountStatus::Active
            || header.is_skip()
            || header.index <= self.accepted_index
            || self.is_reserved(header)
    }

    /// Returns the largest solvent outflow for a member that has received `inflow`.
    pub fn compute_outflow_limit(&self, inflow: u128) -> u128 {
        (self.deposited + inflow).saturating_sub(self.released)
    }
}

/// A request to the ledger.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Transaction {
    /// Merges the part of a solvent cut that is ahead of the ledger.
    SubmitCheckpoint {
        /// The heads and totals, in payer order.
        entries: Vec<CutEntry>,
        /// The sender's locks on closing payers, in payer order. They raise the reserves.
        locks: Vec<SignedHeader>,
    },
    /// Slashes a Byzantine member.
    SubmitFraudProof(FraudProof),
    /// Moves funds from the sender's wallet to its deposit.
    Deposit {
        /// Makes a repeat harmless.
        id: Digest,
        /// Minor units.
        amount: u64,
    },
    /// Starts closing the sender's account.
    CloseAccount,
    /// Replaces the sender's node set if `node_set.version` is the current version plus one.
    Reconfigure {
        /// The new value.
        node_set: NodeSet,
    },
    /// Adds to a wallet. Its sender is [`MemberId::ISSUER`], which sends nothing else.
    Credit {
        /// Makes a repeat harmless.
        id: Digest,
        /// The owner of the wallet.
        member: MemberId,
        /// Minor units.
        amount: u64,
    },
    /// Replaces the sender's [`AccountView::writer_record`], if that is `expected`.
    SwapWriterRecord {
        /// The record that the sender read.
        expected: WriterRecord,
        /// A higher record.
        record: WriterRecord,
    },
}

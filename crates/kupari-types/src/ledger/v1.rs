//! The view as members stored it before it had wallets and a lineage. Its encoding never changes:
//! before a type that it contains gets a new one, a copy of the old type moves here.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{
    AccountStatus, ClaimKind, LedgerStatement, Lineage, ReplicaId, Reservation, SealView,
    WriterRecord,
};
use crate::{Digest, Domain, Position};

/// The first encoding of [`LedgerView`](super::LedgerView).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LedgerView {
    height: u64,
    time_ms: u64,
    block_digest: Digest,
    checkpoint_height: u64,
    is_halted: bool,
    forfeited: u128,
    accounts: Vec<AccountView>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct AccountView {
    status: AccountStatus,
    is_slashed: bool,
    deposited: u128,
    released: u128,
    withdrawn: u128,
    settled: u128,
    bond: u64,
    rewarded: u128,
    accepted_index: u64,
    accepted_outflow: u128,
    settled_next_sequence: u64,
    closing_height: Option<u64>,
    reservations: Vec<Reservation>,
    node_set: NodeSet,
}

impl LedgerStatement for LedgerView {
    const DOMAIN: Domain = Domain::LedgerView;
}

impl LedgerView {
    /// Returns the current form. The fields that this one lacks are 0 or empty until the next block.
    pub fn migrate(&self) -> super::LedgerView {
        let accounts = self.accounts.iter().map(|account| super::AccountView {
            status: account.status,
            is_slashed: account.is_slashed,
            wallet: 0,
            deposited: account.deposited,
            released: account.released,
            withdrawn: account.withdrawn,
            settled: account.settled,
            settled_outflow: 0,
            bond: account.bond,
            rewarded: account.rewarded,
            accepted_index: account.accepted_index,
            accepted_outflow: account.accepted_outflow,
            settled_next_sequence: account.settled_next_sequence,
            closing_height: account.closing_height,
            // The upgraded ledger starts a seal of every account that is not active.
            generation: (account.status != AccountStatus::Active).into(),
            seal: (account.status != AccountStatus::Active).then(SealView::default),
            reservation: None,
            writer_record: account.node_set.into(),
        });
        super::LedgerView {
            height: self.height,
            time_ms: self.time_ms,
            block_digest: self.block_digest,
            checkpoint_height: self.checkpoint_height,
            settlement_count: 0,
            is_halted: self.is_halted,
            forfeited: self.forfeited,
            accounts: accounts.collect(),
            lineage: Lineage::default(),
            transfer_count: 0,
            recent_transfers: Vec::new(),
            light: Default::default(),
            governance: Default::default(),
            legacy_suffix: Default::default(),
        }
    }
}

impl super::LedgerView {
    /// Returns whether the fields that [`LedgerView::migrate`] leaves empty are still empty. No block
    /// of a later release has such a view, because each is in a run.
    pub fn is_migrated(&self) -> bool {
        self.height > 0
            && self.lineage == Lineage::default()
            && (self.settlement_count, self.transfer_count) == (0, 0)
            && self.accounts.iter().all(|account| account.wallet == 0)
    }
}

/// Which nodes of a two-node member must acknowledge a write.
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

/// The node set of release 0.1.0 is a member's first record. It has no position, except that the
/// log of its sole writer was not empty.
impl From<NodeSet> for WriterRecord {
    fn from(NodeSet { version, sole_writer }: NodeSet) -> Self {
        Self {
            ballot: version,
            is_shared: version > 0 && sole_writer.is_none(),
            owner: sole_writer.map_or(0, |sole_writer| sole_writer.replica),
            position: Position { index: sole_writer.is_some().into(), ..Position::default() },
            kind: ClaimKind::Takeover,
        }
    }
}

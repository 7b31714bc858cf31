//! The public state of the ledger after one block.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{AccountStatus, AccountView, BlockId, Lineage, WalletTransfer, WriterRecord};
use crate::{Committee, Digest, MemberId};

/// The public state of the ledger after one block. A ledger that has lost its disk is rebuilt from
/// this and a member's cut.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LedgerView {
    /// The height of the block; 0 for genesis.
    pub height: u64,
    /// The time of the block, in milliseconds since the Unix epoch; 0 for genesis.
    pub time_ms: u64,
    /// The digest of the block; the network id for genesis.
    pub block_digest: Digest,
    /// The latest block that advanced the accepted cut, or 0.
    pub checkpoint_height: u64,
    /// The number of the latest settlement, or 0.
    pub settlement_count: u64,
    /// Whether conflicting certificates have stopped maturing and payouts.
    pub is_halted: bool,
    /// The sum of the slashed bonds, less the rewards.
    pub forfeited: u128,
    /// One entry per member, in member order.
    pub accounts: Vec<AccountView>,
    /// Identifies this block and its ancestors.
    pub lineage: Lineage,
    /// The number of deposits and credits, including those whose ids a restore has lost.
    pub transfer_count: u64,
    /// The latest of them, oldest first, so that a backup that lacks them can be completed.
    pub recent_transfers: Vec<WalletTransfer>,
}

/// The fields of a [`LedgerView`] that every block changes. Most blocks change no other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockStamp {
    height: u64,
    time_ms: u64,
    block_digest: Digest,
}

impl LedgerView {
    /// Returns the state before the first block.
    pub fn from_genesis(committee: &Committee) -> Self {
        let accounts = committee.genesis().members.iter().map(|member| AccountView {
            status: AccountStatus::Active,
            is_slashed: false,
            wallet: committee.genesis().get_opening_wallet(),
            deposited: member.deposit_minor.into(),
            released: 0,
            withdrawn: 0,
            settled: member.deposit_minor.into(),
            settled_outflow: 0,
            bond: member.bond_minor,
            rewarded: 0,
            accepted_index: 0,
            accepted_outflow: 0,
            settled_next_sequence: 1,
            closing_height: None,
            generation: 0,
            seal: None,
            reservation: None,
            writer_record: WriterRecord::default(),
        });
        Self {
            height: 0,
            time_ms: 0,
            block_digest: *committee.network_id(),
            checkpoint_height: 0,
            settlement_count: 0,
            is_halted: false,
            forfeited: 0,
            accounts: accounts.collect(),
            lineage: Lineage::default(),
            transfer_count: 0,
            recent_transfers: Vec::new(),
        }
    }

    /// Returns the account of `member`, which must be in range.
    pub fn get_account(&self, member: MemberId) -> &AccountView {
        &self.accounts[member.index()]
    }

    /// Returns the id of the block.
    pub fn get_block_id(&self) -> BlockId {
        self.lineage.get_block_id(self.height)
    }

    /// Returns the fields that every block changes.
    pub fn get_stamp(&self) -> BlockStamp {
        BlockStamp { height: self.height, time_ms: self.time_ms, block_digest: self.block_digest }
    }

    /// Returns the view after the block of `stamp`, if no block up to it changes anything else.
    pub fn with_stamp(&self, stamp: BlockStamp) -> Self {
        let BlockStamp { height, time_ms, block_digest } = stamp;
        Self { height, time_ms, block_digest, ..self.clone() }
    }

    /// Returns whether this view differs from `other` only in its [`BlockStamp`].
    pub fn has_same_state(&self, other: &Self) -> bool {
        other.with_stamp(self.get_stamp()) == *self
    }

    /// Returns whether `block` is this view's block or an ancestor of it.
    pub fn contains_block(&self, block: BlockId) -> bool {
        block.height <= self.height && self.lineage.get_block_id(block.height) == block
    }

    /// Returns whether a restore has discarded `block`, because it belongs to a fork.
    pub fn has_discarded_block(&self, block: BlockId) -> bool {
        !self.contains_block(block) && self.lineage.is_run_truncated(block)
    }

    /// Returns whether a node that has acted on `earlier` may act on this view.
    pub fn may_follow(&self, earlier: &Self) -> bool {
        let block = earlier.get_block_id();
        self.contains_block(block) && !self.reverts(earlier) || self.has_discarded_block(block)
    }

    /// Returns whether this view lacks an irreversible effect that `other` shows. That reveals a
    /// fork within one run, as after a snapshot of a virtual machine's memory is resumed.
    fn reverts(&self, other: &Self) -> bool {
        let list_counters = |account: &AccountView| {
            let flags = [account.is_slashed, account.closing_height.is_some()].map(u128::from);
            let indexes = [
                account.generation.into(),
                account.settled_next_sequence,
                account.writer_record.ballot,
            ];
            let amounts = [account.deposited, account.released, account.withdrawn];
            amounts.into_iter().chain(indexes.map(u128::from)).chain(flags)
        };
        let counters = self.accounts.iter().flat_map(list_counters);
        let other_counters = other.accounts.iter().flat_map(list_counters);
        counters.zip(other_counters).any(|(counter, other_counter)| counter < other_counter)
    }

    /// Returns whether the ledger was rebuilt from a view, and has accepted no checkpoint since.
    pub fn has_lost_cut(&self) -> bool {
        self.checkpoint_height > 0
            && self.accounts.iter().all(|account| account.accepted_index == 0)
    }
}

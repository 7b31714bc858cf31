//! The public state of the ledger after one block.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use super::{
    AccountStatus, AccountView, BlockId, DiscardedFunds, Lineage, WalletTransfer, WriterRecord,
};
use crate::encoding::create_decode_error;
use crate::{Committee, Digest, MemberId};

/// Bits of the byte that encodes `is_halted`. An empty `discarded_funds` or `max_seal_outflows` is
/// omitted, so the views that data versions 3 to 5 stored keep their encoding and their signatures.
const HALTED_FLAG: u8 = 1;
const DISCARDED_FUNDS_FLAG: u8 = 2;
const MAX_SEAL_OUTFLOWS_FLAG: u8 = 4;

/// The public state of the ledger after one block. A ledger that has lost its disk is rebuilt from
/// this and a member's cut.
#[derive(Clone, Debug, PartialEq, Eq)]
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
    /// What discarded forks have left to later blocks.
    pub discarded_funds: DiscardedFunds,
    /// For each closed account whose seal is being repeated, the outflow with which that seal had ended.
    pub max_seal_outflows: BTreeMap<MemberId, u128>,
}

impl BorshSerialize for LedgerView {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let has_funds = self.discarded_funds != DiscardedFunds::default();
        let has_outflows = !self.max_seal_outflows.is_empty();
        let flags = (u8::from(self.is_halted) * HALTED_FLAG)
            | (u8::from(has_funds) * DISCARDED_FUNDS_FLAG)
            | (u8::from(has_outflows) * MAX_SEAL_OUTFLOWS_FLAG);
        (self.get_stamp(), self.checkpoint_height, self.settlement_count, flags)
            .serialize(writer)?;
        (self.forfeited, &self.accounts, &self.lineage).serialize(writer)?;
        (self.transfer_count, &self.recent_transfers).serialize(writer)?;
        if has_funds {
            self.discarded_funds.serialize(writer)?;
        }
        if has_outflows { self.max_seal_outflows.serialize(writer) } else { Ok(()) }
    }
}

impl BorshDeserialize for LedgerView {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let BlockStamp { height, time_ms, block_digest } = BlockStamp::deserialize_reader(reader)?;
        let (checkpoint_height, settlement_count, flags) =
            <(_, _, u8)>::deserialize_reader(reader)?;
        let (forfeited, accounts, lineage, transfer_count, recent_transfers) =
            BorshDeserialize::deserialize_reader(reader)?;
        let has_funds = flags & DISCARDED_FUNDS_FLAG != 0;
        let discarded_funds = match has_funds {
            true => DiscardedFunds::deserialize_reader(reader)?,
            false => DiscardedFunds::default(),
        };
        let has_outflows = flags & MAX_SEAL_OUTFLOWS_FLAG != 0;
        let max_seal_outflows = match has_outflows {
            true => BTreeMap::deserialize_reader(reader)?,
            false => BTreeMap::new(),
        };
        if flags > (HALTED_FLAG | DISCARDED_FUNDS_FLAG | MAX_SEAL_OUTFLOWS_FLAG)
            || has_outflows && max_seal_outflows.is_empty()
            || has_funds && discarded_funds == DiscardedFunds::default()
        {
            return Err(create_decode_error("a view has invalid flags"));
        }
        Ok(Self {
            height,
            time_ms,
            block_digest,
            checkpoint_height,
            settlement_count,
            is_halted: flags & HALTED_FLAG != 0,
            forfeited,
            accounts,
            lineage,
            transfer_count,
            recent_transfers,
            discarded_funds,
            max_seal_outflows,
        })
    }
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
            discarded_funds: DiscardedFunds::default(),
            max_seal_outflows: BTreeMap::new(),
        }
    }

    /// Returns the account of `member`, which must be in range.
    pub fn get_account(&self, member: MemberId) -> &AccountView {
        &self.accounts[member.index()]
    }

    /// Returns the sum of the pending deposits of `payer` that the ledger executes together with a head
    /// whose total of withdrawals is `withdrawals`, if that head is insolvent without them.
    pub fn sum_funded_deposits(&self, payer: MemberId, withdrawals: u64) -> u128 {
        let account = self.get_account(payer);
        let funds = account.wallet
            + u128::from(withdrawals).saturating_sub(account.get_settled_withdrawals());
        let deposits = self.discarded_funds.pending_deposits.iter();
        deposits.filter(|deposit| deposit.member == payer && !self.is_halted).fold(
            0,
            |sum, deposit| {
                let next_sum = sum + u128::from(deposit.amount);
                if next_sum <= funds { next_sum } else { sum }
            },
        )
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

    /// Returns whether the accepted cut has every settled payment, as it does except after a restore.
    pub fn has_settled_payments(&self) -> bool {
        !self.has_lost_cut()
            && self.accounts.iter().all(|it| it.accepted_outflow >= it.settled_outflow)
    }

    /// Returns the number of seals that have ended, or that a restore has replaced.
    pub fn count_ended_seals(&self) -> u64 {
        let count_seals = |account: &AccountView| {
            u64::from(account.generation).saturating_sub(account.seal.is_some().into())
        };
        self.accounts.iter().map(count_seals).sum()
    }

    /// Returns whether the ledger was rebuilt from a view, and has accepted no checkpoint since.
    pub fn has_lost_cut(&self) -> bool {
        self.checkpoint_height > 0
            && self.accounts.iter().all(|account| account.accepted_index == 0)
    }
}

//! Tells whether one block descends from another, without the blocks between them.
//!
//! A **run** is consecutive blocks of one ledger process, and has a random id. A process starts one
//! when it starts, and whenever the number of members that follow it crosses f. A run has each height
//! once, so a run id and a height identify a block and all its ancestors. A ledger that starts from
//! an older copy of its data repeats heights under a new run id.

use std::collections::BTreeSet;
use std::iter::once;

use borsh::{BorshDeserialize, BorshSerialize};

/// Marks a restore in a [`Lineage`]. The next run starts at the same height, so this one has no block.
const RESTORE_RUN_ID: u64 = u64::MAX;
/// A truncated run is listed a second time, XORed with this mask, if the restore kept its transfers.
const KEPT_RUN_MASK: u64 = 1 << 63;

/// Identifies a block among those of all forks. The default is genesis.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockId {
    /// The run that produced the block; 0 for genesis and under format version 1.
    pub run_id: u64,
    /// The height of the block.
    pub height: u64,
}

/// The runs that produced a chain. It grows by 16 bytes with each run and each restore.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Lineage {
    /// The first block of each run after run 0, in height order.
    first_blocks: Vec<BlockId>,
    /// The runs whose blocks outside this chain a restore has discarded.
    truncated_run_ids: Vec<u64>,
}

impl Lineage {
    /// Starts the run of `first_block`, which is the next block of the chain.
    pub fn start_run(&mut self, first_block: BlockId) {
        self.first_blocks.push(first_block);
    }

    /// Notes a restore whose first block is at `height`. The run of that block must start next.
    pub fn mark_restore(&mut self, height: u64) {
        self.start_run(BlockId { run_id: RESTORE_RUN_ID, height });
    }

    /// Returns whether the block at `height` is the first of a marked restore.
    pub fn has_restore_at(&self, height: u64) -> bool {
        self.first_blocks.contains(&BlockId { run_id: RESTORE_RUN_ID, height })
    }

    /// Returns whether the block at `height` follows a marked restore.
    pub fn follows_restore(&self, height: u64) -> bool {
        self.first_blocks
            .iter()
            .any(|first| first.run_id == RESTORE_RUN_ID && first.height <= height)
    }

    /// Returns the first block of the latest marked restore.
    pub fn find_restore_height(&self) -> Option<u64> {
        let marker = self.first_blocks.iter().rfind(|first| first.run_id == RESTORE_RUN_ID);
        marker.map(|marker| marker.height)
    }

    /// Returns the id of the chain's block at `height`, if the chain is that long.
    pub fn get_block_id(&self, height: u64) -> BlockId {
        let first_block = self.first_blocks.iter().rfind(|first| first.height <= height);
        BlockId { run_id: first_block.map_or(0, |first| first.run_id), height }
    }

    /// Returns the lowest height at which the two chains have different runs.
    pub fn find_fork_height(&self, other: &Self) -> Option<u64> {
        let heights = self.first_blocks.iter().chain(&other.first_blocks).map(|first| first.height);
        heights.filter(|&height| self.get_block_id(height) != other.get_block_id(height)).min()
    }

    /// Discards the blocks of `fork` from `fork_height` on, and those that it had discarded.
    pub fn discard_fork(&mut self, fork: &Self, fork_height: u64) {
        let later_runs = fork.first_blocks.iter().filter(|first| first.height > fork_height);
        let run_ids =
            once(fork.get_block_id(fork_height).run_id).chain(later_runs.map(|first| first.run_id));
        self.truncated_run_ids.extend(&fork.truncated_run_ids);
        self.truncate_runs(run_ids);
    }

    /// Discards the blocks of `run_ids` that are outside this chain.
    pub fn truncate_runs(&mut self, run_ids: impl Iterator<Item = u64>) {
        let mut truncated_ids = BTreeSet::from_iter(self.truncated_run_ids.drain(..));
        for run_id in run_ids {
            if truncated_ids.insert(run_id) {
                truncated_ids.insert(run_id ^ KEPT_RUN_MASK);
            }
        }
        self.truncated_run_ids.extend(truncated_ids);
    }

    /// Returns whether the release that discarded `block`, of a fork from `fork_height` on, keeps the
    /// transfers of discarded blocks. Data version 5 shows that only by a restore at `fork_height`.
    pub fn keeps_transfers(&self, block: BlockId, fork_height: u64) -> bool {
        self.has_restore_at(fork_height)
            || self.truncated_run_ids.contains(&(block.run_id ^ KEPT_RUN_MASK))
    }

    pub(super) fn is_run_truncated(&self, block: BlockId) -> bool {
        self.truncated_run_ids.contains(&block.run_id)
    }
}

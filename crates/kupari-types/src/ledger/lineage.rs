//! Tells whether one block descends from another, without the blocks between them.
//!
//! A **run** is consecutive blocks of one ledger process, and has a random id. A process starts one
//! when it starts, and whenever the number of members that follow it crosses f. A run has each height
//! once, so a run id and a height identify a block and all its ancestors. A ledger that starts from
//! an older copy of its data repeats heights under a new run id.

use borsh::{BorshDeserialize, BorshSerialize};

/// Marks a restore in a [`Lineage`]. The next run starts at the same height, so this one has no block.
/// Nor has the run before it, whose id is the epoch of the restore.
const RESTORE_RUN_ID: u64 = u64::MAX;

/// Identifies a block among those of all forks. The default is genesis.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockId {
    /// The run that produced the block; 0 for genesis and under format version 1.
    pub run_id: u64,
    /// The height of the block.
    pub height: u64,
}

/// The runs that produced a chain. It grows by 16 bytes with each run, and by 32 with each restore.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Lineage {
    /// The first block of each run after run 0, in height order.
    first_blocks: Vec<BlockId>,
    /// The runs whose blocks outside this chain a restore of data version 7 or earlier has discarded.
    truncated_run_ids: Vec<u64>,
}

impl Lineage {
    /// Starts the run of `first_block`, which is the next block of the chain.
    pub fn start_run(&mut self, first_block: BlockId) {
        self.first_blocks.push(first_block);
    }

    /// Notes a restore whose first block is at `height`. The run of that block must start next.
    /// `epoch` must exceed that of every earlier restore, on any chain.
    pub fn mark_restore(&mut self, height: u64, epoch: u64) {
        self.start_run(BlockId { run_id: epoch, height });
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

    /// Returns the epoch of the latest restore, or 0 if none has one.
    pub fn get_restore_epoch(&self) -> u64 {
        let is_restore =
            |pair: &&[BlockId]| pair[1] == BlockId { run_id: RESTORE_RUN_ID, ..pair[0] };
        self.first_blocks.windows(2).rfind(is_restore).map_or(0, |pair| pair[0].run_id)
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

    /// Returns whether this chain was restored after `other` had started the run `run_id`.
    pub(super) fn supersedes(&self, other: &Self, run_id: u64) -> bool {
        self.get_restore_epoch() > other.get_restore_epoch()
            || self.truncated_run_ids.contains(&run_id)
    }

    /// Returns whether a restore of any version may have discarded a block.
    pub fn has_restore(&self) -> bool {
        self.follows_restore(u64::MAX) || !self.truncated_run_ids.is_empty()
    }
}

//! Detects a start from an older or empty data directory.
//!
//! The directory cannot show that it is stale, but every node stores a view that the ledger signed,
//! and presents it if the ledger lacks its block. A view is signed only after its block is
//! committed, so that proves a rollback, whoever presents it. The ledger then stops, because it
//! would revert deposits, slashings and writer records, and pay withdrawals a second time.
//!
//! Earlier releases stored no signature with a member's view, so it also stops if f + 1 members name a
//! block that it lacks.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use kupari_types::encoding::encode;
use kupari_types::ledger::{BlockId, LedgerView};
use kupari_types::{AccountId, Digest, KeyVersion, Membership};
use tokio::sync::{Mutex, SetOnce};

use crate::Config;
use crate::storage::{
    decode_checked, read_file_if_present, remove_file_if_present, replace_checked_file,
};

const MARKER_FILE_NAME: &str = "lost-block";

/// Compares published views with one data directory.
pub(crate) struct RollbackDetector {
    /// Holds the lost view or the named blocks, so that a restart does not continue the fork.
    marker_path: PathBuf,
    /// The height of a lost block, and the contents of the marker.
    loss: SetOnce<(u64, Vec<u8>)>,
    /// By member, the version of its key, and a block that it has named without a proof and that this ledger lacks.
    unknown_blocks: Mutex<BTreeMap<AccountId, (Option<KeyVersion>, BlockId)>>,
}

impl RollbackDetector {
    pub(crate) fn new(config: &Config) -> Self {
        let marker_path = config.data_directory.join(MARKER_FILE_NAME);
        Self { marker_path, loss: SetOnce::new(), unknown_blocks: Mutex::default() }
    }

    /// Fails if an earlier run found a lost block that the directory's latest `view` still lacks.
    pub(crate) fn check_marker(&self, view: &LedgerView) -> Result<()> {
        let path = &self.marker_path;
        let Some(bytes) = read_file_if_present(path)? else { return Ok(()) };
        // Format version 1 stored the height, time and digest.
        let blocks = (decode_checked::<(u64, u64, Digest)>(path, &bytes))
            .map(|(height, ..)| vec![BlockId { run_id: 0, height }])
            .or_else(|_| decode_checked::<Vec<BlockId>>(path, &bytes))
            .or_else(|_| {
                decode_checked::<LedgerView>(path, &bytes).map(|view| vec![view.get_block_id()])
            })?;
        // Up to f of the named blocks may be invented.
        ensure!(
            blocks.iter().any(|&block| view.contains_block(block)),
            describe_loss(find_min_height(&blocks))
        );
        Ok(())
    }

    /// Returns the view of the block that an earlier run found lost, if the marker has an intact one.
    pub(crate) fn read_lost_view(&self) -> Result<Option<LedgerView>> {
        let bytes = read_file_if_present(&self.marker_path)?;
        Ok(bytes.and_then(|bytes| decode_checked(&self.marker_path, &bytes).ok()))
    }

    pub(crate) fn remove_marker(&self) -> Result<()> {
        Ok(remove_file_if_present(&self.marker_path)?)
    }

    /// Takes the verified `view` of a lost block. [`RollbackDetector::wait_for_rollback`] returns.
    pub(crate) fn report_lost_view(&self, view: LedgerView) {
        // The first proof is enough.
        let _ = self.loss.set((view.height, encode(&view)));
    }

    /// Like [`RollbackDetector::report_lost_view`], for a lost block whose id this chain has reused.
    pub(crate) fn report_replaced_block(&self, height: u64) {
        // No chain has a block of this run, so only a restore or another directory ends the refusal.
        let _ = self.loss.set((height, encode(&vec![BlockId { run_id: u64::MAX, height }])));
    }

    /// Takes a `block` that `member` has acted on and this ledger lacks. With those of f other members,
    /// [`RollbackDetector::wait_for_rollback`] returns. It counts only while `key_version` is the member's, because a
    /// thief may have named it.
    pub(crate) async fn report_unknown_block(
        &self,
        membership: &Membership,
        member: AccountId,
        key_version: Option<KeyVersion>,
        block: BlockId,
    ) {
        let mut blocks = self.unknown_blocks.lock().await;
        blocks.insert(member, (key_version, block));
        blocks.retain(|&reporter, &mut (version, _)| {
            let is_current =
                version.is_some() && version == membership.roster().find_key_version(reporter);
            is_current && membership.committee.contains(reporter)
        });
        if blocks.len() > membership.committee.fault_tolerance() {
            let blocks = Vec::from_iter(blocks.values().map(|&(_, block)| block));
            let _ = self.loss.set((find_min_height(&blocks), encode(&blocks)));
        }
    }

    /// Waits until a block is found to be lost, makes that durable, and fails.
    pub(crate) async fn wait_for_rollback(&self) -> Result<()> {
        let (height, marker) = self.loss.wait().await;
        replace_checked_file(&self.marker_path, marker)?;
        bail!(describe_loss(*height))
    }
}

fn find_min_height(blocks: &[BlockId]) -> u64 {
    blocks.iter().map(|block| block.height).min().unwrap_or(0)
}

fn describe_loss(height: u64) -> String {
    format!(
        "data_directory lacks block {height}, which this ledger published. Put the latest \
         directory back or, if it is lost, run kupari ledger restore"
    )
}

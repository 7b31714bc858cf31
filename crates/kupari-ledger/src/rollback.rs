//! Detects a start from an older or empty data directory.
//!
//! The directory cannot show that it is stale, but every node stores a view that the ledger signed,
//! and presents it if the ledger lacks its block. A view is signed only after its block is
//! committed, so that proves a rollback, whoever presents it. The ledger then stops, because it
//! would revert deposits, slashings and writer records, and pay withdrawals a second time.

use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use kupari_types::Digest;
use kupari_types::encoding::encode;
use kupari_types::ledger::{BlockId, LedgerView};
use tokio::sync::SetOnce;

use crate::Config;
use crate::storage::{
    decode_checked, read_file_if_present, remove_file_if_present, replace_checked_file,
};

const MARKER_FILE_NAME: &str = "lost-block";

/// Returns whether a node's `block` shows that the ledger, whose latest view is `view`, lost data.
pub(crate) fn is_block_lost(view: &LedgerView, block: BlockId) -> bool {
    !view.contains_block(block) && !view.has_discarded_block(block)
}

/// Compares published views with one data directory.
pub(crate) struct RollbackDetector {
    /// Holds the view of the lost block, so that a restart does not continue the fork.
    marker_path: PathBuf,
    lost_view: SetOnce<LedgerView>,
}

impl RollbackDetector {
    pub(crate) fn new(config: &Config) -> Self {
        let marker_path = config.data_directory.join(MARKER_FILE_NAME);
        Self { marker_path, lost_view: SetOnce::new() }
    }

    /// Fails if an earlier run found a lost block that the directory's latest `view` still lacks.
    pub(crate) fn check_marker(&self, view: &LedgerView) -> Result<()> {
        let path = &self.marker_path;
        let Some(bytes) = read_file_if_present(path)? else { return Ok(()) };
        // Format version 1 stored the height, time and digest.
        let block = match decode_checked::<(u64, u64, Digest)>(path, &bytes) {
            Ok((height, ..)) => BlockId { run_id: 0, height },
            Err(_) => decode_checked::<LedgerView>(path, &bytes)?.get_block_id(),
        };
        ensure!(!is_block_lost(view, block), describe_loss(block.height));
        Ok(())
    }

    /// Returns the view of the block that an earlier run found lost, if that is readable.
    pub(crate) fn read_lost_view(&self) -> Option<LedgerView> {
        decode_checked(&self.marker_path, &std::fs::read(&self.marker_path).ok()?).ok()
    }

    pub(crate) fn remove_marker(&self) -> Result<()> {
        remove_file_if_present(&self.marker_path)
    }

    /// Takes the verified `view` of a lost block. [`RollbackDetector::wait_for_rollback`] returns.
    pub(crate) fn report_lost_view(&self, view: LedgerView) {
        // The first proof is enough.
        let _ = self.lost_view.set(view);
    }

    /// Waits until a block is found to be lost, makes that durable, and fails.
    pub(crate) async fn wait_for_rollback(&self) -> Result<()> {
        let view = self.lost_view.wait().await;
        replace_checked_file(&self.marker_path, &encode(view))?;
        bail!(describe_loss(view.height))
    }
}

fn describe_loss(height: u64) -> String {
    format!(
        "data_directory lacks block {height}, which this ledger published. Put the latest \
         directory back or, if it is lost, run kupari ledger restore"
    )
}

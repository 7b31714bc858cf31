//! The wait for the first block after a start.
//!
//! A block follows the previous one by at least an interval, and no wall clock decides that. Two lower bounds
//! of the time since outlast a restart: the machine's uptime, and the sum of the earlier waits, which also outlasts a reboot.
//! So frequent restarts delay a block, but do not prevent it.

use std::path::Path;
use std::time::Duration;

use kupari_files::{HeightStore, read_uptime_ms};
use kupari_types::Digest;
use kupari_types::encoding::encode;
use kupari_types::ledger::LedgerView;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

use crate::producer::RECONNECT_TIME;
use crate::storage::{decode_checked, replace_checked_file};

/// Has the digest of a block, and the milliseconds that all starts have waited after it.
const WAIT_FILE_NAME: &str = "block-wait";
/// A run adds to the sum in steps of this length.
const SAVE_INTERVAL: Duration = Duration::from_millis(250);

/// Waits until the block after `view` is due, and keeps its progress in `data_directory`.
pub(crate) async fn wait_for_first_block(
    data_directory: &Path,
    view: &LedgerView,
    interval: Duration,
) {
    if view.height == 0 {
        return;
    }
    let (start, path) = (Instant::now(), data_directory.join(WAIT_FILE_NAME));
    let stored = std::fs::read(&path).ok();
    let stored = stored.and_then(|bytes| decode_checked::<(Digest, u64)>(&path, &bytes).ok());
    let earlier_wait = (stored.filter(|(digest, _)| *digest == view.block_digest))
        .map_or(Duration::ZERO, |(_, wait_ms)| Duration::from_millis(wait_ms));
    let age = read_block_age(data_directory, view).max(earlier_wait);
    // Nodes prove a rollback and report their clocks before there is a new block.
    let min_delay = RECONNECT_TIME.min(interval).saturating_sub(earlier_wait);
    let delay = interval.saturating_sub(age).max(min_delay);
    while start.elapsed() + SAVE_INTERVAL < delay {
        sleep(SAVE_INTERVAL).await;
        let wait_ms = (earlier_wait + start.elapsed()).as_millis() as u64;
        let (path, contents) = (path.clone(), encode(&(view.block_digest, wait_ms)));
        if let Ok(Err(error)) = spawn_blocking(move || replace_checked_file(&path, &contents)).await
        {
            tracing::warn!(%error, "cannot store the wait in data_directory");
            break;
        }
    }
    sleep(delay.saturating_sub(start.elapsed())).await;
}

/// Returns the time since this boot's first start with `view`.
fn read_block_age(data_directory: &Path, view: &LedgerView) -> Duration {
    let store = HeightStore::from_block(data_directory, view.block_digest);
    if let Some((_, age_ms)) = store.read_height() {
        return Duration::from_millis(age_ms);
    }
    if let Err(error) = store.write_height(view.height, read_uptime_ms()) {
        tracing::warn!(%error, "cannot store the start time in data_directory");
    }
    Duration::ZERO
}

#[cfg(test)]
mod tests {
    use kupari_types::testing::TestNetwork;

    use super::*;

    const INTERVAL: Duration = Duration::from_secs(30);

    /// Returns the time until the block after `view`, if the machine reboots after each `run_time`.
    async fn measure_delay(directory: &Path, view: &LedgerView, run_time: Duration) -> Duration {
        let start = Instant::now();
        while start.elapsed() < 10 * INTERVAL {
            drop(std::fs::remove_file(directory.join("block-age")));
            let wait = wait_for_first_block(directory, view, INTERVAL);
            if tokio::time::timeout(run_time, wait).await.is_ok() {
                break;
            }
        }
        start.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn short_runs_add_up_to_one_interval_for_each_block() {
        let directory = tempfile::tempdir().unwrap();
        let mut view = LedgerView::from_genesis(&TestNetwork::new(4, 100).membership);
        for (height, run_ms) in [(1, 3_100), (2, 20_100), (3, 60_000)] {
            (view.height, view.block_digest) = (height.into(), Digest([height; 32]));
            let delay = measure_delay(directory.path(), &view, Duration::from_millis(run_ms)).await;
            assert!(
                (INTERVAL..INTERVAL * 5 / 4).contains(&delay),
                "runs of {run_ms} ms: {delay:?}"
            );
        }
    }
}

//! Has the ledger timestamp the certificates in the history while an epoch is about to expire.
//!
//! The receipts of that epoch then stay provable after its signers have got their bonds back, without the payer.
//! Each entry is read once, on another thread than the core's, and only after a handover.

use std::io;
use std::time::Duration;

use anyhow::{Result, bail};
use kupari_client::LedgerClient;
use kupari_protocol::api::{FeedRequest, Response};
use kupari_protocol::history::HistoryPosition;
use kupari_protocol::history::timestamps::{
    CHUNK_BYTES, HistoryChunk, MAX_CHUNK_COUNT, TimestampedRange, build_chunk_tree, read_chunk,
};
use kupari_types::ledger::Governance;
use kupari_types::{Epoch, MerkleTree};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};
use tracing::warn;

use crate::handle::NodeHandle;
use crate::storage::HistoryReader;

/// An epoch expires one closing window after it has retired. Each attempt also covers the receipts that arrived late.
const ATTEMPTS_PER_WINDOW: u64 = 16;
const MAX_INTERVAL: Duration = Duration::from_secs(600);
const LEDGER_TIMEOUT: Duration = Duration::from_secs(10);
/// After each chunk, the scan pauses for this multiple of the time that the chunk took.
const PAUSE_FACTOR: u32 = 4;

pub(super) async fn maintain_timestamps(
    node: NodeHandle,
    history: HistoryReader,
    ledger: LedgerClient,
) {
    let parameters = node.membership().config.genesis().parameters;
    let window_ms = parameters.closing_window_blocks.saturating_mul(parameters.block_interval_ms);
    let interval = Duration::from_millis(window_ms / ATTEMPTS_PER_WINDOW).min(MAX_INTERVAL);
    loop {
        sleep(interval).await;
        let is_due = node.get_local_status().node.is_some_and(|status| {
            status.is_leading
                && status.governance.upgrade.is_version_9_active()
                // A dissolution schedules its expiry only after its seals, when the nodes may stop.
                && (!status.governance.expiries.is_empty() || is_dissolving(&status.governance))
        });
        if is_due && let Err(error) = timestamp_history(&node, &history, &ledger).await {
            warn!(error = format!("{error:#}"), ?interval, "cannot timestamp the history yet");
        }
    }
}

fn is_dissolving(governance: &Governance) -> bool {
    governance.is_dissolved && governance.first_bonded_epoch < Epoch::MAX
}

/// Timestamps the entries up to the present end of `history`. Each range is also the progress of a later attempt.
async fn timestamp_history(
    node: &NodeHandle,
    history: &HistoryReader,
    ledger: &LedgerClient,
) -> Result<()> {
    let end_offset = history.get_length();
    let mut start = match node.call(FeedRequest::GetTimestampedEnd.into()).await? {
        Response::HistoryPosition(position) => position,
        response => bail!("expected a history position, got {response:?}"),
    };
    loop {
        let (chunks, leaf_count) = scan_chunks(history, start, end_offset).await?;
        let end = chunks.last().map_or(start, |chunk| chunk.end);
        // The previous timestamp is an entry too, and needs none by itself.
        if leaf_count == 0 && end.offset >= end_offset {
            return Ok(());
        }
        let root = build_chunk_tree(&chunks).root();
        let timestamp = timeout(LEDGER_TIMEOUT, ledger.fetch_timestamp(root)).await??;
        let range = TimestampedRange { start, chunks, timestamp };
        node.call(FeedRequest::AddTimestamp(range.into()).into()).await?;
        start = end;
    }
}

/// Returns the chunks of the range at `start`, and the number of their certificates.
async fn scan_chunks(
    history: &HistoryReader,
    mut start: HistoryPosition,
    end_offset: u64,
) -> io::Result<(Vec<HistoryChunk>, usize)> {
    let (mut chunks, mut leaf_count) = (Vec::new(), 0);
    while start.offset < end_offset && chunks.len() < MAX_CHUNK_COUNT {
        let history = history.clone();
        let hash_chunk = move || {
            let (start_time, mut scanner) = (Instant::now(), history.create_scanner(CHUNK_BYTES));
            let (leaves, end) = read_chunk(start, end_offset, |it| scanner.read_entry(it.offset))?;
            io::Result::Ok((MerkleTree::new(leaves), end, start_time.elapsed()))
        };
        let (tree, end, duration) = spawn_blocking(hash_chunk).await??;
        chunks.push(HistoryChunk { end, root: tree.root() });
        (start, leaf_count) = (end, leaf_count + tree.leaf_count());
        if start.offset < end_offset {
            sleep(PAUSE_FACTOR * duration).await;
        }
    }
    Ok((chunks, leaf_count))
}

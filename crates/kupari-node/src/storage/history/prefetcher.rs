//! Reads archived entries ahead of a scan, so that a slow or unreachable archive delays only that scan.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use kupari_protocol::history::{HistoryEntry, HistoryPosition};

use super::HistoryReader;

const CHUNK_BYTES: u64 = 1 << 20;
const RETRY_DELAY: Duration = Duration::from_secs(5);

/// Each entry and the position after it, by its start.
type Chunk = BTreeMap<HistoryPosition, (Arc<HistoryEntry>, HistoryPosition)>;

#[derive(Default)]
pub(super) struct Prefetcher {
    chunk: Chunk,
    /// It never writes, so it may outlive the storage.
    thread: Option<JoinHandle<Chunk>>,
}

impl Prefetcher {
    /// Returns the entry at the boundary `start` if it has been read. Otherwise starts to read the
    /// entries from there to at most `end_offset`, unless a read is under way.
    pub fn poll_entry(
        &mut self,
        reader: HistoryReader,
        start: HistoryPosition,
        end_offset: u64,
    ) -> io::Result<Option<(Arc<HistoryEntry>, HistoryPosition)>> {
        if let Some(thread) = self.thread.take_if(|thread| thread.is_finished()) {
            self.chunk = thread.join().map_err(|_| io::Error::other("a prefetch panicked"))?;
        }
        let entry = self.chunk.remove(&start);
        if entry.is_none() && self.thread.is_none() {
            let end_offset = end_offset.min(start.offset + CHUNK_BYTES);
            let builder = thread::Builder::new().name("history-prefetch".to_owned());
            self.thread = Some(builder.spawn(move || read_chunk(&reader, start, end_offset))?);
        }
        Ok(entry)
    }
}

/// Returns the entries that start before `end_offset`, up to the first unreadable one. The reader
/// reports a damaged one for repair.
fn read_chunk(reader: &HistoryReader, mut start: HistoryPosition, end_offset: u64) -> Chunk {
    let (mut scanner, mut chunk) = (reader.create_scanner(CHUNK_BYTES), Chunk::new());
    while start.offset < end_offset {
        match scanner.read_entry(start.offset) {
            Ok((entry, next)) => {
                chunk.insert(start, (entry.into(), next));
                start = next;
            }
            Err(error) => {
                tracing::warn!(%error, offset = start.offset, "a scan waits for the archive");
                thread::sleep(RETRY_DELAY);
                break;
            }
        }
    }
    chunk
}

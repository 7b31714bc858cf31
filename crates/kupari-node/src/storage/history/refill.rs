//! Repairs a history that cannot be opened, because no index covers its damage.
//!
//! Without the index, a single entry of a sibling cannot be verified. So a range of them is staged until
//! its chained checksum leads to an intact frame, or to the position in the log's snapshot.

use std::io;
use std::path::Path;
use std::sync::Arc;

use kupari_protocol::history::{DamagedEntryError, HistoryEntry, HistoryPosition};
use kupari_types::encoding::encode;

use super::archive::create_archive_error;
use super::file::{HistoryFile, UNKNOWN_END, parse_frame, write_frame};
use crate::storage::directory::HISTORY_FILE;
use crate::storage::file::{DataFile, create_staging_directory};

/// Blocks until it returns a sibling's entry that starts at the position, or `None` if there is none.
pub(crate) type EntrySource<'a> =
    &'a mut dyn FnMut(HistoryPosition) -> io::Result<Option<Arc<HistoryEntry>>>;

/// Replaces the damaged entries before `end`, as far as `fetch_entry` provides the originals.
/// Fails if an archived one stays damaged, so that a corrupt segment never discards a log.
pub(in crate::storage) fn refill_history(
    data_directory: &Path,
    end: HistoryPosition,
    fetch_entry: EntrySource,
) -> io::Result<()> {
    let history = HistoryFile::open(&data_directory.join(HISTORY_FILE), end)?;
    let output = DataFile::open(history.get_path())?;
    let staging = create_staging_directory(data_directory)?;
    let staged = DataFile::open(&staging.path().join(HISTORY_FILE))?;
    let [mut verified_end, mut position] = [HistoryPosition::default(); 2];
    let mut first_damage = None;
    while position.offset < end.offset {
        let (next, is_intact) = match history.read(position, end) {
            Ok((_, next)) => (next, true),
            Err(error) if DamagedEntryError::find_in(&error).is_some() => {
                first_damage.get_or_insert(error);
                let Some(entry) = fetch_entry(position)? else { break };
                let (encoded, mut frame) = (encode(&entry), Vec::new());
                let next = position.advance(&encoded);
                write_frame(&mut frame, &encoded, next);
                staged.write_at(&frame, position.offset)?;
                (next, false)
            }
            Err(error) => return Err(error),
        };
        if is_intact || next == end {
            let staged_end = if is_intact { position } else { next };
            copy_frames(&staged, &history, verified_end, staged_end)?;
            (verified_end, first_damage) = (next, None);
        }
        position = next;
    }
    // Archived entries are a hole in the file, so a new file has to be extended over them.
    if output.get_length()? < verified_end.offset {
        output.set_length(verified_end.offset)?;
    }
    output.sync()?;
    let archive_damage =
        first_damage.filter(|_| verified_end.offset < history.get_archived_bytes());
    archive_damage.map_or(Ok(()), |error| Err(create_archive_error(error)))
}

/// Reads the entry at `start` without the index, for a sibling that refills its own history meanwhile.
pub(crate) fn read_unindexed_entry(
    data_directory: &Path,
    start: HistoryPosition,
) -> io::Result<HistoryEntry> {
    let path = data_directory.join(HISTORY_FILE);
    let history = HistoryFile::open_read_only(&path, HistoryPosition::default())?;
    history.decode_entry(&history.read(start, UNKNOWN_END)?.0, start.offset)
}

fn copy_frames(
    source: &DataFile,
    destination: &HistoryFile,
    mut start: HistoryPosition,
    end: HistoryPosition,
) -> io::Result<()> {
    while start != end {
        let read_at = |output: &mut [u8], offset| source.read_at(output, offset);
        let (encoded, next) = parse_frame(read_at, source.get_path(), start, Some(end))?;
        destination.rewrite_frame(start, &encoded)?;
        start = next;
    }
    Ok(())
}

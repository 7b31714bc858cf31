//! Finds the newest log and history that are consistent with each other.
//!
//! A damaged disk is turned into an older one: a prefix of the newest generation, else the
//! previous generation, else nothing. That is safe because replication treats every restarted
//! node as possibly old, and brings it up to date before it counts. If the result may lack an
//! acknowledged write, the restore marker says so before anything else changes.

use std::io;
use std::sync::Arc;

use kupari_files::remove_abandoned_files;
use kupari_protocol::history::{DamagedEntryError, HistoryPosition, HistoryStore};
use kupari_replication::StoredLog;

use super::directory::{self, HISTORY_FILE, LOG_FILES, LockedDirectory};
use super::discarded_log::save_discarded_log;
use super::file::{DataFile, create_staging_directory, is_corruption, rename_path};
use super::history::{
    DiskHistory, EntrySource, IndexOptions, refill_history, release_archived_bytes, verify_history,
};
use super::index_location::relocate_index;
use super::log::{EndRecordFile, Generation, LogEnd, LogFiles, LogScan, LogWriter};
use super::quarantine::Quarantine;
use super::restore_marker::{is_restored_log, write_restore_marker};
use super::{Identity, MemberState, Repair, Storage, StorageError, get_history_position};

/// A log together with the history that its snapshot refers to.
struct Selection {
    stored: StoredLog,
    history: DiskHistory,
    /// The log file that holds `stored`. It must stay intact until a copy is durable.
    source_index: usize,
    source_end: LogEnd,
}

pub(super) fn recover_storage(
    directory: Arc<LockedDirectory>,
    identity: Identity,
    options: IndexOptions,
    fetch_entry: EntrySource,
) -> Result<Storage, StorageError> {
    let path = directory.get_path();
    directory::check_format_version(path)?;
    let scan = LogScan::read(path)?;
    scan.check_owner(identity, path)?;
    let (is_copy, has_current_generation) = (scan.is_copy(), scan.has_current_generation());
    let LogScan { generations, invalid_files, end_error, .. } = scan;
    // Nothing has been written up to here, so a refusal leaves the directory as it was.
    directory::write_format_version(path, kupari_types::ledger::INITIAL_FORMAT_VERSION)?;
    remove_abandoned_files(path);
    // The writes below may need that space.
    if let Err(error) = release_archived_bytes(path) {
        tracing::warn!(%error, "cannot free the archived part of the history");
    }
    relocate_index(&directory, || {
        let newest = generations.iter().find_map(|generation| generation.stored.as_ref());
        let end = newest.map(get_history_position).transpose()?.unwrap_or_default();
        verify_history(path, end).or_else(|_| {
            refill_history(path, end, fetch_entry)?;
            verify_history(path, end)
        })
    })?;

    let mut number = generations.first().map_or(1, |newest| newest.end.generation_number + 1);
    let has_both_files = generations.len() == LOG_FILES.len();
    let mut causes: Vec<_> = invalid_files.iter().map(ToString::to_string).collect();
    let has_history = path.join(HISTORY_FILE).metadata().is_ok_and(|metadata| metadata.len() > 0);
    // The first start creates both files before it writes an entry.
    let mut logs = generations.iter().flat_map(|generation| &generation.stored);
    let has_entries = logs.any(|stored| *stored != StoredLog::default());
    if (has_history || has_entries) && !has_both_files && causes.is_empty() {
        causes.push(format!("a log file in {} is missing or empty", path.display()));
    }
    let has_incomplete_end = generations.iter().any(|log| log.incomplete_end.is_some());
    let mut losses = Vec::new();
    let Selection { stored, mut history, mut source_index, mut source_end } =
        select_generation(&directory, &generations, options, fetch_entry, &mut losses)?;
    if let Some(newest) = generations.iter().find(|generation| generation.stored.is_some())
        && let Some(discarded) = newest.stored.as_ref().filter(|_| newest.end != source_end)
    {
        save_discarded_log(path, identity, discarded)?;
    }
    losses.extend(end_error.map(|error| error.to_string()));
    if is_copy {
        tracing::warn!("{} is a copy, so it may lack committed writes", path.display());
    }
    if is_copy || !losses.is_empty() || (!causes.is_empty() && !has_current_generation) {
        write_restore_marker(path, &stored)?;
    }
    causes.extend(losses);

    let source = generations.iter().find(|generation| generation.end == source_end);
    if source.is_some_and(|source| source.stored.as_ref() != Some(&stored)) {
        // A joined log needs both files, so neither may be overwritten in place.
        let staging = create_staging_directory(path)?;
        source_index = 1 - source_index;
        source_end =
            LogFiles::create(staging.path(), source_index, number, identity, &stored)?.get_end();
        let name = LOG_FILES[source_index];
        rename_path(&staging.path().join(name), &path.join(name))?;
        number += 1;
    }

    let quarantine = Quarantine::new(path);
    if quarantine.is_pending()? {
        causes.push("an earlier repair was interrupted".to_owned());
    }
    let is_damaged = !causes.is_empty();
    let end = history.get_end();
    if is_damaged {
        drop(history);
        quarantine.save_history(end.offset)?;
        history = DiskHistory::open(directory.clone(), end, options)?;
    }
    history.get_file().truncate(end)?;
    if source_end != LogEnd::default() {
        // What was read may not be durable: the last run may have stopped before its sync, or the
        // directory may be a fresh copy. It has to be before the other generation is overwritten.
        history.get_file().sync()?;
        DataFile::open(&path.join(LOG_FILES[source_index]))?.sync()?;
    }

    let mut end_record = EndRecordFile::create(path, source_end)?;
    let mut rewrite_log = |file_index: usize, number| {
        if is_damaged {
            quarantine.move_file(LOG_FILES[file_index])?;
        }
        let files = LogFiles::create(path, file_index, number, identity, &stored)?;
        end_record.write_end(files.get_end()).map(|()| files)
    };
    let mut files = rewrite_log(1 - source_index, number)?;
    if is_damaged || !has_both_files || has_incomplete_end {
        files = rewrite_log(source_index, number + 1)?;
    }

    let mut repair = None;
    if is_damaged {
        let report = Repair { causes, quarantine_directory: quarantine.finish()? };
        tracing::error!("{report}");
        repair = Some(report);
    }
    let log = LogWriter::new(files, end_record, history.get_file().clone(), directory.clone());
    let is_restored = is_restored_log(path, &stored)?;
    Ok(Storage { stored, history, log, repair, is_restored })
}

/// Returns the newest usable generation, and adds to `causes` what is wrong with it and with the
/// newer ones. An older generation may be partly overwritten, so its state is not an error.
fn select_generation(
    directory: &Arc<LockedDirectory>,
    generations: &[Generation],
    options: IndexOptions,
    fetch_entry: EntrySource,
    causes: &mut Vec<String>,
) -> io::Result<Selection> {
    let has_two_generations = generations.len() == LOG_FILES.len();
    let mut has_refilled = false;
    for (index, generation) in generations.iter().enumerate() {
        let Generation { stored, corruption, incomplete_end, .. } = generation;
        if let Some(error) = incomplete_end.as_ref().filter(|_| corruption.is_none()) {
            tracing::info!(%error, "ignoring an incomplete last log frame");
        }
        causes.extend(corruption.iter().map(ToString::to_string));
        let Some(stored) = stored else { continue };
        let previous = generations.get(index + 1).and_then(|previous| previous.stored.as_ref());
        let mut result = open_history(directory, stored, previous, options);
        // Damage before an older generation's snapshot has been tried with the newer one.
        if let Err(error) = &result
            && is_corruption(error)
            && !std::mem::replace(&mut has_refilled, true)
        {
            tracing::warn!(%error, "the log is unusable unless a sibling has its history");
            let joined = previous.and_then(|previous| join_logs(previous, stored));
            if let Ok(end) = get_history_position(joined.as_ref().unwrap_or(stored)) {
                refill_history(directory.get_path(), end, fetch_entry)?;
                result = open_history(directory, stored, previous, options);
            }
        }
        match result {
            Ok((stored, history)) => {
                let (source_index, source_end) = (generation.file_index, generation.end);
                return Ok(Selection { stored, history, source_index, source_end });
            }
            Err(error) if is_corruption(&error) => causes.push(error.to_string()),
            Err(error) => return Err(error),
        }
    }
    if has_two_generations && causes.is_empty() {
        causes.push(format!("no log file in {} is complete", directory.get_path().display()));
    }
    let history = DiskHistory::open(directory.clone(), HistoryPosition::default(), options)?;
    Ok(Selection {
        stored: StoredLog::default(),
        history,
        source_index: 1,
        source_end: LogEnd::default(),
    })
}

/// Opens the history of `stored`. If that is damaged after the snapshot of the `previous` generation,
/// returns a log with the same end that starts at that snapshot, so that its replay repairs the damage.
fn open_history(
    directory: &Arc<LockedDirectory>,
    stored: &StoredLog,
    previous: Option<&StoredLog>,
    options: IndexOptions,
) -> io::Result<(StoredLog, DiskHistory)> {
    let open_for = |log: &StoredLog| -> io::Result<DiskHistory> {
        let history = DiskHistory::open(directory.clone(), get_history_position(log)?, options)?;
        // That scan precedes the start of the core, so no sibling could repair an entry.
        if log.snapshot.as_ref().map_or(Ok(false), MemberState::needs_history_scan)? {
            history.verify_from(HistoryPosition::default())?;
        }
        Ok(history)
    };
    let Some(joined) = previous.and_then(|previous| join_logs(previous, stored)) else {
        return Ok((stored.clone(), open_for(stored)?));
    };
    // Recovery overwrites the previous generation, so this is the last chance to use it.
    let start = get_history_position(&joined)?;
    match open_for(stored).and_then(|history| history.verify_from(start).map(|()| history)) {
        Err(error) if is_corruption(&error) || DamagedEntryError::find_in(&error).is_some() => {
            let history = open_for(&joined)?;
            tracing::warn!(%error, "recreating the end of the history from the previous log");
            Ok((joined, history))
        }
        result => Ok((stored.clone(), result?)),
    }
}

/// Replaces the snapshot of `newest` by the snapshot and entries of `previous`, if they lead to it.
pub(super) fn join_logs(previous: &StoredLog, newest: &StoredLog) -> Option<StoredLog> {
    let position = newest.snapshot.as_ref()?.position;
    let entry_count = position.index.checked_sub(previous.get_snapshot_index())?;
    let entries = previous.entries.get(..usize::try_from(entry_count).ok()?)?;
    (entries.last()?.term == position.term).then(|| StoredLog {
        snapshot: previous.snapshot.clone(),
        entries: [entries, &newest.entries].concat(),
        committed_index: newest.committed_index,
    })
}

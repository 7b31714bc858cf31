//! Recognizes a backup whose member has since continued from an older or empty log.

use std::path::Path;

use kupari_protocol::MemberState;
use kupari_replication::{StoredLog, Term};

use super::directory::HISTORY_FILE;
use super::file::is_corruption;
use super::get_history_position;
use super::history::HistoryFile;
use super::log::LogScan;

/// Returns whether `data_directory` has a later log than `backup_directory` that lacks committed entries of
/// the backup. It is false if either is unreadable.
pub fn is_backup_abandoned(backup_directory: &Path, data_directory: &Path) -> bool {
    let read_log = |directory| LogScan::read_concurrently(directory).ok()?.into_newest_log();
    let Some(((backup_owner, backup), (owner, current))) =
        read_log(backup_directory).zip(read_log(data_directory))
    else {
        return false;
    };
    let get_last_ballot = |log: &StoredLog| {
        get_term(log, log.get_snapshot_index() + log.entries.len() as u64).map(|term| term.ballot)
    };
    let open_history = |log| {
        HistoryFile::open_read_only(&data_directory.join(HISTORY_FILE), get_history_position(log)?)
    };
    let get_history_offset = |log| get_history_position(log).ok().map(|end| end.offset);
    let has_conflicting_entry = (backup.get_snapshot_index()..=backup.committed_index)
        .filter_map(|index| get_term(&backup, index).zip(get_term(&current, index)))
        .any(|(backup_term, current_term)| backup_term != current_term);
    // A node has yet to copy or to write some history that its member has.
    let is_copying = current.snapshot.as_ref().is_some_and(MemberState::is_history_partial)
        && get_history_offset(&current) < get_history_offset(&backup);
    let snapshot_index = backup.get_snapshot_index();
    let lacks_history = !is_copying
        && get_term(&current, snapshot_index) != get_term(&backup, snapshot_index)
        && open_history(&current).is_ok()
        && open_history(&backup).is_err_and(|error| is_corruption(&error));
    owner.check_owner(&backup_owner, backup_directory).is_ok()
        && get_last_ballot(&current) > get_last_ballot(&backup)
        && (has_conflicting_entry || lacks_history)
}

fn get_term(log: &StoredLog, index: u64) -> Option<Term> {
    match index.checked_sub(log.get_snapshot_index())? {
        0 => Some(log.snapshot.as_ref()?.position.term),
        count => Some(log.entries.get(count as usize - 1)?.term),
    }
}

//! Tracks damaged entries of an open history.
//!
//! The index still has such an entry's keys, so no id is forgotten, and only reads of it fail. The
//! core asks the siblings for a copy, unless the node's own log can still recreate the entry.

use std::time::{Duration, Instant};
use std::{fs, io};

use kupari_protocol::history::{DamagedEntryError, HistoryPosition, HistoryStore};

use super::DiskHistory;
use super::scrub::Scrub;
use crate::storage::directory::REPAIR_MARKER_FILE;
use crate::storage::file::{DataFile, describe_error, sync_directory};

/// How much [`DiskHistory::enable_scrubbing`] verifies before it returns.
const FOREGROUND_SCRUB_BYTES: u64 = if cfg!(test) { 4 << 10 } else { 64 << 20 };

/// The time without a repaired entry after which no sibling is assumed to have the damaged one.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(30);

impl DiskHistory {
    /// Verifies the whole history now and once a day: the first 64 MiB before returning, and the
    /// rest in the background.
    pub fn enable_scrubbing(&mut self) -> io::Result<()> {
        self.has_repair_marker = self.directory.get_path().join(REPAIR_MARKER_FILE).try_exists()?;
        self.needs_verification |= self.has_repair_marker;
        match self.file.verify_frames(HistoryPosition::default(), self.end, FOREGROUND_SCRUB_BYTES)
        {
            Ok(start) => self.start_scrub(start),
            Err(error) => self.suspend_scrub(error),
        }
    }

    /// Continues the scrub and notices a repair by the operator. Call it periodically. Returns what
    /// is damaged. Fails if reopening the storage would repair that.
    pub fn poll_damage(&mut self) -> io::Result<Option<String>> {
        // A start cannot index a damaged entry, so the runs must cover what the log cannot recreate.
        self.record_corruption(|history| {
            history.index.flush_before(history.file.get_replayable_offset())
        })?;
        self.read_ahead.evict_results();
        self.recheck_damage()?;
        self.check_failed_read()?;
        match self.scrub_resume_position {
            Some(start) if self.damage.is_none() => self.start_scrub(start)?,
            Some(_) => {}
            None => match self.scrub.as_mut().map_or(Ok(false), Scrub::poll_is_due) {
                Ok(true) => self.start_scrub(HistoryPosition::default())?,
                Ok(false) => {}
                Err(error) => self.suspend_scrub(error)?,
            },
        }
        self.needs_verification &= !self.is_scrub_complete();
        self.update_repair_marker()?;
        self.check_replayable_damage()?;
        Ok(self.damage.as_ref().map(ToString::to_string))
    }

    /// Fails if the log can recreate the damaged entry, because two more snapshots overwrite that log.
    /// The next `open` moves the replayable offset past any entry that it does not recreate.
    fn check_replayable_damage(&mut self) -> io::Result<()> {
        let offset = self.file.get_replayable_offset();
        let damage = self.damage.as_ref().filter(|damage| damage.start.offset >= offset);
        let Some(damage) = damage else { return Ok(()) };
        let message = format!("{damage}; replaying the log to recreate the entry");
        // A leader's snapshot cannot be replayed. The next `open` then needs the entry's keys.
        self.index.flush_before(self.end.offset)?;
        Err(io::Error::other(message))
    }

    /// Makes [`Self::needs_repair`] outlast a restart, whose own checks cover only part of the history.
    fn update_repair_marker(&mut self) -> io::Result<()> {
        if self.has_repair_marker == self.needs_repair() {
            return Ok(());
        }
        let path = self.directory.get_path().join(REPAIR_MARKER_FILE);
        if self.needs_repair() {
            DataFile::open(&path)?.sync()?;
        } else if path.try_exists()? {
            fs::remove_file(&path).map_err(describe_error("remove", &path))?;
        }
        self.has_repair_marker = !self.has_repair_marker;
        sync_directory(self.directory.get_path())
    }

    /// Returns whether the siblings may have entries that this history has lost. It is false unless
    /// scrubbing is enabled, as on every node with siblings.
    pub fn needs_repair(&self) -> bool {
        self.is_scrubbing_enabled() && (self.needs_verification || self.damage.is_some())
    }

    /// Returns whether an entry is damaged and none was repaired within `REPAIR_TIMEOUT`.
    pub fn is_repair_stalled(&self) -> bool {
        self.damage.is_some() && self.repair_progress_time.elapsed() >= REPAIR_TIMEOUT
    }

    pub(super) fn is_scrubbing_enabled(&self) -> bool {
        self.scrub.is_some() || self.scrub_resume_position.is_some()
    }

    fn is_scrub_complete(&self) -> bool {
        self.scrub_resume_position.is_none() && self.scrub.as_ref().is_some_and(Scrub::is_complete)
    }

    /// Repeats the last read that failed on another thread.
    fn check_failed_read(&mut self) -> io::Result<()> {
        let Some(start) = self.file.lock_failed_read().take() else { return Ok(()) };
        if self.contains(start)? {
            let error = self.file.verify_frames(start, self.end, 1).err();
            if let Some(damage) = error.as_ref().and_then(DamagedEntryError::find_in) {
                self.note_damage(damage);
            }
        } else if self.is_scrub_complete() {
            // `start.checksum` was read from the previous frame, whose offset is unknown.
            self.start_scrub(HistoryPosition::default())?;
        }
        Ok(())
    }

    fn suspend_scrub(&mut self, error: io::Error) -> io::Result<()> {
        let Some(damage) = DamagedEntryError::find_in(&error) else { return Err(error) };
        self.scrub_resume_position = Some(damage.start);
        self.needs_verification = true;
        self.note_damage(damage);
        Ok(())
    }

    pub(super) fn note_damage(&mut self, damage: &DamagedEntryError) {
        if self.damage.replace(damage.clone()).is_none() {
            self.repair_progress_time = Instant::now();
            tracing::error!(error = %damage, "reads of a history entry fail until it is repaired");
        }
    }

    /// Reads the damaged entry again, and then the next one, because damage often spans several.
    pub(super) fn recheck_damage(&mut self) -> io::Result<()> {
        let Some(start) = self.get_damaged_position() else { return Ok(()) };
        let verify_frame = |start| self.file.verify_frames(start, self.end, 1);
        self.damage = match verify_frame(start).and_then(verify_frame) {
            Ok(_) => None,
            Err(error) => Some(error.downcast()?),
        };
        if self.damage.is_none() {
            self.file.sync_repairs()?;
            tracing::info!(offset = start.offset, "the history entry is repaired");
        }
        Ok(())
    }
}

//! The history of an incremental backup: a catalog of segments in earlier backups, and one of its own.
//!
//! The catalog names every segment directly, by a path relative to the backup, so a chain of backups
//! can be moved or copied as a whole.

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use kupari_protocol::history::HistoryPosition;
use tokio_util::sync::CancellationToken;

use super::HistoryFile;
use super::archive::{Catalog, Segment, format_name_prefix};
use super::file::write_frame;
use crate::storage::backup::check_cancellation;
use crate::storage::directory::{CATALOG_FILE, HISTORY_FILE};
use crate::storage::file::{DataFile, describe_error};

/// Writes the history of an incremental backup to `directory`.
pub(in crate::storage) struct IncrementWriter {
    directory: PathBuf,
    catalog: Catalog,
    /// The end of the segments in earlier backups.
    start: HistoryPosition,
    output: Option<BufWriter<File>>,
    frame: Vec<u8>,
}

impl IncrementWriter {
    /// Reuses the segments of the backup `base`, whose history ends at `base_end`, as far as they are a
    /// prefix of `source` up to `end`. A member that was rolled back shares fewer, or none. It reads
    /// them whole, and reuses none from the first damaged one on.
    pub fn new(
        directory: &Path,
        (base, base_end): (&Path, HistoryPosition),
        (source, end): (&HistoryFile, HistoryPosition),
        cancellation: &CancellationToken,
    ) -> io::Result<Self> {
        let base_file = HistoryFile::open_read_only(&base.join(HISTORY_FILE), base_end)?;
        let (mut catalog, mut start) = (Catalog::default(), HistoryPosition::default());
        let origin = fs::canonicalize(directory)?;
        for segment in list_segments(base, base_end)? {
            if segment.read_with(DataFile::get_length)? != segment.end_offset - segment.start_offset
            {
                let path = segment.path.display();
                return Err(io::Error::other(format!("{path} has the wrong length for a backup")));
            }
            // The checksum is chained over all earlier entries.
            let segment_end = base_file.read_position(segment.end_offset)?;
            if segment_end.offset > end.offset || !source.has_checksum_at(segment_end)? {
                break;
            }
            if let Err(error) = verify_entries(&base_file, start, segment_end, cancellation) {
                check_cancellation(cancellation)?;
                let path = segment.path.display();
                tracing::warn!(%error, "{path} is damaged, so this backup copies the history from there again");
                break;
            }
            let path = pathdiff::diff_paths(fs::canonicalize(&segment.path)?, &origin);
            catalog.0.push(Segment { path: path.expect("both paths are absolute"), ..segment });
            start = segment_end;
        }
        let mut output = None;
        if start != end {
            let name = format_name_prefix(start.offset, end.offset) + "increment";
            let path = directory.join(&name);
            let file = File::options().write(true).create_new(true).mode(0o600).open(&path);
            output = Some(file.map_err(describe_error("create", &path))?);
            catalog.0.push(Segment::in_backup(name.into(), start.offset..end.offset));
        }
        let (directory, output) = (directory.to_owned(), output.map(BufWriter::new));
        Ok(Self { directory, catalog, start, output, frame: Vec::new() })
    }

    /// Returns the position of the first entry that must be appended.
    pub fn get_start(&self) -> HistoryPosition {
        self.start
    }

    /// Appends the entry `encoded`, which ends at `next`.
    pub fn append_entry(&mut self, encoded: &[u8], next: HistoryPosition) -> io::Result<()> {
        self.frame.clear();
        write_frame(&mut self.frame, encoded, next);
        let output = self.output.as_mut().expect("entries follow `start` only if it is not `end`");
        output.write_all(&self.frame).map_err(describe_error("write", &self.directory))
    }

    /// Makes the history durable.
    pub fn finish(self) -> io::Result<()> {
        if let Some(output) = self.output {
            let file = output.into_inner().map_err(io::Error::from);
            file.and_then(|file| file.sync_all())
                .map_err(describe_error("write", &self.directory))?;
        }
        DataFile::open(&self.directory.join(HISTORY_FILE))?.sync()?;
        self.catalog.store(&self.directory.join(CATALOG_FILE))
    }
}

/// Checks the checksum of every entry of `file` from `start` to `end`.
fn verify_entries(
    file: &HistoryFile,
    mut start: HistoryPosition,
    end: HistoryPosition,
    cancellation: &CancellationToken,
) -> io::Result<()> {
    while start != end {
        check_cancellation(cancellation)?;
        start = file.read(start, end)?.1;
    }
    Ok(())
}

/// Returns the files that hold the history of the backup `directory`, which ends at `end`.
fn list_segments(directory: &Path, end: HistoryPosition) -> io::Result<Vec<Segment>> {
    let Catalog(segments) = Catalog::load(&directory.join(CATALOG_FILE))?;
    if segments.iter().any(|segment| !segment.is_in_backup) {
        return Err(io::Error::other(format!("{} is not a backup", directory.display())));
    }
    Ok(match segments.is_empty() && end.offset > 0 {
        true => vec![Segment::in_backup(directory.join(HISTORY_FILE), 0..end.offset)],
        false => segments,
    })
}

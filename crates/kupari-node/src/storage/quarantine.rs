//! Keeps the files that a repair replaces, because they may be the last copy of something.

use std::io;
use std::path::{Path, PathBuf};

use super::directory::{CATALOG_FILE, HISTORY_FILE};
use super::file::{
    DataFile, create_directory, is_corruption, is_existing_path, is_media_error, remove_directory,
    rename_path,
};

const QUARANTINE_DIRECTORY: &str = "damaged";
const PENDING_DIRECTORY: &str = "pending";

/// The earliest incidents hold the most data that may exist nowhere else, so a further incident
/// replaces the latest one.
const MAX_INCIDENT_COUNT: u32 = 3;

/// The files of one repair. They collect in one directory however often the repair is interrupted.
pub(super) struct Quarantine {
    data_directory: PathBuf,
    pending_directory: PathBuf,
}

impl Quarantine {
    pub fn new(data_directory: &Path) -> Self {
        let pending_directory = data_directory.join(QUARANTINE_DIRECTORY).join(PENDING_DIRECTORY);
        Self { data_directory: data_directory.to_owned(), pending_directory }
    }

    /// Returns whether a repair has started and not finished.
    pub fn is_pending(&self) -> io::Result<bool> {
        is_existing_path(&self.pending_directory)
    }

    /// Moves the file `name` out of the data directory. If an interrupted repair has moved it
    /// already, the present file is that repair's output, and it stays.
    pub fn move_file(&self, name: &str) -> io::Result<()> {
        create_directory(&self.pending_directory)?;
        let (source, destination) =
            (self.data_directory.join(name), self.pending_directory.join(name));
        if is_existing_path(&source)? && !is_existing_path(&destination)? {
            rename_path(&source, &destination)?;
        }
        Ok(())
    }

    /// Preserves the history from `offset` on, as far as it is readable.
    pub fn save_history(&self, offset: u64) -> io::Result<()> {
        const CHUNK_BYTES: u64 = 1 << 20;
        if offset == 0 {
            return [HISTORY_FILE, CATALOG_FILE]
                .into_iter()
                .try_for_each(|name| self.move_file(name));
        }
        create_directory(&self.pending_directory)?;
        let source = DataFile::open_read_only(&self.data_directory.join(HISTORY_FILE))?;
        let name = format!("{HISTORY_FILE}-from-{offset}");
        let destination = DataFile::open(&self.pending_directory.join(name))?;
        let length = source.get_length()?;
        for start in (offset..length).step_by(CHUNK_BYTES as usize) {
            let mut chunk = vec![0; CHUNK_BYTES.min(length - start) as usize];
            match source.read_at(&mut chunk, start) {
                Err(error) if !is_corruption(&error) && !is_media_error(&error) => {
                    return Err(error);
                }
                _ => destination.write_at(&chunk, start - offset)?,
            }
        }
        destination.sync()
    }

    /// Ends the repair and returns the directory that holds its files.
    pub fn finish(self) -> io::Result<PathBuf> {
        let get_path = |number: u32| self.pending_directory.with_file_name(number.to_string());
        let mut number = 1;
        while number < MAX_INCIDENT_COUNT && is_existing_path(&get_path(number))? {
            number += 1;
        }
        let path = get_path(number);
        remove_directory(&path)?;
        rename_path(&self.pending_directory, &path)?;
        Ok(path)
    }
}

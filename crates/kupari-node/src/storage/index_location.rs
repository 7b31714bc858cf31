//! Copies the history's index when its configured location changes. A rebuild cannot replace that,
//! because only the index has the keys of a damaged history entry.

use std::ffi::OsString;
use std::io::Read;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};
use std::{fs, io};

use super::directory::{
    INDEX_DIRECTORY, INDEX_LOCATION_FILE, LockedDirectory, SEARCH_INDEX_FILE, SEARCH_RUNS_DIRECTORY,
};
use super::file::{
    DataFile, create_directory, create_staging_directory, describe_error, remove_directory,
    remove_file, rename_path, replace_file, sync_directory,
};

const COPY_BYTES: usize = 1 << 20;

/// Copies the index of the previous run to the index parent of `directory`, and removes unused
/// indexes from the data directory. [`INDEX_LOCATION_FILE`] changes between the two steps, so after
/// a crash it names a complete index. Without that file, the index is in the data directory.
/// An unreadable index is abandoned only if `verify_history` shows that it can be rebuilt.
pub(super) fn relocate_index(
    directory: &LockedDirectory,
    verify_history: impl FnOnce() -> io::Result<()>,
) -> io::Result<()> {
    let (data_directory, index_parent) = (directory.get_path(), directory.get_index_parent());
    let location_file = data_directory.join(INDEX_LOCATION_FILE);
    let previous_parent = match fs::read(&location_file) {
        Ok(bytes) => PathBuf::from(OsString::from_vec(bytes)),
        Err(error) if error.kind() == io::ErrorKind::NotFound => data_directory.to_owned(),
        Err(error) => return Err(describe_error("read", &location_file)(error)),
    };
    if previous_parent != index_parent {
        match copy_index(directory, &previous_parent) {
            Ok(()) => {}
            // The failure of the previous volume may be the reason for the new location.
            Err(CopyError::Source(error)) => {
                verify_history().map_err(|cause| {
                    io::Error::other(format!(
                        "cannot copy the index ({error}) or rebuild it ({cause})"
                    ))
                })?;
                tracing::warn!(%error, "cannot copy the history index from its previous location");
            }
            Err(CopyError::Destination(error)) => return Err(error),
        }
        if index_parent == data_directory {
            remove_file(&location_file)?;
            sync_directory(data_directory)?;
        } else {
            replace_file(&location_file, index_parent.as_os_str().as_bytes())?;
        }
    }
    if index_parent != data_directory {
        remove_directory(&data_directory.join(INDEX_DIRECTORY))?;
        remove_file(&data_directory.join(SEARCH_INDEX_FILE))?;
        remove_directory(&data_directory.join(SEARCH_RUNS_DIRECTORY))?;
    }
    Ok(())
}

#[derive(Debug, thiserror::Error)]
enum CopyError {
    #[error(transparent)]
    Source(io::Error),
    #[error(transparent)]
    Destination(#[from] io::Error),
}

fn describe_source_error(path: &Path) -> impl Fn(io::Error) -> CopyError {
    move |error| CopyError::Source(describe_error("read", path)(error))
}

/// Replaces the index of `directory` by the one in `source_parent`, if that exists.
fn copy_index(directory: &LockedDirectory, source_parent: &Path) -> Result<(), CopyError> {
    let source = source_parent.join(INDEX_DIRECTORY);
    if !source.try_exists().map_err(describe_source_error(&source))? {
        return Ok(());
    }
    // A copy of a sibling's data directory names an index that the sibling may be writing.
    let lock =
        (source_parent != directory.get_path()).then(|| LockedDirectory::lock(source_parent));
    let _lock = lock.transpose().map_err(|error| CopyError::Source(io::Error::other(error)))?;
    let staging = create_staging_directory(directory.get_index_parent())?;
    copy_directory(&source, staging.path())?;
    let destination = directory.get_index_parent().join(INDEX_DIRECTORY);
    remove_directory(&destination)?;
    Ok(rename_path(staging.path(), &destination)?)
}

/// Durably copies the contents of `source` to `destination`.
fn copy_directory(source: &Path, destination: &Path) -> Result<(), CopyError> {
    create_directory(destination)?;
    for entry in fs::read_dir(source).map_err(describe_source_error(source))? {
        let entry = entry.map_err(describe_source_error(source))?;
        let (path, output_path) = (entry.path(), destination.join(entry.file_name()));
        if entry.file_type().map_err(describe_source_error(&path))?.is_dir() {
            copy_directory(&path, &output_path)?;
        } else {
            let mut input = fs::File::open(&path).map_err(describe_source_error(&path))?;
            let (output, mut buffer, mut offset) =
                (DataFile::open(&output_path)?, vec![0; COPY_BYTES], 0);
            while let length @ 1.. =
                input.read(&mut buffer).map_err(describe_source_error(&path))?
            {
                output.write_at(&buffer[..length], offset)?;
                offset += length as u64;
            }
            output.sync()?;
        }
    }
    Ok(sync_directory(destination)?)
}

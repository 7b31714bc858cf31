//! Files and directories that appear under their name only once they are complete and durable.
//!
//! Each is written under a temporary name beside its destination, and is locked meanwhile. So what a
//! killed process left behind can be told from what a running one is still writing.

use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{self, Path, PathBuf};

use tempfile::{Builder, NamedTempFile, TempDir};

use crate::sync_parent;

const STAGING_PREFIX: &str = ".kupari-partial-";

/// The mode of a file that only its owner may read.
pub const PRIVATE_MODE: u32 = 0o600;
/// The mode of a file that anybody may read, unless the umask forbids it.
pub const PUBLIC_MODE: u32 = 0o644;

/// The replacement of a file. Dropping it without [`commit`](Self::commit) changes nothing.
pub struct StagedFile {
    file: NamedTempFile,
    destination: PathBuf,
}

impl StagedFile {
    /// Starts an empty file with the permissions `mode`, which is to replace `destination`.
    pub fn create(destination: &Path, mode: u32) -> io::Result<Self> {
        let destination = path::absolute(destination)?;
        let directory = destination.parent().ok_or(io::ErrorKind::IsADirectory)?;
        loop {
            let file = create_builder(mode).tempfile_in(directory)?;
            if mark_in_use(file.as_file(), file.path())? {
                return Ok(Self { file, destination });
            }
        }
    }

    /// Returns the file to write to.
    pub fn as_file(&self) -> &File {
        self.file.as_file()
    }

    /// Replaces the destination, atomically and durably.
    pub fn commit(self) -> io::Result<()> {
        // Otherwise a power loss can keep the rename and drop the contents.
        self.file.as_file().sync_all()?;
        self.file.persist(&self.destination)?;
        sync_parent(&self.destination)
    }
}

/// Replaces the file at `path` with `contents` and the permissions `mode`, atomically and durably.
pub fn replace_file(path: &Path, contents: &[u8], mode: u32) -> io::Result<()> {
    let staged = StagedFile::create(path, mode)?;
    staged.as_file().write_all(contents)?;
    staged.commit()
}

/// Like [`replace_file`], for an existing file. Keeps its owner and mode, so that a service can still read it.
/// A file that everyone may read becomes the caller's, if the caller may not set its owner.
pub fn rewrite_file(path: &Path, contents: &[u8]) -> io::Result<()> {
    let path = path.canonicalize()?;
    let (metadata, staged) = (path.metadata()?, StagedFile::create(&path, PRIVATE_MODE)?);
    let is_public = metadata.mode() & 0o444 == 0o444;
    for (uid, gid) in [(None, Some(metadata.gid())), (Some(metadata.uid()), None)] {
        match fchown(staged.as_file(), uid, gid) {
            Err(error) if is_public && error.kind() == io::ErrorKind::PermissionDenied => {}
            result => result?,
        }
    }
    staged.as_file().set_permissions(metadata.permissions())?;
    staged.as_file().write_all(contents)?;
    staged.commit()
}

/// A private directory, which is removed when it is dropped unless it has been renamed.
pub struct StagingDirectory {
    directory: TempDir,
    _lock: File,
}

impl StagingDirectory {
    /// Creates an empty directory in `parent`.
    pub fn create(parent: &Path) -> io::Result<Self> {
        loop {
            let directory = create_builder(0o700).tempdir_in(parent)?;
            match File::open(directory.path()) {
                Ok(lock) if mark_in_use(&lock, directory.path())? => {
                    return Ok(Self { directory, _lock: lock });
                }
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                _ => {}
            }
        }
    }

    /// Returns the directory.
    pub fn path(&self) -> &Path {
        self.directory.path()
    }
}

/// Removes the staged files and directories in `directory` whose process has ended. They only
/// waste space, so one that cannot be removed stays.
pub fn remove_abandoned_files(directory: &Path) {
    let remove_entry = |entry: &fs::DirEntry| {
        let (path, file_type) = (entry.path(), entry.file_type()?);
        if !(file_type.is_dir() || file_type.is_file()) {
            return Ok(());
        }
        // The lock lasts until the removal is complete, which `mark_in_use` relies on.
        let lock = File::open(&path)?;
        if lock.try_lock().is_err() {
            return Ok(());
        }
        if file_type.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) }
    };
    for entry in fs::read_dir(directory).into_iter().flatten().flatten() {
        if entry.file_name().to_string_lossy().starts_with(STAGING_PREFIX)
            && let Err(error) = remove_entry(&entry)
            && error.kind() != io::ErrorKind::NotFound
        {
            tracing::warn!(path = %entry.path().display(), %error, "cannot remove a partial copy");
        }
    }
}

fn create_builder(mode: u32) -> Builder<'static, 'static> {
    let mut builder = Builder::new();
    builder.prefix(STAGING_PREFIX).permissions(Permissions::from_mode(mode));
    builder
}

/// Locks the new `file` at `path`. Returns `false` if another process took it for abandoned first.
fn mark_in_use(file: &File, path: &Path) -> io::Result<bool> {
    // A failure is harmless: on a file system without locks, nothing counts as abandoned.
    let _ = file.lock();
    path.try_exists()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_entries(directory: &Path) -> usize {
        fs::read_dir(directory).unwrap().count()
    }

    #[test]
    fn destination_changes_only_at_the_commit() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("file");
        replace_file(&path, b"old", PUBLIC_MODE).unwrap();
        for is_committed in [false, true] {
            let staged = StagedFile::create(&path, PRIVATE_MODE).unwrap();
            staged.as_file().write_all(b"new").unwrap();
            assert_eq!(fs::read(&path).unwrap(), b"old");
            is_committed.then(|| staged.commit().unwrap());
        }
        assert_eq!(fs::read(&path).unwrap(), b"new");
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, PRIVATE_MODE);
        assert_eq!(count_entries(directory.path()), 1);
    }

    #[test]
    fn only_abandoned_copies_are_removed() {
        let temporary = tempfile::tempdir().unwrap();
        let directory = temporary.path();
        fs::create_dir_all(directory.join(".kupari-partial-a/nested")).unwrap();
        fs::write(directory.join(".kupari-partial-b"), "").unwrap();
        fs::write(directory.join("other"), "").unwrap();
        let staged = StagedFile::create(&directory.join("file"), PRIVATE_MODE).unwrap();
        let staging = StagingDirectory::create(directory).unwrap();
        remove_abandoned_files(directory);
        staged.commit().unwrap();
        assert!(staging.path().exists() && directory.join("other").exists());
        assert_eq!(count_entries(directory), 3);
    }
}

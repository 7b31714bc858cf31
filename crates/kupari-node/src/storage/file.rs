//! The file operations that change the data directory. Tests inject their faults here.

use std::fs::{self, DirBuilder, File, Metadata, OpenOptions, TryLockError};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{io, thread};

use kupari_files::{StagingDirectory, remove_abandoned_files};
use rustix::io::Errno;

use super::directory::LOG_FILES;
#[cfg(test)]
use super::tests::disk as test_disk;

/// A directory's files may contain the ids and texts of payments, which other users must not read.
pub(super) const PRIVATE_DIRECTORY_MODE: u32 = 0o700;

/// The alignment of direct I/O that suits every device.
pub(super) const BLOCK_BYTES: usize = 4096;

/// How long [`is_locked`] waits for the probe of another process, which may be paused.
const PROBE_TIMEOUT: Duration = Duration::from_secs(10);
const PROBE_RETRY_INTERVAL: Duration = Duration::from_millis(1);

/// A file whose errors name its path.
pub(super) struct DataFile {
    file: File,
    path: PathBuf,
    /// The device and the inode.
    identity: (u64, u64),
}

impl DataFile {
    /// Opens `path` for reading.
    pub fn open_read_only(path: &Path) -> io::Result<Self> {
        Self::open_with(path, OpenOptions::new().read(true))
    }

    /// Opens `path` for reading and writing, and creates it if it is missing.
    pub fn open(path: &Path) -> io::Result<Self> {
        Self::open_with(path, OpenOptions::new().read(true).write(true).create(true).mode(0o600))
    }

    fn open_with(path: &Path, options: &OpenOptions) -> io::Result<Self> {
        let file = options.open(path).map_err(describe_error("open", path))?;
        let metadata = file.metadata().map_err(describe_error("inspect", path))?;
        Ok(Self { file, path: path.to_owned(), identity: (metadata.dev(), metadata.ino()) })
    }

    /// Bypasses the page cache where the file system supports that. From here on, offsets and
    /// lengths must be multiples of [`BLOCK_BYTES`], and buffers must be [`AlignedBuffer`]s.
    pub fn with_direct_io(self) -> Self {
        #[cfg(target_os = "linux")]
        if let Err(error) = rustix::fs::fcntl_setfl(&self.file, rustix::fs::OFlags::DIRECT) {
            tracing::debug!(path = %self.path.display(), %error, "direct I/O is not available");
        }
        self
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    /// Holds a shared lock until the file is closed.
    pub fn lock_shared(&self) -> io::Result<()> {
        self.file.lock_shared().map_err(describe_error("lock", &self.path))
    }

    pub fn get_length(&self) -> io::Result<u64> {
        Ok(self.read_metadata()?.len())
    }

    pub fn read_metadata(&self) -> io::Result<Metadata> {
        self.file.metadata().map_err(describe_error("inspect", &self.path))
    }

    /// Fails unless the path still names this file, which has at least `min_length` bytes. Writes to
    /// a removed or replaced file succeed, but the next start does not find them.
    pub fn check_in_place(&self, min_length: u64) -> io::Result<()> {
        self.inspect_in_place(min_length).map(drop)
    }

    /// Like [`Self::check_in_place`], and returns the file's metadata.
    pub fn inspect_in_place(&self, min_length: u64) -> io::Result<Metadata> {
        let named = inspect_required_file(&self.path)?;
        if (named.dev(), named.ino()) != self.identity {
            Err(create_external_change_error(&self.path, "replaced"))
        } else if named.len() < min_length {
            Err(create_external_change_error(&self.path, "truncated"))
        } else {
            Ok(named)
        }
    }

    pub fn set_length(&self, length: u64) -> io::Result<()> {
        #[cfg(test)]
        test_disk::intercept_change(&self.path)?;
        self.file.set_len(length).map_err(describe_error("truncate", &self.path))
    }

    /// Extends the file to `length`, with its blocks reserved where the file system can do that.
    pub fn allocate(&self, length: u64) -> io::Result<()> {
        self.set_length(length)?;
        // A failure here recurs, if it matters, in the write that needs the blocks.
        let _ = rustix::fs::fallocate(&self.file, rustix::fs::FallocateFlags::empty(), 0, length);
        Ok(())
    }

    /// Durably allocates blocks for the first `length` bytes without changing the file's length, where
    /// the file system can do that.
    pub fn reserve_blocks(&self, length: u64) -> io::Result<()> {
        match rustix::fs::fallocate(&self.file, rustix::fs::FallocateFlags::KEEP_SIZE, 0, length) {
            Ok(()) => self.file.sync_all().map_err(describe_error("sync", &self.path)),
            Err(_) => Ok(()),
        }
    }

    /// Frees the disk blocks of the first `length` bytes, which then read as zeros.
    pub fn punch_hole(&self, length: u64) -> io::Result<()> {
        #[cfg(test)]
        test_disk::intercept_change(&self.path)?;
        #[cfg(target_os = "linux")]
        let result = {
            use rustix::fs::{FallocateFlags, fallocate};
            fallocate(&self.file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, 0, length)
        };
        #[cfg(not(target_os = "linux"))]
        let result = Err(rustix::io::Errno::NOTSUP);
        let operation = format!("free the first {length} bytes of");
        result.map_err(io::Error::from).map_err(describe_error(&operation, &self.path))
    }

    pub fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        #[cfg(test)]
        test_disk::intercept_read(&self.path, buffer)
            .map_err(describe_error("read", &self.path))?;
        self.file.read_exact_at(buffer, offset).map_err(describe_error("read", &self.path))
    }

    pub fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        #[cfg(test)]
        test_disk::intercept_write(&self.path, bytes, offset)?;
        self.file.write_all_at(bytes, offset).map_err(describe_error("write", &self.path))
    }

    /// Makes the contents durable. After a failure the kernel may have dropped the dirty pages,
    /// and a second call may succeed without writing them, so callers never retry.
    pub fn sync(&self) -> io::Result<()> {
        #[cfg(test)]
        test_disk::intercept_sync(&self.path)?;
        self.file.sync_data().map_err(describe_error("sync", &self.path))
    }
}

/// A reusable buffer whose address is a multiple of [`BLOCK_BYTES`].
#[derive(Default)]
pub(super) struct AlignedBuffer(Vec<u8>);

impl AlignedBuffer {
    /// Returns `length` zero bytes.
    pub fn allocate_zeroed(&mut self, length: usize) -> &mut [u8] {
        self.0.clear();
        self.0.resize(length + BLOCK_BYTES, 0);
        let start = self.0.as_ptr().addr().wrapping_neg() % BLOCK_BYTES;
        &mut self.0[start..start + length]
    }
}

/// Makes the creation, removal and renaming of the files in `directory` durable.
pub(super) fn sync_directory(directory: &Path) -> io::Result<()> {
    #[cfg(test)]
    test_disk::intercept_change(directory)?;
    File::open(directory)
        .and_then(|file| file.sync_all())
        .map_err(describe_error("sync", directory))
}

/// Returns whether a node holds a lock on `path`, which is a file of a data directory.
pub(super) fn is_locked(path: &Path) -> io::Result<bool> {
    // A probe locks `path` itself, so probes exclude each other through a file that no node locks.
    let (start, mutex_path) = (Instant::now(), path.with_file_name(LOG_FILES[0]));
    loop {
        match try_lock_path(&mutex_path)? {
            LockAttempt::Contended if start.elapsed() < PROBE_TIMEOUT => {
                thread::sleep(PROBE_RETRY_INTERVAL);
            }
            LockAttempt::Contended => {
                return Err(describe_error("lock", &mutex_path)(io::ErrorKind::TimedOut.into()));
            }
            LockAttempt::Free(_mutex_guard) => {
                let LockAttempt::Free(file) = try_lock_path(path)? else { return Ok(true) };
                file.map_or(Ok(()), |file| file.unlock())
                    .map_err(describe_error("unlock", path))?;
                return Ok(false);
            }
        }
    }
}

enum LockAttempt {
    /// Has the locked file, unless it is missing or its file system does not support that lock.
    Free(Option<File>),
    Contended,
}

/// Takes an exclusive lock on `path` without blocking.
fn try_lock_path(path: &Path) -> io::Result<LockAttempt> {
    let file = match File::open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            return Ok(LockAttempt::Free(None));
        }
        result => result.map_err(describe_error("open", path))?,
    };
    match file.try_lock() {
        Ok(()) => Ok(LockAttempt::Free(Some(file))),
        Err(TryLockError::WouldBlock) => Ok(LockAttempt::Contended),
        // NFS, which may hold a backup, has no exclusive lock for a read-only descriptor.
        Err(TryLockError::Error(error)) if Errno::from_io_error(&error) == Some(Errno::BADF) => {
            Ok(LockAttempt::Free(None))
        }
        Err(TryLockError::Error(error)) => Err(describe_error("lock", path)(error)),
    }
}

/// Takes or releases a shared lock on `file` without blocking. Returns whether it is held afterwards.
pub(super) fn set_shared_lock(file: &File, is_locked: bool) -> bool {
    if is_locked { file.try_lock_shared().is_ok() } else { file.unlock().is_err() }
}

/// Returns the directory that contains `path`.
pub(super) fn get_parent(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Durably creates `directory` and its missing ancestors.
pub(super) fn create_directory(directory: &Path) -> io::Result<()> {
    if directory.is_dir() {
        return Ok(());
    }
    create_directory(get_parent(directory))?;
    let result = DirBuilder::new().recursive(true).mode(PRIVATE_DIRECTORY_MODE).create(directory);
    result.map_err(describe_error("create", directory))?;
    sync_directory(get_parent(directory))
}

/// Creates `directory` if it is missing. Its parents are never created, since they may be a mount
/// point.
pub(super) fn create_private_leaf_directory(directory: &Path) -> io::Result<()> {
    match DirBuilder::new().mode(PRIVATE_DIRECTORY_MODE).create(directory) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(()),
        result => result.map_err(describe_error("create", directory)),
    }
}

pub(super) fn create_staging_directory(parent: &Path) -> io::Result<StagingDirectory> {
    remove_abandoned_files(parent);
    StagingDirectory::create(parent).map_err(describe_error("create a directory in", parent))
}

/// Durably renames `source` to `destination`.
pub(super) fn rename_path(source: &Path, destination: &Path) -> io::Result<()> {
    #[cfg(test)]
    test_disk::intercept_change(source)?;
    fs::rename(source, destination).map_err(describe_error("rename", source))?;
    sync_directory(get_parent(destination))?;
    sync_directory(get_parent(source))
}

/// Replaces the file at `path` with `contents`, atomically and durably.
pub(super) fn replace_file(path: &Path, contents: &[u8]) -> io::Result<()> {
    #[cfg(test)]
    test_disk::intercept_change(path)?;
    let result = kupari_files::replace_file(path, contents, kupari_files::PRIVATE_MODE);
    // The sync of the directory can fail after the rename.
    #[cfg(test)]
    test_disk::intercept_change(path)?;
    result.map_err(describe_error("replace", path))
}

/// Returns the metadata of a file that the node has created.
pub(super) fn inspect_required_file(path: &Path) -> io::Result<Metadata> {
    fs::metadata(path).map_err(|error| match error.kind() {
        io::ErrorKind::NotFound => create_external_change_error(path, "removed"),
        _ => describe_error("inspect", path)(error),
    })
}

#[derive(Debug, thiserror::Error)]
#[error("{path} was {change} by another process")]
struct ExternalChangeError {
    path: PathBuf,
    change: &'static str,
}

/// Returns the error for a file in use to which another process has made `change`.
pub(super) fn create_external_change_error(path: &Path, change: &'static str) -> io::Error {
    io::Error::other(ExternalChangeError { path: path.to_owned(), change })
}

/// Returns whether `error` comes from [`create_external_change_error`].
pub(super) fn is_external_change(error: &io::Error) -> bool {
    error.get_ref().is_some_and(|cause| cause.is::<ExternalChangeError>())
}

/// Returns whether `path` exists. Unlike [`Path::exists`], it does not take an error for absence.
pub(super) fn is_existing_path(path: &Path) -> io::Result<bool> {
    path.try_exists().map_err(describe_error("inspect", path))
}

/// Removes the file at `path`, if it exists.
pub(super) fn remove_file(path: &Path) -> io::Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result.map_err(describe_error("remove", path)),
    }
}

/// Removes `directory` with its contents, if it exists.
pub(super) fn remove_directory(directory: &Path) -> io::Result<()> {
    match fs::remove_dir_all(directory) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result.map_err(describe_error("remove", directory)),
    }
}

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct MediaError(String);

/// Returns a function that adds `operation` and `path` to an error's message.
pub(super) fn describe_error(operation: &str, path: &Path) -> impl Fn(io::Error) -> io::Error {
    move |error| {
        let message = format!("cannot {operation} {}: {error}", path.display());
        match rustix::io::Errno::from_io_error(&error) {
            Some(rustix::io::Errno::IO) if operation == "read" => {
                io::Error::other(MediaError(message))
            }
            _ => io::Error::new(error.kind(), message),
        }
    }
}

/// Returns whether `error` is a read that failed with `EIO`. A bad sector and an outage of the volume
/// look alike, so that justifies replacing only data that exists elsewhere too.
pub(super) fn is_media_error(error: &io::Error) -> bool {
    error.get_ref().is_some_and(|cause| cause.is::<MediaError>())
}

/// Returns the error for stored data that fails a check.
pub(super) fn create_corruption_error(path: &Path, reason: impl std::fmt::Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("{} is corrupt: {reason}", path.display()))
}

/// Returns whether `error` means that stored data is wrong or missing, as opposed to a condition
/// that can pass, such as a full disk.
pub(super) fn is_corruption(error: &io::Error) -> bool {
    use io::ErrorKind::{InvalidData, NotFound, UnexpectedEof};
    matches!(error.kind(), InvalidData | NotFound | UnexpectedEof)
}

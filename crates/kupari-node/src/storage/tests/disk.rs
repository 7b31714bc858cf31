//! Injects faults into the file operations below one directory, and simulates a power loss.

use std::collections::BTreeMap;
use std::fs::{self, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use rand::RngExt;
use rand::rngs::StdRng;

use crate::storage::log::{EndRecordFile, LogScan};

/// The state of each registered directory. Tests run in parallel, each in its own directory.
static DISKS: Mutex<BTreeMap<PathBuf, DiskState>> = Mutex::new(BTreeMap::new());

#[derive(Default)]
struct DiskState {
    operation_count: u64,
    /// The index of the one operation that fails.
    failing_operation: Option<u64>,
    /// The file whose reads fail.
    unreadable_path: Option<PathBuf>,
    /// The contents that another process writes over each file just before its next write.
    pending_overwrites: BTreeMap<PathBuf, Vec<u8>>,
    /// For each file with unsynced writes, its contents before the first of them.
    durable_contents: BTreeMap<PathBuf, Vec<u8>>,
}

impl DiskState {
    fn count_operation(&mut self, error: rustix::io::Errno) -> io::Result<()> {
        self.operation_count += 1;
        let is_failing = self.failing_operation == Some(self.operation_count - 1);
        if is_failing { Err(error.into()) } else { Ok(()) }
    }
}

fn update_disk(
    path: &Path,
    update: impl FnOnce(&mut DiskState) -> io::Result<()>,
) -> io::Result<()> {
    let mut disks = DISKS.lock().unwrap();
    disks.iter_mut().find(|(root, _)| path.starts_with(root)).map_or(Ok(()), |(_, it)| update(it))
}

/// A temporary data directory whose file operations are counted.
pub struct TestDisk(tempfile::TempDir);

impl TestDisk {
    /// Uses a file system in memory if there is one: the tests sync many thousands of times.
    pub fn new() -> Self {
        Self::register(tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap())
    }

    /// Uses the default temporary directory, where direct I/O usually enforces its alignment.
    pub fn new_on_block_device() -> Self {
        Self::register(tempfile::tempdir().unwrap())
    }

    fn register(directory: tempfile::TempDir) -> Self {
        DISKS.lock().unwrap().insert(directory.path().to_owned(), DiskState::default());
        Self(directory)
    }

    pub fn get_path(&self) -> &Path {
        self.0.path()
    }

    fn with_state<T>(&self, update: impl FnOnce(&mut DiskState) -> T) -> T {
        update(DISKS.lock().unwrap().get_mut(self.get_path()).unwrap())
    }

    pub fn get_operation_count(&self) -> u64 {
        self.with_state(|disk| disk.operation_count)
    }

    /// Lets `count` operations succeed and fails the next one. Later ones succeed again.
    pub fn fail_after(&self, count: u64) {
        self.with_state(|disk| disk.failing_operation = Some(disk.operation_count + count));
    }

    /// Makes every read of the file `name` fail with `EIO`, and no other read.
    pub fn set_unreadable_file(&self, name: Option<&str>) {
        self.with_state(|disk| disk.unreadable_path = name.map(|name| self.get_path().join(name)));
    }

    /// Overwrites the file `name` between the node's checks and its next write to that file.
    pub fn overwrite_before_write(&self, name: &str, contents: Vec<u8>) {
        self.with_state(|disk| {
            disk.pending_overwrites.insert(self.get_path().join(name), contents)
        });
    }

    /// Cancels the failure. If it occurred, returns how many operations were attempted after it.
    pub fn clear_failure(&self) -> Option<u64> {
        self.with_state(|disk| disk.operation_count.checked_sub(disk.failing_operation.take()? + 1))
    }

    /// Reverts a random subset of the sectors with unsynced writes.
    pub fn lose_power(&self, random: &mut StdRng) {
        const SECTOR_BYTES: usize = 512;
        for (path, mut durable) in
            self.with_state(|state| std::mem::take(&mut state.durable_contents))
        {
            let Ok(mut contents) = fs::read(&path) else { continue };
            durable.resize(contents.len(), 0);
            let loss_probability = [0.1, 0.5, 1.0][random.random_range(0..3)];
            for (sector, old) in contents.chunks_mut(SECTOR_BYTES).zip(durable.chunks(SECTOR_BYTES))
            {
                if random.random_bool(loss_probability) {
                    sector.copy_from_slice(old);
                }
            }
            overwrite_file(&path, &contents);
        }
    }

    /// Returns the contents of every file, by its path relative to the directory.
    pub fn read_files(&self) -> BTreeMap<PathBuf, Vec<u8>> {
        let mut files = BTreeMap::new();
        let mut directories = vec![self.get_path().to_owned()];
        while let Some(directory) = directories.pop() {
            for path in fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()) {
                if path.is_dir() {
                    directories.push(path);
                } else {
                    let name = path.strip_prefix(self.get_path()).unwrap().to_owned();
                    match fs::read(path) {
                        // A running node renames and removes files in the background.
                        Err(error) if error.kind() == std::io::ErrorKind::NotFound => {}
                        contents => drop(files.insert(name, contents.unwrap())),
                    }
                }
            }
        }
        files
    }

    /// Creates a disk that holds `files` as if its node had written them.
    pub fn from_files(files: &BTreeMap<PathBuf, Vec<u8>>) -> Self {
        let disk = Self::from_copied_files(files);
        if let Some(record) = LogScan::read(disk.get_path()).unwrap().end_record {
            EndRecordFile::create(disk.get_path(), record.end).unwrap();
        }
        disk
    }

    /// Creates a disk that holds a plain copy of `files`.
    pub fn from_copied_files(files: &BTreeMap<PathBuf, Vec<u8>>) -> Self {
        let disk = Self::new();
        for (name, contents) in files {
            let path = disk.get_path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, contents).unwrap();
        }
        disk
    }
}

impl Drop for TestDisk {
    fn drop(&mut self) {
        DISKS.lock().unwrap().remove(self.0.path());
    }
}

/// Writes `contents` over the start of the file at `path`, without truncating it.
pub fn overwrite_file(path: &Path, contents: &[u8]) {
    OpenOptions::new().write(true).open(path).unwrap().write_all_at(contents, 0).unwrap();
}

pub fn intercept_read(path: &Path, buffer: &[u8]) -> io::Result<()> {
    update_disk(path, |disk| match disk.unreadable_path.as_deref() == Some(path) {
        true if !buffer.is_empty() => Err(rustix::io::Errno::IO.into()),
        _ => Ok(()),
    })
}

pub fn intercept_change(path: &Path) -> io::Result<()> {
    update_disk(path, |disk| disk.count_operation(rustix::io::Errno::IO))
}

/// A failing write stores half of `bytes` and reports a full disk.
pub fn intercept_write(path: &Path, bytes: &[u8], offset: u64) -> io::Result<()> {
    update_disk(path, |disk| {
        if let Some(contents) = disk.pending_overwrites.remove(path) {
            overwrite_file(path, &contents);
        }
        disk.durable_contents
            .entry(path.to_owned())
            .or_insert_with(|| fs::read(path).unwrap_or_default());
        disk.count_operation(rustix::io::Errno::NOSPC).inspect_err(|_| {
            let file = OpenOptions::new().write(true).open(path).unwrap();
            file.write_all_at(&bytes[..bytes.len() / 2], offset).unwrap();
        })
    })
}

/// A failing sync leaves the unsynced writes readable, as the page cache does.
pub fn intercept_sync(path: &Path) -> io::Result<()> {
    update_disk(path, |disk| {
        disk.count_operation(rustix::io::Errno::IO)?;
        disk.durable_contents.remove(path);
        Ok(())
    })
}

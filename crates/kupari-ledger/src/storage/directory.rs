//! The files of a data directory, as the [`Disk`] of the mirror protocol.

use std::fs::{self, File};
use std::io;
use std::ops::RangeInclusive;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use kupari_files::{
    declare_format_version, read_format_version, remove_abandoned_files, sync_parent,
};
use kupari_mirror::{Disk, FileName, Manifest};
use kupari_types::Digest;
use kupari_types::encoding::encode;
use kupari_types::ledger::{
    FormatVersion, INITIAL_FORMAT_VERSION, NEWEST_FORMAT_VERSION, check_active_version,
};

use super::checksum::{self, describe_error, remove_file_if_present, replace_checked_file};
use super::versions::preserve_other_version;

/// Starts the payload of the state file.
pub(super) const STATE_MARKER: [u8; 8] = *b"state-v8";
pub(super) const STATE_FILE_NAME: &str = "state";
const LOCK_FILE_NAME: &str = "lock";
const BLOCKS: &str = "blocks";
const SETTLEMENTS: &str = "settlements";

/// The directories that a configuration names.
#[derive(Clone, Copy)]
pub(crate) struct Paths<'a> {
    pub(crate) data_directory: &'a Path,
    /// It is never created, so that a volume that is not mounted is an error.
    pub(crate) settlement_directory: Option<&'a Path>,
}

impl Paths<'_> {
    pub(crate) fn check_settlement_directory(&self) -> Result<()> {
        let Some(path) = self.settlement_directory else { return Ok(()) };
        let (name, default_path) = (path.display(), self.data_directory.join(SETTLEMENTS));
        ensure!(path.is_dir(), "settlement_directory {name} does not exist");
        ensure!(
            !default_path.exists() || list_file_names(&default_path)?.is_empty(),
            "move the files of {} to settlement_directory {name} first",
            default_path.display()
        );
        Ok(())
    }
}

/// A data directory that this process has locked.
#[derive(Clone)]
pub(crate) struct DataDirectory {
    root: PathBuf,
    pub(super) settlement_directory: PathBuf,
    network_id: Digest,
    lock: Arc<File>,
}

impl DataDirectory {
    pub(super) fn open(paths: Paths, network_id: Digest) -> Result<Self> {
        let (root, name) = (paths.data_directory, paths.data_directory.display());
        check_format_version(root)?;
        paths.check_settlement_directory()?;
        let subdirectories = [BLOCKS, SETTLEMENTS, "transfers", "history"].map(|it| root.join(it));
        let create_directory = || {
            subdirectories.iter().try_for_each(fs::create_dir_all)?;
            sync_parent(&root.canonicalize()?)?;
            File::create(root.join(LOCK_FILE_NAME))
        };
        let lock = create_directory().with_context(|| format!("cannot create {name}"))?;
        lock.try_lock().with_context(|| format!("another ledger process is using {name}"))?;
        // A killed process may have renamed the state without syncing that, and this one publishes it.
        declare_format_version(root, INITIAL_FORMAT_VERSION.into())
            .and_then(|()| sync_parent(&root.join(STATE_FILE_NAME)))
            .with_context(|| format!("cannot write to {name}"))?;
        let settlement_directory =
            paths.settlement_directory.map_or(root.join(SETTLEMENTS), Path::to_owned);
        let root = root.to_owned();
        for path in subdirectories.iter().chain([&root, &settlement_directory]) {
            remove_abandoned_files(path);
        }
        Ok(Self { root, settlement_directory, network_id, lock: Arc::new(lock) })
    }

    pub(crate) fn get_path(&self, name: FileName) -> PathBuf {
        let path = PathBuf::from(name.to_string());
        match path.strip_prefix(SETTLEMENTS) {
            Ok(path) => self.settlement_directory.join(path),
            Err(_) => self.root.join(path),
        }
    }

    /// Returns whether a block after the first was written, which implies a committed state.
    pub(super) fn has_later_blocks(&self) -> io::Result<bool> {
        Ok(self.list_block_heights()?.iter().any(|&height| height > 1))
    }

    pub(crate) fn replace_file(&self, name: FileName, contents: &[u8]) -> io::Result<()> {
        let path = self.get_path(name);
        let parent = path.parent().unwrap_or(&self.root);
        self.check_in_place()?;
        if parent.parent() == Some(&self.root) && !parent.exists() {
            let result = fs::create_dir(parent).and_then(|()| sync_parent(parent));
            result.map_err(|error| describe_error("create", parent, error))?;
        }
        if parent == self.settlement_directory {
            preserve_other_version(&path, contents)?;
        }
        checksum::replace_file(&path, contents)
    }

    fn list_block_heights(&self) -> io::Result<Vec<u64>> {
        let names = list_file_names(&self.root.join(BLOCKS))?;
        Ok(names.iter().filter_map(|name| name.strip_suffix(".block")?.parse().ok()).collect())
    }

    /// Fails unless the path of the directory still names the one that this process locked. Another
    /// may lack earlier files, and another process may be running in it.
    fn check_in_place(&self) -> io::Result<()> {
        let (path, locked) = (self.root.join(LOCK_FILE_NAME), self.lock.metadata()?);
        if path
            .metadata()
            .is_ok_and(|named| (named.dev(), named.ino()) == (locked.dev(), locked.ino()))
        {
            return Ok(());
        }
        let message = format!("{} was removed or replaced by another process", path.display());
        Err(io::Error::other(message))
    }
}

impl Disk for DataDirectory {
    fn write_manifest(&mut self, manifest: &Manifest) -> io::Result<()> {
        self.check_in_place()?;
        if let Some(&prefix) = manifest.state().first_chunk() {
            let version = FormatVersion::from_le_bytes(prefix);
            check_active_version(version, NEWEST_FORMAT_VERSION).map_err(io::Error::other)?;
            declare_format_version(&self.root, version.into())?;
        }
        let payload = encode(&(STATE_MARKER, self.network_id, manifest));
        replace_checked_file(&self.root.join(STATE_FILE_NAME), &payload)?;
        self.check_in_place()
    }

    fn write_file(&mut self, name: FileName, contents: &[u8]) -> io::Result<()> {
        self.replace_file(name, contents)
    }

    fn remove_file(&mut self, name: FileName) -> io::Result<()> {
        let path = self.get_path(name);
        remove_file_if_present(&path)?;
        // No rule reads a block, so one may reappear after a power loss.
        if matches!(name, FileName::Block(_)) { Ok(()) } else { sync_parent(&path) }
    }

    fn retain_blocks(&mut self, heights: RangeInclusive<u64>) -> io::Result<()> {
        let mut others = self.list_block_heights()?.into_iter().filter(|it| !heights.contains(it));
        others.try_for_each(|height| self.remove_file(FileName::Block(height)))
    }

    fn has_file(&self, name: FileName) -> bool {
        self.get_path(name).exists()
    }

    fn read_file(&self, name: FileName) -> Option<Vec<u8>> {
        fs::read(self.get_path(name)).ok()
    }
}

pub(super) fn list_file_names(directory: &Path) -> io::Result<Vec<String>> {
    let get_name =
        |entry: io::Result<fs::DirEntry>| Ok(entry?.file_name().to_string_lossy().into_owned());
    let names = fs::read_dir(directory).and_then(|entries| entries.map(get_name).collect());
    names.map_err(|error| describe_error("read", directory, error))
}

pub(super) fn check_format_version(directory: &Path) -> Result<()> {
    ensure!(
        directory.join(STATE_FILE_NAME).exists() || !directory.join("log-0").exists(),
        "{} is the data directory of a node, not of a ledger",
        directory.display()
    );
    let version = read_format_version(directory).unwrap_or(INITIAL_FORMAT_VERSION.into());
    ensure!(
        version == 1 || (3..=NEWEST_FORMAT_VERSION.into()).contains(&version),
        "{} has format version {version}, but this program reads 1 and 3 to {NEWEST_FORMAT_VERSION}",
        directory.display()
    );
    Ok(())
}

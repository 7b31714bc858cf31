//! One copy of the ledger's data.

use std::io;
use std::ops::RangeInclusive;

use kupari_types::Digest;

use crate::manifest::compute_file_digest;
use crate::{Catalog, CheckDepth, Commit, FileName, Head, Manifest, RETAINED_BLOCK_COUNT};

/// A data directory. Every write is atomic, and durable when it returns.
pub trait Disk {
    /// Replaces the manifest.
    fn write_manifest(&mut self, manifest: &Manifest) -> io::Result<()>;
    /// Creates or replaces the file `name`.
    fn write_file(&mut self, name: FileName, contents: &[u8]) -> io::Result<()>;
    /// Removes the file `name`, if it exists.
    fn remove_file(&mut self, name: FileName) -> io::Result<()>;
    /// Removes the blocks outside `heights`.
    fn retain_blocks(&mut self, heights: RangeInclusive<u64>) -> io::Result<()>;
    /// Returns whether the file `name` exists.
    fn has_file(&self, name: FileName) -> bool;
    /// Returns the contents of the file `name`, unless it is missing or unreadable.
    fn read_file(&self, name: FileName) -> Option<Vec<u8>>;

    /// Returns the contents of the file `name` if they have `digest`.
    fn read_intact_file(&self, name: FileName, digest: Digest) -> Option<Vec<u8>> {
        self.read_file(name).filter(|contents| compute_file_digest(contents) == digest)
    }
}

/// A disk and its manifest. After a failed write, it must be opened again.
#[derive(Clone)]
pub struct Store<D> {
    pub(crate) disk: D,
    pub(crate) manifest: Manifest,
    /// Why the stored manifest is unreadable. The copy then counts as empty, but not as new.
    pub(crate) damage: Option<String>,
}

impl<D: Disk> Store<D> {
    /// Takes the `manifest` on `disk`, or the reason why it is unreadable, and completes its commit.
    pub fn open(disk: D, manifest: Result<Manifest, String>) -> io::Result<Self> {
        let damage = manifest.as_ref().err().cloned();
        let mut store = Self { disk, manifest: manifest.unwrap_or_default(), damage };
        store.write_latest_files()?;
        Ok(store)
    }

    /// Returns the disk.
    pub fn disk(&self) -> &D {
        &self.disk
    }

    /// Returns whether the copy is empty only because its manifest is unreadable.
    pub fn is_manifest_damaged(&self) -> bool {
        self.damage.is_some()
    }

    /// Returns the latest stored block.
    pub fn head(&self) -> Head {
        self.manifest.head
    }

    /// Returns the encoded state after [`Store::head`].
    pub fn state(&self) -> &[u8] {
        &self.manifest.state
    }

    /// Starts a new chain with `state` at `height` and the files `names`. It
    /// supersedes a copy whose head is below `height`, and diverges from any other.
    pub fn install_base(
        &mut self,
        height: u64,
        state: Vec<u8>,
        names: &[FileName],
    ) -> io::Result<()> {
        let hash_file = |&name| match self.disk.read_file(name) {
            Some(contents) => Ok((name, compute_file_digest(&contents))),
            None => Err(io::Error::other(format!("cannot read {name}"))),
        };
        let files: Catalog = names.iter().map(hash_file).collect::<io::Result<_>>()?;
        self.replace_manifest(Manifest::from_base(height, state, files), height)
    }

    pub(crate) fn append(&mut self, commit: Commit) -> io::Result<()> {
        self.manifest.append(commit);
        let expired_height = self.head().height.saturating_sub(RETAINED_BLOCK_COUNT);
        self.disk.remove_file(FileName::Block(expired_height))?;
        self.write_manifest()
    }

    pub(crate) fn adopt(&mut self, manifest: Manifest) -> io::Result<()> {
        self.replace_manifest(manifest, self.head().height)
    }

    /// Adopts `manifest` in place of the latest block. That block's files are removed first, because
    /// they would pass the presence check for other contents with their names.
    pub(crate) fn replace_head(&mut self, manifest: Manifest) -> io::Result<()> {
        for &(name, _) in &self.manifest.latest_files {
            // A segment has only the records of earlier blocks.
            if !matches!(name, FileName::History(_)) {
                self.disk.remove_file(name)?;
            }
        }
        self.adopt(manifest)
    }

    pub(crate) fn is_damaged(&self, (name, digest): (FileName, Digest), depth: CheckDepth) -> bool {
        match depth {
            CheckDepth::Presence => !self.disk.has_file(name),
            CheckDepth::Contents => self.disk.read_intact_file(name, digest).is_none(),
        }
    }

    fn replace_manifest(&mut self, manifest: Manifest, max_block_height: u64) -> io::Result<()> {
        let min_block_height = manifest.head.height.saturating_sub(RETAINED_BLOCK_COUNT - 1);
        self.disk.retain_blocks(min_block_height..=max_block_height)?;
        self.manifest = manifest;
        self.write_manifest()
    }

    fn write_manifest(&mut self) -> io::Result<()> {
        self.disk.write_manifest(&self.manifest)?;
        self.damage = None;
        self.write_latest_files()
    }

    fn write_latest_files(&mut self) -> io::Result<()> {
        let mut files = self.manifest.latest_files.iter();
        files.try_for_each(|(name, contents)| self.disk.write_file(*name, contents))
    }
}

//! Finds the files that one copy lacks or has corrupted, and copies them from the other.

use std::collections::BTreeSet;

use kupari_types::Digest;

use super::{Error, Link, Primary};
use crate::manifest::compute_file_digest;
use crate::{CheckDepth, Disk, FileName, Request, Response};

const PRESENCE_BATCH_FILE_COUNT: usize = 1_024;
const SCRUB_BATCH_FILE_COUNT: usize = 64;
const SCRUB_BATCH_BYTES: usize = 1 << 20;

#[derive(Clone, Default)]
pub(super) struct RepairQueue {
    /// Not yet known to exist on both copies in this session.
    unchecked: Vec<FileName>,
    /// The rest of the current scrub pass.
    unscrubbed: Vec<FileName>,
    /// Whether that pass is the first of this session, or the first after damage. Until it ends, either copy may have a corrupt file.
    is_first_pass: bool,
    /// Failed a check on at least one copy.
    damaged: BTreeSet<FileName>,
    /// Damaged on both copies. Each scrub pass tries them again.
    lost: BTreeSet<FileName>,
    repaired_count: u64,
}

/// How far the two copies are from being complete.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RepairStatus {
    /// The files that are still to be checked or copied.
    pub pending_file_count: usize,
    /// The files that are missing or corrupt on both copies.
    pub lost_files: Vec<FileName>,
    /// The files that this process has copied, in either direction.
    pub repaired_file_count: u64,
}

impl<D: Disk, L: Link> Primary<D, L> {
    /// Returns the progress of the repairs.
    pub fn get_repair_status(&self) -> RepairStatus {
        let repairs = &self.repairs;
        let unverified_count = if repairs.is_first_pass { repairs.unscrubbed.len() } else { 0 };
        RepairStatus {
            pending_file_count: unverified_count.max(repairs.unchecked.len())
                + repairs.damaged.len(),
            lost_files: Vec::from_iter(self.repairs.lost.iter().copied()),
            repaired_file_count: self.repairs.repaired_count,
        }
    }

    /// Returns the verified contents of the file `name`, from the mirror if necessary.
    pub fn read_file(&mut self, name: FileName) -> Result<Vec<u8>, Error> {
        self.ensure_synchronized()?;
        let (_, digest) = self.find_file(name).ok_or(Error::LostFile(name))?;
        let repaired_count = self.repairs.repaired_count;
        let contents = self.read_or_download_file(name, digest)?;
        if self.repairs.repaired_count > repaired_count && is_permanent(name) {
            self.suspect_all_files();
        }
        Ok(contents)
    }

    /// Copies one damaged file, or else checks that one batch of files exists on both copies, or else
    /// continues the session's first scrub pass.
    pub fn advance_repair(&mut self) -> Result<(), Error> {
        self.ensure_synchronized()?;
        if let Some(&name) = self.repairs.damaged.last() {
            match self.repair_file(name) {
                Ok(()) => drop(self.repairs.lost.remove(&name)),
                Err(Error::LostFile(_)) => {}
                Err(error) => return Err(error),
            }
            self.repairs.damaged.remove(&name);
            return Ok(());
        }
        if self.repairs.unchecked.is_empty() && self.repairs.is_first_pass {
            return self.advance_scrub();
        }
        let start = self.repairs.unchecked.len().saturating_sub(PRESENCE_BATCH_FILE_COUNT);
        let names = self.repairs.unchecked.split_off(start);
        let files = Vec::from_iter(names.into_iter().filter_map(|name| self.find_file(name)));
        let missing =
            files.iter().filter(|&&file| self.store.is_damaged(file, CheckDepth::Presence));
        self.repairs.damaged.extend(missing.map(|(name, _)| name));
        self.check_remote_files(files, CheckDepth::Presence)
    }

    /// Verifies the digests of the next files, about 1 MiB, on both copies. Passes repeat forever.
    pub fn advance_scrub(&mut self) -> Result<(), Error> {
        self.ensure_synchronized()?;
        if self.repairs.unscrubbed.is_empty() {
            self.repairs.unscrubbed = self.list_files();
            self.repairs.is_first_pass = false;
        }
        let (mut files, mut byte_count) = (Vec::new(), 0);
        while files.len() < SCRUB_BATCH_FILE_COUNT
            && byte_count < SCRUB_BATCH_BYTES
            && let Some(name) = self.repairs.unscrubbed.pop()
        {
            let Some((name, digest)) = self.find_file(name) else { continue };
            match self.store.disk.read_intact_file(name, digest) {
                Some(contents) => byte_count += contents.len(),
                None => drop(self.repairs.damaged.insert(name)),
            }
            files.push((name, digest));
        }
        self.check_remote_files(files.clone(), CheckDepth::Contents)?;
        let RepairQueue { damaged, lost, .. } = &mut self.repairs;
        lost.retain(|name| damaged.contains(name) || files.iter().all(|file| file.0 != *name));
        if damaged.iter().any(|name| is_permanent(*name) && !lost.contains(name)) {
            self.suspect_all_files();
        }
        Ok(())
    }

    /// Counts every file as pending again, because damage seldom affects only the file that revealed it.
    fn suspect_all_files(&mut self) {
        if !self.repairs.is_first_pass {
            self.restart_checks();
        }
    }

    pub(super) fn restart_checks(&mut self) {
        // A new base may have dropped a lost file.
        self.repairs.lost.retain(|name| self.catalog.contains_key(name));
        self.repairs.unchecked = self.list_files();
        self.repairs.unscrubbed = self.list_files();
        self.repairs.is_first_pass = true;
    }

    pub(super) fn read_or_download_file(
        &mut self,
        name: FileName,
        digest: Digest,
    ) -> Result<Vec<u8>, Error> {
        if let Some(contents) = self.store.disk.read_intact_file(name, digest) {
            return Ok(contents);
        }
        let contents = self.download_file(name, digest)?;
        self.store.disk.write_file(name, &contents)?;
        self.repairs.repaired_count += 1;
        self.repairs.lost.remove(&name);
        Ok(contents)
    }

    pub(super) fn download_file(
        &mut self,
        name: FileName,
        digest: Digest,
    ) -> Result<Vec<u8>, Error> {
        let contents = self.download_unverified_file(name)?;
        contents.filter(|contents| compute_file_digest(contents) == digest).ok_or_else(|| {
            if is_permanent(name) && self.repairs.lost.insert(name) {
                tracing::error!("{}", Error::LostFile(name));
            }
            Error::LostFile(name)
        })
    }

    /// Returns what the mirror has under `name`, in the current session.
    pub fn download_unverified_file(&mut self, name: FileName) -> Result<Option<Vec<u8>>, Error> {
        match self.send_request(&Request::ReadFile(name))? {
            Response::File(contents) => Ok(contents),
            _ => Err(self.reject_response()),
        }
    }

    fn repair_file(&mut self, name: FileName) -> Result<(), Error> {
        let Some((name, digest)) = self.find_file(name) else { return Ok(()) };
        let Some(contents) = self.store.disk.read_intact_file(name, digest) else {
            return self.read_or_download_file(name, digest).map(drop);
        };
        self.expect_head(&Request::WriteFile(name, contents), self.store.head())?;
        self.repairs.repaired_count += 1;
        Ok(())
    }

    fn check_remote_files(
        &mut self,
        files: Vec<(FileName, Digest)>,
        depth: CheckDepth,
    ) -> Result<(), Error> {
        let Response::Damaged(names) = self.send_request(&Request::CheckFiles(files, depth))?
        else {
            return Err(self.reject_response());
        };
        self.repairs.damaged.extend(names);
        Ok(())
    }

    fn list_files(&self) -> Vec<FileName> {
        let blocks = self.store.manifest.iter_blocks().map(|(name, _)| name);
        blocks.chain(self.catalog.keys().copied()).collect()
    }

    /// Returns `name` with its digest, unless it is unknown or an expired block.
    fn find_file(&self, name: FileName) -> Option<(FileName, Digest)> {
        let permanent = self.catalog.get(&name).map(|&digest| (name, digest));
        permanent.or_else(|| self.store.manifest.iter_blocks().find(|block| block.0 == name))
    }
}

/// No rule reads a block, and it expires anyway.
fn is_permanent(name: FileName) -> bool {
    !matches!(name, FileName::Block(_))
}

//! The side that produces blocks: commits, confirmations and the comparison of the two chains.

mod repair;

use std::cmp::Ordering;
use std::io;
use std::sync::Arc;

use kupari_types::Digest;
use kupari_types::encoding::decode;

use self::repair::RepairQueue;
pub use self::repair::RepairStatus;
use crate::manifest::Record;
use crate::{Catalog, Commit, Disk, FileName, Head, Manifest, Request, Response, Store};

/// An authenticated connection to the mirror.
pub trait Link {
    /// Closes the connection, if any, and opens one with a new session.
    fn reconnect(&mut self) -> io::Result<()>;
    /// Sends `request` and waits for its response. After an error, it may still take effect.
    fn send_request(&mut self, request: &Request) -> io::Result<Response>;
}

/// Why a call of [`Primary`] failed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum Error {
    /// The call may be repeated.
    #[error("the mirror is unavailable: {0}")]
    Unavailable(io::Error),
    #[error(transparent)]
    Write(#[from] io::Error),
    #[error(
        "the ledger (at block {local_height}) and its mirror (at block {mirror_height}) have \
         diverged: neither chain contains the other. Check mirror_address. Otherwise keep the data \
         directory whose blocks the members have, and move the other one away"
    )]
    Diverged { local_height: u64, mirror_height: u64 },
    #[error("neither the ledger nor its mirror has an intact state: {0}")]
    LostState(String),
    #[error("{0} is missing or corrupt on both the ledger and its mirror; copy it from a backup")]
    LostFile(FileName),
}

/// The first copy, which keeps the second equal to itself.
#[derive(Clone)]
pub struct Primary<D, L> {
    pub(crate) store: Store<D>,
    link: L,
    /// Whether the heads were equal in the current session.
    is_synchronized: bool,
    /// Whether the latest comparison ended with equal heads, and a segment that neither copy has.
    has_lost_history: bool,
    catalog: Arc<Catalog>,
    /// The head that `catalog` describes.
    catalog_head: Head,
    repairs: RepairQueue,
}

impl<D: Disk, L: Link> Primary<D, L> {
    /// `store` may be stale until [`Primary::confirm_head`] has succeeded.
    pub fn new(store: Store<D>, link: L) -> Self {
        Self {
            store,
            link,
            is_synchronized: false,
            has_lost_history: false,
            catalog: Arc::default(),
            catalog_head: Head::default(),
            repairs: RepairQueue::default(),
        }
    }

    /// Returns the local copy.
    pub fn store(&self) -> &Store<D> {
        &self.store
    }

    /// Returns the local copy, for a [new base](Store::install_base). The next call compares the chains again.
    pub fn store_mut(&mut self) -> &mut Store<D> {
        self.is_synchronized = false;
        &mut self.store
    }

    /// Returns whether the latest call has failed only because both copies lack a file of the history. Their heads are equal.
    pub fn has_lost_history(&self) -> bool {
        self.has_lost_history
    }

    /// Returns the permanent files up to the latest confirmed or committed head.
    pub fn catalog(&self) -> &Arc<Catalog> {
        &self.catalog
    }

    /// Returns a head that both copies have, and that no block published before this call exceeds.
    pub fn confirm_head(&mut self) -> Result<Head, Error> {
        let head = self.store.head();
        if !self.is_synchronized || self.expect_head(&Request::GetHead, head).is_err() {
            self.synchronize()?;
        }
        Ok(self.store.head())
    }

    /// Stores `commit` on both copies, after which its block may be published. Returns `false` if
    /// the chain has another head; the caller must then continue from [`Store::state`].
    pub fn commit_block(&mut self, commit: &Commit) -> Result<bool, Error> {
        self.ensure_synchronized()?;
        let head = commit.compute_head();
        if commit.previous == self.store.head() {
            self.expect_head(&Request::Append(commit.clone()), head)?;
            self.store.append(commit.clone())?;
            self.extend_catalog();
        }
        Ok(self.store.head() == head)
    }

    fn ensure_synchronized(&mut self) -> Result<(), Error> {
        if self.is_synchronized { Ok(()) } else { self.synchronize() }
    }

    /// Starts a session, and makes the shorter chain adopt the longer.
    fn synchronize(&mut self) -> Result<(), Error> {
        (self.is_synchronized, self.has_lost_history) = (false, false);
        self.link.reconnect().map_err(Error::Unavailable)?;
        let Response::Head(remote, remote_damage) = self.send_request(&Request::GetHead)? else {
            return Err(self.reject_response());
        };
        let local = self.store.head();
        let (local_height, mirror_height) = (local.height, remote.height);
        let diverged = Error::Diverged { local_height, mirror_height };
        match local_height.cmp(&mirror_height) {
            Ordering::Equal if local == remote => {
                if let Some(damage) = self.store.damage.clone().or(remote_damage) {
                    return Err(Error::LostState(damage));
                }
            }
            Ordering::Equal | Ordering::Greater => {
                let manifest = self.store.manifest.clone();
                let request = if self.is_successor(&manifest, remote)? {
                    Request::Adopt(remote, manifest)
                } else if self.is_abandoned(&manifest, remote)? {
                    tracing::warn!(mirror_height, "discarding the mirror's abandoned latest block");
                    Request::ReplaceHead(remote, manifest)
                } else {
                    return Err(diverged);
                };
                self.expect_head(&request, local)?;
                tracing::info!(
                    local_height,
                    mirror_height,
                    "the mirror adopted the ledger's state"
                );
            }
            Ordering::Less => {
                let manifest = self.download_manifest(remote)?;
                if !self.is_successor(&manifest, local)? {
                    return Err(diverged);
                }
                self.store.adopt(manifest)?;
                tracing::info!(
                    local_height,
                    mirror_height,
                    "the ledger adopted the mirror's state"
                );
            }
        }
        let result = self.load_catalog();
        self.has_lost_history = matches!(result, Err(Error::LostFile(_)));
        result?;
        self.restart_checks();
        self.is_synchronized = true;
        Ok(())
    }

    fn download_manifest(&mut self, expected: Head) -> Result<Manifest, Error> {
        match self.send_request(&Request::GetManifest)? {
            Response::Manifest(manifest) if manifest.head == expected => Ok(manifest),
            _ => Err(self.reject_response()),
        }
    }

    /// Returns whether the chain of `manifest` contains `head`, or has a base above it.
    fn is_successor(&mut self, manifest: &Manifest, head: Head) -> Result<bool, Error> {
        Ok(head.height < manifest.base_height
            || self.find_digest(manifest, head.height)? == Some(head.digest))
    }

    /// Returns whether the mirror's head `remote` is its only block that `local` lacks.
    ///
    /// Both copies have stored the local block at that height, so it is final, and only the mirror
    /// ever had `remote`. A second block would prove that a ledger had stored the first.
    fn is_abandoned(&mut self, local: &Manifest, remote: Head) -> Result<bool, Error> {
        let (manifest, height) = (self.download_manifest(remote)?, remote.height.saturating_sub(1));
        Ok(match self.find_digest(&manifest, height)? {
            Some(digest) => self.find_digest(local, height)? == Some(digest),
            // A base has no latest files, and its parent is unknown.
            None => height == 0 && !manifest.latest_files.is_empty(),
        })
    }

    /// Returns the digest of the head at `height` in the chain of `manifest`, if it has that record.
    fn find_digest(&mut self, manifest: &Manifest, height: u64) -> Result<Option<Digest>, Error> {
        let Some((index, offset)) = manifest.locate_record(height) else { return Ok(None) };
        let get_digest = |records: &[Record]| records.get(offset).map(|record| record.digest);
        let Some((name, digest)) = manifest.iter_segments().nth(index) else {
            return Ok(get_digest(&manifest.records));
        };
        // The segment may belong to a diverged chain, so it is not stored.
        let contents = match self.store.disk.read_intact_file(name, digest) {
            Some(contents) => contents,
            None => self.download_file(name, digest)?,
        };
        Ok(get_digest(&decode_segment(name, &contents)?))
    }

    fn load_catalog(&mut self) -> Result<(), Error> {
        if self.catalog_head == self.store.head() {
            return Ok(());
        }
        let segments: Vec<(FileName, Digest)> = self.store.manifest.iter_segments().collect();
        let mut catalog = Catalog::from_iter(segments.iter().copied());
        for (name, digest) in segments {
            let records = decode_segment(name, &self.read_or_download_file(name, digest)?)?;
            catalog.extend(records.into_iter().flat_map(|record| record.files));
        }
        catalog.extend(self.store.manifest.records.iter().flat_map(|record| &record.files));
        (self.catalog, self.catalog_head) = (Arc::new(catalog), self.store.head());
        Ok(())
    }

    /// Adds the files of the latest block.
    fn extend_catalog(&mut self) {
        let manifest = &self.store.manifest;
        let files = manifest.records.last().into_iter().flat_map(|record| record.files.clone());
        for (name, digest) in files.chain(manifest.iter_segments().last()) {
            if !self.catalog.contains_key(&name) {
                Arc::make_mut(&mut self.catalog).insert(name, digest);
            }
        }
        self.catalog_head = manifest.head;
    }

    /// Sends `request`, and fails unless the mirror's head is then `expected`.
    fn expect_head(&mut self, request: &Request, expected: Head) -> Result<(), Error> {
        match self.send_request(request)? {
            Response::Head(head, _) if head == expected => Ok(()),
            _ => Err(self.reject_response()),
        }
    }

    fn send_request(&mut self, request: &Request) -> Result<Response, Error> {
        let error = match self.link.send_request(request) {
            Ok(Response::Expired) => io::Error::other("another ledger process has connected to it"),
            Ok(response) => return Ok(response),
            Err(error) => error,
        };
        self.is_synchronized = false;
        Err(Error::Unavailable(error))
    }

    fn reject_response(&mut self) -> Error {
        self.is_synchronized = false;
        Error::Unavailable(io::Error::other("its response does not match the ledger's head"))
    }
}

fn decode_segment(name: FileName, contents: &[u8]) -> Result<Vec<Record>, Error> {
    decode(contents).map_err(|_| Error::LostFile(name))
}

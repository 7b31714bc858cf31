//! The passive side, and the messages that it answers.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::Digest;

use crate::{Commit, Disk, FileName, Head, Manifest, Store};

/// How thoroughly a file is checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum CheckDepth {
    /// It must exist.
    Presence,
    /// It must have its digest.
    Contents,
}

/// A message of the primary.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Request {
    /// Answered by [`Response::Head`].
    GetHead,
    /// Stores the commit if it extends the head. Answered by [`Response::Head`].
    Append(Commit),
    /// Replaces the manifest if the head is the given one. Answered by [`Response::Head`].
    Adopt(Head, Manifest),
    /// Answered by [`Response::Manifest`].
    GetManifest,
    /// Answered by [`Response::Damaged`].
    CheckFiles(Vec<(FileName, Digest)>, CheckDepth),
    /// Answered by [`Response::File`].
    ReadFile(FileName),
    /// Answered by [`Response::Head`].
    WriteFile(FileName, Vec<u8>),
    /// Like [`Request::Adopt`], for a manifest with another block at the height of the given head.
    ReplaceHead(Head, Manifest),
}

/// A message of the mirror.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Response {
    /// A later session has started. The request had no effect.
    Expired,
    /// The head after the request, and why the stored manifest is unreadable, if it is.
    Head(Head, Option<String>),
    /// The manifest.
    Manifest(Manifest),
    /// The files that failed the check.
    Damaged(Vec<FileName>),
    /// The unverified contents, unless the file is missing or unreadable.
    File(Option<Vec<u8>>),
}

/// Identifies an authenticated connection within one run of the mirror.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SessionId(u64);

/// The second copy. It executes nothing.
#[derive(Clone)]
pub struct Mirror<D> {
    pub(crate) store: Store<D>,
    session: SessionId,
}

impl<D: Disk> Mirror<D> {
    /// Serves `store`.
    pub fn new(store: Store<D>) -> Self {
        Self { store, session: SessionId(0) }
    }

    /// Starts a session and ends all earlier ones, whose delayed requests could otherwise change
    /// the head after the primary has compared it.
    pub fn start_session(&mut self) -> SessionId {
        self.session.0 += 1;
        self.session
    }

    /// Answers `request`. An error is a failed write, after which the process must stop.
    pub fn handle_request(&mut self, session: SessionId, request: Request) -> io::Result<Response> {
        if session != self.session {
            return Ok(Response::Expired);
        }
        let store = &mut self.store;
        match request {
            Request::Append(commit) if commit.previous == store.head() => store.append(commit)?,
            Request::Adopt(head, manifest) if head == store.head() => store.adopt(manifest)?,
            Request::ReplaceHead(head, manifest) if head == store.head() => {
                store.replace_head(manifest)?
            }
            Request::GetHead
            | Request::Append(_)
            | Request::Adopt(..)
            | Request::ReplaceHead(..) => {}
            Request::WriteFile(name, contents) => store.disk.write_file(name, &contents)?,
            Request::GetManifest => return Ok(Response::Manifest(store.manifest.clone())),
            Request::ReadFile(name) => return Ok(Response::File(store.disk.read_file(name))),
            Request::CheckFiles(files, depth) => {
                let damaged = files.into_iter().filter(|&file| store.is_damaged(file, depth));
                return Ok(Response::Damaged(damaged.map(|(name, _)| name).collect()));
            }
        }
        Ok(Response::Head(store.head(), store.damage.clone()))
    }
}

//! The node's copy of the latest view that the ledger signed.

use std::fs::{self, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use kupari_files::{PRIVATE_MODE, replace_file};
use kupari_types::Membership;
use kupari_types::encoding::{decode, encode};
use kupari_types::ledger::{BlockId, LedgerSigned, LedgerView, SignedCut, SignedView};

use crate::Setup;

/// Holds the latest [`SignedView::Whole`].
const VIEW_FILE: &str = "ledger-view";
/// Holds a [`SignedView::Changed`] relative to that view, which applies if its signature is valid.
const CHANGES_FILE: &str = "ledger-changes";
/// With more changed light accounts, the whole view is written again.
const MAX_CHANGED_COUNT: usize = 1_024;
/// Holds the latest [`SignedView::Unchanged`], which applies if its signature is valid.
const STAMP_FILE: &str = "ledger-stamp";
/// Holds a [`SignedCut`] from the end of the latest seal or later, and then its CRC-32.
const CUT_FILE: &str = "ledger-cut";

/// Four files in the data directory. The ledger's signature serves as their checksum.
#[derive(Clone)]
pub struct ViewStore {
    membership: Arc<Membership>,
    directory: PathBuf,
}

impl ViewStore {
    /// Returns the store of the node of `setup`.
    pub fn new(setup: &Setup) -> Self {
        Self::from_directory(setup.membership.clone(), &setup.config.data_directory)
    }

    /// Returns the store in the data `directory` of a node of `membership`.
    pub fn from_directory(membership: Arc<Membership>, directory: &Path) -> Self {
        Self { membership, directory: directory.to_owned() }
    }

    /// Returns the latest intact view, without and with its signature.
    pub fn read_view(&self) -> Option<(LedgerView, LedgerSigned<LedgerView>)> {
        let read_file = |name: &str, earlier: Option<&LedgerView>| {
            let bytes = fs::read(self.directory.join(name)).ok()?;
            let signed = decode::<SignedView>(&bytes).ok()?.expand(earlier)?;
            Some((signed.clone().verify(&self.membership)?, signed))
        };
        let whole = read_file(VIEW_FILE, None)?;
        Some([CHANGES_FILE, STAMP_FILE].into_iter().fold(whole, |earlier, name| {
            let later = read_file(name, Some(&earlier.0));
            later.filter(|(view, _)| view.height > earlier.0.height).unwrap_or(earlier)
        }))
    }

    /// Returns the stored cut, if it is intact.
    pub(super) fn read_cut(&self) -> Option<SignedCut> {
        read_stored_cut(&self.directory, Some(&self.membership)).ok().flatten()
    }

    /// Makes the verified `cut` durable.
    pub(super) fn write_cut(&self, cut: &SignedCut) -> io::Result<()> {
        write_cut_file(&self.directory, cut)
    }

    /// Writes the stored `cut` again if its file is missing or has changed.
    pub(super) fn repair_cut(&self, cut: &SignedCut) {
        if !fs::read(self.directory.join(CUT_FILE)).is_ok_and(|bytes| bytes == encode_cut_file(cut))
        {
            let result = self.write_cut(cut);
            tracing::warn!(
                ?result,
                "rewriting {CUT_FILE}, which is missing, corrupt or has no checksum"
            );
        }
    }

    /// Makes the verified `view` durable, which expands to `whole`. Takes and returns the block of the stored
    /// whole view, if that is known.
    pub(super) fn write_view(
        &self,
        view: &SignedView,
        whole: &LedgerSigned<LedgerView>,
        base: Option<BlockId>,
    ) -> io::Result<Option<BlockId>> {
        // Created before a whole view is written, so that the sync of the directory covers it too.
        let mut stamp_file = (OpenOptions::new().write(true).create(true).truncate(false))
            .mode(PRIVATE_MODE)
            .open(self.directory.join(STAMP_FILE))?;
        let write_file =
            |name, view| replace_file(&self.directory.join(name), &encode(&view), PRIVATE_MODE);
        let changed = base.filter(|_| matches!(view, SignedView::Changed(..)));
        match (view, changed.map(|base| SignedView::create_changed(whole, base))) {
            // It has a fixed size within one sector, so overwriting it is atomic and takes one sync.
            (SignedView::Unchanged(..), _) => {
                stamp_file.write_all(&encode(view))?;
                stamp_file.sync_data().map(|()| base)
            }
            (_, Some(SignedView::Changed(changes, signature)))
                if changes.count_accounts() <= MAX_CHANGED_COUNT =>
            {
                write_file(CHANGES_FILE, SignedView::Changed(changes, signature)).map(|()| base)
            }
            _ => write_file(VIEW_FILE, SignedView::Whole(whole.clone().into()))
                .map(|()| Some(whole.get_block_id())),
        }
    }
}

/// Returns the cut in `directory`, if it has one. Fails with `InvalidData` if that is corrupt. Without
/// `membership`, the file of an earlier program, which has no checksum, is only decoded.
pub fn read_stored_cut(
    directory: &Path,
    membership: Option<&Membership>,
) -> io::Result<Option<SignedCut>> {
    let path = directory.join(CUT_FILE);
    let name = path.display();
    let bytes = match fs::read(&path) {
        Ok(bytes) => bytes,
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        Err(error) => {
            return Err(io::Error::new(error.kind(), format!("cannot read {name}: {error}")));
        }
    };
    let contents = bytes.split_last_chunk().and_then(|(contents, checksum)| {
        (*checksum == crc32fast::hash(contents).to_le_bytes()).then_some(contents)
    });
    if let Ok(cut) = decode::<SignedCut>(contents.unwrap_or(&bytes))
        && membership.is_none_or(|it| cut.clone().verify(it).is_some())
    {
        if membership.is_none() && contents.is_none() {
            tracing::warn!("{name} has no checksum: pass --config to verify its signature");
        }
        return Ok(Some(cut));
    }
    let reason = "is corrupt: replace it with another node's copy, or delete it";
    Err(io::Error::new(io::ErrorKind::InvalidData, format!("{name} {reason}")))
}

/// Copies the cut of the directory `source`, unless `destination` has an intact one that is at least as
/// recent. Fails like [`read_stored_cut`] for `source`, and if the cut of `destination` cannot be read.
pub(crate) fn copy_stored_cut(
    source: &Path,
    destination: &Path,
    membership: &Membership,
) -> io::Result<()> {
    let existing_cut = match read_stored_cut(destination, Some(membership)) {
        Err(error) if error.kind() == io::ErrorKind::InvalidData => None,
        result => result?,
    };
    let cut = read_stored_cut(source, Some(membership))?
        .filter(|cut| existing_cut.is_none_or(|it| cut.get_height() > it.get_height()));
    cut.map_or(Ok(()), |cut| write_cut_file(destination, &cut))
}

fn encode_cut_file(cut: &SignedCut) -> Vec<u8> {
    let mut bytes = encode(cut);
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    bytes
}

fn write_cut_file(directory: &Path, cut: &SignedCut) -> io::Result<()> {
    replace_file(&directory.join(CUT_FILE), &encode_cut_file(cut), PRIVATE_MODE)
}

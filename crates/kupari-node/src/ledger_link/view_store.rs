//! The node's copy of the latest view that the ledger signed.

use std::fs::{self, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use kupari_files::{PRIVATE_MODE, replace_file};
use kupari_types::Committee;
use kupari_types::encoding::{decode, encode};
use kupari_types::ledger::{LedgerSigned, LedgerView, SignedCut, SignedView};

use crate::Setup;

/// Holds the latest [`SignedView::Whole`].
const VIEW_FILE: &str = "ledger-view";
/// Holds the latest [`SignedView::Unchanged`], which applies if its signature is valid.
const STAMP_FILE: &str = "ledger-stamp";
/// Holds a [`SignedCut`] from the end of the latest seal or later.
const CUT_FILE: &str = "ledger-cut";

/// Three files in the data directory. The ledger's signature serves as their checksum.
#[derive(Clone)]
pub struct ViewStore {
    committee: Arc<Committee>,
    directory: PathBuf,
}

impl ViewStore {
    /// Returns the store of the node of `setup`.
    pub fn new(setup: &Setup) -> Self {
        Self { committee: setup.committee.clone(), directory: setup.config.data_directory.clone() }
    }

    /// Returns the latest intact view, without and with its signature.
    pub fn read_view(&self) -> Option<(LedgerView, LedgerSigned<LedgerView>)> {
        let read_file = |name: &str, earlier: Option<&LedgerView>| {
            let bytes = fs::read(self.directory.join(name)).ok()?;
            let signed = decode::<SignedView>(&bytes).ok()?.expand(earlier)?;
            Some((signed.clone().verify(&self.committee)?, signed))
        };
        let whole = read_file(VIEW_FILE, None)?;
        let stamped = read_file(STAMP_FILE, Some(&whole.0));
        stamped.into_iter().chain([whole]).max_by_key(|(view, _)| view.height)
    }

    /// Returns the stored cut, which is not verified.
    pub(super) fn read_cut(&self) -> Option<SignedCut> {
        read_cut_file(&self.directory)
    }

    /// Makes the verified `cut` durable.
    pub(super) fn write_cut(&self, cut: &SignedCut) -> io::Result<()> {
        write_cut_file(&self.directory, cut)
    }

    /// Makes the verified `view` durable.
    pub(super) fn write_view(&self, view: &SignedView) -> io::Result<()> {
        // Created before a whole view is written, so that the sync of the directory covers it too.
        let mut stamp_file = (OpenOptions::new().write(true).create(true).truncate(false))
            .mode(PRIVATE_MODE)
            .open(self.directory.join(STAMP_FILE))?;
        match view {
            // It has a fixed size within one sector, so overwriting it is atomic and takes one sync.
            SignedView::Unchanged(..) => {
                stamp_file.write_all(&encode(view))?;
                stamp_file.sync_data()
            }
            SignedView::Whole(_) => {
                replace_file(&self.directory.join(VIEW_FILE), &encode(view), PRIVATE_MODE)
            }
        }
    }
}

/// Copies the cut of the directory `source`, if it has a readable one and `destination` has no later one.
pub(crate) fn copy_stored_cut(source: &Path, destination: &Path) -> io::Result<()> {
    let min_height = read_cut_file(destination).map_or(0, |cut| cut.get_height());
    let cut = read_cut_file(source).filter(|cut| cut.get_height() >= min_height);
    cut.map_or(Ok(()), |cut| write_cut_file(destination, &cut))
}

fn read_cut_file(directory: &Path) -> Option<SignedCut> {
    decode(&fs::read(directory.join(CUT_FILE)).ok()?).ok()
}

fn write_cut_file(directory: &Path, cut: &SignedCut) -> io::Result<()> {
    replace_file(&directory.join(CUT_FILE), &encode(cut), PRIVATE_MODE)
}

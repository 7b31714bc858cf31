//! The index key and the lookup of [`HistoryBody::Ancestors`].

use std::io;

use kupari_types::{AncestorPeaks, Digest};

use super::{HistoryBody, HistoryStore};

/// Keys sort by decreasing `leaf_index`, so the run of a leaf is the first key at or after that of the leaf.
pub(super) fn create_run_key(leaf_index: u64) -> Vec<u8> {
    [&b"m"[..], &(!leaf_index).to_be_bytes()].concat()
}

/// Returns [`kupari_types::AncestorRun::find_leaf`] of the stored run with `leaf_index`.
pub(crate) fn find_stored_leaf(
    history: &mut dyn HistoryStore,
    leaf_index: u64,
) -> io::Result<Option<(AncestorPeaks, Digest)>> {
    let starts = history.find_range(&create_run_key(leaf_index), &create_run_key(0), 1)?;
    let Some(&start) = starts.first() else { return Ok(None) };
    Ok(match &history.read(start)?.0.body {
        HistoryBody::Ancestors(run) => run.find_leaf(leaf_index),
        _ => None,
    })
}

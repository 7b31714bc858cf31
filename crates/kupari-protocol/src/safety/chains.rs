//! The order of the batches in a bundle.

use std::sync::Arc;

use kupari_types::{Batch, MAX_LOCKED_HEADERS, Membership};

/// Iterates over the runs of `batches` that have one payer.
pub(crate) fn iter_chains(batches: &[Arc<Batch>]) -> impl Iterator<Item = &[Arc<Batch>]> + Clone {
    batches.chunk_by(|left, right| left.header().payer == right.header().payer)
}

/// Returns whether the payers of `batches` are members in increasing order, and each has a linked chain.
pub(crate) fn are_ordered_chains(membership: &Membership, batches: &[Arc<Batch>]) -> bool {
    let payers = iter_chains(batches).map(|chain| chain[0].header().payer);
    membership.registry.are_ordered_payers(payers) && iter_chains(batches).all(is_linked_chain)
}

/// Returns whether `chain` fits a window, and each of its batches is the child of the one before.
pub(crate) fn is_linked_chain(chain: &[Arc<Batch>]) -> bool {
    chain.len() <= MAX_LOCKED_HEADERS
        && chain.is_sorted_by(|parent, child| {
            child.header().previous == *parent.digest()
                && child.header().index.checked_sub(1) == Some(parent.header().index)
        })
}

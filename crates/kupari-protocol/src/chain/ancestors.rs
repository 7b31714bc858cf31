//! Finds the locks that a head certifies, when certificates arrive out of order or only for a descendant.
//!
//! Each such lock gets a head with the descendant's certificate. It is then applied like any other batch,
//! so its payer and its payees get their receipts and events in order.

use std::sync::Arc;

use kupari_types::{Batch, CutEntry, Head};

use crate::step::Step;

pub(super) type CertifiedBatch = (Arc<Batch>, Arc<Head>);

/// Returns the locks that are ancestors of the verified `head`, oldest first. Empty unless its parent is a lock.
pub(super) fn list_locked_ancestors(step: &Step, head: &Arc<Head>) -> Vec<CertifiedBatch> {
    let chain = step.state().get_locked_chain(head.header().payer);
    let locks = chain.find_prefix(&head.header().previous).unwrap_or_default();
    // Their receipts need the totals, which this derives for locks from a snapshot.
    step.state().cut().get_tip(head.header().payer).append_checked(locks.iter().map(Arc::as_ref));
    let heads = head.certify_ancestors(locks.iter().map(|lock| lock.signed()));
    locks.iter().cloned().zip(heads.into_iter().map(Arc::new)).collect()
}

/// Moves the `entries` whose heads are locks into `batches`, and precedes each payer's batches with their
/// locked ancestors. Peers can then fetch those batches too.
pub(super) fn add_locked_batches(
    step: &Step,
    entries: &mut Vec<CutEntry>,
    batches: &mut Vec<CertifiedBatch>,
) {
    let mut locks = Vec::new();
    entries.retain(|CutEntry { head, .. }| {
        let mut chain = step.state().get_locked_chain(head.header().payer).batches.iter();
        let lock = chain.find(|lock| lock.header() == head.header());
        locks.extend(lock.map(|lock| (Arc::clone(lock), head.clone())));
        lock.is_none()
    });
    let mut previous_payer = None;
    for (batch, head) in locks.into_iter().chain(std::mem::take(batches)) {
        if previous_payer.replace(head.header().payer) != Some(head.header().payer) {
            batches.extend(list_locked_ancestors(step, &head));
        }
        batches.push((batch, head));
    }
}

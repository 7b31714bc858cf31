//! The merge of a checkpoint into the accepted cut.
//!
//! The accepted cut is solvent, and so is an honest sender's. Their merge is then solvent too (see
//! [`Cut`](kupari_types::Cut)), whatever was accepted in between, so nobody can invalidate an honest checkpoint.

use kupari_types::{CertificateVerifier, CutEntry, Membership};

use crate::{ContractState, ExecutionError};

/// Merges all of `entries` or none. Returns whether the accepted cut advanced.
///
/// An entry that is not ahead of that cut is not even verified, so the work is proportional to
/// what the checkpoint adds.
pub(crate) fn merge_entries(
    membership: &Membership,
    verifier: &mut CertificateVerifier,
    state: &mut ContractState,
    entries: &[CutEntry],
) -> Result<bool, ExecutionError> {
    let ContractState { accepted, accounts, governance, .. } = state;
    let is_ahead =
        |entry: &&CutEntry| entry.head.header().index > accepted.get_index(entry.payer());
    let new_entries: Vec<_> = entries.iter().filter(is_ahead).collect();
    if new_entries.is_empty() {
        return Ok(false);
    }
    let mut merged = accepted.clone();
    for entry in &new_entries {
        if !governance.accepts_head(&entry.head) {
            return Err(ExecutionError::RetiredEpoch(entry.payer()));
        }
        entry.verify(membership, verifier)?;
        if !merged.is_monotonic(entry) {
            return Err(ExecutionError::ShrunkTotals(entry.payer()));
        }
        merged.merge_entry(entry);
    }
    // No inflow shrank, so only a payer whose head moved can have become insolvent.
    for payer in new_entries.iter().map(|entry| entry.payer()) {
        let outflow = merged.get_outflow(payer);
        let limit = accounts[payer.index()].compute_outflow_limit(merged.get_inflow(payer));
        if outflow > limit {
            return Err(ExecutionError::Insolvent { payer, outflow, limit });
        }
    }
    for payer in new_entries.iter().map(|entry| entry.payer()) {
        accounts[payer.index()].handle_new_head(&merged, payer);
    }
    *accepted = merged;
    Ok(true)
}

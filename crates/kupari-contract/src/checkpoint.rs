//! The merge of a checkpoint into the accepted cut.
//!
//! The accepted cut is solvent, and so is an honest sender's. Their merge is then solvent too (see
//! [`Cut`](kupari_types::Cut)), whatever was accepted in between, so nobody can invalidate an honest checkpoint.

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::ledger::CheckpointPart;
use kupari_types::{AccountId, CutEntry, Digest};

use crate::{Contract, ContractState, ExecutionError};

/// The earlier parts of the checkpoint that consecutive blocks are publishing. They have no effect yet.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct StagedUpload {
    /// The sender, the id of the upload, and the index of the next part.
    next_part: (AccountId, Digest, u16),
    /// The block of the latest part.
    pub(crate) height: u64,
    /// Verified.
    entries: Vec<CutEntry>,
}

impl Contract {
    /// Merges all of `entries` or none. Returns whether the accepted cut advanced.
    pub(crate) fn merge_checkpoint(
        &mut self,
        entries: &[CutEntry],
    ) -> Result<bool, ExecutionError> {
        let entries = self.verify_new_entries(entries)?;
        merge_entries(&mut self.state, &entries)
    }

    /// Stages `part`, and merges all parts with the last one. A first part replaces any other upload.
    pub(crate) fn add_checkpoint_part(
        &mut self,
        sender: AccountId,
        part: &CheckpointPart,
    ) -> Result<bool, ExecutionError> {
        let &CheckpointPart { upload_id, index, count, .. } = part;
        let staged = self.state.light.upload.as_ref().filter(|_| index > 0);
        if index > 0 && staged.is_none_or(|it| it.next_part != (sender, upload_id, index)) {
            return Err(ExecutionError::UnexpectedPart(index));
        }
        let mut entries = staged.map(|staged| staged.entries.clone()).unwrap_or_default();
        entries.extend(self.verify_new_entries(&part.entries)?);
        if index + 1 < count {
            let (next_part, height) = ((sender, upload_id, index + 1), self.state.height);
            self.state.light.upload = Some(StagedUpload { next_part, height, entries });
            return Ok(true);
        }
        let has_advanced = merge_entries(&mut self.state, &entries)?;
        Ok(self.state.light.upload.take().is_some() || has_advanced)
    }

    /// An entry that is not ahead of the accepted cut is not even verified, so the work is proportional to
    /// what a checkpoint adds.
    fn verify_new_entries(
        &mut self,
        entries: &[CutEntry],
    ) -> Result<Vec<CutEntry>, ExecutionError> {
        let ContractState { accepted, governance, .. } = &self.state;
        let is_ahead =
            |entry: &&CutEntry| entry.head.header().index > accepted.get_index(entry.payer());
        let verify_entry = |entry: &CutEntry| {
            if !governance.accepts_head(&entry.head) {
                return Err(ExecutionError::RetiredEpoch(entry.payer()));
            }
            entry.verify(&self.membership, &mut self.verifier)?;
            Ok(entry.clone())
        };
        entries.iter().filter(is_ahead).map(verify_entry).collect()
    }
}

/// Merges all of the verified `entries` or none. Returns whether the accepted cut advanced.
fn merge_entries(state: &mut ContractState, entries: &[CutEntry]) -> Result<bool, ExecutionError> {
    if entries.is_empty() {
        return Ok(false);
    }
    let ContractState { accepted, accounts, governance, .. } = state;
    let (mut merged, mut payers) = (accepted.clone(), Vec::new());
    // A block between two parts of an upload may have advanced a head, or retired an epoch.
    for entry in entries {
        if entry.head.header().index <= merged.get_index(entry.payer()) {
            continue;
        } else if !governance.accepts_head(&entry.head) {
            return Err(ExecutionError::RetiredEpoch(entry.payer()));
        } else if !merged.is_monotonic(entry) {
            return Err(ExecutionError::ShrunkTotals(entry.payer()));
        }
        merged.merge_entry(entry);
        payers.push(entry.payer());
    }
    // No inflow shrank, so only a payer whose head moved can have become insolvent.
    for &payer in &payers {
        let outflow = merged.get_outflow(payer);
        let limit = accounts[payer].compute_outflow_limit(merged.get_inflow(payer));
        if outflow > limit {
            return Err(ExecutionError::Insolvent { payer, outflow, limit });
        }
    }
    payers.iter().for_each(|&payer| accounts[payer].handle_new_head(&merged, payer));
    *accepted = merged;
    if !payers.is_empty() {
        state.checkpoint_height = state.height;
    }
    Ok(!payers.is_empty())
}

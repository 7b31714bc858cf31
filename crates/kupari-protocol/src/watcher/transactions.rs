//! Builds ledger transactions from one node's state. Offline tools use these functions too.

use std::sync::Arc;

use kupari_types::ledger::{FraudProof, LedgerView, Transaction};
use kupari_types::{Batch, Committee, Cut, MemberId};

use crate::MemberState;
use crate::safety::select_candidates;

/// The part of a member's state that concerns the ledger. The watcher's tests implement it too.
pub trait SettlementState {
    /// Returns the applied cut, which is solvent and funds every lock.
    fn cut(&self) -> &Cut;
    /// Returns the chain of `payer` above its head that this member may have endorsed.
    fn get_locks(&self, payer: MemberId) -> &[Arc<Batch>];
    /// Iterates over the verified evidence.
    fn iter_evidence(&self) -> impl Iterator<Item = &FraudProof>;
}

impl SettlementState for MemberState {
    fn cut(&self) -> &Cut {
        self.cut()
    }

    fn get_locks(&self, payer: MemberId) -> &[Arc<Batch>] {
        &self.get_locked_chain(payer).batches
    }

    fn iter_evidence(&self) -> impl Iterator<Item = &FraudProof> {
        self.iter_evidence()
    }
}

/// Returns the part of the cut that is ahead of `view`, if there is one.
pub fn create_checkpoint(
    committee: &Committee,
    state: &impl SettlementState,
    view: &LedgerView,
) -> Option<Transaction> {
    let cut = state.cut();
    let entries: Vec<_> = (committee.members())
        .filter(|&payer| cut.get_index(payer) > view.get_account(payer).accepted_index)
        .filter_map(|payer| cut.get_entry(payer))
        .collect();
    (!entries.is_empty()).then_some(Transaction::SubmitCheckpoint { entries, locks: Vec::new() })
}

/// Iterates over the evidence whose effect `view` does not show.
pub fn iter_fraud_proofs(
    state: &impl SettlementState,
    view: &LedgerView,
) -> impl Iterator<Item = Transaction> {
    let unresolved = state.iter_evidence().filter(|proof| !proof.is_resolved(view));
    unresolved.cloned().map(Transaction::SubmitFraudProof)
}

/// Returns the head and the locks of `payer` that a seal in `view` lacks, if there are any.
pub fn create_lock_submission(
    state: &impl SettlementState,
    view: &LedgerView,
    payer: MemberId,
) -> Option<Transaction> {
    let (account, cut) = (view.get_account(payer), state.cut());
    let outflow_limit = account.seal.as_ref()?.outflow_limit;
    let is_head_missing = cut.get_index(payer) > account.accepted_index;
    let head =
        cut.get_entry(payer).filter(|_| is_head_missing && cut.get_outflow(payer) <= outflow_limit);
    let batches = list_missing_locks(state, view, payer).to_vec();
    (head.is_some() || !batches.is_empty()).then_some(Transaction::SubmitLocks {
        payer,
        head,
        batches,
    })
}

/// Returns whether a seal of `payer` lacks inflow that funds its head or its locks. The endorsers
/// of a hidden certificate may be the only ones to hold that inflow.
pub(super) fn needs_checkpoint(
    state: &impl SettlementState,
    view: &LedgerView,
    payer: MemberId,
) -> bool {
    view.get_account(payer).seal.as_ref().is_some_and(|seal| {
        let last_lock = list_missing_locks(state, view, payer).last();
        let outflow =
            last_lock.map_or(state.cut().get_outflow(payer), |lock| lock.header().outflow);
        outflow > seal.outflow_limit
    })
}

fn list_missing_locks<'a>(
    state: &'a impl SettlementState,
    view: &LedgerView,
    payer: MemberId,
) -> &'a [Arc<Batch>] {
    let account = view.get_account(payer);
    let own_limit = account.compute_outflow_limit(state.cut().get_inflow(payer));
    let outflow_limit = own_limit.max(account.seal.as_ref().map_or(0, |seal| seal.outflow_limit));
    let locks = select_candidates(state.get_locks(payer), outflow_limit);
    let is_missing = |lock: &Arc<Batch>| {
        lock.header().index > account.accepted_index && !account.has_candidate(lock.header())
    };
    if locks.last().is_some_and(is_missing) { locks } else { &[] }
}

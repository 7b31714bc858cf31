//! Builds ledger transactions from one node's state. Offline tools use these functions too.

use std::sync::Arc;

use kupari_types::ledger::{AccountStatus, FraudProof, LedgerView, Transaction};
use kupari_types::{Batch, Committee, Cut, MemberId, SignedHeader};

use crate::MemberState;

/// The part of a member's state that concerns the ledger. The watcher's tests implement it too.
pub trait SettlementState {
    /// Returns the applied cut, which is solvent and funds every lock.
    fn cut(&self) -> &Cut;
    /// Returns the batch of `payer` above its head that this member may have endorsed.
    fn get_lock(&self, payer: MemberId) -> Option<&Arc<Batch>>;
    /// Iterates over the verified evidence.
    fn iter_evidence(&self) -> impl Iterator<Item = &FraudProof>;
}

impl SettlementState for MemberState {
    fn cut(&self) -> &Cut {
        self.cut()
    }

    fn get_lock(&self, payer: MemberId) -> Option<&Arc<Batch>> {
        self.get_lock(payer)
    }

    fn iter_evidence(&self) -> impl Iterator<Item = &FraudProof> {
        self.iter_evidence()
    }
}

/// Returns the part of the cut that is ahead of `view`, with the locks that the ledger still has
/// to reserve, or `None` if there is neither.
///
/// Locks always travel with the whole cut: a hidden certificate settles only together with the
/// inflow that funds it, which its endorsers may be the only ones to hold.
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
    let locks: Vec<_> = committee
        .members()
        .filter_map(|payer| find_unreserved_lock(state, view, payer))
        .cloned()
        .collect();
    (!entries.is_empty() || !locks.is_empty())
        .then_some(Transaction::SubmitCheckpoint { entries, locks })
}

/// Iterates over the evidence whose effect `view` does not show.
pub fn iter_fraud_proofs(
    state: &impl SettlementState,
    view: &LedgerView,
) -> impl Iterator<Item = Transaction> {
    let unresolved = state.iter_evidence().filter(|proof| !proof.is_resolved(view));
    unresolved.cloned().map(Transaction::SubmitFraudProof)
}

/// Returns whether the ledger could release funds of `payer` that its head or lock here spends.
pub(super) fn needs_closing_report(
    state: &impl SettlementState,
    view: &LedgerView,
    payer: MemberId,
) -> bool {
    let account = view.get_account(payer);
    let has_unreserved_head = || {
        let header = state.cut().get_head(payer).map(|head| head.header());
        header.is_some_and(|it| it.outflow > account.accepted_outflow && !account.is_reserved(it))
    };
    // A skip adds no outflow, but only its certificate frees the funds reserved at its index.
    let has_decided_reservation =
        || account.reservations.iter().any(|it| it.index <= state.cut().get_index(payer));
    account.status != AccountStatus::Active
        && (has_unreserved_head()
            || has_decided_reservation()
            || find_unreserved_lock(state, view, payer).is_some())
}

/// The ledger reserves only the successor of its accepted head, as it will be after the merge.
fn find_unreserved_lock<'a>(
    state: &'a impl SettlementState,
    view: &LedgerView,
    payer: MemberId,
) -> Option<&'a SignedHeader> {
    let account = view.get_account(payer);
    let lock = state.get_lock(payer)?.signed();
    let is_unreserved = account.status != AccountStatus::Active
        && !lock.header.is_skip()
        && lock.header.index == state.cut().get_index(payer).max(account.accepted_index) + 1
        && !account.is_reserved(&lock.header);
    is_unreserved.then_some(lock)
}

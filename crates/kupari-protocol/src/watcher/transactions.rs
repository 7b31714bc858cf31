//! Builds ledger transactions from one node's state. Offline tools use these functions too.

use std::collections::BTreeSet;
use std::sync::Arc;

use kupari_contract::{Limits, MAX_LIGHT_LOCK_COUNT, split_checkpoint};
use kupari_types::encoding::get_encoded_size;
use kupari_types::ledger::{AccountView, FraudProof, LedgerView, LightLocks, Transaction};
use kupari_types::{AccountId, Batch, Cut, Membership};

use super::LedgerHeads;
use crate::MemberState;
use crate::safety::select_candidates;

/// The part of a member's state that concerns the ledger. The watcher's tests implement it too.
pub trait SettlementState {
    /// Returns the applied cut, which is solvent and funds every lock.
    fn cut(&self) -> &Cut;
    /// Returns the chain of `payer` above its head that this member may have endorsed.
    fn get_locks(&self, payer: AccountId) -> &[Arc<Batch>];
    /// Iterates over the verified evidence.
    fn iter_evidence(&self) -> impl Iterator<Item = &FraudProof>;
    /// Returns the time of the latest block that the member has observed, or 0.
    fn get_observed_time_ms(&self) -> u64;
}

impl SettlementState for MemberState {
    fn cut(&self) -> &Cut {
        self.cut()
    }

    fn get_locks(&self, payer: AccountId) -> &[Arc<Batch>] {
        &self.get_locked_chain(payer).batches
    }

    fn iter_evidence(&self) -> impl Iterator<Item = &FraudProof> {
        self.iter_evidence()
    }

    fn get_observed_time_ms(&self) -> u64 {
        self.ledger().time_ms
    }
}

/// Returns the [transactions](split_checkpoint) with the part of the cut that is ahead of `view`. The ledger merges all of
/// it or nothing, so it leaves out the `unsettleable_payers`.
pub fn create_checkpoint(
    membership: &Membership,
    state: &impl SettlementState,
    view: &LedgerView,
    unsettleable_payers: &BTreeSet<AccountId>,
) -> Vec<Transaction> {
    let cut = state.cut();
    let entries: Vec<_> = (cut.iter_payers())
        .filter(|&payer| cut.get_index(payer) > view.get_account(payer).accepted_index)
        .filter(|&payer| !unsettleable_payers.contains(&payer))
        .filter_map(|payer| cut.get_entry(payer))
        .collect();
    split_checkpoint(membership, entries)
}

/// Returns every head in `state`, for a restore of the ledger: the cut, and the heads that the ledger
/// had accepted of unsettleable payers.
pub(crate) fn create_whole_checkpoints(
    membership: &Membership,
    state: &MemberState,
) -> Vec<Transaction> {
    let cuts: [Vec<_>; 2] = [
        state.cut().iter_payers().filter_map(|it| state.cut().get_entry(it)).collect(),
        state.accepted_heads().values().cloned().collect(),
    ];
    cuts.into_iter().flat_map(|entries| split_checkpoint(membership, entries)).collect()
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
    heads: &LedgerHeads,
    payer: AccountId,
) -> Option<Transaction> {
    let (account, cut) = (view.get_account(payer), state.cut());
    let outflow_limit = account.seal.as_ref()?.outflow_limit;
    let is_head_missing = cut.get_index(payer) > account.accepted_index;
    let head = cut.get_entry(payer).filter(|_| {
        is_head_missing && cut.get_outflow(payer) <= outflow_limit && !is_head_large(cut, payer)
    });
    let batches = list_missing_locks(state, view, heads, payer).to_vec();
    (head.is_some() || !batches.is_empty()).then_some(Transaction::SubmitLocks {
        payer,
        head,
        batches,
    })
}

/// Returns whether the head of a member has too many light payees to fit a transaction beside its locks.
fn is_head_large(cut: &Cut, payer: AccountId) -> bool {
    let commitments = cut.get_head(payer).and_then(|head| head.header().commitments);
    !payer.is_light()
        && commitments.is_some_and(|it| it.pair_count as usize > cut.account_count() + 1)
}

/// Joins the lock `submissions` of light accounts, as far as they fit one transaction. The others stay.
pub fn join_light_submissions(
    membership: &Membership,
    submissions: &mut Vec<Transaction>,
) -> Option<Transaction> {
    let empty_bytes = Limits::compute_signed_size(&Transaction::SubmitLightLocks(Vec::new()));
    let mut free_bytes = Limits::from_membership(membership).max_transaction_bytes - empty_bytes;
    let fitting = submissions.extract_if(.., |transaction| {
        matches!(transaction, Transaction::SubmitLocks { payer, .. } if payer.is_light())
            && free_bytes
                .checked_sub(get_encoded_size(transaction))
                .map(|it| free_bytes = it)
                .is_some()
    });
    let mut list = Vec::from_iter(fitting.take(MAX_LIGHT_LOCK_COUNT).filter_map(|it| match it {
        Transaction::SubmitLocks { payer, head, batches } => {
            Some(LightLocks { payer, head, batches })
        }
        _ => None,
    }));
    list.sort_by_key(|locks| locks.payer);
    (!list.is_empty()).then_some(Transaction::SubmitLightLocks(list))
}

/// Returns whether a seal of `payer` lacks inflow that funds its head or its locks. The endorsers
/// of a hidden certificate may be the only ones to hold that inflow.
pub(super) fn needs_checkpoint(
    state: &impl SettlementState,
    view: &LedgerView,
    heads: &LedgerHeads,
    payer: AccountId,
) -> bool {
    view.get_account(payer).seal.as_ref().is_some_and(|seal| {
        let last_lock = list_missing_locks(state, view, heads, payer).last();
        let outflow =
            last_lock.map_or(state.cut().get_outflow(payer), |lock| lock.header().outflow);
        let is_head_missing = state.cut().get_index(payer) > view.get_account(payer).accepted_index;
        outflow > seal.outflow_limit || is_head_missing && is_head_large(state.cut(), payer)
    })
}

/// Returns whether a seal of `payer` can take nothing from `state` before a checkpoint.
pub(super) fn is_unfunded(
    state: &impl SettlementState,
    view: &LedgerView,
    heads: &LedgerHeads,
    payer: AccountId,
) -> bool {
    let (account, cut) = (view.get_account(payer), state.cut());
    let next_outflow = if cut.get_index(payer) > account.accepted_index {
        Some(cut.get_outflow(payer))
    } else {
        let mut locks = list_missing_locks(state, view, heads, payer).iter();
        locks.find(|lock| is_lock_missing(account, lock)).map(|lock| lock.header().outflow)
    };
    next_outflow > account.seal.as_ref().map(|seal| seal.outflow_limit)
}

fn is_lock_missing(account: &AccountView, lock: &Batch) -> bool {
    lock.header().index > account.accepted_index && !account.has_candidate(lock.header())
}

fn list_missing_locks<'a>(
    state: &'a impl SettlementState,
    view: &LedgerView,
    heads: &LedgerHeads,
    payer: AccountId,
) -> &'a [Arc<Batch>] {
    let account = view.get_account(payer);
    let own_limit = account.compute_outflow_limit(state.cut().get_inflow(payer));
    let outflow_limit = own_limit.max(account.seal.as_ref().map_or(0, |seal| seal.outflow_limit));
    let locks = select_candidates(heads.select_undecided_locks(state, view, payer), outflow_limit);
    if locks.last().is_some_and(|lock| is_lock_missing(account, lock)) { locks } else { &[] }
}

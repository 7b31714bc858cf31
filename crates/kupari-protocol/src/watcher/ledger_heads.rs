//! Compares a node's state with the heads of the ledger's accepted cut.
//!
//! A view has only the index and the outflow of each head. That does not show whether a lock
//! descends from the head, whether the two conflict, or which inflow the ledger counts.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use kupari_types::ledger::{FraudProof, LedgerView};
use kupari_types::{AccountId, Batch, Cut, CutEntry, HeadIndexes, Totals};

use super::SettlementState;
use super::differences::Differences;

/// The latest accepted head of each payer that this process has fetched.
#[derive(Default)]
pub struct LedgerHeads {
    pub(super) entries: BTreeMap<AccountId, CutEntry>,
}

/// The payers whose accepted heads must be fetched first.
#[derive(Debug, thiserror::Error)]
#[error("the accepted heads of {} payers are missing", .0.len())]
pub struct MissingHeads(BTreeSet<AccountId>);

impl MissingHeads {
    /// Returns the `head_indexes` of a query for these heads and for all that are ahead of `cut`.
    pub(super) fn list_head_indexes(&self, cut: &Cut, view: &LedgerView) -> HeadIndexes {
        HeadIndexes::from_view(view, |payer, accepted_index| match self.0.contains(&payer) {
            true => 0,
            false => cut.get_index(payer).min(accepted_index),
        })
    }
}

impl LedgerHeads {
    /// Takes `entries` that the ledger has signed.
    pub fn insert_entries(&mut self, entries: &[CutEntry]) {
        self.entries.extend(entries.iter().map(|entry| (entry.payer(), entry.clone())));
    }

    /// Iterates over the proofs that result from a head and the head or a lock in `state`, with at
    /// most one per payer.
    pub fn iter_conflicts(
        &self,
        state: &impl SettlementState,
    ) -> impl Iterator<Item = (AccountId, FraudProof)> {
        self.entries.iter().filter(|(_, entry)| !entry.head.is_from_ledger()).filter_map(
            |(&payer, entry)| {
                let head_proofs = state.cut().get_entry(payer).into_iter().flat_map(|own| {
                    [
                        FraudProof::ConflictingCertificates([own.head.clone(), entry.head.clone()]),
                        FraudProof::ShrunkTotals(Box::new([own, entry.clone()])),
                    ]
                });
                let lock_proofs = state.get_locks(payer).iter().map(|lock| {
                    FraudProof::DoubleSpend(Box::new([
                        lock.signed().clone(),
                        entry.head.to_signed(),
                    ]))
                });
                Some((payer, head_proofs.chain(lock_proofs).find(FraudProof::has_conflict)?))
            },
        )
    }

    /// Returns the locks of `payer`, without those that a fetched head has decided.
    pub(super) fn select_undecided_locks<'a>(
        &self,
        state: &'a impl SettlementState,
        view: &LedgerView,
        payer: AccountId,
    ) -> &'a [Arc<Batch>] {
        let locks = state.get_locks(payer);
        // An earlier head counts too, or a payer could move its head in every block to hide it.
        let indexes = state.cut().get_index(payer)..=view.get_account(payer).accepted_index;
        let header = self.entries.get(&payer).map(|entry| entry.head.header());
        let Some(header) = header.filter(|header| indexes.contains(&header.index)) else {
            return locks;
        };
        let digest = header.compute_digest();
        let child_index = locks.iter().position(|lock| lock.header().previous == digest);
        &locks[child_index.unwrap_or(locks.len())..]
    }

    /// Returns the payers with payments in `cut` that the ledger of `view` cannot accept: a seal has
    /// omitted them, or they spend inflow that it cannot accept. The other heads merge solvently.
    pub fn find_unsettleable_payers(
        &self,
        state: &impl SettlementState,
        view: &LedgerView,
    ) -> Result<BTreeSet<AccountId>, MissingHeads> {
        self.select_unsettleable_payers(state.cut(), view, &Differences::new(state.cut(), view))
    }

    pub(super) fn select_unsettleable_payers(
        &self,
        cut: &Cut,
        view: &LedgerView,
        differences: &Differences,
    ) -> Result<BTreeSet<AccountId>, MissingHeads> {
        let is_ahead = |payer| cut.get_index(payer) > view.get_account(payer).accepted_index;
        let candidates = differences.iter_payers();
        self.require_heads(
            view,
            candidates.clone().filter(|&payer| !may_extend(cut, view, payer)),
        )?;
        // Only the inflows that differ from those of `cut`.
        let (mut inflows, empty_totals) = (BTreeMap::new(), Totals::default());
        let use_accepted_totals = |inflows: &mut BTreeMap<AccountId, u128>, payer| {
            let totals = self.get_entry(view, payer).map_or(&empty_totals, |entry| &entry.totals);
            for (payee, [own_total, total]) in cut.get_totals(payer).list_differences(totals) {
                let inflow = inflows.entry(payee).or_insert_with(|| cut.get_inflow(payee));
                *inflow = *inflow - u128::from(own_total) + u128::from(total);
            }
        };
        let mut payers = BTreeSet::new();
        for entry in candidates.clone().filter_map(|payer| self.get_entry(view, payer)) {
            let payer = entry.payer();
            if entry.head.header().compute_digest() == *cut.get_head_digest(payer)
                || is_ahead(payer) && cut.get_totals(payer).is_at_least(&entry.totals)
            {
                continue;
            }
            use_accepted_totals(&mut inflows, payer);
            if is_ahead(payer) || !cut.is_monotonic(entry) {
                payers.insert(payer);
            }
        }
        loop {
            let insolvent_payers = Vec::from_iter(candidates.clone().filter(|&payer| {
                let inflow = inflows.get(&payer).copied().unwrap_or_else(|| cut.get_inflow(payer));
                cut.get_outflow(payer) > view.get_account(payer).compute_outflow_limit(inflow)
                    && is_ahead(payer)
                    && !payers.contains(&payer)
            }));
            if insolvent_payers.is_empty() {
                return Ok(payers);
            }
            // Any payee may become insolvent in turn, so one query fetches every head.
            self.require_heads(view, candidates.clone())?;
            insolvent_payers.iter().for_each(|&payer| use_accepted_totals(&mut inflows, payer));
            payers.extend(insolvent_payers);
        }
    }

    /// Forgets the heads of light accounts that `cut` has reached, unless a seal still needs them.
    pub(super) fn remove_reached_heads(&mut self, cut: &Cut, view: &LedgerView) {
        let reached = self.entries.extract_if(AccountId::FIRST_LIGHT.., |&payer, entry| {
            entry.head.header().index <= cut.get_index(payer)
                && may_extend(cut, view, payer)
                && view.get_account(payer).seal.is_none()
        });
        reached.for_each(drop);
    }

    fn get_entry(&self, view: &LedgerView, payer: AccountId) -> Option<&CutEntry> {
        let accepted_index = view.get_account(payer).accepted_index;
        self.entries.get(&payer).filter(|entry| entry.head.header().index == accepted_index)
    }

    fn require_heads(
        &self,
        view: &LedgerView,
        payers: impl Iterator<Item = AccountId>,
    ) -> Result<(), MissingHeads> {
        let missing = BTreeSet::from_iter(payers.filter(|&payer| {
            view.get_account(payer).accepted_index > 0 && self.get_entry(view, payer).is_none()
        }));
        if missing.is_empty() { Ok(()) } else { Err(MissingHeads(missing)) }
    }
}

/// Returns whether `view` is consistent with the accepted head of `payer` being in the chain of `cut`.
pub(super) fn may_extend(cut: &Cut, view: &LedgerView, payer: AccountId) -> bool {
    let account = view.get_account(payer);
    let (index, outflow) = (cut.get_index(payer), cut.get_outflow(payer));
    (index, outflow) == (account.accepted_index, account.accepted_outflow)
        || index > account.accepted_index && outflow >= account.accepted_outflow
}

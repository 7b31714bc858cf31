//! Takes a ledger block together with the ledger's accepted cut.
//!
//! A certificate may be shown only to the ledger, which then releases the inflow in it to a closed
//! account. A member that knew the release but not the inflow would find that account insolvent,
//! and refuse its certified payments for good. So the member observes a block only once its own
//! cut covers the accepted one. The merge is solvent, for the same reason as a checkpoint is.

use kupari_types::ledger::{LedgerUpdate, LedgerView};
use kupari_types::{AccountId, CutEntry};

use super::ancestors::add_locked_batches;
use super::apply::record_advance;
use super::membership::follow_roster;
use super::released::keep_sealed_rows;
use crate::Effect;
use crate::chain::Chain;
use crate::chain::apply::CutChange;
use crate::chain::fetch_queue::list_head_indexes;
use crate::chain::record::ChainRecord;
use crate::step::Step;

/// Returns whether `view` may replace the observed one. One with more accounts waits until the state has them.
pub(crate) fn is_later_view(step: &Step, view: &LedgerView) -> bool {
    let observed = step.state().ledger();
    observed.height < view.height
        && view.may_follow(observed)
        && view.accounts.len() == observed.accounts.len()
}

/// Observes the block of `update`, or asks for the accepted heads that the cut and `update` lack.
pub(crate) fn observe_update(
    step: &mut Step,
    chain: &mut Chain,
    update: &LedgerUpdate,
) -> CutChange {
    let mut change = CutChange::default();
    keep_sealed_rows(step, chain, &update.sealed_rows);
    observe_view(step, chain, &mut change, update);
    change
}

pub(super) fn observe_view(
    step: &mut Step,
    chain: &mut Chain,
    change: &mut CutChange,
    update: &LedgerUpdate,
) {
    let (LedgerUpdate { view, signature, entries, .. }, observed) =
        (update, step.state().ledger().clone());
    if !is_later_view(step, view) {
        return;
    }
    let cut = step.state().cut();
    let is_ahead = |payer: AccountId| view.get_account(payer).accepted_index > cut.get_index(payer);
    let entries: Vec<_> = entries.iter().filter(|entry| is_ahead(entry.payer())).cloned().collect();
    let has_entry = |payer| entries.binary_search_by_key(&payer, CutEntry::payer).is_ok();
    if !view
        .iter_changed_accounts(observed.get_block_id())
        .all(|(it, _)| !is_ahead(it) || has_entry(it))
    {
        return step.effects.push(Effect::FetchLedgerHeads(list_head_indexes(step)));
    }
    if !entries.is_empty() {
        merge_entries(step, chain, change, entries);
    }
    step.record_lazily(match view.has_same_state(&observed) {
        true => ChainRecord::ObserveUnchangedView(view.get_stamp()),
        false if observed.light.count() > 0 => {
            ChainRecord::ObserveViewChanges(view.create_changes(observed.get_block_id()).into())
        }
        false => ChainRecord::ObserveView(view.clone()),
    });
    step.record_lazily(ChainRecord::SetViewSignature(*signature));
    follow_roster(step, chain);
}

/// Records the accepted `entry` of an unsettleable payer, unless the state has it or a later one.
pub(crate) fn keep_accepted_head(step: &mut Step, entry: &CutEntry) {
    let stored = step.state().accepted_heads().get(&entry.payer());
    if stored.is_none_or(|stored| stored.head.header().index < entry.head.header().index) {
        step.record(ChainRecord::KeepAcceptedHead(entry.clone()));
    }
}

/// The ledger's signature makes `entries` valid, so neither certificates nor funds are checked.
fn merge_entries(
    step: &mut Step,
    chain: &mut Chain,
    change: &mut CutChange,
    mut entries: Vec<CutEntry>,
) {
    entries.retain(|entry| !chain.check_entry(step, change, entry));
    let mut batches = Vec::new();
    add_locked_batches(step, &mut entries, &mut batches);
    record_advance(step, chain, change, entries, batches);
}

//! Decides which accepted heads a node must store with a view that shows the end of a seal.
//!
//! A restore of the ledger from that view needs a solvent cut that covers the accepted one. A seal with a
//! quorum of reports omits no certified payment, so the member's own cut is one, once it has the accepted
//! heads that are ahead of it. Only a seal that times out can make the member's own heads unsettleable.

use std::sync::Arc;

use kupari_types::ledger::LedgerView;
use kupari_types::{Cut, HeadIndexes, Membership};

use super::ledger_heads::may_extend;
use crate::MemberState;

/// What a node's committed state can give to a restore of the ledger.
#[derive(Clone)]
pub struct RestoreBase {
    pub(super) cut: Cut,
    /// The latest view whose accepted cut is merged into `cut`.
    pub(super) view: Arc<LedgerView>,
    pub(super) has_unsettleable_payer: bool,
}

impl RestoreBase {
    /// Copies the cut of `state`.
    pub fn new(state: &MemberState) -> Self {
        let (cut, view) = (state.cut().clone(), state.ledger().clone());
        Self { cut, view, has_unsettleable_payer: !state.accepted_heads().is_empty() }
    }

    /// Returns the indexes above which the node must store the members' accepted heads of `view`. `stored` is
    /// the latest view that it has stored.
    pub fn list_head_indexes(
        &self,
        membership: &Membership,
        stored: &LedgerView,
        view: &LedgerView,
    ) -> HeadIndexes {
        let is_usable = self.is_usable(membership, stored, view);
        HeadIndexes::from_view(view, |payer, accepted_index| match payer.is_light() {
            true => accepted_index,
            false if is_usable && payer.index() < self.cut.account_count() => {
                self.cut.get_index(payer)
            }
            false => 0,
        })
    }

    /// Returns whether the ledger of `view` can accept every head of the cut.
    pub fn is_usable(
        &self,
        membership: &Membership,
        stored: &LedgerView,
        view: &LedgerView,
    ) -> bool {
        let window = membership.config.genesis().parameters.closing_window_blocks;
        let may_have_timed_out = |earlier: &LedgerView| {
            let seals = earlier.iter_sealing_accounts().filter_map(|(_, it)| it.seal.as_ref());
            let start_height = seals.map(|it| it.start_height).fold(earlier.height + 1, u64::min);
            start_height.saturating_add(window) <= view.height
        };
        let has_diverged = |payer| {
            self.cut.get_index(payer) >= view.get_account(payer).accepted_index
                && !may_extend(&self.cut, view, payer)
        };
        // The restore of an earlier release takes only a whole cut.
        view.governance.upgrade.is_version_9_active()
            && !self.has_unsettleable_payer
            && [stored, &self.view].into_iter().all(|earlier| {
                let is_same_chain = view.contains_block(earlier.get_block_id())
                    || earlier.contains_block(view.get_block_id());
                is_same_chain && !may_have_timed_out(earlier)
            })
            && !self
                .cut
                .iter_payers()
                .take_while(|it| it.index() < view.accounts.len())
                .any(has_diverged)
    }
}

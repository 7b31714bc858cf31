//! What the member needs to give each deposit one event, whose id a rollback does not change.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::api::Revision;
use crate::state::MemberState;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Deposits {
    /// The sum of the history's deposits, if the next ones must be fetched from the ledger.
    pub reported_total: Option<u128>,
    pub used_totals: UsedTotals,
}

/// The totals that the member's deposits had on the chains that the ledger has discarded. The id of a
/// deposit's event is its total, so only one that repeats such a total needs a suffix.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct UsedTotals {
    /// They are unknown at any other revision, which an earlier version has started.
    pub revision: Revision,
    /// Any total up to this one may be used.
    pub max_unlisted_total: u128,
    pub totals: BTreeSet<u128>,
    /// The highest sums of releases and rewards that the history had on those chains.
    pub max_payout_totals: [u128; 2],
}

impl MemberState {
    /// Returns the sum of the history's deposits, if the next ones must be fetched from the ledger.
    pub(crate) fn get_deposit_backlog(&self) -> Option<u128> {
        self.feed.deposits.reported_total
    }

    pub(crate) fn get_used_totals(&self) -> Option<&UsedTotals> {
        Some(&self.feed.deposits.used_totals).filter(|used| used.revision == self.get_revision())
    }

    /// Returns the suffix of the id of a deposit's event with this `total`. Without one, the id does
    /// not depend on the revision, which a rollback forgets.
    pub(crate) fn get_deposit_revision(&self, total: u128) -> Revision {
        let is_used =
            |used: &UsedTotals| total <= used.max_unlisted_total || used.totals.contains(&total);
        if self.get_used_totals().is_none_or(is_used) { self.get_revision() } else { 0 }
    }

    /// The same for a release, with `kind_index` 0, or a reward, with 1.
    pub(crate) fn get_payout_revision(&self, kind_index: usize, total: u128) -> Revision {
        match self.get_used_totals() {
            Some(used) if total > used.max_payout_totals[kind_index] => 0,
            _ => self.get_revision(),
        }
    }
}

//! What version 7 stored to give each deposit one event, whose id a rollback did not change.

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
}

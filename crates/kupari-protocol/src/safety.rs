//! Decides what the member may sign. The gate signs only the permits that are created here.
//!
//! The module is pure: it reads a [`Voter`], which is the safety-relevant part of the member's
//! state, and uses nothing but `kupari-types`. `kupari-models` checks the same rules exhaustively.
//!
//! # Why no two conflicting headers are certified
//!
//! Two quorums share an honest member. That member endorses only along one [`LockedChain`] per
//! payer, and releases a lock only when a certificate has decided it. If it has lost its locks, it
//! [abstains](Abstention) until none of them can matter.
//!
//! # Why a seal loses no certified payment
//!
//! A seal ends with a quorum of reports, so one comes from an honest endorser of every certified
//! header. That member has stopped endorsing the generation, and reports only once the ledger holds
//! its head and its locks. A seal drops locked skips and everything above them, so a payment is
//! endorsed only once the skip of its session is at or below the head.

mod chains;
mod endorsement;
mod epochs;
mod locked_chain;
mod reduction;
mod released_headers;
mod report;
mod session;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::ledger::LedgerView;
use kupari_types::{AccountId, AccountMap, Cut, Membership};

pub(crate) use self::chains::{are_ordered_chains, is_linked_chain, iter_chains};
pub(crate) use self::endorsement::{ChainValidation, EndorsementPermit, Refusal, Validation};
pub(crate) use self::epochs::Marks;
pub(crate) use self::locked_chain::LockedChain;
pub(crate) use self::reduction::PartialEndorsement;
pub(crate) use self::released_headers::ReleasedHeaders;
pub(crate) use self::report::{MAX_CLAIMED_SEAL_COUNT, ReportPermit, select_candidates};
pub(crate) use self::session::{AncestorPermit, HeaderPermit, Session};

/// The `view_age_ms` of a member without a bound on the ledger's height. Such a view is stale.
pub(crate) const UNKNOWN_VIEW_AGE_MS: u64 = u64::MAX;

/// Returns half the closing window, beyond which a view is stale.
pub(crate) fn compute_max_view_age_ms(membership: &Membership) -> u64 {
    let parameters = &membership.config.genesis().parameters;
    parameters.closing_window_blocks.saturating_mul(parameters.block_interval_ms) / 2
}

/// The state of a member that has found its disks rolled back.
///
/// It cannot know what it endorsed, and no peer can tell it: a Byzantine aggregator may hold its
/// shares in secret. But a header that names a block is younger than that block. So once a payer's
/// head names a block that was produced after the rollback, nothing above that head existed before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Abstention {
    /// The member has yet to ask the ledger for its height.
    AwaitingHeight,
    /// The ledger had this height at some time after the rollback.
    Through(u64),
}

impl Abstention {
    /// Returns whether the member must neither endorse nor report on `payer`.
    /// An account that a later block has opened had no header before.
    pub fn covers(self, cut: &Cut, view: &LedgerView, payer: AccountId) -> bool {
        match self {
            Self::AwaitingHeight => true,
            Self::Through(height) => {
                cut.get_block_height(payer) <= height
                    && view.light.get(payer).is_none_or(|entry| entry.opening_height <= height)
                    && view.governance.admission_heights.get(&payer).is_none_or(|&it| it <= height)
            }
        }
    }
}

/// What the member's votes depend on.
#[derive(Clone, Copy)]
pub(crate) struct Voter<'a> {
    pub membership: &'a Membership,
    pub cut: &'a Cut,
    /// By payer.
    pub locks: &'a AccountMap<LockedChain>,
    /// The latest block that the member has observed. `cut` covers its accepted cut.
    pub view: &'a LedgerView,
    pub view_age_ms: u64,
    pub abstention: Option<Abstention>,
    /// Whether all nodes have restarted, and no quorum has shown yet whether the disks are old.
    pub is_rollback_unchecked: bool,
    pub has_quorum_connected: bool,
    /// Whether `view` lists the key of this node as the member's current one.
    pub has_current_key: bool,
    pub released_headers: &'a ReleasedHeaders,
    /// By payer, the highest index at which a batch may have `RemittanceLayout::Sorted`.
    pub sorted_layout_limits: &'a BTreeMap<AccountId, u64>,
}

impl Voter<'_> {
    /// Returns what the member waits for, if it endorses no payer at present.
    pub fn get_blocker(&self) -> Option<&'static str> {
        // The ledger is named first, because a member with a stale view cannot merge the reported heads.
        if self.view_age_ms == UNKNOWN_VIEW_AGE_MS {
            Some("the ledger's current height")
        } else if self.is_view_stale() {
            Some("a ledger block younger than half the closing window")
        } else if self.is_rollback_unchecked {
            Some("lock reports from a quorum of members")
        } else if !self.has_current_key {
            Some("a ledger block in which this node's key is the member's current one")
        } else {
            None
        }
    }

    /// Returns whether a seal may have started unseen, and could time out before the member reports.
    pub fn is_view_stale(&self) -> bool {
        self.view_age_ms > compute_max_view_age_ms(self.membership)
    }

    fn abstains_on(&self, payer: AccountId) -> bool {
        self.abstention.is_some_and(|abstention| abstention.covers(self.cut, self.view, payer))
    }

    fn get_outflow_limit(&self, payer: AccountId) -> u128 {
        self.view.get_account(payer).compute_outflow_limit(self.cut.get_inflow(payer))
    }
}

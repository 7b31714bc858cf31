//! The challenge windows of accepted cuts, and the numbered settlements that end them.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::ledger::{LedgerView, SettledAccount, SettlementBlock};
use kupari_types::{Cut, Membership, Parameters};

use crate::account::Flows;

/// There may be this many settlements, and [`SETTLEMENTS_PER_INTERVAL`] more per settlement interval
/// since genesis. Each is stored for good, and one member could otherwise cause one per block.
const INITIAL_SETTLEMENT_QUOTA: u64 = 64;
const SETTLEMENTS_PER_INTERVAL: u64 = 8;
/// The most blocks for which the quota delays a settlement.
const MAX_BLOCKS_PER_SETTLEMENT: u64 = 15;

/// Every account after a block in which a cut matured.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MaturedCut {
    /// The block.
    pub block: SettlementBlock,
    /// One entry per member, in member order.
    pub accounts: Vec<SettledAccount>,
}

/// An earlier value of the accepted cut that is in its challenge window.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct PendingCut {
    /// The block that accepted the cut, or 0 for the empty cut.
    pub(crate) checkpoint_height: u64,
    pub(crate) maturity_height: u64,
    pub(crate) flows: Vec<Flows>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct SettlementQueue {
    /// Oldest first.
    pub(crate) pending: VecDeque<PendingCut>,
    /// The number of cuts that have matured.
    pub(crate) count: u64,
    /// The time of the latest settlement. It never decreases, so each day's are consecutive.
    pub(crate) time_ms: u64,
    /// Whether the accepted cut or an account has a change that no pending cut will settle.
    pub(crate) is_window_due: bool,
}

impl SettlementQueue {
    /// Removes and counts the cut whose window ends in the block at `height` and `time_ms`. A block
    /// starts at most one window and all are equally long, so at most one ends.
    pub(crate) fn pop_matured_cut(&mut self, height: u64, time_ms: u64) -> Option<PendingCut> {
        let cut = self.pending.pop_front_if(|cut| cut.maturity_height <= height)?;
        self.count_settlement(time_ms);
        Some(cut)
    }

    /// Counts a settlement in the block at `time_ms`.
    pub(crate) fn count_settlement(&mut self, time_ms: u64) {
        self.count += 1;
        self.time_ms = self.time_ms.max(time_ms);
    }

    /// Starts the window of `accepted` at `height`, if one is due and within the quota. Returns
    /// whether it did.
    pub(crate) fn start_window(
        &mut self,
        membership: &Membership,
        accepted: &Cut,
        checkpoint_height: u64,
        height: u64,
    ) -> bool {
        let parameters = membership.config.genesis().parameters;
        let is_within_quota =
            is_within_quota(&parameters, self.count + self.pending.len() as u64, height);
        if !(is_within_quota && std::mem::take(&mut self.is_window_due)) {
            return false;
        }
        let create_flows = |member| Flows::from_cut(membership, accepted, member);
        self.pending.push_back(PendingCut {
            checkpoint_height,
            maturity_height: height.saturating_add(parameters.challenge_window_blocks),
            flows: membership.registry.accounts().map(create_flows).collect(),
        });
        true
    }
}

/// Returns whether a window may start at `height`, after `window_count` earlier ones.
fn is_within_quota(parameters: &Parameters, window_count: u64, height: u64) -> bool {
    let interval_blocks = parameters.settlement_interval_ms / parameters.block_interval_ms;
    let blocks_per_settlement =
        (interval_blocks / SETTLEMENTS_PER_INTERVAL).clamp(1, MAX_BLOCKS_PER_SETTLEMENT);
    // The second condition serves a ledger that was over the quota before there was one.
    window_count < INITIAL_SETTLEMENT_QUOTA + height / blocks_per_settlement
        || height.is_multiple_of(blocks_per_settlement)
}

/// Returns a block by which the accepted cut of `view` has matured, unless payouts halt.
pub fn compute_max_maturity_height(parameters: &Parameters, view: &LedgerView) -> u64 {
    let window = parameters.challenge_window_blocks;
    // A view does not show the pending cuts, but each block starts at most one window.
    let max_window_count = view.settlement_count + window.min(view.checkpoint_height);
    let mut start_height = view.checkpoint_height;
    while !is_within_quota(parameters, max_window_count, start_height) {
        start_height += 1;
    }
    start_height.saturating_add(window)
}

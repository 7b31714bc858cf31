//! The wallet movements of discarded forks that the restored chain has not repeated yet.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use super::WalletTransfer;
use crate::MemberId;

/// The part of a view that is empty unless a restore has discarded a fork with a settled withdrawal,
/// or with a deposit whose funds the wallet lacks.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DiscardedFunds {
    /// The deposits that wait for their wallets, in execution order.
    pub pending_deposits: Vec<WalletTransfer>,
    /// By member, the total of withdrawals that a discarded fork had settled, while this chain's is less.
    pub withdrawals: BTreeMap<MemberId, u128>,
}

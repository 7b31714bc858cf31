//! The ids of all deposits and credits. None expires, so a repeat is harmless at any time.

use std::collections::HashMap;

use kupari_types::ledger::{TransferKind, WalletTransfer};
use kupari_types::{Digest, MemberId};

use crate::ExecutionError;

/// The number of latest transfers in a view.
const RECENT_TRANSFER_COUNT: usize = 1_024;
/// A member may make this many deposits, and one more per [`BLOCKS_PER_DEPOSIT`] since genesis.
/// That bounds the memory and disk space that its ids take.
const INITIAL_DEPOSIT_QUOTA: u64 = 10_000;
const BLOCKS_PER_DEPOSIT: u64 = 10;

/// Every executed transfer, in execution order.
#[derive(Default)]
pub(crate) struct TransferLog {
    transfers: Vec<WalletTransfer>,
    amounts: HashMap<(MemberId, TransferKind, Digest), u64>,
    deposit_counts: HashMap<MemberId, u64>,
}

impl TransferLog {
    /// Returns the log of `transfers`, without repeats.
    pub(crate) fn new(transfers: impl IntoIterator<Item = WalletTransfer>) -> Self {
        let mut log = Self::default();
        transfers.into_iter().for_each(|transfer| log.insert(transfer));
        log
    }

    /// Returns whether `transfer` may be executed, or `false` if it has been.
    pub(crate) fn validate_transfer(
        &self,
        transfer: &WalletTransfer,
    ) -> Result<bool, ExecutionError> {
        let &WalletTransfer { height, member, kind, id, amount } = transfer;
        let quota = INITIAL_DEPOSIT_QUOTA + height / BLOCKS_PER_DEPOSIT;
        let is_over_quota = kind == TransferKind::Deposit
            && self.deposit_counts.get(&member).is_some_and(|&count| count >= quota);
        match self.amounts.get(&(member, kind, id)) {
            _ if amount == 0 => Err(ExecutionError::ZeroAmount),
            Some(&earlier_amount) if earlier_amount == amount => Ok(false),
            Some(&earlier_amount) => Err(ExecutionError::IdConflict { earlier_amount }),
            None if is_over_quota => {
                Err(ExecutionError::DepositQuotaExceeded { quota, block_count: BLOCKS_PER_DEPOSIT })
            }
            None => Ok(true),
        }
    }

    /// Appends `transfer`, unless its id is known.
    pub(crate) fn insert(&mut self, transfer: WalletTransfer) {
        let WalletTransfer { member, kind, id, amount, .. } = transfer;
        if self.amounts.insert((member, kind, id), amount).is_none() {
            *self.deposit_counts.entry(member).or_default() +=
                u64::from(kind == TransferKind::Deposit);
            self.transfers.push(transfer);
        }
    }

    pub(crate) fn as_slice(&self) -> &[WalletTransfer] {
        &self.transfers
    }

    pub(crate) fn get_recent_transfers(&self) -> &[WalletTransfer] {
        &self.transfers[self.transfers.len().saturating_sub(RECENT_TRANSFER_COUNT)..]
    }
}

//! The ids of all deposits, credits and redemptions. None expires, so a repeat is harmless at any time.

use std::collections::{HashMap, HashSet};

use kupari_types::ledger::{LedgerView, TransferKind, WalletTransfer};
use kupari_types::{AccountId, Digest};

use crate::ExecutionError;

/// The number of latest transfers in a view.
const RECENT_TRANSFER_COUNT: usize = 1_024;
/// A member may make this many deposits, and one more per [`BLOCKS_PER_DEPOSIT`] since genesis.
/// That bounds the memory and disk space that its ids take.
const INITIAL_DEPOSIT_QUOTA: u64 = 10_000;
const BLOCKS_PER_DEPOSIT: u64 = 10;
/// A light account has this fraction of that quota.
const LIGHT_QUOTA_DIVISOR: u64 = 100;

/// Replaces a transfer whose id a restore has lost, so that the length of the log never decreases.
/// No executed transfer has an amount of 0.
const FORGOTTEN_TRANSFER: WalletTransfer = WalletTransfer {
    height: 0,
    member: AccountId(0),
    kind: TransferKind::Credit,
    id: Digest([0; 32]),
    amount: 0,
};

/// Identifies a transfer within one chain.
type TransferKey = (AccountId, TransferKind, Digest);

/// Returns the member, kind and id of `transfer`, which identify it within one chain.
fn get_transfer_key(transfer: &WalletTransfer) -> TransferKey {
    (transfer.member, transfer.kind, transfer.id)
}

/// Returns one entry for each transfer up to `view`, given the known `earlier_transfers`.
pub(crate) fn merge_transfers(
    mut earlier_transfers: Vec<WalletTransfer>,
    view: &LedgerView,
) -> Vec<WalletTransfer> {
    let recent_keys: HashSet<_> = view.recent_transfers.iter().map(get_transfer_key).collect();
    earlier_transfers.retain(|transfer| {
        transfer.height <= view.height && !recent_keys.contains(&get_transfer_key(transfer))
    });
    let earlier_count = (view.transfer_count as usize).saturating_sub(recent_keys.len());
    earlier_transfers.resize(earlier_count.max(earlier_transfers.len()), FORGOTTEN_TRANSFER);
    earlier_transfers.extend(&view.recent_transfers);
    earlier_transfers
}

/// Every executed transfer, in execution order.
#[derive(Default)]
pub(crate) struct TransferLog {
    transfers: Vec<WalletTransfer>,
    amounts: HashMap<(AccountId, TransferKind, Digest), u64>,
    /// The issuer sends every credit, so its ids are unique across members. Earlier releases
    /// executed one id for several members, which is why `amounts` has the member in its key.
    credited_members: HashMap<Digest, AccountId>,
    deposit_counts: HashMap<AccountId, u64>,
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
        let divisor = if member.is_light() { LIGHT_QUOTA_DIVISOR } else { 1 };
        let block_count = BLOCKS_PER_DEPOSIT * divisor;
        let quota = INITIAL_DEPOSIT_QUOTA / divisor + height / block_count;
        let is_over_quota = kind == TransferKind::Deposit
            && self.deposit_counts.get(&member).is_some_and(|&count| count >= quota);
        match self.amounts.get(&(member, kind, id)) {
            _ if amount == 0 => Err(ExecutionError::ZeroAmount),
            Some(&earlier_amount) if earlier_amount == amount => Ok(false),
            Some(&earlier_amount) => Err(ExecutionError::IdConflict { earlier_amount }),
            None if kind == TransferKind::Credit && self.credited_members.contains_key(&id) => {
                Err(ExecutionError::MemberConflict { earlier_member: self.credited_members[&id] })
            }
            None if is_over_quota => {
                Err(ExecutionError::DepositQuotaExceeded { quota, block_count })
            }
            None => Ok(true),
        }
    }

    /// Returns whether an executed transfer has taken `id` for `member` and `kind`.
    pub(crate) fn is_used(&self, member: AccountId, kind: TransferKind, id: Digest) -> bool {
        match kind {
            TransferKind::Deposit | TransferKind::Redemption => {
                self.amounts.contains_key(&(member, kind, id))
            }
            TransferKind::Credit => self.credited_members.contains_key(&id),
        }
    }

    /// Appends `transfer`, unless its id is known.
    pub(crate) fn insert(&mut self, transfer: WalletTransfer) {
        let WalletTransfer { member, kind, id, amount, .. } = transfer;
        if transfer == FORGOTTEN_TRANSFER {
            self.transfers.push(transfer);
        } else if self.amounts.insert((member, kind, id), amount).is_none() {
            match kind {
                TransferKind::Deposit => *self.deposit_counts.entry(member).or_default() += 1,
                TransferKind::Credit => _ = self.credited_members.insert(id, member),
                TransferKind::Redemption => {}
            }
            self.transfers.push(transfer);
        }
    }

    pub(crate) fn count_forgotten_ids(&self) -> u64 {
        self.transfers.iter().filter(|&transfer| *transfer == FORGOTTEN_TRANSFER).count() as u64
    }

    pub(crate) fn as_slice(&self) -> &[WalletTransfer] {
        &self.transfers
    }

    pub(crate) fn get_recent_transfers(&self) -> &[WalletTransfer] {
        &self.transfers[self.transfers.len().saturating_sub(RECENT_TRANSFER_COUNT)..]
    }
}

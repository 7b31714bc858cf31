//! Executes as much of a discarded deposit as its wallet still funds.
//!
//! Only deposits take funds from a wallet. So that part brings `deposited` up to its value in the
//! fork, and every payment of the fork is funded. The part gets a derived id. The remainder keeps the
//! deposit's id, and stays pending.

use std::collections::{HashMap, HashSet};

use kupari_types::ledger::{TransferKind, WalletTransfer};
use kupari_types::{Digest, Domain, MemberId};

use super::derive_deposit_id;
use crate::Contract;
use crate::transfers::{TransferKey, get_transfer_key};

impl Contract {
    /// Returns the amount of the executed or pending deposit with the member and id of `deposit`.
    pub(super) fn find_deposit_amount(&self, deposit: &WalletTransfer) -> Option<u64> {
        let find_pending = || self.state.restore.find_pending_transfer(deposit).map(|it| it.amount);
        (self.transfers.find_amount(deposit).or_else(find_pending))
            .filter(|_| deposit.kind == TransferKind::Deposit)
    }

    /// Returns the remainder of `transfer` if it repeats a deposit that was split, or else `transfer`.
    pub(super) fn subtract_parts(&self, transfer: WalletTransfer) -> WalletTransfer {
        let remainder = self.find_deposit_amount(&transfer).filter(|&remainder| {
            remainder < transfer.amount
                && self.sum_parts(transfer) == u128::from(transfer.amount - remainder)
        });
        WalletTransfer { amount: remainder.unwrap_or(transfer.amount), ..transfer }
    }

    /// Returns the sum of the parts of `deposit`.
    fn sum_parts(&self, deposit: WalletTransfer) -> u128 {
        sum_amounts(&list_parts(deposit, |part| self.find_deposit_amount(part)))
    }

    /// Returns the amount that the deposit with the member and id of `deposit` had before any split.
    fn find_deposit_total(&self, deposit: WalletTransfer) -> Option<u64> {
        (u128::from(self.find_deposit_amount(&deposit)?) + self.sum_parts(deposit)).try_into().ok()
    }

    /// Returns the keys of the deposits in `fork_transfers` that this chain has too, and of their parts.
    /// Either chain may have split such a deposit, or given it a derived id.
    pub(super) fn collect_shared_deposit_keys(
        &self,
        fork_transfers: &[WalletTransfer],
        fork_height: u64,
    ) -> HashSet<TransferKey> {
        let deposits = fork_transfers.iter().filter(|it| it.kind == TransferKind::Deposit);
        let fork_amounts: HashMap<_, _> =
            deposits.clone().map(|it| (get_transfer_key(it), it.amount)).collect();
        let own_transfers = self.transfers.as_slice().iter().rev();
        let unshared_keys: HashSet<_> =
            own_transfers.take_while(|it| it.height >= fork_height).map(get_transfer_key).collect();
        let find_fork_amount = |part: &WalletTransfer| {
            let key = get_transfer_key(part);
            let common_amount =
                self.transfers.find_amount(part).filter(|_| !unshared_keys.contains(&key));
            fork_amounts.get(&key).copied().or(common_amount)
        };
        let list_fork_parts = |deposit: WalletTransfer| {
            let amount = find_fork_amount(&deposit).unwrap_or(0);
            [vec![WalletTransfer { amount, ..deposit }], list_parts(deposit, find_fork_amount)]
                .concat()
        };
        let mut shared_keys = HashSet::new();
        for &deposit in deposits {
            let Some(own_amount) = self.find_deposit_amount(&deposit) else { continue };
            let derive_deposit =
                |amount| WalletTransfer { id: derive_deposit_id(deposit.id, amount), ..deposit };
            let (own_total, parts) = (self.find_deposit_total(deposit), list_fork_parts(deposit));
            if let Ok(total) = u64::try_from(sum_amounts(&parts))
                && [own_total, self.find_deposit_total(derive_deposit(total))]
                    .contains(&Some(total))
            {
                shared_keys.extend(parts.iter().map(get_transfer_key));
            }
            // The fork has a derived id for a deposit of this chain whose id it used with another amount.
            for amount in
                own_total.into_iter().chain([own_amount]).filter(|&it| it != deposit.amount)
            {
                let parts = list_fork_parts(derive_deposit(amount));
                if sum_amounts(&parts) == u128::from(amount) {
                    shared_keys.extend(parts.iter().map(get_transfer_key));
                } else if parts[0].amount == amount {
                    shared_keys.insert(get_transfer_key(&parts[0]));
                }
            }
        }
        shared_keys
    }

    /// Returns a deposit of `amount` with the first unused id that is derived from that of `deposit`.
    pub(super) fn create_part(&self, deposit: &WalletTransfer, amount: u64) -> WalletTransfer {
        let mut parts = iter_part_keys(WalletTransfer { amount, ..*deposit });
        parts.find(|part| self.find_deposit_amount(part).is_none()).expect("the ids do not end")
    }

    /// Splits the pending deposits of each member whose wallet and discarded withdrawals cannot fund them all.
    pub(super) fn split_unfunded_deposits(&mut self) {
        for member in self.committee.members() {
            let wallet = self.state.accounts[member.index()].wallet;
            let funds = wallet + self.sum_discarded_withdrawals(member);
            if self.sum_pending_deposits(member) > funds {
                // With an empty wallet, the member cannot cause further splits by small deposits.
                self.split_deposit_at(member, wallet);
                self.split_deposit_at(member, funds);
            }
        }
    }

    /// Makes the first pending deposits of `member` add up to exactly `funds`.
    fn split_deposit_at(&mut self, member: MemberId, mut funds: u128) {
        let unfunded = self.iter_pending_deposits(member).find(|(_, deposit)| {
            funds.checked_sub(deposit.amount.into()).map(|rest| funds = rest).is_none()
        });
        if let Some((index, deposit)) = unfunded.filter(|_| funds > 0) {
            let part = self.create_part(deposit, funds as u64);
            let transfers = &mut self.state.restore.pending_transfers;
            transfers[index].amount -= part.amount;
            transfers.insert(index, part);
        }
    }
}

/// Returns the parts of `deposit` that `find_amount` knows, each of which may have been split again.
fn list_parts(
    deposit: WalletTransfer,
    find_amount: impl Fn(&WalletTransfer) -> Option<u64>,
) -> Vec<WalletTransfer> {
    let (mut parts, mut deposits) = (Vec::new(), vec![deposit]);
    while let Some(deposit) = deposits.pop() {
        for part in iter_part_keys(deposit) {
            let Some(amount) = find_amount(&part) else { break };
            parts.push(WalletTransfer { amount, ..part });
            deposits.push(part);
        }
    }
    parts
}

fn sum_amounts(transfers: &[WalletTransfer]) -> u128 {
    transfers.iter().map(|it| u128::from(it.amount)).sum()
}

/// Iterates over copies of `deposit` with the ids of its first, second and later parts.
fn iter_part_keys(deposit: WalletTransfer) -> impl Iterator<Item = WalletTransfer> {
    (0u32..).map(move |index| WalletTransfer {
        id: Digest::compute(Domain::DepositId, &(deposit.id, index)),
        ..deposit
    })
}

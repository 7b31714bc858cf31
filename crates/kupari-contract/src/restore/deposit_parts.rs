//! Executes as much of a discarded deposit as its wallet still funds.
//!
//! Only deposits take funds from a wallet. So that part brings `deposited` up to its value in the
//! fork, and every payment of the fork is funded. The part gets a derived id. The remainder keeps the
//! deposit's id, and stays pending.

use kupari_types::ledger::{TransferKind, WalletTransfer};
use kupari_types::{Digest, Domain, MemberId};

use crate::Contract;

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

    /// Returns the sum of the parts of `deposit`, each of which may have been split again.
    fn sum_parts(&self, deposit: WalletTransfer) -> u128 {
        let (mut sum, mut deposits) = (0, vec![deposit]);
        while let Some(deposit) = deposits.pop() {
            for part in iter_part_keys(deposit) {
                let Some(amount) = self.find_deposit_amount(&part) else { break };
                sum += u128::from(amount);
                deposits.push(part);
            }
        }
        sum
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

/// Iterates over copies of `deposit` with the ids of its first, second and later parts.
fn iter_part_keys(deposit: WalletTransfer) -> impl Iterator<Item = WalletTransfer> {
    (0u32..).map(move |index| WalletTransfer {
        id: Digest::compute(Domain::DepositId, &(deposit.id, index)),
        ..deposit
    })
}

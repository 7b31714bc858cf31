//! Each member's deposits, for a member whose feed lacks some that no view lists any more, and the
//! ids of its transfers.

use std::sync::Arc;

use kupari_types::Membership;
use kupari_types::ledger::api::{
    DepositList, DepositQuery, DepositTotal, MAX_DEPOSIT_LIMIT, TransferIdList, TransferIdQuery,
};
use kupari_types::ledger::{LedgerView, TransferKind, WalletTransfer};

/// The deposits in a prefix of [`Contract::transfers`](crate::Contract::transfers). A clone shares them.
#[derive(Clone, Default)]
pub struct DepositIndex {
    transfer_count: usize,
    /// By member, oldest first.
    deposits: Vec<Arc<Vec<DepositTotal>>>,
    /// The deposits and credits by member, oldest first.
    transfers: Vec<Arc<Vec<WalletTransfer>>>,
}

impl DepositIndex {
    /// Adds the new ones of `transfers`, which are all up to `view`.
    pub fn extend(
        &mut self,
        membership: &Membership,
        view: &LedgerView,
        transfers: &[WalletTransfer],
    ) {
        self.deposits.resize_with(membership.registry.account_count(), Arc::default);
        let transfers = &transfers[std::mem::replace(&mut self.transfer_count, transfers.len())..];
        self.transfers.resize_with(self.deposits.len(), Arc::default);
        for transfer in transfers {
            Arc::make_mut(&mut self.transfers[transfer.member.index()]).push(*transfer);
        }
        let is_deposit = |transfer: &&WalletTransfer| transfer.kind == TransferKind::Deposit;
        let mut known_totals = Vec::from_iter(membership.registry.accounts().map(|member| {
            let opening_deposit =
                membership.registry.find_record(member).map_or(0, |it| it.deposit_minor);
            self.get_total(member.index()) + u128::from(opening_deposit)
        }));
        for deposit in transfers.iter().filter(is_deposit) {
            known_totals[deposit.member.index()] += u128::from(deposit.amount);
        }
        // Only a transfer whose id a restore has lost has the amount 0.
        let forgotten_index = transfers.iter().position(|transfer| transfer.amount == 0);
        let (earlier, later) = transfers.split_at(forgotten_index.unwrap_or(0));
        for deposit in earlier.iter().filter(is_deposit) {
            self.add_deposit(deposit.member.index(), deposit.amount.into(), deposit.height);
        }
        for (index, account) in view.accounts.iter().enumerate() {
            self.add_deposit(index, account.deposited.saturating_sub(known_totals[index]), 0);
        }
        for deposit in later.iter().filter(is_deposit) {
            self.add_deposit(deposit.member.index(), deposit.amount.into(), deposit.height);
        }
    }

    fn get_total(&self, member_index: usize) -> u128 {
        self.deposits[member_index].last().map_or(0, |deposit| deposit.total)
    }

    fn add_deposit(&mut self, member_index: usize, amount: u128, height: u64) {
        if amount > 0 {
            let total = self.get_total(member_index) + amount;
            Arc::make_mut(&mut self.deposits[member_index]).push(DepositTotal { total, height });
        }
    }

    /// Answers `query`, unless its member is out of range.
    pub fn list_deposits(&self, query: DepositQuery) -> Option<DepositList> {
        let deposits = self.deposits.get(query.member.index())?;
        let start = deposits.partition_point(|deposit| deposit.total <= query.after_total);
        let page = deposits[start..].iter().take(MAX_DEPOSIT_LIMIT).copied();
        let deposits = page.take_while(|deposit| deposit.height <= query.block_height).collect();
        Some(DepositList { query, deposits })
    }

    /// Answers `query`, unless its member is out of range.
    pub fn list_transfer_ids(&self, query: TransferIdQuery) -> Option<TransferIdList> {
        let transfers = self.transfers.get(query.member.index())?.iter();
        let selected = transfers.filter(|transfer| transfer.amount == query.amount);
        let ids = selected.map(|transfer| (transfer.kind, transfer.id)).collect();
        Some(TransferIdList { query, ids })
    }
}

#[cfg(test)]
mod tests {
    use kupari_types::testing::TestNetwork;
    use kupari_types::{AccountId, Digest};

    use super::*;

    #[test]
    fn forgotten_deposits_are_one_sum_between_the_known_ones() {
        let (membership, mut index) =
            (TestNetwork::new(4, 100).membership, DepositIndex::default());
        let transfers = [
            (1, TransferKind::Deposit, 1),
            (0, TransferKind::Credit, 0),
            (5, TransferKind::Credit, 9),
            (6, TransferKind::Deposit, 300),
            (7, TransferKind::Deposit, 4_000),
        ]
        .map(|(height, kind, amount)| WalletTransfer {
            height,
            member: AccountId(0),
            kind,
            id: Digest::default(),
            amount,
        });
        let mut view = LedgerView::from_genesis(&membership);
        for (transfer_count, amount) in [(4, 321), (5, 4_000), (5, 0)] {
            view.accounts[0].deposited += amount;
            index.extend(&membership, &view, &transfers[..transfer_count]);
        }
        let list_totals = |member, after_total, block_height| {
            let query = DepositQuery {
                member: AccountId(member),
                after_total,
                block_run_id: 0,
                block_height,
            };
            let list = index.list_deposits(query)?;
            Some(Vec::from_iter(list.deposits.iter().map(|deposit| deposit.total)))
        };
        assert_eq!(list_totals(0, 0, 7), Some(vec![1, 21, 321, 4_321]));
        assert_eq!(list_totals(0, 1, 6), Some(vec![21, 321]));
        assert_eq!((list_totals(1, 0, 7), list_totals(4, 0, 7)), (Some(Vec::new()), None));
    }
}

//! Each member's deposits, for a member whose feed lacks some that no view lists any more, and the
//! ids of its transfers.

use std::collections::BTreeMap;
use std::sync::Arc;

use kupari_types::ledger::api::{
    DepositList, DepositQuery, DepositTotal, MAX_DEPOSIT_LIMIT, TransferIdList, TransferIdQuery,
};
use kupari_types::ledger::{BlockId, LedgerView, TransferKind, WalletTransfer};
use kupari_types::{AccountId, AccountMap, Membership};

/// The deposits in a prefix of [`Contract::transfers`](crate::Contract::transfers). A clone shares them.
#[derive(Clone, Default)]
pub struct DepositIndex {
    transfer_count: usize,
    /// The block of the latest view.
    block: BlockId,
    /// Oldest first.
    deposits: AccountMap<Arc<Vec<DepositTotal>>>,
    /// The deposits and credits, oldest first.
    transfers: AccountMap<Arc<Vec<WalletTransfer>>>,
}

impl DepositIndex {
    /// Adds the new ones of `transfers`, which are all up to `view`.
    pub fn extend(
        &mut self,
        membership: &Membership,
        view: &LedgerView,
        transfers: &[WalletTransfer],
    ) {
        let account_count = membership.registry.account_count();
        self.deposits.members_mut().resize_with(account_count, Arc::default);
        self.transfers.members_mut().resize_with(account_count, Arc::default);
        let transfers = &transfers[std::mem::replace(&mut self.transfer_count, transfers.len())..];
        for transfer in transfers {
            Arc::make_mut(&mut self.transfers[transfer.member]).push(*transfer);
        }
        let is_deposit = |transfer: &&WalletTransfer| transfer.kind == TransferKind::Deposit;
        let changed =
            view.iter_changed_accounts(std::mem::replace(&mut self.block, view.get_block_id()));
        let mut unknown_totals = BTreeMap::from_iter(changed.map(|(id, account)| {
            let member_deposit = membership.registry.find_record(id).map(|it| it.deposit_minor);
            let opening_deposit =
                member_deposit.or(view.light.get(id).map(|it| it.record.deposit_minor));
            let known_total = self.get_total(id) + u128::from(opening_deposit.unwrap_or(0));
            (id, account.deposited.saturating_sub(known_total))
        }));
        for deposit in transfers.iter().filter(is_deposit) {
            let total = unknown_totals.entry(deposit.member).or_default();
            *total = total.saturating_sub(deposit.amount.into());
        }
        // Only a transfer whose id a restore has lost has the amount 0.
        let forgotten_index = transfers.iter().position(|transfer| transfer.amount == 0);
        let (earlier, later) = transfers.split_at(forgotten_index.unwrap_or(0));
        for deposit in earlier.iter().filter(is_deposit) {
            self.add_deposit(deposit.member, deposit.amount.into(), deposit.height);
        }
        unknown_totals.into_iter().for_each(|(account, total)| self.add_deposit(account, total, 0));
        for deposit in later.iter().filter(is_deposit) {
            self.add_deposit(deposit.member, deposit.amount.into(), deposit.height);
        }
    }

    fn get_total(&self, account: AccountId) -> u128 {
        self.deposits[account].last().map_or(0, |deposit| deposit.total)
    }

    fn add_deposit(&mut self, account: AccountId, amount: u128, height: u64) {
        if amount > 0 {
            let total = self.get_total(account) + amount;
            Arc::make_mut(&mut self.deposits[account]).push(DepositTotal { total, height });
        }
    }

    /// Answers `query`, unless its member is out of range.
    pub fn list_deposits(&self, query: DepositQuery) -> Option<DepositList> {
        let deposits = self.deposits.get(query.member)?;
        let start = deposits.partition_point(|deposit| deposit.total <= query.after_total);
        let page = deposits[start..].iter().take(MAX_DEPOSIT_LIMIT).copied();
        let deposits = page.take_while(|deposit| deposit.height <= query.block_height).collect();
        Some(DepositList { query, deposits })
    }

    /// Answers `query`, unless its member is out of range.
    pub fn list_transfer_ids(&self, query: TransferIdQuery) -> Option<TransferIdList> {
        let transfers = self.transfers.get(query.member)?.iter();
        let selected = transfers.filter(|transfer| transfer.amount == query.amount);
        let ids = selected.map(|transfer| (transfer.kind, transfer.id)).collect();
        Some(TransferIdList { query, ids })
    }
}

#[cfg(test)]
mod tests {
    use kupari_types::Digest;
    use kupari_types::testing::TestNetwork;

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

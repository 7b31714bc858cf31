//! The permanent record of settlements. No rule reads it; members build statements from it.
//!
//! A file is written before the block that it belongs to is committed, and is read only by a chain
//! that contains that block.
//!
//! A settlement with a missing or damaged file is left out of every answer. The sums are
//! cumulative, so a member that has no copy of it gets one statement for it and the next. If it is the
//! latest, the ledger settles again, because an idle network has no next one.

use std::path::{Path, PathBuf};

use anyhow::Result;
use kupari_contract::{ExecutedBlock, MaturedCut};
use kupari_types::ledger::api::SettlementQuery;
use kupari_types::ledger::{
    LedgerView, MAX_DAILY_LIMIT, MAX_PAIRED_SETTLEMENT_LIMIT, MAX_SETTLEMENT_LIMIT, SettledPair,
    Settlement, SettlementList,
};
use kupari_types::{Committee, Cut, MemberId, Totals};

use crate::block_files::BlockFiles;

/// Each payer's next sequence number and totals in an accepted cut.
type CutTotals = Vec<(u64, Totals)>;

/// Holds `HEIGHT.cut` for each block that accepted a cut with a window, and `NUMBER.settlement`.
#[derive(Clone)]
pub(crate) struct SettlementDirectory(BlockFiles);

impl SettlementDirectory {
    pub(crate) fn new(path: PathBuf) -> Self {
        Self(BlockFiles::new(path))
    }

    pub(crate) fn get_path(&self) -> &Path {
        &self.0.directory
    }

    /// Durably records the cut whose window `executed` started and the one that it matured, if any.
    pub(crate) fn record_block(
        &self,
        committee: &Committee,
        executed: &ExecutedBlock,
        accepted: &Cut,
    ) -> Result<()> {
        if executed.has_started_window {
            let height = executed.view.checkpoint_height;
            let get_chain =
                |payer| (accepted.get_next_sequence(payer), accepted.get_totals(payer).clone());
            let chains: Vec<_> = committee.members().map(get_chain).collect();
            self.0.write_file(&format!("{height}.cut"), &executed.view, &chains)?;
        }
        match &executed.matured {
            Some(cut) => {
                self.0.write_file(&format!("{}.settlement", cut.block.number), &executed.view, cut)
            }
            None => Ok(()),
        }
    }

    /// Answers `query`, whose member is in range, from the settlements up to `view`.
    pub(crate) fn read_settlements(
        &self,
        query: &SettlementQuery,
        view: &LedgerView,
    ) -> Result<SettlementList> {
        let member = MemberId(query.member);
        let max_limit = if query.is_daily { MAX_DAILY_LIMIT } else { MAX_SETTLEMENT_LIMIT };
        let limit =
            query.limit.min(if query.with_pairs { MAX_PAIRED_SETTLEMENT_LIMIT } else { max_limit });
        let (mut number, mut before_ms) = (query.last.min(view.settlement_count), query.before_ms);
        let mut settlements = Vec::new();
        while (settlements.len() as u64) < limit {
            if let Some(time_ms) = before_ms {
                number = self.count_settlements_before(view, time_ms, number)?;
            }
            let Some(MaturedCut { block, accounts }) = self.find_matured_cut(view, number)? else {
                break;
            };
            number = block.number - 1;
            let mut pairs = Vec::new();
            if query.with_pairs {
                let Some(chains) = self.read_cut_totals(view, block.checkpoint_height)? else {
                    continue;
                };
                pairs = SettledPair::list_from_chains(&chains, member);
            }
            settlements.push(Settlement { block, account: accounts[member.index()], pairs });
            before_ms = query.is_daily.then(|| block.get_day_start_ms());
        }
        Ok(SettlementList { query: *query, settlements })
    }

    /// Returns whether a file of the latest settlement of `view` is missing or damaged.
    pub(crate) fn is_latest_lost(&self, view: &LedgerView) -> Result<bool> {
        let name = format!("{}.settlement", view.settlement_count);
        match self.0.read_file::<MaturedCut>(&name, view)? {
            Some(cut) => Ok(self.read_cut_totals(view, cut.block.checkpoint_height)?.is_none()),
            None => Ok(view.settlement_count > 0),
        }
    }

    fn read_cut_totals(&self, view: &LedgerView, height: u64) -> Result<Option<CutTotals>> {
        self.0.read_file(&format!("{height}.cut"), view)
    }

    /// Removes what the blocks of `fork` from `fork_height` on have recorded without a block id.
    pub(crate) fn remove_fork(&self, fork: &LedgerView, fork_height: u64) -> Result<()> {
        for height in fork_height..=fork.checkpoint_height {
            self.0.remove_legacy_file::<CutTotals>(&format!("{height}.cut"), fork)?;
        }
        let mut last_number = fork.settlement_count;
        while let Some(MaturedCut { block, .. }) = self.find_matured_cut(fork, last_number)?
            && block.height >= fork_height
        {
            self.0
                .remove_legacy_file::<MaturedCut>(&format!("{}.settlement", block.number), fork)?;
            last_number = block.number - 1;
        }
        Ok(std::fs::File::open(self.get_path())?.sync_all()?)
    }

    /// Removes what the block after `view` has recorded without a block id.
    pub(crate) fn remove_uncommitted_block(&self, view: &LedgerView) -> Result<()> {
        let (height, number) = (view.height + 1, view.settlement_count + 1);
        self.0.remove_legacy_file::<CutTotals>(&format!("{height}.cut"), view)?;
        self.0.remove_legacy_file::<MaturedCut>(&format!("{number}.settlement"), view)
    }

    /// Returns how many of the first `count` settlements are before `time_ms`. Their times never
    /// decrease, so this is a binary search.
    fn count_settlements_before(&self, view: &LedgerView, time_ms: u64, count: u64) -> Result<u64> {
        let (mut low, mut high) = (0, count);
        while low < high {
            let middle = (low + high).div_ceil(2);
            if self.find_matured_cut(view, middle)?.is_none_or(|cut| cut.block.time_ms < time_ms) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        Ok(low)
    }

    /// Returns the latest intact settlement up to `last_number`.
    fn find_matured_cut(&self, view: &LedgerView, last_number: u64) -> Result<Option<MaturedCut>> {
        let read_cut = |number| self.0.read_file(&format!("{number}.settlement"), view).transpose();
        (1..=last_number).rev().find_map(read_cut).transpose()
    }
}

#[cfg(test)]
mod tests {
    use kupari_contract::{AuthenticatedTransaction, Contract};
    use kupari_types::ledger::{DAY_MS, SettlementBlock, SignedTransaction, Transaction};
    use kupari_types::testing::TestNetwork;

    use super::*;

    #[test]
    fn daily_list_has_the_last_settlement_of_each_day() {
        let directory = tempfile::tempdir().unwrap();
        let settlements = SettlementDirectory::new(directory.path().into());
        let times_ms = [5, DAY_MS - 1, DAY_MS, DAY_MS, DAY_MS + 7, 4 * DAY_MS, 5 * DAY_MS - 1];
        let genesis_view = LedgerView::from_genesis(&TestNetwork::new(4, 0).committee);
        let view = LedgerView { settlement_count: times_ms.len() as u64, ..genesis_view };
        for (number, time_ms) in (1..).zip(times_ms) {
            let block_digest = Default::default();
            let block = SettlementBlock {
                number,
                height: number,
                time_ms,
                block_digest,
                checkpoint_height: 0,
            };
            let cut = MaturedCut { block, accounts: vec![Default::default()] };
            settlements.0.write_file(&format!("{number}.settlement"), &view, &cut).unwrap();
        }
        let list_numbers = |before_ms, limit| -> Vec<u64> {
            let query = SettlementQuery {
                last: u64::MAX,
                limit,
                is_daily: true,
                before_ms,
                ..Default::default()
            };
            let list = settlements.read_settlements(&query, &view).unwrap();
            list.settlements.iter().map(|settlement| settlement.block.number).collect()
        };
        assert_eq!(list_numbers(None, 10), [7, 5, 2]);
        assert_eq!(list_numbers(None, 2), [7, 5]);
        assert_eq!(list_numbers(Some(3 * DAY_MS), 10), [5, 2]);
        assert_eq!(list_numbers(Some(DAY_MS), 10), [2]);
        assert_eq!(list_numbers(Some(0), 10), [0; 0]);
    }

    #[test]
    fn overlapping_windows_give_each_settlement_its_own_cut() {
        let (network, directory) = (TestNetwork::new(4, 100), tempfile::tempdir().unwrap());
        let (committee, settlements) =
            (&network.committee, SettlementDirectory::new(directory.path().into()));
        let (mut contract, mut cut) =
            (Contract::new(committee.clone(), network.ledger_keys.clone()), Cut::new(committee));
        let (payer, payee) = (MemberId(0), MemberId(1));
        let mut balances = Vec::new();
        for height in 1..=8 {
            let mut transactions = Vec::new();
            if height <= 3 {
                network.pay(&mut cut, payer, &[(payee, 10), (committee.ledger_payee(), 1)]);
                let entries = cut.get_entry(payer).into_iter().collect();
                let checkpoint = Transaction::SubmitCheckpoint { entries, locks: Vec::new() };
                let signed = SignedTransaction::sign(
                    committee,
                    payer,
                    network.keys[0].as_ref(),
                    0,
                    checkpoint,
                );
                transactions.push(AuthenticatedTransaction::new(committee, signed).unwrap());
            }
            let executed = contract.execute_block(height, transactions);
            settlements.record_block(committee, &executed, contract.accepted_cut()).unwrap();
            balances.push(executed.view.get_account(payer).settled);
        }
        assert_eq!(contract.create_view().settlement_count, 3);

        let read_settlement = |member: MemberId, last| {
            let query = SettlementQuery {
                member: member.0,
                last,
                limit: 1,
                with_pairs: true,
                ..Default::default()
            };
            settlements
                .read_settlements(&query, &contract.create_view())
                .unwrap()
                .settlements
                .remove(0)
        };
        for number in 1..=3 {
            let Settlement { block, account, pairs } = read_settlement(payer, number);
            assert_eq!(
                (block.number, block.checkpoint_height, block.height),
                (number, number, number + 4)
            );
            assert_eq!(account.compute_balance(), balances[block.height as usize - 1]);
            assert_eq!([pairs[1].sent, pairs[4].sent], [10 * number, number]);
            let expected =
                SettledPair { next_sequence: 1 + 2 * number, received: 10 * number, sent: 0 };
            assert_eq!(read_settlement(payee, number).pairs[0], expected);
        }
        // A file of a block that is not committed is never served.
        let query = SettlementQuery { last: u64::MAX, limit: 10, ..Default::default() };
        let view = LedgerView { settlement_count: 2, ..contract.create_view() };
        assert_eq!(settlements.read_settlements(&query, &view).unwrap().settlements.len(), 2);
    }
}

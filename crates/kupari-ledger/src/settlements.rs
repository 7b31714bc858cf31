//! The permanent record of settlements. No rule reads it; members build statements from it.
//!
//! A file is written before the block that it belongs to is committed, and is read only by a chain
//! that contains that block.
//!
//! A settlement with a missing or damaged file is left out of every answer. The sums are
//! cumulative, so a member that has no copy of it gets one statement for it and the next. If it is the
//! latest, the ledger settles again, because an idle network has no next one. A settlement that was left out
//! for a member stays so, even if its file returns, because a rollback must not split that statement.

use std::collections::BTreeSet;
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

/// Holds `HEIGHT.cut` for each block that accepted a cut with a window, `NUMBER.settlement`, and
/// `MEMBER.omitted` with the numbers that were left out for that member.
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
        let omitted_numbers = match query.with_pairs {
            true => self.read_omitted_numbers(view, query.member)?,
            false => BTreeSet::new(),
        };
        let mut settlements = Vec::new();
        while (settlements.len() as u64) < limit {
            if let Some(time_ms) = before_ms {
                number = self.count_settlements_before(view, time_ms, number)?;
            }
            let Some(MaturedCut { block, accounts }) = self.find_matured_cut(view, number)? else {
                break;
            };
            number = block.number - 1;
            if omitted_numbers.contains(&block.number) {
                continue;
            }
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

    /// Durably records the settlements that `list` leaves out below one that it has, if its member
    /// builds statements from it.
    pub(crate) fn record_omissions(&self, list: &SettlementList, view: &LedgerView) -> Result<()> {
        let mut numbers = collect_omitted_numbers(list);
        if numbers.is_empty() {
            return Ok(());
        }
        numbers.extend(self.read_omitted_numbers(view, list.query.member)?);
        self.0.write_file(&format!("{}.omitted", list.query.member), view, &numbers)
    }

    fn read_omitted_numbers(&self, view: &LedgerView, member: u16) -> Result<BTreeSet<u64>> {
        Ok(self.0.read_file(&format!("{member}.omitted"), view)?.unwrap_or_default())
    }

    /// Returns the latest block that accepted the matured cut of `view`, if its file is intact.
    pub(crate) fn find_matured_height(&self, view: &LedgerView) -> Result<Option<u64>> {
        let mut heights = BTreeSet::new();
        for entry in std::fs::read_dir(self.get_path())? {
            let name = entry?.file_name();
            let parts = name.to_str().and_then(|name| name.split_once(".cut"));
            heights.extend(parts.and_then(|(height, _)| height.parse::<u64>().ok()));
        }
        let matured = view.accounts.iter().map(|it| (it.settled_next_sequence, it.settled_outflow));
        let mut matured_height = None;
        for height in heights.into_iter().rev() {
            let Some(chains) = self.read_cut_totals(view, height)? else { continue };
            let stored = chains.iter().map(|(next_sequence, totals)| {
                (*next_sequence, totals.iter().map(|(_, total)| u128::from(total)).sum::<u128>())
            });
            // A seal can raise a `next_sequence` in a later version of the same file.
            if stored.clone().zip(matured.clone()).all(
                |((next_sequence, outflow), (min_sequence, settled_outflow))| {
                    next_sequence >= min_sequence && outflow == settled_outflow
                },
            ) {
                matured_height = Some(height);
            }
            // Accepted cuts only grow, so the search ends at the first that is not larger.
            if stored.le(matured.clone()) {
                break;
            }
        }
        Ok(matured_height)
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

/// Returns the numbers that a statement from `list` covers in addition to its own.
fn collect_omitted_numbers(list: &SettlementList) -> BTreeSet<u64> {
    let SettlementQuery { last, limit, with_pairs, is_daily, before_ms, .. } = list.query;
    if !with_pairs || is_daily || before_ms.is_some() || limit > MAX_PAIRED_SETTLEMENT_LIMIT {
        return BTreeSet::new();
    }
    let page_start = last.saturating_sub(limit);
    // A member's latest statement precedes a partial page directly, but a full one may follow a gap.
    let is_gap_visible = (list.settlements.len() as u64) < limit
        || list.settlements.last().is_some_and(|oldest| oldest.block.number <= page_start);
    let min_opening =
        if limit == MAX_PAIRED_SETTLEMENT_LIMIT && is_gap_visible { 0 } else { page_start };
    let numbers = list.settlements.iter().map(|settlement| settlement.block.number);
    let periods = numbers.clone().zip(numbers.skip(1).chain([0]));
    (periods.filter(|&(number, _)| number > page_start))
        .flat_map(|(number, opening)| opening.max(min_opening) + 1..number)
        .collect()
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
    fn returned_files_stay_omitted_only_for_a_member_that_got_a_later_settlement() {
        for lost_numbers in [1..2, 2..4, 2..35, 40..41, 0..0] {
            let (network, directory) = (TestNetwork::new(4, 0), tempfile::tempdir().unwrap());
            let settlements = SettlementDirectory::new(directory.path().into());
            let view =
                LedgerView { settlement_count: 40, ..LedgerView::from_genesis(&network.committee) };
            let totals = Cut::new(&network.committee).get_totals(MemberId(0)).clone();
            settlements.0.write_file("0.cut", &view, &vec![(1_u64, totals); 4]).unwrap();
            let write_settlement = |number| {
                let block = SettlementBlock {
                    number,
                    height: number,
                    time_ms: 0,
                    block_digest: Default::default(),
                    checkpoint_height: 0,
                };
                let cut = MaturedCut { block, accounts: vec![Default::default(); 4] };
                settlements.0.write_file(&format!("{number}.settlement"), &view, &cut).unwrap();
            };
            let copy_numbers = |member| {
                let mut numbers = BTreeSet::<u64>::new();
                for last in [16, 32, 40] {
                    let limit =
                        MAX_PAIRED_SETTLEMENT_LIMIT.min(last - numbers.last().unwrap_or(&0));
                    let query = SettlementQuery {
                        member,
                        last,
                        limit,
                        with_pairs: true,
                        ..Default::default()
                    };
                    let list = settlements.read_settlements(&query, &view).unwrap();
                    settlements.record_omissions(&list, &view).unwrap();
                    numbers.extend(list.settlements.iter().map(|it| it.block.number));
                }
                numbers
            };
            (1..=40).filter(|number| !lost_numbers.contains(number)).for_each(write_settlement);
            let mut expected = copy_numbers(0);
            lost_numbers.clone().for_each(write_settlement);
            expected.insert(40);
            assert_eq!(copy_numbers(0), expected, "{lost_numbers:?}");
            assert_eq!(copy_numbers(1).len(), 40);
        }
    }

    #[test]
    fn matured_cut_is_found_after_a_seal_has_raised_a_next_sequence() {
        let (network, directory) = (TestNetwork::new(4, 100), tempfile::tempdir().unwrap());
        let settlements = SettlementDirectory::new(directory.path().into());
        let mut view = LedgerView::from_genesis(&network.committee);
        (view.accounts[0].settled_next_sequence, view.accounts[0].settled_outflow) = (2, 10);
        // The third cut is a second version of the matured one, and the fourth has a new payment.
        for (height, next_sequence, outflow, expected) in
            [(1, 1, 5, None), (2, 2, 10, Some(2)), (2, 9, 10, Some(2)), (3, 10, 20, Some(2))]
        {
            let mut cut = Cut::new(&network.committee);
            let mut chains = vec![(1_u64, cut.get_totals(MemberId(0)).clone()); 4];
            network.pay(&mut cut, MemberId(0), &[(MemberId(1), outflow)]);
            chains[0] = (next_sequence, cut.get_totals(MemberId(0)).clone());
            view.height += 1;
            settlements.0.write_file(&format!("{height}.cut"), &view, &chains).unwrap();
            let found = settlements.find_matured_height(&view).unwrap();
            assert_eq!(found, expected, "next_sequence {next_sequence}");
        }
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

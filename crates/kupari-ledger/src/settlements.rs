//! The permanent record of settlements. No rule reads it; members build statements from it.
//!
//! A settlement that the catalog lists is never left out: if neither copy has its file, the request
//! fails. Only those that were lost before the chain's base are gaps, and the same for every member.
//! The sums are cumulative, so the next statement covers a gap.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::Result;
use borsh::BorshDeserialize;
use kupari_contract::{ExecutedBlock, MaturedCut};
use kupari_mirror::{Catalog, FileName};
use kupari_types::ledger::api::SettlementQuery;
use kupari_types::ledger::{
    BlockId, MAX_DAILY_LIMIT, MAX_PAIRED_SETTLEMENT_LIMIT, MAX_SETTLEMENT_LIMIT, SettledHead,
    SettledHeadQuery, SettledPair, Settlement, SettlementBlock, SettlementList,
};
use kupari_types::{AccountId, AccountMap, Cut, Digest, Header, Membership, Totals};

use crate::storage::{decode_checked, decode_checked_prefix, encode_checked};

/// Each payer's next sequence number and totals in an accepted cut, without the pairs of two light accounts.
type CutTotals = AccountMap<(u64, Totals)>;
/// Those totals, the block that wrote them, and the heads. Data version 7 did not store the heads.
type CutFile = (CutTotals, BlockId, Vec<Header>);

/// Returns the files of the cut whose window `executed` started and of the one that it matured.
pub(crate) fn encode_settlement_files(
    membership: &Membership,
    catalog: &Catalog,
    executed: &ExecutedBlock,
    accepted: &Cut,
) -> Vec<(FileName, Vec<u8>)> {
    let (block, mut files) = (executed.view.get_block_id(), Vec::new());
    if executed.has_started_window {
        let height = executed.view.checkpoint_height;
        let version = match find_cut(catalog, height) {
            Some((FileName::Cut { version, .. }, _)) => version + 1,
            _ => 0,
        };
        let find_chain = |payer: AccountId| {
            let totals = match payer.is_light() {
                true => Some(accepted.get_totals(payer).omit_light_payees())
                    .filter(|it| it.compute_outflow() > 0)?,
                false => accepted.get_totals(payer).clone(),
            };
            Some((payer, (accepted.get_next_sequence(payer), totals)))
        };
        let chains: CutTotals = accepted.iter_payers().filter_map(find_chain).collect();
        let heads = membership.registry.accounts().filter_map(|payer| accepted.get_head(payer));
        let headers = Vec::from_iter(heads.map(|head| head.header()));
        files.push((FileName::Cut { height, version }, encode_checked(&(chains, block, headers))));
    }
    if let Some(cut) = &executed.matured {
        files.push((FileName::Settlement(cut.block.number), encode_checked(&(cut, block))));
    }
    files
}

/// Returns the block that wrote the file `name`. Data versions 1 and 3 did not store it.
pub(crate) fn decode_block_id(
    name: FileName,
    path: &Path,
    bytes: &[u8],
) -> Result<Option<BlockId>> {
    fn decode_after<T: BorshDeserialize>(path: &Path, bytes: &[u8]) -> Result<Option<BlockId>> {
        (decode_checked::<(T, BlockId)>(path, bytes).map(|(_, block)| Some(block)))
            .or_else(|_| decode_checked::<T>(path, bytes).map(|_| None))
    }
    match name {
        FileName::Cut { .. } => decode_checked(path, bytes)
            .map(|(_, block, _): CutFile| Some(block))
            .or_else(|_| decode_after::<CutTotals>(path, bytes)),
        FileName::Omissions(_) => decode_after::<BTreeSet<u64>>(path, bytes),
        _ => decode_after::<MaturedCut>(path, bytes),
    }
}

fn find_cut(catalog: &Catalog, height: u64) -> Option<(&FileName, &Digest)> {
    let [first, last] = [0, u32::MAX].map(|version| FileName::Cut { height, version });
    catalog.range(first..=last).next_back()
}

/// The settlements up to one block.
pub(crate) struct SettlementReader<'a, F> {
    pub(crate) catalog: &'a Catalog,
    /// Returns the contents that have the digest.
    pub(crate) read_file: F,
}

impl<F: Fn(FileName, Digest) -> Result<Vec<u8>>> SettlementReader<'_, F> {
    /// Answers `query`, whose member is in range.
    pub(crate) fn read_settlements(&self, query: &SettlementQuery) -> Result<SettlementList> {
        let member = query.member;
        let max_limit = if query.is_daily { MAX_DAILY_LIMIT } else { MAX_SETTLEMENT_LIMIT };
        let limit =
            query.limit.min(if query.with_pairs { MAX_PAIRED_SETTLEMENT_LIMIT } else { max_limit });
        let (mut number, mut before_ms) =
            (self.find_number(query.last).unwrap_or(0), query.before_ms);
        let omitted_numbers = match query.with_pairs {
            true => self.read_value(FileName::Omissions(member.0))?.unwrap_or_default(),
            false => BTreeSet::<u64>::new(),
        };
        let mut settlements = Vec::new();
        while (settlements.len() as u64) < limit {
            if let Some(time_ms) = before_ms {
                number = self.count_settlements_before(time_ms, number)?;
            }
            let Some(MaturedCut { block, accounts }) = self.find_matured_cut(number)? else {
                break;
            };
            // The member was admitted later.
            let Some(&account) = accounts.get(member.index()) else { break };
            number = block.number - 1;
            if omitted_numbers.contains(&block.number) {
                continue;
            }
            let mut pairs = AccountMap::default();
            if query.with_pairs {
                let Some(chains) = self.read_cut_totals(block.checkpoint_height)? else {
                    continue;
                };
                pairs = SettledPair::list_from_chains(&chains, member);
            }
            settlements.push(Settlement { block, account, pairs });
            before_ms = query.is_daily.then(|| block.get_day_start_ms());
        }
        Ok(SettlementList { query: *query, settlements })
    }

    /// Answers `query`, unless its sequence number has not settled, or did so under data version 7 or earlier.
    pub(crate) fn find_settled_head(&self, query: SettledHeadQuery) -> Result<Option<SettledHead>> {
        let (mut low, mut high) = (0, self.find_number(u64::MAX).unwrap_or(0));
        let (mut first_sequence, mut found) = (1, None);
        while low < high {
            let middle = (low + high).div_ceil(2);
            match self.find_next_sequence(middle, query.payer)? {
                Some((block, next_sequence)) if next_sequence > query.sequence => {
                    (high, found) = (block.number - 1, Some(block));
                }
                earlier => (low, first_sequence) = (middle, earlier.map_or(1, |(_, next)| next)),
            }
        }
        let Some(block) = found else { return Ok(None) };
        if block.number > 1 && self.is_gap(block.number - 1)? {
            first_sequence = 0;
        }
        let Some((&name, &digest)) = find_cut(self.catalog, block.checkpoint_height) else {
            return Ok(None);
        };
        let file = decode_checked_prefix::<CutFile>(name, &(self.read_file)(name, digest)?);
        let mut headers = file.into_iter().flat_map(|(_, _, headers)| headers);
        let header = headers.find(|header| header.payer == query.payer);
        Ok(header.map(|header| SettledHead { block, first_sequence, header }))
    }

    /// Returns the latest settlement up to `last_number` that is no gap, and the next sequence number of `payer` in it.
    fn find_next_sequence(
        &self,
        mut last_number: u64,
        payer: AccountId,
    ) -> Result<Option<(SettlementBlock, u64)>> {
        while let Some(MaturedCut { block, .. }) = self.find_matured_cut(last_number)? {
            if let Some(chains) = self.read_cut_totals(block.checkpoint_height)? {
                return Ok(Some((block, chains.get(payer).map_or(1, |chain| chain.0))));
            }
            last_number = block.number - 1;
        }
        Ok(None)
    }

    /// Returns whether settlement `number` is a gap.
    pub(crate) fn is_gap(&self, number: u64) -> Result<bool> {
        let cut = self.read_value::<MaturedCut>(FileName::Settlement(number))?;
        Ok(cut.is_none_or(|cut| find_cut(self.catalog, cut.block.checkpoint_height).is_none()))
    }

    fn read_value<T: BorshDeserialize>(&self, name: FileName) -> Result<Option<T>> {
        let Some(&digest) = self.catalog.get(&name) else { return Ok(None) };
        decode_checked_prefix(name, &(self.read_file)(name, digest)?).map(Some)
    }

    fn read_cut_totals(&self, height: u64) -> Result<Option<CutTotals>> {
        find_cut(self.catalog, height).map_or(Ok(None), |(&name, _)| self.read_value(name))
    }

    /// Returns how many of the first `count` settlements are before `time_ms`. Their times never
    /// decrease, so this is a binary search.
    fn count_settlements_before(&self, time_ms: u64, count: u64) -> Result<u64> {
        let (mut low, mut high) = (0, count);
        while low < high {
            let middle = (low + high).div_ceil(2);
            if self.find_matured_cut(middle)?.is_none_or(|cut| cut.block.time_ms < time_ms) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        Ok(low)
    }

    /// Returns the latest settlement up to `last_number`.
    fn find_matured_cut(&self, last_number: u64) -> Result<Option<MaturedCut>> {
        let name = self.find_number(last_number).map(FileName::Settlement);
        name.map_or(Ok(None), |name| self.read_value(name))
    }

    fn find_number(&self, last_number: u64) -> Option<u64> {
        match self.catalog.range(..=FileName::Settlement(last_number)).next_back()? {
            (&FileName::Settlement(number), _) => Some(number),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use kupari_contract::{AuthenticatedTransaction, Contract};
    use kupari_types::ledger::{DAY_MS, SignedTransaction, Transaction};
    use kupari_types::testing::TestNetwork;

    use super::*;

    type Files = std::collections::BTreeMap<FileName, Vec<u8>>;

    fn read_settlements(files: &Files, query: &SettlementQuery) -> Vec<Settlement> {
        let catalog = &files.keys().map(|&name| (name, Digest::default())).collect();
        let reader = SettlementReader { catalog, read_file: |name, _| Ok(files[&name].clone()) };
        reader.read_settlements(query).unwrap().settlements
    }

    #[test]
    fn daily_list_has_the_last_settlement_of_each_day() {
        let mut files = Files::new();
        let times_ms = [5, DAY_MS - 1, DAY_MS, DAY_MS, DAY_MS + 7, 4 * DAY_MS, 5 * DAY_MS - 1];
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
            files.insert(FileName::Settlement(number), encode_checked(&cut));
        }
        let list_numbers = |before_ms, limit| -> Vec<u64> {
            let query = SettlementQuery {
                last: u64::MAX,
                limit,
                is_daily: true,
                before_ms,
                ..Default::default()
            };
            read_settlements(&files, &query)
                .iter()
                .map(|settlement| settlement.block.number)
                .collect()
        };
        assert_eq!(list_numbers(None, 10), [7, 5, 2]);
        assert_eq!(list_numbers(None, 2), [7, 5]);
        assert_eq!(list_numbers(Some(3 * DAY_MS), 10), [5, 2]);
        assert_eq!(list_numbers(Some(DAY_MS), 10), [2]);
        assert_eq!(list_numbers(Some(0), 10), [0; 0]);
    }

    #[test]
    fn overlapping_windows_give_each_settlement_its_own_cut() {
        let network = TestNetwork::new(4, 100);
        let (membership, mut files) = (&network.membership, Files::new());
        let (mut contract, mut cut) =
            (Contract::new(membership.clone(), network.ledger_keys.clone()), Cut::new(membership));
        let (payer, payee) = (AccountId(0), AccountId(1));
        let mut balances = Vec::new();
        for height in 1..=8 {
            let mut transactions = Vec::new();
            if height <= 3 {
                network.pay(&mut cut, payer, &[(payee, 10), (membership.config.ledger_payee(), 1)]);
                let entries = cut.get_entry(payer).into_iter().collect();
                let checkpoint = Transaction::SubmitCheckpoint { entries, locks: Vec::new() };
                let signed = SignedTransaction::sign(
                    membership,
                    payer,
                    network.keys[0].as_ref(),
                    0,
                    checkpoint,
                );
                transactions.push(AuthenticatedTransaction::new(membership, signed).unwrap());
            }
            let executed = contract.execute_block(height, transactions);
            let accepted = contract.accepted_cut();
            files.extend(encode_settlement_files(membership, &Catalog::new(), &executed, accepted));
            balances.push(executed.view.get_account(payer).settled);
        }
        assert_eq!(contract.create_view().settlement_count, 3);

        let read_settlement = |member: AccountId, last| {
            let query =
                SettlementQuery { member, last, limit: 1, with_pairs: true, ..Default::default() };
            read_settlements(&files, &query).remove(0)
        };
        for number in 1..=3 {
            let Settlement { block, account, pairs } = read_settlement(payer, number);
            assert_eq!(
                (block.number, block.checkpoint_height, block.height),
                (number, number, number + 4)
            );
            assert_eq!(account.compute_balance(), balances[block.height as usize - 1]);
            assert_eq!([1, 4].map(|payee| pairs[AccountId(payee)].sent), [10 * number, number]);
            let expected =
                SettledPair { next_sequence: 1 + 2 * number, received: 10 * number, sent: 0 };
            assert_eq!(read_settlement(payee, number).pairs[AccountId(0)], expected);
        }
        // Data version 7 has left settlement 2 out for the payer, whose statements must not change.
        files.insert(FileName::Omissions(payer.0), encode_checked(&BTreeSet::from([2_u64])));
        for (member, expected) in [(payer, [3, 1]), (payee, [3, 2])] {
            let query = SettlementQuery {
                member,
                last: 9,
                limit: 2,
                with_pairs: true,
                ..Default::default()
            };
            assert!(read_settlements(&files, &query).iter().map(|it| it.block.number).eq(expected));
        }
    }
}

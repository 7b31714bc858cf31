//! The ledger's permanent record of each matured cut, from which members build statements.

use borsh::{BorshDeserialize, BorshSerialize};

use super::LedgerStatement;
use super::api::SettlementQuery;
use crate::{AccountId, AccountMap, Digest, Domain, Totals};

/// The largest number of settlements in one [`SettlementList`]: a page and its predecessor.
pub const MAX_SETTLEMENT_LIMIT: u64 = 101;
/// The same for a list with pairs.
pub const MAX_PAIRED_SETTLEMENT_LIMIT: u64 = 16;
/// The same for a daily list: a month and the day before it.
pub const MAX_DAILY_LIMIT: u64 = 32;
/// The length of a UTC day in Unix time, which has no leap seconds.
pub const DAY_MS: u64 = 86_400_000;

/// The block in which a cut matured.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SettlementBlock {
    /// The position among all settlements, from 1 and without gaps.
    pub number: u64,
    /// The height of the block.
    pub height: u64,
    /// The time of the block, in milliseconds since the Unix epoch.
    pub time_ms: u64,
    /// The digest of the block.
    pub block_digest: Digest,
    /// The block that accepted the cut.
    pub checkpoint_height: u64,
}

impl SettlementBlock {
    /// Returns the Unix time at which the UTC day of the block starts.
    pub fn get_day_start_ms(&self) -> u64 {
        self.time_ms - self.time_ms % DAY_MS
    }
}

/// One member's sums from genesis to the end of a [`SettlementBlock`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SettledAccount {
    /// Deposits, including the opening one.
    pub deposited: u128,
    /// Payments from other members.
    pub received: u128,
    /// Payments to other members.
    pub sent: u128,
    /// Payments to the ledger.
    pub withdrawn: u128,
    /// Funds released by closing.
    pub released: u128,
    /// Rewards for fraud proofs.
    pub rewarded: u128,
    /// The remaining bond.
    pub bond: u64,
}

impl SettledAccount {
    /// Returns the settled balance.
    pub fn compute_balance(&self) -> u128 {
        let inflow = self.deposited.saturating_add(self.received);
        [self.sent, self.withdrawn, self.released].into_iter().fold(inflow, u128::saturating_sub)
    }
}

/// What a matured cut holds about one member and one counterparty.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SettledPair {
    /// The counterparty's payments below this sequence number are in the cut.
    pub next_sequence: u64,
    /// The counterparty's total to the member.
    pub received: u64,
    /// The member's total to the counterparty.
    pub sent: u64,
}

impl SettledPair {
    /// Returns the [`Settlement::pairs`] of `member`, from each payer's next sequence number and totals.
    pub fn list_from_chains(
        chains: &AccountMap<(u64, Totals)>,
        member: AccountId,
    ) -> AccountMap<Self> {
        let create_pair = |counterparty: AccountId| {
            let sent = chains.get(member).map_or(0, |(_, totals)| totals.get(counterparty));
            let chain = chains.get(counterparty);
            let (next_sequence, received) = chain
                .map_or((0, 0), |(next_sequence, totals)| (*next_sequence, totals.get(member)));
            Self { next_sequence, received, sent }
        };
        let payees = chains.get(member).into_iter().flat_map(|(_, totals)| totals.iter());
        let payers = chains.light().iter().filter(|(_, (_, totals))| totals.get(member) > 0);
        let light =
            payees.map(|(id, _)| id).filter(|id| id.is_light()).chain(payers.map(|(id, _)| id));
        let ids = (0..=chains.members().len() as u32).map(AccountId).chain(light);
        ids.map(|id| (id, create_pair(id))).collect()
    }
}

/// One member's part of one settlement.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Settlement {
    /// The block.
    pub block: SettlementBlock,
    /// The member's account.
    pub account: SettledAccount,
    /// One entry per member and then the ledger, and one per light account that the member has paid or been paid
    /// by. None if they were not requested.
    pub pairs: AccountMap<SettledPair>,
}

impl Settlement {
    /// Returns the first sequence number of `payer` that is not settled. It may have been admitted later.
    pub fn get_next_sequence(&self, payer: AccountId) -> u64 {
        self.pairs.get(payer).map_or(1, |pair| pair.next_sequence.max(1))
    }

    /// Returns whether one chain can have both `earlier` and this settlement: no sum has decreased.
    pub fn may_follow(&self, earlier: &Self) -> bool {
        let list_sums = |settlement: &Self| {
            let SettledAccount { deposited, received, sent, withdrawn, released, rewarded, .. } =
                settlement.account;
            let pair_sums =
                settlement.pairs.members().iter().flat_map(|pair| [pair.received, pair.sent]);
            let sums = [deposited, received, sent, withdrawn, released, rewarded];
            Vec::from_iter(sums.into_iter().chain(pair_sums.map(u128::from)))
        };
        let mut sums = list_sums(self).into_iter().zip(list_sums(earlier));
        self.account.bond <= earlier.account.bond
            && earlier.pairs.light().iter().all(|(id, pair)| {
                self.pairs.members().is_empty()
                    || self.pairs[id].received >= pair.received && self.pairs[id].sent >= pair.sent
            })
            && sums.all(|(sum, earlier_sum)| sum >= earlier_sum)
    }
}

/// The answer to a [`SettlementQuery`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SettlementList {
    /// The query that this answers. A list that ends early would pass as one that reaches genesis.
    pub query: SettlementQuery,
    /// The selected settlements, newest first.
    pub settlements: Vec<Settlement>,
}

impl LedgerStatement for SettlementList {
    const DOMAIN: Domain = Domain::LedgerSettlements;
}

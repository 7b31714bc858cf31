//! How much of the cut the member's history explains.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::api::MissingRange;
use crate::message::Direction;
use crate::state::MemberState;
use kupari_types::{AccountId, AccountMap};

/// The part of one pair's certified total, in one direction, that the history accounts for.
///
/// Amounts are positive, so when `total` equals the cut's total no payment is missing. That is how
/// a member checks a counterparty's answers without trusting it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Coverage {
    /// The history has moved past the payments below this sequence number.
    pub next_sequence: u64,
    /// No payment below this sequence number is unaccounted for. From here to `next_sequence` the
    /// counterparty may have left out a receipt, which only the totals reveal.
    complete_sequence: u64,
    /// The sum of the payments that are accounted for.
    pub total: u64,
    /// Sequence numbers, end exclusive, among which some payments were reported without details.
    pub hole: Option<(u64, u64)>,
}

impl Coverage {
    /// Returns the first sequence number that a payment without details may have.
    pub fn get_first_unaccounted_sequence(&self) -> u64 {
        self.complete_sequence.max(1)
    }

    /// Returns whether a payment below the end of `gap` is not accounted for.
    pub fn is_before_end(&self, gap: &ReceiptGap) -> bool {
        self.next_sequence.max(1) < gap.next_sequence && self.total < gap.total
    }

    /// Accounts for `amount` more of the cut's `certified_total`.
    pub(crate) fn extend(&mut self, next_sequence: u64, amount: u64, certified_total: u64) {
        self.next_sequence = next_sequence;
        self.total += amount;
        if self.total == certified_total {
            self.complete_sequence = next_sequence;
        }
    }

    /// Accounts for every remaining payment up to the end of `range`.
    pub(crate) fn skip_range(&mut self, range: &MissingRange) {
        self.next_sequence = range.last_sequence + 1;
        self.complete_sequence = self.next_sequence;
        self.total += range.amount;
    }

    pub(crate) fn widen_hole(&mut self, first_sequence: u64) {
        let start = self.hole.map_or(first_sequence, |(start, _)| start.min(first_sequence));
        self.hole = Some((start, self.next_sequence));
    }

    pub(crate) fn narrow_hole(&mut self, next_sequence: u64) {
        self.hole =
            self.hole.map(|(_, end)| (next_sequence, end)).filter(|(start, end)| start < end);
    }
}

/// Sequence numbers among which a member lacks the receipts of some payments with a counterparty.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReceiptGap {
    /// The first of them.
    pub first_sequence: u64,
    /// The one after the last.
    pub next_sequence: u64,
    /// The sum of all of the pair's payments below `next_sequence`.
    pub total: u64,
}

impl MemberState {
    /// Returns the payer and the payee of the payments with `counterparty` in `direction`.
    pub(crate) fn get_pair(&self, direction: Direction, counterparty: AccountId) -> [AccountId; 2] {
        match direction {
            Direction::Incoming => [counterparty, self.member],
            Direction::Outgoing => [self.member, counterparty],
        }
    }

    pub(crate) fn get_coverage(&self, direction: Direction, counterparty: AccountId) -> &Coverage {
        &self.get_coverages(direction)[counterparty]
    }

    /// Changes the coverage of `counterparty` by `update`, which must not lower its total.
    pub(crate) fn update_coverage(
        &mut self,
        direction: Direction,
        counterparty: AccountId,
        update: impl FnOnce(&mut Coverage),
    ) {
        let coverage = match direction {
            Direction::Incoming => &mut self.chain.incoming[counterparty],
            Direction::Outgoing => &mut self.chain.outgoing[counterparty],
        };
        let old_total = coverage.total;
        update(coverage);
        if counterparty.is_light() {
            self.chain.light_coverage_sums[direction as usize] +=
                u128::from(coverage.total - old_total);
        }
    }

    /// Returns the coverage of every counterparty in `direction`.
    pub(crate) fn get_coverages(&self, direction: Direction) -> &AccountMap<Coverage> {
        match direction {
            Direction::Incoming => &self.chain.incoming,
            Direction::Outgoing => &self.chain.outgoing,
        }
    }

    fn iter_members(&self, direction: Direction) -> impl Iterator<Item = AccountId> + use<> {
        (0..).map(AccountId).take(self.get_coverages(direction).members().len())
    }

    /// Returns the sum of all saved payments in `direction` that are not in the history.
    pub(crate) fn sum_uncovered(&self, direction: Direction) -> i128 {
        let amounts =
            self.iter_members(direction).map(|it| self.get_uncovered_amount(direction, it));
        amounts.map(i128::from).sum::<i128>() + self.sum_uncovered_light(direction) as i128
    }

    /// Like [`MemberState::sum_uncovered`], for light counterparties alone. It does not visit them.
    pub(crate) fn sum_uncovered_light(&self, direction: Direction) -> u128 {
        let total = match direction {
            Direction::Incoming => self.chain.cut.get_inflow(self.member),
            Direction::Outgoing => self.chain.cut.get_outflow(self.member),
        };
        let pairs = self.iter_members(direction).map(|it| self.get_pair(direction, it));
        let totals =
            pairs.map(|[payer, payee]| u128::from(self.chain.cut.get_totals(payer).get(payee)));
        total.saturating_sub(
            totals.sum::<u128>() + self.chain.light_coverage_sums[direction as usize],
        )
    }

    /// Returns the light counterparties with saved payments in `direction` that are not in the history. If there
    /// is one, this visits every light payer or payee.
    pub(crate) fn list_uncovered_light(&self, direction: Direction) -> Vec<AccountId> {
        let cut = &self.chain.cut;
        let mut ids: Vec<_> = match direction {
            _ if self.sum_uncovered_light(direction) == 0 => return Vec::new(),
            Direction::Incoming => cut.iter_light_payers(AccountId::FIRST_LIGHT).collect(),
            Direction::Outgoing => {
                cut.get_totals(self.member).iter().map(|(payee, _)| payee).collect()
            }
        };
        ids.retain(|&id| id.is_light() && self.get_uncovered_amount(direction, id) > 0);
        ids
    }

    /// Returns whether the history has every saved payment to the member.
    pub(crate) fn is_inflow_covered(&self) -> bool {
        let totals =
            self.chain.incoming.members().iter().map(|coverage| u128::from(coverage.total));
        totals.sum::<u128>() + self.chain.light_coverage_sums[Direction::Incoming as usize]
            == self.chain.cut.get_inflow(self.member)
    }

    /// Returns the sum of the saved payments with `counterparty` that are not in the history.
    pub(crate) fn get_uncovered_amount(
        &self,
        direction: Direction,
        counterparty: AccountId,
    ) -> u64 {
        let [payer, payee] = self.get_pair(direction, counterparty);
        let certified_total = self.chain.cut.get_totals(payer).get(payee);
        certified_total.saturating_sub(self.get_coverage(direction, counterparty).total)
    }
}

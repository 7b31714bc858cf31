//! The statement of one settlement: its figures and its entries, both from the history.
//!
//! A payment belongs to the first matured cut that contains its sequence number, so payer and
//! payee put it in the same statement whenever each learned of it.
//!
//! # When a statement is complete
//!
//! The history reports each pair's payments in sequence order, as details or as a sum, and amounts
//! are positive. So once it accounts for a cut's total of a pair, it has passed the pair's last
//! payment in that cut. [`Period::check_complete`] waits for that. From then on the statement changes
//! only if details arrive late: they complete an entry, or replace a part of an `undetailed` one.

mod payments;

use std::borrow::Cow;
use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use jiff::Timestamp;
use jiff::tz::TimeZone;
use kupari_client::api::{
    DailyStatement, Date, Direction, EntryKind, PeriodStatement, RemittanceDetails, StatementEntry,
    StatementSummary,
};
use kupari_protocol::api::{Listing, Statement, StatementId};
use kupari_types::ledger::{SettledAccount, SettledPair};
use kupari_types::{AccountId, AccountMap, Membership};

use self::payments::PartPayments;
use super::{IndexView, ReportError, Row};
use crate::clock::to_timestamp;

/// The part of one member's payments that one settlement adds to its predecessor.
pub struct Period {
    pub(super) summary: StatementSummary,
    /// It is below `summary.number` if the period spans several statements.
    pub(super) first_number: u64,
    pub(super) membership: Arc<Membership>,
    pub(super) member: AccountId,
    statement: Statement,
    /// The days that the period rolls up, if it does.
    pub(super) roll_up: Option<RollUp>,
    /// The statements that the period consists of, oldest first.
    parts: Vec<Statement>,
}

/// The summary of a period that consists of whole days.
#[allow(missing_docs, reason = "the variants' types are documented")]
pub enum RollUp {
    Day(DailyStatement),
    Days(PeriodStatement, TimeZone),
}

impl RollUp {
    pub(super) fn is_complete(&self) -> bool {
        match self {
            Self::Day(day) => day.complete,
            Self::Days(period, _) => period.complete,
        }
    }

    /// Returns the words for the days, such as `day 2027-01-31`.
    pub(super) fn describe_days(&self) -> String {
        match self {
            Self::Day(day) => format!("day {}", day.date),
            Self::Days(PeriodStatement { from, to, time_zone, .. }, _) => {
                format!("period {from} to {to} in {time_zone}")
            }
        }
    }
}

/// Identifies an entry in its own statement, also when a day's export has it.
#[derive(Clone, Copy)]
pub(super) struct EntryId {
    pub statement: StatementId,
    /// From 1.
    pub entry_number: u64,
}

/// The number of a statement's entries in each direction.
#[derive(Clone, Copy, Default)]
pub(super) struct EntryCounts {
    pub incoming: u64,
    pub outgoing: u64,
}

/// Returns the figures of `statement`, which needs no pairs.
///
/// Differences saturate, because an earlier release may have opened it with a discarded settlement.
pub fn summarize_statement(membership: &Membership, statement: &Statement) -> StatementSummary {
    let (member, previous) = (statement.member, statement.opening.as_ref());
    let record = membership.registry.get_record(member);
    let (deposited, bond) = (record.deposit_minor.into(), record.bond_minor);
    let opening = previous
        .map_or(SettledAccount { deposited, bond, ..Default::default() }, |previous| {
            previous.account
        });
    let (block, closing) = (statement.closing.block, statement.closing.account);
    // The bond of a slashed member never returns.
    let bond_decrease = opening.bond.saturating_sub(closing.bond).into();
    let (slashed_minor, returned_bond_minor) = match membership.roster().is_unbonded(member) {
        true => (0, bond_decrease),
        false => (bond_decrease, 0),
    };
    StatementSummary {
        number: block.number,
        member: record.name.clone(),
        currency: membership.config.currency(),
        opened_at: previous.map(|previous| to_timestamp(previous.block.time_ms)),
        settled_at: to_timestamp(block.time_ms),
        ledger_height: block.height,
        block_digest: block.block_digest.to_string(),
        checkpoint_height: block.checkpoint_height,
        opening_minor: opening.compute_balance(),
        received_minor: closing.received.saturating_sub(opening.received),
        sent_minor: closing.sent.saturating_sub(opening.sent),
        deposited_minor: closing.deposited.saturating_sub(opening.deposited),
        withdrawn_minor: closing.withdrawn.saturating_sub(opening.withdrawn),
        released_minor: closing.released.saturating_sub(opening.released),
        closing_minor: closing.compute_balance(),
        opening_bond_minor: opening.bond.into(),
        bond_minor: closing.bond.into(),
        slashed_minor,
        returned_bond_minor,
        rewarded_minor: closing.rewarded.saturating_sub(opening.rewarded),
    }
}

impl Period {
    /// Returns the period of `statement`.
    pub fn new(membership: Arc<Membership>, statement: Statement) -> Self {
        let first_number = statement.opening.as_ref().map_or(1, |opening| opening.block.number + 1);
        Self {
            first_number,
            summary: summarize_statement(&membership, &statement),
            membership,
            member: statement.member,
            roll_up: None,
            parts: vec![statement.clone()],
            statement,
        }
    }

    /// Makes this the period of `roll_up`, whose statements are the non-empty `parts`.
    pub fn with_roll_up(self, roll_up: RollUp, parts: Vec<Statement>) -> Self {
        Self { roll_up: Some(roll_up), parts, ..self }
    }

    /// Returns the number of the statement that has the opening balance.
    pub(super) fn get_opening_number(&self) -> u64 {
        self.parts[0].get_id().number
    }

    pub(super) fn is_incomplete(&self) -> bool {
        self.roll_up.as_ref().is_some_and(|roll_up| !roll_up.is_complete())
    }

    /// Returns the part of the export's file name that identifies the period.
    pub fn format_label(&self) -> String {
        let label = match &self.roll_up {
            None => self.summary.number.to_string(),
            Some(RollUp::Day(day)) => day.date.to_string(),
            Some(RollUp::Days(period, _)) => format!("{}-to-{}", period.from, period.to),
        };
        if self.is_incomplete() { label + "-incomplete" } else { label }
    }

    /// Returns the day of the Unix time `time_ms` in the period's time zone.
    pub(super) fn get_date(&self, time_ms: u64) -> Date {
        let zone = match &self.roll_up {
            Some(RollUp::Days(_, zone)) => zone,
            _ => &TimeZone::UTC,
        };
        zone.to_datetime(to_timestamp(time_ms)).date()
    }

    /// Returns the days of the opening and the closing balance.
    pub(super) fn get_balance_dates(&self) -> [Date; 2] {
        let last_date = self.get_date(self.statement.closing.block.time_ms);
        match &self.roll_up {
            Some(RollUp::Days(period, _)) if period.complete => [period.from, period.to],
            Some(RollUp::Days(period, _)) => [period.from, last_date.max(period.from)],
            _ => [last_date; 2],
        }
    }

    /// Returns the first and the last time that it covers. An importer dates the statement by these.
    pub(super) fn get_time_range(&self) -> Option<[Timestamp; 2]> {
        let Some(RollUp::Days(period, zone)) = &self.roll_up else {
            return Some([self.summary.opened_at?, self.summary.settled_at]);
        };
        let start = zone.to_timestamp(period.from.into()).ok()?;
        let end = match period.complete {
            true => zone.to_timestamp(period.to.at(23, 59, 59, 0)).ok()?,
            false => start,
        };
        Some([start, end.max(self.summary.settled_at)])
    }

    /// Returns the first and the last day of a period that has no statement, and so no number of its own.
    pub(super) fn find_days_without_settlement(&self) -> Option<[Date; 2]> {
        let Some(RollUp::Days(period, _)) = &self.roll_up else { return None };
        (period.first_number > period.summary.number).then_some([period.from, period.to])
    }

    /// Succeeds unless `listing` shows that details of the period's own payments are on their way.
    pub fn check_complete(&self, listing: &Listing) -> Result<(), ReportError> {
        for (counterparty, opening, closing) in iter_pairs(&self.statement) {
            let get_total =
                |totals: &AccountMap<u64>| totals.get(counterparty).copied().unwrap_or(0);
            if get_total(&listing.received_totals).max(opening.received) < closing.received
                || get_total(&listing.sent_totals).max(opening.sent) < closing.sent
            {
                let counterparty = self.membership.registry.get_name(counterparty).to_owned();
                return Err(ReportError::DetailsPending { counterparty });
            }
        }
        Ok(())
    }

    /// Passes each entry to `write_entry`, statement by statement. The entries of each of `parts` are
    /// those of its own export, in the same order and with the same balances.
    pub(super) fn write_entries(
        &self,
        view: &IndexView,
        mut write_entry: impl FnMut(&StatementEntry<'_>, EntryId) -> io::Result<()>,
    ) -> io::Result<EntryCounts> {
        let (mut counts, mut entry_numbers) = (EntryCounts::default(), vec![0; self.parts.len()]);
        let write_entry = |part_index: usize, mut entry: StatementEntry<'_>| {
            match entry.direction {
                Direction::Incoming => counts.incoming += 1,
                Direction::Outgoing => counts.outgoing += 1,
            }
            let statement = self.parts[part_index].get_id();
            if self.roll_up.is_some() {
                entry.statement = Some(statement.number);
                entry.settled_at = Some(to_timestamp(statement.time_ms));
            }
            entry_numbers[part_index] += 1;
            write_entry(&entry, EntryId { statement, entry_number: entry_numbers[part_index] })
        };
        let balance = self.summary.opening_minor as i128;
        let mut writer = EntryWriter { membership: &self.membership, balance, write_entry };
        let mut buffered_parts = VecDeque::new();
        for part_index in 0..self.parts.len() {
            self.write_part(view, part_index, &mut buffered_parts, &mut writer)?;
        }
        if writer.balance != self.summary.closing_minor as i128 {
            return Err(io::Error::other("the entries do not add up to the closing balance"));
        }
        Ok(counts)
    }

    /// Writes the entries of one of `parts`. `buffered_parts` has the payments of this and of the next
    /// parts, as far as an earlier scan of `view` has kept them.
    fn write_part(
        &self,
        view: &IndexView,
        part_index: usize,
        buffered_parts: &mut VecDeque<PartPayments>,
        writer: &mut EntryWriter<'_, impl FnMut(usize, StatementEntry<'_>) -> io::Result<()>>,
    ) -> io::Result<()> {
        let (part, ledger) = (&self.parts[part_index], self.membership.config.ledger_payee());
        let summary = summarize_statement(&self.membership, part);
        let deposited = summary.deposited_minor;
        writer.write_sum(part_index, EntryKind::Deposit, Direction::Incoming, ledger, deposited)?;
        // By counterparty, the certified incoming and outgoing sums that no payment has explained yet.
        let mut remainders =
            AccountMap::from_iter(iter_pairs(part).map(|(id, opening, closing)| {
                let received = closing.received.saturating_sub(opening.received);
                (id, [received, closing.sent.saturating_sub(opening.sent)])
            }));
        let mut write_payment = |sequence, row: Row<'_>| {
            let is_outgoing = row.direction == Direction::Outgoing;
            let remainder = &mut remainders[row.counterparty][usize::from(is_outgoing)];
            *remainder = remainder
                .checked_sub(row.amount)
                .ok_or_else(|| io::Error::other("the history's payments exceed a settled total"))?;
            let is_withdrawal = row.counterparty == ledger;
            let kind = if is_withdrawal { EntryKind::Withdrawal } else { EntryKind::Payment };
            let remittance = row.remittance.as_deref();
            let entry =
                writer.create_entry(kind, row.direction, row.counterparty, row.amount.into());
            (writer.write_entry)(
                part_index,
                StatementEntry {
                    sequence: Some(sequence),
                    id: remittance.map(|texts| Cow::from(&texts.id)),
                    reference: remittance.map(|texts| Cow::from(&texts.reference)),
                    details: RemittanceDetails::new(remittance),
                    saved_at: Some(to_timestamp(row.time_ms)),
                    ..entry
                },
            )
        };
        match buffered_parts.pop_front() {
            Some(rows) => {
                rows.into_iter().try_for_each(|(sequence, row)| write_payment(sequence, row))?
            }
            None => *buffered_parts = self.scan_part(view, part_index, write_payment)?,
        }
        for (counterparty, amounts) in remainders.iter() {
            for (direction, amount) in
                [Direction::Incoming, Direction::Outgoing].into_iter().zip(*amounts)
            {
                let kind = EntryKind::Undetailed;
                writer.write_sum(part_index, kind, direction, counterparty, amount.into())?;
            }
        }
        for (kind, direction, amount) in [
            (EntryKind::Release, Direction::Outgoing, summary.released_minor),
            (EntryKind::Bond, Direction::Incoming, summary.slashed_minor),
            (EntryKind::Penalty, Direction::Outgoing, summary.slashed_minor),
            (EntryKind::Reward, Direction::Incoming, summary.rewarded_minor),
            (EntryKind::RewardLock, Direction::Outgoing, summary.rewarded_minor),
        ] {
            writer.write_sum(part_index, kind, direction, ledger, amount)?;
        }
        Ok(())
    }
}

/// Iterates over each counterparty with its opening and closing totals.
fn iter_pairs(
    statement: &Statement,
) -> impl Iterator<Item = (AccountId, SettledPair, &SettledPair)> {
    statement.closing.pairs.iter().map(|(id, closing)| {
        let opening = statement.opening.as_ref().and_then(|opening| opening.pairs.get(id));
        (id, opening.copied().unwrap_or_default(), closing)
    })
}

/// Keeps the running balance.
struct EntryWriter<'a, F> {
    membership: &'a Membership,
    balance: i128,
    write_entry: F,
}

impl<'a, F: FnMut(usize, StatementEntry<'_>) -> io::Result<()>> EntryWriter<'a, F> {
    /// Adds the amount to the balance, and returns an entry without the details of a payment.
    fn create_entry(
        &mut self,
        kind: EntryKind,
        direction: Direction,
        counterparty: AccountId,
        amount_minor: u128,
    ) -> StatementEntry<'a> {
        self.balance += direction.apply_sign(amount_minor);
        StatementEntry {
            kind,
            direction,
            counterparty: self.membership.registry.get_name(counterparty).into(),
            sequence: None,
            id: None,
            reference: None,
            details: RemittanceDetails::default(),
            amount_minor,
            balance_minor: self.balance,
            saved_at: None,
            statement: None,
            settled_at: None,
        }
    }

    /// Writes an entry for `amount`, unless that is 0.
    fn write_sum(
        &mut self,
        part_index: usize,
        kind: EntryKind,
        direction: Direction,
        counterparty: AccountId,
        amount: u128,
    ) -> io::Result<()> {
        let entry = self.create_entry(kind, direction, counterparty, amount);
        if amount > 0 { (self.write_entry)(part_index, entry) } else { Ok(()) }
    }
}

#[cfg(test)]
mod tests {
    use kupari_types::ledger::{Settlement, SettlementBlock};
    use kupari_types::testing::TestNetwork;

    use super::*;

    #[test]
    fn returned_bond_is_in_the_equation_and_is_no_penalty() {
        let (member, mut roster) = (AccountId(0), kupari_types::Roster::default());
        roster.mark_unbonded(member);
        let membership = TestNetwork::new(4, 100).membership.with_roster(&roster.into());
        let (number, height, time_ms, block_digest, checkpoint_height) = Default::default();
        let block = SettlementBlock { number, height, time_ms, block_digest, checkpoint_height };
        let closing = Settlement { block, account: Default::default(), pairs: Default::default() };
        let summary =
            summarize_statement(&membership, &Statement { member, opening: None, closing });
        assert_eq!(
            [summary.slashed_minor, summary.returned_bond_minor],
            [0, TestNetwork::BOND.into()]
        );
        assert!(summary.describe_bond().contains(" - returned "));
    }

    #[test]
    fn penalty_and_reward_are_in_one_period_and_leave_the_balance() {
        let membership = TestNetwork::new(4, 100).membership;
        let (bond, time_ms, block_digest) = (TestNetwork::BOND, 0, Default::default());
        let settlements =
            [(1, bond, 7), (2, 0, 7), (3, 0, 7)].map(|(number, bond, rewarded)| Settlement {
                block: SettlementBlock {
                    number,
                    height: number,
                    time_ms,
                    block_digest,
                    checkpoint_height: 0,
                },
                account: SettledAccount { deposited: 100, bond, rewarded, ..Default::default() },
                pairs: Default::default(),
            });
        let bond = u128::from(bond);
        let expected_figures = [[bond, 0, bond, 7], [bond, bond, 0, 0], [0; 4]];
        for (index, expected) in expected_figures.into_iter().enumerate() {
            let (opening, closing) =
                (settlements[..index].last().cloned(), settlements[index].clone());
            let summary = summarize_statement(
                &membership,
                &Statement { member: AccountId(0), opening, closing },
            );
            assert_eq!(
                [
                    summary.opening_bond_minor,
                    summary.slashed_minor,
                    summary.bond_minor,
                    summary.rewarded_minor
                ],
                expected
            );
            assert_eq!((summary.opening_minor, summary.closing_minor), (100, 100));
        }
        let [closing, mut opening, _] = settlements;
        opening.account.deposited += 70;
        let statement = Statement { member: AccountId(0), opening: Some(opening), closing };
        let summary = summarize_statement(&membership, &statement);
        assert_eq!(
            [summary.deposited_minor, summary.slashed_minor, summary.closing_minor],
            [0, 0, 100]
        );
    }
}

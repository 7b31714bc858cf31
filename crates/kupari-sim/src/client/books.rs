//! Follows the balance and the statements from the feed, as the manual tells clients to.

use std::collections::HashMap;

use kupari_protocol::api::{AccountChangeKind, Balance, Cursor, EventBody, PaymentStatus};

use crate::report::{Outcome, require};
use crate::simulation::{GroupId, Simulation};

/// What the events of one reading of a feed add up to.
#[derive(Default)]
pub(crate) struct Books {
    /// The change of the balance since genesis.
    event_sum: i128,
    statement_count: u64,
    /// The sum of each [`AccountChangeKind`].
    change_totals: [u128; 4],
    /// By the checksum of an end of the history, the `event_sum` that the feed or a balance gave.
    sums_by_checksum: HashMap<u64, i128>,
}

impl Simulation {
    pub(super) fn book_event(&mut self, group: GroupId, event: &EventBody) -> Outcome {
        let member = self.groups[group].member;
        let books = &mut self.groups[group].client.feed.books;
        books.event_sum += match event {
            EventBody::Received { amount, .. } => i128::from(*amount),
            EventBody::Missing(range) => range.amount.into(),
            EventBody::Unrecovered(range) => -i128::from(range.amount),
            EventBody::Finished(view) if matches!(view.status, PaymentStatus::Saved { .. }) => {
                -i128::from(view.amount)
            }
            EventBody::Account(change) => match change.kind {
                AccountChangeKind::Deposit => change.amount.cast_signed(),
                AccountChangeKind::Release => -change.amount.cast_signed(),
                AccountChangeKind::Slashing | AccountChangeKind::Reward => 0,
                _ => unreachable!("a reversal has a revision above 0"),
            },
            _ => 0,
        };
        if let EventBody::Account(change) = event {
            books.change_totals[change.kind as usize] = change.total;
        }
        if let EventBody::Statement(statement) | EventBody::RevisedStatement(statement, _) = event {
            let (genesis, account) =
                (self.membership.registry.get_record(member), statement.closing.account);
            let deposited = account.deposited - u128::from(genesis.deposit_minor);
            let totals = [
                deposited,
                account.released,
                match self.membership.roster().is_unbonded(member) {
                    true => 0,
                    false => (genesis.bond_minor - account.bond).into(),
                },
                account.rewarded,
            ];
            require!(
                totals
                    .iter()
                    .zip(&books.change_totals)
                    .all(|(stated, reported)| stated <= reported),
                Feed,
                "member {member} has {statement:?}, but events only for {:?}",
                books.change_totals
            );
            let earlier_count = self.ledger.settlements.count_earlier_settlements(member);
            books.statement_count = books.statement_count.max(earlier_count);
            let get_settlement = |number| self.ledger.settlements.get_settlement(member, number);
            require!(
                statement.opening.as_ref().map(|opening| opening.account)
                    == get_settlement(books.statement_count).map(|expected| expected.account)
                    && get_settlement(books.statement_count + 1).is_some_and(|expected| {
                        (expected.block, expected.account)
                            == (statement.closing.block, statement.closing.account)
                    }),
                Feed,
                "member {member} reported {statement:?} after {} statements",
                books.statement_count
            );
            books.statement_count += 1;
        }
        Ok(())
    }

    /// Takes the `cursor` after the last event that was booked.
    pub(super) fn check_booked_cursor(&mut self, group: GroupId, cursor: Cursor) -> Outcome {
        self.check_sum_at(group, cursor, self.groups[group].client.feed.books.event_sum)
    }

    pub(super) fn check_balance(&mut self, group: GroupId, balance: &Balance) -> Outcome {
        let deposit = self.membership.registry.get_record(self.groups[group].member).deposit_minor;
        let sum = balance.saved.cast_signed() - balance.unreported - i128::from(deposit);
        self.check_sum_at(group, balance.cursor, sum)
    }

    fn check_sum_at(&mut self, group: GroupId, cursor: Cursor, sum: i128) -> Outcome {
        if cursor.event_count > 0 {
            return Ok(());
        }
        let member = self.groups[group].member;
        let sums = &mut self.groups[group].client.feed.books.sums_by_checksum;
        let expected = *sums.entry(cursor.position.checksum).or_insert(sum);
        require!(
            sum == expected,
            Feed,
            "the feed and the balance of member {member} give {sum} and {expected} at {cursor:?}"
        );
        Ok(())
    }
}

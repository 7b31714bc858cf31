//! Turns the member's part of each settlement into a statement in its history.

use std::collections::VecDeque;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::ledger::{LedgerView, Settlement};
use kupari_types::{AccountId, Digest, Domain, Membership};

use crate::api::{DiscardedStatements, Revision, Statement};
use crate::history::HistoryBody;
use crate::state::{HistorySink, MemberState};

/// The number of statements that can be discarded without discarding all of them.
const MAX_OPENING_COUNT: usize = 16;
/// Separates the revisions that are derived from a settlement from those of the counter.
const DERIVED_REVISION_BIT: Revision = 1 << (Revision::BITS - 1);

/// What the member needs to revert the events of discarded ledger blocks.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Revisions {
    current: Revision,
    /// The openings of the latest statements, newest first.
    openings: VecDeque<Arc<Settlement>>,
}

/// How far the history's statements reach.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Statements {
    /// Every settlement up to this number is in the history, unless the ledger has lost it.
    pub count: u64,
    /// The opening of the next statement.
    pub latest: Option<Arc<Settlement>>,
    /// The latest observed block with no settlement above `count`. Clients are told what it or
    /// `latest` has settled, so a payment is settled exactly if it has its statement.
    pub settled_view: Arc<LedgerView>,
}

impl Statements {
    /// Returns the number of the latest statement, or 0.
    pub fn get_latest_number(&self) -> u64 {
        self.latest.as_ref().map_or(0, |settlement| settlement.block.number)
    }

    /// Returns whether the ledger has lost the settlement with the number `count`.
    fn is_latest_lost(&self) -> bool {
        self.get_latest_number() < self.count
    }

    /// Returns the latest statement's settlement if it follows `settled_view`, as it does while the
    /// member fetches several pages of settlements.
    pub fn get_settlement_after_view(&self) -> Option<&Settlement> {
        self.latest.as_deref().filter(|latest| latest.block.height > self.settled_view.height)
    }

    /// Returns the sequence number below which the payments of `payer` are settled. Those of a
    /// settlement that the ledger has lost are not, until the next statement has them, unless release
    /// 0.1.0 has reported them as settled.
    pub fn get_settled_next_sequence(&self, payer: AccountId) -> u64 {
        match self.get_settlement_after_view() {
            Some(latest) => latest.get_next_sequence(payer),
            None if self.is_latest_lost() && !self.settled_view.is_migrated() => {
                self.latest.as_ref().map_or(1, |latest| latest.get_next_sequence(payer))
            }
            None => self.settled_view.get_account(payer).settled_next_sequence,
        }
    }

    /// Returns a Unix time before which every settlement is in the history.
    pub fn get_settled_time_ms(&self) -> u64 {
        let view = &self.settled_view;
        // A migrated view does not count its settlements, and a revision lowers `count`.
        let is_copied = !view.is_migrated() && view.settlement_count <= self.count;
        let latest_ms = self.latest.as_ref().map_or(0, |latest| latest.block.time_ms);
        if is_copied { latest_ms.max(view.time_ms) } else { latest_ms }
    }

    pub(crate) fn new(membership: &Membership) -> Self {
        Self {
            count: 0,
            latest: None,
            settled_view: Arc::new(LedgerView::from_genesis(membership)),
        }
    }
}

impl MemberState {
    pub(crate) fn statements(&self) -> &Statements {
        &self.feed.statements
    }

    pub(crate) fn get_payout_backlog(&self) -> Option<[u128; 2]> {
        self.feed.payout_backlog
    }

    pub(crate) fn get_revision(&self) -> Revision {
        self.feed.revisions.current
    }

    /// Returns the latest settlement below `height` that the state holds.
    pub(crate) fn find_settlement_before(&self, height: u64) -> Option<Arc<Settlement>> {
        let mut settlements =
            self.feed.statements.latest.iter().chain(&self.feed.revisions.openings);
        settlements.find(|settlement| settlement.block.height < height).cloned()
    }

    pub(crate) fn start_revision(
        &mut self,
        latest: Option<Arc<Settlement>>,
        history: &mut HistorySink<'_>,
    ) {
        let earlier_number = self.feed.statements.get_latest_number();
        self.feed.statements.latest = latest;
        let number = self.feed.statements.get_latest_number();
        self.feed.statements.count = number;
        self.feed.revisions.current += 1;
        self.feed.revisions.openings.retain(|opening| opening.block.number < number);
        self.feed.statement_gaps.retain(|&(_, last_number)| last_number <= number);
        if number < earlier_number {
            let discarded = DiscardedStatements {
                first_number: number + 1,
                revision: self.feed.revisions.current,
            };
            history.push(self.time_ms, || HistoryBody::StatementsDiscarded(discarded));
        }
    }

    pub(crate) fn add_statements(
        &mut self,
        settlements: &[Settlement],
        last_number: u64,
        reports_gaps: bool,
        history: &mut HistorySink<'_>,
    ) {
        let earlier_count = self.chain.ledger.governance.get_earlier_settlement_count(self.member);
        for closing in settlements.iter().cloned() {
            let mut revision = self.get_statement_revision(closing.block.height);
            let (first_number, number) = (
                self.feed.statements.get_latest_number().max(earlier_count) + 1,
                closing.block.number,
            );
            // Before a rollback, clients may have read separate statements for these numbers. The discard
            // removes all later ones too, so every id from here on depends on the numbers.
            let has_gap = reports_gaps && first_number < number;
            self.feed.statement_gaps.extend(has_gap.then_some((first_number, number)));
            if !self.feed.statement_gaps.is_empty() {
                let digest =
                    Digest::compute(Domain::History, &(revision, &self.feed.statement_gaps));
                revision = Revision::from_le_bytes(std::array::from_fn(|index| digest.0[index]))
                    | DERIVED_REVISION_BIT;
            }
            if has_gap {
                let discarded = DiscardedStatements { first_number, revision };
                history.push(self.time_ms, || HistoryBody::StatementsDiscarded(discarded));
            }
            let opening = self.feed.statements.latest.replace(Arc::new(closing.clone()));
            if let Some(opening) = &opening {
                self.feed.revisions.openings.push_front(opening.clone());
                self.feed.revisions.openings.truncate(MAX_OPENING_COUNT);
            }
            let opening = opening.map(Arc::unwrap_or_clone);
            let statement = Box::new(Statement { member: self.member, opening, closing });
            history.push(self.time_ms, || match revision {
                0 => HistoryBody::Statement(statement),
                revision => HistoryBody::RevisedStatement(statement, revision),
            });
        }
        self.feed.statements.count = last_number;
    }

    /// Returns what distinguishes the statement of the block at `height` from discarded ones with its
    /// number. After a restore that depends only on the block, so the member's rollback cannot change it.
    pub(crate) fn get_statement_revision(&self, height: u64) -> Revision {
        let lineage = &self.chain.ledger.lineage;
        match lineage.follows_restore(height) {
            true => lineage.get_block_id(height).run_id as Revision | DERIVED_REVISION_BIT,
            false => self.feed.revisions.current,
        }
    }

    pub(crate) fn update_settled_view(&mut self) {
        let statements = &mut self.feed.statements;
        // Until a statement has them, only a migrated view shows which payments 0.1.0 has settled.
        let needs_view = statements.is_latest_lost() && statements.settled_view.is_migrated();
        if self.chain.ledger.settlement_count <= statements.count && !needs_view {
            statements.settled_view = self.chain.ledger.clone();
        }
    }
}

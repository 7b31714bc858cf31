//! Turns the member's part of each settlement into a statement in its history.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::Committee;
use kupari_types::ledger::{LedgerView, Settlement};

use super::{HistorySink, MemberState};
use crate::api::Statement;
use crate::history::HistoryBody;

/// How far the history's statements reach.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Statements {
    /// Every settlement up to this number is in the history, unless the ledger has lost it.
    pub count: u64,
    /// The opening of the next statement.
    pub latest: Option<Arc<Settlement>>,
    /// The latest observed block with no settlement above `count`. Clients are told what it has
    /// settled, so a payment that they see as settled has its statement.
    pub settled_view: Arc<LedgerView>,
}

impl Statements {
    pub(super) fn new(committee: &Committee) -> Self {
        Self { count: 0, latest: None, settled_view: Arc::new(LedgerView::from_genesis(committee)) }
    }
}

impl MemberState {
    pub(crate) fn statements(&self) -> &Statements {
        &self.statements
    }

    pub(super) fn add_statements(
        &mut self,
        settlements: &[Settlement],
        last_number: u64,
        history: &mut HistorySink<'_>,
    ) {
        for closing in settlements.iter().cloned() {
            let opening =
                self.statements.latest.replace(Arc::new(closing.clone())).map(Arc::unwrap_or_clone);
            let statement = Statement { member: self.member, opening, closing };
            history.push(self.time_ms, || HistoryBody::Statement(Box::new(statement)));
        }
        self.statements.count = last_number;
    }

    pub(super) fn update_settled_view(&mut self) {
        if self.ledger.settlement_count <= self.statements.count {
            self.statements.settled_view = self.ledger.clone();
        }
    }
}

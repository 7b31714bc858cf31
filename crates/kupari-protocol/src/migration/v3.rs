//! The state as data directory version 3 stored it. Like that of [`super::v2`], its encoding never changes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::BorshDeserialize;
use kupari_types::ledger::{FraudProof, LedgerView};
use kupari_types::{Committee, Cut, MemberId, RemittanceProof};

use crate::api::{BalanceAlert, MissingRange};
use crate::message::{Direction, ReceiptGap};
use crate::safety::{Abstention, LockedChain};
use crate::state::{Coverage, MemberState, Outbox, QueueIndex, Recovery, Statements};

#[derive(BorshDeserialize)]
pub(crate) struct State {
    member: MemberId,
    time_ms: u64,
    cut: Cut,
    locks: Vec<LockedChain>,
    stored_remittances: BTreeMap<MemberId, RemittanceProof>,
    abstention: Option<Abstention>,
    outbox: Outbox,
    incoming: Vec<Coverage>,
    outgoing: Vec<Coverage>,
    unrecovered: Vec<MissingRange>,
    gaps: BTreeMap<(Direction, MemberId), ReceiptGap>,
    import_count: u64,
    confirmed: BTreeSet<QueueIndex>,
    reconciled_payees: BTreeSet<MemberId>,
    ledger: Arc<LedgerView>,
    statements: Statements,
    evidence: Vec<FraudProof>,
    recovery: Option<Recovery>,
    is_rollback_due: bool,
    is_rollback_reported: bool,
    balance_alert: Option<(BalanceAlert, bool)>,
}

impl State {
    pub fn migrate(self, committee: &Committee) -> MemberState {
        let mut state = MemberState::new(committee, self.member);
        state.time_ms = self.time_ms;
        state.cut = self.cut;
        state.locks = self.locks;
        state.stored_remittances = self.stored_remittances;
        state.abstention = self.abstention;
        state.outbox = self.outbox;
        state.incoming = self.incoming;
        state.outgoing = self.outgoing;
        state.unrecovered = self.unrecovered;
        state.gaps = self.gaps;
        state.import_count = self.import_count;
        state.confirmed = self.confirmed;
        state.reconciled_payees = self.reconciled_payees;
        state.ledger = self.ledger;
        state.statements = self.statements;
        state.evidence = self.evidence;
        state.recovery = self.recovery;
        state.is_rollback_due = self.is_rollback_due;
        state.is_rollback_reported = self.is_rollback_reported;
        state.balance_alert = self.balance_alert;
        state
    }
}

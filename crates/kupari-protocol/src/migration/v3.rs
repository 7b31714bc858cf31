//! The state as data directory version 3 stored it. Like that of [`super::v2`], its encoding never changes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::BorshDeserialize;
use kupari_types::ledger::{FraudProof, LedgerView};
use kupari_types::{AccountId, Cut, Membership, RemittanceProof};

use crate::api::{BalanceAlert, MissingRange};
use crate::message::{Direction, ReceiptGap};
use crate::safety::{Abstention, LockedChain};
use crate::state::{Coverage, MemberState, Outbox, QueueIndex, Recovery, Statements};

#[derive(BorshDeserialize)]
pub(crate) struct State {
    member: AccountId,
    time_ms: u64,
    cut: Cut,
    locks: Vec<LockedChain>,
    stored_remittances: BTreeMap<AccountId, RemittanceProof>,
    abstention: Option<Abstention>,
    outbox: Outbox,
    incoming: Vec<Coverage>,
    outgoing: Vec<Coverage>,
    unrecovered: Vec<MissingRange>,
    gaps: BTreeMap<(Direction, AccountId), ReceiptGap>,
    import_count: u64,
    confirmed: BTreeSet<QueueIndex>,
    reconciled_payees: BTreeSet<AccountId>,
    ledger: Arc<LedgerView>,
    statements: Statements,
    evidence: Vec<FraudProof>,
    recovery: Option<Recovery>,
    is_rollback_due: bool,
    is_rollback_reported: bool,
    balance_alert: Option<(BalanceAlert, bool)>,
}

impl State {
    pub fn migrate(self, membership: &Membership) -> MemberState {
        let mut state = MemberState::new(membership, self.member);
        state.time_ms = self.time_ms;
        state.chain.cut = self.cut;
        state.chain.locks = self.locks.into();
        let stored_remittances = self.stored_remittances.into_iter();
        state.chain.stored_remittances = stored_remittances
            .map(|(payer, proof)| ((payer, state.chain.cut.get_index(payer) + 1), proof))
            .collect();
        state.chain.abstention = self.abstention;
        state.payments.outbox = self.outbox;
        state.chain.incoming = self.incoming.into();
        state.chain.outgoing = self.outgoing.into();
        state.payments.unrecovered = self.unrecovered;
        state.feed.gaps = self.gaps;
        state.feed.import_count = self.import_count;
        state.payments.confirmed = self.confirmed;
        state.payments.reconciled_payees = self.reconciled_payees;
        state.chain.ledger = self.ledger;
        state.feed.statements = self.statements;
        state.chain.evidence = self.evidence;
        state.chain.recovery = self.recovery;
        state.chain.is_rollback_due = self.is_rollback_due;
        state.chain.is_rollback_reported = self.is_rollback_reported;
        state.payments.balance_alert = self.balance_alert;
        state
    }
}

//! The state as data directory version 2 stored it. Its encoding never changes: before a type that
//! it contains gets a new one, a copy of the old type moves here.

use std::sync::Arc;

use borsh::BorshDeserialize;
use kupari_types::ledger::{FraudProof, v1};
use kupari_types::{AccountId, Batch, Cut, Membership, SignedHeader};

use crate::api::{BalanceAlert, MissingRange};
use crate::safety::{Abstention, LockedChain};
use crate::state::{Coverage, MemberState, Outbox, Recovery};

#[derive(BorshDeserialize)]
pub(crate) struct State {
    member: AccountId,
    time_ms: u64,
    cut: Cut,
    locks: Vec<LockSlot>,
    outbox: Outbox,
    incoming: Vec<Coverage>,
    outgoing: Vec<Coverage>,
    unrecovered: Vec<MissingRange>,
    ledger: v1::LedgerView,
    evidence: Vec<FraudProof>,
    recovery: Option<Recovery>,
    is_rollback_due: bool,
    is_rollback_reported: bool,
    balance_alert: Option<(BalanceAlert, bool)>,
}

#[derive(BorshDeserialize)]
struct LockSlot {
    batch: Option<Arc<Batch>>,
    contested_by: Option<SignedHeader>,
    floor: u64,
    overtaken: Option<Box<SignedHeader>>,
}

impl LockSlot {
    fn migrate(self) -> LockedChain {
        let Self { batch, contested_by, floor, overtaken } = self;
        let mut chain = LockedChain { contested_by, floor, overtaken, ..LockedChain::default() };
        batch.into_iter().for_each(|batch| chain.push(batch));
        chain
    }
}

impl State {
    pub fn migrate(self, membership: &Membership) -> MemberState {
        let mut state = MemberState::new(membership, self.member);
        state.time_ms = self.time_ms;
        state.chain.cut = self.cut;
        state.chain.locks = Vec::from_iter(self.locks.into_iter().map(LockSlot::migrate)).into();
        state.chain.abstention = self.is_rollback_reported.then_some(Abstention::AwaitingHeight);
        state.payments.outbox = self.outbox;
        state.chain.incoming = self.incoming.into();
        state.chain.outgoing = self.outgoing.into();
        state.payments.unrecovered = self.unrecovered;
        state.chain.ledger = self.ledger.migrate().into();
        state.update_settled_view();
        state.chain.evidence = self.evidence;
        state.chain.recovery = self.recovery;
        state.chain.is_rollback_due = self.is_rollback_due;
        state.chain.is_rollback_reported = self.is_rollback_reported;
        state.payments.balance_alert = self.balance_alert;
        state
    }
}

//! The replicated state of the member's own payments.

pub(crate) mod balance;
mod certified;
pub(crate) mod claims;
pub(crate) mod expiry;
pub(crate) mod failures;
pub(crate) mod groups;
pub(crate) mod holds;
pub(crate) mod omitted;
pub(crate) mod outbox;
mod pending_batch;
pub(crate) mod queued_ids;
pub(crate) mod rollback;

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::{AccountId, Header};

use crate::api::{BalanceAlert, Failure, MissingRange};
use crate::formats::Section;
use crate::payments::state::claims::TimedClaim;
use crate::payments::state::expiry::ExpiryAnchors;
use crate::payments::state::failures::Failures;
use crate::payments::state::omitted::OmittedPayments;
use crate::state::{MemberState, Outbox, QueueIndex};

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct PaymentsState {
    pub outbox: Outbox,
    /// Outgoing payments whose ids nobody could provide, at most one range per payee.
    pub unrecovered: Vec<MissingRange>,
    /// The queued payments that a client has confirmed since the latest rollback, and some finished ones.
    pub confirmed: BTreeSet<QueueIndex>,
    /// The payees that an operator has reconciled since then.
    pub reconciled_payees: BTreeSet<AccountId>,
    /// By payee, the next queue index at its reconciliation. It counts only for `reconciled_payees`.
    pub reconciliation_indexes: BTreeMap<AccountId, QueueIndex>,
    /// The alert, and whether its latest event said that the balance is low.
    pub balance_alert: Option<(BalanceAlert, bool)>,
    pub failures: Failures,
    /// The queued payments that are never batched, and fail once that decision is committed.
    pub decided_failures: BTreeMap<QueueIndex, Failure>,
    /// The length of the prefix of the member's log of failed ids that a quorum is known to have.
    pub backed_up_failure_count: u64,
    /// Whether that log has the ids that failed under data version 2 or 3.
    pub has_imported_failed_ids: bool,
    pub omitted_payments: OmittedPayments,
    /// The result of the leader's latest scan of the queue.
    pub claims: BTreeMap<QueueIndex, TimedClaim>,
    pub expiry_anchors: ExpiryAnchors,
    /// The payees that are not paid until they take their receipts, or the quota for copies has room.
    #[borsh(skip)]
    pub blocked_payees: BTreeSet<AccountId>,
    /// Whether a certified batch enters the history only by `PaymentsRecord::SaveCertifiedBatches`.
    #[borsh(skip)]
    pub is_saving_deferred: bool,
}

impl Section for PaymentsState {
    const NAME: &str = "payments";
    const VERSION: u32 = 1;

    fn write_extension(&self, bytes: &mut Vec<u8>) -> std::io::Result<()> {
        (&self.blocked_payees, self.is_saving_deferred, self.outbox.certified())
            .serialize(bytes)?;
        self.failures.signatures.serialize(bytes)
    }

    fn read_extension(&mut self, bytes: &mut &[u8]) -> std::io::Result<()> {
        (self.blocked_payees, self.is_saving_deferred) = BorshDeserialize::deserialize(bytes)?;
        self.outbox.restore_certified(BorshDeserialize::deserialize(bytes)?);
        self.failures.signatures = BorshDeserialize::deserialize(bytes)?;
        Ok(())
    }
}

impl MemberState {
    /// Returns whether a certified header follows the last change to the queue, so that the chain
    /// would reveal a rollback of that change.
    pub fn is_chain_current(&self) -> bool {
        self.payments.outbox.pending().is_empty() && !self.payments.outbox.has_unanchored_change()
    }

    pub(crate) fn outbox(&self) -> &Outbox {
        &self.payments.outbox
    }

    pub(crate) fn blocked_payees(&self) -> &BTreeSet<AccountId> {
        &self.payments.blocked_payees
    }

    pub(crate) fn decided_failures(&self) -> &BTreeMap<QueueIndex, Failure> {
        &self.payments.decided_failures
    }

    /// Returns the outgoing payments whose ids the member lost with its disks and did not get back.
    pub fn unrecovered(&self) -> &[MissingRange] {
        &self.payments.unrecovered
    }

    /// Returns whether `header` of the member shows that this state lacks committed entries.
    ///
    /// A header is committed before it is signed. One that starts below the end of the certified chain was forgotten
    /// in a rollback, and a skip has voided it. Its index may still be a window ahead.
    pub(crate) fn lacks_own_header(&self, header: &Header) -> bool {
        let (cut, index) = (&self.chain.cut, header.index);
        let locks = self.chain.locks[self.member].batches.iter().map(|lock| lock.header());
        let mut headers =
            locks.chain(self.payments.outbox.pending().iter().map(|pending| &pending.header));
        cut.get_index(self.member) < index
            && cut.get_next_sequence(self.member) <= header.first_sequence
            && headers.all(|header| header.index < index)
    }
}

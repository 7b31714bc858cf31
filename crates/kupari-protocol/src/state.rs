//! The replicated state machine: everything that a member must not forget, except its history.

mod apply;
mod record;
mod snapshot;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_replication::{Payload, StoredLog};
use kupari_types::crypto::Signature;
use kupari_types::encoding::decode;
use kupari_types::ledger::{FraudProof, LedgerView, ObservedView};
use kupari_types::{Committee, Cut, CutEntry, MemberId, RemittanceProof};

use crate::chain::state::released::ReleasedHeaders;
pub(crate) use crate::feed::state::coverage::Coverage;
use crate::feed::state::deposits::Deposits;
pub(crate) use crate::feed::state::deposits::UsedTotals;
use crate::feed::state::imports::ImportedReceipts;
pub(crate) use crate::feed::state::statements::{Revisions, Statements};
pub(crate) use crate::history::sink::HistorySink;
pub(crate) use crate::payments::state::claims::{Claim, TimedClaim};
use crate::payments::state::failures::Failures;
pub(crate) use crate::payments::state::holds::Holds;
use crate::payments::state::omitted::OmittedPayments;
pub(crate) use crate::payments::state::outbox::{Outbox, PendingBatch, QueueIndex, Stage};
pub(crate) use record::Record;

use crate::api::{BalanceAlert, Failure, MissingRange};
use crate::message::{Direction, ReceiptGap};
use crate::safety::{Abstention, LockedChain};

/// What the member must still do because all of its disks may be a restored backup.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Recovery {
    /// Ask a quorum whether its own chain is ahead of its disks. Until then it signs nothing.
    Locks,
    /// Open a session that voids any forgotten header. Until then it endorses, but accepts and batches no payment.
    Skip,
}

/// The state of one member. It changes only by records, so it is the same on all of its nodes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MemberState {
    pub(crate) member: MemberId,
    pub(crate) time_ms: u64,
    /// Always solvent, so the member can settle it alone.
    pub(crate) cut: Cut,
    /// By payer.
    pub(crate) locks: Vec<LockedChain>,
    /// By payer, the unverified remittances of the batch after its head, if its certificate is overdue.
    pub(crate) stored_remittances: BTreeMap<MemberId, RemittanceProof>,
    /// Set by the latest rollback, unless an operator has ended it.
    pub(crate) abstention: Option<Abstention>,
    pub(crate) outbox: Outbox,
    /// By payer.
    pub(crate) incoming: Vec<Coverage>,
    /// By payee, the ledger last. Behind the cut only after the member has lost its disks.
    pub(crate) outgoing: Vec<Coverage>,
    /// Outgoing payments whose ids nobody could provide, at most one range per payee.
    pub(crate) unrecovered: Vec<MissingRange>,
    /// By counterparty, the span of all ranges that were reported as a sum.
    pub(crate) gaps: BTreeMap<(Direction, MemberId), ReceiptGap>,
    /// The number of [`Record::ImportDetails`], which shows whether one is not committed yet.
    pub(crate) import_count: u64,
    /// The queued payments that a client has confirmed since the latest rollback, and some finished ones.
    pub(crate) confirmed: BTreeSet<QueueIndex>,
    /// The payees that an operator has reconciled since then.
    pub(crate) reconciled_payees: BTreeSet<MemberId>,
    pub(crate) ledger: Arc<LedgerView>,
    pub(crate) statements: Statements,
    /// Verified.
    pub(crate) evidence: Vec<FraudProof>,
    pub(crate) recovery: Option<Recovery>,
    /// Whether replication or a certificate has revealed a rollback, and no leader has reported that yet.
    pub(crate) is_rollback_due: bool,
    /// Whether a rollback has been reported since the latest recovery began.
    pub(crate) is_rollback_reported: bool,
    /// The alert, and whether its latest event said that the balance is low.
    pub(crate) balance_alert: Option<(BalanceAlert, bool)>,
    pub(crate) imported_receipts: ImportedReceipts,
    pub(crate) released_headers: ReleasedHeaders,
    /// Whether the latest recovery interrupted one that had reported a rollback and signed nothing.
    pub(crate) is_rollback_interrupted: bool,
    pub(crate) failures: Failures,
    pub(crate) revisions: Revisions,
    /// The queued payments that are never batched, and fail once that decision is committed.
    pub(crate) decided_failures: BTreeMap<QueueIndex, Failure>,
    /// By payee, the next queue index at its reconciliation. It counts only for `reconciled_payees`.
    pub(crate) reconciliation_indexes: BTreeMap<MemberId, QueueIndex>,
    /// The ledger's signature of `ledger`, with which any node or backup can prove that block.
    pub(crate) view_signature: Option<Signature>,
    /// By payer, the totals that the member had received when its latest recovery that reported a
    /// rollback had ended. Empty until a leader records them.
    pub(crate) repeatable_totals: Vec<u64>,
    /// By payer, the highest index that can have been in flight at the upgrade to
    /// `RemittanceLayout::Indexed`, by the first header that the member locked after it.
    pub(crate) sorted_layout_limits: BTreeMap<MemberId, u64>,
    /// The length of the prefix of the member's log of failed ids that a quorum is known to have.
    pub(crate) backed_up_failure_count: u64,
    /// The latest head that the ledger had accepted of each payer while it was unsettleable. A restored
    /// ledger needs it again, and cannot take the one in `cut` instead.
    pub(crate) accepted_heads: BTreeMap<MemberId, CutEntry>,
    /// Unused. Version 5 counted the outgoing amounts without an event here.
    pub(crate) unreported_outgoing: BTreeMap<MemberId, u64>,
    /// Whether the history has a correction for each amount that 0.1.0 left without an event.
    pub(crate) is_feed_corrected: bool,
    pub(crate) omitted_payments: OmittedPayments,
    pub(crate) deposits: Deposits,
    /// The sums of the history's releases and rewards, if later ones wait for a statement.
    pub(crate) payout_backlog: Option<[u128; 2]>,
    /// The highest index at which the member may have signed a header before its latest reported rollback.
    pub(crate) forgotten_index: Option<u64>,
    /// The first and last number of each statement that covers lost settlements, oldest first.
    pub(crate) statement_gaps: Vec<(u64, u64)>,
    /// The result of the leader's latest scan of the queue.
    pub(crate) claims: BTreeMap<QueueIndex, TimedClaim>,
}

impl MemberState {
    pub(crate) fn new(committee: &Committee, member: MemberId) -> Self {
        let member_count = committee.member_count();
        Self {
            member,
            time_ms: 0,
            cut: Cut::new(committee),
            locks: vec![LockedChain::default(); member_count],
            stored_remittances: BTreeMap::new(),
            abstention: None,
            outbox: Outbox::default(),
            incoming: vec![Coverage::default(); member_count],
            outgoing: vec![Coverage::default(); member_count + 1],
            unrecovered: Vec::new(),
            gaps: BTreeMap::new(),
            import_count: 0,
            confirmed: BTreeSet::new(),
            reconciled_payees: BTreeSet::new(),
            ledger: Arc::new(LedgerView::from_genesis(committee)),
            statements: Statements::new(committee),
            evidence: Vec::new(),
            recovery: None,
            is_rollback_due: false,
            is_rollback_reported: false,
            balance_alert: None,
            imported_receipts: ImportedReceipts::new(),
            released_headers: ReleasedHeaders::default(),
            is_rollback_interrupted: false,
            failures: Failures::default(),
            revisions: Revisions::default(),
            decided_failures: BTreeMap::new(),
            reconciliation_indexes: BTreeMap::new(),
            view_signature: None,
            repeatable_totals: Vec::new(),
            sorted_layout_limits: BTreeMap::new(),
            backed_up_failure_count: 0,
            accepted_heads: BTreeMap::new(),
            unreported_outgoing: BTreeMap::new(),
            is_feed_corrected: false,
            omitted_payments: OmittedPayments::default(),
            deposits: Deposits::default(),
            payout_backlog: None,
            forgotten_index: None,
            statement_gaps: Vec::new(),
            claims: BTreeMap::new(),
        }
    }

    /// Replays a stopped node's log, for offline settlement. Uncommitted entries are included:
    /// the heads, locks and evidence in them are verified, and harmless to submit.
    pub fn from_stored_log(
        committee: &Committee,
        member: MemberId,
        stored: &StoredLog,
    ) -> io::Result<Self> {
        let (_, mut state) = Self::from_snapshot(committee, member, stored.snapshot.as_ref())?;
        for entry in &stored.entries {
            state.apply_payload(&entry.payload, &mut HistorySink::Discard)?;
        }
        Ok(state)
    }

    pub(crate) fn apply_payload(
        &mut self,
        payload: &Payload,
        history: &mut HistorySink<'_>,
    ) -> io::Result<()> {
        match payload {
            &Payload::BeginTerm { is_recovery, is_restored } => {
                if is_recovery {
                    self.begin_recovery();
                }
                self.is_rollback_due |= is_restored && self.recovery.is_some();
            }
            Payload::Data(bytes) => {
                decode::<Vec<Record>>(bytes)?.iter().for_each(|record| self.apply(record, history));
            }
        }
        Ok(())
    }

    /// Returns everything that the member knows to be saved.
    pub fn cut(&self) -> &Cut {
        &self.cut
    }

    /// Returns whether a certified header follows the last change to the queue, so that the chain
    /// would reveal a rollback of that change.
    pub fn is_chain_current(&self) -> bool {
        self.outbox.pending().is_none() && !self.outbox.has_unanchored_change()
    }

    /// Iterates over the fraud proofs on which the ledger has not acted yet.
    pub fn iter_evidence(&self) -> impl Iterator<Item = &FraudProof> {
        self.evidence.iter()
    }

    /// Returns the latest ledger block that the member has seen.
    pub fn ledger(&self) -> &Arc<LedgerView> {
        &self.ledger
    }

    /// Returns that block with its signature.
    pub fn get_observed_view(&self) -> ObservedView {
        ObservedView { view: self.ledger.clone(), signature: self.view_signature }
    }

    fn observe_view(&mut self, view: Arc<LedgerView>) {
        (self.ledger, self.view_signature) = (view, None);
        self.remove_resolved_evidence();
    }

    pub(crate) fn get_sorted_layout_limit(&self, payer: MemberId) -> Option<u64> {
        self.sorted_layout_limits.get(&payer).copied()
    }

    pub(crate) fn import_count(&self) -> u64 {
        self.import_count
    }

    pub(crate) fn is_feed_corrected(&self) -> bool {
        self.is_feed_corrected
    }

    pub(crate) fn time_ms(&self) -> u64 {
        self.time_ms
    }

    pub(crate) fn is_rollback_due(&self) -> bool {
        self.is_rollback_due
    }

    pub(crate) fn outbox(&self) -> &Outbox {
        &self.outbox
    }

    pub(crate) fn decided_failures(&self) -> &BTreeMap<QueueIndex, Failure> {
        &self.decided_failures
    }

    pub(crate) fn recovery(&self) -> Option<Recovery> {
        self.recovery
    }

    /// Returns the outgoing payments whose ids the member lost with its disks and did not get back.
    pub fn unrecovered(&self) -> &[MissingRange] {
        &self.unrecovered
    }

    /// Returns the payments with `counterparty` that the history has only as a sum, if any.
    pub(crate) fn get_gap(
        &self,
        direction: Direction,
        counterparty: MemberId,
    ) -> Option<ReceiptGap> {
        self.gaps.get(&(direction, counterparty)).copied()
    }

    /// Returns the largest outflow of `payer` that the cut and the ledger's deposits fund.
    pub(crate) fn get_outflow_limit(&self, payer: MemberId) -> u128 {
        self.ledger.get_account(payer).compute_outflow_limit(self.cut.get_inflow(payer))
    }

    /// Returns the payer and the payee of the payments with `counterparty` in `direction`.
    pub(crate) fn get_pair(&self, direction: Direction, counterparty: MemberId) -> [MemberId; 2] {
        match direction {
            Direction::Incoming => [counterparty, self.member],
            Direction::Outgoing => [self.member, counterparty],
        }
    }

    pub(crate) fn get_coverage(&self, direction: Direction, counterparty: MemberId) -> &Coverage {
        match direction {
            Direction::Incoming => &self.incoming[counterparty.index()],
            Direction::Outgoing => &self.outgoing[counterparty.index()],
        }
    }

    /// Returns the sum of all saved payments in `direction` that are not in the history.
    pub(crate) fn sum_uncovered(&self, direction: Direction) -> i128 {
        let count = match direction {
            Direction::Incoming => self.incoming.len(),
            Direction::Outgoing => self.outgoing.len(),
        };
        let counterparties = (0..).map(MemberId).take(count);
        counterparties.map(|other| i128::from(self.get_uncovered_amount(direction, other))).sum()
    }

    /// Returns the sum of the saved payments with `counterparty` that are not in the history.
    pub(crate) fn get_uncovered_amount(&self, direction: Direction, counterparty: MemberId) -> u64 {
        let [payer, payee] = self.get_pair(direction, counterparty);
        let certified_total = self.cut.get_totals(payer).get(payee);
        certified_total.saturating_sub(self.get_coverage(direction, counterparty).total)
    }
}

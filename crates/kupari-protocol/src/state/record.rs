//! The changes that the leader replicates.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::crypto::Signature;
use kupari_types::ledger::{BlockStamp, FraudProof, LedgerView, Settlement, v1};
use kupari_types::{
    Batch, Certificate, CutEntry, Head, Header, MemberId, PaymentChunk, Receipt, RemittanceProof,
    SignedHeader,
};

use super::{MemberState, QueueIndex, TimedClaim, UsedTotals};
use crate::api::{BalanceAlert, Failure, FeedCorrection, MissingRange};
use crate::chain::state::logged_batch::LoggedBatch;
use crate::history::{AcceptedPayment, HistoryBody};
use crate::message::{Direction, FailedId, FailureLog};
use crate::safety::Abstention;

/// One change to a [`MemberState`]. The leader verifies everything in a record
/// before it creates one, and its siblings trust it.
///
/// The variants up to `Confirm` occur in released logs. Their order, their encoding and the history
/// entries that they produce never change, because siblings replay them from different snapshots
/// and must get identical histories.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum Record {
    /// Sets the Unix time of the records that follow.
    SetTime(u64),
    /// Queues payments whose ids are new. The leader's two states and its history share them.
    Accept(Vec<Arc<AcceptedPayment>>),
    /// Removes a queued payment for good.
    Fail(QueueIndex, Failure),
    /// Makes `header`, with the queued payments `queue_indexes`, the pending batch.
    BuildBatch { header: Header, salt_seed: [u8; 16], queue_indexes: Vec<QueueIndex> },
    /// Requeues a restored pending batch, which the member may never have signed.
    RequeueBatch,
    /// Locks batches that extend their payers' locked chains.
    Lock(Vec<LoggedBatch>),
    /// In released logs: the member may have endorsed this header instead of its lock.
    Contest(SignedHeader),
    /// Applies the locks on `payers`, which are the whole certified bundle.
    CertifyLocks {
        certificate: Arc<Certificate>,
        payers: Vec<MemberId>,
        /// The resulting heads, which the leader's working and committed states share. Empty on a
        /// node that decoded the record.
        #[borsh(skip)]
        heads: Vec<Arc<Head>>,
    },
    /// Merges `entries`, then applies `batches`. The resulting cut is solvent.
    Advance { entries: Vec<CutEntry>, batches: Vec<(Arc<Batch>, Arc<Head>)> },
    /// Adds the next details of saved payments to the history.
    Deliver(Receipt),
    /// A `Deliver` of payments in the head of `payer`, which is half of a receipt's bytes.
    DeliverFromHead {
        payer: MemberId,
        chunks: Vec<PaymentChunk>,
        remittances: Option<RemittanceProof>,
    },
    /// Goes on without the details of saved payments.
    ReportMissing(Direction, MissingRange),
    /// Fills the oldest part of the hole in a payer's feed, up to `next_sequence`.
    DeliverLate { payer: MemberId, receipts: Vec<Receipt>, next_sequence: u64 },
    /// In released logs: drops the overtaken locks on these payers, which every peer has been shown.
    FinishAudit(Vec<MemberId>),
    /// Keeps a fraud proof until the ledger acts on it.
    KeepEvidence(FraudProof),
    /// `ObserveView` in released logs.
    ObserveLedger(Arc<v1::LedgerView>),
    /// Ends [`Recovery::Locks`](super::Recovery::Locks).
    FinishLockRecovery,
    /// Ends [`Recovery::Skip`](super::Recovery::Skip).
    FinishRecovery,
    /// What earlier versions wrote instead of `ReconcilePayee`.
    Reconcile(MemberId),
    /// Replaces or removes the low-balance alert.
    SetBalanceAlert(Option<BalanceAlert>),
    /// Notes that the log came from a backup or a repair, and so may lack committed writes.
    ReportRollback,
    /// What earlier versions wrote when a client submitted unconfirmed payments again.
    Confirm(Vec<QueueIndex>),
    /// Cancels an unused id, whose payment may still be on its way to the leader.
    CancelId(String),
    /// Notes a client's statement that a queued payment was neither cancelled nor paid.
    ConfirmPayment(QueueIndex),
    /// Adds an entry to the history, and changes nothing else.
    AppendHistory(HistoryBody),
    /// Takes a later ledger block, whose accepted cut the member's cut covers.
    ObserveView(Arc<LedgerView>),
    /// An `ObserveView` of a view that differs from the observed one only in its stamp.
    ObserveUnchangedView(BlockStamp),
    /// A `ReportMissing` that has an event in both directions, and that receipt pages mention.
    ReportRange(Direction, MissingRange),
    /// Notes that the operator has reconciled the forgotten payments to this payee.
    ReconcilePayee(MemberId),
    /// Gives an abstention its height, or ends it.
    SetAbstention(Option<Abstention>),
    /// Adds the next statements, oldest first. The ledger has lost any others up to `last_number`.
    AddStatements { settlements: Vec<Settlement>, last_number: u64 },
    /// Adds late details from a receipt that a client imported.
    ImportDetails(Receipt),
    /// Stores the unverified remittances of the batch after the head of this payer.
    StoreRemittances(MemberId, RemittanceProof),
    /// Keeps a receipt that a client imported, in place of any other of its batch.
    KeepReceipt(Arc<Receipt>),
    /// Drops the imported receipt of this payer and batch index.
    DropReceipt(MemberId, u64),
    /// Keeps signed headers for the audit.
    KeepReleasedHeaders(Vec<SignedHeader>),
    /// Notes that `peer` has been shown the released headers below `next_serial`.
    FinishPeerAudit { peer: MemberId, next_serial: u64 },
    /// Notes that an interrupted recovery has reported the rollback that this one may find.
    ResumeRollback,
    /// Appends to the member's own log of failed ids.
    LogFailedId(FailedId),
    /// Continues or replaces the copy of another member's log of failed ids.
    StoreFailedIds(MemberId, FailureLog),
    /// Merges another member's copy of this member's log of failed ids.
    RecoverFailedIds(FailureLog),
    /// Starts a revision, and discards the statements after that of this settlement, or all.
    StartRevision(Option<Arc<Settlement>>),
    /// Keeps a queued payment out of every batch. Its `Fail` follows once this is committed.
    DecideFailure(QueueIndex, Failure),
    /// Notes that the payments accepted from now on repeat no forgotten payment to this payee.
    SetReconciliationIndex(MemberId),
    /// Keeps the ledger's signature of the observed view.
    SetViewSignature(Signature),
    /// Notes that no client saw a later incoming payment than those in the cut before the rollback.
    LimitRepeatableEvents,
    /// Ends the endorsement of this payer's batches with `RemittanceLayout::Sorted` above this index.
    LimitSortedLayout(MemberId, u64),
    /// Notes that a quorum has this many entries of the member's log of failed ids.
    SetBackedUpFailureCount(u64),
    /// Keeps the ledger's accepted head of an unsettleable payer.
    KeepAcceptedHead(CutEntry),
    /// Adds all corrections of the feed to the history.
    CorrectFeed(Vec<FeedCorrection>),
    /// From here on, the payments that a seal omits stay pending.
    EnableOmittedPayments,
    /// Makes those payments queued ones, because they cannot be batched again.
    RequeueOmittedPayments,
    /// Sets the sum of the history's deposits while the next ones are fetched, or ends that.
    SetDepositBacklog(Option<u128>),
    /// Replaces the totals of the deposits in discarded blocks.
    SetUsedTotals(UsedTotals),
    /// An `Accept` of payments that each need a confirmation.
    AcceptUnconfirmed(Vec<Arc<AcceptedPayment>>),
    /// An `AddStatements` that reports each number that it leaves out before a statement as discarded.
    CopySettlements { settlements: Vec<Settlement>, last_number: u64 },
    /// Sets the sums of the history's releases and rewards while later ones wait for a statement, or ends that.
    SetPayoutBacklog(Option<[u128; 2]>),
    /// Notes that a forgotten header of the member with this index or the previous one belongs to the reported rollback.
    SetForgottenIndex(u64),
    /// Sets or removes the claims of these queued payments.
    UpdateClaims(Vec<(QueueIndex, Option<TimedClaim>)>),
}

impl Record {
    /// Returns the record that locks `batches`, each of which passed `Cut::check_extension`.
    pub fn create_lock(batches: impl IntoIterator<Item = Arc<Batch>>) -> Self {
        Self::Lock(batches.into_iter().map(LoggedBatch::Whole).collect())
    }

    /// Returns the shortest record with the same effect, given the `state` that it results in.
    pub fn shorten(self, state: &MemberState) -> Self {
        let is_from_head = |receipt: &Receipt| {
            state.cut.get_head(receipt.payer()).is_some_and(|head| {
                head.signature == receipt.signature && head.certified == receipt.certified
            })
        };
        match self {
            Self::Deliver(receipt) if receipt.payee == state.member && is_from_head(&receipt) => {
                let (payer, Receipt { chunks, remittances, .. }) = (receipt.payer(), receipt);
                Self::DeliverFromHead { payer, chunks, remittances }
            }
            record => record,
        }
    }
}

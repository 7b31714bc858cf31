//! The log records that change the state of the feed.

use std::sync::Arc;

use bytes::Bytes;
use kupari_types::ledger::Settlement;
use kupari_types::{AccountId, Head, PaymentProof, Receipt, RemittanceProof};

use crate::api::{FeedCorrection, MissingRange};
use crate::feed::receipt_backup::append_backup;
use crate::feed::state::imports::get_import_key;
use crate::feed::state::queue_copies::{QueueCopyState, Setting};
use crate::feed::state::receipt_copies::CopyQuota;
use crate::formats::define_tagged_enum;
use crate::history::{HistoryBody, ReceiptCopy, RecoveredFields};
use crate::message::Direction;
use crate::state::{HistorySink, MemberState, QueueIndex, UsedTotals};

define_tagged_enum! {
    /// One change to the [`FeedState`](super::state::FeedState).
    #[derive(Clone, Debug)]
    pub(crate) enum FeedRecord {
        /// Adds the next details of saved payments to the history.
        Deliver(Receipt) = 9,
        /// A `Deliver` of payments in the head of `payer`, which is half of a receipt's bytes.
        DeliverFromHead {
            payer: AccountId,
            payments: PaymentProof,
            remittances: Option<RemittanceProof>,
        } = 10,
        /// Goes on without the details of saved payments.
        ReportMissing(Direction, MissingRange) = 11,
        /// Fills the oldest part of the hole in a payer's feed, up to `next_sequence`.
        DeliverLate { payer: AccountId, receipts: Vec<Receipt>, next_sequence: u64 } = 12,
        /// A `ReportMissing` that has an event in both directions, and that receipt pages mention.
        ReportRange(Direction, MissingRange) = 27,
        /// Adds the next statements, oldest first. The ledger has lost any others up to `last_number`.
        AddStatements { settlements: Vec<Settlement>, last_number: u64 } = 30,
        /// Adds late details from a receipt that a client imported.
        ImportDetails(Receipt) = 31,
        /// Keeps a receipt that a client imported, in place of any other with its key.
        KeepReceipt(Arc<Receipt>) = 33,
        /// Drops the imported receipt with this key.
        DropReceipt(AccountId, u64) = 34,
        /// Starts a revision, and discards the statements after that of this settlement, or all.
        StartRevision(Option<Arc<Settlement>>) = 41,
        /// Notes that no client saw a later incoming payment than those in the cut before the rollback.
        LimitRepeatableEvents = 45,
        /// Adds all corrections of the feed to the history.
        CorrectFeed(Vec<FeedCorrection>) = 49,
        /// Sets the sum of the history's deposits while the next ones are fetched, or ends that.
        SetDepositBacklog(Option<u128>) = 52,
        /// Replaces the totals of the deposits in discarded blocks.
        SetUsedTotals(UsedTotals) = 53,
        /// An `AddStatements` that reports each number that it leaves out before a statement as discarded.
        CopySettlements { settlements: Vec<Settlement>, last_number: u64 } = 55,
        /// Sets the sums of the history's releases and rewards while later ones wait for a statement, or ends that.
        SetPayoutBacklog(Option<[u128; 2]>) = 56,
        /// Keeps the remittances of a payer's batch at an index that the cut has passed.
        KeepUnmatchedRemittances((AccountId, u64), RemittanceProof) = 138,
        /// Drops the unmatched remittances of a payer at one index, or at all.
        DropUnmatchedRemittances(AccountId, Option<u64>) = 139,
        /// Stores an encrypted receipt of this payer.
        AppendReceiptBackup(AccountId, Bytes) = 140,
        /// Adds encrypted receipts of `payer` to the history, and sets what is left of its quota.
        StoreReceiptCopies { payer: AccountId, copies: Vec<ReceiptCopy>, quota: CopyQuota } = 134,
        /// Replaces the state of the copies of a sole writer's payments.
        SetQueueCopyState(QueueCopyState) = 142,
        /// Notes that the copies up to this key have an outdated value of a setting.
        SetSettingKey(Setting, u64) = 143,
        /// Sets what is left of the quota for the copies that the member sends.
        SetCopyQuota(CopyQuota) = 135,
        /// Adds a segment of the saved batches of `payer` to the history, and sets what is left of its quota.
        AppendSegment { payer: AccountId, copies: Vec<ReceiptCopy>, quota: CopyQuota } = 133,
        /// A `Deliver` of own payments with further `fields`. They also replace the queued retries at
        /// `retry_indexes`, whose ids have another spelling.
        Recover { receipt: Receipt, fields: Vec<RecoveredFields>, retry_indexes: Vec<QueueIndex> } = 132,
    }
}

impl FeedRecord {
    /// Returns the shortest record with the same effect, given the `state` that it results in.
    pub fn shorten(self, state: &MemberState) -> Self {
        let is_from_head = |receipt: &Receipt| {
            state.chain.cut.get_head(receipt.payer()).is_some_and(|head| {
                head.signature == receipt.signature && head.certified == receipt.certified
            })
        };
        match self {
            Self::Deliver(receipt) if receipt.payee == state.member && is_from_head(&receipt) => {
                let (payer, Receipt { payments, remittances, .. }) = (receipt.payer(), receipt);
                Self::DeliverFromHead { payer, payments, remittances }
            }
            record => record,
        }
    }
}

impl MemberState {
    pub(crate) fn apply_feed_record(&mut self, record: &FeedRecord, history: &mut HistorySink<'_>) {
        match record {
            FeedRecord::Deliver(receipt) if receipt.payee == self.member => {
                self.deliver_incoming(receipt, history);
            }
            FeedRecord::Deliver(receipt) => self.recover_outgoing(receipt, &[], history),
            FeedRecord::DeliverFromHead { payer, payments, remittances } => {
                let head = self.chain.cut.get_head(*payer).expect("the record names a head");
                let (payments, remittances) = (payments.clone(), remittances.clone());
                let receipt =
                    Receipt::from_proofs(Head::clone(head), self.member, payments, remittances);
                self.deliver_incoming(&receipt, history);
            }
            FeedRecord::ReportMissing(direction, range) => {
                self.report_missing(*direction, *range, history);
            }
            FeedRecord::DeliverLate { payer, receipts, next_sequence } => {
                self.chain.incoming[*payer].narrow_hole(*next_sequence);
                for receipt in receipts {
                    history.push(self.time_ms, || HistoryBody::ReceivedLate(receipt.clone()));
                }
            }
            FeedRecord::ReportRange(direction, range) => {
                self.report_range(*direction, *range, history)
            }
            FeedRecord::AddStatements { settlements, last_number } => {
                self.add_statements(settlements, *last_number, false, history);
            }
            FeedRecord::CopySettlements { settlements, last_number } => {
                self.add_statements(settlements, *last_number, true, history);
            }
            FeedRecord::StartRevision(latest) => self.start_revision(latest.clone(), history),
            &FeedRecord::SetDepositBacklog(total) => self.feed.deposits.reported_total = total,
            &FeedRecord::SetPayoutBacklog(totals) => self.feed.payout_backlog = totals,
            FeedRecord::SetUsedTotals(used) => self.feed.deposits.used_totals = used.clone(),
            FeedRecord::ImportDetails(receipt) => {
                self.feed.import_count += 1;
                history.push(self.time_ms, || HistoryBody::DetailsReceived(receipt.clone()));
            }
            FeedRecord::KeepReceipt(receipt) => {
                self.feed.imported_receipts.insert(get_import_key(receipt), receipt.clone());
            }
            &FeedRecord::DropReceipt(payer, index) => {
                _ = self.feed.imported_receipts.remove(&(payer, index))
            }
            FeedRecord::CorrectFeed(corrections) => {
                self.feed.is_feed_corrected = true;
                for &correction in corrections {
                    history.push(self.time_ms, || HistoryBody::Correction(correction));
                }
            }
            FeedRecord::KeepUnmatchedRemittances(key, proof) => self.keep_unmatched(*key, proof),
            &FeedRecord::DropUnmatchedRemittances(payer, index) => {
                self.drop_unmatched(payer, index)
            }
            FeedRecord::AppendReceiptBackup(payer, item) => {
                append_backup(&mut self.feed.receipt_backups, *payer, item)
            }
            FeedRecord::StoreReceiptCopies { payer, copies, quota } => {
                self.store_receipt_copies(*payer, copies, *quota, history)
            }
            FeedRecord::AppendSegment { payer, copies, quota } => {
                self.append_segment(*payer, copies, *quota, history)
            }
            FeedRecord::Recover { receipt, fields, retry_indexes } => {
                retry_indexes
                    .iter()
                    .for_each(|&queue_index| _ = self.remove_queued_payment(queue_index));
                self.recover_outgoing(receipt, fields, history)
            }
            &FeedRecord::SetCopyQuota(quota) => self.feed.receipt_copies.own_quota = quota,
            FeedRecord::LimitRepeatableEvents => self.limit_repeatable_events(),
            &FeedRecord::SetQueueCopyState(state) => self.set_queue_copy_state(state),
            FeedRecord::SetSettingKey(setting, key) => {
                self.feed.receipt_copies.queue.setting_keys.insert(setting.clone(), *key);
            }
        }
    }
}

//! The peer messages that carry the details of payments.

pub(crate) mod receipts;

use crate::feed::receipt_backup::{MAX_BACKUP_BYTES, MAX_BACKUP_ITEM_COUNT};
use crate::feed::state::unmatched::MAX_UNMATCHED_COUNT;
use crate::formats::define_tagged_enum;
use crate::formats::limits::Work::{Linear, Paced};
use crate::formats::limits::{Bound, LIFETIME_MS, MessageLimits};
use crate::history::ReceiptCopy;
use crate::message::{
    CopyPage, EncryptedSegment, MAX_COPY_COUNT, MAX_PEER_MESSAGE_BYTES, ReceiptPage, ReceiptQuery,
};
use crate::scheduler::Class::{Bundles, Control, Repair};
use crate::scheduler::Traffic;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use kupari_types::encoding::decode_bounded_list;
use kupari_types::{
    AccountId, AncestorProof, MAX_BATCH_PAYMENTS, MAX_BATCH_REMITTANCE_BYTES, MAX_MEMBER_COUNT,
    Receipt, RemittanceProof,
};

/// The texts of one batch, and their lengths and amounts.
const REMITTANCE_BYTES: usize = MAX_BATCH_REMITTANCE_BYTES + 33 * MAX_BATCH_PAYMENTS;

/// Selects the path from one header of a payer to a later one, each by its `ancestor_count`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AncestorQuery {
    /// Of the earlier header.
    pub leaf_index: u64,
    /// Of the later header.
    pub leaf_count: u64,
}

define_tagged_enum! {
    /// A message about the receipts of saved payments.
    #[derive(Clone, Debug, PartialEq, Eq)]
    pub enum FeedMessage {
        /// Asks for receipts of payments between the sender and the receiver.
        ReceiptQuery(ReceiptQuery) = 12,
        /// Answers a `ReceiptQuery`.
        ReceiptPage(ReceiptPage) = 13,
        /// Gives a payee its remittances from the sender's batch at `index`.
        Remittances {
            /// The index of the batch.
            index: u64,
            /// The remittances.
            proof: RemittanceProof,
        } = 1,
        /// Asks for the rows that pay the sender in batches of which it has only the remittances.
        RowQuery {
            /// The payer of the batches.
            payer: AccountId,
            /// The indexes of the batches.
            #[borsh(deserialize_with = "decode_bounded_list::<_, MAX_UNMATCHED_COUNT>")]
            indexes: Vec<u64>,
        } = 136,
        /// Answers a `RowQuery` with receipts that lack remittances, if the sender has any.
        BareReceipts(#[borsh(deserialize_with = "decode_bounded_list::<_, MAX_UNMATCHED_COUNT>")] Vec<Receipt>) = 137,
        /// Gives a successor an encrypted receipt of the sender, whose payee is disconnected.
        StoreReceiptBackup(Bytes) = 140,
        /// Asks a successor for the receipts that it stores for the sender.
        ReceiptBackupQuery = 141,
        /// Answers a `ReceiptBackupQuery`.
        ReceiptBackup(#[borsh(deserialize_with = "decode_bounded_list::<_, MAX_BACKUP_ITEM_COUNT>")] Vec<Bytes>) = 142,
        /// Tells a payer that the sender has committed the ids and texts of all its payments in this range.
        ReceiptAck {
            /// The first sequence number of the range.
            first_sequence: u64,
            /// The one after its last.
            next_sequence: u64,
        } = 131,
        /// Asks the receiver to store encrypted receipts of the sender.
        StoreReceiptCopies {
            /// Identifies the answer.
            nonce: u64,
            /// The receipts.
            #[borsh(deserialize_with = "decode_bounded_list::<_, MAX_COPY_COUNT>")]
            copies: Vec<ReceiptCopy>,
        } = 132,
        /// Says that the sender has committed the `StoreReceiptCopies` with this nonce.
        ReceiptCopiesAck(u64) = 133,
        /// Says that the sender's quota for the receiver has no room for the `StoreReceiptCopies` with this nonce.
        ReceiptCopiesRefusal(u64) = 130,
        /// Asks a successor to extend its copy of the sender's saved batches, or only for the end of that copy.
        AppendSegment(Option<EncryptedSegment>) = 128,
        /// Answers an `AppendSegment` with the sequence number at which the copy ends.
        SegmentAck(u64) = 129,
        /// Asks for the sender's stored receipts, by payee and from a sequence number. The sender as a payee selects its segments.
        ReceiptCopyQuery(#[borsh(deserialize_with = "decode_bounded_list::<_, MAX_MEMBER_COUNT>")] Vec<(AccountId, u64)>) = 134,
        /// Answers a `ReceiptCopyQuery` for its first payees.
        ReceiptCopyPages(#[borsh(deserialize_with = "decode_bounded_list::<_, MAX_MEMBER_COUNT>")] Vec<CopyPage>) = 135,
        /// Asks for the seal that executed a batch. The answer is an `AuditHead`, if there is one.
        SealQuery {
            /// The payer of the batch.
            payer: AccountId,
            /// The index of the batch.
            index: u64,
        } = 143,
        /// Asks for a path in the receiver's own chain.
        AncestorQuery(AncestorQuery) = 138,
        /// Answers an `AncestorQuery`.
        AncestorPath(AncestorQuery, Option<Box<AncestorProof>>) = 139,
    }
}

impl MessageLimits for FeedMessage {
    fn get_traffic(&self) -> Traffic {
        let (name, class, lifetime_ms) = match self {
            Self::ReceiptQuery(_) => ("receipt_query", Control, LIFETIME_MS),
            Self::ReceiptPage(_) => ("receipt_page", Repair, LIFETIME_MS),
            Self::Remittances { .. } => ("remittances", Bundles, LIFETIME_MS),
            Self::RowQuery { .. } => ("row_query", Control, LIFETIME_MS),
            Self::BareReceipts(_) => ("bare_receipts", Repair, LIFETIME_MS),
            Self::StoreReceiptBackup(_) => ("store_receipt_backup", Bundles, LIFETIME_MS),
            Self::ReceiptBackupQuery => ("receipt_backup_query", Control, LIFETIME_MS),
            Self::ReceiptBackup(_) => ("receipt_backup", Repair, LIFETIME_MS),
            Self::ReceiptAck { .. } => ("receipt_ack", Control, LIFETIME_MS),
            Self::StoreReceiptCopies { .. } => ("store_receipt_copies", Bundles, LIFETIME_MS),
            Self::ReceiptCopiesAck(_) => ("receipt_copies_ack", Control, LIFETIME_MS),
            Self::ReceiptCopiesRefusal(_) => ("receipt_copies_refusal", Control, LIFETIME_MS),
            Self::AppendSegment(_) => ("append_segment", Repair, LIFETIME_MS),
            Self::SegmentAck(_) => ("segment_ack", Control, LIFETIME_MS),
            Self::ReceiptCopyQuery(_) => ("receipt_copy_query", Control, LIFETIME_MS),
            Self::ReceiptCopyPages(_) => ("receipt_copy_pages", Repair, LIFETIME_MS),
            Self::SealQuery { .. } => ("seal_query", Control, LIFETIME_MS),
            Self::AncestorQuery(_) => ("ancestor_query", Control, LIFETIME_MS),
            Self::AncestorPath(..) => ("ancestor_path", Repair, LIFETIME_MS),
        };
        Traffic { name, class, lifetime_ms }
    }

    fn get_bound(&self, _member_count: usize) -> Bound {
        let (variable_bytes, work) = match self {
            Self::ReceiptQuery(_) => (0, Paced),
            // Dropped unless asked for. At most 16 pairings, on another thread. A receipt is stored once.
            Self::ReceiptPage(_) => (MAX_PEER_MESSAGE_BYTES, Paced),
            // Kept unverified for 20 s, in 32 MiB for all payers.
            Self::Remittances { .. } => (REMITTANCE_BYTES, Linear),
            Self::RowQuery { .. } => (8 * MAX_UNMATCHED_COUNT, Paced),
            // Only a receipt that matches stored remittances is verified, and an invalid one ends the job.
            Self::BareReceipts(_) => (MAX_PEER_MESSAGE_BYTES, Paced),
            // Only from eight members, and at a fixed rate.
            Self::StoreReceiptBackup(_) => (MAX_BACKUP_BYTES, Linear),
            Self::ReceiptBackupQuery | Self::SealQuery { .. } | Self::AncestorQuery(_) => {
                (0, Paced)
            }
            Self::ReceiptAck { .. }
            | Self::ReceiptCopiesAck(_)
            | Self::ReceiptCopiesRefusal(_)
            | Self::SegmentAck(_) => (0, Linear),
            // Stored within the sender's quota.
            Self::StoreReceiptCopies { .. } | Self::AppendSegment(_) => {
                (MAX_PEER_MESSAGE_BYTES, Linear)
            }
            Self::ReceiptCopyQuery(_) => (12 * MAX_MEMBER_COUNT, Paced),
            // Dropped unless asked for.
            Self::ReceiptCopyPages(_) => (MAX_PEER_MESSAGE_BYTES, Linear),
            // At most 64 siblings and 64 peaks. Dropped unless asked for.
            Self::AncestorPath(..) => (128 * 32, Linear),
            // Dropped unless asked for.
            Self::ReceiptBackup(_) => (MAX_BACKUP_BYTES + 4 * MAX_BACKUP_ITEM_COUNT, Linear),
        };
        Bound::new(variable_bytes, work)
    }
}

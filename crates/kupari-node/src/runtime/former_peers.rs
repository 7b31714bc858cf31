//! The messages on the link to a former member.
//!
//! It may no longer see the other firms' payments, and no bond backs what it sends. But it may lack the receipts of its
//! own payments, after a disk loss or an outage, and only other members have those.

use kupari_protocol::PeerMessage;
use kupari_protocol::message::FeedMessage;

/// Returns whether a node accepts `message` from a former member.
pub(super) fn is_receipt_query(message: &PeerMessage) -> bool {
    matches!(
        message,
        PeerMessage::Feed(
            FeedMessage::ReceiptQuery(_)
                | FeedMessage::ReceiptBackupQuery
                | FeedMessage::ReceiptCopyQuery(_)
        )
    )
}

/// Returns whether a node sends `message` to a former member.
pub(super) fn is_receipt_answer(message: &PeerMessage) -> bool {
    matches!(
        message,
        PeerMessage::Feed(
            FeedMessage::ReceiptPage(_)
                | FeedMessage::ReceiptBackup(_)
                | FeedMessage::ReceiptCopyPages(_)
        )
    )
}

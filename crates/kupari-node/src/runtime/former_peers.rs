//! The messages on the link to a former member.
//!
//! It may no longer see the other firms' payments, and takes no part in the protocol. But either end may lack the
//! receipts of its own payments, after a disk loss or an outage. Receipts verify themselves, and copies are encrypted.

use kupari_protocol::PeerMessage;
use kupari_protocol::message::FeedMessage;

/// Returns whether a node exchanges `message` with a former member.
pub(super) fn is_receipt_message(message: &PeerMessage) -> bool {
    matches!(
        message,
        PeerMessage::Feed(
            FeedMessage::ReceiptQuery(_)
                | FeedMessage::ReceiptPage(_)
                | FeedMessage::ReceiptBackupQuery
                | FeedMessage::ReceiptBackup(_)
                | FeedMessage::ReceiptCopyQuery(_)
                | FeedMessage::ReceiptCopyPages(_)
        )
    )
}

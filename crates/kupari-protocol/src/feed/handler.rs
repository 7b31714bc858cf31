//! Passes each [`FeedMessage`] to the role that it concerns.

use kupari_types::{AccountId, Receipt};

use super::Feed;
use super::message::FeedMessage;
use crate::chain::pacemaker::Pacemaker;
use crate::feed::incoming::limit_fetch_delay_ms;
use crate::feed::page_check::VerifiedPage;
use crate::message::{AncestorQuery, ReceiptPage, ReceiptQuery};
use crate::step::Step;
use crate::step::invalid::InvalidData;

/// Work for a peer that is expensive but not urgent.
pub(crate) enum FeedJob {
    AnswerReceiptQuery(ReceiptQuery),
    AnswerCopyQuery(Vec<(AccountId, u64)>),
    AnswerSealQuery { payer: AccountId, index: u64 },
    AnswerRowQuery { payer: AccountId, indexes: Vec<u64> },
    MatchBareReceipts(Vec<Receipt>),
    AnswerAncestorQuery(AncestorQuery),
    CheckReceiptPage(ReceiptPage),
    ApplyReceiptPage(VerifiedPage),
}

impl Feed {
    pub fn handle_message(
        &mut self,
        step: &mut Step,
        pacemaker: &Pacemaker,
        from: AccountId,
        message: FeedMessage,
    ) -> Result<Option<FeedJob>, InvalidData> {
        match message {
            FeedMessage::Remittances { index, proof } => {
                let timeout_ms = 3 * pacemaker.get_timeout_ms();
                let timeout_ms =
                    limit_fetch_delay_ms(step, from, timeout_ms, pacemaker.get_round_ms());
                self.inboxes.handle_remittances(step, from, index, proof, timeout_ms);
            }
            FeedMessage::ReceiptQuery(query) => {
                return Ok(Some(FeedJob::AnswerReceiptQuery(query)));
            }
            FeedMessage::ReceiptPage(page) if self.backfill.admit_page(step, from, page.query) => {
                return Ok(Some(FeedJob::CheckReceiptPage(page)));
            }
            FeedMessage::StoreReceiptBackup(item) => {
                self.backup_replica.store_item(step, from, item)
            }
            FeedMessage::ReceiptBackupQuery => self.backup_replica.answer_query(step, from),
            FeedMessage::ReceiptBackup(items) => {
                self.backfill.recovered_receipts.handle_backup(step, from, &items)
            }
            FeedMessage::ReceiptAck { first_sequence, next_sequence } => self
                .receipt_replicator
                .handle_receipt_ack(step, from, first_sequence..next_sequence),
            FeedMessage::StoreReceiptCopies { nonce, copies } => {
                self.copy_store.store_copies(step, pacemaker, from, nonce, copies)
            }
            FeedMessage::ReceiptCopiesAck(nonce) => {
                self.queue_copier.handle_ack(from, nonce);
                self.receipt_replicator.handle_copies_ack(step, from, nonce)
            }
            FeedMessage::ReceiptCopiesRefusal(nonce) => {
                self.queue_copier.handle_refusal(from, nonce);
                self.receipt_replicator.handle_copies_refusal(step, from, nonce)
            }
            FeedMessage::AppendSegment(segment) => {
                self.copy_store.append_segment(step, pacemaker, from, segment)
            }
            FeedMessage::SegmentAck(end_sequence) => {
                self.segment_sender.handle_ack(step, from, end_sequence)
            }
            // The sender has seen the activation first, and repeats its query.
            FeedMessage::ReceiptCopyQuery(_) | FeedMessage::AncestorQuery(_)
                if !step.is_version_9_active() => {}
            FeedMessage::ReceiptCopyQuery(query) => {
                return Ok(Some(FeedJob::AnswerCopyQuery(query)));
            }
            FeedMessage::ReceiptCopyPages(pages) => {
                if let Some(fetcher) = &mut self.queue_fetcher {
                    fetcher.handle_pages(step, from, &pages);
                }
                self.backfill.recovered_receipts.handle_copy_pages(step, from, pages)
            }
            FeedMessage::SealQuery { payer, index } => {
                return Ok(Some(FeedJob::AnswerSealQuery { payer, index }));
            }
            FeedMessage::RowQuery { payer, indexes } => {
                return Ok(Some(FeedJob::AnswerRowQuery { payer, indexes }));
            }
            FeedMessage::BareReceipts(receipts)
                if !step.state().unmatched_remittances().is_empty() =>
            {
                return Ok(Some(FeedJob::MatchBareReceipts(receipts)));
            }
            FeedMessage::AncestorQuery(query) => {
                return Ok(Some(FeedJob::AnswerAncestorQuery(query)));
            }
            FeedMessage::AncestorPath(query, proof) => {
                self.path_fetcher.handle_answer(step, from, query, proof)
            }
            // An answer that nobody waits for.
            FeedMessage::ReceiptPage(_) | FeedMessage::BareReceipts(_) => {}
        }
        Ok(None)
    }
}

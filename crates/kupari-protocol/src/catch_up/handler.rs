//! Passes each [`CatchUpMessage`] to the role that it concerns.

use kupari_types::encoding::get_encoded_size;
use kupari_types::{AccountId, Head, HeadIndexes, SignedHeader};

use super::CatchUp;
use super::message::CatchUpMessage;
use crate::aggregation::Aggregation;
use crate::catch_up::audit::check_page;
use crate::catch_up::cut_sync::has_hidden_bundle;
use crate::catch_up::update::PendingUpdate;
use crate::chain::Chain;
use crate::chain::fetch_queue::FetchReason;
use crate::message::{CutRequest, CutUpdate, FailurePosition, LockReport};
use crate::step::Step;
use crate::step::invalid::{InvalidData, check_member_list};
use std::sync::Arc;

/// Work for a peer that is expensive but not urgent.
pub(crate) enum CatchUpJob {
    AnswerCutRequest(CutRequest),
    ApplyUpdate(CutUpdate),
    ContinueUpdate(PendingUpdate),
    AnswerLockQuery { nonce: u64, indexes: HeadIndexes, failure_end: FailurePosition },
    ApplyLockReport(LockReport),
    Audit(Arc<Vec<SignedHeader>>),
    AuditHead(Arc<Head>),
}

impl CatchUp {
    pub fn handle_message(
        &mut self,
        step: &mut Step,
        chain: &mut Chain,
        aggregation: &Aggregation,
        from: AccountId,
        message: CatchUpMessage,
    ) -> Result<Option<CatchUpJob>, InvalidData> {
        match message {
            CatchUpMessage::CutRequest(request) => {
                check_member_list(step, request.indexes.members())?;
                return Ok(Some(CatchUpJob::AnswerCutRequest(request)));
            }
            CatchUpMessage::CutReply(mut update) => {
                let (now_ms, byte_count) = (step.now_ms(), get_encoded_size(&update));
                let equivalent_ms =
                    aggregation.relay.shard_rate.estimate_duration_ms(now_ms, byte_count);
                let is_useful = !update.entries.is_empty()
                    || !update.batches.is_empty()
                    || update.packed_batches.is_some();
                if self.cut_sync.requests.handle_answer(now_ms, from, equivalent_ms, is_useful) {
                    update.unpack_batches().map_err(|_| InvalidData("malformed packed batches"))?;
                    // An aggregator that has hidden one bundle is likely to hide the next.
                    if self.cut_sync.requests.is_link_clear
                        && has_hidden_bundle(step, aggregation, &update)
                    {
                        chain.fetch_queue.push(from, FetchReason::Unknown);
                    }
                    return Ok(Some(CatchUpJob::ApplyUpdate(update)));
                }
            }
            CatchUpMessage::LockQuery { nonce, indexes, failure_end } => {
                check_member_list(step, indexes.members())?;
                return Ok(Some(CatchUpJob::AnswerLockQuery { nonce, indexes, failure_end }));
            }
            CatchUpMessage::LockReport(report) if self.lock_recovery.is_some() => {
                return Ok(Some(CatchUpJob::ApplyLockReport(report)));
            }
            CatchUpMessage::Audit(headers) => {
                check_page(step, &headers)?;
                return Ok(Some(CatchUpJob::Audit(headers)));
            }
            CatchUpMessage::AuditHead(head) => {
                check_page(step, &[head.to_signed()])?;
                return Ok(Some(CatchUpJob::AuditHead(head)));
            }
            // An answer that nobody waits for.
            CatchUpMessage::LockReport(_) => {}
        }
        Ok(None)
    }
}

//! Passes each [`PaymentsMessage`] to the role that it concerns.

use kupari_types::AccountId;

use super::message::PaymentsMessage;
use super::{Payments, failure_backup};
use crate::message::{FailureLog, FailurePosition, SignedSuffix};
use crate::payments::batch_builder::answer_funds_query;
use crate::step::Step;
use crate::step::invalid::InvalidData;

/// Work for a peer that is expensive but not urgent.
pub(crate) enum PaymentsJob {
    StoreFailedIds { suffix: FailureLog, is_urgent: bool },
    StoreSignedFailedIds { suffix: SignedSuffix, is_urgent: bool, committee_version: u32 },
    AnswerFailureLogQuery(Vec<(AccountId, FailurePosition)>),
}

impl Payments {
    pub fn handle_message(
        &mut self,
        step: &mut Step,
        from: AccountId,
        message: PaymentsMessage,
    ) -> Result<Option<PaymentsJob>, InvalidData> {
        match message {
            PaymentsMessage::FailedIds { suffix, is_urgent } => {
                return Ok(Some(PaymentsJob::StoreFailedIds { suffix, is_urgent }));
            }
            PaymentsMessage::SignedFailedIds { suffix, is_urgent, committee_version } => {
                return Ok(Some(PaymentsJob::StoreSignedFailedIds {
                    suffix,
                    is_urgent,
                    committee_version,
                }));
            }
            PaymentsMessage::FailureLogOffer { epoch, versions, nonce } => {
                self.failure_backup.handover.handle_offer(step, from, epoch, versions, nonce)
            }
            PaymentsMessage::FailureLogOfferAck(nonce) => {
                self.failure_backup.handover.handle_ack(from, nonce)
            }
            PaymentsMessage::FailureLogQuery(ends) => {
                return Ok(Some(PaymentsJob::AnswerFailureLogQuery(ends)));
            }
            PaymentsMessage::FailureLogs(logs) => {
                self.failure_backup.handover.handle_logs(step, from, logs)
            }
            PaymentsMessage::FailedIdsAck { end, copy } => {
                failure_backup::handle_ack(step, &mut self.failure_backup, from, end, copy)?;
            }
            PaymentsMessage::FundsQuery { nonce } => answer_funds_query(step, from, nonce),
            PaymentsMessage::FundsReport { nonce, report } => {
                self.batch_builder.funds_check.handle_report(from, nonce, report)
            }
        }
        Ok(None)
    }
}

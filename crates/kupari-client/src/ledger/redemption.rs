//! Finds out which of several commands with the same redemption has executed it. Only that one may ask for a payout.

use std::sync::atomic::{AtomicBool, Ordering};

use kupari_types::ledger::api::Outcome;
use kupari_types::ledger::{StatusAnswer, Transaction};
use reqwest::StatusCode;

use super::{LedgerClient, LedgerError, Sender};

/// The state that one command keeps across its calls of [`LedgerClient::attempt_redemption`].
#[derive(Default)]
pub struct RedemptionAttempts {
    /// Whether the ledger may have received an earlier attempt, which a later one cannot tell from another command's.
    has_submitted: AtomicBool,
    is_repeat: AtomicBool,
}

impl RedemptionAttempts {
    /// Returns whether another command has submitted the redemption before this one.
    pub fn is_repeat(&self) -> bool {
        self.is_repeat.load(Ordering::Relaxed)
    }
}

impl LedgerClient {
    /// Like [`LedgerClient::attempt_transaction`] for a [`Transaction::Redeem`], and updates `attempts`.
    pub async fn attempt_redemption(
        &self,
        sender: Sender<'_>,
        transaction: &Transaction,
        attempts: &RedemptionAttempts,
    ) -> Result<u64, LedgerError> {
        self.get_height(0).await?;
        let is_first_attempt = !attempts.has_submitted.swap(true, Ordering::Relaxed);
        let note_repeat = |is_repeat: bool| {
            attempts.is_repeat.fetch_or(is_first_attempt && is_repeat, Ordering::Relaxed)
        };
        let (request, id) = self.create_transaction_request(sender, transaction);
        let (status_code, body) = self.connection.send_request(request).await?;
        let StatusAnswer { requested_id, mut status } =
            self.verify_statement(status_code, &body)?;
        if requested_id != id {
            return Err(LedgerError::Malformed(status_code));
        }
        let is_rejected = matches!(status.outcome, Outcome::Rejected { .. });
        note_repeat(status_code == StatusCode::ALREADY_REPORTED && !is_rejected);
        while status.outcome == Outcome::Queued {
            status.outcome = self.wait_for_outcome(&status.id).await?;
        }
        note_repeat(matches!(status.outcome, Outcome::Redundant { .. }));
        self.wait_for_execution(sender, transaction, status).await
    }
}

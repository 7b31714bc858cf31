//! Holds back each certificate, and those after it, while a task verifies it.

use std::collections::VecDeque;

use kupari_types::AccountId;

use super::Leader;
use crate::chain::verified::{Subject, Verdict};
use crate::message::{AggregationMessage, PeerMessage};

/// Beyond this, certificates are verified in the step, which slows their senders down.
const MAX_QUEUED_COUNT: usize = 32;

#[derive(Default)]
pub(super) struct CertificateQueue {
    /// Oldest first, each with its sender.
    messages: VecDeque<(AccountId, PeerMessage)>,
    /// Whether the running task is for the first message.
    is_verifying: bool,
    traced: u32,
}

impl Leader {
    /// Takes a `message` with a certificate, which is within its size bound.
    pub(super) fn queue_certificate(&mut self, from: AccountId, message: PeerMessage) {
        if let PeerMessage::Aggregation(AggregationMessage::Certificate { certificate, .. } | AggregationMessage::CollectedCertificate { certificate, .. }) = &message && self.certificates.traced != crate::experiment::id(&certificate.root) {
            self.certificates.traced = crate::experiment::id(&certificate.root);
            crate::experiment::trace(10, self.certificates.traced, from.0 as u64, 0);
        }
        self.certificates.messages.push_back((from, message));
        if self.certificates.messages.len() > MAX_QUEUED_COUNT {
            self.dispatch_first_certificate();
        }
        self.advance_certificates();
    }

    pub fn handle_verdict(&mut self, verdict: Verdict) {
        if self.chain.preverifier.handle_verdict(&mut self.chain.verifier, verdict) {
            if self.certificates.is_verifying {
                self.dispatch_first_certificate();
            }
            self.advance_certificates();
        }
    }

    fn advance_certificates(&mut self) {
        while !self.chain.preverifier.is_running()
            && let Some((from, message)) = self.certificates.messages.front()
        {
            let (step, now_ms) = (&self.step, self.step.now_ms());
            if let PeerMessage::Aggregation(
                AggregationMessage::Certificate { certificate, .. }
                | AggregationMessage::CollectedCertificate { certificate, .. },
            ) = message
                && !step.peers.is_banned(*from, now_ms)
                && step.peers.verification_us.get_ready_ms(*from, 0) <= now_ms
                && self.aggregation.endorser.awaits_certificate(step, &certificate.root)
                && !self.chain.verifier.is_known(certificate)
            {
                let subject = Subject::Certificate(certificate.clone());
                self.chain.preverifier.start_task(&mut self.step, subject);
                self.certificates.is_verifying = true;
            } else {
                self.dispatch_first_certificate();
            }
        }
    }

    fn dispatch_first_certificate(&mut self) {
        let pairing_count = std::mem::take(&mut self.certificates.is_verifying).into();
        if let Some((from, message)) = self.certificates.messages.pop_front() {
            self.dispatch_within_allowance(from, message, pairing_count);
        }
    }
}

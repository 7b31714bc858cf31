//! Passes each [`AggregationMessage`] to the role that it concerns.

use kupari_types::{AccountId, Certificate};

use super::Aggregation;
use super::message::AggregationMessage;
use crate::aggregation::endorser::CertifiedBundle;
use crate::chain::Chain;
use crate::message::Bundle;
use crate::step::Step;
use crate::step::invalid::InvalidData;
use std::sync::Arc;

pub(crate) enum AggregationEvent {
    /// The sender has asked for a copy of this bundle.
    BundleRequested(Arc<Bundle>),
    /// A copy that counts as a message from each aggregator that announced it.
    BundleCopy(Arc<Bundle>),
    Certified(CertificateOutcome),
}

/// What the sender's certificate means for the other domains.
pub(crate) struct CertificateOutcome {
    pub certified: CertifiedBundle,
    pub has_honest_payer: bool,
    /// Whether the certificate starts a new cycle of the pacemaker.
    pub sets_pace: bool,
}

impl Aggregation {
    pub fn handle_message(
        &mut self,
        step: &mut Step,
        chain: &mut Chain,
        from: AccountId,
        message: AggregationMessage,
    ) -> Result<Option<AggregationEvent>, InvalidData> {
        match message {
            AggregationMessage::Submit(batch) => {
                self.aggregator.handle_submit(step, chain, from, batch)?
            }
            AggregationMessage::Bundle(bundle) => {
                self.endorser.handle_bundle(step, &self.pacemaker, from, bundle, step.now_ms())?;
            }
            AggregationMessage::BundleNotice(notice, task) => {
                self.relay.handle_notice(
                    step,
                    &self.pacemaker,
                    &self.ranking,
                    from,
                    notice,
                    task,
                )?;
            }
            AggregationMessage::RelayedBundle(bundle) => {
                return Ok(Some(AggregationEvent::BundleCopy(bundle)));
            }
            AggregationMessage::Shard(shard) => self.relay.handle_shard(step, from, shard),
            AggregationMessage::FetchBundle(digest) => {
                if let Some(bundle) = self.relay.handle_fetch(from, &digest) {
                    return Ok(Some(AggregationEvent::BundleRequested(bundle)));
                }
            }
            AggregationMessage::MissingShards { digest, mask } => {
                self.relay.handle_missing_shards(step.now_ms(), from, &digest, mask);
            }
            AggregationMessage::LinkReport { report, nonce } => {
                self.ranking.topology.store_report(from, report)?;
                if let Some(nonce) = nonce.filter(|_| from != step.member) {
                    step.send(from, AggregationMessage::LinkReportAck(nonce));
                }
            }
            AggregationMessage::LinkReportAck(nonce) => {
                self.link_reporter.handle_ack(step.now_ms(), &self.ranking.topology, from, nonce);
            }
            AggregationMessage::Endorse { root, epoch, endorsement } => {
                self.aggregator.handle_endorsement(step, from, &root, epoch, endorsement);
            }
            AggregationMessage::Refuse { root, objections } => {
                self.aggregator.handle_refusal(
                    step,
                    chain,
                    &self.pacemaker,
                    from,
                    &root,
                    objections,
                )?;
            }
            AggregationMessage::Defer { root, payers } => {
                self.aggregator.handle_deferral(from, &root, &payers)
            }
            AggregationMessage::Certificate { certificate, time_ms } => {
                let outcome = self.handle_certificate(step, chain, from, &certificate, time_ms)?;
                return Ok(outcome.map(AggregationEvent::Certified));
            }
            AggregationMessage::Probe => {
                let is_serving =
                    chain.get_endorsement_blocker(step).is_none() && step.has_quorum_connected();
                step.send(from, AggregationMessage::ProbeReply { is_serving });
            }
            AggregationMessage::ProbeReply { is_serving } => {
                self.ranking.handle_probe_reply(from, is_serving);
            }
        }
        Ok(None)
    }

    fn handle_certificate(
        &mut self,
        step: &mut Step,
        chain: &mut Chain,
        aggregator: AccountId,
        certificate: &Arc<Certificate>,
        time_ms: u64,
    ) -> Result<Option<CertificateOutcome>, InvalidData> {
        if self.relay.defer_certificate(aggregator, certificate, time_ms) {
            return Ok(None);
        }
        let verified = self.aggregator.take_certificate(certificate);
        let certified =
            self.endorser.handle_certificate(step, chain, aggregator, certificate, verified)?;
        let Some(certified) = certified else {
            return Ok(None);
        };
        let (bundle, received_ms) = (&certified.bundle, certified.received_ms);
        self.ranking.handle_certificate(step, &self.pacemaker, aggregator, bundle);
        // A Byzantine member's certificates, or those for a few late payers, must not move the timers.
        let is_selected = aggregator == self.ranking.select_aggregator(step);
        // An isolated payer's bundle has one batch, whichever aggregator sends it.
        let sets_turn = self.ranking.is_expected(step, aggregator)
            && !self.ranking.is_stalling(step, aggregator)
            && (is_selected && bundle.batches.len() > 1
                || !self.pacemaker.is_minor_bundle(step.now_ms(), bundle.batches.len()));
        // Byzantine members can keep certifying their own batches through the next aggregator. Their short
        // rounds would shrink the timeouts, and their signers would pass for honest ones.
        let has_honest_payer = bundle.find_batch(step.member).is_some()
            || bundle.iter_chains().count() > step.membership.committee.fault_tolerance();
        let sets_pace = sets_turn && (is_selected || has_honest_payer || aggregator == step.member);
        tracing::trace!(
            aggregator = aggregator.0,
            batch_count = bundle.batches.len(),
            round_ms = step.now_ms() - received_ms,
            sets_pace,
            "applied a certificate"
        );
        if sets_pace {
            self.pacemaker.handle_certificate(step.now_ms(), received_ms, bundle.batches.len());
            if self.pacemaker.detect_stall() {
                self.ranking.mark_stalling(step, aggregator);
            }
            self.relay.note_signers(&certificate.signers);
        }
        if sets_turn {
            self.ranking.align_turn(step, time_ms);
        }
        Ok(Some(CertificateOutcome { certified, has_honest_payer, sets_pace }))
    }
}

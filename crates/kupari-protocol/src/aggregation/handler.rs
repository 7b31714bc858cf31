//! Passes each [`AggregationMessage`] to the role that it concerns.

use std::collections::VecDeque;
use std::sync::Arc;

use kupari_types::{AccountId, Certificate, Digest};

use super::Aggregation;
use super::message::{AggregationMessage, TickReport};
use crate::aggregation::endorser::CertifiedBundle;
use crate::aggregation::well_formed::WellFormedBundle;
use crate::chain::Chain;
use crate::chain::pacemaker::BUSY_PAYER_COUNT;
use crate::chain::pacemaker::wave::Wave;
use crate::chain::verified::verify_certificate;
use crate::message::Bundle;
use crate::step::Step;
use crate::step::invalid::{InvalidData, check_payer_ids};

/// The applied bundles that are remembered, because their aggregator's certificate follows a collector's.
const MAX_CERTIFIED_ROOT_COUNT: usize = 32;

pub(crate) enum AggregationEvent {
    /// The sender has asked for this copy of a bundle, or of its shards.
    BundleRequested(AggregationMessage),
    /// The first notice of a bundle of this aggregator has come through a relay.
    Announced(AccountId),
    /// A copy that counts as a message from each aggregator that announced it.
    BundleCopy(Arc<Bundle>),
    Certified(CertificateOutcome),
    /// The sender has queued this member's batch at `index`.
    Queued {
        index: u64,
        report: TickReport,
    },
}

/// What the sender's certificate means for the other domains.
pub(crate) struct CertificateOutcome {
    pub certified: CertifiedBundle,
    pub has_honest_payer: bool,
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
                // Otherwise a payer could have each member send a bundle, which costs all of them.
                let is_accepted =
                    from == step.member || self.ranking.is_expected(step, step.member);
                self.aggregator.handle_submit(step, chain, from, batch, is_accepted)?
            }
            AggregationMessage::Bundle(bundle) => {
                let bundle = WellFormedBundle::new(step, bundle)?;
                self.endorser.handle_bundle(step, &self.pacemaker, from, bundle, step.now_ms());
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
                let answer = self.relay.handle_fetch(from, &digest, None);
                return Ok(answer.map(AggregationEvent::BundleRequested));
            }
            AggregationMessage::FetchShards { digest, mask } => {
                let answer = self.relay.handle_fetch(from, &digest, Some(mask));
                return Ok(answer.map(AggregationEvent::BundleRequested));
            }
            AggregationMessage::RepairShards { shards } => {
                self.relay.handle_repair_shards(step.now_ms(), from, shards)
            }
            AggregationMessage::FetchNotice(root) => {
                self.relay.handle_notice_request(step, from, &root)
            }
            AggregationMessage::RelayedNotice(signed) => {
                let Self { relay, pacemaker, ranking, .. } = self;
                let is_new = relay.handle_relayed_notice(step, pacemaker, ranking, from, &signed);
                return Ok(is_new.then_some(AggregationEvent::Announced(signed.aggregator)));
            }
            AggregationMessage::Congested => {
                self.congestion.handle_signal(step, &self.ranking.topology, from)
            }
            AggregationMessage::Echo(nonce) => {
                step.send(from, AggregationMessage::EchoReply(nonce))
            }
            AggregationMessage::EchoReply(nonce) => {
                self.relay.burst_meter.handle_reply(step.now_ms(), from, nonce);
                self.congestion.handle_echo_reply(step.now_ms(), from, nonce);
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
                self.aggregator.handle_endorsement(
                    step,
                    &self.ranking,
                    from,
                    &root,
                    epoch,
                    endorsement,
                );
                self.open_collection(step, root);
                self.collector.handle_endorsement(step, from, root, epoch, endorsement);
            }
            AggregationMessage::PartialSum(sum) => self.collector.handle_sum(step, from, sum),
            AggregationMessage::Queued { index, report } => {
                return Ok(Some(AggregationEvent::Queued { index, report }));
            }
            AggregationMessage::Collectors(plan) => {
                if !plan.is_well_formed() {
                    return Err(InvalidData("malformed plan of collectors"));
                }
                check_payer_ids(step, plan.groups.iter().flat_map(|group| group.members.iter()))?;
                self.collector.set_plan(from, plan);
            }
            AggregationMessage::CollectedCertificate { aggregator, certificate, time_ms } => {
                if let Some(plan) = self.collector.get_plan(aggregator)
                    && plan.find_served_group(from).is_some()
                {
                    let outcome = match plan.is_delegated {
                        true => self.handle_delegated_certificate(
                            step,
                            chain,
                            aggregator,
                            certificate,
                            time_ms,
                        )?,
                        // If the bundle is late, the aggregator's own certificate waits for it.
                        false => self.apply_certificate(step, chain, aggregator, &certificate)?,
                    };
                    return Ok(outcome.map(AggregationEvent::Certified));
                }
            }
            AggregationMessage::Resign => self.ranking.mark_resigned_in_version_8(step, from),
            AggregationMessage::ResignUntil { until_turn } => {
                self.ranking.mark_resigned(step, from, until_turn)
            }
            AggregationMessage::Busy { idle_percent } => {
                self.ranking.topology.busy_reports.handle_report(step.now_ms(), from, idle_percent)
            }
            AggregationMessage::Refuse { root, objections } => {
                self.aggregator.handle_refusal(step, chain, from, &root, objections)?;
            }
            AggregationMessage::Reduce { root, omitted } => {
                self.endorser.handle_reduction(step, from, root, omitted.clone())?;
                if let Some(bundle) =
                    self.relay.expand_reduction(step, &chain.recent, (from, root), &omitted)
                {
                    self.endorser.handle_unconfirmed_bundle(step, &self.pacemaker, from, bundle);
                }
            }
            AggregationMessage::Defer { root, payers } => {
                self.aggregator.handle_deferral(from, &root, &payers)
            }
            AggregationMessage::Certificate { certificate, time_ms } => {
                let outcome = self.handle_certificate(step, chain, from, &certificate, time_ms)?;
                return Ok(outcome.map(AggregationEvent::Certified));
            }
        }
        Ok(None)
    }

    /// Treats a collector's `certificate` as the aggregator's. It is verified first, so that the aggregator is
    /// never blamed for it.
    fn handle_delegated_certificate(
        &mut self,
        step: &mut Step,
        chain: &mut Chain,
        aggregator: AccountId,
        certificate: Arc<Certificate>,
        time_ms: u64,
    ) -> Result<Option<CertificateOutcome>, InvalidData> {
        if self.certified_roots.iter().any(|it| (it.0, it.1) == (aggregator, certificate.root)) {
            return Ok(None);
        }
        if !self.own_certificates.iter().any(|own| **own == certificate) {
            verify_certificate(&mut chain.verifier, certificate.clone())?;
        }
        if aggregator == step.member {
            self.aggregator.handle_collected_certificate(step, &certificate, time_ms);
        }
        self.handle_certificate(step, chain, aggregator, &certificate, time_ms)
    }

    fn handle_certificate(
        &mut self,
        step: &mut Step,
        chain: &mut Chain,
        aggregator: AccountId,
        certificate: &Arc<Certificate>,
        time_ms: u64,
    ) -> Result<Option<CertificateOutcome>, InvalidData> {
        let find_certified = |roots: &VecDeque<(AccountId, Digest, bool)>| {
            let found = roots.iter().find(|it| (it.0, it.1) == (aggregator, certificate.root));
            found.map(|&(_, _, sets_turn)| sets_turn)
        };
        let mut outcome = None;
        if find_certified(&self.certified_roots).is_none() {
            if self.relay.defer_certificate(aggregator, certificate, time_ms) {
                return Ok(None);
            }
            self.endorser.apply_reductions(step, chain, &self.pacemaker);
            if !self.endorser.holds_bundle(aggregator, &certificate.root) {
                let fetch_queue = &mut chain.fetch_queue;
                self.relay.handle_unannounced_certificate(
                    step,
                    fetch_queue,
                    aggregator,
                    certificate,
                    time_ms,
                );
            }
            outcome = self.apply_certificate(step, chain, aggregator, certificate)?;
        }
        if find_certified(&self.certified_roots) == Some(true) {
            let cycle_ms = self.pacemaker.get_wave(step.now_ms()).map_or(0, Wave::get_cycle_ms);
            self.ranking.align_turn(step, time_ms, cycle_ms);
        }
        Ok(outcome)
    }

    fn apply_certificate(
        &mut self,
        step: &mut Step,
        chain: &mut Chain,
        aggregator: AccountId,
        certificate: &Arc<Certificate>,
    ) -> Result<Option<CertificateOutcome>, InvalidData> {
        let verified = self.own_certificates.extract_if(.., |own| **own == *certificate).next();
        let certified =
            self.endorser.handle_certificate(step, chain, aggregator, certificate, verified)?;
        let Some(certified) = certified else { return Ok(None) };
        self.collector.publish_certificate(step, &self.ranking, aggregator, certificate);
        self.ranking.handle_certificate(step, aggregator, &certified.new_payers);
        let (payer_count, round_ms) =
            (certified.new_payers.len(), step.now_ms() - certified.received_ms);
        // Byzantine members can keep certifying their own batches through another aggregator. Their short
        // rounds would shrink the timeouts, and their signers would pass for honest ones.
        let has_honest_payer = certified.new_payers.contains(step.member)
            || payer_count > step.membership.committee.fault_tolerance();
        let is_selected = aggregator == self.ranking.select_aggregator(step);
        tracing::trace!(aggregator = aggregator.0, payer_count, round_ms, "applied a certificate");
        let is_own = aggregator == step.member;
        let is_substituting = is_own && payer_count >= BUSY_PAYER_COUNT;
        if is_selected || has_honest_payer || is_substituting {
            step.stage_times.add_time("round", round_ms);
            if !is_own {
                self.pacemaker.handle_bundle(&certified.bundle);
            }
            self.pacemaker.handle_round(aggregator, round_ms);
            let transit_ms = self.ranking.topology.get_base_round_trip_ms(aggregator) / 2;
            self.pacemaker.handle_tick(certified.received_ms.saturating_sub(transit_ms.into()));
            if is_own && self.ranking.may_resign(step) && self.pacemaker.is_outpaced(step.now_ms())
            {
                self.ranking.resign_turn(step);
            }
            self.pacemaker.handle_certificate(
                step.now_ms(),
                payer_count,
                is_selected || is_own || payer_count > step.membership.committee.fault_tolerance(),
            );
            self.relay.note_signers(step, aggregator, &certificate.signers);
        }
        let sets_turn =
            is_selected || has_honest_payer && self.ranking.is_likely_primary(step, aggregator);
        self.certified_roots.truncate(MAX_CERTIFIED_ROOT_COUNT - 1);
        self.certified_roots.push_front((aggregator, certificate.root, sets_turn));
        Ok(Some(CertificateOutcome { certified, has_honest_payer }))
    }
}

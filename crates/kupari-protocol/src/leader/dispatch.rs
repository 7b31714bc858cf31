//! Passes each message of another member to the roles that it concerns.
//!
//! A cheap or urgent message is handled at once, and the others become `jobs`. Here and in the
//! roles, [`InvalidData`] means that no honest member sends the message, and bans its sender.

#[cfg(test)]
mod tests;

use std::sync::Arc;

use kupari_types::encoding::get_encoded_size;
use kupari_types::{Certificate, MemberId};

use super::Leader;
use super::jobs::Job;
use crate::catch_up::abstention::handle_block_request;
use crate::catch_up::audit::check_page;
use crate::catch_up::cut_sync::{EarlyBundle, handle_announcement, handle_certified};
use crate::chain::view_age::{answer_bound_query, handle_bound, send_bound_query};
use crate::formats::limits::Work;
use crate::message::{
    AggregationMessage, Bundle, CatchUpMessage, ChainMessage, ClockMessage, FeedMessage,
    NodeMessage, PaymentsMessage, PeerMessage,
};
use crate::payments::batch_builder::answer_funds_query;
use crate::payments::failure_backup;
use crate::step::invalid::{InvalidData, check_member_list};
use crate::step::peers::PAIRING_COST_US;

/// An expected aggregator pays this many times less for a certificate that cannot be applied, because
/// a member that is behind can apply none of an honest one's.
const EXPECTED_AGGREGATOR_DISCOUNT: u64 = 16;

impl Leader {
    pub fn handle_peer_link(&mut self, peer: MemberId, is_connected: bool) {
        self.context.peers.set_connected(peer, is_connected);
        self.catch_up.requests.handle_link_change(self.context.now_ms(), peer);
        if is_connected {
            self.resend_link_report(peer);
            self.catch_up.handle_connected(&mut self.context, peer);
            self.auditor.handle_connected(peer);
            self.context.failure_backup.handle_connected(peer);
            self.backfill.handle_connected(&mut self.context, peer);
            send_bound_query(&mut self.context, peer);
            self.context.send(peer, ClockMessage::Time { unix_ms: self.context.now.unix_ms });
            if let Some(recovery) = &mut self.lock_recovery {
                recovery.schedule_query(peer, 0);
            }
        }
    }

    pub fn handle_peer_message(&mut self, from: MemberId, message: PeerMessage) {
        if !self.context.peers.is_banned(from, self.context.now_ms())
            && let Err(InvalidData(reason)) = self.dispatch_within_bound(from, message)
        {
            self.context.ban(from, reason);
        }
    }

    fn dispatch_within_bound(
        &mut self,
        from: MemberId,
        message: PeerMessage,
    ) -> Result<(), InvalidData> {
        let (now_ms, context) = (self.context.now_ms(), &mut self.context);
        let bound = message.as_limits().get_bound(context.committee.member_count());
        if get_encoded_size(&message) > bound.max_bytes {
            return Err(InvalidData("message is too large for its type"));
        }
        let base_cost_us = match bound.work {
            Work::Verification { base_cost_us } if from != context.member => base_cost_us,
            _ => return self.dispatch_message(from, message),
        };
        let is_forwarded = matches!(&message, PeerMessage::Aggregation(AggregationMessage::Submit(batch)) if batch.header().payer != from);
        if context.peers.get_verification_share(is_forwarded).get_ready_ms(from, 0) > now_ms {
            return Ok(());
        }
        let (cut_version, first_count) = (context.cut_version(), context.verifier.pairing_count());
        self.dispatch_message(from, message)?;
        let context = &mut self.context;
        if context.cut_version() == cut_version {
            let mut pairing_us = (context.verifier.pairing_count() - first_count) * PAIRING_COST_US;
            if pairing_us > 0 && self.ranking.is_expected(context, from) {
                pairing_us /= EXPECTED_AGGREGATOR_DISCOUNT;
            }
            let share = context.peers.get_verification_share(is_forwarded);
            share.charge_units(now_ms, from, base_cost_us + pairing_us);
        }
        Ok(())
    }

    fn dispatch_message(
        &mut self,
        from: MemberId,
        message: PeerMessage,
    ) -> Result<(), InvalidData> {
        let context = &mut self.context;
        match message {
            PeerMessage::Aggregation(AggregationMessage::Submit(batch)) => {
                self.aggregator.handle_submit(context, from, batch)?
            }
            PeerMessage::Payments(PaymentsMessage::Remittances { index, proof }) => {
                let timeout_ms = 3 * context.cadence.get_timeout_ms();
                self.feed.handle_remittances(context, from, index, proof, timeout_ms);
            }
            PeerMessage::Aggregation(AggregationMessage::Bundle(bundle)) => {
                self.payer.handle_aggregator_progress(context, &self.ranking, from);
                self.endorser.handle_bundle(context, from, bundle, context.now_ms())?;
            }
            PeerMessage::Aggregation(AggregationMessage::BundleNotice(notice, task)) => {
                self.payer.handle_aggregator_progress(context, &self.ranking, from);
                self.relay.handle_notice(context, &self.ranking, from, notice, task)?;
            }
            PeerMessage::Aggregation(AggregationMessage::RelayedBundle(bundle)) => {
                self.handle_relayed_bundle(&bundle)
            }
            PeerMessage::Aggregation(AggregationMessage::Shard(shard)) => {
                self.relay.handle_shard(context, from, shard)
            }
            PeerMessage::Aggregation(AggregationMessage::FetchBundle(digest)) => {
                if let Some(bundle) = self.relay.handle_fetch(from, &digest) {
                    self.jobs.push(from, Job::SendBundle(bundle));
                }
            }
            PeerMessage::Aggregation(AggregationMessage::MissingShards { digest, mask }) => {
                self.relay.handle_missing_shards(context.now_ms(), from, &digest, mask);
            }
            PeerMessage::Aggregation(AggregationMessage::LinkReport { report, nonce }) => {
                context.topology.store_report(from, report)?;
                if let Some(nonce) = nonce.filter(|_| from != context.member) {
                    context.send(from, AggregationMessage::LinkReportAck(nonce));
                }
            }
            PeerMessage::Aggregation(AggregationMessage::LinkReportAck(nonce)) => {
                self.link_reporter.handle_ack(context.now_ms(), &context.topology, from, nonce);
            }
            PeerMessage::Aggregation(AggregationMessage::Endorse { root, endorsement }) => {
                self.aggregator.handle_endorsement(from, &root, endorsement);
            }
            PeerMessage::Aggregation(AggregationMessage::Refuse { root, objections }) => {
                self.aggregator.handle_refusal(context, from, &root, objections)?;
            }
            PeerMessage::Aggregation(AggregationMessage::Defer { root, payers }) => {
                self.aggregator.handle_deferral(from, &root, &payers)
            }
            PeerMessage::Aggregation(AggregationMessage::Certificate { certificate, time_ms }) => {
                self.handle_certificate(from, &certificate, time_ms)?;
            }
            PeerMessage::Chain(ChainMessage::Certified(certified)) => {
                handle_certified(context, from, *certified)?
            }
            PeerMessage::Chain(ChainMessage::Announce(heads)) => {
                handle_announcement(context, from, heads)?;
            }
            PeerMessage::CatchUp(CatchUpMessage::CutRequest(request)) => {
                check_member_list(context, &request.indexes)?;
                self.jobs.push(from, Job::AnswerCutRequest(request));
            }
            PeerMessage::CatchUp(CatchUpMessage::CutReply(update)) => {
                let (now_ms, byte_count) = (context.now_ms(), get_encoded_size(&update));
                let equivalent_ms = self.relay.shard_rate.estimate_duration_ms(now_ms, byte_count);
                if self.catch_up.requests.handle_answer(now_ms, from, equivalent_ms) {
                    self.jobs.push(from, Job::ApplyUpdate(update));
                }
            }
            PeerMessage::Chain(ChainMessage::NameBlock { height }) => {
                handle_block_request(context, from, height)
            }
            PeerMessage::CatchUp(CatchUpMessage::LockQuery { nonce, indexes, failure_end }) => {
                check_member_list(context, &indexes)?;
                self.jobs.push(from, Job::AnswerLockQuery { nonce, indexes, failure_end });
            }
            PeerMessage::CatchUp(CatchUpMessage::LockReport(report))
                if self.lock_recovery.is_some() =>
            {
                self.jobs.push(from, Job::ApplyLockReport(report));
            }
            PeerMessage::Feed(FeedMessage::ReceiptQuery(query)) => {
                self.jobs.push(from, Job::AnswerReceiptQuery(query))
            }
            PeerMessage::Feed(FeedMessage::ReceiptPage(page))
                if self.backfill.admit_page(context, from, page.query) =>
            {
                self.jobs.push(from, Job::CheckReceiptPage(page));
            }
            PeerMessage::CatchUp(CatchUpMessage::Audit(headers)) => {
                check_page(&context.committee, &headers)?;
                self.jobs.push(from, Job::Audit(headers));
            }
            PeerMessage::Chain(ChainMessage::AuditHead(head)) => {
                check_page(&context.committee, &[head.to_signed()])?;
                self.jobs.push(from, Job::AuditHead(head));
            }
            PeerMessage::Aggregation(AggregationMessage::Probe) => {
                let is_serving =
                    context.get_endorsement_blocker().is_none() && context.has_quorum_connected();
                context.send(from, AggregationMessage::ProbeReply { is_serving });
            }
            PeerMessage::Aggregation(AggregationMessage::ProbeReply { is_serving }) => {
                self.ranking.handle_probe_reply(from, is_serving);
            }
            PeerMessage::Payments(PaymentsMessage::FailedIds { suffix, is_urgent }) => {
                self.jobs.push(from, Job::StoreFailedIds { suffix, is_urgent });
            }
            PeerMessage::Payments(PaymentsMessage::FailedIdsAck { end, copy }) => {
                failure_backup::handle_ack(context, from, end, copy)?;
            }
            PeerMessage::Chain(ChainMessage::HeightBoundQuery { nonce }) => {
                answer_bound_query(context, from, nonce)
            }
            PeerMessage::Chain(ChainMessage::HeightBound { nonce, height_ms }) => {
                handle_bound(context, from, nonce, height_ms)
            }
            PeerMessage::Payments(PaymentsMessage::FundsQuery { nonce }) => {
                answer_funds_query(context, from, nonce)
            }
            PeerMessage::Payments(PaymentsMessage::FundsReport { nonce, report }) => {
                self.payer.batch_builder.funds_check.handle_report(from, nonce, report)
            }
            PeerMessage::Clock(ClockMessage::Time { unix_ms }) => {
                context.clock.handle_peer_time(context.now, from, unix_ms)
            }
            // The node handles these itself.
            PeerMessage::Node(NodeMessage::Failover(_)) => {}
            // Answers that nobody waits for.
            PeerMessage::CatchUp(CatchUpMessage::LockReport(_))
            | PeerMessage::Feed(FeedMessage::ReceiptPage(_)) => {}
        }
        Ok(())
    }

    /// Treats `bundle` as a message from each aggregator that announced it, whoever sent the copy.
    pub(super) fn handle_relayed_bundle(&mut self, bundle: &Arc<Bundle>) {
        for announced in self.relay.handle_copy(&self.context, bundle) {
            let (aggregator, notice_ms) = (announced.aggregator, announced.notice_ms);
            let result =
                self.endorser.handle_bundle(&self.context, aggregator, bundle.clone(), notice_ms);
            if let Err(InvalidData(reason)) = result {
                self.context.ban(aggregator, reason);
            } else if let Some((certificate, time_ms)) = announced.certificate {
                self.handle_peer_message(
                    aggregator,
                    PeerMessage::Aggregation(AggregationMessage::Certificate {
                        certificate,
                        time_ms,
                    }),
                );
            }
        }
    }

    fn handle_certificate(
        &mut self,
        aggregator: MemberId,
        certificate: &Arc<Certificate>,
        time_ms: u64,
    ) -> Result<(), InvalidData> {
        if self.relay.defer_certificate(aggregator, certificate, time_ms) {
            return Ok(());
        }
        let context = &mut self.context;
        let certified = self.endorser.handle_certificate(context, aggregator, certificate)?;
        let Some((bundle, received_ms)) = certified else { return Ok(()) };
        self.ranking.handle_certificate(context, aggregator, &bundle);
        // A Byzantine member's certificates, or those for a few late payers, must not move the timers.
        let is_selected = aggregator == self.ranking.select_aggregator(context);
        // An isolated payer's bundle has one batch, whichever aggregator sends it.
        let sets_turn = self.ranking.is_expected(context, aggregator)
            && !self.ranking.is_stalling(context, aggregator)
            && (is_selected && bundle.batches.len() > 1
                || !context.cadence.is_minor_bundle(context.now_ms(), bundle.batches.len()));
        // Byzantine members can keep certifying their own batches through the next aggregator. Their short
        // rounds would shrink the timeouts, and their signers would pass for honest ones.
        let has_honest_payer = bundle.find_batch(context.member).is_some()
            || bundle.batches.len() > context.committee.fault_tolerance();
        let sets_pace =
            sets_turn && (is_selected || has_honest_payer || aggregator == context.member);
        tracing::trace!(
            aggregator = aggregator.0,
            batch_count = bundle.batches.len(),
            round_ms = context.now_ms() - received_ms,
            sets_pace,
            "applied a certificate"
        );
        if sets_pace {
            context.cadence.handle_certificate(context.now_ms(), received_ms, bundle.batches.len());
            if context.cadence.detect_stall() {
                self.ranking.mark_stalling(context, aggregator);
            }
            self.relay.note_signers(&certificate.signers);
        }
        if !bundle.batches.iter().all(|batch| context.is_applied(batch)) {
            let certificate = certificate.clone();
            self.catch_up
                .early_bundles
                .push(EarlyBundle { aggregator, bundle, certificate }, has_honest_payer);
        } else if has_honest_payer {
            self.catch_up.requests.handle_applied_bundle();
        }
        if sets_turn {
            self.ranking.align_turn(context, time_ms);
        }
        if [aggregator, self.ranking.select_aggregator(context)].contains(&context.member) {
            self.jobs.set_busy_until(context.cadence.get_busy_until_ms());
        }
        self.payer.handle_certificate(aggregator, sets_pace);
        self.payer.handle_aggregator_progress(context, &self.ranking, aggregator);
        Ok(())
    }
}

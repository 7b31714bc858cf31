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
use crate::aggregation::endorser::CertifiedBundle;
use crate::catch_up::audit::check_page;
use crate::catch_up::cut_sync::{EarlyBundle, handle_announcement, handle_certified};
use crate::chain::named_blocks::handle_block_request;
use crate::chain::view_age::{answer_bound_query, handle_bound, send_bound_query};
use crate::feed::incoming::limit_fetch_delay_ms;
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
        self.step.peers.set_connected(peer, is_connected);
        self.catch_up.requests.handle_link_change(self.step.now_ms(), peer);
        if is_connected {
            self.resend_link_report(peer);
            self.catch_up.handle_connected(&mut self.chain, peer);
            self.auditor.handle_connected(peer);
            self.payments.failure_backup.handle_connected(peer);
            self.backfill.handle_connected(&mut self.step, peer);
            send_bound_query(&mut self.step, &self.chain, peer);
            self.step.send(peer, ClockMessage::Time { unix_ms: self.step.now.unix_ms });
            if let Some(recovery) = &mut self.lock_recovery {
                recovery.schedule_query(peer, 0);
            }
        }
    }

    pub fn handle_peer_message(&mut self, from: MemberId, message: PeerMessage) {
        if !self.step.peers.is_banned(from, self.step.now_ms())
            && let Err(InvalidData(reason)) = self.dispatch_within_bound(from, message)
        {
            self.step.ban(from, reason);
        }
    }

    fn dispatch_within_bound(
        &mut self,
        from: MemberId,
        message: PeerMessage,
    ) -> Result<(), InvalidData> {
        let (now_ms, step) = (self.step.now_ms(), &mut self.step);
        let bound = message.as_limits().get_bound(step.committee.member_count());
        if get_encoded_size(&message) > bound.max_bytes {
            return Err(InvalidData("message is too large for its type"));
        }
        let base_cost_us = match bound.work {
            Work::Verification { base_cost_us } if from != step.member => base_cost_us,
            _ => return self.dispatch_message(from, message),
        };
        let is_forwarded = matches!(&message, PeerMessage::Aggregation(AggregationMessage::Submit(batch)) if batch.header().payer != from);
        if step.peers.get_verification_share(is_forwarded).get_ready_ms(from, 0) > now_ms {
            return Ok(());
        }
        let (cut_version, first_count) = (step.cut_version(), self.chain.verifier.pairing_count());
        self.dispatch_message(from, message)?;
        let step = &mut self.step;
        if step.cut_version() == cut_version {
            let mut pairing_us =
                (self.chain.verifier.pairing_count() - first_count) * PAIRING_COST_US;
            if pairing_us > 0 && self.ranking.is_expected(step, from) {
                pairing_us /= EXPECTED_AGGREGATOR_DISCOUNT;
            }
            let share = step.peers.get_verification_share(is_forwarded);
            share.charge_units(now_ms, from, base_cost_us + pairing_us);
        }
        Ok(())
    }

    fn dispatch_message(
        &mut self,
        from: MemberId,
        message: PeerMessage,
    ) -> Result<(), InvalidData> {
        let step = &mut self.step;
        match message {
            PeerMessage::Aggregation(AggregationMessage::Submit(batch)) => {
                self.aggregator.handle_submit(step, &mut self.chain, from, batch)?
            }
            PeerMessage::Payments(PaymentsMessage::Remittances { index, proof }) => {
                let timeout_ms = 3 * self.pacemaker.get_timeout_ms();
                let timeout_ms =
                    limit_fetch_delay_ms(step, from, timeout_ms, self.pacemaker.get_round_ms());
                self.feed.handle_remittances(step, from, index, proof, timeout_ms);
            }
            PeerMessage::Aggregation(AggregationMessage::Bundle(bundle)) => {
                self.payer.handle_aggregator_progress(step, &self.pacemaker, &self.ranking, from);
                self.endorser.handle_bundle(step, &self.pacemaker, from, bundle, step.now_ms())?;
            }
            PeerMessage::Aggregation(AggregationMessage::BundleNotice(notice, task)) => {
                self.payer.handle_aggregator_progress(step, &self.pacemaker, &self.ranking, from);
                self.relay.handle_notice(
                    step,
                    &self.pacemaker,
                    &self.ranking,
                    from,
                    notice,
                    task,
                )?;
            }
            PeerMessage::Aggregation(AggregationMessage::RelayedBundle(bundle)) => {
                self.handle_relayed_bundle(&bundle)
            }
            PeerMessage::Aggregation(AggregationMessage::Shard(shard)) => {
                self.relay.handle_shard(step, from, shard)
            }
            PeerMessage::Aggregation(AggregationMessage::FetchBundle(digest)) => {
                if let Some(bundle) = self.relay.handle_fetch(from, &digest) {
                    self.jobs.push(from, Job::SendBundle(bundle));
                }
            }
            PeerMessage::Aggregation(AggregationMessage::MissingShards { digest, mask }) => {
                self.relay.handle_missing_shards(step.now_ms(), from, &digest, mask);
            }
            PeerMessage::Aggregation(AggregationMessage::LinkReport { report, nonce }) => {
                self.ranking.topology.store_report(from, report)?;
                if let Some(nonce) = nonce.filter(|_| from != step.member) {
                    step.send(from, AggregationMessage::LinkReportAck(nonce));
                }
            }
            PeerMessage::Aggregation(AggregationMessage::LinkReportAck(nonce)) => {
                self.link_reporter.handle_ack(step.now_ms(), &self.ranking.topology, from, nonce);
            }
            PeerMessage::Aggregation(AggregationMessage::Endorse { root, endorsement }) => {
                self.aggregator.handle_endorsement(from, &root, endorsement);
            }
            PeerMessage::Aggregation(AggregationMessage::Refuse { root, objections }) => {
                self.aggregator.handle_refusal(
                    step,
                    &mut self.chain,
                    &self.pacemaker,
                    from,
                    &root,
                    objections,
                )?;
            }
            PeerMessage::Aggregation(AggregationMessage::Defer { root, payers }) => {
                self.aggregator.handle_deferral(from, &root, &payers)
            }
            PeerMessage::Aggregation(AggregationMessage::Certificate { certificate, time_ms }) => {
                self.handle_certificate(from, &certificate, time_ms)?;
            }
            PeerMessage::Chain(ChainMessage::Certified(certified)) => {
                let change = handle_certified(step, &mut self.chain, from, *certified)?;
                self.handle_cut_change(change);
            }
            PeerMessage::Chain(ChainMessage::Announce(heads)) => {
                handle_announcement(step, &mut self.chain, from, heads)?;
            }
            PeerMessage::CatchUp(CatchUpMessage::CutRequest(request)) => {
                check_member_list(step, &request.indexes)?;
                self.jobs.push(from, Job::AnswerCutRequest(request));
            }
            PeerMessage::CatchUp(CatchUpMessage::CutReply(update)) => {
                let (now_ms, byte_count) = (step.now_ms(), get_encoded_size(&update));
                let equivalent_ms = self.relay.shard_rate.estimate_duration_ms(now_ms, byte_count);
                if self.catch_up.requests.handle_answer(now_ms, from, equivalent_ms) {
                    self.jobs.push(from, Job::ApplyUpdate(update));
                }
            }
            PeerMessage::Chain(ChainMessage::NameBlock { height }) => {
                handle_block_request(step, &mut self.chain, from, height)
            }
            PeerMessage::CatchUp(CatchUpMessage::LockQuery { nonce, indexes, failure_end }) => {
                check_member_list(step, &indexes)?;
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
                if self.backfill.admit_page(step, from, page.query) =>
            {
                self.jobs.push(from, Job::CheckReceiptPage(page));
            }
            PeerMessage::CatchUp(CatchUpMessage::Audit(headers)) => {
                check_page(&step.committee, &headers)?;
                self.jobs.push(from, Job::Audit(headers));
            }
            PeerMessage::Chain(ChainMessage::AuditHead(head)) => {
                check_page(&step.committee, &[head.to_signed()])?;
                self.jobs.push(from, Job::AuditHead(head));
            }
            PeerMessage::Aggregation(AggregationMessage::Probe) => {
                let is_serving = self.chain.get_endorsement_blocker(step).is_none()
                    && step.has_quorum_connected();
                step.send(from, AggregationMessage::ProbeReply { is_serving });
            }
            PeerMessage::Aggregation(AggregationMessage::ProbeReply { is_serving }) => {
                self.ranking.handle_probe_reply(from, is_serving);
            }
            PeerMessage::Payments(PaymentsMessage::FailedIds { suffix, is_urgent }) => {
                self.jobs.push(from, Job::StoreFailedIds { suffix, is_urgent });
            }
            PeerMessage::Payments(PaymentsMessage::FailedIdsAck { end, copy }) => {
                failure_backup::handle_ack(
                    step,
                    &mut self.payments.failure_backup,
                    from,
                    end,
                    copy,
                )?;
            }
            PeerMessage::Chain(ChainMessage::HeightBoundQuery { nonce }) => {
                answer_bound_query(step, &self.chain, from, nonce)
            }
            PeerMessage::Chain(ChainMessage::HeightBound { nonce, height_ms }) => {
                handle_bound(step, &mut self.chain, from, nonce, height_ms)
            }
            PeerMessage::Payments(PaymentsMessage::FundsQuery { nonce }) => {
                answer_funds_query(step, from, nonce)
            }
            PeerMessage::Payments(PaymentsMessage::FundsReport { nonce, report }) => {
                self.payments.batch_builder.funds_check.handle_report(from, nonce, report)
            }
            PeerMessage::Clock(ClockMessage::Time { unix_ms }) => {
                step.clock.handle_peer_time(step.now, from, unix_ms)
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
        for announced in self.relay.handle_copy(&self.step, bundle) {
            let (aggregator, notice_ms) = (announced.aggregator, announced.notice_ms);
            let result = self.endorser.handle_bundle(
                &self.step,
                &self.pacemaker,
                aggregator,
                bundle.clone(),
                notice_ms,
            );
            if let Err(InvalidData(reason)) = result {
                self.step.ban(aggregator, reason);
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
        let step = &mut self.step;
        let verified = self.aggregator.take_certificate(certificate);
        let certified = self.endorser.handle_certificate(
            step,
            &mut self.chain,
            aggregator,
            certificate,
            verified,
        )?;
        let Some(CertifiedBundle { bundle, received_ms, certificate, change }) = certified else {
            return Ok(());
        };
        self.handle_cut_change(change);
        let step = &mut self.step;
        self.ranking.handle_certificate(step, &self.pacemaker, aggregator, &bundle);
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
            || bundle.batches.len() > step.committee.fault_tolerance();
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
        if !bundle.batches.iter().all(|batch| step.is_applied(batch)) {
            self.catch_up
                .early_bundles
                .push(EarlyBundle { aggregator, bundle, certificate }, has_honest_payer);
        } else if has_honest_payer {
            self.catch_up.requests.handle_applied_bundle();
        }
        if sets_turn {
            self.ranking.align_turn(step, time_ms);
        }
        if [aggregator, self.ranking.select_aggregator(step)].contains(&step.member) {
            self.jobs.set_busy_until(self.pacemaker.get_busy_until_ms());
        }
        self.payer.handle_certificate(aggregator, sets_pace);
        self.payer.handle_aggregator_progress(step, &self.pacemaker, &self.ranking, aggregator);
        Ok(())
    }
}

//! Decides where and when the member's signed batches are submitted and retried.

use std::sync::Arc;

use kupari_types::{AccountId, Batch, Header};

use crate::aggregation::ranking::Ranking;
use crate::chain::Chain;
use crate::chain::pacemaker::Pacemaker;
use crate::chain::seals::is_chain_sealed;
use crate::message::AggregationMessage;
use crate::step::Step;

/// Short enough for a payer to be back within 5 s of the end of an outage.
const MAX_HEDGE_MS: u64 = 4_000;
/// A batch that just misses a bundle sees it, its certificate and the next bundle before its own
/// certificate. An aggregator that needs more steps than that is passing the batch over.
const MAX_EXTENSION_COUNT: u32 = 3;
/// While other payers' batches get certified, every third attempt collects its own quorum.
const SELF_ATTEMPT_PERIOD_IF_CENSORED: u32 = 3;
/// While none do, every payer is retrying, and 300 bundles at once would overload the network.
const SELF_ATTEMPT_PERIOD: u32 = 8;

/// The attempts to get the first outstanding batch certified.
struct Attempt {
    aggregator: AccountId,
    attempt_count: u32,
    retry_ms: u64,
    /// The first attempt's `retry_ms`, without its extensions.
    unextended_retry_ms: u64,
    /// How often the timeout of the present aggregator has been extended.
    extension_count: u32,
    has_seen_certificate: bool,
    /// Only one retry goes to a busy aggregator, because Byzantine members can keep each other busy.
    has_tried_busy_aggregator: bool,
    /// Since when the batch has been out while a quorum could have endorsed it.
    waiting_since_ms: u64,
}

impl Attempt {
    fn new(step: &mut Step, pacemaker: &Pacemaker, aggregator: AccountId) -> Self {
        let retry_ms = step.schedule(pacemaker.get_timeout_ms());
        Self {
            aggregator,
            attempt_count: 1,
            retry_ms,
            unextended_retry_ms: retry_ms,
            extension_count: 0,
            has_seen_certificate: false,
            has_tried_busy_aggregator: false,
            waiting_since_ms: step.now_ms(),
        }
    }
}

#[derive(Default)]
pub(crate) struct Submitter {
    /// The signed batches above the member's head. Each extends the one before, and the first the head.
    batches: Vec<Arc<Batch>>,
    /// Present unless `batches` is empty.
    attempt: Option<Attempt>,
    /// Whether a certificate arrived in this step, so that a new batch would share its sync.
    is_cycle_start: bool,
}

impl Submitter {
    pub fn get_batches(&self) -> &[Arc<Batch>] {
        &self.batches
    }

    /// Returns the first uncertified header, and for how long a quorum could have endorsed it.
    pub fn get_outstanding(&self, now_ms: u64) -> Option<(&Header, u64)> {
        Some((self.batches.first()?.header(), now_ms - self.attempt.as_ref()?.waiting_since_ms))
    }

    /// Returns whether the first outstanding batch has outlasted several aggregators.
    pub fn is_stalled(&self) -> bool {
        self.attempt.as_ref().is_some_and(|attempt| attempt.attempt_count > 3)
    }

    /// Returns whether to build the next batch in this step, and otherwise schedules the step that does.
    /// The payer calls it only if it has something to batch and room in its window.
    pub fn is_batch_due(&mut self, step: &mut Step, pacemaker: &Pacemaker) -> bool {
        self.is_cycle_start || step.poll_deadline(pacemaker.get_build_time_ms())
    }

    /// Submits a signed `batch` that extends the outstanding ones.
    pub fn submit_batch(
        &mut self,
        step: &mut Step,
        pacemaker: &Pacemaker,
        ranking: &Ranking,
        batch: Arc<Batch>,
    ) {
        let attempt = self.attempt.get_or_insert_with(|| {
            let aggregator = ranking.select_aggregator(step);
            Attempt::new(step, pacemaker, aggregator)
        });
        step.send(attempt.aggregator, AggregationMessage::Submit(batch.clone()));
        self.batches.push(batch);
    }

    /// Notes a bundle or certificate from `aggregator`, which may have been passed the batch.
    pub fn handle_aggregator_progress(
        &mut self,
        step: &Step,
        pacemaker: &Pacemaker,
        ranking: &Ranking,
        aggregator: AccountId,
    ) {
        if let Some(attempt) = &mut self.attempt
            && attempt.extension_count < MAX_EXTENSION_COUNT
            && (attempt.aggregator == aggregator
                || aggregator == ranking.select_aggregator(step)
                || attempt.attempt_count > 1 && ranking.is_expected(step, aggregator))
        {
            attempt.extension_count += 1;
            let retry_ms = step.now_ms() + pacemaker.get_timeout_ms();
            attempt.retry_ms = attempt.retry_ms.max(retry_ms);
        }
    }

    pub fn handle_certificate(&mut self, aggregator: AccountId, is_cycle_start: bool) {
        self.is_cycle_start |= is_cycle_start;
        if let Some(attempt) = &mut self.attempt {
            attempt.has_seen_certificate = true;
            // If this certificate lacks the batch too, the extensions of the timeout are revoked.
            if attempt.attempt_count == 1
                && attempt.aggregator == aggregator
                && attempt.extension_count == MAX_EXTENSION_COUNT
            {
                attempt.retry_ms = attempt.unextended_retry_ms;
            }
        }
    }

    /// Drops the batches that the member's head has decided, and retries the others if they are late.
    pub fn advance(
        &mut self,
        step: &mut Step,
        chain: &Chain,
        pacemaker: &Pacemaker,
        ranking: &mut Ranking,
    ) {
        if !self.batches.first().is_some_and(|batch| step.is_applied(batch)) {
            return self.retry_if_due(step, chain, pacemaker, ranking);
        }
        let head_digest = step.state().cut().get_head_digest(step.member);
        let child = self.batches.iter().position(|batch| batch.header().previous == *head_digest);
        self.batches.drain(..child.unwrap_or(self.batches.len()));
        self.is_cycle_start = true;
        let attempt = self.attempt.take().filter(|_| !self.batches.is_empty());
        self.attempt = attempt.map(|attempt| Attempt::new(step, pacemaker, attempt.aggregator));
    }

    pub fn finish_step(&mut self) {
        self.is_cycle_start = false;
    }

    /// Resends the same bytes to the next aggregator, if the present one is late or gone.
    fn retry_if_due(
        &mut self,
        step: &mut Step,
        chain: &Chain,
        pacemaker: &Pacemaker,
        ranking: &mut Ranking,
    ) {
        let timeout_ms = pacemaker.get_timeout_ms();
        let Some(attempt) = &mut self.attempt else { return };
        if !step.has_quorum_connected() || chain.get_endorsement_blocker(step).is_some() {
            attempt.waiting_since_ms = step.now_ms();
        }
        if is_chain_sealed(step) {
            return;
        }
        if !step.has_quorum_connected() {
            // No aggregator is to blame. Retry soon after the links are back.
            attempt.retry_ms = step.now_ms() + step.tuning.min_hedge_ms;
            return;
        }
        let is_late =
            attempt.aggregator == step.member || ranking.is_usable(step, attempt.aggregator);
        if is_late {
            if !step.poll_deadline(attempt.retry_ms) {
                return;
            }
            ranking.mark_late(step, attempt.aggregator);
        }
        let busy_aggregator = ranking
            .find_busy_aggregator(step)
            .filter(|&busy| !attempt.has_tried_busy_aggregator && busy != attempt.aggregator);
        attempt.has_tried_busy_aggregator |= busy_aggregator.is_some();
        // A busy aggregator does not replace an attempt to collect the quorum, but only precedes it.
        if is_late && (busy_aggregator.is_none() || attempt.attempt_count == 1) {
            attempt.attempt_count += 1;
        }
        let period = match attempt.has_seen_certificate {
            true => SELF_ATTEMPT_PERIOD_IF_CENSORED,
            false => SELF_ATTEMPT_PERIOD,
        };
        attempt.aggregator =
            busy_aggregator.unwrap_or_else(|| match attempt.attempt_count % period {
                0 => step.member,
                _ => ranking.select_aggregator(step),
            });
        attempt.extension_count = 0;
        let backoff_ms = timeout_ms << (attempt.attempt_count / 3).min(4);
        attempt.retry_ms = step.schedule(backoff_ms.min(MAX_HEDGE_MS));
        for batch in &self.batches {
            step.send(attempt.aggregator, AggregationMessage::Submit(batch.clone()));
        }
    }
}

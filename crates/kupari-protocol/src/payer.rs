//! Extends the member's own chain, one batch at a time.
//!
//! Every new leader, and every leader after a seal, opens a [`Session`] with a skip. A header that
//! the member signed and then forgot can only be at the index of the skip of its recovery. That skip
//! uses up the largest batch's worth of sequence numbers, so no later header overlaps the forgotten
//! one. After a failover without recovery nothing signed is forgotten, and the skip uses none.
//!
//! A seal may drop a certified skip and execute the forgotten header instead. So that header is void,
//! and the recovery ends, only once a header above the skip is certified.
//!
//! # Why the chain reveals a rollback
//!
//! Every change to the queue is followed by a header: an empty one, if no payment can be batched. A
//! disk that lacks the change also lacks that header, so recovery finds the chain ahead of it.

use std::sync::Arc;

use kupari_types::ledger::AccountStatus;
use kupari_types::{AccountId, Batch, Header, MAX_BATCH_PAYMENTS, SignedHeader};
use rand::RngExt;

use crate::aggregation::ranking::Ranking;
use crate::chain::Chain;
use crate::chain::pacemaker::Pacemaker;
use crate::chain::record::ChainRecord;
use crate::chain::seals::is_chain_sealed;
use crate::failover::SessionTag;
use crate::message::{AggregationMessage, FeedMessage};
use crate::payments::batch_builder::{BatchBuilder, record_batch};
use crate::payments::record::PaymentsRecord;
use crate::safety::Session;
use crate::state::Recovery;
use crate::step::Step;
use crate::step::gate::Action;

/// Short enough for a payer to be back within 5 s of the end of an outage.
const MAX_HEDGE_MS: u64 = 4_000;
/// A batch that just misses a bundle sees it, its certificate and the next bundle before its own
/// certificate. An aggregator that needs more steps than that is passing the batch over.
const MAX_EXTENSION_COUNT: u32 = 3;
/// While other payers' batches get certified, every third attempt collects its own quorum.
const SELF_ATTEMPT_PERIOD_IF_CENSORED: u32 = 3;
/// While none do, every payer is retrying, and 300 bundles at once would overload the network.
const SELF_ATTEMPT_PERIOD: u32 = 8;

/// The member's signed batch, until its index is certified.
struct Outstanding {
    batch: Arc<Batch>,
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

#[derive(Default)]
enum Phase {
    #[default]
    Idle,
    /// The pending header waits at the gate.
    Signing {
        index: u64,
    },
    Outstanding(Outstanding),
}

#[derive(Default)]
pub(crate) struct Payer {
    phase: Phase,
    session: Session,
    pub session_tag: SessionTag,
    /// Whether a certificate arrived in this step, so that a new batch would share its sync.
    is_cycle_start: bool,
}

impl Payer {
    pub fn new(step: &Step) -> Self {
        let inherited = step.state().outbox().pending().map(|pending| &pending.header);
        Self { session: Session::new(inherited), ..Self::default() }
    }

    /// Returns whether this leader has proved that the chain is where it believes it is.
    pub fn has_open_session(&self, step: &Step) -> bool {
        let state = step.state();
        let head_digest = state.cut().get_head_digest(step.member);
        self.session.is_open(head_digest, state.outbox().pending().is_some())
    }

    /// Returns the uncertified header, and for how long a quorum could have endorsed it.
    pub fn get_outstanding(&self, now_ms: u64) -> Option<(&Header, u64)> {
        let Phase::Outstanding(outstanding) = &self.phase else { return None };
        Some((outstanding.batch.header(), now_ms - outstanding.waiting_since_ms))
    }

    /// Returns whether the outstanding batch has outlasted several aggregators.
    pub fn is_stalled(&self) -> bool {
        matches!(&self.phase, Phase::Outstanding(outstanding) if outstanding.attempt_count > 3)
    }

    /// Notes a bundle or certificate from `aggregator`, which may have been passed the batch.
    pub fn handle_aggregator_progress(
        &mut self,
        step: &Step,
        pacemaker: &Pacemaker,
        ranking: &Ranking,
        aggregator: AccountId,
    ) {
        if let Phase::Outstanding(outstanding) = &mut self.phase
            && outstanding.extension_count < MAX_EXTENSION_COUNT
            && (outstanding.aggregator == aggregator
                || aggregator == ranking.select_aggregator(step)
                || outstanding.attempt_count > 1 && ranking.is_expected(step, aggregator))
        {
            outstanding.extension_count += 1;
            let retry_ms = step.now_ms() + pacemaker.get_timeout_ms();
            outstanding.retry_ms = outstanding.retry_ms.max(retry_ms);
        }
    }

    pub fn handle_certificate(&mut self, aggregator: AccountId, is_cycle_start: bool) {
        self.is_cycle_start |= is_cycle_start;
        if let Phase::Outstanding(outstanding) = &mut self.phase {
            outstanding.has_seen_certificate = true;
            // If this certificate lacks the batch too, the extensions of the timeout are revoked.
            if outstanding.attempt_count == 1
                && outstanding.aggregator == aggregator
                && outstanding.extension_count == MAX_EXTENSION_COUNT
            {
                outstanding.retry_ms = outstanding.unextended_retry_ms;
            }
        }
    }

    /// Sends out the pending batch, whose signature the gate has released.
    pub fn handle_signed(
        &mut self,
        step: &mut Step,
        pacemaker: &Pacemaker,
        batch_builder: &mut BatchBuilder,
        ranking: &Ranking,
        signed: SignedHeader,
    ) {
        let pending = step.state().outbox().pending();
        let Some(pending) = pending.filter(|pending| pending.header == signed.header) else {
            return;
        };
        let (list, remittances) = batch_builder.take_parts(pending);
        let index = signed.header.index;
        self.submit(step, pacemaker, ranking, Arc::new(Batch::new(signed, list)));
        for (payee, proof) in remittances.into_proofs() {
            if step.membership.registry.contains(payee) {
                step.send(payee, FeedMessage::Remittances { index, proof });
            }
        }
    }

    fn submit(
        &mut self,
        step: &mut Step,
        pacemaker: &Pacemaker,
        ranking: &Ranking,
        batch: Arc<Batch>,
    ) {
        let aggregator = ranking.select_aggregator(step);
        step.send(aggregator, AggregationMessage::Submit(batch.clone()));
        let retry_ms = step.schedule(pacemaker.get_timeout_ms());
        self.phase = Phase::Outstanding(Outstanding {
            batch,
            aggregator,
            attempt_count: 1,
            retry_ms,
            unextended_retry_ms: retry_ms,
            extension_count: 0,
            has_seen_certificate: false,
            has_tried_busy_aggregator: false,
            waiting_since_ms: step.now_ms(),
        });
    }

    pub fn advance(
        &mut self,
        step: &mut Step,
        chain: &Chain,
        pacemaker: &Pacemaker,
        batch_builder: &mut BatchBuilder,
        ranking: &mut Ranking,
    ) {
        if step.state().recovery() == Some(Recovery::Locks) {
            return;
        }
        let head_index = step.state().cut().get_index(step.member);
        match &self.phase {
            Phase::Signing { index } if *index <= head_index => self.phase = Phase::Idle,
            Phase::Outstanding(outstanding) if step.is_applied(&outstanding.batch) => {
                self.is_cycle_start = true;
                self.phase = Phase::Idle;
            }
            Phase::Outstanding(_) => self.retry_if_due(step, chain, pacemaker, ranking),
            _ => {}
        }
        if matches!(self.phase, Phase::Idle) {
            self.start_batch(step, chain, pacemaker, batch_builder, ranking);
        }
        self.is_cycle_start = false;
        if !is_account_active(step) {
            self.refuse_queue(step, chain, batch_builder);
        }
        if step.state().recovery().is_none() {
            batch_builder.fail_payments(step);
        }
    }

    /// Fails the queued payments of a closing account. Its last seal decides every forgotten header,
    /// and so ends a recovery.
    fn refuse_queue(&mut self, step: &mut Step, chain: &Chain, batch_builder: &mut BatchBuilder) {
        if step.state().recovery().is_some() {
            if step.state().ledger().get_account(step.member).seal.is_some() {
                return;
            }
            step.record(ChainRecord::FinishRecovery);
        }
        batch_builder.build_batch(step, &chain.named_blocks);
    }

    fn start_batch(
        &mut self,
        step: &mut Step,
        chain: &Chain,
        pacemaker: &Pacemaker,
        batch_builder: &mut BatchBuilder,
        ranking: &Ranking,
    ) {
        let (state, member) = (step.state(), step.member);
        let pending_header = state.outbox().pending().map(|pending| pending.header.clone());
        // A header that is signed already comes first: it may hold enough locks to block any other.
        if let Some(lock) = state.get_lock(member).cloned()
            && pending_header.as_ref() != Some(lock.header())
        {
            if pending_header.is_some() {
                step.record(PaymentsRecord::RequeueBatch);
            }
            self.session = Session::default();
            return self.submit(step, pacemaker, ranking, lock);
        }
        if pending_header.is_none() && is_account_active(step) && !is_chain_sealed(step) {
            if self.session.can_continue(state.cut().get_head_digest(member)) {
                self.continue_session(step, chain, pacemaker, batch_builder);
            } else {
                build_skip(step, chain, &self.session_tag);
                batch_builder.reset();
            }
        }
        if let Some(pending) = step.state().outbox().pending() {
            let permit = self.session.permit_header(&pending.header);
            self.phase = Phase::Signing { index: pending.header.index };
            step.after_commit(Action::Sign(
                permit.expect("the header is inherited or in the session"),
            ));
        }
    }

    /// Batches payments, or else builds an empty header if the chain needs one.
    fn continue_session(
        &mut self,
        step: &mut Step,
        chain: &Chain,
        pacemaker: &Pacemaker,
        batch_builder: &mut BatchBuilder,
    ) {
        if step.state().recovery().is_some() {
            let head = step.state().cut().get_head(step.member).map(|head| head.header());
            if head.is_some_and(|header| header.is_skip() && header.sequence_count > 0) {
                return build_empty_header(step, chain);
            }
            step.record(ChainRecord::FinishRecovery);
        }
        let is_idle = step.state().outbox().queue().is_empty() && !is_header_required(step, chain);
        if is_idle || !(self.is_cycle_start || step.poll_deadline(pacemaker.get_build_time_ms())) {
            return;
        }
        if !batch_builder.build_batch(step, &chain.named_blocks) && is_header_required(step, chain)
        {
            build_empty_header(step, chain);
        }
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
        let Phase::Outstanding(outstanding) = &mut self.phase else { return };
        if !step.has_quorum_connected() || chain.get_endorsement_blocker(step).is_some() {
            outstanding.waiting_since_ms = step.now_ms();
        }
        if is_chain_sealed(step) {
            // The watcher submits locks, so the seal then executes the batch.
            if step.state().get_lock(step.member).is_none() {
                step.record(ChainRecord::create_lock([outstanding.batch.clone()]));
            }
            return;
        }
        if !step.has_quorum_connected() {
            // No aggregator is to blame. Retry soon after the links are back.
            outstanding.retry_ms = step.now_ms() + step.tuning.min_hedge_ms;
            return;
        }
        let is_late = outstanding.aggregator == step.member
            || ranking.is_usable(step, outstanding.aggregator);
        if is_late {
            if !step.poll_deadline(outstanding.retry_ms) {
                return;
            }
            ranking.mark_late(step, outstanding.aggregator);
        }
        let busy_aggregator = ranking.find_busy_aggregator(step).filter(|&busy| {
            !outstanding.has_tried_busy_aggregator && busy != outstanding.aggregator
        });
        outstanding.has_tried_busy_aggregator |= busy_aggregator.is_some();
        // A busy aggregator does not replace an attempt to collect the quorum, but only precedes it.
        if is_late && (busy_aggregator.is_none() || outstanding.attempt_count == 1) {
            outstanding.attempt_count += 1;
        }
        let period = match outstanding.has_seen_certificate {
            true => SELF_ATTEMPT_PERIOD_IF_CENSORED,
            false => SELF_ATTEMPT_PERIOD,
        };
        outstanding.aggregator =
            busy_aggregator.unwrap_or_else(|| match outstanding.attempt_count % period {
                0 => step.member,
                _ => ranking.select_aggregator(step),
            });
        outstanding.extension_count = 0;
        let backoff_ms = timeout_ms << (outstanding.attempt_count / 3).min(4);
        outstanding.retry_ms = step.schedule(backoff_ms.min(MAX_HEDGE_MS));
        step.send(outstanding.aggregator, AggregationMessage::Submit(outstanding.batch.clone()));
    }
}

fn is_account_active(step: &Step) -> bool {
    step.state().ledger().get_account(step.member).status == AccountStatus::Active
}

/// Returns whether the chain must still reflect a change to the queue, or end an abstention.
fn is_header_required(step: &Step, chain: &Chain) -> bool {
    let state = step.state();
    state.outbox().has_unanchored_change()
        || state.cut().get_block_height(step.member) < chain.named_blocks.get_target_height()
}

fn build_skip(step: &mut Step, chain: &Chain, session_tag: &SessionTag) {
    let nonce = session_tag.tag_nonce(step.rng.random());
    let state = step.state();
    // Only a skip can start a chain or follow a seal.
    let may_have_forgotten = state.recovery().is_some()
        && state.cut().get_head(step.member).is_some_and(|head| !head.header().is_seal());
    let sequence_count = if may_have_forgotten { MAX_BATCH_PAYMENTS as u32 } else { 0 };
    let header = state.cut().create_skip_header(step.member, sequence_count, nonce);
    record_batch(step, &chain.named_blocks, header, [0; 16], Vec::new());
}

fn build_empty_header(step: &mut Step, chain: &Chain) {
    let header = step.state().cut().get_tip(step.member).create_empty_header();
    record_batch(step, &chain.named_blocks, header, [0; 16], Vec::new());
}

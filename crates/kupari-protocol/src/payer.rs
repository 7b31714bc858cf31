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

mod submission;

use std::sync::Arc;

use kupari_types::ledger::AccountStatus;
use kupari_types::{Batch, MAX_BATCH_PAYMENTS, SignedHeader};
use rand::RngExt;

use self::submission::Submitter;
use crate::aggregation::ranking::Ranking;
use crate::chain::Chain;
use crate::chain::pacemaker::Pacemaker;
use crate::chain::record::ChainRecord;
use crate::chain::seals::is_chain_sealed;
use crate::failover::SessionTag;
use crate::message::FeedMessage;
use crate::payments::batch_builder::{BatchBuilder, record_batch};
use crate::payments::record::PaymentsRecord;
use crate::safety::Session;
use crate::state::Recovery;
use crate::step::Step;
use crate::step::gate::Action;

#[derive(Default)]
pub(crate) struct Payer {
    /// The index of the pending header that waits at the gate.
    signing_index: Option<u64>,
    pub submitter: Submitter,
    session: Session,
    pub session_tag: SessionTag,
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
        self.signing_index = None;
        self.submitter.submit_batch(step, pacemaker, ranking, Arc::new(Batch::new(signed, list)));
        for (payee, proof) in remittances.into_proofs() {
            if step.membership.registry.contains(payee) {
                step.send(payee, FeedMessage::Remittances { index, proof });
            }
        }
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
        self.signing_index.take_if(|index| *index <= head_index);
        self.submitter.advance(step, chain, pacemaker, ranking);
        let outstanding = self.submitter.get_batches();
        if let Some(batch) = outstanding.first() {
            // The watcher submits locks, so the seal then executes the batch.
            if is_chain_sealed(step) && step.state().get_lock(step.member).is_none() {
                step.record(ChainRecord::create_lock([batch.clone()]));
            }
        } else if self.signing_index.is_none() {
            self.start_batch(step, chain, pacemaker, batch_builder, ranking);
        }
        self.submitter.finish_step();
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
            return self.submitter.submit_batch(step, pacemaker, ranking, lock);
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
            self.signing_index = Some(pending.header.index);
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
        if is_idle || !self.submitter.is_batch_due(step, pacemaker) {
            return;
        }
        if !batch_builder.build_batch(step, &chain.named_blocks) && is_header_required(step, chain)
        {
            build_empty_header(step, chain);
        }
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

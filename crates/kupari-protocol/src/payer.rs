//! Extends the member's own chain, with a window of uncertified headers.
//!
//! Every new leader, and every leader after a seal, opens a [`Session`] with a skip. The headers that
//! the member signed and then forgot start at the index of the skip of its recovery, or above it. That skip
//! uses up the sequence numbers of a full window, so no later header overlaps a forgotten one. After a
//! failover without recovery nothing signed is forgotten. The skip then uses none, and goes on top of the
//! inherited headers, for which the window keeps one slot free.
//!
//! A seal may drop a certified skip and execute the forgotten headers instead. So those are void,
//! and the recovery ends, only once a header above the skip is certified.
//!
//! A pending payment can neither be cancelled nor expire. So the window grows only while a quorum answers
//! in time, and during an outage later payments stay in the queue.
//!
//! # Why the chain reveals a rollback
//!
//! Every change to the queue is followed by a header: an empty one, if no payment can be batched. A
//! disk that lacks the change also lacks that header, so recovery finds the chain ahead of it.

mod submission;

use std::sync::Arc;

use kupari_types::ledger::AccountStatus;
use kupari_types::{AccountId, Batch, Header, MAX_SKIPPED_SEQUENCES, SignedHeader};
use rand::RngExt;

use self::submission::Submitter;
use crate::aggregation::ranking::Ranking;
use crate::chain::Chain;
use crate::chain::pacemaker::Pacemaker;
use crate::chain::record::ChainRecord;
use crate::chain::seals::is_chain_sealed;
use crate::failover::SessionTag;
use crate::message::FeedMessage;
use crate::payments::batch_builder::{BatchBuilder, get_tip, record_batch};
use crate::payments::record::PaymentsRecord;
use crate::safety::Session;
use crate::state::Recovery;
use crate::step::Step;
use crate::step::gate::Action;

#[derive(Default)]
pub(crate) struct Payer {
    /// The remittances of uncertified batches whose payees were disconnected, with each batch's index.
    undelivered: Vec<(u64, AccountId, FeedMessage)>,
    /// The last pending header, while it waits at the gate. The next one is built once it is signed.
    signing: Option<Header>,
    pub submitter: Submitter,
    session: Session,
    pub session_tag: SessionTag,
}

impl Payer {
    pub fn new(step: &Step) -> Self {
        let inherited = step.state().outbox().pending().iter().map(|pending| &pending.header);
        Self { session: Session::new(inherited), ..Self::default() }
    }

    /// Returns whether this leader has proved that the chain is where it believes it is.
    pub fn has_open_session(&self, step: &Step) -> bool {
        let state = step.state();
        let head_digest = state.cut().get_head_digest(step.member);
        self.session.is_open(head_digest, !state.outbox().pending().is_empty())
    }

    /// Sends out a pending batch, whose signature the gate has released.
    pub fn handle_signed(
        &mut self,
        step: &mut Step,
        batch_builder: &mut BatchBuilder,
        ranking: &Ranking,
        signed: SignedHeader,
    ) {
        let pending = step.state().outbox().pending();
        let Some(pending) = pending.iter().find(|pending| pending.header == signed.header) else {
            return;
        };
        tracing::trace!(target: "kupari_protocol::aggregation::handler", "signed a batch");
        let (list, remittances) = batch_builder.take_parts(pending);
        let index = signed.header.index;
        self.signing.take_if(|header| *header == signed.header);
        self.submitter.submit_batch(step, ranking, Arc::new(Batch::new(signed, list)));
        for (payee, proof) in remittances.into_proofs() {
            if step.membership.registry.contains(payee) {
                let message = FeedMessage::Remittances { index, proof };
                if !step.peers.is_connected(payee) {
                    self.undelivered.push((index, payee, message.clone()));
                }
                step.send(payee, message);
            }
        }
    }

    /// Resends the remittances of uncertified batches to payees that have connected since. Those batches
    /// are certified as soon as a partition heals, and their ids would be on this member's disks alone.
    fn resend_remittances(&mut self, step: &mut Step) {
        let head_index = step.state().cut().get_index(step.member);
        let is_due = |(index, payee, _): &mut (u64, AccountId, FeedMessage)| {
            *index <= head_index || step.peers.is_connected(*payee)
        };
        for (index, payee, message) in Vec::from_iter(self.undelivered.extract_if(.., is_due)) {
            if index > head_index {
                step.send(payee, message);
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
        if !step.has_current_key() {
            return self.finish_payments(step, chain, batch_builder);
        }
        let last_pending = step.state().outbox().pending().last().map(|pending| &pending.header);
        self.signing.take_if(|header| last_pending != Some(header));
        self.resend_remittances(step);
        self.submitter.advance(step, chain, pacemaker, ranking);
        if is_chain_sealed(step) {
            self.lock_outstanding_batches(step);
        }
        if self.signing.is_none() && self.submitter.get_batches().is_empty() {
            self.resume_chain(step, ranking);
        }
        if self.signing.is_none() && self.has_room(step, chain, pacemaker) {
            self.extend_chain(step, chain, pacemaker, ranking, batch_builder);
        }
        self.finish_payments(step, chain, batch_builder);
    }

    /// Fails the queued payments that can never be paid.
    fn finish_payments(
        &mut self,
        step: &mut Step,
        chain: &Chain,
        batch_builder: &mut BatchBuilder,
    ) {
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
        batch_builder.build_batch(step, &chain.named_blocks, self.submitter.get_batches());
    }

    /// The watcher submits locks, so the seal then executes these batches.
    fn lock_outstanding_batches(&self, step: &mut Step) {
        let locks = &step.state().get_locked_chain(step.member).batches;
        let unlocked = self.submitter.get_batches().strip_prefix(locks.as_slice());
        if let Some(batches) = unlocked.filter(|batches| !batches.is_empty()) {
            step.record(ChainRecord::create_lock(batches.iter().cloned()));
        }
    }

    /// Sends the locked or pending headers that this leader has not built.
    fn resume_chain(&mut self, step: &mut Step, ranking: &Ranking) {
        let state = step.state();
        let locks = &state.get_locked_chain(step.member).batches;
        let common_count = state.count_locked_pending_batches();
        if locks.len() == common_count {
            return self.sign_pending_headers(step, 0);
        }
        // Headers that are signed already come first: they may hold enough locks to block any other.
        let locks = locks.clone();
        if state.outbox().pending().len() > common_count {
            step.record(PaymentsRecord::RequeueUnlockedBatches);
        }
        self.session = Session::default();
        for lock in locks {
            self.submitter.submit_batch(step, ranking, lock);
        }
    }

    /// Passes the pending headers after the first `signed_count` to the gate.
    fn sign_pending_headers(&mut self, step: &mut Step, signed_count: usize) {
        let unsigned = step.state().outbox().pending()[signed_count..].iter();
        for header in Vec::from_iter(unsigned.map(|pending| pending.header.clone())) {
            let permit = self.session.permit_header(&header);
            step.after_commit(Action::Sign(
                permit.expect("the header is inherited or in the session"),
            ));
            self.signing = Some(header);
        }
    }

    /// Returns whether a header may follow the outstanding ones.
    fn has_room(&self, step: &Step, chain: &Chain, pacemaker: &Pacemaker) -> bool {
        let (state, outstanding) = (step.state(), self.submitter.get_batches());
        if !is_account_active(step) || is_chain_sealed(step) {
            return false;
        }
        let Some(last) = outstanding.last() else { return true };
        let pending = state.outbox().pending();
        if state.recovery().is_some()
            || pending.last().is_none_or(|pending| pending.header != *last.header())
        {
            return false;
        }
        if !self.session.can_continue(last.digest()) {
            return pending.len() < step.tuning.max_pending_batches;
        }
        // A seal drops everything above a skip, so no member endorses payments above an uncertified one.
        !last.header().is_skip()
            && pending.len() + 1 < step.tuning.max_pending_batches
            && self.submitter.is_on_time(step.now_ms(), pacemaker)
            && !self.submitter.is_stalled()
            && step.has_quorum_connected()
            && chain.get_endorsement_blocker(step).is_none()
    }

    fn extend_chain(
        &mut self,
        step: &mut Step,
        chain: &Chain,
        pacemaker: &Pacemaker,
        ranking: &Ranking,
        batch_builder: &mut BatchBuilder,
    ) {
        let outstanding = self.submitter.get_batches();
        let signed_count = outstanding.len();
        let head_digest = step.state().cut().get_head_digest(step.member);
        if self.session.can_continue(outstanding.last().map_or(head_digest, |last| last.digest())) {
            self.continue_session(step, chain, pacemaker, ranking, batch_builder);
        } else {
            build_skip(step, chain, outstanding, &self.session_tag);
            batch_builder.reset();
        }
        self.sign_pending_headers(step, signed_count);
    }

    /// Batches payments, or else builds an empty header if the chain needs one.
    fn continue_session(
        &mut self,
        step: &mut Step,
        chain: &Chain,
        pacemaker: &Pacemaker,
        ranking: &Ranking,
        batch_builder: &mut BatchBuilder,
    ) {
        if step.state().recovery().is_some() {
            let head = step.state().cut().get_head(step.member).map(|head| head.header());
            if head.is_some_and(|header| header.is_skip() && header.sequence_count > 0) {
                return build_empty_header(step, chain, &[]);
            }
            step.record(ChainRecord::FinishRecovery);
        }
        let is_idle = step.state().outbox().queue().is_empty() && !is_header_required(step, chain);
        if is_idle || !self.submitter.is_batch_due(step, pacemaker, ranking) {
            return;
        }
        let ancestors = self.submitter.get_batches();
        if !batch_builder.build_batch(step, &chain.named_blocks, ancestors)
            && is_header_required(step, chain)
        {
            build_empty_header(step, chain, ancestors);
        }
    }
}

fn is_account_active(step: &Step) -> bool {
    step.state().ledger().get_account(step.member).status == AccountStatus::Active
}

/// Returns whether the chain must still reflect a change to the queue, meet a demand, or end an abstention.
fn is_header_required(step: &Step, chain: &Chain) -> bool {
    let state = step.state();
    let pending_height = state.outbox().pending().last().map(|pending| pending.header.block_height);
    state.outbox().has_unanchored_change()
        || state.cut().get_index(step.member) + (state.outbox().pending().len() as u64)
            < state.ledger().governance.get_demanded_index(step.member)
        || pending_height.unwrap_or(state.cut().get_block_height(step.member))
            < chain.named_blocks.get_target_height()
}

fn build_skip(step: &mut Step, chain: &Chain, ancestors: &[Arc<Batch>], session_tag: &SessionTag) {
    let nonce = session_tag.tag_nonce(step.rng.random());
    let state = step.state();
    // Only a skip can start a chain or follow a seal.
    let may_have_forgotten = state.recovery().is_some()
        && state.cut().get_head(step.member).is_some_and(|head| !head.header().is_seal());
    let sequence_count = if may_have_forgotten { MAX_SKIPPED_SEQUENCES } else { 0 };
    let header = get_tip(step, ancestors).create_skip_header(sequence_count, nonce);
    record_batch(step, &chain.named_blocks, header, [0; 16], Vec::new());
}

fn build_empty_header(step: &mut Step, chain: &Chain, ancestors: &[Arc<Batch>]) {
    let header = get_tip(step, ancestors).create_empty_header();
    record_batch(step, &chain.named_blocks, header, [0; 16], Vec::new());
}

//! Extends a light account's chain, one header at a time.
//!
//! A process opens a [`Session`] with a skip once it has something to pay or to fail, so two copies of a disk
//! never continue the same one. A session also ends when it has been idle, by either clock, because an image of
//! a hibernated machine may be resumed twice.

use std::io;
use std::sync::Arc;

use kupari_types::ledger::{AccountStatus, Transaction};
use kupari_types::{Batch, Header, SignedHeader, Time};
use rand::RngExt;

use super::failures::{finish_listed_failures, list_failures, resolve_cancellations};
use super::message::{LightMessage, Upload};
use super::record::LightNodeRecord;
use super::uplink::Uplink;
use crate::Effect;
use crate::chain::Chain;
use crate::chain::seals::is_chain_sealed;
use crate::history::catch_damage;
use crate::payments::batch_builder::{BatchBuilder, get_tip, record_batch};
use crate::safety::Session;
use crate::state::Committed;
use crate::step::Step;
use crate::step::gate::Action;

const SESSION_IDLE_MS: u64 = 600_000;
/// Exceeds the payments of any header that a lost disk may have signed, so no later one overlaps it.
const SKIPPED_SEQUENCE_COUNT: u32 = 8_192;
/// Doubles with each attempt, up to [`MAX_BACKOFF_EXPONENT`] times.
const SUBMIT_TIMEOUT_MS: u64 = 1_000;
const MAX_BACKOFF_EXPONENT: u32 = 3;
/// After this many attempts, members have probably locked two different headers.
const SEAL_ATTEMPT_COUNT: u32 = 6;
/// A skip names a block that members have had time to observe.
const NAMED_BLOCK_LAG: u64 = 2;

struct Outstanding {
    upload: Arc<Upload>,
    attempt_count: u32,
    sent_ms: u64,
    retry_ms: u64,
}

#[derive(Default)]
pub(crate) struct LightPayer {
    session: Session,
    /// When the session's latest header was built.
    built_at: Time,
    /// The pending header, once it has been passed to the gate.
    signed: Option<Header>,
    outstanding: Option<Outstanding>,
    seal_request_height: Option<u64>,
}

impl LightPayer {
    pub fn new(step: &Step) -> Self {
        let inherited = step.state().outbox().pending().iter().map(|pending| &pending.header);
        Self { session: Session::new(inherited), ..Self::default() }
    }

    /// Returns the signed batch that waits for its certificate.
    pub fn get_outstanding(&self) -> Option<&Arc<Batch>> {
        Some(&self.outstanding.as_ref()?.upload.batch)
    }

    /// Returns whether that batch has timed out.
    pub fn is_late(&self) -> bool {
        self.outstanding.as_ref().is_some_and(|outstanding| outstanding.attempt_count > 1)
    }

    pub(super) fn handle_signed(
        &mut self,
        step: &mut Step,
        batch_builder: &mut BatchBuilder,
        uplink: &Uplink,
        signed: SignedHeader,
    ) {
        let pending = step.state().outbox().pending().first();
        if let Some(pending) = pending.filter(|pending| pending.header == signed.header) {
            let (payments, remittances) = batch_builder.take_parts(pending);
            let upload = Upload::new(step, Batch::new(signed, payments), remittances).into();
            let outstanding = Outstanding { upload, attempt_count: 0, sent_ms: 0, retry_ms: 0 };
            self.outstanding.insert(outstanding).submit_batch(step, uplink);
        }
    }

    pub(super) fn advance(
        &mut self,
        step: &mut Step,
        chain: &Chain,
        uplink: &mut Uplink,
        batch_builder: &mut BatchBuilder,
        committed: &mut Committed<'_>,
    ) -> io::Result<()> {
        if step.state().outbox().pending().is_empty() {
            (self.signed, self.outstanding) = (None, None);
            if !is_chain_sealed(step)
                && catch_damage(resolve_cancellations(step, committed.history))?.is_ok()
            {
                self.extend_chain(step, chain, uplink, batch_builder);
            }
        }
        let Some(pending) = step.state().outbox().pending().first() else { return Ok(()) };
        if self.signed.as_ref() != Some(&pending.header) {
            let permit = self.session.permit_header(self.signed.insert(pending.header.clone()));
            step.after_commit(Action::Sign(permit.expect("it is inherited or in the session")));
        }
        self.retry_batch(step, uplink);
        Ok(())
    }

    fn extend_chain(
        &mut self,
        step: &mut Step,
        chain: &Chain,
        uplink: &Uplink,
        batch_builder: &mut BatchBuilder,
    ) {
        let (state, now) = (step.state(), step.now);
        let account = state.ledger().get_account(step.member);
        if account.status != AccountStatus::Active {
            // The last seal has decided every header of every disk.
            if account.seal.is_none() {
                finish_listed_failures(step, list_failures(step));
            }
            return;
        }
        // A pending payment can no longer be cancelled, and does not expire.
        if uplink.gateway().is_none() {
            return;
        }
        let idle_ms = (now.monotonic_ms - self.built_at.monotonic_ms)
            .max(now.unix_ms.abs_diff(self.built_at.unix_ms));
        let failures = if idle_ms < SESSION_IDLE_MS
            && self.session.can_continue(state.cut().get_head_digest(step.member))
        {
            let has_payments = batch_builder.build_batch(step, &chain.named_blocks, &[]);
            let failures = list_failures(step);
            if !has_payments && failures.is_empty() {
                return;
            } else if !has_payments {
                let header = get_tip(step, &[]).create_empty_header();
                record_batch(step, &chain.named_blocks, header, [0; 16], Vec::new());
            }
            failures
        } else if has_work(step) {
            let nonce = step.rng.random();
            let mut header = get_tip(step, &[]).create_skip_header(SKIPPED_SEQUENCE_COUNT, nonce);
            let height = step.state().ledger().height.saturating_sub(NAMED_BLOCK_LAG);
            header.block_height = header.block_height.max(height);
            record_batch(step, &chain.named_blocks, header, [0; 16], Vec::new());
            batch_builder.reset();
            Vec::new()
        } else {
            return;
        };
        self.built_at = now;
        if failures != step.state().listed_failures() {
            step.record(LightNodeRecord::ListFailures(failures));
        }
    }

    fn retry_batch(&mut self, step: &mut Step, uplink: &mut Uplink) {
        let Some(outstanding) = &mut self.outstanding else { return };
        if uplink.gateway().is_none() || is_chain_sealed(step) {
            return;
        }
        if outstanding.sent_ms >= uplink.connected_ms() {
            if !step.poll_deadline(outstanding.retry_ms) {
                return;
            } else if outstanding.attempt_count > 1 {
                uplink.change_gateway(step);
            }
        }
        outstanding.submit_batch(step, uplink);
        let height = step.state().ledger().height;
        if outstanding.attempt_count > SEAL_ATTEMPT_COUNT
            && self.seal_request_height.replace(height) != Some(height)
        {
            let header = outstanding.upload.batch.header();
            tracing::warn!(index = header.index, "requesting a seal of the account's chain");
            let request = Transaction::RequestSeal { generation: header.generation() };
            step.effects.push(Effect::SubmitTransaction(request));
        }
    }
}

impl Outstanding {
    fn submit_batch(&mut self, step: &mut Step, uplink: &Uplink) {
        if uplink.gateway().is_some() {
            let (upload, is_retry) = (self.upload.clone(), self.attempt_count > 0);
            uplink.send_message(step, LightMessage::Submit { upload, is_retry });
            let timeout_ms = SUBMIT_TIMEOUT_MS << self.attempt_count.min(MAX_BACKOFF_EXPONENT);
            let timeout_ms = step.rng.random_range(timeout_ms..timeout_ms * 3 / 2);
            (self.sent_ms, self.retry_ms) = (step.now_ms(), step.schedule(timeout_ms));
            self.attempt_count += 1;
        }
    }
}

/// Returns whether the account needs a session. Held payments do not, or two copies would take turns for ever.
fn has_work(step: &Step) -> bool {
    let state = step.state();
    let has_released_payment = || {
        let (holds, mut queue) = (state.get_holds(), state.outbox().queue().iter());
        queue.any(|(&index, payment)| {
            holds.find_reason(index, &payment.request).is_none()
                || !state.outbox().is_unconfirmed(index)
                    && payment.request.options.controls().is_some()
        })
    };
    !state.decided_failures().is_empty()
        || !state.cancelled_ids().is_empty()
        || !state.outbox().queue().is_empty() && has_released_payment()
}

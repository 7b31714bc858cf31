//! Extends a light account's chain, one header at a time.
//!
//! A process opens a [`Session`] with a skip once it has something to pay or to fail, so two copies of a disk
//! never continue the same one. A session also ends when it has been idle, by either clock, because an image of
//! a hibernated machine may be resumed twice.
//!
//! A batch goes to an aggregator and to the account's archives at once. It stays pending until it has both its
//! certificate and enough acknowledgements, so the ids of a saved payment outlast the node's disk.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use kupari_types::ledger::{AccountStatus, Transaction};
use kupari_types::{AccountId, Batch, Header, SignedHeader, Time};
use rand::RngExt;

use super::failures::{finish_listed_failures, list_failures, resolve_cancellations};
use super::homes::{HOME_COUNT, get_required_ack_count, list_archives};
use super::message::{ChainItem, LightMessage, StoreAck, StoreRequest, Upload};
use super::record::LightNodeRecord;
use super::uplink::Uplink;
use super::upload::create_nonce;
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
/// The bounds of a batch's first timeout, which is twice the previous batch's latency. If members are overloaded,
/// retries and changes of gateway by thousands of accounts would keep them so.
const MIN_FIRST_TIMEOUT_MS: u64 = 1_000;
const MAX_FIRST_TIMEOUT_MS: u64 = 4_000;
/// The timeout doubles with each attempt, up to this.
const MAX_TIMEOUT_MS: u64 = 8_000;
/// After this many attempts, members have probably locked two different headers.
const SEAL_ATTEMPT_COUNT: u32 = 6;
/// A header names a block of at least this age and depth, which members have had time to observe. That ends
/// the abstention of a member that was rolled back before it.
const NAMED_BLOCK_AGE_MS: u64 = 2_000;
const NAMED_BLOCK_DEPTH: u64 = 2;

struct Outstanding {
    upload: Arc<Upload>,
    request: Arc<StoreRequest>,
    /// The members whose archives have synced `request`.
    acknowledgers: BTreeSet<AccountId>,
    attempt_count: u32,
    created_ms: u64,
    timeout_ms: u64,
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
    /// The number of spares that get each batch, while too few homes answer.
    spare_count: usize,
    /// The time from the previous batch's first submission until it was saved.
    latency_ms: u64,
}

impl LightPayer {
    pub fn new(step: &Step) -> Self {
        let inherited = step.state().outbox().pending().iter().map(|pending| &pending.header);
        Self { session: Session::new(inherited), ..Self::default() }
    }

    /// Returns the upload of the pending batch, if enough archives have it. A closed account may have no gateway,
    /// and its ids can no longer be paid.
    pub(super) fn find_archived_upload(&self, step: &Step) -> Option<Arc<Upload>> {
        let (outstanding, pending) =
            (self.outstanding.as_ref()?, step.state().outbox().pending().first()?);
        let is_archived = outstanding.is_archived(step)
            || step.state().ledger().get_account(step.member).status == AccountStatus::Closed;
        (is_archived && *outstanding.upload.batch.header() == pending.header)
            .then(|| outstanding.upload.clone())
    }

    /// Returns what the pending batch lacks, if it has timed out.
    pub fn find_blocker(&self, step: &Step) -> Option<&'static str> {
        let outstanding = self.outstanding.as_ref().filter(|it| it.attempt_count > 1)?;
        Some(match outstanding.is_archived(step) {
            true => "a certificate of its batch",
            false => "archives that store its batch",
        })
    }

    /// Takes a verified `ack` of the archive of `source`.
    pub(super) fn handle_ack(&mut self, step: &Step, source: AccountId, ack: &StoreAck) {
        if let Some(outstanding) =
            self.outstanding.as_mut().filter(|it| it.request.nonce == ack.nonce)
            && let archives = list_archives(&step.membership, step.member)
            && archives.contains(&source)
        {
            let acknowledgers = &mut outstanding.acknowledgers;
            acknowledgers.insert(source);
            let homes = archives.iter().take(HOME_COUNT).filter(|it| acknowledgers.contains(it));
            if homes.count() >= get_required_ack_count(&step.membership) {
                self.spare_count = 0;
            }
        }
    }

    /// Returns the request of the pending batch.
    pub(super) fn get_request(&self) -> Option<&Arc<StoreRequest>> {
        Some(&self.outstanding.as_ref()?.request)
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
            let upload = Arc::new(Upload::new(step, Batch::new(signed, payments), remittances));
            let item = ChainItem { upload: upload.clone(), head: None };
            let outstanding = self.outstanding.insert(Outstanding {
                upload,
                request: StoreRequest::new(step, vec![item]),
                acknowledgers: BTreeSet::new(),
                attempt_count: 0,
                created_ms: step.now_ms(),
                timeout_ms: (2 * self.latency_ms).clamp(MIN_FIRST_TIMEOUT_MS, MAX_FIRST_TIMEOUT_MS),
                sent_ms: 0,
                retry_ms: 0,
            });
            outstanding.submit_batch(step, uplink, self.spare_count);
        }
    }

    /// `is_certified` says whether the pending batch waits only for its archives.
    pub(super) fn advance(
        &mut self,
        step: &mut Step,
        chain: &mut Chain,
        uplink: &mut Uplink,
        batch_builder: &mut BatchBuilder,
        committed: &mut Committed<'_>,
        is_certified: bool,
    ) -> io::Result<()> {
        if step.state().outbox().pending().is_empty() {
            self.signed = None;
            if let Some(outstanding) = self.outstanding.take() {
                self.latency_ms = step.now_ms() - outstanding.created_ms;
            }
            if !is_chain_sealed(step)
                && catch_damage(resolve_cancellations(step, committed.history))?.is_ok()
            {
                chain.named_blocks.request_height(get_named_height(step));
                self.extend_chain(step, chain, uplink, batch_builder);
            }
        }
        let Some(pending) = step.state().outbox().pending().first() else { return Ok(()) };
        if self.signed.as_ref() != Some(&pending.header) {
            let permit = self.session.permit_header(self.signed.insert(pending.header.clone()));
            step.after_commit(Action::Sign(permit.expect("it is inherited or in the session")));
        }
        self.retry_batch(step, uplink, is_certified);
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
            let nonce = create_nonce(step).0.as_chunks().0[0];
            let header = get_tip(step, &[]).create_skip_header(SKIPPED_SEQUENCE_COUNT, nonce);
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

    fn retry_batch(&mut self, step: &mut Step, uplink: &mut Uplink, is_certified: bool) {
        let Some(outstanding) = &mut self.outstanding else { return };
        if uplink.gateway().is_none() || is_chain_sealed(step) && !is_certified {
            return;
        }
        if outstanding.sent_ms >= uplink.connected_ms() {
            if !step.poll_deadline(outstanding.retry_ms) {
                return;
            } else if outstanding.attempt_count > 1 {
                // A seal may have started, or the archives' keys may have changed.
                uplink.request_view(step);
                uplink.change_gateway(step);
            }
            if !outstanding.is_archived(step) {
                self.spare_count = self.spare_count.saturating_add(HOME_COUNT);
            }
        }
        outstanding.submit_batch(step, uplink, self.spare_count);
        let height = step.state().ledger().height;
        if outstanding.attempt_count > SEAL_ATTEMPT_COUNT
            && !is_certified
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
    fn is_archived(&self, step: &Step) -> bool {
        self.acknowledgers.len() >= get_required_ack_count(&step.membership)
    }

    fn submit_batch(&mut self, step: &mut Step, uplink: &Uplink, spare_count: usize) {
        if uplink.gateway().is_some() {
            let mut archives = list_archives(&step.membership, step.member);
            archives.truncate(HOME_COUNT.saturating_add(spare_count));
            archives.retain(|member| !self.acknowledgers.contains(member));
            let (request, is_retry) = (self.request.clone(), self.attempt_count > 0);
            uplink.send_message(step, LightMessage::Submit { request, archives, is_retry });
            let timeout_ms = step.rng.random_range(self.timeout_ms..self.timeout_ms * 3 / 2);
            self.timeout_ms = MAX_TIMEOUT_MS.min(2 * self.timeout_ms);
            (self.sent_ms, self.retry_ms) = (step.now_ms(), step.schedule(timeout_ms));
            self.attempt_count += 1;
        }
    }
}

fn get_named_height(step: &Step) -> u64 {
    let interval_ms = step.membership.config.genesis().parameters.block_interval_ms;
    let depth = NAMED_BLOCK_AGE_MS.div_ceil(interval_ms).max(NAMED_BLOCK_DEPTH);
    step.state().ledger().height.saturating_sub(depth)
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
        || !state.uncertified_revocations().is_empty()
        || !state.outbox().queue().is_empty() && has_released_payment()
}

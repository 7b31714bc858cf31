//! Stores what a pair's sole writer has committed for its clients at other members, before a client sees it.
//!
//! Such a write is on one disk. The answer that shows it waits for the certificate of a later header anyway, and that
//! batch usually pays a new payment. So a payment is copied only if it is still queued or pending by then, and again after
//! an approval or a release. Tokens and the alert are always copied. The copies are encrypted, and go to f + 1
//! members, up to [`MAX_HOLDER_COUNT`]. `queue_fetcher` gets them back after a rollback.
//!
//! A new node key voids the copies, and a new epoch may lack their holders. A member that has lost its disks has every
//! payer name a later block. In each case everything is copied again, which no answer waits for.

use std::collections::BTreeSet;
use std::iter::Peekable;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::AccountId;
use kupari_types::encoding::get_encoded_size;
use kupari_types::ledger::AccountStatus;

use super::cipher::{BackupPlaintext, encrypt_item};
use super::get_copy_count;
use super::transfers::Transfers;
use crate::api::{BalanceAlert, Credential, PaymentRequest, Token, TokenName};
use crate::feed::record::FeedRecord;
use crate::feed::state::queue_copies::{
    Change, CopyPosition, QueueCopyState, Setting, compute_base_key,
};
use crate::history::ReceiptCopy;
use crate::state::{MemberState, QueueIndex};
use crate::step::Step;

/// Stands for the queue where a copy names its payee.
pub(crate) const QUEUE_PAYEE: AccountId = AccountId::ISSUER;
/// A copy ends with the payment or the atomic group at which it reaches this size.
const COPY_BYTES: usize = 128 << 10;
/// The changes that are copied together end with the one at which they concern this many payments and settings.
const CHANGE_BATCH_SIZE: usize = 4_096;
const TOKENS_PER_COPY: usize = 64;
/// The interval between the rounds of copies that other members cause is this long, plus the time for its bytes.
const MIN_RECOPY_INTERVAL_MS: u64 = 60_000;
/// About 11 MB a day, which is a sixth of a holder's quota among 300 members.
const RECOPY_MS_PER_BYTE: u64 = 8;
const HOLDER_TIMEOUT_MS: u64 = 1_000;
/// Each holder multiplies the traffic, and the use of the quota that the copies share with those of receipts.
pub(super) const MAX_HOLDER_COUNT: usize = 16;

/// The plaintext of one copy.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct QueueCopy {
    /// Orders the member's copies.
    pub key: u64,
    /// The number of ids that had failed while `payments` were unfinished and `tokens` valid.
    pub failure_count: u64,
    /// The valid tokens of that time whose names have submitted, approved or released any of `payments`.
    pub authorizers: Vec<Credential>,
    /// In their order of acceptance.
    pub payments: Vec<PaymentRequest>,
    pub tokens: Vec<Token>,
    /// The alert, or its removal.
    pub alert: Option<Option<BalanceAlert>>,
    /// Whether it has returned under a replaced node key, whose thief may have created it.
    #[borsh(skip)]
    pub is_key_replaced: bool,
}

impl BackupPlaintext for QueueCopy {
    const ASSOCIATED_DATA: &[u8] = b"queue";
}

/// The committed tokens, which belong to a higher domain.
pub(crate) trait TokenSource {
    /// Returns the replicated tokens whose names `is_selected` accepts.
    fn select_tokens(&self, is_selected: impl Fn(&TokenName) -> bool) -> Vec<Token>;

    /// Returns [`QueueCopy::authorizers`].
    fn list_authorizers(&self, payments: &[PaymentRequest]) -> Vec<Credential>;
}

#[derive(Default)]
pub(crate) struct QueueCopier {
    /// Every unfinished payment and every change before it has a copy, or is on the sibling's disk.
    copied: CopyPosition,
    /// What `copied` becomes once `transfers` have finished.
    sent: CopyPosition,
    /// The same for [`QueueCopyState::recopy_range`].
    sent_recopy_range: Option<(QueueIndex, QueueIndex)>,
    /// Any member can have a later block named, so until then that starts no further round of copies.
    next_recopy_ms: u64,
    /// Whether this node has written alone while it could make no copies.
    has_uncopied_writes: bool,
    transfers: Transfers,
}

impl QueueCopier {
    /// Returns the position up to which answers may show payments and changes.
    pub fn get_copied_position(&self) -> CopyPosition {
        self.copied
    }

    pub fn handle_ack(&mut self, holder: AccountId, nonce: u64) {
        self.transfers.handle_ack(holder, nonce);
    }

    pub fn handle_refusal(&mut self, holder: AccountId, nonce: u64) {
        self.transfers.handle_refusal(holder, nonce);
    }

    pub fn handle_connected(&mut self, peer: AccountId) {
        self.transfers.handle_connected(peer);
    }

    /// Copies the `committed` payments and changes up to `required`, if this node `is_sole_writer`.
    pub fn advance(
        &mut self,
        step: &mut Step,
        committed: &MemberState,
        tokens: &impl TokenSource,
        is_sole_writer: bool,
        required: CopyPosition,
    ) {
        let (previous, recorded) = (self.copied, step.state().queue_copies().progress);
        let (mut state, end) = (recorded, committed.get_copy_position());
        let is_copying = is_sole_writer && is_enabled(step);
        if !is_copying || state.copied_index.is_none() {
            // The entries that were committed before this node wrote alone are on both disks.
            state.copied_change_count = state.copied_change_count.max(end.change_count);
        }
        if is_copying {
            let versions = (step.gate.key_version(), step.membership.epoch());
            let named_height = step.state().cut().get_block_height(step.member);
            if state.copied_index.is_none() {
                (state.versions, state.named_height) = (versions, named_height);
            }
            let needs_recopy = std::mem::take(&mut self.has_uncopied_writes)
                || state.versions != versions
                || state.named_height < named_height
                    && state.recopy_range.is_none()
                    && step.poll_deadline(self.next_recopy_ms);
            let queue_index = *state.copied_index.get_or_insert(end.queue_index);
            let stored = CopyPosition { queue_index, change_count: state.copied_change_count };
            if needs_recopy {
                state.recopy_range = Some((0, queue_index));
                (state.versions, state.named_height) = (versions, named_height);
                self.next_recopy_ms = step.now_ms() + MIN_RECOPY_INTERVAL_MS;
                self.transfers = Transfers::default();
            }
            if !self.is_transferring() {
                (self.copied, self.sent) = (stored, stored);
                self.sent_recopy_range = state.recopy_range;
            }
            self.transfers.holder_count = Some(get_holder_count(step));
            self.advance_transfers(step, committed, tokens, &mut state, required);
        } else {
            (state.copied_index, state.recopy_range) = (None, None);
            if self.copied != CopyPosition::UNBOUNDED {
                *self = Self { copied: CopyPosition::UNBOUNDED, ..Self::default() };
            }
            self.has_uncopied_writes = is_sole_writer;
        }
        match state == recorded {
            true => {}
            false if is_copying || recorded.copied_index.is_some() => {
                step.record(FeedRecord::SetQueueCopyState(state))
            }
            false => step.record_lazily(FeedRecord::SetQueueCopyState(state)),
        }
        if !previous.contains(required) && !previous.contains(self.copied) {
            step.wake_at(0);
        }
    }

    fn advance_transfers(
        &mut self,
        step: &mut Step,
        committed: &MemberState,
        tokens: &impl TokenSource,
        state: &mut QueueCopyState,
        required: CopyPosition,
    ) {
        loop {
            if self.is_transferring() {
                let deadline_ms = self.transfers.advance(step, HOLDER_TIMEOUT_MS);
                if self.is_transferring() {
                    return step.wake_at(deadline_ms);
                }
            }
            self.copied = self.sent;
            state.copied_index = Some(self.sent.queue_index);
            state.copied_change_count = self.sent.change_count;
            state.recopy_range = self.sent_recopy_range;
            // During a recovery the head may be old, so that a key could be reused.
            let is_recovering = step.state().recovery().is_some() || committed.recovery().is_some();
            let recopy_range = state.recopy_range.filter(|_| !is_recovering);
            let (transfers, last_key) = (&mut self.transfers, &mut state.last_key);
            let mut sender =
                CopySender { step, committed, tokens, transfers, last_key, byte_count: 0 };
            if !self.sent.contains(required) {
                sender.send_new_writes(&mut self.sent, required);
            } else if let Some((start, end)) = recopy_range {
                if start == 0 {
                    // An alert that has yet to return must not be superseded by the restored one.
                    let is_alert_current = state.fetch_key.is_none()
                        || committed.queue_copies().setting_keys.contains_key(&Setting::Alert);
                    sender.send_settings(|it| is_alert_current || *it != Setting::Alert);
                }
                let start = sender.send_range(start..end);
                self.sent_recopy_range = (start < end).then_some((start, end));
                self.next_recopy_ms += sender.byte_count * RECOPY_MS_PER_BYTE;
            } else {
                return;
            }
        }
    }

    fn is_transferring(&self) -> bool {
        self.transfers.find_first_sequence().is_some()
    }
}

/// Starts the transfers of copies of the `committed` state.
struct CopySender<'a, T> {
    step: &'a mut Step,
    committed: &'a MemberState,
    tokens: &'a T,
    transfers: &'a mut Transfers,
    last_key: &'a mut u64,
    byte_count: u64,
}

type QueuedRequest<'a> = (QueueIndex, &'a PaymentRequest);

impl<'a, T: TokenSource> CopySender<'a, T> {
    /// Sends the first changes and payments from `sent` to `required`, and raises `sent` past them.
    /// A token precedes its payments.
    fn send_new_writes(&mut self, sent: &mut CopyPosition, required: CopyPosition) {
        let log = self.committed.queue_copies();
        let (mut settings, mut indexes) = (BTreeSet::new(), BTreeSet::new());
        while sent.change_count < required.change_count
            && settings.len() + indexes.len() < CHANGE_BATCH_SIZE
        {
            match &log.changes[(sent.change_count - log.progress.copied_change_count) as usize] {
                Change::Setting(setting) => _ = settings.insert(setting),
                // The first copy of a later payment includes the change.
                Change::Payments(changed) => {
                    indexes.extend(changed.iter().copied().filter(|&it| it < sent.queue_index))
                }
            }
            sent.change_count += 1;
        }
        if !settings.is_empty() {
            self.send_settings(|setting| settings.contains(setting));
        }
        if let Some((&first, &last)) = indexes.first().zip(indexes.last()) {
            let unfinished = self.iter_unfinished(first..last + 1);
            let mut changed = unfinished.filter(|(index, _)| indexes.contains(index)).peekable();
            while changed.peek().is_some() {
                self.send_payments(&mut changed);
            }
        }
        if sent.change_count >= required.change_count && sent.queue_index < required.queue_index {
            sent.queue_index = self.send_range(sent.queue_index..required.queue_index);
        }
    }

    fn send_settings(&mut self, is_selected: impl Fn(&Setting) -> bool) {
        let tokens = self.tokens.select_tokens(|name| is_selected(&Setting::Token(name.clone())));
        for tokens in tokens.chunks(TOKENS_PER_COPY) {
            self.send_copy(QueueCopy { tokens: tokens.to_vec(), ..QueueCopy::default() });
        }
        if is_selected(&Setting::Alert) {
            let alert = Some(self.committed.balance_alert().map(|(alert, _)| alert));
            self.send_copy(QueueCopy { alert, ..QueueCopy::default() });
        }
    }

    /// Sends the first unfinished payments in `range`, and returns the index after them.
    fn send_range(&mut self, range: Range<QueueIndex>) -> QueueIndex {
        let mut unfinished = self.iter_unfinished(range.clone()).peekable();
        while unfinished.peek().is_some() {
            self.send_payments(&mut unfinished);
            if !self.transfers.has_room() {
                break;
            }
        }
        unfinished.next().map_or(range.end, |(index, _)| index)
    }

    /// Iterates over the queued and pending payments in `range`, in their order of acceptance.
    fn iter_unfinished(
        &self,
        range: Range<QueueIndex>,
    ) -> impl Iterator<Item = QueuedRequest<'a>> + use<'a, T> {
        let outbox = self.committed.outbox();
        let pending = outbox.iter_pending_payments().filter(|(index, _)| range.contains(index));
        let mut pending = Vec::from_iter(pending.map(|(index, payment)| (index, payment)));
        pending.sort_unstable_by_key(|(index, _)| **index);
        let (mut pending, mut queued) =
            (pending.into_iter().peekable(), outbox.queue().range(range).peekable());
        let unfinished = std::iter::from_fn(move || {
            let next_queued = queued.peek().map_or(QueueIndex::MAX, |(index, _)| **index);
            pending.next_if(|(index, _)| **index < next_queued).or_else(|| queued.next())
        });
        unfinished.map(|(&index, payment)| (index, &payment.request))
    }

    /// Sends one copy with the first of `requests`.
    fn send_payments(&mut self, requests: &mut Peekable<impl Iterator<Item = QueuedRequest<'a>>>) {
        let is_later_in_group =
            |request: &PaymentRequest| request.options.get_group().is_some_and(|it| it.index > 0);
        let (mut payments, mut byte_count) = (Vec::new(), 0);
        while let Some((_, request)) =
            requests.next_if(|(_, it)| byte_count < COPY_BYTES || is_later_in_group(it))
        {
            byte_count += get_encoded_size(request);
            payments.push(request.clone());
        }
        let authorizers = self.tokens.list_authorizers(&payments);
        self.send_copy(QueueCopy { authorizers, payments, ..QueueCopy::default() });
    }

    fn send_copy(&mut self, copy: QueueCopy) {
        let step = &mut *self.step;
        let key =
            compute_base_key(step.state().cut().get_index(step.member)).max(*self.last_key) + 1;
        *self.last_key = key;
        let copy = QueueCopy { key, failure_count: self.committed.get_failure_count(), ..copy };
        let ciphertext = encrypt_item(step, &copy);
        self.byte_count += ciphertext.len() as u64;
        let copy = ReceiptCopy { payee: QUEUE_PAYEE, next_sequence: key, ciphertext };
        // No settlement ever covers this sequence number, so the copy needs all of its holders.
        self.transfers.push_copies(step, u64::MAX, vec![copy]);
    }
}

/// Returns the number of members that store each copy. That many run whenever a header is certified.
pub(super) fn get_holder_count(step: &Step) -> usize {
    let committee = &step.membership.committee;
    let count = (committee.fault_tolerance() + 1).min(MAX_HOLDER_COUNT);
    count.min(committee.quorum_size() - 1).max(get_copy_count(step))
}

/// An account that is not active pays nothing any more, and other members may refuse its links.
fn is_enabled(step: &Step) -> bool {
    step.is_version_9_active()
        && get_copy_count(step) > 0
        && step.state().ledger().get_account(step.member).status == AccountStatus::Active
}

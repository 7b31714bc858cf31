//! Stores the payments that a pair's sole writer has accepted at other members, before a client sees them.
//!
//! Such a payment is on one disk. The answer that shows it waits for the certificate of a later header anyway, and
//! that batch usually pays it. So only what is still queued or pending by then is copied: encrypted, and to the holders
//! of receipts. `queue_fetcher` gets it back after a rollback.

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::AccountId;
use kupari_types::encoding::get_encoded_size;
use kupari_types::ledger::AccountStatus;

use super::cipher::{BackupPlaintext, encrypt_item};
use super::get_copy_count;
use super::transfers::Transfers;
use crate::api::{PaymentRequest, TokenName};
use crate::feed::record::FeedRecord;
use crate::feed::state::receipt_copies::QueueCopyState;
use crate::history::ReceiptCopy;
use crate::state::{MemberState, QueueIndex};
use crate::step::Step;

/// Stands for the queue where a copy names its payee.
pub(crate) const QUEUE_PAYEE: AccountId = AccountId::ISSUER;
/// A copy ends with the payment or the atomic group at which it reaches this size.
const COPY_BYTES: usize = 128 << 10;
/// A key starts with the index of the member's head, which every recovery raises. So a rollback reuses no key.
const KEY_COUNTER_BITS: u32 = 24;
const HOLDER_TIMEOUT_MS: u64 = 1_000;

/// The plaintext of one copy.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct QueueCopy {
    /// Orders the member's copies.
    pub key: u64,
    /// The number of ids that had failed while `payments` were unfinished.
    pub failure_count: u64,
    /// The tokens of configuration files at that time, which the nodes still have after a rollback.
    pub configured_tokens: Vec<TokenName>,
    /// In their order of acceptance.
    pub payments: Vec<PaymentRequest>,
}

impl BackupPlaintext for QueueCopy {
    const ASSOCIATED_DATA: &[u8] = b"queue";
}

#[derive(Default)]
pub(crate) struct QueueCopier {
    /// For [`QueueCopy::configured_tokens`].
    pub configured_tokens: Vec<TokenName>,
    /// Every queued or pending payment below this index has a copy, or is on the sibling's disk.
    copied_index: QueueIndex,
    /// What `copied_index` becomes once `transfers` have finished.
    sent_index: QueueIndex,
    transfers: Transfers,
}

impl QueueCopier {
    /// Returns the queue index below which answers may show payments.
    pub fn get_copied_index(&self) -> QueueIndex {
        self.copied_index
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

    /// Copies the `committed` payments below `required_index`, if this node `is_sole_writer`.
    pub fn advance(
        &mut self,
        step: &mut Step,
        committed: &MemberState,
        is_sole_writer: bool,
        required_index: QueueIndex,
    ) {
        let previous_index = self.copied_index;
        let mut state = step.state().receipt_copies().queue;
        if is_sole_writer && is_enabled(step) {
            // The entries that were committed before this node wrote alone are on both disks.
            let stored_index =
                *state.copied_index.get_or_insert(committed.outbox().next_queue_index());
            if self.copied_index == QueueIndex::MAX || self.sent_index < stored_index {
                (self.copied_index, self.sent_index) = (stored_index, stored_index);
            }
            self.advance_transfers(step, committed, &mut state, required_index);
        } else {
            state.copied_index = None;
            if self.copied_index != QueueIndex::MAX {
                *self = Self { copied_index: QueueIndex::MAX, ..Self::default() };
            }
        }
        if state != step.state().receipt_copies().queue {
            step.record(FeedRecord::SetQueueCopyState(state));
        }
        if previous_index < required_index && previous_index < self.copied_index {
            step.wake_at(0);
        }
    }

    fn advance_transfers(
        &mut self,
        step: &mut Step,
        committed: &MemberState,
        state: &mut QueueCopyState,
        required_index: QueueIndex,
    ) {
        loop {
            if self.is_transferring() {
                let deadline_ms = self.transfers.advance(step, HOLDER_TIMEOUT_MS);
                if self.is_transferring() {
                    return step.wake_at(deadline_ms);
                }
                state.copied_index = Some(self.sent_index);
            }
            self.copied_index = self.sent_index;
            if required_index <= self.sent_index {
                return;
            }
            self.send_copies(step, committed, state, required_index);
        }
    }

    fn is_transferring(&self) -> bool {
        self.transfers.find_first_sequence().is_some()
    }

    /// Starts the transfers of the first payments from `sent_index` to `end_index`, and raises `sent_index` past them.
    fn send_copies(
        &mut self,
        step: &mut Step,
        committed: &MemberState,
        state: &mut QueueCopyState,
        end_index: QueueIndex,
    ) {
        let (outbox, range) = (committed.outbox(), self.sent_index..end_index);
        let pending = outbox.iter_pending_payments().filter(|(index, _)| range.contains(index));
        let mut pending = Vec::from_iter(pending.map(|(index, payment)| (index, payment)));
        pending.sort_unstable_by_key(|(index, _)| **index);
        let (mut pending, mut queued) =
            (pending.into_iter().peekable(), outbox.queue().range(range).peekable());
        let mut unfinished = std::iter::from_fn(|| {
            let next_queued = queued.peek().map_or(QueueIndex::MAX, |(index, _)| **index);
            pending.next_if(|(index, _)| **index < next_queued).or_else(|| queued.next())
        })
        .peekable();

        let is_later_in_group =
            |request: &PaymentRequest| request.options.get_group().is_some_and(|it| it.index > 0);
        while self.transfers.has_room() && unfinished.peek().is_some() {
            let (mut payments, mut byte_count) = (Vec::new(), 0);
            while let Some((_, payment)) = unfinished
                .next_if(|(_, it)| byte_count < COPY_BYTES || is_later_in_group(&it.request))
            {
                byte_count += get_encoded_size(&payment.request);
                payments.push(payment.request.clone());
            }
            state.last_key =
                state.last_key.max(step.state().cut().get_index(step.member) << KEY_COUNTER_BITS)
                    + 1;
            let copy = QueueCopy {
                key: state.last_key,
                failure_count: committed.get_failure_count(),
                configured_tokens: self.configured_tokens.clone(),
                payments,
            };
            let ciphertext = encrypt_item(step, &copy);
            let copy = ReceiptCopy { payee: QUEUE_PAYEE, next_sequence: copy.key, ciphertext };
            // No settlement ever covers this sequence number, so the copy needs all of its holders.
            self.transfers.push_copies(step, u64::MAX, vec![copy]);
        }
        self.sent_index = unfinished.next().map_or(end_index, |(index, _)| *index);
    }
}

/// An account that is not active pays nothing any more, and other members may refuse its links.
fn is_enabled(step: &Step) -> bool {
    step.is_version_9_active()
        && get_copy_count(step) > 0
        && step.state().ledger().get_account(step.member).status == AccountStatus::Active
}

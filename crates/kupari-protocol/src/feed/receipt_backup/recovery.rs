//! Fetches the member's backed-up receipts after it has lost payments with its disks.

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use kupari_types::{AccountId, MemberSet, Receipt};

use super::{BackupBody, BackupItem};
use crate::history::forgotten::{UncertifiedReceipt, list_forgotten_heads};
use crate::history::{HistoryStore, catch_damage};
use crate::message::Direction::Outgoing;
use crate::message::FeedMessage;
use crate::payments::failure_backup::{is_successor, iter_successors};
use crate::step::Step;
use crate::step::cipher::Cipher;

const QUERY_TIMEOUT_MS: u64 = 2_000;
/// How often pending receipts are compared with the heads that the recovery has kept.
const SCAN_INTERVAL_MS: u64 = 50;

/// A payee, its total before a batch, and that batch's index.
type Key = (AccountId, u64, u64);

#[derive(Default)]
pub(crate) struct RecoveredReceipts {
    /// The member's head index when its outgoing coverage was last compared with the cut.
    checked_index: Option<u64>,
    /// Whether the member's chain pays an account more than its history shows.
    is_active: bool,
    answered_replicas: MemberSet,
    next_query_ms: u64,
    next_scan_ms: u64,
    pending: BTreeMap<Key, UncertifiedReceipt>,
    saved: BTreeMap<Key, Receipt>,
}

impl RecoveredReceipts {
    /// Takes the first answer of each successor. Its items are authenticated by the member's own key.
    pub fn handle_backup(&mut self, step: &mut Step, replica: AccountId, items: &[Bytes]) {
        let is_successor = is_successor(&step.membership, replica, step.member);
        if !self.is_active || !is_successor || !self.answered_replicas.insert(replica) {
            return;
        }
        for BackupItem { payee, total_before, body } in items.iter().map_while(|item| {
            step.secrets.iter().rev().find_map(|&secret| Cipher(secret).decrypt_value(item))
        }) {
            match body {
                BackupBody::Saved(receipt) => {
                    self.saved
                        .insert((payee, total_before, receipt.certified.header.index), receipt);
                }
                BackupBody::Pending(receipt) => {
                    self.pending.insert((payee, total_before, receipt.header.index), receipt);
                }
            }
        }
        self.next_scan_ms = 0;
    }

    pub fn advance(&mut self, step: &mut Step, history: &mut dyn HistoryStore) -> io::Result<()> {
        let index = Some(step.state().cut().get_index(step.member));
        let is_new_head = std::mem::replace(&mut self.checked_index, index) != index;
        if !(is_new_head || self.is_active && step.poll_deadline(self.next_scan_ms)) {
            return Ok(());
        }
        let state = step.state();
        let is_uncovered = |payee| state.get_uncovered_amount(Outgoing, payee) > 0;
        if !step.membership.registry.accounts().any(is_uncovered) {
            *self = Self { checked_index: index, ..Self::default() };
            return Ok(());
        }
        (self.is_active, self.next_scan_ms) = (true, step.schedule(SCAN_INTERVAL_MS));
        if self.next_query_ms <= step.now_ms() {
            self.next_query_ms = step.now_ms() + QUERY_TIMEOUT_MS;
            for peer in Vec::from_iter(iter_successors(&step.membership, step.member)) {
                if !self.answered_replicas.contains(peer) {
                    step.send(peer, FeedMessage::ReceiptBackupQuery);
                }
            }
        }
        self.complete_pending_receipts(step, history)
    }

    /// Repeats the query if `peer` has not answered it.
    pub fn handle_connected(&mut self, step: &mut Step, peer: AccountId) {
        if self.is_active
            && !self.answered_replicas.contains(peer)
            && is_successor(&step.membership, peer, step.member)
        {
            step.send(peer, FeedMessage::ReceiptBackupQuery);
        }
    }

    /// Adds the certificate to each pending receipt that is the next one of its payee.
    fn complete_pending_receipts(
        &mut self,
        step: &Step,
        history: &mut dyn HistoryStore,
    ) -> io::Result<()> {
        for (&key @ (payee, total_before, _), pending) in &self.pending {
            if total_before == step.state().get_coverage(Outgoing, payee).total
                && !self.saved.contains_key(&key)
                && let Ok(heads) =
                    catch_damage(list_forgotten_heads(history, pending.header.first_sequence, 1))?
                && let Some(head) = heads.first()
                && let Some(receipt) = pending.clone().complete_with_head(head, payee)
            {
                self.saved.insert(key, receipt);
            }
        }
        Ok(())
    }

    /// Removes the certified receipt that directly follows the recovered payments to `payee`.
    pub fn take_next_receipt(&mut self, step: &Step, payee: AccountId) -> Option<Receipt> {
        let (state, coverage) = (step.state(), step.state().get_coverage(Outgoing, payee));
        let candidates =
            self.saved.range((payee, coverage.total, 0)..=(payee, coverage.total, u64::MAX));
        // If a seal has omitted a batch, a later one has the same total before it.
        let (&key, _) = candidates.rev().find(|(_, receipt)| {
            let header = &receipt.certified.header;
            receipt.get_sequences().start >= coverage.next_sequence
                && header.index <= state.cut().get_index(step.member)
                && receipt.compute_amount() <= state.get_uncovered_amount(Outgoing, payee).into()
        })?;
        self.saved.remove(&key)
    }
}

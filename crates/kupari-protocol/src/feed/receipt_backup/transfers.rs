//! Sends encrypted receipts to other members until enough of them have stored each.
//!
//! The nearest reachable successors get them first. A member that refuses or is slow becomes the last choice, and
//! nothing that it sends undoes that. Each timeout doubles the number of further receivers, up to the whole committee.
//!
//! A member without a quorum can still settle, and may then reach too few holders. A settled batch therefore needs
//! only one, like a payee's acknowledgement, once every other reachable member has missed a timeout.

use std::collections::BTreeMap;

use kupari_types::{AccountId, MemberSet};
use rand::RngExt;

use super::copy_store::count_quota_bytes;
use super::get_copy_count;
use crate::history::ReceiptCopy;
use crate::message::{FeedMessage, MAX_COPY_COUNT};
use crate::payments::failure_backup::iter_members_after;
use crate::step::Step;

/// A transfer ends with the copy at which it reaches this size.
const TRANSFER_BYTES: usize = 256 << 10;
/// No further transfer starts while those that are under way have this size for each three holders.
const MAX_ACTIVE_BYTES: usize = 2 << 20;
/// A timeout is longer by the time that the active transfers take at this rate.
const MIN_BYTES_PER_MS: usize = 128;
/// The least time before a member gets a transfer again. It would store it twice.
const RESEND_DELAY_MS: u64 = 3_000;

/// A member whose answer to a transfer is awaited.
struct Receiver {
    peer: AccountId,
    /// From then on it counts as slow. Unlike `deadline_ms`, this does not grow with the transfers that it holds up.
    slow_ms: u64,
    /// From then on other members get the transfer.
    deadline_ms: u64,
}

#[derive(Default)]
struct Transfer {
    /// The first sequence number of the batch that the copies are from.
    first_sequence: u64,
    copies: Vec<ReceiptCopy>,
    holders: MemberSet,
    receivers: Vec<Receiver>,
    /// The members that have missed their deadlines, with those.
    late_receivers: BTreeMap<AccountId, u64>,
    /// The members that have ever missed a deadline, even if they are receivers again.
    failed_receivers: MemberSet,
}

#[derive(Default)]
pub(super) struct Transfers {
    /// The number of holders that each transfer needs, unless it is that of a receipt.
    pub holder_count: Option<usize>,
    /// By nonce, which increases.
    transfers: BTreeMap<u64, Transfer>,
    next_nonce: Option<u64>,
    active_bytes: usize,
    /// By member, when it was last slow or late.
    penalties_ms: BTreeMap<AccountId, u64>,
}

impl Transfers {
    pub fn has_room(&self) -> bool {
        self.active_bytes < MAX_ACTIVE_BYTES / self.holder_count.unwrap_or(1).div_ceil(3).max(1)
    }

    /// Returns the lowest `first_sequence` of an unfinished transfer.
    pub fn find_first_sequence(&self) -> Option<u64> {
        self.transfers.values().map(|transfer| transfer.first_sequence).min()
    }

    pub fn push_copies(&mut self, step: &mut Step, first_sequence: u64, copies: Vec<ReceiptCopy>) {
        let mut copies = copies.into_iter().peekable();
        while copies.peek().is_some() {
            let (mut chunk, mut byte_count) = (Vec::new(), 0);
            while let Some(copy) =
                copies.next_if(|_| byte_count < TRANSFER_BYTES && chunk.len() < MAX_COPY_COUNT)
            {
                byte_count += copy.ciphertext.len();
                chunk.push(copy);
            }
            self.active_bytes += count_quota_bytes(&chunk);
            // An answer to an earlier leader must not count.
            let nonce = self.next_nonce.get_or_insert_with(|| step.rng.random::<u64>() >> 1);
            *nonce += 1;
            let transfer = Transfer { first_sequence, copies: chunk, ..Transfer::default() };
            self.transfers.insert(*nonce, transfer);
        }
    }

    pub fn handle_connected(&mut self, peer: AccountId) {
        self.transfers.values_mut().for_each(|transfer| _ = transfer.late_receivers.remove(&peer));
    }

    pub fn handle_ack(&mut self, peer: AccountId, nonce: u64) {
        if let Some(transfer) = self.transfers.get_mut(&nonce)
            && (transfer.receivers.extract_if(.., |it| it.peer == peer).next().is_some()
                || transfer.late_receivers.remove(&peer).is_some())
        {
            transfer.holders.insert(peer);
        }
    }

    /// Ends the wait for `peer`, whose quota is used up, as a timeout would.
    pub fn handle_refusal(&mut self, peer: AccountId, nonce: u64) {
        let receivers = self.transfers.get_mut(&nonce).into_iter().flat_map(|it| &mut it.receivers);
        receivers.filter(|it| it.peer == peer).for_each(|it| it.deadline_ms = 0);
    }

    /// Ends the transfers that enough members have stored, and sends the others on. Returns the next deadline.
    pub fn advance(&mut self, step: &mut Step, timeout_ms: u64) -> u64 {
        let copy_count = self.holder_count.unwrap_or_else(|| get_copy_count(step));
        let now_ms = step.now_ms();
        for (_, finished) in self.transfers.extract_if(.., |_, it| it.is_finished(step, copy_count))
        {
            self.active_bytes -= count_quota_bytes(&finished.copies);
        }
        let slow_ms = now_ms + timeout_ms;
        let deadline_ms = slow_ms + (copy_count * self.active_bytes / MIN_BYTES_PER_MS) as u64;
        let mut next_deadline_ms = u64::MAX;
        for (&nonce, transfer) in &mut self.transfers {
            for receiver in transfer.receivers.iter_mut().filter(|it| it.slow_ms <= now_ms) {
                receiver.slow_ms = u64::MAX;
                self.penalties_ms.insert(receiver.peer, now_ms);
            }
            let is_late =
                |it: &mut Receiver| it.deadline_ms <= now_ms || !step.peers.is_connected(it.peer);
            for Receiver { peer, .. } in transfer.receivers.extract_if(.., is_late) {
                transfer.late_receivers.insert(peer, now_ms);
                transfer.failed_receivers.insert(peer);
                self.penalties_ms.insert(peer, now_ms);
            }
            let missing_count = copy_count - transfer.holders.len();
            if transfer.receivers.len() < missing_count {
                let count =
                    (missing_count - transfer.receivers.len()).max(transfer.late_receivers.len());
                for peer in
                    transfer.select_receivers(step, &self.penalties_ms).into_iter().take(count)
                {
                    transfer.late_receivers.remove(&peer);
                    transfer.receivers.push(Receiver { peer, slow_ms, deadline_ms });
                    step.send(
                        peer,
                        FeedMessage::StoreReceiptCopies { nonce, copies: transfer.copies.clone() },
                    );
                }
            }
            let deadlines = transfer.receivers.iter().map(|it| it.slow_ms.min(it.deadline_ms));
            next_deadline_ms =
                deadlines.fold(next_deadline_ms, u64::min).min(now_ms + RESEND_DELAY_MS);
        }
        next_deadline_ms
    }
}

impl Transfer {
    fn is_finished(&self, step: &Step, copy_count: usize) -> bool {
        let is_candidate = |peer| {
            step.peers.is_reachable(peer, step.now_ms())
                && !self.holders.contains(peer)
                && !self.failed_receivers.contains(peer)
        };
        self.holders.len() >= copy_count
            || !self.holders.is_empty()
                && self.first_sequence
                    < step.state().statements().get_settled_next_sequence(step.member)
                && !iter_members_after(&step.membership, step.member).any(is_candidate)
    }

    /// Returns the members that may get the transfer now, best first.
    fn select_receivers(
        &self,
        step: &Step,
        penalties_ms: &BTreeMap<AccountId, u64>,
    ) -> Vec<AccountId> {
        let now_ms = step.now_ms();
        let mut peers =
            Vec::from_iter(iter_members_after(&step.membership, step.member).filter(|&peer| {
                step.peers.is_reachable(peer, now_ms)
                    && !self.holders.contains(peer)
                    && self.receivers.iter().all(|it| it.peer != peer)
                    && self
                        .late_receivers
                        .get(&peer)
                        .is_none_or(|late_ms| late_ms + RESEND_DELAY_MS <= now_ms)
            }));
        peers.sort_by_key(|peer| (self.late_receivers.get(peer), penalties_ms.get(peer)));
        peers
    }
}

#[cfg(test)]
mod tests {
    use kupari_types::testing::TestNetwork;

    use super::*;
    use crate::{Effect, PeerMessage};

    const TIMEOUT_MS: u64 = 400;

    /// Starts a transfer whose deadline is seconds after `TIMEOUT_MS`. Returns its receivers and its nonce.
    fn start_transfer(step: &mut Step, transfers: &mut Transfers) -> (Vec<u32>, u64) {
        let ciphertext = vec![0; TRANSFER_BYTES].into();
        let copy = ReceiptCopy { payee: AccountId(9), next_sequence: 1, ciphertext };
        transfers.push_copies(step, 0, vec![copy]);
        transfers.advance(step, TIMEOUT_MS);
        let get_receiver = |effect| match effect {
            Effect::SendPeer { to, message: PeerMessage::Feed(_) } => Some(to.0),
            _ => None,
        };
        (step.effects.drain(..).filter_map(get_receiver).collect(), transfers.next_nonce.unwrap())
    }

    #[test]
    fn slow_holders_stay_the_last_choice_whatever_they_send() {
        let mut step = Step::from_test_network(&TestNetwork::new(10, 0));
        (1..9).for_each(|peer| step.peers.set_connected(AccountId(peer), true));
        let mut transfers = Transfers::default();
        for expected in [[1, 2, 3], [4, 5, 6], [7, 8, 1], [2, 3, 4]] {
            let (receivers, nonce) = start_transfer(&mut step, &mut transfers);
            assert_eq!(receivers, expected);
            step.now.monotonic_ms = transfers.advance(&mut step, TIMEOUT_MS);
            transfers.advance(&mut step, TIMEOUT_MS);
            for peer in receivers.into_iter().map(AccountId) {
                transfers.handle_ack(peer, nonce);
                transfers.handle_ack(peer, 0);
                transfers.handle_connected(peer);
            }
        }
    }
}

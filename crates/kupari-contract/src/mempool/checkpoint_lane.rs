//! The queue of checkpoints, served least recently served member first.
//!
//! A checkpoint cannot be split, because cyclic payments can make every part of a cut insolvent.
//! So members take turns, instead of getting a share of each block's bytes. In a large network,
//! locks are much smaller than a checkpoint, so a turn that starts with locks lasts for several.

#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::mem::discriminant;

use kupari_types::ledger::{LIGHT_WINDOW, LedgerView, Transaction};
use kupari_types::{AccountId, CutEntry, Digest, MAX_LOCKED_HEADERS, Membership};

use crate::limits::{
    CHECKPOINT_LANE_BYTES, CHECKPOINT_LANE_WORK, HEAD_WORK, QUEUED_CHECKPOINTS_PER_MEMBER,
};
use crate::{AdmissionError, AuthenticatedTransaction, Limits};

/// What is left of the lane in one block.
pub(super) struct LaneBudget {
    free_bytes: usize,
    free_work: usize,
}

impl LaneBudget {
    pub(super) fn new() -> Self {
        Self { free_bytes: CHECKPOINT_LANE_BYTES, free_work: CHECKPOINT_LANE_WORK }
    }

    /// Returns whether there was room.
    pub(super) fn take(&mut self, byte_count: usize, work: usize) -> bool {
        let has_room = byte_count <= self.free_bytes && work <= self.free_work;
        if has_room {
            (self.free_bytes, self.free_work) =
                (self.free_bytes - byte_count, self.free_work - work);
        }
        has_room
    }
}

pub(super) struct CheckpointLane {
    senders: Vec<SenderQueue>,
    served_count: u64,
    max_queued_count: usize,
    locks_per_turn: usize,
}

#[derive(Clone, Default)]
struct SenderQueue {
    checkpoints: VecDeque<AuthenticatedTransaction>,
    /// `served_count` after this member's latest turn, or 0.
    last_turn: u64,
    /// The number of locks that the latest turn has had, and the `last_turn` before it, if it has room for more.
    open_turn: Option<(usize, u64)>,
}

impl SenderQueue {
    /// Returns the rank of the oldest queued transaction. The lowest is served first.
    fn get_rank(&self) -> u64 {
        self.find_continued_turn().map_or(self.last_turn, |(_, rank)| rank)
    }

    fn find_continued_turn(&self) -> Option<(usize, u64)> {
        self.open_turn.filter(|_| self.starts_with_locks())
    }

    fn starts_with_locks(&self) -> bool {
        let transaction = self.checkpoints.front().map(|queued| &queued.signed.transaction);
        matches!(transaction, Some(Transaction::SubmitLocks { .. }))
    }

    /// Removes the oldest transaction, which is the lane's number `served_count`.
    fn take_turn(
        &mut self,
        served_count: u64,
        locks_per_turn: usize,
    ) -> Option<AuthenticatedTransaction> {
        let (lock_count, rank) = self.find_continued_turn().unwrap_or((0, self.last_turn));
        self.open_turn = (self.starts_with_locks() && lock_count + 1 < locks_per_turn)
            .then_some((lock_count + 1, rank));
        self.last_turn = served_count;
        self.checkpoints.pop_front()
    }

    /// Each kind has its own quota. Byzantine payers decide how many locks an honest member
    /// submits, so locks must not keep its checkpoints or reports out.
    fn has_room(&self, transaction: &Transaction) -> bool {
        let quota = match transaction {
            Transaction::SubmitCheckpoint { .. } => QUEUED_CHECKPOINTS_PER_MEMBER,
            _ => 1,
        };
        let kinds = self.checkpoints.iter().map(|queued| discriminant(&queued.signed.transaction));
        kinds.filter(|&kind| kind == discriminant(transaction)).count() < quota
    }
}

impl CheckpointLane {
    pub(super) fn new(membership: &Membership) -> Self {
        let limits = Limits::from_membership(membership);
        Self {
            senders: vec![SenderQueue::default(); membership.registry.account_count()],
            served_count: 0,
            max_queued_count: limits.max_queued_checkpoints,
            locks_per_turn: limits.locks_per_turn,
        }
    }

    pub(super) fn add_accounts(&mut self, membership: &Membership) {
        let limits = Limits::from_membership(membership);
        self.senders.resize(membership.registry.account_count(), SenderQueue::default());
        (self.max_queued_count, self.locks_per_turn) =
            (limits.max_queued_checkpoints, limits.locks_per_turn);
    }

    /// Queues `checkpoint`. In a full lane it displaces the checkpoint that would be served last,
    /// whose id is returned, so filling the lane delays nobody whose turn is earlier.
    pub(super) fn push(
        &mut self,
        sender: AccountId,
        checkpoint: AuthenticatedTransaction,
    ) -> Result<Option<Digest>, AdmissionError> {
        if !self.senders[sender.index()].has_room(&checkpoint.signed.transaction) {
            return Err(AdmissionError::QuotaExceeded);
        }
        let id = checkpoint.id;
        self.senders[sender.index()].checkpoints.push_back(checkpoint);
        let queued_count: usize = self.senders.iter().map(|queue| queue.checkpoints.len()).sum();
        if queued_count <= self.max_queued_count {
            return Ok(None);
        }
        let last =
            self.senders.iter_mut().max_by_key(|queue| (queue.checkpoints.len(), queue.get_rank()));
        match last.and_then(|sender| sender.checkpoints.pop_back()) {
            Some(evicted) if evicted.id != id => Ok(Some(evicted.id)),
            _ => Err(AdmissionError::QuotaExceeded),
        }
    }

    /// Removes and returns the checkpoints of the block after `view`. One that does not fit keeps
    /// its turn, and the first [`Limits::checkpoints_per_block`] turns always fit.
    pub(super) fn select_transactions(
        &mut self,
        view: &LedgerView,
        budget: &mut LaneBudget,
    ) -> Vec<AuthenticatedTransaction> {
        let mut selection = Vec::new();
        for _ in 0..QUEUED_CHECKPOINTS_PER_MEMBER {
            let mut senders: Vec<_> = self.senders.iter_mut().collect();
            senders.sort_by_key(|sender| sender.get_rank());
            for sender in senders {
                let Some(checkpoint) = sender.checkpoints.front() else { continue };
                let work = estimate_work(checkpoint, view);
                // Without work it has no effect, and so will not be in the block.
                let byte_count = if work == 0 { 0 } else { checkpoint.byte_count };
                if budget.take(byte_count, work) {
                    self.served_count += 1;
                    selection.extend(sender.take_turn(self.served_count, self.locks_per_turn));
                }
            }
        }
        selection
    }
}

/// Bounds the work of executing `checkpoint` after `view`, whether or not it is valid.
fn estimate_work(checkpoint: &AuthenticatedTransaction, view: &LedgerView) -> usize {
    let entries = match &checkpoint.signed.transaction {
        Transaction::SubmitCheckpoint { entries, .. } => entries,
        Transaction::ReportHandover { requests, .. } => return 1 + requests.len(),
        Transaction::SubmitLightLocks(submissions) => {
            return submissions.len() * (HEAD_WORK + 1 + LIGHT_WINDOW);
        }
        // It has overflowed from the seal lane, and has at most one head.
        _ => return HEAD_WORK + MAX_LOCKED_HEADERS,
    };
    let is_ahead = |entry: &&CutEntry| {
        entry.head.header().index > view.get_account(entry.payer()).accepted_index
    };
    entries.iter().filter(is_ahead).count() * HEAD_WORK
}

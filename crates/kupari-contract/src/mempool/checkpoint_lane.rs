//! The queue of checkpoints, served least recently served member first.
//!
//! A checkpoint cannot be split, because cyclic payments can make every part of a cut insolvent.
//! So members take turns, instead of getting a share of each block's bytes.

use std::collections::VecDeque;
use std::mem::discriminant;

use kupari_types::ledger::{LedgerView, Transaction};
use kupari_types::{Committee, CutEntry, Digest, MAX_LOCKED_HEADERS, MemberId};

use crate::limits::{
    CHECKPOINT_LANE_BYTES, CHECKPOINT_LANE_WORK, HEAD_WORK, QUEUED_CHECKPOINTS_PER_MEMBER,
};
use crate::{AdmissionError, AuthenticatedTransaction, Limits};

pub(super) struct CheckpointLane {
    senders: Vec<SenderQueue>,
    served_count: u64,
    max_queued_count: usize,
}

#[derive(Clone, Default)]
struct SenderQueue {
    checkpoints: VecDeque<AuthenticatedTransaction>,
    /// `served_count` after this member's latest turn, or 0.
    last_turn: u64,
}

impl SenderQueue {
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
    pub(super) fn new(committee: &Committee) -> Self {
        Self {
            senders: vec![SenderQueue::default(); committee.member_count()],
            served_count: 0,
            max_queued_count: Limits::from_committee(committee).max_queued_checkpoints,
        }
    }

    /// Queues `checkpoint`. In a full lane it displaces the checkpoint that would be served last,
    /// whose id is returned, so filling the lane delays nobody whose turn is earlier.
    pub(super) fn push(
        &mut self,
        sender: MemberId,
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
            self.senders.iter_mut().max_by_key(|queue| (queue.checkpoints.len(), queue.last_turn));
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
    ) -> Vec<AuthenticatedTransaction> {
        let mut selection = Vec::new();
        let (mut free_bytes, mut free_work) = (CHECKPOINT_LANE_BYTES, CHECKPOINT_LANE_WORK);
        for _ in 0..QUEUED_CHECKPOINTS_PER_MEMBER {
            let mut senders: Vec<_> = self.senders.iter_mut().collect();
            senders.sort_by_key(|sender| sender.last_turn);
            for sender in senders {
                let Some(checkpoint) = sender.checkpoints.front() else { continue };
                let work = estimate_work(checkpoint, view);
                // Without work it has no effect, and so will not be in the block.
                let byte_count = if work == 0 { 0 } else { checkpoint.byte_count };
                if byte_count <= free_bytes && work <= free_work {
                    (free_bytes, free_work) = (free_bytes - byte_count, free_work - work);
                    self.served_count += 1;
                    sender.last_turn = self.served_count;
                    selection.extend(sender.checkpoints.pop_front());
                }
            }
        }
        selection
    }
}

/// Bounds the work of executing `checkpoint` after `view`, whether or not it is valid.
fn estimate_work(checkpoint: &AuthenticatedTransaction, view: &LedgerView) -> usize {
    let Transaction::SubmitCheckpoint { entries, .. } = &checkpoint.signed.transaction else {
        // It has overflowed from the seal lane, and has at most one head.
        return HEAD_WORK + MAX_LOCKED_HEADERS;
    };
    let is_ahead = |entry: &&CutEntry| {
        entry.head.header().index > view.get_account(entry.payer()).accepted_index
    };
    entries.iter().filter(is_ahead).count() * HEAD_WORK
}

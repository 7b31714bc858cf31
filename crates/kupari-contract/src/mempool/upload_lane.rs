//! The checkpoints that exceed one transaction.
//!
//! An upload waits here until it is complete, so a slow or silent sender delays nobody. Then consecutive blocks
//! publish its parts. The order is self-clocked fair queueing by parts: while an upload waits, every other sender
//! gets at most as many parts as it has, besides the upload that runs.

use std::collections::{BTreeMap, VecDeque};

use kupari_types::ledger::api::{Outcome, TransactionStatus};
use kupari_types::ledger::{CheckpointPart, LedgerView, Transaction};
use kupari_types::{AccountId, CutEntry, Digest};

use super::checkpoint_lane::LaneBudget;
use crate::checkpoint_parts::WorkCounter;
use crate::limits::QUEUED_CHECKPOINTS_PER_MEMBER;
use crate::{AdmissionError, AuthenticatedTransaction, MAX_BULK_BYTES, MAX_PART_COUNT};

/// The encoded size of all uploads together.
const MAX_QUEUED_BYTES: usize = MAX_PART_COUNT as usize * MAX_BULK_BYTES;
/// An upload that is still incomplete this long after its first part is dropped, and uses up its sender's turn.
const TIMEOUT_MS: u64 = 600_000;

struct Upload {
    sender: AccountId,
    id: Digest,
    part_count: usize,
    /// The time of the latest block when the first part arrived.
    start_ms: u64,
    /// The virtual time at which it would finish. The lowest is served first.
    rank: u64,
    parts: VecDeque<AuthenticatedTransaction>,
}

impl Upload {
    fn count_bytes(&self) -> usize {
        self.parts.iter().map(|part| part.byte_count).sum()
    }

    fn is_complete(&self) -> bool {
        self.parts.len() == self.part_count
    }

    fn iter_ids(&self) -> impl Iterator<Item = Digest> {
        self.parts.iter().map(|part| part.id)
    }

    /// Returns whether the accepted cut of `view` has all of it.
    fn is_stale(&self, view: &LedgerView) -> bool {
        self.parts.iter().all(|part| iter_new_entries(part, view).next().is_none())
    }
}

fn iter_new_entries<'a>(
    part: &'a AuthenticatedTransaction,
    view: &'a LedgerView,
) -> impl Iterator<Item = &'a CutEntry> {
    let entries = match &part.signed.transaction {
        Transaction::UploadCheckpoint(part) => &part.entries[..],
        _ => &[],
    };
    entries.iter().filter(|it| it.head.header().index > view.get_account(it.payer()).accepted_index)
}

#[derive(Default)]
pub(super) struct UploadLane {
    /// In order of arrival.
    waiting: Vec<Upload>,
    /// The unpublished parts of the upload whose turn it is.
    running: VecDeque<AuthenticatedTransaction>,
    /// The ids of its parts in the latest selection.
    selected_ids: Vec<Digest>,
    /// By sender, the rank of its latest upload that has run or timed out.
    last_ranks: BTreeMap<AccountId, u64>,
    /// The highest rank that has run.
    virtual_time: u64,
    /// The parts that no block will execute. The mempool forgets them.
    pub(super) dropped_ids: Vec<Digest>,
}

impl UploadLane {
    /// Queues `transaction`, which carries `part`. In a full lane it displaces the uploads that would be served last.
    pub(super) fn push(
        &mut self,
        view: &LedgerView,
        sender: AccountId,
        transaction: AuthenticatedTransaction,
    ) -> Result<(), AdmissionError> {
        let Transaction::UploadCheckpoint(CheckpointPart { upload_id, index, count, .. }) =
            transaction.signed.transaction
        else {
            return Err(AdmissionError::MalformedPart);
        };
        let is_same = |upload: &Upload| (upload.sender, upload.id) == (sender, upload_id);
        let own_count = self.waiting.iter().filter(|upload| upload.sender == sender).count();
        if index == 0
            && own_count < QUEUED_CHECKPOINTS_PER_MEMBER
            && !self.waiting.iter().any(is_same)
        {
            let (part_count, start_ms) = (count.into(), view.time_ms);
            let own_ranks = self.waiting.iter().filter(|it| it.sender == sender).map(|it| it.rank);
            let rank = own_ranks
                .chain(self.last_ranks.get(&sender).copied())
                .fold(self.virtual_time, u64::max)
                + u64::from(count);
            self.waiting.push(Upload {
                sender,
                id: upload_id,
                part_count,
                start_ms,
                rank,
                parts: VecDeque::new(),
            });
        }
        let upload = self.waiting.iter_mut().find(|upload| is_same(upload));
        match upload.filter(|upload| upload.part_count == count.into()) {
            Some(upload) if upload.parts.len() == index.into() => {
                upload.parts.push_back(transaction)
            }
            // A repeat with a later `reference_height`.
            Some(upload) if upload.parts.len() > index.into() => {
                let earlier = std::mem::replace(&mut upload.parts[usize::from(index)], transaction);
                self.dropped_ids.push(earlier.id);
            }
            _ => return Err(AdmissionError::QuotaExceeded),
        }
        while self.waiting.iter().map(Upload::count_bytes).sum::<usize>() > MAX_QUEUED_BYTES {
            let last = (0..self.waiting.len()).max_by_key(|&it| self.waiting[it].rank);
            self.dropped_ids.extend(self.waiting.remove(last.unwrap_or(0)).iter_ids());
        }
        self.waiting.iter().any(is_same).then_some(()).ok_or(AdmissionError::QuotaExceeded)
    }

    /// Removes and returns the next part of the running upload, if it fits `budget`. A whole lane has room for one.
    pub(super) fn continue_upload(
        &mut self,
        view: &LedgerView,
        budget: &mut LaneBudget,
    ) -> Option<AuthenticatedTransaction> {
        let (part, mut counter) = (self.running.front()?, WorkCounter::default());
        iter_new_entries(part, view).for_each(|entry| counter.add_entry(entry));
        budget.take(part.byte_count, counter.work).then(|| self.selected_ids.push(part.id))?;
        self.running.pop_front()
    }

    /// Starts the next upload, unless one runs or has ended in this block. So there is a block between two
    /// uploads in which the other transactions of the lane go first.
    pub(super) fn start_upload(&mut self, view: &LedgerView) {
        while self.running.is_empty() && self.selected_ids.is_empty() {
            let complete = (0..self.waiting.len()).filter(|&it| self.waiting[it].is_complete());
            let Some(next) = complete.min_by_key(|&it| self.waiting[it].rank) else { return };
            let upload = self.waiting.remove(next);
            if upload.is_stale(view) {
                self.dropped_ids.extend(upload.iter_ids());
            } else {
                self.last_ranks.insert(upload.sender, upload.rank);
                self.virtual_time = self.virtual_time.max(upload.rank);
                self.running = upload.parts;
            }
        }
    }

    /// Drops the rest of an upload with a rejected part, and the uploads that have timed out.
    pub(super) fn finish_block(&mut self, view: &LedgerView, statuses: &[TransactionStatus]) {
        let selected_ids = std::mem::take(&mut self.selected_ids);
        let is_rejected = |it: &TransactionStatus| {
            selected_ids.contains(&it.id) && matches!(it.outcome, Outcome::Rejected { .. })
        };
        if statuses.iter().any(is_rejected) {
            self.dropped_ids.extend(self.running.drain(..).map(|part| part.id));
        }
        let is_overdue =
            |it: &mut Upload| !it.is_complete() && view.time_ms.abs_diff(it.start_ms) > TIMEOUT_MS;
        for upload in Vec::from_iter(self.waiting.extract_if(.., is_overdue)) {
            self.last_ranks.insert(upload.sender, upload.rank);
            self.dropped_ids.extend(upload.iter_ids());
        }
    }
}

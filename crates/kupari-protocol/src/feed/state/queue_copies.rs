//! What a pair's sole writer has yet to copy to other members, and what a rollback has yet to get back.

use std::collections::{BTreeMap, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::{Epoch, KeyVersion, get_first_index, get_generation};

use crate::api::TokenName;
use crate::state::{MemberState, QueueIndex};

/// A key has the generation of the member's head, its position in that, and a counter. Every recovery raises the head,
/// so a rollback reuses no key. The counter covers 2 GiB of copies at one head.
const KEY_COUNTER_BITS: u32 = 14;
/// Enough for 50 headers a second over ten years, and leaves room for 65,534 seals.
const KEY_POSITION_BITS: u32 = 34;
/// Leaves room for the counter after the highest base key.
const MAX_KEY_GENERATION: u64 = (1 << (u64::BITS - KEY_POSITION_BITS - KEY_COUNTER_BITS)) - 2;

/// Returns the key that precedes those of the copies that are made while the member's head has `index`.
pub(crate) fn compute_base_key(index: u64) -> u64 {
    let generation = get_generation(index);
    let position = (index - get_first_index(generation)).min((1 << KEY_POSITION_BITS) - 1);
    (u64::from(generation).min(MAX_KEY_GENERATION) << KEY_POSITION_BITS | position)
        << KEY_COUNTER_BITS
}

/// A value that a later change replaces.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum Setting {
    Token(TokenName),
    Alert,
}

/// A client's write other than an acceptance, which needs a copy if it is on one disk. Cancellations and
/// revocations need none, because a quorum has them in the log of failed ids.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Change {
    Setting(Setting),
    /// An approval or a release of these payments.
    Payments(Vec<QueueIndex>),
}

/// A prefix of the accepted payments, and one of the changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct CopyPosition {
    pub queue_index: QueueIndex,
    pub change_count: u64,
}

impl CopyPosition {
    pub const UNBOUNDED: Self = Self { queue_index: QueueIndex::MAX, change_count: u64::MAX };

    pub fn contains(self, other: Self) -> bool {
        self.compute_union(other) == self
    }

    pub fn compute_union(self, other: Self) -> Self {
        Self {
            queue_index: self.queue_index.max(other.queue_index),
            change_count: self.change_count.max(other.change_count),
        }
    }
}

/// The progress of the copies, and of their fetch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct QueueCopyState {
    /// While a node writes alone, the queue index from which payments may be on its disk only.
    pub copied_index: Option<QueueIndex>,
    /// The number of changes that have a copy, or are on two disks.
    pub copied_change_count: u64,
    /// The version of the node key and the epoch for which the copies were made.
    pub versions: (KeyVersion, Epoch),
    /// The block that the member's head named at that time.
    pub named_height: u64,
    /// The queue indexes whose payments have yet to be copied again The settings go with index 0.
    pub recopy_range: Option<(QueueIndex, QueueIndex)>,
    /// The log has the contents of the copies up to this key.
    pub last_key: u64,
    /// From a rollback until the copies after this key are requeued.
    pub fetch_key: Option<u64>,
    /// From a rollback until the copies at the successors are requeued.
    pub awaits_successors: bool,
    /// The latest node key with which a pair has run while it lacked no copy.
    pub complete_key_version: KeyVersion,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct QueueCopies {
    pub progress: QueueCopyState,
    /// Those after [`QueueCopyState::copied_change_count`].
    pub changes: VecDeque<Change>,
    /// During a fetch, the key up to which the copies have an outdated value of each setting.
    pub setting_keys: BTreeMap<Setting, u64>,
}

impl MemberState {
    pub(crate) fn queue_copies(&self) -> &QueueCopies {
        &self.feed.receipt_copies.queue
    }

    /// Returns the position after all payments and changes.
    pub(crate) fn get_copy_position(&self) -> CopyPosition {
        let QueueCopies { progress, changes, .. } = self.queue_copies();
        CopyPosition {
            queue_index: self.outbox().next_queue_index(),
            change_count: progress.copied_change_count + changes.len() as u64,
        }
    }

    pub(crate) fn push_change(&mut self, change: Change) {
        if self.ledger().governance.upgrade.is_version_9_active() {
            self.feed.receipt_copies.queue.changes.push_back(change);
            if self.queue_copies().progress.copied_index.is_some() {
                self.payments.outbox.note_change();
            }
        }
    }

    pub(in crate::feed) fn set_queue_copy_state(&mut self, new: QueueCopyState) {
        let QueueCopies { progress, changes, setting_keys } = &mut self.feed.receipt_copies.queue;
        let old = std::mem::replace(progress, new);
        changes.drain(..(new.copied_change_count - old.copied_change_count) as usize);
        if new.fetch_key.is_none() {
            setting_keys.clear();
        }
        if old.copied_index.is_none() && new.copied_index.is_some() && !changes.is_empty() {
            self.payments.outbox.note_change();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn base_key_grows_with_the_position_and_across_seals() {
        let indexes = [0, 1, 2, 65_534].into_iter().flat_map(|generation| {
            [0, 1, 1 << 33].map(|position| get_first_index(generation) + position)
        });
        assert!(indexes.map(compute_base_key).is_sorted_by(|earlier, later| earlier < later));
    }
}

//! The queued payments of an atomic request.
//!
//! One record accepts them, one batch takes them, and one step decides their failure. So only a
//! rollback leaves a part of a group in the queue, and such a part is never paid.

use std::ops::Range;

use crate::api::AtomicGroup;
use crate::history::AcceptedPayment;
use crate::state::{Outbox, QueueIndex};

pub(crate) type QueueEntry<'a> = (QueueIndex, &'a AcceptedPayment);

/// Returns the queue indexes that the `group` of the payment at `queue_index` has if it is complete.
fn get_range(queue_index: QueueIndex, group: AtomicGroup) -> Range<QueueIndex> {
    let first = queue_index.saturating_sub(group.index.into());
    first..(queue_index + 1).max(first + u64::from(group.payment_count))
}

impl Outbox {
    /// Iterates over the queued payment at `queue_index` and the others of its group, in queue order.
    pub fn iter_group(&self, queue_index: QueueIndex) -> impl Iterator<Item = QueueEntry<'_>> {
        let get_group = |payment: &AcceptedPayment| payment.request.options.get_group();
        let group = self.queue().get(&queue_index).and_then(|payment| get_group(payment));
        let range = group.map_or(queue_index..queue_index + 1, |it| get_range(queue_index, it));
        let entries = self.queue().range(range).map(|(&index, payment)| (index, &**payment));
        let nonce = group.map(|group| group.nonce);
        entries.filter(move |(_, payment)| get_group(payment).map(|group| group.nonce) == nonce)
    }

    /// Returns the queue indexes of [`Self::iter_group`].
    pub fn list_group_indexes(&self, queue_index: QueueIndex) -> Vec<QueueIndex> {
        self.iter_group(queue_index).map(|(index, _)| index).collect()
    }

    /// Returns the payments that the one at `queue_index`, with `group`, takes into its batch.
    pub fn find_group_role(&self, queue_index: QueueIndex, group: AtomicGroup) -> GroupRole<'_> {
        if group.index > 0 {
            let first = self.queue().get(&get_range(queue_index, group).start);
            let expected = Some(AtomicGroup { index: 0, ..group });
            return match first.is_some_and(|it| it.request.options.get_group() == expected) {
                true => GroupRole::Later,
                false => GroupRole::Incomplete,
            };
        }
        let later = Vec::from_iter(self.iter_group(queue_index).skip(1));
        match later.len() + 1 == group.payment_count as usize {
            true => GroupRole::First(later),
            false => GroupRole::Incomplete,
        }
    }
}

/// The first payment of a group competes for the funds of all.
pub(crate) enum GroupRole<'a> {
    /// With the other payments.
    First(Vec<QueueEntry<'a>>),
    Later,
    Incomplete,
}

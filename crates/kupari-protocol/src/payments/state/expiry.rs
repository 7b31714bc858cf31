//! When a queued payment expires.
//!
//! The default expiry is a duration. It counts from a payment's `accepted_at_ms` if the leader's clock
//! was synchronized then, and otherwise from the time at which a leader's clock next is.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::api::DEFAULT_EXPIRY_MS;
use crate::history::AcceptedPayment;
use crate::state::{MemberState, QueueIndex};

/// The payments that were accepted while the clock was not synchronized.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ExpiryAnchors {
    /// While it is not, the first such payment.
    first_unanchored: Option<QueueIndex>,
    /// Earlier ones in queue order, with the Unix time of the synchronization.
    anchored: Vec<(Range<QueueIndex>, u64)>,
}

impl MemberState {
    pub(crate) fn is_clock_synchronized(&self) -> bool {
        self.payments.expiry_anchors.first_unanchored.is_none()
    }

    pub(crate) fn set_clock_synchronized(&mut self, is_synchronized: bool) {
        let (anchors, outbox) = (&mut self.payments.expiry_anchors, &self.payments.outbox);
        if !is_synchronized {
            anchors.first_unanchored.get_or_insert(outbox.next_queue_index());
        } else if let Some(first_index) = anchors.first_unanchored.take() {
            anchors.anchored.push((first_index..outbox.next_queue_index(), self.time_ms));
            anchors.anchored.retain(|(indexes, _)| {
                let unfinished = outbox.list_payments(indexes.start, false, 1);
                unfinished.first().is_some_and(|(index, _)| indexes.contains(index))
            });
        }
    }

    /// Returns the Unix time at which the queued `payment` expires, or `None` until its default
    /// expiry is anchored.
    pub(crate) fn get_expiry_ms(
        &self,
        index: QueueIndex,
        payment: &AcceptedPayment,
    ) -> Option<u64> {
        let ExpiryAnchors { first_unanchored, anchored } = &self.payments.expiry_anchors;
        let options = &payment.request.options;
        if options.expires_at_ms.is_some() || first_unanchored.is_some_and(|first| first <= index) {
            return options.expires_at_ms;
        }
        let start_ms = (anchored
            .get(anchored.partition_point(|(indexes, _)| indexes.end <= index)))
        .filter(|(indexes, _)| indexes.contains(&index))
        .map_or(payment.accepted_at_ms, |&(_, anchor_ms)| anchor_ms);
        Some(start_ms.max(options.process_after_ms.unwrap_or(0)).saturating_add(DEFAULT_EXPIRY_MS))
    }
}

//! What a light node stores beyond a member's state.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::api::Failure;
use crate::formats::Section;
use crate::history::AcceptedPayment;
use crate::state::{MemberState, Stage};

/// A failure that becomes final when the header that lists it is certified.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum ListedFailure {
    Payment(Box<AcceptedPayment>, Failure),
    UnusedId(String),
}

/// Empty in a member, whose snapshots omit it.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct LightState {
    /// The failures of the latest header that this disk has built.
    pub listed_failures: Vec<ListedFailure>,
    /// The ids that were unused when a client cancelled them, until that is final.
    pub cancelled_ids: BTreeSet<String>,
}

impl Section for LightState {
    const NAME: &str = "light";
    const VERSION: u32 = 1;
}

impl MemberState {
    pub(crate) fn listed_failures(&self) -> &[ListedFailure] {
        &self.light.listed_failures
    }

    pub(crate) fn cancelled_ids(&self) -> &BTreeSet<String> {
        &self.light.cancelled_ids
    }

    /// Returns whether a light account's failure of `id` still waits for a certificate.
    pub(crate) fn has_uncertified_failure(&self, id: &str) -> bool {
        self.light.cancelled_ids.contains(id)
            || self.member.is_light()
                && matches!(self.outbox().find(id), Some((_, Stage::Queued(queue_index)))
                    if self.decided_failures().contains_key(&queue_index))
    }
}

//! The queued payments' claims on the balance, which a new leader continues.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::state::{MemberState, QueueIndex};

/// The result of the previous scan for a payment that waits for a funds check.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum FundsClaim {
    /// Unfunded under `FundsPolicy::Refuse`. Funds that arrive may be from before it was due.
    Unfunded,
    /// Funded, but after a payment in the funds check that was ready no later.
    Reserved,
}

/// A claim, and the time of the first scan in which its payment was due. Only the order of times matters.
pub(crate) type TimedClaim = (FundsClaim, u64);

impl MemberState {
    pub(crate) fn claims(&self) -> &BTreeMap<QueueIndex, TimedClaim> {
        &self.payments.claims
    }

    pub(crate) fn update_claims(&mut self, changes: &[(QueueIndex, Option<TimedClaim>)]) {
        for &(queue_index, claim) in changes {
            match claim {
                Some(claim) => self.payments.claims.insert(queue_index, claim),
                None => self.payments.claims.remove(&queue_index),
            };
        }
    }
}

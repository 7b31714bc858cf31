//! Whether the member's disks may be old, and whether it has reported that.

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::{Header, HeaderBody};

use crate::safety::Abstention;
use crate::state::MemberState;

/// What the member must still do because all of its disks may be a restored backup.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Recovery {
    /// Ask a quorum whether its own chain is ahead of its disks. Until then it signs nothing.
    Locks,
    /// Open a session that voids any forgotten header. Until then it endorses, but accepts and batches no payment.
    Skip,
}

impl MemberState {
    pub(crate) fn recovery(&self) -> Option<Recovery> {
        self.chain.recovery
    }

    pub(crate) fn is_rollback_due(&self) -> bool {
        self.chain.is_rollback_due
    }

    pub(crate) fn begin_recovery(&mut self) {
        self.chain.is_rollback_interrupted = self.chain.recovery == Some(Recovery::Locks)
            && (self.chain.is_rollback_reported || self.chain.is_rollback_interrupted);
        (self.chain.recovery, self.chain.is_rollback_reported) = (Some(Recovery::Locks), false);
    }

    pub(crate) fn is_rollback_reported(&self) -> bool {
        self.chain.is_rollback_reported
    }

    pub(crate) fn is_rollback_interrupted(&self) -> bool {
        self.chain.is_rollback_interrupted
    }

    /// Lets the interrupted recovery's report stand for this one. The queue is still held. The
    /// abstention starts again, because the disks may be a copy from that time.
    pub(crate) fn resume_rollback(&mut self) {
        (self.chain.is_rollback_interrupted, self.chain.is_rollback_reported) = (false, true);
        self.chain.abstention = Some(Abstention::AwaitingHeight);
    }

    /// Returns whether an unknown `header` of the member shows a rollback that is not reported. A copy from
    /// during a recovery is still noticed, because any payment since has a higher index and sequence number.
    pub(crate) fn reveals_rollback(&self, header: &Header) -> bool {
        let index = match header.body {
            HeaderBody::Seal { previous_index } => previous_index,
            _ => header.index,
        };
        let is_reported = header.first_sequence < self.chain.forgotten_end_sequence
            || self.chain.forgotten_index.is_some_and(|last| (last - 1..=last).contains(&index));
        self.chain.recovery.is_none() || !is_reported
    }

    /// Returns whether clients may know incoming payments that the feed has yet to report.
    /// A restart clears `is_rollback_reported`, but not `forgotten_index`.
    pub(crate) fn may_repeat_events(&self) -> bool {
        self.chain.is_rollback_reported || self.chain.forgotten_index.is_some()
    }

    /// Takes an own `header` that the disks lack. Returns whether it shows a rollback to report.
    pub(crate) fn note_forgotten_head(&mut self, header: &Header) -> bool {
        let is_new_rollback = self.reveals_rollback(header);
        // A recovery has voided every header that the member's own nodes can have forgotten.
        if self.chain.recovery.is_none() {
            self.chain.foreign_generation =
                Some(header.generation().saturating_sub(header.is_seal().into()));
        }
        if !is_new_rollback && !self.chain.is_rollback_reported {
            // The disks may be a copy from during the earlier recovery.
            self.chain.abstention = Some(Abstention::AwaitingHeight);
        }
        is_new_rollback
    }

    /// Returns whether a process outside the member's log has paid with its node key, which is not frozen since.
    pub fn is_key_used_elsewhere(&self) -> bool {
        let mut changes = self.chain.ledger.governance.roster.key_changes().iter();
        self.chain.foreign_generation.is_some_and(|generation| {
            !changes.any(|change| change.account == self.member && change.generation > generation)
        })
    }

    /// Starts abstaining and returns true, unless this recovery has reported a rollback already.
    pub(crate) fn mark_rollback_reported(&mut self) -> bool {
        (self.chain.is_rollback_due, self.chain.is_rollback_interrupted) = (false, false);
        let is_first = !std::mem::replace(&mut self.chain.is_rollback_reported, true);
        if is_first {
            self.chain.abstention = Some(Abstention::AwaitingHeight);
        }
        is_first
    }
}

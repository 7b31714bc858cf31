//! Keeps a leader that is resumed from a memory snapshot from forking the log.
//!
//! Such a leader continues its term, and may create a second entry at a position that it has used.
//!
//! 1. A follower rejects an append that differs from what it has matched in that term.
//! 2. An acknowledgement has the checksum of what it acknowledges. A leader whose log differs
//!    continues as a learner, like any node with an old disk.
//! 3. A former leader discards its uncommitted entries once it hears of a sibling that may have others.
//!    Elections and later terms compare only positions, and would take the second entry for the first.
//! 4. It may restart before that, so a learner compares the contents of its uncommitted entries.

use super::{Output, Replica};
use crate::Position;
use crate::message::{Ack, Append, NodeState};

impl Replica {
    /// Returns the leader's checksum at `index`, if its log equals this follower's up to there.
    pub(super) fn get_leader_checksum(&self, index: u64) -> Option<u64> {
        Some(self.log.get_checksum(index)? ^ self.follower.checksum_difference?)
    }

    /// Returns whether `append` contradicts an earlier one of the promised term.
    pub(super) fn is_conflicting_append(&self, append: &Append) -> bool {
        let (previous_index, matched_index) = (append.previous.index, self.follower.matched_index);
        let expected_checksum =
            self.get_leader_checksum(previous_index).filter(|_| previous_index <= matched_index);
        expected_checksum.is_some_and(|checksum| checksum != append.previous_checksum)
            || (previous_index + 1..=matched_index)
                .zip(&append.entries)
                .any(|(index, entry)| self.log.get_entry(index).is_some_and(|own| own != entry))
    }

    /// Returns the index up to which a position identifies this follower's entries.
    pub(super) fn get_verified_index(&self) -> u64 {
        match self.is_voter {
            true => self.log.get_last_index(),
            false => self.follower.matched_index.max(self.log.get_committed_index()),
        }
    }

    /// Returns whether `ack` confirms an entry or a round of this leader's term that it has forgotten.
    pub(super) fn is_revert_revealed(&self, follower: &NodeState, ack: &Ack) -> bool {
        let checksums = self.log.get_checksum(ack.matched_index).zip(ack.matched_checksum);
        self.get_leading_term() == Some(follower.promised)
            && (ack.matched_index > self.log.get_last_index()
                || ack.round > self.requested_round
                || checksums.is_some_and(|(own, acknowledged)| own != acknowledged))
    }

    /// Returns the last entry that this node never discards, if it has led the last term of its log.
    pub(super) fn find_last_kept_position(&self) -> Option<Position> {
        let begin =
            self.own_term_begin.filter(|begin| begin.term == self.log.get_last_position().term)?;
        Some(Position { index: begin.index.max(self.log.get_committed_index()), ..begin })
    }

    /// Removes the data entries that this former leader created and did not commit, if `sibling` may have
    /// other entries at their positions. They count toward no commit, because it has joined no later term.
    pub(super) fn discard_uncommitted_entries(&mut self, sibling: &NodeState) {
        let is_taking_over = self.takeover.get_call().is_some() && sibling.promised < self.promised;
        let Some(kept) = self.find_last_kept_position() else { return };
        if self.get_leading_term().is_none()
            && !is_taking_over
            && kept.index < self.log.get_last_index()
            && sibling.last > kept
        {
            self.log.truncate(kept.index);
            let write = self.log.create_append(self.disk_clock.get_ms());
            self.outputs.push_back(Output::Write(write));
        }
    }
}

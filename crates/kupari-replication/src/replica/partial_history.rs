//! A voter that has the current state, but is still copying the history that precedes it.
//!
//! Its log is as good as any other, so it votes and acknowledges as usual. But it cannot do a leader's
//! work. It loses every tie of an election. If its log is the longest, it leads as a **caretaker**: it
//! adds no data, brings a node with the whole history up to date, and hands over to that one.

use kupari_types::ledger::ReplicaId;

use super::progress::Progress;
use super::{Replica, Role};

fn has_whole_history(progress: &Progress) -> bool {
    !progress.needs_snapshot
        && progress
            .last_ack
            .is_some_and(|(state, _)| !state.is_history_partial && state.last.index > 0)
}

impl Replica {
    /// Notes whether this node lacks a part of the history that its snapshot refers to.
    pub fn set_history_partial(&mut self, is_history_partial: bool) {
        self.is_history_partial = is_history_partial;
    }

    /// Returns whether this node leads, but must not append.
    pub fn is_caretaker(&self) -> bool {
        self.is_history_partial && matches!(self.role, Role::Leader(_))
    }

    /// Returns whether this follower's committed entries are known to be its leader's.
    pub fn has_matched_leader(&self) -> bool {
        matches!(self.role, Role::Follower { .. })
            && !self.needs_snapshot()
            && self.follower.matched_index >= self.log.get_committed_index()
    }

    /// Returns the size of the entries after `index`, which must be at least the applied index.
    pub fn measure_bytes_after(&self, index: u64) -> u64 {
        self.log.measure_bytes(index, self.log.get_last_index())
    }

    /// Returns whether this caretaker hears every sibling, and none can continue from its log with a
    /// whole history. The missing history is then lost, and the caller must [`reset`](Self::reset) the log.
    pub fn is_history_lost(&self) -> bool {
        let Role::Leader(leadership) = &self.role else { return false };
        self.is_history_partial
            && leadership.followers.values().all(|progress| {
                let is_partial =
                    progress.last_ack.is_some_and(|(state, _)| state.is_history_partial);
                self.is_answering(progress) && (is_partial || progress.needs_snapshot)
            })
    }

    /// Makes the caller keep the payments of the log that it is about to reset.
    pub fn note_discarded_log(&mut self) {
        self.is_log_outranked = true;
    }

    /// Returns a follower that has this caretaker's whole log, and the whole history.
    pub(super) fn find_caretaker_successor(&self) -> Option<ReplicaId> {
        let Role::Leader(leadership) = &self.role else { return None };
        let mut followers = leadership.followers.iter().filter(|_| self.is_history_partial);
        let is_successor = |&(_, progress): &(_, &Progress)| {
            self.is_answering(progress) && progress.is_in_sync() && has_whole_history(progress)
        };
        followers.find(is_successor).map(|(&replica, _)| replica)
    }

    /// Returns the number of nodes that this one knows to have the whole history.
    pub(super) fn count_whole_copies(&self) -> usize {
        let sibling_count = match &self.role {
            Role::Leader(leadership) => (leadership.followers.values())
                .filter(|progress| self.is_answering(progress) && has_whole_history(progress))
                .count(),
            Role::Follower { leader, .. } => usize::from(!self.siblings[leader].is_history_partial),
            Role::Leaderless { .. } | Role::Candidate(_) => 0,
        };
        let is_whole =
            !self.is_history_partial && !self.needs_snapshot() && self.log.get_last_index() > 0;
        sibling_count + usize::from(is_whole)
    }
}

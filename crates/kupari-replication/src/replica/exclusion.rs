//! Lets two nodes of three survive a restart of either while the third is down.
//!
//! A voter and a restarted node normally cannot continue, because the restarted one may have
//! committed with the third and lost that with its disk. So once the third node seems gone, the
//! other two promise each other not to do that:
//!
//! - A leader with an exclusion does not count the excluded node's acknowledgements.
//! - An election in which the excluded node and a node that excludes it take part needs all votes.
//!
//! A voter that knows of its partner's promise, and has the entries from before it, holds every
//! committed entry. It needs no third node to elect itself or to admit the next process of either sibling.
//! A node is released from its promise only by a message that shows that its partner has stopped
//! relying on it: an append, the confirmation of a round, or a vote.

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::ledger::ReplicaId;

use super::election::Votes;
use super::{Replica, Role};

/// A node's promise not to form a quorum with `replica`.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Exclusion {
    /// The excluded node.
    pub replica: ReplicaId,
    /// The leader's last index when it made the promise.
    pub index: u64,
    /// This node relies on the same promise of its partner.
    pub is_agreed: bool,
}

/// A change of the leader's exclusion, which its partner confirms with `round`.
#[derive(Clone, Copy, Debug)]
pub(super) struct ExclusionChange {
    pub round: u64,
    pub is_release: bool,
}

/// Returns whether one of `votes` is from a node that another has promised to exclude.
pub(super) fn has_excluded_vote(votes: &Votes) -> bool {
    let mut exclusions = votes.values().filter_map(|state| state.exclusion);
    exclusions.any(|exclusion| votes.contains_key(&exclusion.replica))
}

impl Replica {
    /// Handles a hint that no process of `replica` runs, such as a refused connection.
    pub fn note_stopped_sibling(&mut self, replica: ReplicaId) {
        self.siblings.entry(replica).and_modify(|sibling| sibling.is_stopped = true);
    }

    /// Returns this node's promise to exclude a sibling. Only a voter can rely on its partner's.
    pub fn get_exclusion(&self) -> Option<Exclusion> {
        let exclusion = self.exclusion?;
        Some(Exclusion { is_agreed: exclusion.is_agreed && self.is_voter, ..exclusion })
    }

    pub(super) fn is_excluded(&self, replica: ReplicaId) -> bool {
        self.exclusion.is_some_and(|exclusion| exclusion.replica == replica)
    }

    /// Excludes `follower` once it seems gone, and releases it once it answers with an intact log.
    ///
    /// An excluded voter cannot help to replace a node that dies, so silence alone counts only after
    /// a long time. A stopped process returns as a learner, which could not help anyway. Nor
    /// could a learner whose link has closed, as after a fault of its disk.
    ///
    /// An unfilled node is refilled under the exclusion. Until then only the exclusion shows that
    /// either of the other two logs is complete by itself.
    pub(super) fn advance_exclusion(&mut self, follower: ReplicaId) {
        let sibling = &self.siblings[&follower];
        let is_gone = sibling.is_stopped
            || sibling.is_learner && sibling.is_link_closed
            || self.is_excluded(follower) && (sibling.is_unfilled || !self.is_reachable(sibling))
            || self.clock.has_elapsed(sibling.heard_ms, self.config.timeouts.exclusion_ms);
        let Role::Leader(leadership) = &self.role else { return };
        let mut others = leadership.followers.iter();
        let Some((partner_id, partner)) = others.find(|(replica, _)| **replica != follower) else {
            return;
        };
        let change = leadership.exclusion_change;
        // A release needs only the confirmation of a round, which takes no disk write. While the partner
        // is a learner, only the exclusion shows that this log is complete, so it waits for a working disk.
        let is_partner_stalled = partner.is_admitted()
            && (change.is_release || self.siblings[partner_id].comparison.is_sibling_slow());
        let can_release = (!is_gone || change.is_release)
            && self.is_answering(partner)
            && (is_partner_stalled || partner.last_ack.is_some_and(|(state, _)| state.is_voter));
        if !(partner.is_in_sync() || self.is_excluded(follower) && can_release) {
            return;
        }
        let is_confirmed = partner.admitted_round >= change.round;
        let Role::Leader(leadership) = &mut self.role else { return };
        match &mut self.exclusion {
            None if is_gone => {
                let index = self.log.get_last_index();
                self.exclusion = Some(Exclusion { replica: follower, index, is_agreed: false });
            }
            Some(exclusion) if exclusion.replica == follower && !change.is_release => {
                exclusion.is_agreed = is_gone && (exclusion.is_agreed || is_confirmed);
                if is_gone {
                    return;
                }
            }
            exclusion => {
                // The released node reports that it is ready once it gets a new round.
                let released =
                    exclusion.take_if(|exclusion| exclusion.replica == follower && is_confirmed);
                self.requested_round += u64::from(released.is_some());
                return;
            }
        }
        self.requested_round += 1;
        leadership.exclusion_change =
            ExclusionChange { round: self.requested_round, is_release: !is_gone };
    }
}

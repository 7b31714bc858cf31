//! Which node of a pair may continue the log, and when it should try to.
//!
//! Every ballot begins with a record that names its sole writer, and the other node becomes a voter
//! of that ballot only once writes need both. So, given the highest record:
//!
//! - A voter of the record's ballot holds every committed entry. So does the voter whose own
//!   takeover the record is, because nobody else can have written under it.
//! - The record's sole writer has the only disk that can be complete. After a restart that disk may
//!   be old too, so it resumes as a recovery. A log that is known to be restored does not: the sibling's
//!   may be newer, or the process that it was copied from may still run. Nor does the log of a takeover
//!   that never began a term: its voter may have withdrawn it, and written more with the sibling.
//! - Otherwise both nodes recover jointly, and the better log wins.
//!
//! Witnesses that have lost their tables report an obsolete record. Their logs still have the member's
//! latest header, so a node whose log lacks that header does not continue alone, unless its own disk says
//! that it was the sole writer, and it built that header itself. A sibling's log of a later ballot shows the same.
//!
//! A node whose siblings are all declared lost recovers from whatever log it has. It claims the register
//! too: the record that it finds shows whether a lost node wrote alone, and its own deposes any that runs.
//! After a restart it continues that ballot, until it learns of a higher record. A node with one address
//! claims in the same way if it starts from the log of a pair.

use std::cmp::Reverse;

use kupari_types::ledger::{ClaimKind, ReplicaId};

use super::election::{Votes, are_paired};
use super::join::Sharing;
use super::rollback::decode_node_list;
use super::{Replica, Role};
use crate::message::NodeState;

/// Orders two nodes that hear each other. Only the higher one claims.
fn rank_claimant(replica: ReplicaId, state: &NodeState) -> impl Ord + use<> {
    (state.is_voter.then_some(state.promised), state.last, Reverse(replica))
}

impl Replica {
    /// Notes that the member has committed an entry which this node's log lacks. A node of a pair
    /// then continues only with its sibling. Returns whether the register had not shown that yet.
    ///
    /// `is_own_entry` says that a run of this node, and not of its sibling, created the entry.
    pub fn note_incomplete_log(&mut self, is_own_entry: bool) -> bool {
        let was_eligible = self.is_pair() && self.check_eligibility().is_some();
        // A sole writer's old disk resumes, and its recovery reports the rollback. No sibling has more.
        self.is_log_incomplete |= !(self.register.was_sole_writer && is_own_entry);
        if was_eligible && self.is_log_incomplete {
            self.restart_as_learner();
        }
        was_eligible && self.is_log_incomplete
    }

    /// Demotes a pair's voter whose `sibling` has a log of a later ballot. That ballot began with a record,
    /// which the witnesses may have lost, and a claim that the sibling relays gets no header from them.
    pub(super) fn check_sibling_ballot(&mut self, sibling: &NodeState) {
        if self.is_pair()
            && self.is_current_voter()
            && !sibling.is_restored
            && sibling.last.term.ballot > self.log.get_last_position().term.ballot
        {
            self.note_incomplete_log(false);
        }
    }

    /// Returns whether this process is a voter that no known record has excluded.
    pub(super) fn is_current_voter(&self) -> bool {
        let highest = self.get_effective_record();
        let is_own_takeover = highest.get_sole_writer() == Some(self.config.replica)
            && highest.kind == ClaimKind::Takeover;
        self.is_voter
            && (self.log.get_last_position().term.ballot >= highest.ballot || is_own_takeover)
    }

    /// Returns how this node may begin a ballot without its sibling, if it may.
    pub(super) fn check_eligibility(&self) -> Option<ClaimKind> {
        if self.is_voter {
            return self.is_current_voter().then_some(ClaimKind::Takeover);
        }
        (self.is_sole_survivor() || self.is_registered_writer() && !self.is_log_incomplete)
            .then(|| self.classify_recovery(&Votes::new()))
    }

    /// Returns whether the highest known record names this node, with this log, as the sole writer.
    pub fn is_registered_writer(&self) -> bool {
        let (highest, last) = (self.get_effective_record(), self.log.get_last_position());
        // A log that ends in any other term is from an abandoned history.
        let is_interrupted_recovery =
            highest.kind != ClaimKind::Takeover && last.term == highest.position.term;
        let has_position = last >= highest.position
            && (is_interrupted_recovery || last.term.ballot == highest.ballot);
        highest.get_sole_writer() == Some(self.config.replica)
            && has_position
            && !self.is_log_restored()
    }

    /// Returns whether this node is a restarted sole survivor that needs no new claim.
    pub(super) fn can_continue_ballot(&self) -> bool {
        let term = self.log.get_last_position().term;
        !self.is_voter
            && !self.is_log_restored()
            && decode_node_list(term).as_ref() == Some(&self.config.replicas)
            && term.ballot >= self.register.highest.ballot.max(self.promised.ballot)
    }

    /// Returns the sibling if neither node can take over, and this one has the better log.
    pub(super) fn find_recovery_voter(&self) -> Option<ReplicaId> {
        let (&sibling, own_state) = (self.siblings.keys().next()?, self.get_node_state());
        let is_higher = rank_claimant(self.config.replica, &own_state)
            > rank_claimant(sibling, &self.get_pre_vote(sibling)?);
        (!own_state.is_voter && is_higher).then_some(sibling)
    }

    /// Returns whether this node may not begin a recovery yet. A recovery takes the register from
    /// the sibling, whose writes must be on this disk first, unless its log is known to be old.
    fn awaits_durable_log(&self) -> bool {
        let mut pre_votes = self.siblings.keys().filter_map(|&replica| self.get_pre_vote(replica));
        !self.is_current_voter()
            && self.log.get_durable_index() < self.log.get_last_index()
            && !pre_votes.any(|state| self.may_replace_log(&state))
    }

    /// Returns whether a recovery from this log may replace that of `sibling`, even if this disk
    /// hangs. The sibling is then refilled from this node's memory, and takes over.
    pub(super) fn may_replace_log(&self, sibling: &NodeState) -> bool {
        sibling.last <= self.log.get_durable_position()
            || sibling.last < self.log.get_committed_position()
    }

    /// Returns whether a pair's sibling would leave the claim to this node, which cannot make it yet.
    pub(super) fn is_blocking_recovery(&self) -> bool {
        self.is_pair() && self.awaits_durable_log() && self.find_recovery_voter().is_some()
    }

    /// Returns whether this node leads a pair whose other process answers, however slow its disk is.
    pub(super) fn has_live_partner(&self) -> bool {
        let Role::Leader(leadership) = &self.role else { return false };
        !self.clock.has_elapsed(leadership.voter_heard_ms, self.config.timeouts.election_ms)
            && self.siblings.values().any(|sibling| {
                !sibling.is_link_closed && sibling.boot_id == leadership.partner_boot_id
            })
    }

    /// Returns whether this node should claim the right to write alone. It affects progress only.
    ///
    /// If a sole writer dies, its sibling cannot replace it. So while no work waits, a node gives
    /// a silent sibling time to return.
    pub(super) fn needs_claim(&self) -> bool {
        if !self.may_claim_register() {
            return false;
        }
        if self.is_sole_survivor() {
            return !self.is_voter && !self.can_continue_ballot();
        }
        let sibling = self.siblings.first_key_value().filter(|_| self.is_pair());
        let Some((&replica, sibling)) = sibling else { return false };
        let timeouts = &self.config.timeouts;
        let is_urgent = |since_ms| {
            self.takeover.has_demand || self.clock.has_elapsed(since_ms, timeouts.idle_claim_ms)
        };
        let is_overdue = |since_ms| self.clock.has_elapsed(since_ms, timeouts.election_ms);
        match &self.role {
            Role::Leader(leadership) => {
                let has_work = self.log.get_committed_index() < self.log.get_last_index()
                    || self.confirmed_round < self.requested_round;
                let has_failed = !self.has_live_partner();
                let is_slow =
                    sibling.comparison.is_sibling_slow() || self.is_sibling_stalling(sibling);
                !matches!(leadership.sharing, Sharing::Unshared)
                    && (sibling.boot_id != leadership.partner_boot_id
                        || is_slow && !self.needs_uplink_of(sibling)
                        || has_failed && (has_work || is_urgent(leadership.voter_heard_ms)))
            }
            _ if self.awaits_durable_log() => false,
            &Role::Leaderless { since_ms } => match self.get_pre_vote(replica) {
                Some(state) => {
                    let own_state = self.get_node_state();
                    !are_paired(&own_state, &state)
                        && rank_claimant(self.config.replica, &own_state)
                            > rank_claimant(replica, &state)
                }
                None if self.is_current_voter() => {
                    (!self.is_reachable(sibling) || is_overdue(since_ms)) && is_urgent(since_ms)
                }
                // A copy opens no links to other members, which would keep the original out.
                None if self.is_log_restored() => false,
                None => {
                    is_overdue(since_ms)
                        && (!self.takeover.has_prepared || self.check_eligibility().is_some())
                }
            },
            Role::Candidate(_) | Role::Follower { .. } => false,
        }
    }
}

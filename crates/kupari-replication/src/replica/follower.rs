//! Copying the leader's log.

use kupari_types::Time;
use kupari_types::ledger::ReplicaId;
use rand::Rng;

use super::rollback::LogOrigin;
use super::{Exclusion, Output, Replica, Role};
use crate::message::{Ack, Append, Body, Mismatch};
use crate::{Install, Term};

/// This node's progress in the promised term. It outlives a timeout of that term's leader.
#[derive(Debug, Default)]
pub(super) struct FollowerState {
    /// The log equals the leader's up to this index, which is 0 or includes every committed entry.
    pub matched_index: u64,
    /// The XOR of the leader's checksum and this log's, at any index up to which they are equal.
    pub checksum_difference: Option<u64>,
    /// The durable index in the latest acknowledgement.
    acknowledged_index: u64,
    round: u64,
    required_index: u64,
    /// The leader's offer of promotion.
    promotion_index: Option<u64>,
    mismatch: Option<Mismatch>,
    pub is_ack_due: bool,
    /// When the latest append with entries arrived.
    pub received_entries_ms: Option<u64>,
    /// The leader excludes this node, which therefore cannot help to replace a sibling.
    pub is_excluded: bool,
}

impl Replica {
    /// Returns whether the leader said that its log cannot bring this follower up to date.
    pub fn needs_snapshot(&self) -> bool {
        matches!(self.role, Role::Follower { .. })
            && self.follower.matched_index < self.follower.required_index
    }

    /// Returns whether `install` is needed, is from the current leader for this process,
    /// includes everything that this process has acknowledged, and is not from before what it has
    /// committed of the same log.
    pub fn can_install(&self, install: &Install) -> bool {
        self.needs_snapshot()
            && install.term == self.promised
            && install.recipient_boot_id == self.boot_id
            && install.get_last_index() > self.follower.matched_index
            && !install.has_entry(self.log.get_committed_position())
    }

    /// Atomically replaces the log by `install`, whose snapshot becomes the applied state.
    ///
    /// # Panics
    /// If [`can_install`](Self::can_install) is false.
    pub fn install(&mut self, now: Time, install: Install) {
        assert!(self.can_install(&install), "install requires can_install to be true");
        self.update_clocks(now);
        self.follower.matched_index = install.get_last_index();
        self.update_exclusion_agreement();
        self.follower.mismatch = None;
        self.follower.is_ack_due = true;
        let write =
            self.log.replace(Some(install.snapshot), install.entries, self.disk_clock.get_ms());
        let own_checksum = self.log.get_checksum(self.follower.matched_index);
        self.follower.checksum_difference = own_checksum.map(|own| own ^ install.last_checksum);
        self.outputs.push_back(Output::Write(write));
    }

    /// Empties the log of a follower whose state machine cannot use the leader's snapshot.
    pub fn reset(&mut self) {
        self.restart_as_learner();
        self.log_origin = LogOrigin::Empty;
        let write = self.log.replace(None, Vec::new(), self.disk_clock.get_ms());
        self.outputs.push_back(Output::Write(write));
    }

    /// Continues under a new boot id, so that no earlier offer of promotion applies to this node.
    pub(super) fn restart_as_learner(&mut self) {
        // A snapshot that is resumed twice repeats the state of `rng`.
        self.boot_id = self.rng.next_u64() ^ self.clock.get_unix_ms();
        (self.is_voter, self.sync_index) = (false, None);
        self.takeover.end_claim();
        self.follower = FollowerState::default();
        self.become_leaderless();
    }

    pub(super) fn handle_append(&mut self, leader: ReplicaId, term: Term, append: Append) {
        if term < self.promised {
            return self.send(leader, Body::Refusal);
        }
        self.promise_term(term);
        self.role = Role::Follower { leader, heard_ms: self.clock.get_ms() };
        (self.next_candidacy_ms, self.own_term_begin) = (0, None);
        self.node_count.lacks_third_log = false;
        self.takeover.end_claim();
        // A pair's new ballot began with writes that this node was not asked to acknowledge.
        self.is_voter &= !self.is_pair() || term.ballot == self.log.get_last_position().term.ballot;
        if self.is_conflicting_append(&append) {
            self.follower.is_ack_due = true;
            return;
        }
        self.sync_index.get_or_insert(append.committed_index);
        let verified_index = self.get_verified_index();
        let has_unverified_entries = verified_index < self.log.get_last_index();

        let follower = &mut self.follower;
        // New entries are acknowledged once they are durable. Anything else is answered at once.
        follower.is_ack_due |= append.entries.is_empty() || append.round > follower.round;
        if append.round > follower.round {
            follower.round = append.round;
            let exclusion =
                append.exclusion.filter(|exclusion| exclusion.replica != self.config.replica);
            follower.is_excluded = exclusion.is_none() && append.exclusion.is_some();
            self.exclusion = exclusion.map(|exclusion| Exclusion { is_agreed: false, ..exclusion });
        }
        if !append.entries.is_empty() {
            follower.received_entries_ms = Some(self.clock.get_ms());
        }
        follower.required_index = append.required_index;
        follower.promotion_index = follower.promotion_index.or(append.promotion_index);

        let last_index = append.previous.index + append.entries.len() as u64;
        if append.previous.index <= verified_index
            && self.log.merge(append.previous, append.entries)
        {
            let own_checksum = self.log.get_checksum(append.previous.index);
            follower.checksum_difference = own_checksum.map(|own| own ^ append.previous_checksum);
            // A recovery may have abandoned the committed entries after a shorter match.
            if last_index >= self.log.get_committed_index() {
                follower.matched_index = follower.matched_index.max(last_index);
            }
        } else {
            let committed = self.log.get_committed_position();
            follower.mismatch = Some(Mismatch {
                rewind_count: append.rewind_count,
                committed,
                has_unverified_entries,
            });
            follower.is_ack_due = true;
        }
        self.log.commit(append.committed_index.min(follower.matched_index));
        self.update_exclusion_agreement();
    }

    /// Relies on the leader's exclusion once this log has the entries from before it.
    fn update_exclusion_agreement(&mut self) {
        if let Some(exclusion) = &mut self.exclusion {
            exclusion.is_agreed = self.follower.matched_index >= exclusion.index;
        }
    }

    pub(super) fn advance_follower(&mut self) {
        let Role::Follower { leader, heard_ms } = self.role else { return };
        if self.clock.has_elapsed(heard_ms, self.config.timeouts.election_ms) {
            self.check_silent_leader(leader, heard_ms);
            return self.become_leaderless();
        }
        let durable_index = self.follower.matched_index.min(self.log.get_durable_index());
        if !self.is_voter
            && self.follower.promotion_index.is_some_and(|index| durable_index >= index)
        {
            self.become_voter(durable_index);
            self.follower.is_ack_due = true;
        }
        let matched_checksum = self.get_leader_checksum(self.follower.matched_index);
        let follower = &mut self.follower;
        if std::mem::take(&mut follower.is_ack_due) || durable_index > follower.acknowledged_index {
            follower.acknowledged_index = durable_index;
            let ack = Ack {
                matched_index: follower.matched_index,
                matched_checksum,
                durable_index,
                round: follower.round,
                mismatch: follower.mismatch.take(),
            };
            self.send(leader, Body::Ack(ack));
        }
    }
}

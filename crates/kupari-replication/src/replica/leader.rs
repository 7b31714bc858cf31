//! Leading a term: replicating, committing, confirming rounds and promotion.

use std::collections::BTreeMap;

use bytes::Bytes;
use kupari_types::ledger::{ClaimKind, ReplicaId};

use super::election::Votes;
use super::exclusion::ExclusionChange;
use super::join::Sharing;
use super::progress::{Admission, Progress};
use super::{Replica, Role};
use crate::message::{Ack, Body, NodeState};
use crate::{Entry, Install, Payload, Term};

#[derive(Debug)]
pub(super) struct Leadership {
    /// The index of this term's [`Payload::BeginTerm`].
    begin_index: u64,
    pub followers: BTreeMap<ReplicaId, Progress>,
    /// The last time at which enough admitted followers for a quorum were answering.
    quorum_heard_ms: u64,
    /// The last time at which a follower that counts toward the quorum answered.
    pub voter_heard_ms: u64,
    pub started_ms: u64,
    pub sharing: Sharing,
    pub exclusion_change: ExclusionChange,
    /// In a pair, the one process of the sibling that belongs to this ballot's write quorum.
    pub partner_boot_id: Option<u64>,
}

impl Replica {
    /// Adds `data` to the log and returns its index. The next [`advance`](Self::advance) writes
    /// and sends it.
    ///
    /// # Panics
    /// If [`get_leading_term`](Self::get_leading_term) is `None`.
    pub fn append(&mut self, data: Bytes) -> u64 {
        let term = self.get_leading_term().expect("append requires this node to be the leader");
        self.log.push(Entry { term, payload: Payload::Data(data) });
        self.log.get_last_index()
    }

    /// Starts a check that this node still leads, without a disk write, and returns its number.
    /// The number is meaningful only while the term stays the same.
    pub fn request_round(&mut self) -> u64 {
        self.requested_round += 1;
        self.requested_round
    }

    /// Returns the highest round after whose request a write quorum confirmed this node's term.
    pub fn get_confirmed_round(&self) -> u64 {
        self.confirmed_round
    }

    /// Returns this leader's whole log, with `state` as the state machine at the applied index,
    /// or `None` unless `follower` was told that it needs a snapshot.
    pub fn create_install(&mut self, follower: ReplicaId, state: Bytes) -> Option<Install> {
        let Role::Leader(leadership) = &mut self.role else { return None };
        let progress = leadership.followers.get_mut(&follower)?;
        if !progress.is_admitted() || !progress.needs_snapshot {
            return None;
        }
        let recipient_boot_id = self.siblings[&follower].boot_id?;
        self.log.install_bytes = state.len() as u64;
        let (snapshot, entries) = self.log.create_snapshot(state);
        progress.record_install(&self.log);
        let last_checksum = self.log.get_checksum(self.log.get_last_index())?;
        Some(Install { snapshot, entries, last_checksum, term: self.promised, recipient_boot_id })
    }

    pub(super) fn become_leader(
        &mut self,
        term: Term,
        kind: ClaimKind,
        votes: &Votes,
        sharing: Sharing,
    ) {
        self.promise_term(term);
        self.takeover.end_claim();
        let previous_index = self.log.get_last_index();
        let begin_index = previous_index + 1;
        self.become_voter(begin_index);
        let (is_recovery, is_restored) = (kind != ClaimKind::Takeover, kind == ClaimKind::Rollback);
        self.log.push(Entry { term, payload: Payload::BeginTerm { is_recovery, is_restored } });
        self.own_term_begin = Some(self.log.get_last_position());

        self.exclusion.take_if(|exclusion| votes.contains_key(&exclusion.replica));
        self.exclusion.iter_mut().for_each(|exclusion| exclusion.index = begin_index);

        // Voters are admitted at once. A learner is among them only if all nodes voted or the third
        // is excluded, which is the confirmation that its admission needs.
        let round = self.request_round();
        let followers = self.siblings.iter().map(|(&replica, sibling)| {
            let is_admitted =
                votes.get(&replica).is_some_and(|vote| sibling.boot_id == Some(vote.boot_id));
            let admission = match is_admitted {
                true => Admission::Granted { promotion_index: begin_index },
                false => Admission::Pending { round },
            };
            (replica, Progress::new(admission, previous_index))
        });
        let mut sibling_votes = self.siblings.keys().filter_map(|replica| votes.get(replica));
        let partner_vote = sibling_votes.next().filter(|_| self.is_pair());
        self.role = Role::Leader(Box::new(Leadership {
            begin_index,
            followers: followers.collect(),
            quorum_heard_ms: self.clock.get_ms(),
            voter_heard_ms: self.clock.get_ms(),
            started_ms: self.clock.get_ms(),
            sharing,
            exclusion_change: ExclusionChange { round, is_release: false },
            partner_boot_id: partner_vote.map(|vote| vote.boot_id),
        }));
    }

    /// Forgets what an earlier process of `follower` acknowledged, and starts a new admission.
    pub(super) fn restart_progress(&mut self, follower: ReplicaId) {
        let Role::Leader(leadership) = &mut self.role else { return };
        self.requested_round += 1;
        let admission = Admission::Pending { round: self.requested_round };
        leadership.followers.insert(follower, Progress::new(admission, self.log.get_last_index()));
    }

    pub(super) fn handle_ack(&mut self, from: ReplicaId, state: NodeState, ack: Ack) {
        if self.is_revert_revealed(&state, &ack) {
            return self.restart_as_learner();
        }
        let is_excluded = self.is_excluded(from);
        let is_counted = state.is_voter && !is_excluded;
        let Role::Leader(leadership) = &mut self.role else { return };
        let Some(progress) = leadership.followers.get_mut(&from) else { return };
        if state.promised != self.promised {
            return;
        }
        if is_counted || leadership.partner_boot_id == Some(state.boot_id) {
            progress.count_ack(&ack);
            leadership.voter_heard_ms = self.clock.get_ms();
            self.sync_index.get_or_insert(self.log.get_committed_index());
        }
        if !is_excluded && (state.is_voter || progress.is_admitted()) {
            progress.admitted_round = progress.admitted_round.max(ack.round);
        }
        progress.record_ack(&self.log, state, ack, self.clock.get_ms());
        self.update_quorum_progress();
    }

    /// Raises the committed index and the confirmed round to what a write quorum has reached.
    pub(super) fn update_quorum_progress(&mut self) {
        let Role::Leader(leadership) = &self.role else { return };
        let quorum_size = self.get_quorum_size();
        let find_quorum_value = |own_value: u64, get_value: fn(&Progress) -> u64| {
            if quorum_size == 1 {
                return own_value;
            }
            let mut values = [own_value, 0, 0];
            for (value, progress) in values[1..].iter_mut().zip(leadership.followers.values()) {
                *value = get_value(progress);
            }
            values.sort_unstable();
            values[values.len() - quorum_size]
        };
        let round = find_quorum_value(self.requested_round, |progress| progress.voter_round);
        let index =
            find_quorum_value(self.log.get_durable_index(), |progress| progress.voter_index);
        self.confirmed_round = self.confirmed_round.max(round);
        // As in Raft, copies of an entry from an earlier term do not make it committed.
        if index >= leadership.begin_index {
            self.log.commit(index);
        }
    }

    pub(super) fn advance_leader(&mut self, is_broadcast_due: bool) {
        self.update_quorum_progress();
        if self.has_lost_quorum() {
            return self.become_leaderless();
        }
        for follower in self.siblings.keys().copied().collect::<Vec<_>>() {
            self.advance_exclusion(follower);
            self.admit_follower(follower);
            self.advance_join(follower);
            self.send_appends(follower, is_broadcast_due);
        }
    }

    /// Admits `follower` if that has become safe.
    ///
    /// An earlier run of a learner may have voted for a later term, or committed
    /// entries in one. In a three-node member, the third node led that term or is its candidate, and cannot
    /// confirm a round that began after the follower's restart. In a pair, the earlier run may
    /// have taken over, unless this node still writes alone.
    fn admit_follower(&mut self, follower: ReplicaId) {
        let is_pair = self.is_pair();
        let Role::Leader(leadership) = &mut self.role else { return };
        let Leadership { followers, partner_boot_id, .. } = &mut **leadership;
        let progress = &followers[&follower];
        let (Admission::Pending { round }, Some((state, _))) =
            (progress.admission, progress.last_ack)
        else {
            return;
        };
        let is_term_confirmed = if is_pair {
            partner_boot_id.is_none_or(|boot_id| boot_id == state.boot_id)
        } else if let Some(exclusion) = self.exclusion {
            exclusion.is_agreed
        } else {
            followers
                .iter()
                .all(|(&other, progress)| other == follower || progress.admitted_round >= round)
        };
        let is_admitted = state.is_voter || is_term_confirmed;
        if is_admitted && let Some(progress) = followers.get_mut(&follower) {
            progress.grant_admission(self.log.get_last_index());
        }
    }

    fn send_appends(&mut self, follower: ReplicaId, mut is_heartbeat_due: bool) {
        while let Role::Leader(leadership) = &mut self.role
            && let Some(progress) = leadership.followers.get_mut(&follower)
        {
            progress.is_heartbeat_due |= std::mem::take(&mut is_heartbeat_due);
            let Some(mut append) = progress.create_append(&self.log, self.requested_round) else {
                break;
            };
            let may_promote = matches!(leadership.sharing, Sharing::Shared);
            append.promotion_index = progress.get_promotion_index().filter(|_| may_promote);
            append.exclusion = self.exclusion.filter(|exclusion| {
                exclusion.replica == follower || !leadership.exclusion_change.is_release
            });
            self.send(follower, Body::Append(append));
        }
    }

    /// Returns whether a quorum has been out of reach for long enough to step down.
    fn has_lost_quorum(&mut self) -> bool {
        let Role::Leader(leadership) = &self.role else { return false };
        let answering_count = (leadership.followers.iter())
            .filter(|&(&replica, progress)| {
                self.is_answering(progress) && progress.is_admitted() && !self.is_excluded(replica)
            })
            .count();
        let has_quorum = 1 + answering_count >= self.get_quorum_size();
        let Role::Leader(leadership) = &mut self.role else { return false };
        if has_quorum {
            leadership.quorum_heard_ms = self.clock.get_ms();
        }
        self.clock.has_elapsed(leadership.quorum_heard_ms, self.config.timeouts.election_ms)
    }

    fn iter_followers(&self) -> impl Iterator<Item = &Progress> {
        let followers = match &self.role {
            Role::Leader(leadership) => Some(leadership.followers.values()),
            _ => None,
        };
        followers.into_iter().flatten()
    }

    /// Returns whether the follower with `progress` answered within the election timeout.
    pub(super) fn is_answering(&self, progress: &Progress) -> bool {
        progress.last_ack.is_some_and(|(_, received_ms)| {
            !self.clock.has_elapsed(received_ms, self.config.timeouts.election_ms)
        })
    }

    /// Returns the index after which a follower still needs this leader's entries.
    pub(super) fn get_retained_index(&self) -> u64 {
        (self.iter_followers())
            .filter(|progress| progress.has_install || self.is_answering(progress))
            .map(|progress| progress.acknowledged_index)
            .filter(|&index| index >= self.log.get_base_index())
            .min()
            .unwrap_or(u64::MAX)
    }

    /// Returns whether the next [`advance`](Self::advance) has a round to send or to confirm.
    pub(super) fn has_unsent_round(&self) -> bool {
        let is_alone = self.get_leading_term().is_some() && self.get_quorum_size() == 1;
        (is_alone && self.confirmed_round < self.requested_round)
            || self.iter_followers().any(|progress| progress.sent_round < self.requested_round)
    }
}

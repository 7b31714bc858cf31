//! Choosing a leader.
//!
//! Nodes without a leader exchange pre-votes, from which each computes who would win. Only that
//! node asks for votes. A vote is a promise to ignore lower terms, plus the voter's state; the
//! candidate applies the same rule to the votes.
//!
//! A candidate fixes its voters' boot ids before it asks. So all voters were running when the
//! first one promised, and none has an earlier run that took part in anything after that.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use kupari_types::ledger::{ClaimKind, ReplicaId};
use rand::{Rng, RngExt};

use super::exclusion::has_excluded_vote;
use super::join::Sharing;
use super::rollback::{create_nonce, may_win_recovery};
use super::{Replica, Role};
use crate::message::{Body, NodeState};
use crate::{Config, Term};

/// A ballot ends in random bits and the node's number, so that no two processes share one.
const BALLOT_SUFFIX_BITS: u32 = 20;
const REPLICA_BITS: u32 = 2;
/// The Unix time, in the year 2109, beyond which a wrong clock does not raise a ballot.
const MAX_BALLOT_TIME_MS: u64 = 1 << 42;

/// The states of this node and its voters.
pub(super) type Votes = BTreeMap<ReplicaId, NodeState>;

/// A sibling's latest statement that it has no leader.
#[derive(Debug)]
pub(super) struct PreVote {
    pub state: NodeState,
    is_mutual: bool,
    received_ms: u64,
}

/// A candidate promises its own term only when it wins. Until then it can withdraw and follow a
/// lower term, so a failed candidacy does not depose a working leader.
#[derive(Debug)]
pub(super) struct Candidacy {
    pub term: Term,
    started_ms: u64,
    /// The pre-votes of the siblings that were asked and have not voted.
    awaited: Votes,
    votes: Votes,
}

/// The result that a set of votes supports.
#[derive(Clone, Copy, Debug)]
struct Outcome {
    winner: ReplicaId,
    is_recovery: bool,
}

/// Returns whether both nodes of a pair are voters of one ballot, and neither has proposed another.
/// Neither can then have written alone, so they elect a leader without the register.
pub(super) fn are_paired(first: &NodeState, second: &NodeState) -> bool {
    [first, second].iter().all(|state| {
        state.is_voter
            && [state.promised.ballot, state.last.term.ballot] == [first.promised.ballot; 2]
    })
}

/// Returns the node that created `ballot`.
pub(super) fn get_ballot_owner(ballot: u64) -> ReplicaId {
    (ballot % (1 << REPLICA_BITS)) as ReplicaId
}

/// Applies the election rule to `votes` from a member with two or three nodes.
fn decide_election(
    votes: &Votes,
    config: &Config,
    successor: Option<ReplicaId>,
) -> Option<Outcome> {
    let node_count = config.replicas.len();
    // Two voters intersect every write quorum, and so does one with an agreed exclusion.
    let mut voters = votes.values().filter(|state| state.is_voter);
    let is_recovery = voters.clone().count() < 2
        && !voters.any(|state| state.exclusion.is_some_and(|exclusion| exclusion.is_agreed));
    let is_decided = match Vec::from_iter(votes.values())[..] {
        [first, second] if node_count == 2 => are_paired(first, second),
        [_, _] => !is_recovery && !has_excluded_vote(votes),
        _ => votes.len() == node_count,
    };
    let eligible = votes.iter().filter(|(_, state)| {
        is_decided && (state.is_voter || is_recovery && may_win_recovery(state, votes, config))
    });
    let (&winner, _) = eligible.max_by_key(|&(&replica, state)| {
        (state.last, !state.is_history_partial, successor == Some(replica), Reverse(replica))
    })?;
    Some(Outcome { winner, is_recovery })
}

impl Replica {
    pub(super) fn handle_pre_vote(&mut self, from: ReplicaId, state: NodeState, is_mutual: bool) {
        if self.get_leader() == Some(from) && state.promised >= self.promised {
            self.become_leaderless();
        }
        let is_first = self.get_pre_vote(from).is_none();
        if let Some(sibling) = self.siblings.get_mut(&from) {
            sibling.pre_vote = Some(PreVote { state, is_mutual, received_ms: self.clock.get_ms() });
        }
        if self.get_leader().is_none() && (is_first || !is_mutual) {
            self.send_pre_vote(from, true);
        }
    }

    /// A node that blocks a recovery sends only its state. Its pre-vote then expires, and a sibling
    /// that is the registered writer resumes alone.
    fn send_pre_vote(&mut self, to: ReplicaId, hears_recipient: bool) {
        let body = match self.is_blocking_recovery() {
            true => Body::Refusal,
            false => Body::PreVote { hears_recipient },
        };
        self.send(to, body);
    }

    /// Returns the state of `replica` if it has no leader and messages flow both ways.
    pub(super) fn get_pre_vote(&self, replica: ReplicaId) -> Option<NodeState> {
        let pre_vote = self.siblings[&replica].pre_vote.as_ref()?;
        let timeout_ms = self.config.timeouts.election_ms;
        let is_expired = self.clock.has_elapsed(pre_vote.received_ms, timeout_ms);
        (pre_vote.is_mutual && !is_expired).then_some(pre_vote.state)
    }

    pub(super) fn handle_vote_request(&mut self, from: ReplicaId, term: Term) {
        let is_available = match &self.role {
            Role::Leaderless { .. } => true,
            Role::Candidate(candidacy) => term > candidacy.term,
            Role::Follower { .. } | Role::Leader(_) => false,
        };
        if !is_available || term < self.promised {
            return self.send(from, Body::Refusal);
        }
        if let Some(PreVote { state, .. }) = self.siblings[&from].pre_vote {
            self.note_candidate_log(&state);
        }
        if term > self.promised {
            self.promise_term(term);
            self.role = Role::Leaderless { since_ms: self.clock.get_ms() };
            self.next_candidacy_ms = self.clock.get_ms() + self.config.timeouts.election_ms / 2;
        }
        self.exclusion.iter_mut().for_each(|exclusion| exclusion.is_agreed = false);
        self.send(from, Body::Vote);
    }

    pub(super) fn handle_vote(&mut self, from: ReplicaId, state: NodeState) {
        let own_state = self.get_node_state();
        let Role::Candidate(candidacy) = &mut self.role else { return };
        let Some(pre_vote) = candidacy.awaited.get(&from) else { return };
        // With an exclusion, a leader promotes its partner without this node's confirmation. The
        // partner may then have forgotten its vote in this candidacy.
        let may_have_led = state.exclusion.is_some() && state.last.term != pre_vote.last.term;
        if state.promised != candidacy.term || state.boot_id != pre_vote.boot_id || may_have_led {
            return;
        }
        candidacy.awaited.remove(&from);
        candidacy.votes.extend([(from, state), (self.config.replica, own_state)]);
        let successor = (self.inherited_term == Some(self.log.get_last_position().term))
            .then_some(self.config.replica);
        match decide_election(&candidacy.votes, &self.config, successor) {
            Some(Outcome { winner, is_recovery }) if winner == self.config.replica => {
                let (term, votes) = (candidacy.term, std::mem::take(&mut candidacy.votes));
                self.win_election(term, is_recovery, &votes);
            }
            _ if candidacy.awaited.is_empty() => self.become_leaderless(),
            _ => {}
        }
    }

    fn win_election(&mut self, term: Term, is_recovery: bool, votes: &Votes) {
        let kind = if is_recovery { self.classify_recovery(votes) } else { ClaimKind::Takeover };
        self.become_leader(term, kind, votes, Sharing::Shared);
    }

    pub(super) fn advance_election(&mut self, mut is_broadcast_due: bool) {
        if self.get_leader().is_some() || self.is_sole_survivor() && !self.can_continue_ballot() {
            return;
        }
        if self.siblings.is_empty() {
            if !self.may_begin_recovery() {
                return;
            }
            let ballot =
                if self.is_sole_survivor() { self.promised.ballot } else { self.create_ballot() };
            let (term, vote) = (self.create_term(ballot), self.get_node_state());
            return self.win_election(term, true, &[(self.config.replica, vote)].into());
        }
        if let Role::Candidate(candidacy) = &self.role
            && self.clock.has_elapsed(candidacy.started_ms, self.config.timeouts.election_ms)
        {
            self.become_leaderless();
        }
        if let Some(candidacy) = self.create_candidacy() {
            self.role = Role::Candidate(candidacy);
            is_broadcast_due = true;
        }
        if is_broadcast_due {
            self.broadcast_election_messages();
        }
    }

    /// Returns a new candidacy if the pre-votes say that this node would win.
    fn create_candidacy(&mut self) -> Option<Candidacy> {
        let is_leaderless = matches!(self.role, Role::Leaderless { .. });
        if !is_leaderless || self.clock.get_ms() < self.next_candidacy_ms {
            return None;
        }
        let mut pre_votes: Votes = (self.siblings.keys())
            .filter_map(|&replica| Some((replica, self.get_pre_vote(replica)?)))
            .collect();
        let awaited = pre_votes.clone();
        pre_votes.insert(self.config.replica, self.get_node_state());
        let successor = (self.inherited_term == Some(self.log.get_last_position().term))
            .then_some(self.config.replica);
        let outcome = decide_election(&pre_votes, &self.config, successor)
            .filter(|outcome| outcome.winner == self.config.replica)
            .filter(|outcome| !outcome.is_recovery || self.may_begin_recovery())?;
        let ballot = match outcome.is_recovery {
            true => self.create_ballot(),
            false if self.is_pair() => self.promised.ballot,
            false => self.highest_ballot,
        };
        let (term, started_ms) = (self.create_term(ballot), self.clock.get_ms());
        Some(Candidacy { term, started_ms, awaited, votes: Votes::new() })
    }

    /// Returns a ballot above all known ones and, if the clocks are right, above all earlier ones.
    pub(super) fn create_ballot(&mut self) -> u64 {
        let time_ms = self.clock.get_unix_ms().min(MAX_BALLOT_TIME_MS);
        let prefix = time_ms.max((self.highest_ballot >> BALLOT_SUFFIX_BITS) + 1);
        let nonce: u64 = self.rng.random_range(0..1 << (BALLOT_SUFFIX_BITS - REPLICA_BITS));
        self.highest_ballot =
            prefix << BALLOT_SUFFIX_BITS | nonce << REPLICA_BITS | u64::from(self.config.replica);
        self.highest_ballot
    }

    pub(super) fn create_term(&mut self, ballot: u64) -> Term {
        self.highest_number = (self.highest_number + 1).max(self.clock.get_unix_ms());
        let nonce = create_nonce(self.rng.next_u64() as u32, &self.config.replicas);
        Term { ballot, number: self.highest_number, nonce }
    }

    fn broadcast_election_messages(&mut self) {
        for replica in self.siblings.keys().copied().collect::<Vec<_>>() {
            let hears_recipient = self.is_reachable(&self.siblings[&replica]);
            self.send_pre_vote(replica, hears_recipient);
            if let Role::Candidate(candidacy) = &self.role
                && candidacy.awaited.contains_key(&replica)
            {
                self.send(replica, Body::VoteRequest { term: candidacy.term });
            }
        }
    }
}

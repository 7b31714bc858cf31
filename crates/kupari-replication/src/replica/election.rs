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

use kupari_types::ledger::ReplicaId;
use rand::Rng;

use super::{Replica, Role};
use crate::Term;
use crate::message::{Body, NodeState};

/// The states of this node and its voters.
pub(super) type Votes = BTreeMap<ReplicaId, NodeState>;

/// A sibling's latest statement that it has no leader.
#[derive(Debug)]
pub(super) struct PreVote {
    state: NodeState,
    is_mutual: bool,
    received_ms: u64,
}

/// A candidate promises its own term only when it wins. Until then it can withdraw and follow a
/// lower term, so a failed candidacy does not depose a working leader.
#[derive(Debug)]
pub(super) struct Candidacy {
    pub term: Term,
    started_ms: u64,
    /// The boot ids of the siblings that were asked and have not voted.
    awaited: BTreeMap<ReplicaId, u64>,
    votes: Votes,
}

/// The result that a set of votes supports.
#[derive(Clone, Copy, Debug)]
struct Outcome {
    winner: ReplicaId,
    is_recovery: bool,
}

/// Applies the election rule to `votes` from a member with `node_count` nodes, two or three.
fn decide_election(votes: &Votes, node_count: usize) -> Option<Outcome> {
    let voter_count = votes.values().filter(|state| state.is_voter).count();
    let has_all_votes = votes.len() == node_count;
    // Two voters intersect every write quorum. So does one node of a pair, unless the other
    // took over in an earlier run. The ledger would show that, and the first would be a learner.
    let is_ordinary_election = voter_count >= 2
        || (node_count == 2
            && has_all_votes
            && voter_count == 1
            && votes.values().all(|state| state.is_voter || state.has_read_ledger));
    if !is_ordinary_election && !has_all_votes {
        return None;
    }
    let (&winner, _) = votes
        .iter()
        .filter(|(_, state)| state.is_voter || !is_ordinary_election)
        .max_by_key(|&(&replica, state)| (state.last, Reverse(replica)))?;
    Some(Outcome { winner, is_recovery: !is_ordinary_election })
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
            self.send(from, Body::PreVote { hears_recipient: true });
        }
    }

    /// Returns the state of `replica` if it has no leader and messages flow both ways.
    fn get_pre_vote(&self, replica: ReplicaId) -> Option<NodeState> {
        let pre_vote = self.siblings[&replica].pre_vote.as_ref()?;
        let timeout_ms = self.config.timeouts.election_ms;
        let is_expired = self.clock.has_elapsed(pre_vote.received_ms, timeout_ms);
        (pre_vote.is_mutual && !is_expired).then_some(pre_vote.state)
    }

    pub(super) fn handle_vote_request(&mut self, from: ReplicaId, term: Term) {
        let is_available = match &self.role {
            Role::Leaderless { .. } => !self.takeover.is_sole_writer,
            Role::Candidate(candidacy) => term > candidacy.term,
            Role::Follower { .. } | Role::Leader(_) => false,
        };
        if !is_available || term < self.promised {
            return self.send(from, Body::Refusal);
        }
        if term > self.promised {
            self.promise_term(term);
            self.role = Role::Leaderless { since_ms: self.clock.get_ms() };
            self.next_candidacy_ms = self.clock.get_ms() + self.config.timeouts.election_ms / 2;
        }
        self.send(from, Body::Vote);
    }

    pub(super) fn handle_vote(&mut self, from: ReplicaId, state: NodeState) {
        let own_state = self.get_node_state();
        let Role::Candidate(candidacy) = &mut self.role else { return };
        if state.promised != candidacy.term || candidacy.awaited.get(&from) != Some(&state.boot_id)
        {
            return;
        }
        candidacy.awaited.remove(&from);
        candidacy.votes.extend([(from, state), (self.config.replica, own_state)]);
        match decide_election(&candidacy.votes, self.config.replicas.len()) {
            Some(Outcome { winner, is_recovery }) if winner == self.config.replica => {
                let (term, votes) = (candidacy.term, std::mem::take(&mut candidacy.votes));
                self.become_leader(term, is_recovery, &votes);
            }
            _ if candidacy.awaited.is_empty() => self.become_leaderless(),
            _ => {}
        }
    }

    pub(super) fn advance_election(&mut self, mut is_broadcast_due: bool) {
        if self.get_leader().is_some() {
            return;
        }
        if self.get_quorum_size() == 1 {
            let term = self.create_term();
            return self.become_leader(term, !self.is_voter, &Votes::new());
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
        let Role::Leaderless { since_ms } = self.role else { return None };
        // The winner of a pair may move the node set away from a sibling that wrote alone, so those
        // writes must be on its own disk first.
        let has_volatile_entries = self.log.get_durable_index() < self.log.get_last_index();
        if self.clock.get_ms() < self.next_candidacy_ms || self.is_pair() && has_volatile_entries {
            return None;
        }
        let mut pre_votes: Votes = (self.siblings.keys())
            .filter_map(|&replica| Some((replica, self.get_pre_vote(replica)?)))
            .collect();
        let awaited = pre_votes.iter().map(|(&replica, state)| (replica, state.boot_id)).collect();
        pre_votes.insert(self.config.replica, self.get_node_state());
        let outcome = decide_election(&pre_votes, self.config.replicas.len())?;
        // A pair with one voter avoids the recovery if the other reads the ledger in time.
        let awaits_ledger = outcome.is_recovery
            && self.is_pair()
            && pre_votes.values().any(|state| state.is_voter)
            && !self.clock.has_elapsed(since_ms, self.config.timeouts.fallback_ms);
        (outcome.winner == self.config.replica && !awaits_ledger).then(|| Candidacy {
            term: self.create_term(),
            started_ms: self.clock.get_ms(),
            awaited,
            votes: Votes::new(),
        })
    }

    /// Returns whether this node, which won with `votes`, continues from a restored log that may lack
    /// committed writes. It lacks none if every write quorum contains a node that kept its disk.
    pub(super) fn may_restore_lose_writes(&self, votes: &Votes) -> bool {
        let mut states = votes.clone();
        states.insert(self.config.replica, self.get_node_state());
        let is_intact = |state: &&NodeState| !state.is_restored && state.last.index > 0;
        let writes_need_both = self.is_pair()
            && self.takeover.has_read_ledger
            && self.takeover.node_set.sole_writer.is_none();
        let last = self.log.get_last_position();
        states.values().filter(is_intact).count() < if writes_need_both { 1 } else { 2 }
            && states.values().any(|state| state.is_restored && state.last == last)
    }

    fn create_term(&mut self) -> Term {
        self.highest_term = Term {
            node_set_version: self
                .highest_term
                .node_set_version
                .max(self.takeover.node_set.version),
            number: (self.highest_term.number + 1).max(self.clock.get_unix_ms()),
            nonce: self.rng.next_u64(),
        };
        self.highest_term
    }

    fn broadcast_election_messages(&mut self) {
        for replica in self.siblings.keys().copied().collect::<Vec<_>>() {
            let hears_recipient = self.is_reachable(&self.siblings[&replica]);
            self.send(replica, Body::PreVote { hears_recipient });
            if let Role::Candidate(candidacy) = &self.role
                && candidacy.awaited.contains_key(&replica)
            {
                self.send(replica, Body::VoteRequest { term: candidacy.term });
            }
        }
    }
}

//! Elections, commits, promotion and restarts, for a three-node member.
//!
//! A term has one entry, so a log is a set of terms. An entry counts as committed from the first
//! moment at which its leader could commit it.
//!
//! A request and its reply are one step, and the
//! requester acts on the replies in a later one. That covers delayed replies, including those from
//! a node that has since restarted. Any step may also never happen, which covers loss and pauses.

use stateright::{Model, Property};

use crate::SAFETY;

/// A rule of the protocol that a test can leave out.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Guard {
    /// A restarted node is not a voter.
    LearnerAfterRestart,
    /// An election without enough voters needs all nodes.
    RecoveryNeedsAllNodes,
    /// Such an election is flagged as a recovery.
    RecoveryIsFlagged,
    /// A vote counts only from a process that ran when the candidacy began.
    VotersFixedAtStart,
    /// A three-node member's leader promotes only after the third node has confirmed its term.
    ThirdNodeConfirms,
    /// That confirmation is later than the follower's restart.
    ConfirmationAfterRestart,
    /// The confirming node is a voter, or a learner that the leader has admitted.
    ConfirmerIsVoter,
    /// A follower copies the leader's log before it is promoted.
    CatchUpBeforePromotion,
    /// A node and one that it excludes elect nobody without the third.
    ExcludedVoteNeedsAllNodes,
    /// A leader commits nothing with the node that it excludes.
    ExcludedNodeIsNotCounted,
    /// A leader relies on an exclusion only once its partner has confirmed it.
    ExclusionNeedsAgreement,
    /// A node stops relying on an exclusion when it votes.
    VoteEndsAgreement,
    /// The vote of a node with an exclusion counts only if it has not led since the candidacy began.
    VoterHasNotLed,
    /// A leader keeps its own promise until its partner has confirmed the release.
    ReleaseNeedsConfirmation,
}

const NODE_COUNT: usize = 3;
const MAX_TERMS: usize = 4;

/// A set of terms or nodes, by index.
type Bits = u8;

fn contains(bits: Bits, index: usize) -> bool {
    bits & (1 << index) != 0
}

/// Orders terms: one more than the term's index. Clocks are taken to be right.
type Rank = u8;

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub enum Role {
    #[default]
    Follower,
    /// `asked` excludes nodes that restarted since. A vote is (is a voter, last term, excluded node).
    Candidate { rank: Rank, asked: Bits, votes: [Option<(bool, Rank, Option<usize>)>; 3] },
    /// `admitted` holds the followers whose current process the leader may promote.
    Leader { term: usize, admitted: Bits, has_ack: bool },
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct Node {
    pub log: Bits,
    promised: Rank,
    pub is_voter: bool,
    pub role: Role,
    excluded: Option<usize>,
    is_exclusion_agreed: bool,
    /// It leads, and its messages release its partner from the exclusion.
    is_releasing: bool,
}

/// The history of one term, which only the invariant reads.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct TermRecord {
    log: Bits,
    is_recovery: bool,
    is_committed: bool,
    /// The nodes that wrote the term's entry and have not lost it to an old or empty disk.
    holders: Bits,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct State {
    pub nodes: [Node; 3],
    terms: [TermRecord; MAX_TERMS],
    term_count: usize,
    restart_count: u8,
    exclusion_count: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Disk {
    Intact,
    WithoutLastEntry,
    Empty,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Campaign(usize),
    Vote { voter: usize, candidate: usize },
    Win(usize),
    Confirm { follower: usize, leader: usize },
    Replicate { follower: usize, leader: usize },

    Restart(usize, Disk),
    Exclude { follower: usize, leader: usize },
    Release(usize),
}

pub struct ReplicationModel {
    pub max_terms: usize,
    pub max_restarts: u8,
    pub max_exclusions: u8,
    pub removed_guard: Option<Guard>,
}

impl State {
    fn get_rank(&self, term: usize) -> Rank {
        term as u8 + 1
    }

    fn get_last_rank(&self, log: Bits) -> Rank {
        let ranks =
            (0..MAX_TERMS).filter(|&term| contains(log, term)).map(|term| self.get_rank(term));
        ranks.max().unwrap_or_default()
    }

    /// Returns whether the log of `later` lacks the entry of `earlier`, and both are committed.
    fn has_dropped(&self, earlier: usize, later: usize) -> bool {
        let (first, second) = (self.terms[earlier], self.terms[later]);
        first.is_committed
            && second.is_committed
            && !contains(second.log, earlier)
            && !contains(first.log, later)
    }

    fn iter_losses(&self) -> impl Iterator<Item = (usize, usize)> {
        (0..self.term_count)
            .flat_map(|later| (0..later).map(move |earlier| (earlier, later)))
            .filter(|&(earlier, later)| self.has_dropped(earlier, later))
    }

    /// A committed entry is dropped only by a recovery, and only if no disk of its quorum has it.
    fn is_safe(&self) -> bool {
        self.iter_losses().all(|(earlier, later)| {
            let is_flagged = (earlier + 1..self.term_count)
                .any(|term| self.terms[term].is_recovery && contains(self.terms[later].log, term));
            is_flagged && self.terms[earlier].holders == 0
        })
    }
}

impl ReplicationModel {
    pub fn has_guard(&self, guard: Guard) -> bool {
        self.removed_guard != Some(guard)
    }

    fn start_campaign(&self, state: &mut State, candidate: usize) -> Option<()> {
        let term = state.term_count;
        (term < self.max_terms).then_some(())?;
        state.term_count += 1;
        state.nodes[candidate].role =
            Role::Candidate { rank: state.get_rank(term), asked: 0b111, votes: [None; 3] };
        Some(())
    }

    fn cast_vote(&self, state: &mut State, voter: usize, candidate: usize) -> Option<()> {
        let node = state.nodes[voter];
        let vote = (node.is_voter, state.get_last_rank(node.log), node.excluded);
        let Role::Candidate { rank, asked, votes } = &mut state.nodes[candidate].role else {
            return Some(());
        };
        let is_asked = contains(*asked, voter) || !self.has_guard(Guard::VotersFixedAtStart);
        (is_asked && *rank > node.promised && votes[voter].is_none()).then_some(())?;
        votes[voter] = Some(vote);
        let is_exclusion_agreed =
            node.is_exclusion_agreed && !self.has_guard(Guard::VoteEndsAgreement);
        state.nodes[voter] =
            Node { is_exclusion_agreed, promised: *rank, role: Role::Follower, ..node };
        Some(())
    }

    fn win_election(&self, state: &mut State, candidate: usize) -> Option<()> {
        let node = state.nodes[candidate];
        let Role::Candidate { rank, asked, mut votes } = node.role else { return None };
        let last = state.get_last_rank(node.log);
        votes[candidate] = Some((node.is_voter, last, node.excluded));
        let has_excluded_vote = votes
            .iter()
            .flatten()
            .filter_map(|vote| vote.2)
            .any(|excluded| votes[excluded].is_some());
        let excluded = node.excluded.filter(|&excluded| votes[excluded].is_none());
        let votes = || votes.iter().flatten();
        let has_all_votes = votes().count() == NODE_COUNT;
        let voter_count = votes().filter(|vote| vote.0).count();
        (has_all_votes || !has_excluded_vote || !self.has_guard(Guard::ExcludedVoteNeedsAllNodes))
            .then_some(())?;
        let is_recovery = voter_count < 2 && !(node.is_voter && node.is_exclusion_agreed);
        let is_elected = if is_recovery {
            let is_majority_enough =
                !self.has_guard(Guard::RecoveryNeedsAllNodes) && votes().count() >= 2;
            (has_all_votes || is_majority_enough) && votes().all(|vote| vote.1 <= last)
        } else {
            node.is_voter && votes().all(|vote| !vote.0 || vote.1 <= last)
        };
        (is_elected && rank > node.promised).then_some(())?;

        let term = usize::from(rank) - 1;
        let log = node.log | 1 << term;
        state.terms[term] = TermRecord {
            log,
            is_recovery: is_recovery && self.has_guard(Guard::RecoveryIsFlagged),
            holders: 1 << candidate,
            ..state.terms[term]
        };
        let admitted = match has_all_votes {
            true if self.has_guard(Guard::VotersFixedAtStart) => asked,
            true => 0b111,
            false if node.is_exclusion_agreed => asked & !(1 << excluded?),
            false => 0,
        };
        let role = Role::Leader { term, admitted, has_ack: false };
        let is_exclusion_agreed = node.is_exclusion_agreed && excluded.is_some();
        state.nodes[candidate] = Node {
            excluded,
            is_exclusion_agreed,
            is_releasing: false,
            log,
            promised: rank,
            is_voter: true,
            role,
        };
        Some(())
    }

    /// Makes `follower` accept the term of `leader`, and returns that term.
    fn follow_leader(&self, state: &mut State, follower: usize, leader: usize) -> Option<usize> {
        let Role::Leader { term, admitted, .. } = state.nodes[leader].role else { return None };
        let rank = state.get_rank(term);
        let Node { excluded, is_releasing, .. } = state.nodes[leader];
        let node = &mut state.nodes[follower];
        (rank >= node.promised).then_some(())?;
        let announced = excluded.filter(|&excluded| excluded != follower && !is_releasing);
        node.is_exclusion_agreed &= (node.promised, node.excluded) == (rank, announced);
        (node.promised, node.role, node.excluded) = (rank, Role::Follower, announced);
        node.is_releasing = false;
        if (node.is_voter || is_releasing && contains(admitted, follower))
            && excluded.is_some_and(|excluded| excluded != follower)
        {
            let node = &mut state.nodes[leader];
            (node.excluded, node.is_exclusion_agreed, node.is_releasing) =
                (announced, !is_releasing, false);
        }
        Some(term)
    }

    /// Lets `follower` confirm a round, on which the admission of the three-node member's third node depends.
    fn confirm_round(&self, state: &mut State, follower: usize, leader: usize) -> Option<()> {
        self.follow_leader(state, follower, leader)?;
        let Node { excluded, is_exclusion_agreed, .. } = state.nodes[leader];
        let is_voter = state.nodes[follower].is_voter;
        let Role::Leader { admitted, .. } = &mut state.nodes[leader].role else { return None };
        let is_admitted = contains(*admitted, follower) && excluded.is_none();
        if is_voter || is_admitted || !self.has_guard(Guard::ConfirmerIsVoter) {
            *admitted |= 1 << (3 - follower - leader);
        } else if is_exclusion_agreed {
            *admitted |= 1 << follower;
            self.void_leader_votes(state, leader);
        }
        Some(())
    }

    /// Keeps a `leader` that has admitted a learner under an exclusion out of the current candidacies.
    fn void_leader_votes(&self, state: &mut State, leader: usize) {
        let voids_vote =
            state.nodes[leader].excluded.is_some() && self.has_guard(Guard::VoterHasNotLed);
        for node in state.nodes.iter_mut().filter(|_| voids_vote) {
            if let Role::Candidate { asked, .. } = &mut node.role {
                *asked &= !(1 << leader);
            }
        }
    }

    fn replicate_log(&self, state: &mut State, follower: usize, leader: usize) -> Option<()> {
        let Role::Leader { admitted, .. } = state.nodes[leader].role else { return Some(()) };
        let term = self.follow_leader(state, follower, leader)?;
        let (node, leader_node) = (state.nodes[follower], state.nodes[leader]);
        let is_excluded = leader_node.excluded == Some(follower);
        let is_term_confirmed =
            leader_node.is_exclusion_agreed || !self.has_guard(Guard::ThirdNodeConfirms);
        (node.is_voter || contains(admitted, follower) || is_term_confirmed).then_some(())?;

        self.void_leader_votes(state, leader);
        state.nodes[follower].is_voter = true;
        if node.is_voter || self.has_guard(Guard::CatchUpBeforePromotion) {
            state.nodes[follower].log = leader_node.log;
            state.terms[term].holders |= 1 << follower;
            state.terms[term].is_committed |=
                !is_excluded || !self.has_guard(Guard::ExcludedNodeIsNotCounted);
            state.nodes[follower].is_exclusion_agreed = node.excluded.is_some();
            state.nodes[leader].role = Role::Leader { term, admitted, has_ack: true };
        }
        Some(())
    }

    fn restart_node(&self, state: &mut State, index: usize, disk: Disk) -> Option<()> {
        (state.restart_count < self.max_restarts).then_some(())?;
        state.restart_count += 1;
        let node = state.nodes[index];
        let log = match disk {
            Disk::Intact => node.log,
            _ if node.log == 0 => return None,
            Disk::WithoutLastEntry => node.log & !(1 << (state.get_last_rank(node.log) - 1)),
            Disk::Empty => 0,
        };
        for (term, record) in state.terms.iter_mut().enumerate() {
            if contains(node.log & !log, term) {
                record.holders &= !(1 << index);
            }
        }
        state.nodes[index] = Node {
            log,
            promised: state.get_last_rank(log),
            is_voter: !self.has_guard(Guard::LearnerAfterRestart),
            ..Node::default()
        };
        for node in &mut state.nodes {
            match &mut node.role {
                Role::Candidate { asked, .. } => *asked &= !(1 << index),
                Role::Leader { admitted, .. }
                    if self.has_guard(Guard::ConfirmationAfterRestart) =>
                {
                    *admitted &= !(1 << index);
                }
                _ => {}
            }
        }
        Some(())
    }
}

impl Model for ReplicationModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        state.nodes[..NODE_COUNT].iter_mut().for_each(|node| node.is_voter = true);
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        // All nodes are alike at first, so node 0 takes the first step.
        let is_initial = state.term_count == 0 && state.restart_count == 0;
        for node in 0..if is_initial { 1 } else { NODE_COUNT } {
            // Abandoning a candidacy that has no vote only wastes a term.
            if !matches!(state.nodes[node].role, Role::Candidate { votes: [None, None, None], .. })
            {
                actions.push(Action::Campaign(node));
            }
            actions.extend(
                [Disk::Intact, Disk::WithoutLastEntry, Disk::Empty]
                    .map(|disk| Action::Restart(node, disk)),
            );
            let others = (0..NODE_COUNT).filter(|&other| other != node);
            match state.nodes[node].role {
                Role::Follower => {}
                Role::Candidate { .. } => {
                    actions.push(Action::Win(node));
                    actions.extend(others.map(|voter| Action::Vote { voter, candidate: node }));
                }
                Role::Leader { .. } => {
                    actions.extend(state.nodes[node].excluded.map(|_| Action::Release(node)));
                    for follower in others {
                        actions.push(Action::Exclude { follower, leader: node });
                        actions.push(Action::Replicate { follower, leader: node });
                        actions.push(Action::Confirm { follower, leader: node });
                    }
                }
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Campaign(node) => self.start_campaign(&mut next, node)?,
            Action::Vote { voter, candidate } => self.cast_vote(&mut next, voter, candidate)?,
            Action::Win(node) => self.win_election(&mut next, node)?,
            Action::Confirm { follower, leader } => {
                self.confirm_round(&mut next, follower, leader)?
            }
            Action::Replicate { follower, leader } => {
                self.replicate_log(&mut next, follower, leader)?
            }

            Action::Exclude { follower, leader } => {
                let node = &mut next.nodes[leader];
                (state.exclusion_count < self.max_exclusions && node.excluded.is_none())
                    .then_some(())?;
                node.excluded = Some(follower);
                node.is_exclusion_agreed = !self.has_guard(Guard::ExclusionNeedsAgreement);
                next.exclusion_count += 1;
            }
            Action::Release(leader) => {
                let node = &mut next.nodes[leader];
                (node.is_exclusion_agreed, node.is_releasing) = (false, true);
                if !self.has_guard(Guard::ReleaseNeedsConfirmation) {
                    (node.excluded, node.is_releasing) = (None, false);
                }
            }
            Action::Restart(node, disk) => self.restart_node(&mut next, node, disk)?,
        }
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |_, state: &State| state.is_safe()),
            Property::sometimes("a recovery drops an entry", |_, state: &State| {
                state.iter_losses().next().is_some()
            }),
            Property::sometimes("every term commits", |model: &Self, state: &State| {
                state.terms[..model.max_terms].iter().all(|record| record.is_committed)
            }),
        ]
    }
}

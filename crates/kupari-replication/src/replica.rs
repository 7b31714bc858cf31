//! One node's state, its inputs and its outputs. The submodules hold the rules.

mod clock;
mod election;
mod follower;
mod leader;
mod progress;
mod status;
mod takeover;

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use kupari_types::Time;
use kupari_types::ledger::{NodeSet, ReplicaId};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use self::clock::Clock;
use self::election::{Candidacy, PreVote};
use self::follower::FollowerState;
use self::leader::Leadership;
pub use self::status::Status;
use self::takeover::Takeover;
use crate::log::Log;
use crate::message::{Body, NodeState};
use crate::{Config, Entry, Message, Position, StoredLog, Term, Write};

/// The deadline of a node without siblings, which has no timeouts.
const IDLE_DEADLINE_MS: u64 = 60_000;

/// An action that the caller performs for a [`Replica`].
#[derive(Clone, Debug)]
pub enum Output {
    /// Send a message, at once and on a best-effort basis.
    Send {
        /// The recipient.
        to: ReplicaId,
        /// The message.
        message: Message,
    },
    /// Make a write durable, in order, then call [`Replica::handle_writes_completed`].
    Write(Write),
    /// Submit this compare-and-swap to the ledger. It is repeated after each block while needed.
    Reconfigure(NodeSet),
}

#[derive(Debug)]
enum Role {
    Leaderless { since_ms: u64 },
    Candidate(Candidacy),
    Follower { leader: ReplicaId, heard_ms: u64 },
    Leader(Leadership),
}

/// What this node knows about another node of the member.
#[derive(Debug, Default)]
struct Sibling {
    /// From its latest message. Boot ids have no order, so a delayed message can briefly bring
    /// back an earlier one. That costs time only.
    boot_id: Option<u64>,
    heard_ms: u64,
    is_link_closed: bool,
    has_different_replicas: bool,
    pre_vote: Option<PreVote>,
}

/// One run of one node's replication.
///
/// Pass inputs to the `handle_*` methods. After each group of inputs or calls that change the log,
/// and at [`get_deadline_ms`](Self::get_deadline_ms), call [`advance`](Self::advance) and then
/// drain [`poll_output`](Self::poll_output). Apply the entries up to
/// [`get_committed_index`](Self::get_committed_index) and report them with
/// [`set_applied_index`](Self::set_applied_index).
#[derive(Debug)]
pub struct Replica {
    config: Config,
    rng: StdRng,
    clock: Clock,
    boot_id: u64,
    log: Log,
    role: Role,
    is_voter: bool,
    /// The end of the stored log, if a restore or a repair produced that log.
    restored_position: Option<Position>,
    /// This process accepts nothing from a lower term.
    promised: Term,
    /// The highest term seen anywhere. A new term exceeds it.
    highest_term: Term,
    follower: FollowerState,
    takeover: Takeover,
    siblings: BTreeMap<ReplicaId, Sibling>,
    requested_round: u64,
    confirmed_round: u64,
    /// When the next heartbeat or pre-vote is due.
    next_broadcast_ms: u64,
    /// Until then, this node lets the candidate that it voted for finish.
    next_candidacy_ms: u64,
    outputs: VecDeque<Output>,
}

impl Replica {
    /// Starts a learner from its disk. Everything in `stored` must be durable.
    pub fn new(config: Config, stored: StoredLog, now: Time) -> Self {
        let mut rng = StdRng::seed_from_u64(config.seed);
        let log = Log::new(stored);
        let last = log.get_last_position();
        let siblings = config.replicas.iter().filter(|&&replica| replica != config.replica);
        Self {
            boot_id: rng.next_u64(),
            rng,
            clock: Clock::new(now, 2 * config.timeouts.heartbeat_ms),
            log,
            role: Role::Leaderless { since_ms: 0 },
            is_voter: false,
            restored_position: None,
            promised: last.term,
            highest_term: last.term,
            follower: FollowerState::default(),
            takeover: Takeover::new(last.index > 0),
            siblings: siblings.map(|&replica| (replica, Sibling::default())).collect(),
            requested_round: 0,
            confirmed_round: 0,
            next_broadcast_ms: 0,
            next_candidacy_ms: 0,
            outputs: VecDeque::new(),
            config,
        }
    }

    /// Notes, before the first input, that the stored log came from a backup or a repair.
    pub fn note_restored_log(&mut self) {
        self.restored_position = Some(self.log.get_last_position());
    }

    /// Handles a message from any run of the node `from`.
    pub fn handle_message(&mut self, now: Time, from: ReplicaId, message: Message) {
        self.clock.update(now);
        let Message { sender, recipient_boot_id, replicas, node_set, body } = message;
        let is_disk_stalled = self.is_disk_stalled();
        let Some(sibling) = self.siblings.get_mut(&from) else { return };
        sibling.has_different_replicas = replicas != self.config.replicas;
        if sibling.has_different_replicas || is_disk_stalled {
            return;
        }
        sibling.heard_ms = self.clock.get_ms();
        sibling.is_link_closed = false;
        let is_new_boot = sibling.boot_id.replace(sender.boot_id) != Some(sender.boot_id);
        if is_new_boot || matches!(body, Body::Append(_) | Body::Ack(_)) {
            sibling.pre_vote = None;
        }

        // The body is validated under the sender's node set or a later one.
        self.adopt_node_set(node_set);
        self.observe_term(sender.promised);
        if is_new_boot {
            self.restart_progress(from);
        }

        let is_for_this_boot = recipient_boot_id == Some(self.boot_id);
        match body {
            Body::Refusal => {}
            Body::PreVote { hears_recipient } => {
                self.handle_pre_vote(from, sender, hears_recipient && is_for_this_boot);
            }
            _ if !is_for_this_boot => self.send(from, Body::Refusal),
            Body::VoteRequest { term } => self.handle_vote_request(from, term),
            Body::Vote => self.handle_vote(from, sender),
            Body::Append(append) => self.handle_append(from, sender.promised, node_set, append),
            Body::Ack(ack) => self.handle_ack(from, sender, ack),
        }
    }

    /// Handles a hint about the connection to `replica`. It saves waiting for a timeout.
    pub fn handle_link(&mut self, now: Time, replica: ReplicaId, is_connected: bool) {
        self.clock.update(now);
        let Some(sibling) = self.siblings.get_mut(&replica) else { return };
        if is_connected {
            self.next_broadcast_ms = 0;
            return;
        }
        sibling.is_link_closed = true;
        sibling.pre_vote = None;
        if self.get_leader() == Some(replica) {
            self.become_leaderless();
        }
    }

    /// Records that the first `count` [`Output::Write`]s of this run are durable.
    pub fn handle_writes_completed(&mut self, count: u64) {
        self.log.complete_writes(count);
        self.update_quorum_progress();
    }

    /// Acts on timeouts and on the inputs since the last call. New entries become one write.
    pub fn advance(&mut self, now: Time) {
        self.clock.update(now);
        let is_broadcast_due = self.clock.get_ms() >= self.next_broadcast_ms;
        if is_broadcast_due {
            self.next_broadcast_ms = self.clock.get_ms() + self.config.timeouts.heartbeat_ms;
        }
        if self.is_disk_stalled() {
            // Silence makes the siblings continue without this node.
            if !matches!(self.role, Role::Leaderless { .. }) {
                self.become_leaderless();
            }
        } else {
            self.advance_follower();
            self.advance_election(is_broadcast_due);
            self.advance_leader(is_broadcast_due);
            self.advance_takeover();
        }
        self.outputs.extend(self.log.flush(self.clock.get_ms()).map(Output::Write));
    }

    /// Returns the [`Time::monotonic_ms`] at which to call [`advance`](Self::advance) next.
    pub fn get_deadline_ms(&self) -> u64 {
        let timeouts = &self.config.timeouts;
        self.clock.to_monotonic_ms(match self.role {
            _ if self.log.has_unwritten_entries() || self.has_unsent_round() => 0,
            Role::Leader(_) if self.siblings.is_empty() => self.clock.get_ms() + IDLE_DEADLINE_MS,
            // Heartbeats arrive before this deadline, so an idle follower's timer never fires.
            Role::Follower { heard_ms, .. } => {
                (heard_ms + timeouts.election_ms).min(self.clock.get_step_limit_ms())
            }
            _ => self.next_broadcast_ms,
        })
    }

    /// Returns the next action to perform.
    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// Returns this node's term while it leads. The term's first entry is already in the log.
    /// A takeover changes the term without an interval of `None`.
    pub fn get_leading_term(&self) -> Option<Term> {
        matches!(self.role, Role::Leader(_)).then_some(self.promised)
    }

    /// Returns the node that this one believes to be the leader.
    pub fn get_leader(&self) -> Option<ReplicaId> {
        match self.role {
            Role::Leader(_) => Some(self.config.replica),
            Role::Follower { leader, .. } => Some(leader),
            Role::Leaderless { .. } | Role::Candidate(_) => None,
        }
    }

    /// Returns the index up to which entries may be applied. Only [`install`](Self::install) and
    /// [`reset`](Self::reset) lower it.
    pub fn get_committed_index(&self) -> u64 {
        self.log.get_committed_index()
    }

    /// Returns the index of the last entry, committed or not.
    pub fn get_last_index(&self) -> u64 {
        self.log.get_last_index()
    }

    /// Returns the entry at `index`. Every entry after the applied index is available.
    pub fn get_entry(&self, index: u64) -> Option<&Entry> {
        self.log.get_entry(index)
    }

    /// Records that the committed entries up to `index` are applied, so their memory can be freed.
    pub fn set_applied_index(&mut self, index: u64) {
        self.log.set_applied_index(index, self.get_retained_index());
    }

    /// Returns the payload bytes written to disk since the last snapshot.
    pub fn get_log_bytes(&self) -> usize {
        self.log.get_written_bytes()
    }

    /// Replaces the applied entries on disk by `state`, the state machine at the applied index.
    pub fn compact(&mut self, state: Bytes) {
        let write = self.log.compact(state, self.clock.get_ms());
        self.outputs.push_back(Output::Write(write));
    }

    /// Returns the number of voters that must acknowledge a write or a round.
    fn get_quorum_size(&self) -> usize {
        if self.takeover.is_sole_writer { 1 } else { self.config.replicas.len() / 2 + 1 }
    }

    /// Returns whether a write is overdue while a sibling could replace this node.
    fn is_disk_stalled(&self) -> bool {
        let delay_ms = self.log.get_write_delay_ms(self.clock.get_ms());
        self.get_quorum_size() > 1 && delay_ms >= self.config.timeouts.disk_stall_ms
    }

    fn is_reachable(&self, sibling: &Sibling) -> bool {
        sibling.boot_id.is_some()
            && !sibling.is_link_closed
            && !self.clock.has_elapsed(sibling.heard_ms, self.config.timeouts.election_ms)
    }

    fn become_leaderless(&mut self) {
        self.role = Role::Leaderless { since_ms: self.clock.get_ms() };
        self.next_broadcast_ms = 0;
    }

    fn become_voter(&mut self) {
        self.is_voter = true;
        self.takeover.may_rebind = true;
    }

    /// Gives up leading or campaigning if a sibling has promised a higher `term`.
    fn observe_term(&mut self, term: Term) {
        self.highest_term = self.highest_term.max(term);
        match &self.role {
            Role::Leader(_) if term > self.promised => self.become_leaderless(),
            Role::Candidate(candidacy) if term > candidacy.term => self.become_leaderless(),
            _ => {}
        }
    }

    fn promise_term(&mut self, term: Term) {
        if term > self.promised {
            self.promised = term;
            self.highest_term = self.highest_term.max(term);
            self.follower = FollowerState::default();
        }
    }

    fn get_node_state(&self) -> NodeState {
        NodeState {
            boot_id: self.boot_id,
            promised: self.promised,
            last: self.log.get_last_position(),
            is_voter: self.is_voter,
            has_read_ledger: self.takeover.has_read_ledger,
            is_restored: self.restored_position == Some(self.log.get_last_position()),
        }
    }

    fn send(&mut self, to: ReplicaId, body: Body) {
        let message = Message {
            sender: self.get_node_state(),
            recipient_boot_id: self.siblings[&to].boot_id,
            replicas: self.config.replicas.clone(),
            node_set: self.takeover.node_set,
            body,
        };
        self.outputs.push_back(Output::Send { to, message });
    }
}

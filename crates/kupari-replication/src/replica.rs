//! One node's state, its inputs and its outputs. The submodules hold the rules.

mod clock;
mod effective_record;
mod election;
mod eligibility;
mod exclusion;
mod fitness;
mod follower;
mod handover;
mod join;
mod leader;
mod ledger_relay;
mod memory_revert;
mod node_count;
mod overload;
mod partial_history;
mod probe;
mod progress;
mod register;
mod rollback;
mod siblings;
mod starvation;
mod status;
mod takeover;

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use kupari_types::Time;
use kupari_types::ledger::{ReplicaId, WriterRecord};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use self::clock::Clock;
use self::election::{Candidacy, PreVote};
pub use self::exclusion::Exclusion;
use self::fitness::Comparison;
pub(crate) use self::fitness::Fitness;
pub use self::fitness::Impairment;
use self::follower::FollowerState;
use self::handover::Health;
use self::join::Sharing;
use self::leader::Leadership;
pub(crate) use self::ledger_relay::LedgerRelay;
use self::node_count::NodeCount;
use self::overload::Overload;
use self::register::Register;
use self::rollback::LogOrigin;
use self::starvation::{CpuHistory, Starvation};
pub use self::starvation::{CpuReport, CpuSample};
pub use self::status::Status;
use self::takeover::Takeover;
use crate::log::Log;
use crate::{Config, Entry, Message, Position, Snapshot, StoredLog, Term, WitnessRequest, Write};

/// The deadline of a node without siblings, which has no timeouts.
const IDLE_DEADLINE_MS: u64 = 60_000;
/// The resolution with which writes are timed. A longer step of this thread counts as no more,
/// so a busy node does not take its disk for slow.
const DISK_CLOCK_STEP_MS: u64 = 50;

/// An action that the caller performs for a [`Replica`].
#[derive(Clone, Debug)]
pub enum Output {
    /// Send a message, at once and on a best-effort basis.
    Send {
        /// The recipient.
        to: ReplicaId,
        /// The message.
        message: Box<Message>,
    },
    /// Make a write durable, in order, then call [`Replica::handle_writes_completed`].
    Write(Write),
    /// Submit this compare-and-swap to the ledger. It is repeated after each block while needed.
    SwapWriterRecord {
        /// The record that the ledger must hold.
        expected: WriterRecord,
        /// Its replacement.
        record: WriterRecord,
    },
    /// Open connections to this sibling's machine, and call [`Replica::handle_unanswered_probe`] if
    /// it neither accepts nor refuses any.
    ProbeSibling(ReplicaId),
    /// Tell the operator that this node has resigned.
    Handover {
        /// The node that is to lead.
        successor: ReplicaId,
        /// Why this node is less fit.
        impairment: Impairment,
    },
}

#[derive(Debug)]
enum Role {
    Leaderless { since_ms: u64 },
    Candidate(Candidacy),
    Follower { leader: ReplicaId, heard_ms: u64 },
    Leader(Box<Leadership>),
}

/// What this node knows about another node of the member.
#[derive(Debug, Default)]
struct Sibling {
    /// From its latest message. Boot ids have no order, so a delayed message can briefly bring
    /// back an earlier one. That costs time only.
    boot_id: Option<u64>,
    heard_ms: u64,
    /// When its latest complete message arrived. `heard_ms` also counts parts of a message.
    last_message_ms: u64,
    /// It has been silent for [`Timeouts::probe_ms`](crate::Timeouts::probe_ms) since that message.
    is_late: bool,
    is_link_closed: bool,
    is_stopped: bool,
    is_learner: bool,
    is_history_partial: bool,
    /// From its latest message, however old that is.
    is_requeueing: bool,
    /// It is a learner whose log is empty, restored or partly refilled.
    is_unfilled: bool,
    has_different_replicas: bool,
    pre_vote: Option<PreVote>,
    comparison: Comparison,
    cpu_history: CpuHistory,
    relayed_request: Option<WitnessRequest>,
    ledger_relay: LedgerRelay,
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
    disk_clock: Clock,
    boot_id: u64,
    log: Log,
    role: Role,
    is_voter: bool,
    is_history_partial: bool,
    /// A witness has shown that the member committed an entry which this log lacks.
    is_log_incomplete: bool,
    log_origin: LogOrigin,
    /// Whether a vote may let a restored log replace this intact one, until the caller has asked.
    is_log_outranked: bool,
    is_requeueing: bool,
    /// The index that must be durable before the disk is as intact as `log_origin` says.
    intact_index: u64,
    /// This process accepts nothing from a lower term.
    promised: Term,
    /// The highest [`Term::ballot`] and [`Term::number`] seen anywhere. New ones exceed them.
    highest_ballot: u64,
    highest_number: u64,
    follower: FollowerState,
    register: Register,
    takeover: Takeover,
    node_count: NodeCount,
    exclusion: Option<Exclusion>,
    health: Health,
    overload: Overload,
    starvation: Starvation,
    /// The leader of this term resigned in favor of this node, which wins a tie of logs that end in it.
    inherited_term: Option<Term>,
    /// The first entry of the latest term that this process led, until it follows another.
    own_term_begin: Option<Position>,
    siblings: BTreeMap<ReplicaId, Sibling>,
    requested_round: u64,
    confirmed_round: u64,
    /// The member's committed index in the first message that showed it, since the last proof of being in sync.
    sync_index: Option<u64>,
    /// When the next heartbeat or pre-vote is due.
    next_broadcast_ms: u64,
    /// Until then, this node lets the candidate that it voted for finish.
    next_candidacy_ms: u64,
    /// Until then, a late message starts no probe.
    next_probe_ms: u64,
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
            disk_clock: Clock::new(now, DISK_CLOCK_STEP_MS),
            log,
            role: Role::Leaderless { since_ms: 0 },
            is_voter: false,
            is_history_partial: false,
            is_log_incomplete: false,
            log_origin: if last.index == 0 { LogOrigin::Empty } else { LogOrigin::Intact },
            intact_index: 0,
            is_log_outranked: false,
            is_requeueing: false,
            promised: last.term,
            highest_ballot: last.term.ballot,
            highest_number: last.term.number,
            follower: FollowerState::default(),
            register: Register::new(last.term),
            takeover: Takeover::default(),
            node_count: NodeCount::default(),
            exclusion: None,
            health: Health::default(),
            overload: Overload::new(config.timeouts.clone()),
            starvation: Starvation::default(),
            inherited_term: None,
            own_term_begin: None,
            siblings: siblings.map(|&replica| (replica, Sibling::default())).collect(),
            requested_round: 0,
            confirmed_round: 0,
            sync_index: None,
            next_broadcast_ms: 0,
            next_candidacy_ms: 0,
            next_probe_ms: 0,
            outputs: VecDeque::new(),
            config,
        }
    }

    /// Sets [`Config::lost_replica_count`], before the first input.
    pub fn set_lost_replica_count(&mut self, lost_replica_count: usize) {
        self.config.lost_replica_count = lost_replica_count;
    }

    /// Records that the first `count` [`Output::Write`]s of this run are durable.
    pub fn handle_writes_completed(&mut self, count: u64) {
        self.log.complete_writes(count, self.disk_clock.get_ms());
        self.update_quorum_progress();
    }

    /// Acts on timeouts and on the inputs since the last call. New entries become one write.
    pub fn advance(&mut self, now: Time) {
        self.update_clocks(now);
        let is_broadcast_due = self.clock.get_ms() >= self.next_broadcast_ms;
        if is_broadcast_due {
            self.next_broadcast_ms = self.clock.get_ms() + self.config.timeouts.heartbeat_ms;
        }
        self.forget_silent_siblings();
        self.advance_probe();
        self.advance_follower();
        self.confirm_stuck_write();
        self.advance_takeover(is_broadcast_due);
        self.advance_election(is_broadcast_due);
        self.advance_leader(is_broadcast_due);
        self.advance_handover();
        if self.log.has_unwritten_entries() {
            let write = self.log.create_append(self.disk_clock.get_ms());
            self.outputs.push_back(Output::Write(write));
        }
        self.probe_disk();
    }

    /// Returns the [`Time::monotonic_ms`] at which to call [`advance`](Self::advance) next.
    pub fn get_deadline_ms(&self) -> u64 {
        let timeouts = &self.config.timeouts;
        let role_deadline_ms = match self.role {
            _ if self.log.has_unwritten_entries() || self.has_unsent_round() => 0,
            Role::Leader(_) if self.siblings.is_empty() => self.clock.get_ms() + IDLE_DEADLINE_MS,
            // Heartbeats arrive before this deadline, so an idle follower's timer never fires.
            Role::Follower { heard_ms, .. } => {
                (heard_ms + timeouts.election_ms).min(self.clock.get_step_limit_ms())
            }
            _ => self.next_broadcast_ms,
        };
        let deadline_ms =
            self.clock.to_monotonic_ms(role_deadline_ms.min(self.get_probe_deadline_ms()));
        if self.log.has_pending_writes() && !self.siblings.is_empty() {
            deadline_ms.min(self.disk_clock.to_monotonic_ms(self.disk_clock.get_step_limit_ms()))
        } else {
            deadline_ms
        }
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

    /// Returns the payload bytes of the committed entries after the applied index.
    pub fn count_unapplied_bytes(&self) -> u64 {
        self.log.count_unapplied_bytes()
    }

    /// Returns the payload bytes written to disk since the last snapshot.
    pub fn get_log_bytes(&self) -> usize {
        self.log.get_written_bytes()
    }

    /// Returns the position of the applied index, whose state the caller may take its time to encode.
    pub fn begin_compaction(&mut self) -> Position {
        self.log.begin_compaction()
    }

    /// Replaces the entries on disk up to `position` by `state`, the state machine at that position.
    /// Returns false if the log was replaced, or another compaction began, in the meantime.
    pub fn finish_compaction(&mut self, position: Position, state: Bytes) -> bool {
        let now_ms = self.disk_clock.get_ms();
        let Some(write) = self.log.finish_compaction(Snapshot { position, state }, now_ms) else {
            return false;
        };
        self.outputs.push_back(Output::Write(write));
        // A snapshot lowers the committed index on disk to its own.
        if self.log.get_committed_index() > position.index {
            self.write_committed_index();
        }
        true
    }

    /// Writes the committed index, which otherwise reaches the disk only with the next entry.
    pub fn write_committed_index(&mut self) {
        self.outputs.push_back(Output::Write(self.log.create_append(self.disk_clock.get_ms())));
    }

    /// Returns the number of voters that must acknowledge a write or a round.
    fn get_quorum_size(&self) -> usize {
        match self.get_sharing() {
            Some(Sharing::Unshared) => 1,
            _ => self.config.replicas.len() / 2 + 1,
        }
    }

    fn update_clocks(&mut self, now: Time) {
        let gap_ms = self.clock.update(now);
        self.overload.record_gap(gap_ms, self.clock.get_ms(), &mut self.config.timeouts);
        if self.overload.is_late(gap_ms) {
            self.starvation.record_late_step(gap_ms);
        }
        self.disk_clock.update(now);
    }

    /// `promotion_index` ends the entries that make the log complete, or that report the rollback.
    fn become_voter(&mut self, promotion_index: u64) {
        self.mark_log_intact(promotion_index);
        (self.is_voter, self.is_log_incomplete) = (true, false);
        self.register.was_sole_writer = false;
    }

    fn become_leaderless(&mut self) {
        self.role = Role::Leaderless { since_ms: self.clock.get_ms() };
        self.next_broadcast_ms = 0;
    }

    /// Gives up leading or campaigning if a sibling has promised a higher `term`.
    fn observe_term(&mut self, term: Term) {
        self.highest_ballot = self.highest_ballot.max(term.ballot);
        self.highest_number = self.highest_number.max(term.number);
        self.drop_refused_claim(term.ballot);
        match &self.role {
            Role::Leader(_) if term > self.promised => self.become_leaderless(),
            Role::Candidate(candidacy) if term > candidacy.term => self.become_leaderless(),
            _ => {}
        }
    }

    fn promise_term(&mut self, term: Term) {
        if term > self.promised {
            self.promised = term;
            self.highest_ballot = self.highest_ballot.max(term.ballot);
            self.highest_number = self.highest_number.max(term.number);
            (self.follower, self.sync_index) = (FollowerState::default(), None);
            self.takeover.withdrawal_term = None;
        }
    }
}

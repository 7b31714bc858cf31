//! Two nodes, their witness and the ledger.

use super::chain::Chain;
use super::log::{Ballot, Kind, Log, Position, Term};

/// What witnesses and the ledger store. Records are ordered by their fields.
#[derive(Clone, Copy, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
pub struct Record {
    pub ballot: Ballot,
    /// If false, `owner` is the sole writer.
    pub is_shared: bool,
    pub owner: u8,
    pub position: Position,
    /// The first entry of `ballot`: `Takeover`, `Recovery` or `Rollback`.
    pub kind: Kind,
}

/// One node of the witness member.
#[derive(Clone, Copy, Default, Hash, PartialEq)]
pub struct Witness {
    pub promised: Ballot,
    pub record: Record,
}

impl Witness {
    pub fn from_record(record: Record) -> Self {
        Self { promised: record.ballot, record }
    }

    pub fn merge(self, other: Self) -> Self {
        Self { promised: self.promised.max(other.promised), record: self.record.max(other.record) }
    }
}

/// The nodes of the witness member that store a request.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Reply {
    Complete,
    Partial(u8),
}

#[derive(Clone, Copy, Hash, PartialEq)]
pub enum Claim {
    /// After partial replies, the claim needs the `ledger_record`.
    Prepared {
        ballot: Ballot,
        highest: Record,
        needs_ledger: bool,
        ledger_record: Option<Record>,
    },
    Proposed {
        record: Record,
        phase: Phase,
    },
}

#[derive(Clone, Copy, Hash, PartialEq)]
pub enum Phase {
    /// The claim rests on partial replies, whose highest record was `highest`.
    AwaitingLedger {
        highest: Record,
    },
    /// The ledger has the record.
    AwaitingAnyReply,
    AwaitingCompleteReply,
    /// Partial replies have arrived, which are enough once the ledger has the record.
    PartiallyStored,
    Stored,
}

#[derive(Clone, Copy, Default, Hash, PartialEq)]
pub enum Role {
    #[default]
    Idle,
    /// A voter that follows the promised term.
    Follower,
    SoleLeader,
    JoiningLeader,
    PairedLeader,
}

/// The state that a restart erases.
#[derive(Clone, Copy, Default, Hash)]
pub struct Process {
    pub role: Role,
    /// It led, or was promoted, in the ballot of its last entry.
    pub is_voter: bool,
    pub promised: Term,
    /// The highest record that it has learned of by gossip.
    pub known_record: Record,
    pub claim: Option<Claim>,
    pub acknowledged_length: u8,
    /// The sibling's boot id differs from the one that joined in this ballot.
    pub has_sibling_restarted: bool,
    pub session: Option<Term>,
}

#[derive(Clone, Copy, Default, Hash)]
pub struct Node {
    pub id: u8,
    pub process: Process,
    pub log: Log,
    /// The latest log that this disk discarded. A restore can bring back any prefix of it.
    pub discarded_log: Log,
    /// Messages in flight, which outlive their sender. An append is a log and a promotion flag.
    pub sent_append: Option<(Log, bool)>,
    pub sent_record: Option<Record>,
    /// The expected and the new record.
    pub ledger_request: Option<(Record, Record)>,
    /// Specification only: this node must be able to continue without its sibling.
    pub is_ready: bool,
}

impl Node {
    pub fn is_leader(&self) -> bool {
        !matches!(self.process.role, Role::Idle | Role::Follower)
    }

    pub fn get_committed_log(&self) -> Log {
        match self.process.role {
            Role::SoleLeader => self.log,
            _ => self.log.get_prefix(self.process.acknowledged_length),
        }
    }

    /// Stops leading, following and claiming, and refuses the terms below `term` from now on.
    pub fn promise_term(&mut self, term: Term) {
        let Process { is_voter, session, known_record, .. } = self.process;
        let promised = term.max(self.process.promised);
        self.process = Process { is_voter, promised, session, known_record, ..Process::default() };
    }

    pub fn become_learner(&mut self, promised: Term) {
        self.promise_term(promised);
        (self.process.is_voter, self.process.session) = (false, None);
    }

    pub fn replace_log(&mut self, log: Log) {
        if !log.starts_with(&self.log) {
            self.discarded_log = self.log;
        }
        self.log = log;
    }
}

/// Specification only: one arbitrary answer, event or share that left the member.
#[derive(Clone, Copy, Hash)]
pub struct Output {
    /// The log up to the entry that was shown.
    pub log: Log,
    pub term: Term,
    /// The nodes that committed it, or were promoted with it, and whose disks have kept it.
    pub holders: [bool; 2],
    pub was_paired: bool,
    /// In the latest restart, its sole writer got an empty disk.
    pub is_erased: bool,
}

impl Output {
    /// As in Raft, an entry of an earlier term is committed by the first entry of `self.term`.
    pub fn is_held_by(&self, log: &Log) -> bool {
        log.starts_with(&self.log) && log.get_position().term >= self.term
    }
}

/// Where records are stored.
#[derive(Clone, Copy, Default, Hash)]
pub struct Register {
    pub witnesses: [Witness; 2],
    /// The witness's running node has restarted, and waits to merge its sibling's copy.
    pub is_witness_blocked: bool,
    pub ledger: Record,
    /// A bit per ballot.
    pub used_ballots: u8,
}

impl Register {
    /// Merges `request` into the witness nodes that `reply` names, and returns their state.
    pub fn call_witnesses(&mut self, reply: Reply, request: Witness) -> Option<Witness> {
        let reached = match reply {
            Reply::Complete => &mut self.witnesses[..],
            Reply::Partial(_) if self.is_witness_blocked => return None,
            Reply::Partial(index) => &mut self.witnesses[index.into()..=index.into()],
        };
        let merged = reached.iter().copied().fold(request, Witness::merge);
        reached.fill(merged);
        Some(merged)
    }
}

#[derive(Clone, Copy, Default, Hash)]
pub struct State {
    pub nodes: [Node; 2],
    pub register: Register,
    pub chain: Chain,
    pub output: Option<Output>,
    pub has_disk_loss: bool,
    pub restart_count: u8,
    pub write_count: u8,
    pub election_count: u8,
    pub committee_change_count: u8,
}

impl State {
    /// Node 0 leads a ready pair in ballot 1. One payment is queued, and a header has followed it.
    pub fn create_initial() -> Self {
        let (mut state, promised) = (Self::default(), Term::from_ballot(1));
        for (id, role) in [(0, Role::PairedLeader), (1, Role::Follower)] {
            let process = Process { role, is_voter: true, promised, ..Process::default() };
            let mut node = Node { id, process, is_ready: true, ..Node::default() };
            node.log.push(promised, Kind::EmptyHeader);
            state.nodes[usize::from(id)] = node;
        }
        let position = state.nodes[0].log.get_position();
        state.nodes[0].process.acknowledged_length = 1;
        let record = Record { ballot: 1, is_shared: true, position, ..Record::default() };
        state.register.ledger = record;
        state.register.witnesses = [Witness::from_record(record); 2];
        state.chain.head.position = position;
        state
    }
}

//! One simulated node: a disk, and a process that uses a replica as the protocol core does.

use std::collections::VecDeque;

use bytes::Bytes;
use kupari_replication::{
    Config, CpuSample, Position, Replica, StoredLog, Term, WitnessRequest, Write,
};
use kupari_types::Time;

use crate::checker::Checker;

#[derive(Default)]
pub struct Node {
    pub disk: StoredLog,
    pub process: Option<Process>,
    pub is_paused: bool,
    pub is_disk_stalled: bool,
    pub is_ledger_cut: bool,
    pub is_uplink_cut: bool,
    pub extra_write_ms: u64,
    pub clock_offset_ms: u64,
    /// What the node measures in a second without a pause, if it measures anything.
    pub cpu_sample: Option<CpuSample>,
}

pub struct Process {
    pub replica: Replica,
    /// The state machine: the last applied position, which identifies all entries before it.
    pub applied: Position,
    /// Writes that a crash would lose, each with its completion time.
    pub unsynced_writes: VecDeque<(u64, Write)>,
    pub completed_write_count: u64,
    /// The height of the last block that this process read.
    pub ledger_height: Option<u64>,
    pub next_snapshot_request_ms: u64,
    /// The latest request to the witnesses, and when it is repeated.
    pub sent_request: Option<(WitnessRequest, u64)>,
    /// The sibling has voted for a joint recovery since this process last began a term.
    pub has_recovery_vote: bool,
    pub has_input: bool,
    pub leadership: Option<Leadership>,
    /// The times of its latest CPU sample and step, and its longest pause since that sample.
    pub sampled_ms: u64,
    pub stepped_ms: u64,
    pub max_pause_ms: u64,
}

/// What the checker has seen of a process's current term as leader.
pub struct Leadership {
    pub last: Position,
    pub committed_index: u64,
    /// Set when a higher term commits: the first index and round that must never succeed.
    pub fence: Option<(u64, u64)>,
}

impl Process {
    pub fn new(config: Config, disk: &StoredLog, now: Time) -> Self {
        Self {
            replica: Replica::new(config, disk.clone(), now),
            applied: disk
                .snapshot
                .as_ref()
                .map_or_else(Position::default, |snapshot| decode_state(&snapshot.state)),
            unsynced_writes: VecDeque::new(),
            completed_write_count: 0,
            ledger_height: None,
            next_snapshot_request_ms: 0,
            sent_request: None,
            has_recovery_vote: false,
            has_input: true,
            leadership: None,
            sampled_ms: now.monotonic_ms,
            stepped_ms: now.monotonic_ms,
            max_pause_ms: 0,
        }
    }

    pub fn encode_state(&self) -> Bytes {
        borsh::to_vec(&self.applied).unwrap().into()
    }

    pub fn get_position(&self, index: u64) -> Position {
        match self.replica.get_entry(index) {
            Some(entry) => Position { term: entry.term, index },
            None if index == self.applied.index => self.applied,
            None => {
                panic!("entry {index} is missing, and the applied index is {}", self.applied.index)
            }
        }
    }

    pub fn apply_committed(&mut self, checker: &Checker) {
        for index in self.applied.index + 1..=self.replica.get_committed_index() {
            self.applied =
                checker.check_applied(self.applied, self.replica.get_entry(index).unwrap());
        }
        self.replica.set_applied_index(self.applied.index);
    }

    /// Reports a leader's new entries to `checker`, and checks that a deposed one achieves nothing.
    /// Returns the position that it has committed since the last call, if any.
    pub fn observe_leadership(&mut self, checker: &mut Checker) -> Option<Position> {
        let term = self.replica.get_leading_term();
        self.leadership.take_if(|leadership| Some(leadership.last.term) != term);
        let term = term?;
        let mut leadership = self.leadership.take().unwrap_or_else(|| self.begin_leadership(term));
        for index in leadership.last.index + 1..=self.replica.get_last_index() {
            leadership.last =
                checker.record_entry(leadership.last, self.replica.get_entry(index).unwrap());
        }
        let committed_index = self.replica.get_committed_index();
        if let Some((index, round)) = leadership.fence {
            assert!(committed_index < index, "a deposed leader committed index {committed_index}");
            assert!(
                self.replica.get_confirmed_round() < round,
                "a deposed leader confirmed round {round}"
            );
        }
        let previous_index = std::mem::replace(&mut leadership.committed_index, committed_index);
        self.leadership = Some(leadership);
        (committed_index > previous_index).then(|| self.get_position(committed_index))
    }

    fn begin_leadership(&self, term: Term) -> Leadership {
        let begin_index = self.replica.get_last_index();
        assert_eq!(self.get_position(begin_index).term, term);
        let committed_index = self.replica.get_committed_index();
        Leadership { last: self.get_position(begin_index - 1), committed_index, fence: None }
    }

    /// Marks this process as deposed if it still leads a term below `committed_term`.
    pub fn fence_leadership(&mut self, committed_term: Term) {
        if let Some(leadership) = &mut self.leadership
            && leadership.last.term < committed_term
            && leadership.fence.is_none()
        {
            leadership.fence =
                Some((self.replica.get_last_index() + 1, self.replica.request_round()));
        }
    }
}

pub fn decode_state(state: &[u8]) -> Position {
    borsh::from_slice(state).unwrap()
}

//! A leader's record of one follower process, and what to send to it next.

use crate::log::Log;
use crate::message::{Ack, Append, NodeState};

/// The size limit of a message with more than one entry.
const MAX_APPEND_BYTES: u64 = 256 << 10;
/// The leader stops sending entries while this many bytes are unacknowledged.
const MAX_IN_FLIGHT_BYTES: u64 = 4 << 20;

/// Whether the leader may change the follower's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Admission {
    /// Not until every other node has confirmed `round`. The follower gets heartbeats only.
    Pending { round: u64 },
    /// Yes. The entries up to `promotion_index` include all that an earlier run of it acknowledged.
    Granted { promotion_index: u64 },
}

#[derive(Debug)]
pub(super) struct Progress {
    pub admission: Admission,
    /// The last entry that was sent.
    sent_index: u64,
    /// The entries after this index, up to `sent_index`, are in flight.
    pub acknowledged_index: u64,
    rewind_count: u64,
    pub needs_snapshot: bool,
    /// A snapshot was sent, so the entries after it are worth retaining while the follower is silent.
    pub has_install: bool,
    pub sent_round: u64,
    /// The next message is sent even if it has no entries and no new round.
    pub is_heartbeat_due: bool,
    /// The highest durable index that the follower reported.
    pub durable_index: u64,
    /// The highest durable index that the follower reported while a voter.
    pub voter_index: u64,
    /// The highest round that the follower confirmed while a voter.
    pub voter_round: u64,
    /// The highest round that the follower confirmed while a voter or an admitted learner. No promise
    /// that its node has forgotten can elect anybody then, so this confirms the term, but not the log.
    pub admitted_round: u64,
    /// The follower's state in its latest acknowledgement, and the time of that.
    pub last_ack: Option<(NodeState, u64)>,
}

impl Progress {
    /// Assumes, until a mismatch says otherwise, that the follower has the log up to `sent_index`.
    pub fn new(admission: Admission, sent_index: u64) -> Self {
        Self {
            admission,
            sent_index,
            acknowledged_index: sent_index,
            rewind_count: 0,
            needs_snapshot: false,
            has_install: false,
            sent_round: 0,
            is_heartbeat_due: false,
            durable_index: 0,
            voter_index: 0,
            voter_round: 0,
            admitted_round: 0,
            last_ack: None,
        }
    }

    pub fn get_promotion_index(&self) -> Option<u64> {
        match self.admission {
            Admission::Pending { .. } => None,
            Admission::Granted { promotion_index } => Some(promotion_index),
        }
    }

    pub fn grant_admission(&mut self, promotion_index: u64) {
        self.admission = Admission::Granted { promotion_index };
        self.is_heartbeat_due = true;
    }

    pub fn is_admitted(&self) -> bool {
        self.get_promotion_index().is_some()
    }

    /// Returns whether the follower is a voter and has caught up in this term.
    pub fn is_in_sync(&self) -> bool {
        !self.needs_snapshot
            && self.last_ack.is_some_and(|(state, _)| state.is_voter)
            && self.get_promotion_index().is_some_and(|index| self.voter_index >= index)
    }

    /// Counts `ack` toward commits and rounds.
    pub fn count_ack(&mut self, ack: &Ack) {
        self.voter_index = self.voter_index.max(ack.durable_index);
        self.voter_round = self.voter_round.max(ack.round);
    }

    pub fn record_ack(&mut self, log: &Log, state: NodeState, ack: Ack, now_ms: u64) {
        self.last_ack = Some((state, now_ms));
        self.durable_index = self.durable_index.max(ack.durable_index);
        if self.needs_snapshot && ack.matched_index >= get_required_index(log) {
            self.rewind(ack.matched_index);
        } else if let Some(mismatch) = ack.mismatch
            && mismatch.rewind_count == self.rewind_count
        {
            match [state.last, mismatch.committed]
                .into_iter()
                .skip(usize::from(mismatch.has_unverified_entries))
                .find(|&position| log.contains(position))
            {
                Some(position) => self.rewind(position.index),
                // The follower is too far behind, or committed entries that a recovery abandoned.
                None if !self.needs_snapshot => self.require_snapshot(),
                None => {}
            }
        }
        self.sent_index = self.sent_index.max(ack.matched_index);
        self.acknowledged_index = self.acknowledged_index.max(ack.durable_index);
    }

    fn require_snapshot(&mut self) {
        self.needs_snapshot = true;
        self.acknowledged_index = 0;
        self.is_heartbeat_due = true;
    }

    /// Retains the entries that are added during the transfer of a snapshot. If the follower
    /// repeats its request, the first snapshot may still arrive, and it needs more of them.
    pub fn record_install(&mut self, log: &Log) {
        self.has_install = true;
        if self.acknowledged_index < log.get_base_index() {
            self.acknowledged_index = log.get_last_index();
        }
    }

    fn rewind(&mut self, index: u64) {
        self.sent_index = index;
        self.acknowledged_index = index;
        self.rewind_count += 1;
        self.needs_snapshot = false;
    }

    /// Returns the next message, if there are entries or a `round` to send or a heartbeat is due.
    /// The caller fills in `promotion_index` and `exclusion`.
    pub fn create_append(&mut self, log: &Log, round: u64) -> Option<Append> {
        // If the entries to send were freed, the follower reports a mismatch with the base.
        self.sent_index = self.sent_index.max(log.get_base_index());
        let in_flight_bytes = log.measure_bytes(self.acknowledged_index, self.sent_index);
        let may_send =
            self.is_admitted() && !self.needs_snapshot && in_flight_bytes < MAX_IN_FLIGHT_BYTES;
        let entries =
            if may_send { log.copy_entries(self.sent_index, MAX_APPEND_BYTES) } else { Vec::new() };
        if entries.is_empty() && self.sent_round == round && !self.is_heartbeat_due {
            return None;
        }
        let previous = log.get_position(self.sent_index);
        let previous_checksum = log.get_checksum(previous.index)?;
        self.sent_index += entries.len() as u64;
        self.sent_round = round;
        self.is_heartbeat_due = false;
        let offers_snapshot = self.is_admitted() && self.needs_snapshot;
        Some(Append {
            previous,
            previous_checksum,
            entries,
            committed_index: log.get_committed_index(),
            round,
            rewind_count: self.rewind_count,
            promotion_index: None,
            exclusion: None,
            required_index: if offers_snapshot { get_required_index(log) } else { 0 },
        })
    }
}

/// Returns the lowest matched index that shows that a follower can continue from `log`.
fn get_required_index(log: &Log) -> u64 {
    log.get_base_index().max(1)
}

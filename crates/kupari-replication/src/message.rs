//! What the nodes of a member send each other.

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::ledger::{ReplicaId, WriterRecord};

use crate::replica::{Exclusion, Fitness, LedgerRelay};
use crate::{Entry, Position, Snapshot, Term, WitnessQuorum, WitnessRequest};

/// A message between two nodes of one member. It may be lost, duplicated or reordered.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Message {
    pub(crate) sender: NodeState,
    /// The process that the body is for. Any other run of that node ignores the body.
    pub(crate) recipient_boot_id: Option<u64>,
    /// The sender's [`Config::replicas`](crate::Config::replicas).
    pub(crate) replicas: Vec<ReplicaId>,
    /// The highest record of a pair's register that the sender knows.
    pub(crate) record: WriterRecord,
    pub(crate) fitness: Fitness,
    /// The sender asks the recipient to connect to the other members.
    pub(crate) needs_standby: bool,
    /// The sender has a discarded log whose payments it has yet to return to the queue.
    pub(crate) is_requeueing: bool,
    /// The sender has no uplink, and asks the recipient to send this to the witnesses.
    pub(crate) relayed_request: Option<WitnessRequest>,
    pub(crate) ledger_relay: LedgerRelay,
    pub(crate) body: Body,
}

/// The state of a process when it sent a message.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct NodeState {
    pub boot_id: u64,
    /// The highest term that it follows, leads or voted for. This is the term of the body.
    pub promised: Term,
    pub last: Position,
    pub is_voter: bool,
    /// Its log is restored or partly refilled, and it has not been a voter since.
    pub is_restored: bool,
    /// It is still copying the history that precedes its snapshot.
    pub is_history_partial: bool,
    pub exclusion: Option<Exclusion>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum Body {
    /// Carries only the sender's state, in reply to an obsolete term or boot id, or instead of a pre-vote.
    Refusal,
    /// The sender has no leader. `hears_recipient` is false until messages flow both ways.
    PreVote {
        hears_recipient: bool,
    },
    VoteRequest {
        term: Term,
    },
    Vote,
    Append(Append),
    Ack(Ack),
    /// Asks the other node of a pair to take part in a recovery under `ballot`.
    RecoveryVoteRequest {
        ballot: u64,
    },
    RecoveryVote,
    /// The replies to the recipient's [`Message::relayed_request`].
    WitnessQuorum(WitnessQuorum),
    /// The leader resigns in favor of `successor`.
    Handover {
        successor: ReplicaId,
    },
}

/// New entries from the leader or, without entries, a heartbeat.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Append {
    pub previous: Position,
    /// The checksum of the leader's log at `previous`.
    pub previous_checksum: u64,
    pub entries: Vec<Entry>,
    pub committed_index: u64,
    pub round: u64,
    /// The number of mismatches that the leader has acted on. Identifies obsolete ones.
    pub rewind_count: u64,
    /// The follower is promoted once it durably matches the leader's log up to this index.
    pub promotion_index: Option<u64>,
    /// The follower needs a snapshot unless it matches the leader's log up to this index.
    pub required_index: u64,
    /// The promise that the follower must keep from this round on, or that excludes the follower.
    pub exclusion: Option<Exclusion>,
}

/// A follower's progress in the current term.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Ack {
    /// The follower's log equals the leader's up to this index.
    pub matched_index: u64,
    /// The checksum that the leader's log must have at `matched_index`.
    pub matched_checksum: Option<u64>,
    /// The part of `matched_index` that is on disk.
    pub durable_index: u64,
    pub round: u64,
    pub mismatch: Option<Mismatch>,
}

/// The follower could not attach an [`Append`] to its log.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Mismatch {
    pub rewind_count: u64,
    /// The follower's last committed entry, which it never truncates.
    pub committed: Position,
    /// The follower must compare the entries after `committed` with those of the leader.
    pub has_unverified_entries: bool,
}

/// A leader's whole log, for one follower process that entries cannot bring up to date.
///
/// It includes the uncommitted tail because it replaces the follower's log, which may hold an
/// acknowledged copy of any of those entries.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Install {
    /// The state machine at the leader's applied index.
    pub snapshot: Snapshot,
    pub(crate) entries: Vec<Entry>,
    /// The checksum of the leader's log at its last entry.
    pub(crate) last_checksum: u64,
    pub(crate) term: Term,
    pub(crate) recipient_boot_id: u64,
}

impl Install {
    /// Returns whether `position` is among the entries after the snapshot.
    pub(crate) fn has_entry(&self, position: Position) -> bool {
        let offset = position.index.checked_sub(self.snapshot.position.index + 1);
        offset
            .and_then(|offset| self.entries.get(offset as usize))
            .is_some_and(|entry| entry.term == position.term)
    }

    pub(crate) fn get_last_index(&self) -> u64 {
        self.snapshot.position.index + self.entries.len() as u64
    }
}

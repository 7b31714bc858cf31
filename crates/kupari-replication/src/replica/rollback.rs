//! Decides whether a recovery is a rollback: whether the member may have lost a committed entry.
//!
//! It has lost none if every write quorum that can have committed last contains an **intact** log.
//! A log is not intact if it is empty, restored, being refilled, or on a node that is declared lost.
//!
//! The write quorums follow from the register if its record is as recent as the logs, and otherwise
//! from the node list of each log's last term.

use kupari_types::ledger::{ClaimKind, ReplicaId, WriterRecord};

use super::Replica;
use super::election::Votes;
use crate::message::NodeState;
use crate::{Config, Term};

/// The low half of a term's nonce is this tag and one bit for each node of [`Config::replicas`].
/// The term is the only part of an entry that outlasts compaction.
const NODE_LIST_TAG: u32 = 0x4b55_5040;
const NODE_LIST_MASK: u32 = 0b111;

/// What a process knows about the log that it started with. Its promotion makes the log `Intact`, and
/// so does winning a recovery that is no rollback.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum LogOrigin {
    Intact,
    Empty,
    /// From a backup, a repair or a copy.
    Restored,
}

/// Returns the nonce of a term of `replicas`.
pub(super) fn create_nonce(random_bits: u32, replicas: &[ReplicaId]) -> u64 {
    let node_list: u32 = replicas.iter().map(|replica| 1 << replica).sum();
    u64::from(random_bits) << u32::BITS | u64::from(NODE_LIST_TAG | node_list)
}

/// Returns the `replicas` in the nonce of `term`, unless an earlier release created it.
pub(super) fn decode_node_list(term: Term) -> Option<Vec<ReplicaId>> {
    let suffix = term.nonce as u32;
    (suffix & !NODE_LIST_MASK == NODE_LIST_TAG)
        .then(|| (0..3).filter(|replica| suffix >> replica & 1 == 1).collect())
}

/// Returns the nodes that can have acknowledged an entry of `term`.
///
/// Earlier releases recorded no node list. Such a term may have had all three nodes of a trio. Two
/// nodes always had a record, so without one the list was the present one.
pub(super) fn list_term_replicas(term: Term, config: &Config) -> Vec<ReplicaId> {
    if let Some(replicas) = decode_node_list(term) {
        replicas
    } else if config.count_configured_nodes() == 3 {
        (0..3).collect()
    } else {
        config.replicas.clone()
    }
}

/// Returns the intact logs among `votes`. Empty ones count only if `is_first_start`.
fn select_intact(votes: &Votes, is_first_start: bool) -> Votes {
    let mut intact = votes.clone();
    intact.retain(|_, state| !state.is_restored && (state.last.index > 0 || is_first_start));
    intact
}

/// Returns whether `intact` intersects every write quorum of its best log's term, and of the term of
/// each higher log in `votes`. Of two nodes, either may have written alone.
fn intersects_term_quorums(intact: &Votes, votes: &Votes, config: &Config) -> bool {
    let best_intact = intact.values().map(|state| state.last).max();
    votes.values().filter(|state| Some(state.last) >= best_intact).all(|state| {
        let replicas = list_term_replicas(state.last.term, config);
        let lost_count = replicas.iter().filter(|replica| !intact.contains_key(replica)).count();
        lost_count < replicas.len().div_ceil(2)
    })
}

/// Returns whether `intact` has a log of the write quorum of `record`.
fn intersects_record_quorum(intact: &Votes, record: &WriterRecord) -> bool {
    intact.iter().any(|(&replica, state)| {
        record.get_sole_writer().is_none_or(|writer| writer == replica)
            && state.last >= record.position
    })
}

/// Returns whether the log of `candidate` may win a recovery with `votes`. A restored log may be from
/// an abandoned history, so it never replaces intact logs that hold every committed entry.
pub(super) fn may_win_recovery(candidate: &NodeState, votes: &Votes, config: &Config) -> bool {
    !candidate.is_restored || !intersects_term_quorums(&select_intact(votes, false), votes, config)
}

impl Replica {
    /// Notes, before the first input, that the stored log came from a backup, a repair or a copy.
    pub fn note_restored_log(&mut self) {
        self.log_origin = LogOrigin::Restored;
    }

    /// Notes a vote for `candidate`. A restored log of another ballot may be from an abandoned history.
    /// So may an unnoticed copy, if it wins a recovery in which the third node has no intact log.
    pub(super) fn note_candidate_log(&mut self, candidate: &NodeState) {
        let last = self.log.get_last_position();
        let pre_votes =
            self.siblings.values().filter_map(|sibling| Some(sibling.pre_vote.as_ref()?.state));
        let intact_count =
            pre_votes.filter(|state| !state.is_restored && state.last.index > 0).count();
        let is_uncorroborated = !candidate.is_voter && intact_count < 2;
        self.is_log_outranked |= (candidate.is_restored || is_uncorroborated)
            && candidate.last.term.ballot > last.term.ballot
            && last.index > 0
            && self.log_origin == LogOrigin::Intact;
    }

    /// Returns whether this node has voted, since the last call, for a restored log that may lack its
    /// committed entries. The caller must keep what it needs of them before it sends that vote.
    pub fn take_is_log_outranked(&mut self) -> bool {
        std::mem::take(&mut self.is_log_outranked)
    }

    /// Notes whether this node has a discarded log whose payments it has yet to return to the queue.
    /// Every message carries that, so a leader knows it before this node has voted for it or followed it.
    pub fn set_requeueing(&mut self, is_requeueing: bool) {
        self.is_requeueing = is_requeueing;
    }

    /// Returns whether this node or a sibling has such a log. A sibling's statement outlasts its restart,
    /// and expires after a silence of `exclusion_ms`, because that node may never return.
    pub fn is_requeue_pending(&self) -> bool {
        let timeout_ms = self.config.timeouts.exclusion_ms;
        self.is_requeueing
            || self.siblings.values().any(|sibling| {
                sibling.is_requeueing && !self.clock.has_elapsed(sibling.heard_ms, timeout_ms)
            })
    }

    /// Makes the log intact, and the disk too once `intact_index` is durable.
    pub(super) fn mark_log_intact(&mut self, intact_index: u64) {
        if self.log_origin != LogOrigin::Intact {
            (self.log_origin, self.intact_index) = (LogOrigin::Intact, intact_index);
        }
    }

    /// Returns whether the next run may count the log on disk as intact.
    pub fn is_disk_intact(&self) -> bool {
        self.log_origin == LogOrigin::Intact && self.log.get_durable_index() >= self.intact_index
    }

    /// Returns whether the log may lack entries that this node acknowledged with another disk.
    pub fn is_log_restored(&self) -> bool {
        match self.log_origin {
            LogOrigin::Intact => false,
            LogOrigin::Empty => self.log.get_committed_index() > 0,
            LogOrigin::Restored => true,
        }
    }

    /// Returns whether this leader's term is a rollback only because a new node key has reset the register. Its own
    /// log is intact, and nothing so far shows that the lost one had more.
    pub fn is_rollback_unproven(&self) -> bool {
        self.register.unproven_rollback_ballot == Some(self.promised.ballot)
    }

    /// Notes whether [`is_rollback_unproven`](Self::is_rollback_unproven) holds for a claim of `kind` under `ballot`.
    pub(super) fn note_claim_evidence(&mut self, ballot: u64, kind: ClaimKind) {
        let is_repeated =
            self.register.unproven_rollback_ballot == Some(self.register.highest.ballot);
        let last = self.log.get_last_position();
        let mut pre_votes = self.siblings.values().filter_map(|sibling| sibling.pre_vote.as_ref());
        let is_unproven = kind == ClaimKind::Rollback
            && (self.is_register_reset()
                || is_repeated && last.term.ballot < self.register.highest.ballot)
            && self.log_origin == LogOrigin::Intact
            && self.log.get_durable_position() == last
            && !self.is_log_incomplete
            && pre_votes.all(|pre_vote| pre_vote.state.last <= last);
        self.register.unproven_rollback_ballot = is_unproven.then_some(ballot);
    }

    /// Classifies a recovery from this node's log. `sibling_votes` may also contain this node's.
    pub(super) fn classify_recovery(&self, sibling_votes: &Votes) -> ClaimKind {
        let mut votes = sibling_votes.clone();
        votes.insert(self.config.replica, self.get_node_state());
        // An interrupted first start leaves uncommitted entries on one disk, and the others empty.
        let is_first_start =
            self.log.get_committed_index() == 0 && votes.values().all(|state| !state.is_restored);
        let intact = select_intact(&votes, is_first_start);

        let last_term = self.log.get_last_position().term;
        let (record, last_ballot) = (&self.get_effective_record(), last_term.ballot);
        let is_record_current = record.ballot >= last_ballot
            && (record.ballot > 0 || self.config.count_configured_nodes() == 2);
        let is_unlogged = record.kind == ClaimKind::Rollback && record.ballot > last_ballot;
        let satisfies_record = !is_record_current || intersects_record_quorum(&intact, record);
        // A sole survivor's terms keep its former index after the other addresses are removed.
        let is_own_term = (self.get_log_replica())
            .is_some_and(|replica| decode_node_list(last_term) == Some(vec![replica]));
        // Three nodes do not read the register, so it may have a higher record than they know.
        let satisfies_terms = is_record_current && self.uses_register()
            || is_own_term && self.siblings.is_empty() && !intact.is_empty()
            || intersects_term_quorums(&intact, &votes, &self.config);
        if satisfies_record && satisfies_terms && !is_unlogged {
            ClaimKind::Recovery
        } else {
            ClaimKind::Rollback
        }
    }
}

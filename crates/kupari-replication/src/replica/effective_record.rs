//! Interprets the highest known record of the register together with what this node's own disk shows.

use kupari_types::ledger::{ClaimKind, ReplicaId, WriterRecord};

use super::Replica;
use super::election::get_ballot_owner;

/// The owner in a record of a node with one address. That node has index 0, but its log may be that of
/// either node of the former pair, so it must tell its own records from theirs.
pub(super) const SINGLE_ADDRESS_OWNER: ReplicaId = 3;

impl Replica {
    /// Notes, before the first input, that this node's disk says that its last run wrote alone.
    pub fn note_former_sole_writer(&mut self) {
        self.register.was_sole_writer = true;
    }

    /// Notes, before the first input, the last stored result of [`get_log_replica`](Self::get_log_replica).
    pub fn note_former_replica(&mut self, replica: Option<ReplicaId>) {
        self.register.former_replica = replica;
    }

    /// Notes, before the first input, that this node's key is not its member's first. Each key has its own register.
    pub fn note_replaced_key(&mut self) {
        self.register.is_key_replaced = true;
    }

    /// Returns whether only the register of a former key could show whether the sibling has continued this log alone.
    pub(super) fn is_register_reset(&self) -> bool {
        self.register.is_key_replaced
            && self.register.has_pair_log
            && self.takeover.has_prepared
            && self.get_effective_record().ballot == 0
    }

    /// Returns the index under which records and terms may name this log's node, if it uses the register.
    /// A node with one address keeps its former index until it has committed a term of its own.
    pub fn get_log_replica(&self) -> Option<ReplicaId> {
        if self.config.count_configured_nodes() > 1 {
            return self.uses_register().then_some(self.config.replica);
        }
        let committed_term = self.log.get_committed_position().term;
        self.register.former_replica.filter(|_| self.get_leading_term() != Some(committed_term))
    }

    /// Returns the owner of the records that this node proposes.
    pub(super) fn get_record_owner(&self) -> ReplicaId {
        match self.config.count_configured_nodes() {
            1 => SINGLE_ADDRESS_OWNER,
            _ => self.config.replica,
        }
    }

    /// Returns the record that decides which node may continue the log, and whether that is a rollback.
    pub(super) fn get_effective_record(&self) -> WriterRecord {
        let record = self.find_lost_record().unwrap_or(self.register.highest);
        if self.is_withdrawn(&record) {
            WriterRecord { ballot: record.position.term.ballot, is_shared: true, ..record }
        } else if record.owner == SINGLE_ADDRESS_OWNER {
            WriterRecord { owner: 0, ..record }
        } else if self.config.count_configured_nodes() == 1
            && (self.register.has_pair_log || self.register.former_replica.is_some())
        {
            let is_own = self.register.former_replica == Some(record.owner);
            WriterRecord { owner: if is_own { 0 } else { 1 }, ..record }
        } else {
            record
        }
    }

    /// Returns whether this log shows that the owner of `record` has withdrawn it.
    ///
    /// Every commit of the old ballot needs the owner's disk, which ended at `position` when the owner
    /// left that ballot. So a later term of the ballot can have committed only after a withdrawal.
    fn is_withdrawn(&self, record: &WriterRecord) -> bool {
        let (old_term, committed_term) =
            (record.position.term, self.log.get_committed_position().term);
        record.kind == ClaimKind::Takeover
            && (1..record.ballot).contains(&old_term.ballot)
            && committed_term.ballot == old_term.ballot
            && committed_term > old_term
    }

    /// Returns the record under which this node last wrote alone, if a quorum has not reported it. Each
    /// ballot of a pair begins with a stored record, so more than f witnesses have then lost their tables.
    fn find_lost_record(&self) -> Option<WriterRecord> {
        let (owner, position) = (self.config.replica, self.log.get_last_position());
        let ballot = position.term.ballot;
        let is_lost = self.register.was_sole_writer
            && self.takeover.has_prepared
            && self.register.highest.ballot < ballot
            && get_ballot_owner(ballot) == owner
            && self.register.has_pair_log;
        let kind = ClaimKind::Takeover;
        is_lost.then_some(WriterRecord { ballot, is_shared: false, owner, position, kind })
    }
}

//! A pair's access to its register, which holds the highest promised ballot and [`WriterRecord`].
//!
//! The other members are the register's witnesses. A *complete* quorum of their replies shares an
//! honest, durable copy with every other quorum. A *partial* one does so only with complete quorums,
//! so it counts only together with the ledger, which orders the partial ones by compare-and-swap.
//!
//! Quorums of different committees need not intersect, so a call counts in one committee only. The new
//! committee's quorums include what the old one has reported to the ledger.

use kupari_types::Time;
use kupari_types::ledger::{ReplicaId, WriterRecord};

use super::rollback::decode_node_list;
use super::{LedgerRelay, Output, Replica, Role};
use crate::message::Body;
use crate::{Term, WitnessQuorum, WitnessRequest};

/// What this process knows of the register.
#[derive(Debug, Default)]
pub(super) struct Register {
    /// The highest record that was sent to a witness or that the ledger holds.
    pub highest: WriterRecord,
    /// The record in the latest block that this process or its sibling has read.
    pub ledger_record: Option<WriterRecord>,
    /// This process's latest block, and the swap that it has submitted since `ledger_record` was set.
    pub relay: LedgerRelay,
    /// The record that this process has submitted for its sibling since its own latest block.
    pub relayed_record: Option<WriterRecord>,
    /// This process started from a log that two nodes wrote.
    pub has_pair_log: bool,
    /// Its disk said that it wrote alone, and it has not been a voter since.
    pub was_sole_writer: bool,
    /// The member has replaced a node key, and with it the register.
    pub is_key_replaced: bool,
    /// The ballot of this process's latest claim, if that is a rollback only for lack of the former register.
    pub unproven_rollback_ballot: Option<u64>,
    /// The index of the node that last used its disk, which a node with one address no longer has.
    pub former_replica: Option<ReplicaId>,
}

impl Register {
    pub fn new(last_term: Term) -> Self {
        let has_pair_log = decode_node_list(last_term).is_some_and(|replicas| replicas.len() == 2);
        Self { has_pair_log, ..Self::default() }
    }
}

/// One request, and the quorum that has answered it so far.
#[derive(Clone, Copy, Debug)]
pub(super) struct Call {
    pub request: WitnessRequest,
    partial_since_ms: Option<u64>,
    pub is_complete: bool,
}

impl Call {
    pub fn new(request: WitnessRequest) -> Self {
        Self { request, partial_since_ms: None, is_complete: false }
    }

    pub fn record_quorum(&mut self, quorum: &WitnessQuorum, now_ms: u64) {
        if quorum.request == self.request {
            self.partial_since_ms.get_or_insert(now_ms);
            self.is_complete |= quorum.is_complete;
        }
    }

    pub fn has_partial_quorum(&self) -> bool {
        self.partial_since_ms.is_some()
    }
}

impl Replica {
    /// Returns the request that the caller must keep sending to the witnesses. It reports their
    /// replies to [`handle_witness_quorum`](Self::handle_witness_quorum).
    pub fn get_witness_request(&self) -> Option<WitnessRequest> {
        let mut reachable = self.siblings.values().filter(|sibling| self.is_reachable(sibling));
        let own_request = self.get_own_call().map(|call| call.request);
        own_request.or_else(|| reachable.find_map(|sibling| sibling.relayed_request))
    }

    /// Returns the record under which this node leads, for a witness that may have lost it.
    pub fn get_writer_record(&self) -> Option<WriterRecord> {
        self.get_leading_term().filter(|_| self.uses_register()).map(|_| self.register.highest)
    }

    /// Handles a quorum's replies to a request. Repeats and obsolete replies are harmless.
    pub fn handle_witness_quorum(&mut self, now: Time, quorum: WitnessQuorum) {
        self.update_clocks(now);
        self.record_witness_quorum(quorum);
        let mut siblings = self.siblings.iter();
        if let Some((&replica, _)) =
            siblings.find(|(_, sibling)| sibling.relayed_request == Some(quorum.request))
        {
            self.send(replica, Body::WitnessQuorum(quorum));
        }
    }

    /// Handles the ledger's latest block, which this process has just read, and the member's
    /// `record` in it.
    pub fn handle_ledger_block(&mut self, now: Time, height: u64, record: WriterRecord) {
        self.update_clocks(now);
        self.health.ledger_height = height;
        self.register.relay.block = Some((height, record));
        self.register.relayed_record = None;
        self.handle_ledger_record(record);
    }

    /// Returns the version of the committee on whose replies the swaps in the outputs rest.
    pub fn get_committee_version(&self) -> u32 {
        self.register.relay.committee_version
    }

    /// Discards the replies and swaps of earlier committees than `version`. It must precede any record
    /// from a block that has that committee.
    pub fn set_committee_version(&mut self, version: u32) {
        if version <= self.get_committee_version() {
            return;
        }
        self.register.relay =
            LedgerRelay { committee_version: version, swap: None, ..self.register.relay };
        self.outputs.retain(|output| !matches!(output, Output::SwapWriterRecord { .. }));
        self.takeover.drop_claim();
        self.restart_join_call();
    }

    pub(super) fn handle_ledger_record(&mut self, record: WriterRecord) {
        self.register.ledger_record = Some(record);
        self.register.relay.swap = None;
        self.learn_record(record);
    }

    pub(super) fn is_pair(&self) -> bool {
        self.config.replicas.len() == 2
    }

    /// Returns whether all other nodes are declared lost, or a pair's second address may have been
    /// removed before this run.
    pub(super) fn is_sole_survivor(&self) -> bool {
        self.siblings.is_empty()
            && (self.config.lost_replica_count > 0
                || self.register.has_pair_log
                || self.node_count.reads_register)
    }

    /// Returns whether this node begins each ballot with a claim.
    pub fn uses_register(&self) -> bool {
        self.is_pair() || self.is_sole_survivor()
    }

    /// Copies a sole survivor's record to the ledger. Two lost nodes of three call no witness, so if
    /// they were cut off during the claim, they find the record only there.
    pub(super) fn publish_survivor_record(&mut self) {
        let Register { highest, ledger_record, .. } = self.register;
        if self.is_sole_survivor()
            && self.get_leading_term().is_some()
            && let Some(expected) = ledger_record.filter(|&expected| expected < highest)
        {
            self.submit_record(expected, highest);
        }
    }

    pub(super) fn get_own_call(&self) -> Option<Call> {
        self.takeover.get_call().or_else(|| self.get_join_call())
    }

    pub(super) fn record_witness_quorum(&mut self, quorum: WitnessQuorum) {
        self.set_committee_version(quorum.committee_version);
        self.highest_ballot = self.highest_ballot.max(quorum.promised);
        self.learn_record(quorum.record);
        if quorum.committee_version == self.get_committee_version() {
            self.record_claim_quorum(&quorum);
            self.record_join_quorum(&quorum);
        }
    }

    /// Takes note of a `record` that was sent to a witness or that the ledger holds. It deposes the
    /// leader and the voters of every lower ballot.
    pub fn learn_record(&mut self, record: WriterRecord) {
        if record <= self.register.highest {
            return;
        }
        self.register.highest = record;
        self.highest_ballot = self.highest_ballot.max(record.ballot);
        self.takeover.drop_obsolete_claim(record);
        if matches!(self.role, Role::Leader(_)) && record.ballot > self.promised.ballot {
            self.become_leaderless();
            // A sole survivor claims once per run, so two of them do not depose each other in turn.
            self.is_voter &= !self.is_sole_survivor() || self.takeover.has_prepared;
        }
    }

    /// Returns whether `call` has waited long enough for a complete quorum to use the ledger too.
    pub(super) fn is_fallback_due(&self, call: Call) -> bool {
        let timeout_ms = self.config.timeouts.fallback_ms;
        call.partial_since_ms.is_some_and(|since_ms| self.clock.has_elapsed(since_ms, timeout_ms))
    }

    /// Returns the record of `call` once every later claim is sure to find it.
    pub(super) fn advance_store(&mut self, call: Call) -> Option<WriterRecord> {
        let WitnessRequest::Store(record) = call.request else { return None };
        let ledger_record = self.register.ledger_record;
        if call.is_complete || call.has_partial_quorum() && ledger_record == Some(record) {
            return Some(record);
        }
        if let Some(expected) = ledger_record.filter(|&expected| expected < record)
            && self.is_fallback_due(call)
        {
            self.submit_record(expected, record);
        }
        None
    }

    pub(super) fn submit_record(&mut self, expected: WriterRecord, record: WriterRecord) {
        if self.register.relay.swap.replace((expected, record)) != Some((expected, record)) {
            // The sibling gets it with the next message.
            self.next_broadcast_ms = 0;
            self.outputs.push_back(Output::SwapWriterRecord { expected, record });
        }
    }
}

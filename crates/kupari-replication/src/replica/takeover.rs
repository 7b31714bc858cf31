//! Claiming the right to write a pair's log alone: one round of Paxos on the pair's register.
//!
//! 1. **Prepare.** A quorum promises a new ballot, and reports the highest record.
//! 2. **Propose.** If that record shows that this node's log may be continued (`eligibility.rs`),
//!    the node stops leading and following, and creates a record that names it.
//! 3. **Store.** If a quorum keeps the record and has promised no higher ballot, the node leads.
//!
//! Of two claims, the higher one therefore finds the record of the lower, or the lower one fails.
//! The sibling's old term commits nothing meanwhile, because its writes need this node.
//!
//! A partial quorum may have missed a record that only the ledger orders. A record that rests on
//! one goes to the witnesses only after the ledger has swapped it for the record that was read, or
//! after the quorum has become complete.
//!
//! Until then nothing has been written under the new ballot. So a voter may withdraw its takeover,
//! and share the old ballot with its sibling again. The ledger may still execute the swap. That record
//! licenses the process that proposed it (`eligibility.rs`), which holds every committed entry. It counts
//! as a shared record on a node whose log shows the withdrawal (`effective_record.rs`).

use kupari_types::ledger::{ClaimKind, ReplicaId, WriterRecord};
use rand::RngExt;

use super::Replica;
use super::election::Votes;
use super::join::Sharing;
use super::register::Call;
use super::rollback::list_term_replicas;
use crate::message::{Body, NodeState};
use crate::{Term, WitnessQuorum, WitnessRequest};

/// Repeated claims are at most 31 heartbeats apart.
const MAX_BACKOFF_EXPONENT: u32 = 5;

/// It keeps its initial value on a node that does not use the register.
#[derive(Debug, Default)]
pub(super) struct Takeover {
    claim: Option<Claim>,
    /// This process has read the register.
    pub has_prepared: bool,
    /// Work has waited since this node last had a working leader.
    pub has_demand: bool,
    /// The claims since this node last had a working leader.
    pub claim_count: u32,
    /// Until then, this node lets a higher claim finish, or the witnesses catch up.
    next_claim_ms: u64,
    /// What this voter had promised before its takeovers, while none of their records has been stored.
    pub withdrawal_term: Option<Term>,
}

#[derive(Clone, Copy, Debug)]
struct Claim {
    call: Call,
    phase: Phase,
}

#[derive(Clone, Copy, Debug)]
enum Phase {
    Preparing,
    /// Waits for the sibling's vote for a joint recovery. `expected` is the ledger's record, if the
    /// quorum was partial.
    Querying {
        expected: Option<WriterRecord>,
    },
    /// Has proposed `record` on a partial quorum.
    Swapping {
        expected: WriterRecord,
        record: WriterRecord,
    },
    Storing,
}

impl Takeover {
    pub fn get_call(&self) -> Option<Call> {
        self.claim.map(|claim| claim.call)
    }

    /// Ends the claim because the node has a leader, or another log.
    pub fn end_claim(&mut self) {
        (self.claim, self.has_demand) = (None, false);
        (self.claim_count, self.next_claim_ms) = (0, 0);
    }

    pub fn drop_claim(&mut self) {
        self.claim = None;
    }

    /// Drops a claim whose eligibility was decided without the new `highest` record.
    pub fn drop_obsolete_claim(&mut self, highest: WriterRecord) {
        self.claim.take_if(|claim| match claim.phase {
            Phase::Preparing => false,
            Phase::Swapping { record, .. } => record != highest,
            Phase::Querying { .. } | Phase::Storing => true,
        });
    }
}

impl Replica {
    /// Notes that a client waits for this node to get a leader.
    pub fn note_demand(&mut self) {
        self.takeover.has_demand |= self.get_leader().is_none();
    }

    /// If the leader sent entries shortly before it failed at `failed_ms`, other members' payments were
    /// arriving. So work waits even without a client's call.
    pub(super) fn infer_demand(&mut self, failed_ms: u64) {
        self.takeover.has_demand |= (self.follower.received_entries_ms)
            .is_some_and(|time_ms| failed_ms < time_ms + self.config.timeouts.election_ms);
    }

    pub(super) fn record_claim_quorum(&mut self, quorum: &WitnessQuorum) {
        let Some(claim) = &mut self.takeover.claim else { return };
        if quorum.promised <= claim.call.request.get_ballot() {
            return claim.call.record_quorum(quorum, self.clock.get_ms());
        }
        let backoff_ms = self.rng.random_range(0..=self.config.timeouts.heartbeat_ms);
        self.takeover.next_claim_ms =
            self.takeover.next_claim_ms.max(self.clock.get_ms()) + backoff_ms;
        self.takeover.claim = None;
    }

    pub(super) fn advance_takeover(&mut self, is_broadcast_due: bool) {
        self.publish_survivor_record();
        self.withdraw_takeover();
        if let Some(claim) = self.takeover.claim {
            self.advance_claim(claim, is_broadcast_due);
        }
        if self.takeover.claim.is_none()
            && self.clock.get_ms() >= self.takeover.next_claim_ms
            && self.needs_claim()
        {
            let call = Call::new(WitnessRequest::Prepare(self.create_ballot()));
            self.takeover.claim = Some(Claim { call, phase: Phase::Preparing });
            self.takeover.has_demand = true;
            // Each claim costs a write on every node of the network.
            let backoff_factor = (1 << self.takeover.claim_count.min(MAX_BACKOFF_EXPONENT)) - 1;
            self.takeover.next_claim_ms =
                self.clock.get_ms() + backoff_factor * self.config.timeouts.heartbeat_ms;
            self.takeover.claim_count += 1;
        }
    }

    /// Returns the term to which this node could return, because its takeover waits for the ledger
    /// and its sibling is back as a voter of the same ballot.
    fn find_withdrawal_term(&self) -> Option<Term> {
        let (term, &replica) = self.takeover.withdrawal_term.zip(self.siblings.keys().next())?;
        let is_in_ballot =
            |state: NodeState| state.is_voter && state.last.term.ballot == term.ballot;
        let is_reunited = self.get_effective_record().ballot <= term.ballot
            && is_in_ballot(self.get_node_state())
            && self.get_pre_vote(replica).is_some_and(is_in_ballot);
        is_reunited.then_some(term)
    }

    /// Returns whether this node would withdraw its takeover instead of claiming through its sibling's
    /// link to the ledger. A relayed swap deposes the sibling even if the result never reaches this node.
    pub(super) fn prefers_withdrawal(&self) -> bool {
        self.find_withdrawal_term().is_some()
            && self.siblings.values().all(|sibling| !sibling.comparison.is_sibling_slow())
    }

    /// Withdraws a takeover if this node does not get the block that it waits for.
    fn withdraw_takeover(&mut self) {
        let Some(term) = self.find_withdrawal_term() else { return };
        if self.is_ledger_stalled_for_pair() || self.lacks_blocks() && self.prefers_withdrawal() {
            self.promised = term;
            (self.takeover.claim, self.takeover.withdrawal_term) = (None, None);
            self.register.relay.swap = None;
        }
    }

    fn advance_claim(&mut self, Claim { call, phase }: Claim, is_broadcast_due: bool) {
        match phase {
            Phase::Preparing if !self.needs_claim() => match self.get_leader() {
                Some(_) => self.takeover.end_claim(),
                None => self.takeover.claim = None,
            },
            Phase::Preparing if call.is_complete => self.finish_prepare(call, None),
            // A proposal would end a term that still commits, and then wait for the ledger.
            Phase::Preparing if self.is_ledger_stalled_for_pair() && self.has_live_partner() => {}
            Phase::Preparing => {
                if self.register.ledger_record.is_some() && self.is_fallback_due(call) {
                    self.finish_prepare(call, self.register.ledger_record);
                }
            }
            Phase::Querying { .. } => match self.find_recovery_voter() {
                Some(sibling) if is_broadcast_due => self.request_recovery_vote(sibling, call),
                Some(_) => {}
                None => self.takeover.claim = None,
            },
            Phase::Swapping { expected, record } => {
                if call.is_complete || self.register.ledger_record == Some(record) {
                    self.start_store(record);
                } else if self.register.ledger_record == Some(expected) {
                    self.submit_record(expected, record);
                } else {
                    self.takeover.claim = None;
                }
            }
            Phase::Storing => {
                if let Some(record) = self.advance_store(call) {
                    let term = self.create_term(record.ballot);
                    let sharing = if self.is_pair() { Sharing::Unshared } else { Sharing::Shared };
                    self.siblings.values_mut().for_each(|it| it.cpu_history.count_exclusion());
                    self.become_leader(term, record.kind, &Votes::new(), sharing);
                }
            }
        }
    }

    fn finish_prepare(&mut self, call: Call, expected: Option<WriterRecord>) {
        (self.takeover.claim, self.takeover.has_prepared) = (None, true);
        if self.register.highest.ballot.max(self.promised.ballot) >= call.request.get_ballot()
            || !self.may_claim_register()
        {
            return;
        }
        if let Some(sibling) = self.find_recovery_voter() {
            self.is_voter = false;
            self.takeover.claim = Some(Claim { call, phase: Phase::Querying { expected } });
            self.request_recovery_vote(sibling, call);
        } else if let Some(kind) = self.check_eligibility() {
            self.propose_record(call, kind, expected);
        }
    }

    fn request_recovery_vote(&mut self, sibling: ReplicaId, call: Call) {
        self.send(sibling, Body::RecoveryVoteRequest { ballot: call.request.get_ballot() });
    }

    /// Gives up whatever could let this process write in a lower ballot, then reports its log.
    pub(super) fn handle_recovery_vote_request(
        &mut self,
        from: ReplicaId,
        state: NodeState,
        ballot: u64,
    ) {
        if self.get_leader().is_some() || self.is_current_voter() || ballot < self.promised.ballot {
            return self.send(from, Body::Refusal);
        }
        // The register orders the ballots of a pair, so only a trio's can outrank a later history.
        if list_term_replicas(state.last.term, &self.config).len() == 3 {
            self.note_candidate_log(&state);
        }
        self.is_voter = false;
        self.takeover.claim = None;
        self.promise_term(Term { ballot, ..Term::default() });
        self.send(from, Body::RecoveryVote);
    }

    pub(super) fn handle_recovery_vote(&mut self, from: ReplicaId, state: NodeState) {
        if let Some(Claim { call, phase: Phase::Querying { expected } }) = self.takeover.claim
            && state.promised.ballot == call.request.get_ballot()
            && self.may_replace_log(&state)
        {
            // The sibling's disk is an old copy, and this one lacks even some entries of that.
            let kind = match state.last > self.log.get_durable_position() {
                true => ClaimKind::Rollback,
                false => self.classify_recovery(&[(from, state)].into()),
            };
            // This log includes an intact one, and a repeated claim finds only this node in the record.
            if kind == ClaimKind::Recovery && self.is_log_restored() {
                self.mark_log_intact(self.log.get_last_index());
            }
            self.propose_record(call, kind, expected);
        }
    }

    /// Drops a claim that waits for a vote which the sibling, having promised `ballot`, will refuse.
    pub(super) fn drop_refused_claim(&mut self, ballot: u64) {
        self.takeover.claim.take_if(|claim| {
            matches!(claim.phase, Phase::Querying { .. })
                && claim.call.request.get_ballot() < ballot
        });
    }

    fn propose_record(&mut self, call: Call, kind: ClaimKind, expected: Option<WriterRecord>) {
        self.node_count.lacks_third_log = self.needs_third_log(kind);
        if self.node_count.lacks_third_log {
            return self.takeover.drop_claim();
        }
        let ballot = call.request.get_ballot();
        self.note_claim_evidence(ballot, kind);
        let withdrawal_term = self.takeover.withdrawal_term.unwrap_or(self.promised);
        self.promise_term(Term { ballot, ..Term::default() });
        self.become_leaderless();
        let (owner, durable) = (self.get_record_owner(), self.log.get_durable_position());
        // A former leader may yet discard its uncommitted entries, which must not look like a lost disk.
        let kept = self.find_last_kept_position().filter(|_| kind == ClaimKind::Takeover);
        let position = kept.map_or(durable, |kept| kept.min(durable));
        let record = WriterRecord { ballot, is_shared: false, owner, position, kind };
        match expected {
            Some(expected) => {
                self.takeover.withdrawal_term =
                    (kind == ClaimKind::Takeover).then_some(withdrawal_term);
                self.takeover.claim =
                    Some(Claim { call, phase: Phase::Swapping { expected, record } });
                self.submit_record(expected, record);
            }
            None => self.start_store(record),
        }
    }

    fn start_store(&mut self, record: WriterRecord) {
        self.takeover.withdrawal_term = None;
        self.learn_record(record);
        let call = Call::new(WitnessRequest::Store(record));
        self.takeover.claim = Some(Claim { call, phase: Phase::Storing });
    }
}

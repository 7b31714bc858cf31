//! Claiming the right to write alone, and sharing it again.

use super::chain::Chain;
use super::log::{Ballot, Kind, Term};
use super::rules::{Model, Rule};
use super::state::{Claim, Node, Phase, Record, Register, Reply, Role, State, Witness};
use crate::search::require;

impl Model {
    pub fn prepare_claim(
        &self,
        node: &mut Node,
        register: &mut Register,
        ballot: Ballot,
        reply: Reply,
    ) -> Option<()> {
        let needs_ledger =
            reply != Reply::Complete && self.has_rule(Rule::PartialRepliesNeedLedger);
        let mut witness = Witness { promised: ballot, record: Record::default() };
        if !needs_ledger || self.has_rule(Rule::LedgerNeedsPartialReplies) {
            witness = register.call_witnesses(reply, witness)?;
        }
        let highest = witness.record.max(node.process.known_record);
        require(witness.promised == ballot && node.process.promised.get_ballot() < ballot)?;
        node.process.claim =
            Some(Claim::Prepared { ballot, highest, needs_ledger, ledger_record: None });
        register.used_ballots |= 1 << ballot;
        Some(())
    }

    /// Gets complete replies to the prepare request of a claim that waits for the ledger.
    pub fn complete_prepare(&self, node: &mut Node, register: &mut Register) -> Option<()> {
        let Claim::Proposed { record, phase } = node.process.claim.as_mut()? else { return None };
        let Phase::AwaitingLedger { highest } = *phase else { return None };
        let request = Witness { promised: record.ballot, record: Record::default() };
        let witness = register.call_witnesses(Reply::Complete, request)?;
        require(witness.promised == record.ballot && witness.record <= highest)?;
        *phase = Phase::AwaitingCompleteReply;
        let record = *record;
        self.send_record(node, record);
        Some(())
    }

    pub fn read_ledger(&self, node: &mut Node, ledger: Record) -> Option<()> {
        match node.process.claim.as_mut()? {
            Claim::Prepared { highest, needs_ledger, ledger_record, .. } => {
                require(*needs_ledger && ledger_record.is_none())?;
                (*highest, *ledger_record) = (ledger.max(*highest), Some(ledger));
            }
            Claim::Proposed { record, phase } => {
                require(*phase != Phase::Stored && ledger == *record)?;
                let needs_replies = *phase != Phase::PartiallyStored
                    && self.has_rule(Rule::LedgerNeedsPartialReplies);
                *phase = if needs_replies { Phase::AwaitingAnyReply } else { Phase::Stored };
                let record = *record;
                self.send_record(node, record);
            }
        }
        Some(())
    }

    pub fn propose_record(
        &self,
        node: &mut Node,
        sibling: &mut Node,
        is_joint: bool,
    ) -> Option<()> {
        let Claim::Prepared { ballot, highest, needs_ledger, ledger_record } = node.process.claim?
        else {
            return None;
        };
        require(needs_ledger == ledger_record.is_some() && highest.ballot < ballot)?;
        let kind = match is_joint {
            true => self.start_joint_recovery(node, sibling, ballot, highest)?,
            false => self.check_eligibility(node, highest)?,
        };
        if self.has_rule(Rule::ProposalStopsOldTerm) {
            node.promise_term(Term::from_ballot(ballot));
        }
        sibling.is_ready &= sibling.log.get_ballot() > ballot;
        let position = node.log.get_position();
        let record = Record { ballot, is_shared: false, owner: node.id, position, kind };
        let mut phase = Phase::AwaitingCompleteReply;
        if let Some(expected) = ledger_record {
            node.ledger_request = Some((expected, record));
            phase = Phase::AwaitingLedger { highest };
        }
        if self.check_rule(Rule::LedgerPrecedesWitnesses, ledger_record.is_none()) {
            self.send_record(node, record);
        }
        node.process.claim = Some(Claim::Proposed { record, phase });
        Some(())
    }

    pub fn store_record(
        &self,
        node: &mut Node,
        register: &mut Register,
        reply: Reply,
    ) -> Option<()> {
        let Claim::Proposed { record, phase } = node.process.claim.as_mut()? else { return None };
        let is_enough = match phase {
            Phase::AwaitingCompleteReply | Phase::PartiallyStored => {
                self.check_rule(Rule::PartialRepliesNeedLedger, reply == Reply::Complete)
            }
            Phase::AwaitingAnyReply => true,
            Phase::AwaitingLedger { .. } | Phase::Stored => return None,
        };
        let witness = register.call_witnesses(reply, Witness::from_record(*record))?;
        let is_highest = witness.promised == record.ballot;
        require(record.is_shared || self.check_rule(Rule::StoreChecksPromise, is_highest))?;
        *phase = if is_enough { Phase::Stored } else { Phase::PartiallyStored };
        Some(())
    }

    pub fn finish_claim(&self, node: &mut Node, chain: &Chain) -> Option<()> {
        let Claim::Proposed { record, phase: Phase::Stored } = node.process.claim? else {
            return None;
        };
        node.process.claim = None;
        if record.is_shared {
            node.process.role = Role::PairedLeader;
            return Some(());
        }
        let term = Term::from_ballot(record.ballot);
        node.promise_term(term);
        (node.process.role, node.process.is_voter, node.is_ready) = (Role::SoleLeader, true, true);
        // Only a recovery asks a quorum for the member's head before it serves.
        let is_behind = record.kind == Kind::Recovery && self.lacks_head(node, chain);
        node.log.push(term, if is_behind { Kind::Rollback } else { record.kind });
        if !self.has_rule(Rule::SessionBelongsToProcess) {
            node.process.session = chain.session;
        }
        Some(())
    }

    pub fn start_join(&self, node: &mut Node) -> Option<()> {
        require(node.process.role == Role::SoleLeader)?;
        if !self.has_rule(Rule::SharedRecordPrecedesPromotion) {
            node.process.role = Role::PairedLeader;
        } else if self.has_rule(Rule::JoinEndsSoleCommits) {
            node.process.role = Role::JoiningLeader;
        }
        let (ballot, position) = (node.log.get_ballot(), node.log.get_position());
        let record =
            Record { ballot, is_shared: true, owner: node.id, position, kind: Kind::Takeover };
        self.send_record(node, record);
        node.process.claim = Some(Claim::Proposed { record, phase: Phase::AwaitingCompleteReply });
        Some(())
    }

    /// A process that could learn only of its sibling's record would wrongly find itself excluded.
    fn send_record(&self, node: &mut Node, record: Record) {
        node.sent_record = Some(record);
        if self.has_gossip {
            node.process.known_record = record.max(node.process.known_record);
        }
    }

    /// Returns the first entry of the ballot that `node` may begin without its sibling.
    fn check_eligibility(&self, node: &Node, highest: Record) -> Option<Kind> {
        let is_named = highest.owner == node.id && !highest.is_shared;
        let last = node.log.get_position();
        let has_position = last >= highest.position
            && (last.term == highest.position.term || last.term.get_ballot() == highest.ballot);
        if node.process.is_voter {
            let may_retry = is_named && highest.kind == Kind::Takeover;
            let is_eligible = last.term.get_ballot() >= highest.ballot
                || may_retry && self.has_rule(Rule::VoterRetriesOwnRecord)
                || has_position && !self.has_rule(Rule::ClaimNeedsCurrentBallot);
            return is_eligible.then_some(Kind::Takeover);
        }
        require(self.has_rule(Rule::SoleWriterResumes))?;
        require(self.check_rule(Rule::ClaimNeedsVoter, is_named))?;
        require(self.check_rule(Rule::ResumeNeedsPosition, has_position))?;
        if !self.has_rule(Rule::ResumeIsRecovery) {
            return Some(Kind::Takeover);
        }
        Some(self.classify_recovery(node, highest, false))
    }

    /// Returns the first entry of the `ballot` that `node` may begin after querying its sibling.
    fn start_joint_recovery(
        &self,
        node: &mut Node,
        sibling: &mut Node,
        ballot: Ballot,
        highest: Record,
    ) -> Option<Kind> {
        let has_best_log = node.log.get_position() >= sibling.log.get_position();
        let term = Term::from_ballot(ballot);
        let known = highest.max(sibling.process.known_record);
        let can_take_over =
            |node: &Node| node.process.is_voter && self.check_eligibility(node, known).is_some();
        require(self.has_rule(Rule::JointRecovery) && sibling.process.promised <= term)?;
        require(!can_take_over(node) && !can_take_over(sibling))?;
        require(self.check_rule(Rule::JointRecoveryNeedsBestLog, has_best_log))?;
        if self.has_rule(Rule::JointRecoveryResetsNodes) {
            node.become_learner(term);
            sibling.become_learner(term);
        }
        let is_sibling_named = highest.owner == sibling.id && !highest.is_shared;
        let is_behind = node.log.get_position() < highest.position
            || is_sibling_named && sibling.log.get_position() < highest.position;
        Some(self.classify_recovery(node, highest, is_behind))
    }

    fn classify_recovery(&self, node: &Node, highest: Record, is_behind: bool) -> Kind {
        let is_unlogged = highest.kind == Kind::Rollback && node.log.get_ballot() < highest.ballot;
        let is_detected = is_behind && self.has_rule(Rule::RecordRevealsRollback)
            || is_unlogged && self.has_rule(Rule::RecordRetainsRollback);
        if is_detected { Kind::Rollback } else { Kind::Recovery }
    }

    /// Replaces the witness by a member that knows only the ledger's record. One node of the old
    /// witness, the `reporter`, has stopped replying and reports its record to the ledger.
    pub fn change_committee(&self, state: &mut State, reporter: usize) {
        let register = &mut state.register;
        if self.has_rule(Rule::SealCarriesRecord) {
            register.ledger = register.ledger.max(register.witnesses[reporter].record);
        }
        register.witnesses = [Witness::from_record(register.ledger); 2];
        // The ballots of a committee exceed those of all earlier ones.
        register.used_ballots = (register.used_ballots + 1).next_power_of_two() - 1;
        for node in state.nodes.iter_mut().filter(|_| self.has_rule(Rule::ClaimEndsWithCommittee)) {
            (node.sent_record, node.ledger_request) = (None, None);
            let claim = &mut node.process.claim;
            claim.take_if(|claim| !matches!(claim, Claim::Proposed { phase: Phase::Stored, .. }));
        }
        state.committee_change_count += 1;
    }
}

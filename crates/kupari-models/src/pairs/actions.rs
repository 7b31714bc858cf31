//! The transitions of the model, and which of them the bounds allow.

use super::chain::{HEADERS, find_signable_header};
use super::log::{Ballot, Kind};
use super::rules::{Model, Rule};
use super::state::{Claim, Output, Phase, Reply, Role, State, Witness};
use crate::search::require;

/// A step of one of the two nodes, or of its surroundings.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Prepare(Ballot, Reply),
    CompletePrepare,
    Propose,
    ProposeJointRecovery,
    ExecuteLedgerRequest,
    ReadLedger,
    Store(Reply),
    DeliverRecordWithoutReply(Reply),
    /// Learns the record that the node `sender` sent, or else the ledger's.
    LearnRecord {
        sender: Option<u8>,
    },
    FinishClaim,
    Join,
    SubmitRecord,
    Elect,
    SendAppend,
    DeliverAppend,
    Write(Kind),
    Show {
        length: u8,
    },
    OpenSession,
    SignHeader,
    CertifyHeader,
    Seal {
        executes_displaced: bool,
    },
    Restart {
        length: u8,
        uses_discarded_log: bool,
    },
    EraseWitness,
    RestartWitness,
    ChangeCommittee,
}

impl Model {
    /// Lists the actions of node `index` that the bounds allow.
    pub fn list_actions(&self, state: &State, index: usize, actions: &mut Vec<Action>) {
        use Action::*;
        let node = &state.nodes[index];
        actions.extend([ExecuteLedgerRequest, DeliverAppend, EraseWitness, RestartWitness]);
        for &reply in self.replies {
            // Ballots are unique. With partial replies, a later one need not be higher.
            let ballot_count = if self.replies.len() > 1 { usize::MAX } else { 1 };
            let is_unused = |ballot: &Ballot| state.register.used_ballots >> ballot & 1 == 0;
            let ballots = (2..2 + self.max_claims).filter(is_unused).take(ballot_count);
            actions.extend(ballots.map(|ballot| Prepare(ballot, reply)));
            actions.extend(node.process.claim.map(|_| Store(reply)));
            actions.extend(node.sent_record.map(|_| DeliverRecordWithoutReply(reply)));
        }
        if self.has_gossip {
            actions.extend([None, Some(0), Some(1)].map(|sender| LearnRecord { sender }));
        }
        if node.process.claim.is_some() {
            actions.extend([
                CompletePrepare,
                Propose,
                ProposeJointRecovery,
                ReadLedger,
                FinishClaim,
            ]);
            actions.extend((self.replies.len() > 1).then_some(SubmitRecord));
        }
        if node.is_leader() {
            actions.extend([SendAppend, Join]);
            actions.extend((2..=node.log.length).map(|length| Show { length }));
        }
        if node.is_leader() && state.write_count < self.max_writes {
            let changes = [Kind::Acceptance, Kind::Cancellation, Kind::Recovery, Kind::Rollback];
            let needs_header = node.log.find_last(&changes) > node.log.find_last(&HEADERS);
            let is_useful = |&kind: &Kind| kind != Kind::EmptyHeader || needs_header;
            actions.extend(self.workload.iter().copied().filter(is_useful).map(Write));
        }
        if self.workload.contains(&Kind::EmptyHeader) {
            actions.extend([OpenSession, SignHeader]);
            if index == 0 {
                actions.push(CertifyHeader);
                actions.extend([false, true].map(|executes_displaced| Seal { executes_displaced }));
            }
        }
        if state.restart_count < self.max_restarts {
            for (log, uses_discarded_log) in [(node.log, false), (node.discarded_log, true)] {
                let lengths = u8::from(uses_discarded_log)..=log.length;
                actions.extend(lengths.map(|length| Restart { length, uses_discarded_log }));
            }
        }
        actions.extend((state.election_count < self.max_elections).then_some(Elect));
        let may_change_committee = state.committee_change_count < self.max_committee_changes;
        actions.extend(may_change_committee.then_some(ChangeCommittee));
    }

    /// Applies `action` of node `index`, or returns `None` if it is not enabled.
    pub fn apply_action(&self, state: &mut State, index: usize, action: Action) -> Option<()> {
        let State { nodes: [first, second], register, chain, output, .. } = state;
        let (node, sibling) = if index == 0 { (first, second) } else { (second, first) };
        let term = node.log.get_position().term;
        match action {
            Action::Prepare(ballot, reply) => self.prepare_claim(node, register, ballot, reply)?,
            Action::CompletePrepare => self.complete_prepare(node, register)?,
            Action::Propose => self.propose_record(node, sibling, false)?,
            Action::ProposeJointRecovery => self.propose_record(node, sibling, true)?,
            Action::ExecuteLedgerRequest => {
                let (expected, record) = node.ledger_request.take()?;
                if self.check_rule(Rule::LedgerComparesAndSwaps, register.ledger == expected) {
                    register.ledger = record.max(register.ledger);
                }
            }
            Action::ReadLedger => self.read_ledger(node, register.ledger)?,
            Action::Store(reply) => self.store_record(node, register, reply)?,
            Action::DeliverRecordWithoutReply(reply) => {
                register.call_witnesses(reply, Witness::from_record(node.sent_record?))?;
            }
            Action::LearnRecord { sender } => {
                let record = match sender {
                    None => register.ledger,
                    Some(sender) if sender == node.id => node.sent_record?,
                    Some(_) => sibling.sent_record?,
                };
                node.process.known_record = record.max(node.process.known_record);
            }
            Action::FinishClaim => self.finish_claim(node, chain)?,
            Action::Join => self.start_join(node)?,
            Action::SubmitRecord => {
                let Claim::Proposed { record, phase } = node.process.claim? else { return None };
                require(phase == Phase::PartiallyStored && register.ledger < record)?;
                node.ledger_request = Some((register.ledger, record));
            }
            Action::Elect => {
                self.elect_leader(node, sibling)?;
                state.election_count += 1;
            }
            Action::SendAppend => {
                require(node.is_leader() && !node.process.has_sibling_restarted)?;
                node.sent_append = Some((node.log, node.process.role == Role::PairedLeader));
            }
            Action::DeliverAppend => self.deliver_append(node, sibling, output)?,
            Action::Write(kind) => {
                require(node.is_leader() && self.may_write(node, chain, kind))?;
                node.log.push(term, kind);
                state.write_count += 1;
            }
            Action::Show { length } => {
                require(output.is_none() && length <= node.get_committed_log().length)?;
                let log = node.log.get_prefix(length);
                require(self.may_show(node, chain, &log))?;
                let (was_paired, holders) = (node.process.role == Role::PairedLeader, [true; 2]);
                let shown =
                    output.insert(Output { log, term, holders, was_paired, is_erased: false });
                shown.holders[1 - index] = was_paired && shown.is_held_by(&sibling.log);
            }
            Action::OpenSession => self.open_session(node, chain)?,
            Action::SignHeader => chain.signed = Some(find_signable_header(node, chain)?),
            Action::CertifyHeader => chain.apply_header(chain.signed?),
            Action::Seal { executes_displaced } => chain.seal(executes_displaced)?,
            Action::Restart { length, uses_discarded_log } => {
                let source = if uses_discarded_log { node.discarded_log } else { node.log };
                let is_intact = self.restart_node(node, sibling, output, source.get_prefix(length));
                state.has_disk_loss |= !is_intact;
                state.restart_count += 1;
            }
            // A witness that loses the only copy of a reply counts toward f, so it is not this one.
            Action::EraseWitness => {
                let [erased, kept] = [index, 1 - index].map(|index| register.witnesses[index]);
                require(kept.merge(erased) == kept)?;
                let has_merged = self.has_rule(Rule::WitnessMergesOnStart);
                register.witnesses[index] = if has_merged { kept } else { Witness::default() };
            }
            // The witness's sole writer restarts with its disk intact, while its sibling is down.
            Action::RestartWitness => {
                require(!self.has_rule(Rule::RestartedSoleWriterReplies))?;
                register.is_witness_blocked = true;
            }
            Action::ChangeCommittee => self.change_committee(state, index),
        }
        Some(())
    }

    /// Finishes the claim, join or append that node `index` has started, for `has_delays: false`.
    pub fn complete_exchanges(&self, state: &mut State, index: usize) {
        use Action::*;
        let claim_steps = [Propose, ProposeJointRecovery, Store(Reply::Complete), FinishClaim];
        for action in claim_steps.into_iter().chain([DeliverAppend]) {
            self.apply_action(state, index, action);
        }
    }

    /// Sorts the symmetric witness nodes, and drops messages and backups that can have no effect.
    pub fn canonicalize_state(&self, state: &mut State) {
        let register = &mut state.register;
        register.witnesses.sort_unstable_by_key(|witness| (witness.record, witness.promised));
        let lowest_record = register.witnesses[0].record;
        for index in 0..2 {
            let sibling_term = state.nodes[1 - index].process.promised;
            let node = &mut state.nodes[index];
            node.sent_append.take_if(|(log, _)| {
                log.get_position().term < sibling_term && self.has_rule(Rule::AppendChecksTerm)
            });
            node.sent_record.take_if(|record| *record <= lowest_record);
            if node.process.known_record <= lowest_record {
                node.process.known_record = Default::default();
            }
            node.ledger_request.take_if(|(expected, _)| {
                *expected != register.ledger && self.has_rule(Rule::LedgerComparesAndSwaps)
            });
            node.process.session.take_if(|session| Some(*session) != state.chain.session);
            if state.restart_count == self.max_restarts {
                node.discarded_log.length = 0;
            }
        }
    }
}

//! What the two nodes do without the register: appends, elections and restarts.

use super::log::{Kind, Log};
use super::rules::{Model, Rule};
use super::state::{Node, Output, Process, Role};
use crate::search::require;

impl Model {
    pub fn deliver_append(
        &self,
        node: &mut Node,
        sibling: &mut Node,
        output: &mut Option<Output>,
    ) -> Option<()> {
        let (log, is_promotion) = node.sent_append.take()?;
        let term = log.get_position().term;
        require(self.check_rule(Rule::AppendChecksTerm, term >= sibling.process.promised))?;
        if sibling.process.role != Role::Follower || term != sibling.process.promised {
            sibling.become_learner(term);
            sibling.is_ready |= !self.has_rule(Rule::ReadyNeedsPromotion);
        }
        if !sibling.log.starts_with(&log) {
            sibling.replace_log(log);
        }
        let is_sender_leading = node.is_leader() && node.log.get_position().term == term;
        if is_promotion && !sibling.process.is_voter {
            (sibling.process.role, sibling.process.is_voter) = (Role::Follower, true);
            sibling.is_ready = is_sender_leading;
            if let Some(output) = output {
                output.holders[usize::from(sibling.id)] |=
                    output.holders[usize::from(node.id)] && output.is_held_by(&log);
            }
        }
        if is_sender_leading && node.process.role != Role::SoleLeader {
            node.process.acknowledged_length = log.length;
        }
        Some(())
    }

    /// Makes `node` the leader of a new term in the same ballot, with the vote of its `sibling`.
    pub fn elect_leader(&self, node: &mut Node, sibling: &mut Node) -> Option<()> {
        let promised = node.process.promised.max(sibling.process.promised);
        let ballots = [node.log.get_ballot(), sibling.log.get_ballot()];
        let are_voters = node.process.is_voter && sibling.process.is_voter;
        let has_no_proposal = ballots == [promised.get_ballot(); 2];
        require(self.check_rule(Rule::ElectionNeedsVoters, are_voters))?;
        require(self.check_rule(Rule::ElectionNeedsNoProposal, has_no_proposal))?;
        require(node.log.get_position() >= sibling.log.get_position())?;
        let term = promised.get_successor();
        node.promise_term(term);
        sibling.promise_term(term);
        (node.process.role, sibling.process.role) = (Role::PairedLeader, Role::Follower);
        sibling.process.session = None;
        node.log.push(term, Kind::Takeover);
        (node.is_ready, sibling.is_ready) = (true, true);
        Some(())
    }

    /// Starts a new process of `node` with `log` on its disk. Returns whether the disk is intact.
    pub fn restart_node(
        &self,
        node: &mut Node,
        sibling: &mut Node,
        output: &mut Option<Output>,
        log: Log,
    ) -> bool {
        let is_intact = log.as_slice() == node.log.as_slice();
        let was_sole = node.process.role == Role::SoleLeader;
        if let Some(output) = output {
            output.is_erased = was_sole && log.length == 0 && output.term == node.process.promised;
            output.holders[usize::from(node.id)] &= output.is_held_by(&log);
        }
        node.is_ready &= was_sole && is_intact && node.process.claim.is_none();
        node.process = Process { promised: log.get_position().term, ..Process::default() };
        node.replace_log(log);
        sibling.sent_append = None;
        sibling.process.has_sibling_restarted = self.has_rule(Rule::OnePromotionPerBallot)
            && matches!(sibling.process.role, Role::JoiningLeader | Role::PairedLeader);
        is_intact
    }
}

//! The properties that every reachable state must have.

use super::actions::Action;
use super::chain::find_signable_header;
use super::log::Kind;
use super::rules::{Model, Rule};
use super::state::{Reply, Role, State};
use crate::search::ensure;

/// The progress violations come last, from `ReadyNodeCannotContinue`.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub enum Violation {
    /// A node may answer a read, or report the end of the feed, without an output that a disk has.
    LossWithSurvivingDisk,
    LossWithoutRecovery,
    UndetectedLoss,
    LostCursorAccepted,
    CancelledPaymentPaid,
    ConflictingHeaders,
    ConflictingShares,
    RollbackWithIntactDisks,
    ReadyNodeCannotContinue,
    /// Both processes run, but neither can continue without the sibling link.
    RaceHasNoWinner,
    PairCannotBecomeReady,
}

impl Model {
    /// With `is_strict`, also rejects the two known undetected losses: of a write whose disks were
    /// all rolled back, and of a sole writer's event or share after its last certified header.
    pub fn check_safety(&self, state: &State, is_strict: bool) -> Result<(), Violation> {
        for (index, node) in state.nodes.iter().enumerate() {
            let committed = node.get_committed_log();
            let is_justified = state.has_disk_loss || !committed.has_kind(Kind::Rollback);
            ensure(is_justified, Violation::RollbackWithIntactDisks)?;
            if let Some(signed) = state.chain.signed
                && find_signable_header(node, &state.chain).is_some()
            {
                ensure(node.log.contains_position(signed.position), Violation::ConflictingHeaders)?;
            }

            let Some(output) = state.output else { continue };
            let kind = output.log.get_last_kind().expect("output.log has at least one entry");
            let is_on_no_disk = output.holders == [false; 2];
            let is_double_loss = output.was_paired && is_on_no_disk && !is_strict;
            let rollback = node.log.find_last(&[Kind::Rollback]);
            let is_detected = rollback.term > output.term;
            let has_recovered = node.log.find_last(&[Kind::Recovery]).term > output.term;
            if kind == Kind::Cancellation && state.chain.head.is_paid {
                ensure(is_double_loss, Violation::CancelledPaymentPaid)?;
            }
            if kind == Kind::LockX && committed.get_last_kind() == Some(Kind::LockY) {
                let counts_toward_f = is_on_no_disk && has_recovered && !is_detected;
                ensure(counts_toward_f, Violation::ConflictingShares)?;
            }
            if !self.may_answer_read(state, index) || node.log.starts_with(&output.log) {
                continue;
            }
            ensure(is_on_no_disk, Violation::LossWithSurvivingDisk)?;
            ensure(has_recovered || is_detected, Violation::LossWithoutRecovery)?;
            let is_queue_change = matches!(kind, Kind::Acceptance | Kind::Cancellation);
            let must_detect = is_queue_change && !is_double_loss || output.is_erased || is_strict;
            ensure(is_detected || !must_detect, Violation::UndetectedLoss)?;
            let cursor = output.log.get_position();
            let is_same_history = node.log.contains_position(cursor);
            let is_accepted = cursor.length <= node.log.length
                && self.check_rule(Rule::CursorIdentifiesHistory, is_same_history);
            ensure(kind != Kind::Event || !is_accepted, Violation::LostCursorAccepted)?;
        }
        Ok(())
    }

    fn may_answer_read(&self, state: &State, index: usize) -> bool {
        let (own, sibling) = (state.nodes[index].process, state.nodes[1 - index].process);
        let is_confirmed = sibling.role == Role::Follower && sibling.promised == own.promised;
        match own.role {
            Role::PairedLeader => self.check_rule(Rule::PairedReadNeedsRound, is_confirmed),
            _ => state.nodes[index].is_leader(),
        }
    }

    /// Checks reachability by running one schedule from `state`, outside the bounds. It uses no
    /// operator and no seal. It uses no block with complete replies, and one per record otherwise.
    pub fn check_progress(&self, state: &State) -> Result<(), Violation> {
        for &reply in self.replies {
            let (mut has_winner, mut can_rejoin) = (false, false);
            for (index, node) in state.nodes.iter().enumerate() {
                let run = |proposal| self.run_takeover(*state, index, reply, proposal);
                let alone = run(Action::Propose);
                ensure(alone.is_some() || !node.is_ready, Violation::ReadyNodeCannotContinue)?;
                has_winner |= alone.is_some();
                let leading = alone.or_else(|| run(Action::ProposeJointRecovery));
                can_rejoin |= leading.is_some_and(|state| self.run_join(state, index, reply));
            }
            ensure(has_winner || state.restart_count > 0, Violation::RaceHasNoWinner)?;
            ensure(can_rejoin, Violation::PairCannotBecomeReady)?;
        }
        Ok(())
    }

    /// Returns the state in which node `index` writes alone and has had a new header certified.
    fn run_takeover(
        &self,
        mut state: State,
        index: usize,
        reply: Reply,
        proposal: Action,
    ) -> Option<State> {
        use Action::*;
        let mut apply = |action| self.apply_action(&mut state, index, action);
        if self.has_gossip {
            apply(LearnRecord { sender: None });
        }
        apply(Prepare(2 + self.max_claims, reply))?;
        if reply != Reply::Complete {
            apply(ReadLedger);
        }
        apply(proposal)?;
        if reply != Reply::Complete {
            apply(ExecuteLedgerRequest).and_then(|()| apply(ReadLedger));
        }
        [Store(reply), FinishClaim].into_iter().try_for_each(&mut apply)?;
        // A process that already led keeps its session.
        apply(OpenSession);
        [Write(Kind::EmptyHeader), SignHeader, CertifyHeader].into_iter().try_for_each(apply)?;
        Some(state)
    }

    fn run_join(&self, mut state: State, index: usize, reply: Reply) -> bool {
        use Action::*;
        let mut apply = |action| self.apply_action(&mut state, index, action);
        apply(Join);
        if reply != Reply::Complete {
            [Store(reply), SubmitRecord, ExecuteLedgerRequest, ReadLedger]
                .into_iter()
                .try_for_each(&mut apply);
        }
        apply(Store(reply));
        let actions = [FinishClaim, SendAppend, DeliverAppend];
        actions.into_iter().try_for_each(apply).is_some()
            && state.nodes.iter().all(|node| node.is_ready)
    }
}

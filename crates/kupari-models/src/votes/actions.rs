//! The transitions, and the properties that every state must have.

use super::rules::{Model, Rule::*, Violation, Violation::*};
use super::state::{
    ACCOUNT_COUNT, CANDIDATE, Committee, FOUNDERS, Motion, STALL_WINDOW_COUNT, State,
};
use crate::search::{TransitionSystem, ensure, require};

/// Each argument is a set with one account.
#[derive(Clone, Copy, Debug)]
pub enum Action {
    Vote(u8),
    CloseAccount(u8),
    Leave(u8),
    Dissolve(u8),
    StartCandidate,
    StopNodes(u8),
    SendReady(u8),
    CertifyHeader,
    StartHandover,
    FinishHandover,
    /// The time for which a `Ready` counts.
    PassTwentyBlocks,
    PassClosingWindow,
}

use Action::*;

fn iter_accounts(set: u8) -> impl Iterator<Item = u8> {
    (0..ACCOUNT_COUNT).map(|index| 1 << index).filter(move |account| set & account != 0)
}

fn check_property(state: &mut State, condition: bool, violation: Violation) {
    state.violation = state.violation.or(ensure(condition, violation).err());
}

fn remove_member(state: &mut State, account: u8) {
    state.closed |= account;
    state.arrivals &= !account;
    state.departures |= account & state.next_committee.unwrap_or(state.committee).members;
}

impl Model {
    fn find_next_committee(&self, state: &State) -> Option<Committee> {
        let ready = if self.rules.contains(ArrivalNeedsOwnReady) { state.ready } else { u8::MAX };
        let members =
            state.committee.members & !state.departures | state.arrivals & !state.closed & ready;
        let is_kept = !state.is_lowering_due && self.rules.contains(DepartureKeepsFaultTolerance);
        let next =
            Committee::new(members, if is_kept { state.committee.fault_tolerance } else { 0 })?;
        (state.next_committee.is_none() && next != state.committee).then_some(next)
    }

    /// Does what the ledger does in every block outside a joint epoch.
    fn update_stall(&self, state: &mut State) {
        if state.next_committee.is_some() {
            return;
        }
        if self.find_next_committee(state).is_none() {
            (state.ready, state.stall_age) = (0, None);
        } else if state.committee.has_quorum(state.ready) {
            state.quorum_age = 0;
            state.stall_age.take_if(|_| self.rules.contains(ReadyQuorumEndsStall));
        } else if self.rules.contains(StallStartsWithoutHandover) {
            state.stall_age.get_or_insert(0);
        }
    }

    fn cast_vote(&self, state: &mut State, voter: u8) -> Option<()> {
        let (motion, members) = (self.motion?, state.committee.members);
        require(!state.has_passed_motion && state.opened & voter != 0)?;
        self.rules.require(VoterIsInCommittee, members & voter != 0)?;
        state.voters |= voter;
        state.valid_voters |= voter & members;
        let is_closed = matches!(motion, Motion::Evict(account) if state.closed & account != 0);
        let needs_one_vote = is_closed
            || matches!(motion, Motion::Evict(_)) && !self.rules.contains(OneVoteEvictsOnlyClosed);
        if needs_one_vote || state.committee.has_quorum(state.voters) {
            let is_valid =
                is_closed && members & voter != 0 || state.committee.has_quorum(state.valid_voters);
            check_property(state, is_valid, MotionLacksQuorum);
            (state.has_passed_motion, state.voters, state.valid_voters) = (true, 0, 0);
            match motion {
                Motion::AdmitCandidate => {
                    (state.opened, state.arrivals) = (FOUNDERS | CANDIDATE, CANDIDATE)
                }
                Motion::Evict(account) => remove_member(state, account),
                Motion::LowerFaultTolerance => state.is_lowering_due = true,
            }
        }
        Some(())
    }

    fn start_handover(&self, state: &mut State) -> Option<()> {
        let (old, next) = (state.committee, self.find_next_committee(state)?);
        require(old.has_quorum(state.ready))?;
        self.rules.require(HandoverNeedsNewQuorum, next.has_quorum(state.ready))?;
        let min_tolerance = old.fault_tolerance.min(next.members.count_ones() - 1);
        check_property(
            state,
            state.is_lowering_due || next.fault_tolerance >= min_tolerance,
            FaultToleranceFalls,
        );
        check_property(state, next.members & !state.started == 0, AbsentMemberJoins);
        check_property(state, next.has_quorum(state.recently_running), HandoverStopsPayments);
        state.arrivals &= !next.members;
        (state.ready, state.departures, state.is_lowering_due) = Default::default();
        state.next_committee = Some(next);
        state.stall_age = self.rules.contains(JointEpochCountsAsStall).then_some(0);
        Some(())
    }

    fn finish_handover(&self, state: &mut State) -> Option<()> {
        require(state.committee.has_quorum(state.running))?;
        state.committee = state.next_committee.take()?;
        (state.valid_voters, state.stall_age) = (0, None);
        if self.rules.contains(VotesLapseWithCommittee) {
            state.voters = 0;
        }
        Some(())
    }

    fn dissolve_network(&self, state: &mut State, sender: u8) -> Option<()> {
        require(state.committee.members & sender != 0)?;
        let is_closed = state.committee.members & !state.closed == 0;
        if !(is_closed && self.rules.contains(ClosedCommitteeMayDissolve)) {
            self.rules
                .require(DissolutionNeedsStall, state.stall_age == Some(STALL_WINDOW_COUNT))?;
            self.rules.require(DissolutionNeedsOldHeads, state.head_age == STALL_WINDOW_COUNT)?;
        }
        let is_idle = state.head_age.min(state.quorum_age) == STALL_WINDOW_COUNT;
        check_property(state, is_closed || is_idle, WorkingNetworkDissolves);
        state.is_dissolved = true;
        Some(())
    }

    fn pass_time(&self, state: &mut State, window_count: u8) {
        state.recently_running = state.running;
        if self.rules.contains(ReadyExpires) {
            state.ready = 0;
        }
        self.update_stall(state);
        let add_windows = |age: u8| (age + window_count).min(STALL_WINDOW_COUNT);
        state.stall_age = state.stall_age.map(add_windows);
        (state.head_age, state.quorum_age) =
            (add_windows(state.head_age), add_windows(state.quorum_age));
        if window_count > 0 {
            state.valid_voters = 0;
            state.voters *= u8::from(!self.rules.contains(VotesLapseAfterWindow));
        }
    }

    /// Returns whether the owner of `member` ends the network by the steps in the manual, with no other's help.
    fn can_dissolve_alone(&self, mut state: State, member: u8) -> bool {
        remove_member(&mut state, member);
        self.update_stall(&mut state);
        self.pass_time(&mut state, STALL_WINDOW_COUNT);
        self.dissolve_network(&mut state, member).is_some()
    }
}

impl TransitionSystem for Model {
    type State = State;
    type Action = Action;
    type Violation = Violation;

    fn create_initial_state(&self) -> State {
        let committee = Committee { members: FOUNDERS, fault_tolerance: 1 };
        let [opened, running, started, recently_running] = [FOUNDERS; 4];
        State { committee, opened, running, started, recently_running, ..State::default() }
    }

    fn list_actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.is_dissolved {
            return;
        }
        actions.extend(iter_accounts(state.opened).flat_map(|it| [Vote(it), Dissolve(it)]));
        actions.extend(
            iter_accounts(state.opened & self.leavers).flat_map(|it| [CloseAccount(it), Leave(it)]),
        );
        actions.extend(iter_accounts(state.running).flat_map(|it| [StopNodes(it), SendReady(it)]));
        actions.extend([StartCandidate, CertifyHeader, StartHandover, FinishHandover]);
        actions.extend([PassTwentyBlocks, PassClosingWindow]);
    }

    fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        match action {
            Vote(voter) => self.cast_vote(state, voter)?,
            CloseAccount(account) => state.closed |= account,
            Leave(account) => remove_member(state, account),
            Dissolve(sender) => self.dissolve_network(state, sender)?,
            StartCandidate => {
                require(state.opened & !state.started & CANDIDATE != 0)?;
                [&mut state.running, &mut state.started, &mut state.recently_running]
                    .into_iter()
                    .for_each(|set| *set |= CANDIDATE);
            }
            StopNodes(member) => state.running &= !member,
            SendReady(member) => {
                let is_awaited = state.arrivals & member != 0 && state.next_committee.is_none()
                    || state.committee.members & member != 0
                        && self.find_next_committee(state).is_some();
                require(is_awaited)?;
                state.ready |= member;
            }
            CertifyHeader => {
                state.head_age = require(state.has_quorums(state.running)).map(|()| 0)?
            }
            StartHandover => self.start_handover(state)?,
            FinishHandover => self.finish_handover(state)?,
            PassTwentyBlocks => self.pass_time(state, 0),
            PassClosingWindow => self.pass_time(state, 1),
        }
        self.update_stall(state);
        Some(())
    }

    fn check_state(&self, state: &State) -> Result<(), Violation> {
        state.violation.map_or(Ok(()), Err)?;
        let is_quorum_gone = !state.is_dissolved && !state.committee.has_quorum(state.running);
        let mut members = iter_accounts(state.committee.members);
        ensure(
            !is_quorum_gone || members.all(|it| self.can_dissolve_alone(*state, it)),
            FundsStayLocked,
        )
    }
}

//! The seal of a frozen key, among four members, of which the last is Byzantine and has that key.
//!
//! Honest members have locked a prefix of the chain `[0, 1]`, its rival `[2]`, or nothing. The Byzantine member has endorsed
//! all of those, and claims and submits whatever it likes. Sets of batches and of members are bit sets. The rules are in
//! `internals/seals.md`.

use crate::mutations::{RuleSet, assert_mutations_fail};
use crate::search::{TransitionSystem, assert_outcome, ensure, has_bit, require};

const MEMBER_COUNT: usize = 4;
const BYZANTINE: usize = 3;
const QUORUM_SIZE: usize = 3;
const BATCH_COUNT: usize = 3;
const CHAINS: [u8; 4] = [0b000, 0b001, 0b011, 0b100];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    CandidateNeedsClaims,
    DenialNeedsQuorum,
    ReportNeedsEveryClaimDenied,
    DeniedBatchStaysOut,
    UndeniedBatchIsTakenLate,
    AncestorsAreTakenWithBatch,
    DeadlineTakesEverySubmission,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum Violation {
    SavedPaymentOmitted,
    /// The seal takes a batch that no honest member has locked, although all of them reported in time.
    ThiefPays,
    /// The honest members have done all that they can, and only the deadline ends the seal.
    SealStalls,
}

#[derive(Clone, Copy, Debug)]
enum Action {
    Lock(usize, u8),
    StartSeal,
    /// The member has read these candidates, which may be those of an earlier block.
    Report(usize, u8),
    Submit(u8),
    FinishBlock,
    PassDenialBlocks,
    PassDeadline,
}

use {Action::*, Rule::*, Violation::*};

#[derive(Clone, Copy, Default, Hash, PartialEq)]
struct State {
    locks: [u8; MEMBER_COUNT],
    is_sealing: bool,
    is_finished: bool,
    claims: [Option<u8>; MEMBER_COUNT],
    reporters: u8,
    /// After a fork, the batches that the reserve covers.
    candidates: u8,
    submitted_batches: u8,
    is_due: bool,
    /// Specification only: whether an honest member has missed the denial blocks or the deadline.
    has_late_member: bool,
}

impl State {
    fn count_senders(&self, predicate: impl Fn(u8) -> bool) -> usize {
        let is_match =
            |&it: &usize| has_bit(self.reporters, it) || self.claims[it].is_some_and(&predicate);
        (0..MEMBER_COUNT).filter(is_match).count()
    }

    fn has_every_honest_report(&self) -> bool {
        (0..BYZANTINE).all(|it| has_bit(self.reporters, it) || self.claims[it].is_some())
    }

    /// Returns the batches that at least `count` honest members have locked.
    fn select_locked(&self, count: usize) -> u8 {
        let count_locks = |batch| self.locks.iter().filter(|&&it| has_bit(it, batch)).count();
        (0..BATCH_COUNT).map(|batch| u8::from(count_locks(batch) >= count) << batch).sum()
    }
}

#[derive(Debug)]
struct Model(RuleSet<Rule>);

impl Model {
    fn is_denied(&self, state: &State, batch: usize) -> bool {
        let count = QUORUM_SIZE - usize::from(!self.0.contains(DenialNeedsQuorum));
        state.count_senders(|claims| !has_bit(claims, batch)) >= count
    }

    fn is_taken(&self, state: &State, batch: usize) -> bool {
        let claims = state.claims.iter().flatten().filter(|&&it| has_bit(it, batch));
        !self.0.contains(CandidateNeedsClaims)
            || claims.count() > MEMBER_COUNT - QUORUM_SIZE
            || state.is_due
                && self.0.contains(UndeniedBatchIsTakenLate)
                && !(self.0.contains(DeniedBatchStaysOut) && self.is_denied(state, batch))
    }

    fn finish_block(&self, state: &mut State) {
        let before = *state;
        for (member, claims) in before.claims.iter().enumerate() {
            let Some(claims) = *claims else { continue };
            let mut batches = (0..BATCH_COUNT).filter(|&it| has_bit(claims, it));
            let is_complete = match self.0.contains(ReportNeedsEveryClaimDenied) {
                true => batches.all(|it| self.is_denied(&before, it)),
                false => batches.any(|it| self.is_denied(&before, it)),
            };
            if is_complete {
                (state.reporters, state.claims[member]) = (state.reporters | 1 << member, None);
            }
        }
        state.is_finished = state.reporters.count_ones() as usize >= QUORUM_SIZE;
    }

    /// Returns whether neither an honest member, nor a block, nor the denial blocks change `state`.
    fn is_stalled(&self, state: &State) -> bool {
        let actions =
            (0..BYZANTINE).flat_map(|it| [Report(it, state.candidates), Submit(state.locks[it])]);
        actions.chain([FinishBlock, PassDenialBlocks]).all(|action| {
            let mut next = *state;
            self.apply_action(&mut next, action).is_none() || next == *state
        })
    }
}

impl TransitionSystem for Model {
    type State = State;
    type Action = Action;
    type Violation = Violation;

    fn create_initial_state(&self) -> State {
        State::default()
    }

    fn list_actions(&self, state: &State, actions: &mut Vec<Action>) {
        if !state.is_sealing {
            actions.extend((0..BYZANTINE).flat_map(|it| CHAINS.map(|chain| Lock(it, chain))));
            actions.push(StartSeal);
        } else if !state.is_finished {
            for member in 0..BYZANTINE {
                let views = CHAINS.into_iter().filter(|view| view & !state.candidates == 0);
                actions.extend(views.chain([state.candidates]).map(|view| Report(member, view)));
                actions.push(Submit(state.locks[member]));
            }
            actions.extend((0..1 << BATCH_COUNT).map(|view| Report(BYZANTINE, view)));
            actions.extend(CHAINS.map(Submit));
            actions.extend([FinishBlock, PassDenialBlocks, PassDeadline]);
        }
    }

    fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        match action {
            Lock(member, chain) => state.locks[member] = chain,
            StartSeal => state.is_sealing = true,
            Report(member, view) => {
                require(!has_bit(state.reporters, member))?;
                let locks = if member == BYZANTINE { 0b111 } else { state.locks[member] };
                let claims = locks & !view & state.claims[member].unwrap_or(u8::MAX);
                state.claims[member] = Some(claims).filter(|&claims| claims != 0);
                state.reporters |= u8::from(state.claims[member].is_none()) << member;
            }
            Submit(chain) => {
                state.submitted_batches |= chain;
                let mut batches = (0..BATCH_COUNT).filter(|&it| has_bit(chain, it));
                let last = match self.0.contains(AncestorsAreTakenWithBatch) {
                    true => batches.rfind(|&it| self.is_taken(state, it)),
                    false => batches.take_while(|&it| self.is_taken(state, it)).last(),
                };
                state.candidates |= last.map_or(0, |last| chain & ((2 << last) - 1));
            }
            FinishBlock => self.finish_block(state),
            PassDenialBlocks => {
                require(!state.is_due && state.count_senders(|_| true) >= QUORUM_SIZE)?;
                (state.is_due, state.has_late_member) = (true, !state.has_every_honest_report());
            }
            PassDeadline => {
                // The assumption of a seal without a quorum.
                require(state.select_locked(QUORUM_SIZE - 1) & !state.submitted_batches == 0)?;
                self.finish_block(state);
                if !state.is_finished && self.0.contains(DeadlineTakesEverySubmission) {
                    state.candidates |= state.submitted_batches;
                }
                state.has_late_member |= !std::mem::replace(&mut state.is_finished, true);
            }
        }
        Some(())
    }

    fn check_state(&self, state: &State) -> Result<(), Violation> {
        let omitted = state.select_locked(QUORUM_SIZE - 1) & !state.candidates;
        ensure(!state.is_finished || omitted == 0, SavedPaymentOmitted)?;
        ensure(
            state.has_late_member || state.candidates & !state.select_locked(1) == 0,
            ThiefPays,
        )?;
        ensure(!state.is_sealing || state.is_finished || !self.is_stalled(state), SealStalls)
    }
}

#[test]
fn seal_of_a_frozen_key_ends_with_every_saved_payment_and_no_forged_one() {
    assert_outcome(&Model(RuleSet::ALL), None);
}

#[test]
fn seal_of_a_frozen_key_needs_each_rule() {
    let mutations = [
        (CandidateNeedsClaims, ThiefPays),
        (DeniedBatchStaysOut, ThiefPays),
        (DenialNeedsQuorum, SavedPaymentOmitted),
        (ReportNeedsEveryClaimDenied, SavedPaymentOmitted),
        (DeadlineTakesEverySubmission, SavedPaymentOmitted),
        (UndeniedBatchIsTakenLate, SealStalls),
        (AncestorsAreTakenWithBatch, SealStalls),
    ];
    assert_mutations_fail(Model, &mutations);
}

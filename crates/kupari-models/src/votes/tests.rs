//! The searches. With every rule none finds a violation, and without any one rule one does.

use super::rules::{Model, Rule, Rule::*, Violation, Violation::*};
use super::state::{CANDIDATE, FOUNDERS, Motion};
use crate::mutations::{RuleSet, assert_mutations_fail};
use crate::search::assert_outcome;

const ADMISSION: Model =
    Model { motion: Some(Motion::AdmitCandidate), leavers: 1 | CANDIDATE, rules: RuleSet::ALL };
const EVICTION: Model = Model { motion: Some(Motion::Evict(2)), leavers: 1 | 2, ..ADMISSION };
const LOWERING: Model =
    Model { motion: Some(Motion::LowerFaultTolerance), leavers: 1, ..ADMISSION };
/// The committee can shrink to one member.
const DEPARTURES: Model = Model { motion: None, leavers: FOUNDERS & !8, ..LOWERING };

fn assert_rules_are_needed(model: Model, mutations: &[(Rule, Violation)]) {
    assert_mutations_fail(|rules| Model { rules, ..model }, mutations);
}

#[test]
fn each_motion_is_safe_while_members_stop_close_and_leave() {
    [ADMISSION, EVICTION, LOWERING, DEPARTURES]
        .iter()
        .for_each(|model| assert_outcome(model, None));
}

#[test]
fn motion_needs_a_quorum_of_one_committee_within_one_window() {
    let rules = [
        VoterIsInCommittee,
        VotesLapseWithCommittee,
        VotesLapseAfterWindow,
        OneVoteEvictsOnlyClosed,
    ];
    assert_rules_are_needed(EVICTION, &rules.map(|rule| (rule, MotionLacksQuorum)));
}

#[test]
fn handover_neither_weakens_the_committee_nor_stops_payments() {
    assert_rules_are_needed(
        ADMISSION,
        &[
            (DepartureKeepsFaultTolerance, FaultToleranceFalls),
            (ArrivalNeedsOwnReady, AbsentMemberJoins),
            (HandoverNeedsNewQuorum, HandoverStopsPayments),
            (ReadyExpires, FundsStayLocked),
        ],
    );
}

#[test]
fn only_a_network_without_a_quorum_dissolves_and_each_such_network_can() {
    assert_rules_are_needed(
        DEPARTURES,
        &[
            (DissolutionNeedsStall, WorkingNetworkDissolves),
            (DissolutionNeedsOldHeads, WorkingNetworkDissolves),
            (ReadyQuorumEndsStall, WorkingNetworkDissolves),
            (StallStartsWithoutHandover, FundsStayLocked),
            (JointEpochCountsAsStall, FundsStayLocked),
            (ClosedCommitteeMayDissolve, FundsStayLocked),
        ],
    );
}

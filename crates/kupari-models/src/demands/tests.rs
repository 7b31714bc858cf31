//! The searches. With every rule none finds a violation, and without any one rule one does.

use super::rules::{Model, Payer, Rule, Rule::*, Violation, Violation::*};
use crate::mutations::{RuleSet, assert_mutations_fail};
use crate::search::assert_outcome;

const BYZANTINE_PAYER: Model = Model {
    payer: Payer::Byzantine,
    max_index: 2,
    member_count: 2,
    has_outages: false,
    rules: RuleSet::ALL,
};

fn check_model(model: Model, mutations: &[(Rule, Violation)]) {
    assert_outcome(&model, None);
    assert_mutations_fail(|rules| Model { rules, ..model }, mutations);
}

#[test]
fn demands_never_seal_an_honest_busy_payer() {
    let rules = [
        DemandNeedsCurrentGeneration,
        DemandNeedsSignedHeader,
        DemandKeepsItsIndex,
        DemandWaitsForUploads,
        WatcherRepeatsCheckpoint,
        PayerPadsToDemandedIndex,
    ];
    let model = Model { payer: Payer::Honest, ..BYZANTINE_PAYER };
    check_model(model, &rules.map(|rule| (rule, HonestPayerSealed)));
}

#[test]
fn handover_ends_despite_a_byzantine_payer() {
    let rules = [
        MemberDemandsUnreachedMark,
        DemandKeepsItsDeadline,
        MarkNeverRises,
        ReleasedLocksLowerMark,
    ];
    check_model(BYZANTINE_PAYER, &rules.map(|rule| (rule, HandoverNeverEnds)));
}

#[test]
fn handover_ends_despite_an_insolvent_payer() {
    check_model(
        Model { payer: Payer::Insolvent, has_outages: true, ..BYZANTINE_PAYER },
        &[
            (InsolventHeadDoesNotBlockReport, SealNeverEnds),
            (InsolventHeadDelaysReport, SavedPaymentOmitted),
        ],
    );
}

#[test]
fn certificates_settle_after_all_members_miss_a_closing_window() {
    let model = Model { has_outages: true, ..BYZANTINE_PAYER };
    let rules = [DemandedSealHasNoDeadline, WindowStartsAtRequest];
    check_model(model, &rules.map(|rule| (rule, SavedPaymentOmitted)));
}

#[test]
fn payer_closes_without_a_quorum() {
    let model = Model { member_count: 1, ..BYZANTINE_PAYER };
    let rules = [RequestSetsDeadline, RepeatedRequestKeepsDeadline, DemandKeepsRunningSeal];
    check_model(model, &rules.map(|rule| (rule, SealNeverEnds)));
}

#[test]
#[ignore = "explores millions of states"]
fn rules_hold_with_three_unaccepted_headers() {
    for payer in [Payer::Honest, Payer::Byzantine, Payer::Insolvent] {
        check_model(Model { payer, max_index: 3, has_outages: true, ..BYZANTINE_PAYER }, &[]);
    }
}

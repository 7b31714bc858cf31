//! The searches. With every rule none finds a violation, and without any one rule one does.

use super::properties::Violation::{self, *};
use super::rules::{Model, Rule, Rule::*};
use crate::mutations::{RuleSet, assert_mutations_fail};
use crate::search::assert_outcome;

/// The pair, the Byzantine member and two honest witnesses, of which one is replaced.
const FOUR: Model = Model {
    quorums: [3, 3],
    committees: [0b011, 0b101],
    is_outside: [false, false],
    needs_byzantine_reply: false,
    node_count: 1,
    max_claims: 2,
    has_joins: true,
    has_thief: false,
    rules: RuleSet::ALL,
};
/// The only honest witness is replaced. Two replies then suffice, and the pair is a light account.
const ONE_WITNESS: Model = Model {
    quorums: [2, 2],
    committees: [0b01, 0b10],
    is_outside: [true, true],
    needs_byzantine_reply: true,
    ..FOUR
};

fn check_model(model: Model, mutations: &[(Rule, Violation)]) {
    assert_outcome(&model, None);
    assert_mutations_fail(|rules| Model { rules, ..model }, mutations);
}

#[test]
fn only_one_node_writes_across_a_handover() {
    let rules = [
        ReportCarriesRecord,
        RepliesArePartialDuringHandover,
        WitnessMergesLedger,
        ReplyNamesCommittee,
        LedgerComparesCommittee,
        OutsidePairNeedsFullQuorum,
        ClaimNeedsFreshView,
    ];
    check_model(ONE_WITNESS, &rules.map(|rule| (rule, TwoWriters)));
    let model = Model { node_count: 3, has_joins: false, ..ONE_WITNESS };
    check_model(model, &[(ReportReadsHalfOfNodes, TwoWriters)]);
}

#[test]
fn frozen_key_cannot_block_a_takeover() {
    check_model(
        Model { has_thief: true, ..ONE_WITNESS },
        &[(TermsOrderByKeyVersionFirst, NoTakeover)],
    );
}

#[test]
fn stale_view_proposes_no_record() {
    let model = Model { max_claims: 3, has_joins: false, ..ONE_WITNESS };
    check_model(model, &[(ProposalNeedsFreshView, TwoWriters)]);
}

#[test]
#[ignore = "explores millions of states"]
fn only_one_node_writes_among_four_members() {
    let three = Model { needs_byzantine_reply: true, ..FOUR };
    for model in [
        Model { max_claims: 3, has_joins: false, ..FOUR },
        Model { node_count: 2, ..FOUR },
        Model { node_count: 3, ..FOUR },
        Model { committees: [0b0011, 0b1100], ..FOUR },
        Model { quorums: [3, 4], committees: [0b011, 0b111], ..FOUR },
        Model { quorums: [3, 4], committees: [0b111; 2], is_outside: [true, false], ..FOUR },
        Model { committees: [0b11, 0b01], ..three },
        Model { committees: [0b11; 2], is_outside: [false, true], ..three },
    ] {
        assert_outcome(&model, None);
    }
}

//! The searches. With every rule none finds a violation, and without any one rule one does.

use super::rules::{Model, Rule, Rule::*, Violation, Violation::*};
use crate::mutations::{RuleSet, assert_mutations_fail};
use crate::search::assert_outcome;

const MODEL: Model = Model { key_count: 3, generation_count: 4, rules: RuleSet::ALL };

fn assert_rules_are_needed(mutations: &[(Rule, Violation)]) {
    assert_mutations_fail(|rules| Model { rules, ..MODEL }, mutations);
}

#[test]
fn owner_recovers_from_the_theft_of_any_node_key() {
    assert_outcome(&MODEL, None);
}

#[test]
fn thief_cannot_act_as_the_owner() {
    assert_rules_are_needed(&[
        (OnlyOwnerControlsAccount, ThiefControlsAccount),
        (FreezeSeparatesOwnerKey, ThiefControlsAccount),
        (FreezeNamesKeyVersion, OwnerCannotPay),
        (ReplacementNamesKeyVersion, HonestOwnerSlashed),
    ]);
}

#[test]
fn freeze_stops_the_thief_and_keeps_saved_payments() {
    assert_rules_are_needed(&[
        (FreezeStartsSeal, RevokedKeyPays),
        (FreezeIgnoresRequestInterval, RevokedKeyPays),
        (ReplacementNeedsFreeze, OwnerCannotPay),
        (SenderIsCheckedAtExecution, FrozenKeyTransacts),
        (FreezeKeepsRunningSeal, SavedPaymentOmitted),
        (SealTakesHeadersOfFrozenKey, SavedPaymentOmitted),
        (FreezeKeepsAccountClosed, ClosedAccountReopens),
    ]);
}

#[test]
fn fork_with_a_replaced_key_slashes_nobody() {
    let rules = [
        EvidenceExpires,
        LaterSealKeepsExpiry,
        EvidenceNeedsKeyOfGeneration,
        FreezeUnbindsNextGeneration,
    ];
    assert_rules_are_needed(&rules.map(|rule| (rule, HonestOwnerSlashed)));
}

#[test]
fn double_spender_cannot_escape_by_replacing_its_key() {
    let rules = [EvidenceOutlastsSeal, HeaderNeedsKeyOfGeneration];
    assert_rules_are_needed(&rules.map(|rule| (rule, FraudEscapesSlashing)));
}

#[test]
#[ignore = "explores millions of states"]
fn owner_recovers_from_four_thefts() {
    assert_outcome(&Model { key_count: 5, generation_count: 5, ..MODEL }, None);
}

//! The replication model with three nodes.

use crate::replication::{Guard, ReplicationModel};
use crate::{assert_safe, assert_unsafe};

fn create_three_nodes(removed_guard: Option<Guard>) -> ReplicationModel {
    ReplicationModel { max_terms: 3, max_restarts: 2, max_exclusions: 0, removed_guard }
}

#[test]
fn three_node_member_is_safe() {
    assert_safe(ReplicationModel { max_exclusions: 1, ..create_three_nodes(None) });
}

#[test]
fn finds_bug_without_learner_after_restart() {
    assert_unsafe(create_three_nodes(Some(Guard::LearnerAfterRestart)));
}

#[test]
fn finds_bug_without_recovery_needs_all_nodes() {
    assert_unsafe(create_three_nodes(Some(Guard::RecoveryNeedsAllNodes)));
}

#[test]
fn finds_bug_without_recovery_is_flagged() {
    assert_unsafe(create_three_nodes(Some(Guard::RecoveryIsFlagged)));
}

#[test]
fn finds_bug_without_voters_fixed_at_start() {
    assert_unsafe(create_three_nodes(Some(Guard::VotersFixedAtStart)));
}

#[test]
fn finds_bug_without_third_node_confirms() {
    assert_unsafe(create_three_nodes(Some(Guard::ThirdNodeConfirms)));
}

#[test]
fn finds_bug_without_confirmation_after_restart() {
    assert_unsafe(create_three_nodes(Some(Guard::ConfirmationAfterRestart)));
}

#[test]
fn finds_bug_without_confirmer_is_voter() {
    assert_unsafe(create_three_nodes(Some(Guard::ConfirmerIsVoter)));
}

#[test]
fn finds_bug_without_catch_up_before_promotion() {
    assert_unsafe(create_three_nodes(Some(Guard::CatchUpBeforePromotion)));
}

#[test]
fn finds_bug_without_any_guard_of_an_exclusion() {
    for guard in [
        Guard::ExcludedVoteNeedsAllNodes,
        Guard::ExcludedNodeIsNotCounted,
        Guard::ExclusionNeedsAgreement,
        Guard::VoteEndsAgreement,
        Guard::VoterHasNotLed,
        Guard::ReleaseNeedsConfirmation,
    ] {
        assert_unsafe(ReplicationModel {
            max_exclusions: 1,
            max_restarts: 1,
            ..create_three_nodes(Some(guard))
        });
    }
}

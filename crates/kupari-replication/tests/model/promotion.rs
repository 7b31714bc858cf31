//! The replication model with three nodes.

use crate::replication::{Guard, ReplicationModel};
use crate::{assert_safe, assert_unsafe};

fn create_three_nodes(removed_guard: Option<Guard>) -> ReplicationModel {
    ReplicationModel { node_count: 3, max_terms: 3, max_restarts: 2, max_version: 0, removed_guard }
}

#[test]
fn three_node_member_is_safe() {
    assert_safe(create_three_nodes(None));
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

//! The searches. With every rule none finds a violation, and without any one rule one does.

use super::log::Kind;
use super::properties::Violation::{self, *};
use super::rules::{Model, Rule};
use super::state::Reply;
use super::system::PairSystem;
use crate::search;

const IDLE: &[Kind] = &[];
const FEED: &[Kind] = &[Kind::Event];
const LOCKS: &[Kind] = &[Kind::LockX, Kind::LockY];
const ACCEPT: &[Kind] = &[Kind::Acceptance, Kind::EmptyHeader];
const CANCEL: &[Kind] = &[Kind::Cancellation, Kind::PaymentHeader, Kind::EmptyHeader];

#[derive(Clone, Copy, PartialEq)]
enum Network {
    /// Delayed and lost messages, partial replies and the ledger.
    Full,
    /// Delayed and lost messages, with complete replies only.
    NoLedger,
    /// Each claim, join and append is one step, with complete replies only.
    Atomic,
}

use Network::*;

/// `bounds` are the maximum counts of claims, restarts and writes.
fn create_model(workload: &'static [Kind], network: Network, bounds: [u8; 3]) -> Model {
    let [max_claims, max_restarts, max_writes] = bounds;
    Model {
        max_claims,
        max_restarts,
        max_writes,
        max_elections: 0,
        max_committee_changes: 0,
        workload,
        replies: match network {
            Full => &[Reply::Complete, Reply::Partial(0), Reply::Partial(1)],
            NoLedger | Atomic => &[Reply::Complete],
        },
        has_delays: network != Atomic,
        has_gossip: false,
        removed_rule: None,
    }
}

fn add_election(model: Model) -> Model {
    Model { max_elections: 1, ..model }
}

fn add_gossip(model: Model) -> Model {
    Model { has_gossip: true, ..model }
}

fn add_committee_change(model: Model) -> Model {
    Model { max_committee_changes: 1, ..model }
}

fn assert_outcome(model: Model, is_strict: bool, expected: Option<Violation>) {
    // A shorter progress violation would hide the expected safety violation.
    let checks_progress = expected.is_none_or(|violation| violation >= ReadyNodeCannotContinue);
    search::assert_outcome(&PairSystem { model, is_strict, checks_progress }, expected);
}

fn assert_safe(model: Model) {
    assert_outcome(model, false, None);
}

fn assert_rules_are_needed(model: Model, mutations: &[(Rule, Violation)]) {
    for &(rule, violation) in mutations {
        assert_outcome(Model { removed_rule: Some(rule), ..model }, false, Some(violation));
    }
}

#[test]
fn register_is_safe_and_makes_progress() {
    assert_safe(create_model(FEED, Full, [2, 0, 1]));
    assert_safe(add_gossip(create_model(IDLE, Full, [2, 1, 0])));
    assert_safe(add_election(create_model(FEED, NoLedger, [2, 1, 1])));
}

#[test]
fn answers_and_shares_are_safe() {
    assert_safe(create_model(CANCEL, Atomic, [2, 1, 2]));
    assert_safe(create_model(ACCEPT, Atomic, [2, 1, 2]));
    assert_safe(create_model(LOCKS, Atomic, [2, 2, 2]));
}

/// Each node takes over, one before and one after a change of the committee.
#[test]
fn only_one_node_writes_across_a_change_of_committee() {
    let model = add_committee_change(create_model(FEED, NoLedger, [2, 1, 1]));
    assert_safe(model);
    let rules = [Rule::SealCarriesRecord, Rule::ClaimEndsWithCommittee];
    assert_rules_are_needed(model, &rules.map(|rule| (rule, LossWithSurvivingDisk)));
}

#[test]
fn documented_undetected_losses_exist() {
    assert_outcome(create_model(LOCKS, Atomic, [2, 1, 1]), true, Some(UndetectedLoss));
    assert_outcome(create_model(CANCEL, Atomic, [2, 2, 3]), true, Some(UndetectedLoss));
}

#[test]
fn each_quorum_rule_is_needed() {
    let rules = [
        Rule::WitnessMergesOnStart,
        Rule::PartialRepliesNeedLedger,
        Rule::LedgerNeedsPartialReplies,
        Rule::LedgerComparesAndSwaps,
    ];
    let model = create_model(FEED, Full, [2, 0, 1]);
    assert_rules_are_needed(model, &rules.map(|rule| (rule, LossWithSurvivingDisk)));
}

#[test]
fn each_progress_rule_is_needed() {
    let mutations = [
        (Rule::RestartedSoleWriterReplies, ReadyNodeCannotContinue),
        (Rule::VoterRetriesOwnRecord, ReadyNodeCannotContinue),
        (Rule::SoleWriterResumes, ReadyNodeCannotContinue),
        (Rule::JointRecovery, PairCannotBecomeReady),
        (Rule::ReadyNeedsPromotion, ReadyNodeCannotContinue),
        (Rule::ElectionNeedsNoProposal, ReadyNodeCannotContinue),
    ];
    assert_rules_are_needed(add_election(create_model(IDLE, Full, [2, 2, 0])), &mutations);
}

#[test]
fn each_claim_rule_is_needed() {
    let mutations = [
        (Rule::ClaimNeedsVoter, LossWithSurvivingDisk),
        (Rule::ClaimNeedsCurrentBallot, LossWithSurvivingDisk),
        (Rule::ResumeNeedsPosition, LossWithSurvivingDisk),
        (Rule::ResumeIsRecovery, LossWithoutRecovery),
        (Rule::ProposalStopsOldTerm, LossWithSurvivingDisk),
        (Rule::StoreChecksPromise, LossWithSurvivingDisk),
        (Rule::JoinEndsSoleCommits, UndetectedLoss),
        (Rule::SharedRecordPrecedesPromotion, LossWithSurvivingDisk),
        (Rule::OnePromotionPerBallot, LossWithoutRecovery),
        (Rule::AppendChecksTerm, LossWithSurvivingDisk),
        (Rule::PairedReadNeedsRound, LossWithSurvivingDisk),
        (Rule::CursorIdentifiesHistory, LostCursorAccepted),
        (Rule::RecordRevealsRollback, UndetectedLoss),
        (Rule::JointRecoveryNeedsBestLog, RollbackWithIntactDisks),
    ];
    let model = create_model(FEED, NoLedger, [2, 2, 1]);
    assert_rules_are_needed(model, &mutations);
    assert_rules_are_needed(
        add_election(model),
        &[(Rule::ElectionNeedsVoters, LossWithoutRecovery)],
    );
    let mutations = [
        (Rule::RecordRetainsRollback, UndetectedLoss),
        (Rule::JointRecoveryResetsNodes, LossWithSurvivingDisk),
    ];
    assert_rules_are_needed(create_model(FEED, NoLedger, [3, 1, 1]), &mutations);
}

#[test]
fn each_answer_and_rollback_rule_is_needed() {
    let mutations = [
        (Rule::SoleAnswerNeedsHeader, UndetectedLoss),
        (Rule::ChainRevealsRollback, UndetectedLoss),
        (Rule::RollbackHoldsQueue, CancelledPaymentPaid),
        (Rule::SessionBelongsToProcess, ConflictingHeaders),
    ];
    assert_rules_are_needed(create_model(CANCEL, Atomic, [2, 1, 3]), &mutations);
    let model = create_model(LOCKS, Atomic, [2, 1, 2]);
    assert_rules_are_needed(model, &[(Rule::RollbackAbstains, ConflictingShares)]);
}

/// `cargo test --release -p kupari-models pairs -- --ignored` runs these.
mod deep {
    use super::*;

    #[test]
    #[ignore = "explores millions of states"]
    fn register_is_safe_with_the_ledger() {
        assert_safe(create_model(FEED, Full, [2, 2, 1]));
        assert_safe(add_gossip(add_election(create_model(FEED, Full, [2, 1, 1]))));
        assert_safe(add_committee_change(create_model(FEED, Full, [2, 1, 1])));
        assert_safe(create_model(IDLE, Full, [3, 1, 0]));
    }

    #[test]
    #[ignore = "explores millions of states"]
    fn register_is_safe_with_three_claims() {
        assert_safe(add_election(create_model(FEED, NoLedger, [3, 2, 1])));
        assert_safe(add_gossip(create_model(FEED, NoLedger, [3, 2, 1])));
    }

    #[test]
    #[ignore = "explores millions of states"]
    fn answers_and_shares_are_safe() {
        assert_safe(create_model(CANCEL, Atomic, [2, 2, 3]));
        assert_safe(create_model(CANCEL, NoLedger, [2, 1, 2]));
        assert_safe(create_model(LOCKS, NoLedger, [2, 2, 2]));
    }

    #[test]
    #[ignore = "explores millions of states"]
    fn each_remaining_rule_is_needed() {
        let model = create_model(FEED, Full, [3, 0, 1]);
        assert_rules_are_needed(model, &[(Rule::LedgerPrecedesWitnesses, LossWithSurvivingDisk)]);
        let model = create_model(CANCEL, Atomic, [2, 2, 3]);
        assert_rules_are_needed(model, &[(Rule::RecoveryAnswerNeedsHeader, CancelledPaymentPaid)]);
    }
}

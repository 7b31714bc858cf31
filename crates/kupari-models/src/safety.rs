//! An explicit-state model of sessions, the window, abstention and the seal, for one payer.
//!
//! Read `protocol` for the rules, `actions` for the adversary, and then `properties`. The model
//! calls a skip an opening header. Each test searches every state within its bounds, or removes one
//! rule and expects a violation.

mod actions;
mod config;
mod fingerprint;
mod progress;
mod properties;
mod protocol;
mod search;

use self::config::{Config, Payer::*, Rule::*};
use self::properties::{Violation, Violation::*, Witness};
use self::search::{Order, SearchResult, run_random_walks, search_states};

/// Returns the bit set of the witnesses that the search reached.
fn assert_no_violation(config: &Config, result: SearchResult) -> u32 {
    println!("{} states in {config:?}", result.state_count);
    assert!(result.counterexample.is_none(), "{config:?}: {:#?}", result.counterexample);
    result.witnesses
}

fn check_exhaustively(config: Config) -> u32 {
    assert_no_violation(&config, search_states(&config, Violation::ALL, Order::DepthFirst))
}

/// Runs `walk_count` walks in each of several configurations that are too large to search.
fn check_random_walks(walk_count: u64) {
    for (payer, fault_count) in [(Honest, 1), (Honest, 2), (Byzantine, 1), (Byzantine, 2)] {
        let config = Config { fault_count, deposit: 5, ..Config::new(payer, 16, 4, 5) };
        let config = config.with_sequence_floor();
        assert_no_violation(&config, run_random_walks(&config, Violation::ALL, walk_count));
    }
}

fn assert_violations(mutations: &[(Config, Violation)]) {
    for (config, expected) in mutations {
        let result = search_states(config, &[*expected], Order::BreadthFirst);
        assert!(result.counterexample.is_some(), "no {expected:?} in {config:?}");
    }
}

#[test]
fn small_configurations_have_no_violation_and_reach_every_witness() {
    let configs = [
        Config::new(Byzantine, 3, 1, 0),
        Config::new(Byzantine, 2, 1, 2),
        Config::new(Byzantine, 3, 0, 0).with_sequence_floor(),
        Config::new(Honest, 2, 1, 2),
        Config::new(Honest, 3, 1, 0).with_sequence_floor(),
        Config::new(Honest, 2, 2, 0).with_sequence_floor(),
    ];
    let witnesses = configs.into_iter().fold(0, |set, config| set | check_exhaustively(config));
    for (index, witness) in Witness::ALL.iter().enumerate() {
        assert!(witnesses >> index & 1 == 1, "no state has the witness {witness:?}");
    }
}

#[test]
fn random_walks_have_no_violation() {
    check_random_walks(2_000);
}

#[test]
fn every_rule_is_necessary() {
    let byzantine = Config::new(Byzantine, 3, 1, 0);
    let honest = Config::new(Honest, 4, 1, 0);
    let disk_loss = Config::new(Byzantine, 3, 0, 1);
    assert_violations(&[
        (byzantine.without_rule(ExtendLockedChain), ConflictingPayments),
        (byzantine.without_rule(KeepDescendantLocks), ConflictingPayments),
        (disk_loss.without_rule(AbstainAfterDiskLoss), ConflictingPayments),
        (Config::new(Honest, 3, 0, 1).without_rule(AbstainAfterDiskLoss), ConflictingPayments),
        (disk_loss.without_rule(RequireSeenBlock), ConflictingPayments),
        (disk_loss.without_rule(RequireLaterBlock), ConflictingPayments),
        (honest.without_rule(ScopeHaltToGeneration), ConflictingCertificates),
        (byzantine.without_rule(RequireCertifiedOpening), LostPayment),
        (byzantine.without_rule(StopOnSeal), LostPayment),
        (Config::new(Honest, 2, 1, 2).without_rule(RefuseOnStaleView), LostPayment),
        (Config::new(Byzantine, 2, 1, 1).without_rule(IgnoreAbstainerReport), LostPayment),
        (byzantine.without_rule(RequireReportQuorum), LostPayment),
        (Config::new(Honest, 2, 2, 0).without_rule(MatchReportGeneration), LostPayment),
        (byzantine.without_rule(ReportLocks), LostPayment),
        (byzantine.without_rule(ReportInflow), LostPayment),
        (byzantine.without_rule(TakeHighestHead), LostPayment),
        (byzantine.without_rule(ReserveFork), LostPayment),
        (byzantine.without_rule(KeepReserveAfterClaim), LostPayment),
        (Config::new(Honest, 2, 1, 2).without_rule(AssumeSurvivingLock), LostPayment),
        (byzantine.without_rule(RequireSeenGeneration), Overdraft),
        (byzantine.without_rule(EndorseOnlyFunded), Overdraft),
        (byzantine.without_rule(ExecuteOnlyFunded), Overdraft),
        (byzantine.without_rule(ReserveLargestOutflow), Overdraft),
        (honest.without_rule(OpenAfterRestart), HonestFraud),
        (honest.without_rule(OpenAfterSeal), HonestFraud),
        (honest.without_rule(ScopeFraudToSession), HonestFraud),
        (honest.without_rule(DropOpenings), HonestReserve),
        (honest.without_rule(VoidAfterChild), VoidPaymentExecuted),
        (honest.without_rule(VoidAfterNonOpening), VoidPaymentExecuted),
        (Config::new(Honest, 5, 0, 0).without_rule(LimitWindow), SequenceReuse),
        (Config { restart_gap: 1, ..honest }, SequenceReuse),
        (Config { seal_gap: 5, ..honest }, InsufficientGap),
        (byzantine.without_rule(RequireParentSession), UnprovableFork),
        (honest.without_rule(MergeLedgerHead), NoProgress),
        (honest.without_rule(OrderByGeneration), NoProgress),
        (honest.without_rule(RequestSeal), NoProgress),
    ]);
}

#[test]
#[ignore = "takes several minutes on all cores"]
fn deep_configurations_have_no_violation() {
    for payer in [Honest, Byzantine] {
        check_exhaustively(Config::new(payer, 4, 1, 0));
        check_exhaustively(Config::new(payer, 3, 1, 2));
        check_exhaustively(Config::new(payer, 3, 2, 0).with_sequence_floor());
    }
    check_random_walks(200_000);
}

#[test]
#[ignore = "takes several minutes on all cores"]
fn deep_mutations_have_violations() {
    assert_violations(&[
        (Config::new(Byzantine, 4, 1, 0).without_rule(CloseAfterFork), ConflictingPayments),
        (Config::new(Byzantine, 3, 1, 1).without_rule(RequireLaterGeneration), ConflictingPayments),
    ]);
}

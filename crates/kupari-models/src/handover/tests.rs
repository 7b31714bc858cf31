//! The searches. With every rule none finds a violation, and without any one rule one does.

use super::actions::{Action, Step};
use super::migration::{Migration, Payer};
use super::properties::Violation::{self, *};
use super::rules::{Committee, Model, Rule, Rule::*};
use crate::mutations::{RuleSet, assert_mutations_fail};
use crate::search::{assert_outcome, assert_outcome_after};

const fn create_committee(honest_set: u8, byzantine_count: u32, quorum: u32) -> Committee {
    Committee { honest_set, byzantine_count, quorum }
}

const ONE: Committee = create_committee(0b1, 0, 1);
const OTHER_ONE: Committee = create_committee(0b10, 0, 1);
const TWO: Committee = create_committee(0b11, 0, 2);
const THREE: Committee = create_committee(0b011, 1, 3);
const FOUR: Committee = create_committee(0b0111, 1, 3);
const REPLACED: Committee = create_committee(0b1110, 1, 3);
const DISJOINT: Committee = create_committee(0b111000, 1, 3);
const FIVE: Committee = create_committee(0b1111, 1, 4);
/// n = 3f + 3, like n = 300.
const SIX: Committee = create_committee(0b11111, 1, 4);

const BASE: Model = Model {
    committees: &[FOUR, REPLACED],
    headers: &[1, 2],
    has_heads: false,
    has_seal: false,
    has_unbonding: false,
    max_rollbacks: 0,
    has_key_replacement: false,
    migration: None,
    rules: RuleSet::ALL,
};
const SEAL: Model = Model { has_seal: true, ..BASE };
const ROLLBACK: Model = Model { max_rollbacks: 1, ..SEAL };
const UNBONDING: Model =
    Model { committees: &[ONE, OTHER_ONE, OTHER_ONE], has_unbonding: true, ..SEAL };

fn check_model(model: Model, mutations: &[(Rule, Violation)]) {
    assert_outcome(&model, None);
    assert_mutations_fail(|rules| Model { rules, ..model }, mutations);
}

fn add_migration(model: Model, payer: Payer, old_headers: &[u8]) -> Model {
    let old_format_set = old_headers.iter().map(|header| 1 << header).sum();
    Model { migration: Some(Migration { old_format_set, payer }), ..model }
}

#[test]
fn one_of_four_members_is_replaced() {
    check_model(
        BASE,
        &[
            (JointNeedsOldQuorum, ConflictingHeadersSaved),
            (JointNeedsNewQuorum, ConflictingHeadersSaved),
            (StopBeforeReport, SavedHeaderCannotSettle),
            (MarkIncludesLocks, SavedHeaderCannotSettle),
            (MergeAcceptedCut, ConflictingHeadersSaved),
            (KeepLocksAcrossEpochs, ConflictingHeadersSaved),
        ],
    );
}

#[test]
fn departure_must_not_lower_the_fault_bound() {
    const THREE_WITH_LOWER_BOUND: Committee = Committee { quorum: 2, ..THREE };
    check_model(Model { committees: &[FOUR, THREE], ..BASE }, &[]);
    let model = Model { committees: &[FOUR, THREE_WITH_LOWER_BOUND], ..BASE };
    assert_outcome(&model, Some(ConflictingHeadersSaved));
}

#[test]
fn marks_and_seals_cover_every_certificate() {
    check_model(
        Model { committees: &[ONE, OTHER_ONE], headers: &[1, 2, 3], has_heads: true, ..ROLLBACK },
        &[
            (MarkIncludesHead, SavedHeaderCannotSettle),
            (MarkIncludesWholeWindow, SavedHeaderCannotSettle),
            (AbstainerDoesNotReport, SavedHeaderCannotSettle),
            (SealCountsOldCommittee, HandoverStalls),
            (DemandedSealHasNoDeadline, SavedHeaderCannotSettle),
        ],
    );
}

#[test]
fn abstention_ends_only_with_a_later_handover() {
    let model = Model { committees: &[ONE, ONE, ONE], ..ROLLBACK };
    check_model(model, &[(AbstentionNeedsLaterHandover, ConflictingHeadersSaved)]);
}

const ABSTENTION: Model = Model {
    committees: &[FOUR, FOUR],
    headers: &[1, 3],
    has_heads: true,
    max_rollbacks: 1,
    ..BASE
};

/// Explores only the executions that start with `prefix`, with `rule` and without it.
fn check_abstention(prefix: &[Action], rule: Rule) {
    assert_outcome_after(&ABSTENTION, prefix, None);
    let model = Model { rules: RuleSet { removed: Some(rule) }, ..ABSTENTION };
    assert_outcome_after(&model, prefix, Some(PayeeCannotSettleAlone));
}

const FIRST_SHARE: Action =
    Action::Run { member: 0, view_epoch: 0, step: Step::Sign { header: 1, epoch: 0 } };

#[test]
fn rolled_back_reporter_never_signs_the_stopped_epoch() {
    let [stop, report] =
        [Step::Stop, Step::Report].map(|step| Action::Run { member: 1, view_epoch: 1, step });
    let prefix = [FIRST_SHARE, Action::AdvanceEpoch, stop, report, Action::RollBack { member: 1 }];
    check_abstention(&prefix, RollbackRestoresStop);
}

#[test]
fn hidden_certificate_settles_after_its_signer_ends_an_abstention() {
    let second_share =
        Action::Run { member: 1, view_epoch: 0, step: Step::Sign { header: 1, epoch: 0 } };
    let prefix = [FIRST_SHARE, second_share, Action::RollBack { member: 0 }, Action::AdvanceEpoch];
    check_abstention(&prefix, MarkFollowsAbstention);
}

/// Two of four members are more than n - q. A header has a hidden certificate, and no member applies a head, so only
/// handovers end the abstentions.
#[test]
fn successive_rollbacks_are_safe_with_a_handover_between_them() {
    let run_step = |member, view_epoch, step| Action::Run { member, view_epoch, step };
    let prefix = [
        FIRST_SHARE,
        run_step(1, 0, Step::Sign { header: 1, epoch: 0 }),
        Action::RollBack { member: 0 },
        Action::AdvanceEpoch,
    ];
    let model = Model { committees: &[FOUR, FOUR, FOUR], max_rollbacks: 2, ..BASE };
    assert_outcome_after(&model, &prefix, None);
    let model = Model { rules: RuleSet { removed: Some(AbstainerDoesNotReport) }, ..model };
    assert_outcome_after(&model, &prefix, Some(SavedHeaderCannotSettle));
}

#[test]
fn unbonded_keys_cannot_certify_a_rival() {
    check_model(
        UNBONDING,
        &[
            (RetireOldCertificates, ConflictingHeadersSaved),
            (ExpiredCertificateIsNoEvidence, PayoutsHalted),
            (StaleViewIsDetected, ConflictingHeadersSaved),
            (ClaimNeedsEpochOfSeal, SavedHeaderCannotSettle),
            (ClaimPrecedesUnbonding, SavedHeaderCannotSettle),
        ],
    );
    let model = Model { has_unbonding: true, ..BASE };
    let mutation = (KeepBondUntilJointEpochExpires, ConflictingHeadersSaved);
    assert_mutations_fail(|rules| Model { rules, ..model }, &[mutation]);
}

#[test]
fn old_and_new_nodes_of_one_member_do_not_vote_twice() {
    let model = Model { has_key_replacement: true, has_heads: true, ..SEAL };
    check_model(Model { committees: &[TWO, TWO], ..model }, &[]);
    check_model(
        Model { committees: &[FOUR], ..model },
        &[(NewKeyAbstains, ConflictingHeadersSaved)],
    );
    check_model(
        Model { committees: &[FOUR], headers: &[1, 3], ..model },
        &[
            (NewKeyAbstains, SavedHeaderCannotSettle),
            (FrozenKeyStopsSigning, SavedHeaderCannotSettle),
            (ViewIncludesNamedBlock, SavedHeaderCannotSettle),
        ],
    );
}

#[test]
fn old_format_lock_needs_no_seal_during_a_handover() {
    let model = Model { committees: &[TWO, TWO], headers: &[1, 2, 3], ..BASE };
    let rules = [OldHeaderIsValidInEveryEpoch, EmptyChainIsOldFormat, PayerFinishesOldHeader];
    check_model(
        add_migration(model, Payer::Honest, &[0, 1]),
        &rules.map(|rule| (rule, HonestPayerNeedsSeal)),
    );
    check_model(
        add_migration(model, Payer::RolledBack, &[0, 1]),
        &[(FirstNewHeaderIsSkip, HonestPayerSlashed)],
    );
}

#[test]
fn migration_loses_no_saved_header() {
    check_model(
        add_migration(Model { committees: &[FOUR], ..ROLLBACK }, Payer::Byzantine, &[0, 1, 2]),
        &[
            (MigrationKeepsLocks, ConflictingHeadersSaved),
            (MigrationKeepsAbstention, ConflictingHeadersSaved),
            (MigrationKeepsSealStart, SavedHeaderCannotSettle),
            (MigrationKeepsCandidates, SavedHeaderCannotSettle),
            (MigrationKeepsReserve, SavedHeaderCannotSettle),
            (OldCertificateStaysValid, SavedHeaderCannotSettle),
            (SealTakesOldHeaders, SavedHeaderCannotSettle),
        ],
    );
    let model = add_migration(UNBONDING, Payer::Byzantine, &[0, 1, 2]);
    check_model(model, &[(OldCertificateRetires, ConflictingHeadersSaved)]);
}

#[test]
fn chain_never_returns_to_the_old_format() {
    let model = Model { committees: &[ONE, TWO], headers: &[1, 2, 3], ..SEAL };
    // First a new-format parent, then an account that is not in the genesis file.
    for old_headers in [&[0, 2, 3][..], &[1]] {
        let model = add_migration(model, Payer::Byzantine, old_headers);
        check_model(model, &[(OldHeaderNeedsOldParent, FormatRegresses)]);
    }
}

mod deep {
    use super::*;

    #[test]
    #[ignore = "explores millions of states"]
    fn abstention_ends_during_a_handover() {
        let rules = [RollbackRestoresStop, MarkFollowsAbstention];
        check_model(ABSTENTION, &rules.map(|rule| (rule, PayeeCannotSettleAlone)));
    }

    #[test]
    #[ignore = "explores millions of states"]
    fn members_join_and_leave() {
        check_model(Model { committees: &[FOUR, THREE, THREE], ..UNBONDING }, &[]);
        check_model(
            Model { committees: &[ONE, TWO, ONE], has_heads: true, max_rollbacks: 1, ..UNBONDING },
            &[],
        );
        check_model(Model { committees: &[ONE, FOUR], has_heads: true, ..ROLLBACK }, &[]);
        check_model(Model { committees: &[SIX, FIVE], ..BASE }, &[]);
        check_model(Model { committees: &[FOUR, FIVE], ..ROLLBACK }, &[]);
    }

    #[test]
    #[ignore = "explores millions of states"]
    fn members_are_replaced() {
        check_model(Model { committees: &[FOUR, DISJOINT], ..SEAL }, &[]);
        check_model(ROLLBACK, &[]);
    }

    #[test]
    #[ignore = "explores millions of states"]
    fn key_and_format_change_before_a_handover_among_four() {
        let model = Model { committees: &[FOUR, FOUR], ..SEAL };
        check_model(Model { has_key_replacement: true, ..model }, &[]);
        check_model(
            add_migration(Model { max_rollbacks: 1, ..model }, Payer::Byzantine, &[0, 1]),
            &[],
        );
        let model = Model { headers: &[1, 3], has_seal: false, ..model };
        check_model(add_migration(model, Payer::Honest, &[0, 1]), &[]);
    }
}

//! The searches. With every rule none finds a violation, and without any one rule one does.

use super::cuts::{LEDGER_PAYEE, Workload};
use super::properties::Violation::*;
use super::rules::{Model, Rule::*};
use crate::mutations::{RuleSet, assert_mutations_fail};
use crate::search::assert_outcome;

/// Payer 1 funds its first payment itself, and its second from payer 0. Payer 2 spends the first.
const CHAIN: Workload =
    Workload { deposits: [1, 1, 0], chains: [&[1], &[2, LEDGER_PAYEE], &[LEDGER_PAYEE]] };
/// The last heads of payers 0 and 1 are solvent only together.
const CYCLE: Workload =
    Workload { deposits: [1, 0, 0], chains: [&[1, 1], &[0, 2], &[LEDGER_PAYEE]] };

const LONE_NODE: Model = Model {
    workload: CHAIN,
    closing_payers: &[0, 2],
    node_count: 1,
    has_byzantine_sender: false,
    rules: RuleSet::ALL,
};
const SPAM: Model = Model { has_byzantine_sender: true, closing_payers: &[0], ..LONE_NODE };

#[test]
fn mutually_funded_payers_settle_across_timeouts_and_restarts() {
    let model = Model { workload: CYCLE, ..LONE_NODE };
    assert_outcome(&model, None);
    assert_mutations_fail(
        |rules| Model { rules, ..model },
        &[
            (AcceptanceIsAtomic, InsolventAcceptedCut),
            (AcceptanceKeepsLaterHeads, SavedPaymentOmitted),
            (InsolventPayersAreOmitted, PayoutsExceedDeposits),
            (UploadIsDurable, UploadNotSettled),
            (RoundIsDurable, DeadlineNeverPasses),
        ],
    );
}

#[test]
fn lone_node_settles_every_lock_despite_spam() {
    let model = Model { workload: CYCLE, closing_payers: &[2], ..SPAM };
    assert_outcome(&model, None);
    let mutations = [
        (OmissionRepeats, InsolventAcceptedCut),
        (DeadlineIgnoresLaterRounds, DeadlineNeverPasses),
    ];
    assert_mutations_fail(|rules| Model { rules, ..model }, &mutations);
}

#[test]
fn byzantine_upload_does_not_affect_an_honest_one() {
    assert_outcome(&SPAM, None);
    assert_mutations_fail(
        |rules| Model { rules, ..SPAM },
        &[(RejectionAffectsOneUpload, UploadNotSettled), (OmissionPrecedesMerge, UploadNotSettled)],
    );
}

#[test]
fn deadline_omits_no_payment_that_was_sent_in_time() {
    assert_outcome(&LONE_NODE, None);
    assert_mutations_fail(
        |rules| Model { rules, ..LONE_NODE },
        &[
            (UploadCarriesSmallLocks, SavedPaymentOmitted),
            (SlotIsAlwaysWritable, SavedPaymentOmitted),
            (ReplacementIsAtomic, UploadNotSettled),
            (ReplacementKeepsFundedHeads, UploadNotSettled),
            (TransactionsFollowCut, SavedPaymentOmitted),
            (DeadlineWaitsForRound, SavedPaymentOmitted),
            (DeadlineWaitsForSlots, SavedPaymentOmitted),
            (DeadlineWaitsForTransactions, SavedPaymentOmitted),
        ],
    );
}

#[test]
fn stale_node_does_not_replace_the_upload_of_its_sibling() {
    let model = Model { node_count: 2, closing_payers: &[2], ..LONE_NODE };
    assert_outcome(&model, None);
    assert_mutations_fail(|rules| Model { rules, ..model }, &[(SlotPerNode, UploadNotSettled)]);
}

#[test]
fn member_continues_after_a_seal_omits_an_applied_payment() {
    // Payer 1 spends the payment of payer 0. Payer 2 depends on neither.
    let workload =
        Workload { deposits: [1, 0, 1], chains: [&[1], &[LEDGER_PAYEE], &[LEDGER_PAYEE]] };
    let model = Model { workload, ..LONE_NODE };
    assert_outcome(&model, None);
    assert_mutations_fail(
        |rules| Model { rules, ..model },
        &[
            (InsolvencyDoesNotReject, UploadNotSettled),
            (MismatchFetchesAllTotals, MemberCannotFollowLedger),
            (AcceptedCutSkipsGrowthCheck, MemberCannotFollowLedger),
            (AcceptedCutSkipsSolvencyCheck, MemberCannotFollowLedger),
            (SolvencyCheckCoversMovedPayersOnly, MemberRefusesFundedPayment),
        ],
    );
}

#[test]
#[ignore = "explores millions of states"]
fn payments_settle_despite_combined_faults() {
    for workload in [CHAIN, CYCLE] {
        assert_outcome(&Model { workload, closing_payers: &[0, 2], ..SPAM }, None);
        assert_outcome(&Model { workload, closing_payers: &[0, 1, 2], ..LONE_NODE }, None);
    }
    assert_outcome(&Model { node_count: 2, ..SPAM }, None);
}

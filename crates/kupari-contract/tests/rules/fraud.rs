//! Slashing.

use kupari_contract::{AdmissionError, AuthenticatedTransaction, Contract};
use kupari_types::AccountId;
use kupari_types::ledger::api::Outcome;
use kupari_types::ledger::{
    AccountStatus, FraudProof, FraudProofError, SignedTransaction, Transaction,
};

use crate::fixture::*;

fn list_slashed_members(fixture: &Fixture) -> Vec<u32> {
    let members = fixture.network.membership.registry.accounts();
    members
        .filter(|&member| fixture.get_account(member).is_slashed)
        .map(|offender| offender.0)
        .collect()
}

fn submit_as_outsider(
    fixture: &mut Fixture,
    transaction: Transaction,
) -> Result<Outcome, AdmissionError> {
    let reference_height = fixture.get_height();
    let unsigned = SignedTransaction { authorization: None, reference_height, transaction };
    fixture.ledger.submit_transaction(unsigned).map(|status| status.outcome)
}

#[test]
fn bond_is_slashed_once_however_the_proof_is_repeated() {
    let mut fixture = Fixture::new(4);
    let proof = fixture.create_double_spend(PAYER, 0);
    let mut swapped = proof.clone();
    if let Transaction::SubmitFraudProof(FraudProof::DoubleSpend(headers)) = &mut swapped {
        headers.swap(0, 1);
    }
    let repeats = [proof.clone(), swapped, fixture.create_double_spend(PAYER, 1)];
    fixture.submit_transaction(PAYEE, proof).unwrap();
    for _ in 0..2 {
        for repeat in &repeats {
            fixture.submit_transaction(ENDORSER, repeat.clone()).unwrap();
            fixture.produce_block();
            fixture.ledger.restart();
        }
    }
    let account = fixture.get_account(PAYER);
    assert_eq!((account.bond, account.status), (0, AccountStatus::Closing));
    assert_eq!(account.closing_height, Some(1 + CLOSING_WINDOW));
    assert_eq!(
        (fixture.get_account(PAYEE).rewarded, fixture.get_account(ENDORSER).rewarded),
        (100, 0)
    );
    assert_eq!(fixture.ledger.view().forfeited, 900);
    assert_eq!(fixture.get_settled_balances(), [1_000; 4]);
}

#[test]
fn contract_slashes_once_without_the_help_of_the_mempool() {
    let fixture = Fixture::new(4);
    let membership = &fixture.network.membership;
    let proofs = [0, 0, 1].map(|variant| {
        let signed = fixture.sign_transaction(PAYEE, fixture.create_double_spend(PAYER, variant));
        AuthenticatedTransaction::new(membership, signed).unwrap()
    });
    let executed = Contract::new(membership.clone(), fixture.network.ledger_keys.clone())
        .execute_block(0, proofs.into());
    assert_eq!(executed.block.transactions.len(), 1);
    assert_eq!((executed.view.get_account(PAYEE).rewarded, executed.view.forfeited), (100, 900));
}

#[test]
fn outsider_and_offender_can_report_but_get_no_reward() {
    let mut fixture = Fixture::new(4);
    let proof = fixture.create_double_spend(PAYER, 0);
    assert_eq!(submit_as_outsider(&mut fixture, proof), Ok(Outcome::Queued));
    fixture.assert_applied(ACCOMPLICE, fixture.create_double_spend(ACCOMPLICE, 0));
    assert_eq!(list_slashed_members(&fixture), [0, 2]);
    assert_eq!(fixture.ledger.view().forfeited, 2_000);
}

#[test]
fn honest_member_cannot_be_framed() {
    let mut fixture = Fixture::new(4);
    let cut = fixture.create_cut(&[(PAYER, PAYEE, 1)]);
    let header = fixture.sign_header(&cut, PAYER, PAYEE, 5);
    let skip = fixture.network.create_batch(&cut, PAYER, &[]).signed().clone();
    let mut altered = header.clone();
    altered.header.outflow += 1;
    let cases = [
        (header.clone(), FraudProofError::NoConflict),
        (skip, FraudProofError::NoConflict),
        (cut.get_head(PAYER).unwrap().to_signed(), FraudProofError::NoConflict),
        (fixture.sign_header(&cut, ACCOMPLICE, PAYEE, 5), FraudProofError::NoConflict),
        (altered, FraudProofError::InvalidSignature),
    ];
    for (other, expected) in cases {
        let proof = FraudProof::DoubleSpend(Box::new([header.clone(), other]));
        let result = fixture.submit_transaction(ACCOMPLICE, Transaction::SubmitFraudProof(proof));
        assert_eq!(result, Err(expected.into()));
    }
    fixture.produce_block();
    assert_eq!(list_slashed_members(&fixture), []);
}

#[test]
fn payments_from_and_to_a_slashed_member_settle() {
    let mut fixture = Fixture::new(4);
    let cut = fixture.create_cut(&[(ENDORSER, PAYER, 200), (PAYER, PAYEE, 1_100)]);
    fixture.assert_applied(PAYEE, fixture.create_double_spend(PAYER, 0));
    fixture.settle_cut(&cut);
    assert_eq!(fixture.get_settled_balances(), [100, 2_100, 1_000, 800]);
    fixture.produce_blocks(CLOSING_WINDOW);
    assert_eq!(fixture.get_account(PAYER).withdrawn, 100);
}

#[test]
fn shrunk_totals_are_rejected_in_a_checkpoint_and_slash_as_a_proof() {
    let mut fixture = Fixture::new(4);
    let paid = fixture.create_cut(&[(PAYER, PAYEE, 100)]);
    let forked = fixture.create_cut(&[(PAYER, ACCOMPLICE, 100), (PAYER, ACCOMPLICE, 1)]);
    fixture.settle_cut(&paid);
    fixture.assert_rejected(PAYER, fixture.create_checkpoint(&forked), "smaller");
    let entries = [forked, paid].map(|cut| cut.get_entry(PAYER).unwrap());
    fixture.assert_applied(
        PAYEE,
        Transaction::SubmitFraudProof(FraudProof::ShrunkTotals(Box::new(entries))),
    );
    assert_eq!(list_slashed_members(&fixture), [0]);
    assert_eq!(fixture.get_account(PAYEE).settled, 1_100);
    assert!(fixture.ledger.view().is_halted);
}

#[test]
fn conflicting_certificates_slash_all_who_signed_both_and_stop_payouts() {
    let mut fixture = Fixture::new(7);
    let cut =
        fixture.create_cut(&[(ACCOMPLICE, fixture.network.membership.config.ledger_payee(), 500)]);
    fixture.submit_transaction(ENDORSER, Transaction::CloseAccount).unwrap();
    fixture.assert_applied(ACCOMPLICE, fixture.create_checkpoint(&cut));
    let (left, right) = ([0, 1, 2, 3, 4].map(AccountId), [2, 3, 4, 5, 6].map(AccountId));
    let proof = fixture.create_conflicting_certificates([&left, &right]);
    fixture.assert_applied(PAYEE, proof.clone());
    fixture.assert_redundant(AccountId(5), proof);
    fixture.produce_blocks(2 * CLOSING_WINDOW);
    assert_eq!(list_slashed_members(&fixture), [0, 2, 3, 4]);
    assert_eq!(fixture.get_account(PAYEE).rewarded, 400);
    assert!(fixture.ledger.view().accounts.iter().all(|account| account.withdrawn == 0));
}

#[test]
fn forged_certificates_use_only_the_senders_own_quota() {
    let mut fixture = Fixture::new(4);
    let forged = fixture.create_conflicting_certificates([&[PAYER, ENDORSER], &[PAYER, ENDORSER]]);
    let results: Vec<_> =
        (0..33).map(|_| submit_as_outsider(&mut fixture, forged.clone())).collect();
    assert!(matches!(results[31], Err(AdmissionError::InvalidProof(_))));
    assert_eq!(results[32], Err(AdmissionError::QuotaExceeded));
    assert!(fixture.submit_transaction(PAYER, forged.clone()).is_err());
    assert_eq!(fixture.submit_transaction(PAYER, forged), Err(AdmissionError::QuotaExceeded));
    let quorum = [PAYER, ACCOMPLICE, ENDORSER];
    fixture.assert_applied(PAYEE, fixture.create_conflicting_certificates([&quorum, &quorum]));
}

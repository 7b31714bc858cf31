//! Deposits, writer records, authentication and replays.

use kupari_contract::AdmissionError;
use kupari_types::AccountId;
use kupari_types::ledger::api::Outcome;
use kupari_types::ledger::{SignedTransaction, Transaction, WriterRecord};

use crate::fixture::*;

#[test]
fn deposit_is_idempotent_per_member() {
    let mut fixture = Fixture::new(4);
    for member in [PAYER, PAYEE] {
        fixture.assert_applied(AccountId::ISSUER, create_credit(member.0.into(), member, u64::MAX));
    }
    fixture.assert_applied(PAYER, create_deposit(1, 50));
    fixture.assert_redundant(PAYER, create_deposit(1, 50));
    fixture.assert_rejected(PAYER, create_deposit(1, 51), "already used");
    fixture.assert_rejected(PAYER, create_deposit(2, 0), "greater than 0");
    fixture.assert_applied(PAYEE, create_deposit(1, u64::MAX));
    assert_eq!(fixture.get_settled_balances()[..2], [1_050, 1_000 + u128::from(u64::MAX)]);
}

#[test]
fn transaction_needs_its_senders_signature() {
    let mut fixture = Fixture::new(4);
    let signed = fixture.sign_transaction(ACCOMPLICE, Transaction::CloseAccount);
    let (_, signature) = signed.authorization.unwrap();
    let cases = [
        (None, AdmissionError::Unsigned),
        (Some((PAYER, signature)), AdmissionError::InvalidSignature(PAYER)),
        (Some((AccountId(4), signature)), AdmissionError::InvalidSignature(AccountId(4))),
    ];
    for (authorization, expected) in cases {
        let forged = SignedTransaction { authorization, ..signed.clone() };
        assert_eq!(fixture.ledger.submit_transaction(forged), Err(expected));
    }
}

#[test]
fn replay_never_executes_or_uses_quota() {
    let mut fixture = Fixture::new(4);
    let signed = fixture.sign_transaction(PAYER, create_deposit(0, 5));
    fixture.submit_transaction(AccountId::ISSUER, create_credit(0, PAYER, 5)).unwrap();
    for _ in 0..100 {
        assert_eq!(
            fixture.ledger.submit_transaction(signed.clone()).unwrap().outcome,
            Outcome::Queued
        );
    }
    let results: Vec<_> =
        (1..=8).map(|id| fixture.submit_transaction(PAYER, create_deposit(id, 5))).collect();
    assert!(results[..7].iter().all(Result::is_ok));
    assert_eq!(results[7], Err(AdmissionError::QuotaExceeded));
    assert_eq!(fixture.produce_block().statuses.len(), 1 + 8);
    for _ in 0..70 {
        match fixture.ledger.submit_transaction(signed.clone()) {
            Ok(status) => assert_eq!(status.outcome, Outcome::Applied { height: 1 }),
            Err(error) => assert!(matches!(error, AdmissionError::StaleReference { .. })),
        }
        assert!(fixture.produce_block().statuses.is_empty());
    }
}

#[test]
fn replay_is_refused_after_a_restart() {
    let mut fixture = Fixture::new(4);
    let signed = fixture.sign_transaction(PAYER, create_deposit(0, 5));
    fixture.ledger.submit_transaction(signed.clone()).unwrap();
    fixture.produce_block();
    fixture.ledger.restart();
    let expected = AdmissionError::StaleReference { found: 0, min: 1, max: 1 };
    assert_eq!(fixture.ledger.submit_transaction(signed), Err(expected));
}

#[test]
fn fuzz_signed_transaction() {
    let mut fixture = Fixture::new(4);
    let signed = fixture.sign_transaction(PAYER, create_deposit(1, 50));
    kupari_types::testing::fuzz_decoder(&signed, |mutated| {
        assert!(fixture.ledger.submit_transaction(mutated).is_err());
    });
}

#[test]
fn only_one_of_two_racing_writer_records_is_installed() {
    let mut fixture = Fixture::new(4);
    let create_record = |ballot| WriterRecord { ballot, ..WriterRecord::default() };
    let create_swap = |expected, ballot| Transaction::SwapWriterRecord {
        expected: create_record(expected),
        record: create_record(ballot),
    };
    fixture.submit_transaction(PAYER, create_swap(0, 6)).unwrap();
    fixture.assert_rejected(PAYER, create_swap(0, 5), "ballot 6 cannot be swapped from 0 to 5");
    fixture.assert_rejected(PAYER, create_swap(0, 7), "ballot 6 cannot be swapped from 0 to 7");
    fixture.assert_rejected(PAYER, create_swap(6, 4), "from 6 to 4");
    fixture.assert_redundant(PAYER, create_swap(0, 6));
    assert_eq!(fixture.get_account(PAYER).writer_record, create_record(6));
    fixture.submit_transaction(PAYER, create_swap(6, 7)).unwrap();
    fixture.assert_applied(PAYER, create_swap(6, 8));
    assert_eq!(fixture.get_account(PAYER).writer_record, create_record(8));
}

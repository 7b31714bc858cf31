//! Merging and maturing.

use std::sync::Arc;

use kupari_contract::AdmissionError;
use kupari_types::PaymentList;
use kupari_types::ledger::Transaction;
use kupari_types::{AccountId, CutEntry};

use crate::fixture::*;

fn create_partial_checkpoint(entries: impl IntoIterator<Item = CutEntry>) -> Transaction {
    Transaction::SubmitCheckpoint { entries: entries.into_iter().collect(), locks: Vec::new() }
}

#[test]
fn cuts_mature_in_order_each_after_its_own_window() {
    let mut fixture = Fixture::new(4);
    let first = fixture.create_cut(&[(PAYER, PAYEE, 100)]);
    let second = fixture.extend_cut(&first, &[(PAYER, PAYEE, 10)]);
    fixture.assert_applied(PAYER, fixture.create_checkpoint(&first));
    fixture.assert_applied(PAYEE, fixture.create_checkpoint(&second));
    fixture.produce_blocks(CHALLENGE_WINDOW - 2);
    for (settled, next_sequence) in [(1_000, 1), (900, 2), (890, 3)] {
        let account = fixture.get_account(PAYER);
        assert_eq!((account.settled, account.settled_next_sequence), (settled, next_sequence));
        fixture.produce_block();
    }
}

#[test]
fn stale_checkpoint_neither_lowers_credit_nor_slashes_its_sender() {
    let mut fixture = Fixture::new(4);
    let stale = fixture.create_cut(&[(PAYER, PAYEE, 100)]);
    fixture.settle_cut(&fixture.extend_cut(&stale, &[(PAYER, PAYEE, 10)]));
    fixture.assert_redundant(PAYER, fixture.create_checkpoint(&stale));
    fixture.produce_blocks(CHALLENGE_WINDOW);
    assert_eq!(fixture.get_settled_balances(), [890, 1_110, 1_000, 1_000]);
    assert!(!fixture.get_account(PAYER).is_slashed);
}

#[test]
fn answer_after_the_window_still_settles() {
    let mut fixture = Fixture::new(4);
    let stale = fixture.create_cut(&[(PAYER, PAYEE, 100)]);
    fixture.settle_cut(&stale);
    fixture.produce_blocks(100);
    fixture.settle_cut(&fixture.extend_cut(&stale, &[(PAYER, PAYEE, 900)]));
    assert_eq!(fixture.get_settled_balances(), [0, 2_000, 1_000, 1_000]);
}

#[test]
fn cyclic_cut_is_accepted_whole_and_rejected_in_part() {
    let mut fixture = Fixture::new(4);
    let cut =
        fixture.create_cut(&[(PAYER, PAYEE, 1_000), (PAYEE, PAYER, 2_000), (PAYER, PAYEE, 2_000)]);
    for payer in [PAYER, PAYEE] {
        fixture.assert_rejected(
            payer,
            create_partial_checkpoint(cut.get_entry(payer)),
            "insolvent",
        );
    }
    assert_eq!(fixture.ledger.view().checkpoint_height, 0);
    fixture.settle_cut(&cut);
    assert_eq!(fixture.get_settled_balances(), [0, 2_000, 1_000, 1_000]);
}

#[test]
fn withdrawal_is_paid_once_when_its_cut_matures() {
    let mut fixture = Fixture::new(4);
    let cut = fixture.create_cut(&[(PAYER, fixture.network.membership.config.ledger_payee(), 300)]);
    fixture.assert_applied(PAYER, fixture.create_checkpoint(&cut));
    fixture.produce_blocks(CHALLENGE_WINDOW - 1);
    assert_eq!(fixture.get_account(PAYER).withdrawn, 0);
    fixture.settle_cut(&cut);
    fixture.settle_cut(&fixture.extend_cut(&cut, &[(PAYER, PAYEE, 1)]));
    assert_eq!(
        (fixture.get_account(PAYER).withdrawn, fixture.get_account(PAYER).settled),
        (300, 699)
    );
}

#[test]
fn forged_entry_rejects_the_whole_checkpoint() {
    let mut fixture = Fixture::new(4);
    let cut = fixture.create_cut(&[(PAYER, PAYEE, 5), (PAYEE, PAYER, 7)]);
    let [valid, victim] = [PAYER, PAYEE].map(|payer| cut.get_entry(payer).unwrap());
    let mut raised_total = victim.clone();
    let payments = PaymentList::new([(ACCOMPLICE, 1)]);
    raised_total.totals = victim.totals.with_payments(&payments).unwrap().into();
    let mut altered_header = victim.clone();
    Arc::make_mut(&mut altered_header.head).certified.header.index += 1;
    let batch = fixture.network.create_batch(&cut, PAYEE, &[(ACCOMPLICE, 9)]);
    let mut minority_cut = cut.clone();
    fixture.apply_batch(&mut minority_cut, &batch, &[PAYEE, ACCOMPLICE]);
    let minority = minority_cut.get_entry(PAYEE).unwrap();
    let mut padded_bitmap = minority.clone();
    Arc::make_mut(&mut Arc::make_mut(&mut padded_bitmap.head).certified.certificate)
        .signers
        .insert(ENDORSER);
    let cases = [
        (raised_total, "do not match"),
        (altered_header, "not in the certified bundle"),
        (minority, "quorum is 3"),
        (padded_bitmap, "aggregate signature"),
    ];
    for (forged, cause) in cases {
        fixture.assert_rejected(
            ACCOMPLICE,
            create_partial_checkpoint([valid.clone(), forged]),
            cause,
        );
        assert_eq!(fixture.get_account(PAYER).accepted_index, 0);
    }
}

#[test]
fn repeated_or_unknown_payer_is_refused() {
    let mut fixture = Fixture::new(4);
    let entry = fixture.create_cut(&[(PAYER, PAYEE, 5)]).get_entry(PAYER).unwrap();
    let mut unknown = entry.clone();
    Arc::make_mut(&mut unknown.head).certified.header.payer = AccountId(4);
    for malformed in [
        Transaction::SubmitCheckpoint { entries: Vec::new(), locks: vec![entry.head.to_signed()] },
        Transaction::SubmitLocks { payer: AccountId(4), head: None, batches: Vec::new() },
        Transaction::SubmitLocks { payer: PAYER, head: Some(unknown.clone()), batches: Vec::new() },
    ] {
        assert_eq!(
            fixture.submit_transaction(PAYER, malformed),
            Err(AdmissionError::MalformedLocks)
        );
    }
    let checkpoints = [
        create_partial_checkpoint([entry.clone(), entry]),
        create_partial_checkpoint([unknown]),
        Transaction::ReportSeals(vec![(AccountId(4), 1)]),
    ];
    for checkpoint in checkpoints {
        assert_eq!(
            fixture.submit_transaction(PAYER, checkpoint),
            Err(AdmissionError::UnorderedPayers)
        );
    }
}

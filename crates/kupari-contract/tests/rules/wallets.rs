//! Wallets, the issuer, and what a coalition can take out.

use kupari_contract::AdmissionError;
use kupari_types::AccountId;
use kupari_types::ledger::{
    AccountView, OwnerAction, OwnerRequest, SignedTransaction, Transaction,
};

use crate::fixture::*;

const ISSUER: AccountId = AccountId::ISSUER;

#[test]
fn deposit_takes_from_the_wallet_and_withdrawal_and_closing_return_to_it() {
    let mut fixture = Fixture::new(4);
    fixture.assert_rejected(PAYER, create_deposit(1, 50), "the wallet has only 0");
    fixture.assert_applied(ISSUER, create_credit(1, PAYER, 70));
    fixture.assert_redundant(ISSUER, create_credit(1, PAYER, 70));
    fixture.assert_rejected(ISSUER, create_credit(1, PAYER, 71), "already used");
    fixture.assert_applied(PAYER, create_deposit(1, 50));
    fixture.assert_rejected(PAYER, create_deposit(2, 21), "the wallet has only 20");

    let withdrawal = (PAYER, fixture.network.membership.config.ledger_payee(), 300);
    fixture.settle_cut(&fixture.create_cut(&[withdrawal]));
    assert_eq!(fixture.get_account(PAYER).wallet, 320);
    fixture.assert_applied(PAYER, Transaction::CloseAccount);
    fixture.produce_blocks(CLOSING_WINDOW);
    assert_eq!(fixture.get_account(PAYER).wallet, u128::from(DEPOSIT) + 70);
}

#[test]
fn credit_id_is_unique_across_members_and_deposit_id_is_not() {
    let mut fixture = Fixture::new(4);
    fixture.assert_applied(ISSUER, create_credit(1, PAYER, 70));
    fixture.assert_rejected(ISSUER, create_credit(1, ACCOMPLICE, 70), "already used");
    fixture.assert_applied(ISSUER, create_credit(2, ACCOMPLICE, 70));
    fixture.assert_applied(PAYER, create_deposit(1, 70));
    fixture.assert_applied(ACCOMPLICE, create_deposit(1, 70));
}

#[test]
fn only_the_issuer_credits_and_it_does_nothing_else() {
    let mut fixture = Fixture::new(4);
    let (membership, payer_keys) = (&fixture.network.membership, fixture.network.keys[0].as_ref());
    let credit = create_credit(1, PAYER, 5);
    let cases = [
        (fixture.sign_transaction(PAYER, credit.clone()), AdmissionError::NotIssuer),
        (
            SignedTransaction::sign(membership, ISSUER, payer_keys, 0, credit),
            AdmissionError::NotIssuer,
        ),
        (
            fixture.sign_transaction(ISSUER, create_credit(1, AccountId(4), 5)),
            AdmissionError::UnknownMember(AccountId(4)),
        ),
        (
            fixture.sign_transaction(ISSUER, Transaction::CloseAccount),
            AdmissionError::InvalidSignature(ISSUER),
        ),
    ];
    for (signed, expected) in cases {
        assert_eq!(fixture.ledger.submit_transaction(signed), Err(expected));
    }
}

#[test]
fn deposit_id_never_expires_and_a_quota_bounds_their_number() {
    let mut fixture = Fixture::new(4);
    fixture.assert_applied(ISSUER, create_credit(0, PAYER, u64::MAX));
    for id in 0..10_400 {
        fixture.submit_transaction(PAYER, create_deposit(id, 1)).unwrap();
        if id % 8 == 7 {
            fixture.produce_block();
        }
    }
    let quota = 10_000 + fixture.get_height() / 10;
    assert_eq!(fixture.get_account(PAYER).deposited, u128::from(DEPOSIT + quota));
    fixture.assert_redundant(PAYER, create_deposit(0, 1));
    fixture.assert_rejected(PAYER, create_deposit(20_000, 1), "gets one more per 10 blocks");
    fixture.produce_blocks(10);
    fixture.assert_applied(PAYER, create_deposit(20_000, 1));
}

/// Both `PAYER` and `ACCOMPLICE` close their accounts in block 2, and `ACCOMPLICE` reports a double
/// spend by `PAYER` in the block at `fraud_height`. Returns the sum of their wallets in the end, and
/// that with their locked funds.
fn compute_coalition_funds(fraud_height: Option<u64>) -> (u128, u128) {
    let mut fixture = Fixture::new(4);
    for height in 1..4 * CLOSING_WINDOW {
        if Some(height) == fraud_height {
            fixture.submit_transaction(ACCOMPLICE, fixture.create_double_spend(PAYER, 0)).unwrap();
        }
        for member in [PAYER, ACCOMPLICE].into_iter().filter(|_| height == 2) {
            fixture.submit_transaction(member, Transaction::CloseAccount).unwrap();
        }
        fixture.produce_block();
    }
    let compute_sum = |get_amount: fn(&AccountView) -> u128| {
        get_amount(fixture.get_account(PAYER)) + get_amount(fixture.get_account(ACCOMPLICE))
    };
    let spendable = compute_sum(|account| account.wallet + account.settled);
    (spendable, spendable + compute_sum(|account| account.rewarded + u128::from(account.bond)))
}

#[test]
fn coalition_that_reports_its_own_fraud_owns_less_and_can_spend_no_more() {
    let (honest_spendable, honest_total) = compute_coalition_funds(None);
    for fraud_height in [1, 2, CLOSING_WINDOW / 2, 2 * CLOSING_WINDOW] {
        let (spendable, total) = compute_coalition_funds(Some(fraud_height));
        assert!(spendable <= honest_spendable && total < honest_total, "block {fraud_height}");
    }
}

#[test]
fn transfer_is_a_repeat_if_any_spelling_of_its_id_is_used() {
    let mut fixture = Fixture::new(4);
    let create_transfer = |credited_member, ids: [u64; 3]| Transaction::AliasedTransfer {
        credited_member,
        ids: ids.map(create_id),
        amount: 20,
    };
    fixture.assert_applied(AccountId::ISSUER, create_credit(3, PAYER, 20));
    fixture.assert_redundant(AccountId::ISSUER, create_transfer(Some(PAYER), [1, 2, 3]));
    fixture.assert_rejected(AccountId::ISSUER, create_transfer(Some(PAYEE), [1, 2, 3]), "already");
    assert!(fixture.submit_transaction(PAYER, create_transfer(Some(PAYER), [4, 5, 6])).is_err());
    assert!(
        fixture.submit_transaction(AccountId::ISSUER, create_transfer(None, [4, 5, 6])).is_err()
    );
    fixture.assert_applied(PAYER, create_transfer(None, [1, 2, 3]));
    fixture.assert_redundant(PAYER, create_transfer(None, [1, 4, 3]));
    assert_eq!(fixture.get_account(PAYER).deposited, 1_020);
}

#[test]
fn redemption_needs_the_owner_and_the_issuer_and_executes_once() {
    let mut fixture = Fixture::new(4);
    fixture.assert_applied(ISSUER, create_credit(1, PAYER, 70));
    let (membership, keys) = (fixture.network.membership.clone(), fixture.network.keys.clone());
    let sign = |signer: AccountId, action| {
        let request =
            OwnerRequest { account: PAYER, serial: 0, expiry_height: CLOSING_WINDOW, action };
        request.sign(&membership, keys[signer.index()].as_ref())
    };
    let create_request =
        |signer, id: &str, amount| sign(signer, OwnerAction::Redeem { id: id.to_owned(), amount });
    let request = create_request(PAYER, "a", 50);
    for transaction in [Transaction::Redeem(request.clone()), Transaction::Owner(request.clone())] {
        assert_eq!(fixture.submit_transaction(PAYER, transaction), Err(AdmissionError::NotIssuer));
    }
    fixture.assert_applied(ISSUER, Transaction::Redeem(request.clone()));
    for (refused, reason) in [
        (create_request(ACCOMPLICE, "b", 1), "owner key"),
        (create_request(PAYER, "a", 1), "already used"),
        (create_request(PAYER, "b", 21), "the wallet has only 20"),
        (sign(PAYER, OwnerAction::Leave), "a redemption needs"),
    ] {
        fixture.assert_rejected(ISSUER, Transaction::Redeem(refused), reason);
    }
    fixture.assert_applied(ISSUER, Transaction::Redeem(create_request(PAYER, "\u{c5}", 1)));
    for id in ["\u{212b}", "A\u{30a}", "\u{212a}", "", &"a".repeat(kupari_types::MAX_ID_BYTES + 1)]
    {
        let result =
            fixture.submit_transaction(ISSUER, Transaction::Redeem(create_request(PAYER, id, 1)));
        assert_eq!(result, Err(AdmissionError::InvalidRedemptionId), "{id:?}");
    }
    fixture.produce_blocks(50);
    fixture.assert_rejected(ISSUER, Transaction::Redeem(create_request(PAYER, "b", 1)), "expired");
    fixture.assert_redundant(ISSUER, Transaction::Redeem(request));
    assert_eq!(fixture.get_account(PAYER).wallet, 19);
}

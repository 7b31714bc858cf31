//! The limits on a light account's headers.

use std::ops::Range;

use kupari_types::ledger::{LIGHT_WINDOW, LightAccount, MAX_LIGHT_ROW_COUNT};

use super::*;

const FIRM: AccountId = AccountId::FIRST_LIGHT;
const FIRM_COUNT: usize = 1_100;
const PAYEE_LIMIT: usize = 1_024;

/// The chain of `FIRM` has one certified skip. Every firm was opened in the block at `HEIGHT`.
fn create_fixture() -> Fixture {
    let mut fixture = Fixture::new();
    let record = Arc::new(fixture.network.create_application(FIRM, DEPOSIT).record);
    let account = fixture.view.get_account(PAYER).clone();
    let entry =
        Arc::new(LightAccount { record, opening_height: HEIGHT, changed_height: HEIGHT, account });
    for firm in (0..FIRM_COUNT).map(AccountId::from_light_index) {
        assert!(fixture.view.light.set_account(firm, entry.clone()));
    }
    let skip = sign_batch(
        &fixture,
        get_tip(&fixture).create_skip_header(0, [7; 16]),
        PaymentList::default(),
    );
    fixture.cut.apply_batch(&skip, fixture.network.certify(&skip, &[PAYER]));
    fixture
}

fn get_tip(fixture: &Fixture) -> ChainTip<'_> {
    fixture.cut.get_tip(FIRM).append_checked(fixture.locks[FIRM].batches.iter().map(Arc::as_ref))
}

fn sign_batch(fixture: &Fixture, header: Header, list: PaymentList) -> Arc<Batch> {
    let signed = header.sign(&fixture.network.membership, &*fixture.network.get_keys(FIRM));
    Arc::new(Batch::new(signed, list))
}

fn create_batch(fixture: &Fixture, payees: impl IntoIterator<Item = AccountId>) -> Arc<Batch> {
    let list = PaymentList::new(payees.into_iter().map(|payee| (payee, 1)));
    let header = get_tip(fixture).create_payment_header(&list, Digest::default()).unwrap();
    sign_batch(fixture, header, list)
}

fn iter_firms(indexes: Range<usize>) -> impl Iterator<Item = AccountId> {
    indexes.map(AccountId::from_light_index)
}

fn validate_batch(fixture: &Fixture, payees: impl IntoIterator<Item = AccountId>) -> Validation {
    fixture.get_voter().validate_submission(&create_batch(fixture, payees), |_| None)
}

#[test]
fn batch_above_the_row_limit_is_invalid() {
    let fixture = create_fixture();
    assert_eq!(validate_batch(&fixture, iter_firms(1..MAX_LIGHT_ROW_COUNT + 1)), Validation::Fresh);
    assert_eq!(
        validate_batch(&fixture, iter_firms(1..MAX_LIGHT_ROW_COUNT + 2)),
        Validation::Invalid
    );
}

#[test]
fn account_at_its_payee_limit_pays_only_earlier_payees_and_withdraws() {
    let mut fixture = create_fixture();
    for first in (1..=PAYEE_LIMIT).step_by(MAX_LIGHT_ROW_COUNT) {
        let batch = create_batch(&fixture, iter_firms(first..first + MAX_LIGHT_ROW_COUNT));
        assert!(request_permit(fixture.get_voter(), &batch).is_ok());
        fixture.cut.apply_batch(&batch, fixture.network.certify(&batch, &[PAYER]));
    }
    let ledger_payee = fixture.network.membership.config.ledger_payee();
    assert_eq!(
        validate_batch(&fixture, [ledger_payee].into_iter().chain(iter_firms(1..9))),
        Validation::Fresh
    );
    assert_eq!(validate_batch(&fixture, [MEMBER]), Validation::Invalid);
    assert_eq!(validate_batch(&fixture, [ledger_payee, MEMBER]), Validation::Invalid);
}

#[test]
fn payee_that_the_view_lacks_defers_the_batch() {
    assert_eq!(
        validate_batch(&create_fixture(), iter_firms(FIRM_COUNT..FIRM_COUNT + 1)),
        Validation::Behind
    );
}

#[test]
fn batch_beyond_the_window_is_deferred() {
    let mut fixture = create_fixture();
    for _ in 0..LIGHT_WINDOW {
        let batch = create_batch(&fixture, [MEMBER]);
        assert!(request_permit(fixture.get_voter(), &batch).is_ok());
        fixture.locks[FIRM].push(batch);
    }
    assert_eq!(validate_batch(&fixture, [MEMBER]), Validation::Behind);
}

#[test]
fn abstention_covers_only_accounts_that_were_opened_before_the_rollback() {
    let mut fixture = create_fixture();
    let batch = create_batch(&fixture, [MEMBER]);
    for (height, expected) in [(HEIGHT - 1, true), (HEIGHT, false)] {
        fixture.abstention = Some(Abstention::Through(height));
        assert_eq!(
            request_permit(fixture.get_voter(), &batch).is_ok(),
            expected,
            "height {height}"
        );
    }
}

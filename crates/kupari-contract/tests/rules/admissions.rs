//! Applications, their admission, and published addresses.

use std::sync::Arc;

use kupari_contract::{AdmissionError, AuthenticatedTransaction, Contract, Mempool};
use kupari_types::AccountId;
use kupari_types::crypto::SecretKeys;
use kupari_types::ledger::api::Outcome;
use kupari_types::ledger::{
    AccountStatus, AddressRecord, ApplicationTerms, Motion, OwnerAction, Transaction,
};
use kupari_types::testing::TestNetwork;

use crate::fixture::*;

/// Id 4 is the payee of withdrawals.
const NEW_MEMBER: AccountId = AccountId(5);

fn create_keys(seed: u8) -> SecretKeys {
    SecretKeys::from_seed(&[seed; 32])
}

fn create_terms(name: &str, keys: &SecretKeys) -> ApplicationTerms {
    let member = keys.create_member_record(name.to_owned(), DEPOSIT, TestNetwork::BOND);
    ApplicationTerms { member, owner_key: None, addresses: vec!["host:1".to_owned()] }
}

impl Fixture {
    fn create_confirmation(&self, terms: &ApplicationTerms, keys: &SecretKeys) -> Transaction {
        let application = terms.clone().sign(&self.network.membership, keys);
        Transaction::create_confirmation(application, self.ledger.contract().get_active_version())
    }

    /// Confirms the application of a firm with the keys of `seed`, and returns the motion to admit it.
    pub fn confirm_application(&mut self, name: &str, seed: u8) -> Motion {
        let (terms, keys) = (create_terms(name, &create_keys(seed)), create_keys(seed));
        self.assert_applied(AccountId::ISSUER, self.create_confirmation(&terms, &keys));
        Motion::Admit(terms.compute_digest(&self.network.membership))
    }

    /// Returns four founders and [`NEW_MEMBER`], which is not in the committee yet.
    fn with_new_member() -> Self {
        let mut fixture = Self::new(4);
        let motion = fixture.confirm_application("new", 1);
        fixture.cast_votes(0..3, &[motion]);
        fixture.network.keys.extend([0, 1].map(|seed| Arc::new(create_keys(seed))));
        fixture
    }
}

#[test]
fn admission_needs_the_issuer_and_a_quorum_within_one_closing_window() {
    let (mut fixture, keys) = (Fixture::new(4), create_keys(1));
    let confirmation = fixture.create_confirmation(&create_terms("new", &keys), &keys);
    assert_eq!(fixture.submit_transaction(PAYER, confirmation), Err(AdmissionError::NotIssuer));

    let motions = vec![fixture.confirm_application("new", 1)];
    fixture.cast_votes(0..2, &motions);
    fixture.produce_blocks(CLOSING_WINDOW);
    let outcome =
        fixture.execute_request(ENDORSER, OwnerAction::Vote { committee_version: 0, motions });
    assert!(matches!(outcome, Outcome::Rejected { .. }), "{outcome:?}");
    assert_eq!(fixture.network.membership.registry.account_count(), 4);
}

#[test]
fn application_needs_its_own_name_and_keys() {
    let (mut fixture, keys) = (Fixture::new(4), create_keys(1));
    let (founder_keys, ledger_keys) =
        (fixture.network.keys[0].clone(), fixture.network.ledger_keys.clone());
    let mut rogue_terms = create_terms("new", &keys);
    rogue_terms.member.endorsement_key =
        create_terms("new", &create_keys(2)).member.endorsement_key;
    let owner_key = Some(founder_keys.get_public_key());
    for (terms, signer) in [
        (create_terms("member-0", &keys), &keys),
        (create_terms("ledger", &keys), &keys),
        (create_terms("new", &founder_keys), &founder_keys),
        (create_terms("new", &ledger_keys), &ledger_keys),
        (create_terms("new", &keys), &founder_keys),
        (ApplicationTerms { owner_key, ..create_terms("new", &keys) }, &keys),
        (rogue_terms, &keys),
    ] {
        let outcome = fixture
            .execute_transaction(AccountId::ISSUER, fixture.create_confirmation(&terms, signer));
        assert!(matches!(outcome, Outcome::Rejected { .. }), "{terms:?}: {outcome:?}");
    }
}

#[test]
fn application_cannot_copy_the_endorsement_key_of_another_firm() {
    let (mut fixture, keys) = (Fixture::from_version(4, 9), create_keys(1));
    let (mut terms, other) =
        (create_terms("new", &keys), create_terms("new", &create_keys(2)).member);
    (terms.member.endorsement_key, terms.member.proof_of_possession) =
        (other.endorsement_key, other.proof_of_possession);
    fixture.assert_rejected(
        AccountId::ISSUER,
        fixture.create_confirmation(&terms, &keys),
        "signature",
    );
    let earlier_form =
        Transaction::create_confirmation(terms.sign(&fixture.network.membership, &keys), 8);
    assert_eq!(
        fixture.submit_transaction(AccountId::ISSUER, earlier_form),
        Err(AdmissionError::WrongForm(9))
    );
    fixture.confirm_application("new", 2);
}

#[test]
fn name_and_keys_are_confirmed_and_admitted_once() {
    let mut fixture = Fixture::new(4);
    let motion = fixture.confirm_application("new", 1);
    for (name, keys) in [("NEW", create_keys(2)), ("other", create_keys(1))] {
        let confirmation = fixture.create_confirmation(&create_terms(name, &keys), &keys);
        fixture.assert_rejected(AccountId::ISSUER, confirmation, "same name or key");
    }
    fixture.cast_votes(0..3, &[motion]);
    let keys = create_keys(1);
    fixture.assert_redundant(
        AccountId::ISSUER,
        fixture.create_confirmation(&create_terms("new", &keys), &keys),
    );
    let registry = &fixture.network.membership.registry;
    assert_eq!(registry.iter_firms().count(), 5);
    assert_eq!(registry.get_record(NEW_MEMBER).signing_key, keys.get_public_key());
    fixture.cast_votes(0..3, &[Motion::Evict(NEW_MEMBER)]);
    let confirmation = fixture.create_confirmation(&create_terms("new", &keys), &keys);
    let outcome = fixture.execute_transaction(AccountId::ISSUER, confirmation);
    assert!(matches!(outcome, Outcome::Rejected { .. }), "{outcome:?}");
}

/// Format version 8's release confirmed such applications, so a stored view can have both.
#[test]
fn first_of_two_open_applications_with_one_name_is_admitted_once() {
    let mut fixture = Fixture::new(4);
    let first_motion = fixture.confirm_application("new", 1);
    let (membership, mut view) = (&fixture.network.membership, fixture.ledger.view().clone());
    let terms = create_terms("new", &create_keys(2));
    let digest = terms.compute_digest(membership);
    let applications = &mut Arc::make_mut(&mut Arc::make_mut(&mut view).governance).applications;
    let height = applications.values().next().unwrap().1;
    applications.insert(digest, (terms, height));
    let ledger_keys = fixture.network.ledger_keys.clone();
    let mut contract = Contract::from_view(membership.clone(), ledger_keys, &view, Vec::new());
    let mut mempool = Mempool::new(membership.clone(), view);
    for voter in (0..3).map(AccountId) {
        let motions = vec![first_motion, Motion::Admit(digest)];
        let action = OwnerAction::Vote { committee_version: 0, motions };
        let request =
            fixture.sign_request(voter, fixture.network.keys[voter.index()].as_ref(), action);
        let signed = fixture.sign_transaction(voter, request);
        let transaction = AuthenticatedTransaction::new(membership, signed).unwrap();
        mempool.admit_transaction(transaction).unwrap();
    }
    let block = contract.execute_block(0, mempool.select_transactions());
    let statuses = &block.statuses;
    assert!(
        statuses.iter().all(|it| matches!(it.outcome, Outcome::Applied { .. })),
        "{statuses:?}"
    );
    assert_eq!(contract.membership().registry.iter_firms().count(), 5);
    assert!(block.view.governance.applications.is_empty());
}

#[test]
fn new_member_joins_the_committee_only_once_it_is_ready() {
    let mut fixture = Fixture::with_new_member();
    fixture.submit_from_each(0..4, Transaction::Ready);
    assert_eq!(fixture.network.membership.epoch(), 0);
    fixture.submit_from_each([NEW_MEMBER.0], Transaction::Ready);
    fixture.run_handover([0, 1, 2, NEW_MEMBER.0]);
    assert_eq!(
        Vec::from_iter(fixture.network.membership.committee.members().map(|it| it.0)),
        [0, 1, 2, 3, 5]
    );
}

#[test]
fn payee_of_withdrawals_has_no_funds_and_no_key() {
    let mut fixture = Fixture::with_new_member();
    let ledger = fixture.network.membership.config.ledger_payee();
    fixture.settle_cut(&fixture.create_cut(&[(PAYER, ledger, 7), (NEW_MEMBER, PAYEE, 5)]));
    let placeholder = fixture.get_account(ledger);
    assert_eq!((placeholder.status, placeholder.settled), (AccountStatus::Closed, 0));
    assert_eq!(fixture.get_account(PAYER).withdrawn, 7);
    assert_eq!(fixture.get_account(NEW_MEMBER).settled, u128::from(DEPOSIT) - 5);
    assert!(fixture.submit_transaction(ledger, Transaction::Ready).is_err());
    assert!(fixture.submit_transaction(AccountId::ISSUER, create_credit(1, ledger, 1)).is_err());
}

#[test]
fn replayed_address_record_replaces_no_later_one() {
    let mut fixture = Fixture::new(4);
    let create_record =
        |serial| AddressRecord { serial, addresses: vec![format!("host:{serial}")] };
    for serial in [1, 2] {
        fixture.assert_applied(PAYER, Transaction::SetAddresses(create_record(serial)));
    }
    fixture.assert_rejected(PAYER, Transaction::SetAddresses(create_record(1)), "serial");
    assert_eq!(fixture.ledger.view().governance.addresses[&PAYER], create_record(2));
}

#[test]
fn reduction_flag_needs_version_9_and_stays_in_the_serial() {
    let flag = AddressRecord::REDUCTION_FLAG;
    let create_transaction = |serial| {
        Transaction::SetAddresses(AddressRecord { serial, addresses: vec!["host:1".into()] })
    };
    Fixture::from_version(4, 8).assert_rejected(PAYER, create_transaction(flag + 1), "serial");
    let mut fixture = Fixture::from_version(4, 9);
    fixture.assert_applied(PAYER, create_transaction(flag + 1));
    fixture.assert_rejected(PAYER, create_transaction(2), "serial");
    fixture.assert_applied(PAYER, create_transaction(flag + 2));
}

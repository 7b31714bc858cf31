//! Owner keys, votes and the dissolution.

use kupari_contract::AdmissionError;
use kupari_types::AccountId;
use kupari_types::crypto::{SecretKeys, Signer};
use kupari_types::ledger::api::Outcome;
use kupari_types::ledger::{AccountStatus, Motion, OwnerAction, OwnerRequest, Transaction};
use kupari_types::testing::TestNetwork;

use crate::fixture::*;

impl Fixture {
    pub fn sign_request(
        &self,
        account: AccountId,
        keys: &dyn Signer,
        action: OwnerAction,
    ) -> Transaction {
        let membership = &self.network.membership;
        let request = OwnerRequest::new(membership, self.ledger.view(), account, action);
        Transaction::Owner(request.sign(membership, keys))
    }

    /// Executes `action` with the node key of `account`.
    pub fn execute_request(&mut self, account: AccountId, action: OwnerAction) -> Outcome {
        let request =
            self.sign_request(account, self.network.keys[account.index()].as_ref(), action);
        self.execute_transaction(account, request)
    }

    /// Executes the votes of `voters` in one block.
    pub fn cast_votes(&mut self, voters: impl IntoIterator<Item = u32>, motions: &[Motion]) {
        let committee_version = self.network.membership.get_committee_version();
        for voter in voters.into_iter().map(AccountId) {
            let action = OwnerAction::Vote { committee_version, motions: motions.to_vec() };
            let request =
                self.sign_request(voter, self.network.keys[voter.index()].as_ref(), action);
            self.submit_transaction(voter, request).unwrap();
        }
        let statuses = self.produce_block().statuses;
        assert!(
            statuses.iter().all(|it| matches!(it.outcome, Outcome::Applied { .. })),
            "{statuses:?}"
        );
    }
}

#[test]
fn node_key_can_neither_close_nor_vote_once_the_owner_key_is_separate() {
    let (mut fixture, owner_keys) = (Fixture::new(4), SecretKeys::from_seed(&[1; 32]));
    let node_keys = fixture.network.keys[PAYER.index()].clone();
    let outcome =
        fixture.execute_request(PAYER, OwnerAction::SetOwnerKey(node_keys.get_public_key()));
    assert!(matches!(outcome, Outcome::Rejected { .. }), "{outcome:?}");
    fixture.execute_request(PAYER, OwnerAction::SetOwnerKey(owner_keys.get_public_key()));

    fixture.assert_rejected(PAYER, Transaction::CloseAccount, "owner key");
    let vote = OwnerAction::Vote { committee_version: 0, motions: vec![Motion::Evict(PAYEE)] };
    for action in [OwnerAction::Leave, vote, OwnerAction::SetOwnerKey(owner_keys.get_public_key())]
    {
        let request = fixture.sign_request(PAYER, node_keys.as_ref(), action);
        assert_eq!(
            fixture.submit_transaction(PAYER, request),
            Err(AdmissionError::NotOwner(PAYER))
        );
    }
    fixture.assert_applied(PAYEE, fixture.sign_request(PAYER, &owner_keys, OwnerAction::Leave));
    assert_eq!(fixture.get_account(PAYER).status, AccountStatus::Closing);
}

#[test]
fn request_executes_once_and_only_until_it_expires() {
    let mut fixture = Fixture::new(4);
    let keys = [1, 2].map(|seed| SecretKeys::from_seed(&[seed; 32]));
    let set_key = |index: usize| OwnerAction::SetOwnerKey(keys[index].get_public_key());
    fixture.execute_request(PAYER, set_key(0));
    let replacement = fixture.sign_request(PAYER, &keys[0], set_key(1));
    fixture.assert_applied(PAYEE, replacement.clone());
    fixture.assert_redundant(PAYEE, replacement.clone());
    fixture.assert_applied(PAYEE, fixture.sign_request(PAYER, &keys[1], set_key(0)));
    let late_request = fixture.sign_request(PAYER, &keys[0], OwnerAction::Leave);
    fixture.produce_blocks(CLOSING_WINDOW);
    for request in [replacement, late_request] {
        assert_eq!(
            fixture.submit_transaction(PAYEE, request),
            Err(AdmissionError::ObsoleteRequest)
        );
    }
}

#[test]
fn eviction_needs_a_quorum_within_one_closing_window_unless_the_account_is_closed() {
    let (mut fixture, motions) = (Fixture::new(4), [Motion::Evict(ENDORSER)]);
    fixture.cast_votes([0, 1], &motions);
    fixture.cast_votes([1], &motions);
    fixture.produce_blocks(CLOSING_WINDOW);
    fixture.cast_votes([2], &motions);
    assert_eq!(fixture.get_account(ENDORSER).status, AccountStatus::Active);
    fixture.cast_votes([0, 1], &motions);
    assert_eq!(fixture.get_account(ENDORSER).status, AccountStatus::Closing);

    fixture.assert_applied(PAYEE, fixture.create_double_spend(PAYER, 0));
    fixture.cast_votes([1], &[Motion::Evict(PAYER)]);
    assert_eq!(
        Vec::from_iter(fixture.ledger.view().governance.departures.iter()),
        [PAYER, ENDORSER]
    );
}

#[test]
fn votes_lapse_with_their_committee() {
    let mut fixture = Fixture::new(5);
    fixture.cast_votes([0, 1], &[Motion::Evict(ENDORSER)]);
    fixture.execute_request(AccountId(4), OwnerAction::Leave);
    fixture.run_handover(0..5);
    assert!(fixture.ledger.view().governance.votes.is_empty());
    for (voter, committee_version, cause) in [(0, 0, "has changed"), (4, 1, "not in the committee")]
    {
        let vote = OwnerAction::Vote { committee_version, motions: vec![Motion::Evict(ENDORSER)] };
        let request = fixture.sign_request(
            AccountId(voter),
            fixture.network.keys[voter as usize].as_ref(),
            vote,
        );
        fixture.assert_rejected(PAYER, request, cause);
    }
}

#[test]
fn exactly_a_quorum_evicts_all_others_and_returns_their_bonds() {
    let mut fixture = Fixture::new(30);
    let motions = Vec::from_iter((20..30).map(AccountId).map(Motion::Evict));
    fixture.cast_votes(0..20, &motions);
    (0..2).for_each(|_| fixture.run_handover(0..20));
    let committee = &fixture.network.membership.committee;
    assert_eq!(
        (committee.member_count(), committee.fault_tolerance(), committee.quorum_size()),
        (20, 9, 15)
    );
    fixture.produce_blocks(CLOSING_WINDOW);
    assert_eq!(fixture.get_account(AccountId(29)).wallet, u128::from(DEPOSIT + TestNetwork::BOND));
}

#[test]
fn network_is_dissolved_only_after_two_closing_windows_without_a_quorum() {
    let mut fixture = Fixture::new(7);
    let assert_refused = |fixture: &mut Fixture| {
        let outcome = fixture.execute_request(PAYEE, OwnerAction::Dissolve);
        assert!(matches!(outcome, Outcome::Rejected { .. }), "{outcome:?}");
    };
    fixture.produce_blocks(2 * CLOSING_WINDOW);
    assert_refused(&mut fixture);
    // The present committee has a ready quorum, and only the next one has none.
    fixture.execute_request(PAYER, OwnerAction::Leave);
    for _ in 0..2 * CLOSING_WINDOW {
        fixture.submit_from_each(0..5, Transaction::Ready);
    }
    assert_refused(&mut fixture);
    for _ in 0..2 * CLOSING_WINDOW + 20 {
        fixture.submit_from_each(0..4, Transaction::Ready);
    }
    assert!(matches!(
        fixture.execute_request(PAYEE, OwnerAction::Dissolve),
        Outcome::Applied { .. }
    ));
    fixture.produce_blocks(2 * CLOSING_WINDOW - 1);
    assert_eq!(fixture.get_account(PAYER).bond, TestNetwork::BOND);
    fixture.produce_block();
    for account in &fixture.ledger.view().accounts {
        assert_eq!((account.wallet, account.bond), (u128::from(DEPOSIT + TestNetwork::BOND), 0));
    }
}

#[test]
fn request_that_expires_after_more_than_one_closing_window_is_rejected() {
    let mut fixture = Fixture::new(4);
    let (membership, view) = (&fixture.network.membership, fixture.ledger.view());
    let mut request = OwnerRequest::new(membership, view, PAYER, OwnerAction::Leave);
    request.expiry_height += 2;
    let signed = request.sign(membership, fixture.network.keys[PAYER.index()].as_ref());
    fixture.assert_rejected(PAYEE, Transaction::Owner(signed), "one closing window ahead");
}

#[test]
fn ledger_key_is_no_owner_key() {
    let mut fixture = Fixture::new(4);
    let action = OwnerAction::SetOwnerKey(fixture.network.ledger_keys.get_public_key());
    assert!(matches!(fixture.execute_request(PAYER, action), Outcome::Rejected { .. }));
}

#[test]
fn vote_that_changes_nothing_does_not_lower_f_after_a_later_departure() {
    let mut fixture = Fixture::new(7);
    fixture.cast_votes(0..5, &[Motion::SetFaultTolerance(1)]);
    fixture.execute_request(AccountId(6), OwnerAction::Leave);
    fixture.run_handover(0..7);
    let committee = &fixture.network.membership.committee;
    assert_eq!((committee.member_count(), committee.fault_tolerance()), (6, 2));
}

#[test]
fn former_member_dissolves_only_while_its_bond_is_locked() {
    let leaver = AccountId(4);
    for (handover_count, expected) in [(1, true), (2, false)] {
        let mut fixture = Fixture::new(5);
        fixture.execute_request(leaver, OwnerAction::Leave);
        (0..handover_count).for_each(|_| fixture.run_handover(0..4));
        fixture.execute_request(PAYER, OwnerAction::Leave);
        fixture.produce_blocks(2 * CLOSING_WINDOW);
        fixture.execute_request(leaver, OwnerAction::Dissolve);
        assert_eq!(fixture.ledger.view().governance.is_dissolved, expected);
    }
}

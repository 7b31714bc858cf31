//! What the seal of a frozen key executes. Of seven members, `PAYER` is frozen and `THIEF` has its key.

use kupari_contract::DENIAL_BLOCK_COUNT;
use kupari_types::crypto::SecretKeys;
use kupari_types::encoding::{decode, encode};
use kupari_types::ledger::{
    ClaimReport, OwnerAction, OwnerRequest, SignedTransaction, Transaction,
};
use kupari_types::{AccountId, Batch, Cut, KeyProof, NodeKeys};

use crate::fixture::*;

const THIEF: AccountId = AccountId(6);
const HONEST_INDEXES: [u32; 5] = [1, 2, 3, 4, 5];
const PENDING_AMOUNT: u64 = 100;

struct FrozenSeal {
    fixture: Fixture,
    /// The owner's batch from before the freeze.
    pending: Batch,
    /// The thief's child of `pending`, and its rival. Each spends the whole balance.
    thefts: [Batch; 2],
}

impl FrozenSeal {
    fn new() -> Self {
        let mut fixture = Fixture::from_version(7, 9);
        let (network, mut cut) = (&fixture.network, Cut::new(&fixture.network.membership));
        network.pay(&mut cut, PAYER, &[]);
        let checkpoint = fixture.create_checkpoint(&cut);
        let rival = network.create_batch(&cut, PAYER, &[(THIEF, DEPOSIT)]);
        let pending = network.pay(&mut cut, PAYER, &[(PAYEE, PENDING_AMOUNT)]);
        let child = network.create_batch(&cut, PAYER, &[(THIEF, DEPOSIT - PENDING_AMOUNT)]);
        fixture.assert_applied(PAYEE, checkpoint);
        let owner_key = Some(SecretKeys::from_seed(&[1; 32]).get_public_key());
        fixture.execute_request(PAYER, OwnerAction::ChangeNodeKey { owner_key, node_keys: None });
        Self { fixture, pending, thefts: [child, rival] }
    }

    fn report_claims(&mut self, indexes: impl IntoIterator<Item = u32>, batches: &[Batch]) {
        let claims = batches.iter().map(|batch| *batch.digest()).collect();
        let report = ClaimReport { payer: PAYER, generation: 1, claims };
        self.fixture.submit_from_each(indexes, Transaction::ReportClaims(vec![report]));
        let state = self.fixture.ledger.contract().state();
        assert_eq!(decode(&encode(state)).ok().as_ref(), Some(state));
    }

    /// Returns the number of candidates afterwards.
    fn submit_locks(&mut self, sender: AccountId, batches: &[Batch]) -> usize {
        self.fixture.execute_transaction(sender, create_locks(batches));
        self.fixture.get_account(PAYER).seal.as_ref().unwrap().candidates.len()
    }

    /// Returns the executed and the reserved outflow of the seal, which must have ended.
    fn get_outcome(&self) -> (u128, Option<u128>) {
        let account = self.fixture.get_account(PAYER);
        assert_eq!(account.seal, None);
        (account.accepted_outflow, account.reservation.map(|it| it.outflow))
    }
}

#[test]
fn batch_that_only_the_thief_holds_is_neither_executed_nor_reserved() {
    for has_fork in [false, true] {
        let mut seal = FrozenSeal::new();
        let (pending, [_, rival]) = ([seal.pending.clone()], seal.thefts.clone().map(|it| [it]));
        seal.report_claims([THIEF.0], &rival);
        seal.fixture.assert_applied(THIEF, create_locks(&rival));
        if has_fork {
            seal.submit_locks(THIEF, &pending);
        }
        seal.report_claims(HONEST_INDEXES, &[]);
        assert_eq!(seal.get_outcome(), (0, None));
    }
}

/// A dishonest member may have reported the batch to the payer's recovery.
#[test]
fn batch_that_the_payer_submits_with_its_new_key_needs_claims_too() {
    let mut seal = FrozenSeal::new();
    let [owner_keys, keys] = [1, 2].map(|byte| SecretKeys::from_seed(&[byte; 32]));
    let (fixture, rival) = (&mut seal.fixture, [seal.thefts[1].clone()]);
    let membership = fixture.network.membership.clone();
    let node_keys =
        NodeKeys::new(&keys.create_member_record(String::new(), 0, 0), &keys, Vec::new());
    let proof = KeyProof::new(&membership, PAYER, &node_keys, &keys);
    let action = OwnerAction::ChangeNodeKey { owner_key: None, node_keys: Some(node_keys.into()) };
    let request = OwnerRequest::new(&membership, fixture.ledger.view(), PAYER, action);
    let signed = request.sign(&membership, &owner_keys);
    fixture.assert_applied(PAYEE, Transaction::create_owner_request(signed, Some(proof), 9));

    let height = fixture.get_height();
    let locks = SignedTransaction::sign(&membership, PAYER, &keys, height, create_locks(&rival));
    fixture.ledger.submit_transaction(locks).unwrap();
    fixture.produce_block();
    seal.report_claims(HONEST_INDEXES, &[]);
    assert_eq!(seal.get_outcome(), (0, None));
}

#[test]
fn batch_that_may_be_certified_is_executed_without_the_thiefs_additions() {
    let mut seal = FrozenSeal::new();
    let (pending, [child, rival]) = (seal.pending.clone(), seal.thefts.clone());
    let chain = [pending, child];
    seal.report_claims([1, 2], &chain[..1]);
    seal.report_claims([THIEF.0], &chain);
    assert_eq!(seal.submit_locks(THIEF, &chain), 1);
    assert_eq!(seal.submit_locks(THIEF, &[rival]), 1);
    seal.report_claims(HONEST_INDEXES, &[]);
    assert_eq!(seal.get_outcome(), (PENDING_AMOUNT.into(), None));
}

#[test]
fn single_claim_holds_the_seal_until_its_batch_is_a_candidate() {
    let mut seal = FrozenSeal::new();
    let chain = [seal.pending.clone(), seal.thefts[0].clone()];
    seal.report_claims([THIEF.0], &[seal.thefts[1].clone()]);
    seal.report_claims([1], &chain[..1]);
    seal.report_claims([2, 3, 4], &[]);
    seal.fixture.produce_blocks(DENIAL_BLOCK_COUNT - 2);
    assert_eq!(seal.submit_locks(AccountId(1), &chain[..1]), 0);
    assert_eq!(seal.submit_locks(THIEF, &chain), 1);
    seal.report_claims([1, 5], &[]);
    assert_eq!(seal.get_outcome(), (PENDING_AMOUNT.into(), None));
}

#[test]
fn reports_whose_claims_are_denied_end_the_seal() {
    let mut seal = FrozenSeal::new();
    let (pending, rival) = ([seal.pending.clone()], [seal.thefts[1].clone()]);
    seal.report_claims([1], &pending);
    seal.report_claims([THIEF.0], &rival);
    seal.report_claims([2, 3, 4], &[]);
    assert!(seal.fixture.get_account(PAYER).seal.is_some());
    seal.report_claims([5], &[]);
    assert_eq!(seal.get_outcome(), (0, None));
}

#[test]
fn member_that_alternates_its_claims_does_not_hold_the_seal() {
    let mut seal = FrozenSeal::new();
    let chain = [seal.pending.clone(), seal.thefts[0].clone()];
    let create_report = |claims| {
        Transaction::ReportClaims(vec![ClaimReport { payer: PAYER, generation: 1, claims }])
    };
    seal.submit_locks(THIEF, &chain);
    seal.report_claims([THIEF.0, 1], &chain[..1]);
    seal.report_claims([2, 3, 4, 5], &[]);
    for _ in 0..CLOSING_WINDOW {
        // The claims fill the thief's share of the seal lane, so its denial executes before the honest locks.
        let claims = (0..8).map(|number| vec![*chain[0].digest(), create_id(number)]);
        for claims in claims.chain([vec![create_id(8)]]) {
            seal.fixture.submit_transaction(THIEF, create_report(claims)).unwrap();
        }
        seal.fixture.execute_transaction(AccountId(1), create_locks(&chain[..1]));
    }
    assert_eq!(seal.get_outcome(), (0, None));
}

#[test]
fn seal_without_a_quorum_keeps_what_one_member_has_submitted() {
    for has_fork in [false, true] {
        let mut seal = FrozenSeal::new();
        let (pending, rival) = ([seal.pending.clone()], [seal.thefts[1].clone()]);
        assert_eq!(seal.submit_locks(AccountId(1), &pending), 0);
        if has_fork {
            seal.submit_locks(AccountId(2), &rival);
        }
        seal.fixture.produce_blocks(CLOSING_WINDOW);
        let expected =
            if has_fork { (0, Some(DEPOSIT.into())) } else { (PENDING_AMOUNT.into(), None) };
        assert_eq!(seal.get_outcome(), expected);
    }
}

#[test]
#[should_panic(expected = "the seal executes the theft")]
fn thief_spends_nothing_while_an_honest_member_reports_late() {
    let mut seal = FrozenSeal::new();
    let rival = [seal.thefts[1].clone()];
    seal.report_claims([THIEF.0], &rival);
    seal.report_claims([1, 2, 3, 4], &[]);
    seal.fixture.produce_blocks(DENIAL_BLOCK_COUNT);
    seal.submit_locks(THIEF, &rival);
    seal.report_claims([5], &[]);
    assert_eq!(seal.get_outcome().0, 0, "the seal executes the theft");
}

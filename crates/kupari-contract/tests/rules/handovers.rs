//! Joint quorums, retirement, expiry, demanded seals and the witnesses' records.

use std::sync::Arc;

use kupari_types::crypto::Signer;
use kupari_types::ledger::api::Outcome;
use kupari_types::ledger::{
    DEMAND_BLOCK_COUNT, Motion, OwnerAction, SignedRequest, Transaction, WitnessRequest,
    WriterRecord,
};
use kupari_types::testing::TestNetwork;
use kupari_types::{AccountId, Cut};

use crate::fixture::*;

const LEAVER: AccountId = ENDORSER;

impl Fixture {
    /// Executes `transaction` once for each of `senders`, in one block.
    pub fn submit_from_each(
        &mut self,
        senders: impl IntoIterator<Item = u32>,
        transaction: Transaction,
    ) {
        for sender in senders {
            self.submit_transaction(AccountId(sender), transaction.clone()).unwrap();
        }
        self.produce_block();
    }

    fn finish_handover(&mut self, members: impl IntoIterator<Item = u32>) {
        let epoch = self.network.membership.epoch();
        self.submit_from_each(members, Transaction::ReportHandover { epoch, requests: Vec::new() });
        assert_eq!(self.network.membership.epoch(), epoch + 1);
    }

    /// Runs the handover that waits, with `members` taking part.
    pub fn run_handover(&mut self, members: impl IntoIterator<Item = u32> + Clone) {
        self.submit_from_each(members.clone(), Transaction::Ready);
        self.finish_handover(members);
    }

    /// Returns four members in the handover in which [`LEAVER`] leaves.
    fn start_departure() -> Self {
        let mut fixture = Self::new(4);
        fixture.execute_request(LEAVER, OwnerAction::Leave);
        fixture.submit_from_each(1..4, Transaction::Ready);
        assert_eq!(fixture.network.membership.epoch(), 0, "the new committee needs all three");
        fixture.submit_from_each([0], Transaction::Ready);
        fixture
    }

    fn create_demand(&self, cut: &Cut) -> Transaction {
        Transaction::DemandSeals(vec![self.sign_header(cut, PAYER, PAYEE, 1)])
    }
}

#[test]
fn joint_certificate_needs_both_quorums_and_a_later_one_has_no_departed_signer() {
    let mut fixture = Fixture::start_departure();
    let is_valid = |fixture: &Fixture, signers: &[u32]| {
        let (network, signers) =
            (&fixture.network, Vec::from_iter(signers.iter().copied().map(AccountId)));
        let head =
            network.certify(&network.create_batch(&fixture.create_cut(&[]), PAYER, &[]), &signers);
        head.certified.certificate.verify(&network.membership).is_ok()
    };
    let signer_sets: [&[u32]; 4] = [&[0, 1, 3], &[0, 1], &[0, 1, 2], &[0, 1, 2, 3]];
    assert_eq!(signer_sets.map(|it| is_valid(&fixture, it)), [false, false, true, true]);
    fixture.finish_handover(1..4);
    assert_eq!(signer_sets.map(|it| is_valid(&fixture, it)), [false, false, true, false]);
}

#[test]
fn member_requests_three_handovers_and_then_one_per_closing_window() {
    Fixture::new(4).assert_redundant(PAYER, Transaction::RequestHandover);
    let mut fixture = Fixture::from_network(TestNetwork::new(4, DEPOSIT).with_current_genesis());
    let first_height = fixture.ledger.view().height + 1;
    for _ in 0..3 {
        fixture.assert_applied(PAYER, Transaction::RequestHandover);
        fixture.run_handover(1..4);
    }
    assert!(fixture.ledger.view().height + 1 < first_height + CLOSING_WINDOW);
    fixture.assert_redundant(PAYER, Transaction::RequestHandover);
    fixture.produce_blocks(CLOSING_WINDOW);
    fixture.assert_applied(PAYER, Transaction::RequestHandover);
    fixture.assert_redundant(PAYEE, Transaction::RequestHandover);
    assert_eq!(fixture.ledger.view().governance.stall_height, None);
    fixture.run_handover(1..4);
    assert_eq!(fixture.network.membership.get_committee_version(), 0);
}

#[test]
fn retired_certificate_advances_no_cut_and_an_expired_one_halts_nothing() {
    let old = Fixture::new(4);
    let (cut, quorum) = (old.create_cut(&[(PAYER, PAYEE, 1)]), [PAYER, PAYEE, LEAVER]);
    let proof = old.create_conflicting_certificates([&quorum, &quorum]);
    for (block_count, is_halted) in [(CLOSING_WINDOW - 2, true), (CLOSING_WINDOW - 1, false)] {
        let mut fixture = Fixture::start_departure();
        fixture.finish_handover(0..3);
        fixture.assert_rejected(PAYEE, fixture.create_checkpoint(&cut), "retired");
        fixture.produce_blocks(block_count);
        assert_eq!(fixture.submit_transaction(PAYEE, proof.clone()).is_ok(), is_halted);
        fixture.produce_block();
        assert_eq!(fixture.ledger.view().is_halted, is_halted);
    }
}

#[test]
fn bond_returns_one_closing_window_after_the_second_handover() {
    let mut fixture = Fixture::start_departure();
    fixture.finish_handover(0..3);
    fixture.produce_blocks(2 * CLOSING_WINDOW);
    fixture.run_handover(0..3);
    fixture.produce_blocks(CLOSING_WINDOW - 1);
    assert_eq!(fixture.get_account(LEAVER).bond, TestNetwork::BOND);
    fixture.produce_block();
    assert_eq!(fixture.get_account(LEAVER).wallet, u128::from(DEPOSIT + TestNetwork::BOND));
    fixture.assert_redundant(PAYER, Transaction::Ready);
}

/// The keys of an epoch that had retired before the seal ended may have no bond, and could claim first.
#[test]
fn reserve_takes_claims_only_from_epochs_that_were_live_when_its_seal_ended() {
    for is_sealed_first in [true, false] {
        let (old, mut fixture) = (Fixture::new(4), Fixture::start_departure());
        let base = old.create_cut(&[(PAYER, PAYEE, 1)]);
        fixture.assert_applied(PAYEE, fixture.create_checkpoint(&base));
        if !is_sealed_first {
            fixture.finish_handover(0..3);
        }
        fixture.assert_applied(PAYER, Transaction::CloseAccount);
        for payee in [PAYEE, ACCOMPLICE] {
            fixture.assert_applied(
                payee,
                create_locks(&[old.network.create_batch(&base, PAYER, &[(payee, 9)])]),
            );
        }
        fixture.submit_from_each(0..3, Transaction::ReportSeals(vec![(PAYER, 1)]));
        if is_sealed_first {
            fixture.finish_handover(0..3);
        }
        let claim = fixture.create_checkpoint(&old.extend_cut(&base, &[(PAYER, PAYEE, 9)]));
        let outcome = fixture.execute_transaction(PAYEE, claim);
        assert_eq!(matches!(outcome, Outcome::Applied { .. }), is_sealed_first, "{outcome:?}");
    }
}

#[test]
fn each_demand_keeps_its_own_index_and_deadline() {
    let mut fixture = Fixture::start_departure();
    let first = fixture.create_cut(&[(PAYER, PAYEE, 1)]);
    let second = fixture.extend_cut(&first, &[(PAYER, PAYEE, 1)]);
    fixture.assert_applied(PAYEE, fixture.create_demand(&first));
    fixture.produce_blocks(5);
    fixture.assert_applied(PAYEE, fixture.create_demand(&second));
    fixture.assert_redundant(ACCOMPLICE, fixture.create_demand(&second));
    fixture.assert_applied(PAYEE, fixture.create_checkpoint(&second));
    fixture.produce_blocks(DEMAND_BLOCK_COUNT - 3);
    assert!(fixture.get_account(PAYER).seal.is_none());
    fixture.produce_block();
    assert!(fixture.get_account(PAYER).seal.is_some());
}

#[test]
fn demand_needs_a_handover_and_the_payers_header_of_the_present_generation() {
    let (mut idle, mut fixture) = (Fixture::new(4), Fixture::start_departure());
    let cut = fixture.create_cut(&[(PAYER, PAYEE, 1)]);
    idle.assert_redundant(PAYEE, idle.create_demand(&cut));
    let mut forged = fixture.sign_header(&cut, PAYER, PAYEE, 1);
    forged.header.index += 1;
    let mut future = cut.create_skip_header(PAYER, 0, [0; 16]);
    future.index = (0..64)
        .map(|bit| 1 << bit)
        .find(|&index| kupari_types::get_generation(index) == 1)
        .unwrap();
    for signed in [forged, fixture.network.sign_batch(future).signed().clone()] {
        fixture.assert_redundant(PAYEE, Transaction::DemandSeals(vec![signed]));
    }
}

#[test]
fn demanded_seal_has_no_deadline_until_its_payer_asks_for_one() {
    for request in [Transaction::RequestSeal { generation: 0 }, Transaction::CloseAccount] {
        let mut fixture = Fixture::start_departure();
        fixture.assert_applied(
            PAYEE,
            fixture.create_demand(&fixture.create_cut(&[(PAYER, PAYEE, 1)])),
        );
        fixture.produce_blocks(DEMAND_BLOCK_COUNT + 2 * CLOSING_WINDOW);
        fixture.assert_applied(PAYER, request);
        fixture.produce_blocks(CLOSING_WINDOW - 1);
        assert!(fixture.get_account(PAYER).seal.is_some());
        fixture.produce_block();
        assert!(fixture.get_account(PAYER).seal.is_none());
    }
}

#[test]
fn seal_counts_the_reports_of_the_present_committee() {
    let mut fixture = Fixture::start_departure();
    fixture.assert_applied(PAYER, Transaction::RequestSeal { generation: 0 });
    fixture.submit_from_each([1, 3], Transaction::ReportSeals(vec![(PAYER, 1)]));
    fixture.finish_handover(0..3);
    fixture.submit_from_each([2], Transaction::ReportSeals(vec![(PAYER, 1)]));
    assert!(fixture.get_account(PAYER).seal.is_some());
    fixture.submit_from_each([0], Transaction::ReportSeals(vec![(PAYER, 1)]));
    assert!(fixture.get_account(PAYER).seal.is_none());
}

#[test]
fn reports_carry_a_pairs_signed_requests_and_the_old_witnesses_swap_nothing_later() {
    let mut fixture = Fixture::new(4);
    fixture.cast_votes(0..3, &[Motion::Evict(LEAVER)]);
    fixture.submit_from_each(0..3, Transaction::Ready);
    let (membership, keys) =
        (Arc::clone(&fixture.network.membership), fixture.network.keys.clone());
    let sign_request = |signer: AccountId, request| {
        let message = SignedRequest::get_signed_message(&membership, &request);
        (PAYER, SignedRequest { request, signature: keys[signer.index()].sign(&message) })
    };
    let [record, forged, next] =
        [5, 90, 8].map(|ballot| WriterRecord { ballot, ..Default::default() });
    let reports = [
        vec![
            sign_request(PAYER, WitnessRequest::Prepare(7)),
            sign_request(PAYER, WitnessRequest::Store(record)),
        ],
        vec![sign_request(PAYEE, WitnessRequest::Store(forged))],
        Vec::new(),
    ];
    for (sender, requests) in (0..).map(AccountId).zip(reports) {
        fixture.assert_applied(sender, Transaction::ReportHandover { epoch: 1, requests });
    }
    assert_eq!(fixture.get_account(PAYER).writer_record, record);
    assert_eq!(fixture.ledger.view().governance.promised_ballots[&PAYER], 7);
    fixture.assert_rejected(PAYER, Transaction::create_swap(0, record, next), "has changed");
    fixture.assert_applied(PAYER, Transaction::create_swap(1, record, next));
}

#[test]
fn departed_firm_is_a_former_member_once_its_epochs_have_expired_even_if_it_is_slashed() {
    for is_slashed in [false, true] {
        let mut fixture = Fixture::start_departure();
        if is_slashed {
            fixture.assert_applied(PAYEE, fixture.create_double_spend(LEAVER, 0));
        }
        fixture.finish_handover(0..3);
        fixture.run_handover(0..3);
        let list_former_members = |fixture: &Fixture| {
            Vec::from_iter(
                fixture.ledger.view().list_former_members(&fixture.network.membership).iter(),
            )
        };
        fixture.produce_blocks(CLOSING_WINDOW - 1);
        assert_eq!(list_former_members(&fixture), []);
        fixture.produce_block();
        assert_eq!(list_former_members(&fixture), [LEAVER]);
    }
}

#[test]
fn key_of_a_slashed_member_is_unbonded_once_its_last_epoch_has_expired() {
    let mut fixture = Fixture::from_version(4, 9);
    fixture.execute_request(LEAVER, OwnerAction::Leave);
    fixture.assert_applied(PAYEE, fixture.create_double_spend(LEAVER, 0));
    fixture.run_handover(0..3);
    fixture.run_handover(0..3);
    let list_unbonded_keys = |fixture: &Fixture| {
        let roster = &fixture.ledger.view().governance.roster;
        Vec::from_iter((0..4).map(AccountId).filter(|&member| roster.is_key_unbonded(member, 0)))
    };
    fixture.produce_blocks(CLOSING_WINDOW - 1);
    assert_eq!(list_unbonded_keys(&fixture), []);
    fixture.produce_block();
    assert_eq!(list_unbonded_keys(&fixture), [LEAVER]);
    assert!(!fixture.ledger.view().governance.roster.is_unbonded(LEAVER), "its bond never returns");
}

//! What a seal executes, and when it ends.

use kupari_types::ledger::{AccountStatus, FraudProof, Transaction};
use kupari_types::{
    AccountId, Batch, Commitments, Cut, CutEntry, Digest, Header, HeaderBody, PaymentList, Totals,
    legacy::RemittanceLayout,
};

use crate::fixture::*;

const QUORUM: [AccountId; 3] = [PAYEE, ACCOMPLICE, ENDORSER];

/// Returns a ledger that has accepted a payment of 100 by `PAYER` and is sealing its chain.
fn start_seal() -> (Fixture, Cut) {
    let mut fixture = Fixture::new(4);
    let cut = fixture.create_cut(&[(PAYER, PAYEE, 100)]);
    fixture.settle_cut(&cut);
    fixture.assert_applied(PAYER, Transaction::RequestSeal { generation: 0 });
    (fixture, cut)
}

fn finish_seal(fixture: &mut Fixture) {
    let generation = fixture.get_account(PAYER).generation;
    for member in QUORUM {
        assert!(fixture.get_account(PAYER).seal.is_some());
        fixture.assert_applied(member, Transaction::ReportSeals(vec![(PAYER, generation)]));
    }
    assert_eq!(fixture.get_account(PAYER).seal, None);
    fixture.produce_blocks(CHALLENGE_WINDOW);
}

/// Returns one batch of `PAYER` per payment above `cut`, and the cut with their certificates.
fn create_chain(fixture: &Fixture, cut: &Cut, payments: &[(AccountId, u64)]) -> (Vec<Batch>, Cut) {
    let mut cut = cut.clone();
    let batches = payments.iter().map(|&payment| fixture.network.pay(&mut cut, PAYER, &[payment]));
    (batches.collect(), cut)
}

#[test]
fn whole_window_is_executed_and_the_payer_pays_again() {
    let (mut fixture, cut) = start_seal();
    let (window, hidden) = create_chain(&fixture, &cut, &[(PAYEE, 1), (PAYEE, 2), (ENDORSER, 4)]);
    fixture.assert_applied(PAYEE, create_locks(&window[..1]));
    fixture.assert_applied(ENDORSER, create_locks(&window));
    fixture.assert_redundant(ACCOMPLICE, create_locks(&window[..2]));
    finish_seal(&mut fixture);
    fixture.assert_redundant(PAYEE, fixture.create_checkpoint(&hidden));
    assert_eq!(fixture.get_settled_balances(), [893, 1_103, 1_000, 1_004]);

    let mut cut = fixture.ledger.contract().accepted_cut().clone();
    fixture.network.pay(&mut cut, PAYER, &[]);
    fixture.settle_cut(&fixture.extend_cut(&cut, &[(PAYER, PAYEE, 893)]));
    assert_eq!(fixture.get_settled_balances()[..2], [0, 1_996]);
}

#[test]
fn report_counts_once_and_only_for_its_generation() {
    let (mut fixture, _) = start_seal();
    finish_seal(&mut fixture);
    fixture.assert_redundant(PAYER, Transaction::RequestSeal { generation: 0 });
    fixture.assert_rejected(PAYER, Transaction::RequestSeal { generation: 2 }, "generation 2");
    fixture.assert_applied(PAYER, Transaction::RequestSeal { generation: 1 });
    fixture.assert_redundant(PAYER, Transaction::ReportSeals(vec![(PAYER, 1)]));
    fixture.assert_applied(PAYER, Transaction::ReportSeals(vec![(PAYER, 2)]));
    fixture.assert_redundant(PAYER, Transaction::ReportSeals(vec![(PAYER, 2)]));
    for member in [PAYEE, ENDORSER] {
        fixture.assert_applied(member, Transaction::ReportSeals(vec![(PAYER, 2)]));
    }
    fixture.assert_rejected(PAYER, Transaction::RequestSeal { generation: 2 }, "next seal");
}

#[test]
fn header_that_no_honest_member_would_endorse_is_not_executed() {
    let (mut fixture, cut) = start_seal();
    let network = &fixture.network;
    let valid = network.create_batch(&cut, PAYER, &[(ACCOMPLICE, 50)]);
    let shrunk_totals =
        fixture.create_cut(&[(PAYER, ACCOMPLICE, 150)]).get_totals(PAYER).compute_digest();
    let sign = |header, payments| Batch::new(network.sign_batch(header).signed().clone(), payments);
    let (header, payments) = (|| valid.header().clone(), || valid.payments().clone());
    let mut skipped = cut.clone();
    let chains = [
        vec![sign(Header { totals_digest: shrunk_totals, ..header() }, payments())],
        vec![sign(Header { session: Some(9), ..header() }, payments())],
        vec![sign(Header { first_sequence: 1, ..header() }, payments())],
        vec![sign(Header { previous: Digest::default(), ..header() }, payments())],
        vec![sign(header(), PaymentList::new([(ENDORSER, 50)]))],
        vec![network.create_batch(&cut, PAYER, &[(ACCOMPLICE, 901)])],
        vec![network.create_batch(&cut, PAYER, &[(PAYER, 1), (ACCOMPLICE, 50)])],
        [&[][..], &[(ACCOMPLICE, 50)]]
            .map(|payments| network.pay(&mut skipped, PAYER, payments))
            .into(),
    ];
    for chain in chains {
        fixture.assert_redundant(ACCOMPLICE, create_locks(&chain));
    }
    finish_seal(&mut fixture);
    assert_eq!(fixture.get_settled_balances(), [900, 1_100, 1_000, 1_000]);
}

#[test]
fn reported_header_with_smaller_totals_or_a_false_accumulator_is_not_executed() {
    let mut fixture = Fixture::new(4);
    let cut = fixture.create_cut(&[(PAYER, PAYEE, 100)]);
    fixture.settle_cut(&cut);
    let valid = fixture.network.create_batch(&cut, PAYER, &[(ENDORSER, 50)]);
    let (header, payments) = (valid.header().clone(), valid.payments());
    let moved = PaymentList::new([(PAYEE, 1), (ENDORSER, 149)]);
    let totals_digest = Totals::default().with_payments(&moved).unwrap().compute_digest();
    let commitments =
        header.commitments.map(|it| Commitments { ancestors_root: totals_digest, ..it });
    fixture.assert_applied(PAYER, Transaction::RequestSeal { generation: 0 });
    for forged in [Header { totals_digest, ..header.clone() }, Header { commitments, ..header }] {
        let lock =
            Batch::new(fixture.network.sign_batch(forged).signed().clone(), payments.clone());
        fixture.assert_redundant(PAYER, create_locks(&[lock]));
    }
    finish_seal(&mut fixture);
    assert_eq!(fixture.get_settled_balances(), [900, 1_100, 1_000, 1_000]);
}

#[test]
fn payment_to_its_own_payer_is_executed_with_a_version_1_header() {
    let mut fixture = Fixture::from_network(Fixture::new(4).network.with_legacy_headers());
    let mut cut = fixture.create_cut(&[]);
    let skip = fixture.network.get_tip(&cut, PAYER).create_skip_header(0, [0; 16]);
    let skip = Header { session: None, ..skip };
    fixture.apply_batch(&mut cut, &fixture.network.sign_batch(skip), &QUORUM);
    fixture.settle_cut(&cut);
    let lock = fixture.network.create_batch(&cut, PAYER, &[(PAYER, 1), (PAYEE, 50)]);
    assert!(lock.header().is_version_1());
    fixture.assert_applied(PAYER, Transaction::RequestSeal { generation: 0 });
    fixture.assert_applied(ENDORSER, create_locks(&[lock]));
    finish_seal(&mut fixture);
    assert_eq!(fixture.get_settled_balances(), [950, 1_050, 1_000, 1_000]);
}

#[test]
fn batch_with_the_sorted_layout_is_executed_only_in_a_legacy_network() {
    for (is_legacy, layout, expected_balance) in [
        (true, RemittanceLayout::Sorted, 850),
        (false, RemittanceLayout::Sorted, 900),
        (false, RemittanceLayout::Indexed, 850),
    ] {
        let network = Fixture::new(4).network.with_legacy_headers();
        let mut fixture =
            Fixture::from_network(if is_legacy { network } else { network.with_current_genesis() });
        let cut = fixture.create_cut(&[(PAYER, PAYEE, 100)]);
        fixture.settle_cut(&cut);
        let batch = fixture.network.create_batch(&cut, PAYER, &[(PAYEE, 50)]);
        let HeaderBody::Payments { payments_root, remittance_root, .. } = batch.header().body
        else {
            panic!("the batch has no payments")
        };
        let body = HeaderBody::Payments { payments_root, remittance_root, layout };
        let signed = fixture.network.sign_batch(Header { body, ..batch.header().clone() });
        let lock = Batch::new(signed.signed().clone(), batch.payments().clone());
        fixture.assert_applied(PAYER, Transaction::RequestSeal { generation: 0 });
        match expected_balance {
            900 => fixture.assert_redundant(PAYER, create_locks(&[lock])),
            _ => fixture.assert_applied(PAYER, create_locks(&[lock])),
        };
        finish_seal(&mut fixture);
        assert_eq!(fixture.get_settled_balances()[PAYER.index()], expected_balance);
    }
}

#[test]
fn certified_head_voids_the_candidates_that_conflict_with_it() {
    let (mut fixture, mut cut) = start_seal();
    let (window, _) = create_chain(&fixture, &cut, &[(PAYEE, 1), (PAYEE, 2)]);
    fixture.assert_applied(PAYEE, create_locks(&window));
    fixture.network.pay(&mut cut, PAYER, &[]);
    let head =
        Transaction::SubmitLocks { payer: PAYER, head: cut.get_entry(PAYER), batches: vec![] };
    fixture.assert_applied(ENDORSER, head);
    finish_seal(&mut fixture);
    assert_eq!(fixture.get_account(PAYER).accepted_outflow, 100);
}

#[test]
fn dropped_skips_are_no_evidence_against_the_payment_that_replaced_them() {
    let (mut fixture, cut) = start_seal();
    let (window, executed_cut) = create_chain(&fixture, &cut, &[(PAYEE, 1)]);
    fixture.assert_applied(PAYEE, create_locks(&window));
    finish_seal(&mut fixture);
    let mut next_generation = fixture.ledger.contract().accepted_cut().clone();
    let seal = next_generation.get_entry(PAYER).unwrap();
    let head = seal.head.certify_previous(window[0].header()).unwrap().into();
    let executed = CutEntry { head, ..executed_cut.get_entry(PAYER).unwrap() };
    fixture.network.pay(&mut next_generation, PAYER, &[]);
    let mut hidden = cut;
    for _ in 0..2 {
        fixture.network.pay(&mut hidden, PAYER, &[]);
        let skip = hidden.get_entry(PAYER).unwrap();
        for later in [&executed, &seal, &next_generation.get_entry(PAYER).unwrap()] {
            for proof in [
                FraudProof::ConflictingCertificates([skip.head.clone(), later.head.clone()]),
                FraudProof::ShrunkTotals(Box::new([skip.clone(), later.clone()])),
            ] {
                let transaction = Transaction::SubmitFraudProof(proof);
                let error = fixture.submit_transaction(ACCOMPLICE, transaction).unwrap_err();
                assert!(error.to_string().contains("do not conflict"), "{error}");
                fixture.produce_block();
            }
        }
    }
}

#[test]
fn fork_is_slashed_and_both_payees_of_the_certified_branch_claim_in_turn() {
    let (mut fixture, cut) = start_seal();
    let (_, first_claim) = create_chain(&fixture, &cut, &[(PAYEE, 10)]);
    let (window, second_claim) = create_chain(&fixture, &cut, &[(PAYEE, 10), (ENDORSER, 20)]);
    fixture
        .assert_applied(PAYER, create_locks(&create_chain(&fixture, &cut, &[(ACCOMPLICE, 1)]).0));
    fixture.assert_applied(PAYEE, create_locks(&window[..1]));
    fixture.assert_applied(ENDORSER, create_locks(&window));
    finish_seal(&mut fixture);
    for claim in [first_claim, second_claim] {
        fixture.produce_blocks(CLOSING_WINDOW);
        fixture.settle_cut(&claim);
    }
    assert_eq!(fixture.get_settled_balances(), [0, 1_110, 1_000, 1_020]);
    let account = fixture.get_account(PAYER);
    assert_eq!((account.status, account.bond, account.released), (AccountStatus::Closed, 0, 870));
    fixture.assert_redundant(PAYER, Transaction::RequestSeal { generation: 1 });
}

#[test]
fn closing_during_a_requested_seal_ends_with_that_seal() {
    let (mut fixture, _) = start_seal();
    fixture.assert_applied(PAYER, Transaction::CloseAccount);
    finish_seal(&mut fixture);
    let account = fixture.get_account(PAYER);
    assert_eq!(
        (account.status, account.generation, account.released),
        (AccountStatus::Closed, 1, 900)
    );
}

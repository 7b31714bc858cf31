//! A contract that is rebuilt from a view.

use kupari_contract::{Contract, MemoryLedger};
use kupari_types::MemberId;
use kupari_types::ledger::{BlockId, LedgerView, Transaction};

use crate::fixture::*;

fn rebuild_from_latest_view(fixture: &mut Fixture) {
    rebuild_from_view(fixture, &fixture.ledger.view().clone());
}

fn rebuild_from_view(fixture: &mut Fixture, view: &LedgerView) {
    let committee = fixture.network.committee.clone();
    let contract = Contract::from_view(
        committee.clone(),
        fixture.network.ledger_keys.clone(),
        view,
        Vec::new(),
    );
    fixture.ledger = MemoryLedger::from_contract(committee, contract);
    assert!(fixture.produce_block().view.may_follow(view));
}

/// Produces a block in which a quorum reports on the seal that starts `generation` of `PAYER`.
fn report_seal(fixture: &mut Fixture, generation: u32) {
    for member in [PAYEE, ACCOMPLICE, ENDORSER] {
        let report = Transaction::ReportSeals(vec![(PAYER, generation)]);
        fixture.submit_transaction(member, report).unwrap();
    }
    fixture.produce_block();
}

#[test]
fn rebuilt_contract_repeats_no_withdrawal_deposit_or_credit() {
    let mut fixture = Fixture::new(4);
    fixture.assert_applied(MemberId::ISSUER, create_credit(1, PAYER, 70));
    fixture.assert_applied(PAYER, create_deposit(1, 20));
    let old_cut = fixture.create_cut(&[(PAYEE, PAYER, 100)]);
    let withdrawal = (PAYER, fixture.network.committee.ledger_payee(), 300);
    let cut = fixture.extend_cut(&old_cut, &[withdrawal]);
    fixture.settle_cut(&cut);
    let accounts = fixture.ledger.view().accounts.clone();

    rebuild_from_latest_view(&mut fixture);
    assert!(fixture.ledger.view().has_lost_cut());
    fixture.assert_redundant(MemberId::ISSUER, create_credit(1, PAYER, 70));
    fixture.assert_redundant(PAYER, create_deposit(1, 20));
    fixture.assert_rejected(PAYER, fixture.create_checkpoint(&old_cut), "settled payment");
    fixture.produce_blocks(2 * CHALLENGE_WINDOW);
    fixture.settle_cut(&cut);
    assert_eq!(fixture.ledger.view().accounts, accounts);
}

#[test]
fn rebuilt_contract_does_not_release_what_a_lost_head_spends() {
    let mut fixture = Fixture::new(4);
    let cut = fixture.create_cut(&[(PAYER, PAYEE, 700)]);
    fixture.assert_applied(PAYER, Transaction::CloseAccount);
    fixture.produce_blocks(CLOSING_WINDOW - 2);
    fixture.assert_applied(ENDORSER, fixture.create_checkpoint(&cut));
    rebuild_from_latest_view(&mut fixture);
    fixture.produce_blocks(CLOSING_WINDOW / 2);
    fixture.settle_cut(&cut);
    fixture.produce_blocks(CLOSING_WINDOW);
    assert_eq!(fixture.get_account(PAYEE).settled, 1_700);
    assert_eq!(fixture.get_account(PAYER).wallet, 300);
}

#[test]
fn fork_that_lost_only_empty_blocks_is_not_followed_until_they_are_discarded() {
    let extend_chain = |view: &LedgerView, run_id, height| {
        let mut next = LedgerView { height, ..view.clone() };
        next.lineage.start_run(BlockId { run_id, height: view.height + 1 });
        next
    };
    let backup = extend_chain(Fixture::new(4).ledger.view(), 1, 10);
    let latest = LedgerView { height: 11, ..backup.clone() };
    let mut fork = extend_chain(&backup, 2, 50);
    assert!(extend_chain(&latest, 3, 50).may_follow(&latest));
    assert!(fork.may_follow(&backup) && !fork.may_follow(&latest) && !backup.may_follow(&latest));
    assert_eq!(fork.lineage.find_fork_height(&latest.lineage), Some(11));
    fork.lineage.discard_fork(&latest.lineage, 11);
    assert!(fork.may_follow(&latest));
}

/// A node signs a transaction with the latest height that it knows, however old the report is.
#[test]
fn report_from_before_a_restore_does_not_end_a_seal_that_lost_its_candidates() {
    let mut fixture = Fixture::new(4);
    let cut = fixture.create_cut(&[(PAYER, PAYEE, 100)]);
    fixture.settle_cut(&cut);
    fixture.assert_applied(PAYER, Transaction::CloseAccount);
    let locks = create_locks(&[fixture.network.create_batch(&cut, PAYER, &[(PAYEE, 50)])]);
    fixture.assert_applied(ENDORSER, locks.clone());
    rebuild_from_latest_view(&mut fixture);
    fixture.assert_applied(PAYER, fixture.create_checkpoint(&cut));
    report_seal(&mut fixture, 1);
    fixture.assert_applied(ENDORSER, locks);
    report_seal(&mut fixture, 2);
    assert_eq!(fixture.get_account(PAYER).released, 850);
}

#[test]
fn member_that_holds_the_seal_of_a_discarded_block_takes_the_repeated_one() {
    let mut fixture = Fixture::new(4);
    let cut = fixture.create_cut(&[(PAYER, PAYEE, 100)]);
    fixture.settle_cut(&cut);
    fixture.assert_applied(PAYER, Transaction::RequestSeal { generation: 0 });
    let view = fixture.ledger.view().clone();
    report_seal(&mut fixture, 1);
    let mut member_cut = fixture.ledger.contract().accepted_cut().clone();

    rebuild_from_view(&mut fixture, &view);
    fixture.assert_applied(PAYEE, fixture.create_checkpoint(&cut));
    let generation = fixture.get_account(PAYER).generation;
    report_seal(&mut fixture, generation);
    let seal = fixture.ledger.contract().accepted_cut().get_entry(PAYER).unwrap();
    assert!(seal.head.header().is_seal() && member_cut.merge_entry(&seal));
}

#[test]
fn generation_follows_a_head_whose_whole_seal_was_discarded() {
    let mut fixture = Fixture::new(4);
    fixture.settle_cut(&fixture.create_cut(&[(PAYER, PAYEE, 100)]));
    let view = fixture.ledger.view().clone();
    fixture.assert_applied(PAYER, Transaction::RequestSeal { generation: 0 });
    report_seal(&mut fixture, 1);
    let checkpoint = fixture.create_checkpoint(fixture.ledger.contract().accepted_cut());
    rebuild_from_view(&mut fixture, &view);
    fixture.assert_applied(PAYEE, checkpoint);
    assert_eq!(fixture.get_account(PAYER).generation, 1);
}

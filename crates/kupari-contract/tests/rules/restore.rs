//! A contract that is rebuilt from a view and the members' cuts.

use kupari_contract::{Contract, HeadPool, IncompleteCut, MemoryLedger};
use kupari_types::ledger::{BlockId, LedgerView, Transaction};
use kupari_types::{AccountId, Cut};

use crate::fixture::*;

const ALL_MEMBERS: [AccountId; 4] = [PAYER, PAYEE, ACCOMPLICE, ENDORSER];

/// Replaces the ledger of `fixture` by one that continues `view`, and produces its first block.
fn restore_ledger(
    fixture: &mut Fixture,
    view: &LedgerView,
    cuts: &[&Cut],
) -> Result<(), IncompleteCut> {
    let membership = fixture.network.membership.clone();
    let mut heads = HeadPool::new(membership.clone());
    for cut in cuts {
        for entry in membership.registry.accounts().filter_map(|payer| cut.get_entry(payer)) {
            heads.insert_entry(&entry).unwrap();
        }
    }
    let mut contract =
        Contract::rebuild(fixture.network.ledger_keys.clone(), view, &heads, Vec::new())?;
    contract.start_restore(view.lineage.get_restore_epoch() + 1);
    fixture.ledger = MemoryLedger::from_contract(membership, contract);
    assert!(fixture.produce_block().view.may_follow(view));
    Ok(())
}

fn restore_latest_view(fixture: &mut Fixture, cuts: &[&Cut]) -> Result<(), IncompleteCut> {
    restore_ledger(fixture, &fixture.ledger.view().clone(), cuts)
}

/// Closes `PAYER` after a settled payment of 100. Returns the members' cut, and a lock that pays 50.
fn start_seal_with_lock(fixture: &mut Fixture) -> (Cut, Transaction) {
    let cut = fixture.create_cut(&[(PAYER, PAYEE, 100)]);
    fixture.settle_cut(&cut);
    fixture.assert_applied(PAYER, Transaction::CloseAccount);
    let locks = create_locks(&[fixture.network.create_batch(&cut, PAYER, &[(PAYEE, 50)])]);
    (cut, locks)
}

/// Produces a block in which a quorum reports on the seal that starts `generation` of `PAYER`.
fn report_seal(fixture: &mut Fixture, generation: u32) {
    submit_reports(fixture, generation, &[PAYEE, ACCOMPLICE, ENDORSER]);
}

fn submit_reports(fixture: &mut Fixture, generation: u32, reporters: &[AccountId]) {
    for &member in reporters {
        let report = Transaction::ReportSeals(vec![(PAYER, generation)]);
        fixture.submit_transaction(member, report).unwrap();
    }
    fixture.produce_block();
}

#[test]
fn rebuilt_contract_repeats_no_withdrawal_deposit_or_credit() {
    let mut fixture = Fixture::new(4);
    fixture.assert_applied(AccountId::ISSUER, create_credit(1, PAYER, 70));
    fixture.assert_applied(PAYER, create_deposit(1, 20));
    let old_cut = fixture.create_cut(&[(PAYEE, PAYER, 100)]);
    let withdrawal = (PAYER, fixture.network.membership.config.ledger_payee(), 300);
    let cut = fixture.extend_cut(&old_cut, &[withdrawal]);
    fixture.settle_cut(&cut);
    let accounts = fixture.ledger.view().accounts.clone();

    assert_eq!(restore_latest_view(&mut fixture, &[&old_cut]), Err(IncompleteCut(PAYER)));
    restore_latest_view(&mut fixture, &[&cut, &old_cut]).unwrap();
    fixture.assert_redundant(AccountId::ISSUER, create_credit(1, PAYER, 70));
    fixture.assert_redundant(PAYER, create_deposit(1, 20));
    fixture.settle_cut(&cut);
    assert_eq!(fixture.ledger.view().accounts, accounts);
}

#[test]
fn unsettled_head_that_no_member_presents_is_not_released_before_its_holder_reports() {
    let mut fixture = Fixture::new(4);
    let cut = fixture.create_cut(&[(PAYER, PAYEE, 700)]);
    fixture.assert_applied(PAYER, Transaction::CloseAccount);
    fixture.produce_blocks(CLOSING_WINDOW - 2);
    fixture.assert_applied(ENDORSER, fixture.create_checkpoint(&cut));
    restore_latest_view(&mut fixture, &[]).unwrap();
    fixture.produce_blocks(CLOSING_WINDOW / 2);
    fixture.settle_cut(&cut);
    fixture.produce_blocks(CLOSING_WINDOW);
    assert_eq!(fixture.get_account(PAYEE).settled, 1_700);
    assert_eq!(fixture.get_account(PAYER).wallet, 300);
}

/// A node signs a transaction with the latest height that it knows, however old the report is.
#[test]
fn report_from_before_a_restore_does_not_end_a_seal_that_lost_its_candidates() {
    let mut fixture = Fixture::new(4);
    let (cut, locks) = start_seal_with_lock(&mut fixture);
    fixture.assert_applied(ENDORSER, locks.clone());
    restore_latest_view(&mut fixture, &[&cut]).unwrap();
    submit_reports(&mut fixture, 1, &ALL_MEMBERS);
    fixture.assert_applied(ENDORSER, locks);
    submit_reports(&mut fixture, 2, &ALL_MEMBERS);
    assert_eq!(fixture.get_account(PAYER).released, 850);
}

#[test]
fn generation_follows_a_head_whose_whole_seal_was_discarded() {
    let mut fixture = Fixture::new(4);
    let view = fixture.produce_block().view;
    fixture.assert_applied(PAYER, Transaction::RequestSeal { generation: 0 });
    report_seal(&mut fixture, 1);
    let checkpoint = fixture.create_checkpoint(fixture.ledger.contract().accepted_cut());
    restore_ledger(&mut fixture, &view, &[]).unwrap();
    fixture.assert_applied(PAYEE, checkpoint);
    assert_eq!(fixture.get_account(PAYER).generation, 1);
}

/// Only `PAYEE` saw the block that ended the seal. It never follows a ledger with another outcome.
#[test]
fn interrupted_seal_waits_one_closing_window_for_the_only_holder_of_its_outcome() {
    for (absent_block_count, expected_release) in [(CLOSING_WINDOW - 4, 850), (CLOSING_WINDOW, 900)]
    {
        let mut fixture = Fixture::new(4);
        let (cut, locks) = start_seal_with_lock(&mut fixture);
        let view = fixture.ledger.view().clone();
        fixture.assert_applied(PAYER, locks);
        report_seal(&mut fixture, 1);
        fixture.produce_blocks(CHALLENGE_WINDOW);
        let late_view = fixture.ledger.view().clone();
        let checkpoint = fixture.create_checkpoint(fixture.ledger.contract().accepted_cut());

        restore_ledger(&mut fixture, &view, &[&cut]).unwrap();
        submit_reports(&mut fixture, 2, &[PAYER, ACCOMPLICE, ENDORSER]);
        assert!(!fixture.ledger.view().may_follow(&late_view));
        fixture.produce_blocks(absent_block_count);
        fixture.execute_transaction(PAYEE, checkpoint);
        fixture.produce_blocks(2 * CHALLENGE_WINDOW);
        assert_eq!(fixture.get_account(PAYER).released, expected_release);
        assert_eq!(fixture.ledger.view().may_follow(&late_view), expected_release == 850);
    }
}

#[test]
fn ended_seal_is_required_and_never_repeated() {
    for is_lock_executed in [false, true] {
        let mut fixture = Fixture::new(4);
        let (cut, locks) = start_seal_with_lock(&mut fixture);
        if is_lock_executed {
            fixture.assert_applied(PAYER, locks.clone());
        }
        report_seal(&mut fixture, 1);
        let sealed_cut = fixture.ledger.contract().accepted_cut().clone();
        assert_eq!(restore_latest_view(&mut fixture, &[&cut]), Err(IncompleteCut(PAYER)));
        restore_latest_view(&mut fixture, &[&cut, &sealed_cut]).unwrap();
        fixture.assert_redundant(PAYER, locks);
        fixture.produce_blocks(CLOSING_WINDOW + CHALLENGE_WINDOW);
        assert_eq!(fixture.get_account(PAYEE).settled, 1_100 + 50 * u128::from(is_lock_executed));
    }
}

#[test]
fn head_that_spends_an_omitted_payment_is_replaced_by_the_accepted_one() {
    let mut fixture = Fixture::new(4);
    let settled_cut = fixture.create_cut(&[(PAYEE, ENDORSER, 10)]);
    fixture.settle_cut(&settled_cut);
    fixture.assert_applied(PAYER, Transaction::CloseAccount);
    fixture.produce_blocks(CLOSING_WINDOW);
    let sealed_cut = fixture.ledger.contract().accepted_cut().clone();
    let payments = [(PAYER, PAYEE, 500), (PAYEE, ENDORSER, 1_400), (ACCOMPLICE, ENDORSER, 1)];
    let member_cut = fixture.extend_cut(&settled_cut, &payments);
    restore_latest_view(&mut fixture, &[&member_cut, &sealed_cut]).unwrap();
    fixture.produce_blocks(CHALLENGE_WINDOW);
    assert_eq!(fixture.get_settled_balances(), [0, 990, 999, 1_011]);
}

#[test]
fn fork_is_followed_only_if_it_was_restored_later_and_reverts_nothing() {
    let extend_chain = |view: &LedgerView, run_id, epoch: Option<u64>| {
        let mut next = LedgerView { height: view.height + 10, ..view.clone() };
        epoch.into_iter().for_each(|epoch| next.lineage.mark_restore(view.height + 1, epoch));
        next.lineage.start_run(BlockId { run_id, height: view.height + 1 });
        next
    };
    let common = extend_chain(Fixture::new(4).ledger.view(), 1, None);
    for (earlier_epoch, epoch, lost_deposit, expected) in [
        (None, None, 0, false),
        (None, Some(7), 0, true),
        (None, Some(7), 1, false),
        (Some(7), None, 0, false),
        (Some(7), Some(8), 0, true),
        (Some(8), Some(7), 0, false),
    ] {
        let mut earlier = extend_chain(&common, 2, earlier_epoch);
        earlier.accounts[0].deposited += lost_deposit;
        let view = extend_chain(&common, 3, epoch);
        assert!(view.may_follow(&common));
        assert_eq!(view.may_follow(&earlier), expected, "{earlier_epoch:?} {epoch:?}");
    }
}

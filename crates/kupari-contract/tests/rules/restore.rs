//! A contract that is rebuilt from a view.

use kupari_contract::{Contract, MemoryLedger};
use kupari_types::encoding::{decode, encode};
use kupari_types::ledger::api::Outcome;
use kupari_types::ledger::{AccountStatus, BlockId, DiscardedFunds, LedgerView, Transaction};
use kupari_types::{Cut, Digest, Domain, MemberId};

use crate::fixture::*;

const ALL_MEMBERS: [MemberId; 4] = [PAYER, PAYEE, ACCOMPLICE, ENDORSER];

fn rebuild_from_latest_view(fixture: &mut Fixture) {
    rebuild_from_view(fixture, &fixture.ledger.view().clone());
}

fn rebuild_from_view(fixture: &mut Fixture, view: &LedgerView) {
    rebuild_and_update(fixture, view, |_, _| {});
}

/// `update_contract` gets the rebuilt contract, and the one that it replaces.
fn rebuild_and_update(
    fixture: &mut Fixture,
    view: &LedgerView,
    update_contract: impl FnOnce(&mut Contract, &Contract),
) {
    let committee = fixture.network.committee.clone();
    let mut contract = Contract::from_view(
        committee.clone(),
        fixture.network.ledger_keys.clone(),
        view,
        Vec::new(),
    );
    update_contract(&mut contract, fixture.ledger.contract());
    fixture.ledger = MemoryLedger::from_contract(committee, contract);
    fixture.is_restored = true;
    assert!(fixture.produce_block().view.may_follow(view));
}

/// Produces a block in which a quorum reports on the seal that starts `generation` of `PAYER`.
fn report_seal(fixture: &mut Fixture, generation: u32) {
    submit_reports(fixture, generation, &[PAYEE, ACCOMPLICE, ENDORSER]);
}

fn submit_reports(fixture: &mut Fixture, generation: u32, reporters: &[MemberId]) {
    for &member in reporters {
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
    submit_reports(&mut fixture, 1, &ALL_MEMBERS);
    fixture.assert_applied(ENDORSER, locks);
    submit_reports(&mut fixture, 2, &ALL_MEMBERS);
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
    submit_reports(&mut fixture, generation, &ALL_MEMBERS);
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

#[test]
fn interrupted_seal_waits_for_the_only_holder_of_its_discarded_outcome() {
    let mut fixture = Fixture::new(4);
    let cut = fixture.create_cut(&[(PAYER, PAYEE, 100)]);
    fixture.settle_cut(&cut);
    fixture.assert_applied(PAYER, Transaction::CloseAccount);
    let view = fixture.ledger.view().clone();
    let locks = create_locks(&[fixture.network.create_batch(&cut, PAYER, &[(PAYEE, 50)])]);
    fixture.assert_applied(PAYER, locks);
    report_seal(&mut fixture, 1);
    let checkpoint = fixture.create_checkpoint(fixture.ledger.contract().accepted_cut());

    rebuild_from_view(&mut fixture, &view);
    fixture.assert_applied(PAYER, fixture.create_checkpoint(&cut));
    submit_reports(&mut fixture, 2, &[PAYER, ACCOMPLICE, ENDORSER]);
    fixture.assert_applied(PAYEE, checkpoint);
    submit_reports(&mut fixture, 2, &[PAYEE]);
    assert_eq!(fixture.get_account(PAYER).released, 850);
}

#[test]
fn closing_window_does_not_run_without_the_cut_or_in_skipped_blocks() {
    let mut fixture = Fixture::new(4);
    let old_cut = fixture.create_cut(&[(PAYEE, ENDORSER, 100)]);
    fixture.settle_cut(&old_cut);
    let cut = fixture.extend_cut(&old_cut, &[(PAYER, PAYEE, 700)]);
    fixture.assert_applied(PAYER, Transaction::CloseAccount);
    let view = fixture.ledger.view().clone();
    rebuild_and_update(&mut fixture, &view, |contract, _| contract.skip_blocks(CLOSING_WINDOW));
    fixture.produce_blocks(CLOSING_WINDOW);
    fixture.assert_applied(PAYER, fixture.create_checkpoint(&old_cut));
    fixture.produce_blocks(CLOSING_WINDOW - 2);
    fixture.assert_applied(PAYEE, fixture.create_checkpoint(&cut));
    fixture.produce_block();
    let account = fixture.get_account(PAYER);
    assert_eq!((account.released, account.closing_height), (300, Some(fixture.get_height())));
}

/// Settles a seal of `PAYER` that executes a lock. Returns the members' cut, and that lock.
fn settle_unseen_seal(fixture: &mut Fixture) -> (Cut, Transaction) {
    let cut = fixture.create_cut(&[(PAYER, PAYEE, 100)]);
    fixture.settle_cut(&cut);
    fixture.assert_applied(PAYER, Transaction::CloseAccount);
    let locks = create_locks(&[fixture.network.create_batch(&cut, PAYER, &[(PAYEE, 50)])]);
    fixture.assert_applied(PAYER, locks.clone());
    fixture.produce_blocks(CLOSING_WINDOW + CHALLENGE_WINDOW);
    assert_eq!(fixture.get_account(PAYEE).settled, 1_150);
    (fixture.extend_cut(&cut, &[(ENDORSER, PAYEE, 5)]), locks)
}

#[test]
fn repeated_seal_replaces_a_settled_header_that_no_member_holds() {
    for has_every_report in [true, false] {
        let mut fixture = Fixture::new(4);
        let (cut, locks) = settle_unseen_seal(&mut fixture);
        rebuild_from_latest_view(&mut fixture);
        fixture.assert_applied(PAYEE, fixture.create_checkpoint(&cut));
        report_seal(&mut fixture, 2);
        fixture.produce_blocks(CLOSING_WINDOW);
        assert_eq!(fixture.get_account(PAYEE).settled, 1_150);
        fixture.assert_applied(PAYER, locks);
        if has_every_report {
            submit_reports(&mut fixture, 2, &[PAYER]);
        } else {
            fixture.produce_blocks(CLOSING_WINDOW);
        }
        fixture.produce_blocks(CHALLENGE_WINDOW);
        assert_eq!(fixture.get_account(PAYEE).settled, 1_155);
        assert_eq!(fixture.get_account(PAYER).released, 850);
    }
}

#[test]
fn backup_supplies_a_settled_header_that_no_member_holds() {
    let mut fixture = Fixture::new(4);
    let (cut, _) = settle_unseen_seal(&mut fixture);
    let view = fixture.ledger.view().clone();
    rebuild_and_update(&mut fixture, &view, |contract, backup| {
        contract.keep_backup_heads(backup, &view, view.height + 1)
    });
    assert!(fixture.ledger.view().has_lost_cut());
    fixture.settle_cut(&cut);
    assert_eq!(fixture.get_account(PAYEE).settled, 1_155);
}

#[test]
fn repeated_seal_uses_up_the_sequence_numbers_of_lost_headers() {
    let mut fixture = Fixture::new(4);
    let cut = fixture.create_cut(&[(PAYER, PAYEE, 100)]);
    fixture.settle_cut(&cut);
    fixture.assert_applied(PAYER, Transaction::RequestSeal { generation: 0 });
    report_seal(&mut fixture, 1);
    fixture.produce_blocks(8);
    fixture.assert_applied(PAYER, Transaction::CloseAccount);
    report_seal(&mut fixture, 2);
    fixture.produce_blocks(CHALLENGE_WINDOW);
    let view = fixture.ledger.view().clone();

    rebuild_from_view(&mut fixture, &view);
    fixture.settle_cut(&fixture.extend_cut(&cut, &[(ENDORSER, PAYEE, 5)]));
    report_seal(&mut fixture, 3);
    fixture.produce_blocks(CHALLENGE_WINDOW);
    assert_eq!(fixture.get_account(PAYEE).settled, 1_105);
    assert!(fixture.ledger.view().may_follow(&view));
}

#[test]
fn transfers_closings_and_slashings_of_a_discarded_fork_are_kept() {
    let mut fixture = Fixture::new(4);
    fixture.assert_applied(MemberId::ISSUER, create_credit(1, PAYER, 70));
    let view = fixture.ledger.view().clone();
    let cut = fixture.create_cut(&[(PAYER, fixture.network.committee.ledger_payee(), 300)]);
    fixture.settle_cut(&cut);
    fixture.assert_applied(MemberId::ISSUER, create_credit(2, PAYER, 5));
    fixture.assert_applied(PAYER, create_deposit(1, 375));
    fixture.assert_applied(ENDORSER, Transaction::CloseAccount);
    fixture.assert_applied(PAYEE, fixture.create_double_spend(ACCOMPLICE, 0));
    let fork = fixture.ledger.view().clone();

    rebuild_and_update(&mut fixture, &view, |contract, _| {
        (0..2).for_each(|_| contract.discard_fork(&fork, view.height + 1))
    });
    assert_eq!(fixture.get_account(PAYER).wallet, 75);
    fixture.settle_cut(&cut);
    fixture.produce_block();
    let list_funds = |view: &LedgerView| {
        let accounts = view.accounts.iter();
        Vec::from_iter(accounts.map(|it| (it.wallet, it.deposited, it.bond, it.rewarded)))
    };
    assert_eq!(list_funds(fixture.ledger.view()), list_funds(&fork));
    assert_eq!(fixture.get_account(ENDORSER).status, AccountStatus::Closing);
    fixture.assert_redundant(PAYER, create_deposit(1, 375));
}

/// Closes `PAYER` after a settled payment of 100. Returns the members' cut, and a lock that pays 50.
fn start_seal_with_lock(fixture: &mut Fixture) -> (Cut, Transaction) {
    let cut = fixture.create_cut(&[(PAYER, PAYEE, 100)]);
    fixture.settle_cut(&cut);
    fixture.assert_applied(PAYER, Transaction::CloseAccount);
    let locks = create_locks(&[fixture.network.create_batch(&cut, PAYER, &[(PAYEE, 50)])]);
    (cut, locks)
}

fn copy_contract(fixture: &Fixture) -> Contract {
    let (network, contract) = (&fixture.network, fixture.ledger.contract());
    let (state, transfers) = (contract.state().clone(), contract.transfers().to_vec());
    Contract::from_state(network.committee.clone(), network.ledger_keys.clone(), state, transfers)
}

#[test]
fn seal_of_a_continued_backup_gets_a_new_window_and_needs_every_report() {
    let mut fixture = Fixture::new(4);
    let (_, locks) = start_seal_with_lock(&mut fixture);
    fixture.produce_blocks(CLOSING_WINDOW - 2);
    let mut contract = copy_contract(&fixture);
    contract.restart_seals();
    fixture.ledger = MemoryLedger::from_contract(fixture.network.committee.clone(), contract);
    report_seal(&mut fixture, 2);
    fixture.produce_blocks(CLOSING_WINDOW / 2);
    fixture.assert_applied(PAYER, locks);
    submit_reports(&mut fixture, 2, &[PAYER]);
    assert_eq!(fixture.get_account(PAYER).released, 850);
}

#[test]
fn quorum_ends_a_repeated_seal_only_with_the_accepted_payments() {
    let mut fixture = Fixture::new(4);
    let (cut, locks) = start_seal_with_lock(&mut fixture);
    fixture.assert_applied(PAYER, locks);
    report_seal(&mut fixture, 1);
    let checkpoint = fixture.create_checkpoint(fixture.ledger.contract().accepted_cut());
    rebuild_from_latest_view(&mut fixture);
    fixture.assert_applied(ENDORSER, fixture.create_checkpoint(&cut));
    submit_reports(&mut fixture, 2, &[PAYER, ACCOMPLICE, ENDORSER]);
    let replacement = fixture.network.create_batch(&cut, PAYER, &[(ACCOMPLICE, 50)]);
    fixture.assert_applied(PAYER, create_locks(&[replacement]));
    assert!(fixture.get_account(PAYER).seal.is_some());
    fixture.assert_applied(PAYEE, checkpoint);
    assert!(fixture.get_account(PAYER).seal.is_none());
    assert_eq!(fixture.get_account(PAYER).accepted_outflow, 150);
    fixture.produce_blocks(CHALLENGE_WINDOW);
    assert_eq!(fixture.get_account(PAYEE).settled, 1_150);
}

#[test]
fn backup_supplies_a_candidate_that_no_member_holds() {
    let mut fixture = Fixture::new(4);
    let (cut, locks) = start_seal_with_lock(&mut fixture);
    fixture.assert_applied(PAYER, locks);
    let backup = copy_contract(&fixture);
    report_seal(&mut fixture, 1);
    let view = fixture.ledger.view().clone();
    rebuild_and_update(&mut fixture, &view, |contract, _| {
        contract.keep_backup_heads(&backup, &view, view.height)
    });
    fixture.assert_applied(PAYEE, fixture.create_checkpoint(&cut));
    report_seal(&mut fixture, 2);
    fixture.produce_blocks(CHALLENGE_WINDOW);
    assert_eq!(fixture.get_account(PAYEE).settled, 1_150);
}

#[test]
fn second_restore_keeps_the_heads_of_the_same_backup() {
    let mut fixture = Fixture::new(4);
    let (cut, _) = settle_unseen_seal(&mut fixture);
    let (backup, fork_height) = (copy_contract(&fixture), fixture.get_height() + 1);
    for _ in 0..2 {
        let view = fixture.ledger.view().clone();
        rebuild_and_update(&mut fixture, &view, |contract, _| {
            contract.keep_backup_heads(&backup, &view, fork_height)
        });
    }
    fixture.settle_cut(&cut);
    assert_eq!(fixture.get_account(PAYEE).settled, 1_155);
}

#[test]
fn settled_head_of_a_closed_payee_is_accepted_before_the_seal_that_funds_it() {
    let mut fixture = Fixture::new(4);
    let cut = fixture.create_cut(&[(PAYER, PAYEE, 100), (PAYEE, ENDORSER, 70)]);
    fixture.settle_cut(&cut);
    fixture.assert_applied(PAYEE, Transaction::CloseAccount);
    fixture.assert_applied(PAYER, Transaction::CloseAccount);
    let locks = create_locks(&[fixture.network.create_batch(&cut, PAYER, &[(PAYEE, 50)])]);
    fixture.assert_applied(PAYER, locks.clone());
    fixture.produce_blocks(CLOSING_WINDOW + CHALLENGE_WINDOW);
    assert_eq!(fixture.get_account(PAYEE).released, 1_080);

    rebuild_from_latest_view(&mut fixture);
    let cut = fixture.extend_cut(&cut, &[(ENDORSER, ACCOMPLICE, 5)]);
    fixture.assert_applied(ENDORSER, fixture.create_checkpoint(&cut));
    fixture.assert_applied(PAYER, locks);
    fixture.produce_blocks(CLOSING_WINDOW + CHALLENGE_WINDOW);
    assert_eq!(fixture.get_account(ACCOMPLICE).settled, 1_005);
    assert_eq!(fixture.get_account(PAYEE).released, 1_080);
}

/// Discards a fork in which `PAYER` withdrew its balance and deposited it again. Returns the fork's cut.
fn discard_redeposit(fixture: &mut Fixture) -> Cut {
    let view = fixture.produce_block().view;
    let cut = fixture.create_cut(&[(PAYER, fixture.network.committee.ledger_payee(), DEPOSIT)]);
    fixture.settle_cut(&cut);
    fixture.assert_applied(PAYER, create_deposit(1, DEPOSIT));
    let fork = fixture.ledger.view().clone();
    rebuild_and_update(fixture, &view, |contract, _| contract.discard_fork(&fork, view.height + 1));
    cut
}

#[test]
fn head_that_spends_a_redeposited_withdrawal_is_accepted_with_the_deposit() {
    let mut fixture = Fixture::new(4);
    let cut = discard_redeposit(&mut fixture);
    let overdrawn_cut = fixture.extend_cut(&cut, &[(PAYER, PAYEE, DEPOSIT + 1)]);
    fixture.assert_rejected(PAYEE, fixture.create_checkpoint(&overdrawn_cut), "insolvent");
    assert_eq!(fixture.get_account(PAYER).deposited, 1_000);
    let cut = fixture.extend_cut(&cut, &[(PAYER, PAYEE, DEPOSIT)]);
    fixture.settle_cut(&cut);
    assert_eq!(fixture.get_settled_balances(), [0, 2_000, 1_000, 1_000]);
    assert_eq!(fixture.get_account(PAYER).wallet, 0);
    fixture.assert_redundant(PAYER, create_deposit(1, DEPOSIT));
}

#[test]
fn second_restore_keeps_the_pending_deposit_of_its_backup() {
    for is_version_5 in [false, true] {
        let mut fixture = Fixture::new(4);
        let cut = discard_redeposit(&mut fixture);
        let mut view = LedgerView::clone(fixture.ledger.view());
        // A view of data version 5 does not list pending deposits.
        if is_version_5 {
            view.discarded_funds = DiscardedFunds::default();
        }
        rebuild_and_update(&mut fixture, &view, |contract, backup| {
            contract.keep_backup_heads(backup, &view, view.height + 1)
        });
        fixture.settle_cut(&cut);
        fixture.produce_block();
        assert_eq!(fixture.get_account(PAYER).deposited, 2_000);
    }
}

#[test]
fn closing_of_a_discarded_fork_waits_for_the_only_holder_of_its_lock() {
    let mut fixture = Fixture::new(4);
    let view = fixture.produce_block().view;
    let (cut, locks) = start_seal_with_lock(&mut fixture);
    fixture.assert_applied(PAYER, locks.clone());
    report_seal(&mut fixture, 1);
    let fork = fixture.ledger.view().clone();
    rebuild_and_update(&mut fixture, &view, |contract, _| {
        contract.discard_fork(&fork, view.height + 1)
    });
    fixture.assert_applied(PAYEE, fixture.create_checkpoint(&cut));
    let generation = fixture.get_account(PAYER).generation;
    report_seal(&mut fixture, generation);
    fixture.assert_applied(PAYER, locks);
    submit_reports(&mut fixture, generation, &[PAYER]);
    assert_eq!(fixture.get_account(PAYER).released, 850);
}

#[test]
fn second_restore_keeps_a_pending_deposit_without_a_backup() {
    let mut fixture = Fixture::new(4);
    let cut = discard_redeposit(&mut fixture);
    let view = decode::<LedgerView>(&encode(&**fixture.ledger.view())).unwrap();
    assert_eq!(view, **fixture.ledger.view());
    rebuild_from_view(&mut fixture, &view);
    fixture.settle_cut(&fixture.extend_cut(&cut, &[(PAYER, PAYEE, DEPOSIT)]));
    assert_eq!(fixture.get_settled_balances(), [0, 2_000, 1_000, 1_000]);
    assert_eq!(fixture.ledger.view().discarded_funds, DiscardedFunds::default());
}

#[test]
fn repeated_deposits_wait_for_discarded_withdrawals_up_to_their_amount() {
    let mut fixture = Fixture::new(4);
    let view = fixture.produce_block().view;
    let cut = fixture.create_cut(&[(PAYER, fixture.network.committee.ledger_payee(), DEPOSIT)]);
    fixture.settle_cut(&cut);
    let fork = fixture.ledger.view().clone();
    rebuild_and_update(&mut fixture, &view, |contract, _| {
        contract.discard_fork(&fork, view.height + 1)
    });
    for (id, amount) in [(1, 600), (1, 600), (2, 400)] {
        rebuild_from_latest_view(&mut fixture);
        let outcome = fixture.execute_transaction(PAYER, create_deposit(id, amount));
        assert_eq!(outcome, Outcome::Deferred { height: fixture.get_height() });
    }
    fixture.assert_rejected(PAYER, create_deposit(2, 300), "already used");
    fixture.assert_rejected(PAYER, create_deposit(3, 1), "wallet has only 0");
    fixture.assert_rejected(PAYEE, create_deposit(1, 1), "wallet has only 0");
    let funded_sums =
        [599, 999, 1_000].map(|it| fixture.ledger.view().sum_funded_deposits(PAYER, it));
    assert_eq!(funded_sums, [400, 600, 1_000]);
    fixture.settle_cut(&fixture.extend_cut(&cut, &[(PAYER, PAYEE, DEPOSIT)]));
    assert_eq!(fixture.get_settled_balances(), [0, 2_000, 1_000, 1_000]);
    fixture.assert_redundant(PAYER, create_deposit(1, 600));
    fixture.assert_rejected(PAYER, create_deposit(3, 1), "wallet has only 0");
}

#[test]
fn discarded_deposit_is_executed_once_although_its_id_is_reused() {
    let mut fixture = Fixture::new(4);
    fixture.assert_applied(MemberId::ISSUER, create_credit(1, PAYER, 500));
    let view = fixture.ledger.view().clone();
    fixture.assert_applied(PAYER, create_deposit(1, 70));
    let fork = fixture.ledger.view().clone();
    rebuild_from_view(&mut fixture, &view);
    fixture.assert_applied(PAYER, create_deposit(1, 1));
    for _ in 0..2 {
        let mut contract = copy_contract(&fixture);
        contract.discard_fork(&fork, view.height + 1);
        fixture.ledger = MemoryLedger::from_contract(fixture.network.committee.clone(), contract);
        fixture.produce_block();
        assert_eq!(fixture.get_account(PAYER).deposited, 1_071);
    }
}

/// Produces a block after `fork` has been presented to the running ledger.
fn present_fork(fixture: &mut Fixture, fork: &LedgerView, fork_height: u64) {
    let mut contract = copy_contract(fixture);
    contract.lineage_mut().mark_restore(fork_height);
    contract.discard_fork(fork, fork_height);
    fixture.ledger = MemoryLedger::from_contract(fixture.network.committee.clone(), contract);
    fixture.produce_block();
}

#[test]
fn discarded_deposit_is_executed_as_far_as_its_wallet_funds_it() {
    let mut fixture = Fixture::new(4);
    fixture.assert_applied(MemberId::ISSUER, create_credit(1, PAYER, 500));
    let view = fixture.ledger.view().clone();
    fixture.assert_applied(PAYER, create_deposit(1, 500));
    let fork = fixture.ledger.view().clone();
    rebuild_from_view(&mut fixture, &view);
    fixture.assert_applied(PAYER, create_deposit(2, 10));
    for _ in 0..2 {
        present_fork(&mut fixture, &fork, view.height + 1);
        assert_eq!(fixture.get_account(PAYER).deposited, 1_500);
        rebuild_from_latest_view(&mut fixture);
    }
    fixture.assert_applied(MemberId::ISSUER, create_credit(2, PAYER, 4));
    let outcome = fixture.execute_transaction(PAYER, create_deposit(1, 500));
    assert_eq!(outcome, Outcome::Deferred { height: fixture.get_height() });
    fixture.assert_applied(MemberId::ISSUER, create_credit(3, PAYER, 1_006));
    fixture.assert_redundant(PAYER, create_deposit(1, 500));
    present_fork(&mut fixture, &fork, view.height + 1);
    let account = fixture.get_account(PAYER);
    assert_eq!((account.deposited, account.wallet), (1_510, 1_000));
}

#[test]
fn deposit_that_a_discarded_fork_has_split_is_executed_once() {
    // The amount 10 under id 1 gives the split deposit a derived id in the fork.
    for (small_id, is_repeated) in [(2, true), (2, false), (1, true), (1, false)] {
        let mut fixture = Fixture::new(4);
        fixture.assert_applied(MemberId::ISSUER, create_credit(1, PAYER, 500));
        let view = fixture.ledger.view().clone();
        fixture.assert_applied(PAYER, create_deposit(1, 500));
        let unsplit_fork = fixture.ledger.view().clone();
        rebuild_from_view(&mut fixture, &view);
        fixture.assert_applied(PAYER, create_deposit(small_id, 10));
        present_fork(&mut fixture, &unsplit_fork, view.height + 1);
        let split_fork = fixture.ledger.view().clone();
        rebuild_from_view(&mut fixture, &view);
        fixture.assert_applied(MemberId::ISSUER, create_credit(2, PAYER, 2_000));
        if is_repeated {
            fixture.assert_applied(PAYER, create_deposit(1, 500));
        }
        for fork in [&split_fork, &unsplit_fork, &split_fork] {
            present_fork(&mut fixture, fork, view.height + 1);
            assert_eq!(fixture.get_account(PAYER).deposited, 1_510, "{small_id} {is_repeated}");
        }
    }
}

#[test]
fn discarded_redeposit_funds_its_payment_although_another_deposit_has_taken_from_the_wallet() {
    let mut fixture = Fixture::new(4);
    fixture.assert_applied(MemberId::ISSUER, create_credit(1, PAYER, 50));
    let view = fixture.ledger.view().clone();
    let cut = fixture.create_cut(&[(PAYER, fixture.network.committee.ledger_payee(), DEPOSIT)]);
    fixture.settle_cut(&cut);
    fixture.assert_applied(PAYER, create_deposit(1, DEPOSIT + 50));
    let fork = fixture.ledger.view().clone();
    rebuild_from_view(&mut fixture, &view);
    fixture.assert_applied(PAYER, create_deposit(2, 10));
    present_fork(&mut fixture, &fork, view.height + 1);
    fixture.settle_cut(&fixture.extend_cut(&cut, &[(PAYER, PAYEE, DEPOSIT + 50)]));
    assert_eq!(fixture.get_settled_balances(), [0, 2_050, 1_000, 1_000]);
}

#[test]
fn derived_id_that_was_used_before_the_fork_voids_no_discarded_deposit() {
    let (id, amount) = (create_id(1), 70u64);
    let derived_deposits = [
        Transaction::Deposit { id: Digest::compute(Domain::DepositId, &(id, amount)), amount },
        Transaction::Deposit { id: Digest::compute(Domain::DepositId, &(id, 0u32)), amount: 69 },
    ];
    for derived_deposit in derived_deposits {
        let mut fixture = Fixture::new(4);
        fixture.assert_applied(MemberId::ISSUER, create_credit(1, PAYER, 500));
        fixture.assert_applied(PAYER, derived_deposit);
        let view = fixture.ledger.view().clone();
        fixture.assert_applied(PAYER, create_deposit(1, amount));
        let fork = fixture.ledger.view().clone();
        rebuild_from_view(&mut fixture, &view);
        fixture.assert_applied(PAYER, create_deposit(1, 1));
        present_fork(&mut fixture, &fork, view.height + 1);
        assert_eq!(fixture.get_account(PAYER).deposited, fork.get_account(PAYER).deposited);
    }
}

#[test]
fn repeated_seal_of_a_closed_account_omits_the_batch_that_its_last_seal_omitted() {
    let mut fixture = Fixture::new(4);
    let cut = fixture.create_cut(&[(ENDORSER, PAYER, 100), (PAYER, PAYEE, 10)]);
    fixture.assert_applied(ENDORSER, fixture.create_checkpoint(&cut));
    fixture.assert_applied(PAYER, Transaction::CloseAccount);
    report_seal(&mut fixture, 1);
    rebuild_from_latest_view(&mut fixture);
    fixture.assert_applied(ENDORSER, fixture.create_checkpoint(&cut));
    let locks = create_locks(&[fixture.network.create_batch(&cut, PAYER, &[(PAYEE, 50)])]);
    fixture.assert_applied(PAYEE, locks);
    report_seal(&mut fixture, 2);
    let account = fixture.get_account(PAYER);
    assert_eq!((account.seal.is_none(), account.accepted_outflow), (true, 10));
}

#[test]
fn backup_supplies_the_max_seal_outflow_that_an_earlier_version_omitted_from_the_view() {
    for (is_ancestor, expected_outflow) in [(true, Some(10)), (false, None)] {
        let mut fixture = Fixture::new(4);
        let cut = fixture.create_cut(&[(PAYER, PAYEE, 10)]);
        fixture.assert_applied(ENDORSER, fixture.create_checkpoint(&cut));
        fixture.assert_applied(PAYER, Transaction::CloseAccount);
        report_seal(&mut fixture, 1);
        rebuild_from_latest_view(&mut fixture);
        let mut view = LedgerView::clone(fixture.ledger.view());
        view.max_seal_outflows.clear();
        rebuild_and_update(&mut fixture, &view, |contract, backup| {
            contract.keep_backup_heads(backup, &view, view.height + u64::from(is_ancestor))
        });
        assert_eq!(fixture.ledger.view().max_seal_outflows.get(&PAYER).copied(), expected_outflow);
    }
}

#[test]
fn seal_of_a_discarded_fork_does_not_limit_a_batch_that_was_locked_after_the_fork() {
    let mut fixture = Fixture::new(4);
    let cut = fixture.create_cut(&[(PAYER, PAYEE, 10)]);
    fixture.assert_applied(ENDORSER, fixture.create_checkpoint(&cut));
    let view = fixture.produce_block().view;
    fixture.assert_applied(PAYER, Transaction::CloseAccount);
    report_seal(&mut fixture, 1);
    let fork = fixture.ledger.view().clone();
    rebuild_from_view(&mut fixture, &view);
    fixture.assert_applied(ENDORSER, fixture.create_checkpoint(&cut));
    let batch = fixture.network.create_batch(&cut, PAYER, &[(PAYEE, 50)]);
    fixture.assert_applied(PAYER, Transaction::CloseAccount);
    fixture.assert_applied(ENDORSER, create_locks(&[batch]));
    present_fork(&mut fixture, &fork, view.height + 1);
    let generation = fixture.get_account(PAYER).generation;
    submit_reports(&mut fixture, generation, &ALL_MEMBERS);
    let account = fixture.get_account(PAYER);
    assert_eq!((account.status, account.accepted_outflow), (AccountStatus::Closed, 60));
}

#[test]
fn deposit_is_executed_once_although_two_discarded_forks_have_it_under_different_ids() {
    for order in [[0, 1, 1], [1, 0, 1]] {
        let mut fixture = Fixture::new(4);
        fixture.assert_applied(MemberId::ISSUER, create_credit(1, PAYER, 500));
        let view = fixture.ledger.view().clone();
        fixture.assert_applied(PAYER, create_deposit(1, 70));
        let first_fork = fixture.ledger.view().clone();
        rebuild_from_view(&mut fixture, &view);
        fixture.assert_applied(PAYER, create_deposit(1, 1));
        present_fork(&mut fixture, &first_fork, view.height + 1);
        let forks = [first_fork, fixture.ledger.view().clone()];
        rebuild_from_view(&mut fixture, &view);
        for index in order {
            present_fork(&mut fixture, &forks[index], view.height + 1);
        }
        assert_eq!(fixture.get_account(PAYER).deposited, 1_071, "{order:?}");
    }
}

#[test]
fn higher_writer_record_of_a_discarded_fork_is_kept() {
    for (own_ballot, expected_ballot) in [(4, 8), (12, 12)] {
        let mut fixture = Fixture::new(4);
        let view = fixture.produce_block().view;
        let create_swap = |ballot| {
            let expected = view.get_account(PAYER).writer_record;
            let mut record = expected;
            record.ballot = ballot;
            Transaction::SwapWriterRecord { expected, record }
        };
        fixture.assert_applied(PAYER, create_swap(8));
        let fork = fixture.ledger.view().clone();
        rebuild_from_view(&mut fixture, &view);
        fixture.assert_applied(PAYER, create_swap(own_ballot));
        present_fork(&mut fixture, &fork, view.height + 1);
        assert_eq!(fixture.get_account(PAYER).writer_record.ballot, expected_ballot);
    }
}

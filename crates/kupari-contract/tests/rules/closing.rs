//! Closing, against a payer whose last certificate only its offline payee has seen.

use kupari_types::ledger::{AccountStatus, Transaction};
use kupari_types::{Batch, Cut, Header};

use crate::fixture::*;

/// `PAYER` has started closing in block 1.
struct Scenario {
    fixture: Fixture,
    /// What the endorsers have applied.
    public: Cut,
    /// The endorsers' lock.
    lock: Batch,
    /// `public` with the certificate of `lock`.
    hidden: Cut,
}

impl Scenario {
    /// `PAYER` receives `inflow`, pays `PAYEE` 100 in public and then `hidden_amount`.
    fn new(inflow: u64, hidden_amount: u64) -> Self {
        let mut fixture = Fixture::new(4);
        let public = fixture.create_cut(&[(ACCOMPLICE, PAYER, inflow), (PAYER, PAYEE, 100)]);
        let hidden = fixture.extend_cut(&public, &[(PAYER, PAYEE, hidden_amount)]);
        fixture.assert_applied(PAYER, Transaction::CloseAccount);
        let lock = fixture.network.create_batch(&public, PAYER, &[(PAYEE, hidden_amount)]);
        Self { lock, fixture, public, hidden }
    }

    fn wait_for_last_block(&mut self) {
        self.fixture.produce_blocks(CLOSING_WINDOW - self.fixture.get_height());
        assert_eq!(self.fixture.get_account(PAYER).status, AccountStatus::Closing);
    }

    fn queue_honest_report(&mut self) {
        let report = self.fixture.create_checkpoint(&self.public);
        self.fixture.submit_transaction(ENDORSER, report).unwrap();
        self.fixture
            .submit_transaction(ENDORSER, create_locks(std::slice::from_ref(&self.lock)))
            .unwrap();
    }

    /// Queues a lock by `PAYER` that differs from the true one by `modify`.
    fn queue_false_lock(&mut self, modify: impl FnOnce(&mut Header)) {
        let mut header = self.lock.header().clone();
        modify(&mut header);
        let signed = self.fixture.network.sign_batch(header).signed().clone();
        let transaction = create_locks(&[Batch::new(signed, self.lock.payments().clone())]);
        self.fixture.submit_transaction(PAYER, transaction).unwrap();
    }

    /// Reveals the certificate long after the window, and checks the final amounts.
    #[track_caller]
    fn assert_payee_is_paid(mut self, paid: u128, released: u128) {
        self.fixture.produce_blocks(3 * CLOSING_WINDOW);
        self.fixture.settle_cut(&self.hidden);
        assert_eq!(self.fixture.get_account(PAYEE).settled, 1_000 + paid);
        let account = self.fixture.get_account(PAYER);
        assert_eq!(
            (account.status, account.withdrawn, account.settled),
            (AccountStatus::Closed, released, 0)
        );
    }
}

#[test]
fn member_leaves_alone_and_later_payments_to_it_stay_claimable() {
    let mut fixture = Fixture::new(4);
    fixture.assert_applied(PAYER, Transaction::CloseAccount);
    fixture.assert_redundant(PAYER, Transaction::CloseAccount);
    fixture.produce_blocks(CLOSING_WINDOW - 2);
    assert_eq!(fixture.get_account(PAYER).withdrawn, 0);
    fixture.produce_block();
    assert_eq!(
        (fixture.get_account(PAYER).withdrawn, fixture.get_account(PAYER).bond),
        (1_000, 1_000)
    );
    fixture.settle_cut(&fixture.create_cut(&[(PAYEE, PAYER, 70)]));
    assert_eq!(
        (fixture.get_account(PAYER).withdrawn, fixture.get_account(PAYER).settled),
        (1_070, 0)
    );
}

#[test]
fn released_funds_cannot_be_spent_again() {
    let mut fixture = Fixture::new(4);
    fixture.assert_applied(PAYER, Transaction::CloseAccount);
    fixture.produce_blocks(CLOSING_WINDOW);
    let cut = fixture.create_cut(&[(PAYER, ACCOMPLICE, 1)]);
    fixture.assert_redundant(PAYER, fixture.create_checkpoint(&cut));
    let mut cut = fixture.ledger.contract().accepted_cut().clone();
    fixture.network.pay(&mut cut, PAYER, &[]);
    fixture.network.pay(&mut cut, PAYER, &[(ACCOMPLICE, 1)]);
    fixture.assert_rejected(PAYER, fixture.create_checkpoint(&cut), "insolvent");
}

#[test]
fn report_in_the_last_block_is_in_time() {
    let mut scenario = Scenario::new(1, 500);
    scenario.wait_for_last_block();
    scenario.queue_honest_report();
    scenario.fixture.produce_block();
    assert_eq!(scenario.fixture.get_account(PAYER).withdrawn, 400);
    assert_eq!(scenario.fixture.get_account(PAYER).accepted_outflow, 600);
    scenario.assert_payee_is_paid(600, 401);
}

#[test]
fn header_that_moves_a_total_to_an_accomplice_is_never_executed() {
    let mut scenario = Scenario::new(1, 500);
    scenario.queue_honest_report();
    scenario.fixture.produce_block();
    let moved = scenario.fixture.create_cut(&[(PAYER, ACCOMPLICE, 700)]);
    let Header { totals_digest, outflow, .. } = *moved.get_head(PAYER).unwrap().header();
    scenario.queue_false_lock(|header| {
        (header.totals_digest, header.outflow) = (totals_digest, outflow)
    });
    scenario.fixture.produce_blocks(2 * CLOSING_WINDOW);
    assert_eq!(scenario.fixture.get_settled_balances()[..3], [0, 1_600, 999]);
    scenario.assert_payee_is_paid(600, 401);
}

#[test]
fn fork_or_decoy_in_the_last_block_does_not_replace_the_lock() {
    for index in [2, 3, 4, u64::MAX] {
        for is_report_early in [false, true] {
            let mut scenario = Scenario::new(1, 500);
            if is_report_early {
                scenario.queue_honest_report();
            }
            scenario.wait_for_last_block();
            scenario.queue_false_lock(|header| (header.index, header.outflow) = (index, 1));
            scenario.queue_honest_report();
            scenario.queue_false_lock(|header| (header.index, header.outflow) = (index, 2));
            scenario.assert_payee_is_paid(600, 401);
        }
    }
}

#[test]
fn valid_fork_in_the_last_block_does_not_lower_the_reserve() {
    for is_report_early in [false, true] {
        let mut scenario = Scenario::new(1, 500);
        let checkpoint = scenario.fixture.create_checkpoint(&scenario.public);
        scenario.fixture.assert_applied(PAYER, checkpoint);
        if is_report_early {
            scenario.queue_honest_report();
        }
        scenario.wait_for_last_block();
        for amount in [1, 2] {
            let Scenario { fixture, public, .. } = &mut scenario;
            let fork = fixture.network.create_batch(public, PAYER, &[(ACCOMPLICE, amount)]);
            fixture.submit_transaction(PAYER, create_locks(&[fork])).unwrap();
        }
        scenario.queue_honest_report();
        scenario.fixture.produce_block();
        assert!(scenario.fixture.get_account(PAYER).is_slashed);
        scenario.assert_payee_is_paid(600, 401);
    }
}

#[test]
fn huge_unfunded_header_holds_back_no_funds() {
    let mut scenario = Scenario::new(1, 500);
    scenario.queue_honest_report();
    scenario.fixture.produce_block();
    scenario.queue_false_lock(|header| header.outflow = u128::MAX);
    scenario.fixture.produce_blocks(2 * CLOSING_WINDOW);
    assert_eq!(scenario.fixture.get_account(PAYER).withdrawn, 401);
    let others = scenario.fixture.extend_cut(&scenario.public, &[(ENDORSER, ACCOMPLICE, 9)]);
    scenario.fixture.settle_cut(&others);
    scenario.assert_payee_is_paid(600, 401);
}

#[test]
fn inflow_that_settles_late_funds_the_hidden_certificate() {
    let mut scenario = Scenario::new(800, 1_600);
    scenario.wait_for_last_block();
    scenario.queue_honest_report();
    scenario.fixture.produce_block();
    assert_eq!(scenario.fixture.get_account(PAYER).withdrawn, 0);
    scenario.fixture.produce_blocks(CHALLENGE_WINDOW);
    assert_eq!(scenario.fixture.get_account(PAYER).withdrawn, 100);
    scenario.assert_payee_is_paid(1_700, 100);
}

#[test]
fn lock_without_its_payers_signature_is_not_executed_and_blocks_no_cut() {
    let mut scenario = Scenario::new(1, 500);
    let mut signed = scenario.lock.signed().clone();
    signed.signature.0[0] ^= 1;
    scenario.lock = Batch::new(signed, scenario.lock.payments().clone());
    scenario.queue_honest_report();
    scenario.fixture.produce_blocks(CLOSING_WINDOW);
    let account = scenario.fixture.get_account(PAYER);
    assert_eq!((account.status, account.accepted_outflow), (AccountStatus::Closed, 100));
}

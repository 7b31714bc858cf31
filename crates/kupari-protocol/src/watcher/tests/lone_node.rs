//! One node whose state never changes, as without a leader.

use super::*;

const CLOSING_WINDOW_BLOCKS: u64 = 40;
/// With 200 members, two batches of this many payments exceed a share of the seal lane.
const LARGE_PAYMENT_COUNT: usize = 4_900;

impl Fixture {
    /// Opens the chain of `payer`, locks two batches of `payment_count` payments of 1, and closes it.
    fn close_with_locks(&mut self, payer: AccountId, payment_count: usize) {
        self.network.pay(&mut self.state.cut, payer, &[]);
        let mut cut = self.state.cut.clone();
        let payments = vec![(PAYEE, 1); payment_count];
        let locks = [(); 2].map(|()| Arc::new(self.network.pay(&mut cut, payer, &payments)));
        self.state.locks.insert(payer, locks.into());
        self.submit_transaction(payer, Transaction::CloseAccount);
    }

    /// Shows only the ledger a certified batch of `payments` after the head of `payer`.
    fn submit_hidden_batch(&mut self, payer: AccountId, payments: &[(AccountId, u64)]) {
        let mut cut = self.state.cut.clone();
        self.network.pay(&mut cut, payer, payments);
        let entries = Vec::from_iter(cut.get_entry(payer));
        self.submit_transaction(payer, Transaction::SubmitCheckpoint { entries, locks: vec![] });
    }

    fn find_stall(&self) -> Option<SettlementStall> {
        self.watchers[0].find_stall(self.ledger.view(), STALL_BLOCK_COUNT)
    }

    fn count_candidates(&self, payer: AccountId) -> usize {
        self.ledger.view().get_account(payer).seal.as_ref().unwrap().candidates.len()
    }
}

#[test]
fn locks_that_an_accepted_skip_has_decided_displace_no_other() {
    let mut fixture = Fixture::new(40, [(1, 0)]);
    for accomplice in (2..14).map(AccountId) {
        fixture.close_with_locks(accomplice, 1);
        fixture.submit_hidden_batch(accomplice, &[]);
    }
    fixture.close_with_locks(PAYER, 5);
    fixture.run_blocks(3);
    assert_eq!(fixture.count_candidates(PAYER), 2);
    assert!(!fixture.watchers[0].has_pending_submission());
}

#[test]
fn large_locks_delay_no_small_one_and_all_arrive() {
    let (mut fixture, accomplices) = (Fixture::new(200, [(1, 0)]), (2..12).map(AccountId));
    // The largest batches have format 2.
    fixture.network.has_legacy_headers = true;
    accomplices.clone().for_each(|payer| fixture.close_with_locks(payer, LARGE_PAYMENT_COUNT));
    fixture.run_blocks(2);
    fixture.close_with_locks(PAYER, 1);
    fixture.run_blocks(2);
    assert_eq!(fixture.count_candidates(PAYER), 2);
    let count_complete_seals = |fixture: &Fixture| {
        accomplices.clone().filter(|&payer| fixture.count_candidates(payer) == 2).count()
    };
    assert_eq!(count_complete_seals(&fixture), 2);
    fixture.run_blocks(8);
    assert_eq!(count_complete_seals(&fixture), 10);
}

#[test]
fn locks_that_do_not_arrive_are_reported_within_the_window() {
    let mut fixture = Fixture::new(4, [(1, 0)]);
    fixture.close_with_locks(PAYER, 1);
    fixture.is_losing_submissions = true;
    fixture.run_blocks(CLOSING_WINDOW_BLOCKS / 2 + 1);
    let stall = fixture.find_stall();
    assert!(matches!(stall, Some(SettlementStall::MissingLocks { deadline_height: 41, .. })));
    fixture.is_losing_submissions = false;
    fixture.run_blocks(2);
    assert_eq!(fixture.find_stall(), None);
}

#[test]
fn accepted_head_that_conflicts_with_a_lock_is_challenged() {
    let mut fixture = Fixture::new(4, [(1, 0)]);
    fixture.send_payment(1);
    let lock = fixture.network.create_batch(&fixture.state.cut, PAYER, &[(PAYEE, 50)]);
    fixture.state.locks.insert(PAYER, vec![Arc::new(lock)]);
    fixture.submit_hidden_batch(PAYER, &[(AccountId(2), 50)]);
    fixture.is_losing_submissions = true;
    fixture.run_blocks(STALL_BLOCK_COUNT + 2);
    assert_eq!(fixture.find_stall(), Some(SettlementStall::MissingProof(2)));
    fixture.is_losing_submissions = false;
    fixture.run_blocks(2);
    assert!(fixture.ledger.view().get_account(PAYER).is_slashed);
}

#[test]
fn payment_that_a_seal_omitted_stops_only_the_payments_that_it_funds() {
    let mut fixture = Fixture::new(5, [(4, 0)]);
    let [second_payee, unrelated_payer, last_payee] = [2, 3, 4].map(AccountId);
    fixture.send_payment(600);
    fixture.network.pay(&mut fixture.state.cut, PAYEE, &[(second_payee, DEPOSIT + 100)]);
    fixture.network.pay(&mut fixture.state.cut, second_payee, &[(unrelated_payer, DEPOSIT + 1)]);
    fixture.is_losing_submissions = true;
    fixture.submit_transaction(PAYER, Transaction::CloseAccount);
    fixture.run_blocks(CLOSING_WINDOW_BLOCKS + 1);
    fixture.is_losing_submissions = false;
    fixture.network.pay(&mut fixture.state.cut, unrelated_payer, &[(last_payee, 5)]);
    fixture.submission_count = 0;
    fixture.run_blocks(3 * INTERVAL_BLOCKS);
    let outflows = fixture.ledger.view().accounts.iter().map(|account| account.accepted_outflow);
    assert_eq!((Vec::from_iter(outflows), fixture.submission_count), (vec![0, 0, 0, 5, 0], 1));
    let payers = BTreeSet::from_iter([PAYER, PAYEE, second_payee]);
    let expected = SettlementStall::from_unsettleable_payers(&fixture.network.membership, &payers);
    assert_eq!(fixture.find_stall(), expected);
}

#[test]
fn node_that_was_down_when_the_interval_started_settles_it() {
    // A checkpoint before the interval's start, and a stale one after it whose window has ended.
    for (checkpoint_height, restart_height) in [(5, 12), (11, 16)] {
        let mut fixture = Fixture::new(4, []);
        fixture.send_payment(1);
        fixture.run_blocks(checkpoint_height - 1);
        fixture.submit_cut(&fixture.state.cut.clone());
        fixture.send_payment(2);
        fixture.state.observed_time_ms = 8 * BLOCK_MS;
        fixture.run_blocks(restart_height - checkpoint_height);
        fixture.watchers.push(Watcher::new(fixture.network.membership.clone(), PAYEE, 0));
        fixture.run_blocks(2);
        assert_eq!(fixture.get_accepted_outflow(), 3, "checkpoint_height {checkpoint_height}");
    }
}

//! Block limits and fairness, at 300 members.

use std::sync::Arc;

use kupari_contract::{AdmissionError, Limits, MAX_BLOCK_BYTES};
use kupari_types::encoding::get_encoded_size;
use kupari_types::ledger::api::Outcome;
use kupari_types::ledger::{AccountStatus, Transaction};
use kupari_types::{AccountId, AncestorPeaks, CutEntry, Digest, PaymentList, Totals};

use crate::fixture::*;

const MEMBER_COUNT: u32 = 300;
const SPAMMER_COUNT: u32 = 99;

/// Returns the largest checkpoint that has the shape of a valid one. Each `variant` differs.
fn create_largest_checkpoint(fixture: &Fixture, template: &CutEntry, variant: u64) -> Transaction {
    let membership = &fixture.network.membership;
    let payees = membership.registry.accounts().chain([membership.config.ledger_payee()]);
    let payments = PaymentList::new(payees.map(|payee| (payee, u64::MAX)));
    let totals = Arc::new(Totals::default().with_payments(&payments).unwrap());
    let peaks = Arc::new(AncestorPeaks { leaf_count: 0, digests: vec![Digest::default(); 36] });
    let create_entry = |payer| {
        let mut head = (*template.head).clone();
        (head.certified.header.payer, head.certified.header.index) = (payer, 1_000 + variant);
        head.certified.proof.siblings = vec![Digest::default(); 16];
        Arc::make_mut(&mut head.certified.certificate).signers =
            membership.registry.accounts().collect();
        CutEntry { head: Arc::new(head), totals: totals.clone(), peaks: peaks.clone() }
    };
    let entries: Vec<_> = membership.registry.accounts().map(create_entry).collect();
    Transaction::SubmitCheckpoint { entries, locks: Vec::new() }
}

#[test]
fn spam_from_99_members_delays_a_checkpoint_13_blocks_and_a_proof_none() {
    let mut fixture = Fixture::new(MEMBER_COUNT as usize);
    let honest = AccountId(MEMBER_COUNT - 1);
    let cut = fixture.create_cut(&[(PAYER, honest, 5)]);
    let template = cut.get_entry(PAYER).unwrap();
    for variant in 0..2 {
        let spam = create_largest_checkpoint(&fixture, &template, variant);
        for spammer in (0..SPAMMER_COUNT).map(AccountId) {
            fixture.submit_transaction(spammer, spam.clone()).unwrap();
        }
    }
    for spammer in (1..SPAMMER_COUNT).map(AccountId) {
        fixture.submit_transaction(spammer, fixture.create_double_spend(spammer, 0)).unwrap();
    }
    let largest = create_largest_checkpoint(&fixture, &template, 0);
    let id = fixture.submit_transaction(honest, largest).unwrap().id;
    fixture.submit_transaction(honest, fixture.create_double_spend(PAYER, 0)).unwrap();
    let block_count = (1..).find(|_| {
        let statuses = fixture.produce_block().statuses;
        assert!(fixture.get_account(PAYER).is_slashed);
        let rejected =
            statuses.iter().filter(|status| matches!(status.outcome, Outcome::Rejected { .. }));
        assert_eq!(rejected.count(), 8);
        statuses.iter().any(|status| status.id == id)
    });
    assert_eq!((block_count, Limits::new(300).get_inclusion_bound(99)), (Some(13), 13));
    // Every spammer has had a turn, so a member that has not goes first.
    fixture.assert_applied(AccountId(200), fixture.create_checkpoint(&cut));
}

#[test]
fn full_queue_makes_room_for_a_member_whose_turn_is_earlier() {
    let mut fixture = Fixture::new(MEMBER_COUNT as usize);
    let cut = fixture.create_cut(&[(PAYER, PAYEE, 5)]);
    let mut admitted_count = 0;
    for variant in 1..=3 {
        let spam = fixture.create_checkpoint(&fixture.create_cut(&[(PAYEE, PAYER, variant)]));
        for spammer in (0..MEMBER_COUNT - 1).map(AccountId) {
            admitted_count +=
                usize::from(fixture.submit_transaction(spammer, spam.clone()).is_ok());
        }
    }
    assert_eq!(admitted_count, Limits::new(300).max_queued_checkpoints);
    fixture
        .submit_transaction(AccountId(MEMBER_COUNT - 1), fixture.create_checkpoint(&cut))
        .unwrap();
    assert_eq!(fixture.produce_block().statuses.len(), admitted_count);
    assert_eq!(fixture.get_account(PAYER).accepted_outflow, 5);
}

#[test]
fn all_members_close_and_challenge_at_once_and_are_paid() {
    let mut fixture = Fixture::new(MEMBER_COUNT as usize);
    let cut = fixture.create_cut(&[(PAYER, PAYEE, 5)]);
    for member in fixture.network.membership.registry.accounts() {
        let proof = fixture.create_double_spend(AccountId(member.0 % SPAMMER_COUNT), 0);
        for transaction in [Transaction::CloseAccount, proof, fixture.create_checkpoint(&cut)] {
            fixture.submit_transaction(member, transaction).unwrap();
        }
    }
    let block = fixture.produce_block().block;
    assert_eq!(block.transactions.len(), (MEMBER_COUNT as usize) + 1);
    assert!(get_encoded_size(&block) < MAX_BLOCK_BYTES);
    fixture.produce_blocks(CLOSING_WINDOW);
    let accounts = &fixture.ledger.view().accounts;
    assert!(
        accounts
            .iter()
            .all(|account| account.status == AccountStatus::Closed && account.settled == 0)
    );
    assert_eq!((accounts[0].withdrawn, accounts[1].withdrawn), (995, 1_005));
}

/// The spammers fill every lane before the honest members submit, and seal their own chains too.
#[test]
fn seal_finishes_within_three_blocks_while_99_members_spam() {
    let mut fixture = Fixture::new(MEMBER_COUNT as usize);
    let payer = AccountId(MEMBER_COUNT - 1);
    let cut = fixture.create_cut(&[(payer, PAYEE, 5)]);
    let lock = Arc::new(fixture.network.create_batch(&cut, payer, &[(PAYEE, 1); 500]));
    let head = cut.get_entry(payer).unwrap();
    let large_checkpoint = create_largest_checkpoint(&fixture, &head, 0);
    let locks = Transaction::SubmitLocks { payer, head: Some(head), batches: vec![lock] };
    let honest_members = || (SPAMMER_COUNT..MEMBER_COUNT - 1).map(AccountId).collect();
    let steps: [(Vec<_>, _); 3] = [
        (vec![payer], Transaction::RequestSeal { generation: 0 }),
        (honest_members(), locks),
        (honest_members(), Transaction::ReportSeals(vec![(payer, 1)])),
    ];
    for (senders, transaction) in steps {
        for spammer in (0..SPAMMER_COUNT).map(AccountId) {
            let batches = (1..=12).map(|count| {
                fixture.network.create_batch(&cut, spammer, &vec![(PAYEE, 1); 100 * count])
            });
            let mut spam = vec![Transaction::CloseAccount, large_checkpoint.clone()];
            spam.extend(batches.map(|batch| create_locks(&[batch])));
            let results = spam.into_iter().map(|spam| fixture.submit_transaction(spammer, spam));
            assert!(results.filter(Result::is_err).count() > 0, "the spam exceeds the quotas");
        }
        for sender in senders {
            fixture.submit_transaction(sender, transaction.clone()).unwrap();
        }
        fixture.produce_block();
    }
    let account = fixture.get_account(payer);
    assert_eq!((&account.seal, account.generation, account.accepted_outflow), (&None, 1, 505));
}

#[test]
fn locks_that_overflow_the_seal_lane_leave_room_for_a_checkpoint_and_a_report() {
    let mut fixture = Fixture::new(4);
    let cut = fixture.create_cut(&[(PAYER, PAYEE, 1)]);
    let results = (1..20).map(|amount| {
        let locks = create_locks(&[fixture.network.create_batch(&cut, PAYER, &[(PAYEE, amount)])]);
        fixture.submit_transaction(ENDORSER, locks)
    });
    assert_eq!(Vec::from_iter(results).pop(), Some(Err(AdmissionError::QuotaExceeded)));
    fixture.submit_transaction(ENDORSER, Transaction::ReportSeals(vec![(PAYER, 1)])).unwrap();
    fixture.assert_applied(ENDORSER, fixture.create_checkpoint(&cut));
}

//! Checkpoints in several parts that meet deadlines, restarts and spam.

use std::sync::Arc;

use kupari_contract::{
    AdmissionError, AuthenticatedTransaction, Contract, LIGHT_SEALS_PER_BLOCK,
    MAX_LIGHT_LOCK_COUNT, MemoryLedger,
};
use kupari_types::encoding::{decode, encode};
use kupari_types::ledger::{AccountStatus, LightLocks, Transaction};
use kupari_types::testing::TestNetwork;
use kupari_types::{AccountId, Cut, Membership};

use crate::fixture::*;
use crate::light::{create_parts, iter_firms};

impl Fixture {
    /// Restarts the ledger from its stored state, and executes a block of only `transaction`.
    fn restart_and_execute(&mut self, transaction: Transaction) {
        let (membership, keys) =
            (self.network.membership.clone(), self.network.ledger_keys.clone());
        let state = decode(&encode(self.ledger.contract().state())).unwrap();
        let mut contract = Contract::from_state(membership.clone(), keys, state, Vec::new());
        let signed = self.sign_transaction(ENDORSER, transaction);
        let transaction = AuthenticatedTransaction::new(&membership, signed).unwrap();
        contract.execute_block(self.get_height() * 1_000, vec![transaction]);
        self.ledger = MemoryLedger::from_contract(membership, contract);
    }
}

#[test]
fn payers_that_fund_each_other_settle_although_a_seal_times_out_and_the_ledger_restarts_between_parts()
 {
    let (mut fixture, closing_payer) = (Fixture::new(4), ACCOMPLICE);
    let cut = fixture.create_cut(&[
        (PAYER, PAYEE, 9_000),
        (PAYEE, PAYER, 8_500),
        (closing_payer, ENDORSER, 7),
    ]);
    fixture.assert_applied(closing_payer, Transaction::CloseAccount);
    fixture.produce_blocks(CLOSING_WINDOW - 2);
    for (index, part) in create_parts(&cut, create_id(1)).into_iter().enumerate() {
        assert_eq!(fixture.get_account(closing_payer).seal.is_some(), index < 2);
        assert_eq!(fixture.get_account(PAYER).accepted_outflow, 0);
        fixture.restart_and_execute(part);
    }
    fixture.produce_blocks(CHALLENGE_WINDOW);
    assert_eq!(fixture.get_settled_balances()[..2], [500, 1_500]);
}

#[test]
fn network_without_light_accounts_queues_no_part() {
    let mut fixture = Fixture::new(4);
    let cut = fixture.create_cut(&[(PAYER, PAYEE, 1), (PAYEE, PAYER, 1)]);
    let first_part = create_parts(&cut, create_id(1)).remove(0);
    assert_eq!(fixture.submit_transaction(PAYER, first_part), Err(AdmissionError::NeedlessUpload));
}

/// `KUPARI_CLOSING_FIRMS=50000` runs it at the target size, which takes minutes.
#[test]
fn lone_member_settles_every_lock_while_99_members_upload_spam_and_all_firms_close() {
    let firm_count =
        std::env::var("KUPARI_CLOSING_FIRMS").map_or(320, |text| text.parse().unwrap());
    let mut network = TestNetwork::new(300, DEPOSIT);
    let mut genesis = network.membership.config.genesis().clone();
    // A fiftieth of the default.
    genesis.parameters.closing_window_blocks = 400;
    network.membership = Arc::new(Membership::from_verified_keys(genesis).unwrap());
    let (mut fixture, firms) =
        (Fixture::from_network(network), Vec::from_iter(iter_firms(firm_count)));
    for firms in firms.chunks(256) {
        let applications = firms.iter().map(|&firm| fixture.network.create_application(firm, 1));
        let opening = Transaction::OpenLightAccounts(applications.collect());
        fixture.assert_applied(AccountId::ISSUER, opening);
    }

    // The first firms spend an inflow that only the lone member's upload has.
    let (lone_member, funded_firms) = (AccountId(299), &firms[..LIGHT_SEALS_PER_BLOCK]);
    let mut cut = Cut::new(&fixture.network.membership);
    for (payer, firms) in
        [297, 298].map(AccountId).into_iter().zip(funded_firms.chunks(LIGHT_SEALS_PER_BLOCK / 2))
    {
        fixture.network.pay(&mut cut, payer, &Vec::from_iter(firms.iter().map(|&firm| (firm, 1))));
    }
    let mut opened_cut = cut.clone();
    firms.chunks(4_096).for_each(|firms| fixture.network.open_chains(&mut opened_cut, firms));
    let create_locks = |&payer: &AccountId| {
        let amount = 1 + u64::from(funded_firms.contains(&payer));
        let batch = fixture.network.create_batch(&opened_cut, payer, &[(lone_member, amount)]);
        LightLocks { payer, head: opened_cut.get_entry(payer), batches: vec![batch.into()] }
    };
    let locks = Vec::from_iter(firms.iter().map(create_locks));
    let mut spam_cut = Cut::new(&fixture.network.membership);
    for mut entry in cut.iter_payers().filter_map(|payer| cut.get_entry(payer)) {
        Arc::make_mut(&mut entry.head).certified.header.index += 1_000;
        spam_cut.merge_entry(&entry);
    }

    let (mut unclosed_firms, mut open_locks) = (firms.iter(), Vec::from_iter(&locks));
    while !open_locks.is_empty() {
        // Each submission that exceeds a quota is repeated after the next block.
        let height = fixture.get_height();
        for spammer in (0..99).map(AccountId) {
            for part in create_parts(&spam_cut, create_id(height)) {
                drop(fixture.submit_transaction(spammer, part));
            }
        }
        for &firm in unclosed_firms.by_ref().take(4 * LIGHT_SEALS_PER_BLOCK) {
            fixture.submit_closing(firm, firm).unwrap();
        }
        if fixture.get_account(AccountId(297)).accepted_outflow == 0 {
            for part in create_parts(&cut, create_id(0)) {
                drop(fixture.submit_transaction(lone_member, part));
            }
        }
        let is_missing = |locks: &&LightLocks| {
            let seal = fixture.get_account(locks.payer).seal.as_ref();
            seal.is_some_and(|seal| seal.candidates.is_empty())
        };
        let missing = open_locks.iter().copied().filter(is_missing).take(MAX_LIGHT_LOCK_COUNT);
        let missing = Vec::from_iter(missing.cloned());
        if !missing.is_empty() {
            drop(fixture.submit_transaction(lone_member, Transaction::SubmitLightLocks(missing)));
        }
        fixture.produce_block();
        open_locks.retain(|locks| fixture.get_account(locks.payer).status != AccountStatus::Closed);
    }
    fixture.produce_blocks(2 * CHALLENGE_WINDOW);
    let expected = DEPOSIT + (firm_count + funded_firms.len()) as u64;
    assert_eq!(fixture.get_account(lone_member).settled, u128::from(expected));
}

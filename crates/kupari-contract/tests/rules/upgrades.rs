//! The activation of format versions.

use kupari_types::encoding::{decode, encode};
use kupari_types::ledger::{ACTIVATION_BLOCK_COUNT, OwnerAction, Transaction};
use kupari_types::{AccountId, Roster};

use crate::fixture::*;

const CLOSING_BLOCK_COUNT: u64 = 40;

/// Returns four members, of which the first `supporter_count` support version 9, as the ledger does.
fn create_fixture(supporter_count: u32) -> Fixture {
    let mut fixture = Fixture::new(4);
    fixture.ledger.set_supported_version(9);
    for member in (0..supporter_count).map(AccountId) {
        fixture.assert_applied(member, Transaction::SupportVersion(9));
    }
    fixture
}

impl Fixture {
    fn assert_activation_after(&mut self, block_count: u64) {
        self.produce_blocks(block_count - 1);
        assert_eq!(self.ledger.contract().get_active_version(), 8);
        self.produce_block();
        assert_eq!(self.ledger.contract().get_active_version(), 9);
    }

    fn assert_no_activation(&mut self, active_version: u16) {
        self.produce_blocks(2 * CLOSING_BLOCK_COUNT);
        let upgrade = &self.ledger.view().governance.upgrade;
        assert_eq!((upgrade.active_version, upgrade.activation), (active_version, None));
    }
}

#[test]
fn version_that_all_support_is_activated_soon_and_never_falls() {
    let mut fixture = create_fixture(4);
    fixture.assert_activation_after(ACTIVATION_BLOCK_COUNT);
    (0..4).for_each(|it| fixture.assert_applied(AccountId(it), Transaction::SupportVersion(8)));
    fixture.assert_no_activation(9);
}

#[test]
fn one_member_delays_a_version_by_one_closing_window() {
    create_fixture(3).assert_activation_after(CLOSING_BLOCK_COUNT);
}

#[test]
fn members_without_a_quorum_activate_nothing() {
    let mut fixture = create_fixture(1);
    fixture.assert_applied(AccountId(1), Transaction::SupportVersion(u16::MAX));
    fixture.assert_redundant(AccountId(2), Transaction::SupportVersion(8));
    fixture.assert_no_activation(8);
}

#[test]
fn downgrade_of_a_member_or_the_ledger_restarts_the_wait() {
    let mut fixture = create_fixture(4);
    fixture.produce_blocks(ACTIVATION_BLOCK_COUNT - 1);
    fixture.assert_applied(PAYER, Transaction::SupportVersion(8));
    fixture.assert_applied(PAYER, Transaction::SupportVersion(9));
    fixture.produce_blocks(ACTIVATION_BLOCK_COUNT / 2);
    assert_eq!(fixture.ledger.contract().get_active_version(), 8);
    fixture.ledger.set_supported_version(8);
    fixture.assert_no_activation(8);
    fixture.ledger.set_supported_version(9);
    fixture.assert_activation_after(1 + ACTIVATION_BLOCK_COUNT);
}

#[test]
fn roster_shows_which_epochs_retire_in_version_9() {
    let list_version_9_epochs = |fixture: &Fixture| {
        let roster: Roster = decode(&encode(&fixture.ledger.view().governance.roster)).unwrap();
        let config = &fixture.network.membership.config;
        assert!(roster.verify(config));
        Vec::from_iter((0..=roster.epoch()).filter(|&it| roster.is_version_9_epoch(config, it)))
    };
    let mut fixture = create_fixture(4);
    fixture.execute_request(AccountId(3), OwnerAction::Leave);
    fixture.run_handover(0..4);
    fixture.produce_blocks(ACTIVATION_BLOCK_COUNT);
    assert_eq!(fixture.ledger.contract().get_active_version(), 9);
    assert_eq!(list_version_9_epochs(&fixture), []);
    fixture.run_handover(0..3);
    assert_eq!(list_version_9_epochs(&fixture), [1, 2, 3, 4]);
}

#[test]
#[should_panic(expected = "the certificate alone proves the receipt")]
fn key_of_an_epoch_that_retired_in_version_8_proves_no_receipt() {
    let mut fixture = create_fixture(4);
    fixture.execute_request(AccountId(3), OwnerAction::Leave);
    fixture.run_handover(0..4);
    fixture.produce_blocks(ACTIVATION_BLOCK_COUNT);
    fixture.run_handover(0..3);
    fixture.produce_blocks(CLOSING_WINDOW);
    let roster = &fixture.ledger.view().governance.roster;
    assert!(roster.is_key_unbonded(AccountId(3), 0));
    let needs_proof = roster.is_version_9_epoch(&fixture.network.membership.config, 0);
    assert!(needs_proof, "the certificate alone proves the receipt");
}

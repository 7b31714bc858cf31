//! When a numbered settlement happens.

use kupari_types::AccountId;

use crate::fixture::*;

#[test]
fn deposit_without_any_payment_gets_a_settlement() {
    let mut fixture = Fixture::new(4);
    fixture.assert_applied(AccountId::ISSUER, create_credit(1, PAYER, 50));
    fixture.assert_applied(PAYER, create_deposit(1, 50));
    fixture.produce_blocks(CHALLENGE_WINDOW - 1);
    let matured = fixture.produce_block().matured.unwrap();
    assert_eq!(matured.accounts[PAYER.index()].deposited, u128::from(DEPOSIT) + 50);
    fixture.produce_blocks(3 * CHALLENGE_WINDOW);
    assert_eq!(fixture.ledger.view().settlement_count, 1);
}

#[test]
fn settlement_time_does_not_decrease_when_the_block_time_is_corrected() {
    let mut fixture = Fixture::new(4);
    let mut cut = fixture.create_cut(&[]);
    let times_ms = [9_000_000, 1_000].map(|time_ms| {
        fixture.network.pay(&mut cut, PAYER, &[(PAYEE, 1)]);
        fixture.assert_applied(PAYER, fixture.create_checkpoint(&cut));
        fixture.produce_blocks(CHALLENGE_WINDOW - 1);
        let executed = fixture.ledger.produce_block(time_ms);
        (executed.view.time_ms, executed.matured.unwrap().block.time_ms)
    });
    assert_eq!(times_ms, [(9_000_000, 9_000_000), (1_000, 9_000_000)]);
}

/// Returns a fixture whose quota grows by one settlement per 15 blocks.
fn create_fixture_with_long_interval() -> Fixture {
    let mut fixture = Fixture::new(4);
    let mut genesis = fixture.network.membership.config.genesis().clone();
    genesis.parameters.settlement_interval_ms = 120 * genesis.parameters.block_interval_ms;
    fixture.network.membership = kupari_types::Membership::new(genesis).unwrap().into();
    fixture.ledger = kupari_contract::MemoryLedger::new(
        fixture.network.membership.clone(),
        fixture.network.ledger_keys.clone(),
    );
    fixture
}

#[test]
fn checkpoint_matures_by_the_computed_height_with_and_without_quota() {
    let mut fixture = create_fixture_with_long_interval();
    let (mut cut, mut maturity_heights) = (fixture.create_cut(&[]), Vec::new());
    for _ in 0..120 {
        fixture.network.pay(&mut cut, PAYER, &[(PAYEE, 1)]);
        fixture.assert_applied(PAYER, fixture.create_checkpoint(&cut));
        let (parameters, view) =
            (fixture.network.membership.config.genesis().parameters, fixture.ledger.view());
        maturity_heights.push(kupari_contract::compute_max_maturity_height(&parameters, view));
        let due_count = maturity_heights.iter().filter(|&&height| height <= view.height).count();
        assert!(
            view.get_account(PAYER).settled_outflow >= due_count as u128,
            "block {}",
            view.height
        );
    }
    assert_eq!(maturity_heights[0], 1 + CHALLENGE_WINDOW);
}

#[test]
fn one_member_cannot_cause_a_settlement_in_every_block() {
    let mut fixture = create_fixture_with_long_interval();
    let mut cut = fixture.create_cut(&[]);
    for _ in 0..240 {
        fixture.network.pay(&mut cut, PAYER, &[(PAYEE, 1)]);
        fixture.assert_applied(PAYER, fixture.create_checkpoint(&cut));
    }
    fixture.produce_blocks(15 + CHALLENGE_WINDOW);
    assert_eq!(fixture.ledger.view().settlement_count, 64 + 240 / 15);
    assert_eq!(fixture.get_account(PAYEE).settled, u128::from(DEPOSIT) + 240);
}

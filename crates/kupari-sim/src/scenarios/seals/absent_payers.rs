//! Restores of more than n - q members, one after another, while a payer names no block.

use super::*;
use crate::light::create_opening;

const OFFLINE_PAYER: AccountId = AccountId(6);

impl Simulation {
    /// Restores each of `members`, and waits until it abstains on no account before it restores the next.
    fn restore_in_turn(&mut self, members: impl IntoIterator<Item = u32>) -> Outcome {
        for member in list_members(members) {
            self.restore_member(member, DiskImage::default())?;
            self.wait_for_votes(member)?;
        }
        Ok(())
    }
}

fn start_honest_members(member_count: usize) -> Outcome<Simulation> {
    let mut config = create_config(member_count, 0);
    config.members.iter_mut().for_each(|member| member.node_count = 1);
    start_network(config)
}

#[test]
fn idle_light_account_does_not_prolong_an_abstention() -> Outcome {
    let (mut simulation, account) = (start_honest_members(4)?, AccountId::FIRST_LIGHT);
    let height = simulation.ledger.view().height;
    simulation.admit_transaction(create_opening(
        &simulation.membership,
        height,
        [account].into_iter(),
    ))?;
    simulation.run_for(3_000)?;
    simulation.restore_in_turn(0..3)?;
    assert_eq!(simulation.membership.epoch(), 2 * 3);
    simulation.run_light_payer();
    simulation.wait_for("a payment of the light account", |simulation| {
        simulation.checker.chains.cut().get_outflow(account) > 0
    })?;
    simulation.finish()
}

#[test]
fn offline_payer_pays_after_three_of_seven_members_were_restored() -> Outcome {
    let mut simulation = start_honest_members(7)?;
    simulation.crash_member(OFFLINE_PAYER);
    simulation.restore_in_turn(0..3)?;
    simulation.start_member(OFFLINE_PAYER)?;
    simulation.pay_and_wait(OFFLINE_PAYER, PAYEE)?;
    simulation.finish()
}

#[test]
fn restore_among_running_members_starts_no_handover() -> Outcome {
    let mut simulation = start_honest_members(7)?;
    simulation.restore_in_turn(0..3)?;
    simulation.finish()?;
    assert_eq!(simulation.membership.epoch(), 0);
    Ok(())
}

/// The restored member, three others and [`BYZANTINE`] have signed a hidden certificate.
#[test]
fn requested_handover_keeps_a_certificate_that_the_restored_member_has_forgotten() -> Outcome {
    let mut simulation = start_members(7)?;
    let [first, second] = simulation.create_double_spend();
    assert!(simulation.try_certificate(&first, &[1, 2, 3, 4])?);
    simulation.restore_member(PAYER, DiskImage::default())?;
    simulation
        .wait_for("the end of a handover", |simulation| simulation.membership.epoch() == 2)?;
    assert_eq!(simulation.ledger.view().get_account(BYZANTINE).accepted_outflow, DEPOSIT.into());
    assert!(!simulation.try_certificate(&second, &[1, 2, 3, 4, 5, 6])?);
    simulation.wait_for_settled_balance(AccountId(3), 2 * DEPOSIT)
}

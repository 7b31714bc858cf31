//! What a member's status says while it cannot pay.

use kupari_types::AccountId;

use super::{create_config, start_network};
use crate::report::Outcome;
use crate::simulation::Simulation;

const PAYER: AccountId = AccountId(0);

fn read_waiting_reason(simulation: &mut Simulation) -> Outcome<Option<String>> {
    simulation.request_member_status(PAYER.index());
    simulation.run_for(500)?;
    Ok(simulation.groups[PAYER.index()].client.waiting_reason.clone())
}

#[test]
fn status_names_a_quorum_that_is_connected_but_silent() -> Outcome {
    for node_count in 1..=3 {
        let mut config = create_config(4, 0);
        config.members[PAYER.index()].node_count = node_count;
        let mut simulation = start_network(config)?;
        simulation.set_filter(|sender, _, _| sender.index() < 2);
        simulation.submit_payment_from_each(&[PAYER, AccountId(1)]);
        simulation.run_for(4_000)?;
        let reason = read_waiting_reason(&mut simulation)?;
        assert_eq!(reason.as_deref(), Some("a quorum to certify the pending batch"));

        simulation.network.filter = None;
        simulation.pay_and_wait(PAYER, AccountId(2))?;
        assert_eq!(read_waiting_reason(&mut simulation)?, None);
        simulation.finish()?;
    }
    Ok(())
}
